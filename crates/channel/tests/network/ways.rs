//! Paths that pass only datagrams, or only streams.

use cartwheel_channel::{Fate, Verdict};
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net};

/// Datagrams have failed, and a step has been acknowledged by stream.
fn on_a_stream() -> Net {
    let mut net = Net::open(2, Links::of(28));
    net.links.drops_datagrams = true;
    let step = net[A].channel.step(B);
    net.wait_for(A, step);
    net
}

#[test]
fn a_step_that_a_stream_has_lost_goes_by_datagram_when_only_those_work() {
    let mut net = on_a_stream();
    net.links.drops_streams = true;
    let step = net[A].channel.step(B);
    net.run(millis(3000));
    net.links.drops_datagrams = false;
    net.run(millis(2000));
    assert_eq!(net[A].channel.fate(step), Fate::Acknowledged);
}

#[test]
fn an_idle_peer_with_no_datagrams_is_probed_no_more_than_a_silent_one() {
    let mut net = on_a_stream();
    net[B].is_deaf = true;
    net.run(millis(10_000));
    let before = net[A].packets_sent;
    net.run(millis(60_000));
    let probes = net[A].packets_sent - before;
    assert!(probes <= 65, "{probes}");
}

#[test]
fn a_peer_that_was_paused_when_first_called_is_silent_within_two_seconds_of_its_death() {
    let mut net = Net::new(2, Links::of(28), 1);
    net.links.one_way = millis(10_000);
    net[A].channel.call(B);
    net.turn();
    net.links = Links::of(28);
    net.run(millis(20_000));
    net[B].is_deaf = true;
    net[A].channel.step(B);
    net.run(millis(2000));
    assert_eq!(net[A].channel.verdict(B), Verdict::Silent);
}

#[test]
fn what_a_stream_lost_as_a_cut_began_goes_soon_after_the_heal_however_long_the_cut() {
    let wait_after = |seconds: u64| {
        let mut net = Net::open(2, Links::of(28));
        (net.links.drops_datagrams, net.links.drops_streams) = (true, true);
        net[A].channel.set_state(vec![vec![vec![0; 16 << 10]]]);
        let step = net[A].channel.step(B);
        net.run(millis(1000 * seconds));
        net.links = Links::of(28);
        (seconds, net.wait_for(A, step))
    };
    let waits = [5, 12, 20, 30, 45, 60, 120, 300, 1200].map(wait_after);
    println!("{waits:?}");
    assert!(waits.iter().all(|(_, wait)| *wait < millis(2000)));
}

#[test]
fn what_a_stream_lost_goes_soon_after_a_long_cut_although_streams_come_back_after_datagrams() {
    let mut net = Net::open(2, Links::of(28));
    (net.links.drops_datagrams, net.links.drops_streams) = (true, true);
    let sent = net[A]
        .channel
        .send(B, cartwheel_channel::Track::Bulk, &[0; 16 << 10]);
    net.run(millis(300_000));
    net.links.drops_datagrams = false;
    net.run(millis(2500));
    net.links = Links::of(28);
    assert!(net.wait_for(A, sent) < millis(3000));
}
