//! The shoppers of one lane: what they ask next, and what they make of each answer. No I/O and no clock.

mod popularity;
mod shop;
mod sizes;

use std::collections::VecDeque;
use std::time::Duration;

use rand::rngs::SmallRng;
use rand::{Rng, SeedableRng};
use smallvec::{SmallVec, smallvec};

use self::popularity::Popularity;
pub use self::popularity::Ranks;
use crate::check::{Effect, Effects, Ledger, Owed, OwnAdd, Tick, Verdict, View};
use crate::options::{Load, Workload};
use crate::request::{Answer, CartId, Change, Item, ItemName, Kind, Request};

const HOTTEST_WRITES_PER_SECOND: f64 = 5_000.0;
/// A keyed write that is sent again within this time counts once.
const RETRY_WINDOW: Duration = Duration::from_secs(120);
const LARGEST_ADD: u32 = 3;
pub const LARGEST_SET: u32 = 5;
const HOT_CART_SLOTS: u8 = 20;
/// With ever-new items, one add in this many brings a new one: 35 a second at 5,000 writes a second.
const ADDS_PER_NEW_ITEM: u32 = 100;

#[derive(Clone, Copy, Debug, PartialEq)]
pub enum WriteKind {
    Add,
    Set,
    Remove,
    Clear,
}

impl WriteKind {
    fn of_percentile(percentile: u8) -> Self {
        match percentile {
            0..70 => Self::Add,
            70..85 => Self::Set,
            85..95 => Self::Remove,
            _ => Self::Clear,
        }
    }
}

/// What the holiday workload's preload puts in the cart of this rank, one unit of each.
pub fn starting_items(seed: u64, rank: u64) -> impl Iterator<Item = ItemName> {
    let cart = CartId::new(seed, rank);
    (0..sizes::starting_lines(rank)).map(move |slot| {
        cart.name(Item {
            generation: 0,
            slot,
        })
    })
}

/// A request, with what is needed to judge its answer.
#[derive(Debug)]
pub struct Operation {
    pub cart: CartId,
    pub request: Request,
    /// The cart's place in this lane.
    pub index: usize,
    /// Decides its data center. An edit goes where its read went, as both come from one device.
    visit: u32,
    /// It goes to another data center than that.
    strays: bool,
    expects: Expects,
}

#[derive(Debug)]
enum Expects {
    Cart {
        owed: Owed,
        to_edit: bool,
    },
    AuditedCart(Owed),
    /// The shop workload's judge keeps its own notes.
    Judge,
    Saved {
        effects: Effects,
        sent: Tick,
        own_add: Option<OwnAdd>,
    },
    /// The first copy of the write tells the ledger that it is saved.
    SavedAgain,
}

pub enum Outcome {
    Read(Verdict),
    Saved,
    SavedAgain,
    Refused,
    Wrong(String),
}

/// A shopper who has read their cart and is about to edit it.
struct Editor {
    index: usize,
    visit: u32,
    context: Box<[u8]>,
    view: View,
}

pub struct Shoppers {
    load: Load,
    /// Whether R + W > N, so that a read which is not degraded must be complete.
    quorums_overlap: bool,
    ranks: Ranks,
    popularity: Popularity,
    ledgers: Vec<Ledger>,
    /// Only in the shop workload.
    filled: Vec<shop::Filled>,
    editors: VecDeque<Editor>,
    /// How many of the coming reads should lead to an edit. Each edit asks for one more, so edits are
    /// spread over the carts as reads are, and only a fixed number of contexts is ever held.
    editors_wanted: usize,
    /// Clears that fell to a wish list, and that the next carts make up for.
    clears_owed: usize,
    /// How many writes the new-keys workload has made.
    keys_used: usize,
    rng: SmallRng,
}

