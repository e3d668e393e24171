//! Where a pull ends that is more than a page behind: at the head that the source's log had then.
//!
//! Under load the head moves on, and every page lists the busy rows, which always differ. A pull that chased it, and fetched those
//! for each page, could stay behind for good. But a row that was fetched after the goal was set has every change up to the goal.

use super::items::News;
use crate::Map;
use crate::message::Id;
use crate::store::{Commit, RowId};

/// The busiest rows come first. Any beyond so many are compared each time that they are listed.
const MAX_FETCHED: usize = 1 << 14;

pub(super) struct Goal {
    run: Id,
    head: Option<Commit>,
    fetched: Map<RowId, ()>,
}

impl Goal {
    /// From the answer to a pull of no partition.
    pub fn of(news: &News) -> Self {
        Self {
            run: news.run,
            head: news.through,
            fetched: Map::default(),
        }
    }

    pub fn is_reached_by(&self, page: &News) -> bool {
        page.run == self.run && self.head.is_some() && page.through >= self.head
    }

    /// Whether the rows that [have been fetched](Self::has_fetched) have all that this page lists of them.
    pub fn is_beyond(&self, page: &News) -> bool {
        page.run == self.run && page.through <= self.head
    }

    pub fn has_fetched(&self, row: RowId) -> bool {
        self.fetched.contains_key(&row)
    }

    /// They were asked for after the goal was set, and have been merged or put off.
    pub fn note_fetched(&mut self, rows: &[RowId]) {
        let room = MAX_FETCHED - self.fetched.len();
        (self.fetched).extend(rows.iter().take(room).map(|it| (*it, ())));
    }
}
