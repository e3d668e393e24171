//! A model of merging a guest's cart. It tries every order of the steps of some attempts and of the guest's own edits.
//! In every state on the way it lets the attempts stop for good, has the shop retry, and looks at the carts.

mod cart;

use std::collections::{HashMap, HashSet};
use std::hash::{BuildHasher, BuildHasherDefault, DefaultHasher};

use cartwheel_causal::{Attempt, Carts, Change, Receiver, Row, Span, Step, Value};

use self::cart::{Cart, add, remove, set};

const GUEST: &[u8] = b"guest";
const ADA: usize = 0;
const BOB: usize = 1;

fn read(cart: &Row) -> Receiver {
    Receiver {
        shown: cart.clone(),
        ..Receiver::default()
    }
}

/// What an attempt does next.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
enum Next {
    Read,
    Claim(Row),
    /// And whether an edit was still to come.
    Graft(Row, Row, bool),
    Clear(Row),
    Withdraw,
    Ended,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash)]
struct Login {
    shopper: usize,
    key: Option<&'static [u8]>,
    attempt: Attempt,
    next: Next,
}

#[derive(Debug, Clone, Default, PartialEq, Eq, Hash)]
struct World {
    guest: Row,
    shoppers: [Row; 2],
    logins: Vec<Login>,
    /// The guest's edits that are yet to come, the last first.
    edits: Vec<Change>,
    /// An attempt has saved a graft that it had worked out before the guest's last edit.
    has_overtaken: bool,
    /// The lines that the guest first wrote after an attempt had been answered.
    late: Vec<Vec<u8>>,
    is_answered: bool,
    is_below_level_13: bool,
}

impl World {
    fn with_guest(changes: &[Change]) -> Self {
        let mut world = Self::default();
        world.write(1, changes);
        world
    }

    /// The guest's write, with the context of all that is in the cart.
    fn write(&mut self, actor: u64, changes: &[Change]) {
        let mut cart = Cart::default();
        cart.row = self.guest.clone();
        let delta = cart.write(actor, &self.guest, changes);
        self.guest = self.guest.merge(&delta);
    }

    fn begin(&mut self, shopper: usize, key: Option<&'static [u8]>) -> usize {
        let random = (self.logins.len() as u64 + 1) << 40;
        let mut attempt = Attempt::new(&[shopper as u8], GUEST, key, random);
        attempt.sends_every_line = !self.is_below_level_13;
        self.logins.push(Login {
            shopper,
            key,
            attempt,
            next: Next::Read,
        });
        self.logins.len() - 1
    }

    fn step(&mut self, login: usize) {
        let login = &mut self.logins[login];
        let (guest, shopper) = (&mut self.guest, &mut self.shoppers[login.shopper]);
        login.next = match &login.next {
            Next::Read => match login
                .attempt
                .next_into(&read(shopper), guest, &Row::default())
            {
                Step::Claim(claim) => Next::Claim(claim),
                Step::Move {
                    mut graft,
                    clearing,
                } => {
                    let carts = Carts {
                        source: GUEST,
                        guest,
                        shopper,
                    };
                    if login.attempt.sends_every_line {
                        graft = login.attempt.terms.sending(&graft, carts);
                    }
                    Next::Graft(graft, clearing, !self.edits.is_empty())
                }
                Step::Yield => Next::Withdraw,
            },
            Next::Claim(claim) => {
                *guest = guest.merge(claim);
                Next::Read
            }
            Next::Graft(graft, clearing, is_first) => {
                self.has_overtaken |= is_first;
                *shopper = shopper.merge(graft);
                Next::Clear(clearing.clone())
            }
            Next::Clear(clearing) => {
                *guest = guest.merge(clearing);
                self.is_answered = true;
                Next::Ended
            }
            Next::Withdraw => {
                *guest = guest.merge(&login.attempt.withdrawal());
                Next::Ended
            }
            Next::Ended => Next::Ended,
        };
    }

    fn merge(&mut self, shopper: usize, key: Option<&'static [u8]>) {
        let login = self.begin(shopper, key);
        while self.logins[login].next != Next::Ended {
            self.step(login);
        }
    }

