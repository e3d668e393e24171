//! P3: what a read must reflect, and what it may not show.

use crate::script::*;

#[test]
fn a_stale_read_must_say_so_unless_its_quorum_is_too_small() {
    let mut s = cart();
    s.blind(add("mug", 1));
    let then = |read, degraded| s.with(|s| _ = (s.ask(read, "", degraded, false), s.read("mug")));
    assert_eq!(then(quorum(), false), [StaleRead]);
    assert_eq!(then(quorum(), true), []);
    assert_eq!(then(Read { r: 1, ..quorum() }, false), []);
    assert_eq!(
        then(
            Read {
                strict: true,
                ..quorum()
            },
            true
        ),
        [StrictButDegraded]
    );
}

#[test]
fn a_read_that_overlaps_a_write_may_miss_it() {
    let mut s = cart();
    s.blind(add("mug", 1));
    s.history.operations[0].end += SECOND;
    assert_eq!(s.mugs_allowed(), [0, 1]);
}

#[test]
fn a_token_binds_any_read_that_is_not_degraded() {
    let mut s = cart();
    let token = s.send(None, &[add("mug", 1)], DEGRADED);
    let read = Read {
        r: 1,
        after: vec![token],
        ..quorum()
    };
    assert_eq!(
        s.with(|s| _ = (s.ask(read.clone(), "", false, false), s.read("mug"))),
        [StaleRead]
    );
    assert_eq!(s.with(|s| _ = s.ask(read.clone(), "", true, false)), []);
}

#[test]
fn pages_show_each_version_once_and_cover_only_themselves() {
    let mut s = object();
    for value in ["v1", "v2", "v3"] {
        s.blind(put(value));
    }
    let first = s.ask(quorum(), "v1", false, true);
    let next = Read {
        page: Some(first),
        ..quorum()
    };
    let then = |shown| s.with(|s| _ = s.ask(next.clone(), shown, false, false));
    assert_eq!(then("v2 v3"), []);
    assert_eq!(then("v3"), [LostWrite]);
    assert_eq!(then("v1 v2 v3"), [CountedTwice]);
    s.edit(first, Delete);
    assert_eq!(s.if_left(&["v2 v3"]), []);
    assert_eq!(s.if_left(&["v3"]), [ReplacedUnseen]);
}

#[test]
fn no_answer_comes_from_a_disk_that_lacks_what_every_owner_had() {
    let mut s = cart();
    s.blind(add("mug", 40));
    let context = s.read("mug=40");
    s.edit(context, Clear);
    let report = |s: &Script, outcome: Outcome, quantity| {
        s.with(|s| {
            let id = s.send(None, &[add("mug", 1)], outcome);
            s.history.operations[id as usize].reported = Some(quantity);
        })
    };
    let stale_read = |s: &mut Script| _ = s.ask(quorum(), "mug=40", true, false);
    assert_eq!(
        report(&s, DEGRADED, 41),
        [],
        "one owner may have missed the clear"
    );
    assert_eq!(report(&s, SAVED, 42), [CountedTwice]);
    s.history.repaired.push(s.now() - 2);
    s.lose_disk("a", 2 * SECOND);
    assert_eq!(report(&s, DEGRADED, 1), []);
    assert_eq!(report(&s, DEGRADED, 41), [Revived]);
    assert_eq!(s.with(stale_read), [Revived]);
    s.lose_disk("b", 2 * SECOND);
    assert_eq!(
        s.with(stale_read),
        [Revived],
        "the two cannot vouch for each other"
    );
}

#[test]
fn a_former_owner_may_answer_from_its_own_copy_until_it_has_handed_it_off() {
    let mut s = cart();
    s.history.setup.recovery = 0;
    s.read("");
    let joined = s.now() - 1;
    let saved = s.blind(add("mug", 1));
    let Request::Write(write) = &mut s.history.operations[saved as usize].request else {
        unreachable!()
    };
    write.w = s.history.setup.n;
    let stale =
        |degraded| move |s: &mut Script| _ = (s.ask(quorum(), "", degraded, false), s.read("mug"));
    assert_eq!(s.with(stale(true)), [StaleRead]);
    s.history.faults.push(Fault {
        start: joined - 1,
        end: joined - 1,
        kind: FaultKind::Joining("d".into()),
    });
    assert_eq!(s.with(stale(true)), []);
    assert_eq!(s.with(stale(false)), [StaleRead]);
    s.history.settled.push(Settled {
        from: joined,
        by: joined,
    });
    assert_eq!(s.with(stale(true)), [StaleRead]);
}

#[test]
fn a_replaced_node_that_is_cut_off_may_answer_from_its_own_copy_if_it_says_so() {
    let mut s = cart();
    s.lose_disk("a", 0);
    s.blind(add("mug", 1));
    s.history.repaired.push(s.now() - 1);
    let stale =
        |degraded| move |s: &mut Script| _ = (s.ask(quorum(), "", degraded, false), s.read("mug"));
    assert_eq!(s.with(stale(true)), [StaleRead]);
    s.history.faults.push(Fault {
        start: 0,
        end: Time::MAX,
        kind: FaultKind::Replaced("a".into()),
    });
    assert_eq!(s.with(stale(true)), []);
    assert_eq!(s.with(stale(false)), [StaleRead]);
}

#[test]
fn a_page_with_more_after_it_is_never_empty() {
    let mut s = object();
    s.blind(put("v1"));
    s.ask(quorum(), "", true, true);
    assert_eq!(s.found(), [EmptyPage]);
}

#[test]
fn nothing_comes_from_nowhere_or_from_the_future() {
    let mut s = cart();
    s.send(None, &[add("cup", 1)], Outcome::NotSent);
    assert_eq!(s.if_read("cup"), [NeverWritten]);
    s.read("mug");
    s.blind(add("mug", 1));
    assert_eq!(s.found(), [NeverWritten]);
}
