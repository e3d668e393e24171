//! A read finds a degraded write whose holder is in reach, however long its hints wait.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::{List, Place, Reads};
use cartwheel_ring::{Key, Partition, Space};
use cartwheel_sim::{
    Bottleneck, Cluster, Host, Item, Kind, Shape, SlowLink, add, cart, millis, remove, seconds,
};

use crate::{beside, cart_bound_for, neighbours, nine, three};

fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

pub fn plainly(r: u8) -> Read {
    Read {
        r,
        ..Read::default()
    }
}

fn strictly(r: u8) -> Read {
    Read {
        strict: true,
        ..plainly(r)
    }
}

fn read_strictly(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> String {
    let read = cluster.read_with(host, key, strictly(r));
    cluster.says(read)
}

fn data_center_of(cluster: &Cluster, owner: Host) -> Vec<Host> {
    [&neighbours(cluster, owner)[..], &[owner]].concat()
}

/// Saves a mug on the small side of a cut.
fn save_on_the_small_side(cluster: &mut Cluster, side: &[Host], key: &Key) {
    cluster.run_for(seconds(30));
    cluster.isolate(side);
    // Otherwise the owners' copies would wait in the channel, and arrive with the heal.
    cluster.submit(side[0], key, Request::Read(plainly(3)));
    cluster.run_for(seconds(10));
    assert_eq!(
        answer_to(cluster, side[0], key, add("mug", 1)),
        "saved (degraded)"
    );
}

/// The same. Hints are then held back, as they are behind a long backlog.
pub fn save_in_a_cut(cluster: &mut Cluster, side: &[Host], key: &Key) {
    save_on_the_small_side(cluster, side, key);
    cluster.hold(|item| item.may_bring_rows());
}

pub fn heal(cluster: &mut Cluster) {
    cluster.mend_all();
    cluster.run_for(seconds(1));
}

fn slow() -> SlowLink {
    SlowLink {
        delay: millis(900),
        ..SlowLink::default()
    }
}

fn held_partitions(cluster: &Cluster) -> usize {
    let nodes = cluster.hosts().filter_map(|host| cluster.node(host));
    nodes
        .map(|node| node.status().partitions_with_holders)
        .sum()
}

#[test]
fn a_strict_read_after_a_heal_finds_a_degraded_write_that_one_owner_has() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_in_a_cut(&mut cluster, &side, &key);
    heal(&mut cluster);
    assert!(cluster.holders(&key).contains(&c));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    cluster.finish();
    cluster.run_for(seconds(5));
    assert_eq!(held_partitions(&cluster), 0, "they go with the hints");
}

#[test]
fn a_strict_read_of_every_owner_finds_a_degraded_write_that_only_fallbacks_have() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, a, &key, 3), "1 mug");
    for host in cluster.hosts() {
        assert_eq!(cluster.shows(host, &key), "1 mug");
    }
    cluster.finish();
}

#[test]
fn a_read_under_a_lease_finds_a_write_that_only_fallbacks_have() {
    let shape = Shape {
        reads: Reads::Local,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    // A lessee needs its own neighbours, to keep its time.
    let fallbacks = neighbours(&cluster, c);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("mug", 1));
    for _ in 0..5 {
        cluster.shows(a, &key);
        cluster.run_for(seconds(1));
    }
    cluster.hold(|item| item.may_bring_rows());
    heal(&mut cluster);
    for _ in 0..10 {
        assert_eq!(cluster.shows(a, &key), "1 mug");
        cluster.run_for(millis(500));
    }
    cluster.finish();
}

#[test]
fn the_third_owner_is_heard_in_place_of_holders_that_have_died() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_on_the_small_side(&mut cluster, &side, &key);
    cluster.hold_if_any(|item| item.may_bring_rows());
    side[..2].iter().for_each(|host| cluster.crash(*host));
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    cluster.finish();
}

#[test]
fn the_third_owner_is_heard_in_place_of_holders_that_have_lost_their_disks() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_in_a_cut(&mut cluster, &side, &key);
    side[..2].iter().for_each(|host| cluster.wipe(*host));
    side[..2].iter().for_each(|host| cluster.start(*host));
    heal(&mut cluster);
    cluster.run_for(seconds(5));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
}

#[test]
fn an_owner_that_has_been_handed_a_write_is_heard_in_place_of_its_dead_holders() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let fallbacks = neighbours(&cluster, c);
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    cluster.hold_if_any(move |item| item.to != c && item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(2));
    assert!(cluster.run_until(seconds(60), |it| it.holders(&key).contains(&c)));
    fallbacks.into_iter().for_each(|it| cluster.crash(it));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
}

