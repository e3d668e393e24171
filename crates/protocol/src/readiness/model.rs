//! One partition through joins, leaves, removals, restarts and lost disks, in random schedules.
//!
//! The model uses the real rule and the real lists of previous owners, and no messages or clocks, so it tries far more
//! changes of ring than the simulator can. Its placement is an arbitrary function of a data center's active members,
//! so any change may move any seat. Of the saved writes of which a copy survives, a node that begins to vote must hold
//! all that are older than its syncs, and any read quorum must together hold them all. A node that begins to answer must
//! hold those that all the owners have had.

use cartwheel_ring::{NodeId, Partition};
use fastrand::Rng;

use super::previous_owners::PreviousOwnerLists;
use super::rule::{self, Coverage, Facts, Guide};
use super::{GuideRun, Ownership, PartitionState, PreviousOwners, Readiness, Seats};
use crate::message::Id;

const DCS: usize = 3;
const NODES: usize = 3 * DCS;
const STEPS: usize = 120;
/// A disk that is lost takes its member list back in time. If all owners lose theirs, nothing remembers a ring.
const MOST_LOST_DISKS: usize = 2;
const PARTITION: Partition = Partition(0);

/// A mistake that the model must find.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Flaw {
    SkipPreviousOwners,
    ForgetWithoutRows,
    ForgetForAnEmptySeat,
    ReleaseToOwnersThatDoNotVote,
    AnswerOnAnyOwnersWord,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
enum Stage {
    #[default]
    Unlisted,
    Active,
    Leaving,
    Gone,
}

#[derive(Clone, Copy)]
enum Step {
    TellMost,
    /// An owner also asks most nodes what they know.
    TellOne,
    Sync,
    Conclude,
    /// Agrees on the member list with most nodes, syncs with them, and concludes.
    CatchUp,
    HandOver,
    Write,
    Join,
    Leave,
    LeaveAllJoiners,
    Remove,
    Restart,
    BackUp,
    RollBack,
    Wipe,
}

/// The steps of one run, each as often as it is likely. A run leaves out about half of the optional kinds, because
/// a deep schedule usually needs something not to happen.
fn menu(rng: &mut Rng) -> Vec<Step> {
    use Step::*;
    let mut menu = [vec![CatchUp; 16], vec![Write; 8], vec![Join; 2]].concat();
    let frequent = [TellMost, TellOne, Sync, Conclude, HandOver].map(|step| vec![step; 12]);
    let rare = [
        Leave,
        LeaveAllJoiners,
        Remove,
        Restart,
        BackUp,
        RollBack,
        Wipe,
    ]
    .map(|step| vec![step]);
    menu.extend(
        frequent
            .into_iter()
            .chain(rare)
            .filter(|_| rng.bool())
            .flatten(),
    );
    menu
}

type List = [Stage; NODES];

fn is_present(list: &List, node: usize) -> bool {
    matches!(list[node], Stage::Active | Stage::Leaving)
}

fn seats_of(node: usize) -> Seats {
    Seats {
        partition: PARTITION,
        dc: node % DCS,
    }
}

#[derive(Clone, Copy, Default)]
struct Disk {
    list: List,
    is_owner: bool,
    ownership: Ownership,
    /// A bit for each write: those that it holds, and those that it has confirmed or has been handed.
    rows: u64,
    entrusted: u64,
}

#[derive(Clone)]
struct Testimony {
    state: PartitionState,
    previous_owners: PreviousOwners,
    run: Id,
}

impl Testimony {
    fn is_of_guide(&self) -> bool {
        self.previous_owners != PreviousOwners::Unknown
    }
}

#[derive(Clone, Default)]
struct Node {
    is_running: bool,
    disk: Disk,
    backup: Disk,
    lists_in_backup: PreviousOwnerLists,
    readiness: Readiness,
    has_synced: bool,
    previous_owners: PreviousOwnerLists,
    run: u64,
    /// What each member last said under the present list, and what it said when it was synced with.
    heard: [Option<Testimony>; NODES],
    synced: [Option<Testimony>; NODES],
    /// How many writes had been saved at the first of those syncs.
    writes_before_syncs: u32,
}

impl Node {
    fn state(&self) -> PartitionState {
        PartitionState {
            wholeness: super::Wholeness::Unproven,
            is_owner: self.disk.is_owner,
            ownership: self.disk.ownership,
            readiness: self.readiness,
            has_synced: self.has_synced,
        }
    }

