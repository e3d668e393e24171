//! Damage is never served, and costs only the entries that it hit.

use std::fs;
use std::path::{Path, PathBuf};

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, DiskError, Edit};
use cartwheel_storage::Storage;
use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};

use crate::fixture::*;

/// The most test rows that one 4 KiB block holds.
const BLOCK_ROWS: usize = 45;

/// A copy of `node` after `harm` has been done to its `file`.
fn harmed(node: &Node, file: &Path, harm: impl FnOnce(&Path)) -> Node {
    let copy = node.copy();
    harm(
        &copy
            .dir
            .path()
            .join(file.strip_prefix(node.dir.path()).unwrap()),
    );
    copy
}

fn delete(file: &Path) {
    fs::remove_file(file).unwrap();
}

/// Ten commits of five rows each, all still in the log alone.
fn node_with_a_log() -> Node {
    let mut node = Node::new();
    let storage = node.open();
    (0..10).for_each(|commit| node.commit(&storage, rows(commit * 5..commit * 5 + 5, 0)));
    node
}

fn is_compressed(table: &Path) -> bool {
    fs::read(table)
        .unwrap()
        .first()
        .is_some_and(|&byte| byte != 0)
}

/// Tables are compressed only by a compaction, which runs when it will, so one round may not be enough.
fn write_until_compressed(
    node: &mut Node,
    buffer_bytes: usize,
    mut round: impl FnMut(&mut Node, &Storage),
) {
    for _ in 0..10 {
        let storage = open_with_buffer(node.dir.path(), buffer_bytes);
        round(node, &storage);
        drop(storage);
        if node.files(".sst").iter().any(|table| is_compressed(table)) {
            return;
        }
    }
    panic!("no table was ever compressed");
}

fn keys(numbers: impl Iterator<Item = u32>) -> Vec<Bytes> {
    numbers.map(key).collect()
}

#[test]
fn a_flipped_bit_in_a_table_costs_at_most_its_block() {
    let mut node = Node::new();
    let table = node.table_of(rows(0..500, 0));
    let (mut random, size) = (SmallRng::seed_from_u64(1), size(&table));
    // Anywhere, and then in the index, the filter and the footer.
    for lowest in [0; 25]
        .into_iter()
        .chain([size - 1_500; 15])
        .chain([size - 53; 10])
    {
        let offset = random.random_range(lowest..size);
        let copy = harmed(&node, &table, |table| flip(table, offset));
        let (storage, found) = copy.recover();
        let lost = copy.lost(&found).len();
        assert!(
            lost <= if lowest == 0 { BLOCK_ROWS } else { 0 },
            "byte {offset} cost {lost} rows"
        );
        assert!(lost == 0 || storage.is_salvaged());
    }
}

#[test]
fn a_read_of_a_bad_block_fails_and_so_does_everything_after_it() {
    let mut node = Node::new();
    let table = node.table_of(rows(0..500, 0));
    flip(&table, size(&table) / 2);
    let storage = node.open();
    let is_bad = |n: &u32| {
        storage
            .get(&key(*n))
            .inspect(|found| assert_eq!(*found, Some(value(*n, 0))))
            .is_err()
    };
    let bad = (0..500).find(is_bad).unwrap();
    assert!(matches!(storage.get(&key(0)), Err(DiskError::Damaged(_))));
    assert!(matches!(
        storage.commit(&rows([0], 1)),
        Err(DiskError::Damaged(_))
    ));

    storage.reopen().unwrap();
    assert!(storage.is_salvaged());
    let lost = node.lost(&everything(&storage).unwrap());
    assert!((1..=BLOCK_ROWS).contains(&lost.len()));
    assert_eq!(lost, keys(bad..bad + lost.len() as u32));
}

