//! Finishing a rolling upgrade, by raising every member's [level](cartwheel_runtime::Level).
//!
//! One node that obeys is enough, since its messages raise the others. The check beforehand spares the operator an outage, and no
//! answer depends on it: a node on the old build is shut out, as if it were down.

use std::sync::Arc;

use axum::Json;
use axum::extract::{Query, State};
use axum::http::StatusCode;
use cartwheel_api::http::Problem;
use cartwheel_runtime::Stopped;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::Admin;
use crate::api::{Outcomes, Release};
use crate::roll_call::Order;

/// The release that each member runs, and the level that it is at
#[utoipa::path(get, path = "/v1/admin/upgrade", tag = "admin",
    responses((status = 200, description = "What each member says", body = Outcomes<Release>), Problem))]
pub(crate) async fn releases(
    State(admin): State<Arc<Admin>>,
) -> Result<Json<Outcomes<Release>>, Problem> {
    Ok(Json(admin.call_roll(Order::Release).await?.into()))
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Absentees {
    /// Members that need not reply, with commas between them. They can come back only on the new release.
    #[serde(default)]
    without: String,
}

/// Have every member use the new release's messages and disk format. There is no way back
#[utoipa::path(post, path = "/v1/admin/upgrade/finish", tag = "admin", params(Absentees), responses(
    (status = 200, description = "Each member's level now. Any that is behind follows by itself", body = Outcomes<Release>),
    (status = 409, description = "Some member may be unable to, so nothing was changed", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn finish_upgrade(
    State(admin): State<Arc<Admin>>,
    Query(Absentees { without }): Query<Absentees>,
) -> Result<Json<Outcomes<Release>>, Problem> {
    let level = level_to_finish(&admin.call_roll(Order::Release).await?.into(), &without)
        .map_err(|reason| Problem::new(StatusCode::CONFLICT, reason))?;
    Ok(Json(admin.call_roll(Order::Raise { level }).await?.into()))
}

fn level_to_finish(said: &Outcomes<Release>, without: &str) -> Result<u8, String> {
    let releases = || said.nodes.iter().map(|it| &it.outcome);
    let newest = releases().max_by_key(|it| it.newest_level);
    let newest = newest.ok_or("no member has replied; try again")?;
    let level = newest.newest_level;
    if releases().any(|it| it.level == level) {
        return Ok(level);
    }
    let old = (said.nodes.iter()).filter(|it| it.outcome.newest_level < level);
    let old = Vec::from_iter(old.map(|it| it.node.as_str())).join(", ");
    let silent = said.unreachable.iter().map(String::as_str);
    let is_needed = |name: &&str| without.split(',').all(|it| it != *name);
    let silent = Vec::from_iter(silent.filter(is_needed)).join(", ");
    let stuck = (said.nodes.iter()).filter(|it| it.outcome.cannot_store);
    let stuck = Vec::from_iter(stuck.map(|it| it.node.as_str()).filter(is_needed)).join(", ");
    if !old.is_empty() {
        Err(format!(
            "these members do not have level {level}, so restart them on the new release first: {old}"
        ))
    } else if !silent.is_empty() {
        Err(format!(
            "these members did not reply, and may be on the old release: {silent}. Bring them back, remove them, or name \
             them in --without"
        ))
    } else if !stuck.is_empty() {
        Err(format!(
            "these members have full or failed disks, and may be shut out until they can write: {stuck}. Mend them, or name \
             them in --without"
        ))
    } else if releases().any(|it| it.members.is_none() || it.members != newest.members) {
        Err("the nodes do not yet agree on who the members are; try again".into())
    } else {
        Ok(level)
    }
}

impl Admin {
    pub(crate) async fn release(&self) -> Result<Release, Stopped> {
        let asked = self.handle.with_node(|node, _| {
            let (present, status) = (node.members().present(), node.status());
            let members = (node.is_founded()).then(|| present.fold(0, |all, (id, _)| all ^ id.0));
            (members, status.disk_is_full || !status.disk_works)
        });
        let (members, cannot_store) = asked.await?;
        Ok(Release {
            version: env!("CARGO_PKG_VERSION").into(),
            members,
            cannot_store,
            level: self.handle.level().in_force(),
            newest_level: self.handle.level().newest(),
        })
    }

    pub(crate) async fn raise_level(&self, level: u8) -> Result<Release, Stopped> {
        let handle = self.handle.clone();
        let raised = tokio::task::spawn_blocking(move || handle.level().raise_to(level));
        if let Err(error) = raised.await.map_err(|_| Stopped)? {
            tracing::error!(%error, "cannot finish the upgrade");
        }
        self.release().await
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::api::Outcome;

    /// Each node that replies has a level, a newest level and a mark of its members. They are called a, b and so on, and c is full.
    fn finish(
        nodes: &[(u8, u8, Option<u64>)],
        silent: &[&str],
        without: &str,
    ) -> Result<u8, String> {
        let said = |(&(level, newest_level, members), name): (_, char)| Outcome {
            node: name.into(),
            outcome: Release {
                version: String::new(),
                level,
                newest_level,
                members,
                cannot_store: name == 'c',
            },
        };
        let said = Outcomes {
            nodes: nodes.iter().zip('a'..).map(said).collect(),
            unreachable: silent.iter().map(|name| name.to_string()).collect(),
        };
        level_to_finish(&said, without)
    }

    const OLD: (u8, u8, Option<u64>) = (1, 1, Some(9));
    const NEW: (u8, u8, Option<u64>) = (1, 2, Some(9));

    #[test]
    fn every_member_must_have_the_level_or_be_both_silent_and_excused() {
        assert_eq!(finish(&[NEW, NEW], &[], ""), Ok(2));
        assert_eq!(finish(&[NEW], &["x", "y"], "y,x"), Ok(2));
        assert!(finish(&[NEW, OLD], &[], "b").unwrap_err().ends_with(": b"));
        assert!(
            finish(&[NEW], &["x", "xy"], "xy")
                .unwrap_err()
                .contains(": x.")
        );
    }

    #[test]
    fn a_member_whose_disk_is_full_is_not_shut_out_unasked() {
        assert!(finish(&[NEW; 3], &[], "").unwrap_err().contains(": c."));
        assert_eq!(finish(&[NEW; 3], &[], "c"), Ok(2));
    }

    /// A node on an empty disk may know of no member but itself, and its messages would raise all the others.
    #[test]
    fn a_member_that_nobody_has_asked_is_not_taken_for_ready() {
        assert!(finish(&[(1, 2, None)], &[], "").is_err());
        assert!(finish(&[NEW, (1, 2, Some(8))], &[], "").is_err());
    }

    #[test]
    fn a_finish_that_any_member_has_obeyed_can_be_repeated() {
        assert_eq!(finish(&[NEW, (2, 2, Some(9))], &["x"], ""), Ok(2));
        assert_eq!(finish(&[OLD, OLD], &["x"], ""), Ok(1));
    }
}
