//! How a deadline learns that its cart may have been emptied out of its sight.
//!
//! A write that reaches most owners can be wrong about its cart only because of one that did not. That one knows it, and **flags**
//! the lines that it ends and the deadline that it gives. Any write that kills a deadline saves a **drop** on it. A deadline lists the
//! [`Sign`]s that are no news to it, and [any other](super::footing) limits what it takes.
//!
//! A degraded deadline also **notes its end**, in a run of dead dots that is as long as the latest such end. That outlasts its drop, and
//! bounds what a deadline which has missed it may have to wait for.
//!
//! A blank deadline that replaces blank ones leaves no sign on them, so any number of requests to an empty cart come to the same as one.

use std::borrow::Cow;
use std::sync::LazyLock;

use cartwheel_causal::{
    Allocation, Context, Lane, Row, STRING_FIELD, Sign, Span, Timestamp, derived_actor,
};

use super::records::{
    DATING, DEADLINE, Deadline, IDLE, Lifetime, Record, is_expiry_field, is_involved, later,
};
use super::stamping::lines;
use super::timeline::{Timeline, common};

/// A write's delta, with drops on the deadlines that it kills.
pub fn with_signs(mut delta: Row, context: Option<&Context>) -> Row {
    if let Some(context) = context.filter(|it| it.last_field().is_some_and(is_expiry_field)) {
        let context = signed_part(context, &delta);
        let others = context.without_fields([DEADLINE, IDLE]).dots();
        let killed = common(&context.dots().without(&others), &delta.dead());
        delta = delta.merge(&Sign::Drop.on(&killed));
    }
    delta
}

/// The part of a write's context on which it may leave signs.
fn signed_part<'a>(context: &'a Context, delta: &Row) -> Cow<'a, Context> {
    let renews_a_blank = |(_, it): (_, Lifetime)| it.is_blank() && it.first().is_some();
    match context.has_field(IDLE) && Lifetime::all_in(delta).any(renews_a_blank) {
        true => Cow::Owned(context.without_fields([DATING, IDLE])),
        false => Cow::Borrowed(context),
    }
}

/// What a merge saves with its last write if that empties the guest's cart, which it leaves as `row`: the end of the old deadline.
/// The write's review finds any that the merge has not read, but its node may not live to save that. So a flag shakes those.
///
/// The flag is on a dot that only counts the logins. One on the moved lines might also be on dots that this row has never had, and no
/// later deadline could list that.
pub fn after_a_login(row: &Row, now: Timestamp) -> Row {
    let dropped = Timeline::at(row, now).older_than_every_line();
    let lane = lane_of_logins();
    let earlier = row
        .spans()
        .find(|it| it.lane == lane)
        .map_or(0, |it| it.end);
    let (start, end) = (0, (earlier + 1).min(Span::LIMIT));
    let logins = Row::killing([Span { lane, start, end }]);
    Row::merge_all(&mut [
        Sign::Drop.on(&dropped),
        Sign::Flag.on(&logins),
        dropped,
        logins,
    ])
}

fn lane_of_logins() -> Lane {
    derived_actor("cartwheel logins", &[], 0, None).lane(0)
}

/// Whether a `delta` is such a last write. A clear only repeats those that came before it.
pub(super) fn ends_a_login(copy: &Row, delta: &Row) -> bool {
    static LANE: LazyLock<Lane> = LazyLock::new(lane_of_logins);
    let logins = delta.spans().find(|it| it.lane == *LANE);
    logins.is_some_and(|it| delta.has_moves() || !copy.has_seen(it))
}

/// What a write has yet to save, if most owners may have missed it.
pub fn flags(delta: &Row, context: Option<&Context>, allocation: &Allocation) -> Row {
    if delta.has_line(STRING_FIELD) {
        return Row::default();
    }
    let mut dots = given(delta, allocation);
    if let Some(context) = context {
        let context = signed_part(context, delta);
        let seen = context.dots().without(&context.dead());
        dots = dots.merge(&common(&seen, &delta.hiding_moves().ended()).seen());
    }
    if delta.has_moves() {
        dots = dots.merge(&dots_of_lines(delta));
    }
    Sign::Flag.on(&dots).without(delta)
}

/// What a write that began `now` has yet to save of its own deadlines, if most owners may have missed it.
pub fn noting_ends(delta: &Row, allocation: &Allocation, now: Timestamp) -> Row {
    let own = Lifetime::all_in(delta).filter(|it| allocation.spans.contains(&it.0));
    let ends = own
        .filter(|_| !delta.has_line(STRING_FIELD))
        .map(|(_, it)| match it.until {
            Deadline::At(end) => end,
            Deadline::After(lifetime) => later(now, lifetime),
            Deadline::Never => Timestamp(u64::MAX),
        });
    Row::killing(ends.max().map(|end| Span {
        lane: Lane::NOTED_ENDS,
        start: 0,
        end: end.0.div_ceil(1000).clamp(1, Span::LIMIT),
    }))
}

/// No degraded deadline that a row has had was to end later. `None` if none has noted its end, or one was never to.
pub(super) fn latest_noted_end(row: &Row) -> Option<Deadline> {
    let mut low = row.spans().take_while(|it| it.lane <= Lane::NOTED_ENDS);
    let noted = low.find(|it| it.lane == Lane::NOTED_ENDS && it.end < Span::LIMIT)?;
    Some(Deadline::At(Timestamp(noted.end * 1000)))
}

/// The dots of a write's own deadlines, as dead. One that saw no cart takes no line, so its flag would only shake the others.
fn given(delta: &Row, allocation: &Allocation) -> Row {
    let own = Lifetime::all_in(delta)
        .filter(|(dots, it)| allocation.spans.contains(dots) && !it.is_blank());
    Row::killing(own.map(|(dots, _)| dots))
}

/// The dots that make a key exist, as dead.
pub fn dots_of_lines(row: &Row) -> Row {
    Row::killing(lines(row).map(|(dots, _)| dots))
}

/// With the traces and shadows, which a deadline lists likewise.
pub(super) fn all_in(row: &Row) -> Row {
    (Sign::Flag.all_in(row).merge(&Sign::Drop.all_in(row)))
        .merge(&row.traces_of_removals())
        .merge(&row.shadows())
}

/// The signs that can tell a deadline nothing new, if its writer has this row, in which moved lines are hidden.
///
/// Among them are the drops that the deadlines which it replaces may yet get. A flag that is also on a live line is not, since it
/// would look the same once that line had been removed.
pub(super) fn settled(row: &Row) -> Row {
    let (flags, drops) = (Sign::Flag.all_in(row), Sign::Drop.all_in(row));
    if flags.is_empty() && drops.is_empty() && !is_involved(row) {
        return Row::default();
    }
    let drops = drops.merge(&Sign::Drop.on(&row.dots_in(DEADLINE)));
    let drops = Sign::Drop.only_on(&drops, row, &Row::default());
    match flags.is_empty() {
        true => drops,
        false => (Sign::Flag.only_on(&flags, row, &dots_of_lines(row))).merge(&drops),
    }
}
