//! Handing one partition to its homes, a chunk of rows at a time.
//!
//! Each home is asked ever finer questions, so that a row is sent only to one that lacks something of it:
//!
//! 1. **Survey.** A hash for every few rows. Only a former home has any to send, since a home's copy is
//!    likely to equal its own; for hints this just asks whether every home is ready. Where a hash differs,
//!    the home lists its rows' digests: usually a write has changed one row, and the rest are in no doubt.
//! 2. **Offer.** The dots of each row that is still in doubt.
//! 3. **Give.** The rows that the home asked for, once it has credit for them.
//!
//! When every home has the chunk on disk, its rows are released, except any that has changed meanwhile.

use std::ops::ControlFlow;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::{Homes, Key, NodeId, Partition};

use super::retry::Retry;
use crate::local::Local;
use crate::message::{Chore, HandoffStep, Id, Outline, Verdict};
use crate::replica::Tenure;
use crate::store::{Bookmark, Digest, NoDisk, Parcel, Stretch};
use crate::time::millis;

const CHUNK_ROWS: usize = 256;
const CHUNK_BYTES: usize = 48 << 10;
pub(super) const ROWS_PER_SURVEYED_STRETCH: usize = 16;
/// A home without credit is asked again after this, doubled each time: every request repeats its hashes.
const BUSY_PAUSE: Duration = millis(100);
const MAX_DOUBLINGS: u32 = 4;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    UnderWay,
    Finished,
    /// This home is silent or not ready.
    Blocked(NodeId),
}

struct Held {
    key: Key,
    digest: Digest,
    row: Vec<u8>,
}

enum Stage {
    Surveying,
    /// With the rows in doubt, by their place in the chunk.
    Surveyed(Vec<usize>),
    Offering(Vec<usize>),
    /// With the rows that the home lacks, and where the load after this one begins.
    Giving(Vec<Stretch>, Option<Bookmark>),
    /// Asking for credit before that load.
    Pausing(Vec<Stretch>, Bookmark),
    Done,
}

struct Recipient {
    node: NodeId,
    stage: Stage,
    retry: Option<Retry>,
    /// How often it has been busy lately.
    doublings: u32,
}

pub(super) struct Handoff {
    partition: Partition,
    homes: Homes,
    recipients: Vec<Recipient>,
    chunk: Vec<Held>,
    is_surveyed_by_hash: bool,
    /// Where the next chunk begins.
    next: Option<u32>,
}

impl Handoff {
    /// Nothing is released unless `recipients` are all the homes.
    pub fn start(local: &mut Local, partition: Partition, recipients: &[NodeId]) -> Result<Self, NoDisk> {
        let mut handoff = Self {
            partition,
            homes: local.view.ring().homes(partition),
            recipients: recipients
                .iter()
                .map(|&node| Recipient { node, stage: Stage::Done, retry: None, doublings: 0 })
                .collect(),
            chunk: Vec::new(),
            is_surveyed_by_hash: local.standings.of(partition).tenure == Tenure::Former,
            next: Some(0),
        };
        if handoff.is_surveyed_by_hash {
            // A new home turns this down until it has fetched the partition, so begin with an empty chunk.
            handoff.send_survey(local, &[]);
        } else {
            handoff.survey(local, 0)?;
        }
        Ok(handoff)
    }

    pub fn recipients(&self) -> impl Iterator<Item = NodeId> {
        self.recipients.iter().map(|recipient| recipient.node)
    }

    pub fn tick(&mut self, local: &mut Local) -> Step {
        for Recipient { node, retry, .. } in &mut self.recipients {
            if retry.as_mut().is_some_and(|retry| !retry.keep_trying(local)) {
                return Step::Blocked(*node);
            }
        }
        Step::UnderWay
    }

    pub fn handed(
        &mut self,
        local: &mut Local,
        from: NodeId,
        id: Id,
        verdict: Verdict,
    ) -> Result<Step, NoDisk> {
        let is_awaited = |recipient: &Recipient| {
            recipient.retry.as_ref().is_some_and(|retry| retry.is_answered_by(from, id))
        };
        let Some(index) = self.recipients.iter().position(is_awaited) else { return Ok(Step::UnderWay) };
        match verdict {
            Verdict::NotReady => return Ok(Step::Blocked(from)),
            Verdict::Busy => {
                let Recipient { retry, doublings, .. } = &mut self.recipients[index];
                let pause = (BUSY_PAUSE * (1 << *doublings)).mul_f64(0.5 + local.rng.f64());
                *doublings = MAX_DOUBLINGS.min(*doublings + 1);
                retry.iter_mut().for_each(|retry| retry.postpone(local.now + pause));
            }
            Verdict::Differs(stretches, rows) => self.differs(index, &stretches, rows),
            Verdict::Lacks(lacking) => self.lacks(local, index, &lacking)?,
        }

        // No rows go to anyone until all are ready, or they would go again at the next attempt.
        if self.recipients.iter().all(|recipient| matches!(recipient.stage, Stage::Surveyed(_))) {
            (0..self.recipients.len()).for_each(|index| self.offer(local, index));
        }
        if !self.recipients.iter().all(|recipient| matches!(recipient.stage, Stage::Done)) {
            return Ok(Step::UnderWay);
        }
        if self.recipients.len() == self.homes.len() && (!self.chunk.is_empty() || self.next.is_none()) {
            self.release(local)?;
        }
        let Some(next) = self.next else { return Ok(Step::Finished) };
        self.survey(local, next)?;
        Ok(Step::UnderWay)
    }

