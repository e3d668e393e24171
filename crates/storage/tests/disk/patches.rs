//! A long value that changes a little takes little of the log.

use bytes::Bytes;
use cartwheel_disk::{Batch, Edit};
use cartwheel_storage::FORMATS;

use crate::fixture::*;

/// Some 30 KB, of which each version changes one line.
fn cart(version: u32) -> Bytes {
    let line = |number| value(number, if number == version % 200 { version } else { 0 });
    Vec::from_iter((0..200).flat_map(line)).into()
}

fn put(version: u32) -> Edit {
    let (key, value) = (key(0), cart(version));
    Edit::Put { key, value }
}

#[test]
fn every_format_that_is_written_has_patches_and_a_restart_finds_every_one() {
    for format in FORMATS.first..=FORMATS.last {
        let mut node = Node::new();
        let storage = node.open();
        storage.raise_format(format).unwrap();
        for version in 0..20 {
            let edits = vec![put(version)];
            node.commit(&storage, Batch { edits });
        }
        assert!(storage.stats().committed_bytes < 30 * PAGE);
        drop(storage);
        assert_eq!(everything(&node.open()).unwrap(), node.expected);
    }
}

#[test]
fn a_value_outlasts_a_restart_whatever_came_before_it_in_its_commit_or_buffer() {
    let (from, until) = (key(0), key(1));
    let earlier = [
        put(7),
        Edit::Delete { key: key(0) },
        Edit::DeleteRange { from, until },
    ];
    for (edit, fillers) in earlier.iter().flat_map(|it| [(it, 0), (it, 20_000)]) {
        let mut node = Node::new();
        let storage = node.open();
        storage.raise_format(FORMATS.last).unwrap();
        let batches = [
            vec![put(1)],
            rows(1..fillers, 0).edits,
            vec![put(2)],
            vec![edit.clone(), put(3)],
            vec![put(4)],
        ];
        for edits in batches {
            node.commit(&storage, Batch { edits });
        }
        drop(storage);
        assert_eq!(everything(&node.open()).unwrap(), node.expected);
    }
}

#[test]
fn a_salvage_applies_no_patch_to_another_value_than_its_own() {
    let mut node = Node::new();
    let storage = node.open();
    storage.raise_format(FORMATS.last).unwrap();
    for version in 0..5 {
        let (key, value) = (key(1), format!("commit {version}").into());
        let edits = vec![put(version), Edit::Put { key, value }];
        node.commit(&storage, Batch { edits });
    }
    drop(storage);
    let (log, offset) = node.find_in_log(b"commit 2");
    flip(&log, offset);
    let found = everything(&node.open()).unwrap();
    assert_eq!(
        (&found[&key(0)], &found[&key(1)][..]),
        (&cart(1), &b"commit 4"[..])
    );
}
