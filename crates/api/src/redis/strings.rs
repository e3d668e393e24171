//! Redis's string commands. A string is one reserved field of the key's row, so it shares a key space with hashes.

use cartwheel_protocol::{self as node, Read, Request};
use cartwheel_ring::{Key, Space};
use futures_util::{StreamExt, stream};

use super::commands::{Args, Parsed, Work, bad_argument, each, is, show, step};
use super::draft::{SetString, Step};
use super::execution::Execution;
use super::keys::KEYS_AT_ONCE;
use super::reply::Reply;
use super::transaction::MAX_REPLY_BYTES;
use super::unsupported::NO_EXPIRY;
use super::view::{Contents, View};
use super::{quote, syntax};
use crate::check::{self, Checker, Wrong};
use crate::fields;
use crate::limits::{MemoryPermit, ReplyMemory, memory_to_read};
use crate::store::{self, Failure};

/// The size that `MGET` first expects of each row.
const GUESSED_ROW_BYTES: usize = 2 << 10;

pub fn get(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::String)
}

pub fn getdel(_: &Checker, args: Args) -> Parsed {
    step(args[0], Step::TakeString)
}

pub fn mget(_: &Checker, keys: Args) -> Parsed {
    each(keys, |key| Ok(Key::new(Space::Cart, key)?)).map(Work::Strings)
}

pub fn set(_: &Checker, args: Args) -> Parsed {
    let stored = fields::stored_string(check::value(args[1])?);
    let mut set = SetString { stored, only_if_exists: None, shows_old_value: false };
    for word in &args[2..] {
        match set.only_if_exists {
            None | Some(false) if is(word, "nx") => set.only_if_exists = Some(false),
            None | Some(true) if is(word, "xx") => set.only_if_exists = Some(true),
            _ if is(word, "get") => set.shows_old_value = true,
            // No key has a deadline to keep.
            _ if is(word, "keepttl") => {}
            _ if ["ex", "px", "exat", "pxat"].iter().any(|option| is(word, option)) => {
                return syntax(format!("the option {} is not supported; {NO_EXPIRY}", quote(word)));
            }
            _ => return bad_argument("syntax error"),
        }
    }
    step(args[0], Step::SetString(set))
}

/// Answers `MGET`, and gives the permit for its reply.
///
/// A command may hold only one permit, so it reserves for all the rows together. If some turn out larger, it gives
/// that permit back, reserves more, and reads again.
pub async fn read_strings(
    execution: Execution<'_>,
    keys: Vec<Key>,
    reply: &mut Reply,
) -> Result<MemoryPermit, Failure> {
    let (client, handle) = (execution.environment.client, &execution.environment.store.handle);
    let mut reads: Vec<_> =
        keys.into_iter().map(|key| Read { max_bytes: GUESSED_ROW_BYTES, ..Read::of(key) }).collect();
    loop {
        let bytes: usize = reads.iter().map(|read| read.max_bytes).sum();
        if bytes > MAX_REPLY_BYTES / 2 {
            return Err(Wrong::Syntax("these strings are too large for one MGET; send several".into()).into());
        }
        let permit = execution.reserve(memory_to_read(bytes)).await;
        let calls = stream::iter(reads.clone()).map(|read| client.call(handle, Request::Read(read)));
        let outcomes: Vec<_> = calls.buffered(KEYS_AT_ONCE).collect().await;
        let mut rows = Vec::new();
        for (read, outcome) in reads.iter_mut().zip(outcomes) {
            match outcome {
                Ok(node::Reply::TooLarge { bytes, .. }) => read.max_bytes = bytes + bytes / 8,
                outcome => rows.push(store::found(outcome)?.decoded),
            }
        }
        if rows.len() == reads.len() {
            reply.array(rows.len());
            for row in rows {
                reply.optional(row.string());
                client.limits.scheduler.take_break().await;
            }
            return Ok(permit);
        }
    }
}
