//! Works out which writes a backup holds.
//!
//! The nodes make their copies moments apart, and some make none. A node that held a write when the backup began has
//! it in its copy, unless it made no copy, or handed the write off before making one. Call such a node *doubtful*. A
//! saved write is at W nodes, so it can be missing from the backup only if W of them are doubtful.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_admin::api::Holdings;
use serde::Serialize;

/// What is known of one member.
pub struct Witness {
    pub name: String,
    /// None for a member that joined while the backup was being made.
    pub dc: Option<String>,
    /// Whether [`Ring::most_owners_down`] took it to be up.
    pub was_up: bool,
    /// From before any node made its copy.
    pub before: Option<Holdings>,
    /// From after this node made its copy. None if it made none.
    pub after: Option<Holdings>,
}

/// What is known of the ring, from just before the backup.
pub struct Ring {
    pub w: usize,
    pub replicas_per_dc: usize,
    pub members_digest: u64,
    /// Of any one partition.
    pub most_owners_down: usize,
}

impl Ring {
    /// Whether each partition has owners enough for a read quorum among the copies. Owners that have caught up
    /// hold together every write that was not degraded, on whichever ring it was saved.
    fn has_a_quorum_everywhere(&self, witnesses: &[Witness]) -> bool {
        let is_sound = |witness: &Witness| match (&witness.before, &witness.after) {
            (Some(before), Some(after)) => {
                before.catching_up == 0
                    && before.started_micros == after.started_micros
                    && [before.members_digest, after.members_digest] == [self.members_digest; 2]
            }
            _ => false,
        };
        self.most_owners_down < self.w
            && witnesses
                .iter()
                .filter(|witness| witness.was_up)
                .all(is_sound)
    }
}

/// Which of the writes that were saved before it began a backup is sure to hold.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize)]
#[serde(rename_all = "snake_case")]
pub enum Covers {
    EveryWrite,
    /// Every write that was not answered as degraded, and so was confirmed by W owners.
    WritesNotDegraded,
    /// Only those that some node which is not doubtful held.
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
    /// Those that may have handed off rows of partitions that they had owned, before they made their copies.
    pub moved_rows: Vec<String>,
    /// Those that handed off only hints.
    pub handed_off_hints: Vec<String>,
    /// If the nodes' member lists differed at the start, there may be members that nobody asked for a copy.
    pub member_lists_agreed: bool,
}

impl Coverage {
    pub fn of(witnesses: &[Witness], ring: &Ring) -> Self {
        let Ring {
            w, replicas_per_dc, ..
        } = *ring;
        let lists: BTreeSet<_> = witnesses
            .iter()
            .flat_map(|it| &it.before)
            .map(|it| it.members_digest)
            .collect();
        let (mut missing, mut moved_rows, mut handed_off_hints) =
            (Vec::new(), Vec::new(), Vec::new());
        for witness in witnesses {
            match (&witness.before, &witness.after) {
                (_, None) => missing.push(witness),
                (Some(before), Some(after)) if before.started_micros == after.started_micros => {
                    if before.rows_released == after.rows_released {
                        continue;
                    }
                    let kept_its_partitions =
                        before.moving_out == 0 && before.members_digest == after.members_digest;
                    if kept_its_partitions {
                        handed_off_hints.push(witness)
                    } else {
                        moved_rows.push(witness)
                    }
                }
                // Its count began again when it started, so nothing says what it let go.
                _ => moved_rows.push(witness),
            }
        }

        // However the ring has changed, only so many of a write's owners were in one data center.
        let mut doubtful_by_dc = BTreeMap::<_, usize>::new();
        missing
            .iter()
            .chain(&moved_rows)
            .for_each(|it| *doubtful_by_dc.entry(&it.dc).or_default() += 1);
        let owners_among = |(dc, nodes): (&&Option<String>, &usize)| match dc {
            Some(_) => replicas_per_dc.min(*nodes),
            None => *nodes,
        };
        let doubtful_owners: usize = doubtful_by_dc.iter().map(owners_among).sum();

        let member_lists_agreed = lists.len() == 1;
        let covers = match missing.len() + moved_rows.len() + handed_off_hints.len() {
            _ if !member_lists_agreed => Covers::SomeWrites,
            doubtful if doubtful < w => Covers::EveryWrite,
            _ if doubtful_owners < w || ring.has_a_quorum_everywhere(witnesses) => {
                Covers::WritesNotDegraded
            }
            _ => Covers::SomeWrites,
        };
        let [missing, moved_rows, handed_off_hints] = [missing, moved_rows, handed_off_hints]
            .map(|all| all.iter().map(|it| it.name.clone()).collect());
        Self {
            covers,
            w,
            missing,
            moved_rows,
            handed_off_hints,
            member_lists_agreed,
        }
    }

