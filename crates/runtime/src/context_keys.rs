//! The keys that sign contexts and tokens, which change while the node runs.

use std::sync::{Arc, RwLock, RwLockReadGuard};

use cartwheel_causal::Signer;

/// The signer that is in force. Clones share it.
#[derive(Debug, Clone)]
pub struct ContextKeys(Arc<RwLock<Signer>>);

impl ContextKeys {
    pub fn new(signer: Signer) -> Self {
        Self(Arc::new(RwLock::new(signer)))
    }

    pub fn signer(&self) -> RwLockReadGuard<'_, Signer> {
        self.0.read().unwrap()
    }

    pub fn replace(&self, signer: Signer) {
        *self.0.write().unwrap() = signer;
    }
}