    /// An attempt that has saved its graft, and goes no further.
    fn merge_halfway(&mut self, shopper: usize) {
        let login = self.begin(shopper, None);
        while !matches!(self.logins[login].next, Next::Clear(..)) {
            self.step(login);
        }
    }

    /// An attempt that has worked out its graft, and stops before or after it saves that.
    fn merge_and_stop(&mut self, saves_graft: bool) {
        let login = self.begin(ADA, None);
        while !matches!(self.logins[login].next, Next::Graft(..)) {
            self.step(login);
        }
        if saves_graft {
            self.step(login);
        }
    }

    /// The world after each login has been retried. One may have to wait for another's retry, so there are two rounds.
    fn retried(&self) -> Self {
        let mut world = self.clone();
        for login in self.logins.iter().chain(&self.logins) {
            world.merge(login.shopper, login.key);
        }
        world.logins = Vec::new();
        world
    }

    /// Stands for a state that has been checked. Among a billion states, the odds that two share one are under 2^-68.
    fn fingerprint(&self) -> [u64; 2] {
        [0, 1].map(|half| BuildHasherDefault::<DefaultHasher>::new().hash_one((half, self)))
    }

    /// Checks the retried world of every state that can be reached.
    fn explore(self, check: impl Fn(&Self, &Self)) {
        let (mut seen, mut waiting) = (HashSet::new(), vec![self]);
        let mut retried = HashMap::new();
        while let Some(world) = waiting.pop() {
            if !seen.insert(world.fingerprint()) {
                continue;
            }
            // Retries are new attempts, so what they do depends on the carts alone.
            let carts = (world.guest.clone(), world.shoppers.clone());
            check(
                &world,
                retried.entry(carts).or_insert_with(|| world.retried()),
            );
            for login in 0..world.logins.len() {
                let mut next = world.clone();
                next.step(login);
                waiting.push(next);
            }
            let mut next = world;
            if let Some(edit) = next.edits.pop() {
                if let (Change::Add { field, .. }, true) = (&edit, next.is_answered) {
                    next.late.push(field.to_vec());
                }
                next.write(2, &[edit]);
                waiting.push(next);
            }
        }
    }

    fn moved(&self, item: &str) -> u64 {
        let carts = self.shoppers.iter();
        carts.map(|cart| cart.quantity(item.as_bytes())).sum()
    }
}

#[test]
fn whatever_the_guest_does_meanwhile_each_line_ends_up_once_in_one_cart() {
    let lower = |world: &World| {
        let lowering = world.guest.lowering(&Default::default(), b"mug", 1);
        lowering.unwrap().change
    };
    for other in [ADA, BOB] {
        for first in [add("mug", 2), set("mug", 2)] {
            let start = World::with_guest(&[first, add("pen", 1), set("note", "gift")]);
            for (edit, mugs) in [(remove("mug"), 0), (set("mug", 3), 3), (lower(&start), 1)] {
                let is_set = matches!(edit, Change::Set { .. });
                let mut world = start.clone();
                world.edits = vec![edit];
                world.begin(ADA, None);
                world.begin(other, None);
                world.explore(|before, after| {
                    let notes = after.shoppers.iter().filter(|cart| cart.has_line(b"note"));
                    assert_eq!(notes.count() as u64, after.moved("pen"), "{before:#?}");
                    assert!(after.moved("pen") <= 1, "{before:#?}");
                    assert_eq!(after.moved("pen"), 1, "{before:#?}");
                    assert_eq!(after.guest.lines().count(), 0, "{before:#?}");
                    // An edit that a merge overtook is an edit of the emptied cart.
                    let overtaken = if is_set { 2 + mugs } else { 2 };
                    let due = match (before.edits.is_empty(), before.has_overtaken) {
                        (false, _) => 2,
                        (true, false) => mugs,
                        (true, true) => overtaken,
                    };
                    assert_eq!(after.moved("mug"), due, "{before:#?}");
                });
            }
        }
    }
}

#[test]
fn no_attempt_takes_back_what_another_has_moved() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    world.edits = vec![add("mug", 1)];
    (0..3).for_each(|_| _ = world.begin(ADA, None));
    world.explore(|before, after| {
        let mugs = 3 - before.edits.len() as u64;
        assert_eq!(after.moved("mug"), mugs, "{before:#?}");
        assert_eq!(after.guest.lines().count(), 0, "{before:#?}");
    });
}

