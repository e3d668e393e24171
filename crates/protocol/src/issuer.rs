//! Issuing dots, and never the same one twice.
//!
//! An owner's own row is its record of what it has issued. Dots that the row does not show, because their
//! write is still on its way or never came, are **outstanding**, and the issuer remembers them here. So are
//! all that a fallback issues, since its row is about to be handed off. Whenever an issuer would have to
//! forget a dot (it restarts, it gives up a partition, this table is full) it takes a new actor instead.
//! Actors are per partition, so that giving one up costs only that partition's rows a new lane.
//!
//! Dots that a coordinator returns unused would be a gap in the row for good. They go to the next write that
//! needs the very same, and if none comes soon they are declared dead.
//!
//! An issuer cannot know that its machine was put back to a snapshot. [`crate::chains`] guards against that.

#[cfg(test)]
mod model;

use std::borrow::Cow;
use std::collections::{BTreeMap, VecDeque};

use cartwheel_causal::{Actor, Need, Row, Span};
use cartwheel_ring::{Key, NodeId, Partition};
use smallvec::SmallVec;

use crate::message::{Grant, Id};
use crate::timing::hot_keys::SPARE_LIFE;
use crate::{Map, Time};

/// When this many keys have outstanding dots, their actors are given up.
const MAX_OUTSTANDING_KEYS: usize = 16_384;
/// Beyond this many runs, only the last outstanding run of each lane is remembered. The rest serve only to
/// tell which lines are busy.
const MAX_OUTSTANDING_RUNS: usize = 256;
/// How many allocations may pass over several returned spans, before those are declared dead.
const SPARE_CHANCES: usize = 1024;
/// Only this many of the latest allocations can be repeated or returned.
const MAX_ALLOCATIONS: usize = 8192;

/// One coordinator's request for dots.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub(crate) struct Requester {
    pub coordinator: NodeId,
    pub id: Id,
}

/// What [`Issuer::issue`] comes to.
pub(crate) struct Issued {
    /// One for each need.
    pub spans: SmallVec<[Span; 1]>,
    /// Returned dots that no write will ever get, as dead. The caller is to merge them into its row.
    pub void: Row,
}

/// What the issuer knows of a key that its row does not show.
#[cfg_attr(test, derive(Clone, Hash))]
struct Outstanding {
    partition: Partition,
    issued: Row,
    /// Returned unused.
    spares: BTreeMap<Need, Vec<Span>>,
    /// When the oldest of those was returned.
    spare_since: Time,
    /// For how many more allocations they are kept, however old. A fallback may be left with a window of them at the end
    /// of one outage, and can use them in the next.
    chances_left: usize,
}

/// An allocation that was made for another node.
#[cfg_attr(test, derive(Clone, Hash))]
struct Granted {
    partition: Partition,
    key: Key,
    grants: Vec<Grant>,
    /// The dots that were issued for it, and are no earlier attempt's.
    new: Vec<(Need, Span)>,
}

/// A node's source of new dots.
#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(crate) struct Issuer {
    actors: Map<Partition, Actor>,
    outstanding: Map<Key, Outstanding>,
    /// `None` for a request that has been cancelled, so that a late copy of it is granted nothing.
    granted: Map<Requester, Option<Granted>>,
    granted_order: VecDeque<Requester>,
    /// See [`Issuer::blind`].
    blind: Option<Box<Self>>,
}

impl Issuer {
    pub fn issue(
        &mut self,
        partition: Partition,
        key: &Key,
        row: &Row,
        needs: &[&Need],
        now: Time,
        rng: &mut fastrand::Rng,
    ) -> Issued {
        if needs.is_empty() {
            return Issued {
                spans: SmallVec::new(),
                void: Row::default(),
            };
        }
        let outstanding = self
            .outstanding
            .entry(key.clone())
            .or_insert_with(|| Outstanding::new(partition));
        let mut spans: SmallVec<[Option<Span>; 1]> = needs
            .iter()
            .map(|need| outstanding.take_spare(need))
            .collect();

        // In order, so that a batch's adds to one line share a run.
        let mut unmet: SmallVec<[usize; 1]> = (0..needs.len())
            .filter(|place| spans[*place].is_none())
            .collect();
        unmet.sort_by_key(|place| needs[*place]);
        let unmet_needs: SmallVec<[_; 1]> = unmet.iter().map(|place| needs[*place]).collect();

        let known = match outstanding.issued.is_empty() {
            true => Cow::Borrowed(row),
            false => Cow::Owned(row.merge(&outstanding.issued)),
        };
        let actor = self
            .actors
            .entry(partition)
            .or_insert_with(|| Actor::from_random(rng.u64(..)));
        let new_spans = loop {
            match known.next_dots(*actor, &unmet_needs) {
                Some(new_spans) => break new_spans,
                None => *actor = Actor::from_random(rng.u64(..)),
            }
        };
        let mut issued = SmallVec::<[Row; 2]>::from_iter([std::mem::take(&mut outstanding.issued)]);
        for (place, span) in unmet.into_iter().zip(new_spans) {
            spans[place] = Some(span);
            issued.push(Row::issued_for(needs[place], span));
        }
        let issued = Row::merge_all(&mut issued);
        outstanding.issued = if issued.run_count() > MAX_OUTSTANDING_RUNS {
            issued.tips()
        } else {
            issued
        };
        Issued {
            spans: spans.into_iter().flatten().collect(),
            void: outstanding.void_stale_spares(now),
        }
    }

