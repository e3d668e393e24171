//! `/v1/objects/KEY`.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Request, State};
use axum::http::HeaderMap;
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_protocol::{Edit, Found};
use cartwheel_ring::Key;
use serde::Serialize;
use utoipa::ToSchema;

use super::extract::{self, IDEMPOTENCY_KEY, ObjectKey, Query};
use super::parameters::{KeyPath, ReadQuery, WriteHeaders, WriteQuery};
use super::{Problem, Receipt, Reservation, is_zero, save};
use crate::check::encode_page;
use crate::listener::Shared;

#[derive(Serialize, ToSchema)]
pub struct Page {
    /// More than one if puts were concurrent.
    versions: Vec<Version>,
    /// Covers this page's versions, and no other live one.
    context: String,
    /// Fewer than R caught-up owners answered, so recent writes may be missing.
    degraded: bool,
    /// How many members are known to be out of reach, or to have no disk. Absent if none is. With W or more, a degraded write
    /// may be missing although the read is not degraded.
    #[schema(required = false)]
    #[serde(skip_serializing_if = "is_zero")]
    unheard: usize,
    /// Pass it as `page` for more versions.
    #[schema(required)]
    next: Option<String>,
}

#[derive(Debug, Serialize, ToSchema)]
pub struct Version {
    #[schema(content_encoding = "base64")]
    pub value: String,
}

/// Any bytes, up to 1 MiB.
#[derive(ToSchema)]
#[schema(value_type = String, format = Binary)]
#[expect(dead_code, reason = "it describes a body")]
struct Value(Vec<u8>);

pub fn versions(found: &Found) -> Vec<Version> {
    found
        .values
        .iter()
        .map(|value| Version {
            value: BASE64.encode(value),
        })
        .collect()
}

/// Read an object's versions
#[utoipa::path(
    get, path = "/v1/objects/{key}", tag = "objects",
    params(
        KeyPath, ReadQuery,
        ("page" = Option<String>, Query, nullable = false, description = "The `next` of the page before"),
    ),
    responses((status = 200, body = Page, description = "A page of versions. An unknown key has none"), Problem),
)]
pub async fn read_object(
    State(shared): State<Arc<Shared>>,
    ObjectKey(key): ObjectKey,
    query: Query,
    reservation: Reservation,
) -> Result<Json<Page>, Problem> {
    let store = &shared.store;
    let found = reservation
        .read(store, query.read(&store.checker, key.clone())?)
        .await?;
    let page = Page {
        versions: versions(&found),
        context: store.context(&key, &found),
        degraded: found.degraded,
        unheard: found.unheard,
        next: found.next.as_ref().map(encode_page),
    };
    Ok(Json(page))
}

/// Put a version
#[utoipa::path(
    put, path = "/v1/objects/{key}", tag = "objects",
    params(
        KeyPath, WriteQuery, WriteHeaders,
        ("Cartwheel-Context" = Option<String>, Header, nullable = false, description = "The versions to replace"),
    ),
    request_body(content = Option<Value>, content_type = "application/octet-stream"),
    responses((status = 200, body = Receipt, description = "Saved"), Problem),
)]
pub async fn put_object(
    State(shared): State<Arc<Shared>>,
    ObjectKey(key): ObjectKey,
    query: Query,
    reservation: Reservation,
    request: Request,
) -> Result<Json<Receipt>, Problem> {
    let (head, body) = request.into_parts();
    write(
        &shared,
        &reservation,
        key,
        Edit::Put(extract::body(body).await),
        query,
        &head.headers,
    )
    .await
}

/// Delete versions
#[utoipa::path(
    delete, path = "/v1/objects/{key}", tag = "objects",
    params(
        KeyPath, WriteQuery, WriteHeaders,
        ("Cartwheel-Context" = String, Header, description = "The versions to delete"),
    ),
    responses((status = 200, body = Receipt, description = "Saved"), Problem),
)]
pub async fn delete_object(
    State(shared): State<Arc<Shared>>,
    ObjectKey(key): ObjectKey,
    query: Query,
    reservation: Reservation,
    headers: HeaderMap,
) -> Result<Json<Receipt>, Problem> {
    write(&shared, &reservation, key, Edit::Delete, query, &headers).await
}

async fn write(
    shared: &Shared,
    reservation: &Reservation,
    key: Key,
    edit: Edit,
    query: Query,
    headers: &HeaderMap,
) -> Result<Json<Receipt>, Problem> {
    let context = extract::header(headers, "cartwheel-context")?;
    let idempotency_key = extract::header(headers, IDEMPOTENCY_KEY)?;
    save(
        shared,
        reservation,
        shared
            .store
            .checker
            .write(key, edit, context, query.w, idempotency_key)?,
    )
    .await
}
