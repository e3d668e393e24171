//! A listing shows every key that a read could find, whatever happens between its pages.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_checker::{OperationId, Read, Request};
use cartwheel_protocol::{List, Listed, Place, RENEWAL_GRACE, Refusal};
use cartwheel_ring::{Key, Partition, Space};
use cartwheel_sim::{
    Cluster, Host, Kind, Shape, Weather, add, cart, expire, millis, object, put, remove, seconds,
};

use crate::{beside, cart_bound_for, nine, three};

fn page_of_carts(
    cluster: &mut Cluster,
    via: Host,
    from: Place,
    limit: usize,
) -> Result<Listed, Refusal> {
    let until = Partition(cluster.layout().partitions);
    cluster.list(
        via,
        List {
            space: Space::Cart,
            from,
            until,
            limit,
            strict: false,
            of_every_owner: false,
        },
    )
}

/// Asks for the partition that a key is in.
fn partition_of(cluster: &Cluster, key: &Key) -> List {
    let partition = cluster.layout().partition_of(key);
    let (from, until) = (Place::start_of(partition), Partition(partition.0 + 1));
    List {
        space: Space::Cart,
        from,
        until,
        limit: 10,
        strict: false,
        of_every_owner: false,
    }
}

fn end(cluster: &Cluster) -> Place {
    Place::start_of(Partition(cluster.layout().partitions))
}

/// The carts of a small cluster, such as "a, b?". A question mark is for one that must be read to know if it is live.
fn listed(cluster: &mut Cluster, via: Host) -> Result<String, Refusal> {
    let page = page_of_carts(cluster, via, Place::default(), 100)?;
    assert_eq!(page.next, end(cluster));
    let names = page.keys.iter().map(|listed| {
        format!(
            "{}{}",
            listed.key.name().escape_ascii(),
            if listed.key_type.is_some() { "" } else { "?" }
        )
    });
    Ok(Vec::from_iter(BTreeSet::from_iter(names)).join(", "))
}

fn empty(cluster: &mut Cluster, via: Host, key: &Key) {
    let read = cluster.read(via, key);
    cluster.save(via, key, remove(read, "mug"));
}

#[test]
fn a_listing_leaves_out_deleted_keys_and_doubts_those_on_which_the_owners_differ() {
    let (mut cluster, [a, b, c]) = three();
    for name in ["kept", "changed", "deleted", "deleted late"] {
        cluster.save(a, &cart(name), add("mug", 1));
    }
    cluster.save(a, &object("an object"), put(None, "x"));
    empty(&mut cluster, a, &cart("deleted"));
    cluster.run_for(seconds(1));

    cluster.hold(move |item| item.to == c && item.may_bring_write());
    empty(&mut cluster, a, &cart("deleted late"));
    cluster.save(a, &cart("new"), add("mug", 1));
    cluster.save(a, &cart("changed"), add("pen", 1));
    assert_eq!(listed(&mut cluster, b).unwrap(), "changed, kept, new");
    assert_eq!(
        listed(&mut cluster, c).unwrap(),
        "changed?, deleted late?, kept, new?"
    );
    cluster.release();
    cluster.finish();
}

#[test]
fn a_listing_doubts_a_key_whose_deadline_has_passed_though_one_clock_is_slow() {
    let (mut cluster, [a, b, _]) = three();
    for (name, lifetime) in [("brief", seconds(2)), ("lasting", seconds(3600))] {
        cluster.save(a, &cart(name), add("mug", 1));
        let read = cluster.read_time(a, &cart(name));
        cluster.save(a, &cart(name), expire(read, Some(lifetime)));
    }
    cluster.run_for(seconds(1));
    cluster.set_wall_clock(a, -86_400_000);
    assert_eq!(listed(&mut cluster, a).unwrap(), "brief, lasting");
    // The sweep would otherwise expire it first.
    cluster.hold_if_any(|item| item.asks_for_read());
    cluster.run_for(seconds(2));
    assert_eq!(listed(&mut cluster, a).unwrap(), "brief?, lasting");
    cluster.release();
    assert_eq!(cluster.shows(b, &cart("brief")), "nothing");
    // It stays in doubt for as long as it is only hidden.
    cluster.run_for(RENEWAL_GRACE + seconds(2));
    assert_eq!(listed(&mut cluster, a).unwrap(), "lasting");
    cluster.finish();
}

