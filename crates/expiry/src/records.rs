//! What expiry writes down in a cart. Each kind of record is an assignment to a reserved field of its own.
//!
//! No client can name these fields, since they are not UTF-8. They sort after all others. Sets of dots are kept as rows
//! in which every dot is dead, which is their shortest form.

use std::time::Duration;

use cartwheel_causal::{
    Assignment, Change, Dot, MOVES_FIELD, Row, STRING_FIELD, Span, TAKINGS_FIELD, Timestamp,
    derived_actor,
};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Clocks;
use super::footing::Footing;
use super::packed::Packed;
use super::stamping::BEFORE_STAMPS;

pub(super) const DATING: &[u8] = b"\xffc";
/// The field that holds a cart's deadlines.
pub const DEADLINE: &[u8] = cartwheel_causal::DEADLINE_FIELD;
/// Destroying a cart supersedes its deadlines in this field, so that a read can tell that from any other delete.
pub const DESTROYED: &[u8] = cartwheel_causal::DESTROYED_FIELD;
/// These two hold records of disk formats 4 and 5, until those are [converted](super::conversion).
pub(super) const SIGHTING: &[u8] = b"\xfff";
pub(super) const PIN: &[u8] = b"\xffg";
pub(super) const LAPSE: &[u8] = b"\xffh";
/// A read shows the deadlines that only lengthen others as superseded in this field. It is never stored.
pub(super) const IDLE: &[u8] = b"\xffi";
/// The same for the records of expiries that have happened. No client's write ends those.
pub const PAST: &[u8] = b"\xffj";

pub const FIELDS: [&[u8]; 9] = [
    DATING,
    DEADLINE,
    DESTROYED,
    SIGHTING,
    PIN,
    LAPSE,
    IDLE,
    PAST,
    TAKINGS_FIELD,
];
/// The fields that [`may_have_expired`] looks at, and the one that hides moved lines.
pub const REPORTED_FIELDS: [&[u8]; 4] = [DATING, DEADLINE, LAPSE, MOVES_FIELD];

/// Whether a field is expiry's own, and holds nothing that a client wrote.
#[inline]
pub fn is_expiry_field(field: &[u8]) -> bool {
    field > STRING_FIELD
}

/// Whether a row has, or has had, a deadline, or has lines that a merge has moved. This is all that other rows pay for expiry.
#[inline]
pub fn is_involved(row: &Row) -> bool {
    row.last_field().is_some_and(is_expiry_field)
}

/// When a cart expires. Of concurrent deadlines the greatest counts.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub enum Deadline {
    /// Once this millisecond is over.
    At(Timestamp),
    /// So long after a moment that is not yet known, because the writer found no two clocks that agreed. The first
    /// sweep that does turns it into a time.
    After(Duration),
    Never,
}

impl Deadline {
    /// The deadline of a cart, as a read has shown it.
    #[inline]
    pub fn of(shown: &Row) -> Option<Self> {
        let lifetimes = is_involved(shown).then(|| Lifetime::all_dated_in(shown))?;
        lifetimes.map(|(_, lifetime)| lifetime.until).max()
    }

    /// Whether a cart's deadlines were all surely given before another clock showed this `time`.
    pub fn was_given_before(shown: &Row, time: Timestamp) -> bool {
        Lifetime::all_dated_in(shown).all(|(_, it)| {
            it.given
                .is_some_and(|given| later(given, super::readings::SKEW) < time)
        })
    }

    /// Whether one of them was surely given after a write, which made these `lines` at that `time` by another clock.
    pub fn was_given_after(shown: &Row, lines: &Row, time: Option<Timestamp>) -> bool {
        let is_later = |(given, time)| later(time, super::readings::SKEW) < given;
        Lifetime::all_dated_in(shown).any(|(_, it)| {
            lines.spans().any(|dots| it.covered.has_seen(dots))
                || it.given.zip(time).is_some_and(is_later)
        })
    }

    /// The deadline that is `lifetime` after the read which gave these clocks.
    pub fn after(lifetime: Duration, clocks: Option<Clocks>) -> Self {
        let clocks = clocks.filter(|clocks| clocks.agree);
        clocks.map_or(Self::After(lifetime), |clocks| {
            Self::counted_from(clocks.latest, lifetime)
        })
    }

    fn counted_from(start: Timestamp, lifetime: Duration) -> Self {
        Self::At(later(start, lifetime))
    }

    pub(super) fn time(self) -> Option<Timestamp> {
        match self {
            Self::At(time) => Some(time),
            Self::After(_) | Self::Never => None,
        }
    }
}

