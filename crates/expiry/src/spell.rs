//! Deadlines that follow each other without a break.

use cartwheel_causal::{Row, Span, Stamp, Timestamp};
use smallvec::smallvec;

use super::Deadline;
use super::records::{Lapse, Lifetime, Record};
use super::stamping::lines;
use super::timeline::{common, union};

pub(super) struct Spell {
    pub since: Timestamp,
    pub until: Deadline,
    pub lifetimes: Vec<(Span, Lifetime)>,
    /// It was given to the carts that were born before this, and to those with these births.
    born_before: Timestamp,
    births: Vec<Timestamp>,
    /// When it would surely end without its blank, orphan and void deadlines.
    held_until: Option<Deadline>,
    /// What the writers of its void deadlines saw.
    seen_in_vain: Row,
    pub state: State,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) enum State {
    /// The cart has no line that it was given to.
    Idle,
    Running,
    Over,
}

/// In order, and all idle.
pub(super) fn spells_of(row: &Row) -> Vec<Spell> {
    let mut lifetimes = Vec::from_iter(Lifetime::all_dated_in(row));
    // One from a slow read can end before it begins. It comes last, or the order of the dots would decide whether it joins the others.
    lifetimes.sort_by_key(|(_, it)| (it.since, it.until < Deadline::At(it.since)));
    let mut spells = Vec::<Spell>::new();
    for (dots, mut lifetime) in lifetimes {
        let Lifetime { since, until, .. } = lifetime;
        if spells
            .last()
            .is_none_or(|it| it.until < Deadline::At(since))
        {
            spells.push(Spell {
                since,
                until,
                lifetimes: Vec::new(),
                born_before: Timestamp(0),
                births: Vec::new(),
                held_until: None,
                seen_in_vain: Row::default(),
                state: State::Idle,
            });
        }
        let last_end = spells.iter().nth_back(1).map(|it| it.until);
        let spell = spells.last_mut().expect("there is one by now");
        spell.until = spell.until.max(until);
        let mut holds = false;
        if !lifetime.is_blank() && lifetime.is_void(dots, row) {
            spell.seen_in_vain = spell.seen_in_vain.merge(&lifetime.covered);
            let lapsed = union(Lapse::all_in(row).map(|(_, it)| it.hidden));
            lifetime.covered = common(&lifetime.covered, &lapsed).into();
            // No cart has this birth. With none it would be blank, and never pass.
            lifetime.births = smallvec![Timestamp(u64::MAX)];
        } else if !lifetime.is_blank() {
            if !lifetime.is_orphan(dots, row, last_end) {
                holds = true;
                spell.born_before = spell.born_before.max(lifetime.born_before);
                lifetime.births.iter().for_each(|born| spell.give_to(*born));
            }
            if let Some(born) = lifetime.rebirth(row) {
                spell.give_to(born);
            }
        }
        spell.held_until = spell.held_until.max(holds.then(|| lifetime.sure_end()));
        spell.lifetimes.push((dots, lifetime));
    }
    // A line may have been amended since a deadline saw it.
    for spell in &mut spells {
        for (span, stamp) in lines(row) {
            let born = stamp.born.unwrap_or(stamp.made);
            if !spell.births.contains(&born) && spell.names(span) {
                spell.give_to(born);
            }
        }
    }
    spells
}

impl Spell {
    fn give_to(&mut self, born: Timestamp) {
        if !self.births.contains(&born) {
            self.births.push(born);
        }
    }

    /// Whether it was given to the cart with this birth.
    pub fn is_for(&self, born: Timestamp) -> bool {
        born < self.born_before || self.births.contains(&born)
    }

    /// Whether a line of one of its carts was made in time. A deadline that is blank, or may have been dropped, lends the others no time
    /// over a cart that they did not see.
    pub fn is_in_time(&self, Stamp { made, born, .. }: Stamp) -> bool {
        self.surely_lasts_until(made)
            && (Some(Deadline::At(made)) <= self.held_until
                || self.births.contains(&born.unwrap_or(made)))
    }

    /// Whether a writer of one of its deadlines saw any of these dots.
    pub fn names(&self, dots: Span) -> bool {
        self.lifetimes().any(|it| it.covered.has_seen(dots))
    }

    pub fn is_blank(&self) -> bool {
        self.lifetimes().all(Lifetime::is_blank)
    }

    pub fn lifetimes(&self) -> impl Iterator<Item = &Lifetime> {
        self.lifetimes.iter().map(|(_, lifetime)| lifetime)
    }

    pub fn dots(&self) -> impl Iterator<Item = Span> {
        self.lifetimes.iter().map(|(dots, _)| *dots)
    }

    pub fn covered(&self) -> Row {
        union(self.lifetimes().map(|it| &*it.covered))
    }

    /// The dots that its writers were told would live, whatever has become of their deadlines.
    pub fn renewed(&self) -> Row {
        self.covered().merge(&self.seen_in_vain)
    }

    pub fn given(&self) -> impl Iterator<Item = Timestamp> {
        self.lifetimes().filter_map(|it| it.given)
    }

    /// A write that was made by then was in time for a deadline as its client meant it.
    pub fn sure_end(&self) -> Deadline {
        let ends = self.lifetimes().map(Lifetime::sure_end);
        ends.max().unwrap_or(self.until)
    }

    pub fn surely_lasts_until(&self, time: Timestamp) -> bool {
        Deadline::At(time) <= self.sure_end()
    }

    /// Whether a sweep knows all the times that it needs.
    pub fn is_dated(&self) -> bool {
        !matches!(self.until, Deadline::After(_))
            && (self.state != State::Idle || self.lifetimes().all(|it| it.given.is_some()))
    }

    /// An idle spell is kept until every deadline that it may have been meant to lengthen has turned up.
    pub fn falls_due(&self) -> Option<Timestamp> {
        match self.state {
            _ if !self.is_dated() => Some(Timestamp(0)),
            State::Idle => self.given().max(),
            State::Running | State::Over => self.until.time(),
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Assignment, Lane};

    use super::*;
    use crate::DEADLINE;

    #[test]
    fn a_deadline_that_ends_before_it_begins_joins_its_fellow_whatever_their_dots() {
        let given = |lane, until| {
            let (since, lane, start, end) = (Timestamp(470), Lane(lane), 0, 1);
            let value = &Lifetime {
                since,
                ..Lifetime::until(Deadline::At(Timestamp(until)))
            }
            .encode();
            Row::assigning(
                DEADLINE,
                Assignment {
                    timestamp: since,
                    value,
                },
                Span { lane, start, end },
            )
        };
        for [one, other] in [[1 << 40, 2 << 40], [2 << 40, 1 << 40]] {
            let spells = spells_of(&given(one, 453).merge(&given(other, 644)));
            let ends = Vec::from_iter(spells.iter().map(|it| it.until));
            assert_eq!(ends, [Deadline::At(Timestamp(644))]);
        }
    }
}
