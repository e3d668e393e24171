//! The commands that only read a key, whether alone or in a transaction.
//!
//! A key can hold several types at once, if their writes did not see each other. Then each kind of command sees its
//! own part, so nothing that was saved is hidden. `WRONGTYPE` is for a key that holds only other kinds.

use std::borrow::Cow;

use cartwheel_causal::{Field, KeyType, Line, Row, Value, name_of};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::entries::entries;
use crate::numbers::{decimal, decimal_text};
use crate::sorted_sets::given_score;
use crate::{ListView, Protocol, Reply, SetView, SortedView, fields, increments, strings};

/// Each line's name, and what it shows.
pub type Lines<'a> = SmallVec<[(&'a [u8], Value<'a>); 16]>;

/// A key's fields: those of a row, or of a row with a transaction's changes laid over it.
pub trait Contents {
    fn value(&self, field: &[u8]) -> Option<Value<'_>>;

    /// Whether a field has a value. It is quicker than asking for that.
    fn has(&self, field: &[u8]) -> bool;

    /// Without the reserved fields.
    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)>;

    /// The fields that begin with `prefix`, in order, with their values.
    fn lines_under(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], Value<'_>)>;

    /// The same without their values, which is quicker.
    fn fields_under(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]>;

    fn holds(&self, key_type: KeyType) -> bool;

    /// The lines, or `None` if the key holds only other types.
    fn hash(&self) -> Option<Lines<'_>> {
        let mut lines = Lines::new();
        self.lines()
            .for_each(|(field, value)| lines.push((name_of(field), value)));
        (!lines.is_empty() || !self.exists()).then_some(lines)
    }

    fn line_count(&self) -> usize {
        self.lines().count()
    }

    /// With what has been added to it, unless it is no number.
    fn string(&self) -> Option<Cow<'_, [u8]>> {
        let assigned = self.value(fields::STRING).and_then(fields::string_in);
        let sum = increments::total(self, fields::STRING)
            .and_then(|added| Some(added + decimal(assigned.unwrap_or(b"0"))?));
        match sum {
            Some(sum) => Some(decimal_text(&sum).into_bytes().into()),
            None => assigned.map(Cow::Borrowed),
        }
    }

    fn exists(&self) -> bool {
        KeyType::ALL.into_iter().any(|it| self.holds(it))
    }

    /// Whether the commands of a type get `WRONGTYPE`.
    fn refuses(&self, key_type: KeyType) -> bool {
        !self.holds(key_type) && self.exists()
    }
}

impl Contents for Row {
    fn value(&self, field: &[u8]) -> Option<Value<'_>> {
        self.line(field).map(|line| shown(&line))
    }

    fn has(&self, field: &[u8]) -> bool {
        self.has_line(field)
    }

    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        self.values().take_while(|it| fields::is_item(it.0))
    }

    fn lines_under(&self, prefix: &[u8]) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        Row::lines_under(self, prefix).map(|line| (line.field, shown(&line)))
    }

    fn fields_under(&self, prefix: &[u8]) -> impl Iterator<Item = &[u8]> {
        Row::fields_under(self, prefix)
    }

    fn holds(&self, key_type: KeyType) -> bool {
        Row::holds(self, key_type)
    }
}

fn shown<'a>(line: &Line<'a>) -> Value<'a> {
    given_score(line).unwrap_or_else(|| line.value())
}

/// What a command shows of a key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum View {
    Exists,
    Type,
    String,
    All,
    Fields,
    Values,
    Length,
    Has(Field),
    One(Field),
    Some(Vec<Field>),
    ValueLength(Field),
    /// `HSCAN` and its kin. A key is read whole, so the first page has everything, as Redis's does for a small hash.
    Scan {
        of: KeyType,
        /// Whether each line matches the pattern, if there is one.
        matches: Option<Vec<bool>>,
        with_values: bool,
    },
    RandomField(KeyType),
    /// A negative count allows repeats.
    RandomFields {
        of: KeyType,
        count: i32,
        with_values: bool,
    },
    StringLength,
    /// `GETRANGE`, with the first index and the last.
    StringPart(i64, i64),
    List(ListView),
    Set(SetView),
    Sorted(SortedView),
}

/// The reply needs more memory than was reserved.
#[derive(Debug, PartialEq, Eq)]
pub struct ReplyTooLarge;

impl Reply {
    pub(crate) fn fits(&self, max_bytes: usize) -> Result<(), ReplyTooLarge> {
        (self.bytes.len() <= max_bytes)
            .then_some(())
            .ok_or(ReplyTooLarge)
    }
}

