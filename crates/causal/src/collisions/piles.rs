//! Bounding the hashes in a **pile**, an object with many versions, so that a put costs no more for each further one.
//!
//! The older versions of a lane share one label, which has the **sum** of the hashes that they had. So two copies that have
//! different values under one dot still differ, and repair sends the values, which tell the rest.

use crate::dots::Dots;
use crate::labels::Label;
use crate::{Assignment, Lane, Row, Span, Timestamp};

/// An object with more versions than this keeps only some hashes of their values.
const MOST_HASHED_VERSIONS: u64 = 128;
/// It keeps this many, shared among its lanes, and at least one of each. They are of each lane's newest versions, whose dots a revert would issue again.
const HASHES_IN_A_PILE: u64 = 64;

/// That of a lane's hashes below a counter. Copies that have had other versions have other sums, and come to keep the greater.
#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
struct Sum {
    below: u64,
    hashes: u32,
}

impl Sum {
    fn of(label: Label) -> Option<Self> {
        let version = label.assignment().filter(|_| label.field.is_empty())?;
        let (below, hashes) = version.value.split_first_chunk()?;
        Some(Self {
            below: u64::from_be_bytes(*below),
            hashes: u32::from_be_bytes(hashes.try_into().ok()?),
        })
    }

    /// Its label sorts as it does, and before any hash, so that a merge keeps the hash.
    fn given_to(self, span: Span) -> Row {
        let value = &[&self.below.to_be_bytes()[..], &self.hashes.to_be_bytes()].concat();
        let timestamp = Timestamp(0);
        Row::assigning(b"", Assignment { timestamp, value }, span)
    }

    fn adding(self, versions: Span, hash: u32) -> Self {
        let new = versions.end.saturating_sub(versions.start.max(self.below));
        Self {
            below: self.below.max(versions.end),
            hashes: self.hashes.wrapping_add(hash.wrapping_mul(new as u32)),
        }
    }
}

pub(super) fn hash_of(label: Label) -> Option<u32> {
    let version = label.assignment().filter(|_| label.field.is_empty())?;
    (version.value.is_empty()).then_some(version.timestamp.0 as u32)
}

/// Whether it is a version's that has no hash of its own.
pub(super) fn is_plain(label: Label) -> bool {
    label == Label::units(b"") || Sum::of(label).is_some()
}

impl Row {
    /// This object as a replica stores it: if it has too many versions, all but the newest give their hashes up to their lane's sum.
    #[must_use]
    pub fn bounding_hashes(self) -> Self {
        let older = self.older_versions();
        if older.is_empty() && self.sums().next().is_none() {
            return self;
        }
        let (versions, mut parts) = (Vec::from_iter(self.labelled_runs()), Vec::new());
        for lane in versions.chunk_by(|a, b| a.0.lane == b.0.lane) {
            let mut sum = lane.iter().filter_map(|(_, label)| Sum::of(*label)).max();
            let mut plain = Vec::new();
            for &(span, label) in lane {
                plain.extend(is_plain(label).then_some(span));
                if let Some(hash) = hash_of(label) {
                    for span in older.within(span) {
                        sum = Some(sum.unwrap_or_default().adding(span, hash));
                        plain.push(span);
                    }
                }
            }
            let plain = Dots::from_iter(plain);
            parts.extend(plain.spans().filter_map(|it| Some(sum?.given_to(it))));
        }
        self.relabelled(parts)
    }

    /// This object as 0.3.0 stores it.
    #[must_use]
    pub fn without_sums(self) -> Self {
        let parts = Vec::from_iter(self.sums().map(|span| Self::live(b"", span)));
        self.relabelled(parts)
    }

    /// A page of an object, as a copy is to merge it. Pages come in order, and a lane's sum counts only with the last of its versions
    /// there. Otherwise the copies would be equal before they had compared their values.
    #[must_use]
    pub fn as_page_for(&self, copy: &Self) -> Self {
        let own = Vec::from_iter(copy.sums());
        let is_early = |lane: Lane| {
            let last = own[..own.partition_point(|it| it.lane <= lane)].last();
            last.is_some_and(|it| {
                let start = it.end - 1;
                it.lane == lane && !self.has_seen(Span { start, ..*it })
            })
        };
        let early = self.sums().filter(|it| is_early(it.lane));
        let parts = Vec::from_iter(early.map(|span| Self::live(b"", span)));
        self.clone().relabelled(parts)
    }

    /// Those that are to have no hashes.
    fn older_versions(&self) -> Dots {
        let live = Dots::from_iter(self.live_spans());
        if live.count() <= MOST_HASHED_VERSIONS {
            return Dots::default();
        }
        let spans = Vec::from_iter(live.spans());
        let lanes = spans.chunk_by(|a, b| a.lane == b.lane);
        let mut lanes = Vec::from_iter(lanes.map(|it| Dots::from_iter(it.iter().copied())));
        // A version that has moved is alone in its lane, and leaves the rest of its share to the others.
        lanes.sort_by_key(Dots::count);
        let (mut older, mut left) = (Vec::new(), HASHES_IN_A_PILE);
        for (place, lane) in lanes.iter().enumerate() {
            let share = (left / (lanes.len() - place) as u64).clamp(1, lane.count());
            left = left.saturating_sub(share);
            older.extend(lane.lowest(lane.count() - share).spans());
        }
        Dots::from_iter(older)
    }

    /// The versions that have one.
    fn sums(&self) -> impl Iterator<Item = Span> {
        (self.labelled_runs()).filter_map(|(span, label)| Sum::of(label).map(|_| span))
    }

    fn relabelled(self, mut parts: Vec<Self>) -> Self {
        if parts.is_empty() {
            return self;
        }
        let relabelled = Self::merge_all(&mut parts);
        let rest = Self {
            aliases: self.aliases.clone(),
            burials: self.burials.clone(),
            ..self.without(&relabelled)
        };
        rest.merge(&relabelled)
    }
}
