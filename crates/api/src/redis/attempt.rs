//! What a job asks of the node: the read that its commands need, and the write that they come to.

use std::ops::ControlFlow::{self, Break, Continue};
use std::sync::atomic::AtomicUsize;
use std::time::{Duration, Instant};

use cartwheel_causal::Change;
use cartwheel_commands::{
    Answer, Basis, Command, Footing, Interpreter, Job, Kind, Outcome, Reply, ReplyTooLarge, Run,
};
use cartwheel_protocol::{
    self as node, Edit, Found, InTurn, Read, Refusal, Request, Source, Vouching, Write,
};
use cartwheel_ring::Key;
use cartwheel_runtime::clock;
use tokio::task::yield_now;

use super::adds::{self, Undecided};
use super::execution::{Environment, Execution, Snapshot};
use super::freshness::{self, Freshness};
use super::holds::Holds;
use super::spanning::PART_BYTES;
use super::watch::Version;
use crate::lifetime::check_renewal;
use crate::limits::{MemoryPermit, Rejection, ReplyMemory, SMALL_ROW_BYTES, memory_to_read};
use crate::presence::{Risk, confirm};
use crate::store::{self, Failure};
use crate::turns::{Need, Place};

/// A transaction's reply is made whole before its write, and may repeat a cart many times.
pub const MAX_REPLY_BYTES: usize = 64 << 20;

/// What came of the first so many commands of a job.
#[derive(Default)]
pub struct Ran {
    pub answers: Vec<Answer>,
    /// For the first reply, if that is large.
    pub permit: Option<MemoryPermit>,
    /// Why the write is not known to be saved.
    pub unsaved: Option<Failure>,
    pub is_renewed_late: bool,
}

/// Why none of a job's commands ran.
pub enum Halt {
    Failed(Failure),
    /// Alone, some of them might. A job of one command never ends so.
    TakeApart,
}

impl Halt {
    /// For a job of one command.
    pub fn into_failure(self) -> Failure {
        match self {
            Self::Failed(failure) => failure,
            Self::TakeApart => unreachable!("it is one command"),
        }
    }
}

impl<T: Into<Failure>> From<T> for Halt {
    fn from(failure: T) -> Self {
        Self::Failed(freshness::explain(failure.into()))
    }
}

/// One try at a job's read and write.
#[derive(Clone, Copy)]
pub struct Attempt<'a> {
    execution: Execution<'a>,
    key: &'a Key,
    job: &'a Job,
    guard: Option<&'a Version>,
    /// Its client has been seen since the read, so the write is made even if it has gone by now.
    is_approved: bool,
    /// Its reads [stay within](Execution::read_within) this, and reserve nothing.
    shared_room: Option<&'a AtomicUsize>,
    /// How the client's reply is to begin, if not as this job's first.
    first_byte: Option<u8>,
    /// The most that a rehearsal may answer with.
    reply_room: usize,
}

impl<'a> Attempt<'a> {
    pub fn of(execution: Execution<'a>, key: &'a Key, job: &'a Job) -> Self {
        Self {
            execution,
            key,
            job,
            guard: None,
            is_approved: false,
            shared_room: None,
            first_byte: None,
            reply_room: PART_BYTES,
        }
    }

    /// The job runs only if its key still has that version.
    pub fn guarded_by(self, guard: Option<&'a Version>) -> Self {
        Self { guard, ..self }
    }

    /// For a job that is only a further step towards this answer.
    pub fn towards(self, answer: &Answer) -> Self {
        Self {
            first_byte: Some(answer.first_byte()),
            ..self
        }
    }

    /// For a job that is read beside others, under one permit.
    pub fn within(self, room: &'a AtomicUsize) -> Self {
        Self {
            shared_room: Some(room),
            ..self
        }
    }

    pub fn with_reply_room(self, reply_room: usize) -> Self {
        Self { reply_room, ..self }
    }

    /// Works a job of one command out against a read, and writes nothing.
    pub async fn rehearse(self, found: &Found, holds_the_key: bool) -> Result<Outcome, Failure> {
        self.check_guard(found)?;
        let own_writes = &self.execution.environment.own_writes;
        if self.job.commands()[0].may_overtake() && !own_writes.are_all_in(self.key, &found.decoded)
        {
            return Err(Failure::MayLackOwnWrite);
        }
        let outcome = self.work_out(found, self.reply_room, holds_the_key).await?;
        outcome.or(Err(Failure::ReadsTooMuch))
    }

