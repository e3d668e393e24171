//! Every way in which two twins can reach three owners and a fallback, with one removal and one mishap.
//!
//! From each state the cluster heals: every undelivered record reaches every owner, and all rows merge. The
//! cart must then have three mugs, or none if a shopper removed either twin. Repair is taken at its least helpful:
//! dots outlive any wipe, and an alias spreads only at the end. Each rule is then dropped in turn, and must be
//! missed.
//!
//! A lowering changes nothing about where records go, so it is no step of its own. Instead each state is healed
//! again with one or two lowerings, for every read that their shoppers could have made by then, and with the news
//! merged in every order.

use std::collections::{HashSet, VecDeque};
use std::ops::{Range, RangeInclusive};

use cartwheel_causal::{Allocation, Change, Context, Lane, Plan, Row, Span};

use super::{Holders, is_safe};

const OWNERS: usize = 3;
/// The last node is the fallback.
const NODES: usize = OWNERS + 1;
const ATTEMPTS: [usize; 2] = [0, 1];
/// What the write adds.
const MUGS: u64 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    TwinsAreAliasesAndNeitherIsKilled,
    UnsafeRecordsAreDelivered,
    AMajorityNeedsLongMemories,
    RecordsWithTwinsAreDeliveredAnyway,
    APreviousOwnerHandsOnItsRecords,
    RecordsGoToDiskBeforeDots,
    ALoweringTakesUnitsAndIsNoSet,
    AliasesPairDotWithDot,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Node {
    has_record: [bool; 2],
    must_deliver: [bool; 2],
    /// The record is on its way from the owner whose place this node has taken.
    inherits: [bool; 2],
    has_short_memory: bool,
}

/// What an attempt's coordinator has heard.
#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Attempt {
    /// From each node that has confirmed it, whether that node had a long memory.
    reports: [Option<bool>; NODES],
    has_twin: bool,
    is_visible: bool,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; NODES],
    attempts: [Attempt; 2],
    removed: Option<usize>,
    mishaps: u8,
    /// Every disk that had some attempt's record has been destroyed, so nothing is promised.
    is_excused: bool,
}

