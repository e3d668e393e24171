//! Letting a Redis connection's later commands see its earlier writes.
//!
//! A read can miss a saved write, if either of the two was degraded. So a connection remembers the deltas that it has
//! saved, and merges them into whatever it reads. That needs no other node, so it holds when every copy is out of reach.
//!
//! The memory is bounded, and each step of giving up detail leaves a way to tell that a read may lack a write:
//!
//! | What is kept of a key | A read is trusted |
//! |---|---|
//! | Its deltas | Always |
//! | Only their dots, because the deltas are large | If it has those dots |
//! | Two bits in a filter | If neither it nor the writes were degraded |
//!
//! No write is built on a read that is not trusted. A filter never clears, so a connection that one has failed is
//! closed between two commands. Its client makes a new one, which has no past.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use cartwheel_causal::Row;
use cartwheel_protocol::{self as node, Evidence, Found, Read, Refusal, Reply, Saved};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Stopped, clock};
use foldhash::HashMap;

use crate::limits::{Limits, Rejection, SMALL_ROW_BYTES};
use crate::store::Failure;

/// What one connection may remember: the writes to some two thousand ordinary keys.
const MOST_BYTES: usize = 1 << 20;
/// And while all connections together have more than their budget.
const LEAST_BYTES: usize = 8 << 10;
/// What a key takes beside its name and the parts of its row, counting the room that a table keeps free.
const KEY_BYTES: usize = 2 * size_of::<(Key, Remembered)>();
const RUN_BYTES: usize = 32;
const FILTER_WORDS: usize = 128;

/// The writes that one connection has been told are saved.
pub struct OwnWrites<'a> {
    limits: &'a Limits,
    memory: Mutex<Memory>,
}

#[derive(Default)]
struct Memory {
    keys: HashMap<Key, Remembered>,
    bytes: usize,
    writes: u64,
    forgotten: Filter,
    /// Those of the forgotten keys that had a degraded write.
    forgotten_degraded: Filter,
    has_stock_reads: bool,
    has_given_up: bool,
}

/// What a request makes of a read that may lack something.
#[derive(Clone, Copy, Default)]
pub struct Demands {
    is_strict: bool,
    /// It is for one of Redis's commands, and not for `CART.GET`, whose client has tokens to be sure with.
    is_stock: bool,
}

impl Demands {
    pub fn of(read: &Read) -> Self {
        Self {
            is_strict: read.strict,
            is_stock: read.trusts_clocks || read.evidence != Evidence::None,
        }
    }
}

/// The merge of a connection's writes to one key.
#[derive(Default)]
struct Remembered {
    row: Row,
    is_only_dots: bool,
    /// Even a read that is not degraded may miss one of them.
    is_degraded: bool,
    /// The number of the latest.
    latest: u64,
    bytes: usize,
}

/// A set of keys, which may claim to hold one that it does not. It takes no memory while it is empty.
#[derive(Default)]
struct Filter(Option<Box<[u64; FILTER_WORDS]>>);

impl Filter {
    fn bits_of(key: &Key) -> [(usize, u64); 2] {
        let hash = key.table_hash();
        [hash, hash >> 32].map(|bits| ((bits >> 6) as usize % FILTER_WORDS, 1 << (bits % 64)))
    }

    fn add(&mut self, key: &Key) {
        let words = self.0.get_or_insert_with(|| Box::new([0; FILTER_WORDS]));
        for (word, bit) in Self::bits_of(key) {
            words[word] |= bit;
        }
    }

    fn may_have(&self, key: &Key) -> bool {
        let has = |words: &[u64]| Self::bits_of(key).iter().all(|it| words[it.0] & it.1 != 0);
        self.0.as_ref().is_some_and(|words| has(&words[..]))
    }
}

impl<'a> OwnWrites<'a> {
    pub fn new(limits: &'a Limits) -> Self {
        let memory = Mutex::default();
        Self { limits, memory }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap()
    }

    /// Takes in the node's answer to a request. A write is remembered, and a read gets what it lacks. A read that may
    /// still lack something is degraded, or is refused if it was strict.
    pub fn take_in(&self, key: &Key, demands: Demands, outcome: &mut Result<Reply, Stopped>) {
        match outcome {
            _ if key.space() != Space::Cart => {}
            Ok(Reply::Saved(saved)) => self.remember(key, saved),
            Ok(Reply::Found(found)) => {
                let mut memory = self.memory();
                memory.complete(key, found);
                memory.has_stock_reads |= demands.is_stock;
                found.degraded |= demands.is_stock && memory.forgotten_degraded.may_have(key);
                if demands.is_strict && found.degraded {
                    *outcome = Ok(Reply::Refused(Refusal::OnlyDegraded));
                }
            }
            _ => {}
        }
    }

