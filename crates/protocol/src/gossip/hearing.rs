//! Checking a peer's word for what no operator has signed.
//!
//! A node can be cut off, together with a stolen machine, from the news of that machine's removal. It cannot tell when
//! that has begun. So it holds every join or replacement of a third member that a peer tells it of, the end of every leave,
//! and any other **dismissal** that [vetting](super::vetting) lets through unproven, until one of two things has happened:
//!
//! - Half of the seeds, or of the members, have been asked what is revoked, and the peer is not.
//! - A second peer has told of the same dismissal. A node repeats only what it has accepted, so one thief is never two.
//!
//! The first takes a round trip. A new process's own word needs no hearing, since only the holder of a name's credential can speak
//! under it. So a minority, which can finish no hearing, pings the processes that it is told of, and takes nobody else's word for them.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Member, Members, NodeId, Phase};

use super::inquest::{Inquest, has_suffix, is_revocation_news};
use crate::local::Local;

/// Beyond this many from one peer, dismissals are dropped. Comparing lists brings them again.
const MAX_HELD_PER_PEER: usize = 4096;
const MAX_PEERS: usize = 64;

/// What one peer has said, and has not been believed yet.
struct Claims {
    /// The peer's last removal, as listed when it spoke.
    revoked_until: Option<u64>,
    records: BTreeMap<NodeId, Arc<Member>>,
}

pub(super) struct Hearing {
    pub inquest: Inquest,
    claims: BTreeMap<NodeId, Claims>,
}

/// Whether `record` would take a member off the ring, or revoke its credentials.
pub(super) fn is_dismissal(members: &Members, record: &Member) -> bool {
    let stage = members.get(record.id()).map(|listed| listed.stage());
    // A replaced process's record was never on the ring, and its only source may be another such, whose word is not held.
    (record.phase != Phase::Active && Some(record.stage()) > stage && !has_suffix(record))
        || is_revocation_news(members, record)
}

/// Whether `record` would make the process that holds a member's name give it up.
fn is_replacement(members: &Members, record: &Member) -> bool {
    members.get(record.id()).is_some_and(|listed| {
        !listed.phase.is_gone() && listed.incarnation.term > 0 && record.is_later_than(listed)
    })
}

/// Whether `record` would put a name on the ring.
fn is_admission(members: &Members, record: &Member) -> bool {
    let is_off_ring =
        |listed: &Arc<Member>| listed.phase.is_gone() && record.stage() > listed.stage();
    record.phase == Phase::Active && members.get(record.id()).is_none_or(is_off_ring)
}

/// Whether `record` would put a process on the ring that is not there.
pub(super) fn is_new_process(members: &Members, record: &Member) -> bool {
    is_admission(members, record) || is_replacement(members, record)
}

fn revocation_of(members: &Members, peer: NodeId) -> Option<u64> {
    members.get(peer).and_then(|it| it.revoked_until)
}

impl Hearing {
    pub fn new(local: &Local) -> Self {
        Self {
            inquest: Inquest::new(local),
            claims: BTreeMap::new(),
        }
    }

    /// Returns the record if it may be accepted now, and otherwise holds it.
    pub fn hold(
        &mut self,
        members: &Members,
        from: NodeId,
        record: Arc<Member>,
    ) -> Option<Arc<Member>> {
        // One credential admits any number of names with a suffix, and no revocation lists those.
        let sender = members.get(from).filter(|sender| !has_suffix(sender))?;
        // Its message was on its way when this node heard of its removal, so no witness would accuse it of anything new.
        if sender.phase == Phase::Removed {
            return None;
        }
        self.forget_the_revoked(members);
        let others = self.claims.iter().filter(|(peer, _)| **peer != from);
        let mut said = others.filter_map(|(_, claims)| claims.records.get(&record.id()));
        let says_as_much = |it: &Arc<Member>| {
            it.stage() >= record.stage() && it.revoked_until >= record.revoked_until
        };
        if said.any(says_as_much) && !is_new_process(members, &record) {
            return Some(record);
        }
        if self.claims.len() < MAX_PEERS || self.claims.contains_key(&from) {
            let claims = self.claims.entry(from).or_insert_with(|| Claims {
                revoked_until: revocation_of(members, from),
                records: BTreeMap::new(),
            });
            if claims.records.len() < MAX_HELD_PER_PEER {
                claims.records.insert(record.id(), record);
            }
        }
        None
    }

    /// The new processes that only others have spoken for.
    pub fn hearsay(&self, members: &Members) -> Vec<Arc<Member>> {
        let all = self.claims.values().flat_map(|it| it.records.values());
        let new = all.filter(|it| is_new_process(members, it));
        Vec::from_iter(BTreeMap::from_iter(new.map(|it| (it.id(), it.clone()))).into_values())
    }

    fn forget_the_revoked(&mut self, members: &Members) {
        self.claims
            .retain(|peer, claims| claims.revoked_until == revocation_of(members, *peer));
    }

    /// Whether nothing that is held is still news.
    pub fn is_idle(&mut self, members: &Members) -> bool {
        self.forget_the_revoked(members);
        self.claims.retain(|_, claims| {
            let records = &mut claims.records;
            records.retain(|_, it| is_dismissal(members, it) || is_new_process(members, it));
            !claims.records.is_empty()
        });
        self.claims.is_empty()
    }

    /// What is held, except from the peers that have been revoked since they spoke.
    pub fn into_records(mut self, members: &Members) -> Vec<Arc<Member>> {
        self.forget_the_revoked(members);
        let claims = self.claims.into_values();
        claims.flat_map(|it| it.records.into_values()).collect()
    }
}
