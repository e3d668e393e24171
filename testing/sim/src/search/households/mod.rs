//! Households that move lines between their carts, check them out and give them deadlines, and retry all of that.
//!
//! They shop only in the seeds from [`FIRST_MERGE_SEED`](super::FIRST_MERGE_SEED) on. The history cannot express their requests, so
//! each keeps [`books`] of its own.

mod books;
mod door;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_causal::{Change, Row, Terms, details_of};
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Edit, Level, Read, Reply, Request, Time, Write};
use cartwheel_ring::Key;
use fastrand::Rng;

use super::tasks::Link;
use super::{World, pick};
use crate::{Host, any_duration, cart, millis, seconds};
use books::{Books, Entry, Fate, ITEMS, LONG_LIFETIME, Try, Unit, Wish};
use door::{Door, Failure};

/// A retry is promised to count once for two minutes.
const RETRIES_FOR: Duration = seconds(90);
/// For the sweep to finish any merge that has stopped, which it leaves alone for a minute.
const SWEEPS: Duration = seconds(90);

#[derive(Clone)]
pub(super) struct Household {
    link: Link,
    carts: Rc<[Key]>,
    books: Rc<RefCell<Books>>,
    /// The data center that it keeps to, if any.
    dc: Option<usize>,
    /// Each item is added once, so that `max` and `plain` have to move every unit too.
    has_distinct_items: bool,
    has_short_lifetimes: bool,
    /// Every add comes with details, so every line must have them.
    has_details: bool,
    /// Some of its merges and checkouts are cut off between two steps.
    meets_cuts: bool,
    /// The longest wait between a device's requests.
    pace: Duration,
}

impl World {
    pub(super) fn plan_households(&mut self, length: Duration) {
        for number in 0..self.rng.usize(3..=6) {
            let rng = &mut self.rng;
            let household = Household {
                link: self.tasks.link.clone(),
                carts: (0..rng.usize(2..=3))
                    .map(|it| cart(&format!("household{number}-{it}")))
                    .collect(),
                books: Rc::default(),
                dc: rng.bool().then(|| rng.usize(..3)),
                has_distinct_items: rng.bool(),
                has_short_lifetimes: rng.u8(..3) == 0,
                has_details: rng.bool(),
                meets_cuts: self.nemesis.has_plans() && rng.u8(..4) == 0,
                pace: millis(pick(rng, &[30, 1000, 3000])),
            };
            let begins = self.any_time_in(length / 2);
            for _ in 0..pick(&mut self.rng, &[1, 1, 2, 3]) {
                let device = household.clone().shop(self.rng.fork(), self.end);
                self.after(begins, |world| world.tasks.spawn(device));
            }
            self.households.push(household);
        }
    }

    /// Cuts a node's data center off, for long enough that its requests find that out.
    fn cut_off_between_steps(&mut self, host: Host) {
        self.cluster.count_fault("cut between steps");
        let is_near = |it: &Host| self.cluster.dc(*it) == self.cluster.dc(host);
        let side = Vec::from_iter(self.cluster.hosts().filter(is_near));
        let cuts = self.cluster.isolate(&side);
        let length = any_duration(&mut self.rng, seconds(2), seconds(6));
        self.after(length, move |world| {
            cuts.into_iter().for_each(|cut| world.cluster.mend(cut));
        });
    }

    /// Heals the cluster, lets every request end, and holds the carts to the books.
    pub(super) fn audit_households(&mut self) {
        while !self.tasks.are_done() || self.plans.next_time().is_some() {
            self.cluster.heal();
            self.run_until(self.cluster.now() + seconds(1));
        }
        self.cluster.heal();
        self.cluster.settle();
        self.cluster.run_for(SWEEPS);
        self.cluster.settle();
        for household in std::mem::take(&mut self.households) {
            let carts = Vec::from_iter(household.carts.iter().map(|key| {
                let host = self.cluster.owners(key)[0];
                match (self.cluster)
                    .ask_unrecorded(host, Request::Read(Read::of(key.clone()).into()))
                {
                    Some(Reply::Found(found)) if !found.degraded => {
                        household.units_in(&found.decoded)
                    }
                    other => panic!("the last read of {key:?} got {other:?}"),
                }
            }));
            let (books, name) = (household.books.borrow(), &household.carts[0]);
            let case = |unit, what| {
                format!("{unit:?} of {name:?} {what}. The carts have {carts:?}, after:\n{books}")
            };
            if let Some(unit) = books.made_up(&carts) {
                panic!("{}", case(unit, "was never added"));
            }
            if let Some(unit) = books.moved_though_refused(&carts) {
                panic!("{}", case(unit, "was moved by a merge that was refused"));
            }
            let has_late_lifetimes = self.cluster.shape().level >= Level::V14;
            for (unit, fate) in books.fates(&carts, self.nemesis.has_plans(), has_late_lifetimes) {
                match fate {
                    Fate::InOnePlace => self.cluster.count_fault("unit in one place"),
                    Fate::MayHaveExpired => self.cluster.count_fault("unit expired"),
                    Fate::Excused => self.cluster.count_fault("unit excused"),
                    Fate::Lost => panic!("{}", case(unit, "is lost")),
                    Fate::Doubled => panic!("{}", case(unit, "counts twice")),
                }
            }
        }
    }
}

