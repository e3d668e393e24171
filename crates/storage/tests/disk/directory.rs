//! Which directories open. One that is not ours is refused with advice, and left as it was.

use std::fs;
use std::os::unix::fs::PermissionsExt;
use std::path::Path;

use cartwheel_disk::Disk;
use cartwheel_storage::{Identity, Options, Storage};
use xxhash_rust::xxh3::xxh3_64;

use crate::fixture::*;

fn used_node() -> Node {
    let mut node = Node::new();
    node.commit(&node.open(), rows(0..10, 0));
    node
}

fn assert_refused(dir: &Path, identity: Identity, saying: &str) {
    let before = contents(dir);
    let error = Storage::open(dir, identity, Options::default())
        .err()
        .unwrap()
        .to_string();
    assert!(
        error.contains(saying) && error.contains("--data-dir"),
        "{error}"
    );
    assert_eq!(contents(dir), before);
}

#[test]
fn in_use() {
    let node = used_node();
    let running = node.open();
    assert_refused(node.dir.path(), identity(), "in use");
    drop(running);
    node.open();
}

#[test]
fn of_another_cluster() {
    let other = Identity {
        cluster_id: "bank".into(),
        ..identity()
    };
    assert_refused(
        used_node().dir.path(),
        other,
        "another cluster (shop, not bank)",
    );
}

#[test]
fn of_another_node() {
    let other = Identity {
        node_name: "west-1".into(),
        ..identity()
    };
    assert_refused(used_node().dir.path(), other, "--name east-1");
}

#[test]
fn of_a_later_format() {
    let (node, lines) = (used_node(), "format 99\ncluster shop\nnode east-1\n");
    let file = format!(
        "{lines}checksum {:016x}\nsomething new\n",
        xxh3_64(lines.as_bytes())
    );
    fs::write(node.dir.path().join("identity"), file).unwrap();
    assert_refused(node.dir.path(), identity(), "format version 99");
}

#[test]
fn without_its_identity_file_it_still_knows_its_owner() {
    let node = used_node();
    let file = node.dir.path().join("identity");
    let sound = fs::read(&file).unwrap();
    for offset in 0..size(&file) {
        flip(&file, offset);
        assert_refused(
            node.dir.path(),
            Identity {
                cluster_id: "bank".into(),
                ..identity()
            },
            "cluster",
        );
        let storage = node.open();
        assert!(!storage.is_salvaged());
        assert_eq!(everything(&storage).unwrap(), node.expected);
        assert_eq!(fs::read(&file).unwrap(), sound);
    }
}

#[test]
fn only_its_owner_can_enter() {
    let parent = tempfile::tempdir().unwrap();
    let dir = parent.path().join("new/east-1");
    open(&dir);
    for path in fs::read_dir(&dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .chain([dir.clone()])
    {
        assert_eq!(
            path.metadata().unwrap().permissions().mode() & 0o077,
            0,
            "{path:?}"
        );
    }
}

/// Its table holds rows 0 to 19. Its log rewrites 10 to 29, and deletes row 0 and the range 1..5.
#[test]
fn one_written_by_an_earlier_build_still_opens() {
    let node = Node::copy_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-4"));
    let (storage, found) = node.recover();
    assert!(!storage.is_salvaged());
    assert_eq!(
        found,
        (5..30)
            .map(|n| (key(n), value(n, u32::from(n >= 10))))
            .collect()
    );
}

/// A build of format 4 refuses whatever says another.
#[test]
fn one_of_an_earlier_format_is_relabelled_by_its_own_node_only() {
    let node = Node::copy_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-4"));
    let other = Identity {
        node_name: "west-1".into(),
        ..identity()
    };
    assert_refused(node.dir.path(), other, "--name east-1");

    // What a crash in the middle of relabelling leaves.
    fs::write(node.dir.path().join("identity.partial"), "form").unwrap();
    let before = everything(&node.open()).unwrap();
    let label = fs::read_to_string(node.dir.path().join("identity")).unwrap();
    assert!(label.starts_with("format 8\n"), "{label}");
    assert_eq!(before.len(), 25);
    assert_eq!(everything(&node.open()).unwrap(), before);
}

#[test]
fn one_that_cannot_be_relabelled_is_not_written_to() {
    let node = Node::copy_of(&Path::new(env!("CARGO_MANIFEST_DIR")).join("tests/format-4"));
    fs::create_dir(node.dir.path().join("identity.partial")).unwrap();
    let before = contents(node.dir.path());
    assert!(Storage::open(node.dir.path(), identity(), Options::default()).is_err());
    assert_eq!(contents(node.dir.path()), before);
}
