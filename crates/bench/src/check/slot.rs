//! The counters of one slot, and what they let a read show.

use std::ops::RangeInclusive;

use smallvec::SmallVec;

use super::assignments::{Assignment, Assignments, LastSet, Seen};
use super::{Owed, Tick};
use crate::request::Item;

/// What some set of confirmed writes proves about a slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Proven {
    pub units: u32,
    pub dead: u32,
}

impl Proven {
    fn confirm(&mut self, effect: &Effect) {
        self.units += effect.adds;
        self.dead = self.dead.max(effect.leaves_dead);
    }
}

/// What one write does to one slot.
#[derive(Clone, Copy, Debug, Default)]
pub struct Effect {
    pub(super) slot: u8,
    pub(super) adds: u32,
    pub(super) sets: Option<(Item, u32)>,
    pub(super) kills_at_most: u32,
    /// How many units had been sent when its context was read.
    pub(super) exposes: u32,
    /// How many units are dead at least, wherever the write is known.
    pub(super) leaves_dead: u32,
    /// None if it only adds.
    pub(super) replaces: Option<Seen>,
}

impl Effect {
    pub fn add(item: Item, quantity: u32) -> Self {
        Self {
            slot: item.slot,
            adds: quantity,
            ..Self::default()
        }
    }
}

/// One line of an answer, and how its quantity may divide into a set's value and added units.
#[derive(Clone, Copy, Debug)]
pub struct Line {
    pub item: Item,
    pub quantity: u32,
    pub(super) least_value: u32,
    pub(super) greatest_value: u32,
    /// The set that it must be showing.
    pub(super) shown_set: Option<Tick>,
}

impl Line {
    pub fn new(item: Item, quantity: u32) -> Self {
        Self {
            item,
            quantity,
            least_value: 0,
            greatest_value: 0,
            shown_set: None,
        }
    }

    pub fn fewest_units(&self) -> u32 {
        self.quantity - self.greatest_value
    }

    pub fn most_units(&self) -> u32 {
        self.quantity - self.least_value
    }
}

/// A place in a cart, which holds one item after another.
#[derive(Clone, Default)]
pub struct Slot {
    /// The generation of its newest item.
    pub generation: u32,
    /// Units in every add ever sent, confirmed or not.
    pub sent: u32,
    /// Units in keyed retries. A read may show them a second time, and the audit may not.
    pub spare: u32,
    dead_at_most: u32,
    /// Only the first this many units sent can be dead: no edit's context saw a later one.
    pub exposed: u32,
    /// By saved writes that were not degraded.
    pub firm: Proven,
    /// By all saved writes.
    pub saved: Proven,
    /// The largest value ever set.
    largest_value: u32,
    assignments: Option<Box<Assignments>>,
}

/// A read, as it bears on one slot.
pub struct Question<'a> {
    /// None if the read need not be complete.
    pub owed: Option<&'a Owed>,
    pub proven: Proven,
    /// How many units it may show a second time.
    pub spare: u32,
}

/// The values that the sets of one item may contribute, before its units are considered.
struct ItemValues {
    item: Item,
    least: u32,
    greatest: u32,
}

/// A slot's sets, as they stand for one complete read.
struct Sets<'a> {
    assignments: &'a Assignments,
    owed: &'a Owed,
    items: &'a [ItemValues],
}

impl Slot {
    /// The fewest and the most live units in a read that is owed this.
    pub fn units(&self, proven: Proven) -> RangeInclusive<u32> {
        proven.units.saturating_sub(self.dead_at_most)..=self.sent.saturating_sub(proven.dead)
    }

    /// A guess, for choosing what to add. No check rests on it.
    pub fn looks_empty(&self) -> bool {
        let is_set = self
            .assignments
            .as_ref()
            .is_some_and(|it| it.is_any_unthreatened());
        self.sent <= self.dead_at_most && !is_set
    }

    pub fn send(&mut self, effect: &Effect, now: Tick) {
        let dead_before = self.dead_at_most;
        self.sent += effect.adds;
        self.exposed = self.exposed.max(effect.exposes);
        self.dead_at_most = self.exposed.min(self.dead_at_most + effect.kills_at_most);
        if let (Some(seen), Some(assignments)) = (&effect.replaces, &mut self.assignments) {
            assignments.threaten(seen, now);
            assignments.last_set = None;
        }
        if let Some((item, value)) = effect.sets {
            self.largest_value = self.largest_value.max(value);
            let assignments = self.assignments.get_or_insert_default();
            assignments.insert(Assignment::new(item, value, now, effect.leaves_dead));
            assignments.last_set = Some(LastSet {
                item,
                value,
                sent: now,
                dead_before,
            });
        }
    }

    /// A keyed retry removes nothing that its first attempt does not.
    pub fn send_again(&mut self, effect: &Effect, now: Tick) {
        self.spare += effect.adds;
        if let Some((item, value)) = effect.sets {
            let mut copy = Assignment::new(item, value, now, effect.leaves_dead);
            copy.is_copy = true;
            self.assignments.get_or_insert_default().insert(copy);
        }
    }