pub(super) fn later(Timestamp(time): Timestamp, by: Duration) -> Timestamp {
    Timestamp(time.saturating_add(by.as_millis().try_into().unwrap_or(u64::MAX)))
}

/// Whether only a read can tell what is left of a stored copy, going by one clock.
pub fn may_have_expired(copy: &Row, clock: Timestamp) -> bool {
    let has_passed = |lifetime: Lifetime| lifetime.until < Deadline::At(clock);
    // Most deadlines begin with an end that is yet to come, and need not be decoded.
    let is_ahead = |(_, stored): (_, Assignment)| {
        let head = stored.value.strip_prefix(&[Lifetime::TAG]);
        let head = head.and_then(|it| postcard::from_bytes::<(Timestamp, Deadline)>(it).ok());
        head.is_some_and(|(_, until)| until.time() >= Some(clock))
    };
    is_involved(copy)
        && (copy.has_line(LAPSE)
            || (!copy.assignments(DEADLINE).all(is_ahead)
                && Lifetime::all_dated_in(copy).any(|(_, it)| has_passed(it))))
}

/// The part of a row that says that something has been hidden or destroyed. `None` if nothing has.
pub fn shown_expiries(row: &Row) -> Option<Row> {
    let marks = (row.last_field() >= Some(DESTROYED))
        .then(|| row.only_fields([DESTROYED, LAPSE].into_iter()));
    marks.filter(|marks| marks.last_field().is_some())
}

/// One kind of record.
pub trait Record: Serialize + DeserializeOwned {
    const FIELD: &[u8];
    /// Stored in front of the value, which can then never pass for a quantity.
    const TAG: u8;

    fn encode(&self) -> Vec<u8> {
        postcard::to_extend(self, vec![Self::TAG]).expect("a record can be written to memory")
    }

    fn assigning(&self) -> Change {
        Change::Set {
            field: Self::FIELD.into(),
            value: self.encode().into(),
        }
    }

    fn decode(value: &[u8]) -> Option<Self> {
        postcard::from_bytes(value.strip_prefix(&[Self::TAG])?).ok()
    }

    /// Each with its own dots.
    fn all_in(row: &Row) -> impl Iterator<Item = (Span, Self)> {
        let assignments = row.assignments(Self::FIELD);
        assignments.filter_map(|(dots, assignment)| Some((dots, Self::decode(assignment.value)?)))
    }
}

pub(super) type Births = SmallVec<[Timestamp; 2]>;

/// "The cart lives without a break from `since` until `until`."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Lifetime {
    /// This time had truly come when the deadline was given. A renewal keeps that of the deadline which it replaces.
    pub since: Timestamp,
    pub until: Deadline,
    /// The dots that its writer was shown, or made. They were in the cart before the deadline whatever any clock says.
    pub covered: Packed,
    /// The dots that its writer knew to be hidden already, and the [signs](super::signs) and traces that are no news to it.
    pub hidden: Packed,
    /// When it was given, if two clocks agreed on that.
    pub given: Option<Timestamp>,
    /// Clocks that agreed gave its write's timestamp, so a string with an earlier one was truly set earlier.
    pub is_ordered: bool,
    /// This time had truly come when it was given, so it is also for carts that were born earlier out of its writer's sight.
    pub born_before: Timestamp,
    /// The births of the lines that its writer was shown. Up to release 0.3.0, only those from `born_before` on.
    pub births: Births,
    pub footing: Footing,
    /// Which earlier version wrote it, if any did.
    #[serde(skip)]
    pub is_before_stamps: bool,
    #[serde(skip)]
    pub is_before_sightings: bool,
    /// The earliest that the lifetime which its client asked for can have ended, if `until` comes from a [`Dating`] or a noted end.
    #[serde(skip)]
    pub earliest_end: Option<Deadline>,
}

impl Lifetime {
    /// One that is for no cart.
    pub fn until(until: Deadline) -> Self {
        Self {
            since: Timestamp(0),
            until,
            covered: Packed::default(),
            hidden: Packed::default(),
            given: None,
            is_ordered: false,
            born_before: Timestamp(0),
            births: Births::new(),
            footing: Footing::First,
            is_before_stamps: false,
            is_before_sightings: false,
            earliest_end: None,
        }
    }

    /// Whether it was given to a cart that seemed empty, and so can only lengthen another.
    pub fn is_blank(&self) -> bool {
        self.births.is_empty() && self.covered.is_empty()
    }

