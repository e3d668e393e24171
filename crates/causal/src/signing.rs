//! Rows that pass through clients' hands.
//!
//! A forged context could kill dots that have not been issued yet, and a context from another key would kill
//! unrelated dots that happen to have the same numbers. So a row leaves the cluster with a MAC over its purpose,
//! its key and itself.
//!
//! ```text
//! signed = base64url(version row mac)
//!        | base64url(version time row mac)     a context with a deadline
//!        | base64url(version length records [time] row mac)     either kind, with receipts
//! ```

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;

use crate::encoding::{put, take};
use crate::{Context, Malformed, Row, Timestamp};

const VERSION: u8 = 2;
const DATED_VERSION: u8 = 3;
/// Added to either version.
const WITH_RECORDS: u8 = 4;
/// The same, from the builds of disk formats 4 and 5. Their records have no dots, and are passed over.
const WITH_OLD_RECORDS: u8 = 2;
const LAST_VERSION: u8 = DATED_VERSION + WITH_RECORDS;
const MAC_BYTES: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Context = 1,
    Token = 2,
}

/// Why a context or a token is turned down.
#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error(
    "it is damaged, or was not issued by this cluster for this key, or the key that signed it is retired"
)]
pub struct BadSignature;

/// Signs contexts and tokens with the cluster's context key. A `key` must name the key space as well as the key.
#[derive(Clone)]
pub struct Signer {
    secret: [u8; 32],
    /// The other secrets whose signatures are accepted while the key is being rotated.
    other_secrets: Vec<[u8; 32]>,
}

impl Signer {
    pub fn new(secret: [u8; 32]) -> Self {
        Self {
            secret,
            other_secrets: Vec::new(),
        }
    }

    pub fn also_accepting(self, other_secrets: impl IntoIterator<Item = [u8; 32]>) -> Self {
        Self {
            other_secrets: other_secrets.into_iter().collect(),
            ..self
        }
    }

    pub fn sign_context(&self, key: &[u8], context: &Context) -> String {
        let (mut version, mut bytes) = (VERSION, Vec::new());
        if !context.records.is_empty() {
            version += WITH_RECORDS;
            put(&mut bytes, context.records.len() as u64);
            bytes.extend(&context.records);
        }
        if let Some(Timestamp(deadline)) = context.deadline {
            version += DATED_VERSION - VERSION;
            put(&mut bytes, deadline);
        }
        bytes.extend(context.encode());
        self.sign(version, Purpose::Context, key, &bytes)
    }

    pub fn verify_context(&self, key: &[u8], signed: &[u8]) -> Result<Context, BadSignature> {
        self.verify(Purpose::Context, key, signed, |mut version, mut bytes| {
            let mut records = &[][..];
            if version > DATED_VERSION {
                let length = usize::try_from(take(&mut bytes)?).or(Err(Malformed))?;
                records = bytes.split_off(..length).ok_or(Malformed)?;
                (version, records) = match version < VERSION + WITH_RECORDS {
                    true => (version - WITH_OLD_RECORDS, &[][..]),
                    false => (version - WITH_RECORDS, records),
                };
            }
            let deadline = (version == DATED_VERSION)
                .then(|| take(&mut bytes))
                .transpose()?;
            let mut context = Context::decode(bytes)?;
            context.deadline = deadline.map(Timestamp);
            context.records = records.to_vec().into();
            Ok(context)
        })
    }

    pub fn sign_token(&self, key: &[u8], token: &Row) -> String {
        self.sign(VERSION, Purpose::Token, key, &token.encode())
    }

    pub fn verify_token(&self, key: &[u8], signed: &[u8]) -> Result<Row, BadSignature> {
        self.verify(Purpose::Token, key, signed, |_, bytes| Row::decode(bytes))
    }

    fn sign(&self, version: u8, purpose: Purpose, key: &[u8], row: &[u8]) -> String {
        let mut bytes = Vec::with_capacity(1 + row.len() + MAC_BYTES);
        bytes.push(version);
        bytes.extend_from_slice(row);
        bytes.extend_from_slice(&Self::mac(&self.secret, version, purpose, key, row));
        BASE64.encode(bytes)
    }

    fn verify<T>(
        &self,
        purpose: Purpose,
        key: &[u8],
        signed: &[u8],
        decode: fn(u8, &[u8]) -> Result<T, Malformed>,
    ) -> Result<T, BadSignature> {
        let bytes = BASE64.decode(signed).map_err(|_| BadSignature)?;
        let Some((&[version @ VERSION..=LAST_VERSION, ref row @ ..], mac)) =
            bytes.split_last_chunk::<MAC_BYTES>()
        else {
            return Err(BadSignature);
        };
        // One comparison of whole numbers: its time does not tell how much of a guess was right.
        let has_signed = |secret| {
            u128::from_le_bytes(*mac)
                == u128::from_le_bytes(Self::mac(secret, version, purpose, key, row))
        };
        if !has_signed(&self.secret) && !self.other_secrets.iter().any(has_signed) {
            return Err(BadSignature);
        }
        decode(version, row).map_err(|_| BadSignature)
    }

    fn mac(
        secret: &[u8; 32],
        version: u8,
        purpose: Purpose,
        key: &[u8],
        row: &[u8],
    ) -> [u8; MAC_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(secret);
        hasher
            .update(&[version, purpose as u8])
            .update(&(key.len() as u32).to_le_bytes());
        let hash = hasher.update(key).update(row).finalize();
        *hash
            .as_bytes()
            .first_chunk()
            .expect("a hash is longer than a MAC")
    }
}

impl std::fmt::Debug for Signer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Signer(..)")
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_context_with_the_records_of_an_earlier_build_is_taken_without_them() {
        let signer = Signer::new([7; 32]);
        let context = Context::of(&Row::live(b"mug", crate::Dot::FIRST.span()));
        let bytes = [&b"\x03old"[..], &context.encode()].concat();
        let signed = signer.sign(4, Purpose::Context, b"k", &bytes);
        assert_eq!(signer.verify_context(b"k", signed.as_bytes()), Ok(context));
    }
}
