//! Turns hold while a key passes to another owner.

use super::*;

impl Shop {
    /// Has every entry count on one line for some seconds, by edits, from just before the ring changes. Says whether the key moved.
    pub fn count_through(&mut self, orders: &[Order], change: impl FnOnce(&mut Cluster)) -> bool {
        self.count_every(millis(10), orders, change)
    }

    pub fn count_every(
        &mut self,
        pause: std::time::Duration,
        orders: &[Order],
        change: impl FnOnce(&mut Cluster),
    ) -> bool {
        let owners = |it: &mut Self| it.cluster.owners_at(it.entries[0], &it.key);
        let (before, mut change) = (owners(self), Some(change));
        self.is_changing = true;
        for round in 0..600 {
            if let Some(change) = change.take_if(|_| round == 20) {
                change(&mut self.cluster);
            }
            self.send(round % 3, orders);
            self.run_for(pause);
        }
        self.wait();
        for sum in 1..=self.calls.len() {
            let has_it = |it: &&Call| it.ended.as_ref().unwrap().1[0] == format!(":{sum}\r\n");
            let calls = Vec::from_iter(self.calls.iter().filter(has_it));
            assert_eq!(calls.len(), 1, "{sum} was the answer to {calls:?}");
        }
        self.run_for(seconds(60));
        owners(self) != before
    }
}

/// So many nodes join at once, and then leave at once.
fn count_through_joins_and_leaves(at_once: usize, orders: &[Order]) {
    let mut moves = 0;
    for key in 0..12 {
        let (mut shop, mut joiners) = (Shop::new(), Vec::new());
        shop.turn_to(&format!("k{key}"));
        if shop.count_through(orders, |it| {
            joiners.extend((0..at_once).map(|_| it.join(0)))
        }) {
            let via = shop.entries[key % 3];
            assert!(shop.count_through(orders, |cluster| assert!(
                joiners.iter().all(|it| cluster.leave(*it, via))
            )));
            moves += 1;
        }
        assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
    }
    assert!(moves > 1);
}

#[test]
fn edits_take_turns_as_a_node_joins_and_leaves() {
    count_through_joins_and_leaves(1, &[Add(0), Length]);
}

#[test]
fn edits_take_turns_as_several_nodes_join_and_leave_at_once() {
    count_through_joins_and_leaves(3, &[Add(0), Length]);
}

#[test]
fn adds_take_turns_as_a_node_joins_and_leaves() {
    count_through_joins_and_leaves(1, &[Add(0)]);
}

