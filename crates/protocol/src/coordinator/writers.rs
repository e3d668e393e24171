//! The clients who share one write: what each asked for, what that comes to together, and each one's answer.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{
    Allocation, Change, Context, Dot, Dots, Field, Need, Plan, Row, Span, Timestamp,
};
use cartwheel_ring::{Key, NodeId, Space};
use smallvec::SmallVec;

use super::basis::{Basis, InTurn};
use super::convoy::Convoys;
use super::large_rows::Room;
use super::looking::Waiting;
use super::recount::Doubt;
use super::renewing::{Changes, Renewing};
use super::size_check::SizeCheck;
use super::stamping::{Instant, Stamping};
use super::stripping::Stripped;
use crate::idempotency::lifetime::{self, Earlier};
use crate::idempotency::{self, KeyedRequest, Receipt, Receipts};
use crate::local::Local;
use crate::message::Id;
use crate::serve::{
    Checks, Claim, Delta, Findings, SharedDelta, Stamped, Standing, Untaken, Wanted,
};
use crate::store::Parcel;
use crate::{
    Attempts, Carried, DEADLINE, Edit, Found, Laggards, Level, Refusal, Renewed, Reply, Saved,
    Source, StillWanted, Ticket, Time, Write, expiry,
};

pub(super) type WriteConvoys = Convoys;

/// What a write adds to a batch's messages, beside its fields and values.
const WRITE_OVERHEAD_BYTES: usize = 32;

/// What writes must have in common to share a batch.
#[derive(Clone, PartialEq, Eq, Hash)]
pub(super) struct Destination {
    pub key: Key,
    pub w: usize,
    /// The client has asked for fewer than W.
    pub is_lowered: bool,
}

/// One client's write, in the terms that carts and objects share.
#[derive(Clone)]
pub(super) struct Writer {
    pub ticket: Ticket,
    pub report: bool,
    pub takes_turn: bool,
    /// An edit that takes its turn. It travels alone.
    pub turn: Option<(Claim, Basis)>,
    pub needs_numbers: bool,
    /// If it may be retried.
    pub request: Option<KeyedRequest>,
    /// The dot of its receipt, once it has its others.
    receipt: Option<Dot>,
    pub size_check: SizeCheck,
    pub plan: Plan,
    /// An object's new version.
    value: Option<Bytes>,
    value_hash: Option<u32>,
    /// One of the versions that a put replaces.
    forebear: Option<Dot>,
    pub context: Option<Context>,
    /// Its client read the cart at some time, perhaps before a merge. A clear needs no sparing, and repeats removals that must get none.
    may_follow_a_merge: bool,
    /// When it began, if it is to save that only should it turn out degraded.
    date: Option<Timestamp>,
    /// Its client may have brought its context from beyond a cut, so its replicas may lack the requests that it builds on.
    may_outrun_its_cause: bool,
    /// What tells them so. Level 12 has none, and says only which removals it builds on.
    causes: Option<Box<Row>>,
    /// The dots that it has yet to get.
    needs: SmallVec<[Need; 1]>,
    allocation: Allocation,
    /// That of its changes. Empty until it has its dots.
    pub delta: Row,
    renewing: Option<Box<Renewing>>,
    /// If it gives a deadline.
    is_still_wanted: Option<StillWanted>,
    /// Its delta only ends the dots that it was offered.
    pub is_withdrawn: bool,
    /// It is a removal that may take a line's details.
    pub is_for_details: bool,
    /// It is a clear that may take the deadline of a line which stays.
    is_for_deadline: bool,
    stripped: Option<Box<Stripped>>,
    /// What it goes back to if it is overtaken, if its turn follows from a look.
    pub before_its_look: Option<Arc<Waiting>>,
    /// Added to the updated context, so that a client who only ever writes gathers no gaps. Only those are added that are dead
    /// on the replicas that save the write too. Any other may be half of a request, which the client's next write would spread.
    issuers_dead: Option<Box<Row>>,
    /// Whether an earlier round of storing it was degraded.
    was_degraded: bool,
    /// What was reported in that round. A later report would have the adds that have had their turns since.
    pub first_report: Option<Arc<Row>>,
    /// If that report needs a recount.
    pub first_doubt: Option<Box<Doubt>>,
    stamping: Stamping,
    carried: Carried,
    /// The home that has saved it once already, and so knows which nodes are prompt.
    pub saved_by: Option<NodeId>,
    /// If its row is known to be large.
    pub room: Option<Room>,
}

