//! Path MTU discovery for datagrams, after [RFC 8899]: how large a datagram may be sent to one peer.
//!
//! Tunnels and firewalls drop large datagrams and say nothing, and a message that is always lost is not
//! helped by being sent again. So the sender keeps a **limit** for each peer. Whatever is larger goes by
//! stream, and datagrams are packed no fuller. Where no datagram passes at all, the limit is zero.
//!
//! Unlike the RFC, a [`Path`] begins at the largest size and sends no probe while all is well, because a
//! node has hundreds of peers. Instead every datagram carries a **report**: the size of the largest that
//! has come the other way since the last report. A size that is sent again and again and never reported
//! is in **doubt**, and only then is the path **checked**:
//!
//! 1. Padding of the largest size is sent, then a small question: "how much padding came?" If all of it
//!    did, the doubt was chance.
//! 2. Otherwise padding of every size in [`SIZES`] is sent, then the question again. That answer is the limit,
//!    unless something larger has been reported meanwhile.
//!
//! A question without an answer proves nothing, since the peer may be down. It is repeated, at length by stream.
//!
//! Times are durations from any fixed origin. Only the simulator still drives this code: the transport has a simpler
//! rule of its own.
//!
//! [RFC 8899]: https://www.rfc-editor.org/rfc/rfc8899

use std::time::Duration;

use serde::{Deserialize, Serialize};

/// Fits the usual 1,500-byte packet, with room for IPv6 and a tunnel.
pub const LARGEST: usize = 1400;
/// The datagrams that a check tries. The second and third fit the least packets of IPv6 and of IPv4.
pub const SIZES: [usize; 4] = [LARGEST, 1232, 548, 256];

/// A report is overdue after a round trip, within these bounds.
const SOONEST_REPORT: Duration = Duration::from_millis(50);
const LATEST_REPORT: Duration = Duration::from_millis(250);
/// Two overdue reports are ordinary: a response is reported only when the peer next has something to say, and
/// in a large cluster a message that needs no answer may come before the next one that does.
const OVERDUE_REPORTS: u32 = 3;

/// A question is repeated after this long, and then after twice as long each time.
const FIRST_REPEAT: Duration = Duration::from_millis(200);
const MAX_DOUBLINGS: u32 = 5;
/// After this many questions without an answer, it may be that no datagram passes.
const QUESTIONS_BY_DATAGRAM: u32 = 3;

/// Doubts start no check this soon after the last, so that a lossy path is not checked without pause.
const REST: Duration = Duration::from_millis(500);
/// A path that was found narrow or long is checked again at this interval, since it may have mended.
const RECHECK: Duration = Duration::from_secs(10);
const LONG_ROUND_TRIP: Duration = Duration::from_millis(500);

/// Whether to drop a message that goes by stream only because it is too large for the path's datagrams, when others
/// like it have been waiting there for `backlogged` without a break. Its sender repeats it until it is answered, so on
/// a slow stream the copies would pile up faster than they leave. A full link drops datagrams, and so must this.
pub fn must_shed(backlogged: Duration) -> bool {
    const LONGEST_BACKLOG: Duration = Duration::from_secs(1);
    backlogged >= LONGEST_BACKLOG
}

/// What the two ends of a path say to each other. `check` is the time at which the check began.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Probe {
    /// To be sent as a datagram of exactly `bytes`.
    Padding {
        check: Duration,
        bytes: usize,
    },
    Question {
        check: Duration,
        asked: Duration,
    },
    /// `bytes` is the largest padding of that check to have arrived.
    Answer {
        check: Duration,
        asked: Duration,
        bytes: usize,
    },
}

/// How something travels.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Carrier {
    Datagram,
    Stream,
}

/// One end's knowledge of the path to a peer and back.
#[derive(Debug, Clone)]
pub struct Path {
    limit: usize,
    round_trip: Duration,
    doubt: Option<Doubt>,
    check: Option<Check>,
    /// When the last check ended.
    checked: Option<Duration>,
    /// The largest datagram from the peer that has yet to be reported, and the largest reported only once.
    unreported: usize,
    reported_once: usize,
    /// The peer's latest check, and the largest padding that has come of it.
    peers_check: Duration,
    peers_padding: usize,
}

/// The largest datagram that was sent and has not been reported.
#[derive(Debug, Clone, Copy)]
struct Doubt {
    bytes: usize,
    report_due: Duration,
    times_overdue: u32,
}

/// A check that is under way.
#[derive(Debug, Clone, Copy)]
struct Check {
    began: Duration,
    /// When the first answer came, and so the second step began.
    first_answer: Option<Duration>,
    /// The largest report since then. Under heavy loss, ordinary datagrams show what the padding fails to.
    reported: usize,
    /// Since the last answer.
    questions: u32,
    /// Since the peer last reported anything.
    questions_into_silence: u32,
    next_question: Duration,
}

impl Default for Path {
    fn default() -> Self {
        Self {
            limit: LARGEST,
            round_trip: Duration::ZERO,
            doubt: None,
            check: None,
            checked: None,
            unreported: 0,
            reported_once: 0,
            peers_check: Duration::ZERO,
            peers_padding: 0,
        }
    }
}

impl Path {
    /// The largest datagram that may be sent.
    pub fn limit(&self) -> usize {
        self.limit
    }

