//! How often things happened. A pass means little unless the faults struck and the rare paths ran.

use std::collections::BTreeMap;

#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct Tally(BTreeMap<&'static str, u64>);

impl Tally {
    pub fn count(&mut self, what: &'static str) {
        self.add(what, 1);
    }

    pub fn add(&mut self, what: &'static str, times: u64) {
        *self.0.entry(what).or_default() += times;
    }

    pub fn get(&self, what: &str) -> u64 {
        self.0.get(what).copied().unwrap_or(0)
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter().map(|(what, times)| (*what, *times))
    }
}

/// The sums of the nodes' counters. Each is there, even at zero.
#[derive(Debug, Clone, Default, PartialEq, Eq)]
pub struct CounterSums(pub(crate) Tally);

impl CounterSums {
    /// Panics at an unknown name, which would pass every test of a counter's being low.
    #[track_caller]
    pub fn get(&self, name: &str) -> u64 {
        let Some(times) = self.0.0.get(name) else {
            panic!("there is no counter named {name}");
        };
        *times
    }

    pub fn iter(&self) -> impl Iterator<Item = (&'static str, u64)> {
        self.0.iter()
    }
}
