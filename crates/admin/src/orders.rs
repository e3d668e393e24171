//! The endpoints that tell nodes to do something other than change the ring.

use std::sync::Arc;
use std::time::Duration;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use cartwheel_api::http::Problem;
use cartwheel_ring::NodeId;
use cartwheel_runtime::{Link, Stopped};
use serde::{Deserialize, Serialize};
use utoipa::{IntoParams, ToSchema};

use crate::Admin;
use crate::api::{
    Accepted, AcceptedLoss, Backup, Cut, Outcomes, Pacing, Prepared, Retune, Settling,
};
use crate::backup::check_backup_name;
use crate::roll_call::Order;

/// Have every member compare its Merkle trees with the other replicas' now
#[utoipa::path(post, path = "/v1/admin/repair", tag = "admin",
    responses((status = 200, description = "Who has begun", body = Outcomes<Accepted>), Problem))]
pub(crate) async fn start_repair(
    State(admin): State<Arc<Admin>>,
) -> Result<Json<Outcomes<Accepted>>, Problem> {
    Ok(Json(admin.call_roll(Order::Repair).await?.into()))
}

/// Give up the rows that salvages could not read, wherever too few owners are whole to make up for them
#[utoipa::path(post, path = "/v1/admin/accept-loss", tag = "admin",
    responses((status = 200, description = "Who has done so", body = Outcomes<AcceptedLoss>), Problem))]
pub(crate) async fn accept_loss(
    State(admin): State<Arc<Admin>>,
) -> Result<Json<Outcomes<AcceptedLoss>>, Problem> {
    Ok(Json(admin.call_roll(Order::AcceptLoss).await?.into()))
}

#[derive(Clone, Serialize, Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Recency {
    /// Writes that were saved in the last so many milliseconds do not matter. Give the time since the first request.
    #[serde(default)]
    within_ms: i64,
}

/// Have every member bring saved writes to their owners now. Repeat the request to see whom each still waits for
// A GET, since it changes nothing that a client can read, and an export needs only the read role.
#[utoipa::path(get, path = "/v1/admin/settling", tag = "admin", params(Recency),
    responses((status = 200, description = "How far each member has got", body = Outcomes<Settling>), Problem))]
pub(crate) async fn settle(
    State(admin): State<Arc<Admin>>,
    Query(recency): Query<Recency>,
) -> Result<Json<Outcomes<Settling>>, Problem> {
    Ok(Json(admin.call_roll(Order::Settle(recency)).await?.into()))
}

impl Admin {
    pub(crate) async fn settle(&self, recency: Recency) -> Result<Settling, Stopped> {
        let within = Duration::from_millis(recency.within_ms.max(0) as u64);
        let settling = self.handle.with_node(move |node, now| {
            let awaited = node.settle(now, within);
            let name_of = |id| {
                let mut members = node.members().present();
                Some(members.find(|it| it.0 == id)?.1.name.clone())
            };
            let mut unheard = node.unheard_since(now.saturating_sub(within));
            unheard.retain(|id| awaited.iter().any(|it| it.contains_key(id)));
            let named = |(id, left)| Some((name_of(id)?, left));
            Settling {
                awaited: awaited.map(|it| it.into_iter().filter_map(named).collect()),
                unheard: unheard.into_iter().filter_map(name_of).collect(),
            }
        });
        settling.await
    }
}

/// Change the pacing of background work on every member, until it restarts
#[utoipa::path(patch, path = "/v1/admin/pacing", tag = "admin", request_body = Retune,
    responses((status = 200, description = "Each member's pacing now", body = Outcomes<Pacing>), Problem))]
pub(crate) async fn retune(
    State(admin): State<Arc<Admin>>,
    Json(retune): Json<Retune>,
) -> Result<Json<Outcomes<Pacing>>, Problem> {
    retune
        .check()
        .map_err(|reason| Problem::new(StatusCode::BAD_REQUEST, reason))?;
    Ok(Json(admin.call_roll(Order::Retune(retune)).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Occasion {
    /// The number that `POST /v1/admin/cuts` gave.
    cut: i64,
}

/// Have every member say what it answers for, once that is on its disk. This is a backup's first step
#[utoipa::path(post, path = "/v1/admin/backups", tag = "admin",
    responses((status = 200, description = "What each member answers for", body = Outcomes<Prepared>), Problem))]
pub(crate) async fn prepare_backup(
    State(admin): State<Arc<Admin>>,
) -> Result<Json<Outcomes<Prepared>>, Problem> {
    Ok(Json(admin.call_roll(Order::PrepareBackup).await?.into()))
}

/// Have members set their disks aside as of one moment, for a backup. Writes wait meanwhile, for about a round trip
#[utoipa::path(post, path = "/v1/admin/cuts", tag = "admin",
    request_body(content = Option<String>, content_type = "text/plain", description = "The members that are to take part, one to a line. Any after an empty line are slow, and are given longer"),
    responses((status = 200, description = "Who took part", body = Cut), Problem))]
