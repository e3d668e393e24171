//! Amounts that add up however they race: those of `INCR`, `INCRBYFLOAT` and `ZINCRBY`.
//!
//! A row can add up only units, and only so many at a time. So an amount is written in base 1,000,000, and each digit is added as
//! units to a field for its **place** and sign. Nothing is ever carried: a reader multiplies out each place, and adds that to the
//! value that was assigned.
//!
//! ```text
//! INCRBY 2500000      2 units of +1,000,000    500,000 units of +1
//! INCRBYFLOAT -0.25                                                   250,000 units of -0.000001
//! ```
//!
//! So a removal takes exactly the amounts that it saw, and a busy counter stays as small as a cart's busy line.

use bigdecimal::num_bigint::BigInt;
use bigdecimal::{BigDecimal, Signed, ToPrimitive, Zero};
use cartwheel_causal::{Field, Value, increments_of, whole_number};

use crate::Contents;
use crate::draft::Draft;

const DIGITS_IN_A_PLACE: i64 = 6;
const BASE: u32 = 10u32.pow(DIGITS_IN_A_PLACE as u32);
/// A field's last byte is `(place - LOWEST_PLACE) << 1 | is-negative`. That reaches every digit of every float.
const LOWEST_PLACE: i64 = -64;
/// Two floats differ in more places only if one is lost in the other.
const MOST_PLACES: usize = 8;

/// The last byte of each field that an amount adds to, and the units.
pub struct Amount(Vec<(u8, u32)>);

impl Amount {
    /// `None` if it has too many digits.
    pub fn of(amount: &BigDecimal) -> Option<Self> {
        let amount = amount.normalized();
        let lowest = (-amount.fractional_digit_count()).div_euclid(DIGITS_IN_A_PLACE);
        let whole = amount.abs().with_scale(-lowest * DIGITS_IN_A_PLACE);
        let (mut rest, mut digits) = (whole.into_bigint_and_exponent().0, Vec::new());
        for place in (lowest..).take(MOST_PLACES) {
            if let units @ 1.. = (&rest % BASE).to_u32()? {
                digits.push((last_byte(place, amount.is_negative())?, units));
            }
            rest /= BASE;
            if rest.is_zero() {
                return Some(Self(digits));
            }
        }
        None
    }

    /// A zero becomes one and minus one, so that it leaves something to show.
    pub fn leaving_a_trace(mut self) -> Self {
        if self.0.is_empty() {
            (self.0).extend(
                [false, true]
                    .into_iter()
                    .filter_map(|it| Some((last_byte(0, it)?, 1))),
            );
        }
        self
    }
}

fn last_byte(place: i64, is_negative: bool) -> Option<u8> {
    u8::try_from(2 * (place - LOWEST_PLACE) + i64::from(is_negative)).ok()
}

/// What the units in one field come to.
pub fn worth((field, units): (&[u8], Value)) -> BigDecimal {
    let units = match units {
        Value::Number(units) => units,
        Value::Bytes(digits) => whole_number(digits).unwrap_or(0),
    };
    let last = i64::from(field.last().copied().unwrap_or(0));
    let units = BigInt::from(units) * if last % 2 == 1 { -1 } else { 1 };
    BigDecimal::new(units, -(last / 2 + LOWEST_PLACE) * DIGITS_IN_A_PLACE)
}

/// All that has been added to the string's field or a member's. `None` if nothing has.
pub fn total(key: &(impl Contents + ?Sized), field: &[u8]) -> Option<BigDecimal> {
    let prefix = increments_of(field)?;
    key.lines_under(&prefix).map(worth).reduce(|a, b| a + b)
}

impl Draft<'_> {
    pub(crate) fn add_amount(&mut self, field: &[u8], Amount(digits): Amount) {
        let prefix = increments_of(field).expect("only strings and scores are added to");
        for (last, units) in digits {
            let mut place = prefix.clone();
            place.push(last);
            self.add_units(place, units);
        }
    }

    pub(crate) fn remove_increments(&mut self, field: &[u8]) {
        if let Some(prefix) = increments_of(field) {
            self.remove_all(self.fields_under(&prefix).map(Field::from_slice).collect());
        }
    }
}
