//! A checkout that could not see a deadline still drops it, also for adds that could not see the checkout.

use cartwheel_causal::{Plan, Sign};
use cartwheel_checker::{Change, OperationId, Write};
use cartwheel_protocol::{Deadline, Edit, Level, Reply, Request, Saved};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, Shape, add, cart, expire, millis, remove, seconds, set};

use crate::amendments::lag;
use crate::expiry::mug_for;
use crate::known_issues::cluster_of;
use crate::renewals::{add_pen_and_renew, clear, heal, renew};
use crate::{merges, neighbours, nine};

const CHECKOUTS: [fn(OperationId) -> Write; 2] = [clear, |read| remove(read, "mug")];

pub fn nine_at(level: Level, key: &Key) -> (Cluster, [Host; 3]) {
    let shape = Shape {
        level,
        ..Shape::default()
    };
    let cluster = Cluster::settled(shape, 0);
    let owners = cluster.owners(key).try_into().unwrap();
    (cluster, owners)
}

/// Gives an owner on the large side, and one on the small.
fn mug_and_a_cut(key: &Key, lifetime: Option<u64>) -> (Cluster, [Host; 2]) {
    mug_and_a_cut_at(Level::NEWEST, key, lifetime)
}

fn mug_and_a_cut_at(level: Level, key: &Key, lifetime: Option<u64>) -> (Cluster, [Host; 2]) {
    let (mut cluster, [a, _, c]) = nine_at(level, key);
    cluster.run_for(seconds(2));
    match lifetime {
        Some(lifetime) => mug_for(seconds(lifetime), &mut cluster, a, key),
        None => _ = cluster.save(a, key, add("mug", 1)),
    }
    cluster.run_for(seconds(1));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    (cluster, [a, c])
}

/// A node finds an owner silent only if it has work for it.
fn notice_the_cut(cluster: &mut Cluster, via: Host, key: &Key) {
    cluster.save(via, key, add("cup", 1));
    let read = cluster.read(via, key);
    cluster.save(via, key, remove(read, "cup"));
    cluster.run_for(seconds(3));
}

#[test]
fn an_edit_on_the_small_side_saves_its_flag_with_no_second_round() {
    let key = cart("k");
    for edit in [CHECKOUTS[0], CHECKOUTS[1], |read| set(read, "mug", 3)] {
        let (mut cluster, [_, small]) = mug_and_a_cut(&key, None);
        cluster.save(small, &key, add("cup", 1));
        let read = cluster.read(small, &key);
        let rounds = cluster.counters().get("short_writes");
        cluster.save(small, &key, edit(read));
        assert_eq!(cluster.counters().get("short_writes") - rounds, 1);
        let has_flag = |it: &Host| !Sign::Flag.all_in(&cluster.stored(*it, &key)).is_empty();
        assert!(cluster.hosts().filter(has_flag).count() >= 2);
    }
}

#[test]
fn an_edit_on_the_large_side_saves_no_flag() {
    let key = cart("k");
    let (mut cluster, [large, _]) = mug_and_a_cut(&key, None);
    (0..2).for_each(|_| notice_the_cut(&mut cluster, large, &key));
    assert!(Sign::Flag.all_in(&cluster.stored(large, &key)).is_empty());
}

#[test]
fn an_edit_that_waits_for_the_heal_saves_a_flag_only_if_it_is_degraded() {
    let key = cart("k");
    let (mut cluster, [owner, ..]) = nine(&key);
    cluster.save(owner, &key, add("mug", 1));
    let read = cluster.read(owner, &key);
    let owners = cluster.owners(&key);
    for other in cluster.hosts().filter(|it| !owners.contains(it)) {
        cluster.crash(other);
    }
    cluster.isolate(&[owner]);
    cluster.begin(owner, &key, add("cup", 1));
    cluster.run_for(seconds(2));
    cluster.begin(owner, &key, remove(read, "mug"));
    cluster.run_for(millis(10));
    heal(&mut cluster);
    assert_eq!(cluster.shows(owner, &key), "1 cup");
    assert_eq!(
        Sign::Flag.all_in(&cluster.stored(owner, &key)).is_empty(),
        cluster.counters().get("writes_amended") == 0
    );
}

