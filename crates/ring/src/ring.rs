//! The owners of every partition, across the data centers.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::{Arc, OnceLock};

use smallvec::SmallVec;

use crate::location::{Location, Locations};
use crate::numbering::numbers_of;
use crate::owner_sets::{OwnerSet, OwnerSets};
use crate::placement::{Circle, Claimant, Plan};
use crate::{
    Awaits, Change, ClusterHasher, Datacenters, Domain, Extra, Key, KeyHash, Member, Members,
    NodeId, NumberClaim, Partition, Role, SLOTS,
};

/// Beyond so many in a data center, a partition that waits for any join or leave waits for them all.
const MAX_EARLIER_CIRCLES: usize = 16;

/// The shape of a cluster, as it is founded. [`Ring::datacenters`] has the data centers and N as they are now.
#[derive(Debug, Clone, PartialEq, Eq)]
pub struct Layout {
    pub datacenters: Vec<String>,
    /// At least one.
    pub replicas_per_dc: usize,
    /// A power of two, at most [`SLOTS`].
    pub partitions: u16,
    pub hasher: ClusterHasher,
}

impl Layout {
    /// N: how many owners each partition has.
    pub fn replicas(&self) -> usize {
        self.datacenters.len() * self.replicas_per_dc
    }

    pub fn partition_of(&self, key: &Key) -> Partition {
        self.partition_of_slot(key.slot())
    }

    /// Where a key lies within its partition: its place on disk and in the Merkle tree.
    pub fn position_of(&self, key: &Key) -> u32 {
        u32::from_be_bytes(*self.hash_of(key).first_chunk().expect("it has 12 bytes"))
    }

    /// The keyed hash that identifies a key on disk. Its first four bytes are the key's position.
    pub fn hash_of(&self, key: &Key) -> KeyHash {
        key.key_hash().copied().unwrap_or_else(|| {
            *self
                .hasher
                .hash128(Domain::Position, [key.as_bytes()])
                .first_chunk()
                .expect("it has 16 bytes")
        })
    }

    /// The form of a key by which its row is known on disks and in Merkle trees.
    pub fn nameless(&self, key: &Key) -> Key {
        self.key_at(self.partition_of(key), self.hash_of(key))
    }

    /// The nameless key with this hash, in one of this layout's partitions.
    pub fn key_at(&self, partition: Partition, hash: KeyHash) -> Key {
        Key::nameless(
            partition.0 << (SLOTS.trailing_zeros() - self.partitions.trailing_zeros()),
            hash,
        )
    }

    pub fn partition_of_slot(&self, slot: u16) -> Partition {
        Partition(slot >> (SLOTS.trailing_zeros() - self.partitions.trailing_zeros()))
    }

    pub fn all_partitions(&self) -> impl Iterator<Item = Partition> + use<> {
        (0..self.partitions).map(Partition)
    }

    /// Whether any partition may have changed hands between a member's `listed` record and `news` of it. The records in
    /// between are not known, so that may be so even if the two give the same ring.
    pub fn may_move_partitions(&self, listed: &Member, news: &Member) -> bool {
        let may_have_changed_machine = self.replicas_per_dc > 1 && news.is_later_than(listed);
        news.stage() > listed.stage()
            || news.has_later_claim_than(listed)
            || may_have_changed_machine
            || (Change::is_named_by(news) && news.is_later_than(listed))
            || listed.awaits.common(&news.awaits) != listed.awaits
    }
}

/// A partition's owners, by data center. There are fewer than N only while a data center is short of members.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Owners {
    nodes: SmallVec<[NodeId; 6]>,
    /// The sum of the owners' [process marks](Member::process_mark), and of the mark of the [terms](crate::Terms).
    marks: u64,
    pub extra: Extra,
}

