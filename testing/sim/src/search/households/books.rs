//! What a household asked for and was told, and the check that each of its units ends in exactly one cart or order.

use std::fmt;
use std::time::Duration;

use cartwheel_causal::{Field, Row, Terms};
use cartwheel_protocol::Time;

use crate::{millis, seconds};

/// How many items a household has whose units share lines.
pub const ITEMS: usize = 3;

/// No run lasts so long.
pub const LONG_LIFETIME: Duration = seconds(24 * 3600);
/// Right clocks differ by less.
const SLACK: Duration = millis(50);

/// What one add brings. It is a digit in base 4 of a line's quantity, so any quantity says which adds it has, and how often.
#[derive(Clone, Copy, PartialEq)]
pub struct Unit {
    item: u8,
    digit: u8,
}

impl Unit {
    pub const MOST: usize = 8 * ITEMS;

    pub fn nth(number: usize, items: usize) -> Self {
        let (item, digit) = (b'a' + (number % items) as u8, (number / items) as u8);
        Self { item, digit }
    }

    pub fn item(self) -> Field {
        Field::from_slice(&[self.item])
    }

    pub fn quantity(self) -> u32 {
        1 << (2 * self.digit)
    }

    /// Each as often as it counts.
    pub fn all_in(row: &Row) -> Vec<Self> {
        let mut units = Vec::new();
        for (name, quantity) in row.items() {
            for digit in 0..32 {
                let (item, times) = (name[0], (quantity >> (2 * digit)) % 4);
                units.extend((0..times).map(|_| Self { item, digit }));
            }
        }
        units
    }
}

impl fmt::Debug for Unit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(f, "{}{}", char::from(self.item), self.digit)
    }
}

/// A request, with carts by their number. One that `renews` gives its cart the [`LONG_LIFETIME`].
#[derive(Clone, Debug)]
pub enum Wish {
    Add {
        cart: usize,
        unit: Unit,
        renews: bool,
    },
    Merge {
        from: usize,
        to: usize,
        terms: Terms,
        strict: bool,
        renews: bool,
    },
    Take {
        cart: usize,
        strict: bool,
    },
    Expire {
        cart: usize,
        lifetime: Duration,
    },
}

pub struct Try {
    pub dc: usize,
    pub start: Time,
    pub end: Time,
    pub is_degraded: bool,
    /// Its error says that it has done nothing.
    pub is_refused: bool,
    /// None if it failed. Only a checkout's has units.
    pub answer: Option<Vec<Unit>>,
}

impl Try {
    fn is_clean(&self) -> bool {
        self.answer.is_some() && !self.is_degraded
    }
}

pub struct Entry {
    pub wish: Wish,
    pub began: Time,
    /// In the order in which they ended.
    pub tries: Vec<Try>,
}

impl Entry {
    pub fn is_refused(&self) -> bool {
        self.tries.iter().all(|it| it.is_refused)
    }

    fn answers(&self) -> impl Iterator<Item = &Vec<Unit>> {
        self.tries.iter().filter_map(|it| it.answer.as_ref())
    }

    /// Whether a request that begins then may find an attempt half done, or miss it.
    fn is_open(&self, attempt: &Try, at: Time) -> bool {
        let closes = |it: &Try| {
            it.is_clean() && it.end <= at && (it.start >= attempt.end || std::ptr::eq(it, attempt))
        };
        attempt.is_degraded || !self.tries.iter().any(closes)
    }
}

/// What became of a unit.
#[derive(Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
pub enum Fate {
    InOnePlace,
    MayHaveExpired,
    /// It is in several places, or none, as the manual allows.
    Excused,
    Lost,
    Doubled,
}

#[derive(Default)]
pub struct Books {
    pub entries: Vec<Entry>,
}

impl Books {
    pub fn units(&self) -> impl Iterator<Item = Unit> {
        self.entries.iter().filter_map(|it| match it.wish {
            Wish::Add { unit, .. } => Some(unit),
            _ => None,
        })
    }

    fn tries(&self) -> impl Iterator<Item = (&Entry, &Try)> {
        (self.entries.iter()).flat_map(|entry| entry.tries.iter().map(move |it| (entry, it)))
    }

    /// What the last `carts` or an order has, and nobody added.
    pub fn made_up(&self, carts: &[Vec<Unit>]) -> Option<Unit> {
        let orders = self.entries.iter().flat_map(Entry::answers);
        let mut shown = carts.iter().chain(orders).flatten().copied();
        shown.find(|unit| self.units().all(|it| it != *unit))
    }

