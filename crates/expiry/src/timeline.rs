//! Which of a cart's lines have expired. It depends only on the row, the time and the owners' notes.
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
//! A spell counts only while the cart still has something that was seen under it. So a cart that was emptied takes no
//! deadline from before, even one that the removal did not see. A deadline that was given to a cart out of sight was
//! seen with nothing, so it can lengthen a spell and cannot make one count.

use std::borrow::Cow;

use cartwheel_causal::{Assignment, Moves, Row, STRING_FIELD, Span, Timestamp, makes_a_key};

use super::emptyings::Emptyings;
use super::records::{
    DEADLINE, DESTROYED, Dating, FIELDS, IDLE, Lapse, Lifetime, PAST, Pin, Record, Sighting, Under,
    is_expiry_field, is_involved,
};
use super::{Clocks, Deadline, Moment};

/// While nothing can be destroyed, a cart may expire again and again. It keeps the records of this many spells, and the
/// later ones hide what the earlier ones did.
const MOST_PAST_SPELLS: usize = 8;

/// A cart's records, as they stand at one time.
pub struct Timeline<'a> {
    /// Lines that a merge has moved are hidden in it, and are no deadline's to take.
    row: Cow<'a, Row>,
    /// The row before that, if it has any.
    with_moves: Option<&'a Row>,
    /// In order.
    spells: Vec<Spell>,
    sightings: Vec<(Span, Sighting)>,
    pins: Vec<(Span, Pin)>,
    lapses: Vec<(Span, Lapse)>,
    emptyings: Emptyings,
    /// The dots that the spells which are over have taken.
    hidden: Row,
}

/// Deadlines that follow each other without a break.
struct Spell {
    since: Timestamp,
    until: Deadline,
    lifetimes: Vec<(Span, Lifetime)>,
    state: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum State {
    /// The cart has nothing that was seen under it.
    Idle,
    Running,
    Over,
}

/// A cart's last spell, if that is idle and a sighting could make it take the cart's later lines.
#[derive(Debug, Clone, Copy)]
pub(super) struct Revivable {
    given: Option<Timestamp>,
    until: Deadline,
}

impl Revivable {
    /// The time nearest to `now` at which an emptying overtakes it. A slow clock's may be too early.
    pub fn overtaken_near(self, now: Timestamp) -> Timestamp {
        let time = (self.given).map_or(now, |given| now.max(Timestamp(given.0.saturating_add(1))));
        self.until.time().map_or(time, |until| until.min(time))
    }
}

/// The times at which a sweep has something to do to a stored copy, in order.
pub fn falls_due(copy: &Row) -> Vec<Timestamp> {
    if !is_involved(copy) {
        return Vec::new();
    }
    let timeline = Timeline::at(copy, Timestamp(0), &|_| Row::default());
    let mut times = Vec::from_iter(timeline.spells.iter().filter_map(Spell::falls_due));
    if timeline.spells.is_empty() && !timeline.spent_records(&Row::default()).is_empty() {
        let heirs = timeline.heirs().filter_map(|(_, heir)| heir.by);
        times.push(heirs.max().unwrap_or_default());
    }
    let moves = Moves::of(copy);
    times.extend(match moves.corrections().is_empty() {
        true => moves.last_made(),
        false => Some(Timestamp(0)),
    });
    times.sort_unstable();
    times.dedup();
    times
}

/// Whether an add to a stored copy would end its deadline unless a [look](super::Look) put it under it, going by one clock.
pub fn is_overtaken(copy: &Row, clock: impl FnOnce() -> Timestamp) -> bool {
    is_involved(copy) && Emptyings::of(copy).last().is_some() && {
        let timeline = Timeline::at(copy, clock(), &|_| Row::default());
        timeline.running_overtaken_at().is_some()
    }
}

/// A stored copy, less what it shows to have expired without any clock's help.
pub fn unexpired(copy: &Row) -> Row {
    Timeline::at(copy, Timestamp(0), &|_| Row::default()).shown()
}

impl<'a> Timeline<'a> {
    /// Every time before `now` has truly passed. `noted_by` gives the dots that the notes show to have come by a time.
    pub fn at(row: &'a Row, now: Timestamp, noted_by: &dyn Fn(Timestamp) -> Row) -> Self {
        // A lapse shows that its time has passed, and so does a deadline that was given after it.
        let after_lapses = Lapse::all_in(row).map(|(_, it)| Timestamp(it.time.0.saturating_add(1)));
        let beginnings = spells_of(row).into_iter().skip(1).map(|spell| spell.since);
        let now = after_lapses.chain(beginnings).fold(now, Ord::max);
        Self::as_of(row, now, noted_by)
    }

