//! When an owner that is catching up may answer and vote, and whom it syncs with until then.
//!
//! These are the only rules for that. They are functions of plain facts about one partition.
//!
//! A saved write that was not degraded is on W owners that voted. To vote, a node must sync with every other owner.
//! It must also be sure that the **previous owners** have been synced with: they may hold such a write, and once one
//! has replied under the new ring it no longer votes under the old. There are three ways to be sure of that.
//!
//! 1. An owner that has moved in has seen to the previous owners in its own data center. So if all have moved in, as
//!    after a restart, nothing more is needed. If all but this node have, it can sync with its whole data center.
//! 2. Another owner is a **guide**: it votes, and knows who the previous owners are. The node syncs with those.
//!    This is the usual way for a new or wiped node, and the cluster's size makes no difference to it. If all the owners are
//!    new, a former voter is the guide, as `previous_owners.rs` explains.
//! 3. Otherwise nobody knows where the writes are, as when a cluster is founded, or the guides and the new owners have all restarted during a move.
//!    The node takes a **census**: it syncs with every member. That needs them all to be up.
//!
//! One owner of three is excused if the node has synced with a [cover](crate::pairs), which has all such writes. No previous owner is.
//!
//! Before it votes, a node may give degraded answers once it has synced with an owner that votes. Nothing less will do,
//! since any node that does not vote may be on an old or empty disk. Only while a cluster is being founded is there no such
//! disk, and there a census of the members in reach is enough.
//!
//! None of this earns a vote while [holes](super::holes) may hide a saved write.

use super::{GuideRun, PartitionState, Readiness, Wholeness};
use crate::message::Id;

/// How much of some set of members a partition has been synced with.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Coverage {
    /// A member that is in reach has yet to be synced with.
    #[default]
    Partial,
    /// Only members that are out of reach remain.
    AllInReach,
    All,
}

impl Coverage {
    /// That of several sets together.
    pub fn least(sets: impl Iterator<Item = Self>) -> Self {
        sets.min().unwrap_or(Self::All)
    }
}

/// Whether a member votes or did so last, and knows who the previous owners are.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Guide {
    #[default]
    None,
    /// One has said so, but has not been synced with since.
    Heard,
    Synced,
}

/// The copies that an owner has synced with, and its own.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Copies {
    has_holes: bool,
    whole_owners: usize,
    unproven_owners: usize,
    whole_previous_owners: usize,
}

impl FromIterator<PartitionState> for Copies {
    fn from_iter<I: IntoIterator<Item = PartitionState>>(states: I) -> Self {
        let mut copies = Self::default();
        for state in states {
            match (state.wholeness, state.is_owner) {
                (Wholeness::Holed, _) => copies.has_holes = true,
                (Wholeness::Whole, true) => copies.whole_owners += 1,
                (Wholeness::Whole, false) => copies.whole_previous_owners += 1,
                (Wholeness::Unproven, true) => copies.unproven_owners += 1,
                (Wholeness::Unproven, false) => {}
            }
        }
        copies
    }
}

/// Where an owner stands with one partition in which it does not vote.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Facts {
    pub own: PartitionState,
    /// Whether the syncs began after every acknowledgement from an earlier run had stopped counting.
    pub old_acknowledgements_expired: bool,
    /// The disk lists no other member, and a seed that may have become one since has yet to answer.
    pub awaits_seeds: bool,
    /// N.
    pub replicas: usize,
    pub w: usize,
    pub copies: Copies,
    /// N - 1, unless a data center is short of members.
    pub other_owners: usize,
    /// Whether any member is leaving the cluster.
    pub has_leavers: bool,
    /// Whether the owners are fewer than W, so that other members keep copies too.
    pub has_stand_ins: bool,
    /// The other owners that have been synced with, and those of them that had moved in.
    pub synced_owners: usize,
    pub moved_in_owners: usize,
    pub owners: Coverage,
    /// Whether every other owner, and every likely previous owner, has said what its state is or is out of reach.
    pub has_inquired: bool,
    pub guide: Guide,
    /// Whether it has synced with a cover, or with a partner with which it resumes.
    pub is_covered: bool,
    /// The previous owners that the guides name.
    pub previous_owners: Coverage,
    /// Those of the owners and previous owners that are in this node's data center.
    pub nearby: Coverage,
    /// The other members in this node's data center.
    pub dc_peers: Coverage,
    pub members: Coverage,
    /// Whether it is this node's turn to sync with a whole data center, or with every member.
    pub may_sweep: bool,
    /// Whether this is the first run of the first disk that the node's name has had.
    pub is_first_run: bool,
    /// Whether the node that founded the cluster is in reach, and has yet to vote anywhere.
    pub is_founding: bool,
}

