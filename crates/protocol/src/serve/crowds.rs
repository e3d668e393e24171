//! The keys that a **crowd** of entries asks this node about. Each of those has too few requests to batch its own.
//!
//! Every batch costs an owner a walk over the whole row. So a home takes a crowd's writes in together, a few times in a round trip.
//! And a replica tells its readers to go through a few relays, which ask for all of them.

use std::time::Duration;

use cartwheel_ring::{Key, NodeId};

use super::{Item, Request, Tag, ToReplica, Turn};
use crate::time::millis;
use crate::{Level, Map, Time};

/// A key is crowded if so many requests for it have come from so many entries, in this window or the last.
const WINDOW: Duration = millis(250);
const REQUESTS: u32 = 50;
const ENTRIES: u32 = 8;
/// Further keys are not counted. A crowded one is among the first in any window.
const MAX_KEYS: usize = 1024;

/// A row grows with the delay of its writes. The pause is so long for so many of its runs, so that growth makes no more work.
const ADMISSION_PAUSE: Duration = millis(8);
const RUNS_PER_PAUSE: u32 = 400;
const LONGEST_PAUSE: Duration = millis(48);
/// With so many waiting, they are admitted at once.
const MAX_WAITING: usize = 1024;

#[derive(Default)]
pub(crate) struct Census {
    keys: Map<u64, Count>,
    since: Time,
}

#[derive(Default)]
struct Count {
    requests: u32,
    /// A bit for each entry. Two may have the same.
    entries: u64,
    was_crowded: bool,
}

impl Count {
    fn is_crowded(&self) -> bool {
        self.requests >= REQUESTS && self.entries.count_ones() >= ENTRIES
    }
}

impl Census {
    /// Counts so many requests, and says whether the key is crowded.
    pub fn count(&mut self, now: Time, key: &Key, entry: NodeId, requests: u32) -> bool {
        if now - self.since >= WINDOW {
            let is_recent = now - std::mem::replace(&mut self.since, now) < 2 * WINDOW;
            self.keys.retain(|_, count| {
                *count = Count {
                    was_crowded: is_recent && count.is_crowded(),
                    ..Count::default()
                };
                count.was_crowded
            });
        }
        if self.keys.len() >= MAX_KEYS && !self.keys.contains_key(&key.table_hash()) {
            return false;
        }
        let count = self.keys.entry(key.table_hash()).or_default();
        count.requests += requests;
        count.entries |= 1 << (entry.0 % 64);
        count.was_crowded || count.is_crowded()
    }
}

/// `None` for an edit that takes its turn. Those go one after another, so each would wait for a pause of its own.
fn key_written(item: &Item) -> Option<&Key> {
    match item {
        Item::Request(_, Request::Number(ask) | Request::NumberInTurn(ask)) => {
            ask.claim.is_none().then_some(&ask.key)
        }
        Item::Request(_, Request::Save(save) | Request::SaveInTurn(save)) => {
            save.claim.is_none().then_some(&save.delta.parcel.key)
        }
        _ => None,
    }
}

#[derive(Default)]
pub(super) struct Crowds {
    census: Census,
    /// To their entries they are still on their way.
    waiting: Vec<(NodeId, Item)>,
    next_admission: Time,
}

impl Crowds {
    /// Gives the item back, unless it is to wait.
    pub fn receive(&mut self, turn: &mut Turn, from: NodeId, item: Item) -> Option<Item> {
        let mut is_crowded = |key: &Key| self.census.count(turn.now, key, from, 1);
        let waits = match &item {
            _ if from == turn.me => false,
            Item::Request(_, Request::Replica(ToReplica::Question(question))) => {
                // An owner has a copy of its own, and reads by itself.
                for asked in question.keys.iter().filter(|it| it.have.is_none()) {
                    if is_crowded(&asked.key) && turn.settings.level >= Level::V13 {
                        turn.peers.send(from, Item::Crowded(asked.key.clone()));
                    }
                }
                false
            }
            Item::Decline(tag, _) => self.has(from, *tag),
            _ => key_written(&item).is_some_and(is_crowded),
        };
        if waits {
            self.waiting.push((from, item));
            return None;
        }
        Some(item)
    }

    fn has(&self, entry: NodeId, tag: Tag) -> bool {
        let is_it = |it: &Item| matches!(it, Item::Request(it, _) if it.id == tag.id);
        (self.waiting.iter()).any(|(from, item)| *from == entry && is_it(item))
    }

    pub fn admit(&mut self, turn: &mut Turn) -> Vec<(NodeId, Item)> {
        // A saturated node's slow clock would make seconds of each pause.
        let now = turn.real_now;
        if self.waiting.is_empty() || now < self.next_admission && self.waiting.len() < MAX_WAITING
        {
            return Vec::new();
        }
        let key = self.waiting.iter().find_map(|(_, it)| key_written(it));
        let runs = key
            .and_then(|it| turn.store.row(it).ok())
            .map_or(0, |it| it.run_count());
        let pause = ADMISSION_PAUSE * runs as u32 / RUNS_PER_PAUSE;
        self.next_admission = now + pause.clamp(ADMISSION_PAUSE, LONGEST_PAUSE);
        std::mem::take(&mut self.waiting)
    }

    pub fn waiting(&self) -> usize {
        self.waiting.len()
    }
}