    /// Writes what was rehearsed against the key that is `at` this place among those held, at its turn. It makes no read, which might wait for their memory.
    /// The caller must have [confirmed](confirm) it since those keys were read, once for all of them.
    pub async fn perform(
        mut self,
        holds: &Holds<'_>,
        at: usize,
        mut outcome: Outcome,
    ) -> Result<Ran, Halt> {
        let (mut found, mut place) = (holds.found[at].clone(), holds.place);
        self.is_approved = true;
        loop {
            let written = self.write(found.clone().into(), outcome, holds.began, place);
            let reworked = match written.await? {
                Break(ran) => return Ok(ran),
                Continue(None) => Err(Failure::Overtaken),
                Continue(Some(newer)) => {
                    found = newer.found;
                    place.note_overtaken();
                    self.rework(&found, place).await
                }
            };
            outcome = match reworked {
                Ok(outcome) => outcome,
                Err(failure) => {
                    self.end_turn(place.turn(&found)).await;
                    return Err(failure.into());
                }
            };
        }
    }

    /// Works the job out again, against a copy that its key's home has sent.
    async fn rework(self, found: &Found, place: Place) -> Result<Outcome, Failure> {
        place.is_given_up()?;
        let outcome = self.rehearse(found, true).await?;
        // A guard has shown that the copy has nothing new to take.
        if self.guard.is_none() {
            self.confirm(found, &outcome.changes, &outcome.answers)
                .await?;
        }
        Ok(outcome)
    }

    async fn confirm(
        self,
        found: &Found,
        changes: &[Change],
        answers: &[Answer],
    ) -> Result<(), Failure> {
        let first_byte = self.first_byte.unwrap_or_else(|| answers[0].first_byte());
        let risk = Risk::of(self.key, &found.decoded, changes);
        confirm(&self.execution, &[risk], first_byte).await
    }

    /// Like [`Self::perform`], but out of turn, whatever has been written since. All of that stays.
    pub async fn force(
        mut self,
        holds: &Holds<'_>,
        at: usize,
        outcome: Outcome,
    ) -> Result<Ran, Halt> {
        let mut found = holds.found[at].clone();
        (found.basis, self.is_approved) = (None, true);
        let written = self.write(found.into(), outcome, holds.began, Place::default());
        Ok(written.await?.break_value().ok_or(Refusal::Unavailable)?)
    }

    pub fn check_guard(self, found: &Found) -> Result<(), Failure> {
        match self.guard {
            Some(_) if found.degraded && !self.job.commands()[0].takes_stale => {
                Err(Failure::MayBeStale)
            }
            Some(guard) if *guard != Version::of(&found.decoded) => Err(Failure::WatchedKeyChanged),
            _ => Ok(()),
        }
    }

    pub async fn run(self) -> Result<Ran, Halt> {
        let Some(adds) = self.job.as_adds().filter(|_| self.guard.is_none()) else {
            return self.edit().await;
        };
        let lifetime = adds.1;
        let saved = adds::save(self.execution, self.key, self.job, adds, None).await;
        match saved.map_err(|failure| self.halt(failure))? {
            Ok(ran) => Ok(ran),
            Err(why) => match lifetime.filter(|_| why == Undecided::NothingWritten) {
                Some(lifetime) => Box::pin(self.renew_after_a_read(lifetime)).await,
                None => why.qualify(self.edit().await),
            },
        }
    }

    /// Adds and renewals need not hold their key, if a read shows that they only lengthen its life.
    async fn renew_after_a_read(self, lifetime: Duration) -> Result<Ran, Halt> {
        let (began, snapshot) = (Instant::now(), self.read_in_order(None).await?);
        let found = &snapshot.found;
        let vouching = Vouching::of(&found.decoded, &found.moment, lifetime)
            .filter(|_| found.source == Source::FitCopy && !found.passed_over_an_owner);
        let Some((vouching, adds)) = vouching.zip(self.job.as_adds()) else {
            return self.edit_from(Some(snapshot), began).await;
        };
        // An add may read again, and no request waits for memory while it holds some.
        let kept = adds.0.is_empty().then_some(snapshot);
        let saved = adds::save(
            self.execution,
            self.key,
            self.job,
            adds,
            Some(vouching.into()),
        )
        .await;
        match saved.map_err(|failure| self.halt(failure))? {
            Ok(ran) => Ok(ran),
            Err(why) => {
                let kept = kept.filter(|_| why == Undecided::NothingWritten);
                why.qualify(self.edit_from(kept, began).await)
            }
        }
    }

