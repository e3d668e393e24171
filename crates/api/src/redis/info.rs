//! `INFO` and `CONFIG GET`: enough for stock clients and tools to start. A node's full figures are at `/metrics`.

use cartwheel_commands::Reply;
use cartwheel_runtime::meter::Tally;

use super::commands::{Args, is, parse_pattern, unknown_subcommand};
use crate::check::Wrong;
use crate::limits::Protocol as Listener;
use crate::listener::Shared;

/// The Redis whose replies ours are shaped after. Clients pick their features by it.
pub const REDIS_VERSION: &str = "7.0.0";
/// `CONFIG GET` looks at no more patterns than this.
const MAX_PATTERNS: usize = 64;

pub fn info(shared: &Shared, wanted: Args) -> String {
    let (version, uptime) = (
        env!("CARGO_PKG_VERSION"),
        shared.started.elapsed().as_secs(),
    );
    let port = shared
        .options
        .redis_addr
        .map_or(0, |address| address.port());
    let server = format!(
        "redis_version:{REDIS_VERSION}\r\nredis_mode:cluster\r\nserver_name:cartwheel\r\n\
         cartwheel_version:{version}\r\nprocess_id:{}\r\ntcp_port:{port}\r\nuptime_in_seconds:{uptime}\r\n\
         proxies:{}",
        std::process::id(),
        shared.proxies.count()
    );
    let (connected, most) = (
        shared.limits.connections_to(Listener::Redis),
        shared.options.max_connections,
    );
    let clients =
        format!("connected_clients:{connected}\r\nmaxclients:{most}\r\nblocked_clients:0");
    let resident = resident_bytes().unwrap_or_default();
    let memory = format!(
        "used_memory:{resident}\r\nused_memory_rss:{resident}\r\nmaxmemory:0\r\nmaxmemory_policy:noeviction"
    );
    let commands = (shared.store.handle).with_meter(|meter, _| meter.commands.by_name.clone());
    let stats = stats(&commands, shared.limits.connections_accepted());
    let by_command = by_command(&commands);
    let sections = [
        ("Server", server.as_str()),
        ("Clients", &clients),
        ("Memory", &memory),
        ("Persistence", "loading:0\r\naof_enabled:1"),
        ("Stats", &stats),
        (
            "Replication",
            "role:master\r\nconnected_slaves:0\r\nmaster_repl_offset:0",
        ),
        ("Commandstats", &by_command),
        ("Cluster", "cluster_enabled:1"),
    ];
    let sections = sections
        .into_iter()
        .filter(|(title, _)| asks_for(wanted, title));
    sections
        .map(|(title, lines)| format!("# {title}\r\n{lines}\r\n"))
        .collect::<Vec<_>>()
        .join("\r\n")
}

pub fn asks_for(wanted: Args, title: &str) -> bool {
    let is_named = |name: &str| wanted.iter().any(|word| is(word, name));
    wanted.is_empty()
        || [title, "all", "default", "everything"]
            .into_iter()
            .any(is_named)
}

/// Tools want all three fields. Deadlines are not counted.
pub fn with_keyspace(others: String, keys: Option<u64>) -> String {
    let gap = if others.is_empty() { "" } else { "\r\n" };
    let line = keys.map(|keys| format!("db0:keys={keys},expires=0,avg_ttl=0\r\n"));
    format!("{others}{gap}# Keyspace\r\n{}", line.unwrap_or_default())
}

/// They count HTTP requests too.
fn stats(commands: &[(&str, Tally)], connections: u64) -> String {
    let all: u64 = commands.iter().map(|(_, it)| it.count).sum();
    let errors: u64 = commands.iter().map(|(_, it)| it.wrong + it.refused).sum();
    format!(
        "total_connections_received:{connections}\r\ntotal_commands_processed:{all}\r\ntotal_error_replies:{errors}\r\nevicted_keys:0"
    )
}

/// The times are those that clients waited, and not the processor's.
fn by_command(commands: &[(&str, Tally)]) -> String {
    let line = |(name, tally): &(&str, Tally)| {
        let Tally {
            count,
            total_micros,
            wrong,
            refused,
            ..
        } = tally;
        let each = *total_micros as f64 / *count as f64;
        format!(
            "cmdstat_{name}:calls={count},usec={total_micros},usec_per_call={each:.2},rejected_calls={refused},failed_calls={wrong}"
        )
    };
    Vec::from_iter(commands.iter().map(line)).join("\r\n")
}

fn resident_bytes() -> Option<u64> {
    let status = std::fs::read_to_string("/proc/self/status").ok()?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmRSS:")?.split_whitespace().next())?;
    Some(kib.parse::<u64>().ok()? << 10)
}

/// The settings are those with which Redis would behave most like Cartwheel.
pub fn config(shared: &Shared, args: Args, reply: &mut Reply) -> Result<(), Wrong> {
    let patterns = match args {
        [what, patterns @ ..]
            if is(what, "get") && (1..=MAX_PATTERNS).contains(&patterns.len()) =>
        {
            patterns
        }
        _ => return unknown_subcommand(args[0], "CONFIG", "only GET"),
    };
    let patterns = patterns
        .iter()
        .map(|pattern| parse_pattern(&pattern.to_ascii_lowercase()));
    let patterns = patterns.collect::<Result<Vec<_>, _>>()?;
    let max_clients = shared.options.max_connections.to_string();
    let mut settings = vec![
        ("appendfsync", "always"),
        ("appendonly", "yes"),
        ("cluster-enabled", "yes"),
        ("databases", "1"),
        ("maxclients", &max_clients),
        ("maxmemory", "0"),
        ("maxmemory-policy", "noeviction"),
        ("notify-keyspace-events", ""),
        ("save", ""),
    ];
    settings.retain(|(name, _)| {
        patterns
            .iter()
            .any(|pattern| pattern.matches(name.as_bytes()))
    });
    reply.map(settings.len());
    settings
        .iter()
        .for_each(|(name, value)| _ = reply.bulk(name).bulk(value));
    Ok(())
}