#[test]
fn holders_that_restart_are_found() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    fallbacks.iter().for_each(|host| cluster.restart(*host));
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    cluster.finish();
}

#[test]
fn holders_are_found_after_the_restart_of_each_owner_in_turn() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let fallbacks = neighbours(&cluster, owners[0]);
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    cluster.hold(move |item| fallbacks.contains(&item.from) && item.may_bring_rows());
    heal(&mut cluster);
    for owner in owners {
        cluster.restart(owner);
        cluster.run_for(seconds(10));
    }
    assert_eq!(cluster.holders(&key), fallbacks);
    assert_eq!(read_strictly(&mut cluster, owners[1], &key, 2), "1 mug");
    cluster.finish();
}

#[test]
fn a_read_heeds_the_holders_although_its_owners_catch_up_while_it_waits() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    let ([reader, _], fallbacks) = (neighbours(&cluster, b), neighbours(&cluster, a));
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    cluster.hold(move |item| fallbacks.contains(&item.from) && item.may_bring_rows());
    heal(&mut cluster);
    cluster.cut(&[reader], &[c]);
    cluster.run_for(seconds(5));
    [a, b].into_iter().for_each(|owner| cluster.restart(owner));
    cluster.run_for(seconds(1));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
    cluster.finish();
}

#[test]
fn holders_are_found_after_all_the_owners_have_restarted_together() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let fallbacks = neighbours(&cluster, owners[0]);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.take_held();
    cluster.release();
    cluster.hold(|item| item.hands_off() || item.perhaps().carries_write());
    owners.iter().for_each(|owner| cluster.restart(*owner));
    cluster.run_for(seconds(10));
    assert_eq!(read_strictly(&mut cluster, owners[1], &key, 2), "1 mug");
    cluster.finish();
}

/// The owners answer before the handoff, and the holders after it. `meanwhile` is given the read's coordinator, an owner.
fn read_across_a_handoff(meanwhile: impl Fn(&mut Cluster, Host)) {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    let read = Request::Read(strictly(2));
    hand_off_during(&mut cluster, b, read, millis(100), meanwhile);
}

/// The owners have been asked after `one_way`.
fn hand_off_during(
    cluster: &mut Cluster,
    reader: Host,
    read: Request,
    one_way: std::time::Duration,
    meanwhile: impl Fn(&mut Cluster, Host),
) {
    let key = cart("k");
    let fallbacks = neighbours(cluster, cluster.owners(&key)[0]);
    cluster.hold(move |item| item.asks_for_read() && fallbacks.contains(&item.to));
    let read = cluster.submit(reader, &key, read);
    cluster.run_for(one_way);
    let mut held = cluster.take_held();
    cluster.release();
    cluster.hold_if_any(move |item| item.asks_for_read() && item.from == reader);
    held.retain(|item| !item.asks_for_read());
    held.into_iter().for_each(|item| cluster.deliver(item));
    let have_let_go = |it: &Cluster| {
        fallbacks
            .iter()
            .all(|host| it.stored(*host, &key).is_empty())
    };
    assert!(cluster.run_until(seconds(30), have_let_go));
    meanwhile(cluster, reader);
    let mut held = cluster.take_held();
    cluster.release();
    held.retain(|item| fallbacks.contains(&item.to));
    held.into_iter().for_each(|item| cluster.deliver(item));
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
    cluster.finish();
}

#[test]
fn a_read_asks_the_owners_again_if_the_holders_have_just_let_go() {
    read_across_a_handoff(|_, _| {});
}

/// By its own clock, the read began long after the handoff.
#[test]
fn a_reader_that_is_suspended_with_its_clock_asks_the_owners_again() {
    read_across_a_handoff(|cluster, coordinator| {
        let since = cluster.now();
        cluster.pause(coordinator);
        cluster.run_for(seconds(60));
        cluster.resume_with_stopped_clock(coordinator, since);
    });
}

/// They no longer know that they have let go of anything.
#[test]
fn a_read_asks_the_owners_again_if_the_holders_have_restarted_meanwhile() {
    read_across_a_handoff(|cluster, _| {
        let fallbacks = neighbours(cluster, cluster.owners(&cart("k"))[0]);
        fallbacks.into_iter().for_each(|it| cluster.restart(it));
    });
}

/// Unlike the next, it is sure to ask again.
#[test]
fn a_strict_read_behind_a_slow_link_waits_for_the_owner_that_it_asks_again() {
    for delay in [millis(900), millis(1600)] {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = nine(&key);
        let ([reader, _], fallbacks) = (neighbours(&cluster, b), neighbours(&cluster, a));
        save_in_a_cut(&mut cluster, &fallbacks, &key);
        heal(&mut cluster);
        cluster.slow_links_of(&[reader], SlowLink { delay, ..slow() });
        cluster.run_for(seconds(20));
        let read = strictly(2);
        hand_off_during(
            &mut cluster,
            reader,
            Request::Read(read),
            delay + millis(100),
            |_, _| {},
        );
    }
}

