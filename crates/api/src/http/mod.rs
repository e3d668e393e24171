//! The HTTP door. Its OpenAPI document is generated from the handlers.

mod batch;
mod body;
mod carts;
mod changes;
mod checks;
mod collections;
mod connection;
mod deadline;
mod details;
mod extract;
mod fast_path;
mod guard;
mod handover;
mod hearing;
mod lines;
mod listing;
mod merge;
mod modifiers;
mod objects;
mod parameters;
mod plain;
mod problem;
mod reservation;
mod ring;
mod take;

use std::sync::Arc;

use axum::extract::State;
use axum::http::StatusCode;
use axum::http::header::CONTENT_TYPE;
use axum::routing::get;
use axum::{Json, Router};
use bytes::Bytes;
use cartwheel_causal::Change;
use cartwheel_protocol::{Edit, Saved, Write};
use cartwheel_ring::Key;
use serde::Serialize;
use utoipa::openapi::Required;
use utoipa::openapi::security::{Http, HttpAuthScheme, SecurityRequirement, SecurityScheme};
use utoipa::{OpenApi, ToSchema};
use utoipa_axum::router::OpenApiRouter;
use utoipa_axum::routes;

pub(crate) use self::carts::decode_write;
pub use self::carts::{Cart, items, room_for};
pub use self::checks::Checks;
pub(crate) use self::connection::{serve_connection, too_many_connections_response};
pub use self::extract::{CartKey, ObjectKey};
pub(crate) use self::extract::{Query, key_in};
pub use self::guard::CLUSTER_HEADER;
pub use self::objects::{Version, versions};
pub(crate) use self::plain::Plain;
pub use self::problem::Problem;
pub use self::reservation::Reservation;
pub use crate::check::{decode_page, encode_page, value as check_value};
use crate::limits::Client;
use crate::listener::Shared;
use crate::store::{Failure, Store};

#[derive(OpenApi)]
#[openapi(
    info(
        title = "Cartwheel",
        description = "A leaderless, always-writable store for shopping carts."
    ),
    components(schemas(Problem))
)]
struct Api;

pub(crate) fn router(shared: &Arc<Shared>, admin: OpenApiRouter) -> Router {
    let (router, mut api) = OpenApiRouter::with_openapi(Api::openapi())
        .routes(routes!(carts::read_cart, carts::write_cart))
        .routes(routes!(deadline::put_deadline, deadline::delete_deadline))
        .routes(routes!(merge::merge_carts))
        .routes(routes!(lines::read_lines))
        .routes(routes!(take::take_cart))
        .routes(routes!(batch::read_carts))
        .routes(routes!(ring::read_ring))
        .routes(routes!(changes::read_changes))
        .routes(routes!(listing::list_carts))
        .routes(routes!(listing::list_objects))
        .routes(routes!(
            objects::read_object,
            objects::put_object,
            objects::delete_object
        ))
        .routes(routes!(ready))
        .routes(routes!(quorum))
        .routes(routes!(reads))
        .with_state(shared.clone())
        .merge(admin)
        .split_for_parts();

    // Declared as an `Option`, a body would be one of an object and null, which some generated clients cannot leave out.
    for path in [merge::PATH, take::PATH] {
        let post = api
            .paths
            .paths
            .get_mut(path)
            .and_then(|it| it.post.as_mut());
        let body = post.and_then(|it| it.request_body.as_mut());
        body.expect("it has been routed").required = Some(Required::False);
    }
    let bearer = SecurityScheme::Http(Http::new(HttpAuthScheme::Bearer));
    api.components
        .get_or_insert_default()
        .add_security_scheme("token", bearer);
    api.security = Some(vec![
        SecurityRequirement::default(),
        SecurityRequirement::new("token", [""; 0]),
    ]);
    let document = Bytes::from(api.to_json().expect("a document is plain data"));

    router
        .route("/openapi.json", get(async move || ([(CONTENT_TYPE, "application/json")], document)))
        .method_not_allowed_fallback(async || {
            Problem::new(StatusCode::METHOD_NOT_ALLOWED, "use one of the methods in the Allow header")
        })
        .fallback(async || {
            let detail =
                "no such path; /openapi.json lists them. A key cannot be empty, and its slashes must be %2F";
            Problem::new(StatusCode::NOT_FOUND, detail)
        })
}

const READY_PATH: &str = "/health/ready";
const QUORUM_PATH: &str = "/health/quorum";
const READS_PATH: &str = "/health/reads";
/// The admin API serves this one.
pub const STOPPABLE_PATH: &str = "/health/stoppable";

#[derive(Serialize, ToSchema)]
struct Ready {
    ready: bool,
    /// What an operator should look into, though the node serves.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    warning: Option<&'static str>,
}

impl Ready {
    /// Anyone may ask, so the warning leaves the details to the log.
    fn of(shared: &Shared) -> Result<Self, Problem> {
        if shared.checks.is_stopping() {
            return Err(Problem::new(
                StatusCode::NOT_FOUND,
                "this node is stopping; use another",
            ));
        }
        if shared.store.handle.is_name_contested() {
            let detail = "this node is finding out whether another process holds its name";
            return Err(Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail));
        }
        if shared.store.handle.is_rejected() {
            return Err(Problem::new(
                StatusCode::SERVICE_UNAVAILABLE,
                cartwheel_runtime::REJECTED,
            ));
        }
        let fault = shared.credentials.tokens_file_fault();
        Ok(Self {
            ready: true,
            warning: fault.map(|_| "the tokens file is wrong; see the node's log"),
        })
    }
}

