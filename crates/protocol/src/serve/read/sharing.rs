//! A read's further rounds, for what too few replicas have. Most reads find no such thing, and few need more than one.
//!
//! 1. It **fetches** the values of the [receipts](super::receipts) that it needs, unless they came with the answers.
//! 2. If each copy has receipts that another lacks, there may be twins that no replica knows of. The read finds those itself
//!    if it has both sides' values. Otherwise it has a replica with the many **compare** them with the few. After a long split
//!    even those are many, and it takes these two steps for one **page** of them at a time.
//! 3. It **shares** with the owners:
//!    - the receipts, if it is to show more writes from one disk than its context can name;
//!    - the row, if fewer than W replicas have shown some dead dots, and fewer than W some others. They may be the halves of
//!      one request, and the reader's next write will repeat only the dead ones. On a hot cart nearly every read finds that. So a
//!      voter that has shown its row gets only what that lacks, and the other owners get the whole row only if those are late.
//!
//! An owner replies once it has these in memory, unless a crash would erase more receipts than a context can name. Any write that it
//! confirms later is behind them.
//!
//! A read that cannot finish all this is degraded. A degraded read takes the first two steps, among the replicas that have answered it.
//! One that then does not reply is **mute**. Its copy is **left out** unless it has been compared, since each copy is right by itself.

use bytes::Bytes;
use cartwheel_causal::{Dots, Row};
use cartwheel_ring::{NodeId, Space};
use smallvec::SmallVec;

use super::levelling::{Leg, MANY};
use super::receipts::{Compared, Differences, Held, MAX_FETCHED};
use super::{Answered, Reading, settled};
use crate::idempotency::carrying::MOST_CARRIED;
use crate::idempotency::{self, Receipts};
use crate::readiness::Readiness;
use crate::serve::{
    self, Duty, Life, Peers, Request, Shared, Standing, Tag, ToReplica, Turn, Waiter, Wake,
};
use crate::store::{Page, Parcel};
use crate::timing::read::{
    DEGRADE_AFTER, READINESS_PATIENCE, SHARING_PATIENCE, SLOW_REPLY_PATIENCE,
};
use crate::timing::serve::ASK_AGAIN_AFTER;
use crate::{Found, Refusal, Time};

/// Beyond so many values, a read forgets each page once it is compared.
const MOST_KEPT: usize = 8 * MAX_FETCHED as usize;

/// One request, to several nodes, of which some number must do as it asks.
#[derive(Clone)]
pub(super) struct Round {
    stage: Stage,
    /// Tells its replies from those of the read's other rounds.
    tag: u16,
    request: ToReplica,
    /// Of the request or its reply, whichever is larger.
    bytes: usize,
    began: Time,
    awaited: SmallVec<[Awaited; 3]>,
    /// How many more.
    needed: usize,
}

#[derive(Clone)]
struct Awaited {
    node: NodeId,
    /// What it is sent in place of the round's request, and the size of that.
    shorter: Option<(ToReplica, usize)>,
    /// Its life when it was asked.
    asked: Option<Life>,
    /// It has replied that it cannot do it just now, and is left alone until then.
    rests_until: Option<Time>,
}

#[derive(Clone, Copy, Default, PartialEq, Eq)]
enum Stage {
    #[default]
    Polling,
    Fetching,
    Comparing,
    Sharing,
}

/// The copies may have twins that the read cannot find.
struct Uncompared;

/// What a read knows of receipts, and how far its further rounds have got.
#[derive(Clone, Default)]
pub(super) struct Sharing {
    stage: Stage,
    round: Option<Box<Round>>,
    pub is_degraded: bool,
    /// The values at hand.
    pub receipts: Receipts,
    /// Those that may be on fewer than two disks.
    exposed: Dots,
    /// Those that a replica must have, for its comparison to count.
    rivals: Option<Box<Dots>>,
    aliases: Row,
    /// Those that a replica was given to compare, and all that it then had.
    compared: Option<Box<[Dots; 2]>>,
    rounds: u8,
    /// Each with the stage in which it did not reply.
    mute: Vec<(NodeId, Stage)>,
    /// Whether it shares the row, and the owners that have taken it.
    shares_row: bool,
    pub mended: SmallVec<[NodeId; 2]>,
}

