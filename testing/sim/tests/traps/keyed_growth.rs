//! Idempotency keys leave a busy cart little, through cuts, stalls and resent writes.

use cartwheel_checker::Write;
use cartwheel_sim::{Cluster, add, cart, millis, remove, seconds};

use crate::known_issues::{B, C, cluster_of, in_the_end};

const FAR_SIDE: [usize; 2] = [C, C + 3];

fn keyed(item: &str, number: u64) -> Write {
    Write {
        idempotency_key: Some(number),
        ..add(item, 1)
    }
}

/// Each of the large side's two stand-ins is sent only one home's writes.
#[test]
fn a_stand_in_does_not_grow_with_the_edits_of_a_cart_that_has_many_receipts() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let (owners, mut numbers) = (cluster.owners(&key), 0..);
    for number in numbers.by_ref().take(2100) {
        cluster.begin(owners[0], &key, keyed("hat", number));
        cluster.run_for(millis(1));
    }
    cluster.run_for(seconds(2));
    cluster.isolate(&FAR_SIDE);
    cluster.run_for(seconds(5));
    let sizes = [(); 2].map(|()| {
        for number in numbers.by_ref().take(200) {
            let [adder, editor] = [0, 1].map(|it| owners[(number as usize / 2 + it) % 2]);
            cluster.save(adder, &key, keyed("mug", number));
            let seen = cluster.read(adder, &key);
            let editor = if number % 2 == 0 { adder } else { editor };
            cluster.save(editor, &key, remove(seen, "mug"));
        }
        let stand_ins = owners[..2].iter().map(|it| (it + 3) % 6);
        let sizes = stand_ins.map(|it| cluster.row_on_disk(it, &key).encode().len());
        sizes.max().unwrap()
    });
    assert!(sizes[1] < sizes[0] + 100, "{sizes:?} bytes");
    assert_eq!(in_the_end(&mut cluster, &key), "2100 hat");
}

/// Beyond the cut, every other add is removed on the large side, with a context that has its receipt.
fn remove_across_a_cut(cluster: &mut Cluster, numbers: std::ops::Range<u64>) {
    let key = cart("k");
    let [near, _, far] = cluster.owners(&key)[..] else {
        unreachable!()
    };
    for number in numbers {
        let item = ["mug", "pen"][number as usize % 2];
        cluster.save(far, &key, keyed(item, number));
        let seen = cluster.read(far, &key);
        if item == "mug" {
            cluster.save(near, &key, remove(seen, item));
        }
        cluster.save(far, &key, remove(seen, item));
        // No later context has room for its receipt.
        for filler in 0..20 {
            cluster.begin(far, &key, keyed("hat", 1000 * (1 + number) + filler));
        }
        cluster.run_for(millis(50));
    }
}

#[test]
fn receipts_that_edits_bring_across_a_cut_make_few_islands_and_still_end_retries() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let near = cluster.owners(&key)[0];
    cluster.isolate(&FAR_SIDE);
    cluster.run_for(seconds(5));
    remove_across_a_cut(&mut cluster, 0..100);
    let islands = cluster.stored(near, &key).receipts().spans().len();
    assert!(islands < 25, "{islands} islands");

    // The last retry meets its receipt only as a copy, which a stand-in has handed on.
    let other = cluster.owners(&key)[1];
    cluster.save(near, &key, keyed("mug", 98));
    assert!(!cluster.shows(near, &key).contains("mug"));
    let cuts = cluster.isolate(&[other]);
    cluster.run_for(seconds(5));
    remove_across_a_cut(&mut cluster, 100..101);
    cluster.crash(near);
    cuts.into_iter().for_each(|it| cluster.mend(it));
    cluster.run_for(seconds(20));
    cluster.save(other, &key, keyed("mug", 100));
    assert!(!cluster.shows(other, &key).contains("mug"));
    cluster.start(near);
    assert_eq!(in_the_end(&mut cluster, &key), "2020 hat");
}

