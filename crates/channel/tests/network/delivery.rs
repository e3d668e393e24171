//! Items arrive in order and once, and what that costs.

use std::collections::HashMap;

use cartwheel_channel::{Channel, Event, Fate, Position, SMALL_ITEM_BYTES, Track};
use cartwheel_ring::NodeId;
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item, p99};

const STATES: u64 = 1 << 60;

struct Sent {
    from: NodeId,
    track: Track,
    position: Position,
    state: u64,
    was_acknowledged: bool,
}

/// Three nodes send to each other through every fault. An item's number is its index in the result.
fn send_through_faults(net: &mut Net) -> Vec<Sent> {
    let (mut sent, mut states) = (Vec::<Sent>::new(), [STATES; 3]);
    net.run_with(millis(12_000), |net| {
        let from = NodeId(net.rng.u64(..3));
        let to = NodeId((from.0 + net.rng.u64(1..3)) % 3);
        let state = &mut states[from.0 as usize];
        match net.rng.u32(..3000) {
            0 => net[from].channel.reset(),
            1 => net[from].channel.forget(to),
            2..4 => net[from].is_deaf = net.rng.bool(),
            4 => net.links.drops_datagrams = net.rng.bool(),
            5..7 => net[from].capacity = net.rng.choice([None, Some(0), Some(1)]).unwrap(),
            7 => net.links.chaos = net.rng.choice([0.0, 0.01, 0.3]).unwrap(),
            8..30 => *state += 1,
            30..300 => {
                let track = net.rng.choice(Track::ALL).unwrap();
                let bytes = net.rng.choice([8, 8, 8, 700, 3000]).unwrap();
                let (channel, item_) = (&mut net[from].channel, item(sent.len() as u64, bytes));
                channel.set_state(vec![vec![item(*state, 8)]]);
                let position = match channel.credit(to, track) {
                    0 => channel.send(to, track, &item_),
                    _ => channel.request(to, track, &item_),
                };
                sent.push(Sent {
                    from,
                    track,
                    position,
                    state: *state,
                    was_acknowledged: false,
                });
            }
            300..330 => note_acknowledgements(net, &mut sent),
            _ => {}
        }
    });
    sent
}

fn note_acknowledgements(net: &Net, sent: &mut [Sent]) {
    for (number, it) in sent.iter_mut().enumerate() {
        if !it.was_acknowledged && net[it.from].channel.fate(it.position) == Fate::Acknowledged {
            it.was_acknowledged = true;
            let mut got = net[it.position.peer()].got.iter().rev();
            assert!(
                got.any(|got| got.number == number as u64),
                "{number} was acknowledged before it was taken"
            );
        }
    }
}

fn check_order(net: &Net, sent: &[Sent]) {
    for to in net.ids() {
        let (mut has, mut states) = (vec![false; sent.len()], HashMap::new());
        for got in &net[to].got {
            if got.number >= STATES {
                states.insert(got.from, got.number);
                continue;
            }
            let (number, it) = (got.number as usize, &sent[got.number as usize]);
            assert_eq!((it.from, it.position.peer()), (got.from, to));
            assert!(!has[number], "{number} came twice");
            has[number] = true;
            for track in [got.track, Track::Quick] {
                let before = sent[..number].iter().rposition(|earlier| {
                    (earlier.from, earlier.track) == (it.from, track)
                        && earlier.position.session() == it.position.session()
                });
                assert!(before.is_none_or(|it| has[it]), "{number} came too soon");
            }
            match got.track {
                Track::Quick => assert_eq!(states[&got.from], it.state),
                _ => assert!(states[&got.from] >= it.state),
            }
        }
    }
}