impl Facts {
    fn has_enough_owners(&self) -> bool {
        // When a data center runs short, a leaver that nobody replaces may hold one of a write's W copies.
        let needed = if self.has_leavers {
            self.replicas - 1
        } else {
            self.other_owners
        };
        // The only owner has no other to tell it where the writes are, if it is new or its disk may be old.
        let has_a_source = needed > 0 || (self.own.has_moved_in() && !self.has_stand_ins);
        has_a_source && self.moved_in_owners >= needed
    }

    /// The third owner may yet fill a hole.
    fn may_rely_on_cover(&self) -> bool {
        self.is_covered && self.previous_owners == Coverage::All && !has_unfilled_holes(self)
    }

    /// Whether the cluster may be as new as the node, for all that the other owners have shown it.
    fn may_be_founding(&self) -> bool {
        self.is_first_run && self.own.readiness == Readiness::WriteOnly && self.synced_owners > 0
    }
}

/// Why an owner may vote.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Grounds {
    Owners,
    Guide,
    Census,
    Cover,
}

pub(crate) fn grounds_to_vote(facts: &Facts) -> Option<Grounds> {
    let has_told_predecessor = facts.own.has_moved_in() || facts.dc_peers == Coverage::All;
    if !facts.old_acknowledgements_expired || facts.awaits_seeds {
        None
    } else if facts.has_enough_owners() && has_told_predecessor {
        Some(Grounds::Owners)
    } else if facts.guide == Guide::Synced
        && facts.owners == Coverage::All
        && facts.previous_owners == Coverage::All
    {
        Some(Grounds::Guide)
    } else if facts.members == Coverage::All {
        Some(Grounds::Census)
    } else if facts.may_rely_on_cover() {
        Some(Grounds::Cover)
    } else {
        None
    }
}

/// Whether a saved write may be only in files that a salvage could not read, so that no grounds are enough to vote.
///
/// The write was on W owners, so one of them is whole if all but W - 1 are. A previous owner stands for one that is new. With
/// W = 1 no write is promised to outlive a disk, and all but one will do.
pub(crate) fn has_unfilled_holes(facts: &Facts) -> bool {
    let copies = facts.copies;
    let whole = copies.whole_owners + copies.whole_previous_owners.min(copies.unproven_owners);
    let needed = (facts.other_owners + 2).saturating_sub(facts.w.max(2));
    copies.has_holes && whole < needed.max(1)
}

/// What all the syncs so far have earned.
pub(crate) fn readiness(facts: &Facts) -> Readiness {
    if has_unfilled_holes(facts) {
        facts.own.readiness
    } else if grounds_to_vote(facts).is_some() {
        Readiness::Quorum
    } else if facts.may_be_founding() && facts.is_founding && facts.members >= Coverage::AllInReach
    {
        Readiness::DegradedOnly
    } else {
        facts.own.readiness
    }
}

/// Whether one sync with a peer in this state is enough for degraded answers, under whatever member list.
pub(crate) fn is_enough_to_answer(peer: PartitionState) -> bool {
    peer.readiness == Readiness::Quorum
}

/// Whether the guide that this node is heir to holds what it held then, by what it says now.
pub(crate) fn still_has_its_rows(guide: GuideRun, run: Option<Id>, state: PartitionState) -> bool {
    guide.run.is_none() || (run == guide.run && state.readiness > Readiness::WriteOnly)
}

/// Whom to turn to next.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Sources {
    /// Fetch nothing yet, and ask the other owners and the previous ones what they know.
    Inquiry,
    /// The owners and previous owners in this node's data center, which are the cheap place to copy from.
    Nearby,
    /// The rest of its data center, since nobody knows which of them had the partition.
    DcPeers,
    /// The other owners, and the previous owners that they name.
    Owners,
    /// Those, and every other member.
    Census,
}

