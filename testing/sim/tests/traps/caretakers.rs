//! Reads go on while partitions move, in any number of data centers at once.

use std::collections::BTreeMap;

use cartwheel_checker::{Read, Request};
use cartwheel_protocol::{Kind, List, Place};
use cartwheel_ring::{Key, Partition, Space};
use cartwheel_sim::{Cluster, Host, Item, Shape, add, cart, millis, remove, seconds};

use crate::expiry::mug_for;

const A: Host = 0;

fn stocked(shape: Shape) -> (Cluster, Vec<Key>) {
    let shape = Shape {
        partitions: 64,
        ..shape
    };
    let mut cluster = Cluster::settled(shape, 0);
    let keys = Vec::from_iter((0..60).map(|number| cart(&number.to_string())));
    for key in &keys {
        cluster.save(A, key, add("mug", 1));
    }
    (cluster, keys)
}

fn votes(cluster: &Cluster, host: Host, key: &Key) -> bool {
    let partition = cluster.layout().partition_of(key);
    (cluster.node(host)).is_some_and(|node| node.voting_partitions().any(|it| it == partition))
}

/// Joiners whose moves do not end until the cluster releases what it holds.
fn join_slowly(cluster: &mut Cluster, dcs: &[usize]) -> Vec<Host> {
    let joiners = Vec::from_iter(dcs.iter().map(|dc| cluster.join_with_care(*dc)));
    let slow = joiners.clone();
    cluster.hold(move |it| it.is(Kind::Compare) && slow.contains(&it.from));
    cluster.run_for(seconds(10));
    joiners
}

fn key_of_all(cluster: &Cluster, keys: &[Key], hosts: &[Host]) -> Key {
    let suits = |key: &&Key| {
        hosts
            .iter()
            .all(|it| cluster.owners_at(A, key).contains(it))
    };
    keys.iter().find(suits).unwrap().clone()
}

#[track_caller]
fn assert_shopping_goes_on(cluster: &mut Cluster, keys: &[Key]) {
    for key in keys {
        let read = cluster.read(A, key);
        assert_eq!(cluster.says(read), "1 mug");
        cluster.save(A, key, add("pen", 1));
        cluster.save(A, key, remove(read, "mug"));
        assert_eq!(cluster.shows(A, key), "1 pen");
    }
}

#[test]
fn only_a_partitions_first_read_searches_for_its_caretakers() {
    let (mut cluster, keys) = stocked(Shape {
        nodes_per_dc: 9,
        ..Shape::default()
    });
    let joiners = join_slowly(&mut cluster, &[0, 1, 2]);
    let key = key_of_all(&cluster, &keys, &joiners);
    let asks = cluster.count_if_any(|it| it.is(Kind::Ask));
    let [first, second] = [(); 2].map(|()| {
        let before = asks.get();
        assert_eq!(cluster.shows(joiners[0], &key), "1 mug");
        cluster.run_for(millis(200));
        asks.get() - before
    });
    assert!(first > 12 && second <= 5, "{first}, and then {second}");
}

#[test]
fn joins_in_several_data_centers_stop_no_reads() {
    for dcs in [&[0, 1][..], &[0, 1, 2]] {
        for nodes_per_dc in [3, 9] {
            let (mut cluster, keys) = stocked(Shape {
                nodes_per_dc,
                ..Shape::default()
            });
            let joiners = join_slowly(&mut cluster, dcs);
            let key = key_of_all(&cluster, &keys, &joiners);
            assert_shopping_goes_on(&mut cluster, &keys);
            assert!(!joiners.iter().any(|it| votes(&cluster, *it, &key)));
            cluster.release();
            cluster.finish();
        }
    }
}

#[test]
fn leaves_in_several_data_centers_stop_no_reads() {
    let (mut cluster, keys) = stocked(Shape::default());
    let owners = cluster.owners(&keys[0]);
    cluster.hold(|it| it.is(Kind::Compare));
    assert!(cluster.leave(owners[1], A) && cluster.leave(owners[2], A));
    cluster.run_for(seconds(5));
    assert_shopping_goes_on(&mut cluster, &keys);
    cluster.release();
    cluster.finish();
}

