//! Finding the carts that have fallen due, to have them destroyed.
//!
//! A sweep walks the index of deadlines, and has the coordinator read each cart that was due before the
//! [horizon](crate::expiry). The read does the rest. So
//! that a cart is read once and not N times, it is left to one of its owners. The others take it on when that owner is
//! down, or when a sweep of theirs passed it a while ago and it is still there.
//!
//! A sweep takes only the pacer's spare credit, until carts have waited so long that they might not be erased in time.

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId};

use crate::Time;
use crate::expiry::Asked;
use crate::local::Local;
use crate::membership::{ping, ping_by_stream};
use crate::pacing::pacer::cost;
use crate::readiness::Readiness;
use crate::store::{Due, DueCursor, Hold, StoreUnavailable, read_all};
use crate::time::millis;

/// The most entries that one step looks at. A tick has one step, or this many if the sweep is late.
const ENTRIES_PER_STEP: usize = 32;
const STEPS_WHEN_LATE: usize = 8;
/// A cart may wait for the pacer for this part of [`erase_within`](crate::Settings::erase_within). The disk needs most of the rest.
const SHARE_OF_ERASURE: u32 = 16;
/// By so long after the last member has come back, the requests that its edits built on have mostly been pulled.
const CAUSES_ARRIVE: Duration = Duration::from_secs(30);
/// How long a cart is left to another owner.
const PATIENCE: Duration = Duration::from_secs(10);
/// Carts that cannot expire yet are met by every sweep. So a sweep is followed by a rest of this many times its length,
/// from [`LEAST_REST`] up to [`PATIENCE`].
const REST_FACTOR: u32 = 3;
const LEAST_REST: Duration = Duration::from_millis(500);
/// Between pings by stream. A full link drops none of those.
const STREAM_PING_PAUSE: Duration = Duration::from_secs(2);

/// The background work of sweeping.
pub(super) struct Sweeper {
    sweep: Option<Sweep>,
    hold: Hold,
    rests_until: Time,
    /// Carts that fell due before this are no longer left to another owner.
    overdue: Timestamp,
    /// What `overdue` becomes next.
    passed: Option<Passed>,
    /// Entries before this are due.
    horizon: Timestamp,
    /// Counts the members that have had their turn to be pinged.
    turn: usize,
    /// The last member that was pinged by stream, and when the next may be.
    by_stream: (NodeId, Time),
}

/// One walk through the entries that are due.
struct Sweep {
    began: Time,
    next: DueCursor,
    /// The time of the last entry that it has been through, or of its first.
    reached: Timestamp,
}

/// A sweep that has ended.
struct Passed {
    ended: Time,
    reached: Timestamp,
}

impl Default for Sweeper {
    fn default() -> Self {
        let (hold, rests_until) = (Hold::new(Urgency::Background), Time::default());
        Self {
            sweep: None,
            hold,
            rests_until,
            overdue: Timestamp(0),
            passed: None,
            horizon: Timestamp(0),
            turn: 0,
            by_stream: (NodeId(0), Time::default()),
        }
    }
}

impl Sweeper {
    pub fn is_idle(&self) -> bool {
        self.sweep.is_none()
    }

    /// Moves the horizon on. Any pong helps with that, but random pings are slow to reach every member of a large
    /// cluster. So members that are in the way are pinged in turn, one at each beat, which no member gets more of than it sends.
    pub fn beat(&mut self, local: &mut Local) {
        let (sent, agreed) = (local.now, local.agreement.time);
        let news = local.news_for_expiry();
        local.hear_for_expiry(local.me, sent, Some(Asked { sent, agreed }), &news);
        local.horizon.wanted.take_if(|it| *it < self.horizon);
        // A heal brings nearly every cause, and a large cluster would ping for minutes more. A read that still lacks one asks again.
        let has_healed = |at: &mut Time| local.now - *at >= CAUSES_ARRIVE;
        if (local.peers.last_silence_ended.take_if(has_healed)).is_some() && local.peers.is_large()
        {
            local.horizon.wanted = None;
        }
        let due = earliest_due(local, self.sweep.as_ref());
        let earliest = due.into_iter().chain(local.horizon.wanted).min();
        if earliest.is_none() && local.horizon.volumes.is_empty() {
            return;
        }
        // Deadlines that have no time yet are due at 0, and need no horizon.
        self.horizon = local.clearance(&[]).horizon.max(Timestamp(1));
        let members = local.view.present();
        self.turn = self.turn.wrapping_add(1);
        let place = self.turn.wrapping_add(local.me.0 as usize) % members.len().max(1);
        if let Some(&member) = members.get(place)
            && member != local.me
            && !local.is_down(member)
            && !local.detector.is_awaited(member)
            && (earliest.is_some_and(|it| it < agreed || !local.horizon.can_spare(member))
                || local.horizon.volumes.wait_for(member))
        {
            ping(local, member);
        }
        if let Some(earliest) = earliest
            && local.now >= self.by_stream.1
        {
            self.ping_past_lost_datagrams(local, earliest);
        }
    }

    /// Pings the next member that is in the way of the `earliest` deadline, and answers no datagram.
    fn ping_past_lost_datagrams(&mut self, local: &mut Local, earliest: Timestamp) {
        let last = self.by_stream.0;
        let is_due = |member: &NodeId| {
            local.peers.channel.answers_only_by_stream(*member)
                && local.horizon.of(*member) <= earliest
        };
        let due = local.view.present().iter().copied().filter(is_due);
        let next = due.min_by_key(|member| (*member <= last, *member));
        self.by_stream = (next.unwrap_or(last), local.now + STREAM_PING_PAUSE);
        if let Some(member) = next {
            ping_by_stream(local, member);
        }
    }

