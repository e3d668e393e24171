//! Which process holds this node's name.
//!
//! The member list keeps the latest [`Incarnation`] of each name, and each disk keeps the one that its process
//! last announced. A process that finds another one listed takes the name at once if the two have one address, since
//! the other cannot be listening there too. Otherwise it must win a [`Contest`].

use std::sync::Arc;

use cartwheel_ring::{Awaits, Incarnation, Member, Phase};
use serde::{Deserialize, Serialize};

use super::Contest;
use crate::Time;

/// After so many takeovers, having the holder's address no longer spares a process the contest. Two processes can
/// advertise one address by mistake, and would otherwise take the name from each other as fast as they could gossip.
const TAKEOVERS_BY_ADDRESS: u32 = 4;

/// Why a process is no member.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Departure {
    Left,
    Removed,
    /// Another process holds its name.
    Replaced,
}

/// What a disk says about the process that last used it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct StoredName {
    /// The record that the process last announced.
    #[serde(with = "crate::membership::BareRecord")]
    pub record: Member,
    /// The disk has lost the name to another process, and has not had it since.
    pub has_lost: bool,
    /// Another cluster's, if the disk was restored from a backup.
    pub cluster_id: String,
}

/// Where a process stands with its name.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Claim {
    Held,
    /// The member list has another process under the name, which may or may not be running.
    Contested,
    Lost,
    /// The process started on a disk that said that the name had left, but the name has since joined again at
    /// this address. The process holds it, and must start again to open its doors to clients.
    Readmitted,
}

/// This process's name, and its claim to it.
#[derive(Debug, Clone)]
pub(crate) struct Name {
    /// The phase and the number are the member list's to say, and mean nothing here. The term is zero while the process
    /// does not hold the name, so that peers refuse it.
    record: Member,
    claim: Claim,
    /// The disk was empty at the start, and the cluster has yet to hear of it.
    is_newcomer: bool,
    /// The disk could not be read at the start, so the process does not know yet who it is.
    is_unread: bool,
    has_caught_up: bool,
    /// The disk said at the start that the name had left or been removed.
    was_gone: bool,
    has_lost: bool,
    /// How often this process has taken the name from another.
    takeovers: u32,
}

impl Name {
    /// For a process on an empty disk, which `disk` is to name from now on.
    pub fn new(me: &Member, disk: u32) -> Self {
        Self {
            record: Member {
                incarnation: Incarnation {
                    disk,
                    ..Incarnation::default()
                },
                ..me.clone()
            },
            claim: Claim::Held,
            is_newcomer: true,
            is_unread: false,
            has_caught_up: false,
            was_gone: false,
            has_lost: false,
            takeovers: 0,
        }
    }

    /// For a process that has yet to read its disk. It contests its name as a process on an empty disk would.
    pub fn unread(me: &Member) -> Self {
        Self {
            is_unread: true,
            is_newcomer: false,
            ..Self::new(me, 0)
        }
    }

    /// For a process that only hands over a disk, under a name that nobody else has.
    pub fn of_executor(me: &Member) -> Self {
        Self {
            is_newcomer: false,
            was_gone: true,
            ..Self::new(me, 0)
        }
    }

    /// For a process on a disk that was used before. With `was_gone`, the disk says that the name has left.
    pub fn resumed(me: &Member, stored: &StoredName, was_gone: bool) -> Self {
        let last = &stored.record;
        let mut record = Member {
            incarnation: last.incarnation,
            phase: last.phase,
            ..me.clone()
        };
        if me.peer_addr != last.peer_addr && !was_gone {
            // The disk may be a copy, whose original still runs at the old address.
            record.incarnation.term = 0;
        } else if record != *last {
            record.incarnation.revision = record.incarnation.revision.saturating_add(1);
        }
        Self {
            record,
            was_gone,
            has_lost: stored.has_lost,
            is_newcomer: false,
            ..Self::new(me, 0)
        }
    }

