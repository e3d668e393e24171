//! The arguments of Redis's commands for sorted sets.

use bytes::Bytes;
use cartwheel_causal::KeyType;
use cartwheel_commands::{
    Cut, Edit, End, Interval, NOT_A_FLOAT, ScoreConditions, SortedEdit, SortedView, Step, View,
    float,
};

use super::commands::{self, Args, Parsed, bad_argument, each, is, step};
use super::entries::{self, integer};
use crate::check::{self, Checker, Wrong, scored_member};

/// What the two ends of a range are.
#[derive(Clone, Copy, PartialEq, Eq)]
enum By {
    Rank,
    Score,
    Name,
}

fn show(key: &[u8], view: SortedView) -> Parsed {
    commands::show(key, View::Sorted(view))
}

fn edit(key: &[u8], edit: SortedEdit) -> Parsed {
    step(key, Step::Edit(Edit::Sorted(edit)))
}

pub fn zcard(_: &Checker, args: Args) -> Parsed {
    show(args[0], SortedView::Length)
}

pub fn zscore(_: &Checker, args: Args) -> Parsed {
    show(args[0], SortedView::Score(scored_member(args[1])?))
}

pub fn zmscore(_: &Checker, args: Args) -> Parsed {
    show(
        args[0],
        SortedView::Scores(each(&args[1..], scored_member)?),
    )
}

pub fn zrank(_: &Checker, args: Args) -> Parsed {
    rank(End::Left, "zrank", args)
}

pub fn zrevrank(_: &Checker, args: Args) -> Parsed {
    rank(End::Right, "zrevrank", args)
}

fn rank(from: End, command: &str, args: Args) -> Parsed {
    let with_score = match args[2..] {
        [] => false,
        [word] if is(word, "withscore") => true,
        _ => return commands::wrong_arity(command),
    };
    let member = scored_member(args[1])?;
    show(
        args[0],
        SortedView::Rank {
            member,
            from,
            with_score,
        },
    )
}

pub fn zcount(_: &Checker, args: Args) -> Parsed {
    show(
        args[0],
        SortedView::Count(By::Score.interval(args[1], args[2])?),
    )
}

pub fn zlexcount(_: &Checker, args: Args) -> Parsed {
    show(
        args[0],
        SortedView::Count(By::Name.interval(args[1], args[2])?),
    )
}

pub fn zrange(_: &Checker, args: Args) -> Parsed {
    range(None, None, args)
}

pub fn zrevrange(_: &Checker, args: Args) -> Parsed {
    range(Some(By::Rank), Some(End::Right), args)
}

pub fn zrangebyscore(_: &Checker, args: Args) -> Parsed {
    range(Some(By::Score), Some(End::Left), args)
}

pub fn zrevrangebyscore(_: &Checker, args: Args) -> Parsed {
    range(Some(By::Score), Some(End::Right), args)
}

pub fn zrangebylex(_: &Checker, args: Args) -> Parsed {
    range(Some(By::Name), Some(End::Left), args)
}

pub fn zrevrangebylex(_: &Checker, args: Args) -> Parsed {
    range(Some(By::Name), Some(End::Right), args)
}

/// What the command's name leaves open, an option may say.
fn range(mut by: Option<By>, mut from: Option<End>, args: Args) -> Parsed {
    let (mut options, mut with_scores, mut limit) = (&args[3..], false, (0, -1));
    while let Some(word) = options.split_off_first() {
        match options {
            _ if is(word, "withscores") => with_scores = true,
            [skip, take, rest @ ..] if is(word, "limit") => {
                (limit, options) = ((integer(skip)?, integer(take)?), rest)
            }
            _ if is(word, "rev") && from.is_none() => from = Some(End::Right),
            _ if is(word, "byscore") && by.is_none() => by = Some(By::Score),
            _ if is(word, "bylex") && by.is_none() => by = Some(By::Name),
            _ => return bad_argument("syntax error"),
        }
    }
    let (by, from) = (by.unwrap_or(By::Rank), from.unwrap_or(End::Left));
    let interval = match (by, from) {
        (By::Rank, _) if limit.1 != -1 => bad_argument(
            "syntax error, LIMIT is only supported in combination with either BYSCORE or BYLEX",
        ),
        (By::Name, _) if with_scores => {
            bad_argument("syntax error, WITHSCORES not supported in combination with BYLEX")
        }
        (By::Rank, _) | (_, End::Left) => by.interval(args[1], args[2]),
        (_, End::Right) => by.interval(args[2], args[1]),
    }?;
    let [skip, take] = [limit.0, limit.1].map(|it| it.try_into().unwrap_or(usize::MAX));
    show(
        args[0],
        SortedView::Range {
            interval,
            from,
            skip,
            take,
            with_scores,
        },
    )
}

impl By {
    fn interval(self, low: &[u8], high: &[u8]) -> Result<Box<Interval>, Wrong> {
        Ok(Box::new(match self {
            Self::Rank => Interval::Ranks(integer(low)?, integer(high)?),
            Self::Score => match score_cut(low, End::Left).zip(score_cut(high, End::Right)) {
                Some((low, high)) => Interval::Scores(low, high),
                None => return bad_argument("min or max is not a float"),
            },
            Self::Name => match name_cut(low, End::Left).zip(name_cut(high, End::Right)) {
                Some((low, high)) => Interval::Names(low, high),
                None => return bad_argument("min or max not valid string range item"),
            },
        }))
    }
}

