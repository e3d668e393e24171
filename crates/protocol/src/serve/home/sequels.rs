//! What has followed an add's turn at its home.
//!
//! An add is answered with the quantity at its turn, corrected by what other nodes have that the home lacked. By the time that
//! they show their copies, those may have the home's later writes too. So the home remembers these for a moment, and **sifts**
//! them out. Otherwise three adds at once could all be told the last sum.

use std::collections::VecDeque;

use cartwheel_causal::{Row, Span};
use cartwheel_ring::Key;
use smallvec::SmallVec;

use crate::message::Id;
use crate::serve::Turn;
use crate::timing::write::ANSWER_WITHIN;
use crate::{Map, Time};

/// Beyond this many runs in all, the oldest writes are forgotten early.
const MAX_RUNS: usize = 1 << 17;
/// An add that so many writes to its key have followed is not sifted.
const MOST_LATER_WRITES: usize = 1024;

#[derive(Default)]
pub(super) struct Sequels {
    /// Oldest first. They are numbered from `forgotten`.
    writes: VecDeque<Write>,
    forgotten: usize,
    runs: usize,
    /// Only keys with an add that is still remembered.
    latest: Map<Key, Latest>,
}

#[derive(Clone, Copy)]
struct Latest {
    write: usize,
    add: usize,
}

struct Write {
    /// `None` for the news that dots have ended elsewhere. No sift undoes that, whoever repeats it.
    id: Option<Id>,
    key: Key,
    came: Time,
    /// The number of the key's write before it.
    previous: Option<usize>,
    made: SmallVec<[Span; 1]>,
    /// The dots that had not ended at the home until it came.
    ended: Vec<Span>,
    /// For an add, all the dots that the home had seen.
    seen: SmallVec<[Span; 2]>,
}

/// A copy without the writes from some add on.
pub(super) struct Sifted {
    pub row: Row,
    /// Some of them had ended dots in it.
    pub had_endings: bool,
}

impl Write {
    fn runs(&self) -> usize {
        1 + self.made.len() + self.ended.len() + self.seen.len()
    }
}

impl Sequels {
    /// To be told of each delta as it has its turn, before it is merged.
    pub fn note(&mut self, turn: &mut Turn, id: Id, key: &Key, delta: &Row, is_add: bool) {
        self.push(turn, Some(id), key, delta, is_add);
    }

    pub fn note_ended(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        self.push(turn, None, key, &dots.ended(), false);
    }

    fn push(&mut self, turn: &mut Turn, id: Option<Id>, key: &Key, delta: &Row, is_add: bool) {
        let latest = self.latest.get(key).copied();
        let number = self.forgotten + self.writes.len();
        let Some(add) = is_add.then_some(number).or(latest.map(|it| it.add)) else {
            return;
        };
        let (own, ended) = (turn.store.row(key).unwrap_or_default(), delta.ended());
        let write = Write {
            id,
            key: key.clone(),
            came: turn.now,
            previous: latest.map(|it| it.write),
            made: delta.live_spans().collect(),
            ended: match ended.is_empty() {
                true => Vec::new(),
                false => ended.without(&own.ended()).spans().collect(),
            },
            seen: match is_add {
                true => own.seen().spans().collect(),
                false => SmallVec::new(),
            },
        };
        self.runs += write.runs();
        self.writes.push_back(write);
        (self.latest).insert(key.clone(), Latest { write: number, add });
        self.forget(turn.now);
    }

    /// Forgets the writes that no answer can still wait for, and those that there is no room for.
    pub fn forget(&mut self, now: Time) {
        while let Some(write) =
            (self.writes).pop_front_if(|it| now - it.came >= ANSWER_WITHIN || self.runs > MAX_RUNS)
        {
            if (self.latest.get(&write.key)).is_some_and(|it| it.add == self.forgotten) {
                self.latest.remove(&write.key);
            }
            self.runs -= write.runs();
            self.forgotten += 1;
        }
    }

    /// `None` if the add has been forgotten, or if later writes have ended dots and other homes' writes have come too. It is
    /// then unknown who has ended what.
    pub fn sift(&self, key: &Key, add: Id, copy: &Row) -> Option<Sifted> {
        let numbered = |number: usize| self.writes.get(number.checked_sub(self.forgotten)?);
        let last = numbered(self.latest.get(key)?.write);
        let is_in_copy = |span: &&Span| copy.has_seen_any(**span);
        let (mut made, mut ended, mut elsewhere) = (Vec::new(), Vec::new(), Vec::new());
        let add = std::iter::successors(last, |it| numbered(it.previous?))
            .take(MOST_LATER_WRITES)
            .inspect(|write| {
                made.extend(write.made.iter().filter(is_in_copy));
                match write.id {
                    Some(_) => ended.extend(write.ended.iter().filter(is_in_copy)),
                    None => elsewhere.extend(&write.ended),
                }
            })
            .find(|write| write.id == Some(add))?;

        let (made, all_ended) = (Row::killing(made), copy.ended());
        let ended = Row::killing(ended).without(&Row::killing(elsewhere));
        let undone = all_ended.without(&all_ended.without(&ended));
        // What another home's write has ended stays so, even if it is the add itself.
        let row = copy.before(&made.without(&all_ended).merge(&undone));
        let had_endings = !undone.is_empty();
        let has_met_news = || {
            let involved = undone.merge(&Row::killing(row.live_spans()));
            let known = made.merge(&Row::killing(add.seen.iter().copied()));
            // Shadows and times are never live.
            (involved.without(&known).spans())
                .any(|it| it.lane.shadowed().is_none() && !it.lane.holds_a_time())
        };
        (!had_endings || !has_met_news()).then_some(Sifted { row, had_endings })
    }
}
