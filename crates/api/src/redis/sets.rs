//! The arguments of Redis's set commands.

use cartwheel_causal::KeyType;
use cartwheel_commands::{Edit, SetEdit, SetView, Step, View};

use super::commands::{self, Args, Parsed, each, step};
use super::entries;
use crate::check::{Checker, member};

fn show(key: &[u8], view: SetView) -> Parsed {
    commands::show(key, View::Set(view))
}

fn edit(key: &[u8], edit: SetEdit) -> Parsed {
    step(key, Step::Edit(Edit::Set(edit)))
}

pub fn smembers(_: &Checker, args: Args) -> Parsed {
    show(args[0], SetView::Members)
}

pub fn scard(_: &Checker, args: Args) -> Parsed {
    show(args[0], SetView::Length)
}

pub fn sismember(_: &Checker, args: Args) -> Parsed {
    show(args[0], SetView::Has(member(args[1])?))
}

pub fn smismember(_: &Checker, args: Args) -> Parsed {
    show(args[0], SetView::HasEach(each(&args[1..], member)?))
}

pub fn sscan(_: &Checker, args: Args) -> Parsed {
    entries::scan(KeyType::Set, args)
}

pub fn srandmember(_: &Checker, args: Args) -> Parsed {
    entries::pick(KeyType::Set, None, args)
}

pub fn sadd(_: &Checker, args: Args) -> Parsed {
    edit(args[0], SetEdit::Add(each(&args[1..], member)?))
}

pub fn srem(_: &Checker, args: Args) -> Parsed {
    edit(args[0], SetEdit::Remove(each(&args[1..], member)?))
}

pub fn spop(_: &Checker, args: Args) -> Parsed {
    edit(args[0], SetEdit::Pop(entries::pop_count(&args[1..])?))
}
