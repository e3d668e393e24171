//! A row is let go only when every owner has it, and replicas come together with no reads to help.

use cartwheel_checker::Write;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

use crate::{beside, cart_bound_for, neighbours, nine, three};

/// A write that only fallbacks have. The owners are still cut off.
fn hinted(key: &Key) -> (Cluster, [Host; 3], Vec<Host>) {
    let (mut cluster, owners) = nine(key);
    cluster.isolate(&owners);
    let saved = cluster.save(neighbours(&cluster, owners[0])[0], key, add("mug", 1));
    assert_eq!(cluster.says(saved), "saved (degraded)");
    cluster.run_for(seconds(2));
    let fallbacks = cluster.holders(key);
    (cluster, owners, fallbacks)
}

#[test]
fn a_fallback_keeps_its_hint_until_every_owner_has_it() {
    let key = cart("k");
    let (mut cluster, [a, b, c], fallbacks) = hinted(&key);
    cluster.crash(c);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    assert!(
        [a, b]
            .iter()
            .chain(&fallbacks)
            .all(|host| cluster.holders(&key).contains(host))
    );

    cluster.wipe(a);
    cluster.wipe(b);
    cluster.finish();
    assert_eq!(cluster.shows(c, &key), "1 mug");
}

#[test]
fn a_hint_never_expires() {
    let key = cart("k");
    let (mut cluster, [a, ..], _) = hinted(&key);
    // Cassandra gives up after three hours.
    cluster.run_for(seconds(4 * 3600));
    cluster.finish();
    assert_eq!(cluster.shows(a, &key), "1 mug");
}

#[test]
fn a_write_that_arrives_during_a_handoff_is_not_let_go_with_it() {
    let key = cart("k");
    let (mut cluster, owners, fallbacks) = hinted(&key);
    cluster.mend_all();
    // The coordinator shares a degraded write with the owners too, which would make up for its loss.
    cluster.hold(move |item| {
        (item.carries_write() || item.carries_rows()) && owners.contains(&item.to)
    });
    cluster.run_for(seconds(1));
    let gives = cluster.take_held();

    cluster.save(fallbacks[0], &key, add("pen", 1));
    cluster.run_for(millis(100));
    gives.into_iter().for_each(|item| cluster.deliver(item));
    cluster.run_for(seconds(2));
    cluster.take_held();
    cluster.finish();
    assert_eq!(cluster.shows(owners[0], &key), "1 mug, 1 pen");
}

#[test]
fn two_groups_that_each_take_the_other_for_the_owners_do_not_both_let_go() {
    let (mut cluster, old) = three();
    let key = cart_bound_for(&cluster, &["a2", "b2", "c2"]);
    cluster.save(
        old[0],
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.hold(|item| item.hands_off());
    let new = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.holders(&key).len(), 6);

    // The newcomers are told to leave again, and the old owners do not hear of it.
    cluster.hold(move |item| {
        if item.is_gossip() {
            old.contains(&item.to)
        } else {
            item.hands_off() || item.releases()
        }
    });
    new.iter()
        .for_each(|host| assert!(cluster.leave(*host, new[0])));
    cluster.run_for(millis(120));
    // In lockstep, so that each group has all its answers before it hears the other let go.
    for _ in 0..20 {
        let handoffs = cluster
            .take_held()
            .into_iter()
            .filter(|item| !item.is_gossip());
        handoffs.for_each(|item| cluster.deliver(item));
        cluster.run_for(millis(10));
    }
    assert_eq!(
        cluster.holders(&key).len(),
        6,
        "a group let go to nodes that do not take themselves for owners"
    );
    cluster.finish();
    assert_eq!(cluster.shows(old[0], &key), "1 mug");
}

#[test]
fn hints_merge_on_disk_and_are_replayed_once_for_each_key() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.isolate(&[c]);
    for _ in 0..100 {
        cluster.save(a, &key, add("mug", 1));
    }
    cluster.run_for(seconds(2));
    let hints: u64 = cluster
        .hosts()
        .map(|host| cluster.node(host).unwrap().status().hints)
        .sum();
    assert_eq!(hints, 1);

    let gives = cluster.count_if_any(|item| item.hands_off() && item.carries_rows());
    cluster.count(|item| item.hands_off());
    cluster.finish();
    assert!(
        gives.get() <= 1,
        "the owners that have the row are only offered it"
    );
}

