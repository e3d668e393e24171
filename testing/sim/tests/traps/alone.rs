//! A node that reaches nobody: how soon it refuses writes, and how soon it takes them again.

use cartwheel_checker::Write;
use cartwheel_sim::{Cluster, Host, Shape, SlowLink, add, cart, millis, seconds};

const LONER: Host = 0;

fn cluster_of(nodes_per_dc: usize) -> Cluster {
    let shape = Shape {
        nodes_per_dc,
        ..Shape::default()
    };
    Cluster::settled(shape, 0)
}

#[test]
fn a_node_that_was_idle_while_it_was_cut_off_refuses_its_first_write_in_time() {
    for nodes_per_dc in [10, 1, 3, 40] {
        write_after_an_idle_cut(cluster_of(nodes_per_dc));
    }
}

/// Just after a founding, a node finds every member silent even if it does not set out to.
#[test]
fn a_node_that_is_cut_off_from_a_calm_cluster_refuses_its_first_write_in_time() {
    let mut cluster = cluster_of(20);
    cluster.run_for(seconds(30));
    write_after_an_idle_cut(cluster);
}

fn write_after_an_idle_cut(mut cluster: Cluster) {
    cluster.isolate(&[LONER]);
    cluster.run_for(seconds(10));
    let write = cluster.begin(LONER, &cart("k"), add("mug", 1));
    cluster.run_for(seconds(2));
    assert_eq!(
        cluster.says(write),
        "refused",
        "its client has had to send it again"
    );
}

/// It hears one peer, and this write needs three.
#[test]
fn two_nodes_that_were_idle_while_they_were_cut_off_refuse_their_first_write_in_time() {
    let (key, mut cluster) = (cart("k"), cluster_of(40));
    cluster.isolate(&[LONER, LONER + 3]);
    cluster.run_for(seconds(10));
    let write = Write {
        w: 3,
        ..add("mug", 1)
    };
    let write = cluster.begin(LONER, &key, write);
    cluster.run_for(seconds(2));
    assert_eq!(
        cluster.says(write),
        "refused",
        "its client has had to send it again"
    );
}

/// A known issue. The node gives each member twice the last round trip that it measured, on top of the usual time.
#[test]
#[should_panic = "its client has had to send it again"]
fn a_node_whose_last_pong_was_slow_refuses_its_first_write_in_time() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let link = SlowLink {
        delay: millis(1500),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[LONER], link);
    cluster.run_for(seconds(6));
    cluster.isolate(&[LONER]);
    cluster.run_for(seconds(10));
    let write = cluster.begin(LONER, &key, add("mug", 1));
    cluster.run_for(seconds(2));
    assert_eq!(
        cluster.says(write),
        "refused",
        "its client has had to send it again"
    );
}

/// The other side of that issue. To a node whose round trips take 6 s, ten seconds of silence are no proof that it is alone.
/// On real links a cut of 4 s is silent for that long.
#[test]
fn a_short_cut_of_slow_links_refuses_no_write() {
    let mut cluster = cluster_of(1);
    let link = SlowLink {
        delay: seconds(3),
        creep: seconds(20),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&[LONER], link);
    cluster.run_for(seconds(40));
    let before = cluster.begin(LONER, &cart("before"), add("mug", 1));
    cluster.wait(before);

    let cuts = cluster.isolate(&[LONER]);
    let mut writes = Vec::new();
    for second in 0..20 {
        if second == 10 {
            cuts.into_iter().for_each(|cut| cluster.mend(cut));
        }
        writes.push(cluster.begin(LONER, &cart(&format!("k{second}")), add("mug", 1)));
        cluster.run_for(seconds(1));
    }
    for (second, write) in writes.into_iter().enumerate() {
        cluster.wait(write);
        let answer = cluster.says(write);
        assert!(answer.starts_with("saved"), "{answer}, {second} s in");
    }
}

/// The node has given every member up, and has lately searched them all for an earlier write. Then one is back.
#[test]
fn a_write_is_not_refused_without_a_try_of_every_member() {
    for (nodes_per_dc, round_trip) in [(1, 1600), (10, 1200), (40, 0), (40, 1200)] {
        let (key, mut cluster) = (cart("k"), cluster_of(nodes_per_dc));
        let mut others = Vec::from_iter(cluster.hosts().filter(|host| *host != LONER));
        let peer = others.pop().unwrap();
        cluster.cut(&[LONER], &others);
        cluster.cut(&others, &[LONER]);
        let cuts = [
            cluster.cut(&[LONER], &[peer]),
            cluster.cut(&[peer], &[LONER]),
        ];
        cluster.run_for(seconds(12));
        cluster.begin(LONER, &cart("earlier"), add("mug", 1));
        cluster.run_for(millis(1500));

        cuts.into_iter().for_each(|cut| cluster.mend(cut));
        let link = SlowLink {
            delay: millis(round_trip / 2),
            ..SlowLink::default()
        };
        cluster.slow_links_of(&[LONER], link);
        // Nothing but this node's own search shows it that the peer is back.
        cluster.hold(|item| item.pings());
        let write = cluster.begin(LONER, &key, add("mug", 1));
        cluster.wait(write);
        let answer = cluster.says(write);
        assert!(
            answer.starts_with("saved"),
            "{answer}, with {nodes_per_dc} nodes in a data center and {round_trip} ms"
        );
    }
}
