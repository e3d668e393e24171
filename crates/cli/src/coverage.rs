//! Works out which writes a backup holds.
//!
//! The nodes make their copies moments apart, and some make none. A node has in its copy whatever it held when the backup
//! began, unless it let go of something in between. If every member is such a node, the backup holds all that the cluster did.
//!
//! Otherwise counting the others proves nothing. A write was saved at W nodes, but any node may since have been started on an
//! empty disk or an old one. Only an owner that votes is known to have made up for that. So the backup holds what a read
//! would have found: the writes that were not degraded, if each partition's voters among the copies are sure to include one of any W owners.

use std::collections::BTreeSet;

use cartwheel_admin::api::{Holdings, Prepared, Shape};
use serde::Serialize;

/// What is known of one member.
pub struct Witness {
    pub name: String,
    /// From before any node made its copy.
    pub before: Option<Prepared>,
    /// From after this node made its copy. None if it made none.
    pub after: Option<Holdings>,
    /// It says that it held back handoffs and merges until the last copy was made.
    pub held_back: bool,
}

impl Witness {
    /// What it held before and after, if it made a copy and was the same process on the same disk throughout, with no holes.
    fn unbroken(&self) -> Option<(Holdings, Holdings)> {
        let (before, after) = (self.before.as_ref()?.holdings, self.after?);
        (before.started_micros == after.started_micros
            && before.disk_failures == after.disk_failures
            && !before.has_holes)
            .then_some((before, after))
    }

    /// One that missed the start may be speaking of an earlier backup.
    fn held_throughout(&self) -> bool {
        self.held_back && self.before.is_some()
    }

    fn kept_every_row(&self) -> bool {
        self.unbroken()
            .is_some_and(|(before, after)| before.rows_released == after.rows_released)
    }

    /// The partitions in which its copy is that of a voter. A node lets go of a partition's rows only once it has lost it.
    fn votes(&self) -> &[u16] {
        let kept_its_partitions = (self.unbroken())
            .is_some_and(|(before, after)| before.members_digest == after.members_digest);
        match &self.before {
            Some(before) if kept_its_partitions || self.kept_every_row() => &before.votes_in,
            _ => &[],
        }
    }
}

/// Which of the writes that were saved before it began a backup is sure to hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Covers {
    EveryWrite,
    /// Every write that was not answered as degraded, and so was confirmed by W owners.
    WritesNotDegraded,
    /// Only those that were on a node which made a copy and let go of nothing.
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
    /// Those that may have let go of rows before they made their copies, as by a restart.
    pub let_rows_go: Vec<String>,
    /// Those that had yet to catch up, and so may not have what they once confirmed.
    pub catching_up: Vec<String>,
    /// If the nodes were not sure of the member list at the start, there may be members that nobody asked for a copy.
    pub member_lists_agreed: bool,
    /// Those that may have merged guests' carts between one copy and another.
    pub let_merges_through: Vec<String>,
    /// A restored cluster goes by the latest list in any copy. If that lacks a member, the rows in that member's copy do not count.
    pub members_may_have_gone: bool,
}

