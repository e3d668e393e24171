//! One data center's circle of virtual nodes, with bounded loads.
//!
//! A partition goes to the first members clockwise from it that are not already full. Plain
//! consistent hashing leaves the fullest of 200 members with a third more than the mean; the cap holds
//! it to a sixth, for about a tenth more movement when members come and go.
//!
//! A circle knows its members only by their numbers, so data centers with the same numbers have the same circle.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use smallvec::SmallVec;

use crate::Partition;
use crate::location::{Location, Locations};

const VIRTUAL_NODES: u32 = 256;
/// A member is full at this percentage of the mean.
const CAP_PERCENT: usize = 115;
/// Partitions are assigned in the order of their multiples of this. It is odd, so that order has every partition once.
const SCATTER: u16 = 10_125;
/// Seeds the hash that places virtual nodes, and is the same in every cluster. Of sixteen seeds that we tried, this one
/// moved the fewest partitions when members joined and left.
const POSITION_SEED: u64 = 3;
const VACANT: u32 = u32::MAX;

/// Everything that a circle depends on.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Plan {
    pub partitions: u16,
    pub replicas: usize,
    /// In the order of their numbers.
    pub members: Vec<Claimant>,
}

/// What a circle knows of a member.
#[derive(Debug, Clone, PartialEq, Eq)]
pub(crate) struct Claimant {
    /// The member's number, from which the positions of its virtual nodes are hashed.
    pub number: u32,
    /// False for a member that is leaving. It owns nothing, but keeps its place on the circle, so that the
    /// members that take over its partitions can find it.
    pub is_active: bool,
    pub location: Location,
}

/// One data center's virtual nodes, and the owners that they give each partition.
#[derive(Debug)]
pub(crate) struct Circle {
    plan: Plan,
    /// Each virtual node's position and the index of its member, by position.
    points: Vec<(u32, u32)>,
    /// Each partition's owners, as `replicas` member indexes.
    seats: Vec<u32>,
}

impl Circle {
    /// The circle for a plan, which is reused if this process already has it. Data centers of mirrors need only one,
    /// most changes to the member list leave it as it was, and the thousands of nodes in a simulation need one copy
    /// between them.
    pub fn shared(plan: Plan) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<Circle>>> = Mutex::new(Vec::new());
        let in_use = || IN_USE.lock().unwrap_or_else(PoisonError::into_inner);

