//! What a checkout needs to know of the merges out of its cart.

use super::{CLAIMS, Entry, claims_in};
use crate::encoding::{Malformed, put, take};
use crate::graft::images;
use crate::{Dots, Row, Span, Terms};

/// A merge that may have given its lines to another cart, and has yet to end them here. Anybody may [finish](super::Attempt::finishes) it.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub struct Unfinished {
    /// The key of the other cart.
    pub cart: Vec<u8>,
    /// They name no `items`, since the claim has the dots.
    pub terms: Terms,
    pub(super) request: u64,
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
        let mut all = Vec::from_iter(gone_ahead(self).filter_map(|it| it.unfinished));
        // The next attempt for a cart settles all of its claims.
        all.sort_by(|a, b| a.cart.cmp(&b.cart));
        all.dedup_by(|a, b| a.cart == b.cart);
        all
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

    /// Whether this delta only replaces a merge's claim, which no client can see.
    pub fn is_only_a_claim(&self) -> bool {
        self.has_line(CLAIMS) && self.labels.iter().all(|it| it.field == CLAIMS)
    }
}

fn gone_ahead(guest: &Row) -> impl Iterator<Item = Entry> {
    let all = Vec::from_iter(claims_in(guest));
    claims_in(guest).filter(move |it| it.may_have_gone_ahead(&all))
}

/// `unfinished = takes_larger:1 (length cart) (length plain)*`
impl Unfinished {
    pub(super) fn encode(cart: &[u8], terms: &Terms, lines: &Row, out: &mut Vec<u8>) {
        out.push(terms.takes_larger.into());
        let plain = terms.plain.iter().filter(|it| lines.has_line(it));
        for part in [cart].into_iter().chain(plain.map(|it| &it[..])) {
            put(out, part.len() as u64);
            out.extend(part);
        }
    }

    pub(super) fn decode(mut bytes: &[u8], request: u64) -> Result<Self, Malformed> {
        let takes_larger = *bytes.split_off_first().ok_or(Malformed)? != 0;
        let mut parts = Vec::new();
        while !bytes.is_empty() {
            let length = take(&mut bytes)?.try_into().or(Err(Malformed))?;
            parts.push(bytes.split_off(..length).ok_or(Malformed)?);
        }
        let (cart, plain) = parts.split_first().ok_or(Malformed)?;
        let terms = Terms {
            items: None,
            plain: plain.iter().map(|it| (*it).into()).collect(),
            takes_larger,
        };
        Ok(Self {
            cart: cart.to_vec(),
            terms,
            request,
        })
    }
}
