//! A write that gives its cart a deadline, in the same delta as its changes.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Change;
use cartwheel_protocol::{
    DEADLINE, Deadline, Edit, Level, Refusal, Reply, Request, Saved, StillWanted, Write,
};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::amendments::lag;
use crate::looks::add;
use crate::merges::{read, save, shown};
use crate::missed_deadlines::nine_at;
use crate::{neighbours, nine};

const DAY: Duration = Duration::from_hours(24);

fn lasting(change: Change, lifetime: Duration) -> Write {
    Write {
        expires_in: Some(lifetime),
        ..Write::of(cart("k"), Edit::Cart(vec![change]))
    }
}

fn keyed(write: Write) -> Write {
    Write {
        idempotency_key: Some("click".into()),
        ..write
    }
}

/// With the context of a read that is made now.
fn removal(cluster: &mut Cluster, via: Host, item: &[u8], lifetime: Duration) -> Write {
    Write {
        context: Some(read(cluster, via, "k").context()),
        has_old_context: true,
        ..lasting(Change::Remove { field: item.into() }, lifetime)
    }
}

fn ask(cluster: &mut Cluster, via: Host, write: &Write) -> Result<Saved, Refusal> {
    match cluster.ask_unrecorded(via, Request::Write(write.clone().into())) {
        Some(Reply::Saved(saved)) => Ok(*saved),
        Some(Reply::Refused(refusal)) => Err(refusal),
        other => panic!("the write got {other:?}"),
    }
}

fn deadline(cluster: &mut Cluster, via: Host) -> Option<Deadline> {
    Deadline::of(&read(cluster, via, "k").decoded)
}

#[test]
fn no_node_has_an_add_without_its_deadline() {
    for level in [Level::V12, Level::V13, Level::NEWEST] {
        let (mut cluster, owners @ [a, ..]) = nine_at(level, &cart("k"));
        cluster.begin_unrecorded(a, Request::Write(lasting(add(b"mug"), seconds(2)).into()));
        for _ in 0..500 {
            cluster.run_for(millis(1));
            for row in owners.map(|it| cluster.row_on_disk(it, &cart("k"))) {
                assert_eq!(row.has_line(b"mug"), row.has_line(DEADLINE));
            }
        }
        assert!(matches!(
            cluster.take_unrecorded(),
            Some((_, Reply::Saved(_)))
        ));
        assert!(cluster.row_on_disk(a, &cart("k")).has_line(DEADLINE));
        cluster.run_for(seconds(2));
        assert_eq!(shown(&mut cluster, a, "k"), "");
    }
}

#[test]
fn a_first_add_takes_the_deadline_of_another_that_races_with_it() {
    for gap in 0..60 {
        let (mut cluster, [a, ..]) = nine(&cart("k"));
        let pen = Write::of(cart("k"), Edit::Cart(vec![add(b"pen")]));
        let [neighbour, _] = neighbours(&cluster, a);
        cluster.begin_unrecorded(
            neighbour,
            Request::Write(lasting(add(b"mug"), seconds(1)).into()),
        );
        cluster.run_for(Duration::from_micros(500 * gap));
        cluster.begin_unrecorded(a, Request::Write(pen.into()));
        cluster.run_for(seconds(2));
        assert_eq!(shown(&mut cluster, a, "k"), "", "after {gap} steps");
    }
}

/// The owner beside the retry's entry is down, or has missed the first attempt.
#[test]
fn a_retry_whose_home_knows_nothing_of_it_moves_no_deadline() {
    for is_home_down in [true, false] {
        for later in [None, Some(seconds(100)), Some(7 * DAY)] {
            let (mut cluster, [a, b, c]) = nine(&cart("k"));
            lag(&mut cluster, c);
            let write = keyed(lasting(add(b"mug"), DAY));
            let mut given = ask(&mut cluster, a, &write).unwrap().deadline;
            if let Some(later) = later {
                given = (ask(&mut cluster, a, &lasting(add(b"pen"), later)).unwrap()).deadline;
            }
            let [mut via, _] = neighbours(&cluster, c);
            cluster.hold_if_any(move |item| {
                item.to == c && item.may_bring_write() && !item.perhaps().saves_at_home()
            });
            if is_home_down {
                cluster.release();
                cluster.run_for(seconds(1));
                cluster.crash(a);
                via = neighbours(&cluster, a)[0];
            }
            cluster.run_for(seconds(1));
            assert_eq!(ask(&mut cluster, via, &write).unwrap().deadline, given);
            assert!(given.is_some());
            cluster.release();
            cluster.run_for(seconds(1));
            assert_eq!(deadline(&mut cluster, b), given, "{later:?}");
            assert_eq!(read(&mut cluster, b, "k").decoded.quantity(b"mug"), 1);
        }
    }
}

