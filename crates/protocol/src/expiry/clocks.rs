//! Telling the time when any one machine's clock may be wrong.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Member, Members, NodeId};
use smallvec::SmallVec;

use super::offsets::{LIFE, LONGEST_STEP};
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
    /// The last estimate that pongs bore out, and when that was, without and with the node's pauses.
    last_sure: Option<(Timestamp, Time, Time)>,
    /// The last clock that a pong told of, and when.
    last_heard: Option<(Machine, Timestamp, Time)>,
    has_been_sure: bool,
    pub offsets: Offsets,
}

/// How long a clock's reading is kept. By then it may have been put right, and another have gone wrong.
const READING_LIFE: Duration = millis(1000);

impl Agreement {
    /// The time, if this node's own clock says `own`. That may have been set back, so while no other bears it out, the node
    /// also counts on from when one last did.
    pub fn estimate(&self, own: Timestamp, now: Time, real_now: Time) -> Estimate {
        let estimate = self.offsets.estimate(own, now);
        let last_sure = self.last_sure.filter(|_| !estimate.is_sure);
        let counted = last_sure.map(|(time, at, really_at)| {
            let after =
                |passed: Duration| Timestamp(time.0.saturating_add(passed.as_millis() as u64));
            // What seems a pause may be a jump of the steady clock, so it counts only against a clock that is surely wrong.
            // Even the first step of a pause passes for running.
            let behind = after(now - at).0.saturating_sub(estimate.time.0);
            match millis(behind) {
                behind if behind > READING_LIFE => after(real_now - really_at),
                behind if behind > LONGEST_STEP || now - at >= READING_LIFE => after(now - at),
                _ if self.offsets.is_set_back => after(now - at),
                _ => estimate.time,
            }
        });
        Estimate {
            time: estimate
                .time
                .max(self.time)
                .max(counted.unwrap_or_default()),
            ..estimate
        }
    }

    /// Whether no other machine has borne out the time since this node started, and none has told it lately.
    pub fn is_unchecked(&self, now: Time) -> bool {
        !self.has_been_sure && self.last_heard.is_none_or(|(.., at)| now - at >= LIFE)
    }

    pub fn last_heard_at(&self) -> Time {
        self.last_heard.map_or(Time::default(), |(.., at)| at)
    }

    /// It goes back only if two clocks were wrong at once, and have been put right.
    pub fn update(&mut self, clocks: Clocks) {
        self.time = self.time.max(clocks.earliest).min(clocks.latest);
    }

    /// Takes in a peer's clock, from the answer to a ping that was `sent` then. With the one before it, that outvotes this node's own.
    pub fn heard(
        &mut self,
        own: (Machine, Timestamp),
        theirs: (Machine, Timestamp),
        sent: Time,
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
            self.last_sure.get_or_insert((self.time, now, real_now));
        }
        self.offsets.heard(own, theirs, sent, needed, now);
        let estimate = self.offsets.estimate(own.1, now);
        if estimate.is_sure {
            self.last_sure = Some((estimate.time, now, real_now));
            self.has_been_sure |= needed > 1;
            self.offsets.is_set_back = false;
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// The first pong takes 107 ms to come back, which would explain a clock that is right.
    #[test]
    fn a_slow_pong_does_not_bear_out_a_clock_that_a_quick_one_shows_to_be_behind() {
        let machine = |name| Machine([NodeId::of(name); 2]);
        let at = |it| Time::default() + millis(it);
        for (own_error, others_error) in [(63, 0), (0, 5000)] {
            let (mut offsets, truly) = (Offsets::default(), |it| Timestamp(1_000_000 + it));
            let own = |now| truly(now - own_error);
            for (name, sent, now, error) in [("c", 1000, 1113, 0), ("b", 1200, 1213, others_error)]
            {
                let theirs = (machine(name), truly(sent + 6 + error));
                offsets.heard((machine("a"), own(now)), theirs, at(sent), 2, at(now));
            }
            let time = offsets.estimate(own(1250), at(1250)).time;
            assert!((truly(1250)..=truly(1257)).contains(&time), "{time:?}");
        }
    }

    /// Each pong waits two seconds for the node's attention.
    #[test]
    fn a_starved_node_whose_clock_is_set_back_does_not_fall_behind() {
        let machine = |name| Machine([NodeId::of(name); 2]);
        let (at, truly) = (
            |it| Time::default() + millis(it),
            |it| Timestamp(1_000_000 + it),
        );
        let mut agreement = Agreement::default();
        for (sent, now, error) in [(990, 1000, 0), (1500, 3500, 42_000), (2000, 4000, 42_000)] {
            let own = Timestamp(truly(now).0 - error);
            let theirs = (machine("b"), truly(sent + 5));
            agreement.heard((machine("a"), own), theirs, at(sent), 2, at(now), at(now));
            assert!(agreement.estimate(own, at(now), at(now)).time >= truly(now));
            // As the step of its clock does.
            agreement.offsets = Offsets::default();
        }
    }
}
