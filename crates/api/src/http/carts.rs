//! `/v1/carts/KEY`.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::HeaderValue;
use axum::http::header::CONTENT_TYPE;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use bytes::Bytes;
use cartwheel_causal::{Change, KeyType, Line, MEMBERS, Plan, Row, Timestamp, Value};
use cartwheel_commands::{Contents, Now, float, numbered_position, stored_score};
use cartwheel_expiry::Epitaph;
use cartwheel_protocol::{Deadline, Edit, Found, Write};
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize, Serializer};
use serde_json::Number;
use serde_json::value::RawValue;
use smallvec::SmallVec;
use utoipa::ToSchema;

use super::collections::{self, BinaryField, ScoredMember};
use super::deadline::write_and_renew;
use super::extract::{self, CartKey, IDEMPOTENCY_KEY, Query};
use super::parameters::{KeyPath, ReadQuery, WriteHeaders, WriteQuery};
use super::{Problem, Receipt, Reservation, details, is_zero, save};
use crate::check::{self, Checker, Wrong};
use crate::fields;
use crate::lifetime::now_of;
use crate::listener::Shared;
use crate::rendered::Form;
use crate::store::Store;

pub const PREFIX: &str = "/v1/carts/";
const MAX_DETAILS_BYTES: usize = 16 << 10;

