//! A degraded read counts a retry once, and its context takes no removal across a cut without the receipt.

use cartwheel_checker::{Read, Request, Write};
use cartwheel_sim::{Cluster, Kind, Shape, add, cart, millis, object, put, remove, seconds, set};

use crate::known_issues::{A, B, C, shape};
use crate::sharing::{add_once, adds, cluster_of, keyed, notice_the_cut, on_one_node};
use crate::{neighbours, nine};

fn of_owners(r: u8) -> Read {
    Read {
        r,
        ..Read::default()
    }
}

/// The reader is no owner, so no answer brings it a receipt. The far side is cut off again before it can be asked for one.
#[test]
fn a_degraded_read_between_two_cuts_counts_a_retry_once() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [reader, other] = neighbours(&cluster, a);
    let side = [a, reader, other];
    cluster.isolate(&side);
    for home in [a, c] {
        notice_the_cut(&mut cluster, home, &key);
        cluster.save(home, &key, add_once("mug"));
    }
    cluster.hold(move |it| it.perhaps().may_bring_write() || it.is(Kind::AskForReceipts));
    cluster.mend_all();
    cluster.run_for(seconds(3));

    let read = cluster.submit(reader, &key, Request::Read(of_owners(2)));
    cluster.run_for(millis(100));
    cluster.isolate(&side);
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug (degraded)");
    cluster.finish();
}

#[test]
fn a_read_counts_retries_once_among_more_receipts_than_it_can_fetch_at_once() {
    const ADDS: u64 = 8300;
    let unwatched = Shape {
        watches_disks: false,
        ..shape(1)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    cluster.isolate(&[C]);
    for write in adds(ADDS) {
        cluster.begin(A, &key, write.clone());
        cluster.begin(C, &key, on_one_node(write));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(10));
    cluster.hold(|item| item.perhaps().carries_write() || item.answers_pull());
    cluster.mend_all();
    cluster.run_for(seconds(30));
    for reader in [A, C] {
        let read = cluster.read_with(reader, &key, of_owners(3));
        assert_eq!(cluster.says(read), format!("{ADDS} mug"));
    }
}

/// The first attempt and its removal stay on C. A later edit takes the end of that attempt to the side that has the retry.
#[test]
fn an_edit_from_beyond_a_cut_ends_the_retry_of_an_add_that_was_removed_there() {
    for reads_again in [false, true] {
        let (key, mut cluster) = (cart("k"), cluster_of(3));
        let [a, _, c] = cluster.owners(&key).try_into().unwrap();
        let [one, other] = neighbours(&cluster, c);
        cluster.save(
            a,
            &key,
            Write {
                w: 3,
                ..add("pen", 1)
            },
        );
        cluster.isolate(&[c, one, other]);
        for home in [a, c] {
            cluster.save(home, &key, add_once("mug"));
        }
        cluster.run_for(seconds(1));
        let seen = cluster.read(c, &key);
        let mut seen = cluster.save(c, &key, remove(seen, "mug"));
        if reads_again {
            seen = cluster.read(c, &key);
        }
        cluster.save(a, &key, set(seen, "mug", 5));
        assert_eq!(cluster.shows(a, &key), "5 mug, 1 pen");
        cluster.finish();
    }
}

#[test]
fn so_does_one_that_follows_a_removal_on_one_node() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let [one, other] = neighbours(&cluster, c);
    let on_one_node = |write| Write { w: 1, ..write };
    cluster.isolate(&[c, one, other]);
    cluster.save(c, &key, on_one_node(add_once("mug")));
    let seen = cluster.read_with(
        c,
        &key,
        cartwheel_checker::Read {
            r: 1,
            ..Default::default()
        },
    );
    let seen = cluster.save(c, &key, on_one_node(remove(seen, "mug")));
    assert_eq!(cluster.says(seen), "saved");
    cluster.save(a, &key, add_once("mug"));
    cluster.save(a, &key, set(seen, "mug", 5));
    assert_eq!(cluster.shows(a, &key), "5 mug");
    cluster.finish();
}

/// Two disks have the first attempt, and both are beyond the cut from its replacement.
#[test]
fn a_degraded_context_has_the_receipts_that_two_owners_showed() {
    let (key, mut cluster) = (object("k"), cluster_of(1));
    let once = Write {
        idempotency_key: Some(1),
        ..put(None, "old")
    };
    cluster.isolate(&[C]);
    cluster.save(A, &key, once.clone());
    cluster.save(C, &key, on_one_node(once));
    cluster.run_for(seconds(3));
    let seen = cluster.read_with(B, &key, of_owners(3));
    cluster.save(C, &key, on_one_node(put(Some(seen), "new")));
    assert_eq!(cluster.shows(C, &key), "1 new (degraded)");
    cluster.finish();
}

/// The same for a cart, whose context has no other reason to carry them.
#[test]
fn a_degraded_context_of_a_cart_has_the_receipts_that_two_owners_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[C]);
    cluster.save(A, &key, add_once("mug"));
    cluster.save(C, &key, on_one_node(add_once("mug")));
    cluster.run_for(seconds(3));
    let seen = cluster.read_with(B, &key, of_owners(3));
    cluster.save(C, &key, on_one_node(remove(seen, "mug")));
    assert_eq!(cluster.shows(C, &key), "nothing (degraded)");
    cluster.finish();
}

