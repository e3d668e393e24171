//! Receipts go wherever their rows go, so each copy is right by itself.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::Write;
use cartwheel_protocol::Traffic;
use cartwheel_sim::{
    Cluster, Host, Item, Kind, Shape, SlowLink, add, cart, millis, object, put, remove, seconds,
};

use crate::beside;
use crate::sharing::{
    add_once, adds, cluster_of, in_the_end, notice_the_cut, on_one_node, read_strictly,
    with_retries_on_one_owner,
};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// The retry reaches the two owners that have lost the first attempt since, and whose old disks look like any other.
#[test]
fn a_strict_read_does_not_count_a_retry_twice_after_two_rollbacks() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let old = [B, C].map(|host| (host, cluster.snapshot(host)));
    cluster.save(
        A,
        &key,
        Write {
            w: 3,
            ..add_once("mug")
        },
    );
    for (host, disk) in old {
        cluster.run_for(seconds(5));
        cluster.roll_back(disk);
        cluster.start(host);
        cluster.settle();
    }
    cluster.hold(|item| item.to == A && item.may_bring_write());
    cluster.save(C, &key, add_once("mug"));
    let shown = read_strictly(&mut cluster, C, &key, 3);
    assert_ne!(shown, "2 mug", "a retry counts twice");
}

/// A gets the first attempt by repair.
#[test]
fn a_degraded_read_does_not_count_a_retry_twice_on_an_owner_that_missed_hundreds_of_keyed_writes() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[A]);
    cluster.save(C, &key, add_once("mug"));
    for number in 2..302 {
        let write = Write {
            idempotency_key: Some(number),
            ..add("pen", 1)
        };
        cluster.begin(C, &key, write);
        cluster.run_for(seconds(1) / 100);
    }
    cluster.run_for(seconds(9));
    cluster.mend_all();
    let is_repaired = |cluster: &Cluster| cluster.stored(A, &key).quantity(b"pen") == 300;
    assert!(cluster.run_until(seconds(60), is_repaired));
    cluster.isolate(&[A]);
    let retry = Write {
        w: 1,
        ..add_once("mug")
    };
    cluster.save(A, &key, retry);
    let shown = cluster.shows(A, &key);
    assert_eq!(
        shown, "1 mug, 300 pen (degraded)",
        "the owner that is cut off counts both attempts"
    );
}

/// The context has the latest sixteen receipts.
#[test]
fn a_retry_does_not_bring_back_an_item_that_a_degraded_read_showed_among_many() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[A]);
    for number in 2..20 {
        let write = Write {
            idempotency_key: Some(number),
            w: 1,
            ..add("pen", 1)
        };
        cluster.save(A, &key, write);
    }
    cluster.save(
        A,
        &key,
        Write {
            w: 1,
            ..add_once("mug")
        },
    );
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 mug, 18 pen (degraded)");
    cluster.wipe(A);
    cluster.mend_all();
    cluster.save(B, &key, remove(seen, "mug"));
    cluster.save(C, &key, add_once("mug"));
    let left = in_the_end(&mut cluster, &key);
    assert_eq!(left, "nothing", "a removed item is back for good");
}

/// The fallback has the only copy of the first attempt that is left. It has heard that both owners were replaced, and then forgets.
#[test]
fn a_fallback_that_restarts_after_two_owners_were_replaced_hands_off_its_records_too() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.hold(move |item| (item.to == c) != (item.from == c));
    cluster.run_for(seconds(10));
    cluster.save(a, &key, add_once("mug"));
    cluster.run_for(seconds(3));
    let is_fallback = |host: &usize| ![a, b].contains(host);
    let fallback = cluster.holders(&key).into_iter().find(is_fallback).unwrap();
    cluster.take_held();
    cluster.hold(move |item| {
        let is_replaced = |host| [a, b].contains(&host);
        is_replaced(item.to) != is_replaced(item.from)
            || ((item.from == fallback || item.to == fallback) && item.may_bring_rows())
    });
    [a, b].into_iter().for_each(|it| _ = cluster.replace(it));
    cluster.run_for(seconds(20));
    cluster.save(c, &key, add_once("mug"));
    cluster.restart(fallback);
    cluster.take_held();
    cluster.hold(move |item| [a, b].contains(&item.to) != [a, b].contains(&item.from));
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(c, &key), "1 mug", "a retry counts twice");
}

