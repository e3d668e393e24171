//! Telling every member that this node has started.
//!
//! A node cannot tell a restart from a start on an older copy of its disk, and such a disk has lost hints for any partition.
//! So each member that hears of a start makes a round of [settling](super::settling), and the node that started is not settled
//! until all those in reach have heard. One that is out of reach is told when it is back.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_channel::{Fate, Position, Track};
use cartwheel_ring::NodeId;

use crate::item::Item;
use crate::local::Local;

use crate::store::Digest;

/// So 600 members are told in 15 s, and a whole cluster may start at once.
const TOLD_PER_BEAT: usize = 4;

#[derive(Default)]
pub(super) struct Announcement {
    /// The member list that `untold` was worked out from.
    members: Digest,
    told: BTreeSet<NodeId>,
    /// With where the news is on the channel, once it has been sent.
    untold: BTreeMap<NodeId, Option<Position>>,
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
        self.untold.retain(|node, sent| {
            sent.take_if(|sent| local.peers.channel.fate(*sent) == Fate::Void);
            let has_heard =
                sent.is_some_and(|sent| local.peers.channel.fate(sent) == Fate::Acknowledged);
            self.told.extend(has_heard.then_some(*node));
            !has_heard
        });
        self.lists_all |= local.partitions.catching_up().is_empty() && self.untold.is_empty();
        // Each node begins after its own id, so that they do not all call the same members.
        let in_turn = self
            .untold
            .range(local.me..)
            .chain(self.untold.range(..local.me));
        let due = in_turn.filter(|(node, sent)| sent.is_none() && !local.is_down(**node));
        for node in Vec::from_iter(due.map(|(node, _)| *node).take(TOLD_PER_BEAT)) {
            let sent = local
                .peers
                .channel
                .send(node, Track::Quick, &Item::Started.encode());
            self.untold.insert(node, Some(sent));
        }
    }

    pub fn untold(&self) -> usize {
        self.untold.len()
    }

    /// Whether a member in reach has yet to hear.
    pub fn is_owed(&self, local: &Local) -> bool {
        self.untold.keys().any(|node| !local.is_down(*node))
    }
}
