//! Steps, calls and watches among items, on links that keep changing, with and without reverts.

use cartwheel_channel::{Channel, Fate, Position, Track, Verdict};
use cartwheel_ring::NodeId;
use cartwheel_wire::Time;
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item};

/// Gives what was sent in the histories that last.
fn stir(net: &mut Net, has_reverts: bool) -> [Vec<Position>; 2] {
    let mut sent: [Vec<Position>; 2] = Default::default();
    let mut snapshots: [(Channel, Time, Vec<Position>); 2] = Default::default();
    let busyness = net.rng.choice([2, 20, 400]).unwrap();
    net.run_with(millis(15_000), |net| {
        let (from, to) = net.rng.choice([(A, B), (B, A)]).unwrap();
        let (sent, snapshot) = (&mut sent[from.0 as usize], &mut snapshots[from.0 as usize]);
        let is_on = net.rng.u32(..3) == 0;
        match net.rng.u32(..4000) {
            0 => net[from].channel.reset(),
            1 => net[from].channel.forget(to),
            2..4 => net[from].is_deaf = is_on,
            4..6 => net.links.drops_datagrams = is_on,
            6..8 => net.links.drops_streams = is_on,
            8 => net.links.chaos = net.rng.choice([0.0, 0.01, 0.3]).unwrap(),
            9 => net.links.one_way = millis(net.rng.choice([0, 14, 150, 1100]).unwrap()),
            10 => net[from].capacity = is_on.then_some(0),
            11..13 => net[from].channel.watch(to, is_on),
            13..23 => net[from].channel.call(to),
            23..26 => {
                let node = &net[from];
                *snapshot = (node.channel.clone(), node.clock(net.now), sent.clone());
            }
            26 if has_reverts => {
                (net[from].channel, *sent) = (snapshot.0.clone(), snapshot.2.clone());
                net[from].lag = (net.now - snapshot.1) * u32::from(net.rng.bool());
            }
            draw if (100..100 + busyness).contains(&draw) => {
                let track = net.rng.choice(Track::ALL).unwrap();
                let item = item(0, net.rng.choice([8, 700, 3000]).unwrap());
                sent.push(match is_on {
                    true => net[from].channel.send(to, track, &item),
                    false => net[from].channel.step(to),
                });
            }
            _ => {}
        }
    });
    sent
}

fn recover(has_reverts: bool) -> usize {
    let seeds = std::env::var("SEEDS").map_or(300, |it| it.parse().unwrap());
    let mut reverts_found = 0;
    for seed in 0..seeds {
        let mut net = Net::new(2, Links::of(28), seed);
        let sent = stir(&mut net, has_reverts);
        net.links = Links::of(28);
        for (id, peer) in [(A, B), (B, A)] {
            (net[id].is_deaf, net[id].capacity) = (false, None);
            net[id].channel.watch(peer, false);
        }
        net.run(millis(15_000));
        for (node, sent) in net.nodes.iter().zip(sent) {
            let waits = |it| node.channel.fate(it) == Fate::Waiting;
            assert!(!sent.into_iter().any(waits), "seed {seed}");
            assert_eq!(node.channel.next_flush(), None, "seed {seed}");
            let gauges = node.channel.gauges();
            assert_eq!(gauges.late_peers + gauges.silent_peers, 0, "seed {seed}");
            reverts_found += node.reverts_found;
        }
        let (from, to) = (NodeId(seed % 2), NodeId(1 - seed % 2));
        net[to].is_deaf = true;
        net[from].channel.step(to);
        let round_trip = net[from].channel.round_trip(to).unwrap_or(millis(50));
        net.run(millis(1610) + 2 * round_trip);
        assert_eq!(net[from].channel.verdict(to), Verdict::Silent, "{seed}");
    }
    reverts_found
}

#[test]
fn no_mix_of_faults_looks_like_a_revert_or_leaves_anything_waiting() {
    assert_eq!(recover(false), 0);
}

#[test]
fn nothing_is_left_waiting_when_either_end_is_reverted_with_or_without_its_clock() {
    assert!(recover(true) > 0);
}
