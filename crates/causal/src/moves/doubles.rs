//! One write that two sides of a split have moved into one cart under different dots.

use super::{Move, Moves, among, union};
use crate::graft::images;
use crate::labels::{Kind, Label};
use crate::{Dots, Row, Span};

impl Moves<'_> {
    /// The guest's dots that give way to others among those `moved` to one cart, as dead.
    pub(super) fn doubles(&self, moves: &[&Move], moved: &Row) -> Row {
        // The shopper may have bought the twin that a majority moved, and the other would then be a second sale.
        let firm = moves.iter().filter(|it| it.notes.is_on_majority);
        let firm = union(firm.map(|it| &it.dots));
        let mut doubles = vec![self.guest.and_twins(&firm).without(&firm)];
        let elsewhere = self.all().filter(|it| it.cart != moves[0].cart);
        doubles.extend(elsewhere.map(|it| self.come_back_from(it, moved)));
        Row::merge_all(&mut doubles)
    }

    /// Those that went to another cart too, came back from there, and were `moved` under their new dots as well.
    fn come_back_from(&self, other: &Move, moved: &Row) -> Row {
        let (all, mut found) = (Dots::from_iter(moved.spans()), Vec::new());
        for (label, span) in among(self.guest, &among(&other.dots, moved)).live_runs() {
            let there = images(&other.guest, label, span).into_iter();
            let back = there.flat_map(|it| images(&other.cart, Label::units(label.field), it));
            if label.kind == Kind::Units {
                let lane = span.lane;
                found.extend(
                    back.flat_map(|it| all.within(it))
                        .map(|it| Span { lane, ..it }),
                );
            } else if label.kind == Kind::Assignment && all.meets(&back.collect()) {
                found.push(span);
            }
        }
        Row::killing(found)
    }
}
