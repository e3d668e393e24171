//! The writes to one key from one data center take turns at its [keeper](crate::serve::keepers).
//!
//! An **edit** is a write that its entry has worked out from a read. It comes with a [`Claim`], which has the hashes of the
//! copies that were read. At its turn, the home's copy is either one of those, and the edit goes ahead, or it is sent to the
//! entry, which works the edit out again. Either way the edit **holds** the key until its delta comes, and other deltas wait. So an
//! edit that meets no other costs no message, and one that does is worked out twice.
//!
//! A turn ends only once the home has merged its delta, which may have to wait for the device, or for a [second owner](super::seconding).
//!
//! A delta that is to get a trace has had a [witness's step](super::numbering) before it joins the line. If it then has to wait, a
//! machine that is put back to a snapshot could give it the trace of another. So it takes a second step at its turn, and the line waits.
//!
//! A hold lapses if its entry is slow. That breaks no turn: the edit joins the line again, is judged like any other, and is given
//! longer the next time. A line may be of any length, since a connection has only one job in it.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_causal::{Dot, Row};
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId, Partition};

use super::offers::Asker;
use super::write::takes_a_trace;
use super::{Numbering, Saving};
use crate::expiry::shown_expiries;
use crate::message::Id;
use crate::serve::replica::Replica;
use crate::serve::{Claim, Number, Reply, Save, Standing, Turn, Wake};
use crate::store::{self, Digest, Page, PageStart, StoreUnavailable};
use crate::timing::serve::{LATE_WORK, OWNERS_PATIENCE, TURNS_PATIENCE};
use crate::{InTurn, Map, Time};

/// A job's first hold lapses when its entry has owed the next step for this long. Each further one is longer by as much.
const FIRST_HOLD: Duration = LATE_WORK;
/// A job that has let so many lapse is merged as it is, so that a slow entry's writes end too.
const MOST_HOLDS: u8 = InTurn::MOST_HOLDS;
/// Enough for turns to pass to another keeper, and back.
const SPARE_HOLDS: u8 = 4;
/// With so many waiting at all keys together, further requests are merged as they come.
const MAX_WAITING: usize = 1 << 14;

/// A request that takes its turn.
pub(in crate::serve) enum Step {
    Number(Number),
    Save(Box<Save>),
}

/// A request in a line, or one whose turn has just come.
pub(in crate::serve) struct Waiting {
    pub asker: Asker,
    pub step: Step,
    /// It has been left waiting. Once its turn has come, this is said only of a delta that needs a second step for that.
    pub is_stale: bool,
}

#[derive(Default)]
pub(in crate::serve) struct Turns {
    /// Only keys that are held or waited for.
    lines: Map<Key, Line>,
    /// Those at which the next request may be able to go on.
    due: Vec<Key>,
    waiting: usize,
    wake: Wake,
}

#[derive(Default)]
struct Line {
    holder: Option<Holder>,
    edits: VecDeque<Waiting>,
    /// The deltas that claim nothing.
    others: Vec<Waiting>,
    /// The deltas that are taking their second step.
    stepping: Vec<Asker>,
    /// Those were others. More may have come meanwhile, and must not keep every edit waiting.
    is_edit_next: bool,
    /// While the first edit waits for the row to be read from the device.
    cold: Option<store::Hold>,
    /// When it was last found to be waiting for a second owner.
    unseconded_at: Option<Time>,
}

struct Holder {
    /// Its latest request.
    asker: Asker,
    job: Id,
    /// The hash of this node's copy as the hold began, if that could be read.
    copy: Option<Digest>,
    /// Since when the next step has been up to the entry, and how long that may take.
    since: Time,
    patience: Duration,
    began: Time,
}

impl Step {
    pub fn key(&self) -> &Key {
        match self {
            Self::Number(number) => &number.key,
            Self::Save(save) => &save.delta.parcel.key,
        }
    }

    pub fn is_edit(&self) -> bool {
        self.claim().is_some()
    }