/// The read takes three round trips, and each has its own time.
#[test]
fn a_read_behind_a_slow_link_waits_for_the_owner_that_it_asks_again() {
    for delay in [millis(900), millis(1600)] {
        let key = cart("k");
        let (mut cluster, [a, b, _]) = nine(&key);
        let ([reader, _], fallbacks) = (neighbours(&cluster, b), neighbours(&cluster, a));
        save_in_a_cut(&mut cluster, &fallbacks, &key);
        heal(&mut cluster);
        cluster.slow_links_of(&[reader], SlowLink { delay, ..slow() });
        cluster.run_for(seconds(20));
        let read = Read {
            strict: false,
            ..strictly(2)
        };
        let read = cluster.submit(reader, &key, Request::Read(read));

        cluster.release();
        cluster.wait(read);
        assert_eq!(cluster.says(read), "1 mug", "{delay:?}");
        cluster.finish();
    }
}

/// It would go on asking itself, and never finish the event.
#[test]
fn a_coordinator_that_has_stopped_voting_meanwhile_asks_another_owner_again() {
    read_across_a_handoff(|cluster, coordinator| {
        cluster.fill_disk(coordinator);
        cluster.save(coordinator, &beside(&cart("k"), 1), add("pen", 1));
        assert!(!cluster.node(coordinator).unwrap().status().disk_works);
    });
}

#[test]
fn hundreds_of_degraded_writes_to_one_partition_are_all_found() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    cluster.isolate(&fallbacks);
    cluster.run_for(seconds(10));
    let keys = Vec::from_iter((0..400).map(|number| beside(&key, number)));
    for key in &keys {
        cluster.save(fallbacks[0], key, add("mug", 1));
    }
    cluster.hold(|item| item.may_bring_rows());
    heal(&mut cluster);
    assert_eq!(cluster.counters().get("episodes"), 2);
    for key in &keys {
        assert_eq!(cluster.shows(b, key), "1 mug");
    }
    cluster.finish();
}

/// A replica shows a keyed write only once its record is on disk.
#[test]
fn a_read_at_once_finds_a_write_that_its_owners_disks_were_too_slow_for() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    [a, b, c].into_iter().for_each(|it| cluster.hang_disk(it));
    for (number, shown) in [(1, "1 mug"), (2, "2 mug"), (3, "3 mug")] {
        let write = Write {
            idempotency_key: Some(number),
            ..add("mug", 1)
        };
        assert_eq!(answer_to(&mut cluster, a, &key, write), "saved (degraded)");
        assert_eq!(read_strictly(&mut cluster, c, &key, 2), shown);
    }
    cluster.finish();
}

/// Its coordinator cannot tell that from a cut, and the other two owners answer each other as promptly as ever.
#[test]
fn a_write_from_behind_a_link_that_has_just_become_slow_is_read_beyond_it() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    let others = Vec::from_iter(cluster.hosts().filter(|host| !side.contains(host)));
    cluster.slow_link(&side, &others, slow());
    for number in 0..5 {
        let key = beside(&key, number);
        cluster.save(c, &key, add("mug", 1));
        assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    }
    cluster.finish();
}

#[test]
fn a_spare_copy_for_a_dead_owner_makes_no_holder() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.crash(c);
    cluster.run_for(seconds(10));
    for _ in 0..10 {
        assert_eq!(answer_to(&mut cluster, a, &key, add("mug", 1)), "saved");
    }
    cluster.run_for(seconds(1));
    assert!(cluster.holders(&key).len() > 2);
    assert_eq!(held_partitions(&cluster), 0);
    cluster.finish();
}

#[test]
fn a_listing_has_a_cart_that_only_fallbacks_have() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    let partition = cluster.layout().partition_of(&key);
    let list = List {
        space: Space::Cart,
        from: Place::start_of(partition),
        until: Partition(partition.0 + 1),
        limit: 10,
        strict: true,
        of_every_owner: false,
    };
    let listed = cluster.list(b, list).unwrap();
    assert_eq!(Vec::from_iter(listed.keys.iter().map(|it| &it.key)), [&key]);
    cluster.finish();
}

