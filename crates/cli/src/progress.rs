//! Watching the cluster until something is done. Interrupting the watch never stops the work.

use std::time::Duration;

use anyhow::Result;
use cartwheel_admin::api::{Level, Overview, WorkKind};
use indicatif::{ProgressBar, ProgressStyle};

use crate::client::{Client, fetch_overview, keep_to_cluster};
use crate::text::{count, duration};

const PAUSE: Duration = Duration::from_millis(700);
/// How many other members are tried when the node being asked stops answering, as one that leaves does.
const FALLBACKS: usize = 3;

pub enum Progress {
    /// The work has not shown itself yet, for this reason.
    Waiting(String),
    Working,
    Done,
}

/// Draws a bar for these kinds of work, or prints a line for each change if there is no terminal.
/// `judge` is given each overview, and the node that it came from.
pub fn watch(
    client: &Client,
    kinds: &[WorkKind],
    mut judge: impl FnMut(&Overview, &Client) -> Progress,
) -> Result<Overview> {
    let look = ProgressStyle::with_template("{bar:30.green/dim} {percent:>3}%  {wide_msg}")?;
    let bar = ProgressBar::new(1).with_style(look.progress_chars("━━─"));
    let (first, mut overview) = keep_to_cluster(client.clone())?;
    let (mut client, mut most) = (first.clone(), 1);
    loop {
        let work = || {
            overview
                .work
                .iter()
                .filter(|work| kinds.contains(&work.kind) && work.left > 0)
        };
        let message = match judge(&overview, &client) {
            Progress::Done => break,
            Progress::Waiting(reason) => reason,
            Progress::Working => {
                let left = work().map(|work| work.left).sum::<u64>();
                most = most.max(left);
                bar.set_length(most);
                bar.set_position(most - left);
                let mut words: Vec<_> = work().map(describe).collect();
                if words.is_empty() || overview.health.level > Level::Settling {
                    words.push(overview.health.reasons[0].clone());
                }
                words.join("; ")
            }
        };
        if bar.is_hidden() && message != bar.message() {
            eprintln!("{message}");
        }
        bar.set_message(message);
        std::thread::sleep(PAUSE);
        overview = fetch_overview(&client).or_else(|error| {
            let others = overview.nodes().filter(|node| {
                node.vitals.is_some() && !node.leaving && node.name != overview.node
            });
            let mut others = others
                .take(FALLBACKS)
                .flat_map(|node| first.ways_to(&node.http_addr));
            let (other, fresh) = others
                .find_map(|other| Some((other.clone(), fetch_overview(&other).ok()?)))
                .ok_or(error)?;
            client = other;
            anyhow::Ok(fresh)
        })?;
    }
    bar.finish_and_clear();
    Ok(overview)
}

pub fn left(overview: &Overview, kinds: &[WorkKind]) -> u64 {
    overview
        .work
        .iter()
        .filter(|work| kinds.contains(&work.kind))
        .map(|work| work.left)
        .sum()
}

pub fn describe(work: &cartwheel_admin::api::Work) -> String {
    let what = match work.kind {
        WorkKind::Hints => "hints held",
        WorkKind::CatchingUp => "partitions catching up",
        WorkKind::MovingIn => "partitions moving in",
        WorkKind::MovingOut => "partitions moving out",
        WorkKind::Repair => "partitions syncing",
    };
    let outlook = work
        .seconds_left
        .map(|seconds| format!(", about {} left", duration(seconds)));
    format!("{} {what}{}", count(work.left), outlook.unwrap_or_default())
}
