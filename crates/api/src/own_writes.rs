//! Letting a Redis connection's later commands see its earlier writes.
//!
//! A read can miss a saved write, if either of the two was degraded. So a connection remembers the deltas that it has
//! saved, and merges them into whatever it reads. That needs no other node, so it holds when every copy is out of reach.
//!
//! The memory is bounded, and gives up detail in steps. The oldest keys go first, and those with degraded writes last.
//!
//! | What is kept of a key | A read that lacks one of its writes |
//! |---|---|
//! | Its deltas | Is given that write |
//! | Only their dots, because the deltas are large, or are old and have become [`notes`] | Is degraded, and no write is built on it |
//! | Nothing | Is as for another client's write: it lacks one only if every copy is out of reach |
//!
//! So a command fails only while a write is truly missing, and the connection is as good afterwards as before.
//!
//! On a cart that others write too, a connection's dots are scattered among theirs, so each write adds a run. A row of many runs is
//! *shelved*, so that later writes need not walk it. Nothing is lost by that: the shelf is taken down whenever anything is degraded.

mod notes;

use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};

use cartwheel_causal::{Change, Row};
use cartwheel_protocol::{self as node, Edit, Evidence, Found, Read, Refusal, Reply, Saved, Write};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Stopped, clock};
use foldhash::HashMap;

use self::notes::{Among, Notes};
use crate::limits::{Limits, Rejection, SMALL_ROW_BYTES};
use crate::store::Failure;

/// What one connection may remember: the deltas of some 700 ordinary keys, and the dots of 15,000 more.
const MOST_BYTES: usize = 1 << 20;
/// And while all connections together have more than their budget.
const LEAST_BYTES: usize = 8 << 10;
/// What a key takes beside its name and the parts of its row, counting the room that a table keeps free.
const KEY_BYTES: usize = 2 * size_of::<(Key, Remembered)>();
const RUN_BYTES: usize = 32;
/// A row with more is shelved.
const MOST_RECENT_RUNS: usize = 64;

/// The writes that one connection has been told are saved.
pub struct OwnWrites<'a> {
    limits: &'a Limits,
    memory: Mutex<Memory>,
    /// As its memory has them. A connection that only reads needs no more than this.
    writes: AtomicU64,
}

#[derive(Default)]
struct Memory {
    keys: HashMap<Key, Remembered>,
    /// What those take.
    bytes: usize,
    writes: u64,
    was_ever_degraded: bool,
    notes: Notes,
}

/// What a request makes of an answer that may lack something.
#[derive(Clone, Default)]
pub struct Demands {
    is_strict: bool,
    /// It asks the cluster's R, and only to show what it finds. A read that a write is built on is compared with everything.
    trusts_a_quorum: bool,
    /// For an add: how many of the connection's writes were saved as it began, and what they had of its fields.
    earlier_writes: Option<Box<(u64, Row)>>,
    /// For a read that can be made again: the same count, and the read.
    repeatable: Option<(u64, Repeat)>,
}

/// What it takes to make a read again.
#[derive(Clone)]
enum Repeat {
    /// It asks for nothing else.
    Plain {
        strict: bool,
        trusts_clocks: bool,
        only_shows: bool,
        max_bytes: usize,
    },
    Other(Box<Read>),
}

impl Repeat {
    fn of_read(read: &Read) -> Self {
        match *read {
            Read {
                key: _,
                r: None,
                strict,
                trusts_clocks,
                or_any_copy: false,
                is_hurried: false,
                shares_receipts: false,
                with_receipts: false,
                is_for_edit: false,
                only_shows,
                ref after,
                page: _,
                max_bytes,
                evidence: Evidence::None,
            } if after.is_empty() && read.key.space() == Space::Cart => Self::Plain {
                strict,
                trusts_clocks,
                only_shows,
                max_bytes,
            },
            _ => Self::Other(read.clone().into()),
        }
    }

    fn of(self, key: &Key) -> Box<Read> {
        match self {
            Self::Plain {
                strict,
                trusts_clocks,
                only_shows,
                max_bytes,
            } => Box::new(Read {
                strict,
                trusts_clocks,
                only_shows,
                max_bytes,
                ..Read::of(key.clone())
            }),
            Self::Other(read) => read,
        }
    }
}

