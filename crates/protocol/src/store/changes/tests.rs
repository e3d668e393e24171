use super::*;
use crate::store::memory::Memory;

impl Memory {
    /// Syncs a batch that logs so many changes.
    fn commit(&self, store: &mut Store, changes: u64) -> Commit {
        for number in 0..changes {
            let hash = *u128::from(number).to_le_bytes().first_chunk().unwrap();
            let partition = Partition(0);
            store
                .changes
                .note(RowId { partition, hash }, Digest(number), 0);
        }
        self.sync(store, changes)
    }
}

#[test]
fn a_log_that_nobody_pulls_stays_within_its_bound_and_forgets_its_oldest_commits() {
    let disk = Memory::default();
    let mut store = disk.open();
    let commits = Vec::from_iter((0..300).map(|_| disk.commit(&mut store, 10_000)));
    let least = Settings::LEAST_LOG_BYTES;
    let stored: usize = (disk.0.lock().unwrap().iter())
        .map(|(key, value)| key.len() + value.len())
        .sum();
    assert!(
        (least..=least + least / TRIMS + (1 << 20)).contains(&(stored as u64)),
        "{stored}"
    );
    for mut store in [store, disk.open()] {
        assert_eq!(store.head(), commits.last().copied());
        assert!(store.change_log_bytes().abs_diff(stored as u64) < 2000);
        assert!(!store.has_commit(commits[0]).unwrap());
        assert!(store.has_commit(commits[200]).unwrap());
    }
}

#[test]
fn a_cursor_outlasts_the_trimming_of_all_that_it_covers_and_a_restart() {
    let disk = Memory::default();
    let mut store = disk.open();
    let [first, cursor] = [3, 100].map(|changes| disk.commit(&mut store, changes));
    store.trim_through(cursor);
    disk.commit(&mut store, 0);
    let mut store = disk.open();
    assert!(disk.commit(&mut store, 1).place > cursor.place);
    assert!(store.has_commit(cursor).unwrap() && !store.has_commit(first).unwrap());
}

#[test]
fn two_trimmings_in_one_batch_leave_no_commit_before_a_gap() {
    let disk = Memory::default();
    let mut store = disk.open();
    let [first, _, third, _] = [3; 4].map(|changes| disk.commit(&mut store, changes));
    store.trim_through(first);
    store.trim_through(third);
    disk.commit(&mut store, 0);
    let mut store = disk.open();
    assert!(store.has_commit(third).unwrap() && !store.has_commit(first).unwrap());
}

#[test]
fn a_row_whose_change_is_forgotten_counts_as_no_older_than_what_is_remembered() {
    let mut store = Memory::default().open();
    let (partition, hash) = (Partition(0), [0; 12]);
    for batch in 0..3 * RECENT_DIGESTS as u64 {
        store
            .changes
            .note(RowId { partition, hash }, Digest(batch), batch);
    }
    assert!(
        (1..3 * RECENT_DIGESTS as u64).all(|batch| !store.has_had_since(Digest(batch), batch - 1))
    );
    assert!(store.has_had_since(Digest(1), RECENT_DIGESTS as u64));
}