    fn claim(&self) -> Option<&Claim> {
        match self {
            Self::Number(number) => number.claim.as_ref(),
            Self::Save(save) => save.claim.as_ref(),
        }
    }

    /// A read does that before it is answered, so the edit that holds the key may be waiting for it.
    fn only_saves_an_expiry(&self) -> bool {
        let is_expiry = |delta: &Row| delta.key_type().is_none() && shown_expiries(delta).is_some();
        matches!(self, Self::Save(save) if save.delta.row().is_some_and(is_expiry))
    }

    /// A merge that finds its lines changed claims them anew, and has yet to move them.
    fn keeps_the_turn(&self) -> bool {
        match self {
            Self::Number(_) => true,
            Self::Save(save) => save.delta.row().is_some_and(Row::is_only_a_claim),
        }
    }

    /// It goes on whatever it has missed, which is counted.
    fn out_of_turn(self, turn: &mut Turn) -> Self {
        turn.counters.turns_lost += u64::from(matches!(self, Self::Save(_)));
        self
    }
}

impl Waiting {
    fn new(asker: Asker, step: Step) -> Self {
        let is_stale = false;
        Self {
            asker,
            step,
            is_stale,
        }
    }
}

impl Turns {
    /// Gives the request back if it can go on at once.
    pub fn admit(
        &mut self,
        turn: &mut Turn,
        saving: &Saving,
        asker @ (entry, _): Asker,
        step: Step,
    ) -> Option<Step> {
        let has_room = self.waiting < MAX_WAITING;
        let Some(claim) = step.claim() else {
            if saving.has_unseconded(step.key()) {
                self.lines.entry(step.key().clone()).or_default();
                self.due.push(step.key().clone());
            }
            return match self.lines.get_mut(step.key()) {
                Some(_) if step.only_saves_an_expiry() => Some(step),
                Some(_) if !has_room => Some(step.out_of_turn(turn)),
                Some(line) if matches!(step, Step::Save(_)) => {
                    self.waiting += 1;
                    self.due.push(step.key().clone());
                    line.others.push(Waiting::new(asker, step));
                    None
                }
                _ => Some(step),
            };
        };
        let line = self.lines.entry(step.key().clone()).or_default();
        self.due.push(step.key().clone());
        // A holder that has not taken in this node's copy is judged anew.
        if let Some(holder) = line.holder.take_if(|it| it.is(entry, claim.job))
            && (holder.copy).is_some_and(|copy| claim.copies.contains(&copy))
        {
            line.holder = step.keeps_the_turn().then_some(Holder {
                asker,
                since: turn.now,
                ..holder
            });
            return Some(step);
        }
        if !has_room {
            return Some(step.out_of_turn(turn));
        }
        self.waiting += 1;
        line.edits.push_back(Waiting::new(asker, step));
        None
    }

    /// Whether this node is the partition's keeper for an entry's data center. If not, it turns back all that wait from there.
    pub fn are_given_here(&mut self, turn: &mut Turn, entry: NodeId, partition: Partition) -> bool {
        let dc = turn.dc_of_entry(entry);
        if turn.is_keeper_for(dc, partition) {
            return true;
        }
        turn.check_room(dc, partition);
        self.turn_back(turn, |turn, key, entry| {
            turn.partition_of(key) == partition && turn.dc_of_entry(entry) == dc
        });
        false
    }

    /// Ends the holds of some keys and entries, and turns back their requests that wait.
    pub fn turn_back(&mut self, turn: &mut Turn, is_over: impl Fn(&Turn, &Key, NodeId) -> bool) {
        for (key, line) in &mut self.lines {
            let waited = line.len();
            let was_held = (line.holder)
                .take_if(|it| is_over(turn, key, it.asker.0))
                .is_some();
            let was_held = was_held || !line.stepping.is_empty();
            let mut stays = |(entry, tag): Asker| {
                let stays = !is_over(turn, key, entry);
                if !stays {
                    turn.peers.reply(entry, tag, Reply::NotTheKeeper);
                }
                stays
            };
            line.stepping.retain(|it| stays(*it));
            line.edits.retain(|it| stays(it.asker));
            line.others.retain(|it| stays(it.asker));
            self.waiting -= waited - line.len();
            if was_held || line.len() < waited {
                self.due.push(key.clone());
            }
        }
    }

