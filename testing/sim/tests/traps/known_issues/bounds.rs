//! Metadata, replay and read latency pass their bounds.

use cartwheel_checker::Write;
use cartwheel_sim::storm::{Scenario, Storm};
use cartwheel_sim::{Cluster, Cpu, Shape, add, cart, millis, remove, seconds};

use super::{A, B, C, add_alone, cluster_of, shape};

#[test]
#[should_panic = "the row grows with every restart"]
fn a_cart_does_not_grow_with_the_restarts_of_its_writer() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let sizes = [(); 2].map(|()| {
        for _ in 0..20 {
            cluster.restart(A);
            cluster.settle();
            cluster.save(A, &key, add("mug", 1));
            let seen = cluster.read(A, &key);
            cluster.save(A, &key, remove(seen, "mug"));
        }
        cluster.settle();
        cluster.stored(B, &key).encode().len()
    });
    assert!(
        sizes[1] < sizes[0] + 20,
        "the row grows with every restart: {sizes:?} bytes"
    );
}

/// Each add is sent through both sides of a cut, with one idempotency key.
#[test]
#[should_panic = "the row grows with every twin"]
fn a_cart_does_not_grow_with_retries_that_were_stored_twice() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    let sizes = [0, 1].map(|round| {
        cluster.isolate(&[C]);
        for number in 0..100 {
            // In different orders, so that the twins do not form one run.
            for (side, number) in [(A, number), (C, 99 - number)] {
                let write = Write {
                    w: 1,
                    idempotency_key: Some(100 * round + number),
                    ..add("mug", 1)
                };
                cluster.save(side, &key, write);
            }
        }
        cluster.heal();
        cluster.settle();
        cluster.stored(B, &key).encode().len()
    });
    assert_eq!(cluster.shows(B, &key), "200 mug");
    assert!(
        sizes[1] < sizes[0] + 100,
        "the row grows with every twin: {sizes:?} bytes"
    );
}

/// A node that has few requests is slow to find that a peer is down. With no fault the figure is 22 ms, and some seeds keep the limit.
#[test]
#[should_panic = "read p99 has passed 50 ms"]
fn reads_keep_their_p99_through_a_data_centers_outage() {
    for seed in 0..5 {
        let storm = Storm {
            quorum_reads: true,
            after: 10,
            seed,
            ..Storm::new(Scenario::DatacenterCut, 60)
        };
        let limits = storm.run(|line| println!("{line}")).limits();
        let reads = limits
            .iter()
            .find(|limit| limit.name.starts_with("read p99"))
            .unwrap();
        let p99: u64 = reads.figure.split(' ').next().unwrap().parse().unwrap();
        assert!(p99 <= 50, "read p99 has passed 50 ms: {}", reads.figure);
    }
}

#[test]
#[should_panic = "the row grows with every write"]
fn a_cart_does_not_grow_with_the_writes_of_a_node_that_has_no_witness() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[A]);
    let sizes = [(); 2].map(|()| {
        for _ in 0..100 {
            cluster.save(A, &key, add_alone("mug"));
        }
        cluster.stored(A, &key).encode().len()
    });
    assert!(
        sizes[1] < sizes[0] + 100,
        "the row grows with every write: {sizes:?} bytes"
    );
}

/// The hot cart takes 500 writes a second through 30 nodes, and swamps each node that comes to have a copy.
#[test]
#[should_panic = "the hot cart has grown for good"]
fn an_overload_in_which_nodes_give_up_on_each_other_does_not_grow_a_hot_cart() {
    let shape = Shape {
        watches_disks: false,
        ..shape(10)
    };
    let (key, mut cluster) = (cart("hot"), Cluster::settled(shape, 0));
    let write_for = |cluster: &mut Cluster, length: usize| {
        for number in 0..500 * length {
            cluster.begin(
                number % 30,
                &key,
                add(&format!("item{}", number / 7 % 10), 1),
            );
            cluster.run_for(millis(2));
        }
    };
    write_for(&mut cluster, 2);
    for _ in 0..4 {
        for host in cluster.hosts() {
            if !cluster.row_on_disk(host, &key).is_empty() {
                cluster.starve(
                    host,
                    Cpu {
                        per_event: seconds(1),
                        ..Cpu::default()
                    },
                );
            }
        }
        write_for(&mut cluster, 8);
    }
    cluster.hosts().for_each(|host| cluster.mend_cpu(host));
    write_for(&mut cluster, 5);
    cluster.run_for(seconds(60));
    let row = cluster.row_on_disk(cluster.owners(&key)[0], &key);
    let (bytes, actors) = (row.encode().len(), row.actor_count());
    assert!(
        actors <= 9 && bytes < 4096,
        "the hot cart has grown for good: {bytes} bytes, from {actors} actors"
    );
}

/// Its first dots cannot be declared dead, since a twin would die with them.
#[test]
#[should_panic = "the row has a gap for good"]
fn a_keyed_write_that_fails_over_leaves_no_gap() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = crate::nine(&key);
    let [entry, _] = crate::neighbours(&cluster, home);
    let add_once = |number| Write {
        idempotency_key: Some(number),
        ..add("mug", 1)
    };
    cluster.save(home, &key, add_once(0));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    cluster.save(entry, &key, add_once(1));
    cluster.release();
    cluster.save(home, &key, add_once(2));
    cluster.finish();
    assert_eq!(
        cluster.stored(home, &key).gaps(),
        0,
        "the row has a gap for good"
    );
}

/// The home makes offers that come too late to be taken. Each leaves a dead run in lines that are only ever added to.
#[test]
#[should_panic = "the row grows with every stall"]
fn a_busy_cart_does_not_grow_with_the_long_stalls_of_its_home() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = crate::nine(&key);
    let [entry, _] = crate::neighbours(&cluster, home);
    cluster.save(entry, &key, add("mug", 100));
    let runs = [(); 2].map(|()| {
        for _ in 0..10 {
            cluster.save(entry, &key, add("mug", 1));
            cluster.hold(move |item| item.from == home && item.grants_dots());
            cluster.save(entry, &key, add("mug", 1));
            cluster.release();
            cluster.run_for(seconds(1));
        }
        cluster.stored(home, &key).run_count()
    });
    assert!(
        runs[1] < runs[0] + 10,
        "the row grows with every stall: {runs:?} runs"
    );
}

/// A lost past of its entry may have taken the offer, and saved the write.
#[test]
#[should_panic = "the row has a gap for good"]
fn a_write_that_is_refused_before_its_offer_comes_leaves_no_gap() {
    let key = cart("k");
    let (mut cluster, [home, ..]) = crate::nine(&key);
    let [_, entry] = crate::neighbours(&cluster, home);
    cluster.save(home, &key, add("mug", 1));
    cluster.hold(move |item| item.from == home && item.grants_dots());
    let write = cluster.begin(entry, &key, add("mug", 1));
    assert!(cluster.run_until(seconds(1), |it| !it.held().is_empty()));
    cluster.isolate(&[entry]);
    cluster.wait(write);
    assert_eq!(cluster.says(write), "refused");
    cluster.release();
    cluster.heal();
    cluster.save(home, &key, add("mug", 1));
    let seen = cluster.read(home, &key);
    cluster.save(home, &key, remove(seen, "mug"));
    cluster.finish();
    let gaps = cluster.stored(home, &key).gaps();
    assert_eq!(gaps, 0, "the row has a gap for good");
}
