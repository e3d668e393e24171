//! `MULTI` … `EXEC` on one key, and the commands that read before they write, which run as a transaction of one.
//!
//! The commands are worked out against one read and become one write with that read's context, so they appear together
//! or not at all. That is all that is promised: other clients' writes merge with it and are not kept out. A
//! transaction that only adds needs no read, as `HINCRBY` needs none.

use std::time::Instant;

use cartwheel_causal::{Change, Field};
use cartwheel_protocol::{Edit, Evidence, Read, Refusal, Request, Write};
use cartwheel_ring::Key;

use super::ask::{Ask, Shape, may_have_expired, overflows, quantity_after_add};
use super::commands::{Command, Work};
use super::draft::{Draft, Step};
use super::execution::Execution;
use super::freshness::{self, Freshness};
use super::key_order::{Access, Turn};
use super::reply::Reply;
use super::syntax;
use super::view::ReplyTooLarge;
use crate::auth::Role;
use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES, Wrong};
use crate::lifetime::check_renewal;
use crate::limits::{MemoryPermit, SMALL_ROW_BYTES};
use crate::store::Failure;

/// A transaction's reply is made whole before its write, and may repeat a cart many times.
pub const MAX_REPLY_BYTES: usize = 64 << 20;

/// The commands since `MULTI`.
#[derive(Default)]
pub struct Transaction {
    /// None until a command with right arguments has named one.
    key: Option<Key>,
    steps: Vec<Step>,
    changes: usize,
    bytes: usize,
    /// A command was refused, so none will be applied.
    is_doomed: bool,
}

/// Commands on one key that share a read and a write.
pub struct Batch {
    pub key: Key,
    steps: Vec<Step>,
    /// Whether they came after `MULTI`, so that their replies form an array.
    is_transaction: bool,
    pub freshness: Freshness,
}

impl Transaction {
    pub fn doomed() -> Self {
        Self {
            is_doomed: true,
            ..Self::default()
        }
    }

    /// The memory that the commands take.
    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// `bytes` is the memory that this command takes.
    pub fn queue(&mut self, command: Command, bytes: usize) -> Result<(), Wrong> {
        let Some((key, step)) = step_of(command) else {
            return syntax(
                "a transaction may have only hash, string and expiry commands, DEL, EXISTS and TYPE, all on one key",
            );
        };
        if !self.is_doomed && *self.key.get_or_insert_with(|| key.clone()) != key {
            return syntax(
                "a transaction may name only one key; in redis-py, use pipeline(transaction=False)",
            );
        }
        self.queue_step(step, bytes)
    }

    pub fn queue_step(&mut self, step: Step, bytes: usize) -> Result<(), Wrong> {
        if self.is_doomed {
            return Ok(());
        }
        self.changes += step.changes().max(1);
        self.bytes += bytes;
        if self.changes > MAX_CHANGES || self.bytes > MAX_REQUEST_BYTES {
            return syntax(format!(
                "a transaction may have at most {MAX_CHANGES} commands or changes, and about {} bytes",
                MAX_REQUEST_BYTES / 2
            ));
        }
        self.steps.push(step);
        Ok(())
    }

    /// Gives the work to do, or else writes the reply. `role` is the client's now, which it may not have
    /// been when it queued the commands.
    pub fn commit(self, role: Option<Role>, reply: &mut Reply) -> Option<Work> {
        let writes = self.steps.iter().any(|step| step.changes() > 0);
        if self.is_doomed || (writes && role < Some(Role::Write)) {
            reply.error(
                "EXECABORT",
                "Transaction discarded because of previous errors.",
            );
            return None;
        }
        let Some(key) = self.key else {
            reply.array(self.steps.len());
            for step in &self.steps {
                let Step::Fail(error) = step else {
                    unreachable!("any other step names a key")
                };
                reply.error("ERR", error);
            }
            return None;
        };
        Some(Work::Batch(Batch {
            key,
            steps: self.steps,
            is_transaction: true,
            freshness: Freshness::default(),
        }))
    }
}

