//! An edit after a revert has the dot of a forgotten write, which has been removed. It must not just take away what it replaced.

use cartwheel_checker::{Change, Write};
use cartwheel_sim::{Cluster, Revert, add, cart, millis, object, put, remove, seconds, set};

use crate::known_issues::{answer_to, in_the_end};

/// The other owners refuse the set, but its home has merged it by then. Its dot is that of a mug which has been removed.
#[test]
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
            cluster.run_for(millis(50));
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

/// Its dot is that of a forgotten sibling, which has been replaced.
#[test]
fn a_put_that_is_refused_after_its_data_center_is_reverted_takes_nothing_away() {
    let mut rescues = 0;
    for key in ["k", "l", "m", "n"].map(object) {
        let snapshot = || {
            let mut cluster = crate::unseen_reverts::at_snapshot(&cart("other"), 3);
            let home = cluster.owners(&key)[0];
            let nothing = cluster.read(home, &key);
            let first = cluster.save(home, &key, put(Some(nothing), "first"));
            cluster.run_for(seconds(1));
            assert!(cluster.run_until(seconds(1), |it| it.can_snapshot_machine(home)));
            (cluster, nothing, first)
        };
        let (mut cluster, nothing, first) = snapshot();
        let [home, far, _] = cluster.owners(&key)[..].try_into().unwrap();
        let sibling = cluster.save(home, &key, put(Some(nothing), "sibling"));
        cluster.save(far, &key, put(Some(sibling), "later"));
        revert_the_near_nodes(&mut cluster, || snapshot().0);
        let answer = answer_to(&mut cluster, home, &key, put(Some(first), "second"));
        assert_eq!(answer, "refused");
        let versions = in_the_end(&mut cluster, &key);
        let is_whole = ["1 first, 1 later", "1 later, 1 second"].contains(&&versions[..]);
        assert!(is_whole, "a saved put is lost: {versions}");
        rescues += cluster.counters().get("dot_collisions");
    }
    assert!(rescues > 0);
}

/// No dot is issued twice here. One owner has missed a write of two changes, and has the removal of its first.
#[test]
fn a_write_that_was_under_way_at_a_snapshot_does_not_outlive_its_removal() {
    let key = cart("k");
    let snapshot = || {
        let mut cluster = crate::unseen_reverts::at_snapshot(&key, 3);
        let [home, _, lagging] = cluster.owners(&key)[..].try_into().unwrap();
        let seen = cluster.read(home, &key);
        cluster.hold(move |it| {
            it.to == lagging
                && ((it.from == home && it.carries_write()) || it.perhaps().is_background())
        });
        let changes = vec![Change::Set("mug".into(), 5), Change::Remove("pen".into())];
        cluster.begin(
            home,
            &key,
            Write {
                w: 3,
                changes,
                ..set(seen, "mug", 5)
            },
        );
        cluster.run_for(millis(100));
        assert!(cluster.run_until(millis(100), |it| it.can_snapshot_machine(home)));
        cluster
    };
    let mut cluster = snapshot();
    let [home, other, _] = cluster.owners(&key)[..].try_into().unwrap();
    let seen = cluster.read(other, &key);
    assert_eq!(cluster.says(seen), "5 mug");
    cluster.save(
        other,
        &key,
        Write {
            w: 3,
            ..remove(seen, "mug")
        },
    );
    cluster.run_for(millis(100));
    cluster.take_held();
    cluster.revert(home, snapshot(), Revert::ClockGoesBack);
    cluster.run_for(seconds(2));
    cluster.release();
    assert_eq!(
        in_the_end(&mut cluster, &key),
        "nothing",
        "a removed line is back"
    );
}

/// The set's context is from before the mug, so only the other owners can tell.
#[test]
fn a_refused_set_whose_context_has_never_seen_its_dot_takes_nothing_away() {
    let mut rescues = 0;
    for key in ["k", "l", "m", "n"].map(cart) {
        let mut cluster = crate::unseen_reverts::at_snapshot(&key, 3);
        let [home, far, _] = cluster.owners(&key)[..].try_into().unwrap();
        let early = cluster.read(home, &key);
        cluster.save(home, &key, add("mug", 1));
        let seen = cluster.read(far, &key);
        cluster.save(far, &key, remove(seen, "mug"));
        revert_the_near_nodes(&mut cluster, || crate::unseen_reverts::at_snapshot(&key, 3));
        let answer = answer_to(&mut cluster, home, &key, set(early, "pen", 5));
        assert_eq!(answer, "refused");
        let cart = in_the_end(&mut cluster, &key);
        assert!(cart.contains("pen"), "a saved write is lost: {cart}");
        rescues += cluster.counters().get("dot_collisions");
    }
    assert!(rescues > 0);
}

/// They are stopped first, since a message that was still on its way would give the revert away.
fn revert_the_near_nodes(cluster: &mut Cluster, snapshot: impl Fn() -> Cluster) {
    let near = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 0));
    cluster.run_for(seconds(3));
    near.iter().for_each(|it| cluster.crash(*it));
    cluster.run_for(millis(50));
    for host in near {
        cluster.revert(host, snapshot(), Revert::ClockGoesBack);
    }
}
