//! Which reads must reflect a confirmed write, from when, and until what loss.

use crate::excuses::Excuses;
use crate::story::{ALL_OWNERS, EVERYWHERE, Save};
use crate::{History, Operation, Outcome, Request, Time};

/// What one attempt's confirmation binds the store to, the confirmation itself first. The write was first
/// sent at `start`.
pub(crate) fn saves(
    attempt: &Operation,
    start: Time,
    history: &History,
    excuses: &Excuses,
) -> Vec<Save> {
    let (Request::Write(write), &Outcome::Saved { degraded }) =
        (&attempt.request, &attempt.outcome)
    else {
        return Vec::new();
    };
    let (n, end) = (history.setup.n, attempt.end);
    let lost = excuses.may_lose(start, attempt, write.w);
    let mut saves = vec![Save {
        at: end,
        strength: if degraded { 0 } else { write.w },
        excused: lost,
    }];
    // A degraded write binds reads as any other does, whenever a copy of it is in their reach.
    if degraded && write.w >= history.setup.w {
        let times = excuses.times_in_reach().iter();
        saves.extend(times.filter(|time| time.end > end).map(|time| {
            let out_of_reach = Some(time.end).filter(|at| *at < Time::MAX);
            Save {
                at: time.start.max(end),
                strength: history.setup.w,
                excused: lost.into_iter().chain(out_of_reach).min(),
            }
        }));
    }
    // A node with an old or empty disk catches up with an owner that votes before it answers at all.
    let on_all_owners = |at, strength, since| {
        let excused = lost
            .into_iter()
            .chain(excuses.may_have_former_owner_at(since, at))
            .min();
        Save {
            at,
            strength,
            excused,
        }
    };
    if write.w == n && !degraded {
        saves.push(on_all_owners(end, ALL_OWNERS, start));
        let settled = history
            .settled
            .iter()
            .filter(|settled| settled.from >= end)
            .min();
        saves.extend(settled.map(|settled| on_all_owners(settled.by, EVERYWHERE, start)));
    }
    if let Some(at) = history
        .repaired
        .iter()
        .copied()
        .filter(|&at| at >= end)
        .min()
    {
        saves.extend([
            Save {
                at,
                strength: n,
                excused: lost,
            },
            on_all_owners(at, EVERYWHERE, at),
        ]);
    }
    saves
}
