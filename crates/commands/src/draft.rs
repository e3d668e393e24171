//! A key as commands see it: the row that was read, with their own changes laid over it.
//!
//! Every command that reads before it writes is worked out here, whether alone or with others.

mod contents;

use std::collections::BTreeMap;
use std::ops::Range;

use bytes::Bytes;
use cartwheel_causal::{
    CannotLower, Change, Field, KeyType, Lowering, Plan, Row, Value, whole_number,
};
use cartwheel_expiry::{DEADLINE, Deadline, Moment, is_expiry_field};

use crate::{
    Basis, Command, Contents, Footing, NewDeadline, Now, Reply, ReplyTooLarge, Scale, SetString,
    Step, View, When, fields,
};

const NOT_AN_INTEGER: &str = "hash value is not an integer";
pub const OVERFLOW: &str = "increment or decrement would overflow";
const RENEWED_UNSEEN: &str =
    "the deadline is saved, but the key may be out of reach, so whether it exists is not known";

/// The key so far, and the changes that made it so.
#[derive(Clone)]
pub struct Draft<'a> {
    read: &'a Row,
    /// None for a field that has been removed.
    overlay: BTreeMap<Field, Option<Bytes>>,
    /// A command has removed every field that was read, or all but the deadline.
    is_read_gone: bool,
    line_count: usize,
    deadline: Option<Deadline>,
    /// The key had a deadline when a command emptied it, and no command has filled it again.
    was_emptied: bool,
    /// A command has deleted the key, or removed its last line.
    was_deleted: bool,
    /// A deadline that was given while the key seemed not to exist.
    unseen_renewal: Option<Deadline>,
    /// Where `EXPIRE` has answered 0 and given one, among the replies.
    unseen_expires: Vec<Range<usize>>,
    /// The read was not degraded, or the client has accepted stale answers.
    pub may_show: bool,
    /// The present command is nothing but positive `HINCRBY`s.
    only_adds: bool,
    /// How many changes the commands before it have made.
    earlier_changes: usize,
    /// A command went ahead only because the key had not expired, or has counted on from its total.
    needs_the_key: bool,
    footing: Footing,
    seed: u64,
    moment: &'a Moment,
    now: Now,
    changes: Vec<Change>,
    /// What those changes come to, which a lowering must know.
    plan: Plan,
    /// The concurrent versions that a `SET` has replaced, apart from the one that `GET` would have shown.
    pub replaced_versions: usize,
    pub max_reply_bytes: usize,
}

pub fn gives_a_deadline(change: &Change) -> bool {
    matches!(change, Change::Set { field, .. } if **field == *DEADLINE)
}

impl<'a> Draft<'a> {
    pub fn new(basis: Basis<'a>) -> Self {
        let (read, deadline) = (basis.row, Deadline::of(basis.row));
        let now = Now {
            clocks: basis.moment.clocks,
            own: basis.own_clock,
        };
        let (overlay, changes, plan) = Default::default();
        let line_count = read.line_count();
        Self {
            read,
            overlay,
            is_read_gone: false,
            line_count,
            deadline,
            was_emptied: false,
            was_deleted: false,
            unseen_renewal: None,
            unseen_expires: Vec::new(),
            may_show: false,
            only_adds: false,
            earlier_changes: 0,
            needs_the_key: false,
            footing: basis.footing,
            seed: basis.seed,
            moment: basis.moment,
            now,
            changes,
            plan,
            replaced_versions: 0,
            max_reply_bytes: 0,
        }
    }

    /// Call before the first step of each command.
    pub fn begin_command(&mut self, command: &Command, max_reply_bytes: usize) {
        self.may_show = self.footing == Footing::Quorum || command.takes_stale;
        self.only_adds = command.only_adds();
        self.max_reply_bytes = max_reply_bytes;
        self.earlier_changes = self.changes.len();
        // A transaction may have been watched, and a script may go by any reply.
        self.needs_the_key |=
            (command.is_transaction || command.shows_contents()) && self.is_sure_of_the_time();
    }

