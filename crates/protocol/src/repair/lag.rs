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

/// It outlasts sessions, but not the process.
#[derive(Default)]
pub(super) struct Lags(BTreeMap<NodeId, Lag>);

struct Lag {
    had_all_at: Time,
    /// Until then, silence does not show that the source has nothing new.
    doubted_until: Time,
}

impl Lags {
    pub fn beat(&mut self, turn: &Turn, peers: &BTreeMap<NodeId, Peer>) {
        for id in peers.keys() {
            self.0.entry(*id).or_insert(Lag {
                had_all_at: turn.now,
                doubted_until: turn.now,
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
            turn.view.is_present(*id)
        });
    }

    pub fn behind(&self, source: NodeId, now: Time) -> Duration {
        (self.0.get(&source)).map_or(Duration::ZERO, |it| now - it.had_all_at)
    }
}
