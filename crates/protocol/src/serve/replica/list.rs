//! A replica's part in listing keys: the live keys of some partitions, for a bounded amount of work.

use std::ops::ControlFlow;

use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::{Partition, Space};

use crate::message::{KeysHeld, ListRequest, ListResponse, LiveKey};
use crate::pairs::Covering;
use crate::readiness::Readiness;
use crate::serve::holdings::Holdings;
use crate::serve::items::Tenure;
use crate::serve::{Reply, Turn, Vote};
use crate::store::{Scanned, StoreUnavailable};
use crate::{List, Place, may_have_expired};

/// A row counts once toward the limit, and once more for each so many bytes of its name and of its contents.
const NAME_BYTES_A_ROW: usize = 64;
const CONTENT_BYTES_A_ROW: usize = 1024;
/// The row of a deleted key is passed over unread, and does not count. An answer ends after so many, and a partition counts as some.
const MOST_PASSED: usize = 2048;
const PASSED_A_SEEK: usize = 4;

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
    // The vote is for the first partition, and the list ends where it no longer holds.
    let vote = Vote {
        readiness: readiness_in(turn, partitions[0], request),
        released_in: (partitions.iter()).fold(0, |last, it| holdings.released_in(*it).max(last)),
        ..turn.vote(partitions[0])
    };
    let is_wanted = vote.readiness > Readiness::WriteOnly || request.is_to_holder;
    let held = is_wanted
        .then(|| collect_keys(turn, request, partitions, &vote))
        .transpose()?;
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

fn holds_in(turn: &mut Turn, partition: Partition, request: &ListRequest, vote: &Vote) -> bool {
    let is_of_caretaker = matches!(vote.tenure, Tenure::Caretaker(_));
    readiness_in(turn, partition, request) >= vote.readiness
        && (!is_of_caretaker || turn.vote(partition).tenure == vote.tenure)
        && (vote.covering != Covering::Covers
            || turn.partitions.pairs.covering(partition) == Covering::Covers)
}

fn collect_keys(
    turn: &mut Turn,
    request: &ListRequest,
    partitions: &[Partition],
    vote: &Vote,
) -> Result<KeysHeld, StoreUnavailable> {
    let now = turn.own_clock().max(turn.agreement.time);
    let mut rows_left = usize::from(request.limit).clamp(1, List::MAX_LIMIT);
    let mut passed = 0;
    let (mut held, mut all_scanned) = (
        KeysHeld {
            readiness: vote.readiness,
            ..KeysHeld::default()
        },
        Ok(()),
    );
    for &partition in partitions {
        let start = request.from.max(Place::start_of(partition));
        if rows_left == 0 || passed >= MOST_PASSED || !holds_in(turn, partition, request, vote) {
            held.rest = Some(start);
            break;
        }
        let row_count = turn.store.row_count(partition) as usize;
        if row_count == 0 {
            continue;
        }
        let mut last_position = None;
        passed += PASSED_A_SEEK;
        let scanned = turn
            .store
            .scan_with_unsynced(partition, start.position(), |row| {
                // A cursor cannot point between two keys that share a position.
                if (rows_left == 0 || passed >= MOST_PASSED + PASSED_A_SEEK)
                    && last_position != Some(row.position)
                {
                    held.rest = Some(Place::new(partition, row.position));
                    return ControlFlow::Break(());
                }
                last_position = Some(row.position);
                if !row.key.has_name() {
                    passed += 1;
                    return ControlFlow::Continue(());
                }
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