    fn testify(&self) -> Testimony {
        let is_guide = self.votes() || self.previous_owners.is_former_voter(PARTITION);
        Testimony {
            state: self.state(),
            previous_owners: if is_guide {
                self.previous_owners.of(PARTITION)
            } else {
                PreviousOwners::Unknown
            },
            run: Id(self.run),
        }
    }

    fn votes(&self) -> bool {
        self.is_running && self.readiness == Readiness::Quorum
    }
}

struct World {
    flaw: Option<Flaw>,
    seats_per_dc: usize,
    placement: u64,
    menu: Vec<Step>,
    rng: Rng,
    nodes: [Node; NODES],
    joined: [bool; NODES],
    writes: u32,
    lost_disks: usize,
    /// It takes part in nothing, and keeps its state.
    cut_off: Option<usize>,
    /// The writes that all the owners have held while they voted together.
    everywhere: u64,
    has_voted_without_a_write: bool,
    has_answered_without_a_write: bool,
    /// A disk has been rolled back to when it listed no other member.
    has_lone_disk: bool,
}

impl World {
    fn new(seed: u64, flaw: Option<Flaw>) -> Self {
        let mut rng = Rng::with_seed(seed);
        let seats_per_dc = if rng.u8(..4) == 0 { 2 } else { 1 };
        let joined: [bool; NODES] = std::array::from_fn(|node| node < DCS * seats_per_dc);
        let list = joined.map(|has_joined| {
            if has_joined {
                Stage::Active
            } else {
                Stage::Unlisted
            }
        });
        let disk = Disk {
            list,
            is_owner: true,
            ownership: Ownership::Owned,
            ..Disk::default()
        };
        let founder = Node {
            is_running: true,
            disk,
            backup: disk,
            readiness: Readiness::Quorum,
            ..Node::default()
        };
        let nodes = joined.map(|has_joined| {
            if has_joined {
                founder.clone()
            } else {
                Node::default()
            }
        });
        Self {
            flaw,
            seats_per_dc,
            placement: rng.u64(..),
            menu: menu(&mut rng),
            rng,
            nodes,
            joined,
            writes: 0,
            lost_disks: 0,
            cut_off: (seed % 2 == 1).then_some(0),
            everywhere: 0,
            has_voted_without_a_write: false,
            has_answered_without_a_write: false,
            has_lone_disk: false,
        }
    }

    fn owners(&self, list: &List) -> Vec<usize> {
        let mut owners = Vec::new();
        for dc in 0..DCS {
            let mut active: Vec<_> = (dc..NODES)
                .step_by(DCS)
                .filter(|node| list[*node] == Stage::Active)
                .collect();
            Rng::with_seed(
                active
                    .iter()
                    .fold(self.placement, |seed, node| seed ^ 1 << node),
            )
            .shuffle(&mut active);
            owners.extend(active.into_iter().take(self.seats_per_dc));
        }
        owners.sort_unstable();
        owners
    }

    fn is_in_reach(&self, node: usize) -> bool {
        self.nodes[node].is_running && self.cut_off != Some(node)
    }

    fn surviving_writes(&self) -> u64 {
        self.nodes
            .iter()
            .fold(0, |writes, node| writes | node.disk.entrusted)
    }

    fn owners_at(&self, node: usize) -> Vec<usize> {
        self.owners(&self.nodes[node].disk.list)
    }

    fn learn(&mut self, me: usize, news: List) {
        let old = self.nodes[me].disk.list;
        let list: List = std::array::from_fn(|node| old[node].max(news[node]));
        if list == old {
            return;
        }
        let (before, after) = (self.owners(&old), self.owners(&list));
        let node = &mut self.nodes[me];
        node.disk.list = list;
        (node.heard, node.synced) = Default::default();
        node.previous_owners.drop_unconfirmed();
        node.previous_owners
            .follow_member_list(|id| is_present(&list, id.0 as usize));
        if after.contains(&me) != node.disk.is_owner {
            node.disk.is_owner = !node.disk.is_owner;
            node.disk.ownership = if node.disk.is_owner {
                Ownership::Bootstrapping
            } else {
                Ownership::Releasing
            };
            node.previous_owners.change_hands(PARTITION, node.votes());
            node.readiness = node.readiness.min(Readiness::DegradedOnly);
            node.has_synced = false;
        }
        let has_dc_changed = (me % DCS..NODES)
            .step_by(DCS)
            .any(|peer| list[peer] != old[peer]);
        if node.votes() || node.previous_owners.is_kept_without_a_vote(PARTITION) {
            before.into_iter().for_each(|owner| {
                _ = node
                    .previous_owners
                    .add(seats_of(owner), NodeId(owner as u64))
            });
            node.previous_owners.retain(|_, id| {
                is_present(&list, id.0 as usize) && !after.contains(&(id.0 as usize))
            });
        }
        if !node.votes() && node.disk.is_owner && has_dc_changed {
            node.disk.ownership = Ownership::Bootstrapping;
        }
    }

