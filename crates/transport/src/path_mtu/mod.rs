//! How large a datagram may be sent to one peer.
//!
//! Tunnels and firewalls drop large packets and say nothing, and a message that is always lost is not helped by
//! being sent again. So each datagram reports the largest that has lately come the other way. When large ones keep
//! going missing while later ones arrive, the limit falls, and whatever exceeds it goes by stream. A mistake costs
//! little and is soon undone: a link with a lowered limit sends padding of the larger sizes now and then, and a
//! report of any size raises the limit to it. A healthy path carries no probe.
//!
//! A request cannot wait for its own repeats to go missing, since they come ever more slowly. So a loss is followed
//! at once by a **check**: padding of the lost size. The limit then falls two round trips after the first loss.

use std::time::Duration;

use tokio::time::Instant;

use crate::allowance::Allowance;
use crate::packet::{HANDSHAKE_PACKET_BYTES, MAX_PACKET_BYTES};

/// The limits to fall back to. The second fits IPv6's least MTU, and the handshake has proved the third.
const SIZES: [usize; 3] = [MAX_PACKET_BYTES, 1232, HANDSHAKE_PACKET_BYTES];
const LOSSES_TO_LOWER: u32 = 3;
const FIRST_PROBE_AFTER: Duration = Duration::from_secs(1);
const PROBE_INTERVAL: Duration = Duration::from_secs(10);
/// Enough checks to lower the limit twice. A link gets so many in each [`PROBE_INTERVAL`], so that they add little to
/// a path that loses datagrams because it is full.
const MOST_CHECKS: u32 = 2 * (LOSSES_TO_LOWER - 1);

pub(crate) struct PathMtu {
    limit: usize,
    /// The largest datagram that has been sent and not yet reported or found missing.
    watched: Option<Watched>,
    /// How many have gone missing in a row, and the size of the smallest of them.
    losses: u32,
    smallest_lost: usize,
    is_check_due: bool,
    checks: Allowance,
    next_probe: Option<Instant>,
    /// The largest datagram from the peer that has yet to be reported, and the largest reported only once.
    unreported: usize,
    reported_once: usize,
}

#[derive(Clone, Copy)]
struct Watched {
    serial: u32,
    bytes: usize,
}

impl PathMtu {
    pub fn new() -> Self {
        let (unreported, reported_once) = (0, 0);
        let (limit, smallest_lost) = (MAX_PACKET_BYTES, usize::MAX);
        Self {
            limit,
            watched: None,
            losses: 0,
            smallest_lost,
            is_check_due: false,
            checks: Allowance::new(PROBE_INTERVAL / MOST_CHECKS, MOST_CHECKS),
            next_probe: None,
            unreported,
            reported_once,
        }
    }

    pub fn limit(&self) -> usize {
        self.limit
    }

    /// Whether a large datagram has gone missing, and it is not yet known why.
    pub fn is_in_doubt(&self) -> bool {
        self.losses > 0 && self.watched.is_some()
    }

    /// Returns the report for the datagram to carry. Each size is reported twice, in case one report is lost.
    pub fn sending(&mut self, serial: u32, bytes: usize) -> usize {
        let largest = self
            .watched
            .map_or(HANDSHAKE_PACKET_BYTES, |watched| watched.bytes);
        if bytes > largest && bytes <= self.limit {
            self.watched = Some(Watched { serial, bytes });
        }
        let report = self.unreported.max(self.reported_once);
        self.reported_once = std::mem::take(&mut self.unreported);
        report
    }

    /// A datagram of `bytes` has come, with the peer's `report` on the first `acknowledged` datagrams sent to it.
    pub fn received(&mut self, now: Instant, bytes: usize, acknowledged: u32, report: usize) {
        self.unreported = self.unreported.max(bytes);
        self.limit = self.limit.max(report.min(MAX_PACKET_BYTES));
        if report >= self.smallest_lost {
            (self.losses, self.smallest_lost) = (0, usize::MAX);
        }
        self.watched.take_if(|watched| watched.bytes <= report);
        let Some(lost) = self
            .watched
            .take_if(|watched| watched.serial < acknowledged)
        else {
            return;
        };
        self.losses += 1;
        self.smallest_lost = self.smallest_lost.min(lost.bytes);
        if self.losses == LOSSES_TO_LOWER {
            let smaller = SIZES.into_iter().find(|size| *size < self.smallest_lost);
            self.limit = smaller.unwrap_or(HANDSHAKE_PACKET_BYTES);
            (self.losses, self.smallest_lost) = (0, usize::MAX);
            self.next_probe = Some(now + FIRST_PROBE_AFTER);
        } else {
            self.is_check_due = self.checks.take(now);
        }
    }

    pub fn is_check_due(&self) -> bool {
        self.is_check_due
    }

    /// The size of padding to send now, ahead of a knock. None is needed if a message as large has just been sent.
    pub fn take_check(&mut self) -> Option<usize> {
        let watched = self.watched.map_or(0, |watched| watched.bytes);
        let is_needed = self.losses > 0 && watched < self.smallest_lost;
        (std::mem::take(&mut self.is_check_due) && is_needed).then_some(self.smallest_lost)
    }

    /// The sizes of padding to send now.
    pub fn take_probes(&mut self, now: Instant) -> &'static [usize] {
        if self.limit == MAX_PACKET_BYTES || self.next_probe.is_none_or(|due| now < due) {
            return &[];
        }
        self.next_probe = Some(now + PROBE_INTERVAL);
        &SIZES[..SIZES.partition_point(|size| *size > self.limit)]
    }
}

#[cfg(test)]
mod conversations;

#[cfg(test)]
mod tests {
    use super::*;

    struct Path {
        near: PathMtu,
        far: PathMtu,
        serial: u32,
        now: Instant,
    }

    impl Path {
        fn new() -> Self {
            Self {
                near: PathMtu::new(),
                far: PathMtu::new(),
                serial: 0,
                now: Instant::now(),
            }
        }

        /// A second passes. A datagram of `bytes` is sent, then any probes and a small one, and the far end answers.
        fn exchange(&mut self, bytes: usize, mtu: usize) -> usize {
            self.now += Duration::from_secs(1);
            let sizes = [
                &[bytes.min(self.near.limit())],
                self.near.take_probes(self.now),
                &[50],
            ]
            .concat();
            for bytes in sizes {
                let report = self.near.sending(self.serial, bytes);
                self.serial += 1;
                if bytes <= mtu {
                    self.far.received(self.now, bytes, 0, report);
                }
            }
            self.near
                .received(self.now, 50, self.serial, self.far.sending(0, 50));
            self.near.limit()
        }
    }

    #[test]
    fn the_limit_falls_to_what_the_path_carries_and_rises_when_it_mends() {
        for (mtu, bytes, limit) in [
            (1399, 1400, 1232),
            (1252, 1300, 1232),
            (1000, 1400, 548),
            (548, 549, 548),
        ] {
            let mut path = Path::new();
            assert_eq!(
                (0..30).map(|_| path.exchange(bytes, mtu)).skip(6).max(),
                Some(limit)
            );
            assert_eq!(
                (0..11).map(|_| path.exchange(50, 1500)).last(),
                Some(MAX_PACKET_BYTES)
            );
        }
    }

    #[test]
    fn losses_between_successes_lower_nothing() {
        let mut path = Path::new();
        for mtu in [100, 100, 100, 1500].repeat(20).into_iter().skip(3) {
            assert_eq!(path.exchange(1400, mtu), MAX_PACKET_BYTES);
        }
    }
}