impl Owners {
    /// A hash that is equal on two nodes when they list the same owners, and the same process behind each name. So a
    /// process that has been replaced never makes a quorum with an owner that has heard of the replacement.
    pub fn digest(&self) -> u32 {
        (self.marks ^ self.marks >> 32) as u32
    }
}

impl std::ops::Deref for Owners {
    type Target = [NodeId];

    fn deref(&self) -> &[NodeId] {
        &self.nodes
    }
}

/// Who owns each partition, and which members are their fallbacks, under one member list.
#[derive(Debug, Clone)]
pub struct Ring {
    plan: Datacenters,
    /// In that order.
    datacenters: Vec<Datacenter>,
    partitions: u16,
    /// Made on first use, since many rings are replaced before anybody asks.
    sets: OnceLock<OwnerSets>,
}

/// One data center's part of the ring.
#[derive(Debug, Clone)]
struct Datacenter {
    /// As it will be once no member awaits anybody.
    circle: Arc<Circle>,
    /// The circles that place some partitions until then, and the one for each partition. Both are usually empty.
    earlier: Vec<Arc<Circle>>,
    placed_by: Arc<[u8]>,
    /// In the circle's order.
    members: Vec<Placed>,
    /// Indexes into `members`, in the order of their ids.
    by_id: Vec<usize>,
    locations: Locations,
}

/// What the ring knows of a member, beside its place on the circle.
#[derive(Debug, Clone)]
struct Placed {
    id: NodeId,
    process_mark: u64,
    number: Option<u32>,
    location: Location,
}

impl Datacenter {
    fn new(layout: &Layout, dc: &str, role: Role, members: &Members) -> Self {
        let (ids, records): (Vec<NodeId>, Vec<&Member>) = members
            .present()
            .filter(|(_, member)| member.dc == dc)
            .map(|(id, member)| (id, &**member))
            .unzip();
        let numbers = numbers_of(&records);
        // A leaver stays where its last claim put it, just behind any member that has its number now.
        let place = |index: usize| {
            numbers[index]
                .or(records[index].claimed_number())
                .unwrap_or(u32::MAX)
        };
        let mut order = Vec::from_iter(0..records.len());
        order.sort_by_key(|index| (place(*index), numbers[*index].is_none()));
        let locations = Location::of_each(order.iter().map(|index| records[*index]));

        let (mut claimants, mut placed, mut by_id) = (Vec::new(), Vec::new(), vec![0; order.len()]);
        for (index, location) in order.into_iter().zip(locations) {
            let number = numbers[index];
            claimants.push(Claimant {
                number: place(index),
                is_active: number.is_some(),
                // With one owner in each data center there are no copies to keep apart. Leaving the location out
                // lets data centers share a circle even if their machines differ.
                location: if layout.replicas_per_dc > 1 {
                    location
                } else {
                    Location::default()
                },
            });
            by_id[index] = placed.len();
            placed.push(Placed {
                id: ids[index],
                process_mark: records[index].process_mark(),
                number,
                location,
            });
        }
        let plan = Plan {
            partitions: layout.partitions,
            replicas: layout.replicas_per_dc * usize::from(role != Role::Idle),
            members: claimants,
        };
        let locations = placed.iter().map(|member| member.location).collect();
        Self {
            circle: Circle::shared(plan),
            earlier: Vec::new(),
            placed_by: Arc::default(),
            members: placed,
            by_id,
            locations,
        }
    }

    fn index_of(&self, id: NodeId) -> Option<usize> {
        let at = self
            .by_id
            .binary_search_by_key(&id, |index| self.members[*index].id)
            .ok()?;
        Some(self.by_id[at])
    }

    fn seated(&self, partition: Partition) -> impl Iterator<Item = usize> {
        (self.placed_by.get(partition.index()))
            .map_or(&self.circle, |it| &self.earlier[usize::from(*it)])
            .seated(partition)
    }

    fn owners(&self, partition: Partition) -> impl Iterator<Item = &Placed> {
        self.seated(partition).map(|index| &self.members[index])
    }
}