impl Writer {
    /// Gives the write back if it is to wait for a look.
    pub fn start(
        local: &mut Local,
        convoys: &mut WriteConvoys,
        ticket: Ticket,
        write: Write,
        since: Time,
    ) -> Option<Waiting> {
        convoys.round_trip = local.detector.longest_distance();
        let request = keyed_request(local, &write);
        // Its retry may go through a node that would take the deadline's dot for a mistake.
        if request.is_some() && write.expires_in.is_some() && local.settings.level < Level::V13 {
            local.reply(ticket, Reply::Refused(Refusal::NeedsARead));
            return None;
        }
        let Write {
            key,
            edit,
            context,
            w,
            report,
            needs_numbers,
            timestamp,
            has_old_context,
            takes_turn,
            turn,
            lifetime,
            vouching,
            expires_in,
            fixed_deadline,
            is_still_wanted,
            empties,
            carried,
            ..
        } = write;
        let (mut plan, value) = match edit {
            Edit::Cart(changes) => (Plan::of(changes), None),
            Edit::Put(value) => (
                Plan::of([
                    Change::Clear,
                    Change::Add {
                        field: Field::new(),
                        quantity: 1,
                    },
                ]),
                Some(value),
            ),
            Edit::Delete => (Plan::of([Change::Clear]), None),
        };
        plan.is_for_an_object = key.space() != Space::Cart;
        let mut stamping = Stamping::default();
        if key.space() == Space::Cart {
            stamping = Stamping::of(&mut plan, context.as_ref(), instant(local), lifetime);
            stamping.request = request;
            stamping.vouch(vouching, local.settings.level);
            stamping.stamp_graft(&plan, empties);
        }
        let may_be_outdated = has_old_context && key.space() == Space::Cart;
        let is_for_details =
            may_be_outdated && (context.as_ref()).is_some_and(|it| plan.may_remove_details(it));
        // A sweep counts on every saved renewal being on the cluster's W nodes.
        let gives_a_deadline = plan.assigned(DEADLINE).is_some() || expires_in.is_some();
        let w = match gives_a_deadline {
            true => w.max(Some(local.settings.w)),
            false => w,
        };
        let may_be_dated =
            context.is_some() && !plan.is_for_an_object && local.settings.level < Level::V13;
        let mut date = may_be_dated.then(|| local.time().time);
        plan.began = date;
        plan.date = date.take_if(|_| may_miss_a_merge(local, &key, w));
        let renewing =
            expires_in.map(|it| Renewing::blind(it, fixed_deadline, local.agreement.time).into());
        let mut writer = Self::new(ticket, plan, context, timestamp, stamping, renewing);
        writer.is_for_details = is_for_details;
        writer.is_for_deadline =
            may_be_outdated && !gives_a_deadline && writer.stamping.clears_a_deadline();
        writer.stamping.level = Some(local.settings.level);
        writer.date = date;
        writer.may_outrun_its_cause = may_be_outdated
            && (writer.context.iter()).any(|it| idempotency::is_degraded(&it.records));
        if writer.may_outrun_its_cause && local.settings.level >= Level::V13 {
            writer.causes = Some(writer.causes_at(local.time().time).into());
        }
        writer.expect_its_cause();
        (writer.takes_turn, writer.carried) = (takes_turn, carried);
        writer.is_still_wanted = is_still_wanted.filter(|_| gives_a_deadline);
        writer.may_follow_a_merge = may_be_outdated && !writer.plan.clears();
        if let Some(turn) = turn {
            if let Some(context) = writer
                .context
                .as_ref()
                .filter(|it| writer.plan.may_remove_details(it))
            {
                let cart = expiry::unexpired(&turn.basis.0.stored);
                writer.stripped = Stripped::of(&writer.plan, context, &cart);
            }
            writer.take_turn(local, turn);
        }
        // A write with no new dots is the same delta at every attempt, so it needs no record.
        writer.request = request.filter(|_| writer.needs_dots());
        writer.value_hash =
            (value.as_ref()).map(|it| crate::store::hash_of_value(&local.settings.layout, it));
        writer.forebear = (writer.context.as_ref())
            .filter(|_| value.is_some() && local.settings.level >= Level::V13)
            .and_then(|it| it.dots().live_dots(Dot::FIRST).next());
        (writer.report, writer.needs_numbers, writer.value) = (report, needs_numbers, value);
        let w = w.unwrap_or(local.settings.w);
        writer.stamping.is_on_one_node = w == 1;
        let destination = Destination {
            key,
            w,
            is_lowered: w < local.settings.w,
        };
        if is_for_details || writer.is_for_deadline || writer.renews() {
            return Some(Waiting::new(destination, writer, since));
        }
        writer.set_out(local.now, convoys, destination, since);
        None
    }

