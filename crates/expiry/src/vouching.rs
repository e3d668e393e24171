//! A read's word that a plain `EXPIRE` only lengthens a cart's life.
//!
//! In a split or a rejoin, a home's copy alone is no ground for a [`Renewal`]. After such a read it is. So the write need not hold
//! the key as an edit does, and a busy cart's renewals do not wait in line.

use std::time::Duration;

use cartwheel_causal::{Row, Sign, Timestamp};

use super::footing::Footing;
use super::readings::SKEW;
use super::records::{DEADLINE, FIELDS, IDLE, Lifetime, Record, later};
use super::stamping::lines;
use super::{Moment, Renewal};

/// What a read has shown that a renewal's home may lack.
#[derive(Debug, Clone)]
pub struct Vouching {
    since: Option<Timestamp>,
    old_end: Option<Timestamp>,
    births: Vec<Timestamp>,
    /// The lines whose stamps may not show that they came first, as dead.
    youngest: Row,
    /// The flags that each copy of the read had.
    flags: Row,
    is_degraded: bool,
}

impl Vouching {
    /// `None` unless the read has `shown` a cart that nothing has happened to, and that would not last for over `lifetime`.
    pub fn of(shown: &Row, moment: &Moment, lifetime: Duration) -> Option<Self> {
        let clocks = (moment.clocks).filter(|it| it.agree)?;
        let (end, mut old_end) = (later(clocks.latest, lifetime), None);
        if shown.last_field() > Some(DEADLINE) {
            // A deadline that does not count is replaced like any other. A busy cart has one whenever a renewal has found it empty.
            let mut others = FIELDS
                .into_iter()
                .filter(|it| *it > DEADLINE && *it != IDLE);
            let are_only_idle =
                shown.last_field() == Some(IDLE) && others.all(|it| shown.dots_in(it).is_empty());
            let until = moment.last_until?.time()?;
            (are_only_idle && (clocks.latest..=later(end, SKEW)).contains(&until)).then_some(())?;
        }
        for (_, stored) in shown.assignments(DEADLINE) {
            let until = Lifetime::decode(stored.value)?.until.time();
            let until = until.filter(|it| (clocks.latest..=later(end, SKEW)).contains(it))?;
            old_end = old_end.max(Some(until));
        }
        let (mut births, mut youngest) = (Vec::new(), Vec::new());
        for (dots, stamp) in lines(shown) {
            (stamp.made <= end).then_some(())?;
            let born = stamp.born.unwrap_or(stamp.made);
            births.extend((!births.contains(&born)).then_some(born));
            youngest.extend((clocks.earliest <= later(stamp.made, SKEW)).then_some(dots));
        }
        (!births.is_empty()).then(|| Self {
            since: moment.since,
            old_end,
            births,
            youngest: Row::killing(youngest),
            flags: (moment.settled.as_deref())
                .map_or_else(Row::default, |it| Sign::Flag.all_in(it)),
            is_degraded: moment.may_lack_the_cart,
        })
    }

    /// Completes what the home has offered.
    pub fn apply(&self, renewal: &mut Renewal) {
        renewal.old_end = renewal.old_end.max(self.old_end);
        let own = &mut renewal.lifetime;
        own.since = own.since.min(self.since.unwrap_or(own.since));
        own.covered = own.covered.merge(&self.youngest).into();
        for born in &self.births {
            if !own.births.contains(born) {
                own.births.push(*born);
            }
        }
        let unsettled = Sign::Flag.all_in(&own.hidden).without(&self.flags);
        own.hidden = own.hidden.without(&unsettled).into();
        if self.is_degraded {
            own.footing = Footing::FirstInAnOutage;
        }
    }
}