pub(crate) fn sources(facts: &Facts) -> Sources {
    let has_guide = facts.guide > Guide::None;
    if !facts.own.has_moved_in() {
        if !facts.has_inquired {
            return Sources::Inquiry;
        } else if has_guide && facts.nearby == Coverage::Partial {
            return Sources::Nearby;
        } else if !has_guide && facts.dc_peers == Coverage::Partial {
            return if facts.may_sweep {
                Sources::DcPeers
            } else {
                Sources::Inquiry
            };
        }
    }
    // With an owner out of reach no census can end in a vote, but a partial one can still end in answers.
    let needed = if facts.may_be_founding() {
        Coverage::AllInReach
    } else {
        Coverage::All
    };
    let needs_census = !has_guide && !facts.has_enough_owners() && facts.owners >= needed;
    if needs_census && facts.may_sweep && facts.old_acknowledgements_expired {
        Sources::Census
    } else {
        Sources::Owners
    }
}

/// Whether a voter may forget a partition's previous owners in one data center, having synced with so many of the
/// present owners there and found them voting. It counts itself if it is one. A seat that is empty has nobody in it
/// to have synced with its last holder.
pub(crate) fn may_forget_previous_owners(voting_owners: usize, replicas_per_dc: usize) -> bool {
    voting_owners >= replicas_per_dc
}

#[cfg(test)]
mod tests {
    use super::Coverage::{All, AllInReach};
    use super::Readiness::{DegradedOnly, Quorum, WriteOnly};
    use super::*;
    use crate::readiness::Ownership;

    const NEW: PartitionState = PartitionState {
        is_owner: true,
        ownership: Ownership::Bootstrapping,
        readiness: WriteOnly,
        has_synced: false,
        wholeness: Wholeness::Unproven,
    };
    const RESTARTED: PartitionState = PartitionState {
        ownership: Ownership::Owned,
        ..NEW
    };

    fn unsynced(own: PartitionState) -> Facts {
        Facts {
            own,
            may_sweep: true,
            is_first_run: own == NEW,
            has_inquired: true,
            old_acknowledgements_expired: true,
            replicas: 3,
            other_owners: 2,
            ..Facts::default()
        }
    }

    /// It has synced with both other owners, of which so many had moved in.
    fn with_owners(own: PartitionState, moved_in_owners: usize) -> Facts {
        let readiness = if moved_in_owners > 0 {
            DegradedOnly
        } else {
            WriteOnly
        };
        let own = PartitionState { readiness, ..own };
        Facts {
            synced_owners: 2,
            moved_in_owners,
            owners: All,
            ..unsynced(own)
        }
    }

