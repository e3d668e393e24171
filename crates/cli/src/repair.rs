//! `cartwheel repair` and `cartwheel pacing`.

use std::collections::{BTreeMap, HashSet};

use anyhow::{Result, ensure};
use bytesize::ByteSize;
use cartwheel_admin::api::{
    Accepted, AcceptedLoss, Node, Outcome, Outcomes, Overview, Pacing, Retune, WorkKind,
};
use serde_json::json;

use crate::client::{Connection, JSON, fetch_overview};
use crate::progress::{self, Progress};
use crate::text::{bytes, count, table, warn};

/// Trees are compared before anything is seen to differ, so the first looks prove nothing.
const EARLY_LOOKS: usize = 2;

#[derive(clap::Args)]
pub struct Repair {
    // Gains a command that returns at once (not measured). Off because success then means only that the order was
    // taken. Turn it on in a script that goes on to `status --wait`. See journal/switches.md.
    /// Only start it
    #[arg(long)]
    no_wait: bool,
    // Gains reads of partitions that have too few whole copies. Off because saved carts may then show as empty. Use it
    // once the missing files are known to be gone. See journal/holes.md.
    /// Instead, give up the rows that damaged disks have lost on too many owners, so that reads are served again. Some
    /// carts may then be empty or old for good
    #[arg(long, conflicts_with = "no_wait")]
    accept_loss: bool,
    #[command(flatten)]
    connection: Connection,
}

impl Repair {
    pub fn run(self) -> Result<()> {
        if self.accept_loss {
            return accept_loss(&self.connection);
        }
        let client = self.connection.open()?;
        let before = fetch_overview(&client)?;
        let started: Outcomes<Accepted> = client.send("POST", "/v1/admin/repair", &[], &[])?;
        if !started.unreachable.is_empty() {
            warn(format!(
                "These are unreachable, and will be repaired when they are back: {}.",
                started.unreachable.join(", ")
            ));
        }
        let nodes = started.nodes.len();
        if self.no_wait {
            self.connection
                .show(&started, |_| say!("Repair has begun on {nodes} nodes."));
            return Ok(());
        }
        // Under load some node is always comparing again, so each need be seen at rest only once.
        let mut unfinished: HashSet<_> = started.nodes.iter().map(|said| &said.node).collect();
        let mut looks = 0;
        let after = progress::watch(&client, &[WorkKind::Repair], |overview, _| {
            looks += 1;
            if looks > EARLY_LOOKS {
                let is_syncing = |node: &&Node| {
                    node.vitals
                        .as_ref()
                        .is_some_and(|own| own.backlog.syncing > 0)
                };
                let syncing: HashSet<_> = overview
                    .nodes()
                    .filter(is_syncing)
                    .map(|node| &node.name)
                    .collect();
                unfinished.retain(|node| syncing.contains(node));
            }
            match progress::left(overview, &[WorkKind::Repair]) {
                _ if unfinished.is_empty() => Progress::Done,
                0 => Progress::Waiting("comparing trees".into()),
                _ => Progress::Working,
            }
        })?;
        let mended = |overview: &Overview| -> u64 {
            overview
                .nodes()
                .flat_map(|node| &node.vitals)
                .map(|vitals| vitals.done.rows_mended)
                .sum()
        };
        let mended = mended(&after).saturating_sub(mended(&before));
        let result =
            json!({"nodes": nodes, "rows_mended": mended, "unreachable": started.unreachable});
        self.connection.show(&result, |_| {
            say!(
                "{nodes} nodes compared their trees, and mended {} rows.",
                count(mended)
            )
        });
        Ok(())
    }
}

fn accept_loss(connection: &Connection) -> Result<()> {
    let outcomes: Outcomes<AcceptedLoss> =
        (connection.open()?).send("POST", "/v1/admin/accept-loss", &[], &[])?;
    connection.show(&outcomes, |outcomes| {
        let losers = Vec::from_iter(outcomes.nodes.iter().filter(|it| it.outcome.partitions > 0));
        if losers.is_empty() {
            say!("No node is waiting for lost rows, so nothing was given up.");
        }
        for Outcome { node, outcome } in losers {
            say!(
                "{node} gave up the lost rows of {} partitions.",
                count(outcome.partitions)
            );
        }
    });
    let missed = outcomes.unreachable.join(", ");
    ensure!(
        missed.is_empty(),
        "these did not reply, and may go on waiting for lost rows: {missed}"
    );
    Ok(())
}

