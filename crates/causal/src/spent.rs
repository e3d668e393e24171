//! Keeping the dots of finished issuers out of contexts.
//!
//! A context has ended dots so that its write can repeat their ends, for a replica that has missed one. That is needless once every
//! owner has those on disk: the dots are then **spent**. A context leaves out the spent dots that are dead. It must keep those that
//! are superseded, or a clear would leave their fields' names in the row. So a reader first has the owners make them dead.
//!
//! Both steps are taken only for rows with many such runs. Any other has the same context whenever it is read.

use crate::claim::CLAIMS;
use crate::labels::Kind;
use crate::row::{DEAD, Run};
use crate::{Row, is_item};

impl Row {
    /// So many spent runs are left alone.
    pub const FEW_RUNS: usize = 32;

    /// The dots that a context can leave out. Every owner must have this row on disk.
    #[must_use]
    pub fn spent(&self) -> Self {
        self.dead().if_many()
    }

    /// What sets have superseded of the issuers that have nothing live, as dead. Every owner must have this row on disk.
    ///
    /// It is empty while anything may ask how a dot has ended: a merge of carts, or a lowering of disk format 4. Details that are
    /// spared, or that wait, ask that only of the units which they name.
    #[must_use]
    pub fn long_superseded(&self) -> Self {
        let is_old_lowering = |kind| matches!(kind, Kind::Account | Kind::BareTickets);
        if !self.labels.has(Kind::Superseded)
            || self.labels.has_any(is_old_lowering)
            || self.has_moves()
            || self.has_line(CLAIMS)
        {
            return Self::default();
        }
        let active = Vec::from_iter(self.live_spans().map(|it| it.lane.actor()));
        let ended = self.rewrite(|run| {
            let label = self.labels.get(run.state)?;
            (active.binary_search(&run.span.lane.actor()).is_err()
                && is_item(label.field)
                && self.has_line(label.field))
            .then_some(Run { state: DEAD, ..run })
        });
        match self.labels.may_have_standbys_or_reprieves() {
            true => ended
                .without(&Self::of_dead(
                    &self.awaited_by_reprieves().or(&self.awaited_by_details()),
                ))
                .if_many(),
            false => ended.if_many(),
        }
    }

    /// Those of these dead dots that are worth adding to a context which has `seen` those. Many are so only if they may close its gaps.
    #[must_use]
    pub fn beside(&self, seen: &Self) -> Self {
        let lanes = Vec::from_iter(seen.spans().map(|it| it.lane));
        let apart = self.rewrite(|run| lanes.binary_search(&run.span.lane).is_err().then_some(run));
        self.without(&apart.if_many())
    }

    fn if_many(self) -> Self {
        match self.run_count() > Self::FEW_RUNS {
            true => self,
            false => Self::default(),
        }
    }
}
