//! Putting lines back into the cart that they were removed from.
//!
//! Their new dots are worked out from the old, so any node may do it any number of times. Unlike a graft's, they lead back to the old.

use super::images;
use crate::labels::{Kind, Label};
use crate::{Actor, Dot, Dots, Row, Stamp, details_of, makes_a_key};

/// Stands for the source's key, which is never this.
pub(super) const SAME_CART: &[u8] = b"\xffsame cart";
const STRIDE: u64 = 0x9e37_79b9_7f4a_6000;

fn shifted(actor: Actor, by: u64) -> Actor {
    Actor::from_random((actor.lane(0).0 << 1).wrapping_add(by))
}

pub(super) fn successor(actor: Actor) -> Actor {
    shifted(actor, STRIDE)
}

impl Row {
    /// The delta that brings those of this row's lines again that are among `dots`, with their details.
    #[must_use]
    pub fn putting_back(&self, dots: &Self) -> Self {
        let (part, rest) = (self.before(&self.without(dots)), self.before(dots));
        let lowerings = part.live_runs().filter(|it| it.0.kind.takes());
        let lowered = part.only_fields(lowerings.map(|it| it.0.field));
        let others = part.lines().map(|it| it.field).filter(|it| makes_a_key(it));
        let mut parts = vec![part.only_fields(others).before(&lowered).under_new_dots()];
        // A lowering may have taken units of the rest.
        let graft = lowered.graft(SAME_CART);
        for (field, _) in graft.items() {
            let line = graft.only_fields([field].into_iter());
            let units = line.live_runs().filter(|it| it.0.kind == Kind::Units);
            let count = self.quantity(field).saturating_sub(rest.quantity(field));
            let units = Dots::from_iter(units.map(|it| it.1)).lowest(count);
            parts.extend(units.spans().map(|it| Self::live(field, it)));
        }
        // A checkout knows a line by the name of its oldest write. Whoever saves the delta fills in the times.
        let part = part.stamped_as_in(self);
        let oldest = part.oldest_writes();
        let lines = Self::merge_all(&mut parts).stamping(|field, _, _| {
            Some(Stamp {
                name: Some(oldest.get(field)?.2?),
                ..Stamp::default()
            })
        });
        let details = Vec::from_iter(lines.lines().map(|it| details_of(it.field)));
        lines.merge(&(self.only_fields(details.iter().map(|it| &it[..]))).under_new_dots())
    }

    /// For lines with no tickets.
    fn under_new_dots(&self) -> Self {
        let mut parts = Vec::new();
        for (label, span) in self.without_duplicates().live_runs() {
            let dots = images(SAME_CART, Label::units(label.field), span)[0];
            parts.push(match label.assignment() {
                Some(assignment) => Self::assigning(label.field, assignment, dots),
                None => Self::live_as(label.field, label.kind, &[], dots),
            });
        }
        Self::merge_all(&mut parts)
    }

    /// The dot that this one was before it was put back, however often.
    pub fn origin_of(&self, mut dot: Dot) -> Dot {
        loop {
            let lane = shifted(dot.lane.actor(), STRIDE.wrapping_neg()).lane(dot.lane.number());
            if !self.is_dead(Dot { lane, ..dot }) {
                return dot;
            }
            dot.lane = lane;
        }
    }
}
