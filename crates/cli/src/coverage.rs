//! Works out which writes a backup holds.
//!
//! The copies are the nodes' disks as a power cut would have left them, but some nodes make none. If every member has made
//! one, the backup holds all that the cluster did.
//!
//! Otherwise counting the others proves nothing. A write was saved at W nodes, but any node may since have been started on an
//! empty disk or an old one. Only an owner that votes is known to have made up for that. So the backup holds what a read
//! would have found: the writes that were not degraded, if each partition's voters among the copies are sure to include one of any W owners.

use std::collections::BTreeSet;

use cartwheel_admin::api::{Holdings, Outcomes, Prepared, Shape};
use serde::Serialize;

/// What is known of one member.
pub struct Witness {
    pub name: String,
    /// From before the cut.
    pub before: Option<Prepared>,
    /// From just after the cut. None if it made no copy.
    pub after: Option<Holdings>,
}

impl Witness {
    /// One for each node that was a member before the cut, or at it.
    pub fn all(before: &Outcomes<Prepared>, after: &Outcomes<Holdings>) -> Vec<Self> {
        fn names<T>(outcomes: &Outcomes<T>) -> impl Iterator<Item = &String> {
            (outcomes.nodes.iter().map(|said| &said.node)).chain(&outcomes.unreachable)
        }
        fn said<T: Clone>(outcomes: &Outcomes<T>, name: &str) -> Option<T> {
            let said = outcomes.nodes.iter().find(|said| said.node == name)?;
            Some(said.outcome.clone())
        }
        let witness = |name: &String| Self {
            name: name.clone(),
            before: said(before, name),
            after: said(after, name),
        };
        let members = BTreeSet::from_iter(names(before).chain(names(after)));
        members.into_iter().map(witness).collect()
    }

    /// What it answers for, if it made a copy and was the same process on the same disk throughout, with no holes.
    fn unbroken(&self) -> Option<&Prepared> {
        let after = self.after?;
        self.before.as_ref().filter(|Prepared { holdings, .. }| {
            holdings.started_micros == after.started_micros
                && holdings.disk_failures == after.disk_failures
                && !holdings.has_holes
                && !after.has_holes
        })
    }
}

/// Which of the writes that were saved before it began a backup is sure to hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Covers {
    EveryWrite,
    /// Every write that was not answered as degraded, and so was confirmed by W owners.
    WritesNotDegraded,
    /// Only those that were on a node which made a sound copy.
    SomeWrites,
}

/// What a backup holds, and which nodes are the reason that it may not hold more.
#[derive(Debug, Serialize)]
pub struct Coverage {
    pub covers: Covers,
    /// The claim is about writes that waited for this many nodes, or more.
    pub w: usize,
    /// The members that made no copy.
    pub missing: Vec<String>,
    /// Those whose copies may lack rows: their disks have been damaged, or they restarted as the backup began.
    pub in_doubt: Vec<String>,
    /// Those that had yet to catch up, and so may not have what they once confirmed.
    pub catching_up: Vec<String>,
    /// Unless the nodes had one member list up to the cut, there may be members that nobody asked for a copy, and copies
    /// that a restored cluster shuts out.
    pub member_lists_agreed: bool,
}

impl Coverage {
    pub fn of(witnesses: &[Witness], shape: &Shape) -> Self {
        let names = |is_one: fn(&Witness) -> bool| -> Vec<_> {
            let those = witnesses.iter().filter(|it| is_one(it));
            those.map(|it| it.name.clone()).collect()
        };
        let prepared = || witnesses.iter().flat_map(|it| &it.before);
        let holdings =
            (prepared().map(|it| it.holdings)).chain(witnesses.iter().flat_map(|it| it.after));
        let lists: BTreeSet<_> = holdings.map(|it| it.members_digest).collect();
        let member_lists_agreed = lists.len() == 1 && prepared().any(|it| it.founded);

        let mut voters = vec![0; shape.partitions];
        for partition in (witnesses.iter().flat_map(Witness::unbroken)).flat_map(|it| &it.votes_in)
        {
            if let Some(count) = voters.get_mut(usize::from(*partition)) {
                *count += 1;
            }
        }
        let covers = if !member_lists_agreed {
            Covers::SomeWrites
        } else if witnesses.iter().all(|it| it.unbroken().is_some()) {
            Covers::EveryWrite
        } else if voters.iter().all(|count| count + shape.w > shape.replicas) {
            Covers::WritesNotDegraded
        } else {
            Covers::SomeWrites
        };
        Self {
            covers,
            w: shape.w,
            missing: names(|it| it.after.is_none()),
            in_doubt: names(|it| it.after.is_some() && it.unbroken().is_none()),
            catching_up: names(|it| it.before.as_ref().is_some_and(|it| it.catching_up > 0)),
            member_lists_agreed,
        }
    }

