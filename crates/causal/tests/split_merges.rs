//! A model of merges in a split, on real rows. Three sides edit a guest's cart, merge it and hear from
//! each other, at random. In the end all is healed, nobody merges again, and the carts are compared with a ledger that knows no dots.

mod cart;

use std::collections::BTreeSet;

use cartwheel_causal::{
    Allocation, Attempt, Carts, Change, Context, Plan, Receiver, Row, Span, Step, Terms, Timestamp,
    Value, details_of,
};
use proptest::prelude::*;

use self::cart::{Cart, add, remove, set};

const SIDES: usize = 3;
const ITEMS: [&str; 3] = ["mug", "hat", "pen"];
const ADA: usize = 0;
const BOB: usize = 1;

/// The copies that one side of a split has.
#[derive(Debug, Clone, Default)]
struct Side {
    guest: Row,
    shoppers: [Row; 2],
    /// The receipts that grafts have carried to each shopper: which write took which dots there.
    carried: [BTreeSet<(usize, Vec<Span>)>; 2],
}

#[derive(Debug, Default)]
struct World {
    sides: [Side; SIDES],
    /// The guest's writes alone, as if there had been no merge.
    unmerged: Row,
    logins: u64,
    /// The side whose merges are not degraded.
    large_side: Option<usize>,
    /// Each merge gets the tokens of all the guest's writes.
    passes_tokens: bool,
    /// The dots of both attempts at each write that has an idempotency key.
    retried: Vec<[Span; 2]>,
    is_below_level_13: bool,
}

impl Side {
    /// As a store does.
    fn pair_twins(&mut self) {
        for (cart, carried) in self.shoppers.iter_mut().zip(&self.carried) {
            for twins in Vec::from_iter(carried).chunk_by(|a, b| a.0 == b.0) {
                let twins = Vec::from_iter(twins.iter().map(|it| &it.1[..]));
                *cart = cart.merge(&Row::aliasing(&twins));
            }
        }
    }

    fn shown(&self) -> Row {
        self.guest.clone()
    }

    fn store(&mut self, copy: &Row) {
        let (merged, had_collision) = self.guest.merge_keeping_both(copy);
        assert!(!had_collision);
        self.guest =
            Row::decode(&merged.burying_idle_lowerings().burying_traces().encode()).unwrap();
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
        self.sides[side].store(&delta);
        // A write repeats the ends that it has seen, and some of those are a merge's.
        self.unmerged = self.unmerged.merge(&delta.without(&seen.dead()));
        delta
    }

    /// One write that is sent through two sides. Gives the row that makes them twins.
    fn write_twice(&mut self, sides: [usize; 2], change: Change) -> Row {
        let deltas = sides.map(|side| self.write(side, std::slice::from_ref(&change)));
        let [one, other] = deltas.map(|delta| Vec::<Span>::from_iter(delta.live_spans()));
        self.retried.push([one[0], other[0]]);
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
        assert!(self.passes_tokens || self.sides[side].shown().lines().count() == 0);
    }

