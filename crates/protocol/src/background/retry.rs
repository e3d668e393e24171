//! A background request that is waiting for its reply.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::membership::Wait;
use crate::message::{Chore, Id};
use crate::time::millis;
use crate::{Time, Traffic};

const LEAST_PATIENCE: Duration = millis(600);
const MAX_TRIES: u32 = 4;

pub(super) struct Retry {
    peer: NodeId,
    id: Id,
    request: Chore,
    tries: u32,
    due: Time,
}

impl Retry {
    pub fn send(local: &mut Local, peer: NodeId, request: impl FnOnce(Id) -> Chore) -> Self {
        let id = local.new_id();
        let mut retry = Self { peer, id, request: request(id), tries: 0, due: local.now };
        retry.send_again(local);
        retry
    }

    pub fn is_answered_by(&self, from: NodeId, id: Id) -> bool {
        (self.peer, self.id) == (from, id)
    }

    pub fn request(&self) -> &Chore {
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
        let patience = (4 * local.liveness.patience(self.peer, Wait::NetworkAndDisk)).max(LEAST_PATIENCE);
        self.due = local.now + patience * (1 << self.tries);
        self.tries += 1;
        local.ask(self.peer, Traffic::Background, self.request.clone());
    }
}
