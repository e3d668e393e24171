//! The writes to one cart that reach its home in one turn are saved as one delta.
//!
//! Each delta costs every replica a walk over the whole row. The busier a home is, the longer its turns are, so a hot cart's cost
//! for each write falls as its rate rises, through however many entries. Nothing waits to be batched.
//!
//! To [`Saving`], a batch is a write whose entry is this node. Its replies are passed on to the true entries.

use cartwheel_causal::{Field, Row};
use cartwheel_ring::{Key, Space};
use smallvec::SmallVec;

use super::offers::Asker;
use super::{Numbering, Saving};
use crate::message::Id;
use crate::serve::{Peers, Reply, Save, Tag, Turn};
use crate::{Map, tally};

/// With this many in batches, further writes are saved singly, and so within the bounds of [`Saving`].
const MAX_BATCHED: usize = 1 << 16;
/// A batch has no more writes than this, so that it stays of ordinary size.
const MAX_IN_BATCH: usize = 64;

#[derive(Default)]
pub(in crate::serve) struct Batches {
    /// Those that have come in this turn.
    arrived: Vec<(Asker, Box<Save>)>,
    /// Those who wait for each batch.
    waiting: Map<Tag, Vec<Asker>>,
    batch_of: Map<Asker, Tag>,
    /// For each batch that is to be told sums.
    parts: Map<Tag, Parts>,
}

struct Parts {
    reported: SmallVec<[Field; 1]>,
    /// In the order of their turns.
    deltas: Vec<(Asker, Row)>,
}

impl Batches {
    pub fn add(
        &mut self,
        turn: &mut Turn,
        saving: &mut Saving,
        numbering: &mut Numbering,
        asker: Asker,
        save: Box<Save>,
    ) {
        let parcel = &save.delta.parcel;
        let is_ordinary = parcel.key.space() == Space::Cart && Peers::is_small(parcel.bytes());
        match is_ordinary && self.batch_of.len() + self.arrived.len() < MAX_BATCHED {
            true => self.arrived.push((asker, save)),
            false => saving.begin(turn, numbering, asker.0, asker.1, save),
        }
    }

    /// Whether none has come in this turn.
    pub fn is_empty(&self) -> bool {
        self.arrived.is_empty()
    }

    pub fn end_turn(&mut self, turn: &mut Turn, saving: &mut Saving, numbering: &mut Numbering) {
        let mut arrived = std::mem::take(&mut self.arrived);
        arrived.sort_by(|(_, a), (_, b)| destination(a).cmp(&destination(b)));
        let mut arrived = arrived.into_iter().peekable();
        while let Some((asker, mut save)) = arrived.next() {
            let is_alike = |(_, it): &(Asker, Box<Save>)| destination(it) == destination(&save);
            let others = Vec::from_iter(
                std::iter::from_fn(|| arrived.next_if(is_alike)).take(MAX_IN_BATCH - 1),
            );
            let first = (!others.is_empty()).then(|| row_of(&save)).flatten();
            let (mut rows, mut askers) = (Vec::from_iter(first), Vec::new());
            for (asker, other) in others {
                match row_of(&other).filter(|_| !rows.is_empty()) {
                    Some(row) => {
                        rows.push(row);
                        askers.push(asker);
                        join(&mut save, *other);
                    }
                    None => saving.begin(turn, numbering, asker.0, asker.1, other),
                }
            }
            if askers.is_empty() {
                saving.begin(turn, numbering, asker.0, asker.1, save);
                continue;
            }
            turn.counters.shared_writes += askers.len() as u64;
            askers.insert(0, asker);
            save.reported.sort_unstable();
            save.reported.dedup();
            let tag = Tag {
                id: Id(turn.entropy.u64(..)),
                round: 0,
            };
            self.batch_of.extend(askers.iter().map(|it| (*it, tag)));
            if !save.reported.is_empty() {
                let mut deltas = Vec::from_iter(askers.iter().copied().zip(rows.clone()));
                // A report cannot be told what it showed before a removal, so those come first.
                deltas.sort_by_cached_key(|(_, row)| row.ended().is_empty());
                let reported = save.reported.clone();
                self.parts.insert(tag, Parts { reported, deltas });
            }
            save.delta.parcel.row = Row::merge_all(&mut rows).encode().into();
            self.waiting.insert(tag, askers);
            saving.begin(turn, numbering, turn.me, tag, save);
            if let Some(parts) = self.parts.get(&tag) {
                saving.note_parts(turn, tag.id, &parts.deltas);
            }
        }
    }

    /// Passes on a reply, if it is this node's own and for a batch. Gives those whose writes it says are saved.
    pub fn pass_on(
        &mut self,
        turn: &mut Turn,
        (from, batch): Asker,
        reply: &Reply,
    ) -> Option<Vec<Asker>> {
        let askers = self.waiting.get(&batch).filter(|_| from == turn.me)?;
        let mut replies = Map::default();
        if let (Reply::Done(done), Some(parts)) = (reply, self.parts.get(&batch)) {
            let mut before = done.findings.known.clone();
            for (asker @ (_, tag), delta) in &parts.deltas {
                let mut done = done.clone();
                let after = (before.as_ref()).map(|it| tally::after(it, delta, &parts.reported));
                if before.is_none() {
                    done.turn = done.turn.and(Some(tag.id));
                }
                done.findings.known = before;
                replies.insert(*asker, Reply::Done(done));
                before = after;
            }
        }
        for asker @ &(entry, tag) in askers {
            turn.peers.reply(
                entry,
                tag,
                replies.remove(asker).unwrap_or_else(|| reply.clone()),
            );
        }
        if let Reply::Stranded { .. } = reply {
            return Some(Vec::new());
        }
        self.parts.remove(&batch);
        let mut askers = self.waiting.remove(&batch)?;
        askers.retain(|it| self.batch_of.remove(it).is_some() && matches!(reply, Reply::Done(_)));
        Some(askers)
    }

    /// An entry no longer waits for its write. A batch is given up once none does.
    pub fn call_off(&mut self, turn: &mut Turn, saving: &mut Saving, asker: Asker) {
        saving.call_off(turn, asker.0, asker.1);
        if let Some(batch) = self.batch_of.remove(&asker)
            && let Some(askers) = self.waiting.get_mut(&batch)
        {
            askers.retain(|it| *it != asker);
            if askers.is_empty() {
                self.waiting.remove(&batch);
                self.parts.remove(&batch);
                saving.call_off(turn, turn.me, batch);
            }
        }
    }
}

/// What writes must have in common to share a delta.
fn destination(save: &Save) -> (&Key, crate::serve::Quorum) {
    (&save.delta.parcel.key, save.w)
}

/// `None` for a delta that a replica would turn down, and with it the whole batch.
fn row_of(save: &Save) -> Option<Row> {
    save.delta.parcel.open()
}

/// Adds all of `other` but its row.
fn join(
    batch: &mut Save,
    Save {
        delta,
        w: _,
        claim,
        reported,
        waited,
    }: Save,
) {
    batch.claim = batch.claim.take().or(claim);
    batch.reported.extend(reported);
    batch.waited = batch.waited.max(waited);
    let joint = &mut batch.delta;
    joint.parcel.receipts.add(delta.parcel.receipts);
    joint.checks.may_follow_a_merge |= delta.checks.may_follow_a_merge;
    joint.checks.needs_a_second |= delta.checks.needs_a_second;
    if !delta.issuers_dead.is_empty() {
        joint.issuers_dead = joint.issuers_dead.merge(&delta.issuers_dead);
    }
}
