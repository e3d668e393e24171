//! The read quorum of Dynamo (section 4.5): when a read is answered, and whether the answer is degraded.
//!
//! These are the only rules for that. They are functions of counts and durations, and the parent module does what they say.
//! Time alone refuses nothing: a read waits for every replica that may be only slow. Redis's own reads wait for none that is silent.

use std::time::Duration;

use crate::Refusal;
use crate::membership::Backing;
use crate::serve::Outlook;
use crate::timing::read::{
    DEGRADE_AFTER, HURRIED_PATIENCE, READINESS_PATIENCE, SLOW_REPLY_PATIENCE, TOKEN_PATIENCE,
};

/// Where a read stands.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Tally {
    pub r: usize,
    pub owners: usize,
    /// The client would rather be refused than get a degraded answer.
    pub is_strict: bool,
    /// Though strict, it takes whatever answer another read would get without the `degraded` flag.
    pub trusts_clocks: bool,
    /// The client would rather have any copy, however old, or none, than be refused.
    pub takes_any_copy: bool,
    /// Any answer soon is of more use than a better one later.
    pub is_hurried: bool,
    /// It asks for the owners' clocks or notes, for which no lease can stand in.
    pub needs_evidence: bool,
    pub age: Duration,

    /// The owners that have answered, have caught up, and agree with the coordinator about the ring.
    pub votes: usize,
    /// One of them has lately been taken for a member by another owner.
    pub has_vouched_vote: bool,
    /// One of them is the only owner that counts toward N.
    pub has_sole_owners_vote: bool,
    /// The coordinator may be cut off with owners that have been removed or replaced, as `membership/panel.rs` explains.
    pub lacks_backing: bool,
    /// Even so, the votes of all the owners would do, because they are most of the cluster.
    pub owners_are_most: bool,
    /// The most other owners that one of them speaks for, under its leases.
    pub leased_votes: usize,
    /// One of them is a [cover](crate::pairs), and no other voter is prompt.
    pub is_covered: bool,
    /// Some replica that is fit to answer has answered.
    pub has_copy: bool,
    /// The copies include every write whose token the client sent.
    pub has_tokens: bool,
    /// It lacks only an edit's cause, which is out of reach if it is on no owner.
    pub lacks_only_a_distant_cause: bool,
    /// A holder of degraded writes has yet to be heard, or an owner in its place.
    pub awaits_holders: bool,

    /// The read has a use for one more node's clock or note, if that can be had soon.
    pub wants_witness: bool,
    pub outlook: Outlook,
    /// It has its votes, and the panel has been asked.
    pub awaits_backing: bool,
    /// An owner has another ring, and will not for long. Or it may be about to vote under a new one.
    pub awaits_ring: bool,
}

/// What the rest of the cluster says of a quorum's owners, as `membership/panel.rs` explains.
#[derive(Debug, Clone, Copy)]
pub(crate) struct Support {
    pub backing: Backing,
    pub owners_are_most: bool,
}

/// What to tell the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Verdict {
    Wait,
    Answer,
    Degraded,
    /// Degraded, and with the copies of replicas that have not caught up.
    AnyCopy,
    Refused(Refusal),
    /// The keys of a ballot are to be polled one by one.
    Split,
}

fn may_rely_on_clocks(tally: &Tally) -> bool {
    !tally.is_strict || tally.trusts_clocks
}

/// An owner that is cut off cannot know that it has been removed or replaced. In a quorum of two the other owner
/// knows. Alone, it needs another's recent word, and a strict read relies on no clock to say "recent".
pub(crate) fn votes_needed(tally: &Tally) -> usize {
    let may_stand_alone = may_rely_on_clocks(tally) && (tally.votes == 0 || tally.has_vouched_vote);
    if may_stand_alone || tally.has_sole_owners_vote {
        tally.r
    } else {
        tally.r.max(tally.owners.min(2))
    }
}

/// A strict read relies on no clock. And a read of every owner is promised writes to one node, which wait for no holder.
pub(super) fn may_use_leases(tally: &Tally) -> bool {
    may_rely_on_clocks(tally) && !tally.needs_evidence && tally.r > 1 && tally.r < tally.owners
}