    pub fn incarnation(&self) -> Incarnation {
        self.record.incarnation
    }

    pub fn record(&self) -> &Member {
        &self.record
    }

    pub fn claim(&self) -> Claim {
        self.claim
    }

    /// Whether the process is contesting a name that it is known to have lost. That seldom succeeds, and takes long.
    pub fn is_ousted(&self) -> bool {
        self.has_lost && self.claim == Claim::Contested
    }

    /// Whether the process knows that the name is its own.
    pub fn is_held(&self) -> bool {
        !self.is_unread && self.claim == Claim::Held
    }

    /// Whom an announcement is to await.
    pub fn awaits(&self, listed: Option<&Member>, as_newcomer: &Awaits) -> Awaits {
        match listed.filter(|it| !it.phase.is_gone()) {
            Some(listed) => listed.awaits.clone(),
            None if self.is_newcomer => as_newcomer.clone(),
            None => Awaits::NOBODY,
        }
    }

    pub fn is_unread(&self) -> bool {
        self.is_unread
    }

    /// Whether the process has, since it last took the name, voted in every partition that it owned.
    pub fn has_caught_up(&self) -> bool {
        self.has_caught_up
    }

    pub fn stored(&self, cluster_id: &str) -> StoredName {
        StoredName {
            record: self.record.clone(),
            has_lost: self.has_lost,
            cluster_id: cluster_id.into(),
        }
    }

    /// The cluster knows this process. From now on a removal keeps it out.
    pub fn mark_known(&mut self) {
        self.is_newcomer = false;
        if self.is_held() {
            self.record.incarnation.term = self.record.incarnation.term.max(1);
        }
    }

    pub fn mark_caught_up(&mut self) {
        self.has_caught_up = true;
    }

    /// Compares the claim with what the member list says of the name. Returns the record that would make the
    /// list tell the truth, if this process holds the name and the list is behind.
    pub fn reconcile(&mut self, listed: Option<&Member>) -> Option<Arc<Member>> {
        let Some(listed) = listed else {
            return Some(self.announcement(self.record.phase));
        };
        let is_at_my_address = listed.peer_addr == self.record.peer_addr;
        if self.claim == Claim::Lost {
            return None;
        }
        if self.is_unread {
            if self.record.is_later_than(listed) && self.takeovers > 0 {
                return Some(self.announcement(listed.phase));
            } else if is_at_my_address {
                // Meanwhile it passes for whoever is listed at its address, so that it can coordinate.
                self.record = listed.clone();
            } else if !listed.phase.is_gone() && !listed.peer_addr.is_empty() {
                self.begin_contest();
            }
            return None;
        }
        if self.is_newcomer && listed.phase.is_gone() {
            self.take_from(listed);
            self.record.incarnation = self.record.incarnation.after(listed);
            return Some(self.announcement(Phase::Active));
        }
        if listed.is_later_than(&self.record) {
            // A disk that was restored from a backup has forgotten every address.
            let cannot_be_running = (is_at_my_address && self.takeovers < TAKEOVERS_BY_ADDRESS)
                || listed.peer_addr.is_empty();
            if cannot_be_running && !(self.was_gone && listed.phase.is_gone()) {
                self.take_from(listed);
            } else if self.was_gone || listed.phase.is_gone() {
                self.give_up();
            } else {
                self.begin_contest();
            }
        }
        let is_same_generation =
            listed.incarnation.generation == self.record.incarnation.generation;
        let phase = if is_same_generation {
            listed.phase
        } else {
            Phase::Active
        };
        self.record
            .is_later_than(listed)
            .then(|| self.announcement(phase))
    }

    /// The contest that this process must win to take its name from `holder`.
    pub fn contest_with(&self, holder: &Member, now: Time) -> Contest {
        if self.has_lost {
            Contest::after_a_loss(holder, now)
        } else {
            Contest::new(holder, self.takeovers, now)
        }
    }

