//! Replies that go into the output as fast as the client takes them.
//!
//! `HMGET` can name a field of a mebibyte a thousand times, so its reply may be far larger than its row. A large cart's
//! reply has been made already, but copying it all at once would hold up the node.

use std::task::Poll;

use cartwheel_causal::Field;
use cartwheel_protocol::Found;

use super::hashes::put_value;
use super::reply::Reply;
use crate::limits::SMALL_ROW_BYTES;

/// The output is given no more than this at a time, and one value.
const LARGEST_PIECE_BYTES: usize = 256 << 10;

/// The rest of a reply.
pub enum Piecewise {
    /// The fields that have yet to be written.
    Fields {
        found: Found,
        fields: std::vec::IntoIter<Field>,
    },
    Made {
        bytes: Vec<u8>,
        copied: usize,
    },
}

impl Piecewise {
    /// Writes as much as was reserved for, which is nearly always everything, and returns the rest.
    pub fn begin(found: Found, fields: Vec<Field>, output: &mut Reply) -> Option<Self> {
        output.array(fields.len());
        Self::Fields { found, fields: fields.into_iter() }.after_first_piece(output)
    }

    /// Likewise, for a reply that has been made.
    pub fn begin_copying(bytes: Vec<u8>, output: &mut Reply) -> Option<Self> {
        Self::Made { bytes, copied: 0 }.after_first_piece(output)
    }

    fn after_first_piece(mut self, output: &mut Reply) -> Option<Self> {
        self.fill(output, output.bytes.len() + self.piece_bytes()).is_pending().then_some(self)
    }

    /// Writes more, if the client has taken most of what it was sent.
    pub fn advance(&mut self, output: &mut Reply) -> Poll<()> {
        self.fill(output, self.piece_bytes())
    }

    fn piece_bytes(&self) -> usize {
        match self {
            Self::Fields { found, .. } => found.bytes().clamp(SMALL_ROW_BYTES, LARGEST_PIECE_BYTES),
            Self::Made { .. } => LARGEST_PIECE_BYTES,
        }
    }

    fn fill(&mut self, output: &mut Reply, until: usize) -> Poll<()> {
        let is_whole = match self {
            Self::Fields { found, fields } => {
                while output.bytes.len() < until
                    && let Some(field) = fields.next()
                {
                    put_value(output, found.decoded.line(&field).as_ref());
                }
                fields.len() == 0
            }
            Self::Made { bytes, copied } => {
                let end = bytes.len().min(*copied + until.saturating_sub(output.bytes.len()));
                output.bytes.extend_from_slice(&bytes[*copied..end]);
                *copied = end;
                end == bytes.len()
            }
        };
        if is_whole { Poll::Ready(()) } else { Poll::Pending }
    }
}
