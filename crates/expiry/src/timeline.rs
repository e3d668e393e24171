//! Which of a cart's lines have expired. It depends only on the row and the time.
//!
//! A deadline takes a line if its writer saw that line, or if it was given to the line's cart and the line was
//! made before it passed. A retried write counts as made with its last attempt.
//!
//! Each deadline is a stretch of time, and stretches that touch form one **spell**. The cart expires at the end of each
//! spell. So a renewal that turns up late undoes an expiry just by being merged, if it was made in time:
//!
//! ```text
//! first deadline    |────────|                 mug
//! a new cart                     |────────|    pen     the mug has expired
//! a late renewal          |──────────────────────|     one spell: both live
//! ```
//!
//! A cart that is filled after it was emptied has a new birth. So it takes no deadline from before, even one that the removal
//! did not see. A deadline that was given to a cart out of sight saw nothing, so it can lengthen a spell and takes no line by itself.

use std::borrow::{Borrow, Cow};
use std::collections::BTreeSet;

use cartwheel_causal::{Assignment, Dot, Row, STRING_FIELD, Span, Stamp, Taking, Timestamp};

use super::records::{
    Addendum, DEADLINE, DESTROYED, Dating, FIELDS, IDLE, Lapse, Lifetime, PAST, PIN, Record,
    SIGHTING, is_expiry_field, is_involved,
};
use super::signs;
use super::spell::{Spell, State, spells_of};
use super::stamping::{birth_to_join, latest_birth, lines};
use super::steps::Step;
use super::{Calm, Clocks, Deadline, Moment};

/// While nothing can be destroyed, a cart may expire again and again. It keeps the records of this many spells, and the
/// later ones hide what the earlier ones did.
const MOST_PAST_SPELLS: usize = 8;

/// A cart's records, as they stand at one time.
pub struct Timeline<'a> {
    /// Lines that have been moved or checked out are hidden in it, and are no deadline's to take.
    row: Cow<'a, Row>,
    /// The row before that, if it has any.
    with_moves: Option<&'a Row>,
    /// In order.
    spells: Vec<Spell>,
    lapses: Vec<(Span, Lapse)>,
    /// The dots that the spells which are over have taken.
    hidden: Row,
    /// The row with those dead, if there are any.
    left: Option<Row>,
}

/// The times at which a sweep has something to do to a stored copy, in order.
pub fn falls_due(copy: &Row) -> Vec<Timestamp> {
    if !is_involved(copy) {
        return Vec::from_iter(copy.first_merge_due());
    }
    if let Some(calm) = Calm::of(copy, Timestamp(0)).filter(|_| copy.first_merge_due().is_none()) {
        return Vec::from_iter(Some(calm.next_end).filter(|it| it.0 < u64::MAX));
    }
    times_due(copy)
}

pub(super) fn times_due(copy: &Row) -> Vec<Timestamp> {
    let timeline = Timeline::at(copy, Timestamp(0));
    let mut times = Vec::from_iter(timeline.spells.iter().filter_map(Spell::falls_due));
    if timeline.spells.is_empty() && !timeline.spent_records(&Row::default()).is_empty() {
        times.push(Timestamp(0));
    }
    times.extend(copy.has_moves().then_some(Timestamp(0)));
    times.extend(Taking::first_due(copy));
    times.extend(copy.first_merge_due());
    times.sort_unstable();
    times.dedup();
    times
}

/// A stored copy, less what it shows to have expired without any clock's help.
pub fn unexpired(copy: &Row) -> Row {
    Timeline::at(copy, Timestamp(0)).shown()
}

impl<'a> Timeline<'a> {
    /// Every time before `now` has truly passed.
    pub fn at(row: &'a Row, now: Timestamp) -> Self {
        let timeline = Self::before_any_time(row);
        // A lapse shows that its time has passed, and so does a deadline that was given after it.
        let after_lapses = timeline.lapses.iter().map(|(_, it)| just_after(it.time));
        let beginnings = timeline.spells.iter().skip(1).map(|spell| spell.since);
        let now = after_lapses.chain(beginnings).fold(now, Ord::max);
        timeline.advancing_to(now)
    }

    /// The same, as if no time after `now` had passed.
    pub fn as_of(row: &'a Row, now: Timestamp) -> Self {
        Self::before_any_time(row).advancing_to(now)
    }

