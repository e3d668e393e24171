//! How an episode gets a backer again.
//!
//! One write from another home leaves an episode without one. Every read of its partitions must then ask the holder too, and merge
//! a hint, which can double its cost. That would last through the whole outage and rejoin. But the owners in reach pull the
//! holder's hints, and so soon have that write as well.

use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use crate::message::Id;
use crate::serve::Voter;
use crate::time::millis;
use crate::{Map, Time};

/// A backer is named again only after this long without a write that it lacked, since the next such write must wait until all have
/// heard of its loss. Another becomes the usual one if that has sent nothing for as long.
const CALM: Duration = millis(2000);

/// Gives an owner's run, if it has confirmed in that run all that this node had of some partitions, each in some batch.
pub(super) type Pulled<'a> = &'a dyn Fn(NodeId, &Map<Partition, u64>) -> Option<Id>;

#[derive(Default)]
pub(super) struct Backing {
    /// The voter that most writes come from, and when the last did.
    usual: Option<(Voter, Time)>,
    /// The partitions with writes that it did not send, each with the batch that has the last.
    lacked: Map<Partition, u64>,
    last_lacked: Time,
}

impl Backing {
    /// Takes note of a write to one of the `short` partitions, which have the batches of their last writes.
    pub fn note(
        &mut self,
        backer: Option<Voter>,
        partition: Partition,
        short: &Map<Partition, u64>,
        now: Time,
    ) {
        match (backer, self.usual) {
            (Some(backer), Some((usual, _))) if backer == usual => self.usual = Some((usual, now)),
            (Some(backer), usual) if usual.is_none_or(|(_, sent)| now - sent >= CALM) => {
                self.usual = Some((backer, now));
                (self.lacked, self.last_lacked) = (short.clone(), now);
            }
            _ => {
                self.lacked.insert(partition, short[&partition]);
                self.last_lacked = now;
            }
        }
    }

    /// One of the `owners` that now has every write to the `short` partitions. If writes still come, only their sender will do.
    pub fn regain(
        &mut self,
        owners: &[NodeId],
        short: &Map<Partition, u64>,
        now: Time,
        pulled: Pulled,
    ) -> Option<Voter> {
        if now - self.last_lacked < CALM {
            return None;
        }
        self.lacked.retain(|it, _| short.contains_key(it));
        let backer = match self.usual {
            Some((usual, _)) if pulled(usual.node, &self.lacked) == Some(usual.run) => usual,
            Some((_, sent)) if now - sent < CALM => return None,
            _ => owners.iter().find_map(|&node| {
                let run = pulled(node, short)?;
                self.usual = Some((Voter { node, run }, Time::default()));
                Some(Voter { node, run })
            })?,
        };
        self.lacked.clear();
        Some(backer)
    }
}
