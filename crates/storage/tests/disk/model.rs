//! Whatever mix of buffers, log and tables holds the data, it behaves as one ordered map.

use std::ops::ControlFlow;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread;

use bytes::Bytes;
use cartwheel_disk::{Batch, Disk, Edit, TryError};
use cartwheel_storage::Storage;
use proptest::collection::vec;
use proptest::prelude::*;

use crate::fixture::*;

#[derive(Debug, Clone)]
enum Step {
    Commit(Vec<Edit>),
    Get(Bytes),
    TryGet(Bytes),
    TryScan {
        from: Bytes,
        until: Bytes,
    },
    Scan {
        from: Bytes,
        until: Bytes,
        limit: usize,
    },
    Restart,
}

/// Few keys, many of which share their first eight bytes or differ only by trailing zeros.
fn any_key() -> impl Strategy<Value = Bytes> {
    (prop_oneof![Just(0), Just(7)], vec(0..3_u8, 1..4))
        .prop_map(|(ones, tail)| [vec![1; ones], tail].concat().into())
}

fn any_bound() -> impl Strategy<Value = Bytes> {
    prop_oneof![1 => Just(Bytes::new()), 9 => any_key()]
}

fn any_step() -> impl Strategy<Value = Step> {
    let edit = prop_oneof![
        12 => (any_key(), vec(any::<u8>(), 0..40)).prop_map(|(key, value)| Edit::Put { key, value: value.into() }),
        3 => any_key().prop_map(|key| Edit::Delete { key }),
        1 => (any_bound(), any_bound()).prop_map(|(from, until)| Edit::DeleteRange { from, until }),
    ];
    prop_oneof![
        10 => vec(edit, 0..8).prop_map(Step::Commit),
        10 => any_bound().prop_map(Step::Get),
        10 => (any_bound(), any_bound(), 1..40_usize).prop_map(|(from, until, limit)| Step::Scan { from, until, limit }),
        10 => any_bound().prop_map(Step::TryGet),
        10 => (any_bound(), any_bound()).prop_map(|(from, until)| Step::TryScan { from, until }),
        1 => Just(Step::Restart),
    ]
}

/// Panics at a wrong answer.
fn is_in_memory(storage: &Storage, expected: &Entries, key: &Bytes) -> bool {
    match storage.try_get(key) {
        Err(TryError::WouldWait) => return false,
        value => assert_eq!(value.unwrap().as_ref(), expected.get(key)),
    }
    true
}

/// Panics if the scan shows anything but the start of the range, or ends early without saying so.
fn is_range_in_memory(storage: &Storage, expected: &Entries, from: &Bytes, until: &Bytes) -> bool {
    let mut rest = expected
        .range(from.clone()..)
        .take_while(|(key, _)| *key < until);
    let scanned = storage.try_scan(from, until, &mut |key, value| {
        assert_eq!(
            Some((key, value)),
            rest.next().map(|(key, value)| (&key[..], &value[..]))
        );
        ControlFlow::Continue(())
    });
    match scanned {
        Err(TryError::WouldWait) => return false,
        scanned => scanned.unwrap(),
    }
    assert_eq!(rest.next(), None);
    true
}

/// The danger is a newer table that is cold over an older one that is not.
#[test]
fn a_read_that_may_not_wait_is_right_or_says_that_it_would() {
    let mut node = Node::new();
    let even = |numbers: std::ops::Range<u32>| numbers.map(|number| 2 * number);
    node.table_of(rows(even(0..2000), 0));
    node.table_of(rows(even(500..1000), 1));
    node.table_of(Batch {
        edits: even(900..1100)
            .map(|number| Edit::Delete { key: key(number) })
            .collect(),
    });
    node.table_of(Batch {
        edits: vec![Edit::DeleteRange {
            from: key(3000),
            until: key(3200),
        }],
    });
    let storage = node.open();
    let in_memory = |numbers: &mut dyn Iterator<Item = u32>| {
        numbers
            .filter(|number| is_in_memory(&storage, &node.expected, &key(*number)))
            .count()
    };
    assert!(in_memory(&mut even(0..2000)) < 1000);
    assert!(!is_range_in_memory(
        &storage,
        &node.expected,
        &key(0),
        &key(4000)
    ));

    for number in (0..4000).step_by(151) {
        storage.get(&key(number)).unwrap();
        in_memory(&mut (0..4000));
        is_range_in_memory(&storage, &node.expected, &key(number), &key(number + 300));
    }
    assert!(
        in_memory(&mut even(0..2000).map(|number| number + 1)) > 1900,
        "filters answer for absent keys"
    );
    everything(&storage).unwrap();
    assert!(is_range_in_memory(
        &storage,
        &node.expected,
        &key(0),
        &key(4000)
    ));
}