#[test]
fn a_listing_waits_for_slow_holders() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    cluster.slow_links_of(&fallbacks, slow());
    heal(&mut cluster);
    cluster.run_for(seconds(20));
    let partition = cluster.layout().partition_of(&key);
    let list = List {
        space: Space::Cart,
        from: Place::start_of(partition),
        until: Partition(partition.0 + 1),
        limit: 10,
        strict: false,
        of_every_owner: false,
    };
    let listed = cluster.list(b, list).unwrap();
    assert_eq!(Vec::from_iter(listed.keys.iter().map(|it| &it.key)), [&key]);
    cluster.finish();
}

/// The owners that have the mug are slow to answer, and nothing is cut or down.
#[test]
fn a_read_waits_for_slow_owners_that_have_a_saved_write() {
    let (key, (mut cluster, [a, b, c])) = (cart("k"), three());
    cluster.slow_links_of(&[b, c], slow());
    cluster.run_for(seconds(10));
    cluster.hold(move |item| item.to == a && item.may_bring_write());
    cluster.save(b, &key, add("mug", 1));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.finish();
}

/// Its coordinator takes the previous owners for the owners, and they keep the write as fallbacks.
#[test]
fn a_write_through_a_node_that_has_not_heard_of_new_owners_is_read_at_once() {
    let mut cluster = Cluster::settled(Shape::default(), 0);
    let key = cart_bound_for(&cluster, &["a4", "b4", "c4"]);
    let previous = cluster.owners(&key);
    let [coordinator, _] = neighbours(&cluster, previous[0]);
    let joiners = [0, 1, 2].map(|dc| cluster.join(dc));
    cluster.hold(move |item| {
        item.to == coordinator && (item.carries_news_of_members() || joiners.contains(&item.from))
    });
    cluster.run_for(seconds(20));
    assert_eq!(cluster.owners_at(coordinator, &key), previous);
    cluster.hold_if_any(|item| item.is_background());
    cluster.save(coordinator, &key, add("mug", 1));
    assert_eq!(read_strictly(&mut cluster, joiners[1], &key, 2), "1 mug");
}

/// The reader answers every probe, so it is in reach.
#[test]
fn a_degraded_write_waits_until_a_slow_member_has_heard_of_its_holders() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let (fallbacks, [reader, _]) = (
        neighbours(&cluster, owners[0]),
        neighbours(&cluster, owners[1]),
    );
    let others = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| *it != reader && !fallbacks.contains(it)),
    );
    cluster.cut(&fallbacks, &others);
    let link = SlowLink {
        delay: millis(150),
        ..SlowLink::default()
    };
    cluster.slow_link(&fallbacks, &[reader], link);
    cluster.submit(fallbacks[0], &key, Request::Read(plainly(3)));
    cluster.run_for(seconds(10));
    assert_eq!(
        answer_to(&mut cluster, fallbacks[0], &key, add("mug", 1)),
        "saved (degraded)"
    );
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

#[test]
fn an_add_is_told_of_the_units_that_only_fallbacks_have() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.take_held();
    cluster.release();
    cluster.hold_if_any(|item| item.is_background());
    let write = cluster.save(a, &key, add("mug", 1));
    assert_eq!(cluster.operation(write).reported, Some(2));
    cluster.finish();
}

#[test]
fn a_read_that_is_under_way_at_a_heal_asks_the_holders_that_it_hears_of() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    cluster.hold(|item| item.answers_read() || item.perhaps().may_bring_rows());
    let read = cluster.submit(b, &key, Request::Read(strictly(2)));
    cluster.mend_all();
    cluster.run_for(seconds(2));
    cluster.release();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
}

/// The one owner whose disk works has missed the first add.
#[test]
fn a_degraded_add_is_told_of_the_units_that_owners_with_hung_disks_have() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.hold(move |item| item.to == c && item.may_bring_write());
    cluster.save(a, &key, add("mug", 40));
    cluster.run_for(millis(100));
    [a, b].into_iter().for_each(|it| cluster.hang_disk(it));
    let added = cluster.save(c, &key, add("mug", 1));
    assert_eq!(cluster.operation(added).reported, Some(41));
}

/// No read could tell it more, and one would wait for an owner to turn up.
#[test]
fn an_add_with_no_owner_in_reach_is_answered_as_soon_as_it_is_saved() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    let began = cluster.now();
    cluster.save(fallbacks[0], &key, add("mug", 1));
    let took = cluster.now() - began;
    assert!(took < millis(50), "it took {took:?}");
}

/// The owners report before the handoff, and their reports arrive when the holders are holders no more.
#[test]
fn an_add_is_told_of_the_units_that_are_handed_over_while_it_is_under_way() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    let ([entry, _], fallbacks) = (neighbours(&cluster, b), neighbours(&cluster, a));
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.hold(|item| item.reports_saved() || item.perhaps().is_background());
    let write = cluster.begin(entry, &key, add("mug", 1));
    cluster.run_for(millis(100));
    cluster.hold_if_any(|item| item.reports_saved());
    assert!(cluster.run_until(seconds(30), |it| held_partitions(it) == 0));
    cluster.release();
    cluster.wait(write);
    assert_ne!(cluster.operation(write).reported, Some(1));
}

