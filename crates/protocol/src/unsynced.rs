//! Replies that may not leave until a batch is on disk.

use std::collections::VecDeque;

use crate::local::ReplyTo;
use crate::message::Body;

/// One reply, and the batch that it waits for.
pub(crate) struct UnsyncedReply {
    pub batch: u64,
    pub to: ReplyTo,
    pub body: Body,
}

/// All such replies, oldest first.
#[derive(Default)]
pub(crate) struct UnsyncedReplies {
    replies: VecDeque<UnsyncedReply>,
}

impl UnsyncedReplies {
    pub fn push(&mut self, reply: UnsyncedReply) {
        self.replies.push_back(reply);
    }

    /// The next reply that may leave, now that the batch with this number is on disk.
    pub fn pop_synced(&mut self, synced: u64) -> Option<UnsyncedReply> {
        self.replies.pop_front_if(|reply| reply.batch <= synced)
    }

    pub fn len(&self) -> usize {
        self.replies.len()
    }
}
