//! Who must be told what a node holds.
//!
//! If every holder told every member, a cut would cost a large cluster a message for each pair of nodes. But short writes nearly
//! always lie on a partition's owners and their stand-ins, and most members never read that partition. So each node of a large
//! cluster declares the partitions in which it is one of those: its **scope**. A member that reads none of them says so, and
//! is no longer told. All others are the node's **followers**.
//!
//! - Only a member's own word, about the present scope, excuses it. So whoever is new, silent or out of date is told.
//! - Before a node reads a partition, it follows all who have that in scope, by [calling](super::roll) them.
//! - It waits for each that is not silent. Any other that had the same write may have lost its disk.

use std::collections::BTreeSet;

use cartwheel_ring::{NodeId, Partition};

use super::{Holder, Peer, Peers, Standing};
use crate::message::Id;
use crate::serve::{Audience, Item, Scope};
use crate::timing::serve::{HOLDERS_WORD_LIFE, INTEREST_LIFE, LATE_WORK};
use crate::{Map, Time};

#[derive(Default)]
pub(super) struct Following {
    /// Each member's last word, and this node's own.
    scopes: Map<NodeId, Declared>,
    /// The partitions that this node reads, each with whether it has done so lately. It follows all who have one in scope.
    interests: Map<Partition, bool>,
    /// Those that it keeps following, read or not.
    owned: BTreeSet<Partition>,
    next_review: Time,
    /// Those that it has asked to follow again, and that have neither answered nor been found silent.
    pub awaited: BTreeSet<NodeId>,
    /// Those of them that were silent already and have been probed afresh, each with when its answer is overdue.
    hailed: Map<NodeId, Time>,
}

struct Declared {
    name: Id,
    /// Sorted.
    partitions: Box<[Partition]>,
}

impl Declared {
    fn has(&self, partition: Partition) -> bool {
        self.partitions.binary_search(&partition).is_ok()
    }
}

/// Whether this node follows a peer.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub(super) enum Follows {
    #[default]
    Yes,
    /// With the scope of which it has said so in this session.
    No(Option<Id>),
    /// It has been called, and has yet to say what it holds.
    Soon,
}

impl Peer {
    /// One of the two has begun another life, in which each takes the other for a follower.
    pub(super) fn forget_excuses(&mut self) {
        self.excused_from = None;
        if let Follows::No(scope) = &mut self.follows {
            *scope = None;
        }
    }
}

/// As a holder.
impl Peers {
    pub(in crate::serve) fn is_in(&self, audience: Audience, node: NodeId) -> bool {
        let scope = self.following.scopes.get(&self.me).map(|it| it.name);
        let is_excused = || (self.records.get(&node)).is_some_and(|it| it.excused_from == scope);
        node != self.me && (audience == Audience::Everybody || scope.is_none() || !is_excused())
    }

    /// The member has said that it reads nothing of a scope, or with `None` that it may.
    pub(in crate::serve) fn excuse(&mut self, node: NodeId, scope: Option<Id>) {
        self.record(node).excused_from = scope;
    }

    pub fn has_in_scope(&self, node: NodeId, partition: Partition) -> bool {
        (self.following.scopes.get(&node)).is_some_and(|it| it.has(partition))
    }
}

/// As a reader.
impl Peers {
    /// Whether every holder of the partition that is in reach has told this node so.
    pub fn knows_holders(&self, partition: Partition) -> bool {
        self.has_heard_all() && self.follows_all(partition)
    }

    /// Follows all who may hold the partition. Says whether a read that begins now will know of every short write in its reach.
    pub fn follow_partition(&mut self, partition: Partition) -> bool {
        if self.following.scopes.is_empty() {
            return true;
        }
        self.take_interest(partition);
        self.remind_holders(partition);
        self.follows_all(partition)
    }

    /// Whether some member that must yet say what it holds of these partitions is late, and not for a full link.
    pub fn is_word_late(&self, partitions: &[Partition]) -> bool {
        let may_hold = |node: NodeId| partitions.iter().any(|it| self.has_in_scope(node, *it));
        let mut awaited = self.following.awaited.iter();
        !self.is_congested()
            && awaited.any(|it| self.link(*it) != Standing::Prompt && may_hold(*it))
    }