proptest! {
    #![proptest_config(ProptestConfig { cases: 48, ..ProptestConfig::default() })]

    #[test]
    fn it_is_an_ordered_map(steps in vec(any_step(), 1..200)) {
        let mut node = Node::new();
        // A flush every four commits.
        let storage = open_with_buffer(node.dir.path(), 8 << 10);
        for step in steps {
            match step {
                Step::Commit(edits) => node.commit(&storage, Batch { edits }),
                Step::Get(key) => assert_eq!(storage.get(&key).unwrap().as_ref(), node.expected.get(&key)),
                Step::Scan { from, until, limit } => {
                    let mut found = Vec::new();
                    storage.scan(&from, &until, &mut |key, value| {
                        found.push((key.to_vec(), value.to_vec()));
                        if found.len() < limit { ControlFlow::Continue(()) } else { ControlFlow::Break(()) }
                    }).unwrap();
                    let expected = node.expected.range(from..).take_while(|(key, _)| **key < until).take(limit);
                    assert_eq!(found, Vec::from_iter(expected.map(|(key, value)| (key.to_vec(), value.to_vec()))));
                }
                Step::TryGet(key) => _ = is_in_memory(&storage, &node.expected, &key),
                Step::TryScan { from, until } => _ = is_range_in_memory(&storage, &node.expected, &from, &until),
                Step::Restart => storage.reopen().unwrap(),
            }
        }
        scrub(&storage).unwrap();
        assert_eq!(everything(&storage).unwrap(), node.expected);
        assert!(!storage.is_salvaged());
    }
}

#[test]
fn a_scan_never_sees_part_of_a_batch_and_may_read_as_it_goes() {
    let node = Node::new();
    let storage = open_with_buffer(node.dir.path(), 16 << 10);
    let set_all = |version: u32| {
        let edits = (0..50)
            .map(|n| Edit::Put {
                key: key(n),
                value: version.to_string().into(),
            })
            .collect();
        storage.commit(&Batch { edits }).unwrap();
    };
    set_all(0);
    let done = AtomicBool::new(false);
    thread::scope(|threads| {
        threads.spawn(|| {
            (1..400).for_each(set_all);
            done.store(true, Relaxed);
        });
        while !done.load(Relaxed) {
            let mut values = Vec::new();
            let mut visit = |key: &[u8], value: &[u8]| {
                values.extend([value.to_vec(), storage.get(key).unwrap().unwrap().to_vec()]);
                ControlFlow::Continue(())
            };
            storage.scan(&key(0), &key(50), &mut visit).unwrap();
            assert_eq!(values, vec![values[0].clone(); 100]);
        }
    });
}

#[test]
fn the_log_and_the_buffers_stay_bounded() {
    let mut node = Node::new();
    let storage = open_with_buffer(node.dir.path(), 64 << 10);
    for commit in 0..600 {
        // First one hot row, which never fills a buffer, and then new ones.
        node.commit(
            &storage,
            if commit < 300 {
                rows([0], commit)
            } else {
                rows(commit * 20..commit * 20 + 20, 0)
            },
        );
        assert!(storage.stats().write_buffer_bytes < 160 << 10);
    }
    assert!(
        node.files("commits-")
            .iter()
            .all(|log| size(log) <= 300 << 10)
    );
}

#[test]
fn imported_tables_lie_under_later_commits_and_survive_a_salvage() {
    let mut node = Node::new();
    let storage = node.open();
    for numbers in [0..500, 250..750] {
        let entries: Vec<_> = numbers.map(|n| (key(n), value(n, 0))).collect();
        storage.import(&entries).unwrap();
        node.expected.extend(entries);
    }
    node.commit(&storage, rows(400..600, 1));
    assert_eq!(everything(&storage).unwrap(), node.expected);
    drop(storage);
    node.open();
    std::fs::remove_file(&node.files("CURRENT")[0]).unwrap();
    assert_eq!(node.recover().1, node.expected);
}