#[test]
fn a_first_deadline_takes_no_add_after_a_checkout_that_knew_of_the_cut() {
    let key = cart("k");
    for checkout in CHECKOUTS {
        let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
        cluster.save(small, &key, add("mug", 1));
        renew(&mut cluster, large, &key, 60);
        cluster.run_for(seconds(2));
        let read = cluster.read(small, &key);
        cluster.save(small, &key, checkout(read));
        cluster.run_for(seconds(2));
        cluster.save(large, &key, add("pen", 1));
        heal(&mut cluster);
        cluster.run_for(seconds(70));
        assert_eq!(cluster.shows(large, &key), "1 pen");
    }
}

/// The clear cannot see the renewal, and the pen is added beside a mug that still shows, under that renewal.
#[test]
fn an_edit_that_could_not_see_a_clear_puts_no_later_add_under_the_old_deadline() {
    keeps_an_add_after_a_checkout(Some(60), 1, clear, false);
}

#[test]
fn a_renewal_that_a_checkout_missed_takes_no_later_add_on_either_side() {
    keeps_an_add_after_a_checkout(Some(60), 0, CHECKOUTS[0], true);
    keeps_an_add_after_a_checkout(Some(60), 1, CHECKOUTS[1], true);
}

#[test]
fn a_first_deadline_that_a_checkout_missed_takes_no_later_add_on_either_side() {
    keeps_an_add_after_a_checkout(None, 0, CHECKOUTS[1], true);
    keeps_an_add_after_a_checkout(None, 1, CHECKOUTS[0], false);
}

/// One `side` gives a deadline, and adds a pen after the other's checkout.
fn keeps_an_add_after_a_checkout(
    lifetime: Option<u64>,
    side: usize,
    checkout: fn(OperationId) -> Write,
    is_noticed: bool,
) {
    for level in [Level::V12, Level::V13, Level::NEWEST] {
        keeps_it_at(level, lifetime, side, checkout, is_noticed);
    }
}

fn keeps_it_at(
    level: Level,
    lifetime: Option<u64>,
    side: usize,
    checkout: fn(OperationId) -> Write,
    is_noticed: bool,
) {
    let key = cart("k");
    let (mut cluster, sides) = mug_and_a_cut_at(level, &key, lifetime);
    let (here, there) = (sides[side], sides[1 - side]);
    if is_noticed {
        notice_the_cut(&mut cluster, here, &key);
    }
    renew(&mut cluster, here, &key, 60);
    cluster.run_for(seconds(2));
    let read = cluster.read(there, &key);
    cluster.save(there, &key, checkout(read));
    cluster.run_for(seconds(2));
    cluster.save(here, &key, add("pen", 1));
    let read = cluster.read(here, &key);
    cluster.save(here, &key, remove(read, "mug"));
    heal(&mut cluster);
    cluster.run_for(seconds(70));
    assert_eq!(
        cluster.shows(sides[0], &key),
        "1 pen",
        "a saved add is lost on side {side} at {level:?}"
    );
}

#[test]
fn a_first_deadline_that_is_given_in_a_cut_takes_later_writes_if_nobody_checks_out() {
    for side in 0..2 {
        let key = cart("k");
        let (mut cluster, sides) = mug_and_a_cut(&key, None);
        notice_the_cut(&mut cluster, sides[side], &key);
        renew(&mut cluster, sides[side], &key, 20);
        cluster.save(sides[side], &key, add("pen", 1));
        let read = cluster.read(sides[side], &key);
        cluster.save(sides[side], &key, set(read, "mug", 5));
        heal(&mut cluster);
        assert_eq!(cluster.shows(sides[0], &key), "nothing");
    }
}

/// The cart is never empty, and the hat's home can see that.
#[test]
fn a_renewal_that_outlived_a_clear_with_a_line_takes_what_is_added_beside_that() {
    [Level::V12, Level::V13, Level::NEWEST]
        .into_iter()
        .for_each(add_beside_a_line_that_outlived_a_clear);
}

