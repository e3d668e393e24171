//! Reads that memory could not answer.
//!
//! The node never waits for its device. The rule for all code that uses the store is:
//!
//! > **Any read may fail because it is cold, and the step that made it is then run again from its start.**
//! > So a step does nothing before its last read that it would be wrong to do twice.
//!
//! A step runs inside [`Local::attempt`](crate::local::Local::attempt), which turns its misses into reads for
//! the driver and gives them to the step's [`Hold`]. Two things make that sound:
//!
//! - **Progress.** What was read stays here for as long as a hold names it, whatever any cache evicts. So each
//!   run of a step has all that its earlier runs missed. A step that works through a long list says when it has
//!   finished an item for good, and only then is anything let go.
//! - **Freshness.** A read may be made before a batch reaches the disk, and used after that batch has left the
//!   write buffer. So every batch is laid over every read as it leaves.

use std::collections::{BTreeMap, VecDeque};
use std::ops::{Bound, ControlFlow};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use bytes::Bytes;
use cartwheel_disk::{Entries, Read, Target, Urgency, Visitor};

use crate::Time;
use crate::timing::cold_reads::{LONGEST_QUEUE, SLOW};

/// The driver has at most this many reads of each urgency. The rest wait here, where they can be dropped.
const MAX_WITH_DRIVER: usize = 128;
/// With this much read and not yet used, no new request may wait, and the driver has one read at a time. By [`Urgency`], so that clients always have some.
const MAX_HELD_BYTES: [usize; 2] = [64 << 20, 32 << 20];
/// A range is read in parts, each twice the last, since few scans go far and some go very far.
const FIRST_PART_BYTES: usize = 16 << 10;
const MAX_DOUBLINGS: u32 = 6;
/// A range that has taken in this many changes while it was held gives up its end instead of growing.
const MAX_CHANGED_BYTES: usize = 1 << 20;

/// `None` deletes.
pub(super) type Changes = BTreeMap<Bytes, Option<Bytes>>;

/// Set when a read no longer has to be waited for. Its reference count says whether anyone holds the read.
type Done = Arc<AtomicBool>;

/// The reads that one step has missed. They are kept until the step succeeds, or this is dropped.
pub(crate) struct Hold {
    urgency: Urgency,
    reads: Vec<Done>,
}

impl Hold {
    pub fn new(urgency: Urgency) -> Self {
        Self {
            urgency,
            reads: Vec::new(),
        }
    }

    pub fn urgency(&self) -> Urgency {
        self.urgency
    }

    /// Whether the step would only miss again.
    pub fn is_waiting(&self) -> bool {
        // The latest are the likeliest.
        self.reads.iter().rev().any(|done| !done.load(Relaxed))
    }

    /// Whether the step has missed, and can now be run again.
    pub fn is_ready(&self) -> bool {
        !self.reads.is_empty() && !self.is_waiting()
    }

    pub fn release(&mut self) {
        self.reads.clear();
    }
}

/// Something that the present step could not read.
struct Miss {
    target: Target,
    enough_bytes: usize,
}

#[derive(Clone, Copy, PartialEq, Eq)]
enum Stage {
    Queued,
    WithDriver { id: u64 },
    Loaded,
}

/// What is known of one target.
pub(super) struct ColdRead {
    stage: Stage,
    done: Done,
    enough_bytes: usize,
    /// What was found, under every change that has become durable since it was asked for.
    entries: Changes,
    /// Where the knowledge of a range ends, if not with the range.
    rest: Option<Bytes>,
    loaded_bytes: usize,
    changed_bytes: usize,
}

/// A read in a queue, or with the driver.
struct Asked {
    target: Target,
    since: Time,
}

/// The reads of one urgency that have yet to be made, oldest first.
#[derive(Default)]
struct Backlog {
    queued: VecDeque<Asked>,
    with_driver: BTreeMap<u64, Asked>,
}

/// Every read that some step is waiting for, or has yet to use.
#[derive(Default)]
pub(super) struct ColdReads {
    reads: BTreeMap<Target, ColdRead>,
    /// See [`Self::mark_progress`].
    has_advanced: bool,
    /// See [`Self::read_ahead`].
    likely_bytes: usize,
    missed: Vec<Miss>,
    /// A coordinator that finds its own row cold asks itself for it at once, and the disk need not say so twice.
    last_missed: Option<Bytes>,
    /// Indexed by [`Urgency`].
    backlogs: [Backlog; 2],
    /// As of the last [`Self::sweep`].
    held_bytes: usize,
}

impl ColdReads {
    /// `None` unless the entry has been loaded.
    pub fn entry(&self, key: &[u8]) -> Option<Option<Bytes>> {
        let read = self.loaded(|| Target::Entry(Bytes::copy_from_slice(key)))?;
        Some(read.entries.get(key).cloned().flatten())
    }

