//! A keyed write whose `expires_in` is saved apart from its changes, as release 0.3.0 saves it.
//!
//! That release cannot take up an attempt that has a deadline, so this serves until `upgrade finish`, and then for the retries
//! of earlier attempts. No receipt covers such a deadline, so a retry must guess whether it has been given.

use std::time::Instant;

use axum::http::StatusCode;
use cartwheel_causal::{Change, DEADLINE_FIELD, Row, Timestamp, makes_a_key};
use cartwheel_commands::When;
use cartwheel_protocol::{Deadline, Edit, Evidence, Found, Read, Saved, Write};
use cartwheel_ring::Key;
use futures_util::TryFutureExt;
use futures_util::future::OptionFuture;

use super::{DeadlineReceipt, save_deadline};
use crate::http::{Problem, Receipt, Reservation, only_removes};
use crate::lifetime::now_of;
use crate::store::{Failure, Store};

/// Makes a write, and then gives its cart this `lifetime`.
pub(super) async fn write_and_renew(
    store: &Store,
    reservation: &Reservation,
    write: Write,
    lifetime: When,
) -> Result<Receipt, Problem> {
    let (key, w, only_adds) = (write.key.clone(), write.w, write.context.is_none());
    let seen = write
        .context
        .as_ref()
        .map_or_else(Row::default, |it| it.dots().seen());
    let read = |after| {
        let read = Read {
            evidence: Evidence::Clocks,
            after,
            ..Read::of(key.clone())
        };
        let began = Instant::now();
        reservation
            .read(store, read)
            .map_ok(move |found| (found, began))
    };
    // A write that only removes has no receipt, so only an earlier read can tell that it is a repeat.
    let earlier = OptionFuture::from(only_removes(&write).then(|| read(Row::default()))).await;
    let is_in_doubt = earlier.as_ref().is_some_and(Result::is_err);
    let earlier_lines =
        earlier.map(|it| it.map_or_else(|_| Row::default(), |(found, _)| lines_of(&found.decoded)));
    // A read beside an add saves a round trip, and is in time for the old deadline if the add was.
    let beside = OptionFuture::from(only_adds.then(|| read(Row::default())));
    let (beside, written) = tokio::join!(beside, Receipt::of(store, reservation.client(), write));
    let (receipt, saved) = written?;
    let is_repeat = saved.is_retry || earlier_lines.is_some_and(|it| !meets(&saved.delta, &it));
    let renewal = async {
        let seen = seen.merge(&saved.delta.seen());
        let mut beside = (beside.and_then(Result::ok))
            .filter(|(found, _)| !is_repeat && found.decoded.key_type().is_some());
        if let Some((found, _)) = &mut beside {
            found.moment.include(&saved.delta);
        }
        let basis = match beside {
            Some(basis) if shortens_nothing(&basis.0, &seen, lifetime) => basis,
            beside => {
                let (mut found, began) = read(saved.token.clone()).await?;
                if !(is_repeat || is_outdone(&saved.delta, &found.decoded)) {
                    beside.unwrap_or((found, began))
                } else if may_be_owed(&found, &saved, &seen, lifetime) {
                    found.moment.spares_unseen_carts = true;
                    (found, began)
                } else {
                    return keep_deadline(store, reservation, &key, &found, &saved).await;
                }
            }
        };
        save_deadline(
            store,
            reservation,
            key.clone(),
            w,
            basis,
            Some(lifetime),
            &saved.token,
        )
        .await
    };
    match renewal.await {
        Ok(renewed) => Ok(Receipt {
            token: renewed.token.unwrap_or(receipt.token),
            expires_at: renewed.expires_at,
            degraded: receipt.degraded || renewed.degraded || is_in_doubt,
            ..receipt
        }),
        Err(failure) => Err(Problem::new(
            StatusCode::SERVICE_UNAVAILABLE,
            format_args!("the changes are saved, but the deadline may not be: {failure}"),
        )),
    }
}

/// A write's `lifetime` belongs just after its first attempt. So a repeat gives it only if that attempt may have stopped short, and
/// nothing since would have replaced it. In doubt the longer deadline stays. The write has `seen` or made those dots.
fn may_be_owed(found: &Found, saved: &Saved, seen: &Row, lifetime: When) -> bool {
    let (row, shadows) = (&*found.decoded, saved.delta.emptying());
    if Deadline::of(row).is_none() {
        return shortens_nothing(found, seen, lifetime);
    }
    let attempts = Attempts::of(&saved.delta, row);
    let is_another_cart = saved.is_retry
        && !meets(seen, &lines_of(row))
        && !shadows.is_empty()
        && row.covers(&shadows);
    // A later time proves nothing, since an attempt is stamped before anyone can see it.
    !is_another_cart
        && !Deadline::was_given_after(row, &attempts.lines, None)
        && (shortens_nothing(found, seen, lifetime) || attempts.follow_the_deadline(row))
}

