//! Commands that join several keys, and transactions that do so or that watch any.
//!
//! No write spans two rows. So a transaction is split into one for each key. All are first *rehearsed* against a read, which finds
//! out nearly every reason to apply none. One that watches any key [holds](super::holds) them all from before that until it has written.

use std::time::Instant;

use cartwheel_causal::{Plan, Purpose};
use cartwheel_commands::{Command, Job, Outcome, Protocol, Reply, Step, View};
use cartwheel_protocol::{Found, is_expiry_field};
use cartwheel_ring::Key;
use futures_util::future::join_all;

use super::attempt::{Attempt, Ran};
use super::execution::Execution;
use super::freshness::Freshness;
use super::holds::Holds;
use super::jobs::reply_of_one;
use super::rename::Rename;
use super::replies;
use super::watch::{Version, Watched};
use crate::limits::{MemoryPermit, Pool, ReplyMemory};
use crate::presence::Stake;
use crate::store::Failure;

/// The most keys that a transaction may name, and that a connection may watch.
pub const MAX_KEYS: usize = 16;
/// The most that is kept of the replies of each of several keys. It is reserved before the rehearsal.
pub const MAX_PART_BYTES: usize = 256 << 10;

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
    /// Its place among the parts, and so among the keys that are held.
    at: usize,
    key: Key,
    job: Job,
    guard: Option<Version>,
    /// What its rehearsal came to, if its key is held.
    outcome: Option<Outcome>,
    /// Otherwise that rehearsal's read and when it began, if it is small, ended while the client was there, and needs no turn.
    timely_read: Option<(Found, Instant)>,
    /// That of its rehearsal's changes, if there were any.
    stake: Option<Stake>,
    /// Then no read is too late for it.
    only_adds_to_its_read: bool,
    round: Round,
    reply: Vec<u8>,
}

/// When a part is written. In this order, what is moved from one key to another is not lost if the other is refused.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
enum Round {
    /// Each of these goes alone, and its refusal stops the rest.
    Overflows,
    Gains,
    OnlyLoses,
}

impl Round {
    fn of(outcome: &Outcome, found: &Found, max_cart_bytes: usize) -> Self {
        let plan = Plan::of(outcome.changes.iter().cloned());
        if !(plan.needs()).any(|it| it.purpose == Purpose::Contents && !is_expiry_field(&it.field))
        {
            Self::OnlyLoses
        } else if found.lacks_room_for(&plan, max_cart_bytes) {
            Self::Overflows
        } else {
            Self::Gains
        }
    }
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
                if self.watched.is_empty() {
                    rehearse_all(several, execution, None, permit).await?;
                    let presence = &execution.client().presence;
                    if !presence.is_certain() || presence.has_dropped_a_write() {
                        // If any part would be dropped, none is written.
                        if let Some(stake) = several.iter().filter_map(|it| it.stake).max() {
                            execution.client().ensure_may_risk(stake)?;
                        }
                        let may_take = several.iter_mut().filter(|it| !it.only_adds_to_its_read);
                        may_take.for_each(|it| it.timely_read = None);
                    }
                    apply_all(several, execution, None).await?;
                } else {
                    let keys = Vec::from_iter(several.iter().map(|it| it.key.clone()));
                    let mut holds = Holds::read(execution, keys, freshness).await?;
                    let outcome = apply_watched(several, execution, &mut holds, permit).await;
                    holds.release().await;
                    outcome?;
                }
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
        let part = |(at, (key, mut steps)): (usize, (Key, Vec<Step>))| {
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
                at,
                key,
                job,
                guard: guard.transpose()?.copied(),
                outcome: None,
                timely_read: None,
                stake: None,
                only_adds_to_its_read: false,
                round: Round::Gains,
                reply: Vec::new(),
            })
        };
        self.parts.drain(..).enumerate().map(part).collect()
    }
}

async fn apply_watched(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: &mut Holds<'_>,
    permit: &mut MemoryPermit,
) -> Result<(), Failure> {
    for (part, found) in parts.iter().zip(&holds.found) {
        part.attempt(execution).check_guard(found)?;
    }
    if parts.iter().any(Part::may_write) {
        match holds.take().await {
            // Its client then tries again.
            Err(Failure::Overtaken) => return Err(Failure::WatchedKeyChanged),
            taken => taken?,
        }
    }
    rehearse_all(parts, execution, Some(holds), permit).await?;
    holds.renew().await?;
    let mut only_watched = Vec::new();
    for (part, found) in parts.iter().zip(&holds.found) {
        match part.outcome.as_ref().filter(|it| !it.changes.is_empty()) {
            Some(outcome) => {
                (execution.environment.client).ensure_may_write(&found.decoded, &outcome.changes)?
            }
            None => only_watched.extend(part.guard.map(|guard| (part.at, guard))),
        }
    }
    apply_all(parts, execution, Some(holds)).await?;
    if only_watched.is_empty() {
        return Ok(());
    }
    // No write has had those judged at its turn.
    let has_held = holds.look_back().await.is_ok()
        && (only_watched.iter())
            .all(|(at, guard)| *guard == Version::of(&holds.found[*at].decoded));
    has_held.then_some(()).ok_or(Failure::PartlyApplied)
}

