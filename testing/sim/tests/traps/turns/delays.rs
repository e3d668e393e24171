//! Edits that are answered late.

use super::*;

/// Each edit leaves its entry again as its turn comes.
#[test]
fn a_long_line_of_edits_keeps_no_add_from_leaving_its_entry() {
    let mut shop = Shop::new();
    shop.slow_down(1, 1);
    (0..100).for_each(|it| shop.send(1, &[Set(0, it)]));
    shop.run_for(millis(50));
    shop.send(1, &[Add(1)]);
    shop.wait();
    let end = |call: &Call| call.ended.as_ref().unwrap().0;
    let (add, edits) = shop.calls.split_last().unwrap();
    let ahead = edits.iter().filter(|it| end(it) < end(add)).count();
    assert!(ahead < 30, "{ahead} edits went first");
}

/// The cart has a deadline, so a removal saves a step. That lacks a line which another data center adds.
#[test]
fn a_removal_takes_a_second_round_only_if_its_home_lacks_an_earlier_write() {
    for is_earlier in [false, true] {
        let mut shop = Shop::new();
        shop.run_for(seconds(2));
        shop.send(0, &[Set(1, 1), Set(2, 1), Expire(60_000)]);
        shop.run_for(seconds(1));
        let (home, key) = (shop.entries[0], shop.key.clone());
        let other = (shop.cluster.owners(&key).into_iter()).find(|it| shop.cluster.dc(*it) == 1);
        crate::amendments::lag(&mut shop.cluster, home);
        let add_elsewhere = |shop: &mut Shop| {
            let add = Job::of(Command::of(Add(0).step())).as_adds().unwrap().0;
            let add = Request::Write(Write::of(key.clone(), Edit::Cart(add)).into());
            shop.clicks
                .insert(shop.cluster.begin_unrecorded(other.unwrap(), add));
        };
        if is_earlier {
            add_elsewhere(&mut shop);
            shop.run_for(millis(100));
        }
        shop.send(1, &[Remove(1)]);
        if !is_earlier {
            shop.run_for(millis(10));
            add_elsewhere(&mut shop);
        }
        shop.wait();
        assert_eq!(
            shop.cluster.counters().get("writes_amended"),
            u64::from(is_earlier)
        );
    }
}

mod known_issues {
    use super::super::*;

    impl Shop {
        fn answers_within_two_seconds(&mut self) -> bool {
            self.run_for(seconds(2));
            self.calls.iter().all(|it| it.ended.is_some())
        }
    }

    /// The owners' disks take seconds to read, and every other node is healthy.
    #[test]
    #[should_panic = "the write has waited for slow owners"]
    fn hset_is_saved_in_time_although_its_owners_read_slowly() {
        let is_in_time = |order, per_read| {
            let mut shop = Shop::of(Shape {
                cache_bytes: 0,
                ..crate::known_issues::shape(3)
            });
            // The second write takes the first one's place in the caches.
            for key in [shop.key.clone(), crate::beside(&shop.key, 0)] {
                (shop.cluster).save(0, &key, crate::known_issues::on_every_owner("mug"));
                shop.run_for(seconds(5));
            }
            for owner in shop.cluster.owners(&shop.key) {
                shop.cluster.slow_reads(owner, per_read);
            }
            match order {
                Some(order) => shop.send(1, &[order]),
                None => shop.click(shop.entries[1]),
            }
            shop.answers_within_two_seconds() && shop.clicks.is_empty()
        };
        assert!(is_in_time(Some(Set(0, 1)), millis(1)));
        assert!(is_in_time(None, seconds(3)));
        assert!(
            is_in_time(Some(Set(0, 1)), seconds(3)),
            "the write has waited for slow owners"
        );
    }

    #[test]
    #[should_panic = "edits still wait in line"]
    fn a_thousand_connections_that_edit_one_key_are_answered_in_time() {
        let is_in_time = |connections: u32| {
            let mut shop = Shop::new();
            shop.slow_down(1, 1);
            (0..connections).for_each(|it| shop.send(1, &[Set(0, it)]));
            shop.answers_within_two_seconds()
        };
        assert!(is_in_time(30));
        assert!(is_in_time(1000), "edits still wait in line");
    }
}
