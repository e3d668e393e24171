//! How a deadline holds once the last line from when it was given has gone.
//!
//! Such a line is its [witness](super::footing) that the cart has never been empty. Without one, the cart's recent past must show
//! that. Every write that ends a line has a [`Trace`]. If the cart has a deadline, it also saves a **step**: which lines it ended,
//! and which it left.
//!
//! The cart can have been empty after a step only if all that the step left was ended by then. So a step is **guarded** if it left
//! a line that is live, or that only guarded steps have ended. Take any point at which the deadline is known to have held. If every
//! trace that was unknown at that point has a guarded step, it still holds. Each step is such a point, so the oldest can go.
//!
//! ```text
//! mug, hat ─┬─ add pen ── remove hat      leaves mug and pen: guarded by the pen
//!           └─ remove mug                 leaves hat, which only a guarded step has ended
//! ```
//!
//! A home works a step out from its own copy. If a replica has more, the write's [review](super::amending) saves an amended one.

use std::collections::BTreeSet;
use std::sync::Arc;

use cartwheel_causal::{
    Assignment, Row, STRING_FIELD, Span, Timestamp, Trace, derived_actor, makes_a_key,
};
use serde::{Deserialize, Serialize};

use super::packed::Packed;
use super::records::{DATING, DEADLINE, FIELDS, Lifetime, Record, is_involved, shown_expiries};
use super::sequence;
use super::signs::{dots_of_lines, ends_a_login};
use super::stamping::lines;
use super::timeline::{Timeline, common, union};
use super::{Calm, Deadline};

/// A new step ends the oldest, until it and those that are left are within both limits.
const MOST_STEPS: usize = 16;
const MOST_BYTES: usize = 4096;
/// A step names no more runs of the lines that it left. Any one of them guards it.
const MOST_RUNS_LEFT: usize = 16;
const MOST_FIELDS: usize = 16;

/// Each row is a set of dots.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Step {
    ended: Packed,
    /// One byte of the hash of each line that it ended, unless they are many or unknown. That is too little to tell a name by.
    fields: Option<Vec<u8>>,
    /// Some of those dots had twins.
    has_twins: bool,
    left: Packed,
    /// The traces that came before it.
    known: Packed,
    /// The deadlines that held until then.
    held: Packed,
}

impl Record for Step {
    const FIELD: &[u8] = DATING;
    const TAG: u8 = b's';
}

/// What a deadline lists, if every write that it has missed must have a trace: the traces and shadows in its writer's row, and a mark of that.
pub(super) fn listed_traces(row: &Row) -> Row {
    let mark = Row::killing([Trace::reserved().dots()]);
    if sequence::has_a_gap(row) {
        return mark;
    }
    // A clear repeats the shadows of a checkout, and not the record that hides its lines.
    let is_whole = |_: &Row| !row.was_emptied_of(&dots_of_lines(&row.hiding_moves()));
    let shadows = Some(row.dead().shadows()).filter(|it| !it.is_empty() && is_whole(it));
    Row::merge_all(&mut [row.traces_of_removals(), shadows.unwrap_or_default(), mark])
}

/// The steps in a row, whose moved lines are hidden.
pub(super) struct Past<'a> {
    row: &'a Row,
    /// The latest first.
    steps: Vec<Numbered>,
}

type Numbered = (Trace, Step);

impl<'a> Past<'a> {
    pub fn of(row: &'a Row) -> Self {
        let steps = Step::all_in(row).filter_map(|(dots, it)| Some((Trace::holding(dots)?, it)));
        let mut steps = Vec::from_iter(steps);
        steps.sort_by_cached_key(|(_, it)| {
            std::cmp::Reverse(it.known.spans().map(Span::units).sum::<u64>())
        });
        Self { row, steps }
    }

    /// Whether the cart has surely had a line ever since a deadline was given. One from before its `last_end` does not count.
    pub fn upholds(&self, dots: Span, deadline: &Lifetime, last_end: Option<Deadline>) -> bool {
        let reserved = Row::killing([Trace::reserved().dots()]);
        if !deadline.hidden.covers(&reserved) {
            return false;
        }
        let listed = deadline.hidden.without(&reserved);
        if last_end.is_none() && sequence::is_unbroken_since(&listed, self.row) {
            return true;
        }
        if self.steps.is_empty() {
            return false;
        }
        let live = lines(self.row).filter(|(_, it)| last_end < Some(Deadline::At(it.made)));
        let live = Row::killing(live.map(|(dots, _)| dots));
        let points = self.steps.iter().filter(|it| it.1.held.has_seen(dots));
        let listed = listed.traces_of_removals();
        (points.map(|it| (&*it.1.known, None)))
            .chain([(&listed, Some(&*deadline.covered))])
            .any(|(known, witnesses)| self.has_had_a_line_since(known, witnesses, &live))
    }

