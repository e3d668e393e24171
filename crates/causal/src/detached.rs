//! Dots whose labels are kept apart from their row, so that a row stays small however large its cart is.
//!
//! An issuer that finds no room in a row issues from its [detached](crate::Actor::detached) actor. A delta has such
//! dots' labels like any others. But a replica [strips](Row::stripped) them, and keeps them beside the row. Runs with
//! no label join up, so a million fields may be one run:
//!
//! ```text
//! delta     lane 3a7f: 0..3 "mug"    lane ba7f: 0..1 "pen"  1..2 "ink" = "5"
//! stripped  lane 3a7f: 0..3 "mug"    lane ba7f: 0..2 live
//! ```
//!
//! The dot itself says that it is detached, so every replica strips the same ones and rows still compare by hash.
//! A stripped row still says how far along its life each dot is, so writes stay atomic. A dot has one label while
//! it is live and one once it is superseded, and neither ever changes, so they can be fetched later and from anywhere.
//! Riak's "bigsets" split a set in the same way.
//!
//! In place of a label stands one of the empty field, which therefore never gets detached dots. A merge cannot
//! compare that with a real label, so a stripped row is merged only with stripped rows.

use serde::{Deserialize, Serialize};

use crate::labels::{Kind, Label, Labels};
use crate::row::{DEAD, Run, Stage, State};
use crate::{Dot, Row, Span};

/// Some labels of detached dots, or, if its rows are nameless, just which labels those are.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct LabelSet {
    pub live: Row,
    pub superseded: Row,
}

/// One run with its label.
#[derive(Debug, Clone, Copy)]
pub struct LabelledRun<'a> {
    pub span: Span,
    label: Label<'a>,
}

impl<'a> LabelledRun<'a> {
    /// Only an assignment's label says more than its field and its kind.
    pub fn without_value(field: &'a [u8], kind: Kind, span: Span) -> Self {
        Self {
            span,
            label: if kind == Kind::Superseded { Label::superseded(field) } else { Label::units(field) },
        }
    }

    pub fn field(self) -> &'a [u8] {
        self.label.field
    }

    pub fn kind(self) -> Kind {
        self.label.kind
    }

    /// A row that knows only this run.
    pub fn to_row(self) -> Row {
        Row::of_run(Labels::one(self.label), Run { span: self.span, state: 0 })
    }
}

impl LabelSet {
    /// From rows in each of which every dot is live, or every dot is superseded.
    pub fn of(parts: impl IntoIterator<Item = Row>) -> Self {
        let (mut live, mut superseded): (Vec<_>, Vec<_>) =
            parts.into_iter().partition(|part| part.live_spans().next().is_some());
        Self { live: Row::merge_all(&mut live), superseded: Row::merge_all(&mut superseded) }
    }

    pub fn is_empty(&self) -> bool {
        self.live.is_empty() && self.superseded.is_empty()
    }

    #[must_use]
    pub fn union(&self, other: &Self) -> Self {
        Self { live: self.live.merge(&other.live), superseded: self.superseded.merge(&other.superseded) }
    }

    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        Self { live: self.live.without(&other.live), superseded: self.superseded.without(&other.superseded) }
    }

    #[must_use]
    pub fn within(&self, other: &Self) -> Self {
        self.without(&self.without(other))
    }

    #[must_use]
    pub fn nameless(&self) -> Self {
        Self { live: self.live.nameless(), superseded: self.superseded.nameless() }
    }

    /// Whether it has a label of that kind's stage for any dot in `span`.
    pub fn touches(&self, kind: Kind, span: Span) -> bool {
        let dots = if kind == Kind::Superseded { &self.superseded } else { &self.live };
        dots.state_within(span).is_some()
    }

    /// The runs that are detached and have real labels.
    pub fn runs(&self) -> impl Iterator<Item = LabelledRun<'_>> {
        self.live.detached_runs().chain(self.superseded.detached_runs())
    }

    pub fn run_count(&self) -> usize {
        self.live.run_count() + self.superseded.run_count()
    }

    /// The bytes of its fields and values.
    pub fn label_bytes(&self) -> usize {
        self.live.label_bytes() + self.superseded.label_bytes()
    }
}

impl Row {
    /// Whether any dot that it has seen is detached, dead ones included.
    pub fn has_detached_dots(&self) -> bool {
        self.runs.last().is_some_and(|run| run.span.lane.is_detached())
    }

    /// Whether some dot has been stripped of its label, so that the row cannot be shown as it is.
    pub fn lacks_labels(&self) -> bool {
        self.has_detached_dots() && self.runs.iter().rev().any(self.is_stripped())
    }