/// The newcomer counts as the third owner, and the one that it replaces answers alone.
#[test]
fn a_write_through_a_newcomer_is_not_answered_while_a_previous_owner_may_still_vote() {
    let shape = Shape {
        r: 1,
        w: 3,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let key = cart_bound_for(&cluster, &["c4"]);
    let previous = cluster.owners(&key)[2];
    cluster.run_for(seconds(2));
    cluster.hold(move |item| item.to == previous);
    let newcomer = cluster.join(2);
    let knows_the_ring = |it: &Cluster| it.owners_at(newcomer, &key).len() == 3;
    assert!(cluster.run_until(seconds(1), knows_the_ring));
    let write = Write {
        w: 3,
        ..add("mug", 1)
    };
    let write = cluster.begin(newcomer, &key, write);
    if !cluster.run_until(millis(300), |it| it.outcome(write).is_some()) {
        cluster.release();
    }
    cluster.wait(write);
    let read = Read {
        r: 1,
        ..Read::default()
    };
    let read = cluster.read_with(previous, &key, read);
    assert_ne!(cluster.says(read), "nothing");
}

#[test]
fn episodes_end_while_the_owners_are_busy_under_leases() {
    let shape = Shape {
        reads: Reads::Local,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let owners = cluster.owners(&key);
    let fallbacks = neighbours(&cluster, owners[0]);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.release();
    for number in 0..900 {
        let (key, owner) = (beside(&key, number), owners[number % 3]);
        cluster.save(owner, &key, add("pen", 1));
        cluster.read(owner, &key);
        cluster.run_for(millis(50));
    }
    assert_eq!(held_partitions(&cluster), 0);
}

/// The coordinator is an owner, and is cut off from the other two alone. Its fallback is in touch with every node.
#[test]
fn a_strict_read_finds_a_degraded_write_from_an_owner_that_is_cut_off_from_the_other_owners() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.run_for(seconds(30));
    cluster.cut(&[c], &[a, b]);
    cluster.cut(&[a, b], &[c]);
    cluster.run_for(seconds(10));
    let answer = answer_to(&mut cluster, c, &key, add("mug", 1));
    assert_eq!(answer, "saved (degraded)");
    let shown = read_strictly(&mut cluster, a, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// The coordinator is cut off from all the owners, and from no other node. Its neighbour saves the write in full, unless that is too.
#[test]
fn a_strict_read_at_once_finds_a_degraded_write_whose_coordinator_reaches_no_owner() {
    for (cut_off, expected) in [(1, "saved"), (2, "saved (degraded)")] {
        let key = cart("k");
        let (mut cluster, owners) = nine(&key);
        let side = &neighbours(&cluster, owners[2])[..cut_off];
        cluster.run_for(seconds(30));
        cluster.cut(side, &owners);
        cluster.cut(&owners, side);
        cluster.run_for(seconds(10));
        let answer = answer_to(&mut cluster, side[0], &key, add("mug", 1));
        assert!(answer.starts_with(expected), "{answer}");
        assert_eq!(read_strictly(&mut cluster, owners[0], &key, 2), "1 mug");
    }
}

/// Two fallbacks save adds to so many carts. They reach each other, and one of them also the reader, which reaches everybody else.
fn read_through_the_only_link_to_a_holder(carts: usize) {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let [writer, holder] = neighbours(&cluster, owners[0]);
    let [reader, _] = neighbours(&cluster, owners[1]);
    cluster.run_for(seconds(30));
    for (host, reach) in [(writer, [holder, holder]), (holder, [writer, reader])] {
        let is_cut = |it: &Host| *it != host && !reach.contains(it);
        let others = Vec::from_iter(cluster.hosts().filter(is_cut));
        cluster.cut(&[host], &others);
        cluster.cut(&others, &[host]);
    }
    cluster.run_for(seconds(10));
    let keys = Vec::from_iter((0..carts).map(|number| beside(&key, number)));
    let writes = Vec::from_iter((keys.iter()).map(|key| cluster.begin(writer, key, add("mug", 1))));
    for write in writes {
        cluster.wait(write);
        assert_eq!(cluster.says(write), "saved (degraded)");
    }

    for key in &keys {
        let shown = read_strictly(&mut cluster, reader, key, 2);
        assert_ne!(shown, "nothing", "the read missed a saved write");
        assert!(shown.starts_with("1 mug"), "{shown}");
    }
}

#[test]
fn a_strict_read_at_once_finds_a_holder_that_reaches_no_owner() {
    read_through_the_only_link_to_a_holder(1);
}

#[test]
fn reads_at_once_find_many_writes_on_a_holder_that_reaches_no_owner() {
    read_through_the_only_link_to_a_holder(100);
}

/// The news of a write takes no longer for the phase at which its cut happens to end.
#[test]
fn an_owner_that_is_heard_from_again_is_in_reach_before_it_has_replied() {
    for phase in (0..1200).step_by(100) {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = nine(&key);
        let side = data_center_of(&cluster, c);
        save_on_the_small_side(&mut cluster, &side, &key);
        cluster.hold_if_any(|item| item.may_bring_rows());
        side[..2].iter().for_each(|host| cluster.crash(*host));
        cluster.run_for(millis(phase));
        heal(&mut cluster);
        assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug", "{phase}");
    }
}

/// One owner's links are so full that its peers are silent, as in a cut.
#[test]
fn a_strict_read_waits_for_owners_behind_a_link_that_is_narrow_and_full() {
    assert_ne!(read_plainly_too_behind_a_full_link(), "nothing");
}

fn read_plainly_too_behind_a_full_link() -> String {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = three();
    cluster.run_for(seconds(10));
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 2000,
            queue: seconds(3),
        }),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[a], link);
    for number in 0..60 {
        cluster.begin(b, &cart(&number.to_string()), add("pen", 1));
    }
    cluster.run_for(millis(50));
    assert_eq!(answer_to(&mut cluster, b, &key, add("mug", 1)), "saved");
    for _ in 0..20 {
        cluster.submit(a, &cart("other"), Request::Read(strictly(2)));
    }
    cluster.run_for(millis(500));
    let plain = cluster.submit(a, &key, Request::Read(plainly(2)));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    cluster.wait(plain);
    cluster.says(plain)
}

