//! Writes to one key that travel together.
//!
//! Each message about a key costs its owners a walk over the whole row, and a row grows with the writes
//! in flight. If every request sent its own, a hot cart that fell behind would only fall further. So a
//! request may wait a moment for others like it, and they go as one convoy: one allocation and one
//! delta. The more convoys a key has under way, and the slower its last one was, the longer the next
//! gathers. Owners that slow down are thus sent fewer messages, however many requests there are.

use std::collections::VecDeque;
use std::hash::{BuildHasher, Hash};
use std::time::Duration;

use crate::time::millis;
use crate::timing::write::{ANSWER_WITHIN, LONGEST_GATHERING};
use crate::{Map, Time};

/// With fewer than this under way a request leaves at once, as nearly all do.
const FREE_CONVOYS: u32 = 4;
/// The time between departures with that many under way. Each further one doubles it.
const LEAST_GAP: Duration = Duration::from_micros(250);
/// Hundreds of coordinators can swamp an owner with a few convoys each. So whatever a convoy took beyond
/// this, the next waits too, unless it would be the only one.
const SLOW_TRIP: Duration = millis(200);
/// A convoy whose riders weigh this much leaves without waiting for more.
pub(super) const FULL_WEIGHT: usize = 1 << 20;

/// `route` is all that requests must have in common to travel together.
pub(super) struct Convoy<Route, Rider> {
    pub route: Route,
    pub riders: Vec<Rider>,
    /// When its first rider asked.
    pub since: Time,
    pub left: Time,
    /// How many riders it left with, beside the first.
    passengers: usize,
    /// Of its route, once it has been sent.
    hash: u64,
}

impl<Route, Rider> Convoy<Route, Rider> {
    pub fn of_one(route: Route, rider: Rider, left: Time) -> Self {
        Self {
            route,
            riders: vec![rider],
            since: left,
            left,
            passengers: 0,
            hash: 0,
        }
    }

    pub fn is_stalled(&self, now: Time) -> bool {
        now - self.since >= ANSWER_WITHIN
    }
}

pub(super) struct Convoys<Route, Rider> {
    /// Only for the routes that have convoys under way, by their hashes. Two routes with one hash would only gather for longer.
    traffic: Map<u64, Traffic>,
    gathering: Map<Route, Gathering<Rider>>,
    leaving: VecDeque<Convoy<Route, Rider>>,
    passengers: usize,
}

#[derive(Default)]
struct Traffic {
    under_way: u32,
    last_left: Time,
    last_took: Duration,
}

struct Gathering<Rider> {
    riders: Vec<Rider>,
    weight: usize,
    since: Time,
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
        self.under_way == 0 || now - self.last_left >= gap
    }
}

impl<Route, Rider> Default for Convoys<Route, Rider> {
    fn default() -> Self {
        Self {
            traffic: Map::default(),
            gathering: Map::default(),
            leaving: VecDeque::new(),
            passengers: 0,
        }
    }
}

impl<Route: Clone + Eq + Hash, Rider> Convoys<Route, Rider> {
    /// The rider has been waiting `since` then.
    pub fn join_since(
        &mut self,
        now: Time,
        since: Time,
        route: Route,
        rider: Rider,
        weight: usize,
    ) {
        if self
            .gathering
            .get(&route)
            .is_some_and(|gathering| gathering.weight + weight >= FULL_WEIGHT)
        {
            self.release(now, &route);
        }
        let hash = self.gathering.hasher().hash_one(&route);
        let is_clear = self
            .traffic
            .get(&hash)
            .is_none_or(|traffic| traffic.is_clear(now));
        if is_clear && !self.gathering.contains_key(&route) {
            let convoy = Convoy::of_one(route, rider, now);
            return self.send_hashed(Convoy {
                since,
                hash,
                ..convoy
            });
        }
        let blank = || Gathering {
            riders: Vec::new(),
            weight: 0,
            since,
        };
        let gathering = self.gathering.entry(route.clone()).or_insert_with(blank);
        gathering.riders.push(rider);
        gathering.weight += weight;
        gathering.since = gathering.since.min(since);
        self.passengers += 1;
        if is_clear {
            self.release(now, &route);
        }
    }

    /// Sends riders of an earlier convoy round again, at once. They have been waiting `since` then.
    pub fn send_again(&mut self, now: Time, route: &Route, since: Time, riders: Vec<Rider>) {
        let Some(passengers) = riders.len().checked_sub(1) else {
            return;
        };
        self.passengers += passengers;
        self.send(Convoy {
            route: route.clone(),
            riders,
            since,
            left: now,
            passengers,
            hash: 0,
        });
    }

    /// To be called once for each convoy that has left.
    pub fn arrived(&mut self, now: Time, convoy: &Convoy<Route, Rider>) {
        self.passengers -= convoy.passengers;
        let traffic = self
            .traffic
            .get_mut(&convoy.hash)
            .expect("it was counted when it left");
        (traffic.under_way, traffic.last_took) = (traffic.under_way - 1, now - convoy.left);
        let is_clear = traffic.is_clear(now);
        if traffic.under_way == 0 {
            self.traffic.remove(&convoy.hash);
        }
        if is_clear && !self.gathering.is_empty() {
            self.release(now, &convoy.route);
        }
    }

    pub fn tick(&mut self, now: Time) {
        let is_clear = |route: &&Route| {
            self.traffic
                .get(&self.gathering.hasher().hash_one(route))
                .is_none_or(|it| it.is_clear(now))
        };
        for route in self
            .gathering
            .keys()
            .filter(is_clear)
            .cloned()
            .collect::<Vec<_>>()
        {
            self.release(now, &route);
        }
    }

    pub fn next_to_leave(&mut self) -> Option<Convoy<Route, Rider>> {
        self.leaving.pop_front()
    }

    /// The requests that have yet to leave, and all but the first of each convoy under way.
    pub fn passengers(&self) -> usize {
        self.passengers + self.leaving.len()
    }

    fn release(&mut self, now: Time, route: &Route) {
        if let Some((route, Gathering { riders, since, .. })) = self.gathering.remove_entry(route) {
            self.passengers -= 1;
            self.send(Convoy {
                route,
                passengers: riders.len() - 1,
                riders,
                since,
                left: now,
                hash: 0,
            });
        }
    }

    fn send(&mut self, convoy: Convoy<Route, Rider>) {
        let hash = self.gathering.hasher().hash_one(&convoy.route);
        self.send_hashed(Convoy { hash, ..convoy });
    }

    fn send_hashed(&mut self, convoy: Convoy<Route, Rider>) {
        let traffic = self.traffic.entry(convoy.hash).or_default();
        (traffic.under_way, traffic.last_left) = (traffic.under_way + 1, convoy.left);
        self.leaving.push_back(convoy);
    }
}
