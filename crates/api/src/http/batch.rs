//! `/v1/batch/read`.

use std::sync::Arc;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::StatusCode;
use axum::response::{IntoResponse, Response};
use cartwheel_ring::{Key, Space};
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, Query};
use super::{Cart, Problem, Reservation};
use crate::auth::Scope;
use crate::check::Wrong;
use crate::limits::Rejection;
use crate::listener::Shared;

pub const PATH: &str = "/v1/batch/read";
const MAX_CARTS: usize = 100;

#[derive(Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct BatchRead {
    /// The keys, as they are and not percent-encoded.
    #[schema(max_items = 100, example = json!(["ada", "bob"]))]
    carts: Vec<String>,
}

#[derive(Serialize, ToSchema)]
struct Carts<'a> {
    /// In the order of their keys in the request.
    carts: Vec<Cart<'a>>,
}

/// Read up to 100 carts
///
/// They are read at the same time, but are no snapshot. If one read fails, so does the request.
#[utoipa::path(
    post, path = PATH, tag = "carts", request_body = BatchRead,
    params(
        ("r" = Option<u32>, Query, nullable = false, minimum = 1, description = "How many owners of each cart must answer"),
        ("strict" = Option<bool>, Query, nullable = false, description = "Answer 503 rather than give any cart that is degraded"),
    ),
    responses((status = 200, body = Carts, description = "The carts. An unknown one is empty"), Problem),
)]
pub async fn read_carts(
    State(shared): State<Arc<Shared>>,
    query: Query,
    reservation: Reservation,
    body: Body,
) -> Result<Response, Problem> {
    let store = &shared.store;
    let BatchRead { carts } =
        extract::json(&extract::body(body).await, r#"{"carts": ["ada", "bob"]}"#)?;
    if carts.len() > MAX_CARTS {
        return Err(Wrong::Syntax(format!(
            "a batch may have at most {MAX_CARTS} carts; send several"
        ))
        .into());
    }
    let read = |name: &String| {
        query
            .clone()
            .read(&store.checker, Key::new(Space::Cart, name.as_bytes())?)
    };
    let reads: Vec<_> = carts.iter().map(read).collect::<Result<_, _>>()?;
    if !reads.iter().all(|read| reservation.scope().has(&read.key)) {
        shared.limits.count(Rejection::Forbidden);
        return Err(Problem::new(StatusCode::FORBIDDEN, Scope::OTHER_KEY));
    }
    let found = reservation.read_together(store, reads.clone()).await?;
    let carts = reads
        .iter()
        .zip(&found)
        .map(|(read, found)| Cart::new(store, &read.key, found))
        .collect();
    Ok(Json(Carts { carts }).into_response())
}
