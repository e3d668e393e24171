//! The clients' side: requests go in as the history describes them, and answers are written there.
//!
//! Contexts and tokens are signed and verified on the way, as a front door would.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{
    self as causal, Field, Line, PageCursor, Plan, Row, Signer, Timestamp, Value,
};
use cartwheel_checker::{
    self as history, Change, Concurrent, Contents, Listing, Operation, OperationId, Outcome,
};
use cartwheel_protocol::{
    Deadline, Edit, Evidence, Found, List, Listed, Moment, Read, Refusal, Reply, Request, Ticket,
    Write,
};
use cartwheel_ring::{Key, Space};

use super::availability::Obligation;
use super::{Cluster, Event, Host};
use crate::ledger::Asked;
use crate::seconds;

const SIGNING_SECRET: [u8; 32] = [7; 32];
/// The tickets from here on are those of requests that the history has no operation for.
const UNRECORDED: u64 = 1 << 62;

#[derive(Default)]
pub(super) struct Clients {
    /// One for each operation in the history, whose id is also its ticket.
    calls: Vec<Call>,
    /// Operations that have ended since this was last emptied.
    ended: Vec<OperationId>,
    max_read_bytes: Option<usize>,
    take_any_copy: bool,
    unrecorded_replies: std::collections::BTreeMap<u64, Reply>,
    unrecorded: u64,
    pub asks_for_clocks: bool,
    /// The operations that one of the exceptions in `exceptions.rs` excuses.
    pub excused: Vec<OperationId>,
}

#[derive(Default)]
struct Call {
    /// Until the node replies or stops, even if the client has given up.
    under_way: Option<(Host, Box<Asked>)>,
    obligation: Option<Obligation>,
    /// It was under way in a snapshot that the node has gone back to, so it will be answered once more.
    is_replayed: bool,
    context: Option<String>,
    /// What a read found, for a lowering to work from.
    row: Option<Arc<Row>>,
    moment: Moment,
    token: Option<String>,
    next_page: Option<PageCursor>,
}

impl Cluster {
    /// Sends a request, and does not wait. A read that names no `r` has the cluster's, as a client's does.
    pub fn submit(&mut self, host: Host, key: &Key, mut request: history::Request) -> OperationId {
        if let history::Request::Read(read @ history::Read { r: 0, .. }) = &mut request {
            read.r = self.shape.r as u8;
        }
        let id = self.history.operations.len() as OperationId;
        trace!(
            self,
            "{} is asked #{id}: {key:?} {request:?}",
            self.name(host)
        );
        let opened = self.open(key, &request);
        let (start, coordinator) = (self.stamp(), self.name(host).into());
        let (end, outcome) = (history::Time::MAX, Outcome::Unanswered);
        let deadline = self.deadline_of(&request);
        let reported = match deadline {
            Some(Deadline::At(time)) => Some(super::expiry::passes_at(time)),
            _ => None,
        };
        self.history.operations.push(Operation {
            id,
            coordinator,
            key: describe(key),
            start,
            end,
            request,
            outcome,
            reported,
            got_nil: false,
        });
        self.clients.calls.push(Call::default());
        match opened.filter(|_| self.node(host).is_some()) {
            None => self.conclude(id, Outcome::NotSent),
            Some(request) => {
                self.clients.calls[id as usize].under_way =
                    Some((host, Box::new(self.ledger.asked(&request))));
                if let Some(deadline) = deadline {
                    self.ledger
                        .deadline_sent(key, super::expiry::may_pass_at(deadline, start));
                }
                self.clients.calls[id as usize].obligation = self.obligation(id, host, &request);
                self.note_cart_write(id, host, &request);
                self.handle(
                    host,
                    Event::Request(Ticket(id), Box::new(self.as_sent(request))),
                );
            }
        }
        id
    }

    pub fn wait(&mut self, id: OperationId) -> &Outcome {
        assert!(
            self.run_until(seconds(30), |cluster| cluster.outcome(id).is_some()),
            "#{id} got no answer"
        );
        &self.operation(id).outcome
    }

    /// Asks a running node for a page of keys, and waits for the answer.
    pub fn list(&mut self, host: Host, list: List) -> Result<Listed, Refusal> {
        match self.ask_unrecorded(host, Request::List(list)) {
            Some(Reply::Listed(listed)) => Ok(listed),
            Some(Reply::Refused(refusal)) => Err(refusal),
            other => panic!("{list:?} was answered with {other:?}"),
        }
    }

    /// Makes a request that the history has no operation for, and waits for the answer. Nothing checks it but the story.
    pub fn ask_unrecorded(&mut self, host: Host, request: Request) -> Option<Reply> {
        let ticket = self.begin_unrecorded(host, request);
        self.run_until(seconds(60), |it| {
            it.clients.unrecorded_replies.contains_key(&ticket)
        });
        self.clients.unrecorded_replies.remove(&ticket)
    }

