//! Prompt, late and silent.

use std::time::Duration;

use cartwheel_channel::{Event, Fate, Track, Verdict};
use cartwheel_wire::Time;
use cartwheel_wire::time::millis;

use crate::net::{A, B, Links, Net, item};

/// What [`A`] has concluded since `start`, and after how many milliseconds.
fn verdicts(net: &Net, start: Time) -> Vec<(Verdict, u128)> {
    let judged = |&(at, _, event): &(Time, _, Event)| match event {
        Event::Judged(verdict) if at >= start => Some((verdict, (at - start).as_millis())),
        _ => None,
    };
    net[A].events.iter().filter_map(judged).collect()
}

fn send_every(net: &mut Net, pause: u64, how_long: Duration) {
    net.run_with(how_long, |net| {
        if net.now.as_micros().is_multiple_of(1000 * pause) {
            net[A].channel.send(B, Track::Quick, &item(0, 100));
        }
    });
}

#[test]
fn a_peer_that_is_cut_off_is_late_within_a_tenth_of_a_second_and_silent_within_two() {
    for pause in [1, 500] {
        let mut net = Net::open(2, Links::of(28));
        send_every(&mut net, pause, millis(1000));
        let cut = net.now;
        net[B].is_deaf = true;
        net[A].channel.step(B);
        send_every(&mut net, pause, millis(3000));
        let verdicts = verdicts(&net, cut);
        assert!(
            matches!(
                verdicts[..],
                [(Verdict::Late, 50..=82), (Verdict::Silent, 1650..=1680)]
            ),
            "{verdicts:?}"
        );
    }
}

#[test]
fn a_peer_that_dies_after_it_has_acknowledged_is_noticed_only_if_it_is_watched() {
    for is_watched in [false, true] {
        let mut net = Net::open(2, Links::of(28));
        let request = net[A].channel.request(B, Track::Quick, &item(1, 8));
        net[A].channel.watch(B, is_watched);
        net.wait_for(A, request);
        net[B].is_deaf = true;
        net.run(millis(1750));
        let expected = [Verdict::Prompt, Verdict::Silent][usize::from(is_watched)];
        assert_eq!(net[A].channel.verdict(B), expected);
    }
}

#[test]
fn a_long_or_lossy_link_is_never_silent_and_a_long_one_gets_nothing_twice() {
    for (round_trip, loss, pause) in [(1500, 0.0, 1), (1500, 0.0, 2000), (28, 0.25, 300)] {
        let mut net = Net::open(2, Links::of(28));
        (net.links.one_way, net.links.loss) = (millis(round_trip) / 2, loss);
        send_every(&mut net, pause, millis(60_000));
        let all = verdicts(&net, Time::default());
        assert!(all.iter().all(|it| it.0 != Verdict::Silent), "{all:?}");
        if loss == 0.0 {
            assert_eq!(net[A].channel.counters().frames_resent, 0);
            // Its length explains its delay.
            assert_eq!(verdicts(&net, Time::default() + millis(8000)), []);
            assert_eq!(net[A].channel.verdict(B), Verdict::Prompt);
        }
    }
}

#[test]
fn a_node_that_answers_and_takes_nothing_is_late_and_never_silent() {
    let mut net = Net::open(2, Links::of(0));
    net[B].capacity = Some(0);
    let (before, step) = (net[A].packets_sent, net[A].channel.step(B));
    net.run(millis(10_000));
    assert_eq!(net[A].channel.fate(step), Fate::Waiting);
    assert!(matches!(
        verdicts(&net, Time::default())[..],
        [(Verdict::Late, _)]
    ));
    assert!(net[A].packets_sent - before <= 200);
}

#[test]
fn a_path_without_datagrams_is_used_by_stream_until_they_work_again() {
    let mut net = Net::open(2, Links::of(28));
    net.links.drops_datagrams = true;
    let first = net[A].channel.step(B);
    assert!(net.wait_for(A, first) < millis(500));
    send_every(&mut net, 700, millis(20_000));
    let later = net[A].channel.step(B);
    assert!(net.wait_for(A, later) < millis(35));
    let all = verdicts(&net, Time::default());
    assert!(matches!(
        all[..],
        [(Verdict::Late, _), (Verdict::Prompt, _)]
    ));

    net.links.drops_datagrams = false;
    net.run(millis(1100));
    net.largest_datagram = 0;
    net[A].channel.send(B, Track::Quick, &item(0, 1000));
    net.turn();
    assert!(net.largest_datagram > 1000);
}

#[test]
fn a_node_that_is_cut_off_from_hundreds_sends_little_and_knows_of_the_heal_within_two_seconds() {
    let mut net = Net::open(401, Links::of(28));
    net[A].is_deaf = true;
    let steps = Vec::from_iter(net.ids().skip(1).map(|id| net[A].channel.step(id)));
    net.run(millis(1700));
    assert_eq!(net[A].channel.gauges().silent_peers, 400);
    net.run(millis(60_000));
    let before = net[A].packets_sent;
    net.run(millis(60_000));
    assert!((net[A].packets_sent - before) / 60 <= 500);

    net[A].is_deaf = false;
    net.run(millis(1100));
    let is_told = |step| net[A].channel.fate(step) == Fate::Acknowledged;
    assert!(steps.into_iter().all(is_told));
}

#[test]
fn a_call_is_one_packet_that_opens_a_session_or_counts_for_nothing() {
    for is_deaf in [false, true] {
        let mut net = Net::new(2, Links::of(28), 1);
        net[B].is_deaf = is_deaf;
        net[A].channel.call(B);
        net.run(millis(5000));
        assert_eq!(net[A].channel.session(B).is_none(), is_deaf);
        assert_eq!(net[A].channel.round_trip(B).is_none(), is_deaf);
        assert_eq!(net[A].packets_sent, 2 - usize::from(is_deaf));
        assert_eq!(verdicts(&net, Time::default()), []);
    }
}
