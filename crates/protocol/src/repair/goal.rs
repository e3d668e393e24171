//! Where a pull ends that is more than a page behind: at the head that the source's log had then.
//!
//! Under load the head moves on, and every page lists the busy rows, which always differ. A pull that chased it, and fetched those
//! for each page, could stay behind for good. But a row that was fetched after the goal was set has every change up to the goal.

use super::items::News;
use crate::Map;
use crate::message::Id;
use crate::store::{Commit, RowId};

/// The busiest rows come first. Any beyond a full shard are compared each time that they are listed. In all that is the rows of
/// a busy node's minute, in 4 MB, and no shard takes long to grow.
const SHARDS: usize = 64;
const MOST_IN_A_SHARD: usize = 3584;

pub(super) struct Goal {
    run: Id,
    head: Option<Commit>,
    fetched: Vec<Map<RowId, ()>>,
}

impl Goal {
    /// From the answer to a pull of no partition.
    pub fn of(news: &News) -> Self {
        Self {
            run: news.run,
            head: news.through,
            fetched: vec![Map::default(); SHARDS],
        }
    }

    pub fn commits_after(&self, commit: Commit) -> Option<u64> {
        Some(self.head?.place.saturating_sub(commit.place))
    }

    pub fn is_reached_by(&self, page: &News) -> bool {
        page.run == self.run && self.head.is_some() && page.through >= self.head
    }

    /// Whether the rows that [have been fetched](Self::has_fetched) have all that this page lists of them.
    pub fn is_beyond(&self, page: &News) -> bool {
        page.run == self.run && page.through <= self.head
    }

    pub fn has_fetched(&self, row: RowId) -> bool {
        self.fetched[shard_of(row)].contains_key(&row)
    }

    /// They were asked for after the goal was set, and have been merged or put off.
    pub fn note_fetched(&mut self, rows: &[RowId]) {
        for &row in rows {
            let shard = &mut self.fetched[shard_of(row)];
            if shard.len() < MOST_IN_A_SHARD {
                shard.insert(row, ());
            }
        }
    }
}

fn shard_of(row: RowId) -> usize {
    usize::from(row.hash[4]) % SHARDS
}
