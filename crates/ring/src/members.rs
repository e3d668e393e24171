//! The member list: one record for each name, merged by keeping the later incarnation, the later phase,
//! the later claim to a number and the later revocation.
//!
//! Whether a member can be reached is deliberately not in here. That differs from one observer to the
//! next and never changes the ring; joining, leaving and removal do.

use std::cmp::Ordering;
use std::collections::BTreeMap;
use std::fmt;
use std::hash::Hasher;
use std::sync::Arc;

use serde::{Deserialize, Serialize};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64};

use crate::{Awaits, NumberClaim, Orders};

/// The list is hashed in this many buckets, so two nodes can find the records they differ on
/// without sending all of them.
pub const BUCKETS: usize = 64;

/// The hash of a member's name, which is its identity through restarts and wipes.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub struct NodeId(pub u64);

impl NodeId {
    pub fn of(name: &str) -> Self {
        Self(xxh3_64(name.as_bytes()))
    }

    pub fn bucket(self) -> usize {
        self.0 as usize % BUCKETS
    }
}

impl fmt::Debug for NodeId {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(f, "#{:06x}", self.0 >> 40)
    }
}

/// Where a member is between joining and leaving. Within one generation the phase only moves down this list, so any node
/// may advance it without a conflict.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Phase {
    Active,
    /// The member is handing over what it holds. It owns nothing any more, unless it [awaits](Member::awaits) somebody.
    Leaving,
    Left,
    Removed,
}

impl Phase {
    pub fn is_gone(self) -> bool {
        self >= Self::Left
    }
}

/// Which process a name stands for. A greater incarnation is a later one. They are compared field by field, so the
/// order of the fields matters.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Incarnation {
    /// Rises when a name that has left or been removed joins again.
    pub generation: u32,
    /// Rises when the name passes to another disk. Zero in the record of a process that does not hold the name yet.
    pub term: u32,
    /// Drawn at random when a process starts on an empty disk.
    #[serde(with = "postcard::fixint::le")]
    pub disk: u32,
    /// Rises when the same disk is started with other addresses.
    pub revision: u32,
}

impl Incarnation {
    /// A generation's first revision is a multiple of this, which counts [leaves](Self::leaves_in_a_row).
    const REVISIONS_PER_LEAVE: u32 = 1 << 13;
    const MOST_LEAVES: u32 = 6;

    /// The first of a name's next generation, on this one's disk.
    pub fn after(self, gone: &Member) -> Self {
        let last = gone.incarnation;
        let leaves = match gone.phase == Phase::Left && last.term <= 1 {
            true => (last.leaves_in_a_row() + 1).min(Self::MOST_LEAVES),
            false => 0,
        };
        Self {
            generation: last.generation.saturating_add(1),
            term: 1,
            revision: leaves * Self::REVISIONS_PER_LEAVE,
            ..self
        }
    }

    /// At least so many generations just before this one have left in good order, and none since has changed its disk.
    pub fn leaves_in_a_row(self) -> u32 {
        self.revision / Self::REVISIONS_PER_LEAVE
    }

    /// The incarnation that takes over from this one, on the same disk or another.
    pub fn succeeded_on(self, disk: u32) -> Self {
        if disk == self.disk {
            Self {
                revision: self.revision.saturating_add(1),
                ..self
            }
        } else {
            // Term 1 is reserved for a name's first disk, so a successor's term is at least 2.
            Self {
                term: self.term.max(1).saturating_add(1),
                disk,
                revision: 0,
                ..self
            }
        }
    }
}

/// One name's record. An operator's order moves its phase on or revokes its credentials; only the member itself changes the rest.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Member {
    pub name: String,
    pub incarnation: Incarnation,
    pub phase: Phase,
    /// Like the phase, this belongs to the name and not to one process. It lasts through restarts, wipes, moves and
    /// replacements, until the name leaves. [`Ring::number_of`](crate::Ring::number_of) says which number is in force.
    pub number_claim: Option<NumberClaim>,
    /// The number of the name's last removal, which revokes every credential that was not issued to follow it.
    /// No record lowers it, even one of a later generation, so a removed machine cannot undo it.
    pub revoked_until: Option<u64>,
    pub dc: String,
    /// Members of a data center that name the same machine, or the same rack, are expected to fail together.
    pub machine: String,
    pub rack: Option<String>,
    /// Addresses are opaque here; only the transport and the clients read them.
    pub peer_addr: String,
    pub http_addr: String,
    pub redis_addr: Option<String>,
    pub orders: Orders,
    /// Whom its join or its leave waits for. This belongs to the [stage](Self::stage).
    pub awaits: Awaits,
}

