//! Strings with deadlines, which the simulator's shoppers do not write.

use std::time::Duration;

use cartwheel_causal::{
    Allocation, Assignment, Change, Context, Lane, Need, Plan, Row, STRING_FIELD, Sign, Span,
    Timestamp, Value,
};

use super::records::{DEADLINE, FIELDS, Lapse, Record};
use super::timeline::Timeline;
use super::{
    Belief, Clocks, Deadline, Moment, Renewal, Review, complete, conversion, delta, doubts,
    ends_first, falls_due, outline, prepare, stamp_at_home, stamped,
};

/// The write that a client makes at `now`, after reading `copy`. Its dots are in a lane of their own.
pub(super) fn write(copy: &Row, now: u64, changes: impl FnOnce(&Moment) -> Vec<Change>) -> Row {
    let timestamp = Timestamp(now);
    let timeline = Timeline::at(copy, timestamp);
    let (earliest, latest, agree) = (timestamp, timestamp, true);
    let moment = timeline.moment(Some(Clocks {
        earliest,
        latest,
        agree,
    }));
    let (mut plan, context) = (
        Plan::of(changes(&moment)),
        context_of(&timeline.shown(), &moment),
    );
    prepare(&mut plan, &context);
    let mut end = 0;
    let dots = |need: Need| {
        let (lane, start) = (Lane(now), end);
        end += u64::from(need.dots);
        Span { lane, start, end }
    };
    let spans = plan.needs().map(dots).collect();
    let allocation = Allocation { spans, timestamp };
    let stamp = stamp_at_home(copy, &ends_first(&plan, &context), timestamp, false);
    complete(&mut plan, Some(&context), &allocation, Some(stamp));
    let delta = delta(&plan, Some(&context), timestamp, &allocation);
    copy.merge(&stamped(delta, stamp, |span| span.lane == Lane(now)))
}

pub(super) fn context_of(shown: &Row, moment: &Moment) -> Context {
    let mut context = Context::of(shown);
    context.deadline = moment.next_end;
    context
}

pub(super) fn assign(field: &[u8], value: &'static str) -> Change {
    Change::Set {
        field: field.into(),
        value: value.into(),
    }
}

fn set(copy: &Row, now: u64, value: &'static str, deadline: Option<u64>) -> Row {
    write(copy, now, |moment| {
        let deadline = deadline.map(|time| moment.assigning(Deadline::At(Timestamp(time))));
        [Change::Clear, assign(STRING_FIELD, value)]
            .into_iter()
            .chain(deadline)
            .collect()
    })
}

fn set_keeping_deadline(copy: &Row, now: u64, value: &'static str) -> Row {
    write(copy, now, |_| vec![assign(STRING_FIELD, value)])
}

/// What `GET` shows at `now`.
fn get(row: &Row, now: u64) -> Option<String> {
    let shown = Timeline::at(row, Timestamp(now)).shown();
    let Value::Bytes(value) = shown.line(STRING_FIELD)?.value() else {
        return None;
    };
    Some(String::from_utf8_lossy(value).into())
}

#[test]
fn a_plain_set_takes_no_deadline_from_an_earlier_one_that_it_could_not_see() {
    let nothing = Row::default();
    let both = set(&nothing, 1, "brief", Some(10)).merge(&set(&nothing, 2, "kept", None));
    assert_eq!(get(&both, 11).as_deref(), Some("kept"));
    let shown = Timeline::at(&both, Timestamp(3)).shown();
    assert_eq!(Deadline::of(&shown), None);
}

#[test]
fn an_earlier_set_does_not_show_again_when_a_later_one_expires() {
    let nothing = Row::default();
    let both = set(&nothing, 1, "earlier", None).merge(&set(&nothing, 2, "later", Some(10)));
    assert_eq!(get(&both, 9).as_deref(), Some("later"));
    assert_eq!(get(&both, 11), None);
}

#[test]
fn a_change_that_no_owner_saw_in_time_expires_only_if_it_was_made_in_time() {
    let session = set(&Row::default(), 1, "ada", Some(10));
    assert_eq!(get(&set_keeping_deadline(&session, 9, "admin"), 12), None);
    let late = set_keeping_deadline(&session, 11, "admin");
    assert_eq!(get(&late, 12).as_deref(), Some("admin"));
}

#[test]
fn a_change_keeps_the_deadline_of_a_renewal_beside_it() {
    let session = set(&Row::default(), 1, "ada", Some(10));
    let renewed = write(&session, 2, |moment| {
        vec![moment.assigning(Deadline::At(Timestamp(20)))]
    });
    let both = renewed.merge(&set_keeping_deadline(&session, 3, "admin"));
    assert_eq!(get(&both, 19).as_deref(), Some("admin"));
    assert_eq!(get(&both, 21), None);
}