async fn rehearse_all(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: Option<&Holds<'_>>,
    permit: &mut MemoryPermit,
) -> Result<(), Failure> {
    let rehearsals = join_all(parts.iter_mut().map(|it| it.rehearse(execution, holds)));
    rehearsals.await.into_iter().collect::<Result<(), _>>()?;
    permit.resize(parts.iter().map(|it| it.reply.len()).sum());
    Ok(())
}

async fn apply_all(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: Option<&Holds<'_>>,
) -> Result<(), Failure> {
    let mut parts = Vec::from_iter(parts);
    parts.retain(|it| {
        it.may_write() && (it.outcome.as_ref()).is_none_or(|it| !it.changes.is_empty())
    });
    parts.sort_by_key(|it| it.round);
    let _writing = execution.environment.write_several_keys();
    let mut has_written = false;
    for round in parts.chunk_by_mut(|a, b| a.round == b.round && a.round != Round::Overflows) {
        let is_all_so_far = !has_written && round.len() == 1;
        let mut outcomes = join_all(round.iter_mut().map(|it| it.apply(execution, holds))).await;
        if has_written || outcomes.iter().any(Result::is_ok) {
            for (part, outcome) in round.iter_mut().zip(&mut outcomes) {
                if let Err(Failure::Abandoned) = outcome {
                    *outcome = Box::pin(part.finish_without_client(execution)).await;
                }
            }
        }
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

    fn attempt<'a>(&'a self, execution: Execution<'a>) -> Attempt<'a> {
        Attempt {
            guard: self.guard.as_ref(),
            ..Attempt::of(execution, &self.key, &self.job)
        }
    }

    async fn rehearse(
        &mut self,
        execution: Execution<'_>,
        holds: Option<&Holds<'_>>,
    ) -> Result<(), Failure> {
        let snapshot;
        let (mut timely_read, began) = (None, Instant::now());
        let attempt = self.attempt(execution);
        let found = match holds {
            Some(holds) => &holds.found[self.at],
            None => match attempt.read_in_order(None).await {
                Ok(read) => {
                    if read.permit.is_none() && !self.job.commands()[0].needs_its_turn() {
                        timely_read = Some((read.found.clone(), began));
                    }
                    snapshot = read;
                    &snapshot.found
                }
                Err(halt) => return reply_of_one(Err(halt)).map(drop),
            },
        };
        let outcome = attempt.rehearse(found, holds.is_some()).await?;
        let max_cart_bytes = execution.environment.store.handle.cluster().max_cart_bytes;
        self.round = Round::of(&outcome, found, max_cart_bytes);
        let stake = Stake::of(&found.decoded, &outcome.changes);
        self.only_adds_to_its_read = stake == Stake::OnlyAdds;
        self.stake = (!outcome.changes.is_empty()).then(|| match self.job.as_adds() {
            Some((_, None)) => Stake::OnlyAdds,
            _ => stake,
        });
        let ran = Ran {
            answers: outcome.answers.clone(),
            ..Ran::default()
        };
        (self.outcome, self.timely_read) = (holds.and(Some(outcome)), timely_read);
        self.keep(reply_of_one(Ok(ran))?)
    }

    async fn apply(
        &mut self,
        execution: Execution<'_>,
        holds: Option<&Holds<'_>>,
    ) -> Result<(), Failure> {
        let ran = match holds.zip(self.outcome.take()) {
            Some((holds, outcome)) => {
                self.attempt(execution)
                    .perform(holds, self.at, outcome)
                    .await
            }
            None => self.attempt(execution).run().await,
        };
        self.keep(reply_of_one(ran)?)
    }

    /// Another key has been written. A new read might find what the shopper has added since the client left, but the rehearsal's cannot have.
    async fn finish_without_client(&mut self, execution: Execution<'_>) -> Result<(), Failure> {
        let (found, began) = self.timely_read.take().ok_or(Failure::Abandoned)?;
        let attempt = Attempt {
            is_approved: true,
            ..self.attempt(execution)
        };
        let ran = attempt.run_on(found, began).await;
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