impl View {
    /// The type of key that it is for, unless it is for any.
    fn key_type(&self) -> Option<KeyType> {
        match self {
            Self::Exists | Self::Type => None,
            Self::String | Self::StringLength | Self::StringPart(..) => Some(KeyType::String),
            Self::Scan { of, .. } | Self::RandomField(of) | Self::RandomFields { of, .. } => {
                Some(*of)
            }
            Self::List(_) => Some(KeyType::List),
            Self::Set(_) => Some(KeyType::Set),
            Self::Sorted(_) => Some(KeyType::SortedSet),
            _ => Some(KeyType::Hash),
        }
    }

    /// `seed` is asked for only to pick fields at random.
    pub fn show(
        &self,
        key: &impl Contents,
        reply: &mut Reply,
        max_bytes: usize,
        seed: impl FnOnce() -> u64,
    ) -> Result<(), ReplyTooLarge> {
        if self.key_type().is_some_and(|it| key.refuses(it)) {
            reply.wrong_type();
            return Ok(());
        }
        let lines = || key.hash().unwrap_or_default();
        let put = |reply: &mut Reply, value: Option<Value>| reply.value(value).fits(max_bytes);
        let put_line = |reply: &mut Reply, (field, value): (&[u8], Value), with_value: bool| {
            match with_value {
                true => put(reply.bulk(field), Some(value)),
                false => put(reply, Some(Value::Bytes(field))),
            }
        };
        match self {
            Self::Exists => _ = reply.flag(key.exists()),
            Self::Type => {
                let key_type = KeyType::ALL.into_iter().find(|it| key.holds(*it));
                reply.status(key_type.map_or("none", KeyType::name));
            }
            Self::String => _ = reply.optional(key.string()),
            Self::StringLength => _ = reply.integer(key.string().map_or(0, |it| it.len())),
            Self::StringPart(first, last) => {
                reply.bulk(strings::part(
                    &key.string().unwrap_or_default(),
                    *first,
                    *last,
                ));
            }
            Self::List(view) => view.show(key, reply),
            Self::Set(view) => view.show(key, reply),
            Self::Sorted(view) => view.show(key, reply),
            Self::All => {
                let lines = lines();
                reply.map(lines.len());
                lines
                    .iter()
                    .try_for_each(|line| put_line(reply, *line, true))?;
            }
            Self::Fields => {
                let lines = lines();
                reply.array(lines.len());
                lines
                    .iter()
                    .try_for_each(|line| put_line(reply, *line, false))?;
            }
            Self::Values => {
                let lines = lines();
                reply.array(lines.len());
                lines
                    .iter()
                    .try_for_each(|(_, value)| put(reply, Some(*value)))?;
            }
            Self::Length => _ = reply.integer(key.line_count()),
            Self::Has(field) => _ = reply.flag(key.value(field).is_some()),
            Self::One(field) => put(reply, key.value(field))?,
            Self::Some(fields) => {
                reply.array(fields.len());
                fields
                    .iter()
                    .try_for_each(|field| put(reply, key.value(field)))?;
            }
            Self::ValueLength(field) => {
                reply.integer(key.value(field).map_or(0, |value| match value {
                    Value::Number(number) => itoa::Buffer::new().format(number).len(),
                    Value::Bytes(bytes) => bytes.len(),
                }));
            }
            Self::Scan {
                of,
                matches,
                with_values,
            } => {
                let (mut entries, mut matches) = (entries(key, *of), matches.iter().flatten());
                entries.retain(|_| matches.next().is_none_or(|it| *it));
                reply
                    .array(2)
                    .bulk("0")
                    .array(entries.len() * if *with_values { 2 } else { 1 });
                for entry in entries {
                    reply.bulk(entry.name);
                    if *with_values {
                        entry.put_value_as_text(reply);
                    }
                }
            }
            Self::RandomField(of) => {
                let chosen = Rng::with_seed(seed()).choice(entries(key, *of));
                reply.optional(chosen.map(|entry| entry.name));
            }
            Self::RandomFields {
                of,
                count,
                with_values,
            } => {
                let (entries, wanted, random) = (
                    entries(key, *of),
                    count.unsigned_abs() as usize,
                    &mut Rng::with_seed(seed()),
                );
                let chosen: Vec<_> = match count {
                    0.. => random.choose_multiple(entries.iter(), wanted.min(entries.len())),
                    _ => (0..wanted).map_while(|_| random.choice(&entries)).collect(),
                };
                let is_nested = *with_values && reply.protocol == Protocol::Resp3;
                reply.array(chosen.len() * if *with_values && !is_nested { 2 } else { 1 });
                for entry in chosen {
                    if is_nested {
                        reply.array(2);
                    }
                    reply.bulk(entry.name).fits(max_bytes)?;
                    if *with_values {
                        entry.put_value(reply);
                    }
                }
            }
        }
        reply.fits(max_bytes)
    }
}
