//! `SLOWLOG`, `CLIENT LIST` and `CLIENT KILL`, in Redis's shapes. They cover this node's HTTP clients too.

use std::fmt::Write;
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;

use cartwheel_commands::Reply;
use cartwheel_protocol::Time;
use cartwheel_runtime::clock;
use cartwheel_runtime::meter::Slow;

use super::commands::{Args, is, unknown_subcommand};
use super::syntax;
use crate::auth::Role;
use crate::check::{self, Wrong};
use crate::limits::{Client, Protocol};
use crate::listener::Shared;

const USUAL_ENTRIES: usize = 10;
/// Redis cuts a word as short.
const MOST_KEY_BYTES: usize = 128;

pub fn slow_log(
    shared: &Shared,
    role: Option<Role>,
    args: Args,
    reply: &mut Reply,
) -> Result<(), Wrong> {
    let count = match args {
        [what] if is(what, "get") => USUAL_ENTRIES,
        [what, count]
            if is(what, "get")
                && let Some(count @ -1..) = check::integer(count) =>
        {
            count.try_into().unwrap_or(usize::MAX)
        }
        [what] if is(what, "len") || is(what, "reset") => 0,
        _ => return unknown_subcommand(args[0], "SLOWLOG", "GET, LEN and RESET"),
    };
    shared.store.handle.with_meter(|meter, _| {
        let entries = &mut meter.slow.entries;
        if is(args[0], "get") {
            reply.array(entries.len().min(count));
            entries
                .iter()
                .take(count)
                .for_each(|it| put_entry(it, reply));
        } else if is(args[0], "len") {
            reply.integer(entries.len());
        } else if is_operator(role, reply) {
            entries.clear();
            reply.status("OK");
        }
    });
    Ok(())
}

/// As on a Redis that tracks no latency. Monitors ask at every scrape, and an error would count against the node.
pub fn latency(args: Args, reply: &mut Reply) -> Result<(), Wrong> {
    match args {
        [what] if is(what, "latest") => reply.array(0),
        [what, ..] if is(what, "histogram") => reply.map(0),
        _ => return unknown_subcommand(args[0], "LATENCY", "LATEST and HISTOGRAM"),
    };
    Ok(())
}

/// It has the command's name and key, and then its stages in place of the other words, which may be a shopper's.
fn put_entry(slow: &Slow, reply: &mut Reply) {
    let stages = [slow.unread, slow.behind, slow.first];
    let [unread, behind, first] = stages.map(|it| it.as_millis());
    let micros: u64 = stages.iter().map(|it| it.as_micros() as u64).sum();
    reply
        .array(6)
        .integer(slow.number)
        .integer(slow.ended.0 / 1000)
        .integer(micros);
    reply
        .array(2 + usize::from(slow.key.is_some()))
        .bulk(slow.name);
    if let Some(key) = slow.key.as_ref().map(|it| it.name()) {
        reply.bulk(&key[..key.len().min(MOST_KEY_BYTES)]);
    }
    reply.bulk(format!(
        "unread={unread}ms behind={behind}ms first={first}ms"
    ));
    reply.bulk(&slow.address).bulk(&slow.client);
}

/// A token that is no operator's is shown only its own connections.
pub fn list_clients(shared: &Shared, asker: &Client, role: Option<Role>, reply: &mut Reply) {
    let (mut text, now) = (String::new(), clock::now());
    let shows = |it: &(Arc<Client>, _)| {
        role == Some(Role::Admin) || it.0.credential() == asker.credential()
    };
    for (client, protocol) in shared.limits.clients().into_iter().filter(shows) {
        let last_read = Time::from_micros(client.last_read.load(Relaxed));
        let _ = writeln!(
            text,
            "id={} addr={} name={} age={} idle={} flags=N db=0 tot-cmds={} user={} protocol={}",
            client.id,
            client.address(),
            client.name(),
            (now - client.opened).as_secs(),
            (now - last_read).as_secs(),
            client.commands.load(Relaxed),
            user_of(&client),
            if protocol == Protocol::Http {
                "http"
            } else {
                "redis"
            },
        );
    }
    reply.text(&text);
}

/// Closes the other connections that match every filter.
pub fn kill_clients(
    shared: &Shared,
    asker: &Client,
    role: Option<Role>,
    filters: Args,
    reply: &mut Reply,
) -> Result<(), Wrong> {
    let (pairs, is_old_form) = match filters {
        [address] => (vec![[&b"addr"[..], address]], true),
        _ => (filters.as_chunks().0.to_vec(), false),
    };
    let is_known = |[name, _]: &[&[u8]; 2]| ["id", "addr", "user"].iter().any(|it| is(name, it));
    if pairs.is_empty() || !pairs.iter().all(is_known) || (!is_old_form && filters.len() % 2 == 1) {
        return syntax(
            "syntax error; use CLIENT KILL with ID, ADDR or USER, as CLIENT LIST shows them",
        );
    } else if !is_operator(role, reply) {
        return Ok(());
    }
    let matches = |client: &Client, [name, value]: &[&[u8]; 2]| {
        let own = match () {
            () if is(name, "id") => client.id.to_string(),
            () if is(name, "addr") => client.address(),
            () => user_of(client),
        };
        own.as_bytes() == *value
    };
    let mut doomed = shared.limits.clients();
    doomed.retain(|(it, _)| it.id != asker.id && pairs.iter().all(|filter| matches(it, filter)));
    doomed
        .iter()
        .for_each(|(it, _)| shared.limits.forget(it.id));
    match (is_old_form, doomed.len()) {
        (true, 0) => reply.error("ERR", "No such client"),
        (true, _) => reply.status("OK"),
        (false, count) => reply.integer(count),
    };
    Ok(())
}

fn user_of(client: &Client) -> String {
    let token = client.credential().token();
    token.map_or("default".into(), |it| {
        format!("{:08x}", u32::from_be_bytes(it))
    })
}

/// If not, writes the reply.
fn is_operator(role: Option<Role>, reply: &mut Reply) -> bool {
    if role < Some(Role::Admin) {
        reply.error("NOPERM", "this needs a token with the admin role");
    }
    role == Some(Role::Admin)
}