impl Sharing {
    /// For a read that has ended with the `earlier` receipts, and takes in a copy with the `later`. It goes through its further
    /// rounds again if those may be twins.
    pub fn resume(&mut self, is_degraded: bool, earlier: &Dots, later: &Dots) {
        let has_compared = self.compared().finds_all_twins(earlier, later);
        (self.is_degraded, self.round) = (is_degraded, None);
        self.stage = match has_compared {
            true => Stage::Sharing,
            false => Stage::Polling,
        };
    }

    fn compared(&self) -> Compared<'_> {
        Compared {
            at_hand: self.receipts.dots(),
            by_replica: self.compared.as_deref(),
        }
    }

    fn is_mute(&self, node: NodeId) -> bool {
        self.mute.iter().any(|(it, _)| *it == node)
    }

    /// For a degraded read, which goes on among the other replicas.
    fn give_up_on(&mut self, round: &Round) {
        (self.mute).extend(round.awaited.iter().map(|it| (it.node, round.stage)));
        if round.stage == Stage::Comparing {
            (self.stage, self.compared) = (Stage::Polling, None);
        }
    }

    /// The next of the receipts that are to be compared, of those that can be had.
    fn page(&self, shown: &[Shown], Differences { extra, rivals, .. }: &Differences) -> Dots {
        if extra.is_empty() {
            return Dots::default();
        }
        let at_hand = self.receipts.dots();
        let rest = match self.compared.as_deref() {
            _ if at_hand.includes(rivals) => extra.without(&at_hand),
            Some([given, had]) if had.includes(rivals) => extra.without(given),
            _ => extra.clone(),
        };
        let sources = shown.iter().filter(|it| !self.is_mute(it.node));
        let available = sources.fold(at_hand, |all, it| all.or(it.row.receipts()));
        rest.and(&available).lowest(MAX_FETCHED)
    }

    fn note_compared(&mut self, given: Dots, had: Dots) {
        if self.receipts.values().len() > MOST_KEPT {
            let kept = self.receipts.dots().without(&given);
            self.receipts = self.receipts.only(&kept);
        }
        self.compared = Some(Box::new(match self.compared.take().as_deref() {
            Some([earlier, had_then]) if self.rivals.iter().all(|it| had_then.includes(it)) => {
                [earlier.or(&given), had_then.or(&given).and(&had)]
            }
            _ => [given, had],
        }));
    }

    pub fn take_receipts(&mut self, page: &mut Page) {
        if !page.receipts.is_empty() {
            self.exposed = self.exposed.or(&page.receipts.dots());
            self.receipts.add(std::mem::take(&mut page.receipts));
        }
    }

    /// Even those that the read has shared may be on one disk, and otherwise only in memory.
    pub fn for_context(&self, shown: &Row) -> Bytes {
        if self.exposed.is_empty() {
            return Bytes::new();
        }
        let exposed = (self.receipts.values().iter()).filter(|it| self.exposed.contains(it.dot));
        idempotency::for_context(exposed, shown, true)
    }
}

/// One replica's answer to the read.
struct Shown {
    node: NodeId,
    votes: bool,
    /// It is a fallback's, and no answer by itself.
    is_hint: bool,
    is_everywhere: bool,
    row: Row,
}

impl Shown {
    fn held(&self) -> Held<'_> {
        Held {
            dots: self.row.receipts(),
            is_hint: self.is_hint,
            is_everywhere: self.is_everywhere,
        }
    }
}

