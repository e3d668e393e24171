//! Handing one partition to its owners, a chunk of rows at a time.
//!
//! Each owner is asked ever finer questions, so that a row is sent only to one that lacks something of it:
//!
//! 1. **Survey.** A hash for every few rows. Only a previous owner has any to send, since an owner's copy is
//!    likely to equal its own; for hints this just asks whether every owner is ready and has credit. Where a
//!    hash differs, the owner lists its rows' digests: usually a write has changed one row, and the rest are in
//!    no doubt.
//! 2. **Offer.** The dots of each row that is still in doubt, and a hash of what the live ones stand for.
//! 3. **Give.** The rows that the owner asked for.
//!
//! A previous owner misses every write since the ring changed, and the owners agree with each other. So it asks
//! the nearest first, learns the digests of the rows that cover its own, and surveys the others with those.
//!
//! When every owner has the chunk on disk, its rows are released, except any that has changed meanwhile.
//!
//! While a partition has fewer than N owners, its [stand-ins](Local::stand_ins) make up the number. They are handed
//! the rows as owners are. A stand-in hands its own rows on too, and releases none.
//!
//! Large rows come last, each as a chunk of its own, so that no other row waits for one.

use std::ops::{ControlFlow, Range};

use bytes::Bytes;
use cartwheel_causal::Outlines;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId, Owners, Partition};
use smallvec::SmallVec;

use super::pending_request::PendingRequest;
use crate::Time;
use crate::local::Local;
use crate::message::{HandoffStep, Id, RepairMessage, Verdict};
use crate::pacing::pacer::cost;
use crate::readiness::{Ownership, Readiness};
use crate::store::{
    Cursor, Digest, HashRange, Hold, LARGE_ROW_BYTES, LargeRows, Loaded, Parcel, Position,
    StoreUnavailable, read_all,
};
use crate::timing::background::BUSY;

const CHUNK_ROWS: usize = 256;
const CHUNK_BYTES: usize = 48 << 10;
pub(super) const ROWS_PER_SURVEYED_STRETCH: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Step {
    UnderWay,
    Finished,
    /// This owner is gone or not ready.
    Blocked(NodeId),
}

struct Held {
    key: Key,
    position: u32,
    digest: Digest,
    /// The digest of a row that covers this one: its own, until an owner shows another.
    cover: Digest,
    row: Bytes,
}

enum Stage {
    /// For the nearest owner to finish.
    Waiting,
    Surveying,
    /// With the rows in doubt, by their place in the chunk.
    Surveyed(Vec<usize>),
    Offering(Vec<usize>),
    /// Reading the next load of the rows that the owner lacks.
    Loading(Vec<HashRange>, Option<Cursor>),
    /// With the rows that the owner lacks, and where the load after this one begins.
    Giving(Vec<HashRange>, Option<Cursor>),
    /// Asking for credit before that load.
    Pausing(Vec<HashRange>, Cursor),
    Done,
}

struct Recipient {
    node: NodeId,
    stage: Stage,
    pending: Option<PendingRequest>,
    /// How often it has been busy lately.
    doublings: u32,
}

pub(super) struct Handoff {
    pub began: Time,
    partition: Partition,
    owners: Owners,
    recipients: Vec<Recipient>,
    is_to_all_keepers: bool,
    /// Whether the recipients' copies are enough without this node's.
    may_release: bool,
    /// A batch that must be on the disk before the first scan. A scan would miss its new rows, and a stand-in does not look again.
    unsynced: Option<u64>,
    chunk: Vec<Held>,
    /// A previous owner holds the whole partition, so it compares hashes of stretches before it offers rows.
    is_previous_owner: bool,
    /// Where the next chunk begins.
    next: Option<u32>,
    /// The positions of the large rows that have been passed over.
    large: Vec<u32>,
    hold: Hold,
}

/// The other nodes that must have a partition's rows: its owners, and any stand-ins.
pub(super) fn keepers(local: &Local, partition: Partition) -> SmallVec<[NodeId; 6]> {
    let owners = local.view.ring().owners(partition);
    let all = owners.iter().copied().chain(local.stand_ins(partition));
    all.filter(|node| *node != local.me).collect()
}