    pub fn take_turn(&mut self, local: &Local, turn: InTurn) {
        let claim = Claim {
            job: Id(turn.job),
            times_overtaken: turn.times_overtaken,
            copies: turn.basis.0.reading.digests(&local.store),
        };
        self.turn = Some((claim, turn.basis));
    }

    /// Its client has been waiting `since` then.
    pub fn set_out(self, now: Time, convoys: &mut WriteConvoys, to: Destination, since: Time) {
        if self.turn.is_some() {
            return convoys.send_again(now, &to, since, [self].into());
        }
        convoys.join(now, to, since, self);
    }

    fn new(
        ticket: Ticket,
        plan: Plan,
        context: Option<Context>,
        timestamp: Timestamp,
        stamping: Stamping,
        renewing: Option<Box<Renewing>>,
    ) -> Self {
        let mut needs: SmallVec<[Need; 1]> = plan.needs().collect();
        needs.extend(renewing.iter().flat_map(|it| it.needs()));
        // The read that checks a cart's size may itself have to save an expiry first.
        let size_check = match needs
            .iter()
            .all(|need| expiry::is_expiry_field(&need.field))
        {
            true => SizeCheck::Passed { up_to: u64::MAX },
            false => SizeCheck::NotBegun,
        };
        let mut writer = Self {
            ticket,
            report: false,
            takes_turn: false,
            turn: None,
            needs_numbers: false,
            request: None,
            size_check,
            plan,
            value: None,
            value_hash: None,
            forebear: None,
            context,
            may_follow_a_merge: false,
            may_outrun_its_cause: false,
            causes: None,
            date: None,
            needs,
            allocation: Allocation {
                timestamp,
                ..Allocation::default()
            },
            delta: Row::default(),
            renewing,
            is_still_wanted: None,
            is_withdrawn: false,
            is_for_details: false,
            is_for_deadline: false,
            stripped: None,
            before_its_look: None,
            issuers_dead: None,
            was_degraded: false,
            first_report: None,
            first_doubt: None,
            receipt: None,
            stamping,
            carried: Carried::default(),
            saved_by: None,
            room: None,
        };
        writer.make_delta_without_dots();
        writer
    }

    fn make_delta_without_dots(&mut self) {
        if !self.needs_dots() {
            self.delta = self
                .stamping
                .delta(&self.plan, self.context.as_ref(), &self.allocation);
            self.expect_its_cause();
        }
    }

    /// An add builds on nothing, and a clear carries the end of all that it saw.
    fn causes_at(&self, time: Timestamp) -> Row {
        let plan = &self.plan;
        let replaces =
            plan.removals().next().is_some() || plan.fields().any(|it| plan.assigned(it).is_some());
        let context = self.context.as_ref().filter(|_| replaces);
        context.map_or_else(Row::default, |it| {
            it.without_fields(cartwheel_expiry::records::FIELDS)
                .expecting(time)
        })
    }

    fn expect_its_cause(&mut self) {
        if self.may_outrun_its_cause && self.causes.is_none() {
            self.delta = std::mem::take(&mut self.delta).expecting();
        }
    }

    /// Has the processor fetch what it points to.
    pub fn warm(&self) {
        self.delta.warm();
        self.context.iter().for_each(Context::warm);
    }

    pub fn renews(&self) -> bool {
        self.renewing.is_some()
    }

