//! `/v1/carts/KEY/take`: a checkout. It reads the cart, and in [its turn](node::InTurn) removes what it read and records that as a [`Taking`](cartwheel_causal::Taking).

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;
use std::time::Instant;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use cartwheel_causal::Row;
use cartwheel_protocol::errands::take::{MERGES_PATIENCE, PAUSE, meets_a_merge, removal};
use cartwheel_protocol::{self as node, Edit, Evidence, Found, Read, Refusal, Reply, Write};
use cartwheel_ring::Key;
use cartwheel_runtime::clock;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, IDEMPOTENCY_KEY, ParentKey, Query};
use super::parameters::{KeyPath, ReadQuery, WriteQuery};
use super::{Cart, Problem, Reservation};
use crate::check::{self, Wrong};
use crate::listener::Shared;
use crate::store::{self, Failure, Store};
use crate::turns::{Need, Place};

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Take {}

/// What was taken out, as a read showed it.
#[derive(Serialize, ToSchema)]
struct Taken<'a> {
    #[serde(flatten)]
    cart: Cart<'a>,
    /// An id for each line. Two checkouts that did not take turns may both get a line, and then get the same id.
    #[schema(value_type = BTreeMap<String, String>)]
    ids: BTreeMap<&'a str, String>,
    /// For `after`, on a read of the cart.
    token: String,
}

/// Check a cart out
///
/// It removes exactly what it returns. Of two requests in one data center, only one gets a line. After a 503 or no answer, send it again.
#[utoipa::path(
    post, path = "/v1/carts/{key}/take", tag = "carts",
    params(
        KeyPath, ReadQuery, WriteQuery,
        ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255,
            description = "A retry that repeats this within two minutes gets the same lines, and takes no others"),
    ),
    request_body = Option<Take>,
    responses((status = 200, body = Taken, description = "What the cart held, which may be nothing"), Problem),
)]
pub async fn take_cart(
    State(shared): State<Arc<Shared>>,
    ParentKey(key): ParentKey,
    query: Query,
    reservation: Reservation,
    request: Request,
) -> Result<Response, Problem> {
    let (store, (head, body)) = (&shared.store, request.into_parts());
    extract::optional_json::<Take>(&extract::body(body).await, "{}")?;
    let Some(id) = extract::header(&head.headers, IDEMPOTENCY_KEY)? else {
        let advice = "a take needs an Idempotency-Key, such as the order's number, or its lines would be lost with its answer";
        return Err(Wrong::Syntax(advice.into()).into());
    };
    let request = short_hash([key.as_bytes(), check::idempotency_key(id)?]);
    let (w, read) = (query.w, query.read(&store.checker, key.clone())?);
    let read = Read {
        evidence: Evidence::Clocks,
        is_for_edit: true,
        ..read
    };
    let (found, token) = take(store, &reservation, read, w, &request)
        .await
        .map_err(Problem::of_repeatable)?;
    Ok(Json(Taken {
        cart: Cart::new(store, &key, &found),
        ids: ids(&key, &found.decoded),
        token,
    })
    .into_response())
}

/// Gives a read that has only what was taken, and the removal's token.
async fn take(
    store: &Store,
    reservation: &Reservation,
    read: Read,
    w: Option<usize>,
    request: &[u8; 16],
) -> Result<(Found, String), Failure> {
    let client = reservation.client();
    let mut place = Place::new(match read.strict {
        true => Need::Required,
        false => Need::Preferred,
    });
    let mut found = reservation.read(store, read.clone()).await?;
    let began = Instant::now();
    while meets_a_merge(&found, request) && began.elapsed() < MERGES_PATIENCE {
        drop(found);
        tokio::time::sleep(PAUSE).await;
        found = reservation.read(store, read.clone()).await?;
    }
    loop {
        client.ensure_present(&found.decoded)?;
        let (lines, write) = removal(
            read.key.clone(),
            &found,
            request,
            clock::timestamp(),
            store.handle.level().of_protocol(),
        );
        let turn = place.turn(&found);
        match place.is_given_up() {
            Ok(is_out_of_turn) => found.degraded |= is_out_of_turn,
            Err(failure) => {
                let pass = Write {
                    turn,
                    ..Write::of(read.key, Edit::Cart(Vec::new()))
                };
                _ = client.call(&store.handle, node::Request::Write(pass)).await;
                return Err(failure);
            }
        }
        let write = Write {
            w,
            turn,
            takes_turn: true,
            ..write
        };
        match client
            .call(&store.handle, node::Request::Write(write))
            .await
        {
            Ok(Reply::Found(newer)) => found = newer,
            Ok(
                Reply::TooLarge { .. }
                | Reply::Refused(Refusal::OnlyDegraded | Refusal::Unavailable),
            ) => {
                drop((found, lines));
                found = reservation.read(store, read.clone()).await?;
            }
            outcome => {
                let mut saved = store::saved(outcome)?;
                // Its burials name every line. A copy that has the record's dot has had them too.
                saved.token = saved.token.without(&Row::default());
                found.degraded |= saved.degraded;
                found.decoded = lines.into();
                return Ok((found, store.receipt(&read.key, &saved).0));
            }
        }
        place.note_overtaken();
    }
}

fn ids<'a>(key: &Key, lines: &'a Row) -> BTreeMap<&'a str, String> {
    let identified = |(field, (_, dot, name)): (&'a [u8], (_, _, Option<NonZeroU64>))| {
        let oldest = match name {
            Some(name) => [&name.get().to_le_bytes(), field].concat(),
            None => lines.origin_of(dot).to_bytes().into(),
        };
        Some((str::from_utf8(field).ok()?, line_id(key, &oldest)))
    };
    lines
        .oldest_writes()
        .into_iter()
        .filter_map(identified)
        .collect()
}

/// A line is known by its oldest write, which later adds do not change.
fn line_id(key: &Key, oldest: &[u8]) -> String {
    format!(
        "{:032x}",
        u128::from_be_bytes(short_hash([key.as_bytes(), oldest]))
    )
}

fn short_hash(parts: [&[u8]; 2]) -> [u8; 16] {
    *blake3::hash(&parts.concat())
        .as_bytes()
        .first_chunk()
        .expect("a hash is longer")
}

#[cfg(test)]
mod known_issues {
    use cartwheel_causal::{Dot, Lane};
    use cartwheel_ring::Space;

    use super::*;

    #[test]
    #[should_panic = "one mug is sold under two ids"]
    fn checkouts_that_share_only_a_later_add_get_one_id() {
        let [older, shared] = [1, 2].map(|actor| {
            let lane = Lane(actor << 20);
            Row::live(b"mug", Dot { lane, counter: 0 }.span())
        });
        let (key, both) = (Key::new(Space::Cart, b"ada").unwrap(), older.merge(&shared));
        assert_eq!(
            ids(&key, &both),
            ids(&key, &shared),
            "one mug is sold under two ids"
        );
    }
}
