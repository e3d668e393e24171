//! P1 and P5: a saved write is never lost, and the owners come to agree.

use crate::script::*;

#[test]
fn a_saved_write_must_be_there_at_the_end_even_if_it_was_degraded() {
    let mut s = cart();
    s.send(None, &[add("mug", 2)], DEGRADED);
    assert_eq!(s.if_read(""), [LostWrite], "every node is in reach");
    s.fault(FaultKind::Cut {
        from: names("a b"),
        to: names("c d"),
    });
    assert_eq!(s.if_read(""), []);
    assert_eq!(s.if_left(&["mug=2"]), []);
    assert_eq!(s.if_left(&[""]), [LostWrite]);
    assert_eq!(s.if_left(&["mug=1"]), [LostWrite]);
}

#[test]
fn a_write_is_excused_only_once_w_disks_are_gone() {
    let mut s = cart();
    s.lose_disk("c", 0);
    s.blind(add("mug", 1));
    s.lose_disk("a", 0);
    s.lose_disk("a", 0);
    assert_eq!(s.if_left(&[""]), [LostWrite]);
    let (recent, missed) = (s.now(), s.with(|s| (s.read(""), s.lose_disk("b", 0)).1));
    assert_eq!(missed, [LostWrite], "a later loss is no excuse");
    s.read("mug");
    assert_eq!(
        s.with(|s| (s.lose_disk("b", recent), s.read("")).0),
        [LostWrite]
    );
    assert_eq!(s.with(|s| (s.lose_disk("b", 0), s.read("")).0), []);
    s.history.repaired.push(recent);
    assert_eq!(
        s.with(|s| (s.lose_disk("b", 0), s.lose_disk("c", 0), s.read("")).0),
        [LostWrite]
    );
}

#[test]
fn an_unconfirmed_write_may_come_and_go() {
    let mut s = cart();
    s.send(None, &[add("mug", 1)], Outcome::Unanswered);
    s.read("");
    s.read("mug");
    s.read("");
    assert_eq!(s.if_left(&["mug"]), []);
    assert_eq!(s.if_left(&[""]), []);
}

#[test]
fn owners_must_agree_even_about_unconfirmed_writes() {
    let mut s = cart();
    s.send(None, &[add("mug", 1)], Outcome::Unanswered);
    assert_eq!(s.if_left(&["mug", "mug", ""]), [Diverged]);
}

#[test]
fn a_node_that_is_removed_while_it_runs_is_one_lost_disk_until_it_exits() {
    let left_empty = |wait, loses_another| {
        let mut s = cart();
        s.fault(FaultKind::DiskLost {
            node: "a".into(),
            since: 0,
            until: Some(s.now() + 5_000_000_000),
        });
        s.wait(wait);
        s.blind(add("mug", 1));
        if loses_another {
            s.lose_disk("b", 0);
        }
        s.if_left(&[""])
    };
    assert_eq!(left_empty(1, true), []);
    assert_eq!(left_empty(1, false), [LostWrite]);
    assert_eq!(left_empty(6, true), [LostWrite]);
}

#[test]
fn a_later_add_does_not_make_a_lost_one_pass_for_a_stale_read() {
    let mut s = cart();
    s.blind(add("mug", 3));
    s.read("");
    s.blind(add("mug", 1));
    assert!(s.if_left(&["mug=1"]).contains(&LostWrite));
    assert_eq!(s.if_left(&["mug=4"]), [StaleRead]);
}

#[test]
fn disks_that_were_beyond_a_split_excuse_no_loss() {
    let mut s = cart();
    s.fault(FaultKind::Cut {
        from: names("c d"),
        to: names("a b"),
    });
    s.wait(3);
    s.send(None, &[add("mug", 1)], DEGRADED);
    s.lose_disk("a", 0);
    let left_after = |disk| s.with(|s| (s.lose_disk(disk, 0), s.leave(&[""])).1);
    assert_eq!(left_after("c"), [LostWrite]);
    assert_eq!(left_after("b"), []);
}