#[test]
fn a_change_keeps_a_first_deadline_that_was_given_at_the_same_time() {
    let session = set(&Row::default(), 1, "ada", None);
    let once = set_keeping_deadline(&session, 3, "admin");
    for changed in [set_keeping_deadline(&once, 4, "admin"), once] {
        let both = expire(&session, 2, 10).merge(&changed);
        assert_eq!(get(&both, 10).as_deref(), Some("admin"));
        let shown = get(&both, 11);
        assert_eq!(shown, None, "the session has outlived its deadline");
    }
}

#[test]
fn a_change_takes_no_deadline_that_had_passed_or_that_a_plain_set_had_dropped() {
    let session = set(&Row::default(), 1, "ada", None);
    let (brief, plain) = (expire(&session, 2, 10), set(&session, 3, "kept", None));
    for changed in [
        set_keeping_deadline(&session, 11, "admin"),
        set_keeping_deadline(&plain, 4, "admin"),
        set_keeping_deadline(&session, 4, "admin").merge(&plain),
    ] {
        assert_eq!(get(&brief.merge(&changed), 12).as_deref(), Some("admin"));
    }
}

#[test]
fn a_lapse_in_the_form_of_earlier_versions_still_holds() {
    let old = postcard::to_extend(&(Timestamp(5), Row::default()), vec![b'l']).unwrap();
    assert_eq!(Lapse::decode(&old).unwrap().time, Timestamp(5));
    let old = (Timestamp(5), Row::default(), Some(Timestamp(3)));
    let lapse = Lapse::decode(&postcard::to_extend(&old, vec![b'L']).unwrap()).unwrap();
    assert_eq!(lapse.time, old.0);
}

#[test]
fn a_string_that_is_replaced_through_http_keeps_its_deadline() {
    let session = set(&Row::default(), 1, "ada", Some(10));
    let row = write(&session, 2, |_| vec![assign(STRING_FIELD, "admin")]);
    assert_eq!(get(&row, 10).as_deref(), Some("admin"));
    assert_eq!(get(&row, 11), None);
}

#[test]
fn moving_a_value_that_superseded_an_expired_line_brings_no_other_line_back() {
    let brief = write(&Row::default(), 1, |moment| {
        let deadline = moment.assigning(Deadline::At(Timestamp(10)));
        vec![assign(b"mug", "1"), deadline]
    });
    let in_time = write(&brief, 2, |_| vec![assign(b"pen", "1")]);
    let next = write(&in_time, 11, |_| vec![assign(b"mug", "2")]);
    let moved = Row::killing(next.only_fields([&b"mug"[..]].into_iter()).live_spans());
    let row = next.merge(&moved);
    let shown = Timeline::at(&row, Timestamp(12)).shown();
    assert!(!shown.has_line(b"pen"));
}

pub(super) fn add_line(copy: &Row, now: u64, item: &str) -> Row {
    write(copy, now, |_| vec![assign(item.as_bytes(), "1")])
}

fn delete(copy: &Row, now: u64) -> Row {
    write(copy, now, |_| vec![Change::Clear])
}

pub(super) fn expire(copy: &Row, now: u64, deadline: u64) -> Row {
    write(copy, now, |moment| {
        vec![moment.assigning(Deadline::At(Timestamp(deadline)))]
    })
}

/// The items that are shown at `now`.
pub(super) fn items(row: &Row, now: u64) -> Vec<String> {
    let shown = Timeline::at(row, Timestamp(now)).shown();
    shown
        .items()
        .map(|(item, _)| String::from_utf8_lossy(item).into())
        .collect()
}

/// The first attempt's node stalls until after the deadline, while the retry is saved and answered.
#[test]
fn a_late_attempt_does_not_bring_back_the_line_that_its_retry_added_in_time() {
    let cart = expire(&add_line(&Row::default(), 1, "mug"), 2, 1000);
    let retried = add_line(&cart, 500, "pen");
    let delta = &retried
        .only_fields([&b"pen"[..]].into_iter())
        .stamped_as_in(&retried);
    let nothing = &Row::default();
    let amendment = |copy| {
        let review = Review {
            has_met_no_lag: false,
            delta,
            stamp: Some(stamp_at_home(&cart, nothing, Timestamp(500), false)),
            renewal: None,
            given: None,
            ends_first: nothing,
            cleared: nothing,
            empties: false,
            outlines: Some((&outline(copy), nothing)),
            clock: Timestamp(1500),
            began: Timestamp(490),
            at_entry: Timestamp(1500),
        };
        review.correction().stamp
    };
    assert_eq!(amendment(&retried), None);
    assert!(amendment(&cart).is_some(), "with no retry it begins a cart");
}

