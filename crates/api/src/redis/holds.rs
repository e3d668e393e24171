//! Having the turns of several keys at once, for `RENAME` and for transactions.
//!
//! The keys are read together, and then held at their homes in the order of their names, so no two commands wait for each other.
//! Each is free again once its write has reached its home. A hold lapses like any other, so each write is still judged at its turn.
//! While a key has no home to take turns at, [`Gates`] order such commands within each node.

use std::collections::BTreeSet;
use std::pin::pin;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cartwheel_protocol::{Edit, Evidence, Found, InTurn, Read, Reply, Request, Write};
use cartwheel_ring::Key;
use cartwheel_runtime::PauseEpoch;
use futures_util::future::join_all;
use tokio::sync::{Mutex, MutexGuard};
use tokio::time::timeout;

use super::attempt::Attempt;
use super::execution::{Environment, Execution};
use super::freshness::{self, Freshness};
use super::watch::Version;
use crate::limits::{MemoryPermit, SMALL_ROW_BYTES, read_together, reserve_together};
use crate::own_writes::Demands;
use crate::store::Failure;
use crate::turns::Place;

const MOST_TRIES: usize = 4;
const GATES: usize = 1024;
/// A command gives up only if no line has moved for so long.
const PATIENCE_AT_A_GATE: Duration = Duration::from_secs(3);

/// Each is for some keys.
pub struct Gates {
    all: Vec<Mutex<()>>,
    /// How often any has been entered. A command may be inside one while it is in line for another.
    entries: AtomicUsize,
}

impl Default for Gates {
    fn default() -> Self {
        Self {
            all: (0..GATES).map(|_| Mutex::new(())).collect(),
            entries: AtomicUsize::new(0),
        }
    }
}

impl Gates {
    async fn enter(&self, gate: usize) -> Result<MutexGuard<'_, ()>, Failure> {
        let mut entering = pin!(self.all[gate].lock());
        loop {
            let before = self.entries.load(Relaxed);
            if let Ok(inside) = timeout(PATIENCE_AT_A_GATE, &mut entering).await {
                self.entries.fetch_add(1, Relaxed);
                return Ok(inside);
            } else if self.entries.load(Relaxed) == before {
                return Err(Failure::Overtaken);
            }
        }
    }
}

pub struct Holds<'a> {
    execution: Execution<'a>,
    reads: Vec<Read>,
    /// What each key has, in the order in which they were given.
    pub found: Vec<Found>,
    /// When their read began.
    pub began: Instant,
    pub place: Place,
    permit: Option<MemoryPermit>,
    /// The places of the keys that may be held.
    held: Vec<usize>,
    /// When it last got its first key, and the node's pauses before it asked for that.
    got_first: Instant,
    pauses: PauseEpoch,
    lacks_a_home: bool,
    gates: Vec<MutexGuard<'a, ()>>,
}

impl<'a> Holds<'a> {
    /// Holds nothing yet. The keys must differ.
    pub async fn read(
        execution: Execution<'a>,
        keys: Vec<Key>,
        freshness: Freshness,
    ) -> Result<Self, Failure> {
        let read_of = |key| {
            let mut read = Read {
                evidence: Evidence::Clocks,
                is_for_edit: true,
                ..Read::of(key)
            };
            freshness.apply(&mut read);
            read
        };
        let mut holds = Self::empty(execution, keys.into_iter().map(read_of).collect());
        holds.read_anew().await?;
        Ok(holds)
    }

    /// The same for jobs that watch nothing. Each makes do with as poor a read as it would alone.
    pub async fn read_for(
        execution: Execution<'a>,
        jobs: Vec<Attempt<'_>>,
    ) -> Result<Self, Failure> {
        let mut holds = Self::empty(execution, jobs.iter().map(|it| it.first_read()).collect());
        let rooms = Vec::from_iter(jobs.iter().map(|_| AtomicUsize::new(SMALL_ROW_BYTES)));
        loop {
            let bytes = rooms.iter().map(|it| it.load(Relaxed)).sum();
            let permit = reserve_together(&execution, bytes).await;
            let permit = permit.ok_or(Failure::ReadsTooMuch)?;
            holds.began = Instant::now();
            let reads = jobs.iter().zip(&rooms);
            let reads = reads.map(|(job, room)| job.within(room).read_in_order(None));
            let outcomes = join_all(reads).await.into_iter();
            match outcomes.map(|it| it.map(|it| it.found)).collect() {
                Ok(found) => {
                    (holds.found, holds.permit) = (found, Some(permit));
                    return Ok(holds);
                }
                Err(halt) => match halt.into_failure() {
                    Failure::ReadsTooMuch => {}
                    failure => return Err(failure),
                },
            }
        }
    }

    fn empty(execution: Execution<'a>, reads: Vec<Read>) -> Self {
        Self {
            execution,
            reads,
            found: Vec::new(),
            began: Instant::now(),
            place: Place::for_holds(),
            permit: None,
            held: Vec::new(),
            got_first: Instant::now(),
            pauses: execution.environment.store.handle.pause_epoch(),
            lacks_a_home: false,
            gates: Vec::new(),
        }
    }

