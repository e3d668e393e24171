//! A write that is sent again with its idempotency key counts once.

use crate::script::*;

#[test]
fn a_retry_counts_once_in_the_end_whatever_was_down_or_cut_off() {
    for first in [Outcome::Unanswered, Outcome::Refused, DEGRADED, SAVED] {
        let mut s = cart();
        s.fault(FaultKind::Down("a".into()));
        s.fault(FaultKind::Paused("b".into()));
        s.fault(FaultKind::DiskFailing("c".into()));
        s.fault(FaultKind::Joining("d".into()));
        s.fault(FaultKind::Cut {
            from: names("a b"),
            to: names("c d"),
        });
        s.attempt(add("mug", 1), first);
        s.attempt(add("mug", 1), DEGRADED);
        assert_eq!(s.if_read("mug=2"), [CountedTwice]);
        assert_eq!(s.if_read_degraded("mug=2"), []);
        assert_eq!(s.if_left(&["mug"]), []);
        assert_eq!(s.if_left(&["mug=2"]), [CountedTwice]);
    }
}

#[test]
fn a_read_that_is_not_degraded_shows_no_second_copy() {
    for first in [Outcome::Unanswered, DEGRADED, SAVED] {
        let mut s = cart();
        s.attempt(add("mug", 1), first);
        for retry in [SAVED, SAVED, Outcome::Unanswered] {
            s.attempt(add("mug", 1), retry);
            assert_eq!(s.mugs_allowed(), [1]);
        }
    }
}

/// An edit that builds on a degraded read may end dots whose record is out of reach.
fn with_an_early_edit(s: &mut Script) {
    let seen = s.read_degraded("");
    s.edit(seen, remove("pen"));
}

#[test]
fn after_an_early_edit_a_read_may_show_a_second_copy_only_if_the_attempts_need_not_have_met() {
    for (first, allowed) in [
        (Outcome::Unanswered, &[1, 2][..]),
        (DEGRADED, &[1, 2]),
        (SAVED, &[1]),
    ] {
        let mut s = cart();
        s.attempt(add("mug", 1), first);
        with_an_early_edit(&mut s);
        s.attempt(add("mug", 1), SAVED);
        assert_eq!(s.mugs_allowed(), allowed);
        s.attempt(add("mug", 1), SAVED);
        assert_eq!(s.mugs_allowed(), allowed);
        with_an_early_edit(&mut s);
        s.attempt(add("mug", 1), Outcome::Unanswered);
        assert_eq!(s.mugs_allowed().len(), allowed.len() + 1);
    }
}

#[test]
fn a_second_copy_is_there_whole_or_not_at_all() {
    let mut s = cart();
    s.attempt(add("mug", 3), DEGRADED);
    s.attempt(add("mug", 3), SAVED);
    assert_eq!(s.mugs_allowed(), [3]);
    assert_eq!(s.mugs_allowed_degraded(), [0, 3, 6]);
}

#[test]
fn attempts_have_met_once_the_cluster_has_settled() {
    let mut s = cart();
    s.attempt(add("mug", 1), Outcome::Unanswered);
    with_an_early_edit(&mut s);
    s.attempt(add("mug", 1), SAVED);
    s.settle();
    assert_eq!(
        s.mugs_allowed(),
        [1, 2],
        "the first attempt may still be under way"
    );
    s.wait(5);
    s.settle();
    assert_eq!(s.mugs_allowed(), [1]);
    assert_eq!(s.with(|s| _ = s.ask(quorum(), "mug=2", true, false)), []);
    s.history.repaired.push(s.now() - 1);
    assert_eq!(
        s.with(|s| _ = s.ask(quorum(), "mug=2", true, false)),
        [CountedTwice]
    );
}

#[test]
fn removing_one_copy_removes_both() {
    for change in [add("mug", 2), set("mug", 2)] {
        let mut s = cart();
        s.attempt(change.clone(), SAVED);
        let context = s.read("mug=2");
        s.edit(context, remove("mug"));
        s.attempt(change, DEGRADED);
        assert_eq!(s.if_read("mug=2"), [Revived]);
        assert_eq!(s.if_read_degraded("mug=2"), []);
        assert_eq!(s.if_left(&[""]), []);
        assert_eq!(s.if_left(&["mug=2"]), [Revived]);
        s.settle();
        assert_eq!(s.mugs_allowed(), [0]);
    }
}

#[test]
fn removing_two_copies_takes_no_other_units() {
    let mut s = cart();
    s.attempt(add("mug", 1), DEGRADED);
    s.attempt(add("mug", 1), SAVED);
    let context = s.read_degraded("mug=2");
    s.blind(add("mug", 3));
    s.edit(context, set("mug", 1));
    s.settle();
    assert_eq!(s.mugs_allowed(), [4]);
}

#[test]
fn a_double_may_last_only_if_every_disk_that_recorded_an_attempt_is_lost() {
    for (first, is_edited_early, disks) in [
        (Outcome::Unanswered, true, 1),
        (Outcome::Unanswered, false, 2),
        (DEGRADED, true, 2),
        (SAVED, true, 2),
    ] {
        let mut s = cart();
        s.lose_disk("d", 0);
        s.attempt(add("mug", 1), first);
        if is_edited_early {
            with_an_early_edit(&mut s);
        }
        for (lost, node) in names("a b c").iter().enumerate() {
            let found = s.with(|s| (s.attempt(add("mug", 1), SAVED), s.leave(&["mug=2"])).0);
            assert_eq!(found.is_empty(), lost >= disks, "{lost} of {disks}");
            s.lose_disk(node, 0);
        }
    }
}

#[test]
fn a_disk_lost_after_the_attempts_have_met_excuses_nothing() {
    let mut s = cart();
    s.attempt(add("mug", 1), Outcome::Unanswered);
    s.attempt(add("mug", 1), SAVED);
    s.wait(5);
    s.settle();
    s.wait(1);
    s.lose_disk("a", 0);
    assert_eq!(s.if_left(&["mug=2"]), [CountedTwice]);
}

#[test]
fn a_double_may_last_after_two_minutes_or_an_hour_of_trouble() {
    for (gap, outage, may_last) in [(119, 3500, false), (120, 0, true), (0, 3600, true)] {
        let mut s = cart();
        s.attempt(add("mug", 1), DEGRADED);
        s.wait(gap);
        s.attempt(add("mug", 1), DEGRADED);
        let kind = FaultKind::Down("b".into());
        s.history.faults.push(Fault {
            start: 0,
            end: (outage + 1) * SECOND,
            kind,
        });
        assert_eq!(
            s.if_left(&["mug=2"]).is_empty(),
            may_last,
            "{gap}, {outage}"
        );
    }
}

#[test]
fn no_read_shows_a_second_copy_while_a_disk_has_the_first_attempts_record() {
    let mut s = cart();
    s.history.setup.may_show_second_copies = false;
    s.attempt(add("mug", 1), DEGRADED);
    with_an_early_edit(&mut s);
    s.attempt(add("mug", 1), SAVED);
    assert_eq!(s.mugs_allowed(), [1]);
    assert_eq!(s.mugs_allowed_degraded(), [0, 1]);
    s.lose_disk("a", 0);
    s.lose_disk("b", 0);
    assert_eq!(s.mugs_allowed_degraded(), [0, 1, 2]);
}
