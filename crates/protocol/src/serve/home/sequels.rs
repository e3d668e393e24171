//! What has followed an add's turn at its home.
//!
//! An add is answered with the quantity at its turn, corrected by what other nodes have that the home lacked. By the time that
//! they show their copies, those may have the home's later writes too. So the home remembers these for a moment, and **sifts**
//! them out. Otherwise three adds at once could all be told the last sum.

use std::collections::VecDeque;

use cartwheel_causal::{Field, Row, Span};
use cartwheel_ring::Key;
use smallvec::SmallVec;

use crate::message::Id;
use crate::report::reported_part;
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
    /// Only keys with an add, or word of an earlier write, that is still remembered.
    latest: Map<Key, Latest>,
}

#[derive(Clone, Copy, Default)]
struct Latest {
    write: Option<usize>,
    /// Word of a write that had its turn with another keeper. Such words have a chain of their own, since an add may come between one and its write.
    earlier: Option<usize>,
    /// The later of that and the last add.
    needed: usize,
}

struct Write {
    /// `None` for the news that dots were made or ended elsewhere. No sift undoes that, whoever repeats it.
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
    /// For an add on which the home was not fit to report, its lines as the home had them. For news, the lines that it lacked.
    lines: Option<Box<Row>>,
}

/// A copy without the writes from some add on.
pub(super) struct Sifted {
    pub row: Row,
    /// Some of them had ended dots in it.
    pub had_endings: bool,
}

impl Write {
    fn new(came: Time, id: Option<Id>, key: &Key, own: &Row, delta: &Row, is_add: bool) -> Self {
        let ended = delta.ended();
        Self {
            id,
            key: key.clone(),
            came,
            previous: None,
            made: delta.live_spans().collect(),
            ended: match ended.is_empty() {
                true => Vec::new(),
                false => ended.without(&own.ended()).spans().collect(),
            },
            seen: match is_add {
                true => own.seen().spans().collect(),
                false => SmallVec::new(),
            },
            lines: None,
        }
    }

    fn runs(&self) -> usize {
        let lines = self.lines.as_ref().map_or(0, |it| it.run_count());
        1 + self.made.len() + self.ended.len() + self.seen.len() + lines
    }
}

impl Sequels {
    /// To be told of each delta as it has its turn, before it is merged.
    pub fn note(&mut self, turn: &mut Turn, id: Id, key: &Key, delta: &Row, is_add: bool) {
        if is_add || self.latest.contains_key(key) {
            let own = turn.store.row(key).unwrap_or_default();
            self.push(
                Write::new(turn.now, Some(id), key, &own, delta, is_add),
                is_add,
            );
        }
    }

    /// The same for adds, in order, on which the home is not fit to report. Perhaps no replica is, and a later write may end
    /// the units that came before them.
    pub fn note_unreported<'a>(
        &mut self,
        turn: &mut Turn,
        key: &Key,
        adds: impl IntoIterator<Item = (Id, &'a Row)>,
        fields: &[Field],
    ) {
        let own = turn.store.row(key).unwrap_or_default();
        let mut own = Row::clone(&own);
        for (id, delta) in adds {
            let add = Write {
                lines: Some(reported_part(&own.hiding_moves(), fields).into()),
                ..Write::new(turn.now, Some(id), key, &own, delta, true)
            };
            self.push(add, true);
            own = own.merge(delta);
        }
    }

    pub fn note_found(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        if self.latest.contains_key(key) {
            let (own, ended) = (turn.store.row(key).unwrap_or_default(), dots.ended());
            let news = Write {
                lines: Some(dots.before(&own.seen().merge(&ended)).into()),
                ..Write::new(turn.now, None, key, &own, &ended, false)
            };
            self.push(news, false);
        }
    }

    pub fn note_earlier(&mut self, turn: &mut Turn, key: &Key, dots: &Row) {
        let own = turn.store.row(key).unwrap_or_default();
        let mut word = Write::new(turn.now, None, key, &own, dots, false);
        let latest = self.latest.entry(key.clone()).or_default();
        latest.needed = self.forgotten + self.writes.len();
        word.previous = latest.earlier.replace(latest.needed);
        self.keep(word);
    }