#[test]
fn merkle_repair_alone_mends_a_replica_that_missed_writes() {
    let (mut cluster, [a, _, c]) = three();
    let keys: Vec<_> = (0..200)
        .map(|number| cart(&format!("{{tag}}{number}")))
        .collect();
    keys.iter().for_each(|key| {
        _ = cluster.save(
            a,
            key,
            Write {
                w: 3,
                ..add("mug", 1)
            },
        )
    });
    cluster.isolate(&[c]);
    // Until it is found silent, writes wait for it in the channel.
    cluster.save(a, &cart("first"), add("mug", 1));
    cluster.run_for(seconds(5));
    keys[..3]
        .iter()
        .for_each(|key| _ = cluster.save(a, key, add("pen", 1)));
    cluster.run_for(seconds(3));

    cluster.finish();
    assert_eq!(
        cluster.counters().get("rows_fetched"),
        3,
        "only the rows that differ are sent"
    );
}

#[test]
fn a_read_mends_the_replica_that_it_found_behind() {
    let (key, (mut cluster, [a, _, c])) = (cart("k"), three());
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add("mug", 1));
    assert_eq!(cluster.shows(c, &key), "1 mug");
    cluster.run_for(millis(200));
    assert!(!cluster.stored(c, &key).is_empty());
    cluster.finish();
}

#[test]
fn a_new_owner_copies_each_row_once_from_its_own_data_center() {
    let (mut cluster, [a, ..]) = three();
    let tag = String::from_utf8(cart_bound_for(&cluster, &["a2"]).name().into()).unwrap();
    for number in 0..300 {
        cluster.save(
            a,
            &cart(&format!("{{{tag}}}{number}")),
            Write {
                w: 3,
                ..add("mug", 1)
            },
        );
    }
    cluster.watch(move |item| {
        assert!(!(item.is_background() && item.carries_rows()) || item.from == a)
    });
    cluster.join(0);
    cluster.finish();
    let counters = cluster.counters();
    assert_eq!(
        (
            counters.get("rows_fetched"),
            counters.get("handoff_sent_bytes")
        ),
        (300, 0)
    );
}

