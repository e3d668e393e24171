//! Telling the time when any one machine's clock may be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Member, Members, NodeId};
use smallvec::SmallVec;

use super::{Clocks, Estimate, Offsets};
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

/// A time that has truly come, as far as this node's reads and pings have shown.
#[derive(Debug, Clone, Default)]
pub(crate) struct Agreement {
    pub time: Timestamp,
    /// The same as pongs last showed it, and when, without and with the node's pauses.
    last_agreed: Option<(Timestamp, Time, Time)>,
    /// The last clock that a pong told of, and when.
    last_heard: Option<(Machine, Timestamp, Time)>,
    pub offsets: Offsets,
}

/// How long a clock's reading is kept. By then it may have been put right, and another have gone wrong.
const READING_LIFE: Duration = millis(1000);

impl Agreement {
    /// The time, if this node's own clock says `own`. One that is alone, and whose clock is set back, counts on from the last agreement.
    pub fn estimate(&self, own: Timestamp, now: Time, real_now: Time) -> Estimate {
        let estimate = self.offsets.estimate(own, now);
        let counted = self.last_agreed.and_then(|(time, at, really_at)| {
            let after = |passed: Duration| Timestamp(time.0 + passed.as_millis() as u64);
            (now - at >= READING_LIFE && estimate.time < after(now - at))
                .then(|| after(real_now - really_at))
        });
        Estimate {
            time: estimate
                .time
                .max(self.time)
                .max(counted.unwrap_or_default()),
            ..estimate
        }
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
        real_now: Time,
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
        if let Some(clocks) = Clocks::of(readings, needed, READING_LIFE) {
            self.update(clocks);
            self.last_agreed = Some((self.time, now, real_now));
        }
    }
}