    /// The same without waiting. Gives the number that [`Self::take_unrecorded`] will have with the answer.
    pub fn begin_unrecorded(&mut self, host: Host, request: Request) -> u64 {
        self.clients.unrecorded += 1;
        let ticket = UNRECORDED + self.clients.unrecorded;
        self.drive(host, |node, now| node.request(now, Ticket(ticket), request));
        ticket
    }

    /// The same, but the request waits for a node that is paused or busy, and is lost on one that is down.
    pub(crate) fn submit_unrecorded(&mut self, host: Host, request: Request) -> u64 {
        self.clients.unrecorded += 1;
        let ticket = UNRECORDED + self.clients.unrecorded;
        trace!(self, "{} is asked #{ticket}: {request:?}", self.name(host));
        if self.node(host).is_some() {
            self.handle(host, Event::Request(Ticket(ticket), Box::new(request)));
        }
        ticket
    }

    pub fn take_unrecorded(&mut self) -> Option<(u64, Reply)> {
        self.clients.unrecorded_replies.pop_first()
    }

    pub fn operation(&self, id: OperationId) -> &Operation {
        &self.history.operations[id as usize]
    }

    /// None while the client is waiting.
    pub fn outcome(&self, id: OperationId) -> Option<&Outcome> {
        Some(self.operation(id))
            .filter(|operation| operation.end != history::Time::MAX)
            .map(|it| &it.outcome)
    }

    /// From now on, a read that finds more than this ends as if it had not been sent.
    pub fn limit_reads(&mut self, max_bytes: Option<usize>) {
        self.clients.max_read_bytes = max_bytes;
    }

    /// From now on reads make do with any copy, as the one before an `HSET` does. The history cannot express that.
    pub fn read_any_copy(&mut self) {
        self.clients.take_any_copy = true;
    }

    /// Frees the context and the token that an operation returned. No later request may refer to it.
    pub(crate) fn forget_context(&mut self, id: OperationId) {
        let call = &mut self.clients.calls[id as usize];
        (call.context, call.token, call.row) = (None, None, None);
        call.moment = Moment::default();
    }

    pub(super) fn moment_of(&self, read: OperationId) -> &Moment {
        &self.clients.calls[read as usize].moment
    }

    /// The client stops waiting. The node does not know.
    pub fn give_up(&mut self, id: OperationId) {
        self.conclude(id, Outcome::Unanswered);
    }

    /// Tells a node which of its clients have given up, as the runtime does ten times a second.
    pub fn abandon_requests(&mut self, host: Host) {
        let gone: Vec<_> = (0..self.clients.calls.len() as u64)
            .filter(|id| self.outcome(*id).is_some())
            .collect();
        self.drive(host, |node, now| {
            node.abandon(now, &|Ticket(id)| gone.contains(&id))
        });
    }

    pub(super) fn abandoned(&mut self, Ticket(id): Ticket) {
        assert!(
            self.outcome(id).is_some(),
            "#{id} was abandoned while its client waited"
        );
        self.clients.calls[id as usize]
            .under_way
            .take()
            .expect("a request ended twice");
    }

    pub(crate) fn take_ended(&mut self) -> Vec<OperationId> {
        std::mem::take(&mut self.clients.ended)
    }

    pub(super) fn unanswered(&self) -> Option<usize> {
        self.clients
            .calls
            .iter()
            .position(|call| call.under_way.is_some())
    }

    /// The requests that a node has been given and has not answered.
    pub(crate) fn under_way_at(&self, host: Host) -> Vec<usize> {
        let is_here = |call: &Call| {
            call.under_way
                .as_ref()
                .is_some_and(|(asked, _)| *asked == host)
        };
        (0..self.clients.calls.len())
            .filter(|id| is_here(&self.clients.calls[*id]))
            .collect()
    }

    /// Whether the process that was given a request has neither answered it nor stopped.
    pub(super) fn is_connected(&self, Ticket(id): Ticket) -> bool {
        id >= UNRECORDED || self.clients.calls[id as usize].under_way.is_some()
    }

    /// `host` goes back to what it is in `past`, and takes up again the requests that it had then.
    pub(super) fn expect_second_answers(&mut self, host: Host, past: &Self) {
        for (call, then) in self.clients.calls.iter_mut().zip(&past.clients.calls) {
            call.is_replayed |= then.is_replayed;
            if let Some((_, asked)) = then.under_way.as_ref().filter(|(at, _)| *at == host) {
                call.is_replayed = true;
                self.ledger.asked_again(asked);
            }
        }
    }

    pub(super) fn hang_up(&mut self, host: Host) {
        for id in 0..self.clients.calls.len() {
            if self.clients.calls[id]
                .under_way
                .take_if(|(asked, _)| *asked == host)
                .is_some()
            {
                self.discharge(id as OperationId, None);
                self.give_up(id as OperationId);
            }
        }
    }

