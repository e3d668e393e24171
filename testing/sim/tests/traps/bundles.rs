//! The sets of a request with text show together.

use cartwheel_checker::Change;
use cartwheel_sim::{add, cart, seconds, set};

use crate::three;

#[test]
fn a_price_shows_with_the_shipping_that_was_set_with_it() {
    let (key, (mut cluster, [a, b, _])) = (cart("k"), three());
    cluster.save(a, &key, add("mug", 1));
    let seen = cluster.read(a, &key);
    for (host, shipping, cents) in [(a, "express", 1500), (b, "standard", 300)] {
        let mut write = set(seen, "cents", cents);
        (write.changes).push(Change::Assign("ship".into(), shipping.into()));
        cluster.save(host, &key, write);
        cluster.run_for(seconds(1));
    }
    cluster.finish();
    assert!(cluster.shows(a, &key).starts_with("300 cents"));
}
