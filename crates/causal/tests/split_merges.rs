//! A model of merges in a split, on real rows. Three sides edit a guest's cart, merge it, correct what they can and hear from
//! each other, at random. In the end all is healed, nobody merges again, and the carts are compared with a ledger that knows no dots.

mod cart;

use std::collections::BTreeSet;

use cartwheel_causal::{
    Allocation, Attempt, Change, Context, Moves, Plan, Receiver, Row, Span, Step, Terms, Timestamp,
    Value, details_of,
};
use proptest::prelude::*;

use self::cart::{Cart, add, remove, set};

const SIDES: usize = 3;
const ITEMS: [&str; 3] = ["mug", "hat", "pen"];
/// No edit names this item.
const PEN: usize = 2;
const ADA: usize = 0;
const BOB: usize = 1;

/// The copies that one side of a split has.
#[derive(Debug, Clone, Default)]
struct Side {
    guest: Row,
    shoppers: [Row; 2],
}

#[derive(Debug, Default)]
struct World {
    sides: [Side; SIDES],
    /// The guest's writes alone, as if there had been no merge.
    unmerged: Row,
    logins: u64,
    /// The side whose merges are not degraded.
    large_side: Option<usize>,
}

impl Side {
    fn shown(&self) -> Row {
        self.guest.hiding_moves().into_owned()
    }

    fn store(&mut self, copy: &Row) {
        let (merged, had_collision) = self.guest.merge_keeping_both(copy);
        assert!(!had_collision);
        self.guest =
            Row::decode(&merged.burying_idle_lowerings().burying_traces().encode()).unwrap();
    }

    fn correct(&mut self, crashes_halfway: bool) {
        for correction in Moves::of(&self.guest).corrections() {
            self.store(&correction.chosen);
            let shopper = &mut self.shoppers[usize::from(correction.cart[0])];
            *shopper = shopper.merge(&correction.taking);
            if !crashes_halfway {
                self.store(&correction.taken);
            }
        }
    }
}

impl World {
    /// Every side has a guest's cart with these lines.
    fn with_guest(changes: &[Change]) -> Self {
        let mut world = Self::default();
        world.write(0, changes);
        world.heal();
        world
    }

    fn write(&mut self, side: usize, changes: &[Change]) -> Row {
        self.write_having_seen(side, &self.sides[side].shown(), changes)
    }

    fn write_having_seen(&mut self, side: usize, seen: &Row, changes: &[Change]) -> Row {
        let mut cart = Cart::default();
        cart.row = self.sides[side].guest.clone();
        let delta = cart.write(side as u64 + 1, seen, changes);
        if !changes.contains(&Change::Clear) {
            let spared = Moves::of(&self.sides[side].guest).sparing(&delta);
            self.sides[side].store(&spared);
        }
        self.sides[side].store(&delta);
        self.unmerged = self.unmerged.merge(&delta);
        delta
    }

    /// One write that is sent through two sides. Gives the row that makes them twins.
    fn write_twice(&mut self, sides: [usize; 2], change: Change) -> Row {
        let deltas = sides.map(|side| self.write(side, std::slice::from_ref(&change)));
        let [one, other] = deltas.map(|delta| Vec::<Span>::from_iter(delta.live_spans()));
        Row::aliasing(&[&one, &other])
    }

    /// Lowers a line, but not below zero.
    fn lower(&mut self, side: usize, by: u32) {
        let shown = self.sides[side].shown();
        if shown.quantity(b"mug") >= by.into() {
            let lowering = shown.lowering(&Default::default(), b"mug", by).unwrap();
            self.write(side, &[lowering.change]);
        }
    }

    fn merge(&mut self, side: usize, shopper: usize) {
        self.merge_on(side, shopper, Terms::default(), &Receiver::default());
        assert_eq!(self.sides[side].shown().lines().count(), 0);
    }

    fn merge_on(&mut self, side: usize, shopper: usize, terms: Terms, cart: &Receiver) {
        self.logins += 1;
        let mut attempt = Attempt::new(&[shopper as u8], b"guest", None, self.logins << 40);
        (
            attempt.is_degraded,
            attempt.are_removals_dated,
            attempt.terms,
        ) = (self.large_side != Some(side), true, terms);
        let side = &mut self.sides[side];
        loop {
            match attempt.next_into(cart, &side.guest, &Row::default(), Timestamp(self.logins)) {
                Step::Claim(claim) => side.store(&claim),
                Step::Yield => panic!("no other attempt is under way"),
                Step::Move { graft, clearing } => {
                    let graft = attempt.terms.fit(&graft, &side.guest, &cart.shown);
                    side.shoppers[shopper] = side.shoppers[shopper].merge(&graft);
                    return side.store(&clearing);
                }
            }
        }
    }

    fn tell(&mut self, from: usize, to: usize) {
        let (from, to) = (self.sides[from].clone(), &mut self.sides[to]);
        to.store(&from.guest);
        for (own, other) in to.shoppers.iter_mut().zip(&from.shoppers) {
            *own = own.merge(other);
        }
    }

    fn heal(&mut self) {
        (1..SIDES).for_each(|side| self.tell(side, 0));
        (1..SIDES).for_each(|side| self.tell(0, side));
    }

