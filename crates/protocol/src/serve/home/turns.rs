//! The writes to one key from one data center take turns at its owner there.
//!
//! An **edit** is a write that its entry has worked out from a read. It comes with a [`Claim`], which has the hashes of the
//! copies that were read. At its turn, the home's copy is either one of those, and the edit goes ahead, or it is sent to the
//! entry, which works the edit out again. Either way the edit **holds** the key until its delta comes, and other deltas wait. So an
//! edit that meets no other costs no message, and one that does is worked out twice at most.
//!
//! A hold lapses if its entry is slow, and its edit then joins the line again. A key whose line gets too long is
//! **crowded**: its edits are merged as they come, like those of different data centers, until they have become few.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{Key, NodeId};

use super::offers::Asker;
use crate::message::Id;
use crate::serve::{Claim, Number, Reply, Save, Turn, Wake};
use crate::store::PageStart;
use crate::time::millis;
use crate::{Map, Time};

/// A hold lapses after this.
const LONGEST_HOLD: Duration = millis(150);
/// A key is crowded once an edit has waited this long, or so many requests wait at all keys together.
const LONGEST_WAIT: Duration = millis(700);
const MAX_WAITING: usize = 1 << 14;
/// It stays so until a time of this length brings no more than so many edits.
const CROWDED_FOR: Duration = millis(2000);
const FEW_EDITS: u32 = 64;

/// A request that takes its turn.
pub(in crate::serve) enum Step {
    Number(Number),
    Save(Box<Save>),
}

#[derive(Default)]
pub(in crate::serve) struct Turns {
    /// Only keys that are held, waited for or crowded.
    lines: Map<Key, Line>,
    /// Those at which the next request may be able to go on.
    due: Vec<Key>,
    waiting: usize,
    wake: Wake,
}

#[derive(Default)]
struct Line {
    holder: Option<Holder>,
    edits: VecDeque<(Asker, Step, Time)>,
    /// The deltas that claim nothing.
    others: Vec<(Asker, Step)>,
    /// Until when it is crowded, and how many edits have come in this time.
    crowded: Option<(Time, u32)>,
}

struct Holder {
    entry: NodeId,
    job: Id,
    since: Time,
}

impl Step {
    fn key(&self) -> &Key {
        match self {
            Self::Number(number) => &number.key,
            Self::Save(save) => &save.delta.parcel.key,
        }
    }

    fn claim(&self) -> Option<&Claim> {
        match self {
            Self::Number(number) => number.claim.as_ref(),
            Self::Save(save) => save.claim.as_ref(),
        }
    }

    /// Whether this node's copy has nothing that the edit's read lacked.
    fn is_current(&self, turn: &mut Turn) -> bool {
        let own = turn.store.digest(self.key()).ok();
        (own.zip(self.claim())).is_some_and(|(own, claim)| claim.copies.contains(&own))
    }
}

impl Turns {
    /// Gives the request back if it can go on at once.
    pub fn admit(
        &mut self,
        turn: &mut Turn,
        asker @ (entry, _): Asker,
        step: Step,
    ) -> Option<Step> {
        let Some(&Claim { job, .. }) = step.claim() else {
            return match self.lines.get_mut(step.key()) {
                Some(line)
                    if line.holder.is_some()
                        && matches!(step, Step::Save(_))
                        && self.waiting < MAX_WAITING =>
                {
                    self.waiting += 1;
                    self.due.push(step.key().clone());
                    line.others.push((asker, step));
                    None
                }
                _ => Some(step),
            };
        };
        let is_owner = turn.partitions.of(turn.partition_of(step.key())).is_owner;
        if !is_owner || turn.view.dc_of(entry) != turn.dc || self.waiting >= MAX_WAITING {
            return Some(out_of_turn(turn, step));
        }
        let line = self.lines.entry(step.key().clone()).or_default();
        if let Some((_, edits)) = &mut line.crowded {
            *edits = edits.saturating_add(1);
            return Some(out_of_turn(turn, step));
        }
        self.due.push(step.key().clone());
        if line
            .holder
            .as_ref()
            .is_some_and(|it| (it.entry, it.job) == (entry, job))
        {
            line.holder.take_if(|_| matches!(step, Step::Save(_)));
            return Some(step);
        }
        self.waiting += 1;
        line.edits.push_back((asker, step, turn.now));
        None
    }