/// The entries hear of the leave while their checkouts are with the leaver.
#[test]
fn an_edit_stays_with_a_former_keeper_that_is_late_for_a_moment() {
    let mut shop = Shop::new();
    let [leaver, one, other] = shop.entries[..].try_into().unwrap();
    shop.is_changing = true;
    shop.send(1, &[Add(0)]);
    shop.run_for(seconds(60));
    shop.cluster.hold(|item| item.saves_at_home());
    shop.send(1, &[Get(0), Delete]);
    shop.send(2, &[Get(0), Delete]);
    shop.run_for(millis(30));
    shop.cluster.pause(leaver);
    shop.cluster.release();
    assert!(shop.cluster.leave(leaver, one) && shop.cluster.leave(leaver, other));
    shop.run_for(millis(300));
    shop.cluster.resume(leaver);
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

/// The other owners are moving in and hold a write, so each add must read its line. Two do so only once the third could have had its turn.
fn add_beside_a_handover(mut shop: Shop) {
    let [leaver, slow, other] = shop.entries[..].try_into().unwrap();
    let is_slow = std::rc::Rc::new(std::cell::Cell::new(false));
    let is_now_slow = is_slow.clone();
    shop.cluster.hold(move |it| {
        it.is_background()
            || (is_now_slow.get() && it.from == slow && it.is(cartwheel_protocol::Kind::Ask))
    });
    for owner in shop.cluster.owners_at(leaver, &shop.key) {
        assert!(owner == leaver || shop.cluster.leave(owner, other));
    }
    shop.run_for(seconds(1));
    let far = shop.cluster.hosts().find(|it| shop.cluster.dc(*it) == 1);
    shop.entries.extend(far);
    shop.send(3, &[Add(0)]);
    shop.wait();

    is_slow.set(true);
    shop.send(1, &[Add(0)]);
    shop.run_for(millis(5));
    shop.send(1, &[Add(0)]);
    shop.run_for(millis(40));
    assert!(
        [leaver, slow, other]
            .iter()
            .all(|via| shop.cluster.leave(leaver, *via))
    );
    shop.send(2, &[Add(0)]);
    shop.run_for(millis(200));
    shop.cluster.release();
    shop.assert_one_redis();
    assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
}

#[test]
fn an_add_is_not_told_of_one_that_has_its_turn_with_the_next_keeper() {
    add_beside_a_handover(Shop::new());
}

#[test]
fn an_entry_that_has_gone_costs_the_others_no_turns_in_a_handover() {
    let mut shop = Shop::of(Shape {
        nodes_per_dc: 4,
        ..Shape::default()
    });
    shop.send(3, &[Add(0)]);
    shop.wait();
    let gone = shop.entries.pop().unwrap();
    assert!(shop.cluster.leave(gone, gone));
    assert!(
        shop.cluster
            .run_until(seconds(20), |it| it.node(gone).is_none())
    );
    shop.run_for(seconds(3));
    add_beside_a_handover(shop);
}

/// Nodes come and go in every data center, and any may stall for a moment. Gives the shop as the jobs have ended.
fn race_as_rings_change(seed: u64) -> Shop {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut shop = Shop::of(Shape {
        audit: false,
        partitions: 8,
        ..Shape::default()
    });
    shop.turn_to(&format!("k{seed}"));
    (shop.is_changing, shop.allows_nil) = (true, true);
    if rng.bool() {
        shop.send(0, &[Add(0)]);
        shop.wait();
    }
    // Moves take long, so no leaver exits.
    shop.cluster.hold_if_any(|it| it.perhaps().is_background());
    let owners = shop.cluster.owners_at(shop.entries[0], &shop.key);
    let mut moments = Vec::from_iter((0..6).map(|_| rng.i32(-8..16)));
    let keeper = owners.iter().position(|it| *it == shop.entries[0]).unwrap();
    moments[keeper] = rng.i32(0..16);
    let longest_pause = rng.choice([3, 15, 40]).unwrap();
    for step in -8..16 {
        for change in (0..6).filter(|it| moments[*it] == step) {
            match owners.get(change) {
                _ if rng.u8(..4) == 0 => {}
                Some(&owner) => _ = shop.cluster.leave(owner, rng.usize(..9)),
                None => _ = shop.cluster.join(change % 3),
            }
        }
        if step < 0 {
            shop.run_for(millis(rng.u64(..200)));
            continue;
        }
        let job = if rng.bool() {
            vec![Add(0)]
        } else {
            any_job(&mut rng)
        };
        shop.send(rng.usize(..3), &job);
        let busy = Vec::from_iter((0..9).filter(|_| rng.u8(..5) == 0));
        busy.iter().for_each(|it| shop.cluster.pause(*it));
        shop.run_for(millis(rng.u64(..longest_pause)));
        busy.iter().for_each(|it| shop.cluster.resume(*it));
        shop.run_for(millis(rng.u64(..3)));
    }
    shop.run_for(seconds(2));
    shop
}

#[test]
fn commands_take_turns_while_all_the_owners_of_their_key_change() {
    for seed in (0..300).chain([515, 1115, 2856]) {
        let mut shop = race_as_rings_change(seed);
        assert!(shop.is_one_redis(), "seed {seed}: {:?}", shop.calls);
    }
}

/// An open bug: see `journal/bugs/an-add-came-between-an-edit-and-word-of-it.md`.
#[test]
#[should_panic = "no order of the commands gives these answers"]
fn an_add_is_told_its_own_sum_although_a_new_keeper_gives_up_its_sift() {
    assert!(
        race_as_rings_change(2072).is_one_redis(),
        "no order of the commands gives these answers"
    );
}

/// In one of them, a new keeper sends an add to the other owners before the `DEL` that it followed.
#[test]
fn on_slow_machines_every_wrong_answer_is_counted_as_a_lost_turn() {
    for seed in 300..400 {
        let mut shop = race_on_slow_machines(seed);
        let is_right = shop.is_one_redis() || shop.cluster.counters().get("turns_lost") > 0;
        assert!(is_right, "seed {seed}: {:?}", shop.calls);
    }
}

/// An owner restarts if the seed is even, and otherwise nodes come and go. Disks are slow, and stalls can outlast a turn.
fn race_on_slow_machines(seed: u64) -> Shop {
    let mut rng = fastrand::Rng::with_seed(seed);
    let mut shop = Shop::of(Shape {
        audit: false,
        partitions: 8,
        nodes_per_dc: 4,
        ..Shape::default()
    });
    shop.turn_to(&format!("k{seed}"));
    (shop.is_changing, shop.allows_nil) = (true, true);
    if rng.bool() {
        shop.send(0, &[Add(0)]);
        shop.wait();
    }
    let owners = shop.cluster.owners_at(shop.entries[0], &shop.key);
    let keeper = shop.entries.remove(0);
    let victim = if rng.bool() {
        keeper
    } else {
        rng.choice(owners.clone()).unwrap()
    };
    let mut moments = Vec::from_iter((0..6).map(|_| rng.i32(-8..16)));
    if seed.is_multiple_of(2) {
        moments.truncate(2);
        moments.sort();
    }
    let longest = rng.choice([3, 15, 40, 120, 250]).unwrap();
    for h in 0..12 {
        if rng.u8(..3) == 0 {
            shop.cluster.slow_disk(h, millis(rng.u64(1..200)));
        }
    }
    for step in -8..16 {
        for change in (0..moments.len()).filter(|it| moments[*it] == step) {
            if seed.is_multiple_of(2) {
                if change == 0 {
                    shop.cluster.kill(victim)
                } else {
                    shop.cluster.start(victim)
                };
                continue;
            }
            match owners.get(change) {
                _ if rng.u8(..4) == 0 => {}
                Some(&owner) => _ = shop.cluster.leave(owner, shop.entries[rng.usize(..3)]),
                None => _ = shop.cluster.join(change % 3),
            }
        }
        if step < 0 {
            shop.run_for(millis(rng.u64(..200)));
            continue;
        }
        let job = if rng.bool() {
            vec![Add(0)]
        } else {
            any_job(&mut rng)
        };
        shop.send(rng.usize(..3), &job);
        let busy = Vec::from_iter(
            shop.cluster
                .hosts()
                .filter(|it| shop.cluster.is_awake(*it) && rng.u8(..4) == 0),
        );
        busy.iter().for_each(|it| shop.cluster.pause(*it));
        shop.run_for(millis(rng.u64(..longest)));
        busy.iter().for_each(|it| shop.cluster.resume(*it));
        shop.run_for(millis(rng.u64(..5)));
    }
    shop.run_for(seconds(4));
    shop
}
