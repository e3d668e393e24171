//! When an entry's writes leave, and which travel together.
//!
//! A write costs much less beside others, with which it shares a witness's step, a shipment and warm code. So a busy entry's writes
//! leave together, a few times in a round trip. Those for one key go as one **convoy**, with one allocation and one delta.
//!
//! Each convoy costs its owners a walk over the whole row, and a row grows with the writes in flight. So the more convoys a key has
//! under way, and the slower its last one was, the longer the next gathers. Owners that slow down are thus sent fewer, however many
//! requests there are.
//!
//! Edits do not count. They wait in line at their home, which lets one through at a time, so a long line is no sign of slow owners.

use std::collections::VecDeque;
use std::hash::BuildHasher;
use std::time::Duration;

use cartwheel_causal::prefetch;

use super::writers::{Destination, Writer};
use crate::time::millis;
use crate::timing::write::{ANSWER_WITHIN, LONGEST_GATHERING};
use crate::{Map, Time};

/// The pause between departures grows with the writes that an entry has in hand, within a share of the longest round trip.
const PAUSE_PER_WRITE: Duration = Duration::from_micros(125);
const DEPARTURES_IN_A_ROUND_TRIP: u32 = 3;
const LONGEST_PAUSE: Duration = millis(8);
/// No shorter one is made, since the timer that ends it is no finer.
const SHORTEST_PAUSE: Duration = millis(2);

/// With fewer than this under way a key's next convoy takes the next departure, as nearly all do.
const FREE_CONVOYS: u32 = 4;
/// The time between its departures with that many under way. Each further one doubles it.
const LEAST_GAP: Duration = Duration::from_micros(250);
/// Hundreds of coordinators can swamp an owner with a few convoys each. So whatever a convoy took beyond
/// this, the next waits too, unless it would be the only one.
const SLOW_TRIP: Duration = millis(200);
/// A convoy whose riders weigh this much takes no more.
const FULL_WEIGHT: usize = 1 << 20;

pub(super) struct Convoy {
    pub route: Destination,
    pub riders: Vec<Writer>,
    /// When its first rider asked.
    pub since: Time,
    left: Time,
    /// How many riders it left with, beside the first.
    passengers: usize,
    weight: usize,
    /// Of its route.
    hash: u64,
    is_edit: bool,
}

impl Convoy {
    /// Has the processor fetch its riders, which have left its caches during any wait.
    pub fn warm(&self) {
        self.riders.iter().take(8).for_each(prefetch);
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now - self.since >= ANSWER_WITHIN
    }
}

#[derive(Default)]
pub(super) struct Convoys {
    /// Only for the routes that have convoys, by their hashes. Two routes with one hash would only gather for longer.
    traffic: Map<u64, Traffic>,
    gathering: Vec<Convoy>,
    leaving: VecDeque<Convoy>,
    passengers: usize,
    next_departure: Time,
    /// The longest, when nothing is queued.
    pub round_trip: Duration,
}

#[derive(Default)]
struct Traffic {
    under_way: u32,
    /// Those that are under way beside these.
    edits: u32,
    /// The place of the convoy that new riders join.
    open: Option<usize>,
    last_left: Time,
    last_took: Duration,
    held_until: Time,
}

impl Traffic {
    fn is_clear(&self, now: Time) -> bool {
        let crowding = match self.under_way.checked_sub(FREE_CONVOYS) {
            Some(beyond) => LEAST_GAP * 2u32.saturating_pow(beyond),
            None => Duration::ZERO,
        };
        let gap = crowding
            .max(self.last_took.saturating_sub(SLOW_TRIP))
            .min(LONGEST_GATHERING);
        let gap = if now < self.held_until {
            ANSWER_WITHIN
        } else {
            gap
        };
        self.under_way == 0 || now - self.last_left >= gap
    }

    fn send(&mut self, now: Time, convoy: &mut Convoy) {
        match convoy.is_edit {
            true => self.edits += 1,
            false => (self.under_way, self.last_left) = (self.under_way + 1, now),
        }
        (convoy.left, convoy.passengers) = (now, convoy.riders.len() - 1);
    }
}

