use std::collections::VecDeque;

use super::*;

const SMALL: usize = 60;

/// Two ends, one of which asks every 20 ms while the other responds, over a path with no delay.
#[derive(Default)]
struct Pair {
    ends: [Path; 2],
    /// The largest datagram that passes from each end.
    passes: [usize; 2],
    is_cut: bool,
    now: Duration,
    probes: Vec<Carrier>,
}

impl Pair {
    fn new(passes: [usize; 2]) -> Self {
        Self { passes, ..Self::default() }
    }

    /// Says whether the message arrived.
    fn send(&mut self, from: usize, bytes: usize) -> bool {
        let mut arrives = !self.is_cut;
        if bytes <= self.ends[from].limit() {
            let report = self.ends[from].take_report();
            self.ends[from].sent(self.now, bytes);
            arrives &= bytes <= self.passes[from];
            if arrives {
                self.ends[1 - from].received(bytes, report);
            }
        }
        let mut probes = VecDeque::new();
        self.ends[from].poll(self.now, |probe, carrier| probes.push_back((from, probe, carrier)));
        while let Some((from, probe, carrier)) = probes.pop_front() {
            self.probes.push(carrier);
            self.now += Duration::from_micros(1);
            let bytes = if let Probe::Padding { bytes, .. } = probe { bytes } else { SMALL };
            if !self.is_cut && (carrier == Carrier::Stream || bytes <= self.passes[from]) {
                let to = 1 - from;
                self.ends[to].probed(self.now, probe, carrier, |probe, by| probes.push_back((to, probe, by)));
            }
        }
        arrives
    }

    /// Says whether the last request had its response.
    fn talk(&mut self, seconds: u32, request: usize, response: usize) -> bool {
        let mut was_answered = false;
        for _ in 0..50 * seconds {
            self.now += Duration::from_millis(20);
            was_answered = self.send(0, request) && self.send(1, response);
        }
        was_answered
    }

    fn limits(&self) -> [usize; 2] {
        [self.ends[0].limit(), self.ends[1].limit()]
    }
}

#[test]
fn a_healthy_path_is_never_probed() {
    let mut pair = Pair::new([LARGEST; 2]);
    for (request, response) in [(SMALL, LARGEST), (LARGEST, SMALL), (700, 900), (SMALL, SMALL)] {
        assert!(pair.talk(20, request, response));
        pair.now += Duration::from_secs(60);
    }
    assert_eq!(pair.probes, []);
}

#[test]
fn every_size_gets_through_every_path() {
    let paths = [0, SMALL, 255, 256, 547, 548, 1231, 1252, 1372, 1399, LARGEST];
    for passes in paths.into_iter().flat_map(|there| paths.map(|back| [there, back])) {
        for bytes in [SMALL, 200, 500, 1200, 1300, 1380, LARGEST] {
            let mut pair = Pair::new(passes);
            assert!(pair.talk(8, bytes, bytes), "{bytes} bytes are lost where {passes:?} pass");
        }
    }
}

#[test]
fn smaller_datagrams_that_pass_do_not_vouch_for_larger_ones() {
    let mut pair = Pair::new([1372, LARGEST]);
    for _ in 0..10 {
        pair.now += Duration::from_millis(20);
        pair.send(0, 1373);
        assert!(pair.send(0, 1372) && pair.send(1, SMALL));
    }
    assert_eq!(pair.limits(), [1232, LARGEST]);
}

#[test]
fn the_limit_follows_a_path_down_and_up_again() {
    let mut pair = Pair::new([LARGEST; 2]);
    for (passes, seconds, limit) in [(1300, 1, 1232), (600, 1, 548), (1300, 11, 1232), (LARGEST, 11, LARGEST)]
    {
        pair.passes[0] = passes;
        assert!(pair.talk(seconds, pair.limits()[0], SMALL));
        assert_eq!(pair.limits(), [limit, LARGEST]);
    }
}

#[test]
fn a_silent_peer_is_seldom_asked_and_keeps_its_limit() {
    let mut pair = Pair { is_cut: true, ..Pair::new([LARGEST; 2]) };
    pair.talk(60, LARGEST, SMALL);
    assert!(pair.probes.len() < 30, "{} probes", pair.probes.len());
    pair.is_cut = false;
    pair.talk(8, LARGEST, SMALL);
    assert_eq!(pair.limits(), [LARGEST; 2]);
}

/// Otherwise a node that is too busy to read its socket would be sent everything by stream, where nothing is dropped.
#[test]
fn a_path_that_loses_all_the_padding_keeps_the_size_that_is_reported() {
    let mut path = Path::default();
    let mut questions = Vec::new();
    path.distrust(Duration::ZERO);
    path.poll(Duration::ZERO, |probe, _| questions.push(probe));
    for seconds in 1..=2 {
        let Some(Probe::Question { check, asked }) = questions.pop() else { panic!("nothing was asked") };
        path.received(SMALL, 900);
        let answer = Probe::Answer { check, asked, bytes: 0 };
        path.probed(Duration::from_secs(seconds), answer, Carrier::Stream, |probe, _| questions.push(probe));
    }
    assert_eq!(path.limit(), 900);
}

#[test]
fn a_narrow_path_is_found_as_soon_as_a_cut_heals() {
    let mut pair = Pair { is_cut: true, ..Pair::new([548, LARGEST]) };
    pair.talk(7, 1000, SMALL);
    pair.is_cut = false;
    assert!(pair.send(0, SMALL) && pair.send(1, SMALL));
    assert!(pair.talk(1, 1000, SMALL));
}
