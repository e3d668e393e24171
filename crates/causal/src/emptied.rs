//! What tells the emptying of a cart from the removal of some of its lines. Both end the same dots.
//!
//! Replicas need to know, since an emptying drops the cart's deadline, and so do the [moves](crate::moves) of release 0.3.0.
//! So a write that empties a cart also ends the **shadows** of the items' dots
//! that it ends. A shadow has its dot's counter, in a lane that no actor has, and is never live. Shadows merge like any dead dots.
//!
//! ```text
//! lane 7f3a    0..3 dead   3..4 "pen"        the pen came after the clear
//! its shadow   0..3 dead
//! ```
//!
//! An emptying ends the earlier shadows of each such lane too, so that any number of them cost one run for each lane. That run
//! is mostly one byte (`encoding.rs`). A shadow too many can only leave a shopper a line.

use crate::dots::Dots;
use crate::labels::Kind;
use crate::row::{DEAD, Run, State};
use crate::{Context, Lane, Plan, Row, Span};

/// No actor has this bit.
const SHADOW: u64 = 1 << 63;
/// An actor's lanes from this one on share one shadow. Only a cart with several busy lines has them.
pub(crate) const SHARED_LANE: u16 = 2;

impl Lane {
    pub(crate) fn shadow(self) -> Self {
        Self(self.0 | SHADOW)
    }

    /// The lane whose shadow this is, if it is one.
    #[inline]
    pub fn shadowed(self) -> Option<Self> {
        self.0.checked_sub(SHADOW).map(Self)
    }
}

fn shadow(span @ Span { lane, .. }: Span) -> Span {
    let lane = lane.actor().lane(lane.number().min(SHARED_LANE)).shadow();
    Span { lane, ..span }
}

impl Row {
    /// What a write must save together with the ends of this row's dots, if it empties the cart.
    #[must_use]
    pub fn emptying(&self) -> Self {
        if !self.labels.iter().any(|it| is_line(it.field)) {
            return Self::default();
        }
        let ending =
            (self.runs.iter()).filter(|run| run.state != DEAD && !run.span.lane.holds_traces());
        let from_the_start = |span| shadow(Span { start: 0, ..span });
        Self::of_dead(&ending.map(|run| from_the_start(run.span)).collect())
    }

    /// What sets have replaced in items that have nothing live any more, as dead. The line's removal had not seen it, and in a
    /// context it would pass for a line.
    pub(crate) fn traces(&self) -> Self {
        if !self.labels.has(Kind::Superseded) {
            return Self::default();
        }
        let is_an_item = |it: &State| {
            self.labels
                .get(*it)
                .is_some_and(|it| crate::is_item(it.field))
        };
        let gone = Vec::from_iter(self.labels.lone_superseded().filter(is_an_item));
        if gone.is_empty() {
            return Self::default();
        }
        self.rewrite(|run| {
            (gone.binary_search(&run.state).is_ok()).then_some(Run { state: DEAD, ..run })
        })
    }

    /// This stored row, with no trace of the lines that have gone.
    #[must_use]
    pub fn burying_traces(mut self) -> Self {
        self.merge_in(&self.traces());
        self
    }

    /// The shadows that this row knows of, as dead. A write that repeats an emptying's ends as a burial does so with its shadows.
    #[must_use]
    pub fn shadows(&self) -> Self {
        let buried = self.burials.dots();
        let all = self.spans().chain(buried.spans());
        let is_shadow = |it: &Span| it.lane.shadowed().is_some() && it.lane.number() <= SHARED_LANE;
        Self::of_dead(&all.filter(is_shadow).collect())
    }

    /// Whether an emptying has ended any of these dots, or a later one in its lane.
    pub fn was_emptied_of(&self, dots: &Self) -> bool {
        Dots::from_iter(self.shadows().spans()).meets(&dots.spans().map(shadow).collect())
    }
}

/// Strings are never merged, so they need no shadows.
pub(crate) fn is_line(field: &[u8]) -> bool {
    crate::is_item(field) || Context::may_be_hash(field)
}

impl Plan {
    /// Whether the cart is without a line at some point of the write, as far as its writer knows.
    pub(crate) fn empties(&self, context: &Context) -> bool {
        let removed = self.removals_before_its_lines().map(|field| &field[..]);
        // Its delta would pass for a set's, although a removal out of its sight may have left no other line.
        let refills = || (self.removals_before_its_lines()).any(|it| self.assigned(it).is_some());
        !self.is_for_an_object
            && (self.clears()
                || self.follows_an_expiry
                || context.has_no_line_but(removed)
                || refills())
    }
}
