//! What a checkout or the sweep needs to know of the merges out of a cart.

use std::time::Duration;

use super::{Attempt, CLAIMS, Claim, Entry, claims_in};
use crate::encoding::{Malformed, put, take};
use crate::graft::images;
use crate::{Dots, Row, Span, Terms, Timestamp};

/// For so many milliseconds a merge is left to its client's retries. The records of checkouts last longer, so a copy that the
/// shopper has bought by then is known to have arrived.
const LEFT_TO_RETRIES: u64 = 60_000;
const TAKES_LARGER: u8 = 1;
const HAS_LIFETIME: u8 = 2;

/// A merge that may have given its lines to another cart, and has yet to end them here. Anybody may [finish](super::Attempt::finishes) it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Unfinished {
    /// The key of the other cart.
    pub cart: Vec<u8>,
    /// They name no `items`, since the claim has the dots.
    pub terms: Terms,
    /// For the other cart.
    pub lifetime: Option<Duration>,
    pub(super) request: u64,
    /// The dots of its graft, as dead.
    brought: Row,
}

impl Row {
    /// The dots that merges have set out to move from this cart, as dead.
    #[must_use]
    pub fn claimed(&self) -> Self {
        Self::merge_all(&mut Vec::from_iter(claims_in(self).map(|it| it.claim.dots)))
    }

    /// Those of them that may be in another cart already. A merge has yet to read this row once more before it moves any other.
    #[must_use]
    pub fn moving(&self) -> Self {
        Self::merge_all(&mut Vec::from_iter(
            gone_ahead(self).map(|it| it.claim.dots),
        ))
    }

    /// The merges of those dots, but for any whose claim does not name its cart.
    pub fn unfinished_merges(&self) -> Vec<Unfinished> {
        one_for_each_cart(gone_ahead(self))
    }

    /// Whether any merge out of this cart is under way or has stopped. Most rows pay one comparison for this.
    #[inline]
    pub fn has_claims(&self) -> bool {
        self.last_field() >= Some(CLAIMS) && self.has_line(CLAIMS)
    }

    /// When the sweep is first to finish one of its merges.
    pub fn first_merge_due(&self) -> Option<Timestamp> {
        let claims = self.has_claims().then(|| claims_in(self))?;
        claims.filter_map(|it| it.falls_due()).min()
    }

    /// The dots of the claims that have fallen due by `now`, as dead, and those of their merges that may have gone ahead.
    pub fn overdue_merges(&self, now: Timestamp) -> (Self, Vec<Unfinished>) {
        let is_due = |it: &Entry| it.falls_due().is_some_and(|due| due < now);
        let claims = Self::killing(claims_in(self).filter(is_due).map(|it| it.dot));
        (claims, one_for_each_cart(gone_ahead(self).filter(is_due)))
    }

    /// The runs of `lines` of which a merge has moved any part out of this cart, as dead. `key` is the cart's.
    #[must_use]
    pub fn moved_among(&self, key: &[u8], lines: &Self) -> Self {
        let dead = Dots::from_iter(self.dead().spans());
        let is_moved =
            |label, span: Span| dead.meets(&images(key, label, span).into_iter().collect());
        Self::killing(
            (lines.live_runs()).filter_map(|(it, span)| is_moved(it, span).then_some(span)),
        )
    }

    /// Whether this delta only replaces a merge's claim, or adds to a checkout's ballots, which no client can see.
    pub fn is_only_a_claim(&self) -> bool {
        (self.has_claims() && self.labels.iter().all(|it| it.field == CLAIMS))
            || self.has_only_ballots()
    }
}

impl Entry {
    fn falls_due(&self) -> Option<Timestamp> {
        let due = Timestamp(self.began.0.saturating_add(LEFT_TO_RETRIES));
        self.unfinished.is_some().then_some(due)
    }
}

/// The next attempt for a cart settles all of its claims.
fn one_for_each_cart(claims: impl Iterator<Item = Entry>) -> Vec<Unfinished> {
    let mut all = Vec::from_iter(claims.filter_map(|it| it.unfinished));
    all.sort_by(|a, b| a.cart.cmp(&b.cart));
    all.dedup_by(|next, kept| {
        let is_same = next.cart == kept.cart;
        if is_same {
            kept.brought = kept.brought.merge(&next.brought);
            kept.lifetime = kept.lifetime.max(next.lifetime);
        }
        is_same
    });
    all
}

fn gone_ahead(guest: &Row) -> impl Iterator<Item = Entry> {
    let all = Vec::from_iter(claims_in(guest));
    claims_in(guest).filter(move |it| it.may_have_gone_ahead(&all))
}

/// `unfinished = flags:1 milliseconds? (length cart) (length plain)*`. Only level 14 has a lifetime.
impl Unfinished {
    /// Whether the other cart shows any of its lines.
    pub fn has_brought_any_of(&self, cart: &Row) -> bool {
        cart.live_spans().any(|it| self.brought.has_seen_any(it))
    }

    pub(super) fn encode(attempt: &Attempt, lines: &Row, out: &mut Vec<u8>) {
        let (cart, terms, lifetime) = (&attempt.shopper[..], &attempt.terms, attempt.lifetime);
        out.push(
            u8::from(terms.takes_larger) * TAKES_LARGER + lifetime.map_or(0, |_| HAS_LIFETIME),
        );
        if let Some(lifetime) = lifetime {
            put(out, lifetime.as_millis().try_into().unwrap_or(u64::MAX));
        }
        let plain = terms.plain.iter().filter(|it| lines.has_line(it));
        for part in [cart].into_iter().chain(plain.map(|it| &it[..])) {
            put(out, part.len() as u64);
            out.extend(part);
        }
    }

    pub(super) fn decode(mut bytes: &[u8], claim: &Claim) -> Result<Self, Malformed> {
        let flags = *bytes.split_off_first().ok_or(Malformed)?;
        let lifetime = (flags & HAS_LIFETIME != 0).then(|| take(&mut bytes));
        let lifetime = lifetime.transpose()?.map(Duration::from_millis);
        let mut parts = Vec::new();
        while !bytes.is_empty() {
            let length = take(&mut bytes)?.try_into().or(Err(Malformed))?;
            parts.push(bytes.split_off(..length).ok_or(Malformed)?);
        }
        let (cart, plain) = parts.split_first().ok_or(Malformed)?;
        let terms = Terms {
            items: None,
            plain: plain.iter().map(|it| (*it).into()).collect(),
            takes_larger: flags & TAKES_LARGER != 0,
        };
        Ok(Self {
            cart: cart.to_vec(),
            terms,
            lifetime,
            request: claim.request,
            brought: claim.brought.clone(),
        })
    }
}
