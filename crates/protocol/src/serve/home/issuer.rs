//! Issuing dots, and never the same one twice.
//!
//! An owner's own row is its record of what it has issued. Dots that the row does not show, because their
//! write is still on its way or never came, are **outstanding**, and the issuer remembers them here. So are
//! all that a stand-in issues, since it is going to let go of its row. Whenever an issuer would have to
//! forget a dot (it restarts, it gives up a partition, this table is full) it takes a new actor instead.
//! Actors are per partition, so that giving one up costs only that partition's rows a new lane.
//!
//! An issuer cannot know that its machine was put back to a snapshot. [`witnesses`](super::witnesses) guards against that.

#[cfg(test)]
mod model;

use std::borrow::Cow;

use cartwheel_causal::{Actor, Need, Row, Span, Trace};
use cartwheel_ring::{Key, Partition};
use smallvec::SmallVec;

use crate::Map;

/// When this many keys have outstanding dots, their actors are given up.
const MAX_OUTSTANDING_KEYS: usize = 16_384;
/// Beyond this many runs, only the last outstanding run of each lane is remembered. The rest serve only to
/// tell which lines are busy.
const MAX_OUTSTANDING_RUNS: usize = 256;

/// A node's source of new dots.
#[derive(Default)]
#[cfg_attr(test, derive(Clone))]
pub(super) struct Issuer {
    actors: Map<Partition, InUse>,
    outstanding: Map<Key, (Partition, Row)>,
    /// The last actor to be drawn, until it is taken.
    pub drawn: Option<Actor>,
}

#[cfg_attr(test, derive(Clone, Hash))]
struct InUse {
    actor: Actor,
    /// Some of its dots are recorded only in rows.
    relies_on_rows: bool,
}

impl InUse {
    fn draw(rng: &mut fastrand::Rng) -> Self {
        Self {
            actor: Actor::from_random(rng.u64(..)),
            relies_on_rows: false,
        }
    }
}

impl Issuer {
    /// One span for each need.
    pub fn issue(
        &mut self,
        partition: Partition,
        key: &Key,
        row: &Row,
        needs: &[&Need],
        rng: &mut fastrand::Rng,
    ) -> SmallVec<[Span; 1]> {
        if needs.is_empty() {
            return SmallVec::new();
        }
        let (_, outstanding) = self
            .outstanding
            .entry(key.clone())
            .or_insert((partition, Row::default()));
        // In order, so that a batch's adds to one line share a run.
        let mut places = SmallVec::<[usize; 1]>::from_iter(0..needs.len());
        places.sort_by_key(|place| needs[*place]);
        let sorted = SmallVec::<[_; 1]>::from_iter(places.iter().map(|place| needs[*place]));
        let known = match outstanding.is_empty() {
            true => Cow::Borrowed(row),
            false => Cow::Owned(row.merge(outstanding)),
        };
        let mut fresh = || {
            let fresh = InUse::draw(rng);
            self.drawn = Some(fresh.actor);
            fresh
        };
        let in_use = self.actors.entry(partition).or_insert_with(&mut fresh);
        let new_spans = loop {
            match known.next_dots(in_use.actor, &sorted) {
                Some(new_spans) => break new_spans,
                None => *in_use = fresh(),
            }
        };
        let mut spans =
            SmallVec::<[(usize, Span); 1]>::from_iter(places.into_iter().zip(new_spans));
        spans.sort_unstable_by_key(|(place, _)| *place);
        let mut issued = SmallVec::<[Row; 2]>::from_iter([std::mem::take(outstanding)]);
        issued.extend(
            spans
                .iter()
                .map(|(place, span)| Row::issued_for(needs[*place], *span)),
        );
        let issued = Row::merge_all(&mut issued);
        *outstanding = if issued.run_count() > MAX_OUTSTANDING_RUNS {
            issued.tips()
        } else {
            issued
        };
        spans.into_iter().map(|(_, span)| span).collect()
    }

    /// The dots of some receipts, for writes that have just been [issued](Self::issue) theirs.
    pub fn issue_receipts(&mut self, key: &Key, row: &Row, count: u64) -> Option<Span> {
        let (partition, outstanding) = self.outstanding.get_mut(key).filter(|_| count > 0)?;
        let next = |row: &Row| row.next_receipts(self.actors[partition].actor, count);
        let span = next(row).max(next(outstanding));
        *outstanding = std::mem::take(outstanding).with_receipts([span].into_iter().collect());
        Some(span)
    }

    /// The dots of some [copies](super::copying) of receipts.
    pub fn issue_copies(
        &mut self,
        partition: Partition,
        key: &Key,
        row: &Row,
        count: u64,
        rng: &mut fastrand::Rng,
    ) -> Option<Span> {
        (count > 0).then(|| self.prepare(partition, key, rng))?;
        self.issue_receipts(key, row, count)
    }

    /// The actor for a key, and its outstanding dots.
    fn prepare(
        &mut self,
        partition: Partition,
        key: &Key,
        rng: &mut fastrand::Rng,
    ) -> (Actor, &mut Row) {
        let in_use = self.actors.entry(partition).or_insert_with(|| {
            let fresh = InUse::draw(rng);
            self.drawn = Some(fresh.actor);
            fresh
        });
        let (_, outstanding) =
            (self.outstanding.entry(key.clone())).or_insert((partition, Row::default()));
        (in_use.actor, outstanding)
    }

    /// The dots of a removal's trace.
    pub fn issue_trace(
        &mut self,
        partition: Partition,
        key: &Key,
        row: &Row,
        rng: &mut fastrand::Rng,
    ) -> Trace {
        let (actor, outstanding) = self.prepare(partition, key, rng);
        let trace = row.next_trace(actor).max(outstanding.next_trace(actor));
        *outstanding = outstanding.merge(&Row::killing([trace.ending(row, true)]));
        trace
    }

    pub fn has_outstanding(&self, key: &Key) -> bool {
        self.outstanding.contains_key(key)
    }

    /// This node's copy of a key that it owns is `row`.
    pub fn forget_shown(&mut self, key: &Key, row: &Row) {
        if let Some((partition, outstanding)) = self.outstanding.get_mut(key) {
            if let Some(in_use) = self.actors.get_mut(partition) {
                in_use.relies_on_rows = true;
            }
            *outstanding = outstanding.past_tips_of(row);
            if outstanding.is_empty() {
                self.outstanding.remove(key);
                cartwheel_ring::tighten(&mut self.outstanding);
            }
        }
    }

    /// This node has let go of rows in the partition. Says whether that cost an actor.
    pub fn note_release(&mut self, partition: Partition) -> bool {
        self.actors
            .get(&partition)
            .is_some_and(|it| it.relies_on_rows)
            && self.actors.remove(&partition).is_some()
    }

    /// Empties the table if it is full, and returns how many actors that cost.
    pub fn make_room(&mut self) -> u64 {
        match self.outstanding.len() < MAX_OUTSTANDING_KEYS {
            true => 0,
            false => self.forget_outstanding(),
        }
    }

    fn forget_outstanding(&mut self) -> u64 {
        let forgotten = self.outstanding.drain();
        forgotten
            .filter_map(|(_, (partition, _))| self.actors.remove(&partition))
            .count() as u64
    }

    pub fn actors(&self) -> usize {
        self.actors.len()
    }

    pub fn outstanding_keys(&self) -> usize {
        self.outstanding.len()
    }
}