    /// The whole claim, for an operator who may read it a year later.
    pub fn describe(&self) -> String {
        let w = self.w;
        let mut lines = vec![match self.covers {
            Covers::EveryWrite => {
                return format!(
                    "This backup holds every write that was saved at {w} or more nodes before it began, unless all of \
                     those had since lost their disks, or been removed or replaced."
                );
            }
            Covers::WritesNotDegraded => format!(
                "This backup holds every write that was saved at {w} or more nodes before it began, and was not \
                 answered as degraded. A degraded write is missing only if no node had it but those named below."
            ),
            Covers::SomeWrites => {
                "This backup is incomplete. It may lack any write that no node had but those named below."
                    .into()
            }
        }];
        for (names, what) in [
            (&self.missing, "Made no copy"),
            (&self.in_doubt, "Had a damaged disk, or restarted"),
            (&self.catching_up, "Had yet to catch up"),
        ] {
            lines.extend((!names.is_empty()).then(|| format!("{what}: {}.", names.join(", "))));
        }
        if !self.member_lists_agreed {
            lines.push(
                "The nodes did not agree on who the members are, so the rows of any that was joining or going may be missing too.".into(),
            );
        } else if self.covers == Covers::WritesNotDegraded
            && self.missing.len() + self.in_doubt.len() < w
        {
            lines.push(
                "So no other write is missing, unless another node that had it has since lost its disk or been removed.".into(),
            );
        }
        lines.join("\n")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    const QUIET: Holdings = Holdings {
        started_micros: 1,
        disk_failures: 0,
        members_digest: 9,
        has_holes: false,
    };
    type Event = fn(&mut Witness);
    const DIES: Event = |it| it.after = None;
    const WAS_DOWN: Event = |it| (it.before, it.after) = (None, None);
    const ANSWERS_LATE: Event = |it| it.before = None;
    const RESTARTS: Event = |it| after(it).started_micros += 1;
    const SALVAGES: Event = |it| after(it).disk_failures += 1;
    const HAS_HOLES: Event = |it| before(it).holdings.has_holes = true;
    const FINDS_HOLES: Event = |it| after(it).has_holes = true;
    const CATCHES_UP: Event = |it| (before(it).votes_in, before(it).catching_up) = (vec![], 1);
    const HAS_ANOTHER_LIST: Event = |it| before(it).holdings.members_digest += 1;
    const DOUBTS: [Event; 7] = [
        DIES,
        WAS_DOWN,
        ANSWERS_LATE,
        RESTARTS,
        SALVAGES,
        HAS_HOLES,
        FINDS_HOLES,
    ];
    const NAMES: [&str; 6] = ["a0", "a1", "b0", "b1", "c0", "c1"];

    fn before(witness: &mut Witness) -> &mut Prepared {
        witness.before.as_mut().unwrap()
    }

    fn after(witness: &mut Witness) -> &mut Holdings {
        witness.after.as_mut().unwrap()
    }

    /// Two nodes in each of the data centers a, b and c, with N=3 and W=2. Each owns the partition of its number.
    fn covers(events: &[(&str, Event)]) -> Covers {
        let witnesses = NAMES.map(|name| {
            let mut witness = Witness {
                name: name.into(),
                before: Some(Prepared {
                    holdings: QUIET,
                    founded: true,
                    names_taken: Vec::new(),
                    votes_in: vec![name[1..].parse().unwrap()],
                    catching_up: 0,
                }),
                after: Some(QUIET),
            };
            events
                .iter()
                .filter(|(node, _)| *node == name)
                .for_each(|(_, event)| event(&mut witness));
            witness
        });
        let shape = Shape {
            cluster: "shop".into(),
            cluster_in_full: None,
            replicas: 3,
            r: 2,
            w: 2,
            partitions: 2,
        };
        Coverage::of(&witnesses, &shape).covers
    }

    #[test]
    fn copies_of_all_that_every_member_had_hold_every_write() {
        assert_eq!(covers(&[]), Covers::EveryWrite);
        assert_eq!(
            covers(&NAMES.map(|name| (name, CATCHES_UP))),
            Covers::EveryWrite
        );
    }

    /// The write's other copy may have been on a fallback that has since lost its disk, which nothing shows.
    #[test]
    fn one_doubtful_node_can_hide_only_degraded_writes() {
        for event in DOUBTS {
            assert_eq!(covers(&[("a0", event)]), Covers::WritesNotDegraded);
        }
    }

    #[test]
    fn doubtful_nodes_that_share_no_partition_hide_only_degraded_writes() {
        for event in DOUBTS.into_iter().chain([CATCHES_UP]) {
            for other in ["a1", "b1"] {
                assert_eq!(
                    covers(&[("a0", DIES), (other, event)]),
                    Covers::WritesNotDegraded
                );
            }
        }
    }

    #[test]
    fn w_doubtful_owners_can_hide_any_write() {
        for event in DOUBTS {
            assert_eq!(covers(&[("a0", DIES), ("b0", event)]), Covers::SomeWrites);
        }
    }

    #[test]
    fn an_owner_that_has_yet_to_catch_up_is_no_copy_of_what_it_once_had() {
        assert_eq!(
            covers(&[("a0", WAS_DOWN), ("b0", CATCHES_UP)]),
            Covers::SomeWrites
        );
    }

    #[test]
    fn a_copy_that_may_know_of_a_member_gone_can_hide_any_write() {
        const HEARS_OF_A_CHANGE: Event = |it| after(it).members_digest += 1;
        assert_eq!(covers(&[("a0", HEARS_OF_A_CHANGE)]), Covers::SomeWrites);
        assert_eq!(
            covers(&NAMES.map(|name| (name, HEARS_OF_A_CHANGE))),
            Covers::SomeWrites
        );
    }

    #[test]
    fn members_that_nobody_asked_can_hide_any_write() {
        const IS_UNFOUNDED: Event = |it| before(it).founded = false;
        assert_eq!(covers(&[("a0", HAS_ANOTHER_LIST)]), Covers::SomeWrites);
        assert_eq!(
            covers(&NAMES.map(|name| (name, IS_UNFOUNDED))),
            Covers::SomeWrites
        );
    }
}
