//! Attempts at one keyed write with a lifetime, each of which added a pen and gave a deadline.

use cartwheel_causal::{Context, Lane, Row, Selection, Sign, Span, Timestamp};

use super::Deadline;
use super::tests::{add_line, assign, expire, items, write};
use super::timeline::{Timeline, falls_due};

fn attempt(copy: &Row, now: u64, deadline: u64) -> Row {
    write(copy, now, |moment| {
        let deadline = moment.assigning(Deadline::At(Timestamp(deadline)));
        vec![assign(b"pen", "1"), deadline]
    })
}

/// Says that the lines which were made at these times are twins.
fn twins(times: [u64; 2]) -> Row {
    let (start, end) = (0, 1);
    let [one, other] = times.map(Lane).map(|lane| Span { lane, start, end });
    Row::aliasing(&[&[one], &[other]])
}

fn deadline(row: &Row, now: u64) -> Option<Timestamp> {
    Deadline::of(&Timeline::at(row, Timestamp(now)).shown()).and_then(Deadline::time)
}

#[test]
fn of_twin_deadlines_the_later_counts_even_if_the_other_had_passed_when_it_was_given() {
    for retried in [5, 15] {
        let (nothing, end) = (Row::default(), retried + 10);
        let both = attempt(&nothing, 1, 11).merge(&attempt(&nothing, retried, end));
        let both = both.merge(&twins([1, retried]));
        assert_eq!(items(&both, end), ["pen"]);
        assert_eq!(deadline(&both, end), Some(Timestamp(end)));
        assert_eq!(falls_due(&both).last(), Some(&Timestamp(end)));
        let horizon = Timestamp(end);
        let swept = Timeline::as_of(&both, horizon).destruction(horizon);
        let both = both.merge(&swept.unwrap_or_default());
        assert_eq!(items(&both, end), ["pen"]);
        assert_eq!(items(&both, end + 1), [""; 0]);
    }
}

/// One side's deadline sees the first attempt at an add, and has passed when the other side's is given and sees the retry.
fn twin_lines_under_two_deadlines() -> Row {
    let near = expire(&add_line(&Row::default(), 1, "pen"), 2, 10);
    let far = expire(&add_line(&Row::default(), 5, "pen"), 15, 30);
    near.merge(&far).merge(&twins([1, 5]))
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

#[test]
fn an_expired_cart_shows_no_twin_that_its_row_lacks() {
    let cart = add_line(&Row::default(), 1, "mug");
    let own = cart.live_spans().next().unwrap();
    let twin = Span {
        lane: Lane(1 << 40),
        ..own
    };
    let cart = cart.merge(&Row::aliasing(&[&[own], &[twin]]));
    let cart = add_line(&expire(&cart, 2, 10), 11, "pen");
    assert_eq!(items(&cart, 12), ["pen"]);
    let shown = Timeline::at(&cart, Timestamp(12)).shown();
    let selection = Selection {
        context: Some(Context::of(&shown)),
        ..Selection::default()
    };
    assert!(selection.needs().without(&cart).is_empty());
}