        // Building a small circle is quicker than waiting for the lock.
        if plan.members.len() < 16 && plan.partitions < 1024 {
            return Arc::new(Self::new(plan));
        }
        if let Some(circle) = in_use()
            .iter()
            .filter_map(Weak::upgrade)
            .find(|circle| circle.plan == plan)
        {
            return circle;
        }
        let circle = Arc::new(Self::new(plan));
        let mut in_use = in_use();
        in_use.retain(|circle| circle.strong_count() > 0);
        in_use.push(Arc::downgrade(&circle));
        circle
    }

    /// The circle as it was before these members joined or left, unless that has fewer owners for each partition.
    pub fn before(&self, members: impl Iterator<Item = usize>) -> Option<Arc<Self>> {
        let mut plan = self.plan.clone();
        members.for_each(|it| plan.members[it].is_active ^= true);
        let owners = |plan: &Plan| {
            plan.members
                .iter()
                .filter(|it| it.is_active)
                .take(plan.replicas)
                .count()
        };
        (owners(&plan) >= owners(&self.plan)).then(|| Self::shared(plan))
    }

    fn new(plan: Plan) -> Self {
        // Having more virtual nodes than partitions would not improve the balance.
        let each = VIRTUAL_NODES.min(plan.partitions.into());
        let mut points = Vec::with_capacity(plan.members.len() * each as usize);
        for (index, member) in plan.members.iter().enumerate() {
            points.extend((0..each).map(|n| (position(member.number, n), index as u32)));
        }
        points.sort_unstable();
        let mut circle = Self {
            plan,
            points,
            seats: Vec::new(),
        };
        circle.seats = circle.fill_seats();
        circle
    }

    /// Every partition gets its first owner before any gets its second. So first owners do not depend on machines and
    /// racks, and are mirrors even in data centers whose machines differ.
    fn fill_seats(&self) -> Vec<u32> {
        let Plan {
            partitions,
            replicas,
            ref members,
        } = self.plan;
        let mut seats = vec![VACANT; usize::from(partitions) * replicas];
        let active = || members.iter().filter(|member| member.is_active);
        let locations = active().map(|member| member.location).collect();
        let mut loads = vec![0; members.len()];
        for seat in 0..replicas.min(active().count()) {
            let cap = (usize::from(partitions) * (seat + 1) * CAP_PERCENT)
                .div_ceil(100 * active().count());
            // Partitions are assigned in scattered order. In plain order, the members near the end of the circle
            // would get all the overflow from full members.
            for partition in
                (0..partitions).map(|n| Partition(n.wrapping_mul(SCATTER) % partitions))
            {
                let seats = &mut seats[partition.index() * replicas..][..replicas];
                let chosen = self.next_owner(partition, &seats[..seat], &locations, |member| {
                    loads[member] >= cap
                });
                seats[seat] = chosen as u32;
                loads[chosen] += 1;
            }
        }
        seats
    }

    /// The first member clockwise that shares least with the owners so far, and is not full. Keeping copies apart comes
    /// before an even load, so a full member is chosen if all that share as little are full.
    fn next_owner(
        &self,
        partition: Partition,
        seated: &[u32],
        locations: &Locations,
        is_full: impl Fn(usize) -> bool,
    ) -> usize {
        let members = &self.plan.members;
        let holders: SmallVec<[Location; 4]> = seated
            .iter()
            .map(|it| members[*it as usize].location)
            .collect();
        let rank = |member: usize| {
            (
                members[member].location.sharing_with(&holders),
                is_full(member),
            )
        };
        let is_free =
            |member: usize| members[member].is_active && !seated.contains(&(member as u32));
        self.first_of_best_rank(
            partition,
            (locations.least_sharing_with(&holders), false),
            rank,
            is_free,
        )
        .expect("there are more active members than filled seats")
    }

    /// Of the eligible members with the lowest rank, the first clockwise. The walk ends early at a member of rank `ideal`.
    pub fn first_of_best_rank<R: Ord>(
        &self,
        partition: Partition,
        ideal: R,
        rank: impl Fn(usize) -> R,
        is_eligible: impl Fn(usize) -> bool,
    ) -> Option<usize> {
        let mut best = None;
        for member in self.clockwise(partition) {
            if best.is_none_or(|best| rank(member) < rank(best)) && is_eligible(member) {
                best = Some(member);
                if rank(member) <= ideal {
                    break;
                }
            }
        }
        best
    }

    /// The member of every virtual node, clockwise from a partition.
    fn lap(&self, partition: Partition) -> impl Iterator<Item = u32> {
        // Evenly spaced, so that a small cluster's slots form few ranges for Redis clients to fetch.
        let start = ((u64::from(partition.0) << 32) / u64::from(self.plan.partitions)) as u32;
        let (before, after) = self
            .points
            .split_at(self.points.partition_point(|(at, _)| *at < start));
        after.iter().chain(before).map(|(_, member)| *member)
    }

    /// A partition's owners, as indexes into the plan's members.
    pub fn seated(&self, partition: Partition) -> impl Iterator<Item = usize> {
        let seats = &self.seats[partition.index() * self.plan.replicas..][..self.plan.replicas];
        seats
            .iter()
            .filter(|seat| **seat != VACANT)
            .map(|seat| *seat as usize)
    }

    /// Every member once, clockwise from a partition.
    pub fn clockwise(&self, partition: Partition) -> impl Iterator<Item = usize> {
        let count = self.plan.members.len();
        let mut met = SmallVec::<[u64; 4]>::from_elem(0, count.div_ceil(64));
        let is_new = move |member: &usize| {
            let (word, bit) = (&mut met[member / 64], 1 << (member % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        self.lap(partition)
            .map(|member| member as usize)
            .filter(is_new)
            .take(count)
    }
}

fn position(number: u32, virtual_node: u32) -> u32 {
    let bytes = [number, virtual_node].map(u32::to_le_bytes);
    (xxhash_rust::xxh3::xxh3_64_with_seed(bytes.as_flattened(), POSITION_SEED) >> 32) as u32
}
