//! `/v1/carts/KEY/deadline`.
//!
//! Like Redis's `EXPIRE`, each request is a read followed by a write with that read's context. So a repeat acts on the cart
//! as it is by then. One with an idempotency key is saved as an `expires_in` is, under a receipt, and its repeat moves no deadline.

mod apart;

use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::Json;
use axum::extract::{Request, State};
use axum::http::StatusCode;
use axum::http::request::Parts;
use cartwheel_causal::{Change, Row, Timestamp};
use cartwheel_commands::When;
use cartwheel_protocol::{Deadline, Edit, Evidence, Found, Read, Refusal, Write};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::clock;
use serde::{Deserialize, Serialize};
use utoipa::ToSchema;

use super::extract::{self, IDEMPOTENCY_KEY, Query, key_in};
use super::parameters::{KeyPath, WriteQuery};
use super::{Problem, Receipt, Reservation, problem_of};
use crate::check::{self, Wrong};
use crate::lifetime::{check_renewal, now_of, write_with_lifetime};
use crate::listener::Shared;
use crate::presence::{Risk, confirm};
use crate::store::{Failure, Store};

/// When a cart is to expire. A time that has passed deletes it.
#[derive(Deserialize, ToSchema)]
#[serde(rename_all = "snake_case")]
enum NewDeadline {
    /// Seconds from now.
    Seconds(u32),
    /// Milliseconds from now.
    Milliseconds(u64),
    /// Milliseconds since 1970. A time before 1974 looks like seconds, and is refused unless it is 0 or 1.
    ExpiresAt(u64),
}

/// The cart's deadline is saved.
#[derive(Serialize, ToSchema)]
pub struct DeadlineReceipt {
    /// The cart was empty, and an empty cart has no deadline. If it has lines and a sooner deadline out of sight, that is moved.
    empty: bool,
    /// Milliseconds since 1970. Absent if the cart does not expire, or has just been deleted.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<i64>,
    /// For `after`, on a read of the cart. Absent if the cart was empty.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    token: Option<String>,
    /// The read or the write was degraded. A later deadline that the read missed would still count.
    degraded: bool,
}

impl DeadlineReceipt {
    fn of_no_change(found: &Found) -> Self {
        Self {
            empty: found.decoded.key_type().is_none(),
            expires_at: None,
            token: None,
            degraded: found.degraded,
        }
    }
}

/// Have a cart expire
///
/// It replaces the cart's deadline. Writes made after the deadline start a new cart, which has none.
/// Without an `Idempotency-Key`, a repeat acts on the cart as it is by then.
#[utoipa::path(
    put, path = "/v1/carts/{key}/deadline", tag = "carts",
    params(
        KeyPath, WriteQuery,
        ("Idempotency-Key" = Option<String>, Header, min_length = 1, max_length = 255, nullable = false,
            description = "A retry that repeats this within two minutes moves no deadline"),
    ),
    request_body(content = NewDeadline, example = json!({"seconds": 86400})),
    responses((status = 200, body = DeadlineReceipt, description = "Saved"), Problem),
)]
pub async fn put_deadline(
    State(shared): State<Arc<Shared>>,
    query: Query,
    reservation: Reservation,
    request: Request,
) -> Result<Json<DeadlineReceipt>, Problem> {
    let (head, body) = request.into_parts();
    // The OpenAPI document has only signed integers, and the node accepts no more than it describes.
    let when = match serde_json::from_slice(&extract::body(body).await) {
        Ok(NewDeadline::Seconds(seconds)) if let Ok(seconds) = i32::try_from(seconds) => {
            When::In(i64::from(seconds) * 1000)
        }
        Ok(NewDeadline::Milliseconds(lifetime)) if let Ok(lifetime) = lifetime.try_into() => {
            When::In(lifetime)
        }
        Ok(NewDeadline::ExpiresAt(time @ 2..When::EARLIEST_MEANT)) => {
            let advice = format!(
                r#"expires_at is in milliseconds since 1970, and {time} is before 1974. Multiply seconds by 1,000, or give a lifetime as {{"seconds": 86400}}"#
            );
            return Err(Wrong::Syntax(advice).into());
        }
        Ok(NewDeadline::ExpiresAt(time)) if let Ok(time) = time.try_into() => When::At(time),
        _ => {
            let advice = r#"a body looks like {"seconds": 86400}, or has milliseconds or expires_at instead"#;
            return Err(Wrong::Syntax(advice.into()).into());
        }
    };
    replace_deadline(&shared, &reservation, &head, query, Some(when)).await
}

/// Keep a cart for good
#[utoipa::path(
    delete, path = "/v1/carts/{key}/deadline", tag = "carts",
    params(
        KeyPath, WriteQuery,
        ("Idempotency-Key" = Option<String>, Header, min_length = 1, max_length = 255, nullable = false,
            description = "A retry that repeats this within two minutes moves no deadline"),
    ),
    responses((status = 200, body = DeadlineReceipt, description = "Saved"), Problem),
)]
pub async fn delete_deadline(
    State(shared): State<Arc<Shared>>,
    head: Parts,
    query: Query,
    reservation: Reservation,
) -> Result<Json<DeadlineReceipt>, Problem> {
    replace_deadline(&shared, &reservation, &head, query, None).await
}

