//! What a stopped merge has delivered, and the receiving cart has passed on, is not sent again under other dots.
//!
//! Units are sent dot by dot, so those that a cart has passed on stay dead there. A plain number is copied as one value, under a dot
//! that depends on all of it. If its first copy has come back as units, a second copy of the line would count them twice.

use super::{Attempt, Entry, Receiver};
use crate::labels::Kind;
use crate::moves::{among, meet};
use crate::terms::copy_of;
use crate::{Line, Row, Value, is_item};

/// What becomes of the guest's dots that an earlier claim has delivered.
#[derive(Default)]
pub(super) struct PassedOn {
    /// The delta that ends them in the lines that have gained since, as that claim's last write would have.
    pub ending: Row,
    /// The lines that have gained nothing, and would now be sent in another form. They leave the guest unsent.
    pub lines: Row,
}

impl Attempt {
    pub(super) fn passed_on(&self, cart: &Receiver, lines: &Row, ours: &[&Entry]) -> PassedOn {
        let mut found = PassedOn::default();
        for earlier in self.earlier(ours).filter(|_| self.sends_every_line) {
            let later = lines.before(&lines.and_twins(&earlier.claim.dots));
            let claimed = lines.before(&later);
            let leaving = Row::killing(among(&cart.shown, &cart.shown.moving()).live_spans());
            let has_left = |sent: &Row| {
                // A merge out of that cart leaves the dots of its graft dead there.
                let onward = Row::killing(sent.graft(&self.shopper).live_spans());
                meet(&onward, &cart.shown) || meet(&onward, lines) || meet(sent, &leaving)
            };
            let is_a_number = |it: &Line| matches!(it.value(), Value::Number(_));
            for line in (claimed.lines()).filter(|it| is_item(it.field) && is_a_number(it)) {
                let field = line.field;
                let [part, rest, there] =
                    [&claimed, &later, &cart.shown].map(|it| it.only_fields([field].into_iter()));
                let units = part.graft(&self.guest);
                let copy = copy_of(line, &units);
                if rest.has_contents() {
                    if (has_left(&copy) || has_left(&units)) && !is_lowered(&rest, field) {
                        let ending = lines.ending_of(&part).merge(&units.seen());
                        found.ending = found.ending.merge(&ending);
                    }
                    continue;
                }
                let is_delivered = match self.terms.plain.contains(field) {
                    true => has_left(&units),
                    false => has_left(&copy) || is_untouched(&copy, &there),
                };
                if is_delivered {
                    found.lines = found.lines.merge(&part);
                }
            }
        }
        found
    }
}

/// Whoever has lowered what came later has seen both copies, and may have meant to take one of them off.
fn is_lowered(later: &Row, field: &[u8]) -> bool {
    let whole = later.before(&later.bookkeeping());
    later.line(field).as_ref().map(Line::value) != whole.line(field).as_ref().map(Line::value)
}

fn is_untouched(copy: &Row, line: &Row) -> bool {
    among(line, copy).has_contents() && !line.labels.has_any(Kind::takes)
}
