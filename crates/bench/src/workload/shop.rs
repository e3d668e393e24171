//! The holiday mix in Redis's hash commands. Each slot of a cart keeps one item, which comes and goes.

use rand::Rng;
use rand::seq::IteratorRandom;
use smallvec::SmallVec;

use super::{Expects, LARGEST_ADD, LARGEST_SET, Operation, Shoppers, WriteKind, sizes};
use crate::check::shop::Judge;
use crate::options::Workload;
use crate::request::{Change, HashCommand, Item, Request};

/// Which of a cart's slots would hold something, had its commands run in turn. No check rests on it.
pub type Filled = SmallVec<[bool; 16]>;

pub fn preloaded(rank: u64) -> Filled {
    let lines = sizes::starting_lines(rank);
    (0..sizes::slots(rank)).map(|slot| slot < lines).collect()
}

impl Shoppers {
    /// What hears the answers in place of these shoppers, in the shop workload.
    pub fn judge(&self) -> Option<Judge> {
        let slots = self.filled.iter().map(|cart| cart.len() as u8);
        (self.load.workload == Workload::Shop).then(|| Judge::new(slots))
    }

    /// A write of this kind, or else a read.
    pub(super) fn hash_command(&mut self, write: Option<WriteKind>) -> Operation {
        let index = self.popularity.draw(&mut self.rng);
        let command = write.map_or(HashCommand::GetAll, |kind| {
            HashCommand::Change(self.change(index, kind))
        });
        self.operation(index, Request::Hash(command), Expects::Judge)
    }

    fn change(&mut self, index: usize, kind: WriteKind) -> Change {
        let slots = self.filled[index].len();
        let kind = self.spare_wish_lists(kind, !sizes::is_wish_list(slots as u8));
        let (filled, rng) = (&mut self.filled[index], &mut self.rng);
        let slot = match kind {
            WriteKind::Add => {
                (filled.iter().position(|it| !it)).unwrap_or_else(|| rng.random_range(0..slots))
            }
            _ => (0..slots).filter(|&it| filled[it]).choose(rng).unwrap_or(0),
        };
        filled[slot] = kind != WriteKind::Remove;
        let item = Item {
            generation: 0,
            slot: slot as u8,
        };
        match kind {
            WriteKind::Add => Change::Add(item, rng.random_range(1..=LARGEST_ADD)),
            WriteKind::Set => Change::Set(item, rng.random_range(1..=LARGEST_SET)),
            WriteKind::Remove => Change::Remove(item),
            WriteKind::Clear => {
                filled.fill(false);
                Change::Clear
            }
        }
    }
}

impl Operation {
    /// What the shop sends, from the same place, once this is saved.
    pub fn sequel(&self) -> Option<Self> {
        let renews =
            matches!(self.request, Request::Hash(HashCommand::Change(it)) if it != Change::Clear);
        renews.then(|| Self {
            request: Request::Hash(HashCommand::Expire),
            expects: Expects::Judge,
            ..*self
        })
    }
}
