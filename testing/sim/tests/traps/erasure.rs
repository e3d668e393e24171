//! A deleted key is kept without its name, and still ends whatever it deleted.

use std::time::Duration;

use cartwheel_checker::{Change, Write};
use cartwheel_sim::{add, cart, expire, millis, object, put, remove, seconds};

use crate::renewals::clear;
use crate::three;

#[test]
fn a_deleted_or_expired_cart_leaves_at_most_forty_bytes_and_no_name() {
    leave_forty_bytes(seconds(60));
}

fn leave_forty_bytes(after: Duration) {
    let (mut cluster, hosts @ [a, ..]) = three();
    let (cleared, expired) = (cart("a cart that is cleared"), cart("a cart that expires"));
    for (key, item) in [&cleared, &expired]
        .into_iter()
        .flat_map(|key| ["a", "b", "c", "d", "e"].map(|item| (key, item)))
    {
        cluster.save(a, key, add(item, 2));
    }
    let read = cluster.read(a, &cleared);
    cluster.save(
        a,
        &cleared,
        Write {
            changes: vec![Change::Clear],
            ..remove(read, "")
        },
    );
    let read = cluster.read_time(a, &expired);
    cluster.save(a, &expired, expire(read, Some(millis(100))));
    cluster.finish();
    // Until the log of changed keys has been trimmed.
    cluster.run_for(after);

    for (host, key) in hosts
        .into_iter()
        .flat_map(|host| [(host, &cleared), (host, &expired)])
    {
        assert_eq!(cluster.bytes_in_entries_with(host, key.name()), 0);
        let bytes = cluster.bytes_in_entries_with(host, &cluster.layout().hash_of(key));
        assert!((1..=40).contains(&bytes), "{key:?} has left {bytes} bytes");
    }
}

#[test]
fn a_copy_keeps_its_name_and_its_other_values_when_repair_brings_a_nameless_delete() {
    let (key, (mut cluster, [a, _, c])) = (object("an object"), three());
    cluster.save(a, &key, put(None, "deleted value"));
    cluster.run_for(seconds(1));
    cluster.store_only_on_coordinator(c, &key, put(None, "kept value"));
    let read = cluster.read(a, &key);
    cluster.save(
        a,
        &key,
        Write {
            changes: vec![Change::Delete],
            ..remove(read, "")
        },
    );
    // Only repair is left to tell it, and it hears first.
    cluster.hold(move |item| item.pushes_rows() || (item.answers_pull() && item.from == c));
    cluster.mend_all();
    cluster.run_for(seconds(40));
    assert_eq!(cluster.bytes_in_entries_with(c, b"deleted value"), 0);
    assert!(cluster.bytes_in_entries_with(c, key.name()) > 0);
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 kept value");
}

/// A salvage may keep a value and lose its row, and the row then comes back with that version already dead.
#[test]
fn a_salvage_leaves_no_value_that_its_row_does_not_know_of() {
    let (mut cluster, [a, b, _]) = three();
    let keys: Vec<_> = (0..40).map(|n| object(&format!("photo {n}"))).collect();
    for key in &keys {
        cluster.save(a, key, put(None, "deleted value"));
    }
    cluster.run_for(seconds(1));
    let before = cluster.snapshot(b);
    for key in &keys {
        let read = cluster.read(a, key);
        cluster.save(a, key, put(Some(read), "kept value"));
    }
    cluster.run_for(seconds(1));
    cluster.damage(&before, 0.5);
    cluster.finish();
    assert_eq!(cluster.bytes_in_entries_with(b, b"deleted value"), 0);
    for key in &keys {
        assert_eq!(cluster.shows(b, key), "1 kept value");
    }
}

#[test]
fn a_cart_that_is_emptied_again_and_again_leaves_at_most_forty_bytes() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    let [first, _, third] = [(); 3].map(|()| {
        for item in ["a", "b", "c", "d", "e"] {
            cluster.save(a, &key, add(item, 2));
        }
        let read = cluster.read_time(a, &key);
        cluster.save(a, &key, expire(read, Some(seconds(1000))));
        let read = cluster.read_time(a, &key);
        cluster.save(a, &key, clear(read));
        cluster.run_for(seconds(60));
        cluster.settle();
        cluster.bytes_in_entries_with(b, &cluster.layout().hash_of(&key))
    });
    assert!((1..=40).contains(&first), "{first}");
    assert!(third <= 40, "the cart has left over 40 bytes: {third}");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "has left"]
    fn a_deleted_cart_leaves_forty_bytes_once_the_cluster_has_settled() {
        leave_forty_bytes(Duration::ZERO);
    }

    #[test]
    #[should_panic = "it has left 42 bytes"]
    fn a_cart_with_an_add_after_its_deadline_was_given_leaves_forty_bytes_as_it_expires() {
        let (key, (mut cluster, [a, ..])) = (cart("k"), three());
        cluster.save(a, &key, add("mug", 1));
        let read = cluster.read_time(a, &key);
        cluster.save(a, &key, expire(read, Some(seconds(2))));
        cluster.save(a, &key, add("hat", 1));
        cluster.finish();
        cluster.run_for(seconds(60));
        let bytes = cluster.bytes_in_entries_with(a, &cluster.layout().hash_of(&key));
        assert!(bytes <= 40, "it has left {bytes} bytes");
    }
}
