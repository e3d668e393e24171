//! What idempotency keys cost the reads of a cart in a cut.

use cartwheel_checker::Write;
use cartwheel_sim::{add, cart, seconds};

use super::cluster_of;
use crate::receipt_costs::bytes_sent;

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
