//! A cart of any size costs each message, disk entry and add a bounded amount, and is never seen half written.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Packet, Shape, add, cart, millis, remove, seconds, set};

use crate::{may_bring_rows, neighbours};

/// A row takes ten of these names, and a load about forty.
const ROW_BYTES: usize = 3000;
const NAME_BYTES: usize = 300;
const ITEMS: usize = 600;

fn name(number: usize) -> String {
    format!("{number:0NAME_BYTES$}")
}

fn adding(numbers: std::ops::Range<usize>) -> Write {
    Write { changes: numbers.map(|number| Change::Add(name(number), 1)).collect(), ..add("", 1) }
}

fn clear(seen: OperationId) -> Write {
    Write { changes: vec![Change::Clear], ..remove(seen, "") }
}

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(Shape { nodes_per_dc, row_bytes: ROW_BYTES, ..Shape::default() }, 0)
}

fn fill(cluster: &mut Cluster, through: Host, key: &Key) {
    for first in (0..ITEMS).step_by(20) {
        cluster.save(through, key, adding(first..first + 20));
    }
    cluster.run_for(seconds(1));
}

/// A read of the whole cart, which the simulator does not make at every third operation.
fn begin_whole_read(cluster: &mut Cluster, through: Host, key: &Key, r: u8) -> OperationId {
    let other = cart("other");
    while !cluster.read(through, &other).is_multiple_of(3) {}
    cluster.submit(through, key, Request::Read(Read { r, ..Read::default() }))
}

fn read_whole(cluster: &mut Cluster, through: Host, key: &Key) -> OperationId {
    let read = begin_whole_read(cluster, through, key, 2);
    cluster.wait(read);
    read
}

fn items_shown(cluster: &Cluster, read: OperationId) -> usize {
    match cluster.outcome(read) {
        Some(Outcome::Shown { contents, .. }) => contents.len(),
        other => panic!("the read was {other:?}"),
    }
}

/// The largest message from now on, and the bytes of them all, gossip aside.
fn measure_messages(cluster: &mut Cluster) -> [Rc<Cell<usize>>; 2] {
    let [largest, total] = [(); 2].map(|()| Rc::new(Cell::new(0)));
    let meters = [largest.clone(), total.clone()];
    cluster.tamper(move |packet| {
        if packet.traffic != cartwheel_protocol::Traffic::Gossip {
            largest.set(largest.get().max(packet.bytes.len()));
            total.set(total.get() + packet.bytes.len());
        }
    });
    meters
}

fn disk_bytes(cluster: &Cluster, host: Host) -> usize {
    cluster.entry_sizes(host).iter().sum()
}

#[test]
fn no_message_or_disk_entry_grows_with_a_cart_that_is_written_handed_off_read_and_caught_up_on() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let [largest, _] = measure_messages(&mut cluster);
    cluster.crash(c);
    fill(&mut cluster, a, &key);
    cluster.start(c);
    cluster.wipe(b);
    cluster.start(b);
    cluster.settle();
    let stranger = cluster.strangers(&key)[0];
    let read = read_whole(&mut cluster, stranger, &key);
    assert_eq!(items_shown(&cluster, read), ITEMS);

    assert!(largest.get() < 6 * ROW_BYTES, "a message had {} bytes", largest.get());
    assert!(cluster.entry_sizes(b).into_iter().all(|bytes| bytes < ROW_BYTES + NAME_BYTES));
    cluster.finish();
}

#[test]
fn a_busy_line_of_a_large_cart_costs_a_few_bytes_an_add_and_reports_its_quantity() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let owner = cluster.owners(&key)[0];
    fill(&mut cluster, owner, &key);
    let lines = [name(ITEMS - 1), name(ITEMS - 2)];
    let (stranger, entries) = (cluster.strangers(&key)[0], cluster.entry_sizes(owner).len());
    let [_, total] = measure_messages(&mut cluster);
    for round in 1..=100 {
        for line in &lines {
            let added = cluster.save(stranger, &key, add(line, 1));
            assert_eq!(cluster.operation(added).reported, Some(1 + round));
        }
    }
    assert!(total.get() / 200 < 15 * NAME_BYTES, "an add sent {} bytes", total.get() / 200);
    assert!(cluster.entry_sizes(owner).len() < entries + 20, "the adds left an entry each");
    cluster.finish();
}

