//! The other end of background work: answering a peer's sync, and receiving its idempotency records.
//! None of it keeps any state between requests, but for whom `record_delivery.rs` must remind of records.

use std::collections::BTreeMap;

use cartwheel_causal::Row;
use cartwheel_ring::{Key, Partition};

use super::record_delivery::{LARGE_CHUNK_RECORDS, RecordDelivery};
use super::syncs::GROUP;
use crate::idempotency::IdempotencyRecord;
use crate::local::{Local, ReplyTo};
use crate::message::{Id, Meeting, RepairMessage, Verdict};
use crate::pacing::pacer::cost;
use crate::readiness::{PreviousOwners, Readiness};
use crate::steps::Steps;
use crate::store::{Digest, Lens, Print, StoreUnavailable};

/// A request that names more things than this did not come from a sound peer.
pub(super) const MAX_NAMED: usize = 1024;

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
    let asked_about = if is_catching_up { &partitions[..] } else { &[] };
    // Nobody is to vote by a cover that may have been put back to a snapshot.
    let askers_run = local
        .peers
        .run(from.node)
        .filter(|_| local.late_check.is_none());
    let pairings = (local.partitions.pairs).pairings(
        (from.node, askers_run),
        asked_about,
        &mut local.store,
        &mut local.entropy,
    );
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
            pairings,
            previous_owners,
            roots,

            owes_records,
            head: local.store.head(),
        },
    );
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
fn is_writable_owner(local: &Local, partition: Partition, owners: u32) -> bool {
    local.partitions.of(partition).is_owner
        && local.can_write()
        && owners == local.view.ring().owners(partition).digest()
}

/// Deliveries go before this node's own work, unless that is catching up, which its readers are waiting for.
fn has_credit_for_peer(local: &mut Local) -> bool {
    if local.partitions.catching_up().is_empty() {
        local.pacer.can_lend()
    } else {
        local.pacer.has_credit()
    }
}