impl Reading {
    /// Goes on with a read that has its quorum. Returns the outcome, once there is one.
    pub(super) fn conclude(
        &mut self,
        turn: &mut Turn,
        wake: &mut Wake,
    ) -> Option<Result<Found, Refusal>> {
        if self.sharing.is_degraded {
            return self.conclude_degraded(turn, wake);
        }
        let round = match self.sharing.round.take() {
            Some(round) if round.needed > 0 => Ok(Some(round)),
            _ => self.next_round(turn),
        };
        let mut round = match round {
            Ok(None) => return Some(Ok(self.finish(turn, false))),
            Ok(Some(round)) if !self.must_give_up(turn, &round) => round,
            _ => {
                turn.counters.reads_not_shared += 1;
                self.sharing.stage = Stage::Polling;
                return match self.read.strict {
                    true => Some(Err(Refusal::OnlyDegraded)),
                    false => self.conclude_degraded(turn, wake),
                };
            }
        };
        round.send_due(turn.peers, self.canvass.poll.waiter(), turn.now);
        self.sharing.round = Some(round);
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    /// Goes on with a read that has settled for a degraded answer.
    pub(super) fn conclude_degraded(
        &mut self,
        turn: &mut Turn,
        wake: &mut Wake,
    ) -> Option<Result<Found, Refusal>> {
        self.sharing.is_degraded = true;
        let round = match self.sharing.round.take() {
            Some(round) if self.is_worth_waiting_for(turn, &round) => Some(round),
            round => {
                if let Some(round) = round.filter(|it| it.needed > 0) {
                    round.end(turn.peers, self.canvass.poll.waiter());
                    self.sharing.give_up_on(&round);
                }
                self.next_round(turn).unwrap_or(None)
            }
        };
        let Some(mut round) = round else {
            return Some(Ok(self.finish(turn, true)));
        };
        round.send_due(turn.peers, self.canvass.poll.waiter(), turn.now);
        self.sharing.round = Some(round);
        wake.by(turn.now + ASK_AGAIN_AFTER);
        None
    }

    /// For a degraded read. One that takes any copy has a write waiting behind it.
    fn is_worth_waiting_for(&self, turn: &Turn, round: &Round) -> bool {
        let is_hopeful = |it: &Awaited| it.is_prompt(turn.peers);
        let patience = match !self.read.or_any_copy && round.awaited.iter().any(is_hopeful) {
            true => DEGRADE_AFTER,
            false => SHARING_PATIENCE,
        };
        round.needed > 0 && turn.now - round.began < patience
    }

    /// As in the first round, a read waits for nodes that are only slow, and a strict one for any that may be.
    fn must_give_up(&self, turn: &Turn, round: &Round) -> bool {
        let waits_for_the_silent = self.read.strict && !self.read.trusts_clocks;
        let is_hopeful = |it: &&Awaited| {
            turn.peers.may_yet_serve(it.node)
                && (waits_for_the_silent || turn.peers.link(it.node) != Standing::Silent)
                && (it.rests_until.is_none() || turn.now - round.began < READINESS_PATIENCE)
        };
        round.awaited.iter().filter(is_hopeful).count() < round.needed
            || (!self.read.strict && turn.now - round.began >= SLOW_REPLY_PATIENCE)
    }

    /// Goes on to the next stage that has anything to do.
    fn next_round(&mut self, turn: &mut Turn) -> Result<Option<Box<Round>>, Uncompared> {
        let Some(merged) = self.merged.clone() else {
            return Ok(None);
        };
        let copies = self.answered.iter().filter_map(|it| it.copy.or(it.hints));
        let is_near = |it: &Answered| turn.view.dc_of(it.node) == turn.dc;
        let is_missing = |it: &NodeId| turn.peers.link(*it) != Standing::Prompt;
        // The reader may go on to the other side of a cut from all of these copies.
        let may_be_cut_off = self.sharing.is_degraded
            || !are_two_most(turn)
            || (!merged.receipts().is_empty()
                && self.answered.iter().all(is_near)
                && self.canvass.poll.owners.iter().any(is_missing));
        let is_alone = may_be_cut_off || copies.count() < self.canvass.poll.owners.len().min(2);
        let needs_receipts = is_alone || self.read.with_receipts;
        if self.copies.len() == 1 && (!needs_receipts || merged.receipts().is_empty()) {
            return Ok(None);
        }
        // No write can be built on a read that gives no context, so half of a request can go no further.
        if self.read.only_shows && merged.receipts().is_empty() {
            return Ok(None);
        }
        let shown = self.shown();
        let held = SmallVec::<[_; 3]>::from_iter(shown.iter().map(Shown::held));
        let differences = Differences::between(&held, may_be_cut_off);
        let is_in_part =
            !self.sharing.is_degraded && !self.is_resumed && self.is_in_part(turn, &merged, &shown);
        let page = self.sharing.page(&shown, &differences);
        let (mut stage, mut round) = (self.sharing.stage, None);
        while round.is_none() {
            (stage, round) = match stage {
                // A write waits behind it, and replaces what any copy has.
                Stage::Polling if differences.take_several_pages() && self.read.or_any_copy => {
                    return Err(Uncompared);
                }
                Stage::Polling => {
                    let mut others = differences.wanted(is_in_part).without(&page);
                    if self.read.with_receipts {
                        others = others.or(&merged.receipts().latest(MOST_CARRIED));
                    }
                    // Those would take the room of the page's own in a reply.
                    let wanted = page.or(&others.without(&differences.extra));
                    if self.only_fills_a_context() {
                        (self.sharing.receipts)
                            .add(turn.store.heard_receipts(&self.read.key, &wanted));
                    }
                    (Stage::Fetching, self.fetch(turn, &shown, &wanted))
                }
                Stage::Fetching => match self.fetch(turn, &shown, &page) {
                    Some(round) => (Stage::Fetching, Some(round)),
                    None => (
                        Stage::Comparing,
                        self.compare(turn, &shown, &differences, &page),
                    ),
                },
                Stage::Comparing if !page.is_empty() => (Stage::Fetching, None),
                Stage::Comparing if !self.sharing.is_degraded => {
                    let round = self.share(turn, &merged, &shown, &differences, is_in_part);
                    turn.counters.reads_shared += u64::from(round.is_some());
                    self.sharing.shares_row = is_in_part;
                    (Stage::Sharing, round)
                }
                _ => break,
            };
        }
        let sharing = &mut self.sharing;
        (sharing.stage, sharing.exposed) = (stage, sharing.exposed.or(&differences.lone));
        sharing.rivals = (stage == Stage::Comparing).then(|| differences.rivals.into());
        sharing.rounds = sharing.rounds.wrapping_add(1);
        let tag = u16::MAX - u16::from(sharing.rounds);
        Ok(round.map(|round| {
            Box::new(Round {
                stage,
                tag,
                ..round
            })
        }))
    }

    /// Whether it has another node's copy and no other, so that it compares no receipts.
    fn only_fills_a_context(&self) -> bool {
        self.own.is_none() && self.copies.len() == 1 && !self.read.with_receipts
    }

    /// The receipts that are too many for each read to move for itself, and whether this one would have to.
    pub fn legs(&self, turn: &Turn) -> Option<(Vec<Leg>, bool)> {
        let merged = self
            .merged
            .as_ref()
            .filter(|it| it.receipts().count() > MANY)?;
        (self.copies.len() > 1 && !self.sharing.is_degraded).then_some(())?;
        let shown = self.shown();
        let copies = shown
            .iter()
            .map(|it| (it.node, it.votes, it.row.receipts()));
        let legs = Leg::between(
            turn.me,
            &self.read.key,
            &SmallVec::<[_; 3]>::from_iter(copies),
        );
        (!legs.is_empty()).then_some(())?;
        let lacks_many = |it: &Shown| merged.receipts().without(it.row.receipts()).count() > MANY;
        let needs_them = shown.iter().all(lacks_many) || self.is_in_part(turn, merged, &shown);
        Some((legs, needs_them))
    }

    /// Asks as few replicas as will do, the nearest first.
    fn fetch(&self, turn: &Turn, shown: &[Shown], wanted: &Dots) -> Option<Round> {
        let wanted =
            Some(wanted.without(&self.sharing.receipts.dots())).filter(|it| !it.is_empty())?;
        let mut sources = SmallVec::<[_; 3]>::from_iter(shown);
        sources.retain(|it| !self.sharing.is_mute(it.node));
        sources.sort_by_key(|it| (it.node != turn.me, turn.peers.distance(it.node)));
        let mut rest = wanted.clone();
        sources.retain(|it| {
            let is_needed = rest.meets(it.row.receipts());
            rest = rest.without(it.row.receipts());
            is_needed
        });
        let bytes = wanted.count() as usize * idempotency::RECEIPT_BYTES;
        let request = ToReplica::Receipts(self.read.key.clone(), wanted);
        let nodes = sources.iter().map(|it| it.node);
        (!sources.is_empty()).then(|| Round::new(turn, request, bytes, nodes, sources.len()))
    }

    fn compare(
        &self,
        turn: &Turn,
        shown: &[Shown],
        differences: &Differences,
        page: &Dots,
    ) -> Option<Round> {
        if page.is_empty() {
            return None;
        }
        let extra = self.sharing.receipts.only(page);
        let parcel = Parcel::of_receipts(self.read.key.clone(), extra);
        let (bytes, request) = (
            parcel.bytes(),
            ToReplica::Share {
                parcel,
                wants_aliases: true,
            },
        );
        let fullest = shown[differences.fullest].node;
        let others = self.canvass.poll.owners.iter().copied();
        let others = others.filter(|it| *it != fullest && !self.sharing.is_degraded);
        let nodes = [fullest].into_iter().chain(others);
        let mut round = Round::new(turn, request.clone(), bytes, nodes, 1);
        round.awaited[0].shorter = Some((request, bytes));
        Some(round)
    }

    /// Whether fewer than W replicas have shown some dead dots, and fewer than W some others.
    fn is_in_part(&self, turn: &Turn, merged: &Row, shown: &[Shown]) -> bool {
        // A read that asked for fewer than W copies has chosen to rely on fewer.
        let w = turn.settings.w.min(shown.len());
        self.copies.len() > 1 && self.read.key.space() == Space::Cart && !self.read.only_shows && {
            let (dead, rows) = (merged.dead(), || shown.iter().map(|it| &it.row));
            let is_on_w = |dots: &Row, copies: &mut dyn Iterator<Item = Row>| {
                dots.without(&seen_by(w, copies)).is_empty()
            };
            !is_on_w(&dead, &mut rows().map(Row::dead))
                && !is_on_w(&merged.without(&dead), &mut rows().map(Row::seen))
        }
    }

    fn share(
        &self,
        turn: &Turn,
        merged: &Row,
        shown: &[Shown],
        Differences { lacked, lone, .. }: &Differences,
        is_in_part: bool,
    ) -> Option<Round> {
        let overflows_context =
            (self.sharing.receipts).overflow_a_context(merged, &lone.and(lacked));
        // More than can be fetched are left to the pull that is under way.
        let shares_receipts = (overflows_context
            || (self.read.shares_receipts && !lacked.is_empty()))
            && self.sharing.receipts.dots().includes(lacked);
        if !shares_receipts && !is_in_part {
            return None;
        }
        let voters = || shown.iter().filter(|it| it.votes);
        let settled = self.settled_copy(turn, shown).filter(|_| !shares_receipts);
        let has_it_all = |it: &&Shown| {
            let has_the_rest = |own: &Row| it.node != turn.me && it.row.merge(own).covers(merged);
            // This node takes the rest at once, which then leaves no request with both its halves on one disk.
            let lacks_one_half = || {
                matches!(shown, [own, _] if own.node == turn.me && own.votes && it.node != turn.me)
                    && !lacks_both_halves(&it.row, merged)
            };
            (!shares_receipts || it.row.receipts() == merged.receipts())
                && (!is_in_part
                    || it.row.covers(merged)
                    || settled.is_some_and(has_the_rest)
                    || lacks_one_half())
        };
        let holders = SmallVec::<[_; 3]>::from_iter(voters().filter(has_it_all).map(|it| it.node));
        // The copy of a fallback or a newcomer is no sign that a further voter is there.
        // Nor is one there beside a cover.
        let able_owners =
            match self.canvass.poll.votes(turn) == 1 && self.canvass.poll.is_covered(turn) {
                true => 1,
                false => self.canvass.poll.owners.len(),
            };
        let wanted = (turn.settings.w.min(shown.len()))
            .min(self.canvass.poll.votes(turn).max(2))
            .max(2 * usize::from(shares_receipts))
            .min(able_owners);
        if !shares_receipts && holders.len() >= wanted {
            return None;
        }
        let sharing = |row: Row, receipts: &Dots| {
            let (key, receipts) = (self.read.key.clone(), self.sharing.receipts.only(receipts));
            let mut parcel = Parcel::of_receipts(key, receipts);
            if is_in_part {
                parcel.row = row.with_receipts(merged.receipts().clone()).encode().into();
            }
            let bytes = parcel.bytes();
            (
                ToReplica::Share {
                    parcel,
                    wants_aliases: false,
                },
                bytes,
            )
        };
        let (request, bytes) = sharing(merged.clone(), merged.receipts());
        let others = self
            .canvass
            .poll
            .owners
            .iter()
            .copied()
            .filter(|it| !holders.contains(it));
        let others = others.chain(
            self.canvass
                .poll
                .caretakers(turn)
                .filter(|it| !self.canvass.poll.owners.contains(it)),
        );
        let needed = wanted.saturating_sub(holders.len()).max(1);
        let mut round = Round::new(turn, request, bytes, others, needed);
        for awaited in &mut round.awaited {
            awaited.shorter =
                voters()
                    .find(|it| it.node == awaited.node)
                    .map(|Shown { row, .. }| {
                        sharing(
                            merged.beyond(row),
                            &merged.receipts().without(row.receipts()),
                        )
                    });
        }
        Some(round)
    }

    /// This node's own copy, if W owners are known to have it. After a heal, a voter then need not be sent what it lacks of that.
    fn settled_copy<'a>(&self, turn: &Turn, shown: &'a [Shown]) -> Option<&'a Row> {
        let own = shown.iter().find(|it| it.node == turn.me && it.votes)?;
        let is_first = |it: &super::Answered| it.node == turn.me && it.copy == Some(0);
        let (partition, digest) = (turn.partition_of(&self.read.key), self.own?);
        let is_settled = self.was_own_settled || settled::is_settled(turn, partition, digest);
        (self.answered.iter().any(is_first) && is_settled).then_some(&own.row)
    }

    fn shown(&self) -> SmallVec<[Shown; 3]> {
        let can_compare =
            |it: &&Answered| !self.sharing.mute.contains(&(it.node, Stage::Comparing));
        let shown = self
            .answered
            .iter()
            .filter(can_compare)
            .filter_map(|asked| {
                let page = &self.copies[asked.copy.or(asked.hints)?];
                Some(Shown {
                    node: asked.node,
                    votes: self.canvass.poll.readiness(asked.node) == Readiness::Quorum
                        && self.canvass.poll.owners.contains(&asked.node),
                    is_hint: asked.copy.is_none(),
                    is_everywhere: page.is_everywhere,
                    row: Row::decode(&page.row).ok()?,
                })
            });
        shown.collect()
    }

    /// Takes out of a degraded read each copy that may have a twin, which it has not found, of a write in a nearer one, or in one
    /// that is not mute. Says whether there was any.
    pub(super) fn leave_out_uncompared(&mut self) -> bool {
        let has_receipts = (self.merged.as_ref()).is_some_and(|it| !it.receipts().is_empty());
        if self.copies.len() < 2 || !has_receipts {
            return false;
        }
        let mut places = Vec::from_iter(0..self.copies.len());
        places.sort_by_key(|place| {
            let answer = self.answered.iter().position(|it| it.copy == Some(*place));
            let mut senders = (self.answered.iter()).filter(|it| it.copy == Some(*place));
            (
                senders.all(|it| self.sharing.is_mute(it.node)),
                answer.unwrap_or(usize::MAX),
            )
        });
        let compared = self.sharing.compared();
        let with_row = |it: usize| (it, Row::decode(&self.copies[it].row).unwrap_or_default());
        let (mut kept, mut rest) = (
            Row::default(),
            Vec::from_iter(places.into_iter().map(with_row)),
        );
        // Two copies may have been compared only with a third, which comes after them.
        for _ in 0..2 {
            rest.retain(|(_, row)| {
                let is_compared = compared.finds_all_twins(kept.receipts(), row.receipts());
                if is_compared {
                    kept = kept.merge(row);
                }
                !is_compared
            });
        }
        let has_left_out = !rest.is_empty();
        for (place, row) in rest {
            self.copies[place] = Page::default();
            for it in &mut self.answered {
                it.copy.take_if(|it| *it == place);
                it.hints.take_if(|it| *it == place);
            }
            // A write must still replace what that has.
            self.unfit.extend(self.read.or_any_copy.then_some(row));
        }
        if has_left_out {
            self.merged = Some(kept.into());
        }
        has_left_out
    }

    /// The aliases that no copy may show yet. A degraded read has some too.
    pub(super) fn new_aliases(&self) -> Row {
        idempotency::aliases_among(self.sharing.receipts.values()).merge(&self.sharing.aliases)
    }

    pub(super) fn hear_in_sharing(
        &mut self,
        turn: &mut Turn,
        from: NodeId,
        tag: u16,
        reply: serve::Reply,
    ) {
        let Some(round) = self.sharing.round.as_mut().filter(|it| it.tag == tag) else {
            return;
        };
        match reply {
            serve::Reply::Shared(Shared {
                owners,
                aliases,
                receipts,
            }) => {
                let counts = match &self.sharing.rivals {
                    Some(rivals) => receipts.includes(rivals),
                    None => owners == Some(self.canvass.poll.owners.digest()),
                };
                if round.replied(turn.now, from, counts)
                    && let (Stage::Comparing, ToReplica::Share { parcel, .. }) =
                        (round.stage, &round.request)
                {
                    let given = parcel.receipts.dots();
                    self.sharing.note_compared(given, receipts);
                }
                if counts && self.sharing.shares_row {
                    self.sharing.mended.push(from);
                }
                self.sharing.aliases = self.sharing.aliases.merge(&aliases);
            }
            serve::Reply::Receipts(receipts) => {
                // One that has lost what it showed would be asked for ever.
                let is_of_use = matches!(&round.request, ToReplica::Receipts(_, it) if it.meets(&receipts.dots()));
                round.replied(turn.now, from, is_of_use);
                self.sharing.receipts.add(receipts);
                if self.only_fills_a_context() {
                    (turn.store).note_heard_receipts(&self.read.key, &self.sharing.receipts);
                }
            }
            _ => _ = round.replied(turn.now, from, false),
        }
    }

    pub(super) fn end_sharing(&self, peers: &mut Peers) {
        if let Some(round) = &self.sharing.round {
            round.end(peers, self.canvass.poll.waiter());
        }
    }
}

