//! What a read tells the API beside its answer: that it needs more memory, and when its row last changed.

use std::time::Duration;

use cartwheel_checker::Outcome;
use cartwheel_sim::{add, cart};

use crate::{may_bring_rows, neighbours, nine};

#[test]
fn a_read_without_the_memory_ends_at_the_first_copy_that_is_too_large() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(a, &key, add(&"x".repeat(1000), 1));
    cluster.hold(move |packet| packet.kind == "found" && [b, c].contains(&packet.from));
    cluster.limit_reads(Some(1000));
    for coordinator in [a, neighbours(&cluster, a)[0]] {
        let began = cluster.now();
        let read = cluster.read(coordinator, &key);
        assert!(matches!(cluster.outcome(read), Some(Outcome::NotSent)));
        assert!(
            cluster.now() - began < Duration::from_millis(20),
            "it kept the copy while it waited for another"
        );
    }
    cluster.limit_reads(None);
    cluster.finish();
}

#[test]
fn a_read_dates_its_row_no_earlier_than_the_last_write_that_it_shows() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let coordinators = [a, b, neighbours(&cluster, a)[0]];
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(Duration::from_secs(5));

    // One owner's copy stays old, and must not vouch for the others'.
    cluster.hold(move |packet| packet.to == a && may_bring_rows(packet));
    let before = cluster.now();
    cluster.save(b, &key, add("pen", 1));
    cluster.run_for(Duration::from_secs(5));
    for coordinator in coordinators {
        let read = cluster.read(coordinator, &key);
        assert_eq!(cluster.says(read), "1 mug, 1 pen");
        let changed_at = cluster.changed_at(read);
        // The machines' clocks run at different rates.
        assert!(before - changed_at < Duration::from_millis(200));
        assert!(changed_at - before < Duration::from_secs(1), "an unchanged row is known to be so");
    }
    cluster.finish();
}
