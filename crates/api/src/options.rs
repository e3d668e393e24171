//! The flags of `cartwheel node` that concern clients.

use std::net::SocketAddr;
use std::path::PathBuf;

#[derive(Debug, Clone, clap::Args)]
#[group(id = "clients")]
#[command(next_help_heading = "Clients")]
pub struct Options {
    /// Where to listen for HTTP
    #[arg(long, value_name = "IP:PORT")]
    pub http_addr: SocketAddr,

    // Gains stock Redis clients; there is nothing to measure. Off so that no port is open unasked. Turn it on if any
    // client speaks Redis. See journal/stock-clients.md.
    /// Where to listen for the Redis protocol
    #[arg(long, value_name = "IP:PORT")]
    pub redis_addr: Option<SocketAddr>,

    /// The second Redis port, to which the slot map sends cluster clients, and where they hear of its changes. With the port of
    /// --redis-addr there is none [default: that port plus 10,000, unless --advertise-redis has another]
    #[arg(long, value_name = "PORT", requires = "redis_addr")]
    pub redis_cluster_port: Option<u16>,

    // Gains Redis reads in an outage. Without it they all fail in a data center that is cut off, and 106 of 300 failed
    // with one of nine nodes down and another restarted. Off because a Redis reply cannot say that it is stale. Turn it
    // on if every client would rather show an old cart than none. See journal/bugs/redis-reads-were-stale-in-silence.md.
    /// Let Redis's own reads, such as HGETALL, answer from whatever is in reach when they cannot be sure to be up to date.
    /// Otherwise they wait, and then fail with CLUSTERDOWN_READ, unless their connection has sent CART.STALE ON
    #[arg(long)]
    pub redis_stale_reads: bool,

    // Gains the same for some keys alone. Off for the same reason. Turn it on for carts, and leave sessions and locks out.
    // See journal/failing-over.md.
    /// Do that only for the keys that begin with this, such as cart:. Repeatable
    #[arg(long, value_name = "PREFIX", conflicts_with = "redis_stale_reads", value_parser = clap::builder::NonEmptyStringValueParser::new())]
    pub redis_stale_prefix: Vec<String>,

    /// The HTTP address that clients are told, if not the one listened on
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port)]
    pub advertise_http: Option<String>,

    /// The Redis address that clients are told, if not the one listened on
    #[arg(long, value_name = "HOST:PORT", value_parser = host_and_port, requires = "redis_addr")]
    pub advertise_redis: Option<String>,

    // Gains roles for clients; its cost was not measured. Off so that a node on loopback needs no set-up. Turn it on
    // for any node that listens beyond loopback. See journal/tokens-file.md.
    /// Require the tokens in this file, which `cartwheel token` writes. Changes take effect by themselves
    #[arg(long, value_name = "FILE")]
    pub tokens_file: Option<PathBuf>,

    // Gains a node that needs no tokens; any gain in speed was not measured. Off because whoever can connect can then
    // read every cart and remove members. Turn it on only where the network itself admits nobody else. See
    // journal/switches.md.
    /// Listen beyond loopback with no tokens: whoever can connect can do anything
    #[arg(long, conflicts_with = "tokens_file")]
    pub allow_unauthenticated: bool,

    /// A DNS name by which HTTP clients reach a node that has no tokens
    #[arg(long, value_name = "HOST")]
    pub allowed_host: Vec<String>,

    // Gains secrecy for carts and tokens on their way to clients. Its cost in speed was not measured; 2,000 clients
    // that read no replies took 202 MiB with it and 163 without. Off because it needs a certificate. Turn it on unless
    // the network to the clients is trusted. See journal/client-memory.md and journal/sharing.md.
    /// Speak only TLS to clients, with this PEM certificate chain. Changes take effect by themselves
    #[arg(long, value_name = "FILE", requires = "tls_key")]
    pub tls_cert: Option<PathBuf>,

    /// The certificate's PEM private key
    #[arg(long, value_name = "FILE", requires = "tls_cert")]
    pub tls_key: Option<PathBuf>,

    /// The most connections to each listener, apart from those that have yet to show a token. Tokens share them
    #[arg(long, value_name = "N", default_value_t = 10_000, value_parser = clap::value_parser!(u32).range(1..))]
    pub max_connections: u32,

    /// Memory for large requests, deep pipelines and unread replies, for all connections together
    #[arg(long, value_name = "MIB", default_value_t = 256, value_parser = clap::value_parser!(u32).range(32..))]
    pub client_buffer_mib: u32,

    /// How long a client may take to show a token, finish a request that it has begun, or leave a reply unread
    #[arg(long, value_name = "SECONDS", default_value_t = 30, value_parser = clap::value_parser!(u32).range(1..))]
    pub client_timeout: u32,
}

impl Options {
    /// The cluster port, if none is given. Where ports are translated, nothing says that clients could reach it.
    pub(crate) fn usual_cluster_port(&self) -> Option<u16> {
        let port = self.redis_addr?.port();
        let advertised = self.advertise_redis.as_deref().and_then(split);
        let is_direct = port != 0 && advertised.is_none_or(|(_, told)| told == port);
        (port.checked_add(10_000)).filter(|it| is_direct && *it != self.http_addr.port())
    }
}

fn host_and_port(address: &str) -> Result<String, &'static str> {
    split(address)
        .map(|_| address.to_owned())
        .ok_or("it must look like carts-1.example.com:6379")
}

/// An address's host, with no brackets, and its port. Hosts go into replies as they are, so only plain
/// ones pass.
pub(crate) fn split(address: &str) -> Option<(&str, u16)> {
    let (host, port) = address.rsplit_once(':')?;
    let host = host.trim_start_matches('[').trim_end_matches(']');
    let is_plain = host
        .bytes()
        .all(|byte| byte.is_ascii_alphanumeric() || b"-_.:".contains(&byte));
    (is_plain && !host.is_empty()).then_some((host, port.parse().ok()?))
}