/// The pen's home has missed a deadline that passes just then. Another client sees the pen at once, and gives the cart a new one.
#[test]
fn an_add_that_is_amended_drops_no_deadline_that_has_seen_it() {
    let (old, nothing) = (
        expire(&add_line(&Row::default(), 1, "mug"), 2, 1000),
        &Row::default(),
    );
    let delta = &add_line(nothing, 990, "pen");
    let renewed = expire(delta, 1010, 5000);
    let deadline = renewed.only_fields([crate::DEADLINE].into_iter());
    let correction = Review {
        has_met_no_lag: false,
        delta,
        stamp: Some(stamp_at_home(nothing, nothing, Timestamp(990), false)),
        renewal: None,
        given: None,
        ends_first: nothing,
        cleared: nothing,
        empties: false,
        outlines: Some((&outline(&old.merge(&deadline)), nothing)),
        clock: Timestamp(1020),
        began: Timestamp(985),
        at_entry: Timestamp(1020),
    }
    .correction();
    let stamp = correction
        .stamp
        .expect("it was confirmed after the deadline");
    let amended = delta.clone().stamping(|_, _, _| Some(stamp));
    let row = Row::merge_all(&mut [old, renewed, amended, correction.ended]);
    assert_eq!(items(&row, 4000), ["pen"]);
    assert_eq!(items(&row, 6000), [""; 0], "the cart has lost its deadline");
}

/// A degraded removal of the hat shakes the deadline, and only the pen shows that the cart has not been empty.
#[test]
fn a_renewal_with_no_read_holds_while_a_line_from_just_before_it_is_left() {
    let hat = add_line(&Row::default(), 1, "hat");
    let cart = add_line(&hat, 100, "pen");
    let stamp = stamp_at_home(&cart, &Row::default(), Timestamp(105), false);
    let renewal = Renewal::of(&cart, stamp, Duration::from_secs(1), false, false);
    let renewed = write(&cart, 105, |_| vec![renewal.unwrap().assigning()]);
    let row = renewed.merge(&hat.seen()).merge(&Sign::Flag.on(&hat));
    assert_eq!(items(&row, 1000), ["pen"]);
    assert_eq!(items(&row, 2000), [""; 0], "the cart has lost its deadline");
}

fn add_mugs(copy: &Row, now: u64, quantity: u32) -> Row {
    let field = b"mug"[..].into();
    write(copy, now, |_| vec![Change::Add { field, quantity }])
}

/// Takes one mug off what was read at `read_at`.
fn lower(copy: &Row, read_at: u64, now: u64) -> Row {
    let read = Timeline::at(copy, Timestamp(read_at));
    let lowering = (read.moment(None)).lowering(&read.shown(), &Plan::default(), b"mug", 1);
    write(copy, now, |_| vec![lowering.unwrap().change])
}

fn mugs(row: &Row, now: u64) -> u64 {
    let shown = Timeline::at(row, Timestamp(now)).shown();
    shown.quantity(b"mug")
}

/// The first lowering is saved just after the deadline, and the second is of the next cart.
#[test]
fn a_late_renewal_brings_back_a_line_with_its_lowerings() {
    let five = expire(&add_mugs(&Row::default(), 1, 5), 2, 10);
    let next = lower(&add_mugs(&lower(&five, 9, 11), 12, 3), 13, 13);
    assert_eq!(mugs(&next, 14), 2);
    assert_eq!(mugs(&next.merge(&expire(&five, 3, 20)), 14), 6);
}

/// Three lowerings saw five mugs that expire and one that does not.
#[test]
fn a_late_renewal_brings_back_a_lowering_that_saw_expired_and_later_units() {
    let five = expire(&add_mugs(&Row::default(), 1, 5), 2, 10);
    let mut row = add_mugs(&five, 11, 1);
    for now in [12, 13, 14] {
        row = lower(&row, 9, now);
    }
    let next = lower(&add_mugs(&row, 15, 3), 16, 16);
    let renewed = next.merge(&expire(&five, 3, 20));
    assert_eq!(mugs(&renewed, 17), 5, "a saved lowering is lost");
}

/// The lowerings are made on a side that has not seen the deadline.
#[test]
fn an_expiry_takes_no_later_add_from_a_line_that_keeps_rising() {
    let ten = add_mugs(&Row::default(), 1, 10);
    let (mut row, expiring) = (ten.clone(), expire(&ten, 2, 20));
    for now in 3..12 {
        row = lower(&row, now, now);
    }
    let rise = |row, now: u64| lower(&add_mugs(&row, 2 * now, 5), 2 * now + 1, 2 * now + 1);
    let row = (20..50).fold(row, rise).merge(&expiring);
    assert_eq!(mugs(&row, 100), 120);
    let row = (50..80).fold(row, rise);
    assert_eq!(mugs(&row, 200), 240);
    assert_eq!(mugs(&row.merge(&expire(&expiring, 12, 300)), 200), 241);
}