#[test]
fn an_owner_that_has_not_caught_up_has_no_vote_in_a_listing() {
    let (mut cluster, [a, b, c]) = three();
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(b, &cart("k"), add("mug", 1));
    // The third copy is held as it arrives.
    cluster.run_for(millis(100));
    cluster.crash(a);
    cluster.wipe(a);
    cluster.hold(move |item| item.to != b && item.may_bring_rows());
    cluster.start(a);
    cluster.run_for(seconds(5));
    assert_eq!(listed(&mut cluster, c).unwrap(), "k?");

    cluster.crash(b);
    assert_eq!(listed(&mut cluster, c), Err(Refusal::Unavailable));
    cluster.release();
    cluster.finish();
}

#[test]
fn an_owner_lists_the_rows_that_it_has_caught_up_on_before_they_reach_its_disk() {
    let (mut cluster, [a, b, c]) = three();
    cluster.hold(move |item| item.to == c && item.carries_rows());
    cluster.save(b, &cart("k"), add("mug", 1));
    cluster.crash(a);
    cluster.wipe(a);
    cluster.start(a);
    cluster.hang_disk(a);
    let votes_everywhere = |cluster: &Cluster| {
        let status = cluster.node(a).unwrap().status();
        status.owned_partitions == 32 && status.catching_up == 0
    };
    assert!(cluster.run_until(seconds(30), votes_everywhere));
    assert_eq!(cluster.holders(&cart("k")), [b]);

    cluster.crash(b);
    assert_eq!(listed(&mut cluster, c).unwrap(), "k?");
    cluster.release();
    cluster.finish();
}

#[test]
fn a_former_owner_that_has_not_heard_of_its_successor_finds_no_quorum_for_a_listing() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.hold(move |item| {
        let is_cut = [item.from, item.to].contains(&a)
            && (!(item.lists_keys() || item.is(Kind::Channel))
                || [item.from, item.to].contains(&b));
        is_cut || (item.to == c && item.carries_rows())
    });
    let successor = cluster.join(0);
    cluster.run_for(seconds(20));
    cluster.save(successor, &key, add("mug", 1));
    assert_eq!(cluster.holders(&key), [b, successor]);

    let list = partition_of(&cluster, &key);
    assert_eq!(cluster.list(a, list).unwrap_err(), Refusal::Unavailable);
    cluster.release();
    cluster.finish();
}

#[test]
fn a_removed_owner_that_has_not_heard_of_its_removal_finds_no_quorum_for_a_listing() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.hold(move |item| {
        let is_cut = [item.from, item.to].contains(&a)
            && (!(item.lists_keys() || item.is(Kind::Channel))
                || [item.from, item.to].contains(&b));
        is_cut || (item.to == c && item.carries_rows())
    });
    let successor = cluster.join(0);
    cluster.run_for(seconds(5));
    assert!(cluster.remove_alive(a, b));
    cluster.run_for(seconds(20));
    let write = cluster.save(successor, &key, add("mug", 1));
    assert_eq!(
        (cluster.says(write).as_str(), cluster.holders(&key)),
        ("saved", vec![b, successor])
    );

    assert_eq!(listed(&mut cluster, a), Err(Refusal::Unavailable));
    cluster.release();
    cluster.finish();
}

/// The newcomer is fit to answer once it has synced with the one owner that is up, which never got the key.
#[test]
fn a_strict_listing_is_refused_while_a_keys_only_copies_are_on_owners_that_are_down() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.hold(move |item| [a, b].contains(&item.from) && item.carries_rows() && item.to == c);
    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(
        (cluster.says(write).as_str(), cluster.holders(&key)),
        ("saved", vec![a, b])
    );
    cluster.crash(a);
    cluster.crash(b);
    cluster.join(0);
    cluster.run_for(seconds(20));

    let list = partition_of(&cluster, &key);
    let page = cluster.list(c, list).unwrap();
    assert!(page.degraded && page.keys.is_empty());
    let strict = List {
        strict: true,
        ..list
    };
    assert_eq!(cluster.list(c, strict).unwrap_err(), Refusal::OnlyDegraded);

    cluster.start(a);
    cluster.start(b);
    cluster.run_for(seconds(20));
    let page = cluster.list(c, strict).unwrap();
    assert!(!page.degraded && page.keys.iter().map(|listed| &listed.key).eq([&key]));
    cluster.release();
    cluster.finish();
}