    /// How long the first cart that is due has been waiting.
    pub fn wait(&self, local: &Local) -> Duration {
        let earliest = earliest_due(local, self.sweep.as_ref());
        let since = earliest
            .map(|due| if due.0 == 0 { self.horizon } else { due })
            .filter(|since| since.0 > 1);
        millis(since.map_or(0, |since| local.agreement.time.0.saturating_sub(since.0)))
    }

    /// Gives the store back the entries that an unfinished sweep had taken on.
    pub fn stop(&mut self, local: &mut Local) {
        if let Some(sweep) = self.sweep.take() {
            local.store.keep_due(sweep.reached);
        }
    }

    /// The carts to read now, if the coordinator has `room` for a step's worth.
    pub fn tick(&mut self, local: &mut Local, room: usize) -> Vec<Key> {
        if self.sweep.is_none() {
            let Some(earliest) = local.store.earliest_due() else {
                return Vec::new();
            };
            if earliest >= self.horizon || local.now < self.rests_until {
                return Vec::new();
            }
            if let Some(passed) = self
                .passed
                .take_if(|passed| local.now - passed.ended >= PATIENCE)
            {
                self.overdue = passed.reached;
            }
            let begin = |from| Sweep {
                began: local.now,
                next: DueCursor::at(from),
                reached: from,
            };
            self.sweep = local.store.take_earliest_due().map(begin);
        }
        let mut keys = Vec::new();
        for _ in 0..STEPS_WHEN_LATE {
            let is_late = self.sweep.as_ref().is_some_and(|it| it.is_late(local));
            if room - keys.len() < ENTRIES_PER_STEP || !(is_late || local.pacer.has_spare_credit())
            {
                break;
            }
            let Some(more) = self.step(local, is_late) else {
                break;
            };
            keys.extend(more);
            if !is_late {
                break;
            }
        }
        keys
    }

    /// `None` if the sweep has ended, or if the step was cold and is to be run again at a later tick.
    fn step(&mut self, local: &mut Local, is_late: bool) -> Option<Vec<Key>> {
        let sweep = self.sweep.as_mut()?;
        let Step {
            keys,
            cost,
            is_last,
        } = local
            .attempt(&mut self.hold, |local| {
                sweep.step(local, self.horizon, self.overdue)
            })
            .ok()?;
        // A late sweep's debts would stop repair.
        if !is_late {
            local.pacer.spend(cost);
        }
        if is_last {
            self.rests_until =
                local.now + (REST_FACTOR * (local.now - sweep.began)).clamp(LEAST_REST, PATIENCE);
            self.passed.get_or_insert(Passed {
                ended: local.now,
                reached: Timestamp(sweep.reached.0 + 1),
            });
            self.sweep = None;
        }
        Some(keys)
    }
}

fn earliest_due(local: &Local, sweep: Option<&Sweep>) -> Option<Timestamp> {
    let stored = local.store.earliest_due();
    stored.into_iter().chain(sweep.map(|it| it.reached)).min()
}

/// What one step of a sweep has found.
struct Step {
    keys: Vec<Key>,
    cost: i64,
    is_last: bool,
}

impl Sweep {
    /// Whether the carts that it has come to have waited for as long as they may. Those that are due at 0 have no time to go by.
    fn is_late(&self, local: &Local) -> bool {
        let waited = match self.reached {
            Timestamp(0) => local.now - self.began,
            Timestamp(due) => millis(local.agreement.time.0.saturating_sub(due)),
        };
        waited > local.settings.erase_within / SHARE_OF_ERASURE
    }

    fn step(
        &mut self,
        local: &mut Local,
        horizon: Timestamp,
        overdue: Timestamp,
    ) -> Result<Step, StoreUnavailable> {
        let entries = local.store.due_from(&self.next, ENTRIES_PER_STEP)?;
        let (mut chosen, mut last, mut is_last) =
            (Vec::new(), None, entries.len() < ENTRIES_PER_STEP);
        for due in &entries {
            if due.time >= horizon {
                is_last = true;
                break;
            }
            last = Some(due);
            if is_to_sweep(local, due, overdue) {
                chosen.push(due);
            }
        }
        let keys = read_all(chosen.iter().map(|due| local.store.key_of_due(due)))?;
        let keys: Vec<Key> = keys.into_iter().flatten().collect();

        let cost = entries.len() as i64 * cost::SCANNED + keys.len() as i64 * cost::SWEPT;
        entries
            .first()
            .into_iter()
            .for_each(|first| local.store.keep_due(first.time));
        if let Some(last) = last {
            (self.next, self.reached) = (DueCursor::after(&local.settings.layout, last), last.time);
        }
        Ok(Step {
            keys,
            cost,
            is_last,
        })
    }
}

fn is_to_sweep(local: &Local, due: &Due, overdue: Timestamp) -> bool {
    let (partition, owners) = (local.partition_of(&due.key), local.owners_of(&due.key));
    let state = local.partitions.of(partition);
    let in_turn = owners
        .iter()
        .cycle()
        .skip(partition.index() % owners.len().max(1))
        .take(owners.len());
    let up = || in_turn.clone().filter(|owner| !local.is_down(**owner));
    let is_awaited =
        |owner: &NodeId| local.is_down(*owner) && local.is_needed_to_destroy(*owner, &owners);
    state.is_owner
        && state.readiness == Readiness::Quorum
        && up().count() > owners.len() / 2
        && (due.time.0 == 0 || !owners.iter().any(is_awaited))
        && (due.time < overdue || up().next() == Some(&local.me))
}
