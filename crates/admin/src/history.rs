//! The last half hour of load, so that the dashboard's charts are drawn as soon as it opens.
//!
//! Each node keeps its own figures and sends nothing until it is asked. Periods begin at the same readings of the wall
//! clock on every node, so they line up as well as the clocks do.

use std::collections::VecDeque;
use std::sync::Arc;
use std::time::{Duration, UNIX_EPOCH};

use axum::Json;
use axum::extract::State;
use cartwheel_api::http::Problem;
use cartwheel_runtime::meter::{Tallies, Tally};
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use tokio::time::Instant;

use crate::api::{History, Load, Period};
use crate::report::Recent;
use crate::roll_call::{Order, Roll};
use crate::{Admin, off_thread};

const PERIOD_SECONDS: u64 = 30;
const PERIODS_KEPT: usize = 60;
/// However many dashboards open, the members are asked no more often than this.
const REST: Duration = Duration::from_millis(500);

/// The requests that one node finished in one period.
#[derive(Clone, Serialize, Deserialize)]
pub(crate) struct Sample {
    /// The period's end, in periods since 1970.
    end: u64,
    reads: Recent,
    writes: Recent,
    #[serde(default)]
    behind_seconds: u64,
}

/// A node's samples, oldest first.
pub(crate) type Samples = VecDeque<Sample>;

fn since_1970() -> Duration {
    UNIX_EPOCH.elapsed().unwrap_or_default()
}

fn between(earlier: &Tally, later: &Tally) -> Recent {
    Recent {
        latencies: later
            .latencies
            .iter()
            .zip(earlier.latencies)
            .map(|(later, earlier)| later - earlier)
            .collect(),
        degraded: later.degraded - earlier.degraded,
        refused: later.refused - earlier.refused,
    }
}

impl Admin {
    /// Runs for as long as the node does.
    pub(crate) async fn keep_history(self: Arc<Self>) {
        let mut earlier = Tallies::default();
        loop {
            let now = since_1970();
            let end = now.as_secs() / PERIOD_SECONDS + 1;
            tokio::time::sleep(Duration::from_secs(end * PERIOD_SECONDS) - now).await;
            let later = self.handle.with_meter(|meter, _| meter.since_start());
            let (reads, writes) = (
                between(&earlier.reads, &later.reads),
                between(&earlier.writes, &later.writes),
            );
            let behind = self.handle.with_node(|node, _| node.status().behind).await;
            let behind_seconds = behind.unwrap_or_default().as_secs();
            let mut samples = self.samples.lock().unwrap();
            if samples.len() == PERIODS_KEPT {
                samples.pop_front();
            }
            samples.push_back(Sample {
                end,
                reads,
                writes,
                behind_seconds,
            });
            earlier = later;
        }
    }
}

/// The load in each half minute of the last half hour, added up over the members that reply
#[utoipa::path(get, path = "/v1/admin/history", tag = "admin",
    responses((status = 200, description = "A node's figures are lost when it restarts", body = History), Problem))]
pub(crate) async fn history(State(admin): State<Arc<Admin>>) -> Result<Json<History>, Problem> {
    let mut last_asked = admin.history_last_asked.lock().await;
    tokio::time::sleep_until(*last_asked + REST).await;
    *last_asked = Instant::now();
    let roll: Roll<Box<RawValue>> = admin.call_roll(Order::History).await?;
    let datacenters = admin.datacenters(&roll.members).in_use(&roll.members);
    Ok(Json(
        off_thread(move || add_up(&roll, &datacenters, since_1970().as_secs())).await?,
    ))
}

/// The replies come unparsed: those of 600 nodes are megabytes, which the node's own thread has no time for.
fn add_up(roll: &Roll<Box<RawValue>>, datacenters: &[String], now_seconds: u64) -> History {
    let samples_by_node: Vec<(&str, Samples)> = (roll.members.present())
        .filter_map(|(id, member)| {
            Some((
                &*member.dc,
                serde_json::from_str(roll.replies.get(&id)?.get()).ok()?,
            ))
        })
        .collect();
    let period = |end: u64| {
        let of_period = samples_by_node
            .iter()
            .flat_map(|(dc, all)| all.iter().map(move |sample| (*dc, sample)));
        let samples: Vec<_> = of_period.filter(|(_, sample)| sample.end == end).collect();
        let load = |only_dc: Option<&str>| {
            let chosen = samples
                .iter()
                .filter(|(dc, _)| only_dc.is_none_or(|only| only == *dc));
            Load {
                reads: Recent::flow_over(
                    PERIOD_SECONDS,
                    chosen.clone().map(|(_, sample)| &sample.reads),
                ),
                writes: Recent::flow_over(PERIOD_SECONDS, chosen.map(|(_, sample)| &sample.writes)),
            }
        };
        let behind = |dc: &String| {
            let chosen = samples.iter().filter(|(it, _)| it == dc);
            chosen.map(|(_, sample)| sample.behind_seconds).max()
        };
        (!samples.is_empty()).then(|| Period {
            ended_seconds_ago: now_seconds - end * PERIOD_SECONDS,
            load: load(None),
            datacenters: datacenters.iter().map(|dc| load(Some(dc))).collect(),
            behind_seconds: datacenters.iter().map(behind).collect(),
        })
    };
    let latest = now_seconds / PERIOD_SECONDS;
    let ends = (latest + 1).saturating_sub(PERIODS_KEPT as u64)..=latest;
    History {
        period_seconds: PERIOD_SECONDS,
        periods: ends.filter_map(period).collect(),
    }
}