    /// The carts once the split has healed and a sweep has done its work.
    fn in_the_end(&mut self) -> Side {
        self.heal();
        let mut all = self.sides[0].clone();
        all.correct(false);
        assert_eq!(Moves::of(&all.guest).corrections(), []);
        let shown = all.shown();
        all.store(&Moves::of(&all.guest).closing());
        assert!(!all.guest.has_moves());
        assert!(
            shown.items().eq(all.guest.items()),
            "closing changed the cart"
        );
        all
    }
}

type Writes = BTreeSet<usize>;

/// An add or a set.
#[derive(Debug)]
struct Written {
    item: usize,
    quantity: u32,
    is_set: bool,
}

/// What one side has heard of.
#[derive(Debug, Clone, Default)]
struct Heard {
    written: Writes,
    ended: Writes,
    moved: Writes,
    emptyings: BTreeSet<usize>,
    logins: BTreeSet<usize>,
}

#[derive(Debug)]
struct Login {
    shopper: usize,
    moved: Writes,
    before: Heard,
}

#[derive(Debug, Default)]
struct Ledger {
    writes: Vec<Written>,
    sides: [Heard; SIDES],
    logins: Vec<Login>,
    /// What each write ended that left the cart without a line.
    emptyings: Vec<Writes>,
    /// What other writes have ended.
    removed: Writes,
    /// The part of that which a correction has heard of, and may have taken back before any emptying was known.
    corrected: Writes,
    retried: Writes,
}

impl Ledger {
    fn shown(&self, side: usize, item: Option<usize>) -> Writes {
        let Heard {
            written,
            ended,
            moved,
            ..
        } = &self.sides[side];
        let mut shown = &(written - ended) - moved;
        shown.retain(|it| item.is_none_or(|item| self.writes[*it].item == item));
        shown
    }

    fn remove(&mut self, side: usize, writes: Writes) {
        self.sides[side].ended.extend(&writes);
        if !writes.is_empty() && self.shown(side, None).is_empty() {
            self.sides[side].emptyings.insert(self.emptyings.len());
            self.emptyings.push(writes);
        } else {
            self.removed.extend(writes);
        }
    }

    /// Whether the guest must, and whether it may, count as emptied behind a login's back.
    fn was_emptied(&self, Login { before, moved, .. }: &Login) -> [bool; 2] {
        let unheard = (0..self.emptyings.len()).filter(|it| !before.emptyings.contains(it));
        let unheard = Vec::from_iter(unheard.map(|it| &self.emptyings[it]));
        [
            unheard
                .iter()
                .any(|it| !it.is_subset(&(&before.ended | &before.moved))),
            !unheard.is_empty() || moved.is_subset(&self.sides[0].ended),
        ]
    }

    fn write(&mut self, sides: &[usize], item: usize, quantity: u32, is_set: bool) {
        for side in sides {
            self.sides[*side].written.insert(self.writes.len());
        }
        self.writes.push(Written {
            item,
            quantity,
            is_set,
        });
    }

    fn tell(&mut self, from: usize, to: usize) {
        let (from, to) = (self.sides[from].clone(), &mut self.sides[to]);
        to.written.extend(from.written);
        to.ended.extend(from.ended);
        to.moved.extend(from.moved);
        to.emptyings.extend(from.emptyings);
        to.logins.extend(from.logins);
    }

    /// The least and the most that some writes may come to. They differ only if one set was moved after another.
    fn quantity(&self, writes: &Writes, item: usize, shopper: usize) -> [u64; 2] {
        let of_item = writes.iter().filter(|it| self.writes[**it].item == item);
        let (sets, adds): (Writes, Writes) = of_item.partition(|it| self.writes[**it].is_set);
        let quantity = |write: &usize| u64::from(self.writes[*write].quantity);
        // For each merge of the first, whether it knew that the second had been moved.
        let follows = |a, b| {
            let logins =
                (self.logins.iter()).filter(|it| it.shopper == shopper && it.moved.contains(a));
            BTreeSet::from_iter(logins.map(|it| it.before.moved.contains(b)))
        };
        let pairs = sets
            .iter()
            .flat_map(|a| sets.range(..a).map(move |b| (a, b)));
        let orders = Vec::from_iter(pairs.map(|(a, b)| [follows(a, b), follows(b, a)]));
        let must_add_up = orders.iter().all(|it| it.contains(&[true].into()));
        let may_add_up = orders.iter().flatten().any(|it| it.contains(&true));
        [must_add_up, may_add_up].map(|do_sets_add_up| {
            let sets = sets.iter().map(quantity);
            let set = if do_sets_add_up {
                sets.sum()
            } else {
                sets.max().unwrap_or(0)
            };
            set + adds.iter().map(quantity).sum::<u64>()
        })
    }
}

#[derive(Debug, Clone, Copy)]
enum Act {
    Add {
        item: usize,
        quantity: u32,
    },
    /// It is sent through the next side too, with the same idempotency key.
    RetriedAdd {
        item: usize,
        quantity: u32,
    },
    Set {
        item: usize,
        quantity: u32,
    },
    Remove {
        item: usize,
    },
    Clear,
    /// With the context from before this side's last login.
    LateRemove {
        item: usize,
    },
    Lower {
        by: u32,
    },
    /// The shop may then clear the guest's cart, with the context that it had before.
    Merge {
        shopper: usize,
        tidies: bool,
    },
    Hear {
        from: usize,
    },
    Correct {
        crashes_halfway: bool,
    },
    /// It has not heard of the one before.
    CorrectAtOnce,
}