fn add_beside_a_line_that_outlived_a_clear(level: Level) {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine_at(level, &key);
    mug_for(seconds(5), &mut cluster, a, &key);
    let old = cluster.read(a, &key);
    cluster.save(a, &key, add("pen", 1));
    renew(&mut cluster, a, &key, 10);
    cluster.save(a, &key, clear(old));
    cluster.run_for(millis(100));
    cluster.save(a, &key, add("hat", 1));
    let read = cluster.read(a, &key);
    cluster.save(a, &key, remove(read, "pen"));
    cluster.run_for(seconds(11));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

/// Neither of the add's two nodes has the deadline.
#[test]
fn an_add_through_an_owner_that_missed_a_checkout_takes_no_deadline_that_only_the_third_has() {
    [Level::V12, Level::V13, Level::NEWEST]
        .into_iter()
        .for_each(add_through_an_owner_that_missed_a_checkout);
}

fn add_through_an_owner_that_missed_a_checkout(level: Level) {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine_at(level, &key);
    cluster.save(a, &key, add("mug", 1));
    let read = cluster.read_time(c, &key);
    lag(&mut cluster, b);
    cluster.save(a, &key, clear(read));
    let [d, e] = neighbours(&cluster, c);
    cluster.isolate(&[c, d, e]);
    cluster.save(c, &key, expire(read, Some(seconds(20))));
    cluster.save(b, &key, add("pen", 1));
    cluster.release();
    heal(&mut cluster);
    assert_eq!(cluster.shows(a, &key), "1 pen");
}

/// The first owner has checked a mug out, which the second has missed. The third has given the mug a deadline, and stopped before it
/// could flag that. Gives what is left of a pen that is added through the second, and of a hat that follows it after a `gap`.
fn add_beside_an_unconfirmed_deadline(has_first_got_it: bool, gap: Option<u64>) -> String {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = nine(&key);
    cluster.save(a, &key, add("mug", 1));
    let read = cluster.read_time(c, &key);
    cluster.run_for(millis(100));
    cluster.hold(move |item| {
        let is_let_through = has_first_got_it && (item.from, item.to) == (c, a);
        item.from != item.to
            && [a, c].contains(&item.from)
            && (item.may_bring_write() || item.to == c)
            && !is_let_through
    });
    let mut checkout = clear(read);
    checkout.w = 1;
    cluster.save(a, &key, checkout);
    cluster.begin(c, &key, expire(read, Some(seconds(20))));
    cluster.run_for(millis(100));
    cluster.crash(c);
    let pen = cluster.begin(b, &key, add("pen", 1));
    if let Some(gap) = gap {
        cluster.run_for(millis(gap));
        cluster.save(b, &key, add("hat", 1));
    }
    cluster.wait(pen);
    cluster.release();
    cluster.restart(c);
    heal(&mut cluster);
    cluster.shows(a, &key)
}

#[test]
fn an_add_through_an_owner_that_missed_a_checkout_takes_no_deadline_that_was_never_confirmed() {
    assert_eq!(add_beside_an_unconfirmed_deadline(false, None), "1 pen");
}

fn add_twice_beside_an_unconfirmed_deadline(has_first_got_it: bool) {
    for gap in [0, 2, 6, 15] {
        let left = add_beside_an_unconfirmed_deadline(has_first_got_it, Some(gap));
        assert_eq!(left, "1 hat, 1 pen", "after {gap} ms");
    }
}

/// Neither add's nodes have the deadline, so only its birth can save the hat.
#[test]
fn an_add_that_copied_a_wrong_birth_is_amended_with_the_one_that_gave_it() {
    add_twice_beside_an_unconfirmed_deadline(false);
}

#[test]
fn an_amendment_that_finds_the_emptied_carts_deadline_saves_the_adds_that_copied_its_birth() {
    add_twice_beside_an_unconfirmed_deadline(true);
}

#[test]
fn a_request_that_empties_a_cart_and_fills_it_begins_a_new_one_though_the_old_lives_on_elsewhere() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, Some(10));
    add_pen_and_renew(&mut cluster, small, &key, 20);
    let mut write = clear(cluster.read(large, &key));
    write.changes.push(Change::Add("hat".into(), 1));
    cluster.save(large, &key, write);
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 hat");
}

/// Only one clock saw the lifetime begin, so for all that the clear's context says, it may be over.
#[test]
fn a_clear_drops_a_lifetime_whose_beginning_is_unsure_though_it_leaves_a_line() {
    clear_under_an_unsure_lifetime(false);
}

