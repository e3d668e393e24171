//! A read: merge what the nodes of a [`Poll`](super::Poll) have, and say so if fewer than R could vote.
//!
//! Its first round is a [`ballot`], which it shares with other reads. This is what follows for a key whose copies differ, or that needs more
//! than its row.

mod ballot;
mod canvass;
mod levelling;
mod page;
pub(super) mod patching;
pub(super) mod pushing;
pub(super) mod question;
pub(crate) mod quorum;
pub(super) mod receipts;
mod settled;
mod sharing;
mod unshared;

use std::sync::Arc;

use cartwheel_causal::Row;
use cartwheel_ring::{NodeId, Space};
use smallvec::SmallVec;

use self::ballot::Answer;
use self::quorum::Verdict;
use self::sharing::Sharing;
use crate::expiry::Evidence;
use crate::idempotency::{IdempotencyId, Receipt};
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::{self, Peers, Standing, Turn, Wake};
use crate::store::{Digest, Page, Parcel};
use crate::{Attempts, Found, Moment, Read, Refusal, Source};

pub(crate) use self::ballot::{Ballot, Particulars, Setback, Subject};
pub(crate) use self::canvass::{Canvass, Footing, Lack, Manner};
pub(crate) use self::levelling::Levelling;
pub(super) use self::page::answer;
pub(crate) use self::page::of_cart;
pub(crate) use self::pushing::Pushed;

/// A node that has answered.
#[derive(Clone)]
struct Answered {
    node: NodeId,
    /// Which of the read's copies it holds.
    copy: Option<usize>,
    /// The same, for a holder whose copy is no answer by itself.
    hints: Option<usize>,
}

/// The merged row, and the owners that lacked some of it.
#[derive(Clone)]
pub(crate) struct Repair {
    pub parcel: Parcel,
    pub behind: SmallVec<[NodeId; 2]>,
}

/// One key's copies, from the end of its ballot to its answer.
#[derive(Clone)]
pub(crate) struct Reading {
    pub read: Read,
    /// The dead versions of an object that an earlier attempt learnt of.
    known_dead: Row,
    pub canvass: Canvass,
    /// It is to be answered with the copies that are not fit, too.
    takes_any_copy: bool,
    answered: SmallVec<[Answered; 3]>,
    /// The distinct pages that have come. The coordinator's own, if it has one, is the first.
    copies: SmallVec<[Page; 2]>,
    own: Option<Digest>,
    /// W owners were known to have that as the ballot began.
    was_own_settled: bool,
    /// The merge of their rows.
    merged: Option<Arc<Row>>,
    /// The last of them may have stranded an edit.
    may_strand: bool,
    /// The copies that are not fit to answer, if the read will make do with any.
    unfit: Vec<Row>,
    /// The best of those.
    unfit_source: Source,
    /// The size of a page that was beyond the read's `max_bytes`, and so was neither decoded nor kept.
    pub too_large: Option<usize>,
    sharing: Sharing,
    /// The idempotency keys whose receipts it seeks, and those that it has found.
    sought: Vec<IdempotencyId>,
    attempts: Vec<Receipt>,
    /// Once it has ended, for its caller to see to.
    pub repair: Option<Box<Repair>>,
    /// It has ended once, and is only to take in a later copy. The writes in that are on their way to the other owners.
    is_resumed: bool,
}

/// A request that an edit built on, and that a read of that edit has yet to find.
#[derive(Clone, Copy, PartialEq)]
pub(crate) enum Cause {
    Awaited,
    /// The read is to ask the owners, and then has nothing to wait for.
    OutOfReach,
}

impl Reading {
    fn new(read: Read, canvass: Canvass, particulars: &Option<Box<Particulars>>) -> Self {
        let (known_dead, sought, attempts) = (particulars.clone())
            .map(|it| (it.known_dead, it.sought, it.attempts))
            .unwrap_or_default();
        Self {
            read,
            known_dead,
            canvass,
            takes_any_copy: false,
            answered: SmallVec::new(),
            copies: SmallVec::new(),
            own: None,
            was_own_settled: false,
            merged: None,
            may_strand: false,
            unfit: Vec::new(),
            unfit_source: Source::Fragments,
            too_large: None,
            repair: None,
            sharing: Sharing::default(),
            sought,
            attempts,
            is_resumed: false,
        }
    }

    /// It must come first.
    fn take_own(&mut self, node: NodeId, mut page: Page, row: Arc<Row>, digest: Digest) {
        self.sharing.take_receipts(&mut page);
        (self.merged, self.own) = (Some(row), Some(digest));
        let (copy, hints) = (Some(0), None);
        self.answered.push(Answered { node, copy, hints });
        self.copies.push(page);
    }