impl Convoys {
    /// The rider has been waiting `since` then.
    pub fn join(&mut self, now: Time, route: Destination, since: Time, rider: Writer) {
        self.passengers += 1;
        let (hash, weight) = (self.traffic.hasher().hash_one(&route), rider.weight());
        let (traffic, place) = (self.traffic.entry(hash).or_default(), self.gathering.len());
        let open = traffic.open.map(|it| &mut self.gathering[it]);
        match open.filter(|it| it.route == route && it.weight + weight < FULL_WEIGHT) {
            Some(convoy) => {
                convoy.riders.push(rider);
                (convoy.since, convoy.weight) = (convoy.since.min(since), convoy.weight + weight);
            }
            None => {
                traffic.open = Some(place);
                self.gathering.push(Convoy {
                    route,
                    riders: vec![rider],
                    since,
                    left: now,
                    passengers: 0,
                    weight,
                    hash,
                    is_edit: false,
                });
            }
        }
        self.tick(now);
    }

    /// Sends riders on their way at once. They have been waiting `since` then.
    pub fn send_again(&mut self, now: Time, route: &Destination, since: Time, riders: Vec<Writer>) {
        if !riders.is_empty() {
            self.passengers += riders.len();
            let mut convoy = Convoy {
                route: route.clone(),
                is_edit: riders[0].turn.is_some(),
                riders,
                since,
                left: now,
                passengers: 0,
                weight: 0,
                hash: self.traffic.hasher().hash_one(route),
            };
            (self.traffic.entry(convoy.hash).or_default()).send(now, &mut convoy);
            self.leaving.push_back(convoy);
        }
    }

    /// A convoy is waiting for owners that hundreds of entries wait for. If each sends no other meanwhile, they have only so many to work off.
    pub fn hold_behind(&mut self, now: Time, route: &Destination) {
        let hash = self.traffic.hasher().hash_one(route);
        let traffic = self.traffic.get_mut(&hash).expect("it has left");
        traffic.held_until = now + LONGEST_GATHERING;
    }

    /// Sends the convoys whose time has come.
    pub fn tick(&mut self, now: Time) {
        if self.gathering.is_empty() || now < self.next_departure {
            return;
        }
        let (mut place, mut kept) = (0, 0);
        let leaves = |convoy: &mut Convoy| {
            let traffic = self.traffic.get_mut(&convoy.hash).expect("it has joined");
            let is_open = traffic.open.take_if(|it| *it == place).is_some();
            let waits = is_open && !traffic.is_clear(now);
            match waits {
                true => traffic.open = Some(kept),
                false => traffic.send(now, convoy),
            }
            (place, kept) = (place + 1, kept + usize::from(waits));
            !waits
        };
        self.leaving.extend(self.gathering.extract_if(.., leaves));
        let in_hand = self.traffic.len() + self.passengers - self.leaving.len();
        let pause = (PAUSE_PER_WRITE * in_hand as u32)
            .min(self.round_trip / DEPARTURES_IN_A_ROUND_TRIP)
            .min(LONGEST_PAUSE);
        if pause >= SHORTEST_PAUSE && kept < place {
            self.next_departure = now + pause;
        }
    }

    pub fn next_to_leave(&mut self) -> Option<Convoy> {
        let next = self.leaving.pop_front()?;
        self.leaving.front().inspect(|it| it.warm());
        self.passengers -= 1;
        Some(next)
    }

    /// To be called once for each convoy that has left.
    pub fn arrived(&mut self, now: Time, convoy: &Convoy) {
        self.passengers -= convoy.passengers;
        let traffic = self.traffic.get_mut(&convoy.hash).expect("it has left");
        match convoy.is_edit {
            true => traffic.edits -= 1,
            false => {
                (traffic.under_way, traffic.last_took) = (traffic.under_way - 1, now - convoy.left)
            }
        }
        if traffic.under_way + traffic.edits == 0 && traffic.open.is_none() {
            self.traffic.remove(&convoy.hash);
            cartwheel_ring::tighten(&mut self.traffic);
        } else if traffic.open.is_some() {
            self.tick(now);
        }
    }

    /// The requests that have yet to leave, and all but the first of each convoy under way.
    pub fn passengers(&self) -> usize {
        self.passengers
    }
}