pub(crate) async fn cut(
    State(admin): State<Arc<Admin>>,
    names: String,
) -> Result<Json<Cut>, Problem> {
    let mut names = names.lines();
    let prompt = names.by_ref().take_while(|name| !name.is_empty());
    let prompt = prompt.map(NodeId::of).collect();
    // In a task of its own, so that the barriers are lifted even if the client goes away.
    let cut = tokio::spawn(admin.lead_cut(names.map(NodeId::of).collect(), prompt));
    Ok(Json(cut.await.map_err(|_| Stopped)??))
}

/// Have every member copy its part of a cut to its backup directory. Repeat the request to see how far each has got
#[utoipa::path(put, path = "/v1/admin/backups/{name}", tag = "admin",
    params(("name" = String, Path, pattern = "^[A-Za-z0-9_-][A-Za-z0-9_.-]{0,62}$"), Occasion),
    responses((status = 200, description = "The state of each member's copy", body = Outcomes<Backup>), Problem))]
pub(crate) async fn back_up(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Query(Occasion { cut }): Query<Occasion>,
) -> Result<Json<Outcomes<Backup>>, Problem> {
    check_backup_name(&name).map_err(|reason| Problem::new(StatusCode::BAD_REQUEST, reason))?;
    let order = Order::Backup { cut, name };
    Ok(Json(admin.call_roll(order).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Verdict {
    /// It has every write that was not degraded, and so counts as the last backup.
    #[param(nullable = false)]
    complete: Option<bool>,
}

/// Have every member put a statement of what a backup holds into its copy
#[utoipa::path(put, path = "/v1/admin/backups/{name}/coverage", tag = "admin",
    params(("name" = String, Path), Occasion, Verdict), request_body(content = String, content_type = "text/plain"),
    responses((status = 200, description = "Who has done so", body = Outcomes<Accepted>), Problem))]
pub(crate) async fn note_coverage(
    State(admin): State<Arc<Admin>>,
    Query(Occasion { cut }): Query<Occasion>,
    Query(Verdict { complete }): Query<Verdict>,
    text: String,
) -> Result<Json<Outcomes<Accepted>>, Problem> {
    if text.is_empty() {
        return Err(Problem::new(
            StatusCode::BAD_REQUEST,
            "the body must say what the backup covers",
        ));
    }
    Ok(Json(
        admin
            .call_roll(Order::NoteCoverage {
                cut,
                text,
                is_complete: complete == Some(true),
            })
            .await?
            .into(),
    ))
}

#[derive(Serialize, Deserialize, ToSchema)]
#[serde(deny_unknown_fields)]
pub(crate) struct Links {
    /// Each has `to` (a data center or a node), and any of `delay_ms`, `jitter_ms`, `loss` and `cut`.
    #[schema(value_type = Vec<Object>, example = json!([{"to": "west", "delay_ms": 14, "loss": 0.001}]))]
    links: Vec<Link>,
}

/// The shaping of what this node sends to its peers
#[utoipa::path(get, path = "/v1/admin/links", tag = "admin",
    responses((status = 200, description = "Empty unless it has been set", body = Links), Problem))]
pub(crate) async fn links(State(admin): State<Arc<Admin>>) -> Json<Links> {
    Json(Links {
        links: admin.handle.peers().links(),
    })
}

/// Delay, drop or cut what this node sends to its peers. Needs `--allow-faults`
#[utoipa::path(put, path = "/v1/admin/links", tag = "admin", request_body = Links, responses(
    (status = 200, description = "These have replaced the old shaping", body = Links),
    (status = 403, description = "Faults are not allowed", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn set_links(
    State(admin): State<Arc<Admin>>,
    Json(new): Json<Links>,
) -> Result<Json<Links>, Problem> {
    if !admin.allow_faults {
        return Err(Problem::new(
            StatusCode::FORBIDDEN,
            "link shaping is for tests: start the node with --allow-faults",
        ));
    }
    let peers = admin.handle.peers();
    peers
        .set_links(new.links)
        .map_err(|wrong| Problem::new(StatusCode::BAD_REQUEST, wrong.to_string()))?;
    Ok(Json(Links {
        links: peers.links(),
    }))
}
