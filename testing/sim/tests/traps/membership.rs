//! Only joins, leaves and removals change the ring, and there is only ever one cluster.

use cartwheel_checker::Write;
use cartwheel_ring::{NodeId, Phase};
use cartwheel_sim::{Cluster, Shape, add, cart, millis, remove, seconds};

use crate::{cart_bound_for, nine, three};

#[test]
fn being_unreachable_never_changes_the_ring() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    cluster.crash(owners[2]);
    cluster.run_for(seconds(600));
    assert_eq!(cluster.owners(&key), owners);
    cluster.finish();
}

#[test]
fn joins_on_both_sides_of_a_partition_need_no_leader() {
    let key = cart("k");
    let (mut cluster, _) = nine(&key);
    cluster.save(0, &key, add("mug", 1));
    let joiners = [cluster.join(0), cluster.join(1)];
    cluster.isolate(&[0, 3, 6, joiners[0]]);
    cluster.run_for(seconds(5));
    joiners
        .into_iter()
        .for_each(|joiner| _ = cluster.save(joiner, &key, add("mug", 1)));
    cluster.finish();
    assert_eq!(cluster.shows(joiners[1], &key), "3 mug");
}

#[test]
fn a_previous_owner_hands_on_a_delete_that_reaches_it_after_it_has_handed_over() {
    let (mut cluster, [a, b, _]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.save(
        b,
        &key,
        Write {
            w: 3,
            ..add("mug", 1)
        },
    );
    let seen = cluster.read(b, &key);
    let before = cluster.snapshot(b);
    cluster.hold(|item| item.carries_write());
    cluster.begin(b, &key, remove(seen, "mug"));
    cluster.run_for(millis(50));
    let late = cluster
        .take_held()
        .into_iter()
        .find(|item| item.to == a)
        .unwrap();
    cluster.roll_back(before);
    cluster.join(0);
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "1 mug");

    cluster.deliver(late);
    cluster.run_for(millis(10));
    cluster.finish();
    assert_eq!(cluster.shows(b, &key), "nothing");
}

#[test]
fn wiped_nodes_that_cannot_reach_their_seeds_do_not_found_a_second_cluster() {
    let (key, mut cluster) = (cart("k"), Cluster::settled(Shape::default(), 0));
    // One from each data center, and one of them a seed, so that they find each other.
    let wiped = [3, 7, 8];
    cluster.isolate(&wiped);
    wiped.into_iter().for_each(|host| cluster.wipe(host));
    wiped.into_iter().for_each(|host| cluster.start(host));
    cluster.run_for(seconds(30));
    assert!(
        wiped
            .iter()
            .all(|host| !cluster.node(*host).unwrap().status().founded)
    );
    assert_eq!(cluster.shows(7, &key), "refused");
    cluster.save(7, &key, add("mug", 1));
    cluster.finish();
    assert_eq!(cluster.shows(0, &key), "1 mug");
}

/// Found by random search. Four of the five seeds are among the wiped.
#[test]
fn one_silent_seed_stops_them_if_any_of_them_knows_that_it_was_wiped() {
    // The one with a note is a seed, and then it is not.
    for wiped in [0, 8] {
        let mut cluster = Cluster::settled(Shape::default(), 0);
        let lost = [0, 1, 2, 3, 7, 8];
        cluster.isolate(&lost);
        lost.into_iter()
            .filter(|host| *host != wiped)
            .for_each(|host| cluster.replace_machine(host));
        cluster.wipe(wiped);
        lost.into_iter().for_each(|host| cluster.start(host));
        cluster.run_for(seconds(30));
        assert!(
            lost.iter()
                .all(|host| !cluster.node(*host).unwrap().status().founded)
        );
    }
}

#[test]
fn a_new_cluster_is_founded_with_some_seeds_down() {
    let mut cluster = Cluster::unstarted(Shape::default(), 0);
    cluster
        .hosts()
        .filter(|host| ![3, 4].contains(host))
        .for_each(|host| cluster.start(host));
    cluster.run_for(seconds(10));
    assert!(cluster.node(0).unwrap().status().founded);
}