impl Awaited {
    fn is_prompt(&self, peers: &Peers) -> bool {
        self.rests_until.is_none() && peers.standing(self.node, Duty::Reading) == Standing::Prompt
    }

    /// Hundreds of readers may be waiting for it, and would swamp the other owners too.
    fn is_swamped(&self, peers: &Peers) -> bool {
        self.rests_until.is_none()
            && peers.channel.is_in_crowd(self.node)
            && peers.standing(self.node, Duty::Reading) == Standing::Late
    }
}

impl Round {
    fn new(
        turn: &Turn,
        request: ToReplica,
        bytes: usize,
        nodes: impl Iterator<Item = NodeId>,
        needed: usize,
    ) -> Self {
        let awaited = nodes.map(|node| Awaited {
            node,
            shorter: None,
            asked: None,
            rests_until: None,
        });
        Self {
            stage: Stage::default(),
            tag: 0,
            request,
            bytes,
            began: turn.now,
            awaited: awaited.collect(),
            needed,
        }
    }

    fn end(&self, peers: &mut Peers, waiter: Waiter) {
        for awaited in &self.awaited {
            peers.stop_waiting(awaited.node, waiter);
        }
    }

    /// Says whether the reply counts.
    fn replied(&mut self, now: Time, from: NodeId, is_able: bool) -> bool {
        let Some(place) = self.awaited.iter().position(|it| it.node == from) else {
            return false;
        };
        if is_able {
            self.awaited.remove(place);
            self.needed = self.needed.saturating_sub(1);
        } else {
            let it = &mut self.awaited[place];
            (it.asked, it.shorter, it.rests_until) = (None, None, Some(now + ASK_AGAIN_AFTER));
        }
        is_able
    }

