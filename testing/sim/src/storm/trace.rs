//! What all the nodes together did in each second, for finding out why a storm fails.

use std::collections::BTreeMap;

use crate::Cluster;

/// The totals as of the last line.
#[derive(Default)]
pub(super) struct Trace(BTreeMap<&'static str, u64>);

impl Trace {
    /// Every count that has risen since the last line: of packets, of work by its kind, and of the nodes' counters.
    pub fn line(&mut self, cluster: &Cluster) -> String {
        let wire = cluster.wire_counts();
        let mut totals = BTreeMap::from([("PACKETS", wire.packets), ("DROPPED", wire.dropped)]);
        let nodes = cluster.hosts().filter_map(|host| cluster.node(host));
        let counters = nodes.flat_map(|it| it.counters().iter().map(|(name, _, n)| (name, n)));
        let work = (cluster
            .work_taken()
            .iter()
            .chain(cluster.messages_sent().iter()))
        .map(|it| (it.kind, it.messages));
        for (name, count) in counters.chain(work) {
            *totals.entry(name).or_default() += count;
        }
        let before = std::mem::replace(&mut self.0, totals);
        let rise = |(name, total): (&&str, &u64)| {
            let rise = total.saturating_sub(before.get(name).copied().unwrap_or(0));
            (rise > 0).then(|| format!(" {name}={rise}"))
        };
        self.0.iter().filter_map(rise).collect()
    }
}
