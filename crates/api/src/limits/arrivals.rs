//! How long a connection's bytes have waited in its socket. Under overload that is most of what its client waits for.
//!
//! After a read that has filled its buffer, the kernel is asked how much more is there. A later read that begins within those bytes
//! has waited at least since then. So a connection that keeps up pays nothing, and a figure is never too high.

use std::collections::VecDeque;

use cartwheel_protocol::Time;

/// With so many, later bytes seem to have come later than they did.
const MOST_MARKS: usize = 64;

#[derive(Default)]
pub struct Arrivals {
    read: u64,
    /// By each time, so many bytes had come in all.
    marks: VecDeque<(Time, u64)>,
}

impl Arrivals {
    /// Notes a read of `length` bytes that has left so many `unread`. Gives a time by which its last byte had come.
    pub fn note(&mut self, now: Time, length: usize, unread: u64) -> Time {
        self.read += length as u64;
        while self.marks.pop_front_if(|it| it.1 < self.read).is_some() {}
        let arrived = self.marks.front().map_or(now, |it| it.0);
        let (known, total) = (
            self.marks.back().map_or(self.read, |it| it.1),
            self.read + unread,
        );
        if total > known && self.marks.len() < MOST_MARKS {
            self.marks.push_back((now, total));
        }
        arrived
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn bytes_have_waited_since_they_were_first_seen_in_the_socket() {
        let mut arrivals = Arrivals::default();
        let reads = [(1, 200), (2, 100), (3, 100), (4, 0), (5, 0)];
        let times = reads.map(|(at, unread)| arrivals.note(Time::from_micros(at), 100, unread));
        assert_eq!(times.map(Time::as_micros), [1, 1, 1, 3, 5]);
    }
}
