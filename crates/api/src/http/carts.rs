//! `/v1/carts/KEY`.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::Response;
use cartwheel_causal::Change;
use cartwheel_protocol::{Edit, Found, Write};
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Number;
use smallvec::SmallVec;
use utoipa::ToSchema;

use super::extract::{self, CartKey, IDEMPOTENCY_KEY, Query};
use super::parameters::{KeyPath, ReadQuery, WriteHeaders, WriteQuery};
use super::{Problem, Receipt, large_json, save};
use crate::check::{self, Checker, Wrong};
use crate::listener::Shared;
use crate::store::Store;

pub const PREFIX: &str = "/v1/carts/";

#[derive(Serialize, ToSchema)]
pub struct Cart<'a> {
    /// Each item with its quantity.
    #[schema(value_type = BTreeMap<String, u64>, example = json!({"mug": 2}))]
    #[serde(serialize_with = "serialize_items")]
    items: &'a Found,
    /// What this read saw. Send it with a write that sets, removes or clears.
    context: String,
    /// Fewer than R caught-up owners answered, so recent writes may be missing.
    degraded: bool,
}

impl<'a> Cart<'a> {
    pub fn new(store: &Store, key: &Key, found: &'a Found) -> Self {
        Self { items: found, context: store.context(key, found), degraded: found.degraded }
    }
}

/// As [`items`], but with no copies when every name is text.
fn serialize_items<S: Serializer>(found: &Found, serializer: S) -> Result<S::Ok, S::Error> {
    let as_text = |(item, quantity)| str::from_utf8(item).map(|item| (item, quantity));
    match found.decoded.lines().map(as_text).collect::<Result<SmallVec<[_; 16]>, _>>() {
        Ok(lines) => serializer.collect_map(lines),
        Err(_) => items(found).serialize(serializer),
    }
}

pub fn items(found: &Found) -> BTreeMap<String, u64> {
    found
        .decoded
        .lines()
        .map(|(item, quantity)| (String::from_utf8_lossy(item).into_owned(), quantity))
        .collect()
}

/// Read a cart
#[utoipa::path(
    get, path = "/v1/carts/{key}", tag = "carts", params(KeyPath, ReadQuery),
    responses((status = 200, body = Cart, description = "The cart. An unknown one is empty"), Problem),
)]
pub async fn read_cart(
    State(shared): State<Arc<Shared>>,
    CartKey(key): CartKey,
    query: Query,
) -> Result<Response, Problem> {
    let store = &shared.store;
    let found = store.read(query.read(&store.checker, key.clone())?).await?;
    Ok(large_json(shared.memory_permit(), &Cart::new(store, &key, &found)))
}

/// Change a cart
///
/// The changes are worked out in order, and apply together.
#[utoipa::path(
    post, path = "/v1/carts/{key}", tag = "carts", params(KeyPath, WriteQuery, WriteHeaders),
    request_body = CartWrite,
    responses((status = 200, body = Receipt, description = "Saved"), Problem),
)]
pub async fn write_cart(
    State(shared): State<Arc<Shared>>,
    CartKey(key): CartKey,
    query: Query,
    request: Request,
) -> Result<Json<Receipt>, Problem> {
    let (head, body) = request.into_parts();
    let idempotency_key = extract::header(&head.headers, IDEMPOTENCY_KEY)?;
    let body = extract::body(body).await;
    save(&shared, decode_write(&shared.store.checker, key, &body, query.w, idempotency_key)?).await
}

pub fn decode_write(
    checker: &Checker,
    key: Key,
    body: &[u8],
    w: Option<usize>,
    idempotency_key: Option<&[u8]>,
) -> Result<Write, Wrong> {
    let CartWrite { context, changes } = serde_json::from_slice(body).map_err(|error| {
        let example = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
        Wrong::Syntax(format!("{:.300}; a body looks like {example}", error.to_string()))
    })?;
    check::change_count(changes.len())?;
    let changes = changes.into_iter().map(Fields::check).collect::<Result<_, _>>()?;
    checker.write(key, Edit::Cart(changes), context.as_deref().map(str::as_bytes), w, idempotency_key)
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct CartWrite {
    /// From a read of this cart, or from the last write that had one. Every change but `add` needs it.
    context: Option<String>,
    #[schema(value_type = Vec<Shape>, min_items = 1, max_items = 1000)]
    changes: Vec<Fields>,
}

/// A change as it is read. Reading straight into [`Shape`] would first buffer whatever a client put there.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a change")]
struct Fields {
    op: String,
    item: Option<String>,
    quantity: Option<Number>,
}

impl Fields {
    fn check(self) -> Result<Change, Wrong> {
        let whole = |number: Number| {
            number.as_f64().filter(|number| number.fract() == 0.0).map(|number| number as i64)
        };
        // A client with one type for all changes sends every field. But a clear that names an item may
        // have meant only that one.
        match (self.op.as_str(), self.item.as_deref(), self.quantity) {
            ("add", Some(item), Some(quantity)) => check::add(item.as_bytes(), whole(quantity)),
            ("set", Some(item), Some(quantity)) => check::set(item.as_bytes(), whole(quantity)),
            ("remove", Some(item), _) => Ok(Change::Remove { item: check::item(item.as_bytes())? }),
            ("clear", None | Some(""), _) => Ok(Change::Clear),
            _ => Err(Wrong::Syntax(
                "a change's op must be add or set (with an item and a quantity), remove (with an item) \
                 or clear (with no item)"
                    .into(),
            )),
        }
    }
}

/// An item is any text of at most 1,024 bytes.
#[derive(Serialize, ToSchema)]
#[schema(as = Change)]
#[serde(tag = "op", rename_all = "lowercase")]
#[expect(dead_code, reason = "it describes what `Fields` reads")]
enum Shape {
    /// Concurrent adds sum.
    Add {
        #[schema(max_length = 1024, example = "mug")]
        item: String,
        #[schema(minimum = 1, maximum = 1_000_000)]
        quantity: u32,
    },
    /// Turns the quantity that the context saw into this one.
    Set {
        #[schema(max_length = 1024)]
        item: String,
        #[schema(minimum = 0, maximum = 1_000_000)]
        quantity: u32,
    },
    /// Takes out all the units of this item that the context saw. To take out some, use `set`.
    Remove {
        #[schema(max_length = 1024)]
        item: String,
    },
    /// Takes out every unit that the context saw.
    Clear,
}
