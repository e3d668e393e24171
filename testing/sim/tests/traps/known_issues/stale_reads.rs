//! A read misses a saved write, although a node that has the write, or knows better, is in reach. A refusal would do.

use cartwheel_sim::{Bottleneck, SlowLink, add, cart, millis, seconds};

use super::{A, B, answer_to, cluster_of, read_strictly};
use crate::neighbours;

/// Nothing is cut or down. A's peers are silent, and the read is degraded while their answers are on the way.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_waits_for_owners_whose_links_have_just_become_very_slow() {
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

/// The write must be answered within 2 s, as in a cut, and its holders' word takes longer to cross.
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

/// The holders take the reader for silent. Their word comes while it waits for the owners, but it then takes them for silent too.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_through_a_node_whose_links_have_just_become_very_slow_finds_a_degraded_write() {
    let key = cart("k");
    let (mut cluster, owners) = crate::nine(&key);
    let (fallbacks, [reader, _]) = (
        neighbours(&cluster, owners[0]),
        neighbours(&cluster, owners[1]),
    );
    let others = Vec::from_iter(
        cluster
            .hosts()
            .filter(|it| *it != reader && !fallbacks.contains(it)),
    );
    cluster.cut(&fallbacks, &others);
    cluster.run_for(seconds(10));
    let link = SlowLink {
        delay: seconds(3),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[reader], link);
    assert_eq!(
        answer_to(&mut cluster, fallbacks[0], &key, add("mug", 1)),
        "saved (degraded)"
    );
    let shown = read_strictly(&mut cluster, reader, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// All that leaves a data center shares a link so narrow that no answer from there is in time. No store can tell that from a cut one way.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_finds_a_degraded_write_beyond_a_full_link() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, _, c] = cluster.owners(&key).try_into().unwrap();
    let (side, rest): (Vec<_>, Vec<_>) =
        (cluster.hosts()).partition(|it| cluster.dc(*it) == cluster.dc(c));
    let link = SlowLink {
        bottleneck: Some(Bottleneck {
            bytes_per_second: 100,
            queue: millis(28),
        }),
        ..SlowLink::default()
    };
    cluster.slow_link(&side, &rest, link);
    cluster.run_for(seconds(5));
    let answer = answer_to(&mut cluster, c, &key, add("mug", 1));
    assert_eq!(answer, "saved (degraded)");
    let shown = read_strictly(&mut cluster, a, &key, 2);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}