impl Ring {
    pub fn new(layout: &Layout, members: &Members) -> Self {
        let plan = Datacenters::new(layout, members);
        let datacenters = (plan.names().iter())
            .map(|dc| Datacenter::new(layout, dc, plan.role_of(dc), members))
            .collect();
        let mut ring = Self {
            plan,
            datacenters,
            partitions: layout.partitions,
            sets: OnceLock::new(),
        };
        (0..ring.datacenters.len()).for_each(|dc| ring.postpone(layout, dc, members));
        ring
    }

    pub fn datacenters(&self) -> &Datacenters {
        &self.plan
    }

    /// Places each partition as if the members that [await](Awaits) one of its owners had yet to join or leave.
    fn postpone(&mut self, layout: &Layout, dc: usize, members: &Members) {
        let Datacenter {
            circle,
            members: placed,
            ..
        } = &self.datacenters[dc];
        let awaits = |index: usize| &members.get(placed[index].id).expect("it is listed").awaits;
        let waiting = Vec::from_iter((0..placed.len()).filter(|it| !awaits(*it).is_nobody()));
        if waiting.is_empty() {
            return;
        }
        let mut groups = vec![SmallVec::<[usize; 4]>::from_slice(&waiting)];
        let mut group_of = |owners: &[NodeId]| {
            let holds_it_up = |it: &usize| owners.iter().any(|owner| awaits(*it).includes(*owner));
            let group = SmallVec::from_iter(waiting.iter().copied().filter(holds_it_up));
            if !groups.contains(&group) && (group.is_empty() || groups.len() < MAX_EARLIER_CIRCLES)
            {
                groups.push(group.clone());
            }
            groups.iter().position(|it| *it == group).unwrap_or(0) as u8
        };
        // Hundreds wait in a founding, and name nobody. Owners that nobody names are all alike to them.
        let named = BTreeSet::from_iter(waiting.iter().flat_map(|it| awaits(*it).named()));
        let mut known = BTreeMap::new();
        let place = |partition| {
            let owners = self.eventual_owners(partition);
            let likeness = owners.iter().map(|it| named.get(it).copied());
            *(known.entry(SmallVec::<[_; 6]>::from_iter(likeness)))
                .or_insert_with(|| group_of(&owners))
        };
        let placed_by = layout.all_partitions().map(place).collect();
        let before = |group: SmallVec<_>| {
            circle
                .before(group.into_iter())
                .unwrap_or_else(|| circle.clone())
        };
        self.datacenters[dc].earlier = groups.into_iter().map(before).collect();
        self.datacenters[dc].placed_by = placed_by;
    }

    /// Those that it will have once no member awaits anybody. It waits if one of these is awaited.
    pub fn eventual_owners(&self, partition: Partition) -> SmallVec<[NodeId; 6]> {
        let each = self.datacenters.iter();
        each.flat_map(|dc| dc.circle.seated(partition).map(|it| dc.members[it].id))
            .collect()
    }

    /// The partitions that have yet to move in a data center, and have an owner that a member there `awaits`.
    pub fn postponed(&self, dc: usize, awaits: &Awaits) -> impl Iterator<Item = Partition> {
        let Datacenter {
            circle,
            earlier,
            placed_by,
            ..
        } = &self.datacenters[dc];
        let is_to_move = |(partition, it): &(Partition, &u8)| {
            !earlier[usize::from(**it)]
                .seated(*partition)
                .eq(circle.seated(*partition))
        };
        let to_move = (0..)
            .map(Partition)
            .zip(placed_by.iter())
            .filter(is_to_move);
        to_move.map(|(partition, _)| partition).filter(|it| {
            self.eventual_owners(*it)
                .iter()
                .any(|it| awaits.includes(*it))
        })
    }

    #[inline]
    pub fn owner_set(&self, partition: Partition) -> OwnerSet {
        self.sets().of(partition)
    }

