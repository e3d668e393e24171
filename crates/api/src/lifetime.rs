//! What a request's deadlines need of this node's clock, whichever door it came in by.

use std::time::Duration;

use cartwheel_commands::Now;
use cartwheel_protocol::{Deadline, Found, RENEWAL_GRACE};
use cartwheel_runtime::clock;

use crate::store::Failure;

/// The time of the request that made this read.
pub fn now_of(found: &Found) -> Now {
    Now {
        clocks: found.moment.clocks,
        own: clock::timestamp(),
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

#[cfg(test)]
mod tests {
    use std::sync::Arc;

    use cartwheel_causal::{Allocation, Lane, Plan, Span};
    use cartwheel_protocol::{Clocks, Moment, Timestamp};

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
            records: Default::default(),
            row: row.encode().into(),
            decoded: Arc::new(row),
            values: Vec::new(),
            next: None,
            degraded: false,
            source: Default::default(),
            voters: Default::default(),
            passed_over_an_owner: false,
            remains: None,
            spent: None,
            basis: None,
            moment,
        };
        let is_confirmed =
            |millis| check_renewal(&found, RENEWAL_GRACE + Duration::from_millis(millis)).is_ok();
        assert!(is_confirmed(499) && !is_confirmed(500));
    }
}
