//! A **ballot**: the first round of every read. It has one poll, one question and one answer for all its keys, which have the same owners.
//!
//! An entry that is itself an owner sends the digests of its own rows, and a replica answers with one vote and the rows that differ.
//! A cart whose copies agree is then shown as it is. Only the others become a [`Reading`] each.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Dot, PageCursor, Row};
use cartwheel_ring::{Key, NodeId, Owners, Partition, Space};
use smallvec::SmallVec;

use super::canvass::{Canvass, Lack, Manner};
use super::pushing::{self, Unsettled};
use super::quorum::{Support, Verdict};
use super::receipts::Tips;
use super::{Reading, page, settled, unshared};
use crate::expiry::{self, Clearance};
use crate::idempotency::{self, IdempotencyId, Receipt};
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::items::{Answers, Asked, Copies, Question, Tenure};
use crate::serve::{self, Standing, ToReplica, Turn, Wake};
use crate::store::{Digest, Page, PageStart, Parcel};
use crate::{Found, Level, Read};

/// A question fits one datagram.
const QUESTION_BYTES: usize = 1040;
const BYTES_PER_KEY: usize = 28;
const BYTES_PER_TIP: usize = 6;
/// And its answer fits a few, even if every row differs from this node's.
const OWN_ROWS_BYTES: usize = 12 << 10;

pub(crate) struct Ballot {
    pub canvass: Canvass,
    subjects: Vec<Subject>,
    particulars: Option<Box<Particulars>>,
    /// The life of this node's disk.
    run: Id,
    answers: SmallVec<[Answer; 2]>,
    /// Not if its key has been left out of an earlier one.
    pub takes_patches: bool,
}

/// One key of a ballot.
#[derive(Clone)]
pub(crate) struct Subject {
    /// As it is sent.
    key: Key,
    pub partition: Partition,
    /// The largest copy that any of its readers has memory for.
    pub max_bytes: usize,
    own: Option<Glimpse>,
    /// Of the receipts in this node's row, even if that may not answer.
    tips: Option<Tips>,
    /// That was not pushed, since W owners were known to have it. The store may have forgotten so by the time that the answer comes.
    was_settled: bool,
    /// Some answer has a page for it.
    has_news: bool,
    pub setback: Option<Setback>,
}

/// Why a ballot has not kept some replica's copy of a key.
#[derive(Clone, Copy)]
pub(crate) enum Setback {
    /// It has so many bytes.
    TooLarge(usize),
    /// It would have delayed the other keys, or was a patch of a row that this node lacks.
    LeftOut,
}

/// This node's copy, as the ballot began.
#[derive(Clone)]
pub(super) struct Glimpse {
    pub page: Page,
    pub row: Arc<Row>,
    digest: Digest,
}

impl Glimpse {
    /// `None` if that takes more than a merge: receipts that only one has must be compared first.
    fn merged_with(&self, others: &[Row]) -> Option<(Bytes, Arc<Row>)> {
        let mut row = self.row.clone();
        for other in others {
            let (mine, theirs) = (row.receipts(), other.receipts());
            (mine.includes(theirs) || theirs.includes(mine)).then_some(())?;
            if !row.has_merged(other) {
                unshared::merge_in(Arc::make_mut(&mut row), other)?;
            }
        }
        Some(match Arc::ptr_eq(&row, &self.row) {
            true => (self.page.row.clone(), row),
            false => (row.encode().into(), row),
        })
    }

    /// Merges a later copy into this node's, unless that takes more receipts than it came with, or the device. Says whether it has.
    pub fn mend(&self, turn: &mut Turn, name: &Key, (page, row): (&Page, &Row)) -> bool {
        let parcel = Parcel {
            receipts: page.receipts.clone(),
            ..Parcel::bare(name.clone(), page.row.clone())
        };
        let is_mended = turn.has_receipts_for(&parcel, row).is_ok_and(|it| it)
            && turn.has_disk()
            && turn.store.has_room()
            && turn.keep(&parcel, row).is_ok();
        turn.counters.read_repairs += u64::from(is_mended);
        is_mended
    }
}

