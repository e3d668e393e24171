//! Commands that join several keys, and transactions that do so or that watch any.
//!
//! No write spans two rows. So a transaction is split into one for each key. All are first *rehearsed* against a read, which finds
//! out nearly every reason to apply none. One that watches any key, or goes by what one has, [holds](super::holds) them all from before
//! that until it has written.
//!
//! Once a key is written, so are the others. One that cannot be written at its turn, because its hold has lapsed or its client has gone,
//! gets what was rehearsed. That was read in time, so it takes nothing that was added since.

use cartwheel_causal::{Plan, Purpose};
use cartwheel_commands::{Command, Job, Outcome, Protocol, Reply, Step, View};
use cartwheel_protocol::{Found, is_expiry_field};
use cartwheel_ring::Key;
use futures_util::future::join_all;

use super::attempt::{Attempt, Halt, MAX_REPLY_BYTES, Ran};
use super::errors::is_unconfirmed;
use super::execution::Execution;
use super::freshness::Freshness;
use super::holds::Holds;
use super::jobs::reply_of_one;
use super::rename::Rename;
use super::replies;
use super::watch::{Version, Watched};
use crate::limits::{
    MemoryPermit, Pool, ReplyMemory, SMALL_ROW_BYTES, memory_to_read, with_room_to_grow,
};
use crate::presence::{Risk, confirm};
use crate::store::Failure;

/// The most keys that a transaction may name, and that a connection may watch.
pub const MAX_KEYS: usize = 16;
/// What is first reserved for the replies of each of several keys, before the rehearsal.
pub const PART_BYTES: usize = 256 << 10;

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
    /// What its rehearsal came to.
    outcome: Outcome,
    /// It was written, but not as its client was promised: after another write that it should have seen, or without its deadline.
    is_inexact: bool,
    round: Round,
    reply: Vec<u8>,
    /// The most that its reply may have.
    reply_room: usize,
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
                let watching = (!self.watched.is_empty()).then_some(freshness);
                apply_several(several, execution, watching, permit).await?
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
                outcome: Outcome::default(),
                is_inexact: false,
                round: Round::Gains,
                reply: Vec::new(),
                reply_room: PART_BYTES,
            })
        };
        self.parts.drain(..).enumerate().map(part).collect()
    }
}

/// If the rehearsal makes more than there is memory for, it lets go of everything, waits for that much, and begins again.
async fn apply_several(
    parts: &mut [Part],
    execution: Execution<'_>,
    watching: Option<Freshness>,
    permit: &mut MemoryPermit,
) -> Result<(), Failure> {
    let mut room = Room {
        permit,
        for_changes: 0,
        was_short: false,
    };
    loop {
        room.permit.resize(0);
        let bytes = memory_for_replies(parts) + room.for_changes;
        *room.permit = execution.reserve_in(Pool::Transactions, bytes).await;
        let mut holds = match watching {
            Some(freshness) => {
                let keys = Vec::from_iter(parts.iter().map(|it| it.key.clone()));
                Holds::read(execution, keys, freshness).await?
            }
            None => {
                let jobs = Vec::from_iter(parts.iter().map(|it| it.attempt(execution)));
                Holds::read_for(execution, jobs).await?
            }
        };
        let outcome = match watching {
            Some(_) => apply_watched(parts, execution, &mut holds, &mut room).await,
            None => apply_unwatched(parts, execution, &mut holds, &mut room).await,
        };
        parts
            .iter_mut()
            .for_each(|it| it.outcome = Outcome::default());
        holds.release().await;
        if !std::mem::take(&mut room.was_short) {
            return outcome;
        }
        parts.iter_mut().for_each(|it| it.reply = Vec::new());
    }
}

fn memory_for_replies(parts: &[Part]) -> usize {
    let may_be_long = |it: &&Part| it.shows_contents() || it.reply_room > PART_BYTES;
    (parts.iter().filter(may_be_long).map(|it| it.reply_room)).sum()
}

