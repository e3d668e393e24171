//! The other end of background work: answering a peer's sync, and receiving its handoff.
//! None of it keeps any state between requests, but for whom `record_delivery.rs` must remind of records.

use std::collections::BTreeMap;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition};

use super::handoff::ROWS_PER_SURVEYED_STRETCH;
use super::record_delivery::{LARGE_CHUNK_RECORDS, RecordDelivery};
use super::syncs::GROUP;
use crate::idempotency::IdempotencyRecord;
use crate::local::{Local, ReplyTo};
use crate::message::{HandoffStep, Id, Meeting, RepairMessage, Verdict};
use crate::pacing::pacer::cost;
use crate::readiness::{PreviousOwners, Readiness};
use crate::steps::Steps;
use crate::store::{
    Cursor, Digest, HashRange, LargeRows, Lens, Parcel, Print, StoreUnavailable, read_all,
};
use crate::timing::retries::HEAL_PATIENCE;

/// A request that names more things than this did not come from a sound peer.
pub(super) const MAX_NAMED: usize = 1024;
/// No further branch is described after this many rows have been scanned: requests wait meanwhile.
pub(super) const MAX_SCANNED: u64 = 2000;

/// The reply waits for the disk. That way it also promises that the ring it names is stored, and that
/// every write confirmed under an earlier one is where the scans that follow will find it.
#[expect(
    clippy::too_many_arguments,
    reason = "they are the fields of the request"
)]
pub(super) fn compare(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    steps: &Steps,
    lens: Lens,
    groups: &[Print],

    wants_records: Option<Id>,
    moving_in: &[Partition],
    records: &mut RecordDelivery,
) {
    let partitions: Vec<_> = steps
        .partitions()
        .take(local.settings.layout.partitions.into())
        .collect();
    if !partitions
        .iter()
        .all(|partition| local.partitions.has(*partition))
    {
        return;
    }
    let all: Vec<_> = partitions
        .iter()
        .map(|partition| local.partitions.of(*partition))
        .collect();
    let states = all
        .chunk_by(|a, b| a == b)
        .map(|run| (run[0], run.len() as u16))
        .collect();

    // Only catching up has a use for these, and it compares whole hashes.
    let is_catching_up = matches!(lens, Lens::Whole);
    if is_catching_up && !groups.is_empty() {
        (partitions.iter()).for_each(|it| local.partitions.note_sync_answered(*it));
    }
    let is_wanted = |it: &&Partition| is_catching_up && local.partitions.is_guide(**it);
    let previous_owners = partitions
        .iter()
        .filter(is_wanted)
        .map(|partition| (*partition, local.partitions.previous_owners(*partition)))
        .filter(|(_, previous)| *previous != PreviousOwners::NONE)
        .collect();

    let remembered = wants_records.map(|run| {
        let mut owed = records.remind(local, from.node, run, &partitions);
        owed.extend(records.refill(local, from.node, run, moving_in));
        owed
    });
    let is_owed = |partition: &Partition| {
        remembered.as_ref().is_some_and(|it| it.contains(partition))
            || records.owes_successor(local, *partition, from.node)
    };
    let owes_records = partitions.iter().copied().filter(is_owed).collect();

    let mut roots = Vec::new();
    for (index, (group, theirs)) in partitions.chunks(GROUP).zip(groups).enumerate() {
        let mine: Vec<_> = group
            .iter()
            .map(|partition| local.store.root(*partition))
            .collect();
        let sum = Digest::of_all(mine.iter().copied());
        if lens.print(sum) != *theirs {
            // Most members asked in a census hold nothing, and say so with no roots at all.
            let shown = mine.into_iter().filter(|_| sum != Digest::EMPTY);
            roots.push((index as u16, shown.map(|root| lens.print(root)).collect()));
        }
    }
    local.reply_when_durable(
        from,
        RepairMessage::Compared {
            id,
            run: local.run,
            members: local.view.digest(),
            is_fencing: local.is_fencing(),
            is_founding: local.is_founding,
            states,
            previous_owners,
            roots,

            owes_records,
            head: local.store.head(),
        },
    );
}

