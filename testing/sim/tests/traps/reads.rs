//! What a read tells the API beside its answer: that it needs more memory, and when its row last changed.

use std::time::Duration;

use cartwheel_checker::Outcome;
use cartwheel_sim::{add, cart};

use crate::{neighbours, nine};

#[test]
fn a_read_without_the_memory_ends_at_the_first_copy_that_is_too_large() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(a, &key, add(&"x".repeat(1000), 1));
    cluster.hold_if_any(move |item| item.answers_read() && [b, c].contains(&item.from));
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
