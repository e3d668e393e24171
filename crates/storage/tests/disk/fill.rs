//! Entries that are added as finished tables.

use std::ops::{ControlFlow, Range};
use std::sync::atomic::{AtomicU32, Ordering::Relaxed};

use cartwheel_disk::{Batch, Disk, Edit, Fill};
use cartwheel_storage::Storage;

use crate::fixture::{
    Entries, Node, everything, key, open_with_buffer, rows, size, truncate, value,
};

const SHIPPED: u32 = 1000;

fn fill(storage: &Storage, numbers: Range<u32>, is_wanted: bool) {
    let owned = Vec::from_iter(numbers.map(|it| (key(it), value(it, SHIPPED))));
    let fill = Fill {
        entries: &Vec::from_iter(owned.iter().map(|(key, value)| (&key[..], &value[..]))),
        notes: &[b"note"],
        is_wanted: &|| is_wanted,
    };
    storage.fill(&fill).unwrap();
}

fn in_bulk(storage: &Storage) -> Entries {
    let mut entries = Entries::new();
    let mut keep = |key: &[u8], value: &[u8]| {
        entries.insert(key.to_vec().into(), value.to_vec().into());
        ControlFlow::Continue(())
    };
    storage.scan_in_bulk(b"", b"z", &mut keep).unwrap();
    entries
}

fn deleting(number: u32) -> Batch {
    let edits = vec![Edit::Delete { key: key(number) }];
    Batch { edits }
}

#[test]
fn a_fill_hides_no_commit_and_shows_nothing_that_a_salvage_would_lose() {
    let mut node = Node::new();
    let storage = node.open();
    node.commit(&storage, rows([10, 20, 30, 40], 1));
    storage.erase().unwrap();
    node.commit(&storage, deleting(20));
    storage.erase().unwrap();
    node.commit(&storage, rows([50], 1));
    node.commit(&storage, deleting(40));
    fill(&storage, 0..100, false);
    assert_eq!(everything(&storage).unwrap(), node.expected);

    fill(&storage, 0..100, true);
    let added = (0..10).chain(31..40).chain(41..50).chain(51..100);
    (node.expected).extend(added.map(|it| (key(it), value(it, SHIPPED))));
    node.expected.insert("note".into(), "".into());
    assert_eq!(everything(&storage).unwrap(), node.expected);
    assert_eq!(in_bulk(&storage), node.expected);
    drop(storage);
    assert_eq!(everything(&node.open()).unwrap(), node.expected);
    std::fs::remove_file(&node.files("CURRENT")[0]).unwrap();
    assert_eq!(node.recover().1, node.expected);
}

#[test]
fn a_fill_hides_no_commit_that_is_made_meanwhile() {
    const ROWS: u32 = 5000;
    let dir = tempfile::tempdir().unwrap();
    let (storage, round) = (open_with_buffer(dir.path(), 2 << 10), AtomicU32::new(0));
    let written = std::thread::scope(|threads| {
        let writer = threads.spawn(|| {
            let mut written = Vec::new();
            while let round @ ..8 = round.load(Relaxed) {
                let numbers = [0; 20].map(|_| round * ROWS + rand::random_range(..ROWS));
                storage.commit(&rows(numbers, 1)).unwrap();
                written.extend(numbers);
            }
            written
        });
        for first in (0..8).map(|it| it * ROWS) {
            fill(&storage, first..first + ROWS, true);
            round.fetch_add(1, Relaxed);
        }
        writer.join().unwrap()
    });
    let found = everything(&storage).unwrap();
    assert_eq!(found.len(), 8 * ROWS as usize + 1);
    assert!(written.iter().all(|it| found[&key(*it)] == value(*it, 1)));
}

#[test]
fn a_table_that_a_crash_left_half_written_is_deleted() {
    let node = Node::new();
    drop(node.open());
    let draft = node.files("CURRENT")[0].with_file_name("7.import");
    std::fs::write(&draft, "a cart").unwrap();
    node.open();
    assert!(!draft.exists());
}

/// Such a manifest still opens, and its tables still have the last commit.
#[test]
fn a_fill_outlasts_any_damage_to_its_record_in_the_manifest() {
    let mut node = Node::new();
    let storage = node.open();
    node.commit(&storage, rows([500], 1));
    storage.erase().unwrap();
    let before = size(&node.files("MANIFEST")[0]);
    fill(&storage, 0..100, true);
    let expected = everything(&storage).unwrap();
    let backup = tempfile::tempdir().unwrap();
    let backup = backup.path().join("copy");
    storage.backup(&backup).unwrap();
    drop(storage);

    // A record begins with four bytes of checksum, and then its length.
    let lengthen = |manifest: &std::path::Path| {
        let mut bytes = std::fs::read(manifest).unwrap();
        bytes[before as usize + 5] ^= 0x10;
        std::fs::write(manifest, bytes).unwrap();
    };
    let damages: [&dyn Fn(&std::path::Path); 3] = [
        &lengthen,
        &|manifest| truncate(manifest, size(manifest) - 1),
        &|manifest| truncate(manifest, before),
    ];
    for damage in damages {
        for damaged in [node.copy(), Node::copy_of(&backup)] {
            cartwheel_storage::verify(damaged.dir.path()).unwrap();
            damage(&damaged.files("MANIFEST")[0]);
            assert!(cartwheel_storage::verify(damaged.dir.path()).is_err());
            assert!(cartwheel_storage::StoppedDisk::open(damaged.dir.path()).is_err());
            let (storage, found) = damaged.recover();
            assert!(storage.is_salvaged() && !storage.has_unread_files());
            assert_eq!(found, expected);
        }
    }
}
