use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, AtomicU32, Ordering::SeqCst};
use std::{fs, thread};

use cartwheel_disk::Disk;
use cartwheel_storage::{BackupError, Elsewhere, StoppedDisk, verify};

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

#[test]
fn a_copy_whose_tables_are_elsewhere_fetches_each_once_and_only_when_a_read_needs_it() {
    let mut node = Node::new();
    for table in 0..5 {
        node.table_of(rows(table * 100..table * 100 + 100, 0));
    }
    node.table_of(rows(250..260, 1));
    let storage = node.open();
    node.commit(&storage, rows([251], 2));
    drop(storage);
    let open_elsewhere = |is_reachable: bool| {
        let (copy, from) = (node.copy(), node.dir.path().to_owned());
        let mut files = Vec::from_iter(contents(copy.dir.path()).into_keys());
        files.retain(|it| Elsewhere::is_bulk(it));
        (files.iter()).for_each(|it| fs::remove_file(copy.dir.path().join(it)).unwrap());
        let (fetched, is_open) = (
            Arc::new(AtomicU32::new(0)),
            Arc::new(AtomicBool::new(false)),
        );
        let (count, has_opened) = (fetched.clone(), is_open.clone());
        let fetch = Box::new(move |file: &Path| {
            count.fetch_add(
                file.extension().is_some_and(|it| it == "sst").into(),
                SeqCst,
            );
            match is_reachable || !has_opened.load(SeqCst) {
                true => fs::read(from.join(file)),
                false => Err(std::io::ErrorKind::TimedOut.into()),
            }
        });
        let disk = StoppedDisk::open_with(copy.dir.path(), Some(Elsewhere { files, fetch }));
        is_open.store(true, SeqCst);
        (disk.unwrap(), fetched, copy)
    };

    let (disk, fetched, _copy) = open_elsewhere(true);
    let tables = node.files(".sst").len() as u32;
    assert_eq!(disk.get(&key(251)).unwrap(), Some(value(251, 2)));
    assert_eq!(disk.get(&key(255)).unwrap(), Some(value(255, 1)));
    assert!(
        fetched.load(SeqCst) <= tables / 2,
        "{fetched:?} of {tables}"
    );
    assert_eq!(everything(&disk).unwrap(), node.expected);
    assert_eq!(fetched.load(SeqCst), tables);

    // A table that cannot be had is never taken for an empty one.
    let (disk, _, _copy) = open_elsewhere(false);
    assert!(disk.get(&key(5)).is_err() && everything(&disk).is_err());
}
