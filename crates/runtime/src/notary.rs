//! The cryptography behind operators' orders.

use std::fmt;
use std::path::Path;
use std::sync::Arc;

use cartwheel_protocol::{Authority, Notary};
use cartwheel_transport::{AdmissionKey, AdmissionPublicKey};

use crate::{ClusterFile, KeyFileError, load_admission_key};

struct Keys {
    public: AdmissionPublicKey,
    private: Option<AdmissionKey>,
}

impl Notary for Keys {
    fn verifies(&self, statement: &[u8], signature: &[u8]) -> bool {
        self.public.verifies(statement, signature)
    }

    fn sign(&self, statement: &[u8]) -> Option<Vec<u8>> {
        Some(self.private.as_ref()?.sign(statement))
    }
}

impl fmt::Debug for Keys {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.write_str("Keys(..)")
    }
}

impl ClusterFile {
    /// With this a node checks orders. It signs them too, if the admission key is beside `cluster_path`, as in a trial.
    pub fn authority(&self, cluster_path: &Path) -> Result<Authority, KeyFileError> {
        let public = self.admission()?;
        let private = load_admission_key(&self.admission_key_path(cluster_path)).ok();
        let private = private.filter(|key| key.public() == public);
        Ok(Authority {
            notary: Some(Arc::new(Keys { public, private })),
            has_unsigned_orders: !self.every_order_is_signed,
        })
    }
}
