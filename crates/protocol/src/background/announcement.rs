//! Telling every member that this node has started.
//!
//! A node cannot tell a restart from a start on an older copy of its disk, and such a disk has lost hints for any partition.
//! So each member that hears of a start makes a round of [settling](super::settling), and the node that started is not settled
//! until all those in reach have heard. One that is out of reach is told when it is back.
//!
//! A full link drops nearly every datagram, and a member whose answers are lost would begin a round at each repeat. So some
//! repeats go by stream, and their answers come back the same way.

use std::collections::{BTreeMap, BTreeSet};
use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::message::RepairMessage;
use crate::store::Digest;
use crate::time::millis;
use crate::{Time, Traffic};

/// So 600 members are told in 15 s, and a whole cluster may start at once.
const TOLD_PER_BEAT: usize = 4;
const TELL_AGAIN_AFTER: Duration = millis(1000);
/// One try in so many goes by stream. The others do not, since some paths pass only datagrams.
const TRIES_PER_STREAM: u32 = 3;

#[derive(Default)]
struct Untold {
    due: Time,
    tries: u32,
}

#[derive(Default)]
pub(super) struct Announcement {
    /// The member list that `untold` was worked out from.
    members: Digest,
    told: BTreeSet<NodeId>,
    untold: BTreeMap<NodeId, Untold>,
    /// The node has caught up, so a member that it does not list has joined since it started.
    lists_all: bool,
}

impl Announcement {
    pub fn beat(&mut self, local: &mut Local) {
        // A new disk has lost nothing, unless its name had another. The member list shows that.
        if local.is_first_run || !local.view.founded || local.phase().is_gone() {
            return self.untold.clear();
        }
        if std::mem::replace(&mut self.members, local.view.digest()) != local.view.digest() {
            self.untold.retain(|node, _| local.view.is_present(*node));
            for &node in local.view.present().iter().filter(|_| !self.lists_all) {
                if node != local.me && !self.told.contains(&node) {
                    self.untold.entry(node).or_default();
                }
            }
        }
        self.lists_all |= local.partitions.catching_up().is_empty() && self.untold.is_empty();
        let is_due =
            |(node, it): &(&NodeId, &Untold)| it.due <= local.now && !local.is_down(**node);
        // Each node begins after its own id, so that they do not all call the same members.
        let turn =
            |(node, it): (&NodeId, &Untold)| (it.due, node.0.wrapping_sub(local.me.0), *node);
        let mut due = Vec::from_iter(self.untold.iter().filter(is_due).map(turn));
        due.sort_unstable();
        for (.., node) in due.into_iter().take(TOLD_PER_BEAT) {
            let untold = self.untold.entry(node).or_default();
            untold.due = local.now + TELL_AGAIN_AFTER;
            untold.tries = (untold.tries + 1) % TRIES_PER_STREAM;
            let traffic = match untold.tries {
                0 => Traffic::Ordered,
                _ => Traffic::Gossip,
            };
            local.ask(node, traffic, RepairMessage::Started { run: local.run });
        }
    }

    pub fn heard_by(&mut self, node: NodeId) {
        if self.untold.remove(&node).is_some() {
            self.told.insert(node);
        }
    }

    /// Whether a member in reach has yet to hear.
    pub fn is_owed(&self, local: &Local) -> bool {
        self.untold.keys().any(|node| !local.is_down(*node))
    }
}
