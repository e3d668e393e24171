//! Who is on the ring, and what a change would move.

use std::collections::{BTreeMap, HashSet};
use std::sync::Arc;

use axum::Json;
use axum::extract::{Path, Query, State};
use axum::http::StatusCode;
use cartwheel_api::http::Problem;
use cartwheel_protocol::{MemberStatus, WrongMember};
use cartwheel_ring::{Layout, Member, Members, NodeId, Phase, Ring};
use cartwheel_runtime::check_name;
use serde::Deserialize;
use utoipa::IntoParams;

use crate::api::{self, MachinePreview, Preview, Share};
use crate::dismissals::wrong_member;
use crate::report::Report;
use crate::roll_call::Order;
use crate::{Admin, off_thread};

/// The members, and this node's own state
#[utoipa::path(get, path = "/v1/admin/status", tag = "admin", responses((status = 200, description = "As this node sees it", body = api::Status), Problem))]
pub(crate) async fn status(State(admin): State<Arc<Admin>>) -> Result<Json<api::Status>, Problem> {
    let (status, counters, datacenters) = admin
        .handle
        .with_node(|node, _| {
            (
                node.status(),
                node.counters(),
                node.ring().datacenters().clone(),
            )
        })
        .await?;
    let mut members: Vec<_> = status.members.iter().map(member).collect();
    members.sort_by(|a, b| (&a.dc, &a.name).cmp(&(&b.dc, &b.name)));
    let vitals = admin.vitals(&status, &counters);
    Ok(Json(api::Status {
        node: admin.name.clone(),
        shape: admin.shape(&datacenters),
        members,
        vitals,
    }))
}

fn member(
    MemberStatus {
        member,
        number,
        reachable,
        round_trip,
    }: &MemberStatus,
) -> api::Member {
    let redis = cartwheel_api::RedisAddress::of(member);
    let (redis_addr, redis_cluster_addr) = redis.map(|it| (it.plain, it.cluster)).unzip();
    api::Member {
        name: member.name.clone(),
        dc: member.dc.clone(),
        number: *number,
        machine: member.machine.clone(),
        rack: member.rack.clone(),
        reachable: *reachable,
        leaving: member.phase == Phase::Leaving,
        peer_addr: member.peer_addr.clone(),
        http_addr: member.http_addr.clone(),
        redis_addr,
        redis_cluster_addr,
        round_trip_ms: round_trip.map(|time| time.as_micros() as f64 / 1000.0),
    }
}

#[derive(Deserialize, IntoParams)]
#[into_params(parameter_in = Query)]
pub(crate) struct Change {
    /// The data center that the node would join. Without it, the member would leave or be removed.
    join: Option<String>,
}

/// What would move if this node joined, left or were removed
#[utoipa::path(get, path = "/v1/admin/members/{name}/preview", tag = "admin", params(("name" = String, Path), Change), responses(
    (status = 200, description = "Nothing was changed", body = Preview),
    (status = 404, description = "There is no such member or data center", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "It is a member already", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn preview(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
    Query(Change { join }): Query<Change>,
) -> Result<Json<Preview>, Problem> {
    check_name("a node's name", &name)
        .map_err(|reason| Problem::new(StatusCode::NOT_FOUND, reason))?;
    let (datacenters, status) = admin
        .handle
        .with_node(|node, _| {
            (
                node.ring().datacenters().in_use(node.members()),
                node.status(),
            )
        })
        .await?;
    let known = status
        .members
        .iter()
        .find(|known| known.member.name == name);
    let changed = match (known, join) {
        (Some(known), None) => having_left(&known.member),
        (None, Some(dc)) if datacenters.contains(&dc) => Member::new(&name, &dc),
        (None, Some(dc)) => {
            let detail = format!(
                "no data center is called {dc:?}; there are {}",
                datacenters.join(", ")
            );
            return Err(Problem::new(StatusCode::NOT_FOUND, detail));
        }
        (None, None) => return Err(wrong_member(WrongMember::Unknown(name))),
        (Some(_), Some(_)) => {
            return Err(Problem::new(
                StatusCode::CONFLICT,
                format!("{name} is a member already"),
            ));
        }
    };
    admin.preview(vec![changed]).await.map(Json)
}

/// What would move if all of this machine's nodes left or were removed
#[utoipa::path(get, path = "/v1/admin/machines/{name}/preview", tag = "admin", params(("name" = String, Path)), responses(
    (status = 200, description = "Nothing was changed", body = MachinePreview),
    (status = 404, description = "There is no such machine", body = Problem, content_type = "application/problem+json"),
    (status = 409, description = "Several data centers have a machine of that name", body = Problem, content_type = "application/problem+json"),
    Problem,
))]
pub(crate) async fn preview_machine(
    State(admin): State<Arc<Admin>>,
    Path(name): Path<String>,
) -> Result<Json<MachinePreview>, Problem> {
    let members = (admin.handle.with_node(|node, _| node.members().clone())).await?;
    let on_it = (members.all().map(|(_, it)| it))
        .filter(|it| it.machine == name && it.phase != Phase::Removed);
    let mut on_it = Vec::from_iter(on_it);
    on_it.sort_by_key(|it| (it.name.len(), &it.name));
    let Some(first) = on_it.first() else {
        let detail =
            format!("no machine is called {name:?}; `cartwheel status --machines` lists them");
        return Err(Problem::new(StatusCode::NOT_FOUND, detail));
    };
    if on_it.iter().any(|it| it.dc != first.dc) {
        let detail =
            format!("several data centers have a machine called {name}; name its nodes one by one");
        return Err(Problem::new(StatusCode::CONFLICT, detail));
    }
    let names = |are_gone: bool| {
        let chosen = on_it.iter().filter(|it| it.phase.is_gone() == are_gone);
        chosen.map(|it| it.name.clone()).collect()
    };
    let changed = Vec::from_iter(on_it.iter().map(|it| having_left(it)));
    Ok(Json(MachinePreview {
        nodes: names(false),
        former_nodes: names(true),
        preview: admin.preview(changed).await?,
    }))
}

