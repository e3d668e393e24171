//! Telling the time when any one machine's clock may be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Member, Members, NodeId};
use smallvec::SmallVec;

use crate::Time;
use crate::membership::View;
use crate::time::millis;

/// This node's own wall clock, as of the driver's latest reading.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct WallClock {
    pub read_at: Time,
    /// Since 1970.
    pub reading: Duration,
}

impl WallClock {
    pub fn at(self, now: Time) -> Timestamp {
        Timestamp((self.reading + (now - self.read_at)).as_millis() as u64)
    }
}

/// The machine whose clock a node reads. Its nodes are all right or all wrong, so they count as one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) struct Machine([NodeId; 2]);

impl Machine {
    /// `None` for a node that is not listed, since it may be on any machine.
    pub fn of(members: &Members, node: NodeId) -> Option<Self> {
        let Member { dc, machine, .. } = &**members.get(node)?;
        Some(Self([dc, machine].map(|name| NodeId::of(name))))
    }
}

/// How many machines must say a thing for it to be believed: two, unless keys have one owner or the cluster has one machine.
/// A node that has yet to join does not know how many there are.
pub(crate) fn clocks_needed(view: &View, replicas: usize) -> usize {
    let mut machines = (view.present().iter()).map(|node| Machine::of(view.members(), *node));
    let first = machines.next();
    let is_one_machine = view.founded && machines.all(|machine| Some(machine) == first);
    if replicas == 1 || is_one_machine {
        1
    } else {
        2
    }
}

/// What the clocks of several machines said during one read. Of three, both times are the middle one.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Clocks {
    /// Two clocks had reached it, so it had truly come when the read ended. It is safe to judge a deadline by.
    pub earliest: Timestamp,
    /// Two clocks had not passed it, so it had not truly passed when the read began. It is safe to set a deadline by.
    pub latest: Timestamp,
    /// Neither time can be far from the true one.
    pub agree: bool,
}

/// Two right clocks differ by no more than the read took, and this. If two differ by more, a third is asked for.
const SKEW: Duration = millis(20);
/// Where there is no third, two still agree if they differ by no more than the read took, and this.
const TOLERANCE: Duration = millis(1000);

impl Clocks {
    /// From one reading of each machine's clock, all taken `within` so long.
    pub(super) fn of(
        readings: impl Iterator<Item = Timestamp>,
        needed: usize,
        within: Duration,
    ) -> Option<Self> {
        let mut readings: SmallVec<[_; 4]> = readings.collect();
        readings.sort_unstable();
        let (a, b) = (
            readings[readings.len().checked_sub(needed)?],
            readings[needed - 1],
        );
        let (earliest, latest) = (a.min(b), a.max(b));
        Some(Self {
            earliest,
            latest,
            agree: readings.len() > 2 || millis(latest.0 - earliest.0) <= within + TOLERANCE,
        })
    }

    /// Whether no further clock could tell more, after a read that took so long.
    pub(crate) fn are_close(self, within: Duration) -> bool {
        millis(self.latest.0 - self.earliest.0) <= within + SKEW
    }
}

/// A time that has truly come, as far as this node's reads and pings have shown.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Agreement {
    pub time: Timestamp,
    /// The last clock that a pong told of, and when.
    last_heard: Option<(Machine, Timestamp, Time)>,
}

/// How long a clock's reading is kept. By then it may have been put right, and another have gone wrong.
const READING_LIFE: Duration = millis(1000);

/// How far the agreed time may be behind, while a node is in touch with another machine.
const MOST_LAG: Duration = millis(3000);

impl Agreement {
    /// A reading of one clock, kept close to what two have agreed on. `None` until they have.
    pub fn bound(&self, reading: Timestamp) -> Option<Timestamp> {
        let latest = Timestamp(self.time.0.saturating_add(MOST_LAG.as_millis() as u64));
        (self.time > Timestamp(0)).then(|| reading.clamp(self.time, latest))
    }

    /// It goes back only if two clocks were wrong at once, and have been put right.
    pub fn update(&mut self, clocks: Clocks) {
        self.time = self.time.max(clocks.earliest).min(clocks.latest);
    }

    /// Takes in a peer's clock. With the one before it, that outvotes this node's own.
    pub fn heard(
        &mut self,
        own: (Machine, Timestamp),
        theirs: (Machine, Timestamp),
        needed: usize,
        now: Time,
    ) {
        let earlier = self
            .last_heard
            .filter(|(_, _, heard)| now - *heard < READING_LIFE)
            .map(|(machine, clock, _)| (machine, clock));
        if theirs.0 != own.0 {
            self.last_heard = Some((theirs.0, theirs.1, now));
        }
        let mut readings = SmallVec::<[(Machine, Timestamp); 3]>::new();
        for (machine, clock) in [own, theirs].into_iter().chain(earlier) {
            if readings.iter().all(|(other, _)| *other != machine) {
                readings.push((machine, clock));
            }
        }
        let readings = readings.iter().map(|(_, clock)| *clock);
        Clocks::of(readings, needed, READING_LIFE)
            .into_iter()
            .for_each(|clocks| self.update(clocks));
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn the_true_time_lies_between_the_bounds_whatever_one_clock_says() {
        for (right_clocks, wrong) in
            (1..5).flat_map(|count| [0, 99, 100, 101, u64::MAX].map(|wrong| (count, wrong)))
        {
            let readings = std::iter::repeat_n(100, right_clocks)
                .chain([wrong])
                .map(Timestamp);
            let Clocks {
                earliest, latest, ..
            } = Clocks::of(readings, 2, Duration::ZERO).unwrap();
            assert!(
                (earliest.0..=latest.0).contains(&100),
                "{right_clocks} clocks and {wrong}"
            );
            assert!(
                right_clocks == 1 || earliest == latest,
                "two right clocks outvote {wrong}"
            );
        }
        assert_eq!(
            Clocks::of([Timestamp(100)].into_iter(), 2, Duration::ZERO),
            None
        );
    }
}