/// A cart, as a read shows it.
#[derive(Serialize, ToSchema)]
pub struct Cart<'a> {
    /// Each field that holds a whole number above 0, with that number.
    #[schema(value_type = BTreeMap<String, u64>, example = json!({"mug": 2}))]
    #[serde(serialize_with = "serialize_items")]
    items: SmallVec<[(Cow<'a, str>, u64); 8]>,
    /// The other fields. Absent if there are none.
    #[schema(value_type = BTreeMap<String, FieldValue>, required = false)]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    values: BTreeMap<Cow<'a, str>, FieldValue>,
    /// The fields that hold more than they show. Absent if there are none.
    #[schema(value_type = BTreeMap<String, Concurrent>, required = false)]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    concurrent: BTreeMap<Cow<'a, str>, Concurrent>,
    /// The latest details of each line that has any. Absent if there are none.
    #[schema(value_type = BTreeMap<String, Object>, required = false, example = json!({"mug": {"cents": 899}}))]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    details: BTreeMap<Cow<'a, str>, Cow<'a, RawValue>>,
    /// For each line that was given different details concurrently: all of them, the earliest first.
    #[schema(value_type = BTreeMap<String, Vec<Object>>, required = false)]
    #[serde(skip_serializing_if = "BTreeMap::is_empty")]
    concurrent_details: BTreeMap<Cow<'a, str>, Vec<Cow<'a, RawValue>>>,
    /// If Redis's `SET` has written this key: each concurrent version, the earliest first. `clear` removes them.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    strings: Vec<FieldValue>,
    /// The members of the key's Redis set. Absent if there are none.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    set: Vec<FieldValue>,
    /// The same for its sorted set, from the lowest score.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    sorted_set: Vec<ScoredMember>,
    /// The same for its list, from the left.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    list: Vec<FieldValue>,
    /// The fields whose names are not UTF-8, whatever they hold. Absent if there are none.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "Vec::is_empty")]
    binary_fields: Vec<BinaryField>,
    /// When the cart expires, in milliseconds since 1970. Absent if it does not.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<i64>,
    /// What this read saw. Send it with a write that sets, removes or clears.
    #[schema(required = true)]
    #[serde(skip_serializing_if = "String::is_empty")]
    context: String,
    /// Fewer than R caught-up owners answered, so recent writes may be missing.
    degraded: bool,
    /// How many members are known to be out of reach, or to have no disk. Absent if none is. With W or more, a degraded write
    /// may be missing although the read is not degraded.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "is_zero")]
    unheard: usize,
}

/// A field's bytes: as text if they are UTF-8, and otherwise in base64.
#[derive(Serialize, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
pub enum FieldValue {
    Text(String),
    Base64(String),
}

/// Writes to one field of which none saw the others. The next `set` or `remove` with this context replaces all.
#[derive(Serialize, ToSchema)]
struct Concurrent {
    /// What each `set` assigned, the earliest first.
    values: Vec<FieldValue>,
    /// The units of the adds that none of them saw.
    added: u64,
}

impl<'a> Cart<'a> {
    pub fn new(store: &Store, key: &Key, found: &'a Found) -> Self {
        Self {
            context: store.context(key, found),
            ..Self::without_context(found)
        }
    }

    /// Appends it as JSON. A busy cart is rendered once for each change.
    pub(super) fn write(store: &Store, key: &Key, found: &'a Found, output: &mut Vec<u8>) {
        let form = Form::Json {
            signer: store.checker.keys.generation(),
            next_end: found.moment.next_end,
            expires_at: Deadline::of(&found.decoded)
                .and_then(|it| now_of(found).expiry_of(Some(it))),
            unheard: found.unheard,
        };
        store
            .rendered
            .write((key, found, form), output, |output: &mut Vec<u8>| {
                serde_json::to_writer(output, &Self::new(store, key, found))
                    .expect("it is plain data")
            });
    }

    /// For the last lines of a cart that has expired. Its deadline may no longer show, beside one that came too late.
    pub fn expired(store: &Store, key: &Key, found: &'a Found) -> Self {
        let cart = Self::new(store, key, found);
        let end = Epitaph::saved_in(&found.decoded).and_then(Epitaph::expiry);
        Self {
            expires_at: (now_of(found).expiry_of(end.map(Deadline::At))).or(cart.expires_at),
            ..cart
        }
    }

    pub fn without_context(found: &'a Found) -> Self {
        Self {
            unheard: found.unheard,
            ..Self::showing(&found.decoded, now_of(found), found.degraded)
        }
    }

    /// For a row that no node has read. Its expired lines must be hidden already.
    pub fn of_row(row: &'a Row, now: Timestamp) -> Self {
        Self::showing(
            row,
            Now {
                clocks: None,
                own: now,
            },
            false,
        )
    }

    fn showing(row: &'a Row, now: Now, degraded: bool) -> Self {
        let mut cart = Self {
            items: SmallVec::new(),
            values: BTreeMap::new(),
            concurrent: BTreeMap::new(),
            details: BTreeMap::new(),
            concurrent_details: BTreeMap::new(),
            strings: strings(row),
            set: Vec::new(),
            sorted_set: Vec::new(),
            list: Vec::new(),
            binary_fields: Vec::new(),
            expires_at: now.expiry_of(Deadline::of(row)),
            context: String::new(),
            degraded,
            unheard: 0,
        };
        if row.last_field().is_some() {
            cart.set = collections::set(row);
            cart.sorted_set = collections::sorted_set(row);
            cart.list = collections::list(row);
        }
        for line in row.lines() {
            if !fields::is_item(line.field) {
                cart.show_details(&line);
                continue;
            }
            let Ok(name) = str::from_utf8(line.field).map(Cow::Borrowed) else {
                cart.binary_fields.push(BinaryField {
                    item_base64: BASE64.encode(fields::name_of(line.field)),
                    value: line.value().into(),
                });
                continue;
            };
            if line.has_hidden_writes() {
                cart.concurrent.insert(name.clone(), Concurrent::of(&line));
            }
            match line.value() {
                Value::Number(quantity @ 1..) => cart.items.push((name, quantity.unsigned_abs())),
                value => _ = cart.values.insert(name, value.into()),
            }
        }
        cart
    }

    /// Reserved fields sort after all items, so the lines are already there, in order.
    fn show_details(&mut self, line: &Line<'a>) {
        let versions = fields::versions(line).into_iter();
        if let Some(item) = fields::item_detailed_by(line.field).map(String::from_utf8_lossy)
            && (self
                .items
                .binary_search_by(|(name, _)| name.cmp(&item))
                .is_ok()
                || self.values.contains_key(&item))
        {
            let all: Vec<_> = versions.filter_map(details::shown).collect();
            self.details
                .extend(all.last().map(|latest| (item.clone(), latest.clone())));
            if all.len() > 1 {
                self.concurrent_details.insert(item, all);
            }
        }
    }
}

/// The last is what `GET` shows, with whatever has been added to it.
fn strings(row: &Row) -> Vec<FieldValue> {
    let Some(shown) = row.holds(KeyType::String).then(|| row.string()).flatten() else {
        return Vec::new();
    };
    let mut earlier = row
        .line(fields::STRING)
        .map_or_else(Vec::new, |it| fields::versions(&it));
    earlier.pop();
    let earlier = earlier
        .into_iter()
        .filter_map(|it| fields::string_in(Value::Bytes(it)));
    earlier.chain([&*shown]).map(FieldValue::of).collect()
}

impl From<Value<'_>> for FieldValue {
    fn from(value: Value) -> Self {
        match value {
            Value::Number(number) => Self::Text(number.to_string()),
            Value::Bytes(bytes) => Self::of(bytes),
        }
    }
}

