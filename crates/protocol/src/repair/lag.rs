//! How far behind this node is. It is only shown to operators, and nothing is decided by it.
//!
//! The log has no times. So a change is taken to be as old as the last moment at which this node had all that its source had.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{Peer, Turn};
use crate::Time;
use crate::timing::background::PULL_INTERVAL;

/// A source that is back has sent its notice by then.
const TIME_TO_NOTICE: Duration = PULL_INTERVAL.saturating_mul(5);

/// The time left goes by the pace of the last one or two such stretches.
const STRETCH: Duration = Duration::from_secs(10);

/// It outlasts sessions, but not the process.
#[derive(Default)]
pub(super) struct Lags(BTreeMap<NodeId, Lag>);

struct Lag {
    had_all_at: Time,
    /// Until then, silence does not show that the source has nothing new.
    doubted_until: Time,
    progress: Option<Progress>,
}

/// How many commits a long pull had left, and when: at the start of each of the last two stretches, and after its last page.
struct Progress([(Time, u64); 3]);

impl Progress {
    fn after(earlier: Option<Self>, now: Time, left: u64) -> Self {
        Self(match earlier.map(|it| it.0) {
            Some(same @ [.., (_, last)]) if left == last => same,
            Some([older, newer, (_, last)]) if left < last => match now - newer.0 >= STRETCH {
                true => [newer, (now, left), (now, left)],
                false => [older, newer, (now, left)],
            },
            _ => [(now, left); 3],
        })
    }

    fn time_left(&self) -> Option<Duration> {
        let [(since, first), _, (now, left)] = self.0;
        let seconds = (now - since).as_secs_f64() * left as f64 / (first - left) as f64;
        Duration::try_from_secs_f64(seconds).ok()
    }
}

impl Lags {
    pub fn beat(&mut self, turn: &Turn, peers: &BTreeMap<NodeId, Peer>) {
        for id in peers.keys() {
            self.0.entry(*id).or_insert(Lag {
                had_all_at: turn.now,
                doubted_until: turn.now,
                progress: None,
            });
        }
        self.0.retain(|id, lag| {
            let puller = peers.get(id).map(|it| &it.puller);
            if (turn.is_down)(*id) {
                lag.doubted_until = turn.now + TIME_TO_NOTICE;
            } else if turn.now >= lag.doubted_until && puller.is_none_or(|it| it.is_idle()) {
                lag.had_all_at = turn.now;
            }
            lag.had_all_at = (lag.had_all_at).max(puller.map_or(lag.had_all_at, |it| it.pulled_to));
            let left = puller.and_then(|it| it.commits_left());
            lag.progress = left.map(|left| Progress::after(lag.progress.take(), turn.now, left));
            turn.view.is_present(*id)
        });
    }

    /// That of the longest pull under way, if any has shown its pace.
    pub fn time_left(&self, is_reachable: impl Fn(NodeId) -> bool) -> Option<Duration> {
        let pulls = (self.0.iter()).filter_map(|(id, it)| Some((*id, it.progress.as_ref()?)));
        let in_reach = pulls.filter(|(id, _)| is_reachable(*id));
        in_reach.filter_map(|(_, it)| it.time_left()).max()
    }

    pub fn behind(&self, source: NodeId, now: Time) -> Duration {
        (self.0.get(&source)).map_or(Duration::ZERO, |it| now - it.had_all_at)
    }
}
