//! A trial: each removal leaves a **trace**, and one that has seen all others and leaves a line lengthens a **chain**.
//!
//! If the chain has grown by as much as the traces since a deadline was given, its cart has never been empty since.
//! Only the model writes these. `journal/traces-of-removals.md` says why.

use cartwheel_causal::{Actor, Lane, Row, Span};

use super::records::Lifetime;

/// Both are in shadow lanes that no sign has. The chain's belongs to no actor.
const SHADOW: u64 = 1 << 63;
const CHAIN: Lane = Lane(SHADOW | (Actor::LANES as u64 - 1));

pub(super) fn all_in(row: &Row) -> Row {
    let is_one = |it: &Span| it.lane.shadowed().is_some() && it.lane.number() == CHAIN.number();
    Row::killing(row.spans().filter(is_one))
}

/// The traces and links that a row has beyond those that a deadline lists.
fn since(deadline: &Lifetime, row: &Row) -> [u64; 2] {
    let news = all_in(row).without(&deadline.hidden);
    [false, true].map(|is_chain| {
        let spans = news.spans().filter(|it| (it.lane == CHAIN) == is_chain);
        spans.map(Span::units).sum()
    })
}

pub(super) fn vouch_for(deadline: &Lifetime, row: &Row) -> bool {
    let [traces, links] = since(deadline, row);
    links > 0 && links == traces
}

/// What a home adds to a delta.
#[cfg(test)]
pub(super) fn of_a_write(
    copy: &Row,
    delta: &Row,
    home: Actor,
    now: cartwheel_causal::Timestamp,
) -> Row {
    use super::records::Record;

    let next = |lane| {
        let end = copy
            .spans()
            .filter(|it| it.lane == lane)
            .map(|it| it.end)
            .max();
        let (start, end) = (0, end.unwrap_or(0) + 1);
        Row::killing([Span { lane, start, end }])
    };
    let killed = Row::killing(
        delta
            .dead()
            .spans()
            .filter(|it| it.lane.shadowed().is_none()),
    );
    let records = copy.only_fields(super::records::FIELDS.into_iter());
    if killed.without(&records).is_empty() {
        return Row::default();
    }
    let trace = next(Lane(SHADOW | home.lane(CHAIN.number()).0));
    let is_unbroken = |(_, it): (Span, Lifetime)| {
        let [traces, links] = since(&it, copy);
        traces == links && !it.is_orphan(copy, None)
    };
    let leaves_a_line =
        super::timeline::Timeline::at(copy, now).has_line(|(dots, _)| !delta.has_seen_any(dots));
    match leaves_a_line && Lifetime::all_in(copy).any(is_unbroken) {
        true => trace.merge(&next(CHAIN)),
        false => trace,
    }
}