pub(crate) fn is_leased(tally: &Tally) -> bool {
    may_use_leases(tally) && 1 + tally.leased_votes >= tally.r
}

/// A cover has all that a second voter could add, but for a clock, which any machine has.
pub(crate) fn counts_cover_twice(tally: &Tally) -> bool {
    tally.is_covered && tally.votes == 1 && tally.r == 2
}

pub(crate) fn has_votes(tally: &Tally) -> bool {
    is_leased(tally) || counts_cover_twice(tally) || tally.votes >= votes_needed(tally)
}

pub(crate) fn awaits_backing(tally: &Tally, backing: Backing) -> bool {
    backing == Backing::Awaited && has_votes(tally) && !has_votes_of_most(tally)
}

fn has_votes_of_most(tally: &Tally) -> bool {
    tally.owners_are_most && tally.votes >= tally.owners
}

pub(crate) fn is_complete(tally: &Tally) -> bool {
    has_quorum(tally) && !tally.wants_witness
}

fn has_quorum(tally: &Tally) -> bool {
    let is_backed = !tally.lacks_backing || has_votes_of_most(tally);
    is_backed && has_votes(tally) && tally.has_tokens && !tally.awaits_holders
}

/// How many owners should have voted, or be about to. A token's write may be on any of them.
pub(crate) fn owners_wanted(tally: &Tally) -> usize {
    if has_votes(tally) && (!tally.has_tokens || tally.wants_witness) {
        tally.owners
    } else {
        votes_needed(tally)
    }
}

pub(crate) fn can_degrade(tally: &Tally) -> bool {
    tally.has_copy && !tally.is_strict
}

