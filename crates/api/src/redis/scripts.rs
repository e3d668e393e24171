//! `EVAL` and `EVALSHA`. Nothing here runs Lua: one script is known by its text, and served as a command.
//!
//! It is the one with which PHP's session handler releases its lock. That lock is taken with `SET NX`, which works. If
//! it were never released, the visitor's later pages would not be saved.

use cartwheel_commands::Step;

use super::commands::{Args, Parsed, step};
use super::{syntax, unsupported};
use crate::check::Checker;

const UNLOCK: &[u8] =
    br#"if redis.call("get",KEYS[1]) == ARGV[1] then return redis.call("del",KEYS[1]) else return 0 end"#;
const UNLOCK_SHA1: &[u8] = b"b70c2384248f88e6b75b9f89241a180f856ad852";

pub fn eval(_: &Checker, args: Args) -> Parsed {
    match args[0] == UNLOCK {
        true => unlock(&args[1..]),
        false => syntax(unsupported::complaint(b"EVAL")),
    }
}

/// Another script gets no `NOSCRIPT`, since loading it would not help.
pub fn evalsha(_: &Checker, args: Args) -> Parsed {
    match args[0].eq_ignore_ascii_case(UNLOCK_SHA1) {
        true => unlock(&args[1..]),
        false => syntax(unsupported::complaint(b"EVALSHA")),
    }
}

fn unlock(args: Args) -> Parsed {
    match args {
        [b"1", key, secret] => step(key, Step::DeleteIfString(secret.to_vec())),
        _ => syntax("the script that releases a lock takes one key and one argument"),
    }
}
