//! What shoppers see when their edits meet, and how large a busy cart's row grows.

use cartwheel_causal::{Actor, Change, Item, Row, apply, needs};

fn add(item: &str, quantity: u32) -> Change {
    Change::Add { item: Item::from_slice(item.as_bytes()), quantity }
}

fn set(item: &str, quantity: u32) -> Change {
    Change::Set { item: Item::from_slice(item.as_bytes()), quantity }
}

fn remove(item: &str) -> Change {
    Change::Remove { item: Item::from_slice(item.as_bytes()) }
}

/// One replica, which hears of every write and issues under whichever actor it is told to.
#[derive(Default)]
struct Cart {
    row: Row,
}

impl Cart {
    fn write(&mut self, actor: u64, context: &Row, changes: &[Change]) -> Row {
        let (actor, mut fresh) =
            (Actor::from_random(actor.wrapping_mul(0x9e37_79b9_7f4a_7c15)), Row::default());
        let needs = needs(context, changes);
        let wanted = Vec::from_iter(needs.iter().map(|need| (&need.item[..], need.units)));
        for one in wanted.chunks(1) {
            fresh = fresh.merge(&self.row.merge(&fresh).next_dots(actor, one).unwrap());
        }
        assert_eq!(self.row.next_dots(actor, &wanted).unwrap(), fresh);
        let delta = apply(context, changes, &fresh);
        self.row = self.row.merge(&delta);
        delta
    }

    fn with_three_mugs() -> (Self, Row) {
        let mut cart = Self::default();
        let seen = cart.write(1, &Row::default(), &[add("mug", 3)]);
        (cart, seen)
    }
}

/// Two devices see three mugs, and each makes its change without seeing the other's.
fn mugs_after(phone: Change, laptop: Change) -> u64 {
    let (mut cart, seen) = Cart::with_three_mugs();
    cart.write(2, &seen, &[phone]);
    cart.write(3, &seen, &[laptop]);
    cart.row.quantity(b"mug")
}

#[test]
fn concurrent_edits_each_take_effect_once() {
    assert_eq!(mugs_after(add("mug", 1), add("mug", 2)), 6);
    assert_eq!(mugs_after(remove("mug"), add("mug", 1)), 1);
    assert_eq!(mugs_after(Change::Clear, add("mug", 1)), 1);
    assert_eq!(mugs_after(set("mug", 2), set("mug", 2)), 2);
    assert_eq!(mugs_after(set("mug", 4), set("mug", 4)), 5);
    assert_eq!(mugs_after(set("mug", 2), remove("mug")), 0);
}

#[test]
fn the_changes_of_one_request_are_worked_out_in_order() {
    for (changes, mugs) in [
        (vec![add("mug", 2), set("mug", 4)], 4),
        (vec![set("mug", 1), add("mug", 5)], 6),
        (vec![add("mug", 2), Change::Clear], 0),
        (vec![Change::Clear, add("mug", 2)], 2),
        (vec![remove("mug"), set("mug", 3)], 3),
    ] {
        let (mut cart, seen) = Cart::with_three_mugs();
        cart.write(1, &seen, &changes);
        assert_eq!(cart.row.quantity(b"mug"), mugs, "{changes:?}");
    }
}

#[test]
fn a_set_stands_alone_on_a_replica_that_missed_the_add() {
    let (mut cart, seen) = Cart::with_three_mugs();
    assert_eq!(cart.write(1, &seen, &[set("mug", 2)]).quantity(b"mug"), 2);
}

#[test]
fn a_delete_buries_the_ancestors_of_what_it_removes() {
    let (mut cart, first) = Cart::with_three_mugs();
    cart.write(1, &first, &[Change::Clear, add("pen", 1)]);
    let delete = cart.write(1, &cart.row.clone(), &[Change::Clear]);
    assert_eq!(first.merge(&delete).lines().len(), 0);
}

/// The most bytes and runs that the row had in each quarter of 200,000 writes through three actors.
fn hot_cart(mut change: impl FnMut(u64, &Row) -> Change) -> Vec<(usize, usize)> {
    let (mut cart, mut random) = (Cart::default(), 1u64);
    let mut write = || {
        random = random.wrapping_mul(6_364_136_223_846_793_005).wrapping_add(1);
        let seen = cart.row.clone();
        cart.write(1 + (random >> 60) % 3, &seen, &[change(random >> 32 & 0xfff_ffff, &seen)]);
        (cart.row.encode().len(), cart.row.run_count())
    };
    let peaks = (0..4).map(|_| (0..50_000).map(|_| write()).max().unwrap()).collect();
    println!("{peaks:?}");
    peaks
}

#[test]
fn a_hot_cart_stays_small() {
    let peaks = hot_cart(|random, seen| {
        let item = format!("item-{:011}", random % 20);
        match random / 20 % 10 {
            0 => set(&item, seen.quantity(item.as_bytes()).saturating_sub(1) as u32),
            n => add(&item, 1 + n as u32 % 3),
        }
    });
    assert!(peaks.iter().all(|&(bytes, runs)| bytes < 1500 && runs < 3 * 20 * 4), "{peaks:?}");
}

#[test]
fn so_does_one_whose_items_are_always_new() {
    let mut newest = 20;
    let peaks = hot_cart(|random, _| {
        if random % 8 > 0 {
            return add(&format!("item-{:011}", newest - random / 8 % 20), 1);
        }
        newest += 1;
        remove(&format!("item-{:011}", newest - 20))
    });
    assert!(peaks.iter().all(|&(bytes, runs)| bytes < 1500 && runs < 3 * 20 * 6), "{peaks:?}");
}

#[test]
fn lines_added_together_get_the_dots_that_they_would_one_by_one() {
    let (mut cart, items) = (Cart::default(), ["cap", "hat", "mug", "pen", "tea", "urn"]);
    for round in 1..200_usize {
        let chosen = items.iter().enumerate().filter(|(bit, _)| (round * 37) >> bit & 1 == 1);
        cart.write(1, &Row::default(), &Vec::from_iter(chosen.map(|(_, item)| add(item, 2))));
        let removal = Change::Remove { item: items[round % 5].as_bytes().into() };
        cart.write(1, &cart.row.clone(), &[removal][..usize::from(round % 3 == 0)]);
    }
}

/// Writes queue behind a hiccup, so hundreds of lines that would each have been removed at once are live
/// together. The cart must not stay large because of it.
#[test]
fn a_crowd_of_passing_lines_leaves_little_behind() {
    let mut cart = Cart::default();
    for turn in 0..2500 {
        cart.write(1, &Row::default(), &[add(&format!("item-{}", turn / 35 * 7 + turn % 7), 1)]);
    }
    cart.write(1, &cart.row.clone(), &[Change::Clear]);
    println!("{} bytes", cart.row.encode().len());
    assert!(cart.row.encode().len() < 200);
}

#[test]
fn more_busy_lines_than_get_lanes_easily_stop_growing_too() {
    let peaks = hot_cart(|random, _| add(&format!("item-{:011}", random % 40), 1));
    assert_eq!(peaks[1].1, peaks[3].1);
}
