//! `/v1/carts/KEY/merge-from/GUEST`.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::body::Body;
use axum::extract::State;
use axum::http::{HeaderMap, Uri};
use cartwheel_causal::Terms;
use cartwheel_ring::Space;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, CartKey, IDEMPOTENCY_KEY, Query, header, key_in};
use super::parameters::{KeyPath, WriteQuery};
use super::{Problem, Reservation};
use crate::check::{self, Wrong};
use crate::listener::Shared;
use crate::merge::{Merge, Merged};
use crate::own_writes::OwnWrites;

pub const PATH: &str = "/v1/carts/{key}/merge-from/{guest}";

/// With no body every line moves, and quantities add up.
#[derive(Default, Deserialize, ToSchema)]
#[serde(deny_unknown_fields, expecting = "an object")]
struct MergeTerms {
    /// Move only these lines, as when one is saved for later.
    #[schema(max_items = 1000)]
    items: Option<Vec<String>>,
    /// Fields that are no quantities, such as a postcode. Each is copied if this cart lacks it.
    #[schema(max_items = 1000)]
    plain: Option<Vec<String>>,
    quantities: Option<Quantities>,
    /// Have this cart expire in so many seconds, unless it is left empty. That is saved together with the lines.
    #[schema(minimum = 1)]
    expires_in: Option<i32>,
}

/// What a line ends with if both carts have it.
#[derive(PartialEq, Deserialize, ToSchema)]
#[serde(rename_all = "lowercase")]
enum Quantities {
    Sum,
    Max,
}

fn terms_in(body: &[u8]) -> Result<(Terms, Option<Duration>), Wrong> {
    let example =
        r#"{"items": ["hat"], "plain": ["zip"], "quantities": "max", "expires_in": 86400}"#;
    let body: MergeTerms = extract::optional_json(body, example)?.unwrap_or_default();
    let terms = Terms {
        items: body.items.as_deref().map(check::items).transpose()?,
        plain: check::items(&body.plain.unwrap_or_default())?,
        takes_larger: body.quantities == Some(Quantities::Max),
    };
    let lifetime = body.expires_in.map(|it| check::lifetime(Some(it.into())));
    Ok((terms, lifetime.transpose()?))
}

/// The guest's lines are saved in the cart, and have left the guest's.
#[derive(Serialize, ToSchema)]
pub struct MergeReceipt {
    /// For `after`, on a read of the cart. Absent if there was nothing left to add.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    token: Option<String>,
    /// The merge may have missed some of the guest's writes, or a read may miss the merge for a while.
    degraded: bool,
    /// The cart's new deadline in milliseconds since 1970, if the merge had `expires_in` and the cart is not empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<i64>,
}

/// Move a guest's cart into this one
///
/// Quantities add up, and details come along. After a 503 or no answer, send it again. No unit is added twice,
/// however merges are repeated or overlap. It moves what it can see, and nothing is taken back afterwards:
/// a write to the guest's cart that it missed counts as later. It gets a 409 while the lines are being merged into another cart.
#[utoipa::path(
    post, path = PATH, tag = "carts",
    params(
        KeyPath,
        ("guest" = String, Path, min_length = 1, max_length = 1024, description = "The key of the cart to empty"),
        WriteQuery,
        ("strict" = Option<bool>, Query, nullable = false, description = "Answer 503 rather than be degraded"),
        ("after" = Option<Vec<String>>, Query, nullable = false, max_items = 256,
            description = "Tokens of writes to the guest's cart. What they removed or replaced stays behind. The merge includes them, or is degraded"),
        ("Idempotency-Key" = Option<String>, Header, min_length = 1, max_length = 255, nullable = false,
            description = "Once a merge of these carts with this key has finished, another leaves what the guest has added since"),
    ),
    request_body = MergeTerms,
    responses((status = 200, body = MergeReceipt, description = "Merged"), Problem),
)]
pub async fn merge_carts(
    State(shared): State<Arc<Shared>>,
    CartKey(guest): CartKey,
    uri: Uri,
    headers: HeaderMap,
    query: Query,
    reservation: Reservation,
    body: Body,
) -> Result<Json<MergeReceipt>, Problem> {
    let cart = key_in(
        Space::Cart,
        uri.path().rsplit('/').nth(2).unwrap_or_default(),
    )?;
    let strict = query.strict == Some(true);
    let after = shared.store.checker.after(&guest, &query.after)?;
    let (terms, lifetime) = terms_in(&extract::body(body).await)?;
    let mut merge = Merge::new(
        cart,
        guest,
        query.w,
        strict,
        header(&headers, IDEMPOTENCY_KEY)?,
        terms,
        after,
    )?;
    merge.set_lifetime(lifetime);
    // An HTTP request follows no other, whatever connection it comes on.
    let no_writes = OwnWrites::new(&shared.limits);
    let Merged {
        token,
        degraded,
        expires_at,
    } = merge
        .run(&shared.store, reservation.client(), &no_writes)
        .await
        .map_err(Problem::of_repeatable)?;
    Ok(Json(MergeReceipt {
        token,
        degraded,
        expires_at,
    }))
}
