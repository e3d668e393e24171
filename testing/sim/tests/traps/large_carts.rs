//! A cart whose row is far larger than a datagram, or than one load of background work.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, remove, seconds};

const NAME_BYTES: usize = 300;
const ITEMS: usize = 600;

fn name(number: usize) -> String {
    format!("{number:0NAME_BYTES$}")
}

fn adding(numbers: std::ops::Range<usize>) -> Write {
    Write {
        changes: numbers.map(|number| Change::Add(name(number), 1)).collect(),
        ..add("", 1)
    }
}

fn clear(seen: OperationId) -> Write {
    Write {
        changes: vec![Change::Clear],
        ..remove(seen, "")
    }
}

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    Cluster::settled(
        Shape {
            nodes_per_dc,
            ..Shape::default()
        },
        0,
    )
}

fn fill(cluster: &mut Cluster, through: Host, key: &Key) {
    for first in (0..ITEMS).step_by(20) {
        cluster.save(through, key, adding(first..first + 20));
    }
    cluster.run_for(seconds(1));
}

fn items_shown(cluster: &Cluster, read: OperationId) -> usize {
    match cluster.outcome(read) {
        Some(Outcome::Shown { contents, .. }) => contents.len(),
        other => panic!("the read was {other:?}"),
    }
}

/// The bytes of all messages from now on, except gossip.
fn measure_messages(cluster: &mut Cluster) -> Rc<Cell<usize>> {
    let total = Rc::new(Cell::new(0));
    let meter = total.clone();
    cluster.watch(move |item| {
        if !item.is_gossip() && !item.is_work() {
            total.set(total.get() + item.bytes());
        }
    });
    meter
}

fn disk_bytes(cluster: &Cluster, host: Host) -> usize {
    cluster.entry_sizes(host).iter().sum()
}

#[test]
fn a_large_cart_is_written_handed_off_caught_up_on_and_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    cluster.crash(c);
    fill(&mut cluster, a, &key);
    cluster.start(c);
    cluster.wipe(b);
    cluster.start(b);
    cluster.settle();
    let read = cluster.read(cluster.strangers(&key)[0], &key);
    assert_eq!(items_shown(&cluster, read), ITEMS);
    cluster.finish();
    assert!(
        cluster
            .strangers(&key)
            .iter()
            .all(|host| disk_bytes(&cluster, *host) < 10 * NAME_BYTES)
    );
}

/// A row is one entry on the disk, so damage takes all of it or none.
#[test]
fn a_damaged_disk_never_holds_part_of_a_large_write() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = cluster.snapshot(0);
    cluster.save(
        0,
        &key,
        Write {
            w: 3,
            ..adding(0..ITEMS)
        },
    );
    for _ in 0..8 {
        cluster.damage(&empty, 0.5);
        assert!([0, ITEMS].contains(&cluster.stored(0, &key).lines().count()));
        cluster.finish();
        assert_eq!(cluster.stored(0, &key).lines().count(), ITEMS);
    }
}

#[test]
fn the_field_with_the_empty_name_is_like_any_other() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    fill(&mut cluster, 0, &key);
    cluster.save(1, &key, add("", 2));
    let seen = cluster.read(0, &key);
    let changes = vec![Change::Clear, Change::Set(String::new(), 5)];
    cluster.save(
        0,
        &key,
        Write {
            changes,
            ..clear(seen)
        },
    );
    cluster.finish();
    assert_eq!(
        Vec::from_iter(cluster.stored(2, &key).items()),
        [(&b""[..], 5)]
    );
}

#[test]
fn a_busy_line_of_a_large_cart_costs_a_few_bytes_an_add_and_reports_its_quantity() {
    let (key, mut cluster) = (cart("k"), cluster_of(2));
    let owner = cluster.owners(&key)[0];
    fill(&mut cluster, owner, &key);
    let lines = [name(ITEMS - 1), name(ITEMS - 2)];
    let (stranger, entries) = (cluster.strangers(&key)[0], cluster.entry_sizes(owner).len());
    let total = measure_messages(&mut cluster);
    for round in 1..=100 {
        for line in &lines {
            let added = cluster.save(stranger, &key, add(line, 1));
            assert_eq!(cluster.operation(added).reported, Some(1 + round));
        }
    }
    assert!(
        total.get() / 200 < 15 * NAME_BYTES,
        "an add sent {} bytes",
        total.get() / 200
    );
    // Until the log of changed keys has been trimmed.
    cluster.run_for(seconds(60));
    assert!(
        cluster.entry_sizes(owner).len() < entries + 20,
        "the adds left an entry each"
    );
    cluster.finish();
}

#[test]
fn a_cleared_cart_gives_its_disk_space_back_even_if_the_node_restarts() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let empty = disk_bytes(&cluster, 0);
    fill(&mut cluster, 0, &key);
    assert!(disk_bytes(&cluster, 0) > ITEMS * NAME_BYTES);
    let seen = cluster.read(0, &key);
    cluster.save(
        0,
        &key,
        Write {
            w: 3,
            ..clear(seen)
        },
    );
    cluster.restart(2);
    cluster.run_for(seconds(5));
    for host in cluster.hosts() {
        assert!(disk_bytes(&cluster, host) < empty + 10 * NAME_BYTES);
    }
    cluster.finish();
}

#[test]
fn a_read_mends_an_owner_that_lacks_some_of_a_large_cart() {
    let shape = Shape {
        repair_interval: seconds(3600),
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, _, behind] = cluster.owners(&key).try_into().unwrap();
    let strangers = cluster.strangers(&key);
    let stranger = strangers[0];
    cluster.hold(move |item| {
        (item.to == behind || strangers.contains(&item.to))
            && (item.carries_write() || item.is_background())
    });
    cluster.save(a, &key, adding(0..100));
    cluster.run_for(seconds(5));
    assert!(cluster.stored(behind, &key).is_empty());
    let read = cluster.submit(
        stranger,
        &key,
        Request::Read(Read {
            r: 3,
            ..Read::default()
        }),
    );
    cluster.wait(read);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.stored(behind, &key).lines().count(), 100);
}

#[test]
fn a_read_merges_from_each_replica_what_only_that_one_has() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.hold(|item| item.may_bring_write());
    cluster.save(
        0,
        &key,
        Write {
            w: 1,
            ..adding(0..100)
        },
    );
    cluster.save(
        1,
        &key,
        Write {
            w: 1,
            ..adding(100..200)
        },
    );
    let read = cluster.submit(
        2,
        &key,
        Request::Read(Read {
            r: 3,
            ..Read::default()
        }),
    );
    cluster.wait(read);
    assert_eq!(items_shown(&cluster, read), 200);
    cluster.finish();
}
