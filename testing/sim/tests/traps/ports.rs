//! A node that runs but lets no client in is left out of its neighbours' slot maps.

use cartwheel_protocol::Ports;
use cartwheel_sim::{Cluster, Host, Kind, cart, millis, seconds};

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
