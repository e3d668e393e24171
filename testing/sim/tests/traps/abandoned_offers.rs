//! A write whose client has gone leaves no gap in its row.

use cartwheel_causal::Context;
use cartwheel_sim::{add, cart, seconds};

use crate::{neighbours, nine};

#[test]
fn a_write_that_has_asked_two_homes_for_dots_leaves_no_gap_though_its_client_has_gone() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = nine(&key);
    let [entry, _] = neighbours(&cluster, home);
    cluster.save(home, &key, add("mug", 1));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    cluster.hosts().for_each(|host| cluster.hang_disk(host));
    let write = cluster.begin(entry, &key, add("mug", 1));
    cluster.run_for(seconds(3));
    cluster.give_up(write);
    cluster.abandon_requests(entry);
    cluster.hosts().for_each(|host| cluster.mend_disk(host));
    cluster.release();
    cluster.run_for(seconds(3));
    cluster.save(home, &key, add("mug", 1));
    cluster.finish();
    assert_eq!(cluster.stored(home, &key).gaps(), 0);
}

#[test]
fn offers_that_are_not_taken_leave_a_context_no_longer() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = nine(&key);
    let [impatient, _] = neighbours(&cluster, home);
    let mut runs = Vec::new();
    for _ in 0..2 {
        for _ in 0..5 {
            cluster.save(home, &key, add("mug", 1));
            cluster.hold(move |item| item.from == home && item.grants_dots());
            cluster.save(impatient, &key, add("mug", 1));
            cluster.release();
            cluster.run_for(seconds(10));
        }
        runs.push(Context::of(&cluster.stored(home, &key)).run_count());
    }
    assert_eq!(cluster.shows(home, &key), "20 mug");
    assert_eq!(cluster.counters().get("allocations_voided"), 10);
    assert_eq!(runs[0], runs[1]);
}
