//! What no store that always takes writes can do, and the choices next to that. `docs/impossible.md` says why.

use cartwheel_checker::Write;
use cartwheel_sim::{Revert, SlowLink, add, cart, millis, remove, seconds};

use super::{
    A, B, C, add_once, answer_to, at_snapshot, cluster_of, fill, on_every_owner, only_member,
    read_strictly, with_small_carts,
};
use crate::neighbours;

#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_knows_of_a_write_whose_every_copy_is_out_of_reach() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let owner = cluster.owners(&key)[0];
    let fallbacks = neighbours(&cluster, owner);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &key, add("mug", 1));
    let shown = read_strictly(&mut cluster, owner, &key, 3);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

/// The write is answered before anything could have crossed the healed link and come back.
#[test]
#[should_panic = "the read missed a saved write"]
fn a_read_knows_of_a_write_that_is_answered_just_as_a_cut_heals() {
    let (key, mut cluster) = (cart("k"), cluster_of(3));
    let [a, b, _] = cluster.owners(&key).try_into().unwrap();
    let fallbacks = neighbours(&cluster, a);
    cluster.isolate(&fallbacks);
    cluster.save(fallbacks[0], &crate::beside(&key, 0), add("pen", 1));
    cluster.run_for(seconds(12));
    // Or the last read would wait for the panel, and hear of the holders meanwhile.
    cluster.read(b, &key);
    let link = SlowLink {
        delay: millis(200),
        ..SlowLink::default()
    };
    cluster.slow_links_of(&fallbacks, link);
    cluster.mend_all();
    let answer = answer_to(&mut cluster, fallbacks[0], &key, add("mug", 1));
    assert_eq!(answer, "saved (degraded)");
    let shown = cluster.shows(b, &key);
    assert_ne!(shown, "nothing", "the read missed a saved write");
}

#[test]
#[should_panic = "the add was refused"]
fn a_cart_grows_without_end() {
    let (key, mut cluster) = (cart("k"), with_small_carts(1));
    fill(&mut cluster, &key);
    let answer = answer_to(&mut cluster, A, &key, add("ink", 1));
    assert_ne!(answer, "cartfull", "the add was refused");
}

/// The first attempt is on C alone. Below four times the limit, the retry would be accepted.
#[test]
#[should_panic = "the retry was refused"]
fn a_cart_far_over_its_limit_knows_a_retry_whose_only_record_is_out_of_reach() {
    let (key, mut cluster) = (cart("k"), with_small_carts(1));
    cluster.isolate(&[C]);
    let first = Write {
        w: 1,
        ..add_once("ink")
    };
    cluster.save(C, &key, first.clone());
    cluster.hold(|item| item.answers_read());
    cluster.save(A, &key, add(&"x".repeat(300_000), 1));
    cluster.release();
    cluster.run_for(seconds(20));
    assert_ne!(
        answer_to(&mut cluster, A, &key, first),
        "cartfull",
        "the retry was refused"
    );
}

/// The first attempt is saved by a node that has been removed, and by a member that is cut off with it. The cart then fills up.
#[test]
#[should_panic = "the retry of a saved write was refused"]
fn a_full_cart_does_not_refuse_the_retry_of_a_write_whose_every_copy_is_out_of_reach() {
    let (key, mut cluster) = (cart("k"), with_small_carts(3));
    let [ousted, kept, _] = cluster.owners(&key).try_into().unwrap();
    let [member, _] = neighbours(&cluster, kept);
    cluster.isolate(&[ousted, member]);
    assert!(cluster.remove_alive(ousted, kept));
    cluster.run_for(seconds(60));
    cluster.save(ousted, &key, add_once("ink"));
    for item in ["hat", "mug", "pen"] {
        cluster.save(kept, &key, on_every_owner(item));
    }
    let retry = cluster.begin(kept, &key, add_once("ink"));
    cluster.wait(retry);
    let answer = cluster.says(retry);
    cluster.finish();
    assert_eq!(cluster.shows(kept, &key), "1 hat, 1 ink, 1 mug, 1 pen");
    assert_ne!(answer, "cartfull", "the retry of a saved write was refused");
}

/// For all that the issuer knows, the cart has been cleared.
#[test]
#[should_panic = "the cart grew"]
fn a_full_cart_that_cannot_be_read_stops_growing() {
    let (key, mut cluster) = (cart("k"), with_small_carts(1));
    fill(&mut cluster, &key);
    cluster.hold(|item| item.answers_read());
    assert_eq!(
        answer_to(&mut cluster, A, &key, add("ink", 1)),
        "cartfull",
        "the cart grew"
    );
}

/// B alone has heard from A since the snapshot, and is down.
#[test]
#[should_panic = "the read came from the past"]
fn a_machine_knows_that_it_was_put_back_with_no_witness_in_reach() {
    let key = cart("k");
    let mut cluster = at_snapshot(&key, 1);
    cluster.isolate(&[C]);
    let seen = cluster.read(B, &key);
    assert_eq!(
        answer_to(&mut cluster, B, &key, remove(seen, "pen")),
        "saved"
    );
    cluster.crash(B);
    cluster.run_for(seconds(3));
    cluster.mend_all();
    cluster.revert(A, at_snapshot(&key, 1), Revert::ClockGoesBack);
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "the read came from the past");
}

/// They are two of the three members that they know of, so they see just what they would if B had died.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn two_replaced_owners_that_are_most_of_their_cluster_give_no_stale_strict_read() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.save(B, &key, on_every_owner("pen"));
    let is_cut_off = |host| [A, C].contains(&host);
    cluster.hold(move |item| is_cut_off(item.to) != is_cut_off(item.from));
    [A, C]
        .into_iter()
        .for_each(|host| _ = cluster.replace(host));
    cluster.run_for(seconds(20));
    let seen = cluster.read(B, &key);
    let answer = answer_to(&mut cluster, B, &key, remove(seen, "pen"));
    assert_eq!(answer, "saved");
    let shown = read_strictly(&mut cluster, A, &key, 2);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}

/// The disk lists no other member, and the node is its only seed. So it sees just what it did when it was alone.
#[test]
#[should_panic = "a strict read showed a removed item"]
fn a_node_knows_of_members_that_neither_its_disk_nor_its_seeds_name() {
    let key = cart("k");
    let mut cluster = only_member(&key);
    let old_disk = cluster.snapshot(A);
    let joiners = [0, 0].map(|dc| cluster.join(dc));
    cluster.settle();
    let seen = cluster.read(joiners[0], &key);
    cluster.save(
        joiners[0],
        &key,
        Write {
            w: 1,
            ..remove(seen, "pen")
        },
    );
    cluster.settle();
    cluster.isolate(&[A]);
    cluster.roll_back(old_disk);
    cluster.start(A);
    cluster.make_its_own_seed(A);
    cluster.run_for(seconds(10));
    let shown = read_strictly(&mut cluster, A, &key, 1);
    assert_ne!(shown, "1 pen", "a strict read showed a removed item");
}