#[test]
fn writes_that_all_find_a_hot_cart_empty_are_not_saved_one_by_one() {
    let (mut cluster, [a, ..]) = nine(&cart("k"));
    let writes = cluster.count(move |item| item.from == a && item.carries_write());
    for _ in 0..200 {
        cluster.begin_unrecorded(a, Request::Write(lasting(add(b"mug"), DAY).into()));
    }
    cluster.run_for(seconds(2));
    assert_eq!(shown(&mut cluster, a, "k"), "200 mug");
    assert!(writes.get() < 100, "{} were sent", writes.get());
}

#[test]
fn a_retry_that_only_its_home_knows_of_saves_the_first_attempts_deadline() {
    let (mut cluster, [a, b, c]) = nine(&cart("k"));
    let write = keyed(lasting(add(b"mug"), DAY));
    let [neighbour, _] = neighbours(&cluster, a);
    cluster.hold(move |item| {
        (item.from == a && item.carries_write()) || (item.from == neighbour && item.asks_for_read())
    });
    cluster.begin_unrecorded(a, Request::Write(write.clone().into()));
    cluster.run_until(seconds(1), |it| {
        it.row_on_disk(a, &cart("k")).has_line(b"mug")
    });
    let given = Deadline::of(&cluster.row_on_disk(a, &cart("k")));
    assert!(given.is_some());
    assert!(!cluster.row_on_disk(b, &cart("k")).has_line(b"mug"));

    cluster.begin_unrecorded(neighbour, Request::Write(write.into()));
    cluster.run_for(seconds(1));
    cluster.release();
    cluster.run_for(seconds(2));
    for _ in 0..2 {
        let reply = cluster.take_unrecorded();
        assert!(matches!(&reply, Some((_, Reply::Saved(it))) if it.deadline == given));
    }
    assert_eq!(deadline(&mut cluster, c), given);
    assert_eq!(shown(&mut cluster, c, "k"), "1 mug");
}

#[test]
fn of_attempts_on_both_sides_of_a_cut_and_a_renewal_that_saw_only_one_the_latest_deadline_counts() {
    for renewal in [None, Some(seconds(100)), Some(7 * DAY)] {
        let (mut cluster, [a, _, c]) = nine(&cart("k"));
        let [d, e] = neighbours(&cluster, c);
        cluster.isolate(&[c, d, e]);
        let write = keyed(lasting(add(b"mug"), DAY));
        ask(&mut cluster, a, &write).unwrap();
        cluster.run_for(seconds(3));
        let mut given = ask(&mut cluster, c, &write).unwrap().deadline;
        if let Some(lifetime) = renewal {
            let renewed = ask(&mut cluster, a, &lasting(add(b"pen"), lifetime)).unwrap();
            given = given.max(renewed.deadline);
        }
        cluster.heal();
        cluster.settle();
        assert_eq!(deadline(&mut cluster, a), given);
        assert_eq!(read(&mut cluster, a, "k").decoded.quantity(b"mug"), 1);
    }
}

/// The cart lapses on the small side, and is renewed in time on the large. Only the large side's attempt then shows that it lived on.
#[test]
fn a_write_that_ends_one_attempts_deadline_leaves_the_renewal_that_the_other_made() {
    for (change, left) in [(add(b"hat"), 5), (Change::Clear, 2)] {
        let (mut cluster, [large, _, small]) = nine(&cart("k"));
        let [one, other] = neighbours(&cluster, small);
        cluster.run_for(seconds(2));
        cluster.isolate(&[small, one, other]);
        for (via, item, lifetime) in [(small, b"mug", 4), (large, b"cup", 20)] {
            ask(&mut cluster, via, &lasting(add(item), seconds(lifetime))).unwrap();
        }
        ask(&mut cluster, large, &lasting(add(b"jar"), seconds(20))).unwrap();
        cluster.run_for(seconds(6));
        for via in [small, large] {
            ask(&mut cluster, via, &keyed(lasting(add(b"pen"), DAY))).unwrap();
        }
        let last = Write {
            context: Some(read(&mut cluster, small, "k").context()),
            ..lasting(change, 7 * DAY)
        };
        ask(&mut cluster, small, &last).unwrap();
        crate::renewals::heal(&mut cluster);
        let cart = read(&mut cluster, large, "k").decoded;
        let are_left = cart.quantity(b"cup") == 1 && cart.quantity(b"jar") == 1;
        assert!(
            are_left && cart.items().count() >= left,
            "saved lines are lost: {cart:?}"
        );
    }
}

