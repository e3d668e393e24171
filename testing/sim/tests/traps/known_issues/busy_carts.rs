//! What attestations leave open, and what resent adds leave in a cart that is checked out.

use std::cell::RefCell;

use cartwheel_checker::{Change, Write};
use cartwheel_protocol::Read;
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_sim::{add, cart, remove, seconds};

use super::{A, B, C, cluster_of};
use crate::attestations::removing;
use crate::merge_races::{Door, Errand};

/// With no fault, fifty adds at a time each go through two nodes, in different orders. A checkout then empties the cart.
#[test]
#[should_panic = "the row grows with every resent add"]
fn a_cart_that_is_checked_out_does_not_grow_with_resent_adds() {
    let [control, bytes] = [1, 2].map(|copies| {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        for round in 0..10_u8 {
            for place in 0..50 {
                for (entry, number) in [(A, place), (B, 49 - place)].into_iter().take(copies) {
                    let write = Write {
                        idempotency_key: Some(50 * u64::from(round) + number),
                        ..add(if number % 2 == 0 { "mug" } else { "pen" }, 1)
                    };
                    cluster.begin(entry, &key, write);
                }
            }
            cluster.run_for(seconds(3));
            let checkout = Checkout::of_all(Read::of(key.clone()), [round; 16]);
            let shared = &RefCell::new(&mut cluster);
            let taken = Errand::new(checkout.run(&Door::new(shared, C), round.into())).finish();
            assert_eq!(taken.unwrap().found.decoded.quantity(b"mug"), 25);
        }
        cluster.run_for(seconds(3));
        cluster.row_on_disk(C, &key).encode().len()
    });
    assert!(
        bytes <= control + 500,
        "the row grows with every resent add: {bytes} bytes against {control}"
    );
}

/// The far owner has never had the lines. Stand-ins have, and miss their swaps.
#[test]
#[should_panic = "half of a swap shows"]
fn a_stand_in_shows_no_half_of_the_swaps_that_it_has_missed() {
    swap_lines_that_stand_ins_have(true);
}

/// They stay in reach, but one stood in for an owner that is back.
#[test]
#[should_panic = "half of a swap shows"]
fn a_stand_in_shows_no_half_of_the_swaps_that_had_no_need_of_it() {
    swap_lines_that_stand_ins_have(false);
}

fn swap_lines_that_stand_ins_have(are_cut_off: bool) {
    let items = Vec::from_iter((0..20).map(|it| format!("old{it}")));
    let [control, lines] = [false, true].map(|crosses| {
        let (key, mut cluster) = (cart("k"), cluster_of(3));
        let owners = cluster.owners(&key);
        let [near, other, far] = owners[..] else {
            unreachable!()
        };
        let far_side = vec![far, (far + 3) % 9];
        cluster.isolate(&far_side);
        let cuts = cluster.isolate(&[other]);
        cluster.run_for(seconds(5));
        let mut filling = add("hat", 1);
        (filling.changes).extend(items.iter().map(|it| Change::Add(it.clone(), 1)));
        cluster.save(near, &key, filling);
        let has_row = |it: &_| !owners.contains(it) && !cluster.row_on_disk(*it, &key).is_empty();
        let stand_ins = Vec::from_iter(cluster.hosts().filter(has_row));
        if are_cut_off {
            cluster.isolate(&stand_ins);
        }
        cuts.into_iter().for_each(|it| cluster.mend(it));
        cluster.run_for(seconds(20));
        for item in &items {
            let mut swap = remove(cluster.read(near, &key), item);
            swap.changes.push(Change::Add(format!("new {item}"), 1));
            cluster.save(near, &key, swap);
        }
        let seen = cluster.read(if crosses { near } else { far }, &key);
        let many = Vec::from_iter((0..40).map(|it| format!("item{it}")));
        cluster.save(far, &key, removing(seen, &many));
        let is_stale = |it: &_| !cluster.stored(*it, &key).has_line(b"new old0");
        let stale = Vec::from_iter(stand_ins.into_iter().filter(is_stale));
        cluster.mend_all();
        cluster.isolate(&[far_side, stale].concat());
        cluster.run_for(seconds(20));
        let read = cluster.read(far, &key);
        let shown = cluster.says(read);
        assert!(
            shown.contains("hat") && shown.ends_with("(degraded)"),
            "{shown}"
        );
        shown.matches("old").count()
    });
    assert_eq!(control, items.len());
    assert_eq!(lines, items.len(), "half of a swap shows");
}

/// Every data center is cut off from the others.
#[test]
#[should_panic = "the cart has grown with its edits"]
fn a_cart_does_not_grow_with_edits_whose_contexts_cross_between_lone_owners() {
    let [control, grown] = [false, true].map(|crosses| {
        let (key, mut cluster) = (cart("k"), cluster_of(2));
        let [near, _, far] = cluster.owners(&key)[..] else {
            unreachable!()
        };
        for dc in [A, C] {
            cluster.isolate(&[dc, dc + 3]);
        }
        let bytes = [0, 1].map(|round| {
            for number in 0..50 {
                let item = format!("{round}-{number}");
                cluster.save(near, &key, add(&item, 1));
                let seen = cluster.read(near, &key);
                cluster.save(if crosses { far } else { near }, &key, remove(seen, &item));
                cluster.save(near, &key, remove(seen, &item));
                cluster.save(near, &key, add("pen", 1));
                let seen = cluster.read(near, &key);
                cluster.save(near, &key, remove(seen, "pen"));
            }
            let rows = [near, far].map(|it| cluster.row_on_disk(it, &key).encode().len());
            rows[0].max(rows[1])
        });
        bytes[1].saturating_sub(bytes[0])
    });
    assert!(control <= 100, "{control}");
    assert!(
        grown <= 100,
        "the cart has grown with its edits: {grown} bytes"
    );
}
