//! The writes to one key in a shipment: what the home makes of their deltas, and what it tells each entry.
//!
//! Each delta costs every replica a walk over the whole row, so those for a cart that come in one turn are merged. The busier a home
//! is, the longer its turns are, so a hot cart's cost for each write falls as its rate rises, through however many entries.

use std::sync::Arc;

use cartwheel_causal::{Field, Row};
use cartwheel_ring::{Key, NodeId, Partition, Space};
use smallvec::SmallVec;

use super::Numbering;
use super::attesting::{Attestations, Inquiry};
use super::offers::Asker;
use super::seconding::Unseconded;
use super::sequels::Sequels;
use crate::expiry::{self, Belief, Tracing};
use crate::message::Id;
use crate::readiness::Readiness;
use crate::report::{ReportWanted, report};
use crate::serve::shipping::Load;
use crate::serve::{Delta, Done, Findings, Remark, Reply, Save, SharedDelta, Turn};
use crate::{Level, Map, tally};

/// What a load has beside its delta and the names of reported fields, at most.
const LOAD_OVERHEAD: usize = 32;

pub(super) struct Write {
    pub load: Load,
    pub partition: Partition,
    /// Its name among the [`Sequels`].
    id: Id,
    /// In the order of their turns.
    riders: SmallVec<[Rider; 1]>,
    pub bytes: usize,
    pub takes_turn: bool,
    /// It is counted in [`Keys::unseconded`], and in [`Keys::ahead`].
    pub needs_a_second: bool,
    is_ahead: bool,
    report: Option<Box<Report>>,
    findings: Option<Box<Findings>>,
    /// If it ends lines, with the home's copy from before it.
    traced: Option<Box<(Tracing, Option<Arc<Row>>)>>,
    inquiry: Option<Box<Inquiry>>,
}

/// One entry's delta.
pub(super) struct Rider {
    pub asker: Asker,
    pub delta: SharedDelta,
    pub is_waiting: bool,
}

struct Report {
    /// What the home knew by itself, which a replica that has no more to report agrees with.
    own: Row,
    /// The same with what replicas have added, once any was fit to report.
    known: Option<Row>,
    /// The [units](tally::units) that the home lacked until the write came.
    new_units: Row,
    /// The replicas that have made a report. A second, for a load that was sent again, would have later writes.
    reporters: SmallVec<[NodeId; 3]>,
}

/// What a home knows of the keys that it is saving.
#[derive(Default)]
pub(super) struct Keys {
    pub sequels: Sequels,
    pub unseconded: Unseconded,
    /// For each key on which this owner cannot report, how many of the writes have had turns, and their merge. They may be sent in
    /// another order, so a replica's report may lack them.
    ahead: Map<Key, (usize, Row)>,
    /// Those whose writes took a trace, and have just ended.
    pub traced: Vec<Key>,
    attestations: Attestations,
}

impl Rider {
    fn row(&self) -> &Row {
        self.delta.row().expect("a malformed one is turned down")
    }
}

/// Whether its home is to give it a trace, as far as that can be told before its turn.
pub(super) fn takes_a_trace(turn: &mut Turn, Save { delta, .. }: &Save) -> bool {
    let key = &delta.parcel.key;
    let is_traced = turn.settings.level >= Level::V13 && key.space() == Space::Cart;
    delta.row().filter(|_| is_traced).is_some_and(|row| {
        delta.checks.needs_a_trace
            || Tracing::is_needed(|| turn.store.row(key).unwrap_or_default(), row)
    })
}

