//! Shoppers who crowd onto a few keys, use old contexts, lose patience and retry.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::{Key, Space};
use fastrand::Rng;

use super::{World, pick};
use crate::{Host, millis, seconds};

const ATTEMPTS: usize = 3;
/// Any keys after these are written only once or twice.
const BUSY_KEYS: usize = 6;
const MOST_KEYS: usize = 400;

pub struct Shoppers {
    shelves: Vec<Shelf>,
    /// For each operation, its shelf and how many attempts at it came before.
    operations: BTreeMap<OperationId, (usize, usize)>,
    /// Reads whose context will remove what a keyed write made, and those removals. The write is then sent again.
    undoing: BTreeMap<OperationId, Write>,
    names: u64,
    has_large_values: bool,
    /// Whether fields are also set to what is no quantity.
    has_other_values: bool,
    /// Whether they take amounts off, as a negative `HINCRBY` does.
    lowers: bool,
    pub keeps_to_usual_quorums: bool,
    /// During a rush, the one node that everybody goes through.
    rushed: Option<Host>,
}

/// One key, and the answers about it that shoppers may use again.
struct Shelf {
    key: Key,
    contexts: Vec<OperationId>,
    tokens: Vec<OperationId>,
}

impl Shoppers {
    pub fn new(rng: &mut Rng) -> Self {
        let shelf = |number| {
            let space = if rng.u8(..3) == 0 {
                Space::Object
            } else {
                Space::Cart
            };
            // Keys with one tag share a partition, and so their actors.
            let name = format!(
                "{{{}}}{number}",
                if number < BUSY_KEYS { rng.u8(..4) } else { 0 }
            );
            let key = Key::new(space, name.as_bytes()).expect("the name is short");
            Shelf {
                key,
                contexts: Vec::new(),
                tokens: Vec::new(),
            }
        };
        let mut shelves: Vec<Shelf> = (0..MOST_KEYS).map(shelf).collect();
        // Enough keys, sometimes, for deep Merkle trees and for handoffs in several chunks.
        shelves.truncate(match rng.u16(..512) {
            0 => MOST_KEYS,
            1..32 => 40,
            _ => rng.usize(1..=BUSY_KEYS),
        });
        let (operations, undoing) = Default::default();
        Self {
            shelves,
            operations,
            undoing,
            names: 0,
            has_large_values: rng.u8(..64) == 0,
            has_other_values: rng.u8(..4) == 0,
            lowers: rng.bool(),
            keeps_to_usual_quorums: false,
            rushed: None,
        }
    }

    pub fn has_large_values(&self) -> bool {
        self.has_large_values
    }

    fn new_name(&mut self) -> u64 {
        self.names += 1;
        self.names
    }
}

impl World {
    pub(super) fn plan_shopping(&mut self, length: Duration) {
        for _ in 0..self.rng.usize(20..100) {
            let at = self.any_time_in(length);
            self.after(at, Self::shop);
        }
        for shelf in BUSY_KEYS..self.shoppers.shelves.len() {
            for _ in 0..self.rng.u8(1..=2) {
                let at = self.any_time_in(length);
                self.after(at, move |world| {
                    let write = world.any_write(shelf);
                    world.send(shelf, 0, write);
                });
            }
        }
        if self.rng.u8(..8) == 0 {
            let at = self.any_time_in(length);
            self.after(at, Self::stampede);
        }
        if self.rng.u8(..6) == 0 {
            let at = self.any_time_in(length);
            self.after(at, Self::rush);
        }
    }

    /// A few requests close together, to race with each other and with whatever happens next.
    pub(super) fn flurry(&mut self) {
        if !self.households.is_empty() {
            return;
        }
        for _ in 0..self.rng.usize(..6) {
            self.within(millis(60), Self::shop);
        }
    }

