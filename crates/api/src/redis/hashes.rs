//! Redis's hash commands, on carts.
//!
//! A client of these never sees a context. So a command that lowers or removes reads the cart itself,
//! and writes with that read's context. It writes even if the read shows nothing to do: the read may
//! have seen a removal that was never saved, and the client is about to be told that it is.

use std::collections::BTreeSet;

use cartwheel_causal::{CannotLower, Change, Context, Field, Line, Lowering, Plan, Row, Value};
use cartwheel_protocol::{Edit, Read, Request, Write};
use cartwheel_ring::{Key, Space};
use smallvec::SmallVec;

use super::ask::{Ask, Shape};
use super::commands::{Args, Parsed, Work, wrong_arity};
use super::execution::Execution;
use super::key_order::{Access, Turn};
use super::reply::Reply;
use super::syntax;
use crate::check::{self, Checker, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::store::Failure;

/// A command that reads a cart, may write it, and answers with a number.
pub struct HashCommand {
    pub key: Key,
    pub action: Action,
}

/// What such a command does.
pub enum Action {
    Exists,
    Lower { item: Field, by: u32 },
    Set(Vec<Change>),
    Remove(Vec<Change>),
    Clear,
}

pub enum View {
    All,
    Fields,
    Values,
    Length,
    Has(Field),
    One(Field),
    Some(Vec<Field>),
    /// What `HINCRBY key item 0` gives.
    Number(Field),
}

impl HashCommand {
    fn new(key: &[u8], action: Action) -> Result<Self, Wrong> {
        Ok(Self { key: Key::new(Space::Cart, key)?, action })
    }

    pub fn access(&self) -> Access {
        if matches!(self.action, Action::Exists) { Access::Read } else { Access::Alone }
    }

    pub async fn run(self, execution: Execution<'_>, turn: Turn) -> Result<i64, Failure> {
        turn.come().await;
        // An `HSET` means something without a read, so it is not refused for want of one.
        let read = Read { or_any_copy: matches!(self.action, Action::Set(_)), ..Read::of(self.key.clone()) };
        let snapshot = execution.read(read).await?;
        let cart = &*snapshot.found.decoded;
        let (changes, number) = self.action.plan(cart)?;
        if needs_writing(&changes, cart) {
            let context = Some(Context::of(cart));
            let write = Write { context, ..Write::of(self.key, Edit::Cart(changes)) };
            execution.write(write).await?;
        }
        Ok(number)
    }
}

/// A write that adds to `item`, and answers with its quantity.
pub fn add(write: Write, item: &[u8]) -> Ask {
    Ask { request: Request::Write(Write { report: true, ..write }), shape: Shape::Quantity(item.into()) }
}

impl Action {
    /// The changes to make to a cart that was just read, and the number to answer with.
    fn plan(self, cart: &Row) -> Result<(Vec<Change>, i64), Wrong> {
        let exists = i64::from(cart.lines().next().is_some());
        let count = |changes: &[Change], are_present: bool| {
            let items: BTreeSet<_> = changes.iter().filter_map(item_of).collect();
            items.into_iter().filter(|item| cart.line(item).is_some() == are_present).count() as i64
        };
        let (number, changes) = match self {
            Self::Exists => (exists, Vec::new()),
            Self::Clear => (exists, vec![Change::Clear]),
            Self::Set(changes) => (count(&changes, false), changes),
            Self::Remove(changes) => (count(&changes, true), changes),
            Self::Lower { item, by } => {
                let lowering = cart.lowering(&Plan::default(), &item, by);
                let Lowering { change, result } = lowering.or_else(|why| syntax(in_redis_words(why)))?;
                (result, vec![change])
            }
        };
        Ok((changes, number))
    }
}

/// Only changes that take away from a key that has never been written are left unwritten.
pub fn needs_writing(changes: &[Change], cart: &Row) -> bool {
    let makes_a_cart = changes.iter().any(|change| matches!(change, Change::Set { .. } | Change::Add { .. }));
    makes_a_cart || !(changes.is_empty() || cart.is_empty())
}

/// The error that Redis gives in such a case.
pub fn in_redis_words(why: CannotLower) -> &'static str {
    match why {
        CannotLower::NotANumber => "hash value is not an integer",
        CannotLower::Overflow => "increment or decrement would overflow",
    }
}

/// What `HINCRBY` starts from.
fn number_in(cart: &Row, field: &[u8]) -> Result<i64, Wrong> {
    match cart.line(field).map(|line| line.value()) {
        None => Ok(0),
        Some(Value::Number(number)) => Ok(number),
        Some(Value::Bytes(_)) => syntax("hash value is not an integer"),
    }
}

