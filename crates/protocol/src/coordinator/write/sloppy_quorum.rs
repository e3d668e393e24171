//! The sloppy quorum of Dynamo (section 4.6): when a write turns to fallbacks, and how it is answered.
//!
//! These are the only rules for that. They are functions of counts and durations, and `fanout` does what they say.
//!
//! - [`pace`] says whether one node is late. What has been learnt of a node can only make it late sooner.
//! - [`search`] says how many fallbacks to bring in, and how hard to look for them.
//! - [`verdict`] says whether the write is saved, degraded or refused.
//! - [`held_together`] says how many acknowledgements count toward that.
//!
//! Lateness only ever adds nodes. Nothing is given up for it: a late node's reply counts whenever it comes,
//! and time alone refuses nothing.

use std::time::Duration;

use crate::Time;
use crate::timing::write::{
    HOLD_FOR_OWNERS, HOLD_UNTIL_AGE, Limits, REFUSE_AFTER, SEARCH_AT_AGE, STORING,
};

/// With W in prospect, the search for the remaining copies stops after this many waves.
pub(super) const SPARE_WAVES: u32 = 3;
/// Without W in prospect, so many waves go to nodes that are merely not known to be slow. If the write has
/// enough nodes that are only late, there is one.
pub(super) const BLIND_WAVES: u32 = 2;
/// One node that calls a delta malformed may be at fault itself. If this many do, all will.
const MALFORMED_WITNESSES: usize = 2;

/// One node that a write is waiting for.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Awaited {
    /// Since the client asked.
    pub age: Duration,
    /// Since this node was asked, less the time that a large message needs.
    pub waited: Duration,
    /// How long the node has answered nothing at all, not even a ping.
    pub silence: Duration,
    /// The time within which it usually answers.
    pub usual: Duration,
    pub is_down: bool,
    /// It has been slow of late, or the write has already lost time over the node that this one replaces.
    pub has_short_deadline: bool,
}

/// How a node is doing with a request.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Pace {
    OnTime,
    /// It answers other things, so this will probably be done, but not soon enough to rely on.
    Late,
    /// It may be dead.
    Silent,
}

pub(super) fn pace(node: Awaited, limits: &Limits) -> Pace {
    let tolerated_silence =
        (limits.usual_times * node.usual).clamp(limits.least_silence, limits.most_silence);
    let is_hurried = node.has_short_deadline || node.age >= limits.hurry_at_age;
    let deadline = if is_hurried {
        limits.short_deadline
    } else {
        limits.deadline
    };
    if node.is_down || node.silence.min(node.waited) >= tolerated_silence {
        Pace::Silent
    } else if node.waited >= deadline {
        Pace::Late
    } else {
        Pace::OnTime
    }
}

/// Where a write stands. A node is counted once, however many times it replies.
#[derive(Debug, Clone, Copy, Default)]
pub(super) struct Tally {
    pub w: usize,
    /// How many copies there should be in the end.
    pub copies: usize,
    /// Since the client asked, and since the delta was first sent.
    pub age: Duration,
    pub storing_for: Duration,
    /// Beyond the ordinary size, so that no time is promised for it.
    pub is_large: bool,

    /// The nodes of any kind, and the owners, whose acknowledgements are [`held_together`].
    pub saved_on: usize,
    pub saved_on_owners: usize,
    /// The nodes that have acknowledged, and that nothing more is awaited from.
    pub acknowledged: usize,
    pub on_time: usize,
    pub late: usize,
    /// The nodes that are awaited, at whatever pace, and are not down.
    pub not_down: usize,
    /// The owners that have acknowledged, or that may well do so while the answer is held for them.
    pub owners_in_prospect: usize,
    /// A client is to be told a quantity, no owner has acknowledged, and one may only be stalled. Fallbacks know
    /// nothing but the add itself.
    pub awaits_report: bool,
    /// The nodes that found the delta malformed.
    pub malformed: usize,

    /// The waves of fallbacks so far, of each kind of [`Search`].
    pub spare_waves: u32,
    pub needed_waves: u32,
}

