//! However a checkout interleaves with a merge or another checkout, in whatever data center, each line ends in one place.

mod cuts;
mod sales;

use std::cell::{Cell, RefCell};

use cartwheel_causal::{Change, TAKINGS_FIELD, Terms, details_of};
use cartwheel_protocol::errands::checkout::{Checkout, Taken};
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Deadline, Edit, Found, Read, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::merge_races::{Door, Errand, STEPS, login, run};
use crate::merges::{read, save, shown};
use crate::nine;

/// No fewer than the requests of a checkout that meets no other.
const CHECKOUT_STEPS: usize = 6;

/// Each race has carts of its own, in one cluster.
struct Shop {
    cluster: Cluster,
    /// One in each data center.
    hosts: [Host; 3],
    races: u64,
}

impl Shop {
    fn open() -> Self {
        let (mut cluster, hosts) = nine(&cart("any"));
        cluster.run_for(seconds(2));
        Self {
            cluster,
            hosts,
            races: 0,
        }
    }

    /// The keys of a guest who has four mugs with a price, and of a shopper.
    fn carts(&mut self) -> [String; 2] {
        self.races += 1;
        let keys = ["guest", "ada"].map(|it| format!("{it}{}", self.races));
        self.add(&keys[0], "mug", 4);
        let (field, value) = (details_of(b"mug"), "{}".into());
        let price = Change::Set { field, value };
        save(&mut self.cluster, 0, cart(&keys[0]), None, price);
        keys
    }

    fn add(&mut self, key: &str, item: &str, quantity: u32) {
        let field = item.as_bytes().into();
        let add = Change::Add { field, quantity };
        save(&mut self.cluster, 0, cart(key), None, add);
    }

    fn shown(&mut self, key: &str) -> String {
        shown(&mut self.cluster, 0, key)
    }

    fn check_out(&mut self, host: Host, checkout: &Checkout) -> Found {
        let random = self.cluster.now().as_micros() << 24;
        let cluster = &RefCell::new(&mut self.cluster);
        let door = Door::new(cluster, host);
        let taken = Errand::new(checkout.run(&door, random)).finish();
        taken.expect("the checkout failed").found
    }

    /// Lets a merge make so many requests, and no more.
    fn stop(&mut self, merge: &Merge, steps: usize) {
        let (cluster, host) = (&RefCell::new(&mut self.cluster), self.hosts[0]);
        Errand::new(merge.run(&Door::new(cluster, host), self.races << 40)).advance(steps);
    }
}

thread_local!(static ARE_ALL_STRICT: Cell<bool> = const { Cell::new(false) });

/// It says if it is in any doubt, unless its story is being run [`strictly`].
fn checkout(key: &str, order: u8) -> Checkout {
    let mut checkout = Checkout::of_all(Read::of(cart(key)), [order; 16]);
    checkout.read.strict = ARE_ALL_STRICT.get();
    checkout
}

/// Runs stories again, with strict checkouts.
fn strictly(stories: &[fn()]) {
    ARE_ALL_STRICT.set(true);
    stories.iter().for_each(|story| story());
}

#[test]
fn strict_checkouts_keep_the_rules_beside_a_moving_merge() {
    strictly(&[a_checkout_gets_no_line_that_a_merge_is_moving]);
}

#[test]
fn strict_checkouts_keep_the_rules_beside_rivals() {
    strictly(&[
        two_checkouts_in_one_data_center_get_one_cart_between_them_as_it_is_cut_off,
        of_two_checkouts_in_two_data_centers_one_gets_each_line,
        a_checkout_that_cedes_a_line_keeps_the_others,
        the_retry_of_a_checkout_that_has_a_rival_cedes_the_line,
        a_line_that_a_retry_has_sold_goes_to_nobody_else,
        a_retry_answers_as_its_first_attempt_does_although_that_has_yet_to_cede,
    ]);
}

#[test]
fn strict_checkouts_keep_the_rules_with_their_retries() {
    strictly(&[
        a_line_that_a_retry_has_sold_stays_so_although_the_first_attempt_writes_late,
        attempts_at_a_checkout_that_read_different_lines_all_get_the_same,
        a_checkout_that_has_died_is_finished_by_the_next,
    ]);
}