impl Member {
    /// A member as it first announces itself, on a machine of its own and with no addresses yet.
    pub fn new(name: &str, dc: &str) -> Self {
        Self {
            name: name.to_owned(),
            incarnation: Incarnation::default(),
            phase: Phase::Active,
            number_claim: None,
            revoked_until: None,
            dc: dc.to_owned(),
            machine: name.to_owned(),
            rack: None,
            peer_addr: String::new(),
            http_addr: String::new(),
            redis_addr: None,
            orders: Orders::default(),
            awaits: Awaits::NOBODY,
        }
    }

    /// The record that stands for a name which has only been removed. It has no process behind it.
    pub fn never_joined(name: &str, dc: &str) -> Self {
        Self {
            phase: Phase::Removed,
            ..Self::new(name, dc)
        }
    }

    pub fn id(&self) -> NodeId {
        NodeId::of(&self.name)
    }

    pub fn claimed_number(&self) -> Option<u32> {
        self.number_claim.map(|claim| claim.number)
    }

    /// Whether this record is of a later process than `other`, whatever their phases and numbers. A disk that was rolled
    /// back can use one incarnation twice, so the addresses break a tie.
    pub fn is_later_than(&self, other: &Self) -> bool {
        fn order(member: &Member) -> impl Ord {
            let Member {
                incarnation,
                dc,
                peer_addr,
                http_addr,
                redis_addr,
                machine,
                rack,
                ..
            } = member;
            (
                incarnation,
                dc,
                peer_addr,
                http_addr,
                redis_addr,
                machine,
                rack,
            )
        }
        order(self) > order(other)
    }

    /// Whether merging `other` into this record would change nothing.
    pub fn covers(&self, other: &Self) -> bool {
        !other.is_later_than(self)
            && self.stage() >= other.stage()
            && !other.has_later_claim_than(self)
            && self.revoked_until >= other.revoked_until
            && self.awaits_with(other) == self.awaits
    }

    fn awaits_with(&self, other: &Self) -> Awaits {
        match self.stage().cmp(&other.stage()) {
            Ordering::Greater => self.awaits.clone(),
            Ordering::Equal => self.awaits.common(&other.awaits),
            Ordering::Less => other.awaits.clone(),
        }
    }

    /// Whether this record's claim to a number is newer than `other`'s.
    /// A name that joins again starts with no claim, since its old number may be another member's by then.
    pub fn has_later_claim_than(&self, other: &Self) -> bool {
        (self.incarnation.generation, self.number_claim)
            > (other.incarnation.generation, other.number_claim)
    }

    /// The name's generation and phase. The pair rises with every join, leave and removal.
    pub fn stage(&self) -> (u32, Phase) {
        (self.incarnation.generation, self.phase)
    }

    /// A hash that identifies the process behind this name. A restart on the same disk and address does not change it.
    pub fn process_mark(&self) -> u64 {
        let Incarnation {
            generation,
            disk,
            revision,
            ..
        } = self.incarnation;
        let mut hasher = Xxh3Default::new();
        hasher.update(
            [generation, disk, revision]
                .map(u32::to_le_bytes)
                .as_flattened(),
        );
        hasher.update(self.name.as_bytes());
        hasher.update(self.peer_addr.as_bytes());
        hasher.finish()
    }