/// What the rehearsed changes need beyond the memory of their reads.
fn memory_for_changes(parts: &[Part], holds: &Holds<'_>) -> usize {
    let beyond = |(part, found): (&Part, &Found)| {
        let made = part.outcome.made_bytes(&part.job);
        made.saturating_sub(2 * SMALL_ROW_BYTES.max(found.bytes()))
    };
    memory_to_read(parts.iter().zip(&holds.found).map(beyond).sum())
}

/// The memory of a transaction on several keys.
struct Room<'a> {
    permit: &'a mut MemoryPermit,
    /// How much of it is for those.
    for_changes: usize,
    /// The rehearsal has found that too little, or the room for some reply, and has raised it. Nothing is written.
    was_short: bool,
}

async fn apply_watched(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: &mut Holds<'_>,
    room: &mut Room<'_>,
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
    rehearse_all(parts, execution, holds, room).await?;
    holds.renew().await?;
    let unwritten = parts.iter().filter(|it| !it.has_changes());
    let only_watched = Vec::from_iter(unwritten.filter_map(|it| Some((it.at, it.guard?))));
    apply_all(parts, execution, holds).await?;
    if only_watched.is_empty() {
        return Ok(());
    }
    // No write has had those judged at its turn.
    let has_held = holds.look_back().await.is_ok()
        && (only_watched.iter())
            .all(|(at, guard)| *guard == Version::of(&holds.found[*at].decoded));
    has_held.then_some(()).ok_or(Failure::PartlyApplied)
}

async fn apply_unwatched(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: &mut Holds<'_>,
    room: &mut Room<'_>,
) -> Result<(), Failure> {
    // The others are right when merged too, so they hold up nobody.
    if parts.iter().any(Part::needs_its_turn) {
        holds.take_if_able().await;
    }
    rehearse_all(parts, execution, holds, room).await?;
    apply_all(parts, execution, holds).await
}

/// It ends by confirming all their writes: if any would be dropped, none is made.
async fn rehearse_all(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: &Holds<'_>,
    room: &mut Room<'_>,
) -> Result<(), Failure> {
    let rehearsals = join_all(parts.iter_mut().map(|it| it.rehearse(execution, holds)));
    let (outcomes, mut is_short) = (rehearsals.await, false);
    for ((part, outcome), found) in parts.iter_mut().zip(outcomes).zip(&holds.found) {
        match outcome {
            Err(Failure::ReadsTooMuch) => {
                (part.reply_room, is_short) = (2 * part.reply_room.max(found.bytes()), true)
            }
            outcome => outcome?,
        }
    }
    if is_short {
        room.was_short = memory_for_replies(parts) <= MAX_REPLY_BYTES;
        return Err(Failure::ReadsTooMuch);
    }
    let needed = memory_for_changes(parts, holds);
    if needed > room.for_changes {
        (room.for_changes, room.was_short) = (with_room_to_grow(needed), true);
        return Err(Failure::ReadsTooMuch);
    }
    room.permit
        .resize(needed + parts.iter().map(|it| it.reply.len()).sum::<usize>());
    let writing = parts.iter().filter(|it| it.has_changes());
    let risks =
        writing.map(|it| Risk::of(&it.key, &holds.found[it.at].decoded, &it.outcome.changes));
    confirm(&execution, &Vec::from_iter(risks), b'*').await
}

