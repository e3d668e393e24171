//! A read misses a saved write, although a node that has the write, or knows better, is in reach. A refusal would do.

use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Revert, SlowLink, add, cart, millis, remove, seconds};

use super::{A, B, C, answer_to, at_snapshot, cluster_of, on_every_owner, read_strictly};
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

/// They are two of the three members that they know of, so they see just what they would if B had died.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn two_replaced_owners_that_are_most_of_their_cluster_give_no_stale_strict_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(B, &key, on_every_owner("pen"));
    let is_cut_off = |host| [A, C].contains(&host);
    cluster.hold(move |packet| is_cut_off(packet.to) != is_cut_off(packet.from));
    [A, C]
        .into_iter()
        .for_each(|host| _ = cluster.replace(host));
    cluster.run_for(seconds(20));
    let seen = cluster.read(B, &key);
    let answer = answer_to(&mut cluster, B, &key, remove(seen, "pen"));
    assert_eq!(answer, "saved");
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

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
