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
//!        | base64url(version length caveats [length records] [time] row mac)     any of those, from level 13
//! ```

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;

use crate::encoding::{put, take};
use crate::takings::Caveats;
use crate::{Context, Malformed, Row, Timestamp};

const VERSION: u8 = 2;
const DATED_VERSION: u8 = 3;
/// Added to either version.
const WITH_RECORDS: u8 = 4;
/// The same, from the builds of disk formats 4 and 5. Their records have no dots, and are passed over.
const WITH_OLD_RECORDS: u8 = 2;
/// Added to any of those.
const WITH_CAVEATS: u8 = 8;
const LAST_VERSION: u8 = DATED_VERSION + WITH_RECORDS + WITH_CAVEATS;
const MAC_BYTES: usize = 16;
/// Few signed rows take more.
const USUAL_BYTES: usize = 448;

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
        let (has_records, is_dated) = (!context.records.is_empty(), context.deadline.is_some());
        let version =
            if is_dated { DATED_VERSION } else { VERSION } + WITH_RECORDS * u8::from(has_records);
        let caveats = context.caveats.as_bytes();
        let version = version + WITH_CAVEATS * u8::from(!caveats.is_empty());
        self.sign(version, Purpose::Context, key, |bytes| {
            if !caveats.is_empty() {
                put(bytes, caveats.len() as u64);
                bytes.extend(caveats);
            }
            if has_records {
                put(bytes, context.records.len() as u64);
                bytes.extend(&context.records);
            }
            if let Some(Timestamp(deadline)) = context.deadline {
                put(bytes, deadline);
            }
            context.encode_into(bytes);
        })
    }

    pub fn verify_context(&self, key: &[u8], signed: &[u8]) -> Result<Context, BadSignature> {
        self.verify(Purpose::Context, key, signed, |mut version, mut bytes| {
            let mut take_part = || {
                let length = usize::try_from(take(&mut bytes)?).or(Err(Malformed))?;
                bytes.split_off(..length).ok_or(Malformed)
            };
            let (mut caveats, mut records) = (&[][..], &[][..]);
            if version >= WITH_CAVEATS {
                caveats = take_part()?;
                version -= WITH_CAVEATS;
            }
            if version > DATED_VERSION {
                records = take_part()?;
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
            context.caveats = Caveats::from_bytes(caveats);
            Ok(context)
        })
    }

    pub fn sign_token(&self, key: &[u8], token: &Row) -> String {
        self.sign(VERSION, Purpose::Token, key, |it| token.encode_into(it))
    }

    pub fn verify_token(&self, key: &[u8], signed: &[u8]) -> Result<Row, BadSignature> {
        self.verify(Purpose::Token, key, signed, |_, bytes| Row::decode(bytes))
    }

    fn sign(
        &self,
        version: u8,
        purpose: Purpose,
        key: &[u8],
        put_row: impl FnOnce(&mut Vec<u8>),
    ) -> String {
        let mut bytes = preamble(version, purpose, key, USUAL_BYTES);
        let last = bytes.len() - 1;
        put_row(&mut bytes);
        let mac = mac(&self.secret, &bytes);
        bytes.extend_from_slice(&mac);
        bytes[last] = version;
        BASE64.encode(&bytes[last..])
    }

    fn verify<T>(
        &self,
        purpose: Purpose,
        key: &[u8],
        signed: &[u8],
        decode: fn(u8, &[u8]) -> Result<T, Malformed>,
    ) -> Result<T, BadSignature> {
        let bytes = BASE64.decode(signed).map_err(|_| BadSignature)?;
        let Some((&[version @ VERSION..=LAST_VERSION, ref row @ ..], given)) =
            bytes.split_last_chunk::<MAC_BYTES>()
        else {
            return Err(BadSignature);
        };
        let mut message = preamble(version, purpose, key, row.len());
        message.extend_from_slice(row);
        // One comparison of whole numbers: its time does not tell how much of a guess was right.
        let has_signed =
            |secret| u128::from_le_bytes(*given) == u128::from_le_bytes(mac(secret, &message));
        if !has_signed(&self.secret) && !self.other_secrets.iter().any(has_signed) {
            return Err(BadSignature);
        }
        decode(version, row).map_err(|_| BadSignature)
    }
}

/// What a MAC covers before the row, with room for that.
fn preamble(version: u8, purpose: Purpose, key: &[u8], room: usize) -> Vec<u8> {
    let mut bytes = Vec::with_capacity(6 + key.len() + room);
    bytes.extend_from_slice(&[version, purpose as u8]);
    bytes.extend_from_slice(&(key.len() as u32).to_le_bytes());
    bytes.extend_from_slice(key);
    bytes
}

fn mac(secret: &[u8; 32], message: &[u8]) -> [u8; MAC_BYTES] {
    let hash = blake3::keyed_hash(secret, message);
    *(hash.as_bytes().first_chunk()).expect("a hash is longer than a MAC")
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
        let signed = signer.sign(4, Purpose::Context, b"k", |it| it.extend(&bytes));
        assert_eq!(signer.verify_context(b"k", signed.as_bytes()), Ok(context));
    }
}