impl Shoppers {
    pub fn new(load: &Load, ranks: &Ranks, quorums_overlap: bool) -> Self {
        let largest_share = match (load.workload, load.rate) {
            (Workload::Holiday | Workload::Shop, Some(rate)) => {
                HOTTEST_WRITES_PER_SECOND * (1.0 + load.reads_per_write) / rate
            }
            _ => 1.0,
        };
        let slots = |index| match load.workload {
            Workload::Holiday => sizes::slots(ranks.get(index)),
            Workload::HotCart | Workload::HotCartNewItems => HOT_CART_SLOTS,
            Workload::Shop => 0,
            Workload::NewKeys => 1,
            Workload::Cassandra => 10,
        };
        Self {
            load: load.clone(),
            quorums_overlap,
            ranks: ranks.clone(),
            popularity: Popularity::new(ranks, largest_share),
            ledgers: (0..ranks.count())
                .map(|index| Ledger::new(slots(index)))
                .collect(),
            filled: (0..ranks.count())
                .filter(|_| load.workload == Workload::Shop)
                .map(|index| shop::preloaded(ranks.get(index)))
                .collect(),
            editors: VecDeque::new(),
            editors_wanted: match load.workload {
                Workload::Holiday => 1024,
                // An old context's `set` brings a removed item back. So a slower run has fewer, or its cart would only fill up.
                Workload::HotCartNewItems if let Some(rate) = load.rate => {
                    let writes = rate / (1.0 + load.reads_per_write);
                    ((256.0 * writes / HOTTEST_WRITES_PER_SECOND) as usize).clamp(16, 256)
                }
                Workload::HotCart | Workload::HotCartNewItems => 256,
                Workload::Shop | Workload::NewKeys | Workload::Cassandra => 0,
            },
            clears_owed: 0,
            keys_used: 0,
            rng: SmallRng::seed_from_u64(load.seed.rotate_left(32) ^ ranks.lane),
        }
    }

    pub fn quorums_overlap(&self) -> bool {
        self.quorums_overlap
    }

    /// The part of all traffic that these shoppers send.
    pub fn share(&self) -> f64 {
        match self.load.workload {
            Workload::NewKeys => self.ledgers.len() as f64 / self.ranks.end as f64,
            _ => self.popularity.share,
        }
    }

    pub fn ledger(&self, index: usize) -> &Ledger {
        &self.ledgers[index]
    }

    /// How many carts may hold something.
    pub fn carts_in_use(&self) -> usize {
        match self.load.workload {
            Workload::NewKeys => self.keys_used.min(self.ledgers.len()),
            _ => self.ledgers.len(),
        }
    }

    /// The data center that a request goes to, and the one to try if that is out.
    pub fn data_centers(&self, operation: &Operation, count: usize) -> [usize; 2] {
        let &Operation { index, visit, .. } = operation;
        let shopper = match self.load.workload {
            Workload::Holiday | Workload::Shop | Workload::NewKeys => {
                self.ranks.get(index) as usize
            }
            _ => visit as usize / 10,
        };
        let (own, other) = (
            shopper % count,
            (shopper + 1 + shopper / count % (count - 1).max(1)) % count,
        );
        if visit.is_multiple_of(10) != operation.strays {
            [other, own]
        } else {
            [own, other]
        }
    }

    /// The write that fills a cart before the run, unless it starts empty.
    pub fn preload(&mut self, index: usize) -> Option<Operation> {
        let lines = match self.load.workload {
            Workload::Holiday | Workload::Shop => sizes::starting_lines(self.ranks.get(index)),
            Workload::Cassandra => 5,
            _ => 0,
        };
        let items = || {
            (0..lines).map(|slot| Item {
                generation: 0,
                slot,
            })
        };
        let changes = items().map(|item| Change::Add(item, 1)).collect();
        let effects = match self.load.workload {
            Workload::Shop => Effects::new(),
            _ => items().map(|item| Effect::add(item, 1)).collect(),
        };
        (lines > 0).then(|| self.write(index, None, changes, effects, None))
    }

    pub fn audit(&mut self, index: usize) -> Operation {
        let expects = Expects::AuditedCart(self.ledgers[index].owed_to_audit());
        self.operation(index, Request::Read { after: None }, expects)
    }