    /// Takes the incarnation after `holder`'s. The next [`Self::reconcile`] announces it.
    pub fn take_from(&mut self, holder: &Member) {
        // To move with its own disk is no sign that two processes are fighting.
        let is_move = holder.incarnation.disk == self.record.incarnation.disk
            && self.claim == Claim::Contested;
        self.takeovers = self.takeovers.saturating_add((!is_move).into());
        self.record.incarnation = holder
            .incarnation
            .succeeded_on(self.record.incarnation.disk);
        self.claim = if self.was_gone {
            Claim::Readmitted
        } else {
            Claim::Held
        };
        self.has_lost = false;
        self.has_caught_up = false;
    }

    pub fn give_up(&mut self) {
        self.claim = Claim::Lost;
        self.has_lost = true;
    }

    fn begin_contest(&mut self) {
        // A process that has caught up was known to its peers as the holder, so the listed one came after it.
        self.has_lost |= std::mem::take(&mut self.has_caught_up);
        self.claim = Claim::Contested;
        self.record.incarnation.term = 0;
    }

    fn announcement(&self, phase: Phase) -> Arc<Member> {
        Arc::new(Member {
            phase,
            number_claim: None,
            ..self.record.clone()
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn record(address: &str, term: u32, disk: u32, revision: u32) -> Member {
        let incarnation = Incarnation {
            term,
            disk,
            revision,
            ..Incarnation::default()
        };
        Member {
            incarnation,
            peer_addr: address.into(),
            ..Member::new("east-1", "east")
        }
    }

    /// A process that starts at `address`, on a disk that says "term 1, disk 5, at here".
    fn started_at(address: &str) -> Name {
        let stored = StoredName {
            record: record("here", 1, 5, 0),
            has_lost: false,
            cluster_id: "".into(),
        };
        Name::resumed(&record(address, 0, 0, 0), &stored, false)
    }

    #[test]
    fn a_start_must_contest_any_holder_at_another_address() {
        use Claim::{Contested, Held, Lost};
        let removed = Member {
            phase: Phase::Removed,
            ..record("there", 2, 9, 0)
        };
        let cases = [
            ("an ordinary restart", "here", record("here", 1, 5, 0), Held),
            (
                "a disk from before a wipe",
                "here",
                record("here", 2, 9, 0),
                Held,
            ),
            ("a restored backup", "new", record("", 1, 5, 0), Held),
            (
                "a restart somewhere new",
                "new",
                record("here", 1, 5, 0),
                Contested,
            ),
            (
                "a disk from before a move",
                "new",
                record("there", 1, 5, 3),
                Contested,
            ),
            (
                "a replaced process, started again",
                "here",
                record("there", 2, 9, 0),
                Contested,
            ),
            (
                "the real volume, after a start on an empty one",
                "new",
                record("there", 2, 9, 0),
                Contested,
            ),
            (
                "a replaced process whose successor was removed",
                "here",
                removed,
                Lost,
            ),
        ];
        for (story, address, listed, expected) in cases {
            let mut name = started_at(address);
            let announced = name.reconcile(Some(&listed));
            assert_eq!(name.claim(), expected, "{story}");
            assert!(
                announced.is_none_or(|it| expected == Held && it.is_later_than(&listed)),
                "{story}"
            );
            if expected == Contested {
                name.take_from(&listed);
                assert!(
                    name.reconcile(Some(&listed))
                        .is_some_and(|it| it.is_later_than(&listed)),
                    "{story}"
                );
            }
        }
    }

    #[test]
    fn two_running_processes_at_one_address_soon_stop_taking_the_name_at_once() {
        let mut processes = [Name::new(&record("here", 0, 0, 0), 9), started_at("here")];
        let mut listed = Arc::new(record("here", 1, 5, 0));
        let takeovers = (0..100)
            .map_while(|turn| {
                processes[turn % 2]
                    .reconcile(Some(&listed))
                    .map(|record| listed = record)
            })
            .count();
        assert_eq!(takeovers, 2 * TAKEOVERS_BY_ADDRESS as usize);
    }
}
