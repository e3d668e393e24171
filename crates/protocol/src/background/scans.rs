//! Which rows a chore will scan.
//!
//! The pacer counts bytes on the wire, and a few of those can ask for dozens of reads of a cold disk. So a
//! driver is told of them in advance, and may make them on another thread first. It is only advice.

use std::ops::Range;

use bytes::Bytes;
use cartwheel_ring::{Layout, Partition};

use super::serve::MAX_NAMED;
use crate::message::{Body, HandoffStep, Message, RepairMessage};
use crate::store::{HashRange, LOAD_BYTES};

/// More than any chore of a sound peer looks at, unless its rows are huge.
const MOST_BYTES: usize = 512 << 10;

/// Ranges of the disk, in the order in which they are read.
pub struct Scans {
    pub ranges: Vec<Range<Bytes>>,
    /// Reading ends after about this much.
    pub bytes: usize,
}

impl Scans {
    /// What the node will scan when it receives this.
    pub fn to_receive(layout: &Layout, message: &Message) -> Option<Self> {
        match &message.0 {
            Body::Background(RepairMessage::Fetch { partition, stretches, resume, .. }) => {
                let from = resume.as_ref().map_or(0, |bookmark| layout.position_of(&bookmark.key));
                let rest = stretches.iter().filter(|stretch| stretch.last() >= from);
                let rest = rest.map(|stretch| HashRange::between(stretch.first().max(from), stretch.last()));
                Self::of(*partition, rest, LOAD_BYTES)
            }
            Body::Background(RepairMessage::Hand {
                partition,
                step: HandoffStep::Survey { stretches, .. },
                ..
            }) => Self::of(*partition, stretches.iter().map(|(stretch, _)| *stretch), MOST_BYTES),
            Body::Background(RepairMessage::Hand {
                partition,
                step: HandoffStep::Offer { positions, .. },
                ..
            }) => {
                let places = positions.iter().map(|position| HashRange::at(position.0));
                Self::of(*partition, places, MOST_BYTES)
            }
            _ => Self::for_reply_to(message),
        }
    }

    /// What it will scan when this, which it is sending, is answered. Both ends describe the same branches.
    pub fn for_reply_to(message: &Message) -> Option<Self> {
        let Body::Background(RepairMessage::Describe { partition, branches, .. }) = &message.0 else {
            return None;
        };
        Self::of(*partition, branches.iter().copied().filter(|branch| branch.is_narrow()), MOST_BYTES)
    }

    fn of(partition: Partition, stretches: impl Iterator<Item = HashRange>, bytes: usize) -> Option<Self> {
        let ranges: Vec<_> = stretches.take(MAX_NAMED).map(|stretch| stretch.on_disk(partition)).collect();
        (!ranges.is_empty()).then_some(Self { ranges, bytes })
    }
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::message::Id;
    use crate::store::Lens;

    /// A wider branch is described from the leaves, and reading it ahead would be half a megabyte wasted.
    #[test]
    fn only_branches_that_are_described_from_rows_are_read_ahead() {
        let (partition, leaf) = (Partition(3), HashRange::between(0, (1 << 24) - 1));
        let ranges = |branches| {
            let describe = RepairMessage::Describe { id: Id(1), partition, lens: Lens::Whole, branches };
            Scans::for_reply_to(&Message(Body::Background(describe))).map(|scans| scans.ranges)
        };
        assert_eq!(ranges(vec![HashRange::ALL]), None);
        assert_eq!(
            ranges(vec![HashRange::between(0, (1 << 28) - 1), leaf]),
            Some(vec![leaf.on_disk(partition)])
        );
    }
}