#[test]
fn a_lowering_does_not_expire_without_the_units_that_it_saw() {
    let pen = expire(&add_line(&Row::default(), 1, "pen"), 2, 10);
    let five = add_mugs(&Row::default(), 3, 5);
    let four = lower(&five, 4, 4);
    assert_eq!(mugs(&pen.merge(&four), 11), 4);
}

#[test]
fn a_deadline_that_a_delete_could_not_see_takes_no_line_from_after_that_delete() {
    let nothing = Row::default();
    let far = expire(&add_line(&nothing, 1, "old"), 2, 10);
    let both = far.merge(&add_line(&delete(&nothing, 3), 4, "new"));
    let shown = Timeline::at(&both, Timestamp(5)).shown();
    assert_eq!(
        Deadline::of(&shown),
        Some(Deadline::At(Timestamp(10))),
        "the old line expires unannounced"
    );
    assert_eq!(items(&both, 11), ["new"]);
    // A deadline that is given afterwards is the new cart's own.
    assert_eq!(
        items(&add_line(&expire(&both, 5, 10), 6, "pen"), 11),
        [""; 0]
    );
}

#[test]
fn a_write_that_is_stamped_from_a_read_of_two_carts_joins_the_one_with_the_deadline() {
    let nothing = Row::default();
    let both = expire(&add_line(&nothing, 1, "mug"), 2, 10).merge(&add_line(&nothing, 4, "pen"));
    let (read, now) = (Timeline::at(&both, Timestamp(5)), Timestamp(5));
    let moment = read.moment(Some(Clocks {
        earliest: now,
        latest: now,
        agree: true,
    }));
    let Some(Change::Stamp(stamp)) = moment.stamping(Some(&read.shown()), None) else {
        panic!("it has two clocks");
    };
    let row = both.merge(&stamped(unstamped(5, b"cup"), stamp, |_| true));
    assert_eq!(items(&row, 11), ["pen"]);
}

#[test]
fn a_line_from_a_side_that_never_saw_its_cart_stays_until_the_next_deadline() {
    let nothing = Row::default();
    let far = expire(&add_line(&nothing, 15, "mug"), 20, 50);
    let both = far.merge(&add_line(&nothing, 45, "pen"));
    assert_eq!(items(&both, 90), ["pen"]);
    assert_eq!(items(&expire(&both, 46, 80), 90), [""; 0]);
}

#[test]
fn a_key_of_two_types_shows_the_deadline_that_takes_either() {
    let (nothing, end) = (Row::default(), Some(Deadline::At(Timestamp(10))));
    let cart = expire(&add_line(&nothing, 1, "mug"), 2, 10).merge(&set(&nothing, 4, "ada", None));
    let string = set(&nothing, 1, "ada", Some(10)).merge(&add_line(&nothing, 4, "mug"));
    for both in [&cart, &string] {
        assert_eq!(Deadline::of(&Timeline::at(both, Timestamp(5)).shown()), end);
    }
    assert!(items(&cart, 11).is_empty() && get(&cart, 11).is_some());
    assert!(items(&string, 11) == ["mug"] && get(&string, 11).is_none());
}

#[test]
fn a_write_that_is_shown_a_deadline_which_raced_with_a_delete_comes_under_it() {
    let nothing = Row::default();
    let (given, deleted) = (set(&nothing, 2, "ada", Some(10)), delete(&nothing, 3));
    let kept = set_keeping_deadline(&given.merge(&deleted), 4, "admin");
    assert_eq!(get(&kept, 5).as_deref(), Some("admin"));
    assert_eq!(get(&kept, 11), None);
}

#[test]
fn a_write_under_a_deadline_which_raced_with_a_delete_is_not_taken_by_one_that_had_passed() {
    let nothing = Row::default();
    let given = set(&nothing, 2, "ada", Some(20));
    let late = set_keeping_deadline(&given.merge(&delete(&nothing, 5)), 11, "admin");
    let both = late.merge(&expire(&given, 4, 10));
    assert_eq!(get(&both, 12).as_deref(), Some("admin"));
}

#[test]
fn a_delete_from_before_or_after_a_spell_spares_none_of_its_lines() {
    let nothing = Row::default();
    let far = add_line(&expire(&add_line(&nothing, 2, "mug"), 3, 10), 4, "pen");
    for deleted in [1, 11] {
        assert_eq!(items(&far.merge(&delete(&nothing, deleted)), 12), [""; 0]);
    }
}

/// The second delete sees neither the deadline nor the pen, and turns up before any read has recorded the expiry.
#[test]
fn a_late_delete_that_sees_nothing_does_not_hide_one_that_was_in_time() {
    let nothing = Row::default();
    let far = expire(&add_line(&nothing, 1, "mug"), 2, 10);
    let row = far.merge(&add_line(&delete(&nothing, 3), 4, "pen"));
    assert_eq!(items(&row, 11), ["pen"]);
    let row = row.merge(&delete(&nothing, 12));
    assert_eq!(items(&row, 13), ["pen"], "a saved add is lost");
}

