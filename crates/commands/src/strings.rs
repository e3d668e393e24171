//! The commands that change a part of a string, or count in it.

use bigdecimal::BigDecimal;
use bytes::Bytes;
use cartwheel_causal::whole_number;
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::draft::OVERFLOW;
use crate::increments::Amount;
use crate::numbers::{NOT_A_FLOAT, NOT_AN_INTEGER, decimal, decimal_text, float};
use crate::{Contents, Reply, fields};

/// The longest string, field's value or element.
pub const MAX_VALUE_BYTES: usize = 1 << 20;
/// `INCRBYFLOAT` keeps so many digits after the point, as Redis does.
const DECIMALS: i64 = 17;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum StringEdit {
    /// `INCR` and its kin.
    Count(i64),
    /// `INCRBYFLOAT`. Redis reads the amount only once it has checked the key's type.
    CountFraction(Bytes),
    /// `SETRANGE`, or with no offset `APPEND`.
    Write { offset: Option<usize>, part: Bytes },
}

impl StringEdit {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Count(_) => 0,
            Self::CountFraction(bytes) | Self::Write { part: bytes, .. } => bytes.len(),
        }
    }

    pub(crate) fn apply(&self, key: &mut Draft, reply: &mut Reply) -> Result<(), &'static str> {
        let old = key.string().map(Vec::from);
        let number = old.as_deref().unwrap_or(b"0");
        match self {
            Self::Count(by) => {
                let old = whole_number(number).ok_or(NOT_AN_INTEGER)?;
                let sum = old.checked_add(*by).ok_or(OVERFLOW)?;
                count(key, &BigDecimal::from(*by), &sum.to_string());
                match key.knows_totals() {
                    true => reply.integer(sum),
                    false => reply.value(None),
                };
            }
            Self::CountFraction(by) => {
                let (old, amount) = float(number).zip(float(by)).ok_or(NOT_A_FLOAT)?;
                if !(old + amount).is_finite() {
                    return Err("increment would produce NaN or Infinity");
                }
                let (old, amount) = decimal(number).zip(decimal(by)).ok_or(NOT_A_FLOAT)?;
                let sum = (&old + amount).round(DECIMALS);
                let text = decimal_text(&sum);
                count(key, &(sum - old), &text);
                reply.optional(key.knows_totals().then_some(text));
            }
            Self::Write {
                offset: Some(_),
                part,
            } if part.is_empty() => {
                reply.integer(old.map_or(0, |it| it.len()));
            }
            Self::Write { offset, part } => {
                let mut string = old.unwrap_or_default();
                let start = offset.unwrap_or(string.len());
                let end = start.saturating_add(part.len());
                if end > MAX_VALUE_BYTES {
                    return Err("string exceeds maximum allowed size (1 MiB)");
                }
                string.resize(string.len().max(end), 0);
                string[start..end].copy_from_slice(part);
                key.rewrite_string(&string);
                reply.integer(string.len());
            }
        }
        Ok(())
    }
}

/// Adds an amount, after which the string is `sum`.
fn count(key: &mut Draft, amount: &BigDecimal, sum: &str) {
    if key.string().as_deref() != Some(sum.as_bytes()) {
        match Amount::of(amount) {
            Some(amount) => key.add_amount(fields::STRING, amount.leaving_a_trace()),
            None => key.rewrite_string(sum.as_bytes()),
        }
    }
}

/// What `GETRANGE` shows. Unlike in a list, an end that lies before the start of the string means its first byte.
pub(crate) fn part(string: &[u8], first: i64, last: i64) -> &[u8] {
    if last < first && first < 0 {
        return &[];
    }
    &string[crate::edit::ranks(first, last.max(-(string.len() as i64)), string.len())]
}
