//! Concurrent sets never add up, and each is kept until a write that saw it replaces it.

use crate::script::*;

#[test]
fn concurrent_sets_never_add_up() {
    let table = [
        (set("mug", 5), set("mug", 5), 5),
        (set("mug", 5), set("mug", 2), 5),
        (set("mug", 2), set("mug", 2), 2),
        (set("mug", 5), add("mug", 1), 6),
        (set("mug", 2), remove("mug"), 2),
        (set("mug", 0), add("mug", 1), 1),
    ];
    for (one, other, leaves) in table {
        for changes in [[&one, &other], [&other, &one]] {
            let mut s = cart();
            s.blind(add("mug", 3));
            let context = s.read("mug=3");
            changes
                .into_iter()
                .for_each(|change| _ = s.edit(context, change.clone()));
            assert_eq!(s.mugs_allowed(), [leaves], "{changes:?}");
        }
    }
}

#[test]
fn a_set_that_lost_shows_when_the_winner_alone_is_removed() {
    let mut s = cart();
    let empty = s.read("");
    let winner = s.edit(empty, set("mug", 5));
    s.edit(empty, set("mug", 2));
    s.read("mug=5");
    s.edit(winner, remove("mug"));
    assert_eq!(s.mugs_allowed(), [2]);
}

#[test]
fn a_set_under_way_applies_whole_or_not_at_all() {
    let mut s = cart();
    s.blind(add("mug", 3));
    let context = s.read("mug=3");
    let first = s.send(Some(context), &[set("mug", 5)], Outcome::Unanswered);
    assert_eq!(s.mugs_allowed(), [3, 5]);
    assert_eq!(s.if_read("mug=4"), [Miscounted]);
    let vanishes = s.with(|s| {
        let context = s.read("mug=5");
        s.edit(context, add("pen", 1));
        s.read("pen");
    });
    assert_eq!(
        vanishes,
        [LostWrite],
        "a write to another line brings no half of it"
    );
    s.history.operations[first as usize].outcome = SAVED;
    s.send(Some(first), &[set("mug", 2)], Outcome::Unanswered);
    assert_eq!(s.mugs_allowed(), [2, 5]);
}

#[test]
fn a_saved_set_stands_though_the_add_that_it_saw_was_never_confirmed() {
    let mut s = cart();
    s.send(None, &[add("mug", 3)], Outcome::Unanswered);
    let context = s.read("mug=3");
    s.edit(context, set("mug", 2));
    assert_eq!(s.mugs_allowed(), [2]);
}

#[test]
fn a_removal_buries_the_values_that_unconfirmed_sets_replaced() {
    let mut s = cart();
    let mut context = s.read("");
    for value in [7, 5, 2] {
        s.send(Some(context), &[set("mug", value)], Outcome::Unanswered);
        context = s.read(&format!("mug={value}"));
    }
    s.edit(context, Clear);
    assert_eq!(s.mugs_allowed(), [0]);
}

#[test]
fn a_native_read_lists_every_concurrent_set_and_shows_the_largest() {
    let mut s = cart();
    let empty = s.read("");
    s.edit(empty, set("f", 5));
    s.edit(empty, set("f", 2));
    s.blind(add("f", 1));
    assert_eq!(s.if_listed("6", "2 5", 1), []);
    assert_eq!(s.if_listed("6", "", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("8", "2 5", 1), [WrongValueShown]);
    assert_eq!(s.if_listed("5", "2 5", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("6", "2 3 5", 1), [NeverWritten]);
    assert_eq!(s.if_listed("6", "2 5 5", 1), [Revived]);
}

#[test]
fn a_value_from_nowhere_is_noticed_among_too_many_sets_to_follow() {
    let mut s = cart();
    let empty = s.read("");
    for _ in 0..70 {
        s.send(Some(empty), &[set("f", 5)], Outcome::Unanswered);
    }
    assert_eq!(s.if_listed("5", "5 5", 0), []);
    assert_eq!(s.if_listed("9", "5 9", 0), [NeverWritten]);
}

#[test]
fn other_values_show_the_latest_and_keep_the_adds_beside_them() {
    let mut s = cart();
    s.history.setup.clock_error = Some(0);
    let empty = s.read("");
    s.edit(empty, assign("f", "red"));
    assert_eq!(s.if_listed("red", "", 0), []);
    assert_eq!(s.if_read(""), []);
    s.blind(add("f", 2));
    assert_eq!(s.if_listed("red", "red", 2), []);
    assert_eq!(s.if_listed("red", "", 0), [ReplacedUnseen]);
    s.edit(empty, assign("f", "blue"));
    assert_eq!(s.if_listed("blue", "red blue", 2), []);
    assert_eq!(s.if_listed("red", "red blue", 2), [WrongValueShown]);
    s.history.setup.clock_error = None;
    assert_eq!(s.if_listed("red", "red blue", 2), []);
    let all = s.list("blue", "red blue", 2);
    s.edit(all, assign("f", "0"));
    assert_eq!(s.if_listed("0", "", 0), []);
    assert_eq!(s.if_listed("", "", 0), [ReplacedUnseen]);
    assert_eq!(s.if_listed("0", "red 0", 0), [Revived]);
}

#[test]
fn only_sets_that_came_with_text_yield_and_only_to_the_latest_of_them() {
    let mut s = cart();
    s.history.setup.clock_error = Some(0);
    let empty = s.read("");
    for number in [9, 2] {
        let changes = [set("f", number), assign("note", "gift")];
        s.send(Some(empty), &changes, Outcome::Saved { degraded: false });
    }
    let is_wrong =
        |s: &Script, shown, values| s.if_listed(shown, values, 0).contains(&WrongValueShown);
    assert_eq!(["9", "2"].map(|it| is_wrong(&s, it, "9 2")), [true, false]);
    s.edit(empty, set("f", 5));
    assert_eq!(
        ["9", "2", "5"].map(|it| is_wrong(&s, it, "9 2 5")),
        [true, true, false]
    );
}
