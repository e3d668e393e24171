//! Finding out about peers before a request needs them.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{Duty, Peers, Standing};
use crate::message::Id;
use crate::serve::{Concern, Item, Request, Tag, ToReplica};
use crate::timing::serve::{PROBE_PAUSE, RECALL_PAUSE};

/// Between two rounds of so many members. So a node probes 250 a second at most for a delay, and 2,000 for a cut, however
/// many writes wait and however often it is alarmed.
fn pause_between_sweeps(concern: Concern, members: usize) -> Duration {
    let micros_each = match concern {
        Concern::Delay => 4000,
        Concern::Cut => 500,
    };
    PROBE_PAUSE.max(Duration::from_micros(micros_each * members as u64))
}

impl Peers {
    /// Makes the peer show whether it answers. The channel goes on probing one that does not.
    pub fn probe(&mut self, node: NodeId) {
        let (now, me) = (self.now, self.me);
        let peer = self.record(node);
        if node == me || now < peer.next_probe {
            return;
        }
        (peer.next_probe, peer.is_probed) = (now + PROBE_PAUSE, true);
        match peer.link {
            Standing::Prompt => _ = self.channel.step(node),
            _ => self.channel.call(node),
        }
    }

    /// Has every member probed, as the turn ends or soon after.
    pub fn probe_members(&mut self, concern: Concern) {
        self.concern = self.concern.max(Some(concern));
    }

    pub fn sweep(&mut self, members: &[NodeId]) {
        let is_due =
            |it: &mut Concern| self.now - self.swept >= pause_between_sweeps(*it, members.len());
        if self.concern.take_if(is_due).is_some() {
            self.swept = self.now;
            for &node in members {
                if node != self.me && self.link(node) == Standing::Prompt {
                    self.channel.step(node);
                }
            }
        }
    }

    /// Has a peer probe every member, unless it is too soon for that.
    pub(in crate::serve) fn alarm(&mut self, node: NodeId, concern: Concern, members: usize) {
        let (now, me) = (self.now, self.me);
        let peer = self.record(node);
        if node != me && now - peer.alarmed >= pause_between_sweeps(concern, members) {
            peer.alarmed = now;
            self.send(node, Item::Alarm(concern));
        }
    }

    /// Has every member write to its disk, which shows who is prompt at that. Says whether it was time to.
    pub fn search(&mut self, members: &[NodeId]) -> bool {
        let pause = pause_between_sweeps(Concern::Delay, members.len()).max(2 * PROBE_PAUSE);
        if self.now - self.searched < pause {
            return false;
        }
        self.searched = self.now;
        for &node in members {
            if !self.owes(node, Duty::Storing)
                && self.standing(node, Duty::Untimed) == Standing::Prompt
            {
                self.owe(node, Duty::Storing, self.roll);
                self.send(
                    node,
                    Item::Request(self.roll, Request::Replica(ToReplica::Sync)),
                );
            }
        }
        true
    }

    /// One silent peer is back, so a cut may have healed.
    pub(super) fn recall_the_silent(&mut self) {
        if self.now >= self.next_recall {
            self.next_recall = self.now + RECALL_PAUSE;
            self.silent.iter().for_each(|node| self.channel.call(*node));
        }
    }

    /// Holders may have passed this node over, since it was not running. So it asks every member for its state.
    pub fn call_roll(&mut self, id: Id, members: &[NodeId]) {
        self.roll = Tag { id, round: 0 };
        self.unheard.clear();
        members.iter().for_each(|node| self.add_to_roll(*node));
    }

    /// The member list has news of a member that is present. A node that `is_new_here` is still finding out who the members are.
    pub fn meet(&mut self, node: NodeId, is_new_here: bool) {
        let peer = self.record(node);
        peer.lacks_disk &= peer.run.is_some();
        if is_new_here && peer.run.is_none() {
            self.add_to_roll(node);
        }
    }

    fn add_to_roll(&mut self, node: NodeId) {
        if node != self.me && (self.link(node) == Standing::Silent || self.unheard.insert(node)) {
            self.follow_up(node, self.roll, Request::Roll);
        }
    }

    /// Whether every member has answered the roll or is silent. Until then there may be holders that are not known.
    pub fn has_heard_all(&self) -> bool {
        self.unheard.is_empty()
    }
}