    /// The same, as if no time after `now` had passed.
    pub fn as_of(row: &'a Row, now: Timestamp, noted_by: &dyn Fn(Timestamp) -> Row) -> Self {
        let mut timeline = Self {
            row: row.hiding_moves(),
            with_moves: Some(row).filter(|row| row.has_moves()),
            spells: spells_of(row),
            sightings: Sighting::all_in(row).collect(),
            pins: Pin::all_in(row).collect(),
            lapses: Lapse::all_in(row).collect(),
            emptyings: Emptyings::of(row),
            hidden: Row::default(),
        };
        for place in 0..timeline.spells.len() {
            let (spell, later) = (&timeline.spells[place], &timeline.spells[place + 1..]);
            if !timeline.counts(spell) {
                continue;
            }
            let end = spell.until.time().filter(|end| *end < now);
            if let Some(end) = end {
                // A later deadline's writer was shown these, and was told that they would live.
                let renewed = union(later.iter().map(Spell::covered));
                let taken = timeline.taken_by(spell, end, noted_by(end));
                timeline.hide(&taken.without(&renewed));
            }
            timeline.spells[place].state = end.map_or(State::Running, |_| State::Over);
        }
        timeline
    }

    /// A lowering is hidden when all that it saw is, whenever it was made. Without it, units that are left would show a
    /// larger quantity. The tickets that a removal of the hidden units would excuse are hidden too.
    fn hide(&mut self, dots: &Row) {
        let lowerings = self.row.bookkeeping();
        self.hidden = self.hidden.merge(&dots.without(&lowerings));
        if !lowerings.is_empty() {
            let left = self.row.merge(&self.hidden);
            self.hidden =
                (self.hidden.merge(&left.idle_lowerings())).merge(&left.excused_tickets());
        }
    }

    /// Whether the cart has, or is about to receive, something that was seen under the spell.
    fn counts(&self, spell: &Spell) -> bool {
        // A pin says nothing of a deadline that has been renewed since.
        let is_pinned = |(dots, lifetime): &(Span, Lifetime)| {
            let mut pins = self.pins.iter();
            lifetime.until == spell.until && pins.any(|(_, pin)| meets(&pin.deadlines, *dots))
        };
        let seen = self.seen_under(spell);
        !seen.without(&self.row).is_empty()
            || !common(&seen, &self.in_shown(makes_a_key)).is_empty()
            || spell.lifetimes.iter().any(is_pinned)
    }

    fn seen_under(&self, spell: &Spell) -> Row {
        let sighted = self.sightings_under(spell).map(|it| it.covered.clone());
        union(sighted.chain([spell.covered()]))
    }

    fn sightings_under(&self, spell: &Spell) -> impl Iterator<Item = &Sighting> {
        let all = || self.sightings.iter().map(|(_, sighting)| sighting);
        let holds = |sighting: &Sighting, with_heirs: bool| match &sighting.under {
            // No writer is shown a spell whose deadlines were all given to an empty cart.
            Under::Any | Under::AnyDespite(_) => !spell.covered().is_empty(),
            Under::ThoseOf(strings) => with_heirs && !common(strings, &spell.covered()).is_empty(),
            Under::None => false,
        };
        // Any other string may be that of a plain `SET`, which came between and dropped the deadline.
        let with_heirs = self.heirs().next().is_some() && {
            let sighted = (all().filter(|it| holds(it, true))).map(|it| it.covered.clone());
            let seen = union(sighted.chain([spell.covered(), self.hidden.clone()]));
            (self.row.assignments(STRING_FIELD)).all(|(dots, _)| meets(&seen, dots))
        };
        all().filter(move |sighting| holds(sighting, with_heirs))
    }

