//! What operators can see of the channel.

use crate::path::Verdict;
use crate::peer::Peer;

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Counters {
    pub sessions_begun: u64,
    /// Ended because too much was waiting to be sent.
    pub sessions_overflowed: u64,
    /// For the first time.
    pub frames_sent: u64,
    /// Because they were lost.
    pub frames_resent: u64,
    /// In case they were, on a lossy link.
    pub frames_repeated: u64,
    /// Dropped on arrival, for want of room. They are sent again.
    pub frames_refused: u64,
    pub probes: u64,
}

#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub struct Gauges {
    pub peers: usize,
    pub late_peers: usize,
    pub silent_peers: usize,
    /// Those, and the ones that answer only by stream.
    pub deaf_peers: usize,
    /// Waiting to be sent or acknowledged.
    pub outbound_bytes: usize,
    /// Waiting for earlier frames, or for the node.
    pub inbound_bytes: usize,
}

impl Gauges {
    /// One peer's part.
    pub(crate) fn of(peer: &Peer) -> Self {
        Self {
            peers: 1,
            late_peers: (peer.verdict == Verdict::Late).into(),
            silent_peers: (peer.verdict == Verdict::Silent).into(),
            deaf_peers: peer.is_deaf().into(),
            outbound_bytes: peer.outbound_weight(),
            inbound_bytes: peer.early_weight(),
        }
    }

    pub(crate) fn replace(&mut self, old: Self, new: Self) {
        self.peers = self.peers - old.peers + new.peers;
        self.late_peers = self.late_peers - old.late_peers + new.late_peers;
        self.silent_peers = self.silent_peers - old.silent_peers + new.silent_peers;
        self.deaf_peers = self.deaf_peers - old.deaf_peers + new.deaf_peers;
        self.outbound_bytes = self.outbound_bytes - old.outbound_bytes + new.outbound_bytes;
        self.inbound_bytes = self.inbound_bytes - old.inbound_bytes + new.inbound_bytes;
    }
}
