//! The keys that a token may use.

use std::sync::Arc;

use cartwheel_ring::Key;

/// Every key, or the carts and objects whose names begin with one of some prefixes.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Scope {
    Everything,
    Prefixes(Arc<[Vec<u8>]>),
}

impl Scope {
    /// What a client is told of a key that it may not use, whether or not the key exists.
    pub(crate) const OTHER_KEY: &str = "this token is limited to keys with other prefixes";
    /// What it is told of a request that cannot be limited to its keys.
    pub(crate) const EVERY_KEY: &str = "this needs a token that is not limited to some keys";

    pub fn is_limited(&self) -> bool {
        matches!(self, Self::Prefixes(_))
    }

    pub fn has(&self, key: &Key) -> bool {
        self.has_name(key.name())
    }

    pub(super) fn includes(&self, other: &Self) -> bool {
        match other {
            Self::Everything => !self.is_limited(),
            Self::Prefixes(prefixes) => prefixes.iter().all(|it| self.has_name(it)),
        }
    }

    fn has_name(&self, name: &[u8]) -> bool {
        match self {
            Self::Everything => true,
            Self::Prefixes(prefixes) => prefixes.iter().any(|it| name.starts_with(it)),
        }
    }
}