fn play(history: &[(usize, Act)]) -> (World, Ledger) {
    let (mut world, mut ledger) = (World::default(), Ledger::default());
    let (mut twins, mut last_corrector) = (Vec::<Row>::new(), None);
    let mut before_login = <[(Row, Writes); SIDES]>::default();
    // Attempts become twins on the first side that has both.
    let tell = |world: &mut World, ledger: &mut Ledger, twins: &[Row], from: usize, to: usize| {
        let both = world.sides[from].guest.merge(&world.sides[to].guest);
        for alias in twins {
            if alias.aliased_spans().all(|span| both.has_seen_any(span)) {
                world.sides[to].store(alias);
            }
        }
        world.tell(from, to);
        ledger.tell(from, to);
    };
    for &(side, act) in history {
        match act {
            Act::Add { item, quantity } => {
                world.write(side, &[add(ITEMS[item], quantity)]);
                ledger.write(&[side], item, quantity, false);
            }
            Act::RetriedAdd { item, quantity } => {
                let sides = [side, (side + 1) % SIDES];
                twins.push(world.write_twice(sides, add(ITEMS[item], quantity)));
                ledger.retried.insert(ledger.writes.len());
                ledger.write(&sides, item, quantity, false);
            }
            Act::Set { item, quantity } => {
                world.write(side, &[set(ITEMS[item], quantity)]);
                let replaced = ledger.shown(side, Some(item));
                ledger.sides[side].ended.extend(&replaced);
                ledger.removed.extend(replaced);
                ledger.write(&[side], item, quantity, true);
            }
            Act::Remove { item } => {
                world.write(side, &[remove(ITEMS[item])]);
                ledger.remove(side, ledger.shown(side, Some(item)));
            }
            Act::Clear => {
                world.write(side, &[Change::Clear]);
                ledger.remove(side, ledger.shown(side, None));
            }
            Act::LateRemove { item } => {
                let (seen, mut writes) = before_login[side].clone();
                world.write_having_seen(side, &seen, &[remove(ITEMS[item])]);
                writes.retain(|it| ledger.writes[*it].item == item);
                ledger.remove(side, writes);
            }
            Act::CorrectAtOnce => world.sides[side].correct(false),
            Act::Lower { by } => world.lower(side, by),
            Act::Merge { shopper, tidies } => {
                let (seen, moved) = (world.sides[side].shown(), ledger.shown(side, None));
                let before = ledger.sides[side].clone();
                world.merge(side, shopper);
                if tidies {
                    world.write_having_seen(side, &seen, &[Change::Clear]);
                    ledger.remove(side, moved.clone());
                }
                before_login[side] = (seen, moved.clone());
                ledger.sides[side].moved.extend(&moved);
                ledger.sides[side].logins.insert(ledger.logins.len());
                ledger.logins.push(Login {
                    shopper,
                    moved,
                    before,
                });
            }
            Act::Hear { from } => tell(&mut world, &mut ledger, &twins, from, side),
            Act::Correct { crashes_halfway } => {
                // Each correction is made by a majority of the owners, so it hears of the one before.
                let last = last_corrector.replace(side).unwrap_or(side);
                tell(&mut world, &mut ledger, &twins, last, side);
                world.sides[side].correct(crashes_halfway);
                ledger
                    .corrected
                    .extend(&ledger.removed & &ledger.sides[side].ended);
            }
        }
    }
    (1..SIDES).for_each(|side| tell(&mut world, &mut ledger, &twins, side, 0));
    (world, ledger)
}

fn histories(
    edit: impl Strategy<Value = Act> + 'static,
    shoppers: usize,
    tidying: f64,
) -> impl Strategy<Value = Vec<(usize, Act)>> {
    let login = (0..shoppers, prop::bool::weighted(tidying));
    let act = prop_oneof![
        5 => edit,
        3 => login.prop_map(|(shopper, tidies)| Act::Merge { shopper, tidies }),
        4 => (0..SIDES).prop_map(|from| Act::Hear { from }),
        1 => any::<bool>().prop_map(|crashes_halfway| Act::Correct { crashes_halfway }),
    ];
    prop::collection::vec((0..SIDES, act), 1..30)
}

fn edits() -> impl Strategy<Value = Act> {
    (0..9, 0..PEN, 1..6u32).prop_map(|(kind, item, quantity)| match kind {
        0..3 => Act::Add { item, quantity },
        3 => Act::RetriedAdd { item, quantity },
        4..6 => Act::Set { item, quantity },
        6..8 => Act::Remove { item },
        _ => Act::Clear,
    })
}

fn edits_with_lowerings() -> impl Strategy<Value = Act> {
    (0..7, 1..6u32).prop_map(|(kind, quantity)| match kind {
        0..3 => Act::Add { item: 0, quantity },
        3..6 => Act::Lower {
            by: quantity.div_ceil(2),
        },
        _ => Act::Remove { item: 0 },
    })
}

/// A pen is added before each act, and nothing clears.
fn never_emptied(mut history: Vec<(usize, Act)>) -> Vec<(usize, Act)> {
    let (item, quantity) = (PEN, 1);
    history.retain(|it| !matches!(it.1, Act::Clear));
    Vec::from_iter((history.into_iter()).flat_map(|it| [(it.0, Act::Add { item, quantity }), it]))
}

