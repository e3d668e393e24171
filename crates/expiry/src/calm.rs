//! The usual cart with a deadline: nothing has passed, and nothing has been missed or moved. A read shows it as it is stored.

use cartwheel_causal::{Row, Timestamp};

use super::Deadline;
use super::records::{DEADLINE, Lifetime, Record};
use super::stamping::lines;

/// What a [`Timeline`](super::timeline::Timeline) would say of such a cart.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub struct Calm {
    /// As [`Moment::next_end`](super::Moment::next_end).
    pub next_end: Timestamp,
    /// That of all its lines.
    pub(super) born: Timestamp,
}

impl Calm {
    /// `None` if it takes a timeline to tell how the cart stands at `now`.
    pub fn of(row: &Row, now: Timestamp) -> Option<Self> {
        // The records of whatever has happened to a cart come after its deadlines.
        (row.last_field() == Some(DEADLINE)).then_some(())?;
        let born = {
            let mut births = lines(row).map(|(_, it)| it.born);
            let born = births.next()??;
            births.all(|it| it == Some(born)).then_some(born)?
        };
        let (mut latest_start, mut ends) = (Timestamp(0), None);
        for (_, stored) in row.assignments(DEADLINE) {
            let it = Lifetime::decode(stored.value)?;
            (!it.is_blank() && it.was_given_to(born) && !it.is_shaken(row)).then_some(())?;
            let end = match it.until {
                Deadline::At(end) => end,
                Deadline::Never => Timestamp(u64::MAX),
                Deadline::After(_) => return None,
            };
            let (first, last) = ends.unwrap_or((end, end));
            (latest_start, ends) = (
                latest_start.max(it.since),
                Some((end.min(first), end.max(last))),
            );
        }
        let (first, next_end) = ends?;
        (latest_start.max(now) <= first).then_some(Self { next_end, born })
    }
}