#[test]
fn a_clear_drops_a_renewal_whose_beginning_is_unsure_though_it_leaves_a_line() {
    clear_under_an_unsure_lifetime(true);
}

/// Like one whose look has failed, or has come just before an add.
fn clear_without_a_look(cluster: &mut Cluster, via: Host, seen: &cartwheel_protocol::Found) {
    let edit = Edit::Cart(vec![cartwheel_causal::Change::Clear]);
    let clear = cartwheel_protocol::Write {
        context: Some(seen.context()),
        ..cartwheel_protocol::Write::of(cart("k"), edit)
    };
    merges::write(cluster, via, clear);
}

fn mug_under_an_unsure_lifetime(is_renewal: bool) -> Cluster {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(0, &key, add("mug", 1));
    if is_renewal {
        let read = cluster.read_time(0, &key);
        cluster.save(0, &key, expire(read, Some(seconds(1000))));
    }
    cluster.run_for(seconds(2));
    cluster.isolate(&[0]);
    cluster.run_for(seconds(15));
    let read = cluster.read_time(0, &key);
    cluster.mend_all();
    cluster.save(0, &key, expire(read, Some(seconds(40))));
    cluster
}

#[test]
fn a_clear_that_looks_leaves_an_unsure_lifetime_to_the_line_that_stays() {
    for is_renewal in [false, true] {
        let (key, mut cluster) = (cart("k"), mug_under_an_unsure_lifetime(is_renewal));
        let read = cluster.read(1, &key);
        cluster.save(1, &key, add("pen", 1));
        cluster.run_for(seconds(30));
        cluster.save(1, &key, clear(read));
        assert_eq!(cluster.shows(1, &key), "1 pen", "a saved add is lost");
        cluster.run_for(seconds(30));
        assert_eq!(cluster.shows(1, &key), "nothing");
        cluster.finish();
    }
}

fn clear_under_an_unsure_lifetime(is_renewal: bool) {
    let mut cluster = mug_under_an_unsure_lifetime(is_renewal);
    let seen = merges::read(&mut cluster, 1, "k");
    add_one(&mut cluster, 1, "k", "pen");
    cluster.run_for(seconds(30));
    clear_without_a_look(&mut cluster, 1, &seen);
    cluster.run_for(seconds(30));
    let shown = merges::shown(&mut cluster, 1, "k");
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

/// By the later of the renewal's two clocks, the pen would pass for a line from before it.
#[test]
fn a_renewal_that_a_checkout_missed_takes_no_add_that_follows_it_at_once() {
    for ahead in (10..150).step_by(3) {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = nine(&key);
        cluster.set_wall_clock(a, ahead);
        cluster.run_for(seconds(2));
        mug_for(seconds(25), &mut cluster, a, &key);
        cluster.run_for(seconds(1));
        let [d, e] = neighbours(&cluster, c);
        cluster.isolate(&[c, d, e]);
        let read = cluster.read(c, &key);
        cluster.save(c, &key, clear(read));
        cluster.run_for(seconds(2));
        renew(&mut cluster, a, &key, 25);
        cluster.save(a, &key, add("pen", 1));
        heal(&mut cluster);
        assert_eq!(cluster.shows(a, &key), "1 pen", "a saved add is lost");
    }
}

/// The cart is never empty, and both its lines have expired before the mug is removed.
#[test]
fn a_removal_after_a_first_deadline_from_an_outage_brings_no_line_back() {
    let key = cart("k");
    let (mut cluster, [large, _]) = mug_and_a_cut(&key, None);
    notice_the_cut(&mut cluster, large, &key);
    renew(&mut cluster, large, &key, 20);
    cluster.mend_all();
    cluster.run_for(seconds(10));
    cluster.save(large, &key, add("pen", 1));
    let read = cluster.read(large, &key);
    cluster.run_for(seconds(11));
    cluster.save(large, &key, remove(read, "mug"));
    let shown = cluster.shows(large, &key);
    assert_eq!(shown, "nothing", "an expired line is back");
}

#[test]
fn a_first_deadline_from_before_a_cut_was_noticed_takes_no_add_after_a_checkout() {
    keeps_it_at(Level::V12, None, 0, CHECKOUTS[1], false);
}

/// Nothing fails, and the cart is never empty.
#[test]
fn a_removal_after_a_renewal_that_a_clear_missed_brings_no_line_back() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    mug_for(seconds(5), &mut cluster, a, &key);
    let old = cluster.read(a, &key);
    cluster.save(a, &key, add("pen", 1));
    renew(&mut cluster, a, &key, 2);
    cluster.run_for(millis(300));
    cluster.save(a, &key, add("hat", 1));
    cluster.save(a, &key, clear(old));
    let read = cluster.read(a, &key);
    cluster.run_for(seconds(2));
    cluster.save(a, &key, remove(read, "pen"));
    let shown = cluster.shows(a, &key);
    assert_eq!(shown, "nothing", "the hat has outlived its cart");
}

