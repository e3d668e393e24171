//! What a request's deadlines need of this node's clock, whichever door it came in by.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_commands::Now;
use cartwheel_protocol::{Deadline, Found, Refusal, Renewed, Saved, Write};
use cartwheel_runtime::clock;

use crate::limits::ReplyMemory;
use crate::presence::Confirmation;
use crate::store::{Failure, Store};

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
    match found.time_to_renew(clock::timestamp()) {
        Some(left) if left <= elapsed => Err(Failure::RenewedLate),
        _ => Ok(()),
    }
}

/// Saves a write and a deadline for its cart as one. Also gives when the cart is to expire, in milliseconds since 1970.
///
/// A deadline can take what others have added, so the write is [confirmed](crate::presence::confirm), perhaps with the `first_byte` of its reply.
pub async fn write_with_lifetime(
    store: &Store,
    request: &(impl ReplyMemory + Sync),
    mut write: Write,
    lifetime: Duration,
    first_byte: u8,
) -> Result<(Saved, Option<i64>), Failure> {
    let (client, confirmation) = (request.client(), Arc::<Confirmation>::default());
    write.expires_in = Some(lifetime);
    write.is_still_wanted =
        Some(confirmation.for_the_node(client, move |cart| ends_within(cart, lifetime)));
    let saved = loop {
        match store.write(client, write.clone()).await {
            Err(Failure::Refused(Refusal::Unwanted)) => {
                Box::pin(confirmation.settle(request, &write.key, first_byte)).await?
            }
            outcome => break outcome?,
        }
    };
    if saved.renewed == Some(Renewed::Late) {
        return Err(Failure::RenewedLate);
    }
    let now = Now {
        clocks: None,
        own: clock::timestamp(),
    };
    let expires_at = now.expiry_of(saved.deadline);
    Ok((saved, expires_at))
}

/// Whether the cart is to expire within that time anyway, so that such a lifetime can only lengthen its life.
fn ends_within(cart: &Row, lifetime: Duration) -> bool {
    match Deadline::of(cart) {
        Some(Deadline::At(end)) => {
            Duration::from_millis(end.0.saturating_sub(clock::timestamp().0)) <= lifetime
        }
        _ => false,
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Lane, Plan, Span};
    use cartwheel_protocol::{Clocks, Moment, RENEWAL_GRACE, Timestamp};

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
            unheard: 0,
            attempts: Default::default(),
            moment,
        };
        let is_confirmed =
            |millis| check_renewal(&found, RENEWAL_GRACE + Duration::from_millis(millis)).is_ok();
        assert!(is_confirmed(499) && !is_confirmed(500));
    }
}