#[derive(clap::Args)]
#[command(
    after_help = "A rate is in bytes a second, such as 20MiB. A change lasts until a node restarts."
)]
pub struct Pace {
    // The node's `--no-pacing`, while it runs. It gained a catch-up in 23 s against 35, and is off because read p99 was
    // then 69 ms against 48. Turn it on when catching up matters more than latency, and undo it with `--on`. See
    // journal/pacing.md.
    /// Let background work go as fast as it can, whatever that does to requests
    #[arg(long)]
    off: bool,
    /// Pace it again
    #[arg(long, conflicts_with = "off")]
    on: bool,
    /// The rate that each node is always allowed, so that the work ends
    #[arg(long, value_name = "RATE")]
    floor: Option<ByteSize>,
    /// The rate that no node exceeds
    #[arg(long, value_name = "RATE")]
    ceiling: Option<ByteSize>,
    /// The rate that is never exceeded between two data centers, all nodes together
    #[arg(long, value_name = "RATE")]
    link_cap: Option<ByteSize>,
    /// How much longer than the link requires a reply may take before the pace is cut
    #[arg(long, value_name = "MS")]
    tolerance: Option<u64>,
    #[command(flatten)]
    connection: Connection,
}

impl Pace {
    pub fn run(self) -> Result<()> {
        let retune = Retune {
            enabled: (self.on || self.off).then_some(self.on),
            floor_bytes_per_second: self.floor.map(|rate| rate.as_u64()),
            ceiling_bytes_per_second: self.ceiling.map(|rate| rate.as_u64()),
            link_cap_bytes_per_second: self.link_cap.map(|rate| rate.as_u64()),
            tolerance_ms: self.tolerance,
        };
        let client = self.connection.open()?;
        let is_change = retune != Retune::default();
        let outcomes = match is_change {
            true => client.send(
                "PATCH",
                "/v1/admin/pacing",
                &[JSON],
                &serde_json::to_vec(&retune)?,
            )?,
            false => pacing_in(&fetch_overview(&client)?),
        };
        self.connection.show(&outcomes, print_pacing);
        let missed = outcomes.unreachable.join(", ");
        ensure!(
            !is_change || missed.is_empty(),
            "these did not reply, and may keep their old pace: {missed}"
        );
        Ok(())
    }
}

fn pacing_in(overview: &Overview) -> Outcomes<Pacing> {
    let mut outcomes = Outcomes {
        nodes: Vec::new(),
        unreachable: Vec::new(),
    };
    for node in overview.nodes() {
        match &node.vitals {
            Some(vitals) => outcomes.nodes.push(Outcome {
                node: node.name.clone(),
                outcome: vitals.pacing,
            }),
            None => outcomes.unreachable.push(node.name.clone()),
        }
    }
    outcomes
}

/// One line for all the nodes that have the same settings.
fn print_pacing(outcomes: &Outcomes<Pacing>) {
    let mut groups = BTreeMap::<_, Vec<_>>::new();
    outcomes.nodes.iter().for_each(|said| {
        groups
            .entry(said.outcome)
            .or_default()
            .push(said.node.as_str())
    });
    let rows = groups.into_iter().map(|(pacing, nodes)| {
        let rate = |rate| format!("{}/s", bytes(rate));
        [
            if nodes.len() <= 3 {
                nodes.join(", ")
            } else {
                format!("{} nodes", nodes.len())
            },
            if pacing.enabled { "on" } else { "off" }.into(),
            rate(pacing.floor_bytes_per_second),
            rate(pacing.ceiling_bytes_per_second),
            rate(pacing.link_cap_bytes_per_second),
            format!("{} ms", pacing.tolerance_ms),
        ]
    });
    say!(
        "{}",
        table(
            [
                "NODES",
                "PACING",
                ">FLOOR",
                ">CEILING",
                ">LINK CAP",
                ">TOLERANCE"
            ],
            rows
        )
    );
}