/// A side that never sees the deadline deletes the cart at any of these times, and never sees the pen either.
#[test]
fn no_series_of_deletes_hides_one_that_was_in_time() {
    let (nothing, times) = (Row::default(), [5, 10, 30, 40, 60, 70, 80]);
    let far = expire(&add_line(&nothing, 15, "mug"), 20, 50);
    let far = far.merge(&add_line(&nothing, 45, "pen"));
    for chosen in 0..1 << times.len() {
        let times = (0..).zip(times).filter(|(bit, _)| chosen >> bit & 1 == 1);
        let times = Vec::from_iter(times.map(|(_, time)| time));
        let near = (times.iter()).fold(Row::default(), |row, time| delete(&row, *time));
        assert!(near.is_empty());
        assert_eq!(
            items(&far.merge(&near), 90),
            ["pen"],
            "a saved add is lost: {times:?}"
        );
    }
}

#[test]
fn deletes_that_know_of_an_expiry_bring_none_of_its_lines_back() {
    let first = delete(&delete(&Row::default(), 1), 3);
    let mug = expire(&add_line(&first, 4, "mug"), 5, 10);
    let on_a_blank_fallback = stamp_at_home(&Row::default(), &Row::default(), Timestamp(6), true);
    let pen = stamped(unstamped(6, b"pen"), on_a_blank_fallback, |_| true);
    let lapse = Timeline::at(&mug, Timestamp(11)).missing_lapse().unwrap();
    let row = (6..50).fold(mug.merge(&stored(&lapse, 11)), |row, it| {
        delete(&row, 2 * it)
    });
    assert_eq!(items(&row.merge(&pen), 100), [""; 0]);
}

/// The side that has the deadline hears of the pen and not of the delete, and empties its next cart.
#[test]
fn emptying_the_next_cart_does_not_hide_that_the_last_was_emptied_in_time() {
    let nothing = Row::default();
    let pen = add_line(&nothing, 4, "pen");
    let far = expire(&add_line(&nothing, 1, "mug"), 2, 10).merge(&pen);
    let next = write(&add_line(&far, 11, "hat"), 12, |_| {
        let field = b"hat"[..].into();
        vec![Change::Remove { field }]
    });
    assert_eq!(items(&next.merge(&delete(&nothing, 3)), 13), ["pen"]);
}

/// Gives the cart 10 ms, from a moment that a sweep has yet to fix.
fn expire_untimed(copy: &Row, now: u64) -> Row {
    write(copy, now, |moment| {
        let mut moment = moment.clone();
        moment.clocks = None;
        vec![moment.assigning(Deadline::After(Duration::from_millis(10)))]
    })
}

/// A record as the store writes it, with no context.
fn stored(record: &impl Record, now: u64) -> Row {
    write(&Row::default(), now, |_| vec![record.assigning()])
}

/// The record that a sweep of `copy` writes at `now`.
fn dating(copy: &Row, now: u64) -> Row {
    let (earliest, latest, agree) = (Timestamp(now), Timestamp(now), true);
    let dating = Timeline::as_of(copy, earliest).dating(Clocks {
        earliest,
        latest,
        agree,
    });
    stored(&dating.unwrap(), now)
}

#[test]
fn a_dating_that_turns_up_after_the_expiry_brings_no_line_back() {
    let untimed = expire_untimed(&add_line(&Row::default(), 1, "mug"), 2);
    // The first sweep's write reached only an owner that then went down.
    let stranded = dating(&untimed, 3);
    // Only the lapse hides the pen, as an earlier version could leave it.
    let row = add_line(&untimed.merge(&dating(&untimed, 20)), 25, "pen");
    let lapse = Lapse {
        time: Timestamp(30),
        hidden: row.only_fields([&b"pen"[..]].into_iter()).seen(),
    };
    let expired = row.merge(&stored(&lapse, 31));
    for other in [Row::default(), stranded, dating(&untimed, 28)] {
        let healed = expired.merge(&other);
        assert!(
            !super::unexpired(&healed).has_line(b"pen"),
            "the pen is back"
        );
        assert_eq!(falls_due(&healed), [Timestamp(30)]);
    }
}

