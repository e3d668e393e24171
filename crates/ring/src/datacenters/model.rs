//! Every order in which one partition's owners can hear of a change's steps, with one full write at any moment and under any step.
//!
//! No read that begins afterwards may miss it, whatever step its coordinator is at. The terms and the rule for the next step are the
//! real ones. A lease lets an owner's vote be cast under a step that it has left, until it is ready. A cover answers alone.

use std::collections::HashSet;

use super::*;
use crate::{ClusterHasher, Member};

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
enum Pair {
    #[default]
    None,
    Cover,
    /// It has promised the cover.
    Partner,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Hash)]
struct Owner {
    /// It is in the data center that comes or goes. This comes first, so that sorting keeps each owner in its own.
    is_inside: bool,
    step: usize,
    /// How many steps it has said that it is done with.
    ready_for: usize,
    votes: bool,
    has_write: bool,
    pair: Pair,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct State {
    latest: usize,
    owners: Vec<Owner>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Rule {
    ExtraDisks,
    ExtraVotes,
    Wait,
    Syncs,
    Mark,
}

struct Model {
    verb: Verb,
    /// By step.
    lists: Vec<(Members, Datacenters)>,
    without: Option<Rule>,
}

impl Model {
    /// Between `others` data centers, and those and one more.
    fn new(verb: Verb, others: usize, each: usize, without: Option<Rule>) -> Self {
        let layout = Layout {
            datacenters: (0..others + usize::from(verb == Verb::Retire))
                .map(|it| it.to_string())
                .collect(),
            replicas_per_dc: each,
            partitions: 1,
            hasher: ClusterHasher::new([0; 16]),
        };
        let list = |step| {
            let change = Change {
                number: 1,
                verb,
                dc: others.to_string(),
                step,
                nodes: 0,
            };
            let nodes = (0..(others + 1) * each)
                .map(|it| Member::new(&it.to_string(), &(it / each).to_string()));
            let members: Members = nodes.chain([change.record(None)]).collect();
            let datacenters = Datacenters::new(&layout, &members);
            (members, datacenters)
        };
        Self {
            verb,
            lists: Step::ALL.map(list).into(),
            without,
        }
    }

    fn terms(&self, step: usize) -> Terms {
        let mut terms = self.lists[step].1.terms();
        terms.extra.disks *= u8::from(self.without != Some(Rule::ExtraDisks));
        terms.extra.votes *= u8::from(self.without != Some(Rule::ExtraVotes));
        terms
    }

    fn digest(&self, step: usize) -> (usize, u64) {
        let datacenters = &self.lists[step].1;
        (
            datacenters.terms.seats,
            datacenters.mark * u64::from(self.without != Some(Rule::Mark)),
        )
    }

    fn can_miss(&self, state: &State) -> bool {
        (0..=state.latest).any(|step| {
            let terms = self.terms(step);
            let agrees = |it: &Owner| {
                (it.ready_for.saturating_sub(1)..=it.step)
                    .any(|it| self.digest(it) == self.digest(step))
            };
            let lacking = || {
                state.owners[..terms.seats]
                    .iter()
                    .filter(|it| it.votes && !it.has_write && agrees(it))
            };
            lacking().count() >= terms.votes()
                || (terms.votes() == 2 && lacking().any(|it| it.pair == Pair::Cover))
        })
    }

    fn writes(&self, state: &State, next: &mut Vec<State>) {
        for step in 0..=state.latest {
            let terms = self.terms(step);
            for disks in 0..1_u32 << terms.seats {
                let mut after = state.clone();
                (after.owners.iter_mut().enumerate())
                    .for_each(|(place, it)| it.has_write = disks >> place & 1 == 1);
                let cover_lacks_it = after
                    .owners
                    .iter()
                    .any(|it| it.pair == Pair::Cover && !it.has_write);
                let counts =
                    |it: &&Owner| match it.votes && self.digest(it.step) == self.digest(step) {
                        true => it.pair != Pair::Partner || !cover_lacks_it,
                        false => it.is_inside && terms.seats > terms.replicas,
                    };
                let count = after
                    .owners
                    .iter()
                    .filter(|it| it.has_write)
                    .filter(counts)
                    .count();
                if count >= terms.seats - terms.may_lack() {
                    next.push(after);
                }
            }
        }
    }

    fn moves(&self, state: &State, next: &mut Vec<State>) {
        let owners = &state.owners;
        for (place, owner) in owners.iter().copied().enumerate() {
            let mut becomes = |owner| {
                let mut after = state.clone();
                after.owners[place] = owner;
                next.push(after);
            };
            for step in owner.step + 1..=state.latest {
                let has_ended = owner.pair == Pair::Cover
                    && self.terms(step).seats != self.terms(owner.step).seats;
                becomes(Owner {
                    step,
                    pair: if has_ended { Pair::None } else { owner.pair },
                    ..owner
                });
            }
            let agrees = |it: &Owner| it.step == owner.step;
            if !owner.votes && owner.step > 0 && owners.iter().all(agrees) {
                becomes(Owner {
                    votes: true,
                    has_write: state.is_written(),
                    ..owner
                });
            }
            let must_sync = Step::ALL[owner.step] == Step::Second
                && self.lists[owner.step].1.needs_syncs()
                && self.without != Some(Rule::Syncs)
                && !owner.is_inside;
            let sources = || owners.iter().filter(|it| must_sync && !it.is_inside);
            if (owner.votes || owner.step == 0) && sources().all(agrees) {
                let has_write = owner.has_write || sources().any(|it| it.has_write);
                becomes(Owner {
                    ready_for: owner.step + 1,
                    has_write,
                    ..owner
                });
            }
        }
        let (members, datacenters) = &self.lists[state.latest];
        let is_ready = |id| {
            owners[members.get(id).unwrap().name.parse::<usize>().unwrap()].ready_for > state.latest
        };
        if let Some(change) = datacenters.next_step(members)
            && (datacenters.are_enough(members, is_ready) || self.without == Some(Rule::Wait))
        {
            next.push(State {
                latest: change.step as usize,
                ..state.clone()
            });
        }
    }

    fn beginnings(&self) -> Vec<State> {
        let Terms {
            replicas, seats, ..
        } = self.terms(1);
        let owner = |place| Owner {
            is_inside: place >= replicas,
            votes: place < replicas || self.verb == Verb::Retire,
            ..Owner::default()
        };
        let mut all = vec![State {
            latest: 0,
            owners: (0..seats).map(owner).collect(),
        }];
        for (cover, partner) in [(0, 1), (0, 2), (2, 0)]
            .into_iter()
            .filter(|_| self.terms(0).seats == 3)
        {
            let mut paired = all[0].clone();
            (paired.owners[cover].pair, paired.owners[partner].pair) = (Pair::Cover, Pair::Partner);
            all.push(paired);
        }
        all
    }

    /// How many states there are, or one in which a read can miss the write.
    fn explore(&self) -> Result<usize, State> {
        let (mut next, mut seen) = (self.beginnings(), HashSet::new());
        while let Some(mut state) = next.pop() {
            state.owners.sort_unstable();
            if !seen.insert(state.clone()) {
                continue;
            } else if !state.is_written() {
                self.writes(&state, &mut next);
            } else if self.can_miss(&state) {
                return Err(state);
            }
            self.moves(&state, &mut next);
        }
        assert!(
            seen.iter()
                .any(|it| it.is_written() && it.latest == Step::Done as usize)
        );
        Ok(seen.len())
    }
}

impl State {
    fn is_written(&self) -> bool {
        self.owners.iter().any(|it| it.has_write)
    }
}

#[test]
fn no_read_misses_a_write_while_a_data_center_comes_or_goes() {
    for (others, each) in [(1, 1), (2, 1), (3, 1), (4, 1), (1, 2), (1, 3)] {
        for verb in [Verb::Add, Verb::Retire] {
            let outcome = Model::new(verb, others, each, None).explore();
            println!("{verb:?} beside {others} with {each} each: {outcome:?}");
            assert!(outcome.is_ok());
        }
    }
}

#[test]
fn each_rule_is_needed() {
    for (without, verb, others) in [
        (Rule::ExtraDisks, Verb::Add, 3),
        (Rule::ExtraVotes, Verb::Retire, 3),
        (Rule::Wait, Verb::Retire, 3),
        (Rule::Mark, Verb::Retire, 3),
        (Rule::Syncs, Verb::Retire, 4),
    ] {
        assert!(
            Model::new(verb, others, 1, Some(without))
                .explore()
                .is_err(),
            "{without:?}"
        );
    }
}
