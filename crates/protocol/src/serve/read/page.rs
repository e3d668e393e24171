//! Making the client's answer out of the replicas' copies.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Dot, Row};
use cartwheel_ring::Space;

use crate::store::Page;
use crate::{Found, Moment, Read, Source};

/// The answer, from the merged row in both its forms and the replicas' pages, with the dot of each value.
///
/// An object's page ends where the shortest of theirs does. Up to there, a version that is live in the
/// merge is live on some replica and within that replica's page, so its value is at hand. If all
/// of one replica's page is dead in the merge, the answer may have a `next` and no version.
pub(in crate::serve) fn answer(
    read: &Read,
    whole: Arc<Row>,
    encoded: Bytes,
    copies: &[Page],
    degraded: bool,
) -> (Found, Vec<(Dot, Bytes)>) {
    if read.key.space() == Space::Cart {
        return (of_cart(encoded, whole, degraded), Vec::new());
    }
    let whole = whole.versions_left(&read.page);
    let value_of = |dot: Dot| {
        let mut versions = copies.iter().filter_map(|copy| {
            let place = copy.values.binary_search_by_key(&dot, |(dot, _)| *dot);
            Some((copy, &copy.values[place.ok()?]))
        });
        let (_, first) = versions.clone().next()?;
        if versions.clone().skip(1).all(|(_, other)| other == first) {
            return Some(first);
        }
        // Two puts have this dot. A repair with the hash of one and the value of the other would lose a value.
        let is_meant =
            |copy: &Page| Row::decode(&copy.row).is_ok_and(|it| it.agrees_on(&whole, dot));
        Some(
            versions
                .find(|(copy, _)| is_meant(copy))
                .map_or(first, |it| it.1),
        )
    };
    let end = copies.iter().filter_map(|copy| copy.until).min();
    let (mut values, mut next) = (Vec::new(), None);
    for dot in whole.live_dots(read.page.from) {
        match value_of(dot).filter(|_| end.is_none_or(|end| dot < end)) {
            Some(version) => values.push(version.clone()),
            None => {
                next = Some(dot);
                break;
            }
        }
    }
    let (page, bare) = (
        whole.page(read.page.from, next),
        values.iter().map(|(_, value)| value.clone()).collect(),
    );
    (
        Found {
            values: bare,
            next: next.map(|until| whole.cursor_after(&read.page, until)),
            ..of_row(page.encode().into(), Arc::new(page), degraded)
        },
        values,
    )
}

pub(crate) fn of_cart(encoded: Bytes, whole: Arc<Row>, degraded: bool) -> Found {
    // Each copy may have had only one of two removals.
    match whole.ending_reprieves() {
        Some(ended) => of_row(ended.encode().into(), Arc::new(ended), degraded),
        None => of_row(encoded, whole, degraded),
    }
}

fn of_row(encoded: Bytes, whole: Arc<Row>, degraded: bool) -> Found {
    Found {
        row: encoded,
        decoded: whole,
        values: Vec::new(),
        next: None,
        degraded,
        source: Source::FitCopy,
        voters: Default::default(),
        passed_over_an_owner: false,
        remains: None,
        spent: None,
        basis: None,
        unheard: 0,
        attempts: Default::default(),
        moment: Moment::default(),
        records: Default::default(),
    }
}
