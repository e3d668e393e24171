use std::collections::BTreeSet;

use cartwheel_causal::{Actor, Allocation, Timestamp};
use cartwheel_ring::{Member, Space};

use super::*;
use crate::idempotency::KeyedRequest;
use crate::store::memory::Memory;
use crate::store::{Digest, Parcel};
use crate::{Node, Settings};

fn cart() -> Key {
    Key::new(Space::Cart, b"k").unwrap()
}

fn id(request: u32) -> [u8; 16] {
    u128::from(request).to_le_bytes()
}

/// The `counter`th attempt that an issuer has numbered. It adds one mug.
fn attempt(issuer: u64, counter: u64, request: u32) -> Receipt {
    let lane = Actor::from_random((1 + issuer) << 56).lane(0);
    let dot = Dot { lane, counter };
    Receipt {
        dot,
        request: KeyedRequest::of_hashes(id(request), 7),
        allocation: Allocation {
            spans: [dot.span()].into(),
            timestamp: Timestamp(1_800_000_000_000 + 40 * counter),
        },
    }
}

fn delta(receipt: &Receipt) -> Parcel {
    let receipts = Receipts::new(vec![receipt.clone()], Dots::default());
    let row = Row::live(b"mug", receipt.allocation.spans[0]).with_receipts(receipts.dots());
    Parcel {
        receipts,
        ..Parcel::bare(cart(), row.encode().into())
    }
}

fn keep(store: &mut Store, parcel: &Parcel) {
    keep_at(Level::NEWEST, store, parcel);
}

fn keep_at(level: Level, store: &mut Store, parcel: &Parcel) {
    let aliases = store
        .file_receipts(level, &parcel.key, &parcel.receipts)
        .unwrap();
    let row = parcel.open().unwrap().merge(&aliases);
    store.merge(parcel, &row).unwrap();
}

/// Says whether that was the last page.
fn pull_page(puller: &mut Store, source: &mut Store) -> bool {
    let held = puller.receipt_dots(&cart()).unwrap();
    let (parcel, rest) = source.parcel(&cart(), Dot::FIRST, &held).unwrap();
    keep(
        puller,
        &postcard::from_bytes(&postcard::to_stdvec(&parcel).unwrap()).unwrap(),
    );
    rest.is_none()
}

fn mugs(store: &mut Store) -> u64 {
    store.row(&cart()).unwrap().quantity(b"mug")
}

/// Pulls break off after any page, and disks are put back to any earlier state of any node.
#[test]
fn each_copy_counts_each_request_once_whatever_it_has_been_given() {
    for seed in 0..300 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut disks: [Memory; 4] = Default::default();
        let mut stores = disks.each_ref().map(Memory::open);
        let (mut attempts, mut old_disks) = (Vec::new(), vec![Memory::default()]);
        for step in 0..120 {
            let (node, other) = (rng.usize(..4), rng.usize(..4));
            match rng.u8(..12) {
                0..4 => {
                    let new = attempt(node as u64, step, step as u32 / 8 + rng.u32(..3));
                    keep(&mut stores[node], &delta(&new));
                    attempts.push(new);
                }
                4..9 if let Ok([puller, source]) = stores.get_disjoint_mut([node, other]) => {
                    while !pull_page(puller, source) && rng.bool() {}
                }
                9 => {
                    disks[node] = old_disks[rng.usize(..old_disks.len())].copy();
                    stores[node] = disks[node].open();
                }
                _ => {
                    if step % 5 == 0 {
                        stores[node].undo_bales(false);
                    }
                    stores[node].sweep_receipts(|_| Some(step));
                    disks[node].sync(&mut stores[node], step);
                    old_disks.push(disks[node].copy());
                }
            }
            let row = stores[node].row(&cart()).unwrap();
            let seen = attempts.iter().filter(|it| it.is_seen_by(&row));
            let requests = BTreeSet::from_iter(seen.map(|it| it.request));
            assert_eq!(row.quantity(b"mug"), requests.len() as u64, "seed {seed}");
        }
    }
}

#[test]
fn a_row_travels_without_the_values_that_have_aged_out() {
    let disk = Memory::default();
    let (mut source, mut puller) = (disk.open(), Memory::default().open());
    keep(&mut source, &delta(&attempt(0, 0, 0)));
    for step in 0..=2 * STEPS_PER_GENERATION {
        disk.sync(&mut source, 0);
        source.age_receipts(Time::default() + AGEING_STEP * step, || false);
    }
    keep(&mut source, &delta(&attempt(0, 1, 1)));
    disk.sync(&mut source, 0);
    assert!(pull_page(&mut puller, &mut source));
    assert_eq!(puller.row(&cart()).unwrap(), source.row(&cart()).unwrap());
    let mut known = |request| {
        puller
            .attempts(Partition(0), attempt(0, 0, request).request.id)
            .unwrap()
            .len()
    };
    assert_eq!([known(0), known(1)], [0, 1]);
}