    fn before_any_time(stored: &'a Row) -> Self {
        let row = stored.hiding_moves();
        Self {
            with_moves: Some(stored).filter(|row| row.hides_lines()),
            spells: spells_of(&row),
            lapses: Lapse::all_in(stored).collect(),
            hidden: Row::default(),
            left: None,
            row,
        }
    }

    fn advancing_to(mut self, now: Timestamp) -> Self {
        for place in 0..self.spells.len() {
            let (spell, later) = (&self.spells[place], &self.spells[place + 1..]);
            self.spells[place].state = match spell.until.time().filter(|end| *end < now) {
                _ if spell.is_blank() => State::Idle,
                // Even one that takes nothing here stays, for the lines that are out of sight.
                Some(end) => {
                    // A later deadline's writer was shown these, or their twins, and was told that they would live.
                    let renewed = self.row.and_twins(&union(later.iter().map(Spell::renewed)));
                    self.hide(&self.taken_by(spell, end).without(&renewed));
                    State::Over
                }
                None if self.counts(spell, |_| true) || self.has_lapsed(spell) => State::Running,
                None => State::Idle,
            };
        }
        self
    }

    fn has_lapsed(&self, spell: &Spell) -> bool {
        (self.lapses.iter()).any(|(_, lapse)| Deadline::At(lapse.time) == spell.until)
    }

    fn left(&self) -> &Row {
        self.left.as_ref().unwrap_or(&self.row)
    }

    /// A lowering is hidden when all that it saw is, whenever it was made. Without it, units that are left would show a
    /// larger quantity. The tickets that a removal of the hidden units would excuse are hidden too.
    fn hide(&mut self, dots: &Row) {
        let lowerings = self.row.bookkeeping();
        self.hidden = self.hidden.merge(&dots.without(&lowerings));
        let mut left = self.row.merge(&self.hidden);
        if !lowerings.is_empty() {
            self.hidden =
                (self.hidden.merge(&left.idle_lowerings())).merge(&left.excused_tickets());
            left = left.merge(&self.hidden);
        }
        self.left = Some(left);
    }

    /// Whether the cart has a line that the spell was given to, among those that are `heeded`, or is about to receive one.
    fn counts(&self, spell: &Spell, is_heeded: impl Fn((Span, Stamp)) -> bool) -> bool {
        let is_under_it = |(_, it): (Span, Stamp)| spell.is_for(it.born.unwrap_or(it.made));
        lines(self.left()).any(|line| is_under_it(line) && is_heeded(line))
            || !spell.covered().without(&self.row).is_empty()
    }

    /// The live dots of the lines that show, as dead.
    fn in_shown_lines(&self) -> Row {
        let is_a_record = |field| is_expiry_field(field) && FIELDS.contains(&field);
        let shown = self.left().live_stamps().filter(|it| !is_a_record(it.0));
        Row::killing(shown.map(|it| it.1)).merge(&self.left().bookkeeping())
    }

