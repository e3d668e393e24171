//! What idempotency keys cost the reads of a cart at a heal.

use crate::receipt_costs::bytes_of_reads_at_a_heal;

#[test]
#[should_panic = "it waits for every receipt"]
fn a_carts_first_read_at_a_heal_costs_no_more_after_a_longer_cut() {
    let [short, long] = [600, 2400].map(|adds| bytes_of_reads_at_a_heal(adds, 1));
    assert!(
        long < 2 * short,
        "it waits for every receipt: {long} bytes, against {short}"
    );
}
