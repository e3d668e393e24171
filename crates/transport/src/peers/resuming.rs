//! Keeps a link's keys through a silence, so that a heal needs no handshake.
//!
//! A link that has fallen silent, or has lost a connection, is **suspended**. Its messages wait in a dial, as if there were no
//! link, and that dial sends knocks in place of hellos. The first genuine packet from the peer resumes it. Its datagrams go
//! on with their numbers, and each new connection has a number of its own, so no nonce is used twice. A peer that has
//! forgotten the session says so, and only then do the two shake hands.

use std::mem;
use std::net::SocketAddr;

use tokio::time::Instant;

use super::Peers;
use crate::link::Failure;

/// A peer's word that it has forgotten the session may never arrive. So this try is a hello, and so are its double, and so on.
const FIRST_HELLO: u32 = 32;

impl Peers {
    /// Suspends a link that has failed, if that can cure it. Otherwise the link is reset.
    pub(super) fn suspend(&mut self, now: Instant, addr: SocketAddr, failure: Failure) {
        let Some(link) = self.links.get_mut(&addr) else {
            return;
        };
        let was_up = link.is_up();
        if !link.suspend(now, failure) {
            self.reset(addr, failure);
        } else if was_up {
            tracing::debug!(peer = link.agreement.peer.name, %addr, ?failure, "a link was suspended");
            let (peer, round_trip) = (link.peer, link.round_trip());
            let parcel = mem::take(&mut link.parcel);
            self.begin_dial(addr, peer, round_trip, &parcel);
        }
    }

    /// Something genuine has come on the link.
    pub(super) fn resume_if_suspended(&mut self, now: Instant, addr: SocketAddr) {
        if let Some(link) = self.links.get_mut(&addr).filter(|it| !it.is_up()) {
            link.resume(now, &self.outlet);
            self.control().count_resumption();
            self.hurry_dials_like(now, addr);
            self.send_waiting(now, addr);
        }
    }

    /// Makes a dial's try with a knock, if it has a suspended link. Says whether it did.
    pub(super) fn knock(&mut self, now: Instant, addr: SocketAddr, tries: u32) -> bool {
        let is_hello_due = tries >= FIRST_HELLO && tries.is_power_of_two();
        let link = self.links.get_mut(&addr).filter(|_| !is_hello_due);
        link.map(|it| it.knock(now, &mut self.outlet)).is_some()
    }
}
