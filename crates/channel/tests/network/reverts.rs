//! A process that is put back to a memory snapshot.

use cartwheel_channel::{Fate, SessionId, Track};
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item};

/// [`A`] sends items that are numbered from `first`, each with a step. Says whether any was acknowledged in the session that was open.
fn live(net: &mut Net, first: u64, open: SessionId) -> bool {
    let (mut steps, mut was_acknowledged) = (Vec::new(), false);
    let how_long = millis(net.rng.u64(1..120));
    net.run_with(how_long, |net| {
        if net.rng.u32(..10) == 0 {
            let number = first + steps.len() as u64;
            net[A].channel.send(B, Track::Quick, &item(number, 8));
            steps.push(net[A].channel.step(B));
        }
        was_acknowledged |= steps
            .iter()
            .any(|step| step.session() == open && net[A].channel.fate(*step) == Fate::Acknowledged);
    });
    was_acknowledged
}

#[test]
fn a_session_acknowledges_and_delivers_only_one_of_two_histories() {
    let (mut winners, mut found) = ([0; 2], 0);
    for seed in 0..20_000 {
        let mut net = Net::new(2, Links::of(10), seed);
        net[A].channel.step(B);
        net.run(millis(12));
        let open = net[A].channel.session(B).unwrap();
        (net.links.loss, net.links.jitter) = (0.3, millis(60));
        live(&mut net, 0, open);

        let snapshot = net[A].channel.clone();
        let first = live(&mut net, 1000, open);
        net[A].channel = snapshot;
        let second = live(&mut net, 2000, open);
        assert!(!(first && second), "seed {seed}");
        if net[B].channel.counters().sessions_begun == 1 {
            let has = |history| net[B].got.iter().any(|it| it.number / 1000 == history);
            assert!(!(has(1) && has(2)), "seed {seed}");
        }
        assert_eq!(net[B].reverts_found, 0);
        winners[0] += usize::from(first);
        winners[1] += usize::from(second);
        found += net[A].reverts_found;
    }
    assert!(
        winners.iter().all(|it| *it > 20) && found > 1000,
        "{winners:?} {found}"
    );
}

#[test]
fn nor_are_both_acknowledged_if_the_receiver_restarts() {
    let mut winners = 0;
    for seed in 0..5000 {
        let mut net = Net::new(2, Links::of(10), seed);
        net[A].channel.call(B);
        // In the shorter time only the caller has the session.
        net.run(millis([12, 30][seed as usize % 2]));
        let open = net[A].channel.session(B).unwrap();
        (net.links.loss, net.links.jitter) = (0.3, millis(60));

        let snapshot = net[A].channel.clone();
        winners += usize::from(live(&mut net, 1000, open));
        net[B].channel = Default::default();
        net[A].channel = snapshot;
        if net.rng.bool() {
            net[B].channel.step(A);
        }
        assert!(!live(&mut net, 2000, open), "seed {seed}");
    }
    assert!(winners > 100, "{winners}");
}

#[test]
fn a_receiver_that_has_forgotten_what_it_acknowledged_is_told() {
    let mut net = Net::open(2, Links::of(28));
    let snapshot = net[B].channel.clone();
    let first = net[A].channel.send(B, Track::Quick, &item(1, 8));
    net.wait_for(A, first);
    net[B].channel = snapshot;
    // Its stamps then no longer give it away.
    net[A].is_deaf = true;
    net[B].channel.step(A);
    net[A].channel.send(B, Track::Quick, &item(2, 8));
    net.run(millis(20));
    assert_eq!((net[A].reverts_found, net[B].reverts_found), (0, 1));
    assert_eq!(net[B].got.len(), 1);
}
