//! The receiving end of one track: it puts frames in order, and says which it has.

use std::collections::BTreeMap;
use std::sync::LazyLock;

use crate::packet::{Acknowledgement, FRAMES_DESCRIBED, Frame, Nonce, weight};
use crate::queue::Backlog;
use crate::sparse::Blank;

/// A track has no more frames than this on their way or in the receiver's queue.
pub(crate) const MAX_FRAMES_OUT: u64 = 4096;

#[derive(Clone, Default)]
#[cfg_attr(test, derive(Hash))]
pub(crate) struct Inbound {
    received: u64,
    last_tag: Nonce,
    taken: u64,
    early: BTreeMap<u64, Frame>,
    early_weight: usize,
    rescued: u8,
    /// Which of the last 64 frames those are, by their numbers.
    rescues: u64,
}

impl Blank for Inbound {
    fn blank(_: usize) -> &'static Self {
        static BLANK: LazyLock<Inbound> = LazyLock::new(Inbound::default);
        &BLANK
    }
}

impl Inbound {
    pub fn received(&self) -> u64 {
        self.received
    }

    pub fn early_weight(&self) -> usize {
        self.early_weight
    }

    pub fn has_gap(&self) -> bool {
        !self.early.is_empty()
    }

    pub fn lacks(&self, number: u64) -> bool {
        (self.received + 1..=self.taken + MAX_FRAMES_OUT).contains(&number)
            && !self.early.contains_key(&number)
    }

    /// Keeps a frame that it [lacks](Self::lacks).
    pub fn keep(&mut self, frame: Frame) {
        self.rescued = self.rescued.wrapping_add(frame.is_repeat.into());
        let bit = 1 << (frame.number % 64);
        self.rescues = self.rescues & !bit | (bit * u64::from(frame.is_repeat));
        self.early_weight += weight(&frame.items);
        let earlier = self.early.insert(frame.number, frame);
        assert!(earlier.is_none(), "a frame was kept twice");
    }

    /// A frame has come that it has. If its repeat had only overtaken it, nothing was lost, and the link is not to seem full.
    pub fn note_duplicate(&mut self, frame: &Frame) {
        let bit = 1 << (frame.number % 64);
        let last = (self.early.keys().next_back()).map_or(self.received, |it| *it);
        let is_recent = last.checked_sub(frame.number).is_some_and(|it| it < 64);
        if !frame.is_repeat && is_recent && self.rescues & bit != 0 {
            (self.rescued, self.rescues) = (self.rescued.wrapping_sub(1), self.rescues & !bit);
        }
    }

    /// The next frame in order, given how many have come in the quick track.
    pub fn pop(&mut self, quick_received: u64) -> Option<Frame> {
        let first = self.early.first_entry()?;
        if *first.key() != self.received + 1 || first.get().after > quick_received {
            return None;
        }
        let frame = first.remove();
        if self.early.is_empty() {
            // An emptied tree would keep a kilobyte.
            self.early = BTreeMap::new();
        }
        self.early_weight -= weight(&frame.items);
        // The two are from different histories of a reverted sender. The acknowledgement will show it that, if it lives in the wrong one.
        if frame.follows != self.last_tag {
            return None;
        }
        (self.received, self.last_tag) = (frame.number, frame.tag);
        Some(frame)
    }

    pub fn took(&mut self) {
        self.taken += 1;

        assert!(self.taken <= self.received, "a frame was taken twice");
    }

    pub fn acknowledgement(&self, queue: Backlog) -> Acknowledgement {
        let mut early = Vec::new();
        for (number, _) in self.early.range(..=self.received + FRAMES_DESCRIBED) {
            let bit = (number - self.received - 1) as usize;
            early.resize(bit / 8 + 1, 0);
            early[bit / 8] |= 1 << (bit % 8);
        }
        Acknowledgement {
            received: self.received,
            tag: self.last_tag,
            queued: self.received - self.taken,
            waited: queue.wait.into(),
            early: queue.has_room.then_some(early),
            rescued: self.rescued,
        }
    }
}

impl Acknowledgement {
    /// How many frames have come, in order or not.
    pub fn arrived(&self) -> u64 {
        let early = self.early.iter().flatten();
        self.received + early.map(|byte| u64::from(byte.count_ones())).sum::<u64>()
    }

    /// Whether it shows that a frame beyond `received` has not come.
    pub fn lacks(&self, number: u64) -> bool {
        let bit = number - self.received - 1;
        let lacks = |early: &Vec<u8>| {
            early
                .get(bit as usize / 8)
                .is_none_or(|byte| byte & 1 << (bit % 8) == 0)
        };
        // After a cut it has none of them, and describing the rest would take another round trip.
        (self.early.as_ref())
            .is_some_and(|it| it.is_empty() || (bit < FRAMES_DESCRIBED && lacks(it)))
    }
}
