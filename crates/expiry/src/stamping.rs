//! Which cart a write joins.
//!
//! A cart is known by its **birth**, which each write copies from the lines that show. If none shows, a cart is born. A write that
//! was worked out from a read takes its [`Stamp`] from that. Any other gets one from its home, and may have to be
//! [amended](super::amending).

use std::time::Duration;

use cartwheel_causal::{Allocation, Change, Row, Sign, Span, Stamp, Timestamp, makes_a_key};
use serde::{Deserialize, Serialize};

use super::readings::SKEW;
use super::records::{
    Births, DATING, DEADLINE, LAPSE, Lifetime, Record, is_expiry_field, is_involved, later,
};
use super::signs::settled;
use super::steps::{Step, listed_traces};
use super::timeline::{Timeline, common, union};
use super::{Calm, Deadline};

/// The birth of the carts that were stored before there were stamps.
pub(super) const BEFORE_STAMPS: Timestamp = Timestamp(0);

/// The stamps of the dots that make a key exist.
pub(super) fn lines(row: &Row) -> impl Iterator<Item = (Span, Stamp)> {
    let old = Stamp {
        born: Some(BEFORE_STAMPS),
        ..Stamp::default()
    };
    let lines = row.live_stamps().filter(|(field, ..)| makes_a_key(field));
    lines.map(move |(_, span, stamp)| (span, stamp.unwrap_or(old)))
}

/// The birth of the latest cart among some lines. One whose birth is unknown began a cart only if it is the first.
pub(super) fn latest_birth(lines: impl Iterator<Item = (Span, Stamp)>) -> Option<Timestamp> {
    let (mut latest, mut first) = (None, None);
    for (_, Stamp { made, born, .. }) in lines {
        latest = latest.max(born);
        first = first.into_iter().chain([(made, born.is_none())]).min();
    }
    latest.max(first.and_then(|(made, is_unknown)| is_unknown.then_some(made)))
}

/// The birth that a new line takes from some `lines`. If several carts have met in a key, it joins one that has the key's deadline.
pub(super) fn birth_to_join<Lines: Iterator<Item = (Span, Stamp)>>(
    lines: impl Fn() -> Lines,
    has_the_deadline: impl Fn(Timestamp) -> bool,
) -> Option<Timestamp> {
    let expiring = lines().filter(|(_, it)| has_the_deadline(it.born.unwrap_or(it.made)));
    latest_birth(expiring).or_else(|| latest_birth(lines()))
}

/// The stamp of a write that ends some dots of a stored copy, and then makes its own at `now`. A copy that `may_lack_the_cart`
/// says nothing of a key that it has never seen.
pub fn stamp_at_home(
    copy: &Row,
    ends_first: &Row,
    now: Timestamp,
    may_lack_the_cart: bool,
) -> Stamp {
    let left = (!ends_first.is_empty()).then(|| copy.merge(ends_first));
    let left = left.as_ref().unwrap_or(copy);
    if let Some(born) = (left.latest_birth_of_items()).or_else(|| Some(Calm::of(left, now)?.born)) {
        return Stamp {
            made: now,
            born: Some(born),
            ..Stamp::default()
        };
    } else if is_involved(left) {
        return Timeline::at(left, now).stamp(now, |_| true);
    }
    let is_blank = || lines(left).all(|(_, it)| it.born.is_none()) && left.ended().is_empty();
    Stamp {
        made: now,
        born: (!(may_lack_the_cart && is_blank()))
            .then(|| latest_birth(lines(left)).unwrap_or(now)),
        is_amended: false,
        name: None,
    }
}

/// The stamp that a copy has for an earlier attempt at a write. A retry repeats it, or it would outlive that attempt's cart.
pub fn stamp_of_attempt(copy: &Row, attempt: &Allocation) -> Option<Stamp> {
    let dots = Row::killing(attempt.spans.iter().copied());
    (copy.live_stamps()).find_map(|(_, span, stamp)| stamp.filter(|_| dots.has_seen(span)))
}

/// A delta, with this stamp on those of its lines that are `own`. It may repeat others. A line that has a name keeps it.
pub fn stamped(delta: Row, stamp: Stamp, is_own: impl Fn(Span) -> bool) -> Row {
    delta.stamping(
        |field, span, old| match !is_expiry_field(field) && is_own(span) {
            true => Some(Stamp {
                name: old.and_then(|it| it.name).or(stamp.name),
                ..stamp
            }),
            false => old,
        },
    )
}

/// A deadline that a home has worked out from its own copy, so that a plain `EXPIRE` needs no read.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Renewal {
    pub(super) lifetime: Lifetime,
    /// All of the copy's deadlines and steps, as dead.
    replaced: Row,
    /// Those of them that were live, and when the last would have passed.
    pub(super) running: Row,
    pub old_end: Option<Timestamp>,
}