#[test]
fn strict_checkouts_keep_the_other_rules() {
    strictly(&[
        a_checkout_finishes_a_merge_that_has_stopped,
        a_checkout_with_w_1_is_on_a_majority_before_it_answers,
        a_checkout_that_is_stored_after_a_merge_takes_nothing_from_the_shopper,
        a_checkout_beside_a_merge_and_a_clear_gets_nothing,
        a_checkout_keeps_its_turn_until_its_lines_have_left,
        a_unit_that_is_added_during_a_checkout_keeps_its_price,
        a_merge_leaves_their_price_to_the_units_that_a_checkout_has_reserved,
        a_checkout_drops_no_deadline_that_came_with_a_line_which_stays,
        a_checkout_ends_although_its_cart_fills_meanwhile,
    ]);
}

fn strict(key: &str, order: u8) -> Checkout {
    let mut checkout = checkout(key, order);
    checkout.read.strict = true;
    checkout
}

fn merge([guest, shopper]: &[String; 2], terms: Terms) -> Merge {
    Merge {
        cart: cart(shopper),
        guest: cart(guest),
        ..login(terms)
    }
}

/// The mugs in an answer that must not be degraded.
fn sold(found: &Found) -> u64 {
    assert!(!found.degraded);
    let mugs = found.decoded.quantity(b"mug");
    assert_eq!(found.decoded.has_line(&details_of(b"mug")), mugs > 0);
    mugs
}

/// The first makes so many requests, then the second, and then the first again. After that they take turns.
fn race<A, B>(mut one: Errand<A>, mut other: Errand<B>, [i, j, k]: [usize; 3]) -> (A, B) {
    one.advance(i);
    other.advance(j);
    one.advance(k);
    while one.outcome.is_none() || other.outcome.is_none() {
        other.advance(1);
        one.advance(1);
    }
    (one.finish().unwrap(), other.finish().unwrap())
}

/// `usize::MAX` lets a request run to its end, which may take all of its patience.
fn schedules(most: [usize; 3]) -> Vec<[usize; 3]> {
    let [first, second, third] = most.map(|it| (0..it).chain([usize::MAX]));
    let pairs = first.flat_map(|i| second.clone().map(move |j| (i, j)));
    Vec::from_iter(pairs.flat_map(|(i, j)| third.clone().map(move |k| [i, j, k])))
}

/// The first has bid when its data center is cut off, and its hold lapses while it waits to find that out.
#[test]
fn two_checkouts_in_one_data_center_get_one_cart_between_them_as_it_is_cut_off() {
    let mut shop = Shop::open();
    let host = shop.hosts[0];
    let [one, other] = crate::neighbours(&shop.cluster, host);
    for schedule in schedules([2, 5, 3]).into_iter().filter(|it| it[0] == 0) {
        for orders in [[1, 2], [2, 1]] {
            let [key, _] = shop.carts();
            let [first, second] = orders.map(|it| Checkout::of_all(Read::of(cart(&key)), [it; 16]));
            let (random, cluster) = (shop.races << 40, &RefCell::new(&mut shop.cluster));
            let doors = [host, one].map(|it| Door::new(cluster, it));
            let mut first = Errand::new(first.run(&doors[0], random));
            first.advance(2);
            cluster.borrow_mut().isolate(&[host, one, other]);
            first.advance(1);
            cluster.borrow_mut().run_for(seconds(1));
            let second = Errand::new(second.run(&doors[1], random + 1));
            let (first, second) = race(first, second, schedule);
            let sold = [first, second].map(|it| it.found.decoded.quantity(b"mug"));
            assert_eq!(sold[0] + sold[1], 4, "{schedule:?} sold {sold:?}");
            crate::renewals::heal(&mut shop.cluster);
            assert_eq!(shop.shown(&key), "");
        }
    }
}

#[test]
fn a_checkout_gets_no_line_that_a_merge_is_moving() {
    [false, true].into_iter().for_each(race_with_a_merge);
}