#[test]
fn a_clear_does_not_undo_a_renewal_of_a_deadline_that_was_shortened_out_of_sight() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, Some(500));
    cluster.save(small, &key, add("cup", 1));
    renew(&mut cluster, small, &key, 10);
    renew(&mut cluster, large, &key, 1000);
    let read = cluster.read(large, &key);
    cluster.save(large, &key, add("pen", 1));
    cluster.run_for(seconds(11));
    cluster.save(large, &key, clear(read));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 cup, 1 pen");
}

#[test]
fn nor_does_a_clear_that_drops_the_renewal() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, Some(500));
    cluster.save(small, &key, add("cup", 1));
    renew(&mut cluster, small, &key, 10);
    renew(&mut cluster, large, &key, 1000);
    let seen = merges::read(&mut cluster, large, "k");
    add_one(&mut cluster, large, "k", "pen");
    cluster.run_for(seconds(11));
    clear_without_a_look(&mut cluster, large, &seen);
    heal(&mut cluster);
    assert_eq!(merges::shown(&mut cluster, large, "k"), "1 cup, 1 pen");
}

/// Builds before 0.2.0 put the time of the read where a context now has its deadline.
#[test]
fn a_clear_drops_a_running_deadline_whatever_time_its_context_has() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    add_one(&mut cluster, a, "k", "mug");
    give_lifetime(&mut cluster, a, "k", 20);
    let mut old = merges::read(&mut cluster, a, "k");
    old.moment.next_end = old.moment.clocks.map(|it| it.earliest);
    add_one(&mut cluster, a, "k", "pen");
    clear_without_a_look(&mut cluster, a, &old);
    cluster.run_for(seconds(30));
    assert_eq!(merges::shown(&mut cluster, a, "k"), "1 pen");
}

// The history has no merges, so these make their requests off the record.

fn add_one(cluster: &mut Cluster, via: Host, key: &str, item: &str) {
    let (field, quantity) = (item.as_bytes().into(), 1);
    let add = cartwheel_causal::Change::Add { field, quantity };
    merges::save(cluster, via, cart(key), None, add);
}

pub fn give_lifetime(cluster: &mut Cluster, via: Host, key: &str, lifetime: u64) {
    let seen = merges::read(cluster, via, key);
    let deadline = Deadline::after(seconds(lifetime), seen.moment.clocks);
    let change = seen.moment.assigning(deadline);
    merges::save(cluster, via, cart(key), Some(&seen), change);
}

fn move_all(cluster: &mut Cluster, via: Host, from: &str, to: &str) {
    let random = cluster.counters().get("writes") << 40;
    let last = merges::all_but_the_last_write(cluster, via, [from, to], random);
    merges::write(cluster, via, last);
}

#[test]
fn an_add_outlives_the_deadline_of_a_cart_that_a_login_emptied_out_of_sight() {
    for side in 0..2 {
        let (mut cluster, [a, _, c]) = nine(&cart("guest"));
        add_one(&mut cluster, a, "guest", "mug");
        give_lifetime(&mut cluster, a, "guest", 25);
        cluster.run_for(seconds(2));
        let [d, e] = neighbours(&cluster, c);
        cluster.isolate(&[c, d, e]);
        move_all(&mut cluster, [a, c][side], "guest", "ada");
        add_one(&mut cluster, [c, a][side], "guest", "pen");
        heal(&mut cluster);
        assert_eq!(merges::shown(&mut cluster, a, "guest"), "1 pen", "{side}");
    }
}

