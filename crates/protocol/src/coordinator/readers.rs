//! The clients who share one read.

use std::mem::take;

use cartwheel_causal::{PageCursor, Row};
use cartwheel_ring::Key;

use super::Progress;
use super::convoy::{Convoy, Convoys};
use super::read::Reading;
use super::read_repair::ReadRepairs;
use crate::local::Local;
use crate::message::Id;
use crate::{Found, Read, Refusal, Reply, Ticket};

pub(super) type ReadConvoys = Convoys<Question, Reader>;

/// All of a [`Read`] but its tokens.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Question {
    key: Key,
    r: Option<usize>,
    strict: bool,
    or_any_copy: bool,
    page: PageCursor,
    /// Empty but in a second attempt: see [`Readers::ask_past_dead_versions`].
    known_dead: Row,
}

impl Question {
    fn read(&self, after: Row, max_bytes: usize) -> Read {
        Read {
            key: self.key.clone(),
            r: self.r,
            strict: self.strict,
            or_any_copy: self.or_any_copy,
            after,
            page: self.page.clone(),
            max_bytes,
        }
    }
}

/// One client's part in a read.
pub(super) struct Reader {
    ticket: Ticket,
    after: Row,
    max_bytes: usize,
}

impl Reader {
    fn answer(self, local: &mut Local, question: &Question, found: Found) {
        if found.bytes() > self.max_bytes {
            return self.turn_back(local, question, found.bytes());
        }
        local.counters.reads += 1;
        local.counters.degraded_reads += u64::from(found.degraded);
        local.reply(self.ticket, Reply::Found(found));
    }

    /// Gives the reader its read back, to be made again with more memory.
    fn turn_back(self, local: &mut Local, question: &Question, bytes: usize) {
        let Self { ticket, after, max_bytes } = self;
        local.counters.oversized_reads += 1;
        local.reply(ticket, Reply::TooLarge { read: Box::new(question.read(after, max_bytes)), bytes });
    }

    fn refuse(self, local: &mut Local, refusal: Refusal) {
        local.counters.refused_reads += 1;
        local.reply(self.ticket, Reply::Refused(refusal));
    }
}

pub(super) struct Readers {
    convoy: Convoy<Question, Reader>,
    pub reading: Reading,
}

impl Readers {
    pub fn join(local: &Local, convoys: &mut ReadConvoys, ticket: Ticket, read: Read) {
        let Read { key, r, strict, or_any_copy, after, page, max_bytes } = read;
        let question = Question { key, r, strict, or_any_copy, page, known_dead: Row::default() };
        convoys.join(local.now, question, Reader { ticket, after, max_bytes }, 0);
    }

    /// A shared read waits for nobody's token, since one that cannot be met would degrade it for all.
    pub fn new(local: &mut Local, id: Id, mut convoy: Convoy<Question, Reader>) -> Self {
        let after = match &mut *convoy.riders {
            [only] => take(&mut only.after),
            _ => Row::default(),
        };
        let known_dead = convoy.route.known_dead.clone();
        // The readers share one copy of the row, so one that has memory for the row has it for all.
        let max_bytes = convoy.riders.iter().map(|reader| reader.max_bytes).max().unwrap_or_default();
        let read = convoy.route.read(after, max_bytes);
        Self { convoy, reading: Reading::new(local, id, read, known_dead) }
    }

    pub fn advance(
        &mut self,
        local: &mut Local,
        convoys: &mut ReadConvoys,
        repairs: &mut ReadRepairs,
    ) -> Progress {
        if let Some(bytes) = self.reading.too_large {
            self.arrive(local, convoys);
            for reader in self.convoy.riders.drain(..) {
                reader.turn_back(local, &self.convoy.route, bytes);
            }
            return Progress::Done;
        }
        let Some(outcome) = self.reading.advance(local, repairs) else { return Progress::UnderWay };
        self.arrive(local, convoys);
        let is_shared = self.convoy.riders.len() > 1;
        if let Ok(found) = &outcome
            && found.values.is_empty()
            && found.next.is_some()
        {
            self.ask_past_dead_versions(local, convoys, found.decoded.dead());
            return Progress::Done;
        }
        let count = self.convoy.riders.len();
        local.counters.shared_reads += count as u64 - 1;
        for (reader, outcome) in self.convoy.riders.drain(..).zip(std::iter::repeat_n(outcome, count)) {
            match outcome {
                Ok(found)
                    if is_shared && !reader.after.is_empty() && !found.decoded.covers(&reader.after) =>
                {
                    convoys.send_alone(local.now, self.convoy.route.clone(), reader)
                }
                Ok(found) => reader.answer(local, &self.convoy.route, found),
                Err(refusal) => reader.refuse(local, refusal),
            }
        }
        Progress::Done
    }

    /// A lone reader gets its tokens back, in case it has to read again.
    fn arrive(&mut self, local: &Local, convoys: &mut ReadConvoys) {
        convoys.arrived(local.now, &self.convoy);
        if let [only] = &mut *self.convoy.riders {
            only.after = take(&mut self.reading.read.after);
        }
    }

    /// Ends the read if it has stalled and all of its clients have gone.
    pub fn abandon(
        &mut self,
        local: &mut Local,
        convoys: &mut ReadConvoys,
        has_gone: &dyn Fn(Ticket) -> bool,
    ) -> Progress {
        if !self.convoy.is_stalled(local.now)
            || !self.convoy.riders.iter().all(|reader| has_gone(reader.ticket))
        {
            return Progress::UnderWay;
        }
        convoys.arrived(local.now, &self.convoy);
        self.convoy.riders.iter().for_each(|reader| local.abandon(reader.ticket));
        Progress::Done
    }

    /// A replica that is behind has filled its page with versions that another knows to be dead, and the first
    /// live one lies beyond it. A client would take an empty page for a deleted object, so the replicas are asked
    /// again, and told what to pass over. Each attempt knows of at least a page more than the one before.
    fn ask_past_dead_versions(&mut self, local: &Local, convoys: &mut ReadConvoys, known_dead: Row) {
        let question = Question { known_dead, ..self.convoy.route.clone() };
        for reader in self.convoy.riders.drain(..) {
            convoys.join(local.now, question.clone(), reader, 0);
        }
    }
}
