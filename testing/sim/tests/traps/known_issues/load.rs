//! Requests or recovery are slow, for want of a processor or of room on a link.

use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Read, Request, Write};
use cartwheel_protocol::Pacing;
use cartwheel_ring::Key;
use cartwheel_sim::{Bottleneck, Cluster, Cpu, Host, Shape, SlowLink, add, cart, millis, seconds};

use super::{A, B, C, shape};
use crate::holders::plainly;

pub fn unwatched(nodes_per_dc: usize) -> Shape {
    Shape {
        watches_disks: false,
        ..shape(nodes_per_dc)
    }
}

pub fn taking(per_event: Duration) -> Cpu {
    Cpu {
        per_event,
        ..Cpu::default()
    }
}

pub fn begin_read(cluster: &mut Cluster, host: Host, key: &Key, r: u8) -> OperationId {
    cluster.submit(host, key, Request::Read(plainly(r)))
}

pub fn time_of(cluster: &mut Cluster, id: OperationId) -> Duration {
    cluster.run_until(seconds(60), |it| it.outcome(id).is_some());
    match cluster.outcome(id) {
        Some(_) => Duration::from_nanos(cluster.operation(id).end - cluster.operation(id).start),
        None => Duration::MAX,
    }
}

/// Fills a cart to nearly its limit, on every owner.
fn a_megabyte() -> Write {
    Write {
        w: 3,
        changes: Vec::from_iter((0..1000).map(|it| Change::Add(format!("{it:01000}"), 1))),
        ..add("", 1)
    }
}

/// The nodes keep up with their usual work. The read needs the one that has restarted.
#[test]
#[should_panic = "the read failed with every node up"]
fn a_busy_node_votes_within_six_seconds_of_its_restart() {
    let [control, shown] = [false, true].map(|restarts| {
        let shape = Shape {
            partitions: 64,
            ..shape(3)
        };
        let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
        let owner = cluster.owners(&key)[0];
        cluster.save(owner, &key, add("mug", 1));
        cluster
            .hosts()
            .for_each(|it| cluster.starve(it, taking(millis(25))));
        cluster.run_for(seconds(20));
        if restarts {
            cluster.restart(owner);
        }
        cluster.run_for(seconds(6));
        let strict = Read {
            strict: true,
            ..plainly(3)
        };
        let read = cluster.submit(owner, &key, Request::Read(strict));
        time_of(&mut cluster, read);
        cluster.says(read)
    });
    assert_eq!(control, "1 mug");
    assert_eq!(shown, "1 mug", "the read failed with every node up");
}

/// The nodes beyond the link restart as it turns thin. With ten of them, such a cluster settles across a thinner one.
#[test]
#[should_panic = "the cluster has not settled"]
fn a_hundred_nodes_settle_across_a_thin_link() {
    let [control, unsettled] = [1_000_000, 20_000].map(|bytes_per_second| {
        let shape = Shape {
            partitions: 128,
            timer_resolution: millis(8),
            ..unwatched(35)
        };
        let mut cluster = Cluster::settled(shape, 0);
        let far = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
        let link = SlowLink {
            bottleneck: Some(Bottleneck {
                bytes_per_second,
                queue: millis(40),
            }),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&far, link);
        for host in cluster.hosts() {
            cluster.begin(host, &cart(&host.to_string()), add("mug", 1));
        }
        cluster.run_for(seconds(3));
        far.iter().for_each(|it| cluster.restart(*it));
        let unsettled = |cluster: &Cluster| {
            let is_settled = |it| cluster.node(it).unwrap().status().settled;
            cluster.hosts().filter(|it| !is_settled(*it)).count()
        };
        let until = cluster.now() + seconds(300);
        while unsettled(&cluster) > 0 && cluster.now() < until {
            cluster.run_for(seconds(10));
        }
        unsettled(&cluster)
    });
    assert_eq!(control, 0);
    assert_eq!(unsettled, 0, "the cluster has not settled");
}

/// A node does work in the order in which it comes, whatever its size. Its processor has about a real one's speed.
#[test]
#[should_panic = "a small cart has waited for large ones"]
fn reads_of_full_carts_do_not_delay_a_small_one() {
    let [control, slowest] = [add("mug", 1), a_megabyte()].map(|write| {
        let (key, mut cluster) = (cart("k"), Cluster::settled(unwatched(2), 0));
        let (owner, entry) = (cluster.owners(&key)[0], cluster.strangers(&key)[0]);
        let others = Vec::from_iter((0..30).map(|it| crate::beside(&key, it)));
        for other in &others {
            cluster.save(owner, other, write.clone());
        }
        let per_kib = Duration::from_micros(10);
        cluster.hosts().for_each(|it| {
            cluster.starve(
                it,
                Cpu {
                    per_kib,
                    ..taking(per_kib)
                },
            )
        });
        cluster.run_for(seconds(5));
        for other in &others {
            begin_read(&mut cluster, entry, other, 2);
        }
        let read = |_| {
            let read = begin_read(&mut cluster, owner, &key, 2);
            time_of(&mut cluster, read)
        };
        (0..20).map(read).max().unwrap()
    });
    assert!(control <= millis(50), "{control:?}");
    assert!(
        slowest <= millis(50),
        "a small cart has waited for large ones: {slowest:?}"
    );
}

/// That is as much as a deleted cart may leave. The second round of writes adds no row.
#[test]
#[should_panic = "an idempotency key takes"]
fn an_idempotency_key_takes_at_most_forty_bytes_of_disk() {
    let [control, bytes] = [false, true].map(|has_keys| {
        let mut cluster = Cluster::settled(unwatched(1), 0);
        let sizes = [0, 1].map(|round| {
            for number in 0..200 {
                let write = Write {
                    idempotency_key: has_keys.then_some(200 * round + number),
                    ..add("mug", 1)
                };
                cluster.save(A, &cart(&format!("cart:{number:08}")), write);
            }
            cluster.run_for(seconds(300));
            cluster.entry_sizes(B).iter().sum::<usize>()
        });
        sizes[1].saturating_sub(sizes[0]) / 200
    });
    assert!(control <= 40, "{control}");
    assert!(
        bytes <= control + 40,
        "an idempotency key takes {} bytes",
        bytes - control
    );
}

/// To agree within two hours, a node of 50 GB must take in 60 MB within 9 s. Its clients come in bursts, and leave it idle in between.
#[test]
#[should_panic = "the refill has stayed at the floor"]
fn a_node_with_bursts_of_clients_refills_at_a_pace_of_two_hours() {
    let raised = Pacing {
        floor_bytes_per_second: 16 << 20,
        ..Pacing::default()
    };
    let [control, took] = [raised, Pacing::default()].map(|pacing| {
        let mut cluster = Cluster::settled(
            Shape {
                pacing,
                ..unwatched(1)
            },
            0,
        );
        for number in 0..60 {
            cluster.save(A, &cart(&number.to_string()), a_megabyte());
        }
        cluster.wipe(C);
        cluster.start(C);
        cluster.starve(C, taking(millis(3)));
        let began = cluster.now();
        while !cluster.node(C).unwrap().status().settled && cluster.now() - began < seconds(200) {
            for number in 0..10 {
                begin_read(&mut cluster, C, &cart(&format!("k{number}")), 2);
            }
            cluster.run_for(millis(200));
        }
        cluster.now() - began
    });
    assert!(control <= seconds(9), "{control:?}");
    assert!(
        took <= seconds(9),
        "the refill has stayed at the floor: {took:?}"
    );
}
