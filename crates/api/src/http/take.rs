//! `/v1/carts/KEY/take`: a checkout. A [`Checkout`] has the rules.

use std::collections::BTreeMap;
use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::response::{IntoResponse, Response};
use cartwheel_causal::Row;
use cartwheel_ring::Key;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, IDEMPOTENCY_KEY, ParentKey, Query};
use super::parameters::{KeyPath, ReadQuery, WriteQuery};
use super::{Cart, Problem, Reservation};
use crate::check::{self, Wrong};
use crate::checkout::{self, Checkout};
use crate::listener::Shared;
use crate::own_writes::OwnWrites;

pub const PATH: &str = "/v1/carts/{key}/take";

/// With no body it takes everything.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct Take {
    /// Take only what the read that gave this had. Later adds stay, and so does a line that has since been set or lowered.
    context: Option<String>,
    /// Take only these lines.
    #[schema(max_items = 1000)]
    items: Option<Vec<String>>,
}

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
    post, path = PATH, tag = "carts",
    params(
        KeyPath, ReadQuery, WriteQuery,
        ("Idempotency-Key" = String, Header, min_length = 1, max_length = 255,
            description = "A retry that repeats this within two minutes gets the same lines, and takes no others"),
        ("Cartwheel-Context" = Option<String>, Header, nullable = false, description = "The same as `context` in the body"),
    ),
    request_body = Take,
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
    let example = r#"{"context": "…", "items": ["mug"]}"#;
    let body: Take =
        extract::optional_json(&extract::body(body).await, example)?.unwrap_or_default();
    let Some(id) = extract::header(&head.headers, IDEMPOTENCY_KEY)? else {
        let advice = "a take needs an Idempotency-Key, such as the order's number, or its lines would be lost with its answer";
        return Err(Wrong::Syntax(advice.into()).into());
    };
    let (w, read) = (query.w, query.read(&store.checker, key.clone())?);
    let in_body = body.context.as_ref().map(String::as_bytes);
    let context = extract::header(&head.headers, "cartwheel-context")?.or(in_body);
    if in_body.is_some_and(|it| Some(it) != context) {
        let advice = "the body and the Cartwheel-Context header have different contexts; send one";
        return Err(Wrong::Syntax(advice.into()).into());
    }
    let items = body.items.as_deref().map(check::items).transpose()?;
    let checkout = Checkout::new(&store.checker, read, w, id, context, items)?;
    let no_writes = OwnWrites::new(&shared.limits);
    let taken = checkout.run(store, reservation.client(), &no_writes).await;
    let taken = taken.map_err(Problem::of_repeatable)?;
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
    let named = |(field, id)| Some((str::from_utf8(field).ok()?, id));
    checkout::ids(key, lines).filter_map(named).collect()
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