    /// The dots that came before the end of a spell, and are under it.
    fn taken_by(&self, spell: &Spell, end: Timestamp) -> Row {
        let is_for = |it: Stamp| spell.is_for(it.born.unwrap_or(it.made));
        // A line whose writer could see no cart has joined the one that was there.
        let lapses = self.lapses.iter().filter(|(_, lapse)| lapse.time <= end);
        // A lapse also names what earlier spells took.
        let earlier = || union(spell.lifetimes().map(|it| &*it.hidden)).merge(&self.hidden);
        let had_lines = lapses
            .clone()
            .any(|(_, it)| it.time == end && !it.hidden.without(&earlier()).is_empty());
        let first = lines(self.left())
            .filter(|it| is_for(it.1))
            .map(|it| it.1.made);
        let first = first.chain(had_lines.then_some(spell.since)).min();
        let has_joined =
            |it: Stamp| it.born.is_none() && first.is_some_and(|first| first <= it.made);
        let sure_end = spell.sure_end();
        let was_under_it = |Stamp { made, born, .. }| {
            let was_for = |it: &Lifetime| !it.is_blank() && it.was_given_to(born.unwrap_or(made));
            Deadline::At(made) <= sure_end && spell.lifetimes().any(was_for)
        };
        let (mut in_time, mut foreign, mut amended) = (Vec::new(), Vec::new(), Vec::new());
        let (has_twins, mut late) = (self.left().aliases().next().is_some(), Vec::new());
        for (field, span, stamp) in self.left().live_stamps() {
            let Some(stamp) = stamp else { continue };
            // A string may be a login, which must end.
            late.extend((has_twins && end < stamp.made && field != STRING_FIELD).then_some(span));
            amended.extend((stamp.is_amended && !was_under_it(stamp)).then_some(span));
            if !is_for(stamp) && !has_joined(stamp) {
                foreign.push(span);
            } else if spell.is_in_time(stamp) {
                in_time.push(span);
            }
        }
        // What has been shown as expired stays so, unless that was by a stamp which had yet to be amended.
        let expired =
            (spell.lifetimes().map(|it| &*it.hidden)).chain(lapses.map(|(_, it)| &it.hidden));
        let expired = union(expired).without(&Row::killing(amended));
        let expired = expired.without(&signs::all_in(&expired));

        // A plain `SET` drops the deadline, also for a later string that was to keep it and could not see that `SET`.
        let strings = || self.left().assignments(STRING_FIELD);
        let first_among = |dots: &Row| {
            strings()
                .filter(|it| meets(dots, it.0))
                .map(|it| it.1)
                .min()
        };
        let plain = first_among(&Row::killing(foreign));
        let spared = strings().filter(|(_, string)| plain.is_some_and(|plain| plain < *string));
        let in_time = Row::killing(in_time).without(&Row::killing(spared.map(|(dots, _)| dots)));
        // Twins end together, and the later attempt may be the only one that was answered.
        let in_time = in_time.without(&self.left().and_twins(&Row::killing(late)));
        let mut taken = Row::merge_all(&mut [spell.covered(), in_time, expired]);
        // But an earlier one, which a `SET` could not see and so could not replace, must not show again.
        let is_taken = |(dots, _): &(Span, Assignment)| meets(&taken, *dots);
        let latest = strings().filter(is_taken).map(|(_, it)| it).max();
        if spell.lifetimes().all(|it| it.is_ordered) {
            let earlier = strings().filter(|(_, string)| Some(*string) < latest);
            taken = taken.merge(&Row::killing(earlier.map(|(dots, _)| dots)));
        }
        taken.without(&self.row.only_fields(FIELDS.into_iter()))
    }

    /// The stamp of a line that is made at `now` or a little later, beside those that show and are `heeded`.
    pub(super) fn stamp(&self, now: Timestamp, is_heeded: impl Fn((Span, Stamp)) -> bool) -> Stamp {
        let made = now.max(self.last_end().map_or(now, just_after));
        let joined = self.joined(is_heeded).map(|born| born.max(self.rebirth()));
        Stamp {
            made,
            born: Some(joined.unwrap_or_else(|| self.new_birth(made))),
            is_amended: false,
            name: None,
        }
    }

    /// The birth that a new line takes from those that show and are `heeded`.
    pub(super) fn joined(&self, is_heeded: impl Fn((Span, Stamp)) -> bool) -> Option<Timestamp> {
        let (heeded, running) = (
            || lines(self.left()).filter(|it| is_heeded(*it)),
            self.running(),
        );
        birth_to_join(heeded, |born| running.is_some_and(|it| it.is_for(born)))
    }

    /// A write that joins the cart which shows takes no earlier birth than this.
    fn rebirth(&self) -> Timestamp {
        let lifetimes = self.running().into_iter().flat_map(Spell::lifetimes);
        let births = lifetimes
            .filter(|it| !it.is_blank())
            .filter_map(|it| it.rebirth(&self.row));
        births.max().unwrap_or_default()
    }

    /// The first time from `born` on that is the birth of no cart with a deadline.
    fn new_birth(&self, mut born: Timestamp) -> Timestamp {
        let lifetimes = self.spells.iter().flat_map(Spell::lifetimes);
        born = lifetimes.map(|it| it.born_before).fold(born, Ord::max);
        while born < just_after(born) && self.spells.iter().any(|it| it.is_for(born)) {
            born = just_after(born);
        }
        born
    }

    /// The last spell, unless it is over.
    fn coming(&self) -> Option<&Spell> {
        self.spells.last().filter(|it| it.state != State::Over)
    }

    /// The dots of its deadlines, as dead.
    pub(super) fn yet_to_pass(&self) -> Row {
        Row::killing(self.coming().into_iter().flat_map(Spell::dots))
    }

