//! A row, and the one merge.
//!
//! A row is a sorted list of runs: spans of dots that are all dead, or all live for the same item.
//! Dots in no run are unseen. This cart was given three mugs and a pen, then lost two of the mugs:
//!
//! ```text
//! lane 7f3a:   0..2 dead   2..3 live "mug"   3..4 live "pen"
//! ```
//!
//! Each state has exactly one form (touching runs are joined, items are sorted and all in use), so
//! replicas that agree hold the same bytes and can be compared by hash.

use std::cmp::Ordering;
use std::fmt;

use smallvec::SmallVec;

use crate::items::{Items, Renumbering};
use crate::{Actor, Dot, Span};

/// The name of a line in a cart. An object's versions all belong to the empty item.
pub type Item = SmallVec<[u8; 24]>;

/// The state of a run: an index into the row's items, or [`DEAD`]. Dead is the greatest, so the
/// further of two states is their maximum.
pub(crate) type State = u32;
pub(crate) const DEAD: State = State::MAX;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub(crate) struct Run {
    pub span: Span,
    pub state: State,
}

#[derive(Clone, Default, PartialEq, Eq, Hash)]
pub struct Row {
    pub(crate) items: Items,
    pub(crate) runs: Vec<Run>,
}

impl Row {
    /// A row in which `span` is live for `item`, and nothing else is known.
    pub fn live(item: &[u8], span: Span) -> Self {
        debug_assert!(span.is_valid());
        Self { items: Items::one(item), runs: vec![Run { span, state: 0 }] }
    }

    /// A row that knows nothing. A deleted key's row is not empty: it remembers its dead.
    pub fn is_empty(&self) -> bool {
        self.runs.is_empty()
    }

    #[must_use]
    pub fn merge(&self, other: &Self) -> Self {
        if self.is_empty() || other.is_empty() {
            return if self.is_empty() { other } else { self }.clone();
        }
        let (items, mine, theirs) = self.items.unite(&other.items);
        let renumber = |table: &[State], state| if state == DEAD { DEAD } else { table[state as usize] };
        let mut runs = Vec::with_capacity(self.runs.len() + other.runs.len());
        overlay(&self.runs, &other.runs, |span, a, b| {
            let state = a.map(|a| renumber(&mine, a)).max(b.map(|b| renumber(&theirs, b)));
            runs.extend(state.map(|state| Run { span, state }));
        });
        Self::tidy(items, runs)
    }

    /// Empties `rows`. It merges by halves: one at a time, the first would be copied once for each.
    pub fn merge_all(rows: &mut [Self]) -> Self {
        match rows {
            [] => Self::default(),
            [only] => std::mem::take(only),
            _ => {
                let (left, right) = rows.split_at_mut(rows.len() / 2);
                Self::merge_all(left).merge(&Self::merge_all(right))
            }
        }
    }

    /// Whether merging `other` into this row would change nothing.
    pub fn covers(&self, other: &Self) -> bool {
        let mut covered = true;
        overlay(&self.runs, &other.runs, |_, mine, theirs| {
            covered &= mine.map(|state| state == DEAD) >= theirs.map(|state| state == DEAD);
        });
        covered
    }

    /// The spans that are live here and not in `other`.
    pub fn live_beyond(&self, other: &Self) -> Vec<Span> {
        let is_live = |state: Option<State>| state.is_some_and(|state| state != DEAD);
        let mut spans = Vec::new();
        overlay(&self.runs, &other.runs, |span, mine, theirs| {
            if is_live(mine) && !is_live(theirs) {
                spans.push(span);
            }
        });
        spans
    }

    /// The cart: each item with its quantity, in item order.
    pub fn lines(&self) -> impl ExactSizeIterator<Item = (&[u8], u64)> {
        let mut quantities = SmallVec::<[u64; 32]>::from_elem(0, self.items.len());
        for run in self.runs.iter().filter(|run| run.state != DEAD) {
            let quantity = &mut quantities[run.state as usize];
            *quantity = quantity.saturating_add(run.span.units());
        }
        self.items.iter().zip(quantities)
    }

    pub fn quantity(&self, item: &[u8]) -> u64 {
        let Some(state) = self.items.state_of(item) else { return 0 };
        let runs = self.runs.iter().filter(|run| run.state == state);
        runs.fold(0, |sum, run| sum.saturating_add(run.span.units()))
    }

    pub fn live_spans(&self) -> impl Iterator<Item = Span> {
        self.runs.iter().filter(|run| run.state != DEAD).map(|run| run.span)
    }

    /// The live dots from `from` on, in order.
    pub fn live_dots(&self, from: Dot) -> impl Iterator<Item = Dot> {
        self.live_spans().filter_map(move |span| span.within(from, None)).flat_map(Span::dots)
    }

    /// Only the dead dots.
    #[must_use]
    pub fn dead(&self) -> Self {
        Self {
            items: Items::default(),
            runs: self.runs.iter().filter(|run| run.state == DEAD).copied().collect(),
        }
    }

    /// All the dead dots, and the live ones in `from..until`. A page must keep every dead dot,
    /// because any of them may be an ancestor of a version on it.
    #[must_use]
    pub fn page(&self, from: Dot, until: Option<Dot>) -> Self {
        self.rewrite(|run| match run.state {
            DEAD => Some(run),
            state => run.span.within(from, until).map(|span| Run { span, state }),
        })
    }

    /// This row as if it had never seen the dots that `other` has.
    #[must_use]
    pub fn without(&self, other: &Self) -> Self {
        let mut runs = Vec::new();
        overlay(&self.runs, &other.runs, |span, mine, theirs| {
            runs.extend(mine.filter(|_| theirs.is_none()).map(|state| Run { span, state }));
        });
        Self::tidy(self.items.clone(), runs)
    }

