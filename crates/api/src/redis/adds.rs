//! Positive `HINCRBY`s, which are written without a read, and answered from what the replicas report. So are the plain
//! `EXPIRE`s beside them, if the key's home finds that they only lengthen its life. In a split or a rejoin a read must vouch for that too.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Change, Field, Row};
use cartwheel_commands::{Answer, Command, Job, Reply};
use cartwheel_expiry::timeline::Timeline;
use cartwheel_protocol::{Read, Refusal, Renewed, Request, Saved, Vouching, Write};
use cartwheel_ring::Key;
use foldhash::HashMap;

use super::ask::{adding, may_have_expired, quantity_after_add};
use super::attempt::{Attempt, Halt, Ran};
use super::execution::{Execution, Snapshot};
use crate::store::{self, Failure};

/// Why a job must be an edit after all.
#[derive(PartialEq, Eq)]
pub enum Undecided {
    NothingWritten,
    /// Its only change has been saved, and an earlier read lacks that.
    RenewedInDoubt,
}

impl Undecided {
    /// What came of that edit. Its failure must not say that nothing was written, if the renewal was.
    pub fn qualify(&self, edited: Result<Ran, Halt>) -> Result<Ran, Halt> {
        match (self, edited) {
            (Self::RenewedInDoubt, Err(Halt::Failed(_))) => Err(Failure::RenewedLate.into()),
            (_, edited) => edited,
        }
    }
}

/// Saves a job's `adds` as one write. If its home foresees that one finds no number, or overflows, none is saved and there are no answers: only a
/// read can tell which of them fit. The same goes for a `lifetime` that needs a read.
pub async fn save(
    execution: Execution<'_>,
    key: &Key,
    job: &Job,
    (adds, lifetime): (Vec<Change>, Option<Duration>),
    vouching: Option<Box<Vouching>>,
) -> Result<Result<Ran, Undecided>, Failure> {
    let (client, own_writes) = (
        execution.environment.client,
        &execution.environment.own_writes,
    );
    client.ensure_nothing_dropped()?;
    let is_blind = vouching.is_none();
    if lifetime.is_some()
        && ((is_blind && own_writes.may_be_ahead(key)) || !client.presence.is_certain())
    {
        return Ok(Err(Undecided::NothingWritten));
    }
    let only_renews = adds.is_empty() && lifetime.is_some();
    let write = Request::Write(Box::new(Write {
        lifetime,
        vouching,
        is_still_wanted: lifetime.map(|_| client.while_open()),
        ..adding(key.clone(), adds)
    }));
    let mut saved = match store::saved(execution.save(key, write).await) {
        Err(Failure::Refused(
            Refusal::NotANumber
            | Refusal::OnlyAString
            | Refusal::Overflow
            | Refusal::NeedsARead
            | Refusal::Unwanted,
        )) => {
            return Ok(Err(Undecided::NothingWritten));
        }
        outcome => outcome?,
    };
    let is_in_doubt = saved.renewed == Some(Renewed::InDoubt);
    if only_renews && (is_in_doubt || (is_blind && saved.degraded)) {
        return Ok(Err(Undecided::RenewedInDoubt));
    }
    if !only_renews && may_have_expired(&saved) {
        learn_what_is_left(execution, key.clone(), &mut saved).await;
    }
    let answers = answers(job, &saved);
    Ok(Ok(Ran {
        is_renewed_late: saved.renewed == Some(Renewed::Late)
            || (is_in_doubt
                && !Box::pin(renew_from_a_read(execution, key, job, &answers[0])).await),
        answers,
        ..Ran::default()
    }))
}

/// Runs the job's last `EXPIRE` again, as an edit. Says whether that is saved.
async fn renew_from_a_read(execution: Execution<'_>, key: &Key, job: &Job, first: &Answer) -> bool {
    let mut steps = job.commands().iter().flat_map(|command| &command.steps);
    let Some(last) = steps.rfind(|step| step.is_renewal()) else {
        return true;
    };
    let job = &Job::of(Command::of(last.clone()));
    let ran = Attempt::of(execution, key, job).towards(first).edit().await;
    ran.is_ok_and(|it| it.unsaved.is_none() && !it.is_renewed_late && it.answers[0].reply.is_ok())
}

/// Each add is answered with the final quantity, less the adds that follow it.
fn answers(job: &Job, saved: &Saved) -> Vec<Answer> {
    // Another client may have removed the job's units already, and the quantity then has none to leave out.
    let ended = saved.known.as_ref().map(|known| known.ended());
    let left = saved.delta.without(&ended.unwrap_or_default());
    let mut later = HashMap::<&Field, u64>::default();
    let mut answers = Vec::with_capacity(job.commands().len());
    for command in job.commands() {
        let mut reply = Reply::new(command.protocol);
        if command.is_transaction {
            reply.array(command.steps.len());
        }
        for step in &command.steps {
            let Some((field, quantity)) = step.as_add() else {
                reply.flag(true);
                continue;
            };
            let later = later.entry(field).or_insert_with(|| left.quantity(field));
            *later = later.saturating_sub(quantity.into());
            quantity_after_add(saved, field, *later, &mut reply);
        }
        answers.push(Answer {
            reply: Ok(reply.bytes),
            awaits_the_write: true,
            renews: !command.only_adds(),
        });
    }
    answers
}

/// Reads a cart whose deadline seems to have passed, so that an add is not answered with units that have expired.
/// An add that has expired with them is answered as it would have been just before.
pub async fn learn_what_is_left(execution: Execution<'_>, key: Key, add: &mut Saved) {
    if let Ok(Snapshot { found, .. }) = Box::pin(execution.read(Read::of(key), None)).await
        && let Some(known) = &add.known
    {
        let expired = match add.token.live_beyond(&found.decoded).is_empty() {
            true => found.decoded.ended(),
            false => expired_before(&add.delta, known),
        };
        add.known = Some(Arc::new(known.merge(&expired)));
    }
}

/// The dots of the key's earlier carts, which its replicas report until they are destroyed.
fn expired_before(add: &Row, known: &Row) -> Row {
    let stamp = add.live_stamps().find_map(|(.., stamp)| stamp);
    let timeline = Timeline::as_of(known, stamp.unwrap_or_default().made);
    timeline.moment(None).hidden().clone()
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Lane, Plan, Span, Stamp, Timestamp};
    use cartwheel_expiry::Deadline;

    use super::*;

    #[test]
    fn an_add_that_has_expired_is_told_of_no_units_of_an_earlier_cart() {
        let dot = |start| Span {
            lane: Lane(1),
            start,
            end: start + 1,
        };
        let add_at = |time| {
            let stamp = Stamp {
                made: Timestamp(time),
                ..Stamp::default()
            };
            Row::live(b"mug", dot(time)).stamping(|_, _, _| Some(stamp))
        };
        let (old, allocation) = (
            add_at(1),
            Allocation {
                spans: [dot(2)].into(),
                ..Allocation::default()
            },
        );
        let moment = Timeline::at(&old, Timestamp(2)).moment(None);
        let deadline = Plan::of([moment.assigning(Deadline::At(Timestamp(100)))]);
        let cart = old.merge(&deadline.delta(None, &allocation));
        for (time, sum) in [(50, 2), (150, 1)] {
            let known = cart.merge(&add_at(time));
            let expired = expired_before(&add_at(time), &known);
            assert_eq!(known.merge(&expired).quantity(b"mug"), sum);
        }
    }
}
