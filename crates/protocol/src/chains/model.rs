//! Every state that a node and its witness can reach with three writes, a snapshot, two reverts and a mishap.
//!
//! Both ends of the chain are the real ones. Any message may come late, twice or never, also from a past that was lost. The
//! node gives each write the next dot of its chain's actor, and decides to use or to cancel one request of its own. No dot
//! may be released to two writes, and the request may not be both used and cancelled.

use std::collections::{BTreeSet, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use super::*;

const ASKER: NodeId = NodeId(0);
const WRITES: u8 = 3;
const REVERTS: u8 = 2;
const STEPS: u8 = 3;

#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Decision {
    Grant { actor: Id, counter: u8, write: u8 },
    Use(Id),
    Cancel(Id),
}

/// All that a snapshot holds. The chain's id serves as its actor, and as the id of the request.
#[derive(Clone, Hash)]
struct Memory {
    id: Id,
    chain: Chain<Decision>,
    counter: u8,
    has_decided: bool,
}

#[derive(Clone)]
struct World {
    node: Memory,
    register: Register,
    snapshot: Option<(Memory, Register)>,
    /// All that was ever sent. Each can arrive at any time.
    asked: Vec<(Id, Step)>,
    confirmed: Vec<(Id, Step)>,
    released: BTreeSet<Decision>,
    writes: u8,
    reverts: u8,
    has_had_mishap: bool,
}

/// Which of the design's assumptions is broken.
#[derive(Clone, Copy, PartialEq)]
enum Flaw {
    None,
    NoncesRepeat,
    WitnessIsRevertedToo,
}

impl Memory {
    fn open(register: &mut Register, id: Id) -> Self {
        register.open(ASKER, id);
        Self {
            id,
            chain: Chain::new(),
            counter: 0,
            has_decided: false,
        }
    }
}

impl World {
    fn successors(&self, flaw: Flaw) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |is_possible: bool, change: &dyn Fn(&mut Self)| {
            if is_possible {
                all.push(self.clone());
                change(all.last_mut().unwrap());
            }
        };
        step(self.writes < WRITES, &|world| {
            let node = &mut world.node;
            node.chain.hold(Decision::Grant {
                actor: node.id,
                counter: node.counter,
                write: world.writes,
            });
            node.counter += 1;
            world.writes += 1;
        });
        for decision in [Decision::Use, Decision::Cancel] {
            step(!self.node.has_decided, &|World { node, .. }| {
                node.chain.hold(decision(node.id));
                node.has_decided = true;
            });
        }
        step(self.asked.len() < STEPS.into(), &|world| {
            let fresh = if flaw == Flaw::NoncesRepeat {
                0
            } else {
                world.asked.len()
            };
            let begun = world.node.chain.begin(|| Id(fresh as u64));
            world.asked.extend(begun.map(|step| (world.node.id, step)));
        });
        for &(id, asked) in &self.asked {
            step(true, &|world| {
                if world.register.rule(ASKER, id, asked) == Ruling::Confirmed
                    && !world.confirmed.contains(&(id, asked))
                {
                    world.confirmed.push((id, asked));
                }
            });
        }
        for &(id, confirmed) in &self.confirmed {
            step(id == self.node.id, &|world| {
                world.released.extend(world.node.chain.confirm(confirmed));
            });
        }
        step(self.snapshot.is_none(), &|world| {
            world.snapshot = Some((world.node.clone(), world.register.clone()));
        });
        if let Some((node, register)) = &self.snapshot {
            step(self.reverts < REVERTS, &|world| {
                world.node = node.clone();
                if flaw == Flaw::WitnessIsRevertedToo {
                    world.register = register.clone();
                }
                world.reverts += 1;
            });
        }
        // The node turns to a new chain, because the witness is late or has restarted.
        for has_restarted in [false, true] {
            step(!self.has_had_mishap, &|world| {
                if has_restarted {
                    world.register = Register::default();
                }
                world.node = Memory::open(&mut world.register, Id(1));
                world.has_had_mishap = true;
            });
        }
        all
    }

    fn check(&self) {
        for one in &self.released {
            for other in self.released.iter().filter(|other| one < *other) {
                let clash = match (*one, *other) {
                    (Decision::Use(used), Decision::Cancel(cancelled)) => used == cancelled,
                    (Decision::Grant { actor, counter, .. }, Decision::Grant { write, .. }) => {
                        *other
                            == Decision::Grant {
                                actor,
                                counter,
                                write,
                            }
                    }
                    _ => false,
                };
                assert!(!clash, "two histories have acted: {one:?} and {other:?}");
            }
        }
    }

    fn fingerprint(&self, flaw: Flaw) -> u64 {
        let snapshot = self.snapshot.as_ref().map(|(node, register)| {
            (
                node,
                register
                    .of(ASKER)
                    .filter(|_| flaw == Flaw::WitnessIsRevertedToo),
            )
        });
        BuildHasherDefault::<DefaultHasher>::new().hash_one((
            (&self.node, self.register.of(ASKER), snapshot),
            (&self.asked, &self.confirmed, &self.released),
            (self.writes, self.reverts, self.has_had_mishap),
        ))
    }
}

fn explore(flaw: Flaw) {
    let mut register = Register::default();
    let mut unexplored = vec![World {
        node: Memory::open(&mut register, Id(0)),
        register,
        snapshot: None,
        asked: Vec::new(),
        confirmed: Vec::new(),
        released: BTreeSet::new(),
        writes: 0,
        reverts: 0,
        has_had_mishap: false,
    }];
    let mut seen = HashSet::new();
    while let Some(world) = unexplored.pop() {
        world.check();
        let successors = world.successors(flaw).into_iter();
        unexplored.extend(successors.filter(|next| seen.insert(next.fingerprint(flaw))));
    }
    println!("{} states", seen.len());
}

#[test]
fn no_order_of_steps_and_reverts_lets_two_histories_act() {
    explore(Flaw::None);
}

#[test]
#[should_panic = "two histories have acted"]
fn it_takes_nonces_that_no_snapshot_holds() {
    explore(Flaw::NoncesRepeat);
}

#[test]
#[should_panic = "two histories have acted"]
fn it_takes_a_witness_that_is_not_reverted_too() {
    explore(Flaw::WitnessIsRevertedToo);
}
