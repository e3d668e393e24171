//! What a hash command's reply cannot say: whether it was degraded, and whether every copy was in reach.

use std::ops::Range;
use std::time::{Duration, Instant};

/// How long the news of a degraded write may take, after a heal or as a link turns slow.
pub const NEWS: Duration = Duration::from_secs(2);

/// What one node said when it was asked.
pub struct Glance {
    pub node: usize,
    /// How many of its reads, and of its writes, have been degraded.
    pub degraded: Option<[u64; 2]>,
    pub reaches_all_owners: bool,
}

/// A time in which a counter stood still.
#[derive(Clone)]
struct Calm {
    count: u64,
    during: Range<Instant>,
}

/// What is known of the cluster up to some moment.
#[derive(Clone)]
pub struct Sighting {
    pub until: Instant,
    /// Since then every member has answered, and has reached every data center.
    whole_since: Option<Instant>,
    /// For each node's reads and writes.
    calms: Vec<[Option<Calm>; 2]>,
}

impl Sighting {
    pub fn new(now: Instant) -> Self {
        Self {
            until: now,
            whole_since: None,
            calms: Vec::new(),
        }
    }

    /// Takes a glance at every member. All were made in the time `asked`.
    pub fn add(&mut self, asked: Range<Instant>, glances: &[Glance]) {
        self.until = asked.start;
        let is_whole = glances.iter().all(|it| it.reaches_all_owners);
        self.whole_since = is_whole.then(|| self.whole_since.unwrap_or(asked.end));
        for &Glance { node, degraded, .. } in glances {
            if self.calms.len() <= node {
                self.calms.resize(node + 1, Default::default());
            }
            for (calm, count) in self.calms[node]
                .iter_mut()
                .zip(degraded.into_iter().flatten())
            {
                let unchanged = calm.take().filter(|it| it.count == count);
                let during = unchanged.map_or(asked.end, |it| it.during.start)..asked.start;
                *calm = Some(Calm { count, during });
            }
        }
    }

    /// Whether this node may have made a degraded read in this time, and whether a degraded write.
    pub fn doubts(&self, node: usize, time: &Range<Instant>) -> [bool; 2] {
        let covers = |it: &Calm| it.during.start <= time.start && time.end <= it.during.end;
        [0, 1].map(|kind| {
            let calm = self.calms.get(node).and_then(|it| it[kind].as_ref());
            !calm.is_some_and(covers)
        })
    }

    /// Whether every copy was in reach in this time, and had been for long enough.
    pub fn had_the_news(&self, time: &Range<Instant>) -> bool {
        self.whole_since.is_some_and(|it| it + NEWS <= time.start)
    }
}