fn check(history: &[(usize, Act)]) -> Result<(), TestCaseError> {
    let (mut world, ledger) = play(history);
    let end = world.in_the_end();
    for (item, name) in ITEMS.map(str::as_bytes).into_iter().enumerate() {
        let [left, _] = ledger.quantity(&ledger.shown(0, None), item, ADA);
        prop_assert_eq!(end.guest.quantity(name), left);
        for shopper in [ADA, BOB] {
            let logins = ledger.logins.iter().filter(|it| it.shopper == shopper);
            let moved = Writes::from_iter(logins.clone().flat_map(|it| it.moved.clone()));
            let emptied = logins.clone().filter(|it| ledger.was_emptied(it)[0]);
            let must_stay = emptied.flat_map(|it| &it.moved - &ledger.corrected);
            // What two carts were given stays in both, if it does in one.
            let emptied = (ledger.logins.iter()).filter(|it| ledger.was_emptied(it)[1]);
            let emptied = Writes::from_iter(emptied.flat_map(|it| it.moved.clone()));
            let may_stay = logins.flat_map(|it| &it.moved & &emptied);
            let live = &moved - &ledger.sides[0].ended;
            let due = &live | &Writes::from_iter(must_stay);
            let [least, _] = ledger.quantity(&due, item, shopper);
            // Writes that have ended can no longer be told for twins or concurrent sets.
            let ended = may_stay.into_iter().filter(|it| !live.contains(it));
            let most = (ended.map(|it| Writes::from([it])).chain([live.clone()]))
                .map(|writes| ledger.quantity(&writes, item, shopper)[1])
                .sum::<u64>();
            let found = end.shoppers[shopper].quantity(name);
            prop_assert!(
                (least..=most).contains(&found),
                "{found} is not in {least}..={most}"
            );
        }
    }
    Ok(())
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(ProptestConfig::default().cases.max(5000)))]

    #[test]
    fn each_shopper_ends_with_what_was_moved_and_not_removed_or_replaced(history in histories(edits(), 2, 0.15)) {
        check(&history)?;
    }

    /// The ledger then allows no slack.
    #[test]
    fn a_guest_who_is_never_emptied_gives_back_all_that_it_removed(history in histories(edits(), 2, 0.0)) {
        check(&never_emptied(history))?;
    }

    #[test]
    fn tidying_up_after_logins_loses_no_unit(
        history in histories((1..6u32).prop_map(|quantity| Act::Add { item: 0, quantity }), 1, 0.5)
    ) {
        let (mut world, ledger) = play(&history);
        let end = world.in_the_end();
        let [added, _] = ledger.quantity(&ledger.sides[0].written, 0, ADA);
        prop_assert_eq!(end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug"), added);
    }

    /// Any side may clear, whatever it has heard. Nothing else ends a unit.
    #[test]
    fn no_clear_takes_a_unit_that_a_merge_has_moved(history in histories(edits(), 1, 0.3)) {
        let mut history = history;
        history.retain(|it| !matches!(it.1, Act::Set { .. } | Act::Remove { .. }));
        let (mut world, ledger) = play(&history);
        let moved = Writes::from_iter(ledger.logins.iter().flat_map(|it| it.moved.clone()));
        let found = world.in_the_end().shoppers[ADA].quantity(b"mug");
        prop_assert!(found >= ledger.quantity(&moved, 0, ADA)[0]);
    }

    /// Sets of any kind, and lowerings of them too.
    #[test]
    fn with_no_split_nothing_is_ever_taken_back(history in prop::collection::vec((0..8, -2..5i32), 1..30)) {
        let mut world = World::default();
        for (kind, number) in history {
            let quantity = number.unsigned_abs() + 1;
            match kind {
                0 => _ = world.write(0, &[add("mug", quantity)]),
                1 => _ = world.write(0, &[set("mug", number)]),
                2 => _ = world.write(0, &[set("mug", number), set("note", "gift")]),
                3 => _ = world.write(0, &[remove("mug")]),
                4 | 5 => world.lower(0, quantity),
                _ => world.merge(0, usize::from(number < 0)),
            }
            prop_assert_eq!(Moves::of(&world.sides[0].guest).corrections(), []);
        }
    }

    #[test]
    fn the_two_carts_have_between_them_what_lowerings_leave(history in histories(edits_with_lowerings(), 1, 0.0)) {
        let (mut world, _) = play(&never_emptied(history));
        let end = world.in_the_end();
        let found = end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug");
        prop_assert_eq!(found, world.unmerged.quantity(b"mug"));
    }

    /// Each removal empties the guest here, which may leave the shopper what merges had brought her, and nothing else.
    #[test]
    fn lowerings_beside_emptyings_lose_no_unit_and_make_none(history in histories(edits_with_lowerings(), 1, 0.15)) {
        let (mut world, ledger) = play(&history);
        let end = world.in_the_end();
        let found = end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug");
        let moved = Writes::from_iter(ledger.logins.iter().flat_map(|it| it.moved.clone()));
        let least = world.unmerged.quantity(b"mug");
        let most = least + ledger.quantity(&(&moved & &ledger.sides[0].ended), 0, ADA)[0];
        prop_assert!((least..=most).contains(&found), "{found} is not in {least}..={most}");
    }

    #[test]
    fn no_removal_with_a_context_from_before_a_login_takes_a_unit(history in histories(edits(), 1, 0.1)) {
        let history = history.into_iter().filter_map(|(side, act)| match act {
            Act::Set { .. } => None,
            Act::Remove { item } => Some((side, Act::LateRemove { item })),
            _ => Some((side, act)),
        });
        let (mut world, ledger) = play(&Vec::from_iter(history));
        let moved = Writes::from_iter(ledger.logins.iter().flat_map(|it| it.moved.clone()));
        let found = world.in_the_end().shoppers[ADA].quantity(b"mug");
        prop_assert!(found >= ledger.quantity(&moved, 0, ADA)[0]);
    }

    /// Each side corrects whenever it has heard anything.
    #[test]
    fn corrections_at_once_take_nothing_that_nobody_removed(history in histories(edits(), 1, 0.0)) {
        let history = never_emptied(history).into_iter().flat_map(|it| {
            let correction = matches!(it.1, Act::Hear { .. }).then_some((it.0, Act::CorrectAtOnce));
            [it].into_iter().chain(correction)
        });
        let (mut world, ledger) = play(&Vec::from_iter(history));
        let moved = Writes::from_iter(ledger.logins.iter().flat_map(|it| it.moved.clone()));
        let [least, most] = ledger.quantity(&(&moved - &ledger.sides[0].ended), 0, ADA);
        let found = world.in_the_end().shoppers[ADA].quantity(b"mug");
        prop_assert!((least..=most).contains(&found), "{found} is not in {least}..={most}");
    }
}

