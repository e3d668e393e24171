//! A move stops halfway, its line is moved back on any terms, and then both are repeated.

#[expect(dead_code, reason = "other tests use the rest")]
mod cart;

use cartwheel_causal::{Attempt, Carts, Plan, Receiver, Row, Step, Terms};
use proptest::collection::vec;
use proptest::prelude::*;

use self::cart::{Cart, add, set};

/// Three carts, of which the first has two mugs.
struct World {
    carts: [Row; 3],
    attempts: u64,
}

impl World {
    fn new(is_set: bool) -> Self {
        let mugs = if is_set { set("mug", 2) } else { add("mug", 2) };
        let first = Cart::default().write(1, &Row::default(), &[mugs]);
        Self {
            carts: [first, Row::default(), Row::default()],
            attempts: 0,
        }
    }

    fn merge(&mut self, from: usize, terms: &Terms, key: &[u8], stops: bool) {
        let has_run = self.merge_between([from, 1 - from], terms, key, stops);
        assert!(has_run, "there is no rival");
    }

    /// Says whether it got past its rivals.
    fn merge_between(
        &mut self,
        [from, to]: [usize; 2],
        terms: &Terms,
        key: &[u8],
        stops: bool,
    ) -> bool {
        let attempt = self.begin([from, to], terms, Some(key));
        self.run(attempt, [from, to], stops)
    }

    /// Finishes the stopped merges out of a cart, as the sweep does.
    fn sweep(&mut self, from: usize) {
        for merge in self.carts[from].unfinished_merges() {
            let to = merge.cart[0].into();
            let mut attempt = self.begin([from, to], &merge.terms, None);
            attempt.finishes(&merge);
            self.run(attempt, [from, to], false);
        }
    }

    fn begin(&mut self, [from, to]: [usize; 2], terms: &Terms, key: Option<&[u8]>) -> Attempt {
        self.attempts += 1;
        let mut attempt = Attempt::new(&[to as u8], &[from as u8], key, self.attempts << 40);
        (attempt.terms, attempt.sends_every_line) = (terms.clone(), true);
        (attempt.takes_latecomers, attempt.names_its_cart) = (true, true);
        attempt
    }

    fn run(&mut self, mut attempt: Attempt, [from, to]: [usize; 2], stops: bool) -> bool {
        let (source, terms) = (&[from as u8], attempt.terms.clone());
        loop {
            let (guest, shown) = (self.carts[from].clone(), self.carts[to].clone());
            let cart = Receiver {
                shown,
                ..Receiver::default()
            };
            match attempt.next_into(&cart, &guest, &Row::default()) {
                Step::Claim(claim) => self.carts[from] = guest.merge(&claim),
                Step::Yield => {
                    self.carts[from] = guest.merge(&attempt.withdrawal());
                    return false;
                }
                Step::Move { graft, clearing } => {
                    let shopper = &cart.shown;
                    let carts = Carts {
                        source,
                        guest: &attempt.claimed_in(&guest),
                        shopper,
                    };
                    self.carts[to] = shopper.merge(&terms.sending(&graft, carts));
                    if !stops {
                        self.carts[from] = guest.merge(&clearing);
                    }
                    return true;
                }
            }
        }
    }

    fn lower(&mut self, by: u32) {
        let seen = &self.carts[0];
        let lowering = seen.lowering(&Plan::default(), b"mug", by).unwrap();
        self.carts[0] = seen.merge(&Cart::default().write(2, seen, &[lowering.change]));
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

#[test]
fn a_plain_number_that_is_half_moved_and_added_back_counts_once() {
    let ([sum, _, plain], mut world) = (all_terms(), World::new(true));
    world.merge(0, &plain, b"first", true);
    world.merge(1, &sum, b"first", false);
    world.merge(0, &plain, b"first", false);
    assert_eq!(world.mugs(), 2, "the copy has both");
}

#[test]
fn a_plain_number_that_is_lowered_while_it_shows_both_copies_moves_as_it_shows() {
    let ([sum, _, plain], mut world) = (all_terms(), World::new(true));
    world.merge(0, &plain, b"first", true);
    world.merge(1, &sum, b"first", false);
    world.lower(1);
    world.merge(0, &plain, b"first", false);
    assert_eq!(world.mugs(), 3);
}

#[test]
fn a_line_that_a_retry_has_left_with_the_guest_outlasts_the_next_merge() {
    let ([sum, ..], mut world) = (all_terms(), World::new(false));
    world.merge(0, &sum, b"first", true);
    world.merge(1, &sum, b"first", false);
    world.lower(2);
    for key in [&b"first"[..], b"next"] {
        world.merge(0, &sum, key, false);
        assert_eq!(world.mugs(), 2);
    }
}

#[test]
fn a_retry_leaves_what_a_plain_field_has_gained_since_it_was_copied() {
    let [.., plain] = all_terms();
    for (later, stalls) in [add("mug", 8), set("mug", 8)]
        .into_iter()
        .flat_map(|it| [(it.clone(), false), (it, true)])
    {
        let mut world = World::new(true);
        world.merge(0, &plain, b"first", true);
        let seen = &world.carts[0];
        world.carts[0] = seen.merge(&Cart::default().write(2, seen, &[later]));
        // Another retry stops once it has claimed the whole line.
        let mut stalled = world.begin([0, 1], &plain, Some(b"first"));
        while stalls && !stalled.has_claimed() {
            if let Step::Claim(claim) = stalled.next(&world.carts[0], &Row::default()) {
                world.carts[0] = world.carts[0].merge(&claim);
            }
        }
        world.merge(0, &plain, b"first", false);
        assert_eq!(
            world.carts.each_ref().map(|it| it.quantity(b"mug")),
            [8, 2, 0]
        );
        assert!(!world.carts[0].has_claims());
    }
}

proptest! {
    #![proptest_config(ProptestConfig::with_cases(10_000))]

    /// Merges that stop are retried or swept at the end, in any order.
    #[test]
    fn a_line_counts_once_however_it_goes_round_three_carts(
        is_set: bool,
        merges in vec((0..3usize, 1..3usize, 0..3usize, prop::bool::weighted(0.7), any::<bool>()), 1..9),
        order in Just(Vec::from_iter(0..8usize)).prop_shuffle(),
    ) {
        let (all, mut world) = (all_terms(), World::new(is_set));
        let stopped = order.into_iter().filter(|it| merges.get(*it).is_some_and(|it| it.3));
        for (place, is_again) in (0..merges.len()).map(|it| (it, false)).chain(stopped.map(|it| (it, true))) {
            let (from, step, terms, stops, is_swept) = merges[place];
            match is_again && is_swept {
                true => world.sweep(from),
                false => _ = world.merge_between([from, (from + step) % 3], &all[terms], &[place as u8], stops && !is_again),
            }
            prop_assert!(world.mugs() >= 2);
        }
        prop_assert_eq!(world.mugs(), 2);
    }
}