    /// Works the write out from what its look has `found`. Says whether that holds only in its turn.
    pub fn go_by(&mut self, found: Option<&Found>) -> Result<bool, Refusal> {
        let nothing = Row::default();
        let cart = found.map_or(&nothing, |it| &it.decoded);
        if (self.is_still_wanted.as_ref()).is_some_and(|it| !it.0(cart)) {
            return Err(Refusal::Unwanted);
        }
        self.was_degraded |=
            self.is_for_details && found.is_none_or(|it| it.source != Source::FitCopy);
        let Some(found) = found else {
            return Ok(false);
        };
        if self.is_for_deadline && self.stamping.spare_deadline_in(cart) {
            self.make_delta_without_dots();
        }
        if self.is_for_details {
            self.spare_details(cart);
        }
        let Some(renewing) = &mut self.renewing else {
            return Ok(self.is_for_details);
        };
        let only_removes = self.plan.needs().next().is_none() && self.plan.graft().is_none();
        let changes = Changes {
            ends_first: &self.stamping.ends_first(),
            seen_by_a_removal: (self.context.as_ref().filter(|_| only_removes)).map(Context::dots),
        };
        // Of two writes that each begin the cart, one would miss the other's deadline.
        let begins_a_cart = renewing.go_by(found, changes, self.stamping.came);
        self.needs = self.plan.needs().chain(renewing.needs()).collect();
        self.take_attempt_among(&found.attempts)?;
        // A merge has its turn already.
        Ok(self.is_for_details || (begins_a_cart && self.needs_dots() && self.turn.is_none()))
    }

    fn take_attempt_among(&mut self, attempts: &Attempts) -> Result<(), Refusal> {
        let Some((request, (receipts, copy))) = self.request.zip(attempts.0.as_deref()) else {
            return Ok(());
        };
        match Earlier::of(receipts, request, self.marked_timestamp(), copy) {
            Earlier::Attempt(Receipt {
                dot, allocation, ..
            }) if self.can_use(allocation, Some(*dot)) => {
                let stamped = self.stamping.of_a_retry(copy, allocation);
                self.repeat_deadlines(lifetime::stored_deadlines(copy));
                self.take_dots(
                    allocation.clone(),
                    Some(*dot),
                    Some(stamped),
                    &Row::default(),
                );
                Ok(())
            }
            Earlier::Nothing => Ok(()),
            Earlier::OnlyItsChanges => Err(Refusal::NeedsARead),
            Earlier::Attempt(_) | Earlier::AnotherRequest => Err(Refusal::IdempotencyKeyReused),
        }
    }

    /// For a retry, before it takes its first attempt's dots.
    pub fn repeat_deadlines(&mut self, stored: Row) {
        if let Some(renewing) = &mut self.renewing {
            renewing.repeat(stored);
        }
    }

    /// As its receipt has it.
    fn marked_timestamp(&self) -> Timestamp {
        let timestamp = self.allocation.timestamp;
        match self.request.and(self.renewing.as_ref()) {
            Some(renewing) => lifetime::marked(timestamp, renewing.lifetime),
            None => timestamp,
        }
    }

    /// Its changes, with its deadline.
    fn whole_delta(&self) -> Row {
        (self.renewing.as_ref())
            .map_or_else(|| self.delta.clone(), |it| self.delta.merge(&it.delta))
    }

    /// Leaves their details to the lines of `cart` that the write leaves. It must not have its dots yet.
    fn spare_details(&mut self, cart: &Row) {
        if let Some(context) = &self.context {
            self.plan.spare_details(context, cart);
            self.stripped = Stripped::of(&self.plan, context, cart);
            self.make_delta_without_dots();
        }
    }

    /// Roughly the bytes that it adds to a batch's messages. Contexts mostly repeat each other.
    pub fn weight(&self) -> usize {
        WRITE_OVERHEAD_BYTES
            + self.plan.bytes()
            + self.carried.receipts().len() * idempotency::RECEIPT_BYTES
            + self.value.as_ref().map_or(0, Bytes::len)
            + (self.context.as_ref()).map_or(0, |it| it.run_count() + it.records.len())
    }

    pub fn needs_dots(&self) -> bool {
        !self.needs.is_empty()
    }

