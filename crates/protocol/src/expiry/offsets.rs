//! The time that a node stamps a write with: its own clock's, unless the pongs of other machines show that to be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_expiry::SKEW;
use smallvec::SmallVec;

use super::{Machine, WallClock};
use crate::Time;
use crate::time::millis;

/// With its own clock, two others outvote a wrong one. A third is there in case one has just gone.
const MACHINES_KEPT: usize = 3;
pub(super) const LIFE: Duration = millis(10_000);
/// A pong that took longer says only how far behind this node's clock can be.
const SLOWEST_PONG: Duration = millis(500);
/// A node that has had no event for this long has been paused.
pub(super) const LONGEST_STEP: Duration = millis(200);
/// Clocks that differ by no more than so many milliseconds are alike.
const ALIKE: i64 = 3;

/// How far the clocks of the machines that were heard last are ahead of this node's.
#[derive(Debug, Clone, Default)]
pub(crate) struct Offsets {
    /// The latest is last.
    heard: SmallVec<[Offset; MACHINES_KEPT]>,
    /// The same, however slow their pongs were.
    last: SmallVec<[Offset; MACHINES_KEPT]>,
    /// There is no other machine to ask.
    is_alone: bool,
    /// Pings are timed by a clock that stands still in a pause. So those that were sent by the end of one say nothing.
    doubted: Time,
    /// This node's clock has been seen to go back since others last bore the time out.
    pub(super) is_set_back: bool,
}

/// In milliseconds.
#[derive(Debug, Clone, Copy)]
struct Offset {
    machine: Machine,
    at_least: i64,
    at_most: i64,
    heard: Time,
}

/// What a node takes the time to be.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Estimate {
    pub time: Timestamp,
    /// Two machines say so. Otherwise it is the later of what two say, or the word of one.
    pub is_sure: bool,
}

impl Offsets {
    /// Takes in the answer to a ping that was `sent` then. One of its own tells only how many clocks are `needed`.
    pub fn heard(
        &mut self,
        own: (Machine, Timestamp),
        (machine, clock): (Machine, Timestamp),
        sent: Time,
        needed: usize,
        now: Time,
    ) {
        self.is_alone = needed == 1;
        let took = now - sent;
        if machine == own.0 || sent <= self.doubted {
            return;
        }
        let at_least = clock.0.wrapping_sub(own.1.0).cast_signed();
        let offset = Offset {
            machine,
            at_least,
            at_most: at_least.saturating_add(took.as_millis() as i64 + 1),
            heard: now,
        };
        let if_quick = (took <= SLOWEST_PONG).then_some(&mut self.heard);
        for offsets in if_quick.into_iter().chain([&mut self.last]) {
            offsets.retain(|it| it.machine != machine);
            if offsets.len() == MACHINES_KEPT {
                offsets.remove(0);
            }
            offsets.push(offset);
        }
    }

    /// A time that is not behind by more than right clocks differ. If this node's own is wrong, all the others are right.
    ///
    /// It is ahead by as long as the quickest ping was on its way, since a slow pong fits a slow clock too.
    pub fn ceiling(&self, own: Timestamp) -> Timestamp {
        let others = self.last.iter().filter(|_| !self.is_alone);
        let most_behind = others.map(|it| it.at_most).min().unwrap_or(0);
        let doubt = most_behind.saturating_sub(SKEW.as_millis() as i64).max(0);
        Timestamp(own.0.saturating_add_signed(doubt))
    }

    /// Forgets them if this node's clock has been set, or has run on while its machine was suspended.
    pub fn follow(&mut self, old: WallClock, new: WallClock, now: Time) {
        let passed = new.read_at - old.read_at;
        let has_stepped =
            new.reading.abs_diff(old.reading + passed) > millis(ALIKE as u64) + passed / 4;
        if has_stepped {
            self.heard.clear();
            self.last.clear();
            // A jump of the steady clock looks like that only together with a pause.
            self.is_set_back |= new.reading < old.reading + passed && passed <= LONGEST_STEP;
        }
        if has_stepped || passed > LONGEST_STEP {
            self.doubt(now);
        }
    }

    /// The pings that are under way will take longer than they seem to.
    pub fn doubt(&mut self, now: Time) {
        self.doubted = now;
    }

    pub fn estimate(&self, own: Timestamp, now: Time) -> Estimate {
        let recent = || (self.heard.iter()).filter(|it| !self.is_alone && now - it.heard < LIFE);
        // A slow pong fits many clocks. It bears this one out only if it does not also fit another that is surely ahead.
        let fits_a_later = |it: &Offset| {
            recent().any(|other| {
                (ALIKE + 1..=it.at_most.saturating_add(ALIKE)).contains(&other.at_least)
            })
        };
        if recent().any(|it| it.at_least <= ALIKE && it.at_most >= -ALIKE && !fits_a_later(it)) {
            let (time, is_sure) = (own, true);
            return Estimate { time, is_sure };
        }
        let mut offsets = SmallVec::<[i64; 4]>::from_iter(recent().map(|it| it.at_most).chain([0]));
        offsets.sort_unstable();
        // Of any two clocks one is right, so the second from the bottom is not behind.
        let offset = offsets.get(1);
        Estimate {
            time: Timestamp(own.0.saturating_add_signed(offset.copied().unwrap_or(0))),
            is_sure: self.is_alone || offsets.len() > 2,
        }
    }
}
