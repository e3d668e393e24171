//! What expiry writes down in a cart. Each kind of record is an assignment to a reserved field of its own.
//!
//! No client can name these fields, since they are not UTF-8. They sort after all others. Sets of dots are kept as rows
//! in which every dot is dead, which is their shortest form.

use std::time::Duration;

use cartwheel_causal::{Change, MOVES_FIELD, Row, STRING_FIELD, Span, Timestamp};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};

use super::Clocks;

pub(super) const DATING: &[u8] = b"\xffc";
/// The field that holds a cart's deadlines.
pub const DEADLINE: &[u8] = cartwheel_causal::DEADLINE_FIELD;
/// Destroying a cart supersedes its deadlines in this field, so that a read can tell that from any other delete.
pub const DESTROYED: &[u8] = cartwheel_causal::DESTROYED_FIELD;
pub(super) const SIGHTING: &[u8] = b"\xfff";
pub(super) const PIN: &[u8] = b"\xffg";
pub(super) const LAPSE: &[u8] = b"\xffh";
/// A read shows the deadlines that only lengthen others as superseded in this field. It is never stored.
pub(super) const IDLE: &[u8] = b"\xffi";
/// The same for the records of expiries that have happened. No client's write ends those.
pub(super) const PAST: &[u8] = b"\xffj";

pub const FIELDS: [&[u8]; 8] = [
    DATING, DEADLINE, DESTROYED, SIGHTING, PIN, LAPSE, IDLE, PAST,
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

    /// The deadline that is `lifetime` after the read which gave these clocks.
    pub fn after(lifetime: Duration, clocks: Option<Clocks>) -> Self {
        let clocks = clocks.filter(|clocks| clocks.agree);
        clocks.map_or(Self::After(lifetime), |clocks| {
            Self::counted_from(clocks.latest, lifetime)
        })
    }

    fn counted_from(Timestamp(start): Timestamp, lifetime: Duration) -> Self {
        let millis = lifetime.as_millis().try_into().unwrap_or(u64::MAX);
        Self::At(Timestamp(start.saturating_add(millis)))
    }

    pub(super) fn time(self) -> Option<Timestamp> {
        match self {
            Self::At(time) => Some(time),
            Self::After(_) | Self::Never => None,
        }
    }
}

/// Whether only a read can tell what is left of a stored copy, going by one clock.
pub fn may_have_expired(copy: &Row, clock: Timestamp) -> bool {
    let has_passed = |lifetime: Lifetime| lifetime.until < Deadline::At(clock);
    is_involved(copy)
        && (copy.has_line(LAPSE) || Lifetime::all_dated_in(copy).any(|(_, it)| has_passed(it)))
}

/// The part of a row that says that something has been hidden or destroyed. `None` if nothing has.
pub fn shown_expiries(row: &Row) -> Option<Row> {
    let marks = is_involved(row).then(|| row.only_fields([DESTROYED, LAPSE].into_iter()));
    marks.filter(|marks| marks.last_field().is_some())
}

/// One kind of record.
pub trait Record: Serialize + DeserializeOwned {
    const FIELD: &[u8];
    /// Stored in front of the value, which can then never pass for a quantity.
    const TAG: u8;

