//! A write that makes no read is stamped by its home, which may lag or have a wrong clock. Its replicas put that right.

use std::time::Duration;

use cartwheel_causal::Change;
use cartwheel_protocol::{
    DEADLINE, Deadline, Edit, Level, Refusal, Renewed, Reply, Request, Write,
};
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, add, cart, expire, millis, remove, seconds};

use crate::expiry::mug_for;
use crate::missed_deadlines::{give_lifetime, nine_at};
use crate::renewals::{clear, heal, mug_and_a_cut};
use crate::{neighbours, nine};

const DAY: i64 = 86_400_000;

/// From now on this owner hears of no write that it does not make itself.
pub fn lag(cluster: &mut Cluster, owner: Host) {
    cluster.run_for(millis(100));
    cluster.hold(move |item| item.to == owner && item.from != owner && item.may_bring_write());
}

fn give_deadline(cluster: &mut Cluster, via: Host, key: &Key, lifetime: Duration) {
    let read = cluster.read_time(via, key);
    cluster.save(via, key, expire(read, Some(lifetime)));
}

/// The second add copies the birth of the first, which is about to be amended.
#[test]
fn adds_through_an_owner_that_missed_a_checkout_take_no_deadline_that_raced_with_it() {
    let gaps = [None, Some(0), Some(2), Some(6), Some(15)];
    for (level, gap) in [Level::V12, Level::V13, Level::NEWEST]
        .into_iter()
        .flat_map(|level| gaps.map(|gap| (level, gap)))
    {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine_at(level, &key);
        cluster.save(a, &key, add("mug", 1));
        let read = cluster.read_time(b, &key);
        lag(&mut cluster, c);
        cluster.save(a, &key, clear(read));
        cluster.save(b, &key, expire(read, Some(seconds(1))));
        let pen = cluster.begin(c, &key, add("pen", 1));
        match gap {
            Some(gap) => cluster.run_for(millis(gap)),
            None => _ = cluster.wait(pen),
        }
        cluster.save(c, &key, add("hat", 1));
        cluster.wait(pen);
        cluster.release();
        cluster.run_for(seconds(1));
        assert_eq!(cluster.shows(a, &key), "1 hat, 1 pen", "{gap:?}");
        cluster.finish();
    }
}

/// Only the home has the renewal, and only the other owners have the checkout.
#[test]
fn an_add_just_after_a_heal_takes_no_deadline_from_a_cart_that_was_emptied_beyond_the_cut() {
    let key = cart("k");
    let (mut cluster, large, small) = mug_and_a_cut(&key);
    give_deadline(&mut cluster, small, &key, seconds(20));
    let read = cluster.read(large, &key);
    cluster.save(large, &key, clear(read));
    cluster.hold(|item| item.may_bring_write());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    cluster.hold_if_any(move |item| item.may_bring_write() && !item.perhaps().carries_write());
    cluster.save(small, &key, add("pen", 1));
    cluster.release();
    heal(&mut cluster);
    assert_eq!(cluster.shows(large, &key), "1 pen");
}

#[test]
fn an_add_through_an_owner_that_missed_the_cart_expires_with_it() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    lag(&mut cluster, c);
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.save(c, &key, add("pen", 1));
    cluster.release();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn an_add_through_an_owner_that_missed_a_renewal_expires_with_that() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    mug_for(millis(400), &mut cluster, a, &key);
    lag(&mut cluster, c);
    give_deadline(&mut cluster, a, &key, seconds(2));
    cluster.run_for(millis(400));
    cluster.save(c, &key, add("pen", 1));
    cluster.release();
    assert_eq!(cluster.shows(a, &key), "1 mug, 1 pen");
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

#[test]
fn a_removal_through_an_owner_that_missed_a_line_leaves_the_deadline() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    mug_for(seconds(1), &mut cluster, a, &key);
    let read = cluster.read(a, &key);
    lag(&mut cluster, c);
    cluster.save(a, &key, add("pen", 1));
    cluster.save(c, &key, remove(read, "mug"));
    cluster.release();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

