//! An owner fetches a hint only if it may lack something of it.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Revert, Shape, add, cart, millis, seconds};

/// One owner of a cart with a line is cut off, and known to be. It is the last.
fn outage() -> (Cluster, Key, [Host; 3]) {
    let shape = Shape {
        nodes_per_dc: 2,
        repair_interval: seconds(3600),
        ..Shape::default()
    };
    let (mut cluster, key) = (Cluster::settled(shape, 0), cart("k"));
    let owners: [Host; 3] = cluster.owners(&key).try_into().unwrap();
    cluster.save(owners[0], &key, add("mug", 1));
    cluster.run_for(seconds(5));
    cluster.isolate(&owners[2..]);
    for _ in 0..2 {
        cluster.save(owners[0], &key, add("pen", 1));
        cluster.run_for(seconds(5));
    }
    (cluster, key, owners)
}

#[test]
fn owners_fetch_no_hint_whose_deltas_they_were_sent() {
    let (mut cluster, key, [home, ..]) = outage();
    let before = cluster.counters();
    for _ in 0..20 {
        cluster.save(home, &key, add("pen", 1));
        cluster.run_for(millis(400));
    }
    cluster.run_for(seconds(5));
    let grown = |name| cluster.counters().get(name) - before.get(name);
    assert_eq!((grown("hints_stored"), grown("rows_fetched")), (20, 0));
    cluster.finish();
}

#[test]
fn an_owner_that_has_only_the_last_delta_of_a_hint_fetches_it() {
    let (mut cluster, key, [home, other, _]) = outage();
    cluster.hold(move |item| (item.from, item.to) == (home, other) && item.may_bring_rows());
    for item in ["ink", "cap"] {
        cluster.begin(home, &key, add(item, 1));
        cluster.run_for(millis(60));
    }
    let last = (cluster.take_held().into_iter()).rfind(|item| item.carries_write());
    cluster.deliver(last.unwrap());
    cluster.run_for(millis(10));
    cluster.crash(home);
    cluster.run_for(seconds(5));
    let row = cluster.stored(other, &key);
    assert!(row.has_line(b"cap") && row.has_line(b"ink"), "{row:?}");
}

#[test]
fn an_owner_that_returns_fetches_a_row_and_none_of_its_hints() {
    let (mut cluster, key, [home, other, away]) = outage();
    for via in [home, other] {
        cluster.save(via, &key, add("ink", 1));
        cluster.run_for(seconds(5));
    }
    let before = cluster.counters();
    cluster.mend_all();
    cluster.run_for(seconds(20));
    assert_eq!(cluster.stored(away, &key), cluster.stored(home, &key));
    let grown = |name| cluster.counters().get(name) - before.get(name);
    assert_eq!((grown("rows_fetched"), grown("rows_released")), (1, 2));
    cluster.finish();
}

/// As after three minutes at the target's rate, the logs no longer reach back to the cut.
#[test]
fn an_owner_that_must_walk_the_trees_fetches_none_of_its_hints() {
    for idle_share in [1.0, 0.0] {
        let shape = Shape {
            nodes_per_dc: 2,
            partitions: 256,
            least_log_bytes: 1024,
            ..Shape::default()
        };
        let mut cluster = Cluster::settled(shape, 0);
        let keys = Vec::from_iter((0..200).map(|it| cart(&it.to_string())));
        let fill = |cluster: &mut Cluster, item| {
            for key in &keys {
                cluster.begin(cluster.owners(key)[0], key, add(item, 1));
                cluster.run_for(millis(20));
            }
            cluster.run_for(seconds(5));
        };
        fill(&mut cluster, "mug");
        cluster.isolate(&[2, 5]);
        for item in ["pen", "ink", "cap", "box"] {
            fill(&mut cluster, item);
        }
        (cluster.hosts()).for_each(|it| cluster.set_idle_share(it, idle_share));
        let before = cluster.counters();
        cluster.mend_all();
        cluster.run_for(seconds(30));
        for key in &keys {
            let [home, _, away]: [Host; 3] = cluster.owners(key).try_into().unwrap();
            assert_eq!(cluster.stored(away, key), cluster.stored(home, key));
        }
        let grown = |name| cluster.counters().get(name) - before.get(name);
        assert!(grown("cursors_unknown") >= 256 && grown("rows_released") >= 200);
        assert_eq!(grown("handoff_sent_bytes"), 0);
    }
}

#[test]
fn an_owner_that_returns_fetches_the_hints_that_the_others_have_lost_unawares() {
    let (mut cluster, key, [home, other, away]) = outage();
    let pasts = [home, other].map(|host| (host, outage().0));
    cluster.save(home, &key, add("ink", 1));
    cluster.run_for(seconds(5));

    cluster.mend_all();
    // They meet nobody who could tell them of the revert.
    for (host, past) in pasts {
        let rest = Vec::from_iter(cluster.hosts().filter(|it| ![host, away].contains(it)));
        cluster.cut(&[host], &rest);
        cluster.cut(&rest, &[host]);
        cluster.revert(host, past, Revert::ClockGoesBack);
    }

    cluster.run_for(seconds(30));
    assert!(cluster.stored(away, &key).has_line(b"ink"));
}
