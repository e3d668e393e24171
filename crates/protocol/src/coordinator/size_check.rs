//! Deciding whether to refuse a write that an issuer says may overfill its cart.
//!
//! The issuer's copy may have missed a clear, so its word refuses nothing. The write takes these steps:
//!
//! 1. The coordinator reads the cart, and [`overflows`] applies the write to what that shows.
//!    A write that fits asks for its dots again, marked as checked. A degraded read holds the cart only to its ceiling.
//! 2. A write that overflows and has no idempotency key is refused.
//! 3. One with a key may be the retry of a stored write. So it asks each of the other owners for dots in turn. An owner
//!    with its receipt grants them, and the read has given the owners any receipt that it met elsewhere.
//!    It is refused only if every owner answers that the cart may be full.
//!
//! If the read fails, or either step passes its deadline, the write is marked as checked. Two rules keep a cart from
//! growing without end by that, or by writes that are checked at the same time:
//!
//! - A check holds only until the cart has grown by its [`leeway`](crate::Settings::leeway). After that the issuer doubts again, and the write
//!   waits a moment and starts over.
//! - A write that the read shows to take the cart over its [`ceiling`](crate::Settings::ceiling) gets no benefit from an owner that is out of
//!   reach. It is refused if no other owner has its receipt.
//!
//! A value that replaces nothing is kept beside the others, and may be empty, or a quantity, which a full cart accepts.
//! So their number has a bound of its own, [`most_surplus_values`](crate::Settings::most_surplus_values). A write that passes it is treated as over the ceiling.
//! So is one that grows a cart whose expired lines, which may wait a whole outage to be destroyed, are over it by themselves,
//! unless it leaves the cart small.
//!
//! A write that [needs numbers](crate::Write::needs_numbers) takes the first step too, if the issuer finds text. It is refused only if a read that is not degraded agrees.
//! It waits for slow owners as long as that read does, since units that are saved beside text do not show.

use std::collections::{BTreeMap, VecDeque};
use std::time::Duration;

use cartwheel_causal::{
    Allocation, Context, Lane, Line, Need, Plan, Row, STRING_FIELD, Span, whole_number,
};
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::ballots::Ballots;
use super::readers::Asker;
use super::writers::{Destination, WriteConvoys, Writer};
use crate::local::Local;
use crate::message::Id;
use crate::report::{added_to, why_no_sum};
use crate::serve::Fullness;
use crate::timing::read::SLOW_REPLY_PATIENCE;
use crate::timing::write::{
    AWAIT_RECORD_FOR, CHECK_SIZE_UNTIL_AGE, MICROS_PER_BYTE, RECHECK_SIZE_AFTER,
};
use crate::{Found, Read, Refusal, Reply, Time, is_expiry_field};

/// A key whose expired lines are over the ceiling has a quarter more to spare. Each further cart may take this part of what is left.
const SHARES_OF_SPARE_ROOM: usize = 16;

/// How far one write has got with the check.
#[derive(Clone)]
pub(super) enum SizeCheck {
    NotBegun,
    /// A read has shown that it overflows, and these owners have yet to be asked for its receipt. There is at least one.
    AskingOwners {
        owners: SmallVec<[NodeId; 2]>,
        deadline: Time,
        in_doubt: InDoubt,
    },
    /// Unless the issuer takes the cart to be larger than this.
    Passed {
        up_to: u64,
    },
}

/// What becomes of a keyed write that overflows, if an owner cannot be asked for its receipt.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum InDoubt {
    Pass { up_to: u64 },
    Refuse,
}

/// The writers of one batch to whom an issuer has answered that the cart may be full.
pub(super) struct Doubted {
    pub destination: Destination,
    pub writers: Vec<Writer>,
    /// When the first of them asked.
    pub since: Time,
    pub issuer: NodeId,
    pub fullness: Fullness,
}