    /// `None` if the page cannot be decoded.
    fn take(&mut self, turn: &mut Turn, answer: &Answer, page: Option<Page>) -> Option<()> {
        let &Answer { node, is_fit, .. } = answer;
        let receipts = page.iter().flat_map(|it| it.receipts.values());
        let is_sought = |it: &&Receipt| self.sought.contains(&it.request.id);
        self.attempts.extend(receipts.filter(is_sought).cloned());
        let copy = match page {
            Some(page) if answer.is_wanted => Some(self.add_copy(page)?),
            Some(page) => {
                self.unfit.push(Row::decode(&page.row).unwrap_or_default());
                None
            }
            None => self.own.filter(|_| answer.is_wanted).map(|_| 0),
        };
        if !is_fit && answer.has_moved_in {
            self.unfit_source = Source::OldDisk;
        }
        // A holder's copy adds to the owners' copies, and is no answer by itself.
        let (copy, hints) = if is_fit { (copy, None) } else { (None, copy) };
        match self.answered.iter_mut().find(|it| it.node == node) {
            Some(earlier) => (earlier.copy, earlier.hints) = (copy.or(earlier.copy), hints),
            None => self.answered.push(Answered { node, copy, hints }),
        }
        if std::mem::take(&mut self.may_strand) {
            let shown = |it: &Answered| Some((it.node, &self.copies[it.copy.or(it.hints)?]));
            turn.set_aside_stranded(&self.read.key, self.answered.iter().filter_map(shown));
        }
        Some(())
    }

    fn add_copy(&mut self, mut page: Page) -> Option<usize> {
        self.sharing.take_receipts(&mut page);
        if let Some(known) = self.copies.iter().position(|copy| copy.row == page.row) {
            return Some(known);
        }
        let row = Row::decode(&page.row).ok()?;
        self.may_strand = self.merged.as_ref().is_some_and(|it| it.may_strand(&row));
        self.merged = Some(Arc::new(match &self.merged {
            Some(merged) => merged.merge(&row),
            None => row,
        }));
        self.copies.push(page);
        Some(self.copies.len() - 1)
    }

    /// Takes its ballot's verdict, which is some answer.
    pub fn settle_for(&mut self, verdict: Verdict) {
        self.takes_any_copy = verdict == Verdict::AnyCopy;
        self.sharing.is_degraded = verdict == Verdict::Degraded;
    }

