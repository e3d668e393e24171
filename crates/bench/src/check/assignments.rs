//! The values that sets have left in one slot. An item shows the largest of them, plus its units.

use super::{Owed, Tick};
use crate::request::Item;

/// Past this the oldest is forgotten, and from then on the slot may hold any value that was ever set.
const MOST_ASSIGNMENTS: usize = 64;

/// Whether some write is saved, and from when it is owed to reads.
#[derive(Clone, Copy, Default)]
struct Confirmation {
    is_saved: bool,
    firm: Option<Tick>,
}

impl Confirmation {
    fn confirm(&mut self, firm: Option<Tick>) {
        (self.is_saved, self.firm) = (true, self.firm.or(firm));
    }

    fn is_firm_by(self, tick: Tick) -> bool {
        self.firm.is_some_and(|firm| firm <= tick)
    }

    fn binds(self, owed: &Owed) -> bool {
        owed.began
            .map_or(self.is_saved, |began| self.is_firm_by(began))
    }
}

/// The value that one attempt at a set may have left.
#[derive(Clone, Copy)]
pub struct Assignment {
    pub item: Item,
    pub value: u32,
    /// When it was sent, which also names it.
    pub sent: Tick,
    /// How many of the slot's units are dead at least, wherever it is known.
    pub leaves_dead: u32,
    /// Whether a keyed retry made it, so that in the end it is one with the first attempt's.
    pub is_copy: bool,
    made: Confirmation,
    /// When the first edit was sent that may have replaced it.
    threatened: Option<Tick>,
    /// By an edit that surely saw it.
    replaced: Confirmation,
}

impl Assignment {
    pub fn new(item: Item, value: u32, sent: Tick, leaves_dead: u32) -> Self {
        let (made, threatened, replaced) = Default::default();
        Self {
            item,
            value,
            sent,
            leaves_dead,
            is_copy: false,
            made,
            threatened,
            replaced,
        }
    }

    /// Whether it must be live, if no edit sent from `absent_from` on has arrived.
    pub fn is_certain(&self, owed: &Owed, absent_from: Tick) -> bool {
        self.made.binds(owed) && self.threatened.is_none_or(|threat| threat >= absent_from)
    }
}

/// Which of a slot's assignments an edit's context saw.
#[derive(Clone, Copy, Debug)]
pub struct Seen {
    /// None for every item in the slot.
    pub item: Option<Item>,
    /// It saw all that were firm by then, if its read was complete.
    pub began: Option<Tick>,
    /// It saw none that was sent later.
    pub ended: Tick,
    /// It held no larger value.
    pub largest: u32,
    /// The one that its read gave away.
    pub shown: Option<Tick>,
}

/// The latest edit of a slot, if that was a set.
#[derive(Clone, Copy)]
pub struct LastSet {
    pub item: Item,
    pub value: u32,
    pub sent: Tick,
    /// The slot's `dead_at_most` without it.
    pub dead_before: u32,
}

/// The assignments of one slot that some read may still show.
#[derive(Clone, Default)]
pub struct Assignments {
    standing: Vec<Assignment>,
    pub has_forgotten: bool,
    pub last_set: Option<LastSet>,
}

impl Assignments {
    pub fn insert(&mut self, assignment: Assignment) {
        if self.standing.len() == MOST_ASSIGNMENTS {
            self.standing.remove(0);
            self.has_forgotten = true;
        }
        // Most slots hold one, and there are millions of slots.
        self.standing.reserve_exact(1);
        self.standing.push(assignment);
    }

    /// Drops what no read begun from `tick` on may show.
    pub fn drop_replaced_by(&mut self, tick: Tick) {
        self.standing.retain(|it| !it.replaced.is_firm_by(tick));
        if self.standing.len() == 1 {
            self.standing.shrink_to_fit();
        }
    }

    pub fn is_empty(&self) -> bool {
        self.standing.is_empty() && !self.has_forgotten
    }

    /// Those that a complete read may show.
    pub fn candidates<'a>(&'a self, owed: &'a Owed) -> impl Iterator<Item = &'a Assignment> {
        self.standing
            .iter()
            .filter(|it| !(it.replaced.binds(owed) || it.is_copy && owed.is_audit()))
    }

    pub fn is_any_unthreatened(&self) -> bool {
        self.standing.iter().any(|it| it.threatened.is_none())
    }

    pub fn confirm(&mut self, sent: Tick, firm: Option<Tick>) {
        self.standing
            .iter_mut()
            .filter(|it| it.sent == sent)
            .for_each(|it| it.made.confirm(firm));
    }

    pub fn threaten(&mut self, seen: &Seen, now: Tick) {
        for it in self
            .of(seen.item)
            .filter(|it| it.sent <= seen.ended && it.value <= seen.largest)
        {
            it.threatened.get_or_insert(now);
        }
    }

    pub fn replace(&mut self, seen: &Seen, firm: Option<Tick>) {
        for it in self.of(seen.item) {
            if seen.shown == Some(it.sent)
                || seen.began.is_some_and(|began| it.made.is_firm_by(began))
            {
                it.replaced.confirm(firm);
            }
        }
    }

    fn of(&mut self, item: Option<Item>) -> impl Iterator<Item = &mut Assignment> {
        self.standing
            .iter_mut()
            .filter(move |it| item.is_none_or(|item| item == it.item))
    }
}
