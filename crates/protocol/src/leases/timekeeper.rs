//! A second machine, which a holder asks for the time before it relies on a lease.
//!
//! A machine that is suspended with its clocks, or put back to a snapshot, takes an old lease for a running one. Nothing on that
//! machine can show it otherwise. So a holder has a **timekeeper**, which is a node on another machine in its data center.
//!
//! 1. The holder asks for a lease just after the timekeeper has told it the time, and the term runs by that clock too.
//! 2. A read uses a lease only on the strength of a question that was put after the read came. If the answer is late, the read
//!    goes by quorum.
//! 3. The holder says that it has a write only after a question that was put since it stored the write, or once its leases are over.
//!    If it is then put back to before the write, it gets no further answer. Questions go on the channel, which takes one history only.
//!
//! All that wait share one question, and the timekeeper keeps nothing. A data center of one machine has no timekeeper, so its
//! nodes hold no leases, and read by quorum.

use std::collections::VecDeque;

use cartwheel_channel::Track;
use cartwheel_ring::NodeId;
use serde::{Deserialize, Serialize};

use super::LeaseMessage;
use crate::Time;
use crate::health::Health;
use crate::item::Item;
use crate::local::Local;
use crate::message::Id;
use crate::serve::{Peers, Standing};
use crate::timing::leases::{GRANTED_TERM, HELD_TERM, PROMPT_TIMEKEEPER, QUESTION_PACE};

/// A holder that has been idle may put so many questions before it is held to their pace.
const QUESTIONS_AT_ONCE: u32 = 16;

/// What a timekeeper's clock said. Only those of one run can be compared.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Reading {
    pub run: Id,
    pub time: Time,
}

impl Reading {
    pub fn is_within_term_of(self, asked: Self) -> bool {
        self.run == asked.run && self.time - asked.time < HELD_TERM
    }
}

struct Question {
    number: u64,
    nonce: Id,
    sent: Time,
}

/// A holder's dealings with its timekeeper. Its own times are on the driver's clock.
#[derive(Default)]
pub(crate) struct Timekeeper {
    node: Option<NodeId>,
    /// Until then a lease may be running by its clock, so no other can take its place.
    bound_until: Time,
    /// The numbers of the last question that was put, and of the last that anything waits for.
    put: u64,
    wanted: u64,
    /// Those that have had no answer, nor has any later one. None is older than a term.
    questions: VecDeque<Question>,
    /// When the questions so far will have been paid for, at one in each [`QUESTION_PACE`].
    paid_until: Time,
    /// The number of the last question that was answered, and the answer.
    answer: Option<(u64, Reading)>,
    is_renewal_due: bool,

    /// What the read that is being served may go by.
    pub vouching: Option<Reading>,
}

impl Timekeeper {
    /// Has another question put, and gives its number.
    pub fn want_answer(&mut self) -> u64 {
        self.wanted = self.put + 1;
        self.wanted
    }

    /// The answer to that question, or to a later one.
    pub fn answer_to(&self, question: u64) -> Option<Reading> {
        let (number, reading) = self.answer?;
        (number >= question).then_some(reading)
    }

    pub fn is_awaited(&self) -> bool {
        self.node.is_some() && (self.wanted > self.put || !self.questions.is_empty())
    }

    /// Whether a lease may be running, so that the node may say that it has a write only after another answer.
    pub fn is_bound(&self, now: Time) -> bool {
        now < self.bound_until
    }

    /// Whether what has waited for that question need wait no longer.
    pub fn has_settled(&self, question: u64, now: Time) -> bool {
        self.answer_to(question).is_some() || !self.is_bound(now)
    }
}

/// The leases are due for renewal, which waits for the time.
pub(super) fn begin_renewal(local: &mut Local) {
    let own = local.machine_of(local.me);
    let others = || local.dc_peers().filter(|it| local.machine_of(*it) != own);
    let keeper = &local.leases.timekeeper;
    // One that has been too slow for a whole term gives way to the next, so each node keeps the time for few others.
    if local.real_now >= keeper.bound_until {
        let last = keeper.node.unwrap_or(local.me);
        let turn = |it: &NodeId| it.0.wrapping_sub(last.0).wrapping_sub(1);
        let next = others().min_by_key(|it| (local.health(*it) != Health::Healthy, turn(it)));
        let keeper = &mut local.leases.timekeeper;
        keeper.node = next;
        keeper.questions.clear();
    }
    let keeper = &mut local.leases.timekeeper;
    keeper.is_renewal_due = true;
    keeper.want_answer();
}

/// Puts a question if one is wanted. Call it once the events of a turn are over, so that they share one.
pub(crate) fn ask_time(local: &mut Local) {
    let (now, keeper) = (local.real_now, &mut local.leases.timekeeper);
    let Some(node) = keeper.node else { return };
    // Nothing waits for an answer for longer than a term.
    if keeper
        .questions
        .front()
        .is_some_and(|it| now - it.sent >= GRANTED_TERM)
    {
        keeper.questions.clear();
    }
    let may_ask = keeper.paid_until <= now + QUESTION_PACE * QUESTIONS_AT_ONCE
        && !local.peers.is_swamped(node);
    if may_ask && keeper.wanted > keeper.put && local.peers.link(node) != Standing::Silent {
        keeper.paid_until = keeper.paid_until.max(now) + QUESTION_PACE;
        keeper.put += 1;
        let nonce = Id(local.entropy.u64(..));
        keeper.questions.push_back(Question {
            number: keeper.put,
            nonce,
            sent: now,
        });
        send(&mut local.peers, node, LeaseMessage::AskTime { nonce });
    }
}

pub(super) fn send(peers: &mut Peers, to: NodeId, message: LeaseMessage) {
    (peers.channel).send(to, Track::Quick, &Item::Lease(message).encode());
}

/// Takes an answer. Gives it back if the leases are now to be renewed by it.
pub(super) fn told(
    local: &mut Local,
    from: NodeId,
    nonce: Id,
    reading: Reading,
) -> Option<Reading> {
    let (now, keeper) = (local.real_now, &mut local.leases.timekeeper);
    let is_awaited = |it: &Question| it.nonce == nonce && keeper.node == Some(from);
    let index = keeper.questions.iter().position(is_awaited)?;
    let question = keeper.questions.drain(..=index).next_back()?;
    keeper.answer = Some((question.number, reading));
    let is_prompt = now - question.sent < PROMPT_TIMEKEEPER;
    (is_prompt && std::mem::take(&mut keeper.is_renewal_due)).then(|| {
        keeper.bound_until = now + GRANTED_TERM;
        reading
    })
}