    /// A holder that has a backer is never asked, and takes minutes to tell a crowd that it has let go. Adds read their lines until then.
    fn remind_holders(&mut self, partition: Partition) {
        for Holder { node, .. } in self.holders.of(partition) {
            if self.channel.is_in_crowd(node) && !self.is_congested() {
                let now = self.now;
                let peer = self.record(node);
                if peer.called.is_none() && now - peer.stated >= HOLDERS_WORD_LIFE {
                    peer.stated = now;
                    self.call(node);
                }
            }
        }
    }

    /// Clients come here for these, so their first reads must not have to wait.
    pub(in crate::serve) fn follow_owned(&mut self, owned: BTreeSet<Partition>) {
        owned.iter().for_each(|it| self.take_interest(*it));
        self.following.owned = owned;
    }

    fn take_interest(&mut self, partition: Partition) {
        if self.following.interests.insert(partition, true).is_none() {
            for node in self.with_in_scope(partition) {
                self.follow_again(node);
            }
        }
    }

    fn follows_all(&self, partition: Partition) -> bool {
        let following = &self.following;
        following.scopes.is_empty()
            || (following.interests.contains_key(&partition)
                && !(following.awaited.iter()).any(|it| self.has_in_scope(*it, partition)))
    }

    fn with_in_scope(&self, partition: Partition) -> BTreeSet<NodeId> {
        let scopes = self.following.scopes.iter();
        (scopes.filter(|(node, scope)| **node != self.me && scope.has(partition)))
            .map(|(node, _)| *node)
            .collect()
    }

    fn follow_again(&mut self, node: NodeId) {
        if matches!(self.record(node).follows, Follows::No(_)) {
            self.call(node);
        }
    }

    /// A strained node probes the silent so seldom that this one may have been back for long. So reads wait for one more probe.
    pub(super) fn await_hail(&mut self, node: NodeId) {
        self.channel.hail(node);
        let overdue = self.now + 2 * self.round_trip(node) + LATE_WORK;
        self.following.hailed.insert(node, overdue);
        self.following.awaited.insert(node);
    }

    /// One that has answered is awaited like any other.
    pub(super) fn review_hails(&mut self) {
        let Following {
            hailed, awaited, ..
        } = &mut self.following;
        hailed.retain(|node, overdue| {
            let is_silent = self.silent.contains(node);
            self.has_changed |= is_silent && self.now >= *overdue && awaited.remove(node);
            is_silent && self.now < *overdue
        });
    }

    pub(super) fn take_scope(&mut self, node: NodeId, scope: Option<Scope>) {
        let Some(Scope { name, partitions }) = scope else {
            self.following.scopes.remove(&node);
            return;
        };
        let partitions = partitions.partitions().collect();
        let earlier = (self.following.scopes).insert(node, Declared { name, partitions });
        if node != self.me {
            self.place(node);
        } else if earlier.is_none_or(|it| it.name != name) {
            self.with_scopes().into_iter().for_each(|it| self.place(it));
        }
        self.reconsider(node);
    }

    fn with_scopes(&self) -> BTreeSet<NodeId> {
        let all = self.following.scopes.keys().copied();
        all.filter(|it| *it != self.me).collect()
    }

    /// To a member with which it shares no partition, this node is one of a crowd: a hot cart's owners are asked by all.
    fn place(&mut self, node: NodeId) {
        let theirs = &self.following.scopes[&node].partitions;
        let is_in_crowd = !theirs.iter().any(|it| self.has_in_scope(self.me, *it));
        self.channel.set_crowd(node, is_in_crowd);
    }

    /// Follows the member if this node reads something of its scope, and otherwise stops.
    pub(super) fn reconsider(&mut self, node: NodeId) {
        let Some(scope) = self.following.scopes.get(&node).filter(|_| node != self.me) else {
            return;
        };
        let is_read = |it: &Partition| self.following.interests.contains_key(it);
        let name = scope.name;
        if scope.partitions.iter().any(is_read) {
            self.follow_again(node);
        } else if self.record(node).follows != Follows::No(Some(name)) {
            self.record(node).follows = Follows::No(Some(name));
            self.following.awaited.remove(&node);
            self.send(node, Item::Unfollow(name));
        }
    }

    /// Forgets the partitions that have not been read for a long time.
    pub(super) fn review_interests(&mut self) {
        if self.now < self.following.next_review {
            return;
        }
        let following = &mut self.following;
        following.next_review = self.now + INTEREST_LIFE;
        let before = following.interests.len();
        (following.interests).retain(|partition, is_read| {
            std::mem::take(is_read) || following.owned.contains(partition)
        });
        if following.interests.len() < before {
            for node in self.with_scopes() {
                self.reconsider(node);
            }
        }
    }
}
