use std::ops::Range;

use bytes::Bytes;
use cartwheel_causal::{Lane, Row, Span};
use cartwheel_ring::{Key, Space};

use super::*;
use crate::store::memory::Memory;
use crate::store::{Digest, Parcel, StoredCarts, layout};

const PARTITION: Partition = Partition(0);

fn cart(number: u32) -> (Key, Row) {
    let (lane, start, end) = (Lane(1), 0, 1);
    let key = Key::new(Space::Cart, &number.to_be_bytes()).unwrap();
    (key, Row::live(b"mug", Span { lane, start, end }))
}

fn add(store: &mut Store, numbers: Range<u32>) {
    for (key, row) in numbers.map(cart) {
        let parcel = Parcel::bare(key, row.encode().into());
        store.merge(&parcel, &row).unwrap();
    }
}

/// Says how many rows that read.
fn grow_fully(store: &mut Store) -> usize {
    let mut all = 0;
    while store.overgrown_leaves() > 0 {
        let mut read = 0;
        store.grow_trees(&mut read).unwrap();
        assert!(read < 3 * ROWS_PER_STEP, "one step read {read} rows");
        all += read;
    }
    all
}

fn stored_leaves(disk: &Memory) -> Vec<(Bytes, Bytes)> {
    let entries = disk.0.lock().unwrap();
    let leaves = entries.iter().filter(|(key, _)| key[0] == layout::LEAVES);
    Vec::from_iter(leaves.map(|(key, value)| (key.clone().into(), value.clone())))
}

/// Whatever the leaves can tell of a stretch is what its rows add up to.
fn check_sums(store: &mut Store, stretch: HashRange) {
    let Some(sum) = store.sum(PARTITION, stretch) else {
        return;
    };
    let mut scanned = (Digest::EMPTY, 0);
    let add = |row: crate::store::Scanned| {
        scanned = (scanned.0 ^ row.digest(), scanned.1 + 1);
        ControlFlow::Continue(())
    };
    store.scan_latest(PARTITION, stretch, add).unwrap();
    assert_eq!(sum, scanned, "{stretch:?}");
    if sum.1 > 1 {
        stretch.parts(1).for_each(|half| check_sums(store, half));
    }
}

#[test]
fn the_same_rows_give_the_same_small_leaves_however_they_came() {
    const ROWS: u32 = 300_000;
    let layout = Memory::default().open().layout;
    let in_bulk = StoredCarts::new(&layout, PARTITION, (0..ROWS).map(cart)).leaves;
    assert!((40..=65).contains(&(ROWS as usize / in_bulk.len())));

    // The first is an older release's disk, which has only whole branches.
    for step in [ROWS, 3000] {
        let disk = Memory::default();
        let (mut store, mut read) = (disk.open(), 0);
        for from in (0..ROWS).step_by(step as usize) {
            add(&mut store, from..from + step);
            disk.sync(&mut store, 0);
            store = disk.open();
            read += grow_fully(&mut store);
        }
        disk.sync(&mut store, 0);
        assert!(stored_leaves(&disk) == in_bulk);
        assert!(read < 2 * ROWS as usize, "{read} rows were read");
    }
}

#[test]
fn leaves_stay_true_through_writes_releases_and_crashes_while_they_are_divided() {
    let (disk, mut rng) = (Memory::default(), fastrand::Rng::with_seed(1));
    let mut store = disk.open();
    add(&mut store, 0..200_000);
    for round in 0..30 {
        disk.sync(&mut store, 0);
        let from = rng.u32(..250_000);
        add(&mut store, from..from + 5000);
        for _ in 0..rng.usize(..40) {
            store.grow_trees(&mut 0).unwrap();
        }
        // Whole leaves are emptied, and at one time the whole tree.
        let first = rng.u32(..) * u32::from(round != 20);
        let last = first.saturating_add(if round == 20 { u32::MAX } else { 1 << 25 });
        let mut released = Vec::new();
        disk.sync(&mut store, 0);
        let note = |row: crate::store::Scanned| {
            released.push((row.digest(), row.key));
            ControlFlow::Continue(())
        };
        (store.scan(PARTITION, HashRange::between(first, last), note)).unwrap();
        for (digest, key) in released {
            store.release(&key, digest).unwrap().unwrap();
        }
        add(&mut store, 0..10);
        if round == 20 || rng.bool() {
            disk.sync(&mut store, 0);
        }
        if rng.bool() {
            store = disk.open();
        }
        if round % 5 == 0 {
            check_sums(&mut store, HashRange::ALL);
        }
    }
    check_sums(&mut disk.open(), HashRange::ALL);
}

#[test]
fn a_leaf_that_does_not_match_its_rows_is_damage() {
    let disk = Memory::default();
    let mut store = disk.open();
    add(&mut store, 0..40_000);
    disk.sync(&mut store, 0);
    (disk.0.lock().unwrap())
        .retain(|key, _| !key.starts_with(&[layout::ROWS, 0, 0, 0]) || key[4] > 99);
    assert!(store.grow_trees(&mut 0).is_err() && store.take_failure().is_some());

    store.adopt(store.recovery(0, crate::message::Id(1)).run(Box::new(disk)));
    assert_eq!(store.overgrown_leaves(), 0);
    check_sums(&mut store, HashRange::ALL);
}