/// The batches that are waiting for a read of their cart.
#[derive(Default)]
pub(super) struct SizeChecks {
    /// Those whose issuers have answered during the present event.
    arriving: Vec<Doubted>,
    /// Those whose checks were out of date, and when each starts over.
    resting: VecDeque<(Time, Doubted)>,
    reading: BTreeMap<Id, Doubted>,
    /// The reads that have ended during the present event, with the cart unless they were refused.
    ended: Vec<(Id, Option<Found>)>,
    /// How many writers `resting` and `reading` have.
    writers: usize,
}

impl SizeChecks {
    pub fn add(&mut self, batch: Doubted) {
        self.arriving.push(batch);
    }

    /// Where the writes that wait are bound, and since when.
    pub fn delayed(&self) -> impl Iterator<Item = (&Destination, Time)> {
        self.reading.values().map(|it| (&it.destination, it.since))
    }

    /// Takes the next step for each batch that has been added.
    pub fn start(&mut self, local: &mut Local, reads: &mut Ballots, writes: &mut WriteConvoys) {
        for batch in self.arriving.drain(..) {
            // Writers go round in batches that are all at the same step.
            if let SizeCheck::AskingOwners {
                owners,
                deadline,
                in_doubt,
            } = batch.writers[0].size_check.clone()
            {
                batch.ask_owners(local, writes, &owners, deadline, in_doubt);
                continue;
            }
            if batch.writers[0].checked_up_to().is_some() {
                local.counters.size_checks_repeated += batch.writers.len() as u64;
                self.writers += batch.writers.len();
                self.resting
                    .push_back((local.now + RECHECK_SIZE_AFTER, batch));
                continue;
            }
            let id = local.new_id();
            local.counters.size_checks += batch.writers.len() as u64;
            let read = Read {
                shares_receipts: batch.writers.iter().any(|it| it.request.is_some()),
                ..Read::of(batch.destination.key.clone())
            };
            reads.join(Asker::SizeCheck(id), read);
            self.writers += batch.writers.len();
            self.reading.insert(id, batch);
        }
    }

    pub fn read_ended(&mut self, id: Id, cart: Option<Found>) {
        self.ended.push((id, cart));
    }

    /// Takes the next step for each batch whose read has ended.
    pub fn decide(&mut self, local: &mut Local, writes: &mut WriteConvoys) {
        for (id, cart) in std::mem::take(&mut self.ended) {
            self.decide_one(local, writes, id, cart.as_ref());
        }
    }

