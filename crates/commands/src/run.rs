//! Working out a job against the row that was read for it.
//!
//! Each command is answered as it would be alone, after those before it. One that needs a better read fails, and the others go
//! on. So a job's writes are saved even where its reads can only fail.

use std::ops::ControlFlow::{self, Break, Continue};

use cartwheel_causal::{Change, Row, Timestamp};
use cartwheel_expiry::Moment;
use serde::{Deserialize, Serialize};

use crate::draft::{Draft, gives_a_deadline};
use crate::entries::entries;
use crate::job::{MAX_CHANGES, MOST_BYTES, weight};
use crate::pattern::Search;
use crate::{
    Command, Footing, Interpreter, Job, Protocol, Reply, ReplyTooLarge, Script, Step, View,
};

/// Only a job's first reply may be longer. So a job takes little memory beyond what that command would take alone.
pub const LATER_REPLY_BYTES: usize = 16 << 10;

/// The most that a script is told by one of its steps.
const STEP_REPLY_BYTES: usize = 8 << 20;

/// All that a job is worked out against.
#[derive(Clone, Copy)]
pub struct Basis<'a> {
    /// As a read shows it, with what has expired superseded.
    pub row: &'a Row,
    pub moment: &'a Moment,
    pub footing: Footing,
    /// This node's wall clock. It stands in for the moment's clocks in what is shown, and sets no deadline.
    pub own_clock: Timestamp,
    /// For `HRANDFIELD`.
    pub seed: u64,
    /// The room for the first command's reply.
    pub max_reply_bytes: usize,
}

/// What a job comes to.
#[derive(Debug, Clone, Default)]
pub struct Outcome {
    /// To be written together, with the context of the row. There is no write if there are none.
    pub changes: Vec<Change>,
    /// For the first so many commands, at least one. The others have not run, and are to be a job of their own: the first of
    /// them has a long reply, would undo the renewal of a key that is out of sight, follows the first line after a checkout, or comes after scripts that have filled the job.
    pub answers: Vec<Answer>,
    /// The concurrent versions that a `SET` has replaced, apart from the one that `GET` would have shown.
    pub replaced_versions: usize,
    /// The changes give the key a deadline that is sooner than the one that was read, or its first.
    pub shortens_life: bool,
}

impl Outcome {
    /// What the changes take beyond what their `job` has brought. A `SETRANGE` or a script makes megabytes of a few words.
    pub fn made_bytes(&self, job: &Job) -> usize {
        /// For a field's prefix, and an element's position.
        const NAMING_BYTES: usize = 64;
        let made = self.changes.iter().map(|change| match change {
            Change::Set { field, value } => field.len() + value.len(),
            Change::Add { field, .. } | Change::Lower { field, .. } => field.len(),
            _ => 0,
        });
        let made: usize = made.map(|it| it.saturating_sub(NAMING_BYTES)).sum();
        made.saturating_sub(job.bytes())
    }

    /// For a write that is made late, when such a deadline could take what others have added since. Says whether there was one.
    pub fn drop_shorter_deadline(&mut self) -> bool {
        let had_one = std::mem::take(&mut self.shortens_life);
        self.changes.retain(|it| !(had_one && gives_a_deadline(it)));
        had_one
    }
}

/// What one command comes to.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub struct Answer {
    /// In the command's protocol.
    pub reply: Result<Vec<u8>, Unfounded>,
    /// It or an earlier command has made a change, so its reply is true only once the job's write is saved.
    pub awaits_the_write: bool,
    /// It moves the deadline that was read, which is in vain if the write is saved long after that.
    pub renews: bool,
}

impl Answer {
    /// That of its reply, if its write is saved.
    pub fn first_byte(&self) -> u8 {
        self.reply.as_ref().map_or(b'-', |bytes| bytes[0])
    }
}

/// Why a command did not run.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Unfounded {
    /// The read was degraded.
    MayBeStale,
    /// It had no copy that is good enough.
    NoCopy,
}

impl Job {
    /// Fails if the first command's reply needs more room.
    pub fn run(&self, basis: Basis) -> Result<Outcome, ReplyTooLarge> {
        Run::new(self, basis).complete()
    }

    /// The same for a job that [has a script](Command::has_a_script).
    pub fn run_with(
        &self,
        basis: Basis,
        interpreter: &dyn Interpreter,
    ) -> Result<Outcome, ReplyTooLarge> {
        let mut run = Run::new(self, basis);
        run.interpreter = Some(interpreter);
        run.complete()
    }
}

