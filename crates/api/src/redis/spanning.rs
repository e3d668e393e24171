//! Commands that join several keys, and transactions that do so or that watch any.
//!
//! No write spans two rows. So a transaction is split into one for each key. All are first *rehearsed* against a read, which finds
//! out nearly every reason to apply none. Then the watched keys are written one by one, each guarded at its turn, and then the others.

use std::time::Duration;

use cartwheel_commands::{Command, Job, Protocol, Reply, Step, View};
use cartwheel_ring::Key;
use futures_util::future::join_all;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::timeout;

use super::attempt::Attempt;
use super::execution::Execution;
use super::freshness::Freshness;
use super::jobs::reply_of_one;
use super::rename::Rename;
use super::replies;
use super::watch::{Version, Watched};
use crate::limits::{MemoryPermit, Pool, ReplyMemory};
use crate::store::Failure;

/// The most keys that a transaction may name, and that a connection may watch.
pub const MAX_KEYS: usize = 16;
/// The most that is kept of the replies of each of several keys. It is reserved before the rehearsal.
const MAX_PART_BYTES: usize = 256 << 10;

const GATES: usize = 1024;
/// A transaction that has waited so long is answered as if a watched key had changed, and its client tries again.
const PATIENCE_AT_A_GATE: Duration = Duration::from_secs(1);

/// Lets a node run one transaction at a time of those that write several watched keys in a slot.
/// Otherwise one could pass its rehearsal between another's writes, and be stopped only at its second key.
pub struct Gates(Vec<Mutex<()>>);

impl Default for Gates {
    fn default() -> Self {
        Self((0..GATES).map(|_| Mutex::new(())).collect())
    }
}

impl Gates {
    async fn enter(&self, parts: &[Part]) -> Result<Option<MutexGuard<'_, ()>>, Failure> {
        let mut guarded = parts
            .iter()
            .filter(|it| it.guard.is_some() && it.may_write());
        let Some(slot) = guarded.nth(1).map(|it| it.key.slot()) else {
            return Ok(None);
        };
        let entered = timeout(PATIENCE_AT_A_GATE, self.0[usize::from(slot) % GATES].lock());
        entered.await.map(Some).or(Err(Failure::WatchedKeyChanged))
    }
}

pub enum Spanning {
    Watch(Vec<Watched>),
    Rename(Rename),
    Exec(Exec),
}

pub struct Exec {
    pub parts: Vec<(Key, Vec<Step>)>,
    /// For each command, the parts in which it has a step. Several give the sum of their replies.
    pub commands: Vec<Vec<usize>>,
    pub watched: Vec<Watched>,
}

struct Part {
    key: Key,
    job: Job,
    guard: Option<Version>,
    reply: Vec<u8>,
}

impl Spanning {
    /// Each once.
    pub fn keys(&self) -> Vec<&Key> {
        let mut keys = match self {
            Self::Watch(watched) => Vec::from_iter(watched.iter().map(|it| &it.key)),
            Self::Rename(rename) => vec![&rename.from, &rename.to],
            Self::Exec(Exec { parts, watched, .. }) => Vec::from_iter(
                (parts.iter().map(|it| &it.0)).chain(watched.iter().map(|it| &it.key)),
            ),
        };
        keys.sort_unstable();
        keys.dedup();
        keys
    }

    pub async fn run(
        self,
        execution: Execution<'_>,
        freshness: Freshness,
        reply: &mut Reply,
        permit: &mut MemoryPermit,
    ) -> Result<(), Failure> {
        match self {
            Self::Watch(watched) => {
                for key in watched {
                    key.look(execution, freshness).await?;
                }
                reply.status("OK");
            }
            Self::Rename(rename) => rename.run(execution, freshness, reply).await?,
            Self::Exec(exec) => match exec.run(execution, freshness, reply, permit).await {
                Err(Failure::WatchedKeyChanged) => _ = reply.no_array(),
                outcome => outcome?,
            },
        }
        Ok(())
    }
}

impl Exec {
    async fn run(
        mut self,
        execution: Execution<'_>,
        freshness: Freshness,
        reply: &mut Reply,
        permit: &mut MemoryPermit,
    ) -> Result<(), Failure> {
        let mut parts = self.take_parts(freshness, reply.protocol)?;
        match &mut parts[..] {
            [only] => only.apply_alone(execution, permit).await?,
            several => {
                execution.wait_until_first().await;
                let room = several.iter().filter(|it| it.shows_contents()).count() * MAX_PART_BYTES;
                *permit = MemoryPermit::reserve(execution.client(), Pool::Transactions, room).await;
                let _gate = execution.environment.store.gates.enter(several).await?;
                let rehearsals = join_all(several.iter_mut().map(|it| it.rehearse(execution)));
                rehearsals.await.into_iter().collect::<Result<(), _>>()?;
                permit.resize(several.iter().map(|it| it.reply.len()).sum());
                apply_all(several, execution).await?;
            }
        }

        let mut rests = Vec::from_iter(parts.iter().map(|it| &it.reply[..]));
        for (rest, part) in rests.iter_mut().zip(&parts) {
            replies::take_head(rest);
            if part.guard.is_some() {
                replies::take(rest);
            }
        }
        reply.array(self.commands.len());
        for command in self.commands {
            let answers = Vec::from_iter(command.iter().map(|it| replies::take(&mut rests[*it])));
            match answers
                .iter()
                .find(|it| answers.len() == 1 || it.starts_with(b"-"))
            {
                Some(answer) => reply.bytes.extend_from_slice(answer),
                None => _ = reply.integer(answers.iter().filter(|it| **it == b":1\r\n").count()),
            }
        }
        Ok(())
    }

