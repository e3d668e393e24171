//! One copy of a key, with every unit held on its own.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_checker::{Concurrent, Contents, Listing};

use crate::Flaw;

/// One unit of a line, or the value that a set gave it.
#[derive(Clone, PartialEq)]
pub struct Entry {
    pub name: String,
    pub assigned: Option<String>,
}

#[derive(Clone, Default, PartialEq)]
pub struct Row {
    pub live: BTreeMap<u64, Entry>,
    pub dead: BTreeSet<u64>,
    /// Those of the dead that only a set has ended, with its field.
    pub superseded: BTreeMap<u64, String>,
    /// Pairs of attempts at one write, whose entries count once and die together.
    pub aliases: BTreeSet<(u64, u64)>,
    /// Each unit that was taken off, with the entries that its lowering saw. None is ever forgotten.
    pub tickets: BTreeMap<u64, Vec<u64>>,
    /// A flawed store's aliases, which only hide.
    pub hiders: BTreeSet<(u64, u64)>,
}

/// An entry's number is its attempt's times this, plus its place in the write.
pub const ENTRIES_PER_ATTEMPT: u64 = 100;

impl Row {
    pub fn merge(&mut self, other: &Row) {
        self.live.extend(other.live.clone());
        let removed = &self.removed() | &other.removed();
        self.dead.extend(&other.dead);
        self.superseded.extend(other.superseded.clone());
        self.aliases.extend(&other.aliases);
        self.tickets.extend(other.tickets.clone());
        self.hiders.extend(&other.hiders);
        for unit in self
            .dead
            .clone()
            .into_iter()
            .filter(|_| !self.aliases.is_empty())
        {
            let twins = twins_of(unit, &self.aliases);
            if let Some(field) = self.superseded.get(&unit).cloned() {
                self.superseded
                    .extend(twins.iter().map(|&twin| (twin, field.clone())));
            }
            self.dead.extend(twins);
        }
        self.superseded.retain(|&unit, _| {
            !twins_of(unit, &self.aliases)
                .iter()
                .any(|it| removed.contains(it))
        });
        self.live.retain(|unit, _| !self.dead.contains(unit));
    }

    pub fn removed(&self) -> BTreeSet<u64> {
        self.dead
            .iter()
            .filter(|unit| !self.superseded.contains_key(unit))
            .copied()
            .collect()
    }

    /// What a write ends when it replaces one field, or all of them.
    pub fn seen(&self, field: Option<&str>) -> BTreeSet<u64> {
        let superseded = self
            .superseded
            .iter()
            .filter(|(_, name)| field.is_none_or(|field| field == *name));
        superseded
            .map(|(&unit, _)| unit)
            .chain(self.units(field))
            .collect()
    }

    /// Keeps one of each pair of twins, and none of those whose twin was shown already.
    pub fn hide_twins(&mut self, shown: &BTreeSet<u64>) {
        let pairs = &self.aliases | &self.hiders;
        for unit in Vec::from_iter(self.live.keys().rev().copied()) {
            let is_other = |twin: &u64| {
                *twin != unit && (self.live.contains_key(twin) || shown.contains(twin))
            };
            if twins_of(unit, &pairs).iter().any(is_other) {
                self.live.remove(&unit);
            }
        }
    }

    pub fn units(&self, item: Option<&str>) -> Vec<u64> {
        let of_item = |name: &str| item.is_none_or(|item| item == name);
        self.live
            .iter()
            .filter(|(_, entry)| of_item(&entry.name))
            .map(|(&unit, _)| unit)
            .collect()
    }

    pub fn show(&self, flaw: Option<Flaw>) -> (Contents, Listing) {
        let (mut contents, mut listing) = (Contents::new(), Listing::default());
        for name in BTreeSet::from_iter(self.live.values().map(|entry| &entry.name)) {
            let mut entries =
                Vec::from_iter(self.live.iter().filter(|(_, entry)| entry.name == *name));
            if flaw == Some(Flaw::SetSwallowsConcurrentAdds) {
                let mut has_later_set = false;
                entries.reverse();
                entries.retain(|(_, it)| {
                    has_later_set |= it.assigned.is_some();
                    it.assigned.is_some() || !has_later_set
                });
                entries.reverse();
            }
            let units = Vec::from_iter(
                entries
                    .iter()
                    .filter(|it| it.1.assigned.is_none())
                    .map(|it| *it.0),
            );
            let taken = self.taken(&units);
            let left = |&(&dot, entry): &(&u64, &Entry)| {
                let value = entry.assigned.clone()?;
                let Ok(number) = value.parse::<usize>() else {
                    return Some(value);
                };
                let with_it = [&units[..], &vec![dot; number]].concat();
                Some((number + taken - self.taken(&with_it)).to_string())
            };
            let values = Vec::from_iter(entries.iter().filter_map(left));
            let added = (units.len() - taken) as u64;
            let numbers: Option<Vec<i64>> = values.iter().map(|value| value.parse().ok()).collect();
            let hides = values.len() > 1 || numbers.is_none() && added > 0;
            let shown = match (numbers, flaw) {
                (Some(numbers), Some(Flaw::SetsAddUp)) => {
                    (numbers.iter().sum::<i64>() + added as i64).to_string()
                }
                (Some(numbers), Some(Flaw::SmallestSetWins)) => {
                    (numbers.iter().min().unwrap_or(&0) + added as i64).to_string()
                }
                (Some(numbers), _) => {
                    (numbers.iter().max().unwrap_or(&0) + added as i64).to_string()
                }
                (None, Some(Flaw::EarliestValueIsShown)) => values[0].clone(),
                (None, _) => values[values.len() - 1].clone(),
            };
            match shown.parse() {
                Ok(quantity @ 1..) => contents.push((name.clone(), quantity)),
                _ => listing.values.push((name.clone(), shown)),
            }
            if hides && flaw != Some(Flaw::ConcurrentSetsAreNotListed) {
                listing.concurrent.push(Concurrent {
                    field: name.clone(),
                    values,
                    added,
                });
            }
        }
        (contents, listing)
    }

