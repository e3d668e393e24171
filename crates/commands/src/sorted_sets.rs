//! Sorted sets. A member is a field. Its score is the latest that was assigned there, plus [the increments](crate::increments) that
//! no assignment saw. An increment also adds a unit to the member's own field, which keeps it in the set.

use std::collections::BTreeMap;
use std::ops::Range;

use bigdecimal::BigDecimal;
use bytes::Bytes;
use cartwheel_causal::{
    Field, Line, SCORE_INCREMENTS, SCORED_MEMBERS, Timestamp, Value, increments_of,
};
use serde::{Deserialize, Serialize};

use crate::draft::Draft;
use crate::edit::ranks;
use crate::increments::{self, Amount};
use crate::numbers::{decimal_of, nearest_float};
use crate::{Contents, End, Pop, Protocol, Reply, fields};

/// One of these is stored in front of a score, which is thus never taken for a quantity. A score is **kept** by a `ZADD NX` that
/// finds its member, and cannot tell when that got its score. It yields to any that was **given**.
const GIVEN: u8 = b'g';
const KEPT: u8 = b'k';
/// A score that seems to have been given further in the future had a wrong clock, whose time is not passed on.
const MOST_MILLIS_AHEAD: u64 = 60_000;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SortedView {
    Length,
    Score(Field),
    Scores(Vec<Field>),
    Rank {
        member: Field,
        from: End,
        with_score: bool,
    },
    Count(Box<Interval>),
    Range {
        interval: Box<Interval>,
        from: End,
        skip: usize,
        take: usize,
        with_scores: bool,
    },
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum SortedEdit {
    Add {
        members: Vec<(Field, f64)>,
        conditions: ScoreConditions,
        /// `CH`.
        counts_changes: bool,
    },
    Increment {
        member: Field,
        by: f64,
        conditions: ScoreConditions,
    },
    Remove(Vec<Field>),
    RemoveRange(Box<Interval>),
    Pop(End, Pop),
}

/// `NX`, `XX`, `GT` and `LT`.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct ScoreConditions {
    pub is_absent: bool,
    pub is_present: bool,
    pub is_greater: bool,
    pub is_less: bool,
}

/// Members that are next to each other.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Interval {
    /// The first and the last.
    Ranks(i64, i64),
    Scores(Cut<f64>, Cut<f64>),
    Names(Cut<Bytes>, Cut<Bytes>),
}

/// A place between members.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub enum Cut<T> {
    BeforeAll,
    Before(T),
    After(T),
    AfterAll,
}

/// A member's name and score.
pub type Scored<'a> = (&'a [u8], f64);

/// The value that gives a member this score.
pub fn stored_score(score: f64) -> Bytes {
    tagged(GIVEN, score)
}

fn tagged(tag: u8, score: f64) -> Bytes {
    // This turns -0 into 0.
    [&[tag][..], &(score + 0.0).to_be_bytes()].concat().into()
}

/// The value that counts, of a member that was written concurrently.
pub(crate) fn given_score<'a>(line: &Line<'a>) -> Option<Value<'a>> {
    let is_contested = line.assignments.len() > 1 && line.field.first() == Some(&SCORED_MEMBERS);
    let mut values = is_contested.then(|| line.assigned())?;
    values
        .rfind(|it| it.first() == Some(&GIVEN))
        .map(Value::Bytes)
}

/// What was assigned to a member, and its score while it has no increments. Those differ if a `ZADD NX` has stored the **total** that it
/// found behind the first, in case a concurrent removal takes the increments.
fn assigned_in(value: Value) -> (f64, f64) {
    let Value::Bytes([GIVEN | KEPT, scores @ ..]) = value else {
        return (0.0, 0.0);
    };
    match scores.as_chunks() {
        (&[assigned @ total] | &[assigned, total], []) => {
            (f64::from_be_bytes(assigned), f64::from_be_bytes(total))
        }
        _ => (0.0, 0.0),
    }
}

fn sum((assigned, total): (f64, f64), added: Option<&BigDecimal>) -> f64 {
    let with = |added| decimal_of(assigned).map_or(assigned, |it| nearest_float(&(it + added)));
    added.map_or(total, with) + 0.0
}

fn score(key: &impl Contents, member: &[u8]) -> Option<f64> {
    Some(sum(
        assigned_in(key.value(member)?),
        increments::total(key, member).as_ref(),
    ))
}

/// By score, and then by name.
pub fn scored_members(key: &impl Contents) -> Vec<Scored<'_>> {
    let mut added = BTreeMap::<&[u8], BigDecimal>::new();
    for line @ (field, _) in key.lines_under(&[SCORE_INCREMENTS]) {
        *added.entry(&field[..field.len() - 1]).or_default() += increments::worth(line);
    }
    let added_to = |field| match added.is_empty() {
        true => None,
        false => added.get(&increments_of(field)?[..]),
    };
    let lines = key.lines_under(&[SCORED_MEMBERS]);
    let mut all = Vec::from_iter(
        lines.map(|(field, value)| (&field[1..], sum(assigned_in(value), added_to(field)))),
    );
    all.sort_by(|a, b| a.1.total_cmp(&b.1));
    all
}

