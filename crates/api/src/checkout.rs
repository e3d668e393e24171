//! A [checkout](errand) as a front door runs it, and the ids of its lines.

use std::collections::BTreeSet;
use std::num::NonZeroU64;

use cartwheel_causal::{Field, Row, Selection};
use cartwheel_protocol::Read;
use cartwheel_protocol::errands::checkout::{self as errand, Taken};
use cartwheel_ring::Key;

use crate::check::{self, Checker, Wrong};
use crate::limits::{MemoryPermit, ReplyMemory};
use crate::merge::Door;
use crate::own_writes::OwnWrites;
use crate::store::{Failure, Store};

/// A checked request to take lines out of a cart.
pub struct Checkout(pub Box<errand::Checkout>);

impl Checkout {
    pub fn new(
        checker: &Checker,
        read: Read,
        w: Option<usize>,
        idempotency_key: &[u8],
        context: Option<&[u8]>,
        items: Option<BTreeSet<Field>>,
    ) -> Result<Self, Wrong> {
        let key = read.key.as_bytes();
        // Unlike a write's, an empty one is not taken for none, since that would buy everything.
        let verify = |signed| checker.keys.signer().verify_context(key, signed);
        let selection = Selection {
            context: context.map(verify).transpose().map_err(Wrong::Context)?,
            items,
            only_a_hash: false,
        };
        Ok(Self(Box::new(errand::Checkout {
            request: short_hash([key, check::idempotency_key(idempotency_key)?]),
            read,
            w,
            selection,
        })))
    }

    pub async fn run(
        &self,
        store: &Store,
        memory: &(impl ReplyMemory + Sync),
        own_writes: &OwnWrites<'_>,
    ) -> Result<Taken<Option<MemoryPermit>>, Failure> {
        if self.0.selection.is_partial() {
            store.ensure_upgraded("a checkout of part of a cart")?;
        }
        let door = Door {
            store,
            memory,
            own_writes,
        };
        self.0.run(&door, rand::random()).await
    }
}

/// Each field of what was taken, with the id of its line.
pub fn ids<'a>(key: &Key, lines: &'a Row) -> impl Iterator<Item = (&'a [u8], String)> {
    let identified = |(field, (_, dot, name)): (&'a [u8], (_, _, Option<NonZeroU64>))| {
        let oldest = match name {
            Some(name) => [&name.get().to_le_bytes(), field].concat(),
            None => lines.origin_of(dot).to_bytes().into(),
        };
        (field, line_id(key, &oldest))
    };
    lines.oldest_writes().into_iter().map(identified)
}

/// A line is known by its oldest write, which later adds do not change.
fn line_id(key: &Key, oldest: &[u8]) -> String {
    format!(
        "{:032x}",
        u128::from_be_bytes(short_hash([key.as_bytes(), oldest]))
    )
}

fn short_hash(parts: [&[u8]; 2]) -> [u8; 16] {
    *blake3::hash(&parts.concat())
        .as_bytes()
        .first_chunk()
        .expect("a hash is longer")
}