fn step_of(command: Command) -> Option<(Key, Step)> {
    match command {
        Command::Node(Work::Batch(Batch { key, mut steps, .. })) => Some((key, steps.pop()?)),
        Command::Node(Work::Hash(Ask {
            request: Request::Read(read),
            shape: Shape::View(view),
        })) => Some((read.key, Step::Show(view))),
        Command::Node(Work::Hash(Ask {
            request:
                Request::Write(Write {
                    key,
                    edit: Edit::Cart(mut adds),
                    ..
                }),
            ..
        })) => {
            let Some(Change::Add { field, quantity }) = adds.pop() else {
                return None;
            };
            Some((key, Step::Add { field, quantity }))
        }
        _ => None,
    }
}

impl Batch {
    pub fn of_one(key: Key, step: Step) -> Self {
        Self {
            key,
            steps: vec![step],
            is_transaction: false,
            freshness: Freshness::default(),
        }
    }

    pub fn access(&self) -> Access {
        if self.steps.iter().all(|step| step.changes() == 0) {
            Access::Read
        } else {
            Access::Alone
        }
    }

    fn shows_contents(&self) -> bool {
        self.steps.iter().any(Step::shows_contents)
    }

    /// Whether a client may take its error for a missing key. None does so with the error of an `EXEC`.
    pub fn may_pass_for_missing(&self) -> bool {
        !self.is_transaction && self.shows_contents()
    }

    /// Whether it means something without a read, and so must not be refused for want of one.
    fn is_blind(&self) -> bool {
        self.steps.first().is_none_or(Step::is_blind)
            && self
                .steps
                .iter()
                .all(|step| step.is_blind() || step.is_plain_expire())
    }

    /// Whether it adds and replaces nothing but a deadline, so that it is not refused for fear of overtaking a write.
    fn is_an_add(&self) -> bool {
        let adds = |step: &Step| step.as_add().is_some();
        self.steps.iter().any(adds)
            && (self.steps.iter())
                .all(|step| adds(step) || step.changes() == 0 || step.is_plain_expire())
    }

    /// Whether it needs its read only to know what to remove.
    fn is_removal(&self) -> bool {
        let needs_no_more =
            |step: &Step| step.is_removal() || step.is_blind() || step.is_plain_expire();
        self.steps.iter().any(Step::is_removal) && self.steps.iter().all(needs_no_more)
    }

    /// Whether it is to fail whole if its read is degraded. An add is not refused for the sake of a read beside it:
    /// that read fails alone. But nothing is removed on the strength of contents that the client never got.
    fn stands_on_its_read(&self) -> bool {
        let is_harmless =
            |step: &Step| step.changes() == 0 || step.is_blind() || step.is_plain_expire();
        let adds = self.steps.iter().any(|step| step.as_add().is_some());
        self.shows_contents() && !(adds && self.steps.iter().all(is_harmless))
    }

    /// Writes the reply, and gives the permit for it if it is large.
    pub async fn run(
        self,
        execution: Execution<'_>,
        turn: Turn,
        reply: &mut Reply,
    ) -> Result<Option<MemoryPermit>, Failure> {
        execution.wait_for(&turn).await?;
        let only_adds = self.steps.iter().all(|step| step.as_add().is_some());
        if only_adds && self.add_without_reading(execution, reply).await? {
            return Ok(None);
        }
        let limits = &execution.environment.client.limits;
        let evidence = if self.steps.iter().any(Step::needs_the_time) {
            Evidence::Clocks
        } else {
            Evidence::None
        };
        let mut read = Read {
            or_any_copy: self.is_blind(),
            evidence,
            ..Read::of(self.key.clone())
        };
        if self.stands_on_its_read() {
            self.freshness.apply(&mut read);
        }
        // The read's memory is for the reply too, so a reply that is larger asks for a larger read.
        let mut room = None;
        loop {
            let began = Instant::now();
            let snapshot = match self.access() {
                Access::Read => execution.read_expecting(read.clone(), room).await,
                _ if self.is_an_add() => execution.read_expecting(read.clone(), room).await,
                _ if self.is_removal() => execution.read_before_removing(read.clone(), room).await,
                _ => execution.read_before_writing(read.clone(), room).await,
            }
            .map_err(freshness::explain)?;
            let may_show = !snapshot.found.degraded || self.freshness == Freshness::Waived;
            let max_bytes = 2 * room.unwrap_or(SMALL_ROW_BYTES).max(snapshot.found.bytes());
            let (mut draft, mut replies) = (
                Draft::new(&snapshot.found, may_show, max_bytes),
                Reply::new(reply.protocol),
            );
            match self
                .work_out(&mut draft, may_show, &mut replies, execution)
                .await
            {
                Ok(()) => {
                    draft.finish(&mut replies);
                    let renews = draft.renews();
                    let Draft {
                        changes,
                        replaced_versions,
                        ..
                    } = draft;
                    execution
                        .write_over(self.key, &snapshot.found, changes)
                        .await?;
                    if renews {
                        check_renewal(&snapshot.found, began.elapsed())?;
                    }
                    limits.count_replaced_versions(replaced_versions);
                    *reply = replies;
                    // A short reply must not keep a large row's memory while it waits for earlier replies.
                    return Ok(snapshot
                        .permit
                        .filter(|_| reply.bytes.len() > SMALL_ROW_BYTES));
                }
                Err(ReplyTooLarge) if max_bytes < MAX_REPLY_BYTES => {
                    room = Some((2 * max_bytes).min(MAX_REPLY_BYTES / 2));
                }
                Err(ReplyTooLarge) if self.is_transaction => {
                    reply.error(
                        "EXECABORT",
                        "Transaction discarded because it reads too much; send its reads apart",
                    );
                    return Ok(None);
                }
                Err(ReplyTooLarge) => {
                    reply.error("ERR", "the reply would be too large; ask for less");
                    return Ok(None);
                }
            }
        }
    }

