//! However many nodes have a backlog, the link between two data centers carries no more than its cap.

use std::cell::RefCell;
use std::rc::Rc;

use cartwheel_protocol::Pacing;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, seconds};

const CAP: u64 = 40_000;
const WINDOW_SECONDS: u64 = 5;
const CARTS: usize = 6000;
/// What the transport adds to a message that travels alone.
const FRAMING_BYTES: u64 = 76;

/// Writes in and around a data center that is away, brings it back, and gives the bytes a second on the
/// busiest link in each window until all is settled.
fn replay(nodes_per_dc: usize, is_powered_off: bool) -> Vec<u64> {
    let pacing = Pacing {
        link_cap_bytes_per_second: CAP,
        ..Pacing::default()
    };
    let mut cluster = Cluster::settled(
        Shape {
            nodes_per_dc,
            partitions: 64,
            pacing,
            audit: false,
            ..Shape::default()
        },
        0,
    );
    let away: Vec<Host> = cluster
        .hosts()
        .filter(|host| cluster.dc(*host) == 1)
        .collect();
    if is_powered_off {
        away.iter().for_each(|host| cluster.crash(*host));
    } else {
        cluster.isolate(&away);
    }
    cluster.run_for(seconds(5));
    let awake: Vec<Host> = cluster
        .hosts()
        .filter(|host| cluster.is_awake(*host))
        .collect();
    let item = "an item with quite a long name, as some have".repeat(2);
    let begin = |number: usize| {
        cluster.begin(
            awake[number % awake.len()],
            &cart(&number.to_string()),
            add(&item, 1),
        )
    };
    for write in Vec::from_iter((0..CARTS).map(begin)) {
        cluster.wait(write);
    }
    cluster.run_for(seconds(3));

    // Each link goes by the data center that it does not touch.
    let (sent, dcs) = (
        Rc::new(RefCell::new([0; 3])),
        Vec::from_iter(cluster.hosts().map(|host| cluster.dc(host))),
    );
    let counted = sent.clone();
    cluster.watch(move |item| {
        if item.is_background() && dcs[item.from] != dcs[item.to] {
            counted.borrow_mut()[3 - dcs[item.from] - dcs[item.to]] +=
                item.bytes() as u64 + FRAMING_BYTES;
        }
    });
    cluster.heal();
    let mut rates = Vec::new();
    while !cluster
        .hosts()
        .all(|host| cluster.node(host).unwrap().status().settled)
    {
        assert!(rates.len() < 60, "the replay does not end: {rates:?}");
        cluster.run_for(seconds(WINDOW_SECONDS));
        rates.push(sent.take().into_iter().max().unwrap() / WINDOW_SECONDS);
    }
    cluster.finish();
    rates
}

#[test]
fn replay_stays_under_the_cap_however_many_nodes_send() {
    for (nodes_per_dc, is_powered_off) in [(3, false), (3, true), (12, false), (12, true)] {
        let rates = replay(nodes_per_dc, is_powered_off);
        println!("{nodes_per_dc} nodes a data center, powered off: {is_powered_off}: {rates:?}");
        assert!(
            rates.iter().all(|rate| *rate <= CAP),
            "{rates:?} passes the cap"
        );
        let pressed = rates.iter().filter(|rate| **rate > CAP / 3).count();
        assert!(pressed >= 2, "{rates:?} is too little to press on the cap");
    }
}