    fn decide_one(
        &mut self,
        local: &mut Local,
        writes: &mut WriteConvoys,
        id: Id,
        cart: Option<&Found>,
    ) {
        let Some(mut batch) = self.reading.remove(&id) else {
            return;
        };
        self.writers -= batch.writers.len();
        let Some(cart) = cart else {
            return batch.pass_undecided(local, writes);
        };

        let ceiling = local.settings.ceiling();
        let hides_too_much = cart.moment.hidden_bytes > ceiling;
        let spare = (ceiling + ceiling / 4).saturating_sub(cart.moment.hidden_bytes);
        let small = spare / SHARES_OF_SPARE_ROOM;
        let is_degraded = cart.degraded;
        let cart = MeasuredCart::of(&cart.decoded);
        let taken = cart.row.taken_bytes().min(ceiling);
        // A degraded read may have missed a clear.
        let limit = match is_degraded {
            true => ceiling + taken,
            false => local.settings.max_cart_bytes + taken,
        };
        let (mut fitting, mut keyed, mut far_over) = (Vec::new(), Vec::new(), Vec::new());
        // The read has shown nothing of the writes that the issuer was still waiting for. They get until the deadline.
        let up_to = match local.now < batch.deadline(local) {
            true => u64::from(batch.fullness.stored) + local.settings.leeway(),
            false => batch.undecided_up_to(local),
        };
        for mut writer in std::mem::take(&mut batch.writers) {
            if writer.needs_numbers
                && !is_degraded
                && let Some(refusal) = why_it_finds_no_number(cart.row, &writer)
            {
                local.reply(writer.ticket, Reply::Refused(refusal));
                continue;
            }
            let is_piling_up = piles_up(cart, &writer, local.settings.most_surplus_values())
                || (hides_too_much
                    && !writer.plan.clears()
                    && overflows(cart, &writer.plan, writer.context.as_ref(), small));
            let limit = limit_for(cart.row, &writer.plan, limit, ceiling + taken);
            if !is_piling_up && !overflows(cart, &writer.plan, writer.context.as_ref(), limit) {
                local.counters.size_checks_undecided += u64::from(is_degraded);
                writer.size_check = SizeCheck::Passed { up_to };
                fitting.push(writer);
            } else if writer.request.is_some() {
                match is_piling_up
                    || overflows(cart, &writer.plan, writer.context.as_ref(), ceiling + taken)
                {
                    true => far_over.push(writer),
                    false => keyed.push(writer),
                }
            } else {
                refuse(local, &writer);
            }
        }
        writes.send_again(local.now, &batch.destination, batch.since, fitting);
        // Owners answer in a few bytes, so a large cart does not give them longer.
        let deadline = batch.deadline(local).min(local.now + CHECK_SIZE_UNTIL_AGE);
        let owners = local.owners_of(&batch.destination.key);
        let up_to = batch.undecided_up_to(local);
        for (writers, deadline, in_doubt) in [
            (keyed, deadline, InDoubt::Pass { up_to }),
            (far_over, local.now + AWAIT_RECORD_FOR, InDoubt::Refuse),
        ] {
            let destination = batch.destination.clone();
            Doubted {
                destination,
                writers,
                ..batch
            }
            .ask_owners(local, writes, &owners, deadline, in_doubt);
        }
    }

    pub fn tick(&mut self, local: &mut Local, writes: &mut WriteConvoys) {
        let now = local.now;
        while let Some((_, mut batch)) = self.resting.pop_front_if(|(until, _)| *until <= now) {
            self.writers -= batch.writers.len();
            for writer in &mut batch.writers {
                writer.size_check = SizeCheck::NotBegun;
            }
            self.arriving.push(batch);
        }
        let late = self
            .reading
            .extract_if(.., |_, batch| now >= batch.deadline(local));
        for (_, batch) in Vec::from_iter(late) {
            self.writers -= batch.writers.len();
            batch.pass_undecided(local, writes);
        }
    }

    pub fn waiting_writers(&self) -> usize {
        self.writers
    }
}

impl Doubted {
    /// A cart that is over its limit gets the time to send the excess as well. With a fixed deadline, a cart that had
    /// become too large to read in time would grow without end.
    fn deadline(&self, local: &Local) -> Time {
        let excess = self
            .fullness
            .total()
            .saturating_sub(local.settings.max_cart_bytes as u64);
        let to_send_excess = Duration::from_micros(excess * MICROS_PER_BYTE as u64);
        let patience = match self.fullness.has_text {
            true => SLOW_REPLY_PATIENCE,
            false => CHECK_SIZE_UNTIL_AGE,
        };
        self.since + patience + to_send_excess
    }

    /// It takes in what the issuer has promised, so that a write is not held up for ever by others that never come.
    fn undecided_up_to(&self, local: &Local) -> u64 {
        self.fullness.total() + local.settings.leeway()
    }

    /// Sends the writers to one of `owners`, other than the issuer that has just answered. With none left they are refused.
    fn ask_owners(
        mut self,
        local: &mut Local,
        writes: &mut WriteConvoys,
        owners: &[NodeId],
        deadline: Time,
        in_doubt: InDoubt,
    ) {
        let owners: SmallVec<_> = owners
            .iter()
            .copied()
            .filter(|owner| *owner != self.issuer)
            .collect();
        if owners.is_empty() {
            return self.writers.iter().for_each(|writer| refuse(local, writer));
        }
        for writer in &mut self.writers {
            writer.size_check = SizeCheck::AskingOwners {
                owners: owners.clone(),
                deadline,
                in_doubt,
            };
        }
        writes.send_again(local.now, &self.destination, self.since, self.writers);
    }