#[test]
fn two_joins_stop_no_reads_where_one_data_center_has_all_the_copies() {
    let (mut cluster, keys) = stocked(Shape {
        datacenters: 1,
        replicas_per_dc: 3,
        nodes_per_dc: 4,
        ..Shape::default()
    });
    let joiners = join_slowly(&mut cluster, &[0, 0]);
    key_of_all(&cluster, &keys, &joiners);
    assert_shopping_goes_on(&mut cluster, &keys);
    cluster.release();
    cluster.finish();
}

#[test]
fn joins_beside_a_dead_node_stop_no_reads() {
    let (mut cluster, keys) = stocked(Shape::default());
    cluster.crash(5);
    cluster.run_for(seconds(15));
    for dc in [2, 1, 0] {
        cluster.join_with_care(dc);
        cluster.run_for(seconds(10));
    }
    assert_shopping_goes_on(&mut cluster, &keys);
    cluster.finish();
}

fn takes_care(cluster: &Cluster, host: Host, key: &Key) -> bool {
    let partition = cluster.layout().partition_of(key);
    (cluster.node(host)).is_some_and(|node| node.partitions_in_care().any(|it| it == partition))
}

/// The only guides that the slow joiner finds have begun to vote since its predecessor stopped.
#[test]
fn a_caretaker_and_its_successor_never_both_count() {
    let (mut cluster, keys) = stocked(Shape::default());
    let slow = join_slowly(&mut cluster, &[0])[0];
    let quick = cluster.join_with_care(1);
    cluster.run_for(seconds(20));
    let key = key_of_all(&cluster, &keys, &[slow, quick]);
    let third = cluster.owners_at(A, &key)[2];
    cluster.restart(third);
    cluster.run_for(seconds(20));
    assert!(votes(&cluster, quick, &key) && votes(&cluster, third, &key));
    let caretaker = cluster
        .hosts()
        .find(|it| takes_care(&cluster, *it, &key))
        .unwrap();
    cluster.take_held();
    cluster.release();
    cluster.restart(slow);
    assert!(cluster.run_until(seconds(60), |it| votes(it, slow, &key)));
    assert!(!takes_care(&cluster, caretaker, &key));
    cluster.finish();
}

#[test]
fn a_caretaker_that_gets_its_partition_back_counts_until_it_votes() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiners = join_slowly(&mut cluster, &[0, 1]);
    let key = key_of_all(&cluster, &keys, &joiners);
    cluster.hold(|it| it.is(Kind::Compare));
    assert!(joiners.iter().all(|it| cluster.leave(*it, A)));
    cluster.run_for(seconds(3));
    assert_shopping_goes_on(&mut cluster, &keys);
    cluster.release();
    cluster.settle();
    assert!(!cluster.hosts().any(|it| takes_care(&cluster, it, &key)));
    cluster.finish();
}

#[test]
fn no_read_that_is_under_way_fails_for_a_change_of_owners() {
    let (mut cluster, keys) = stocked(Shape::default());
    let changes: [&dyn Fn(&mut Cluster); 2] = [&|it| _ = it.join_with_care(1), &|it| {
        assert!(it.leave(4, 2))
    }];
    for change in changes {
        change(&mut cluster);
        let mut reads = Vec::new();
        for key in keys.iter().cycle().take(1500) {
            let read = Read {
                r: 2,
                strict: true,
                ..Read::default()
            };
            reads.push(cluster.submit(A, key, Request::Read(read)));
            cluster.run_for(millis(3));
        }
        for read in reads {
            cluster.wait(read);
            assert_eq!(cluster.says(read), "1 mug");
        }
        cluster.settle();
    }
    cluster.finish();
}

#[test]
fn a_cart_expires_while_two_of_its_owners_move_in() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiners = join_slowly(&mut cluster, &[0, 1]);
    let key = key_of_all(&cluster, &keys, &joiners);
    mug_for(seconds(5), &mut cluster, A, &key);
    assert_eq!(cluster.shows(A, &key), "2 mug");
    cluster.run_for(seconds(6));
    assert_eq!(cluster.shows(A, &key), "nothing");
    cluster.release();
    cluster.finish();
}

#[test]
fn caretakers_make_no_quorum_without_their_successors() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiners = join_slowly(&mut cluster, &[0, 1, 2]);
    let key = key_of_all(&cluster, &keys, &joiners);
    cluster.save(A, &key, add("pen", 1));
    joiners.iter().for_each(|it| cluster.kill(*it));
    cluster.run_for(seconds(10));
    assert_eq!(cluster.shows(A, &key), "1 mug (degraded)");
    cluster.finish();
}