    /// Whether a deadline that has yet to pass was given to the cart that a stamp names.
    pub(super) fn would_take(&self, stamp: Stamp) -> bool {
        (self.coming().zip(stamp.born)).is_some_and(|(spell, born)| spell.is_for(born))
    }

    pub(super) fn names(&self, dots: Span) -> bool {
        self.spells.iter().any(|spell| spell.names(dots))
    }

    /// Those that show, as dead.
    pub(super) fn dots_of_lines(&self) -> Row {
        signs::dots_of_lines(self.left())
    }

    pub(super) fn has_line(&self, is_wanted: impl Fn((Span, Stamp)) -> bool) -> bool {
        lines(self.left()).any(is_wanted)
    }

    /// The deadlines that are to end if the cart has no line that is `heeded`, as dead. None that has passed is among them, since
    /// lines that are out of sight would come back, and none that could only keep such lines.
    pub(super) fn dropped_with(&self, is_heeded: impl Fn((Span, Stamp)) -> bool) -> Row {
        let is_empty = !self.has_line(&is_heeded);
        let spell = self
            .coming()
            .filter(|it| is_empty && !self.counts(it, &is_heeded));
        dropping(spell)
    }

    /// The same, if the cart has no line from when any of them was given.
    pub(super) fn older_than_every_line(&self) -> Row {
        dropping(self.coming().filter(|_| !self.has_a_line_of_its_deadline()))
    }

    /// Whether the cart has a line from when a deadline was given that has yet to pass. No removal may then drop that.
    pub fn has_a_line_of_its_deadline(&self) -> bool {
        let has_witness =
            |it: &Lifetime| it.has_witness(&self.row, self.last_end().map(Deadline::At));
        self.coming()
            .is_some_and(|it| it.lifetimes().any(has_witness))
    }

    fn ends(&self) -> impl DoubleEndedIterator<Item = Timestamp> {
        let over = self.spells.iter().filter(|it| it.state == State::Over);
        over.filter_map(|spell| spell.until.time())
    }

    /// The last deadline that has passed.
    pub fn last_end(&self) -> Option<Timestamp> {
        self.ends().next_back()
    }

    /// The record that would make the last expiry hold for every reader, unless the row has one.
    pub fn missing_lapse(&self) -> Option<Lapse> {
        let time = self.last_end()?;
        let hidden = self.hidden.without(&self.row.ended());
        let is_missing = self.lapses.iter().all(|(_, lapse)| lapse.time != time)
            || !self.has_lapses_for(&hidden);
        is_missing.then_some(Lapse { time, hidden })
    }

    /// Any dot that no lapse names might show again, if a flag turned up.
    fn has_lapses_for(&self, hidden: &Row) -> bool {
        let named = || union(self.lapses.iter().map(|(_, it)| it.hidden.clone()));
        hidden.dead().without(&named()).is_empty()
    }

    /// Whether any line has outlived the last deadline that has passed.
    pub fn has_survivors(&self) -> bool {
        self.last_end().is_some() && self.has_line(|_| true)
    }

    /// The spell whose deadline a read shows, which is the one that is to take any of its lines. Only the latest string shows.
    fn running(&self) -> Option<&Spell> {
        let spell = self.spells.last().filter(|it| it.state == State::Running)?;
        let (left, strings) = (self.left(), self.left().dots_in(STRING_FIELD));
        let is_string = |(dots, _): &(Span, Stamp)| strings.has_seen(*dots);
        let latest_string = latest_birth(lines(left).filter(is_string));
        let others = lines(left).filter(|it| !is_string(it));
        let mut births = (others
            .map(|(_, it)| it.born.unwrap_or(it.made))
            .chain(latest_string))
        .peekable();
        (births.peek().is_none() || births.any(|born| spell.is_for(born))).then_some(spell)
    }

    /// The dots of the deadlines that ended by `time`, and of the other records about them.
    fn records_until(&self, time: Timestamp) -> Vec<Span> {
        let is_past = |it: &&Spell| it.state == State::Over && it.until <= Deadline::At(time);
        let later = self.spells.iter().filter(|spell| !is_past(spell));
        let lapses = self.lapses.iter().filter(|(_, lapse)| lapse.time <= time);
        let past = || self.spells.iter().filter(is_past);
        (past().flat_map(Spell::dots))
            .chain(
                past()
                    .flat_map(Spell::lifetimes)
                    .filter_map(|it| it.first().map(Dot::span)),
            )
            .chain(self.datings_apart_from(&Row::killing(later.flat_map(Spell::dots))))
            .chain(lapses.map(|(dots, _)| *dots))
            .collect()
    }

