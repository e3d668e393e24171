//! A slow disk at either end of a lease. Reads must be as fresh as they are by quorum, also after a degraded write.

use cartwheel_checker::Write;
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Shape, add, cart, millis, seconds};

use crate::leases::{A, C, leave_no_fallback, three_leased};

/// C is cut off from the rest of A's data center, and has been serving reads.
fn with_c_cut_off_from_a(key: &Key, reads: Reads, nodes_per_dc: usize) -> (Cluster, [usize; 3]) {
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc,
            reads,
            ..Shape::default()
        },
        0,
    );
    let [a, b, c] = cluster.owners(key).try_into().unwrap();
    cluster.save(
        a,
        key,
        Write {
            w: 3,
            ..add("pen", 1)
        },
    );
    let beside = |host| {
        Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| cluster.dc(*it) == cluster.dc(host)),
        )
    };
    let (near_a, near_c) = (beside(a), beside(c));
    cluster.cut(&near_a, &near_c);
    cluster.cut(&near_c, &near_a);
    cluster.read(c, key);
    cluster.run_for(seconds(4));
    let leased = cluster.node(c).unwrap().status().leased_partitions;
    assert_eq!(leased > 0, reads == Reads::Local);
    (cluster, [a, b, c])
}

fn compare(story: impl Fn(Reads) -> String) {
    assert_eq!(
        story(Reads::Local),
        story(Reads::Quorum),
        "with leases on the left"
    );
}

#[test]
fn a_write_that_a_slow_grantor_saves_late_is_read_at_the_holder() {
    compare(|reads| {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = with_c_cut_off_from_a(&key, reads, 2);
        leave_no_fallback(&mut cluster, &key);
        cluster.hang_disk(b);
        let write = cluster.begin(a, &key, add("mug", 1));
        cluster.run_for(millis(1500));
        cluster.mend_disk(b);
        cluster.wait(write);
        format!("{}, then {}", cluster.says(write), cluster.shows(c, &key))
    });
}

/// The write is answered on A and a fallback. B has it too, but its acknowledgement comes when the write has ended.
#[test]
fn a_degraded_write_that_has_reached_the_grantor_is_read_at_the_holder() {
    compare(|reads| {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = with_c_cut_off_from_a(&key, reads, 3);
        cluster.hang_disk(b);
        cluster.save(a, &key, add("mug", 1));
        cluster.run_for(seconds(2));
        cluster.mend_disk(b);
        let began = cluster.now();
        while cluster.shows(c, &key) == "1 pen" {
            cluster.run_for(millis(100));
        }
        let stale_for = (cluster.now() - began).as_secs();
        format!(
            "stale for {stale_for} s, with repair every {:?}",
            cluster.shape().repair_interval
        )
    });
}

#[test]
fn a_holder_whose_disk_hangs_keeps_no_write_waiting_and_reads_it_from_memory() {
    let key = cart("k");
    let mut cluster = three_leased(&key);
    cluster.hang_disk(C);
    let began = cluster.now();
    let write = cluster.save(A, &key, add("mug", 1));
    assert_eq!(cluster.says(write), "saved");
    assert!(cluster.now() - began < millis(200));
    assert_eq!(cluster.shows(C, &key), "1 mug, 1 pen");
    assert_eq!(cluster.counters().get("leases_revoked"), 0);
    cluster.finish();
}
