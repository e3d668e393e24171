//! Finding out about peers before a request needs them.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{Peers, Standing};
use crate::message::Id;
use crate::serve::{Request, Tag};
use crate::timing::serve::{PROBE_PAUSE, RECALL_PAUSE};

/// So a node probes 2,000 members a second at most, however often it is alarmed.
const SWEEP_PAUSE_PER_MEMBER: Duration = Duration::from_micros(500);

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
    pub fn probe_members(&mut self) {
        self.is_alarmed = true;
    }

    pub fn sweep(&mut self, members: &[NodeId]) {
        if self.now >= self.next_sweep && std::mem::take(&mut self.is_alarmed) {
            self.next_sweep =
                self.now + (2 * PROBE_PAUSE).max(SWEEP_PAUSE_PER_MEMBER * members.len() as u32);
            for &node in members {
                if node != self.me && self.link(node) == Standing::Prompt {
                    self.channel.step(node);
                }
            }
        }
    }

    /// Whether the peer is due an alarm, which then counts as sent.
    pub(in crate::serve) fn take_alarm(&mut self, node: NodeId) -> bool {
        let (now, me) = (self.now, self.me);
        let peer = self.record(node);
        let is_due = node != me && peer.link == Standing::Prompt && now >= peer.next_alarm;
        if is_due {
            peer.next_alarm = now + RECALL_PAUSE;
        }
        is_due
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