/// It waits out a silence, which leaves no time for a second round. Jitter decides, so the story is told several times.
#[test]
fn a_retry_that_meets_its_twin_is_saved_in_time_although_datagrams_are_lost() {
    let took = |first_key, seed| {
        let shape = Shape {
            round_trips: [40, 60, 80].map(millis),
            nodes_per_dc: 3,
            ..Shape::default()
        };
        let (key, mut cluster) = (object("k"), Cluster::settled(shape, seed));
        let once = |w, idempotency_key| Write {
            w,
            idempotency_key: Some(idempotency_key),
            ..put(None, "mug")
        };
        let strangers = cluster.strangers(&key);
        let (coordinator, lossy, first) = (strangers[0], strangers[1], strangers[5]);
        // Nothing takes the first attempt to another node.
        let is_paced = move |it: &Item| {
            it.is_background() || (it.from == first && it.perhaps().carries_write())
        };
        cluster.isolate(&[first]);
        cluster.save(first, &key, once(1, first_key));
        cluster.hold(is_paced);
        cluster.mend_all();
        cluster.run_for(seconds(2));
        let link = SlowLink {
            delay: seconds(2),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[coordinator, lossy, first], link);

        let began = cluster.now();
        let write = cluster.begin(coordinator, &key, once(3, 1));
        let lost = Cell::new(0);
        cluster.hold(move |it| {
            let is_confirmation = (it.from, it.to) == (lossy, coordinator)
                && it.traffic == Traffic::Request
                && !it.is_work();
            is_paced(it) || (is_confirmation && lost.replace(lost.get() + 1) < 4)
        });
        cluster.wait(write);
        assert!(cluster.says(write).starts_with("saved"));
        cluster.now() - began
    };
    let [control, retry] =
        [2, 1].map(|first_key| (0..16).map(|seed| took(first_key, seed)).max().unwrap());
    assert!(control <= seconds(2), "{control:?}");
    assert!(retry <= seconds(2), "the retry took over 2 s: {retry:?}");
}

#[test]
fn a_rejoin_fetches_each_receipt_that_it_missed_once_even_after_a_rolling_restart() {
    for restarts in [0, 3] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        let mut writes = adds(600).enumerate();
        let mut shop = |cluster: &mut Cluster| {
            for (number, write) in writes.by_ref().take(300) {
                cluster.save(A, &beside(&key, number % 3), write);
            }
            cluster.run_for(seconds(10));
        };
        shop(&mut cluster);
        for host in 0..restarts {
            cluster.restart(host);
            cluster.settle();
        }
        cluster.crash(C);
        shop(&mut cluster);
        cluster.start(C);
        cluster.settle();
        assert_eq!(cluster.counters().get("receipts_fetched"), 300);
    }
}

/// Its peers' logs no longer reach back to the old disk, so it compares trees.
#[test]
fn a_walk_of_the_trees_fetches_only_the_receipts_that_are_lacking() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let mut writes = adds(110);
    for write in writes.by_ref().take(100) {
        cluster.save(A, &key, write);
    }
    cluster.settle();
    let old = cluster.snapshot(C);
    for write in writes {
        cluster.save(A, &key, write);
    }
    cluster.run_for(seconds(3600));
    cluster.roll_back(old);
    cluster.start(C);
    cluster.settle();
    assert!(cluster.counters().get("cursors_unknown") > 0);
    assert_eq!(cluster.counters().get("receipts_fetched"), 10);
}