    /// Since a point at which these traces were `known`, and these `witnesses` were live.
    fn has_had_a_line_since(&self, known: &Row, witnesses: Option<&Row>, live: &Row) -> bool {
        let later = self.steps.iter().filter(|it| !known.has_seen(it.0.dots()));
        let explained = Row::killing(later.clone().map(|it| it.0.dots())).merge(known);
        if !explained.covers(&self.row.traces_of_removals()) {
            return false;
        }
        let (mut guarded, mut unguarded) = (Vec::<&Numbered>::new(), Vec::from_iter(later));
        let ended_by = |steps: &[&Numbered]| union(steps.iter().map(|it| &*it.1.ended));
        loop {
            let mut sure = guarded.clone();
            sure.retain(|one| !unguarded.iter().any(|it| self.may_end_twins(one, it)));
            let lasting = ended_by(&sure).without(&ended_by(&unguarded));
            if witnesses.is_some_and(|it| meet(it, &lasting)) {
                return true;
            }
            // A step that had missed an earlier one may have left a line that was gone already.
            let is_guarded = |it: &Step| {
                meet(&it.left, live) || (it.known.covers(known) && meet(&it.left, &lasting))
            };
            let count = guarded.len();
            guarded.extend(unguarded.extract_if(.., |it| is_guarded(&it.1)));
            if unguarded.is_empty() || guarded.len() == count {
                return unguarded.is_empty();
            }
        }
    }

    /// Whether the `other` may have ended another attempt's copy of what `one` ended. A row forgets that two dead dots were twins.
    fn may_end_twins(&self, (trace, one): &Numbered, (its_trace, other): &Numbered) -> bool {
        let are_concurrent =
            !one.known.has_seen(its_trace.dots()) && !other.known.has_seen(trace.dots());
        // The other may have repeated a removal that is lost, and so ended more than it says.
        if !self.row.traces_of_removals().covers(&other.known) {
            return are_concurrent;
        }
        let share_a_field = (one.fields.as_ref().zip(other.fields.as_ref()))
            .is_none_or(|(own, its)| own.iter().any(|it| its.contains(it)));
        let earlier = self
            .steps
            .iter()
            .filter(|it| one.known.has_seen(it.0.dots()));
        let is_no_news = || {
            let earlier = union(earlier.map(|it| &*it.1.ended));
            !one.has_twins && earlier.merge(&one.ended).covers(&other.ended)
        };
        are_concurrent && share_a_field && !is_no_news()
    }

    /// The dots of the steps that must go to make room for one of so many bytes.
    fn overflow(&self, mut bytes: usize) -> Row {
        let kept = self.steps.iter().take(MOST_STEPS - 1).take_while(|it| {
            bytes += it.1.encode().len();
            bytes <= MOST_BYTES
        });
        Step::dots_in(self.row).without(&Row::killing(kept.map(|it| it.0.dots())))
    }
}

fn meet(one: &Row, other: &Row) -> bool {
    one.spans().any(|it| other.has_seen_any(it))
}

impl Step {
    pub fn dots_in(row: &Row) -> Row {
        let records = row.assignments(DATING).map(|(dots, _)| dots);
        Row::killing(records.filter(|it| it.lane.holds_traces()))
    }

    /// That of a `delta` which has `ended` some dots of a `copy`. Moved lines are hidden in both. A write that leaves no line, or
    /// no deadline, has none.
    fn of(copy: &Row, delta: &Row, ended: Row, now: Timestamp) -> Option<Self> {
        let gone = delta.ended();
        let deadlines = Lifetime::all_in(copy).filter(|(dots, _)| !gone.has_seen(*dots));
        let deadlines = Vec::from_iter(deadlines);
        if (deadlines.is_empty() && !delta.has_line(DEADLINE)) || ends_a_login(copy, delta) {
            return None;
        }
        let cart = Calm::of(copy, now)
            .is_none()
            .then(|| Timeline::at(copy, now));
        let showed = (cart.as_ref()).map_or_else(|| dots_of_lines(copy), Timeline::dots_of_lines);
        let left = lines_left(&showed, copy, delta);
        let last_end = cart.and_then(|it| it.last_end()).map(Deadline::At);
        let held = deadlines.iter().filter(|(dots, it)| {
            it.has_witness(copy, last_end) || Past::of(copy).upholds(*dots, it, last_end)
        });
        (!left.is_empty()).then(|| Self {
            fields: fields_of(&ended, copy),
            has_twins: copy.aliased_spans().any(|it| ended.has_seen_any(it)),
            ended: ended.into(),
            left: Row::killing(left.spans().take(MOST_RUNS_LEFT)).into(),
            known: copy.traces_of_removals().into(),
            held: Row::killing(held.map(|it| it.0)).into(),
        })
    }

