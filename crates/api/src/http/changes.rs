//! `/v1/changes`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::State;
use axum::http::{StatusCode, Uri};
use axum::response::{IntoResponse, Response};
use base64::prelude::{BASE64_STANDARD, Engine};
use cartwheel_protocol::{End, Found, Read};
use cartwheel_ring::Key;
use foldhash::HashSet;
use serde::{Deserialize, Serialize};
use tokio::time::{Instant, sleep};
use utoipa::{IntoParams, ToSchema};

use super::{Cart, Problem, Reservation};
use crate::check::Wrong;
use crate::feed::{Cursor, Named, Shard, Trouble};
use crate::listener::Shared;
use crate::store::{Failure, Store};

const DEFAULT_LIMIT: usize = 100;
const MAX_LIMIT: usize = 1000;
/// For so long a page looks for carts that can be read, beside some that cannot.
const PATIENCE: Duration = Duration::from_secs(10);
/// A reader that has not caught up asks again at once.
const PAUSE_WHEN_STUCK: Duration = Duration::from_millis(500);

#[derive(Deserialize, IntoParams)]
#[serde(deny_unknown_fields)]
#[into_params(parameter_in = Query)]
struct ChangesQuery {
    /// That of the page before, from any node. With none, the feed starts now.
    cursor: Option<String>,
    /// The most carts on the page. 100 if absent.
    #[param(minimum = 1, maximum = 1000)]
    limit: Option<usize>,
    /// Only the carts whose keys begin with this. Give it with every page: the cursor passes over the others.
    prefix: Option<String>,
    /// Which of the `shards` readers this is, from 0. A cursor remembers both.
    #[param(maximum = 65_534)]
    shard: Option<u16>,
    /// How many readers share the carts.
    #[param(minimum = 1, maximum = 65_535)]
    shards: Option<u16>,
}

/// The carts that have changed.
#[derive(Serialize, ToSchema)]
struct ChangedCarts<'a> {
    changes: Vec<ChangedCart<'a>>,
    /// Keep it once the changes are dealt with, and pass it for the next page.
    cursor: String,
    /// No node in reach had more when it was last asked, so wait a little before asking again.
    caught_up: bool,
}

/// A cart as it is now, or as it was when it expired.
#[derive(Serialize, ToSchema)]
struct ChangedCart<'a> {
    /// Its key, as it is and not percent-encoded.
    cart: String,
    /// The exact key, if that is not UTF-8.
    #[schema(nullable = false)]
    #[serde(skip_serializing_if = "Option::is_none")]
    cart_base64: Option<String>,
    cause: Cause,
    /// It was last emptied by a checkout. Absent if not.
    #[serde(skip_serializing_if = "std::ops::Not::not")]
    #[schema(required = false)]
    checked_out: bool,
    /// When an owner last stored a change of it, in milliseconds since 1970. After an outage that may be later than the write.
    changed_at: i64,
    #[serde(flatten)]
    contents: Cart<'a>,
}

#[derive(Clone, Copy, Serialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Cause {
    Write,
    Delete,
    Expiry,
}