#[test]
fn a_line_that_is_moved_away_and_back_outlives_the_deadline_of_the_cart_that_it_emptied() {
    let (mut cluster, [a, ..]) = nine(&cart("ada"));
    (0..3).for_each(|_| add_one(&mut cluster, a, "ada", "hat"));
    give_lifetime(&mut cluster, a, "ada", 12);
    move_all(&mut cluster, a, "ada", "later");
    cluster.run_for(seconds(1));
    let emptied = cluster.row_on_disk(a, &cart("ada"));
    assert!(!emptied.has_line(cartwheel_protocol::DEADLINE));
    add_one(&mut cluster, a, "ada", "pen");
    move_all(&mut cluster, a, "later", "ada");
    cluster.run_for(seconds(13));
    assert_eq!(merges::shown(&mut cluster, a, "ada"), "3 hat, 1 pen");
}

/// The first read after the idle deadline saves a lapse, and the second goes by that.
#[test]
fn a_merged_line_outlives_a_deadline_that_was_given_while_the_cart_had_only_expired_lines() {
    let (mut cluster, [a, ..]) = nine(&cart("ada"));
    (0..2).for_each(|_| add_one(&mut cluster, a, "ada", "mug"));
    give_lifetime(&mut cluster, a, "ada", 1);
    let seen = merges::read(&mut cluster, a, "ada");
    let lowering = seen.decoded.lowering(&Plan::default(), b"mug", 1).unwrap();

    merges::save(&mut cluster, a, cart("ada"), Some(&seen), lowering.change);
    cluster.run_for(millis(1300));
    give_lifetime(&mut cluster, a, "ada", 2);
    add_one(&mut cluster, a, "guest", "hat");
    move_all(&mut cluster, a, "guest", "ada");
    cluster.run_for(millis(2300));
    for _ in 0..2 {
        assert_eq!(merges::shown(&mut cluster, a, "ada"), "1 hat");
    }
}

fn save_all(
    cluster: &mut Cluster,
    via: Host,
    key: &Key,
    changes: Vec<cartwheel_causal::Change>,
) -> Saved {
    let write = cartwheel_protocol::Write::of(key.clone(), Edit::Cart(changes));
    match cluster.ask_unrecorded(via, Request::Write(write.into())) {
        Some(Reply::Saved(saved)) => *saved,
        other => panic!("the write got {other:?}"),
    }
}

#[test]
fn a_login_after_a_checkout_takes_no_deadline_of_the_old_cart_from_beyond_a_cut() {
    let (mut cluster, [large, _, small]) = nine(&cart("ada"));
    add_one(&mut cluster, large, "ada", "mug");
    add_one(&mut cluster, large, "guest", "hat");
    cluster.run_for(seconds(2));
    let [d, e] = neighbours(&cluster, small);
    cluster.isolate(&[small, d, e]);
    add_one(&mut cluster, small, "ada", "pen");
    give_lifetime(&mut cluster, small, "ada", 25);
    let seen = merges::read(&mut cluster, large, "ada");
    merges::save(
        &mut cluster,
        large,
        cart("ada"),
        Some(&seen),
        cartwheel_causal::Change::Clear,
    );

    let [guest, ada] = ["guest", "ada"].map(|it| merges::read(&mut cluster, large, it));
    let graft = guest.decoded.graft(cart("guest").as_bytes());
    let mut changes = vec![cartwheel_causal::Change::Graft(graft.into())];
    changes.extend(ada.moment.stamping(Some(&ada.decoded), None));
    save_all(&mut cluster, large, &cart("ada"), changes);
    heal(&mut cluster);
    assert_eq!(merges::shown(&mut cluster, large, "ada"), "1 hat");
}

/// The pen's home has missed the mug, and so gives the pen a birth that the read cannot know.
#[test]
fn a_deadline_from_a_read_beside_an_add_takes_that_add() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    lag(&mut cluster, c);
    add_one(&mut cluster, a, "k", "mug");
    let mut beside = merges::read(&mut cluster, a, "k");
    let (field, quantity) = (b"pen"[..].into(), 1);
    let pen = save_all(
        &mut cluster,
        c,
        &key,
        vec![cartwheel_causal::Change::Add { field, quantity }],
    );
    beside.moment.include(&pen.delta);
    let deadline = beside
        .moment
        .assigning(Deadline::after(seconds(2), beside.moment.clocks));
    merges::save(&mut cluster, a, key, Some(&beside), deadline);
    cluster.release();
    cluster.run_for(seconds(3));
    assert_eq!(merges::shown(&mut cluster, a, "k"), "");
}

