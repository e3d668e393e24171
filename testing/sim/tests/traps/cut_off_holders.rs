//! Writes whose coordinator cannot reach an owner that holds a lease. Each story is told with quorum reads too.

use cartwheel_checker::{OperationId, Write};
use cartwheel_protocol::Reads;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, millis, seconds};

use crate::leases::leave_no_fallback;

/// The story gives what its last read showed.
fn assert_fresh(story: impl Fn(&Key, Reads) -> String) {
    for reads in [Reads::Quorum, Reads::Local] {
        let shown = story(&cart("k"), reads);
        assert!(shown.starts_with("1 mug, 1 pen"), "{reads:?}: {shown}");
    }
}

fn keyed_mug() -> Write {
    Write {
        idempotency_key: Some(1),
        ..add("mug", 1)
    }
}

/// The cart has a pen. Its third owner has been serving reads, and that data center is cut off from the first owner's.
fn with_c_cut_off_from_a(key: &Key, reads: Reads, nodes_per_dc: usize) -> (Cluster, [Host; 3]) {
    let shape = Shape {
        reads,
        nodes_per_dc,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let owners @ [a, _, c] = cluster.owners(key).try_into().unwrap();
    let pen = Write {
        w: 3,
        ..add("pen", 1)
    };
    cluster.save(a, key, pen);
    let [near_a, near_c] = [a, c].map(|owner| {
        let is_beside = |host: &Host| cluster.dc(*host) == cluster.dc(owner);
        Vec::from_iter(cluster.hosts().filter(is_beside))
    });
    cluster.cut(&near_a, &near_c);
    cluster.cut(&near_c, &near_a);
    cluster.read(c, key);
    cluster.run_for(seconds(4));
    let leased = cluster.node(c).unwrap().status().leased_partitions;
    assert_eq!(leased > 0, reads == Reads::Local);
    (cluster, owners)
}

fn read_after(cluster: &mut Cluster, write: OperationId, holder: Host, key: &Key) -> String {
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    cluster.shows(holder, key)
}

#[test]
fn a_write_whose_grantor_is_lost_just_after_it_has_acknowledged_is_read_at_the_holder() {
    assert_fresh(|key, reads| {
        let (mut cluster, [a, b, c]) = with_c_cut_off_from_a(key, reads, 2);
        leave_no_fallback(&mut cluster, key);
        // Or a repair might happen to bring it the write.
        cluster.hold_if_any(move |item| item.to == c && item.may_bring_rows());
        let write = cluster.begin(a, key, add("mug", 1));
        let b_has_it = |cluster: &Cluster| cluster.stored(b, key).quantity(b"mug") > 0;
        assert!(cluster.run_until(seconds(1), b_has_it));
        cluster.cut(&[a], &[b]);
        read_after(&mut cluster, write, c, key)
    });
}

/// A replica takes a keyed write's delta only once its record is on disk, so it cannot name its holders from memory.
#[test]
fn a_keyed_write_that_a_slow_grantor_saves_late_is_read_at_the_holder() {
    assert_fresh(|key, reads| {
        let (mut cluster, [a, b, c]) = with_c_cut_off_from_a(key, reads, 2);
        leave_no_fallback(&mut cluster, key);
        cluster.hang_disk(b);
        let write = cluster.begin(a, key, keyed_mug());
        cluster.run_for(millis(1500));
        cluster.mend_disk(b);
        read_after(&mut cluster, write, c, key)
    });
}

/// The write is answered on A and a fallback, and has ended before B's disk wakes. So nobody has C's lease revoked.
#[test]
fn a_keyed_write_that_reaches_the_grantor_after_it_has_ended_is_read_at_the_holder() {
    assert_fresh(|key, reads| {
        let (mut cluster, [a, b, c]) = with_c_cut_off_from_a(key, reads, 3);
        cluster.hang_disk(b);
        let write = cluster.save(a, key, keyed_mug());
        cluster.run_for(seconds(2));
        cluster.mend_disk(b);
        cluster.run_for(millis(50));
        read_after(&mut cluster, write, c, key)
    });
}

/// The coordinator loses the grantor just after sending it the write. Each step of its clock makes any wait longer.
#[test]
fn a_write_that_waits_for_a_lease_is_saved_in_time_although_the_clock_steps() {
    let shape = Shape {
        reads: Reads::Local,
        ..Shape::default()
    };
    let (key, mut cluster) = (cart("k"), Cluster::settled(shape, 0));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    [c, b]
        .into_iter()
        .for_each(|holder| _ = cluster.read(holder, &key));
    cluster.run_for(seconds(7));
    cluster.cut(&[a], &[c]);
    cluster.run_for(seconds(4));
    let began = cluster.now();
    let write = cluster.begin(a, &key, add("mug", 1));
    cluster.run_for(millis(10));
    cluster.cut(&[a], &[b]);
    for _ in 0..4 {
        cluster.run_for(millis(300));
        cluster.jump_clock(a, seconds(30));
    }
    cluster.wait(write);
    assert!(cluster.says(write).starts_with("saved"));
    assert!(cluster.now() - began <= seconds(2));
}
