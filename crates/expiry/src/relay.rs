//! How a deadline holds once the last line from when it was given has gone.
//!
//! Such a line is its [witness](super::footing) that the cart has never been empty. A write that takes the last one, and leaves
//! another line, saves a **relay**. That names the [traces](Row::traces_of_removals) of all the removals that its writer knew of,
//! and stands for a witness while the row has no other. So each later removal saves the next.
//!
//! A home works that out from its own copy. If it lagged, the write's [review](super::amending) does so from the replicas' too.

use cartwheel_causal::{Assignment, Row, STRING_FIELD, Span, Timestamp};
use serde::{Deserialize, Serialize};

use super::records::{DATING, DEADLINE, FIELDS, Lifetime, Record, shown_expiries};
use super::stamping::lines;
use super::timeline::Timeline;

/// "The cart of these deadlines has not been empty, unless there has been a removal with another trace."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Relay {
    pub deadlines: Row,
    traces: Row,
}

impl Record for Relay {
    const FIELD: &[u8] = DATING;
    const TAG: u8 = b'r';
}

impl Relay {
    pub fn vouches_for(deadline: Span, row: &Row) -> bool {
        Self::all_in(row).any(|(_, it)| it.deadlines.has_seen(deadline) && it.knows_all_in(row))
    }

    fn knows_all_in(&self, row: &Row) -> bool {
        self.traces.covers(&row.traces_of_removals())
    }

    pub fn dots_in(row: &Row) -> Row {
        Row::killing(Self::all_in(row).map(|(dots, _)| dots))
    }

    /// The one that a `delta` needs, if it takes a row from `before` to `after`. Moved lines are hidden in all three.
    pub fn owed(before: &Row, delta: &Row, after: &Row, now: Timestamp) -> Option<Self> {
        let held = Lifetime::all_in(before).filter(|(dots, it)| {
            !after.ended().has_seen(*dots) && !holds(*dots, it, after) && holds(*dots, it, before)
        });
        let deadlines = Some(Row::killing(held.map(|it| it.0))).filter(|it| !it.is_empty())?;
        // A line that gets a new value is there all along.
        let (cart, ended) = (Timeline::at(before, now), after.ended());
        let replaced = match lines(delta).any(|(dots, _)| !ended.has_seen_any(dots)) {
            true => delta.ended().without(&removed_by(after)),
            false => Row::default(),
        };
        let stays = |dots| {
            let line = Row::killing([dots]);
            !line.without(&ended).is_empty() || replaced.has_seen_any(dots)
        };
        let traces = after.traces_of_removals();
        (cart.last_end().is_none() && cart.has_line(|(dots, _)| stays(dots)))
            .then_some(Self { deadlines, traces })
    }

    /// Whether a replica's `copy` shows that the home of a `delta` may have lacked something to save a relay.
    pub fn may_be_missing(copy: &Row, delta: &Row) -> bool {
        if delta.has_line(DEADLINE) || delta.ended().is_empty() {
            return false;
        }
        let after = copy.merge(delta);
        let deadlines = Row::killing(after.assignments(DEADLINE).map(|it| it.0));
        let is_incomplete =
            |it: Self| !(it.knows_all_in(&after) && it.deadlines.covers(&deadlines));
        Self::all_in(delta).any(|(_, it)| is_incomplete(it))
            || (after.has_traces_of_removals()
                && Lifetime::all_in(&after)
                    .any(|(dots, it)| !it.is_blank() && !holds(dots, &it, &after)))
    }
}

fn holds(dots: Span, deadline: &Lifetime, row: &Row) -> bool {
    deadline.has_witness(row, None) || Relay::vouches_for(dots, row)
}

/// The dots that a delta kills or hides, but for signs and the like. Moved lines are hidden in it.
fn removed_by(delta: &Row) -> Row {
    let gone = (delta.dead()).merge(&delta.hidden_by_moves().unwrap_or_default());
    let is_issued = |it: &Span| it.lane.shadowed().is_none() && !it.lane.holds_a_time();
    Row::killing(gone.spans().filter(is_issued))
}

/// What a home adds to a delta: a trace if it removes a line, and a relay if it needs one. `None` if the delta ends no line.
/// A `copy` that cannot be read is to be empty. `issue` gives the dots of the next trace.
pub fn traced(
    copy: &Row,
    delta: &Row,
    now: impl FnOnce() -> Timestamp,
    issue: impl FnOnce() -> Span,
) -> Option<Row> {
    let delta = &*delta.hiding_moves();
    // An expiry removes nothing, and a string's deadline always holds.
    if delta.ended().is_empty() || shown_expiries(delta).is_some() || delta.has_line(STRING_FIELD) {
        return None;
    }
    let copy = &*copy.hiding_moves();
    let removed = removed_by(delta).without(&copy.ended());
    let removes = !removed.is_empty()
        && !removed
            .without(&copy.only_fields(FIELDS.into_iter()))
            .is_empty();
    let mut relay = None;
    if copy.has_line(DEADLINE) && !delta.has_line(DEADLINE) {
        // A new trace ends the force of every relay.
        let mut after = copy.merge(delta);
        if removes {
            after = after.merge(&Relay::dots_in(copy));
        }
        relay = Relay::owed(copy, delta, &after, now());
    }
    if !removes && relay.is_none() {
        return Some(Row::default());
    }
    let trace = issue();
    let (mut dead, mut live) = (trace, Row::default());
    if let Some(mut relay) = relay {
        dead.end -= 1;
        relay.traces = relay.traces.merge(&Row::killing([trace]));
        let (timestamp, value, start) = (Timestamp::default(), &relay.encode(), dead.end);
        live = Row::assigning(
            DATING,
            Assignment { timestamp, value },
            Span { start, ..trace },
        );
    }
    Some(Row::merge_all(&mut [
        Row::killing([dead]),
        live,
        Relay::dots_in(copy),
    ]))
}