impl Demands {
    pub fn of(read: &Read) -> Self {
        Self {
            is_strict: read.strict,
            trusts_a_quorum: read.r.is_none() && read.evidence == Evidence::None,
            ..Self::default()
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
}

impl<'a> OwnWrites<'a> {
    pub fn new(limits: &'a Limits) -> Self {
        let (memory, writes) = Default::default();
        Self {
            limits,
            memory,
            writes,
        }
    }

    fn memory(&self) -> MutexGuard<'_, Memory> {
        self.memory.lock().unwrap()
    }

    /// Takes in the node's answer to a request. A write is remembered, and a read gets what it lacks. A read that may
    /// still lack something is degraded, or is refused if it was strict.
    ///
    /// A write that was saved during a read may have followed others, which the read lacks too. If that read
    /// [can be made again](Self::demands_of_read), its outcome asks for that, as if the row were too large.
    pub fn take_in(&self, key: &Key, mut demands: Demands, outcome: &mut Result<Reply, Stopped>) {
        match outcome {
            _ if key.space() != Space::Cart => {}
            Ok(Reply::Saved(saved)) => {
                self.complete_report(key, demands, saved);
                self.remember(key, saved);
            }
            Ok(Reply::Found(found)) if self.writes.load(Relaxed) == 0 && !found.degraded => {}
            Ok(Reply::Found(found)) => {
                let mut memory = self.memory();
                if let Some((count, read)) = demands.repeatable.take()
                    && memory.has_outrun(key, found, count)
                {
                    let bytes = found.bytes().max(SMALL_ROW_BYTES);
                    let read = read.of(key);
                    return *outcome = Ok(Reply::TooLarge { read, bytes });
                }
                memory.complete(key, found, &demands);
                if demands.is_strict && found.degraded {
                    *outcome = Ok(Reply::Refused(Refusal::OnlyDegraded));
                }
            }
            _ => {}
        }
    }

    /// Call as a read begins, if it can be made again.
    pub fn demands_of_read(&self, read: &Read) -> Demands {
        Demands {
            repeatable: Some((self.writes.load(Relaxed), Repeat::of_read(read))),
            ..Demands::of(read)
        }
    }

    /// Call as a write begins.
    pub fn demands_of(&self, write: &Write) -> Demands {
        let (Edit::Cart(changes), true) = (&write.edit, write.report) else {
            return Demands::default();
        };
        let fields = changes.iter().filter_map(|change| match change {
            Change::Add { field, .. } => Some(&field[..]),
            _ => None,
        });
        let mut memory = self.memory();
        let own = memory.keys.get_mut(&write.key).map(|it| it.beyond(true));
        let own = own
            .filter(|it| !it.is_only_dots)
            .map(|it| it.row.only_fields(fields));
        Demands {
            earlier_writes: Some(Box::new((memory.writes, own.unwrap_or_default()))),
            ..Demands::default()
        }
    }

    /// The quantities that an add was told of get what they lack, too. A write that was saved meanwhile may have had a later turn.
    fn complete_report(&self, key: &Key, demands: Demands, saved: &mut Saved) {
        if let Some(known) = &mut saved.known
            && let Some(own) = self.memory().keys.get_mut(key)
            && !own.beyond(saved.is_on_quorum).is_only_dots
        {
            let own = match demands.earlier_writes.map(|it| *it) {
                Some((count, earlier)) if own.latest > count => earlier,
                _ => own.row.only_fields(saved.delta.lines().map(|it| it.field)),
            };
            if !known.covers(&own) {
                *known = Arc::new(known.merge(&own));
            }
        }
    }

    pub fn remember(&self, key: &Key, saved: &mut Saved) {
        let mut memory = self.memory();
        let (before, all) = (memory.all_bytes(), &self.limits.own_write_bytes);
        memory.add(key, saved);
        self.writes.store(memory.writes, Relaxed);
        memory.shrink_to(match all.load(Relaxed) < self.limits.own_write_budget {
            true => MOST_BYTES,
            false => LEAST_BYTES.max(before / 2),
        });
        all.fetch_add(memory.all_bytes().wrapping_sub(before), Relaxed);
    }

    /// Whether a read that is not degraded may show text in the way of these adds, which the connection has removed.
    pub fn may_have_removed_text(&self, key: &Key, adds: &[Change]) -> bool {
        let mut memory = self.memory();
        if !memory.was_ever_degraded {
            return false;
        }
        let may_have_removed = |own: &mut Remembered| {
            let own = own.beyond(true);
            let has_left_text = |add: &Change| matches!(add, Change::Add { field, .. } if node::why_no_number(&own.row, [field].into_iter()).is_some());
            own.is_degraded
                && (own.is_only_dots
                    || !(own.row.spans().eq(own.row.live_spans())
                        || adds.iter().any(has_left_text)))
        };
        memory.notes.dots_of(key, Among::Degraded).next().is_some()
            || memory.keys.get_mut(key).is_some_and(may_have_removed)
    }

    /// Whether the owners of a key may lack one of the connection's writes to it.
    pub fn may_be_ahead(&self, key: &Key) -> bool {
        let memory = self.memory();
        memory.keys.get(key).is_some_and(|own| own.is_degraded)
            || memory.notes.dots_of(key, Among::Degraded).next().is_some()
    }

    pub fn are_all_in(&self, key: &Key, read: &Row) -> bool {
        self.memory().is_all_in(key, read)
    }

    /// Those to a key that have been saved by now.
    pub fn so_far(&self, key: &Key) -> Vec<Row> {
        let memory = self.memory();
        let rows = memory.keys.get(key).into_iter().flat_map(Remembered::rows);
        (rows.cloned().chain(memory.notes.dots_of(key, Among::All))).collect()
    }

    /// Call before a write is built on a read, with what had been saved [so far](Self::so_far) when its request began.
    pub fn ensure_seen_in(&self, earlier: &[Row], read: &Row) -> Result<(), Failure> {
        if earlier.iter().all(|it| read.covers(it)) {
            return Ok(());
        }
        self.limits.count(Rejection::ForgottenWrite);
        Err(Failure::MayLackOwnWrite)
    }
}

impl Drop for OwnWrites<'_> {
    fn drop(&mut self) {
        let bytes = self.memory().all_bytes();
        self.limits.own_write_bytes.fetch_sub(bytes, Relaxed);
    }
}