fn mugs(row: &Row) -> Option<i64> {
    let mut cart = Cart::default();
    cart.row = row.clone();
    cart.mugs().map(|value| match value {
        Value::Number(number) => number,
        Value::Bytes(_) => panic!("the mugs are text"),
    })
}

#[test]
fn a_replaced_quantity_is_taken_back_and_the_next_merge_brings_the_new_one() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    world.write(1, &[set("mug", 1)]);
    world.merge(0, ADA);
    let end = world.in_the_end();
    assert_eq!([&end.shoppers[ADA], &end.guest].map(mugs), [None, Some(1)]);
    world.merge(0, ADA);
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(1));
}

#[test]
fn a_set_quantity_that_was_lowered_out_of_sight_is_lowered_for_the_shopper() {
    let mut world = World::with_guest(&[set("mug", 5)]);
    world.lower(1, 2);
    world.merge(0, ADA);
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(3));
}

#[test]
fn a_price_is_taken_back_with_the_last_unit_of_its_line_and_no_sooner() {
    let field = details_of(b"mug");
    let price = Change::Set {
        field: field.clone(),
        value: "{}".into(),
    };
    for has_unseen_add in [false, true] {
        let mut world = World::with_guest(&[add("mug", 2), add("pen", 1), price.clone()]);
        world.write(
            1,
            &[
                remove("mug"),
                Change::Remove {
                    field: field.clone(),
                },
            ],
        );
        if has_unseen_add {
            world.write(0, &[add("mug", 1)]);
        }
        world.merge(0, ADA);
        let ada = &world.in_the_end().shoppers[ADA];
        assert_eq!(mugs(ada), has_unseen_add.then_some(1));
        assert_eq!(ada.has_line(&field), has_unseen_add);
    }
}

#[test]
fn lowerings_of_more_than_was_moved_spare_no_unit() {
    let mut world = World::default();
    world.write(1, &[add("mug", 2)]);
    world.lower(1, 1);
    world.write(0, &[add("mug", 5)]);
    world.tell(0, 1);
    for (side, by) in [(0, 2), (0, 3), (1, 2)] {
        world.lower(side, by);
    }
    world.tell(1, 2);
    world.merge(0, ADA);
    world.write(2, &[add("mug", 2)]);
    world.tell(2, 0);
    world.lower(0, 2);
    world.merge(1, ADA);
    let end = world.in_the_end();
    assert_eq!(
        [&end.shoppers[ADA], &end.guest].map(|it| it.quantity(b"mug")),
        [0, 0]
    );
}

#[test]
fn a_guest_keeps_few_moves_however_long_none_can_be_closed() {
    let mut world = World::default();
    for _ in 0..100 {
        world.write(0, &[set("mug", 2)]);
        world.merge(0, ADA);
        assert!(world.sides[0].guest.live_spans().count() <= 2 * 16);
    }
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(200));
    for _ in 0..10 {
        world.write(0, &[set("photo", "x".repeat(200 << 10))]);
        world.merge(0, BOB);
        assert!(world.sides[0].guest.cart_bytes() < 500 << 10);
    }
}

/// Writes to a busy key share one delta.
#[test]
fn tidying_up_in_one_delta_with_a_repeated_merge_loses_nothing() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let tidying = Cart::default().write(1, &world.sides[0].shown(), &[Change::Clear]);
    world.merge(0, ADA);
    let mut retry = Attempt::new(&[ADA as u8], b"guest", None, 7 << 40);
    let step = retry.next(&world.sides[0].guest, &Row::default(), Timestamp(2));
    let Step::Move { clearing, .. } = step else {
        panic!("there is nothing to claim");
    };
    world.sides[0].store(&clearing.merge(&tidying));
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(2));
}