    /// `firm` is the present, unless the write was degraded. No read in flight began before `oldest_read`.
    pub fn confirm(&mut self, effect: &Effect, sent: Tick, firm: Option<Tick>, oldest_read: Tick) {
        self.saved.confirm(effect);
        if firm.is_some() {
            self.firm.confirm(effect);
        }
        if let (Some(seen), Some(assignments)) = (&effect.replaces, &mut self.assignments) {
            assignments.replace(seen, firm);
            assignments.confirm(sent, firm);
            assignments.drop_replaced_by(oldest_read);
            self.assignments.take_if(|it| it.is_empty());
        }
    }

    /// Judges this slot's lines, and works out how each divides. Returns whether no other total would pass.
    pub fn judge(&self, lines: &mut [Line], question: &Question) -> Result<bool, String> {
        let total: u64 = lines.iter().map(|line| u64::from(line.quantity)).sum();
        let (mut unlisted_values, mut is_listed) = (0, true);
        match (&self.assignments, question.owed) {
            (Some(assignments), Some(owed)) if !assignments.has_forgotten => {
                let items = item_values(assignments, owed);
                if !items.is_empty() {
                    let sets = Sets {
                        assignments,
                        owed,
                        items: &items,
                    };
                    let judge = |values| self.judge_item(values, &sets, total, lines, question);
                    return items
                        .iter()
                        .map(judge)
                        .try_fold(true, |all, exact| Ok(all & exact?));
                }
            }
            (None, Some(_)) => {}
            _ if self.largest_value == 0 => {}
            _ => {
                is_listed = false;
                for line in lines {
                    line.greatest_value = line.quantity.min(self.largest_value);
                    unlisted_values += line.greatest_value;
                }
            }
        }
        let units = self.units(question.proven);
        let (floor, ceiling) = (
            *units.start(),
            units.end() + question.spare + unlisted_values,
        );
        match (floor.into()..=ceiling.into()).contains(&total) {
            true => Ok(is_listed && floor == ceiling),
            false => Err(breach(total, floor, ceiling)),
        }
    }

    /// Tries each of an item's assignments as its largest, and there being none.
    fn judge_item(
        &self,
        values: &ItemValues,
        &Sets {
            assignments,
            owed,
            items,
        }: &Sets,
        total: u64,
        lines: &mut [Line],
        question: &Question,
    ) -> Result<bool, String> {
        let others = || items.iter().filter(|other| other.item != values.item);
        let others_least: u32 = others().map(|other| other.least).sum();
        let others_greatest: u32 = others().map(|other| other.greatest).sum();
        let candidates = || {
            assignments
                .candidates(owed)
                .filter(|it| it.item == values.item)
        };
        let last_set = assignments.last_set.filter(|set| set.item == values.item);
        let least_without_it = last_set.map_or(0, |set| {
            candidates()
                .filter(|it| it.is_certain(owed, set.sent))
                .map(|it| it.value)
                .max()
                .unwrap_or(0)
        });

        let line = lines.iter_mut().find(|line| line.item == values.item);
        let quantity = line.as_ref().map_or(0, |line| line.quantity);
        let (mut floor, mut ceiling, mut divided) = (u32::MAX, 0, None::<Line>);
        for largest in candidates().map(Some).chain([None]) {
            let (value, leaves_dead) = largest.map_or((0, 0), |it| (it.value, it.leaves_dead));
            // A set with a larger value would show, so it has not arrived, and has removed nothing.
            let (least, dead_at_most) = match last_set.filter(|set| set.value > value) {
                Some(absent) => (least_without_it, absent.dead_before),
                None => (values.least, self.dead_at_most),
            };
            if value < least {
                continue;
            }
            let low = value + others_least + question.proven.units.saturating_sub(dead_at_most);
            let high = value
                + others_greatest
                + question.spare
                + self
                    .sent
                    .saturating_sub(question.proven.dead.max(leaves_dead));
            (floor, ceiling) = (floor.min(low), ceiling.max(high));
            if value <= quantity && (low.into()..=high.into()).contains(&total) {
                divided = Some(Line {
                    item: values.item,
                    quantity,
                    least_value: divided.map_or(value, |other| other.least_value.min(value)),
                    greatest_value: divided.map_or(value, |other| other.greatest_value.max(value)),
                    shown_set: largest.map(|it| it.sent).filter(|_| divided.is_none()),
                });
            }
        }
        let divided = divided.ok_or_else(|| breach(total, floor, ceiling))?;
        line.into_iter().for_each(|line| *line = divided);
        Ok(floor == ceiling)
    }
}

fn item_values(assignments: &Assignments, owed: &Owed) -> SmallVec<[ItemValues; 4]> {
    let mut items = SmallVec::<[ItemValues; 4]>::new();
    for it in assignments.candidates(owed) {
        let least = if it.is_certain(owed, Tick::MAX) {
            it.value
        } else {
            0
        };
        match items.iter_mut().find(|values| values.item == it.item) {
            Some(values) => {
                (values.least, values.greatest) =
                    (values.least.max(least), values.greatest.max(it.value))
            }
            None => items.push(ItemValues {
                item: it.item,
                least,
                greatest: it.value,
            }),
        }
    }
    items
}

fn breach(total: u64, floor: u32, ceiling: u32) -> String {
    match total {
        _ if total < floor.into() => format!("lost: holds {total}, not {floor} to {ceiling}"),
        _ if total > ceiling.into() => {
            format!("doubled or revived: holds {total}, not {floor} to {ceiling}")
        }
        _ => format!("miscounted: holds {total}, which no choice among its sets gives"),
    }
}