impl Memory {
    fn add(&mut self, key: &Key, saved: &Saved) {
        self.writes += 1;
        self.was_ever_degraded |= !saved.is_on_quorum;
        let own = self.keys.entry(key.clone()).or_default();
        own.row.warm();
        // Any number of reads may each get a copy, in the memory that they have for a small row.
        own.is_only_dots |=
            own.row.cart_bytes_at_most() + saved.delta.cart_bytes_at_most() > SMALL_ROW_BYTES;
        match own.is_only_dots {
            true => own.row = own.row.nameless().and_token(&saved.token),
            false => own.row.merge_in(&saved.delta),
        }
        if runs_in(&own.row) > MOST_RECENT_RUNS {
            own.shelve();
        }
        own.is_degraded |= !saved.is_on_quorum;
        own.latest = self.writes;
        self.bytes -= own.bytes;
        own.bytes = KEY_BYTES
            + key.as_bytes().len()
            + own
                .rows()
                .map(|row| row.cart_bytes_at_most() + runs_in(row) * RUN_BYTES)
                .sum::<usize>();
        self.bytes += own.bytes;
    }

    fn all_bytes(&self) -> usize {
        self.bytes + self.notes.bytes()
    }

    /// Deltas may take half of it. They are folded many at a time, and the notes have the rest.
    fn shrink_to(&mut self, most: usize) {
        if self.bytes > most / 2 {
            self.fold_down_to(most / 8 * 3);
        }
        self.notes.shrink_to(most / 2);
    }

    fn fold_down_to(&mut self, bytes: usize) {
        let rank = |own: &Remembered| (own.is_degraded, own.latest);
        let mut sizes = Vec::from_iter(self.keys.values().map(|own| (rank(own), own.bytes)));
        sizes.sort_unstable();
        let mut room = bytes;
        while let Some((_, size)) = sizes.pop_if(|it| it.1 <= room) {
            room -= size;
        }
        let last_folded = sizes.last().map(|it| it.0);
        let mut folded = [Vec::new(), Vec::new()];
        for (key, own) in self
            .keys
            .extract_if(|_, own| Some(rank(own)) <= last_folded)
        {
            self.bytes -= own.bytes;
            let dots = own.rows().map(|row| (key.table_hash(), row.nameless()));
            folded[usize::from(own.is_degraded)].extend(dots);
        }
        self.keys.shrink_to(2 * self.keys.len());
        let [on_quorums, degraded] = folded;
        self.notes.add(on_quorums, false);
        self.notes.add(degraded, true);
    }