    /// Many adds to one key.
    fn stampede(&mut self) {
        for _ in 0..pick(&mut self.rng, &[30, 30, 150]) {
            let at = self.any_time_in(millis(300));
            self.after(at, |world| {
                let change = match world.shoppers.shelves[0].key.space() {
                    Space::Cart => Change::Add(pick(&mut world.rng, &["mug", "pen"]).into(), 1),
                    Space::Object => Change::Put(format!("v{}", world.shoppers.new_name())),
                };
                let w = world.cluster.shape().w as u8;
                world.send(
                    0,
                    0,
                    Request::Write(Write {
                        w,
                        changes: vec![change],
                        ..Write::default()
                    }),
                );
            });
        }
    }

    /// Requests of every kind for one key through one node, so close together that they share convoys.
    fn rush(&mut self) {
        self.shoppers.rushed = self.any_host(|cluster, host| cluster.node(host).is_some());
        for _ in 0..3 {
            let wave = self.any_time_in(millis(100));
            for _ in 0..30 {
                let at = wave + self.any_time_in(millis(2));
                self.after(at, |world| world.shop_for(0));
            }
        }
        self.after(millis(150), |world| world.shoppers.rushed = None);
    }

    /// A few requests through one node, beginning at once.
    pub(super) fn rush_at(&mut self, host: Host) {
        self.shoppers.rushed = Some(host);
        for _ in 0..self.rng.usize(..8) {
            self.shop();
            self.within(millis(400), Self::shop);
        }
        self.after(millis(400), |world| world.shoppers.rushed = None);
    }

    fn shop(&mut self) {
        let shelf = self.rng.usize(..self.shoppers.shelves.len().min(BUSY_KEYS));
        self.shop_for(shelf);
    }

    fn shop_for(&mut self, shelf: usize) {
        let request = if self.rng.bool() {
            self.any_read(shelf)
        } else {
            self.any_write(shelf)
        };
        self.send(shelf, 0, request);
    }

    fn any_read(&mut self, shelf: usize) -> Request {
        let tokens = &self.shoppers.shelves[shelf].tokens;
        let after = recent(&mut self.rng, tokens)
            .filter(|_| self.rng.u8(..4) == 0)
            .into_iter()
            .collect();
        let r = self.any_quorum(self.cluster.shape().r);
        Request::Read(Read {
            r,
            strict: self.rng.u8(..8) == 0,
            after,
            page: None,
        })
    }

    fn any_write(&mut self, shelf: usize) -> Request {
        let Shelf { key, contexts, .. } = &self.shoppers.shelves[shelf];
        let context = recent(&mut self.rng, contexts).filter(|_| self.rng.u8(..5) < 3);
        let changes = match key.space() {
            Space::Cart => context
                .and_then(|read| self.any_lowering(read))
                .unwrap_or_else(|| {
                    (0..pick(&mut self.rng, &[1, 1, 1, 2, 3]))
                        .map(|_| self.any_change(context))
                        .collect()
                }),
            Space::Object if context.is_some() && self.rng.u8(..3) == 0 => vec![Change::Delete],
            Space::Object => {
                let size = match self.rng.u8(..12) {
                    0..4 if self.shoppers.has_large_values => "large",
                    4 => "medium",
                    _ => "v",
                };
                vec![Change::Put(format!("{size}{}", self.shoppers.new_name()))]
            }
        };
        let idempotency_key = self.rng.bool().then(|| self.shoppers.new_name());
        Request::Write(Write {
            w: self.any_quorum(self.cluster.shape().w),
            context,
            reads_first: false,
            idempotency_key,
            changes,
        })
    }

    /// The checker is exact about items that one write creates, and keeps bounds on shared ones.
    fn any_change(&mut self, context: Option<OperationId>) -> Change {
        let shown = match context.and_then(|id| self.cluster.outcome(id)) {
            Some(Outcome::Shown { contents, .. }) if !contents.is_empty() => {
                Some(pick(&mut self.rng, contents).0)
            }
            _ => None,
        };
        let shared = pick(&mut self.rng, &["mug", "pen"]).to_owned();
        match self.rng.u8(..if context.is_some() { 12 } else { 4 }) {
            0..2 => Change::Add(format!("i{}", self.shoppers.new_name()), self.rng.u64(1..4)),
            2..4 => Change::Add(shared, self.rng.u64(1..4)),
            4..6 if self.shoppers.has_other_values => {
                let value = match self.rng.u8(..6) {
                    0 => "0".into(),
                    1 => format!("medium{}", self.shoppers.new_name()),
                    _ => format!("t{}", self.shoppers.new_name()),
                };
                Change::Assign(shown.unwrap_or(shared), value)
            }
            4..8 => Change::Set(shown.unwrap_or(shared), self.rng.u64(..5)),
            8..11 => Change::Remove(shown.unwrap_or(shared)),
            _ => Change::Clear,
        }
    }