#[test]
fn a_removal_with_the_updated_context_of_a_retry_takes_the_first_attempt_beyond_a_cut() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let add = Write {
        context: Some(cluster.read(A, &key)),
        ..add_once("mug")
    };
    cluster.isolate(&[C]);
    cluster.save(A, &key, add.clone());
    let updated = cluster.save(C, &key, on_one_node(add));
    cluster.save(A, &key, remove(updated, "mug"));
    assert_eq!(read_strictly(&mut cluster, A, &key, 2), "nothing");
    cluster.finish();
}

#[test]
fn retries_do_not_bring_back_forty_adds_that_a_read_showed_from_a_disk_which_was_then_lost() {
    for reader in [A, B] {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        cluster.hold(|item| item.may_bring_write());
        for write in adds(40) {
            cluster.save(A, &key, on_one_node(write));
        }
        let seen = cluster.read(reader, &key);
        assert_eq!(cluster.says(seen), "40 mug");
        cluster.wipe(A);
        cluster.run_for(millis(100));
        cluster.take_held();
        cluster.release();
        cluster.save(B, &key, remove(seen, "mug"));
        for retry in adds(40) {
            cluster.save(C, &key, retry);
        }
        assert_eq!(in_the_end(&mut cluster, &key), "nothing");
    }
}

/// Both copies that the read hears have the attempt, and neither disk ever does.
#[test]
fn a_retry_does_not_bring_back_an_item_that_two_memories_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[C]);
    notice_the_cut(&mut cluster, A, &key);
    let old = [A, B].map(|host| cluster.snapshot(host));
    [A, B].into_iter().for_each(|host| cluster.hang_disk(host));
    cluster.begin(A, &key, add_once("mug"));
    cluster.run_for(millis(200));
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 mug");
    old.into_iter().for_each(|disk| cluster.roll_back(disk));
    cluster.heal();
    cluster.settle();
    cluster.save(C, &key, remove(seen, "mug"));
    cluster.save(C, &key, add_once("mug"));
    assert_eq!(in_the_end(&mut cluster, &key), "nothing");
}

#[test]
fn an_owners_read_compares_a_few_receipts_in_its_first_round() {
    let key = cart("k");
    let mut cluster = with_retries_on_one_owner(&key, adds(5));
    cluster.hold_if_any(|it| {
        it.may_bring_rows() || it.shares_records() || it.is(Kind::AskForReceipts)
    });
    assert_eq!(read_strictly(&mut cluster, C, &key, 2), "5 mug");
}

/// C has missed more receipts than the read has fetched.
#[test]
fn a_read_repair_brings_no_row_without_its_receipts() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold(|it| it.perhaps().is_background() || (it.to == C && it.carries_write()));
    for write in adds(300) {
        cluster.save(A, &key, write);
    }
    assert_eq!(read_strictly(&mut cluster, B, &key, 3), "300 mug");
    cluster.run_for(seconds(1));
    assert!(cluster.counters().get("read_repairs") > 0);
    cluster.isolate(&[C]);
    cluster.save(C, &key, on_one_node(add_once("mug")));
    assert!(cluster.stored(C, &key).quantity(b"mug") <= 300);
}

#[test]
fn a_keyed_write_takes_no_more_messages_than_a_plain_one_and_few_more_bytes() {
    let [plain, keyed] = [false, true].map(|is_keyed| {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        cluster.save(A, &key, add("pen", 1));
        cluster.run_for(seconds(5));
        let sent = Rc::new(Cell::new((0, 0)));
        let total = sent.clone();
        cluster.watch(move |item| {
            if item.is_work() && item.traffic == Traffic::Request {
                total.update(|(count, bytes)| (count + 1, bytes + item.bytes()));
            }
        });
        for mut write in adds(100) {
            write.idempotency_key.take_if(|_| !is_keyed);
            cluster.save(A, &key, write);
            cluster.run_for(millis(50));
        }
        sent.get()
    });
    assert_eq!((plain.0, keyed.0), (400, 400));
    assert!(
        keyed.1 < plain.1 + 100 * 2 * 48,
        "{keyed:?} against {plain:?}"
    );
}