#[test]
fn the_scrub_finds_what_the_cache_hides() {
    let harms: [fn(&Path); 3] = [
        |table| flip(table, size(table) / 2),
        |table| truncate(table, 9_000),
        delete,
    ];
    for harm in harms {
        let mut node = Node::new();
        let table = node.table_of(rows(0..500, 0));
        let storage = node.open();
        assert_eq!(everything(&storage).unwrap(), node.expected);
        assert!(scrub(&storage).unwrap() > size(&table) * 9 / 10);
        harm(&table);
        assert!(matches!(scrub(&storage), Err(DiskError::Damaged(_))));
    }
}

/// Damage on the device does not show in pages that were cached before it.
#[test]
fn the_scrub_reads_the_device_and_not_the_page_cache() {
    let from_the_device = || {
        let counts = fs::read_to_string("/proc/thread-self/io").unwrap();
        let bytes = counts
            .lines()
            .find_map(|it| it.strip_prefix("read_bytes: "));
        bytes.unwrap().parse::<u64>().unwrap()
    };
    let mut node = Node::new();
    let table = node.table_of(rows(0..20_000, 0));
    // The usual place for temporary files may be in memory.
    let on_a_device = tempfile::tempdir_in(env!("CARGO_TARGET_TMPDIR")).unwrap();
    fs::remove_dir(&on_a_device).unwrap();
    node.open().backup(&on_a_device).unwrap();
    let storage = open(on_a_device.path());
    assert_eq!(everything(&storage).unwrap(), node.expected);
    let before = from_the_device();
    while !storage.scrub(256 << 10).unwrap().finished_pass {}
    assert!(from_the_device() - before > size(&table) * 9 / 10);
}

#[test]
fn a_table_cut_short_keeps_its_whole_blocks() {
    let mut node = Node::new();
    let table = node.table_of(rows(0..500, 0));
    for (size, kept) in [
        (size(&table) - 1, 500..501),
        (size(&table) / 2, 250 - BLOCK_ROWS..270),
        (0, 0..1),
    ] {
        let copy = harmed(&node, &table, |table| truncate(table, size));
        let (storage, found) = copy.recover();
        assert!(
            storage.is_salvaged() && kept.contains(&found.len()),
            "{} rows in {size} bytes",
            found.len()
        );
        assert_eq!(copy.lost(&found), keys(found.len() as u32..500));
    }
}

#[test]
fn a_missing_table_leaves_the_newest_of_the_rest() {
    let mut node = Node::new();
    node.table_of(rows(0..300, 0));
    let mut batch = rows(100..200, 1);
    batch.edits.push(Edit::Delete { key: key(0) });
    node.table_of(batch);
    let before = node.expected.clone();
    delete(&node.table_of(rows(150..400, 2)));

    let (storage, found) = node.recover();
    assert!(storage.is_salvaged());
    assert_eq!(found, before);
}

#[test]
fn the_log_makes_up_for_a_recent_table() {
    let node = node_with_a_log();
    node.open();
    node.files(".sst").iter().for_each(|table| delete(table));
    assert_eq!(node.recover().1, node.expected);
}

#[test]
fn records_left_from_an_earlier_turn_of_the_log_undo_nothing() {
    let mut node = node_with_a_log();
    // Each start flushes the log, and turns to its other file.
    node.commit(&node.open(), rows(0..50, 1));
    node.commit(&node.open(), Batch::default());
    node.commit(&node.open(), Batch::default());
    node.open();
    node.find_in_log(&value(49, 0));
    delete(&node.files("CURRENT")[0]);
    assert_eq!(node.recover().1, node.expected);
}

#[test]
fn blocks_of_every_size_are_scrubbed_and_salvaged() {
    let mut node = Node::new();
    let mut random = SmallRng::seed_from_u64(2);
    let sizes = (0..20)
        .map(|power| 2 << power)
        .chain((65_400..65_600).step_by(7))
        .chain([0, 1]);
    let put = |(n, size)| Edit::Put {
        key: key(n),
        value: (0..size).map(|_| random.random::<u8>() & 3).collect(),
    };
    node.table_of(Batch {
        edits: (0..).zip(sizes).map(put).collect(),
    });
    scrub(&node.open()).unwrap();
    delete(&node.files("CURRENT")[0]);
    assert_eq!(node.recover().1, node.expected);
}

