//! Checks what clients sent and got back against the promises in `docs/guarantees.md`.
//!
//! The checker knows nothing of dots or rows, and shares no code with the store. It treats a cart
//! and an object alike, as *lines* of units: an item is a line, and so is a value, which a put
//! adds one unit to after clearing what its context saw. For each read it works out the writes
//! that the read *may* reflect (all that had started, confirmed or not) and those that are *due*
//! (saved earlier on a quorum that meets the read's, named by a token, or given away by something
//! else the read shows). Those give each line the quantities that it may have.
//!
//! It is sound: an anomaly is a broken promise, whatever became of the unconfirmed writes. On a
//! line that one write creates the bounds leave only the doubt that concurrency really does. On a
//! shared line they are exact while writes are confirmed and removals do not overlap, and tighten
//! again at each quiet read. Time is linear in the size of the history, after sorting.
//!
//! - `record`: the input. `verdict`: the output.
//! - `excuses`: what the faults allow. `saves`: which reads must reflect a write. `retries`: when a retried
//!   write must count once.
//! - `story`: one key's operations, with retries and pages joined up.
//! - `replay`: walks a story in order of time. `context`: what a client saw.
//! - `line`: the writes to one line. `units`: the arithmetic of its adds and removals. `reading`: what it may show.
//! - `lowering`: what a lowering takes, and from what.
//! - `expiry`: the carts that have deadlines, which are checked apart.
//! - `adding`: when an add may be refused for text, or answered with no quantity.
//! - `reach`: degraded adds that a read misses while other links than its own are in trouble.
//! - `doubles`: second copies of retried writes, in any read.
//! - `listing`: what a field must show, given the values that it holds.

mod adding;
mod context;
mod doubles;
mod excuses;
mod expiry;
mod line;
mod listing;
mod lowering;
mod reach;
mod reading;
mod record;
mod replay;
mod retries;
mod saves;
mod story;
mod units;
mod verdict;

use foldhash::{HashMap, HashSet};

use excuses::Excuses;
pub use excuses::{NEWS_OF_A_WRITE, SLOWEST_NEWS};
pub use record::*;
use replay::Replay;
use story::Story;
pub use verdict::{Anomaly, AnomalyKind, Coverage, Verdict};

/// Checks a whole history. The same history always gets the same verdict.
pub fn check(history: &History) -> Verdict {
    let excuses = Excuses::new(history);
    let mut verdict = Verdict::default();
    let mut keys: HashMap<&Key, (Vec<&Operation>, Vec<&FinalCopy>)> = HashMap::default();
    for operation in &history.operations {
        check_outcome(operation, &history.setup, &excuses, &mut verdict);
        keys.entry(&operation.key).or_default().0.push(operation);
    }
    for copy in &history.copies {
        keys.entry(&copy.key).or_default().1.push(copy);
    }
    verdict.coverage.keys = keys.len() as u64;
    verdict.coverage.final_copies = history.copies.len() as u64;
    let mut misses = Vec::new();
    for (key, (operations, copies)) in keys {
        adding::check_answers(&operations, history, &excuses, &mut verdict);
        reach::check_reads(&operations, &history.setup, &excuses, &mut misses);
        if expiry::has_deadlines(&operations) {
            expiry::check_cart(key, &operations, &copies, history, &excuses, &mut verdict);
            continue;
        }
        listing::check_listings(&operations, history.setup.clock_error, &mut verdict);
        let story = Story::new(key, operations, &copies, history, &excuses, &mut verdict);
        check_story(&story, &mut verdict);
        if !history.setup.may_show_second_copies {
            doubles::check_reads(&story, &mut misses);
        }
    }
    // The replay finds some of the same reads.
    let blamed = HashSet::from_iter(verdict.anomalies.iter().map(|it| it.operation));
    misses.retain(|it| !blamed.contains(&it.operation));
    verdict.anomalies.extend(misses);
    verdict.anomalies.sort_by(|a, b| {
        (a.kind, &a.key, a.operation, &a.detail).cmp(&(b.kind, &b.key, b.operation, &b.detail))
    });

    verdict
}

