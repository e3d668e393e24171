//! Attempts at one keyed write with a lifetime, each of which added a pen and gave a deadline.

use cartwheel_causal::{Lane, Row, Sign, Span, Timestamp};

use super::Deadline;
use super::tests::{add_line, assign, expire, items, write};
use super::timeline::{Timeline, falls_due};

fn attempt(copy: &Row, now: u64, deadline: u64) -> Row {
    write(copy, now, |moment| {
        let deadline = moment.assigning(Deadline::At(Timestamp(deadline)));
        vec![assign(b"pen", "1"), deadline]
    })
}

/// Says that the writes which were made at these times are twins, in their first `dots`.
fn twins(times: [u64; 2], dots: u64) -> Row {
    let spans = times.map(|time| {
        let (lane, end) = (Lane(time), |start| start + 1);
        Vec::from_iter((0..dots).map(|start| Span {
            lane,
            start,
            end: end(start),
        }))
    });
    Row::aliasing(&[&spans[0], &spans[1]])
}

fn deadline(row: &Row, now: u64) -> Option<Timestamp> {
    Deadline::of(&Timeline::at(row, Timestamp(now)).shown()).and_then(Deadline::time)
}

#[test]
fn of_twin_deadlines_the_later_counts_even_if_the_other_had_passed_when_it_was_given() {
    for retried in [5, 15] {
        let (nothing, end) = (Row::default(), retried + 10);
        let both = attempt(&nothing, 1, 11).merge(&attempt(&nothing, retried, end));
        let both = both.merge(&twins([1, retried], 2));
        assert_eq!(items(&both, end), ["pen"]);
        assert_eq!(deadline(&both, end), Some(Timestamp(end)));
        assert_eq!(falls_due(&both), [Timestamp(end)]);
        let horizon = Timestamp(end);
        assert_eq!(Timeline::as_of(&both, horizon).destruction(horizon), None);
        assert_eq!(items(&both, end + 1), [""; 0]);
    }
}

#[test]
fn a_deadline_that_replaces_one_twin_replaces_both() {
    let (first, retry) = (
        attempt(&Row::default(), 1, 100),
        attempt(&Row::default(), 5, 104),
    );
    let row = expire(&first, 6, 10).merge(&retry).merge(&twins([1, 5], 2));
    assert_eq!(deadline(&row, 7), Some(Timestamp(10)));
    assert_eq!(items(&row, 11), [""; 0]);
}

/// One side's deadline sees the first attempt at an add, and has passed when the other side's is given and sees the retry.
fn twin_lines_under_two_deadlines() -> Row {
    let near = expire(&add_line(&Row::default(), 1, "pen"), 2, 10);
    let far = expire(&add_line(&Row::default(), 5, "pen"), 15, 30);
    near.merge(&far).merge(&twins([1, 5], 1))
}

#[test]
fn a_later_deadline_that_saw_one_twin_of_a_line_keeps_both() {
    let row = twin_lines_under_two_deadlines();
    assert_eq!(items(&row, 30), ["pen"], "a renewal did not hold");
    assert_eq!(items(&row, 31), [""; 0]);
}

#[test]
fn so_does_one_that_a_checkout_has_made_void() {
    let emptied = expire(&add_line(&Row::default(), 16, "hat"), 17, 100).seen();
    let signs = Sign::Flag.on(&emptied).merge(&Sign::Drop.on(&emptied));
    let row = twin_lines_under_two_deadlines()
        .merge(&emptied)
        .merge(&signs);
    assert_eq!(items(&row, 30), ["pen"], "a renewal did not hold");
}