/// What only a ballot with one key can ask for.
#[derive(Clone)]
pub(crate) struct Particulars {
    pub from: Dot,
    /// The dead versions of an object that an earlier attempt learnt of.
    pub known_dead: Row,
    /// The versions that the answer would leave out. A replica that filled its page with them would leave the answer empty.
    pub unwanted: Row,
    /// The idempotency keys whose receipts it seeks, and those that this node has.
    pub sought: Vec<IdempotencyId>,
    pub attempts: Vec<Receipt>,
}

impl Particulars {
    pub fn new(page: &PageCursor, known_dead: &Row, sought: Option<IdempotencyId>) -> Self {
        Self {
            from: page.from,
            known_dead: known_dead.clone(),
            unwanted: known_dead.merge(&page.shown()),
            sought: Vec::from_iter(sought),
            attempts: Vec::new(),
        }
    }
}

/// What one replica has shown. It has this node's copy of any key for which it has sent no page.
pub(super) struct Answer {
    pub node: NodeId,
    pub is_fit: bool,
    /// It is fit to answer, or a holder.
    pub is_wanted: bool,
    pub has_moved_in: bool,
    /// In the order of their places.
    pages: Vec<(u8, Page)>,
}

impl Answer {
    fn page_at(&self, place: usize) -> Option<&Page> {
        let at = (self.pages).binary_search_by_key(&place, |(it, _)| usize::from(*it));
        Some(&self.pages[at.ok()?].1)
    }

    fn repeats(&self, earlier: &Self) -> bool {
        let gist = |it: &Self| (it.node, it.is_fit, it.is_wanted, it.pages.len());
        let mut pages = self.pages.iter().zip(&earlier.pages);
        gist(self) == gist(earlier) && pages.all(|(a, b)| a.0 == b.0 && a.1.row == b.1.row)
    }
}

impl Subject {
    /// It has this node's copy if that may answer. One that is cold is asked for later, like any other owner's.
    pub fn new(
        turn: &mut Turn,
        key: &Key,
        max_bytes: usize,
        mut particulars: Option<&mut Particulars>,
    ) -> Self {
        let partition = turn.partition_of(key);
        let key = &match key.space() == Space::Cart && turn.settings.level >= Level::V13 {
            true => turn.store.nameless(key),
            false => key.clone(),
        };
        let (state, mut setback) = (turn.partitions.of(partition), None);
        let is_owner = state.is_owner;
        let may_answer = is_owner
            && state.readiness > Readiness::WriteOnly
            && !turn.may_be_reverted
            && !turn.store.has_unsynced_expiry(key);
        let glimpse = || {
            let slot = turn.store.slot(key).ok()?;
            let (encoded, row, digest) = (slot.encoded(), slot.row().clone(), slot.digest());
            let page = match &mut particulars {
                Some(it) => {
                    it.attempts = turn.attempts_under(partition, &it.sought).ok()?;
                    let (from, unwanted) = (it.from, &it.unwanted);
                    turn.page(key, PageStart { from, unwanted }).ok()?
                }
                None => Page {
                    row: encoded,
                    receipts: turn.store.unsynced_receipts(key),
                    ..Page::default()
                },
            };
            setback = too_large(&page, max_bytes);
            setback.is_none().then_some(Glimpse { page, row, digest })
        };
        let own = may_answer.then(glimpse).flatten();
        let tips = match &own {
            Some(own) => Tips::of(own.row.receipts()),
            // The voters' copies of a row that is being written may differ, and this node must then keep both.
            None if is_owner && turn.store.has_recent_receipts(key) => {
                (turn.store.receipt_dots(key).ok()).and_then(|it| Tips::of(&it))
            }
            None => None,
        };
        Self {
            own,
            tips,
            key: key.clone(),
            partition,
            max_bytes,
            was_settled: false,
            has_news: false,
            setback,
        }
    }

    pub fn has_own_copy(&self) -> bool {
        self.own.is_some()
    }

