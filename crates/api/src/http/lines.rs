//! `/v1/carts/KEY/lines`: a long cart or wish list in pages, with the date of each line.
//!
//! Each page is cut from a read of the whole key. Its cursor is the place of its last line, so it works on any node at any time.

use std::borrow::Cow;
use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use axum::response::{IntoResponse, Response};
use base64::Engine;
use base64::prelude::{BASE64_STANDARD, BASE64_URL_SAFE_NO_PAD};
use cartwheel_causal::{Field, MEMBERS, Row, SCORED_MEMBERS, Timestamp, increments_of};
use cartwheel_commands::scored_members;
use serde::Serialize;
use serde_json::value::RawValue;
use utoipa::ToSchema;

use super::carts::FieldValue;
use super::extract::{ParentKey, Query};
use super::parameters::{KeyPath, ReadQuery};
use super::{Problem, Reservation, details, is_zero};
use crate::check::Wrong;
use crate::fields;
use crate::listener::Shared;

const DEFAULT_COUNT: usize = 100;
const MAX_COUNT: usize = 1000;

#[derive(Clone, Copy, ToSchema)]
#[schema(rename_all = "lowercase")]
enum Order {
    Name,
    Oldest,
    Newest,
}

/// Which page is asked for.
struct Paging {
    order: Order,
    count: usize,
    /// The [place](Order::place) of the last line of the page before.
    after: Vec<u8>,
}

/// Some of a cart's lines.
#[derive(Serialize, ToSchema)]
struct Lines<'a> {
    lines: Vec<DatedLine<'a>>,
    /// How many lines there are on all pages.
    total: usize,
    /// Pass it as `page`, with the same `order`, for more lines.
    #[schema(required)]
    next: Option<String>,
    /// It covers this page's lines, and no other.
    context: String,
    /// Fewer than R caught-up owners answered, so recent writes may be missing.
    degraded: bool,
    /// How many members are known to be out of reach, or to have no disk. Absent if none is. With W or more, a degraded write
    /// may be missing although the read is not degraded.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "is_zero")]
    unheard: usize,
}

/// A field of a cart, or a member of a set or sorted set.
#[derive(Serialize, ToSchema)]
struct DatedLine<'a> {
    /// Its name, unless that is not UTF-8.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    item: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    item_base64: Option<String>,
    /// Of a field that holds a whole number above 0.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    quantity: Option<u64>,
    /// Of any other field.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    value: Option<FieldValue>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    score: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(value_type = Option<Object>, nullable = false)]
    details: Option<Cow<'a, RawValue>>,
    /// When the oldest write that the line still has was made, in milliseconds since 1970. Absent if that is not known.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    added_at: Option<u64>,
}

/// Read a page of a cart's lines
///
/// It lists the members of a Redis set or sorted set too.
#[utoipa::path(
    get, path = "/v1/carts/{key}/lines", tag = "carts",
    params(
        KeyPath, ReadQuery,
        ("order" = inline(Option<Order>), Query, nullable = false, description = "By name if absent, and otherwise by `added_at`"),
        ("count" = Option<u32>, Query, nullable = false, minimum = 1, maximum = 1000, description = "100 if absent"),
        ("page" = Option<String>, Query, nullable = false, description = "The `next` of the page before"),
    ),
    responses((status = 200, body = Lines, description = "A page. An unknown cart has no lines"), Problem),
)]
pub async fn read_lines(
    State(shared): State<Arc<Shared>>,
    ParentKey(key): ParentKey,
    uri: Uri,
    reservation: Reservation,
) -> Result<Response, Problem> {
    let store = &shared.store;
    let (paging, rest) = Paging::parse(uri.query().unwrap_or_default())?;
    let read = Query::parse(&store.checker, &rest)?.read(&store.checker, key.clone())?;
    let mut found = reservation.read(store, read).await?;

    let cart = found.decoded.clone();
    let mut dated = cart.oldest_writes();
    dated.retain(|field, _| name_in(field).is_some());
    let placed = dated
        .iter()
        .map(|(field, (time, ..))| (paging.order.place(*time, field), *field, *time));
    let mut page = Vec::from_iter(placed.filter(|(place, ..)| *place > paging.after));
    page.sort_unstable();
    let next = (page.len() > paging.count)
        .then(|| BASE64_URL_SAFE_NO_PAD.encode(&page[paging.count - 1].0));
    page.truncate(paging.count);

    let parts = Vec::from_iter(page.iter().flat_map(|(_, field, _)| parts_of(&cart, field)));
    found.decoded = cart
        .only_fields(parts.iter().map(|field| &field[..]))
        .into();
    let scores = BTreeMap::from_iter(scored_members(&*found.decoded));
    let lines = page
        .iter()
        .map(|(_, field, time)| DatedLine::new(&found.decoded, &scores, field, *time));
    let (lines, context) = (lines.collect(), store.context(&key, &found));
    Ok(Json(Lines {
        lines,
        total: dated.len(),
        next,
        context,
        degraded: found.degraded,
        unheard: found.unheard,
    })
    .into_response())
}

