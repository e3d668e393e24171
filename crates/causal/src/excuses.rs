//! The tickets that take nothing, since what they took may have been removed.
//!
//! A [joined](Joined) entry no longer says which of its tickets saw which of its units. If a removal then
//! ends some of those units and leaves others, no ticket may move on to one that it never saw. So each unit that is gone
//! **excuses** one ticket. The line then shows what it would if the lowerings had taken those very units.

use crate::account::{Entry, Joined};
use crate::dots::Dots;
use crate::matching::{Demand, Matching, assigned_units};
use crate::{Lane, Span};

/// What has become of the dots that a line's entries name.
pub(crate) struct Fates<'a> {
    pub ended: Dots,
    /// Those of them that a removal or a `set` may have ended.
    pub gone: Dots,
    pub tickets: &'a Dots,
    pub units: &'a Dots,
    /// The live assignments, each with its number.
    pub assignments: &'a [(Dots, u64)],
}

#[derive(Default)]
pub(crate) struct Excuses {
    pub tickets: Dots,
    /// The places of the entries that decide which those are.
    pub involved: Vec<usize>,
}

impl Fates<'_> {
    /// The largest of the live assignments among these dots.
    pub fn number_in(&self, dots: &Dots) -> u64 {
        let seen = self.assignments.iter().filter(|(it, _)| it.meets(dots));
        seen.map(|(_, number)| *number).max().unwrap_or(0)
    }

    /// The units that the assignments of a joined entry stood for, and no longer do.
    fn lost_of_number(&self, joined: &Joined, all: &[&Joined], counted: &Dots) -> Dots {
        let left = match counted.without(&joined.assignments).is_empty() {
            true => self.number_in(&joined.assignments),
            false => 0,
        };
        // A lane of their own, which is as unlikely to be an actor's as a random one.
        let units = |first: Span| Span {
            lane: Lane(!first.lane.0 ^ first.start.rotate_left(16)),
            start: left,
            end: joined.number,
        };
        // Concurrent sets never add up, so entries that have one in common have lost the same units.
        let mut rivals = joined.assignments.clone();
        while let Some(next) = all
            .iter()
            .map(|it| &it.assignments)
            .find(|it| it.meets(&rivals) && !it.without(&rivals).is_empty())
        {
            rivals = rivals.or(next);
        }
        rivals.spans().take(1).map(units).collect()
    }

    /// The units that each entry saw, and that are gone.
    fn lost(&self, entries: &[Entry], counted: &Dots) -> Vec<Dots> {
        let joined = Vec::from_iter(entries.iter().filter_map(|entry| entry.joined.as_ref()));
        let numbers = joined
            .iter()
            .map(|it| (*it, self.lost_of_number(it, &joined, counted)));
        let numbers = Vec::from_iter(numbers);
        let lost = |entry: &Entry| {
            let saw = |it: &Joined| match &entry.joined {
                Some(own) => own == it,
                None => it.assignments.meets(&entry.seen),
            };
            let seen = numbers.iter().filter(|(it, _)| saw(it));
            seen.fold(entry.seen.and(&self.gone), |lost, (it, units)| {
                lost.without(&it.assignments).or(units)
            })
        };
        entries.iter().map(lost).collect()
    }

    /// The excuses, if any of the assignments `counted` may be shown. For an entry that missed one, those that it saw are as
    /// good as gone.
    ///
    /// A ticket that is gone itself uses up an excuse, and so does one that is left with no unit. Otherwise a removal would
    /// free more units than it ends, and raise the quantity.
    pub fn excuses(&self, entries: &[Entry], counted: &Dots) -> Excuses {
        let lost = self.lost(entries, counted);
        let is_cut = |place: &usize| {
            let Entry { seen, joined, .. } = &entries[*place];
            joined.is_some() && !lost[*place].is_empty() && !seen.without(&self.ended).is_empty()
        };
        let (cut, mut others): (Vec<_>, Vec<_>) = (0..entries.len()).partition(is_cut);
        if cut.is_empty() {
            return Excuses::default();
        }
        // If some must go without, it is those that saw a lost unit.
        others.sort_by_key(|place| !lost[*place].is_empty());
        let count = |place: usize, tickets| entries[place].tickets.and(tickets).count();
        let all = others.iter().chain(&cut);
        let on_live_units = Matching::in_order(Vec::from_iter(all.map(|&place| {
            let seen = &entries[place].seen;
            let number = self.number_in(&seen.and(counted));
            Demand {
                tickets: count(place, self.tickets),
                units: seen.and(self.units).or(&assigned_units(0..number)),
            }
        })));

        let (mut demands, mut involved) = (Vec::new(), cut.clone());
        for (index, &place) in others.iter().enumerate() {
            let tickets = count(place, &self.gone).saturating_add(on_live_units.lack(index));
            let units = lost[place].clone();
            if tickets > 0 && !units.is_empty() {
                demands.push(Demand { tickets, units });
                involved.push(place);
            }
        }
        // For each cut entry: its tickets that are gone, those with no unit, and those with one.
        let parts = Vec::from_iter(cut.iter().zip(others.len()..).map(|(&place, index)| {
            let (lack, held) = (on_live_units.lack(index), on_live_units.held[index].count());
            [count(place, &self.gone), lack, held]
        }));
        let first_live = demands.len() + cut.len();
        for part in 0..3 {
            demands.extend(cut.iter().zip(&parts).map(|(&place, tickets)| Demand {
                tickets: tickets[part],
                units: lost[place].clone(),
            }));
        }
        let held = Matching::in_order(demands).held;
        let mut tickets = Dots::default();
        for (&place, index) in cut.iter().zip(first_live..) {
            let excused = held[index].or(&held[index + cut.len()]).count();
            tickets = tickets.or(&entries[place].tickets.and(self.tickets).lowest(excused));
        }
        Excuses { tickets, involved }
    }
}