    /// The entry has gone elsewhere. Dots that were numbered after its last word would be a gap for good.
    pub fn withdraw(&mut self, asker: Asker) {
        for line in self.lines.values_mut() {
            let waited = line.edits.len();
            line.edits.retain(|it| it.asker != asker);
            self.waiting -= waited - line.edits.len();
        }
    }

    /// Says whether a delta that has had its second step may go on. Otherwise it has been turned back meanwhile.
    pub fn end_step(&mut self, asker: Asker, key: &Key) -> bool {
        self.due.push(key.clone());
        (self.lines.get_mut(key))
            .is_some_and(|line| line.stepping.extract_if(.., |it| *it == asker).count() > 0)
    }

    /// The edit has come to no change.
    pub fn pass(&mut self, entry: NodeId, key: Key, job: Id) {
        if let Some(line) = self.lines.get_mut(&key) {
            line.holder.take_if(|it| it.is(entry, job));
            self.due.push(key);
        }
    }

    /// The requests whose turn has come, of which one for each key is an edit at most. Every delta that has been let through
    /// must have been merged or parked.
    pub fn take_next(
        &mut self,
        turn: &mut Turn,
        numbering: &Numbering,
        saving: &Saving,
        replica: &Replica,
    ) -> Vec<Waiting> {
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
            let (waited, first) = (line.len(), next.len());
            line.stepping.retain(|it| numbering.is_working_on(*it));
            let look_again = (line.stepping.first().map(|_| turn.now))
                .or_else(|| line.held_until(turn, numbering))
                .or_else(|| line.await_second(turn.now, saving.has_unseconded(&key)))
                .or_else(|| line.advance(turn, &key, replica.unmerged_since(&key), &mut next));
            self.waiting -= waited - line.len();
            line.note_waits(turn, &mut next[first..]);
            match look_again.or(line.stepping.first().map(|_| turn.now)) {
                Some(at) => self.wake.by(at),
                None if line.len() == 0 => _ = self.lines.remove(&key),
                None => self.due.push(key),
            }
        }
        next
    }

    pub fn waiting(&self) -> usize {
        self.waiting
    }
}

impl Holder {
    fn is(&self, entry: NodeId, job: Id) -> bool {
        (self.asker.0, self.job) == (entry, job)
    }
}

impl Line {
    fn len(&self) -> usize {
        self.edits.len() + self.others.len()
    }

    /// Those that are left will have waited. Of those that have just `gone`, it keeps the ones that need a second step.
    fn note_waits(&mut self, turn: &mut Turn, gone: &mut [Waiting]) {
        let is_new = |it: &&mut Waiting| !it.is_stale;
        let edits = self.edits.iter_mut().rev().take_while(is_new);
        let others = self.others.iter_mut().rev().take_while(is_new);
        edits.chain(others).for_each(|it| it.is_stale = true);
        for it in gone {
            it.is_stale =
                it.is_stale && matches!(&it.step, Step::Save(it) if takes_a_trace(turn, it));
            if it.is_stale {
                self.stepping.push(it.asker);
                self.is_edit_next = !it.step.is_edit();
            }
        }
    }

    /// Says when to look again, or lets the hold lapse.
    fn held_until(&mut self, turn: &mut Turn, numbering: &Numbering) -> Option<Time> {
        let (holder, now) = (self.holder.as_mut()?, turn.now);
        // The wait for a witness is the home's own, and the next edit's would be as long.
        if numbering.is_working_on(holder.asker) && now - holder.began < OWNERS_PATIENCE {
            holder.since = now;
            return Some(now);
        }
        if now - holder.since < holder.patience {
            return Some(holder.since + holder.patience);
        }
        let (slow, _) = self.holder.take()?.asker;
        turn.counters.holds_lapsed += u64::from(self.len() > 0);
        // However many edits it has in line, the others wait for it once.
        let edits = self.edits.make_contiguous();
        edits.iter_mut().for_each(|it| it.is_stale = true);
        edits.sort_by_key(|it| it.asker.0 == slow);
        None
    }