    fn merge_on(&mut self, side: usize, shopper: usize, terms: Terms, cart: &Receiver) {
        self.logins += 1;
        let mut attempt = Attempt::new(&[shopper as u8], b"guest", None, self.logins << 40);
        (attempt.is_degraded, attempt.terms) = (self.large_side != Some(side), terms);
        attempt.sends_every_line = !self.is_below_level_13;
        if self.passes_tokens {
            attempt.known_ended = self.unmerged.nameless().ended();
        }
        let side = &mut self.sides[side];
        loop {
            match attempt.next_into(cart, &side.guest, &Row::default()) {
                Step::Claim(claim) => side.store(&claim),
                Step::Yield => panic!("no other attempt is under way"),
                Step::Move { graft, clearing } if self.is_below_level_13 => {
                    let graft = attempt.terms.fit(&graft, &side.guest, &cart.shown);
                    side.shoppers[shopper] = side.shoppers[shopper].merge(&graft);
                    return side.store(&clearing);
                }
                Step::Move { graft, clearing } => {
                    let carts = Carts {
                        source: b"guest",
                        guest: &side.guest,
                        shopper: &cart.shown,
                    };
                    let graft = attempt.terms.sending(&graft, carts);
                    for (write, attempts) in self.retried.iter().enumerate() {
                        let images = attempts.map(|it| carts.images_in(&graft, it));
                        let images = images.into_iter().filter(|it| !it.is_empty());
                        side.carried[shopper].extend(images.map(|it| (write, it)));
                    }
                    side.shoppers[shopper] = side.shoppers[shopper].merge(&graft);
                    side.pair_twins();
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
        for (own, other) in to.carried.iter_mut().zip(from.carried) {
            own.extend(other);
        }
        to.pair_twins();
    }

    fn heal(&mut self) {
        (1..SIDES).for_each(|side| self.tell(side, 0));
        (1..SIDES).for_each(|side| self.tell(0, side));
    }

    fn in_the_end(&mut self) -> Side {
        self.heal();
        self.sides[0].clone()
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
}

#[derive(Debug)]
struct Login {
    shopper: usize,
    moved: Writes,
}

#[derive(Debug, Default)]
struct Ledger {
    writes: Vec<Written>,
    sides: [Heard; SIDES],
    logins: Vec<Login>,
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
        self.sides[side].ended.extend(writes);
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
    }

    /// The adds among some writes, and the sets that no other outdoes.
    fn counting(&self, writes: &Writes, item: usize) -> [Writes; 2] {
        let of_item = writes.iter().filter(|it| self.writes[**it].item == item);
        let (mut sets, adds): (Writes, Writes) = of_item.partition(|it| self.writes[**it].is_set);
        let largest = self.quantities(&sets).max();
        sets.retain(|it| Some(self.writes[*it].quantity.into()) == largest);
        [adds, sets]
    }

    fn quantities(&self, writes: &Writes) -> impl Iterator<Item = u64> {
        writes.iter().map(|it| self.writes[*it].quantity.into())
    }

    /// The least and the most that a shopper's logins bring. They differ only if two logins had equal sets.
    fn brought(&self, item: usize, shopper: usize) -> [u64; 2] {
        let (mut adds, mut sets) = <(Writes, Writes)>::default();
        for login in self.logins.iter().filter(|it| it.shopper == shopper) {
            let [its_adds, its_sets] = self.counting(&login.moved, item);
            adds.extend(its_adds);
            sets.extend(its_sets);
        }
        let sum = |writes| self.quantities(writes).sum::<u64>();
        let unequal: u64 = BTreeSet::from_iter(self.quantities(&sets)).iter().sum();
        [unequal, sum(&sets)].map(|it| it + sum(&adds))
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
}

fn play(history: &[(usize, Act)], passes_tokens: bool) -> (World, Ledger) {
    let (mut world, mut ledger) = (World::default(), Ledger::default());
    world.passes_tokens = passes_tokens;
    let mut twins = Vec::<Row>::new();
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
                ledger.write(&sides, item, quantity, false);
            }
            Act::Set { item, quantity } => {
                world.write(side, &[set(ITEMS[item], quantity)]);
                ledger.remove(side, ledger.shown(side, Some(item)));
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
            Act::Lower { by } => world.lower(side, by),
            Act::Merge { shopper, tidies } => {
                let (seen, shown) = (world.sides[side].shown(), ledger.shown(side, None));
                let mut moved = shown.clone();
                let has_ended =
                    |write: &usize| ledger.sides.iter().any(|it| it.ended.contains(write));
                moved.retain(|it| !(passes_tokens && has_ended(it)));
                world.merge(side, shopper);
                if tidies {
                    world.write_having_seen(side, &seen, &[Change::Clear]);
                    ledger.remove(side, shown.clone());
                }
                before_login[side] = (seen, shown);
                ledger.sides[side].moved.extend(&moved);
                ledger.logins.push(Login { shopper, moved });
            }
            Act::Hear { from } => tell(&mut world, &mut ledger, &twins, from, side),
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
    ];
    prop::collection::vec((0..SIDES, act), 1..30)
}

fn edits() -> impl Strategy<Value = Act> {
    (0..10, 0..2usize, 1..6u32).prop_map(|(kind, item, quantity)| match kind {
        0..3 => Act::Add { item, quantity },
        3 => Act::RetriedAdd { item, quantity },
        4..6 => Act::Set { item, quantity },
        6..8 => Act::Remove { item },
        8 => Act::LateRemove { item },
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

fn check(history: &[(usize, Act)], passes_tokens: bool) -> Result<(), TestCaseError> {
    let (mut world, ledger) = play(history, passes_tokens);
    let end = world.in_the_end();
    for (item, name) in ITEMS.map(str::as_bytes).into_iter().enumerate() {
        let [adds, sets] = ledger.counting(&ledger.shown(0, None), item);
        let left = ledger
            .quantities(&adds)
            .chain(ledger.quantities(&sets).max());
        prop_assert_eq!(end.guest.quantity(name), left.sum::<u64>());
        for shopper in [ADA, BOB] {
            let [least, most] = ledger.brought(item, shopper);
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
    fn each_shopper_ends_with_what_was_moved_whatever_the_guest_did_out_of_sight(history in histories(edits(), 2, 0.15)) {
        check(&history, false)?;
    }

    /// A token names only the twin that its write saw.
    #[test]
    fn a_merge_with_tokens_brings_nothing_that_those_writes_had_ended(mut history in histories(edits(), 2, 0.15)) {
        history.retain(|it| !matches!(it.1, Act::RetriedAdd { .. }));
        check(&history, true)?;
    }

    #[test]
    fn tidying_up_after_logins_loses_no_unit(
        history in histories((1..6u32).prop_map(|quantity| Act::Add { item: 0, quantity }), 1, 0.5)
    ) {
        let (mut world, ledger) = play(&history, false);
        let end = world.in_the_end();
        let added: u64 = ledger.quantities(&ledger.sides[0].written).sum();
        prop_assert_eq!(end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug"), added);
    }

    /// Sets of any kind, and lowerings of them too.
    #[test]
    fn with_no_split_each_login_adds_what_the_guest_showed(history in prop::collection::vec((0..8, 0..5u32), 1..30)) {
        let (mut world, mut brought) = (World::default(), 0);
        for (kind, number) in history {
            match kind {
                0 => _ = world.write(0, &[add("mug", number + 1)]),
                1 => _ = world.write(0, &[set("mug", number)]),
                2 => _ = world.write(0, &[set("mug", number), set("note", "gift")]),
                3 => _ = world.write(0, &[remove("mug")]),
                4 | 5 => world.lower(0, number + 1),
                _ => {
                    brought += world.sides[0].guest.quantity(b"mug");
                    world.merge(0, ADA);
                }
            }
            prop_assert_eq!(world.sides[0].shoppers[ADA].quantity(b"mug"), brought);
        }
    }

    /// A lowering or a removal that a merge has missed counts for nothing.
    #[test]
    fn lowerings_in_a_split_lose_no_unit_and_make_none(history in histories(edits_with_lowerings(), 1, 0.15)) {
        let (mut world, ledger) = play(&history, false);
        let end = world.in_the_end();
        let found = end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug");
        let least = world.unmerged.quantity(b"mug");
        let most = least + ledger.brought(0, ADA)[0];
        prop_assert!((least..=most).contains(&found), "{found} is not in {least}..={most}");
    }

    #[test]
    fn merges_that_have_heard_of_every_lowering_leave_what_those_leave(history in histories(edits_with_lowerings(), 1, 0.0)) {
        let all_hear = |from| (0..SIDES).map(move |to| (to, Act::Hear { from }));
        let history = history.into_iter().flat_map(|it| {
            let is_merge = matches!(it.1, Act::Merge { .. });
            let healing = (0..SIDES).flat_map(all_hear).filter(move |_| is_merge);
            healing.clone().chain([it]).chain(healing)
        });
        let (mut world, _) = play(&Vec::from_iter(history), false);
        let end = world.in_the_end();
        let found = end.shoppers[ADA].quantity(b"mug") + end.guest.quantity(b"mug");
        prop_assert_eq!(found, world.unmerged.quantity(b"mug"));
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

/// How a story ends if its merges get no tokens, and if they get those of all the guest's writes.
fn without_and_with_tokens<T>(guest: &[Change], story: impl Fn(&mut World) -> T) -> [T; 2] {
    [false, true].map(|passes_tokens| {
        let mut world = World::with_guest(guest);
        world.passes_tokens = passes_tokens;
        story(&mut world)
    })
}

#[test]
fn a_quantity_that_was_replaced_out_of_sight_stays_unless_the_merge_has_the_token() {
    let ends = without_and_with_tokens(&[add("mug", 2)], |world| {
        world.write(1, &[set("mug", 1)]);
        world.merge(0, ADA);
        let end = world.in_the_end();
        world.merge(0, ADA);
        [
            &end.shoppers[ADA],
            &end.guest,
            &world.in_the_end().shoppers[ADA],
        ]
        .map(mugs)
    });
    assert_eq!(
        ends,
        [[Some(2), Some(1), Some(3)], [None, Some(1), Some(1)]]
    );
}

/// A lowering ends no dot, so a read has to find it.
#[test]
fn a_set_quantity_that_was_lowered_stays_unless_the_merge_has_seen_that() {
    for (side, left) in [(0, 5), (1, 3)] {
        let mut world = World::with_guest(&[set("mug", 5)]);
        world.lower(1, 2);
        world.merge(side, ADA);
        let end = world.in_the_end();
        assert_eq!(
            [&end.shoppers[ADA], &end.guest].map(mugs),
            [Some(left), None]
        );
    }
}

#[test]
fn a_price_that_was_removed_out_of_sight_stays_unless_the_merge_has_the_token() {
    let field = details_of(b"mug");
    let price = Change::Set {
        field: field.clone(),
        value: "{}".into(),
    };
    let ends = without_and_with_tokens(&[add("mug", 2), add("pen", 1), price], |world| {
        let unpricing = Change::Remove {
            field: field.clone(),
        };
        world.write(1, &[remove("mug"), unpricing]);
        world.merge(0, ADA);
        let ada = &world.in_the_end().shoppers[ADA];
        (mugs(ada), ada.has_line(&field))
    });
    assert_eq!(ends, [(Some(2), true), (None, false)]);
}

#[test]
fn a_guest_keeps_nothing_live_of_its_merges() {
    let mut world = World::default();
    for _ in 0..100 {
        world.write(0, &[set("mug", 2)]);
        world.merge(0, ADA);
        assert_eq!(world.sides[0].guest.live_spans().count(), 0);
    }
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(200));
}

/// Writes to a busy key share one delta.
#[test]
fn tidying_up_in_one_delta_with_a_repeated_merge_loses_nothing() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let tidying = Cart::default().write(1, &world.sides[0].shown(), &[Change::Clear]);
    world.merge(0, ADA);
    let mut retry = Attempt::new(&[ADA as u8], b"guest", None, 7 << 40);
    let step = retry.next(&world.sides[0].guest, &Row::default());
    let Step::Move { clearing, .. } = step else {
        panic!("there is nothing to claim");
    };
    world.sides[0].store(&clearing.merge(&tidying));
    assert_eq!(mugs(&world.in_the_end().shoppers[ADA]), Some(2));
}

#[test]
fn a_line_that_was_removed_out_of_sight_stays_in_a_third_cart_unless_the_merge_has_the_token() {
    let ends = without_and_with_tokens(&[add("mug", 2), add("pen", 1)], |first| {
        first.write(1, &[remove("mug")]);
        first.merge(0, ADA);
        let mut second = World::default();
        second.sides[0].guest = first.sides[0].shoppers[ADA].clone();
        second.merge(0, BOB);
        second.sides[0].store(&first.in_the_end().shoppers[ADA]);
        mugs(&second.in_the_end().shoppers[BOB])
    });
    assert_eq!(ends, [Some(2), None]);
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
fn a_removal_between_two_clears_is_followed_only_with_its_token() {
    let ends = without_and_with_tokens(&[add("mug", 5)], |world| {
        world.write(0, &[Change::Clear]);
        world.write(0, &[add("mug", 2), add("hat", 1)]);
        world.heal();
        world.write(1, &[remove("hat")]);
        world.merge(0, ADA);
        world.write(0, &[Change::Clear]);
        quantities(world)
    });
    assert_eq!(ends, [[2, 1, 0], [2, 0, 0]]);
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

#[test]
fn a_set_whose_larger_rival_was_removed_is_moved_by_a_merge_with_the_token() {
    let ends = without_and_with_tokens(&[add("hat", 1)], |world| {
        world.write(0, &[set("mug", 3)]);
        world.write(1, &[set("mug", 1)]);
        [1, 2].into_iter().for_each(|side| world.tell(0, side));
        world.write(0, &[remove("mug")]);
        [1, 2].into_iter().for_each(|side| world.merge(side, ADA));
        quantities(world)[0]
    });
    assert_eq!(ends, [3, 1]);
}

#[test]
fn of_two_sets_that_two_sides_merge_both_stay_unless_one_is_known_to_be_removed() {
    let ends = without_and_with_tokens(&[add("pen", 1)], |world| {
        world.write(0, &[set("mug", 3)]);
        world.write(1, &[set("mug", 5)]);
        world.tell(1, 2);
        world.write(2, &[remove("mug")]);
        [0, 1].into_iter().for_each(|side| world.merge(side, ADA));
        quantities(world)[0]
    });
    assert_eq!(ends, [8, 3]);
}

#[test]
fn a_line_that_was_saved_for_later_follows_its_removal_only_with_the_token() {
    let ends = without_and_with_tokens(&[add("hat", 3), add("mug", 1)], |world| {
        world.write(1, &[remove("hat")]);
        let terms = Terms {
            items: Some([b"hat"[..].into()].into()),
            ..Terms::default()
        };
        world.merge_on(0, ADA, terms, &Receiver::default());
        quantities(world)
    });
    assert_eq!(ends, [[0, 3, 0], [0, 0, 0]]);
}

/// The shopper has so many mugs of her own, which the merge has read.
fn merge_with_max(world: &mut World, side: usize, own: u32, is_degraded: bool) {
    let (mut cart, mut terms) = (Receiver::default(), Terms::default());
    let ada = &mut world.sides[side].shoppers[ADA];
    *ada = ada.merge(&Cart::default().write(9, &Row::default(), &[add("mug", own)]));
    (cart.shown, cart.is_degraded, terms.takes_larger) = (ada.clone(), is_degraded, true);
    world.merge_on(side, ADA, terms, &cart);
}

#[test]
fn a_merge_with_max_counts_removed_units_unless_it_has_the_token() {
    for (own, removed) in (1..7).flat_map(|own| [0, 1].map(|side| (own, side))) {
        let quantities_by_side = [2, 3];
        let ends = without_and_with_tokens(&[add("pen", 1)], |world| {
            for side in [0, 1] {
                world.write(side, &[add("mug", quantities_by_side[side])]);
                world.tell(side, 2);
            }
            world.write(removed, &[remove("mug")]);
            merge_with_max(world, 2, own, false);
            quantities(world)[0]
        });
        let larger = [5, quantities_by_side[1 - removed]].map(|it| u64::from(own.max(it)));
        assert_eq!(ends, larger, "{own} {removed}");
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

#[test]
fn a_degraded_merge_with_max_follows_a_removal_only_with_the_token() {
    for attempts in [1, 2] {
        let ends = without_and_with_tokens(&[add("mug", 3), add("pen", 1)], |world| {
            world.write(1, &[remove("mug")]);
            (0..attempts).for_each(|_| merge_with_max(world, 0, 2, true));
            quantities(world)[0]
        });
        assert_eq!(ends, [3, 2]);
    }
}

/// A degraded merge with `max` raises the shopper's two mugs. Below level 13 it leaves the guest its own.
fn raise_two_mugs(world: &mut World) {
    world.is_below_level_13 = true;
    let before = mugs(&world.sides[0].shown());
    merge_with_max(world, 0, 2, true);
    assert_eq!(mugs(&world.sides[0].shown()), before);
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
            let plan = Plan::of([edits[edit].clone()]);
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

/// The three mugs that the shopper has by then count as her own.
#[test]
fn a_new_quantity_for_a_line_that_stayed_is_the_shoppers_after_the_next_merge() {
    let mut world = World::with_guest(&[add("mug", 3), add("pen", 1)]);
    raise_two_mugs(&mut world);
    world.write(0, &[set("mug", 5)]);
    world.is_below_level_13 = false;
    merge_with_max(&mut world, 0, 2, false);
    assert_eq!(quantities(&mut world)[0], 5);
}

/// The edit is out of the login's sight and before it. The guest's hat is removed afterwards.
fn edit_log_in_and_remove_another_line(edit: Change) -> [[u64; 3]; 2] {
    without_and_with_tokens(&ITEMS.map(|item| add(item, 2)), |world| {
        world.write(1, std::slice::from_ref(&edit));
        world.merge(0, ADA);
        world.write(1, &[remove("hat")]);
        quantities(world)
    })
}

#[test]
fn a_merge_with_a_token_follows_that_edit_and_no_later_one() {
    for edit in [set("mug", 5), remove("mug")] {
        let ends = edit_log_in_and_remove_another_line(edit);
        assert_eq!(ends, [[2, 2, 2], [0, 2, 2]]);
    }
}

#[test]
fn a_removal_after_the_login_takes_nothing_although_its_clock_is_behind() {
    for timestamp in [200, 1].map(Timestamp) {
        let mut world = World::with_guest(&[add("mug", 2), add("hat", 1)]);
        world.merge(0, ADA);
        let (plan, seen) = (Plan::of([remove("hat")]), world.sides[1].shown());
        let allocation = Allocation {
            timestamp,
            ..Allocation::default()
        };
        world.sides[1].store(&plan.delta(Some(&Context::of(&seen)), &allocation));
        assert_eq!(quantities(&mut world)[1], 1, "{timestamp:?}");
    }
}

#[test]
fn a_merge_with_the_token_follows_the_removal_of_the_guests_only_line() {
    assert_eq!(remove_the_only_line_and_log_in(), [2, 0]);
}

fn remove_the_only_line_and_log_in() -> [u64; 2] {
    without_and_with_tokens(&[add("mug", 2)], |world| {
        world.write(1, &[remove("mug")]);
        world.merge(0, ADA);
        quantities(world)[0]
    })
}

/// Gives the shopper's mugs, if the second login comes before or after the `heal`.
fn save_for_later_move_back_and_log_in_twice(mugs: Change, heal: bool) -> u64 {
    let mut world = World::with_guest(&[mugs]);
    world.merge(0, BOB);
    let back = world.sides[0].shoppers[BOB].graft(&[BOB as u8]);
    world.sides[0].store(&back);
    world.merge(0, ADA);
    if heal {
        world.heal();
    }
    world.merge(1, ADA);
    quantities(&mut world)[0]
}

#[test]
fn a_line_that_was_saved_for_later_and_moved_back_counts_once_for_each_side_that_logs_in() {
    for mugs in [add("mug", 2), set("mug", 2)] {
        let ends =
            [false, true].map(|it| save_for_later_move_back_and_log_in_twice(mugs.clone(), it));
        assert_eq!(ends, [4, 2]);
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
        let found = quantities(&mut world)[0];
        assert_eq!(found, u64::from(!is_bought), "the add counts twice");
    }
}

/// Every owner of the shopper's cart has answered the merge.
#[test]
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
fn a_resent_set_counts_once_though_its_twin_is_merged_after_the_heal() {
    let mut world = World::default();
    world.write_twice([0, 1], set("mug", 5));
    world.merge(0, ADA);
    world.heal();
    world.merge(0, ADA);
    let found = mugs(&world.in_the_end().shoppers[ADA]);
    assert_eq!(found, Some(5), "the sets add up");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the old mugs stay"]
    fn a_removal_as_a_cut_begins_is_followed_despite_a_later_one() {
        let [end, _] = edit_log_in_and_remove_another_line(remove("mug"));
        assert_eq!(end, [0, 2, 2], "the old mugs stay");
    }

    #[test]
    #[should_panic = "a removed line came back"]
    fn a_merge_follows_the_removal_of_the_guests_only_line() {
        let [found, _] = remove_the_only_line_and_log_in();
        assert_eq!(found, 0, "a removed line came back");
    }
}