    /// The sightings of strings that are to keep a deadline which their writers could not see.
    fn heirs(&self) -> impl Iterator<Item = &(Span, Sighting)> {
        (self.sightings.iter()).filter(|(_, it)| matches!(it.under, Under::ThoseOf(_)))
    }

    /// The dots, live or superseded, of the fields that have something to show. Hidden dots are left out.
    fn in_shown_lines(&self) -> Row {
        self.in_shown(|field| !is_expiry_field(field))
    }

    fn in_shown(&self, is_wanted: impl Fn(&[u8]) -> bool) -> Row {
        let shown = self.row.without(&self.hidden);
        let fields = shown.lines().map(|line| line.field);
        let lines = shown.only_fields(fields.filter(|field| is_wanted(field)));
        lines.seen().without(&lines.dead())
    }

    /// When the cart was emptied during a spell, by a writer who could not see it.
    fn overtaken_at(&self, spell: &Spell) -> Option<Timestamp> {
        let recorded = (self.lapses.iter()).filter_map(|(_, lapse)| lapse.overtaken_at);
        let overtakes = |emptied: &Timestamp| {
            let is_earlier = |it: &Lifetime| it.given.is_some_and(|given| given < *emptied);
            let lifetimes = || spell.lifetimes.iter().map(|(_, lifetime)| lifetime);
            Deadline::At(*emptied) <= spell.until
                && lifetimes().any(is_earlier)
                && lifetimes().all(|it| is_earlier(it) || it.covered.is_empty())
        };
        let emptied = (spell.given()).filter_map(|given| self.emptyings.first_after(given));
        recorded.chain(emptied).filter(overtakes).min()
    }

    fn running_overtaken_at(&self) -> Option<Timestamp> {
        self.overtaken_at(self.running()?)
    }

    pub(super) fn revivable(&self) -> Option<Revivable> {
        let spell = self.spells.last().filter(|it| it.state == State::Idle)?;
        (!spell.covered().is_empty() && self.overtaken_at(spell).is_none()).then(|| Revivable {
            given: spell.given().max().filter(|_| !spell.is_old()),
            until: spell.until,
        })
    }

    /// If a spell was overtaken, this is all that it may take: what was seen under it before then, or in time
    /// by a writer who knew of the emptying and was shown the deadline all the same.
    fn left_by_emptying(&self, spell: &Spell) -> Option<Row> {
        let emptied = self.overtaken_at(spell)?;
        let is_left = |it: &&Sighting| {
            let knew = matches!(it.under, Under::AnyDespite(known) if known >= emptied);
            (it.by).is_some_and(|by| (by < emptied || knew) && spell.surely_lasts_until(by))
        };
        let sighted = (self.sightings_under(spell).filter(is_left)).map(|it| &it.covered);
        let seen = sighted.chain(spell.lifetimes.iter().map(|(_, it)| &it.hidden));
        Some(union(seen.cloned().chain([spell.covered()])))
    }

    /// The dots that are known to have come before the end of a spell, and to be under it.
    fn taken_by(&self, spell: &Spell, end: Timestamp, noted: Row) -> Row {
        let records = self.row.only_fields(FIELDS.into_iter());
        if let Some(left) = self.left_by_emptying(spell) {
            return left.without(&records);
        }
        let is_in_time = |it: &&Sighting| it.by.is_some_and(|by| spell.surely_lasts_until(by));
        let noted = Some(noted).filter(|_| spell.surely_lasts_until(end));
        let sighted = self.sightings_under(spell).filter(is_in_time);
        let dated = (self.sightings.iter().map(|(_, sighting)| sighting))
            .filter(|it| it.under == Under::None && is_in_time(it));
        let noted = union(dated.map(|it| it.covered.clone())).merge(&noted.unwrap_or_default());
        let lapses = self.lapses.iter().filter(|(_, lapse)| lapse.time <= end);
        let known = (spell.lifetimes.iter().map(|(_, it)| &it.hidden))
            .chain(sighted.map(|sighting| &sighting.covered))
            .chain(lapses.map(|(_, lapse)| &lapse.hidden));
        let mut taken = union(known.cloned().chain([spell.covered()]));

        // A plain `SET` drops the deadline, so a string that was not seen under this one is not its to take.
        let strings = || self.row.assignments(STRING_FIELD);
        let plain = Row::killing(strings().map(|(dots, _)| dots)).without(&self.seen_under(spell));
        taken = taken.merge(&match spell.is_old() {
            true => noted,
            false => noted.without(&plain),
        });
        // But an earlier one, which that `SET` could not see and so could not replace, must not show again.
        let is_taken = |(dots, _): &(Span, Assignment)| meets(&taken, *dots);
        let latest = strings().filter(is_taken).map(|(_, it)| it).max();
        if spell.lifetimes.iter().all(|(_, it)| it.is_ordered) {
            let earlier = strings().filter(|(_, string)| Some(*string) < latest);
            taken = taken.merge(&Row::killing(earlier.map(|(dots, _)| dots)));
        }
        taken.without(&records)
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
        let hidden = self.hidden.clone();
        let is_missing = self.lapses.iter().all(|(_, lapse)| lapse.time != time);
        is_missing.then(|| Lapse {
            time,
            hidden,
            overtaken_at: None,
        })
    }