#[test]
fn a_removed_line_is_taken_back_from_a_third_cart() {
    let mut first = World::with_guest(&[add("mug", 2), add("pen", 1)]);
    first.write(1, &[remove("mug")]);
    first.merge(0, ADA);
    let mut second = World::default();
    second.sides[0].guest = first.sides[0].shoppers[ADA].clone();
    second.merge(0, BOB);
    first.heal();
    second.sides[0].store(&Moves::of(&first.sides[0].guest).corrections()[0].taking);
    let found = mugs(&second.in_the_end().shoppers[BOB]);
    assert_eq!(found, None, "the third cart keeps the line");
}

/// The first side has merged a hat, two mugs and a pen. The others have heard of neither the merge nor the pen.
fn after_a_login() -> World {
    let mut world = World::with_guest(&[add("mug", 2), set("hat", 1)]);
    world.write(0, &[add("pen", 1)]);
    world.merge(0, ADA);
    world
}

fn quantities(world: &mut World) -> [u64; 3] {
    let ada = &world.in_the_end().shoppers[ADA];
    ITEMS.map(|item| ada.quantity(item.as_bytes()))
}

#[test]
fn no_way_to_empty_the_guests_cart_takes_a_line_back() {
    let ways: [&[&[Change]]; 4] = [
        &[&[Change::Clear]],
        &[&[Change::Clear, set("mug", 7)]],
        &[&[remove("hat"), remove("mug")]],
        &[&[remove("hat")], &[remove("mug")]],
    ];
    for writes in ways {
        let mut world = after_a_login();
        writes.iter().for_each(|it| _ = world.write(1, it));
        assert_eq!(quantities(&mut world), [2, 1, 1], "{writes:?}");
    }
}

#[test]
fn removals_of_every_line_that_see_none_of_each_other_take_nothing_back() {
    let mut world = World::with_guest(&[add("mug", 2), set("hat", 1)]);
    let seen = world.sides[0].shown();
    world.merge(0, ADA);
    for item in ["hat", "mug"] {
        world.write_having_seen(0, &seen, &[remove(item)]);
    }
    world.write(0, &[add("pen", 1)]);
    world.merge(0, ADA);
    assert_eq!(quantities(&mut world), [2, 1, 1]);
}

#[test]
fn a_write_that_overtakes_a_clear_and_repeats_its_ends_takes_nothing_back() {
    let mut world = after_a_login();
    world.write(1, &[Change::Clear]);
    let next_guests = world.write(1, &[set("mug", 7)]);
    world.sides[0].store(&next_guests);
    world.sides[0].correct(false);
    assert_eq!(quantities(&mut world), [2, 1, 1]);
}

#[test]
fn a_clear_that_saw_only_the_twin_of_a_moved_add_takes_nothing_back() {
    let mut world = World::default();
    let twins = world.write_twice([0, 1], add("mug", 2));
    world.write(0, &[add("pen", 1)]);
    world.merge(0, ADA);
    world.write(1, &[Change::Clear]);
    world.heal();
    world.sides[0].store(&twins);
    assert_eq!(quantities(&mut world), [2, 0, 1]);
}

#[test]
fn a_removal_is_followed_despite_clears_that_the_merge_knew_of_or_that_knew_of_it() {
    let mut world = World::with_guest(&[add("mug", 5)]);
    world.write(0, &[Change::Clear]);
    world.write(0, &[add("mug", 2), add("hat", 1)]);
    world.heal();
    world.write(1, &[remove("hat")]);
    world.merge(0, ADA);
    world.write(0, &[Change::Clear]);
    assert_eq!(quantities(&mut world), [2, 0, 0]);
}

#[test]
fn a_cart_does_not_grow_with_its_emptyings() {
    let mut world = World::default();
    for _ in 0..100 {
        world.write(0, &[add("mug", 1), add("hat", 1)]);
        world.write(0, &[remove("hat")]);
        world.write(0, &[Change::Clear]);
    }
    let guest = &world.sides[0].guest;
    let bytes = guest.without(&guest.shadows()).encode().len();
    assert_eq!((guest.run_count(), guest.encode().len()), (2, bytes + 1));
}

/// The second merge brings only the larger of two sets, which a correction of the first has taken back.
#[test]
fn a_set_is_moved_though_its_larger_rival_has_been_taken_back() {
    let mut world = World::with_guest(&[add("hat", 1)]);
    world.write(0, &[set("mug", 3)]);
    world.write(1, &[set("mug", 1)]);
    [1, 2].into_iter().for_each(|side| world.tell(0, side));
    world.write(0, &[remove("mug")]);
    [1, 2].into_iter().for_each(|side| world.merge(side, ADA));
    world.tell(2, 0);
    world.sides[0].correct(false);
    assert_eq!(
        quantities(&mut world)[0],
        1,
        "the shopper has lost the line"
    );
}

/// One takes back the smaller of two sets. The other has just heard that the larger was removed.
#[test]
fn two_corrections_at_once_leave_the_shopper_what_was_not_removed() {
    let mut world = World::with_guest(&[add("pen", 1)]);
    world.write(0, &[set("mug", 3)]);
    world.write(1, &[set("mug", 5)]);
    world.tell(1, 2);
    world.write(2, &[remove("mug")]);
    world.merge(0, ADA);
    world.merge(1, ADA);
    world.tell(1, 0);
    world.tell(0, 2);
    for side in [0, 2] {
        world.sides[side].correct(false);
    }
    let found = mugs(&world.in_the_end().shoppers[ADA]);
    assert_eq!(found, Some(3), "the shopper has lost the line");
}