    /// The row as a client is to see it.
    ///
    /// Hidden lines are shown as superseded. So a write that replaces or removes their field ends them for good, and no
    /// other write touches them. The only live deadlines are those that count.
    pub fn shown(&self) -> Row {
        let running = self.running().into_iter().flat_map(Spell::dots);
        let deadlines = self.row.only_fields([DEADLINE].into_iter());
        let past = self.last_end().map(|end| self.records_until(end));
        let forgotten = self.ends().nth_back(MOST_PAST_SPELLS);
        let forgotten = forgotten.map(|end| self.records_until(end));
        let idle = match Row::killing(running) {
            running if running.is_empty() => deadlines.without(&deadlines.dead()),
            running => Row::killing(deadlines.live_spans()).without(&running),
        };
        let shown = Row::merge_all(&mut [
            self.row.superseding_each(&self.hidden),
            idle.superseded_in(IDLE),
            Row::killing(past.unwrap_or_default()).superseded_in(PAST),
            Row::killing(forgotten.unwrap_or_default()),
        ]);
        // Hiding a twin ends the other too, which no copy may have. A checkout would wait for that if its context named it.
        let absent = Row::killing(self.row.aliased_spans()).without(&self.row);
        match absent.is_empty() {
            true => shown,
            false => (shown.before(&absent).stamped_as_in(&shown))
                .with_receipts(shown.receipts().clone()),
        }
    }

    /// A blank deadline, if a write has no other kind to replace.
    fn only_blank(&self) -> Option<Dot> {
        let blanks = self.spells.iter().filter(|it| it.is_blank());
        let mut dots = Vec::from_iter(blanks.flat_map(Spell::dots));
        let first = dots.first()?.first();
        dots.extend(
            self.last_end()
                .into_iter()
                .flat_map(|end| self.records_until(end)),
        );
        let deadlines = self.row.only_fields([DEADLINE].into_iter());
        let others = deadlines
            .without(&deadlines.dead())
            .without(&Row::killing(dots));
        others.is_empty().then_some(first)
    }

    /// What a write with the context of [`Self::shown`] goes by.
    pub fn moment(&self, clocks: Option<Clocks>) -> Moment {
        let now = Deadline::At(clocks.map_or(Timestamp(0), |clocks| clocks.earliest));
        let lasts = |spell: &&Spell| match spell.state {
            State::Idle => now <= spell.until,
            State::Running => true,
            State::Over => false,
        };
        let next_end = |spell: &Spell| {
            let end = spell.sure_end().time().filter(|_| !spell.is_blank());
            end.unwrap_or(Timestamp(u64::MAX))
        };
        let running = self.running();
        let births =
            BTreeSet::from_iter(lines(self.left()).map(|(_, it)| it.born.unwrap_or(it.made)));
        Moment {
            clocks,
            agreed_before: Timestamp(0),
            since: self.spells.last().filter(lasts).map(|spell| spell.since),
            next_end: self
                .spells
                .iter()
                .filter(|it| it.state != State::Over)
                .map(next_end)
                .min(),
            last_until: self.spells.iter().map(|it| it.until).max(),
            lapsed: self.last_end(),
            new_birth: self.new_birth(clocks.map_or(Timestamp(0), |it| it.latest)),
            may_lack_the_cart: false,
            misses_an_owner: false,
            spares_unseen_carts: false,
            settled: Some(signs::settled(&self.row))
                .filter(|it| !it.is_empty())
                .map(Box::new),
            blank: births.is_empty().then(|| self.only_blank()).flatten(),
            rebirth: self.rebirth(),
            births_with_a_deadline: Vec::from_iter(
                (births.iter().copied()).filter(|born| running.is_some_and(|it| it.is_for(*born))),
            ),
            shown: Some(Box::new((self.in_shown_lines(), Vec::from_iter(births)))),
            hidden: self.hidden.clone(),
            hidden_bytes: match self.hidden.is_empty() {
                true => 0,
                false => common(&self.row, &self.hidden).cart_bytes(),
            },
            with_moves: self.with_moves.cloned().map(Box::new),
            deferred: None,
        }
    }