    /// Whether a key that the read has shown was truly alive during it.
    fn is_sure_of_the_time(&self) -> bool {
        self.footing == Footing::Quorum && self.moment.clocks.is_some_and(|it| it.agree)
    }

    /// Call after its last. Says whether it has moved the deadline of what was read.
    pub fn end_command(&mut self, reply: &mut Reply) -> bool {
        if self.exists() {
            self.unseen_renewal = None;
            self.unseen_expires.clear();
        }
        // 0 would say that there is no key, which may be stale.
        for zero in self.unseen_expires.drain(..).rev() {
            let mut error = Reply::new(reply.protocol);
            error.error("UNCONFIRMED", RENEWED_UNSEEN);
            reply.bytes.splice(zero, error.bytes);
        }
        let own_changes = &self.changes[self.earlier_changes..];
        !self.plan.clears() && own_changes.iter().any(gives_a_deadline)
    }

    /// Writes one command's reply. As in Redis, a command that fails changes nothing, and later ones go on.
    pub fn take(&mut self, step: &Step, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        let existed = self.exists();
        self.apply(step, reply)?;
        if !self.exists() {
            self.was_deleted |= existed || matches!(step, Step::Delete);
            self.was_emptied |= self.deadline.take().is_some();
        } else if std::mem::take(&mut self.was_emptied) && self.deadline.is_none() {
            // The node cannot tell from the changes that the key was empty for a moment.
            self.record(Change::Remove {
                field: DEADLINE.into(),
            });
        }
        Ok(())
    }

    /// Adds what depends on all of the commands together, and gives their changes.
    pub fn finish(&mut self) -> Vec<Change> {
        if let Some(deadline) = self.unseen_renewal.filter(|_| !self.exists()) {
            self.record(self.moment.assigning(deadline));
        } else if self.was_emptied {
            self.record(Change::Remove {
                field: DEADLINE.into(),
            });
        }
        if self.plan.needs().any(|need| !is_expiry_field(&need.field)) {
            let joined = (!self.was_deleted && !self.plan.clears()).then_some(self.read);
            let deadline = self.deadline.filter(|_| self.needs_the_key);
            self.changes.extend(self.moment.stamping(joined, deadline));
        }
        std::mem::take(&mut self.changes)
    }

    /// Whether a deadline is to be written for a key that is out of sight. A write that also made the key could not say that.
    pub fn renews_unseen(&self) -> bool {
        self.unseen_renewal.is_some()
    }

    /// Whether the key is now to expire sooner than it was when it was read.
    pub fn shortens_life(&self) -> bool {
        let (old, new) = (
            Deadline::of(self.read),
            self.deadline.or(self.unseen_renewal),
        );
        let end = |deadline| self.now.expiry_of(deadline).unwrap_or(i64::MAX);
        end(new) < end(old)
    }

    pub fn has_changes(&self) -> bool {
        !self.changes.is_empty() || self.renews_unseen()
    }

    /// Whether the key exists whatever the read has missed.
    pub fn has_written_contents(&self) -> bool {
        self.overlay.values().any(Option::is_some)
    }