    fn pass_undecided(mut self, local: &mut Local, writes: &mut WriteConvoys) {
        let up_to = self.undecided_up_to(local);
        pass_undecided(local, &mut self.writers, up_to);
        writes.send_again(local.now, &self.destination, self.since, self.writers);
    }
}

/// The owner that some writers were asking for their records cannot answer. Those that are refused are taken out.
pub(super) fn go_on_without_owner(local: &mut Local, writers: &mut Vec<Writer>) {
    let Some(SizeCheck::AskingOwners {
        owners, in_doubt, ..
    }) = writers.first().map(|writer| writer.size_check.clone())
    else {
        return;
    };
    match in_doubt {
        InDoubt::Pass { up_to } => pass_undecided(local, writers, up_to),
        InDoubt::Refuse if owners.len() == 1 => {
            writers.drain(..).for_each(|writer| refuse(local, &writer))
        }
        InDoubt::Refuse => {
            for writer in writers {
                writer.size_check = SizeCheck::AskingOwners {
                    owners: owners[1..].into(),
                    deadline: local.now + AWAIT_RECORD_FOR,
                    in_doubt,
                };
            }
        }
    }
}

/// Accepts writes whose check could not be finished.
fn pass_undecided(local: &mut Local, writers: &mut [Writer], up_to: u64) {
    local.counters.size_checks_undecided += writers.len() as u64;
    writers
        .iter_mut()
        .for_each(|writer| writer.size_check = SizeCheck::Passed { up_to });
}

fn refuse(local: &mut Local, writer: &Writer) {
    local.counters.full_cart_refusals += 1;
    local.reply(
        writer.ticket,
        Reply::Refused(Refusal::CartFull {
            limit: local.settings.max_cart_bytes,
        }),
    );
}

/// A cart with its size, which is worked out once for a whole batch.
#[derive(Clone, Copy)]
struct MeasuredCart<'a> {
    row: &'a Row,
    bytes: usize,
    surplus_values: usize,
}

impl<'a> MeasuredCart<'a> {
    fn of(row: &'a Row) -> Self {
        Self {
            row,
            bytes: row.cart_bytes(),
            surplus_values: row.surplus_values(),
        }
    }
}

impl Found {
    /// Whether a write that is built on this read is likely to be refused for the cart's size.
    pub fn lacks_room_for(&self, plan: &Plan, max_cart_bytes: usize) -> bool {
        let limit = max_cart_bytes + self.decoded.taken_bytes();
        overflows(
            MeasuredCart::of(&self.decoded),
            plan,
            Some(&self.context()),
            limit,
        )
    }
}

/// A string that fits by itself may stand beside those that were set at the same time, of which only one shows.
fn limit_for(cart: &Row, plan: &Plan, limit: usize, ceiling: usize) -> usize {
    let fits_alone = || !overflows(MeasuredCart::of(&Row::default()), plan, None, limit);
    let is_of_the_string = |it: Need| *it.field == *STRING_FIELD || is_expiry_field(&it.field);
    match plan.assigned(STRING_FIELD).is_some()
        && plan.needs().all(is_of_the_string)
        && fits_alone()
    {
        true => ceiling.min(limit + cart.only_fields([STRING_FIELD].into_iter()).cart_bytes()),
        false => limit,
    }
}