impl World {
    fn successors(&self, holds: impl Fn(Rule) -> bool) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            all.push(*self);
            change(all.last_mut().unwrap());
        };
        for attempt in ATTEMPTS {
            for node in (0..NODES).filter(|node| self.attempts[attempt].reports[*node].is_none()) {
                step(&|world| world.store(attempt, node));
            }
            if self.may_relieve(attempt, &holds) {
                step(&|world| world.relieve(attempt));
            }
            for node in (0..NODES).filter(|node| self.nodes[*node].must_deliver[attempt]) {
                (0..OWNERS)
                    .for_each(|owner| step(&|world| world.nodes[owner].has_record[attempt] = true));
                if self.nodes[..OWNERS]
                    .iter()
                    .all(|owner| owner.has_record[attempt])
                {
                    step(&|world| world.nodes[node].must_deliver[attempt] = false);
                }
            }
            for owner in (0..OWNERS).filter(|owner| self.nodes[*owner].inherits[attempt]) {
                step(&|world| {
                    world.nodes[owner].inherits[attempt] = false;
                    world.nodes[owner].has_record[attempt] = true;
                });
            }
            if self.attempts[attempt].is_visible && self.removed.is_none() {
                step(&|world| world.removed = Some(attempt));
            }
            if !holds(Rule::RecordsGoToDiskBeforeDots) {
                step(&|world| world.attempts[attempt].is_visible = true);
            }
        }
        if self.mishaps == 0 {
            (0..NODES).for_each(|node| step(&|world| world.wipe(node)));
            let hands_on = holds(Rule::APreviousOwnerHandsOnItsRecords);
            (0..OWNERS)
                .for_each(|owner| step(&|world| world.replace_owners(owner..owner + 1, hands_on)));
            step(&|world| world.replace_owners(0..OWNERS, hands_on));
        }
        all
    }

    /// Which owner is which makes no difference.
    fn with_owners_in_order(mut self) -> Self {
        let mut owners: [_; OWNERS] = std::array::from_fn(|owner| {
            (
                self.nodes[owner],
                self.attempts.map(|attempt| attempt.reports[owner]),
            )
        });
        owners.sort_unstable();
        for (owner, (node, reports)) in owners.into_iter().enumerate() {
            self.nodes[owner] = node;
            ATTEMPTS
                .into_iter()
                .for_each(|attempt| self.attempts[attempt].reports[owner] = reports[attempt]);
        }
        self
    }

    fn store(&mut self, attempt: usize, node: usize) {
        let replica = &mut self.nodes[node];
        replica.has_record[attempt] = true;
        replica.must_deliver[attempt] = true;
        let attempt = &mut self.attempts[attempt];
        attempt.reports[node] = Some(!replica.has_short_memory);
        attempt.has_twin |= replica.has_record == [true; 2];
        attempt.is_visible = true;
    }

    fn may_relieve(&self, attempt: usize, holds: impl Fn(Rule) -> bool) -> bool {
        let Attempt {
            reports, has_twin, ..
        } = self.attempts[attempt];
        let reports = || reports[..OWNERS].iter().flatten();
        let is_long = |is_long: &&bool| **is_long || !holds(Rule::AMajorityNeedsLongMemories);
        let holders = Holders {
            owners: reports().count(),
            with_long_memory: reports().filter(is_long).count(),
        };
        let is_safe = is_safe(holders, OWNERS) || !holds(Rule::UnsafeRecordsAreDelivered);
        is_safe && !(has_twin && holds(Rule::RecordsWithTwinsAreDeliveredAnyway))
    }

    fn relieve(&mut self, attempt: usize) {
        for (node, report) in self.nodes.iter_mut().zip(self.attempts[attempt].reports) {
            node.must_deliver[attempt] &= report.is_none();
        }
    }

    fn wipe(&mut self, node: usize) {
        let lost = std::mem::replace(
            &mut self.nodes[node],
            Node {
                has_short_memory: true,
                ..Node::default()
            },
        );
        // A delivery that had only begun is no second disk: its sender alone would have finished it.
        let is_stored_elsewhere = |attempt: usize| {
            (0..NODES).any(|other| other != node && self.attempts[attempt].reports[other].is_some())
        };
        self.is_excused |= ATTEMPTS
            .iter()
            .any(|attempt| lost.has_record[*attempt] && !is_stored_elsewhere(*attempt));
        self.mishaps += 1;
    }

    /// The fallback takes on the previous owners' deliveries to all owners. No report counts now, being of another ring.
    fn replace_owners(&mut self, owners: Range<usize>, hands_on: bool) {
        for owner in owners {
            let previous = self.nodes[owner];
            let inherits = previous.has_record.map(|has_record| has_record && hands_on);
            self.nodes[owner] = Node {
                inherits,
                has_short_memory: true,
                ..Node::default()
            };
            for attempt in ATTEMPTS {
                self.nodes[OWNERS].must_deliver[attempt] |= previous.must_deliver[attempt];
                self.attempts[attempt].reports = [None; NODES];
            }
        }
        self.mishaps += 1;
    }

    fn healed(&self) -> Healed {
        let is_delivered =
            |attempt: usize| self.nodes.iter().any(|node| node.must_deliver[attempt]);
        let knows_both = |owner: &Node| {
            ATTEMPTS
                .iter()
                .all(|it| owner.has_record[*it] || owner.inherits[*it] || is_delivered(*it))
        };
        Healed {
            is_visible: self.attempts.map(|attempt| attempt.is_visible),
            removed: self.removed,
            have_records_met: self.nodes[..OWNERS].iter().any(knows_both),
        }
    }
}

/// All that decides the cart, once a cluster has healed.
#[derive(PartialEq, Eq, Hash)]
struct Healed {
    is_visible: [bool; 2],
    removed: Option<usize>,
    have_records_met: bool,
}