    /// Whether it may be turned back to wait for [room](super::large_rows). One that follows from a read has that read's memory.
    pub fn may_wait_for_room(&self) -> bool {
        self.room.is_none() && self.turn.is_none() && !self.ticket.is_own()
    }

    /// Whether no other attempt can share them.
    pub fn has_own_dots(&self) -> bool {
        self.request.is_none()
    }

    pub fn untaken(&self) -> &[Untaken] {
        self.turn.as_ref().map_or(&[], |(_, it)| &it.0.untaken)
    }

    pub fn has_context(&self) -> bool {
        self.context.is_some()
    }

    pub fn checked_up_to(&self) -> Option<u64> {
        match self.size_check {
            SizeCheck::Passed { up_to } => Some(up_to),
            SizeCheck::NotBegun | SizeCheck::AskingOwners { .. } => None,
        }
    }

    /// What to ask an issuer for.
    pub fn wanted(&self) -> Wanted {
        Wanted {
            needs: self.needs.clone(),
            timestamp: self.marked_timestamp(),
            request: self.request,
            checked_up_to: self.checked_up_to(),
            needs_numbers: self.needs_numbers,
            occasion: self.stamping.wanted().cloned(),
        }
    }

    /// About the size of that.
    pub fn bytes_wanted(&self) -> usize {
        WRITE_OVERHEAD_BYTES
            + (self.stamping.wanted()).map_or(0, |it| 4 * it.ends_first.run_count())
            + self
                .needs
                .iter()
                .map(|it| it.field.len() + 4)
                .sum::<usize>()
    }

    pub fn can_use(&self, allocation: &Allocation, receipt: Option<Dot>) -> bool {
        allocation.meets(&self.needs) && receipt.is_none_or(|it| it.counter < Span::LIMIT)
    }

    /// Whether its context has any of these dots.
    pub fn has_seen(&self, Allocation { spans, .. }: &Allocation) -> bool {
        (self.context.iter()).any(|it| spans.iter().any(|span| it.has_seen_any(*span)))
    }

    /// Whether it gives a deadline, and its client has gone. The key may since have been deleted by a command that could not see it,
    /// and the next cart would get that deadline. A write with an idempotency key is expected at any time until it is answered.
    pub fn is_unwanted(&self) -> bool {
        self.request.is_none()
            && (self.is_still_wanted.as_ref()).is_some_and(|it| !it.0(&Row::default()))
    }

    /// Leaves only what ends its turn, and closes the gap of its dots.
    pub fn withdraw(&mut self, allocation: &Allocation) {
        let (plan, stamping) = Default::default();
        *self = Self {
            delta: Row::killing(allocation.spans.iter().copied()),
            is_withdrawn: true,
            takes_turn: self.takes_turn,
            turn: self.turn.take(),
            before_its_look: self.before_its_look.take(),
            ..Self::new(
                self.ticket,
                plan,
                None,
                allocation.timestamp,
                stamping,
                None,
            )
        }
    }

    /// Takes dots that it [can use](Self::can_use), and makes its delta.
    pub fn take_dots(
        &mut self,
        mut allocation: Allocation,
        receipt: Option<Dot>,
        stamped: Option<Stamped>,
        issuers_dead: &Row,
    ) {
        allocation.timestamp = lifetime::unmarked(allocation.timestamp);
        let context = self.context.as_ref();
        self.stamping
            .take(stamped, &mut self.plan, context, &allocation);
        self.delta = self.stamping.delta(&self.plan, context, &allocation);
        if let Some((hash, dot)) = self.value_hash.zip(allocation.spans.first()) {
            self.delta = self
                .delta
                .merge(&Row::version_replacing(*dot, hash, self.forebear));
        }
        if let Some(renewing) = &mut self.renewing {
            renewing.take_dot(&self.delta, &allocation, self.stamping.stamp());
        }
        self.expect_its_cause();
        self.needs.clear();
        (self.allocation, self.receipt) = (allocation, receipt);
        self.issuers_dead = self.news_among(issuers_dead);
    }