/// Records that were safe on a bare majority may be on no owner, once that majority has been ousted. So they must go with
/// their rows again. Says whether the rows may go.
fn unsettle_dormant_records(
    local: &mut Local,
    partition: Partition,
) -> Result<bool, StoreUnavailable> {
    let most = local.settings.layout.replicas() / 2 + 1;
    // A process that has been ousted itself may have been started again since, and cannot tell who else was.
    let is_needed = local.phase().is_gone() || local.partitions.ousted_owners(partition) >= most;
    while is_needed && let Some(shelf) = local.store.shelf_to_unsettle(partition) {
        if !local.store.has_room() || !local.pacer.has_credit() {
            return Ok(false);
        }
        let count = local.store.wake(shelf, true, local.now)?;
        local.store.mark_progress();
        local.pacer.spend(cost::SCANNED * count as i64);
        local.counters.records_woken += count as u64;
    }
    Ok(true)
}

impl Handoff {
    /// Nothing is released unless `recipients` are all the [`keepers`].
    pub fn new(local: &mut Local, partition: Partition, recipients: &[NodeId]) -> Self {
        let recipient = |&node: &NodeId| Recipient {
            node,
            stage: Stage::Done,
            pending: None,
            doublings: 0,
        };
        let is_to_all_keepers = recipients.len() == keepers(local, partition).len();
        // A node that has been removed or replaced is no member, so its copy is not one of the W.
        let may_release = !local.stand_ins(partition).contains(&local.me)
            && (recipients.len() >= local.settings.w || local.phase().is_gone());
        let is_sharing = is_to_all_keepers && !may_release;
        if is_sharing {
            local.partitions.begin_sharing(partition);
        }
        let mut handoff = Self {
            began: local.now,
            is_to_all_keepers,
            may_release,
            unsynced: local.store.awaited_batch().filter(|_| is_sharing),
            partition,
            owners: local.view.ring().owners(partition),
            recipients: recipients.iter().map(recipient).collect(),
            chunk: Vec::new(),
            is_previous_owner: local.partitions.of(partition).ownership == Ownership::Releasing,
            next: Some(0),
            large: Vec::new(),
            hold: Hold::new(Urgency::Background),
        };
        handoff.recipients.sort_by_key(|recipient| {
            (
                local.is_down(recipient.node),
                local.distance(recipient.node),
            )
        });
        if handoff.is_previous_owner {
            // A new owner turns this down until it has fetched the partition, so begin with an empty chunk.
            handoff.survey(local, 0..recipients.len());
        }
        handoff
    }

    pub fn partition(&self) -> Partition {
        self.partition
    }

    /// When it began, if it is to a majority of the owners.
    pub fn began_for_majority(&self) -> Option<Time> {
        let owners = self.recipients().filter(|node| self.owners.contains(node));
        (owners.count() > self.owners.len() / 2).then_some(self.began)
    }

    /// Whether its recipients include `w` of the owners, or all of them.
    pub fn is_to_quorum(&self, w: usize) -> bool {
        let owners = self.recipients().filter(|node| self.owners.contains(node));
        owners.count() >= w.min(self.owners.len())
    }

    pub fn is_to_all_keepers(&self) -> bool {
        self.is_to_all_keepers
    }

    /// The recipients whose requests are stalled.
    pub fn stalled_on(&self, local: &Local) -> impl Iterator<Item = NodeId> {
        let is_stalled = |recipient: &&Recipient| {
            recipient
                .pending
                .as_ref()
                .is_some_and(|it| it.is_stalled(local))
        };
        self.recipients
            .iter()
            .filter(is_stalled)
            .map(|recipient| recipient.node)
    }

    pub fn awaits(&self, from: NodeId, id: Id) -> bool {
        self.recipients
            .iter()
            .flat_map(|recipient| &recipient.pending)
            .any(|it| it.is_answered_by(from, id))
    }

    pub fn recipients(&self) -> impl Iterator<Item = NodeId> {
        self.recipients.iter().map(|recipient| recipient.node)
    }

    pub fn tick(&mut self, local: &mut Local) -> Result<Step, StoreUnavailable> {
        let has_large_row = self.has_large_row();
        for Recipient { node, pending, .. } in &mut self.recipients {
            // The next handoff begins with the rows that have come since.
            if has_large_row && pending.as_ref().is_some_and(|it| it.is_hopeless(local)) {
                local.counters.background_requests_given_up += 1;
                return Ok(Step::Blocked(*node));
            }
            if pending
                .as_mut()
                .is_some_and(|pending| pending.advance(local).is_err())
            {
                return Ok(Step::Blocked(*node));
            }
        }
        self.advance(local)
    }