/// `when` is `None` for never.
async fn replace_deadline(
    shared: &Shared,
    reservation: &Reservation,
    head: &Parts,
    query: Query,
    when: Option<When>,
) -> Result<Json<DeadlineReceipt>, Problem> {
    let id = extract::header(&head.headers, IDEMPOTENCY_KEY)?;
    let id = id.map(check::idempotency_key).transpose()?;
    let (store, key) = (
        &shared.store,
        key_in(
            Space::Cart,
            head.uri.path().rsplit('/').nth(1).unwrap_or_default(),
        )?,
    );
    let read = Read {
        evidence: Evidence::Clocks,
        strict: query.strict == Some(true),
        ..Read::of(key.clone())
    };
    let began = Instant::now();
    let found = reservation.read(store, read).await?;
    if let Some(id) = id {
        let write = Write {
            w: query.w,
            idempotency_key: Some(id.to_vec().into()),
            ..Write::of(key, Edit::Cart(Vec::new()))
        };
        let saved = save_deadline_once(store, reservation, write, &found, when).await;
        return saved.map(Json).map_err(Problem::of_repeatable);
    }
    // The cart has expired then already, and what it has now came later.
    if let Some(When::At(time)) = when
        && (found.moment).has_expired_at(&found.decoded, Timestamp(time.unsigned_abs()))
    {
        return Ok(Json(DeadlineReceipt::of_no_change(&found)));
    }
    Ok(Json(
        save_deadline(
            store,
            reservation,
            key,
            query.w,
            (found, began),
            when,
            &Row::default(),
        )
        .await?,
    ))
}

/// Has a `write` with an idempotency key give the deadline. One that has passed expires the cart at once.
async fn save_deadline_once(
    store: &Store,
    reservation: &Reservation,
    mut write: Write,
    found: &Found,
    when: Option<When>,
) -> Result<DeadlineReceipt, Failure> {
    let millis;
    (millis, write.fixed_deadline) = match when {
        Some(When::In(millis @ 1..)) => (millis, None),
        Some(When::In(_)) => (0, Some(Deadline::At(Timestamp(0)))),
        Some(When::At(time)) => (time, Some(Deadline::At(Timestamp(time.unsigned_abs())))),
        None => (i64::MAX, Some(Deadline::Never)),
    };
    let (key, lifetime) = (
        write.key.clone(),
        Duration::from_millis(millis.unsigned_abs()),
    );
    let (saved, expires_at) =
        write_with_lifetime(store, reservation.client(), write, lifetime, b'H').await?;
    let mut receipt = DeadlineReceipt::of_no_change(found);
    receipt.degraded |= saved.degraded;
    if !receipt.empty {
        let now = i64::try_from(clock::timestamp().0).unwrap_or(i64::MAX);
        receipt.expires_at = expires_at.filter(|it| *it > now);
        receipt.token = Some(store.receipt(&key, &saved).0);
    }
    Ok(receipt)
}

/// Makes a write that gives its cart this `lifetime`.
pub(super) async fn write_and_renew(
    store: &Store,
    reservation: &Reservation,
    write: Write,
    lifetime: Duration,
) -> Result<Receipt, Problem> {
    let together = async || {
        let (saved, expires_at) =
            write_with_lifetime(store, reservation.client(), write.clone(), lifetime, b'H').await?;
        Ok(Receipt {
            expires_at,
            ..Receipt::for_saved(store, &write.key, &saved)
        })
    };
    let goes_apart = |it: &Result<_, _>| matches!(it, Err(Failure::Refused(Refusal::NeedsARead)));
    let mut outcome = together().await;
    if goes_apart(&outcome) {
        let when = When::In(lifetime.as_millis().try_into().unwrap_or(i64::MAX));
        let apart = apart::write_and_renew(store, reservation, write.clone(), when).await;
        if !(apart.as_ref()).is_err_and(|it| it.status() == StatusCode::UNPROCESSABLE_ENTITY) {
            return apart;
        }
        // The first attempt's node may have heard of `upgrade finish` before this one.
        outcome = together().await;
        if goes_apart(&outcome) {
            return apart;
        }
    }
    outcome.map_err(problem_of(&write))
}

/// Replaces the deadline that a read has `found`, which `began` then. The receipt's token includes the `earlier` one.
async fn save_deadline(
    store: &Store,
    reservation: &Reservation,
    key: Key,
    w: Option<usize>,
    (found, began): (Found, Instant),
    when: Option<When>,
    earlier: &Row,
) -> Result<DeadlineReceipt, Failure> {
    let (row, now) = (&*found.decoded, now_of(&found));
    let mut receipt = DeadlineReceipt::of_no_change(&found);
    let empty = receipt.empty;
    let deadline = when.map_or(Some(Deadline::Never), |when| now.deadline(when));
    if empty && deadline.is_none() {
        return Ok(receipt);
    }
    let change = deadline.map_or(Change::Clear, |deadline| found.moment.assigning(deadline));
    let write = Write {
        context: Some(found.context()),
        w,
        ..Write::of(key.clone(), Edit::Cart(vec![change]))
    };
    confirm(reservation.client(), &[Risk::of_an_edit(&key, row)], b'H').await?;
    let mut saved = store.write(reservation.client(), write).await?;
    saved.token = earlier.and_token(&saved.token);
    if deadline.is_some() {
        check_renewal(&found, began.elapsed())?;
    }
    receipt.degraded |= saved.degraded;
    if !empty {
        receipt.expires_at = now.expiry_of(deadline);
        receipt.token = Some(store.receipt(&key, &saved).0);
    }
    Ok(receipt)
}
