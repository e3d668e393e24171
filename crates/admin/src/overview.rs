//! Puts the members' reports together. Nothing is gathered unless somebody asks.

use std::collections::{BTreeMap, HashMap};
use std::sync::Arc;
use std::time::{Duration, Instant};

use axum::extract::State as With;
use axum::http::header::CONTENT_TYPE;
use axum::response::IntoResponse;
use bytes::Bytes;
use cartwheel_api::http::{Problem, Reservation};
use cartwheel_protocol::FAR_BEHIND;
use cartwheel_ring::{Layout, Member, NodeId, Phase, Ring, Role};

use crate::api::{
    AwaitedVolume, Backlog, Datacenter, Health, HotKey, Level, Load, Node, Overview, Shape, State,
    Vitals, WorkKind,
};
use crate::forecast::Forecast;
use crate::quorums::Quorums;
use crate::report::{HOT_KEYS, Recent, Report};
use crate::roll_call::{Order, Roll};
use crate::{Admin, health, off_thread};

/// However many are looking, the members are asked no more often than this.
const REST: Duration = Duration::from_millis(500);

type Measure = fn(&Backlog) -> u64;
const WORK: [(WorkKind, Measure); 5] = [
    (WorkKind::Hints, |backlog| backlog.hints),
    (WorkKind::CatchingUp, |backlog| {
        backlog.catching_up.saturating_sub(backlog.moving_in)
    }),
    (WorkKind::MovingIn, |backlog| backlog.moving_in),
    (WorkKind::MovingOut, |backlog| backlog.moving_out),
    (WorkKind::Repair, |backlog| backlog.syncing),
];

#[derive(Default)]
pub(crate) struct Gathered {
    /// With the time at which its gathering began.
    latest: Option<(Instant, Bytes)>,
    forecasts: [Forecast; WORK.len()],
}

/// Every member's state, load and backlog, gathered by the node that is asked
#[utoipa::path(get, path = "/v1/admin/overview", tag = "admin", responses((status = 200, description = "Gathered since the request came", body = Overview), Problem))]
pub(crate) async fn overview(
    With(admin): With<Arc<Admin>>,
    reservation: Reservation,
) -> Result<impl IntoResponse, Problem> {
    let mut json = gather(admin).await?;
    if reservation.scope().is_limited() {
        json = off_thread(move || without_keys(&json)).await?;
    }
    Ok(([(CONTENT_TYPE, "application/json")], json))
}

fn without_keys(json: &[u8]) -> Bytes {
    let mut overview: serde_json::Value = serde_json::from_slice(json).expect("this node wrote it");
    overview["hot_keys"] = serde_json::json!([]);
    overview["hides_keys"] = true.into();
    overview.to_string().into()
}

async fn gather(admin: Arc<Admin>) -> Result<Bytes, Problem> {
    let asked = Instant::now();
    let mut gathered = admin.gathered.clone().lock_owned().await;
    // Never an answer from before the question: "settled" is what lets an operator stop the next node.
    match &gathered.latest {
        Some((began, bytes)) if *began > asked => return Ok(bytes.clone()),
        Some((began, _)) => tokio::time::sleep(REST.saturating_sub(began.elapsed())).await,
        None => {}
    }
    let began = Instant::now();
    let roll = admin.call_roll(Order::Report).await?;
    let (layout, awaited_volumes) = admin
        .handle
        .with_node(|node, _| (node.layout().clone(), node.awaited_volumes()))
        .await?;
    let bytes = off_thread(move || {
        let overview = summarise(
            &admin.name,
            admin.shape(&admin.datacenters(&roll.members)),
            &layout,
            &roll,
            awaited_volumes.iter().map(crate::volumes::shown).collect(),
            &mut gathered.forecasts,
        );
        let bytes = Bytes::from(serde_json::to_vec(&overview).expect("the overview is plain data"));
        gathered.latest = Some((began, bytes.clone()));
        bytes
    });
    bytes.await
}

