//! Checks every answer as it arrives, with a few counters for each slot of a cart.
//!
//! One thread sends all of a cart's requests, so it knows every write. It cannot know which of the
//! writes in flight a read saw, nor so what an edit made with that read's context removed. It therefore
//! counts units from both sides:
//!
//! ```text
//! saved before the read began - dead at most  <=  units  <=  sent - dead at least before it began
//! ```
//!
//! Below the floor a saved unit was lost, or an edit removed more than its context saw. Above the ceiling
//! a unit was counted twice or came back. When nothing raced, floor and ceiling meet and the check is exact;
//! the report says how often they did. The bounds hold for any store that keeps the promises, so a breach
//! is never a false alarm.
//!
//! Add 3, read 3, then remove with that context while adding 1. Sent is 4. The context saw at least and at
//! most 3 units, so 3 are dead once the remove is saved, and the only right answer is 1.
//!
//! A set removes the units that its context saw, and leaves a value. Those are followed one by one until a
//! saved edit has surely seen them, and an item must show one of them, as the largest, on top of its units.
//!
//! A write that is sent again may apply twice, unless it has an idempotency key. Then a read may show its
//! second copy, since nothing tells when the attempts have met, but the audit may not.
//!
//! A degraded read promises nothing about what it missed, so it is held only to inventing no unit, and a
//! degraded write is owed only to the final audit.

mod assignments;
pub mod shop;
mod slot;
#[cfg(test)]
mod tests;

use std::ops::RangeInclusive;
use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use self::assignments::Seen;
pub use self::slot::Effect;
use self::slot::{Line, Proven, Question, Slot};
use crate::request::{Answer, CartId, Change, Item};

/// A moment in the life of one cart.
pub type Tick = u32;

pub type Effects = SmallVec<[Effect; 1]>;

/// A shopper's latest add, which they expect to see.
#[derive(Clone, Debug)]
pub struct OwnAdd {
    pub item: Item,
    pub quantity: u32,
    /// How many units its slot had been sent before it.
    pub position: u32,
    pub token: Option<Arc<[u8]>>,
}

/// What a read is owed, noted before it is sent.
#[derive(Debug)]
pub struct Owed {
    slots: SmallVec<[Proven; 10]>,
    /// None for the audit, which is owed every saved write.
    began: Option<Tick>,
    pub own_add: Option<OwnAdd>,
}

impl Owed {
    fn is_audit(&self) -> bool {
        self.began.is_none()
    }
}

/// What a read showed, kept for the edit that will use its context.
#[derive(Debug)]
pub struct View {
    pub lines: Vec<Line>,
    slots: Vec<SlotView>,
    /// None unless the read was complete.
    began: Option<Tick>,
    ended: Tick,
}

/// How many of a slot's units a context has seen.
#[derive(Clone, Copy, Debug)]
struct SlotView {
    at_least: Proven,
    at_most: u32,
    /// How many of those that it shows may be second copies.
    spare: u32,
}

impl View {
    /// What a change does when it is made with this view's context.
    pub fn effects(&self, change: Change) -> Effects {
        match change {
            Change::Add(item, quantity) => smallvec![Effect::add(item, quantity)],
            Change::Set(item, value) => {
                smallvec![Effect {
                    sets: Some((item, value)),
                    ..self.removal(item.slot, Some(item))
                }]
            }
            Change::Remove(item) => smallvec![self.removal(item.slot, Some(item))],
            Change::Clear => (0..self.slots.len())
                .map(|slot| self.removal(slot as u8, None))
                .collect(),
        }
    }

