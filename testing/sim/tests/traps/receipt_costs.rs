//! What idempotency keys cost the reads of a cart, in a cut and at its heal.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_sim::{Cluster, Host, add, cart, millis, seconds};

use crate::known_issues::{add_alone, cluster_of};
use crate::sharing::on_one_node;
use crate::{neighbours, nine};

const A: Host = 0;
const B: Host = 1;
const C: Host = 2;

/// The bytes that requests make nodes send each other during `work`.
fn bytes_sent(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> usize {
    let total = Rc::new(Cell::new(0));
    let counted = total.clone();
    cluster.watch(move |item| {
        if !item.perhaps().is_background() {
            counted.update(|it| it + item.bytes());
        }
    });
    work(cluster);
    total.get()
}

#[test]
fn a_read_in_a_cut_costs_no_more_for_the_carts_idempotency_keys() {
    let [plain, keyed] = [false, true].map(|has_keys| {
        let (key, mut cluster) = (cart("k"), cluster_of(3));
        let owner = cluster.owners(&key)[2];
        let side = Vec::from_iter(
            cluster
                .hosts()
                .filter(|it| cluster.dc(*it) == cluster.dc(owner)),
        );
        cluster.isolate(&side);
        cluster.run_for(seconds(5));
        for number in 0..48 {
            let idempotency_key = has_keys.then_some(number);
            cluster.save(
                owner,
                &key,
                Write {
                    idempotency_key,
                    ..add("mug", 1)
                },
            );
        }
        cluster.run_for(seconds(2));
        let reader = side.into_iter().find(|it| *it != owner).unwrap();
        cluster.read(reader, &key);
        bytes_sent(&mut cluster, |cluster| {
            (0..20).for_each(|_| _ = cluster.read(reader, &key));
        })
    });
    assert!(
        keyed < 2 * plain,
        "each read fetches the receipts again: {keyed} bytes, against {plain}"
    );
}

/// After so many keyed adds on each side of a cut.
pub fn bytes_of_reads_at_a_heal(adds: u64, reads: usize) -> usize {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[C]);
    for number in 0..adds {
        for (side, id) in [(A, number), (C, adds + number)] {
            let idempotency_key = Some(id);
            cluster.save(
                side,
                &key,
                Write {
                    idempotency_key,
                    ..add_alone("mug")
                },
            );
        }
    }
    cluster.heal();
    cluster.hold(|item| item.is_background());
    cluster.run_for(seconds(3));
    bytes_sent(&mut cluster, |cluster| {
        for _ in 0..reads {
            let of_all = Read {
                r: 3,
                ..Read::default()
            };
            cluster.submit(A, &key, Request::Read(of_all));
            cluster.run_for(millis(3));
        }
        cluster.run_for(seconds(3));
    })
}

#[test]
fn reads_at_a_heal_compare_a_carts_idempotency_keys_once() {
    let [one, many] = [1, 10].map(|reads| bytes_of_reads_at_a_heal(1000, reads));
    assert!(
        many < 2 * one,
        "each read compares the receipts again: {many} bytes for ten, and {one} for one"
    );
}

/// Each side has too many receipts for a push or an answer, and the first twenty adds to each cart went through both.
#[test]
fn a_busy_carts_receipts_cross_a_healed_link_before_any_read_asks_for_them() {
    let keys = Vec::from_iter((0..3).map(|it| cart(&format!("{{k}}{it}"))));
    let (mut cluster, [a, _, c]) = nine(&keys[0]);
    cluster.isolate(&[&neighbours(&cluster, a)[..], &[a]].concat());
    for number in 0..600 {
        let of_c = number + 600 * u64::from(number >= 20);
        for (side, id) in [(a, number), (c, of_c)] {
            (keys.iter()).for_each(|key| _ = cluster.begin(side, key, keyed(id, "mug")));
        }
        cluster.run_for(millis(5));
    }
    cluster.run_for(seconds(8));
    cluster.hold(|item| item.is_background() && item.carries_rows());
    cluster.mend_all();
    cluster.run_for(seconds(1));
    let levelled = cluster.counters().get("receipts_levelled");
    assert!(levelled > 2000, "only {levelled} have moved");
    for key in &keys {
        let read = cluster.read(c, key);
        assert_eq!(cluster.says(read), "1180 mug");
        let took = cluster.operation(read).end - cluster.operation(read).start;
        assert!(took < 35_000_000, "it took {took} ns");
    }
    assert_eq!(cluster.counters().get("receipts_levelled"), levelled);
    cluster.release();
    cluster.finish();
}

fn keyed(number: u64, item: &str) -> Write {
    Write {
        idempotency_key: Some(number),
        ..add(item, 1)
    }
}

/// C has restarted, and stays behind. Each of its voters has an add that has reached nobody else.
#[test]
fn an_owner_without_a_vote_reads_keyed_adds_in_one_round_and_counts_a_retry_once() {
    for (at_b, expected) in [(2, "1 hat, 2 mug"), (1, "1 hat, 1 mug")] {
        let key = cart("k");
        let (mut cluster, [a, b, c]) = nine(&key);
        cluster.save(a, &cart("{k}other"), add("pen", 1));
        cluster.kill(c);
        cluster.run_for(seconds(10));
        cluster.hold(move |item| item.to == c && item.is_background());
        cluster.start(c);
        cluster.run_for(seconds(3));
        cluster.save(a, &key, keyed(0, "hat"));
        cluster.run_for(millis(100));
        cluster.hold(move |item| [a, b].contains(&item.from) && item.may_bring_write());
        cluster.begin(a, &key, keyed(1, "mug"));
        cluster.begin(b, &key, keyed(at_b, "mug"));
        cluster.run_for(millis(20));
        let read = cluster.read(c, &key);
        assert_eq!(cluster.says(read), expected);
        let took = cluster.operation(read).end - cluster.operation(read).start;
        assert!(took < 35_000_000, "it took {took} ns");
        cluster.release();
        cluster.finish();
    }
}

/// The large side has its attempt on two disks, so its readers push nothing ahead.
#[test]
fn a_read_of_a_settled_copy_counts_once_the_retry_that_its_voter_has() {
    let (key, mut cluster) = (cart("k"), cluster_of(1));
    cluster.isolate(&[B]);
    cluster.save(A, &key, keyed(1, "mug"));
    cluster.save(B, &key, on_one_node(keyed(1, "mug")));
    cluster.run_for(seconds(8));
    cluster.hold(|item| item.perhaps().carries_write() || item.answers_pull());
    cluster.mend_all();
    cluster.run_for(seconds(3));
    assert_eq!(cluster.shows(A, &key), "1 mug");
    cluster.release();
    cluster.finish();
}
