//! Cartwheel's own commands: contexts, tokens, quorums and objects, in words that any Redis client can send.

use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Change, Terms};
use cartwheel_protocol::{Edit, Read, Request, Write};
use cartwheel_ring::{Key, Space};

use super::ask::{Ask, Shape};
use super::commands::{Args, Parsed, Work, is};
use super::errands::Errand;
use super::{quote, syntax};
use crate::check::{self, Checker, Wrong};
use crate::checkout::Checkout;
use crate::merge::Merge;

const CART_GET: &str = "CART.GET key [R n] [STRICT] [AFTER token]...";
const CART_WRITE: &str = "CART.WRITE key [CONTEXT c] [W n] [ID k] [EX seconds] (ADD item n | SET item n | REMOVE item | CLEAR)...";
const CART_ADD: &str = "CART.ADD key item n [ID k] [W n] [EX seconds]";
const CART_MERGE: &str = "CART.MERGE key guest [W n] [ID k] [EX seconds] [STRICT] [AFTER token]... [PLAIN count field...] [ITEMS count item...] [MAX]";
const CART_TAKE: &str = "CART.TAKE key ID k [CONTEXT c] [ITEMS count item...] [W n] [STRICT]";
const OBJ_GET: &str = "OBJ.GET key [R n] [STRICT] [AFTER token]... [PAGE p]";
const OBJ_PUT: &str = "OBJ.PUT key value [CONTEXT c] [W n] [ID k]";
const OBJ_DEL: &str = "OBJ.DEL key context [W n] [ID k]";

pub fn cart_get(checker: &Checker, args: Args) -> Parsed {
    get(
        checker,
        Key::new(Space::Cart, args[0])?,
        &args[1..],
        CART_GET,
    )
}

pub fn obj_get(checker: &Checker, args: Args) -> Parsed {
    get(
        checker,
        Key::new(Space::Object, args[0])?,
        &args[1..],
        OBJ_GET,
    )
}

fn get(checker: &Checker, key: Key, mut args: Args, usage: &str) -> Parsed {
    let (mut read, mut tokens) = (Read::of(key), Vec::new());
    while let [word, rest @ ..] = args {
        args = match rest {
            rest if is(word, "strict") => {
                read.strict = true;
                rest
            }
            [token, rest @ ..] if is(word, "after") => {
                tokens.push(token);
                rest
            }
            [r, rest @ ..] if is(word, "r") => {
                read.r = Some(checker.quorum('R', r)?);
                rest
            }
            [page, rest @ ..] if is(word, "page") && read.key.space() == Space::Object => {
                read.page = check::decode_page(page)?;
                rest
            }
            _ => return out_of_place(word, usage),
        };
    }
    read.after = checker.after(&read.key, &tokens)?;
    Ok(Work::Own(Ask {
        shape: Shape::Contents(read.key.clone()),
        request: Request::Read(read.into()),
    }))
}

pub fn cart_write(checker: &Checker, args: Args) -> Parsed {
    let (key, mut args) = (Key::new(Space::Cart, args[0])?, &args[1..]);
    let (mut options, mut changes) = (Options::with_lifetime(), Vec::new());
    while let [word, rest @ ..] = options.take(checker, args)? {
        let (change, rest) = match rest {
            [item, n, rest @ ..] if is(word, "add") => (check::add(item, check::integer(n))?, rest),
            [item, n, rest @ ..] if is(word, "set") => (check::set(item, check::integer(n))?, rest),
            [item, rest @ ..] if is(word, "remove") => (
                Change::Remove {
                    field: check::item(item)?,
                },
                rest,
            ),
            rest if is(word, "clear") => (Change::Clear, rest),
            _ => return out_of_place(word, CART_WRITE),
        };
        changes.push(change);
        args = rest;
    }
    let makes_a_line = |it: &Change| matches!(it, Change::Add { .. } | Change::Set { .. });
    let write = Write {
        needs_numbers: changes.iter().any(makes_a_line),
        ..options.write(checker, key, Edit::Cart(changes))?
    };
    let shape = Shape::Receipt(write.key.clone());
    Ok(options.work(write, shape))
}

pub fn cart_add(checker: &Checker, args: Args) -> Parsed {
    let (key, change) = (
        Key::new(Space::Cart, args[0])?,
        check::add(args[1], check::integer(args[2]))?,
    );
    let options = Options::with_lifetime().and(checker, &args[3..], CART_ADD)?;
    let write = Write {
        report: true,
        takes_turn: true,
        needs_numbers: true,
        ..options.write(checker, key, Edit::Cart(vec![change]))?
    };
    let shape = Shape::Quantity {
        key: write.key.clone(),
        field: check::item(args[1])?,
    };
    Ok(options.work(write, shape))
}

