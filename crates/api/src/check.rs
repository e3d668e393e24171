//! What makes a request right, whichever door it came in by.

use std::collections::BTreeSet;
use std::time::Duration;

use bytes::Bytes;
pub use cartwheel_causal::whole_number as integer;
use cartwheel_causal::{
    BadSignature, Change, Context, Dot, Field, PageCursor, Row, SCORED_MEMBERS, Span, increments_of,
};
pub use cartwheel_commands::{MAX_CHANGES, MAX_VALUE_BYTES};
use cartwheel_protocol::{Edit, Write};
use cartwheel_ring::{Key, WrongKeyLength};
use cartwheel_runtime::ContextKeys;

use crate::fields;

pub const MAX_ITEM_BYTES: usize = 1024;
/// Shops put whole JSON objects in sets.
const MAX_MEMBER_BYTES: usize = 16 << 10;
pub const MAX_QUANTITY: u32 = 1_000_000;
pub const MAX_IDEMPOTENCY_KEY_BYTES: usize = 255;
const DOT_DIGITS: usize = 32;
pub const MAX_TOKENS: usize = 256;
/// A JSON body or a Redis command: room for the context of a cart that is several times over the default limit.
pub const MAX_REQUEST_BYTES: usize = 8 << 20;

/// The client's mistake. Nothing was written.
#[derive(Debug, Clone, PartialEq, Eq, thiserror::Error)]
pub enum Wrong {
    #[error(transparent)]
    Key(#[from] WrongKeyLength),
    #[error(
        "an item may have at most {MAX_ITEM_BYTES} bytes, and this one has {0}; use a shorter name"
    )]
    LongItem(usize),
    #[error(
        "a member may have at most {MAX_MEMBER_BYTES} bytes, and this one has {0}; keep the rest in a hash"
    )]
    LongMember(usize),
    #[error("a value may have at most {MAX_VALUE_BYTES} bytes (1 MiB); split it over several keys")]
    LargeValue,
    #[error("a write must have 1 to {MAX_CHANGES} changes, and this one has {0}")]
    ChangeCount(usize),
    #[error("this quantity must be a whole number from {least} to {MAX_QUANTITY}")]
    Quantity { least: u32 },
    #[error(
        "{name} must be a whole number from 1 to {replicas}, this cluster's number of replicas"
    )]
    Quorum { name: char, replicas: usize },
    #[error(
        "only an add or a put can do without a context; read the key first, and send its context"
    )]
    NoContext,
    #[error("the context is not valid: {0}; read the key again, and send its context unchanged")]
    Context(BadSignature),
    #[error("an `after` token is not valid: {0}; send a token from a write to this key, unchanged")]
    Token(BadSignature),
    #[error("a read may have at most {MAX_TOKENS} `after` tokens; send only the latest")]
    TokenCount,
    #[error("the page is not valid; send the `next` of the page before, unchanged")]
    Page,
    #[error("an idempotency key must have 1 to {MAX_IDEMPOTENCY_KEY_BYTES} bytes; a UUID will do")]
    IdempotencyKey,
    #[error(
        "a lifetime must be a whole number of seconds from 1 to {}; leave it out to keep the deadline",
        i32::MAX
    )]
    Lifetime,
    #[error("{0} needs a cluster on this release alone; run `cartwheel upgrade finish`")]
    NeedsUpgrade(&'static str),
    /// Redis would find this too, but only when it ran the command. So it does not abort a transaction.
    #[error("{0}")]
    RedisArgument(String),
    /// The request is not well formed, in the words of the door that found it so.
    #[error("{0}")]
    Syntax(String),
}

/// The checks that depend on the cluster.
#[derive(Debug, Clone)]
pub struct Checker {
    pub keys: ContextKeys,
    /// N.
    pub replicas: std::sync::Arc<std::sync::atomic::AtomicUsize>,
}

impl Checker {
    pub fn replicas(&self) -> usize {
        self.replicas.load(std::sync::atomic::Ordering::Relaxed)
    }

    pub fn quorum(&self, name: char, digits: &[u8]) -> Result<usize, Wrong> {
        let quorum = integer(digits).and_then(|number| usize::try_from(number).ok());
        let replicas = self.replicas();
        quorum
            .filter(|quorum| (1..=replicas).contains(quorum))
            .ok_or(Wrong::Quorum { name, replicas })
    }

    /// The tokens of a read, as one row.
    pub fn after(&self, key: &Key, tokens: &[impl AsRef<[u8]>]) -> Result<Row, Wrong> {
        if tokens.len() > MAX_TOKENS {
            return Err(Wrong::TokenCount);
        }
        tokens.iter().try_fold(Row::default(), |all, token| {
            let row = self
                .keys
                .signer()
                .verify_token(key.as_bytes(), token.as_ref());
            Ok(all.and_token(&row.map_err(Wrong::Token)?))
        })
    }

