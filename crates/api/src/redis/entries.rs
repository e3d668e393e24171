//! The arguments that the commands of several types share.

use cartwheel_causal::KeyType;
use cartwheel_commands::{End, NOT_AN_INTEGER, Pop, Step, View};

use super::commands::{Args, Parsed, bad_argument, is, parse_pattern, show, step};
use super::syntax;
use crate::check::{self, Wrong};

/// The most that `HRANDFIELD` and its kin pick when they may repeat.
const MAX_PICKS: i64 = 10_000;

pub fn integer(word: &[u8]) -> Result<i64, Wrong> {
    check::integer(word).map_or_else(|| bad_argument(NOT_AN_INTEGER), Ok)
}

/// Redis has one complaint for a word that is no integer and for one that is too small.
pub fn at_least(least: usize, word: &[u8], complaint: &str) -> Result<usize, Wrong> {
    let count = check::integer(word).and_then(|count| usize::try_from(count).ok());
    count
        .filter(|count| *count >= least)
        .map_or_else(|| bad_argument(complaint), Ok)
}

/// What follows the key of a pop.
pub fn pop_count(args: Args) -> Result<Pop, Wrong> {
    match args {
        [] => Ok(Pop::One),
        [count] => at_least(0, count, "value is out of range, must be positive").map(Pop::UpTo),
        _ => bad_argument("syntax error"),
    }
}

/// `names` are the words for the left end and the right.
pub fn end(word: &[u8], names: [&str; 2]) -> Result<End, Wrong> {
    match names.map(|name| is(word, name)) {
        [true, _] => Ok(End::Left),
        [_, true] => Ok(End::Right),
        _ => bad_argument("syntax error"),
    }
}

/// The arguments of `LMPOP` or `ZMPOP`, of which the second is the only key.
pub fn named_pop(args: Args, ends: [&str; 2]) -> Result<(End, Pop), Wrong> {
    let keys = at_least(1, args[0], "numkeys should be greater than 0")?;
    let Some([side, options @ ..]) = args[1..].get(keys..) else {
        return bad_argument("syntax error");
    };
    let (end, mut count) = (end(side, ends)?, None);
    for option in options.chunks(2) {
        match option {
            [word, number] if is(word, "count") && count.is_none() => {
                count = Some(at_least(1, number, "count should be greater than 0")?);
            }
            _ => return bad_argument("syntax error"),
        }
    }
    one_key(&args[1..=keys]).map(|key| (end, Pop::Naming(key.into(), count.unwrap_or(1))))
}

/// The key of a command that on Redis may name several.
pub fn one_key<'a>(keys: Args<'a>) -> Result<&'a [u8], Wrong> {
    match keys.iter().all(|key| *key == keys[0]) {
        true => Ok(keys[0]),
        false => syntax("this command is not supported on several keys; no write spans two"),
    }
}

/// `HSCAN`, `SSCAN` and `ZSCAN`.
pub fn scan(of: KeyType, args: Args) -> Parsed {
    if !str::from_utf8(args[1]).is_ok_and(|cursor| cursor.parse::<u64>().is_ok()) {
        return bad_argument("invalid cursor");
    }
    let (mut options, mut pattern, mut with_values) = (&args[2..], None, of != KeyType::Set);
    while !options.is_empty() {
        options = match options {
            [word, text, rest @ ..] if is(word, "match") => {
                pattern = Some(parse_pattern(text)?);
                rest
            }
            [word, count, rest @ ..] if is(word, "count") && integer(count)? > 0 => rest,
            [word, rest @ ..] if is(word, "novalues") && of == KeyType::Hash => {
                with_values = false;
                rest
            }
            _ => return bad_argument("syntax error"),
        };
    }
    match pattern {
        Some(pattern) => step(
            args[0],
            Step::Match {
                of,
                pattern,
                with_values,
            },
        ),
        None => show(
            args[0],
            View::Scan {
                of,
                matches: None,
                with_values,
            },
        ),
    }
}

/// `HRANDFIELD`, `SRANDMEMBER` and `ZRANDMEMBER`. `option` is the word that asks for values too.
pub fn pick(of: KeyType, option: Option<&str>, args: Args) -> Parsed {
    let (count, options) = match &args[1..] {
        [] => return show(args[0], View::RandomField(of)),
        [_, _, ..] if option.is_none() => return bad_argument("syntax error"),
        [count, options @ ..] => (integer(count)?, options),
    };
    let with_values = match options {
        [] => false,
        [word] if option.is_some_and(|option| is(word, option)) => true,
        _ => return bad_argument("syntax error"),
    };
    if with_values && count > i64::MAX / 2 {
        return bad_argument("value is out of range");
    } else if count < -MAX_PICKS {
        return syntax(format!(
            "value is out of range; pick at most {MAX_PICKS} with repeats"
        ));
    }
    // The reply may be far larger than the row, and only a draft makes room for that.
    let count = count.try_into().unwrap_or(i32::MAX);
    step(
        args[0],
        Step::Show(View::RandomFields {
            of,
            count,
            with_values,
        }),
    )
}
