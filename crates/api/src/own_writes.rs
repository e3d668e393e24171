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
//! | Two bits in a filter | If the writes were not degraded, and it is not either, or has the vote of an owner that confirmed them |
//!
//! Writes that every owner has confirmed are forgotten first. Any owner's vote will do for those, however many there have been.
//!
//! On a cart that others write too, a connection's dots are scattered among theirs, so each write adds a run. A row of many runs is
//! *shelved*, so that later writes need not walk it. Nothing is lost by that: the shelf is taken down whenever anything is degraded.
//!
//! No write is built on a read that is not trusted. A filter never clears, so a connection that one has failed is
//! closed between two commands. Its client makes a new one, which has no past.

use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use cartwheel_causal::{Change, Row};
use cartwheel_protocol::{self as node, Evidence, Found, Laggards, Read, Refusal, Reply, Saved};
use cartwheel_ring::{Key, NodeId, Space};
use cartwheel_runtime::{Stopped, clock};
use foldhash::{HashMap, HashSet};
use smallvec::SmallVec;

use crate::limits::{Limits, Rejection, SMALL_ROW_BYTES};
use crate::store::Failure;

/// What one connection may remember: the writes to some two thousand ordinary keys.
const MOST_BYTES: usize = 1 << 20;
/// And while all connections together have more than their budget.
const LEAST_BYTES: usize = 8 << 10;
/// What a key takes beside its name and the parts of its row, counting the room that a table keeps free.
const KEY_BYTES: usize = 2 * size_of::<(Key, Remembered)>();
const RUN_BYTES: usize = 32;
const LAGGARDS_BYTES: usize = 64;
/// Of more writes to one key that an owner has yet to confirm, it is taken to have missed the oldest.
const MOST_UNCONFIRMED: usize = 16;
/// A row with more is shelved.
const MOST_RECENT_RUNS: usize = 64;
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
    /// Those of the forgotten keys that had a write which some owner did not confirm.
    forgotten_unconfirmed: Filter,
    /// All such owners. There are no more than the cluster has members.
    laggards: HashSet<NodeId>,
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
    /// It asks the cluster's R, and only to show what it finds. A read that a write is built on is compared with everything.
    trusts_a_quorum: bool,
}

impl Demands {
    pub fn of(read: &Read) -> Self {
        Self {
            is_strict: read.strict,
            is_stock: read.trusts_clocks || read.evidence != Evidence::None,
            trusts_a_quorum: read.r.is_none() && read.evidence == Evidence::None,
        }
    }
}

/// The merge of a connection's writes to one key.
#[derive(Default)]
struct Remembered {
    row: Row,
    /// Earlier writes. Each row has over twice the runs of the next, so a run is merged only a few times.
    shelf: Vec<Row>,
    is_only_dots: bool,
    /// Even a read that is not degraded may miss one of them.
    is_degraded: bool,
    /// For the latest of them that some owner had yet to confirm.
    unconfirmed: Vec<Laggards>,
    /// The owners that had not confirmed earlier ones.
    missed_by: SmallVec<[NodeId; 3]>,
    /// The number of the latest.
    latest: u64,
    bytes: usize,
}

fn runs_in(row: &Row) -> usize {
    row.run_count() + row.burial_count()
}

impl Remembered {
    fn rows(&self) -> impl Iterator<Item = &Row> {
        self.shelf.iter().chain([&self.row])
    }

    fn shelve(&mut self) {
        while let Some(earlier) = self
            .shelf
            .pop_if(|it| runs_in(it) <= 2 * runs_in(&self.row))
        {
            self.take_back(earlier);
        }
        self.shelf.push(std::mem::take(&mut self.row));
    }

    /// Afterwards `row` has every write.
    fn unshelve(&mut self) -> &Self {
        while let Some(earlier) = self.shelf.pop() {
            self.take_back(earlier);
        }
        self
    }

    fn take_back(&mut self, earlier: Row) {
        self.row = match self.is_only_dots {
            true => self.row.and_token(&earlier.nameless()),
            false if self.row == Row::default() => earlier,
            false => self.row.merge(&earlier),
        };
        if self.row.cart_bytes_at_most() > SMALL_ROW_BYTES {
            (self.row, self.is_only_dots) = (self.row.nameless(), true);
        }
    }

    /// Afterwards `row` has every write that an answer may lack. One from a quorum has those that were saved on a quorum.
    fn beyond(&mut self, is_from_quorum: bool) -> &Self {
        match is_from_quorum && !self.is_degraded {
            true => self,
            false => self.unshelve(),
        }
    }

