//! Asking members what they hold, when this node may have missed being told.
//!
//! A holder tells each member once, and passes over one that is silent. So a node **calls the roll** when it starts or has
//! been paused, and reads nothing until every member has answered or is silent. It also asks each member that it hears of later.

use std::collections::BTreeSet;
use std::time::Duration;

use cartwheel_channel::HANDFUL;
use cartwheel_ring::NodeId;

use super::{Follows, Peers, Standing};
use crate::Time;
use crate::message::Id;
use crate::serve::{Request, Tag};
use crate::time::millis;
use crate::timing::serve::{LIST_SETTLES, LIST_SETTLES_PER_FOUNDER};

/// Beyond this many the silent are forgotten. If none is, a further one counts only once it is listed.
const MAX_UNLISTED: usize = 256;
/// How long a new node of a running cluster expects further members to turn up in its list.
const LIST_COMES: Duration = millis(2000);
const LIST_COMES_PER_MEMBER: Duration = millis(2);

impl Peers {
    pub fn call_roll(&mut self, id: Id, members: &[NodeId]) {
        self.roll = Tag { id, round: 0 };
        self.unheard.clear();
        members.iter().for_each(|node| self.add_to_roll(*node));
    }

    /// The member list has news of a member that is present, and that was not if it `is_stranger`. A node that
    /// `is_new_here` is still finding out who the members are.
    pub fn meet(&mut self, node: NodeId, is_stranger: bool, is_new_here: bool) {
        self.end_parting(node);
        self.unlisted.remove(&node);
        let is_stranger = is_stranger && node != self.me;
        if self.now >= self.list_grows_until {
            self.list_grows_since = self.now;
        }
        // In a cluster that is at work the whole list soon comes. Any later strangers are joiners, of which there may be no end.
        let has_had_time = self.has_met_a_voter()
            && self.now - self.list_grows_since
                >= LIST_COMES + LIST_COMES_PER_MEMBER * self.members as u32;
        if is_stranger && (is_new_here || self.now < self.list_grows_until) && !has_had_time {
            let for_size =
                LIST_SETTLES_PER_FOUNDER * self.members as u32 * self.is_founding().into();
            self.list_grows_until = self.now + LIST_SETTLES.max(for_size);
        }
        let peer = self.record(node);
        peer.lacks_disk &= peer.run.is_some();
        peer.is_stranger |= is_stranger;
        if is_new_here && peer.run.is_none() {
            self.add_to_roll(node);
        } else if is_stranger {
            self.call(node);
        }
    }

    /// A node has spoken on the channel, and gossip has yet to bring news of its join. It may read and hold like any member.
    pub fn note_unlisted(&mut self, node: NodeId) {
        self.end_parting(node);
        if self.unlisted.len() == MAX_UNLISTED && !self.unlisted.contains(&node) {
            self.unlisted.retain(|it| !self.silent.contains(it));
        }
        if self.unlisted.len() < MAX_UNLISTED && node != self.me {
            self.unlisted.insert(node);
        }
    }

    pub fn unlisted(&self) -> &BTreeSet<NodeId> {
        &self.unlisted
    }

    /// Whether this is a new node of a large cluster, whose ring is still changing. Under each such ring a write would make more holders.
    pub fn is_list_growing(&self) -> bool {
        self.is_large() && self.now < self.list_grows_until
    }

    /// Whether a large cluster is being founded: many members have said that they have never voted, and none that it has. Then only
    /// an owner can have a copy that is fit to read.
    pub fn is_founding(&self) -> bool {
        self.novices.0 > HANDFUL && self.now < self.novices.1
    }

    /// Whether the founders are still finding each other, which fills their links. A write that is late then stays where it is.
    pub fn are_founders_meeting(&self) -> bool {
        self.is_founding() && self.is_list_growing()
    }

    /// Some member votes.
    pub fn end_founding(&mut self) {
        self.novices.1 = Time::default();
    }

    pub fn has_met_a_voter(&self) -> bool {
        self.novices.1 == Time::default()
    }

    /// Whether every member has answered the roll or is silent. Until then there may be holders that are not known.
    pub fn has_heard_all(&self) -> bool {
        self.unheard.is_empty() && !self.is_list_growing()
    }

    /// Whether it has answered a call that was made `since` then. If none is under way, it is called.
    pub fn has_said_what_it_holds(&mut self, node: NodeId, since: Time) -> bool {
        let peer = self.record(node);
        if peer.called.is_none() && peer.last_called < since {
            self.call(node);
        }
        self.record(node).called.is_none()
    }

    /// Whether this node has met a member that may have voted before it was heard of, since this was last asked.
    pub fn take_oversight(&mut self) -> bool {
        std::mem::take(&mut self.has_overlooked_a_voter)
    }

    pub(super) fn hear_present(&mut self, from: NodeId, tag: Tag, has_moved_in: bool) {
        self.hear_quorums(from, None);
        if tag.round == self.record(from).calls {
            self.has_changed |=
                tag.id == self.roll.id && self.unheard.remove(&from) && self.unheard.is_empty();
            if !self.unheard.contains(&from) {
                self.has_changed |= self.following.awaited.remove(&from);
                self.has_changed |= self.has_failed_holders();
                let peer = self.record(from);
                peer.called = None;
                if peer.follows == Follows::Soon {
                    peer.follows = Follows::Yes;
                }
                self.reconsider(from);
            }
        }
        self.novices.0 += usize::from(self.record(from).is_stranger);
        if has_moved_in {
            self.end_founding();
        }
        self.get_to_know(from, has_moved_in);
    }

    /// It is silent. It still owes its answer.
    pub(super) fn excuse_from_roll(&mut self, node: NodeId) {
        self.unheard.remove(&node);
        self.following.awaited.remove(&node);
        self.get_to_know(node, true);
    }

    /// It has begun another life.
    pub(super) fn call_again(&mut self, node: NodeId) {
        if self.record(node).called.is_some() {
            self.call(node);
        }
    }

    pub(super) fn strike_off_roll(&mut self, node: NodeId) {
        self.unlisted.remove(&node);
        self.unheard.remove(&node);
        self.following.awaited.remove(&node);
        self.record(node).called = None;
    }

    fn get_to_know(&mut self, node: NodeId, may_have_voted: bool) {
        let was_stranger = std::mem::take(&mut self.record(node).is_stranger);
        self.has_overlooked_a_voter |= was_stranger && may_have_voted;
    }

    fn add_to_roll(&mut self, node: NodeId) {
        let is_due = match self.link(node) {
            _ if node == self.me => false,
            Standing::Silent => Some(self.life(node)) != self.record(node).called,
            _ => self.unheard.insert(node),
        };
        if is_due {
            self.call(node);
        }
    }

    pub(super) fn call(&mut self, node: NodeId) {
        let now = self.now;
        let peer = self.record(node);
        peer.last_called = now;
        (peer.called, peer.calls) = (Some(peer.life), peer.calls.wrapping_add(1));
        let round = peer.calls;
        if peer.follows != Follows::Yes {
            peer.follows = Follows::Soon;
            if peer.link != Standing::Silent {
                self.following.awaited.insert(node);
            } else if self.is_strained() {
                self.await_hail(node);
            }
        }
        self.tell_quorums(node);
        self.follow_up(node, Tag { round, ..self.roll }, Request::Roll);
    }
}