    fn apply(&mut self, step: &Step, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        // An increment that outlived its total would begin a counter whose client is never told 1, and so sets no deadline.
        self.needs_the_key |=
            (step.counts() || step.rests_on_the_key()) && self.is_sure_of_the_time();
        let lines_before = self.line_count;
        match step {
            Step::Show(view) => {
                self.seed = self.seed.wrapping_add(1);
                self.show(view, reply)?;
            }
            Step::Match { .. } => unreachable!("it is matched first"),
            Step::Fail(error) => _ = reply.error("ERR", error),
            Step::Delete => {
                reply.flag(self.exists());
                self.clear();
            }
            Step::Script(_) => unreachable!("it is run first"),
            Step::Become {
                only_if_absent: true,
                ..
            } if self.exists() => _ = reply.flag(false),
            Step::Become { image, .. } => {
                self.clear();
                (image.fields.iter()).for_each(|(field, value)| self.assign(field, value));
                (image.deadline.into_iter()).for_each(|it| self.assign_deadline(it));
                reply.flag(true);
            }
            Step::SetString(set) => self.set_string(set, reply)?,
            Step::SetStringIfAbsent(stored) => {
                reply.flag(!self.exists());
                self.set_quietly(stored.clone(), false, NewDeadline::None);
            }
            Step::Edit(edit) => {
                edit.apply(self, reply);
                if edit.shows_contents() {
                    reply.fits(self.max_reply_bytes)?;
                }
            }
            Step::TakeString => {
                self.show(&View::String, reply)?;
                if !self.refuses(KeyType::String) {
                    self.remove_increments(fields::STRING);
                    self.put(&fields::STRING.into(), None);
                    self.record(Change::Remove {
                        field: fields::STRING.into(),
                    });
                }
            }
            Step::TouchString(Err(wrong)) if self.string().is_some() => {
                _ = reply.error("ERR", wrong)
            }
            Step::TouchString(deadline) => {
                self.show(&View::String, reply)?;
                match deadline
                    .as_ref()
                    .ok()
                    .filter(|_| !self.refuses(KeyType::String))
                {
                    Some(NewDeadline::Is(when)) => self.expire(*when),
                    Some(NewDeadline::None) => self.persist(),
                    Some(NewDeadline::Unchanged) | None => {}
                }
            }
            Step::Expire { when, conditions } => {
                let goes_ahead =
                    self.exists() && conditions.allow(self.expiry(), self.now.time_of(*when));
                let start = reply.bytes.len();
                reply.flag(goes_ahead);
                let is_unseen = !self.exists() && conditions.may_lengthen();
                if is_unseen && !self.may_show && self.now.deadline(*when).is_some() {
                    self.unseen_expires.push(start..reply.bytes.len());
                }
                if goes_ahead || is_unseen {
                    self.expire(*when);
                }
            }
            Step::Persist => {
                reply.flag(self.expiry().is_some());
                self.persist();
            }
            Step::ShowDeadline(scale) => _ = reply.integer(self.time_to_show(*scale)),
            Step::Add { field, quantity }
                if self.may_be_gone(fields::STRING) && !self.has_written_contents() =>
            {
                self.add(field, *quantity, reply)
            }
            _ if self.refuses(KeyType::Hash) => _ = reply.wrong_type(),
            Step::Add { field, quantity } => self.add(field, *quantity, reply),
            Step::Lower { field, by } => self.lower(field, *by, reply),
            Step::Set { pairs, says_ok } => {
                pairs
                    .iter()
                    .for_each(|(field, value)| self.assign(field, value));
                _ = if *says_ok {
                    reply.status("OK")
                } else {
                    reply.integer(self.line_count - lines_before)
                };
            }
            Step::SetIfAbsent { field, value } => {
                if self.value(field).is_none() {
                    self.assign(field, value);
                }
                reply.integer(self.line_count - lines_before);
            }
            Step::Remove(items) => {
                for item in items {
                    self.put(item, None);
                    fields::removing(item.clone())
                        .into_iter()
                        .for_each(|change| self.record(change));
                }
                reply.integer(lines_before - self.line_count);
            }
        }
        Ok(())
    }

    fn show(&self, view: &View, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        view.show(self, reply, self.max_reply_bytes, || self.seed)
    }

    /// Whether an add is to go ahead in spite of what the read shows in this field. It is refused only if that is certain.
    fn may_be_gone(&self, field: &[u8]) -> bool {
        self.only_adds && self.footing < Footing::Quorum && !self.overlay.contains_key(field)
    }

