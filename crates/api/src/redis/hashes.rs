//! The arguments of Redis's hash commands.

use bytes::Bytes;
use cartwheel_causal::{Field, KeyType};
use cartwheel_commands::{NOT_AN_INTEGER, Step, View};

use super::commands::{Args, Parsed, bad_argument, each, show, step};
use super::{entries, syntax};
use crate::check::{self, Checker, MAX_QUANTITY, Wrong};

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
    entries::scan(KeyType::Hash, args)
}

pub fn hrandfield(_: &Checker, args: Args) -> Parsed {
    entries::pick(KeyType::Hash, Some("withvalues"), args)
}

pub fn hdel(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::Remove(each(&args[1..], check::item)?))
}

pub fn hincrby(_: &Checker, args: Args) -> Parsed {
    let (key, field) = (args[0], check::item(args[1])?);
    let Some(amount) = check::integer(args[2]) else {
        return bad_argument(NOT_AN_INTEGER);
    };
    let Some(size) = u32::try_from(amount.unsigned_abs())
        .ok()
        .filter(|size| *size <= MAX_QUANTITY)
    else {
        return syntax(format!(
            "{NOT_AN_INTEGER}; use -{MAX_QUANTITY} to {MAX_QUANTITY}"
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