    /// Whether a degraded merge may have brought an item as a `plain` copy and another as units. The two share their details, and
    /// the copy outlasts the units.
    pub fn may_have_two_forms(&self, item: &[u8]) -> bool {
        let unit = Unit {
            item: item[0],
            digit: 0,
        };
        let mut degraded = self.tries().filter(|it| it.1.is_degraded);
        degraded.any(|(one, _)| {
            let is_other = |it: &Entry| gets_it_in_two_forms(unit, [&one.wish, &it.wish]).is_some();
            self.entries.iter().any(is_other)
        })
    }

    /// A unit in one of the last `carts` that only refused merges could have brought it to.
    pub fn moved_though_refused(&self, carts: &[Vec<Unit>]) -> Option<Unit> {
        self.entries.iter().find_map(|add| {
            let Wish::Add { cart, unit, .. } = add.wish else {
                return None;
            };
            let mut reached = vec![cart];
            let further = |reached: &[usize]| {
                let mut merges = self.entries.iter().filter(|it| !it.is_refused());
                merges.find_map(|it| match &it.wish {
                    Wish::Merge {
                        from, to, terms, ..
                    } if terms.include(&unit.item()) => {
                        (reached.contains(from) && !reached.contains(to)).then_some(*to)
                    }
                    _ => None,
                })
            };
            while let Some(cart) = further(&reached) {
                reached.push(cart);
            }
            let mut others = (0..carts.len()).filter(|it| !reached.contains(it));
            others.any(|it| carts[it].contains(&unit)).then_some(unit)
        })
    }

    /// Requests in one data center must have taken turns, unless the run `had_faults`. If it `has_late_lifetimes`, whoever finishes
    /// a merge gives its lifetime too.
    pub fn fates(
        &self,
        carts: &[Vec<Unit>],
        had_faults: bool,
        has_late_lifetimes: bool,
    ) -> Vec<(Unit, Fate)> {
        let fate = |add: &Entry| {
            let Wish::Add { unit, .. } = add.wish else {
                return None;
            };
            let times = |units: &Vec<Unit>| units.iter().filter(|it| **it == unit).count();
            let orders = (self.entries.iter()).filter_map(|it| it.answers().map(times).max());
            let fate = match carts.iter().map(times).chain(orders).sum() {
                0 if add.answers().next().is_none() => Fate::Excused,
                0 if self.may_have_expired(unit, add, has_late_lifetimes) => Fate::MayHaveExpired,
                0 => Fate::Lost,
                1 => Fate::InOnePlace,
                2_usize.. => self.cause_of_double(unit, add, had_faults),
            };
            Some((unit, fate))
        };
        self.entries.iter().filter_map(fate).collect()
    }

    /// Whether it may have come into some cart while that had a deadline, which it did not replace.
    fn may_have_expired(&self, unit: Unit, add: &Entry, has_late_lifetimes: bool) -> bool {
        self.tries().any(|(entry, deadline)| {
            let Wish::Expire { cart, lifetime } = entry.wish else {
                return false;
            };
            let ends = (self.emptied(cart, deadline.end, deadline.start + lifetime)).unwrap_or(deadline.end + lifetime + SLACK);
            let is_in_time = |at: Time| at < ends || !deadline.is_clean();
            let outlives = |it: &Entry, renews: bool| renews && deadline.end <= it.began;
            let brings = |(entry, it): (&Entry, &Try)| {
                let Wish::Merge { to, terms, renews, .. } = &entry.wish else {
                    return false;
                };
                *to == cart
                    && terms.include(&unit.item())
                    && !outlives(entry, *renews && (has_late_lifetimes || it.is_clean()))
                    && is_in_time(it.start)
                    && it.end > add.began
            };
            let is_added = matches!(add.wish, Wish::Add { cart: to, renews, .. } if to == cart && !outlives(add, renews));
            lifetime < LONG_LIFETIME && is_in_time(add.began) && (is_added || self.tries().any(brings))
        })
    }

    /// When, between these times, a cart was surely emptied, which drops its deadline.
    fn emptied(&self, cart: usize, since: Time, until: Time) -> Option<Time> {
        let empties = |entry: &&Entry| match &entry.wish {
            Wish::Merge { from, terms, .. } => *from == cart && *terms == Terms::default(),
            Wish::Take { cart: taken, .. } => *taken == cart,
            _ => false,
        };
        let is_alone = |first: &Try| {
            self.tries().all(|(entry, it)| {
                std::ptr::eq(it, first) || it.start >= first.end || !entry.is_open(it, first.start)
            })
        };
        let firsts = (self.entries.iter().filter(empties)).filter_map(|it| it.tries.first());
        let sure = firsts.filter(|it| {
            it.is_clean() && is_alone(it) && since <= it.start && it.end + SLACK < until
        });
        sure.map(|it| it.end).min()
    }

