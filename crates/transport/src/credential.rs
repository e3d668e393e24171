//! Who may take part in a cluster, and under which name.
//!
//! The operator has an Ed25519 admission key, whose public half every node knows. Each node has an X25519 key pair,
//! and a credential in which the admission key signs the node's public key together with its name.

use std::net::SocketAddr;

use aws_lc_rs::agreement::{PrivateKey, X25519};
use aws_lc_rs::signature::{ED25519, Ed25519KeyPair, KeyPair, UnparsedPublicKey};
use serde::{Deserialize, Serialize};

use crate::keys::random_bytes;
use crate::version::WireVersion;

/// Who a process says that it is, and where it listens.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Card {
    pub name: String,
    pub dc: String,
    pub addr: SocketAddr,
}

/// The operator's private key, which signs credentials and orders. No node needs it.
pub struct AdmissionKey(pub [u8; 32]);

/// The public half of the [`AdmissionKey`], with which nodes check each other's credentials.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct AdmissionPublicKey(pub [u8; 32]);

/// The operator's word that whoever holds the private half of `public_key` may speak as `name`. It is no secret.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Credential {
    pub name: String,
    pub dc: String,
    pub public_key: [u8; 32],
    /// For a name's first credentials, the time in milliseconds since 1970, which is below every [`removal_number`].
    /// For one that readmits the name, one more than the number of the removal that it follows.
    pub issued: u64,
    pub signature: Vec<u8>,
}

/// Above any date that a credential can have. It is in the year 33658.
pub const FIRST_REMOVAL_NUMBER: u64 = 1_000_000_000_000_000;

/// The number for a removal that is ordered at `now`, in milliseconds since 1970. It revokes every credential that was
/// not issued to follow a removal, whatever any clock says. The time only keeps two removals of one name apart.
pub fn removal_number(now: u64) -> u64 {
    FIRST_REMOVAL_NUMBER + now.min(FIRST_REMOVAL_NUMBER)
}

/// The most that a handshake has room for.
pub(crate) const MAX_PROOF_BYTES: usize = 70;

/// What the holder of a revoked credential is told.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Removal {
    /// As in [`Revocation::until`].
    pub until: u64,
    pub proof: Vec<u8>,
}

/// Why a credential no longer admits its holder.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Revocation {
    /// As in [`Credential::issued`].
    pub issued: u64,
    /// The [`removal_number`]. Every credential of that name is revoked whose `issued` is no greater.
    pub until: u64,
}

/// A node's private key, with the credential for it.
#[derive(Clone)]
pub struct NodeKey {
    pub private_key: [u8; 32],
    pub credential: Credential,
}

/// Why a credential or a handshake was not accepted.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error("it has another cluster file")]
    NotOurs,
    #[error("it has {theirs}, but this node has {ours}")]
    OtherVersion {
        theirs: WireVersion,
        ours: WireVersion,
    },
    #[error("its credential was not signed by this cluster's admission key")]
    NotAdmitted,
    #[error("its credential is for another private key")]
    OtherKey,
    #[error("its credential is for {name} in {dc}")]
    OtherName { name: String, dc: String },
    #[error("its hello was for another address")]
    Misdirected,
}

impl AdmissionKey {
    pub fn generate() -> Self {
        Self(random_bytes())
    }

    pub fn public(&self) -> AdmissionPublicKey {
        AdmissionPublicKey(
            self.pair()
                .public_key()
                .as_ref()
                .try_into()
                .expect("a public key is 32 bytes"),
        )
    }

    /// Makes a new key pair for a node, and signs its credential.
    pub fn admit(&self, name: &str, dc: &str, issued: u64) -> NodeKey {
        let private_key = random_bytes();
        let public_key = public_half(&private_key);
        let mut credential = Credential {
            name: name.into(),
            dc: dc.into(),
            public_key,
            issued,
            signature: Vec::new(),
        };
        credential.signature = self.sign(&credential.statement());
        NodeKey {
            private_key,
            credential,
        }
    }

    /// Each kind of `statement` must begin with words of its own.
    pub fn sign(&self, statement: &[u8]) -> Vec<u8> {
        self.pair().sign(statement).as_ref().to_vec()
    }

