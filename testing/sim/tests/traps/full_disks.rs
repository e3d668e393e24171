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

#[test]
fn joiners_relieve_mirrors_that_are_full() {
    let key = crate::cart_bound_for(&nine(&cart("ada")).0, &["a4", "b4", "c4"]);
    let (mut cluster, owners) = nine(&key);
    cluster.save(
        owners[0],
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    owners.iter().for_each(|it| cluster.run_short_of_room(*it));
    cluster.run_for(seconds(3));
    let joiners = [0, 1, 2].map(|dc| cluster.join_with_care(dc));
    cluster.run_for(seconds(60));
    assert!((owners.iter()).all(|it| cluster.stored(*it, &key).is_empty()));
    assert_eq!(cluster.shows(joiners[0], &key), "1 mug");
    cluster.finish();
}

#[test]
fn full_owners_that_have_missed_a_write_vote_in_their_other_partitions() {
    let (missed, untouched) = (cart("ada"), cart("bob"));
    let (mut cluster, [a, b, c]) = crate::three();
    let layout = cluster.layout();
    assert_ne!(
        layout.partition_of(&missed),
        layout.partition_of(&untouched)
    );
    for key in [&missed, &untouched] {
        cluster.save(
            a,
            key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
    }
    cluster.run_for(seconds(5));
    [b, c]
        .into_iter()
        .for_each(|it| cluster.run_short_of_room(it));
    cluster.run_for(seconds(3));
    cluster.save(
        a,
        &missed,
        Write {
            w: 1,
            ..add("pen", 1)
        },
    );
    for full in [b, c] {
        cluster.restart(full);
        cluster.run_for(seconds(15));
    }
    assert_eq!(cluster.shows(a, &untouched), "1 mug");
    cluster.finish();
}

#[test]
fn a_cart_expires_although_its_owners_are_full() {
    let key = cart("ada");
    let (mut cluster, owners) = nine(&key);
    crate::expiry::mug_for(seconds(10), &mut cluster, owners[0], &key);
    cluster.run_for(seconds(1));
    owners.iter().for_each(|it| cluster.run_short_of_room(*it));
    cluster.run_for(seconds(11));
    assert_eq!(cluster.shows(owners[1], &key), "nothing");
    cluster.finish();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it left only once the owner had room"]
    fn a_node_that_holds_a_hint_for_a_full_owner_leaves() {
        let key = cart("ada");
        let (mut cluster, owners) = nine(&key);
        cluster.run_short_of_room(owners[0]);
        cluster.run_for(seconds(3));
        cluster.save(
            owners[1],
            &key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
        let holds = |it: &_| !owners.contains(it) && !cluster.stored(*it, &key).is_empty();
        let holder = cluster.hosts().find(holds).unwrap();
        assert!(cluster.leave(holder, holder));
        let has_left = cluster.run_until(seconds(120), |it| it.node(holder).is_none());
        cluster.mend_disk(owners[0]);
        assert!(cluster.run_until(seconds(120), |it| it.node(holder).is_none()));
        assert!(has_left, "it left only once the owner had room");
    }

    #[test]
    #[should_panic = "(degraded)"]
    fn a_full_owner_helps_to_read_a_cart_that_has_been_edited_without_it() {
        let key = cart("ada");
        let (mut cluster, [a, full, dead]) = nine(&key);
        cluster.save(a, &key, add("mug", 1));
        cluster.run_for(seconds(3));
        cluster.run_short_of_room(full);
        let seen = cluster.read(a, &key);
        cluster.save(a, &key, cartwheel_sim::remove(seen, "mug"));
        cluster.save(a, &key, add("pen", 1));
        assert!(cluster.shows(a, &key) == "1 pen");
        cluster.kill(dead);
        cluster.run_for(seconds(15));
        assert_eq!(cluster.shows(a, &key), "1 pen");
    }

    #[test]
    #[should_panic = "(degraded)"]
    fn a_cart_expires_although_all_disks_are_full_and_one_has_missed_its_deadline() {
        let key = cart("ada");
        let (mut cluster, [a, _, c]) = nine(&key);
        cluster.run_short_of_room(c);
        crate::expiry::mug_for(seconds(10), &mut cluster, a, &key);
        for host in cluster.hosts().filter(|it| *it != c) {
            cluster.run_short_of_room(host);
        }
        cluster.run_for(seconds(11));
        for host in cluster.hosts() {
            assert_eq!(cluster.shows(host, &key), "nothing");
        }
    }
}
