//! P3 and P4: a write replaces what its context saw, all at once, and what it removed stays removed.

use crate::script::*;

#[test]
fn a_deleted_version_stays_deleted() {
    let mut s = object();
    s.blind(put("v1"));
    let context = s.read("v1");
    s.edit(context, Delete);
    assert_eq!(s.if_left(&[""]), []);
    assert_eq!(s.if_left(&["v1"]), [Revived]);
    assert_eq!(s.if_read("v1"), [Revived]);
}

#[test]
fn a_delete_buries_ancestors_that_unconfirmed_writes_replaced() {
    let mut s = object();
    s.blind(put("v1"));
    for (old, new) in [("v1", "v2"), ("v2", "v3")] {
        let context = s.read(old);
        s.send(Some(context), &[put(new)], Outcome::Unanswered);
    }
    assert_eq!(s.if_left(&["v1"]), []);
    assert_eq!(
        s.with(|s| _ = s.ask(quorum(), "v1 v3", true, false)),
        [Revived]
    );
    let context = s.read("v3");
    s.edit(context, Delete);
    assert_eq!(s.if_left(&["v1"]), [Revived]);
}

#[test]
fn a_write_replaces_its_context_and_nothing_else() {
    let mut s = object();
    s.blind(put("v1"));
    let context = s.read("v1");
    s.blind(put("other"));
    let updated = s.edit(context, put("v2"));
    assert_eq!(s.if_left(&["other v2"]), []);
    assert_eq!(s.if_left(&["v2"]), [ReplacedUnseen]);
    s.edit(updated, put("v3"));
    assert_eq!(s.if_left(&["other v3"]), []);
    assert_eq!(s.if_left(&["v3"]), [ReplacedUnseen]);
    assert_eq!(s.if_left(&["other v2 v3"]), [Revived]);
}

#[test]
fn a_remove_beside_an_add_leaves_the_add() {
    let mut s = cart();
    s.blind(add("mug", 3));
    let context = s.read("mug=3");
    s.blind(add("mug", 1));
    s.edit(context, remove("mug"));
    assert_eq!(s.mugs_allowed(), [1]);
    s.edit(context, Clear);
    assert_eq!(s.mugs_allowed(), [1]);
}

#[test]
fn an_updated_context_edits_as_the_reads_own_would() {
    for is_updated in [false, true] {
        let mut s = cart();
        s.blind(add("mug", 3));
        let read = s.read("mug=3");
        s.edit(read, Clear);
        let updated = s.edit(read, add("pen", 1));
        s.edit(if is_updated { updated } else { read }, set("mug", 2));
        let allowed = (0..9).filter(|units| s.if_read(&format!("pen mug={units}")).is_empty());
        assert_eq!(Vec::from_iter(allowed), [2]);
    }
}

#[test]
fn a_quiet_read_makes_a_shared_line_exact_again() {
    let mut s = cart();
    s.blind(add("mug", 2));
    s.blind(add("mug", 2));
    let [phone, laptop] = [(); 2].map(|()| s.ask(quorum(), "mug=2", true, false));
    s.edit(phone, remove("mug"));
    s.edit(laptop, set("mug", 6));
    assert_eq!(s.mugs_allowed(), [6, 7, 8]);
    s.read("mug=8");
    s.blind(add("mug", 1));
    assert_eq!(s.mugs_allowed(), [9]);
}

#[test]
fn the_changes_of_one_request_apply_together() {
    let mut s = cart();
    s.blind(add("old", 1));
    let context = s.read("old");
    s.send(
        Some(context),
        &[remove("old"), add("mug", 1), add("cup", 1)],
        Outcome::Unanswered,
    );
    assert_eq!(s.if_read("old"), []);
    assert_eq!(s.if_read("mug cup"), []);
    assert_eq!(s.if_read("mug"), [LostWrite]);
    assert_eq!(s.if_read("old mug cup"), [Revived]);
}

#[test]
fn an_abandoned_del_takes_nothing_that_was_added_well_after() {
    for (change, leaves) in [(Clear, 0), (remove("mug"), 0), (assign("mug", "1"), 1)] {
        let mut s = cart();
        s.history.setup.hang_up = SECOND;
        s.blind(add("mug", 1));
        let write = Write {
            w: 2,
            reads_first: true,
            changes: vec![change],
            ..Write::default()
        };
        s.push(Request::Write(write), Outcome::Unanswered);
        s.blind(add("mug", 2));
        assert_eq!(s.mugs_allowed()[0], leaves);
        s.blind(add("mug", 4));
        assert_eq!(s.mugs_allowed()[0], leaves + 4);
        assert_eq!(s.if_left(&[""]), [ReplacedUnseen]);
    }
}

#[test]
fn a_context_from_nowhere_is_the_recorders_fault() {
    let mut s = cart();
    s.edit(99, Clear);
    assert_eq!(s.found(), [BadRecord]);
}

#[test]
fn half_a_write_may_not_be_shown_whatever_disks_are_lost() {
    let mut script = cart();
    script.send(None, &[add("mug", 1), add("pen", 1)], SAVED);
    script.lose_disk("a", 0);
    script.lose_disk("b", 0);
    assert_eq!(script.if_read("mug"), [LostWrite]);
    script.wait(30);
    assert_eq!(script.if_read("mug"), [LostWrite]);
}

#[test]
fn no_fault_lets_an_abandoned_del_take_what_was_added_well_after() {
    let (slow, paused) = (FaultKind::Slow("a".into()), FaultKind::Paused("a".into()));
    for faults in [vec![&slow], vec![&paused], vec![&slow, &paused]] {
        let mut s = cart();
        s.history.setup.hang_up = SECOND;
        s.blind(add("mug", 1));
        let (start, end) = (s.now(), s.now() + 2 * SECOND);
        s.history
            .faults
            .extend(faults.into_iter().map(|kind| Fault {
                start,
                end,
                kind: kind.clone(),
            }));
        let write = Write {
            w: 2,
            reads_first: true,
            changes: vec![Clear],
            ..Write::default()
        };
        s.push(Request::Write(write), Outcome::Unanswered);
        s.blind(add("mug", 2));
        s.blind(add("mug", 4));
        s.wait(1);
        s.blind(add("mug", 8));
        assert_eq!(s.mugs_allowed()[0], 12);
    }
}
