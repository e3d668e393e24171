//! Giving up the absent disks that the sweep waits for.

use std::sync::Arc;

use axum::Json;
use axum::extract::State;
use axum::http::StatusCode;
use bytes::Bytes;
use cartwheel_api::http::Problem;
use cartwheel_ring::Absence;

use crate::Admin;
use crate::api::{Accepted, AwaitedVolume, GivingUp};

/// Take absent disks for lost, so that expired carts are destroyed again. A renewal that only they have is lost too
#[utoipa::path(post, path = "/v1/admin/volumes/give-up", operation_id = "give_up_volumes", tag = "admin", request_body = GivingUp, responses(
    (status = 200, description = "They are given up", body = Accepted),
    (status = 409, description = "They cannot be given up now, and nothing was changed", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn give_up(
    State(admin): State<Arc<Admin>>,
    body: Bytes,
) -> Result<Json<Accepted>, Problem> {
    let GivingUp { volumes } = serde_json::from_slice(&body).map_err(|error| {
        let reason = format!("the order is malformed: {error}");
        Problem::new(StatusCode::BAD_REQUEST, reason)
    })?;
    tracing::info!(?volumes, "an operator asked to give up absent disks");
    let outcome = admin.change_members(move |node, now| {
        let (awaited, conflict) = (node.awaited_volumes(), StatusCode::CONFLICT);
        // Giving up one would end the wait for those that went with it.
        match awaited.iter().find(|it| !volumes.contains(&it.name())) {
            Some(other) => Err(Problem::new(
                conflict,
                format!(
                    "{} is awaited too, and the order must name them all; see `cartwheel status`",
                    other.name()
                ),
            )),
            None if node.give_up_volumes(now) => Ok(()),
            None => Err(Problem::new(
                conflict,
                "disks can be given up only once the upgrade is finished; run `cartwheel upgrade finish`",
            )),
        }
    });
    outcome.await?;
    Ok(Json(Accepted { accepted: true }))
}

pub(crate) fn shown(absence: &Absence) -> AwaitedVolume {
    AwaitedVolume {
        id: absence.name(),
        node: absence.member.clone(),
    }
}