    /// Sometimes, changes that lower a line that a read showed: alone, or among others as in a Redis transaction.
    /// They seldom take more than there is, since the checker holds a line to little once it may be below zero.
    fn any_lowering(&mut self, read: OperationId) -> Option<Vec<Change>> {
        let Some(Outcome::Shown { contents, .. }) = self.cluster.outcome(read) else {
            return None;
        };
        if !self.shoppers.lowers || contents.is_empty() || self.rng.bool() {
            return None;
        }
        let (item, quantity) = pick(&mut self.rng, contents);
        let by = self.rng.u64(1..=quantity.min(2));
        let lower = |by| Change::Lower(item.clone(), by);
        Some(match self.rng.u8(..32) {
            0 => vec![lower(quantity + 1)],
            1..4 if quantity > by => vec![lower(by), lower(1)],
            4..7 => vec![Change::Add(item.clone(), self.rng.u64(1..4)), lower(by)],
            7..9 => vec![Change::Set(item.clone(), 3), lower(by)],
            9..12 => vec![
                lower(by),
                Change::Add(format!("i{}", self.shoppers.new_name()), 1),
            ],
            _ => vec![lower(by)],
        })
    }

    pub(super) fn any_quorum(&mut self, usual: usize) -> u8 {
        let n = self.cluster.layout().replicas();
        let is_unusual = self.rng.u8(..5) == 0 && !self.shoppers.keeps_to_usual_quorums;
        (if is_unusual {
            self.rng.usize(1..=n)
        } else {
            usual
        }) as u8
    }

    /// Through an owner, as a ring-aware client would, or through any node.
    pub(super) fn any_coordinator(&mut self, key: &Key) -> Option<Host> {
        let host = self.any_host(|cluster, host| cluster.node(host).is_some())?;
        let owners = self.cluster.owners_at(host, key);
        Some(if owners.is_empty() || self.rng.bool() {
            host
        } else {
            pick(&mut self.rng, &owners)
        })
    }

    fn send(&mut self, shelf: usize, attempts: usize, request: Request) {
        let key = self.shoppers.shelves[shelf].key.clone();
        let rushed = self
            .shoppers
            .rushed
            .filter(|host| self.cluster.node(*host).is_some());
        if let Some(host) = rushed.or_else(|| self.any_coordinator(&key)) {
            self.send_through(host, shelf, attempts, request);
        }
    }

    fn send_through(
        &mut self,
        host: Host,
        shelf: usize,
        attempts: usize,
        request: Request,
    ) -> OperationId {
        let key = self.shoppers.shelves[shelf].key.clone();
        let is_write = matches!(request, Request::Write(_));
        // A double click, or a proxy that hedges: the attempts race.
        if let Request::Write(
            write @ Write {
                idempotency_key: Some(_),
                ..
            },
        ) = &request
            && attempts == 0
            && self.rng.u8(..12) == 0
        {
            self.retry_within(millis(60), shelf, ATTEMPTS - 1, write.clone());
        }
        let id = self.cluster.submit(host, &key, request);
        self.shoppers.operations.insert(id, (shelf, attempts));
        if self.rng.u8(..6) == 0 {
            self.within(seconds(1), move |world| world.cluster.give_up(id));
        }
        if is_write {
            self.ambush(host, &key);
        }
        id
    }

    fn retry_within(&mut self, most: Duration, shelf: usize, attempts: usize, write: Write) {
        self.within(most, move |world| {
            world.send(shelf, attempts, Request::Write(write))
        });
    }