    fn await_owners(&mut self, laggards: &Laggards) {
        self.unconfirmed.push(laggards.clone());
        self.unconfirmed.retain(|it| !it.nodes().is_empty());
        if self.unconfirmed.len() > MOST_UNCONFIRMED {
            self.missed_by.extend(self.unconfirmed.remove(0).nodes());
            self.missed_by.sort_unstable();
            self.missed_by.dedup();
        }
    }

    /// The owners that may lack one of the writes.
    fn laggards(&self) -> impl Iterator<Item = NodeId> {
        (self.unconfirmed.iter().flat_map(Laggards::nodes)).chain(self.missed_by.iter().copied())
    }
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
                memory.complete(key, found, demands);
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
            && let Some(own) = memory.keys.get_mut(key)
            && !own.beyond(saved.is_on_quorum).is_only_dots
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

    /// Whether this read may lack a forgotten write that one which is not degraded would have.
    pub fn needs_better_than(&self, key: &Key, read: &Found) -> bool {
        self.memory().needs_better_than(key, read)
    }

    /// Whether a read that is not degraded may show text in the way of these adds, which the connection has removed.
    pub fn may_have_removed_text(&self, key: &Key, adds: &[Change]) -> bool {
        let mut memory = self.memory();
        let may_have_removed = |own: &mut Remembered| {
            let own = own.beyond(true);
            let has_left_text = |add: &Change| matches!(add, Change::Add { field, .. } if node::why_no_number(&own.row, [field].into_iter()).is_some());
            own.is_degraded
                && (own.is_only_dots
                    || !(own.row.ended().is_empty() || adds.iter().any(has_left_text)))
        };
        memory.forgotten_degraded.may_have(key)
            || memory.keys.get_mut(key).is_some_and(may_have_removed)
    }

    /// Call when a command has failed for that reason.
    pub fn give_up(&self) -> Failure {
        self.limits.count(Rejection::ForgottenWrite);
        self.memory().has_given_up = true;
        Failure::MayLackOwnWrite
    }

    /// Call before a write is built on a read. There must be no [need of a better one](Self::needs_better_than).
    pub fn ensure_seen_in(&self, key: &Key, read: &Row) -> Result<(), Failure> {
        if self.memory().forgotten_degraded.may_have(key) {
            return Err(self.give_up());
        }
        match (self.memory().keys.get(key))
            .is_some_and(|own| !own.rows().all(|row| read.covers(row)))
        {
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
            true => own.row.nameless().and_token(&saved.token),
            false => own.row.merge(&saved.delta),
        };
        if runs_in(&own.row) > MOST_RECENT_RUNS {
            own.shelve();
        }
        own.is_degraded |= !saved.is_on_quorum;
        own.await_owners(&saved.laggards);
        own.latest = self.writes;
        self.bytes -= own.bytes;
        own.bytes = KEY_BYTES
            + key.as_bytes().len()
            + own
                .rows()
                .map(|row| row.cart_bytes_at_most() + runs_in(row) * RUN_BYTES)
                .sum::<usize>()
            + own.unconfirmed.len() * LAGGARDS_BYTES;
        self.bytes += own.bytes;
    }

    /// The oldest keys go first. Those with writes that an owner may lack go later, and those with degraded writes last.
    fn forget_down_to(&mut self, bytes: usize) {
        let mut keys = Vec::from_iter(std::mem::take(&mut self.keys));
        keys.sort_by_cached_key(|(_, own)| {
            (own.is_degraded, own.laggards().next().is_some(), own.latest)
        });
        for (key, own) in keys {
            if self.bytes <= bytes {
                self.keys.insert(key, own);
                continue;
            }
            self.bytes -= own.bytes;
            self.forgotten.add(&key);
            for owner in own.laggards() {
                self.forgotten_unconfirmed.add(&key);
                self.laggards.insert(owner);
            }
            if own.is_degraded {
                self.forgotten_degraded.add(&key);
            }
        }
    }

    fn needs_better_than(&self, key: &Key, read: &Found) -> bool {
        let has_them_all = |voter: &NodeId| {
            !(self.laggards.contains(voter) && self.forgotten_unconfirmed.may_have(key))
        };
        read.degraded && self.forgotten.may_have(key) && !read.voters.iter().any(has_them_all)
    }

