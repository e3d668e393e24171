//! The part of a cart that a checkout asks for: what its shopper has seen, and the lines that she has chosen.

use std::collections::BTreeSet;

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

    /// `all` has the cart's contents, and none of its bookkeeping.
    pub fn among(&self, all: Row, request: &[u8; 16]) -> Row {
        let fields = Vec::from_iter(all.fields_under(&[]).map(Field::from_slice));
        let seen = (self.context.as_ref()).map(|_| all.and_twins(&self.needs()));
        let unseen_in = |part: &Row| match &seen {
            Some(seen) => Row::killing(part.live_spans()).without(seen),
            None => Row::default(),
        };
        // The fields of another type make sense only together.
        let is_other = |it: &[u8]| !is_item(it) && item_detailed_by(it).is_none();
        let others = all.only_fields(all.fields_under(&[]).filter(|it| is_other(it)));
        let takes_others =
            self.items.is_none() && !self.only_a_hash && unseen_in(&others).is_empty();
        let (mut kept, mut later, mut copies) = (BTreeSet::new(), Vec::new(), Vec::new());
        if !takes_others {
            kept.extend(others.fields_under(&[]).map(Field::from_slice));
        }
        for field in fields
            .iter()
            .filter(|it| self.is_partial() && is_item(it) && all.has_line(it))
        {
            let line = all.only_fields([&field[..]].into_iter());
            let unseen = unseen_in(&line);
            let is_chosen = (self.items.as_ref()).is_none_or(|it| it.contains(field));
            if is_chosen && unseen.is_empty() {
                continue;
            }
            let details = details_of(field);
            if is_chosen && has_only_grown(&line, field, &unseen) {
                // The units that stay keep the details, so the checkout gets a copy.
                copies.extend(all.assignments(&details).map(|(dots, value)| {
                    let name = [&request[..], &dots.first().to_bytes()].concat();
                    Row::assigning(&details, value, Span::named_after(&name))
                }));
                later.push(unseen);
            } else {
                later.push(Row::killing(line.live_spans()));
            }
            kept.extend([field.clone(), details]);
        }
        let staying = all.only_fields(kept.iter().map(|it| &it[..]).filter(|it| !is_item(it)));
        later.push(Row::killing(staying.live_spans()));
        let later = Row::merge_all(&mut later);
        match later.is_empty() {
            true => all,
            false => (all.before(&later).stamped_as_in(&all)).merge(&Row::merge_all(&mut copies)),
        }
    }
}

/// Whether a line is the sum of what was seen of it and of what was not, and some of each.
fn has_only_grown(line: &Row, field: &[u8], unseen: &Row) -> bool {
    let number = |part: &Row| match part.line(field).as_ref().map(Line::value) {
        Some(Value::Number(number)) => i128::from(number),
        _ => 0,
    };
    let seen = line.before(unseen);
    let rest = line.merge(&line.ending_of(&Row::killing(seen.live_spans())));
    let is_lowered = among(line, unseen)
        .labels
        .has_any(crate::labels::Kind::takes);
    let [seen, rest] = [&seen, &rest].map(number);
    !is_lowered && seen > 0 && rest > 0 && seen + rest == number(line)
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
        let taken = selection.among(mug.merge(&pen), &[0; 16]);
        assert_eq!(Vec::from_iter(taken.items()), [(&b"pen"[..], 1)]);
    }
}