#[test]
fn compacted_and_compressed_tables_are_scrubbed_and_salvaged() {
    let mut node = Node::new();
    let mut random = SmallRng::seed_from_u64(3);
    write_until_compressed(&mut node, 16 << 10, |node, storage| {
        for version in 0..600 {
            let mut batch = rows((0..30).map(|_| random.random_range(0..10_000)), version);
            batch.edits.push(Edit::Delete {
                key: key(random.random_range(0..10_000)),
            });
            node.commit(storage, batch);
            storage.scrub(10_000).unwrap();
        }
        scrub(storage).unwrap();
    });
    let table = node
        .files(".sst")
        .into_iter()
        .filter(|table| is_compressed(table))
        .max_by_key(|table| size(table))
        .unwrap();

    let headless = harmed(&node, &node.files("CURRENT")[0], delete);
    assert_eq!(headless.recover().1, node.expected);

    let zeroed = harmed(&node, &table, |table| {
        overwrite(table, size(table) / 3, &[0; 512])
    });
    let (storage, found) = zeroed.recover();
    let differing = node
        .expected
        .iter()
        .filter(|(key, value)| found.get(*key) != Some(value))
        .count();
    assert!(
        storage.is_salvaged() && differing <= 2 * BLOCK_ROWS,
        "{differing}"
    );
}

/// If we took a sound block for a bad one, the scrub would start a salvage that drops it.
#[test]
fn no_shape_of_key_or_value_passes_for_damage() {
    let mut node = Node::new();
    let mut random = SmallRng::seed_from_u64(4);
    let mut bytes = |longest_power: u32| -> Bytes {
        let (power, mask) = (
            random.random_range(0..=longest_power),
            [0, 1, 0x80, 0xff][random.random_range(0..4)],
        );
        (0..random.random_range(1..=1 << power))
            .map(|_| random.random::<u8>() & mask)
            .collect()
    };
    write_until_compressed(&mut node, 64 << 10, |node, storage| {
        for _ in 0..300 {
            let edits = (0..8)
                .map(|_| Edit::Put {
                    key: [b"k", &bytes(10)[..]].concat().into(),
                    value: bytes(17),
                })
                .collect();
            node.commit(storage, Batch { edits });
            storage.scrub(200_000).unwrap();
        }
    });
    scrub(&node.open()).unwrap();
    delete(&node.files("CURRENT")[0]);
    assert!(node.recover().1 == node.expected);
}

#[test]
fn a_value_that_mimics_our_files_is_not_believed() {
    let mut stranger = node_with_a_log();
    let log = fs::read(stranger.find_in_log(&value(0, 0)).0).unwrap();
    let table = fs::read(stranger.table_of(rows(0..20, 0))).unwrap();

    // Padded so that the stranger's records start on pages of our log.
    let mut node = Node::new();
    let object = [&[b'x'; PAGE as usize - 50][..], &log, &table].concat();
    let batch = Batch {
        edits: vec![Edit::Put {
            key: "k".into(),
            value: object.into(),
        }],
    };
    node.commit(&node.open(), batch.clone());
    assert_eq!(node.find_in_log(&log[..40]).1 % PAGE, 0);
    let (storage, found) = node.recover();
    assert!(!storage.is_salvaged() && found == node.expected);

    let mut node = Node::new();
    flip(&node.table_of(batch), 100);
    let (storage, found) = node.recover();
    assert!(storage.is_salvaged());
    assert_eq!(found, Entries::new());
}

