//! A node that runs but lets no client in is left out of its neighbours' slot maps.

use cartwheel_protocol::Ports;
use cartwheel_sim::{Cluster, Host, Kind, Shape, add, cart, millis, seconds};

use crate::{neighbours, nine};

fn seem_closed(cluster: &Cluster, host: Host) -> [bool; 2] {
    let id = cluster.node(host).unwrap().id();
    neighbours(cluster, host).map(|it| cluster.node(it).unwrap().has_closed_ports(id))
}

#[test]
fn a_neighbour_knows_of_closed_ports_from_the_first_word_to_the_last() {
    // A stopping node's ports close after 300 ms. One that starts says so only when it is pinged.
    for (ports, limit) in [
        (Ports::Closing, millis(10)),
        (Ports::NotYetOpen, seconds(30)),
    ] {
        let (mut cluster, [host, ..]) = nine(&cart("k"));
        let both_know = |cluster: &Cluster| seem_closed(cluster, host) == [true; 2];
        cluster.set_ports(host, ports);
        assert!(cluster.run_until(limit, both_know), "{ports:?}");
        for _ in 0..300 {
            cluster.run_for(millis(100));
            // A pong can overtake the word that was sent with it.
            assert!(
                cluster.run_until(millis(10), both_know),
                "a pong has opened the ports"
            );
        }
        cluster.set_ports(host, Ports::Open);
        assert!(cluster.run_until(seconds(30), |it| seem_closed(it, host) == [false; 2]));
    }
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "it is back in the map"]
    fn a_stopping_node_stays_out_of_the_map_although_its_later_words_are_lost() {
        let (mut cluster, [host, ..]) = nine(&cart("k"));
        cluster.set_ports(host, Ports::Closing);
        cluster.run_for(millis(10));
        cluster.hold(|item| item.is(Kind::PortsClosed));
        cluster.run_for(seconds(30));
        assert_eq!(
            seem_closed(&cluster, host),
            [true; 2],
            "it is back in the map"
        );
    }
}

/// A data center's nodes start a second apart. Gives when each may open, in hundredths of a second, and whether it then votes.
fn openings(writes_in_a_hundredth: usize) -> [(u64, bool); 2] {
    let shape = Shape {
        nodes_per_dc: 2,
        partitions: 64,
        audit: false,
        watches_disks: false,
        ..Shape::default()
    };
    let mut cluster = Cluster::settled(shape, 0);
    let site = Vec::from_iter(cluster.hosts().filter(|it| cluster.dc(*it) == 2));
    site.iter().for_each(|it| cluster.crash(*it));
    cluster.run_for(seconds(10));
    let (mut opened, mut carts) = ([None; 2], 0..);
    for hundredth in 0..1000 {
        for number in carts.by_ref().take(writes_in_a_hundredth) {
            cluster.begin(0, &cart(&number.to_string()), add("mug", 1));
        }
        for (place, &host) in site.iter().enumerate() {
            let starts = 100 * place as u64;
            if hundredth == starts {
                cluster.start(host);
                cluster.set_ports(host, Ports::NotYetOpen);
            }
            if hundredth >= starts && opened[place].is_none() && cluster.may_open_ports(host) {
                let votes = cluster.node(host).unwrap().status().catching_up == 0;
                opened[place] = Some((hundredth, votes));
                cluster.set_ports(host, Ports::Open);
            }
        }
        if let [Some(first), Some(second)] = opened {
            return [first, second];
        }
        cluster.run_for(millis(10));
    }
    panic!("they have not opened: {opened:?}");
}

#[test]
fn a_data_center_that_restarts_in_a_busy_cluster_opens_all_at_once_when_it_votes() {
    let [(first, first_votes), (second, second_votes)] = openings(25);
    assert!(first_votes && second_votes);
    assert!(first.abs_diff(second) <= 3, "{first} and {second}");
}

#[test]
fn a_node_that_restarts_in_a_quiet_cluster_opens_without_a_vote() {
    let opened = openings(1);
    assert!(
        matches!(opened, [(..=31, false), (..=131, false)]),
        "{opened:?}"
    );
}