    fn survey(&mut self, local: &mut Local, from: u32) -> Result<(), NoDisk> {
        let (chunk, mut bytes, mut next) = (&mut self.chunk, 0, None);
        chunk.clear();
        local.store.scan(self.partition, Stretch::between(from, u32::MAX), |key, row| {
            let is_full = chunk.len() >= CHUNK_ROWS || bytes >= CHUNK_BYTES;
            if is_full && chunk.last().is_some_and(|last| last.key.position() < key.position()) {
                next = Some(key.position());
                return ControlFlow::Break(());
            }
            bytes += row.len();
            chunk.push(Held { digest: Digest::of_row(&key, row), row: row.to_vec(), key });
            ControlFlow::Continue(())
        })?;
        self.next = next;

        let summarise = |rows: &[Held]| {
            let stretch = Stretch::between(rows[0].key.position(), rows[rows.len() - 1].key.position());
            (stretch, Digest::of_all(rows.iter().map(|held| held.digest)))
        };
        let groups = self.chunk.chunks(ROWS_PER_SURVEYED_STRETCH).filter(|_| self.is_surveyed_by_hash);
        let stretches: Vec<_> = groups.map(summarise).collect();
        self.send_survey(local, &stretches);
        Ok(())
    }

    fn send_survey(&mut self, local: &mut Local, stretches: &[(Stretch, Digest)]) {
        for index in 0..self.recipients.len() {
            self.send(local, index, Stage::Surveying, HandoffStep::Survey(stretches.to_vec()));
        }
    }

    fn differs(&mut self, index: usize, stretches: &[u16], mut theirs: Vec<Digest>) {
        let recipient = &mut self.recipients[index];
        if let Stage::Surveying = recipient.stage {
            theirs.sort_unstable();
            let differs = |row: usize| {
                stretches.contains(&((row / ROWS_PER_SURVEYED_STRETCH) as u16))
                    && theirs.binary_search(&self.chunk[row].digest).is_err()
            };
            let in_doubt = (0..self.chunk.len()).filter(|&row| !self.is_surveyed_by_hash || differs(row));
            (recipient.stage, recipient.retry) = (Stage::Surveyed(in_doubt.collect()), None);
        }
    }

    fn lacks(&mut self, local: &mut Local, index: usize, lacking: &[u16]) -> Result<(), NoDisk> {
        let recipient = &mut self.recipients[index];
        recipient.retry = None;
        match std::mem::replace(&mut recipient.stage, Stage::Done) {
            // That is no answer to a survey, so it settles nothing.
            Stage::Surveying => recipient.stage = Stage::Surveyed((0..self.chunk.len()).collect()),
            Stage::Offering(rows) => {
                let wanted = lacking.iter().filter_map(|outline| rows.get(usize::from(*outline)));
                let mut stretches: Vec<_> =
                    wanted.map(|row| Stretch::at(self.chunk[*row].key.position())).collect();
                stretches.dedup();
                if !stretches.is_empty() {
                    self.give(local, index, stretches, None)?;
                }
            }
            Stage::Giving(stretches, Some(rest)) => {
                self.send(local, index, Stage::Pausing(stretches, rest), HandoffStep::Offer(Vec::new()))
            }
            Stage::Pausing(stretches, rest) => self.give(local, index, stretches, Some(rest))?,
            Stage::Giving(_, None) | Stage::Surveyed(_) | Stage::Done => {}
        }
        Ok(())
    }

    fn offer(&mut self, local: &mut Local, index: usize) {
        let Stage::Surveyed(rows) = std::mem::replace(&mut self.recipients[index].stage, Stage::Done) else {
            return;
        };
        let outline = |held: &Held| Outline {
            key: Digest(held.key.digest()),
            // A row that cannot be decoded is never released either: that reports the damage.
            dots: Row::decode(&held.row).unwrap_or_default().nameless(),
            bytes: (held.key.as_bytes().len() + held.row.len()) as u32,
        };
        let outlines: Vec<_> = rows.iter().map(|row| outline(&self.chunk[*row])).collect();
        if !outlines.is_empty() {
            self.send(local, index, Stage::Offering(rows), HandoffStep::Offer(outlines));
        }
    }

    /// Sends the rows as they are now, which covers what they were when the chunk was read.
    fn give(
        &mut self,
        local: &mut Local,
        index: usize,
        stretches: Vec<Stretch>,
        from: Option<Bookmark>,
    ) -> Result<(), NoDisk> {
        let (parcels, rest) = local.store.load(self.partition, &stretches, from.as_ref())?;
        local.counters.handoff_sent_bytes += parcels.iter().map(Parcel::bytes).sum::<usize>() as u64;
        self.send(local, index, Stage::Giving(stretches, rest), HandoffStep::Give(parcels));
        Ok(())
    }

    fn send(&mut self, local: &mut Local, index: usize, stage: Stage, step: HandoffStep) {
        let (partition, homes, recipient) =
            (self.partition, self.homes.digest(), &mut self.recipients[index]);
        recipient.retry =
            Some(Retry::send(local, recipient.node, |id| Chore::Hand { id, partition, homes, step }));
        (recipient.stage, recipient.doublings) = (stage, recipient.doublings / 2);
    }

    fn release(&mut self, local: &mut Local) -> Result<(), NoDisk> {
        local.standings.is_releasing(self.partition);
        for Held { key, digest, .. } in &self.chunk {
            if let Some(row) = local.store.release(key, *digest)? {
                local.counters.rows_released += 1;
                local.counters.actors_retired += u64::from(local.issuer.released(self.partition, &row));
            }
        }
        if local.store.row_count(self.partition) == 0 {
            local.standings.is_vacated(self.partition, &mut local.store);
        }
        Ok(())
    }
}