#[test]
fn a_block_within_a_value_is_not_believed_whatever_befalls_the_block_around_it() {
    let mut stranger = Node::new();
    let forged = fs::read(stranger.table_of(rows(1000..1100, 0))).unwrap();
    let mut batch = rows(0..500, 0);
    batch.edits[250] = Edit::Put {
        key: key(250),
        value: [&[b'x'; 2000][..], &forged].concat().into(),
    };
    let mut node = Node::new();
    let table = node.table_of(batch);
    let bytes = fs::read(&table).unwrap();
    let start = bytes
        .windows(forged.len())
        .position(|it| it == forged)
        .unwrap() as u64;
    let end = start + forged.len() as u64;
    for (has_hole, size, least_kept) in [
        (true, size(&table), 500 - 2 * BLOCK_ROWS),
        (false, end - 1000, 250 - BLOCK_ROWS),
        (false, end, 250 - BLOCK_ROWS),
        (true, end, 250 - 2 * BLOCK_ROWS),
        (true, size(&table) - 1, 250 - 2 * BLOCK_ROWS),
    ] {
        let copy = harmed(&node, &table, |table| {
            truncate(table, size);
            if has_hole {
                overwrite(table, start - 2300, &[0; 512]);
            }
        });
        let (storage, found) = copy.recover();
        assert!(storage.is_salvaged() && !found.contains_key(&key(1000)));
        assert!(found.len() >= least_kept, "{} rows", found.len());
    }
}

#[test]
fn the_blocks_between_several_holes_are_kept() {
    let mut node = Node::new();
    let table = node.table_of(rows(0..20_000, 0));
    (1..9).for_each(|tenth| overwrite(&table, size(&table) / 10 * tenth, &[0; 512]));
    let lost = node.lost(&node.recover().1).len();
    assert!(lost <= 8 * 2 * BLOCK_ROWS, "{lost} rows");
}

#[test]
fn a_torn_last_record_is_no_damage() {
    let mut node = node_with_a_log();
    let before = node.expected.clone();
    node.commit(&node.open(), rows(100..300, 0));
    let (log, offset) = node.find_in_log(&key(100));
    // Pages reach the disk in any order.
    for page in [0, 1, 3] {
        let mut copy = harmed(&node, &log, |log| {
            overwrite(log, (offset / PAGE + page) * PAGE, &[0; PAGE as usize])
        });
        copy.expected = before.clone();
        for version in 1..3 {
            let (storage, found) = copy.recover();
            assert!(!storage.is_salvaged());
            assert_eq!(found, copy.expected);
            copy.commit(&storage, rows([0], version));
        }
    }
}

#[test]
fn a_bad_record_in_the_middle_of_the_log_costs_only_its_commit() {
    let node = node_with_a_log();
    for commit in [0, 4, 8] {
        let (log, offset) = node.find_in_log(&key(commit * 5));
        let start = offset / PAGE * PAGE;
        // Each field of the header, and the changes.
        for offset in [
            start,
            start + 8,
            start + 16,
            start + 24,
            start + 32,
            start + 39,
            offset,
        ] {
            let copy = harmed(&node, &log, |log| flip(log, offset));
            let (storage, found) = copy.recover();
            assert!(storage.is_salvaged());
            assert_eq!(copy.lost(&found), keys(commit * 5..commit * 5 + 5));
        }
    }
}

#[test]
fn a_log_cut_short_or_missing_is_noticed() {
    let node = node_with_a_log();
    let (log, offset) = node.find_in_log(&key(35));
    let cut = harmed(&node, &log, |log| truncate(log, offset / PAGE * PAGE));
    for (copy, kept) in [
        (cut, 35),
        (harmed(&node, &log, |log| truncate(log, 0)), 0),
        (harmed(&node, &log, delete), 0),
    ] {
        let (storage, found) = copy.recover();
        assert!(storage.is_salvaged());
        assert_eq!(copy.lost(&found), keys(kept..50));
    }
}

#[test]
fn a_log_with_no_readable_record_is_noticed() {
    let node = node_with_a_log();
    let (log, _) = node.find_in_log(&key(0));
    for filler in [0, 0xa5] {
        let copy = harmed(&node, &log, |log| {
            overwrite(log, 0, &vec![filler; size(log) as usize])
        });
        assert!(copy.open().is_salvaged());
    }
}

