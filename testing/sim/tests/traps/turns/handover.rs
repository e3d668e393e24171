//! Turns hold while a key passes to another owner.

use super::*;

impl Shop {
    /// Has every entry count on one line for some seconds, by edits, from just before the ring changes. Says whether the key moved.
    fn count_through(&mut self, orders: &[Order], change: impl FnOnce(&mut Cluster)) -> bool {
        let owners = |it: &mut Self| it.cluster.owners_at(it.entries[0], &it.key);
        let (before, mut change) = (owners(self), Some(change));
        self.is_changing = true;
        for round in 0..600 {
            if let Some(change) = change.take_if(|_| round == 20) {
                change(&mut self.cluster);
            }
            self.send(round % 3, orders);
            self.run_for(millis(10));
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
