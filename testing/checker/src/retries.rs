//! When a retry's copy of a write must have become one with an earlier attempt's.
//!
//! A read that is not degraded never shows a second copy, unless two disks have been lost meanwhile, or a copy may have been
//! removed before its record could be found. Any other may show one until
//! the attempts have met on one replica. No client sees that happen, but three things prove that it has:
//!
//! - both attempts were saved, on quorums that share an owner;
//! - the cluster has settled since both came to rest;
//! - the history is over, and the owners' copies are final.
//!
//! Attempts never have to meet if the retry came too late, if the trouble lasted over an hour, or if
//! every disk that recorded one of them was lost first.

use std::collections::BTreeSet;

use crate::excuses::Excuses;
use crate::story::{EVERYWHERE, FINAL_COPIES, Retry, Save, Strength};
use crate::{History, Operation, Outcome, Request, SECOND, Settled, Time};

/// How long after the first attempt a retry is promised to count once.
const RETRY_WINDOW: Time = 120 * SECOND;
/// How long anything may be slow, down or cut off meanwhile.
const LONGEST_TROUBLE: Time = 3600 * SECOND;

/// One for each attempt after the first. The attempts are in order of their start. `early_edits` are their key's: see [`early_edits`].
pub(crate) fn retries(
    attempts: &[&Operation],
    early_edits: &[&Operation],
    history: &History,
    excuses: &Excuses,
) -> Vec<Retry> {
    let retry = |(index, &retry): (usize, &&Operation)| {
        let is_in_time = retry.start - attempts[0].start <= RETRY_WINDOW;
        let earlier = attempts[..index].iter().filter(|_| is_in_time);
        let merges = earlier.flat_map(|&earlier| {
            Pair {
                earlier,
                retry,
                early_edits,
                history,
                excuses,
            }
            .merges()
        });
        Retry {
            start: retry.start,
            merges: merges.collect(),
        }
    };
    attempts.iter().enumerate().skip(1).map(retry).collect()
}

/// The writes that may end an attempt's dots on nodes that lack its record. Their contexts are from a degraded read, or from the
/// answer to an attempt that fewer than a majority of the owners had.
pub(crate) fn early_edits<'h>(
    operations: &[&'h Operation],
    history: &History,
) -> Vec<&'h Operation> {
    let is_early = |source: &&&Operation| match (&source.request, &source.outcome) {
        (Request::Write(write), _) => {
            write.idempotency_key.is_some() && strength(source) <= history.setup.n / 2
        }
        (_, outcome) => matches!(outcome, Outcome::Shown { degraded: true, .. }),
    };
    let sources = BTreeSet::from_iter(operations.iter().filter(is_early).map(|it| it.id));
    let is_edit = |operation: &&Operation| match &operation.request {
        Request::Write(write) => {
            write.context.is_some_and(|it| sources.contains(&it)) || write.reads_first
        }
        Request::Read(_) => false,
    };
    operations.iter().copied().filter(is_edit).collect()
}

/// Two attempts at one write.
struct Pair<'a> {
    earlier: &'a Operation,
    retry: &'a Operation,
    early_edits: &'a [&'a Operation],
    history: &'a History,
    excuses: &'a Excuses<'a>,
}