    /// Whether the last deadline that has passed may have taken more lines than are known.
    pub fn has_survivors(&self) -> bool {
        self.last_end().is_some() && !self.in_shown_lines().is_empty()
    }

    /// The spell whose deadline a read shows. There is none if the latest string was set without one, or if there are
    /// lines from after the cart was emptied.
    fn running(&self) -> Option<&Spell> {
        let spell = self.spells.last().filter(|it| it.state == State::Running)?;
        let strings = self.row.assignments(STRING_FIELD);
        let latest = (strings.filter(|(dots, _)| !meets(&self.hidden, *dots)))
            .max_by_key(|(_, string)| *string);
        let is_under_it = |(dots, _)| spell.is_old() || meets(&self.seen_under(spell), dots);
        let takes_all = |left: Row| self.in_shown_lines().without(&left).is_empty();
        (latest.is_none_or(is_under_it) && self.left_by_emptying(spell).is_none_or(takes_all))
            .then_some(spell)
    }

    /// The dots of the deadlines that ended by `time`, and of the other records about them.
    fn records_until(&self, time: Timestamp) -> Vec<Span> {
        let is_past = |it: &&Spell| it.state == State::Over && it.until <= Deadline::At(time);
        let later = self.spells.iter().filter(|spell| !is_past(spell));
        let lapses = self.lapses.iter().filter(|(_, lapse)| lapse.time <= time);
        let sightings =
            (self.sightings.iter()).filter(|(_, it)| it.by.is_some_and(|by| by <= time));
        (self.spells.iter().filter(is_past).flat_map(Spell::dots))
            .chain(self.datings_apart_from(&Row::killing(later.flat_map(Spell::dots))))
            .chain(lapses.map(|(dots, _)| *dots))
            .chain(sightings.map(|(dots, _)| *dots))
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
        Row::merge_all(&mut [
            self.row.superseding_each(&self.hidden),
            idle.superseded_in(IDLE),
            Row::killing(past.unwrap_or_default()).superseded_in(PAST),
            Row::killing(forgotten.unwrap_or_default()),
        ])
    }