#[test]
fn a_log_lost_under_a_running_node_costs_nothing() {
    let harms: [fn(&Path); 3] = [
        delete,
        |log| truncate(log, 100),
        |log| fs::remove_dir_all(log.parent().unwrap()).unwrap(),
    ];
    for harm in harms {
        let mut node = Node::new();
        let storage = node.open();
        node.commit(&storage, rows(0..50, 0));
        harm(&node.find_in_log(&key(0)).0);
        assert!(matches!(scrub(&storage), Err(DiskError::Damaged(_))));
        storage.reopen().unwrap();
        drop(storage);
        assert_eq!(node.recover().1, node.expected);
    }
}

/// After a crash that would pass for a torn write. But a running node knows what it has confirmed.
#[test]
fn opening_again_never_forgets_a_commit_that_is_still_in_memory() {
    let harms: [fn(&Path, u64); 2] = [flip, |log, _| {
        fs::remove_dir_all(log.parent().unwrap()).unwrap()
    }];
    for harm in harms {
        let mut node = Node::new();
        let storage = node.open();
        (0..3).for_each(|commit| node.commit(&storage, rows([commit], 0)));
        let (log, offset) = node.find_in_log(&key(2));
        harm(&log, offset);
        storage.reopen().unwrap();
        drop(storage);
        assert_eq!(node.recover().1, node.expected);
    }
}

#[test]
fn harm_to_any_other_file_costs_nothing() {
    let mut node = Node::new();
    // Few enough tables that none is compacted, so that any prefix of the manifest makes sense.
    let storage = open_with_buffer(node.dir.path(), 16 << 10);
    (0..5).for_each(|commit| node.commit(&storage, rows(commit * 80..commit * 80 + 100, commit)));
    drop(storage);

    let holds_rows = |file: &PathBuf| {
        file.extension().is_some_and(|sst| sst == "sst") || node.files("commits-").contains(file)
    };
    for file in node.files("").iter().filter(|file| !holds_rows(file)) {
        let check = |harm: &dyn Fn(&Path)| {
            assert!(
                harmed(&node, file, harm).recover().1 == node.expected,
                "{file:?}"
            )
        };
        check(&delete);
        let samples = if node.files("MANIFEST").contains(file) {
            30
        } else {
            3
        };
        for offset in (0..size(file)).step_by((size(file) / samples).max(1) as usize) {
            check(&|file| flip(file, offset));
            check(&|file| truncate(file, offset));
        }
    }
}

#[test]
fn it_stays_salvaged_until_the_next_commit() {
    let node = node_with_a_log();
    delete(&node.files("CURRENT")[0]);
    for _ in 0..3 {
        assert!(node.open().is_salvaged());
    }
    let storage = node.open();
    storage.commit(&Batch::default()).unwrap();
    assert!(!storage.is_salvaged());
    drop(storage);
    for _ in 0..2 {
        assert!(!node.open().is_salvaged());
    }
}

/// Puts the bytes back in the file of that name, wherever a salvage has moved it.
fn mend(folder: &Path, file: &Path, bytes: &[u8]) {
    fs::write(folder.join(file.file_name().unwrap()), bytes).unwrap();
}

#[test]
fn a_device_that_gives_nothing_but_wrong_bytes_is_waited_for() {
    let mut node = Node::new();
    let folder = node.table_of(rows(0..500, 0)).parent().unwrap().to_owned();
    let sound = contents(&folder);
    for (file, bytes) in &sound {
        overwrite(&folder.join(file), 0, &vec![0xa5; bytes.len()]);
    }
    let storage = node.open();
    assert!(matches!(storage.reopen(), Err(DiskError::Unreadable(_))));
    assert!(storage.get(&key(0)).is_err());

    for (file, bytes) in &sound {
        mend(&folder.with_added_extension("damaged"), file, bytes);
    }
    storage.reopen().unwrap();
    assert_eq!(everything(&storage).unwrap(), node.expected);
    assert!(storage.kept_originals().is_empty());
}