/// Whether this node serves
#[utoipa::path(get, path = READY_PATH, tag = "health", responses(
    (status = 200, body = Ready, description = "It does"),
    (status = 404, body = Problem, content_type = "application/problem+json", description = "It is stopping"),
    (status = 503, body = Problem, content_type = "application/problem+json", description = "Not yet"),
))]
async fn ready(State(shared): State<Arc<Shared>>) -> Result<Json<Ready>, Problem> {
    Ready::of(&shared).map(Json)
}

/// Whether this node can save a write
///
/// Point the health check of a load balancer within a data center here.
#[utoipa::path(get, path = QUORUM_PATH, tag = "health", responses(
    (status = 200, body = Ready, description = "It serves, and reaches W nodes"),
    (status = 404, body = Problem, content_type = "application/problem+json", description = "It is stopping, and still answers what it has begun"),
    (status = 503, body = Problem, content_type = "application/problem+json", description = "It does not"),
))]
async fn quorum(State(shared): State<Arc<Shared>>) -> Result<Json<Ready>, Problem> {
    shared.checks.note_balancer();
    let ready = Ready::of(&shared)?;
    match (shared
        .store
        .handle
        .with_node(|node, _| node.can_save_writes()))
    .await?
    {
        true => Ok(Json(ready)),
        false => Err(Problem::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "this node reaches too few others to save a write; use another",
        )),
    }
}

/// Whether this node can save a write, and read most keys without being degraded
///
/// Point the health check of a load balancer that chooses between data centers here. It fails within 5 s of a cut.
#[utoipa::path(get, path = READS_PATH, tag = "health", responses(
    (status = 200, body = Ready, description = "It reaches W nodes, and R owners of at least half the keys"),
    (status = 404, body = Problem, content_type = "application/problem+json", description = "It is stopping, and still answers what it has begun"),
    (status = 503, body = Problem, content_type = "application/problem+json", description = "It does not"),
))]
async fn reads(State(shared): State<Arc<Shared>>) -> Result<Json<Ready>, Problem> {
    let ready = quorum(State(shared.clone())).await;
    match shared.store.can_read().await? || ready.is_err() {
        true => ready,
        false => Err(Problem::new(
            StatusCode::SERVICE_UNAVAILABLE,
            "this node reaches too few owners of most keys, so its reads may be stale; use another data center if one is in reach",
        )),
    }
}

/// The write is on disk at W nodes.
#[derive(Serialize, ToSchema)]
struct Receipt {
    /// Pass it as `after`, and a read includes this write or says that it is degraded.
    token: String,
    /// The context to edit with next, if the write had one.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    context: Option<String>,
    /// The new deadline in milliseconds since 1970, if the write had `expires_in` and left something in the cart.
    #[serde(skip_serializing_if = "Option::is_none")]
    #[schema(nullable = false)]
    expires_at: Option<i64>,
    /// A fallback counted toward W, or those that confirmed disagree about the ring. With `expires_in`, also if the cart's old
    /// deadline may have been missed. A later one would then still count.
    degraded: bool,
}

impl Receipt {
    /// Makes the write.
    async fn of(
        store: &Store,
        client: &Client,
        write: impl Into<Box<Write>>,
    ) -> Result<(Self, Saved), Problem> {
        let write = write.into();
        let (key, problem) = (write.key.clone(), problem_of(&write));
        let saved = store.write(client, write).await.map_err(problem)?;
        Ok((Self::for_saved(store, &key, &saved), saved))
    }

    fn for_saved(store: &Store, key: &Key, saved: &Saved) -> Self {
        let (token, context) = store.receipt(key, saved);
        Self {
            token,
            context,
            expires_at: None,
            degraded: saved.degraded,
        }
    }
}

fn is_zero(count: &usize) -> bool {
    *count == 0
}

/// How to report a write's failure.
fn problem_of(write: &Write) -> fn(Failure) -> Problem {
    match is_safe_to_repeat(write) {
        true => Problem::of_repeatable,
        false => Problem::from,
    }
}

/// A removal takes only what its context saw, however often it is made.
fn is_safe_to_repeat(write: &Write) -> bool {
    write.idempotency_key.is_some() || only_removes(write)
}

fn only_removes(write: &Write) -> bool {
    let removes = |change: &Change| matches!(change, Change::Remove { .. } | Change::Clear);
    matches!(write.edit, Edit::Delete)
        || matches!(&write.edit, Edit::Cart(changes) if changes.iter().all(removes))
}

async fn save(
    shared: &Shared,
    reservation: &Reservation,
    write: Write,
) -> Result<Json<Receipt>, Problem> {
    Receipt::of(&shared.store, reservation.client(), write)
        .await
        .map(|(receipt, _)| Json(receipt))
}
