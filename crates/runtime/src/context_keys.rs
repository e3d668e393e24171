//! The keys that sign contexts and tokens, which change while the node runs.

use std::sync::atomic::{AtomicU64, Ordering::SeqCst};
use std::sync::{Arc, RwLock, RwLockReadGuard};

use cartwheel_causal::Signer;

/// The signer that is in force. Clones share it.
#[derive(Debug, Clone)]
pub struct ContextKeys(Arc<(RwLock<Signer>, AtomicU64)>);

impl ContextKeys {
    pub fn new(signer: Signer) -> Self {
        Self(Arc::new((RwLock::new(signer), 0.into())))
    }

    pub fn signer(&self) -> RwLockReadGuard<'_, Signer> {
        self.0.0.read().unwrap()
    }

    /// It changes once the signer has.
    pub fn generation(&self) -> u64 {
        self.0.1.load(SeqCst)
    }

    pub fn replace(&self, signer: Signer) {
        *self.0.0.write().unwrap() = signer;
        self.0.1.fetch_add(1, SeqCst);
    }
}
