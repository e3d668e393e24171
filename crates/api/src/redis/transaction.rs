//! `MULTI` … `EXEC`, for hash commands on one key.
//!
//! The commands are worked out against one read and become one write, so they appear together or not at all.
//! That is all that is promised: as with a single `HSET`, other clients' writes merge with it and are not kept
//! out. A transaction that only adds needs no read, as `HINCRBY` needs none.

use cartwheel_causal::{Change, Context, Field};
use cartwheel_protocol::{Edit, Read, Request, Write};
use cartwheel_ring::Key;

use super::ask::{Ask, Shape, quantity_after_add};
use super::commands::{Command, Work};
use super::draft::{Draft, ReplyTooLarge, Step};
use super::execution::Execution;
use super::hashes::{Action, HashCommand, needs_writing};
use super::key_order::{Access, Turn};
use super::reply::Reply;
use super::syntax;
use crate::auth::Role;
use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES, Wrong};
use crate::limits::{MemoryPermit, SMALL_ROW_BYTES};
use crate::store::Failure;

/// A transaction's reply is made whole before its write, and may repeat a cart many times.
const MAX_REPLY_BYTES: usize = 64 << 20;

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    batch: Option<Batch>,
    changes: usize,
    bytes: usize,
    /// A command was refused, so none will be applied.
    is_doomed: bool,
}

/// The commands of a transaction, once it has any.
pub struct Batch {
    pub key: Key,
    steps: Vec<Step>,
}

impl Transaction {
    pub fn doomed() -> Self {
        Self { is_doomed: true, ..Self::default() }
    }

    /// The memory that the commands take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `bytes` is the memory that this command takes.
    pub fn queue(&mut self, command: Command, bytes: usize) -> Result<(), Wrong> {
        let Some((key, step)) = step_of(command) else {
            return syntax("a transaction may have only hash commands, DEL and EXISTS, all on one key");
        };
        if self.is_doomed {
            return Ok(());
        }
        let batch = self.batch.get_or_insert_with(|| Batch { key: key.clone(), steps: Vec::new() });
        if batch.key != key {
            return syntax(
                "a transaction may name only one key; in redis-py, use pipeline(transaction=False)",
            );
        }
        self.changes += step.changes().max(1);
        self.bytes += bytes;
        if self.changes > MAX_CHANGES || self.bytes > MAX_REQUEST_BYTES {
            return syntax(format!(
                "a transaction may have at most {MAX_CHANGES} commands or changes, and about {} bytes",
                MAX_REQUEST_BYTES / 2
            ));
        }
        batch.steps.push(step);
        Ok(())
    }

    /// Gives the work to do, or else writes the reply. `role` is the client's now, which it may not have
    /// been when it queued the commands.
    pub fn commit(self, role: Option<Role>, reply: &mut Reply) -> Option<Work> {
        let writes = self.batch.as_ref().is_some_and(|batch| batch.access() != Access::Read);
        if self.is_doomed || (writes && role < Some(Role::Write)) {
            reply.error("EXECABORT", "Transaction discarded because of previous errors.");
            return None;
        }
        if self.batch.is_none() {
            reply.array(0);
        }
        self.batch.map(Work::Transaction)
    }
}

fn step_of(command: Command) -> Option<(Key, Step)> {
    match command {
        Command::Node(Work::Count { command: HashCommand { key, action }, says_ok }) => {
            Some((key, Step::Act { action, says_ok }))
        }
        Command::Node(Work::Hash(Ask { request: Request::Read(read), shape: Shape::View(view) })) => {
            Some((read.key, Step::Show(view)))
        }
        Command::Node(Work::Hash(Ask {
            request: Request::Write(Write { key, edit: Edit::Cart(mut adds), .. }),
            ..
        })) => {
            let Some(Change::Add { field, quantity }) = adds.pop() else { return None };
            Some((key, Step::Add { field, quantity }))
        }
        _ => None,
    }
}

impl Batch {
    pub fn access(&self) -> Access {
        if self.steps.iter().all(|step| step.changes() == 0) {
            Access::Read
        } else if self.steps.iter().all(|step| step.as_add().is_some()) {
            Access::Add
        } else {
            Access::Alone
        }
    }

    /// Writes the reply, and gives the permit for it if it is large.
    pub async fn run(
        self,
        execution: Execution<'_>,
        turn: Turn,
        reply: &mut Reply,
    ) -> Result<Option<MemoryPermit>, Failure> {
        turn.come().await;
        if self.access() == Access::Add {
            return self.add(execution, reply).await.map(|()| None);
        }
        // The read's memory is for the reply too, so a reply that is larger asks for a larger read.
        let mut room = None;
        loop {
            let snapshot = execution.read_expecting(self.read(), room).await?;
            let cart = &*snapshot.found.decoded;
            let max_bytes = 2 * room.unwrap_or(SMALL_ROW_BYTES).max(snapshot.found.bytes());
            let mut replies = Reply::new(reply.protocol);
            let scheduler = &execution.environment.client.limits.scheduler;
            match Draft::new(cart, max_bytes).work_out(&self.steps, &mut replies, scheduler).await {
                Ok(changes) => {
                    if needs_writing(&changes, cart) {
                        let context = Some(Context::of(cart));
                        let write = Write { context, ..Write::of(self.key, Edit::Cart(changes)) };
                        execution.write(write).await?;
                    }
                    *reply = replies;
                    return Ok(snapshot.permit);
                }
                Err(ReplyTooLarge) if max_bytes < MAX_REPLY_BYTES => {
                    room = Some((2 * max_bytes).min(MAX_REPLY_BYTES / 2));
                }
                Err(ReplyTooLarge) => {
                    reply.error(
                        "EXECABORT",
                        "Transaction discarded because it reads too much; send its reads apart",
                    );
                    return Ok(None);
                }
            }
        }
    }

    /// Adds and `HSET`s mean something without a read, so they are not refused for want of one.
    fn read(&self) -> Read {
        let is_blind =
            |step: &Step| matches!(step, Step::Add { .. } | Step::Act { action: Action::Set(_), .. });
        Read { or_any_copy: self.steps.iter().all(is_blind), ..Read::of(self.key.clone()) }
    }

    /// Each add is answered with the final quantity, less the adds that follow it.
    async fn add(self, execution: Execution<'_>, reply: &mut Reply) -> Result<(), Failure> {
        let adds: Vec<(&Field, u32)> = self.steps.iter().filter_map(Step::as_add).collect();
        let changes = adds.iter().map(|&(field, quantity)| Change::Add { field: field.clone(), quantity });
        let write = Write { report: true, ..Write::of(self.key, Edit::Cart(changes.collect())) };
        let saved = execution.write(write).await?;
        reply.array(adds.len());
        for (index, (field, _)) in adds.iter().enumerate() {
            let later = adds[index + 1..].iter().filter(|(other, _)| other == field);
            let later: i64 = later.map(|(_, quantity)| i64::from(*quantity)).sum();
            reply.integer(quantity_after_add(&saved, field).saturating_sub(later));
        }
        Ok(())
    }
}