#[test]
fn what_a_salvage_could_not_read_is_kept_and_is_read_again_once_it_can_be() {
    let mut with_a_table = Node::new();
    let table = with_a_table.table_of(rows(0..500, 0));
    let (middle, with_a_log) = (size(&table) / 2, node_with_a_log());
    let (log, record) = with_a_log.find_in_log(&key(20));
    for (node, file, offset) in [(with_a_table, table, middle), (with_a_log, log, record)] {
        let sound = fs::read(&file).unwrap();
        flip(&file, offset);
        assert!(!node.lost(&node.recover().1).is_empty());

        let storage = node.open();
        let [original] = &storage.kept_originals()[..] else {
            panic!("the original is gone");
        };
        assert!(storage.read_again(original).unwrap().is_none());
        mend(original, &file, &sound);
        let reread = storage.read_again(original).unwrap().unwrap();
        assert_eq!(everything(&*reread.open().unwrap()).unwrap(), node.expected);
        assert!(reread.finish().unwrap());
    }
}

/// Three tables that the log cannot make up for, in the order of their age.
fn node_with_tables() -> (Node, Vec<PathBuf>) {
    let mut node = Node::new();
    for first in [0, 100, 200] {
        node.table_of(rows(first..first + 100, 0));
    }
    drop(node.open());
    let mut tables = node.files(".sst");
    tables.retain(|table| size(table) > PAGE);
    assert_eq!(tables.len(), 3);
    (node, tables)
}

#[test]
fn every_missing_table_is_waited_for_whatever_else_is_gone() {
    let losses: [&[&str]; 5] = [
        &[],
        &["CURRENT"],
        &["MANIFEST"],
        // As on a disk of an earlier build.
        &["inventory"],
        &["inventory", "CURRENT"],
    ];
    for others in losses {
        let (node, tables) = node_with_tables();
        let missing = Vec::from_iter(tables[..2].iter().map(|it| (it, fs::read(it).unwrap())));
        missing.iter().for_each(|(table, _)| delete(table));
        (others.iter().flat_map(|name| node.files(name))).for_each(|file| delete(&file));

        let storage = node.open();
        let [original] = &storage.kept_originals()[..] else {
            panic!("nothing was missed without {others:?}");
        };
        assert!(storage.read_again(original).unwrap().is_none());
        for (index, (table, bytes)) in missing.iter().enumerate() {
            mend(original, table, bytes);
            let reread = storage.read_again(original).unwrap().unwrap();
            let is_whole = everything(&*reread.open().unwrap()).unwrap() == node.expected;
            assert_eq!(is_whole, index == 1);
            let can_tell = others.len() < 2;
            assert_eq!(reread.finish().unwrap(), is_whole && can_tell, "{others:?}");
        }
    }
}

#[test]
fn a_missing_folder_is_not_taken_for_a_new_disk() {
    let (node, tables) = node_with_tables();
    fs::remove_dir_all(tables[0].parent().unwrap()).unwrap();
    for _ in 0..2 {
        assert!(node.open().has_unread_files());
    }
    assert!(!Node::new().open().has_unread_files());
}

#[test]
fn no_table_is_missed_when_compactions_are_all_that_removed_any() {
    let mut node = Node::new();
    let storage = open_with_buffer(node.dir.path(), 16 << 10);
    (0..60).for_each(|commit| node.commit(&storage, rows(commit * 20..commit * 20 + 100, commit)));
    drop(storage);
    for name in ["CURRENT", "MANIFEST"] {
        let copy = node.copy();
        copy.files(name).iter().for_each(|file| delete(file));
        let (storage, found) = copy.recover();
        assert!(storage.is_salvaged() && !storage.has_unread_files());
        assert!(found == node.expected);
    }
}

#[test]
fn a_sound_copy_clears_a_table_that_had_lost_only_its_end() {
    let (node, tables) = node_with_tables();
    let sound = fs::read(&tables[0]).unwrap();
    truncate(&tables[0], size(&tables[0]) - 1);
    let (storage, found) = node.recover();
    assert_eq!(found, node.expected);

    let original = &storage.kept_originals()[0];
    assert!(storage.read_again(original).unwrap().is_none());
    mend(original, &tables[0], &sound);
    let reread = storage.read_again(original).unwrap();
    assert!(reread.expect("the copy was ignored").finish().unwrap());
}