pub(super) fn describe(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    partition: Partition,
    lens: Lens,
    branches: &[HashRange],
) -> Result<(), StoreUnavailable> {
    if local.partitions.has(partition) && branches.len() <= MAX_NAMED {
        let (before, mut descriptions) = (local.store.rows_scanned(), Vec::new());
        for branch in branches {
            descriptions.push(local.store.describe(partition, *branch, lens));
            if local.store.rows_scanned() - before >= MAX_SCANNED {
                break;
            }
        }
        let descriptions = descriptions.into_iter().collect::<Result<_, _>>()?;
        let scanned = (local.store.rows_scanned() - before) as u32;
        local.answer(
            from,
            RepairMessage::Described {
                id,
                run: local.run,
                partition,
                descriptions,
                scanned,
            },
        );
    }
    Ok(())
}

#[expect(
    clippy::too_many_arguments,
    reason = "they are the fields of the request"
)]
pub(super) fn fetch(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    partition: Partition,
    stretches: &[HashRange],
    mut held: Vec<Digest>,
    resume: Option<Cursor>,
    most_bytes: usize,
    large_rows: LargeRows,
) -> Result<(), StoreUnavailable> {
    if local.partitions.has(partition) && stretches.len().max(held.len()) <= MAX_NAMED {
        held.sort_unstable();
        let load = local.store.load(
            partition,
            stretches,
            &held,
            resume.as_ref(),
            most_bytes,
            large_rows,
        )?;
        // The peer learns from its next marker that it must ask again.
        if (load.parcels.iter()).any(|parcel| local.must_await_records(&parcel.key)) {
            return Ok(());
        }
        let strained = local.pacer.is_strained();
        local.answer(
            from,
            RepairMessage::Fetched {
                id,
                run: local.run,
                partition,
                load,
                strained,
            },
        );
    }
    Ok(())
}

/// Only a node that takes itself for an owner, by the sender's ring, accepts a handoff. Otherwise two
/// groups could each hand a partition to the other, and both let go. An owner that has not synced with anyone
/// yet waits too: it is about to fetch the same rows.
pub(super) fn take_over(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    partition: Partition,
    owners: u32,
    readiness: Readiness,
    step: HandoffStep,
) -> Result<(), StoreUnavailable> {
    if !local.partitions.has(partition) {
        return Ok(());
    }
    let is_ready = if local.partitions.of(partition).is_owner {
        can_take_over(local, partition, owners)
            && local.partitions.of(partition).readiness >= readiness
    } else {
        can_stand_in(local, partition, owners)
    };
    let verdict = match step {
        _ if !is_ready => Verdict::NotReady,
        HandoffStep::Survey { .. } if !has_credit_for_peer(local) => Verdict::Busy,
        HandoffStep::Survey { is_large: true, .. } if !local.pacer.can_be_handed_large_row() => {
            Verdict::Busy
        }
        HandoffStep::Survey {
            stretches,
            unhashed,
            ..
        } if stretches.len() <= MAX_NAMED => {
            let (before, mut differing, mut rows) =
                (local.store.rows_scanned(), Vec::new(), Vec::new());
            // A few of the sender's rows may span the whole partition, so only so many are looked at.
            let most = 2 * ROWS_PER_SURVEYED_STRETCH;
            let all_mine = read_all(
                stretches
                    .iter()
                    .map(|(stretch, _)| local.store.digests(partition, *stretch, most)),
            )?;
            for (index, ((_, digest), mine)) in stretches.into_iter().zip(all_mine).enumerate() {
                if Digest::of_all(mine.iter().copied()) != digest {
                    differing.push(index as u16);
                    rows.extend(mine);
                }
            }
            // The offer is paid for now, so that it need never be turned down and sent again.
            let (scanned, offered) = (
                local.store.rows_scanned() - before,
                usize::from(unhashed) + differing.len(),
            );
            local.pacer.spend(
                cost::SCANNED * scanned as i64 + cost::OFFERED * offered.min(MAX_NAMED) as i64,
            );
            Verdict::Differs(differing, rows)
        }
        HandoffStep::Offer {
            positions,
            outlines,
            prints,
            wants_covers,
        } if positions.len() <= MAX_NAMED => {
            let covers = local
                .store
                .covers(partition, &positions, &outlines.0, &prints)?;
            let found = || covers.iter().flatten();
            Verdict::Lacks {
                lacking: (0..)
                    .zip(&covers)
                    .filter(|(_, cover)| cover.is_none())
                    .map(|(index, _)| index)
                    .collect(),
                keys: Digest::of_keys(&local.settings.layout, found().map(|(key, _)| key)),
                covers: found()
                    .filter(|_| wants_covers)
                    .map(|(_, digest)| *digest)
                    .collect(),
            }
        }
        HandoffStep::Give(parcels) => {
            let Some(rows) = parcels.iter().map(Parcel::open).collect::<Option<Vec<_>>>() else {
                return Ok(());
            };
            let given = || parcels.iter().zip(&rows);
            let doubtful = given().find(|(it, row)| local.may_bring_unknown_twin(&it.key, row));
            if doubtful.is_some_and(|(it, _)| may_soon_settle(local, from.node, &it.key)) {
                local.counters.loads_awaiting_records += 1;
                Verdict::Busy
            } else {
                read_all(given().map(|(parcel, row)| local.turn().keep(parcel, row)))?;
                local.pacer.spend_on_load(cost::of_keeping(&parcels));
                Verdict::Kept
            }
        }
        HandoffStep::Survey { .. } | HandoffStep::Offer { .. } => return Ok(()),
    };
    local.reply_when_durable(
        from,
        RepairMessage::Handed {
            id,
            partition,
            verdict,
        },
    );
    Ok(())
}