#[test]
fn items_arrive_in_order_and_once_through_any_faults_and_then_all_is_quiet() {
    let seeds = std::env::var("SEEDS").map_or(300, |it| it.parse().unwrap());
    let (mut acknowledged, mut void) = (0, 0);
    for seed in 0..seeds {
        println!("seed {seed}");
        let links = Links::of([0, 28, 300][seed as usize % 3]);
        let mut net = Net::new(3, links, seed);
        let mut sent = send_through_faults(&mut net);

        net.links = links;
        for node in &mut net.nodes {
            (node.is_deaf, node.capacity) = (false, None);
        }
        net.run(millis(12_000));
        note_acknowledgements(&net, &mut sent);
        check_order(&net, &sent);
        for it in &sent {
            assert_ne!(net[it.from].channel.fate(it.position), Fate::Waiting);
            *[&mut void, &mut acknowledged][usize::from(it.was_acknowledged)] += 1;
        }
        let packets = |net: &Net| net.nodes.iter().map(|it| it.packets_sent).sum::<usize>();
        let before = packets(&net);
        net.run(millis(30_000));
        assert_eq!(packets(&net), before);
        for node in &net.nodes {
            let gauges = node.channel.gauges();
            assert_eq!(gauges.outbound_bytes + gauges.late_peers, 0);
            assert_eq!(gauges.inbound_bytes + gauges.silent_peers, 0);
            assert_eq!((node.channel.next_flush(), node.reverts_found), (None, 0));
        }
    }
    assert!(acknowledged > void && void > seeds, "{acknowledged} {void}");
}

#[test]
fn a_session_outlasts_an_hour_of_silence() {
    let mut net = Net::open(2, Links::of(28));
    net[B].is_deaf = true;
    let position = net[A].channel.send(B, Track::Quick, &item(7, 8));
    net.run(millis(3_600_000));
    net[B].is_deaf = false;
    assert!(net.wait_for(A, position) < millis(1100));
    assert_eq!(net[A].channel.fate(position), Fate::Acknowledged);
    assert_eq!(net[B].got.len(), 1);
}

#[test]
fn a_part_of_the_state_is_sent_again_only_if_some_state_has_lacked_it_or_the_session_is_new() {
    let mut net = Net::open(2, Links::of(28));
    let tell = |net: &mut Net, states: &[&[u64]]| {
        for parts in states {
            (net[A].channel).set_state(parts.iter().map(|it| vec![item(*it, 8)]).collect());
        }
        let told = net[A].channel.step(B);
        net.wait_for(A, told);
        Vec::from_iter(net[B].got.drain(..).map(|it| it.number))
    };
    assert_eq!(tell(&mut net, &[&[1, 2, 10]]), [1, 2, 10]);
    assert_eq!(tell(&mut net, &[&[1, 2, 3, 11]]), [3, 11]);
    assert_eq!(tell(&mut net, &[&[1, 3, 12], &[1, 2, 3, 13]]), [2, 13]);
    net[B].channel = Channel::default();
    tell(&mut net, &[]);
    assert_eq!(tell(&mut net, &[]), [1, 2, 3, 13]);
}

#[test]
fn a_restart_ends_the_session_and_the_next_begins_with_the_state() {
    let mut net = Net::open(2, Links::of(28));
    net[A].channel.set_state(vec![vec![item(1, 8)]]);
    let told = net[A].channel.step(B);
    net.wait_for(A, told);
    net[B].channel = Channel::default();

    let lost = net[A].channel.send(B, Track::Quick, &item(2, 8));
    assert!(net.wait_for(A, lost) < millis(35));
    assert_eq!(net[A].channel.fate(lost), Fate::Void);
    assert!(net[A].events.iter().any(|it| it.2 == Event::Ended));

    let again = net[A].channel.send(B, Track::Bulk, &item(3, 8));
    net.wait_for(A, again);
    assert!(net[B].got.iter().map(|it| it.number).eq([1, 1, 3]));
}

#[test]
fn two_nodes_that_call_each_other_at_once_get_one_session() {
    let mut net = Net::new(2, Links::of(28), 1);
    let steps = [net[A].channel.step(B), net[B].channel.step(A)];
    net.run(millis(65));
    for (id, step) in [A, B].into_iter().zip(steps) {
        assert_eq!(net[id].channel.fate(step), Fate::Acknowledged);
        assert_eq!(net[id].channel.counters().sessions_begun, 1);
    }
}

#[test]
fn a_large_item_on_a_thin_link_is_sent_once_however_long_it_takes() {
    let mut net = Net::open(2, Links::of(28));
    net.links.thin = Some((20_000, millis(100_000)));
    let position = net[A].channel.request(B, Track::Bulk, &item(1, 1 << 20));
    assert!(net.wait_for(A, position) > millis(50_000));
    assert_eq!(net[A].channel.counters().frames_resent, 0);
    assert!(net[A].bytes_sent < (1 << 20) * 11 / 10);
}