    /// The same dots with no item names, which is all that [`Row::covers`] looks at.
    #[must_use]
    pub fn nameless(&self) -> Self {
        let unnamed = |run: &Run| Run { span: run.span, state: if run.state == DEAD { DEAD } else { 0 } };
        Self::tidy(Items::one(b""), self.runs.iter().map(unnamed).collect())
    }

    /// How far this row has come: it rises with every merge that changes the row. Of two copies
    /// that differ, the lighter certainly lacks something.
    pub fn weight(&self) -> u64 {
        let weigh = |run: &Run| run.span.units() << u32::from(run.state == DEAD);
        self.runs.iter().map(weigh).fold(0, u64::saturating_add)
    }

    /// How many times a lane skips dots, each a write that this copy has not received.
    pub fn gaps(&self) -> usize {
        let skips = |a: Span, b: Span| a.lane == b.lane && a.end < b.start;
        self.runs.windows(2).filter(|pair| skips(pair[0].span, pair[1].span)).count()
    }

    pub fn run_count(&self) -> usize {
        self.runs.len()
    }

    pub fn mentions(&self, actor: Actor) -> bool {
        !self.runs_of(actor).is_empty()
    }

    pub(crate) fn runs_of(&self, actor: Actor) -> &[Run] {
        let start = self.runs.partition_point(|run| run.span.lane.actor() < actor);
        let end = self.runs.partition_point(|run| run.span.lane.actor() <= actor);
        &self.runs[start..end]
    }

    pub(crate) fn rewrite(&self, edit: impl FnMut(Run) -> Option<Run>) -> Self {
        let runs: Vec<_> = self.runs.iter().copied().filter_map(edit).collect();
        if runs.is_empty() { Self::default() } else { Self::tidy(self.items.clone(), runs) }
    }

    /// Brings sorted, disjoint runs into the one form that their state has.
    pub(crate) fn tidy(mut items: Items, mut runs: Vec<Run>) -> Self {
        runs.dedup_by(|next, last| {
            let joins = last.state == next.state && last.span.bound() == next.span.first();
            if joins {
                last.span.end = next.span.end;
            }
            joins
        });

        let mut renumbered = Renumbering::from_elem(DEAD, items.len());
        for run in runs.iter().filter(|run| run.state != DEAD) {
            renumbered[run.state as usize] = 0;
        }
        if renumbered.contains(&DEAD) {
            for (new, state) in renumbered.iter_mut().filter(|state| **state != DEAD).enumerate() {
                *state = new as State;
            }
            items = items.only(|index| renumbered[index] != DEAD);
            for run in runs.iter_mut().filter(|run| run.state != DEAD) {
                run.state = renumbered[run.state as usize];
            }
        }
        Self { items, runs }
    }
}

/// As in the example above, with each actor cut to four digits: `[7f3a/0: 0..2 dead 2..3 "mug"]`.
impl fmt::Debug for Row {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        let mut lanes = f.debug_list();
        for runs in self.runs.chunk_by(|a, b| a.span.lane == b.span.lane) {
            lanes.entry(&fmt::from_fn(|f| {
                let lane = runs[0].span.lane;
                write!(f, "{:04x}/{}:", lane.0 >> 48, lane.number())?;
                runs.iter().try_for_each(|Run { span, state }| match self.items.get(*state) {
                    Some(item) => write!(f, " {}..{} \"{}\"", span.start, span.end, item.escape_ascii()),
                    None => write!(f, " {}..{} dead", span.start, span.end),
                })
            }));
        }
        lanes.finish()
    }
}

/// Walks two lists of runs together, visiting each stretch of dots over which neither changes state.
/// `None` is unseen. Stretches that neither has seen are skipped.
fn overlay(a: &[Run], b: &[Run], mut visit: impl FnMut(Span, Option<State>, Option<State>)) {
    let (mut a, mut b) = (a.iter().copied(), b.iter().copied());
    let (mut left, mut right) = (a.next(), b.next());
    while let (Some(x), Some(y)) = (&mut left, &mut right) {
        // Most runs are the same in both, or wholly before the other's next.
        if x.span == y.span {
            visit(x.span, Some(x.state), Some(y.state));
            (left, right) = (a.next(), b.next());
            continue;
        }
        if x.span.bound() <= y.span.first() {
            visit(x.span, Some(x.state), None);
            left = a.next();
            continue;
        }

        // The stretch begins with whichever run begins first, and ends where either next changes.
        let order = x.span.first().cmp(&y.span.first());
        let end_before = |first: Span, second: Span| match first.lane == second.lane {
            true => first.end.min(second.start),
            false => first.end,
        };
        let span = match order {
            Ordering::Less => Span { end: end_before(x.span, y.span), ..x.span },
            Ordering::Greater => Span { end: end_before(y.span, x.span), ..y.span },
            Ordering::Equal => Span { end: x.span.end.min(y.span.end), ..x.span },
        };
        visit(span, order.is_le().then_some(x.state), order.is_ge().then_some(y.state));
        if order.is_le() {
            x.span.start = span.end;
        }
        if order.is_ge() {
            y.span.start = span.end;
        }
        left = left.filter(|run| run.span.units() > 0).or_else(|| a.next());
        right = right.filter(|run| run.span.units() > 0).or_else(|| b.next());
    }
    left.into_iter().chain(a).for_each(|run| visit(run.span, Some(run.state), None));
    right.into_iter().chain(b).for_each(|run| visit(run.span, None, Some(run.state)));
}
