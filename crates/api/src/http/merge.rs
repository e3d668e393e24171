//! `/v1/carts/KEY/merge-from/GUEST`.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::Uri;
use cartwheel_ring::Space;
use serde::Serialize;
use utoipa::ToSchema;

use super::extract::{CartKey, Query, key_in};
use super::parameters::{KeyPath, WriteQuery};
use super::{Problem, Reservation};
use crate::listener::Shared;
use crate::merge::{Merge, Merged};

/// The guest's lines are saved in the cart, and have left the guest's.
#[derive(Serialize, ToSchema)]
pub struct MergeReceipt {
    /// For `after`, on a read of the cart. Absent if there was nothing left to add.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    token: Option<String>,
    /// One of the merge's reads or writes was degraded, so some lines may have stayed in the guest's cart.
    degraded: bool,
}

/// Move a guest's cart into this one
///
/// Quantities add up, and details come along. After a 503 or no answer, send it again. No unit is added twice,
/// however merges are repeated or overlap, so it needs no idempotency key.
#[utoipa::path(
    post, path = "/v1/carts/{key}/merge-from/{guest}", tag = "carts",
    params(
        KeyPath,
        ("guest" = String, Path, min_length = 1, max_length = 1024, description = "The key of the cart to empty"),
        WriteQuery,
        ("strict" = Option<bool>, Query, description = "Answer 503 rather than use a degraded read of the guest"),
    ),
    responses((status = 200, body = MergeReceipt, description = "Merged"), Problem),
)]
pub async fn merge_carts(
    State(shared): State<Arc<Shared>>,
    CartKey(guest): CartKey,
    uri: Uri,
    query: Query,
    reservation: Reservation,
) -> Result<Json<MergeReceipt>, Problem> {
    let cart = key_in(
        Space::Cart,
        uri.path().rsplit('/').nth(2).unwrap_or_default(),
    )?;
    let merge = Merge::new(cart, guest, query.w, query.strict == Some(true))?;
    let Merged { token, degraded } = merge.run(&shared.store, reservation.client()).await?;
    Ok(Json(MergeReceipt { token, degraded }))
}