    async fn read_anew(&mut self) -> Result<(), Failure> {
        let Environment {
            store, own_writes, ..
        } = self.execution.environment;
        // A request must not wait for memory while it holds some.
        (self.found, self.permit, self.began) = (Vec::new(), None, Instant::now());
        let amend = |read: &Read, outcome: &mut _| {
            own_writes.take_in(&read.key, Demands::of(read), outcome)
        };
        let outcome =
            read_together(&store.handle, &self.execution, self.reads.clone(), amend).await;
        let (found, permit) =
            (outcome.map_err(freshness::explain)?).ok_or(Failure::ReadsTooMuch)?;
        (self.found, self.permit) = (found, Some(permit));
        Ok(())
    }

    /// Holds each key that has a home to take turns at, and brings what was found up to date. Call [`Self::release`] whatever comes of it.
    pub async fn take(&mut self) -> Result<(), Failure> {
        for tries in 1.. {
            let first = self.try_to_take().await;
            let needs_gates = self.lacks_a_home && self.gates.is_empty();
            // The writes need the rest of the first hold's time.
            let is_prompt = first.is_some_and(|it| it.elapsed() < InTurn::LONGEST_HOLD / 3);
            if !needs_gates && (is_prompt || tries >= MOST_TRIES) {
                self.got_first = first.ok_or(Failure::Overtaken)?;
                break;
            }
            self.release().await;
            if needs_gates {
                self.enter_gates().await?;
            }
            self.read_anew().await?;
        }
        Ok(())
    }

    /// The same, but with one try, and no failure. Each write that lacks its hold takes a turn of its own.
    pub async fn take_if_able(&mut self) {
        if self.try_to_take().await.is_none() {
            self.release().await;
        }
    }

    /// Whether other commands may be waiting for one of its keys.
    pub fn has_any(&self) -> bool {
        !self.held.is_empty() || !self.gates.is_empty()
    }

    async fn enter_gates(&mut self) -> Result<(), Failure> {
        // Whoever is inside may be waiting for memory.
        (self.found, self.permit) = (Vec::new(), None);
        let gates = &self.execution.environment.store.gates;
        let gate_of = |read: &Read| read.key.table_hash() as usize % GATES;
        for gate in BTreeSet::from_iter(self.reads.iter().map(gate_of)) {
            self.gates.push(gates.enter(gate).await?);
        }
        Ok(())
    }

    /// Call before the first write. Takes the holds again if little of their time is left, and fails if any key has changed.
    pub async fn renew(&mut self) -> Result<(), Failure> {
        let was_paused = self.pauses != self.execution.environment.store.handle.pause_epoch();
        if self.held.is_empty()
            || (!was_paused && self.got_first.elapsed() < InTurn::LONGEST_HOLD / 2)
        {
            return Ok(());
        }
        let versions =
            |it: &Self| Vec::from_iter(it.found.iter().map(|it| Version::of(&it.decoded)));
        let (before, began) = (versions(self), self.began);
        self.release().await;
        let is_same = self.take().await.is_ok() && versions(self) == before;
        // The writes were worked out from the earlier read.
        self.began = began;
        is_same.then_some(()).ok_or(Failure::WatchedKeyChanged)
    }

    /// Call after the last write. Reads the keys again if a hold may have lapsed before that.
    pub async fn look_back(&mut self) -> Result<(), Failure> {
        if self.held.is_empty() || self.began.elapsed() < InTurn::LONGEST_HOLD {
            return Ok(());
        }
        // Those that last are kept meanwhile, so that the next in line does not pass for one that came between.
        let passes = self.take_passes();
        let outcome = self.read_anew().await;
        self.send(passes).await;
        outcome
    }

    /// Says when it got the first key, if it got all.
    async fn try_to_take(&mut self) -> Option<Instant> {
        let Environment {
            store,
            client,
            own_writes,
            ..
        } = self.execution.environment;
        let (mut order, mut first) = (Vec::from_iter(0..self.reads.len()), None);
        order.retain(|it| self.found[*it].basis.is_some());
        self.lacks_a_home |= order.len() < self.reads.len();
        self.pauses = store.handle.pause_epoch();
        // A key's own order differs from node to node.
        order.sort_by_key(|it| self.reads[*it].key.as_bytes());
        for at in order {
            let hold = Write {
                only_holds: true,
                ..self.empty_write(at)
            };
            self.held.push(at);
            let mut outcome = client
                .call(&store.handle, Request::Write(hold.into()))
                .await;
            if matches!(outcome, Ok(Reply::Saved(_))) {
                self.lacks_a_home = true;
                continue;
            }
            let read = &self.reads[at];
            own_writes.take_in(&read.key, Demands::of(read), &mut outcome);
            let Ok(Reply::Found(found)) = outcome else {
                return None;
            };
            self.found[at] = *found;
            first.get_or_insert_with(Instant::now);
        }
        first.or_else(|| Some(Instant::now()))
    }

    pub async fn release(&mut self) {
        let passes = self.take_passes();
        self.send(passes).await;
    }

    fn take_passes(&mut self) -> Vec<Write> {
        let passes = std::mem::take(&mut self.held)
            .into_iter()
            .rev()
            .map(|at| self.empty_write(at));
        passes.filter(|it| it.turn.is_some()).collect()
    }

    async fn send(&self, passes: Vec<Write>) {
        let Environment { store, client, .. } = self.execution.environment;
        for pass in passes {
            _ = client
                .call(&store.handle, Request::Write(pass.into()))
                .await;
        }
    }

    fn empty_write(&self, at: usize) -> Write {
        Write {
            turn: self.place.turn(&self.found[at]),
            ..Write::of(self.reads[at].key.clone(), Edit::Cart(Vec::new()))
        }
    }
}