/// The checks that need no other operation.
fn check_outcome(operation: &Operation, setup: &Setup, excuses: &Excuses, verdict: &mut Verdict) {
    let coverage = &mut verdict.coverage;
    let (kind, detail) = match (&operation.request, &operation.outcome) {
        (_, Outcome::NotSent) | (Request::Write(_), Outcome::CartFull | Outcome::NotANumber) => {
            return;
        }
        (_, Outcome::Rejected) => (AnomalyKind::WronglyRefused, "called a bad request".into()),
        (
            Request::Read(_),
            Outcome::Shown {
                contents,
                more: true,
                ..
            },
        ) if contents.is_empty() => (
            AnomalyKind::EmptyPage,
            "it looks like a deleted object".into(),
        ),
        (
            Request::Read(_),
            Outcome::Shown {
                degraded: false, ..
            },
        ) => {
            return coverage.fresh_reads += 1;
        }
        (Request::Read(Read { strict: false, .. }), Outcome::Shown { .. }) => {
            return coverage.degraded_reads += 1;
        }
        (Request::Read(_), Outcome::Shown { .. }) => (
            AnomalyKind::StrictButDegraded,
            "it should have been refused".into(),
        ),
        (Request::Read(_), Outcome::Refused | Outcome::Unanswered) => {
            return coverage.failed_reads += 1;
        }
        (Request::Write(_), Outcome::Saved { .. }) => return coverage.saved_writes += 1,
        (Request::Write(write), outcome @ (Outcome::Refused | Outcome::Unanswered)) => {
            coverage.unconfirmed_writes += 1;
            let waited = operation.end.saturating_sub(operation.start);
            // A set may wait for its read, but is saved even if that fails. A removal means nothing without one.
            let removes = |change: &Change| !matches!(change, Change::Assign(..) | Change::Add(..));
            let is_up_to_its_read = write.reads_first
                && (*outcome == Outcome::Unanswered || write.changes.iter().any(removes));
            if is_up_to_its_read || *outcome == Outcome::Unanswered && waited < setup.patience {
                return;
            }
            let Operation {
                coordinator,
                start,
                end,
                ..
            } = operation;
            let reachable = match outcome {
                Outcome::Refused => excuses.reachable(coordinator, *start, *end),
                _ => excuses.prompt(coordinator, *start, *end),
            };
            if reachable.len() < usize::from(write.w) {
                return;
            }
            let detail = format!(
                "{outcome:?} after {} ms with w={}, though {} could reach {reachable:?}",
                waited / 1_000_000,
                write.w,
                operation.coordinator,
            );
            (AnomalyKind::WronglyRefused, detail)
        }
        _ => (
            AnomalyKind::BadRecord,
            "the answer does not fit the request".into(),
        ),
    };
    let key = operation.key.clone();
    verdict.anomalies.push(Anomaly {
        kind,
        key,
        operation: Some(operation.id),
        detail,
    });
}

/// A saved write stays due until enough disks are lost, which differs from read to read. Most
/// keys pass with no such allowance. The others are replayed once for each stretch between losses.
fn check_story(story: &Story, verdict: &mut Verdict) {
    let strict = Replay::run(story, 0..=Time::MAX);
    verdict.coverage.quantities += strict.quantities;
    verdict.coverage.exact_quantities += strict.exact_quantities;
    let excuse_times = story.excuse_times();
    if strict.anomalies.is_empty() || excuse_times.is_empty() {
        return verdict.anomalies.extend(strict.anomalies);
    }
    let mut from = 0;
    for until in excuse_times
        .into_iter()
        .map(|at| at.saturating_sub(1))
        .chain([Time::MAX])
    {
        if from <= until {
            verdict
                .anomalies
                .extend(Replay::run(story, from..=until).anomalies);
            from = until.saturating_add(1);
        }
    }
}
