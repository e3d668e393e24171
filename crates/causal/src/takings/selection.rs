//! The part of a cart that a checkout asks for: what its shopper has seen, and the lines that she has chosen.

use std::collections::BTreeSet;

use crate::context::short_name;
use crate::labels::Kind;
use crate::moves::among;
use crate::{Context, Field, Line, Row, Span, Value, details_of, is_item, item_detailed_by};

/// By default, everything.
#[derive(Default, Clone)]
pub struct Selection {
    pub context: Option<Context>,
    pub items: Option<BTreeSet<Field>>,
    /// Its answer can show no other type.
    pub only_a_hash: bool,
}

impl Selection {
    pub fn is_partial(&self) -> bool {
        self.context.is_some() || self.items.is_some()
    }

    /// The writes that the cart must have, for the checkout to get all that was seen. It is like a token.
    pub fn needs(&self) -> Row {
        (self.context.as_ref()).map_or_else(Row::default, |it| it.dots().without(&it.dead()))
    }

    /// `all` has the contents of the `cart`, and none of its bookkeeping.
    pub fn among(&self, all: Row, cart: &Row, request: &[u8; 16]) -> Row {
        let (context, needs) = (self.context.as_ref(), self.needs());
        let unseen = context.map(|_| all.without(&all.ended()).without(&all.and_twins(&needs)));
        let unseen = unseen.unwrap_or_default();
        let changed = BTreeSet::from_iter(unseen.labels.iter().map(|it| it.field));
        let seen = all.before(&unseen);
        let shown = seen.without(&seen.waiting_standbys());
        let described = BTreeSet::from_iter(shown.fields_under(&details_of(&[])));
        // A write that the cart lacks may have replaced or lowered those that it has.
        let behind = context.map(|it| it.fields_among(&needs.without(&cart.and_twins(cart))));
        let behind = behind.unwrap_or_default();
        let is_as_seen = |field: &[u8]| {
            context.is_none_or(|context| {
                let details = details_of(field);
                let has_details = || described.contains(&*details) || !context.has_field(&details);
                !([field, &details].iter()).any(|it| behind.contains(&*short_name(it)))
                    && context.agrees_with(&seen, field) != Some(false)
                    && (context.agrees_with(&seen, &details)).unwrap_or_else(has_details)
            })
        };
        // The fields of another type make sense only together.
        let is_other = |it: &&[u8]| !is_item(it) && item_detailed_by(it).is_none();
        let takes_others = self.items.is_none()
            && !self.only_a_hash
            && behind.is_empty()
            && !changed.iter().any(is_other)
            && all.fields_under(&[]).filter(is_other).all(is_as_seen);
        let others = all.fields_under(&[]).filter(is_other);
        let mut kept = Vec::from_iter(others.filter(|_| !takes_others).map(Field::from_slice));
        let (mut later, mut copies, mut waiting) = (Vec::new(), Vec::new(), Vec::new());
        let unshown = among(&seen, &seen.waiting_standbys());
        for field in (all.fields_under(&[])).filter(|it| self.is_partial() && is_item(it)) {
            let details = details_of(field);
            let is_wanted =
                (self.items.as_ref()).is_none_or(|it| it.contains(field)) && is_as_seen(field);
            if is_wanted && !changed.contains(field) && !changed.contains(&details[..]) {
                continue;
            }
            let line = is_wanted.then(|| all.only_fields([field].into_iter()));
            let added = line.and_then(|it| growth(&it, field, &unseen));
            if let Some(added) = added {
                // The units that stay keep the details, so the checkout gets a copy.
                let own = shown.only_fields([&details[..]].into_iter());
                copies.extend(own.live_runs().map(|(label, dots)| {
                    let name = [&request[..], &dots.first().to_bytes()].concat();
                    let value = label.for_another_cart().value();
                    Row::live_as(&details, label.kind, value, Span::named_after(&name))
                }));
                later.push(added);
                // Details that wait go with the units which they wait for, or they would show.
                waiting.extend(unshown.dots_in(&details).spans());
            } else {
                kept.push(field.into());
            }
            kept.push(details);
        }
        let staying = all.only_fields(kept.iter().map(|it| &it[..]));
        later.push(Row::killing(staying.live_spans()).without(&Row::killing(waiting)));
        let later = Row::merge_all(&mut later);
        match later.is_empty() {
            true => all,
            false => (all.before(&later).stamped_as_in(&all)).merge(&Row::merge_all(&mut copies)),
        }
    }
}

/// The part of a line that was not seen, if the line is the sum of that and the rest, and some of each.
fn growth(line: &Row, field: &[u8], unseen: &Row) -> Option<Row> {
    let number = |part: &Row| match part.line(field).as_ref().map(Line::value) {
        Some(Value::Number(number)) => i128::from(number),
        _ => 0,
    };
    let seen = line.before(unseen);
    let rest = line.merge(&line.ending_of(&Row::killing(seen.live_spans())));
    let added = among(line, unseen);
    let is_lowered = added.labels.has_any(Kind::takes);
    let [seen, rest] = [&seen, &rest].map(number);
    (!is_lowered && seen > 0 && rest > 0 && seen + rest == number(line)).then(|| added.seen())
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Lane;

    /// The cart is a copy beyond a split, which has missed the removal of the mugs.
    #[test]
    fn a_checkout_gets_nothing_that_its_context_has_as_removed() {
        let [mug, pen] = [(b"mug", 0), (b"pen", 1)].map(|(item, start)| {
            let (lane, end) = (Lane(1), start + 1);
            Row::live(item, Span { lane, start, end })
        });
        let selection = Selection {
            context: Some(Context::of(&mug.seen().merge(&pen))),
            ..Selection::default()
        };
        let cart = mug.merge(&pen);
        let taken = selection.among(cart.clone(), &cart, &[0; 16]);
        assert_eq!(Vec::from_iter(taken.items()), [(&b"pen"[..], 1)]);
    }
}