/// Of its writer's two clocks one was right, so it was given at 100 at the earliest, and lasted until 110 at least.
#[test]
fn a_login_whose_lifetime_is_counted_late_expires_if_it_was_surely_changed_in_time() {
    let login = write(&Row::default(), 102, |moment| {
        let mut moment = moment.clone();
        moment.clocks = Some(Clocks {
            earliest: Timestamp(100),
            latest: Timestamp(5000),
            agree: false,
        });
        let lifetime = moment.assigning(Deadline::After(Duration::from_millis(10)));
        vec![assign(STRING_FIELD, "ada"), lifetime]
    });
    let dated = login.merge(&dating(&login, 105));
    for (changed_at, left) in [(110, None), (111, Some("admin"))] {
        let row = set_keeping_deadline(&dated, changed_at, "admin");
        assert_eq!(get(&row, 115).as_deref(), Some("admin"));
        assert_eq!(get(&row, 116).as_deref(), left);
    }
}

#[test]
fn a_lifetime_that_is_counted_late_takes_only_what_its_writer_saw() {
    let untimed = expire_untimed(&add_line(&Row::default(), 1, "mug"), 2);
    let sighted = write(&untimed, 15, |_| vec![assign(b"hat", "1")]);
    let row = add_line(&sighted.merge(&dating(&untimed, 20)), 25, "pen");
    assert_eq!(items(&row, 30), ["hat", "mug", "pen"]);
    assert_eq!(items(&row, 31), ["hat", "pen"]);
    assert_eq!(
        items(&row.merge(&delete(&Row::default(), 22)), 31),
        ["hat", "pen"]
    );
}

#[test]
fn a_deadline_is_dated_once_though_an_untimed_one_joins_it() {
    let mug = add_line(&Row::default(), 1, "mug");
    let long = write(&mug, 2, |moment| {
        let mut moment = moment.clone();
        moment.clocks = None;
        vec![moment.assigning(Deadline::After(Duration::from_millis(100)))]
    });
    let both = (long.merge(&dating(&long, 3))).merge(&expire_untimed(&mug, 4));
    let row = both.merge(&dating(&both, 20));
    assert_eq!(falls_due(&row), [Timestamp(103)]);
}

#[test]
fn a_dating_is_swept_with_its_deadline_or_after_it() {
    let untimed = expire_untimed(&add_line(&Row::default(), 1, "mug"), 2);
    let dating = dating(&untimed, 3);
    for row in [untimed.merge(&dating), delete(&untimed, 4).merge(&dating)] {
        assert_eq!(falls_due(&row).len(), 1);
        let end = Timestamp(14);
        let destruction = Timeline::as_of(&row, end).destruction(end);
        let left = row.merge(&destruction.unwrap());
        assert_eq!((left.live_spans().count(), falls_due(&left)), (0, vec![]));
    }
}

#[test]
fn destroying_a_key_leaves_nothing_live() {
    let session = set_keeping_deadline(&set(&Row::default(), 1, "ada", Some(10)), 2, "admin");
    let lapse = Timeline::at(&session, Timestamp(11))
        .missing_lapse()
        .unwrap();
    let deleted = write(&session.merge(&stored(&lapse, 11)), 12, |_| {
        vec![Change::Clear]
    });
    for row in [session, deleted] {
        assert_eq!(falls_due(&row), [Timestamp(10)]);
        let destruction = |time| Timeline::as_of(&row, time).destruction(time);
        assert_eq!(destruction(Timestamp(10)), None);
        let left = row.merge(&destruction(Timestamp(11)).unwrap());
        assert_eq!((left.live_spans().count(), falls_due(&left)), (0, vec![]));
    }
}

/// Adds a deadline at 10 that covers all of the row, as earlier versions stored it.
fn with_old_deadline(row: &Row) -> Row {
    let old = (Deadline::At(Timestamp(10)), row.seen());
    row.merge(&old_deadline(b'd', &old, 3))
}

#[test]
fn a_deadline_in_the_form_of_earlier_versions_still_passes_at_its_time() {
    let value = write(&Row::default(), 1, |_| vec![assign(STRING_FIELD, "ada")]);
    let row = with_old_deadline(&value);
    assert_eq!(falls_due(&row), [Timestamp(10)]);
    assert_eq!(get(&row, 10).as_deref(), Some("ada"));
    assert_eq!(get(&row, 11), None);
}

#[test]
fn records_that_make_no_sense_cause_no_panic() {
    let session = set_keeping_deadline(&set(&Row::default(), 1, "ada", Some(10)), 2, "admin");
    let row = set(&session, 11, "bob", Some(20));
    let mut random = fastrand::Rng::with_seed(0);
    let values = Vec::from_iter(FIELDS.into_iter().flat_map(|it| row.assignments(it)));
    for _ in 0..20_000 {
        let mut value = values[random.usize(..values.len())].1.value.to_vec();
        for _ in 0..random.usize(1..4) {
            let place = random.usize(..value.len());
            let bytes = [&[random.u8(..)][..], &[0], b"l", &[0xff; 9]].map(<[u8]>::to_vec);
            value.splice(place..=place, random.choice(bytes).unwrap());
        }
        let field = FIELDS[random.usize(..FIELDS.len())];
        let (timestamp, value) = (Timestamp(12), &value[..]);
        let dot = Span {
            lane: Lane(99),
            start: 0,
            end: 1,
        };
        let row = row.merge(&Row::assigning(field, Assignment { timestamp, value }, dot));
        falls_due(&row);
        let end = Timestamp(u64::MAX);
        Timeline::as_of(&row, end).destruction(end);
        set(&row, 30, "eve", Some(40));
    }
}

