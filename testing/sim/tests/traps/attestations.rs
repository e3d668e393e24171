//! Edits whose contexts cross a cut leave a busy cart little, and spread no removal that was never saved.

use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, add, cart, remove, seconds};

use crate::known_issues::{C, cluster_of};

const FAR_SIDE: [usize; 2] = [C, C + 3];

pub fn removing(seen: OperationId, items: &[String]) -> Write {
    Write {
        changes: items.iter().cloned().map(Change::Remove).collect(),
        ..remove(seen, "")
    }
}

/// A cluster whose last data center is cut off, and the owners of a key.
fn in_a_cut(key: &Key) -> (Cluster, [usize; 3]) {
    let mut cluster = cluster_of(2);
    let owners = cluster.owners(key).try_into().unwrap();
    cluster.isolate(&FAR_SIDE);
    (cluster, owners)
}

#[test]
fn a_cart_does_not_grow_with_edits_whose_contexts_cross_a_cut() {
    let [control, grown] = [false, true].map(|crosses| {
        let (key, mut cluster) = (cart("k"), cluster_of(2));
        let [near, _, far] = cluster.owners(&key)[..] else {
            unreachable!()
        };
        cluster.isolate(&[C, C + 3]);
        let runs = [0, 1].map(|_| {
            for _ in 0..100 {
                for editor in [near, if crosses { far } else { near }] {
                    cluster.save(near, &key, add("mug", 1));
                    let seen = cluster.read(near, &key);
                    cluster.save(editor, &key, remove(seen, "mug"));
                    let seen = cluster.read(near, &key);
                    cluster.save(near, &key, remove(seen, "mug"));
                }
                cluster.save(near, &key, add("pen", 1));
                let seen = cluster.read(near, &key);
                cluster.save(near, &key, remove(seen, "pen"));
            }
            cluster.row_on_disk(far, &key).run_count()
        });
        runs[1].saturating_sub(runs[0])
    });
    assert!(control <= 5, "{control}");
    assert!(
        grown <= 5,
        "the cart has grown with its edits: {grown} runs"
    );
}

#[test]
fn nor_with_new_items_that_are_removed_on_the_other_side() {
    let key = cart("k");
    let (mut cluster, [near, _, far]) = in_a_cut(&key);
    let mut rounds = 0..;
    let sizes = [(); 2].map(|()| {
        for round in rounds.by_ref().take(30) {
            let items = Vec::from_iter((0..30).map(|it| format!("{round}-{it}")));
            let changes = items.iter().map(|it| Change::Add(it.clone(), 1)).collect();
            cluster.save(
                near,
                &key,
                Write {
                    changes,
                    ..add("", 1)
                },
            );
            let seen = cluster.read(near, &key);
            cluster.save(far, &key, removing(seen, &items[1..]));
            cluster.save(near, &key, removing(seen, &items));
            // A stand-in asks for its owner's row five times a second.
            cluster.run_for(seconds(1) / 4);
        }
        let far_side = FAR_SIDE.map(|it| cluster.row_on_disk(it, &key).encode().len());
        far_side.into_iter().max().unwrap()
    });
    assert!(
        sizes[1] < sizes[0] + 50 && sizes[1] < 1000,
        "{sizes:?} bytes"
    );
    cluster.finish();
}

/// One owner has a swap that was never saved. It is the home of later removals, which are saved without the swap.
#[test]
fn half_of_a_request_that_one_disk_had_is_not_taken_for_saved() {
    let key = cart("k");
    let (mut cluster, [near, other, far]) = in_a_cut(&key);
    cluster.run_for(seconds(5));
    for item in ["mug", "hat"] {
        cluster.save(near, &key, add(item, 1));
    }
    for _ in 0..12 {
        cluster.save(near, &key, add("ink", 1));
        let seen = cluster.read(near, &key);
        cluster.save(near, &key, remove(seen, "ink"));
    }
    let seen = cluster.read(near, &key);
    let mut swap = remove(seen, "mug");
    swap.changes.push(Change::Add("pen".into(), 1));
    cluster.store_only_on_coordinator(near, &key, swap);
    // Until it has been refused.
    cluster.run_for(seconds(30));
    cluster.hold(move |item| item.from == near && item.may_bring_rows());
    cluster.mend_all();
    cluster.isolate(&FAR_SIDE);
    cluster.run_for(seconds(5));
    // Its copies were still on their way.
    cluster.take_held();
    cluster.release();
    cluster.hold(move |item| {
        item.from == near && item.may_bring_rows() && !item.perhaps().carries_write()
    });
    for _ in 0..12 {
        cluster.save(near, &key, remove(seen, "hat"));
    }
    assert!(!cluster.stored(other, &key).has_line(b"pen"));
    cluster.isolate(&[near]);
    let seen = cluster.read(near, &key);
    assert_eq!(cluster.says(seen), "1 pen (degraded)");
    cluster.wipe(near);
    cluster.take_held();

    let many = Vec::from_iter((0..40).map(|it| format!("item{it}")));
    cluster.save(far, &key, removing(seen, &many));
    assert!(cluster.counters().get("burials_settled") > 0);
    cluster.release();
    cluster.finish();
    assert_eq!(cluster.shows(other, &key), "1 mug");
}

/// Every data center is cut off from the others. The middle one has the lines, and misses their swaps.
#[test]
fn an_owner_shows_no_half_of_the_swaps_that_a_third_has_missed() {
    let key = cart("k");
    let (mut cluster, [near, other, far]) = in_a_cut(&key);
    let items = Vec::from_iter((0..20).map(|it| format!("old{it}")));
    for item in &items {
        cluster.save(near, &key, add(item, 1));
    }
    let near_side = [near % 3, near % 3 + 3];
    cluster.isolate(&near_side);
    cluster.run_for(seconds(5));
    for item in &items {
        let mut swap = remove(cluster.read(near, &key), item);
        swap.changes.push(Change::Add(format!("new {item}"), 1));
        cluster.save(near, &key, swap);
    }
    let seen = cluster.read(near, &key);
    let many = Vec::from_iter((0..40).map(|it| format!("item{it}")));
    cluster.save(far, &key, removing(seen, &many));
    cluster.mend_all();
    cluster.isolate(&near_side);
    cluster.run_for(seconds(10));
    cluster.save(far, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    assert_eq!(
        cluster.shows(other, &key).matches("old").count(),
        items.len()
    );
    cluster.finish();
}
