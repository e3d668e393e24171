//! What shoppers see when their edits meet, and how large a busy cart's row grows.

mod cart;

use cart::{Cart, add, remove, set};
use cartwheel_causal::{Change, Context, Row, Span, Value};

impl Cart {
    fn with_three_mugs() -> (Self, Row) {
        let mut cart = Self::default();
        let seen = cart.write(1, &Row::default(), &[add("mug", 3)]);
        (cart, seen)
    }
}

/// Devices see three mugs, and each makes its change without seeing the others'.
fn after(changes: impl IntoIterator<Item = Change>) -> Cart {
    let (mut cart, seen) = Cart::with_three_mugs();
    for (device, change) in (2..).zip(changes) {
        cart.write(device, &seen, &[change]);
    }
    cart
}

#[test]
fn concurrent_adds_sum_and_concurrent_sets_do_not() {
    for (phone, laptop, mugs) in [
        (add("mug", 1), add("mug", 2), 6),
        (remove("mug"), add("mug", 1), 1),
        (Change::Clear, add("mug", 1), 1),
        (set("mug", 5), set("mug", 5), 5),
        (set("mug", 5), set("mug", 2), 5),
        (set("mug", 2), set("mug", 2), 2),
        (set("mug", 5), add("mug", 1), 6),
        (set("mug", 2), remove("mug"), 2),
        (set("mug", -4), set("mug", -7), -4),
        (set("mug", 0), remove("mug"), 0),
        (set("mug", i64::MAX), add("mug", 1), i64::MAX),
    ] {
        for order in [[phone.clone(), laptop.clone()], [laptop, phone]] {
            assert_eq!(
                after(order.clone()).mugs(),
                Some(Value::Number(mugs)),
                "{order:?}"
            );
        }
    }
}

#[test]
fn beside_a_value_that_is_no_number_the_latest_is_shown_and_the_rest_are_kept() {
    let cart = after([set("mug", 9), set("mug", "blue"), add("mug", 1)]);
    let line = cart.row.line(b"mug").unwrap();
    assert_eq!(
        (line.value(), line.assignments.len(), line.added),
        (Value::Bytes(b"blue"), 2, 1)
    );
    assert!(line.has_hidden_writes() && line.quantity().is_none());
    assert_eq!(
        after([set("mug", "blue"), set("mug", 2)]).mugs(),
        Some(Value::Number(2))
    );
    for not_a_number in ["", "007", "+1", "-0", "1.0", "9223372036854775808"] {
        assert_eq!(
            after([set("mug", not_a_number)]).mugs(),
            Some(Value::Bytes(not_a_number.as_bytes()))
        );
    }
}

#[test]
fn a_set_that_is_not_shown_is_kept_until_a_write_that_saw_it() {
    let (mut cart, seen) = Cart::with_three_mugs();
    let five = cart.write(2, &seen, &[set("mug", 5)]);
    cart.write(3, &seen, &[set("mug", 2)]);
    cart.write(2, &five, &[remove("mug")]);
    assert_eq!(cart.mugs(), Some(Value::Number(2)));
}

