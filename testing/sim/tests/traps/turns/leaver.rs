//! An add that is under way through a node as that node's leave ends.

use std::cell::Cell;
use std::rc::Rc;

use super::*;

const LEAVER: usize = 3;

/// The milliseconds at which the others may hear of the end. They span the leaver's add, its read and its sift.
fn moments() -> impl Iterator<Item = Option<u64>> {
    (0..120).step_by(5).map(Some)
}

/// A node has announced that it has left, and still serves. It sends an add, and another entry sends the next.
fn add_as_a_leave_ends(is_heard_at: Option<u64>) -> Shop {
    let mut shop = Shop::of(Shape {
        nodes_per_dc: 4,
        partitions: 8,
        ..Shape::default()
    });
    let (other, leaver) = (shop.entries[1], shop.entries[LEAVER]);
    shop.send(1, &[Add(0)]);
    shop.wait();

    let has_left = |cluster: &Cluster| {
        let node = cluster.node(leaver).unwrap();
        node.members().get(node.id()).unwrap().phase.is_gone()
    };
    let pass_on_its_gossip = |cluster: &mut Cluster| {
        for item in cluster.take_held() {
            if item.from == leaver && item.is_gossip() {
                cluster.deliver(item);
            }
        }
    };
    let cluster = &mut shop.cluster;
    assert!(cluster.leave(leaver, leaver));
    cluster.hold(move |it| it.from == leaver && it.is_gossip());
    while !has_left(cluster) {
        pass_on_its_gossip(cluster);
        assert!(cluster.run_until(seconds(20), |it| has_left(it) || !it.held().is_empty()));
    }

    // It hears no echo, so it stays, as a real process does for its clients.
    let is_heard = Rc::new(Cell::new(false));
    let is_now_heard = is_heard.clone();
    cluster.hold(move |it| {
        it.is_background()
            || (it.is_gossip() && (it.to == leaver || (it.from == leaver && !is_now_heard.get())))
    });
    // The other owners are moving in, so its add must read the line.
    for owner in cluster.owners_at(leaver, &shop.key) {
        if cluster.dc(owner) != 0 {
            assert!(cluster.leave(owner, other));
            cluster.leave(owner, leaver);
        }
    }
    shop.run_for(millis(300));

    for moment in 0..200 {
        match moment {
            2 => shop.send(LEAVER, &[Add(0)]),
            5 => shop.send(1, &[Add(0)]),
            _ => {}
        }
        if is_heard_at == Some(moment) {
            is_heard.set(true);
            pass_on_its_gossip(&mut shop.cluster);
        }
        shop.run_for(millis(1));
    }
    shop.run_for(seconds(2));
    shop
}

#[test]
fn a_leavers_add_has_its_turn_before_and_after_the_others_hear_that_it_has_left() {
    for moment in [None, Some(0)] {
        let mut shop = add_as_a_leave_ends(moment);
        shop.assert_one_redis();
        assert_eq!(shop.cluster.counters().get("turns_lost"), 0);
    }
}

#[test]
fn an_add_that_is_under_way_as_its_nodes_leave_ends_is_told_its_own_sum() {
    for moment in moments() {
        let mut shop = add_as_a_leave_ends(moment);
        shop.assert_one_redis();
        assert_eq!(shop.cluster.counters().get("turns_lost"), 0, "{moment:?}");
        let (_, left) = shop.calls.last().unwrap().ended.as_ref().unwrap();
        assert_eq!(left[0], "$1\r\n3\r\n", "{moment:?}: each add counts once");
    }
}
