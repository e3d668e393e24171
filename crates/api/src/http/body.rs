//! Reading a request's body, within the budget and the timeout.

use std::sync::Arc;

use axum::body::HttpBody;
use axum::http::StatusCode;
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;

use super::Problem;
use crate::check::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES, Wrong};
use crate::limits::{ALLOWANCE_BYTES, Client, MemoryPermit, Pool, Rejection, WaitingOn};

/// A body is held as it came, and as the write that is made of it.
const COPIES: usize = 2;
/// This much fits a connection's allowance, beside the request's head.
const SMALL_BODY_BYTES: usize = ALLOWANCE_BYTES / 2 / COPIES;

/// A context is smaller than its cart, but each side of a split can fill the cart. A body has room for so many sides.
const FULL_CARTS_IN_A_BODY: usize = 4;

/// The most bytes that a request to `path` may have in its body.
pub fn body_limit(path: &str, max_cart_bytes: usize) -> usize {
    match path.starts_with("/v1/objects/") {
        true => MAX_VALUE_BYTES,
        false => MAX_REQUEST_BYTES.max(FULL_CARTS_IN_A_BODY * max_cart_bytes),
    }
}

/// Keep the permit for as long as the bytes, or anything made of them, are in use.
pub async fn read_body(
    client: &Arc<Client>,
    limit: usize,
    mut body: Incoming,
) -> Result<(Bytes, Option<MemoryPermit>), Problem> {
    let declared = body
        .size_hint()
        .exact()
        .map(|length| usize::try_from(length).unwrap_or(usize::MAX));
    let mut bytes = Vec::new();
    let mut permit = None;

    // A body in chunks gives no length, and is usually small.
    if declared.is_some_and(|length| length > SMALL_BODY_BYTES)
        || !read_at_most(client, &mut body, SMALL_BODY_BYTES, &mut bytes).await?
    {
        let most = declared.unwrap_or(limit);
        if most > limit {
            return Err(too_large(client, limit));
        }
        let permit =
            permit.insert(MemoryPermit::reserve(client, Pool::Requests, COPIES * most).await);
        bytes.reserve_exact(declared.unwrap_or_default());
        if !read_at_most(client, &mut body, most, &mut bytes).await? {
            return Err(too_large(client, limit));
        }
        permit.resize(COPIES * bytes.len());
    }
    Ok((bytes.into(), permit))
}

/// Says whether the body has ended. If not, `bytes` has a little more than `most`.
async fn read_at_most(
    client: &Client,
    body: &mut Incoming,
    most: usize,
    bytes: &mut Vec<u8>,
) -> Result<bool, Problem> {
    let read = async {
        while let Some(frame) = body.frame().await {
            let frame = frame.map_err(|error| {
                Wrong::Syntax(format!("the body is broken ({error}); send it again"))
            })?;
            bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            if bytes.len() > most {
                return Ok(false);
            }
        }
        Ok(true)
    };
    // The idle timer would close the connection a moment later, without a word.
    let timeout = client.limits.timeout;
    client.timer.set(WaitingOn::RequestBody);
    let outcome = tokio::time::timeout(timeout, read).await;
    client.timer.set(WaitingOn::Node);
    outcome.unwrap_or_else(|_| {
        client.limits.count(Rejection::SlowClient);
        let detail = format!("the body must arrive within {timeout:?}; send it again");
        Err(Problem::new(StatusCode::REQUEST_TIMEOUT, detail))
    })
}

fn too_large(client: &Client, limit: usize) -> Problem {
    client.limits.count(Rejection::TooLarge);
    let detail =
        format!("this body may have at most {limit} bytes; split it over several keys or requests");
    Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
}