impl Coverage {
    pub fn of(witnesses: &[Witness], shape: &Shape) -> Self {
        let names = |is_one: fn(&Witness) -> bool| -> Vec<_> {
            let those = witnesses.iter().filter(|it| is_one(it));
            those.map(|it| it.name.clone()).collect()
        };
        let prepared = || witnesses.iter().flat_map(|it| &it.before);
        let lists: BTreeSet<_> = prepared().map(|it| it.holdings.members_digest).collect();
        let member_lists_agreed = lists.len() == 1 && prepared().any(|it| it.founded);

        let mut voters = vec![0; shape.partitions];
        for partition in witnesses.iter().flat_map(Witness::votes) {
            if let Some(count) = voters.get_mut(usize::from(*partition)) {
                *count += 1;
            }
        }
        // A member cannot finish leaving while it holds back its handoffs, but it can be removed.
        let copied = || witnesses.iter().filter_map(|it| Some((it, it.after?)));
        let could_leave = copied().any(|(it, _)| !it.held_throughout());
        let members_may_have_gone = prepared().next().is_some_and(
            |Prepared {
                 holdings: before, ..
             }| {
                copied().any(|(_, after)| {
                    after.revocations_digest != before.revocations_digest
                        || (could_leave && after.members_digest != before.members_digest)
                })
            },
        );
        let covers = if !member_lists_agreed || members_may_have_gone {
            Covers::SomeWrites
        } else if (witnesses.iter()).all(|it| it.kept_every_row() && it.held_throughout()) {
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
            let_rows_go: names(|it| it.after.is_some() && !it.kept_every_row()),
            catching_up: names(|it| it.before.as_ref().is_some_and(|it| it.catching_up > 0)),
            member_lists_agreed,
            let_merges_through: names(|it| !it.held_throughout()),
            members_may_have_gone,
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
            (&self.let_rows_go, "May have let go of rows meanwhile"),
            (&self.catching_up, "Had yet to catch up"),
            (
                &self.let_merges_through,
                "A guest's lines may be missing if, during the backup, they were merged through",
            ),
        ] {
            lines.extend((!names.is_empty()).then(|| format!("{what}: {}.", names.join(", "))));
        }
        if !self.member_lists_agreed {
            lines.push(
                "Not asked: any member that the node which led the backup had not heard of.".into(),
            );
        } else if self.members_may_have_gone {
            lines.push("Not sure to be restored: the rows of any member that left or was removed meanwhile.".into());
        } else if self.covers == Covers::WritesNotDegraded
            && self.missing.len() + self.let_rows_go.len() < w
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
        rows_released: 7,
        disk_failures: 0,
        members_digest: 9,
        revocations_digest: 4,
        has_holes: false,
    };
    type Event = fn(&mut Witness);
    const DIES: Event = |it| it.after = None;
    const WAS_DOWN: Event = |it| (it.before, it.after) = (None, None);
    const ANSWERS_LATE: Event = |it| it.before = None;
    const RESTARTS: Event = |it| after(it).started_micros += 1;
    const SALVAGES: Event = |it| after(it).disk_failures += 1;
    const DROPS_HINTS: Event = |it| after(it).rows_released += 1;
    const HEARS_OF_A_JOIN: Event = |it| after(it).members_digest += 1;
    const DROPS_A_PARTITION: Event = |it| {
        HEARS_OF_A_JOIN(it);
        DROPS_HINTS(it);
    };
    const CATCHES_UP: Event = |it| (before(it).votes_in, before(it).catching_up) = (vec![], 1);
    const HAS_ANOTHER_LIST: Event = |it| before(it).holdings.members_digest += 1;
    const DOUBTS: [Event; 6] = [
        DIES,
        WAS_DOWN,
        ANSWERS_LATE,
        RESTARTS,
        SALVAGES,
        DROPS_A_PARTITION,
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
                    votes_in: vec![name[1..].parse().unwrap()],
                    catching_up: 0,
                }),
                after: Some(QUIET),
                held_back: true,
            };
            events
                .iter()
                .filter(|(node, _)| *node == name)
                .for_each(|(_, event)| event(&mut witness));
            witness
        });
        let shape = Shape {
            cluster: "shop".into(),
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
        for event in [CATCHES_UP, HEARS_OF_A_JOIN] {
            assert_eq!(covers(&NAMES.map(|name| (name, event))), Covers::EveryWrite);
        }
    }

    /// The write's other copy may have been on a fallback that has since lost its disk, which nothing shows.
    #[test]
    fn one_doubtful_node_can_hide_only_degraded_writes() {
        for event in DOUBTS.into_iter().chain([DROPS_HINTS]) {
            assert_eq!(covers(&[("a0", event)]), Covers::WritesNotDegraded);
        }
    }

    #[test]
    fn doubtful_nodes_that_share_no_partition_hide_only_degraded_writes() {
        for event in DOUBTS.into_iter().chain([CATCHES_UP]) {
            for other in ["a1", "b1"] {
                assert_eq!(
                    covers(&[("a0", DIES), (other, event), ("c0", DROPS_HINTS)]),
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
        const HEARS_OF_A_REMOVAL: Event = |it| after(it).revocations_digest += 1;
        const LETS_GO: Event = |it| it.held_back = false;
        assert_eq!(covers(&[("a0", HEARS_OF_A_REMOVAL)]), Covers::SomeWrites);
        assert_eq!(covers(&[("b1", LETS_GO)]), Covers::WritesNotDegraded);
        assert_eq!(
            covers(&[("a0", HEARS_OF_A_JOIN), ("b1", LETS_GO)]),
            Covers::SomeWrites
        );
    }

    #[test]
    fn a_node_that_missed_the_start_has_held_nothing_back() {
        assert_eq!(
            covers(&[("a0", HEARS_OF_A_JOIN), ("b1", ANSWERS_LATE)]),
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
