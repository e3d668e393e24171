use std::time::{Duration, Instant};
use std::{fs, thread};

use cartwheel_disk::{Batch, Edit};
use cartwheel_storage::{Options, Storage};

use crate::fixture::*;

/// Random bytes, of which compression leaves nearly all as they are.
fn secret() -> Vec<u8> {
    (0..256).map(|_| rand::random()).collect()
}

fn files_with(node: &Node, secret: &[u8]) -> Vec<std::path::PathBuf> {
    let has_secret = |bytes: Vec<u8>| bytes.windows(32).any(|window| window == &secret[100..132]);
    node.files("")
        .into_iter()
        .filter(|path| fs::read(path).is_ok_and(has_secret))
        .collect()
}

#[test]
fn what_was_replaced_or_deleted_leaves_the_log_and_every_level_of_the_tables() {
    let mut node = Node::new();
    let options = Options {
        write_buffer_bytes: 64 << 10,
        erase_within: Duration::from_secs(2),
        ..Options::default()
    };
    let storage = Storage::open(node.dir.path(), identity(), options).unwrap();
    let secrets = [secret(), secret(), secret()];
    let put = |number: u32| Edit::Put {
        key: key(number * 1000),
        value: secrets[number as usize].clone().into(),
    };
    node.commit(
        &storage,
        Batch {
            edits: vec![put(0), put(1)],
        },
    );
    for batch in 0..200 {
        node.commit(
            &storage,
            rows(
                (1..100)
                    .map(|number| number * 200 + batch)
                    .filter(|n| n % 1000 > 0),
                0,
            ),
        );
    }
    node.commit(
        &storage,
        Batch {
            edits: vec![put(2)],
        },
    );
    let is_in = |secret, extension| {
        files_with(&node, secret)
            .iter()
            .any(|path| path.extension().unwrap() == extension)
    };
    assert!(is_in(&secrets[0], "sst") && is_in(&secrets[1], "sst") && is_in(&secrets[2], "log"));

    node.commit(&storage, rows([0], 1));
    node.commit(
        &storage,
        Batch {
            edits: [1000, 2000]
                .map(|number| Edit::Delete { key: key(number) })
                .into(),
        },
    );
    let began = Instant::now();
    while secrets
        .iter()
        .any(|secret| !files_with(&node, secret).is_empty())
    {
        assert!(
            began.elapsed() < Duration::from_secs(60),
            "{:?}",
            secrets.map(|it| files_with(&node, &it))
        );
        storage.erase().unwrap();
        thread::sleep(Duration::from_millis(250));
    }
    drop(storage);
    assert_eq!(everything(&node.open()).unwrap(), node.expected);
}

#[test]
fn erasing_loses_no_commit_that_is_made_meanwhile() {
    let mut node = Node::new();
    for round in 0..10 {
        let storage = open_with_buffer(node.dir.path(), 64 << 10);
        assert_eq!(everything(&storage).unwrap(), node.expected);
        assert!(!cartwheel_disk::Disk::is_salvaged(&storage));
        thread::scope(|threads| {
            threads.spawn(|| (0..3).for_each(|_| storage.erase().unwrap()));
            (0..10 * round)
                .for_each(|batch| node.commit(&storage, rows(batch * 20..batch * 20 + 50, round)));
        });
    }
}

/// Until the node's first commit, only this mark says that the Merkle trees on the disk are not to be trusted.
#[test]
fn erasing_keeps_the_mark_of_a_salvage() {
    let mut node = Node::new();
    let table = node.table_of(rows(0..500, 0));
    flip(&table, size(&table) / 2);
    let (storage, _) = node.recover();
    assert!(cartwheel_disk::Disk::is_salvaged(&storage));
    storage.erase().unwrap();
    drop(storage);
    assert!(cartwheel_disk::Disk::is_salvaged(&node.open()));
}
