//! A cart as a transaction's commands see it: the row that was read, with their own changes laid over it.

use std::collections::BTreeMap;

use bytes::Bytes;
use cartwheel_causal::{Change, Field, Lowering, Plan, Row, Value, whole_number};

use super::hashes::{Action, View, in_redis_words};
use super::reply::Reply;
use crate::limits::Scheduler;

/// One command of a transaction.
pub enum Step {
    Show(View),
    Add { field: Field, quantity: u32 },
    Act { action: Action, says_ok: bool },
}

impl Step {
    /// The most that it adds to the write.
    pub fn changes(&self) -> usize {
        match self {
            Self::Show(_) | Self::Act { action: Action::Exists, .. } => 0,
            Self::Act { action: Action::Set(changes) | Action::Remove(changes), .. } => changes.len(),
            Self::Add { .. } | Self::Act { action: Action::Lower { .. } | Action::Clear, .. } => 1,
        }
    }

    pub fn as_add(&self) -> Option<(&Field, u32)> {
        match self {
            Self::Add { field, quantity } => Some((field, *quantity)),
            _ => None,
        }
    }
}

/// The replies need more memory than was reserved.
pub struct ReplyTooLarge;

/// The cart so far, and the changes that made it so.
pub struct Draft<'a> {
    read: &'a Row,
    /// None for a field that has been removed.
    overlay: BTreeMap<Field, Option<Bytes>>,
    length: usize,
    changes: Vec<Change>,
    /// What those changes come to, which a lowering must know.
    plan: Plan,
    max_reply_bytes: usize,
}

impl<'a> Draft<'a> {
    pub fn new(cart: &'a Row, max_reply_bytes: usize) -> Self {
        let length = cart.lines().count();
        let (overlay, changes, plan) = Default::default();
        Self { read: cart, overlay, length, changes, plan, max_reply_bytes }
    }

    /// Writes `EXEC`'s reply, and gives the changes. As in Redis, a command that finds no integer where it
    /// needs one gets an error in its place, and the others go on.
    pub async fn work_out(
        mut self,
        steps: &[Step],
        reply: &mut Reply,
        scheduler: &Scheduler,
    ) -> Result<Vec<Change>, ReplyTooLarge> {
        reply.array(steps.len());
        for step in steps {
            match step {
                Step::Show(view) => self.show(view, reply)?,
                Step::Add { field, quantity } => self.add(field, *quantity, reply),
                Step::Act { action, says_ok } => self.act(action, *says_ok, reply),
            }
            scheduler.take_break().await;
        }
        Ok(self.changes)
    }

    fn act(&mut self, action: &Action, says_ok: bool, reply: &mut Reply) {
        let before = self.length;
        match action {
            Action::Exists => _ = reply.flag(before > 0),
            Action::Clear => {
                self.overlay.clear();
                self.length = 0;
                self.record(Change::Clear);
                reply.flag(before > 0);
            }
            Action::Lower { item, by } => match self.read.lowering(&self.plan, item, *by) {
                Ok(Lowering { change, result }) => self.increment(item, change, result, reply),
                Err(why) => _ = reply.error("ERR", in_redis_words(why)),
            },
            Action::Set(changes) | Action::Remove(changes) => {
                for change in changes {
                    match change {
                        Change::Set { field, value } => self.put(field, Some(value.clone())),
                        Change::Remove { field } => self.put(field, None),
                        _ => unreachable!("these actions have no other changes"),
                    }
                    self.record(change.clone());
                }
                _ = if says_ok { reply.status("OK") } else { reply.integer(self.length.abs_diff(before)) };
            }
        }
    }

    fn add(&mut self, field: &Field, quantity: u32, reply: &mut Reply) {
        let sum =
            |number: i64| number.checked_add(quantity.into()).ok_or("increment or decrement would overflow");
        match self.number(field).and_then(sum) {
            Ok(sum) => self.increment(field, Change::Add { field: field.clone(), quantity }, sum, reply),
            Err(error) => _ = reply.error("ERR", error),
        }
    }

    /// Makes the change of an `HINCRBY`, which leaves `result` in the field.
    fn increment(&mut self, field: &Field, change: Change, result: i64, reply: &mut Reply) {
        self.put(field, Some(result.to_string().into()));
        self.record(change);
        reply.integer(result);
    }

    fn record(&mut self, change: Change) {
        self.plan.push(change.clone());
        self.changes.push(change);
    }

    /// The row that was read, unless the transaction has cleared it.
    fn cart(&self) -> Option<&'a Row> {
        (!self.plan.clears()).then_some(self.read)
    }

    fn show(&self, view: &View, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        match view {
            View::All => {
                reply.map(self.length);
                self.lines().try_for_each(|(field, value)| self.write(Some(value), reply.bulk(field)))?;
            }
            View::Fields => {
                reply.array(self.length);
                self.lines().try_for_each(|(field, _)| self.write(Some(Value::Bytes(field)), reply))?;
            }
            View::Values => {
                reply.array(self.length);
                self.lines().try_for_each(|(_, value)| self.write(Some(value), reply))?;
            }
            View::Length => _ = reply.integer(self.length),
            View::Has(field) => _ = reply.flag(self.value(field).is_some()),
            View::Number(field) => {
                _ = match self.number(field) {
                    Ok(number) => reply.integer(number),
                    Err(error) => reply.error("ERR", error),
                }
            }
            View::One(field) => self.write(self.value(field), reply)?,
            View::Some(fields) => {
                reply.array(fields.len());
                fields.iter().try_for_each(|field| self.write(self.value(field), reply))?;
            }
        }
        Ok(())
    }

    fn write(&self, value: Option<Value>, reply: &mut Reply) -> Result<(), ReplyTooLarge> {
        if reply.value(value).bytes.len() > self.max_reply_bytes { Err(ReplyTooLarge) } else { Ok(()) }
    }

    fn put(&mut self, field: &Field, value: Option<Bytes>) {
        self.length = self.length + usize::from(value.is_some()) - usize::from(self.value(field).is_some());
        self.overlay.insert(field.clone(), value);
    }

    fn value(&self, field: &[u8]) -> Option<Value<'_>> {
        match self.overlay.get(field) {
            Some(value) => value.as_deref().map(Value::Bytes),
            None => self.cart()?.line(field).map(|line| line.value()),
        }
    }

    fn number(&self, field: &[u8]) -> Result<i64, &'static str> {
        match self.value(field) {
            None => Ok(0),
            Some(Value::Number(number)) => Ok(number),
            Some(Value::Bytes(bytes)) => whole_number(bytes).ok_or("hash value is not an integer"),
        }
    }

    /// Those that the transaction has written come last.
    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        let read = self
            .cart()
            .into_iter()
            .flat_map(Row::lines)
            .filter(|line| !self.overlay.contains_key(line.field));
        let written = self
            .overlay
            .iter()
            .filter_map(|(field, value)| Some((&field[..], Value::Bytes(value.as_ref()?))));
        read.map(|line| (line.field, line.value())).chain(written)
    }
}