/// `None` for a field that is not listed.
fn name_in(field: &[u8]) -> Option<&[u8]> {
    match field {
        [MEMBERS | SCORED_MEMBERS, name @ ..] => Some(name),
        _ => fields::is_item(field).then(|| fields::name_of(field)),
    }
}

/// The fields that the removal of a line ends.
fn parts_of(cart: &Row, field: &[u8]) -> Vec<Field> {
    let increments = increments_of(field)
        .into_iter()
        .flat_map(|prefix| cart.fields_under(&prefix));
    increments
        .chain([field])
        .map(Field::from_slice)
        .chain([fields::details_of(field)])
        .collect()
}

impl<'a> DatedLine<'a> {
    fn new(
        page: &'a Row,
        scores: &BTreeMap<&[u8], f64>,
        field: &'a [u8],
        Timestamp(time): Timestamp,
    ) -> Self {
        let name = name_in(field).unwrap_or_default();
        let (item, line) = (
            str::from_utf8(name).ok(),
            page.line(field).filter(|_| fields::is_item(field)),
        );
        let quantity = line.as_ref().and_then(|line| line.quantity());
        let score = scores
            .get(name)
            .filter(|_| field.starts_with(&[SCORED_MEMBERS]));
        Self {
            item,
            item_base64: item.is_none().then(|| BASE64_STANDARD.encode(name)),
            quantity,
            value: line
                .filter(|_| quantity.is_none())
                .map(|line| line.value().into()),
            score: score.map(|score| format!("{score:?}")),
            details: (page.line(&fields::details_of(field)))
                .and_then(|it| details::shown(it.assigned().next_back()?)),
            added_at: (time > 0).then_some(time),
        }
    }
}

impl Order {
    /// Bytes that sort as the lines do.
    fn place(self, Timestamp(time): Timestamp, field: &[u8]) -> Vec<u8> {
        let rank = match self {
            Self::Name => 0,
            Self::Oldest => time,
            Self::Newest => u64::MAX - time,
        };
        [&[self as u8][..], &rank.to_be_bytes(), field].concat()
    }
}

impl Paging {
    /// Also gives the rest of the query.
    fn parse(query: &str) -> Result<(Self, String), Wrong> {
        let (mut own, mut rest) = (
            BTreeMap::new(),
            form_urlencoded::Serializer::new(String::new()),
        );
        for (name, value) in form_urlencoded::parse(query.as_bytes()) {
            if !["order", "count", "page"].contains(&&*name) {
                rest.append_pair(&name, &value);
            } else if own.insert(name.clone(), value).is_some() {
                return Err(Wrong::Syntax(format!("give {name} only once")));
            }
        }
        let given = |name: &str| own.get(name).map(|value| &**value);
        let order = match given("order") {
            None | Some("name") => Order::Name,
            Some("oldest") => Order::Oldest,
            Some("newest") => Order::Newest,
            Some(_) => return Err(Wrong::Syntax("order must be name, oldest or newest".into())),
        };
        let Ok(count @ 1..=MAX_COUNT) = given("count").map_or(Ok(DEFAULT_COUNT), str::parse) else {
            return Err(Wrong::Syntax(format!(
                "count must be a whole number from 1 to {MAX_COUNT}"
            )));
        };
        let after = BASE64_URL_SAFE_NO_PAD
            .decode(given("page").unwrap_or_default())
            .ok();
        let after = after
            .filter(|it| it.first().is_none_or(|tag| *tag == order as u8))
            .ok_or(Wrong::Page)?;
        Ok((
            Self {
                order,
                count,
                after,
            },
            rest.finish(),
        ))
    }
}
