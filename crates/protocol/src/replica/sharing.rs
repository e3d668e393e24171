//! A replica's part in the second round of a read, which `coordinator/read/sharing.rs` explains.

use cartwheel_causal::Row;
use cartwheel_ring::Key;

use crate::Traffic;
use crate::local::{Local, ReplyTo};
use crate::message::{Id, ReplicaResponse, Shared, Size};
use crate::readiness::Readiness;
use crate::store::{MAX_CARRIED, Page, PageStart, Parcel, StoreUnavailable};

pub(super) fn reread(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    key: &Key,
    start: PageStart,
    common: &Row,
) -> Result<(), StoreUnavailable> {
    let mut page = None;
    if local.store.is_open() && !local.store.has_unsynced_expiry(key) {
        page = Some(Page {
            unsettled: local.store.unsettled(key, common, MAX_CARRIED),
            recent: local.store.recent(key, common, MAX_CARRIED),
            ..local.store.page(key, start)?
        });
    }
    let lists = page.iter().flat_map(|page| [&page.unsettled, &page.recent]);
    let records = lists.flat_map(|list| &list.records);
    let bytes = page.as_ref().map_or(0, Page::bytes) + records.map(|it| it.bytes()).sum::<usize>();
    let traffic = match Size::of(bytes) {
        Size::Small => from.traffic,
        // Copies would pile up in a slow stream, ahead of every other reply.
        Size::Medium if from.traffic == Traffic::Hedge => Traffic::Hedge,
        size => size.traffic(),
    };
    local.send(from.node, traffic, ReplicaResponse::Reread { id, page });
    Ok(())
}

pub(super) fn share(
    local: &mut Local,
    from: ReplyTo,
    id: Id,
    parcel: &Parcel,
) -> Result<(), StoreUnavailable> {
    let from = from.by_datagram();
    let are_records_sound = local.are_records_of(&parcel.key, &parcel.records);
    let Some(row) = parcel.open().filter(|_| are_records_sound) else {
        return Ok(());
    };
    if !local.can_write() {
        let shared = Shared::default();
        local.answer(from, ReplicaResponse::Shared { id, shared });
        return Ok(());
    }
    let partition = local.partition_of(&parcel.key);
    let twins = local.keep_passed_on(None, partition, &parcel.records)?;
    let votes = local.partitions.of(partition).readiness == Readiness::Quorum;
    // The row leaves out what this node has shown. One that no longer votes may have lost that, and would keep half of a request.
    if votes && !row.is_empty() {
        local.keep(parcel, &row)?;
    }
    let shared = Shared {
        owners: votes.then(|| local.view.ring().owners(partition).digest()),
        aliases: Row::merge_all(&mut Vec::from_iter(twins.into_iter().map(|it| it.aliases))),
    };
    local.answer(from, ReplicaResponse::Shared { id, shared });
    Ok(())
}
