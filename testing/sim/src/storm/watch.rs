//! What is measured of a cluster in each window.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_protocol::{KindSent, MessagesSent, Node, Time};
use cartwheel_ring::{Key, NodeId};

use super::load::Answers;
use super::scenario::Step;
use crate::{Cluster, Host, WireCounts, seconds};

/// A node may be found unreachable for this long after it is back, on the strength of its silence before.
const OLD_SILENCE: Duration = seconds(3);

/// What happened in one stretch of time.
#[derive(Debug)]
pub(super) struct Window {
    pub length: Duration,
    /// What was done to the cluster.
    pub events: Vec<&'static str>,
    /// Whether a node was paused. Nothing can then answer quickly for the keys that it owns.
    pub has_pause: bool,
    pub packets_each_second: Vec<u64>,
    pub bytes: u64,
    pub dropped: u64,
    pub dials: u64,
    pub most_sent_by_a_node: u64,
    pub most_sent_to_a_node: u64,
    /// Every kind of message.
    pub kinds: Vec<KindSent>,
    pub answers: Answers,
    /// How often some node came to think a healthy one unreachable.
    pub wrongly_unreachable: u64,
    pub hot_row: Option<RowSize>,
}

/// The largest of the owners' copies of a row.
#[derive(Debug, Clone, Copy)]
pub(super) struct RowSize {
    pub bytes: usize,
    pub runs: usize,
    pub actors: usize,
}

impl Window {
    pub fn packets(&self) -> u64 {
        self.packets_each_second.iter().sum()
    }

    pub fn per_second(&self, count: u64) -> f64 {
        count as f64 / self.length.as_secs_f64()
    }
}

/// The cluster's running totals when a window began.
struct Totals {
    at: Time,
    wire: WireCounts,
    messages: MessagesSent,
}

impl Totals {
    fn of(cluster: &Cluster) -> Self {
        Self {
            at: cluster.now(),
            wire: cluster.wire_counts().clone(),
            messages: cluster.messages_sent().clone(),
        }
    }
}

/// Looks at a cluster once a second, and sums that up in windows.
pub(super) struct Watch {
    before: Totals,
    events: Vec<&'static str>,
    has_pause: bool,
    packets_each_second: Vec<u64>,
    wrongly_unreachable: u64,
    /// By host: the hosts that it thought unreachable at the last look.
    unreachable: Vec<BTreeSet<Host>>,
    /// By host.
    started: Vec<Time>,
    cut: Option<Cut>,
    cold_start: Option<Time>,
    ready_after: Option<Duration>,
}

/// The data center that is cut off, or was last.
struct Cut {
    dc: usize,
    healed: Option<Time>,
}

impl Watch {
    pub fn new(cluster: &Cluster) -> Self {
        Self {
            before: Totals::of(cluster),
            events: Vec::new(),
            has_pause: false,
            packets_each_second: Vec::new(),
            wrongly_unreachable: 0,
            unreachable: vec![BTreeSet::new(); cluster.hosts().len()],
            started: vec![Time::default(); cluster.hosts().len()],
            cut: None,
            cold_start: None,
            ready_after: None,
        }
    }

    /// How long after a cold start every node knew every other and voted in all its partitions, if that has happened.
    pub fn ready_after(&self) -> Option<Duration> {
        self.ready_after
    }

    /// Call before the step is taken.
    pub fn note(&mut self, step: &Step, cluster: &Cluster) {
        let now = cluster.now();
        match *step {
            Step::Announce(event) => self.events.push(event),
            Step::BeginColdStart => self.cold_start = Some(now),
            Step::Start(host) => self.started[host] = now,
            Step::Pause(_) => self.has_pause = true,
            Step::CutOff { dc } => self.cut = Some(Cut { dc, healed: None }),
            Step::Rejoin => self.cut.iter_mut().for_each(|cut| cut.healed = Some(now)),
            Step::Crash(_)
            | Step::Resume(_)
            | Step::SlowDisk(_)
            | Step::MendDisk(_)
            | Step::Starve(..)
            | Step::MendCpu(_) => {}
        }
    }

