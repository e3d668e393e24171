//! What idempotency keys cost the reads of a cart, in a cut and at its heal.

use std::cell::Cell;
use std::rc::Rc;

use cartwheel_checker::{Read, Request, Write};
use cartwheel_sim::{Cluster, Host, cart, millis, seconds};

use crate::known_issues::{add_alone, cluster_of};

const A: Host = 0;
const C: Host = 2;

/// The bytes that requests make nodes send each other during `work`.
pub fn bytes_sent(cluster: &mut Cluster, work: impl FnOnce(&mut Cluster)) -> usize {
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
