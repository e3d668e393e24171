//! A cart as a transaction's commands see it: the row that was read, with their own changes laid over it.

use std::collections::BTreeMap;

use bytes::Bytes;
use cartwheel_causal::{Change, Field, Row, Value, whole_number};

use super::hashes::{Action, View};
use super::reply::Reply;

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
    /// None once it has been cleared.
    cart: Option<&'a Row>,
    /// None for a field that has been removed.
    overlay: BTreeMap<Field, Option<Bytes>>,
    length: usize,
    changes: Vec<Change>,
    max_reply_bytes: usize,
}

impl<'a> Draft<'a> {
    pub fn new(cart: &'a Row, max_reply_bytes: usize) -> Self {
        let length = cart.lines().count();
        Self { cart: Some(cart), overlay: BTreeMap::new(), length, changes: Vec::new(), max_reply_bytes }
    }

    /// Writes `EXEC`'s reply, and gives the changes. As in Redis, a command that finds no integer where it
    /// needs one gets an error in its place, and the others go on.
    pub fn work_out(mut self, steps: &[Step], reply: &mut Reply) -> Result<Vec<Change>, ReplyTooLarge> {
        reply.array(steps.len());
        for step in steps {
            match step {
                Step::Show(view) => self.show(view, reply)?,
                Step::Add { field, quantity } => {
                    let add = |_| Change::Add { field: field.clone(), quantity: *quantity };
                    self.increment(field, i64::from(*quantity), add, reply);
                }
                Step::Act { action, says_ok } => self.act(action, *says_ok, reply),
            }
        }
        Ok(self.changes)
    }

    fn act(&mut self, action: &Action, says_ok: bool, reply: &mut Reply) {
        let before = self.length;
        match action {
            Action::Exists => _ = reply.flag(before > 0),
            Action::Clear => {
                self.cart = None;
                self.overlay.clear();
                self.length = 0;
                self.changes.push(Change::Clear);
                reply.flag(before > 0);
            }
            Action::Lower { item, by } => {
                self.increment(
                    item,
                    -i64::from(*by),
                    |number| Change::assigning_number(item.clone(), number),
                    reply,
                );
            }
            Action::Set(changes) | Action::Remove(changes) => {
                for change in changes {
                    match change {
                        Change::Set { field, value } => self.put(field, Some(value.clone())),
                        Change::Remove { field } => self.put(field, None),
                        Change::Add { .. } | Change::Clear => unreachable!("these actions have none"),
                    }
                }
                self.changes.extend(changes.iter().cloned());
                _ = if says_ok { reply.status("OK") } else { reply.integer(self.length.abs_diff(before)) };
            }
        }
    }

    /// `change` is given the new number.
    fn increment(&mut self, field: &Field, by: i64, change: impl FnOnce(i64) -> Change, reply: &mut Reply) {
        let number = self.number(field);
        match number.and_then(|number| number.checked_add(by).ok_or("increment or decrement would overflow"))
        {
            Ok(number) => {
                self.put(field, Some(number.to_string().into()));
                self.changes.push(change(number));
                reply.integer(number)
            }
            Err(error) => reply.error("ERR", error),
        };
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
            None => self.cart?.line(field).map(|line| line.value()),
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
        let read =
            self.cart.into_iter().flat_map(Row::lines).filter(|line| !self.overlay.contains_key(line.field));
        let written = self
            .overlay
            .iter()
            .filter_map(|(field, value)| Some((&field[..], Value::Bytes(value.as_ref()?))));
        read.map(|line| (line.field, line.value())).chain(written)
    }
}
