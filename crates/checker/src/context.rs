//! What a context can be known to cover, and so what a write that carries it does.

use std::collections::BTreeMap;

use crate::Time;
use crate::line::Effect;
use crate::story::{LineId, Step};

#[derive(Clone, Default)]
pub(crate) struct Context {
    /// When the client got it. It covers no unit added later.
    pub at: Time,
    pub lines: BTreeMap<LineId, Sight>,
}

/// One line, as a context saw it.
#[derive(Clone, Copy, Default)]
pub(crate) struct Sight {
    /// Its live units. An updated context may have heard of removals that its client has not, so
    /// up to `doubt` of them may be dead in it.
    pub live: u64,
    pub doubt: u64,
    /// At least this many units, live or dead.
    pub seen: u64,
    /// The part of the line's `removed` that cannot have touched the live units.
    pub allowed_for: u64,
    /// The count of writes to the line, if the context reflects exactly those.
    pub version: Option<u32>,
}

impl Context {
    /// Works a write's steps out in order, leaving the updated context.
    pub fn apply(&mut self, steps: &[Step]) -> BTreeMap<LineId, Effect> {
        let mut effects: BTreeMap<LineId, Effect> = BTreeMap::new();
        for &step in steps {
            match step {
                Step::Add(line, units) => {
                    self.lines.entry(line).or_default().add(units, effects.entry(line).or_default())
                }
                Step::Set(line, units) => {
                    self.lines.entry(line).or_default().set(units, effects.entry(line).or_default())
                }
                Step::Clear => {
                    for (&line, sight) in self.lines.iter_mut().filter(|(_, sight)| sight.live > 0) {
                        sight.set(0, effects.entry(line).or_default());
                    }
                }
            }
        }
        effects
    }
}

impl Sight {
    fn add(&mut self, units: u64, effect: &mut Effect) {
        effect.adds_least += units;
        effect.adds_most += units;
        self.live += units;
        self.seen += units;
        self.version = None;
    }

    fn set(&mut self, units: u64, effect: &mut Effect) {
        let raise = units.saturating_sub(self.live);
        let lower = self.live.saturating_sub(units);
        effect.removes_own |= lower > 0 && effect.adds_most > 0;
        effect.adds_least += raise;
        effect.adds_most += units.saturating_sub(self.live - self.doubt);
        effect.removes += lower;
        effect.carries |= units > 0 && self.live > 0;
        effect.version = self.version;
        effect.sets = true;
        *self = Self { live: units, doubt: 0, seen: self.seen + raise, version: None, ..*self };
        effect.buries = self.seen.saturating_sub(units);
    }
}