/// [`Job::run`] in small pieces, for a caller that must not hold its thread. Matching a pattern can take a second.
pub struct Run<'a> {
    commands: &'a [Command],
    basis: Basis<'a>,
    draft: Draft<'a>,
    answers: Vec<Answer>,
    /// How many steps of the next command have been taken, and its reply so far.
    steps: usize,
    reply: Reply,
    /// That of an `HSCAN` which is partly done.
    search: Option<Search>,
    interpreter: Option<&'a dyn Interpreter>,
    /// The changes and bytes of the commands so far, with the steps that their scripts have taken.
    weight: (usize, usize),
    /// How many commands had run when one first left a line of its own.
    filled_by: Option<usize>,
}

/// Takes a step, unless it has more matching to do, which is then left in `search`.
fn take_or_match(
    draft: &mut Draft,
    step: &Step,
    search: &mut Option<Search>,
    reply: &mut Reply,
) -> Result<(), ReplyTooLarge> {
    let &Step::Match {
        of,
        ref pattern,
        with_values,
    } = step
    else {
        return draft.take(step, reply);
    };
    let fields = || entries(draft, of).iter().map(|it| it.name.into()).collect();
    let matches @ Some(_) = search
        .get_or_insert_with(|| Search::among(fields()))
        .advance(pattern)
    else {
        return Ok(());
    };
    *search = None;
    draft.take(
        &Step::Show(View::Scan {
            of,
            matches,
            with_values,
        }),
        reply,
    )
}

impl<'a> Run<'a> {
    pub fn new(job: &'a Job, basis: Basis<'a>) -> Self {
        Self::of(job.commands(), basis)
    }

    fn of(commands: &'a [Command], basis: Basis<'a>) -> Self {
        Self {
            commands,
            basis,
            draft: Draft::new(basis),
            answers: Vec::with_capacity(commands.len()),
            steps: 0,
            reply: Reply::new(Protocol::Resp2),
            search: None,
            interpreter: None,
            weight: (0, 0),
            filled_by: None,
        }
    }

    /// Whether the last piece has used up its share of work on a pattern.
    pub fn is_matching(&self) -> bool {
        self.search.is_some()
    }

    /// Takes one step of one command, or matches a little. It must not be called again once it has given the outcome.
    pub fn advance(&mut self) -> ControlFlow<Result<Outcome, ReplyTooLarge>> {
        let done = self.answers.len();
        let next = self.commands.get(done);
        let has_begun = self.steps > 0 || self.is_matching();
        let Some(command) = next.filter(|it| has_begun || self.admits(it)) else {
            return match self.filled_by.filter(|_| self.hides_a_new_cart()) {
                Some(count) => {
                    self.begin_again_with(count);
                    Continue(())
                }
                None => Break(Ok(self.finish())),
            };
        };
        match self.take_step(command) {
            Ok(()) => {}
            Err(too_large) if done == 0 => return Break(Err(too_large)),
            // It may have made some of its changes.
            Err(ReplyTooLarge) => self.begin_again_with(done),
        }
        Continue(())
    }

    /// Leaves all but the first so many commands to another job.
    fn begin_again_with(&mut self, count: usize) {
        *self = Self {
            interpreter: self.interpreter,
            ..Self::of(&self.commands[..count], self.basis)
        }
    }

    /// Whether a key that was checked out is empty again. As one write, the commands would leave the checkout as the feed's last word.
    fn hides_a_new_cart(&self) -> bool {
        let row = self.basis.row;
        !self.draft.has_written_contents()
            && row.was_checked_out() == Some(true)
            && row.key_type().is_none()
    }

    /// Whether the next command is to be part of this write. The first always is.
    fn admits(&mut self, command: &Command) -> bool {
        if let Some(interpreter) = self.interpreter {
            let (changes, bytes) = weight(command);
            self.weight = (self.weight.0 + changes, self.weight.1 + bytes);
            let has_room = self.weight.0 <= MAX_CHANGES && self.weight.1 <= MOST_BYTES;
            if !(interpreter.begin_command() && has_room || self.answers.is_empty()) {
                return false;
            }
        }
        // A later renewal would replace that one anyway. But scripts may fill the job before it.
        let is_a_renewal = |it: &Command| matches!(&it.steps[..], [step] if step.is_renewal());
        let mut rest = self.commands[self.answers.len()..].iter();
        !(self.draft.renews_unseen() && command.may_write())
            || (self.interpreter.is_none() && rest.any(is_a_renewal))
    }

