//! What happens when something is full, or makes no sense.

use cartwheel_channel::{Event, Fate, Track};
use cartwheel_ring::NodeId;
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item};

#[test]
fn steps_to_a_silent_peer_take_no_room() {
    let mut net = Net::open(2, Links::of(28));
    net[B].is_deaf = true;
    net.run_with(millis(2000), |net| _ = net[A].channel.step(B));
    let when_silent = net[A].channel.gauges().outbound_bytes;
    net.run_with(millis(20_000), |net| _ = net[A].channel.step(B));
    assert_eq!(net[A].channel.gauges().outbound_bytes, when_silent);
}

/// Offers eleven megabytes a second, as the answers for a hot cart do. Gives how many turns of the last second had no room, and the most that was out.
fn offer_a_hot_carts_answers(links: Links) -> (usize, usize) {
    let (mut net, mut refused, mut most) = (Net::open(2, links), 0, 0);
    let warm = net.now + millis(500);
    net.run_with(millis(1500), |net| {
        match net[A].channel.has_quick_room(B) {
            true => (0..10).for_each(|_| _ = net[A].channel.send(B, Track::Quick, &item(1, 1100))),
            false => refused += usize::from(net.now >= warm),
        }
        most = most.max(net[A].channel.gauges().outbound_bytes);
    });
    (refused, most)
}

#[test]
fn the_quick_track_has_room_for_as_much_as_its_link_carries_in_time() {
    assert_eq!(offer_a_hot_carts_answers(Links::of(28)).0, 0);
    let thin = Links {
        thin: Some((1 << 20, millis(1000))),
        ..Links::of(28)
    };
    let (_, most) = offer_a_hot_carts_answers(thin);
    assert!(most < 280 << 10, "{most} bytes were out");
}

#[test]
fn when_too_much_waits_the_fullest_session_ends_and_no_other() {
    let (mut net, other) = (Net::open(3, Links::of(28)), NodeId(2));
    net[A].is_deaf = true;
    let small = net[A].channel.send(other, Track::Quick, &item(1, 8));
    let large = item(2, 1 << 20);
    let first = net[A].channel.send(B, Track::Bulk, &large);
    net.run_with(millis(300), |net| {
        assert!(net[A].channel.gauges().outbound_bytes <= 256 << 20);
        net[A].channel.send(B, Track::Bulk, &large);
    });
    assert_eq!(net[A].channel.counters().sessions_overflowed, 1);
    assert_eq!(net[A].channel.fate(first), Fate::Void);
    assert!((net[A].events.iter()).any(|it| (it.1, it.2) == (B, Event::Ended)));
    net[A].is_deaf = false;
    net.wait_for(A, small);
    assert_eq!(net[A].channel.fate(small), Fate::Acknowledged);
}

#[test]
fn a_node_that_takes_nothing_holds_a_bounded_amount_and_loses_nothing() {
    let mut net = Net::open(41, Links::of(2));
    net[A].capacity = Some(0);
    let large = item(1, 1 << 20);
    for id in net.ids().skip(1) {
        (0..4).for_each(|_| _ = net[id].channel.send(A, Track::Bulk, &large));
    }
    net.run(millis(300));
    assert!(net[A].channel.gauges().inbound_bytes <= 130 << 20);
    assert_eq!(net[A].channel.counters().frames_refused, 160 - 128);
    net[A].capacity = None;
    net.run(millis(1000));
    assert_eq!(net[A].got.len(), 160);
}

#[test]
fn damaged_packets_never_panic_and_the_nodes_recover() {
    for seed in 0..300 {
        let mut net = Net::new(2, Links::of(4), seed);
        (net.damage, net.links.loss) = (0.1, 0.1);
        net.run_with(millis(2000), |net| {
            let (from, to) = net.rng.choice([(A, B), (B, A)]).unwrap();
            let track = net.rng.choice(Track::ALL).unwrap();
            if net[from].channel.credit(to, track) > 0 {
                net[from].channel.request(to, track, &item(1, 8));
            }
        });
        net.damage = 0.0;
        net.run(millis(10));
        net[A].channel.reset();
        let step = net[A].channel.step(B);
        net.wait_for(A, step);
        assert_eq!(net[A].channel.fate(step), Fate::Acknowledged, "{seed}");
    }
}