    pub fn next(&mut self) -> Operation {
        let is_write = (self.rng).random_bool(1.0 / (1.0 + self.load.reads_per_write));
        match is_write.then(|| WriteKind::of_percentile(self.rng.random_range(0..100))) {
            write if self.load.workload == Workload::Shop => self.hash_command(write),
            None => self.read(),
            Some(WriteKind::Add) => self.add(),
            Some(kind) => match self.editors.pop_front() {
                Some(editor) => self.edit(editor, kind),
                None => self.add(),
            },
        }
    }

    fn read(&mut self) -> Operation {
        let index = match self.load.workload {
            Workload::NewKeys => self.rng.random_range(0..self.carts_in_use().max(1)),
            _ => self.popularity.draw(&mut self.rng),
        };
        let to_edit = self.editors_wanted > 0;
        self.editors_wanted -= usize::from(to_edit);
        let owed = self.ledgers[index].begin_read();
        let after = owed.own_add.as_ref().and_then(|add| add.token.clone());
        self.operation(
            index,
            Request::Read { after },
            Expects::Cart { owed, to_edit },
        )
    }

    fn add(&mut self) -> Operation {
        let index = match self.load.workload {
            Workload::NewKeys => {
                self.keys_used += 1;
                (self.keys_used - 1) % self.ledgers.len()
            }
            _ => self.popularity.draw(&mut self.rng),
        };
        let ledger = &mut self.ledgers[index];
        let any = self.rng.random_range(0..ledger.slots());
        let item = match self.load.workload {
            Workload::Holiday => match (0..ledger.slots()).find(|&slot| ledger.looks_empty(slot)) {
                Some(empty) => ledger.item(empty, true),
                None => ledger.item(any, false),
            },
            Workload::HotCartNewItems => {
                ledger.item(any, self.rng.random_ratio(1, ADDS_PER_NEW_ITEM))
            }
            _ => ledger.item(any, false),
        };
        let quantity = self.rng.random_range(1..=LARGEST_ADD);
        let own_add = OwnAdd {
            item,
            quantity,
            position: ledger.units_sent(item.slot),
            token: None,
        };
        let effects = smallvec![Effect::add(item, quantity)];
        self.write(
            index,
            None,
            smallvec![Change::Add(item, quantity)],
            effects,
            Some(own_add),
        )
    }

    fn edit(
        &mut self,
        Editor {
            index,
            visit,
            context,
            view,
        }: Editor,
        kind: WriteKind,
    ) -> Operation {
        self.editors_wanted += 1;
        let checks_out = self.load.workload == Workload::Holiday
            && !sizes::is_wish_list(self.ledgers[index].slots());
        let kind = self.spare_wish_lists(kind, checks_out);
        let ledger = &mut self.ledgers[index];

        let any = view
            .lines
            .get(self.rng.random_range(0..view.lines.len().max(1)));
        let item = match self.load.workload {
            // Half of the hot cart's lines are only added to, so their totals are known exactly.
            Workload::HotCart => ledger.item(self.rng.random_range(0..HOT_CART_SLOTS / 2), false),
            Workload::HotCartNewItems if kind == WriteKind::Remove => {
                let outdated = view
                    .lines
                    .iter()
                    .filter(|line| line.item != ledger.item(line.item.slot, false));
                let outdated = rand::seq::IteratorRandom::choose(outdated, &mut self.rng);
                outdated
                    .or(any)
                    .map_or_else(|| ledger.item(0, false), |line| line.item)
            }
            _ => any.map_or_else(|| ledger.item(0, false), |line| line.item),
        };
        let change = match kind {
            WriteKind::Clear => Change::Clear,
            WriteKind::Remove => Change::Remove(item),
            _ => Change::Set(item, self.rng.random_range(1..=LARGEST_SET)),
        };
        Operation {
            visit,
            strays: self.draws(self.load.crossing),
            ..self.write(
                index,
                Some(context),
                smallvec![change],
                view.effects(change),
                None,
            )
        }
    }

    /// Only a cart that `checks_out` is cleared. It makes up for the clears that fell to the others.
    fn spare_wish_lists(&mut self, kind: WriteKind, checks_out: bool) -> WriteKind {
        match kind {
            WriteKind::Clear if !checks_out => {
                self.clears_owed += 1;
                WriteKind::Remove
            }
            WriteKind::Remove if checks_out && self.clears_owed > 0 => {
                self.clears_owed -= 1;
                WriteKind::Clear
            }
            kind => kind,
        }
    }