#[test]
fn a_salvaged_row_fetches_again_a_receipt_that_has_lost_either_entry() {
    for lost in [layout::ATTEMPTS, layout::RECEIPTS] {
        let disk = Memory::default();
        let (mut damaged, mut whole) = (disk.open(), Memory::default().open());
        keep(&mut whole, &delta(&attempt(0, 0, 0)));
        pull_page(&mut damaged, &mut whole);
        disk.sync(&mut damaged, 0);
        disk.entries().retain(|entry, _| entry[0] != lost);
        disk.entries().insert(layout::AUDITING.into(), Bytes::new());
        let mut salvaged = disk.open();
        pull_page(&mut salvaged, &mut whole);
        keep(&mut salvaged, &delta(&attempt(1, 0, 0)));
        assert_eq!(mugs(&mut salvaged), 1);
    }
}

#[test]
fn a_receipt_among_others_takes_under_26_bytes() {
    let receipts = Vec::from_iter((0..1000).map(|it| attempt(0, it, it as u32)));
    let packed = idempotency::pack(&receipts);
    assert!(packed.len() < 26_000, "{}", packed.len());
    assert_eq!(idempotency::unpack(&packed), Some(receipts));
}

/// As format 5 left it after so many adds.
fn old_disk(issuer: u64, adds: u32) -> Memory {
    let disk = Memory::default();
    let mut store = disk.open();
    let span = Span {
        end: adds.into(),
        ..attempt(issuer, 0, 0).dot.span()
    };
    keep(
        &mut store,
        &Parcel::bare(cart(), Row::live(b"mug", span).encode().into()),
    );
    disk.sync(&mut store, 0);
    for request in 0..adds {
        let allocation = attempt(issuer, request.into(), request).allocation;
        let records = vec![(store.nameless(&cart()), id(request), Digest(7), allocation)];
        let entry = [&b"i\0\0\0\0\0\0"[..], &id(request)].concat();
        disk.entries()
            .insert(entry, postcard::to_stdvec(&records).unwrap().into());
    }
    disk
}

#[test]
fn old_records_are_known_while_they_are_turned_and_then_travel_with_their_row() {
    const ADDS: u32 = 2000;
    let disk = old_disk(0, ADDS);
    let has_old_records = || disk.entries().keys().any(|it| it[0] == layout::OLD_RECORDS);
    let mut upgraded = disk.open();
    disk.sync(&mut upgraded, 1);
    assert!(has_old_records(), "all were turned at once");
    for request in 0..ADDS {
        let first = attempt(0, request.into(), request);
        let known = upgraded.attempts(Partition(0), first.request.id).unwrap();
        assert_eq!(known[0].allocation, first.allocation);
    }
    for _ in 0..8 {
        upgraded.turn_old_records(Time::default());
        disk.sync(&mut upgraded, 2);
    }
    assert!(!has_old_records());

    let mut empty = Memory::default().open();
    while !pull_page(&mut empty, &mut upgraded) {}
    for request in (0..ADDS).step_by(50) {
        keep(&mut empty, &delta(&attempt(1, request.into(), request)));
    }
    assert_eq!(mugs(&mut empty), ADDS.into());
}

/// If two nodes gave their old records the same dots, neither would ask for the other's.
#[test]
fn twins_that_first_meet_after_an_upgrade_count_once() {
    let [mut east, mut west] = [0, 1].map(|issuer| {
        let (disk, me) = (old_disk(issuer, 1), Member::new("node", "east"));
        let settings = Settings::new(me, Memory::default().open().layout.clone());
        let seed = fastrand::Rng::with_seed(issuer).u64(..);
        let mut node = Node::new(settings, Box::new(disk.clone()), seed, Time::default());
        disk.apply(node.take_batch().unwrap().edits);
        disk.open()
    });
    while !pull_page(&mut east, &mut west) {}
    assert_eq!(mugs(&mut east), 1);
}

#[test]
fn recent_receipts_are_given_without_the_disk_and_older_ones_from_it() {
    let disk = Memory::default();
    let mut store = disk.open();
    let all = Vec::from_iter((0..40).map(|it| attempt(0, it, it as u32)));
    all.iter().for_each(|it| keep(&mut store, &delta(it)));
    disk.sync(&mut store, 0);
    let held = store.receipt_dots(&cart()).unwrap();
    let first = |store: &mut Store, wanted: &Dots, most| {
        let receipts = store.receipts(&cart(), &held, wanted, most).unwrap();
        receipts.values().to_vec()
    };
    for most in [1, 30, 40] {
        assert_eq!(first(&mut store, &held, most), all[..most]);
    }

    let tag = layout::RECEIPTS;
    (store.staging).drop_range(vec![tag].into(), vec![tag + 1].into());
    disk.sync(&mut store, 1);
    assert_eq!(first(&mut store, &held.latest(8), 8), all[32..]);
}