/// What a crash left of it would pass for an original that lacks tables.
#[cfg(target_os = "linux")]
#[test]
fn an_original_loses_its_name_before_any_of_its_files() {
    use rustix::fs::inotify::{self, CreateFlags, ReadFlags, WatchFlags};

    let (node, tables) = node_with_tables();
    delete(&tables[0]);
    let storage = node.open();
    let original = &storage.kept_originals()[0];
    let watch = inotify::init(CreateFlags::NONBLOCK | CreateFlags::CLOEXEC).unwrap();
    inotify::add_watch(&watch, original, WatchFlags::MOVE_SELF | WatchFlags::DELETE).unwrap();
    storage.delete_original(original).unwrap();
    let mut buffer = [std::mem::MaybeUninit::uninit(); 4096];
    let mut events = inotify::Reader::new(&watch, &mut buffer);
    assert_eq!(events.next().unwrap().events(), ReadFlags::MOVE_SELF);
    // An operator may have been quicker.
    storage.delete_original(original).unwrap();
    drop(storage);

    let left_by_a_crash = original.with_extension("deleted");
    assert!(!left_by_a_crash.exists());
    fs::create_dir(&left_by_a_crash).unwrap();
    mend(&left_by_a_crash, &tables[1], b"rows");
    assert!(!node.open().has_unread_files());
    assert!(!left_by_a_crash.exists());
}

#[test]
fn a_table_that_an_earlier_build_wrote_after_a_downgrade_is_missed() {
    let mut node = Node::new();
    node.table_of(rows(0..100, 0));
    let stale = fs::read(&node.files("inventory")[0]).unwrap();
    // An earlier build leaves the inventory as it found it.
    let table = node.table_of(rows(100..200, 0));
    node.table_of(rows(200..300, 0));
    drop(node.open());
    fs::write(&node.files("inventory")[0], stale).unwrap();

    delete(&node.files(table.file_name().unwrap().to_str().unwrap())[0]);
    let (storage, found) = node.recover();
    let is_right = storage.has_unread_files() || found == node.expected;
    assert!(is_right, "the lost table was not missed");
}

#[test]
fn an_inventory_that_a_crash_left_one_flush_behind_raises_no_alarm() {
    let mut node = Node::new();
    node.commit(&node.open(), rows(5000..5100, 0));
    let before = [node.files("inventory"), node.files("commits-")].concat();
    let before = Vec::from_iter(before.iter().map(|file| (file, fs::read(file).unwrap())));
    // Opening flushes the log.
    drop(node.open());
    for (file, bytes) in before {
        fs::write(file, bytes).unwrap();
    }
    delete(&node.files("CURRENT")[0]);
    let (storage, found) = node.recover();
    assert!(storage.is_salvaged() && found == node.expected);
    assert!(!storage.has_unread_files());
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "a false alarm"]
    fn a_first_start_that_an_earlier_build_did_not_finish_is_no_loss() {
        let node = Node::new();
        drop(node.open());
        // An earlier build wrote the identity first, and then built the engine under this name.
        let folder = node.files("CURRENT")[0].parent().unwrap().to_owned();
        fs::remove_dir_all(&folder).unwrap();
        fs::create_dir(folder.with_added_extension("partial")).unwrap();
        assert!(!node.open().has_unread_files(), "a false alarm");
    }

    #[test]
    #[should_panic = "a false alarm"]
    fn a_manifest_that_is_lost_before_there_is_an_inventory_is_no_loss() {
        let (node, _) = node_with_tables();
        for name in ["inventory", "MANIFEST"] {
            node.files(name).iter().for_each(|file| delete(file));
        }
        let (storage, found) = node.recover();
        assert_eq!(found, node.expected);
        assert!(!storage.has_unread_files(), "a false alarm");
    }
}