    /// The most of these units that can each be given to a ticket which saw it. Twins among tickets count once.
    fn taken(&self, units: &[u64]) -> usize {
        let first_twin = |entry: &u64| twins_of(*entry, &self.aliases).into_iter().min();
        let mut wants = BTreeMap::new();
        for (ticket, seen) in &self.tickets {
            let seen = BTreeSet::from_iter(seen.iter().map(first_twin));
            let places =
                (0..units.len()).filter(|&place| seen.contains(&first_twin(&units[place])));
            wants.insert(first_twin(ticket), Vec::from_iter(places));
        }
        let (wants, mut holders) = (Vec::from_iter(wants.into_values()), BTreeMap::new());
        (0..wants.len())
            .for_each(|it| _ = find_a_unit(it, &wants, &mut holders, &mut BTreeSet::new()));
        holders.len()
    }

    /// What an item shows, or None if that is no number.
    pub fn number(&self, item: &str) -> Option<i64> {
        let (contents, listing) = self.show(None);
        let quantity = contents
            .iter()
            .find(|line| line.0 == item)
            .map(|line| line.1 as i64);
        let value = listing
            .values
            .iter()
            .find(|line| line.0 == item)
            .map(|line| line.1.parse().ok());
        value.unwrap_or(Some(quantity.unwrap_or(0)))
    }

    pub fn has_text(&self, item: &str) -> bool {
        let values = self.live.values().filter(|entry| entry.name == item);
        (values.filter_map(|entry| entry.assigned.as_ref())).any(|it| it.parse::<i64>().is_err())
    }

    /// The live units of retried adds that a lowering has seen.
    fn rest_of_lowered_twins(&self) -> Vec<u64> {
        let units = self.live.iter().filter(|(_, it)| it.assigned.is_none());
        let is_lowered = |unit: &u64| {
            let twins = twins_of(*unit, &self.aliases);
            twins.len() > 1 && self.tickets.values().flatten().any(|it| twins.contains(it))
        };
        units.map(|(unit, _)| *unit).filter(is_lowered).collect()
    }

    /// As a store would whose aliases end all of an add once any of it has ended.
    pub fn end_twins_whole(&mut self) {
        self.merge(&Row {
            dead: self.rest_of_lowered_twins().into_iter().collect(),
            ..Row::default()
        });
    }

    /// As a store would that drops an alias once any of it has ended.
    pub fn part_lowered_twins(&mut self) {
        for attempt in self
            .rest_of_lowered_twins()
            .into_iter()
            .map(|unit| unit / ENTRIES_PER_ATTEMPT)
        {
            self.aliases.retain(|&(a, b)| a != attempt && b != attempt);
        }
    }

    /// Forgets each value that a larger one hides, though a write may remove the larger one alone.
    pub fn drop_losing_sets(&mut self) {
        let loses = |entry: &Entry| {
            let beats = |other: &Entry| other.name == entry.name && other.assigned > entry.assigned;
            entry.assigned.is_some() && self.live.values().any(beats)
        };
        let dead = self
            .live
            .iter()
            .filter(|(_, entry)| loses(entry))
            .map(|(&dot, _)| dot)
            .collect();
        self.merge(&Row {
            dead,
            ..Row::default()
        });
    }
}

/// Moves other tickets if it must. `holders` has the ticket of each unit that is taken.
fn find_a_unit(
    ticket: usize,
    wants: &[Vec<usize>],
    holders: &mut BTreeMap<usize, usize>,
    tried: &mut BTreeSet<usize>,
) -> bool {
    let is_to_be_had = |unit: &&usize| {
        tried.insert(**unit)
            && (holders.get(unit).copied()).is_none_or(|it| find_a_unit(it, wants, holders, tried))
    };
    let unit = wants[ticket].iter().find(is_to_be_had);
    unit.map(|unit| holders.insert(*unit, ticket)).is_some()
}

/// The entry itself, and the same entry in every attempt that these pairs lead to.
fn twins_of(unit: u64, pairs: &BTreeSet<(u64, u64)>) -> Vec<u64> {
    let mut attempts = vec![unit / ENTRIES_PER_ATTEMPT];
    while let Some(&(a, b)) = pairs
        .iter()
        .find(|(a, b)| attempts.contains(a) != attempts.contains(b))
    {
        attempts.push(if attempts.contains(&a) { b } else { a });
    }
    attempts
        .iter()
        .map(|attempt| attempt * ENTRIES_PER_ATTEMPT + unit % ENTRIES_PER_ATTEMPT)
        .collect()
}