/// Twenty pairs of nodes are each cut off from the rest, and each pair saves a line.
#[test]
fn a_read_asks_each_of_dozens_of_holders_once() {
    let shape = Shape {
        nodes_per_dc: 15,
        partitions: 64,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let strangers = cluster.strangers(&key);
    for pair in strangers.chunks(2).take(20) {
        cluster.isolate(pair);
    }
    for pair in strangers.chunks(2).take(20) {
        cluster.save(pair[0], &key, add("mug", 1));
    }
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let owner = cluster.owners(&key)[0];
    let before = cluster.counters().get("holders_asked");
    let shown = cluster.shows(owner, &key);
    let asked = cluster.counters().get("holders_asked") - before;
    assert!(asked <= 40, "{asked} holders were asked");
    assert_eq!(shown, "20 mug");
    cluster.finish();
    assert_eq!(cluster.shows(owner, &key), "20 mug");
}

/// That owner has all that its stand-ins hold.
#[test]
fn a_read_in_a_rejoin_asks_only_the_owner_that_was_cut_off() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_on_the_small_side(&mut cluster, &side, &key);
    for w in [1, 2].repeat(20) {
        cluster.save(c, &key, Write { w, ..add("mug", 1) });
    }
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    let asked = cluster.count(|item| item.asks_for_read());
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "41 mug");
    assert_eq!(asked.get(), 1);
}

/// It votes again as soon as it has what the other owners have.
#[test]
fn an_owner_that_has_lost_its_disk_does_not_answer_for_its_stand_ins() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let (side, fallbacks) = (data_center_of(&cluster, c), neighbours(&cluster, c));
    let old_disk = cluster.snapshot(c);
    save_on_the_small_side(&mut cluster, &side, &key);
    cluster.roll_back(old_disk);
    cluster.hold(move |item| fallbacks.contains(&item.from) && item.may_bring_rows());
    cluster.start(c);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    assert!(!cluster.holders(&key).contains(&c));
    assert_eq!(read_strictly(&mut cluster, a, &key, 3), "1 mug");
}

#[test]
fn an_owner_does_not_answer_for_stand_ins_that_have_since_saved_a_write_without_it() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let (side, fallbacks) = (data_center_of(&cluster, c), neighbours(&cluster, c));
    save_on_the_small_side(&mut cluster, &side, &key);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    cluster.mend_all();
    cluster.run_for(seconds(2));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "2 mug");
}