    #[test]
    fn what_syncs_earn() {
        let (restarted, new) = (with_owners(RESTARTED, 2), with_owners(NEW, 2));
        let guided = Facts {
            guide: Guide::Synced,
            previous_owners: All,
            ..new
        };
        let one_of_two = Facts {
            other_owners: 1,
            synced_owners: 1,
            ..with_owners(RESTARTED, 1)
        };
        let cases = [
            ("nothing", unsynced(RESTARTED), WriteOnly),
            ("a restart", restarted, Quorum),
            (
                "too soon after a start",
                Facts {
                    old_acknowledgements_expired: false,
                    ..restarted
                },
                DegradedOnly,
            ),
            (
                "a newcomer without its data center",
                Facts {
                    dc_peers: AllInReach,
                    ..new
                },
                DegradedOnly,
            ),
            (
                "a newcomer with it",
                Facts {
                    dc_peers: All,
                    ..new
                },
                Quorum,
            ),
            ("a newcomer with a guide", guided, Quorum),
            (
                "while another owner is new too",
                Facts {
                    moved_in_owners: 1,
                    ..guided
                },
                Quorum,
            ),
            (
                "a guide that was only heard",
                Facts {
                    guide: Guide::Heard,
                    ..guided
                },
                DegradedOnly,
            ),
            (
                "a previous owner is dead",
                Facts {
                    previous_owners: AllInReach,
                    ..guided
                },
                DegradedOnly,
            ),
            (
                "an owner is dead",
                Facts {
                    owners: AllInReach,
                    moved_in_owners: 1,
                    ..guided
                },
                DegradedOnly,
            ),
            (
                "another owner is new",
                with_owners(RESTARTED, 1),
                DegradedOnly,
            ),
            (
                "a census",
                Facts {
                    members: All,
                    ..with_owners(NEW, 0)
                },
                Quorum,
            ),
            (
                "a census less the dead",
                Facts {
                    members: AllInReach,
                    ..with_owners(NEW, 0)
                },
                WriteOnly,
            ),
            (
                "the same on a wiped disk, at a founding",
                Facts {
                    members: AllInReach,
                    is_founding: true,
                    is_first_run: false,
                    ..with_owners(NEW, 0)
                },
                WriteOnly,
            ),
            (
                "the same on a first disk",
                Facts {
                    members: AllInReach,
                    is_founding: true,
                    ..with_owners(NEW, 0)
                },
                DegradedOnly,
            ),
            (
                "the same with no other owner",
                Facts {
                    members: AllInReach,
                    is_founding: true,
                    ..unsynced(NEW)
                },
                WriteOnly,
            ),
            ("a data center is empty", one_of_two, Quorum),
            (
                "and its last node is leaving",
                Facts {
                    has_leavers: true,
                    ..one_of_two
                },
                DegradedOnly,
            ),
            (
                "the only owner, restarted",
                Facts {
                    other_owners: 0,
                    ..unsynced(RESTARTED)
                },
                Quorum,
            ),
            (
                "the only owner, new",
                Facts {
                    other_owners: 0,
                    dc_peers: All,
                    ..unsynced(NEW)
                },
                WriteOnly,
            ),
        ];
        for (case, facts, expected) in cases {
            assert_eq!(readiness(&facts), expected, "{case}");
        }
    }

    #[test]
    fn whom_to_sync_with_next() {
        let guided = Facts {
            guide: Guide::Heard,
            ..unsynced(NEW)
        };
        let one_in_reach = |own, moved_in| Facts {
            synced_owners: 1,
            owners: AllInReach,
            dc_peers: All,
            ..with_owners(own, moved_in)
        };
        let cases = [
            (
                "a newcomer",
                Facts {
                    has_inquired: false,
                    ..unsynced(NEW)
                },
                Sources::Inquiry,
            ),
            ("with a guide", guided, Sources::Nearby),
            (
                "whose predecessor is dead",
                Facts {
                    nearby: AllInReach,
                    ..guided
                },
                Sources::Owners,
            ),
            (
                "a guide spares a census",
                Facts {
                    guide: Guide::Synced,
                    ..with_owners(RESTARTED, 1)
                },
                Sources::Owners,
            ),
            ("with no guide", unsynced(NEW), Sources::DcPeers),
            (
                "before its turn",
                Facts {
                    may_sweep: false,
                    ..unsynced(NEW)
                },
                Sources::Inquiry,
            ),
            (
                "a census before its turn",
                Facts {
                    may_sweep: false,
                    ..with_owners(RESTARTED, 1)
                },
                Sources::Owners,
            ),
            (
                "with its data center dead",
                Facts {
                    dc_peers: AllInReach,
                    ..unsynced(NEW)
                },
                Sources::Owners,
            ),
            ("a restart", unsynced(RESTARTED), Sources::Owners),
            (
                "another owner is new",
                with_owners(RESTARTED, 1),
                Sources::Census,
            ),
            (
                "another owner is dead",
                one_in_reach(RESTARTED, 1),
                Sources::Owners,
            ),
            (
                "one is dead and one empty",
                one_in_reach(NEW, 0),
                Sources::Census,
            ),
        ];
        for (case, facts, expected) in cases {
            assert_eq!(sources(&facts), expected, "{case}");
        }
    }

    #[test]
    fn one_sync_is_enough_to_answer_only_if_the_peer_votes() {
        let with = |readiness| PartitionState {
            readiness,
            ..RESTARTED
        };
        assert!(is_enough_to_answer(with(Quorum)));
        for peer in [NEW, RESTARTED, with(DegradedOnly)] {
            assert!(!is_enough_to_answer(peer), "{peer:?}");
        }
    }
}