    /// The write that destroys what is hidden, and drops the idle deadlines that were given before `horizon`. The
    /// timeline must be [that of](Self::as_of) `horizon`.
    pub fn destruction(&self, horizon: Timestamp) -> Option<Row> {
        let is_spent = |spell: &&Spell| match spell.state {
            State::Idle => spell.falls_due().is_some_and(|due| due < horizon) && spell.is_dated(),
            State::Running => false,
            State::Over => true,
        };
        let is_over = |spell: &&Spell| spell.state == State::Over;
        let over = Row::killing(self.spells.iter().filter(is_over).flat_map(Spell::dots));
        let spent = Row::killing(self.spells.iter().filter(is_spent).flat_map(Spell::dots));
        let mut dead = self.hidden.merge(&self.spent_records(&spent));
        if self.last_end().is_some() && self.row.merge(&dead).key_type().is_none() {
            // What was superseded still has the name of its field, and so has a lowering that outlived its units.
            dead = dead.merge(&self.row.ended()).merge(&self.row.bookkeeping());
        }
        let dead = dead.without(&self.row.hidden_by_moves().unwrap_or_default());
        let dead = dead.merge(&common(&self.row, &dead).emptying());
        let dead = dead.merge(&Taking::spent(
            self.with_moves.unwrap_or(&self.row),
            horizon,
        ));
        // The entry would take the ends of steps out with any traces that they touch.
        let traces = self.row.dead().without(&self.row.dead_but_for_traces());
        let dead = dead.merge(&self.row.dead()).without(&over).without(&traces);
        let delta = dead.merge(&over.superseded_in(DESTROYED));
        (!self.row.covers(&delta)).then_some(delta)
    }

    /// The dots of the records that mean nothing once these deadlines have gone, theirs included.
    fn spent_records(&self, deadlines: &Row) -> Row {
        let left = Row::killing(self.spells.iter().flat_map(Spell::dots)).without(deadlines);
        let old = self.row.only_fields([SIGHTING, PIN].into_iter());
        let mut spent = Vec::from_iter(old.live_spans());
        spent.extend(self.datings_apart_from(&left));
        if left.is_empty() {
            spent.extend(self.lapses.iter().map(|(dots, _)| *dots));
        } else if let Some(end) = self.last_end() {
            spent.extend(self.records_until(end));
        }
        Row::killing(spent).merge(deadlines)
    }

    /// The record that gives a time to the deadlines that need one.
    pub fn dating(&self, clocks: Clocks) -> Option<Dating> {
        let undated = self.spells.iter().filter(|spell| !spell.is_dated());
        let (deadlines, time) = (Row::killing(undated.flat_map(Spell::dots)), clocks.latest);
        (!deadlines.is_empty()).then_some(Dating { deadlines, time })
    }

    /// The dots of the datings, addenda and steps that are about none of these deadlines.
    fn datings_apart_from(&self, deadlines: &Row) -> Vec<Span> {
        let datings = Dating::all_in(&self.row).map(|(dots, it)| (dots, it.deadlines));
        let addenda = Addendum::all_in(&self.row)
            .map(|(dots, it)| (dots, Row::killing([it.deadline.span()])));
        let apart = datings
            .chain(addenda)
            .filter(|(_, about)| common(about, deadlines).is_empty());
        let mut apart = Vec::from_iter(apart.map(|(dots, _)| dots));
        if deadlines.is_empty() {
            apart.extend(Step::dots_in(&self.row).spans());
        }
        apart
    }
}

fn dropping(spell: Option<&Spell>) -> Row {
    let lifetimes = spell.into_iter().flat_map(|spell| &spell.lifetimes);
    let may_take = lifetimes.filter(|(_, it)| !it.is_blank() && it.until != Deadline::Never);
    Row::killing(
        may_take.flat_map(|(dots, it)| it.first().map(Dot::span).into_iter().chain([*dots])),
    )
}

pub(super) fn just_after(Timestamp(time): Timestamp) -> Timestamp {
    Timestamp(time.saturating_add(1))
}

pub(super) fn union(sets: impl Iterator<Item = impl Borrow<Row>>) -> Row {
    Row::merge_all(&mut Vec::from_iter(sets.map(|set| set.borrow().dead())))
}

pub(super) fn common(a: &Row, b: &Row) -> Row {
    a.without(&a.without(b))
}

pub(super) fn meets(set: &Row, dots: Span) -> bool {
    set.has_seen(dots)
}
