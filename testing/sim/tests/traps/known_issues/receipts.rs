//! What idempotency keys cost the reads of a cart, in a cut and at its heal.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_sim::{Cluster, add, cart, millis, seconds};

use super::{A, C, add_alone, cluster_of};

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
#[should_panic = "each read fetches the receipts again"]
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

#[test]
#[should_panic = "each read compares the receipts again"]
fn reads_at_a_heal_compare_a_carts_idempotency_keys_once() {
    let [one, many] = [1, 10].map(|reads| {
        let (key, mut cluster) = (cart("k"), cluster_of(1));
        cluster.isolate(&[C]);
        for number in 0..1000 {
            for (side, id) in [(A, number), (C, 1000 + number)] {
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
    });
    assert!(
        many < 2 * one,
        "each read compares the receipts again: {many} bytes for ten, and {one} for one"
    );
}
