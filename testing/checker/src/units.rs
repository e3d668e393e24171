//! The fewest and the most added units that may be live on one line.
//!
//! The live units are those added less those dead. Adds simply sum. Removals do not, since two of
//! them may take the same units and no client can tell. So we keep:
//!
//! - for the most, the largest number of units that any one due write is known to leave dead, and what each due
//!   lowering adds to that, since no two of those take the same unit;
//! - for the fewest, the sum of all removals, less the overlap that reads have proved.
//!
//! A retried write's units are counted once here, and are dead once any copy of them is. The
//! further copies that a read may show are *spare* units, counted apart.

use std::ops::RangeInclusive;

use crate::Time;
use crate::context::Effect;
use crate::story::WriteId;

/// How far back to look for adds that no removal can have seen. Any distance is sound.
const LOOK_BACK: usize = 64;
/// How many second copies are told apart. Any number is sound.
const MOST_COPIES: u64 = 8;

/// Totals over the writes that some read must reflect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Due {
    pub added: u64,
    pub removed: u64,
    pub writes: u32,
    pub dead: u64,
    pub floor: u64,
    /// The spare units that have been merged with their first copy.
    pub merged: u64,
    /// The same, for what the twins of lowerings take.
    pub merged_takings: u64,
}

impl Due {
    pub fn include(&mut self, effect: &Effect) {
        self.include_with(effect, false);
    }

    /// `has_its_past` says whether all is included that was due for the read of a lowering.
    pub fn include_with(&mut self, effect: &Effect, has_its_past: bool) {
        if let Some(taking) = effect.taking {
            self.dead = taking.dead_after(self.dead, has_its_past);
        }
        self.added += effect.adds;
        self.removed += effect.removes;
        self.writes += 1;
        self.dead = self.dead.max(effect.buries);
        self.floor = self.floor.max(effect.floor);
    }
}

/// Totals over all the writes that have started.
#[derive(Default)]
pub(crate) struct Units {
    pub added: u64,
    /// The units of every retry, as if each made a copy of its own.
    pub spare: u64,
    /// The largest number that divides each retry's units.
    spare_step: u64,
    removed: u64,
    /// The part of that which lowerings have asked for.
    pub lowered: u64,
    /// Whether a write other than a lowering itself may have read what that took.
    pub is_taking_read: bool,
    writes: u32,
    /// At least this much of `removed` counts some unit again.
    overlap: u64,
    /// How many writes had started when `overlap` was last raised.
    overlap_among: u32,
    /// Writes that bury units, with how many.
    pub burials: Vec<(WriteId, u64)>,
    /// Adds by when they started, and removals by the latest add that they can have seen.
    moves: Vec<(Time, Move)>,
    /// A removal that has started may yet read, and so take, what is added before this.
    pub open_until: Time,
    /// The version last removed, and how many units that took at most.
    last_removal: Option<(u32, u64)>,
}

enum Move {
    Add(WriteId, u64),
    Remove(Removal),
}

/// Units that any of several writes takes, since all of them saw the same version of the line.
struct Removal {
    writes: Vec<WriteId>,
    units: u64,
    version: Option<u32>,
    /// How many writes to the line had started before the first of them.
    rank: u32,
}

impl Units {
    /// Counts a write in, and completes its effect.
    pub fn start(&mut self, write: WriteId, at: Time, effect: &mut Effect) {
        if let Some(version) = effect.version.filter(|_| effect.removes > 0) {
            self.share_removal(write, version, effect);
        }
        if effect.removes > 0 {
            let removal = Removal {
                writes: vec![write],
                units: effect.removes,
                version: effect.version,
                rank: self.writes,
            };
            self.insert(effect.reaches, Move::Remove(removal));
        }
        if effect.adds > 0 {
            self.insert(at, Move::Add(write, effect.adds));
        }
        if effect.buries > 0 {
            self.burials.push((write, effect.buries));
        }
        self.is_taking_read |= effect.taking.is_some() && at < self.open_until;
        self.writes += 1;
        self.added += effect.adds;
        self.removed += effect.removes;
        effect.floor = if at < self.open_until {
            0
        } else {
            effect.adds + self.removed
        };
        self.open_until = self.open_until.max(effect.reaches);
    }

    fn insert(&mut self, at: Time, step: Move) {
        self.moves.insert(
            self.moves.partition_point(|(other, _)| *other <= at),
            (at, step),
        );
    }