/// One caretaker has answered, and the other's answer is held up while the first is replaced.
#[test]
fn a_read_asks_again_if_a_caretaker_may_have_been_replaced() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiners = join_slowly(&mut cluster, &[1, 2]);
    let key = key_of_all(&cluster, &keys, &joiners);
    let caretakers = Vec::from_iter(cluster.hosts().filter(|it| takes_care(&cluster, *it, &key)));
    let (slow, late) = (joiners.clone(), caretakers[1]);
    cluster.hold(move |it| {
        (it.is(Kind::Compare) && slow.contains(&it.from))
            || (it.is(Kind::Answer) && it.from == late)
    });
    let read = cluster.submit(
        A,
        &key,
        Request::Read(Read {
            r: 3,
            strict: true,
            ..Read::default()
        }),
    );
    cluster.run_for(seconds(1));
    assert_eq!(cluster.says(read), "waiting");
    cluster.crash(caretakers[0]);
    cluster.replace(caretakers[0]);
    cluster.run_for(seconds(6));
    for item in cluster
        .take_held()
        .into_iter()
        .filter(|it| it.is(Kind::Answer))
    {
        cluster.deliver(item);
    }
    cluster.run_for(millis(200));
    assert_ne!(cluster.says(read), "1 mug");
}

/// The keys that a strict scan names, each with whether it is sure to be live.
fn scan(cluster: &mut Cluster) -> BTreeMap<Key, bool> {
    let (mut found, mut from, until) = (BTreeMap::new(), Place::default(), Partition(64));
    while from < Place::start_of(until) {
        let list = List {
            space: Space::Cart,
            from,
            until,
            limit: 100,
            strict: true,
            of_every_owner: false,
        };
        let page = cluster.list(A, list).expect("the listing is refused");
        found.extend((page.keys.into_iter()).map(|it| (it.key, it.key_type.is_some())));
        from = page.next;
    }
    found
}

fn assert_scans_go_on(cluster: &mut Cluster, keys: &[Key]) {
    let all = BTreeMap::from_iter(keys.iter().map(|it| (it.clone(), true)));
    assert_eq!(scan(cluster), all);
    let (emptied, kept) = keys.split_at(20);
    let new = Vec::from_iter((0..20).map(|number| cart(&format!("new {number}"))));
    for (old, new) in emptied.iter().zip(&new) {
        let read = cluster.read(A, old);
        cluster.save(A, old, remove(read, "mug"));
        cluster.save(A, new, add("pen", 1));
    }
    let found = scan(cluster);
    assert!(kept.iter().chain(&new).all(|it| found.contains_key(it)));
    assert!(emptied.iter().all(|it| found.get(it) != Some(&true)));
}

#[test]
fn joins_in_several_data_centers_stop_no_listing() {
    for dcs in [&[0, 1][..], &[0, 1, 2], &[0, 0, 1, 1, 2]] {
        for nodes_per_dc in [3, 9] {
            let (mut cluster, keys) = stocked(Shape {
                nodes_per_dc,
                ..Shape::default()
            });
            join_slowly(&mut cluster, dcs);
            assert_scans_go_on(&mut cluster, &keys);
            cluster.release();
            cluster.finish();
        }
    }
}

#[test]
fn leaves_in_several_data_centers_stop_no_listing() {
    let (mut cluster, keys) = stocked(Shape::default());
    let owners = cluster.owners(&keys[0]);
    cluster.hold(|it| it.is(Kind::Compare));
    assert!(cluster.leave(owners[1], A) && cluster.leave(owners[2], A));
    cluster.run_for(seconds(5));
    assert_scans_go_on(&mut cluster, &keys);
    cluster.release();
    cluster.finish();
}