fn summarise(
    me: &str,
    shape: Shape,
    layout: &Layout,
    roll: &Roll<Report>,
    awaited_volumes: Vec<AwaitedVolume>,
    forecasts: &mut [Forecast],
) -> Overview {
    let Roll {
        members,
        replies: reports,
    } = roll;
    let ring = Ring::new(layout, members);
    let mut shares = HashMap::<NodeId, usize>::new();
    let mut by_owners_up = vec![0; ring.datacenters().terms().seats + 1];
    for owners in layout
        .all_partitions()
        .map(|partition| ring.owners(partition))
    {
        owners
            .iter()
            .for_each(|owner| *shares.entry(*owner).or_default() += 1);
        let is_up = |owner: &&NodeId| {
            reports
                .get(owner)
                .is_some_and(|report| report.vitals.disk_works)
        };
        by_owners_up[owners.iter().filter(is_up).count()] += 1;
    }

    let node = |(id, member): &(NodeId, &Arc<Member>)| Node {
        name: member.name.clone(),
        machine: member.machine.clone(),
        state: state(member, reports.get(id)),
        leaving: member.phase == Phase::Leaving,
        http_addr: member.http_addr.clone(),
        partitions: shares.get(id).copied().unwrap_or(0),
        load: load(reports.get(id).into_iter()),
        vitals: reports.get(id).map(|report| report.vitals.clone()),
    };
    let datacenter = |name: &String| {
        let mut local: Vec<_> = members
            .present()
            .filter(|(_, member)| member.dc == *name)
            .collect();
        // Shorter names first puts east-9 before east-10.
        local.sort_by_key(|(_, member)| (member.name.len(), &member.name));
        let load = load(local.iter().filter_map(|(id, _)| reports.get(id)));
        let vitals = || (local.iter()).filter_map(|(id, _)| Some(&reports.get(id)?.vitals));
        Datacenter {
            name: name.clone(),
            owns_nothing: ring.datacenters().role_of(name) == Role::Idle,
            load,
            behind_seconds: vitals().map(|it| it.behind_seconds).max(),
            seconds_left: vitals().filter_map(|it| it.seconds_left).max(),
            nodes: local.iter().map(node).collect(),
        }
    };
    let work = WORK
        .iter()
        .zip(forecasts)
        .map(|((kind, measure), forecast)| {
            let left = reports
                .values()
                .map(|report| measure(&report.vitals.backlog))
                .sum();
            forecast.update(Instant::now(), *kind, left)
        });

    let mut overview = Overview {
        node: me.into(),
        shape,
        health: Health {
            level: Level::Settled,
            reasons: Vec::new(),
        },
        rings_agree: reports
            .values()
            .all(|report| report.members_digest == members.digest()),
        members_digest: members.digest(),
        load: load(reports.values()),
        datacenters: (ring.datacenters().in_use(members).iter())
            .map(datacenter)
            .collect(),
        change: crate::datacenters::under_way(ring.datacenters()),
        next_change: ring.datacenters().next_number(),
        awaited_volumes,
        by_owners_up,
        work: work.collect(),
        hot_keys: hot_keys(reports.values()),
        hides_keys: false,
    };
    let up = reports.iter().filter(|it| it.1.vitals.disk_works);
    let quorums = Quorums::of(
        layout
            .all_partitions()
            .map(|it| (it, ring.owners(it).to_vec())),
        &up.map(|(id, it)| (*id, &it.votes)).collect(),
        members.present().count(),
        overview.shape.r,
    );
    overview.health = health::judge(&overview, &quorums);
    overview
}

fn state(member: &Member, report: Option<&Report>) -> State {
    report.map_or(State::Unreachable, |it| {
        state_of_reachable(member, &it.vitals)
    })
}

fn state_of_reachable(member: &Member, vitals: &Vitals) -> State {
    match &vitals.backlog {
        _ if !vitals.disk_works => State::DiskFailed,
        _ if vitals.disk_is_full => State::DiskFull,
        _ if member.phase == Phase::Leaving => State::Leaving,
        _ if vitals.settled => State::Settled,
        backlog if backlog.moving_in + backlog.moving_out > 0 => State::Moving,
        _ if vitals.lacks_rows || vitals.behind_seconds >= FAR_BEHIND.as_secs() => {
            State::CatchingUp
        }
        Backlog {
            catching_up: 0,
            hints: 1..,
            ..
        } => State::HoldingHints,
        Backlog { catching_up: 0, .. } if vitals.sending => State::Sending,
        _ => State::CatchingUp,
    }
}

fn load<'a>(reports: impl Iterator<Item = &'a Report> + Clone) -> Load {
    Load {
        reads: Recent::flow(reports.clone().map(|report| &report.reads)),
        writes: Recent::flow(reports.map(|report| &report.writes)),
    }
}

fn hot_keys<'a>(reports: impl Iterator<Item = &'a Report>) -> Vec<HotKey> {
    let mut sums = BTreeMap::new();
    for hot in reports.flat_map(|report| &report.hot_keys) {
        sums.entry((&hot.space, &hot.key))
            .and_modify(|sum: &mut HotKey| sum.per_second += hot.per_second)
            .or_insert_with(|| hot.clone());
    }
    let mut hot: Vec<_> = sums.into_values().collect();
    hot.sort_by(|a, b| b.per_second.total_cmp(&a.per_second));
    hot.truncate(HOT_KEYS);
    hot
}

#[cfg(test)]
mod tests {
    use serde_json::json;

    use super::*;
    use crate::api::{Done, Pacing};

    /// Holding hints counts as healthy, and some node always does so while another is down.
    #[test]
    fn a_node_that_lacks_a_row_is_catching_up_even_while_it_holds_hints() {
        for (lacks_rows, expected) in [(false, State::HoldingHints), (true, State::CatchingUp)] {
            let vitals = json!({
                "version": "", "uptime_seconds": 1, "founded": true, "settled": false, "lacks_rows": lacks_rows,
                "disk_works": true, "rows": 0, "disk_bytes": 0, "pace_bytes_per_second": 0,
                "backlog": Backlog { hints: 1, ..Backlog::default() },
                "done": Done::default(),
                "pacing": Pacing::from(cartwheel_protocol::Pacing::default()),
            });
            let vitals = serde_json::from_value(vitals).unwrap();
            assert_eq!(
                state_of_reachable(&Member::new("a1", "a"), &vitals),
                expected
            );
        }
    }
}
