//! Checks every answer as it arrives, with eight counters for each slot of a cart.
//!
//! One thread sends all of a cart's requests, so it knows every write. It cannot know which of the
//! writes in flight a read saw, nor so what an edit made with that read's context removed. It therefore
//! counts units from both sides:
//!
//! ```text
//! saved before the read began - dead at most  <=  quantity  <=  sent - dead at least before it began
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
//! A degraded read promises nothing about what it missed, so it is held only to inventing no unit, and a
//! degraded write is owed only to the final audit.

#[cfg(test)]
mod tests;

use std::sync::Arc;

use smallvec::{SmallVec, smallvec};

use crate::request::{Answer, CartId, Change, Item};

/// What some set of confirmed writes proves about a slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Proven {
    units: u32,
    dead: u32,
}

impl Proven {
    fn confirm(&mut self, effect: &Effect) {
        self.units += effect.adds;
        self.dead = self.dead.max(effect.leaves_dead);
    }
}

#[derive(Clone, Copy, Default)]
struct Slot {
    /// The generation of its newest item.
    generation: u32,
    /// Units in every write ever sent, confirmed or not.
    sent: u32,
    dead_at_most: u32,
    /// Only the first this many units sent can be dead: no edit's context saw a later one.
    exposed: u32,
    /// By saved writes that were not degraded.
    firm: Proven,
    /// By all saved writes.
    saved: Proven,
}

impl Slot {
    /// The fewest and the most live units in a read that is owed this.
    fn bounds(&self, owed: Proven) -> (u32, u32) {
        (owed.units.saturating_sub(self.dead_at_most), self.sent - owed.dead)
    }
}

/// What one write does to one slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effect {
    slot: u8,
    adds: u32,
    kills_at_most: u32,
    /// How many units had been sent when its context was read.
    exposes: u32,
    /// How many units are dead at least, wherever the write is known.
    leaves_dead: u32,
}

pub type Effects = SmallVec<[Effect; 1]>;

impl Effect {
    pub fn add(item: Item, quantity: u32) -> Self {
        Self { slot: item.slot, adds: quantity, ..Self::default() }
    }
}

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
    pub own_add: Option<OwnAdd>,
}

/// What a read showed, kept for the edit that will use its context.
#[derive(Debug)]
pub struct View {
    pub lines: Vec<(Item, u32)>,
    slots: Vec<SlotView>,
}

#[derive(Clone, Copy, Debug)]
struct SlotView {
    live: u32,
    seen_at_least: u32,
    seen_at_most: u32,
}

