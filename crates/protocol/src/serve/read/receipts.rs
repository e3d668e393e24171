//! Which [receipts](crate::idempotency) a read needs the values of, going by their dots in each copy.

use cartwheel_causal::{Dots, Span};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::idempotency::LATEST;

/// A read fetches and compares so many at a time.
pub(in crate::serve) const MAX_FETCHED: u64 = 8192;
/// It fetches no more than this of those that it can do without. That covers the writes in flight on a hot cart.
pub(super) const FEW: u64 = 256;
const MAX_TIPS: usize = 16;

/// The receipts of one copy.
#[derive(Clone, Copy)]
pub(super) struct Held<'a> {
    pub dots: &'a Dots,
    /// A stand-in's, which is not expected to have them all.
    pub is_hint: bool,
    /// Every owner has them on disk.
    pub is_everywhere: bool,
}

/// How the receipts of some copies differ.
#[derive(Clone, Default)]
pub(super) struct Differences {
    /// The place of the copy that has the most.
    pub fullest: usize,
    /// Those that it lacks, and those of its own that may have met none of these. Any twins that no copy knows of are among them.
    pub extra: Dots,
    pub rivals: Dots,
    /// Those that some owner lacks.
    pub lacked: Dots,
    /// Those that may be on one disk alone, or on one side of a cut.
    pub lone: Dots,
}

impl Differences {
    pub fn between(copies: &[Held], may_be_cut_off: bool) -> Self {
        let (mut all, mut safe) = (Dots::default(), Dots::default());
        for copy in copies {
            if copy.is_everywhere {
                safe = safe.or(copy.dots);
            } else if !may_be_cut_off {
                safe = safe.or(&copy.dots.and(&all));
            }
            all = all.or(copy.dots);
        }
        let most =
            (0..copies.len()).max_by_key(|it| (copies[*it].dots.count(), !copies[*it].is_hint));
        let Some(fullest) = most else {
            return Self::default();
        };
        let base = copies[fullest].dots;
        let (mut rivals, mut lacked) = (Dots::default(), Dots::default());
        for copy in copies {
            if !copy.dots.without(base).is_empty() {
                rivals = rivals.or(&base.without(copy.dots));
            }
            if !copy.is_hint {
                lacked = lacked.or(&all.without(copy.dots));
            }
        }
        Self {
            fullest,
            extra: all.without(base),
            rivals,
            lacked,
            lone: all.without(&safe),
        }
    }

    pub fn take_several_pages(&self) -> bool {
        self.extra.count() > MAX_FETCHED
    }

    /// The values to fetch beside the [`extra`](Self::extra) ones. A read that is to share its row needs all that go with that.
    pub fn wanted(&self, shares_row: bool) -> Dots {
        let limits = [
            (&self.rivals, FEW),
            (&self.lacked, if shares_row { MAX_FETCHED } else { FEW }),
        ];
        let fitting = limits.iter().filter(|(dots, most)| dots.count() <= *most);
        fitting.fold(self.lone.latest(LATEST), |all, (dots, _)| all.or(dots))
    }
}

/// The receipts whose twins a read has looked for.
pub(super) struct Compared<'a> {
    /// It has compared these with each other.
    pub at_hand: Dots,
    /// A replica has compared the first with the second.
    pub by_replica: Option<&'a [Dots; 2]>,
}

impl Compared<'_> {
    /// Whether two copies with these receipts can be merged, and count each write once.
    pub fn finds_all_twins(&self, one: &Dots, other: &Dots) -> bool {
        let (one, other) = (one.without(other), other.without(one));
        let have_met = |[few, many]: [&Dots; 2]| {
            (few.includes(&one) && many.includes(&other))
                || (few.includes(&other) && many.includes(&one))
        };
        one.is_empty()
            || other.is_empty()
            || have_met([&self.at_hand; 2])
            || self.by_replica.is_some_and(|it| have_met(it.each_ref()))
    }
}

/// Roughly which receipts a reader has: where each lane ends. With these, a replica's first answer mostly has the values that
/// the read needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Tips(SmallVec<[([u8; 2], u64); 3]>);

fn short_name(span: Span) -> [u8; 2] {
    let [.., low, high] = span.lane.0.to_le_bytes();
    [low, high]
}

impl Tips {
    /// `None` if they would take more than they save.
    pub(super) fn of(dots: &Dots) -> Option<Self> {
        let last = dots.spans().filter(|it| it.end == dots.end_of(it.lane));
        let tips = SmallVec::from_iter(last.map(|it| (short_name(it), it.end)).take(MAX_TIPS + 1));
        (tips.len() <= MAX_TIPS).then_some(Self(tips))
    }

    pub(super) fn count(&self) -> usize {
        self.0.len()
    }

    /// Those of a replica's receipts that the reader is likely to want.
    pub(in crate::serve) fn wanted_of(&self, held: &Dots) -> Dots {
        let beyond = |span: Span| {
            let tip = self.0.iter().find(|(name, _)| *name == short_name(span));
            let start = span.start.max(tip.map_or(0, |(_, end)| *end));
            Span { start, ..span }
        };
        let news = Dots::from_iter(held.spans().map(beyond));
        if news.count() <= FEW {
            news
        } else {
            news.latest(LATEST)
        }
    }
}
