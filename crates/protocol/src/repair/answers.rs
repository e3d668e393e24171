//! A source's answers. They keep no state, and can be worked out again after a cold read.

use std::ops::ControlFlow;

use cartwheel_causal::{Dot, Dots};
use cartwheel_ring::{NodeId, Partition};

use smallvec::SmallVec;

use super::Turn;
use super::items::{Changed, List, News, Pull, Rows, Want};
use crate::pacing::pacer::time;
use crate::steps::Steps;
use crate::store::{
    Commit, Digest, Fork, HashRange, LOAD_BYTES, LargeRows, RowId, Store, StoreUnavailable,
    read_all,
};
use crate::{Level, Map};

/// What a key and its digest take on the wire.
const LISTED_BYTES: usize = 20;
/// A page ends after so many changes, however few of them were asked for.
const MAX_CHANGES_READ: usize = 8192;
const CHANGES_PER_MICROSECOND: usize = 3;
/// A page of a list ends after so many bytes of rows. Beginning a partition counts as some.
const MAX_BYTES_SCANNED: usize = 512 << 10;
const BYTES_PER_SEEK: usize = 4 << 10;

/// A hint with more causes than this in a page takes fewer bytes to fetch than to list.
const MAX_CAUSES: usize = 6;

pub(super) fn news(turn: &mut Turn, puller: NodeId, pull: &Pull) -> Result<News, StoreUnavailable> {
    let (store, partitions) = (&mut *turn.store, turn.layout.partitions);
    let are_known = read_all(pull.cursors.iter().map(|(it, _)| store.has_commit(*it)))?;
    let (mut since, mut unknown) = (vec![u64::MAX; partitions.into()], Vec::new());
    // These are in the log, so they are no sign that it has forked.
    let mut outdated = Vec::new();
    for ((commit, steps), is_known) in pull.cursors.iter().zip(are_known) {
        let named = steps.partitions().take_while(|it| it.0 < partitions);
        let is_good = |it: &Partition| is_known && !store.is_unlogged_after(*it, *commit);
        let mut bad = Vec::new();
        for partition in named {
            match is_good(&partition) {
                true => since[partition.index()] = commit.place,
                false => bad.push(partition),
            }
        }
        if !is_known {
            unknown.push((*commit, Steps::to(&bad)));
        } else if !bad.is_empty() {
            outdated.push((*commit, Steps::to(&bad)));
        }
    }
    note_forks(store, puller, &unknown)?;
    unknown.append(&mut outdated);
    let oldest = since.iter().copied().min().unwrap_or(u64::MAX);
    let (mut rows, mut of_hints) = (Map::<RowId, Digest>::default(), Vec::new());
    let (mut through, mut read) = (store.head(), 0);
    if let Some(head) = through.take_if(|head| oldest < head.place) {
        let most = pull.most_bytes.min(LOAD_BYTES) / LISTED_BYTES;
        rows.reserve(most.min((head.place - oldest) as usize / LISTED_BYTES));
        store.scan_commits(oldest + 1, |commit, changes| {
            for (row, digest) in changes {
                read += 1;
                if (since.get(row.partition.index())).is_some_and(|it| *it < commit.place) {
                    rows.insert(row, digest);
                    if !turn.partitions.of(row.partition).is_owner {
                        of_hints.push((row, commit));
                    }
                }
            }
            through = Some(commit);
            match commit == head || rows.len() >= most || read >= MAX_CHANGES_READ {
                true => ControlFlow::Break(()),
                false => ControlFlow::Continue(()),
            }
        })?;
    }
    turn.pacer.take_time(read / CHANGES_PER_MICROSECOND);
    of_hints.sort_unstable();
    let mut changed = Vec::with_capacity(rows.len());
    for of_row in of_hints.chunk_by(|a, b| a.0 == b.0) {
        if let Some(causes) = causes(store, of_row) {
            rows.remove(&of_row[0].0);
            changed.extend(causes.iter().map(|it| (of_row[0].0, *it)));
        }
    }
    changed.extend(rows);
    changed.sort_by_key(|(row, _)| {
        (
            row.partition,
            row.hash.first_chunk().map(|it| u64::from_be_bytes(*it)),
        )
    });
    Ok(News {
        run: turn.run,
        changed: by_partition(&changed),
        unknown,
        through,
        is_last: through == store.head(),
        rest: None,
    })
}

/// Takes note of what the cursors that the log does not have show of its past.
fn note_forks(
    store: &mut Store,
    puller: NodeId,
    unknown: &[(Commit, Steps)],
) -> Result<(), StoreUnavailable> {
    let forks = read_all(unknown.iter().map(|(cursor, _)| store.fork_at(*cursor)))?;
    for (mut fork, (_, steps)) in forks.into_iter().zip(unknown) {
        if let Some(Fork::Short(listed)) = &mut fork {
            let named = Vec::from_iter(steps.partitions());
            listed.retain(|(row, _)| named.binary_search(&row.partition).is_ok());
        }
        store.stranded.forks.extend(fork.map(|it| (puller, it)));
    }
    Ok(())
}