    fn write(
        &mut self,
        index: usize,
        context: Option<Box<[u8]>>,
        changes: SmallVec<[Change; 1]>,
        effects: Effects,
        own_add: Option<OwnAdd>,
    ) -> Operation {
        let sent = self.ledgers[index].send(&effects);
        let idempotency_key = self.load.idempotency_keys.then(|| self.rng.random());
        let request = Request::Write {
            context,
            changes,
            idempotency_key,
        };
        self.operation(
            index,
            request,
            Expects::Saved {
                effects,
                sent,
                own_add,
            },
        )
    }

    fn operation(&mut self, index: usize, request: Request, expects: Expects) -> Operation {
        Operation {
            cart: CartId::new(self.load.seed, self.ranks.get(index)),
            request,
            index,
            visit: self.rng.random(),
            strays: false,
            expects,
        }
    }

    /// A share of 0 uses up no random number, and so leaves a seed its requests.
    fn draws(&mut self, share: f64) -> bool {
        share > 0.0 && self.rng.random_bool(share)
    }

    /// The copy that goes to another data center, if this write is one of those that are sent twice.
    pub fn second_copy(&mut self, first: &Operation) -> Option<Operation> {
        (!first.request.is_read() && self.draws(self.load.sent_twice)).then(|| {
            self.resend(first, Duration::ZERO);
            Operation {
                request: first.request.clone(),
                strays: !first.strays,
                expects: Expects::SavedAgain,
                ..*first
            }
        })
    }

    /// Call before sending an operation again, with how long ago it was first due.
    pub fn resend(&mut self, operation: &Operation, age: Duration) {
        let Expects::Saved { effects, .. } = &operation.expects else {
            return;
        };
        let ledger = &mut self.ledgers[operation.index];
        match self.load.idempotency_keys && age < RETRY_WINDOW {
            true => ledger.send_again(effects),
            false => _ = ledger.send(effects),
        }
    }

    pub fn hear(&mut self, operation: &Operation, answer: &Answer) -> Outcome {
        let (cart, index) = (operation.cart, operation.index);
        let ledger = &mut self.ledgers[index];
        if let Expects::Cart { owed, .. } = &operation.expects {
            ledger.end_read(owed);
        }
        let judged = match (&operation.expects, answer.kind) {
            (Expects::Cart { owed, to_edit }, Kind::Cart) => ledger.judge(
                cart,
                owed,
                answer,
                self.quorums_overlap && !answer.degraded,
                *to_edit,
            ),
            (Expects::AuditedCart(owed), Kind::Cart) => {
                ledger.judge(cart, owed, answer, true, false)
            }
            (
                Expects::Saved {
                    effects,
                    sent,
                    own_add,
                },
                Kind::Saved,
            ) => {
                ledger.confirm(effects, *sent, answer.degraded);
                let token = self.load.after.then(|| answer.text.as_slice().into());
                // Without its token, a degraded add is owed to no read.
                if let Some(add) = own_add
                    .clone()
                    .filter(|_| token.is_some() || !answer.degraded)
                {
                    ledger.own_add = Some(OwnAdd { token, ..add });
                }
                return Outcome::Saved;
            }
            (Expects::SavedAgain, Kind::Saved) => return Outcome::SavedAgain,
            (expects, Kind::Refused) => {
                self.editors_wanted +=
                    usize::from(matches!(expects, Expects::Cart { to_edit: true, .. }));
                return Outcome::Refused;
            }
            (_, kind) => Err(format!(
                "{cart}: {kind:?} is no answer to {:?}",
                operation.request
            )),
        };
        judged.map_or_else(Outcome::Wrong, |mut verdict| {
            if let Some(view) = verdict.view.take() {
                self.editors.push_back(Editor {
                    index,
                    visit: operation.visit,
                    context: answer.text.as_slice().into(),
                    view,
                });
            }
            Outcome::Read(verdict)
        })
    }
}
