//! A replica's part in listing keys: the live keys of some partitions, for a bounded amount of work.

use std::collections::BTreeSet;
use std::ops::ControlFlow;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{Partition, Space};

use crate::local::Local;
use crate::message::{KeysHeld, ListRequest, ListResponse, LiveKey};
use crate::readiness::Readiness;
use crate::store::{Scanned, StoreUnavailable};
use crate::{List, Place, marks, may_have_expired};

/// A row counts once toward the limit, and once more for each so many bytes of its name and of its contents.
const NAME_BYTES_A_ROW: usize = 64;
const CONTENT_BYTES_A_ROW: usize = 1024;

/// It may be run again for the same request, as `store/cold.rs` explains.
pub(super) fn list(
    local: &mut Local,
    request: &ListRequest,
) -> Result<ListResponse, StoreUnavailable> {
    let partitions =
        &request.partitions[..request.partitions.len().min(List::MAX_PARTITIONS.into())];
    let exists = |partition: &Partition| local.partitions.has(*partition);
    let is_holder = request.is_to_holder && partitions.iter().all(exists);
    let custodies = (partitions.iter().filter(|_| is_holder)).map(|it| marks::custody(local, *it));
    let custody = custodies.flatten().min_by_key(|it| it.undisturbed_for);
    let first = partitions.first().filter(|_| !request.is_to_holder);
    let readiness = first.map_or(Readiness::WriteOnly, |first| {
        readiness_in(local, *first, request)
    });
    let marks = partitions
        .iter()
        .flat_map(|it| local.marks.table.in_partition(*it));
    let absentees = Vec::from_iter(
        partitions
            .iter()
            .filter(|it| exists(it))
            .filter_map(|it| marks::on_absentees(local, *it)),
    );
    let holders = BTreeSet::from_iter(
        marks
            .chain(&absentees)
            .flat_map(|mark| mark.holders.clone()),
    );
    let held = (readiness > Readiness::WriteOnly || custody.is_some())
        .then(|| collect_keys(local, request, partitions, readiness));
    Ok(ListResponse {
        id: request.id,
        owners: request.owners,
        round: request.round,
        holders: holders.into_iter().collect(),
        custody,
        held: held.transpose()?,
    })
}

fn readiness_in(local: &Local, partition: Partition, request: &ListRequest) -> Readiness {
    let agrees = local.partitions.has(partition)
        && local.view.ring().owners(partition).digest() == request.owners;
    if agrees {
        local.partitions.of(partition).readiness
    } else {
        Readiness::WriteOnly
    }
}

fn collect_keys(
    local: &mut Local,
    request: &ListRequest,
    partitions: &[Partition],
    readiness: Readiness,
) -> Result<KeysHeld, StoreUnavailable> {
    let now = local.own_clock().max(local.agreement.time);
    let mut rows_left = usize::from(request.limit).clamp(1, List::MAX_LIMIT);
    let (mut held, mut all_scanned) = (
        KeysHeld {
            readiness,
            ..KeysHeld::default()
        },
        Ok(()),
    );
    for &partition in partitions {
        let start = request.from.max(Place::start_of(partition));
        if rows_left == 0 || readiness_in(local, partition, request) < readiness {
            held.rest = Some(start);
            break;
        }
        let row_count = local.store.row_count(partition) as usize;
        if row_count == 0 {
            continue;
        }
        let mut last_position = None;
        let scanned = local
            .store
            .scan_with_unsynced(partition, start.position(), |row| {
                // A cursor cannot point between two keys that share a position.
                if rows_left == 0 && last_position != Some(row.position) {
                    held.rest = Some(Place::new(partition, row.position));
                    return ControlFlow::Break(());
                }
                last_position = Some(row.position);
                let cost = 1
                    + row.key.name().len() / NAME_BYTES_A_ROW
                    + row.encoded.len() / CONTENT_BYTES_A_ROW;
                rows_left = rows_left.saturating_sub(cost);
                held.keys.extend(live_key(row, request.space, now));
                ControlFlow::Continue(())
            });
        if scanned.is_err() {
            // The next partitions are tried too, so that all the cold ones are waited for together.
            (all_scanned, rows_left) = (scanned, rows_left.saturating_sub(row_count));
        } else if held.rest.is_some() {
            break;
        }
    }
    all_scanned.map(|()| held)
}

fn live_key(scanned: Scanned, space: Space, now: Timestamp) -> Option<LiveKey> {
    if scanned.key.space() != space {
        return None;
    }
    let key_type = match Row::decode(scanned.encoded) {
        Ok(row) => Some(row.hiding_moves().key_type()?).filter(|_| !may_have_expired(&row, now)),
        // The read will find the damage.
        Err(_) => None,
    };
    Some(LiveKey {
        digest: scanned.digest(),
        key: scanned.key,
        key_type,
    })
}