    /// While enough of those that need only a part are prompt, the others are not sent the whole. A small one goes to a nearer
    /// owner even so, or a read in a rejoin would cross the longest link twice.
    fn send_due(&mut self, peers: &mut Peers, waiter: Waiter, now: Time) {
        let tag = Tag {
            id: waiter.id,
            round: self.tag,
        };
        for it in &mut self.awaited {
            // It may have lost what it showed.
            if it
                .asked
                .take_if(|life| *life != peers.life(it.node))
                .is_some()
            {
                it.shorter = None;
            }
        }
        let parts = self
            .awaited
            .iter()
            .filter(|it| it.shorter.is_some() && (it.is_prompt(peers) || it.is_swamped(peers)));
        let do_parts_suffice = parts.clone().count() >= self.needed;
        let farthest =
            (parts.map(|it| peers.distance(it.node)).max()).filter(|_| Peers::is_small(self.bytes));
        for it in &mut self.awaited {
            let is_due = it.asked.is_none()
                && it.rests_until.is_none_or(|until| now >= until)
                && (it.shorter.is_some()
                    || !do_parts_suffice
                    || Some(peers.distance(it.node)) < farthest)
                && peers.link(it.node) != Standing::Silent;
            let (request, bytes) = match &it.shorter {
                Some((request, bytes)) => (request, *bytes),
                None => (&self.request, self.bytes),
            };
            if is_due
                && peers.request(it.node, tag, waiter, bytes, || {
                    Request::Replica(request.clone())
                })
            {
                it.asked = Some(peers.life(it.node));
            }
        }
    }
}

/// Whether any two owners are a majority. Otherwise a quorum can lack a receipt that two have.
pub(super) fn are_two_most(turn: &Turn) -> bool {
    turn.view.replicas() <= 3
}

/// Whether a copy lacks both the end of some dot, and some dot that has not ended.
fn lacks_both_halves(copy: &Row, merged: &Row) -> bool {
    let dead = merged.dead();
    !dead.without(&copy.dead()).is_empty() && !merged.without(&dead).without(copy).is_empty()
}

/// The dots that at least `count` of these rows have seen. The rows have only dead dots.
fn seen_by(count: usize, rows: impl Iterator<Item = Row>) -> Row {
    // The first has the dots of one row or more, the second those of two or more, and so on.
    let mut levels = vec![Row::default(); count];
    for mut rising in rows {
        for level in &mut levels {
            let again = rising.without(&rising.without(level));
            *level = level.merge(&rising);
            rising = again;
        }
    }
    levels.pop().unwrap_or_default()
}
