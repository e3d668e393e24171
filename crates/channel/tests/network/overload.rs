//! Credit: overload waits at its senders, and they share the receiver.

use cartwheel_channel::{Event, Track, Verdict};
use cartwheel_ring::NodeId;
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item, p99};

const ITEM_BYTES: usize = 60;

/// Sends [`A`] as many requests as there is credit for, up to `most`.
fn press(net: &mut Net, from: NodeId, most: usize) {
    let item = item(net.now.as_micros(), ITEM_BYTES);
    let channel = &mut net[from].channel;
    for _ in 0..most {
        if channel.credit(A, Track::Quick) > 0 {
            channel.request(A, Track::Quick, &item);
        }
    }
}

fn shares(net: &Net) -> Vec<usize> {
    let mut shares = vec![0; net.nodes.len() - 1];
    (net[A].got.iter()).for_each(|it| shares[it.from.0 as usize - 1] += 1);
    shares
}

#[test]
fn an_overloaded_node_stays_busy_with_a_short_queue_and_serves_its_peers_alike() {
    for (senders, round_trip, each) in [(1, 0, 200), (2, 28, 100), (20, 80, 10), (600, 28, 1)] {
        let mut net = Net::open(senders + 1, Links::of(round_trip));
        net[A].capacity = Some(40);
        let mut all = |net: &mut Net| net.ids().skip(1).for_each(|id| press(net, id, each));
        net.run_with(millis(4000), &mut all);
        let onset = p99(&net[A].got) - net.links.one_way;
        net[A].got.clear();
        net.nodes.iter_mut().for_each(|node| node.events.clear());
        net.run_with(millis(5000), &mut all);

        let (shares, queue) = (shares(&net), p99(&net[A].got) - net.links.one_way);
        let (least, most) = (shares.iter().min().unwrap(), shares.iter().max().unwrap());
        let busy = net[A].got.len() * 100 / (40 * 5000);
        println!(
            "{senders} senders, {round_trip} ms: {busy}% busy, queue {queue:?} ({onset:?} at first), shares {least} to {most}"
        );
        assert!(busy >= 99 && queue <= millis(50) && *most <= least * 3 / 2);
        let mut events = net.nodes.iter().flat_map(|node| &node.events);
        assert!(events.all(|it| it.2 == Event::Acknowledged), "it was late");
    }
}

#[test]
fn a_latecomer_gets_its_share_and_a_modest_sender_all_that_it_wants() {
    let (latecomer, modest) = (NodeId(2), NodeId(3));
    let mut net = Net::open(4, Links::of(28));
    net[A].capacity = Some(40);
    net.run_with(millis(3000), |net| press(net, B, 100));
    let mut all = |net: &mut Net| {
        press(net, B, 100);
        press(net, latecomer, 100);
        press(net, modest, 2);
    };
    net.run_with(millis(10_000), &mut all);
    net[A].got.clear();
    net.run_with(millis(2000), &mut all);
    let shares = shares(&net);
    println!("shares {shares:?}");
    assert!(shares[0].max(shares[1]) <= shares[0].min(shares[1]) * 3 / 2);
    assert!(shares[2] >= 2 * 2000 * 95 / 100);
}

#[test]
fn credit_returns_soon_after_a_stall() {
    let mut net = Net::open(2, Links::of(28));
    let mut steady = |net: &mut Net| press(net, B, 30);
    net.run_with(millis(1000), &mut steady);
    net[A].capacity = Some(0);
    net.run_with(millis(1000), &mut steady);
    net[A].capacity = None;
    net.run_with(millis(200), &mut steady);
    net[A].got.clear();
    net.run_with(millis(100), &mut steady);
    assert!(net[A].got.len() >= 30 * 99, "{}", net[A].got.len());
}

#[test]
fn a_thin_link_is_filled_with_new_items_and_not_with_copies() {
    for (rate, queue) in [(50_000, 50), (1_000_000, 5), (1_000_000, 100)] {
        let mut net = Net::open(2, Links::of(28));
        net.links.thin = Some((rate, millis(queue)));
        net.run_with(millis(30_000), |net| press(net, B, 100));
        let useful = net[A].got.len() * ITEM_BYTES;
        let (used, sent) = (useful as u64 * 100 / (30 * rate), net[B].bytes_sent);
        let cost = sent as f64 / useful as f64;
        println!("{rate} B/s, {queue} ms: {used}% useful, {cost:.2} bytes sent for each");
        assert!(used >= 50 && cost < 2.0);
        let silent = Event::Judged(Verdict::Silent);
        assert!(net[B].events.iter().all(|it| it.2 != silent));
    }
}

#[test]
fn requests_do_not_pile_up_for_a_peer_that_is_cut_off() {
    let mut net = Net::open(2, Links::of(28));
    net.run_with(millis(2000), |net| press(net, B, 10));
    net[A].is_deaf = true;
    net.run_with(millis(2000), |net| press(net, B, 10));
    net[A].got.clear();
    net[A].is_deaf = false;
    net.run(millis(3000));
    // Those of the tenth of a second in which it was not known to be late.
    assert!(
        (500..=1000).contains(&net[A].got.len()),
        "{}",
        net[A].got.len()
    );
}