#[test]
fn a_lost_large_item_delays_no_small_one() {
    let mut net = Net::open(2, Links::of(28));
    net[B].is_deaf = true;
    let large = net[A].channel.request(B, Track::Bulk, &item(1, 1 << 20));
    net.run(millis(20));
    net[B].is_deaf = false;
    let small = net[A].channel.request(B, Track::Quick, &item(2, 8));
    assert!(net.wait_for(A, small) < millis(45));
    assert!(net.wait_for(A, large) < millis(500));
    assert!(net[B].got.iter().map(|it| it.number).eq([2, 1]));
}

/// Sends three packets in each turn. Gives the p99 of their delay, and the bytes sent for each of an item's.
fn steady_load(loss: f64) -> (u128, f64) {
    let mut net = Net::open(2, Links::of(28));
    net.links.loss = loss;
    net.run_with(millis(30_000), |net| {
        let item = item(net.now.as_micros(), SMALL_ITEM_BYTES);
        (0..3).for_each(|_| _ = net[A].channel.send(B, Track::Quick, &item));
    });
    assert!(net.largest_datagram <= 1260, "{}", net.largest_datagram);
    let cost = net[A].bytes_sent as f64 / (net[B].got.len() * SMALL_ITEM_BYTES) as f64;
    let p99 = p99(&net[B].got).as_millis();
    println!("loss {loss}: p99 {p99} ms, {cost:.2} bytes for each");
    (p99, cost)
}

#[test]
fn repeats_hide_light_loss_and_are_not_sent_on_a_clean_or_a_full_link() {
    let [clean, light, _, heavy] = [0.0, 0.001, 0.01, 0.1].map(steady_load);
    assert!(clean.0 <= 15 && clean.1 < 1.2);
    assert!(light.0 <= 15 + 3);
    assert!(heavy.1 < 1.5);
}

#[test]
fn a_busy_link_that_has_been_lossy_hides_its_first_loss_after_a_rest() {
    let mut net = Net::open(2, Links::of(28));
    for _ in 0..2 {
        net[B].got.clear();
        for turn in 0..500 {
            net.links.loss = f64::from(turn == 100);
            let item = item(net.now.as_micros(), 100);
            net[A].channel.send(B, Track::Quick, &item);
            net.turn();
        }
        net.run(millis(60_000));
    }
    let delays = net[B].got.iter().map(|it| it.at.as_micros() - it.number);
    let longest = delays.max().unwrap();
    assert!(longest <= 18_000, "{longest} µs");
}

/// A node with long turns sends a repeat just behind its original, so there a little jitter is enough.
#[test]
fn repeats_that_overtake_their_originals_do_not_make_a_link_seem_full() {
    let mut net = Net::open(2, Links::of(28));
    for turn in 0..3000 {
        net.links.loss = f64::from(turn == 100 || turn == 2800);
        net.links.jitter = millis(if (300..2300).contains(&turn) { 5 } else { 1 });
        if turn == 2700 {
            net[B].got.clear();
        }
        let item = item(net.now.as_micros(), 100);
        net[A].channel.send(B, Track::Quick, &item);
        net.turn();
    }
    let delays = net[B].got.iter().map(|it| it.at.as_micros() - it.number);
    let longest = delays.max().unwrap();
    assert!(longest <= 18_000, "{longest} µs");
}

#[test]
fn a_request_and_its_reply_take_three_packets_and_a_step_two() {
    let mut net = Net::open(2, Links::of(28));
    let packets = |net: &Net| net[A].packets_sent + net[B].packets_sent;
    let before = packets(&net);
    net[A].channel.request(B, Track::Quick, &item(1, 8));
    net.run_with(millis(1000), |net| {
        if net[B].got.pop().is_some() {
            net[B].channel.send(A, Track::Quick, &item(2, 8));
        }
    });
    assert_eq!((net[A].got.len(), packets(&net) - before), (1, 3));
    net[A].channel.step(B);
    net.run(millis(1000));
    assert_eq!(packets(&net) - before, 5);
}