    /// Those of its issuer's `dead` dots that are worth adding to its context. After a fresh read there are none.
    fn news_among(&self, dead: &Row) -> Option<Box<Row>> {
        let context = self.context.as_ref().filter(|_| !dead.is_empty())?;
        let mut news = dead.without(&context.dead());
        if news.run_count() > Row::FEW_RUNS {
            news = news.beside(&context.dots().seen().merge(&self.delta.seen()));
        }
        (!news.is_empty()).then(|| news.into())
    }

    /// Keeps these of its issuer's dead dots out of its updated context.
    pub fn doubt_dead(&mut self, dots: &Row) {
        if let Some(dead) = self.issuers_dead.as_mut().filter(|_| !dots.is_empty()) {
            **dead = dead.without(dots);
        }
    }

    fn receipt(&self) -> Option<Receipt> {
        Some(Receipt {
            dot: self.receipt?,
            request: self.request?,
            allocation: Allocation {
                timestamp: self.marked_timestamp(),
                ..self.allocation.clone()
            },
        })
    }

    /// Those that its context or its graft carries, and its own.
    fn receipts(&self) -> impl Iterator<Item = Receipt> {
        let carried = self
            .context
            .iter()
            .flat_map(|it| idempotency::from_context(&it.records));
        (carried.chain(self.carried.receipts().iter().cloned())).chain(self.receipt())
    }

    /// Those of the deadlines that it replaces, if its look found them on few disks.
    fn receipts_of_its_look(&self) -> impl Iterator<Item = Receipt> {
        let contexts = self.renewing.iter().flat_map(|it| &it.context);
        contexts.flat_map(|it| idempotency::from_context(&it.records))
    }

    fn take_updated_context(&mut self, is_degraded: bool, has_usual_w: bool) -> Option<Context> {
        self.context.as_ref()?;
        let receipts = Vec::from_iter(self.receipts());
        let mut context = self.context.take()?;
        match self.issuers_dead.take() {
            Some(mut dead) => {
                dead.merge_in(&self.delta);
                context.update(&dead)
            }
            None => context.update(&self.delta),
        }
        if !receipts.is_empty() {
            let seen = context.dots().merge(&self.delta.ended());
            // The next edit may be the first to take these ends to the owners that have a retry.
            let even_ended = is_degraded || self.plan.is_for_an_object || !has_usual_w;
            context.records = idempotency::for_context(receipts.iter(), &seen, even_ended);
        }
        if is_degraded || self.may_outrun_its_cause {
            idempotency::mark_as_degraded(&mut context.records);
        }
        Some(context)
    }

    /// Whether it is an edit that has kept its turn at a home which had all that its read found.
    fn has_met_no_lag(&self) -> bool {
        let Some(((_, basis), home)) = self.turn.as_ref().zip(self.saved_by) else {
            return false;
        };
        self.takes_turn && !basis.0.was_degraded && basis.0.reading.has_all_at(home)
    }

    /// Call each time that its delta is sent.
    pub fn flag_early(&mut self, is_cut_off: bool) {
        let (context, is_cut_off) = (self.context.as_ref(), is_cut_off && !self.renews());
        (self.stamping).flag_early(is_cut_off, &self.delta, context, &self.allocation);
    }

    /// Gets ready to go round again, if its replicas have shown that it stands otherwise to a deadline than it seemed to.
    /// So it does if their `report` has a unit that it has left without its details.
    pub fn amend(
        &mut self,
        findings: &Findings,
        report: Option<&Row>,
        now: Instant,
        was_degraded: bool,
    ) -> bool {
        let flags = match was_degraded {
            true => self.flags(),
            false => Row::default(),
        };
        self.stamping.has_met_no_lag = findings.outlines.is_some() && self.has_met_no_lag();
        (self.renewing.iter_mut()).for_each(|it| it.note_saved(now));
        let deadline = self.renewing.as_ref().and_then(|it| it.to_review());
        let (delta, allocation) = ((&mut self.delta, deadline), &self.allocation);
        self.stamping.keep_lone_birth(findings, now, was_degraded);
        let is_amended = self
            .stamping
            .review(delta, allocation, findings, now, &flags);
        // Out of turn, the report may have adds that came after it.
        let report = report.filter(|_| self.turn.is_some() && self.takes_turn);
        let copies =
            (self.stripped.take().zip(report)).map(|(it, report)| it.details_for(report, now.time));
        let copies = copies.filter(|it| !it.is_empty());
        copies.iter().for_each(|it| self.delta.merge_in(it));
        let is_amended = (was_degraded && self.add_dates()) || is_amended || copies.is_some();
        if is_amended {
            self.turn = None;
            self.was_degraded |= was_degraded;
        }
        is_amended
    }