    fn set_string(&mut self, set: &SetString, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        let goes_ahead = set
            .only_if_exists
            .is_none_or(|wanted| wanted == self.exists());
        if set.shows_old_value {
            self.show(&View::String, reply)?;
        } else if goes_ahead {
            reply.status("OK");
        } else {
            reply.value(None);
        }
        if goes_ahead && !(set.shows_old_value && self.refuses(KeyType::String)) {
            if let Some(string) = self.row().and_then(|row| row.line(fields::STRING)) {
                let others = fields::versions(&string).len().saturating_sub(1);
                self.replaced_versions += others + usize::from(self.read.holds(KeyType::Hash));
            }
            self.needs_the_key |= set.only_if_exists == Some(true);
            let keeps = matches!(set.deadline, NewDeadline::Unchanged);
            match keeps && self.exists() {
                true => self.clear_all_but_deadline(),
                false => self.clear(),
            }
            self.assign(&fields::STRING.into(), &set.stored);
            match set.deadline {
                NewDeadline::Is(when) => self.expire(when),
                // With only its own clock's word for when it was made, it could pass for an earlier `SET`, and expire with a later one.
                _ if self.now.clocks.is_none() && self.deadline.is_none() => self.persist(),
                _ => {}
            }
        }
        Ok(())
    }

    /// When the key expires, in milliseconds since 1970.
    fn expiry(&self) -> Option<i64> {
        self.now.expiry_of(self.deadline)
    }

    /// What `TTL` and its kin answer.
    fn time_to_show(&self, Scale { unit, is_absolute }: Scale) -> i64 {
        match self.expiry() {
            _ if !self.exists() => -2,
            None => -1,
            Some(expiry) => {
                let millis = if is_absolute {
                    expiry
                } else {
                    (expiry - self.now.millis()).max(0)
                };
                millis / unit + i64::from(millis % unit * 2 >= unit)
            }
        }
    }

    fn expire(&mut self, when: When) {
        match self.now.deadline(when) {
            Some(deadline) => self.assign_deadline(deadline),
            None if self.exists() => self.clear(),
            None => {}
        }
    }

    /// It writes even if the key seems never to expire: a deadline may have been given where the read could not see it.
    fn persist(&mut self) {
        self.assign_deadline(Deadline::Never);
    }

    /// A key that seems not to exist may be on the other side of a cut, with a deadline that this one is to lengthen.
    fn assign_deadline(&mut self, deadline: Deadline) {
        if self.exists() {
            self.deadline = Some(deadline);
            self.record(self.moment.assigning(deadline));
        } else {
            self.unseen_renewal = Some(deadline);
        }
    }

    /// A transaction may ask this a thousand times, so what has been removed is not removed again.
    fn clear_all_but_deadline(&mut self) {
        let read = self
            .row()
            .into_iter()
            .flat_map(|row| row.lines())
            .map(|line| Field::from(line.field));
        let fields: Vec<Field> = read.chain(self.overlay.keys().cloned()).collect();
        for field in fields.into_iter().filter(|field| !is_expiry_field(field)) {
            self.record(Change::Remove { field });
        }
        self.show_no_fields();
    }

    fn add(&mut self, field: &Field, quantity: u32, reply: &mut Reply) {
        // No add counts beside text, even if a concurrent number is what shows.
        let untouched = self.row().filter(|_| !self.overlay.contains_key(field));
        if (untouched.and_then(|row| row.line(field))).is_some_and(|line| line.sum().is_none()) {
            if self.may_be_gone(field) {
                let field = field.clone();
                self.record(Change::Add { field, quantity });
                reply.value(None);
            } else {
                reply.error("ERR", NOT_AN_INTEGER);
            }
            return;
        }
        match self
            .number(field)
            .and_then(|number| number.checked_add(quantity.into()).ok_or(OVERFLOW))
        {
            Ok(sum) => self.increment(
                field,
                Change::Add {
                    field: field.clone(),
                    quantity,
                },
                sum,
                reply,
            ),
            Err(error) => _ = reply.error("ERR", error),
        }
    }