#[test]
fn the_gap_of_a_keyed_write_that_has_failed_over_closes_with_its_line() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = crate::nine(&key);
    let [entry, _] = crate::neighbours(&cluster, home);
    cluster.save(home, &key, keyed("mug", 0));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    cluster.save(entry, &key, keyed("mug", 1));
    cluster.release();
    cluster.save(home, &key, keyed("mug", 2));
    cluster.run_for(seconds(1));
    let seen = cluster.read(home, &key);
    assert_eq!(cluster.says(seen), "3 mug");
    assert_eq!(cluster.stored(home, &key).gaps(), 1);
    cluster.save(home, &key, remove(seen, "mug"));
    cluster.run_for(seconds(1));
    cluster.save(home, &key, keyed("pen", 3));
    cluster.save(entry, &key, keyed("mug", 1));
    cluster.finish();
    let row = cluster.stored(home, &key);
    assert_eq!((row.gaps(), row.receipts().gaps().count()), (0, 0));
    assert_eq!(cluster.shows(home, &key), "1 pen");
}

#[test]
fn so_does_that_of_one_which_was_refused_and_resent_elsewhere() {
    let key = cart("k");
    let (mut cluster, [home, other, _]) = crate::nine(&key);
    let [_, entry] = crate::neighbours(&cluster, home);
    cluster.save(home, &key, keyed("mug", 0));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    let write = cluster.begin(entry, &key, keyed("mug", 1));
    assert!(cluster.run_until(seconds(1), |it| !it.held().is_empty()));
    cluster.isolate(&[entry]);
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.release();
    cluster.heal();
    cluster.save(other, &key, keyed("mug", 1));
    cluster.save(home, &key, keyed("mug", 2));
    cluster.run_for(seconds(5));
    let seen = cluster.read(home, &key);
    assert_eq!(cluster.says(seen), "3 mug");
    cluster.save(home, &key, remove(seen, "mug"));
    cluster.run_for(seconds(2));
    cluster.save(home, &key, keyed("pen", 3));
    cluster.finish();
    assert_eq!(cluster.stored(home, &key).gaps(), 0);
}

#[test]
fn gaps_that_no_owner_can_fill_are_seldom_asked_for() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = crate::nine(&key);
    let [entry, _] = crate::neighbours(&cluster, home);
    let mut numbers = 0..;
    let mut add_to_all = |cluster: &mut Cluster, host| {
        let mut write = keyed("mug", numbers.next().unwrap());
        (write.changes).extend((0..30).flat_map(|it| add(&format!("item{it}"), 1).changes));
        cluster.save(host, &key, write);
    };
    (0..2).for_each(|_| add_to_all(&mut cluster, home));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    add_to_all(&mut cluster, entry);
    cluster.release();
    for _ in 0..40 {
        add_to_all(&mut cluster, home);
        cluster.run_for(millis(100));
    }
    assert!(cluster.stored(home, &key).gaps() > 24);
    let backfills = cluster.counters().get("backfills");
    assert!(backfills <= 12, "{backfills} backfills");
}

#[test]
fn a_cart_gains_few_twins_from_adds_that_all_go_through_two_data_centers() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    for number in 0..1000 {
        let first = number as usize % 6;
        for entry in [first, (first + 1 + number as usize / 6 % 2) % 6] {
            cluster.begin(entry, &key, keyed("mug", number));
        }
        cluster.run_for(millis(10));
    }
    cluster.run_for(seconds(1));
    let aliases = cluster
        .stored(cluster.owners(&key)[0], &key)
        .aliases()
        .count();
    assert!(aliases < 50, "{aliases} aliases");
    assert_eq!(cluster.shows(B, &key), "1000 mug");

    // Writes go on without the owner that numbers them, and are no longer referred once twins have stopped.
    let first = cluster.owners(&key)[0];
    cluster.crash(first);
    for entry in (0..6).filter(|it| *it != first) {
        cluster.save(entry, &key, keyed("pen", 2000 + entry as u64));
    }
    cluster.start(first);
    cluster.run_for(seconds(60));
    let referred = cluster.counters().get("writes_referred");
    (0..6).for_each(|it| _ = cluster.save(it, &key, keyed("pen", 3000 + it as u64)));
    assert_eq!(cluster.counters().get("writes_referred"), referred);
    assert_eq!(in_the_end(&mut cluster, &key), "1000 mug, 11 pen");
}