#[test]
fn a_change_keeps_the_deadline_of_a_set_that_it_could_not_see() {
    let session = set(&Row::default(), 1, "ada", None);
    let changed = set_keeping_deadline(&session, 3, "admin");
    let both = changed.merge(&set(&session, 2, "bob", Some(10)));
    let shown = get(&both, 11);
    assert_eq!(shown, None, "the session has outlived its deadline");
}

/// The side that deletes never sees the deadline, and its row no longer says that it made no delete from 1 to 12.
#[test]
fn deletes_from_before_and_after_an_unseen_deadline_spare_none_of_its_lines() {
    let nothing = Row::default();
    let far = add_line(&expire(&add_line(&nothing, 2, "mug"), 3, 10), 4, "pen");
    let near = delete(&delete(&nothing, 1), 12);
    let shown = items(&far.merge(&near), 15);
    assert_eq!(shown, [""; 0], "the pen has outlived its cart");
}

/// The row is the same whether the pen came before the mug's removal or after it. Formats 4 and 5 showed it with no deadline.
#[test]
fn an_old_deadline_whose_lines_were_all_removed_takes_no_other_after_an_upgrade() {
    let mug = unstamped(1, b"mug");
    let both = with_old_deadline(&mug).merge(&unstamped(4, b"pen"));
    let row = both.merge(&mug.seen());
    let row = row.merge(&conversion(&row, &mut |_| row.seen()));
    assert_eq!(Deadline::of(&super::unexpired(&row)), None);
    assert_eq!(items(&row, 11), ["pen"], "a saved add is lost");
}

#[test]
fn times_of_emptying_in_the_forms_of_earlier_versions_still_hold() {
    let old = (
        Timestamp(2),
        Deadline::At(Timestamp(10)),
        unstamped(1, b"mug").seen(),
        Row::default(),
        Some(Timestamp(2)),
        true,
    );
    let far = Row::merge_all(&mut [
        unstamped(1, b"mug"),
        old_deadline(b'D', &old, 2),
        unstamped(4, b"pen"),
    ]);
    let left_by = |start, length| {
        let (lane, end) = (Lane(0), start + length);
        let row = far.merge(&Row::killing([Span { lane, start, end }]));
        items(&row.merge(&conversion(&row, &mut |_| row.seen())), 13)
    };
    for start in [0, Span::LIMIT / 2] {
        assert_eq!(left_by(start, 3), ["pen"]);
        assert_eq!(left_by(start, 1), [""; 0]);
    }
    assert_eq!(left_by(Span::LIMIT / 2, 12), [""; 0]);
}

fn unstamped(lane: u64, item: &[u8]) -> Row {
    Row::live(item, first_dot(lane))
}

fn first_dot(lane: u64) -> Span {
    let (lane, start, end) = (Lane(lane), 0, 1);
    Span { lane, start, end }
}

fn old_deadline(tag: u8, record: &impl serde::Serialize, lane: u64) -> Row {
    let value = &postcard::to_extend(record, vec![tag]).unwrap();
    let timestamp = Timestamp(lane);
    Row::assigning(DEADLINE, Assignment { timestamp, value }, first_dot(lane))
}

/// Each line of the file has a time, what the reader of formats 4 and 5 showed then and at 1000, the owner's notes, and the row.
#[test]
fn carts_of_earlier_versions_show_what_they_showed_and_expire_as_they_would_have() {
    let row_of = |hex: &str| {
        let byte = |it: &[u8]| u8::from_str_radix(str::from_utf8(it).unwrap(), 16).unwrap();
        Row::decode(&Vec::from_iter(hex.as_bytes().chunks(2).map(byte))).unwrap()
    };
    for case in include_str!("old_rows.txt").lines() {
        let [now, shown_now, shown_later, notes, row] = Vec::from_iter(case.split(' '))[..] else {
            panic!("{case}");
        };
        let mut noted_by = |Timestamp(due)| {
            let note = notes
                .split(',')
                .find_map(|it| it.strip_prefix(&format!("{due}=")));
            note.map(row_of).unwrap_or_default()
        };
        let row = row_of(row).merge(&conversion(&row_of(row), &mut noted_by));
        assert!(row.covers(&conversion(&row, &mut noted_by)), "{case}");
        let show = |now| {
            let shown = Timeline::at(&row, Timestamp(now)).shown();
            let lines = shown.lines().filter(|it| !super::is_expiry_field(it.field));
            let lines =
                lines.map(|it| format!("{}={}", it.field.escape_ascii(), it.sum().unwrap()));
            let deadline = Deadline::of(&shown)
                .and_then(Deadline::time)
                .unwrap_or_default();
            format!("{}@{}", Vec::from_iter(lines).join(","), deadline.0)
        };
        let shown = [show(now.parse().unwrap()), show(1000)];
        match shown_now.strip_suffix("@0") {
            // That version hid a deadline which was to take some of the lines.
            Some(lines) if shown_now != shown_later => {
                let (shown_lines, deadline) = shown[0].split_once('@').unwrap();
                assert_eq!([shown_lines, &shown[1]], [lines, shown_later], "{case}");
                assert_ne!(deadline, "0", "{case}");
                assert_eq!(show(deadline.parse().unwrap()), shown[0], "{case}");
            }
            _ => assert_eq!(shown, [shown_now, shown_later], "{case}"),
        }
    }
}