impl<T> Cut<T> {
    fn follows<U: PartialOrd<T> + ?Sized>(&self, value: &U) -> bool {
        match self {
            Self::BeforeAll => false,
            Self::Before(limit) => value < limit,
            Self::After(limit) => value <= limit,
            Self::AfterAll => true,
        }
    }
}

impl Interval {
    /// Its members, beginning at one end. Ranks count from there too.
    fn members<'a>(&self, key: &'a impl Contents, from: End) -> Vec<Scored<'a>> {
        let all = scored_members(key);
        let by_score = |cut: &Cut<f64>| all.partition_point(|it| cut.follows(&it.1));
        let by_name = |cut: &Cut<Bytes>| all.iter().take_while(|it| cut.follows(it.0)).count();
        let places = match self {
            Self::Ranks(first, last) => match (ranks(*first, *last, all.len()), from) {
                (places, End::Left) => places,
                (Range { start, end }, End::Right) => all.len() - end..all.len() - start,
            },
            Self::Scores(low, high) => by_score(low)..by_score(high),
            Self::Names(low, high) => by_name(low)..by_name(high),
        };
        from.first(all.get(places).unwrap_or_default().to_vec())
    }

    fn bytes(&self) -> usize {
        let bytes = |cut: &Cut<Bytes>| match cut {
            Cut::Before(name) | Cut::After(name) => name.len(),
            Cut::BeforeAll | Cut::AfterAll => 0,
        };
        match self {
            Self::Names(low, high) => bytes(low) + bytes(high),
            Self::Ranks(..) | Self::Scores(..) => 0,
        }
    }
}

fn put_with_scores(members: &[Scored], is_nested: bool, reply: &mut Reply) {
    reply.array(members.len() * if is_nested { 1 } else { 2 });
    for (name, score) in members {
        if is_nested {
            reply.array(2);
        }
        reply.bulk(name).score(Some(*score));
    }
}

impl SortedView {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Length => 0,
            Self::Score(member) | Self::Rank { member, .. } => member.len(),
            Self::Scores(members) => fields::bytes_of(members),
            Self::Count(interval) | Self::Range { interval, .. } => interval.bytes(),
        }
    }

    pub(crate) fn show(&self, key: &impl Contents, reply: &mut Reply) {
        match self {
            Self::Length => _ = reply.integer(key.fields_under(&[SCORED_MEMBERS]).count()),
            Self::Score(member) => _ = reply.score(score(key, member)),
            Self::Scores(members) => {
                reply.array(members.len());
                members
                    .iter()
                    .for_each(|it| _ = reply.score(score(key, it)));
            }
            Self::Rank {
                member,
                from,
                with_score,
            } => {
                let all = from.first(scored_members(key));
                match (all.iter().position(|it| *it.0 == member[1..]), with_score) {
                    (Some(rank), true) => reply.array(2).integer(rank).score(Some(all[rank].1)),
                    (Some(rank), false) => reply.integer(rank),
                    (None, true) => reply.no_array(),
                    (None, false) => reply.value(None),
                };
            }
            Self::Count(interval) => _ = reply.integer(interval.members(key, End::Left).len()),
            Self::Range {
                interval,
                from,
                skip,
                take,
                with_scores,
            } => {
                let members = interval.members(key, *from).into_iter();
                let members = Vec::from_iter(members.skip(*skip).take(*take));
                match with_scores {
                    true => put_with_scores(&members, reply.protocol == Protocol::Resp3, reply),
                    false => {
                        _ = reply
                            .array(members.len())
                            .bulks(members.iter().map(|it| it.0))
                    }
                }
            }
        }
    }
}

impl ScoreConditions {
    fn allow(self, old: Option<f64>, new: f64) -> bool {
        match old {
            None => !self.is_present,
            Some(old) => {
                !self.is_absent && (!self.is_greater || new > old) && (!self.is_less || new < old)
            }
        }
    }
}

impl SortedEdit {
    pub(crate) fn bytes(&self) -> usize {
        match self {
            Self::Add { members, .. } => members.iter().map(|it| it.0.len()).sum(),
            Self::Increment { member, .. } => member.len(),
            Self::Remove(members) => fields::bytes_of(members),
            Self::RemoveRange(interval) => interval.bytes(),
            Self::Pop(..) => 0,
        }
    }

