//! What a context says of the few lines whose dots do not tell what they showed.
//!
//! Most lines are a plain sum, and no part of their writes shows more than all of them. In the others one write masks another, or has
//! replaced it and left the cart. For each of those a context has a **caveat**: a hash of what the line showed.
//!
//! ```text
//! caveats = (field:4 shown:4)*        in order; both are hashes
//! ```

use crate::bundles::Bundle;
use crate::labels::{Kind, Label};
use crate::row::State;
use crate::view::View;
use crate::{Context, Line, Row, Value, details_of, item_detailed_by, whole_number};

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

    /// Whether a line shows in `part` what it did. `None` if it has no caveat.
    pub fn agree_with(&self, part: &Row, field: &[u8]) -> Option<bool> {
        let name = (!self.0.is_empty()).then(|| hash(field))?;
        self.0.binary_search_by_key(&name, |it| it[0]).ok()?;
        Some(self.0.binary_search(&[name, shown(part, field)]).is_ok())
    }

    /// Those that still hold after the client's own write.
    pub fn despite(&self, news: &Row) -> Self {
        let fields = news.labels.iter().filter(|_| !self.0.is_empty());
        let mut edited = Vec::from_iter(fields.map(|it| hash(line_of(it.field))));
        edited.sort_unstable();
        let left = (self.0.iter()).filter(|it| edited.binary_search(&it[0]).is_err());
        Self(left.copied().collect())
    }
}

impl Context {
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
        let lines = fields.map(|it| it.0).chain(lowered).map(line_of);
        let mut caveats = Vec::from_iter(lines.map(|it| [hash(it), shown(cart, it)]));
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

fn line_of(field: &[u8]) -> &[u8] {
    item_detailed_by(field).unwrap_or(field)
}

fn hash(bytes: &[u8]) -> Hash {
    *(blake3::hash(bytes).as_bytes().first_chunk()).expect("a hash is longer")
}

/// A line's value and details.
fn shown(row: &Row, field: &[u8]) -> Hash {
    let of = |field| match row.line(field).as_ref().map(Line::value) {
        None => Hash::default(),
        Some(Value::Number(number)) => hash(number.to_string().as_bytes()),
        Some(Value::Bytes(text)) => hash(text),
    };
    hash([field, &details_of(field)].map(of).as_flattened())
}
