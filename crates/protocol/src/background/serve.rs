//! The other end of background work: answering a peer's sync. It keeps no state between requests.

use cartwheel_ring::Partition;

use super::syncs::GROUP;
use crate::local::{Local, ReplyTo};
use crate::message::{Id, RepairMessage};
use crate::readiness::PreviousOwners;
use crate::steps::Steps;
use crate::store::{Digest, Lens, Print};

/// A request that names more things than this did not come from a sound peer.
pub(super) const MAX_NAMED: usize = 1024;

/// The reply waits for the disk. That way it also promises that the ring it names is stored, and that
/// every write confirmed under an earlier one is where the scans that follow will find it.
pub(super) fn compare(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    steps: &Steps,
    lens: Lens,
    groups: &[Print],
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

            head: local.store.head(),
        },
    );
}