    fn digest(&self) -> u64 {
        let Incarnation {
            generation,
            term,
            disk,
            revision,
        } = self.incarnation;
        let mut hasher = Xxh3Default::new();
        for number in [generation, term, disk, revision, self.phase as u32] {
            hasher.update(&number.to_le_bytes());
        }
        if let Some(NumberClaim {
            earlier_claims,
            number,
        }) = self.number_claim
        {
            hasher.update(
                [earlier_claims, number]
                    .map(u32::to_le_bytes)
                    .as_flattened(),
            );
        }
        if let Some(until) = self.revoked_until {
            hasher.update(&[0xfe]);
            hasher.update(&until.to_le_bytes());
        }
        if self.awaits != Awaits::NOBODY {
            hasher.update(&[0xfd]);
            hasher.update(&postcard::to_stdvec(&self.awaits).expect("a vector takes any fields"));
        }
        let redis_addr = self.redis_addr.as_deref().unwrap_or_default();
        let rack = self.rack.as_deref().unwrap_or_default();
        for text in [
            &self.name,
            &self.dc,
            &self.machine,
            rack,
            &self.peer_addr,
            &self.http_addr,
            redis_addr,
        ] {
            hasher.update(text.as_bytes());
            hasher.update(&[0xff]);
        }
        hasher.finish()
    }
}

/// The member list. It keeps the records of members that have left or been removed, because otherwise a node that had
/// been away would gossip them back in.
#[derive(Debug, Clone)]
pub struct Members {
    records: BTreeMap<NodeId, Arc<Member>>,
    buckets: [u64; BUCKETS],
    digest: u64,
}

impl Default for Members {
    fn default() -> Self {
        Self {
            records: BTreeMap::new(),
            buckets: [0; BUCKETS],
            digest: 0,
        }
    }
}

impl Members {
    /// Takes in a record, and says whether it was news.
    pub fn merge(&mut self, record: Arc<Member>) -> bool {
        let id = record.id();
        let old = self.records.get(&id);
        let record = match old {
            Some(old) if old.covers(&record) => return false,
            // An order to leave may have been given to a record that the member has since replaced. And a new process
            // announces itself without the claim, the revocation and the orders, which it inherits here.
            Some(old) => {
                let later = if record.is_later_than(old) {
                    &record
                } else {
                    old
                };
                let claimant = if record.has_later_claim_than(old) {
                    &record
                } else {
                    old
                };
                let mut merged = Member {
                    phase: if record.stage() > old.stage() {
                        record.phase
                    } else {
                        old.phase
                    },
                    number_claim: claimant.number_claim,
                    revoked_until: record.revoked_until.max(old.revoked_until),
                    awaits: record.awaits_with(old),
                    ..(**later).clone()
                };
                merged.orders =
                    Orders::behind(&merged, record.orders.iter().chain(old.orders.iter()));
                Arc::new(merged)
            }
            None => record,
        };
        let change = old.map_or(0, |old| old.digest()) ^ record.digest();
        self.buckets[id.bucket()] ^= change;
        self.digest ^= change;
        self.records.insert(id, record);
        true
    }

    pub fn get(&self, id: NodeId) -> Option<&Arc<Member>> {
        self.records.get(&id)
    }

    /// Every record, including those of members that have left or been removed.
    pub fn all(&self) -> impl Iterator<Item = (NodeId, &Arc<Member>)> {
        self.records.iter().map(|(id, record)| (*id, record))
    }

    /// The members that are active or leaving.
    pub fn present(&self) -> impl Iterator<Item = (NodeId, &Arc<Member>)> {
        self.all().filter(|(_, record)| !record.phase.is_gone())
    }

    /// A hash of the whole list, by which two nodes tell whether their lists agree.
    pub fn digest(&self) -> u64 {
        self.digest
    }

    /// A hash of which credentials are revoked.
    pub fn digest_of_revocations(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        for (id, record) in self.all() {
            if let Some(until) = record.revoked_until {
                hasher.update([id.0, until].map(u64::to_le_bytes).as_flattened());
            }
        }
        hasher.finish()
    }

    pub fn buckets(&self) -> &[u64; BUCKETS] {
        &self.buckets
    }
}

impl FromIterator<Member> for Members {
    fn from_iter<I: IntoIterator<Item = Member>>(records: I) -> Self {
        let mut members = Self::default();
        for record in records {
            members.merge(Arc::new(record));
        }
        members
    }
}