    fn assigning(&self) -> Change {
        let value =
            postcard::to_extend(self, vec![Self::TAG]).expect("a record can be written to memory");
        Change::Set {
            field: Self::FIELD.into(),
            value: value.into(),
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

/// "The cart lives without a break from `since` until `until`."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Lifetime {
    /// This time had truly come when the deadline was given. A renewal keeps that of the deadline which it replaces.
    pub since: Timestamp,
    pub until: Deadline,
    /// The dots that its writer was shown, or made. They were in the cart before the deadline whatever any clock says.
    pub covered: Row,
    /// The dots that its writer knew to be hidden already.
    pub hidden: Row,
    /// When it was given, if two clocks agreed on that.
    pub given: Option<Timestamp>,
    /// Clocks that agreed gave its write's timestamp, so a string with an earlier one was truly set earlier.
    pub is_ordered: bool,
    /// It was written by a version that kept no [`Sighting`]s, so it holds for any string.
    #[serde(skip)]
    pub is_old: bool,
    /// The earliest that the lifetime which its client asked for can have ended, if `until` comes from a [`Dating`].
    #[serde(skip)]
    pub earliest_end: Option<Deadline>,
}

impl Lifetime {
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
                lifetime.earliest_end = Some(Deadline::counted_from(lifetime.since, duration));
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

impl Record for Dating {
    const FIELD: &[u8] = DATING;
    const TAG: u8 = b't';
}

impl Record for Lifetime {
    const FIELD: &[u8] = DEADLINE;
    const TAG: u8 = b'D';

    fn decode(value: &[u8]) -> Option<Self> {
        match value.split_first()? {
            (&Self::TAG, value) => postcard::from_bytes(value).ok(),
            (b'd', value) => {
                let (until, covered): (Deadline, _) = postcard::from_bytes(value).ok()?;
                Some(Self {
                    since: Timestamp(0),
                    until,
                    covered,
                    hidden: Row::default(),
                    given: Some(until.time().unwrap_or_default()),
                    is_ordered: false,
                    is_old: true,
                    earliest_end: None,
                })
            }
            _ => None,
        }
    }
}

/// "The cart had these dots." It carries a deadline over a write that may remove all that it covered, and dates that write.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(super) struct Sighting {
    /// This time had truly not passed when the write began, if it consulted two clocks.
    pub by: Option<Timestamp>,
    pub covered: Row,
    pub under: Under,
}

/// The deadlines that a [`Sighting`] puts its dots under.
#[derive(Debug, Clone, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) enum Under {
    /// Its writer was shown one.
    #[default]
    Any,
    /// Its writer was shown none, and replaced a string whose deadline it was to keep. These are the dots of that string,
    /// and of those that it had replaced in the same way.
    ThoseOf(Row),
    /// Its writer was shown one, although it knew that the cart had been emptied at this time, after that was given.
    AnyDespite(Timestamp),
    /// It only says when they were added, as the owners' notes do.
    None,
}

impl Record for Sighting {
    const FIELD: &[u8] = SIGHTING;
    const TAG: u8 = b'S';

    fn decode(value: &[u8]) -> Option<Self> {
        match value.split_first()? {
            (&Self::TAG, value) => postcard::from_bytes(value).ok(),
            (b's', value) => {
                let ((by, covered), under) = (postcard::from_bytes(value).ok()?, Under::Any);
                Some(Self { by, covered, under })
            }
            _ => None,
        }
    }
}

/// "The cart was not empty when these deadlines passed." A write that may end hidden lines says so.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(super) struct Pin {
    pub deadlines: Row,
}

impl Record for Pin {
    const FIELD: &[u8] = PIN;
    const TAG: u8 = b'p';
}

/// "This time has passed, and these dots came before it." A read saves it before it shows a cart as expired.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Lapse {
    pub time: Timestamp,
    pub hidden: Row,
    /// When the cart had been emptied before that. Only earlier versions wrote this, since their rows forgot it.
    #[serde(skip)]
    pub overtaken_at: Option<Timestamp>,
}

impl Record for Lapse {
    const FIELD: &[u8] = LAPSE;
    const TAG: u8 = b'l';

    fn decode(value: &[u8]) -> Option<Self> {
        match value.split_first()? {
            (&Self::TAG, value) => postcard::from_bytes(value).ok(),
            (b'L', value) => {
                let (time, hidden, overtaken_at) = postcard::from_bytes(value).ok()?;
                Some(Self {
                    time,
                    hidden,
                    overtaken_at,
                })
            }
            _ => None,
        }
    }
}
