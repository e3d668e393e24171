//! A background request that is waiting for its reply, or for room on its link.

use std::time::Duration;

use cartwheel_ring::NodeId;

use super::links;
use crate::local::Local;
use crate::membership::Wait;
use crate::message::{HandoffStep, Id, RepairMessage};
use crate::store::HashRange;
use crate::time::millis;
use crate::{Time, Traffic};

const LEAST_PATIENCE: Duration = millis(600);
const MAX_TRIES: u32 = 4;

/// What is set aside for a reply before its size is known: for each thing that the request names.
const DESCRIPTION_BYTES: usize = 128;
const ROW_BYTES: usize = 256;
const LEAF_BYTES: usize = 1 << 10;
const BRANCH_BYTES: usize = 16 << 10;

pub(super) struct Retry {
    peer: NodeId,
    id: Id,
    request: RepairMessage,
    bytes: i64,
    tries: u32,
    due: Time,
    /// On the link, for the replies to the tries so far.
    set_aside: i64,
}

impl Retry {
    pub fn send(local: &mut Local, peer: NodeId, request: impl FnOnce(Id) -> RepairMessage) -> Self {
        let id = local.new_id();
        let request = request(id);
        let mut retry = Self {
            peer,
            id,
            bytes: links::bytes_of(&request),
            request,
            tries: 0,
            due: local.now,
            set_aside: 0,
        };
        retry.send_again(local);
        retry
    }

    pub fn is_answered_by(&self, from: NodeId, id: Id) -> bool {
        (self.peer, self.id) == (from, id)
    }

    /// The reply has been paid for, so what was set aside for it is free.
    pub fn answered(&mut self, local: &mut Local) {
        local.links.pay(local.view.dc_of(self.peer), -std::mem::take(&mut self.set_aside));
    }

    pub fn request(&self) -> &RepairMessage {
        &self.request
    }

    /// Sends the request again if it is time. False once the peer should be given up on.
    pub fn keep_trying(&mut self, local: &mut Local) -> bool {
        if local.now >= self.due {
            if self.tries == MAX_TRIES || local.is_suspect(self.peer) {
                return false;
            }
            self.send_again(local);
        }
        true
    }

    /// The peer was busy. That is no failure, so the tries start over.
    pub fn postpone(&mut self, until: Time) {
        (self.tries, self.due) = (0, until);
    }

    fn send_again(&mut self, local: &mut Local) {
        let reply = likely_reply_bytes(&self.request);
        if !local.links.admit(local.view.dc_of(self.peer), self.due, self.bytes + reply) {
            return;
        }
        self.set_aside += reply;

        let patience = (4 * local.liveness.patience(self.peer, Wait::NetworkAndDisk)).max(LEAST_PATIENCE);
        self.due = local.now + patience * (1 << self.tries);
        self.tries += 1;
        local.ask(self.peer, Traffic::Background, self.request.clone());
    }
}

pub(super) fn likely_reply_bytes(request: &RepairMessage) -> i64 {
    let rows_in = |stretch: &HashRange| match stretch.is_narrow() {
        true if stretch.first() == stretch.last() => ROW_BYTES,
        true => LEAF_BYTES,
        false => BRANCH_BYTES,
    };
    let bytes = match request {
        RepairMessage::Fetch { stretches, most_bytes, .. } => {
            stretches.iter().map(rows_in).sum::<usize>().min(*most_bytes)
        }
        RepairMessage::Compare { groups, .. } => DESCRIPTION_BYTES / 2 * groups.len(),
        RepairMessage::Describe { branches, .. } => DESCRIPTION_BYTES * branches.len(),
        RepairMessage::Hand { step: HandoffStep::Survey { stretches, .. }, .. } => {
            DESCRIPTION_BYTES * stretches.len()
        }
        _ => 0,
    };
    (DESCRIPTION_BYTES + bytes) as i64
}