    /// Takes out one item of a slot, or all of them.
    fn removal(&self, slot: u8, item: Option<Item>) -> Effect {
        let mut seen = Seen {
            item,
            began: self.began,
            ended: self.ended,
            largest: 0,
            shown: None,
        };
        let (mut kills_at_least, mut kills_at_most, mut keeps_at_most) = (0_u32, 0, 0);
        for line in self.lines.iter().filter(|line| line.item.slot == slot) {
            if item.is_some_and(|item| item != line.item) {
                keeps_at_most += line.most_units();
                continue;
            }
            kills_at_least += line.fewest_units();
            kills_at_most += line.most_units();
            (seen.largest, seen.shown) = (
                seen.largest.max(line.greatest_value),
                seen.shown.or(line.shown_set),
            );
        }
        let SlotView {
            at_least,
            at_most,
            spare,
        } = self.slots[usize::from(slot)];
        let kills_at_least = kills_at_least.saturating_sub(spare);
        Effect {
            slot,
            kills_at_most,
            exposes: if kills_at_most > 0 { at_most } else { 0 },
            leaves_dead: at_least
                .units
                .saturating_sub(keeps_at_most)
                .max(at_least.dead + kills_at_least),
            replaces: Some(seen),
            ..Effect::default()
        }
    }
}

/// Counts a cart's reads in flight, in two batches, to know a moment before which none of them began.
#[derive(Default)]
struct Reads {
    older: u32,
    newer: u32,
    older_from: Tick,
    newer_from: Tick,
}

impl Reads {
    fn oldest(&self) -> Option<Tick> {
        (self.older + self.newer > 0).then_some(self.older_from)
    }

    fn end(&mut self, began: Tick, now: Tick) {
        *(if began < self.newer_from {
            &mut self.older
        } else {
            &mut self.newer
        }) -= 1;
        if self.older == 0 {
            let older_from = if self.newer == 0 {
                now
            } else {
                self.newer_from
            };
            *self = Self {
                older: self.newer,
                newer: 0,
                older_from,
                newer_from: now,
            };
        }
    }
}

/// The finding on an answer that is not wrong.
#[derive(Debug, Default)]
pub struct Verdict {
    /// No other quantities would have passed.
    pub exact: bool,
    /// Whether the shopper's own add was missing, if it must still be live.
    pub missed_own_add: Option<bool>,
    pub view: Option<View>,
}

/// All that is known about one cart.
#[derive(Default)]
pub struct Ledger {
    slots: Box<[Slot]>,
    now: Tick,
    reads: Reads,
    pub own_add: Option<OwnAdd>,
}

impl Ledger {
    pub fn new(slots: u8) -> Self {
        Self {
            slots: vec![Slot::default(); slots.into()].into(),
            ..Self::default()
        }
    }

    pub fn slots(&self) -> u8 {
        self.slots.len() as u8
    }

    /// A guess, for choosing what to add. No check rests on it.
    pub fn looks_empty(&self, slot: u8) -> bool {
        self.slots[usize::from(slot)].looks_empty()
    }

    pub fn units_sent(&self, slot: u8) -> u32 {
        self.slots[usize::from(slot)].sent
    }

    /// A slot's newest item, or with `fresh` the one after it.
    pub fn item(&mut self, slot: u8, fresh: bool) -> Item {
        let generation = &mut self.slots[usize::from(slot)].generation;
        *generation += u32::from(fresh);
        Item {
            generation: *generation,
            slot,
        }
    }

    fn tick(&mut self) -> Tick {
        self.now += 1;
        self.now
    }

    /// Call before a write is sent: from then on it may apply, whatever the reply.
    pub fn send(&mut self, effects: &[Effect]) -> Tick {
        let now = self.tick();
        for effect in effects {
            self.slots[usize::from(effect.slot)].send(effect, now);
        }
        now
    }

    /// The same for a retry that must count once.
    pub fn send_again(&mut self, effects: &[Effect]) {
        let now = self.tick();
        effects
            .iter()
            .for_each(|effect| self.slots[usize::from(effect.slot)].send_again(effect, now));
    }

    /// `sent` is what `send` returned for the first attempt.
    pub fn confirm(&mut self, effects: &[Effect], sent: Tick, degraded: bool) {
        let now = self.tick();
        let (firm, oldest_read) = (
            (!degraded).then_some(now),
            self.reads.oldest().unwrap_or(now),
        );
        for effect in effects {
            self.slots[usize::from(effect.slot)].confirm(effect, sent, firm, oldest_read);
        }
    }