    /// Goes on with reading, removing or lowering, and retrying a keyed write, after the operation `last`. The first
    /// two go through the node that saved the write, and so stay on its side of a split.
    fn undo(&mut self, last: OperationId, shelf: usize, write: Write) {
        let operation = self.cluster.operation(last);
        let host = self
            .cluster
            .hosts()
            .find(|host| self.cluster.name(*host) == operation.coordinator);
        let is_cart = self.shoppers.shelves[shelf].key.space() == Space::Cart;
        let next = match (&operation.request, &operation.outcome) {
            (Request::Write(saved), _) if saved.idempotency_key.is_some() => self.any_read(shelf),
            (Request::Read(_), Outcome::Shown { .. }) => {
                let changes = match is_cart {
                    true => self.any_lowering(last).unwrap_or(vec![Change::Clear]),
                    false => vec![Change::Delete],
                };
                Request::Write(Write {
                    w: write.w,
                    context: Some(last),
                    changes,
                    ..Write::default()
                })
            }
            _ => return self.retry_within(seconds(2), shelf, ATTEMPTS - 1, write),
        };
        let id = self.send_through(host.expect("a host coordinated it"), shelf, 0, next);
        self.shoppers.undoing.insert(id, write);
    }

    /// Sends some keyed writes again, once all that they left has been handed on and tidied away.
    pub(super) fn retry_after_settling(&mut self) {
        for _ in 0..20 {
            let Some((&id, &(shelf, _))) = self.rng.choice(&self.shoppers.operations) else {
                return;
            };
            let request = self.cluster.operation(id).request.clone();
            let key = self.shoppers.shelves[shelf].key.clone();
            if matches!(
                request,
                Request::Write(Write {
                    idempotency_key: Some(_),
                    ..
                })
            ) && let Some(host) = self.any_coordinator(&key)
            {
                self.cluster.submit(host, &key, request);
            }
        }
    }

    pub(super) fn react(&mut self, id: OperationId) {
        let (shelf, attempts) = self.shoppers.operations[&id];
        if let Some(write) = self.shoppers.undoing.remove(&id) {
            self.undo(id, shelf, write);
        }
        let operation = self.cluster.operation(id);
        let Shelf {
            contexts, tokens, ..
        } = &mut self.shoppers.shelves[shelf];
        match (operation.request.clone(), &operation.outcome) {
            (Request::Read(read), &Outcome::Shown { more, .. }) => {
                contexts.push(id);
                if more {
                    self.send(
                        shelf,
                        0,
                        Request::Read(Read {
                            page: Some(id),
                            ..read
                        }),
                    );
                }
            }
            (Request::Read(_), _) => {}
            (Request::Write(write), outcome) => {
                let is_saved = matches!(outcome, Outcome::Saved { .. });
                let is_degraded = *outcome == Outcome::Saved { degraded: true };
                if is_saved {
                    tokens.push(id);
                    contexts.extend(write.context.map(|_| id));
                }
                // A read on the heels of a write is the one most likely to miss it.
                if is_saved && self.rng.u8(..3) == 0 {
                    let read = self.any_read(shelf);
                    self.send(shelf, 0, read);
                }
                // The answer to a saved write can be lost on its way too.
                let retries = !is_saved || self.rng.u8(..if is_degraded { 2 } else { 6 }) == 0;
                if retries && write.idempotency_key.is_some() && attempts + 1 < ATTEMPTS {
                    match is_saved && self.rng.u8(..3) == 0 {
                        true => self.undo(id, shelf, write),
                        false => self.retry_within(seconds(4), shelf, attempts + 1, write),
                    }
                }
            }
        }
    }
}

/// Usually one of the last few, but a context is exact at any age.
fn recent(rng: &mut Rng, answers: &[OperationId]) -> Option<OperationId> {
    let reach = if rng.u8(..5) == 0 {
        answers.len()
    } else {
        answers.len().min(2)
    };
    rng.choice(&answers[answers.len() - reach..]).copied()
}