fn race_with_a_merge(is_behind: bool) {
    let (mut shop, mut sales) = (Shop::open(), [0; 2]);
    let by_checkout = schedules([CHECKOUT_STEPS, STEPS, CHECKOUT_STEPS]).into_iter();
    let by_merge = schedules([STEPS, CHECKOUT_STEPS, STEPS]).into_iter();
    for (is_first, schedule) in
        (by_checkout.map(|it| (true, it))).chain(by_merge.map(|it| (false, it)))
    {
        let keys = shop.carts();
        let (order, login) = (checkout(&keys[0], 7), merge(&keys, Terms::default()));
        let cluster = &RefCell::new(&mut shop.cluster);
        let [a, mut b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        b.is_behind = is_behind;
        let taking = Errand::new(order.run(&b, shop.races << 40));
        let merging = Errand::new(login.run(&a, shop.races << 24));
        let (Taken { found, .. }, merged) = match is_first {
            true => race(taking, merging, schedule),
            false => {
                let (merged, taken) = race(merging, taking, schedule);
                (taken, merged)
            }
        };
        let sold = sold(&found);
        sales[usize::from(sold > 0)] += 1;
        let mugs = keys
            .each_ref()
            .map(|key| read(&mut shop.cluster, 0, key).decoded.quantity(b"mug"));
        assert!(!merged.degraded);
        assert_eq!(
            sold + mugs[0] + mugs[1],
            4,
            "{is_first} {schedule:?}: {sold} and {mugs:?}"
        );
        // Only a checkout that has waited in vain leaves them to a merge that has passed them over.
        assert!(
            mugs[0] == 0 || schedule.contains(&usize::MAX),
            "{is_first} {schedule:?}"
        );
        let again = shop.check_out(shop.hosts[2], &order);
        assert_eq!(self::sold(&again), sold, "{is_first} {schedule:?}");
    }
    assert!(sales.iter().all(|it| *it > 50), "{sales:?}");
}

#[test]
fn of_two_checkouts_in_two_data_centers_one_gets_each_line() {
    [false, true].into_iter().for_each(race_two_checkouts);
}

fn race_two_checkouts(is_behind: bool) {
    let mut shop = Shop::open();
    for schedule in schedules([CHECKOUT_STEPS; 3]) {
        for (numbers, w) in [([1, 2], None), ([2, 1], None), ([1, 2], Some(1))] {
            let [key, _] = shop.carts();
            let orders = numbers.map(|it| Checkout {
                w,
                ..checkout(&key, it)
            });
            let cluster = &RefCell::new(&mut shop.cluster);
            let [mut a, mut b, _] = shop.hosts.map(|host| Door::new(cluster, host));
            (a.is_behind, b.is_behind) = (is_behind, is_behind);
            let one = Errand::new(orders[0].run(&a, shop.races << 40));
            let other = Errand::new(orders[1].run(&b, shop.races << 24));
            let (one, other) = race(one, other, schedule);
            let sales = [one, other].map(|it| sold(&it.found));
            let left = read(&mut shop.cluster, 0, &key).decoded.quantity(b"mug");
            assert_eq!(
                sales[0] + sales[1] + left,
                4,
                "{numbers:?} {schedule:?}: {sales:?}"
            );
            assert_eq!(left, 0, "{numbers:?} {schedule:?}");
            let again = orders.map(|it| sold(&shop.check_out(shop.hosts[2], &it)));
            assert_eq!(again, sales, "{numbers:?} {schedule:?}");
        }
    }
}

#[test]
fn a_checkout_that_cedes_a_line_keeps_the_others() {
    let mut shop = Shop::open();
    let keys = shop.carts();
    shop.add(&keys[0], "pen", 1);
    let items = Some([b"mug"[..].into()].into());
    let (order, later) = (
        checkout(&keys[0], 7),
        merge(
            &keys,
            Terms {
                items,
                ..Terms::default()
            },
        ),
    );
    let cluster = &RefCell::new(&mut shop.cluster);
    let [a, mut b, _] = shop.hosts.map(|host| Door::new(cluster, host));
    b.is_behind = true;
    let taking = Errand::new(order.run(&b, 1 << 40));
    let (taken, _) = race(
        taking,
        Errand::new(later.run(&a, 2 << 40)),
        [1, usize::MAX, 0],
    );
    assert_eq!(
        (sold(&taken.found), taken.found.decoded.quantity(b"pen")),
        (0, 1)
    );
    shop.cluster.run_for(seconds(400));
    assert_eq!(keys.map(|it| shop.shown(&it)), ["", "4 mug"]);
}

/// The shopper has a mug of her own, and the next guest adds a pen.
#[test]
fn a_checkout_finishes_a_merge_that_has_stopped() {
    let mut shop = Shop::open();
    let (plain, takes_larger) = ([b"mug"[..].into()].into(), true);
    let cases = [
        (Terms::default(), "5 mug"),
        (
            Terms {
                takes_larger,
                ..Terms::default()
            },
            "4 mug",
        ),
        (
            Terms {
                plain,
                ..Terms::default()
            },
            "1 mug",
        ),
    ];
    for ((terms, merged), steps) in cases
        .iter()
        .flat_map(|it| (0..STEPS).map(move |steps| (it, steps)))
    {
        let keys = shop.carts();
        let ([guest, shopper], login) = (&keys, merge(&keys, terms.clone()));
        shop.add(shopper, "mug", 1);
        shop.stop(&login, steps);
        shop.add(guest, "pen", 1);
        let found = shop.check_out(shop.hosts[1], &checkout(guest, 7));
        // The fourth request saves the claim that may go ahead.
        let due = if steps < 4 {
            (4, "1 mug")
        } else {
            (0, *merged)
        };
        assert_eq!((sold(&found), &*shop.shown(shopper)), due, "{steps}");
        assert_eq!(found.decoded.quantity(b"pen"), 1);
        run(&mut shop.cluster, 0, &login).unwrap();
        assert_eq!(
            keys.each_ref().map(|it| shop.shown(it)),
            ["", due.1],
            "{steps}"
        );
    }
}

/// She may only have tidied up, so the guest's copy stays.
#[test]
fn a_checkout_of_a_half_moved_line_that_the_shopper_has_bought_says_that_it_is_degraded() {
    let mut shop = Shop::open();
    let keys = shop.carts();
    shop.stop(&merge(&keys, Terms::default()), STEPS - 1);
    assert_eq!(sold(&shop.check_out(0, &checkout(&keys[1], 7))), 4);
    let second = shop.check_out(0, &checkout(&keys[0], 8));
    assert!(second.degraded || sold(&second) == 0);
}

/// Its node fails before it can read back.
#[test]
fn the_retry_of_a_checkout_that_has_a_rival_cedes_the_line() {
    for is_merge in [false, true] {
        let mut shop = Shop::open();
        let keys = shop.carts();
        let (order, rival) = (checkout(&keys[0], 7), checkout(&keys[0], 8));
        {
            let cluster = &RefCell::new(&mut shop.cluster);
            let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
            a.is_behind = true;
            let mut first = Errand::new(order.run(&a, 1 << 40));
            first.advance(1);
            if is_merge {
                run(
                    &mut cluster.borrow_mut(),
                    b.host,
                    &merge(&keys, Terms::default()),
                )
                .unwrap();
            } else {
                let taken = Errand::new(rival.run(&b, 2 << 40)).finish();
                assert_eq!(sold(&taken.unwrap().found), 4);
            }
            first.advance(1);
        }
        let retry = shop.check_out(shop.hosts[2], &order);
        assert_eq!(sold(&retry), 0, "{is_merge}");
    }
}

/// The first checkout's home can pass its write on to nobody, and the other two owners are a majority without it.
#[test]
fn a_checkout_with_w_1_is_on_a_majority_before_it_answers() {
    let mut shop = Shop::open();
    let [key, _] = shop.carts();
    shop.cluster.run_for(seconds(1));
    let [a, b, _] = <[Host; 3]>::try_from(&shop.cluster.owners(&cart(&key))[..]).unwrap();
    let order = Checkout {
        w: Some(1),
        ..checkout(&key, 7)
    };
    shop.cluster
        .hold(move |item| item.from == a && item.carries_write());
    let first = {
        let cluster = &RefCell::new(&mut shop.cluster);
        let door = Door::new(cluster, a);
        Errand::new(order.run(&door, 1 << 40)).finish()
    };
    assert!(first.is_none_or(|it| it.found.degraded));
    shop.cluster.release();
    assert_eq!(sold(&shop.check_out(b, &order)), 4);
}

/// Its client may have had no answer.
#[test]
fn a_checkout_that_is_stored_after_a_merge_takes_nothing_from_the_shopper() {
    let mut shop = Shop::open();
    let keys = shop.carts();
    let order = checkout(&keys[0], 7);
    {
        let cluster = &RefCell::new(&mut shop.cluster);
        let [a, mut b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        b.is_behind = true;
        let mut taking = Errand::new(order.run(&b, 1 << 40));
        taking.advance(1);
        run(
            &mut cluster.borrow_mut(),
            a.host,
            &merge(&keys, Terms::default()),
        )
        .unwrap();
        taking.advance(1);
    }
    shop.cluster.run_for(seconds(400));
    assert_eq!(keys.map(|it| shop.shown(&it)), ["", "4 mug"]);
}

/// The clear ends the merge's claim, and the checkout reads back before that merge has written anything more.
#[test]
fn a_checkout_beside_a_merge_and_a_clear_gets_nothing() {
    let mut shop = Shop::open();
    let keys = shop.carts();
    let (order, login) = (checkout(&keys[0], 7), merge(&keys, Terms::default()));
    let cluster = &RefCell::new(&mut shop.cluster);
    let [a, mut b, _] = shop.hosts.map(|host| Door::new(cluster, host));
    b.is_behind = true;
    let mut taking = Errand::new(order.run(&b, 1 << 40));
    taking.advance(1);
    Errand::new(login.run(&a, 2 << 40)).advance(STEPS - 1);
    let seen = read(&mut cluster.borrow_mut(), b.host, &keys[0]);
    save(
        &mut cluster.borrow_mut(),
        b.host,
        cart(&keys[0]),
        Some(&seen),
        Change::Clear,
    );
    assert_eq!(sold(&taking.finish().unwrap().found), 0);
}

/// An attempt stalls at any point, which may be just as it cedes. Its rival and its retry end meanwhile, and one more checkout follows.
#[test]
fn a_line_that_a_retry_has_sold_goes_to_nobody_else() {
    let mut shop = Shop::open();
    for (rival, steps) in [
        (None, STEPS),
        (Some(1), CHECKOUT_STEPS),
        (Some(9), CHECKOUT_STEPS),
    ] {
        for [i, j, k] in schedules([CHECKOUT_STEPS, steps, CHECKOUT_STEPS + 1]) {
            let keys = shop.carts();
            let [order, other, next] = [7, rival.unwrap_or(1), 20].map(|it| checkout(&keys[0], it));
            let login = merge(&keys, Terms::default());
            let mut sales = {
                let cluster = &RefCell::new(&mut shop.cluster);
                let [mut a, mut b, c] = shop.hosts.map(|host| Door::new(cluster, host));
                (a.is_behind, b.is_behind) = (true, rival.is_some());
                let mut first = Errand::new(order.run(&a, shop.races << 40));
                let mut second = Errand::new(async {
                    match rival {
                        Some(_) => Ok(sold(&other.run(&b, shop.races << 24).await?.found)),
                        None => login.run(&b, shop.races << 24).await.map(|_| 0),
                    }
                });
                first.advance(i);
                second.advance(j);
                first.advance(k);
                let rivals = second.finish().unwrap();
                let retry = Errand::new(order.run(&c, shop.races << 32)).finish();
                let [first, retry] = [first.finish(), retry].map(|it| sold(&it.unwrap().found));
                assert_eq!(first, retry, "{rival:?} {:?}", [i, j, k]);
                rivals + retry
            };
            let last = shop.check_out(0, &next);
            sales += sold(&last)
                + read(&mut shop.cluster, 0, &keys[1])
                    .decoded
                    .quantity(b"mug");
            assert_eq!(sales, 4, "{rival:?} {:?}", [i, j, k]);
        }
    }
}

/// A double click. The second attempt reads back before the first has.
#[test]
fn a_retry_answers_as_its_first_attempt_does_although_that_has_yet_to_cede() {
    let mut shop = Shop::open();
    let [key, _] = shop.carts();
    let (order, rival) = (checkout(&key, 7), checkout(&key, 1));
    let cluster = &RefCell::new(&mut shop.cluster);
    let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
    a.is_behind = true;
    let mut first = Errand::new(order.run(&a, 1 << 40));
    first.advance(1);
    let won = Errand::new(rival.run(&b, 2 << 40)).finish().unwrap();
    first.advance(1);
    let mut retry = Errand::new(order.run(&a, 3 << 40));
    retry.advance(CHECKOUT_STEPS);
    let answers = [won, first.finish().unwrap(), retry.finish().unwrap()];
    assert_eq!(answers.map(|it| sold(&it.found)), [4, 0, 0]);
}

/// The first attempt stalls after its read, and a pen is added before the retry.
#[test]
fn a_line_that_a_retry_has_sold_stays_so_although_the_first_attempt_writes_late() {
    let mut shop = Shop::open();
    let [key, _] = shop.carts();
    let order = checkout(&key, 7);
    let cluster = &RefCell::new(&mut shop.cluster);
    let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
    a.is_behind = true;
    let mut first = Errand::new(order.run(&a, 1 << 40));
    first.advance(1);
    let (field, quantity) = (b"pen"[..].into(), 1);
    let pen = Change::Add { field, quantity };
    save(&mut cluster.borrow_mut(), b.host, cart(&key), None, pen);
    let retry = Errand::new(order.run(&b, 2 << 40)).finish().unwrap().found;
    assert_eq!((sold(&retry), retry.decoded.quantity(b"pen")), (4, 1));
    first.finish();
    let left = shown(&mut cluster.borrow_mut(), 0, &key);
    assert_eq!(left, "", "a sold line is back");
}

/// Each of three attempts reads one more pen than the last. The first two then interleave, and stall or die anywhere.
#[test]
fn attempts_at_a_checkout_that_read_different_lines_all_get_the_same() {
    let (mut shop, mut outcomes) = (Shop::open(), [0; 3]);
    for [i, j, k] in schedules([CHECKOUT_STEPS; 3]) {
        for (numbers, dies) in [([1, 2, 3], false), ([3, 2, 1], false), ([3, 1, 2], true)] {
            let [key, _] = shop.carts();
            let order = checkout(&key, 7);
            let (answers, fewest) = {
                let cluster = &RefCell::new(&mut shop.cluster);
                let mut doors = shop.hosts.map(|host| Door::new(cluster, host));
                doors.iter_mut().for_each(|it| it.is_behind = true);
                let [mut first, mut second, third] = [0, 1, 2].map(|it| {
                    let mut attempt = Errand::new(order.run(&doors[it], numbers[it] << 40));
                    attempt.advance(1);
                    let (field, quantity) = (b"pen"[..].into(), 1);
                    let pen = Change::Add { field, quantity };
                    save(&mut cluster.borrow_mut(), 0, cart(&key), None, pen);
                    attempt
                });
                let mut fewest = u64::MAX;
                let mut look = || {
                    let cart = read(&mut cluster.borrow_mut(), 0, &key).decoded;
                    fewest = fewest.min(cart.quantity(b"pen"));
                };
                first.advance(i);
                look();
                second.advance(j);
                look();
                first.advance(k);
                look();
                let mut answers = vec![third.finish().unwrap()];
                if dies {
                    first.advance(1);
                    second.advance(1);
                    let ended = [first.outcome, second.outcome].into_iter().flatten();
                    answers.extend(ended.map(Result::unwrap));
                } else {
                    answers.extend(<[_; 2]>::from(race(first, second, [0; 3])));
                }
                (answers, fewest)
            };
            let left = read(&mut shop.cluster, 0, &key).decoded;
            let retry = shop.check_out(0, &order);
            let pens = retry.decoded.quantity(b"pen");
            let case = format!("{numbers:?} {:?}", [i, j, k]);
            for found in answers.iter().map(|it| &it.found).chain([&retry]) {
                let answer = (sold(found), found.decoded.quantity(b"pen"));
                assert_eq!(answer, (4, pens), "{case}");
            }
            let left = [b"mug", b"pen"].map(|it| left.quantity(it));
            assert_eq!(left, [0, 3 - pens], "{case}");
            assert!(fewest >= left[1], "{case}: a pen that stays was hidden");
            outcomes[pens as usize] += 1;
        }
    }
    assert!(outcomes.iter().all(|it| *it > 20), "{outcomes:?}");
}

/// Its lines stay in the cart until somebody wants them. They then go to the order that had reserved them.
#[test]
fn a_checkout_that_has_died_is_finished_by_the_next() {
    let mut shop = Shop::open();
    for (steps, next) in (2..CHECKOUT_STEPS).flat_map(|it| [(it, 1), (it, 9)]) {
        let [key, _] = shop.carts();
        let order = checkout(&key, 7);
        {
            let cluster = &RefCell::new(&mut shop.cluster);
            let door = Door::new(cluster, shop.hosts[0]);
            Errand::new(order.run(&door, shop.races << 40)).advance(steps);
        }
        assert_eq!(shop.shown(&key), "4 mug");
        let second = sold(&shop.check_out(shop.hosts[0], &checkout(&key, next)));
        assert_eq!(shop.shown(&key), "", "{steps} {next}");
        assert_eq!(second + sold(&shop.check_out(0, &order)), 4);
    }
}

/// An add in its data center begins after any of its requests.
#[test]
fn a_checkout_keeps_its_turn_until_its_lines_have_left() {
    let mut shop = Shop::open();
    for steps in 2..CHECKOUT_STEPS {
        let [key, _] = shop.carts();
        let (order, host) = (checkout(&key, 7), shop.hosts[0]);
        let cluster = &RefCell::new(&mut shop.cluster);
        let door = Door::new(cluster, host);
        let mut taking = Errand::new(order.run(&door, shop.races << 40));
        taking.advance(steps);
        let (field, quantity) = (b"mug"[..].into(), 1);
        let add = Write {
            takes_turn: true,
            ..Write::of(
                cart(&key),
                Edit::Cart(vec![Change::Add { field, quantity }]),
            )
        };
        cluster
            .borrow_mut()
            .begin_unrecorded(host, Request::Write(add.into()));
        cluster.borrow_mut().run_for(millis(60));
        assert_eq!(
            shown(&mut cluster.borrow_mut(), host, &key),
            "4 mug",
            "{steps}"
        );
        assert_eq!(sold(&taking.finish().unwrap().found), 4);
        cluster.borrow_mut().run_for(millis(100));
        assert_eq!(
            shown(&mut cluster.borrow_mut(), host, &key),
            "1 mug",
            "{steps}"
        );
    }
}

/// Only the large side has the pen, and nobody knows which answer the shop has.
fn answer_on_both_sides_of_a_split() -> (Shop, String) {
    let mut shop = Shop::open();
    let [key, _] = shop.carts();
    shop.cluster.run_for(seconds(1));
    let [a, b, _] = shop.hosts;
    let far = (shop.cluster.hosts()).filter(|it| shop.cluster.dc(*it) == shop.cluster.dc(a));
    shop.cluster.isolate(&Vec::from_iter(far));
    shop.cluster.run_for(seconds(5));
    let (field, quantity) = (b"pen"[..].into(), 1);
    save(
        &mut shop.cluster,
        b,
        cart(&key),
        None,
        Change::Add { field, quantity },
    );
    let answers = [b, a].map(|host| shop.check_out(host, &checkout(&key, 7)));
    let pens = answers.map(|it| (it.degraded, it.decoded.quantity(b"pen")));
    assert_eq!(pens, [(false, 1), (true, 0)]);
    shop.cluster.heal();
    shop.cluster.run_for(seconds(20));
    (shop, key)
}

#[test]
fn the_next_checkout_of_a_line_that_has_returned_says_that_it_is_degraded() {
    let (mut shop, key) = answer_on_both_sides_of_a_split();
    let next = shop.check_out(0, &checkout(&key, 8));
    assert!(next.degraded && next.decoded.quantity(b"pen") == 1);
}

#[test]
fn a_strict_checkout_leaves_a_line_that_has_returned_in_the_cart() {
    let (mut shop, key) = answer_on_both_sides_of_a_split();
    let next = shop.check_out(0, &strict(&key, 8));
    assert!(!next.degraded && next.decoded.quantity(b"pen") == 0);
    assert_eq!(shop.shown(&key), "1 pen");
}

/// It comes through another data center, and has no details of its own.
#[test]
fn a_unit_that_is_added_during_a_checkout_keeps_its_price() {
    let mut shop = Shop::open();
    for steps in 1..CHECKOUT_STEPS - 1 {
        let [key, _] = shop.carts();
        let order = checkout(&key, 7);
        let cluster = &RefCell::new(&mut shop.cluster);
        let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        a.is_behind = true;
        let mut taking = Errand::new(order.run(&a, shop.races << 40));
        taking.advance(steps);
        save(
            &mut cluster.borrow_mut(),
            b.host,
            cart(&key),
            None,
            crate::looks::add(b"mug"),
        );
        assert_eq!(sold(&taking.finish().unwrap().found), 4);
        assert_eq!(
            sold(&read(&mut cluster.borrow_mut(), 0, &key)),
            1,
            "{steps}"
        );
    }
}

#[test]
fn a_merge_leaves_their_price_to_the_units_that_a_checkout_has_reserved() {
    let mut shop = Shop::open();
    let keys = shop.carts();
    let mut order = checkout(&keys[0], 7);
    order.selection.context = Some(read(&mut shop.cluster, 0, &keys[0]).context());
    shop.add(&keys[0], "mug", 1);
    {
        let cluster = &RefCell::new(&mut shop.cluster);
        Errand::new(order.run(&Door::new(cluster, 0), 1 << 40)).advance(2);
    }
    shop.cluster.run_for(seconds(2));
    run(&mut shop.cluster, 0, &merge(&keys, Terms::default())).unwrap();
    assert_eq!(
        keys.map(|it| sold(&read(&mut shop.cluster, 0, &it))),
        [4, 1]
    );
}

#[test]
fn a_strict_retry_settles_a_checkout_that_was_answered_on_both_sides_of_a_split() {
    let (mut shop, key) = answer_on_both_sides_of_a_split();
    let retry = shop.check_out(0, &strict(&key, 7));
    assert_eq!(sold(&retry), 4);
    shop.cluster.run_for(seconds(400));
    let left = read(&mut shop.cluster, 0, &key).decoded;
    assert_eq!(retry.decoded.quantity(b"pen") + left.quantity(b"pen"), 1);
}

/// The cart has a deadline, or is empty. The add comes through another data center, with a lifetime or without.
#[test]
fn a_checkout_drops_no_deadline_that_came_with_a_line_which_stays() {
    let (mut shop, mut stayed) = (Shop::open(), 0);
    for (steps, bits) in (1..=CHECKOUT_STEPS).flat_map(|it| (0..4).map(move |bits| (it, bits))) {
        let ([full, empty], renews) = (shop.carts(), bits & 1 > 0);
        let key = if bits & 2 > 0 { full } else { empty };
        let writing = |changes, expires_in| {
            let write = Write::of(cart(&key), Edit::Cart(changes));
            Request::Write(Box::new(Write {
                expires_in,
                ..write
            }))
        };
        (shop.cluster).ask_unrecorded(0, writing(Vec::new(), Some(seconds(900))));
        shop.cluster.run_for(millis(100));
        let order = checkout(&key, 7);
        let cluster = &RefCell::new(&mut shop.cluster);
        let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        a.is_behind = true;
        let mut taking = Errand::new(order.run(&a, shop.races << 40));
        taking.advance(steps);
        let (field, quantity) = (b"pen"[..].into(), 1);
        let add = writing(
            vec![Change::Add { field, quantity }],
            renews.then_some(seconds(600)),
        );
        cluster.borrow_mut().ask_unrecorded(b.host, add);
        assert_eq!(taking.finish().unwrap().found.decoded.quantity(b"pen"), 0);
        let left = read(&mut cluster.borrow_mut(), 0, &key).decoded;
        stayed += left.quantity(b"pen");
        assert_eq!(Deadline::of(&left).is_some(), renews, "{steps} {bits}");
    }
    assert_eq!(stayed, 4 * CHECKOUT_STEPS as u64);
}

#[test]
fn a_line_that_an_answer_beyond_a_split_lacks_is_in_the_cart() {
    let (mut shop, key) = answer_on_both_sides_of_a_split();
    assert_eq!(shop.shown(&key), "1 pen");
    assert!(shop.check_out(0, &checkout(&key, 7)).degraded);
    shop.cluster.run_for(seconds(400));
    assert_eq!(shop.shown(&key), "1 pen");
}

/// Its records have no room of their own, since five full carts are taken meanwhile.
#[test]
fn a_checkout_ends_although_its_cart_fills_meanwhile() {
    let mut shop = Shop::open();
    let [key, _] = shop.carts();
    let (order, limit) = (checkout(&key, 7), shop.cluster.shape().max_cart_bytes);
    let cluster = &RefCell::new(&mut shop.cluster);
    let door = Door::new(cluster, shop.hosts[0]);
    let mut taking = Errand::new(order.run(&door, 1 << 40));
    taking.advance(2);
    for byte in 0..5 {
        let (field, value) = (TAKINGS_FIELD.into(), vec![byte; limit].into());
        save(
            &mut cluster.borrow_mut(),
            0,
            cart(&key),
            None,
            Change::Set { field, value },
        );
    }
    assert_eq!(sold(&taking.finish().unwrap().found), 4);
}