#[test]
fn a_checkout_on_one_node_in_a_cut_drops_a_deadline_that_it_missed() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
    renew(&mut cluster, large, &key, 25);
    let read = cluster.read(small, &key);
    cluster.run_for(seconds(3));
    cluster.save(
        small,
        &key,
        Write {
            w: 1,
            ..remove(read, "mug")
        },
    );
    cluster.save(large, &key, add("pen", 1));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 pen", "a saved add is lost");
}

/// The read lacks the drop of an earlier deadline.
#[test]
fn a_deadline_from_a_degraded_read_that_most_owners_save_takes_the_lines_that_it_saw() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
    renew(&mut cluster, large, &key, 100);
    let read = cluster.read(large, &key);
    cluster.save(large, &key, clear(read));
    cluster.save(small, &key, add("pen", 1));
    let read = cluster.read_time(small, &key);
    cluster.save(large, &key, expire(read, Some(seconds(20))));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "nothing");
}

/// On one Redis the renewal replaces the short deadline, and the clear leaves the pen with none.
#[test]
fn a_clear_does_not_undo_a_renewal_that_missed_a_deadline_from_a_degraded_read() {
    let (mut cluster, large) = pen_with_a_void_deadline();
    heal(&mut cluster);
    let shown = cluster.shows(large, &cart("k"));
    assert_eq!(shown, "1 pen", "a saved add is lost");
}

/// The first read after that deadline saves its lapse, and the deadline once more. Those replicas have the drop.
#[test]
fn a_void_deadline_stays_void_when_a_read_finds_that_it_has_passed() {
    let (mut cluster, large) = pen_with_a_void_deadline();
    cluster.run_for(seconds(30));
    cluster.mend_all();
    for _ in 0..20 {
        cluster.run_for(seconds(1));
        let shown = cluster.shows(large, &cart("k"));
        assert_eq!(shown, "1 pen", "a saved add is lost");
    }
}

fn pen_with_a_void_deadline() -> (Cluster, Host) {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
    let [near, far] = [large, small].map(|it| {
        let [d, e] = neighbours(&cluster, it);
        [it, d, e]
    });
    cluster.save(large, &key, add("pen", 1));
    cluster.isolate(&near);
    let read = cluster.read_time(large, &key);
    cluster.mend_all();
    cluster.isolate(&far);
    cluster.run_for(seconds(3));
    cluster.save(large, &key, expire(read, Some(seconds(25))));
    renew(&mut cluster, small, &key, 1000);
    let read = cluster.read(small, &key);
    cluster.save(small, &key, clear(read));
    (cluster, large)
}

fn pen_for_a_minute(read: OperationId) -> Write {
    let mut write = expire(read, Some(seconds(60)));
    write.changes.insert(0, Change::Add("pen".into(), 1));
    write
}

#[test]
fn a_line_expires_with_its_own_deadline_although_a_checkout_turns_up_after_its_read() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
    renew(&mut cluster, small, &key, 1000);
    let read = cluster.read(small, &key);
    cluster.save(small, &key, clear(read));
    let read = cluster.read_time(large, &key);
    heal(&mut cluster);
    cluster.save(large, &key, pen_for_a_minute(read));
    assert_eq!(cluster.shows(large, &key), "1 pen");
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(large, &key), "nothing");
}

/// No write is degraded. The first deadline crosses the removal of the mug, whose second round drops it only after the second is saved.
#[test]
fn a_line_expires_with_its_own_deadline_although_an_earlier_one_has_raced_with_a_checkout() {
    let (mut cluster, key, [a, b]) = (cluster_of(1), cart("k"), [0, 1]);
    cluster.save(a, &key, add("mug", 1));
    cluster.run_for(seconds(1));
    let read = cluster.read_time(b, &key);
    cluster.begin(a, &key, remove(read, "mug"));
    let first = cluster.begin(b, &key, expire(read, Some(seconds(30))));
    cluster.hold(move |item| item.to == a && item.confirms_disk());
    cluster.wait(first);
    cluster.hold(move |item| item.to == a && item.carries_write());
    cluster.save(b, &key, pen_for_a_minute(read));
    cluster.release();
    cluster.run_for(seconds(1));
    assert!(!Sign::Drop.all_in(&cluster.stored(b, &key)).is_empty());
    assert_eq!(cluster.shows(b, &key), "1 pen");
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(b, &key), "nothing");
}

