//! Whose share a connection uses.

use crate::auth::{Proof, Role};

/// All the connections that have shown one token, or all those that have shown none. It is a plain number, so that
/// a connection can keep it in an atomic. The lowest bit marks an operator.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub struct Credential(pub(super) u64);

impl Credential {
    /// Every connection that has yet to show a token that works.
    pub const STRANGERS: Self = Self(0);
    /// Every connection to a node that has no tokens.
    pub const ANYONE: Self = Self(2);

    pub fn of_token(proof: Proof, role: Role) -> Self {
        Self(proof.fingerprint() << 3 | 0b100 | u64::from(role == Role::Admin))
    }

    /// The first bytes of its token's hash, as the tokens file has them.
    pub fn token(self) -> Option<[u8; 4]> {
        (self.0 & 0b100 != 0).then(|| ((self.0 >> 3) as u32).to_le_bytes())
    }

    pub(super) fn is_operator(self) -> bool {
        self.0 & 1 == 1
    }
}