    /// None if a context or token is not this key's.
    fn open(&self, key: &Key, request: &history::Request) -> Option<Request> {
        let call = |id: OperationId| &self.clients.calls[id as usize];
        let signer = Signer::new(SIGNING_SECRET);
        let signed = |answer: &Option<String>| {
            answer
                .clone()
                .expect("the earlier operation returned one")
                .into_bytes()
        };
        Some(match request {
            history::Request::Read(read) => {
                let mut after = Row::default();
                for id in &read.after {
                    after = after.and_token(
                        &signer
                            .verify_token(key.as_bytes(), &signed(&call(*id).token))
                            .ok()?,
                    );
                }
                let page = read
                    .page
                    .and_then(|id| call(id).next_page.clone())
                    .unwrap_or(PageCursor::FIRST);
                Request::Read(Box::new(Read {
                    only_shows: false,
                    is_hurried: false,
                    shares_receipts: false,
                    with_receipts: false,
                    is_for_edit: false,
                    r: Some(read.r.into()),
                    strict: read.strict,
                    trusts_clocks: false,
                    or_any_copy: self.clients.take_any_copy,
                    after,
                    page,
                    max_bytes: self.clients.max_read_bytes.unwrap_or(usize::MAX),
                    evidence: if self.clients.asks_for_clocks {
                        Evidence::Clocks
                    } else {
                        Evidence::None
                    },
                    key: key.clone(),
                }))
            }
            history::Request::Write(write) => Request::Write(Box::new(Write {
                context: match write.context {
                    Some(id) => Some(
                        signer
                            .verify_context(key.as_bytes(), &signed(&call(id).context))
                            .ok()?,
                    ),
                    None => None,
                },
                has_old_context: write.context.is_some(),
                w: Some(write.w.into()),
                // As `HINCRBY` asks.
                report: matches!(write.changes[..], [Change::Add(..)]),
                idempotency_key: write.idempotency_key.map(|key| key.to_string().into()),
                timestamp: Timestamp(self.now.as_micros() / 1000),
                ..Write::of(
                    key.clone(),
                    edit(
                        &write.changes,
                        write
                            .context
                            .and_then(|id| call(id).row.as_deref().zip(Some(&call(id).moment))),
                        (write.context.zip(self.deadline_of(request)))
                            .map(|(read, deadline)| call(read).moment.assigning(deadline)),
                    ),
                )
            })),
        })
    }

    pub(super) fn answer(&mut self, host: Host, Ticket(id): Ticket, mut reply: Reply) {
        trace!(
            self,
            "{} answers #{id}: {:.600}",
            self.name(host),
            format!("{reply:?}")
        );
        if id >= UNRECORDED {
            return assert!(
                self.clients.unrecorded_replies.insert(id, reply).is_none(),
                "a request was answered twice"
            );
        }
        if std::mem::take(&mut self.clients.calls[id as usize].is_replayed) {
            return;
        }
        self.discharge(id, Some(&reply));
        let call = &mut self.clients.calls[id as usize];
        let (_, asked) = call.under_way.take().expect("a request was answered twice");
        let mut asked = *asked;
        let (signer, key) = (Signer::new(SIGNING_SECRET), asked.key().as_bytes());
        let outcome = match &reply {
            Reply::Found(found) => {
                (call.context, call.next_page) = (
                    Some(signer.sign_context(key, &found.context())),
                    found.next.clone(),
                );
                (call.row, call.moment) = (Some(found.decoded.clone()), found.moment.clone());
                let contents = contents(asked.key(), found);
                let listing = listing(asked.key(), &found.decoded);
                Outcome::Shown {
                    contents,
                    listing,
                    degraded: found.degraded,
                    more: found.next.is_some(),
                }
            }
            Reply::Saved(saved) => {
                call.context = saved
                    .context
                    .as_ref()
                    .map(|context| signer.sign_context(key, context));

                call.token = Some(signer.sign_token(key, &saved.token));
                let operation = &mut self.history.operations[id as usize];
                if let (history::Request::Write(write), Some(known)) =
                    (&operation.request, &saved.known)
                    && let ([Change::Add(item, _)], history::Time::MAX) =
                        (&write.changes[..], operation.end)
                {
                    operation.reported = Some(known.quantity(item.as_bytes()));
                }
                Outcome::Saved {
                    degraded: saved.degraded,
                }
            }
            Reply::Refused(Refusal::IdempotencyKeyReused) => Outcome::Rejected,
            Reply::Refused(Refusal::CartFull { .. }) => Outcome::CartFull,
            Reply::Refused(_) => Outcome::Refused,
            Reply::TooLarge { .. } => Outcome::NotSent,
            Reply::Inspected(_) | Reply::Listed(_) => panic!("no operation asks for this"),
        };
        if self.is_excused(id, host, asked.key()) {
            asked.excuse_staleness();
            self.clients.excused.push(id);
            if let Reply::Saved(saved) = &mut reply {
                saved.degraded = true;
            }
        }
        match &reply {
            Reply::Saved(saved) => self.note_saved(id, asked.key(), saved),
            Reply::Found(_) => self.note_if_misled(id, host, asked.key()),
            _ => {}
        }
        self.judge_cart_write(id, asked.key(), &reply);
        let key = asked.key().clone();
        for missed in self
            .ledger
            .answered(id, asked, &reply, self.now.as_micros() * 1000)
        {
            self.judge_miss(id, host, &key, missed);
        }
        self.conclude(id, outcome);
    }