/// Whether a write would leave the cart over the limit, and larger than it was.
///
/// One that only changes the quantities of existing lines never does, though 10 is a byte longer than 9: a shopper must
/// be able to edit a full cart. Nor does one that only sets its deadline.
fn overflows(cart: MeasuredCart, plan: &Plan, context: Option<&Context>, limit: usize) -> bool {
    let is_overflow = |bytes_after: usize| bytes_after > limit && bytes_after > cart.bytes;
    let needs: Vec<Need> = plan.needs().collect();
    if context.is_none() && needs.iter().all(|need| need.value_bytes == 0) {
        // Plain adds come in large batches, and a merge for each would walk the whole cart.
        return is_overflow(cart.bytes + cart.row.growth_at_most(&needs));
    }
    let delta = plan.delta(context, &unissued_dots(&needs));
    let is_quantity_edit = |line: Line| {
        let is_number = line
            .assignments
            .iter()
            .all(|it| whole_number(it.value).is_some());
        is_expiry_field(line.field) || (cart.row.has_line(line.field) && is_number)
    };
    !delta.lines().all(is_quantity_edit) && is_overflow(cart.row.merge(&delta).cart_bytes())
}

/// Goes by what the write's own removals and sets leave of the cart.
fn why_it_finds_no_number(cart: &Row, writer: &Writer) -> Option<Refusal> {
    let Writer { plan, context, .. } = writer;
    let needs = Vec::from_iter(plan.needs());
    let left = (context.as_ref())
        .map(|it| cart.merge(&plan.delta(Some(it), &unissued_dots(&needs)).ended()));
    // Only a sum that is to be answered must fit, and the cart may have a retry's units already.
    let must_fit = writer.report && writer.request.is_none();
    let adds = added_to(&needs).map(|(field, units)| (field, if must_fit { units } else { 0 }));
    why_no_sum(left.as_ref().unwrap_or(cart), adds)
}

/// Whether a write would add to the surplus values of a cart that may have no more. A deadline is always accepted.
fn piles_up(cart: MeasuredCart, writer: &Writer, most: usize) -> bool {
    let Some(context) = writer
        .context
        .as_ref()
        .filter(|_| cart.surplus_values >= most)
    else {
        return false;
    };
    let needs = Vec::from_iter(writer.plan.needs());
    let delta = writer.plan.delta(Some(context), &unissued_dots(&needs));
    !delta.lines().all(|line| is_expiry_field(line.field))
        && cart.row.merge(&delta).surplus_values() > cart.surplus_values
}

