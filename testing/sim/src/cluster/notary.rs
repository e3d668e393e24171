//! Signatures, without the cryptography. Every node signs the operator's orders, and none can sign a thief's.

use std::sync::atomic::{AtomicBool, Ordering::Relaxed};

use cartwheel_protocol::{Authority, Notary};
use cartwheel_ring::NodeId;

use super::{Cluster, Host};

#[derive(Debug, Default)]
pub(super) struct Stamp {
    is_forging: AtomicBool,
    is_second_key: AtomicBool,
}

impl Notary for Stamp {
    fn verifies(&self, statement: &[u8], signature: &[u8]) -> bool {
        signature == self.signature_of(statement)
    }

    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        let is_forging = self.is_forging.load(Relaxed);
        Some(self.signature_of(if is_forging { b"" } else { statement }))
    }
}

impl Stamp {
    /// As long as a real one, so that gossip weighs what it would.
    fn signature_of(&self, statement: &[u8]) -> Vec<u8> {
        let NodeId(hash) = NodeId::of(&format!("{:?} {statement:?}", self.is_second_key));
        hash.to_le_bytes().repeat(8)
    }
}

impl Cluster {
    pub(super) fn authority(&self) -> Authority {
        Authority {
            notary: Some(self.notary.clone()),
            has_unsigned_orders: self.notary.is_second_key.load(Relaxed),
        }
    }

    /// Stops every node. The orders on their disks are then as good as unsigned, like those of an earlier version.
    pub fn replace_admission_key(&mut self) {
        self.hosts().for_each(|host| self.crash(host));
        self.notary.is_second_key.store(true, Relaxed);
    }

    /// A thief has `via`, and tells it to remove `host`. The operator wants nothing of the kind, and has not signed it.
    pub fn forge_removal(&mut self, host: Host, via: Host) {
        self.notary.is_forging.store(true, Relaxed);
        self.repeat_removal(host, via, 0);
        self.notary.is_forging.store(false, Relaxed);
    }
}
