//! What a node does between waking from a pause and acting again.
//!
//! A pause and a revert to a snapshot look the same from inside: the clock has jumped. So the node asks its peers
//! for their echoes, and holds every other event until it has them.
//!
//! After a long pause the node must *prove* that it has not gone back, and only the word of every member will do,
//! since any of them may have been told that a write was saved here. After a short one, which is nearly always a
//! busy machine, the node asks a few and goes on unless one of them objects.

use std::cmp::Reverse;

use bytes::Bytes;
use cartwheel_ring::{Key, NodeId};

use crate::local::Local;
use crate::message::WakeMessage;
use crate::store::{Digest, Footprint, Hold};
use crate::timing::identity::{CHECK_AGAIN_AFTER, CHECK_PATIENCE, CLOCK_RATE_SLACK, LONG_PAUSE};
use crate::{Time, Traffic};

/// How many peers are asked after a short pause. The node waits for half of them.
const ASKED_AFTER_SHORT_PAUSE: usize = 6;

/// Whether the node's roles are given events.
pub(crate) enum Gate {
    Open,
    Checking(WakeCheck),
    /// The node's random numbers may be ones that it has drawn before, so the driver must bring new ones.
    AwaitingEntropy(Finding),
    /// These writes may have dots that were issued twice, and must go before anything reads their rows.
    Discarding(Vec<Tainted>),
    /// The process has lost its name, or regained it. The disk must say so before the driver is told.
    Closing,
    Closed,
}

impl Gate {
    pub fn is_open(&self) -> bool {
        matches!(self, Self::Open)
    }
}

/// Where a write that is under way may have left its idempotency record on this node's own disk.
pub(crate) struct Written {
    pub key: Key,
    pub idempotency_key: Option<Bytes>,
}

/// A write that a reverted node stored before it found out.
pub(crate) struct Tainted {
    pub footprint: Footprint,
    /// For reading the row, if it is not in memory.
    pub hold: Hold,
}

/// What a node has found out about its own past.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Finding {
    /// The pause was short, and nobody objected.
    Hiccup,
    /// No member heard from the node during a long pause.
    OnlyPaused,
    /// Some member did not answer, has itself restarted, or has meanwhile heard from another life of the node.
    /// Or there may be members that the node does not know of, and so did not ask.
    Unsure,
    /// A peer has proved it. With `has_acted`, no pause had shown, and the node has been running on old state.
    Reverted { has_acted: bool },
}

/// The question "what did you last hear from me?", put to some peers. Its times are on the driver's clock.
pub(crate) struct WakeCheck {
    /// The last event before the pause, and the first after it.
    slept: Time,
    woke: Time,
    awaited: Vec<NodeId>,
    /// How many of those asked need not answer.
    spared: usize,
    has_forgetful_member: bool,
    /// The member list from which `awaited` was taken.
    members: Digest,
    /// That list may lack members: the node had yet to find its cluster, or a member has another list.
    is_list_in_doubt: bool,
    next_ask: Time,
}

impl WakeCheck {
    pub fn new(local: &Local, slept: Time) -> Self {
        let woke = local.real_now;
        let mut awaited: Vec<_> =
            local.view.present().iter().copied().filter(|node| *node != local.me).collect();
        let mut spared = 0;
        if woke - slept < LONG_PAUSE {
            awaited.retain(|node| !local.is_suspect(*node));
            awaited.sort_by_key(|node| Reverse(local.contacts.last_heard(*node)));
            awaited.truncate(ASKED_AFTER_SHORT_PAUSE);
            spared = awaited.len() / 2;
        }
        Self {
            slept,
            woke,
            awaited,
            spared,
            has_forgetful_member: false,
            members: local.view.digest(),
            is_list_in_doubt: !local.view.founded,
            next_ask: woke,
        }
    }

    /// Takes an answer whose envelope showed nothing wrong.
    pub fn answered(&mut self, from: NodeId, message: &WakeMessage) {
        if let WakeMessage::Checked { woke, remembers, members } = *message
            && woke == self.woke
            && let Some(index) = self.awaited.iter().position(|node| *node == from)
        {
            self.awaited.swap_remove(index);
            let needed = (self.woke - self.slept + CHECK_PATIENCE).mul_f64(CLOCK_RATE_SLACK);
            self.has_forgetful_member |= remembers < needed;
            self.is_list_in_doubt |= members != self.members;
        }
    }

    /// Asks whoever is due, and returns the finding once there is one.
    pub fn advance(&mut self, local: &mut Local) -> Option<Finding> {
        let is_answered = self.awaited.len() <= self.spared;
        if is_answered || local.real_now - self.woke >= CHECK_PATIENCE {
            return Some(if self.woke - self.slept < LONG_PAUSE {
                Finding::Hiccup
            } else if is_answered && !self.has_forgetful_member && !self.is_list_in_doubt {
                Finding::OnlyPaused
            } else {
                Finding::Unsure
            });
        }
        if local.real_now >= self.next_ask {
            self.next_ask = local.real_now + CHECK_AGAIN_AFTER;
            let sender = local.own_record();
            for &node in &self.awaited {
                local.send(
                    node,
                    Traffic::Gossip,
                    WakeMessage::Check { sender: sender.clone(), woke: self.woke },
                );
            }
        }
        None
    }

    pub fn next_ask(&self) -> Time {
        self.next_ask
    }
}

/// The answer that matters is the echo in the envelope.
pub(crate) fn answer_check(local: &mut Local, to: NodeId, woke: Time) {
    let remembers = local.real_now - local.contacts.has_followed_since(to);
    local.send(to, Traffic::Gossip, WakeMessage::Checked { woke, remembers, members: local.view.digest() });
}
