//! A trial: each removal leaves a **trace**, and one that takes a deadline's last witness but leaves a line saves a **relay**.
//!
//! If a relay names every trace, its deadline's cart has never been empty.
//! Only the model writes these. `journal/traces-of-removals.md` says why.

use cartwheel_causal::{Actor, Lane, Row, Span};

use super::records::Record;

/// Both are in shadow lanes that no sign has. The chain's belongs to no actor.
const SHADOW: u64 = 1 << 63;
const CHAIN: Lane = Lane(SHADOW | (Actor::LANES as u64 - 1));

pub(super) fn all_in(row: &Row) -> Row {
    let is_one = |it: &Span| it.lane.shadowed().is_some() && it.lane.number() == CHAIN.number();
    Row::killing(row.spans().filter(is_one))
}

/// "These deadlines' cart had not been empty, after all the removals that left these traces."
#[derive(serde::Serialize, serde::Deserialize)]
struct Relay {
    deadlines: Row,
    traces: Row,
}

impl Record for Relay {
    const FIELD: &[u8] = super::records::DATING;
    const TAG: u8 = b'r';
}

pub(super) fn vouch_for(deadline: Span, row: &Row) -> bool {
    Relay::all_in(row)
        .any(|(_, it)| it.deadlines.has_seen(deadline) && it.traces.covers(&all_in(row)))
}

/// What a home adds to a delta.
#[cfg(test)]
pub(super) fn of_a_write(
    copy: &Row,
    delta: &Row,
    home: Actor,
    now: cartwheel_causal::Timestamp,
) -> Row {
    use super::records::Lifetime;

    let next = |lane| {
        let end = copy
            .spans()
            .filter(|it| it.lane == lane)
            .map(|it| it.end)
            .max();
        let (start, end) = (end.unwrap_or(0), end.unwrap_or(0) + 1);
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
    let holds =
        |(dots, it): &(Span, Lifetime)| it.has_witness(copy, None) || vouch_for(*dots, copy);
    let leaves_a_line =
        super::timeline::Timeline::at(copy, now).has_line(|(dots, _)| !delta.has_seen_any(dots));
    let after = copy.merge(delta);
    let in_need = Lifetime::all_in(copy)
        .filter(holds)
        .filter(|it| !it.1.has_witness(&after, None));
    let deadlines = Row::killing(in_need.map(|it| it.0));
    if !leaves_a_line || deadlines.is_empty() {
        return trace;
    }
    let traces = all_in(copy).merge(&trace);
    let value = &Relay { deadlines, traces }.encode();
    let lane = cartwheel_causal::derived_actor("cartwheel relay", value, 0, None).lane(0);
    let relay = cartwheel_causal::Assignment {
        timestamp: now,
        value,
    };
    trace.merge(&Row::assigning(
        Relay::FIELD,
        relay,
        Span {
            lane,
            start: 0,
            end: 1,
        },
    ))
}