#[test]
fn a_write_whose_look_fails_is_saved_in_time_and_shortens_nothing() {
    let (mut cluster, [a, ..]) = nine(&cart("k"));
    let given = (ask(&mut cluster, a, &lasting(add(b"mug"), DAY)).unwrap()).deadline;
    let [neighbour, _] = neighbours(&cluster, a);
    let short = [
        lasting(add(b"pen"), seconds(1)),
        removal(&mut cluster, a, b"mug", seconds(1)),
    ];
    cluster.hold(move |item| item.from == neighbour && item.asks_for_read());
    for write in short {
        let began = cluster.now();
        assert!(ask(&mut cluster, neighbour, &write).unwrap().degraded);
        assert!(cluster.now() - began < seconds(1));
    }
    cluster.release();
    cluster.run_for(seconds(30));
    assert_eq!(shown(&mut cluster, a, "k"), "1 pen");
    assert_eq!(deadline(&mut cluster, a), given);
}

#[test]
fn a_write_is_saved_within_two_seconds_of_a_cut() {
    for is_on_small_side in [true, false] {
        let (mut cluster, [a, _, c]) = nine(&cart("k"));
        let [d, e] = neighbours(&cluster, c);
        cluster.isolate(&[c, d, e]);
        let (via, began) = (if is_on_small_side { d } else { a }, cluster.now());
        ask(&mut cluster, via, &keyed(lasting(add(b"mug"), DAY))).unwrap();
        assert!(cluster.now() - began < seconds(2));
    }
}

#[test]
fn a_write_whose_client_has_gone_by_the_end_of_its_look_is_not_made() {
    let (mut cluster, [a, ..]) = nine(&cart("k"));
    save(&mut cluster, a, cart("k"), None, add(b"mug"));
    let mut write = lasting(add(b"pen"), seconds(1));
    write.is_still_wanted = Some(StillWanted(Arc::new(|_| false)));
    assert_eq!(ask(&mut cluster, a, &write).err(), Some(Refusal::Unwanted));
    cluster.run_for(seconds(2));
    assert_eq!(shown(&mut cluster, a, "k"), "1 mug");
}

#[test]
fn a_removal_that_is_repeated_without_a_key_shortens_no_deadline() {
    let (mut cluster, [a, ..]) = nine(&cart("k"));
    for item in [b"mug", b"pen"] {
        save(&mut cluster, a, cart("k"), None, add(item));
    }
    let write = removal(&mut cluster, a, b"mug", seconds(5));
    assert!(ask(&mut cluster, a, &write).unwrap().deadline.is_some());
    let given = (ask(&mut cluster, a, &lasting(add(b"hat"), DAY)).unwrap()).deadline;
    assert_eq!(ask(&mut cluster, a, &write).unwrap().deadline, given);
    cluster.run_for(seconds(10));
    assert_eq!(deadline(&mut cluster, a), given);
}

#[test]
fn a_removal_that_empties_its_cart_drops_the_old_deadline_as_it_would_without_a_lifetime() {
    let (mut cluster, [a, ..]) = nine(&cart("k"));
    ask(&mut cluster, a, &lasting(add(b"mug"), DAY)).unwrap();
    let old = read(&mut cluster, a, "k").decoded;
    let (old, _) = old.assignments(DEADLINE).next().unwrap();
    let write = removal(&mut cluster, a, b"mug", seconds(1));
    assert_eq!(ask(&mut cluster, a, &write).unwrap().deadline, None);
    assert!(read(&mut cluster, a, "k").decoded.is_dead(old.first()));
    save(&mut cluster, a, cart("k"), None, add(b"pen"));
    cluster.run_for(seconds(2));
    assert_eq!(shown(&mut cluster, a, "k"), "1 pen");
    assert_eq!(deadline(&mut cluster, a), None);
}

#[test]
fn a_keyed_write_saves_its_deadline_apart_until_every_node_can_take_up_its_retry() {
    let write = keyed(lasting(add(b"mug"), DAY));
    let (mut cluster, [a, ..]) = nine_at(Level::V12, &cart("k"));
    assert_eq!(
        ask(&mut cluster, a, &write).err(),
        Some(Refusal::NeedsARead)
    );

    let (mut cluster, [a, ..]) = nine(&cart("k"));
    let changes = Write {
        expires_in: None,
        ..write.clone()
    };
    ask(&mut cluster, a, &changes).unwrap();
    assert_eq!(
        ask(&mut cluster, a, &write).err(),
        Some(Refusal::NeedsARead)
    );
    assert_eq!(shown(&mut cluster, a, "k"), "1 mug");
}
