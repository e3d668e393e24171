//! The dots of a row's **receipts**. A write that may be retried takes one, and its value, which lies beside the row, says which
//! request took which dots.
//!
//! They are counted apart from all other dots, in lane 0 of their issuer, and never end. So they cost a row one run for each
//! issuer. A merge keeps them, and whatever takes a part of a row, such as a context or a token, leaves them out.
//!
//! ```text
//! receipt = head(0) gap units              in the lane of the one before
//!         | head(1) lane start units
//!         | head(2 + place) units          from 0, for the actor whose first run has that place
//! head(n) = (1 + label-count + n) << 2 | 3
//! ```

use std::sync::LazyLock;

use crate::encoding::{put, take};
use crate::row::Run;
use crate::{Actor, Dots, Lane, Malformed, Row, Span};

const FLAGS: u64 = 3;

impl Row {
    pub fn receipts(&self) -> &Dots {
        static NONE: LazyLock<Dots> = LazyLock::new(Dots::default);
        self.receipts.as_deref().unwrap_or_else(|| &NONE)
    }

    /// This row, with these in the place of its own.
    #[must_use]
    pub fn with_receipts(mut self, dots: Dots) -> Self {
        self.receipts = (!dots.is_empty()).then(|| dots.into());
        self
    }

    /// This row must show the last receipt that `actor` has issued for its key.
    pub fn next_receipts(&self, actor: Actor, count: u64) -> Span {
        let lane = actor.lane(0);
        let start = self.receipts().end_of(lane);
        let end = start + count;
        Span { lane, start, end }
    }

    pub(crate) fn encode_receipts(&self, labels: usize, runs: &[Run], out: &mut Vec<u8>) {
        let mut last = None;
        for span in self.receipts().spans() {
            let form = form_of(span, last, runs);
            put(out, (1 + labels as u64 + form) << 2 | FLAGS);
            match (form, last) {
                (0, Some(last)) => put(out, span.start - last.end),
                (1, _) => [span.lane.0, span.start]
                    .iter()
                    .for_each(|it| put(out, *it)),
                _ => {}
            }
            put(out, span.units());
            last = Some(span);
        }
    }
}

fn form_of(span: Span, last: Option<Span>, runs: &[Run]) -> u64 {
    let place = runs.partition_point(|run| run.span.lane < span.lane);
    let is_of_actor = |run: &Run| run.span.lane.actor().lane(0) == span.lane;
    match last {
        Some(last) if last.lane == span.lane => 0,
        _ if span.start == 0 && runs.get(place).is_some_and(is_of_actor) => 2 + place as u64,
        _ => 1,
    }
}

/// The form of the receipt that has this head, if one has.
pub(crate) fn form_in(head: u64, labels: usize) -> Option<u64> {
    ((head >> 2).checked_sub(1 + labels as u64)).filter(|_| head & FLAGS == FLAGS)
}

/// Takes the receipts, if any, from the front of `bytes`.
pub(crate) fn take_receipts(
    bytes: &mut &[u8],
    labels: usize,
    runs: &[Run],
) -> Result<Dots, Malformed> {
    let mut last = None::<Span>;
    let take_next = || {
        let mut rest = *bytes;
        let form = form_in(take(&mut rest).ok()?, labels)?;
        *bytes = rest;
        let span = take_span(bytes, form, last, runs);
        last = span.ok();
        Some(span)
    };
    std::iter::from_fn(take_next).collect()
}

fn take_span(
    bytes: &mut &[u8],
    form: u64,
    last: Option<Span>,
    runs: &[Run],
) -> Result<Span, Malformed> {
    let (lane, start) = match (form, last) {
        (0, None) => return Err(Malformed),
        (0, Some(last)) => (last.lane, last.end.saturating_add(take(bytes)?)),
        (1, _) => (Lane(take(bytes)?), take(bytes)?),
        _ => {
            let run = runs.get(form as usize - 2).ok_or(Malformed)?;
            (run.span.lane.actor().lane(0), 0)
        }
    };
    let end = start.saturating_add(take(bytes)?);
    let span = Span { lane, start, end };
    let is_sound = span.is_valid()
        && last.is_none_or(|last| last.bound() < span.first())
        && form_of(span, last, runs) == form;
    is_sound.then_some(span).ok_or(Malformed)
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::Context;

    fn span(actor: u64, start: u64, end: u64) -> Span {
        let lane = Actor::from_random(actor << 56).lane(0);
        Span { lane, start, end }
    }

    fn mugs_with(receipts: &[Span]) -> Row {
        Row::live(b"mug", span(1, 0, 9)).with_receipts(receipts.iter().copied().collect())
    }

    #[test]
    fn receipts_are_decoded_as_they_were_encoded() {
        let all = [span(1, 0, 3), span(1, 5, 6), span(2, 0, 1), span(3, 7, 9)];
        for chosen in 0..16 {
            let some = Vec::from_iter((0..4).filter(|it| chosen >> it & 1 == 1).map(|it| all[it]));
            let row = mugs_with(&some);
            for row in [Row::default().with_receipts(row.receipts().clone()), row] {
                assert_eq!(Row::decode(&row.encode()), Ok(row));
            }
        }
    }

    #[test]
    fn the_receipts_of_an_issuer_take_two_bytes() {
        let bytes = |receipts| mugs_with(receipts).encode().len();
        assert_eq!(bytes(&[span(1, 0, 9)]), bytes(&[]) + 2);
    }

    #[test]
    fn receipts_merge_and_are_in_no_context_or_token() {
        let row = mugs_with(&[span(1, 0, 1)]).merge(&mugs_with(&[span(1, 1, 2)]));
        assert_eq!(row, mugs_with(&[span(1, 0, 2)]));
        assert_eq!(Context::of(&row), Context::of(&mugs_with(&[])));
        assert!(row.nameless().receipts().is_empty());
    }
}