    /// The loaded part that begins this range.
    pub fn part(&self, from: &[u8], until: &[u8]) -> Option<&ColdRead> {
        self.loaded(|| range(from, until))
    }

    fn loaded(&self, target: impl FnOnce() -> Target) -> Option<&ColdRead> {
        if self.reads.is_empty() {
            return None;
        }
        self.reads
            .get(&target())
            .filter(|read| read.stage == Stage::Loaded)
    }

    pub fn miss_entry(&mut self, key: &[u8]) {
        let key = Bytes::copy_from_slice(key);
        self.last_missed = Some(key.clone());
        self.missed.push(Miss {
            target: Target::Entry(key),
            enough_bytes: 0,
        });
    }

    pub fn has_just_missed(&self, key: &[u8]) -> bool {
        self.last_missed.as_deref() == Some(key)
    }

    /// The scan has been through `parts_before` loaded parts.
    pub fn miss_part(&mut self, from: &[u8], until: &[u8], parts_before: u32) {
        let enough_bytes =
            (FIRST_PART_BYTES << parts_before.min(MAX_DOUBLINGS)).max(self.likely_bytes);
        self.missed.push(Miss {
            target: range(from, until),
            enough_bytes,
        });
    }

    /// Nobody is going to wait for what was missed before.
    pub fn begin_run(&mut self) {
        self.missed.clear();
        self.has_advanced = false;
        self.likely_bytes = 0;
    }

    /// No part of a range that the present step misses is to be shorter than this.
    pub fn read_ahead(&mut self, bytes: usize) {
        self.likely_bytes = bytes;
    }

    /// The present step will never again do what it has done so far.
    pub fn mark_progress(&mut self) {
        self.has_advanced = true;
    }

    /// Asks for all that has been missed. Steps that miss the same thing share a read.
    pub fn hold_misses(&mut self, hold: &mut Hold, now: Time) {
        if self.has_advanced {
            hold.release();
        }
        for Miss {
            target,
            enough_bytes,
        } in self.missed.drain(..)
        {
            let read = self
                .reads
                .entry(target.clone())
                .or_insert_with(|| ColdRead::new(enough_bytes));
            hold.reads.push(read.done.clone());
            if read.stage == Stage::Queued {
                self.backlogs[hold.urgency as usize]
                    .queued
                    .push_back(Asked { target, since: now });
            }
        }
    }

    /// The next read for the driver, which is to be known by `id`.
    pub fn take_read(&mut self, id: u64) -> Option<Read> {
        for urgency in [Urgency::Client, Urgency::Background] {
            let backlog = &mut self.backlogs[urgency as usize];
            // Some of what is held may be of no use until its step has had further reads.
            let most = match self.held_bytes < MAX_HELD_BYTES[urgency as usize] {
                true => MAX_WITH_DRIVER,
                false => 1,
            };
            while backlog.with_driver.len() < most
                && let Some(asked) = backlog.queued.pop_front()
            {
                if let Some(read) = self.reads.get_mut(&asked.target)
                    && read.stage == Stage::Queued
                {
                    read.stage = Stage::WithDriver { id };
                    let target = asked.target.clone();
                    backlog.with_driver.insert(id, asked);
                    return Some(Read {
                        id,
                        urgency,
                        target,
                        enough_bytes: read.enough_bytes,
                        chore: None,
                    });
                }
            }
        }
        None
    }

    /// `None` if the read was asked of a disk that has been closed since.
    pub fn take_back(&mut self, id: u64) -> Option<Target> {
        self.backlogs
            .iter_mut()
            .find_map(|backlog| backlog.with_driver.remove(&id))
            .map(|asked| asked.target)
    }

    pub fn load(&mut self, id: u64, target: &Target, Entries { found, rest }: Entries) {
        // Another read of the same target may have begun after changes that this one lacks.
        let Some(read) = self
            .reads
            .get_mut(target)
            .filter(|read| read.stage == Stage::WithDriver { id })
        else {
            return;
        };
        for (key, value) in found {
            read.loaded_bytes += key.len() + value.len();
            read.entries.entry(key).or_insert(Some(value));
        }
        read.rest = read.rest.take().into_iter().chain(rest).min();
        read.stage = Stage::Loaded;
        read.done.store(true, Relaxed);
    }

    /// Takes in a batch that is leaving the write buffer.
    pub fn overlay(&mut self, changes: &Changes, dropped_ranges: &[(Bytes, Bytes)]) {
        self.reads.retain(|target, read| {
            // So rare that the read can simply be made again.
            if dropped_ranges
                .iter()
                .any(|(from, until)| overlaps(target, from, until))
            {
                return false;
            }
            read.overlay(target, changes);
            true
        });
    }