    pub fn can_resume(&self) -> bool {
        self.hold.is_ready()
    }

    pub fn handed(
        &mut self,
        local: &mut Local,
        from: NodeId,
        id: Id,
        verdict: Verdict,
    ) -> Result<Step, StoreUnavailable> {
        let is_awaited = |recipient: &Recipient| {
            recipient
                .pending
                .as_ref()
                .is_some_and(|pending| pending.is_answered_by(from, id))
        };
        let Some(index) = self.recipients.iter().position(is_awaited) else {
            return Ok(Step::UnderWay);
        };
        let Recipient {
            stage,
            pending,
            doublings,
            ..
        } = &mut self.recipients[index];
        pending
            .iter_mut()
            .for_each(|pending| pending.answered(local));
        if let Verdict::Busy = verdict {
            let pause = BUSY.pause(*doublings).mul_f64(0.5 + local.rng.f64());
            *doublings = BUSY.doublings.min(*doublings + 1);
            pending
                .iter_mut()
                .for_each(|pending| pending.postpone(local.now + pause));
            return Ok(Step::UnderWay);
        }
        *pending = None;
        match (std::mem::replace(stage, Stage::Done), verdict) {
            (Stage::Surveying, Verdict::Differs(stretches, rows)) => {
                self.differs(index, &stretches, rows)
            }
            (
                Stage::Offering(rows),
                Verdict::Lacks {
                    lacking,
                    keys,
                    covers,
                },
            ) => {
                let stretches = self.lacks(local, rows, &lacking, keys, covers);
                if !stretches.is_empty() {
                    self.recipients[index].stage = Stage::Loading(stretches, None);
                }
            }
            (Stage::Giving(stretches, Some(rest)), Verdict::Kept) => {
                let ask = HandoffStep::Survey {
                    stretches: Vec::new(),
                    unhashed: 0,
                    is_large: false,
                };
                self.send(local, index, Stage::Pausing(stretches, rest), ask);
            }
            (Stage::Pausing(stretches, rest), Verdict::Differs(..)) => {
                self.recipients[index].stage = Stage::Loading(stretches, Some(rest));
            }
            (Stage::Giving(_, None), Verdict::Kept) => {}
            // It is not ready, or that was no answer to the question.
            _ => return Ok(Step::Blocked(from)),
        }
        self.advance(local)
    }

    fn advance(&mut self, local: &mut Local) -> Result<Step, StoreUnavailable> {
        let mut hold = std::mem::replace(&mut self.hold, Hold::new(Urgency::Background));
        let step = local.attempt(&mut hold, |local| self.take_steps(local));
        self.hold = hold;
        step
    }

    /// Does all that the recipients' stages call for, so it can be run again at any time.
    fn take_steps(&mut self, local: &mut Local) -> Result<Step, StoreUnavailable> {
        read_all((0..self.recipients.len()).map(|index| self.give(local, index)))?;
        // No rows go to anyone until all that were asked are ready, or they would go again at the next attempt.
        if !self
            .recipients
            .iter()
            .any(|recipient| matches!(recipient.stage, Stage::Surveying))
        {
            (0..self.recipients.len()).try_for_each(|index| self.offer(local, index))?;
        }
        if let [
            Recipient {
                stage: Stage::Done, ..
            },
            Recipient {
                stage: Stage::Waiting,
                ..
            },
            ..,
        ] = self.recipients[..]
        {
            self.survey(local, 1..self.recipients.len());
        }
        if !self.is_chunk_done() {
            return Ok(Step::UnderWay);
        }
        if self.is_to_all_keepers() && (!self.chunk.is_empty() || self.is_at_end()) {
            if self.may_release {
                self.release(local)?;
            } else if self.is_at_end() && local.stand_ins(self.partition).contains(&local.me) {
                local
                    .partitions
                    .mark_shared(self.partition, &mut local.store);
            }
        }
        self.take_next_chunk(local)?;
        Ok(if self.is_chunk_done() && self.is_at_end() {
            Step::Finished
        } else {
            Step::UnderWay
        })
    }

    fn has_large_row(&self) -> bool {
        let is_large = |held: &Held| held.row.len() > LARGE_ROW_BYTES;
        self.chunk.iter().any(is_large)
    }

