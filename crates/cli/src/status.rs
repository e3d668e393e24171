//! `cartwheel status` and `cartwheel ring`.

use std::collections::HashSet;
use std::time::{Duration, Instant};

use anyhow::Result;
use cartwheel_admin::api::{Datacenter, Flow, Level, Node, Overview, State, WorkKind};
use console::style;
use serde_json::json;

use crate::client::{Client, Connection, fetch_overview};
use crate::progress::{self, Progress};
use crate::settling;
use crate::text::{bytes, count, harmless, or_dash, table};

/// A data center with more nodes than this is summed up, by machine if its nodes share any.
const MOST_LISTED: usize = 12;
/// In a large, busy cluster some node always holds a passing hint. After this long, `--wait` overlooks
/// the hints of a node that it has seen settled: they are newer than whatever is being waited out.
const STRICTNESS: Duration = Duration::from_secs(10);
/// Refusals make a cluster "failing" for a few seconds after the last. Those that outlast this are still going on, and are shown.
const REFUSALS_FADE: Duration = Duration::from_secs(10);

#[derive(clap::Args)]
pub struct Status {
    // `--all` and `--machines` change only the table, so there is nothing to measure. They are off because the
    // cluster's size picks the view that fits a screen. Turn one on for the other view. See journal/switches.md.
    /// List every node, however many there are
    #[arg(long)]
    all: bool,
    /// List machines rather than nodes, as is done anyway for a large data center
    #[arg(long, conflicts_with = "all")]
    machines: bool,
    // Gains a safe moment for the next step; there is nothing to measure. Off because a sick cluster's status is wanted
    // at once. Turn it on to wait for a founding or a repair to end. See journal/operating.md.
    /// First wait until every node is up and settled
    #[arg(long)]
    wait: bool,
    #[command(flatten)]
    connection: Connection,
}

/// A node that calls itself settled does not know what the other owners have taken since its last pull from them.
fn compare_owners(client: &Client, as_of: Instant) -> Progress {
    match settling::ask(client, as_of) {
        Ok(members) => {
            (settling::obstacles(&members, 0).pop()).map_or(Progress::Done, Progress::Waiting)
        }
        // The watch then turns to another node, or fails.
        Err(error) => Progress::Waiting(format!("{error:#}")),
    }
}

impl Status {
    pub fn run(self) -> Result<()> {
        use WorkKind::{CatchingUp, Hints, MovingIn, MovingOut};
        let client = self.connection.open()?;
        let (began, mut have_settled) = (Instant::now(), HashSet::new());
        let mut settled_at = None;
        let overview = progress::watch(
            &client,
            &[Hints, CatchingUp, MovingIn, MovingOut],
            |overview, client| {
                let settled = overview.nodes().filter(|node| node.state == State::Settled);
                have_settled.extend(settled.map(|node| node.name.clone()));
                let will_do = |node: &Node| match node.state {
                    State::HoldingHints => {
                        began.elapsed() > STRICTNESS && have_settled.contains(&node.name)
                    }
                    state => state == State::Settled,
                };
                let is_settled = overview.rings_agree && overview.nodes().all(will_do);
                if !self.wait {
                    Progress::Done
                } else if is_settled {
                    let settled_at = *settled_at.get_or_insert_with(Instant::now);
                    match overview.health.level {
                        Level::Failing if settled_at.elapsed() < REFUSALS_FADE => Progress::Working,
                        _ => compare_owners(client, settled_at),
                    }
                } else {
                    Progress::Working
                }
            },
        )?;
        self.connection
            .show(&overview, |overview| self.print(overview));
        Ok(())
    }

    fn print(&self, overview: &Overview) {
        let Overview {
            node,
            shape,
            health,
            ..
        } = overview;
        let headline = match health.level {
            Level::Settled => style("Settled.").green(),
            Level::Settling => style("Settling.").blue(),
            Level::Impaired => style("Impaired, still serving.").yellow(),
            Level::Failing => style("Failing.").red(),
        };
        say!("{} {}\n", headline.bold(), health.reasons.join(" "));

        let rows = overview.datacenters.iter().flat_map(|dc| self.rows(dc));
        let heading = [
            "NODE",
            "STATE",
            ">ROWS",
            ">DISK",
            ">HINTS",
            ">READS/S",
            ">P99",
            ">WRITES/S",
            ">P99",
        ];
        say!("{}\n", table(heading, rows));

        for work in overview.work.iter().filter(|work| work.left > 0) {
            say!("{}", progress::describe(work));
        }
        for hot in overview.hot_keys.iter().take(3) {
            say!(
                "Hot {}: {}, about {}/s",
                hot.space,
                harmless(&hot.key),
                count(hot.per_second as u64)
            );
        }
        say!(
            "Cluster {}, N={} R={} W={}, seen from {node}.",
            shape.cluster,
            shape.replicas,
            shape.r,
            shape.w
        );
    }