    fn is_all_in(&self, key: &Key, read: &Row) -> bool {
        let mut rows = self.keys.get(key).into_iter().flat_map(Remembered::rows);
        rows.all(|row| read.covers(row))
            && (self.notes.dots_of(key, Among::All)).all(|dots| read.covers(&dots))
    }

    /// Whether a quorum's read lacks a write, and one has been saved since the first so many.
    fn has_outrun(&self, key: &Key, found: &Found, count: u64) -> bool {
        let own = (self.writes > count && !found.degraded).then(|| self.keys.get(key));
        (own.flatten()).is_some_and(|it| {
            it.latest > count && !it.is_only_dots && !found.decoded.covers(&it.row)
        })
    }

    fn complete(&mut self, key: &Key, found: &mut Found, demands: &Demands) {
        let is_enough = !found.degraded && demands.trusts_a_quorum;
        match self.keys.get_mut(key).map(|own| own.beyond(is_enough)) {
            Some(own) if found.decoded.covers(&own.row) => {}
            // A quorum lacks a write that is on a quorum only if that was saved after the read began.
            Some(own) if own.is_only_dots => found.degraded = !is_enough || own.is_degraded,
            Some(own) => {
                let mut row = found.decoded.merge(&own.row);
                // A checkout ends no line. Its record hides them.
                if own.row.hides_lines() {
                    row = row.hiding_moves().into_owned();
                }
                // Only the owners can say what has expired, and they lack a part of it.
                found.degraded |= !found.moment.hidden().is_empty()
                    || node::may_have_expired(&row, clock::timestamp());
                (found.row, found.decoded) = (row.encode().into(), Arc::new(row));
            }
            None => {}
        }
        let among = if is_enough {
            Among::Degraded
        } else {
            Among::All
        };
        found.degraded |= (self.notes.dots_of(key, among)).any(|it| !found.decoded.covers(&it));
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use cartwheel_causal::{Allocation, Lane, Plan, Span, Value};
    use cartwheel_protocol::{Moment, Source};

    use super::*;
    use crate::check::tests::add_and_second_removal;

    fn key(number: usize) -> Key {
        Key::new(Space::Cart, number.to_string().as_bytes()).unwrap()
    }

    fn saved(delta: Row) -> Saved {
        Saved {
            token: delta.nameless(),
            delta,
            is_on_quorum: true,
            laggards: Default::default(),
            context: None,
            known: None,
            degraded: false,
            renewed: None,
            deadline: None,
            is_retry: false,
        }
    }

    /// Saves an add to the key with this number, and gives its delta.
    fn add(memory: &mut Memory, number: usize, is_on_quorum: bool) -> Row {
        let (lane, start) = (Lane(u64::MAX / 3), number as u64);
        let mut allocation = Allocation::default();
        allocation.spans.push(Span {
            lane,
            start,
            end: start + 1,
        });
        let (field, quantity) = (b"sixteen-byte-sku"[..].into(), 1);
        let delta = Plan::of([Change::Add { field, quantity }]).delta(None, &allocation);
        memory.add(
            &key(number),
            &Saved {
                is_on_quorum,
                ..saved(delta.clone())
            },
        );
        memory.shrink_to(MOST_BYTES);
        assert!(memory.all_bytes() <= MOST_BYTES);
        delta
    }

    pub fn degraded_read() -> Found {
        Found {
            row: Default::default(),
            decoded: Arc::default(),
            values: Vec::new(),
            next: None,
            degraded: true,
            moment: Moment::default(),
            source: Source::FitCopy,
            records: Default::default(),
            voters: Default::default(),
            passed_over_an_owner: false,
            remains: None,
            spent: None,
            basis: None,
            unheard: 0,
            attempts: Default::default(),
        }
    }

    #[test]
    fn a_read_lacks_what_its_connection_has_checked_out() {
        let dot = |lane| Span {
            lane: Lane(lane),
            start: 0,
            end: 1,
        };
        let (mug, mut allocation) = (Row::live(b"mug", dot(1)), Allocation::default());
        allocation.spans.push(dot(2));
        let answer = cartwheel_causal::Taking::recording(&[7; 16], &mug, Default::default());
        let mut memory = Memory::default();
        memory.add(&key(0), &saved(Plan::of([answer]).delta(None, &allocation)));
        let mut found = Found {
            decoded: mug.into(),
            ..degraded_read()
        };
        memory.complete(&key(0), &mut found, &Demands::of(&Read::of(key(0))));
        assert_eq!(found.decoded.quantity(b"mug"), 0);
    }

    #[test]
    fn a_read_is_doubted_exactly_if_it_lacks_one_of_the_last_15_000_writes() {
        let mut memory = Memory::default();
        let deltas = Vec::from_iter((0..100_000).map(|number| add(&mut memory, number, true)));
        let nothing = Row::default();
        for (number, delta) in deltas.iter().enumerate() {
            assert!(memory.is_all_in(&key(number), delta));
            assert!(
                number < 85_000 || !memory.is_all_in(&key(number), &nothing),
                "{number}"
            );
            assert!(
                number < 99_300 || memory.keys.contains_key(&key(number)),
                "{number}"
            );
            assert!(memory.is_all_in(&key(100_000 + number), &nothing));
        }
    }

    #[test]
    fn degraded_writes_are_forgotten_last_and_even_a_quorum_must_show_them() {
        let mut memory = Memory::default();
        let first = add(&mut memory, 0, false);
        (1..100_000).for_each(|number| _ = add(&mut memory, number, number >= 5000));
        assert!(!memory.keys.contains_key(&key(0)));
        for (row, lacks_it) in [(Row::default(), true), (first, false)] {
            let mut found = Found {
                degraded: false,
                decoded: row.into(),
                ..degraded_read()
            };
            memory.complete(&key(0), &mut found, &Demands::of(&Read::of(key(0))));
            assert_eq!(found.degraded, lacks_it);
        }
    }

    #[test]
    fn a_quorums_read_is_not_doubted_for_a_large_write_that_was_saved_meanwhile() {
        for (is_on_quorum, was_degraded) in [(true, false), (true, true), (false, false)] {
            let mut memory = Memory::default();
            memory.keys.entry(key(0)).or_default().is_only_dots = true;
            add(&mut memory, 0, is_on_quorum);
            let mut found = Found {
                degraded: was_degraded,
                ..degraded_read()
            };
            memory.complete(&key(0), &mut found, &Demands::of(&Read::of(key(0))));
            assert_eq!(found.degraded, was_degraded || !is_on_quorum);
        }
    }

    #[test]
    fn a_read_is_made_again_if_it_lacks_a_write_that_was_saved_meanwhile() {
        let limits = crate::limits::limits();
        let own_writes = OwnWrites::new(&limits);
        let finish = |demands| {
            let mut outcome = Ok(Reply::Found(Box::new(Found {
                degraded: false,
                ..degraded_read()
            })));
            own_writes.take_in(&key(0), demands, &mut outcome);
            outcome
        };
        let overtaken = own_writes.demands_of_read(&Read::of(key(0)));
        let delta = add(&mut Memory::default(), 0, true);
        own_writes.remember(&key(0), &mut saved(delta.clone()));
        let Ok(Reply::TooLarge { read, .. }) = finish(overtaken) else {
            panic!("it shows the add without the writes before that");
        };
        let again = finish(own_writes.demands_of_read(&read));
        assert!(matches!(again, Ok(Reply::Found(it)) if *it.decoded == delta));
    }

    #[test]
    fn a_read_that_lacks_a_removal_is_not_trusted_when_only_dots_are_kept() {
        let [added, removed] = add_and_second_removal();
        let mut memory = Memory::default();
        memory.keys.entry(key(0)).or_default().is_only_dots = true;
        for delta in [added.clone(), removed] {
            memory.add(&key(0), &saved(delta));
        }
        assert!(!added.covers(&memory.keys[&key(0)].row));
        memory.fold_down_to(0);
        assert!(!memory.is_all_in(&key(0), &added));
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
            memory.add(&key(0), &saved(delta));
            let own = &memory.keys[&key(0)];
            assert!(own.row.run_count() <= MOST_RECENT_RUNS && own.shelf.len() <= 8);
        }
        assert!(memory.bytes >= 5000 * RUN_BYTES);
        let mut found = degraded_read();
        memory.complete(&key(0), &mut found, &Demands::of(&Read::of(key(0))));
        assert_eq!(
            found.decoded.line(b"mug").map(|line| line.value()),
            Some(Value::Number(5000))
        );
        assert!(memory.is_all_in(&key(0), &found.decoded));
    }
}