pub fn cart_merge(checker: &Checker, args: Args) -> Parsed {
    let (cart, guest) = (
        Key::new(Space::Cart, args[0])?,
        Key::new(Space::Cart, args[1])?,
    );
    let (mut options, mut rest) = (Options::with_lifetime(), &args[2..]);
    let (mut strict, mut terms, mut tokens) = (false, Terms::default(), Vec::new());
    while let [word, later @ ..] = options.take(checker, rest)? {
        rest = later;
        match counted(later) {
            _ if is(word, "strict") => strict = true,
            _ if is(word, "max") => terms.takes_larger = true,
            _ if let ([token, later @ ..], true) = (later, is(word, "after")) => {
                tokens.push(token);
                rest = later;
            }
            Some((names, later)) if is(word, "plain") && terms.plain.is_empty() => {
                (terms.plain, rest) = (check::items(names)?, later)
            }
            Some((names, later)) if is(word, "items") && terms.items.is_none() => {
                (terms.items, rest) = (Some(check::items(names)?), later)
            }
            _ => return out_of_place(word, CART_MERGE),
        }
    }
    if options.context.is_some() {
        return out_of_place(b"CONTEXT", CART_MERGE);
    }
    let after = checker.after(&guest, &tokens)?;
    let mut merge = Merge::new(cart, guest, options.w, strict, options.id, terms, after)?;
    merge.set_lifetime(options.lifetime);
    Ok(Work::Errand(Errand::Merge(merge)))
}

pub fn cart_take(checker: &Checker, args: Args) -> Parsed {
    let (mut read, mut rest) = (Read::of(Key::new(Space::Cart, args[0])?), &args[1..]);
    let (mut options, mut items) = (Options::default(), None);
    while let [word, later @ ..] = options.take(checker, rest)? {
        rest = later;
        match counted(later) {
            _ if is(word, "strict") => read.strict = true,
            Some((names, later)) if is(word, "items") && items.is_none() => {
                (items, rest) = (Some(check::items(names)?), later)
            }
            _ => return out_of_place(word, CART_TAKE),
        }
    }
    let Some(id) = options.id else {
        return syntax(format!(
            "a checkout needs an ID, such as the order's number, or its lines would be lost with its answer; use {CART_TAKE}"
        ));
    };
    let mut checkout = Checkout::new(checker, read, options.w, id, options.context, items)?;
    checkout.0.selection.only_a_hash = true;
    Ok(Work::Errand(Errand::Take(checkout)))
}

/// So many words as the first says, and the rest.
fn counted(args: Args) -> Option<(Args, Args)> {
    let (count, rest) = args.split_first()?;
    rest.split_at_checked(check::integer(count)?.try_into().ok()?)
}

pub fn obj_put(checker: &Checker, args: Args) -> Parsed {
    let (key, edit) = (
        Key::new(Space::Object, args[0])?,
        Edit::Put(Bytes::copy_from_slice(args[1])),
    );
    let options = Options::default().and(checker, &args[2..], OBJ_PUT)?;
    options.write(checker, key, edit).map(with_receipt)
}

pub fn obj_del(checker: &Checker, args: Args) -> Parsed {
    let key = Key::new(Space::Object, args[0])?;
    let options = Options {
        context: Some(args[1]),
        ..Options::default()
    }
    .and(checker, &args[2..], OBJ_DEL)?;
    options.write(checker, key, Edit::Delete).map(with_receipt)
}

fn with_receipt(write: Write) -> Work {
    Work::Own(Ask {
        shape: Shape::Receipt(write.key.clone()),
        request: Request::Write(write.into()),
    })
}

/// What any write may be given, once each.
#[derive(Default)]
struct Options<'a> {
    context: Option<&'a [u8]>,
    w: Option<usize>,
    id: Option<&'a [u8]>,
    lifetime: Option<Duration>,
    takes_a_lifetime: bool,
}

impl<'a> Options<'a> {
    /// For a command that takes `EX` too.
    fn with_lifetime() -> Self {
        Self {
            takes_a_lifetime: true,
            ..Self::default()
        }
    }

    /// Takes options off the front of `args`, and returns what is left.
    fn take(&mut self, checker: &Checker, mut args: Args<'a>) -> Result<Args<'a>, Wrong> {
        while let [word, value, rest @ ..] = args {
            match self {
                Self {
                    context: context @ None,
                    ..
                } if is(word, "context") => *context = Some(value),
                Self { id: id @ None, .. } if is(word, "id") => *id = Some(value),
                Self { w: w @ None, .. } if is(word, "w") => *w = Some(checker.quorum('W', value)?),
                Self {
                    lifetime: lifetime @ None,
                    takes_a_lifetime: true,
                    ..
                } if is(word, "ex") => *lifetime = Some(check::lifetime(check::integer(value))?),
                _ => break,
            }
            args = rest;
        }
        Ok(args)
    }

    fn and(mut self, checker: &Checker, args: Args<'a>, usage: &str) -> Result<Self, Wrong> {
        self.take(checker, args)?
            .first()
            .map_or(Ok(self), |word| out_of_place(word, usage))
    }

    fn work(&self, write: Write, shape: Shape) -> Work {
        match self.lifetime {
            Some(lifetime) => Work::Errand(Errand::Renewing((write, shape).into(), lifetime)),
            None => Work::Own(Ask {
                request: Request::Write(write.into()),
                shape,
            }),
        }
    }

    fn write(&self, checker: &Checker, key: Key, edit: Edit) -> Result<Write, Wrong> {
        checker.write(key, edit, self.context, self.w, self.id)
    }
}

fn out_of_place<T>(word: &[u8], usage: &str) -> Result<T, Wrong> {
    syntax(format!("syntax error at {}; use {usage}", quote(word)))
}
