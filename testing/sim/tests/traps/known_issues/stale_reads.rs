//! A read misses a saved write, although a node that has the write, or knows better, is in reach. A refusal would do.

use cartwheel_sim::{Cluster, Host, SlowLink, add, cart, millis, seconds};

use super::{A, B, answer_to, cluster_of, read_strictly};
use crate::neighbours;

/// Nothing is cut or down. A's peers have been silent for half a second, and their answers are on the way.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_waits_for_owners_whose_links_have_just_become_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.run_for(seconds(10));
    let link = SlowLink {
        delay: millis(900),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[A], link);
    assert_eq!(answer_to(&mut cluster, B, &key, add("mug", 1)), "saved");
    let shown = cluster.shows(A, &key);
    assert!(shown.starts_with("1 mug"), "the read missed a saved write");
}

/// The write must be answered within 2 s, and its mark takes longer to cross.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_strict_read_finds_a_degraded_write_from_behind_a_link_that_has_just_become_very_slow() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    cluster.run_for(seconds(30));
    let link = SlowLink {
        delay: seconds(2),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[&neighbours(&cluster, c)[..], &[c]].concat(), link);
    let answer = answer_to(&mut cluster, c, &key, add("mug", 1));
    assert_eq!(answer, "saved (degraded)");
    let shown = read_strictly(&mut cluster, a, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// B is down at the snapshot. Within two seconds it comes back, saves a removal with A, and is slow when A is put back.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_node_that_is_put_back_by_a_second_waits_for_a_slow_owner_that_was_down_at_the_snapshot() {
    crate::slow_witnesses::revert_behind_an_owner_that_was_down(millis(100), false);
}

/// Nobody in reach has heard B since the snapshot, so A sees just what it would after a pause with B dead.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_reverted_node_waits_for_a_slow_witness_that_was_unreachable_at_the_snapshot() {
    crate::slow_witnesses::revert_behind_an_owner_that_was_down(seconds(3), false);
}

/// Five of nine are on old disks, so by their own list they are the large side.
#[test]
#[should_panic = "a read missed a saved write"]
fn reads_find_a_write_that_most_of_an_old_cluster_took_on_old_disks() {
    crate::old_disks::hand_a_write_to_three_old_disks(3, ["a4", "b4", "c4"]);
}

/// No holder reaches an owner, and the write is answered without waiting for any other node.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_strict_read_at_once_finds_a_holder_that_reaches_no_owner() {
    crate::marks::read_through_the_only_link_to_a_holder(1, millis(0));
}

/// Cuts every link of `host` but those to `reach`.
fn leave_links(cluster: &mut Cluster, host: Host, reach: &[Host]) {
    let others = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| *it != host && !reach.contains(it)),
    );
    cluster.cut(&[host], &others);
    cluster.cut(&others, &[host]);
}

/// That owner has the mark, so nobody looks for a bridge to the others.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_finds_a_holder_whose_only_owner_reaches_no_other() {
    let key = cart("k");
    let (mut cluster, [owner, other, _]) = crate::nine(&key);
    let ([holder, _], [reader, _]) = (neighbours(&cluster, owner), neighbours(&cluster, other));
    cluster.run_for(seconds(30));
    leave_links(&mut cluster, owner, &[holder]);
    leave_links(&mut cluster, holder, &[owner, reader]);
    cluster.run_for(seconds(10));
    assert_eq!(
        answer_to(&mut cluster, owner, &key, add("mug", 1)),
        "saved (degraded)"
    );
    cluster.run_for(seconds(5));
    let shown = read_strictly(&mut cluster, reader, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// The owner that has the write reaches a second, but the mark that it passes on is lost once.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_at_once_finds_a_write_whose_coordinator_reaches_one_owner() {
    for first in 0..3 {
        let key = cart("k");
        let (mut cluster, owners) = crate::nine(&key);
        let (owner, other) = (owners[first], owners[(first + 1) % 3]);
        let ([writer, _], [reader, _]) = (neighbours(&cluster, owner), neighbours(&cluster, other));
        cluster.run_for(seconds(30));
        leave_links(&mut cluster, writer, &[owner]);
        cluster.run_for(seconds(10));
        cluster.hold(move |it| it.from == owner && it.announces_holder());
        assert_eq!(
            answer_to(&mut cluster, writer, &key, add("mug", 1)),
            "saved (degraded)"
        );
        cluster.take_held();
        cluster.release();
        let shown = read_strictly(&mut cluster, reader, &key, 2);
        assert_ne!(shown, "nothing", "the read missed a saved write");
    }
}