#[test]
fn attempts_with_one_key_leave_what_was_added_after_one_of_them_was_answered() {
    for start in [&[add("mug", 2)][..], &[]] {
        let mut world = World::with_guest(start);
        world.edits = vec![add("tea", 1), add("pen", 1)];
        (0..2).for_each(|_| _ = world.begin(ADA, Some(b"login")));
        world.explore(|before, after| {
            for item in &before.late {
                assert_eq!(after.guest.quantity(item), 1, "{before:#?}");
            }
            for item in ["pen", "tea"].iter().take(2 - before.edits.len()) {
                let left = after.guest.quantity(item.as_bytes());
                assert_eq!(after.moved(item) + left, 1, "{before:#?}");
            }
            assert_eq!(after.moved("mug"), 2 * start.len() as u64, "{before:#?}");
        });
    }
}

/// One attempt has read one twin of a retried add, and the other twin arrives before the next attempt reads.
#[test]
fn twins_count_once_whichever_of_them_an_attempt_has_read() {
    let twins = [1, 2].map(|actor| Cart::default().write(actor, &Row::default(), &[add("mug", 2)]));
    let spans = twins
        .each_ref()
        .map(|twin| Vec::<Span>::from_iter(twin.live_spans()));
    let both = twins[0]
        .merge(&twins[1])
        .merge(&Row::aliasing(&[&spans[0], &spans[1]]));
    for twin in twins {
        for (steps, is_below_level_13) in (0..=4).flat_map(|it| [(it, false), (it, true)]) {
            let mut world = World {
                guest: twin.clone(),
                is_below_level_13,
                ..World::default()
            };
            let first = world.begin(ADA, None);
            (0..steps).for_each(|_| world.step(first));
            world.guest = world.guest.merge(&both);
            world.begin(ADA, None);
            world.explore(|before, after| assert_eq!(after.moved("mug"), 2, "{before:#?}"));
        }
    }
}

/// The first attempt brought the later twin, or was made below level 13 and ended that.
#[test]
fn an_alias_takes_no_line_that_a_stopped_merge_has_left_in_neither_twin() {
    let twins = [1, 2].map(|actor| Cart::default().write(actor, &Row::default(), &[add("mug", 2)]));
    let [one, other] = (twins.each_ref()).map(|it| Vec::<Span>::from_iter(it.live_spans()));
    let both = (twins[0].merge(&twins[1])).merge(&Row::aliasing(&[&one, &other]));
    for (guest, is_removed) in [(&twins[0], true), (&twins[1], true), (&both, false)] {
        let mut world = World {
            guest: guest.clone(),
            is_below_level_13: !is_removed,
            ..World::default()
        };
        world.merge_halfway(ADA);
        if is_removed {
            world.shoppers[ADA] = world.shoppers[ADA].seen();
        }
        (world.guest, world.is_below_level_13) = (world.guest.merge(&both), false);
        world.merge(ADA, Some(b"again"));
        assert!(world.moved("mug") >= 2, "{world:#?}");
    }
}

#[test]
fn attempts_that_have_each_claimed_another_twin_bring_one() {
    let twins = [1, 2].map(|actor| Cart::default().write(actor, &Row::default(), &[add("mug", 2)]));
    let [one, other] = (twins.each_ref()).map(|it| Vec::<Span>::from_iter(it.live_spans()));
    let (mut world, mut both) = (World::default(), Row::aliasing(&[&one, &other]));
    for twin in twins {
        both = both.merge(&twin);
        world.guest = twin;
        let login = world.begin(ADA, Some(b"login"));
        world.step(login);
    }
    world.guest = both;
    while world.logins.iter().any(|it| it.next != Next::Ended) {
        (0..2).for_each(|login| world.step(login));
    }
    assert_eq!(world.moved("mug"), 2);
}

