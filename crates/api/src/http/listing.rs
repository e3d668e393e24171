//! `/v1/carts` and `/v1/objects`: the keys, a page at a time.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use cartwheel_protocol::Place;
use cartwheel_ring::Space;
use percent_encoding::{AsciiSet, NON_ALPHANUMERIC, percent_encode};
use serde::Serialize;
use utoipa::{IntoParams, ToSchema};

use super::{Problem, Reservation};
use crate::check::Wrong;
use crate::listener::Shared;
use crate::listing::{Lister, MAX_COUNT};

const DEFAULT_COUNT: usize = 100;
const ESCAPED: &AsciiSet = &NON_ALPHANUMERIC.remove(b'-').remove(b'_').remove(b':');

/// Which page of keys to list.
#[derive(IntoParams)]
#[into_params(parameter_in = Query)]
struct ListQuery {
    /// The `next` of the page before. Any node accepts it, at any later time.
    #[param(maximum = 9_007_199_254_740_991_u64)]
    cursor: Option<u64>,
    /// About how many keys to list. 100 if absent.
    #[param(minimum = 1, maximum = 1000)]
    count: Option<u64>,
    // Gains an error in place of a page that may lack keys (not measured). Off so that a listing goes on in an outage.
    // Turn it on when every key must be seen. See journal/listing.md.
    /// Answer 503 rather than give a degraded page.
    strict: Option<bool>,
    // Gains the keys that writes with `w=1` have left on one owner. Off because it waits for the farthest owner, and may list keys
    // that are gone. An export turns it on while several owners are new. See journal/bugs/export-omits-carts.md.
    /// List every key that any owner in reach has, even if another has deleted it.
    every_owner: Option<bool>,
}

/// Some keys that exist. A page may be empty and yet not the last.
#[derive(Serialize, ToSchema)]
pub struct Keys {
    /// Percent-encoded, as they go into a path.
    keys: Vec<String>,
    /// Pass it as `cursor` for more keys.
    #[schema(required)]
    next: Option<u64>,
    /// How much of the key space this page and those before it cover, from 0 to 1.
    progress: f64,
    /// Some of the owners that answered were still catching up, so keys may be missing.
    degraded: bool,
    /// The token is limited to some prefixes, so other keys are left out. Absent if not.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    limited: bool,
}

/// List the keys of carts and strings
///
/// The pages together list, once, every key that existed from the first request to the last.
#[utoipa::path(
    get, path = "/v1/carts", tag = "carts", params(ListQuery),
    responses((status = 200, body = Keys, description = "A page of keys"), Problem),
)]
pub async fn list_carts(
    State(shared): State<Arc<Shared>>,
    uri: Uri,
    reservation: Reservation,
) -> Result<Json<Keys>, Problem> {
    list(&shared, Space::Cart, &uri, &reservation).await
}

/// List the keys of objects
///
/// The pages together list, once, every key that existed from the first request to the last.
#[utoipa::path(
    get, path = "/v1/objects", tag = "objects", params(ListQuery),
    responses((status = 200, body = Keys, description = "A page of keys"), Problem),
)]
pub async fn list_objects(
    State(shared): State<Arc<Shared>>,
    uri: Uri,
    reservation: Reservation,
) -> Result<Json<Keys>, Problem> {
    list(&shared, Space::Object, &uri, &reservation).await
}

async fn list(
    shared: &Shared,
    space: Space,
    uri: &Uri,
    reservation: &Reservation,
) -> Result<Json<Keys>, Problem> {
    let query = ListQuery::parse(uri.query().unwrap_or_default())?;
    let lister = Lister {
        store: &shared.store,
        memory: reservation.client(),
        space,
        scope: reservation.scope(),
        strict: query.strict == Some(true),
    };
    let (partitions, count) = (
        lister.all_partitions(),
        query.count.map_or(DEFAULT_COUNT, |count| count as usize),
    );
    let places = (u64::from(partitions.end) << 32) as f64;
    let cursor = Place(query.cursor.unwrap_or_default());
    let page = if query.every_owner == Some(true) {
        let page = lister.unconfirmed(partitions, cursor, count, true);
        page.await?.map(|listed| listed.key)
    } else {
        let page = lister.page(partitions, cursor, count);
        page.await?.map(|(key, _)| key)
    };
    Ok(Json(Keys {
        keys: (page.keys.iter())
            .map(|key| percent_encode(key.name(), ESCAPED).to_string())
            .collect(),
        next: page.next.map(|next| next.0),
        progress: page.next.map_or(1.0, |next| next.0 as f64 / places),
        degraded: page.degraded,
        limited: lister.scope.is_limited(),
    }))
}

fn switch(name: &str, value: &str) -> Result<bool, Wrong> {
    let parsed = value.to_ascii_lowercase().parse();
    parsed.map_err(|_| Wrong::Syntax(format!("{name} must be true or false")))
}

impl ListQuery {
    fn parse(text: &str) -> Result<Self, Wrong> {
        let mut query = Self {
            cursor: None,
            count: None,
            strict: None,
            every_owner: None,
        };
        for (name, value) in form_urlencoded::parse(text.as_bytes()) {
            let (parameter, allowed) = match &*name {
                "cursor" => (&mut query.cursor, 0..1 << 53),
                "count" => (&mut query.count, 1..MAX_COUNT as u64 + 1),
                "strict" if query.strict.is_none() => {
                    query.strict = Some(switch(&name, &value)?);
                    continue;
                }
                "every_owner" if query.every_owner.is_none() => {
                    query.every_owner = Some(switch(&name, &value)?);
                    continue;
                }
                _ => {
                    return Err(Wrong::Syntax(format!(
                        "{name:.40} is out of place; give cursor, count, every_owner or strict, once each"
                    )));
                }
            };
            let number = value.parse().ok().filter(|number| allowed.contains(number));
            if number.is_none() || std::mem::replace(parameter, number).is_some() {
                let (least, most) = (allowed.start, allowed.end - 1);
                return Err(Wrong::Syntax(format!(
                    "give {name} once, as a whole number from {least} to {most}"
                )));
            }
        }
        Ok(query)
    }
}