    /// Two devices that saw the very same line take the same units, which count as removed once.
    fn share_removal(&mut self, write: WriteId, version: u32, effect: &mut Effect) {
        let counted = self
            .last_removal
            .filter(|(last, _)| *last == version)
            .map_or(0, |(_, units)| units);
        self.last_removal = Some((version, counted.max(effect.removes)));
        effect.removes = effect.removes.saturating_sub(counted);
        for (_, step) in self.moves.iter_mut().rev().take(LOOK_BACK) {
            if let Move::Remove(removal) = step
                && removal.version == Some(version)
            {
                removal.writes.push(write);
            }
        }
    }

    pub fn start_retry(&mut self, units: u64) {
        self.spare += units;
        self.spare_step = greatest_common_divisor(self.spare_step, units);
    }

    /// A lowering may take part of a copy.
    pub fn start_lowering(&mut self, amount: u64) {
        self.spare_step = 1;
        self.is_taking_read |= self.lowered > 0;
        self.lowered += amount;
    }

    /// How much the twins of a lowering have given back by meeting. Another write that read them apart may have
    /// ended the units that they took between them, and then they give back nothing.
    pub fn given_back(&self, due: &Due) -> u64 {
        u64::from(!self.is_taking_read) * due.merged_takings
    }

    /// The twin of a lowering takes units of its own until the two have met.
    pub fn start_twin_lowering(&mut self, write: WriteId, reaches: Time, units: u64) {
        let (writes, version, rank) = (vec![write], None, self.writes);
        self.insert(
            reaches,
            Move::Remove(Removal {
                writes,
                units,
                version,
                rank,
            }),
        );
        self.removed += units;
        self.lowered += units;
    }

    /// The most units that a read can lack for any reason: those that have not arrived, and those that were taken.
    pub fn most_missing(&self, due: &Due) -> u64 {
        self.added - due.added + self.removed - self.given_back(due)
    }

    /// How many units a read may show a second time. Until the line is lowered, a copy is there whole or not at all.
    pub fn extras(&self, due: &Due) -> Vec<RangeInclusive<u64>> {
        let spare = self.spare - due.merged;
        match spare.checked_div(self.spare_step) {
            Some(copies @ ..=MOST_COPIES) => (0..=copies)
                .map(|it| it * self.spare_step)
                .map(|it| it..=it)
                .collect(),
            _ => vec![0..=spare],
        }
    }

    pub fn most(&self, due: &Due) -> u64 {
        self.added.saturating_sub(due.dead)
    }

    /// `is_absent` names the writes of which no part can have arrived.
    pub fn fewest(
        &self,
        due: &Due,
        is_due: impl Fn(WriteId) -> bool,
        is_absent: impl Fn(WriteId) -> bool,
    ) -> u64 {
        if self.removed == 0 {
            return due.added;
        }
        // Adds since any moment can only have lost units to contexts taken since that moment.
        let (mut fewest, mut added, mut removed, mut absent) = (0, 0_u64, 0, 0);
        for (_, step) in self.moves.iter().rev().take(LOOK_BACK) {
            match step {
                Move::Add(write, units) if is_due(*write) => added += units,
                Move::Add(..) => {}
                Move::Remove(removal) if removal.writes.iter().all(|&write| is_absent(write)) => {
                    // An older one may be part of `overlap`, and so discounted already.
                    absent += if removal.rank >= self.overlap_among {
                        removal.units
                    } else {
                        0
                    };
                }
                Move::Remove(removal) => removed += removal.units,
            }
            fewest = fewest.max(added.saturating_sub(removed));
        }
        fewest.max(
            (due.added + self.overlap + absent + self.given_back(due))
                .max(due.floor)
                .saturating_sub(self.removed),
        )
    }

    /// Learns how far the due removals overlap, from a whole read with so many live units.
    /// Returns how many units those removals must have left dead.
    pub fn learn(&mut self, due: &Due, fewest_live: u64, most_live: u64) -> u64 {
        let overlap = due
            .removed
            .saturating_sub(self.added.saturating_sub(fewest_live));
        if overlap > self.overlap {
            (self.overlap, self.overlap_among) = (overlap, self.writes);
        }
        due.added
            .saturating_sub(most_live + (self.removed - due.removed))
    }

    /// The count of writes to the line, if a read reflects exactly those.
    pub fn version(&self, due: &Due) -> Option<u32> {
        (due.writes == self.writes).then_some(self.writes)
    }
}

fn greatest_common_divisor(a: u64, b: u64) -> u64 {
    if b == 0 {
        a
    } else {
        greatest_common_divisor(b, a % b)
    }
}
