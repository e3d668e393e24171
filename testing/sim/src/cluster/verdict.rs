//! The end of every run: heal everything, let the nodes work with no reads to help, and check.

use std::borrow::Cow;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_checker::{
    Coverage, Fault, FaultKind, FinalCopy, History, Operation, Outcome, Request, Time,
};
use cartwheel_protocol::Status;
use cartwheel_ring::{Key, Space};

use super::clients::{describe, lines, listing, name_of};
use super::{Cluster, Host, KnownIssues, Standing, Weather};
use crate::{millis, seconds};

/// P5 allows two hours. With so little data, needing more than this is a bug.
const PATIENCE: Duration = seconds(120);
/// At a hundred bytes a second, or eight seconds a step, even so little takes a while.
const SLOW_PATIENCE: Duration = seconds(3600);
/// So that a livelock is not simulated for the whole of that hour.
const SLOW_EVENTS: u64 = 10_000_000;
const LOOK_EVERY: Duration = millis(200);

impl Cluster {
    /// Heals, settles, and panics if any promise was broken.
    pub fn finish(&mut self) -> Coverage {
        self.mend_slowness();
        self.finish_slowly()
    }

    /// The same, but whatever is slow stays slow: background work must end on any link or disk that works at all.
    pub fn finish_slowly(&mut self) -> Coverage {
        let (coverage, known_issues) = self.finish_with_known_issues();
        if let Some((issue, case)) = known_issues.first_key_value() {
            panic!("known issue: {issue}: {case}");
        }
        coverage
    }

    /// The same, but it returns the known issues that the run met, and panics only at anything else.
    pub(crate) fn finish_with_known_issues(&mut self) -> (Coverage, KnownIssues) {
        self.heal_breaks();
        if self.is_anything_slow() {
            self.faults.count("settled with slowness unhealed");
        }
        self.settle();
        self.await_sweeps(if self.is_anything_slow() {
            SLOW_PATIENCE
        } else {
            PATIENCE
        });
        for host in self.hosts().filter(|host| self.node(*host).is_some()) {
            let unseen = self.machines[host]
                .disk
                .look(|disk| self.ledger.changes(host, disk, None));
            assert!(
                unseen.is_empty(),
                "the ledger missed changes to {}'s disk: {unseen:?}",
                self.name(host)
            );
        }
        assert!(
            !self.shape().audit || self.counters().get("dot_collisions") == 0,
            "a store took one write for two, though no dot was issued twice"
        );
        self.history.copies.clear();
        for key in self.ledger.keys() {
            let owners = self.owners(&key);
            self.ledger.check_end(&key, owners[0]);
            for owner in owners {
                let stored = self.machines[owner]
                    .disk
                    .look(|disk| self.ledger.read(disk, &key));
                let contents = match key.space() {
                    Space::Cart => lines(&stored.row),
                    Space::Object => stored
                        .values
                        .iter()
                        .map(|value| (name_of(value), 1))
                        .collect(),
                };
                self.history.copies.push(FinalCopy {
                    key: describe(&key),
                    node: self.name(owner).into(),
                    contents,
                    listing: listing(&key, &stored.row),
                });
            }
        }
        let verdict = self.check_blaming_reverts();
        assert!(verdict.passed(), "the history checker found: {verdict}");
        (verdict.coverage, self.known_issues.clone())
    }