    #[inline]
    pub fn owners_of(&self, set: OwnerSet) -> &Owners {
        self.sets().owners(set)
    }

    pub fn owner_sets(&self) -> impl ExactSizeIterator<Item = OwnerSet> + use<> {
        self.sets().all()
    }

    /// In order. It looks at every partition.
    pub fn partitions_of(&self, set: OwnerSet) -> impl Iterator<Item = Partition> {
        self.sets().partitions(set)
    }

    #[inline]
    fn sets(&self) -> &OwnerSets {
        let seats = |partition, seats: &mut Vec<usize>| {
            (self.datacenters.iter()).for_each(|dc| seats.extend(dc.seated(partition)));
        };
        let all = (0..self.partitions).map(Partition);
        (self.sets).get_or_init(|| OwnerSets::new(all, seats, |it| self.seat_owners(it)))
    }

    /// A copy of what [`Self::owners_of`] lends.
    #[inline]
    pub fn owners(&self, partition: Partition) -> Owners {
        match self.sets.get() {
            Some(sets) => sets.owners(sets.of(partition)).clone(),
            None => self.seat_owners(partition),
        }
    }

    fn seat_owners(&self, partition: Partition) -> Owners {
        let mut owners = Owners {
            nodes: SmallVec::new(),
            marks: self.plan.mark(),
            extra: self.plan.terms().extra,
        };
        for dc in &self.datacenters {
            for owner in dc.owners(partition) {
                owners.nodes.push(owner.id);
                owners.marks = owners.marks.wrapping_add(owner.process_mark);
            }
        }
        owners
    }

    /// A partition's owners in one data center, named by its [index](Datacenters::index_of).
    pub fn owners_in(&self, dc: usize, partition: Partition) -> impl Iterator<Item = NodeId> {
        self.datacenters[dc].owners(partition).map(|owner| owner.id)
    }

    /// A data center's members, leaving ones included, clockwise from a partition. Its owners are among the first,
    /// and so are its likely previous owners.
    pub fn preference_list(&self, dc: usize, partition: Partition) -> impl Iterator<Item = NodeId> {
        let dc = &self.datacenters[dc];
        dc.circle
            .clockwise(partition)
            .map(|index| dc.members[index].id)
    }

