//! Every way in which one renewal can be on its way while a sweep wants to destroy its cart.
//!
//! There are three owners and two fallbacks, and the first owner sweeps. The renewal was saved on any two of them before
//! the deadline. Any other member may be down at any time. A fallback may hand the renewal to any of the owners, and one
//! of the others may lose its disk. The model drives the real [`Horizon`].
//!
//! Each rule is then dropped in turn, and the search must find a cart that is destroyed although a disk has its renewal.

use std::collections::HashSet;

use super::*;

const OWNERS: usize = 3;
const MEMBERS: usize = 5;
const DEADLINE: Timestamp = Timestamp(10_000);

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    AtMostWMinusOneMembersAreLeftOut,
    AFallbackIsClearedOnlyOnceAMajorityOfOwnersHasItsRows,
    EveryOwnerThatIsNotLeftOutVotes,
    ALostDiskLeavesNobodyOut,
    NoOwnerIsLeftOut,
    OwnersVoteOnTheDisksThatWereCleared,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
enum Event {
    Pong(usize),
    /// From a fallback, to the owners with these bits.
    Handoff(usize, u8),
    Wipe(usize),
}

/// What some events have led to.
struct World {
    horizon: Horizon,
    /// A bit for each member.
    holders: u8,
    handed_over: u8,
    wiped: u8,
}

struct Model {
    dropped: Option<Rule>,
}

impl Model {
    fn keeps(&self, rule: Rule) -> bool {
        self.dropped != Some(rule)
    }

    fn world(&self, holders: u8, events: &[Event]) -> World {
        let mut world = World {
            horizon: Horizon::default(),
            holders,
            handed_over: 0,
            wiped: 0,
        };
        // Two rounds of pings before the deadline, and the rest well after it.
        let earlier = (0..2 * MEMBERS).map(|turn| (Event::Pong(turn % MEMBERS), Timestamp(0)));
        let later = events
            .iter()
            .map(|event| (*event, Timestamp(2 * DEADLINE.0)));
        for (step, (event, agreed)) in (1..).zip(earlier.chain(later)) {
            let now = Time::from_micros(step);
            match event {
                Event::Pong(member) => {
                    let is_behind = agreed > DEADLINE
                        && member >= OWNERS
                        && has(world.holders & !world.handed_over, member);
                    let (is_new, doubted) = (has(world.wiped, member), world.horizon.doubted);
                    let handover = Handover {
                        run: Id(is_new.into()),
                        now,
                        done_before: is_behind.then(Time::default),
                    };
                    let asked = Asked { sent: now, agreed };
                    world.horizon.heard(id(member), Some(asked), handover, now);
                    if !self.keeps(Rule::ALostDiskLeavesNobodyOut) {
                        world.horizon.doubted = doubted;
                    }
                }
                Event::Handoff(fallback, owners) if has(world.holders, fallback) => {
                    world.holders |= owners;
                    let rule = Rule::AFallbackIsClearedOnlyOnceAMajorityOfOwnersHasItsRows;
                    if owners.count_ones() >= 2 || !self.keeps(rule) {
                        world.handed_over |= 1 << fallback;
                    }
                }
                Event::Wipe(member) if world.wiped == 0 => {
                    (world.holders, world.wiped) = (world.holders & !(1 << member), 1 << member);
                }
                Event::Handoff(..) | Event::Wipe(_) => {}
            }
        }
        world
    }

    /// Whether a sweep could destroy the cart now without seeing the renewal, whoever is down.
    fn loses(&self, world: &World) -> bool {
        let members = Vec::from_iter((0..MEMBERS).map(id));
        let spare = 2 - usize::from(self.keeps(Rule::AtMostWMinusOneMembersAreLeftOut));
        (0..1 << MEMBERS).step_by(2).any(|down: u8| {
            let may_leave_out = |NodeId(member): NodeId| {
                has(down, member as usize)
                    && (member as usize >= OWNERS || !self.keeps(Rule::NoOwnerIsLeftOut))
            };
            let clearance =
                (world.horizon).clearance(&members, &members[..OWNERS], spare, may_leave_out);
            let has_voted = |read: u8, (NodeId(owner), run): (NodeId, Option<Id>)| {
                let is_same_disk = run == Some(Id(has(world.wiped, owner as usize).into()));
                (has(read, owner as usize) || !self.keeps(Rule::EveryOwnerThatIsNotLeftOutVotes))
                    && (is_same_disk || !self.keeps(Rule::OwnersVoteOnTheDisksThatWereCleared))
            };
            let is_enough = |read: &u8| {
                read.count_ones() >= 2
                    && clearance
                        .voters
                        .iter()
                        .all(|voter| has_voted(*read, *voter))
            };
            let mut reads = (0..1 << OWNERS)
                .filter(|read| read & down == 0)
                .filter(is_enough);
            DEADLINE < clearance.horizon && reads.any(|read| read & world.holders == 0)
        })
    }

    /// The events that lose a renewal, if any do.
    fn search(&self) -> Option<Vec<Event>> {
        let fallbacks = || OWNERS..MEMBERS;
        let handoffs = fallbacks().flat_map(|from| (1..8).map(move |to| Event::Handoff(from, to)));
        let pongs = (0..MEMBERS).map(Event::Pong);
        let all = Vec::from_iter(pongs.chain(handoffs).chain((1..MEMBERS).map(Event::Wipe)));
        for holders in (0..1u8 << MEMBERS).filter(|holders| holders.count_ones() == 2) {
            let (mut seen, mut stack) = (HashSet::new(), vec![Vec::new()]);
            while let Some(events) = stack.pop() {
                let world = self.world(holders, &events);
                let account = |member| {
                    let (horizon, member) = (&world.horizon, id(member));
                    let pending = horizon.accounts[&member].pending;
                    let is_pending_fresh = pending.map(|(asked, _)| asked.sent > horizon.doubted);
                    let run = horizon.accounts[&member].run;
                    (
                        horizon.of(member),
                        horizon.can_spare(member),
                        is_pending_fresh,
                        run,
                    )
                };
                let accounts = Vec::from_iter((0..MEMBERS).map(account));
                if !seen.insert((world.holders, world.handed_over, world.wiped, accounts)) {
                    continue;
                }
                if self.loses(&world) {
                    return Some(events);
                }
                stack.extend(all.iter().map(|event| [&events[..], &[*event]].concat()));
            }
        }
        None
    }
}

fn id(member: usize) -> NodeId {
    NodeId(member as u64)
}

fn has(bits: u8, member: usize) -> bool {
    bits & 1 << member != 0
}

#[test]
fn no_cart_is_destroyed_while_a_disk_has_its_renewal() {
    assert_eq!(Model { dropped: None }.search(), None);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::AtMostWMinusOneMembersAreLeftOut,
        Rule::AFallbackIsClearedOnlyOnceAMajorityOfOwnersHasItsRows,
        Rule::EveryOwnerThatIsNotLeftOutVotes,
        Rule::ALostDiskLeavesNobodyOut,
        Rule::NoOwnerIsLeftOut,
        Rule::OwnersVoteOnTheDisksThatWereCleared,
    ] {
        let dropped = Some(rule);
        assert!(Model { dropped }.search().is_some(), "without {rule:?}");
    }
}
