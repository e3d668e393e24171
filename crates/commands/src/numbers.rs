//! Numbers with fractions, as Redis reads and writes them.

use bigdecimal::BigDecimal;

pub const NOT_A_FLOAT: &str = "value is not a valid float";
pub const NOT_AN_INTEGER: &str = "value is not an integer or out of range";
/// Redis reads no longer number, and none with a larger exponent.
const MOST_DIGITS: usize = 5 << 10;

/// A score, or an infinity. It is `None` if it is too large or too small for 64 bits.
pub fn float(text: &[u8]) -> Option<f64> {
    let number: f64 = str::from_utf8(text).ok()?.parse().ok()?;
    let mut digits = text.iter().take_while(|it| !it.eq_ignore_ascii_case(&b'e'));
    let is_out_of_range =
        (number == 0.0 || number.is_infinite()) && digits.any(|it| matches!(it, b'1'..=b'9'));
    (!number.is_nan() && !is_out_of_range).then_some(number)
}

/// The same text as an exact number. It has few enough digits to be added to another at once.
pub(crate) fn decimal(text: &[u8]) -> Option<BigDecimal> {
    float(text).filter(|it| it.is_finite() && text.len() <= MOST_DIGITS)?;
    BigDecimal::parse_bytes(text, 10)
        .filter(|it| it.fractional_digit_count().unsigned_abs() <= MOST_DIGITS as u64)
}

/// The shortest decimal that reads back as this score. `None` for an infinity.
pub(crate) fn decimal_of(score: f64) -> Option<BigDecimal> {
    format!("{score:e}").parse().ok()
}

pub(crate) fn nearest_float(number: &BigDecimal) -> f64 {
    (number.to_scientific_notation().parse()).expect("a float can be read from any decimal")
}

pub(crate) fn decimal_text(number: &BigDecimal) -> String {
    number.normalized().to_plain_string()
}

/// A score as Redis 7.0 writes it, which is C's `%.17g`.
pub(crate) fn score_text(score: f64) -> String {
    float_text(score, 17)
}

/// C's `%g`, with a `precision` of 2 to 17 digits. A zero has no sign.
pub fn float_text(number: f64, precision: i32) -> String {
    if number.fract() == 0.0 && number.abs() < 10f64.powi(precision) {
        return (number as i64).to_string();
    }
    let scientific = format!("{number:.*e}", precision as usize - 1);
    let Some((digits, exponent)) = scientific.split_once('e') else {
        return scientific;
    };
    let trim = |text: &str| match text.contains('.') {
        true => text.trim_end_matches('0').trim_end_matches('.').to_owned(),
        false => text.to_owned(),
    };
    let exponent: i32 = exponent.parse().expect("an exponent is an integer");
    match (-4..precision).contains(&exponent) {
        true => trim(&format!("{number:.*}", (precision - 1 - exponent) as usize)),
        false => format!("{}e{exponent:+03}", trim(digits)),
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn scores_are_written_with_seventeen_digits() {
        for (score, text) in [
            (1.5, "1.5"),
            (0.1, "0.10000000000000001"),
            (-1e-4, "-0.0001"),
            (1e-5, "1.0000000000000001e-05"),
            (1e16, "10000000000000000"),
            (1e17, "1e+17"),
            (f64::MAX, "1.7976931348623157e+308"),
            (f64::NEG_INFINITY, "-inf"),
        ] {
            assert_eq!(score_text(score), text);
        }
    }

    #[test]
    fn no_short_text_makes_a_long_decimal() {
        for text in [
            "1e999999999",
            "1e-999999999",
            "0e999999999",
            "0e-999999999",
            "inf",
            "1_0",
        ] {
            assert_eq!(decimal(text.as_bytes()), None, "{text}");
        }
    }
}