impl FieldValue {
    pub(super) fn of(bytes: &[u8]) -> Self {
        str::from_utf8(bytes).map_or_else(
            |_| Self::Base64(BASE64.encode(bytes)),
            |text| Self::Text(text.into()),
        )
    }

    fn check(self) -> Result<Vec<u8>, Wrong> {
        let bytes = match self {
            Self::Text(text) => text.into_bytes(),
            Self::Base64(base64) => BASE64
                .decode(base64)
                .or(Err(Wrong::Syntax("a value is not in base64".into())))?,
        };
        check::value(&bytes)?;
        Ok(bytes)
    }
}

impl Concurrent {
    fn of(line: &Line) -> Self {
        Self {
            values: line.values().map(|value| FieldValue::of(&value)).collect(),
            added: line.added,
        }
    }
}

fn serialize_items<S: Serializer>(
    items: &[(Cow<str>, u64)],
    serializer: S,
) -> Result<S::Ok, S::Error> {
    serializer.collect_map(items.iter().map(|(item, quantity)| (item, quantity)))
}

/// As in a read, names that are not UTF-8 are left to `binary_fields`.
pub fn items(found: &Found) -> BTreeMap<String, u64> {
    found
        .decoded
        .items()
        .filter_map(|(item, quantity)| Some((str::from_utf8(item).ok()?.into(), quantity)))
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
    reservation: Reservation,
) -> Result<Response, Problem> {
    let store = &shared.store;
    let found = reservation
        .read(store, query.read(&store.checker, key.clone())?)
        .await?;
    let mut body = Vec::new();
    Cart::write(store, &key, &found, &mut body);
    let json = HeaderValue::from_static("application/json");
    Ok(([(CONTENT_TYPE, json)], body).into_response())
}

/// Change a cart
///
/// The changes are worked out in order, and apply together. A write that would grow the cart beyond the
/// cluster's limit gets 413 and writes nothing. The limit is `max_cart_bytes` in the cluster file, 1 MiB by default.
#[utoipa::path(
    post, path = "/v1/carts/{key}", tag = "carts", params(KeyPath, WriteQuery, WriteHeaders),
    request_body = CartWrite,
    responses((status = 200, body = Receipt, description = "Saved"), Problem),
)]
pub async fn write_cart(
    State(shared): State<Arc<Shared>>,
    CartKey(key): CartKey,
    query: Query,
    reservation: Reservation,
    request: Request,
) -> Result<Json<Receipt>, Problem> {
    let (head, body) = request.into_parts();
    let idempotency_key = extract::header(&head.headers, IDEMPOTENCY_KEY)?;
    let body = extract::body(body).await;
    match decode_write(&shared.store.checker, key, &body, query.w, idempotency_key)? {
        (write, None) => save(&shared, &reservation, write).await,
        (write, Some(lifetime)) => Box::pin(write_and_renew(
            &shared.store,
            &reservation,
            write,
            lifetime,
        ))
        .await
        .map(Json),
    }
}

/// Also gives the lifetime that is asked for.
pub fn decode_write(
    checker: &Checker,
    key: Key,
    body: &[u8],
    w: Option<usize>,
    idempotency_key: Option<&[u8]>,
) -> Result<(Write, Option<Duration>), Wrong> {
    let example = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 1}]}"#;
    let CartWrite {
        context,
        changes,
        expires_in,
    } = extract::json(body, example)?;
    check::change_count(changes.len())?;
    if expires_in.is_some_and(|seconds| seconds < 1) {
        return Err(Wrong::Syntax(
            "expires_in must be at least 1 second; leave it out to keep the deadline".into(),
        ));
    }
    let mut checked = Vec::with_capacity(changes.len());
    for fields in changes {
        let (change, details) = fields.check_with_details()?;
        if let Change::Remove { field } = &change
            && let [MEMBERS, name @ ..] = &field[..]
        {
            checked.push(Change::Remove {
                field: fields::scored_member(name),
            });
        }
        checked.push(change);
        checked.extend(details);
    }
    let write = checker.write(
        key,
        Edit::Cart(checked),
        context.as_deref().map(str::as_bytes),
        w,
        idempotency_key,
    )?;
    Ok((
        write,
        expires_in.map(|seconds| Duration::from_secs(seconds.unsigned_abs().into())),
    ))
}

