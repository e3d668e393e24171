//! A checkout or a merge that is cut off between two steps finishes, or says that it may take effect. A strict one is never degraded.

use std::cell::RefCell;

use cartwheel_causal::{Change, Terms};
use cartwheel_sim::{Host, cart};

use super::{CHECKOUT_STEPS, Shop, merge, sold, strict};
use crate::merge_races::{Door, Errand, Refused, STEPS, run};
use crate::merges::{read, save};
use crate::neighbours;
use crate::renewals::heal;

impl Shop {
    /// Runs a request through the first host, whose data center is cut off after so many steps.
    fn cut_after<T>(
        &mut self,
        steps: usize,
        request: impl AsyncFnOnce(&Door) -> Result<T, Refused>,
    ) -> Result<T, Refused> {
        let host = self.hosts[0];
        let side: [Host; 2] = neighbours(&self.cluster, host);
        let cluster = &RefCell::new(&mut self.cluster);
        let door = Door::new(cluster, host);
        let mut errand = Errand::new(request(&door));
        errand.advance(steps);
        cluster.borrow_mut().isolate(&[host, side[0], side[1]]);
        errand.advance(usize::MAX);
        errand.outcome.expect("it has ended")
    }
}

#[test]
fn a_strict_checkout_that_is_cut_off_fails_and_its_retry_settles_it() {
    let (mut shop, mut winners) = (Shop::open(), [0; 2]);
    for (steps, rival) in (0..=CHECKOUT_STEPS).flat_map(|it| [(it, 1), (it, 9)]) {
        let [key, _] = shop.carts();
        let (order, random) = (strict(&key, 7), shop.races << 40);
        let first = shop.cut_after(steps, async |door| order.run(door, random).await);
        let second = sold(&shop.check_out(shop.hosts[1], &strict(&key, rival)));
        heal(&mut shop.cluster);
        let first = match first {
            Ok(taken) => sold(&taken.found),
            Err(Refused::Wholly) => 0,
            Err(Refused::HalfDone) => sold(&shop.check_out(shop.hosts[0], &order)),
        };
        winners[usize::from(first > 0)] += 1;
        assert_eq!((first + second, &*shop.shown(&key)), (4, ""), "{steps}");
    }
    assert!(winners.iter().all(|it| *it >= 4), "{winners:?}");
}

#[test]
fn a_strict_merge_that_is_cut_off_has_moved_nothing_if_it_says_so() {
    let (mut shop, mut outcomes) = (Shop::open(), [0; 3]);
    for steps in 0..=STEPS {
        let keys = shop.carts();
        let (login, random) = (merge(&keys, Terms::default()), shop.races << 40);
        let first = shop.cut_after(steps, async |door| login.run(door, random).await);
        let sold = sold(&shop.check_out(shop.hosts[1], &strict(&keys[0], 7)));
        heal(&mut shop.cluster);
        match first {
            Ok(merged) => {
                assert!(!merged.degraded && sold == 0, "{steps}");
                outcomes[0] += 1;
            }
            Err(Refused::Wholly) => {
                assert_eq!(sold, 4, "{steps}");
                outcomes[1] += 1;
            }
            Err(Refused::HalfDone) => {
                assert!(!run(&mut shop.cluster, 0, &login).unwrap().degraded);
                outcomes[2] += 1;
            }
        }
        let hers = if sold == 0 { "4 mug" } else { "" };
        assert_eq!(keys.map(|it| shop.shown(&it)), ["", hers], "{steps}");
    }
    assert!(outcomes.iter().all(|it| *it > 0), "{outcomes:?}");
}

/// Its client leaves once its claim is accepted. A checkout has finished the merge by then, or has not.
#[test]
fn a_merge_that_another_has_finished_does_not_say_that_it_moved_nothing() {
    for is_finished in [false, true] {
        let mut shop = Shop::open();
        let keys = shop.carts();
        let login = merge(&keys, Terms::default());
        let cluster = &RefCell::new(&mut shop.cluster);
        let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        a.stays_for = Some(2.into());
        let mut merging = Errand::new(login.run(&a, 1 << 40));
        merging.advance(4);
        if is_finished {
            let order = strict(&keys[0], 7);
            let taken = Errand::new(order.run(&b, 2 << 40)).finish();
            assert_eq!(sold(&taken.unwrap().found), 0);
        }
        merging.advance(usize::MAX);
        let is_half_done = matches!(merging.outcome.unwrap().err().unwrap(), Refused::HalfDone);
        assert_eq!(is_half_done, is_finished);
    }
}

#[test]
fn a_checkout_beside_a_removal_in_another_data_center_is_not_degraded() {
    let (mut shop, mut sales) = (Shop::open(), [0; 2]);
    for (steps, is_strict) in (0..=CHECKOUT_STEPS).flat_map(|it| [(it, false), (it, true)]) {
        let [key, _] = shop.carts();
        shop.add(&key, "pen", 1);
        let mut order = strict(&key, 7);
        order.read.strict = is_strict;
        let seen = read(&mut shop.cluster, 0, &key);
        let cluster = &RefCell::new(&mut shop.cluster);
        let [mut a, b, _] = shop.hosts.map(|host| Door::new(cluster, host));
        a.is_behind = true;
        let mut taking = Errand::new(order.run(&a, shop.races << 40));
        taking.advance(steps);
        let field = b"pen"[..].into();
        let removal = Change::Remove { field };
        save(
            &mut cluster.borrow_mut(),
            b.host,
            cart(&key),
            Some(&seen),
            removal,
        );
        let found = taking.finish().unwrap().found;
        assert_eq!(sold(&found), 4, "{steps}");
        sales[found.decoded.quantity(b"pen") as usize] += 1;
    }
    assert!(sales.iter().all(|it| *it > 0), "{sales:?}");
}
