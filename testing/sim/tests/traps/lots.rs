//! A turn's writes travel together, and each is still saved just when it would be alone.

use cartwheel_checker::Outcome;
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

#[test]
fn a_turns_writes_share_their_messages_on_both_sides_of_a_cut() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let owners = cluster.owners(&cart("0"));
    let keys = (0..).map(|it| cart(&it.to_string()));
    let keys = Vec::from_iter(keys.filter(|it| cluster.owners(it) == owners).take(40));
    let side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(owners[0])),
    );
    cluster.isolate(&side);
    for &home in &owners[..2] {
        cluster.save(home, &keys[0], add("mug", 1));
        cluster.run_for(seconds(3));
        let messages = cluster.count(|item| item.carries_write() || item.confirms_disk());
        let writes = Vec::from_iter(
            keys.iter()
                .map(|key| cluster.begin(home, key, add("pen", 1))),
        );
        for write in writes {
            assert!(matches!(cluster.wait(write), Outcome::Saved { .. }));
        }
        assert!(messages.get() < keys.len(), "{}", messages.get());
    }
    cluster.finish();
}

#[test]
fn a_cold_row_holds_up_no_other_write_of_its_shipment_and_is_not_confirmed_with_them() {
    let shape = Shape {
        nodes_per_dc: 1,
        percent_cold: 0,
        cache_bytes: 0,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    // The cache holds only the last row used, and a new key is found absent with no read.
    let [cold, new] = ["cold", "new"].map(cart);
    cluster.save(0, &cold, add("mug", 1));
    cluster.run_for(millis(50));
    [1, 2].into_iter().for_each(|it| cluster.hang_reads(it));
    let shared = [cold.clone(), new.clone()];
    let shipments = cluster
        .count(move |item| item.is_work() && shared.iter().all(|it| item.carries_rows_of(it)));
    // The next two are numbered together, behind its step.
    cluster.begin(0, &cart("first"), add("pen", 1));
    let writes = [&cold, &new].map(|key| cluster.begin(0, key, add("pen", 1)));
    cluster.run_for(millis(100));
    assert_eq!(shipments.get(), 2);
    assert_eq!(
        writes.map(|it| cluster.outcome(it).is_some()),
        [false, true]
    );
    cluster.finish();
}

/// The oldest may have to be saved twice, and would wait behind all the others.
#[test]
fn writes_that_a_cut_has_stalled_reach_their_stand_ins_a_batch_at_a_time() {
    let keys = Vec::from_iter((0..1000).map(|it| cart(&format!("{{k}}{it}"))));
    let (mut cluster, [.., c]) = crate::nine(&keys[0]);
    let [d, e] = crate::neighbours(&cluster, c);
    cluster.save(c, &keys[0], add("mug", 1));
    cluster.isolate(&[c, d, e]);
    let rows = std::rc::Rc::new(std::cell::Cell::new(0));
    let seen = rows.clone();
    cluster.watch(move |item| {
        if item.to == d && item.carries_write() {
            seen.set(seen.get() + item.rows());
        }
    });
    let began = cluster.now();
    let writes = Vec::from_iter(keys.iter().map(|it| cluster.begin(c, it, add("pen", 1))));
    let (mut most, mut all) = (0, 0);
    while writes.iter().any(|it| cluster.outcome(*it).is_none()) {
        cluster.run_for(millis(4));
        (most, all) = (most.max(rows.get()), all + rows.take());
        assert!(cluster.now() - began < seconds(2));
    }
    assert!(all >= 1000 && most < 200, "{most} of {all} came at once");
    cluster.finish();
}