    fn pair(&self) -> Ed25519KeyPair {
        Ed25519KeyPair::from_seed_unchecked(&self.0).expect("any 32 bytes are a key")
    }
}

impl AdmissionPublicKey {
    pub fn verifies(self, statement: &[u8], signature: &[u8]) -> bool {
        let verifier = UnparsedPublicKey::new(&ED25519, self.0);
        verifier.verify(statement, signature).is_ok()
    }
}

impl NodeKey {
    /// Whether peers will let the holder of this key speak as `name` in `dc`.
    pub fn check(
        &self,
        admission: AdmissionPublicKey,
        name: &str,
        dc: &str,
    ) -> Result<(), Refusal> {
        self.credential
            .check(admission, &public_half(&self.private_key), name, dc)
    }
}

impl Credential {
    /// Whether this admits the holder of `public_key` as `name` in `dc`.
    pub(crate) fn check(
        &self,
        admission: AdmissionPublicKey,
        public_key: &[u8],
        name: &str,
        dc: &str,
    ) -> Result<(), Refusal> {
        if !admission.verifies(&self.statement(), &self.signature) {
            return Err(Refusal::NotAdmitted);
        }
        if public_key != self.public_key {
            return Err(Refusal::OtherKey);
        }
        if dc != self.dc || !name.strip_prefix(&self.name).is_some_and(is_allowed_suffix) {
            return Err(Refusal::OtherName {
                name: self.name.clone(),
                dc: self.dc.clone(),
            });
        }
        Ok(())
    }

    pub(crate) fn revoked_by(&self, until: u64) -> Option<Revocation> {
        (self.issued <= until).then_some(Revocation {
            issued: self.issued,
            until,
        })
    }

    /// The bytes that are signed.
    fn statement(&self) -> Vec<u8> {
        let fields = (
            "cartwheel 2027 credential",
            &self.name,
            &self.dc,
            self.public_key,
            self.issued,
        );
        postcard::to_stdvec(&fields).expect("a vector takes any fields")
    }
}

/// A process that has been replaced hands over its rows as `NAME~xxxxxxxx`, with eight hexadecimal digits.
fn is_allowed_suffix(suffix: &str) -> bool {
    let is_number =
        |digits: &str| digits.len() == 8 && digits.bytes().all(|digit| digit.is_ascii_hexdigit());
    suffix.is_empty() || suffix.strip_prefix('~').is_some_and(is_number)
}

fn public_half(private_key: &[u8; 32]) -> [u8; 32] {
    let public_key =
        PrivateKey::from_private_key(&X25519, private_key).map(|key| key.compute_public_key());
    let public_key = public_key
        .ok()
        .and_then(Result::ok)
        .expect("any 32 bytes are a key");
    public_key
        .as_ref()
        .try_into()
        .expect("a public key is 32 bytes")
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_credential_admits_one_key_under_one_name() {
        let operator = AdmissionKey::generate();
        let key = operator.admit("east-1", "east", 7);
        let admits = |name, dc| key.check(operator.public(), name, dc).is_ok();
        assert!(admits("east-1", "east") && admits("east-1~0badcafe", "east"));
        for name in [
            "east-2",
            "east-10",
            "east-",
            "east-1~",
            "east-1~0badcafe0",
            "east-1~east-two",
        ] {
            assert!(!admits(name, "east"), "{name}");
        }
        assert!(!admits("east-1", "west"));

        let check =
            |key: NodeKey| key.check(operator.public(), &key.credential.name, &key.credential.dc);
        assert_eq!(
            check(NodeKey {
                private_key: random_bytes(),
                ..key.clone()
            }),
            Err(Refusal::OtherKey)
        );
        assert_eq!(
            check(AdmissionKey::generate().admit("east-1", "east", 7)),
            Err(Refusal::NotAdmitted)
        );
        let edits: [fn(&mut Credential); 4] = [
            |it| it.name = "east-2".into(),
            |it| it.dc = "west".into(),
            |it| it.public_key[0] ^= 1,
            |it| it.issued += 1,
        ];
        for edit in edits {
            let mut edited = key.clone();
            edit(&mut edited.credential);
            assert_eq!(check(edited), Err(Refusal::NotAdmitted));
        }
    }
}