/// Makes `save`, which is the first rider's, stand for them all.
pub(super) fn join(save: &mut Save, riders: &mut [Rider]) {
    let mut joint = Delta::clone(&save.delta);
    for Rider { delta, .. } in &riders[1..] {
        joint.parcel.receipts.add(delta.parcel.receipts.clone());
        joint.checks.may_follow_a_merge |= delta.checks.may_follow_a_merge;
        joint.checks.needs_a_second |= delta.checks.needs_a_second;
        joint.checks.needs_a_trace |= delta.checks.needs_a_trace;
        if !delta.issuers_dead.is_empty() {
            joint.issuers_dead = joint.issuers_dead.merge(&delta.issuers_dead);
        }
    }
    let row = Row::merge_batch(riders.iter().map(Rider::row));
    joint.parcel.row = row.encode().into();
    save.delta = SharedDelta::new(joint, row);
    save.reported.sort_unstable();
    save.reported.dedup();
    // A report cannot be told what it showed before a removal, so those come first.
    riders.sort_by_cached_key(|it| it.row().ended().is_empty());
}

impl Write {
    /// Gives the riders back if their renewals have come too late.
    pub fn new(
        turn: &mut Turn,
        keys: &mut Keys,
        numbering: &mut Numbering,
        save: Save,
        riders: SmallVec<[Rider; 1]>,
    ) -> Result<Self, SmallVec<[Rider; 1]>> {
        let (delta, key) = (&save.delta, &save.delta.parcel.key);
        let row = delta.row().expect("a malformed one is turned down");
        // If its own copy cannot be read just now, the replicas' doubts will do.
        let (copy, none) = (turn.store.row(key).ok(), &Row::default());
        let (own, partition) = (copy.as_deref().unwrap_or(none), turn.partition_of(key));
        if delta.checks.needs_a_second && expiry::Renewal::is_too_late(own, row) {
            return Err(riders);
        }
        let state = turn.partitions.of(partition);
        let needs_a_second = delta.checks.needs_a_second
            && state.is_owner
            && expiry::Renewal::needs_a_second(own, row);
        let takes_turn = save.claim.is_some() || !save.reported.is_empty();
        let is_ahead = takes_turn && state.is_owner && state.readiness == Readiness::WriteOnly;
        let (wanted, report) = (!save.reported.is_empty())
            .then(|| Report::begin(turn, keys, (key, own), row, save.reported))
            .unzip();
        if needs_a_second {
            keys.unseconded.add(key);
        }
        if is_ahead {
            let (count, earlier) = keys.ahead.entry(key.clone()).or_default();
            (*count, *earlier) = (*count + 1, earlier.merge(row));
        }
        let id = match &riders[..] {
            [only] => only.asker.1.id,
            _ => Id(turn.entropy.u64(..)),
        };
        let is_unreported = |_: &&ReportWanted| report.iter().any(|it| it.known.is_none());
        match wanted.as_ref().filter(is_unreported) {
            Some(ReportWanted { fields, .. }) => {
                (keys.sequels).note_unreported(turn, key, [(id, row)], fields);
                // Each needs a turn of its own to sift from, since there may be no report to tally.
                if riders.len() > 1 {
                    let parts = riders.iter().map(|it| (it.asker.1.id, it.row()));
                    keys.sequels.note_unreported(turn, key, parts, fields);
                }
            }
            None => keys.sequels.note(turn, id, key, row, report.is_some()),
        }

        let belief = (copy.as_ref()).map_or(Belief::default(), |it| Belief::of(it, row));
        let (mut traced, mut with_trace, mut inquiry) = (None, None, None);
        if turn.settings.level >= Level::V13 && key.space() == Space::Cart {
            let now = turn.time().time;
            let mut trace = None;
            let issue = || *trace.insert(numbering.issue_trace(turn, key, copy.as_deref()));
            if let Some((tracing, added)) =
                Tracing::of(own, row, delta.checks.needs_a_trace, now, issue)
            {
                let (mut row, mut delta) = (row.merge(&added), Delta::clone(delta));
                if trace.is_some_and(|it| Attestations::are_wanted(turn, partition, it)) {
                    row.merge_in(&keys.attestations.take(key));
                    let asking = Inquiry::new(turn, partition, &own.merge(&row.dead()));
                    (delta.issuers_dead).merge_in(&asking.dots.without(&row.dead()));
                    inquiry = Some(Box::new(asking));
                }
                delta.parcel.row = row.encode().into();
                with_trace = Some(SharedDelta::new(delta, row));
                traced = Some(Box::new((tracing, copy.clone())));
            }
        }
        let delta = with_trace.unwrap_or(save.delta);
        let row = delta.row().expect("it is sound");
        let mut findings = None::<Box<Findings>>;
        if let Some(copy) = &copy
            && expiry::doubts(copy, row, belief.at_home(), || turn.time().time)
        {
            let findings = findings.get_or_insert_default();
            findings.outlines.get_or_insert_default().before = expiry::outline(copy);
        }
        if expiry::is_of_two_carts(row) {
            let findings = findings.get_or_insert_default();
            findings.outlines.get_or_insert_default().at_home = expiry::outline(row);
        }
        Ok(Self {
            bytes: delta.bytes() + LOAD_OVERHEAD + wanted.as_ref().map_or(0, ReportWanted::bytes),
            load: Load {
                place: 0,
                delta,
                is_doubted: findings.is_some(),
                belief,
                report: wanted,
            },
            partition,
            id,
            riders,
            takes_turn,
            needs_a_second,
            is_ahead,
            report,
            findings,
            traced,
            inquiry,
        })
    }

