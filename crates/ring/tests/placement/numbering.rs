//! How members come by their numbers, and a model of many doing so at once.

use std::sync::Arc;

use cartwheel_ring::{Incarnation, Layout, Member, Members, NodeId, Phase, Ring, SLOTS};
use fastrand::Rng;

use crate::{join, layout, member, owners};

fn east(count: usize) -> Members {
    (0..count).map(|number| member("east", number)).collect()
}

fn number(members: &Members, name: &str) -> Option<u32> {
    Ring::new(&layout(&["east"], 1), members).number_of(NodeId::of(name))
}

#[test]
fn founders_are_numbered_by_name_and_their_claims_move_nothing() {
    let layout = layout(&["east"], 1);
    let founders = ["plum", "apple", "fig"].map(|name| Member::new(name, "east"));
    let mut members: Members = founders.iter().cloned().collect();
    let before = owners(&layout, &members);
    for founder in &founders {
        members.merge(Arc::new(
            Ring::new(&layout, &members).claim_for(founder).unwrap(),
        ));
        assert_eq!(
            ["apple", "fig", "plum"].map(|name| number(&members, name)),
            [0, 1, 2].map(Some)
        );
        assert_eq!(owners(&layout, &members), before);
    }
}

#[test]
fn the_lower_name_wins_a_clash_and_the_loser_claims_again() {
    let claiming_three = |name: &str| Member {
        name: name.into(),
        ..member("east", 3)
    };
    let mut members = east(3);
    members.merge(Arc::new(claiming_three("plum")));
    members.merge(Arc::new(claiming_three("apple")));
    assert_eq!(
        ["apple", "plum"].map(|name| number(&members, name)),
        [Some(3), Some(4)]
    );

    let ring = Ring::new(&layout(&["east"], 1), &members);
    assert_eq!(ring.claim_for(&claiming_three("apple")), None);
    let again = ring.claim_for(&claiming_three("plum")).unwrap();
    assert!(!again.is_later_than(&claiming_three("plum")));
    assert_eq!(again.process_mark(), claiming_three("plum").process_mark());
    assert!(members.merge(Arc::new(again)));
    assert!(!members.merge(Arc::new(claiming_three("plum"))));
}

#[test]
fn a_new_process_inherits_the_number_but_a_name_that_joins_again_does_not() {
    let process = |incarnation| Member {
        incarnation,
        ..Member::new("east-7", "east")
    };
    let wiped = process(Incarnation {
        term: 2,
        disk: 9,
        ..Incarnation::default()
    });
    let rejoined = process(Incarnation {
        generation: 1,
        ..Incarnation::default()
    });
    for (later, expected) in [(wiped, 7), (rejoined, 0)] {
        let forwards: Members = [member("east", 7), later.clone()].into_iter().collect();
        let backwards: Members = [later.clone(), member("east", 7)].into_iter().collect();
        assert_eq!(forwards.digest(), backwards.digest());
        assert_eq!(
            forwards.get(later.id()).unwrap().incarnation,
            later.incarnation
        );
        assert_eq!(number(&forwards, "east-7"), Some(expected));
    }
}

#[test]
fn a_joiner_takes_over_exactly_the_partitions_of_a_member_that_is_leaving_or_gone() {
    let (layout, joiner) = (layout(&["east"], 1), Member::new("new", "east"));
    for phase in [Phase::Leaving, Phase::Left, Phase::Removed] {
        let (mut members, leaver) = (
            east(20),
            Member {
                phase,
                ..member("east", 7)
            },
        );
        let before = owners(&layout, &members);
        members.merge(Arc::new(leaver.clone()));
        join(&layout, &mut members, joiner.clone());
        let heir = |owner| {
            if owner == leaver.id() {
                joiner.id()
            } else {
                owner
            }
        };
        assert_eq!(
            owners(&layout, &members),
            Vec::from_iter(before.into_iter().map(heir))
        );
    }
}

/// One data center's nodes. In each round, every node trades lists with one peer at random. If their lists agreed
/// already, it claims its number instead. Real gossip spreads news to four peers a round, and so is quicker.
struct Model {
    rng: Rng,
    names: Vec<String>,
    lists: Vec<Members>,
    rounds: usize,
    claims: usize,
    /// As the first node sees them.
    ours: Moves,
    /// The same, under a rule that was rejected: that a member owns nothing while its number is provisional.
    rejected: Moves,
}

#[derive(Default)]
struct Moves {
    owners: Vec<NodeId>,
    moved: usize,
    /// The most partitions that a node had to expect to own, by its own list, on claiming its number.
    largest_share: usize,
}

impl Moves {
    fn follow(&mut self, members: &Members) {
        if members.present().next().is_some() {
            let now = owners(&layout(&["east"], 1), members);
            self.moved += self
                .owners
                .iter()
                .zip(&now)
                .filter(|(old, new)| old != new)
                .count();
            self.owners = now;
        }
    }

