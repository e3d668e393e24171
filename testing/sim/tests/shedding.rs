//! An exhaustive search of a design that Cartwheel does not have: shedding old actors.
//!
//! Once every member vouches that no dot older than some horizon is still on its way, a row could drop
//! its old dead dots and keep only the horizon: "older, and not live here, means dead". For one old dot
//! that comes to a single step, **stamping**, in which a copy that has not seen the dot takes it for dead.
//! So the whole question is whether a copy that merely missed a saved write can ever stamp.
//!
//! `journal/shedding.md` has what we concluded. Run with `--nocapture` to see the shortest stories.

use std::collections::{HashSet, VecDeque};

const OWNERS: usize = 3;
const FALLBACK: usize = 3;
const NAMES: [&str; 4] = ["a", "b", "c", "the fallback"];
const ALL_OWNERS: u8 = 0b111;

/// Each adds to those before it.
#[derive(Debug, Clone, Copy, PartialEq, PartialOrd)]
enum Guard {
    /// A member vouches when it holds no hint. This is the starting design's sketch.
    NoHints,
    /// Once all have, an owner must also sync with every other owner.
    SyncFirst,
    /// And do so again after each start.
    InThisRun,
    /// Counting only owners that have themselves synced with all the others since they started.
    FromCaughtUp,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    has_dot: bool,
    /// A disk put aside, which may come back. It starts empty, so changing to it is then a wipe.
    spare_has_dot: bool,
    has_vouched: bool,
    /// The owners synced with since this node started, and those that count toward stamping.
    caught_up_with: u8,
    cleared_with: u8,
}

#[derive(Clone, Copy, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; 4],
    /// The owners that have confirmed the fallback's handoff.
    handed_to: u8,
    disk_changes: u8,
}

struct Faults {
    disk_changes: u8,
    /// Whether a disk that is taken out is kept, as when a node starts once without its volume mounted.
    disks_return: bool,
}

impl World {
    fn saved_on(holders: [usize; 2]) -> Self {
        let mut nodes = [Node {
            caught_up_with: ALL_OWNERS,
            ..Node::default()
        }; 4];
        holders
            .into_iter()
            .for_each(|node| nodes[node].has_dot = true);
        Self {
            nodes,
            handed_to: 0,
            disk_changes: 0,
        }
    }

    fn all_have_vouched(&self) -> bool {
        self.nodes.iter().all(|node| node.has_vouched)
    }

    /// An owner that would kill the dot while some running node still has it.
    fn killer(&self, guard: Guard) -> Option<usize> {
        let may_stamp = |owner: usize| {
            guard == Guard::NoHints || self.nodes[owner].cleared_with | 1 << owner == ALL_OWNERS
        };
        let is_at_risk = self.all_have_vouched() && self.nodes.iter().any(|node| node.has_dot);
        (0..OWNERS).find(|owner| is_at_risk && !self.nodes[*owner].has_dot && may_stamp(*owner))
    }

    fn steps(&self, guard: Guard, faults: &Faults) -> Vec<(String, Self)> {
        let mut steps = Vec::new();
        let mut step = |story: String, change: &dyn Fn(&mut Self)| {
            let mut next = *self;
            change(&mut next);
            steps.push((story, next));
        };
        for (n, name) in NAMES.into_iter().enumerate() {
            if n != FALLBACK || !self.nodes[n].has_dot {
                step(format!("{name} vouches"), &|world| {
                    world.nodes[n].has_vouched = true
                });
            }
            if self.disk_changes < faults.disk_changes {
                step(format!("{name} restarts on another disk"), &|world| {
                    world.change_disk(n, guard, faults)
                });
            }
            if n == FALLBACK {
                continue;
            }
            if self.nodes[FALLBACK].has_dot {
                step(format!("{name} gets the hint"), &|world| {
                    (world.nodes[n].has_dot, world.handed_to) = (true, world.handed_to | 1 << n);
                    world.nodes[FALLBACK].has_dot = world.handed_to != ALL_OWNERS;
                });
            }
            for source in (0..OWNERS).filter(|source| *source != n) {
                step(format!("{name} syncs with {}", NAMES[source]), &|world| {
                    world.sync(n, source, guard)
                });
            }
        }
        steps
    }

    fn sync(&mut self, owner: usize, source: usize, guard: Guard) {
        let from = self.nodes[source];
        let counts = self.all_have_vouched()
            && (guard < Guard::FromCaughtUp || from.caught_up_with | 1 << source == ALL_OWNERS);
        let node = &mut self.nodes[owner];
        node.has_dot |= from.has_dot;
        node.caught_up_with |= 1 << source;
        node.cleared_with |= u8::from(counts) << source;
    }

    fn change_disk(&mut self, n: usize, guard: Guard, faults: &Faults) {
        let node = &mut self.nodes[n];
        (node.has_dot, node.spare_has_dot) =
            (node.spare_has_dot, node.has_dot && faults.disks_return);
        node.caught_up_with = 0;
        node.cleared_with *= u8::from(guard < Guard::InThisRun);
        self.handed_to *= u8::from(n != FALLBACK);
        self.disk_changes += 1;
    }
}

/// The shortest story in which a saved write is killed, if there is one.
fn loss(guard: Guard, disk_changes: u8, disks_return: bool) -> Option<String> {
    let starts = [[0, 1], [0, FALLBACK]].map(|on| {
        (
            format!("saved on a and {}", NAMES[on[1]]),
            World::saved_on(on),
        )
    });
    let (mut queue, mut met) = (VecDeque::from(starts), HashSet::new());
    while let Some((story, world)) = queue.pop_front() {
        if let Some(owner) = world.killer(guard) {
            println!(
                "{guard:?}, {disk_changes} disk changes: {story}; {} stamps",
                NAMES[owner]
            );
            return Some(story);
        }
        let steps = world
            .steps(
                guard,
                &Faults {
                    disk_changes,
                    disks_return,
                },
            )
            .into_iter();
        queue.extend(
            steps
                .filter(|(_, next)| met.insert(*next))
                .map(|(step, next)| (format!("{story}; {step}"), next)),
        );
    }
    println!(
        "{guard:?}, {disk_changes} disk changes, returning {disks_return}: safe in all {} states",
        met.len()
    );
    None
}

#[test]
fn the_sketch_loses_a_write_with_no_fault_but_a_lost_message() {
    assert!(loss(Guard::NoHints, 0, false).is_some());
}

#[test]
fn it_takes_every_guard_to_survive_lost_disks() {
    assert!(loss(Guard::SyncFirst, 0, false).is_none());
    assert!(loss(Guard::SyncFirst, 1, false).is_some());
    assert!(loss(Guard::InThisRun, 1, false).is_none());
    assert!(loss(Guard::InThisRun, 2, false).is_some());
    assert!(loss(Guard::FromCaughtUp, 4, false).is_none());
}

#[test]
fn no_guard_survives_a_disk_that_comes_back_with_the_last_copy() {
    assert!(loss(Guard::FromCaughtUp, 3, true).is_some());
}
