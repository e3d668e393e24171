//! A data center in which no node can give a key's turns.

use super::*;

impl Shop {
    /// Two checkouts come at once, through different nodes.
    fn assert_one_gets_the_cart(&mut self) {
        self.send(1, &[Add(0)]);
        self.run_for(seconds(1));
        self.send(1, &[Get(0), Delete]);
        self.send(2, &[Get(0), Delete]);
        self.assert_one_redis();
    }

    /// Its entries have just begun to serve.
    fn in_a_new_data_center() -> Self {
        let mut shop = Self::new();
        let add = cartwheel_ring::Verb::Add;
        shop.cluster.change_datacenters(add, 3, 0).unwrap();
        shop.run_for(seconds(1));
        let new = Vec::from_iter((0..3).map(|_| shop.cluster.join_with_care(3)));
        let serve = |it: &Cluster| {
            (new.iter()).all(|host| it.node(*host).is_some_and(|it| it.is_founded()))
        };
        assert!(shop.cluster.run_until(seconds(10), serve));
        (shop.entries, shop.is_changing) = (new, true);
        shop
    }
}

#[test]
fn commands_take_turns_in_a_data_center_that_is_being_filled() {
    let mut shop = Shop::in_a_new_data_center();
    let entries = shop.entries.clone();
    let have_partitions = |it: &Cluster| {
        (entries.iter()).all(|host| it.step_at(*host) >= cartwheel_ring::Step::First)
    };
    assert!(shop.cluster.run_until(seconds(60), have_partitions));
    shop.cluster.hold(|it| it.is_background());
    shop.assert_one_gets_the_cart();
}

mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "no order explains"]
    fn commands_take_turns_in_a_data_center_that_has_no_partitions_yet() {
        Shop::in_a_new_data_center().assert_one_gets_the_cart();
    }

    #[test]
    #[should_panic = "no order explains"]
    fn commands_take_turns_although_their_owners_disk_is_full() {
        let mut shop = Shop::new();
        shop.cluster.run_short_of_room(shop.entries[0]);
        shop.run_for(seconds(3));
        shop.assert_one_gets_the_cart();
    }
}