    /// Which labels it lacks.
    pub fn missing_labels(&self) -> LabelSet {
        if !self.has_detached_dots() {
            return LabelSet::default();
        }
        let is_stripped = self.is_stripped();
        let at = |stage| {
            let runs = self.runs.iter().filter(|run| is_stripped(run) && self.stage(run.state) == stage);
            Self::of_stages(runs.map(|run| (run.span, stage)))
        };
        LabelSet { live: at(Stage::Live), superseded: at(Stage::Superseded) }
    }

    /// The labels that it has for detached dots.
    pub fn detached_labels(&self) -> LabelSet {
        let is_stripped = self.is_stripped();
        let is_labelled = |run: &Run| run.span.lane.is_detached() && !is_stripped(run);
        let at =
            |stage| self.rewrite(|run| (is_labelled(&run) && self.stage(run.state) == stage).then_some(run));
        LabelSet { live: at(Stage::Live), superseded: at(Stage::Superseded) }
    }

    /// The labels that no merge into this row will call for, since its dots have come that far already.
    pub fn labels_passed(&self) -> LabelSet {
        let since = |stage| {
            let runs =
                self.runs.iter().filter(|run| run.span.lane.is_detached() && self.stage(run.state) >= stage);
            Self::of_stages(runs.map(|run| (run.span, stage)))
        };
        LabelSet { live: since(Stage::Live), superseded: since(Stage::Superseded) }
    }

    /// The row as a replica stores it: with no label on any detached dot.
    #[must_use]
    pub fn stripped(&self) -> Self {
        let runs = self.runs.iter().filter(|run| run.span.lane.is_detached());
        self.replacing(&Self::of_stages(runs.map(|run| (run.span, self.stage(run.state)))))
    }

    /// The row with those of its missing labels that are among `labels`. No dot changes its stage.
    #[must_use]
    pub fn with_labels(&self, labels: &LabelSet) -> Self {
        if labels.is_empty() {
            return self.clone();
        }
        let LabelSet { live, superseded } = labels.within(&self.missing_labels());
        self.replacing(&live.merge(&superseded))
    }

    /// The row as if it had never seen the dots that have these labels.
    #[must_use]
    pub fn forgetting(&self, labels: &LabelSet) -> Self {
        Self { aliases: self.aliases.clone(), ..self.without(&labels.live).without(&labels.superseded) }
    }

    /// The row less the dots that lack labels.
    #[must_use]
    pub fn labelled(self) -> Self {
        if self.lacks_labels() { self.forgetting(&self.missing_labels()) } else { self }
    }

    /// All that bears on some fields: their labelled dots, every dead dot, and the aliases.
    #[must_use]
    pub fn only_fields<'a>(&self, fields: impl Iterator<Item = &'a [u8]>) -> Self {
        let mut kept: smallvec::SmallVec<[State; 8]> =
            fields.flat_map(|field| self.labels.states_of(field)).collect();
        kept.sort_unstable();
        kept.dedup();
        let is_stripped = self.is_stripped();
        let renumber = |run: &Run| match run.state {
            DEAD => Some(*run),
            state => kept.binary_search(&state).ok().map(|state| Run { state: state as State, ..*run }),
        };
        let labels = Labels::of_sorted(kept.iter().filter_map(|state| self.labels.get(*state)));
        let runs = self.runs.iter().filter(|run| !is_stripped(run)).filter_map(renumber);
        Self { aliases: self.aliases.clone(), ..Self::tidy(labels, runs.collect()) }
    }

    /// The detached runs that have labels, in order.
    pub fn detached_runs(&self) -> impl Iterator<Item = LabelledRun<'_>> {
        let is_stripped = self.is_stripped();
        let runs = self.runs.iter().filter(move |run| run.span.lane.is_detached() && !is_stripped(run));
        runs.filter_map(|run| Some(LabelledRun { span: run.span, label: self.labels.get(run.state)? }))
    }

    /// All that it has seen, in order.
    pub fn spans(&self) -> impl Iterator<Item = Span> {
        self.runs.iter().map(|run| run.span)
    }

    /// Only the dots from `from` on.
    #[must_use]
    pub fn starting_at(&self, from: Dot) -> Self {
        self.rewrite(|run| run.span.within(from, None).map(|span| Run { span, ..run }))
    }

    /// Whether it has a label that names this field.
    pub fn names(&self, field: &[u8]) -> bool {
        !self.labels.states_of(field).is_empty()
    }

    /// The bytes of its fields and values, which are most of a row's unless it is stripped.
    pub fn label_bytes(&self) -> usize {
        self.labels.encoded().len()
    }

    /// The row with the runs of `runs` in place of its own for the same dots.
    fn replacing(&self, runs: &Self) -> Self {
        Self { aliases: self.aliases.clone(), ..self.without(runs).merge(runs) }
    }

    fn is_stripped(&self) -> impl Fn(&Run) -> bool + use<> {
        let blanks = self.labels.states_of(b"");
        move |run| run.span.lane.is_detached() && blanks.contains(&run.state)
    }
}