/// Found by random search.
#[test]
fn a_leaver_does_not_exit_on_the_word_of_another_leaver() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let (first, second) = (7, 8);
    cluster.hold(|item| item.hands_off());
    cluster.leave(first, 0);
    cluster.leave(second, 0);
    cluster.run_for(seconds(4));
    // The first can hand over, but then only the second hears that it has.
    cluster.hold(move |item| {
        let is_gossip = item.is_gossip();
        item.from == second && item.to != first && (is_gossip || item.hands_off())
            || item.from == first && item.to != second && is_gossip
    });
    let surveys = cluster
        .take_held()
        .into_iter()
        .filter(|item| item.from == first);
    surveys.for_each(|item| cluster.deliver(item));
    cluster.run_for(seconds(10));
    let id = NodeId::of(cluster.name(first));
    assert!(
        cluster
            .node(second)
            .unwrap()
            .members()
            .get(id)
            .unwrap()
            .phase
            .is_gone()
    );
    assert!(cluster.node(first).is_some());
    cluster.take_held();
    cluster.finish();
}

/// Found on real machines, where the pings multiplied until they crowded out the requests.
#[test]
fn nodes_that_disagree_about_who_is_reachable_do_not_flood_each_other() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 10,
            ..Shape::default()
        },
        0,
    );
    let [east, _, west] =
        [0, 1, 2].map(|dc| Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == dc)));
    cluster.cut(&east, &west);
    for _ in 0..100 {
        let before = cluster.gossip_bytes();
        cluster.run_for(millis(100));
        let each = (cluster.gossip_bytes() - before) / cluster.hosts().len() as u64;
        assert!(
            each < 3_000,
            "a node gossiped {each} bytes in a tenth of a second"
        );
    }
    cluster.finish();
}

#[test]
fn nor_on_a_word_that_is_not_on_disk() {
    for seed in 0..8 {
        let (mut cluster, leaver, witness) = (Cluster::settled(Shape::default(), seed), 8, 7);
        cluster.hold(|item| item.hands_off());
        cluster.leave(leaver, 0);
        cluster.run_for(seconds(4));
        // The two hear each other's gossip, and nobody else hears theirs.
        let is_of_pair = move |host| host == leaver || host == witness;
        cluster.hold(move |item| item.is_gossip() && is_of_pair(item.from) && !is_of_pair(item.to));
        cluster
            .take_held()
            .into_iter()
            .for_each(|item| cluster.deliver(item));
        let id = cluster.node(leaver).unwrap().id();
        assert!(cluster.run_until(seconds(30), |cluster| {
            cluster
                .node(leaver)
                .unwrap()
                .members()
                .get(id)
                .unwrap()
                .phase
                .is_gone()
        }));

        cluster.slow_disk(witness, seconds(8));
        cluster.run_until(seconds(30), |cluster| cluster.node(leaver).is_none());
        cluster.crash(witness);
        cluster.take_held();
        cluster.finish();
    }
}

/// The link has authenticated a member, but the pings that come over it introduce a node that nobody has admitted.
#[test]
fn a_ping_in_another_nodes_name_is_dropped() {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc: 1,
            ..Shape::default()
        },
        0,
    );
    let forger = cluster.node(1).expect("it runs").id();
    let outsider = cluster.join(0);
    cluster.tamper(move |item, packet| {
        if item.from == outsider {
            packet.sender = forger;
        }
    });
    cluster.run_for(seconds(3));
    let member = cluster.node(0).expect("it runs");
    assert_eq!(member.members().all().count(), 3);
    assert!(member.counters().messages_forged > 0);
}

/// Found by random search. Handoffs that were turned down, because the lists differed, kept a thin link so full that no
/// gossip passed.
#[test]
fn member_lists_come_to_agree_across_a_link_that_only_streams_get_through() {
    let (key, mut cluster) = (cart("k"), Cluster::settled(Shape::default(), 0));
    let [leaver, _, far_owner] = cluster.owners(&key).try_into().unwrap();
    let far = Vec::from_iter(
        cluster
            .hosts()
            .filter(|host| cluster.dc(*host) == cluster.dc(far_owner)),
    );
    cluster.save(leaver, &key, add("mug", 1));
    cluster
        .hold(move |item| item.is_gossip() && far.contains(&item.from) != far.contains(&item.to));
    cluster.leave(leaver, leaver);
    let id = cluster.node(leaver).unwrap().id();
    assert!(cluster.run_until(seconds(30), |cluster| {
        cluster
            .node(far_owner)
            .unwrap()
            .members()
            .get(id)
            .unwrap()
            .phase
            != Phase::Active
    }));
    cluster.take_held();
    cluster.finish();
}