    fn cause_of_double(&self, unit: Unit, add: &Entry, had_faults: bool) -> Fate {
        let removers = Vec::from_iter(self.tries().filter(|(entry, it)| {
            match &entry.wish {
                Wish::Merge { terms, .. } => it.end > add.began && terms.include(&unit.item()),
                Wish::Take { .. } => {
                    it.end > add.began
                        && entry
                            .tries
                            .iter()
                            .any(|it| it.answer.as_ref().is_none_or(|it| it.contains(&unit)))
                }
                _ => false,
            }
        }));
        let mut causes = vec![Fate::Doubled];
        for (index, &(entry, one)) in removers.iter().enumerate() {
            if add.tries.len() > 1 && one.is_degraded && matches!(entry.wish, Wish::Take { .. }) {
                causes.push(Fate::Excused);
            }
            // A retry in a split may take a unit that was added after the first attempt, and that too returns to the cart.
            let is_earlier = |it: &Try| it.end <= add.began && (it.is_degraded || one.is_degraded);
            if one.answer.iter().flatten().any(|it| *it == unit)
                && entry.tries.iter().any(is_earlier)
            {
                causes.push(Fate::Excused);
            }
            for &(rival, other) in &removers[..index] {
                let is_split = one.is_degraded || other.is_degraded;
                let leaves = |to| {
                    removers.iter().any(|(it, attempt)| {
                        matches!(it.wish, Wish::Take { cart, .. } | Wish::Merge { from: cart, .. } if cart == to)
                            && attempt.end > one.start.min(other.start)
                    })
                };
                if is_split
                    && gets_it_in_two_forms(unit, [&entry.wish, &rival.wish]).is_some_and(leaves)
                {
                    causes.push(Fate::Excused);
                }
                if is_split || entry.is_open(one, other.start) && rival.is_open(other, one.start) {
                    if takes_half_a_move((entry, one), rival)
                        || takes_half_a_move((rival, other), entry)
                    {
                        causes.push(Fate::Excused);
                    }
                    // Attempts at one checkout that take no turns may get different lines, and those return to the cart.
                    let has_turns = !had_faults && one.dc == other.dc;
                    let lacks_it = |it: &Try| !it.answer.iter().flatten().any(|it| *it == unit);
                    let is_put_back = std::ptr::eq(entry, rival)
                        && matches!(entry.wish, Wish::Take { .. })
                        && !has_turns
                        && (lacks_it(one) || lacks_it(other));
                    if is_put_back || (is_split && may_both_get([&entry.wish, &rival.wish])) {
                        causes.push(Fate::Excused);
                    }
                }
            }
        }
        causes.into_iter().min().expect("there is one")
    }
}

/// A merge that stops leaves a line in both carts. If the new copy is then removed, its retry leaves the old one where it is.
fn takes_half_a_move((merge, attempt): (&Entry, &Try), take: &Entry) -> bool {
    attempt.answer.is_none()
        && matches!((&merge.wish, &take.wish), (Wish::Merge { to, .. }, Wish::Take { cart, .. }) if to == cart)
}

/// The cart into which two merges both move a unit, if only one of them copies it as `plain`. That copy outlasts the other's units.
fn gets_it_in_two_forms(unit: Unit, wishes: [&Wish; 2]) -> Option<usize> {
    let [one, other] = wishes.map(|wish| match wish {
        Wish::Merge {
            from, to, terms, ..
        } => Some((*from, *to, terms.plain.contains(&unit.item()))),
        _ => None,
    });
    let (from, to, is_plain) = one?;
    (other? == (from, to, !is_plain)).then_some(to)
}

/// Whether two requests each get a unit that they both see, if they are out of each other's sight.
fn may_both_get(wishes: [&Wish; 2]) -> bool {
    let route = |wish: &Wish| match *wish {
        Wish::Merge { from, to, .. } => Some((from, Some(to))),
        Wish::Take { cart, .. } => Some((cart, None)),
        _ => None,
    };
    let [Some(one), Some(other)] = wishes.map(route) else {
        return false;
    };
    one.0 == other.0 && (one.1 != other.1 || one.1.is_none())
}

/// Every attempt, in the order in which they began.
impl fmt::Display for Books {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let entries = self.entries.iter().enumerate();
        let mut tries = Vec::from_iter(
            entries.flat_map(|(id, entry)| entry.tries.iter().map(move |it| (id, &entry.wish, it))),
        );
        tries.sort_by_key(|(.., it)| it.start);
        tries.into_iter().try_for_each(|(id, wish, it)| {
            let [start, end] = [it.start, it.end].map(|it| it.as_micros() / 1000);
            let degraded = if it.is_degraded { ", degraded" } else { "" };
            let refused = if it.is_refused { ", refused" } else { "" };
            writeln!(
                f,
                "  {start} to {end} ms, in data center {}: #{id} {wish:?} got {:?}{degraded}{refused}",
                it.dc, it.answer
            )
        })
    }
}
