//! A read through an owner that is catching up takes one round, though each voter has a request that the other lacks.

use cartwheel_checker::OperationId;
use cartwheel_ring::Key;
use cartwheel_sim::{Cluster, Host, cart, millis, seconds, set};

use super::{on_every_owner, swapping};
use crate::{neighbours, nine};

/// C has restarted, and stays behind. A and B are covers, and each has a swap that has reached nobody else. Gives a read through C.
fn read_of_two_swaps(key: &Key) -> (Cluster, [Host; 3], OperationId) {
    let (mut cluster, [a, b, c]) = nine(key);
    cluster.save(a, key, on_every_owner("mug"));
    cluster.save(a, key, on_every_owner("hat"));
    let seen = cluster.read(a, key);
    cluster.kill(c);
    cluster.run_for(seconds(10));
    cluster.hold(move |item| item.to == c && item.is_background());
    cluster.start(c);
    cluster.run_for(seconds(3));
    cluster.hold(move |item| [a, b].contains(&item.from) && item.may_bring_write());
    cluster.begin(a, key, swapping(seen, "mug", "pen"));
    cluster.begin(b, key, swapping(seen, "hat", "cap"));
    cluster.run_for(millis(20));
    let read = cluster.read(c, key);
    assert_eq!(cluster.says(read), "1 cap, 1 pen");
    (cluster, [a, b, c], read)
}

#[test]
fn an_owner_without_a_vote_keeps_what_it_shows_and_takes_no_second_round() {
    let key = cart("k");
    let (mut cluster, [_, _, c], _) = read_of_two_swaps(&key);
    assert_eq!(cluster.counters().get("reads_shared"), 0);
    cluster.run_for(millis(50));
    let kept = cluster.stored(c, &key);
    assert_eq!([b"pen", b"cap"].map(|it| kept.quantity(it)), [1, 1]);
    cluster.release();
    cluster.finish();
}

#[test]
fn a_cover_that_answers_alone_shows_no_edit_before_a_request_that_was_not_shared() {
    let key = cart("k");
    let (mut cluster, [a, b, c], read) = read_of_two_swaps(&key);
    cluster.kill(a);
    cluster.kill(c);
    cluster.take_held();
    cluster.release();
    cluster.save(b, &key, set(read, "pen", 7));
    cluster.run_for(seconds(3));
    let shown = cluster.shows(neighbours(&cluster, b)[0], &key);
    assert_eq!(shown, "1 cap, 1 mug, 7 pen (degraded)");
    cluster.finish();
}
