//! Passing over most of a row's aliases.
//!
//! A line that stays may have thousands, and nearly every use of the row concerns none or all of them alike. So those that lie
//! close together in the same lanes form a **bunch**, and one look at its hulls tells whether they need a look of their own.

use smallvec::SmallVec;

use super::Alias;
use crate::Span;

const MOST_IN_A_BUNCH: usize = if cfg!(test) { 3 } else { 32 };

pub(super) struct Bunch {
    /// For each place in its aliases, the least span that has all theirs.
    pub hulls: Alias,
    /// Those of one span of each alias.
    pub units: u64,
    /// Their places in the list.
    pub members: SmallVec<[u32; MOST_IN_A_BUNCH]>,
}

pub(super) fn have_same_lanes(one: &[Span], other: &[Span]) -> bool {
    (one.iter().map(|it| it.lane)).eq(other.iter().map(|it| it.lane))
}

/// The aliases must be in order.
pub(super) fn bunches_of(aliases: &[Alias]) -> Vec<Bunch> {
    /// A lane's twins are mostly in one of a few others.
    const MOST_TRIED: usize = 4;
    let mut bunches = Vec::<Bunch>::new();
    for (place, alias) in (0..).zip(aliases) {
        let mut latest = bunches.iter_mut().rev().take(MOST_TRIED);
        let suits = |it: &&mut Bunch| {
            it.members.len() < MOST_IN_A_BUNCH && have_same_lanes(&it.hulls, alias)
        };
        let Some(bunch) = latest.find(suits) else {
            bunches.push(Bunch {
                hulls: alias.clone(),
                units: alias[0].units(),
                members: [place].into_iter().collect(),
            });
            continue;
        };
        for (hull, span) in bunch.hulls.iter_mut().zip(alias) {
            (hull.start, hull.end) = (hull.start.min(span.start), hull.end.max(span.end));
        }
        bunch.units += alias[0].units();
        bunch.members.push(place);
    }
    bunches
}