    fn discharge(&mut self, id: OperationId, reply: Option<&Reply>) {
        if let Some(obligation) = self.clients.calls[id as usize].obligation.take() {
            self.judge(&obligation, reply);
        }
    }

    fn conclude(&mut self, id: OperationId, outcome: Outcome) {
        if self.outcome(id).is_none() {
            trace!(self, "#{id} ends {outcome:?}");
            let end = self.stamp();
            let operation = &mut self.history.operations[id as usize];
            (operation.end, operation.outcome) = (end, outcome);
            self.clients.ended.push(id);
        }
    }
}

/// `read` is the row behind the write's context, if that is a read's.
fn edit(
    changes: &[Change],
    read: Option<(&Row, &Moment)>,
    deadline: Option<causal::Change>,
) -> Edit {
    let item = |name: &String| Field::from_slice(name.as_bytes());
    let mut cart = Vec::new();
    for change in changes {
        cart.push(match change {
            Change::Put(name) => return Edit::Put(value_of(name)),
            Change::Delete => return Edit::Delete,
            Change::Add(name, units) => causal::Change::Add {
                field: item(name),
                quantity: *units as u32,
            },
            Change::Set(name, units @ 1..) => {
                causal::Change::assigning_number(item(name), *units as i64)
            }
            Change::Assign(name, value) => causal::Change::Set {
                field: item(name),
                value: value_of(value),
            },
            Change::Lower(name, by) => {
                let (read, moment) = read.expect("a lowering has a read's context");
                let lowering =
                    moment.lowering(read, &Plan::of(cart.clone()), name.as_bytes(), *by as u32);
                lowering.expect("shoppers lower only numbers").change
            }
            Change::Set(name, 0) | Change::Remove(name) => {
                causal::Change::Remove { field: item(name) }
            }
            Change::Expire(_) => deadline.clone().expect("a deadline is the last change"),
            Change::Clear => causal::Change::Clear,
        });
    }
    Edit::Cart(cart)
}

/// A name that begins with "large" stands for a value of the greatest size, so that a few fill a page.
/// A "medium" value only just fits a datagram.
fn value_of(name: &str) -> Bytes {
    let mut value = name.as_bytes().to_vec();
    if name.starts_with("large") {
        value.resize(1 << 20, 0);
    } else if name.starts_with("medium") {
        value.resize(1000, 0);
    }
    value.into()
}

pub(super) fn name_of(value: &[u8]) -> String {
    String::from_utf8_lossy(value.split(|byte| *byte == 0).next().unwrap_or_default()).into()
}

pub(super) fn lines(row: &Row) -> Contents {
    row.items()
        .map(|(item, units)| (name_of(item), units))
        .collect()
}

/// What the native read lists beside a cart's quantities.
pub(super) fn listing(key: &Key, row: &Row) -> Option<Listing> {
    let other_value = |line: Line| match line.value() {
        Value::Number(1..) => None,
        Value::Number(number) => Some((name_of(line.field), number.to_string())),
        Value::Bytes(bytes) => Some((name_of(line.field), name_of(bytes))),
    };
    let concurrent = |line: Line| Concurrent {
        field: name_of(line.field),
        values: line.values().map(|value| name_of(&value)).collect(),
        added: line.added,
    };
    (key.space() == Space::Cart).then(|| Listing {
        values: row.lines().filter_map(other_value).collect(),
        concurrent: row
            .lines()
            .filter(Line::has_hidden_writes)
            .map(concurrent)
            .collect(),
    })
}

fn contents(key: &Key, found: &Found) -> Contents {
    match key.space() {
        Space::Cart => lines(&Row::decode(&found.row).expect("a read returned what is not a row")),
        Space::Object => found
            .values
            .iter()
            .map(|value| (name_of(value), 1))
            .collect(),
    }
}

pub(super) fn describe(key: &Key) -> history::Key {
    match key.space() {
        Space::Cart => history::Key::Cart(name_of(key.name())),
        Space::Object => history::Key::Object(name_of(key.name())),
    }
}
