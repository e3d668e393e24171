//! A line leaves the guest's cart only if the receiving cart has it. In doubt it stays.
//!
//! A merge that stops halfway leaves a line in both carts, and the shopper may remove either copy. No later merge may then take the other.

use super::{Attempt, Entry, Step, claims_in};
use crate::graft::{derived_actor, images_among};
use crate::labels::{Kind, Label};
use crate::moves::{among, meet};
use crate::{Carts, Row, Span, details_of, is_item};

/// What a read has shown of the receiving cart.
#[derive(Debug, Clone, Default)]
pub struct Receiver {
    pub shown: Row,
    /// The dots that it shows as superseded because they have expired.
    pub expired: Row,
    /// Some owner may have a write that the read lacks.
    pub is_degraded: bool,
}

/// What a line of the guest's has gained since an earlier claim.
struct Later {
    /// The dots that its units would have in the receiving cart, as dead.
    images: Row,
    has_a_standby: bool,
}

impl Receiver {
    /// As it would be with the aliases that a graft brings, which end the twins of what it has removed.
    fn knowing_twins_in(&self, graft: &Row) -> Self {
        Self {
            shown: self.shown.merge(&graft.before(graft)),
            ..self.clone()
        }
    }

    /// Whether it has had some of the dots that are `sent` for one of the guest's lines, and would show none of those.
    ///
    /// Those that it has moved on count as delivered. But they may have come back, and a lowering may have taken them in their new
    /// dots. So they do not if the line has lost units that are `withheld`, and that came `later` than the first move. Nor
    /// do they if a standby, which is in no graft, waits in a line that no earlier attempt has claimed.
    fn has_removed(
        &self,
        key: &[u8],
        item: &[u8],
        sent: &Row,
        withheld: &Row,
        later: &Later,
    ) -> bool {
        let dots = Row::killing(sent.live_spans());
        let had = among(&self.shown, &dots);
        // A merge out of it leaves the dots of its graft dead there.
        let onward = Row::killing(sent.graft(key).live_spans());
        let is_closed = meet(&onward, &self.shown);
        if !had.has_contents() {
            if !is_closed && (!had.dead().is_empty() || meet(&dots, &self.expired)) {
                return true;
            }
            if is_closed || meet(&had, &self.shown.hidden_by_moves().unwrap_or_default()) {
                let lost = among(withheld, &later.images).without(&self.shown);
                return later.has_a_standby || !lost.is_empty();
            }
        }
        let line = self.shown.only_fields([item].into_iter());
        let was_lowered = line.labels.has_any(Kind::takes) || !had.has_contents();
        was_lowered && line.merge(&withheld.seen()).quantity(item) == 0 && sent.quantity(item) > 0
    }
}