/// Whether a key's stranded records may be settled soon. A `giver` from the other side of a cut can be heard before the owners are.
fn may_soon_settle(local: &mut Local, giver: NodeId, key: &Key) -> bool {
    let partition = local.partition_of(key);
    let first_given = local.store.first_given(partition, giver, local.now);
    local.can_settle(key) || local.now - first_given < HEAL_PATIENCE
}

/// Receives a peer's overdue idempotency records. It need not have synced yet, since rows may be waiting for them.
pub(super) fn take_records(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    partition: Partition,
    owners: u32,
    records: &[IdempotencyRecord],
) -> Result<(), StoreUnavailable> {
    if !local.partitions.has(partition)
        || records
            .iter()
            .any(|record| local.partition_of(&record.key) != partition)
    {
        return Ok(());
    }
    // The sender of a large chunk has just asked with an empty one.
    let is_large = records.len() >= LARGE_CHUNK_RECORDS;
    let mut aliases = BTreeMap::<Key, Vec<Row>>::new();
    let verdict = if !is_writable_owner(local, partition, owners) {
        Verdict::NotReady
    } else if !is_large && !has_credit_for_peer(local) {
        Verdict::Busy
    } else {
        for twins in local
            .turn()
            .keep_passed_on(Some(from.node), partition, records)?
        {
            let record = records.iter().find(|it| it.request == twins.request);
            let of_key = record.map(|record| aliases.entry(record.key.clone()).or_default());
            of_key
                .into_iter()
                .for_each(|it| it.push(twins.aliases.clone()));
        }
        local.pacer.spend(cost::KEPT * records.len() as i64);
        Verdict::Kept
    };
    let merged = |(key, mut all): (Key, Vec<Row>)| (key, Row::merge_all(&mut all));
    let meeting = Meeting {
        votes: local.partitions.of(partition).readiness == Readiness::Quorum,
        aliases: aliases.into_iter().map(merged).collect(),
    };
    local.reply_when_durable(
        from,
        RepairMessage::Delivered {
            id,
            partition,
            verdict,
            meeting,
        },
    );
    Ok(())
}

/// `owners` is the digest of the owners that the sender believes in.
fn can_take_over(local: &Local, partition: Partition, owners: u32) -> bool {
    is_writable_owner(local, partition, owners) && local.partitions.of(partition).is_open_to_rows()
}

fn is_writable_owner(local: &Local, partition: Partition, owners: u32) -> bool {
    local.partitions.of(partition).is_owner
        && local.can_write()
        && owners == local.view.ring().owners(partition).digest()
}

fn can_stand_in(local: &Local, partition: Partition, owners: u32) -> bool {
    local.stand_ins(partition).contains(&local.me)
        && local.can_write()
        && owners == local.view.ring().owners(partition).digest()
}

/// Handoffs go before this node's own work, unless that is catching up, which its readers are waiting for.
fn has_credit_for_peer(local: &mut Local) -> bool {
    if local.partitions.catching_up().is_empty() {
        local.pacer.can_lend()
    } else {
        local.pacer.has_credit()
    }
}
