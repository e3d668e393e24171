//! Keeping a read until the node's [timekeeper](crate::leases::timekeeper) has answered, so that it can use a lease.

use std::time::Duration;

use cartwheel_ring::Key;

use super::{Held, Node};
use crate::timing::leases::AWAIT_TIME_FOR;
use crate::{Reads, Time};

/// Further reads go by quorum.
const MAX_TIMED_READS: usize = 1 << 16;

pub(super) struct TimedRead {
    /// The number of the question that it waits for.
    question: u64,
    /// On the driver's clock.
    came: Time,
    event: Held,
}

impl Node {
    /// The keys and ages of the writes here that are on enough disks, and wait for a lease to end.
    pub fn writes_awaiting_leases(&self) -> impl Iterator<Item = (&Key, Duration)> {
        let local = &self.local;
        let may_be_any = local.settings.reads == Reads::Local;
        let writes = may_be_any.then(|| self.serve.awaiting_leases(local.now, local.steady_now));
        writes.into_iter().flatten()
    }

    pub(super) fn must_ask_time_for(&mut self, key: &Key) -> bool {
        !self.is_serving_timed_reads
            && self.timed_reads.len() < MAX_TIMED_READS
            && self.local.turn().must_ask_time_for(key)
    }

    pub(super) fn await_time(&mut self, event: Held) {
        self.timed_reads.push_back(TimedRead {
            question: self.local.leases.timekeeper.want_answer(),
            came: self.local.real_now,
            event,
        });
    }

    /// Their clients must have an answer, although the gate may never open again.
    pub(super) fn give_up_timed_reads(&mut self) {
        self.held
            .extend(self.timed_reads.drain(..).map(|it| it.event));
    }

    /// Lets go of all that has had its answer, or has waited long enough.
    pub(super) fn serve_timed_events(&mut self) {
        while let Some(next) = self.timed_reads.front().filter(|_| self.gate.is_open()) {
            let answer = self.local.leases.timekeeper.answer_to(next.question);
            let is_due = answer.is_some() || self.local.real_now - next.came >= AWAIT_TIME_FOR;
            let Some(TimedRead { event, .. }) = self.timed_reads.pop_front_if(|_| is_due) else {
                return;
            };
            (
                self.is_serving_timed_reads,
                self.local.leases.timekeeper.vouching,
            ) = (true, answer);
            match event {
                Held::Request(ticket, request, came) => self.admit_request(ticket, request, came),
                Held::Message(from, body) => self.route(from, *body),
            }
            (
                self.is_serving_timed_reads,
                self.local.leases.timekeeper.vouching,
            ) = (false, None);
        }
    }
}