    /// An issuer for keys whose rows cannot be read. It has actors of its own and is never shown a row, so all
    /// that it has issued stays outstanding.
    pub fn blind(&mut self) -> &mut Self {
        self.blind.get_or_insert_default()
    }

    /// Keeps an allocation for a while, in case its reply is lost or its dots are not wanted.
    pub fn remember(
        &mut self,
        requester: Requester,
        partition: Partition,
        key: &Key,
        grants: Vec<Grant>,
        new: Vec<(Need, Span)>,
    ) {
        self.note(
            requester,
            Some(Granted {
                partition,
                key: key.clone(),
                grants,
                new,
            }),
        );
    }

    /// Returns what had been noted of the request before.
    fn note(&mut self, requester: Requester, granted: Option<Granted>) -> Option<Granted> {
        let earlier = self.granted.insert(requester, granted);
        if earlier.is_none() {
            self.granted_order.push_back(requester);
            if self.granted_order.len() > MAX_ALLOCATIONS {
                self.granted_order
                    .pop_front()
                    .and_then(|oldest| self.granted.remove(&oldest));
            }
        }
        earlier.flatten()
    }

    pub fn has_answered(&self, requester: Requester) -> bool {
        self.granted.contains_key(&requester)
    }

    /// What this same request was given before. That is nothing if it has been cancelled.
    pub fn repeat(&self, requester: Requester, key: &Key) -> Option<Vec<Grant>> {
        match self.granted.get(&requester)? {
            Some(granted) => (granted.key == *key).then(|| granted.grants.clone()),
            None => Some(Vec::new()),
        }
    }

    /// Sees that a request is granted nothing, unless it has been already.
    pub fn turn_away(&mut self, requester: Requester) {
        if !self.has_answered(requester) {
            self.note(requester, None);
        }
    }

    /// Cancels a request whose coordinator will never use its dots. Says whether it had been granted any.
    pub fn take_back(&mut self, requester: Requester, now: Time) -> bool {
        let Some(granted) = self.note(requester, None) else {
            return false;
        };
        let outstanding = self
            .outstanding
            .entry(granted.key)
            .or_insert_with(|| Outstanding::new(granted.partition));
        if outstanding.spares.is_empty() {
            outstanding.spare_since = now;
            outstanding.chances_left = 0;
        } else {
            outstanding.chances_left = SPARE_CHANCES;
        }
        for (need, span) in granted.new {
            outstanding.spares.entry(need).or_default().push(span);
        }
        true
    }

    /// This node's copy of a key that it owns has become `row`.
    pub fn forget_shown(&mut self, key: &Key, row: &Row) {
        if let Some(outstanding) = self.outstanding.get_mut(key) {
            outstanding.issued = outstanding.issued.past_tips_of(row);
            if outstanding.issued.is_empty() && outstanding.spares.is_empty() {
                self.outstanding.remove(key);
            }
        }
    }

    /// This node has dropped `row`. Says whether that cost an actor.
    pub fn released(&mut self, partition: Partition, key: &Key, row: &Row) -> bool {
        let Some(actor) = self.actors.get(&partition) else {
            return false;
        };
        let mut forgotten = row.issued_by(*actor);
        if let Some(outstanding) = self.outstanding.get(key) {
            forgotten = forgotten.past_tips_of(&outstanding.issued);
        }
        !forgotten.is_empty() && self.actors.remove(&partition).is_some()
    }

    /// Empties the table if it is full, and returns how many actors that cost.
    pub fn make_room(&mut self) -> u64 {
        if self.outstanding.len() < MAX_OUTSTANDING_KEYS {
            0
        } else {
            self.forget_outstanding()
        }
    }

    fn forget_outstanding(&mut self) -> u64 {
        self.outstanding
            .drain()
            .filter_map(|(_, outstanding)| self.actors.remove(&outstanding.partition))
            .count() as u64
    }

    pub fn actors(&self) -> usize {
        self.actors.len()
    }

    pub fn outstanding_keys(&self) -> usize {
        self.outstanding.len()
    }
}

impl Outstanding {
    fn new(partition: Partition) -> Self {
        Self {
            partition,
            issued: Row::default(),
            spares: BTreeMap::new(),
            spare_since: Time::default(),
            chances_left: 0,
        }
    }

    fn take_spare(&mut self, need: &Need) -> Option<Span> {
        let spans = self.spares.get_mut(need)?;
        let span = spans.pop();
        if spans.is_empty() {
            self.spares.remove(need);
        }
        span
    }

    fn void_stale_spares(&mut self, now: Time) -> Row {
        self.chances_left = self.chances_left.saturating_sub(1);
        if self.spares.is_empty() || now - self.spare_since < SPARE_LIFE || self.chances_left > 0 {
            return Row::default();
        }
        Row::killing(std::mem::take(&mut self.spares).into_values().flatten())
    }
}
