//! Tests of how soon requests are answered over narrow paths. The two ends do what a link does, without its sockets.

use super::*;
use crate::liveness::{Liveness, Verdict};
use crate::session::OVERHEAD_BYTES;

const SMALL: usize = 60;

struct End {
    path: PathMtu,
    liveness: Liveness,
    next_serial: u32,
    /// One more than the highest serial that has arrived.
    acknowledged: u32,
}

/// Two ends, one of which asks every 20 ms while the other responds, over a path with no delay.
struct Pair {
    ends: [End; 2],
    /// The largest datagram that passes from each end.
    passes: [usize; 2],
    is_cut: bool,
    now: Instant,
    checks: u32,
}

fn new_link(now: Instant) -> [End; 2] {
    [(); 2].map(|()| End {
        path: PathMtu::new(),
        liveness: Liveness::new(now, Duration::ZERO),
        next_serial: 0,
        acknowledged: 0,
    })
}

impl Pair {
    fn new(passes: [usize; 2]) -> Self {
        let now = Instant::now();
        Self {
            ends: new_link(now),
            passes,
            is_cut: false,
            now,
            checks: 0,
        }
    }

    /// Says whether the datagram arrived.
    fn datagram(&mut self, from: usize, bytes: usize, is_knock: bool) -> bool {
        let [sender, receiver] = self.ends.get_disjoint_mut([from, 1 - from]).unwrap();
        let report = sender.path.sending(sender.next_serial, bytes);
        sender.next_serial += 1;
        if self.is_cut || bytes > self.passes[from] {
            return false;
        }
        receiver.acknowledged = sender.next_serial;
        receiver.liveness.heard();
        receiver
            .liveness
            .acknowledged(self.now, sender.acknowledged);
        receiver
            .path
            .received(self.now, bytes, sender.acknowledged, report);
        if is_knock {
            self.datagram(1 - from, OVERHEAD_BYTES, false);
        }
        if let Some(bytes) = self.ends[1 - from].path.take_check() {
            self.checks += 1;
            self.datagram(1 - from, bytes, false);
            self.datagram(1 - from, OVERHEAD_BYTES, true);
        }
        true
    }

    /// Follows `Link::flush`, and says whether the message arrived.
    fn send(&mut self, from: usize, bytes: usize) -> bool {
        let sender = &mut self.ends[from];
        if bytes > sender.path.limit() {
            return !self.is_cut;
        }
        let verdict = sender.liveness.sent(self.now, sender.next_serial);
        if verdict == Verdict::GiveUp {
            self.ends = new_link(self.now);
            return false;
        }
        let arrives = self.datagram(from, bytes, false);
        for bytes in self.ends[from].path.take_probes(self.now) {
            self.datagram(from, *bytes, true);
        }
        if verdict == Verdict::Knock || self.ends[from].path.is_in_doubt() {
            self.datagram(from, OVERHEAD_BYTES, true);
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
}

/// A path that cannot carry a handshake has no link, and so no limit to find.
#[test]
fn every_size_gets_through_every_path() {
    let paths = [
        HANDSHAKE_PACKET_BYTES,
        972,
        1231,
        1232,
        1252,
        1372,
        1399,
        MAX_PACKET_BYTES,
    ];
    for passes in paths
        .into_iter()
        .flat_map(|there| paths.map(|back| [there, back]))
    {
        for bytes in [SMALL, 200, 500, 549, 1200, 1300, 1380, MAX_PACKET_BYTES] {
            let mut pair = Pair::new(passes);
            for second in 1..=8 {
                assert!(
                    pair.talk(1, bytes, bytes),
                    "{bytes} bytes are lost at {second} s where {passes:?} pass"
                );
            }
        }
    }
}

#[test]
fn a_lossy_path_is_seldom_checked() {
    let mut pair = Pair::new([MAX_PACKET_BYTES; 2]);
    for _ in 0..500 {
        pair.now += Duration::from_millis(20);
        pair.is_cut = true;
        pair.send(0, MAX_PACKET_BYTES);
        pair.is_cut = false;
        assert!(pair.send(0, SMALL) && pair.send(1, SMALL));
        assert!(pair.send(0, MAX_PACKET_BYTES) && pair.send(1, SMALL));
    }
    assert!(
        (1..=2 * MOST_CHECKS).contains(&pair.checks),
        "{} checks in 10 s",
        pair.checks
    );
    assert_eq!(pair.ends[0].path.limit(), MAX_PACKET_BYTES);
}

/// The link outlives the shorter cuts, and the longer ones reset it.
#[test]
fn a_narrow_path_is_found_as_soon_as_a_cut_heals() {
    for seconds in 1..=7 {
        for (passes, bytes) in [(548, 1000), (1252, 1300), (1372, 1380)] {
            let mut pair = Pair {
                is_cut: true,
                ..Pair::new([passes, MAX_PACKET_BYTES])
            };
            pair.talk(seconds, bytes, SMALL);
            pair.is_cut = false;
            assert!(pair.send(0, SMALL) && pair.send(1, SMALL));
            assert!(
                pair.talk(1, bytes, SMALL),
                "{bytes} bytes are lost after a cut of {seconds} s"
            );
        }
    }
}