/// The deltas that make up all these changes to one row, if they are known and few.
fn causes(store: &Store, changes: &[(RowId, Commit)]) -> Option<SmallVec<[Digest; MAX_CAUSES]>> {
    changes
        .iter()
        .try_fold(SmallVec::new(), |mut all, &(row, commit)| {
            all.extend_from_slice(store.causes(commit, row)?);
            (all.len() <= MAX_CAUSES).then_some(all)
        })
}

pub(super) fn list(turn: &mut Turn, list: &List) -> Result<News, StoreUnavailable> {
    let most = list.most_bytes.clamp(LISTED_BYTES, LOAD_BYTES) / LISTED_BYTES;
    let (mut rows, mut bytes, mut rest, mut outcome) = (Vec::new(), 0, None, Ok(()));
    let named = list.partitions.partitions();
    for (index, partition) in named.take_while(|it| turn.partitions.has(*it)).enumerate() {
        let from = if index == 0 { list.from } else { 0 };
        let is_out_of_time = bytes > 0 && !turn.pacer.has_time_to_walk();
        if bytes >= MAX_BYTES_SCANNED || rows.len() >= most || is_out_of_time {
            rest.get_or_insert((partition, from));
            break;
        }
        if turn.store.row_count(partition) == 0 {
            continue;
        }
        bytes += BYTES_PER_SEEK;
        turn.pacer.take_time(time::SEEK);
        let listed = rows.len();
        // It goes on past a cold partition, so that all of those are waited for together.
        outcome = outcome.and(turn.store.scan(
            partition,
            HashRange::between(from, u32::MAX),
            |row| {
                if (bytes >= MAX_BYTES_SCANNED || rows.len() >= most) && row.position > from {
                    rest = Some((partition, row.position));
                    return ControlFlow::Break(());
                }
                bytes += row.encoded.len();
                let hash = turn.layout.hash_of(&row.key);
                rows.push((RowId { partition, hash }, row.digest()));
                ControlFlow::Continue(())
            },
        ));
        (turn.pacer).take_time_to_walk(time::of_scanning(rows.len() - listed));
    }
    outcome.map(|()| News {
        run: turn.run,
        changed: by_partition(&rows),
        unknown: Vec::new(),
        through: turn.store.head(),
        is_last: rest.is_none(),
        rest,
    })
}

fn by_partition(sorted: &[(RowId, Digest)]) -> Changed {
    let group = |rows: &[(RowId, Digest)]| {
        let hashes = rows.iter().map(|(row, digest)| (row.hash, *digest));
        (rows[0].0.partition, hashes.collect())
    };
    let groups = sorted.chunk_by(|a, b| a.0.partition == b.0.partition);
    groups.map(group).collect()
}

pub(super) fn rows(turn: &mut Turn, want: &Want) -> Result<Rows, StoreUnavailable> {
    let most_bytes = want.most_bytes.clamp(1, LOAD_BYTES);
    let (mut rows, mut bytes, mut outcome) = (Rows::default(), 0, Ok(()));
    let may_be_bare = turn.level >= Level::V13 && !want.names_receipts();
    turn.store.warm_digests(want.rows.iter().map(|it| it.0));
    for (index, (row, theirs, held)) in want.rows.iter().enumerate() {
        let from = want.from.filter(|_| index == 0).unwrap_or(Dot::FIRST);
        // It goes on past a cold row, so that all of those are waited for together.
        match add_row(
            turn,
            &mut rows,
            *row,
            (*theirs, held),
            from,
            (want.large_rows, may_be_bare),
        ) {
            Ok(added) => bytes += added,
            Err(error) => outcome = Err(error),
        }
        rows.done += usize::from(rows.rest.is_none());
        if bytes >= most_bytes || rows.rest.is_some() {
            break;
        }
    }
    turn.pacer.take_time(time::ROW * rows.done);
    rows.is_strained = turn.pacer.is_strained();
    outcome.map(|()| rows)
}

/// Says how many bytes of work that was.
fn add_row(
    turn: &mut Turn,
    rows: &mut Rows,
    row: RowId,
    (theirs, held): (Digest, &Dots),
    from: Dot,
    (large_rows, may_be_bare): (LargeRows, bool),
) -> Result<usize, StoreUnavailable> {
    if !turn.partitions.has(row.partition) {
        return Ok(0);
    }
    let key = turn.key_of(row);
    if [theirs, Digest::EMPTY].contains(&turn.store.digest(row)?) {
        return Ok(0);
    }
    let is_hint = !turn.partitions.of(row.partition).is_owner;
    let parcel;
    if may_be_bare && let Some(bare) = turn.store.bare_parcel(&key)? {
        parcel = bare;
    } else if large_rows == LargeRows::PassOver && turn.store.is_large(&key, held)? {
        rows.put_off.push(row);
        return Ok(turn.store.encoded_row(&key)?.len());
    } else {
        let key = turn.store.with_name(&key)?;
        (parcel, rows.rest) = turn.store.parcel(&key, from, held)?;
    }
    let bytes = parcel.bytes();
    rows.parcels.push(parcel);
    if is_hint {
        rows.has_hints = true;
        turn.counters.handoff_sent_bytes += bytes as u64;
    }
    Ok(bytes)
}