    fn note_claim(&mut self, members: &Members) {
        self.largest_share = self
            .largest_share
            .max(usize::from(SLOTS) / members.present().count());
    }
}

/// The numbers do not depend on the partitions, and a ring with one partition is quick to draw.
fn numbers_only(members: &Members) -> Ring {
    Ring::new(
        &Layout {
            partitions: 1,
            ..layout(&["east"], 1)
        },
        members,
    )
}

fn without_provisional(members: &Members) -> Members {
    let ring = numbers_only(members);
    members
        .all()
        .map(|(_, member)| (**member).clone())
        .filter(|it| ring.claim_for(it).is_none())
        .collect()
}

impl Model {
    fn new(established: usize, joiners: usize, seed: u64) -> Self {
        let mut rng = Rng::with_seed(seed);
        let mut names = Vec::from_iter((0..established).map(|number| member("east", number).name));
        let mut lists = vec![east(established); established];
        for _ in 0..joiners {
            names.push(format!("{:08x}", rng.u32(..)));
            lists.push(Members::from_iter([Member::new(
                &names[names.len() - 1],
                "east",
            )]));
        }
        let (mut ours, mut rejected) = (Moves::default(), Moves::default());
        ours.follow(&east(established));
        rejected.follow(&east(established));
        Self {
            rng,
            names,
            lists,
            rounds: 0,
            claims: 0,
            ours,
            rejected,
        }
    }

    /// Runs until every node has claimed its number, and agrees with all those on its side of the cut. The nodes are
    /// dealt out over `sides` in turn.
    fn converge(&mut self, sides: usize) {
        let count = self.lists.len();
        while !(0..count).all(|node| self.is_done(node, node % sides)) {
            self.rounds += 1;
            assert!(self.rounds < 100, "the numbers never settle");
            for node in 0..count {
                let mut peers = std::iter::repeat_with(|| self.rng.usize(..count));
                let peer = peers
                    .find(|peer| *peer != node && peer % sides == node % sides)
                    .unwrap();
                self.meet(node, peer);
            }
            self.ours.follow(&self.lists[0]);
            self.rejected.follow(&without_provisional(&self.lists[0]));
        }
    }

    fn meet(&mut self, node: usize, peer: usize) {
        if self.lists[node].digest() != self.lists[peer].digest() {
            let [list, other] = self.lists.get_disjoint_mut([node, peer]).unwrap();
            other
                .all()
                .for_each(|(_, record)| _ = list.merge(record.clone()));
            *other = list.clone();
        } else if let Some(claim) = self.claim(node) {
            self.claims += 1;
            self.lists[node].merge(Arc::new(claim));
            self.ours.note_claim(&self.lists[node]);
            self.rejected
                .note_claim(&without_provisional(&self.lists[node]));
        }
    }

    fn claim(&self, node: usize) -> Option<Member> {
        let list = &self.lists[node];
        numbers_only(list).claim_for(list.get(NodeId::of(&self.names[node])).unwrap())
    }

    fn is_done(&self, node: usize, first_on_its_side: usize) -> bool {
        self.lists[node].digest() == self.lists[first_on_its_side].digest()
            && self.claim(node).is_none()
    }
}

#[test]
fn many_joins_at_once_end_with_no_gap_and_renumber_no_established_member() {
    const SEEDS: u64 = 5;
    println!(
        "| Story | Rounds | Clashes | Moved | Largest share | Rejected rule: moved | Largest share |"
    );
    for (story, established, joiners, sides) in [
        ("200 founders", 0, 200, 1),
        ("200 join 200", 200, 200, 1),
        ("200 join 200, half on each side of a cut", 200, 200, 2),
        ("2 join 200, one on each side of a cut", 200, 2, 2),
    ] {
        let mut figures = [const { Vec::new() }; 6];
        for seed in 0..SEEDS {
            let mut model = Model::new(established, joiners, seed);
            model.converge(sides);
            model.converge(1);

            let ring = numbers_only(&model.lists[0]);
            let mut numbers = Vec::from_iter(
                model
                    .names
                    .iter()
                    .map(|it| ring.number_of(NodeId::of(it)).unwrap()),
            );
            assert!(
                numbers[..established]
                    .iter()
                    .copied()
                    .eq(0..established as u32),
                "{story}"
            );
            numbers.sort_unstable();
            assert!(
                numbers.into_iter().eq(0..(established + joiners) as u32),
                "{story}"
            );

            let Model {
                rounds,
                claims,
                ours,
                rejected,
                ..
            } = model;
            let run = [
                rounds,
                claims - joiners,
                ours.moved,
                ours.largest_share,
                rejected.moved,
                rejected.largest_share,
            ];
            figures
                .iter_mut()
                .zip(run)
                .for_each(|(figure, value)| figure.push(value));
        }
        let cells = figures.map(|mut figure| {
            figure.sort_unstable();
            format!(
                "{} ({} to {})",
                figure[figure.len() / 2],
                figure[0],
                figure[figure.len() - 1]
            )
        });
        println!("| {story} | {} |", cells.join(" | "));
    }
}
