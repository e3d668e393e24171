//! What a node knows of a whole data center: how far away it is, and whether it has fallen silent.
//!
//! A data center that is cut off is one fact, and not one for each of its members. Once a few of them have ignored this
//! node and nothing at all has come from there, they all count as down. The first message from any of them ends that.
//!
//! Meanwhile the node sends there only what a request is waiting for, and its usual gossip. Every link on which it kept
//! asking would be reset, and at the rejoin all of those would be made again in the same second.
//!
//! That first message may come from its only member in reach. So readers are told that each of the others is still **unheard**, until it
//! is heard itself, or several have come back with none found unreachable between them.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::round_trips::{Estimate, LONGEST_SAMPLE};
use crate::Time;
use crate::timing::health::{LONG_SILENCE, UNREACHABLE_SILENCE};

/// So many silent members speak for the rest. With a fifth of them dead, six picked at random are all dead once in 15,000 times.
const WITNESSES: usize = 6;
/// How much the shortest round trip is allowed to grow at each beat.
const DRIFT: Duration = Duration::from_micros(20);

#[derive(Clone)]
pub(super) struct Datacenter {
    /// The first guess for a peer there.
    pub estimate: Estimate,
    /// About the shortest recent round trip: what the link itself costs.
    min_round_trip: Option<Duration>,
    /// The members that have been asked something since anything last came from there, and when the first was.
    ignored_by: SmallVec<[NodeId; WITNESSES]>,
    silent_since: Time,
    /// The last member to be heard. Then the same two again, as if it had not been.
    last_voice: Option<NodeId>,
    but_for_it: (SmallVec<[NodeId; WITNESSES]>, Time),
    is_down: bool,
    /// From when it is found down until its members speak for each other again.
    returning: Option<Returning>,
}

#[derive(Clone, Default)]
struct Returning {
    /// Since it was last down.
    heard: BTreeSet<NodeId>,
    /// How many of those have come back since a member was last found unreachable.
    in_a_row: usize,
}

impl Datacenter {
    pub fn new() -> Self {
        Self {
            estimate: Estimate::UNKNOWN,
            min_round_trip: None,
            ignored_by: SmallVec::new(),
            silent_since: Time::default(),
            last_voice: None,
            but_for_it: Default::default(),
            is_down: false,
            returning: None,
        }
    }

    pub fn asked(&mut self, member: NodeId, now: Time) {
        let note = |ignored_by: &mut SmallVec<[NodeId; WITNESSES]>, since: &mut Time| {
            if ignored_by.is_empty() {
                *since = now;
            }
            if ignored_by.len() < WITNESSES && !ignored_by.contains(&member) {
                ignored_by.push(member);
            }
        };
        note(&mut self.ignored_by, &mut self.silent_since);
        note(&mut self.but_for_it.0, &mut self.but_for_it.1);
    }

    /// Something has come from a member there, or may have from any. Says whether the data center was down until now.
    pub fn heard(&mut self, member: Option<NodeId>) -> bool {
        if member.is_none() {
            self.but_for_it.0.clear();
        } else if std::mem::replace(&mut self.last_voice, member) != member {
            self.but_for_it = (self.ignored_by.clone(), self.silent_since);
        }
        if let Some((returning, member)) = self.returning.as_mut().zip(member) {
            returning.in_a_row += usize::from(returning.heard.insert(member));
            self.returning.take_if(|it| it.in_a_row == WITNESSES);
        }
        self.ignored_by.clear();
        std::mem::take(&mut self.is_down)
    }

    pub fn found_a_member_unreachable(&mut self) {
        if let Some(returning) = &mut self.returning {
            returning.in_a_row = 0;
        }
    }

    /// Whether it has been down, and nothing shows that this member is back.
    pub fn awaits(&self, member: NodeId) -> bool {
        (self.returning.as_ref()).is_some_and(|it| !it.heard.contains(&member))
    }

    pub fn timed(&mut self, took: Duration) {
        self.estimate.add(took);
        self.min_round_trip = Some(self.distance().min(took));
    }

    pub fn beat(&mut self, now: Time) {
        self.is_down = self.ignored_by.len() == WITNESSES && self.has_long_been_silent(now);
        if self.is_down {
            self.returning = Some(Returning::default());
        }
        // A link that has really become longer must be able to say so.
        let steady = self.estimate.steady_minimum();
        self.min_round_trip = self.min_round_trip.map(|least| (least + DRIFT).max(steady));
    }

    pub fn has_long_been_silent(&self, now: Time) -> bool {
        !self.ignored_by.is_empty() && now - self.silent_since >= UNREACHABLE_SILENCE
    }

    pub fn has_long_had_one_voice(&self, now: Time) -> bool {
        self.but_for_it.0.len() == WITNESSES && now - self.but_for_it.1 >= UNREACHABLE_SILENCE
    }

    pub fn is_down(&self) -> bool {
        self.is_down
    }

    /// Whether it has ignored this node for a while, and has enough `members` to be found down as a whole.
    pub fn is_silent(&self, members: usize, now: Time) -> bool {
        members >= WITNESSES
            && !self.ignored_by.is_empty()
            && now - self.silent_since > LONG_SILENCE
    }

    pub fn lacks_witnesses(&self, members: usize, now: Time) -> bool {
        self.is_silent(members, now) && self.ignored_by.len() < WITNESSES
    }

    pub fn min_round_trip(&self) -> Option<Duration> {
        self.min_round_trip
    }

    /// The same, or a long time if nothing has replied from there yet.
    pub fn distance(&self) -> Duration {
        self.min_round_trip.unwrap_or(LONGEST_SAMPLE)
    }
}
