//! What a cart keeps of its checkouts, for the change feed.

use super::*;

impl Shop {
    /// Once the copies have had time to agree.
    fn was_checked_out(&mut self, key: &str) -> Option<bool> {
        self.cluster.run_for(seconds(2));
        read(&mut self.cluster, 0, key).decoded.was_checked_out()
    }
}

#[test]
fn a_cart_that_two_checkouts_empty_between_them_was_checked_out() {
    let mut shop = Shop::open();
    for schedule in schedules([CHECKOUT_STEPS, CHECKOUT_STEPS, 0]) {
        let [key, _] = shop.carts();
        shop.add(&key, "pen", 1);
        let orders = [(1, b"mug"), (2, b"pen")].map(|(number, item)| {
            let mut order = checkout(&key, number);
            order.selection.items = Some([item[..].into()].into());
            order
        });
        let cluster = &RefCell::new(&mut shop.cluster);
        let [a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        let one = Errand::new(orders[0].run(&a, shop.races << 40));
        let other = Errand::new(orders[1].run(&b, shop.races << 24));
        race(one, other, schedule);
        assert_eq!(shop.was_checked_out(&key), Some(true), "{schedule:?}");
    }
}

#[test]
fn a_sale_outlasts_its_records_in_forty_bytes_but_not_the_next_line() {
    let mut shop = Shop::open();
    let (owner, key) = (shop.hosts[0], "any");
    shop.add(key, "mug", 1);
    shop.check_out(owner, &checkout(key, 1));
    shop.cluster.run_for(seconds(500));
    assert_eq!(shop.was_checked_out(key), Some(true));
    let hash = shop.cluster.layout().hash_of(&cart(key));
    let bytes = shop.cluster.bytes_in_entries_with(owner, &hash);
    assert!(bytes <= 40, "it has left {bytes} bytes");
    shop.add(key, "pen", 1);
    assert_eq!(shop.was_checked_out(key), Some(false));
}
