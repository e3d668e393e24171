//! A write replaces exactly what its context saw, and what is removed stays removed.

use cartwheel_checker::{Change, Read, Write};
use cartwheel_sim::{add, cart, object, put, remove, seconds, set};

use crate::{nine, three};

fn delete(seen: u64) -> Write {
    Write {
        changes: vec![Change::Delete],
        ..put(Some(seen), "")
    }
}

/// With a counter for each line, as in Riak, the result would be 4.
#[test]
fn a_remove_beside_an_add_takes_only_the_units_it_saw() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 3));
    let seen = cluster.read(b, &key);
    cluster.save(a, &key, add("mug", 1));
    cluster.save(b, &key, remove(seen, "mug"));
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.finish();
}

#[test]
fn two_devices_that_set_alike_agree() {
    for (quantity, result) in [(2, "2 mug"), (4, "4 mug")] {
        let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
        cluster.save(a, &key, add("mug", 3));
        let seen = [a, b].map(|device| cluster.read(device, &key));
        cluster.save(a, &key, set(seen[0], "mug", quantity));
        cluster.save(b, &key, set(seen[1], "mug", quantity));
        assert_eq!(cluster.shows(c, &key), result);
        cluster.finish();
    }
}

#[test]
fn a_delete_buries_the_ancestors_of_the_version_it_saw() {
    let (key, (mut cluster, [a, b, c])) = (object("k"), three());
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..put(None, "first")
        },
    );
    let first = cluster.read(a, &key);
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, put(Some(first), "second"));
    let second = cluster.read(a, &key);
    cluster.run_for(seconds(3));
    cluster.take_held();

    // c has missed the second version, and hears only of its delete.
    cluster.save(c, &key, delete(second));
    let alone = cluster.read_with(
        c,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(alone), "nothing");
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "nothing");
}

#[test]
fn a_set_stands_alone_on_a_replica_that_missed_the_add() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add("mug", 3));
    let seen = cluster.read(a, &key);
    cluster.save(c, &key, set(seen, "mug", 2));
    let alone = cluster.read_with(
        c,
        &key,
        Read {
            r: 1,
            ..Read::default()
        },
    );
    assert_eq!(cluster.says(alone), "2 mug");
    cluster.finish();
}

/// The set is on one disk, which is then lost. It must not take the three mugs with it.
#[test]
fn a_write_to_another_line_does_not_spread_half_of_an_unsaved_set() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 3)
        },
    );
    let three_mugs = cluster.read(a, &key);
    cluster.store_only_on_coordinator(a, &key, set(three_mugs, "mug", 2));
    let two_mugs = cluster.read(a, &key);
    assert_eq!(cluster.says(two_mugs), "2 mug (degraded)");
    cluster.wipe(a);

    cluster.save(b, &key, set(two_mugs, "pen", 1));
    assert_eq!(cluster.shows(b, &key), "3 mug, 1 pen");
    cluster.finish();
}

#[test]
fn an_updated_context_gives_what_the_reads_own_would() {
    for is_updated in [false, true] {
        let (key, (mut cluster, [phone, laptop, _])) = (cart("k"), three());
        cluster.save(phone, &key, add("mug", 3));
        let [on_phone, on_laptop] = [phone, laptop].map(|device| cluster.read(device, &key));
        cluster.save(
            laptop,
            &key,
            Write {
                w: 3,
                ..remove(on_laptop, "mug")
            },
        );
        let updated = cluster.save(
            phone,
            &key,
            Write {
                context: Some(on_phone),
                ..add("pen", 1)
            },
        );
        cluster.save(
            phone,
            &key,
            set(if is_updated { updated } else { on_phone }, "mug", 2),
        );
        assert_eq!(cluster.shows(laptop, &key), "2 mug, 1 pen");
        cluster.finish();
    }
}

/// Keys in one partition share their actors, so the dots in one's context are the other's too.
#[test]
fn a_context_from_another_key_kills_nothing() {
    let (mine, yours, (mut cluster, [a, ..])) = (cart("{tag}mine"), cart("{tag}yours"), three());
    cluster.save(a, &mine, add("mug", 1));
    cluster.save(a, &yours, add("mug", 1));
    let seen = cluster.read(a, &mine);
    let attempt = cluster.begin(a, &yours, remove(seen, "mug"));
    cluster.wait(attempt);
    assert_eq!(cluster.shows(a, &yours), "1 mug");
}

#[test]
fn an_updated_context_never_covers_a_version_that_its_client_has_not_seen() {
    let (key, (mut cluster, [a, b, _])) = (object("k"), three());
    let empty = cluster.read(a, &key);
    cluster.save(a, &key, put(None, "theirs"));
    let first = cluster.save(a, &key, put(Some(empty), "mine"));
    cluster.save(a, &key, put(Some(first), "mine again"));
    assert_eq!(cluster.shows(b, &key), "1 mine again, 1 theirs");
    cluster.finish();
}

#[test]
fn a_page_replaces_only_the_versions_on_it() {
    let (key, (mut cluster, [a, b, _])) = (object("k"), three());
    for name in ["large1", "large2", "large3"] {
        cluster.save(a, &key, put(None, name));
    }
    let page = cluster.read(b, &key);
    assert_eq!(cluster.says(page), "1 large1, 1 large2");
    cluster.save(b, &key, put(Some(page), "small"));
    assert_eq!(cluster.shows(a, &key), "1 large3, 1 small");
    cluster.finish();
}

#[test]
fn a_deleted_key_does_not_come_back_from_a_hint_or_an_old_disk() {
    let key = object("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.crash(c);
    cluster.save(a, &key, put(None, "v"));
    cluster.run_for(seconds(2));
    let fallback = *cluster
        .holders(&key)
        .iter()
        .find(|host| ![a, b].contains(host))
        .unwrap();
    cluster.crash(fallback);
    let old = cluster.snapshot(b);

    cluster.start(c);
    let seen = cluster.read(a, &key);
    cluster.save(a, &key, delete(seen));
    cluster.run_for(seconds(600));
    cluster.roll_back(old);
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "nothing");
}

/// With one clock for a partition and no tombstones, it would be.
#[test]
fn a_row_lost_to_damage_is_not_taken_for_a_delete() {
    let (key, (mut cluster, [a, b, _])) = (object("k"), three());
    let empty = cluster.snapshot(a);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..put(None, "v")
        },
    );
    cluster.damage(&empty, 1.0);
    assert!(cluster.stored(a, &key).is_empty());
    cluster.finish();
    assert_eq!(cluster.holders(&key).len(), 3);
    assert_eq!(cluster.shows(b, &key), "1 v");
}