    /// The members of a data center that should take further copies of a write, best first.
    ///
    /// They come in the order of the preference list, except that one which shares a rack with a holder comes after all
    /// that share nothing, and one which shares a machine comes last. Each member that is returned counts as a holder from
    /// then on. That is why members that cannot take a copy must be left out by `is_usable`, and not afterwards.
    ///
    /// Each step usually looks at a few members, and at most at all of them.
    pub fn fallbacks<'a, F: Fn(NodeId) -> bool>(
        &'a self,
        dc: usize,
        partition: Partition,
        holders: &[NodeId],
        is_usable: F,
    ) -> impl Iterator<Item = NodeId> + use<'a, F> {
        let dc = &self.datacenters[dc];
        let mut holders: SmallVec<[usize; 6]> =
            holders.iter().filter_map(|id| dc.index_of(*id)).collect();
        std::iter::from_fn(move || {
            let taken: SmallVec<[Location; 6]> =
                holders.iter().map(|it| dc.members[*it].location).collect();
            let chosen = dc.circle.first_of_best_rank(
                partition,
                dc.locations.least_sharing_with(&taken),
                |index| dc.members[index].location.sharing_with(&taken),
                |index| !holders.contains(&index) && is_usable(dc.members[index].id),
            )?;
            holders.push(chosen);
            Some(dc.members[chosen].id)
        })
    }

    /// Every member but `holders`, in the order in which they stand in beside `anchor`, which is in data center `dc`.
    ///
    /// That data center comes first, by number from the anchor on. The first two are moved up for sharing least with the anchor,
    /// the holders and each other, and leavers come last. The order does not depend on the partition, so all that one node cannot
    /// place goes to the same two neighbours. Each of those has the place on its machine that the anchor has on its own, or
    /// all the nodes of a machine would have the same two.
    pub fn neighbours<'a>(
        &'a self,
        dc: usize,
        anchor: NodeId,
        holders: &'a [NodeId],
    ) -> impl Iterator<Item = NodeId> + use<'a> {
        let near = &self.datacenters[dc];
        let start = near.index_of(anchor).unwrap_or_default();
        let in_turn = move |dc: &'a Datacenter, is_active: bool| {
            let (before, after) = dc.members.split_at(start.min(dc.members.len()));
            let suits =
                move |it: &&Placed| it.number.is_some() == is_active && !holders.contains(&it.id);
            after.iter().chain(before).filter(suits)
        };
        let places = holders.iter().filter_map(|id| near.index_of(*id));
        let mut taken: SmallVec<[Location; 6]> =
            places.map(|it| near.members[it].location).collect();
        let mut first = SmallVec::<[NodeId; 2]>::new();
        let is_beside_anchor =
            |it: &&Placed| it.location.is_machine_of(near.members[start].location);
        let place = near.members[..start]
            .iter()
            .filter(is_beside_anchor)
            .count();
        for _ in 0..2 {
            let left = || in_turn(near, true).filter(|it| !first.contains(&it.id));
            let least = near.locations.least_sharing_with(&taken);
            let best = (left().find(|it| it.location.sharing_with(&taken) <= least))
                .or_else(|| left().min_by_key(|it| it.location.sharing_with(&taken)));
            let best = best.and_then(|best| {
                let suits = |it: &&Placed| {
                    it.location == best.location
                        && it.number.is_some()
                        && !holders.contains(&it.id)
                        && !first.contains(&it.id)
                };
                match best.location.is_machine_of(near.members[start].location) {
                    true => Some(best),
                    false => near.members.iter().filter(suits).cycle().nth(place),
                }
            });
            taken.extend(best.map(|it| it.location));
            first.extend(best.map(|it| it.id));
        }
        let datacenters = move || self.datacenters[dc..].iter().chain(&self.datacenters[..dc]);
        let all = move |is_active| datacenters().flat_map(move |dc| in_turn(dc, is_active));
        let rest = all(true).chain(all(false)).map(|it| it.id);
        first
            .clone()
            .into_iter()
            .chain(rest.filter(move |it| !first.contains(it)))
    }

    /// The active members that keep a partition's rows beside its owners, so that there are `copies` of each. There are
    /// none unless so many data centers are short of members that the owners are fewer than that.
    pub fn stand_ins(&self, partition: Partition, copies: usize) -> SmallVec<[NodeId; 2]> {
        let owners = self.owners(partition);
        let is_active = |node| self.number_of(node).is_some();
        (self.plan.counted())
            .flat_map(|dc| self.fallbacks(dc, partition, &owners, is_active))
            .take(copies.saturating_sub(owners.len()))
            .collect()
    }

    pub fn members_in(&self, dc: usize) -> usize {
        self.datacenters[dc].members.len()
    }

    /// An active member's number within its data center, whether it has claimed it yet or not.
    pub fn number_of(&self, id: NodeId) -> Option<u32> {
        self.datacenters
            .iter()
            .find_map(|dc| dc.members[dc.index_of(id)?].number)
    }

    /// The record with which a listed member claims its number, if that is only provisional so far.
    pub fn claim_for(&self, member: &Member) -> Option<Member> {
        let number = self
            .number_of(member.id())
            .filter(|number| member.claimed_number() != Some(*number))?;
        Some(Member {
            number_claim: Some(NumberClaim::after(member.number_claim, number)),
            awaits: if member.awaits.is_nobody() {
                Awaits::NOBODY
            } else {
                member.awaits.clone()
            },
            ..member.clone()
        })
    }
}