/// Each quantity that was grafted stays, and the next counts as later.
#[test]
fn attempts_that_keep_failing_leave_few_claims_and_are_all_settled() {
    for (saves_graft, due) in [(false, 99), (true, 99 * 100 / 2)] {
        let mut world = World::with_guest(&[]);
        for mugs in 1..100 {
            world.write(2, &[set("mug", mugs)]);
            world.merge_and_stop(saves_graft);
            assert!(world.guest.live_spans().count() <= 1 + 32);
        }
        world.merge(ADA, None);
        assert_eq!(world.moved("mug"), due);
        assert_eq!(world.guest.lines().count(), 0);
    }
}

#[test]
fn a_lowering_that_an_attempt_reads_after_its_claim_is_heeded() {
    let mut world = World::with_guest(&[add("mug", 5)]);
    let (mut attempt, nothing) = (
        Attempt::new(&[ADA as u8], GUEST, None, 7 << 40),
        Row::default(),
    );
    for left in [4, 3] {
        let Step::Claim(claim) = attempt.next(&world.guest, &nothing) else {
            panic!("{left} mugs and one more are to be claimed");
        };
        world.guest = world.guest.merge(&claim);
        let lowering = world.guest.lowering(&Default::default(), b"mug", 1);
        world.write(2, &[lowering.unwrap().change]);
    }
    let graft = loop {
        match attempt.next(&world.guest, &nothing) {
            Step::Claim(claim) => world.guest = world.guest.merge(&claim),
            Step::Move { graft, .. } => break graft,
            Step::Yield => panic!("there is no rival"),
        }
    };
    assert_eq!(graft.quantity(b"mug"), 3);
}

/// Plays the `steps`, of which 0 is an attempt that stops, and merges. Gives what the guest had left, what the shopper then has,
/// and the sum of the negative quantities that the stopped attempts may have brought her.
fn stop_edit_and_merge(
    mut world: World,
    saves_graft: bool,
    steps: &[u32],
    edit: impl Fn(&mut World, u32),
) -> ([Option<i128>; 2], i128) {
    let mugs = |cart: &Row| cart.line(b"mug").and_then(|line| line.sum());
    let (mut given, mut debts) = (Row::default(), 0);
    for &step in steps {
        match step {
            0 => {
                world.merge_and_stop(saves_graft);
                debts += mugs(&world.guest).map_or(0, |it| it.min(0) * i128::from(saves_graft));
            }
            _ => edit(&mut world, step),
        }
        given = given.merge(&Row::killing(world.shoppers[ADA].live_spans()));
    }
    let left = mugs(&world.guest);
    world.merge(ADA, None);
    assert_eq!(world.guest.lines().count(), 0, "{steps:?}");
    let kept = Row::killing(world.shoppers[ADA].live_spans());
    assert!(kept.covers(&given), "a dot was taken back: {steps:?}");
    ([left, mugs(&world.shoppers[ADA])], debts)
}

/// Every history of five steps, in each of which the guest edits or an attempt stops.
#[test]
fn a_merge_that_is_retried_after_lowerings_brings_what_the_guest_has_left_and_takes_nothing_back() {
    for (start, saves_graft) in [add("mug", 4), set("mug", 4)]
        .iter()
        .flat_map(|it| [(it, false), (it, true)])
    {
        for history in 0..7u32.pow(5) {
            let world = World::with_guest(std::slice::from_ref(start));
            let steps = [5, 0, 1, 2, 3, 4].map(|place| history / 7u32.pow(place) % 7);
            let ([left, moved], debts) =
                stop_edit_and_merge(world, saves_graft, &steps, |world, step| {
                    let lower = |by| world.guest.lowering(&Default::default(), b"mug", by);
                    match step {
                        1..4 => world.write(step.into(), &[lower(2 * step - 1).unwrap().change]),
                        4 => world.write(2, &[set("mug", 3)]),
                        _ => world.write(u64::from(step) - 3, &[add("mug", step - 4)]),
                    }
                });
            let added = steps.iter().map(|it| [0, 0, 0, 0, 3, 1, 2][*it as usize]);
            let most = if saves_graft {
                Some(4 + added.sum::<i128>())
            } else {
                left
            };
            assert!(
                (left.map(|it| it + debts)..=most).contains(&moved),
                "{start:?} {steps:?}: {moved:?} for {left:?}"
            );
        }
    }
}

