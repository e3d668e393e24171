//! A move stops halfway, its line is moved back on any terms, and then both are repeated.

#[expect(dead_code, reason = "other tests use the rest")]
mod cart;

use cartwheel_causal::{Attempt, Carts, Receiver, Row, Step, Terms};

use self::cart::{Cart, add, set};

/// Two carts, of which the first has two mugs.
struct World {
    carts: [Row; 2],
    attempts: u64,
}

impl World {
    fn new(is_set: bool) -> Self {
        let mugs = if is_set { set("mug", 2) } else { add("mug", 2) };
        let first = Cart::default().write(1, &Row::default(), &[mugs]);
        Self {
            carts: [first, Row::default()],
            attempts: 0,
        }
    }

    fn merge(&mut self, from: usize, terms: &Terms, key: &[u8], stops: bool) {
        self.attempts += 1;
        let (source, to) = (&[from as u8], 1 - from);
        let mut attempt = Attempt::new(&[to as u8], source, Some(key), self.attempts << 40);
        (attempt.terms, attempt.sends_every_line) = (terms.clone(), true);
        attempt.takes_latecomers = true;
        loop {
            let (guest, shown) = (self.carts[from].clone(), self.carts[to].clone());
            let cart = Receiver {
                shown,
                ..Receiver::default()
            };
            match attempt.next_into(&cart, &guest, &Row::default()) {
                Step::Claim(claim) => self.carts[from] = guest.merge(&claim),
                Step::Yield => panic!("there is no rival"),
                Step::Move { graft, clearing } => {
                    let (guest, shopper) = (&guest, &cart.shown);
                    let carts = Carts {
                        source,
                        guest,
                        shopper,
                    };
                    self.carts[to] = shopper.merge(&terms.sending(&graft, carts));
                    if !stops {
                        self.carts[from] = guest.merge(&clearing);
                    }
                    return;
                }
            }
        }
    }

    fn mugs(&self) -> u64 {
        self.carts.iter().map(|it| it.quantity(b"mug")).sum()
    }
}

/// A sum, `max` and `plain`.
fn all_terms() -> [Terms; 3] {
    let mut all = <[Terms; 3]>::default();
    all[1].takes_larger = true;
    all[2].plain.insert(b"mug"[..].into());
    all
}

#[test]
fn no_line_is_lost_whichever_is_finished_first() {
    let all = all_terms();
    for (there, back) in all.iter().flat_map(|a| all.iter().map(move |b| (a, b))) {
        for choices in 0..16 {
            let [is_set, stops_too, is_back_first, has_new_keys] =
                [0, 1, 2, 3].map(|bit| choices >> bit & 1 == 1);
            let mut world = World::new(is_set);
            world.merge(0, there, b"first", true);
            world.merge(1, back, b"first", stops_too);
            let key: &[u8] = if has_new_keys { b"next" } else { b"first" };
            for from in [is_back_first, !is_back_first].map(usize::from) {
                world.merge(from, [there, back][from], key, false);
                assert!(world.mugs() >= 2, "{there:?}, then {back:?}: {choices:04b}");
            }
        }
    }
}

/// An open bug of `docs/known-issues.md`.
mod known_issues {
    use super::*;

    #[test]
    #[should_panic = "the copy has both"]
    fn a_plain_number_that_is_half_moved_and_added_back_counts_once() {
        let ([sum, _, plain], mut world) = (all_terms(), World::new(true));
        world.merge(0, &plain, b"first", true);
        world.merge(1, &sum, b"first", false);
        world.merge(0, &plain, b"first", false);
        assert_eq!(world.mugs(), 2, "the copy has both");
    }
}