/// An owner may acknowledge the others' handoffs at any moment, so it cannot let go on the strength of its own.
#[test]
fn becoming_an_owner_cancels_a_handoff() {
    let (mut cluster, [a, far @ ..]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.save(
        a,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    // The two far owners hear last, and their answers are kept.
    let newcomer = cluster.join(0);
    cluster.hold(move |item| item.hands_off() && far.contains(&item.to));
    cluster.run_for(seconds(10));
    let notices = cluster.take_held();
    cluster.hold(move |item| item.releases() && item.to == a);
    notices.into_iter().for_each(|item| cluster.deliver(item));
    cluster.run_for(millis(300));
    assert!(cluster.held().len() >= 2 && cluster.holders(&key).contains(&a));

    cluster.leave(newcomer, a);
    cluster.run_for(millis(20));
    cluster.release();
    cluster.run_for(millis(10));
    assert!(cluster.holders(&key).contains(&a));
    cluster.finish();
}

/// The fallbacks never saw the other two owners go away, and so never see them return.
#[test]
fn a_write_that_no_owner_got_does_not_wait_for_an_owner_that_stays_away() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.crash(c);
    cluster.run_for(seconds(10));
    cluster.hold(move |item| item.carries_write() && [a, b].contains(&item.to));
    cluster.save(neighbours(&cluster, c)[0], &key, add("mug", 1));
    cluster.run_for(seconds(3));
    cluster.take_held();
    cluster.release();

    cluster.run_for(seconds(20));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

/// Found by random search. With two owners, the fallback's is the third disk that W=3 asks for.
#[test]
fn a_fallback_does_not_confirm_a_write_that_it_let_go_before_syncing() {
    for seed in 0..20 {
        let (key, mut cluster) = (
            cart("k"),
            Cluster::settled(
                Shape {
                    nodes_per_dc: 1,
                    ..Shape::default()
                },
                seed,
            ),
        );
        cluster.join(0);
        cluster.leave(2, 2);
        cluster.settle();
        let fallback = cluster
            .strangers(&key)
            .into_iter()
            .find(|host| cluster.is_awake(*host))
            .unwrap();
        cluster.slow_disk(fallback, millis(800));
        for _ in 0..20 {
            cluster.begin(
                fallback,
                &key,
                Write {
                    w: 3,
                    ..add("mug", 1)
                },
            );
            cluster.run_for(millis(170));
        }
        cluster.finish();
    }
}

/// An offer names a row by its position, and dots are counted for each key. So the first write to another key
/// at that position looks just the same, if it is to the same item.
#[test]
fn a_hint_is_not_let_go_because_another_key_at_its_position_covers_it() {
    let mut seen = std::collections::HashMap::new();
    let mut keys = (0..).map(|number| beside(&cart("k"), number));
    let (mut cluster, owners) = nine(&cart("k"));
    let (first, second) = keys
        .find_map(|key| {
            Some((
                seen.insert(cluster.layout().position_of(&key), key.clone())?,
                key,
            ))
        })
        .unwrap();
    let fallback = neighbours(&cluster, owners[0])[0];
    cluster.save(
        fallback,
        &first,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    cluster.hold(move |item| item.carries_write() && owners.contains(&item.to));
    cluster.save(fallback, &second, add("mug", 1));
    cluster.run_for(seconds(5));
    cluster.take_held();
    assert!(
        cluster
            .stored(owners[0], &first)
            .covers(&cluster.stored(owners[0], &second).nameless())
    );
    cluster.finish();
    assert_eq!(cluster.shows(owners[0], &second), "1 mug");
}

/// Each walk takes over half the interval here, so two that did not take turns would nearly always overlap.
#[test]
fn a_replica_that_is_behind_is_walked_by_one_peer_at_a_time() {
    const PARTITIONS: u16 = 1024;
    for behind in 0..3 {
        let shape = Shape {
            nodes_per_dc: 1,
            partitions: PARTITIONS,
            repair_interval: seconds(2),
            round_trips: [millis(60); 3],
            audit: false,
            ..Shape::default()
        };
        let (mut cluster, via) = (Cluster::settled(shape, 0), (behind + 1) % 3);
        let write_to_all = |cluster: &mut Cluster| {
            let begin = |number: u32| cluster.begin(via, &cart(&number.to_string()), add("mug", 1));
            Vec::from_iter((0..2000).map(begin))
                .into_iter()
                .for_each(|write| _ = cluster.wait(write));
            cluster.run_for(seconds(5));
        };
        write_to_all(&mut cluster);
        cluster.isolate(&[behind]);
        write_to_all(&mut cluster);
        let walked = cluster.count_if_any(|item| item.walks_tree());
        cluster.finish();
        assert!(
            walked.get() <= PARTITIONS.into(),
            "{} partitions were walked",
            walked.get()
        );
    }
}

/// In the story above, pulls may leave nothing to walk. An order makes both turns due at once, whatever differs.
#[test]
fn a_replica_that_is_told_to_repair_turns_to_one_peer_at_a_time() {
    let (mut cluster, [host, ..]) = crate::three();
    cluster.run_for(seconds(15));
    let turns =
        cluster.count(move |item| item.from == host && item.is(cartwheel_sim::Kind::Compare));
    cluster.order_repair(host);
    cluster.run_for(millis(450));
    assert_eq!(turns.get(), 1, "it has turned to both peers at once");
    cluster.run_for(seconds(1));
    assert_eq!(turns.get(), 2);
    cluster.finish();
}

/// Hints begin at 120 partitions a second in a cluster of this size, which is 30 for each of its four nodes.
#[test]
fn a_leaver_is_not_held_to_the_pace_of_hints() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 1,
            partitions: 1024,
            ..Shape::default()
        },
        0,
    );
    for number in 0..2000 {
        cluster.begin(0, &cart(&number.to_string()), add("mug", 1));
        cluster.run_for(millis(1));
    }
    cluster.join(0);
    cluster.leave(0, 1);
    assert!(cluster.run_until(seconds(15), |cluster| cluster.node(0).is_none()));
    cluster.finish();
}

