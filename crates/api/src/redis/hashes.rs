//! The arguments of Redis's hash commands.

use bytes::Bytes;
use cartwheel_causal::Field;
use cartwheel_commands::{Step, View};

use super::commands::{Args, Parsed, bad_argument, each, is, parse_pattern, show, step};
use super::syntax;
use crate::check::{self, Checker, MAX_QUANTITY, Wrong};

const BAD_INTEGER: &str = "value is not an integer or out of range";
/// The most fields that `HRANDFIELD` picks when it may repeat them.
const MAX_PICKS: i64 = 10_000;

pub fn hgetall(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::All)
}

pub fn hkeys(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Fields)
}

pub fn hvals(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Values)
}

pub fn hlen(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Length)
}

pub fn hget(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::One(check::item(args[1])?))
}

pub fn hmget(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Some(each(&args[1..], check::item)?))
}

pub fn hexists(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Has(check::item(args[1])?))
}

pub fn hstrlen(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::ValueLength(check::item(args[1])?))
}

pub fn hscan(_: &Checker, args: Args) -> Parsed {
    if str::from_utf8(args[1])
        .ok()
        .and_then(|cursor| cursor.parse::<u64>().ok())
        .is_none()
    {
        return bad_argument("invalid cursor");
    }
    let (mut options, mut pattern, mut with_values) = (&args[2..], None, true);
    while !options.is_empty() {
        options = match options {
            [word, text, rest @ ..] if is(word, "match") => {
                pattern = Some(parse_pattern(text)?);
                rest
            }
            [word, count, rest @ ..] if is(word, "count") => match check::integer(count) {
                Some(1..) => rest,
                Some(_) => return bad_argument("syntax error"),
                None => return bad_argument(BAD_INTEGER),
            },
            [word, rest @ ..] if is(word, "novalues") => {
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
                pattern,
                with_values,
            },
        ),
        None => show(
            args[0],
            View::Scan {
                matches: None,
                with_values,
            },
        ),
    }
}

pub fn hrandfield(_: &Checker, args: Args) -> Parsed {
    let [count, options @ ..] = &args[1..] else {
        return show(args[0], View::RandomField);
    };
    let Some(count) = check::integer(count) else {
        return bad_argument(BAD_INTEGER);
    };
    let with_values = match options {
        [] => false,
        [word] if is(word, "withvalues") => true,
        _ => return bad_argument("syntax error"),
    };
    if count < -MAX_PICKS {
        return syntax(format!(
            "value is out of range; pick at most {MAX_PICKS} fields with repeats"
        ));
    }
    // The reply may be far larger than the row, and only a draft makes room for that.
    let count = count.try_into().unwrap_or(i32::MAX);
    step(
        args[0],
        Step::Show(View::RandomFields { count, with_values }),
    )
}

pub fn hdel(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::Remove(each(&args[1..], check::item)?))
}

pub fn hincrby(_: &Checker, args: Args) -> Parsed {
    let (key, field) = (args[0], check::item(args[1])?);
    let Some(amount) = check::integer(args[2]) else {
        return bad_argument(BAD_INTEGER);
    };
    let Some(size) = u32::try_from(amount.unsigned_abs())
        .ok()
        .filter(|size| *size <= MAX_QUANTITY)
    else {
        return syntax(format!(
            "{BAD_INTEGER}; use -{MAX_QUANTITY} to {MAX_QUANTITY}"
        ));
    };
    match amount {
        ..=0 => step(key, Step::Lower { field, by: size }),
        _ => step(
            key,
            Step::Add {
                field,
                quantity: size,
            },
        ),
    }
}

pub fn hset(_: &Checker, args: Args) -> Parsed {
    step(
        args[0],
        Step::Set {
            pairs: pairs("hset", &args[1..])?,
            says_ok: false,
        },
    )
}

pub fn hmset(_: &Checker, args: Args) -> Parsed {
    step(
        args[0],
        Step::Set {
            pairs: pairs("hmset", &args[1..])?,
            says_ok: true,
        },
    )
}

pub fn hsetnx(_: &Checker, args: Args) -> Parsed {
    let (field, value) = pair(&[args[1], args[2]])?;
    step(args[0], Step::SetIfAbsent { field, value })
}

fn pairs(command: &str, words: Args) -> Result<Vec<(Field, Bytes)>, Wrong> {
    let (pairs, []) = words.as_chunks() else {
        return bad_argument(format!("wrong number of arguments for '{command}' command"));
    };
    check::change_count(pairs.len())?;
    pairs.iter().map(pair).collect()
}

fn pair([field, value]: &[&[u8]; 2]) -> Result<(Field, Bytes), Wrong> {
    Ok((
        check::item(field)?,
        Bytes::copy_from_slice(check::value(value)?),
    ))
}
