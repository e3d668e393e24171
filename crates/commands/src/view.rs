//! The commands that only read a key, whether alone or in a transaction.
//!
//! A key can hold a string and lines at once, if neither write saw the other. Then each kind of command sees its
//! own part, so nothing that was saved is hidden. `WRONGTYPE` is for a key that holds only the other kind.

use cartwheel_causal::{Field, Row, Value};
use fastrand::Rng;
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::{Protocol, Reply, fields};

/// Each line's field, and what it shows.
pub type Lines<'a> = SmallVec<[(&'a [u8], Value<'a>); 16]>;

/// A key's lines and string: those of a row, or of a row with a transaction's changes laid over it.
pub trait Contents {
    fn value(&self, field: &[u8]) -> Option<Value<'_>>;

    /// Without the reserved fields.
    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)>;

    /// The lines, or `None` if the key holds only a string. Only a key with no lines pays for looking.
    fn hash(&self) -> Option<Lines<'_>> {
        let mut lines = Lines::new();
        self.lines().for_each(|line| lines.push(line));
        (!lines.is_empty() || self.string().is_none()).then_some(lines)
    }

    fn line_count(&self) -> usize {
        self.lines().count()
    }

    fn has_lines(&self) -> bool {
        self.lines().next().is_some()
    }

    fn string(&self) -> Option<&[u8]> {
        self.value(fields::STRING).and_then(fields::string_in)
    }

    fn exists(&self) -> bool {
        self.has_lines() || self.string().is_some()
    }

    /// Whether hash commands get `WRONGTYPE`.
    fn is_only_a_string(&self) -> bool {
        self.string().is_some() && !self.has_lines()
    }

    /// Whether `GET` gets `WRONGTYPE`.
    fn is_only_a_hash(&self) -> bool {
        self.string().is_none() && self.has_lines()
    }
}

impl Contents for Row {
    fn value(&self, field: &[u8]) -> Option<Value<'_>> {
        self.line(field).map(|line| line.value())
    }

    fn lines(&self) -> impl Iterator<Item = (&[u8], Value<'_>)> {
        fields::lines(self).map(|line| (line.field, line.value()))
    }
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
    /// `HSCAN`. A cart is read whole, so the first page has everything, as Redis's does for a small hash.
    Scan {
        /// Whether each line matches the pattern, if there is one.
        matches: Option<Vec<bool>>,
        with_values: bool,
    },
    RandomField,
    /// A negative count allows repeats.
    RandomFields {
        count: i32,
        with_values: bool,
    },
}

/// The reply needs more memory than was reserved.
#[derive(Debug, PartialEq, Eq)]
pub struct ReplyTooLarge;

impl View {
    /// `seed` is asked for only to pick fields at random.
    pub fn show(
        &self,
        key: &impl Contents,
        reply: &mut Reply,
        max_bytes: usize,
        seed: impl FnOnce() -> u64,
    ) -> Result<(), ReplyTooLarge> {
        let is_wrong_type = match self {
            Self::Exists | Self::Type | Self::All => false,
            Self::String => key.is_only_a_hash(),
            _ => key.is_only_a_string(),
        };
        if is_wrong_type {
            reply.wrong_type();
            return Ok(());
        }
        let lines = || key.hash().unwrap_or_default();
        let put = |reply: &mut Reply, value: Option<Value>| {
            if reply.value(value).bytes.len() > max_bytes {
                Err(ReplyTooLarge)
            } else {
                Ok(())
            }
        };
        let put_line = |reply: &mut Reply, (field, value): (&[u8], Value), with_value: bool| {
            match with_value {
                true => put(reply.bulk(field), Some(value)),
                false => put(reply, Some(Value::Bytes(field))),
            }
        };
        match self {
            Self::Exists => _ = reply.flag(key.exists()),
            Self::Type if key.has_lines() => _ = reply.status("hash"),
            Self::Type => {
                _ = reply.status(if key.string().is_some() {
                    "string"
                } else {
                    "none"
                })
            }
            Self::String => put(reply, key.string().map(Value::Bytes))?,
            Self::All => {
                let Some(lines) = key.hash() else {
                    reply.wrong_type();
                    return Ok(());
                };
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
                matches,
                with_values,
            } => {
                let (mut lines, mut matches) = (lines(), matches.iter().flatten());
                lines.retain(|_| matches.next().is_none_or(|it| *it));
                reply
                    .array(2)
                    .bulk("0")
                    .array(lines.len() * if *with_values { 2 } else { 1 });
                lines
                    .iter()
                    .try_for_each(|line| put_line(reply, *line, *with_values))?;
            }
            Self::RandomField => {
                put(
                    reply,
                    Rng::with_seed(seed())
                        .choice(lines())
                        .map(|(field, _)| Value::Bytes(field)),
                )?;
            }
            Self::RandomFields { count, with_values } => {
                let (lines, wanted, random) = (
                    lines(),
                    count.unsigned_abs() as usize,
                    &mut Rng::with_seed(seed()),
                );
                let chosen: Vec<_> = match count {
                    0.. => random.choose_multiple(lines.iter(), wanted.min(lines.len())),
                    _ => (0..wanted).map_while(|_| random.choice(&lines)).collect(),
                };
                let is_nested = *with_values && reply.protocol == Protocol::Resp3;
                reply.array(chosen.len() * if *with_values && !is_nested { 2 } else { 1 });
                for line in chosen {
                    if is_nested {
                        reply.array(2);
                    }
                    put_line(reply, *line, *with_values)?;
                }
            }
        }
        Ok(())
    }
}
