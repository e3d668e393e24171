//! Shoppers whose carts have deadlines a moment away, and one wall clock that is wrong.
//!
//! They shop beside the others, on carts of their own, and only in the seeds from [`FIRST_EXPIRY_SEED`] on.
//!
//! [`FIRST_EXPIRY_SEED`]: super::FIRST_EXPIRY_SEED

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::Key;

use super::{World, pick};
use crate::{Host, any_duration, any_number, cart, millis, seconds};

/// The operations under way on carts that have deadlines.
#[derive(Default)]
pub struct Expiring {
    calls: BTreeMap<OperationId, Call>,
    items: u64,
}

struct Call {
    key: Key,
    purpose: Purpose,
}

/// What is to follow a read, with its context.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Purpose {
    Nothing,
    AnyWrite,
    /// Through the same node.
    Renewal(Host),
    /// After a while.
    Removal,
}

impl World {
    pub(super) fn plan_expiry(&mut self, length: Duration) {
        for number in 0..self.rng.usize(2..=8) {
            let key = cart(&format!("{{{}}}expiring{number}", self.rng.u8(..4)));
            for _ in 0..self.rng.usize(4..24) {
                let (at, key) = (self.any_time_in(length), key.clone());
                self.after(at, move |world| world.shop_with_deadlines(key));
            }
        }
        // The one wrong clock may be set several times, either way.
        let host = self.rng.usize(self.cluster.hosts());
        for turn in 0..self.rng.usize(..4) {
            let at = if turn == 0 && self.rng.bool() {
                Duration::ZERO
            } else {
                self.any_time_in(length)
            };
            let error = any_number(&mut self.rng, 20, 100_000) as i64
                * pick(&mut self.rng, &[-1, -1, 0, 1, 1]);
            self.after(at, move |world| world.cluster.set_wall_clock(host, error));
        }
    }

    /// A few nodes are cut off for longer than a sweep needs, and most renewals go through them.
    pub(super) fn plan_renewals(&mut self, length: Duration) {
        let mut side = Vec::from_iter(self.cluster.hosts());
        self.rng.shuffle(&mut side);
        if self.rng.bool() {
            let dc = self.cluster.dc(side[0]);
            side.retain(|host| self.cluster.dc(*host) == dc);
        }
        side.truncate(self.rng.usize(2..=4));
        let (begins, cut) = (self.any_time_in(length / 3), side.clone());
        let lasts = any_duration(&mut self.rng, seconds(1), length);
        self.after(begins, move |world| {
            let cuts = world.cluster.isolate(&cut);
            world.after(lasts, move |world| {
                cuts.into_iter().for_each(|cut| world.cluster.mend(cut))
            });
        });
        for number in 0..self.rng.usize(4..=10) {
            let key = cart(&format!("{{{number}}}renewed"));
            let mut at = self.any_time_in(begins + millis(500));
            for turn in 0..self.rng.usize(2..8) {
                let host = match turn > 0 && self.rng.u8(..4) > 0 {
                    true => pick(&mut self.rng, &side),
                    false => self.rng.usize(self.cluster.hosts()),
                };
                let (key, read) = (
                    key.clone(),
                    Read {
                        r: self.cluster.shape().r as u8,
                        ..Read::default()
                    },
                );
                self.after(at, move |world| {
                    let id = world.cluster.submit_timed_read(host, &key, read);
                    let purpose = Purpose::Renewal(host);
                    world.expiring.calls.insert(id, Call { key, purpose });
                });
                at += self.any_time_in(seconds(3));
            }
            for _ in 0..self.rng.usize(..8) {
                let (at, key) = (self.any_time_in(length), key.clone());
                self.after(at, move |world| world.shop_with_deadlines(key));
            }
        }
    }

    /// Each cart gets a line, a deadline and more lines, and is then read again and again while removals come with old contexts.
    pub(super) fn plan_old_contexts(&mut self, length: Duration) {
        for number in 0..self.rng.usize(4..=10) {
            let key = cart(&format!("{{{number}}}kept"));
            let begins = self.any_time_in(length / 2);
            let plan = |world: &mut Self, from, within, step: fn(&mut Self, Key)| {
                let (at, key) = (begins + from + world.any_time_in(within), key.clone());
                world.after(at, move |world| step(world, key));
            };
            plan(self, millis(0), millis(1), |world, key| {
                if let Some(host) = world.any_coordinator(&key) {
                    world.read_for(host, key, Purpose::Renewal(host));
                }
            });
            for _ in 0..self.rng.usize(1..4) {
                plan(self, millis(100), seconds(2), Self::add_with_no_read);
            }
            for _ in 0..self.rng.usize(1..3) {
                plan(self, millis(100), seconds(1), |world, key| {
                    if let Some(host) = world.any_coordinator(&key) {
                        world.read_for(host, key, Purpose::Removal);
                    }
                });
            }
            for _ in 0..self.rng.usize(4..12) {
                plan(self, seconds(1), seconds(7), |world, key| {
                    if let Some(host) = world.any_coordinator(&key) {
                        world.read_for(host, key, Purpose::Nothing);
                    }
                });
            }
            for _ in 0..self.rng.usize(..3) {
                plan(self, seconds(1), seconds(7), Self::shop_with_deadlines);
            }
        }
    }