#[test]
fn the_changes_of_one_request_are_worked_out_in_order() {
    for (changes, mugs) in [
        (vec![add("mug", 2), set("mug", 4)], 4),
        (vec![set("mug", 1), add("mug", 5)], 6),
        (vec![set("mug", 7), set("mug", 1)], 1),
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
    for (between, last) in [
        (vec![Change::Clear, add("pen", 1)], Change::Clear),
        (vec![set("mug", 2)], Change::Clear),
        (vec![set("mug", 2)], remove("mug")),
    ] {
        let (mut cart, first) = Cart::with_three_mugs();
        cart.write(1, &first, &between);
        let delete = cart.write(1, &cart.row.clone(), &[last]);
        assert_eq!(first.merge(&delete).lines().count(), 0);
    }
}

#[test]
fn a_write_to_another_line_does_not_spread_half_of_a_set() {
    for other in [add("pen", 1), set("pen", 1), remove("pen")] {
        let (mut cart, first) = Cart::with_three_mugs();
        cart.write(1, &first, &[set("mug", 2)]);
        let delta = cart.write(1, &cart.row.clone(), &[other]);
        assert_eq!(
            first.merge(&delta).quantity(b"mug"),
            3,
            "this replica has not had the set"
        );
    }
}

#[test]
fn a_context_holds_no_values_and_no_long_names_yet_tells_them_apart() {
    let (mut cart, names) = (
        Cart::default(),
        ["a", "b"].map(|last| "x".repeat(1000) + last),
    );
    cart.write(
        1,
        &Row::default(),
        &[set(&names[0], "v".repeat(5000)), add(&names[1], 2)],
    );
    assert!(Context::of(&cart.row).encode().len() < 80);
    cart.write(1, &cart.row.clone(), &[remove(&names[0])]);
    assert_eq!(
        Vec::from_iter(cart.row.lines().map(|line| line.field)),
        [names[1].as_bytes()]
    );
}

/// Two attempts at one write, each with its own dots, and the alias that a replica makes of them.
fn twins(change: Change) -> [Row; 3] {
    let attempts = [2, 3]
        .map(|actor| Cart::default().write(actor, &Row::default(), std::slice::from_ref(&change)));
    let spans = attempts
        .each_ref()
        .map(|attempt| Vec::<Span>::from_iter(attempt.live_spans()));
    let [first, second] = attempts;
    [first, second, Row::aliasing(&[&spans[0], &spans[1]])]
}

#[test]
fn twins_count_once_and_end_together_in_whatever_order_the_news_comes() {
    for change in [add("mug", 2), set("mug", 2)] {
        let [first, second, alias] = twins(change);
        let both = first.merge(&alias).merge(&second);
        assert!(both.quantity(b"mug") == 2 && !both.line(b"mug").unwrap().has_hidden_writes());
        assert_eq!(
            second.merge(&alias).quantity(b"mug"),
            2,
            "the twin that it has seen counts"
        );

        for (ending, mugs) in [(remove("mug"), 0), (set("mug", 1), 1)] {
            for seen in [&first, &second] {
                let ending = Cart::default().write(4, seen, std::slice::from_ref(&ending));
                let mut news = [&first, &second, &alias, &ending];
                let outcomes = [(); 4].map(|()| {
                    news.rotate_left(1);
                    news.iter()
                        .fold(Row::default(), |row, news| row.merge(news))
                });
                assert!(
                    outcomes
                        .iter()
                        .all(|row| *row == outcomes[0] && row.quantity(b"mug") == mugs),
                    "{outcomes:?}"
                );
                assert_eq!(
                    outcomes[0].aliased_spans().count(),
                    0,
                    "the alias has done its work"
                );
            }
        }
    }
}

/// The most bytes and runs that the row had in each quarter of 200,000 writes through three actors.
fn hot_cart(mut change: impl FnMut(u64, &Row) -> Change) -> Vec<(usize, usize)> {
    let (mut cart, mut random) = (Cart::default(), 1u64);
    let mut write = || {
        random = random
            .wrapping_mul(6_364_136_223_846_793_005)
            .wrapping_add(1);
        let seen = cart.row.clone();
        cart.write(
            1 + (random >> 60) % 3,
            &seen,
            &[change(random >> 32 & 0xfff_ffff, &seen)],
        );
        (cart.row.encode().len(), cart.row.run_count())
    };
    let peaks = (0..4)
        .map(|_| (0..50_000).map(|_| write()).max().unwrap())
        .collect();
    println!("{peaks:?}");
    peaks
}

#[test]
fn a_hot_cart_stays_small() {
    let peaks = hot_cart(|random, seen| {
        let item = format!("item-{:011}", random % 20);
        match random / 20 % 10 {
            0 => set(&item, seen.quantity(item.as_bytes()).saturating_sub(1)),
            n => add(&item, 1 + n as u32 % 3),
        }
    });
    // For each actor and line: two runs from before it was busy, and then superseded, assigned and added.
    assert!(
        peaks
            .iter()
            .all(|&(bytes, runs)| bytes < 1500 && runs <= 3 * 20 * 5),
        "{peaks:?}"
    );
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
    assert!(
        peaks
            .iter()
            .all(|&(bytes, runs)| bytes < 1500 && runs < 3 * 20 * 6),
        "{peaks:?}"
    );
}

#[test]
fn and_one_whose_lines_are_only_ever_set() {
    let peaks = hot_cart(|random, _| set(&format!("item-{:011}", random % 20), random % 7));
    assert!(
        peaks
            .iter()
            .all(|&(bytes, runs)| bytes < 1500 && runs < 3 * 20 * 4),
        "{peaks:?}"
    );
}

#[test]
fn lines_added_together_get_the_dots_that_they_would_one_by_one() {
    let (mut together, mut singly) = (Cart::default(), Cart::default());
    let items = ["cap", "hat", "mug", "pen", "tea", "urn"];
    for round in 1..200_usize {
        let chosen = items
            .iter()
            .enumerate()
            .filter(|(bit, _)| (round * 37) >> bit & 1 == 1);
        let adds = Vec::from_iter(chosen.map(|(_, item)| add(item, 2)));
        together.write(1, &Row::default(), &adds);
        adds.chunks(1)
            .for_each(|one| _ = singly.write(1, &Row::default(), one));
        assert_eq!(together.row, singly.row);
        for cart in [&mut together, &mut singly] {
            cart.write(
                1,
                &cart.row.clone(),
                &[remove(items[round % 5])][..usize::from(round % 3 == 0)],
            );
        }
    }
}

/// Writes queue behind a hiccup, so hundreds of lines that would each have been removed at once are live
/// together. The cart must not stay large because of it.
#[test]
fn a_crowd_of_passing_lines_leaves_little_behind() {
    let mut cart = Cart::default();
    for turn in 0..2500 {
        cart.write(
            1,
            &Row::default(),
            &[add(&format!("item-{}", turn / 35 * 7 + turn % 7), 1)],
        );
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

/// A client races every add through two data centers, where they arrive in somewhat different orders.
#[test]
fn a_twin_costs_its_row_three_bytes_until_its_line_is_replaced() {
    let mut cart = Cart::default();
    let mut attempts = |actor| {
        let deltas = (0..1500).map(|_| cart.write(actor, &Row::default(), &[add("mug", 1)]));
        Vec::from_iter(deltas.map(|delta| Vec::from_iter(delta.live_spans())))
    };
    let (east, mut west) = (attempts(1), attempts(2));
    west.chunks_mut(10).for_each(<[_]>::reverse);
    let mut aliases = Vec::from_iter(east.iter().zip(&west).map(|(a, b)| Row::aliasing(&[a, b])));
    cart.row = cart.row.merge(&Row::merge_all(&mut aliases));
    assert_eq!(cart.row.quantity(b"mug"), 1500);
    assert_eq!(Row::decode(&cart.row.encode()).as_ref(), Ok(&cart.row));
    assert!(cart.row.encode().len() < 3 * 1500 + 100 && Context::of(&cart.row).encode().len() < 40);

    cart.write(1, &cart.row.clone(), &[set("mug", 1)]);
    assert!(cart.row.encode().len() < 50);
}

/// No line is new, and nothing is concurrent. There are more busy lines than one actor has lanes.
#[test]
fn adds_to_the_lines_of_a_large_cart_do_not_grow_it() {
    let mut cart = Cart::default();
    let adds = Vec::from_iter((0..20_000).map(|line| add(&format!("sku{line}"), 1)));
    let runs = [(); 2].map(|()| {
        for _ in 0..12 {
            for request in adds.chunks(1000) {
                cart.write(1, &Row::default(), request);
            }
        }
        cart.row.run_count()
    });
    assert!(
        runs[1] < runs[0] + 20_000,
        "the row grows with every add: {runs:?} runs"
    );
    for line in 0..20_000 {
        assert_eq!(cart.row.quantity(format!("sku{line}").as_bytes()), 24);
    }
}

#[test]
fn concurrent_sets_do_not_cut_the_adds_between_them_into_runs() {
    let (mut cart, seen) = Cart::with_three_mugs();
    for number in 0..100 {
        cart.write(1, &seen, &[set("mug", number)]);
        cart.write(1, &Row::default(), &[add("mug", 1)]);
    }
    assert_eq!(cart.mugs(), Some(Value::Number(199)));
    assert!(cart.row.run_count() < 110, "{:?}", cart.row);
}

/// Each actor is one run of one issuer. A context travels in base64, and a request may have 8 MiB.
#[test]
fn the_context_of_a_large_busy_cart_fits_a_request_after_restarts() {
    let adds = Vec::from_iter((0..20_000).map(|line| add(&format!("sku{line}"), 1)));
    let written_by = |actor| {
        let mut cart = Cart::default();
        for request in adds.chunks(1000).cycle().take(12 * 20) {
            cart.write(actor, &Row::default(), request);
        }
        cart.row
    };
    let row = std::thread::scope(|scope| {
        let runs = Vec::from_iter((1..=8).map(|actor| scope.spawn(move || written_by(actor))));
        let rows = runs.into_iter().map(|run| run.join().unwrap());
        rows.fold(Row::default(), |all, row| all.merge(&row))
    });
    let characters = Context::of(&row).encode().len() * 4 / 3;
    assert!(
        characters <= 8 << 20,
        "the context is too long to send back: {characters} characters"
    );
}