fn having_left(member: &Member) -> Member {
    Member {
        phase: Phase::Left,
        ..member.clone()
    }
}

impl Admin {
    /// There is at least one record, and all are of one data center.
    async fn preview(self: &Arc<Self>, changed: Vec<Member>) -> Result<Preview, Problem> {
        // Who answers now, not whom gossip has given up on: that takes seconds, and a removal is for good.
        let roll = self.call_roll::<Report>(Order::Report).await?;
        let up = (roll.replies.into_iter())
            .filter(|(_, report)| report.vitals.disk_works)
            .map(|(id, _)| id)
            .collect();
        let (layout, status) = self
            .handle
            .with_node(|node, _| (node.layout().clone(), node.status()))
            .await?;
        let disk_bytes = self.disk_bytes();
        off_thread(move || {
            let preview = compare(&layout, roll.members, &up, changed);
            let scale = |own: u64| {
                own.saturating_mul(preview.moving as u64) / status.owned_partitions.max(1) as u64
            };
            Preview {
                rows: scale(status.owned_rows),
                bytes: scale(disk_bytes),
                ..preview
            }
        })
        .await
    }
}

/// Draws the ring before and after some records change. The sizes are left at zero.
fn compare(
    layout: &Layout,
    mut members: Members,
    up: &HashSet<NodeId>,
    changed: Vec<Member>,
) -> Preview {
    let (ids, dc) = (
        Vec::from_iter(changed.iter().map(Member::id)),
        changed[0].dc.clone(),
    );
    let before = Ring::new(layout, &members);
    for record in changed {
        members.merge(Arc::new(record));
    }
    let after = Ring::new(layout, &members);

    let blank = |member: &Member| Share {
        node: member.name.clone(),
        before: 0,
        gains: 0,
        loses: 0,
    };
    let mut shares: BTreeMap<NodeId, Share> = members
        .all()
        .map(|(id, member)| (id, blank(member)))
        .collect();
    let terms = before.datacenters().terms();
    let (mut moving, mut short_of_owners, mut by_other_owners) = (0, 0, vec![0; terms.seats]);
    for partition in layout.all_partitions() {
        let (old, new) = (before.owners(partition), after.owners(partition));
        for owner in old.iter() {
            let share = shares.get_mut(owner).expect("owners are members");
            share.before += 1;
            share.loses += usize::from(!new.contains(owner));
        }
        for owner in new.iter().filter(|owner| !old.contains(owner)) {
            shares.get_mut(owner).expect("owners are members").gains += 1;
            moving += 1;
        }
        short_of_owners += usize::from(new.len() < terms.replicas);
        if old.iter().any(|owner| ids.contains(owner)) {
            by_other_owners[old
                .iter()
                .filter(|owner| !ids.contains(owner) && up.contains(owner))
                .count()] += 1;
        }
    }
    let mut shares: Vec<_> = shares
        .into_values()
        .filter(|share| share.gains + share.loses > 0)
        .collect();
    shares.sort_by_key(|share| std::cmp::Reverse(share.gains + share.loses));
    Preview {
        dc,
        moving,
        rows: 0,
        bytes: 0,
        shares,
        short_of_owners,
        by_other_owners,
    }
}