/// A newcomer cannot vote until it has synced with every other owner, so without a caretaker there is no quorum until the dead one returns.
#[test]
fn a_listing_is_degraded_but_whole_while_one_owner_is_new_and_another_is_down() {
    let (mut cluster, [a, b, c]) = three();
    let key = cart_bound_for(&cluster, &["a2"]);
    cluster.hold(move |item| item.to == c && item.carries_rows());
    cluster.save(a, &key, add("mug", 1));
    cluster.crash(b);
    cluster.join(0);
    cluster.run_for(seconds(20));

    let list = partition_of(&cluster, &key);
    let page = cluster.list(c, list).unwrap();
    assert!(!page.degraded && page.keys.iter().map(|listed| &listed.key).eq([&key]));
    // That ends its time as a caretaker.
    cluster.restart(a);
    cluster.run_for(seconds(10));
    let page = cluster.list(c, list).unwrap();
    assert!(page.degraded && page.keys.iter().map(|listed| &listed.key).eq([&key]));
    assert_eq!(
        cluster
            .list(
                c,
                List {
                    strict: true,
                    ..list
                }
            )
            .unwrap_err(),
        Refusal::OnlyDegraded
    );
    cluster.release();
    cluster.finish();
}

#[test]
fn a_listing_does_not_wait_for_an_owner_whose_reads_hang() {
    let mut cluster = Cluster::settled(
        Shape {
            percent_cold: 100,
            ..Shape::default()
        },
        0,
    );
    let key = cart("k");
    let owners = cluster.owners(&key);
    cluster.save(owners[0], &key, add("mug", 1));
    cluster.run_for(seconds(1));
    cluster.hang_reads(owners[0]);
    let began = cluster.now();
    assert_eq!(listed(&mut cluster, owners[0]).unwrap(), "k");
    assert!(cluster.now() - began < millis(500));
    cluster.finish();
}

#[test]
fn a_nearly_empty_cluster_with_the_most_partitions_is_listed_in_sixteen_round_trips() {
    let mut cluster = Cluster::settled(
        Shape {
            partitions: 16_384,
            ..Shape::default()
        },
        0,
    );
    (0..20).for_each(|number| _ = cluster.save(0, &cart(&number.to_string()), add("mug", 1)));
    let (began, mut from, mut pages, mut keys) = (cluster.now(), Place::default(), 0, 0);
    while from < end(&cluster) {
        let page = page_of_carts(&mut cluster, 0, from, 100).unwrap();
        (from, pages, keys) = (page.next, pages + 1, keys + page.keys.len());
    }
    assert_eq!((pages, keys), (16, 20));
    assert!(cluster.now() - began < 16 * cluster.shape().round_trips[2]);
}

#[test]
fn a_replica_looks_at_no_more_rows_than_the_limit_and_passes_over_a_bounded_number_of_deleted() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let keys = Vec::from_iter((0..2200).map(|number| beside(&key, number)));
    let all = |cluster: &mut Cluster, begin: &dyn Fn(&mut Cluster, usize) -> OperationId| {
        let begun = Vec::from_iter((0..keys.len()).map(|it| begin(cluster, it)));
        begun.iter().for_each(|it| _ = cluster.wait(*it));
        cluster.run_for(seconds(1));
        begun
    };
    let first_page = |cluster: &mut Cluster| {
        let rows_scanned = |cluster: &Cluster| cluster.node(a).unwrap().counters().rows_scanned;
        let before = rows_scanned(cluster);
        let page = page_of_carts(cluster, a, Place::default(), 10).unwrap();
        assert!(page.next < end(cluster));
        (page.keys.len(), rows_scanned(cluster) - before)
    };
    // One more row tells where the next page begins.
    all(&mut cluster, &|it, at| {
        it.begin(a, &keys[at], add("mug", 1))
    });
    assert_eq!(first_page(&mut cluster), (10, 11));
    let reads = all(&mut cluster, &|it, at| {
        it.submit(a, &keys[at], Request::Read(Read::default()))
    });
    all(&mut cluster, &|it, at| {
        it.begin(a, &keys[at], remove(reads[at], "mug"))
    });
    assert_eq!(first_page(&mut cluster), (0, 2049));
    cluster.finish();
}