#[test]
fn a_merge_that_is_retried_brings_what_is_left_of_a_line_that_was_set_below_zero() {
    for (history, saves_graft) in (0..4u32.pow(6)).flat_map(|it| [(it, false), (it, true)]) {
        let world = World::with_guest(&[set("mug", -1)]);
        let steps = [0, 1, 2, 3, 4, 5].map(|place| history / 4u32.pow(place) % 4);
        let ([left, moved], _) = stop_edit_and_merge(world, saves_graft, &steps, |world, step| {
            let lowering = world.guest.lowering(&Default::default(), b"mug", 1);
            match step {
                1 => world.write(1, &[lowering.unwrap().change]),
                _ => world.write(u64::from(step) - 1, &[add("mug", 5 - step)]),
            }
        });
        // A lowering counts for nothing if its unit had been grafted.
        let idle = steps.iter().filter(|it| saves_graft && **it == 1).count();
        let most = left.map(|it| it + idle as i128);
        assert!(
            (left..=most).contains(&moved),
            "{steps:?}: {moved:?} for {left:?}"
        );
    }
}

/// A read shows an expired line as superseded, though a renewal may yet bring it back.
#[test]
fn a_line_that_is_hidden_by_expiry_is_neither_ended_nor_taken_back() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let hidden = world.guest.superseded_in(b"mug");
    world.merge_halfway(ADA);
    world.write(2, &[add("pen", 1)]);
    let stored = world.guest.clone();
    let mut attempt = Attempt::new(&[ADA as u8], GUEST, None, 7 << 40);
    let mut read = stored.merge(&hidden);
    for _ in ["proposed", "accepted"] {
        let Step::Claim(claim) = attempt.next(&read, &hidden.seen()) else {
            panic!("the pen is to be claimed");
        };
        read = read.merge(&claim);
    }
    let Step::Move { graft, clearing } = attempt.next(&read, &hidden.seen()) else {
        panic!("the pen is to be moved");
    };
    assert_eq!(graft.lines().count(), 1);
    assert_eq!(world.shoppers[ADA].merge(&graft).quantity(b"mug"), 2);
    assert_eq!(stored.merge(&clearing).quantity(b"mug"), 2);
}

/// The guest's new mug makes the hidden ones look as if a `set` had replaced them.
#[test]
fn a_hidden_line_is_not_taken_back_when_the_guest_adds_the_same_item_again() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let hidden = Row::killing(world.guest.live_spans());
    world.merge_halfway(ADA);
    world.write(2, &[add("mug", 1)]);
    let mut attempt = Attempt::new(&[ADA as u8], GUEST, None, 7 << 40);
    let (graft, clearing) = loop {
        match attempt.next(&world.guest.superseding_each(&hidden), &hidden) {
            Step::Claim(claim) => world.guest = world.guest.merge(&claim),
            Step::Move { graft, clearing } => break (graft, clearing),
            Step::Yield => panic!("there is no other cart"),
        }
    };
    world.guest = world.guest.merge(&clearing);
    world.shoppers[ADA] = world.shoppers[ADA].merge(&graft);
    // A renewal turns up, so nothing is hidden any more.
    assert_eq!(world.retried().moved("mug"), 3);
}

/// The first attempt has read one twin of a retried add. The guest then edits the line, having seen that twin or both.
#[test]
fn an_edit_of_twins_is_followed_unless_an_attempt_has_grafted_either() {
    let twins = [1, 3].map(|actor| Cart::default().write(actor, &Row::default(), &[add("mug", 2)]));
    let spans = twins
        .each_ref()
        .map(|twin| Vec::<Span>::from_iter(twin.live_spans()));
    let both = twins[0]
        .merge(&twins[1])
        .merge(&Row::aliasing(&[&spans[0], &spans[1]]));
    for edit in [remove("mug"), set("mug", 3), add("mug", 1)] {
        for twin in &twins {
            let stories = [(false, false), (true, false), (true, true)];
            for ((has_seen_both, second_stops), saves_graft) in
                stories.into_iter().flat_map(|it| [(it, false), (it, true)])
            {
                let mut world = World {
                    guest: twin.clone(),
                    ..World::default()
                };
                // So the removal does not empty the cart.
                world.write(2, &[add("pen", 1)]);
                world.merge_and_stop(saves_graft);
                if has_seen_both {
                    world.guest = world.guest.merge(&both);
                }
                if second_stops {
                    world.merge_and_stop(saves_graft);
                }
                world.logins.iter_mut().for_each(|it| it.next = Next::Ended);
                world.write(2, std::slice::from_ref(&edit));
                world.guest = world.guest.merge(&both);
                let mut guest = Cart::default();
                guest.row = world.guest.clone();
                let mugs = match guest.mugs() {
                    Some(Value::Number(mugs)) => mugs as u64,
                    _ => 0,
                };
                let stay = saves_graft && !matches!(edit, Change::Add { .. });
                let mugs = mugs + 2 * u64::from(stay);
                world.begin(ADA, None);
                world.explore(|before, after| {
                    let story = (&edit, has_seen_both, second_stops, saves_graft);
                    assert_eq!(after.moved("mug"), mugs, "{story:?} {before:#?}");
                });
            }
        }
    }
}

