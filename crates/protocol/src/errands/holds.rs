//! The turns that a merge or a checkout has at its carts' homes, from its last read until its write to each.
//!
//! If its lines have changed by that read, it keeps the turns while it claims anew. Otherwise a busy guest could overtake it for ever.

use cartwheel_ring::Key;

use super::merge::{Door, save};
use crate::{Edit, Found, InTurn, Refusal, Reply, Request, Saved, Write};

/// After so many tries a merge goes on with the turns that it got.
const MOST_TRIES: u8 = 4;

pub(super) struct Holds {
    job: u64,
    failed_tries: u8,
    held: Vec<(Key, InTurn)>,
}

impl Holds {
    pub fn new(job: u64) -> Self {
        Self {
            job,
            failed_tries: 0,
            held: Vec::new(),
        }
    }

    /// Notes a turn that a claim has taken.
    pub fn keep(&mut self, key: &Key, turn: InTurn) {
        self.held.push((key.clone(), turn));
    }

    /// Holds each cart that has a home, and brings its read up to date. If this says no, it holds none, and they must be read again.
    pub async fn take(&mut self, door: &impl Door, mut carts: Vec<(&Key, &mut Found)>) -> bool {
        if !self.held.is_empty() {
            return true;
        }
        // All commands that hold several keys take them in this order.
        carts.sort_by_key(|(key, _)| key.as_bytes());
        let (mut got_first, mut has_all) = (None, true);
        for (key, found) in carts {
            let Some(turn) = self.turn(found) else {
                continue;
            };
            let hold = Write {
                only_holds: true,
                ..empty_write(key.clone(), turn.clone())
            };
            match door.call(Request::Write(hold.into())).await {
                Some(Reply::Saved(_)) => continue,
                Some(Reply::Found(newer)) => *found = *newer,
                _ => has_all = false,
            }
            got_first.get_or_insert_with(|| door.timestamp());
            (self.held).push((key.clone(), self.turn(found).unwrap_or(turn)));
        }
        // The writes need the rest of the first hold's time.
        let used = got_first.map_or(0, |it| door.timestamp().0.saturating_sub(it.0));
        if has_all && u128::from(used) < InTurn::LONGEST_HOLD.as_millis() / 3 {
            return true;
        }
        self.failed_tries += 1;
        if self.failed_tries < MOST_TRIES {
            self.release(door).await;
        }
        self.failed_tries >= MOST_TRIES
    }

    /// Saves a claim, which ends no turn.
    pub async fn claim(&mut self, door: &impl Door, write: Write) -> Result<Saved, Refusal> {
        let held = self.held.clone();
        let saved = self.write(door, write).await;
        self.held = held;
        saved
    }

    /// Ends the key's turn with a write that may be repeated. If the hold has lapsed, the home merges that all the same, and counts it.
    pub async fn write(&mut self, door: &impl Door, write: Write) -> Result<Saved, Refusal> {
        if let Some(at) = self.held.iter().position(|(key, _)| *key == write.key) {
            let in_turn = Write {
                takes_turn: true,
                turn: Some(InTurn {
                    times_overtaken: u8::MAX,
                    ..self.held.remove(at).1
                }),
                ..write.clone()
            };
            match door.call(Request::Write(in_turn.into())).await {
                Some(Reply::Saved(saved)) => return Ok(*saved),
                Some(Reply::Refused(refusal @ Refusal::Unconfirmed { .. })) => return Err(refusal),
                // Turns have passed to another home.
                _ => {}
            }
        }
        save(door, write).await
    }

    pub async fn release(&mut self, door: &impl Door) {
        while let Some((key, turn)) = self.held.pop() {
            door.call(Request::Write(empty_write(key, turn).into()))
                .await;
        }
    }

    fn turn(&self, found: &Found) -> Option<InTurn> {
        found.basis.clone().map(|basis| InTurn {
            job: self.job,
            times_overtaken: InTurn::MOST_HOLDS - 1,
            basis,
        })
    }
}

fn empty_write(key: Key, turn: InTurn) -> Write {
    Write {
        turn: Some(turn),
        ..Write::of(key, Edit::Cart(Vec::new()))
    }
}