    fn lower(&mut self, field: &Field, by: u32, reply: &mut Reply) {
        match self.moment.lowering(self.read, &self.plan, field, by) {
            Ok(Lowering { result, .. }) if by == 0 && self.value(field).is_some() => {
                _ = reply.integer(result)
            }
            Ok(Lowering { change, result }) => self.increment(field, change, result, reply),
            Err(CannotLower::NotANumber) => _ = reply.error("ERR", NOT_AN_INTEGER),
            Err(CannotLower::Overflow) => _ = reply.error("ERR", OVERFLOW),
        }
    }

    /// Makes the change of an `HINCRBY`, which leaves `result` in the field.
    fn increment(&mut self, field: &Field, change: Change, result: i64, reply: &mut Reply) {
        let was_a_hash = !self.refuses(KeyType::Hash);
        self.put(field, Some(result.to_string().into()));
        self.record(change);
        let enough = match self.only_adds {
            true => Footing::Voter,
            false => Footing::FitCopy,
        };
        match was_a_hash && self.footing >= enough {
            true => reply.integer(result),
            false => reply.value(None),
        };
    }

    pub(crate) fn assign(&mut self, field: &Field, value: &Bytes) {
        self.put(field, Some(value.clone()));
        self.record(Change::Set {
            field: field.clone(),
            value: value.clone(),
        });
    }

    fn clear(&mut self) {
        self.show_no_fields();
        (self.deadline, self.was_emptied, self.unseen_renewal) = (None, false, None);
        self.unseen_expires.clear();
        self.record(Change::Clear);
    }

    fn show_no_fields(&mut self) {
        self.overlay.clear();
        self.is_read_gone = true;
        self.line_count = 0;
    }

    fn record(&mut self, change: Change) {
        self.plan.push(change.clone());
        self.changes.push(change);
    }

    fn put(&mut self, field: &Field, value: Option<Bytes>) {
        if fields::is_item(field) {
            self.line_count += usize::from(value.is_some());
            self.line_count -= usize::from(self.value(field).is_some());
        }
        self.overlay.insert(field.clone(), value);
    }