#[test]
fn a_cleared_cart_gives_its_disk_space_back_even_if_the_node_restarts() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = disk_bytes(&cluster, 0);
    fill(&mut cluster, 0, &key);
    assert!(disk_bytes(&cluster, 0) > ITEMS * NAME_BYTES);
    let seen = read_whole(&mut cluster, 0, &key);
    cluster.save(0, &key, Write { w: 3, ..clear(seen) });
    assert!(
        disk_bytes(&cluster, 2) > ITEMS * NAME_BYTES / 4,
        "the sweep has left nothing for after the restart"
    );
    cluster.restart(2);
    cluster.run_for(seconds(5));
    for host in cluster.hosts() {
        assert!(disk_bytes(&cluster, host) < empty + ROW_BYTES);
    }
    cluster.finish();
}

#[test]
fn a_fallback_deletes_the_labels_of_a_cart_that_it_has_handed_off() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.crash(c);
    fill(&mut cluster, a, &key);
    let fallbacks = cluster.strangers(&key);
    assert!(fallbacks.iter().any(|host| disk_bytes(&cluster, *host) > ITEMS * NAME_BYTES / 2));
    cluster.finish();
    cluster.run_for(seconds(5));
    assert!(fallbacks.iter().all(|host| disk_bytes(&cluster, *host) < ROW_BYTES));
}

#[test]
fn a_replica_shows_none_of_a_large_write_until_it_has_pulled_all_of_it() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let [a, behind] = [0, 2];
    cluster.save(a, &key, Write { w: 3, ..add("mug", 1) });
    let seen = read_whole(&mut cluster, a, &key);
    cluster.hold(move |packet| packet.to == behind && packet.kind == "store");
    let changes = [Change::Clear].into_iter().chain(adding(0..ITEMS).changes).collect();
    cluster.save(a, &key, Write { changes, ..clear(seen) });

    let lines = |cluster: &Cluster| cluster.stored(behind, &key).lines().count();
    let is_mended = cluster.run_until(seconds(60), |cluster| {
        assert!([1, ITEMS].contains(&lines(cluster)), "the replica has {} items", lines(cluster));
        lines(cluster) == ITEMS
    });
    assert!(is_mended);
    cluster.finish();
}

#[test]
fn a_wiped_owner_does_not_answer_until_it_has_pulled_a_large_cart() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    fill(&mut cluster, 0, &key);
    cluster.hold(|packet| packet.kind == "pulled");
    cluster.wipe(2);
    cluster.start(2);
    cluster.run_for(seconds(20));
    let read = begin_whole_read(&mut cluster, 2, &key, 1);
    cluster.wait(read);
    assert_eq!(items_shown(&cluster, read), ITEMS);
    cluster.finish();
}

#[test]
fn a_fallback_keeps_a_large_cart_until_the_owners_have_pulled_it() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let (owners, stranger) = (cluster.owners(&key), cluster.strangers(&key)[0]);
    cluster.isolate(&owners);
    cluster.save(stranger, &key, adding(0..100));
    cluster.hold(|packet| packet.kind == "pulled");
    cluster.mend_all();
    cluster.run_for(seconds(30));
    assert_eq!(cluster.stored(stranger, &key).lines().count(), 100);
    cluster.finish();
}

#[test]
fn a_read_mends_an_owner_that_lacks_some_of_a_large_cart() {
    let shape = Shape { row_bytes: ROW_BYTES, repair_interval: seconds(3600), ..Shape::default() };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, behind] = cluster.owners(&key).try_into().unwrap();
    let strangers = cluster.strangers(&key);
    let stranger = strangers[0];
    cluster.hold(move |packet| {
        (packet.to == behind || strangers.contains(&packet.to)) && packet.kind == "store"
    });
    cluster.save(a, &key, adding(0..100));
    cluster.run_for(seconds(5));
    assert!(cluster.stored(behind, &key).is_empty());
    let read = begin_whole_read(&mut cluster, stranger, &key, 3);
    cluster.wait(read);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.stored(behind, &key).lines().count(), 100);
}

