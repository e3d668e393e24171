//! A lowering takes its amount from what it saw, whatever other lowerings do.

use crate::script::*;

fn three_mugs(by: fn(&str, u64) -> Change) -> (Script, OperationId) {
    let mut script = cart();
    let empty = script.read("");
    script.edit(empty, by("mug", 3));
    let seen = script.read("mug=3");
    (script, seen)
}

impl Script {
    /// A negative `HINCRBY`, which was answered with `reported` if that is given.
    fn take_one_off(&mut self, outcome: Outcome, reported: Option<u64>) {
        let write = Write {
            w: 2,
            reads_first: true,
            changes: vec![lower("mug", 1)],
            ..Write::default()
        };
        let id = self.push(Request::Write(write), outcome);
        self.history.operations[id as usize].reported = reported;
    }

    /// The quantities of mugs that the owners could be left with, without an alarm.
    fn mugs_left(&self) -> Vec<u64> {
        (0..40)
            .filter(|units| self.if_left(&[&format!("mug={units}")]).is_empty())
            .collect()
    }
}

#[test]
fn lowerings_one_after_another_each_take_exactly_their_amount() {
    let mut script = cart();
    script.blind(add("mug", 9));
    for (before, by) in [(9, 1), (8, 3), (5, 1)] {
        let seen = script.read(&format!("mug={before}"));
        script.edit(seen, lower("mug", by));
        assert_eq!(script.mugs_allowed(), [before - by]);
    }
}

#[test]
fn concurrent_lowerings_each_take_their_amount_as_far_as_it_is_there() {
    for by in [add, set] {
        let (mut script, seen) = three_mugs(by);
        for left in [2, 1, 0, 0] {
            script.edit(seen, lower("mug", 1));
            assert_eq!(script.mugs_allowed(), [left]);
        }
    }
}

#[test]
fn a_lowering_that_was_never_confirmed_need_not_travel_with_the_next() {
    let (mut script, seen) = three_mugs(add);
    script.send(Some(seen), &[lower("mug", 1)], Outcome::Unanswered);
    assert_eq!(script.mugs_allowed(), [2, 3]);
    let seen = script.read("mug=2");
    script.edit(seen, lower("mug", 1));
    assert_eq!(script.mugs_allowed(), [1, 2]);
}

#[test]
fn a_retried_lowering_counts_once_when_its_attempts_have_met() {
    for by in [add, set] {
        let (mut script, seen) = three_mugs(by);
        for _ in 0..2 {
            let attempt = Write {
                w: 2,
                context: Some(seen),
                changes: vec![lower("mug", 1)],
                idempotency_key: Some(1),
                ..Write::default()
            };
            script.push(Request::Write(attempt), DEGRADED);
        }
        assert_eq!(script.mugs_left(), [2]);
    }
}

#[test]
fn a_lowering_hides_no_saved_add() {
    let (mut script, _) = three_mugs(add);
    script.send(None, &[add("mug", 10)], DEGRADED);
    script.send(None, &[add("mug", 20)], DEGRADED);
    for side in ["mug=13", "mug=23"] {
        let seen = script.ask(quorum(), side, true, false);
        script.send(Some(seen), &[lower("mug", 1)], DEGRADED);
    }
    assert_eq!(script.mugs_left(), [31]);
    assert_eq!(script.if_left(&["mug=22"]), [ReplacedUnseen]);
}

#[test]
fn a_lowering_does_not_outlive_a_checkout() {
    for by in [add, set] {
        let (mut script, seen) = three_mugs(by);
        script.edit(seen, Clear);
        script.edit(seen, lower("mug", 1));
        assert_eq!(script.mugs_allowed(), [0]);
    }
}

#[test]
fn units_that_were_added_beside_a_set_pay_first() {
    for by in [2, 3] {
        let (mut script, _) = three_mugs(set);
        script.blind(add("mug", 2));
        let seen = script.read("mug=5");
        script.edit(seen, lower("mug", by));
        assert_eq!(script.mugs_allowed(), [5 - by]);
        script.edit(seen, Clear);
        assert_eq!(script.mugs_allowed(), [0]);
    }
}

#[test]
fn a_lowering_to_zero_stores_the_zero() {
    let mut script = cart();
    script.blind(add("f", 1));
    let seen = script.list("1", "", 0);
    script.edit(seen, lower("f", 1));
    assert_eq!(script.if_listed("0", "", 0), []);
    assert_ne!(script.if_listed("", "", 0), []);
}

#[test]
fn a_lowering_follows_the_earlier_changes_of_its_request() {
    for (changes, mugs) in [
        ([add("mug", 4), lower("mug", 1)], 6),
        ([add("mug", 1), lower("mug", 2)], 2),
        ([set("mug", 9), lower("mug", 1)], 8),
        ([lower("mug", 1), lower("mug", 1)], 1),
    ] {
        let (mut script, seen) = three_mugs(add);
        script.send(Some(seen), &changes, SAVED);
        assert_eq!(script.mugs_allowed(), [mugs], "{changes:?}");
    }
}

#[test]
fn twins_count_once_after_a_lowering_whichever_of_them_it_saw() {
    for shown in ["mug=3", "mug=6"] {
        let mut script = cart();
        script.attempt(add("mug", 3), DEGRADED);
        script.attempt(add("mug", 3), DEGRADED);
        let seen = script.read_degraded(shown);
        script.edit(seen, lower("mug", 1));
        assert_eq!(script.if_read("mug=5"), [], "the twins need not have met");
        assert_eq!(script.mugs_left(), [2]);
        assert_eq!(script.if_left(&["mug=5"]), [CountedTwice]);
    }
}

#[test]
fn a_lowering_that_reads_for_itself_is_held_to_its_amount_if_it_was_answered() {
    let mut script = cart();
    script.blind(add("mug", 5));
    script.take_one_off(DEGRADED, Some(4));
    assert_eq!(script.mugs_left(), [4]);
    assert_eq!(
        script.with(|script| script.take_one_off(DEGRADED, Some(5))),
        [CountedTwice]
    );

    let seen = script.read("mug=4");
    script.edit(seen, Clear);
    script.take_one_off(DEGRADED, Some(3));
    assert_eq!(script.mugs_left(), [0]);
}

#[test]
fn a_lowering_with_an_unknown_result_may_leave_anything_but_more_than_was_added() {
    let mut script = cart();
    script.blind(add("mug", 5));
    script.blind(add("pen", 1));
    script.take_one_off(Outcome::Unanswered, None);
    assert!((0..=5).all(|mugs| script.if_read(&format!("pen mug={mugs}")).is_empty()));
    assert_eq!(script.if_read("pen mug=6"), [CountedTwice]);
    assert_eq!(
        script.if_read("mug=4"),
        [LostWrite],
        "other lines are held as strictly as ever"
    );
}

/// The read shows only a retry's copy of mugs that are gone, so the clear removes no unit that is still counted.
#[test]
fn a_lowering_after_a_clear_does_not_work_from_what_was_read() {
    let mut script = cart();
    script.attempt(add("f", 3), Outcome::Unanswered);
    let seen = script.read_degraded("f=3");
    script.edit(seen, Clear);
    script.attempt(add("f", 3), DEGRADED);
    let seen = script.read("f=3");
    script.send(Some(seen), &[Clear, lower("f", 2)], SAVED);
    assert_eq!(script.if_listed("-2", "", 0), []);
}