/// The owners that save it have the drop, and get a flag only at the heal.
#[test]
fn a_line_expires_with_its_own_deadline_although_its_degraded_read_missed_a_checkout() {
    let key = cart("k");
    let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
    renew(&mut cluster, large, &key, 1000);
    let read = cluster.read(large, &key);
    cluster.save(large, &key, clear(read));
    let read = cluster.read_time(small, &key);
    cluster.save(large, &key, pen_for_a_minute(read));
    cluster.save(small, &key, remove(read, "mug"));
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 pen");
    cluster.run_for(seconds(60));
    assert_eq!(cluster.shows(large, &key), "nothing");
}

/// The small side's renewal may have come last, so the pen lives for as long as that would have let it.
#[test]
fn a_deadline_that_missed_a_renewal_and_a_checkout_ends_with_the_later_of_the_two() {
    for (theirs, end) in [(10, 20), (60, 60)] {
        let key = cart("k");
        let (mut cluster, [large, small]) = mug_and_a_cut(&key, None);
        notice_the_cut(&mut cluster, small, &key);
        renew(&mut cluster, small, &key, theirs);
        let read = cluster.read(small, &key);
        cluster.save(small, &key, clear(read));
        let write = cartwheel_protocol::Write {
            expires_in: Some(seconds(20)),
            ..cartwheel_protocol::Write::of(
                key.clone(),
                Edit::Cart(vec![crate::looks::add(b"pen")]),
            )
        };
        let began = cluster.now();
        cluster.ask_unrecorded(large, Request::Write(write.into()));
        cluster.heal();
        cluster.run_for(seconds(end - 5) - (cluster.now() - began));
        assert_eq!(merges::shown(&mut cluster, large, "k"), "1 pen");
        cluster.run_for(seconds(10));
        assert_eq!(merges::shown(&mut cluster, large, "k"), "");
    }
}

#[test]
fn a_clear_with_an_old_context_drops_no_deadline_of_a_line_that_stays() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    mug_for(seconds(10), &mut cluster, a, &key);
    let page = cluster.read(a, &key);
    cluster.save(a, &key, add("pen", 1));
    cluster.save(a, &key, clear(page));
    assert_eq!(cluster.shows(a, &key), "1 pen");
    cluster.run_for(seconds(11));
    assert_eq!(cluster.shows(a, &key), "nothing");
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the cart has lost its deadline"]
    fn a_degraded_deadline_holds_although_it_missed_a_renewal_and_a_checkout() {
        let key = cart("k");
        let (mut cluster, [large, small]) = mug_and_a_cut(&key, Some(60));
        notice_the_cut(&mut cluster, large, &key);
        renew(&mut cluster, large, &key, 60);
        let read = cluster.read(large, &key);
        cluster.save(large, &key, clear(read));
        cluster.save(small, &key, add("pen", 1));
        renew(&mut cluster, small, &key, 60);
        heal(&mut cluster);
        cluster.run_for(seconds(200));
        assert_eq!(
            cluster.shows(large, &key),
            "nothing",
            "the cart has lost its deadline"
        );
    }

    #[test]
    #[should_panic = "the pen has lost its deadline"]
    fn a_clear_that_cannot_see_a_line_leaves_it_its_deadline() {
        let key = cart("k");
        let (mut cluster, [large, small]) = mug_and_a_cut(&key, Some(60));
        cluster.save(large, &key, add("pen", 1));
        let page = cluster.read(small, &key);
        cluster.save(small, &key, clear(page));
        heal(&mut cluster);
        cluster.run_for(seconds(70));
        let shown = cluster.shows(large, &key);
        assert_eq!(shown, "nothing", "the pen has lost its deadline");
    }
}