    pub fn key(&self) -> &Key {
        &self.load.delta.parcel.key
    }

    /// The entries that have yet to be answered for good.
    pub fn waiting(&self) -> impl Iterator<Item = Asker> {
        (self.riders.iter().filter(|it| it.is_waiting)).map(|it| it.asker)
    }

    pub fn rider(&mut self, id: Id) -> Option<&mut Rider> {
        self.riders.iter_mut().find(|it| it.asker.1.id == id)
    }

    pub fn stop_awaiting_second(&mut self, keys: &mut Keys) {
        if std::mem::take(&mut self.needs_a_second) {
            keys.unseconded.remove(self.key());
        }
    }

    pub fn end(&mut self, keys: &mut Keys) {
        self.stop_awaiting_second(keys);
        if self.traced.is_some() {
            keys.traced.push(self.key().clone());
        }
        if let Some(inquiry) = self.inquiry.take() {
            keys.attestations.conclude(self.key(), *inquiry);
        }
        if self.is_ahead {
            match keys.ahead.get_mut(self.key()) {
                Some((count @ 2.., _)) => *count -= 1,
                _ => _ = keys.ahead.remove(self.key()),
            }
        }
    }

    pub fn hear(&mut self, from: NodeId, remark: &Remark) {
        let Remark {
            objection,
            outline,
            not_dead,
            ..
        } = remark;
        if let Some((report, news)) = self.report.as_mut().zip(remark.report.as_ref()) {
            report.hear(from, news);
        }
        if let Some(inquiry) = &mut self.inquiry {
            inquiry.hear(from, not_dead);
        }
        if !not_dead.is_empty() {
            let findings = self.findings.get_or_insert_default();
            findings.not_dead = findings.not_dead.merge(&not_dead.dead());
        }
        if let Some(outline) = outline {
            let outlines = (self.findings.get_or_insert_default().outlines).get_or_insert_default();
            outlines.before = outlines.before.merge(outline);
        }
        if let Some(objection) = objection {
            let findings = self.findings.get_or_insert_default();
            findings.objections = findings.objections.merge(objection);
        }
    }

