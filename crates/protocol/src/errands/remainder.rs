//! What a merge's terms leave unsent, below level 13, because the shopper has it. It is sent after all if the graft has outlived her cart.
//!
//! A graft that is saved after her deadline begins her next cart, whatever the merge has read. Only a later read can tell whether it has.

use cartwheel_causal::{Row, Terms, Timestamp};
use cartwheel_ring::Key;

use super::merge::{Door, majority};
use crate::expiry::dots_of_lines;
use crate::{Deadline, Evidence, Found, Read, Reply, Request, Source};

/// Covers the differences between right clocks.
const SLACK_MS: u64 = 20;

pub(super) struct Remainder {
    pub lines: Row,
    /// The dots of the lines that are sent, and those of the shopper's own, as dead.
    sent: Row,
    hers: Row,
    deadline: Timestamp,
    /// That cannot pass before the door's clock shows this.
    safe_until: Timestamp,
    /// The room that the merge has for rows.
    bytes: usize,
}

impl Remainder {
    /// `leaving` is the whole graft of the lines that leave the guest's cart. Both carts were read after the door's clock showed `began`.
    pub fn of(
        terms: &Terms,
        leaving: &Row,
        sent: &Row,
        [guest, shopper]: [&Found; 2],
        began: Timestamp,
    ) -> Option<Self> {
        let deadline = shopper.moment.next_end?;
        let lines = (terms.fit(leaving, &guest.decoded, &Row::default())).without(sent);
        let now = shopper.moment.clocks.map_or(began, |it| it.latest);
        let left = deadline.0.saturating_sub(now.0).saturating_sub(SLACK_MS);
        // A merge that sends no line has taken place at its read.
        let sent = dots_of_lines(sent);
        (lines.has_contents() && !sent.is_empty()).then(|| Self {
            lines,
            hers: dots_of_lines(&shopper.decoded).without(&sent),
            sent,
            deadline,
            safe_until: Timestamp(began.0.saturating_add(left)),
            bytes: guest.bytes() + shopper.bytes() + shopper.bytes() / 8,
        })
    }

    /// Whether it must follow the graft, which has been saved. In doubt it must, and the merge is then `degraded`.
    pub async fn is_due<D: Door>(&self, door: &D, cart: &Key, degraded: &mut bool) -> bool {
        if door.timestamp() < self.safe_until {
            return false;
        }
        let read = Read {
            r: Some(majority(door)),
            evidence: Evidence::Clocks,
            max_bytes: self.bytes.saturating_add(D::SMALL_ROW_BYTES),
            ..Read::of(cart.clone())
        };
        let found = match door.call(Request::Read(read.into())).await {
            Some(Reply::Found(found)) if found.source == Source::FitCopy => found,
            _ => {
                *degraded = true;
                return true;
            }
        };
        *degraded |= found.degraded;
        let ended = found.decoded.ended();
        // The graft has expired with her lines, or she has seen it and removed some of it.
        if self.sent.without(&ended) != self.sent {
            return false;
        }
        let has_expired = self.hers.without(found.moment.hidden()) != self.hers;
        let is_swept =
            self.hers.without(&ended).is_empty() && Deadline::of(&found.decoded).is_none();
        has_expired || is_swept || (found.degraded && found.moment.next_end == Some(self.deadline))
    }
}
