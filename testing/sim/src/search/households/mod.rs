//! Households that move lines between their carts, check them out and give them deadlines, and retry all of that.
//!
//! They shop only in the seeds from [`FIRST_MERGE_SEED`](super::FIRST_MERGE_SEED) on. The history cannot express their requests, so
//! each keeps [`books`] of its own.

mod books;
mod door;

use std::cell::RefCell;
use std::rc::Rc;
use std::time::Duration;

use cartwheel_causal::{Change, Row, Terms};
use cartwheel_protocol::errands::checkout::Checkout;
use cartwheel_protocol::errands::merge::Merge;
use cartwheel_protocol::{Edit, Read, Reply, Request, Time, Write};
use cartwheel_ring::Key;
use fastrand::Rng;

use super::tasks::Link;
use super::{World, pick};
use crate::{any_duration, cart, millis, seconds};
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
                    Some(Reply::Found(found)) if !found.degraded => Unit::all_in(&found.decoded),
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
            for (unit, fate) in books.fates(&carts, self.nemesis.has_plans()) {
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
    /// What one of its devices does.
    async fn shop(self, mut rng: Rng, until: Time) {
        for _ in 0..rng.usize(6..16) {
            let earlier = self.books.borrow().entries.len();
            if earlier > 0 && rng.u8(..6) == 0 {
                self.insist(rng.usize(..earlier), &mut rng).await;
            } else {
                let (wish, tries) = (self.any_wish(&mut rng), Vec::new());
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
                }
            }
        }
    }

    /// Sends a request until it is answered.
    async fn insist(&self, entry: usize, rng: &mut Rng) {
        let until = self.books.borrow().entries[entry].began + RETRIES_FOR;
        while self.now().await < until && !self.attempt(entry, rng).await {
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
        let answer = self.send(entry, &door, rng.u64(..)).await.ok();
        let (end, is_answered) = (self.now().await, answer.is_some());
        self.books.borrow_mut().entries[entry].tries.push(Try {
            dc,
            start,
            end,
            is_degraded: door.is_degraded.get(),
            answer: answer.as_ref().map(Unit::all_in),
        });
        is_answered
    }

    /// Gives the lines in the answer.
    async fn send(&self, entry: usize, door: &Door, random: u64) -> Result<Row, Failure> {
        let (carts, id) = (&self.carts, (1 + entry as u128).to_le_bytes());
        let wish = self.books.borrow().entries[entry].wish.clone();
        match wish {
            Wish::Add { cart, unit } => {
                let (field, quantity) = (unit.item(), unit.quantity());
                let edit = Edit::Cart(vec![Change::Add { field, quantity }]);
                let write = Write {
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
            } => {
                let merge = Merge {
                    cart: carts[to].clone(),
                    guest: carts[from].clone(),
                    w: None,
                    strict,
                    idempotency_key: Some(id.into()),
                    terms,
                    after: Row::default(),
                };
                merge.run(door, random).await?;
            }
            Wish::Take { cart, strict } => {
                let read = Read {
                    strict,
                    ..Read::of(carts[cart].clone())
                };
                let found = Checkout::of_all(read, id).run(door, random).await?.found;
                door.is_degraded.update(|it| it || found.degraded);
                return Ok((*found.decoded).clone());
            }
            Wish::Expire { cart, lifetime } => door.expire(&carts[cart], lifetime).await?,
        }
        Ok(Row::default())
    }
}
