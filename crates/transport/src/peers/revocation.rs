//! Keeps out the holders of revoked credentials, and tells them why.
//!
//! Silence would not do. A node that was removed while it was cut off has to find out, or it would go on serving its
//! old copies. So a handshake with it is completed, but makes no link. If the revoked node called, the welcome tells it.
//! If it was called, its credential is seen only in its own welcome, and so a sealed notice follows.

use tokio::time::Instant;

use super::Peers;
use crate::control::Dropped;
use crate::credential::{Credential, Revocation};
use crate::handshake::Agreement;
use crate::link::Failure;
use crate::packet::{Packet, encode_revoked};

impl Peers {
    /// Refuses the credentials of `name` that were issued at `until` or before, and ends the links that they made.
    pub fn revoke(&mut self, name: &str, until: u64) {
        let revoked_until = self.revoked_until.entry(name.to_owned()).or_default();
        *revoked_until = until.max(*revoked_until);
        self.reset_where(Failure::Revoked, |link| {
            let credential = &link.agreement.credential;
            credential.name == name && credential.revoked_by(until).is_some()
        });
    }

    /// Present once a peer has refused this node's own credential.
    pub fn revocation(&self) -> Option<Revocation> {
        self.own_revocation
    }

    /// If a peer's credential is revoked: the time until which all of that name are.
    pub(super) fn revocation_of(&self, credential: &Credential) -> Option<u64> {
        Some(
            credential
                .revoked_by(*self.revoked_until.get(&credential.name)?)?
                .until,
        )
    }

    /// Sends the notice if the other end of a handshake is revoked. Returns whether it is.
    pub(super) fn turn_away(&mut self, now: Instant, agreement: &Agreement) -> bool {
        let Some(until) = self.revocation_of(&agreement.credential) else {
            return false;
        };
        self.control().refuse_revoked(&agreement.peer);
        self.outlet.send_signal(
            now,
            self.route_to(&agreement.peer),
            encode_revoked(agreement, until),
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
        self.note_own_revocation(
            packet
                .open_revoked(&offered.keys)
                .ok_or(Dropped::Stranger)?,
        );
        Ok(())
    }

    pub(super) fn note_own_revocation(&mut self, until: u64) {
        self.own_revocation = self
            .identity
            .credential
            .revoked_by(until)
            .or(self.own_revocation);
    }
}
