//! Rows against a model that forgets nothing: each unit taken off remembers every unit that its lowering saw.

#[expect(dead_code, reason = "the other tests use the rest")]
mod cart;

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_causal::{Change, Plan, Row, Value};
use proptest::prelude::*;

use self::cart::{Cart, add, remove, set};

#[derive(Debug, Clone, Copy, PartialEq)]
enum Action {
    Add(u32),
    Lower(u32),
    Set(u32),
    Remove,
}
use Action::{Add, Lower, Remove, Set};

/// Some writes, by their places in a history.
type Writes = BTreeSet<usize>;

#[derive(Debug, Clone)]
struct Write {
    action: Action,
    saw: Writes,
    /// How much of a lowering went below zero.
    owed: u32,
    delta: Row,
}

#[derive(Default, Clone)]
struct History {
    cart: Cart,
    writes: Vec<Write>,
}

fn number(row: &Row) -> Option<i64> {
    row.line(b"mug").map(|line| match line.value() {
        Value::Number(number) => number,
        Value::Bytes(_) => unreachable!("only numbers are set"),
    })
}

/// Finds `ticket` a unit, moving other tickets if it must.
fn place<U: Ord + Copy>(
    ticket: usize,
    wants: &[Vec<U>],
    holders: &mut BTreeMap<U, usize>,
    tried: &mut BTreeSet<U>,
) -> bool {
    wants[ticket].iter().any(|unit| {
        let is_had = tried.insert(*unit)
            && (holders.get(unit).copied()).is_none_or(|it| place(it, wants, holders, tried));
        if is_had {
            holders.insert(*unit, ticket);
        }
        is_had
    })
}

impl History {
    fn all(&self) -> Writes {
        (0..self.writes.len()).collect()
    }

    fn row(&self, writes: &Writes) -> Row {
        Row::merge_all(&mut Vec::from_iter(
            writes.iter().map(|it| self.writes[*it].delta.clone()),
        ))
    }

    /// The writes whose bits are set, and all that those saw.
    fn with_their_past(&self, bits: u32) -> Writes {
        let chosen = self.all().into_iter().filter(|it| bits >> it & 1 == 1);
        chosen
            .flat_map(|it| self.writes[it].saw.iter().copied().chain([it]))
            .collect()
    }

    /// Whatever it saw, a write shows its own result, and a lowering is worth a graft's while.
    fn push(&mut self, action: Action, saw: Writes) {
        let (seen, mut owed) = (self.row(&saw), 0);
        let before = number(&seen).unwrap_or(0);
        let change = match action {
            Add(units) => add("mug", units),
            Set(number) => set("mug", number),
            Remove => remove("mug"),
            Lower(by) => {
                owed = (i64::from(by) - before).clamp(0, by.into()) as u32;
                let lowering = seen.lowering(&Plan::default(), b"mug", by).unwrap();
                assert_eq!(lowering.result, before - i64::from(by));
                assert!(matches!(lowering.change, Change::Lower { .. }));
                lowering.change
            }
        };
        let actor = 1 + self.writes.len() as u64 % 2;
        let delta = self.cart.write(actor, &seen, &[change]);
        if let Lower(by) = action {
            let after = number(&seen.merge(&delta));
            assert_eq!(after, Some(before - i64::from(by)), "{:#?}", self.writes);
        }
        self.writes.push(Write {
            action,
            saw,
            owed,
            delta,
        });
    }

