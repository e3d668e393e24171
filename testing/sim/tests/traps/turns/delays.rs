//! Edits that are answered late.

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
