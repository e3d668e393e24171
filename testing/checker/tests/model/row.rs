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
                Vec::from_iter(self.live.values().filter(|entry| entry.name == *name));
            if flaw == Some(Flaw::SetSwallowsConcurrentAdds) {
                let mut has_later_set = false;
                entries.reverse();
                entries.retain(|it| {
                    has_later_set |= it.assigned.is_some();
                    it.assigned.is_some() || !has_later_set
                });
                entries.reverse();
            }
            let values = Vec::from_iter(entries.iter().filter_map(|entry| entry.assigned.clone()));
            let added = (entries.len() - values.len()) as u64;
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

    /// The added units that count toward an item's number. Those of the attempt `own` come first.
    pub fn counted_units(&self, item: &str, own: u64) -> Vec<u64> {
        let mut units = self.units(Some(item));
        let is_text = |unit: &u64| {
            self.live[unit]
                .assigned
                .as_ref()
                .is_some_and(|it| it.parse::<i64>().is_err())
        };
        let has_text = units.iter().any(is_text);
        units.retain(|unit| !has_text && self.live[unit].assigned.is_none());
        units.sort_by_key(|unit| unit / ENTRIES_PER_ATTEMPT != own);
        units
    }

    /// The live units of retried adds of which a lowering has ended part.
    fn rest_of_lowered_twins(&self) -> Vec<u64> {
        let is_lowered = |unit: u64, entry: &Entry| {
            let same_attempt = unit - unit % ENTRIES_PER_ATTEMPT..unit;
            self.superseded
                .range(same_attempt)
                .any(|(_, field)| *field == entry.name)
        };
        let units = self
            .live
            .iter()
            .filter(|(_, entry)| entry.assigned.is_none());
        let rest = units.filter(|(unit, entry)| {
            twins_of(**unit, &self.aliases).len() > 1 && is_lowered(**unit, entry)
        });
        rest.map(|(unit, _)| *unit).collect()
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
