//! What a [walk](super::walk) asks, and how its source answers. That keeps no state, and can be worked out again after a cold read.

use cartwheel_ring::Partition;
use serde::{Deserialize, Serialize};

use super::Turn;
use crate::message::Id;
use crate::pacing::pacer::time;
use crate::store::{
    Commit, Crate, Cursor, Digest, HashRange, HeldReceipts, LargeRows, Loaded, Pending,
    StoreUnavailable,
};

/// In one request. A fetch may name a few more rows, if they share a position.
pub(super) const MAX_STRETCHES: usize = 256;
pub(super) const MAX_HELD: usize = 1024;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Query {
    pub partition: Partition,
    pub sought: Sought,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Sought {
    /// The digests of the parts that halving each stretch so many times makes.
    Describe(Vec<(HashRange, u8)>),
    Fetch(Fetch),
    /// From level 13 on.
    Crate {
        stretch: HashRange,
        most_bytes: usize,
        /// At the source.
        #[serde(skip)]
        packing: Option<Pending<Crate>>,
    },
}

/// The rows in some sorted stretches, except those with these digests.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Fetch {
    pub stretches: Vec<HashRange>,
    pub held: Vec<Digest>,
    pub receipts: HeldReceipts,
    pub resume: Option<Cursor>,
    /// The reply ends with the row that takes it past this size.
    pub most_bytes: usize,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Answer {
    /// The life of the source's disk, and the last commit in its log.
    pub run: Id,
    pub head: Option<Commit>,
    pub finding: Finding,
    /// The source's own requests are running late, so the puller should ease off.
    pub is_strained: bool,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Finding {
    /// `None` for a part that cuts through one of the source's leaves.
    Described(Vec<Option<Digest>>),
    Fetched(Loaded),
    /// No sound peer would have asked that.
    Nonsense,
    /// `None` if the source can pack none.
    Crate(Option<Crate>),
}

impl Sought {
    /// Gives up the digests, which the asker has no more use for.
    pub(super) fn for_the_wire(&mut self) -> Self {
        let Self::Fetch(fetch) = self else {
            return self.clone();
        };
        let held = std::mem::take(&mut fetch.held);
        let mut sent = Fetch {
            held,
            receipts: std::mem::take(&mut fetch.receipts),
            ..fetch.clone()
        };
        sent.stretches.dedup_by(|next, last| last.absorb(*next));
        Self::Fetch(sent)
    }
}

pub(super) fn answer(turn: &mut Turn, query: &mut Query) -> Result<Answer, StoreUnavailable> {
    let partition = query.partition;
    let finding = match &mut query.sought {
        _ if !turn.partitions.has(partition) => Finding::Nonsense,
        Sought::Describe(branches) if branches.len() <= MAX_STRETCHES => {
            let parts = branches.iter().flat_map(|(it, times)| it.parts(*times));
            let digests = parts.map(|part| Some(turn.store.sum(partition, part)?.0));
            Finding::Described(digests.collect())
        }
        Sought::Fetch(it)
            if it.stretches.len() <= MAX_STRETCHES && it.held.len() <= 2 * MAX_HELD =>
        {
            let scanned = turn.store.rows_scanned();
            let loaded = load(turn, partition, it);
            let scanned = (turn.store.rows_scanned() - scanned) as usize;
            turn.pacer.take_time_to_walk(time::of_scanning(scanned));
            Finding::Fetched(loaded?)
        }
        Sought::Crate {
            stretch,
            most_bytes,
            packing,
        } => {
            *packing =
                (packing.take()).or_else(|| turn.store.pack(partition, *stretch, *most_bytes));
            let packed = packing.as_ref().map(|it| it.take().ok_or(StoreUnavailable));
            Finding::Crate(packed.transpose()?)
        }
        _ => Finding::Nonsense,
    };
    Ok(Answer {
        run: turn.run,
        head: turn.store.head(),
        finding,
        is_strained: turn.pacer.is_strained(),
    })
}

fn load(
    turn: &mut Turn,
    partition: Partition,
    fetch: &mut Fetch,
) -> Result<Loaded, StoreUnavailable> {
    fetch.held.sort_unstable();
    let (held, resume) = (&fetch.held, fetch.resume.as_ref());
    (turn.store).load(
        partition,
        &fetch.stretches,
        (held, &fetch.receipts),
        resume,
        fetch.most_bytes,
        LargeRows::PassOver,
    )
}
