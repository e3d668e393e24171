//! Who may take a member off the ring.

use std::fmt::Debug;
use std::sync::Arc;

use cartwheel_ring::{Order, SignedOrder};

/// What a node has of the admission key. The driver supplies the cryptography, as pure functions.
pub trait Notary: Debug + Send + Sync {
    fn verifies(&self, statement: &[u8], signature: &[u8]) -> bool;

    /// `None` if the node has only the key's public half, as is usual.
    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>>;
}

/// The default believes no order, and gives none.
#[derive(Debug, Clone, Default)]
pub struct Authority {
    pub notary: Option<Arc<dyn Notary>>,
    /// Whether the cluster may have followed orders that its admission key did not sign: it is older than the key, or than
    /// the signing of orders. Those stay in force.
    pub has_unsigned_orders: bool,
}

impl Authority {
    pub fn is_genuine(&self, name: &str, signed: &SignedOrder) -> bool {
        let statement = signed.order.statement(name);
        (self.notary.as_ref()).is_some_and(|it| it.verifies(&statement, &signed.signature))
    }

    pub fn sign(&self, name: &str, order: Order) -> Option<SignedOrder> {
        let signature = self.notary.as_ref()?.sign(&order.statement(name))?;
        Some(SignedOrder { order, signature })
    }
}
