//! Turns beside deadlines that make no read. Their home stores one only once a second owner has, and its client may go meanwhile.

use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;

use cartwheel_protocol::{DEADLINE, Deadline, StillWanted};

use super::*;

impl Shop {
    /// Its cart has a line, and a deadline that is not fresh.
    fn renew_an_idle_cart(&mut self, key: &str) {
        self.turn_to(key);
        self.renews = true;
        self.send(0, &[Add(0)]);
        self.run_for(millis(200));
    }

    fn cut_off() -> Self {
        let mut shop = Self::with_agreed_clocks();
        shop.cluster.isolate(&shop.entries.clone());
        (0..3).for_each(|entry| shop.send(entry, &[Set(0, 1)]));
        shop.wait();
        shop
    }

    fn with_agreed_clocks() -> Self {
        let mut shop = Self::new();
        shop.run_for(seconds(2));
        shop
    }
}

#[test]
fn commands_that_race_with_renewals_get_the_replies_of_one_redis() {
    race_with_renewals(Shop::with_agreed_clocks(), 800);
}

#[test]
fn so_they_do_on_a_side_that_is_cut_off() {
    race_with_renewals(Shop::cut_off(), 400);
}

#[test]
fn renewals_on_a_side_that_is_cut_off_wait_in_no_line_and_hold_after_the_heal() {
    let mut shop = Shop::cut_off();
    shop.turn_to("busy");
    shop.send(0, &[Set(1, 1), Expire(60_000)]);
    shop.wait();
    shop.renews = true;
    let overtaken = shop.cluster.counters().get("edits_overtaken");
    (0..30).for_each(|call| shop.send(call % 3, &[Add(0)]));
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("edits_overtaken"), overtaken);

    crate::renewals::heal(&mut shop.cluster);
    shop.run_for(seconds(60));
    let deadline =
        Deadline::of(&crate::merges::read(&mut shop.cluster, shop.entries[0], "busy").decoded);
    assert!(matches!(deadline, Some(Deadline::At(_))), "{deadline:?}");
}

#[test]
fn nor_do_they_once_a_renewal_has_found_the_cart_empty() {
    let mut shop = Shop::cut_off();
    shop.turn_to("busy");
    for order in [Expire(60_000), Set(1, 1)] {
        shop.send(0, &[order]);
        shop.wait();
    }
    shop.renews = true;
    let overtaken = shop.cluster.counters().get("edits_overtaken");
    (0..30).for_each(|call| shop.send(call % 3, &[Add(0)]));
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("edits_overtaken"), overtaken);
}

fn race_with_renewals(mut shop: Shop, least_renewals: u64) {
    for seed in 0..400 {
        shop.renew_an_idle_cart(&format!("k{seed}"));
        let mut rng = fastrand::Rng::with_seed(seed);
        let longest_pause = rng.choice([0, 300, 3000, 30_000]).unwrap();
        shop.send(rng.usize(..3), &[Add(0)]);
        for _ in 0..8 {
            shop.run_for(std::time::Duration::from_micros(rng.u64(..=longest_pause)));
            shop.send(rng.usize(..3), &any_job(&mut rng));
        }
        assert!(shop.is_one_redis(), "seed {seed}: {:?}", shop.calls);
    }
    let renewals = shop.cluster.counters().get("renewals_without_reads");
    assert!(renewals > least_renewals, "{renewals}");
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

#[test]
fn commands_keep_their_turns_behind_a_renewal_as_a_cut_begins() {
    let mut shop = Shop::with_agreed_clocks();
    shop.renew_an_idle_cart("k");
    shop.cluster.isolate(&shop.entries.clone());
    for entry in [0, 1, 2, 1] {
        shop.send(entry, &[Add(0)]);
        shop.run_for(millis(5));
    }
    shop.wait();
    for sum in 1..=5 {
        assert_eq!(shop.answered(&format!(":{sum}\r\n")), 1, "{:?}", shop.calls);
    }
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

#[test]
fn a_write_whose_client_goes_before_its_dots_come_gives_no_deadline_and_leaves_no_gap() {
    for entry in 0..2 {
        let mut shop = Shop::with_agreed_clocks();
        shop.send(0, &[Add(1)]);
        shop.wait();
        let is_open = Arc::new(AtomicBool::new(true));
        let client = is_open.clone();
        let adds = Job::of(Command::of(Add(0).step())).as_adds().unwrap().0;
        let write = Write {
            lifetime: Some(seconds(1)),
            is_still_wanted: Some(StillWanted(Arc::new(move |_| client.load(Relaxed)))),
            ..Write::of(shop.key.clone(), Edit::Cart(adds))
        };
        (shop.cluster).begin_unrecorded(shop.entries[entry], Request::Write(write.into()));
        is_open.store(false, Relaxed);
        shop.cluster.run_for(millis(100));
        let (_, reply) = shop.cluster.take_unrecorded().unwrap();
        assert!(
            matches!(reply, Reply::Refused(Refusal::Unwanted)),
            "{reply:?}"
        );

        shop.send(entry, &[Add(0)]);
        shop.assert_one_redis();
        let row = shop.cluster.row_on_disk(shop.entries[0], &shop.key);
        assert_eq!((row.has_line(DEADLINE), row.gaps()), (false, 0));
    }
}

#[test]
fn commands_behind_a_renewal_are_answered_in_time_as_the_other_owners_disks_turn_slow() {
    for fsync in [500, 900, 1100, 1500, 60_000].map(millis) {
        let mut shop = Shop::with_agreed_clocks();
        shop.renew_an_idle_cart("k");
        for owner in shop.cluster.owners(&shop.key) {
            if owner != shop.entries[0] {
                shop.cluster.slow_disk(owner, fsync);
            }
        }
        for entry in [0, 1, 2, 1] {
            shop.send(entry, &[Add(0)]);
            shop.run_for(millis(150));
        }
        shop.assert_one_redis();
        for call in &shop.calls {
            let took = call.ended.as_ref().unwrap().0 - call.began;
            assert!(took < seconds(2), "{fsync:?}: {:?}", shop.calls);
        }
        assert_eq!(shop.cluster.counters().get("turns_lost"), 0, "{fsync:?}");
    }
}
