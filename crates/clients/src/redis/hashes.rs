//! Redis's hash commands, on carts.
//!
//! A client of these never sees a context. So a command that lowers or removes reads the cart itself,
//! and writes with that read's context. It writes even if the read shows nothing to do: the read may
//! have seen a removal that was never saved, and the client is about to be told that it is.

use std::collections::BTreeSet;

use cartwheel_causal::{Change, Item, Row};
use cartwheel_protocol::{Edit, Read, Write};
use cartwheel_ring::{Key, Space};

use super::commands::{Args, Command, wrong_arity};
use super::reply::Reply;
use super::syntax;
use super::turns::Access;
use crate::check::{self, Checker, MAX_CHANGES, MAX_QUANTITY, Wrong};
use crate::store::{Failure, Store};

pub struct HashCommand {
    pub key: Key,
    action: Action,
}

enum Action {
    Show(View),
    Add(Change),
    Lower { item: Item, by: u32 },
    Set { changes: Vec<Change>, says_ok: bool },
    Remove(Vec<Change>),
    Clear,
}

enum View {
    All,
    Items,
    Quantities,
    Length,
    Exists,
    Has(Item),
    One(Item),
    Some(Vec<Item>),
    /// What `HINCRBY key item 0` gives.
    Number(Item),
}

impl HashCommand {
    fn new(key: &[u8], action: Action) -> Result<Self, Wrong> {
        Ok(Self { key: Key::new(Space::Cart, key)?, action })
    }

    pub fn access(&self) -> Access {
        match self.action {
            Action::Show(_) => Access::Read,
            Action::Add(_) => Access::Add,
            _ => Access::Alone,
        }
    }

    pub async fn run(self, store: &Store, reply: &mut Reply) -> Result<(), Failure> {
        if let Action::Show(view) = self.action {
            view.show(&store.read(Read::of(self.key)).await?.decoded, reply);
            return Ok(());
        }
        let says_ok = matches!(self.action, Action::Set { says_ok: true, .. });
        let number = self.count(store).await?;
        match says_ok {
            true => reply.status("OK"),
            false => reply.integer(number),
        };
        Ok(())
    }

    /// Runs a command that answers with a number.
    pub async fn count(self, store: &Store) -> Result<u64, Failure> {
        let Self { key, action } = self;
        if let Action::Add(change) = action {
            return add(store, Write::of(key, Edit::Cart(vec![change]))).await;
        }
        let cart = store.read(Read::of(key.clone())).await?.decoded;
        let (changes, number) = action.plan(&cart)?;
        let makes_a_cart = changes.iter().any(|change| matches!(change, Change::Set { quantity: 1.., .. }));
        if makes_a_cart || !(changes.is_empty() || cart.is_empty()) {
            store
                .write(Write { context: Some(Row::clone(&cart)), ..Write::of(key, Edit::Cart(changes)) })
                .await?;
        }
        Ok(number)
    }
}

/// Makes a write of one add, and gives the line's quantity as those who confirmed it know it.
pub async fn add(store: &Store, write: Write) -> Result<u64, Failure> {
    let Edit::Cart(changes) = &write.edit else { unreachable!("an add is to a cart") };
    let item = changes.first().and_then(item_of).cloned().unwrap_or_default();
    let saved = store.write(Write { report: true, ..write }).await?;
    Ok(saved.known.unwrap_or_default().quantity(&item))
}

impl Action {
    /// The changes to make to a cart that was just read, and the number to answer with.
    fn plan(self, cart: &Row) -> Result<(Vec<Change>, u64), Wrong> {
        let exists = u64::from(cart.lines().len() > 0);
        let count = |changes: &[Change], are_present: bool| {
            let items: BTreeSet<_> = changes.iter().filter_map(item_of).collect();
            items.into_iter().filter(|item| (cart.quantity(item) > 0) == are_present).count() as u64
        };
        let (number, changes) = match self {
            Self::Show(_) | Self::Add(_) => (exists, Vec::new()),
            Self::Clear => (exists, vec![Change::Clear]),
            Self::Set { changes, .. } => (count(&changes, false), changes),
            Self::Remove(changes) => (count(&changes, true), changes),
            Self::Lower { item, by } => {
                let Ok(quantity) = u32::try_from(cart.quantity(&item).saturating_sub(by.into())) else {
                    return syntax("this line is too large to be lowered; use HSET or HDEL");
                };
                (quantity.into(), vec![Change::Set { item, quantity }])
            }
        };
        Ok((changes, number))
    }
}

