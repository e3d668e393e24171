//! Reads that miss a degraded add in their own reach, at a time when other links are cut or slow.
//!
//! The replay holds all reads to a degraded write, but only while no link is in trouble. The contract asks more: only the
//! links of the read's own coordinator matter, and slowness excuses nothing once the news has had time to come.
//!
//! Clients do not see which nodes saved a write. So it is surely in reach only if fewer than W nodes are out of reach.

use foldhash::{HashMap, HashSet};

use crate::excuses::Excuses;
use crate::{Anomaly, AnomalyKind, Change, Operation, Outcome, Request, Setup, Time};

/// `operations` are those of one key. It is judged until the first write that could take anything from it.
pub(crate) fn check_reads(
    operations: &[&Operation],
    setup: &Setup,
    excuses: &Excuses,
    misses: &mut Vec<Anomaly>,
) {
    let mut adds = HashMap::<&String, &Operation>::default();
    let mut only_grows_until = Time::MAX;
    for &operation in operations {
        let Request::Write(write) = &operation.request else {
            continue;
        };
        let is_degraded = operation.outcome == Outcome::Saved { degraded: true };
        for change in &write.changes {
            match change {
                Change::Add(item, 1..) if is_degraded && write.w >= setup.w => {
                    let first = adds.entry(item).or_insert(operation);
                    if operation.end < first.end {
                        *first = operation;
                    }
                }
                Change::Add(..) => {}
                _ => only_grows_until = only_grows_until.min(operation.start),
            }
        }
    }
    if adds.is_empty() {
        return;
    }
    for operation in operations.iter().filter(|it| it.end < only_grows_until) {
        let (
            Request::Read(read),
            Outcome::Shown {
                contents,
                degraded: false,
                ..
            },
        ) = (&operation.request, &operation.outcome)
        else {
            continue;
        };
        let shown = HashSet::from_iter(contents.iter().map(|(item, _)| item));
        let missed = adds.iter().filter(|(item, add)| {
            read.r + setup.w > setup.n
                && add.end <= operation.start
                && !shown.contains(*item)
                && excuses.is_in_reach_of(operation, add)
        });
        if let Some((item, add)) = missed.min_by_key(|(item, _)| **item) {
            misses.push(Anomaly {
                kind: AnomalyKind::StaleRead,
                key: operation.key.clone(),
                operation: Some(operation.id),
                detail: format!(
                    "it lacks {item:?}, which operation {} saved as degraded in {}'s reach",
                    add.id, operation.coordinator
                ),
            });
        }
    }
}