    fn take_step(&mut self, command: &Command) -> Result<(), ReplyTooLarge> {
        if self.steps == 0 && !self.is_matching() {
            if let Some(why) = self.why_not(command) {
                self.answers.push(Answer {
                    reply: Err(why),
                    awaits_the_write: false,
                    renews: false,
                });
                return Ok(());
            }
            self.begin(command);
        }
        match command.steps.get(self.steps) {
            None => {}
            // Not `CLUSTERDOWN_READ`, on which a client might send the adds again.
            Some(step) if step.shows_contents() && !self.draft.may_show => {
                self.reply.error("UNAVAILABLE", "the writes of this transaction are saved, but this read may have been stale; send it again by itself");
            }
            Some(Step::Script(script)) => self.run_script(script)?,
            Some(step) => {
                take_or_match(&mut self.draft, step, &mut self.search, &mut self.reply)?;
                if self.is_matching() {
                    return Ok(());
                }
            }
        }
        self.steps += 1;
        if self.steps >= command.steps.len() {
            self.steps = 0;
            let renews = self.draft.end_command(&mut self.reply);
            self.answers.push(Answer {
                reply: Ok(std::mem::take(&mut self.reply.bytes)),
                awaits_the_write: self.draft.has_changes(),
                renews,
            });
            if self.filled_by.is_none() && self.draft.has_written_contents() {
                self.filled_by = Some(self.answers.len());
            }
        }
        Ok(())
    }

    fn complete(mut self) -> Result<Outcome, ReplyTooLarge> {
        loop {
            if let Break(outcome) = self.advance() {
                return outcome;
            }
        }
    }

    fn run_script(&mut self, script: &Script) -> Result<(), ReplyTooLarge> {
        let (mut draft, mut result) = (self.draft.clone(), Reply::new(self.reply.protocol));
        let room = std::mem::replace(&mut draft.max_reply_bytes, STEP_REPLY_BYTES);
        let mut stepper = |step: &Step| {
            if step.changes() > 0 {
                self.weight = (self.weight.0 + step.changes(), self.weight.1 + step.bytes());
            }
            let (mut search, mut reply) = (None, Reply::new(Protocol::Resp2));
            while reply.bytes.is_empty() {
                take_or_match(&mut draft, step, &mut search, &mut reply)?;
            }
            Ok(reply.bytes)
        };
        let interpreter = self.interpreter.expect("such a job is given one");
        match interpreter.run(script, &mut stepper, &mut result) {
            Ok(()) => {
                self.draft = draft;
                self.reply.bytes.append(&mut result.bytes);
            }
            Err(error) => error.write(&mut self.reply),
        }
        self.draft.max_reply_bytes = room;
        self.reply.fits(room)
    }

    fn why_not(&self, command: &Command) -> Option<Unfounded> {
        // It does the same to any key that exists, and the job has shown that this one does.
        let is_blind = matches!(&command.steps[..], [step] if step.is_renewal())
            && self.draft.has_written_contents();
        match self.basis.footing {
            Footing::Quorum => None,
            footing if is_blind || footing >= command.needs() => None,
            Footing::Voter | Footing::FitCopy => Some(Unfounded::MayBeStale),
            Footing::OldDisk | Footing::Fragments => Some(Unfounded::NoCopy),
        }
    }

    fn begin(&mut self, command: &Command) {
        let room = match self.answers.is_empty() {
            true => self.basis.max_reply_bytes,
            false => LATER_REPLY_BYTES,
        };
        self.draft.begin_command(command, room);
        self.reply.protocol = command.protocol;
        if command.is_transaction {
            self.reply.array(command.steps.len());
        }
    }

    fn finish(&mut self) -> Outcome {
        let mut changes = self.draft.finish();
        // A removal is written even if the read shows nothing to remove: it may have seen an earlier removal that was never
        // saved, and the client is about to be told that it is. A key that was never written is spared, unless the write
        // says when it was emptied.
        let only_removes = |it: &Change| matches!(it, Change::Remove { .. } | Change::Clear);
        if self.basis.row.is_empty() && changes.iter().all(only_removes) {
            changes.clear();
        }
        Outcome {
            changes,
            answers: std::mem::take(&mut self.answers),
            replaced_versions: self.draft.replaced_versions,
            shortens_life: self.draft.shortens_life(),
        }
    }
}
