//! A home that finds itself reverted keeps the writes that only it has merged.

use cartwheel_sim::{Revert, cart, remove, seconds, set};

use crate::known_issues::{answer_to, in_the_end};

/// The other owners refuse the set, but its home has merged it by then. Its dot is that of a mug which has been removed.
#[test]
#[should_panic = "a saved write is lost"]
fn a_set_that_is_refused_after_its_data_center_is_reverted_takes_nothing_away() {
    // News from another data center may come first, and tell the home.
    ["k", "l", "m", "n"]
        .map(cart)
        .into_iter()
        .for_each(set_after_a_revert);
}

fn set_after_a_revert(key: cartwheel_ring::Key) {
    let mut cluster =
        crate::unseen_reverts::revert_a_data_center(&key, Revert::ClockGoesBack, |cluster| {
            let far = cluster.owners(&key)[1];
            let seen = cluster.read(far, &key);
            cluster.save(far, &key, remove(seen, "mug"));
            cluster.read(far, &key);
            cluster.run_for(seconds(1));
            // A message that was still on its way would give the revert away.
            let near = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 0));
            near.into_iter().for_each(|host| cluster.crash(host));
            cluster.run_for(cartwheel_sim::millis(50));
        });
    let (home, last_read) = (cluster.owners(&key)[0], 4);
    assert_eq!(cluster.says(last_read), "1 pen");
    assert_eq!(
        answer_to(&mut cluster, home, &key, set(last_read, "pen", 5)),
        "refused"
    );
    let cart = in_the_end(&mut cluster, &key);
    assert!(cart.contains("pen"), "a saved write is lost: {cart}");
}