    /// Entries have come into a range with no batch, so its reads must be made again.
    pub fn forget(&mut self, from: &Bytes, until: &Bytes) {
        (self.reads).retain(|target, _| !overlaps(target, from, until));
    }

    /// Drops the reads that nobody holds.
    pub fn sweep(&mut self) {
        self.last_missed = None;
        self.reads
            .retain(|_, read| Arc::strong_count(&read.done) > 1);
        self.held_bytes = self
            .reads
            .values()
            .map(|read| read.loaded_bytes + read.changed_bytes)
            .sum();
    }

    pub fn len(&self) -> usize {
        self.reads.len()
    }

    /// Whether a client's read has been waiting for far longer than a healthy device takes.
    pub fn is_slow(&self, now: Time) -> bool {
        let with_driver = &self.backlogs[Urgency::Client as usize].with_driver;
        has_waited(with_driver.values().next(), SLOW, now)
    }

    /// A queue that is bounded only by its length can be so slow that all who reach its front have given up.
    pub fn has_room(&self, urgency: Urgency, now: Time) -> bool {
        let queued = &self.backlogs[urgency as usize].queued;
        self.held_bytes < MAX_HELD_BYTES[urgency as usize]
            && !has_waited(queued.front(), LONGEST_QUEUE, now)
    }
}

impl ColdRead {
    fn new(enough_bytes: usize) -> Self {
        Self {
            stage: Stage::Queued,
            done: Done::default(),
            enough_bytes,
            entries: Changes::new(),
            rest: None,
            loaded_bytes: 0,
            changed_bytes: 0,
        }
    }

    /// Visits a part of a range. Unless that ends the scan, says where the scan goes on.
    pub fn scan(&self, visit: &mut Visitor<'_>) -> ControlFlow<(), &Bytes> {
        let end = self
            .rest
            .as_deref()
            .map_or(Bound::Unbounded, Bound::Excluded);
        for (key, value) in self.entries.range::<[u8], _>((Bound::Unbounded, end)) {
            if let Some(value) = value {
                visit(key, value)?;
            }
        }
        self.rest
            .as_ref()
            .map_or(ControlFlow::Break(()), ControlFlow::Continue)
    }

    fn overlay(&mut self, target: &Target, changes: &Changes) {
        if self.stage == Stage::Queued {
            return;
        }
        let bounds = match target {
            Target::Entry(key) => (Bound::Included(key), Bound::Included(key)),
            Target::Range { from, until } => (Bound::Included(from), Bound::Excluded(until)),
        };
        for (key, value) in changes.range::<Bytes, _>(bounds) {
            if self.rest.as_ref().is_some_and(|rest| rest <= key) {
                return;
            }
            let is_full =
                self.changed_bytes >= MAX_CHANGED_BYTES && !self.entries.contains_key(key);
            // A part must keep some width, or a scan would never get past it.
            if is_full && bounds.0 != Bound::Included(key) {
                self.rest = Some(key.clone());
                return;
            }
            self.changed_bytes += key.len() + value.as_ref().map_or(0, Bytes::len);
            self.entries.insert(key.clone(), value.clone());
        }
    }
}

/// Whoever was waiting for a read that will never come must try again.
impl Drop for ColdRead {
    fn drop(&mut self) {
        self.done.store(true, Relaxed);
    }
}

fn range(from: &[u8], until: &[u8]) -> Target {
    Target::Range {
        from: Bytes::copy_from_slice(from),
        until: Bytes::copy_from_slice(until),
    }
}

fn overlaps(target: &Target, start: &Bytes, end: &Bytes) -> bool {
    match target {
        Target::Entry(key) => start <= key && key < end,
        Target::Range { from, until } => start < until && from < end,
    }
}

fn has_waited(asked: Option<&Asked>, limit: Duration, now: Time) -> bool {
    asked.is_some_and(|asked| now - asked.since >= limit)
}

/// Makes all the reads even after one has failed, so that the cold ones are waited for together.
pub(crate) fn read_all<T, E>(reads: impl Iterator<Item = Result<T, E>>) -> Result<Vec<T>, E> {
    reads.collect::<Vec<_>>().into_iter().collect()
}

#[cfg(test)]
mod tests {
    use super::*;