    fn complete(&mut self, key: &Key, found: &mut Found, demands: Demands) {
        let is_enough = !found.degraded && demands.trusts_a_quorum;
        match self.keys.get_mut(key).map(|own| own.beyond(is_enough)) {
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

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Lane, Plan, Span, Value};
    use cartwheel_protocol::{Moment, Source};

    use super::*;
    use crate::check::tests::add_and_second_removal;

    const NEAR: NodeId = NodeId(0);
    const DOWN: NodeId = NodeId(1);

    fn key(number: usize) -> Key {
        Key::new(Space::Cart, number.to_string().as_bytes()).unwrap()
    }

    fn saved(delta: Row, laggards: Laggards) -> Saved {
        Saved {
            token: delta.nameless(),
            delta,
            is_on_quorum: true,
            laggards,
            context: None,
            known: None,
            degraded: false,
        }
    }

    /// Saves a write, which these owners never confirm. The near one does so only after the answer.
    fn write(memory: &mut Memory, key: &Key, missed_by: &[NodeId]) {
        let laggards = Laggards::new(missed_by.iter().copied().chain([NEAR]));
        memory.add(key, &saved(Row::default(), laggards.clone()));
        if memory.bytes > MOST_BYTES {
            memory.forget_down_to(MOST_BYTES / 2);
        }
        laggards.remove(NEAR);
    }

    fn degraded_read(voters: &[NodeId]) -> Found {
        Found {
            row: Default::default(),
            decoded: Arc::default(),
            values: Vec::new(),
            next: None,
            degraded: true,
            moment: Moment::default(),
            source: Source::FitCopy,
            read_at: None,
            records: Default::default(),
            voters: voters.into(),
            passed_over_an_owner: false,
        }
    }

    #[test]
    fn only_an_owner_that_confirmed_a_forgotten_write_can_stand_in_for_a_quorum() {
        let mut memory = Memory::default();
        for number in 0..100_000 {
            let missed_by: &[_] = if number % 2 == 0 { &[DOWN] } else { &[] };
            write(&mut memory, &key(number), missed_by);
        }
        let needs_better = |voters| memory.needs_better_than(&key(0), &degraded_read(voters));
        assert!(needs_better(&[]) && needs_better(&[DOWN]));
        assert!(!needs_better(&[NEAR]) && !needs_better(&[DOWN, NEAR]));
    }

    #[test]
    fn a_read_that_lacks_a_removal_is_not_trusted_when_only_dots_are_kept() {
        let [added, removed] = add_and_second_removal();
        let mut memory = Memory::default();
        memory.keys.entry(key(0)).or_default().is_only_dots = true;
        for delta in [added.clone(), removed] {
            memory.add(&key(0), &saved(delta, Laggards::new([DOWN])));
        }
        assert!(!added.covers(&memory.keys[&key(0)].row));
    }

    #[test]
    fn writes_to_a_shared_cart_walk_few_runs_and_none_is_forgotten() {
        let mut memory = Memory::default();
        for number in 0..5000 {
            // Others have the dots between.
            let (lane, start, end) = (Lane(1), 2 * number, 2 * number + 1);
            let mut allocation = Allocation::default();
            allocation.spans.push(Span { lane, start, end });
            let (field, quantity) = (b"mug"[..].into(), 1);
            let delta = Plan::of([Change::Add { field, quantity }]).delta(None, &allocation);
            memory.add(&key(0), &saved(delta, Laggards::new([DOWN])));
            let own = &memory.keys[&key(0)];
            assert!(own.row.run_count() <= MOST_RECENT_RUNS && own.shelf.len() <= 8);
        }
        assert!(memory.bytes >= 5000 * RUN_BYTES);
        let mut found = degraded_read(&[]);
        memory.complete(&key(0), &mut found, Demands::of(&Read::of(key(0))));
        assert_eq!(
            found.decoded.line(b"mug").map(|line| line.value()),
            Some(Value::Number(5000))
        );
        assert!(!memory.needs_better_than(&key(0), &found));
    }

    #[test]
    fn the_owner_that_missed_one_of_many_writes_to_a_key_is_not_forgotten() {
        let mut memory = Memory::default();
        write(&mut memory, &key(0), &[DOWN]);
        (0..100).for_each(|_| write(&mut memory, &key(0), &[NodeId(2)]));
        assert!(memory.keys[&key(0)].unconfirmed.len() <= MOST_UNCONFIRMED);
        memory.forget_down_to(0);
        assert!(memory.needs_better_than(&key(0), &degraded_read(&[DOWN])));
    }
}
