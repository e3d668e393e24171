//! The time up to which every saved renewal is within a sweep's sight. Only deadlines before it may be destroyed.
//!
//! A renewal is saved on any W nodes. One that an owner has is found by asking that owner. One that a fallback has is
//! found once it has been handed to a majority of the owners. So each pong says how far its sender has got with that,
//! and the **horizon** is the time that the slowest member has cleared.
//!
//! Up to W − 1 members that are down can be left out, since some other node has each of their renewals. That is so only
//! if no other disk has been lost since they were last cleared. Any restart may be on an old disk, so after a restart or
//! a removal the horizon waits until they are back, or removed too. And a key's own owner is not left out, since it hands
//! nothing over, and the fallback that had the other copy may be lost. That cannot be if there have never been fallbacks.
//!
//! No node's clock is compared with another's. A member that is behind names a moment on its own clock, and a later pong
//! says that it has got past that.

#[cfg(test)]
mod model;

use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Absence, NodeId};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::volumes::{Said, Volumes};
use crate::membership::View;
use crate::message::Id;
use crate::time::millis;
use crate::{Map, Time};

/// A renewal that was worked out before the deadline holds if it is saved within this long after it.
pub const RENEWAL_GRACE: Duration = millis(3000);

/// How far a member has got with handing over what it holds for others. Both times are on its own clock.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Handover {
    /// Tells one life of its disk from the next.
    pub run: Id,
    pub now: Time,
    /// A majority of the owners has been given every row that it held before this. `None` if it holds none.
    pub done_before: Option<Time>,
}

/// What a pong says of its sender's disk. Level 13 has only the first two, as an option.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) enum DiskNews {
    Unreadable,
    Plain(Handover),
    /// Only while some disk is absent.
    Burdened(Handover, Burdens),
}

/// Why the rows of a member's own partitions may be on too few disks. [Absences](super::volumes) wait for that, and the horizon does not.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Burdens {
    pub is_catching_up: bool,
    pub holds_short_writes: bool,
}

/// When a ping was sent.
#[derive(Debug, Clone, Copy, Default)]
pub(crate) struct Asked {
    pub sent: Time,
    /// This had truly come by then.
    pub agreed: Timestamp,
}

/// What one member's pongs have said.
struct Account {
    run: Id,
    /// The latest ping by whose arrival all that it held has been handed over.
    cleared: Option<Asked>,
    /// A later ping, and when that arrived.
    pending: Option<(Asked, Time)>,
    said: Said,
}

/// One account for each member.
#[derive(Default)]
pub(crate) struct Horizon {
    accounts: Map<NodeId, Account>,
    /// When this node last learnt that some disk may have been lost.
    doubted: Time,
    /// As [`Handover::done_before`], for this node, and for the life of its disk that is named.
    pub own_done_before: Option<(Id, Time)>,
    pub volumes: Volumes,
    /// This node did at its last beat.
    pub holds_short_writes: bool,
    /// Reads are degraded until the horizon has passed this.
    pub wanted: Option<Timestamp>,
}

/// What a sweep may destroy.
#[derive(Debug, Clone, Default)]
pub(crate) struct Clearance {
    /// Deadlines before this.
    pub horizon: Timestamp,
    /// But only if each of these owners votes, on the disk that the horizon counts on.
    pub voters: SmallVec<[(NodeId, Option<Id>); 3]>,
}

impl Horizon {
    /// `asked` is `None` if the member lists others than this node does, since those may hold renewals too.
    pub fn heard(&mut self, member: NodeId, asked: Option<Asked>, handover: Handover, now: Time) {
        let run = handover.run;
        if self.accounts.get(&member).is_none_or(|it| it.run != run) {
            self.doubt(now);
            let (cleared, pending) = (None, None);
            let account = Account {
                run,
                cleared,
                pending,
                said: Said::default(),
            };
            self.accounts.insert(member, account);
        }
        let (Some(asked), Some(account)) = (asked, self.accounts.get_mut(&member)) else {
            return;
        };
        let is_done = |arrived: Time| handover.done_before.is_none_or(|done| arrived < done);
        let earlier = account.pending.take_if(|(_, arrived)| is_done(*arrived));
        let mut cleared = earlier.map(|(asked, _)| asked);
        if is_done(handover.now) {
            cleared = Some(asked);
        } else {
            account.pending.get_or_insert((asked, handover.now));
        }
        let all = account.cleared.into_iter().chain(cleared);
        account.cleared = all.max_by_key(|asked| asked.sent);
    }

    /// Some disk may have been lost.
    pub fn doubt(&mut self, now: Time) {
        self.doubted = now;
    }

    /// Call after [`Self::heard`], with the rest of that pong.
    pub fn heard_burdens(&mut self, member: NodeId, sent: Time, burdens: Burdens) {
        let Some(Account { cleared, said, .. }) = self.accounts.get_mut(&member) else {
            return;
        };
        if !burdens.holds_short_writes {
            said.cleared = said.cleared.max(cleared.unwrap_or_default().sent.min(sent));
        }
        let latest = match burdens.is_catching_up {
            true => &mut said.catching_up,
            false => &mut said.caught_up,
        };
        *latest = sent.max(*latest);
    }

    /// The absences that can be closed, since what was on their disks is on enough others.
    pub fn review_volumes(&mut self, view: &View, w: usize) -> Vec<Absence> {
        let said = |member| self.accounts.get(&member).map(|it| it.said);
        (self.volumes).review(view, w, |it| said(it).unwrap_or_default())
    }

    pub fn forget(&mut self, member: NodeId) {
        self.accounts.remove(&member);
    }

    fn cleared(&self, member: NodeId) -> Option<Asked> {
        self.accounts.get(&member)?.cleared
    }

    /// The deadlines that this member is not in the way of are those before this.
    pub fn of(&self, member: NodeId) -> Timestamp {
        let agreed = self.cleared(member).unwrap_or_default().agreed;
        Timestamp(agreed.0.saturating_sub(RENEWAL_GRACE.as_millis() as u64))
    }

    /// Whether the member could be left out if it went down now.
    pub fn can_spare(&self, member: NodeId) -> bool {
        self.cleared(member)
            .is_some_and(|asked| asked.sent > self.doubted)
    }

    /// For a key with these owners, if `spare` members may be left out, of those that `may_leave_out`.
    pub fn clearance(
        &self,
        members: &[NodeId],
        owners: &[NodeId],
        spare: usize,
        may_leave_out: impl Fn(NodeId) -> bool,
    ) -> Clearance {
        let is_away = |member: &NodeId| may_leave_out(*member) && self.can_spare(*member);
        let mut away = Vec::from_iter(members.iter().copied().filter(is_away));
        away.sort_unstable_by_key(|member| (self.of(*member), *member));
        away.truncate(spare);
        let counts = |member: &&NodeId| !away.contains(member);
        let horizons = members.iter().filter(counts).map(|member| self.of(*member));
        let voter = |owner: &NodeId| (*owner, self.accounts.get(owner).map(|it| it.run));
        Clearance {
            horizon: horizons.min().unwrap_or_default(),
            voters: owners.iter().filter(counts).map(voter).collect(),
        }
    }
}
