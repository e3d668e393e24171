//! When a node that has restarted in a busy cluster lets clients in.
//!
//! Until it has caught up, it would serve them from two remote copies, with cold caches, and have no time left for catching up. They
//! are being served elsewhere, so it stays closed. And the first node of a data center to open would get the clients of all, so
//! they wait for each other. See `journal/returning-nodes.md`.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{ClosedPorts, Ports};
use crate::Time;
use crate::local::Local;
use crate::membership::ping;

/// The cluster is busy if this node is sent so many writes a second. It counts them for at least the second of these.
const BUSY_FROM: f64 = 500.0;
const FIRST_LOOK: Duration = Duration::from_millis(300);
/// It opens after so long without writes, since it may be needed.
const LULL: Duration = Duration::from_millis(1500);
/// Ports are promised within five seconds of a start. After a long outage, the node then has no vote yet.
const LONGEST_WAIT: Duration = Duration::from_secs(4);
/// It waits only for its neighbours from then on. They began a little later if they had more of their logs to read.
const LONGEST_CATCHING_UP: Duration = Duration::from_millis(3600);

/// So many neighbours stand for the data center. One that has owed a pong for so long is not running.
const NEIGHBOURS_WATCHED: usize = 8;
const NOT_RUNNING_AFTER: Duration = Duration::from_millis(250);

impl ClosedPorts {
    /// To be asked every few milliseconds, until it says yes.
    pub fn may_open(&mut self, local: &mut Local) -> bool {
        let first_behind = local.partitions.catching_up().first().copied();
        let is_restart = local.view.present().len() > 1
            && first_behind.is_some_and(|it| local.partitions.of(it).has_moved_in());
        if self.wait.is_none() && !is_restart {
            return true;
        }
        let mut neighbours = Vec::from_iter(local.dc_peers().take(NEIGHBOURS_WATCHED));
        for &neighbour in &neighbours {
            if !local.detector.is_awaited(neighbour) {
                ping(local, neighbour);
            }
        }
        neighbours.retain(|it| local.detector.silence(*it, local.now) < NOT_RUNNING_AFTER);
        let is_closed = |it: &&NodeId| self.includes(local, **it);
        let closed_neighbours = neighbours.iter().filter(is_closed).count();
        let seen = Seen {
            has_caught_up: first_behind.is_none(),
            writes: (local.store.changes_made()).saturating_sub(local.counters.rows_mended),
            open_neighbours: neighbours.len() - closed_neighbours,
            closed_neighbours,
        };
        let wait = (self.wait).get_or_insert_with(|| Wait::new(local.real_now, &seen));
        wait.advance(local.real_now - wait.began, &seen);
        if wait.stage >= Stage::AwaitingNeighbours {
            // That is what its neighbours wait for.
            self.own = Ports::Open;
        }
        wait.stage == Stage::Over
    }
}

struct Seen {
    has_caught_up: bool,
    /// How many changes the node has stored that it did not fetch.
    writes: u64,
    open_neighbours: usize,
    closed_neighbours: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    Looking,
    CatchingUp,
    AwaitingNeighbours,
    Over,
}

pub(super) struct Wait {
    began: Time,
    stage: Stage,
    /// When the writes were last counted, and how many there had been.
    counted: (Duration, u64),
    was_busy: Duration,
    /// No neighbour was open as it began.
    is_whole_site: bool,
}

impl Wait {
    fn new(began: Time, first: &Seen) -> Self {
        Self {
            began,
            stage: Stage::Looking,
            counted: (Duration::ZERO, first.writes),
            was_busy: Duration::ZERO,
            is_whole_site: false,
        }
    }

    fn advance(&mut self, now: Duration, seen: &Seen) {
        let (since, before) = self.counted;
        if now - since >= FIRST_LOOK {
            let rate = seen.writes.saturating_sub(before) as f64 / (now - since).as_secs_f64();
            self.counted = (now, seen.writes);
            self.was_busy = if rate >= BUSY_FROM {
                now
            } else {
                self.was_busy
            };
        }
        self.stage = match self.stage {
            Stage::Looking if now < FIRST_LOOK => Stage::Looking,
            Stage::Looking if self.was_busy.is_zero() => Stage::Over,
            Stage::Looking => {
                self.is_whole_site = seen.open_neighbours == 0;
                Stage::CatchingUp
            }
            _ if now >= LONGEST_WAIT.min(self.was_busy + LULL) => Stage::Over,
            Stage::CatchingUp if !seen.has_caught_up && now < LONGEST_CATCHING_UP => {
                Stage::CatchingUp
            }
            _ if self.is_whole_site && seen.closed_neighbours > 0 => Stage::AwaitingNeighbours,
            _ => Stage::Over,
        };
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    /// After how many tenths of a second it opens. `change` makes the usual case into another, at each tenth.
    fn opens_after(change: impl Fn(u64, &mut Seen)) -> u64 {
        let seen = |tenth| {
            let mut seen = Seen {
                has_caught_up: tenth >= 25,
                writes: 1000 * tenth,
                open_neighbours: 0,
                closed_neighbours: 2 * usize::from(tenth < 35),
            };
            change(tenth, &mut seen);
            seen
        };
        let mut wait = Wait::new(Time::default(), &seen(0));
        let is_over = |tenth: &u64| {
            wait.advance(Duration::from_millis(100 * tenth), &seen(*tenth));
            wait.stage == Stage::Over
        };
        (1..1000).find(is_over).unwrap()
    }

    #[test]
    fn the_nodes_of_a_data_center_open_together_once_all_have_caught_up() {
        assert_eq!(opens_after(|_, _| {}), 35);
    }

    #[test]
    fn nodes_that_have_not_caught_up_open_together_too() {
        let with_a_late_neighbour = |tenth, it: &mut Seen| {
            (it.has_caught_up, it.closed_neighbours) = (false, usize::from(tenth < 38));
        };
        assert_eq!(opens_after(with_a_late_neighbour), 38);
    }

    #[test]
    fn a_node_beside_an_open_one_waits_only_for_itself() {
        assert_eq!(opens_after(|_, it| it.open_neighbours = 1), 25);
    }

    #[test]
    fn a_node_does_not_wait_unless_others_are_serving_many_clients() {
        assert_eq!(opens_after(|tenth, it| it.writes = 10 * tenth), 3);
        assert_eq!(opens_after(|_, it| it.writes = it.writes.min(6000)), 21);
    }

    #[test]
    fn no_node_waits_for_ever_for_a_vote_or_a_neighbour() {
        assert_eq!(opens_after(|_, it| it.has_caught_up = false), 36);
        assert_eq!(opens_after(|_, it| it.closed_neighbours = 1), 40);
    }
}