    pub fn begin_read(&mut self) -> Owed {
        self.reads.newer += 1;
        let slots = self.slots.iter().map(|slot| slot.firm).collect();
        Owed {
            slots,
            began: Some(self.now),
            own_add: self.own_add.clone(),
        }
    }

    /// Call for every read that is answered, even with a refusal.
    pub fn end_read(&mut self, owed: &Owed) {
        let now = self.tick();
        owed.began
            .into_iter()
            .for_each(|began| self.reads.end(began, now));
    }

    pub fn owed_to_audit(&self) -> Owed {
        Owed {
            slots: self.slots.iter().map(|slot| slot.saved).collect(),
            began: None,
            own_add: None,
        }
    }

    /// The added units that an audit accepts in each slot.
    pub fn final_units(&self) -> Vec<RangeInclusive<u32>> {
        self.slots
            .iter()
            .map(|slot| slot.units(slot.saved))
            .collect()
    }

    /// Judges a read. It is `complete` if it had to reflect all that it was owed.
    pub fn judge(
        &self,
        cart: CartId,
        owed: &Owed,
        answer: &Answer,
        complete: bool,
        keep_view: bool,
    ) -> Result<Verdict, String> {
        let mut lines = self.lines(cart, answer)?;
        let (mut exact, mut views, mut rest) = (true, Vec::new(), &mut lines[..]);
        for (index, slot) in self.slots.iter().enumerate() {
            let count = rest
                .iter()
                .take_while(|line| usize::from(line.item.slot) == index)
                .count();
            let in_slot = rest.split_off_mut(..count).unwrap_or_default();
            let proven = if complete {
                owed.slots[index]
            } else {
                Proven::default()
            };
            let spare = if owed.is_audit() { 0 } else { slot.spare };
            let question = Question {
                owed: complete.then_some(owed),
                proven,
                spare,
            };
            exact &= slot
                .judge(in_slot, &question)
                .map_err(|why| format!("{cart}, slot {index}: {why}"))?;
            if keep_view {
                views.push(SlotView {
                    at_least: proven,
                    at_most: slot.sent,
                    spare,
                });
            }
        }

        let mut missed_own_add = None;
        if let Some(add) = &owed.own_add
            && self.slots[usize::from(add.item.slot)].exposed <= add.position
            && !answer.degraded
        {
            let missed = !lines
                .iter()
                .any(|line| line.item == add.item && line.quantity >= add.quantity);
            if missed && (complete || add.token.is_some()) {
                return Err(format!(
                    "{cart}: the shopper's own add of {:?} is missing",
                    add.item
                ));
            }
            missed_own_add = Some(missed);
        }
        let (began, ended) = (owed.began.filter(|_| complete), self.now);
        let view = keep_view.then(|| View {
            lines: lines.to_vec(),
            slots: views,
            began,
            ended,
        });
        Ok(Verdict {
            exact,
            missed_own_add,
            view,
        })
    }

    /// An answer's lines, slot by slot, if each is one that was put in this cart.
    fn lines(&self, cart: CartId, answer: &Answer) -> Result<SmallVec<[Line; 16]>, String> {
        let was_added = |item: &Item| {
            self.slots
                .get(usize::from(item.slot))
                .is_some_and(|slot| item.generation <= slot.generation)
        };
        let mut lines = SmallVec::<[_; 16]>::with_capacity(answer.lines.len());
        for (name, quantity) in &answer.lines {
            match (cart.item(name).filter(was_added), u32::try_from(*quantity)) {
                (Some(item), Ok(quantity @ 1..)) => lines.push(Line::new(item, quantity)),
                _ => {
                    return Err(format!(
                        "{cart}: nobody added {quantity} of {}",
                        name.escape_ascii()
                    ));
                }
            }
        }
        lines.sort_unstable_by_key(|line| (line.item.slot, line.item.generation));
        if lines.windows(2).any(|pair| pair[0].item == pair[1].item) {
            return Err(format!("{cart}: an item is listed twice"));
        }
        Ok(lines)
    }
}
