//! A replica's part in listing keys: the live keys of some partitions, for a bounded amount of work.

use std::ops::ControlFlow;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{Partition, Space};

use crate::message::{KeysHeld, ListRequest, ListResponse, LiveKey};
use crate::readiness::Readiness;
use crate::serve::holdings::Holdings;
use crate::serve::{Reply, Turn, Vote};
use crate::store::{Scanned, StoreUnavailable};
use crate::{List, Place, may_have_expired};

/// A row counts once toward the limit, and once more for each so many bytes of its name and of its contents.
const NAME_BYTES_A_ROW: usize = 64;
const CONTENT_BYTES_A_ROW: usize = 1024;

pub(super) fn list(
    turn: &mut Turn,
    holdings: &Holdings,
    request: &ListRequest,
) -> Result<Reply, StoreUnavailable> {
    let partitions =
        &request.partitions[..request.partitions.len().min(List::MAX_PARTITIONS.into())];
    if partitions.is_empty()
        || !partitions.iter().all(|it| turn.partitions.has(*it))
        || !turn.store.is_open()
    {
        return Ok(Reply::Unable);
    }
    // A holder lists them all, so it is a voter only if it is one in all.
    let judged = if request.is_to_holder {
        partitions
    } else {
        &partitions[..1]
    };
    let readiness = judged
        .iter()
        .map(|it| readiness_in(turn, *it, request))
        .min()
        .unwrap_or_default();
    let released_in = (judged.iter()).fold(0, |last, it| holdings.released_in(*it).max(last));
    let is_wanted = readiness > Readiness::WriteOnly || request.is_to_holder;
    let held = is_wanted
        .then(|| collect_keys(turn, request, partitions, readiness))
        .transpose()?;
    let vote = Vote {
        readiness,
        released_in,
        ..turn.vote(partitions[0])
    };
    Ok(Reply::Listed(
        vote,
        ListResponse {
            owners: request.owners,
            held,
        },
    ))
}

fn readiness_in(turn: &Turn, partition: Partition, request: &ListRequest) -> Readiness {
    let agrees = turn.partitions.has(partition)
        && turn.view.ring().owners(partition).digest() == request.owners;
    if agrees {
        turn.partitions.of(partition).readiness
    } else {
        Readiness::WriteOnly
    }
}

fn collect_keys(
    turn: &mut Turn,
    request: &ListRequest,
    partitions: &[Partition],
    readiness: Readiness,
) -> Result<KeysHeld, StoreUnavailable> {
    let now = turn.own_clock().max(turn.agreement.time);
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
        if rows_left == 0 || readiness_in(turn, partition, request) < readiness {
            held.rest = Some(start);
            break;
        }
        let row_count = turn.store.row_count(partition) as usize;
        if row_count == 0 {
            continue;
        }
        let mut last_position = None;
        let scanned = turn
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
