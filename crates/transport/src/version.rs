//! Which builds may share a cluster, as they must during a rolling upgrade.

use std::fmt;

use serde::{Deserialize, Serialize};

/// What a node says in its handshake about the messages that it exchanges. The newer of two builds is the one that
/// knows whether they can work together, so it is the one that decides.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub struct WireVersion {
    pub own: u8,
    /// The oldest version that this build can work with.
    pub oldest_peer: u8,
}

impl WireVersion {
    /// For a build that works with no older version.
    pub const fn only(own: u8) -> Self {
        Self {
            own,
            oldest_peer: own,
        }
    }

    pub(crate) fn works_with(self, other: Self) -> bool {
        self.own >= other.oldest_peer && other.own >= self.oldest_peer
    }
}

impl fmt::Display for WireVersion {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        write!(
            f,
            "wire version {} and needs at least {}",
            self.own, self.oldest_peer
        )
    }
}