impl Healed {
    fn is_right(&self, holds: impl Fn(Rule) -> bool + Copy) -> bool {
        let visible = ATTEMPTS
            .into_iter()
            .filter(|attempt| self.is_visible[*attempt]);
        let twins = Vec::from_iter(visible.map(|attempt| Row::live(b"mug", dots_of(attempt))));
        let removal = Row::killing(self.removed.map(dots_of));
        let meeting = match (
            self.have_records_met,
            holds(Rule::TwinsAreAliasesAndNeitherIsKilled),
        ) {
            (false, _) => Row::default(),
            (true, true) => Row::aliasing(&[&[dots_of(0)], &[dots_of(1)]]),
            (true, false) => Row::killing([dots_of(1)]),
        };
        let both = Row::merge_all(&mut twins.clone());
        let mugs = if twins.is_empty() || self.removed.is_some() {
            0
        } else {
            MUGS
        };
        let is_left = |lowerings: &[&Row], left: RangeInclusive<u64>| {
            let news = [&[&both, &removal, &meeting], lowerings].concat();
            holds_in_any_order(&Row::default(), &news, &|cart| {
                left.contains(&cart.quantity(b"mug"))
            })
        };

        // A shopper saw one twin or both, with their alias or without.
        let reads = twins
            .iter()
            .chain([&both])
            .flat_map(|read| [read.clone(), read.merge(&meeting)]);
        let reads = reads.filter(|read| read.quantity(b"mug") > 0);
        let lowerings = Vec::from_iter(
            reads.map(|read| [8, 9].map(|lane| lower_by_one(&read, Lane(lane), holds))),
        );
        let (one_off, two_off) = (mugs.saturating_sub(1), mugs.saturating_sub(2));
        is_left(&[], mugs..=mugs)
            && lowerings.iter().all(|[first, _]| {
                is_left(&[first], one_off..=one_off)
                    && lowerings
                        .iter()
                        .all(|[_, second]| is_left(&[first, second], two_off..=two_off))
            })
    }
}

/// Whether the cart is right once all the news has been merged into it, in whatever order.
fn holds_in_any_order(cart: &Row, news: &[&Row], is_right: &impl Fn(&Row) -> bool) -> bool {
    let holds_if_next = |next: usize| {
        holds_in_any_order(
            &cart.merge(news[next]),
            &[&news[..next], &news[next + 1..]].concat(),
            is_right,
        )
    };
    if news.is_empty() {
        is_right(cart)
    } else {
        (0..news.len()).all(holds_if_next)
    }
}

fn dots_of(attempt: usize) -> Span {
    Span {
        lane: Lane(attempt as u64),
        start: 0,
        end: MUGS,
    }
}

/// The delta of a shopper who takes one mug off what she has read.
fn lower_by_one(read: &Row, lane: Lane, holds: impl Fn(Rule) -> bool) -> Row {
    let lowering = read
        .lowering(&Plan::default(), b"mug", 1)
        .expect("mugs are a number");
    let change = match holds(Rule::ALoweringTakesUnitsAndIsNoSet) {
        true => lowering.change,
        false => Change::assigning_number(b"mug"[..].into(), lowering.result),
    };
    let plan = Plan::of([change]);
    let dot = |(_, start)| Span {
        lane,
        start,
        end: start + 1,
    };
    let allocation = Allocation {
        spans: plan.needs().zip(0..).map(dot).collect(),
        ..Allocation::default()
    };
    let delta = plan.delta(Some(&Context::of(read)), &allocation);
    if holds(Rule::AliasesPairDotWithDot) {
        return delta;
    }
    // An alias that pairs whole spans ends all of the other twin, as soon as any dot of one has been taken.
    let is_lowered = |attempt: &usize| read.has_seen(dots_of(*attempt));
    let others = ATTEMPTS
        .into_iter()
        .filter(is_lowered)
        .map(|attempt| dots_of(1 - attempt));
    delta.merge(&Row::killing(others))
}

/// How many states there are, unless the cart comes out wrong in one.
fn explore(dropped: Option<Rule>) -> Option<usize> {
    let holds = |rule| Some(rule) != dropped;
    let mut unexplored = VecDeque::from([World::default()]);
    let mut seen = HashSet::new();
    let mut healed = HashSet::new();
    while let Some(world) = unexplored.pop_front() {
        if healed.insert(world.healed()) && !world.healed().is_right(holds) {
            return None;
        }
        let successors = world
            .successors(holds)
            .into_iter()
            .map(World::with_owners_in_order);
        unexplored.extend(successors.filter(|next| !next.is_excused && seen.insert(*next)));
    }
    Some(seen.len())
}

#[test]
fn twins_count_once_in_every_state() {
    let states = explore(None).expect("no state is wrong");
    println!("{states} states");
    assert!(states > 100_000);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::TwinsAreAliasesAndNeitherIsKilled,
        Rule::UnsafeRecordsAreDelivered,
        Rule::AMajorityNeedsLongMemories,
        Rule::RecordsWithTwinsAreDeliveredAnyway,
        Rule::APreviousOwnerHandsOnItsRecords,
        Rule::RecordsGoToDiskBeforeDots,
        Rule::ALoweringTakesUnitsAndIsNoSet,
        Rule::AliasesPairDotWithDot,
    ] {
        assert_eq!(explore(Some(rule)), None, "{rule:?} makes no difference");
    }
}