    pub fn write(
        &self,
        key: Key,
        mut edit: Edit,
        context: Option<&[u8]>,
        w: Option<usize>,
        idempotency_key: Option<&[u8]>,
    ) -> Result<Write, Wrong> {
        let needs_context = match &mut edit {
            Edit::Cart(changes) => {
                // These come with another: a line's details, and the removal of a member from the sorted set too.
                let is_implied = |change: &&Change| match change {
                    Change::Set { field, .. } => fields::item_detailed_by(field).is_some(),
                    Change::Remove { field } => field.first() == Some(&SCORED_MEMBERS),
                    _ => false,
                };
                let asked_for = changes.iter().filter(|change| !is_implied(change));
                change_count(asked_for.clone().count())?;
                let only_adds = { asked_for }.all(|change| matches!(change, Change::Add { .. }));
                remove_details_with_lines(changes);
                !only_adds
            }
            Edit::Put(value) if value.len() > MAX_VALUE_BYTES => return Err(Wrong::LargeValue),
            Edit::Put(_) => false,
            Edit::Delete => true,
        };
        // Many languages send an empty string for one that was never set.
        let context = context.filter(|signed| !signed.is_empty());
        if needs_context && context.is_none() {
            return Err(Wrong::NoContext);
        }
        idempotency_key.map(self::idempotency_key).transpose()?;
        let verify = |signed| self.keys.signer().verify_context(key.as_bytes(), signed);
        let context = context.map(verify).transpose().map_err(Wrong::Context)?;
        if let (Edit::Cart(changes), Some(context)) = (&mut edit, &context) {
            replace_increments(changes, context);
        }
        let idempotency_key = idempotency_key.map(Bytes::copy_from_slice);
        Ok(Write {
            has_old_context: context.is_some(),
            context,
            w,
            idempotency_key,
            ..Write::of(key, edit)
        })
    }
}

pub fn change_count(count: usize) -> Result<(), Wrong> {
    if (1..=MAX_CHANGES).contains(&count) {
        Ok(())
    } else {
        Err(Wrong::ChangeCount(count))
    }
}

pub fn item(name: &[u8]) -> Result<Field, Wrong> {
    if name.len() > MAX_ITEM_BYTES {
        return Err(Wrong::LongItem(name.len()));
    }
    Ok(fields::item_named(name))
}

/// Those that a merge or a checkout is given.
pub fn items(names: &[impl AsRef<[u8]>]) -> Result<BTreeSet<Field>, Wrong> {
    if names.len() > MAX_CHANGES {
        return Err(Wrong::Syntax(format!(
            "a merge or a checkout may name at most {MAX_CHANGES} fields"
        )));
    }
    names.iter().map(|name| item(name.as_ref())).collect()
}

/// Of a set.
pub fn member(name: &[u8]) -> Result<Field, Wrong> {
    member_name(name).map(fields::member)
}

/// Of a sorted set.
pub fn scored_member(name: &[u8]) -> Result<Field, Wrong> {
    member_name(name).map(fields::scored_member)
}

fn member_name(name: &[u8]) -> Result<&[u8], Wrong> {
    (name.len() <= MAX_MEMBER_BYTES)
        .then_some(name)
        .ok_or(Wrong::LongMember(name.len()))
}

/// `quantity` is `None` if the client sent something other than an integer.
pub fn add(name: &[u8], quantity: Option<i64>) -> Result<Change, Wrong> {
    Ok(Change::Add {
        field: item(name)?,
        quantity: at_least(1, quantity)?,
    })
}

/// A `set` of the native interfaces, where a quantity of 0 removes the line.
pub fn set(name: &[u8], quantity: Option<i64>) -> Result<Change, Wrong> {
    Ok(match at_least(0, quantity)? {
        0 => Change::Remove { field: item(name)? },
        quantity => Change::assigning_number(item(name)?, quantity.into()),
    })
}

pub fn value(value: &[u8]) -> Result<&[u8], Wrong> {
    if value.len() > MAX_VALUE_BYTES {
        Err(Wrong::LargeValue)
    } else {
        Ok(value)
    }
}

/// A cart's lifetime. `seconds` is `None` if the client sent something other than an integer.
pub fn lifetime(seconds: Option<i64>) -> Result<Duration, Wrong> {
    let seconds = seconds.filter(|it| (1..=i32::MAX.into()).contains(it));
    seconds
        .map(|it| Duration::from_secs(it.unsigned_abs()))
        .ok_or(Wrong::Lifetime)
}

pub fn idempotency_key(id: &[u8]) -> Result<&[u8], Wrong> {
    if (1..=MAX_IDEMPOTENCY_KEY_BYTES).contains(&id.len()) {
        Ok(id)
    } else {
        Err(Wrong::IdempotencyKey)
    }
}

