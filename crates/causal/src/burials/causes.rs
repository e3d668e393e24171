//! What the writers of a row's edits had seen, and the row has not. It then lacks a request that one of those edits built on.
//!
//! A row keeps each dot only until it has caught up with it. So an edit adds nothing to a copy that has all that its context had.
//!
//! ```text
//! causes = since (length dots)(length dots)        those that were seen, and those seen dead; each is a row of dead dots
//! ```

use super::{Burials, put_dots, take_dots};
use crate::dots::Dots;
use crate::encoding::{Malformed, put, take};
use crate::row::{DEAD, Stage};
use crate::{Context, Row, Timestamp};

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
pub(super) struct Causes {
    /// When the latest of those edits began. All their causes had begun by then.
    since: Timestamp,
    to_come: Dots,
    to_end: Dots,
}

impl Causes {
    fn unless_empty(self) -> Option<Box<Self>> {
        (!self.to_come.is_empty() || !self.to_end.is_empty()).then(|| self.into())
    }

    pub fn merge(one: &Option<Box<Self>>, other: &Option<Box<Self>>) -> Option<Box<Self>> {
        let (Some(one), Some(other)) = (one, other) else {
            return one.clone().or_else(|| other.clone());
        };
        Some(Box::new(Self {
            since: one.since.max(other.since),
            to_come: one.to_come.or(&other.to_come),
            to_end: one.to_end.or(&other.to_end),
        }))
    }

    /// What is left of them in a row.
    pub fn beside(&self, row: &Row) -> Option<Box<Self>> {
        let short_of = |stage, dots| {
            let states = row.states_among(dots);
            let short = states.filter(|(_, it)| it.is_none_or(|it| row.stage(it) < stage));
            Dots::from_iter(short.map(|it| it.0))
        };
        let mut to_come = short_of(Stage::Live, &self.to_come);
        if !to_come.is_empty() && !row.aliases.is_empty() {
            to_come = to_come.without(&row.with_twins(&row.dots_from(Stage::Live)));
        }
        let left = Self {
            since: self.since,
            to_come,
            to_end: short_of(Stage::Superseded, &self.to_end),
        };
        left.unless_empty()
    }

    /// Whether a row has come further than one that keeps these can have.
    pub fn are_outdone_by(&self, row: &Row) -> bool {
        self.to_come.meets(&row.dots_from(Stage::Live))
            || self.to_end.meets(&row.dots_from(Stage::Superseded))
    }

    pub fn encode(&self, out: &mut Vec<u8>) {
        put(out, self.since.0);
        put_dots(out, &self.to_come);
        put_dots(out, &self.to_end);
    }

    pub fn decode(bytes: &mut &[u8]) -> Result<Box<Self>, Malformed> {
        let causes = Self {
            since: Timestamp(take(bytes)?),
            to_come: take_dots(bytes)?,
            to_end: take_dots(bytes)?,
        };
        causes.unless_empty().ok_or(Malformed)
    }
}

impl Context {
    /// What an edit that began at this `time` saves beside its delta, if its replicas may lack some of these dots.
    pub fn expecting(&self, time: Timestamp) -> Row {
        let seen = |as_dead| {
            let runs = self.row.runs.iter();
            Dots::from_iter(
                runs.filter_map(|it| ((it.state == DEAD) == as_dead).then_some(it.span)),
            )
        };
        let causes = Causes {
            since: time,
            to_come: seen(false),
            to_end: seen(true),
        };
        let burials = Burials {
            causes: causes.unless_empty(),
            ..Burials::default()
        };
        Row {
            burials: burials.into(),
            ..Row::default()
        }
    }
}

impl Row {
    /// If it lacks a dot that the writer of one of its edits had seen, or has a line that this had seen removed: a time by which
    /// that request had begun. It is 0 for an edit of disk format 7, which has none.
    pub fn lacks_a_cause(&self) -> Option<Timestamp> {
        let shows_any = |dots: &Dots| {
            let lines = self.hiding_moves();
            let expected = lines.without(&lines.without(&Self::of_dead(dots)));
            expected.key_type().is_some()
        };
        let dated = (self.burials.causes.as_deref())
            .filter(|it| !it.to_come.is_empty() || shows_any(&self.with_twins(&it.to_end)));
        let undated = || self.burials.expected().filter(|it| shows_any(it));
        (dated.map(|it| it.since)).or_else(|| undated().map(|_| Timestamp(0)))
    }
}