/// Each attempt has read before the other's claim was saved, and stops after its own.
#[test]
fn merges_for_two_shoppers_that_both_stopped_can_be_finished() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let logins = [ADA, BOB].map(|shopper| world.begin(shopper, None));
    (logins.iter().chain(&logins)).for_each(|login| world.step(*login));
    let moved = world.retried().moved("mug");
    assert_eq!(moved, 2, "the lines are stuck with the guest");
}

/// A unit that the guest adds meanwhile makes the claims differ. The third attempt outbids, or is outbid by, what the others leave.
#[test]
fn of_three_attempts_for_two_shoppers_one_moves_each_unit() {
    for (first, second) in [(ADA, BOB), (BOB, ADA)] {
        let mut world = World::with_guest(&[add("mug", 2)]);
        world.edits = vec![add("mug", 1)];
        _ = [first, first, second].map(|shopper| world.begin(shopper, None));
        world.explore(|before, after| {
            let mugs = 3 - before.edits.len() as u64;
            assert_eq!(after.moved("mug"), mugs, "{before:#?}");
            assert_eq!(after.guest.lines().count(), 0, "{before:#?}");
        });
    }
}

#[test]
fn no_number_of_failed_attempts_lets_another_shopper_have_what_they_moved() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    for _ in 0..70 {
        world.merge_halfway(ADA);
        world.merge(BOB, None);
        assert!(!world.shoppers[BOB].has_line(b"mug"));
    }
}

/// Both claims are accepted, and only the higher may have gone ahead. The claim that takes the place of many must not lose that.
#[test]
fn a_rival_that_was_outbid_stays_so_after_any_number_of_failed_attempts() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    let [bob, ada] = [BOB, ADA].map(|shopper| world.begin(shopper, None));
    for login in [bob, bob, bob, ada, ada, ada, bob, ada] {
        world.step(login);
    }
    for _ in 0..70 {
        let login = world.begin(ADA, None);
        while !matches!(world.logins[login].next, Next::Clear(..) | Next::Ended) {
            world.step(login);
        }
    }
    let after = world.retried();
    assert_eq!(
        after.guest.lines().count(),
        0,
        "the merge cannot be finished"
    );
    assert_eq!(after.moved("mug"), 2);
}

/// The shop tidies up after the login, with the context that it had before. No node can tell that from a removal which was
/// made first, and whose every copy was out of reach.
#[test]
fn a_removal_that_reaches_the_guests_cart_after_a_merge_takes_nothing_from_the_shopper() {
    for edit in [remove("mug"), Change::Clear] {
        let mut world = World::with_guest(&[add("mug", 2)]);
        let late = Cart::default().write(2, &world.guest, &[edit]);
        world.merge(ADA, None);
        world.guest = world.guest.merge(&late);
        world.merge(ADA, None);
        assert_eq!(world.moved("mug"), 2, "the shopper has lost a line");
    }
}

/// The merge may have been answered, with its last write on nodes that neither the clear nor the next merge reaches.
#[test]
fn a_clear_takes_nothing_back_from_a_merge_that_has_left_its_claim() {
    let mut world = World::with_guest(&[add("mug", 2)]);
    world.merge_halfway(ADA);
    world.write(2, &[Change::Clear]);
    assert_eq!(world.retried().moved("mug"), 2);
}

