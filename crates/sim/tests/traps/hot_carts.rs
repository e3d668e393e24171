//! A busy cart's row stays small.

use cartwheel_protocol::Traffic;
use cartwheel_sim::{add, cart, millis, seconds, set};

use crate::{nine, three};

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
fn lowering_again_and_again_leaves_one_dead_run_behind_one_live() {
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