/// Checks one change of a write as a node would. Gives what it adds to the size of a cart that lacks its line.
pub fn room_for(change: &RawValue) -> Result<usize, Wrong> {
    let fields: Fields =
        serde_json::from_str(change.get()).map_err(|it| Wrong::Syntax(it.to_string()))?;
    let (change, details) = fields.check_with_details()?;
    let plan = Plan::of([change].into_iter().chain(details));
    Ok(Row::default().growth_at_most(&Vec::from_iter(plan.needs())))
}

/// The change that stores the details which came with `change`. They are kept as the client wrote them.
fn assigning_details(change: &Change, details: &RawValue) -> Result<Change, Wrong> {
    let json = details.get();
    match change {
        Change::Add { field, .. } | Change::Set { field, .. }
            if fields::is_item(field)
                && json.starts_with('{')
                && json.len() <= MAX_DETAILS_BYTES =>
        {
            details::check(json)?;
            Ok(Change::Set {
                field: fields::details_of(field),
                value: Bytes::copy_from_slice(json.as_bytes()),
            })
        }
        _ => Err(Wrong::Syntax(format!(
            "details must be a JSON object of at most {MAX_DETAILS_BYTES} bytes, on an add or on a set above 0"
        ))),
    }
}

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct CartWrite {
    /// From a read of this cart, or from the last write that had one. Every change but `add` needs it.
    context: Option<String>,
    #[schema(value_type = Vec<Shape>, min_items = 1, max_items = 1000)]
    changes: Vec<Fields>,
    /// Have the cart expire in so many seconds. The deadline is saved with the changes.
    #[schema(minimum = 1)]
    expires_in: Option<i32>,
}

/// A change as it is read. Reading straight into [`Shape`] would first buffer whatever a client put there.
#[derive(Deserialize)]
#[serde(deny_unknown_fields, expecting = "a change")]
struct Fields {
    op: String,
    item: Option<String>,
    item_base64: Option<String>,
    score: Option<String>,
    position: Option<u32>,
    quantity: Option<Number>,
    value: Option<FieldValue>,
    details: Option<Box<RawValue>>,
}

impl Fields {
    fn check_with_details(mut self) -> Result<(Change, Option<Change>), Wrong> {
        let details = self.details.take();
        let change = self.check()?;
        let details = details
            .map(|details| assigning_details(&change, &details))
            .transpose()?;
        Ok((change, details))
    }

    fn check(self) -> Result<Change, Wrong> {
        let whole = |number: Number| {
            number
                .as_f64()
                .filter(|number| number.fract() == 0.0)
                .map(|number| number as i64)
        };
        let binary_item = |name| check::item(&FieldValue::Base64(name).check()?);
        // A client with one type for all changes sends every field. But a clear that names an item may
        // have meant only that one.
        match (self.op.as_str(), self.item.as_deref(), self.quantity, self.value) {
            ("add", Some(item), Some(quantity), _) => check::add(item.as_bytes(), whole(quantity)),
            ("set", Some(item), Some(quantity), _) => check::set(item.as_bytes(), whole(quantity)),
            ("remove", Some(item), ..) => Ok(Change::Remove { field: check::item(item.as_bytes())? }),
            ("clear", None | Some(""), ..) => Ok(Change::Clear),
            ("set_value", Some(item), _, Some(value)) => {
                Ok(Change::Set { field: check::item(item.as_bytes())?, value: value.check()?.into() })
            }
            ("set_string", None | Some(""), _, Some(value)) => Ok(Change::Set {
                field: fields::STRING.into(),
                value: fields::stored_string(&value.check()?),
            }),
            ("set_binary_field", .., Some(value)) if let Some(name) = self.item_base64 => {
                Ok(Change::Set { field: binary_item(name)?, value: value.check()?.into() })
            }
            ("remove_binary_field", ..) if let Some(name) = self.item_base64 => Ok(Change::Remove { field: binary_item(name)? }),
            ("add_member", .., Some(value)) => adding_member(&value.check()?, self.score.as_deref()),
            ("remove_member", .., Some(value)) => Ok(Change::Remove { field: check::member(&value.check()?)? }),
            ("set_element", .., Some(value)) if let Some(position) = self.position => {
                let value = fields::stored_string(&value.check()?);
                Ok(Change::Set { field: numbered_position(position, &value), value })
            }
            _ => Err(Wrong::Syntax(
                "a change's op must be add or set (with an item and a quantity), remove (with an item), \
                 clear (with no item), set_value (with an item and a value), set_string, add_member or remove_member (with a value), \
                 set_element (with a position and a value), set_binary_field (with an item_base64 and a value) \
                 or remove_binary_field (with an item_base64)"
                    .into(),
            )),
        }
    }
}