    /// The receipts for the context of a plain answer, whose row is that of all the `pages`, or else this node's. `None` if some
    /// would have to be fetched, compared or shared.
    fn records(
        &self,
        turn: &mut Turn,
        terms: &Terms,
        pages: &[&Page],
        found: &Found,
    ) -> Option<Bytes> {
        let (row, own) = (&*found.decoded, self.own.as_ref());
        if !terms.has_safe_copies {
            let own = own.filter(|it| pages.iter().all(|page| page.row == it.page.row))?;
            let everywhere = match terms.takes_w_for_safe {
                true => turn.partitions.everywhere.on_w_through(self.partition),
                false => turn.partitions.everywhere.through(self.partition),
            };
            let records =
                (turn.store).receipts_for_context(&self.key, (row, own.digest), everywhere);
            return records.ok();
        }
        let mut exposed = pages.iter().copied().chain(own.map(|it| &it.page));
        let is_same = own.is_none_or(|it| it.row.receipts() == row.receipts());
        if is_same && exposed.clone().all(|it| it.receipts.is_empty()) {
            return Some(Bytes::new());
        }
        let mut all = exposed.next()?.receipts.clone();
        exposed.for_each(|it| all.add(it.receipts.clone()));
        if let Some(own) = own.filter(|_| !is_same) {
            let lacked = row.receipts().without(own.row.receipts());
            (row.receipts().includes(own.row.receipts())
                && all.dots().includes(&lacked)
                && !all.overflow_a_context(row, &lacked))
            .then_some(())?;
        }
        Some(idempotency::for_context(all.values().iter(), row, true))
    }

    /// The share of a ballot that it takes, of [`Ballot::ROOM`].
    pub fn weight(&self) -> usize {
        let tips = self.tips.as_ref().map_or(0, Tips::count);
        let bytes = self.own.as_ref().map_or(0, |it| it.page.row.len());
        let in_question = BYTES_PER_KEY + BYTES_PER_TIP * tips;
        in_question.max(bytes * QUESTION_BYTES / OWN_ROWS_BYTES)
    }
}

fn too_large(page: &Page, max_bytes: usize) -> Option<Setback> {
    (page.bytes() > max_bytes).then(|| Setback::TooLarge(page.bytes()))
}

impl Ballot {
    pub const ROOM: usize = QUESTION_BYTES;

    /// The `subjects` must have these owners, and this node the same [seat](Turn::seat) in all. It must have its own copy of all or none.
    pub fn new(
        turn: &mut Turn,
        id: Id,
        (manner, owners): (Manner, Owners),
        (subjects, particulars): (Vec<Subject>, Option<Box<Particulars>>),
        clearance: Option<Clearance>,
    ) -> Self {
        let partitions = Vec::from_iter(subjects.iter().map(|it| it.partition));
        let mut canvass = Canvass::new(turn, id, manner, (owners, &partitions), clearance);
        if subjects[0].has_own_copy() {
            canvass.count(turn.me, 0, &turn.vote(partitions[0]));
        }
        Self {
            canvass,
            subjects,
            particulars,
            run: turn.run,
            answers: SmallVec::new(),
            takes_patches: turn.peers.patches.has_room(),
        }
    }

    /// Has this node's copies at these places go ahead of its question, if that is likely to spare them a second round.
    pub fn push(&mut self, turn: &Turn, places: impl Iterator<Item = usize>) {
        let poll = &mut self.canvass.poll;
        let returned = |it: &NodeId| pushing::returned(turn, *it, poll.has_holders());
        let returned = poll.owners.iter().filter_map(returned).min();
        let Some(returned) = returned.filter(|_| poll.readiness(turn.me) == Readiness::Quorum)
        else {
            return;
        };
        for place in places {
            let subject = &mut self.subjects[place];
            subject.was_settled = (subject.own.as_ref())
                .is_some_and(|it| settled::is_settled(turn, subject.partition, it.digest));
            let settled = (turn.partitions.everywhere).on_w_through(subject.partition);
            if let Some(Glimpse { page, row, digest }) = &subject.own
                && subject.key.space() == Space::Cart
                && !page.row.is_empty()
                && !subject.was_settled
                && !settled.is_some_and(|batch| {
                    (turn.peers.pushed).has_left_alone(
                        turn.store.id_of(&subject.key),
                        batch,
                        returned,
                    )
                })
            {
                poll.ahead.push(Unsettled {
                    key: subject.key.clone(),
                    encoded: page.row.clone(),
                    row: row.clone(),
                    digest: *digest,
                });
            }
        }
    }