#[test]
fn a_read_that_lasts_through_many_sets_shows_one_moment() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let (owner, stranger) = (cluster.owners(&key)[0], cluster.strangers(&key)[0]);
    fill(&mut cluster, owner, &key);
    let mut seen = read_whole(&mut cluster, owner, &key);
    let far = cartwheel_sim::SlowLink { delay: millis(30), ..Default::default() };
    cluster.slow_links_of(&[stranger], far);
    let read = begin_whole_read(&mut cluster, stranger, &key, 2);
    let ends = [name(20), name(ITEMS - 1)];
    let mut quantity = 1;
    while cluster.outcome(read).is_none() {
        quantity += 1;
        assert!(quantity < 500, "the read never catches up with the writer");
        // More than a load holds at first, so that the read must learn to take more.
        let churn = (100..160).map(name).chain(ends.clone());
        let changes = churn.map(|item| Change::Set(item, quantity)).collect();
        seen = cluster.save(owner, &key, Write { changes, ..set(seen, "", 0) });
    }
    let Some(Outcome::Shown { contents, .. }) = cluster.outcome(read) else { panic!("the read was refused") };
    let [first, last] =
        ends.map(|end| contents.iter().find(|(item, _)| *item == end).map(|(_, units)| *units));
    assert!(first == last && first > Some(1) && contents.len() == ITEMS, "{first:?} and {last:?}");
    cluster.finish();
}

#[test]
fn a_read_of_a_large_cart_outlasts_the_replica_that_it_was_gathering_from() {
    for is_wiped in [false, true] {
        let (key, mut cluster) = (cart("k"), cluster_of(2));
        let (owner, stranger) = (cluster.owners(&key)[0], cluster.strangers(&key)[0]);
        fill(&mut cluster, owner, &key);
        cluster.hold(|packet| packet.kind == "labels");
        let read = begin_whole_read(&mut cluster, stranger, &key, 2);
        cluster.run_until(seconds(1), |cluster| !cluster.held().is_empty());
        let holder = cluster.held()[0].to;
        cluster.crash(holder);
        if is_wiped {
            cluster.wipe(holder);
            cluster.start(holder);
        }
        cluster.release();
        cluster.wait(read);
        assert_eq!(items_shown(&cluster, read), ITEMS);
        cluster.finish();
    }
}

#[test]
fn a_read_gathers_from_each_replica_what_only_that_one_has() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold(may_bring_rows);
    cluster.save(0, &key, Write { w: 1, ..adding(0..100) });
    cluster.save(1, &key, Write { w: 1, ..adding(100..200) });
    let read = begin_whole_read(&mut cluster, 2, &key, 3);
    cluster.wait(read);
    assert_eq!(items_shown(&cluster, read), 200);
    cluster.finish();
}

#[test]
fn labels_lost_to_damage_are_fetched_again() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = cluster.snapshot(0);
    fill(&mut cluster, 0, &key);
    for _ in 0..4 {
        cluster.damage(&empty, 0.1);
        cluster.finish();
        let added = cluster.save(0, &key, Write { w: 1, ..add(&name(ITEMS - 1), 1) });
        assert!(cluster.operation(added).reported > Some(1));
    }
    assert!(cluster.counters().get("rows_salvaged") > 0);
}