    fn rows(&self, dc: &Datacenter) -> Vec<[String; 9]> {
        if self.all || (dc.nodes.len() <= MOST_LISTED && !self.machines) {
            return dc.nodes.iter().map(node_row).collect();
        }
        let all: Vec<_> = dc.nodes.iter().collect();
        let mut rows = vec![row(
            format!("all of {}", dc.name),
            health_of(&all),
            &all,
            [&dc.load.reads, &dc.load.writes],
        )];
        let mut machines = dc.machines();
        if !self.machines && machines.len() > MOST_LISTED {
            machines.retain(|nodes| worst_of(nodes) < State::HoldingHints);
            machines.sort_by_key(|nodes| worst_of(nodes));
            machines.truncate(MOST_LISTED);
        }
        rows.extend(machines.iter().map(|nodes| match nodes[..] {
            [node] if !self.machines => node_row(node),
            _ => machine_row(nodes),
        }));
        rows
    }
}

fn describe(state: State) -> String {
    let word = match state {
        State::Unreachable => style("unreachable").red(),
        State::DiskFailed => style("disk failed").red(),
        State::DiskFull => style("disk full").red(),
        State::Leaving => style("leaving").magenta(),
        State::Moving => style("moving").magenta(),
        State::CatchingUp => style("catching up").blue(),
        State::Sending => style("sending").cyan(),
        State::HoldingHints => style("holding hints").green(),
        State::Settled => style("settled").green(),
    };
    word.to_string()
}

fn node_row(node: &Node) -> [String; 9] {
    row(
        node.name.clone(),
        describe(node.state),
        &[node],
        [&node.load.reads, &node.load.writes],
    )
}

fn worst_of(nodes: &[&Node]) -> State {
    nodes
        .iter()
        .map(|node| node.state)
        .min()
        .unwrap_or(State::Settled)
}

fn health_of(nodes: &[&Node]) -> String {
    let count_of =
        |wanted: &dyn Fn(State) -> bool| nodes.iter().filter(|node| wanted(node.state)).count();
    let healthy = format!(
        "{} of {} healthy",
        count_of(&|state| state >= State::HoldingHints),
        nodes.len()
    );
    match worst_of(nodes) {
        State::HoldingHints | State::Settled => healthy,
        worst => format!(
            "{healthy}, {} {}",
            count_of(&|state| state == worst),
            describe(worst)
        ),
    }
}

/// Percentiles do not add up, so a machine's p99 is that of its slowest node.
fn machine_row(nodes: &[&Node]) -> [String; 9] {
    let total = |flow: fn(&Node) -> &Flow| Flow {
        per_second: nodes.iter().map(|node| flow(node).per_second).sum(),
        p99_ms: nodes
            .iter()
            .filter_map(|node| flow(node).p99_ms)
            .reduce(f64::max),
        ..Flow::default()
    };
    let (reads, writes) = (
        total(|node| &node.load.reads),
        total(|node| &node.load.writes),
    );
    row(
        nodes[0].machine.clone(),
        health_of(nodes),
        nodes,
        [&reads, &writes],
    )
}

fn row(name: String, state: String, nodes: &[&Node], flows: [&Flow; 2]) -> [String; 9] {
    let vitals = || nodes.iter().flat_map(|node| &node.vitals);
    let known = |text| or_dash(vitals().next().map(|_| text));
    let rows = known(count(vitals().map(|vitals| vitals.rows).sum::<u64>()));
    let disk = known(bytes(vitals().map(|vitals| vitals.disk_bytes).sum()));
    let hints = known(count(
        vitals().map(|vitals| vitals.backlog.hints).sum::<u64>(),
    ));
    let [reads, writes] = flows.map(|flow| known(count(flow.per_second.ceil() as u64)));
    let [read_p99, write_p99] =
        flows.map(|flow| or_dash(flow.p99_ms.map(|ms| format!("{ms:.1} ms"))));
    [
        name, state, rows, disk, hints, reads, read_p99, writes, write_p99,
    ]
}

#[derive(clap::Args)]
pub struct Ring {
    #[command(flatten)]
    connection: Connection,
}

impl Ring {
    pub fn run(self) -> Result<()> {
        let overview = fetch_overview(&self.connection.open()?)?;
        let Overview {
            shape,
            datacenters,
            by_owners_up,
            ..
        } = &overview;
        let shares = || {
            datacenters
                .iter()
                .flat_map(|dc| dc.nodes.iter().map(move |node| (dc, node)))
        };
        let nodes: Vec<_> = shares()
            .map(|(dc, node)| json!({"name": node.name, "dc": dc.name, "partitions": node.partitions}))
            .collect();
        let ring =
            json!({"partitions": shape.partitions, "nodes": nodes, "by_owners_up": by_owners_up});
        self.connection.show(&ring, |_| {
            let fullest = overview
                .nodes()
                .map(|node| node.partitions)
                .max()
                .unwrap_or(0)
                .max(1);
            let rows = shares().map(|(dc, node)| {
                let share = format!(
                    "{:.1}%",
                    100.0 * node.partitions as f64 / shape.partitions as f64
                );
                let bar = "━".repeat((30 * node.partitions).div_ceil(fullest));
                [
                    dc.name.clone(),
                    node.name.clone(),
                    node.http_addr.clone(),
                    count(node.partitions),
                    share,
                    bar,
                ]
            });
            say!(
                "{}\n",
                table(["DC", "NODE", "HTTP", ">PARTITIONS", ">OF KEYS", ""], rows)
            );
            for (up, partitions) in by_owners_up
                .iter()
                .enumerate()
                .rev()
                .filter(|(_, found)| **found > 0)
            {
                say!(
                    "{} partitions have {up} of {} owners up.",
                    count(*partitions),
                    shape.replicas
                );
            }
        });
        Ok(())
    }
}