impl Renewal {
    /// None needs a second owner so soon after the last. Any deadline that lasts longer then has a renewal within its time.
    const FRESH: Duration = Duration::from_millis(100);

    /// For a write with this stamp. There is none unless it simply lengthens the life of a cart, which the write may begin.
    /// One that `is_vouched_for` must be [completed](super::Vouching::apply).
    pub fn of(
        copy: &Row,
        stamp: Stamp,
        lifetime: Duration,
        makes_a_line: bool,
        is_vouched_for: bool,
    ) -> Option<Self> {
        let (now, end) = (stamp.made, later(stamp.made, lifetime));
        let (mut since, mut old_end, mut running) = (now, None, Vec::new());
        for (dots, old) in Lifetime::all_in(copy) {
            // Another right clock may be a little ahead.
            let until = old
                .until
                .time()
                .filter(|it| (now..=later(end, SKEW)).contains(it))?;
            (since, old_end) = (since.min(old.since), old_end.max(Some(until)));
            running.push((dots, old));
        }
        let settled = settled(&copy.hiding_moves());
        let (flags, listed) = (Sign::Flag.all_in(&settled), || {
            union(running.iter().map(|(_, it)| &*it.hidden))
        });
        if !is_vouched_for && !flags.is_empty() && !listed().covers(&flags) {
            // One copy does not show that most owners have the write which left that flag.
            return None;
        }
        // A cart that was begun in a split may have no birth. A read counts its lines as born when they were made.
        let mut births = Births::from_iter(stamp.born);
        (is_vouched_for || !births.is_empty()).then_some(())?;
        let mut has_a_line = makes_a_line;
        // Their stamps do not show that these came first.
        let mut youngest = Vec::new();
        for (field, dots, stamp) in copy.hiding_moves().live_stamps() {
            if makes_a_key(field) {
                // Only a deadline that names them could take the others.
                let stamp = stamp.filter(|it| it.made <= end)?;
                births.extend(stamp.born.filter(|it| !births.contains(it)));
                youngest.extend((now <= later(stamp.made, SKEW)).then_some(dots));
                has_a_line = true;
            }
        }
        let has_datings = (copy.assignments(DATING)).any(|it| !it.0.lane.holds_traces());
        (has_a_line && !has_datings && !copy.has_line(LAPSE)).then(|| Self {
            lifetime: Lifetime {
                since,
                covered: Row::killing(youngest).into(),
                given: Some(now),
                born_before: now,
                births,
                hidden: settled.into(),
                ..Lifetime::until(Deadline::At(end.max(old_end.unwrap_or(end))))
            },
            replaced: copy.dots_in(DEADLINE).merge(&Step::dots_in(copy)),
            running: Row::killing(running.iter().map(|(dots, _)| *dots)),
            old_end,
        })
    }

    /// Lets steps uphold it. Every write that its home's `copy` lacks must have a trace, if it ends a line.
    pub fn list_traces(&mut self, copy: &Row) {
        self.lifetime.hidden = self.lifetime.hidden.merge(&listed_traces(copy)).into();
    }

    /// Whether a delta's renewals must wait for a second owner, since its home's `copy` may lack a shorter deadline that has passed.
    pub fn needs_a_second(copy: &Row, delta: &Row) -> bool {
        let last = Lifetime::all_in(copy).filter_map(|(_, it)| it.given).max();
        let first = Lifetime::all_in(delta).filter_map(|(_, it)| it.given).min();
        last.is_none_or(|last| first > Some(later(last, Self::FRESH)))
    }

    /// Whether `copy` has replaced all the deadlines that a delta renews, with one that had passed by then.
    pub fn is_too_late(copy: &Row, delta: &Row) -> bool {
        let replaced = common(&delta.dots_in(DEADLINE), &delta.ended());
        let is_late =
            |own: Lifetime| Timeline::at(copy, own.born_before).last_end() >= Some(own.since);
        !replaced.is_empty()
            && !copy.live_spans().any(|it| replaced.has_seen_any(it))
            && replaced.spans().all(|it| copy.has_seen(it))
            && Lifetime::all_in(delta).any(|(dots, own)| !copy.has_seen(dots) && is_late(own))
    }

    /// The change that stands in a plan until its home has made the offer.
    pub fn placeholder() -> Change {
        Lifetime::until(Deadline::Never).assigning()
    }

    pub fn assigning(&self) -> Change {
        self.lifetime.assigning()
    }

    /// To be merged into the delta.
    pub fn ending(&self) -> Row {
        let steps = Row::killing(self.replaced.spans().filter(|it| it.lane.holds_traces()));
        (self.replaced.without(&steps).superseded_in(DEADLINE)).merge(&steps)
    }
}