    pub(crate) fn apply(&self, key: &mut Draft, reply: &mut Reply) -> Result<(), &'static str> {
        let fields_of = |members: &[Scored]| {
            Vec::from_iter(members.iter().map(|it| fields::scored_member(it.0)))
        };
        match self {
            Self::Add {
                members,
                conditions,
                counts_changes,
            } => {
                let mut count = 0;
                for (member, new) in members {
                    let old = score(key, member);
                    if conditions.allow(old, *new) {
                        count += usize::from(old.is_none_or(|old| *counts_changes && old != *new));
                        give(key, member, *new);
                    } else if conditions.is_absent {
                        keep(key, member);
                    }
                }
                reply.integer(count);
            }
            Self::Increment {
                member,
                by,
                conditions,
            } => {
                let old = score(key, member);
                let new = old.unwrap_or(0.0) + by;
                if new.is_nan() && !conditions.is_absent {
                    return Err("resulting score is not a number (NaN)");
                }
                let goes_ahead = conditions.allow(old, new);
                if goes_ahead {
                    raise(key, member, new);
                } else if conditions.is_absent {
                    keep(key, member);
                }
                // After a condition, nil would say that nothing was added.
                let is_known = key.knows_totals() || *conditions != ScoreConditions::default();
                reply.score((goes_ahead && is_known).then_some(new));
            }
            Self::Remove(members) => _ = reply.integer(remove(key, members.clone())),
            Self::RemoveRange(interval) => {
                let members = fields_of(&interval.members(key, End::Left));
                reply.integer(remove(key, members));
                key.repeat_removals();
            }
            Self::Pop(end, pop) => {
                let mut members = end.first(scored_members(key));
                members.truncate(pop.count());
                match pop {
                    Pop::One => put_with_scores(&members, false, reply),
                    Pop::UpTo(_) => {
                        put_with_scores(&members, reply.protocol == Protocol::Resp3, reply)
                    }
                    Pop::Naming(..) if members.is_empty() => _ = reply.no_array(),
                    Pop::Naming(name, _) => {
                        put_with_scores(&members, true, reply.array(2).bulk(name))
                    }
                }
                let members = fields_of(&members);
                remove(key, members);
                key.repeat_removals();
            }
        }
        Ok(())
    }
}

/// The time of the score that the read shows.
fn time_given(key: &Draft, member: &[u8]) -> Option<Timestamp> {
    let assignments = key.line_as_read(member)?.assignments.into_iter();
    let given = assignments.filter(|it| it.value.first() == Some(&GIVEN));
    let time = given.map(|it| it.timestamp).max()?;
    (time.0 <= key.millis().unsigned_abs() + MOST_MILLIS_AHEAD).then_some(time)
}

fn give(key: &mut Draft, member: &Field, score: f64) {
    // In this order the key is never empty, and so keeps its deadline.
    key.assign(member, &stored_score(score));
    // A concurrent `keep` may write the old score again, with its time.
    if let Some(old) = time_given(key, member).filter(|it| it.0 >= key.millis().unsigned_abs()) {
        key.rank(member, Timestamp(old.0 + 1));
    }
    key.remove_increments(member);
}

/// Writes a member's score again, so that it outlives a concurrent removal. Among concurrent scores it stays where it was.
fn keep(key: &mut Draft, member: &Field) {
    if !key.has_assigned(member) {
        let (assigned, _) = key.value(member).map(assigned_in).unwrap_or_default();
        let total = score(key, member).filter(|it| *it != assigned);
        assign_again(key, member, assigned, total);
    }
}

fn assign_again(key: &mut Draft, member: &Field, assigned: f64, total: Option<f64>) {
    let is_given = matches!(key.value(member), Some(Value::Bytes([GIVEN, ..])));
    let time = time_given(key, member).filter(|_| is_given);
    let mut value = tagged(time.map_or(KEPT, |_| GIVEN), assigned).to_vec();
    value.extend(total.into_iter().flat_map(f64::to_be_bytes));
    key.assign(member, &value.into());
    if let Some(time) = time {
        key.rank(member, time);
    }
}

/// Adds what it takes to make the score `new`. That is the client's amount, but for the rounding that Redis would have done.
fn raise(key: &mut Draft, member: &Field, new: f64) {
    let (mut assigned, total) = key.value(member).map(assigned_in).unwrap_or_default();
    // A total would count no longer beside the new increment.
    if assigned != total && increments::total(key, member).is_none() {
        assigned = total;
        assign_again(key, member, assigned, None);
    }
    let amount = || {
        let assigned = decimal_of(assigned)?;
        let added = increments::total(key, member).unwrap_or_default();
        Amount::of(&(decimal_of(new)? - assigned - added))
    };
    match amount() {
        Some(amount) => {
            key.add_units(member.clone(), 1);
            key.add_amount(member, amount);
        }
        None => give(key, member, new),
    }
}

/// Says how many of them were there.
fn remove(key: &mut Draft, members: Vec<Field>) -> usize {
    let mut increments = Vec::new();
    for prefix in members.iter().filter_map(|member| increments_of(member)) {
        increments.extend(key.fields_under(&prefix).map(Field::from_slice));
    }
    key.remove_all(increments);
    key.remove_all(members)
}