fn item_of(change: &Change) -> Option<&Field> {
    match change {
        Change::Add { field, .. } | Change::Lower { field, .. } => Some(field),
        Change::Set { field, .. } | Change::Remove { field } => Some(field),
        Change::Clear => None,
    }
}

impl View {
    pub fn show(&self, cart: &Row, reply: &mut Reply) -> Result<(), Wrong> {
        let lines = || SmallVec::<[Line; 8]>::from_iter(cart.lines());
        match self {
            Self::All => {
                let lines = lines();
                reply.map(lines.len());
                lines.iter().for_each(|line| put_value(reply.bulk(line.field), Some(line)));
            }
            Self::Fields => {
                let lines = lines();
                reply.array(lines.len());
                lines.iter().for_each(|line| _ = reply.bulk(line.field));
            }
            Self::Values => {
                let lines = lines();
                reply.array(lines.len());
                lines.iter().for_each(|line| put_value(reply, Some(line)));
            }
            Self::Length => _ = reply.integer(cart.lines().count()),
            Self::Has(field) => _ = reply.flag(cart.line(field).is_some()),
            Self::Number(field) => _ = reply.integer(number_in(cart, field)?),
            Self::One(field) => put_value(reply, cart.line(field).as_ref()),
            Self::Some(fields) => {
                reply.array(fields.len());
                fields.iter().for_each(|field| put_value(reply, cart.line(field).as_ref()));
            }
        }
        Ok(())
    }
}

pub fn put_value(reply: &mut Reply, line: Option<&Line>) {
    reply.value(line.map(Line::value));
}

fn show(key: &[u8], view: View) -> Parsed {
    let request = Request::Read(Read::of(Key::new(Space::Cart, key)?));
    Ok(Work::Hash(Ask { request, shape: Shape::View(view) }))
}

fn act(key: &[u8], action: Action) -> Parsed {
    Ok(Work::Count { command: HashCommand::new(key, action)?, says_ok: false })
}

fn act_on_each(keys: Args, action: fn() -> Action) -> Parsed {
    match keys {
        [key] => act(key, action()),
        _ => each(keys, |key| HashCommand::new(key, action())).map(Work::Sum),
    }
}

fn each<T>(words: Args, parse: impl Fn(&[u8]) -> Result<T, Wrong>) -> Result<Vec<T>, Wrong> {
    if words.len() > MAX_CHANGES {
        return syntax(format!("a command may name at most {MAX_CHANGES} keys or items; send several"));
    }
    words.iter().map(|word| parse(word)).collect()
}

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

pub fn exists(_: &Checker, keys: Args) -> Parsed {
    act_on_each(keys, || Action::Exists)
}

pub fn del(_: &Checker, keys: Args) -> Parsed {
    act_on_each(keys, || Action::Clear)
}

pub fn hdel(_: &Checker, args: Args) -> Parsed {
    act(args[0], Action::Remove(each(&args[1..], |item| Ok(Change::Remove { field: check::item(item)? }))?))
}

pub fn hincrby(_: &Checker, args: Args) -> Parsed {
    let (key, item) = (args[0], check::item(args[1])?);
    let step = check::integer(args[2]).filter(|step| step.unsigned_abs() <= MAX_QUANTITY.into());
    match step.map(|step| (step.signum(), step.unsigned_abs() as u32)) {
        Some((1, quantity)) => {
            let edit = Edit::Cart(vec![Change::Add { field: item, quantity }]);
            Ok(Work::Hash(add(Write::of(Key::new(Space::Cart, key)?, edit), args[1])))
        }
        Some((-1, by)) => act(key, Action::Lower { item, by }),
        Some(_) => show(key, View::Number(item)),
        None => {
            syntax(format!("value is not an integer or out of range; use -{MAX_QUANTITY} to {MAX_QUANTITY}"))
        }
    }
}

pub fn hset(_: &Checker, args: Args) -> Parsed {
    act(args[0], Action::Set(pairs("hset", &args[1..])?))
}

pub fn hmset(_: &Checker, args: Args) -> Parsed {
    Ok(Work::Count {
        command: HashCommand::new(args[0], Action::Set(pairs("hmset", &args[1..])?))?,
        says_ok: true,
    })
}

fn pairs(command: &str, words: Args) -> Result<Vec<Change>, Wrong> {
    let (pairs, []) = words.as_chunks() else { return wrong_arity(command) };
    check::change_count(pairs.len())?;
    pairs.iter().map(|[field, value]| check::assign(field, value)).collect()
}