    fn take_parts(
        &mut self,
        freshness: Freshness,
        protocol: Protocol,
    ) -> Result<Vec<Part>, Failure> {
        for Watched { key, .. } in &self.watched {
            if self.parts.iter().all(|it| it.0 != *key) {
                self.parts.push((key.clone(), Vec::new()));
            }
        }
        let part = |(key, mut steps): (Key, Vec<Step>)| {
            let watched = self.watched.iter().find(|it| it.key == key);
            let guard = watched.map(|it| it.version.get().ok_or(Failure::WatchedKeyChanged));
            if guard.is_some() {
                // With this it gets as good a read as one that shows the key.
                steps.insert(0, Step::Show(View::Exists));
            }
            let job = Job::of(Command {
                takes_stale: freshness == Freshness::Waived,
                protocol,
                ..Command::transaction(steps)
            });
            Ok(Part {
                key,
                job,
                guard: guard.transpose()?.copied(),
                reply: Vec::new(),
            })
        };
        self.parts.drain(..).map(part).collect()
    }
}

async fn apply_all(parts: &mut [Part], execution: Execution<'_>) -> Result<(), Failure> {
    let writes = parts.iter_mut().filter(|it| it.may_write());
    let mut writes = Vec::from_iter(writes);
    // Of two transactions that saw the same keys alike, the first key then stops one.
    writes.sort_by_key(|it| (it.guard.is_none(), it.guard.map(|_| it.key.clone())));
    let guarded = writes.partition_point(|it| it.guard.is_some());
    // What is moved from one key to another is then not lost if the other is full.
    writes[guarded..].sort_by_key(|it| it.only_takes());
    let mut has_written = false;
    for round in writes.chunk_by_mut(|a, b| a.guard.is_none() && a.only_takes() == b.only_takes()) {
        let is_all_so_far = !has_written && round.len() == 1;
        let outcomes = join_all(round.iter_mut().map(|it| it.apply(execution))).await;
        match outcomes.into_iter().collect() {
            Ok(()) => has_written = true,
            Err(failure) if is_all_so_far => return Err(failure),
            Err(_) => return Err(Failure::PartlyApplied),
        }
    }
    Ok(())
}

impl Part {
    fn may_write(&self) -> bool {
        self.job.commands()[0].may_write()
    }

    fn shows_contents(&self) -> bool {
        let mut steps = self.job.commands()[0].steps.iter();
        steps.any(|it| it.shows_contents() && !matches!(it, Step::Show(View::Exists)))
    }

    fn only_takes(&self) -> bool {
        let mut steps = self.job.commands()[0].steps.iter();
        steps.all(|it| it.is_removal() || it.shows_contents() || matches!(it, Step::Lower { .. }))
    }

    fn attempt<'a>(&'a self, execution: Execution<'a>) -> Attempt<'a> {
        Attempt {
            guard: self.guard.as_ref(),
            ..Attempt::of(execution, &self.key, &self.job)
        }
    }

    async fn rehearse(&mut self, execution: Execution<'_>) -> Result<(), Failure> {
        let ran = self.attempt(execution).rehearse(MAX_PART_BYTES).await;
        self.keep(reply_of_one(ran)?)
    }

    async fn apply(&mut self, execution: Execution<'_>) -> Result<(), Failure> {
        let ran = self.attempt(execution).run().await;
        self.keep(reply_of_one(ran)?)
    }

    /// With no other key to read, it may keep its read's memory for the reply.
    async fn apply_alone(
        &mut self,
        execution: Execution<'_>,
        permit: &mut MemoryPermit,
    ) -> Result<(), Failure> {
        let mut ran = self.attempt(execution).run().await;
        if let Some(held) = ran.as_mut().ok().and_then(|it| it.permit.take()) {
            *permit = held;
        }
        self.keep(reply_of_one(ran)?)
    }

    fn keep(&mut self, reply: Vec<u8>) -> Result<(), Failure> {
        self.reply = reply;
        match self.reply.starts_with(b"*") {
            true => Ok(()),
            false => Err(Failure::ReadsTooMuch),
        }
    }
}
