//! One data center's circle of virtual nodes, with bounded loads.
//!
//! A partition goes to the first members clockwise from it that are not already full. Plain
//! consistent hashing leaves the fullest of 200 members with a third more than the mean; the cap holds
//! it to a sixth, for about a tenth more movement when members come and go.

use std::sync::{Arc, Mutex, PoisonError, Weak};

use crate::{Member, NodeId, Partition, Phase};

const VIRTUAL_NODES: u64 = 256;
/// A member is full at this percentage of the mean.
const CAP_PERCENT: usize = 115;
/// Odd, so that multiplying by it visits every partition once.
const SCATTER: u16 = 10_125;
const VACANT: u32 = u32::MAX;

/// Everything that a circle depends on.
#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Plan {
    pub partitions: u16,
    pub replicas: usize,
    /// By id.
    pub members: Vec<Claimant>,
}

#[derive(Debug, PartialEq, Eq)]
pub(crate) struct Claimant {
    id: NodeId,
    /// What its virtual nodes are drawn from.
    place: u64,
    /// One that is leaving owns nothing, but keeps its place on the circle, so that those who
    /// take over from it can find it.
    is_active: bool,
}

impl Claimant {
    /// `cart-7.east` and `cart-7.west` are **mirrors**: a name's own data center, as its last part, does not
    /// count toward its place. Mirrors own the same partitions, so a node's requests go to one peer
    /// in each data center and share packets, where they would otherwise be scattered over a hundred.
    pub fn new(id: NodeId, member: &Member) -> Self {
        let stem = member.name.strip_suffix(&member.dc).filter(|stem| stem.ends_with('.'));
        Self { id, place: stem.map_or(id, NodeId::of).0, is_active: member.phase == Phase::Active }
    }
}

#[derive(Debug)]
pub(crate) struct Circle {
    plan: Plan,
    /// Each virtual node's position and the index of its member, by position.
    points: Vec<(u32, u32)>,
    /// `replicas` member indexes for each partition.
    seats: Vec<u32>,
}

impl Circle {
    /// Circles in use are shared: a change in one data center leaves the others' as they were, and the
    /// thousands of nodes in a simulation need one copy between them.
    pub fn shared(plan: Plan) -> Arc<Self> {
        static IN_USE: Mutex<Vec<Weak<Circle>>> = Mutex::new(Vec::new());
        let in_use = || IN_USE.lock().unwrap_or_else(PoisonError::into_inner);

        // Small circles are quicker to draw than to queue for.
        if plan.members.len() < 16 && plan.partitions < 1024 {
            return Arc::new(Self::new(plan));
        }
        if let Some(circle) = in_use().iter().filter_map(Weak::upgrade).find(|circle| circle.plan == plan) {
            return circle;
        }
        let circle = Arc::new(Self::new(plan));
        let mut in_use = in_use();
        in_use.retain(|circle| circle.strong_count() > 0);
        in_use.push(Arc::downgrade(&circle));
        circle
    }

    fn new(plan: Plan) -> Self {
        // More virtual nodes than partitions would even nothing out.
        let each = VIRTUAL_NODES.min(plan.partitions.into());
        let mut points = Vec::with_capacity(plan.members.len() * each as usize);
        for (index, member) in plan.members.iter().enumerate() {
            points.extend((0..each).map(|n| (position(member.place.wrapping_add(n)), index as u32)));
        }
        points.sort_unstable();
        let mut circle = Self { plan, points, seats: Vec::new() };
        circle.seats = circle.fill_seats();
        circle
    }

    fn fill_seats(&self) -> Vec<u32> {
        let Plan { partitions, replicas, ref members } = self.plan;
        let mut seats = vec![VACANT; usize::from(partitions) * replicas];
        let active = members.iter().filter(|member| member.is_active).count();
        let cap = (seats.len() * CAP_PERCENT).div_ceil(100 * active.max(1));
        let mut loads = vec![0; members.len()];
        // In scattered order, or the members near the end of the circle would do all the filling up.
        for partition in (0..partitions).map(|n| Partition(n.wrapping_mul(SCATTER) % partitions)) {
            let seats = &mut seats[partition.index() * replicas..][..replicas];
            for seat in 0..replicas.min(active) {
                let free =
                    || self.lap(partition).filter(|m| members[*m as usize].is_active && !seats.contains(m));
                // With few members and several replicas, the only ones left may all be full.
                let chosen = free().find(|m| loads[*m as usize] < cap).or_else(|| free().next());
                seats[seat] = chosen.expect("there are more active members than filled seats");
                loads[seats[seat] as usize] += 1;
            }
        }
        seats
    }

    /// The member of every virtual node, clockwise from a partition.
    fn lap(&self, partition: Partition) -> impl Iterator<Item = u32> {
        // Evenly spaced, so that a small cluster's slots form few ranges for Redis clients to fetch.
        let start = ((u64::from(partition.0) << 32) / u64::from(self.plan.partitions)) as u32;
        let (before, after) = self.points.split_at(self.points.partition_point(|(at, _)| *at < start));
        after.iter().chain(before).map(|(_, member)| *member)
    }

    pub fn owners(&self, partition: Partition) -> impl Iterator<Item = NodeId> {
        self.seated(partition).map(|member| self.id_of(member))
    }

    /// A partition's owners, as indexes into the plan's members.
    pub fn seated(&self, partition: Partition) -> impl Iterator<Item = usize> {
        let seats = &self.seats[partition.index() * self.plan.replicas..][..self.plan.replicas];
        seats.iter().filter(|seat| **seat != VACANT).map(|seat| *seat as usize)
    }

    pub fn id_of(&self, member: usize) -> NodeId {
        self.plan.members[member].id
    }

    /// Every member once, clockwise from a partition.
    pub fn clockwise(&self, partition: Partition) -> impl Iterator<Item = NodeId> {
        let members = &self.plan.members;
        let mut met = smallvec::SmallVec::<[u64; 4]>::from_elem(0, members.len().div_ceil(64));
        let is_new = move |member: &u32| {
            let (word, bit) = (&mut met[*member as usize / 64], 1 << (member % 64));
            std::mem::replace(word, *word | bit) & bit == 0
        };
        self.lap(partition).filter(is_new).take(members.len()).map(|member| members[member as usize].id)
    }

    pub fn member_count(&self) -> usize {
        self.plan.members.len()
    }
}

fn position(of: u64) -> u32 {
    (xxhash_rust::xxh3::xxh3_64(&of.to_le_bytes()) >> 32) as u32
}
