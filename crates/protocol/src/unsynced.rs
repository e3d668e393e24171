//! Replies that may not leave until a batch is on disk.

use std::collections::VecDeque;

use crate::Time;
use crate::local::ReplyTo;
use crate::message::Body;
use crate::timing::leases::SLOW_SYNC;

/// One reply, and the batch that it waits for.
pub(crate) struct UnsyncedReply {
    pub batch: u64,
    pub to: ReplyTo,
    pub body: Body,
    pub since: Time,
}

/// All such replies, oldest first.
#[derive(Default)]
pub(crate) struct UnsyncedReplies {
    replies: VecDeque<UnsyncedReply>,
    /// How many of the oldest have been found late.
    late: usize,
}

impl UnsyncedReplies {
    pub fn push(&mut self, reply: UnsyncedReply) {
        self.replies.push_back(reply);
    }

    /// The next reply that may leave, now that the batch with this number is on disk.
    pub fn pop_synced(&mut self, synced: u64) -> Option<UnsyncedReply> {
        let reply = self.replies.pop_front_if(|reply| reply.batch <= synced)?;
        self.late = self.late.saturating_sub(1);
        Some(reply)
    }

    /// The next reply that has waited for longer than a healthy disk takes. Each is given once.
    pub fn next_late(&mut self, now: Time) -> Option<&UnsyncedReply> {
        let reply = self
            .replies
            .get(self.late)
            .filter(|reply| now - reply.since >= SLOW_SYNC)?;
        self.late += 1;
        Some(reply)
    }

    pub fn len(&self) -> usize {
        self.replies.len()
    }
}
