//! A read finds a degraded write whose holder is in reach, however long its hints wait.

use std::cell::RefCell;
use std::collections::BTreeSet;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_protocol::{List, Place, Reads};
use cartwheel_ring::{Key, Member, Members, NodeId, Partition, Ring, Space};
use cartwheel_sim::{
    Bottleneck, Cluster, Host, Item, Kind, Shape, SlowLink, add, cart, millis, remove, seconds,
};

use crate::{beside, cart_bound_for, neighbours, nine, three};

fn answer_to(cluster: &mut Cluster, host: Host, key: &Key, write: Write) -> String {
    let write = cluster.begin(host, key, write);
    cluster.wait(write);
    cluster.says(write)
}

fn strictly(r: u8) -> Read {
    Read {
        r,
        strict: true,
        ..Read::default()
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
    // A holder that has just started makes reads take more care.
    cluster.run_for(seconds(30));
    cluster.isolate(side);
    cluster.run_for(seconds(10));
    assert_eq!(
        answer_to(cluster, side[0], key, add("mug", 1)),
        "saved (degraded)"
    );
}

/// The same. Hints are then held back, as they are behind a long backlog.
fn save_in_a_cut(cluster: &mut Cluster, side: &[Host], key: &Key) {
    save_on_the_small_side(cluster, side, key);
    cluster.hold(|item| item.may_bring_rows());
}

fn heal(cluster: &mut Cluster) {
    cluster.mend_all();
    cluster.run_for(seconds(1));
}

fn slow() -> SlowLink {
    SlowLink {
        delay: millis(900),
        ..SlowLink::default()
    }
}

fn marks(cluster: &Cluster) -> usize {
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
    assert_eq!(marks(&cluster), 0, "they go with the hints");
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
    let a = cluster.owners(&key)[0];
    let fallbacks = neighbours(&cluster, a);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("mug", 1));
    for _ in 0..5 {
        cluster.shows(a, &key);
        cluster.run_for(seconds(1));
    }
    cluster.hold(|item| item.may_bring_rows());
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 mug");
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

/// No reminder comes, as in a cluster so large that an owner's turn is a minute away.
#[test]
fn marks_outlast_the_restart_of_each_owner_in_turn() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let fallbacks = neighbours(&cluster, owners[0]);
    save_in_a_cut(&mut cluster, &fallbacks, &key);
    heal(&mut cluster);
    cluster.take_held();
    cluster.release();
    let is_handoff = |item: &Item| item.hands_off() || item.perhaps().carries_write();
    cluster.hold(move |item| item.announces_holder() || is_handoff(item));
    for owner in owners {
        cluster.restart(owner);
        cluster.run_for(seconds(10));
    }
    assert_eq!(read_strictly(&mut cluster, owners[1], &key, 2), "1 mug");
    cluster.finish();
}

