//! The requests that wait for one peer's credit, and how far they hold up the node's other clients.

use std::collections::BTreeSet;
use std::ops::{Add, Sub};

use cartwheel_channel::Track;

use super::Waiter;

/// So many writes may wait for the worst peer without being counted. A third copy waits too, until its write is saved.
const SPARED_WRITES: usize = 512;

#[derive(Default)]
pub(super) struct Blocked {
    by_track: [BTreeSet<Waiter>; Track::ALL.len()],
    /// The requests that those stand for, and the ones whose home is this node.
    all: usize,
    writes: usize,
}

impl Blocked {
    pub fn insert(&mut self, track: Track, waiter: Waiter) {
        if self.by_track[track as usize].insert(waiter) {
            self.count(waiter, usize::add);
        }
    }

    pub fn remove(&mut self, waiter: Waiter) {
        for track in 0..self.by_track.len() {
            if self.by_track[track].remove(&waiter) {
                self.count(waiter, usize::sub);
            }
        }
    }

    pub fn pop(&mut self, track: Track) -> Option<Waiter> {
        let oldest = self.by_track[track as usize].pop_first()?;
        self.count(oldest, usize::sub);
        Some(oldest)
    }

    pub fn is_empty(&self) -> bool {
        self.by_track.iter().all(BTreeSet::is_empty)
    }

    fn count(&mut self, waiter: Waiter, change: fn(usize, usize) -> usize) {
        let count = usize::from(waiter.count);
        self.all = change(self.all, count);
        self.writes = change(self.writes, count * usize::from(waiter.is_at_home));
    }
}

/// All that wait for credit.
pub(crate) struct Backlog {
    /// Those that are a sign of overload.
    pub counted: usize,
    /// Those that wait for the worst peer. If they counted, it would close the door on the clients who need nothing of it. Many
    /// writes do count, since they would turn short if they waited for long.
    pub left_out: usize,
}

impl Backlog {
    pub(super) fn of<'a>(peers: impl Iterator<Item = &'a Blocked>) -> Self {
        let (mut all, mut left_out) = (0, 0);
        for blocked in peers {
            all += blocked.all;
            left_out = left_out.max(blocked.all - blocked.writes.saturating_sub(SPARED_WRITES));
        }
        Self {
            counted: all - left_out,
            left_out,
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Time;
    use crate::message::Id;

    fn with(reads: u64, writes: u64) -> Blocked {
        let mut blocked = Blocked::default();
        for number in 0..reads + writes {
            let waiter = Waiter {
                since: Time::default(),
                id: Id(number),
                is_at_home: number < writes,
                count: 1,
            };
            (0..2).for_each(|_| blocked.insert(Track::Quick, waiter));
        }
        blocked
    }

    #[test]
    fn only_a_second_slow_peer_or_many_writes_are_an_overload() {
        let counted = |peers: &[Blocked]| Backlog::of(peers.iter()).counted;
        assert_eq!(counted(&[with(20_000, 500), with(0, 0)]), 0);
        assert_eq!(counted(&[with(20_000, 500), with(600, 10)]), 610);
        let mut needed = [with(0, 1112)];
        assert_eq!(counted(&needed), 600);
        let oldest = needed[0].pop(Track::Quick).unwrap();
        needed[0].remove(oldest);
        assert_eq!(counted(&needed), 599);
    }
}
