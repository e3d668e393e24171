//! The whole cluster's metrics over time.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use cartwheel_admin_client::Client;
use cartwheel_harness::Cluster;

pub const CPU_SECONDS: &str = "process_cpu_seconds_total";
pub const RESIDENT_BYTES: &str = "process_resident_memory_bytes";
pub const SENT_BYTES: &str = "cartwheel_peer_sent_bytes_total";
pub const HINTS: &str = "cartwheel_hints";
pub const ROWS_FETCHED: &str = "cartwheel_rows_fetched_total";
pub const COMPACTION_BACKLOG: &str = "cartwheel_disk_pending_compaction_bytes";
pub const STALLED_COMMITS: &str = "cartwheel_disk_stalled_commits_total";
pub const ROWS_SCANNED: &str = "cartwheel_rows_scanned_total";
pub const BATCHES: &str = "cartwheel_batches_total";
pub const UNSYNCED_BYTES: &str = "cartwheel_unsynced_bytes";
pub const HOLDERS_ASKED: &str = "cartwheel_holders_asked_total";
pub const READS: &str = "cartwheel_reads_total";
pub const WRITES: &str = "cartwheel_writes_total";
const KEPT: [&str; 11] = [
    HOLDERS_ASKED,
    READS,
    WRITES,
    ROWS_SCANNED,
    CPU_SECONDS,
    RESIDENT_BYTES,
    SENT_BYTES,
    HINTS,
    ROWS_FETCHED,
    COMPACTION_BACKLOG,
    STALLED_COMMITS,
];

const SCRAPE_TIMEOUT: Duration = Duration::from_secs(2);

pub const BACKGROUND: &str = r#"traffic="background""#;

/// One series of one node: its metric, and its labels with the node's `node` and `from` (its data center).
type Series = (&'static str, String);

/// Counters are totals since watching began, through restarts. Gauges are those of the nodes that answered.
#[derive(Clone, Default)]
pub struct Sample {
    pub seconds: f64,
    values: BTreeMap<Series, f64>,
}

impl Sample {
    fn matching(&self, metric: &str, labels: &[&str]) -> impl Iterator<Item = f64> {
        let matches = move |series: &Series| {
            series.0 == metric && labels.iter().all(|label| series.1.contains(label))
        };
        self.values
            .iter()
            .filter(move |(series, _)| matches(series))
            .map(|(_, value)| *value)
    }

    /// Not a number if no node has the metric, so that no target is met by a misspelling.
    pub fn sum(&self, metric: &str, labels: &[&str]) -> f64 {
        if self.matching(metric, &[]).next().is_none() {
            f64::NAN
        } else {
            self.matching(metric, labels).sum()
        }
    }

    pub fn largest(&self, metric: &str) -> f64 {
        self.matching(metric, &[]).fold(f64::NAN, f64::max)
    }

    pub fn since(&self, earlier: &Self, metric: &str, labels: &[&str]) -> f64 {
        self.sum(metric, labels) - earlier.sum(metric, labels)
    }

    /// Bytes of one kind of traffic sent both ways between two data centers.
    pub fn sent_between(&self, [a, b]: [&str; 2], traffic: &str) -> f64 {
        let one_way = |from, to| {
            self.sum(
                SENT_BYTES,
                &[
                    traffic,
                    &format!("from=\"{from}\""),
                    &format!("dc=\"{to}\""),
                ],
            )
        };
        one_way(a, b) + one_way(b, a)
    }
}

pub const LINKS: [[&str; 2]; 3] = [["east", "central"], ["central", "west"], ["east", "west"]];

#[derive(Default)]
pub struct Watch {
    pub samples: Vec<Sample>,
    /// Every node that has been a member, for one that is leaving still sends. Its labels, and its process.
    nodes: BTreeMap<SocketAddr, (String, Option<u32>)>,
    last_counted: BTreeMap<Series, f64>,
}

impl Watch {
    pub fn sample(&mut self, cluster: &Cluster, seconds: f64) -> Sample {
        for node in cluster.nodes() {
            let labels = format!("node=\"{}\",from=\"{}\"", node.name, node.dc);
            let known = self
                .nodes
                .insert(node.http_addr, (labels.clone(), node.pid()));
            if known.is_some_and(|(_, pid)| pid != node.pid()) {
                self.last_counted
                    .retain(|series, _| !series.1.starts_with(&labels));
            }
        }
        let mut values = self.samples.last().cloned().unwrap_or_default().values;
        values.retain(|series, _| series.0.ends_with("_total"));
        for (&address, (node, _)) in &self.nodes {
            let metrics = Client::new(address, SCRAPE_TIMEOUT)
                .metrics()
                .unwrap_or_default();
            for sample in metrics.samples() {
                let Some(&metric) = KEPT.iter().find(|kept| **kept == sample.name) else {
                    continue;
                };
                let (series, value) = ((metric, format!("{node},{}", sample.labels)), sample.value);
                let counted = metric
                    .ends_with("_total")
                    .then(|| self.last_counted.insert(series.clone(), value));
                *values.entry(series).or_default() += value - counted.flatten().unwrap_or(0.0);
            }
        }
        self.samples.push(Sample { seconds, values });
        self.samples[self.samples.len() - 1].clone()
    }

    pub fn over_time(&self, value: impl Fn(&Sample) -> f64) -> Vec<(f64, f64)> {
        self.samples
            .iter()
            .map(|sample| (sample.seconds, value(sample)))
            .collect()
    }

    /// How fast a total grows, over stretches of at least `seconds`.
    pub fn rate(&self, seconds: f64, total: impl Fn(&Sample) -> f64) -> Vec<(f64, f64)> {
        let mut totals = self.over_time(total);
        totals.dedup_by(|later, earlier| later.0 - earlier.0 < seconds);
        totals
            .windows(2)
            .map(|pair| (pair[1].0, (pair[1].1 - pair[0].1) / (pair[1].0 - pair[0].0)))
            .collect()
    }
}
