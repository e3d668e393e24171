//! The arguments of Redis's list commands.

use bytes::Bytes;
use cartwheel_commands::{Edit, End, Find, ListEdit, ListView, Step, View};

use super::commands::{self, Args, Parsed, bad_argument, each, is, step};
use super::entries::{self, at_least, integer, one_key};
use crate::check::{self, Checker, Wrong};

const ENDS: [&str; 2] = ["left", "right"];

fn show(key: &[u8], view: ListView) -> Parsed {
    commands::show(key, View::List(view))
}

fn edit(key: &[u8], edit: ListEdit) -> Parsed {
    step(key, Step::Edit(Edit::List(edit)))
}

fn element(word: &[u8]) -> Result<Bytes, Wrong> {
    check::value(word).map(Bytes::copy_from_slice)
}

pub fn llen(_: &Checker, args: Args) -> Parsed {
    show(args[0], ListView::Length)
}

pub fn lindex(_: &Checker, args: Args) -> Parsed {
    show(args[0], ListView::At(check::integer(args[1])))
}

pub fn lrange(_: &Checker, args: Args) -> Parsed {
    show(
        args[0],
        ListView::Range(integer(args[1])?, integer(args[2])?),
    )
}

pub fn lpos(_: &Checker, args: Args) -> Parsed {
    let mut find = Find {
        element: element(args[1])?,
        from: End::Left,
        skip: 0,
        take: None,
        within: usize::MAX,
    };
    let limit = |word, complaint| {
        at_least(0, word, complaint).map(|it| if it == 0 { usize::MAX } else { it })
    };
    for option in args[2..].chunks(2) {
        match option {
            [word, rank] if is(word, "rank") => (find.from, find.skip) = rank_of_match(rank)?,
            [word, count] if is(word, "count") => {
                find.take = Some(limit(count, "COUNT can't be negative")?)
            }
            [word, count] if is(word, "maxlen") => {
                find.within = limit(count, "MAXLEN can't be negative")?
            }
            _ => return bad_argument("syntax error"),
        }
    }
    show(args[0], ListView::Find(find.into()))
}

/// Where to begin, and how many matches to pass over.
fn rank_of_match(word: &[u8]) -> Result<(End, usize), Wrong> {
    match integer(word)? {
        0 => bad_argument(
            "RANK can't be zero: use 1 to start from the first match, 2 from the second ... or use negative to start from the end of the list",
        ),
        i64::MIN => bad_argument(format!(
            "value is out of range, value must between -{0} and {0}",
            i64::MAX
        )),
        rank @ 1.. => Ok((End::Left, rank as usize - 1)),
        rank => Ok((End::Right, -rank as usize - 1)),
    }
}

pub fn lpush(_: &Checker, args: Args) -> Parsed {
    push(End::Left, false, args)
}

pub fn rpush(_: &Checker, args: Args) -> Parsed {
    push(End::Right, false, args)
}

pub fn lpushx(_: &Checker, args: Args) -> Parsed {
    push(End::Left, true, args)
}

pub fn rpushx(_: &Checker, args: Args) -> Parsed {
    push(End::Right, true, args)
}

fn push(end: End, only_if_exists: bool, args: Args) -> Parsed {
    let elements = each(&args[1..], element)?;
    edit(
        args[0],
        ListEdit::Push {
            end,
            elements,
            only_if_exists,
        },
    )
}

pub fn lpop(_: &Checker, args: Args) -> Parsed {
    pop(End::Left, "lpop", args)
}

pub fn rpop(_: &Checker, args: Args) -> Parsed {
    pop(End::Right, "rpop", args)
}

fn pop(end: End, command: &str, args: Args) -> Parsed {
    if args.len() > 2 {
        return bad_argument(format!("wrong number of arguments for '{command}' command"));
    }
    edit(args[0], ListEdit::Pop(end, entries::pop_count(&args[1..])?))
}

pub fn lmpop(_: &Checker, args: Args) -> Parsed {
    let (end, pop) = entries::named_pop(args, ENDS)?;
    edit(args[1], ListEdit::Pop(end, pop))
}

pub fn lmove(_: &Checker, args: Args) -> Parsed {
    let (from, to) = (entries::end(args[2], ENDS)?, entries::end(args[3], ENDS)?);
    edit(one_key(&args[..2])?, ListEdit::Rotate { from, to })
}

pub fn rpoplpush(_: &Checker, args: Args) -> Parsed {
    let (from, to) = (End::Right, End::Left);
    edit(one_key(args)?, ListEdit::Rotate { from, to })
}

pub fn lset(_: &Checker, args: Args) -> Parsed {
    let (index, element) = (check::integer(args[1]), element(args[2])?);
    edit(args[0], ListEdit::Set { index, element })
}

pub fn linsert(_: &Checker, args: Args) -> Parsed {
    let side = entries::end(args[1], ["before", "after"])?;
    let (pivot, element) = (check::value(args[2])?.into(), element(args[3])?);
    edit(
        args[0],
        ListEdit::Insert {
            side,
            pivot,
            element,
        },
    )
}

pub fn lrem(_: &Checker, args: Args) -> Parsed {
    let (count, element) = (integer(args[1])?, element(args[2])?);
    edit(args[0], ListEdit::Remove { count, element })
}

pub fn ltrim(_: &Checker, args: Args) -> Parsed {
    edit(
        args[0],
        ListEdit::Trim(integer(args[1])?, integer(args[2])?),
    )
}