    fn inquire(&mut self, me: usize, peer: usize) {
        let (list, owners) = (self.nodes[me].disk.list, self.owners_at(me));
        if list != self.nodes[peer].disk.list || !is_present(&list, peer) || self.nodes[me].votes()
        {
            return;
        }
        let said = self.nodes[peer].testify();
        let node = &mut self.nodes[me];
        if node.previous_owners.guide(PARTITION).is_some_and(|guide| {
            guide.node.0 == peer as u64
                && !rule::still_has_its_rows(guide, Some(said.run), said.state)
        }) {
            node.previous_owners.forget_partition(PARTITION);
        }
        node.heard[peer] = Some(said);
        let heard = (0..)
            .zip(&node.heard)
            .filter_map(|(id, it)| Some((NodeId(id), it.as_ref()?)));
        let mut guides = Vec::from_iter(heard.filter(|(_, it)| it.is_of_guide()));
        let inherited = node.previous_owners.guide(PARTITION);
        let kept = node.previous_owners.of(PARTITION);
        let mut concerned = kept
            .names()
            .iter()
            .map(|id| id.0 as usize)
            .chain(owners.clone());
        if concerned.all(|other| other == me || node.heard[other].is_some()) {
            node.previous_owners.confirm_inheritance(PARTITION);
        }
        let Some(&(id, guide)) = guides
            .first()
            .filter(|_| inherited.is_none_or(|it| it.run.is_some()))
        else {
            return;
        };
        let are_enough = guides.len() >= DCS * self.seats_per_dc;
        guides.truncate(if are_enough { NODES } else { 1 });
        let named = guides.iter().flat_map(|(_, it)| it.previous_owners.names());
        let mut concerned = named.clone().map(|id| id.0 as usize).chain(owners);
        if concerned.all(|other| other == me || node.heard[other].is_some()) {
            let guide = GuideRun {
                node: id,
                run: Some(guide.run).filter(|_| !are_enough),
            };
            node.previous_owners.inherit(
                PARTITION,
                guide,
                named.map(|id| (*id, id.0 as usize % DCS)),
            );
        }
    }

    fn sync(&mut self, me: usize, peer: usize) {
        self.inquire(me, peer);
        self.nodes[peer]
            .previous_owners
            .note_sync_answered(PARTITION);
        let theirs = self.nodes[peer].clone();
        let needed = self.everywhere & self.surviving_writes();
        let node = &mut self.nodes[me];
        if !(node.votes() && (!theirs.votes() || self.flaw == Some(Flaw::ForgetWithoutRows))) {
            node.disk.rows |= theirs.disk.rows;
        }
        node.has_synced |= theirs.disk.is_owner || theirs.readiness > Readiness::WriteOnly;
        let is_enough = rule::is_enough_to_answer(theirs.state())
            || (self.flaw == Some(Flaw::AnswerOnAnyOwnersWord) && theirs.state().has_moved_in());
        if is_enough && node.readiness == Readiness::WriteOnly {
            node.readiness = Readiness::DegradedOnly;
            self.has_answered_without_a_write |= needed & !node.disk.rows != 0;
        }
        if node.disk.list == theirs.disk.list && is_present(&node.disk.list, peer) {
            if node.synced.iter().all(Option::is_none) {
                node.writes_before_syncs = self.writes;
            }
            node.synced[peer] = Some(theirs.testify());
        }
    }

