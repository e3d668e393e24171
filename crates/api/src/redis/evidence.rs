//! The latest time at which a client is known to have had its connection open.
//!
//! - **It acknowledged a byte** that was sent after that time. A closed socket answers with a reset instead.
//! - **It was heard** at that time, and no FIN was hiding behind what it sent. One can wait behind input that the
//!   node has yet to read. And after a break in the network, the client's kernel sends the lost command alone, and
//!   the FIN only once that is acknowledged. So being heard counts after a quiet round trip, or if the client has
//!   replies unread: closing such a socket sends a reset, which waits behind nothing.

use std::time::Duration;

use cartwheel_protocol::Time;

use super::tcp_state::{Link, TcpState};

/// A client whose connection is open is taken to wait at least this long after it was known to be there. Otherwise
/// every command on a busy cart would cost a round trip to its client.
pub const LEAST_PATIENCE: Duration = Duration::from_millis(200);
/// Replies are noted no more often than this, so that the last but one has had time to be acknowledged.
const REPLY_SPACING: Duration = Duration::from_millis(50);
/// What the client's kernel may take to answer an acknowledgement, beyond two round trips.
const REACTION: Duration = Duration::from_micros(500);

/// What has been seen of one client.
#[derive(Debug, Default)]
pub struct Evidence {
    pub present_at: Time,
    /// Made when the socket was looked at.
    look: Option<Mark>,
    /// Made when replies were written, the latest first.
    replies: [Option<Mark>; 2],
    /// When the node acknowledged its input, and how much there had been.
    nudge: Option<Mark>,
}

/// A count of bytes at some time.
#[derive(Debug, Clone, Copy)]
struct Mark {
    at: Time,
    bytes: u64,
}

impl Evidence {
    /// All bytes beyond the first `bytes_written` were written at `at` or later.
    pub fn note_reply(&mut self, at: Time, bytes_written: u64) {
        if self.replies[0].is_none_or(|latest| latest.at + REPLY_SPACING <= at) {
            self.replies = [Some(Mark { at, bytes: bytes_written }), self.replies[0]];
        }
    }

    /// Whether there is input that the node has not nudged for.
    pub fn needs_nudge(&self, tcp: &TcpState) -> bool {
        self.nudge.is_none_or(|nudge| nudge.bytes != tcp.bytes_received)
    }

    /// The node has acknowledged all the input that `tcp` shows.
    pub fn note_nudge(&mut self, at: Time, tcp: &TcpState) {
        self.nudge = Some(Mark { at, bytes: tcp.bytes_received });
    }

    /// Whether the client's kernel has had time to answer a nudge, and has sent no more input.
    pub fn is_settled(&self, tcp: &TcpState) -> bool {
        let answered_by = |nudge: Mark| nudge.at + 2 * tcp.least_round_trip + REACTION;
        !self.needs_nudge(tcp) && self.nudge.is_some_and(|nudge| answered_by(nudge) <= tcp.at)
    }

    /// Gives the time up to which changes to a row are known to be from before the client gave up.
    pub fn observe(&mut self, tcp: &TcpState, is_backlogged: bool) -> Time {
        let is_acknowledged = |mark: &Mark| tcp.bytes_acknowledged > mark.bytes;
        for mark in self.replies.iter().chain([&self.look]).flatten().filter(|mark| is_acknowledged(mark)) {
            self.present_at = self.present_at.max(mark.at);
        }
        if self.look.is_none_or(|look| is_acknowledged(&look) || look.bytes == tcp.bytes_sent) {
            self.look = Some(Mark { at: tcp.at, bytes: tcp.bytes_sent });
        }
        let would_show_a_close = match tcp.link {
            Link::Open => (self.is_settled(tcp) && !is_backlogged) || tcp.is_window_closed(),
            Link::HalfClosed => tcp.is_window_closed(),
            Link::Reset => false,
        };
        if would_show_a_close {
            self.present_at = self.present_at.max(tcp.last_heard_at);
        }
        if tcp.link == Link::Open { self.present_at + LEAST_PATIENCE } else { self.present_at }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    fn at(millis: u64) -> Time {
        Time::from_micros(millis * 1000)
    }

    /// At 5,000 ms, of a client last heard at 1,000 that has acknowledged all of 10 bytes.
    fn tcp(link: Link) -> TcpState {
        TcpState {
            at: at(5000),
            link,
            last_data_at: at(1000),
            last_heard_at: at(1000),
            bytes_received: 0,
            bytes_sent: 10,
            bytes_acknowledged: 10,
            is_in_flight: false,
            has_unsent: false,
            least_round_trip: Duration::from_millis(1),
        }
    }

    #[test]
    fn being_heard_counts_only_where_a_close_would_have_shown() {
        for (link, nudged_at, is_backlogged, is_window_closed, safe_until) in [
            (Link::Open, Some(4990), false, false, 1200),
            (Link::Open, Some(4999), false, false, 200),
            (Link::Open, None, false, false, 200),
            (Link::Open, Some(4990), true, false, 200),
            (Link::Open, None, true, true, 1200),
            (Link::HalfClosed, Some(4990), false, false, 0),
            (Link::HalfClosed, None, false, true, 1000),
            (Link::Reset, Some(4990), false, true, 0),
        ] {
            let tcp = TcpState { has_unsent: is_window_closed, ..tcp(link) };
            let mut evidence = Evidence::default();
            nudged_at.into_iter().for_each(|millis| evidence.note_nudge(at(millis), &tcp));
            assert_eq!(evidence.observe(&tcp, is_backlogged), at(safe_until), "{nudged_at:?} {tcp:?}");
        }
    }

    #[test]
    fn an_acknowledgement_vouches_for_the_time_before_its_byte_was_sent() {
        let mut evidence = Evidence::default();
        let mut observe = |millis, bytes_sent, bytes_acknowledged| {
            let tcp = TcpState { at: at(millis), bytes_sent, bytes_acknowledged, ..tcp(Link::HalfClosed) };
            evidence.observe(&tcp, false)
        };
        assert_eq!(observe(5000, 10, 5), at(0));
        assert_eq!(observe(6000, 10, 10), at(0), "those bytes may have been sent long ago");
        assert_eq!(observe(7000, 11, 10), at(0));
        assert_eq!(observe(8000, 11, 11), at(6000));
    }

    #[test]
    fn replies_keep_a_busy_client_known_to_be_there() {
        let mut evidence = Evidence::default();
        for (millis, bytes_written) in [(4000, 0), (4900, 8), (4910, 9), (4990, 10)] {
            evidence.note_reply(at(millis), bytes_written);
        }
        assert_eq!(evidence.observe(&tcp(Link::Open), true), at(4900) + LEAST_PATIENCE);
    }
}