    fn flags(&self) -> Row {
        let delta = self.whole_delta();
        let flags = |context| self.stamping.flags(&delta, context, &self.allocation);
        match self.renewing.as_ref().and_then(|it| it.context.as_ref()) {
            Some(look) => flags(self.context.as_ref()).merge(&flags(Some(look))),
            None => flags(self.context.as_ref()),
        }
    }

    /// Says whether the delta lacked any.
    fn add_dates(&mut self) -> bool {
        let Some((now, context)) = self.date.take().zip(self.context.as_ref()) else {
            return false;
        };
        let dates = self.plan.dates(context, now);
        (self.delta, self.plan.date) = (self.delta.merge(&dates), Some(now));
        !dates.is_empty()
    }

    /// Gets ready to go round again, since a write that shared its delta has come after a merge. Some replicas may have that delta.
    pub fn spare_moved(&mut self, spared: &Row) {
        self.turn = None;
        if self.may_follow_a_merge {
            self.delta = self.delta.merge(spared);
        }
    }

    /// Gets ready to go round again, since a renewal that shared its delta has come too late. Says whether it had one itself.
    pub fn void_renewal(&mut self) -> bool {
        self.turn = None;
        let has_one = self.stamping.needs_a_second();
        if has_one {
            self.stamping.void_renewal(&mut self.delta);
        }
        has_one
    }

    /// It is of no use afterwards.
    pub fn saved(
        &mut self,
        known: Option<&Arc<Row>>,
        degraded: bool,
        has_usual_w: bool,
        laggards: Laggards,
    ) -> Box<Saved> {
        let degraded = degraded || self.was_degraded;
        let context = self.take_updated_context(degraded, has_usual_w);
        let renewing = self.renewing.as_ref();
        let delta = match renewing {
            Some(it) => self.delta.merge(&it.delta),
            None => std::mem::take(&mut self.delta),
        };
        let late = renewing.filter(|it| it.is_late).map(|_| Renewed::Late);
        Box::new(Saved {
            token: self.stamping.token(&delta),
            context,
            known: (self.first_report.as_ref().or(known))
                .filter(|_| self.report)
                .cloned(),
            degraded: degraded || renewing.is_some_and(|it| it.is_degraded),
            is_on_quorum: has_usual_w && !degraded,
            laggards,
            renewed: self.stamping.renewed.or(late),
            deadline: renewing.and_then(|it| it.outcome(&delta)),
            is_retry: self.stamping.is_retry,
            delta,
        })
    }
}

/// Whether a merge of this cart may be saved on none of the write's replicas.
fn may_miss_a_merge(local: &Local, key: &Key, w: Option<usize>) -> bool {
    let is_late = |it: &NodeId| local.peers.link(*it) != Standing::Prompt;
    is_minority(local, w) || local.owners_of(key).iter().any(is_late)
}

/// Whether a write is all but sure to be degraded. Only an owner's view of the others is fresh, and a write that must wait for a heal may be full.
pub(super) fn is_cut_off(local: &mut Local, Destination { key, w, .. }: &Destination) -> bool {
    let owners = local.owners_of(key);
    let is_in_reach = |it: &&NodeId| local.peers.link(**it) != Standing::Silent;
    let in_reach = owners.iter().filter(is_in_reach).count();
    in_reach < *w
        && 2 * in_reach < owners.len()
        && owners.contains(&local.me)
        && local.peers.has_prompt(*w, local.view.present())
}

fn is_minority(local: &Local, w: Option<usize>) -> bool {
    w.unwrap_or(local.settings.w) <= local.view.replicas() / 2
}

pub(super) fn instant(local: &Local) -> Instant {
    let expiry::Estimate { time, is_sure, .. } = local.time();
    Instant {
        time,
        is_sure,
        is_lone: expiry::has_a_lone_clock(
            local.me,
            &local.agreement,
            &local.view,
            &local.peers,
            local.now,
            true,
        ),
        real: local.real_now,
    }
}