    fn facts(&self, me: usize) -> Facts {
        let node = &self.nodes[me];
        let mut owners = self.owners_at(me);
        owners.retain(|owner| *owner != me);
        let said = || {
            owners
                .iter()
                .filter_map(|owner| node.synced[*owner].as_ref())
        };
        let coverage = |includes: &dyn Fn(usize) -> bool| {
            let mut others =
                (0..NODES).filter(|peer| *peer != me && is_present(&node.disk.list, *peer));
            if others.all(|peer| !includes(peer) || node.synced[peer].is_some()) {
                Coverage::All
            } else {
                Coverage::Partial
            }
        };
        // The guide that names fewest, since any one must be enough.
        let inherited = node.previous_owners.guide(PARTITION).filter(|guide| {
            let said = node.synced[guide.node.0 as usize].as_ref();
            said.is_some_and(|it| rule::still_has_its_rows(*guide, Some(it.run), it.state))
        });
        let guides = || node.synced.iter().flatten().filter(|it| it.is_of_guide());
        let guide = guides()
            .map(|it| it.previous_owners.clone())
            .chain(inherited.map(|_| node.previous_owners.of(PARTITION)))
            .min_by_key(|named| named.names().len());
        let named = guide
            .as_ref()
            .filter(|_| self.flaw != Some(Flaw::SkipPreviousOwners))
            .map_or(&[][..], |it| it.names());
        Facts {
            own: node.state(),
            old_acknowledgements_expired: true,
            replicas: DCS * self.seats_per_dc,
            other_owners: owners.len(),
            has_leavers: node.disk.list.contains(&Stage::Leaving),
            moved_in_owners: said().filter(|it| it.state.has_moved_in()).count(),
            owners: coverage(&|peer| owners.contains(&peer)),
            guide: if guide.is_some() {
                Guide::Synced
            } else {
                Guide::None
            },
            previous_owners: coverage(&|peer| named.contains(&NodeId(peer as u64))),
            dc_peers: coverage(&|peer| peer % DCS == me % DCS),
            members: coverage(&|_| true),
            ..Facts::default()
        }
    }

    /// Begins to vote, or forgets previous owners, if the syncs so far allow it.
    fn conclude(&mut self, me: usize) {
        let (facts, owners) = (self.facts(me), self.owners_at(me));
        let surviving = self.surviving_writes();
        let node = &mut self.nodes[me];
        if node.votes() {
            for dc in 0..DCS {
                let there = || owners.iter().filter(|owner| **owner % DCS == dc);
                let votes = |owner: usize| {
                    node.synced[owner]
                        .as_ref()
                        .is_some_and(|it| it.state.readiness == Readiness::Quorum)
                };
                let voting = there()
                    .filter(|owner| **owner == me || votes(**owner))
                    .count();
                let seats = if self.flaw == Some(Flaw::ForgetForAnEmptySeat) {
                    there().count()
                } else {
                    self.seats_per_dc
                };
                if rule::may_forget_previous_owners(voting, seats) {
                    node.previous_owners.forget(Seats {
                        partition: PARTITION,
                        dc,
                    });
                }
            }
        } else if rule::grounds_to_vote(&facts).is_some() {
            self.has_voted_without_a_write |=
                (surviving & !node.disk.rows).trailing_zeros() < node.writes_before_syncs;
            node.readiness = Readiness::Quorum;
            node.disk.ownership = Ownership::Owned;
            node.previous_owners.forget_partition(PARTITION);
            (node.heard, node.synced) = Default::default();
        }
    }

    fn hand_over(&mut self, me: usize) {
        let owners = self.owners_at(me);
        let needed = if self.flaw == Some(Flaw::ReleaseToOwnersThatDoNotVote) {
            Readiness::WriteOnly
        } else {
            Readiness::Quorum
        };
        let accepts = |owner: &usize| {
            self.is_in_reach(*owner)
                && self.nodes[*owner].state().is_open_to_rows()
                && self.nodes[*owner].readiness >= needed
                && self.owners_at(*owner) == owners
        };
        if owners.is_empty() || !owners.iter().all(accepts) {
            return;
        }
        let Disk {
            list,
            rows,
            entrusted,
            ..
        } = self.nodes[me].disk;
        for owner in owners {
            self.nodes[owner].disk.rows |= rows;
            self.nodes[owner].disk.entrusted |= entrusted;
        }
        self.restart(
            me,
            Disk {
                list,
                ..Disk::default()
            },
        );
        if list[me] == Stage::Leaving && self.rng.bool() {
            self.order(me, me, Stage::Gone);
        }
    }

    fn order(&mut self, via: usize, node: usize, stage: Stage) {
        self.learn(
            via,
            std::array::from_fn(|other| {
                if other == node {
                    stage
                } else {
                    Stage::Unlisted
                }
            }),
        );
    }