    /// A write that was made by then was in time for it as its client meant it.
    pub fn sure_end(&self) -> Deadline {
        self.until.min(self.earliest_end.unwrap_or(self.until))
    }

    pub fn was_given_to(&self, born: Timestamp) -> bool {
        born < self.born_before || self.births.contains(&born)
    }

    /// Each with its own dots, and with the time that a [`Dating`] has given it, if it had none.
    pub fn all_dated_in(row: &Row) -> impl Iterator<Item = (Span, Self)> {
        let datings = Vec::from_iter(Dating::all_in(row).map(|(_, dating)| dating));
        Self::all_in(row).map(move |(dots, mut lifetime)| {
            let is_its = |it: &&Dating| Row::killing([dots]).without(&it.deadlines).is_empty();
            let times = || datings.iter().filter(is_its).map(|it| it.time);
            lifetime.given = lifetime.given.or(times().min());
            if let Deadline::After(duration) = lifetime.until {
                // A dating that turns up late must not move a deadline that has been shown to pass.
                let has_lapsed =
                    |end| Lapse::all_in(row).any(|(_, it)| Deadline::At(it.time) == end);
                let ends = times().map(|time| Deadline::counted_from(time, duration));
                let end = ends.min_by_key(|end| (!has_lapsed(*end), *end));
                lifetime.until = end.unwrap_or(lifetime.until);
                let earliest = lifetime.since.max(lifetime.born_before);
                lifetime.earliest_end = Some(Deadline::counted_from(earliest, duration));
            }
            if let Some(own) = lifetime.until.time()
                && let Some(missed) = lifetime.end_of_what_it_missed(dots, row)
            {
                // A note that comes late must not move a deadline that has been shown to pass.
                let lapses = Lapse::all_in(row).map(|(_, it)| it.time);
                let lapsed = lapses.filter(|it| *it >= own).min().map(Deadline::At);
                lifetime.earliest_end = Some(lifetime.sure_end());
                lifetime.until = lapsed.unwrap_or(missed.max(lifetime.until));
            }
            (dots, lifetime)
        })
    }
}

/// "These deadlines had been given by this time." It stands beside them, so that whoever ends them need not have seen it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Dating {
    pub deadlines: Row,
    pub time: Timestamp,
}

/// "These drops were there when that deadline was saved", although its read had missed them.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Addendum {
    pub deadline: Dot,
    pub drops: Row,
}

impl Addendum {
    /// It takes a dot that follows from its deadline's, since a second round asks for none.
    pub fn at_its_own_dot(&self) -> Row {
        let value = &self.encode();
        let lane = derived_actor("cartwheel addendum", value, 0, None).lane(0);
        let timestamp = Timestamp::default();
        Row::assigning(
            DATING,
            Assignment { timestamp, value },
            Dot { lane, counter: 0 }.span(),
        )
    }
}

impl Record for Addendum {
    const FIELD: &[u8] = DATING;
    const TAG: u8 = b'a';
}

impl Record for Dating {
    const FIELD: &[u8] = DATING;
    const TAG: u8 = b't';
}

impl Record for Lifetime {
    const FIELD: &[u8] = DEADLINE;
    const TAG: u8 = b'B';

    fn decode(value: &[u8]) -> Option<Self> {
        let old = |until, covered: Packed| Self {
            births: Births::from_iter((!covered.is_empty()).then_some(BEFORE_STAMPS)),
            covered,
            is_before_stamps: true,
            ..Self::until(until)
        };
        match value.split_first()? {
            (&Self::TAG, value) => postcard::from_bytes(value).ok(),
            (b'D', value) => {
                let (since, until, covered, hidden, given, is_ordered) =
                    postcard::from_bytes(value).ok()?;
                Some(Self {
                    since,
                    hidden,
                    given,
                    is_ordered,
                    ..old(until, covered)
                })
            }
            (b'd', value) => {
                let (until, covered): (Deadline, _) = postcard::from_bytes(value).ok()?;
                Some(Self {
                    given: Some(until.time().unwrap_or_default()),
                    is_before_sightings: true,
                    ..old(until, covered)
                })
            }
            _ => None,
        }
    }
}

/// "This time has passed, and these dots came before it." A read saves it before it shows a cart as expired.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Lapse {
    pub time: Timestamp,
    pub hidden: Row,
}

impl Record for Lapse {
    const FIELD: &[u8] = LAPSE;
    const TAG: u8 = b'l';

    fn decode(value: &[u8]) -> Option<Self> {
        match value.split_first()? {
            (&Self::TAG | b'L', value) => postcard::from_bytes(value).ok(),
            _ => None,
        }
    }
}
