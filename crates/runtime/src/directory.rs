//! Turns the node's destinations into addresses: members' from the member list, seeds' from DNS.

use std::sync::Arc;

use cartwheel_protocol::Destination;
use cartwheel_ring::{Absence, Change, Member, Members, NodeId};
use cartwheel_transport::{Card, Peers, To};
use foldhash::HashMap;

use crate::revocation::proof_of_removal;
use crate::seeds::Seeds;

pub(crate) struct Directory {
    pub seeds: Seeds,
    introduced: HashMap<NodeId, Arc<Member>>,
    digest: u64,
}

impl Directory {
    pub fn new(seeds: Seeds) -> Self {
        Self {
            seeds,
            introduced: HashMap::default(),
            digest: 0,
        }
    }

    pub fn find(&self, destination: Destination) -> Option<To> {
        match destination {
            Destination::Member(id) => Some(To::Member(id.0)),
            Destination::Seed(seed) => self.seeds.address_of(seed).map(To::Seed),
            Destination::Process(record) => record.peer_addr.parse().ok().map(To::Seed),
        }
    }

    /// Whether `members` has a revocation of this name that the transport has yet to be told of.
    pub fn lags_on_revocation(&self, members: &Members, id: NodeId) -> bool {
        let listed = || members.get(id).and_then(|it| it.revoked_until);
        let told = || self.introduced.get(&id).and_then(|it| it.revoked_until);
        self.digest != members.digest() && listed() > told()
    }

    /// Tells the transport of the records that have changed: where each member is, and which credentials are revoked.
    pub fn follow(&mut self, members: &Members, peers: &mut Peers) {
        if std::mem::replace(&mut self.digest, members.digest()) == members.digest() {
            return;
        }
        for (id, member) in members.all() {
            if self
                .introduced
                .get(&id)
                .is_some_and(|old| Arc::ptr_eq(old, member))
            {
                continue;
            }
            let Member {
                name,
                dc,
                phase,
                peer_addr,
                revoked_until,
                ..
            } = &**member;
            match Change::of(member) {
                Some(Change { verb, step, .. }) => {
                    tracing::info!(dc, ?verb, ?step, "heard of a change of data centers")
                }
                None if let Some((absence, is_closed)) = Absence::of(member) => {
                    tracing::info!(
                        member = absence.member,
                        is_closed,
                        "heard of an absent disk"
                    )
                }
                None => tracing::info!(member = name, dc, ?phase, peer_addr, "heard of a member"),
            }
            let before = self.introduced.insert(id, member.clone());
            // Only a process that is no member takes a removal back, so that it can hand its rows to every owner.
            if before.is_some_and(|before| before.revoked_until > *revoked_until) {
                peers.forget_revocation(name);
            }
            if let Some(until) = revoked_until {
                peers.revoke(name, *until, &proof_of_removal(member));
            }
            if let Ok(addr) = peer_addr.parse() {
                peers.introduce(
                    id.0,
                    Card {
                        name: name.clone(),
                        dc: dc.clone(),
                        addr,
                    },
                );
            }
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_revocation_counts_before_the_transport_has_been_told() {
        let (honest, mut thief) = (Member::new("east-1", "east"), Member::new("east-2", "east"));
        thief.revoked_until = Some(1);
        let mut members = Members::default();
        members.merge(Arc::new(honest.clone()));
        members.merge(Arc::new(thief.clone()));
        let mut directory = Directory::new(Seeds::follow(Vec::new(), ([127, 0, 0, 1], 0).into()));
        assert!(directory.lags_on_revocation(&members, thief.id()));
        assert!(!directory.lags_on_revocation(&members, honest.id()));

        // From then on the transport judges, since the name may have been readmitted.
        let told = Arc::new(thief.clone());
        directory.introduced.insert(thief.id(), told);
        assert!(!directory.lags_on_revocation(&members, thief.id()));
    }
}