/// The mugs were in both carts, and the shopper has removed hers.
fn with_the_copy_removed() -> World {
    let mut world = World::with_guest(&[add("mug", 2), add("pen", 1)]);
    world.merge_halfway(ADA);
    let ada = &mut world.shoppers[ADA];
    *ada = ada.merge(&Cart::default().write(3, ada, &[remove("mug")]));
    world
}

#[test]
fn a_new_merge_brings_a_line_whose_first_copy_was_removed() {
    let mut world = with_the_copy_removed();
    world.merge(ADA, Some(b"again"));
    assert_eq!([world.moved("mug"), world.moved("pen")], [2, 1]);
    assert_eq!(world.guest.lines().count(), 0);
}

#[test]
fn a_retry_leaves_a_line_whose_first_copy_was_removed() {
    let mut world = with_the_copy_removed();
    world.merge(ADA, None);
    assert_eq!([world.moved("mug"), world.moved("pen")], [0, 1]);
    assert_eq!(Vec::from_iter(world.guest.items()), [(&b"mug"[..], 2)]);
}

#[test]
fn a_retry_brings_no_new_unit_of_a_line_that_it_leaves() {
    let mut world = with_the_copy_removed();
    world.write(2, &[add("mug", 5)]);
    world.merge(ADA, None);
    let left = world.guest.quantity(b"mug");
    assert_eq!(world.moved("mug") + left, 7);
}

#[test]
fn another_merge_does_not_follow_the_removal_of_a_line_that_was_in_both_carts() {
    let mut world = World::with_guest(&[add("mug", 2), add("pen", 1)]);
    world.merge_halfway(ADA);
    world.write(2, &[remove("mug")]);
    world.merge(ADA, Some(b"another"));
    assert_eq!(world.moved("mug"), 2);
}

#[test]
fn max_does_not_rely_on_a_line_that_may_have_left_the_receiving_cart() {
    for is_degraded in [false, true] {
        let mut other = World::with_guest(&[add("pen", 9), add("mug", 2)]);
        if !is_degraded {
            other.merge_halfway(BOB);
        }
        let cart = Receiver {
            is_degraded,
            ..read(&other.guest)
        };
        let mut guest = World::with_guest(&[add("mug", 2), add("tea", 1)]).guest;
        let mut attempt = Attempt::new(&[ADA as u8], GUEST, None, 7 << 40);
        attempt.terms.takes_larger = true;
        let clearing = loop {
            match attempt.next_into(&cart, &guest, &Row::default()) {
                Step::Claim(claim) => guest = guest.merge(&claim),
                Step::Move { clearing, .. } => break clearing,
                Step::Yield => panic!("there is no rival"),
            }
        };
        let guest = guest.merge(&clearing);
        assert_eq!(Vec::from_iter(guest.items()), [(&b"mug"[..], 2)]);
    }
}

/// An open bug.
#[test]
#[should_panic = "the guest's row has grown"]
fn a_guest_does_not_grow_with_the_logins_that_have_merged_it() {
    let mut world = World::default();
    let mut log_in = |logins: std::ops::Range<u32>| {
        for login in logins {
            world.merge(ADA, Some(Vec::from(login.to_le_bytes()).leak()));
        }
        world.guest.encode().len()
    };
    let (early, late) = (log_in(0..10), log_in(10..200));
    assert!(late < 2 * early, "the guest's row has grown to {late}");
}

#[test]
fn a_whole_merge_with_no_key_is_no_retry_of_one_that_had_items() {
    let mut world = World::with_guest(&[add("mug", 2), add("pen", 1), add("tea", 1)]);
    let first = world.begin(ADA, None);
    world.logins[first].attempt.terms.items = Some([b"mug", b"pen"].map(|it| it[..].into()).into());
    while !matches!(world.logins[first].next, Next::Clear(..)) {
        world.step(first);
    }
    world.write(2, &[remove("mug")]);
    world.merge(ADA, None);
    assert_eq!(world.moved("mug"), 2);
}

