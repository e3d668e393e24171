//! Whether a cart's removals show, with no [step](super::steps), that it has never been empty. A cart with no deadline saves no
//! steps, and yet it may have one out of sight.
//!
//! They do if each knew of all that came before it, and left a line. One home's traces are such a **sequence** by themselves.
//! Once a row has those of several, each removal saves its place among them. So they are in sequence if the last place is their count.
//!
//! A removal that leaves no line ends [shadows](Row::emptying), and a deadline lists those that it knows. Whatever else breaks a
//! sequence, the home that finds it out saves the place at which the next begins. Each of the two numbers is a dead run of that length.

use cartwheel_causal::{Lane, Row, Span, Trace};

use super::timeline::common;

fn number(row: &Row, lane: Lane) -> u64 {
    let low = row.spans().take_while(|it| it.lane <= lane);
    low.filter(|it| it.lane == lane)
        .last()
        .map_or(0, |it| it.end)
}

fn saving(lane: Lane, end: u64) -> Option<Span> {
    let start = 0;
    Some(Span { lane, start, end }).filter(|it| it.is_valid())
}

/// Whether its traces end in a sequence.
fn is_in_sequence(row: &Row) -> bool {
    let (count, next_alone) = row.count_traces();
    count == 0 || next_alone.is_some() || number(row, Lane::LAST_PLACE) == count
}

/// Whether it lacks a trace that one of its own has followed.
pub(super) fn has_a_gap(row: &Row) -> bool {
    let lanes = row.traces_of_removals();
    let places = lanes.spans().filter_map(|it| {
        Trace::holding(Span {
            start: it.end - 1,
            ..it
        })
    });
    let last = places.map(|it| it.place_in_its_lane() + 1).max();
    row.count_traces().0 < number(row, Lane::LAST_PLACE).max(last.unwrap_or(0))
}

/// Whether every removal that a deadline has not `listed` is in the row's last sequence.
pub(super) fn is_unbroken_since(listed: &Row, row: &Row) -> bool {
    // A trace that is lost must not make up for one from another side in the count.
    let follows_on = |it: Span| {
        let before = it.start.checked_sub(1);
        before.is_none_or(|start| {
            listed.has_seen(Span {
                start,
                end: it.start,
                ..it
            })
        })
    };
    is_in_sequence(row)
        && (row.traces_of_removals().without(listed).spans()).all(follows_on)
        && number(row, Lane::SEQUENCE_BEGINS) <= listed.count_traces().0
        && listed.covers(&row.shadows())
}

/// What a home adds to a `delta` with this `trace`, which has `ended` some dots of its `copy`.
pub(super) fn continuing(
    copy: &Row,
    delta: &Row,
    (trace, ended): (Trace, &Row),
    leaves_a_line: bool,
) -> Row {
    let (count, next_alone) = copy.count_traces();
    let place = count.max(trace.place_in_its_lane()) + 1;
    let mut begins = if is_in_sequence(copy) { 0 } else { count };
    let mut shadows = Row::default();
    if !leaves_a_line {
        shadows = common(copy, ended).emptying();
        if copy.covers(&shadows.merge(&delta.dead().shadows())) {
            begins = place;
        }
    }
    if trace != copy.next_trace(trace.actor()) {
        // The copy lacks a removal that this home has made.
        begins = place;
    }
    let is_alone = next_alone == Some(trace) || place == 1;
    let last_place = saving(Lane::LAST_PLACE, count + 1).filter(|_| !is_alone);
    let numbers = last_place
        .into_iter()
        .chain(saving(Lane::SEQUENCE_BEGINS, begins));
    Row::killing(numbers).merge(&shadows)
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::Actor;

    use super::*;

    /// The lost one had the second place, and so had another side's.
    #[test]
    fn a_lost_trace_does_not_make_up_for_another_sides_in_the_count() {
        let next = |row: &Row, home: u64| {
            Row::killing([row.next_trace(Actor::from_random(home << 60)).dots()])
        };
        let [listed, lost, other] = [1, 2, 3].map(|home| next(&Row::default(), home));
        let after_the_lost = next(&lost, 2);
        let row = Row::killing(saving(Lane::LAST_PLACE, 3))
            .merge(&listed)
            .merge(&after_the_lost);
        assert!(is_unbroken_since(&listed, &row.merge(&lost)));
        assert!(!is_unbroken_since(&listed, &row.merge(&other)));
    }
}
