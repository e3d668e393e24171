//! When a key's last ballot was slow, its next gathers for longer, unless it would be the only one. Other keys do not wait.
//!
//! Hundreds of entries can swamp a hot cart's owners even with one each. So one of such a **crowd** sends no second while one is
//! stalled, and rests between them.

use std::time::Duration;

use super::readers::Reader;
use crate::time::millis;
use crate::timing::write::LONGEST_GATHERING;
use crate::{Map, Time};

/// Whatever a ballot took beyond this, the next waits too.
const SLOW_TRIP: Duration = millis(200);
/// A crowd's reader is held for no longer, nor for over [`LONGEST_GATHERING`] if a write waits behind it.
const LONGEST_HOLD: Duration = millis(1000);

/// A key's hash, and whether it is read strictly. Such a read may wait for seconds where another need not.
pub(super) type Name = (u64, bool);

/// The keys that have ballots to themselves, or readers held.
#[derive(Default)]
pub(super) struct BackOff {
    keys: Map<Name, Traffic>,
    holding: Vec<Name>,
}

#[derive(Default)]
struct Traffic {
    under_way: u32,
    /// When the first of those left, or one last ended.
    progressed: Time,
    is_in_crowd: bool,
    /// How long the next is to wait, if the last was slow.
    pause: Option<Duration>,
    held: Vec<Reader>,
    /// When those must leave.
    latest: Time,
}

fn name_of(reader: &Reader) -> Name {
    (reader.key.table_hash(), reader.manner.strict)
}

impl BackOff {
    pub fn is_holding(&self) -> bool {
        !self.holding.is_empty()
    }

    /// Gives the reader back, unless it is held.
    pub fn admit(&mut self, now: Time, reader: Reader) -> Option<Reader> {
        let must_wait = |it: &&mut Traffic| {
            let is_stalled = it.is_in_crowd && now - it.progressed > SLOW_TRIP;
            is_stalled || it.pause.is_some() || !it.held.is_empty()
        };
        let name = name_of(&reader);
        let Some(traffic) = self.keys.get_mut(&name).filter(must_wait) else {
            return Some(reader);
        };
        if traffic.held.is_empty() {
            self.holding.push(name);
            let pause = traffic.pause.filter(|_| !traffic.is_in_crowd);
            traffic.latest = now + pause.unwrap_or(LONGEST_HOLD);
        }
        if reader.is_for_a_write() {
            traffic.latest = traffic.latest.min(now + LONGEST_GATHERING);
        }
        traffic.held.push(reader);
        None
    }

    /// Adds those whose time has come to `leaving`.
    pub fn release(&mut self, now: Time, leaving: &mut Vec<Reader>) {
        self.holding.retain(|name| {
            let it = self.keys.get_mut(name).expect("it has readers");
            let rest = it.pause.filter(|_| it.is_in_crowd).unwrap_or_default();
            let is_due = now >= it.latest || it.under_way == 0 && now - it.progressed >= rest;
            if is_due {
                it.held.iter_mut().for_each(|it| it.was_held = true);
                leaving.append(&mut it.held);
                if it.under_way == 0 {
                    self.keys.remove(name);
                }
            }
            !is_due
        });
    }

    /// For a ballot with no other key than this reader's.
    pub fn begin(&mut self, now: Time, first: &Reader, is_in_crowd: bool) -> Name {
        let it = self.keys.entry(name_of(first)).or_default();
        it.is_in_crowd = is_in_crowd;
        if is_in_crowd && first.was_held {
            it.pause.get_or_insert_default();
        }
        if it.under_way == 0 {
            it.progressed = now;
        }
        it.under_way += 1;
        name_of(first)
    }

    pub fn end(&mut self, now: Time, name: Name, took: Duration) {
        let it = self.keys.get_mut(&name).expect("it has a ballot");
        (it.under_way, it.progressed) = (it.under_way - 1, now);
        it.pause = (took.checked_sub(SLOW_TRIP)).map(|it| it.min(LONGEST_GATHERING));
        if it.under_way == 0 && it.held.is_empty() {
            self.keys.remove(&name);
        }
    }
}