    /// Takes on what the steps in a `copy` say of the dots that a `delta` ends once more. Those may yet be lost.
    fn repeating(mut self, copy: &Row, delta: &Row) -> Self {
        let again = delta.ended();
        for (_, earlier) in Self::all_in(copy).filter(|(_, it)| meet(&it.ended, &again)) {
            self.ended = self.ended.merge(&common(&earlier.ended, &again)).into();
            self.has_twins |= earlier.has_twins;
            let fields = self
                .fields
                .zip(earlier.fields)
                .map(|(own, its)| Vec::from_iter(BTreeSet::from_iter(own.into_iter().chain(its))));
            self.fields = fields.filter(|it| it.len() <= MOST_FIELDS);
        }
        self
    }

    fn at(&self, dot: Span) -> Row {
        let (timestamp, value) = (Timestamp::default(), &self.encode());
        Row::assigning(DATING, Assignment { timestamp, value }, dot)
    }

    /// Whether a replica's `copy` has something that the step of a `delta` lacks. Moved lines are hidden in both.
    pub fn may_lack(copy: &Row, delta: &Row) -> bool {
        let is_news = || !(copy.traces_of_removals()).covers(&delta.traces_of_removals());
        if !delta.has_traces_of_removals() || delta.has_line(DEADLINE) || !is_news() {
            return false;
        }
        let gone = delta.ended();
        let deadlines = Row::killing(copy.assignments(DEADLINE).map(|it| it.0)).without(&gone);
        let Some((_, step)) = Self::all_in(delta).next() else {
            return !deadlines.is_empty();
        };
        let is_left_out = |(dots, _)| !step.left.has_seen_any(dots) && !gone.has_seen(dots);
        !step.known.covers(&copy.traces_of_removals())
            || !step.held.covers(&deadlines)
            || (step.left.run_count() < MOST_RUNS_LEFT && lines(copy).any(is_left_out))
    }

    /// The amended steps that a home has put among its `outlines`, with the ends of those that they replace.
    pub fn amendments_in(outlines: &Row, before: &Row) -> Row {
        let amendments = Self::all_in(outlines).filter_map(|(dots, step)| {
            let trace = Trace::holding(dots).filter(|it| it.for_amendment() == dots)?;
            (!before.has_seen(dots))
                .then(|| step.at(dots).merge(&Row::killing([trace.for_record()])))
        });
        Row::merge_all(&mut Vec::from_iter(amendments))
    }
}

fn fields_of(dots: &Row, copy: &Row) -> Option<Vec<u8>> {
    let named = || copy.live_stamps().filter(|it| dots.has_seen_any(it.1));
    let hash = |field| {
        derived_actor("cartwheel step", field, 0, None)
            .lane(0)
            .0
            .to_be_bytes()[1]
    };
    // A merge also kills dots that were never lines.
    let are_all_known = || {
        Row::killing(named().map(|it| it.1)).covers(dots) || copy.knows_the_lines_moved_with(dots)
    };
    let lines = || named().map(|it| it.0).filter(|it| makes_a_key(it));
    (lines().count() <= MOST_FIELDS && are_all_known()).then(|| lines().map(hash).collect())
}

/// The lines that a cart has just after a `delta` has ended any. It `showed` these before.
fn lines_left(showed: &Row, copy: &Row, delta: &Row) -> Row {
    let left = showed.without(&delta.ended());
    if !delta.dead().shadows().is_empty() {
        return left;
    }
    // A line that gets a new value is there all along. Of any other, only its stamp says that it came in time.
    let replaced = delta.ended().without(&delta.dead());
    let own = delta.live_stamps().filter(|it| makes_a_key(it.0));
    let own = own.take(MOST_RUNS_LEFT).filter(|(field, dots, stamp)| {
        let has_joined = || stamp.is_some_and(|it| it.born.is_some_and(|born| born < it.made));
        let is_set = || {
            meet(
                &replaced,
                &common(showed, &delta.only_fields([*field].into_iter())),
            )
        };
        !copy.has_seen_any(*dots) && (is_set() || (left.is_empty() && has_joined()))
    });
    left.merge(&Row::killing(own.map(|it| it.1)))
}