/// Makes every removal of a line remove its details too.
fn remove_details_with_lines(changes: &mut Vec<Change>) {
    if changes
        .iter()
        .any(|change| matches!(change, Change::Remove { .. }))
    {
        for change in std::mem::replace(changes, Vec::with_capacity(changes.len() + 1)) {
            match change {
                Change::Remove { field } => changes.extend(fields::removing(field)),
                change => changes.push(change),
            }
        }
    }
}

/// Makes every change that replaces the string or a score take what its context saw added to that.
fn replace_increments(changes: &mut Vec<Change>, context: &Context) {
    let replaced = changes.iter().filter_map(|change| match change {
        Change::Set { field, .. } | Change::Remove { field } => increments_of(field),
        _ => None,
    });
    for prefix in BTreeSet::from_iter(replaced) {
        let seen = context.short_fields_under(&prefix);
        changes.extend(seen.map(|field| Change::Remove {
            field: field.into(),
        }));
    }
}

fn at_least(least: u32, quantity: Option<i64>) -> Result<u32, Wrong> {
    let quantity = quantity.and_then(|quantity| u32::try_from(quantity).ok());
    quantity
        .filter(|quantity| (least..=MAX_QUANTITY).contains(quantity))
        .ok_or(Wrong::Quantity { least })
}

/// Where a page starts. Any dots will do, so it needs no signature. After `from` come the first and last dots of each
/// earlier span, and then the twins, which are the only ones not before `from`.
pub fn encode_page(cursor: &PageCursor) -> String {
    let ends = |span: &Span| {
        let counter = span.end - 1;
        [
            span.first(),
            Dot {
                counter,
                ..span.first()
            },
        ]
    };
    let dots = std::iter::once(cursor.from)
        .chain(cursor.earlier.iter().flat_map(ends))
        .chain(cursor.shown_twins.iter().copied());
    dots.map(|dot| format!("{:0DOT_DIGITS$x}", u128::from_be_bytes(dot.to_bytes())))
        .collect()
}

pub fn decode_page(text: &[u8]) -> Result<PageCursor, Wrong> {
    let dot = |digits: &[u8; DOT_DIGITS]| {
        let number = str::from_utf8(digits)
            .ok()
            .and_then(|digits| u128::from_str_radix(digits, 16).ok());
        number
            .map(|number| Dot::from_bytes(number.to_be_bytes()))
            .ok_or(Wrong::Page)
    };
    let span = |[first, last]: &[Dot; 2]| {
        let span = Span {
            lane: first.lane,
            start: first.counter,
            end: last.counter.saturating_add(1),
        };
        (span.is_valid() && last.lane == first.lane)
            .then_some(span)
            .ok_or(Wrong::Page)
    };
    let ([from, rest @ ..], []) = text.as_chunks() else {
        return Err(Wrong::Page);
    };
    let (from, rest) = (
        dot(from)?,
        rest.iter().map(dot).collect::<Result<Vec<_>, _>>()?,
    );
    let (earlier, twins): (Vec<_>, Vec<_>) = rest.into_iter().partition(|dot| *dot < from);
    match earlier.as_chunks() {
        (spans, [])
            if spans.len() <= PageCursor::MAX_SPANS && twins.len() <= PageCursor::MAX_TWINS =>
        {
            Ok(PageCursor {
                from,
                shown_twins: twins,
                earlier: spans.iter().map(span).collect::<Result<_, _>>()?,
            })
        }
        _ => Err(Wrong::Page),
    }
}

#[cfg(test)]
pub(crate) mod tests {
    use cartwheel_causal::{Allocation, Lane, Plan};
    use cartwheel_ring::Space;

    use super::*;

    /// The deltas of an add, and of a removal whose context has the item gone already. That is only a burial.
    pub fn add_and_second_removal() -> [Row; 2] {
        let edit = |change, seen: &Row, spans: &[Span]| {
            let mut allocation = Allocation::default();
            allocation.spans.extend(spans.iter().copied());
            Plan::of(vec![change]).delta(Some(&Context::of(seen)), &allocation)
        };
        let (field, quantity) = (b"mug"[..].into(), 1);
        let (lane, start, end) = (Lane(1), 0, 1);
        let dots = [Span { lane, start, end }];
        let added = edit(Change::Add { field, quantity }, &Row::default(), &dots);
        let remove = |seen: &Row| {
            let field = b"mug"[..].into();
            edit(Change::Remove { field }, seen, &[])
        };
        let removed = remove(&remove(&added));
        [added, removed]
    }

    #[test]
    fn a_read_after_two_tokens_needs_both_writes() {
        let (checker, key) = (crate::fuzz::checker(), Key::new(Space::Cart, b"k").unwrap());
        let [added, removed] = add_and_second_removal();
        let sign = |it: &Row| (checker.keys.signer()).sign_token(key.as_bytes(), &it.nameless());
        let after = checker
            .after(&key, &[sign(&added), sign(&removed)])
            .unwrap();
        assert!(!added.covers(&after) && added.merge(&removed).covers(&after));
    }
}
