//! `/v1/carts/KEY/take`: a checkout. A [`Checkout`] has the rules.

use std::collections::BTreeMap;
use std::num::NonZeroU64;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use cartwheel_causal::Row;
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, IDEMPOTENCY_KEY, ParentKey, Query};
use super::parameters::{KeyPath, ReadQuery, WriteQuery};
use super::{Cart, Problem, Reservation};
use crate::check::{self, Wrong};
use crate::listener::Shared;
use crate::merge::Door;
use crate::own_writes::OwnWrites;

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
/// It removes exactly what it returns. Unless an answer says `degraded`, no two requests or merges get one line. After a 503 or no answer, send it again.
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
    let door = Door {
        store,
        memory: reservation.client(),
        own_writes: &OwnWrites::new(&shared.limits),
    };
    let checkout = Checkout { read, w, request };
    let taken = (checkout.run(&door, rand::random()).await).map_err(Problem::of_repeatable)?;
    reservation.replace(taken.permit);
    let signer = store.checker.keys.signer();
    Ok(Json(Taken {
        cart: Cart::new(store, &key, &taken.found),
        ids: ids(&key, &taken.found.decoded),
        token: signer.sign_token(key.as_bytes(), &taken.token),
    })
    .into_response())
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
