//! A background request that is waiting for its reply, or for room on its link.
//!
//! Being late is never held against it. It is sent again only when a [marker](super::markers) proves it lost, and
//! given up only when its peer is gone. One that is very late is **stalled**: it goes on waiting, but other work no
//! longer waits for it. One that is lost again and again is **hopeless**, and whoever made it can go on without it.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::backoff::Backoff;
use crate::local::Local;
use crate::message::{Id, RepairMessage};
use crate::pacing::links;
use crate::pacing::markers::{self, Fate};
use crate::store::HashRange;
use crate::timing::background::{GIVE_UP_SILENCE, OVERDUE, STALLED_AFTER};
use crate::{Time, Traffic};

/// What is set aside for a reply before its size is known: for each thing that the request names.
const DESCRIPTION_BYTES: usize = 128;
const ROW_BYTES: usize = 256;
const LEAF_BYTES: usize = 1 << 10;
const BRANCH_BYTES: usize = 16 << 10;

/// A request is hopeless when it has been lost this often, though its peer echoes markers.
const MOST_TRIES: u32 = 4;

/// One request, from when it is made until it is answered.
pub(super) struct PendingRequest {
    peer: NodeId,
    id: Id,
    request: RepairMessage,
    bytes: i64,
    /// How often it has been sent, and when that was first and last.
    tries: u32,
    first_sent: Time,
    last_sent: Time,
    is_in_flight: bool,
    /// In flight, when it is overdue. Otherwise, when it may be sent.
    due: Time,
    /// On the link, for the replies to the tries so far.
    set_aside: i64,
}

/// The peer has been silent for long, has left the cluster, or has lost the use of its disk.
pub(super) struct PeerGone;

impl PendingRequest {
    pub fn send(
        local: &mut Local,
        peer: NodeId,
        request: impl FnOnce(Id) -> RepairMessage,
    ) -> Self {
        let id = local.new_id();
        let request = request(id);
        let mut pending = Self {
            peer,
            id,
            bytes: links::bytes_of(&request),
            request,
            tries: 0,
            first_sent: local.now,
            last_sent: local.now,
            is_in_flight: false,
            due: local.now,
            set_aside: 0,
        };
        pending.send_if_admitted(local);
        pending
    }

    pub fn id(&self) -> Id {
        self.id
    }

    pub fn request(&self) -> &RepairMessage {
        &self.request
    }

    pub fn is_answered_by(&self, from: NodeId, id: Id) -> bool {
        (self.peer, self.id) == (from, id)
    }

    /// The reply has been paid for, so what was set aside for it is free.
    pub fn answered(&mut self, local: &mut Local) {
        local.links.pay(
            local.view.dc_of(self.peer),
            -std::mem::take(&mut self.set_aside),
        );
        local.markers.replied(self.peer, local.now);
    }

    /// The peer was busy, and is to be asked again later.
    pub fn postpone(&mut self, until: Time) {
        self.tries = 0;
        self.is_in_flight = false;
        self.due = until;
    }

    /// Whether it is overdue, and its peer shows no sign of working through what it has been asked.
    pub fn is_stalled(&self, local: &Local) -> bool {
        let is_overdue = self.is_in_flight && local.now >= self.due;
        (is_overdue && local.is_down(self.peer))
            || (self.tries > 0 && self.waited(local) >= STALLED_AFTER)
    }

    /// Whether its last try has just proved lost too. [`Self::advance`] would send it yet again.
    pub fn is_hopeless(&self, local: &Local) -> bool {
        self.is_in_flight
            && self.tries >= MOST_TRIES
            && local.markers.fate(self.peer, self.last_sent) == Some(Fate::Lost)
    }

    /// Since it was sent, or since its peer answered another request.
    fn waited(&self, local: &Local) -> Duration {
        local.now - self.first_sent.max(local.markers.last_reply(self.peer))
    }

    /// Sends whatever is due: the request, or a marker to find out what became of it.
    pub fn advance(&mut self, local: &mut Local) -> Result<(), PeerGone> {
        if local.now < self.due {
            return Ok(());
        }
        if is_gone(local, self.peer) {
            return Err(PeerGone);
        }
        if self.is_in_flight {
            match local.markers.fate(self.peer, self.last_sent) {
                None => markers::send(local, self.peer),
                Some(Fate::Unserved) => return Err(PeerGone),
                Some(Fate::Lost) => {
                    local.counters.background_requests_lost += 1;
                    self.is_in_flight = false;
                }
            }
        }
        if !self.is_in_flight {
            self.send_if_admitted(local);
        }
        Ok(())
    }

    fn send_if_admitted(&mut self, local: &mut Local) {
        let reply = likely_reply_bytes(&self.request);
        if !local
            .links
            .admit(local.view.dc_of(self.peer), self.due, self.bytes + reply)
        {
            return;
        }
        self.set_aside += reply;

        let usual = local.detector.timeout(self.peer);
        let overdue = Backoff {
            first: OVERDUE.first.max(4 * usual),
            ..OVERDUE
        };
        self.due = local.now + overdue.pause(self.tries);
        if self.tries == 0 {
            self.first_sent = local.now;
        }
        self.last_sent = local.now;
        self.tries = self.tries.saturating_add(1);
        self.is_in_flight = true;
        local.ask(self.peer, Traffic::Background, self.request.clone());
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

pub(super) fn likely_reply_bytes(request: &RepairMessage) -> i64 {
    let rows_in = |stretch: &HashRange| match stretch.is_narrow() {
        true if stretch.first() == stretch.last() => ROW_BYTES,
        true => LEAF_BYTES,
        false => BRANCH_BYTES,
    };
    let bytes = match request {
        RepairMessage::Fetch {
            stretches,
            most_bytes,
            ..
        } => stretches
            .iter()
            .map(rows_in)
            .sum::<usize>()
            .min(*most_bytes),
        RepairMessage::Compare { groups, .. } => DESCRIPTION_BYTES / 2 * groups.len(),
        RepairMessage::Describe { branches, .. } => DESCRIPTION_BYTES * branches.len(),
        _ => 0,
    };
    (DESCRIPTION_BYTES + bytes) as i64
}