/// The context has the mug as a dead dot, from a removal that is on one owner alone. So the second removal is only a burial.
#[test]
fn a_strict_read_finds_a_degraded_removal_of_an_item_that_its_context_took_for_gone() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    let fallbacks = &side[..2];
    cluster.save(a, &key, add("hat", 1));
    save_on_the_small_side(&mut cluster, &side, &key);
    cluster.hold_if_any(|item| item.may_bring_rows());
    cluster.hold(|item| item.is_background());
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, a, &key, 3), "1 hat, 1 mug");
    let with_mug = cluster.read(a, &key);

    cluster.isolate(&[c]);
    cluster.run_for(seconds(10));
    let first = remove(with_mug, "mug");
    cluster.save(c, &key, Write { w: 1, ..first });
    let without_mug = cluster.read(c, &key);
    assert_eq!(cluster.says(without_mug), "1 hat (degraded)");
    cluster.crash(c);

    cluster.mend_all();
    cluster.isolate(fallbacks);
    cluster.run_for(seconds(10));
    let second = remove(without_mug, "mug");
    assert_eq!(
        answer_to(&mut cluster, fallbacks[0], &key, second),
        "saved (degraded)"
    );
    cluster.hold(|item| item.may_bring_rows());
    heal(&mut cluster);
    cluster.run_for(seconds(5));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 hat");
}

/// Ninety founders, which have just started and so each believe in a ring of their own.
fn founders() -> Cluster {
    let shape = Shape {
        nodes_per_dc: 30,
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::unstarted(shape, 0);
    for host in cluster.hosts() {
        cluster.start(host);
        cluster.run_for(millis(3));
    }
    cluster
}

#[test]
fn announcements_do_not_go_round_for_as_long_as_rings_differ() {
    let sent = |cluster: &Cluster| cluster.sent(Kind::Channel).messages;
    let mut cluster = founders();
    cluster.hold(|item| item.carries_news_of_members());
    for host in cluster.hosts() {
        cluster.begin(host, &cart(&format!("k{}", host % 10)), add("mug", 1));
    }
    cluster.run_for(seconds(2));
    let before = sent(&cluster);
    cluster.run_for(seconds(1));
    let later = sent(&cluster) - before;
    assert!(before > 0 && later <= 5 * 90, "{later} in a second");
}

#[test]
fn a_read_does_not_ask_the_previous_owners_of_every_ring_that_it_hears_of() {
    let mut cluster = founders();
    let asked = Rc::new(RefCell::new(BTreeSet::new()));
    let seen = asked.clone();
    cluster.watch(move |item| {
        if item.asks_for_read() {
            seen.borrow_mut().insert((item.from, item.to));
        }
    });
    for host in cluster.hosts() {
        cluster.submit(host, &cart("k"), Request::Read(strictly(2)));
    }
    cluster.run_for(seconds(2));
    let asked_by = |host| asked.borrow().iter().filter(|it| it.0 == host).count();
    let most = cluster.hosts().map(asked_by).max().unwrap();
    assert!((4..=3 + 15).contains(&most), "a read asked {most} nodes");
}

/// They may be overloaded, and whole bursts would keep them so.
#[test]
fn a_member_that_confirms_no_announcement_is_sent_few() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    cluster.isolate(&side);
    cluster.run_for(seconds(10));
    for number in 0..250 {
        cluster.save(c, &beside(&key, number), add("mug", 1));
    }
    let is_word = move |item: &Item| item.announces_holder() && (item.from, item.to) == (c, a);
    cluster.hold(move |item| is_word(item) || item.may_bring_rows());
    heal(&mut cluster);
    cluster.take_held();
    cluster.run_for(seconds(4));
    let sent = cluster.held().iter().filter(|it| is_word(it)).count();
    assert!((1..=21).contains(&sent), "{sent} messages");
    cluster.finish();
}

/// `DEL` and `HDEL` begin with such a read, and a stock client that times out sends its whole pipeline again, adds and all.
#[test]
fn only_the_first_read_waits_for_dead_owners_to_fall_silent() {
    read_beside_dead_owners(millis(1800));
}

fn read_beside_dead_owners(first_limit: Duration) {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(10));
    cluster.crash(b);
    cluster.crash(c);
    for number in 0..10 {
        let began = cluster.now();
        assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");
        let took = cluster.now() - began;
        let limit = if number == 0 { first_limit } else { millis(50) };
        assert!(took < limit, "a read took {took:?}");
        cluster.run_for(millis(300));
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "a read took"]
    fn the_first_read_waits_under_a_second_for_dead_owners() {
        read_beside_dead_owners(seconds(1));
    }

    #[test]
    #[should_panic = "nothing (degraded)"]
    fn a_plain_read_waits_for_owners_behind_a_link_that_is_narrow_and_full() {
        assert_eq!(read_plainly_too_behind_a_full_link(), "1 mug");
    }
}