/// Neither node knows of the deadline, and no pong has told the first that its clock is slow.
#[test]
fn a_late_add_on_fallbacks_stays_though_its_homes_clock_has_just_been_set_back() {
    for slow in 0..2 {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = nine(&key);
        let fallbacks = neighbours(&cluster, c);
        cluster.isolate(&fallbacks);
        cluster.save(fallbacks[0], &key, add("hat", 1));
        mug_for(millis(500), &mut cluster, a, &key);
        cluster.hold(move |item| item.pings() && fallbacks.contains(&item.from));
        cluster.run_for(millis(700));
        cluster.set_wall_clock(fallbacks[slow], -DAY);
        cluster.save(fallbacks[0], &key, add("pen", 1));
        cluster.release();
        cluster.heal();
        cluster.settle();
        assert_eq!(cluster.shows(a, &key), "1 pen");
        cluster.finish();
    }
}

#[test]
fn an_add_through_a_fast_clock_expires_with_its_cart() {
    let key = cart("k");
    let (mut cluster, [a, b, _]) = nine(&key);
    cluster.set_wall_clock(b, DAY);
    cluster.run_for(seconds(3));
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.save(b, &key, add("pen", 1));
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "nothing");
    cluster.finish();
}

/// `EXPIRE`, after an `HINCRBY` if there is an `item`.
fn renewal(key: &Key, item: Option<&str>, lifetime: Duration) -> Request {
    let add = |item: &str| Change::Add {
        field: item.as_bytes().into(),
        quantity: 1,
    };
    Request::Write(Box::new(Write {
        lifetime: Some(lifetime),
        ..Write::of(key.clone(), Edit::Cart(Vec::from_iter(item.map(add))))
    }))
}

/// `None` if it needs a read.
fn renew(cluster: &mut Cluster, via: Host, request: Request) -> Option<Renewed> {
    match cluster.ask_unrecorded(via, request) {
        Some(Reply::Saved(saved)) => Some(saved.renewed.unwrap()),
        Some(Reply::Refused(Refusal::NeedsARead)) => None,
        other => panic!("the renewal got {other:?}"),
    }
}

#[test]
fn a_renewal_with_or_without_an_add_takes_one_round_and_no_read() {
    let key = cart("k");
    let (mut cluster, owners) = nine(&key);
    cluster.run_for(seconds(2));
    for (via, item) in owners.into_iter().zip([Some("mug"), None, Some("pen")]) {
        let renewed = renew(&mut cluster, via, renewal(&key, item, seconds(1)));
        assert_eq!(renewed, Some(Renewed::InTime));
        cluster.run_for(millis(700));
    }
    let counts = ["reads", "writes", "writes_amended"].map(|it| cluster.counters().get(it));
    assert_eq!(counts, [0, 3, 0]);
    assert_eq!(cluster.shows(owners[0], &key), "1 mug, 1 pen");
    cluster.run_for(millis(300));
    assert_eq!(cluster.shows(owners[0], &key), "nothing");
}

#[test]
fn a_deadline_needs_a_read_if_it_is_sooner_or_the_cart_is_empty_or_has_expired() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    assert_eq!(
        renew(&mut cluster, a, renewal(&key, None, seconds(9))),
        None
    );
    mug_for(seconds(2), &mut cluster, a, &key);
    assert_eq!(
        renew(&mut cluster, a, renewal(&key, Some("pen"), seconds(1))),
        None
    );
    cluster.run_for(seconds(2));
    assert_eq!(
        renew(&mut cluster, a, renewal(&key, Some("pen"), seconds(9))),
        None
    );
    assert_eq!(cluster.shows(a, &key), "nothing");
}

#[test]
fn a_deadline_needs_a_read_while_no_second_clock_bears_out_its_homes() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    cluster.hold(move |item| item.pings() && item.from == a);
    cluster.run_for(seconds(1));
    cluster.set_wall_clock(a, -DAY);
    assert_eq!(
        renew(&mut cluster, a, renewal(&key, Some("mug"), seconds(1))),
        None
    );
    cluster.release();
    cluster.run_for(seconds(3));
    let renewed = renew(&mut cluster, a, renewal(&key, Some("mug"), seconds(1)));
    assert_eq!(renewed, Some(Renewed::InTime));
    cluster.run_for(millis(800));
    assert_eq!(cluster.shows(a, &key), "1 mug");
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "nothing");
}