/// Dots to try a write out with, in a lane that no actor has.
fn unissued_dots(needs: &[Need]) -> Allocation {
    let mut end = 0;
    let next_span = |need: &Need| {
        end += u64::from(need.dots);
        Span {
            lane: Lane(u64::MAX),
            start: end - u64::from(need.dots),
            end,
        }
    };
    Allocation {
        spans: needs.iter().map(next_span).collect(),
        ..Allocation::default()
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Actor, Change, Timestamp};

    use super::*;

    fn add(field: &str) -> Change {
        Change::Add {
            field: field.as_bytes().into(),
            quantity: 9,
        }
    }

    fn set(field: &str, value: &'static str) -> Change {
        Change::Set {
            field: field.as_bytes().into(),
            value: value.into(),
        }
    }

    fn remove(field: &str) -> Change {
        Change::Remove {
            field: field.as_bytes().into(),
        }
    }

    #[test]
    fn a_string_that_fits_is_not_refused_for_a_rival_that_it_has_not_seen() {
        let string = |bytes| {
            Plan::of([
                Change::Clear,
                Change::Set {
                    field: STRING_FIELD.into(),
                    value: vec![b'x'; bytes].into(),
                },
            ])
        };
        let (rival, context) = (string(601), Context::default());
        let mut dots = unissued_dots(&Vec::from_iter(rival.needs()));
        dots.spans[0].lane = Lane(1);
        let row = rival.delta(None, &dots);
        let is_refused = |plan: Plan, ceiling| {
            overflows(
                MeasuredCart::of(&row),
                &plan,
                Some(&context),
                limit_for(&row, &plan, 1000, ceiling),
            )
        };
        assert!(!is_refused(string(600), 4000));
        assert!(is_refused(string(1001), 4000));
        assert!(is_refused(string(600), 1100));

        let mut with_a_line = string(1);
        with_a_line.push(Change::Set {
            field: b"note"[..].into(),
            value: vec![b'x'; 900].into(),
        });
        assert!(is_refused(with_a_line, 4000));
        let lines = Row::live(b"mug", dots.spans[0]);
        assert_eq!(limit_for(&lines, &string(600), 1000, 4000), 1000);
    }

    #[test]
    fn the_writes_that_overflow_a_cart() {
        let plan = Plan::of([add("mug"), set("note", "gift")]);
        let needs = Vec::from_iter(plan.needs());
        let spans = Row::default()
            .next_dots(Actor::from_random(1 << 40), &Vec::from_iter(&needs))
            .unwrap();
        let row = plan.delta(
            None,
            &Allocation {
                spans,
                timestamp: Timestamp(1),
            },
        );
        let cart = MeasuredCart::of(&row);
        assert_eq!(cart.bytes, 59);
        let (fresh, stale) = (Context::of(&row), Context::default());
        let (fresh, stale) = (Some(&fresh), Some(&stale));

        let cases = [
            (
                "a new line that just fits",
                vec![add("pen")],
                None,
                86,
                false,
            ),
            (
                "a new line that is a byte too long",
                vec![add("pen")],
                None,
                85,
                true,
            ),
            (
                "the same with a context, fitting",
                vec![add("pen")],
                fresh,
                86,
                false,
            ),
            (
                "the same with a context, too long",
                vec![add("pen")],
                fresh,
                85,
                true,
            ),
            ("a line with the empty name", vec![add("")], None, 82, true),
            (
                "a longer value that just fits",
                vec![set("note", "gifts")],
                fresh,
                60,
                false,
            ),
            (
                "a longer value that does not",
                vec![set("note", "gifts")],
                fresh,
                59,
                true,
            ),
            // From here on the cart is over its limit already.
            ("an add to a line", vec![add("mug")], None, 10, false),
            (
                "an add to a line, beside a new line",
                vec![add("mug"), add("pen")],
                None,
                10,
                true,
            ),
            (
                "a deadline",
                vec![crate::Moment::default().assigning(crate::Deadline::Never)],
                fresh,
                10,
                false,
            ),
            (
                "a longer quantity",
                vec![set("mug", "1000")],
                fresh,
                10,
                false,
            ),
            (
                "a quantity from a stale context",
                vec![set("mug", "2")],
                stale,
                10,
                false,
            ),
            (
                "a quantity for a new line",
                vec![set("pen", "1")],
                fresh,
                10,
                true,
            ),
            (
                "text in place of a quantity",
                vec![set("mug", "x")],
                fresh,
                10,
                true,
            ),
            (
                "a value of the same length",
                vec![set("note", "rush")],
                fresh,
                10,
                false,
            ),
            (
                "the same, kept beside an unseen value",
                vec![set("note", "rush")],
                stale,
                10,
                true,
            ),
            (
                "the value that the line holds, in its place",
                vec![set("note", "gift")],
                fresh,
                10,
                false,
            ),
            (
                "a second copy of that value",
                vec![set("note", "gift")],
                stale,
                10,
                true,
            ),
            (
                "a line in place of another",
                vec![remove("mug"), add("pen")],
                fresh,
                10,
                false,
            ),
            (
                "a line in place of an unseen one",
                vec![remove("mug"), add("pen")],
                stale,
                10,
                true,
            ),
            (
                "a clear, and a smaller cart",
                vec![Change::Clear, add("pen")],
                fresh,
                10,
                false,
            ),
            (
                "a clear, and a larger one",
                vec![Change::Clear, add("a"), add("b"), add("c")],
                fresh,
                10,
                true,
            ),
        ];
        for (case, changes, context, limit, expected) in cases {
            assert_eq!(
                overflows(cart, &Plan::of(changes), context, limit),
                expected,
                "{case}"
            );
        }
    }
}
