//! Redis's string commands. A string is one reserved field of the key's row, so it shares a key space with hashes.

use bytes::Bytes;
use cartwheel_commands::{
    Contents, Edit, NewDeadline, Reply, Scale, SetString, Step, StringEdit, View, When,
};
use cartwheel_protocol::Read;
use cartwheel_ring::{Key, Space};

use super::commands::{Args, Parsed, Work, bad_argument, each, is, show, step};
use super::deadlines::{MILLIS, SECONDS, positive_time, scale_of_option};
use super::entries::integer;
use super::execution::{Environment, Execution};
use super::freshness::{self, Freshness};
use crate::check::{self, Checker, Wrong};
use crate::fields;
use crate::limits::{MemoryPermit, read_together};
use crate::own_writes::Demands;
use crate::store::Failure;

pub fn get(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::String)
}

pub fn strlen(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::StringLength)
}

pub fn getrange(_: &Checker, args: Args) -> Parsed {
    show(
        args[0],
        View::StringPart(integer(args[1])?, integer(args[2])?),
    )
}

fn edit(key: &[u8], edit: StringEdit) -> Parsed {
    step(key, Step::Edit(Edit::String(edit)))
}

pub fn incr(_: &Checker, args: Args) -> Parsed {
    edit(args[0], StringEdit::Count(1))
}

pub fn decr(_: &Checker, args: Args) -> Parsed {
    edit(args[0], StringEdit::Count(-1))
}

pub fn incrby(_: &Checker, args: Args) -> Parsed {
    edit(args[0], StringEdit::Count(integer(args[1])?))
}

pub fn decrby(_: &Checker, args: Args) -> Parsed {
    match integer(args[1])?.checked_neg() {
        Some(amount) => edit(args[0], StringEdit::Count(amount)),
        None => bad_argument("decrement would overflow"),
    }
}

pub fn incrbyfloat(_: &Checker, args: Args) -> Parsed {
    let amount = Bytes::copy_from_slice(check::value(args[1])?);
    edit(args[0], StringEdit::CountFraction(amount))
}

pub fn append(_: &Checker, args: Args) -> Parsed {
    write(args[0], None, args[1])
}

pub fn setrange(_: &Checker, args: Args) -> Parsed {
    match integer(args[1])?.try_into() {
        Ok(offset) => write(args[0], Some(offset), args[2]),
        Err(_) => bad_argument("offset is out of range"),
    }
}

fn write(key: &[u8], offset: Option<usize>, part: &[u8]) -> Parsed {
    let part = Bytes::copy_from_slice(check::value(part)?);
    edit(key, StringEdit::Write { offset, part })
}

pub fn setnx(_: &Checker, args: Args) -> Parsed {
    let stored = fields::stored_string(check::value(args[1])?);
    step(args[0], Step::SetStringIfAbsent(stored))
}

pub fn getset(checker: &Checker, args: Args) -> Parsed {
    set(checker, &[args[0], args[1], b"get"])
}

pub fn getdel(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::TakeString)
}

pub fn mget(_: &Checker, keys: Args) -> Parsed {
    each(keys, |key| Ok(Key::new(Space::Cart, key)?))
        .map(|keys| Work::Strings(keys, Freshness::default()))
}

pub fn set(_: &Checker, args: Args) -> Parsed {
    let stored = fields::stored_string(check::value(args[1])?);
    let mut set = SetString {
        stored,
        only_if_exists: None,
        shows_old_value: false,
        deadline: NewDeadline::None,
    };
    let (mut options, mut deadline) = (&args[2..], DeadlineOptions::default());
    while let [word, rest @ ..] = deadline.take(options, "keepttl") {
        match set.only_if_exists {
            None | Some(false) if is(word, "nx") => set.only_if_exists = Some(false),
            None | Some(true) if is(word, "xx") => set.only_if_exists = Some(true),
            _ if is(word, "get") => set.shows_old_value = true,
            _ => return bad_argument("syntax error"),
        }
        options = rest;
    }
    set.deadline = match deadline.time {
        Some((scale, word)) => NewDeadline::Is(positive_time(scale, "set", word)?),
        None if deadline.has_flag => NewDeadline::Unchanged,
        None => NewDeadline::None,
    };
    step(args[0], Step::SetString(set))
}

pub fn setex(_: &Checker, args: Args) -> Parsed {
    set_for(positive_time(SECONDS, "setex", args[1])?, args[0], args[2])
}

pub fn psetex(_: &Checker, args: Args) -> Parsed {
    set_for(positive_time(MILLIS, "psetex", args[1])?, args[0], args[2])
}

fn set_for(when: When, key: &[u8], value: &[u8]) -> Parsed {
    let (stored, deadline) = (
        fields::stored_string(check::value(value)?),
        NewDeadline::Is(when),
    );
    step(
        key,
        Step::SetString(SetString {
            stored,
            only_if_exists: None,
            shows_old_value: false,
            deadline,
        }),
    )
}

pub fn getex(_: &Checker, args: Args) -> Parsed {
    let mut deadline = DeadlineOptions::default();
    if !deadline.take(&args[1..], "persist").is_empty() {
        return bad_argument("syntax error");
    }
    let deadline = match deadline.time {
        Some((scale, word)) => positive_time(scale, "getex", word).map(NewDeadline::Is),
        None if deadline.has_flag => Ok(NewDeadline::None),
        None => return show(args[0], View::String),
    };
    step(
        args[0],
        Step::TouchString(deadline.map_err(|it| it.to_string())),
    )
}

/// `EX`, `PX`, `EXAT` or `PXAT` with its time, or else one flag. As in Redis, an option may be repeated.
#[derive(Default)]
struct DeadlineOptions<'a> {
    time: Option<(Scale, &'a [u8])>,
    has_flag: bool,
}

impl<'a> DeadlineOptions<'a> {
    /// Takes options off the front of `args`, and returns what is left.
    fn take(&mut self, mut args: Args<'a>, flag: &str) -> Args<'a> {
        loop {
            args = match args {
                [word, rest @ ..] if is(word, flag) && self.time.is_none() => {
                    self.has_flag = true;
                    rest
                }
                [word, time, rest @ ..]
                    if let Some(scale) = scale_of_option(word)
                        && !self.has_flag
                        && self.time.is_none_or(|(earlier, _)| earlier == scale) =>
                {
                    self.time = Some((scale, time));
                    rest
                }
                _ => return args,
            };
        }
    }
}

/// Answers `MGET`, and gives the permit for its reply.
pub async fn read_strings(
    execution: Execution<'_>,
    keys: Vec<Key>,
    freshness: Freshness,
    reply: &mut Reply,
) -> Result<MemoryPermit, Failure> {
    let Environment {
        client,
        store,
        own_writes,
        ..
    } = execution.environment;
    let mut reads = Vec::from_iter(keys.into_iter().map(Read::of));
    reads.iter_mut().for_each(|read| freshness.apply(read));
    let amend =
        |read: &Read, outcome: &mut _| own_writes.take_in(&read.key, Demands::of(read), outcome);
    let outcome = read_together(&store.handle, &execution, reads, amend)
        .await
        .map_err(freshness::explain)?;
    let (found, permit) = outcome.ok_or_else(|| {
        Wrong::Syntax("these strings are too large for one MGET; send several".into())
    })?;
    reply.array(found.len());
    for found in found {
        reply.optional(found.decoded.string());
        client.limits.scheduler.take_break().await;
    }
    Ok(permit)
}
