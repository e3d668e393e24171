//! Having the turns of several keys at once, for `RENAME` and for a transaction that watches.
//!
//! The keys are read together, and then held at their homes in the order of their names, so no two commands wait for each other.
//! Each is free again once its write has reached its home. A hold lapses like any other, so each write is still judged at its turn.

use std::time::Instant;

use cartwheel_protocol::{Edit, Evidence, Found, InTurn, Read, Reply, Request, Write};
use cartwheel_ring::Key;

use super::execution::{Environment, Execution};
use super::freshness::{self, Freshness};
use crate::limits::{MemoryPermit, read_together};
use crate::own_writes::Demands;
use crate::store::Failure;
use crate::turns::Place;

const MOST_TRIES: usize = 4;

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
        let mut holds = Self {
            execution,
            reads: keys.into_iter().map(read_of).collect(),
            found: Vec::new(),
            began: Instant::now(),
            place: Place::for_holds(),
            permit: None,
            held: Vec::new(),
        };
        holds.read_anew().await?;
        Ok(holds)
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
        for _ in 1..MOST_TRIES {
            // The writes need the rest of the first hold's time.
            if (self.try_to_take().await)
                .is_some_and(|first| first.elapsed() < InTurn::LONGEST_HOLD / 3)
            {
                return Ok(());
            }
            self.release().await;
            self.read_anew().await?;
        }
        self.try_to_take().await.map(drop).ok_or(Failure::Overtaken)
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
        // A key's own order differs from node to node.
        order.sort_by_key(|it| self.reads[*it].key.as_bytes());
        for at in order {
            let hold = Write {
                only_holds: true,
                ..self.empty_write(at)
            };
            self.held.push(at);
            let mut outcome = client.call(&store.handle, Request::Write(hold)).await;
            if matches!(outcome, Ok(Reply::Saved(_))) {
                continue;
            }
            let read = &self.reads[at];
            own_writes.take_in(&read.key, Demands::of(read), &mut outcome);
            let Ok(Reply::Found(found)) = outcome else {
                return None;
            };
            self.found[at] = found;
            first.get_or_insert_with(Instant::now);
        }
        first.or_else(|| Some(Instant::now()))
    }

    pub async fn release(&mut self) {
        let Environment { store, client, .. } = self.execution.environment;
        while let Some(at) = self.held.pop() {
            let pass = self.empty_write(at);
            if pass.turn.is_some() {
                _ = client.call(&store.handle, Request::Write(pass)).await;
            }
        }
    }

    fn empty_write(&self, at: usize) -> Write {
        Write {
            turn: self.place.turn(&self.found[at]),
            ..Write::of(self.reads[at].key.clone(), Edit::Cart(Vec::new()))
        }
    }
}
