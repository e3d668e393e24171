//! Sending each large page once, however often it is asked for.
//!
//! A coordinator asks again for a reply that is late. A large page is late because it is still in the stream, and a
//! second copy would only make every page later. So the replica sends a short note down the same stream. If the note
//! arrives and the page has not, the page was lost, and the coordinator says so.
//!
//! A middling page is simply sent again at first. But it too needs a stream, so one that is still being asked for
//! after a while is treated as large.

use cartwheel_ring::NodeId;

use crate::local::{Local, ReplyTo};
use crate::message::{Id, ReplicaResponse, Size};
use crate::timing::read::{COPY_PAGES_FOR, SENT_PAGE_MEMORY};
use crate::{Map, Time, Traffic};

/// A second copy of a smaller page costs little, and overtakes a stream that has lost a packet.
const LARGE_PAGE_BYTES: usize = 16 << 10;
/// Beyond this many, pages are sent and not remembered.
const MAX_REMEMBERED: usize = 1 << 15;

/// The large pages sent lately, by coordinator and read.
#[derive(Default)]
pub(super) struct LargePages {
    sent: Map<(NodeId, Id), Sent>,
    /// The middling pages that have been asked for again.
    repeated: Map<(NodeId, Id), Repeats>,
}

/// When the first and the latest repeat of a question came.
struct Repeats {
    first: Time,
    latest: Time,
}

struct Sent {
    /// Tells this sending from an earlier one for the same read.
    copy: Id,
    traffic: Traffic,
    at: Time,
    last_asked: Time,
    next_note: Time,
}

impl LargePages {
    /// Sends the reply to a read.
    pub fn reply(&mut self, local: &mut Local, to: ReplyTo, found: ReplicaResponse) {
        let ReplicaResponse::Found {
            id,
            page: Some(ref page),
            ..
        } = found
        else {
            return local.answer(to, found);
        };
        let bytes = page.bytes();
        if bytes < LARGE_PAGE_BYTES && !self.note_copy(to, id, Size::of(bytes), local.now) {
            return local.answer(to, found);
        }
        let (traffic, now) = (Size::of(bytes).traffic(), local.now);
        if self.sent.len() < MAX_REMEMBERED {
            let sent = Sent {
                copy: local.new_id(),
                traffic,
                at: now,
                last_asked: now,
                next_note: now,
            };
            self.sent.insert((to.node, id), sent);
        }
        local.send(to.node, traffic, found);
    }

    /// Records that a page which is not large is being sent, and says whether copies of it may be piling up in a stream.
    fn note_copy(&mut self, to: ReplyTo, read: Id, size: Size, now: Time) -> bool {
        // A link that is full drops the copies of a small page.
        if size == Size::Small || !to.is_repeated_read() {
            return false;
        }
        if self.repeated.len() < MAX_REMEMBERED {
            self.repeated.entry((to.node, read)).or_insert(Repeats {
                first: now,
                latest: now,
            });
        }
        let Some(repeats) = self.repeated.get_mut(&(to.node, read)) else {
            return false;
        };
        repeats.latest = now;
        now - repeats.first >= COPY_PAGES_FOR
    }

    pub fn was_sent(&self, to: ReplyTo, read: Id) -> bool {
        to.is_repeated_read() && self.sent.contains_key(&(to.node, read))
    }

    /// Sends the note, ever more seldom: notes can fill a slow stream too.
    pub fn answer_repeat(&mut self, local: &mut Local, from: ReplyTo, read: Id) {
        if let Some(sent) = self.sent.get_mut(&(from.node, read)) {
            sent.last_asked = local.now;
            local.counters.pages_not_resent += 1;
            if local.now >= sent.next_note {
                sent.next_note = local.now + (local.now - sent.at) / 2;
                local.send(
                    from.node,
                    sent.traffic,
                    ReplicaResponse::AlreadySent {
                        id: read,
                        copy: sent.copy,
                    },
                );
            }
        }
    }

    pub fn missed(&mut self, coordinator: NodeId, read: Id, copy: Id) {
        if self
            .sent
            .get(&(coordinator, read))
            .is_some_and(|sent| sent.copy == copy)
        {
            self.sent.remove(&(coordinator, read));
        }
    }

    pub fn forget_old(&mut self, now: Time) {
        self.sent
            .retain(|_, sent| now - sent.last_asked < SENT_PAGE_MEMORY);
        self.repeated
            .retain(|_, repeats| now - repeats.latest < SENT_PAGE_MEMORY);
    }
}