fn leaves_a_line(copy: &Row, delta: &Row, now: Timestamp) -> bool {
    // A line that the merge did not see counts as later.
    if ends_a_login(copy, delta) {
        return false;
    }
    if is_involved(copy) && Calm::of(copy, now).is_none() {
        return !lines_left(&Timeline::at(copy, now).dots_of_lines(), copy, delta).is_empty();
    }
    lines(copy).any(|(dots, _)| !delta.has_seen_any(dots))
        || !lines_left(&dots_of_lines(copy), copy, delta).is_empty()
}

/// What a home adds to a write that ends lines.
#[derive(Debug)]
pub struct Tracing {
    trace: Trace,
    ended: Row,
    step: Option<Step>,
}

impl Tracing {
    /// Whether a `delta` ends any line that a `copy` has, or has yet to hear of.
    pub fn is_needed(copy: impl FnOnce() -> Arc<Row>, delta: &Row) -> bool {
        let delta = delta.hiding_moves();
        !delta.ended().is_empty() && lines_ended(&copy().hiding_moves(), &delta, false).is_some()
    }

    /// Gives the row to merge into the `delta`, too. A `copy` that cannot be read is to be empty.
    ///
    /// A delta that `is_a_request` to end lines gets a trace even if they have ended, since that may be on this disk alone.
    pub fn of(
        copy: &Row,
        delta: &Row,
        is_a_request: bool,
        now: Timestamp,
        issue: impl FnOnce() -> Trace,
    ) -> Option<(Self, Row)> {
        let (copy, delta) = (&*copy.hiding_moves(), &*delta.hiding_moves());
        let ended = lines_ended(copy, delta, is_a_request)?;
        let step = (copy.has_line(DEADLINE) || delta.has_line(DEADLINE))
            .then(|| Step::of(copy, delta, ended.clone(), now))
            .flatten()
            .map(|it| match ended.is_empty() {
                true => it.repeating(copy, delta),
                false => it,
            });
        let trace = issue();
        let leaves_a_line = step.is_some() || leaves_a_line(copy, delta, now);
        let mut added = sequence::continuing(copy, delta, (trace, &ended), leaves_a_line)
            .merge(&Row::killing([trace.ending(copy, step.is_some())]));
        if let Some(step) = &step {
            let overflow = Past::of(copy).overflow(step.encode().len());
            added = Row::merge_all(&mut [added, step.at(trace.for_record()), overflow]);
        }
        let ended = step.as_ref().map_or(ended, |it| Row::clone(&it.ended));
        Some((Self { trace, ended, step }, added))
    }

    /// The record for the write's review to save, if the outlines of its copies `before` it say more than its home's did.
    pub fn amendment(&self, before: &Row, delta: &Row, now: Timestamp) -> Option<Row> {
        // Repair may have been quicker than the write.
        if before.has_seen(self.trace.dots().first().span()) || delta.has_line(DEADLINE) {
            return None;
        }
        let mut step = Step::of(before, &delta.hiding_moves(), self.ended.clone(), now)?;
        step.has_twins |= self.step.as_ref().is_some_and(|it| it.has_twins);
        // An outline has no names.
        step.fields = self.step.as_ref().and_then(|it| it.fields.clone());
        (self.step.as_ref() != Some(&step)).then(|| step.at(self.trace.for_amendment()))
    }
}

/// The dots that a `delta` ends in a `copy`, if any of them may be a line's. Moved lines are hidden in both.
fn lines_ended(copy: &Row, delta: &Row, is_a_request: bool) -> Option<Row> {
    let ended = Some(delta.ended()).filter(|it| !it.is_empty())?;
    let is_issued = |it: &Span| it.lane.shadowed().is_none() && !it.lane.holds_a_time();
    let mut ended = Row::killing(ended.without(&copy.ended()).spans().filter(is_issued));
    // An expiry removes nothing, and a string's deadline always holds.
    let sets_a_string = delta.has_line(STRING_FIELD);
    let fields = || {
        FIELDS
            .into_iter()
            .chain(sets_a_string.then_some(STRING_FIELD))
    };
    for row in [copy, delta] {
        if row.last_field() >= Some(STRING_FIELD) {
            ended = fields().fold(ended, |rest, it| rest.without(&row.dots_in(it)));
        }
    }
    // Shadows with no trace might be listed, and hide those of an emptying that is out of sight.
    let is_a_removal = is_a_request || !ended.is_empty() || !copy.covers(&delta.dead().shadows());
    (is_a_removal && shown_expiries(delta).is_none()).then_some(ended)
}
