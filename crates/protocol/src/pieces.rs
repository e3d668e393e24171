//! A reply, a request to a replica or a state that is a little too large for a datagram goes as several.
//!
//! A stream repairs a lost packet only after a round trip, where the quick track hides it. A connection's replies wait for each
//! other, so the few reads of long carts would decide how long all of them take. And a read's question must not overtake the
//! deltas that its entry has sent before, or it would have to [share](crate::serve) them in a second round.

use bytes::Bytes;
use cartwheel_channel::SMALL_ITEM_BYTES;
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use crate::Map;
use crate::item::Item;

/// It leaves room for the piece's own fields.
const PIECE_BYTES: usize = SMALL_ITEM_BYTES - 8;
const MAX_BYTES: usize = 32 * PIECE_BYTES;
/// For an item of which a peer may be sent many.
pub(crate) const MOST_IN_FLOW: usize = 24 * PIECE_BYTES;

/// A part of an encoded item. Those of one item follow each other in one session.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Piece {
    /// How many bytes came before it.
    start: usize,
    is_last: bool,
    bytes: Bytes,
}

/// The encoded items to send in the place of one. That stays whole if it fits a datagram, or has over `most_bytes`.
pub(crate) fn split(item: Vec<u8>, most_bytes: usize) -> Vec<Vec<u8>> {
    if item.len() <= SMALL_ITEM_BYTES || item.len() > most_bytes.min(MAX_BYTES) {
        return vec![item];
    }
    Vec::from_iter(of(&item.into()).map(|it| Item::Piece(it).encode()))
}

fn of(item: &Bytes) -> impl Iterator<Item = Piece> {
    (0..item.len()).step_by(PIECE_BYTES).map(|start| {
        let end = item.len().min(start + PIECE_BYTES);
        Piece {
            start,
            is_last: end == item.len(),
            bytes: item.slice(start..end),
        }
    })
}

/// The item that each peer is halfway through.
#[derive(Default)]
pub(crate) struct Unfinished(Map<NodeId, Vec<u8>>);

impl Unfinished {
    /// Gives the item, once it is whole.
    pub fn add(&mut self, from: NodeId, piece: &Piece) -> Option<Vec<u8>> {
        let earlier = self.0.remove(&from).filter(|_| piece.start > 0);
        let mut item = earlier.unwrap_or_default();
        if item.len() != piece.start || item.len() + piece.bytes.len() > MAX_BYTES {
            return None;
        }
        item.extend_from_slice(&piece.bytes);
        if piece.is_last {
            return Some(item);
        }
        self.0.insert(from, item);
        None
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_item_is_whole_or_lost_whatever_came_before_it() {
        let item = |length: usize| Bytes::from_iter((0..length).map(|it| (it * length / 7) as u8));
        let mut unfinished = Unfinished::default();
        let mut send = |pieces: &mut dyn Iterator<Item = Piece>| {
            Vec::from_iter(pieces.filter_map(|it| unfinished.add(NodeId(1), &it)))
        };
        for length in [PIECE_BYTES + 1, 2 * PIECE_BYTES, MAX_BYTES] {
            assert!(send(&mut of(&item(5000)).take(2)).is_empty());
            assert_eq!(send(&mut of(&item(length))), [item(length)]);
            assert!(send(&mut of(&item(length)).skip(1)).is_empty());
        }
        assert!(send(&mut of(&item(MAX_BYTES + 1))).is_empty());
        let fits = |it| Item::Piece(it).encode().len() <= SMALL_ITEM_BYTES;
        assert!(of(&item(MAX_BYTES)).all(fits));
    }
}
