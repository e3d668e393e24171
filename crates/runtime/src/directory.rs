//! Turns the node's destinations into addresses: members' from the member list, seeds' from DNS.

use std::net::{SocketAddr, ToSocketAddrs};
use std::str::FromStr;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_protocol::Destination;
use cartwheel_ring::{Member, Members, NodeId};
use cartwheel_transport::{Card, Peers, To};
use foldhash::HashMap;
use tokio::net::lookup_host;
use tokio::sync::watch;
use tokio::time::sleep;

const RESOLVE_EVERY: Duration = Duration::from_secs(10);
const RETRY_AFTER: Duration = Duration::from_secs(1);

/// `HOST:PORT`. The host need not exist yet, and may move.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord)]
pub struct Seed(String);

impl FromStr for Seed {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        let is_host = |host: &str| !host.is_empty() && !host.contains([':', '/', ' ']);
        let is_named = text
            .rsplit_once(':')
            .is_some_and(|(host, port)| is_host(host) && port.parse::<u16>().is_ok());
        match is_named || text.parse::<SocketAddr>().is_ok() {
            true => Ok(Self(text.to_owned())),
            false => Err("a seed is another node's peer address, as HOST:PORT"),
        }
    }
}

impl Seed {
    /// Where it is now. This blocks.
    pub fn addresses(&self) -> impl Iterator<Item = SocketAddr> + use<> {
        self.0.to_socket_addrs().unwrap_or_default()
    }

    fn follow(self, is_ipv4: bool) -> watch::Receiver<Option<SocketAddr>> {
        let (found, address) = watch::channel(self.0.parse().ok());
        if address.borrow().is_none() {
            tokio::spawn(self.keep_resolving(is_ipv4, found));
        }
        address
    }

    /// A name with several addresses stands for each of them in turn.
    async fn keep_resolving(self, is_ipv4: bool, found: watch::Sender<Option<SocketAddr>>) {
        for turn in (0_usize..).take_while(|_| !found.is_closed()) {
            let all = lookup_host(&self.0).await.into_iter().flatten();
            let mut usable: Vec<_> = all.filter(|addr| addr.is_ipv4() == is_ipv4).collect();
            usable.sort();
            if usable.is_empty() {
                if turn == 0 {
                    tracing::warn!(
                        seed = self.0,
                        "a seed's name has no address yet; still trying"
                    );
                }
                sleep(RETRY_AFTER).await;
            } else {
                found.send_replace(Some(usable[turn % usable.len()]));
                sleep(RESOLVE_EVERY).await;
            }
        }
    }
}

pub(crate) struct Directory {
    seeds: Vec<watch::Receiver<Option<SocketAddr>>>,
    introduced: HashMap<NodeId, Arc<Member>>,
    digest: u64,
}

impl Directory {
    pub fn new(seeds: Vec<Seed>, is_ipv4: bool) -> Self {
        let seeds = seeds.into_iter().map(|seed| seed.follow(is_ipv4)).collect();
        Self {
            seeds,
            introduced: HashMap::default(),
            digest: 0,
        }
    }

    pub fn is_seed(&self, addr: SocketAddr) -> bool {
        self.seeds.iter().any(|seed| *seed.borrow() == Some(addr))
    }

    pub fn find(&self, destination: Destination) -> Option<To> {
        match destination {
            Destination::Member(id) => Some(To::Member(id.0)),
            Destination::Seed(index) => self.seeds.get(index)?.borrow().map(To::Seed),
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
            tracing::info!(member = name, dc, ?phase, peer_addr, "heard of a member");
            let before = self.introduced.insert(id, member.clone());
            // Only a process that is no member takes a removal back, so that it can hand its rows to every owner.
            if before.is_some_and(|before| before.revoked_until > *revoked_until) {
                peers.forget_revocation(name);
            }
            if let Some(until) = revoked_until {
                peers.revoke(name, *until);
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
        let mut directory = Directory::new(Vec::new(), true);
        assert!(directory.lags_on_revocation(&members, thief.id()));
        assert!(!directory.lags_on_revocation(&members, honest.id()));

        // From then on the transport judges, since the name may have been readmitted.
        let told = Arc::new(thief.clone());
        directory.introduced.insert(thief.id(), told);
        assert!(!directory.lags_on_revocation(&members, thief.id()));
    }
}
