//! A background request that is waiting for room on its link, or for its reply.
//!
//! It travels on the channel, so it is sent once, and being late is never held against it. It ends with its session, or with the life
//! of its peer's disk. One that is very late is **stalled**: it goes on waiting, but other work no longer waits for it.

use cartwheel_channel::{Fate, Position};
use cartwheel_ring::NodeId;

use crate::item::{Item, track_of_sync};
use crate::local::Local;
use crate::message::{Id, RepairMessage};
use crate::pacing::links;
use crate::serve::Life;
use crate::timing::background::{GIVE_UP_SILENCE, OVERDUE, PULL_INTERVAL, STALLED_AFTER};
use crate::{Time, Traffic};

/// What is set aside for a reply before its size is known, and for each group of roots in it.
const REPLY_BYTES: usize = 128;
const GROUP_BYTES: usize = 64;

/// One request, from when it is made until it is answered.
pub(super) struct PendingRequest {
    peer: NodeId,
    id: Id,
    item: Vec<u8>,
    stage: Stage,
    /// When it was sent, or since when it may be.
    since: Time,
    /// On the link, for the reply.
    set_aside: i64,
}

enum Stage {
    /// The node has asked itself.
    Own,
    HeldBack,
    Sent {
        position: Position,
        life: Life,
        called: Time,
    },
}

/// No reply will come.
pub(super) struct PeerGone;

impl PendingRequest {
    pub fn send(
        local: &mut Local,
        peer: NodeId,
        request: impl FnOnce(Id) -> RepairMessage,
    ) -> Self {
        let id = local.new_id();
        let request = request(id);
        let groups = match &request {
            RepairMessage::Compare { groups, .. } => groups.len(),
            _ => 0,
        };
        let stage = if peer == local.me {
            local.send(peer, Traffic::Background, request.clone());
            Stage::Own
        } else {
            Stage::HeldBack
        };
        let mut pending = Self {
            peer,
            id,
            item: Item::Sync(request).encode(),
            stage,
            since: local.now,
            set_aside: (REPLY_BYTES + GROUP_BYTES * groups) as i64,
        };
        _ = pending.advance(local);
        pending
    }

    pub fn id(&self) -> Id {
        self.id
    }

    /// The reply has been paid for, so what was set aside for it is free.
    pub fn answered(&mut self, local: &mut Local) {
        let set_aside = std::mem::take(&mut self.set_aside);
        local.links.pay(local.view.dc_of(self.peer), -set_aside);
    }

    pub fn is_stalled(&self, local: &Local) -> bool {
        let waited = local.now - self.since;
        matches!(self.stage, Stage::Sent { .. })
            && (waited >= STALLED_AFTER || waited >= OVERDUE && local.is_down(self.peer))
    }

    pub fn advance(&mut self, local: &mut Local) -> Result<(), PeerGone> {
        let (peer, item) = (self.peer, &self.item);
        if local.now - self.since >= OVERDUE && is_gone(local, peer) {
            return Err(PeerGone);
        }
        match &mut self.stage {
            Stage::Own => {}
            Stage::HeldBack if local.now < self.since => {}
            Stage::HeldBack if peer == local.me => return Err(PeerGone),
            Stage::HeldBack => {
                let price = links::on_channel(item.len()) + self.set_aside;
                if local.links.admit(local.view.dc_of(peer), self.since, price) {
                    self.since = local.now;
                    self.stage = Stage::Sent {
                        position: local.peers.channel.send(peer, track_of_sync(item), item),
                        life: local.peers.life(peer),
                        called: local.now,
                    };
                }
            }
            Stage::Sent {
                position,
                life,
                called,
            } => {
                let fate = local.peers.channel.fate(*position);
                let is_unserved = fate == Fate::Acknowledged && local.peers.lacks_disk(peer);
                if fate == Fate::Void || is_unserved || local.peers.life(peer) != *life {
                    return Err(PeerGone);
                }
                // A peer can take a request and then lose the session, which only a probe would show.
                if local.now - *called >= 2 * PULL_INTERVAL && !local.is_down(peer) {
                    *called = local.now;
                    local.peers.channel.call(peer);
                }
            }
        }
        Ok(())
    }
}

/// Whether no reply is to be expected of a peer. A former member hands its rows over with requests of its own.
pub(super) fn is_gone(local: &Local, peer: NodeId) -> bool {
    let has_left = local
        .view
        .members()
        .get(peer)
        .is_none_or(|member| member.phase.is_gone());
    let is_silent = local.detector.silence(peer, local.now) >= GIVE_UP_SILENCE;
    has_left || (is_silent && !local.detector.may_yet_answer(peer, local.now))
}