/// Data centers b and c have been lost and removed. Returns the one owner of `key`, and the other two members.
fn lone_owner(key: &Key) -> (Cluster, Host, [Host; 2]) {
    let (mut cluster, [owner, ..]) = nine(key);
    let lost = Vec::from_iter(cluster.hosts().filter(|host| cluster.dc(*host) != 0));
    lost.into_iter()
        .for_each(|host| assert!(cluster.remove(host, owner)));
    cluster.settle();
    let others = neighbours(&cluster, owner);
    (cluster, owner, others)
}

/// The write comes at every moment of a beat, so that some handoff begins while the row is in memory alone.
#[test]
fn a_stand_in_hands_on_a_row_that_was_slow_to_reach_its_disk() {
    for moment in (0..100).step_by(2) {
        let key = cart("k");
        let (mut cluster, owner, [away, _]) = lone_owner(&key);
        cluster.run_for(millis(moment));
        cluster.isolate(&[away]);
        cluster.save(owner, &key, add("mug", 1));
        cluster.mend_all();
        cluster.settle();
        assert_eq!(cluster.holders(&key).len(), 3, "at {moment} ms");
    }
}

#[test]
fn a_write_keeps_w_copies_when_its_owners_are_fewer() {
    let key = cart("k");
    let (mut cluster, owner, others) = lone_owner(&key);
    // Whichever fallback takes the second copy.
    for away in others {
        cluster.isolate(&[away]);
        cluster.save(owner, &key, add("mug", 1));
        cluster.mend_all();
        cluster.settle();
        assert_eq!(cluster.holders(&key).len(), 3);
    }
    let surveys = cluster.count(|item| item.hands_off());
    cluster.run_for(seconds(60));
    assert_eq!(surveys.get(), 0, "the cluster is not at rest");

    cluster.wipe(owner);
    cluster.finish();
    assert_eq!(cluster.shows(owner, &key), "2 mug (degraded)");

    // With owners enough, the stand-ins let go.
    cluster.join(1);
    cluster.join(2);
    cluster.finish();
    assert_eq!(cluster.holders(&key), cluster.owners(&key));
}

#[test]
fn a_leaver_hands_its_copy_to_a_stand_in_and_the_last_w_members_may_not_leave() {
    let key = cart("k");
    let (mut cluster, owner, _) = lone_owner(&key);
    cluster.join(0);
    cluster.settle();
    let write = Write {
        w: 3,
        ..add("mug", 1)
    };
    cluster.save(owner, &key, write);
    cluster.settle();
    let stand_in = |cluster: &Cluster| {
        let owners = cluster.owners(&key);
        let mut holders = cluster.holders(&key).into_iter();
        (
            holders.find(|host| !owners.contains(host)).unwrap(),
            owners[0],
        )
    };
    for copies in [3, 2] {
        let (leaver, via) = stand_in(&cluster);
        assert!(cluster.leave(leaver, via));
        cluster.settle();
        assert_eq!(cluster.holders(&key).len(), copies);
    }
    let (needed, via) = stand_in(&cluster);
    assert!(!cluster.leave(needed, via));
    cluster.finish();
}

#[test]
fn a_lone_owner_on_an_old_disk_catches_up_from_its_stand_in() {
    let key = cart("k");
    let (mut cluster, owner, _) = lone_owner(&key);
    let snapshot = cluster.snapshot(owner);
    cluster.save(owner, &key, add("mug", 1));
    cluster.settle();
    cluster.roll_back(snapshot);
    // Otherwise the stand-in's notice would bring the row, vote or no vote.
    cluster.hold_if_any(|item| item.hands_off());
    cluster.start(owner);
    let votes = |it: &Cluster| it.node(owner).unwrap().status().catching_up == 0;
    if cluster.run_until(seconds(10), votes) {
        cluster.run_for(millis(50));
        assert!(!cluster.stored(owner, &key).is_empty());
    }
    cluster.finish();
    assert_eq!(cluster.shows(owner, &key), "1 mug (degraded)");
}