    /// How long the last question took to be answered. Zero if the path has never been in doubt.
    pub fn round_trip(&self) -> Duration {
        self.round_trip
    }

    /// The report for the next datagram to carry. Each size is reported twice, so that one lost report starts no check.
    pub fn take_report(&mut self) -> usize {
        let report = self.unreported.max(self.reported_once);
        self.reported_once = std::mem::take(&mut self.unreported);
        report
    }

    /// A datagram that is no probe has been sent.
    pub fn sent(&mut self, now: Duration, bytes: usize) {
        let report_due = now + self.round_trip.clamp(SOONEST_REPORT, LATEST_REPORT);
        let doubt = self.doubt.get_or_insert(Doubt { bytes, report_due, times_overdue: 0 });
        doubt.bytes = doubt.bytes.max(bytes);
        if now >= doubt.report_due {
            doubt.report_due = report_due;
            doubt.times_overdue = doubt.times_overdue.saturating_add(1);
        }
    }

    /// A datagram that is no probe has arrived, with this report.
    pub fn received(&mut self, bytes: usize, report: usize) {
        self.unreported = self.unreported.max(bytes);
        self.doubt.take_if(|doubt| doubt.bytes <= report);
        if let Some(check) = self.check.as_mut().filter(|_| report > 0) {
            check.reported = check.reported.max(report);
            // A cut has healed, and the check must not sit out the pause that it had backed off to.
            if std::mem::take(&mut check.questions_into_silence) >= QUESTIONS_BY_DATAGRAM {
                check.questions = 0;
                check.next_question = Duration::ZERO;
            }
        }
    }

    /// Something else has gone wrong on the path, so it is to be checked, and its round trip measured.
    pub fn distrust(&mut self, now: Duration) {
        self.doubt = Some(Doubt { bytes: usize::MAX, report_due: now, times_overdue: OVERDUE_REPORTS });
    }

    /// Sends the probes that are due. Call it whenever anything is sent to the peer: an idle path needs none.
    pub fn poll(&mut self, now: Duration, mut send: impl FnMut(Probe, Carrier)) {
        if self.check.is_none() && self.needs_check(now) {
            self.check = Some(Check {
                began: now,
                first_answer: None,
                reported: 0,
                questions: 0,
                questions_into_silence: 0,
                next_question: now,
            });
        }
        let Some(check) = self.check.as_mut().filter(|check| now >= check.next_question) else { return };
        let sizes = match check.first_answer {
            Some(_) => &SIZES[..],
            None if check.questions == 0 => &SIZES[..1],
            // The peer is probably down, and the second step will make up for it if not.
            None => &[],
        };
        for &bytes in sizes {
            send(Probe::Padding { check: check.began, bytes }, Carrier::Datagram);
        }
        let question = Probe::Question { check: check.began, asked: now };
        send(question, Carrier::Datagram);
        if self.limit == 0 || check.questions >= QUESTIONS_BY_DATAGRAM {
            send(question, Carrier::Stream);
        }
        check.next_question = now + FIRST_REPEAT * (1 << check.questions.min(MAX_DOUBLINGS));
        check.questions = check.questions.saturating_add(1);
        check.questions_into_silence = check.questions_into_silence.saturating_add(1);
    }

    /// A probe has arrived from the peer.
    pub fn probed(
        &mut self,
        now: Duration,
        probe: Probe,
        came_by: Carrier,
        mut send: impl FnMut(Probe, Carrier),
    ) {
        match probe {
            Probe::Padding { check, bytes } => {
                self.peers_padding = self.padding_of(check).max(bytes);
                self.peers_check = check;
            }
            Probe::Question { check, asked } => {
                let carrier = if self.limit == 0 { Carrier::Stream } else { came_by };
                send(Probe::Answer { check, asked, bytes: self.padding_of(check) }, carrier);
            }
            Probe::Answer { check, asked, bytes } => {
                self.answered(now, check, asked, bytes);
                self.poll(now, send);
            }
        }
    }

    fn padding_of(&self, check: Duration) -> usize {
        if check == self.peers_check { self.peers_padding } else { 0 }
    }

    fn needs_check(&self, now: Duration) -> bool {
        let has_rested = |rest| self.checked.is_none_or(|checked| now >= checked + rest);
        let is_in_doubt = self.doubt.is_some_and(|doubt| doubt.times_overdue >= OVERDUE_REPORTS);
        let was_poor = self.limit < LARGEST || self.round_trip >= LONG_ROUND_TRIP;
        (is_in_doubt && has_rested(REST)) || (was_poor && has_rested(RECHECK))
    }

    /// An answer counts however late it is, or a long path could never be checked.
    fn answered(&mut self, now: Duration, began: Duration, asked: Duration, bytes: usize) {
        let Some(check) = self.check.as_mut().filter(|check| check.began == began) else { return };
        self.round_trip = now.saturating_sub(asked);
        let was_every_size_tried = check.first_answer.is_some_and(|first_answer| asked >= first_answer);
        if bytes >= LARGEST || was_every_size_tried {
            self.limit = bytes.max(check.reported).min(LARGEST);
            self.checked = Some(now);
            self.check = None;
            self.doubt = None;
        } else if check.first_answer.is_none() {
            *check = Check {
                began,
                first_answer: Some(now),
                reported: 0,
                questions: 0,
                questions_into_silence: 0,
                next_question: now,
            };
        }
    }
}

#[cfg(test)]
mod tests;
