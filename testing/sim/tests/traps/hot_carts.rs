//! A busy cart's row stays small.

use cartwheel_checker::Write;
use cartwheel_protocol::Traffic;
use cartwheel_sim::{add, cart, millis, remove, seconds, set};

use crate::{neighbours, nine, three};

#[test]
fn adds_to_many_lines_through_many_coordinators_extend_a_few_runs() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let mut runs = Vec::new();
    for _ in 0..2 {
        for number in 0..450 {
            cluster.begin(number % 9, &key, add(&format!("item{}", number % 5), 1));
            cluster.run_for(millis(1));
        }
        cluster.finish();
        runs.push(cluster.stored(a, &key).run_count());
    }
    assert_eq!(runs[0], runs[1]);
    assert!(runs[0] <= 3 * 5 * 3, "three issuers, five lines, three runs each: {runs:?}");
}

#[test]
fn setting_again_and_again_leaves_one_superseded_run_behind_one_live() {
    let (key, (mut cluster, [a, ..])) = (cart("k"), three());
    for _ in 0..50 {
        cluster.save(a, &key, add("mug", 3));
        let seen = cluster.read(a, &key);
        cluster.save(a, &key, set(seen, "mug", 2));
    }
    cluster.finish();
    assert_eq!(cluster.stored(a, &key).run_count(), 2);
}

#[test]
fn retries_cost_a_hot_cart_nothing() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let keyed = |number| Write { idempotency_key: Some(number), ..add("mug", 1) };
    for batch in 0..20 {
        // Each batch repeats some of the last one's, and one of its own.
        let numbers = (20 * batch..20 * batch + 25).chain([20 * batch + 24]);
        let writes =
            Vec::from_iter(numbers.map(|number| cluster.begin(batch as usize % 9, &key, keyed(number))));
        writes.into_iter().for_each(|write| _ = cluster.wait(write));
        cluster.run_for(millis(50));
    }
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "405 mug");
    let row = cluster.stored(a, &key);
    assert!(row.run_count() <= 3 && row.aliased_spans().count() == 0, "one run for each issuer: {row:?}");
}

#[test]
fn nor_does_a_coordinator_that_is_cut_off_from_the_owners() {
    // One of these is the key's first fallback, and the other gets its dots from that one.
    for neighbour in 0..2 {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        let coordinator = neighbours(&cluster, owners[0])[neighbour];
        cluster.cut(&[coordinator], &owners);
        let mut sizes = Vec::new();
        for _ in 0..3 {
            for _ in 0..20 {
                cluster.save(coordinator, &key, add("mug", 1));
                cluster.run_for(millis(500));
            }
            let seen = cluster.read(owners[0], &key);
            cluster.save(owners[0], &key, remove(seen, "mug"));
            sizes.push(cluster.stored(owners[0], &key).run_count());
        }
        cluster.finish();
        assert!(sizes[0] <= 2 && sizes[2] == sizes[0], "{sizes:?} runs");
    }
}

/// Each merge walks all of the row's aliases, so a merge for each twin would cost their square.
#[test]
fn twins_that_come_together_are_merged_together() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let [second, third] = neighbours(&cluster, c);
    cluster.isolate(&[c, second, third]);
    for number in 0..300 {
        for side in [a, c] {
            cluster.begin(side, &key, Write { idempotency_key: Some(number), ..add("mug", 1) });
        }
    }
    cluster.run_for(seconds(10));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "300 mug");
    let merges = cluster.counters().get("twins_aliased");
    assert!((1..30).contains(&merges), "{merges} merges");

    let seen = cluster.read(a, &key);
    cluster.save(a, &key, set(seen, "mug", 300));
    cluster.finish();
    assert_eq!(cluster.stored(a, &key).aliased_spans().count(), 0);
}

#[test]
fn a_copy_that_gets_half_the_writes_asks_for_the_whole_row() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    let mut most = 0;
    for number in 0..300 {
        // It is not sent again, either.
        cluster.hold(move |packet| packet.to == c && packet.kind == "store");
        cluster.save(a, &key, add("mug", 1));
        let first = cluster.take_held().into_iter().rfind(|packet| packet.traffic == Traffic::Request);
        first.filter(|_| number % 2 == 0).into_iter().for_each(|packet| cluster.deliver(packet));
        most = most.max(cluster.stored(c, &key).run_count());
    }
    cluster.run_for(seconds(1));
    assert!(cluster.counters().get("backfills") > 0 && most < 40, "{most} runs");
    cluster.finish();
}