    /// An operation that one of the contract's exceptions excuses is held to the promises of a degraded one.
    pub(super) fn history_to_check(&self) -> Cow<'_, History> {
        let mut history = Cow::Borrowed(&self.history);
        for id in &self.clients.excused {
            degrade(&mut history.to_mut().operations[*id as usize]);
        }
        for fault in self.unwitnessed_reverts() {
            history.to_mut().faults.push(fault);
        }
        history
    }

    pub fn heal(&mut self) {
        self.mend_slowness();
        self.heal_breaks();
    }

    /// Ends every fault but slowness.
    pub fn heal_breaks(&mut self) {
        trace!(self, "HEALING");
        self.mend_all();
        self.release();
        self.set_storm(None);
        self.set_weather(Weather::default());
        for host in self.hosts() {
            if self.machines[host]
                .disk_failing
                .is_some_and(|fault| !self.is_slowness(fault))
            {
                self.mend_disk(host);
            }
            self.resume(host);
            if !matches!(self.standing(host), Standing::Removed | Standing::Left) {
                self.start(host);
            }
        }
    }

    /// Runs until every key is on exactly its owners, which agree, or on their stand-ins too, and no node has anything left to do.
    pub fn settle(&mut self) {
        let began = self.now;
        let last_event = if self.is_anything_slow() {
            self.agenda.scheduled() + SLOW_EVENTS
        } else {
            u64::MAX
        };
        let deadline = began
            + if self.is_anything_slow() {
                SLOW_PATIENCE
            } else {
                PATIENCE
            };
        while let Err(why) = self.check_settled() {
            assert!(
                self.now < deadline && self.agenda.scheduled() < last_event,
                "the cluster never settles: {why}"
            );
            self.repeat_orders();
            self.make_room_for_leavers();
            self.mend_cpus_that_pause();
            self.run_for(LOOK_EVERY.max((self.now - began) / 16));
        }
        self.note_joins();
        let now = self.stamp();
        self.history.repaired.push(now);
    }

    /// Tells the checker if the cluster happens to be settled, with nothing held up on its way.
    pub(crate) fn note_if_settled(&mut self) {
        let is_over =
            |fault: &Fault| fault.end < Time::MAX || matches!(fault.kind, FaultKind::Leaving(_));
        if self.history.faults.iter().all(is_over) && self.check_settled().is_ok() {
            let now = self.stamp();
            self.history.repaired.push(now);
        }
    }

    /// A key's owners, according to the first member that is running.
    pub fn owners(&self, key: &Key) -> Vec<Host> {
        let first = self
            .hosts()
            .find(|host| self.standing(*host).is_staying() && self.node(*host).is_some());
        self.owners_at(first.expect("some member is running"), key)
    }

    /// The size of each entry that a machine has synced, key and value together.
    pub fn entry_sizes(&self, host: Host) -> Vec<usize> {
        self.machines[host]
            .disk
            .synced()
            .iter()
            .map(|(key, value)| key.len() + value.len())
            .collect()
    }

    /// The size of the entries that a machine has synced and that have these bytes, in their key or their value.
    pub fn bytes_in_entries_with(&self, host: Host, sought: &[u8]) -> usize {
        let has = |bytes: &[u8]| bytes.windows(sought.len()).any(|window| window == sought);
        let entries = self.machines[host].disk.synced();
        entries
            .iter()
            .filter(|(key, value)| has(key) || has(value))
            .map(|(key, value)| key.len() + value.len())
            .sum()
    }

    /// What a machine has synced of a key.
    pub fn stored(&self, host: Host, key: &Key) -> Row {
        self.ledger.row(host, key)
    }

    fn check_settled(&self) -> Result<(), String> {
        let running = || {
            self.hosts()
                .filter_map(|host| Some((host, self.node(host)?)))
        };
        let (_, first) = running().next().ok_or("nothing is running")?;
        for (host, node) in running() {
            let name = self.name(host);
            if node.members().digest() != first.members().digest() {
                return Err(format!("{name} has its own member list"));
            }
            let status = Status {
                members: Vec::new(),
                ..node.status()
            };
            if !self.standing(host).is_staying()
                || !status.settled
                || self.machines[host].disk.is_writing()
            {
                return Err(format!(
                    "{name} is {:?}, with {status:?}",
                    self.standing(host)
                ));
            }
        }
        if !first
            .members()
            .present()
            .map(|(id, _)| self.hosts[&id])
            .all(|host| self.node(host).is_some())
        {
            return Err("a member is listed and is not running".into());
        }
        if let Some((_, member)) = first
            .members()
            .present()
            .find(|(_, it)| first.ring().claim_for(it).is_some())
        {
            return Err(format!("{} has yet to claim its number", member.name));
        }
        if let Some(id) = self.unanswered() {
            return Err(format!("#{id} has no answer"));
        }
        for key in self.ledger.keys() {
            let owners = self.owners(&key);
            let partition = self.layout().partition_of(&key);
            let stand_ins = first
                .ring()
                .stand_ins(partition, first.ring().datacenters().terms().replicas);
            for (host, node) in running() {
                let is_covered = || {
                    self.stored(owners[0], &key)
                        .covers(&self.stored(host, &key))
                };
                let expected = if owners.contains(&host) {
                    self.stored(owners[0], &key)
                } else if stand_ins.contains(&node.id()) && is_covered() {
                    continue;
                } else {
                    Row::default()
                };
                if self.stored(host, &key) != expected {
                    return Err(format!(
                        "{} holds {:?} of {key:?}, not {expected:?}",
                        self.name(host),
                        self.stored(host, &key)
                    ));
                }
            }
        }
        Ok(())
    }
}

/// Holds an operation only to the promises of a degraded one.
pub(super) fn degrade(operation: &mut Operation) {
    match (&mut operation.request, &mut operation.outcome) {
        (
            Request::Read(read),
            Outcome::Shown {
                degraded: degraded @ false,
                ..
            },
        ) => {
            (read.strict, *degraded) = (false, true);
        }
        (_, Outcome::Saved { degraded }) => *degraded = true,
        _ => {}
    }
}
