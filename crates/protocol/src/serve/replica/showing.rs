//! A replica's part in a read, and in the second round that `serve/read/sharing.rs` explains.

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{Key, Partition};

use crate::readiness::Readiness;
use crate::serve::holdings::Holdings;
use crate::serve::{Ask, Reply, Shared, Turn, Vote};
use crate::store::{MAX_CARRIED, Page, PageStart, Parcel, StoreUnavailable};

pub(super) fn answer(
    turn: &mut Turn,
    holdings: &Holdings,
    ask: &Ask,
) -> Result<Reply, StoreUnavailable> {
    let Ask {
        key,
        page,
        unwanted,
        have,
        even_unfit,
        evidence,
    } = ask;
    let partition = turn.partition_of(key);
    let is_fit = turn.partitions.of(partition).readiness > Readiness::WriteOnly;
    let is_news = (is_fit || *even_unfit) && *have != Some(turn.store.digest(key)?);
    let start = PageStart {
        from: *page,
        unwanted,
    };
    let page = is_news.then(|| turn.store.page(key, start)).transpose()?;
    let witness = turn.witness(key, *evidence)?;
    let vote = Vote {
        released_in: holdings.released_in(partition),
        ..turn.vote(partition)
    };
    Ok(Reply::Answer {
        vote,
        page,
        witness,
    })
}

impl Turn<'_> {
    /// For a copy that is shown as the read begins, so that none can have been let go meanwhile.
    pub fn vote(&mut self, partition: Partition) -> Vote {
        let (state, owners) = (
            self.partitions.of(partition),
            self.view.ring().owners(partition),
        );
        Vote {
            run: self.run,
            owners: owners.digest(),
            readiness: state.readiness,
            is_vouched_for: self.is_vouched_for(&owners),
            leased_votes: self.leased_votes(partition) as u8,
            covering: self.partitions.pairs.covering(partition),
            has_moved_in: state.has_moved_in(),
            released_in: 0,
        }
    }
}

pub(super) fn reread(
    turn: &mut Turn,
    key: &Key,
    from: Dot,
    unwanted: &Row,
    common: &Row,
) -> Result<Reply, StoreUnavailable> {
    if turn.store.has_unsynced_expiry(key) {
        return Err(StoreUnavailable);
    }
    Ok(Reply::Reread(Page {
        unsettled: turn.store.unsettled(key, common, MAX_CARRIED),
        recent: turn.store.recent(key, common, MAX_CARRIED),
        ..turn.store.page(key, PageStart { from, unwanted })?
    }))
}

pub(super) fn share(turn: &mut Turn, parcel: &Parcel) -> Result<Reply, StoreUnavailable> {
    let can_keep = turn.has_disk()
        && turn.store.has_room()
        && turn.are_records_of(&parcel.key, &parcel.records);
    let Some(row) = parcel.open().filter(|_| can_keep) else {
        return Ok(Reply::Unable);
    };
    let partition = turn.partition_of(&parcel.key);
    let twins = turn.keep_passed_on(None, partition, &parcel.records)?;
    let votes = turn.votes_in(partition);
    // The row leaves out what this node has shown. One that no longer votes may have lost that, and would keep half of a request.
    if votes && !row.is_empty() {
        turn.keep(parcel, &row)?;
    }
    Ok(Reply::Shared(Shared {
        owners: votes.then(|| turn.view.ring().owners(partition).digest()),
        aliases: Row::merge_all(&mut Vec::from_iter(twins.into_iter().map(|it| it.aliases))),
    }))
}