fn in_bulk(issuer: u64, requests: std::ops::Range<u32>) -> Parcel {
    let all = requests.map(|it| attempt(issuer, it.into(), it));
    Parcel::of_receipts(cart(), Receipts::new(all.collect(), Dots::default()))
}

fn entries_with(disk: &Memory, tag: u8) -> usize {
    disk.entries().keys().filter(|it| it[0] == tag).count()
}

#[test]
fn receipts_that_come_in_bulk_take_one_entry_by_id_until_there_is_time_and_are_known_throughout() {
    for (level, bales) in [(Level::V13, 0), (Level::V14, 2)] {
        let disk = Memory::default();
        let mut store = disk.open();
        keep_at(level, &mut store, &in_bulk(0, 0..100));
        keep_at(level, &mut store, &in_bulk(0, 100..200));
        disk.sync(&mut store, 0);
        assert_eq!(entries_with(&disk, layout::BALES), bales);
        assert_eq!(entries_with(&disk, layout::ATTEMPTS), 200 - 100 * bales);

        let mut store = disk.open();
        keep(&mut store, &delta(&attempt(1, 0, 7)));
        for step in 1..4 {
            for request in 0..201 {
                let known = store.attempts(Partition(0), attempt(0, 0, request).request.id);
                let expected = usize::from(request < 200) + usize::from(request == 7);
                assert_eq!(known.unwrap().len(), expected, "{request}");
            }
            store.undo_bales(false);
            store.force_batch();
            disk.sync(&mut store, step);
            if step == 2 {
                store = disk.open();
            }
        }
        assert_eq!(entries_with(&disk, layout::BALES), 0);
        assert_eq!(entries_with(&disk, layout::ATTEMPTS), 200);
    }
}

#[test]
fn a_busy_rows_receipts_share_entries_by_dot_in_whatever_order_they_come() {
    for seed in 0..100 {
        let (disk, mut rng) = (Memory::default(), fastrand::Rng::with_seed(seed));
        let all = (0..160).map(|it| attempt(it % 2, it / 2, it as u32));
        let (mut all, mut store) = (Vec::from_iter(all), disk.open());
        all.chunks_mut(1 + seed as usize)
            .for_each(|it| rng.shuffle(it));
        all.iter().for_each(|it| keep(&mut store, &delta(it)));
        disk.sync(&mut store, 0);
        assert!(seed > 0 || entries_with(&disk, layout::RECEIPTS) < 40);

        let mut store = disk.open();
        let held = store.receipt_dots(&cart()).unwrap();
        let found = store.receipts(&cart(), &held, &held, usize::MAX).unwrap();
        all.sort();
        assert_eq!(found.values(), all, "seed {seed}");
    }
}

/// Once some have been dropped from memory, nothing tells which of them every owner has.
#[test]
fn a_lone_copys_context_has_its_latest_receipts_but_for_those_known_to_be_everywhere() {
    let disk = Memory::default();
    let mut store = disk.open();
    let all = Vec::from_iter((0..6).map(|it| attempt(0, it, it as u32)));
    let batches = Vec::from_iter(all.iter().map(|it| {
        keep(&mut store, &delta(it));
        disk.sync(&mut store, 0);
        store.synced_batch()
    }));
    let in_context = |store: &mut Store, everywhere| {
        let (row, digest) = (store.row(&cart()).unwrap(), store.digest(&cart()).unwrap());
        let records = store.receipts_for_context(&cart(), (&row, digest), everywhere);
        idempotency::from_context(&records.unwrap())
    };
    assert_eq!(in_context(&mut store, batches[3]), all[4..]);
    assert_eq!(in_context(&mut store, batches[5]), []);
    assert_eq!(in_context(&mut store, None), all);
    store.recent_receipts.forget();
    assert_eq!(in_context(&mut store, batches[3]), all);

    keep(&mut store, &delta(&attempt(0, 6, 6)));
    disk.sync(&mut store, 0);
    let synced = store.synced_batch();
    (0..400).for_each(|_| store.sweep_receipts(|_| synced));
    assert_eq!(store.recent_receipts.bytes(), 0);
    keep(&mut store, &delta(&attempt(0, 7, 7)));
    assert_eq!(in_context(&mut store, None), [attempt(0, 7, 7)]);
}

#[test]
fn the_receipts_in_memory_are_bounded_while_an_owner_is_away() {
    let disk = Memory::default();
    let mut store = disk.open();
    for number in 0..20_000_u32 {
        let key = Key::new(Space::Cart, &number.to_le_bytes()).unwrap();
        let receipts = Receipts::new(vec![attempt(0, 0, number)], Dots::default());
        store.file_receipts(Level::NEWEST, &key, &receipts).unwrap();
        if number % 100 == 0 {
            disk.sync(&mut store, 0);
            store.sweep_receipts(|_| None);
        }
    }
    assert!((1 << 20..=2_200_000).contains(&store.recent_receipts.bytes()));
}