    fn finish(cold: &mut ColdReads, id: u64, found: &[&'static str], rest: Option<&'static str>) {
        let found = found
            .iter()
            .map(|key| (Bytes::from(*key), Bytes::from("old")))
            .collect();
        let target = cold.take_back(id).unwrap();
        cold.load(
            id,
            &target,
            Entries {
                found,
                rest: rest.map(Bytes::from),
            },
        );
    }

    /// Has a step miss `a..z`, and gives that read to the driver.
    fn ask_for_range(cold: &mut ColdReads, id: u64) -> Hold {
        let mut hold = Hold::new(Urgency::Background);
        cold.miss_part(b"a", b"z", 0);
        cold.hold_misses(&mut hold, Time::default());
        cold.take_read(id).unwrap();
        hold
    }

    /// The loaded part of `a..z`: its keys with the lengths of their values, and where the rest begins.
    fn shown(cold: &ColdReads) -> String {
        let mut words = Vec::new();
        let rest = cold.part(b"a", b"z").unwrap().scan(&mut |key, value| {
            words.push(format!("{}={}", key.escape_ascii(), value.len()));
            ControlFlow::Continue(())
        });
        words.extend(
            rest.continue_value()
                .map(|rest| format!("{}..", rest.escape_ascii())),
        );
        words.join(" ")
    }

    fn changes(entries: &[(&'static str, Option<usize>)]) -> Changes {
        entries
            .iter()
            .map(|(key, length)| (Bytes::from(*key), length.map(|it| vec![0; it].into())))
            .collect()
    }

    #[test]
    fn a_range_shows_the_batches_that_ended_before_and_after_it_was_read() {
        let mut cold = ColdReads::default();
        let _hold = ask_for_range(&mut cold, 1);
        cold.overlay(
            &changes(&[("b", None), ("c", Some(1)), ("x", Some(1)), ("z", Some(1))]),
            &[],
        );
        finish(&mut cold, 1, &["b", "c", "d", "e"], Some("f"));
        cold.overlay(&changes(&[("a", Some(2)), ("d", None)]), &[]);
        assert_eq!(shown(&cold), "a=2 c=1 e=3 f..");
    }

    #[test]
    fn a_range_that_changes_too_much_gives_up_its_end() {
        let mut cold = ColdReads::default();
        let _hold = ask_for_range(&mut cold, 1);
        cold.overlay(
            &changes(&[("b", Some(MAX_CHANGED_BYTES)), ("d", Some(1))]),
            &[],
        );
        finish(&mut cold, 1, &["c", "d", "e"], None);
        assert_eq!(shown(&cold), "b=1048576 c=3 d..");
    }

    #[test]
    fn a_read_from_before_its_range_was_dropped_is_never_used() {
        let mut cold = ColdReads::default();
        let first = ask_for_range(&mut cold, 1);
        cold.overlay(&Changes::new(), &[("b".into(), "c".into())]);
        assert!(first.is_ready());
        let second = ask_for_range(&mut cold, 2);
        finish(&mut cold, 1, &["b"], None);
        assert!(second.is_waiting());
        finish(&mut cold, 2, &[], None);
        assert_eq!(shown(&cold), "");
    }

    #[test]
    fn a_step_that_works_through_a_list_holds_only_what_it_is_at() {
        let (mut cold, mut hold) = (ColdReads::default(), Hold::new(Urgency::Background));
        for item in 1..100_u8 {
            cold.begin_run();
            assert_eq!(cold.entry(&[item - 1]).is_some(), item > 1);
            cold.mark_progress();
            cold.miss_entry(&[item]);
            cold.hold_misses(&mut hold, Time::default());
            cold.take_read(item.into()).unwrap();
            finish(&mut cold, item.into(), &[], None);
            cold.sweep();
        }
        assert_eq!(cold.len(), 1);
    }

    #[test]
    fn reads_go_one_at_a_time_while_too_much_is_held() {
        let (mut cold, mut hold) = (ColdReads::default(), Hold::new(Urgency::Client));
        (0..4).for_each(|item| cold.miss_entry(&[item]));
        cold.hold_misses(&mut hold, Time::default());
        cold.take_read(0).unwrap();
        let found = vec![(Bytes::from(vec![0]), vec![0; MAX_HELD_BYTES[0]].into())];
        let target = cold.take_back(0).unwrap();
        cold.load(0, &target, Entries { found, rest: None });
        cold.sweep();
        for id in 1..4 {
            assert!(cold.take_read(id).is_some() && cold.take_read(id + 1).is_none());
            finish(&mut cold, id, &[], None);
        }
        assert!(hold.is_ready());
    }

    /// The second run may find the first entry in a cache or in the write buffer, and the third may not.
    #[test]
    fn a_read_stays_held_through_a_run_that_did_not_need_it() {
        let (mut cold, mut hold) = (ColdReads::default(), Hold::new(Urgency::Background));
        for item in 1..=2_u8 {
            cold.begin_run();
            cold.miss_entry(&[item]);
            cold.hold_misses(&mut hold, Time::default());
            cold.take_read(item.into()).unwrap();
            finish(&mut cold, item.into(), &[], None);
            cold.sweep();
        }
        assert!(cold.entry(&[1]).is_some());
    }
}