async fn apply_all(
    parts: &mut [Part],
    execution: Execution<'_>,
    holds: &Holds<'_>,
) -> Result<(), Failure> {
    let mut parts = Vec::from_iter(parts.iter_mut().filter(|it| it.has_changes()));
    parts.sort_by_key(|it| it.round);
    let _writing = execution.write_several_keys();
    let mut has_begun = false;
    for round in parts.chunk_by_mut(|a, b| a.round == b.round && a.round != Round::Overflows) {
        let is_all = !has_begun && round.len() == 1;
        let writes = round
            .iter_mut()
            .map(|it| it.apply(execution, holds, has_begun));
        let mut outcomes = join_all(writes).await;
        has_begun |= (outcomes.iter()).any(|it| it.as_ref().err().is_none_or(is_unconfirmed));
        let rest = round.iter_mut().zip(&mut outcomes);
        let rest = rest.filter(|(_, it)| has_begun && it.as_ref().is_err_and(has_lost_its_turn));
        join_all(
            Vec::from_iter(rest)
                .into_iter()
                .map(|(part, outcome)| async {
                    *outcome = part.finish(execution, holds).await;
                }),
        )
        .await;
        match outcomes.into_iter().collect() {
            Ok(()) => {}
            Err(failure) if is_all || !has_begun => return Err(failure),
            Err(_) => return Err(Failure::PartlyApplied),
        }
    }
    match parts.iter().any(|it| it.is_inexact) {
        true => Err(Failure::PartlyApplied),
        false => Ok(()),
    }
}

/// Whether a write that failed so was not made, and could still be made out of turn.
pub fn has_lost_its_turn(failure: &Failure) -> bool {
    !is_unconfirmed(failure) && !matches!(failure, Failure::Refused(it) if it.is_client_error())
}

impl Part {
    fn may_write(&self) -> bool {
        self.job.commands()[0].may_write()
    }

    fn shows_contents(&self) -> bool {
        let mut steps = self.job.commands()[0].steps.iter();
        steps.any(|it| it.shows_contents() && !matches!(it, Step::Show(View::Exists)))
    }

    fn needs_its_turn(&self) -> bool {
        self.guard.is_some() || self.job.commands()[0].needs_its_turn()
    }

    fn has_changes(&self) -> bool {
        !self.outcome.changes.is_empty()
    }

    fn attempt<'a>(&'a self, execution: Execution<'a>) -> Attempt<'a> {
        Attempt::of(execution, &self.key, &self.job)
            .guarded_by(self.guard.as_ref())
            .with_reply_room(self.reply_room)
    }

    async fn rehearse(
        &mut self,
        execution: Execution<'_>,
        holds: &Holds<'_>,
    ) -> Result<(), Failure> {
        let found = &holds.found[self.at];
        let attempt = self.attempt(execution);
        self.outcome = attempt.rehearse(found, holds.has_any()).await?;
        let max_cart_bytes = execution.environment.store.handle.cluster().max_cart_bytes;
        self.round = Round::of(&self.outcome, found, max_cart_bytes);
        let ran = Ran {
            answers: self.outcome.answers.clone(),
            ..Ran::default()
        };
        self.keep(reply_of_one(Ok(ran))?)
    }

    /// Writes it at its turn. `is_late` says that it has waited for another key's write.
    async fn apply(
        &mut self,
        execution: Execution<'_>,
        holds: &Holds<'_>,
        is_late: bool,
    ) -> Result<(), Failure> {
        // With no home to judge it, nothing would show that the key has been written since the client left.
        let is_unjudged = is_late && holds.found[self.at].basis.is_none();
        if is_unjudged && execution.client().presence.has_hung_up() {
            self.is_inexact |= self.outcome.drop_shorter_deadline();
        }
        let attempt = self.attempt(execution);
        let mut ran = attempt.perform(holds, self.at, self.outcome.clone()).await;
        if matches!(ran, Err(Halt::Failed(Failure::Overtaken)))
            && !self.needs_its_turn()
            && !execution.client().presence.has_hung_up()
        {
            ran = attempt.force(holds, self.at, self.outcome.clone()).await;
        }
        self.keep(reply_of_one(ran)?)
    }

    /// Writes what was rehearsed, out of turn, since another key has been written.
    async fn finish(&mut self, execution: Execution<'_>, holds: &Holds<'_>) -> Result<(), Failure> {
        let mut outcome = std::mem::take(&mut self.outcome);
        self.is_inexact |= outcome.drop_shorter_deadline() || self.needs_its_turn();
        let ran = self.attempt(execution).force(holds, self.at, outcome).await;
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
