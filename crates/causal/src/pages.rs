//! Reading an object's versions a page at a time, when some are twins.
//!
//! Twins are one version, and may lie on different pages. The pages are not one snapshot, and a twin may
//! arrive between two of them. So the row cannot tell whether an earlier page showed a twin, and the cursor records that:
//! it has the dots that earlier pages showed, and those of their twins that were known then.

use crate::dots::Dots;
use crate::{Dot, Row, Span};

/// Where a page begins.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct PageCursor {
    pub from: Dot,
    /// The dots on this or later pages whose twins have already been shown. Any beyond [`Self::MAX_TWINS`] are shown again.
    pub shown_twins: Vec<Dot>,
    /// The dots before `from` that earlier pages have shown, joined by any dead ones between them. That is mostly one span for
    /// each issuer. A twin of a dot beyond [`Self::MAX_SPANS`] is shown again, unless it is among `shown_twins`.
    pub earlier: Vec<Span>,
}

impl PageCursor {
    pub const FIRST: Self = Self {
        from: Dot::FIRST,
        shown_twins: Vec::new(),
        earlier: Vec::new(),
    };
    pub const MAX_TWINS: usize = 128;
    pub const MAX_SPANS: usize = 128;

    /// A row that has seen only the [`Self::shown_twins`]. It is for leaving them out of another, and never for merging.
    pub fn shown(&self) -> Row {
        let span = |dot: &Dot| Span {
            lane: dot.lane,
            start: dot.counter,
            end: dot.counter.saturating_add(1),
        };
        Row::killing(
            self.shown_twins
                .iter()
                .map(span)
                .filter(|span| span.is_valid()),
        )
    }
}

impl Row {
    /// A row of the versions that are left to show. It omits the versions of earlier pages, because a write with this
    /// page's context must not remove those.
    #[must_use]
    pub fn versions_left(&self, cursor: &PageCursor) -> Self {
        // A shown twin that is now dead stays in the row, because a page keeps every dead dot.
        let twins = self.with_twins(&cursor.earlier.iter().copied().collect());
        let shown = cursor.shown().merge(&Self::killing(twins.spans()));
        let left = self
            .page(cursor.from, None)
            .without(&shown.without(&self.dead()));
        Self {
            aliases: self.aliases.clone(),
            ..left
        }
        .without_duplicates()
    }

    /// Where the next page begins, if this one began at `cursor` and ends before `until`. This row must be
    /// what was [left](Self::versions_left) then.
    pub fn cursor_after(&self, cursor: &PageCursor, until: Dot) -> PageCursor {
        let is_shown = |span: &Span| span.first() < until && self.state_within(*span).is_some();
        let twins = self
            .aliases
            .iter()
            .filter(|alias| alias.iter().any(is_shown))
            .flatten();
        let shown_twins = cursor
            .shown_twins
            .iter()
            .copied()
            .chain(twins.map(|span| span.first()));
        let live = self
            .live_spans()
            .filter_map(|it| it.within(Dot::FIRST, Some(until)));
        let shown = self.with_twins(&live.chain(cursor.earlier.iter().copied()).collect());
        let dead = self.dead();
        let joined = Dots::from_iter(shown.spans().chain(dead.runs.iter().map(|run| run.span)));
        let earlier = (joined.spans())
            .filter(|span| shown.within(*span).next().is_some())
            .filter_map(|span| span.within(Dot::FIRST, Some(until)));
        PageCursor {
            from: until,
            earlier: earlier.take(PageCursor::MAX_SPANS).collect(),
            shown_twins: shown_twins
                .filter(|dot| *dot >= until)
                .take(PageCursor::MAX_TWINS)
                .collect(),
        }
    }
}