    /// All that it has heard of one key, as a ballot that goes on under `id`.
    pub fn only(&self, id: Id, place: usize) -> Self {
        let subject = self.subjects[place].clone();
        let answers = self.answers.iter().map(|it| Answer {
            pages: Vec::from_iter(it.page_at(place).map(|page| (0, page.clone()))),
            ..*it
        });
        Self {
            canvass: (self.canvass).with(self.canvass.poll.only(id, subject.partition)),
            subjects: vec![subject],
            particulars: self.particulars.clone(),
            run: self.run,
            answers: answers.collect(),
            takes_patches: self.takes_patches,
        }
    }

    pub fn subjects(&self) -> &[Subject] {
        &self.subjects
    }

    pub fn hear(&mut self, turn: &mut Turn, node: NodeId, round: u16, reply: serve::Reply) {
        let (canvass, subjects) = (&mut self.canvass, &mut self.subjects);
        canvass.note_reply(turn.now);
        let Some(mut answers) = Answers::of(reply).filter(|_| canvass.poll.has_turned_to(node))
        else {
            canvass.poll.hear(node, round, None);
            return;
        };
        canvass.witnessed(turn, node, answers.witness);
        let (vote, shown) = (answers.vote, answers.pages.len() + answers.left_out.len());
        let is_fit = vote.readiness > Readiness::WriteOnly;
        let is_wanted = is_fit || canvass.poll.is_holder(node);
        if is_wanted && !subjects[0].has_own_copy() && shown < subjects.len() {
            canvass.poll.hear(node, round, None);
            return;
        }
        for place in answers.left_out {
            if let Some(subject) = subjects.get_mut(usize::from(place)) {
                subject.setback.get_or_insert(Setback::LeftOut);
            }
        }
        answers.pages.retain(|(place, page)| {
            subjects.get_mut(usize::from(*place)).is_some_and(|it| {
                it.has_news = true;
                it.setback = too_large(page, it.max_bytes).or(it.setback);
                it.setback.is_none()
            })
        });
        if vote.readiness < Readiness::Quorum && canvass.poll.owners.contains(&node) {
            turn.peers.found_catching_up(node);
        }
        canvass.is_mixed |= answers.is_mixed;
        canvass.count(node, round, &vote);
        let answer = Answer {
            node,
            is_fit,
            is_wanted,
            has_moved_in: vote.tenure == Tenure::MovedIn,
            pages: answers.pages,
        };
        if !self.answers.iter().any(|it| answer.repeats(it)) {
            self.answers.push(answer);
        }
    }

    pub fn advance(
        &mut self,
        turn: &mut Turn,
        (support, lack): (Support, Lack),
        wake: &mut Wake,
    ) -> Verdict {
        let (manner, level) = (self.canvass.manner, turn.settings.level);
        let particulars = self.particulars.as_deref();
        let asked = |it: &Subject| Asked {
            key: it.key.clone(),
            have: it.own.as_ref().map(|own| own.digest),
            tips: it.tips.clone(),
        };
        let question = |is_holder: bool| {
            let sought = particulars.map_or(&[][..], |it| &it.sought);
            let question = Question {
                keys: self.subjects.iter().map(asked).collect(),
                start: particulars.map(|it| Box::new((it.from, it.unwanted.clone()))),
                copies: match is_holder || manner.or_any_copy {
                    _ if !sought.is_empty() => Copies::AnyWithAttempts(sought.to_vec()),
                    true => Copies::Any,
                    false => Copies::Fit,
                },
                evidence: manner.evidence,
                takes_patches: self.takes_patches,
            };
            match level >= Level::V13 {
                true => ToReplica::Question(question),
                false => ToReplica::Ask(question.into_ask()),
            }
        };
        let state = (support, lack, self.subjects.len());
        self.canvass.advance(turn, state, wake, &question)
    }

    /// The other nodes that answered, unless it made a detour around owners that are catching up.
    pub fn direct_sources(&self, me: NodeId) -> impl Iterator<Item = NodeId> {
        let others = self.answers.iter().filter(move |it| it.node != me);
        let is_direct = others.clone().all(|it| it.is_fit);
        others.filter(move |_| is_direct).map(|it| it.node)
    }