/// The partitions that were empty have moved, though their previous owners have yet to let go. They share pages with the others.
#[test]
fn a_caretaker_lists_no_partition_in_which_it_has_been_relieved() {
    let (mut cluster, _) = stocked(Shape::default());
    let ends_a_move = |it: &Item| it.answers_pull() || it.releases();
    cluster.hold(ends_a_move);
    let joiners = [0, 1].map(|dc| cluster.join_with_care(dc));
    cluster.run_for(seconds(4));
    let third = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    cluster.hold(move |it| ends_a_move(it) || third.contains(&it.to) && it.may_bring_write());
    let mut new = Vec::from_iter((0..400).map(|number| cart(&format!("new {number}"))));
    new.retain(|key| joiners.iter().all(|it| votes(&cluster, *it, key)));
    assert!(!new.is_empty());
    let writes = Vec::from_iter(new.iter().map(|it| cluster.begin(A, it, add("pen", 1))));
    writes.into_iter().for_each(|it| _ = cluster.wait(it));
    let found = scan(&mut cluster);
    assert!(new.iter().all(|it| found.contains_key(it)));
}

/// Goes on with a round of settling that began in the last minute.
fn has_heard_all(cluster: &mut Cluster, host: Host) -> bool {
    cluster.peers_awaited(host, seconds(60));
    let node = cluster.node(host).unwrap();
    node.unheard_since(Default::default()).is_empty()
}

fn save_a_pen_on_one_node(cluster: &mut Cluster, host: Host, key: &Key) {
    use cartwheel_protocol::{Edit, Reply, Request, Write};

    let (field, quantity) = (b"pen"[..].into(), 1);
    let pen = Edit::Cart(vec![cartwheel_causal::Change::Add { field, quantity }]);
    let write = Write {
        w: Some(1),
        ..Write::of(key.clone(), pen)
    };
    let reply = cluster.ask_unrecorded(host, Request::Write(write.into()));
    assert!(matches!(reply, Some(Reply::Saved(_))), "{reply:?}");
}

#[test]
fn a_new_owner_that_votes_is_unheard_until_its_write_has_been_fetched() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiner = cluster.join_with_care(1);
    cluster.settle();
    let key = key_of_all(&cluster, &keys, &[joiner, A]);
    cluster.hold(move |it| it.from == joiner && (it.carries_write() || it.carries_rows()));
    save_a_pen_on_one_node(&mut cluster, joiner, &key);
    for pens in [0, 1] {
        has_heard_all(&mut cluster, A);
        cluster.run_for(seconds(10));
        assert_eq!(cluster.stored(A, &key).quantity(b"pen"), pens);
        assert_eq!(has_heard_all(&mut cluster, A), pens == 1);
        cluster.release();
    }
}

#[test]
fn a_new_owner_that_is_moving_in_need_not_be_heard_since_reads_find_its_write() {
    let (mut cluster, keys) = stocked(Shape::default());
    let joiner = join_slowly(&mut cluster, &[1])[0];
    let key = key_of_all(&cluster, &keys, &[joiner, A]);
    cluster.hold(move |it| it.from == joiner && (it.carries_write() || it.is(Kind::Compare)));
    save_a_pen_on_one_node(&mut cluster, joiner, &key);
    has_heard_all(&mut cluster, A);
    cluster.run_for(seconds(10));
    assert!(has_heard_all(&mut cluster, A) && !votes(&cluster, joiner, &key));
    assert_eq!(cluster.shows(A, &key), "1 mug, 1 pen");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the read has no quorum"]
    fn joins_that_are_undone_stop_no_reads_where_one_data_center_has_all_the_copies() {
        let (mut cluster, keys) = stocked(Shape {
            datacenters: 1,
            replicas_per_dc: 3,
            nodes_per_dc: 4,
            ..Shape::default()
        });
        let joiners = join_slowly(&mut cluster, &[0, 0]);
        let key = key_of_all(&cluster, &keys, &joiners);
        cluster.hold(|it| it.is(Kind::Compare));
        assert!(joiners.iter().all(|it| cluster.leave(*it, A)));
        cluster.run_for(seconds(3));
        assert_eq!(cluster.shows(A, &key), "1 mug", "the read has no quorum");
    }

    #[test]
    #[should_panic = "it waits for the move"]
    fn a_round_of_settling_does_not_wait_for_a_move() {
        let (mut cluster, _) = stocked(Shape::default());
        let joiner = join_slowly(&mut cluster, &[1])[0];
        cluster.peers_awaited(joiner, seconds(0));
        cluster.run_for(seconds(20));
        assert_eq!(
            cluster.peers_awaited(joiner, seconds(21)),
            0,
            "it waits for the move"
        );
    }
}
