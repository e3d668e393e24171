//! `HMGET`'s reply, made as fast as the client takes it.
//!
//! Any other reply is about as large as its row. This one can name a field of a mebibyte a thousand times.

use std::task::Poll;

use cartwheel_causal::{Field, KeyType};
use cartwheel_commands::{Contents, Reply};
use cartwheel_protocol::Found;

use crate::limits::SMALL_ROW_BYTES;

const EXTRA_BYTES: usize = 64 << 10;

/// The fields that have yet to be written.
pub struct Piecewise {
    found: Found,
    fields: std::vec::IntoIter<Field>,
}

impl Piecewise {
    /// Writes as much as was reserved for, which is nearly always everything, and returns the rest.
    pub fn begin(found: Found, fields: Vec<Field>, output: &mut Reply) -> Option<Self> {
        if found.decoded.refuses(KeyType::Hash) {
            output.wrong_type();
            return None;
        }
        output.array(fields.len());
        let mut rest = Self {
            found,
            fields: fields.into_iter(),
        };
        rest.fill(output, output.bytes.len() + rest.piece_bytes())
            .is_pending()
            .then_some(rest)
    }

    /// Writes more, if the client has taken most of what it was sent.
    pub fn advance(&mut self, output: &mut Reply) -> Poll<()> {
        self.fill(output, self.piece_bytes())
    }

    /// Writes more although the client has not, for a caller that has reserved [`Self::max_extra_bytes`].
    pub fn write_extra(&mut self, output: &mut Reply) -> Poll<()> {
        self.fill(output, output.bytes.len() + EXTRA_BYTES)
    }

    pub fn max_extra_bytes(&self) -> usize {
        EXTRA_BYTES + self.piece_bytes()
    }

    fn piece_bytes(&self) -> usize {
        self.found.bytes().max(SMALL_ROW_BYTES)
    }

    fn fill(&mut self, output: &mut Reply, until: usize) -> Poll<()> {
        while output.bytes.len() < until
            && let Some(field) = self.fields.next()
        {
            output.value(self.found.decoded.value(&field));
        }
        if self.fields.len() == 0 {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }
}