    fn restart(&mut self, me: usize, disk: Disk) {
        self.nodes[me] = Node {
            is_running: true,
            disk,
            backup: self.nodes[me].backup,
            lists_in_backup: self.nodes[me].lists_in_backup.clone(),
            run: self.nodes[me].run + 1,
            ..Node::default()
        };
    }

    fn restart_with_lists(&mut self, me: usize, mut lists: PreviousOwnerLists, disk: Disk) {
        self.restart(me, disk);
        lists.restart();
        self.nodes[me].previous_owners = lists;
    }

    /// A node with an empty disk takes its list from a member.
    fn start_empty(&mut self, me: usize, via: usize) {
        let list = self.nodes[via].disk.list;
        self.restart(me, Disk::default());
        self.order(me, me, Stage::Active);
        self.learn(me, list);
        self.joined[me] = true;
    }

    fn step(&mut self) {
        if self.rng.u8(..50) == 0 {
            self.cut_off = self.cut_off.xor(Some(self.rng.usize(..DCS)));
        }
        let running: Vec<_> = (0..NODES).filter(|node| self.is_in_reach(*node)).collect();
        if running.is_empty() {
            return;
        }
        let [me, peer] = [(); 2].map(|()| running[self.rng.usize(..running.len())]);
        let some: Vec<_> = running
            .iter()
            .copied()
            .filter(|node| *node != me && self.rng.u8(..5) > 0)
            .collect();
        let may_lose_disk = self.lost_disks < MOST_LOST_DISKS && peer != me;
        let disk = self.nodes[me].disk;
        // A change of members is made in one data center, or alike in all of them.
        let number = self.rng.usize(..NODES);
        let changed = if self.rng.bool() {
            number..number + 1
        } else {
            number / DCS * DCS..number / DCS * DCS + DCS
        };
        match self.menu[self.rng.usize(..self.menu.len())] {
            Step::TellMost => some
                .into_iter()
                .for_each(|node| self.learn(node, disk.list)),
            Step::TellOne => {
                self.learn(peer, disk.list);
                if disk.is_owner {
                    some.into_iter().for_each(|node| self.inquire(me, node));
                }
            }
            Step::Sync if disk.is_owner => some.into_iter().for_each(|node| self.sync(me, node)),
            Step::Conclude if disk.is_owner => self.conclude(me),
            Step::CatchUp if disk.is_owner => {
                some.iter()
                    .for_each(|node| self.learn(me, self.nodes[*node].disk.list));
                some.iter()
                    .for_each(|node| self.learn(*node, self.nodes[me].disk.list));
                if self.nodes[me].disk.is_owner {
                    some.into_iter().for_each(|node| self.sync(me, node));
                    self.conclude(me);
                }
            }
            Step::HandOver if !disk.is_owner => self.hand_over(me),
            Step::Write if self.writes < u64::BITS && self.vote_together(me, peer) => {
                for node in [me, peer] {
                    self.nodes[node].disk.rows |= 1 << self.writes;
                    self.nodes[node].disk.entrusted |= 1 << self.writes;
                }
                self.writes += 1;
            }
            Step::Join => {
                for joiner in changed {
                    if !self.joined[joiner] {
                        self.start_empty(joiner, me);
                    }
                }
            }
            Step::Leave => {
                for leaver in changed.filter(|node| disk.list[*node] == Stage::Active) {
                    self.order(me, leaver, Stage::Leaving);
                }
            }
            Step::LeaveAllJoiners => {
                for leaver in (DCS * self.seats_per_dc..NODES)
                    .filter(|node| disk.list[*node] == Stage::Active)
                {
                    self.order(me, leaver, Stage::Leaving);
                }
            }
            Step::Remove if may_lose_disk && is_present(&disk.list, peer) => {
                self.lost_disks += usize::from(self.nodes[peer].disk.rows != 0);
                self.nodes[peer] = Node::default();
                self.order(me, peer, Stage::Gone);
            }
            Step::Restart => {
                self.restart_with_lists(me, self.nodes[me].previous_owners.clone(), disk)
            }
            Step::BackUp => {
                let node = &mut self.nodes[me];
                (node.backup, node.lists_in_backup) = (disk, node.previous_owners.clone());
            }
            Step::RollBack
                if may_lose_disk && self.nodes[me].backup.list[me] != Stage::Unlisted =>
            {
                self.lost_disks += 1;
                let list = self.nodes[me].backup.list;
                self.has_lone_disk |= (0..NODES).all(|node| node == me || !is_present(&list, node));
                self.restart_with_lists(
                    me,
                    self.nodes[me].lists_in_backup.clone(),
                    Disk {
                        entrusted: 0,
                        ..self.nodes[me].backup
                    },
                );
            }
            Step::Wipe if may_lose_disk => {
                self.lost_disks += 1;
                self.start_empty(me, peer);
            }
            _ => {}
        }
        if self.nodes[me].votes() {
            self.note_writes_on_all_owners(me);
        }
    }

