//! Running a job: one read, the commands, and one write.
//!
//! Some refusals are meant for only a few of a job's commands, as when one of them overfills the cart. Nothing has been
//! written then, and the commands are run one by one, so that each gets the answer that it would have got alone.

use std::pin::pin;

use cartwheel_commands::{Answer, Command, Job, Reply, Step, Unfounded, View};
use cartwheel_protocol::Refusal;
use cartwheel_ring::Key;
use futures_util::future::join_all;

use super::ask::Shape;
use super::attempt::{Attempt, Halt, Ran};
use super::errors::Errors;
use super::execution::{Environment, Execution};
use super::key_order::Gathered;
use super::pipeline::{Fetched, Finished, Place};
use super::waiters::Sequence;
use crate::store::Failure;

/// Answers every command of a job whose turn has come.
pub async fn run(
    environment: &Environment<'_>,
    Gathered {
        key,
        job,
        sequences,
    }: Gathered,
) {
    let done = attempt(environment, &key, &job, &sequences).await;
    if done < sequences.len() {
        Box::pin(run_rest(environment, &key, job, &sequences, done)).await;
    }
}

/// Goes on after an attempt that has answered only `done` of the commands.
async fn run_rest(
    environment: &Environment<'_>,
    key: &Key,
    mut job: Job,
    mut sequences: &[Sequence],
    mut done: usize,
) {
    let alone = |(command, sequence): (Command, Sequence)| async move {
        attempt(environment, key, &Job::of(command), &[sequence]).await
    };
    loop {
        sequences = &sequences[done..];
        let mut rest = Vec::from_iter(job.into_commands().skip(done));
        while let Some(first) = rest.first() {
            // Reads overlap, and each has memory of its own.
            let count = match first.may_write() {
                false => rest.iter().take_while(|it| !it.may_write()).count(),
                true if done == 0 => 1,
                true => break,
            };
            let commands = rest.drain(..count).zip(sequences.iter().copied());
            join_all(Vec::from_iter(commands.map(alone))).await;
            sequences = &sequences[count..];
        }
        let Some(next) = Job::of_part(rest) else {
            return;
        };
        done = attempt(environment, key, &next, sequences).await;
        job = next;
    }
}

/// Answers the first so many commands, and says how many. None means that they must be run one by one.
async fn attempt(
    environment: &Environment<'_>,
    key: &Key,
    job: &Job,
    sequences: &[Sequence],
) -> usize {
    let sequence = sequences[0];
    let execution = Execution {
        environment,
        sequence,
    };
    let finish = |sequence, place, permit| {
        let finished = Finished {
            sequence,
            place,
            permit,
        };
        environment.finished.lock().unwrap().push(finished);
    };
    let attempt = Attempt::of(execution, key, job);
    let outcome = match plain_view(job) {
        None => environment.in_time(pin!(attempt.run())).await,
        Some(view) => match execution.fetch_in_time(attempt.first_read(), None).await {
            Ok((outcome, permit)) => {
                let shape = Shape::View(view.clone());
                let fetched = Box::new(Fetched { outcome, shape });
                finish(sequence, Place::Fetched(fetched), permit);
                return 1;
            }
            Err(failure) => Err(failure),
        },
    };
    let outcome = outcome.unwrap_or_else(|failure| Err(failure.into()));
    let (replies, mut permit) = match outcome {
        Ok(mut ran) => (ran.replies(job), ran.permit),
        Err(Halt::TakeApart) => return 0,
        Err(Halt::Failed(why)) => (
            job.commands().iter().map(|it| failed(it, &why)).collect(),
            None,
        ),
    };
    let count = replies.len();
    for (reply, sequence) in replies.into_iter().zip(sequences) {
        finish(*sequence, Place::Answered(reply), permit.take());
    }
    count
}

/// What a job of one read shows, if that reply can be made from the row as the client takes it.
fn plain_view(job: &Job) -> Option<&View> {
    let [command] = job.commands() else {
        return None;
    };
    match &command.steps[..] {
        [Step::Show(View::RandomFields { .. })] => None,
        [Step::Show(view)] if !command.is_transaction => Some(view),
        _ => None,
    }
}

/// Deletes one of the keys of a `DEL`, and says whether it existed.
pub async fn delete(execution: Execution<'_>, key: &Key) -> Result<bool, Failure> {
    let job = &Job::of(Command::of(Step::Delete));
    Ok(reply_of_one(Attempt::of(execution, key, job).run().await)? == b":1\r\n")
}

/// The reply of a job of one command, once its write is saved.
pub fn reply_of_one(outcome: Result<Ran, Halt>) -> Result<Vec<u8>, Failure> {
    let mut ran = outcome.map_err(Halt::into_failure)?;
    match ran.unsaved {
        Some(failure) => Err(failure),
        None if ran.is_renewed_late => Err(Failure::RenewedLate),
        None => ran.answers.swap_remove(0).reply.map_err(failure_of),
    }
}

impl Ran {
    /// If the write failed, the reads at the job's end get no reply yet: they can be made again.
    fn replies(&mut self, job: &Job) -> Vec<Reply> {
        if self.unsaved.is_some() {
            let ran = &job.commands()[..self.answers.len()];
            let last_write = ran.iter().rposition(Command::may_write);
            self.answers.truncate(last_write.unwrap_or(0) + 1);
        }
        let reply = |(answer, command): (Answer, &Command)| {
            let unsaved = self.unsaved.as_ref().filter(|_| answer.awaits_the_write);
            match (answer.reply, unsaved) {
                (Err(why), _) => failed(command, &failure_of(why)),
                (_, Some(failure)) if command.may_write() => failed(command, failure),
                (_, Some(_)) => failed(command, &Failure::AmidUnsavedWrites),
                _ if answer.renews && self.is_renewed_late => {
                    failed(command, &Failure::RenewedLate)
                }
                (Ok(bytes), None) => Reply {
                    bytes,
                    protocol: command.protocol,
                },
            }
        };
        self.answers
            .drain(..)
            .zip(job.commands())
            .map(reply)
            .collect()
    }
}

fn failure_of(why: Unfounded) -> Failure {
    match why {
        Unfounded::MayBeStale => Failure::MayBeStale,
        Unfounded::NoCopy => Refusal::Unavailable.into(),
    }
}

fn failed(command: &Command, failure: &Failure) -> Reply {
    let mut reply = Reply::new(command.protocol);
    // No client takes the error of an `EXEC` for a missing key. A script must not be sent again.
    match !command.is_transaction && !command.has_a_script() && command.shows_contents() {
        true => reply.failure_to_show(failure),
        false => reply.failure(failure),
    };
    reply
}
