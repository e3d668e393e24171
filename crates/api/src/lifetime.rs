//! Deadlines as clients give them and are shown them, whichever door they came in by.

use std::time::Duration;

use cartwheel_protocol::{Clocks, Deadline, Found, RENEWAL_GRACE, Timestamp};
use cartwheel_runtime::clock;

use crate::store::Failure;

/// A deadline that a client has asked for, in milliseconds.
#[derive(Debug, Clone, Copy)]
pub enum When {
    In(i64),
    /// Since 1970.
    At(i64),
}

/// The time of one request, from the read that it made. `None` if that read reached no clock but this node's.
#[derive(Debug, Clone, Copy)]
pub struct Now(pub Option<Clocks>);

impl Now {
    /// Milliseconds since 1970. It is only ever shown, or compared with what was shown.
    pub fn millis(self) -> i64 {
        millis_of(self.0.map_or_else(clock::timestamp, |clocks| clocks.latest))
    }

    /// `None` if that time has certainly come, so that the key is to be deleted at once.
    pub fn deadline(self, when: When) -> Option<Deadline> {
        match when {
            When::In(millis @ 1..) => Some(Deadline::after(
                Duration::from_millis(millis.unsigned_abs()),
                self.0,
            )),
            When::At(millis @ 1..) => {
                let time = Timestamp(millis.unsigned_abs());
                self.0
                    .is_none_or(|clocks| clocks.earliest < time)
                    .then_some(Deadline::At(time))
            }
            _ => None,
        }
    }

    pub fn time_of(self, when: When) -> i64 {
        match when {
            When::In(millis) => self.millis().saturating_add(millis),
            When::At(millis) => millis,
        }
    }

    /// When a cart with this deadline expires, in milliseconds since 1970.
    pub fn expiry_of(self, deadline: Option<Deadline>) -> Option<i64> {
        match deadline? {
            Deadline::At(time) => Some(millis_of(time)),
            Deadline::After(lifetime) => {
                Some(self.time_of(When::In(lifetime.as_millis().try_into().ok()?)))
            }
            Deadline::Never => None,
        }
    }
}

/// Fails if a renewal of the deadline that a read found, saved `elapsed` after that read began, may have come too late to
/// stop the cart from being destroyed.
pub fn check_renewal(found: &Found, elapsed: Duration) -> Result<(), Failure> {
    let Some(Deadline::At(deadline)) = Deadline::of(&found.decoded) else {
        return Ok(());
    };
    let clocks = found.moment.clocks;
    let began = clocks.map_or_else(clock::timestamp, |clocks| clocks.earliest);
    let left = Duration::from_millis(deadline.0.saturating_sub(began.0));
    match elapsed < left.saturating_add(RENEWAL_GRACE) {
        true => Ok(()),
        false => Err(Failure::RenewedLate),
    }
}

fn millis_of(time: Timestamp) -> i64 {
    time.0.try_into().unwrap_or(i64::MAX)
}

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cartwheel_causal::{Allocation, Lane, Plan, Span};
    use cartwheel_protocol::Moment;

    use super::*;

    #[test]
    fn a_renewal_is_confirmed_only_if_it_was_saved_before_its_cart_could_be_destroyed() {
        let (mut moment, now) = (Moment::default(), Timestamp(1000));
        moment.clocks = Some(Clocks {
            earliest: now,
            latest: now,
            agree: true,
        });
        let dot = Span {
            lane: Lane(1),
            start: 0,
            end: 1,
        };
        let allocation = Allocation {
            spans: [dot].into(),
            timestamp: now,
        };
        let row =
            Plan::of([moment.assigning(Deadline::At(Timestamp(1500)))]).delta(None, &allocation);
        let found = Found {
            read_at: None,
            records: Default::default(),
            row: row.encode().into(),
            decoded: Arc::new(row),
            values: Vec::new(),
            next: None,
            degraded: false,
            source: Default::default(),
            voters: Default::default(),
            passed_over_an_owner: false,
            moment,
        };
        let is_confirmed =
            |millis| check_renewal(&found, RENEWAL_GRACE + Duration::from_millis(millis)).is_ok();
        assert!(is_confirmed(499) && !is_confirmed(500));
    }
}
