//! A read misses a saved write, although a node that has the write, or knows better, is in reach. A refusal would do.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, Shape, SlowLink, cart, millis, remove, seconds};

use super::{A, B, C, answer_to, at_snapshot, cluster_of, on_every_owner, read_strictly, shape};
use crate::neighbours;

/// C is cut off while A and B save a removal. Then A is put back, with a clock that is right.
fn revert_with_one_witness(key: &Key, before: impl Fn(&mut Cluster)) -> Cluster {
    let mut cluster = at_snapshot(key, 1);
    cluster.isolate(&[C]);
    let seen = cluster.read(B, key);
    assert_eq!(
        answer_to(&mut cluster, B, key, remove(seen, "pen")),
        "saved"
    );
    cluster.run_for(seconds(3));
    before(&mut cluster);
    cluster.mend_all();
    cluster.revert(A, at_snapshot(key, 1), Revert::ClockRunsOn);
    cluster
}

#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_reverted_node_waits_for_a_witness_that_is_only_slow() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        let link = SlowLink {
            delay: millis(400),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[B], link);
    });
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// B is running and answers at once. It has the removal on its disk, and has forgotten what it had heard from A.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_reverted_node_is_found_out_by_a_witness_that_has_restarted() {
    let key = cart("k");
    let mut cluster = revert_with_one_witness(&key, |cluster| {
        cluster.crash(A);
        cluster.restart(B);
        cluster.run_for(millis(100));
    });
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// Two owners are cut off together, and replaced. The cut then heals.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn two_replaced_owners_that_are_in_reach_hide_no_write() {
    let (key, mut cluster) = (
        cart("k"),
        Cluster::settled(
            Shape {
                partitions: 32,
                ..shape(1)
            },
            0,
        ),
    );
    cluster.save(B, &key, on_every_owner("pen"));
    cluster.isolate(&[A, C]);
    let successors = [A, C].map(|host| cluster.replace(host));
    cluster.cut(&[A, C], &successors);
    cluster.cut(&successors, &[A, C]);
    cluster.run_for(seconds(20));
    let seen = cluster.read(B, &key);
    assert_eq!(
        answer_to(&mut cluster, B, &key, remove(seen, "pen")),
        "saved"
    );
    // Pings are lost, as they may be. Every other message from here on is a chance to tell the two.
    cluster.hold(|packet| packet.kind == "ping");
    cluster.mend_all();
    // A few round trips are allowed, since no news can come sooner.
    for _ in 0..10 {
        read_strictly(&mut cluster, A, &key, 3);
    }
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The reader's coordinator is a member in good standing.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_member_that_is_cut_off_with_two_replaced_owners_gives_no_stale_strict_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, c] = cluster.owners(&key).try_into().unwrap();
    let [member, _] = neighbours(&cluster, a);
    cluster.save(b, &key, on_every_owner("pen"));
    let is_cut_off = move |host| [a, c, member].contains(&host);
    cluster.hold(move |packet| is_cut_off(packet.to) != is_cut_off(packet.from));
    [a, c]
        .into_iter()
        .for_each(|host| _ = cluster.replace(host));
    cluster.run_for(seconds(20));
    let seen = cluster.read(b, &key);
    assert_eq!(
        answer_to(&mut cluster, b, &key, remove(seen, "pen")),
        "saved"
    );
    let shown = read_strictly(&mut cluster, member, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}
