//! A data center in which no node can give a key's turns, so that an owner elsewhere does.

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

#[test]
fn commands_take_turns_in_a_data_center_that_has_no_partitions_yet() {
    Shop::in_a_new_data_center().assert_one_gets_the_cart();
}

#[test]
fn commands_take_turns_although_their_owners_disk_is_full() {
    let mut shop = Shop::new();
    shop.cluster.run_short_of_room(shop.entries[0]);
    shop.run_for(seconds(3));
    shop.assert_one_gets_the_cart();
}

#[test]
fn commands_that_race_beside_full_disks_get_the_replies_of_one_redis() {
    let mut shop = Shop::new();
    for host in shop.entries.clone() {
        shop.cluster.run_short_of_room(host);
    }
    shop.run_for(seconds(3));
    shop.race(0..200);
}

#[test]
fn edits_take_turns_as_a_new_data_center_gets_its_partitions() {
    let mut shop = Shop::in_a_new_data_center();
    assert!(shop.count_through(&[Add(0), Length], |_| {}));
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

#[test]
fn commands_take_turns_as_their_owners_disk_fills_and_has_room_again() {
    // An edit that meets another holds its key for two round trips to the keeper, so these come more slowly than adds.
    for (orders, pause) in [(&[Add(0), Length][..], 30), (&[Add(0)], 10)] {
        for key in 0..6 {
            let mut shop = Shop::new();
            shop.turn_to(&format!("k{key}"));
            let owner = shop.entries[0];
            shop.count_every(millis(pause), orders, |it| it.run_short_of_room(owner));
            shop.count_every(millis(pause), orders, |it| it.mend_disk(owner));
            assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
        }
    }
}

#[test]
fn commands_that_race_while_a_disk_fills_and_empties_get_the_replies_of_one_redis() {
    for seed in 0..900 {
        let mut rng = fastrand::Rng::with_seed(seed);
        let mut shop = Shop::new();
        shop.turn_to(&format!("k{seed}"));
        shop.is_changing = true;
        let (owner, mut is_full) = (shop.entries[0], false);
        let longest_pause = rng.choice([3, 15, 60]).unwrap();
        let changes = [rng.u8(..8), rng.u8(8..16)];
        for step in 0..16 {
            if changes.contains(&step) {
                is_full = !is_full;
                match is_full {
                    true => shop.cluster.run_short_of_room(owner),
                    false => shop.cluster.mend_disk(owner),
                }
            }
            shop.send(rng.usize(..3), &any_job(&mut rng));
            shop.run_for(millis(rng.u64(..longest_pause)));
        }
        assert!(shop.is_one_redis(), "seed {seed}: {:?}", shop.calls);
    }
}

#[test]
fn commands_go_on_taking_turns_elsewhere_once_the_full_owner_is_down() {
    let mut shop = Shop::new();
    shop.cluster.run_short_of_room(shop.entries[0]);
    shop.run_for(seconds(60));
    shop.cluster.kill(shop.entries[0]);
    shop.run_for(seconds(5));
    shop.assert_one_gets_the_cart();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// Its turns are lost, as beside any owner that is out of reach.
#[test]
fn an_entry_that_cannot_hear_that_its_owner_has_room_again_does_not_keep_waiting() {
    let mut shop = Shop::new();
    let [owner, entry, _] = shop.entries[..].try_into().unwrap();
    shop.is_changing = true;
    shop.cluster.run_short_of_room(owner);
    shop.run_for(seconds(60));
    shop.cluster.cut(&[owner], &[entry]);
    shop.cluster.cut(&[entry], &[owner]);
    shop.cluster.mend_disk(owner);
    shop.run_for(seconds(3));
    for _ in 0..3 {
        shop.send(1, &[Add(0), Length]);
        shop.wait();
    }
    let last = shop.calls.last().unwrap();
    let took = last.ended.as_ref().unwrap().0 - last.began;
    assert!(took < millis(200), "{took:?}");
}