    fn is_at_end(&self) -> bool {
        self.next.is_none() && self.large.is_empty()
    }

    fn is_chunk_done(&self) -> bool {
        self.recipients
            .iter()
            .all(|recipient| matches!(recipient.stage, Stage::Done))
    }

    /// If the last is done, and this node has credit for reading and releasing another.
    fn take_next_chunk(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        if self.unsynced.is_some_and(|it| !local.store.is_durable(it)) {
            return Ok(());
        }
        let rest = self.next.map(|from| HashRange::between(from, u32::MAX));
        let Some(stretch) = rest
            .or(self.large.last().copied().map(HashRange::at))
            .filter(|_| self.is_chunk_done() && local.pacer.has_credit())
        else {
            return Ok(());
        };
        let mut large = None;
        let (mut chunk, mut bytes, mut next) = (Vec::<Held>::new(), 0, None);
        local.store.scan(self.partition, stretch, |row| {
            let is_full = chunk.len() >= CHUNK_ROWS || bytes >= CHUNK_BYTES;
            let last = chunk.last().map(|last| last.position).max(large);
            if is_full && last.is_some_and(|last| last < row.position) {
                next = Some(row.position);
                return ControlFlow::Break(());
            }
            bytes += row.encoded.len();
            if rest.is_some() && row.encoded.len() > LARGE_ROW_BYTES {
                large = Some(row.position);
                return ControlFlow::Continue(());
            }
            let digest = row.digest();
            chunk.push(Held {
                key: row.key,
                position: row.position,
                digest,
                cover: digest,
                row: Bytes::copy_from_slice(row.encoded),
            });
            ControlFlow::Continue(())
        })?;
        self.chunk = chunk;
        self.next = next;
        if rest.is_none() {
            self.large.pop();
        } else if let Some(position) = large {
            local.counters.large_rows_put_off += 1;
            // In any order, so that one which never arrives is not always ahead of another.
            let place = local.rng.usize(..=self.large.len());
            self.large.insert(place, position);
        }
        local
            .pacer
            .spend((cost::SCANNED + cost::RELEASED) * self.chunk.len() as i64);

        self.recipients
            .iter_mut()
            .for_each(|recipient| recipient.stage = Stage::Waiting);
        self.survey(
            local,
            0..if self.is_previous_owner {
                1
            } else {
                self.recipients.len()
            },
        );
        Ok(())
    }

    fn survey(&mut self, local: &mut Local, recipients: Range<usize>) {
        let summarise = |rows: &[Held]| {
            let stretch = HashRange::between(rows[0].position, rows[rows.len() - 1].position);
            (stretch, Digest::of_all(rows.iter().map(|held| held.cover)))
        };
        let (hashed, unhashed) = self.chunk.split_at(if self.is_previous_owner {
            self.chunk.len()
        } else {
            0
        });
        let stretches = hashed
            .chunks(ROWS_PER_SURVEYED_STRETCH)
            .map(summarise)
            .collect();
        let survey = HandoffStep::Survey {
            stretches,
            unhashed: unhashed.len() as u16,
            is_large: self.has_large_row(),
        };
        recipients.for_each(|index| self.send(local, index, Stage::Surveying, survey.clone()));
    }

    fn differs(&mut self, index: usize, stretches: &[u16], mut theirs: Vec<Digest>) {
        theirs.sort_unstable();
        let differs = |row: usize| {
            let Held { digest, cover, .. } = self.chunk[row];
            stretches.contains(&((row / ROWS_PER_SURVEYED_STRETCH) as u16))
                && [digest, cover]
                    .iter()
                    .all(|digest| theirs.binary_search(digest).is_err())
        };
        let in_doubt = (0..self.chunk.len()).filter(|&row| !self.is_previous_owner || differs(row));
        self.recipients[index].stage = Stage::Surveyed(in_doubt.collect());
    }

    fn offer(&mut self, local: &mut Local, index: usize) -> Result<(), StoreUnavailable> {
        let Stage::Surveyed(rows) = &self.recipients[index].stage else {
            return Ok(());
        };
        if rows.is_empty() {
            self.recipients[index].stage = Stage::Done;
            return Ok(());
        }
        let held = || rows.iter().map(|row| &self.chunk[*row]);
        let outline = |held: &Held| {
            let row = local.store.decode(&held.key, &held.row)?;
            let print = row.print_within(&row).unwrap_or_default();
            Ok((row.nameless(), print.to_le_bytes()))
        };
        let (outlines, prints) = held().map(outline).collect::<Result<_, _>>()?;
        let offer = HandoffStep::Offer {
            outlines: Outlines(outlines),
            prints,
            positions: held().map(|held| Position(held.position)).collect(),
            wants_covers: self.is_previous_owner && index == 0,
        };
        self.send(local, index, Stage::Offering(rows.clone()), offer);
        Ok(())
    }

