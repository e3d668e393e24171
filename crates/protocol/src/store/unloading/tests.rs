use cartwheel_causal::{Lane, Span};
use cartwheel_expiry::Deadline;
use cartwheel_ring::{Key, Space};

use super::*;
use crate::store::memory::Memory;

const ROWS: usize = 600;
const PARTITION: Partition = Partition(0);

fn key(number: usize) -> Key {
    Key::new(Space::Cart, &number.to_be_bytes()).unwrap()
}

fn merge(store: &mut Store, number: usize, row: &Row) {
    let parcel = Parcel::bare(key(number), row.encode().into());
    store.merge(&parcel, row).unwrap();
}

fn add(store: &mut Store, number: usize, item: &str, start: u64) {
    let (lane, end) = (Lane(1 << 40), start + 1);
    merge(
        store,
        number,
        &Row::live(item.as_bytes(), Span { lane, start, end }),
    );
}

fn mugs() -> (Memory, Store) {
    let disk = Memory::default();
    let mut store = disk.open();
    (0..ROWS).for_each(|it| add(&mut store, it, "mug", 0));
    disk.sync(&mut store, 1);
    (disk, store)
}

fn pack((disk, source): &mut (Memory, Store)) -> Vec<Crate> {
    let pending = source.pack(PARTITION, HashRange::ALL, usize::MAX).unwrap();
    let read = source.take_read().unwrap();
    source.read_finished(read.perform(disk));
    vec![pending.take().unwrap()]
}

/// An empty store, the cursor that it has given out, and its chore.
fn unloading(crates: Vec<Crate>) -> (Memory, Store, Commit, cartwheel_disk::Read) {
    let disk = Memory::default();
    let mut store = Store::new(disk.open().layout, 1 << 20);
    let recovery = store.recovery(1 << 20, crate::message::Id(1));
    store.adopt(recovery.run(Box::new(disk.clone())));
    add(&mut store, 0, "pen", 1);
    store.unload(PARTITION, HashRange::ALL, crates);
    assert!(store.take_read().is_none(), "its note is not on disk");
    let cursor = disk.sync(&mut store, 2);
    let read = store.take_read().unwrap();
    (disk, store, cursor, read)
}

fn assert_leaves_are_right(disk: &Memory, store: &mut Store) {
    disk.sync(store, 3);
    let mut digests = Vec::new();
    let visit = |row: crate::store::Scanned| {
        digests.push(row.digest());
        ControlFlow::Continue(())
    };
    store.scan(PARTITION, HashRange::ALL, visit).unwrap();
    let right = (digests.len() as u64, Digest::of_all(digests));
    for store in [store, &mut disk.open()] {
        assert_eq!((store.row_count(PARTITION), store.root(PARTITION)), right);
    }
}

#[test]
fn leaves_count_each_row_once_whenever_it_is_written_or_found_missing() {
    let (disk, mut store, _, read) = unloading(pack(&mut mugs()));
    add(&mut store, 1, "pen", 1);
    assert!(store.row(&key(2)).unwrap().is_empty() && store.row(&key(3)).unwrap().is_empty());
    let finished = read.perform(&disk);
    [2, 4, ROWS]
        .into_iter()
        .for_each(|it| add(&mut store, it, "pen", 1));
    store.read_finished(finished);
    add(&mut store, 3, "pen", 1);

    assert!(
        [3, 4, 5]
            .iter()
            .all(|it| store.row(&key(*it)).unwrap().has_line(b"mug"))
    );
    assert!((0..5).all(|it| store.row(&key(it)).unwrap().has_line(b"pen")));
    let left_over = store.take_unloaded().unwrap().left_over;
    assert_eq!(
        Vec::from_iter(left_over.into_iter().map(|it| it.key)),
        [key(0)]
    );
    assert_leaves_are_right(&disk, &mut store);
}

/// A pull that has seen the row does not fetch it.
#[test]
fn a_shipped_row_that_has_been_seen_is_not_replaced_after_an_earlier_read_has_missed_it() {
    let (disk, mut store, _, fill) = unloading(pack(&mut mugs()));
    let mut hold = crate::store::Hold::new(cartwheel_disk::Urgency::Client);
    (store.staging.cold).miss_entry(&layout::row_entry(store.id_of(&key(1))));
    store.hold_misses(&mut hold, crate::Time::default());
    let missed = store.take_read().unwrap().perform(&disk);
    store.drop_unheld_reads();
    fill.perform(&disk);
    assert!(store.row(&key(1)).unwrap().has_line(b"mug"));
    store.read_finished(missed);
    store.keys.clear();
    add(&mut store, 1, "pen", 1);
    assert!(store.row(&key(1)).unwrap().has_line(b"mug"));
}

#[test]
fn a_cursor_from_before_an_unloading_is_no_good_even_after_a_crash() {
    for crashes in [false, true] {
        let (disk, mut store, cursor, read) = unloading(pack(&mut mugs()));
        let finished = read.perform(&disk);
        match crashes {
            true => store = disk.open(),
            false => store.read_finished(finished),
        }
        assert_leaves_are_right(&disk, &mut store);
        for store in [&store, &disk.open()] {
            assert_eq!(store.row_count(PARTITION), ROWS as u64);
            assert!(store.is_unlogged_after(PARTITION, cursor));
            assert!(!store.is_unlogged_after(PARTITION, store.head().unwrap()));
        }
    }
}

#[test]
fn a_chore_that_outlives_its_disk_adds_no_row() {
    let (disk, mut store, _, read) = unloading(pack(&mut mugs()));
    store.close();
    let mut store = disk.open();
    store.read_finished(read.perform(&disk));
    assert_leaves_are_right(&disk, &mut store);
}

#[test]
fn a_cart_that_is_unloaded_falls_due() {
    let mut source = mugs();
    let end = Deadline::At(Timestamp(1000));
    let expire = |it: &cartwheel_expiry::Moment| vec![it.assigning(end)];
    let delta = crate::store::feed::stories::delta(&source.1.row(&key(7)).unwrap(), 10, expire);
    merge(&mut source.1, 7, &delta);
    source.0.sync(&mut source.1, 2);
    let (disk, mut store, _, read) = unloading(pack(&mut source));
    store.read_finished(read.perform(&disk));
    let from = crate::store::DueCursor::at(Timestamp(0));
    let due = store.due_from(&from, 2).unwrap().pop().unwrap();
    assert_eq!(store.earliest_due(), Some(due.time));
    assert_eq!(store.key_of_due(&due).unwrap(), Some(key(7)));
}

#[test]
fn a_crate_that_is_damaged_gives_only_rows_that_make_sense() {
    let [whole] = pack(&mut mugs()).try_into().unwrap();
    for place in (0..whole.packed.len()).step_by(97) {
        let mut packed = whole.packed.to_vec();
        packed[place] ^= 0x55;
        let packed = packed.into();
        let (disk, mut store, _, read) = unloading(vec![Crate { packed, ..whole }]);
        store.read_finished(read.perform(&disk));
        assert!((0..ROWS).all(|it| store.row(&key(it)).is_ok()));
        assert_leaves_are_right(&disk, &mut store);
    }
}