/// Copies that differ are merged by other code than those that agree.
#[test]
fn a_degraded_context_of_differing_copies_has_the_receipts_that_both_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[C]);
    cluster.save(A, &key, add_once("mug"));
    cluster.save(C, &key, on_one_node(add_once("mug")));
    cluster.run_for(seconds(3));
    let cuts = cluster.isolate(&[B]);
    cluster.save(A, &cart("other"), on_one_node(add("cap", 1)));
    cluster.run_for(seconds(3));
    cluster.save(A, &key, on_one_node(add("pen", 1)));
    cluster.hold(|it| it.means(cartwheel_protocol::Meaning::AnswersPull));
    cuts.into_iter().for_each(|it| cluster.mend(it));
    cluster.run_for(seconds(5));
    assert!(!cluster.stored(B, &key).has_line(b"pen"));
    let seen = cluster.read_with(B, &key, of_owners(3));
    assert_eq!(cluster.says(seen), "1 mug, 1 pen (degraded)");
    cluster.save(C, &key, on_one_node(remove(seen, "mug")));
    assert_eq!(cluster.shows(C, &key), "nothing (degraded)");
    cluster.release();
    cluster.finish();
}

/// A stand-in misses every other add, so it asks the owner for its row. Then the stand-ins alone reach the owner that has the retry.
#[test]
fn a_stand_in_hands_over_no_attempt_of_a_hot_cart_without_its_receipt() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let stand_ins = neighbours(&cluster, a);
    let far_side = [&[c][..], &neighbours(&cluster, c)].concat();
    cluster.isolate(&far_side);
    let away = cluster.isolate(&stand_ins);
    for home in [a, c] {
        notice_the_cut(&mut cluster, home, &key);
        cluster.save(home, &key, add_once("hat"));
    }
    for write in adds(2200).skip(2) {
        cluster.begin(a, &key, write);
        cluster.run_for(millis(1));
    }
    away.into_iter().for_each(|cut| cluster.mend(cut));
    cluster.isolate(&[&[a][..], &stand_ins].concat());
    cluster.run_for(seconds(20));
    cluster.hold(move |it| it.to == stand_ins[0] && it.carries_write());
    for _ in 0..80 {
        cluster.save(a, &key, add("pen", 1));
    }
    for item in cluster.take_held().into_iter().step_by(2) {
        cluster.deliver(item);
    }
    cluster.run_for(seconds(1));
    assert!(cluster.counters().get("backfills") > 0);
    cluster.mend_all();
    cluster.isolate(&[&far_side[..], &stand_ins].concat());
    cluster.release();
    cluster.run_for(seconds(60));
    let shown = cluster.shows(c, &key);
    assert!(
        shown.starts_with("1 hat") && shown.contains("pen"),
        "{shown}"
    );
}

/// Each side has 8,300 adds that the other lacks, of which 8,200 are retries.
#[test]
fn reads_after_a_long_split_show_both_sides_writes_once() {
    let unwatched = Shape {
        watches_disks: false,
        ..shape(1)
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched, 0));
    cluster.isolate(&[C]);
    for (here, there) in adds(8300).zip(adds(8400).skip(100)) {
        cluster.begin(A, &key, here);
        cluster.begin(C, &key, on_one_node(there));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(10));
    cluster.hold(|item| item.perhaps().carries_write() || item.answers_pull());
    cluster.mend_all();
    cluster.run_for(seconds(30));
    cluster.crash(B);
    let read = cluster.read_with(C, &key, of_owners(3));
    assert_eq!(cluster.says(read), "8400 mug (degraded)");
    assert_eq!(cluster.shows(A, &key), "8400 mug");
}

/// The nearest owner dies before it has given its receipts.
#[test]
fn a_degraded_read_has_every_write_of_the_owners_that_are_still_in_reach() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [reader, _] = neighbours(&cluster, a);
    cluster.isolate(&[a]);
    cluster.save(a, &crate::beside(&key, 0), on_one_node(add("pen", 1)));
    notice_the_cut(&mut cluster, c, &key);
    cluster.save(a, &key, on_one_node(add_once("mug")));
    cluster.save(c, &key, keyed(2, add("hat", 1)));
    cluster.hold(move |it| it.perhaps().may_bring_write() || it.is(Kind::AskForReceipts));
    cluster.mend_all();
    cluster.run_for(seconds(3));

    let read = cluster.submit(reader, &key, Request::Read(of_owners(2)));
    cluster.run_for(millis(100));
    cluster.crash(a);
    cluster.hold_if_any(|it| it.may_bring_write());
    for item in cluster.take_held() {
        if item.is(Kind::AskForReceipts) && item.to != a {
            cluster.deliver(item);
        }
    }
    cluster.wait(read);
    let shown = cluster.says(read);
    assert!(shown.starts_with("1 hat"), "{shown}");
}