    fn push(&mut self, mut write: Write, is_add: bool) {
        let number = self.forgotten + self.writes.len();
        if is_add {
            self.latest.entry(write.key.clone()).or_default().needed = number;
        }
        if let Some(latest) = self.latest.get_mut(&write.key) {
            write.previous = latest.write.replace(number);
            self.keep(write);
        }
    }

    fn keep(&mut self, write: Write) {
        let now = write.came;
        self.runs += write.runs();
        self.writes.push_back(write);
        self.forget(now);
    }

    /// Forgets the writes that no answer can still wait for, and those that there is no room for.
    pub fn forget(&mut self, now: Time) {
        while let Some(write) =
            (self.writes).pop_front_if(|it| now - it.came >= ANSWER_WITHIN || self.runs > MAX_RUNS)
        {
            if (self.latest.get(&write.key)).is_some_and(|it| it.needed == self.forgotten) {
                self.latest.remove(&write.key);
            }
            self.runs -= write.runs();
            self.forgotten += 1;
        }
    }

    pub fn forget_keys(&mut self, is_forgotten: impl Fn(&Key) -> bool) {
        self.latest.retain(|key, _| !is_forgotten(key));
    }

    /// `None` if the add has been forgotten, or if later writes have ended dots and other homes' writes have come too. It is
    /// then unknown who has ended what.
    pub fn sift(&self, key: &Key, add: Id, copy: &Row) -> Option<Sifted> {
        let numbered = |number: usize| self.writes.get(number.checked_sub(self.forgotten)?);
        let chain = |last: Option<usize>| {
            std::iter::successors(last.and_then(numbered), |it| numbered(it.previous?))
                .take(MOST_LATER_WRITES)
        };
        let latest = self.latest.get(key)?;
        let is_in_copy = |span: &&Span| copy.has_seen_any(**span);
        let [mut made, mut ended, mut made_elsewhere, mut elsewhere] = [const { Vec::new() }; 4];
        let mut found = Vec::new();
        let add = (chain(latest.earlier).chain(chain(latest.write)))
            .inspect(|write| {
                if write.id.is_some() {
                    made.extend(write.made.iter().filter(is_in_copy));
                    ended.extend(write.ended.iter().filter(is_in_copy));
                } else {
                    made_elsewhere.extend(&write.made);
                    elsewhere.extend(&write.ended);
                    found.extend(write.lines.as_deref());
                }
            })
            .find(|write| write.id == Some(add))?;

        // An earlier write may have come again since, as a retry or with an amendment.
        let seen = Row::killing(add.seen.iter().copied());
        let earlier = seen.merge(&Row::killing(made_elsewhere));
        let (made, all_ended) = (Row::killing(made).without(&earlier), copy.ended());
        let ended = Row::killing(ended).without(&Row::killing(elsewhere));
        let undone = all_ended.without(&all_ended.without(&ended));
        // What another home's write has ended stays so, even if it is the add itself.
        let mut row = copy.before(&made.without(&all_ended).merge(&undone));
        let mut known = made.merge(&seen);
        if let Some(own) = add.lines.as_deref().filter(|_| !undone.is_empty()) {
            let lines = found.iter().fold(own.clone(), |all, it| all.merge(it));
            row = row.merge(&lines.before(&lines.seen().without(&undone.without(&made))));
            known = known.merge(&lines.seen());
        }
        // Shadows and times are never live.
        let may_be_live = |it: Span| it.lane.shadowed().is_none() && !it.lane.holds_a_time();
        let had_endings = undone.spans().any(may_be_live);
        let has_met_news = || {
            let involved = undone.merge(&Row::killing(row.live_spans()));
            involved.without(&known).spans().any(may_be_live)
        };
        (!had_endings || !has_met_news()).then_some(Sifted { row, had_endings })
    }
}
