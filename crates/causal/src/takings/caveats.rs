//! What a context says of the few lines whose dots do not tell what they showed.
//!
//! Most lines are a plain sum, and no part of their writes shows more than all of them. In the others one write masks another, or has
//! replaced it and left the cart. For each of those a context has a **caveat**: what the line, or its details, showed.
//!
//! ```text
//! caveats = (field:4 shown:4)*        in order; a name or a text is hashed
//! ```

use crate::bundles::Bundle;
use crate::labels::{Kind, Label};
use crate::row::State;
use crate::view::View;
use crate::{Context, Line, Row, Value, whole_number};

type Hash = [u8; 4];

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub(crate) struct Caveats(Vec<[Hash; 2]>);

impl Caveats {
    pub fn as_bytes(&self) -> &[u8] {
        self.0.as_flattened().as_flattened()
    }

    pub fn from_bytes(bytes: &[u8]) -> Self {
        Self(bytes.as_chunks().0.as_chunks().0.to_vec())
    }
}

impl Context {
    /// Whether a field shows in `part` what it did. `None` if it has no caveat, or its client has since removed it.
    pub(crate) fn agrees_with(&self, part: &Row, field: &[u8]) -> Option<bool> {
        let all = &self.caveats.0;
        let name = (!all.is_empty() && self.has_field(field)).then(|| name(field))?;
        let own = all[all.partition_point(|it| it[0] < name)..].iter();
        let line = part.line(field);
        let shown = u32::from_be_bytes(shown(line.as_ref().map(Line::value)));
        // Her own adds have raised the caveat, though a line with a text shows none of them.
        let hidden_units = line.filter(|it| it.sum().is_none()).map_or(0, |_| {
            let line = part.only_fields([field].into_iter());
            let units = line.live_runs().filter(|it| it.0.kind == Kind::Units);
            units.map(|it| it.1.units()).sum()
        });
        own.take_while(|it| it[0] == name)
            .map(|it| u64::from(u32::from_be_bytes(it[1]).wrapping_sub(shown)) <= hidden_units)
            .reduce(|a, b| a || b)
    }

    /// Its caveats after its client's own write. A field that she has replaced or begun again needs none, and one that she has added to
    /// shows more. A removal does not name its fields, so their caveats stay until a write does.
    pub(crate) fn caveats_after(&self, news: &Row) -> Caveats {
        let mut all = self.caveats.0.clone();
        for label in news.labels.iter().filter(|_| !self.caveats.0.is_empty()) {
            let name = name(label.field);
            let begins_again = || self.dots_in([label.field]).without(&news.dead()).is_empty();
            if label.kind == Kind::Superseded || begins_again() {
                all.retain(|it| it[0] != name);
            } else if label.kind == Kind::Units && news.assignments(label.field).next().is_none() {
                let added = news.quantity(label.field) as u32;
                for [_, shown] in all.iter_mut().filter(|it| it[0] == name) {
                    *shown = u32::from_be_bytes(*shown).wrapping_add(added).to_be_bytes();
                }
            }
        }
        all.sort_unstable();
        Caveats(all)
    }

    /// This context of `cart`, with its caveats. Only a checkout needs them, and only level 13 can read them.
    #[must_use]
    pub fn with_caveats(mut self, cart: &Row) -> Self {
        let labels = &cart.labels;
        if !labels.has_any(|it| it != Kind::Units) {
            return self;
        }
        let fields = labels.fields(0..labels.len()).filter(|(field, places)| {
            let own = places.clone().filter_map(|it| labels.get(it as State));
            let is_units = places.len() == 1 && labels.kind(places.start as _) == Some(Kind::Units);
            !is_units && Bundle::may_include(field) && !is_plain(own)
        });
        // A context may leave out a lowering (`ticket_ends.rs`).
        let omitted = labels.has_any(Kind::takes).then(|| self.lacking(cart));
        let omitted = omitted.iter().flat_map(|it| it.labels.iter());
        let lowered = omitted.filter(|it| it.kind.takes()).map(|it| it.field);
        let fields = fields.map(|it| it.0).chain(lowered);
        let mut fields = Vec::from_iter(fields);
        if fields.is_empty() {
            return self;
        }
        fields.sort_unstable();
        // One pass over the cart, since a busy one has many.
        let mut values = cart.values().peekable();
        let mut caveat = |field| {
            while values.next_if(|it| it.0 < field).is_some() {}
            let value = values.peek().filter(|it| it.0 == field);
            [name(field), shown(value.map(|it| it.1))]
        };
        let mut caveats = Vec::from_iter(fields.into_iter().map(&mut caveat));
        caveats.sort_unstable();
        caveats.dedup();
        self.caveats = Caveats(caveats);
        self
    }
}

/// Whether a field with these labels can only show less on a copy that has had all their writes, and has ended some.
fn is_plain<'a>(mut labels: impl Iterator<Item = Label<'a>> + Clone) -> bool {
    let first = (labels.clone()).find_map(|it| Some(it.assignment()?.value));
    labels.all(|label| match label.kind {
        Kind::Units => first.is_none_or(|it| whole_number(it).is_some_and(|it| it >= 0)),
        Kind::Assignment => !label.is_standby() && label.assignment().map(|it| it.value) == first,
        Kind::Tickets => !View::is_of_a_merge(label),
        // A copy may lack the `set` that replaced these, if that has left the cart.
        Kind::Superseded => first.is_some(),
        Kind::Owed | Kind::BareTickets | Kind::Account => false,
    })
}

/// FNV-1a. Two lines of a cart whose names collide only share their caveats, and no table is keyed by it.
fn name(field: &[u8]) -> Hash {
    let step = |hash: u32, byte: &u8| (hash ^ u32::from(*byte)).wrapping_mul(0x0100_0193);
    field.iter().fold(0x811c_9dc5, step).to_be_bytes()
}

fn shown(value: Option<Value>) -> Hash {
    match value {
        None => i32::MIN.to_be_bytes(),
        Some(Value::Number(number)) => (number as u32).to_be_bytes(),
        Some(Value::Bytes(text)) => {
            *(blake3::hash(text).as_bytes().first_chunk()).expect("a hash is longer")
        }
    }
}
