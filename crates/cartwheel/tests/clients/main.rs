//! The front doors of real nodes, as clients find them.

mod abandoned;
mod adding;
mod bad_input;
mod between_keys;
mod bounds;
mod checkout;
mod data_tools;
mod details;
mod expiry;
mod export_moves;
mod failover;
mod feed;
mod full_carts;
mod http;
mod http_meanings;
mod import_memory;
mod jobs;
mod joins_versus_redis;
mod journeys;
mod known_issues;
mod libraries;
mod limited_tokens;
mod listing;
mod lone_node;
mod lowering;
mod merging;
mod merging_in_splits;
mod moves;
mod observing;
mod own_order;
mod pages;
mod php;
mod pipelining;
mod redirects;
mod redis;
mod removing;
mod resp;
mod restarts;
mod scripts;
mod security;
mod sharing;
mod spanning;
mod stale_reads;
mod stalled;
mod stock;
mod strangers;
mod strings;
mod tls_close;
mod transactions;
mod transfer;
mod transfer_guards;
mod types_versus_redis;
mod versus_redis;
mod wish_lists;

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::Duration;

use anyhow::Result;
use base64::prelude::{BASE64_URL_SAFE_NO_PAD, Engine};
use cartwheel_harness::{Cluster, Spec};

use crate::resp::Redis;

const BINARY: &str = env!("CARGO_BIN_EXE_cartwheel");
const NODE: &str = "east-1";
const PATIENCE: Duration = Duration::from_secs(60);
/// For a test that must act within some time, and can tell when it was too slow to check anything.
const MOST_SET_UPS: usize = 20;

/// One node in each of three data centers.
fn three_nodes() -> Result<Cluster> {
    Cluster::start(Spec {
        nodes_per_dc: 1,
        ..Spec::new(BINARY)
    })
}

/// Its carts may be as large as any cluster allows, since the tests of memory need large ones.
fn one_node(flags: &[&str]) -> Result<Cluster> {
    let node_args = flags.iter().map(ToString::to_string).collect();
    Cluster::start(Spec {
        datacenters: vec!["east".into()],
        nodes_per_dc: 1,
        init_args: vec![format!("--max-cart-bytes={}", 8 << 20)],
        node_args,
        ..Spec::new(BINARY)
    })
}

fn redis(cluster: &Cluster) -> Result<Redis> {
    Redis::connect(cluster.node(NODE).redis_addr)
}

fn connect(address: SocketAddr) -> Result<TcpStream> {
    let socket = TcpStream::connect(address)?;
    socket.set_read_timeout(Some(PATIENCE))?;
    socket.set_write_timeout(Some(PATIENCE))?;
    Ok(socket)
}

/// Sends bytes, and gives all that comes back. It fails unless the node closes the connection.
fn last_words(address: SocketAddr, bytes: impl AsRef<[u8]>) -> Result<String> {
    let (mut socket, mut answer) = (connect(address)?, Vec::new());
    socket.write_all(bytes.as_ref())?;
    socket.read_to_end(&mut answer)?;
    Ok(String::from_utf8_lossy(&answer).into())
}

/// A new one for each run, unless `TEST_SEED` names one.
fn seed() -> u64 {
    std::env::var("TEST_SEED").map_or_else(|_| rand::random(), |seed| seed.parse().unwrap())
}

fn peak_memory_mib(pid: u32) -> Result<u64> {
    let status = std::fs::read_to_string(format!("/proc/{pid}/status"))?;
    let kib = status
        .lines()
        .find_map(|line| line.strip_prefix("VmHWM:")?.split_whitespace().next());
    Ok(kib.unwrap_or_default().parse::<u64>()? >> 10)
}

/// The dots of a context, without what depends on the time of its read: that time, a fresh write's receipt, and the signature.
fn undated(context: &str) -> String {
    let bytes = BASE64_URL_SAFE_NO_PAD.decode(context).unwrap();
    let (version, rest) = match bytes[..bytes.len() - 16] {
        [version @ (6 | 7), length @ ..0x80, ref rest @ ..] => {
            (version - 4, &rest[length.into()..])
        }
        [version, ref rest @ ..] => (version, rest),
        [] => panic!("a context has a version"),
    };
    let time_bytes = match version {
        3 => 1 + rest.iter().take_while(|byte| **byte >= 0x80).count(),
        _ => 0,
    };
    BASE64_URL_SAFE_NO_PAD.encode(&rest[time_bytes..])
}

#[track_caller]
fn assert_has(text: impl ToString, part: &str) {
    let text = text.to_string();
    assert!(text.contains(part), "{text:.500} lacks {part:?}");
}