#[test]
fn a_line_that_was_saved_for_later_follows_its_removal() {
    let mut world = World::with_guest(&[add("hat", 3), add("mug", 1)]);
    world.write(1, &[remove("hat")]);
    let items = Some([b"hat"[..].into()].into());
    world.merge_on(
        0,
        ADA,
        Terms {
            items,
            ..Terms::default()
        },
        &Receiver::default(),
    );
    assert_eq!(quantities(&mut world), [0, 0, 0]);
}

#[test]
fn a_merge_with_max_is_corrected_to_the_larger_quantity() {
    for (own, removed) in (1..7).flat_map(|own| [0, 1].map(|side| (own, side))) {
        let (mut world, quantities_by_side) = (World::with_guest(&[add("pen", 1)]), [2, 3]);
        for side in [0, 1] {
            world.write(side, &[add("mug", quantities_by_side[side])]);
            world.tell(side, 2);
        }
        world.write(removed, &[remove("mug")]);
        let shown = Cart::default().write(9, &Row::default(), &[add("mug", own)]);
        world.sides[2].shoppers[ADA] = shown.clone();
        let terms = Terms {
            takes_larger: true,
            ..Terms::default()
        };
        world.merge_on(
            2,
            ADA,
            terms,
            &Receiver {
                shown,
                ..Receiver::default()
            },
        );
        let larger = own.max(quantities_by_side[1 - removed]);
        assert_eq!(quantities(&mut world)[0], larger.into(), "{own} {removed}");
    }
}

#[test]
fn a_line_that_was_bought_on_the_large_side_does_not_come_back_as_its_twin() {
    for (side, is_bought) in [0, 1].into_iter().flat_map(|it| [(it, true), (it, false)]) {
        let mut world = World {
            large_side: Some(side),
            ..World::default()
        };
        let twins = world.write_twice([0, 1], add("mug", 1));
        [0, 1].into_iter().for_each(|side| world.merge(side, ADA));
        if is_bought {
            let ada = &mut world.sides[side].shoppers[ADA];
            *ada = ada.seen();
        }
        world.heal();
        world.sides[0].store(&twins);
        assert_eq!(quantities(&mut world)[0], u64::from(!is_bought));
    }
}

#[test]
fn a_line_that_was_saved_for_later_and_moved_back_counts_once_at_a_split_login() {
    for mugs in [add("mug", 2), set("mug", 2)] {
        let mut world = World::with_guest(&[mugs]);
        world.merge(0, BOB);
        let back = world.sides[0].shoppers[BOB].graft(&[BOB as u8]);
        world.sides[0].store(&back);
        [0, 1].into_iter().for_each(|side| world.merge(side, ADA));
        assert_eq!(quantities(&mut world)[0], 2);
    }
}

/// The twin is superseded, and its line has gone. A context cannot tell that from a line.
#[test]
fn removing_the_last_line_beside_a_replaced_twin_takes_nothing_back() {
    let mut world = World::default();
    let twins = world.write_twice([0, 1], add("mug", 1));
    world.write(0, &[set("mug", 2)]);
    world.tell(0, 1);
    world.sides[1].store(&twins);
    world.merge(0, BOB);
    world.write(0, &[add("hat", 1)]);
    world.heal();
    world.write(0, &[add("pen", 1)]);
    world.merge(0, ADA);
    world.write(1, &[remove("hat")]);
    assert_eq!(quantities(&mut world)[1], 1, "the shopper has lost the hat");
}

/// A degraded merge with `max` raises the shopper's two mugs, and leaves the guest its own.
fn raise_two_mugs(world: &mut World) {
    let (mut cart, mut terms) = (Receiver::default(), Terms::default());
    let ada = &mut world.sides[0].shoppers[ADA];
    *ada = ada.merge(&Cart::default().write(9, &Row::default(), &[add("mug", 2)]));
    (cart.shown, cart.is_degraded, terms.takes_larger) = (ada.clone(), true, true);
    let before = mugs(&world.sides[0].shown());
    world.merge_on(0, ADA, terms, &cart);
    assert_eq!(mugs(&world.sides[0].shown()), before);
}

#[test]
fn a_degraded_merge_with_max_follows_a_removal() {
    for attempts in [1, 2] {
        let mut world = World::with_guest(&[add("mug", 3), add("pen", 1)]);
        world.write(1, &[remove("mug")]);
        (0..attempts).for_each(|_| raise_two_mugs(&mut world));
        assert_eq!(quantities(&mut world)[0], 2, "a removed unit came back");
    }
}

/// As Redis commands make them, with a fresh context that nothing spares.
#[test]
fn no_later_edit_of_a_line_that_stayed_with_the_guest_takes_from_the_shopper() {
    for first in [add("mug", 3), set("mug", 3)] {
        for (edit, left) in [None, Some(1), Some(2), Some(4)].into_iter().enumerate() {
            let mut world = World::with_guest(&[first.clone(), add("pen", 1)]);
            world.large_side = Some(0);
            raise_two_mugs(&mut world);
            world.write(0, &[add("hat", 1)]);
            let seen = world.sides[0].shown();
            let lowering = seen.lowering(&Plan::default(), b"mug", 1).unwrap().change;
            let edits = [remove("mug"), set("mug", 1), lowering, add("mug", 1)];
            let mut plan = Plan::of([edits[edit].clone()]);
            plan.began = Some(Timestamp(9));
            let allocation = Allocation {
                spans: [Span::named_after(b"edit")].into(),
                ..Allocation::default()
            };
            world.sides[0].store(&plan.delta(Some(&Context::of(&seen)), &allocation));
            let end = world.in_the_end();
            assert_eq!([&end.shoppers[ADA], &end.guest].map(mugs), [Some(3), left]);
        }
    }
}

