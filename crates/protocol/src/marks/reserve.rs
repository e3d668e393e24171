//! Marks that a node keeps to itself, in case its ring turns out to be false.
//!
//! A write that W owners keep bears no mark. But a node on an empty or old disk may take itself for an owner under a ring that no
//! voter has seen, and then no successor will sync from it. So until it votes in a partition, and while it has lately been
//! cut off from most members, it keeps a mark in **reserve** for each write there. If it learns that the partition is another's, it passes those on as any holder would.

use cartwheel_causal::Row;
use cartwheel_ring::{Key, Partition};

use super::{Mark, Nodes, Subject, own_row, pass_on, set, subject_of};
use crate::local::Local;
use crate::readiness::Readiness;
use crate::timing::marks::SUSPICION;

/// Call for each delta that is stored. Without the member list, a fallback does not know whom to tell either.
pub(crate) fn reserve(local: &mut Local, key: &Key, partition: Partition, delta: &Row) {
    let state = local.partitions.of(partition);
    if state.readiness < Readiness::Quorum && (state.is_owner || !local.view.founded) {
        keep(local, subject_of(local, key), Some(delta.nameless()));
    }
}

/// Call for each row that is kept, however it came. Owners on old disks that are cut off together catch up from each other, and
/// then vote and take handoffs under their old ring.
pub(crate) fn reserve_if_cut_off(local: &mut Local, key: &Key, partition: Partition, row: &Row) {
    if has_been_cut_off(local) && local.partitions.of(partition).is_owner {
        keep(local, subject_of(local, key), Some(row.nameless()));
    }
}

fn has_been_cut_off(local: &Local) -> bool {
    (local.marks.last_cut_off).is_some_and(|last| local.now - last < SUSPICION)
}

/// A disk does not say which of its rows were stored without a vote.
pub(super) fn reserve_every_row(local: &mut Local) {
    for partition in local.settings.layout.all_partitions() {
        if local.store.row_count(partition) > 0
            && (local.partitions.of(partition).is_owner || !local.view.founded)
        {
            keep(local, Subject::all_of(partition), None);
        }
    }
}

fn keep(local: &mut Local, subject: Subject, token: Option<Row>) {
    let holders = Nodes::from_iter([local.me]);
    let mark = Mark {
        subject,
        holders,
        token,
    };
    let own_row = || own_row(&mut local.store, &local.settings.layout, subject);
    local.marks.reserve.set(mark, local.now, own_row);
}

/// Passes on the marks of the partitions that the node has lost, and drops those of the ones in which it has come to vote.
pub(super) fn review(local: &mut Local) {
    if local.has_lost_most(&[]) {
        local.marks.last_cut_off = Some(local.now);
    }
    let is_decided = |it: &Partition| match local.partitions.of(*it) {
        state if state.is_owner => state.readiness == Readiness::Quorum && !has_been_cut_off(local),
        _ => true,
    };
    for partition in Vec::from_iter(local.marks.reserve.partitions().filter(is_decided)) {
        if local.partitions.strays().contains(&partition) {
            for mark in Vec::from_iter(local.marks.reserve.in_partition(partition).cloned()) {
                let subject = set(local, mark);
                pass_on(local, subject, true);
            }
        }
        local.marks.reserve.strike(partition, |_, _| true);
    }
}
