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
use crate::{any_duration, any_number, cart, millis, seconds};

/// The operations under way on carts that have deadlines.
#[derive(Default)]
pub struct Expiring {
    calls: BTreeMap<OperationId, Call>,
    items: u64,
}

struct Call {
    key: Key,
    /// It is a read, and a write with its context is to follow.
    is_for_a_write: bool,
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

    fn shop_with_deadlines(&mut self, key: Key) {
        let Some(host) = self.any_coordinator(&key) else {
            return;
        };
        let read = Read {
            r: self.any_quorum(self.cluster.shape().r),
            ..Read::default()
        };
        let (id, is_for_a_write) = match self.rng.u8(..8) {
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
                (id, false)
            }
            3..6 => (self.cluster.submit(host, &key, Request::Read(read)), false),
            _ => (self.cluster.submit_timed_read(host, &key, read), true),
        };
        self.expiring.calls.insert(
            id,
            Call {
                key,
                is_for_a_write,
            },
        );
    }

    fn new_item(&mut self) -> Change {
        self.expiring.items += 1;
        Change::Add(format!("e{}", self.expiring.items), 1)
    }

    /// Says whether the operation was one of these shoppers'.
    pub(super) fn react_with_deadlines(&mut self, id: OperationId) -> bool {
        let Some(Call {
            key,
            is_for_a_write,
        }) = self.expiring.calls.remove(&id)
        else {
            return false;
        };
        let Some(Outcome::Shown { contents, .. }) =
            self.cluster.outcome(id).filter(|_| is_for_a_write).cloned()
        else {
            return true;
        };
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
                    is_for_a_write: false,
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