/// Each page goes through another node. Between pages members join, leave and crash, and carts are written.
#[test]
fn a_scan_lists_every_key_once_while_members_join_leave_and_crash() {
    for seed in 0..24 {
        let mut cluster = Cluster::settled(
            Shape {
                partitions: 32,
                percent_cold: 30,
                ..Shape::default()
            },
            seed,
        );
        let mut random = fastrand::Rng::with_seed(seed);
        let keys: Vec<_> = (0..150).map(|number| cart(&number.to_string())).collect();
        let (deleted, kept) = keys.split_at(30);
        keys.iter()
            .for_each(|key| _ = cluster.save(0, key, add("mug", 1)));
        deleted.iter().for_each(|key| empty(&mut cluster, 0, key));
        cluster.run_for(seconds(2));
        cluster.set_weather(Weather {
            loss: 0.02,
            ..Weather::default()
        });

        let mut founders = Vec::from_iter(cluster.hosts());
        random.shuffle(&mut founders);
        let ([crashed, leaver], others) = founders.split_first_chunk().unwrap();
        let [crash_at, leave_at] = [(); 2].map(|()| random.usize(..20));
        let joins_at = [(); 3].map(|()| random.usize(..20));
        let (mut from, mut times_listed) = (Place::default(), BTreeMap::<Key, usize>::new());
        for step in 0.. {
            assert!(step < 400, "seed {seed}: the scan does not end");
            let via = others[random.usize(..others.len())];
            (0..3)
                .filter(|dc| joins_at[*dc] == step)
                .for_each(|dc| _ = cluster.join(dc));
            if step == leave_at {
                assert!(cluster.leave(*leaver, via));
            }
            if step == crash_at {
                cluster.crash(*crashed);
            } else if step == crash_at + 30 {
                cluster.start(*crashed);
            }
            cluster.begin(via, &kept[random.usize(..kept.len())], add("pen", 1));
            cluster.run_for(millis(random.u64(..300)));
            let Ok(page) = page_of_carts(&mut cluster, via, from, 4) else {
                continue;
            };
            page.keys
                .into_iter()
                .for_each(|listed| *times_listed.entry(listed.key).or_default() += 1);
            from = page.next;
            if from == end(&cluster) {
                assert!(
                    step >= 20,
                    "seed {seed}: the scan ended before the faults began"
                );
                break;
            }
        }
        assert_eq!(
            times_listed,
            kept.iter().map(|key| (key.clone(), 1)).collect(),
            "seed {seed}"
        );
        cluster.finish();
    }
}

#[test]
fn a_listing_of_every_owner_has_a_key_that_only_one_has_and_does_without_the_dead() {
    let (key, (mut cluster, [a, other, lone])) = (cart("k"), three());
    // Nodes that have just started are holders, whom every listing asks.
    cluster.run_for(seconds(30));
    cluster.hold(move |item| item.from == lone && (item.carries_write() || item.carries_rows()));
    cluster.save(lone, &key, crate::sharing::on_one_node(add("mug", 1)));
    cluster.run_for(seconds(5));
    assert_eq!(cluster.holders(&key), [lone]);
    let keys_listed = |cluster: &mut Cluster, of_every_owner| {
        let list = List {
            strict: true,
            of_every_owner,
            ..partition_of(cluster, &key)
        };
        cluster.list(a, list).unwrap().keys.len()
    };
    assert_eq!(keys_listed(&mut cluster, false), 0);
    assert_eq!(keys_listed(&mut cluster, true), 1);
    cluster.crash(other);
    assert_eq!(keys_listed(&mut cluster, true), 1);
}