#[test]
fn a_renewal_is_in_doubt_if_its_home_has_missed_a_checkout_or_a_longer_deadline() {
    for checks_out in [true, false] {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = nine(&key);
        cluster.run_for(seconds(2));
        mug_for(seconds(10), &mut cluster, a, &key);
        let read = cluster.read_time(a, &key);
        lag(&mut cluster, c);
        let write = if checks_out {
            clear(read)
        } else {
            expire(read, Some(seconds(60)))
        };
        cluster.save(a, &key, write);
        let renewed = renew(&mut cluster, c, renewal(&key, None, seconds(20)));
        assert_eq!(renewed, Some(Renewed::InDoubt));
    }
}

#[test]
fn a_renewal_through_an_owner_that_missed_an_expiry_leaves_no_line_back() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.run_for(seconds(2));
    mug_for(seconds(10), &mut cluster, a, &key);
    lag(&mut cluster, c);
    give_deadline(&mut cluster, a, &key, millis(100));
    cluster.run_for(millis(200));
    let renewed = renew(&mut cluster, c, renewal(&key, Some("pen"), seconds(20)));
    assert_eq!(renewed, Some(Renewed::InDoubt));
    cluster.release();
    assert_eq!(cluster.shows(a, &key), "1 pen");
}

#[test]
fn a_hot_cart_that_is_renewed_with_each_add_stays_small_and_takes_no_second_round() {
    let key = cart("k");
    let (mut cluster, [a, ..]) = nine(&key);
    cluster.run_for(seconds(2));
    assert_eq!(cluster.shows(a, &key), "nothing");
    let mut answered = 0;
    for number in 0..1200 {
        if number < 1000 {
            cluster.begin_unrecorded(number % 9, renewal(&key, Some("mug"), seconds(60)));
        }
        cluster.run_for(millis(1));
        while let Some((_, reply)) = cluster.take_unrecorded() {
            let Reply::Saved(saved) = reply else {
                panic!("{reply:?}");
            };
            answered += usize::from(saved.renewed == Some(Renewed::InTime));
        }
    }
    assert_eq!(
        (answered, cluster.counters().get("writes_amended")),
        (1000, 0)
    );
    renew(&mut cluster, a, renewal(&key, None, seconds(60)));
    let row = cluster.stored(a, &key);
    assert_eq!(
        (row.quantity(b"mug"), row.assignments(DEADLINE).count()),
        (1000, 1)
    );
    assert!(row.encode().len() < 400, "{row:?}");
}

/// Both may be stamped from the home's empty copy, and then be saved as one delta.
#[test]
fn a_carts_first_adds_share_the_deadline_that_one_of_them_brings() {
    let (mut cluster, _) = nine(&cart("k"));
    cluster.run_for(seconds(2));
    for round in 0..180 {
        let name = format!("k{round}");
        let key = cart(&name);
        let home = cluster.owners(&key)[0];
        let [b, c] = neighbours(&cluster, home);
        let [first, second] = [round % 3, round / 3 % 3].map(|it| [home, b, c][it]);
        let (field, quantity) = (b"pen"[..].into(), 1);
        let pen = Write::of(
            key.clone(),
            Edit::Cart(vec![Change::Add { field, quantity }]),
        );
        cluster.begin_unrecorded(first, renewal(&key, Some("mug"), seconds(1000)));
        cluster.run_for(Duration::from_micros(round as u64 / 9 * 50));
        cluster.begin_unrecorded(second, Request::Write(pen.into()));
        cluster.run_for(millis(500));
        let renewed = [(); 2].map(|()| match cluster.take_unrecorded() {
            Some((_, Reply::Saved(saved))) => saved.renewed,
            other => panic!("an add got {other:?}"),
        });
        // The Redis interface then does this before it answers.
        if renewed.contains(&Some(Renewed::InDoubt)) {
            give_lifetime(&mut cluster, first, &name, 1000);
        }
        let shown = crate::merges::read(&mut cluster, home, &name).decoded;
        assert!(
            Deadline::of(&shown).is_some(),
            "cart {round} has no deadline"
        );
    }
    cluster.run_for(seconds(1001));
    for round in 0..180 {
        let shown = crate::merges::read(&mut cluster, 0, &format!("k{round}")).decoded;
        assert_eq!(shown.key_type(), None, "cart {round} has outlived it");
    }
}