/// It stays so, however often the node opens it again.
fn ruin_disk(cluster: &mut Cluster, host: Host) {
    cluster.fail_reads(host);
    cluster.fill_disk(host);
    cluster.submit(host, &cart("other"), Request::Write(add("pen", 1)));
    cluster.run_for(seconds(5));
}

/// Two fallbacks save a mug in a cut, which still stands. Gives them, and a reader beyond it.
fn with_two_holders(key: &Key) -> (Cluster, [Host; 2], Host) {
    let (mut cluster, [a, b, _]) = nine(key);
    let fallbacks = neighbours(&cluster, a);
    save_in_a_cut(&mut cluster, &fallbacks, key);
    (cluster, fallbacks[..].try_into().unwrap(), b)
}

fn assert_is_degraded(cluster: &mut Cluster, reader: Host, key: &Key) {
    assert_eq!(cluster.shows(reader, key), "nothing (degraded)");
    let strictly = read_strictly(cluster, reader, key, 2);
    assert!(strictly.starts_with("refused"), "{strictly}");
}

#[test]
fn a_read_is_degraded_while_every_disk_of_a_write_has_failed() {
    let key = cart("k");
    let (mut cluster, holders, reader) = with_two_holders(&key);
    holders.iter().for_each(|it| ruin_disk(&mut cluster, *it));
    heal(&mut cluster);
    assert_is_degraded(&mut cluster, reader, &key);
    cluster.mend_disk(holders[0]);
    cluster.run_for(seconds(10));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

#[test]
fn a_failed_holder_names_a_fellow_that_died_before_it_could_tell_the_reader() {
    let key = cart("k");
    for failed in [0, 1] {
        let (mut cluster, holders, reader) = with_two_holders(&key);
        ruin_disk(&mut cluster, holders[failed]);
        cluster.crash(holders[1 - failed]);
        heal(&mut cluster);
        assert_is_degraded(&mut cluster, reader, &key);
    }
}

#[test]
fn a_failed_holders_fellow_on_an_empty_disk_does_not_speak_for_it() {
    let key = cart("k");
    let (mut cluster, [failed, wiped], reader) = with_two_holders(&key);
    ruin_disk(&mut cluster, failed);
    cluster.wipe(wiped);
    heal(&mut cluster);
    cluster.restart(wiped);
    cluster.run_for(seconds(20));
    assert_is_degraded(&mut cluster, reader, &key);
}

#[test]
fn a_holder_that_restarted_before_its_disk_failed_takes_any_member_for_its_fellow() {
    let key = cart("k");
    let (mut cluster, [failed, dead], reader) = with_two_holders(&key);
    cluster.crash(dead);
    cluster.restart(failed);
    cluster.run_for(seconds(5));
    ruin_disk(&mut cluster, failed);
    heal(&mut cluster);
    assert_is_degraded(&mut cluster, reader, &key);
}

#[test]
fn one_failed_holder_degrades_no_read_although_a_stranger_is_dead() {
    let key = cart("k");
    let (mut cluster, [failed, _], reader) = with_two_holders(&key);
    ruin_disk(&mut cluster, failed);
    cluster.crash(neighbours(&cluster, reader)[0]);
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

#[test]
fn a_failed_holders_fellow_may_die_once_it_has_handed_its_copy_over() {
    let key = cart("k");
    let (mut cluster, [a, reader, _]) = nine(&key);
    let fallbacks = neighbours(&cluster, a);
    save_on_the_small_side(&mut cluster, &fallbacks, &key);
    ruin_disk(&mut cluster, fallbacks[0]);
    heal(&mut cluster);
    cluster.run_for(seconds(30));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
    cluster.crash(fallbacks[1]);
    cluster.run_for(seconds(10));
    assert_eq!(read_strictly(&mut cluster, reader, &key, 2), "1 mug");
}

/// A link that is full lets an answer through now and then, and too few to be timed by.
#[test]
fn a_read_waits_for_holders_whose_one_answer_was_very_slow() {
    let key = cart("k");
    let (mut cluster, holders, reader) = with_two_holders(&key);
    heal(&mut cluster);
    cluster.run_for(seconds(2));

    cluster.hold(move |item| item.may_bring_rows() || holders.contains(&item.to) && item.pings());
    let link = SlowLink {
        delay: millis(2500),
        ..SlowLink::default()
    };
    let slowness = cluster.slow_link(&holders, &[reader], link);
    cluster.submit(reader, &key, Request::Read(plainly(2)));
    cluster.run_for(millis(20));
    cluster.cut(&[reader], &holders);
    cluster.run_for(millis(2700));
    cluster.mend_link(slowness);
    let read = cluster.submit(reader, &key, Request::Read(strictly(2)));
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
}
