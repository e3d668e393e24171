//! A change counts twice, or counts in part.

use cartwheel_checker::{Change, OperationId, Outcome, Read, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, cart, object, put, remove, seconds, set};

use super::{A, B, C, add_once, cluster_of, in_the_end, on_every_owner, read_strictly};
use crate::may_bring_rows;

/// A alone has a write, and shows it to a degraded read before its disk is lost. Returns that read.
fn show_and_lose(cluster: &mut Cluster, key: &Key, write: Write, shown: &str) -> OperationId {
    cluster.store_only_on_coordinator(A, key, write);
    let seen = cluster.read(A, key);
    assert_eq!(cluster.says(seen), format!("{shown} (degraded)"));
    cluster.wipe(A);
    cluster.mend_all();
    seen
}

#[test]
#[should_panic = "a removed item is back for good"]
fn a_retry_does_not_bring_back_an_item_that_only_a_degraded_read_of_a_lost_disk_showed() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let seen = show_and_lose(&mut cluster, &key, add_once("mug"), "1 mug");
    cluster.save(B, &key, remove(seen, "mug"));
    cluster.save(C, &key, add_once("mug"));
    let left = in_the_end(&mut cluster, &key);
    assert_eq!(left, "nothing", "a removed item is back for good");
}

/// The first attempt is on A and B, and the retry on B and C. B has lost its disk in between, and A's copy of the retry is slow.
#[test]
#[should_panic = "a retry counts twice"]
fn a_strict_read_does_not_count_a_retry_twice_after_a_wipe() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold(|packet| packet.to == C && may_bring_rows(packet));
    cluster.save(A, &key, add_once("mug"));
    cluster.run_for(seconds(5));
    cluster.take_held();
    cluster.release();
    cluster.settle();
    cluster.wipe(B);
    cluster.start(B);
    cluster.settle();

    cluster.hold(|packet| packet.to == A && may_bring_rows(packet));
    cluster.save(C, &key, add_once("mug"));
    let shown = read_strictly(&mut cluster, C, &key, 3);
    assert_ne!(shown, "2 mug", "a retry counts twice");
}

/// B and C are a majority, so their record is settled, and repair brings A their row without it. A's own record is still on its way.
#[test]
#[should_panic = "the owner that was cut off counts both attempts"]
fn a_degraded_read_just_after_a_heal_does_not_count_a_retry_twice() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.store_only_on_coordinator(A, &key, add_once("mug"));
    cluster.save(C, &key, add_once("mug"));
    cluster.run_for(seconds(9));
    cluster.hold(|packet| {
        matches!(packet.kind, "deliver" | "share") || (packet.from == A && packet.kind == "fetched")
    });
    cluster.mend_all();
    cluster.run_for(seconds(25));
    cluster.isolate(&[A]);
    let shown = cluster.shows(A, &key);
    assert!(shown.ends_with(" mug (degraded)"), "{shown}");
    assert_eq!(
        shown, "1 mug (degraded)",
        "the owner that was cut off counts both attempts"
    );
}

/// The first page shows the first attempt. The retry then takes dots of its own, which sort into a later page.
#[test]
#[should_panic = "one put is shown on two pages"]
fn a_put_that_is_retried_between_two_pages_is_shown_once() {
    // Twins sort by their issuers, in either order.
    for (first, second) in [(A, C), (C, A)] {
        let (key, mut cluster) = (object("k"), cluster_of(1));
        let attempt = Write {
            idempotency_key: Some(1),
            w: 1,
            ..put(None, "v")
        };
        cluster.hold(move |packet| {
            packet.to == second && (may_bring_rows(packet) || packet.kind == "share")
        });
        cluster.save(first, &key, attempt.clone());
        for name in ["large1", "large2", "large3"] {
            cluster.save(first, &key, put(None, name));
        }
        let mut page = cluster.read(B, &key);
        cluster.save(second, &key, attempt);
        cluster.finish();

        let mut shown = cluster.says(page);
        while let Some(Outcome::Shown { more: true, .. }) = cluster.outcome(page) {
            let next = Read {
                r: 3,
                page: Some(page),
                ..Read::default()
            };
            page = cluster.read_with(B, &key, next);
            shown += &cluster.says(page);
        }
        let copies = shown.matches("1 v").count();
        assert!(copies > 0, "{shown}");
        assert_eq!(copies, 1, "one put is shown on two pages");
    }
}

#[test]
#[should_panic = "half of a request was applied"]
fn an_edit_after_a_degraded_read_does_not_spread_half_of_a_request() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    let seen = show_and_lose(&mut cluster, &key, swap, "1 pen");
    cluster.save(B, &key, set(seen, "hat", 1));
    let left = in_the_end(&mut cluster, &key);
    assert_ne!(left, "1 hat", "half of a request was applied");
}

/// Every step but the last has its quorum. C misses the swap, and gets the edit, whose context says that the mug is gone.
#[test]
#[should_panic = "half of a request is shown"]
fn a_degraded_read_does_not_show_half_of_a_request_that_a_later_edit_has_spread() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(A, &key, on_every_owner("mug"));
    let mut swap = remove(cluster.read(A, &key), "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.hold(|packet| packet.to == C && may_bring_rows(packet));
    cluster.save(A, &key, swap);
    let seen = cluster.read(A, &key);
    assert_eq!(cluster.says(seen), "1 pen");
    cluster.save(C, &key, set(seen, "hat", 1));
    cluster.isolate(&[C]);
    let shown = cluster.shows(C, &key);
    assert_ne!(shown, "1 hat (degraded)", "half of a request is shown");
}
