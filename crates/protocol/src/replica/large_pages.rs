//! Sending each large page once, however often it is asked for.
//!
//! A coordinator asks again for a reply that is late. A large page is late because it is still in the stream, and a
//! second copy would only make every page later. So the replica sends a short note down the same stream. If the note
//! arrives and the page has not, the page was lost, and the coordinator says so.

use cartwheel_ring::NodeId;

use crate::local::{Local, ReplyTo};
use crate::message::{Id, ReplicaResponse, Size};
use crate::timing::read::SENT_PAGE_MEMORY;
use crate::{Map, Time, Traffic};

/// A second copy of a smaller page costs little, and overtakes a stream that has lost a packet.
const LARGE_PAGE_BYTES: usize = 16 << 10;
/// Beyond this many, pages are sent and not remembered.
const MAX_REMEMBERED: usize = 1 << 15;

/// The large pages sent lately, by coordinator and read.
#[derive(Default)]
pub(super) struct LargePages {
    sent: Map<(NodeId, Id), Sent>,
}

struct Sent {
    /// Tells this sending from an earlier one for the same read.
    copy: Id,
    traffic: Traffic,
    last_asked: Time,
}

impl LargePages {
    /// Sends the reply to a read, or to its request for labels.
    pub fn reply(&mut self, local: &mut Local, to: ReplyTo, found: ReplicaResponse) {
        let (id, bytes) = match &found {
            ReplicaResponse::Found { id, page: Some(page), .. } => (*id, page.bytes()),
            ReplicaResponse::Labelled { id, load } => (*id, load.bytes()),
            _ => return local.answer(to, found),
        };
        if bytes < LARGE_PAGE_BYTES {
            return local.answer(to, found);
        }
        let traffic = Size::of(bytes).traffic();
        if self.sent.len() < MAX_REMEMBERED {
            self.sent.insert((to.node, id), Sent { copy: local.new_id(), traffic, last_asked: local.now });
        }
        local.send(to.node, traffic, found);
    }

    pub fn was_sent(&self, to: ReplyTo, read: Id) -> bool {
        to.traffic == Traffic::Hedge && self.sent.contains_key(&(to.node, read))
    }

    /// Sends the note.
    pub fn answer_repeat(&mut self, local: &mut Local, from: ReplyTo, read: Id) {
        if let Some(sent) = self.sent.get_mut(&(from.node, read)) {
            sent.last_asked = local.now;
            local.counters.pages_not_resent += 1;
            local.send(from.node, sent.traffic, ReplicaResponse::AlreadySent { id: read, copy: sent.copy });
        }
    }

    pub fn missed(&mut self, coordinator: NodeId, read: Id, copy: Id) {
        if self.sent.get(&(coordinator, read)).is_some_and(|sent| sent.copy == copy) {
            self.sent.remove(&(coordinator, read));
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.sent.retain(|_, sent| now - sent.last_asked < SENT_PAGE_MEMORY);
    }
}