    /// Works the commands out from a read.
    pub async fn edit(self) -> Result<Ran, Halt> {
        self.edit_from(None, Instant::now()).await
    }

    /// The first read may have been made already. It `began` then.
    async fn edit_from(self, mut newer: Option<Snapshot>, mut began: Instant) -> Result<Ran, Halt> {
        // The read's memory is for the first reply too, so a reply that is larger asks for a larger read.
        let mut room = None;
        let needs_its_turn = self.job.commands().iter().any(Command::needs_its_turn);
        let mut place = Place::new(match needs_its_turn || self.guard.is_some() {
            true => Need::Required,
            false if self.job.commands().iter().any(Command::counts) => Need::Preferred,
            false => Need::None,
        });
        loop {
            let snapshot = match newer.take() {
                Some(snapshot) => snapshot,
                None => {
                    began = Instant::now();
                    self.read_in_order(room).await?
                }
            };
            if let Err(failure) = self.check_guard(&snapshot.found).and(place.is_given_up()) {
                let turn = place.turn(&snapshot.found);
                self.end_turn(turn.filter(|_| place.times_overtaken > 0))
                    .await;
                return Err(self.halt(failure));
            }
            let max_bytes = 2 * room.unwrap_or(SMALL_ROW_BYTES).max(snapshot.found.bytes());
            let holds_the_key = place.times_overtaken > 0;
            match self
                .work_out(&snapshot.found, max_bytes, holds_the_key)
                .await?
            {
                Ok(outcome) => match self.memory_for(&outcome, max_bytes) {
                    Ok(_permit) => match self.write(snapshot, outcome, began, place).await? {
                        Break(ran) => return Ok(ran),
                        Continue(snapshot) => {
                            newer = snapshot;
                            place.note_overtaken();
                            continue;
                        }
                    },
                    // It waits for that as a read does, holding neither memory nor its key.
                    Err(made_bytes) => {
                        room = Some(made_bytes);
                        let turn = place.turn(&snapshot.found);
                        self.end_turn(turn.filter(|_| holds_the_key)).await;
                        continue;
                    }
                },
                Err(ReplyTooLarge) if max_bytes >= MAX_REPLY_BYTES => return Ok(self.too_large()),
                Err(ReplyTooLarge) => room = Some((2 * max_bytes).min(MAX_REPLY_BYTES / 2)),
            }
            // Alone, it may need no such room.
            if self.is_several() && !self.job.commands()[0].may_write() {
                return Err(Halt::TakeApart);
            }
        }
    }

    /// The memory for changes that are larger than what their read has `reserved`. Gives their size if none is spare.
    fn memory_for(self, outcome: &Outcome, reserved: usize) -> Result<Option<MemoryPermit>, usize> {
        let (client, bytes) = (self.execution.client(), outcome.made_bytes(self.job));
        let spare = || MemoryPermit::try_spare(client, memory_to_read(bytes)).ok_or(bytes);
        (bytes > reserved).then(spare).transpose()
    }

    /// Answers only the first command, whose reply there can be no room for.
    fn too_large(self) -> Ran {
        let command = &self.job.commands()[0];
        let mut reply = Reply::new(command.protocol);
        match command.is_transaction {
            true => reply.error("EXECABORT", Failure::ReadsTooMuch),
            false => reply.error("ERR", "the reply would be too large; ask for less"),
        };
        let answer = Answer {
            reply: Ok(reply.bytes),
            awaits_the_write: false,
            renews: false,
        };
        Ran {
            answers: vec![answer],
            ..Ran::default()
        }
    }

    fn is_several(self) -> bool {
        self.job.commands().len() > 1
    }

    fn halt(self, failure: Failure) -> Halt {
        let is_for_some = match failure {
            Failure::Refused(refusal) => refusal.is_client_error(),
            Failure::Backlogged | Failure::Overtaken => true,
            _ => false,
        };
        match is_for_some && self.is_several() {
            true => Halt::TakeApart,
            false => failure.into(),
        }
    }

