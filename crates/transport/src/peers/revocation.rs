//! Keeps out the holders of revoked credentials, and tells them why.
//!
//! Silence would not do. A node that was removed while it was cut off has to find out, or it would go on serving its
//! old copies. So a handshake with it is completed, but makes no link. If the revoked node called, the welcome tells it.
//! If it was called, its credential is seen only in its own welcome, and so a sealed notice follows.
//!
//! The peer that sends a notice may be a revoked machine itself. So a notice carries a proof, which it is for the node to check.

use std::net::SocketAddr;

use tokio::time::Instant;

use super::Peers;
use crate::control::Dropped;
use crate::credential::{Credential, MAX_PROOF_BYTES, NodeKey, Removal, Revocation};
use crate::handshake::Agreement;
use crate::link::Failure;
use crate::packet::{Packet, encode_revoked};

/// A peer's word that this node's credential is revoked.
#[derive(Debug, Clone)]
pub struct Notice {
    pub revocation: Revocation,
    /// What the peer's node gave to [`Peers::revoke`].
    pub proof: Vec<u8>,
    /// The peer's credential. There is one notice for each name, however often it has refused.
    pub from: Credential,
    /// An address at which the peer has been reached.
    pub addr: SocketAddr,
    /// When it first refused.
    pub since: Instant,
}

impl Peers {
    /// Refuses the credentials of `name` that the removal numbered `until` revokes, and ends the links that they made.
    /// Their holders are shown `proof`, unless a handshake has no room for it.
    pub fn revoke(&mut self, name: &str, until: u64, proof: &[u8]) {
        if self.removals.get(name).is_none_or(|it| it.until <= until) {
            let proof = Some(proof).filter(|it| it.len() <= MAX_PROOF_BYTES);
            let proof = proof.unwrap_or_default().to_vec();
            self.removals
                .insert(name.to_owned(), Removal { until, proof });
        }
        self.reset_where(Failure::Revoked, |link| {
            let credential = &link.agreement.credential;
            credential.name == name && credential.revoked_by(until).is_some()
        });
    }

    /// Undoes every [`Self::revoke`] of `name`.
    pub fn forget_revocation(&mut self, name: &str) {
        self.removals.remove(name);
    }

    /// The refusals of this node's own credential, by peers that are not known to be revoked themselves.
    pub fn notices(&self) -> impl Iterator<Item = &Notice> {
        let notices = self.notices.values();
        notices.filter(|notice| self.revocation_of(&notice.from).is_none())
    }

    /// What one of the [notices](Self::notices) says, if there is any.
    pub fn revocation(&self) -> Option<Revocation> {
        self.notices().map(|notice| notice.revocation).next()
    }

    /// Shows another credential from now on. It must be for the same name.
    pub fn replace_key(&mut self, key: NodeKey) {
        self.identity.replace_key(key);
        self.notices.clear();
        self.rekey();
    }

    /// The removal that has revoked a peer's credential, if any has.
    pub(super) fn revocation_of(&self, credential: &Credential) -> Option<&Removal> {
        let removal = self.removals.get(&credential.name)?;
        credential.revoked_by(removal.until).map(|_| removal)
    }

    /// Sends the notice if the other end of a handshake is revoked. Returns whether it is.
    pub(super) fn turn_away(&mut self, now: Instant, agreement: &Agreement) -> bool {
        let Some(removal) = self.revocation_of(&agreement.credential) else {
            return false;
        };
        self.control().refuse_revoked(&agreement.peer);
        self.outlet.send_signal(
            now,
            self.route_to(&agreement.peer),
            encode_revoked(agreement, removal),
        );
        true
    }

    pub(super) fn take_notice(&mut self, packet: Packet) -> Result<(), Dropped> {
        // A revoked node is offered sessions too, and must not be able to stop a member with one.
        let is_admitted = |offered: &&Agreement| self.revocation_of(&offered.credential).is_none();
        let offered = self
            .handshakes
            .offered(packet.session)
            .filter(is_admitted)
            .ok_or(Dropped::Stale)?;
        let removal = packet
            .open_revoked(&offered.keys)
            .ok_or(Dropped::Stranger)?;
        self.note_refusal(offered.credential.clone(), offered.peer.addr, removal);
        Ok(())
    }

    pub(super) fn note_refusal(&mut self, from: Credential, addr: SocketAddr, removal: Removal) {
        let Some(revocation) = self.identity.credential.revoked_by(removal.until) else {
            return;
        };
        let earlier = self.notices.get(&from.name);
        if earlier.is_none() {
            tracing::warn!(peer = from.name, %addr, "a peer says that this node's credential is revoked");
        }
        let notice = Notice {
            revocation,
            proof: removal.proof,
            addr,
            since: earlier.map_or_else(Instant::now, |earlier| earlier.since),
            from,
        };
        self.notices.insert(notice.from.name.clone(), notice);
    }
}