    /// The quantities that an add was told of get what they lack, too.
    pub fn remember(&self, key: &Key, saved: &mut Saved) {
        let mut memory = self.memory();
        if let Some(known) = &mut saved.known
            && let Some(own) = memory.keys.get(key).filter(|own| !own.is_only_dots)
        {
            let own = own.row.only_fields(saved.delta.lines().map(|it| it.field));
            if !known.covers(&own) {
                *known = Arc::new(known.merge(&own));
            }
        }
        let (before, all) = (memory.bytes, &self.limits.own_write_bytes);
        memory.add(key, saved);
        let most = match all.load(Relaxed) < self.limits.own_write_budget {
            true => MOST_BYTES,
            false => LEAST_BYTES,
        };
        if memory.bytes > most {
            memory.forget_down_to(most / 2);
        }
        all.fetch_add(memory.bytes.wrapping_sub(before), Relaxed);
    }

    /// Whether only a read that is not degraded is sure to have the writes to this key.
    pub fn may_have_forgotten(&self, key: &Key) -> bool {
        self.memory().forgotten.may_have(key)
    }

    /// Whether a read that is not degraded may lack one of the writes to this key.
    pub fn may_be_missed(&self, key: &Key) -> bool {
        let memory = self.memory();
        memory.forgotten_degraded.may_have(key)
            || memory.keys.get(key).is_some_and(|own| own.is_degraded)
    }

    /// Call when a command has failed for that reason.
    pub fn give_up(&self) -> Failure {
        self.limits.count(Rejection::ForgottenWrite);
        self.memory().has_given_up = true;
        Failure::MayLackOwnWrite
    }

    /// Call before a write is built on a read. That must have been strict, if the key [may be forgotten](Self::may_have_forgotten).
    pub fn ensure_seen_in(&self, key: &Key, read: &Row) -> Result<(), Failure> {
        if self.memory().forgotten_degraded.may_have(key) {
            return Err(self.give_up());
        }
        match (self.memory().keys.get(key)).is_some_and(|own| !read.covers(&own.row)) {
            true => Err(Failure::MayLackOwnWrite),
            false => Ok(()),
        }
    }

    /// Whether the connection should be closed.
    pub fn is_spent(&self) -> bool {
        let memory = self.memory();
        memory.has_given_up || (memory.has_stock_reads && memory.forgotten_degraded.0.is_some())
    }
}

impl Drop for OwnWrites<'_> {
    fn drop(&mut self) {
        let bytes = self.memory().bytes;
        self.limits.own_write_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Memory {
    fn add(&mut self, key: &Key, saved: &Saved) {
        self.writes += 1;
        let own = self.keys.entry(key.clone()).or_default();
        // Any number of reads may each get a copy, in the memory that they have for a small row.
        own.is_only_dots |=
            own.row.cart_bytes_at_most() + saved.delta.cart_bytes_at_most() > SMALL_ROW_BYTES;
        own.row = match own.is_only_dots {
            true => own.row.nameless().merge(&saved.token),
            false => own.row.merge(&saved.delta),
        };
        own.is_degraded |= !saved.is_on_quorum;
        own.latest = self.writes;
        self.bytes -= own.bytes;
        own.bytes = KEY_BYTES
            + key.as_bytes().len()
            + own.row.cart_bytes_at_most()
            + own.row.run_count() * RUN_BYTES;
        self.bytes += own.bytes;
    }

    /// The oldest keys go first, and those with degraded writes last.
    fn forget_down_to(&mut self, bytes: usize) {
        let mut keys = Vec::from_iter(std::mem::take(&mut self.keys));
        keys.sort_unstable_by_key(|(_, own)| (own.is_degraded, own.latest));
        for (key, own) in keys {
            if self.bytes <= bytes {
                self.keys.insert(key, own);
                continue;
            }
            self.bytes -= own.bytes;
            self.forgotten.add(&key);
            if own.is_degraded {
                self.forgotten_degraded.add(&key);
            }
        }
    }

    fn complete(&self, key: &Key, found: &mut Found) {
        match self.keys.get(key) {
            Some(own) if found.decoded.covers(&own.row) => {}
            Some(own) if own.is_only_dots => found.degraded = true,
            Some(own) => {
                let row = found.decoded.merge(&own.row);
                // Only the owners can say what has expired, and they lack a part of it.
                found.degraded |= !found.moment.hidden().is_empty()
                    || node::may_have_expired(&row, clock::timestamp());
                (found.row, found.decoded) = (row.encode().into(), Arc::new(row));
            }
            None => {}
        }
    }
}