    /// Tells its entries that it is saved. `done` has all that the writes of a shipment have in common.
    pub fn answer(&mut self, turn: &mut Turn, sequels: &Sequels, done: &Arc<Done>) {
        let mut done = done.clone();
        if let Some(findings) = self.findings.take() {
            let (clock, done) = (done.findings.clock, Arc::make_mut(&mut done));
            done.findings = Findings { clock, ..*findings };
            self.complete_outlines(turn, &mut done.findings);
        }
        if let Some(mut report) = self.report.take() {
            let done = Arc::make_mut(&mut done);
            let is_of_its_turn = report.sift(sequels, self.key(), self.id);
            done.turn = is_of_its_turn.then_some(self.id);
            done.findings.known = (report.known).map(|it| tally::before(&it, &report.new_units));
        }
        let mut earlier = None::<&Rider>;
        let riders = std::mem::take(&mut self.riders);
        for rider in &riders {
            let (entry, tag) = rider.asker;
            match (
                &done.findings.known,
                earlier.replace(rider),
                &self.load.report,
            ) {
                (Some(known), Some(earlier), Some(wanted)) => {
                    let known = tally::after(known, earlier.row(), &wanted.fields);
                    Arc::make_mut(&mut done).findings.known = Some(known);
                }
                (None, ..) if riders.len() > 1 && done.turn.is_some() => {
                    Arc::make_mut(&mut done).turn = Some(tag.id)
                }
                _ => {}
            }
            if rider.is_waiting {
                turn.peers.reply(entry, tag, Reply::Done(done.clone()));
            }
        }
    }

    fn complete_outlines(&self, turn: &mut Turn, findings: &mut Findings) {
        let Some(outlines) = &mut findings.outlines else {
            return;
        };
        if !self.load.is_doubted
            && let Ok(copy) = turn.store.row(self.key())
        {
            outlines.at_home = expiry::outline(&copy);
        }
        if let Some(((tracing, own), sent)) = self.traced.as_deref().zip(self.load.delta.row()) {
            let before = (own.iter()).fold(outlines.before.clone(), |all, it| {
                all.merge(&expiry::outline(it))
            });
            if let Some(amendment) = tracing.amendment(&before, sent, turn.time().time) {
                outlines.at_home = outlines.at_home.merge(&amendment);
            }
        }
    }
}

impl Report {
    fn begin(
        turn: &mut Turn,
        keys: &Keys,
        (key, copy): (&Key, &Row),
        row: &Row,
        reported: SmallVec<[Field; 1]>,
    ) -> (ReportWanted, Box<Self>) {
        // If its own copy cannot be read just now, the replicas' reports will do.
        let known = report(turn, key, &reported, row).ok().flatten();
        let own = known.clone().unwrap_or_else(|| {
            let own = row.only_fields(reported.iter().map(|it| &it[..]));
            match keys.ahead.get(key) {
                Some((_, earlier)) => tally::after(&own, earlier, &reported),
                None => own,
            }
        });
        let digest = match turn.store.digest(key) {
            Ok(digest) if known.is_some() && turn.settings.level >= Level::V13 => digest,
            _ => turn.store.digest_of(key, &own.encode()),
        };
        let report = Self {
            own,
            known,
            new_units: tally::units(row, &reported).without(copy),
            reporters: SmallVec::new(),
        };
        let wanted = ReportWanted {
            fields: reported,
            known: digest,
        };
        (wanted, report.into())
    }

    fn hear(&mut self, from: NodeId, news: &[u8]) {
        if !self.reporters.contains(&from) {
            self.reporters.push(from);
            let known = self.known.get_or_insert_with(|| self.own.clone());
            if !news.is_empty()
                && let Ok(row) = Row::decode(news)
            {
                *known = known.merge(&row);
            }
        }
    }

    /// Takes later writes out of the reports, and says whether it could. Repair may have brought one to a replica first. It is
    /// likelier that a replica has been told of an earlier removal, so none is undone unless it has taken the write's own units.
    fn sift(&mut self, sequels: &Sequels, key: &Key, id: Id) -> bool {
        if let Some(known) = self.known.as_mut().filter(|it| **it != self.own) {
            let has_a_later_removal = self.new_units.without(&known.ended()) != self.new_units;
            match sequels.sift(key, id, &known.beyond(&self.own)) {
                Some(news) if !news.had_endings || has_a_later_removal => {
                    *known = self.own.merge(&news.row)
                }
                _ => return false,
            }
        }
        true
    }
}