impl Attempt {
    /// The claims of other attempts for its cart.
    pub(super) fn earlier<'a>(&self, ours: &[&'a Entry]) -> impl Iterator<Item = &'a Entry> {
        let own = self.held.as_ref().map(|it| it.dot);
        ours.iter().copied().filter(move |it| Some(it.dot) != own)
    }

    /// What a `line` has gained since any earlier claim on it. None if there is no such claim.
    fn later_in(&self, line: &Row, ours: &[&Entry]) -> Option<Row> {
        let claims = self.earlier(ours).map(|it| &it.claim.dots);
        let live = Row::killing(line.live_spans());
        (claims
            .filter(|it| meet(&live, it))
            .map(|it| live.without(it)))
        .reduce(|a, b| a.merge(&b))
    }

    /// The standbys that have come to wait behind a half-moved line, with those of their details. They are in no graft, and may be
    /// all that is left of that line, if it has gone round. So they stay, and show once it has left.
    fn latecomers_waiting(&self, lines: &Row, ours: &[&Entry]) -> Row {
        let waiting = among(lines, &lines.waiting_standbys());
        let mut staying = Vec::from_iter(
            waiting
                .labels
                .iter()
                .filter(|it| is_item(it.field))
                .filter_map(|label| {
                    let whole = with_details(lines, &[label.field]);
                    let later = among(&waiting, &self.later_in(&whole, ours)?);
                    (!later.labels.states_of(label.field).is_empty()).then(|| later.seen())
                }),
        );
        Row::merge_all(&mut staying)
    }

    /// What plain fields have gained since an earlier attempt at this request copied them, as dead. A second copy would yield to the first.
    pub(super) fn too_late_to_copy(&self, cart: &Receiver, lines: &Row, ours: &[&Entry]) -> Row {
        let is_own = |it: &&Entry| self.sends_every_line && it.claim.request == self.request();
        let mut late = Vec::new();
        for earlier in self.earlier(ours).filter(is_own) {
            let there = among(&cart.shown, &earlier.claim.brought);
            let is_copied = |it: &&[u8]| {
                self.terms.plain.contains(*it)
                    && cart.shown.has_line(it)
                    && !there.labels.states_of(it).is_empty()
            };
            let copied = with_details(lines, &Vec::from_iter(items(lines).filter(is_copied)));
            late.extend(
                copied
                    .without(&lines.and_twins(&earlier.claim.dots))
                    .live_spans(),
            );
        }
        // Another request may have brought them already.
        let others = self.earlier(ours).filter(|it| !is_own(it));
        others.fold(Row::killing(late), |late, it| late.without(&it.claim.dots))
    }

    /// The items whose graft would bring nothing, since the cart has removed those very dots, or lowered them away.
    fn spurned<'a>(&self, cart: &Receiver, lines: &'a Row, ours: &[&Entry]) -> Vec<&'a [u8]> {
        let whole = lines.graft(&self.guest);
        let carts = Carts {
            source: &self.guest,
            guest: lines,
            shopper: &cart.shown,
        };
        let sent = match self.sends_every_line {
            true => self.terms.lines_and_tickets(&whole, carts).0,
            false => self.terms.fit(&whole, lines, &cart.shown),
        };
        let cart = &cart.knowing_twins_in(&sent);
        let known = among(&sent, &cart.shown);
        if !known.has_contents() {
            return Vec::new();
        }
        let withheld = (lines.before(&lines.bookkeeping()).graft(&self.guest)).without(&whole);
        let is_spurned = |item: &&[u8]| {
            let [sent, withheld] = [&sent, &withheld].map(|it| it.only_fields([*item].into_iter()));
            let line = lines.only_fields([*item].into_iter());
            // The retry that has left a line here has ended its claim. So without one, any of the line may have come later.
            let later = self.later_in(&line, ours);
            let later = Later {
                has_a_standby: later.is_none() && !line.waiting_standbys().is_empty(),
                images: Row::killing(images_among(
                    &self.guest,
                    later.as_ref().unwrap_or(&line),
                    &withheld,
                )),
            };
            cart.has_removed(&self.shopper, item, &sent, &withheld, &later)
        };
        let passed_on = self.passed_on(cart, lines, ours).lines;
        (items(lines).filter(|it| known.has_line(it) && !passed_on.has_line(it)))
            .filter(is_spurned)
            .collect()
    }

    /// The dots that stay with the guest: those of spurned lines, and of those for which the terms count on a line of the
    /// receiving cart that may have gone, or be on its way out.
    pub(super) fn staying(&self, cart: &Receiver, lines: &Row, ours: &[&Entry]) -> Row {
        let mut staying = self.spurned(cart, lines, ours);
        staying.extend(self.doubtful(cart, lines));
        Row::killing(with_details(lines, &staying).live_spans())
            .merge(&self.latecomers_waiting(lines, ours))
    }

    /// The part of a `graft` that is for lines that have been passed on, or spurned. The latter stay whole, so any new unit of theirs would be in both carts.
    pub(super) fn unwanted(
        &self,
        cart: &Receiver,
        lines: &Row,
        ours: &[&Entry],
        graft: &Row,
    ) -> Row {
        let passed_on = self.passed_on(cart, lines, ours).lines;
        let mut unwanted = self.spurned(cart, lines, ours);
        unwanted.extend(items(lines).filter(|it| passed_on.has_line(it)));
        Row::killing(with_details(graft, &unwanted).live_spans())
    }

    pub(super) fn doubtful<'a>(&self, cart: &Receiver, lines: &'a Row) -> Vec<&'a [u8]> {
        if self.sends_every_line || !self.terms.depend_on_the_shopper() {
            return Vec::new();
        }
        let mut doubtful = cart.shown.before(&lines.graft(&self.guest));
        if !cart.is_degraded {
            let claimed = claims_in(&cart.shown).map(|it| it.claim.dots);
            doubtful = among(&doubtful, &Row::merge_all(&mut Vec::from_iter(claimed)));
        }
        Vec::from_iter(self.fitted(lines).filter(|it| doubtful.has_line(it)))
    }

    /// The items for which the terms count on the receiving cart's line.
    fn fitted<'a>(&self, lines: &'a Row) -> impl Iterator<Item = &'a [u8]> {
        items(lines).filter(|it| self.terms.takes_larger || self.terms.plain.contains(*it))
    }

    /// Gives spurned lines new dots in the guest's cart, so that they can move again. A retry does not, since the shopper may have bought them.
    pub(super) fn renewing(
        &mut self,
        cart: &Receiver,
        lines: &Row,
        ours: &[&Entry],
    ) -> Option<Step> {
        let mut spurned = self.spurned(cart, lines, ours);
        for earlier in (self.earlier(ours)).filter(|it| it.claim.request == self.request()) {
            let retried = among(lines, &earlier.claim.dots);
            spurned.retain(|item| !retried.has_line(item));
        }
        if spurned.is_empty() || self.is_degraded {
            return None;
        }
        let old = with_details(lines, &spurned);
        let dots = Row::killing(old.live_spans());
        // Another merge may have finished between the two reads. Only a later read of the guest's cart tells.
        if std::mem::replace(&mut self.spurned, dots.clone()) != dots {
            return Some(Step::Claim(Row::default()));
        }
        // A graft would turn a plain field's number into units.
        let is_plain = |label: &Label| self.terms.plain.contains(label.field);
        let (mut plain, mut parts) = (Vec::new(), vec![dots]);
        let old = old.before(&old.waiting_standbys());
        for (label, span) in old.live_runs().filter(|it| is_plain(&it.0)) {
            if let Some(assignment) = label.assignment() {
                let lane = derived_actor(AGAIN, &self.guest, span.lane.0, None).lane(0);
                parts.push(Row::assigning(
                    label.field,
                    assignment,
                    Span { lane, ..span },
                ));
                plain.push(span);
            }
        }
        parts.push(old.before(&Row::killing(plain)).graft(AGAIN.as_bytes()));
        Some(Step::Claim(Row::merge_all(&mut parts)))
    }
}

/// The source of a line's new dots.
const AGAIN: &str = "cartwheel again";

fn items(lines: &Row) -> impl Iterator<Item = &[u8]> {
    lines.lines().map(|it| it.field).filter(|it| is_item(it))
}

fn with_details(lines: &Row, items: &[&[u8]]) -> Row {
    let details = Vec::from_iter(items.iter().map(|it| details_of(it)));
    lines.only_fields(
        items
            .iter()
            .copied()
            .chain(details.iter().map(|it| &it[..])),
    )
}
