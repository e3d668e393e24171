//! What one node says to another on the channel, where it arrives in order and once.
//!
//! The channel keeps each item's length, so a reader passes over a variant that it does not know, and over further fields
//! at the end of one that it does. A release that is to share a cluster with the one before may change nothing else.

use cartwheel_channel::{SMALL_ITEM_BYTES, Track};
use serde::{Deserialize, Serialize};

use crate::leases::LeaseMessage;
use crate::message::RepairMessage;
use crate::pieces::Piece;
use crate::repair::RepairItem;
use crate::serve;
use crate::steps::Steps;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Item {
    /// "I have started, perhaps on an older copy of my disk, which lacks hints."
    Started,
    State(serve::State),
    Serve(serve::Item),
    Repair(RepairItem),
    Piece(Piece),
    Sync(RepairMessage),
    /// Between a holder of leases and its timekeeper.
    Lease(LeaseMessage),
    /// "The short write that I have sent you has gone to these." Since level 13.
    Company(serve::Company),
    /// The parts of a state, since level 13.
    Partitions(serve::Label, Steps),
    Outline(serve::Outline),
}

impl Item {
    pub fn encode(&self) -> Vec<u8> {
        const USUAL_BYTES: usize = 256;
        postcard::to_io(self, Vec::with_capacity(USUAL_BYTES))
            .expect("every item can be written to memory")
    }

    /// `None` for a kind that this release does not know.
    pub fn decode(bytes: &[u8]) -> Option<Self> {
        postcard::from_bytes(bytes).ok()
    }
}

/// For an encoded [`Item::Sync`]. A census asks every member a small question, which is not worth a stream to each.
pub(crate) fn track_of_sync(item: &[u8]) -> Track {
    match item.len() <= SMALL_ITEM_BYTES {
        true => Track::Quick,
        false => Track::Sync,
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_later_release_may_add_fields_and_kinds() {
        let with_a_field = postcard::to_stdvec(&(Item::Started, "more")).unwrap();
        assert!(matches!(Item::decode(&with_a_field), Some(Item::Started)));
        let of_another_kind = postcard::to_stdvec(&(1000_u32, "more")).unwrap();
        assert!(Item::decode(&of_another_kind).is_none());
    }
}