    /// Says when to look again. The deltas age meanwhile, since it is their own owners that they wait for.
    fn await_second(&mut self, now: Time, is_awaited: bool) -> Option<Time> {
        if let Some(at) = self.unseconded_at {
            for it in self.edits.iter_mut().chain(&mut self.others) {
                if let Step::Save(save) = &mut it.step {
                    save.waited = save.waited.saturating_add(now - at);
                }
            }
        }
        self.unseconded_at = is_awaited.then_some(now);
        self.unseconded_at
    }

    /// Lets the next requests have a key that is free. Says when to look again, unless it is left free.
    fn advance(
        &mut self,
        turn: &mut Turn,
        key: &Key,
        unmerged_since: Option<Time>,
        next: &mut Vec<Waiting>,
    ) -> Option<Time> {
        if unmerged_since.is_some_and(|since| turn.now - since < TURNS_PATIENCE) {
            return Some(turn.now);
        }
        self.is_edit_next &= !self.edits.is_empty();
        if !self.others.is_empty() && !self.is_edit_next {
            next.append(&mut self.others);
            return None;
        }
        while let Some(Waiting { asker, .. }) =
            (self.edits).pop_front_if(|it| turn.peers.link(it.asker.0) == Standing::Silent)
        {
            turn.peers.reply(asker.0, asker.1, Reply::Unable);
        }

        let claim = (self.edits.front()?.step.claim()).expect("only edits are in line");
        let (job, holds) = (claim.job, claim.times_overtaken);
        let cold = (self.cold).get_or_insert_with(|| store::Hold::new(Urgency::Client));
        let newer = turn.attempt(cold, |turn| compare_copy(turn, key, claim));
        if newer.is_err() && turn.store.is_open() && !turn.store.is_slow(turn.now) {
            return Some(turn.now);
        }
        (self.cold, self.is_edit_next) = (None, false);
        let Waiting {
            asker: asker @ (entry, tag),
            step,
            is_stale,
        } = self.edits.pop_front()?;
        // A copy that lacks the last turn's delta is no measure.
        let newer = unmerged_since.map_or(newer, |_| Err(StoreUnavailable));
        let copy = newer.as_ref().ok().map(|(digest, _)| *digest);
        // Each change of keepers has an edit worked out twice more, however prompt its entry is.
        let has_changed_hands = turn.dc_of_entry(entry) != turn.dc
            || !turn.peers.keepers.former(turn.partition_of(key)).is_empty();
        let spare_holds = SPARE_HOLDS * u8::from(has_changed_hands);
        let step = match newer.map(|(_, page)| page) {
            Ok(Some(page)) if holds < MOST_HOLDS + spare_holds => {
                turn.counters.edits_overtaken += 1;
                turn.peers.reply(entry, tag, Reply::Again(page));
                None
            }
            Ok(None) => Some(step),
            _ => Some(step.out_of_turn(turn)),
        };
        self.holder = (!matches!(step, Some(Step::Save(_)))).then_some(Holder {
            asker,
            job,
            copy,
            since: turn.now,
            patience: FIRST_HOLD * (u32::from(holds.min(MOST_HOLDS - 1)) + 1),
            began: turn.now,
        });
        next.extend(step.map(|step| Waiting {
            asker,
            step,
            is_stale,
        }));
        self.holder.is_some().then_some(turn.now)
    }
}

/// The hash of this node's copy, and the copy too if it may have something that the edit's read lacked.
fn compare_copy(
    turn: &mut Turn,
    key: &Key,
    claim: &Claim,
) -> Result<(Digest, Option<Page>), StoreUnavailable> {
    let start = PageStart {
        from: Dot::FIRST,
        unwanted: &Row::default(),
    };
    let digest = turn.store.digest(key)?;
    match claim.copies.contains(&digest) {
        true => Ok((digest, None)),
        false => Ok((digest, Some(turn.store.page(key, start)?))),
    }
}
