//! Answering a coordinator that wants dots: an earlier attempt's for a retry, and new ones for the rest.

use std::sync::Arc;

use cartwheel_causal::{Allocation, Need, Row};
use cartwheel_ring::Key;
use smallvec::SmallVec;

use super::issuer::{Issued, Requester};
use crate::Map;
use crate::local::{Local, ReplyTo};
use crate::message::{Grant, Id, ReplicaResponse, Wanted};
use crate::store::{StoreUnavailable, read_all};

/// Where one write's dots come from.
enum Source {
    New,
    /// An attempt that this node has a record of.
    Recorded(Allocation),
    /// An attempt earlier in the same batch, by its place there.
    Beside(usize),
    KeyReused,
}

pub(super) fn allocate(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    key: &Key,
    writes: &[Wanted],
    with_dead: bool,
) -> Result<(), StoreUnavailable> {
    let requester = (from.node != local.me).then_some(Requester { coordinator: from.node, id });
    // With no disk a node issues only for itself, as the last resort. It lost its actors with the disk,
    // so it remembers every dot of the present ones.
    let is_diskless = requester.is_none() && !local.store.is_open();
    let row = if is_diskless { Arc::default() } else { local.store.row(key)? };
    let grants = match requester.and_then(|requester| local.issuer.repeat(requester, key)) {
        Some(grants) => grants,
        None => grant(local, key, &row, writes, requester)?,
    };
    let dead = if with_dead { row.dead() } else { Row::default() };
    local.answer(from, ReplicaResponse::Allocated { id, grants, dead });
    Ok(())
}

fn grant(
    local: &mut Local,
    key: &Key,
    row: &Row,
    writes: &[Wanted],
    requester: Option<Requester>,
) -> Result<Vec<Grant>, StoreUnavailable> {
    let sources = sources(local, key, writes)?;
    let new_writes = writes.iter().zip(&sources).filter(|(_, source)| matches!(source, Source::New));
    let needs: SmallVec<[&Need; 1]> = new_writes.flat_map(|(write, _)| &write.needs).collect();

    let partition = local.partition_of(key);
    local.counters.actors_retired += local.issuer.make_room();
    let Issued { spans, void } = local.issuer.issue(partition, key, row, &needs, local.now, &mut local.rng);

    let mut new_spans = spans.iter().copied();
    let mut grants = Vec::<Grant>::with_capacity(writes.len());
    for (write, source) in writes.iter().zip(sources) {
        local.counters.retries_recognised +=
            u64::from(matches!(source, Source::Recorded(_) | Source::Beside(_)));
        grants.push(match source {
            Source::New => {
                let spans = new_spans.by_ref().take(write.needs.len()).collect();
                Grant::Dots(Allocation { spans, timestamp: write.timestamp })
            }
            Source::Recorded(allocation) => Grant::Dots(allocation),
            Source::Beside(earlier) => grants[earlier].clone(),
            Source::KeyReused => Grant::KeyReused,
        });
    }
    if let Some(requester) = requester {
        local.counters.allocations += 1;
        let new = needs.into_iter().cloned().zip(spans).collect();
        local.issuer.remember(requester, partition, key, grants.clone(), new);
    }
    // Failing to keep these leaves a gap, and nothing worse.
    if !void.is_empty() && local.can_write() && local.keep_bare(key, &void).is_ok() {
        local.counters.allocations_voided += 1;
    }
    Ok(grants)
}

fn sources(
    local: &mut Local,
    key: &Key,
    writes: &[Wanted],
) -> Result<SmallVec<[Source; 1]>, StoreUnavailable> {
    let partition = local.partition_of(key);
    let look_up = |write: &Wanted| match write.request.filter(|_| local.store.is_open()) {
        Some(request) => local.store.records(partition, request.id),
        None => Ok(Vec::new()),
    };
    let all_recorded = read_all(writes.iter().map(look_up))?;
    let mut first_in_batch = Map::default();
    let mut sources = SmallVec::new();
    for (place, (write, recorded)) in writes.iter().zip(all_recorded).enumerate() {
        let Some(request) = write.request else {
            sources.push(Source::New);
            continue;
        };
        let first = *first_in_batch.entry(request.id).or_insert(place);
        sources.push(match recorded.iter().find(|record| record.request == request) {
            Some(record) => Source::Recorded(record.allocation.clone()),
            None if !recorded.is_empty() || writes[first].request != write.request => Source::KeyReused,
            None if first < place => Source::Beside(first),
            None => Source::New,
        });
    }
    Ok(sources)
}
