//! Rows that pass through clients' hands.
//!
//! A forged context could kill dots that have not been issued yet, and one from another key would kill
//! that key's strangers. So a row leaves the cluster with a MAC over its purpose, its key and itself.
//!
//! ```text
//! sealed = base64url(version row mac)
//! ```

use base64::Engine;
use base64::prelude::BASE64_URL_SAFE_NO_PAD as BASE64;

use crate::Row;

const VERSION: u8 = 1;
const MAC_BYTES: usize = 16;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Purpose {
    Context = 1,
    Token = 2,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("it is damaged, or was not issued by this cluster for this key")]
pub struct BrokenSeal;

#[derive(Clone)]
pub struct Sealer {
    secret: [u8; 32],
}

impl Sealer {
    pub fn new(secret: [u8; 32]) -> Self {
        Self { secret }
    }

    /// `key` must name the key space as well as the key. `row` is an encoded row.
    pub fn seal(&self, purpose: Purpose, key: &[u8], row: &[u8]) -> String {
        let mut bytes = Vec::with_capacity(1 + row.len() + MAC_BYTES);
        bytes.push(VERSION);
        bytes.extend_from_slice(row);
        bytes.extend_from_slice(&self.mac(purpose, key, row));
        BASE64.encode(bytes)
    }

    pub fn open(&self, purpose: Purpose, key: &[u8], sealed: &[u8]) -> Result<Row, BrokenSeal> {
        let bytes = BASE64.decode(sealed).map_err(|_| BrokenSeal)?;
        let Some(([VERSION, row @ ..], mac)) = bytes.split_last_chunk::<MAC_BYTES>() else {
            return Err(BrokenSeal);
        };
        // One comparison of whole numbers: its time does not tell how much of a guess was right.
        if u128::from_le_bytes(*mac) != u128::from_le_bytes(self.mac(purpose, key, row)) {
            return Err(BrokenSeal);
        }
        Row::decode(row).map_err(|_| BrokenSeal)
    }

    fn mac(&self, purpose: Purpose, key: &[u8], row: &[u8]) -> [u8; MAC_BYTES] {
        let mut hasher = blake3::Hasher::new_keyed(&self.secret);
        hasher.update(&[VERSION, purpose as u8]).update(&(key.len() as u32).to_le_bytes());
        let hash = hasher.update(key).update(row).finalize();
        *hash.as_bytes().first_chunk().expect("a hash is longer than a MAC")
    }
}

impl std::fmt::Debug for Sealer {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        f.write_str("Sealer(..)")
    }
}
