//! Every way in which two twins' dots, records and alias can move among three owners, with one change of owner and one read.
//!
//! `model.rs` asks what is left in the end. This asks what a read shows meanwhile: if it has the dots of both twins, it must
//! have their alias. Its first page may be from any earlier moment. Each rule is then dropped in turn, and must be missed.

use std::collections::HashSet;

const OWNERS: usize = 3;
const ATTEMPTS: [usize; 2] = [0, 1];
const MAJORITIES: [[usize; 2]; 3] = [[0, 1], [0, 2], [1, 2]];
/// The owner whose page may be early, and the one that may be replaced.
const EARLY: usize = 0;
const REPLACED: usize = 2;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    RowsCarryUnsettledRecords,
    ReadsShareUnsettledRecords,
    ARecordIsSettledOnlyWithItsAliases,
    OnlyVotersSettleARecord,
    ANewOwnerVotesOnlyWithItsPredecessorsRecords,
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct Node {
    has_record: [bool; 2],
    is_unsettled: [bool; 2],
    has_dots: [bool; 2],
    has_alias: bool,
}

impl Node {
    fn keep_record(&mut self, attempt: usize) {
        self.has_record[attempt] = true;
        self.has_alias |= self.has_record == [true; 2];
    }

    fn keep_with_dots(&mut self, attempt: usize) {
        self.keep_record(attempt);
        self.is_unsettled[attempt] = true;
        self.has_dots[attempt] = true;
    }

    fn merge(&mut self, other: Self, carries: bool) {
        for attempt in ATTEMPTS.into_iter().filter(|it| other.has_dots[*it]) {
            if carries && other.is_unsettled[attempt] && !self.has_dots[attempt] {
                self.keep_with_dots(attempt);
            }
            self.has_dots[attempt] = true;
        }
        self.has_alias |= other.has_alias;
    }
}

#[derive(Clone, Copy, Default, PartialEq, Eq, Hash)]
struct World {
    nodes: [Node; OWNERS],
    early_page: Option<Node>,
    /// The previous owner, until its successor votes.
    predecessor: Option<Node>,
    has_replaced: bool,
}

impl World {
    fn votes(&self, owner: usize) -> bool {
        owner != REPLACED || self.predecessor.is_none()
    }

    fn successors(&self, holds: impl Fn(Rule) -> bool) -> Vec<Self> {
        let mut all = Vec::new();
        let mut step = |change: &dyn Fn(&mut Self)| {
            all.push(*self);
            change(all.last_mut().unwrap());
        };
        let carries = holds(Rule::RowsCarryUnsettledRecords);
        for (place, node) in self.nodes.into_iter().enumerate() {
            (0..OWNERS).for_each(|to| step(&|world| world.nodes[to].merge(node, carries)));
            for attempt in ATTEMPTS {
                step(&|world| world.nodes[place].keep_with_dots(attempt));
                if !node.is_unsettled[attempt] {
                    continue;
                }
                (0..OWNERS).for_each(|to| step(&|world| world.nodes[to].keep_record(attempt)));
                let counts = |owner: &usize| {
                    self.nodes[*owner].has_record[attempt]
                        && (self.votes(*owner) || !holds(Rule::OnlyVotersSettleARecord))
                };
                for majority in MAJORITIES.iter().filter(|it| it.iter().all(counts)) {
                    let has_met = |owner: &usize| self.nodes[*owner].has_record == [true; 2];
                    let brings_alias = majority.iter().any(has_met)
                        && holds(Rule::ARecordIsSettledOnlyWithItsAliases);
                    step(&|world| {
                        world.nodes[place].is_unsettled[attempt] = false;
                        world.nodes[place].has_alias |= brings_alias;
                    });
                }
            }
        }
        if self.early_page.is_none() {
            step(&|world| world.early_page = Some(self.nodes[EARLY]));
        }
        if !self.has_replaced {
            step(&|world| {
                world.predecessor = Some(std::mem::take(&mut world.nodes[REPLACED]));
                world.has_replaced = true;
            });
        }
        if let Some(predecessor) = self.predecessor {
            step(&|world| {
                let successor = &mut world.nodes[REPLACED];
                successor.merge(predecessor, carries);
                if holds(Rule::ANewOwnerVotesOnlyWithItsPredecessorsRecords) {
                    let inherited = ATTEMPTS
                        .into_iter()
                        .filter(|it| predecessor.has_record[*it]);
                    inherited.for_each(|attempt| successor.keep_record(attempt));
                }
                world.predecessor = None;
            });
        }
        all
    }

    /// Whichever two voters answer a read that ends now, and whichever two confirm its second round.
    fn reads_right(&self, holds: impl Fn(Rule) -> bool) -> bool {
        let quorums = || (MAJORITIES.iter()).filter(|it| it.iter().all(|owner| self.votes(*owner)));
        let page_of = |owner: usize| match self.early_page {
            Some(page) if owner == EARLY => page,
            _ => self.nodes[owner],
        };
        quorums().all(|answerers| {
            let pages = answerers.map(page_of);
            let shows = |attempt: usize| pages.iter().any(|page| page.has_dots[attempt]);
            let shared = ATTEMPTS.map(|attempt| {
                holds(Rule::ReadsShareUnsettledRecords)
                    && pages.iter().any(|page| page.is_unsettled[attempt])
                    && !pages.iter().all(|page| page.has_dots[attempt])
            });
            // An owner whose page had all the shared dots counts without being asked.
            let finds_twin = |owner: &usize| {
                let has_it_all = |it: usize| !shared[it] || page_of(*owner).has_dots[it];
                let is_asked = !(answerers.contains(owner) && ATTEMPTS.into_iter().all(has_it_all));
                let meets = |it: usize| shared[it] && self.nodes[*owner].has_record[1 - it];
                is_asked && ATTEMPTS.into_iter().any(meets)
            };
            !ATTEMPTS.into_iter().all(shows)
                || pages.iter().any(|page| page.has_alias)
                || shared == [true; 2]
                || quorums().all(|confirmers| confirmers.iter().any(finds_twin))
        })
    }
}

/// How many states there are, unless a read comes out wrong in one.
fn explore(dropped: Option<Rule>) -> Option<usize> {
    let holds = |rule| Some(rule) != dropped;
    let (mut unexplored, mut seen) = (vec![World::default()], HashSet::new());
    while let Some(world) = unexplored.pop() {
        if !world.reads_right(holds) {
            return None;
        }
        let successors = world.successors(holds).into_iter();
        unexplored.extend(successors.filter(|next| *next != world && seen.insert(*next)));
    }
    Some(seen.len())
}

#[test]
fn twins_count_once_in_every_read() {
    let states = explore(None).expect("no read is wrong");
    println!("{states} states");
    assert!(states > 100_000);
}

#[test]
fn each_rule_is_needed() {
    for rule in [
        Rule::RowsCarryUnsettledRecords,
        Rule::ReadsShareUnsettledRecords,
        Rule::ARecordIsSettledOnlyWithItsAliases,
        Rule::OnlyVotersSettleARecord,
        Rule::ANewOwnerVotesOnlyWithItsPredecessorsRecords,
    ] {
        assert_eq!(explore(Some(rule)), None, "{rule:?} makes no difference");
    }
}
