//! Having a member leave, and removing one. The admission key must sign either order.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, State};
use axum::http::StatusCode;
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use bytes::Bytes;
use cartwheel_api::http::Problem;
use cartwheel_protocol::WrongMember;
use cartwheel_ring::{Members, NodeId, Order, SignedOrder};
use cartwheel_runtime::{FIRST_REMOVAL_NUMBER, check_name, removal_number};

use crate::Admin;
use crate::api::{Accepted, Dismissal, Draft, Removed};

/// What an order to leave or to remove must say, for `cartwheel` to sign it
#[utoipa::path(get, path = "/v1/admin/members/{name}/order", tag = "admin", params(("name" = String, Path)), responses(
    (status = 200, description = "Nothing was changed", body = Draft),
    (status = 404, description = "No node can have that name", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "It is a machine's name", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn draft(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
) -> Result<Json<Draft>, Problem> {
    admin.draft(name).await.map(Json)
}

/// Tell a member to hand everything over and exit
#[utoipa::path(post, path = "/v1/admin/members/{name}/leave", tag = "admin", params(("name" = String, Path)),
    request_body = Option<Dismissal>, responses(
    (status = 200, description = "The member is leaving", body = Accepted),
    (status = 403, description = "The admission key has not signed the order", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "There is no such member", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "Fewer than W active members would remain, or the order is out of date", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn leave(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Accepted>, Problem> {
    tracing::info!(name, "an operator asked a member to leave");
    let signed = order_in(&body, false)?;
    let outcome = admin.change_members(move |node, now| match signed {
        Some(order) => node.obey(now, &name, order).map_err(wrong_member),
        None => node.leave(now, &name).map_err(wrong_member),
    });
    outcome.await?;
    Ok(Json(Accepted { accepted: true }))
}

/// Take a dead member off the ring, giving up whatever only it held, and revoke its credentials. For a name that is
/// not on the ring, even one that never joined, only revoke them
#[utoipa::path(post, path = "/v1/admin/members/{name}/remove", tag = "admin", params(("name" = String, Path)),
    request_body = Option<Dismissal>, responses(
    (status = 200, description = "The member is off the ring", body = Removed),
    (status = 403, description = "The admission key has not signed the order", body = Problem, content_type = "application/problem+json"),
    (status = 404, description = "No node can have that name", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "It is the last member or a machine's name, or the order is out of date", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn remove(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    body: Bytes,
) -> Result<Json<Removed>, Problem> {
    tracing::info!(name, "an operator asked to remove a member");
    let signed = order_in(&body, true)?;
    let draft = admin.draft(name.clone()).await?;
    let removal = (signed.as_ref().and_then(|it| it.order.removal)).unwrap_or(draft.removal);
    if removal < admin.lowest_removal(&name) {
        return Err(wrong_member(WrongMember::Outdated(name)));
    }
    let outcome = admin.change_members(move |node, now| {
        match signed {
            Some(order) => node.obey(now, &name, order),
            None => node.remove(now, &name, removal),
        }
        .map_err(wrong_member)?;
        let listed = node.members().get(NodeId::of(&name));
        Ok(listed.and_then(|it| it.revoked_until).unwrap_or(removal))
    });
    Ok(Json(Removed {
        accepted: true,
        removal: outcome.await?,
    }))
}

impl Admin {
    async fn draft(&self, name: String) -> Result<Draft, Problem> {
        check_name("a node's name", &name)
            .map_err(|reason| Problem::new(StatusCode::NOT_FOUND, reason))?;
        let lowest = self.lowest_removal(&name);
        let draft = self.handle.with_node(move |node, now| {
            ensure_no_machine(node.members(), &name)?;
            let at_least = removal_number(node.date_of_removal(now)).max(lowest);
            let order = node.draft_order(&name, Some(at_least));
            Ok(Draft {
                generation: order.generation,
                removal: order.removal.unwrap_or(at_least),
            })
        });
        draft.await?
    }

    /// A credential that is in use is revoked even if it follows a removal that never was.
    fn lowest_removal(&self, name: &str) -> u64 {
        let in_use = self.handle.peers().latest_credential_of(name);
        FIRST_REMOVAL_NUMBER.max(in_use.unwrap_or_default())
    }
}

/// Revoking a machine's name would shut none of its nodes out. That is refused, unless a node has had the name too.
fn ensure_no_machine(members: &Members, name: &str) -> Result<(), Problem> {
    let is_node = (members.get(NodeId::of(name)))
        .is_some_and(|it| !it.phase.is_gone() || it.incarnation.term > 0);
    let on_it = members.present().filter(|(_, it)| it.machine == name);
    let mut nodes = Vec::from_iter(on_it.map(|(_, it)| it.name.as_str()));
    if is_node || nodes.is_empty() {
        return Ok(());
    }
    nodes.sort_unstable();
    let nodes = nodes.join(", ");
    let detail = format!(
        "{name} is a machine, not a node, so nothing was changed; give the command --machine, or remove each of its nodes: {nodes}"
    );
    Err(Problem::new(StatusCode::CONFLICT, detail))
}

fn order_in(body: &[u8], is_removal: bool) -> Result<Option<SignedOrder>, Problem> {
    let wrong = |reason: &str| {
        Problem::new(
            StatusCode::BAD_REQUEST,
            format!("the order is malformed: {reason}"),
        )
    };
    if body.is_empty() {
        return Ok(None);
    }
    let body: Dismissal =
        serde_json::from_slice(body).map_err(|error| wrong(&error.to_string()))?;
    let Some(given) = body.order else {
        return Ok(None);
    };
    if given.removal.is_some() != is_removal {
        return Err(wrong("a removal has a number, and a leave has none"));
    }
    Ok(Some(SignedOrder {
        order: Order {
            generation: given.generation,
            removal: given.removal,
        },
        signature: (BASE64.decode(given.signature))
            .map_err(|_| wrong("its signature is not base64"))?,
    }))
}

pub(crate) fn wrong_member(error: WrongMember) -> Problem {
    let status = match error {
        WrongMember::Unknown(_) => StatusCode::NOT_FOUND,
        WrongMember::Last(_) | WrongMember::Needed(_) | WrongMember::Outdated(_) => {
            StatusCode::CONFLICT
        }
        WrongMember::Unsigned | WrongMember::Forged => StatusCode::FORBIDDEN,
    };
    Problem::new(status, error.to_string())
}