impl Household {
    /// Those of a cart or an order.
    fn units_in(&self, lines: &Row) -> Vec<Unit> {
        let mut items = lines.items().map(|it| it.0);
        let (name, books) = (&self.carts[0], self.books.borrow());
        let is_bare = |item: &&[u8]| !lines.has_line(&details_of(item));
        let bare =
            items.find(|it| self.has_details && is_bare(it) && !books.may_have_two_forms(it));
        assert!(
            bare.is_none(),
            "a line of {name:?} has no details in {lines:?}, after:\n{books}"
        );
        Unit::all_in(lines)
    }

    /// What one of its devices does.
    async fn shop(self, mut rng: Rng, until: Time) {
        let mut login = None;
        for _ in 0..rng.usize(6..16) {
            let earlier = self.books.borrow().entries.len();
            if earlier > 0 && rng.u8(..6) == 0 {
                self.insist(rng.usize(..earlier), &mut rng).await;
            } else {
                let wish = login.take().unwrap_or_else(|| self.any_wish(&mut rng));
                let (aim, tries) = (wish.clone(), Vec::new());
                let began = self.now().await;
                let entry = self.books.borrow().entries.len();
                (self.books.borrow_mut().entries).push(Entry { wish, began, tries });
                // A double click, or a proxy that hedges.
                let rival = (rng.u8(..6) == 0).then(|| {
                    let (this, mut rng) = (self.clone(), rng.fork());
                    (self.link).spawn(async move { this.insist(entry, &mut rng).await })
                });
                self.insist(entry, &mut rng).await;
                if let Some(rival) = rival {
                    rival.await;
                }
                // The next request is a login that is under way as that deadline passes.
                if let Wish::Expire { cart, lifetime } = aim
                    && lifetime < LONG_LIFETIME
                    && rng.bool()
                {
                    login = Some(Wish::Merge {
                        from: (cart + 1) % self.carts.len(),
                        to: cart,
                        terms: Terms::default(),
                        strict: rng.bool(),
                        renews: rng.u8(..3) > 0,
                    });
                    let lead = (self.now().await - began) + millis(rng.u64(..300));
                    self.link.sleep(lifetime.saturating_sub(lead)).await;
                    continue;
                }
            }
            self.link
                .sleep(any_duration(&mut rng, self.pace / 16, self.pace))
                .await;
            if self.now().await > until {
                return;
            }
        }
    }

    async fn now(&self) -> Time {
        self.link.with(|world| world.cluster.now()).await
    }

    fn any_wish(&self, rng: &mut Rng) -> Wish {
        let units = Vec::from_iter(self.books.borrow().units());
        let (count, strict) = (self.carts.len(), rng.u8(..3) == 0);
        let cart = rng.usize(..count);
        match rng.u8(..if units.len() < 2 { 1 } else { 10 }) {
            0..3 if units.len() < Unit::MOST => {
                let items = if self.has_distinct_items {
                    Unit::MOST
                } else {
                    ITEMS
                };
                Wish::Add {
                    cart,
                    unit: Unit::nth(units.len(), items),
                    renews: rng.u8(..4) == 0,
                }
            }
            3 => Wish::Take { cart, strict },
            dice @ (4 | 5) if dice == 4 || self.has_short_lifetimes => {
                let lifetime = match self.has_short_lifetimes && rng.u8(..4) > 0 {
                    true => any_duration(rng, millis(100), seconds(8)),
                    false => LONG_LIFETIME,
                };
                Wish::Expire { cart, lifetime }
            }
            _ => {
                let mut terms = Terms {
                    items: rng.bool().then(|| [pick(rng, &units).item()].into()),
                    ..Terms::default()
                };
                if self.has_distinct_items {
                    terms.takes_larger = rng.u8(..3) == 0;
                    terms
                        .plain
                        .extend((rng.u8(..3) == 0).then(|| pick(rng, &units).item()));
                }
                let to = (cart + rng.usize(1..count)) % count;
                Wish::Merge {
                    from: cart,
                    to,
                    terms,
                    strict,
                    renews: rng.u8(..4) == 0,
                }
            }
        }
    }