    /// What its verdict allows of [plain answers](Self::plain), if any.
    pub fn terms(&self, turn: &Turn, verdict: Verdict) -> Option<Terms> {
        let (poll, is_degraded) = (&self.canvass.poll, verdict == Verdict::Degraded);
        let is_passed_over =
            |it: &Answer| !it.is_fit && (!it.is_wanted || poll.owners.contains(&it.node));
        let is_far = |it: &Answer| it.is_fit && turn.view.dc_of(it.node) != turn.dc;
        let is_prompt = |it: &NodeId| turn.peers.link(*it) == Standing::Prompt;
        let is_plain = (verdict == Verdict::Answer
            || is_degraded && !self.answers.iter().any(is_passed_over))
            && self.particulars.is_none()
            && self.canvass.manner.evidence == crate::Evidence::None
            && self.run == turn.run;
        is_plain.then(|| Terms {
            voters: poll.voters().filter(|_| is_degraded).collect(),
            is_degraded,
            is_without_vote: !is_degraded
                && turn.settings.level >= Level::V13
                && poll.owners.contains(&turn.me)
                && poll.readiness(turn.me) < Readiness::Quorum
                && poll.voters().count() + 1 == poll.owners.len(),
            leaves_voter_to_pulls: !is_degraded
                && poll.voters().count() == 2
                && matches!(&self.answers[..], [it] if poll.readiness(it.node) == Readiness::Quorum)
                && poll.readiness(turn.me) == Readiness::Quorum
                && turn.is_being_pulled(&poll.owners, poll.has_holders()),
            takes_w_for_safe: !is_degraded
                && super::sharing::are_two_most(turn)
                && turn.settings.w > 1
                && (poll.owners.iter()).all(|it| *it == turn.me || turn.view.dc_of(*it) != turn.dc),
            has_safe_copies: !is_degraded
                && super::sharing::are_two_most(turn)
                && poll.voters().nth(1).is_some()
                && (self.answers.iter().any(is_far) || poll.owners.iter().all(is_prompt)),
        })
    }