fn cut<T>(limit: T, is_included: bool, end: End) -> Cut<T> {
    match is_included == (end == End::Left) {
        true => Cut::Before(limit),
        false => Cut::After(limit),
    }
}

/// Here Redis takes a number that is out of range, and no digits at all for 0.
fn score_cut(word: &[u8], end: End) -> Option<Cut<f64>> {
    let excluded = word.strip_prefix(b"(");
    let limit = match excluded.unwrap_or(word) {
        [] => 0.0,
        digits => str::from_utf8(digits.trim_ascii_start())
            .ok()?
            .parse()
            .ok()?,
    };
    (!f64::is_nan(limit)).then(|| cut(limit, excluded.is_none(), end))
}

fn name_cut(word: &[u8], end: End) -> Option<Cut<Bytes>> {
    match word {
        b"-" => Some(Cut::BeforeAll),
        b"+" => Some(Cut::AfterAll),
        [bracket @ (b'[' | b'('), name @ ..] => {
            Some(cut(Bytes::copy_from_slice(name), *bracket == b'[', end))
        }
        _ => None,
    }
}

pub fn zscan(_: &Checker, args: Args) -> Parsed {
    entries::scan(KeyType::SortedSet, args)
}

pub fn zrandmember(_: &Checker, args: Args) -> Parsed {
    entries::pick(KeyType::SortedSet, Some("withscores"), args)
}

fn score(word: &[u8]) -> Result<f64, Wrong> {
    float(word).map_or_else(|| bad_argument(NOT_A_FLOAT), Ok)
}

pub fn zadd(_: &Checker, args: Args) -> Parsed {
    const OPTIONS: [&str; 6] = ["nx", "xx", "gt", "lt", "ch", "incr"];
    let is_option = |word: &&&[u8]| OPTIONS.iter().any(|option| is(word, option));
    let (options, words) = args[1..].split_at(args[1..].iter().take_while(is_option).count());
    let [
        is_absent,
        is_present,
        is_greater,
        is_less,
        counts_changes,
        increments,
    ] = OPTIONS.map(|option| options.iter().any(|word| is(word, option)));
    let (pairs @ [_, ..], []) = words.as_chunks() else {
        return bad_argument("syntax error");
    };
    if is_absent && is_present {
        return bad_argument("XX and NX options at the same time are not compatible");
    } else if u8::from(is_absent) + u8::from(is_greater) + u8::from(is_less) > 1 {
        return bad_argument("GT, LT, and/or NX options at the same time are not compatible");
    }
    let conditions = ScoreConditions {
        is_absent,
        is_present,
        is_greater,
        is_less,
    };
    match pairs {
        [[by, member]] if increments => increment(args[0], by, member, conditions),
        _ if increments => bad_argument("INCR option supports a single increment-element pair"),
        _ => {
            check::change_count(pairs.len())?;
            let members = pairs
                .iter()
                .map(|[word, name]| Ok((scored_member(name)?, score(word)?)));
            let members = members.collect::<Result<_, Wrong>>()?;
            edit(
                args[0],
                SortedEdit::Add {
                    members,
                    conditions,
                    counts_changes,
                },
            )
        }
    }
}

pub fn zincrby(_: &Checker, args: Args) -> Parsed {
    increment(args[0], args[1], args[2], ScoreConditions::default())
}

fn increment(key: &[u8], by: &[u8], member: &[u8], conditions: ScoreConditions) -> Parsed {
    let (by, member) = (score(by)?, scored_member(member)?);
    edit(
        key,
        SortedEdit::Increment {
            member,
            by,
            conditions,
        },
    )
}

pub fn zrem(_: &Checker, args: Args) -> Parsed {
    edit(
        args[0],
        SortedEdit::Remove(each(&args[1..], scored_member)?),
    )
}

pub fn zremrangebyrank(_: &Checker, args: Args) -> Parsed {
    remove_range(By::Rank, args)
}

pub fn zremrangebyscore(_: &Checker, args: Args) -> Parsed {
    remove_range(By::Score, args)
}

pub fn zremrangebylex(_: &Checker, args: Args) -> Parsed {
    remove_range(By::Name, args)
}

fn remove_range(by: By, args: Args) -> Parsed {
    edit(
        args[0],
        SortedEdit::RemoveRange(by.interval(args[1], args[2])?),
    )
}

pub fn zpopmin(_: &Checker, args: Args) -> Parsed {
    edit(
        args[0],
        SortedEdit::Pop(End::Left, entries::pop_count(&args[1..])?),
    )
}

pub fn zpopmax(_: &Checker, args: Args) -> Parsed {
    edit(
        args[0],
        SortedEdit::Pop(End::Right, entries::pop_count(&args[1..])?),
    )
}

pub fn zmpop(_: &Checker, args: Args) -> Parsed {
    let (end, pop) = entries::named_pop(args, ["min", "max"])?;
    edit(args[1], SortedEdit::Pop(end, pop))
}