    /// The row that was read, unless a command has cleared it.
    fn row(&self) -> Option<&'a Row> {
        (!self.is_read_gone).then_some(self.read)
    }

    fn number(&self, field: &[u8]) -> Result<i64, &'static str> {
        match self.value(field) {
            None => Ok(0),
            Some(Value::Number(number)) => Ok(number),
            Some(Value::Bytes(bytes)) => whole_number(bytes).ok_or(NOT_AN_INTEGER),
        }
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Lane, Span, Stamp, Timestamp};
    use cartwheel_expiry::Clocks;

    use super::*;
    use crate::{Edit, Job, StringEdit};

    struct Found {
        decoded: Row,
        moment: Moment,
    }

    fn moment_between(earliest: u64, latest: u64) -> Moment {
        let mut moment = Moment::default();
        moment.clocks = Some(Clocks {
            earliest: Timestamp(earliest),
            latest: Timestamp(latest),
            agree: true,
        });
        moment
    }

    fn two_dots() -> Allocation {
        let dot = |start| Span {
            lane: Lane(1),
            start,
            end: start + 1,
        };
        Allocation {
            spans: [0, 1].map(dot).into_iter().collect(),
            timestamp: Timestamp(1),
        }
    }

    fn found_string(moment: Moment, deadline: Option<u64>) -> Found {
        let string = Change::Set {
            field: fields::STRING.into(),
            value: fields::stored_string(b"7"),
        };
        let deadline = deadline.map(|time| moment.assigning(Deadline::At(Timestamp(time))));
        let decoded = Plan::of([string].into_iter().chain(deadline)).delta(None, &two_dots());
        Found { decoded, moment }
    }

    fn changes_of_sets(
        found: &Found,
        only_if_exists: Option<bool>,
        deadlines: &[NewDeadline],
    ) -> Vec<Change> {
        let set = |&deadline| {
            Step::SetString(SetString {
                stored: fields::stored_string(b"ada"),
                only_if_exists,
                shows_old_value: false,
                deadline,
            })
        };
        changes_of(found, deadlines.iter().map(set).collect())
    }

    fn changes_of(found: &Found, steps: Vec<Step>) -> Vec<Change> {
        let job = Job::of(match &steps[..] {
            [step] => Command::of(step.clone()),
            _ => Command::transaction(steps),
        });
        let basis = Basis {
            row: &found.decoded,
            moment: &found.moment,
            footing: Footing::Quorum,
            own_clock: Timestamp(0),
            seed: 0,
            max_reply_bytes: 1000,
        };
        job.run(basis).unwrap().changes
    }

    fn stamp_of(mut changes: Vec<Change>) -> Stamp {
        match changes.pop() {
            Some(Change::Stamp(stamp)) => stamp,
            other => panic!("the last change is {other:?}"),
        }
    }

    /// The time of a `SET … KEEPTTL` whose read lasted from just before the key's deadline until just after.
    fn time_of_a_set_at_the_deadline(only_if_exists: Option<bool>) -> Timestamp {
        let found = found_string(moment_between(990, 1010), Some(1000));
        stamp_of(changes_of_sets(
            &found,
            only_if_exists,
            &[NewDeadline::Unchanged],
        ))
        .made
    }

    #[test]
    fn only_keepttl_takes_a_deadline_that_its_read_could_not_see() {
        let inherits = |deadlines: &[NewDeadline]| {
            let found = found_string(moment_between(5, 5), None);
            let changes = changes_of_sets(&found, None, deadlines);
            let clears = changes.contains(&Change::Clear);
            let joins_the_cart = stamp_of(changes).born < Some(Timestamp(5));
            assert_ne!(joins_the_cart, clears);
            joins_the_cart
        };
        let (keep, plain) = (NewDeadline::Unchanged, NewDeadline::None);
        assert!(inherits(&[keep]) && inherits(&[keep, keep]));
        assert!(!inherits(&[plain]) && !inherits(&[keep, plain]) && !inherits(&[plain, keep]));
    }

    #[test]
    fn a_set_that_went_ahead_only_because_its_key_lived_counts_as_made_in_time() {
        assert_eq!(time_of_a_set_at_the_deadline(Some(true)), Timestamp(1000));
        assert_eq!(time_of_a_set_at_the_deadline(None), Timestamp(1010));
    }

    /// It may have been watched, or have asked whether the key exists.
    #[test]
    fn a_transaction_that_found_its_key_alive_counts_as_made_in_time() {
        let found = found_string(moment_between(990, 1010), Some(1000));
        let changes = changes_of_sets(&found, None, &[NewDeadline::Unchanged; 2]);
        assert_eq!(stamp_of(changes).made, Timestamp(1000));
    }

    #[test]
    fn only_a_push_that_could_make_its_list_outlives_a_deadline_that_passed_during_its_read() {
        let push = |only_if_exists| {
            vec![Step::Edit(Edit::List(crate::ListEdit::Push {
                end: crate::End::Right,
                elements: vec!["mug".into()],
                only_if_exists,
            }))]
        };
        let mut found = found_string(moment_between(990, 1010), None);
        found.decoded = Row::default();
        let mut plan = Plan::of(changes_of(&found, push(false)));
        plan.push(found.moment.assigning(Deadline::At(Timestamp(1000))));
        found.decoded = plan.delta(None, &two_dots());
        assert_eq!(
            stamp_of(changes_of(&found, push(true))).made,
            Timestamp(1000)
        );
        assert_eq!(
            stamp_of(changes_of(&found, push(false))).made,
            Timestamp(1010)
        );
    }

    #[test]
    fn an_increment_expires_with_the_total_that_it_was_answered_from() {
        let found = found_string(moment_between(990, 1010), Some(1000));
        let incr = Step::Edit(Edit::String(StringEdit::Count(1)));
        let stamp = stamp_of(changes_of(&found, vec![incr]));
        assert_eq!(stamp.made, Timestamp(1000));
    }
}