/// The fallbacks to bring in.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Search {
    None,
    /// W nodes are in prospect, and these are to make up N copies.
    Spare {
        count: usize,
    },
    /// They are needed for W, and are taken from the preference list. If the write would be saved without them, were
    /// its late nodes to answer, they are hedges, which the budget must pay for.
    Blind {
        count: usize,
        is_hedge: bool,
    },
    /// They are needed for W, and only nodes that have shown that they can write will do. If too few have, a write
    /// that is about to miss its promised time has the other members probed.
    Proven {
        count: usize,
        may_widen: bool,
    },
}

pub(super) fn search(tally: &Tally) -> Search {
    let prospects = tally.acknowledged + tally.on_time;
    if prospects >= tally.w {
        // A late node will most likely get its copy. To make another would only add to a load that makes it late.
        let count = tally.copies.saturating_sub(prospects + tally.late);
        let is_wanted = count > 0 && tally.spare_waves < SPARE_WAVES;
        return if is_wanted {
            Search::Spare { count }
        } else {
            Search::None
        };
    }
    let missing = tally.copies - prospects;
    let is_hedge = prospects + tally.late >= tally.w;
    if tally.needed_waves < if is_hedge { 1 } else { BLIND_WAVES } {
        Search::Blind {
            count: missing << tally.needed_waves,
            is_hedge,
        }
    } else {
        Search::Proven {
            count: missing,
            may_widen: tally.age >= SEARCH_AT_AGE,
        }
    }
}

/// How many fallbacks a hot key's write takes, if so many of its owners have stored it or are in reach.
pub(super) fn fallbacks_for_hot_key(tally: &Tally, owners: usize) -> usize {
    let is_overdue = tally.saved_on < tally.w
        && tally.age >= STORING.hurry_at_age
        && tally.storing_for >= STORING.short_deadline;
    tally
        .copies
        .saturating_sub(if is_overdue { 0 } else { owners })
}

/// What to tell the client.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum Verdict {
    Wait,
    Saved,
    /// Saved, but with a fallback counted toward W.
    Degraded,
    Refused,
}

/// `count_in_reach` counts, up to W, the members that may yet be able to store the write, however slowly.
pub(super) fn verdict(tally: &Tally, count_in_reach: impl FnOnce() -> usize) -> Verdict {
    if tally.saved_on_owners >= tally.w {
        return Verdict::Saved;
    }
    if tally.saved_on >= tally.w {
        let has_time =
            tally.is_large || (tally.storing_for < HOLD_FOR_OWNERS && tally.age < HOLD_UNTIL_AGE);
        return if has_time && (tally.owners_in_prospect >= tally.w || tally.awaits_report) {
            Verdict::Wait
        } else {
            Verdict::Degraded
        };
    }
    let is_hopeless = tally.malformed >= MALFORMED_WITNESSES
        || (tally.age >= REFUSE_AFTER && count_in_reach() < tally.w);
    if is_hopeless {
        Verdict::Refused
    } else {
        Verdict::Wait
    }
}

/// Whether a write that has been answered has done what it can for its remaining copies. Repair does the rest.
pub(super) fn is_finished(tally: &Tally) -> bool {
    let may_need_resending = tally.not_down > 0 && tally.storing_for < STORING.deadline;
    tally.acknowledged >= tally.copies || (tally.on_time == 0 && !may_need_resending)
}

/// When one disk is known to have held a write.
#[derive(Debug, Clone, Copy)]
pub(super) struct Holding {
    /// When its acknowledgement came.
    pub since: Time,
    /// When the latest request was sent that the same disk has answered. It may be before `since`.
    pub until: Time,
    /// Whether the acknowledgement came within [`ACKNOWLEDGEMENT_LIFE`](crate::timing::ACKNOWLEDGEMENT_LIFE)
    /// of the first request.
    pub is_early: bool,
}