fn item_of(change: &Change) -> Option<&Item> {
    match change {
        Change::Add { item, .. } | Change::Set { item, .. } | Change::Remove { item } => Some(item),
        Change::Clear => None,
    }
}

impl View {
    fn show(self, cart: &Row, reply: &mut Reply) {
        let mut digits = itoa::Buffer::new();
        let mut value = |reply: &mut Reply, quantity: u64| {
            reply.optional((quantity > 0).then(|| digits.format(quantity)));
        };
        let lines = cart.lines();
        match self {
            Self::All => {
                reply.map(lines.len());
                lines.for_each(|(item, quantity)| value(reply.bulk(item), quantity));
            }
            Self::Items => {
                reply.array(lines.len());
                lines.for_each(|(item, _)| _ = reply.bulk(item));
            }
            Self::Quantities => {
                reply.array(lines.len());
                lines.for_each(|(_, quantity)| value(reply, quantity));
            }
            Self::Length => _ = reply.integer(lines.len()),
            Self::Exists => _ = reply.flag(lines.len() > 0),
            Self::Has(item) => _ = reply.flag(cart.quantity(&item) > 0),
            Self::Number(item) => _ = reply.integer(cart.quantity(&item)),
            Self::One(item) => value(reply, cart.quantity(&item)),
            Self::Some(items) => {
                reply.array(items.len());
                items.iter().for_each(|item| value(reply, cart.quantity(item)));
            }
        }
    }
}

type Parsed = Result<Command, Wrong>;

fn on_key(args: Args, action: Action) -> Parsed {
    HashCommand::new(args[0], action).map(Command::Hash)
}

fn on_each_key(keys: Args, action: fn() -> Action) -> Parsed {
    match keys.len() {
        1 => on_key(keys, action()),
        _ => each(keys, |key| HashCommand::new(key, action())).map(Command::Sum),
    }
}

fn each<T>(words: Args, parse: impl Fn(&[u8]) -> Result<T, Wrong>) -> Result<Vec<T>, Wrong> {
    if words.len() > MAX_CHANGES {
        return syntax(format!("a command may name at most {MAX_CHANGES} keys or items; send several"));
    }
    words.iter().map(|word| parse(word)).collect()
}

pub fn hgetall(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::All))
}

pub fn hkeys(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::Items))
}

pub fn hvals(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::Quantities))
}

pub fn hlen(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::Length))
}

pub fn hget(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::One(check::item(args[1])?)))
}

pub fn hmget(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::Some(each(&args[1..], check::item)?)))
}

pub fn hexists(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Show(View::Has(check::item(args[1])?)))
}

pub fn exists(_: &Checker, args: Args) -> Parsed {
    on_each_key(args, || Action::Show(View::Exists))
}

pub fn del(_: &Checker, args: Args) -> Parsed {
    on_each_key(args, || Action::Clear)
}

pub fn hdel(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Remove(each(&args[1..], |item| Ok(Change::Remove { item: check::item(item)? }))?))
}

pub fn hincrby(_: &Checker, args: Args) -> Parsed {
    let item = check::item(args[1])?;
    let step = check::integer(args[2]).filter(|step| step.unsigned_abs() <= MAX_QUANTITY.into());
    let action = match step.map(|step| (step.signum(), step.unsigned_abs() as u32)) {
        Some((1, quantity)) => Action::Add(Change::Add { item, quantity }),
        Some((-1, by)) => Action::Lower { item, by },
        Some(_) => Action::Show(View::Number(item)),
        None => {
            return syntax(format!(
                "value is not an integer or out of range; use -{MAX_QUANTITY} to {MAX_QUANTITY}"
            ));
        }
    };
    on_key(args, action)
}

pub fn hset(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Set { changes: pairs("hset", &args[1..])?, says_ok: false })
}

pub fn hmset(_: &Checker, args: Args) -> Parsed {
    on_key(args, Action::Set { changes: pairs("hmset", &args[1..])?, says_ok: true })
}

fn pairs(command: &str, words: Args) -> Result<Vec<Change>, Wrong> {
    let (pairs, []) = words.as_chunks() else { return wrong_arity(command) };
    check::change_count(pairs.len())?;
    pairs.iter().map(|[item, quantity]| check::set(item, check::integer(quantity))).collect()
}