/// Their first replies had no marks, since only catching up brings those back. The holders are too far down the preference
/// list to be asked as previous owners.
#[test]
fn a_read_heeds_the_marks_of_owners_that_catch_up_while_it_waits() {
    let shape = Shape {
        nodes_per_dc: 7,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let names = cluster.hosts().map(|host| cluster.name(host));
    let members: Members = names.map(|name| Member::new(name, &name[..1])).collect();
    let ring = Ring::new(cluster.layout(), &members);
    let list = ring.preference_list(0, cluster.layout().partition_of(&key));
    let host_of = |id| (cluster.hosts()).find(|it| NodeId::of(cluster.name(*it)) == id);
    let list = Vec::from_iter(list.filter_map(host_of));
    let reader = list[1];
    save_in_a_cut(&mut cluster, &list[5..], &key);
    heal(&mut cluster);
    cluster.cut(&[reader], &[c]);
    cluster.run_for(seconds(5));
    cluster.hold(|item| item.announces_holder() || item.may_bring_rows());
    [a, b].into_iter().for_each(|owner| cluster.restart(owner));
    cluster.run_for(seconds(1));
    let read = cluster.submit(reader, &key, Request::Read(strictly(2)));
    cluster.run_for(millis(100));
    let is_handoff =
        |item: &Item| item.hands_off() || item.perhaps().carries_write() || item.announces_holder();
    cluster.hold(move |item| is_handoff(item));
    let mut held = cluster.take_held();
    held.retain(|item| !is_handoff(item));
    held.into_iter().for_each(|item| cluster.deliver(item));
    cluster.wait(read);
    assert_eq!(cluster.says(read), "1 mug");
    cluster.finish();
}

#[test]
fn holders_remind_owners_that_have_all_restarted_together() {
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
    cluster.hold(move |item| item.asks_for_read() && fallbacks.contains(&item.to));
    let read = cluster.submit(b, &key, Request::Read(strictly(2)));
    cluster.run_for(millis(200));
    let mut held = cluster.take_held();
    cluster.release();
    cluster.hold_if_any(move |item| item.asks_for_read() && item.from == b);
    held.retain(|item| !item.asks_for_read());
    held.into_iter().for_each(|item| cluster.deliver(item));
    let have_let_go = |it: &Cluster| {
        fallbacks
            .iter()
            .all(|host| it.stored(*host, &key).is_empty())
    };
    assert!(cluster.run_until(seconds(30), have_let_go));
    meanwhile(&mut cluster, b);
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
        cluster.run_for(delay + millis(100));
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
fn more_keys_than_a_partition_has_marks_for_are_all_found() {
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
    assert!(cluster.node(b).unwrap().status().partitions_with_holders <= 257);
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
fn a_spare_copy_for_a_dead_owner_marks_nothing() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.crash(c);
    cluster.run_for(seconds(10));
    for _ in 0..10 {
        assert_eq!(answer_to(&mut cluster, a, &key, add("mug", 1)), "saved");
    }
    cluster.run_for(seconds(1));
    assert!(cluster.holders(&key).len() > 2);
    assert_eq!(marks(&cluster), 0);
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
    cluster.hold(|item| item.is_background());
    cluster.save(coordinator, &key, add("mug", 1));
    assert_eq!(read_strictly(&mut cluster, joiners[1], &key, 2), "1 mug");
}

#[test]
fn an_owner_that_is_back_is_asked_until_it_has_passed_on_its_marks() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_on_the_small_side(&mut cluster, &side, &key);
    cluster.hold_if_any(|item| item.may_bring_rows());
    cluster.hold(|item| item.announces_holder() || item.may_bring_rows());
    heal(&mut cluster);
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "1 mug");
    cluster.finish();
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

/// Syncs for leases carry marks from owner to owner, and must not keep bringing back those that have been struck off.
#[test]
fn marks_go_while_the_owners_are_busy_under_leases() {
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
    assert_eq!(marks(&cluster), 0);
}

/// Voters ask a new owner several times a second whether it votes yet. On real nodes, the marks in its replies doubled the cost of a move.
#[test]
fn marks_are_sent_to_an_owner_that_catches_up_and_not_back_to_the_voters() {
    let key = cart_bound_for(&nine(&cart("k")).0, &["a4"]);
    let (mut cluster, [_, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    save_on_the_small_side(&mut cluster, &side, &key);
    cluster.hold_if_any(|item| item.may_bring_rows());
    cluster.release();
    for number in 0..100 {
        cluster.save(c, &beside(&key, number), add("mug", 1));
    }
    cluster.hold(|item| item.may_bring_rows());
    heal(&mut cluster);
    let new = cluster.join(0);
    cluster.hold(move |item| {
        if item.is(Kind::Compared) {
            item.to != new && item.bytes() > 1000
        } else {
            item.hands_off() || item.perhaps().carries_write()
        }
    });
    cluster.run_for(seconds(20));
    assert!(cluster.node(new).unwrap().status().partitions_with_holders >= 100);
    let is_needless = cluster
        .held()
        .iter()
        .any(|it| it.perhaps().is(Kind::Compared));
    assert!(!is_needless, "a voter was sent marks");
    cluster.finish();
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

/// The coordinator is cut off from all the owners, and from no other node.
#[test]
fn a_strict_read_at_once_finds_a_degraded_write_whose_coordinator_reaches_no_owner() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    let coordinator = neighbours(&cluster, owners[2])[0];
    cluster.run_for(seconds(30));
    cluster.cut(&[coordinator], &owners);
    cluster.cut(&owners, &[coordinator]);
    cluster.run_for(seconds(10));
    let answer = answer_to(&mut cluster, coordinator, &key, add("mug", 1));
    assert_eq!(answer, "saved (degraded)");
    let shown = read_strictly(&mut cluster, owners[0], &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// Two fallbacks save adds to so many carts. They reach each other, and one of them also the reader, which reaches everybody else.
pub fn read_through_the_only_link_to_a_holder(carts: usize, pause: Duration) {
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
    cluster.run_for(pause);
    for key in &keys {
        let shown = read_strictly(&mut cluster, reader, key, 2);
        assert_ne!(shown, "nothing", "the read missed a saved write");
        assert!(shown.starts_with("1 mug"), "{shown}");
    }
}

#[test]
fn a_strict_read_soon_finds_a_holder_that_reaches_no_owner() {
    read_through_the_only_link_to_a_holder(1, seconds(5));
}

/// They are more than one a turn would get through.
#[test]
fn many_marks_soon_get_through_from_a_holder_that_reaches_no_owner() {
    read_through_the_only_link_to_a_holder(100, seconds(8));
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

/// One owner's links are so full that its peers seem to be down. But something keeps coming, which no cut would let through.
#[test]
fn a_read_waits_for_owners_behind_a_link_that_is_narrow_and_full() {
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
    assert_eq!(cluster.shows(a, &key), "1 mug");
}

/// Twenty pairs of nodes are each cut off from the rest, and each pair saves a line.
#[test]
fn a_read_is_degraded_rather_than_ask_dozens_of_holders() {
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
    let shown = cluster.shows(owner, &key);
    let asked = cluster.counters().get("holders_asked");
    assert!(asked <= 16, "{asked} holders were asked");
    assert!(shown.ends_with("(degraded)"), "{shown}");
    cluster.finish();
    assert_eq!(cluster.shows(owner, &key), "20 mug");
}

/// Every other write is marked, so the mark's dots are as scattered as a hot cart's.
#[test]
fn a_busy_carts_holders_are_asked_only_until_its_owners_have_the_degraded_writes() {
    let shape = Shape {
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let side = data_center_of(&cluster, c);
    cluster.run_for(seconds(30));
    cluster.isolate(&side);
    cluster.run_for(seconds(10));
    for w in [1, 2].repeat(1100) {
        cluster.save(c, &key, Write { w, ..add("mug", 1) });
    }
    cluster.hold(|item| item.may_bring_rows());
    cluster.mend_all();
    cluster.run_for(seconds(5));
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "2200 mug");

    cluster.hold(|item| item.is_background());
    cluster.read_with(a, &key, strictly(3));
    cluster.run_for(seconds(1));
    let asked = cluster.counters().get("holders_asked");
    assert_eq!(read_strictly(&mut cluster, a, &key, 2), "2200 mug");
    assert_eq!(cluster.counters().get("holders_asked"), asked);
    assert!(asked > 0 && marks(&cluster) > 0);
}

/// The context has the mug as a dead dot, from a removal that is on one owner alone. So the second removal is only a burial, and
/// a mark's dots have no names by which to tell that it ends the mug.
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
fn marks_do_not_go_round_for_as_long_as_rings_differ() {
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
    // Each node may remind five owners a second.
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
fn owners_that_confirm_no_marks_are_sent_few() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    let side = data_center_of(&cluster, c);
    cluster.isolate(&side);
    cluster.run_for(seconds(10));
    for number in 0..250 {
        cluster.save(c, &beside(&key, number), add("mug", 1));
    }
    let is_mark = move |item: &Item| item.announces_holder() && (item.from, item.to) == (c, a);
    cluster.hold(move |item| is_mark(item) || item.may_bring_rows());
    heal(&mut cluster);
    cluster.take_held();
    cluster.run_for(seconds(4));
    let sent = cluster.held().iter().filter(|it| is_mark(it)).count();
    assert!((1..=21).contains(&sent), "{sent} messages");
    cluster.finish();
}

/// `DEL` and `HDEL` begin with such a read, and a stock client that times out sends its whole pipeline again, adds and all.
#[test]
fn a_read_does_not_wait_for_dead_owners_whose_neighbours_are_prompt() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(10));
    cluster.crash(b);
    cluster.crash(c);
    for _ in 0..10 {
        let began = cluster.now();
        assert_eq!(cluster.shows(a, &key), "1 mug (degraded)");
        let took = cluster.now() - began;
        assert!(took < seconds(1), "a read took {took:?}");
        cluster.run_for(millis(300));
    }
}
