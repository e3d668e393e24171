//! Whether a key that shows no line has expired or was emptied.
//!
//! A dead dot does not say whether it was a line or a record, so the row keeps the answer as one number that only grows. It is a dead
//! run of that length, and merges like any other. Only a key whose deadline has passed has one.
//!
//! | Number | Means | Who saves it |
//! |---|---|---|
//! | 3 × a deadline | That deadline took the last lines | The sweep, as it destroys them. Until then the records show it |
//! | One more | And it left none that a merge or a checkout hides, so any line that shows is later | The same |
//! | Two more | A line has outlived that deadline | Any copy that holds both |
//! | 2 | No deadline has taken a line, or none that is known | The sweep. Or a copy that has 1 and a line |
//! | 1 | A sweep that saved no epitaphs was the last to end a cart | Any copy with that sweep's mark, as it next changes |

use cartwheel_causal::{Lane, Row, Span, Timestamp};

use super::records::{
    DEADLINE, DESTROYED, Lapse, Record, is_involved, may_have_expired, shown_expiries,
};
use super::spell::{Spell, spells_of};
use super::stamping::lines;
use super::timeline::{Timeline, union};

const STATES: u64 = 3;
const LEFT_NOTHING: u64 = 1;
const OUTLIVED: u64 = 2;

/// How a key's last cart ended. Of two the greater holds.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub struct Epitaph(u64);

impl Epitaph {
    const UNKNOWN: Self = Self(1);
    const EMPTIED: Self = Self(OUTLIVED);

    fn expired_at(end: Timestamp) -> Self {
        Self(STATES * end.0.clamp(1, Span::LIMIT / STATES - 1))
    }

    fn with(self, state: u64) -> Self {
        Self(self.0 - self.0 % STATES + state)
    }

    /// The deadline that took the last lines, if one did.
    pub fn expiry(self) -> Option<Timestamp> {
        (self.names_a_deadline() && self.0 % STATES != OUTLIVED)
            .then_some(Timestamp(self.0 / STATES))
    }

    /// Whether it tells of a deadline that has taken a line, even if later lines have outlived that.
    pub fn names_a_deadline(self) -> bool {
        self > Self::EMPTIED
    }

    /// Whether it tells of the deadline at that time.
    pub(super) fn names(self, end: Timestamp) -> bool {
        self.with(0) == Self::expired_at(end)
    }

    pub fn saved_in(row: &Row) -> Option<Self> {
        let times = row.spans().take_while(|it| it.lane <= Lane::EPITAPH);
        let last = times.last().filter(|it| it.lane == Lane::EPITAPH);
        last.map(|it| Self(it.end))
    }

    /// The delta that saves it.
    pub fn saving(self) -> Row {
        let (lane, start, end) = (Lane::EPITAPH, 0, self.0);
        Row::killing((start < end).then_some(Span { lane, start, end }))
    }

    /// That of a stored row which shows no line.
    pub fn of(row: &Row) -> Self {
        let last_end = is_involved(row).then(|| Timeline::at(row, Timestamp(0)).last_end());
        let unswept = last_end.flatten().and_then(|it| Self::by(it, row));
        Self::saved_in(row).max(unswept).unwrap_or_default()
    }

    /// The same, unless a sweep that saved no epitaphs has left nothing to go by.
    pub fn if_known(row: &Row) -> Option<Self> {
        let is_swept = || shown_expiries(row).is_some_and(|it| !it.has_contents());
        Some(Self::of(row)).filter(|it| *it > Self::UNKNOWN || (it.0 == 0 && !is_swept()))
    }

    /// What a stored copy must save as it changes, if such a sweep has left its mark. A clear would end that.
    pub fn of_an_old_sweep(copy: &Row) -> Option<Self> {
        let has_mark = || !copy.dots_in(DESTROYED).is_empty();
        (is_involved(copy) && Self::saved_in(copy).is_none() && has_mark()).then_some(Self::UNKNOWN)
    }

    /// What the deadlines that have passed in a row's timeline come to, if any has.
    pub fn after(timeline: &Timeline, row: &Row) -> Option<Self> {
        Some(match Self::by(timeline.last_end()?, row) {
            Some(expiry) if timeline.has_survivors() => expiry.with(OUTLIVED),
            Some(expiry) if !row.hides_lines() => expiry.with(LEFT_NOTHING),
            expiry => expiry.unwrap_or(Self::EMPTIED),
        })
    }

    /// What a stored copy has yet to save, because one of its lines has outlived a deadline.
    pub fn owed_by(copy: &Row) -> Option<Self> {
        let saved = Self::saved_in(copy);
        let swept = saved.filter(|it| {
            let is_later = |made, end| it.0 % STATES == LEFT_NOTHING || end < made;
            let has_one = |end| lines(&copy.hiding_moves()).any(|it| is_later(it.1.made, end));
            (it.expiry()
                .or((*it == Self::UNKNOWN).then_some(Timestamp(0))))
            .is_some_and(has_one)
        });
        let unswept = last_outlived(copy).map(Self::expired_at);
        (swept.max(unswept).map(|it| it.with(OUTLIVED))).filter(|it| Some(*it) > saved)
    }

    /// The last deadline up to `last_end` that took a line.
    fn by(last_end: Timestamp, row: &Row) -> Option<Self> {
        let unmoved = row.hiding_moves();
        spells_of(&unmoved).iter().rev().find_map(|spell| {
            let end = (spell.until.time()).filter(|it| *it <= last_end && !spell.is_blank())?;
            let took_a_line = Timeline::as_of(row, end).has_line(|_| true)
                || took_lines_that_are_gone(spell, end, &unmoved);
            took_a_line.then(|| Self::expired_at(end))
        })
    }
}

/// A delete that knows of an expiry ends its lines too, but spares its records. One that came in time drops the deadline, or voids it.
fn took_lines_that_are_gone(spell: &Spell, end: Timestamp, row: &Row) -> bool {
    let lapses = || Lapse::all_in(row).map(|(_, it)| it);
    let earlier = lapses().filter(|it| it.time < end).map(|it| it.hidden);
    let earlier = union(earlier.chain(spell.lifetimes().map(|it| Row::clone(&it.hidden))));
    let taken = union(lapses().filter(|it| it.time == end).map(|it| it.hidden)).without(&earlier);
    taken.spans().any(|it| row.is_dead(it.first()))
        && !(spell.dots().zip(spell.lifetimes())).any(|(dots, it)| it.is_void(dots, row))
}

/// The last deadline that has passed, as a lapse or a later line shows, and has left a line.
fn last_outlived(copy: &Row) -> Option<Timestamp> {
    if !is_involved(copy) || !copy.has_line(DEADLINE) {
        return None;
    }
    let made = lines(copy).map(|(_, it)| it.made).max()?;
    let timeline = may_have_expired(copy, made).then(|| Timeline::at(copy, made))?;
    timeline.last_end().filter(|_| timeline.has_survivors())
}
