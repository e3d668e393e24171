//! A disk that is short of room takes no more rows. Its node goes on serving what it has.

use cartwheel_checker::Write;
use cartwheel_sim::{add, cart, seconds};

use crate::{beside, neighbours, nine};

#[test]
fn mirrors_that_fill_together_are_still_read_and_can_be_restarted() {
    let key = cart("ada");
    let (mut cluster, owners) = nine(&key);
    let [other, _] = neighbours(&cluster, owners[0]);
    cluster.save(
        other,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    owners.iter().for_each(|it| cluster.run_short_of_room(*it));
    cluster.run_for(seconds(3));
    for owner in owners {
        assert_eq!(cluster.shows(other, &key), "1 mug");
        cluster.restart(owner);
        cluster.run_for(seconds(5));
        assert_eq!(cluster.shows(owner, &key), "1 mug");
    }

    for entry in [other, owners[0]] {
        let write = cluster.begin(entry, &key, add("pen", 1));
        cluster.run_for(seconds(1));
        assert_eq!(cluster.says(write), "saved (degraded)");
    }
    cluster.run_for(seconds(15));
    assert_eq!(cluster.shows(owners[1], &key), "1 mug, 2 pen");
    assert!((owners.iter()).all(|it| !cluster.stored(*it, &key).has_line(b"pen")));
    cluster.finish();
}

#[test]
fn a_full_owner_that_misses_a_write_makes_no_read_stale() {
    let key = cart("ada");
    let (mut cluster, [full, ..]) = nine(&key);
    cluster.run_short_of_room(full);
    for count in 1..=3 {
        let write = cluster.save(full, &key, add("mug", 1));
        assert!(cluster.says(write).starts_with("saved"));
        assert_eq!(cluster.shows(full, &key), format!("{count} mug"));
        cluster.run_for(seconds(2));
    }
    assert!(cluster.stored(full, &key).is_empty());
    cluster.finish();
}

#[test]
fn a_full_node_hands_its_rows_over_and_leaves() {
    let key = cart("ada");
    let (mut cluster, [full, other, _]) = nine(&key);
    let cuts = cluster.isolate(&[full]);
    cluster.save(
        full,
        &key,
        Write {
            w: 1,
            ..add("mug", 1)
        },
    );
    cluster.run_short_of_room(full);
    cluster.save(other, &beside(&key, 0), add("pen", 1));
    cluster.leave(full, full);
    cuts.into_iter().for_each(|cut| cluster.mend(cut));
    assert!(cluster.run_until(seconds(30), |it| it.node(full).is_none()));
    assert_eq!(cluster.shows(other, &key), "1 mug");
    cluster.finish();
}