    fn note_writes_on_all_owners(&mut self, voter: usize) {
        let owners = self.owners_at(voter);
        let held = |owner: &usize| self.nodes[*owner].disk.rows;
        let on_all = owners
            .iter()
            .map(held)
            .fold(u64::MAX, |all, rows| all & rows);
        let agrees = |owner: &usize| *owner == voter || self.vote_together(voter, *owner);
        if on_all & !self.everywhere != 0
            && owners.len() == DCS * self.seats_per_dc
            && owners.iter().all(agrees)
        {
            self.everywhere |= on_all;
        }
    }

    fn vote_together(&self, one: usize, other: usize) -> bool {
        one != other
            && self.nodes[one].votes()
            && self.nodes[other].votes()
            && self.owners_at(one) == self.owners_at(other)
    }

    /// W is 2, so R is N - 1.
    fn can_serve_a_stale_read(&self) -> bool {
        let surviving = self.surviving_writes();
        let voters: Vec<_> = (0..NODES)
            .filter(|node| self.nodes[*node].votes())
            .collect();
        (0..self.writes)
            .filter(|write| surviving >> write & 1 == 1)
            .any(|write| {
                let lacking = || {
                    voters
                        .iter()
                        .filter(|node| self.nodes[**node].disk.rows >> write & 1 == 0)
                };
                let r = DCS * self.seats_per_dc - 1;
                lacking().count() >= r
                    && lacking().any(|one| {
                        lacking()
                            .filter(|other| self.vote_together(*one, **other))
                            .count()
                            + 1
                            >= r
                    })
            })
    }
}

/// The world at the first step that goes wrong, if one does.
fn failure(seed: u64, flaw: Option<Flaw>) -> Option<World> {
    let mut world = World::new(seed, flaw);
    let fails = (0..STEPS).any(|_| {
        world.step();
        world.has_voted_without_a_write
            || world.has_answered_without_a_write
            || world.can_serve_a_stale_read()
    });
    fails.then_some(world)
}

fn fails(seed: u64, flaw: Option<Flaw>) -> bool {
    failure(seed, flaw).is_some()
}

/// `scripts/readiness-model` tries more seeds. Those leave the case below to its own test.
#[test]
fn no_schedule_loses_sight_of_a_write() {
    const USUAL_SEEDS: u64 = 100_000;
    let seeds = std::env::var("SEEDS").map_or(USUAL_SEEDS, |it| it.parse().unwrap());
    let is_news = |seed: &u64| {
        failure(*seed, None).is_some_and(|world| *seed < USUAL_SEEDS || !world.has_lone_disk)
    };
    assert_eq!((0..seeds).find(is_news), None);
}

/// A disk is rolled back to when its node was the only member, and the model's nodes have no seeds. No store can get that
/// right, as `docs/known-issues.md` says.
#[test]
#[should_panic = "a node votes alone"]
fn known_issues_include_a_disk_that_lists_no_other_member() {
    assert!(!fails(1_075_257, None), "a node votes alone");
}

/// Each search starts just before the first seed that is known to fail, to save time.
#[test]
fn each_flaw_loses_sight_of_a_write() {
    let flaws = [
        (Flaw::SkipPreviousOwners, 0),
        (Flaw::AnswerOnAnyOwnersWord, 0),
        (Flaw::ForgetForAnEmptySeat, 0),
        (Flaw::ForgetWithoutRows, 85_000),
        (Flaw::ReleaseToOwnersThatDoNotVote, 689_000),
    ];
    for (flaw, first) in flaws {
        let seed = (first..3_000_000).find(|seed| fails(*seed, Some(flaw)));
        assert!(
            seed.is_some_and(|seed| !fails(seed, None)),
            "{flaw:?}: {seed:?}"
        );
    }
}
