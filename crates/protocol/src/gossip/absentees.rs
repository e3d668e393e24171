//! Calling on processes that were removed or replaced in their absence.
//!
//! Such a process finds out from any member that it reaches. But by the time it wakes, every address that it knows
//! may be dead, and it would then serve its old copies, and keep the writes that it takes, for ever. So the members
//! go on pinging the address where it was last listed. A ping tells it of a live address, and the rest follows.
//!
//! A removed member's address stays in the member list. A replaced one's would be overwritten by its successor's,
//! so it is kept in a record of its own, which is spread and stored like any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Member, Members, NodeId, Phase};

/// About how many members call on each absentee in a round, however large the cluster.
const CALLERS: usize = 3;
const REPLACED_TOLD: usize = 3;

/// The record that keeps `listed`'s address, if `news` gives its name to another disk at another address.
pub(super) fn record_of_replaced(listed: &Member, news: &Member) -> Option<Member> {
    let is_elsewhere =
        news.incarnation.disk != listed.incarnation.disk && news.peer_addr != listed.peer_addr;
    // A process of term 0 is a newcomer, which is about to take the name itself.
    let may_be_unaware = listed.incarnation.term > 0 && listed.phase != Phase::Left;
    (is_elsewhere && may_be_unaware && news.is_later_than(listed)).then(|| Member {
        name: format!("{}~{:08x}", listed.name, listed.incarnation.disk),
        phase: Phase::Removed,
        ..listed.clone()
    })
}

/// The last few processes that a name has been taken from, as they would describe themselves.
pub(super) fn replaced_under(members: &Members, id: NodeId) -> Vec<Arc<Member>> {
    let Some(holder) = members.get(id) else {
        return Vec::new();
    };
    let had_the_name = |record: &&Arc<Member>| {
        let name = record.name.split_once('~').map(|(name, _)| name);
        name == Some(&holder.name) && record.phase == Phase::Removed && !record.peer_addr.is_empty()
    };
    let mut replaced = Vec::from_iter(members.all().map(|(_, it)| it).filter(had_the_name));
    replaced.sort_by_key(|record| std::cmp::Reverse(record.incarnation));
    let under_the_name = |record: &Arc<Member>| Member {
        name: holder.name.clone(),
        ..Member::clone(record)
    };
    let latest = replaced.into_iter().take(REPLACED_TOLD);
    latest.map(under_the_name).map(Arc::new).collect()
}

/// The absentee on which this member calls in this round, if any.
pub(super) fn choose(members: &Members, rng: &mut fastrand::Rng) -> Option<Arc<Member>> {
    let removed = members
        .all()
        .map(|(_, record)| record)
        .filter(|record| record.phase == Phase::Removed);
    let mut by_address: BTreeMap<_, _> = removed
        .map(|record| (record.peer_addr.as_str(), record))
        .collect();
    // A restored disk has forgotten the addresses of the cluster that it came from.
    by_address.remove("");
    for (_, member) in members.present() {
        by_address.remove(member.peer_addr.as_str());
    }
    let is_turn = !by_address.is_empty()
        && rng.usize(..=members.present().count()) < CALLERS * by_address.len();
    if is_turn {
        rng.choice(by_address.into_values()).cloned()
    } else {
        None
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_ring::Incarnation;

    use super::*;

    fn record(address: &str, term: u32, disk: u32) -> Member {
        let incarnation = Incarnation {
            term,
            disk,
            ..Incarnation::default()
        };
        Member {
            incarnation,
            peer_addr: address.into(),
            ..Member::new("east-1", "east")
        }
    }

    #[test]
    fn which_addresses_are_kept() {
        let left = Member {
            phase: Phase::Left,
            ..record("here", 1, 5)
        };
        let cases = [
            (
                "a replacement",
                record("here", 1, 5),
                record("there", 2, 9),
                true,
            ),
            ("a wipe", record("here", 1, 5), record("here", 2, 9), false),
            ("a move", record("here", 1, 5), record("there", 1, 5), false),
            (
                "old news",
                record("there", 2, 9),
                record("here", 1, 5),
                false,
            ),
            (
                "a newcomer hears of its predecessor",
                record("there", 0, 9),
                record("here", 1, 5),
                false,
            ),
            (
                "the name of one that left is used again",
                left,
                record("there", 2, 9),
                false,
            ),
        ];
        for (story, listed, news, is_kept) in cases {
            assert_eq!(
                record_of_replaced(&listed, &news).is_some(),
                is_kept,
                "{story}"
            );
        }
    }

    #[test]
    fn a_large_cluster_calls_on_an_absentee_no_more_than_a_small_one() {
        let member = |n: u32| Member {
            peer_addr: n.to_string(),
            ..Member::new(&n.to_string(), "east")
        };
        let absentee = Member {
            phase: Phase::Removed,
            ..member(0)
        };
        let members: Members = (1..=600).map(member).chain([absentee]).collect();
        let mut rng = fastrand::Rng::with_seed(1);
        let calls_in_ten_rounds = (0..6000).filter_map(|_| choose(&members, &mut rng)).count();
        assert!(
            (15..60).contains(&calls_in_ten_rounds),
            "{calls_in_ten_rounds}"
        );
    }
}