fn adding_member(name: &[u8], score: Option<&str>) -> Result<Change, Wrong> {
    let (field, value) = match score
        .filter(|it| !it.is_empty())
        .map(|it| float(it.as_bytes()))
    {
        None => (check::member(name)?, Bytes::new()),
        Some(Some(score)) => (check::scored_member(name)?, stored_score(score)),
        Some(None) => {
            return Err(Wrong::Syntax(
                r#"a score must be a number in quotes, such as "1.5" or "-inf""#.into(),
            ));
        }
    };
    Ok(Change::Set { field, value })
}

/// Any object. Some generators of clients drop a change that has one with no name.
#[derive(Serialize, ToSchema)]
#[schema(value_type = Object)]
struct Details(Box<RawValue>);

/// An item is any text of at most 1,024 bytes.
#[derive(Serialize, ToSchema)]
#[schema(as = Change)]
#[serde(tag = "op", rename_all = "snake_case")]
#[expect(dead_code, reason = "it describes what `Fields` reads")]
enum Shape {
    /// Concurrent adds sum.
    #[schema(title = "Add")]
    Add {
        #[schema(max_length = 1024, example = "mug")]
        item: String,
        #[schema(minimum = 1, maximum = 1_000_000)]
        quantity: u32,
        /// Any object of at most 16 KiB, such as a price and options. It goes when the line goes.
        details: Option<Details>,
    },
    /// Replaces what the context saw of this item. Of concurrent sets the largest is shown. 0 removes.
    #[schema(title = "Set")]
    Set {
        #[schema(max_length = 1024)]
        item: String,
        #[schema(minimum = 0, maximum = 1_000_000)]
        quantity: u32,
        /// Replaces the details that the context saw. Without it, the line keeps them.
        details: Option<Details>,
    },
    /// Takes out all the units of this item that the context saw. To take out some, use `set`.
    #[schema(title = "Remove")]
    Remove {
        #[schema(max_length = 1024)]
        item: String,
    },
    /// Takes out every unit that the context saw.
    #[schema(title = "Clear")]
    Clear,
    /// Like `set`, but with any bytes, as Redis's `HSET`. A 0 is stored, and removes nothing.
    #[schema(title = "SetValue")]
    SetValue {
        #[schema(max_length = 1024)]
        item: String,
        value: FieldValue,
        details: Option<Details>,
    },
    /// Replaces what the context saw of the string that Redis's `GET` shows.
    #[schema(title = "SetString")]
    SetString { value: FieldValue },
    /// Like `set_value`, for a field whose name need not be UTF-8.
    #[schema(title = "SetBinaryField")]
    SetBinaryField {
        item_base64: String,
        value: FieldValue,
    },
    /// Like `remove`, for such a field.
    #[schema(title = "RemoveBinaryField")]
    RemoveBinaryField { item_base64: String },
    /// As Redis's `SADD`, or with a score `ZADD`.
    #[schema(title = "AddMember")]
    AddMember {
        value: FieldValue,
        #[schema(example = "1.5")]
        score: Option<String>,
    },
    /// Takes out what the context saw of a member of the set or the sorted set.
    #[schema(title = "RemoveMember")]
    RemoveMember { value: FieldValue },
    /// For filling a list after a `clear`. Such elements are in the order of their positions, and later pushes go around them.
    #[schema(title = "SetElement")]
    SetElement { position: u32, value: FieldValue },
}
