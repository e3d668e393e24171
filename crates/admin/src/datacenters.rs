//! Adding a data center, and retiring one. The admission key must sign either order.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use bytes::Bytes;
use cartwheel_api::http::Problem;
use cartwheel_protocol::WrongChange;
use cartwheel_ring::{Datacenters, Step, Verb};
use cartwheel_runtime::check_name;

use crate::Admin;
use crate::api::{Accepted, DatacenterChange, DatacenterOrder, Stage};

/// Let nodes join a new data center. It is filled once it has enough, and then counts toward quorums
#[utoipa::path(post, path = "/v1/admin/datacenters/{name}/add", operation_id = "add_datacenter", tag = "admin", params(("name" = String, Path)),
    request_body = Option<DatacenterOrder>, responses(
    (status = 200, description = "It is being added", body = Accepted),
    (status = 403, description = "The admission key has not signed the order", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "No data center can have that name", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "It cannot be added now, and nothing was changed", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn add(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Accepted>, Problem> {
    admin.change_datacenters(Verb::Add, name, &body).await
}

/// Take a data center out of the quorums. Its nodes own nothing once that is done, and can then be told to leave
#[utoipa::path(post, path = "/v1/admin/datacenters/{name}/remove", operation_id = "remove_datacenter", tag = "admin", params(("name" = String, Path)),
    request_body = Option<DatacenterOrder>, responses(
    (status = 200, description = "It is being retired", body = Accepted),
    (status = 403, description = "The admission key has not signed the order", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "There is no such data center", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "It cannot be retired now, and nothing was changed", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn retire(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Accepted>, Problem> {
    admin.change_datacenters(Verb::Retire, name, &body).await
}

impl Admin {
    async fn change_datacenters(
        self: &Arc<Self>,
        verb: Verb,
        name: String,
        body: &[u8],
    ) -> Result<Json<Accepted>, Problem> {
        check_name("a data center's name", &name)
            .map_err(|reason| Problem::new(StatusCode::NOT_FOUND, reason))?;
        tracing::info!(name, ?verb, "an operator asked to change the data centers");
        let order: DatacenterOrder = match body {
            [] => DatacenterOrder::default(),
            body => serde_json::from_slice(body).map_err(malformed)?,
        };
        let signature =
            (order.signature.map(|it| BASE64.decode(it)).transpose()).map_err(malformed)?;
        let outcome = self.change_members(move |node, now| {
            let Some(mut change) = node.draft_change(verb, &name).map_err(wrong_change)? else {
                return Ok(());
            };
            change.number = order.number.unwrap_or(change.number);
            change.nodes = (order.nodes.map_or(change.nodes, u32::from))
                .max(node.layout().replicas_per_dc as u32);
            node.begin_change(now, &change, signature)
                .map_err(wrong_change)
        });
        outcome.await?;
        Ok(Json(Accepted { accepted: true }))
    }
}

pub(crate) fn under_way(datacenters: &Datacenters) -> Option<DatacenterChange> {
    let change = datacenters.change()?;
    let stage = match (change.verb, change.step) {
        _ if datacenters.is_cancelled() => Stage::Cancelled,
        (Verb::Add, Step::Ordered) => Stage::Open,
        (Verb::Add, _) => Stage::Filling,
        (Verb::Retire, _) => Stage::Retiring,
    };
    Some(DatacenterChange {
        dc: change.dc.clone(),
        stage,
        nodes: change.nodes,
    })
}

fn malformed(error: impl std::fmt::Display) -> Problem {
    Problem::new(
        StatusCode::BAD_REQUEST,
        format!("the order is malformed: {error}"),
    )
}

fn wrong_change(error: WrongChange) -> Problem {
    let status = match error {
        WrongChange::Unknown(_) => StatusCode::NOT_FOUND,
        WrongChange::Unsigned | WrongChange::Forged => StatusCode::FORBIDDEN,
        _ => StatusCode::CONFLICT,
    };
    Problem::new(status, error.to_string())
}