    /// What a write with the context of [`Self::shown`] goes by.
    pub fn moment(&self, clocks: Option<Clocks>) -> Moment {
        let now = Deadline::At(clocks.map_or(Timestamp(0), |clocks| clocks.earliest));
        let lasts = |spell: &&Spell| match spell.state {
            State::Idle => now <= spell.until,
            State::Running => true,
            State::Over => false,
        };

        Moment {
            clocks,
            since: self.spells.last().filter(lasts).map(|spell| spell.since),
            lapsed: self.last_end(),
            emptyings: self.emptyings.last().map(|_| {
                let given = self.spells.iter().flat_map(Spell::given);
                self.emptyings.clone().beside(given).into()
            }),
            overtaken_at: self.running_overtaken_at(),
            revivable: self.revivable().map(Box::new),
            shown: self.in_shown_lines(),
            hidden: self.hidden.clone(),
            hidden_in_doubt: None,
            hidden_bytes: common(&self.row, &self.hidden).cart_bytes(),
            with_moves: self.with_moves.cloned().map(Box::new),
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
        // The deadline that one of these is to keep may still be on its way.
        let waiting = (self.heirs()).filter(|(_, heir)| heir.by.is_some_and(|by| by >= horizon));
        let dead = dead.without(&Row::killing(waiting.map(|(dots, _)| *dots)));
        let dead = dead.without(&self.row.hidden_by_moves().unwrap_or_default());
        let dead = dead.merge(&common(&self.row, &dead).emptying());
        let dead = dead.merge(&self.row.dead()).without(&over);
        let delta = dead.merge(&over.superseded_in(DESTROYED));
        (!self.row.covers(&delta)).then_some(delta)
    }

    /// The dots of the records that mean nothing once these deadlines have gone, theirs included.
    fn spent_records(&self, deadlines: &Row) -> Row {
        let left = Row::killing(self.spells.iter().flat_map(Spell::dots)).without(deadlines);
        let pins = (self.pins.iter()).filter(|(_, pin)| common(&pin.deadlines, &left).is_empty());
        let mut spent = Vec::from_iter(pins.map(|(dots, _)| *dots));
        spent.extend(self.datings_apart_from(&left));
        if left.is_empty() {
            spent.extend(self.sightings.iter().map(|(dots, _)| *dots));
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

    /// The dots of the datings that are about none of these deadlines.
    fn datings_apart_from(&self, deadlines: &Row) -> Vec<Span> {
        let apart =
            Dating::all_in(&self.row).filter(|(_, it)| common(&it.deadlines, deadlines).is_empty());
        apart.map(|(dots, _)| dots).collect()
    }
}

impl Spell {
    fn dots(&self) -> impl Iterator<Item = Span> {
        self.lifetimes.iter().map(|(dots, _)| *dots)
    }

    fn covered(&self) -> Row {
        union(self.lifetimes.iter().map(|(_, it)| it.covered.clone()))
    }

    fn given(&self) -> impl Iterator<Item = Timestamp> {
        self.lifetimes.iter().filter_map(|(_, it)| it.given)
    }

    fn is_old(&self) -> bool {
        self.lifetimes.iter().any(|(_, lifetime)| lifetime.is_old)
    }

    /// Whether a write that was made at `time` was in time for a deadline as its client meant it.
    fn surely_lasts_until(&self, time: Timestamp) -> bool {
        let lasts =
            |it: &Lifetime| Deadline::At(time) <= it.until.min(it.earliest_end.unwrap_or(it.until));
        self.lifetimes.iter().any(|(_, lifetime)| lasts(lifetime))
    }

    /// Whether a sweep knows all the times that it needs.
    fn is_dated(&self) -> bool {
        let is_given = |(_, lifetime): &(Span, Lifetime)| lifetime.given.is_some();
        !matches!(self.until, Deadline::After(_))
            && (self.state != State::Idle || self.lifetimes.iter().all(is_given))
    }

    /// An idle spell is kept until every deadline that it may have been meant to lengthen has turned up.
    fn falls_due(&self) -> Option<Timestamp> {
        match self.state {
            _ if !self.is_dated() => Some(Timestamp(0)),
            State::Idle => self.given().max(),
            State::Running | State::Over => self.until.time(),
        }
    }
}

fn spells_of(row: &Row) -> Vec<Spell> {
    let mut lifetimes = Vec::from_iter(Lifetime::all_dated_in(row));
    lifetimes.sort_by_key(|(_, lifetime)| lifetime.since);
    let mut spells = Vec::<Spell>::new();
    for (dots, lifetime) in lifetimes {
        let Lifetime { since, until, .. } = lifetime;
        match spells.last_mut() {
            Some(spell) if Deadline::At(since) <= spell.until => {
                spell.until = spell.until.max(until);
                spell.lifetimes.push((dots, lifetime));
            }
            _ => spells.push(Spell {
                since,
                until,
                lifetimes: vec![(dots, lifetime)],
                state: State::Idle,
            }),
        }
    }
    spells
}

pub(super) fn union(sets: impl Iterator<Item = Row>) -> Row {
    Row::merge_all(&mut Vec::from_iter(sets.map(|set| set.dead())))
}

fn common(a: &Row, b: &Row) -> Row {
    a.without(&a.without(b))
}

pub(super) fn meets(set: &Row, dots: Span) -> bool {
    !common(&Row::killing([dots]), set).is_empty()
}