#[test]
fn equal_sets_that_are_pulled_as_one_run_keep_their_label_when_one_comes_again() {
    for late in 0..2 {
        // A row takes no name, and a load two.
        let shape = Shape { row_bytes: NAME_BYTES / 3, ..Shape::default() };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        let [a, b, behind] = cluster.owners(&key).try_into().unwrap();
        let coordinators = neighbours(&cluster, a);
        let seen = read_whole(&mut cluster, a, &key);
        cluster.hold(move |packet| ![a, b].contains(&packet.to) && matches!(packet.kind, "store" | "pulled"));
        // Of one value at one instant, so that their labels are the same.
        let sets =
            coordinators.map(|host| cluster.submit(host, &key, Request::Write(set(seen, &name(9), 5))));
        sets.into_iter().for_each(|write| _ = cluster.wait(write));
        let is_late = |packet: &Packet| packet.from == coordinators[late] && packet.to == behind;
        let late_store = cluster.take_held().into_iter().find(is_late).unwrap();
        cluster.save(a, &key, adding(0..3));
        assert_eq!(cluster.stored(a, &key).detached_runs().next().unwrap().span.units(), 2);

        let is_load = |packet: &Packet| packet.kind == "pulled";
        assert!(cluster.run_until(seconds(60), |cluster| cluster.held().iter().any(is_load)));
        let first_load = cluster.take_held().into_iter().find(is_load).unwrap();
        for packet in [first_load, late_store] {
            cluster.deliver(packet);
            cluster.run_for(millis(100));
        }
        cluster.hold(|packet| packet.kind == "store");
        cluster.run_for(seconds(30));
        cluster.finish();
    }
}

#[test]
fn a_cart_that_has_lost_labels_is_not_shown_in_part_while_a_node_that_has_them_is_away() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let [damaged, whole, behind] = [0, 1, 2];
    let empty = cluster.snapshot(damaged);
    cluster.crash(behind);
    cluster.hold(move |packet| packet.to == behind && packet.kind == "store");
    cluster.save(damaged, &key, adding(0..100));
    cluster.crash(whole);
    cluster.damage(&empty, 0.03);
    cluster.start(behind);
    let is_torn = |cluster: &Cluster| {
        [damaged, behind].iter().any(|host| (1..100).contains(&cluster.stored(*host, &key).lines().count()))
    };
    assert!(!cluster.run_until(seconds(100), is_torn));
    assert_eq!(cluster.counters().get("rows_salvaged"), 1);
    assert!(cluster.stored(behind, &key).is_empty(), "the write reached it after all");

    cluster.finish();
    assert_eq!(cluster.stored(damaged, &key).lines().count(), 100);
    assert_eq!(cluster.counters().get("carts_kept_in_part"), 0);
}

#[test]
fn a_cart_whose_every_copy_has_lost_labels_comes_back_with_all_that_any_of_them_kept() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = Vec::from_iter(cluster.hosts().map(|host| cluster.snapshot(host)));
    fill(&mut cluster, 0, &key);
    empty.iter().for_each(|disk| cluster.damage(disk, 0.01));
    cluster.run_for(seconds(10));
    assert!(cluster.hosts().all(|host| cluster.stored(host, &key).is_empty()));
    cluster.restart(0);
    cluster.finish();
    assert_eq!(cluster.stored(0, &key).lines().count(), ITEMS);
}

#[test]
fn a_cart_whose_only_copy_has_lost_labels_comes_back_without_those_lines() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = cluster.snapshot(0);
    cluster.isolate(&[0]);
    cluster.save(0, &key, Write { w: 1, ..adding(0..100) });
    cluster.damage(&empty, 0.03);
    cluster.run_for(seconds(10));
    cluster.restart(0);
    cluster.finish();
    assert!((90..100).contains(&cluster.stored(1, &key).lines().count()));
    assert_eq!(cluster.counters().get("carts_kept_in_part"), 1);
}

#[test]
fn a_member_that_keeps_dropping_out_does_not_keep_a_salvaged_cart_aside_for_ever() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = cluster.snapshot(0);
    cluster.hold(|packet| packet.kind == "store");
    cluster.save(0, &key, Write { w: 1, ..adding(0..100) });
    cluster.damage(&empty, 0.03);
    for _ in 0..6 {
        cluster.run_for(seconds(10));
        cluster.isolate(&[2]);
        cluster.run_for(seconds(5));
        cluster.mend_all();
    }
    assert_eq!(cluster.counters().get("carts_kept_in_part"), 1);
    cluster.finish();
}