#[test]
fn an_edit_of_a_cart_that_began_in_a_cut_comes_under_the_deadline_that_it_read() {
    let line = |item: &[u8], now, stamp| {
        let (lane, start, end) = (Lane(now), 0, 1);
        stamped(Row::live(item, Span { lane, start, end }), stamp, |_| true)
    };
    let nothing = Row::default();
    let mug = line(
        b"mug",
        1,
        stamp_at_home(&nothing, &nothing, Timestamp(1), true),
    );
    let (cart, now) = (expire(&mug, 2, 10), Timestamp(3));
    let timeline = Timeline::at(&cart, now);
    let mut moment = timeline.moment(Some(Clocks {
        earliest: now,
        latest: now,
        agree: true,
    }));
    moment.may_lack_the_cart = true;
    let Some(Change::Stamp(stamp)) = moment.stamping(Some(&timeline.shown()), None) else {
        panic!("the edit has no stamp");
    };
    let row = cart.merge(&line(b"pen", 3, stamp)).merge(&mug.seen());
    assert_eq!(items(&row, 10), ["pen"]);
    assert!(items(&row, 11).is_empty(), "the pen has outlived its cart");
}

#[test]
fn a_delete_that_finds_nothing_leaves_a_deadline_that_it_could_not_see() {
    let nothing = Row::default();
    let (given, deleted) = (set(&nothing, 2, "ada", Some(10)), delete(&nothing, 3));
    let far = set_keeping_deadline(&given, 4, "admin");
    assert_eq!(far.merge(&deleted), far);
    assert_eq!(get(&far, 10).as_deref(), Some("admin"));
    assert_eq!(get(&far, 11), None);
}

/// A sign is on every earlier dot of its lane too, even on one that never comes.
#[test]
fn a_deadline_holds_although_an_earlier_ones_signs_cover_a_gap() {
    for start in [0, 2] {
        let (lane, end) = (cartwheel_causal::Lane(1 << 40), start + 1);
        let dropped = Row::killing([cartwheel_causal::Span { lane, start, end }]);
        let signs = Sign::Flag.on(&dropped).merge(&Sign::Drop.on(&dropped));
        let cart = expire(&add_line(&dropped.merge(&signs), 1, "mug"), 2, 10);
        assert!(
            items(&cart, 11).is_empty(),
            "the cart has lost its deadline"
        );
        // A write that most owners had missed may yet turn up in that gap.
        let late = Row::killing([cartwheel_causal::Span {
            lane,
            start: 0,
            end,
        }]);
        assert_eq!(items(&cart.merge(&late), 11).is_empty(), start == 0);
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the write has expired"]
    fn a_write_that_knew_nothing_of_a_delete_that_saw_nothing_is_spared() {
        let nothing = Row::default();
        let (given, deleted) = (set(&nothing, 2, "ada", Some(10)), delete(&nothing, 3));
        let far = set_keeping_deadline(&given, 4, "admin").merge(&deleted);
        let shown = get(&far, 11);
        assert_eq!(shown.as_deref(), Some("admin"), "the write has expired");
    }
}

/// A doubt costs each replica an outline of its row, and each write a review of that.
#[test]
fn a_replica_doubts_a_write_to_a_busy_cart_only_once_its_latest_line_has_gone() {
    let with_line = |cart: Row, now: u64| add_line(&cart, now, &now.to_string());
    let [early, cart] = [20, 50].map(|last| (1..=last).fold(Row::default(), with_line));
    let added = add_line(&cart, 60, "pen");
    let delta = added.without(&cart).stamped_as_in(&added);
    let is_doubted = |removed: &Row| {
        let (copy, home) = (cart.merge(&removed.seen()), Belief::of(&cart, &delta));
        doubts(&copy, &delta, home, || Timestamp(60))
    };
    assert_eq!([&early, &cart].map(is_doubted), [false, true]);
}