fn keyed_request(local: &Local, write: &Write) -> Option<KeyedRequest> {
    let idempotency_key = write.idempotency_key.as_ref()?;
    let hasher = &local.settings.layout.hasher;
    // A graft needs no receipt, and may differ at each attempt. Its key is for its deadline.
    let edit = match &write.edit {
        Edit::Cart(changes) if matches!(changes[..], [Change::Graft(_), ..]) => {
            &Edit::Cart(Vec::new())
        }
        edit => edit,
    };
    let edit = postcard::to_stdvec(edit).expect("an edit can be written to memory");
    let context = write
        .context
        .as_ref()
        .map(Context::encode)
        .unwrap_or_default();
    // A removal has a receipt only for its deadline, and may share its key with any other write.
    let is_a_removal = |changes: &[Change]| Plan::of(changes.to_vec()).needs().next().is_none();
    let idempotency_key = match &write.edit {
        Edit::Cart(changes) if write.expires_in.is_some() && is_a_removal(changes) => {
            &[idempotency_key, &edit[..], &context].concat()[..]
        }
        _ => idempotency_key,
    };
    Some(KeyedRequest::new(
        hasher,
        &write.key,
        idempotency_key,
        [&edit, &context],
    ))
}

/// The fields that the writers who want a report add to, and those whose details are removed.
pub(super) fn fields_to_report(writers: &[Writer]) -> SmallVec<[Field; 1]> {
    let reporting = writers.iter().filter(|writer| writer.report);
    let mut fields: SmallVec<[Field; 1]> = reporting
        .flat_map(|writer| writer.plan.fields())
        .chain(
            writers
                .iter()
                .flat_map(|it| &it.stripped)
                .flat_map(|it| &it.fields),
        )
        .cloned()
        .collect();
    fields.sort_unstable();
    fields.dedup();
    fields
}

/// Merges the deltas of writers who all have their dots.
pub(super) fn pack(key: &Key, level: Level, writers: &[Writer]) -> SharedDelta {
    let flags = (writers.iter()).filter_map(|it| it.stamping.early_flags.as_deref());
    let causes = writers.iter().filter_map(|it| it.causes.as_deref());
    let deadlines = (writers.iter()).filter_map(|it| Some(&it.renewing.as_ref()?.delta));
    let parts = writers.iter().map(|it| &it.delta).chain(deadlines);
    let delta = Row::merge_batch(parts.chain(flags).chain(causes));

    let version = |writer: &Writer| {
        Some((
            writer.allocation.spans.first()?.first(),
            writer.value.clone()?,
        ))
    };
    let mut values: BTreeMap<Dot, Bytes> = writers.iter().filter_map(version).collect();
    // One writer may have replaced the very version that another is retrying.
    let live = delta.live_dots(Dot::FIRST).take(values.len());
    let values = live.filter_map(|dot| values.remove_entry(&dot)).collect();

    let receipts = (writers.iter()).flat_map(|it| it.receipts().chain(it.receipts_of_its_look()));
    let receipts = receipts.filter(|it| it.is_seen_by(&delta));
    let receipts = Receipts::new(receipts.collect(), Dots::default());
    let delta = delta.with_receipts(receipts.dots());
    let mut issuers_dead = Row::default();
    for dead in writers.iter().filter_map(|it| it.issuers_dead.as_deref()) {
        issuers_dead.merge_in(dead);
    }
    if !issuers_dead.is_empty() {
        issuers_dead = issuers_dead.without(&delta.dead());
    }
    let packed = Delta {
        issuers_dead,
        checks: Checks {
            may_follow_a_merge: writers.iter().any(|it| it.may_follow_a_merge),
            needs_a_second: level >= Level::V13
                && writers.iter().any(|it| it.stamping.needs_a_second()),
            needs_a_trace: level >= Level::V13
                && (writers.iter())
                    .any(|it| it.saved_by.is_none() && it.plan.ends_a_line(it.context.as_ref())),
        },
        parcel: Parcel {
            key: key.clone(),
            row: delta.encode().into(),
            values,
            receipts,
        },
    };
    SharedDelta::new(packed, delta)
}