#[test]
fn a_new_quantity_for_a_line_that_stayed_is_the_shoppers_after_the_next_merge() {
    let mut world = World::with_guest(&[add("mug", 3), add("pen", 1)]);
    raise_two_mugs(&mut world);
    let mut guest = Cart::default();
    guest.row = world.sides[0].guest.clone();
    world.sides[0].store(&guest.write(1, &guest.row.clone().hiding_moves(), &[set("mug", 5)]));
    let (mut cart, mut terms) = (Receiver::default(), Terms::default());
    (cart.shown, terms.takes_larger) = (world.sides[0].shoppers[ADA].clone(), true);
    world.merge_on(0, ADA, terms, &cart);
    assert_eq!(quantities(&mut world)[0], 5);
}

/// The edit is out of the login's sight and before it. The guest's hat is removed afterwards, with every owner in reach.
fn edit_log_in_and_remove_another_line(edit: Change, date: Option<Timestamp>) {
    let mut world = World::with_guest(&ITEMS.map(|item| add(item, 2)));
    world.logins = 100;
    world.merge(0, ADA);
    for (change, began, date) in [(edit, 50, date), (remove("hat"), 200, None)] {
        let (mut plan, seen) = (Plan::of([change]), Context::of(&world.sides[1].shown()));
        (plan.began, plan.date) = (Some(Timestamp(began)), date);
        let allocation = Allocation {
            spans: [Span::named_after(b"edit")].into(),
            ..Allocation::default()
        };
        world.sides[1].store(&plan.delta(Some(&seen), &allocation));
    }
    assert_eq!(quantities(&mut world), [0, 2, 2], "the old mugs stay");
}

#[test]
fn a_later_removal_of_another_line_stops_no_correction() {
    edit_log_in_and_remove_another_line(set("mug", 5), None);
    edit_log_in_and_remove_another_line(remove("mug"), Some(Timestamp(50)));
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the old mugs stay"]
    fn a_removal_as_a_cut_begins_is_followed_despite_a_later_one() {
        edit_log_in_and_remove_another_line(remove("mug"), None);
    }

    #[test]
    #[should_panic = "the hat is lost at 1"]
    fn a_removal_after_the_login_takes_nothing_although_its_clock_is_behind() {
        for time in [200, 1] {
            let mut world = World::with_guest(&[add("mug", 2), add("hat", 1)]);
            world.logins = 100;
            world.merge(0, ADA);
            let (mut plan, seen) = (Plan::of([remove("hat")]), world.sides[1].shown());
            plan.date = Some(Timestamp(time));
            world.sides[1].store(&plan.delta(Some(&Context::of(&seen)), &Default::default()));
            assert_eq!(quantities(&mut world)[1], 1, "the hat is lost at {time}");
        }
    }

    /// Every owner of the shopper's cart has answered the merge.
    #[test]
    #[should_panic = "the mugs are in neither cart"]
    fn max_does_not_rely_on_a_line_whose_removal_only_fallbacks_have() {
        let mut world = World::with_guest(&[add("mug", 3)]);
        let (mut cart, mut terms) = (Receiver::default(), Terms::default());
        cart.shown = Cart::default().write(9, &Row::default(), &[add("mug", 5)]);
        (world.sides[1].shoppers[ADA], terms.takes_larger) = (cart.shown.seen(), true);
        world.merge_on(0, ADA, terms, &cart);
        let end = world.in_the_end();
        let found = mugs(&end.guest).or(mugs(&end.shoppers[ADA]));
        assert_eq!(found, Some(3), "the mugs are in neither cart");
    }

    #[test]
    #[should_panic = "a removed line came back"]
    fn a_merge_follows_the_removal_of_the_guests_only_line() {
        let mut world = World::with_guest(&[add("mug", 2)]);
        world.write(1, &[remove("mug")]);
        world.merge(0, ADA);
        assert_eq!(quantities(&mut world)[0], 0, "a removed line came back");
    }

    #[test]
    #[should_panic = "the add counts twice"]
    fn a_retried_add_counts_once_though_both_sides_merge_it_and_tidy_up() {
        let mut world = World::default();
        let twins = world.write_twice([0, 1], add("mug", 1));
        for side in [0, 1] {
            let seen = world.sides[side].shown();
            world.merge(side, ADA);
            world.write_having_seen(side, &seen, &[Change::Clear]);
        }
        world.heal();
        world.sides[0].store(&twins);
        let found = mugs(&world.in_the_end().shoppers[ADA]);
        assert_eq!(found, Some(1), "the add counts twice");
    }

    #[test]
    #[should_panic = "the sets add up"]
    fn a_resent_set_counts_once_though_its_twin_is_merged_after_the_heal() {
        let mut world = World::default();
        world.write_twice([0, 1], set("mug", 5));
        world.merge(0, ADA);
        world.heal();
        world.merge(0, ADA);
        let found = mugs(&world.in_the_end().shoppers[ADA]);
        assert_eq!(found, Some(5), "the sets add up");
    }
}