/// The most acknowledgements that count together.
///
/// A node might acknowledge, lose its disk, and catch up from peers that have not had the write yet. It would then
/// vote without a write that counted on it. Early acknowledgements are safe, because catching up waits them out.
/// Others count if there was one moment at which all those disks held the write. A slow write shows that with one
/// more round trip, however long it takes, and with no clock.
pub(super) fn held_together(holdings: impl Iterator<Item = Holding> + Clone) -> usize {
    let early = holdings.clone().filter(|holding| holding.is_early).count();
    let holding_at = |moment| {
        holdings
            .clone()
            .filter(|it| it.since <= moment && moment <= it.until)
            .count()
    };
    let late = holdings.clone().filter(|holding| !holding.is_early);
    late.map(|holding| holding_at(holding.since))
        .fold(early, usize::max)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::time::millis;
    use crate::timing::write::{ALLOCATING, STORING};

    const FRESH: Tally = Tally {
        w: 2,
        copies: 3,
        age: Duration::ZERO,
        storing_for: Duration::ZERO,
        is_large: false,
        awaits_report: false,
        saved_on: 0,
        saved_on_owners: 0,
        acknowledged: 0,
        on_time: 0,
        late: 0,
        not_down: 0,
        owners_in_prospect: 0,
        malformed: 0,
        spare_waves: 0,
        needed_waves: 0,
    };

    #[test]
    fn the_pace_of_a_node() {
        let after = |waited| Awaited {
            age: millis(waited),
            waited: millis(waited),
            usual: millis(30),
            ..Awaited::default()
        };
        let cases = [
            ("just asked", after(0), Pace::OnTime),
            ("answers pings", after(399), Pace::OnTime),
            ("answers only pings", after(400), Pace::Late),
            (
                "quiet for two usual times",
                Awaited {
                    silence: millis(60),
                    ..after(60)
                },
                Pace::OnTime,
            ),
            (
                "quiet for three",
                Awaited {
                    silence: millis(90),
                    ..after(90)
                },
                Pace::Silent,
            ),
            (
                "was quiet before it was asked",
                Awaited {
                    silence: millis(300),
                    ..after(10)
                },
                Pace::OnTime,
            ),
            (
                "a node that is down",
                Awaited {
                    is_down: true,
                    ..after(0)
                },
                Pace::Silent,
            ),
            (
                "slow of late, but given a chance",
                Awaited {
                    has_short_deadline: true,
                    ..after(149)
                },
                Pace::OnTime,
            ),
            (
                "slow of late",
                Awaited {
                    has_short_deadline: true,
                    ..after(150)
                },
                Pace::Late,
            ),
            (
                "the write is old already",
                Awaited {
                    age: millis(1000),
                    ..after(150)
                },
                Pace::Late,
            ),
        ];
        for (case, node, expected) in cases {
            assert_eq!(pace(node, &STORING), expected, "{case}");
        }
    }

    #[test]
    fn nothing_learnt_of_a_node_puts_its_deadline_off() {
        for limits in [ALLOCATING, STORING] {
            for usual in [0, 1, 100, 700, 60_000].map(millis) {
                let node = Awaited {
                    waited: limits.deadline,
                    usual,
                    ..Awaited::default()
                };
                assert_ne!(pace(node, &limits), Pace::OnTime, "{usual:?}");
            }
        }
    }

    #[test]
    fn the_search_for_fallbacks() {
        let short = Tally {
            acknowledged: 1,
            late: 2,
            ..FRESH
        };
        let cases = [
            (
                "all is well",
                Tally {
                    on_time: 3,
                    ..FRESH
                },
                Search::None,
            ),
            (
                "the third owner is late",
                Tally {
                    acknowledged: 2,
                    late: 1,
                    ..FRESH
                },
                Search::None,
            ),
            (
                "the third owner is silent",
                Tally {
                    on_time: 2,
                    ..FRESH
                },
                Search::Spare { count: 1 },
            ),
            (
                "and so were its fallbacks",
                Tally {
                    acknowledged: 2,
                    spare_waves: 3,
                    ..FRESH
                },
                Search::None,
            ),
            (
                "two owners are late",
                short,
                Search::Blind {
                    count: 2,
                    is_hedge: true,
                },
            ),
            (
                "their fallbacks are on time",
                Tally {
                    on_time: 2,
                    needed_waves: 1,
                    ..short
                },
                Search::None,
            ),
            (
                "or are silent too",
                Tally {
                    needed_waves: 1,
                    late: 0,
                    ..short
                },
                Search::Blind {
                    count: 4,
                    is_hedge: false,
                },
            ),
            (
                "or are late too",
                Tally {
                    needed_waves: 1,
                    ..short
                },
                Search::Proven {
                    count: 2,
                    may_widen: false,
                },
            ),
            (
                "two owners are silent",
                Tally { late: 0, ..short },
                Search::Blind {
                    count: 2,
                    is_hedge: false,
                },
            ),
            (
                "nor are the next",
                Tally {
                    needed_waves: 2,
                    ..short
                },
                Search::Proven {
                    count: 2,
                    may_widen: false,
                },
            ),
            (
                "and time is running out",
                Tally {
                    needed_waves: 99,
                    spare_waves: 3,
                    age: SEARCH_AT_AGE,
                    ..short
                },
                Search::Proven {
                    count: 2,
                    may_widen: true,
                },
            ),
        ];
        for (case, tally, expected) in cases {
            assert_eq!(search(&tally), expected, "{case}");
        }
    }

    #[test]
    fn the_verdict_on_a_write() {
        let on_a_fallback = Tally {
            saved_on: 2,
            saved_on_owners: 1,
            owners_in_prospect: 2,
            ..FRESH
        };
        let for_an_hour = Tally {
            saved_on: 1,
            age: millis(3_600_000),
            storing_for: millis(3_600_000),
            ..FRESH
        };
        let cases = [
            (
                "on two owners",
                Tally {
                    saved_on: 2,
                    saved_on_owners: 2,
                    ..FRESH
                },
                0,
                Verdict::Saved,
            ),
            ("a second owner is likely", on_a_fallback, 2, Verdict::Wait),
            (
                "it is not",
                Tally {
                    owners_in_prospect: 1,
                    ..on_a_fallback
                },
                2,
                Verdict::Degraded,
            ),
            (
                "it has had its time",
                Tally {
                    storing_for: HOLD_FOR_OWNERS,
                    ..on_a_fallback
                },
                2,
                Verdict::Degraded,
            ),
            (
                "the client has waited",
                Tally {
                    age: HOLD_UNTIL_AGE,
                    ..on_a_fallback
                },
                2,
                Verdict::Degraded,
            ),
            (
                "but for a large write",
                Tally {
                    age: HOLD_UNTIL_AGE,
                    is_large: true,
                    ..on_a_fallback
                },
                2,
                Verdict::Wait,
            ),
            ("two in reach, however slow", for_an_hour, 2, Verdict::Wait),
            ("one in reach", for_an_hour, 1, Verdict::Refused),
            (
                "one in reach, but others may be back",
                Tally {
                    age: millis(1799),
                    ..FRESH
                },
                1,
                Verdict::Wait,
            ),
            (
                "one node cannot read the delta",
                Tally {
                    malformed: 1,
                    ..FRESH
                },
                2,
                Verdict::Wait,
            ),
            (
                "two cannot",
                Tally {
                    malformed: 2,
                    ..FRESH
                },
                2,
                Verdict::Refused,
            ),
        ];
        for (case, tally, in_reach, expected) in cases {
            assert_eq!(verdict(&tally, || in_reach), expected, "{case}");
        }
    }

    #[test]
    fn acknowledgements_that_count_together() {
        let held = |since: u64, until: u64| Holding {
            since: Time::from_micros(since * 1_000_000),
            until: Time::from_micros(until * 1_000_000),
            is_early: since < 2,
        };
        let cases = [
            ("both early", vec![held(0, 0), held(1, 0)], 2),
            ("one early, one late", vec![held(0, 0), held(5, 0)], 1),
            (
                "only the early one asked again",
                vec![held(0, 5), held(5, 0)],
                1,
            ),
            (
                "the early one asked again too soon",
                vec![held(0, 4), held(5, 5)],
                1,
            ),
            ("both asked again", vec![held(0, 5), held(5, 5)], 2),
            (
                "a third, later still, takes nothing away",
                vec![held(0, 5), held(5, 5), held(9, 0)],
                2,
            ),
        ];
        for (case, holdings, expected) in cases {
            assert_eq!(held_together(holdings.into_iter()), expected, "{case}");
        }
    }
}