/// Whether a `lifetime` only lengthens the cart's deadline, or is the first for a cart that still has a line which its write has `seen` or made.
fn shortens_nothing(found: &Found, seen: &Row, lifetime: When) -> bool {
    let (row, now) = (&*found.decoded, now_of(found));
    match Deadline::of(row) {
        // On a cart that seems empty, it can only lengthen a deadline that is out of sight.
        None => row.key_type().is_none() || meets(seen, &lines_of(row)),
        deadline => now
            .expiry_of(deadline)
            .is_some_and(|end| end < now.time_of(lifetime)),
    }
}

/// Answers a repeat that gives no deadline. If that is because the cart has one from after its first attempt, it saves those same
/// dots again, since they may not be confirmed yet.
async fn keep_deadline(
    store: &Store,
    reservation: &Reservation,
    key: &Key,
    found: &Found,
    repeat: &Saved,
) -> Result<DeadlineReceipt, Failure> {
    let row = &*found.decoded;
    let mut receipt = DeadlineReceipt {
        expires_at: now_of(found).expiry_of(Deadline::of(row)),
        ..DeadlineReceipt::of_no_change(found)
    };
    let deadlines = row.only_fields([DEADLINE_FIELD].into_iter());
    let (deadlines, lines) = (deadlines.without(&deadlines.dead()), lines_of(row));
    // A deadline that is saved once its lines have all ended is taken for that of an emptied cart, and spares the later ones.
    let has_a_line = |dot| {
        let others = deadlines.without(&Row::killing([dot]));
        Deadline::was_given_after(&deadlines.without(&others), &lines, None)
    };
    if Attempts::of(&repeat.delta, row).precede_the_deadline(row)
        && deadlines.live_spans().all(has_a_line)
    {
        let again = Change::Graft(deadlines.into());
        let write = Write::of(key.clone(), Edit::Cart(vec![again]));
        let mut saved = store.write(reservation.client(), write).await?;
        saved.token = repeat.token.and_token(&saved.token);
        receipt.degraded |= saved.degraded;
        receipt.token = Some(store.receipt(key, &saved).0);
    }
    Ok(receipt)
}

/// Whether the lines that a write has made have twins in this `row`, or have all ended there.
/// That shows a retry whose home had missed the first attempt.
fn is_outdone(delta: &Row, row: &Row) -> bool {
    let lines = lines_of(delta);
    row.aliased_spans().any(|it| lines.has_seen(it))
        || !lines.is_empty() && row.key_type().is_some() && !meets(&lines, &lines_of(row))
}

/// What a row shows of all the attempts at one write.
struct Attempts {
    /// The dots of their lines, as dead.
    lines: Row,
    /// When the first of those that are live was made. Units of a busy line come to share the latest of their stamps.
    made: Option<Timestamp>,
}

impl Attempts {
    fn of(delta: &Row, row: &Row) -> Self {
        let own = lines_of(delta);
        let twins = (row.aliases()).filter(|alias| alias.iter().any(|it| own.has_seen(*it)));
        let lines = own.merge(&Row::killing(twins.flatten().copied()));
        let stamps = row.live_stamps().filter(|it| lines.has_seen(it.1));
        let made = stamps
            .map(|(.., stamp)| stamp.map(|it| it.made))
            .min()
            .flatten();
        Self { lines, made }
    }

    /// Whether the cart's deadline was shown an attempt, or was given after the first was stamped.
    fn precede_the_deadline(&self, row: &Row) -> bool {
        Deadline::was_given_after(row, &self.lines, self.made)
    }

    /// Whether they all surely came after it, so that none of them has replaced it.
    fn follow_the_deadline(&self, row: &Row) -> bool {
        let shared = (row.live_stamps()).filter(|it| it.2.map(|it| it.made) == self.made);
        self.lines.without(&lines_of(row)).is_empty()
            && self.lines.covers(&Row::killing(shared.map(|it| it.1)))
            && (self.made).is_some_and(|made| Deadline::was_given_before(row, made))
    }
}

/// The dots that make a cart exist, as dead.
fn lines_of(row: &Row) -> Row {
    let lines = row.live_stamps().filter(|(field, ..)| makes_a_key(field));
    Row::killing(lines.map(|(_, dots, _)| dots))
}

fn meets(row: &Row, dots: &Row) -> bool {
    dots.spans().any(|it| row.has_seen(it))
}