    fn read_for(&mut self, host: Host, key: Key, purpose: Purpose) {
        let read = Read {
            r: self.cluster.shape().r as u8,
            ..Read::default()
        };
        let id = match purpose {
            Purpose::Renewal(_) => self.cluster.submit_timed_read(host, &key, read),
            _ => self.cluster.submit(host, &key, Request::Read(read)),
        };
        self.expiring.calls.insert(id, Call { key, purpose });
    }

    fn add_with_no_read(&mut self, key: Key) {
        let change = self.new_item();
        self.write_anywhere(key, None, change);
    }

    fn write_anywhere(&mut self, key: Key, context: Option<OperationId>, change: Change) {
        if let Some(host) = self.any_coordinator(&key) {
            let write = Write {
                w: self.cluster.shape().w as u8,
                context,
                changes: vec![change],
                ..Write::default()
            };
            let (id, purpose) = (self.cluster.begin(host, &key, write), Purpose::Nothing);
            self.expiring.calls.insert(id, Call { key, purpose });
        }
    }

    fn renew(&mut self, host: Host, key: Key, read: OperationId, is_empty: bool) {
        let lifetime = Some(millis(self.rng.u64(1000..4000)).as_nanos() as u64);
        let mut changes = vec![Change::Expire(lifetime.filter(|_| self.rng.u8(..4) > 0))];
        if self.rng.u8(..4) < if is_empty { 3 } else { 1 } {
            changes.insert(0, self.new_item());
        }
        let write = Write {
            w: self.cluster.shape().w as u8,
            context: Some(read),
            changes,
            ..Write::default()
        };
        let (id, purpose) = (self.cluster.begin(host, &key, write), Purpose::Nothing);
        self.expiring.calls.insert(id, Call { key, purpose });
    }

    fn shop_with_deadlines(&mut self, key: Key) {
        let Some(host) = self.any_coordinator(&key) else {
            return;
        };
        let read = Read {
            r: self.any_quorum(self.cluster.shape().r),
            ..Read::default()
        };
        let (id, purpose) = match self.rng.u8(..8) {
            0..3 => {
                let (w, changes) = (self.cluster.shape().w as u8, vec![self.new_item()]);
                let id = self.cluster.submit(
                    host,
                    &key,
                    Request::Write(Write {
                        w,
                        changes,
                        ..Write::default()
                    }),
                );
                self.ambush(host, &key);
                (id, Purpose::Nothing)
            }
            3..6 => (
                self.cluster.submit(host, &key, Request::Read(read)),
                Purpose::Nothing,
            ),
            _ => (
                self.cluster.submit_timed_read(host, &key, read),
                Purpose::AnyWrite,
            ),
        };
        self.expiring.calls.insert(id, Call { key, purpose });
    }

    fn new_item(&mut self) -> Change {
        self.expiring.items += 1;
        Change::Add(format!("e{}", self.expiring.items), 1)
    }

    /// Says whether the operation was one of these shoppers'.
    pub(super) fn react_with_deadlines(&mut self, id: OperationId) -> bool {
        let Some(Call { key, purpose }) = self.expiring.calls.remove(&id) else {
            return false;
        };
        let Some(Outcome::Shown { contents, .. }) = self
            .cluster
            .outcome(id)
            .filter(|_| purpose != Purpose::Nothing)
            .cloned()
        else {
            return true;
        };
        if let Purpose::Renewal(host) = purpose {
            self.renew(host, key, id, contents.is_empty());
            return true;
        }
        if purpose == Purpose::Removal {
            let change = match contents.is_empty() || self.rng.bool() {
                true => Change::Clear,
                false => Change::Remove(pick(&mut self.rng, &contents).0),
            };
            let delay = self.any_time_in(seconds(6));
            if self.cluster.now() + delay < self.end {
                self.after(delay, move |it| it.write_anywhere(key, Some(id), change));
            }
            return true;
        }
        let lifetime =
            millis(any_duration(&mut self.rng, millis(5), seconds(4)).as_millis() as u64);
        let expire = Change::Expire(Some(lifetime.as_nanos() as u64));
        let changes = match self.rng.u8(..12) {
            0 => vec![Change::Expire(None)],
            1 => vec![Change::Clear],
            2 if !contents.is_empty() => vec![Change::Remove(pick(&mut self.rng, &contents).0)],
            3 => vec![Change::Clear, self.new_item(), expire],
            4..8 if !contents.is_empty() => vec![expire],
            _ => vec![self.new_item(), expire],
        };
        if let Some(host) = self.any_coordinator(&key) {
            let write = Write {
                w: self.cluster.shape().w as u8,
                context: Some(id),
                changes,
                ..Write::default()
            };
            let id = self.cluster.submit(host, &key, Request::Write(write));
            self.expiring.calls.insert(
                id,
                Call {
                    key: key.clone(),
                    purpose: Purpose::Nothing,
                },
            );
            self.ambush(host, &key);
        }
        // The races are all within a few round trips of the deadline.
        for _ in 0..self.rng.usize(..8) {
            let (delay, key) = (
                (lifetime + self.any_time_in(millis(300))).saturating_sub(millis(120)),
                key.clone(),
            );
            if self.cluster.now() + delay < self.end && self.expiring.items < 200 && self.rng.bool()
            {
                self.after(delay, move |world| world.shop_with_deadlines(key));
            }
        }
        true
    }
}
