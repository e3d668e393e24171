//! Carts that have deadlines.

use crate::script::*;

/// Reads a cart that shows these items, and has it expire so many seconds later, or never.
fn expire(script: &mut Script, shown: &str, seconds: Option<u64>) {
    let deadline = seconds.map(|seconds| script.now() + seconds * SECOND);
    let read = script.read(shown);
    let write = script.edit(
        read,
        Change::Expire(seconds.map(|seconds| seconds * SECOND)),
    );
    script.history.operations[write as usize].reported = deadline;
}

fn mug_for_ten_seconds() -> Script {
    let mut script = cart();
    script.history.setup.clock_error = Some(0);
    script.blind(add("mug", 1));
    expire(&mut script, "mug", Some(10));
    script
}

#[test]
fn an_item_goes_at_its_deadline_and_no_sooner() {
    let mut script = mug_for_ten_seconds();
    assert_eq!(
        (script.if_read("mug"), script.if_read("")),
        (vec![], vec![ExpiredEarly])
    );
    script.wait(10);
    assert_eq!(
        (script.if_read("mug"), script.if_read("")),
        (vec![OutlivedDeadline], vec![])
    );
    script.fault(FaultKind::WrongClock("a".into()));
    assert_eq!(script.if_read("mug"), []);
}

#[test]
fn a_deadline_is_no_sooner_than_was_asked_for() {
    let mut script = mug_for_ten_seconds();
    *script
        .history
        .operations
        .last_mut()
        .unwrap()
        .reported
        .as_mut()
        .unwrap() -= 1;
    assert_eq!(script.found(), [ExpiredEarly]);
}

#[test]
fn a_deadline_that_was_moved_in_time_takes_nothing() {
    for seconds in [Some(100), None] {
        let mut script = mug_for_ten_seconds();
        expire(&mut script, "mug", seconds);
        script.wait(10);
        assert_eq!(
            (script.if_read("mug"), script.if_read("")),
            (vec![], vec![ExpiredEarly])
        );
        script.history.operations.last_mut().unwrap().outcome = DEGRADED;
        assert_eq!(script.if_read(""), []);
    }
}

#[test]
fn a_degraded_renewal_holds_in_the_end_and_may_bring_back_what_was_shown_as_expired() {
    let mut script = mug_for_ten_seconds();
    expire(&mut script, "mug", None);
    script.history.operations.last_mut().unwrap().outcome = DEGRADED;
    script.wait(10);
    script.read("");
    assert_eq!(script.if_read("mug"), []);
    assert_eq!(
        (script.if_left(&["mug"; 3]), script.if_left(&[""; 3])),
        (vec![], vec![ExpiredEarly])
    );
}

#[test]
fn a_deadline_that_is_given_after_an_expiry_brings_nothing_back() {
    let mut script = mug_for_ten_seconds();
    script.wait(10);
    script.read("");
    expire(&mut script, "", None);
    script.history.operations.last_mut().unwrap().outcome = DEGRADED;
    assert_eq!(script.if_read("mug"), [Revived]);
}

#[test]
fn of_concurrent_deadlines_the_later_counts() {
    let mut script = mug_for_ten_seconds();
    script.edit(1, Change::Expire(None));
    script.wait(10);
    assert_eq!(
        (script.if_read("mug"), script.if_read("")),
        (vec![], vec![ExpiredEarly])
    );
}

#[test]
fn a_write_made_after_the_deadline_stays() {
    let mut script = mug_for_ten_seconds();
    script.blind(add("pen", 1));
    script.wait(10);
    script.blind(add("pot", 1));
    assert_eq!(
        (script.if_read("pot"), script.if_read("")),
        (vec![], vec![ExpiredLateWrite])
    );
    assert_eq!(
        (script.if_left(&["pot"; 3]), script.if_left(&[""; 3])),
        (vec![], vec![ExpiredLateWrite])
    );
}

#[test]
fn what_was_shown_as_expired_stays_so() {
    let mut script = mug_for_ten_seconds();
    script.fault(FaultKind::WrongClock("a".into()));
    script.wait(10);
    script.ask(quorum(), "", true, false);
    assert_eq!(script.if_read("mug"), []);
    script.read("");
    assert_eq!(script.if_read("mug"), [Revived]);
}

#[test]
fn an_expired_item_may_come_back_only_if_a_majority_of_disks_is_lost() {
    let mut script = mug_for_ten_seconds();
    script.fault(FaultKind::WrongClock("a".into()));
    script.wait(10);
    script.read("");
    script.lose_disk("a", 0);
    assert_eq!(script.if_read("mug"), [Revived]);
    script.lose_disk("b", 0);
    assert_eq!(script.if_read("mug"), []);
}

#[test]
fn a_cart_with_a_deadline_shows_what_was_added() {
    let mut script = mug_for_ten_seconds();
    script.blind(add("pen", 3));
    assert_eq!(script.if_read("mug pen=3"), []);
    assert_eq!(script.if_read("mug pen=4"), [CountedTwice]);
    assert_eq!(script.if_read("mug pen=2"), [Miscounted]);
    assert_eq!(script.if_read("mug pen=3 pot"), [NeverWritten]);
}

#[test]
fn what_was_removed_from_a_cart_with_a_deadline_stays_removed() {
    for removal in [remove("mug"), Change::Clear] {
        let mut script = mug_for_ten_seconds();
        let read = script.read("mug");
        script.edit(read, removal);
        assert_eq!(
            (script.if_read(""), script.if_read("mug")),
            (vec![], vec![Revived])
        );
    }
}

#[test]
fn removing_the_last_line_drops_the_deadline_and_removing_another_does_not() {
    for (shown, found) in [("mug", vec![ExpiredEarly]), ("cup mug", vec![])] {
        let mut script = mug_for_ten_seconds();
        if shown != "mug" {
            script.blind(add("cup", 1));
        }
        let read = script.read(shown);
        script.edit(read, remove("mug"));
        script.blind(add("pen", 1));
        script.wait(10);
        assert_eq!(script.if_read(""), found);
    }
}

#[test]
fn a_degraded_checkout_drops_a_deadline_that_it_missed_unless_a_read_has_found_that_passed() {
    let mut script = cart();
    script.blind(add("mug", 1));
    let read = script.read("mug");
    expire(&mut script, "mug", Some(10));
    script.edit(read, Change::Clear);
    script.history.operations.last_mut().unwrap().outcome = DEGRADED;
    script.blind(add("pen", 1));
    script.wait(10);
    let after_the_heal = |script: &mut Script| {
        script.settle();
        script.read("");
    };
    assert_eq!(script.with(after_the_heal), [ExpiredEarly]);
    script.read("");
    assert_eq!(script.with(after_the_heal), []);
}