impl World {
    /// Moves all that a shopper has to the guest, or to another shopper.
    fn move_on(&mut self, from: usize, to: Option<usize>) {
        let key = to.map_or(GUEST.to_vec(), |it| vec![it as u8]);
        let mut attempt = Attempt::new(&key, &[from as u8], Some(b"on"), 9 << 40);
        attempt.terms.items = Some([b"mug"[..].into()].into());
        while self.shoppers[from].has_line(b"mug") {
            let delta = match attempt.next(&self.shoppers[from], &Row::default()) {
                Step::Claim(claim) => claim,
                Step::Move { graft, clearing } => {
                    let cart = to.map_or(&mut self.guest, |it| &mut self.shoppers[it]);
                    *cart = cart.merge(&graft);
                    clearing
                }
                Step::Yield => panic!("there is no rival"),
            };
            self.shoppers[from] = self.shoppers[from].merge(&delta);
        }
    }
}

#[test]
fn a_half_moved_line_outlasts_a_move_back_a_decrement_and_a_new_move() {
    for (actor, last) in (1..9).flat_map(|actor| [(actor, ADA), (actor, BOB)]) {
        let mut world = World::default();
        world.write(actor, &[add("mug", 2)]);
        world.merge_halfway(ADA);
        if last == BOB {
            world.move_on(ADA, Some(BOB));
        }
        world.move_on(last, None);
        let lowering = world.guest.lowering(&Default::default(), b"mug", 2);
        world.write(9, &[lowering.unwrap().change]);
        world.merge(ADA, Some(b"again"));
        let mugs = [&world.guest, &world.shoppers[ADA]].map(|it| it.quantity(b"mug"));
        assert_eq!(mugs, [0, 2]);
    }
}

#[test]
fn a_copy_that_was_lowered_to_nothing_counts_as_removed() {
    for (key, mugs) in [(None, [2, 0]), (Some(&b"again"[..]), [0, 2])] {
        let mut world = World::with_guest(&[add("mug", 2)]);
        world.merge_halfway(ADA);
        let ada = &mut world.shoppers[ADA];
        let lowering = ada.lowering(&Default::default(), b"mug", 2).unwrap();
        *ada = ada.merge(&Cart::default().write(3, ada, &[lowering.change]));
        world.merge(ADA, key);
        let left = world.guest.quantity(b"mug");
        assert_eq!([left, world.moved("mug")], mugs);
    }
}

fn lowered(cart: &Row, actor: u64, by: u32) -> Row {
    let lowering = cart.lowering(&Default::default(), b"mug", by).unwrap();
    edited(cart, actor, lowering.change)
}

fn edited(cart: &Row, actor: u64, change: Change) -> Row {
    cart.merge(&Cart::default().write(actor, cart, &[change]))
}

#[test]
fn a_line_that_was_lowered_before_it_was_half_moved_moves_once() {
    for (story, mugs) in [2, 3, 3].into_iter().enumerate() {
        let mut world = World::with_guest(&[add("mug", 4)]);
        world.guest = lowered(&world.guest, 2, 1);
        world.merge_halfway(ADA);
        match story {
            0 => world.shoppers[ADA] = edited(&world.shoppers[ADA], 3, set("mug", 2)),
            _ => world.move_on(ADA, (story == 1).then_some(BOB)),
        }
        world.merge(ADA, Some(b"again"));
        let left = world.guest.quantity(b"mug");
        let [ada, bob] = world.shoppers.map(|it| it.quantity(b"mug"));
        assert_eq!([left, ada + bob], [0, mugs], "{story}");
    }
}

#[test]
fn a_half_moved_line_that_a_merge_would_leave_at_zero_is_moved_anew() {
    for story in 0..3 {
        let mut world = World::with_guest(&[add("mug", 2)]);
        world.merge_halfway(ADA);
        let ada = &mut world.shoppers[ADA];
        match story {
            0 => *ada = edited(ada, 3, set("mug", 0)),
            1 => *ada = lowered(&edited(ada, 3, set("mug", 1)), 4, 1),
            _ => (world.guest, *ada) = (lowered(&world.guest, 2, 1), lowered(ada, 3, 1)),
        }
        world.merge(ADA, Some(b"again"));
        assert_eq!(
            world.moved("mug"),
            2,
            "the two carts showed two mugs in story {story}"
        );
    }
}