pub(crate) fn verdict(tally: &Tally) -> Verdict {
    let expects_reply = tally.outlook.expects_reply || tally.awaits_backing;
    let expects_news =
        tally.awaits_ring || tally.outlook.expects_first_reply || tally.awaits_backing;
    let is_out_of_time = tally.is_hurried && tally.age >= HURRIED_PATIENCE;
    if has_quorum(tally) {
        let awaits_witness = tally.wants_witness && expects_reply && tally.age < DEGRADE_AFTER;
        return if awaits_witness && !is_out_of_time {
            Verdict::Wait
        } else {
            Verdict::Answer
        };
    }
    let is_as_good_as_it_gets = !expects_news
        && (tally.has_tokens || tally.lacks_only_a_distant_cause || tally.age >= TOKEN_PATIENCE);

    if can_degrade(tally)
        && (is_as_good_as_it_gets || tally.age >= SLOW_REPLY_PATIENCE || is_out_of_time)
    {
        return Verdict::Degraded;
    }
    // A read that takes any copy has a write waiting behind it, and that is promised in time. And a stock Redis client that
    // times out may send its whole pipeline again, adds and all.
    let awaits_the_silent =
        tally.outlook.may_get_reply && !(tally.takes_any_copy || tally.trusts_clocks);
    if expects_news || awaits_the_silent || tally.age < READINESS_PATIENCE {
        Verdict::Wait
    } else if tally.takes_any_copy {
        Verdict::AnyCopy
    } else {
        Verdict::Refused(if tally.has_copy {
            Refusal::OnlyDegraded
        } else {
            Refusal::Unavailable
        })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;

    #[test]
    fn how_a_read_is_answered() {
        use Verdict::{Answer, AnyCopy, Degraded, Refused, Wait};
        let nothing = Tally {
            r: 2,
            owners: 3,
            has_tokens: true,
            lacks_only_a_distant_cause: false,
            ..Tally::default()
        };
        let one_vote = Tally {
            votes: 1,
            has_copy: true,
            ..nothing
        };
        let two_votes = Tally {
            votes: 2,
            ..one_vote
        };
        let after = |age, tally| Tally {
            age: millis(age),
            ..tally
        };
        let with_outlook = |expects_reply, expects_first_reply, tally| Tally {
            outlook: Outlook {
                expects_reply,
                expects_first_reply,
                may_get_reply: true,
            },
            ..tally
        };
        let expecting = |tally| with_outlook(true, true, tally);
        let with_a_silent_owner = |tally| with_outlook(false, false, tally);
        let strict = |tally| Tally {
            is_strict: true,
            ..tally
        };
        let any_copy = |tally| Tally {
            takes_any_copy: true,
            ..tally
        };
        let lone_vouched_vote = Tally {
            r: 1,
            has_vouched_vote: true,
            ..one_vote
        };
        let leased = Tally {
            leased_votes: 1,
            ..one_vote
        };
        let for_redis = Tally {
            is_strict: true,
            trusts_clocks: true,
            ..one_vote
        };
        let without_token = Tally {
            has_tokens: false,
            ..two_votes
        };
        let wanting_a_witness = Tally {
            wants_witness: true,
            ..two_votes
        };
        let cases = [
            ("R votes", two_votes, Answer),
            ("a second vote is on its way", expecting(one_vote), Wait),
            (
                "an owner is catching up, and is asked again",
                with_outlook(true, false, one_vote),
                Degraded,
            ),
            (
                "an owner is only slow",
                after(8799, expecting(one_vote)),
                Wait,
            ),
            (
                "an owner answers nothing but probes",
                after(8800, expecting(one_vote)),
                Degraded,
            ),
            (
                "a holder has yet to answer",
                expecting(Tally {
                    awaits_holders: true,
                    ..two_votes
                }),
                Wait,
            ),
            (
                "a holder cannot answer",
                Tally {
                    awaits_holders: true,
                    ..two_votes
                },
                Degraded,
            ),
            (
                "the other owners are down",
                with_a_silent_owner(one_vote),
                Degraded,
            ),
            (
                "strict, and an owner may be only slow",
                after(60_000, strict(with_a_silent_owner(one_vote))),
                Wait,
            ),
            (
                "strict, and the others are given up on",
                after(400, strict(one_vote)),
                Refused(Refusal::OnlyDegraded),
            ),
            (
                "no owner has caught up, but one may be about to",
                after(399, nothing),
                Wait,
            ),
            (
                "no owner has caught up",
                after(400, nothing),
                Refused(Refusal::Unavailable),
            ),
            (
                "any copy will do, and no owner has caught up",
                after(400, any_copy(nothing)),
                AnyCopy,
            ),
            (
                "any copy will do, and the owners are silent",
                after(1000, any_copy(with_a_silent_owner(nothing))),
                AnyCopy,
            ),
            (
                "any copy will do, and an owner is only slow",
                after(5000, any_copy(expecting(nothing))),
                Wait,
            ),
            (
                "r=1 from an owner in touch with another",
                lone_vouched_vote,
                Answer,
            ),
            (
                "r=1 from an owner that may have been replaced",
                Tally { r: 1, ..one_vote },
                Degraded,
            ),
            ("strict, under a lease", strict(expecting(leased)), Wait),
            (
                "strict, under a lease, and trusting clocks",
                Tally {
                    trusts_clocks: true,
                    ..strict(leased)
                },
                Answer,
            ),
            (
                "Redis's own, and an owner is silent",
                after(400, with_a_silent_owner(for_redis)),
                Refused(Refusal::OnlyDegraded),
            ),
            (
                "Redis's own, and an owner is only slow",
                after(1800, expecting(for_redis)),
                Wait,
            ),
            ("r=1, strict", strict(expecting(lone_vouched_vote)), Wait),
            (
                "r=1 with one owner in all",
                Tally {
                    r: 1,
                    owners: 1,
                    ..one_vote
                },
                Answer,
            ),
            (
                "a third clock or note is on its way",
                expecting(wanting_a_witness),
                Wait,
            ),
            (
                "a third clock or note is a second late",
                after(1000, expecting(wanting_a_witness)),
                Answer,
            ),
            (
                "no third clock or note can be had",
                wanting_a_witness,
                Answer,
            ),
            (
                "a token's write may be on its way",
                after(119, without_token),
                Wait,
            ),
            (
                "a token's write has not come",
                after(120, without_token),
                Degraded,
            ),
        ];
        for (story, tally, expected) in cases {
            assert_eq!(verdict(&tally), expected, "{story}");
        }
    }
}
