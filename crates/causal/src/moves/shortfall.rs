//! Giving a shopper again what corrections have taken too much.
//!
//! Two nodes that correct at once may each take back another of two twins, or of two concurrent sets. And a merge may bring only a set
//! that has just been taken back. A dead dot never lives again, so the next correction gives new units. It records them as a further
//! move, which later corrections treat like any other.

use super::Move;
use crate::graft::derived_actor;
use crate::labels::Kind;
use crate::{Row, Span};

pub(super) const AGAIN: &str = "cartwheel again";

/// New units for each line of which less is `left` than either of the grafts that are `due` has, but no more than has been taken back.
/// Nodes that give them at once give the same.
pub(super) fn units(guest: &Row, moves: &[&Move], due: &[Row; 2], left: &Row) -> Row {
    let brought = Row::merge_all(&mut Vec::from_iter(
        moves.iter().map(|it| it.brought.clone()),
    ));
    let gone = brought.without(left);
    if gone.is_empty() {
        return gone;
    }
    // A line that was lowered to zero comes as a unit and a ticket, and a move does not say which dots are tickets.
    let is_counted = |kind| matches!(kind, Kind::Units | Kind::Tickets);
    let due = due.each_ref().map(|it| it.of_kinds(is_counted));
    let units = left.of_kinds(|kind| kind == Kind::Units);
    let left = (due.iter()).fold(units, |all, it| all.merge(&super::among(it, left)));
    let line = |(field, quantity): (&[u8], u64)| {
        let count = (quantity.checked_sub(left.quantity(field)))?.min(gone.quantity(field));
        let name = [&moves[0].guest, &moves[0].cart, field].concat();
        let lane = derived_actor(AGAIN, &name, 0, None).lane(0);
        let used = [&brought, guest].map(|row| Some(row.runs_of(lane.actor()).last()?.span.end));
        let start = used.into_iter().flatten().max().unwrap_or(0);
        let end = start.saturating_add(count).min(Span::LIMIT);
        (start < end).then(|| Row::live(field, Span { lane, start, end }))
    };
    let lines = due.iter().flat_map(Row::items).filter_map(line);
    Row::merge_all(&mut Vec::from_iter(lines))
}

/// The row with a further move, which has moved nothing and brought these units `again`. It repeats what the others have brought
/// in those lines, so that the new units stand in for that if the others are closed first.
pub(super) fn record(again: &Row, moves: &[&Move]) -> Row {
    let last = moves.iter().max_by_key(|it| it.made);
    let Some(last) = last.filter(|_| !again.is_empty()) else {
        return Row::default();
    };
    let fields = || again.lines().map(|line| line.field);
    let brought = moves.iter().map(|it| it.brought.only_fields(fields()));
    last.sequel(brought.fold(again.clone(), |all, it| all.merge(&it)))
        .at_its_own_dot()
}