    /// The answer for a cart that needs no merge and no further round, with the other copies that expiry must know of.
    /// A reader that `only_shows` it gets no context. If only this node's copy is behind, that is mended here, under the key's `name`.
    pub fn plain(
        &self,
        turn: &mut Turn,
        terms: &Terms,
        (place, name): (usize, &Key),
        only_shows: bool,
    ) -> Option<(Box<Found>, Vec<Row>)> {
        let Subject {
            key,
            own,
            partition,
            ..
        } = &self.subjects[place];
        let mut pages = SmallVec::<[&Page; 2]>::new();
        let mut is_own_shown = false;
        let answers = self.answers.iter().filter(|it| it.is_wanted);
        for answer in answers.take_while(|_| self.subjects[place].has_news) {
            match answer.page_at(place) {
                Some(page) if page.row.is_empty() && !answer.is_fit => {}
                Some(page) if answer.is_fit || only_shows => pages.push(page),
                Some(_) => return None,
                None => is_own_shown = true,
            }
        }
        let (mut others, mut records) = (Vec::new(), None);
        let is_unshared = terms.is_without_vote
            && (pages.iter()).any(|it| is_own_shown || it.row != pages[0].row);
        let (encoded, row, is_everywhere) = match (own, &pages[..]) {
            (Some(own), []) => (own.page.row.clone(), own.row.clone(), None),
            _ if is_unshared => {
                let own = own.as_ref().map(|it| &*it.row);
                let (encoded, row, lone) = unshared::merge(turn, name, &pages, own)?;
                (row.receipts().is_empty() || terms.has_safe_copies).then_some(())?;
                records = Some(lone);
                (encoded, row, Some(false))
            }
            (None, [first, rest @ ..]) if rest.iter().all(|it| it.row == first.row) => {
                let row = Arc::new(Row::decode(&first.row).ok()?);
                (first.row.clone(), row, Some(first.is_everywhere))
            }
            (Some(own), [page])
                if terms.leaves_voter_to_pulls
                    && (own.row.receipts().is_empty() || turn.settings.w > 1)
                    && turn.votes_in(*partition)
                    && !turn.store.has_unsynced_expiry(key)
                    && (self.subjects[place].was_settled
                        || settled::is_settled(turn, *partition, own.digest)) =>
            {
                let (encoded, row);
                (encoded, row, others) = settled::merge(turn, name, own, page)?;
                (encoded, row, Some(false))
            }
            // What the others have beyond this node's copy was mostly on its way, and has come by now.
            (Some(own), [first, rest @ ..]) if !turn.store.has_unsynced_expiry(key) => {
                let slot = turn.store.slot(key).ok()?;
                let (encoded, now) = (slot.encoded(), slot.row().clone());
                let votes = self.canvass.poll.readiness(turn.me) == Readiness::Quorum
                    && turn.votes_in(*partition);
                if only_shows {
                    for page in pages.iter().filter(|it| it.row != encoded) {
                        others.push(Row::decode(&page.row).ok()?);
                    }
                    others.extend(is_own_shown.then(|| Row::clone(&own.row)));
                }
                // A voter lets go of no row, so this one only grows.
                if only_shows && votes && others.iter().all(|it| now.has_merged(it)) {
                    // What it has gained since may be an edit whose cause was saved after the others had answered.
                    let (encoded, row) = match pages.iter().any(|it| it.row == encoded) {
                        true => (encoded, now),
                        false => own.merged_with(&others)?,
                    };
                    if !is_own_shown && expiry::is_involved(&row) {
                        others.push(Row::clone(&own.row));
                    }
                    (encoded, row, Some(false))
                } else {
                    // A context must not have what one disk alone has shown.
                    (!is_own_shown && rest.iter().all(|it| it.row == first.row)).then_some(())?;
                    let is_beyond = |row: &Arc<Row>| row.has_merged(&own.row);
                    let row = match others.pop() {
                        Some(row) => Some(Arc::new(row)).filter(is_beyond),
                        None if first.row == encoded => Some(now.clone()).filter(is_beyond),
                        None => {
                            (turn.peers.patches).decode_beyond(key, first, (&own.row, own.digest))
                        }
                    }?;
                    others.clear();
                    if only_shows || !(Arc::ptr_eq(&row, &now) || now.covers(&row)) {
                        // Otherwise the row could not change in place.
                        drop(now);
                        (votes && own.mend(turn, name, (first, &row))).then_some(())?;
                        if expiry::is_involved(&row) {
                            others = vec![Row::clone(&own.row), Row::clone(&row)];
                        }
                    }
                    (first.row.clone(), row, Some(false))
                }
            }
            _ => return None,
        };
        if !only_shows {
            let may_be_spent = row.run_count() > Row::FEW_RUNS
                && is_everywhere.unwrap_or_else(|| turn.is_everywhere(key, &encoded));
            (!may_be_spent).then_some(())?;
        }
        let has_receipts = !only_shows && !row.receipts().is_empty();
        let mut found = Box::new(page::of_cart(encoded, row, terms.is_degraded));
        if has_receipts {
            found.records =
                records.or_else(|| self.subjects[place].records(turn, terms, &pages, &found))?;
        }
        if terms.is_degraded || is_unshared {
            idempotency::mark_as_degraded(&mut found.records);
            found.voters = terms.voters.clone();
        }
        Some((found, others))
    }

    /// One key's copies so far, merged. Its further replies come under `id`. `None` if one cannot be decoded.
    pub fn reading(&self, turn: &mut Turn, id: Id, place: usize, read: Read) -> Option<Reading> {
        let Subject { key, own, .. } = &self.subjects[place];
        let mut reading = Reading::new(read, self.canvass.narrowed(id), &self.particulars);
        if let Some(Glimpse { page, row, digest }) = own {
            let mut page = page.clone();
            page.is_everywhere |= self.run == turn.run && turn.is_everywhere(key, &page.row);
            reading.take_own(turn.me, page, row.clone(), *digest);
            reading.was_own_settled = self.run == turn.run && self.subjects[place].was_settled;
        }
        for answer in &self.answers {
            reading.take(turn, answer, answer.page_at(place).cloned())?;
        }
        Some(reading)
    }
}

/// What all the plain answers of a ballot have in common.
pub(crate) struct Terms {
    is_degraded: bool,
    /// This node is an owner, and the only one that has not voted.
    is_without_vote: bool,
    /// This node and one other have voted, and that is not to be mended if it is behind.
    leaves_voter_to_pulls: bool,
    voters: SmallVec<[NodeId; 2]>,
    /// Receipts that all copies have are on most owners, and not known to be on one side of a cut.
    has_safe_copies: bool,
    /// The same goes for those that W owners are known to have, though this node has answered alone.
    takes_w_for_safe: bool,
}