    /// The whole claim, for an operator who may read it a year later.
    pub fn describe(&self) -> String {
        let w = self.w;
        let mut lines = vec![match self.covers {
            Covers::EveryWrite => {
                format!("This backup holds every write that was saved at {w} or more nodes before it began.")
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
            (&self.moved_rows, "May have moved rows away meanwhile"),
            (&self.handed_off_hints, "Handed off hints meanwhile"),
        ] {
            lines.extend((!names.is_empty()).then(|| format!("{what}: {}.", names.join(", "))));
        }
        if !self.member_lists_agreed {
            lines.push(
                "Not asked: any member that the node which led the backup had not heard of.".into(),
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
        moving_out: 0,
        catching_up: 0,
        members_digest: 9,
    };
    type Event = fn(&mut Witness);
    const DIES: Event = |it| it.after = None;
    const HANDS_OFF: Event = |it| {
        it.after = Some(Holdings {
            rows_released: 8,
            ..QUIET
        })
    };
    const RESTARTS: Event = |it| {
        it.after = Some(Holdings {
            started_micros: 2,
            ..QUIET
        })
    };
    const ANSWERS_LATE: Event = |it| it.before = None;
    const LOSES_A_PARTITION: Event = |it| {
        it.after = Some(Holdings {
            rows_released: 8,
            members_digest: 10,
            ..QUIET
        })
    };
    const MOVES_OUT: Event = |it| {
        it.before = Some(Holdings {
            moving_out: 1,
            ..QUIET
        });
        HANDS_OFF(it);
    };
    const HAS_ANOTHER_LIST: Event = |it| {
        it.before = Some(Holdings {
            members_digest: 10,
            ..QUIET
        })
    };

    /// Two nodes in each of the data centers a, b and c, and W=2.
    fn covers(events: &[(&str, Event)], replicas_per_dc: usize) -> Covers {
        covers_on(
            events,
            Ring {
                w: 2,
                replicas_per_dc,
                members_digest: 9,
                most_owners_down: 2,
            },
        )
    }

    fn covers_on(events: &[(&str, Event)], ring: Ring) -> Covers {
        let witnesses = ["a1", "a2", "b1", "b2", "c1", "c2"].map(|name| {
            let dc = Some(name[..1].into());
            let mut witness = Witness {
                name: name.into(),
                dc,
                was_up: true,
                before: Some(QUIET),
                after: Some(QUIET),
            };
            events
                .iter()
                .filter(|(node, _)| *node == name)
                .for_each(|(_, event)| event(&mut witness));
            witness
        });
        Coverage::of(&witnesses, &ring).covers
    }

    #[test]
    fn fewer_than_w_doubtful_nodes_hide_no_write() {
        assert_eq!(covers(&[], 1), Covers::EveryWrite);
        for event in [DIES, HANDS_OFF, RESTARTS, MOVES_OUT] {
            assert_eq!(covers(&[("a1", event)], 1), Covers::EveryWrite);
        }
    }

    #[test]
    fn hints_and_one_whole_data_center_can_hide_only_degraded_writes() {
        assert_eq!(
            covers(&[("a1", HANDS_OFF), ("b1", HANDS_OFF)], 1),
            Covers::WritesNotDegraded
        );
        assert_eq!(
            covers(&[("a1", DIES), ("a2", MOVES_OUT), ("b1", HANDS_OFF)], 1),
            Covers::WritesNotDegraded
        );
    }

    #[test]
    fn dead_nodes_that_share_no_partition_hide_only_degraded_writes() {
        const WAS_DOWN: Event = |it| (it.was_up, it.before, it.after) = (false, None, None);
        const CATCHES_UP: Event = |it| {
            it.before = Some(Holdings {
                catching_up: 1,
                ..QUIET
            })
        };
        let with = |event: Event, members_digest, most_owners_down| {
            let ring = Ring {
                w: 2,
                replicas_per_dc: 1,
                members_digest,
                most_owners_down,
            };
            covers_on(&[("a1", WAS_DOWN), ("b2", WAS_DOWN), ("c1", event)], ring)
        };
        assert_eq!(with(HANDS_OFF, 9, 1), Covers::WritesNotDegraded);
        assert_eq!(
            with(HANDS_OFF, 9, 2),
            Covers::SomeWrites,
            "they do share one"
        );
        assert_eq!(
            with(HANDS_OFF, 8, 1),
            Covers::SomeWrites,
            "that was on another ring"
        );
        for event in [DIES, RESTARTS, CATCHES_UP, LOSES_A_PARTITION] {
            assert_eq!(with(event, 9, 1), Covers::SomeWrites);
        }
    }

    #[test]
    fn w_doubtful_owners_can_hide_any_write() {
        for event in [DIES, RESTARTS, ANSWERS_LATE, LOSES_A_PARTITION, MOVES_OUT] {
            assert_eq!(
                covers(&[("a1", DIES), ("b1", event)], 1),
                Covers::SomeWrites
            );
        }
        assert_eq!(covers(&[("a1", DIES), ("a2", DIES)], 2), Covers::SomeWrites);
        assert_eq!(covers(&[("a1", HAS_ANOTHER_LIST)], 1), Covers::SomeWrites);
    }
}