impl Pair<'_> {
    fn merges(&self) -> Vec<Save> {
        let may_never_meet = self.may_never_meet();
        let mut merges = vec![Save {
            at: FINAL_COPIES,
            strength: 0,
            excused: may_never_meet,
        }];
        merges.push(self.met_in_any_fresh_read(may_never_meet));
        merges.extend(self.met_on_a_quorum());

        let has_met = |settled: &Settled| {
            may_never_meet.is_none_or(|from| from > settled.by)
                && self.is_at_rest(self.earlier, settled.from)
                && self.is_at_rest(self.retry, settled.from)
        };
        let setup = &self.history.setup;
        let majority = setup.n / 2 + 1;
        if let Some(Settled { from, by }) =
            self.history.settled.iter().copied().filter(has_met).min()
        {
            let excused = self.excuses.may_be_lost_at(from, by, majority.min(setup.w));
            merges.push(Save {
                at: by,
                strength: majority,
                excused,
            });
        }
        let repairs = self
            .history
            .repaired
            .iter()
            .map(|&at| Settled { from: at, by: at });
        if let Some(Settled { by: at, .. }) = repairs.filter(has_met).min() {
            merges.push(Save {
                at,
                strength: setup.n,
                excused: self.excuses.may_be_lost_at(at, at, setup.w),
            });
            // A node with an old disk answers, degraded, before it has heard from enough others.
            merges.push(Save {
                at,
                strength: EVERYWHERE,
                excused: self.excuses.first_loss_from(at),
            });
        }
        merges
    }

    /// Such a read takes the records of all that it shows to a majority of the owners. An owner on an old or salvaged disk gets
    /// back only those that some other lacks, and the owners that lose theirs one after another may be a majority.
    fn met_in_any_fresh_read(&self, may_never_meet: Option<Time>) -> Save {
        let lost = self.excuses.second_loss_from(self.earlier.start);
        Save {
            at: self.retry.start + 1,
            strength: self.history.setup.n,
            excused: [may_never_meet, lost, self.first_early_edit(self.earlier)]
                .into_iter()
                .flatten()
                .min(),
        }
    }

    fn first_early_edit(&self, attempt: &Operation) -> Option<Time> {
        let later = self.early_edits.iter().filter(|edit| match &edit.request {
            Request::Write(write) if write.reads_first => {
                self.excuses.may_read_until(edit) >= attempt.start
            }
            _ => edit.start > attempt.start,
        });
        later.map(|edit| edit.start).min()
    }

    /// From when the promise no longer holds.
    fn may_never_meet(&self) -> Option<Time> {
        let an_hour_on = self.earlier.start.saturating_add(LONGEST_TROUBLE);
        let outlasted = self
            .excuses
            .is_troubled_at(an_hour_on)
            .then_some(an_hour_on);
        [
            self.record_lost_at(self.earlier),
            self.record_lost_at(self.retry),
            outlasted,
        ]
        .into_iter()
        .flatten()
        .min()
    }

    /// An attempt that was never confirmed may be recorded on one disk alone, at any time. But its dots do not outlive that
    /// disk without the record, but by an early edit. If they spread, so does the record, to a majority.
    fn record_lost_at(&self, attempt: &Operation) -> Option<Time> {
        match (&attempt.request, &attempt.outcome) {
            (Request::Write(write), Outcome::Saved { .. }) => {
                self.excuses
                    .all_disks_lost_at(attempt.start, attempt.end, write.w)
            }
            _ => {
                let setup = &self.history.setup;
                let copies = match self.first_early_edit(attempt).is_some() {
                    true => 1,
                    false => setup.w.min(setup.n / 2 + 1),
                };
                self.excuses
                    .all_disks_lost_at(attempt.start, Time::MAX, copies)
            }
        }
    }

    /// The shared owner saw both attempts, and whichever it saw second was not confirmed until its
    /// quorum knew.
    fn met_on_a_quorum(&self) -> Option<Save> {
        let (first, second) = (strength(self.earlier), strength(self.retry));
        let (start, at) = (self.earlier.start, self.earlier.end.max(self.retry.end));
        if first + second <= self.history.setup.n || self.excuses.may_owners_change(start, at) {
            return None;
        }
        let strength = if self.earlier.end <= self.retry.start {
            second
        } else {
            first.min(second)
        };
        Some(Save {
            at,
            strength,
            excused: self.excuses.may_be_lost_at(start, at, strength),
        })
    }

    /// An attempt that its client gave up on goes on inside its coordinator, until it could be saved.
    fn is_at_rest(&self, attempt: &Operation, by: Time) -> bool {
        match (&attempt.request, &attempt.outcome) {
            (_, Outcome::Saved { .. }) => attempt.end <= by,
            (Request::Write(write), _) => {
                let from = by.saturating_sub(self.history.setup.patience);
                attempt.end <= from
                    && self.excuses.prompt(&attempt.coordinator, from, by).len()
                        >= usize::from(write.w)
            }
            (Request::Read(_), _) => false,
        }
    }
}

fn strength(attempt: &Operation) -> Strength {
    match (&attempt.request, &attempt.outcome) {
        (Request::Write(write), Outcome::Saved { degraded: false }) => write.w,
        _ => 0,
    }
}
