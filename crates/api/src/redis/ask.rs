//! Commands that are one request to the node, as nearly all are, and the shapes of their replies.

use cartwheel_causal::{Change, Field, Line, Value};
use cartwheel_commands::{Contents, Reply, View};
use cartwheel_protocol::{self as node, Edit, Found, Read, Request, Saved, Write};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Stopped, clock};

use super::freshness::{self, Freshness};
use crate::check::encode_page;
use crate::rendered::Form;
use crate::store::{self, Failure, Store};

pub struct Ask {
    pub request: Request,
    pub shape: Shape,
}

impl Ask {
    pub fn show(key: Key, view: View, freshness: Freshness) -> Self {
        let mut read = Read::of(key);
        freshness.apply(&mut read);
        read.only_shows = true;
        Self {
            request: Request::Read(read.into()),
            shape: Shape::View(view),
        }
    }

    /// A positive `HINCRBY`.
    pub fn increment(key: &Key, field: &Field, quantity: u32) -> Self {
        let (key, field) = (key.clone(), field.clone());
        let add = Change::Add {
            field: field.clone(),
            quantity,
        };
        Self {
            request: Request::Write(adding(key.clone(), vec![add]).into()),
            shape: Shape::Quantity { key, field },
        }
    }
}

/// The write for positive `HINCRBY`s that have made no read.
pub fn adding(key: Key, adds: Vec<Change>) -> Write {
    Write {
        report: !adds.is_empty(),
        takes_turn: true,
        needs_numbers: !adds.is_empty(),
        ..Write::of(key, Edit::Cart(adds))
    }
}

/// Our own commands' replies are plain arrays in RESP3 too, so one recipe suits either protocol.
pub enum Shape {
    /// A cart, as one of the hash commands shows it.
    View(View),
    /// A cart or a page of versions, with its context.
    Contents(Key),
    /// A write's token and updated context.
    Receipt(Key),
    /// A line's quantity, as those who confirmed a write know it.
    Quantity { key: Key, field: Field },
}

impl Shape {
    /// The key, if this is the outcome of an add to a cart whose deadline seems to have passed.
    pub fn expiry_in(&self, outcome: &Result<node::Reply, Stopped>) -> Option<&Key> {
        match (self, outcome) {
            (Self::Quantity { key, .. }, Ok(node::Reply::Saved(saved))) => {
                may_have_expired(saved).then_some(key)
            }
            _ => None,
        }
    }

    /// Whether the node must be asked something more, before the reply can be written.
    pub fn is_unfinished(&self, outcome: &Result<node::Reply, Stopped>) -> bool {
        self.expiry_in(outcome).is_some()
    }

    /// With its `key`, a whole hash may be written from an earlier reply.
    pub fn fill(
        &self,
        key: Option<&Key>,
        outcome: Result<node::Reply, Stopped>,
        store: &Store,
        reply: &mut Reply,
    ) -> Result<(), Failure> {
        match self {
            Self::View(view) => {
                let found = store::boxed_found(outcome).map_err(freshness::explain)?;
                let show = |reply: &mut Reply| {
                    _ = view.show(&*found.decoded, reply, usize::MAX, rand::random)
                };
                match key.filter(|_| matches!(view, View::All)) {
                    Some(key) => (store.rendered).write(
                        (key, &found, Form::Hash(reply.protocol)),
                        reply,
                        show,
                    ),
                    None => show(reply),
                }
            }
            Self::Contents(key) => {
                let found = store::boxed_found(outcome)?;
                let form = Form::Contents {
                    signer: store.checker.keys.generation(),
                    next_end: found.moment.next_end,
                };
                let show = |reply: &mut Reply| contents(key, &found, store, reply);
                match key.space() {
                    Space::Cart => store.rendered.write((key, &found, form), reply, show),
                    Space::Object => show(reply),
                }
            }
            Self::Receipt(key) => {
                let saved = store::saved(outcome)?;
                let (token, context) = store.receipt(key, &saved);
                reply
                    .array(3)
                    .flag(saved.degraded)
                    .bulk(token)
                    .optional(context);
            }
            Self::Quantity { field, .. } => {
                quantity_after_add(&*store::saved(outcome)?, field, 0, reply)
            }
        }
        Ok(())
    }
}

/// Writes what `HINCRBY` answers with, leaving out so many `later` units.
///
/// If the quantity is not known, or the add has overflowed or was kept beside a value that is no number, the answer is nil. After an
/// error, the client would send the add again. A report with no line is from after the add's turn, and so tells nothing.
pub fn quantity_after_add(saved: &Saved, field: &Field, later: u64, reply: &mut Reply) {
    let value = |line: Line<'_>| {
        let line = line.before_adding(later);
        match (line.value(), line.sum()) {
            (Value::Number(number), Some(sum)) if sum <= i64::MAX.into() => Some(number),
            _ => None,
        }
    };
    let known = (saved.known.as_ref()).filter(|_| saved.why_no_number(field).is_none());
    match known.and_then(|known| value(known.line(field)?)) {
        Some(number) => reply.integer(number),
        // Its line has been removed since the first attempt.
        None if saved.is_retry && known.is_some_and(|it| it.line(field).is_none()) => {
            reply.integer(0)
        }
        None => reply.value(None),
    };
}

/// Whether the quantities that an add was told of belong to a cart that has expired or is past its deadline, by this node's clock.
pub fn may_have_expired(saved: &Saved) -> bool {
    (saved.known.as_deref()).is_some_and(|known| node::may_have_expired(known, clock::timestamp()))
}

/// A cart as Cartwheel's own commands show it.
pub fn lines_of(lines: &[(&[u8], Value)], reply: &mut Reply) {
    reply.array(2 * lines.len());
    for &(field, value) in lines {
        match value {
            Value::Number(number) => reply.bulk(field).integer(number),
            Value::Bytes(bytes) => reply.bulk(field).bulk(bytes),
        };
    }
}

fn contents(key: &Key, found: &Found, store: &Store, reply: &mut Reply) {
    let context = store.context(key, found);
    match key.space() {
        Space::Cart => {
            let Some(lines) = found.decoded.hash() else {
                reply.wrong_type();
                return;
            };
            lines_of(&lines, reply.array(3).flag(found.degraded).bulk(context));
        }
        Space::Object => {
            reply
                .array(4)
                .flag(found.degraded)
                .bulk(context)
                .optional(found.next.as_ref().map(encode_page));
            reply.array(found.values.len());
            found.values.iter().for_each(|value| _ = reply.bulk(value));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn an_add_that_was_removed_before_it_was_reported_is_not_told_zero() {
        let saved = Saved {
            known: Some(Default::default()),
            ..Saved::default()
        };
        let mut reply = Reply::new(cartwheel_commands::Protocol::Resp2);
        quantity_after_add(&saved, &b"mug"[..].into(), 0, &mut reply);
        assert_eq!(reply.bytes, b"$-1\r\n");
    }

    #[test]
    fn only_a_retry_whose_line_has_gone_is_told_zero() {
        for (is_retry, expected) in [(true, ":0\r\n"), (false, "$-1\r\n")] {
            let saved = Saved {
                known: Some(Default::default()),
                is_retry,
                ..Saved::default()
            };
            let mut reply = Reply::new(cartwheel_commands::Protocol::Resp2);
            quantity_after_add(&saved, &b"mug"[..].into(), 0, &mut reply);
            assert_eq!(reply.bytes, expected.as_bytes());
        }
    }
}