    /// It is strict only if no command could use a degraded answer.
    pub fn first_read(self) -> Read {
        // A read that takes any copy waits for no slow owner, and an increment would then be told too little.
        let takes_any =
            |it: &Command| it.needs() == Footing::Fragments && !it.only_adds() && !it.counts();
        let least = self.job.least_footing();
        let mut read = Read {
            or_any_copy: self.job.commands().iter().all(takes_any),
            // A write that needs no copy waits for one no longer than a stock client does.
            trusts_clocks: least == Footing::Fragments,
            evidence: self.job.evidence(),
            is_for_edit: self.job.kind() != Kind::Read,
            ..Read::of(self.key.clone())
        };
        if least == Footing::Quorum {
            Freshness::Required.apply(&mut read);
        }
        read
    }

    async fn fetch(self, read: Read, room: Option<usize>) -> Result<Snapshot, Failure> {
        match self.shared_room {
            Some(room) => Box::pin(self.execution.read_within(read, room)).await,
            None => self.execution.read(read, room).await,
        }
    }

    /// A second read takes any copy, if there is no fit one, or if an owner that is catching up may hold what is to be replaced.
    async fn read(self, room: Option<usize>) -> Result<Snapshot, Halt> {
        let (read, commands) = (self.first_read(), self.job.commands());
        let takes_less = !read.or_any_copy && self.job.least_footing() < Footing::FitCopy;
        let replaces_any = |it: &Command| it.needs() < Footing::FitCopy && !it.only_adds();
        let any_copy = || Read {
            or_any_copy: true,
            ..self.first_read()
        };
        let had_fit_copy = match self.fetch(read, room).await {
            // Its time is up, though owners may be only slow. Adds go on, and get no quantities. Other writes wait for them.
            Err(Failure::Refused(Refusal::OnlyDegraded)) if takes_less => {
                if self.job.kind() != Kind::Add {
                    let patient = Read {
                        trusts_clocks: false,
                        ..self.first_read()
                    };
                    return Ok(self.fetch(patient, room).await?);
                }
                let mut snapshot = self.fetch(any_copy(), room).await?;
                snapshot.found.voters.clear();
                return Ok(snapshot);
            }
            Err(Failure::Refused(Refusal::Unavailable)) if takes_less => false,
            Ok(Snapshot { found, .. })
                if takes_less
                    && found.passed_over_an_owner
                    && commands.iter().any(replaces_any) =>
            {
                true
            }
            outcome => return Ok(outcome?),
        };
        let snapshot = self.fetch(any_copy(), room).await?;
        if had_fit_copy && snapshot.found.source != Source::FitCopy && self.is_several() {
            return Err(Halt::TakeApart);
        }
        Ok(snapshot)
    }

    /// No write is built on a read that lacks an earlier one of its connection. Owners that are only slow are waited for.
    pub async fn read_in_order(self, room: Option<usize>) -> Result<Snapshot, Halt> {
        let Environment {
            own_writes, client, ..
        } = self.execution.environment;
        let is_whole = |it: &Snapshot| own_writes.are_all_in(self.key, &it.found.decoded);
        let snapshot = self.read(room).await?;
        if !self.job.commands().iter().any(Command::may_overtake) || is_whole(&snapshot) {
            return Ok(snapshot);
        } else if self.is_several() {
            return Err(Halt::TakeApart);
        }
        // A request must not wait for memory while it holds some.
        drop(snapshot);
        let mut read = Read {
            or_any_copy: false,
            ..self.first_read()
        };
        Freshness::Required.apply(&mut read);
        match Box::pin(self.fetch(read, room)).await {
            Ok(snapshot) if is_whole(&snapshot) => Ok(snapshot),
            Err(too_large @ Failure::ReadsTooMuch) => Err(too_large.into()),
            _ => {
                client.limits.count(Rejection::ForgottenWrite);
                Err(Failure::MayLackOwnWrite.into())
            }
        }
    }

    /// Other connections run meanwhile.
    async fn work_out(
        self,
        found: &Found,
        max_reply_bytes: usize,
        holds_the_key: bool,
    ) -> Result<Result<Outcome, ReplyTooLarge>, Failure> {
        if self.job.has_a_script() {
            let (store, job, found) = (
                self.execution.environment.store,
                self.job.clone(),
                found.clone(),
            );
            let run =
                move |lua: &dyn Interpreter| job.run_with(basis_of(&found, max_reply_bytes), lua);
            let credential = self.execution.environment.client.credential();
            let running = Box::pin(store.scripts.run(
                &store.checker,
                credential,
                holds_the_key,
                run,
            ));
            return running.await;
        }
        let scheduler = &self.execution.environment.client.limits.scheduler;
        let mut run = Run::new(self.job, basis_of(found, max_reply_bytes));
        loop {
            if let Break(outcome) = run.advance() {
                return Ok(outcome);
            }
            match run.is_matching() {
                true => yield_now().await,
                false => scheduler.take_break().await,
            }
        }
    }