impl View {
    /// What a change does when it is made with this view's context.
    pub fn effects(&self, change: Change) -> Effects {
        let edit = |slot: u8, from: u32, to: u32| {
            let (view, kills) = (self.slots[usize::from(slot)], from.saturating_sub(to));
            Effect {
                slot,
                adds: to.saturating_sub(from),
                kills_at_most: kills,
                exposes: if kills > 0 { view.seen_at_most } else { 0 },
                leaves_dead: view.seen_at_least - (view.live - kills),
            }
        };
        let shown = |item| self.lines.iter().find(|line| line.0 == item).map_or(0, |line| line.1);
        match change {
            Change::Add(item, quantity) => smallvec![Effect::add(item, quantity)],
            Change::Set(item, quantity) => smallvec![edit(item.slot, shown(item), quantity)],
            Change::Remove(item) => smallvec![edit(item.slot, shown(item), 0)],
            Change::Clear => {
                self.slots.iter().zip(0..).map(|(view, slot)| edit(slot, view.live, 0)).collect()
            }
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
    pub own_add: Option<OwnAdd>,
}

impl Ledger {
    pub fn new(slots: u8) -> Self {
        Self { slots: vec![Slot::default(); slots.into()].into(), own_add: None }
    }

    pub fn slots(&self) -> u8 {
        self.slots.len() as u8
    }

    /// A guess, for choosing what to add. No check rests on it.
    pub fn looks_empty(&self, slot: u8) -> bool {
        let slot = &self.slots[usize::from(slot)];
        slot.sent <= slot.dead_at_most
    }

    pub fn units_sent(&self, slot: u8) -> u32 {
        self.slots[usize::from(slot)].sent
    }

    /// A slot's newest item, or with `fresh` the one after it.
    pub fn item(&mut self, slot: u8, fresh: bool) -> Item {
        let generation = &mut self.slots[usize::from(slot)].generation;
        *generation += u32::from(fresh);
        Item { generation: *generation, slot }
    }

    /// Call before every attempt at a write: from then on it may apply, whatever the reply.
    pub fn send(&mut self, effects: &[Effect]) {
        for effect in effects {
            let slot = &mut self.slots[usize::from(effect.slot)];
            slot.sent += effect.adds;
            slot.exposed = slot.exposed.max(effect.exposes);
            slot.dead_at_most = slot.exposed.min(slot.dead_at_most + effect.kills_at_most);
        }
    }

    pub fn confirm(&mut self, effects: &[Effect], degraded: bool) {
        for effect in effects {
            let slot = &mut self.slots[usize::from(effect.slot)];
            slot.saved.confirm(effect);
            if !degraded {
                slot.firm.confirm(effect);
            }
        }
    }

    pub fn owed_to_read(&self) -> Owed {
        Owed { slots: self.slots.iter().map(|slot| slot.firm).collect(), own_add: self.own_add.clone() }
    }

    pub fn owed_to_audit(&self) -> Owed {
        Owed { slots: self.slots.iter().map(|slot| slot.saved).collect(), own_add: None }
    }

    /// The fewest and the most units that an audit accepts in each slot.
    pub fn final_bounds(&self) -> Vec<(u32, u32)> {
        self.slots.iter().map(|slot| slot.bounds(slot.saved)).collect()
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
        let lines = self.lines(cart, answer)?;
        let mut live: SmallVec<[u64; 16]> = smallvec![0; self.slots.len()];
        for (item, quantity) in &lines {
            live[usize::from(item.slot)] += u64::from(*quantity);
        }

        let (mut exact, mut views) = (true, Vec::new());
        for (index, (slot, &live)) in self.slots.iter().zip(&live).enumerate() {
            let owed = if complete { owed.slots[index] } else { Proven::default() };
            let (floor, ceiling) = slot.bounds(owed);
            let Some(live) = u32::try_from(live).ok().filter(|live| (floor..=ceiling).contains(live)) else {
                let fault = if live < floor.into() { "lost" } else { "doubled or revived" };
                return Err(format!("{cart}: {fault}: slot {index} holds {live}, not {floor} to {ceiling}"));
            };
            exact &= floor == ceiling;
            if keep_view {
                let seen_at_least = owed.units.max(live + owed.dead);
                views.push(SlotView { live, seen_at_least, seen_at_most: slot.sent });
            }
        }

        let mut missed_own_add = None;
        if let Some(add) = &owed.own_add
            && self.slots[usize::from(add.item.slot)].exposed <= add.position
            && !answer.degraded
        {
            let missed = !lines.iter().any(|&(item, quantity)| item == add.item && quantity >= add.quantity);
            if missed && (complete || add.token.is_some()) {
                return Err(format!("{cart}: the shopper's own add of {:?} is missing", add.item));
            }
            missed_own_add = Some(missed);
        }
        let view = keep_view.then(|| View { lines: lines.to_vec(), slots: views });
        Ok(Verdict { exact, missed_own_add, view })
    }

    /// An answer's lines, oldest item first, if each is one that was put in this cart.
    fn lines(&self, cart: CartId, answer: &Answer) -> Result<SmallVec<[(Item, u32); 16]>, String> {
        let was_added = |item: &Item| {
            self.slots.get(usize::from(item.slot)).is_some_and(|slot| item.generation <= slot.generation)
        };
        let mut lines = SmallVec::<[_; 16]>::with_capacity(answer.lines.len());
        for (name, quantity) in &answer.lines {
            match (cart.item(name).filter(was_added), u32::try_from(*quantity)) {
                (Some(item), Ok(quantity @ 1..)) => lines.push((item, quantity)),
                _ => return Err(format!("{cart}: nobody added {quantity} of {}", name.escape_ascii())),
            }
        }
        lines.sort_unstable();
        if lines.windows(2).any(|pair| pair[0].0 == pair[1].0) {
            return Err(format!("{cart}: an item is listed twice"));
        }
        Ok(lines)
    }
}