#[test]
fn a_write_that_asked_for_more_than_w_copies_keeps_them_when_its_owners_are_fewer() {
    let key = cart("k");
    let (mut cluster, [owner, ..]) = nine(&key);
    let lost = Vec::from_iter(cluster.hosts().filter(|host| cluster.dc(*host) == 2));
    lost.into_iter()
        .for_each(|host| assert!(cluster.remove(host, owner)));
    cluster.settle();
    let write = Write {
        w: 3,
        ..add("mug", 1)
    };
    cluster.save(owner, &key, write);
    cluster.finish();
    let copies = cluster.holders(&key).len();
    assert!(copies == 3, "it was let go to {copies} copies");
}

/// Found by random search.
#[test]
fn leavers_whose_orders_crossed_wait_until_w_members_remain() {
    let key = cart("k");
    let (mut cluster, owner, others) = lone_owner(&key);
    cluster.save(owner, &key, add("mug", 1));
    cluster.settle();
    others
        .into_iter()
        .for_each(|host| assert!(cluster.leave(host, host)));
    cluster.run_for(seconds(60));
    assert!(cluster.holders(&key).len() >= 2);
    cluster.finish();
    assert_eq!(cluster.holders(&key).len(), 2);
}

/// As after an overload, in which any node may have been any key's fallback.
#[test]
fn hints_in_nearly_every_partition_are_handed_off_within_three_minutes() {
    let shape = Shape {
        nodes_per_dc: 20,
        partitions: 1024,
        audit: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let island = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 0).take(2));
    cluster.isolate(&island);
    let saved = Vec::from_iter((0..2000).map(|number| cart(&format!("k{number}"))));
    for key in &saved {
        cluster.save(island[0], key, add("mug", 1));
    }
    cluster.run_for(seconds(5));
    cluster.mend_all();
    cluster.run_for(seconds(180));
    for key in saved {
        let (mut owners, holders) = (cluster.owners(&key), cluster.holders(&key));
        owners.sort_unstable();
        assert_eq!(holders, owners, "hints are left");
    }
}

#[test]
fn a_holder_names_the_run_of_its_backer_and_most_members_find_a_dead_one_down() {
    let (mut cluster, key) = (
        Cluster::settled(
            Shape {
                nodes_per_dc: 20,
                ..Shape::default()
            },
            0,
        ),
        cart("ada"),
    );
    let backer = cluster.owners(&key)[0];
    let side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(backer)),
    );
    cluster.isolate(&side);
    cluster.save(backer, &key, add("mug", 1));
    let holder = cluster.holders(&key).into_iter().find(|it| *it != backer);
    let is_backed = |it: &Cluster| {
        let (debts, backer) = (
            it.node(holder.unwrap()).unwrap().owners_that_lack_writes(),
            it.node(backer).unwrap(),
        );
        debts
            .iter()
            .any(|it| it.1 == Some((backer.id(), backer.run())))
    };
    assert!(is_backed(&cluster));
    cluster.wipe(backer);
    cluster.restart(backer);
    assert!(!is_backed(&cluster));

    cluster.heal();
    cluster.run_for(seconds(10));
    cluster.crash(backer);
    let witnesses = |it: &Cluster| {
        let nodes = it.hosts().filter_map(|host| it.node(host));
        nodes
            .filter(|it| !it.silent_for(seconds(60)).is_empty())
            .count()
    };
    cluster.run_for(seconds(59));
    assert_eq!(witnesses(&cluster), 0);
    cluster.run_for(seconds(31));
    assert!(witnesses(&cluster) > 30);
    cluster.finish();
}

#[test]
fn a_holder_names_the_owners_that_lack_its_degraded_write() {
    let (mut cluster, key) = (Cluster::settled(Shape::default(), 0), cart("ada"));
    let holder = cluster.owners(&key)[0];
    let side = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| cluster.dc(*it) == cluster.dc(holder)),
    );
    let lacking = |it: &Cluster| it.node(holder).unwrap().owners_that_lack_writes().len();
    cluster.isolate(&side);
    assert_eq!(lacking(&cluster), 0);
    cluster.save(holder, &key, add("mug", 1));
    cluster.heal();
    assert_eq!(lacking(&cluster), 2);
    assert!(cluster.run_until(seconds(60), |it| lacking(it) == 0));
    for owner in cluster.owners(&key) {
        assert!(!cluster.stored(owner, &key).is_empty());
    }
    cluster.finish();
}
