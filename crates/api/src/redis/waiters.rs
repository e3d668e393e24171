//! Commands that wait for their connection to tell them something.

use std::collections::BTreeMap;
use std::task::Waker;

use smallvec::SmallVec;

/// A command's position among all those of its connection.
pub type Sequence = u64;

/// The wakers of each waiting command. One that names several keys has several.
#[derive(Default)]
pub struct Waiters(BTreeMap<Sequence, SmallVec<[Waker; 1]>>);

impl Waiters {
    pub fn add(&mut self, command: Sequence, waker: &Waker) {
        let wakers = self.0.entry(command).or_default();
        if !wakers.iter().any(|known| known.will_wake(waker)) {
            wakers.push(waker.clone());
        }
    }

    pub fn is_empty(&self) -> bool {
        self.0.is_empty()
    }

    /// Wakes the earliest, which stays among them.
    pub fn nudge(&self) {
        let wakers = self.0.values().next().into_iter().flatten();
        wakers.for_each(Waker::wake_by_ref);
    }

    /// Any that are left of earlier commands have been dropped.
    pub fn forget_before(&mut self, command: Sequence) {
        while self.has_any_before(command) {
            self.0.pop_first();
        }
    }

    pub fn has_any_before(&self, command: Sequence) -> bool {
        self.0.keys().next().is_some_and(|it| *it < command)
    }

    /// Also takes it off the list.
    pub fn wake(&mut self, command: Sequence) {
        self.0
            .remove(&command)
            .into_iter()
            .flatten()
            .for_each(Waker::wake);
    }
}