/// The hat copies the birth of the pen, which is about to be amended.
#[test]
fn two_adds_through_an_owner_that_missed_the_cart_expire_with_it() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    lag(&mut cluster, c);
    mug_for(seconds(1), &mut cluster, a, &key);
    cluster.begin(c, &key, add("pen", 1));
    cluster.run_for(millis(6));
    cluster.save(c, &key, add("hat", 1));
    cluster.release();
    cluster.run_for(seconds(1));
    assert_eq!(
        cluster.shows(a, &key),
        "nothing",
        "the hat has outlived its cart"
    );
}

/// The last of the owners has missed a shorter deadline for a mug, which has passed.
fn with_a_missed_expiry(key: &Key) -> (Cluster, [Host; 3]) {
    let (mut cluster, [a, b, c]) = nine(key);
    cluster.run_for(seconds(2));
    mug_for(seconds(10), &mut cluster, a, key);
    lag(&mut cluster, c);
    give_deadline(&mut cluster, a, key, millis(100));
    cluster.run_for(millis(200));
    (cluster, [a, b, c])
}

/// The entry crashes as soon as the home has stored its write.
#[test]
fn an_unanswered_renewal_through_an_owner_that_missed_an_expiry_brings_no_line_back() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = with_a_missed_expiry(&key);
    let [entry, _] = neighbours(&cluster, c);
    cluster.begin_unrecorded(entry, renewal(&key, Some("pen"), seconds(20)));
    assert!(cluster.run_until(seconds(1), |it| it.stored(c, &key).has_line(b"pen")));
    cluster.crash(entry);
    cluster.release();
    cluster.run_for(seconds(1));
    assert_eq!(cluster.shows(a, &key), "1 pen", "the mug is back");
}

#[test]
fn such_a_renewal_brings_no_line_back_whenever_it_is_read_or_its_home_crashes() {
    for (crashes, moment) in (0..2 * 30).map(|it| (it % 2 == 0, millis(it / 2 * 2))) {
        let key = cart("k");
        let (mut cluster, [a, _, c]) = with_a_missed_expiry(&key);
        cluster.begin_unrecorded(c, renewal(&key, Some("pen"), seconds(20)));
        cluster.run_for(moment);
        if crashes {
            cluster.restart(c);
            cluster.release();
            cluster.run_for(seconds(5));
        }
        let shown = cluster.shows(if crashes { a } else { c }, &key);
        assert!(!shown.contains("mug"), "{moment:?}: {shown}");
    }
}

/// The renewal is for no cart, and its entry crashes before it could void that.
#[test]
fn such_a_renewal_takes_no_later_add_although_the_other_owners_are_late() {
    for pause in [200, 400, 700, 1000].map(millis) {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = with_a_missed_expiry(&key);
        let [entry, _] = neighbours(&cluster, c);
        [a, b].into_iter().for_each(|it| cluster.pause(it));
        cluster.begin_unrecorded(entry, renewal(&key, None, seconds(20)));
        cluster.run_for(pause);
        cluster.crash(entry);
        [a, b].into_iter().for_each(|it| cluster.resume(it));
        cluster.release();
        cluster.run_for(seconds(5));
        cluster.save(c, &key, add("pen", 1));
        cluster.run_for(seconds(30));
        assert_eq!(cluster.shows(a, &key), "1 pen", "after {pause:?}");
    }
}

#[test]
fn such_a_renewal_is_taken_back_by_a_second_owner_that_is_late() {
    let key = cart("k");
    let (mut cluster, [a, b, c]) = with_a_missed_expiry(&key);
    [a, b].into_iter().for_each(|it| cluster.pause(it));
    cluster.begin_unrecorded(c, renewal(&key, Some("pen"), seconds(20)));
    cluster.run_for(millis(500));
    [a, b].into_iter().for_each(|it| cluster.resume(it));
    assert_taken_back(&mut cluster, a, &key);
    assert_eq!(cluster.counters().get("renewals_turned_back"), 1);
}