    /// Returns the outcome, once there is one.
    pub fn advance(&mut self, turn: &mut Turn, wake: &mut Wake) -> Option<Result<Found, Refusal>> {
        if !std::mem::take(&mut self.takes_any_copy) {
            return self.conclude(turn, wake);
        }
        let merged = self.merged.take().unwrap_or_default();
        let with = |merged: Arc<Row>, copy| Arc::new(merged.merge(copy));
        self.merged = Some(self.unfit.iter().fold(merged, with));
        let source = match self.canvass.has_copy {
            true => Source::FitCopy,
            false => self.unfit_source,
        };
        let found = self.finish(turn, true);
        Some(Ok(Found { source, ..found }))
    }

    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, round: u16, reply: serve::Reply) {
        self.hear_in_sharing(turn, from, round, reply);
    }

    pub fn merged(&self) -> Option<&Row> {
        self.merged.as_deref()
    }

    /// Its copies, if they differ.
    pub fn differing(&self) -> Vec<Row> {
        let differing = self.copies.iter().filter(|_| self.copies.len() > 1);
        Vec::from_iter(differing.filter_map(|copy| Row::decode(&copy.row).ok()))
    }

    /// This read, which has ended, with the copy that its edit's home has now. That has every write that has had its turn since.
    pub fn resumed(&self, was_degraded: bool, home: NodeId, page: Page) -> Self {
        let rows = (self.copies.iter()).filter_map(|it| Row::decode(&it.row).ok());
        let earlier = Arc::new(rows.fold(Row::default(), |all, it| all.merge(&it)));
        let mut reading = Self {
            is_resumed: true,
            merged: Some(earlier.clone()),
            ..self.clone()
        };
        if page.bytes() > self.read.max_bytes {
            reading.too_large = Some(page.bytes());
            return reading;
        }
        let later = Row::decode(&page.row).unwrap_or_default();
        let answer = Answered {
            node: home,
            copy: reading.add_copy(page),
            hints: None,
        };
        // A degraded read never leaves out the first.
        reading.answered.retain(|it| it.node != home);
        reading.answered.insert(0, answer);
        (reading.sharing).resume(was_degraded, earlier.receipts(), later.receipts());
        reading
    }

    /// Has further replies come under another id.
    pub fn go_on_as(&mut self, id: Id) {
        self.canvass.poll.go_on_as(id);
    }

    /// The hashes of the copies that it has found.
    pub fn digests(&self, store: &crate::store::Store) -> SmallVec<[Digest; 2]> {
        self.copies
            .iter()
            .map(|it| store.digest_of(&self.read.key, &it.row))
            .collect()
    }

    /// The dots that it has found ended, and `node` did not show so. Then the live ones that `node` did not show at all.
    pub fn found_beyond(&self, node: NodeId) -> [Row; 2] {
        let shown = self.answered.iter().find(|it| it.node == node);
        let Some(place) = shown
            .and_then(|it| it.copy.or(it.hints))
            .filter(|_| self.copies.len() > 1)
        else {
            return Default::default();
        };
        let decode = |page: &Page| Row::decode(&page.row).unwrap_or_default();
        let mut rows = Vec::from_iter(self.copies.iter().map(decode));
        let theirs = rows[place].clone();
        let all = Row::merge_all(&mut rows);
        let shown = all.hiding_moves();
        [
            all.ended().without(&theirs.ended()),
            shown.before(&theirs.seen().merge(&shown.ended())),
        ]
    }

    /// Whether `node` showed all that it has found.
    pub fn has_all_at(&self, node: NodeId) -> bool {
        let has_shown = |it: &Answered| it.node == node && it.copy.is_some();
        self.answered.iter().any(has_shown) && self.found_beyond(node).iter().all(Row::is_empty)
    }

    /// To be called when the read ends.
    pub fn end(&self, peers: &mut Peers) {
        self.end_sharing(peers);
    }

    /// For its answer, whose row as it is `stored` expiry has yet to hide anything in.
    pub fn attempts_in(&self, stored: &Arc<Row>) -> Attempts {
        let attempts = match self.read.with_receipts {
            true => self.sharing.receipts.values(),
            false => &self.attempts,
        };
        Attempts((!attempts.is_empty()).then(|| Arc::new((attempts.to_vec(), stored.clone()))))
    }

    /// An owner that is catching up may have the only copy in reach of a write that is to be replaced.
    fn add_unfit_copies(&self, found: &mut Found) {
        let showed_none = |it: &Answered| it.copy.or(it.hints).is_none();
        found.passed_over_an_owner = (self.answered.iter())
            .any(|it| showed_none(it) && self.canvass.poll.owners.contains(&it.node));
        for copy in &self.unfit {
            if !found.decoded.covers(copy) {
                found.show(found.decoded.merge(copy), found.moment.clone());
                found.source = Source::OldDisk;
            }
        }
    }

    fn finish(&mut self, turn: &mut Turn, degraded: bool) -> Found {
        let has_left_out = degraded && self.leave_out_uncompared();
        let mut merged = self.merged.take().unwrap_or_default();
        // Only copies that are all alike can be at rest.
        let is_at_rest = matches!(&*self.copies, [only] if only.is_everywhere);
        let (spent, long_superseded) = match is_at_rest && merged.run_count() > Row::FEW_RUNS {
            true => (Some(merged.spent().into()), merged.long_superseded()),
            false => Default::default(),
        };
        let news = (self.known_dead.merge(&self.new_aliases())).merge(&long_superseded);
        if !news.is_empty() {
            merged = Arc::new(merged.merge(&news));
        }
        let whole = match &*self.copies {
            [only] if news.is_empty() => only.row.clone(),
            _ => merged.encode().into(),
        };
        let receipts = merged.receipts().clone();
        let (mut found, values) = answer(&self.read, merged, whole.clone(), &self.copies, degraded);
        found.records = self.sharing.for_context(&found.decoded);
        if degraded {
            crate::idempotency::mark_as_degraded(&mut found.records);
        }
        found.spent = spent;
        if degraded && !has_left_out {
            let has_voted =
                |it: &&Answered| self.canvass.poll.readiness(it.node) == Readiness::Quorum;
            found.voters = self
                .answered
                .iter()
                .filter(has_voted)
                .map(|it| it.node)
                .collect();
        }
        if self.read.evidence != Evidence::None {
            let clocks = self.canvass.witnesses.clocks(turn.now - self.canvass.began);
            found.moment = Moment::at(clocks);
            found.moment.misses_an_owner = degraded
                || (self.canvass.poll.owners.iter())
                    .any(|it| turn.peers.link(*it) == Standing::Silent);
            clocks
                .into_iter()
                .for_each(|clocks| turn.agreement.update(clocks));
        }
        // An owner that may not answer shows no copy, and a reader may be its only way to the others' writes.
        let may_lack_it =
            |asked: &Answered| degraded && !found.row.is_empty() && asked.copy.is_none();
        if self.copies.len() > 1
            || !long_superseded.is_empty()
            || self.answered.iter().any(may_lack_it)
        {
            let is_behind = |asked: &&Answered| {
                may_lack_it(asked)
                    || asked
                        .copy
                        .is_some_and(|copy| self.copies[copy].row != whole)
            };
            let behind = self
                .answered
                .iter()
                .filter(is_behind)
                .map(|asked| asked.node);
            let parcel = Parcel {
                key: self.read.key.clone(),
                row: match *found.decoded.receipts() == receipts {
                    true => found.row.clone(),
                    false => Row::clone(&found.decoded)
                        .with_receipts(receipts)
                        .encode()
                        .into(),
                },
                values,
                receipts: self.sharing.receipts.clone(),
            };
            let behind = behind
                .filter(|node| self.canvass.poll.owners.contains(node) && !self.is_resumed)
                .filter(|node| !(news.is_empty() && self.sharing.mended.contains(node)))
                .collect();
            self.repair = Some(Box::new(Repair { parcel, behind }));
        }
        if degraded && self.read.key.space() == Space::Cart {
            self.add_unfit_copies(&mut found);
            found.passed_over_an_owner |= has_left_out;
        }
        found
    }
}