    /// What the line should show after all the writes.
    fn expected(&self) -> i64 {
        let replacing = self
            .writes
            .iter()
            .filter(|it| matches!(it.action, Set(_) | Remove));
        let gone = Writes::from_iter(replacing.flat_map(|it| it.saw.iter().copied()));
        let live = || (self.writes.iter().enumerate()).filter(|(it, _)| !gone.contains(it));
        let with = |assignment: Option<usize>| {
            let units_of = |(place, write): (usize, &Write)| {
                let count = match write.action {
                    Add(units) => units,
                    Set(number) if assignment == Some(place) => number,
                    _ => 0,
                };
                (0..count).map(move |unit| (place, unit))
            };
            let units = Vec::from_iter(live().flat_map(units_of));
            let mut wants = Vec::new();
            for (_, write) in live() {
                if let Lower(by) = write.action {
                    let seen = units.iter().filter(|(it, _)| write.saw.contains(it));
                    wants.extend(vec![Vec::from_iter(seen); (by - write.owed) as usize]);
                }
            }
            let mut holders = BTreeMap::new();
            (0..wants.len())
                .for_each(|it| _ = place(it, &wants, &mut holders, &mut BTreeSet::new()));
            (units.len() - holders.len()) as i64
        };
        let sets = live().filter(|(_, it)| matches!(it.action, Set(_)));
        let largest = sets
            .map(|(it, _)| with(Some(it)))
            .fold(with(None), i64::max);
        largest - live().map(|(_, it)| i64::from(it.owed)).sum::<i64>()
    }

    fn check(&self) {
        let row = &self.cart.row;
        let shown = number(row).unwrap_or(0);
        assert_eq!(shown, self.expected(), "{:#?}", self.writes);
        assert_eq!(Row::decode(&row.encode()).as_ref(), Ok(row));
        assert_eq!(row.has_line(b"mug"), number(row).is_some());
        let brought = row.graft(b"guest").quantity(b"mug");
        assert_eq!(brought, row.quantity(b"mug"), "{:#?}", self.writes);
    }

    fn explore(&self, depth: usize) {
        let views = (0..1 << self.writes.len()).map(|bits| self.with_their_past(bits));
        for saw in BTreeSet::from_iter(views) {
            for action in [Add(1), Add(2), Lower(1), Lower(2), Set(2), Remove] {
                if matches!(action, Add(_)) && !saw.is_empty() {
                    continue;
                }
                let mut next = self.clone();
                next.push(action, saw.clone());
                next.check();
                if depth > 1 {
                    next.explore(depth - 1);
                }
            }
        }
    }
}

#[test]
fn every_short_history_shows_what_the_model_does() {
    for first in [Add(2), Set(3)] {
        let mut history = History::default();
        history.push(first, Writes::new());
        history.explore(4);
    }
}

/// Each action, with the bits of the earlier writes that it saw.
fn actions() -> impl Strategy<Value = Vec<(Action, u32)>> {
    let action = prop_oneof![
        6 => (1..5u32).prop_map(Add),
        8 => (1..3u32).prop_map(Lower),
        1 => (0..6u32).prop_map(Set),
        1 => Just(Remove),
    ];
    let sparse = any::<(u32, u32)>().prop_map(|(one, other)| one & other);
    let old = (0..16u32).prop_map(|count| (1 << count) - 1);
    let view = prop_oneof![any::<u32>(), sparse, old, Just(u32::MAX)];
    prop::collection::vec((action, view), 1..16)
}

proptest! {
    #[test]
    fn longer_histories_with_cuts_and_old_contexts_show_what_the_model_does(actions in actions()) {
        let mut history = History::default();
        for (action, bits) in actions {
            history.push(action, history.with_their_past(bits));
            history.check();
        }
    }

    /// A replica may have a write and lack those that it saw. Only what is owed may leave with a removal.
    #[test]
    fn no_removal_raises_a_quantity_whatever_it_has_missed(actions in actions(), last: u32) {
        let mut history = History::default();
        let only = |history: &History, bits: u32| history.all().into_iter().filter(|it| bits >> it & 1 == 1).collect();
        for (action, bits) in actions.into_iter().chain([(Remove, last)]) {
            let before = history.cart.row.quantity(b"mug");
            history.push(action, only(&history, bits));
            let owed: u64 = history.writes.iter().map(|it| u64::from(it.owed)).sum();
            if action == Remove {
                prop_assert!(history.cart.row.quantity(b"mug") <= before + owed, "{:#?}", history.writes);
            }
        }
    }
}
