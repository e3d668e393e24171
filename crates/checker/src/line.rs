//! The least and the greatest quantity that one line may show.
//!
//! A line's quantity is the units added less the units dead. Adds simply sum. Removals do not,
//! since two of them may take the same units and no client can tell. So we keep:
//!
//! - for the greatest quantity, the most units that any one due write is known to leave dead;
//! - for the least, the sum of all removals, less the overlap that reads have proved.

use crate::Time;
use crate::context::Sight;
use crate::story::WriteId;

/// How far back to look for adds that no removal can have seen. Any distance is sound.
const LOOK_BACK: usize = 64;

/// What one write does to one line.
#[derive(Clone, Copy, Default)]
pub(crate) struct Effect {
    pub adds_least: u64,
    pub adds_most: u64,
    /// At most this many units die that were live in its context.
    pub removes: u64,
    /// Some of those may be units that it added itself.
    pub removes_own: bool,
    /// Wherever it has arrived, at least this many units are dead.
    pub buries: u64,
    /// Wherever it has arrived, the quantity is at least this, less the line's `removed`.
    pub floor: u64,
    /// It names a quantity, rather than only adding.
    pub sets: bool,
    /// It brings another write's units with it.
    pub carries: bool,
    /// The version of the line that it lowers, if that is known.
    pub version: Option<u32>,
}

/// Totals over the writes that some read must reflect.
#[derive(Clone, Copy, Default)]
pub(crate) struct Due {
    pub added: u64,
    pub removed: u64,
    pub writes: u32,
    pub dead: u64,
    pub floor: u64,
}

impl Due {
    pub fn include(&mut self, effect: &Effect) {
        self.added += effect.adds_least;
        self.removed += effect.removes;
        self.writes += 1;
        self.dead = self.dead.max(effect.buries);
        self.floor = self.floor.max(effect.floor);
    }
}

/// Totals over all the writes that have started.
#[derive(Default)]
pub(crate) struct Line {
    pub added: u64,
    pub removed: u64,
    writes: u32,
    /// At least this much of `removed` counts some unit again.
    overlap: u64,
    pub origin: Origin,
    /// Writes that bury units, with how many.
    pub burials: Vec<(WriteId, u64)>,
    /// Adds by when they started, and removals by when their context was taken.
    moves: Vec<(Time, Move)>,
    /// The version last lowered, and by how much.
    lowered: Option<(u32, u64)>,
}

/// Whether seeing any of a line's units proves that one particular write has arrived.
#[derive(Clone, Copy, Default)]
pub(crate) enum Origin {
    #[default]
    Nobody,
    Only(WriteId),
    Several,
}

enum Move {
    Add(WriteId, u64),
    Remove(u64),
}

/// A write as it starts.
pub(crate) struct Start {
    pub write: WriteId,
    pub at: Time,
    pub context_at: Time,
    pub times: u64,
}

impl Line {
    /// Counts a write in. `sight` is the line in its updated context.
    pub fn start(&mut self, start: &Start, effect: &mut Effect, sight: &mut Sight) {
        // Two devices that lower the very same line take the same units first.
        if let Some(version) = effect.version.filter(|_| effect.removes > 0) {
            let before = self.lowered.filter(|(v, _)| *v == version).map_or(0, |(_, by)| by);
            self.lowered = Some((version, before.max(effect.removes)));
            effect.removes = effect.removes.saturating_sub(before);
        }
        sight.allowed_for += effect.removes;
        effect.floor = match effect.sets {
            true => sight.live + sight.allowed_for,
            false => effect.adds_least + self.removed,
        };

        self.writes += start.times as u32;
        self.added += effect.adds_most * start.times;
        self.removed += effect.removes * start.times;
        if effect.adds_most > 0 || effect.carries {
            self.origin = match self.origin {
                Origin::Nobody => Origin::Only(start.write),
                _ => Origin::Several,
            };
        }
        if effect.adds_least > 0 {
            self.moves.push((start.at, Move::Add(start.write, effect.adds_least)));
        }
        if effect.removes > 0 {
            let at = if effect.removes_own { start.at } else { start.context_at };
            let place = self.moves.partition_point(|(other, _)| *other <= at);
            self.moves.insert(place, (at, Move::Remove(effect.removes * start.times)));
        }
        if effect.buries > 0 {
            self.burials.push((start.write, effect.buries));
        }
    }

    pub fn greatest(&self, due: &Due) -> u64 {
        self.added.saturating_sub(due.dead)
    }

    pub fn least(&self, due: &Due, is_due: impl Fn(WriteId) -> bool) -> u64 {
        let mut least = (due.added + self.overlap).max(due.floor).saturating_sub(self.removed);
        if self.removed == 0 {
            return least;
        }
        // Adds since any moment can only have lost units to contexts taken since that moment.
        let (mut added, mut removed) = (0_u64, 0);
        for (_, step) in self.moves.iter().rev().take(LOOK_BACK) {
            match *step {
                Move::Add(write, units) if is_due(write) => added += units,
                Move::Add(..) => {}
                Move::Remove(units) => removed += units,
            }
            least = least.max(added.saturating_sub(removed));
        }
        least
    }

    /// Learns from a whole read how far the due removals overlap. Returns how many units they
    /// must have left dead.
    pub fn learn(&mut self, due: &Due, shown: u64) -> u64 {
        let dead_at_most = self.added.saturating_sub(shown);
        self.overlap = self.overlap.max(due.removed.saturating_sub(dead_at_most));
        due.added.saturating_sub(shown + (self.removed - due.removed))
    }

    /// The line in the context of a whole read.
    pub fn sight(&self, due: &Due, shown: u64) -> Sight {
        Sight {
            live: shown,
            doubt: 0,
            seen: due.added.max(shown + due.dead),
            allowed_for: due.removed,
            version: (due.writes == self.writes).then_some(self.writes),
        }
    }
}
