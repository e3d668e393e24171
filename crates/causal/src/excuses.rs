//! The bare tickets (`old_tickets.rs`) that take nothing, since what they took may have been removed.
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

impl Fates<'_> {
    /// The largest of the live assignments among these dots.
    pub fn number_in(&self, dots: &Dots) -> u64 {
        let seen = self.assignments.iter().filter(|(it, _)| it.meets(dots));
        seen.map(|(_, number)| *number).max().unwrap_or(0)
    }

    /// The units that the assignments of a joined entry stand for, or stood for.
    fn units_of_number(joined: &Joined, all: &[&Joined]) -> Dots {
        // A lane of their own, which is as unlikely to be an actor's as a random one.
        let units = |first: Span| Span {
            lane: Lane(!first.lane.0 ^ first.start.rotate_left(16)),
            start: 0,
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

    /// The units that each entry saw, and that are gone or stand for the number of a joined entry.
    fn lost(&self, entries: &[Entry], counted: &Dots) -> Vec<Dots> {
        let joined = Vec::from_iter(entries.iter().filter_map(|entry| entry.joined.as_ref()));
        let numbers = joined
            .iter()
            .map(|it| (*it, Self::units_of_number(it, &joined)));
        let numbers = Vec::from_iter(numbers);
        let lost = |entry: &Entry| {
            // An exact entry has no number. That of a joined one may come from a rival that it never saw.
            let is_too_large = |it: &Joined| {
                let common = it.assignments.and(&entry.seen);
                (joined.iter()).any(|other| other.number < it.number && other.saw(&common))
            };
            let mut lost = entry.seen.and(&self.gone);
            for (it, units) in &numbers {
                let has_units = match &entry.joined {
                    Some(own) if own == *it => true,
                    None if it.assignments.meets(&entry.seen) => match entry.saw(counted) {
                        true => it.saw(counted),
                        false => !is_too_large(it),
                    },
                    _ => continue,
                };
                lost = lost.without(&it.assignments);
                if has_units {
                    lost = lost.or(units);
                }
            }
            lost
        };
        entries.iter().map(lost).collect()
    }

    /// The entries, with no mark on those that have lost nothing. So the joining itself changes no excuse.
    fn unmarking_the_intact(&self, entries: &[Entry], counted: &Dots) -> Vec<Entry> {
        let mut entries = entries.to_vec();
        for Entry { seen, joined, .. } in &mut entries {
            joined.take_if(|it| {
                let has_its_number = it.number <= self.number_in(&it.assignments);
                has_its_number && it.saw(counted) && !seen.meets(&self.gone)
            });
        }
        entries
    }

    /// How many live tickets of each entry find no added unit. The entries that come last in `order` go without first.
    fn lacks(&self, entries: &[Entry], order: &[usize]) -> Vec<u64> {
        let matching = Matching::in_order(Vec::from_iter(order.iter().map(|&place| Demand {
            tickets: entries[place].tickets.and(self.tickets).count(),
            units: entries[place].seen.and(self.units),
        })));
        let mut lacks = vec![0; entries.len()];
        for (index, &place) in order.iter().enumerate() {
            lacks[place] = matching.lack(index);
        }
        lacks
    }

    /// The excused tickets, if any of the assignments `counted` may be shown.
    ///
    /// A ticket that is gone itself uses up an excuse, and so does one that is left with no unit. Otherwise a removal would
    /// free more units than it ends, and raise the quantity.
    ///
    /// Every assigned number is first taken to be gone. The one that is counted then takes back the excuses of as many
    /// tickets that saw it as it has units to spare, since a ticket that took from its rival took from it too.
    pub fn excuses(&self, entries: &[Entry], counted: &Dots) -> Dots {
        let entries = &self.unmarking_the_intact(entries, counted);
        let lost = self.lost(entries, counted);
        let is_cut = |place: &usize| {
            let Entry { seen, joined, .. } = &entries[*place];
            joined.is_some() && !lost[*place].is_empty() && !seen.without(&self.ended).is_empty()
        };
        let (mut cut, mut others): (Vec<_>, Vec<_>) = (0..entries.len()).partition(is_cut);
        if cut.is_empty() {
            return Dots::default();
        }
        // If some must go without an added unit, it is those that saw what is counted, and then those that saw most lost units.
        let saw_counted = |place: &usize| entries[*place].saw(counted);
        others.sort_by_key(|place| lost[*place].count());
        cut.sort_by_key(saw_counted);
        let mut all = [&others[..], &cut].concat();
        all.sort_by_key(saw_counted);
        let mut lacks = self.lacks(entries, &all);

        // The units of the counted number, which are among those of its rivals if a cut entry saw it.
        let number = self.number_in(counted);
        let shared = (cut.iter().filter(|it| saw_counted(it)))
            .fold(Dots::default(), |units, it| units.or(&lost[*it]));
        let shared = shared.without(&self.gone).lowest(number);
        let counted_units = match shared.is_empty() {
            true => assigned_units(0..number),
            false => shared.clone(),
        };

        let count = |place: usize, tickets| entries[place].tickets.and(tickets).count();
        let mut demands = Vec::new();
        for &place in &others {
            let tickets = count(place, &self.gone).saturating_add(lacks[place]);
            let seen = self.number_in(&entries[place].seen.and(counted));
            let units = lost[place].or(&counted_units.lowest(seen));
            if tickets > 0 && !units.is_empty() {
                demands.push(Demand { tickets, units });
            }
        }
        // For each cut entry: its tickets that are gone, those with no unit, and those with one.
        let parts = Vec::from_iter(cut.iter().map(|&place| {
            let held = count(place, self.tickets) - lacks[place];
            [count(place, &self.gone), lacks[place], held]
        }));
        let first_live = demands.len() + cut.len();
        for part in 0..3 {
            demands.extend(cut.iter().zip(&parts).map(|(&place, tickets)| Demand {
                tickets: tickets[part],
                units: lost[place].clone(),
            }));
        }
        // What is left of the number is not to spare, or the tickets that take it would gain excuses when they are joined.
        demands.push(Demand {
            tickets: number,
            units: shared,
        });
        let mut held = Matching::in_order(demands).held;
        let reserved = held.pop().unwrap_or_default().count();

        for (&place, index) in cut.iter().zip(first_live..) {
            lacks[place] -= held[index].count();
        }
        let claims = all.iter().filter(|it| saw_counted(it)).map(|it| lacks[*it]);
        let mut spare = claims.fold(number - reserved, u64::saturating_sub);
        let mut tickets = Dots::default();
        for (&place, index) in cut.iter().zip(first_live..) {
            let mut excused = held[index].or(&held[index + cut.len()]).count();
            if saw_counted(&place) {
                (excused, spare) = (excused.saturating_sub(spare), spare.saturating_sub(excused));
            }
            tickets = tickets.or(&entries[place].tickets.and(self.tickets).lowest(excused));
        }
        tickets
    }
}

impl Joined {
    fn saw(&self, assignments: &Dots) -> bool {
        assignments.without(&self.assignments).is_empty()
    }
}

impl Entry {
    /// Whether its tickets take from an assignment. If there are several, a joined entry must have seen them all.
    fn saw(&self, assignments: &Dots) -> bool {
        match &self.joined {
            Some(joined) => joined.saw(assignments),
            None => assignments.meets(&self.seen),
        }
    }
}
