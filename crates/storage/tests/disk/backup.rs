use std::path::Path;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::{fs, thread};

use cartwheel_disk::Disk;
use cartwheel_storage::{BackupError, verify};

use crate::fixture::*;

#[test]
fn a_backup_under_load_holds_whole_commits_and_all_earlier_ones() {
    let (node, backups) = (Node::new(), tempfile::tempdir().unwrap());
    let storage = open_with_buffer(node.dir.path(), 64 << 10);
    let (commits, done) = (AtomicU32::new(0), AtomicBool::new(false));
    let taken: Vec<_> = thread::scope(|threads| {
        threads.spawn(|| {
            for commit in (0..5_000).take_while(|_| !done.load(SeqCst)) {
                storage
                    .commit(&rows(commit * 10..commit * 10 + 10, 0))
                    .unwrap();
                commits.fetch_add(1, SeqCst);
            }
        });
        let take = |number: u32| {
            let (dir, saved) = (
                backups.path().join(number.to_string()),
                commits.load(SeqCst),
            );
            storage.backup(&dir).unwrap();
            (dir, saved)
        };
        let taken = (0..8).map(take).collect();
        done.store(true, SeqCst);
        taken
    });
    drop((storage, node));

    assert!(taken[7].1 > 0);
    for (dir, saved) in taken {
        let restored = open(&dir);
        let found = everything(&restored).unwrap();
        let count = found.len() as u32;
        assert!(count >= saved * 10 && count.is_multiple_of(10) && !restored.is_salvaged());
        assert_eq!(found, (0..count).map(|n| (key(n), value(n, 0))).collect());
        restored.commit(&rows([0], 1)).unwrap();
        restored.reopen().unwrap();
        assert_eq!(restored.get(&key(0)).unwrap(), Some(value(0, 1)));
    }
}

#[test]
fn a_cut_has_no_later_commit_though_those_fill_the_buffer() {
    let (node, elsewhere) = (Node::new(), tempfile::tempdir().unwrap());
    let storage = open_with_buffer(node.dir.path(), 1 << 10);
    storage.commit(&rows(0..100, 0)).unwrap();
    let cut = thread::scope(|threads| {
        storage.cut(|| {
            storage.commit(&rows(0..100, 1)).unwrap();
            threads.spawn(|| storage.commit(&rows(0..100, 2)).unwrap());
            // Long enough for a flush that did not wait for the cut.
            thread::sleep(std::time::Duration::from_millis(500));
        })
    });
    let backup = elsewhere.path().join("backup");
    cut.unwrap().move_to(&backup).unwrap();
    let expected = (0..100).map(|n| (key(n), value(n, 0))).collect();
    assert!(everything(&open(&backup)).unwrap() == expected);
}

#[test]
fn a_cut_goes_to_another_file_system_and_none_is_left_behind() {
    let (node, in_memory) = (Node::new(), tempfile::tempdir_in("/dev/shm").unwrap());
    let entries = || fs::read_dir(node.dir.path()).unwrap().count();
    let storage = node.open();
    storage.commit(&rows([0], 0)).unwrap();
    let (before, backup) = (entries(), in_memory.path().join("backup"));
    storage.backup(&backup).unwrap();
    verify(&backup).unwrap();
    assert_eq!(open(&backup).get(&key(0)).unwrap(), Some(value(0, 0)));
    assert_eq!(entries(), before);

    // As if the process were killed.
    std::mem::forget(storage.cut(|| ()).unwrap());
    drop(storage);
    assert_eq!(entries(), before + 1);
    node.open();
    assert_eq!(entries(), before);
}

#[test]
fn a_bad_destination_does_not_stop_the_disk() {
    let (node, elsewhere) = (Node::new(), tempfile::tempdir().unwrap());
    let storage = node.open();
    assert!(matches!(
        storage.backup(elsewhere.path()),
        Err(BackupError::Exists(_))
    ));
    fs::write(elsewhere.path().join("file"), "").unwrap();
    assert!(matches!(
        storage.backup(elsewhere.path().join("file/backup")),
        Err(BackupError::Disk(_))
    ));
    storage.commit(&rows([0], 0)).unwrap();
}

#[test]
fn a_backup_of_a_salvaged_disk_is_salvaged() {
    let (node, elsewhere) = (Node::new(), tempfile::tempdir().unwrap());
    node.open();
    fs::remove_file(&node.files("CURRENT")[0]).unwrap();
    node.open().backup(elsewhere.path().join("backup")).unwrap();
    assert!(open(&elsewhere.path().join("backup")).is_salvaged());
}

#[test]
fn a_copy_that_passes_the_check_has_lost_nothing() {
    let mut node = Node::new();
    node.table_of(rows(0..300, 0));
    node.table_of(rows(200..500, 1));
    let before = contents(node.dir.path());
    verify(node.dir.path()).unwrap();
    assert!(contents(node.dir.path()) == before);

    let harms: [fn(&Path); 3] = [
        |file| fs::remove_file(file).unwrap(),
        |file| truncate(file, size(file) / 2),
        |file| flip(file, size(file) / 2),
    ];
    for (file, _) in before.iter().filter(|(_, bytes)| !bytes.is_empty()) {
        for harm in harms {
            let copy = node.copy();
            harm(&copy.dir.path().join(file));
            if verify(copy.dir.path()).is_ok() {
                assert!(copy.recover().1 == node.expected, "{file:?}");
            }
        }
    }
    fs::remove_dir_all(node.files("CURRENT")[0].parent().unwrap()).unwrap();
    assert!(verify(node.dir.path()).is_err());
}