    /// Sends a request until it is answered. A shop may give up one that has only been refused.
    async fn insist(&self, entry: usize, rng: &mut Rng) {
        let until = self.books.borrow().entries[entry].began + RETRIES_FOR;
        while self.now().await < until && !self.attempt(entry, rng).await {
            if self.books.borrow().entries[entry].is_refused() && rng.bool() {
                return;
            }
            self.link
                .sleep(any_duration(rng, millis(30), seconds(2)))
                .await;
        }
    }

    async fn attempt(&self, entry: usize, rng: &mut Rng) -> bool {
        let dc = self.dc;
        let through = self.link.with(move |world| {
            let host = world.any_host(|it, host| {
                it.node(host).is_some() && dc.is_none_or(|dc| dc == it.dc(host))
            })?;
            Some((host, world.cluster.dc(host)))
        });
        let Some((host, dc)) = through.await else {
            return false;
        };
        let start = self.now().await;
        let patience = match rng.u8(..8) {
            0 => any_duration(rng, millis(10), millis(400)),
            _ => seconds(5),
        };
        let door = Door::open(self.link.clone(), host, patience).await;
        let is_cut = self.meets_cuts && rng.u8(..6) == 0;
        door.cut_after.set(is_cut.then(|| rng.usize(1..10)));
        let outcome = self.send(entry, &door, rng.u64(..)).await;
        let is_refused = matches!(outcome, Err(Failure::Refused)) && door.has_client();
        let answer = outcome.ok().map(|it| self.units_in(&it));
        let (end, is_answered) = (self.now().await, answer.is_some());
        self.books.borrow_mut().entries[entry].tries.push(Try {
            dc,
            start,
            end,
            is_degraded: door.is_degraded.get(),
            is_refused,
            answer,
        });
        is_answered
    }

    /// Gives the lines in the answer.
    async fn send(&self, entry: usize, door: &Door, random: u64) -> Result<Row, Failure> {
        let (carts, id) = (&self.carts, (1 + entry as u128).to_le_bytes());
        let wish = self.books.borrow().entries[entry].wish.clone();
        match wish {
            Wish::Add { cart, unit, renews } => {
                let details = self.has_details.then(|| Change::Set {
                    field: details_of(&unit.item()),
                    value: "{}".into(),
                });
                let (field, quantity) = (unit.item(), unit.quantity());
                let changes = [Change::Add { field, quantity }].into_iter().chain(details);
                let edit = Edit::Cart(changes.collect());
                let write = Write {
                    expires_in: renews.then_some(LONG_LIFETIME),
                    idempotency_key: Some(id.to_vec().into()),
                    ..Write::of(carts[cart].clone(), edit)
                };
                door.save(write).await?;
            }
            Wish::Merge {
                from,
                to,
                terms,
                strict,
                renews,
            } => {
                let merge = Merge {
                    cart: carts[to].clone(),
                    guest: carts[from].clone(),
                    w: None,
                    strict,
                    idempotency_key: Some(id.into()),
                    terms,
                    after: Row::default(),
                    lifetime: renews.then_some(LONG_LIFETIME),
                };
                let degraded = merge.run(door, random).await?.degraded;
                assert!(!(strict && degraded), "a strict merge is degraded");
            }
            Wish::Take { cart, strict } => {
                let read = Read {
                    strict,
                    ..Read::of(carts[cart].clone())
                };
                let outcome = Checkout::of_all(read, id).run(door, random).await;
                // Nothing that a strict one does may put a line in two places.
                door.is_degraded.update(|it| it && !strict);
                let found = outcome?.found;
                assert!(!(strict && found.degraded), "a strict checkout is degraded");
                door.is_degraded.update(|it| it || found.degraded);
                return Ok((*found.decoded).clone());
            }
            Wish::Expire { cart, lifetime } => door.expire(&carts[cart], lifetime).await?,
        }
        Ok(Row::default())
    }
}