    /// The entry has gone elsewhere. Dots that were numbered after its last word would be a gap for good.
    pub fn withdraw(&mut self, asker: Asker) {
        for line in self.lines.values_mut() {
            let waited = line.edits.len();
            (line.edits).retain(|(it, step, _)| *it != asker || matches!(step, Step::Save(_)));
            self.waiting -= waited - line.edits.len();
        }
    }

    /// The edit has come to no change.
    pub fn pass(&mut self, entry: NodeId, key: Key, job: Id) {
        if let Some(line) = self.lines.get_mut(&key) {
            line.holder.take_if(|it| (it.entry, it.job) == (entry, job));
            self.due.push(key);
        }
    }

    /// The requests whose turn has come, of which one for each key is an edit at most. Every delta that has been let through
    /// must have been merged.
    pub fn take_next(&mut self, turn: &mut Turn) -> Vec<(Asker, Step)> {
        let mut due = std::mem::take(&mut self.due);
        if self.wake.is_due(turn.now, false) {
            due = self.lines.keys().cloned().collect();
        }
        due.sort_unstable();
        due.dedup();
        let mut next = Vec::new();
        for key in due {
            let Some(line) = self.lines.get_mut(&key) else {
                continue;
            };
            let (waited, let_through) = (line.len(), next.len());
            let look_again = line.advance(turn, &key, &mut next);
            self.waiting -= waited - line.len();
            match look_again {
                Some(at) => self.wake.by(at),
                None if line.len() == 0 => _ = self.lines.remove(&key),
                None => {
                    debug_assert!(next.len() > let_through, "a line that is free moves");
                    self.due.push(key)
                }
            }
        }
        next
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }
}

impl Line {
    fn len(&self) -> usize {
        self.edits.len() + self.others.len()
    }

    /// Says when to look again, if the key is held or crowded.
    fn advance(
        &mut self,
        turn: &mut Turn,
        key: &Key,
        next: &mut Vec<(Asker, Step)>,
    ) -> Option<Time> {
        let now = turn.now;
        let is_too_long = self
            .edits
            .front()
            .is_some_and(|(.., since)| now - *since >= LONGEST_WAIT);
        let has_ended = self.crowded.take_if(|(until, _)| now >= *until);
        if is_too_long || has_ended.is_some_and(|(_, edits)| edits > FEW_EDITS) {
            turn.counters.keys_crowded += u64::from(is_too_long);
            (self.crowded, self.holder) = (Some((now + CROWDED_FOR, 0)), None);
            next.append(&mut self.others);
            next.extend(
                self.edits
                    .drain(..)
                    .map(|(asker, step, _)| (asker, out_of_turn(turn, step))),
            );
        }
        if let Some((until, _)) = self.crowded {
            return Some(until);
        }
        if let Some(holder) = &self.holder {
            if now - holder.since < LONGEST_HOLD {
                return Some(holder.since + LONGEST_HOLD);
            }
            turn.counters.holds_lapsed += u64::from(self.len() > 0);
            self.holder = None;
        }
        if !self.others.is_empty() {
            next.append(&mut self.others);
            return None;
        }

        let (asker @ (entry, tag), step, _) = self.edits.pop_front()?;
        let job = step.claim().expect("only edits are in line").job;
        let start = PageStart {
            from: Dot::FIRST,
            unwanted: &Row::default(),
        };
        let is_over = match (step.is_current(turn), turn.store.page(key, start)) {
            (false, Ok(page)) => {
                turn.counters.edits_overtaken += 1;
                turn.peers.reply(entry, tag, Reply::Again(page));
                false
            }
            _ => {
                let is_save = matches!(step, Step::Save(_));
                next.push((asker, out_of_turn(turn, step)));
                is_save
            }
        };
        self.holder = (!is_over).then_some(Holder {
            entry,
            job,
            since: now,
        });
        (!is_over).then_some(now + LONGEST_HOLD)
    }
}

/// The edit goes on whatever it has missed, which is counted.
fn out_of_turn(turn: &mut Turn, step: Step) -> Step {
    turn.counters.turns_lost += u64::from(matches!(step, Step::Save(_)) && !step.is_current(turn));
    step
}