/// Follow the carts that change
///
/// Each cart's last state comes at least once, and no older state of it comes last.
#[utoipa::path(
    get, path = "/v1/changes", tag = "carts", params(ChangesQuery),
    responses((status = 200, body = ChangedCarts, description = "A page. A cursor that is too far behind gets 410"), Problem),
)]
pub async fn read_changes(
    State(shared): State<Arc<Shared>>,
    uri: Uri,
    reservation: Reservation,
) -> Result<Response, Problem> {
    let Shared { store, feed, .. } = &*shared;
    let query: ChangesQuery = serde_urlencoded::from_str(uri.query().unwrap_or_default())
        .map_err(|error| wrong(format!("the query is wrong: {:.200}", error.to_string())))?;
    let cluster = &store.handle.cluster().id;
    let (mut limit, shard) = (query.limit()?, query.shard()?);
    let respond = |changes, cursor: Cursor, caught_up| {
        let cursor = cursor.encode(cluster);
        Ok(Json(ChangedCarts {
            changes,
            cursor,
            caught_up,
        })
        .into_response())
    };
    let Some(cursor) = &query.cursor else {
        let all = Shard { number: 0, of: 1 };
        let cursor = feed.begin(shard.unwrap_or(all)).await?;
        return respond(Vec::new(), cursor, true);
    };
    let cursor = Cursor::decode(cursor, cluster).ok_or_else(|| {
        wrong("this is no cursor of this cluster; pass one unchanged, or none to start now")
    })?;
    if shard.is_some_and(|shard| shard != cursor.shard) {
        return Err(wrong(
            "this cursor is for another shard; to share the carts anew, start with none",
        ));
    }

    let gathered = feed.gather(cursor, limit).await?;
    let (mut unreadable, began) = (HashSet::default(), Instant::now());
    let prefix = query.prefix.as_deref().unwrap_or_default().as_bytes();
    let wants = |key: &Key| key.name().starts_with(prefix) && reservation.scope().has(key);
    let (page, found) = loop {
        let page = gathered.page(limit, wants, &unreadable);
        match (page.is_stuck, page.has_asked_all) {
            (true, true) => return Err(Failure::CannotList.into()),
            (true, false) => sleep(PAUSE_WHEN_STUCK).await,
            (false, _) => {}
        }
        let reads = page.carts.iter().map(|it| Read {
            strict: true,
            ..Read::of(it.key.clone())
        });
        let note = |read: &Read| _ = unreadable.insert(read.key.clone());
        match reservation
            .read_noting_refusals(store, reads.collect(), note)
            .await
        {
            // They are too large for one page.
            Err(Failure::Wrong(_)) if page.carts.len() > 1 => limit = page.carts.len() / 2,
            Err(Failure::Refused(_)) if gathered.reaches_most() && began.elapsed() < PATIENCE => {}
            Err(Failure::Refused(_)) => return Err(Failure::CannotList.into()),
            found => break (page, found?),
        }
    };
    let mut states = Vec::new();
    for (named, mut found) in page.carts.into_iter().zip(found) {
        let cause = match End::among(&named.ends, found.epitaph()) {
            _ if found.decoded.key_type().is_some() => Cause::Write,
            Some(End::Expired(last)) => {
                found.decoded = last;
                Cause::Expiry
            }
            Some(End::Emptied) => Cause::Delete,
            None => continue,
        };
        states.push((named, cause, found));
    }
    let changes = states.iter().map(|it| ChangedCart::new(store, it));
    respond(changes.collect(), page.cursor, page.is_caught_up)
}

impl<'a> ChangedCart<'a> {
    fn new(store: &Store, (named, cause, found): &'a (Named, Cause, Found)) -> Self {
        let key = &named.key;
        let is_binary = str::from_utf8(key.name()).is_err();
        Self {
            cart: String::from_utf8_lossy(key.name()).into(),
            cart_base64: is_binary.then(|| BASE64_STANDARD.encode(key.name())),
            cause: *cause,
            checked_out: matches!(cause, Cause::Delete)
                && End::is_a_checkout(&named.ends, &found.decoded),
            changed_at: named.time.0.cast_signed(),
            contents: match cause {
                Cause::Expiry => Cart::expired(store, key, found),
                Cause::Write | Cause::Delete => Cart::new(store, key, found),
            },
        }
    }
}

impl ChangesQuery {
    fn limit(&self) -> Result<usize, Problem> {
        match self.limit.unwrap_or(DEFAULT_LIMIT) {
            limit @ 1..=MAX_LIMIT => Ok(limit),
            _ => Err(wrong(format!("limit must be from 1 to {MAX_LIMIT}"))),
        }
    }

    fn shard(&self) -> Result<Option<Shard>, Problem> {
        match (self.shard, self.shards) {
            (None, None) => Ok(None),
            (Some(number), Some(of)) if number < of => Ok(Some(Shard { number, of })),
            _ => Err(wrong(
                "give shard and shards together, with shard from 0 to one less than shards",
            )),
        }
    }
}

fn wrong(complaint: impl Into<String>) -> Problem {
    Wrong::Syntax(complaint.into()).into()
}

impl From<Trouble> for Problem {
    fn from(trouble: Trouble) -> Self {
        match trouble {
            Trouble::TooFarBehind => Self::new(StatusCode::GONE, trouble),
            Trouble::CannotBegin | Trouble::Stopped(_) => {
                Self::new(StatusCode::SERVICE_UNAVAILABLE, trouble)
            }
        }
    }
}