    /// Frees a key that its home may be holding for this job.
    async fn end_turn(self, turn: Option<InTurn>) {
        let Environment { store, client, .. } = self.execution.environment;
        if turn.is_some() {
            let pass = Write {
                turn,
                ..Write::of(self.key.clone(), Edit::Cart(Vec::new()))
            };
            _ = Box::pin(client.call(&store.handle, Request::Write(pass.into()))).await;
        }
    }

    /// Writes the changes with the context of the row that they were worked out against, whose read `began` then.
    /// If another write has come first, they are to be worked out again: against the row that this gives, or a new read.
    async fn write(
        self,
        Snapshot { found, permit }: Snapshot,
        outcome: Outcome,
        began: Instant,
        place: Place,
    ) -> Result<ControlFlow<Ran, Option<Snapshot>>, Halt> {
        let Outcome {
            changes,
            answers,
            replaced_versions,
            ..
        } = outcome;
        let client = self.execution.environment.client;
        let turn = place.turn(&found);
        let mut unsaved = None;
        if changes.is_empty() {
            self.end_turn(turn.filter(|_| place.times_overtaken > 0))
                .await;
        } else {
            // The commands before the first that takes something away are still to be saved.
            if self.is_several() && client.presence.has_hung_up() {
                return Err(Halt::TakeApart);
            }
            if !self.is_approved
                && let Err(failure) = self.confirm(&found, &changes, &answers).await
            {
                self.end_turn(turn.filter(|_| place.times_overtaken > 0))
                    .await;
                return Err(self.halt(failure));
            }
            let write = Write {
                context: Some(found.context()),
                takes_turn: true,
                turn,
                is_still_wanted: (!self.is_approved).then(|| client.while_open()),
                // Of concurrent values the latest is shown, and no one clock is to say which that is.
                timestamp: found.moment.clocks.map(|it| it.latest).unwrap_or_default(),
                ..Write::of(self.key.clone(), Edit::Cart(changes))
            };
            let saved = match self
                .execution
                .save(self.key, Request::Write(write.into()))
                .await
            {
                Ok(node::Reply::Found(found)) => {
                    return Ok(Continue(Some(Snapshot {
                        found: *found,
                        permit,
                    })));
                }
                Ok(
                    node::Reply::TooLarge { .. }
                    | node::Reply::Refused(
                        Refusal::OnlyDegraded | Refusal::Unavailable | Refusal::Unwanted,
                    ),
                ) => return Ok(Continue(None)),
                reply => store::saved(reply),
            };
            match saved.map_err(|failure| self.halt(failure)) {
                Ok(_) => client.limits.count_replaced_versions(replaced_versions),
                Err(Halt::Failed(failure)) => unsaved = Some(failure),
                Err(Halt::TakeApart) => return Err(Halt::TakeApart),
            }
        }
        // A short reply must not keep a large row's memory while it waits for earlier replies.
        let is_long = (answers.first().and_then(|it| it.reply.as_ref().ok()))
            .is_some_and(|it| it.len() > SMALL_ROW_BYTES);
        Ok(Break(Ran {
            permit: permit.filter(|_| is_long),
            is_renewed_late: answers.iter().any(|it| it.renews)
                && check_renewal(&found, began.elapsed()).is_err(),
            answers,
            unsaved,
        }))
    }
}

fn basis_of(found: &Found, max_reply_bytes: usize) -> Basis<'_> {
    let footing = match found.source {
        Source::Fragments => Footing::Fragments,
        Source::OldDisk => Footing::OldDisk,
        Source::FitCopy if !found.degraded => Footing::Quorum,
        Source::FitCopy if found.voters.is_empty() => Footing::FitCopy,
        Source::FitCopy => Footing::Voter,
    };
    Basis {
        row: &found.decoded,
        moment: &found.moment,
        footing,
        own_clock: clock::timestamp(),
        seed: rand::random(),
        max_reply_bytes,
    }
}