    /// Where the rows are that an owner must be given, of those that it was offered.
    fn lacks(
        &mut self,
        local: &Local,
        offered: Vec<usize>,
        lacking: &[u16],
        keys: Digest,
        covers: Vec<Digest>,
    ) -> Vec<HashRange> {
        let (mut wanted, mut covered) = (Vec::new(), Vec::new());
        for (index, &row) in (0..).zip(&offered) {
            if lacking.contains(&index) {
                &mut wanted
            } else {
                &mut covered
            }
            .push(row);
        }
        let offered_keys = covered.iter().map(|row| &self.chunk[*row].key);
        if keys == Digest::of_keys(&local.settings.layout, offered_keys) {
            covered
                .into_iter()
                .zip(covers)
                .for_each(|(row, cover)| self.chunk[row].cover = cover);
        } else {
            // It took another key's row for one of these. Dots are counted for each key, so that proves nothing.
            wanted = offered;
        }
        let mut stretches: Vec<_> = wanted
            .iter()
            .map(|row| HashRange::at(self.chunk[*row].position))
            .collect();
        stretches.dedup();
        stretches
    }

    /// Sends the rows as they are now, which covers what they were when the chunk was read.
    fn give(&mut self, local: &mut Local, index: usize) -> Result<(), StoreUnavailable> {
        let Stage::Loading(stretches, from) = &self.recipients[index].stage else {
            return Ok(());
        };
        if !unsettle_dormant_records(local, self.partition)? {
            return Ok(());
        }
        let most_bytes = local
            .links
            .largest_load(local.view.dc_of(self.recipients[index].node));
        let Loaded { parcels, rest, .. } = local.store.load(
            self.partition,
            stretches,
            &[],
            from.as_ref(),
            most_bytes,
            LargeRows::Take,
        )?;
        if (parcels.iter()).any(|parcel| local.must_await_records(&parcel.key)) {
            return Ok(());
        }
        local.counters.handoff_sent_bytes +=
            parcels.iter().map(Parcel::bytes).sum::<usize>() as u64;
        self.send(
            local,
            index,
            Stage::Giving(stretches.clone(), rest),
            HandoffStep::Give(parcels),
        );
        Ok(())
    }

    fn send(&mut self, local: &mut Local, index: usize, stage: Stage, step: HandoffStep) {
        let readiness = self.readiness_of_recipients();
        let (partition, owners, recipient) = (
            self.partition,
            self.owners.digest(),
            &mut self.recipients[index],
        );
        recipient.pending = Some(PendingRequest::send(local, recipient.node, |id| {
            RepairMessage::Hand {
                id,
                partition,
                owners,
                readiness,
                step,
            }
        }));
        (recipient.stage, recipient.doublings) = (stage, recipient.doublings / 2);
    }

    /// A previous owner's rows may be the only ones of a saved write. Newcomers look for those on owners, and on the
    /// previous owners that a voter knows of. An owner that never voted may be neither, so it must not have them alone.
    fn readiness_of_recipients(&self) -> Readiness {
        if self.is_previous_owner && self.is_to_all_keepers() {
            Readiness::Quorum
        } else {
            Readiness::WriteOnly
        }
    }

    fn release(&mut self, local: &mut Local) -> Result<(), StoreUnavailable> {
        local.partitions.stop_answering(self.partition);
        (local.partitions).disown_copy(self.partition, &local.view, &mut local.store);

        // A row that is cold stays in the chunk, for the next attempt.
        self.chunk.retain(|Held { key, digest, .. }| {
            let Ok(released) = local.store.release(key, *digest) else {
                return true;
            };
            if released.is_some() {
                local.counters.rows_released += 1;
            }
            false
        });
        if !self.chunk.is_empty() {
            return Err(StoreUnavailable);
        }
        if local.store.row_count(self.partition) == 0 {
            local
                .partitions
                .mark_drained(self.partition, &mut local.store);
        }
        Ok(())
    }
}
