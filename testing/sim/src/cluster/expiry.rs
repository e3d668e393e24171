//! Wall clocks, of which one may be wrong, and the carts that have deadlines.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_checker::{self as history, Change, FaultKind, OperationId};
use cartwheel_protocol::{Deadline, Timestamp, falls_due};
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
    /// If nodes share machines, the clock stays with the machine. Otherwise it goes with its host to any new address.
    machine: Option<String>,
    ahead_by_millis: i64,
    fault: Option<usize>,
}

/// At the end of a run, the operator gives up the disks that are still awaited after this long.
const VOLUME_PATIENCE: Duration = Duration::from_secs(70);

impl Cluster {
    /// Sets the wall clock of a host's machine ahead or behind, or with 0 puts it right. No other machine's may be set in
    /// the same run.
    pub fn set_wall_clock(&mut self, host: Host, ahead_by_millis: i64) {
        trace!(
            self,
            "{}'s WALL CLOCK IS OFF by {ahead_by_millis} ms",
            self.name(host)
        );
        let is_shared = self.shape.nodes_per_machine > 1;
        let mut machine = is_shared.then(|| self.machines[host].member.machine.clone());
        if let Some(earlier) = self.wrong_clock.take() {
            machine = earlier.machine;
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
            machine,
            ahead_by_millis,
            fault,
        });
    }

    pub fn wall_clock(&self, host: Host) -> Duration {
        let wrong = self
            .wrong_clock
            .as_ref()
            .filter(|wrong| match &wrong.machine {
                Some(machine) => *machine == self.machines[host].member.machine,
                None => wrong.host == host,
            });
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
        let clocks = self
            .moment_of(write.context.expect("a deadline has a read's context"))
            .clocks;
        Some(lifetime.map_or(Deadline::Never, |lifetime| {
            Deadline::after(Duration::from_nanos(lifetime), clocks)
        }))
    }

    /// With no reads to help, every cart whose deadline is near must be swept from every owner, as long as a majority
    /// of its owners remains.
    pub(super) fn await_sweeps(&mut self, patience: Duration) {
        let (until, near) = (
            self.now + patience,
            ORIGIN + Duration::from_micros(self.now.as_micros()) + NEAR,
        );
        // Nobody can tell which of two clocks is the wrong one, so a lifetime that has no time yet gets none until they agree.
        let running = self.hosts().filter(|host| self.node(*host).is_some());
        let machines = BTreeSet::from_iter(running.map(|host| &self.machines[host].member.machine));
        let is_undated = |key: &Key| {
            let mut copies = self
                .owners(key)
                .into_iter()
                .map(|owner| self.stored(owner, key));
            copies.any(|copy| falls_due(&copy).contains(&Timestamp(0)))
        };
        if let Some(WrongClock { host, .. }) = self.wrong_clock
            && machines.len() < 3
            && self.ledger.keys().iter().any(is_undated)
        {
            self.set_wall_clock(host, 0);
        }
        let is_due = |cluster: &Self, key: &Key| {
            let due = |owner| falls_due(&cluster.stored(owner, key)).first().copied();
            let owners = cluster.owners(key);
            let n = cluster.layout.replicas();
            owners.len() > n / 2
                && owners
                    .into_iter()
                    .filter_map(due)
                    .any(|due| Duration::from_millis(due.0) < near)
        };
        let operator_acts = self.now + VOLUME_PATIENCE;
        while let Some(key) = self.ledger.keys().into_iter().find(|key| is_due(self, key)) {
            if self.now >= operator_acts {
                self.give_up_volumes();
            }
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