    /// Call at the end of every second.
    pub fn look(&mut self, cluster: &Cluster) {
        let counted = self.before.wire.packets + self.packets_each_second.iter().sum::<u64>();
        self.packets_each_second
            .push(cluster.wire_counts().packets - counted);
        self.look_for_unreachable_nodes(cluster);

        if let Some(began) = self.cold_start.filter(|_| self.ready_after.is_none()) {
            let is_ready = |node: &Node| {
                let status = node.status();
                status.founded
                    && status.members.len() == cluster.hosts().len()
                    && status.catching_up == 0
            };
            if cluster
                .hosts()
                .all(|host| cluster.node(host).is_some_and(is_ready))
            {
                self.ready_after = Some(cluster.now() - began);
            }
        }
    }

    pub fn close_window(
        &mut self,
        cluster: &Cluster,
        answers: Answers,
        hot_key: Option<&Key>,
    ) -> Window {
        let before = std::mem::replace(&mut self.before, Totals::of(cluster));
        let (old, new) = (&before.wire, &self.before.wire);
        let most = |old: &[u64], new: &[u64]| {
            old.iter()
                .zip(new)
                .map(|(old, new)| new - old)
                .max()
                .unwrap_or(0)
        };
        let since = |(old, new): (KindSent, KindSent)| KindSent {
            messages: new.messages - old.messages,
            bytes: new.bytes - old.bytes,
            ..new
        };
        Window {
            length: cluster.now() - before.at,
            events: std::mem::take(&mut self.events),
            has_pause: std::mem::take(&mut self.has_pause),
            packets_each_second: std::mem::take(&mut self.packets_each_second),
            bytes: new.bytes - old.bytes,
            dropped: new.dropped - old.dropped,
            dials: new.dials - old.dials,
            most_sent_by_a_node: most(&old.sent_by, &new.sent_by),
            most_sent_to_a_node: most(&old.sent_to, &new.sent_to),
            kinds: before
                .messages
                .iter()
                .zip(self.before.messages.iter())
                .map(since)
                .collect(),
            answers,
            wrongly_unreachable: std::mem::take(&mut self.wrongly_unreachable),
            hot_row: hot_key.and_then(|key| row_size(cluster, key)),
        }
    }

    fn look_for_unreachable_nodes(&mut self, cluster: &Cluster) {
        let ids: Vec<NodeId> = cluster
            .hosts()
            .map(|host| NodeId::of(cluster.name(host)))
            .collect();
        for observer in cluster.hosts() {
            let Some(node) = cluster.node(observer) else {
                continue;
            };
            if node.counters().members_found_unreachable == 0 {
                continue;
            }
            let found: BTreeSet<Host> = cluster
                .hosts()
                .filter(|host| !node.is_reachable(ids[*host]))
                .collect();
            let news = found.difference(&self.unreachable[observer]);
            self.wrongly_unreachable += news
                .filter(|host| self.is_in_reach(cluster, observer, **host))
                .count() as u64;
            self.unreachable[observer] = found;
        }
    }

    /// Whether `host` has been running, with nothing cut between it and `observer`, for long enough to have been heard.
    fn is_in_reach(&self, cluster: &Cluster, observer: Host, host: Host) -> bool {
        let is_long_ago = |time: Time| cluster.now() - time > OLD_SILENCE;
        let was_cut = self.cut.as_ref().is_some_and(|cut| {
            (cluster.dc(observer) == cut.dc) != (cluster.dc(host) == cut.dc)
                && !cut.healed.is_some_and(is_long_ago)
        });
        cluster.node(host).is_some() && is_long_ago(self.started[host]) && !was_cut
    }
}

/// `None` while no node is running that could name the owners.
fn row_size(cluster: &Cluster, key: &Key) -> Option<RowSize> {
    cluster.hosts().find_map(|host| cluster.node(host))?;
    let size_at = |owner| {
        let row = cluster.row_on_disk(owner, key);
        RowSize {
            bytes: row.encode().len(),
            runs: row.run_count(),
            actors: row.actor_count(),
        }
    };
    cluster
        .owners(key)
        .into_iter()
        .map(size_at)
        .max_by_key(|size| size.bytes)
}
