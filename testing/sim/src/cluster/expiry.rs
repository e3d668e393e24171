//! Wall clocks, of which one may be wrong, and the carts that have deadlines.

use std::time::Duration;

use cartwheel_checker::{self as history, Change, FaultKind, OperationId};
use cartwheel_protocol::{Deadline, Timestamp};
use cartwheel_ring::Key;

use super::{Cluster, Host};
use crate::seconds;

/// What a right wall clock says when a run begins.
const ORIGIN: Duration = seconds(1_800_000_000);
/// At the end of a run, deadlines that are no further away than this are waited for.
const NEAR: Duration = seconds(30);

/// The one machine of a run whose wall clock may be wrong.
pub(super) struct WrongClock {
    host: Host,
    ahead_by_millis: i64,
    fault: Option<usize>,
}

impl Cluster {
    /// Sets a wall clock ahead or behind, or with 0 puts it right. No other machine's may be set in the same run.
    pub fn set_wall_clock(&mut self, host: Host, ahead_by_millis: i64) {
        trace!(
            self,
            "{}'s WALL CLOCK IS OFF by {ahead_by_millis} ms",
            self.name(host)
        );
        if let Some(earlier) = self.wrong_clock.take() {
            assert_eq!(earlier.host, host, "only one clock may be wrong");
            self.end_fault(earlier.fault);
        }
        let fault = (ahead_by_millis != 0).then(|| {
            self.faults.count(if ahead_by_millis > 0 {
                "wall clock ahead"
            } else {
                "wall clock behind"
            });
            self.begin_fault(FaultKind::WrongClock(self.name(host).into()))
        });
        self.wrong_clock = Some(WrongClock {
            host,
            ahead_by_millis,
            fault,
        });
    }

    pub(super) fn wall_clock(&self, host: Host) -> Duration {
        let wrong = self.wrong_clock.as_ref().filter(|wrong| wrong.host == host);
        let micros = ORIGIN.as_micros() as u64 + self.now.as_micros();
        Duration::from_micros(
            micros.saturating_add_signed(wrong.map_or(0, |wrong| 1000 * wrong.ahead_by_millis)),
        )
    }

    /// Sends a read that asks for the time too, as the one before an `EXPIRE` does.
    pub fn submit_timed_read(&mut self, host: Host, key: &Key, read: history::Read) -> OperationId {
        self.clients.asks_for_clocks = true;
        let id = self.submit(host, key, history::Request::Read(read));
        self.clients.asks_for_clocks = false;
        id
    }

    /// The deadline that a write sets, if it sets one.
    pub(super) fn deadline_of(&self, request: &history::Request) -> Option<Deadline> {
        let history::Request::Write(write) = request else {
            return None;
        };
        let Change::Expire(lifetime) = write.changes.last()? else {
            return None;
        };
        let clocks = self.clocks_of(write.context.expect("a deadline has a read's context"));
        Some(lifetime.map_or(Deadline::Never, |lifetime| {
            Deadline::after(Duration::from_nanos(lifetime), clocks)
        }))
    }

    /// With no reads to help, every cart whose deadline is near must be swept from every owner, as long as a majority
    /// of its owners remains. With R=3 and W=1 it needs all three, since any one may have the only copy of a later deadline.
    pub(super) fn await_sweeps(&mut self, patience: Duration) {
        let (until, near) = (
            self.now + patience,
            ORIGIN + Duration::from_micros(self.now.as_micros()) + NEAR,
        );
        let is_due = |cluster: &Self, key: &Key| {
            let due = |owner| Deadline::of(&cluster.stored(owner, key))?.falls_due();
            let owners = cluster.owners(key);
            let n = cluster.layout.replicas();
            owners.len() > n / 2
                && (owners.len() >= cluster.shape.r || owners.len() + cluster.shape.w > n)
                && owners
                    .into_iter()
                    .filter_map(due)
                    .any(|due| Duration::from_millis(due.0) < near)
        };
        while let Some(key) = self.ledger.keys().into_iter().find(|key| is_due(self, key)) {
            assert!(self.now < until, "{key:?} is never swept");
            self.run_for(seconds(1));
            self.settle();
        }
    }
}

/// When a deadline that is sent `now` can first pass, on the history's clock.
pub(super) fn may_pass_at(deadline: Deadline, now: history::Time) -> history::Time {
    match deadline {
        Deadline::At(time) => passes_at(time),
        Deadline::After(lifetime) => now.saturating_add(lifetime.as_nanos() as history::Time),
        Deadline::Never => history::Time::MAX,
    }
}

/// When a deadline truly passes, on the history's clock.
pub(super) fn passes_at(Timestamp(millis): Timestamp) -> history::Time {
    Duration::from_millis(millis + 1)
        .saturating_sub(ORIGIN)
        .as_nanos() as history::Time
}