/// The home has stored it by the time that another owner objects.
#[test]
fn such_a_renewal_is_taken_back_if_it_came_too_soon_after_the_last_to_wait() {
    let key = cart("k");
    let (mut cluster, [a, _, c]) = nine(&key);
    cluster.run_for(seconds(2));
    mug_for(seconds(10), &mut cluster, a, &key);
    cluster.run_for(millis(200));
    cluster.begin_unrecorded(c, renewal(&key, None, seconds(10)));
    cluster.run_for(millis(35));
    assert!(cluster.take_unrecorded().is_some());
    cluster.hold(move |item| item.to == c && item.from != c && item.may_bring_write());
    give_deadline(&mut cluster, a, &key, millis(10));
    cluster.run_for(millis(10));
    cluster.begin_unrecorded(c, renewal(&key, Some("pen"), seconds(20)));
    assert_taken_back(&mut cluster, a, &key);
    assert_eq!(cluster.counters().get("renewals_turned_back"), 0);
}

fn assert_taken_back(cluster: &mut Cluster, reader: Host, key: &Key) {
    cluster.run_for(seconds(1));
    let Some((_, Reply::Saved(saved))) = cluster.take_unrecorded() else {
        panic!("it was not saved");
    };
    assert_eq!(saved.renewed, Some(Renewed::InDoubt));
    cluster.release();
    assert_eq!(cluster.shows(reader, key), "1 pen");
}

#[test]
fn a_renewal_that_is_turned_back_leaves_the_rest_of_its_shipment_alone() {
    let key = cart("k");
    let (mut cluster, [_, _, c]) = with_a_missed_expiry(&key);
    let mut others = (0..).map(|it| cart(&format!("other {it}")));
    let other = (others.find(|it| cluster.owners(it) == cluster.owners(&key))).unwrap();
    mug_for(seconds(10), &mut cluster, c, &other);
    cluster.run_for(millis(200));
    let shared = [key.clone(), other.clone()];
    cluster.count(move |item| item.is_work() && shared.iter().all(|it| item.carries_rows_of(it)));
    // The next two are numbered together, behind its step.
    cluster.begin(c, &other, add("hat", 1));
    let tickets =
        [&key, &other].map(|it| cluster.begin_unrecorded(c, renewal(it, None, seconds(20))));
    cluster.run_for(seconds(1));
    while let Some((ticket, Reply::Saved(saved))) = cluster.take_unrecorded() {
        assert_eq!(saved.renewed == Some(Renewed::InTime), ticket == tickets[1]);
    }
    assert_eq!(cluster.counters().get("renewals_turned_back"), 1);
}

mod known_issues {
    use super::*;

    /// The home has missed a lifetime of 10 ms, and stores the next renewal at once. Its entry crashes before it can void that.
    #[test]
    #[should_panic = "the pen has expired"]
    fn a_renewal_of_an_expired_cart_takes_no_later_add_although_its_entry_crashes() {
        for moment in (0..15).map(|it| millis(2 * it)) {
            let key = cart("k");
            let (mut cluster, [a, _, c]) = nine(&key);
            let [entry, _] = neighbours(&cluster, c);
            cluster.run_for(seconds(2));
            mug_for(seconds(10), &mut cluster, a, &key);
            cluster.run_for(millis(200));
            cluster.begin_unrecorded(c, renewal(&key, None, seconds(10)));
            cluster.run_for(millis(35));
            assert!(cluster.take_unrecorded().is_some());
            let far = Vec::from_iter(
                cluster
                    .hosts()
                    .filter(|it| cluster.dc(*it) != cluster.dc(c)),
            );
            cluster.hold(move |it| it.to == c && far.contains(&it.from) && it.may_bring_write());
            give_deadline(&mut cluster, a, &key, millis(10));
            cluster.run_for(millis(10));
            cluster.begin_unrecorded(entry, renewal(&key, None, seconds(20)));
            cluster.run_for(moment);
            cluster.crash(entry);
            cluster.release();
            cluster.run_for(seconds(5));
            cluster.save(c, &key, add("pen", 1));
            cluster.run_for(seconds(30));
            assert_eq!(cluster.shows(a, &key), "1 pen", "the pen has expired");
        }
    }
}