    async fn work_out(
        &self,
        draft: &mut Draft<'_>,
        may_show: bool,
        replies: &mut Reply,
        execution: Execution<'_>,
    ) -> Result<(), ReplyTooLarge> {
        let scheduler = &execution.environment.client.limits.scheduler;
        if !self.is_transaction {
            let matched = draft.match_lines(&self.steps[0]).await;
            return draft.take(matched.as_ref().unwrap_or(&self.steps[0]), replies);
        }
        replies.array(self.steps.len());
        for step in &self.steps {
            if may_show || !step.shows_contents() {
                let matched = draft.match_lines(step).await;
                draft.take(matched.as_ref().unwrap_or(step), replies)?;
            } else {
                // Not `CLUSTERDOWN_READ`, on which a client might send the adds again.
                replies.error("UNAVAILABLE", "the writes of this transaction are saved, but this read may have been stale; send it again by itself");
            }
            scheduler.take_break().await;
        }
        Ok(())
    }

    /// Each add is answered with the final quantity, less the adds that follow it. If one overflowed, all are taken
    /// back and the result is false: only a read can tell which of them fit. It is false too if one found no number.
    async fn add_without_reading(
        &self,
        execution: Execution<'_>,
        reply: &mut Reply,
    ) -> Result<bool, Failure> {
        let adds: Vec<(&Field, u32)> = self.steps.iter().filter_map(Step::as_add).collect();
        let changes = adds.iter().map(|&(field, quantity)| Change::Add {
            field: field.clone(),
            quantity,
        });
        let (changes, own_writes) = (Vec::from_iter(changes), &execution.environment.own_writes);
        let write = Write {
            report: true,
            needs_numbers: !own_writes.may_have_removed_text(&self.key, &changes),
            ..Write::of(self.key.clone(), Edit::Cart(changes))
        };
        execution.environment.client.ensure_nothing_dropped()?;
        let mut saved = match execution.write(write).await {
            Err(Failure::Refused(Refusal::NotANumber | Refusal::OnlyAString)) => return Ok(false),
            outcome => outcome?,
        };
        if may_have_expired(&saved) {
            execution
                .learn_what_is_left(self.key.clone(), &mut saved)
                .await;
        }
        if adds.iter().any(|(field, _)| overflows(&saved, field, 0)) {
            execution.take_back(self.key.clone(), &saved).await?;
            return Ok(false);
        }
        reply.array(adds.len());
        for (index, (field, _)) in adds.iter().enumerate() {
            let later = adds[index + 1..].iter().filter(|(other, _)| other == field);
            let later = later.map(|(_, quantity)| u64::from(*quantity)).sum();
            quantity_after_add(&saved, field, later, reply);
        }
        Ok(true)
    }
}
