//! Finding out about peers before a request needs them.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::{Duty, Peers, Standing};
use crate::serve::{Concern, Item, Request, ToReplica};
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

    /// Gossip has timed a round trip. If the channel would have taken that for silence, links have slowed since it last used
    /// them, and it measures them all afresh. Otherwise a holder would pass over members that are in its reach.
    pub fn note_round_trip(&mut self, node: NodeId, took: Duration) {
        if self.link(node) == Standing::Prompt && took > self.channel.patience(node) {
            self.probe_members(Concern::Delay);
        }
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

    /// Work keeps away from a slow link, so nothing else would show that it has recovered.
    pub(super) fn time_laggards_again(&mut self) {
        if self.now - self.retimed >= 5 * pause_between_sweeps(Concern::Delay, self.laggards.len())
        {
            self.retimed = self.now;
            self.laggards.retain(|it| !self.silent.contains(it));
            self.laggards.iter().for_each(|it| self.channel.call(*it));
            // Another slow answer brings one back.
            self.laggards.retain(|it| self.records[it].is_far);
        }
    }

    /// For when a cut may have healed, or a write needs it to have.
    pub(in crate::serve) fn recall_the_silent(&mut self) {
        if self.now >= self.next_recall {
            self.next_recall = self.now + RECALL_PAUSE;
            self.silent.iter().for_each(|node| self.channel.call(*node));
        }
    }
}
