//! A full disk. Each test runs itself again in a private mount namespace, on a small tmpfs.

use std::path::{Path, PathBuf};
use std::process::Command;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use cartwheel_disk::{Batch, Disk, DiskError, Edit};
use cartwheel_storage::{OpenError, Options, Storage};

use crate::fixture::*;

const SMALL_DISK: &str = "CARTWHEEL_TEST_SMALL_DISK";

/// The small disk, or `None` once `test` has passed in another process that has one.
fn small_disk(test: &str) -> Option<PathBuf> {
    if let Some(disk) = env::var_os(SMALL_DISK) {
        return Some(disk.into());
    }
    let disk = tempfile::tempdir().unwrap();
    let script =
        format!(r#"mount -t tmpfs -o size=16m tmpfs "${SMALL_DISK}" && exec "$0" --exact {test}"#);
    let mut command = Command::new("unshare");
    command
        .args(["--map-root-user", "--mount", "sh", "-c", &script])
        .arg(env::current_exe().unwrap());
    let output = command.env(SMALL_DISK, disk.path()).output().unwrap();
    let said = String::from_utf8_lossy(&output.stdout) + String::from_utf8_lossy(&output.stderr);
    assert!(
        said.contains("ok. 1 passed"),
        "(this test needs user namespaces)\n{said}"
    );
    None
}

/// Takes all but `room` bytes, and returns the file that did.
fn fill(disk: &Path, room: u64) -> PathBuf {
    let ballast = disk.join("ballast");
    fs::write(&ballast, vec![1; 17 << 20]).unwrap_err();
    truncate(&ballast, size(&ballast) - room);
    ballast
}

#[test]
fn it_fails_loses_nothing_and_goes_on_once_there_is_room() {
    let Some(disk) = small_disk("full::it_fails_loses_nothing_and_goes_on_once_there_is_room")
    else {
        return;
    };
    // The room decides what runs out first: the log, a flush or a compaction.
    for room in (0..20).map(|step| step * step * 8_000) {
        let dir = disk.join("node");
        let (storage, mut expected) = (open_with_buffer(&dir, 64 << 10), Entries::new());
        let ballast = fill(&disk, room);

        let mut batches =
            (0..10_000).map(|commit| rows((0..20).map(|row| row * 10_000 + commit), 0));
        let mut fails = |batch: &_| {
            storage
                .commit(batch)
                .map(|()| apply(&mut expected, batch))
                .is_err()
        };
        let refused = batches.find(&mut fails).unwrap();
        assert!(matches!(
            storage.commit(&refused),
            Err(DiskError::Failed(_))
        ));
        assert!(!matches!(storage.reopen(), Err(DiskError::Damaged(_))));

        fs::remove_file(ballast).unwrap();
        storage.reopen().unwrap();
        assert!(!storage.is_salvaged());
        storage.commit(&refused).unwrap();
        apply(&mut expected, &refused);
        assert!(everything(&storage).unwrap() == expected);
        drop(storage);
        fs::remove_dir_all(dir).unwrap();
    }
}

#[test]
fn a_start_or_a_salvage_waits_for_room() {
    let Some(disk) = small_disk("full::a_start_or_a_salvage_waits_for_room") else {
        return;
    };
    let dir = disk.join("node");
    let refused_with = |room| {
        let ballast = fill(&disk, room);
        let error = Storage::open(&dir, identity(), Options::default())
            .err()
            .unwrap();
        assert!(
            matches!(
                error,
                OpenError::Disk {
                    source: DiskError::Failed(_),
                    ..
                }
            ),
            "{error}"
        );
        fs::remove_file(ballast).unwrap();
    };
    [0, 8_192, 16_384].into_iter().for_each(refused_with);
    open(&dir).commit(&rows(0..5_000, 0)).unwrap();
    // As on a file system that cannot reserve room.
    fs::remove_file(dir.join("reserve")).unwrap();
    [0, 100_000].into_iter().for_each(refused_with);
    assert!(!open(&dir).is_salvaged());

    fs::remove_file(
        files_in(&dir)
            .iter()
            .find(|file| file.ends_with("CURRENT"))
            .unwrap(),
    )
    .unwrap();
    fs::remove_file(dir.join("reserve")).unwrap();
    [0, 100_000, 1_000_000].into_iter().for_each(refused_with);
    let storage = open(&dir);
    assert!(storage.is_salvaged());
    assert!(everything(&storage).unwrap() == (0..5_000).map(|n| (key(n), value(n, 0))).collect());
}

#[test]
fn it_opens_with_no_room_at_all_and_says_that_it_is_full() {
    let Some(disk) = small_disk("full::it_opens_with_no_room_at_all_and_says_that_it_is_full")
    else {
        return;
    };
    let dir = disk.join("node");
    let mut storage = open(&dir);
    storage.commit(&rows(0..5_000, 0)).unwrap();
    storage.tend_reserve();
    assert!(!storage.is_full());
    let ballast = fill(&disk, 0);
    storage.tend_reserve();
    for restart in 0..10 {
        assert!(storage.is_full() && !storage.is_salvaged());
        assert_eq!(
            everything(&storage).unwrap().len(),
            5_000 + restart as usize
        );
        drop(storage);
        storage = open(&dir);
        storage.commit(&rows([5_000 + restart], 0)).unwrap();
    }
    fs::remove_file(ballast).unwrap();
    storage.tend_reserve();
    assert!(!storage.is_full());
}

#[test]
fn it_says_that_it_is_full_before_a_commit_fails() {
    let Some(disk) = small_disk("full::it_says_that_it_is_full_before_a_commit_fails") else {
        return;
    };
    let storage = open_with_buffer(&disk.join("node"), 64 << 10);
    for from in (0..).step_by(100).take_while(|_| !storage.is_full()) {
        storage.commit(&rows(from..from + 100, 0)).unwrap();
        storage.tend_reserve();
    }
    assert!(storage.stats().table_bytes > 2 << 20);
}

#[test]
fn it_is_full_once_a_compaction_would_not_fit() {
    let Some(disk) = small_disk("full::it_is_full_once_a_compaction_would_not_fit") else {
        return;
    };
    let storage = open_with_buffer(&disk.join("node"), 64 << 10);
    let noise = || (0..1024).map(|_| rand::random::<u8>()).collect();
    let entries: Vec<_> = (0..3_500).map(|n| (key(n), noise())).collect();
    storage.import(&entries).unwrap();
    storage.tend_reserve();
    assert!(!storage.is_full() && storage.stats().table_bytes > 3 << 20);
    fill(&disk, 3 << 20);
    storage.tend_reserve();
    assert!(storage.is_full());
}

#[test]
fn it_has_room_again_once_a_few_large_rows_are_deleted() {
    let Some(disk) = small_disk("full::it_has_room_again_once_a_few_large_rows_are_deleted") else {
        return;
    };
    let storage = open_with_buffer(&disk.join("node"), 64 << 10);
    let noise = || (0..30_000).map(|_| rand::random::<u8>()).collect();
    let entries = Vec::from_iter((0..150).map(|n| (key(n), noise())));
    storage.import(&entries).unwrap();
    fs::write(disk.join("ballast"), vec![1; 3 << 19]).unwrap();
    storage.tend_reserve();
    assert!(storage.is_full());
    let edits = Vec::from_iter((1..150).map(|n| Edit::Delete { key: key(n) }));
    storage.commit(&Batch { edits }).unwrap();
    let began = Instant::now();
    while storage.is_full() {
        assert!(began.elapsed() < Duration::from_secs(120), "it stays full");
        thread::sleep(Duration::from_millis(100));
        storage.reclaim().unwrap();
        storage.tend_reserve();
    }
    assert_eq!(everything(&storage).unwrap().len(), 1);
}

#[test]
fn it_spends_no_room_on_rewriting_tables_that_a_backup_holds() {
    let Some(disk) = small_disk("full::it_spends_no_room_on_rewriting_tables_that_a_backup_holds")
    else {
        return;
    };
    let storage = open_with_buffer(&disk.join("node"), 64 << 10);
    let noise = || (0..30_000).map(|_| rand::random::<u8>()).collect();
    let entries = Vec::from_iter((0..150).map(|n| (key(n), noise())));
    storage.import(&entries).unwrap();
    let edits = Vec::from_iter(
        (0..150)
            .filter(|n| n % 5 > 0)
            .map(|n| Edit::Delete { key: key(n) }),
    );
    let backup = disk.join("backup");
    storage.cut(|| ()).unwrap().move_to(&backup).unwrap();
    storage.commit(&Batch { edits }).unwrap();
    fs::write(disk.join("ballast"), vec![1; 3 << 19]).unwrap();
    let tend = || {
        storage.tend_reserve();
        storage.reclaim().unwrap();
        thread::sleep(Duration::from_millis(100));
    };
    let free = || {
        rustix::fs::statvfs(&disk)
            .map(|it| it.f_bavail * it.f_frsize)
            .unwrap()
    };
    storage.tend_reserve();
    assert!(storage.is_full());
    let before = free();
    (0..40).for_each(|_| tend());
    assert!(free() + (256 << 10) > before, "{before} fell to {}", free());

    fs::remove_dir_all(backup).unwrap();
    let began = Instant::now();
    while storage.is_full() {
        assert!(began.elapsed() < Duration::from_secs(120), "it stays full");
        tend();
    }
}
