//! When tickets end: with a write whose reader had seen all of their view, or by themselves once nothing of it is left.

use std::collections::BTreeSet;
use std::ops::Range;

use crate::Row;
use crate::account::Entry;
use crate::dots::Dots;
use crate::labels::{Kind, Label};
use crate::row::{Stage, State};
use crate::view::View;

impl Row {
    /// Each label that says what some tickets saw, with its own dots and what it says.
    fn sights(&self) -> Vec<(Label<'_>, Dots, Vec<Entry>)> {
        let labelled =
            (self.runs.iter()).filter_map(|run| Some((run, self.labels.get(run.state)?)));
        let mut runs = Vec::from_iter(labelled.filter(|(_, label)| label.kind.takes()));
        runs.sort_by_key(|(run, _)| run.state);
        let by_label = runs.chunk_by(|a, b| a.0.state == b.0.state);
        Vec::from_iter(by_label.map(|runs| {
            let (label, dots) = (runs[0].1, Dots::from_iter(runs.iter().map(|it| it.0.span)));
            if label.kind == Kind::Account {
                return (label, dots, self.entries_of_account(label));
            }
            let (tickets, mut seen) = (dots.clone(), View::of(label).seen);
            self.follow_moves(label.field, &mut seen);
            (
                label,
                dots,
                vec![Entry {
                    tickets,
                    seen,
                    joined: None,
                }],
            )
        }))
    }

    /// The dots that a reader of this row may end, if they are not just the row's own.
    ///
    /// A removal that ended a ticket and not all of its view could raise the quantity. So a ticket is left out unless the row
    /// has seen all of that. A row that has another line's write under the dots of some units has not seen those units. What
    /// has moved is [left out under its old dots](Self::sparing_old_dots) too.
    ///
    /// An account of format 4 is left out with any of its tickets, and takes with it what is superseded in its line, since the
    /// accounts that it replaced must not end without it. Beside an assignment it takes only what is spent, since a removal must
    /// pass on what a `set` replaced. A bare ticket that has not arrived is put in, since its account will be gone when it does.
    pub(crate) fn for_context(&self) -> Option<Self> {
        if !self.labels.has_any(Kind::is_bookkeeping) {
            return None;
        }
        let known = self.with_twins(&self.dots_from(Stage::Live));
        let lacks = |field: &[u8], entry: &Entry| {
            !entry.seen.without(&known).is_empty() || self.has_in_another_field(field, &entry.seen)
        };
        let (sights, mut lines, mut spared) = (self.sights(), BTreeSet::new(), Dots::default());
        for (Label { field, .. }, _, entries) in
            sights.iter().filter(|it| it.0.kind == Kind::Account)
        {
            if entries.iter().any(|entry| lacks(field, entry)) && lines.insert(*field) {
                let (books, state) = (
                    self.books(field),
                    self.labels.state_of(Label::superseded(field)),
                );
                let runs = self.runs.iter().filter(|run| Some(run.state) == state);
                let superseded = Dots::from_iter(runs.map(|run| run.span));
                spared = spared.or(&match books.assignments.is_empty() {
                    true => superseded,
                    false => superseded.and(&books.accounts.spent),
                });
            }
        }
        let (mut whole, mut parts) = (Vec::new(), Vec::new());
        let mut ahead = Vec::from_iter(spared.spans());
        for (Label { field, .. }, dots, entries) in &sights {
            let mut is_whole = true;
            for entry in entries {
                if lacks(field, entry) || entry.seen.meets(&spared) {
                    is_whole = false;
                    lines.insert(*field);
                } else {
                    whole.extend(entry.tickets.spans());
                    let live = |span| Self::live_as(field, Kind::BareTickets, &[], span);
                    parts.extend(entry.tickets.without(&known).spans().map(live));
                }
            }
            ahead.extend(dots.spans().filter(|_| !is_whole));
        }
        let whole = self.with_twins(&whole.into_iter().collect());
        let bare = self.live_runs().filter(|it| it.0.kind == Kind::BareTickets);
        ahead.extend(Dots::from_iter(bare.map(|it| it.1)).without(&whole).spans());
        if ahead.is_empty() && parts.is_empty() {
            return None;
        }
        let ahead = self.with_twins(&ahead.into_iter().collect());
        let (old, burials) = self.sparing_old_dots(&lines, &ahead);
        parts.push(self.without(&Self::killing(ahead.or(&old).spans())));
        Some(Self {
            burials: self.burials.merge(&burials).into(),
            ..Self::merge_all(&mut parts)
        })
    }

    /// The tickets that have nothing left to take from, as dead.
    #[must_use]
    pub fn idle_lowerings(&self) -> Self {
        if !self.labels.has_any(Kind::takes) {
            return Self::default();
        }
        let ended = self.with_twins(&self.dots_from(Stage::Superseded));
        let (mut idle, mut busy) = (Vec::new(), Vec::new());
        for (_, dots, entries) in self.sights() {
            if !entries.is_empty() && entries.iter().all(|it| it.seen.without(&ended).is_empty()) {
                idle.extend(dots.spans());
                idle.extend(entries.iter().flat_map(|entry| entry.tickets.spans()));
            } else {
                busy.extend(dots.spans());
            }
        }
        let idle = Dots::from_iter(idle).without(&busy.into_iter().collect());
        Self::killing(self.with_twins(&idle).spans())
    }

    /// The excused tickets of every line (`excuses.rs`), as dead.
    #[must_use]
    pub fn excused_tickets(&self) -> Self {
        let bare = self.labels.iter().filter(|it| it.kind == Kind::BareTickets);
        let excused = (bare.map(|label| self.books(label.field)))
            .map(|books| books.excused_beside(&books.assigned()))
            .fold(Dots::default(), |all, it| all.or(&it));
        Self::killing(self.with_twins(&excused).spans())
    }

    /// This row, with all dead in each field where nothing is live but [idle lowerings](Self::idle_lowerings). They lost
    /// to a removal that did not see them, and would keep the name of the line that it removed.
    #[must_use]
    pub fn burying_idle_lowerings(self) -> Self {
        let is_bare = |places: &Range<usize>| {
            let mut kinds = (places.clone()).filter_map(|it| self.labels.kind(it as State));
            !kinds.clone().any(Kind::is_contents) && kinds.any(Kind::takes)
        };
        if !self.labels.has_any(Kind::takes) {
            return self;
        }
        let fields = self.labels.fields(0..self.labels.len());
        let bare = Vec::from_iter(fields.filter(|it| is_bare(&it.1)).map(|it| it.0));
        if bare.is_empty() {
            return self;
        }
        let bare = self.only_fields(bare.into_iter());
        let busy = bare.without(&bare.idle_lowerings());
        let busy = BTreeSet::from_iter(busy.live_runs().map(|(label, _)| label.field));
        let fields = bare.labels.fields(0..bare.labels.len()).map(|it| it.0);
        let over = bare.only_fields(fields.filter(|field| !busy.contains(field)));
        self.merge(&over.seen().merge(&over.idle_lowerings()))
    }

    /// The live tickets and accounts, as dead.
    #[must_use]
    pub fn bookkeeping(&self) -> Self {
        let runs = self
            .live_runs()
            .filter(|(label, _)| !label.kind.is_contents());
        Self::killing(runs.map(|(_, span)| span))
    }
}
