//! The physics of slow links: delay, a rate with a finite queue, and a largest datagram.

use std::time::Duration;

use cartwheel_protocol::Time;

use super::Host;
use super::slowness::{SlowLink, crept, time_for};
use crate::millis;

/// A stream never has less than one full packet under way.
const LEAST_WINDOW: usize = 1500;
/// A stream with a rate of its own sends this much time's worth at once, so that it notices being mended.
const WINDOW_TIME: Duration = millis(250);

/// A [`SlowLink`] in force.
pub struct Impairment {
    from: Vec<Host>,
    to: Vec<Host>,
    link: SlowLink,
    since: Time,
    /// Its entry in the history.
    fault: usize,
    /// When the bottleneck will have sent all that is queued.
    free_at: Time,
}

impl Impairment {
    pub fn new(from: &[Host], to: &[Host], link: SlowLink, since: Time, fault: usize) -> Self {
        Self {
            from: from.into(),
            to: to.into(),
            link,
            since,
            fault,
            free_at: since,
        }
    }

    fn lies_on(&self, from: Host, to: Host) -> bool {
        self.from.contains(&from) && self.to.contains(&to)
    }
}

/// The part of a stream that is under way.
pub struct Window {
    pub bytes: usize,
    pub sent_at: Time,
}

/// All the impairments in force. Of several on one path, the worst of each kind prevails. Then those that have been mended, and when.
#[derive(Default)]
pub struct Links(Vec<Impairment>, Vec<(Impairment, Time)>);

impl Links {
    pub fn impair(&mut self, impairment: Impairment) {
        self.0.push(impairment);
    }

    /// Says whether it was in force.
    pub fn mend(&mut self, fault: usize, now: Time) -> bool {
        let before = self.1.len();
        let mended = self.0.extract_if(.., |it| it.fault == fault);
        self.1.extend(mended.map(|it| (it, now)));
        self.1.len() > before
    }

    pub fn delay(&self, from: Host, to: Host, now: Time) -> Duration {
        let on_path = self
            .0
            .iter()
            .filter(|impairment| impairment.lies_on(from, to));
        on_path
            .map(|it| crept(it.link.delay, it.link.creep, it.since, now))
            .max()
            .unwrap_or_default()
    }

    /// Whether a round trip between two hosts passed for silence `at` some time, and had not been as long for so many of them.
    pub fn is_unmeasured(
        &self,
        [one, other]: [Host; 2],
        round_trips: u32,
        at: Time,
        now: Time,
    ) -> bool {
        const PASSES_FOR_SILENCE: Duration = millis(1600);
        let mended = self.1.iter().filter(|(_, ended)| *ended > at);
        let all = (self.0.iter().map(|it| (it, now))).chain(mended.map(|(it, ended)| (it, *ended)));
        let delay = |from, to| {
            let on_path = all.clone().filter(|(it, _)| it.lies_on(from, to));
            let delays =
                on_path.map(|(it, until)| crept(it.link.delay, it.link.creep, it.since, until));
            delays.max().unwrap_or_default()
        };
        let round_trip = delay(one, other) + delay(other, one);
        let mut on_path = all.filter(|(it, _)| {
            !it.link.delay.is_zero() && (it.lies_on(one, other) || it.lies_on(other, one))
        });
        round_trip >= PASSES_FOR_SILENCE
            && on_path.any(|(it, _)| at < it.since + it.link.creep + round_trips * round_trip)
    }

    pub fn largest_datagram(&self, from: Host, to: Host) -> Option<usize> {
        self.0
            .iter()
            .filter(|it| it.lies_on(from, to))
            .filter_map(|it| it.link.largest_datagram)
            .min()
    }

    /// Queues a datagram, and says how long it waits. None if the queue is full.
    pub fn queue_datagram(
        &mut self,
        from: Host,
        to: Host,
        bytes: usize,
        now: Time,
    ) -> Option<Duration> {
        const HEADER_BYTES: usize = 28;
        let mut wait = Duration::ZERO;
        for impairment in self
            .0
            .iter_mut()
            .filter(|impairment| impairment.lies_on(from, to))
        {
            if let Some(bottleneck) = impairment.link.bottleneck {
                if impairment.free_at - now > bottleneck.queue {
                    return None;
                }
                impairment.free_at = impairment.free_at.max(now)
                    + time_for(HEADER_BYTES + bytes, bottleneck.bytes_per_second);
                wait = wait.max(impairment.free_at - now);
            }
        }
        Some(wait)
    }

    /// Queues the next part of a stream that has `waiting` bytes to send. None if nothing limits it.
    ///
    /// Like TCP, a stream keeps a share of the queue filled, is never dropped from it, and sends its next
    /// window when the last has left. So streams share a link evenly, and datagrams wait behind them.
    pub fn queue_window(
        &mut self,
        from: Host,
        to: Host,
        waiting: usize,
        now: Time,
    ) -> Option<Window> {
        let worth = |time: Duration, bytes_per_second: u64| {
            (time.as_secs_f64() * bytes_per_second as f64) as usize
        };
        let windows = self
            .0
            .iter()
            .filter(|impairment| impairment.lies_on(from, to))
            .flat_map(|impairment| {
                let SlowLink {
                    bottleneck,
                    stream_bytes_per_second,
                    ..
                } = impairment.link;
                let room = bottleneck.map(|it| {
                    worth(
                        it.queue.saturating_sub(impairment.free_at - now) / 2,
                        it.bytes_per_second,
                    )
                });
                [
                    room.map(|room| room.max(LEAST_WINDOW)),
                    stream_bytes_per_second.map(|rate| worth(WINDOW_TIME, rate).max(1)),
                ]
            });
        let bytes = windows.flatten().min()?.min(waiting);

        let mut sent_at = now;
        for impairment in self
            .0
            .iter_mut()
            .filter(|impairment| impairment.lies_on(from, to))
        {
            if let Some(bottleneck) = impairment.link.bottleneck {
                impairment.free_at =
                    impairment.free_at.max(now) + time_for(bytes, bottleneck.bytes_per_second);
                sent_at = sent_at.max(impairment.free_at);
            }
            if let Some(rate) = impairment.link.stream_bytes_per_second {
                sent_at = sent_at.max(now + time_for(bytes, rate));
            }
        }
        Some(Window { bytes, sent_at })
    }
}
