//! The command line of `cartwheel bench`.

use std::path::PathBuf;
use std::str::FromStr;

use clap::{Args, ValueEnum};

use crate::pool::Spares;
use crate::tls::Tls;

#[derive(Args, Clone, Debug)]
#[command(args_override_self = true)]
pub struct Options {
    /// The HTTP address of any node. The others are found through it.
    #[arg(
        long,
        env = "CARTWHEEL_ADDR",
        value_name = "HOST:PORT",
        default_value = "127.0.0.1:8080"
    )]
    pub addr: Vec<String>,

    #[command(flatten)]
    pub load: Load,

    /// After the preload, wait until this file holds a Unix time, and take that for --start-at. So nobody need guess how long the slowest shard takes.
    #[arg(long, value_name = "FILE")]
    pub start_file: Option<PathBuf>,

    // Gains output that a program can parse; there is nothing to measure. Off because people read tables. Turn it on in
    // scripts, and for shards. See journal/load-generator.md.
    /// Print the report as JSON, with the histograms that --merge needs.
    #[arg(long)]
    pub json: bool,

    /// Send nothing: report on the JSON reports of several shards as one run.
    #[arg(long, num_args = 1.., value_name = "FILE")]
    pub merge: Vec<PathBuf>,
}

#[derive(Args, Clone, Debug)]
pub struct Load {
    /// What shoppers do.
    #[arg(long, value_enum, default_value = "holiday")]
    pub workload: Workload,

    /// How they talk to the cluster.
    #[arg(long, value_enum, default_value = "pipelined")]
    pub driver: Driver,

    /// Operations a second over all shards, in an open loop: latency counts from when each was due.
    /// Without it the loop is closed, which finds saturation and leaves the hottest carts uncapped.
    #[arg(long, value_parser = at_least(1.0))]
    pub rate: Option<f64>,

    /// Requests in flight over all shards, in a closed loop.
    #[arg(long, default_value_t = 1024, overrides_with = "rate")]
    pub in_flight: usize,

    /// Seconds to measure.
    #[arg(long, default_value_t = 30, value_parser = at_least(1u64))]
    pub seconds: u64,

    /// Seconds of checked load before measuring.
    #[arg(long, default_value_t = 5)]
    pub warm_up: u64,

    /// Seconds in each window over which p99 is judged.
    #[arg(long, default_value_t = 10, value_parser = at_least(1u64))]
    pub window: u64,

    /// Carts over all shards. Checking takes about 400 bytes for each, and 150 more for each line that is set.
    #[arg(long, default_value_t = 100_000, value_parser = at_least(1u64))]
    pub carts: u64,

    /// Reads for each write.
    #[arg(long, default_value_t = 2.5, value_parser = at_least(0.0))]
    pub reads_per_write: f64,

    /// Decides the keys and the requests. Use a new one for each run on a cluster, and the same on all shards.
    #[arg(long, default_value_t = rand::random::<u32>().into(), hide_default_value = true)]
    pub seed: u64,

    // Gains reads that show the shopper's own add where quorums do not overlap: none missed it, against 0.35%, and read
    // p99 was 42 ms against 14 (journal/results/speed.md). Off because the standard workload sends no tokens. Turn it on
    // to model a shop that does. See journal/load-generator.md.
    /// Send each read with the token of that shopper's latest add.
    #[arg(long)]
    pub after: bool,

    // Gains exact checks of writes that are sent again. Off because keys cost 36% of the throughput
    // (journal/results/cost.md). Turn it on for runs with faults, or to model a shop that sends keys. See
    // journal/load-generator.md and journal/idempotency.md.
    /// Send each write with an idempotency key.
    #[arg(long)]
    pub idempotency_keys: bool,

    // Gains a test of the twins that retries leave in a row. Off because a shop resends only after a timeout. Turn it on after
    // a change to a cart's metadata. See journal/troubled-hot-carts.md.
    /// The share of writes that also go to a second data center, with the same idempotency key.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share, requires = "idempotency_keys")]
    pub sent_twice: f64,

    // Gains a test of contexts that cross a cut. Off because a device mostly stays with one data center. Turn it on as the last.
    /// The share of edits that go to another data center than their read.
    #[arg(long, default_value_t = 0.0, value_name = "SHARE", value_parser = share)]
    pub crossing: f64,

    /// Threads that send.
    #[arg(long, default_value_t = 2, value_parser = at_least(1u64))]
    pub threads: u64,

    // Gains fewer packets in a large cluster, where a thread otherwise sends each request in one of its own. Off because a
    // shop's servers are seldom so sorted. Turn it on when packets are dear. See journal/where-the-time-goes.md.
    /// Give each thread the carts of a few owners, so that its requests travel together. The other shards wait for shard 0 to deal them.
    #[arg(long)]
    pub by_owner: bool,

    /// The most connections from a thread to a node, for reads and again for writes, or for both in a shop
    /// [default: 1 pipelined, otherwise the thread's share of 3,072 in all, and any of 1,024 more that no other has taken].
    #[arg(long, value_parser = at_least(1usize))]
    pub connections: Option<usize>,

    #[arg(skip)]
    pub(crate) spares: Spares,

    /// Milliseconds of silence after which a node is given up, and its requests fail over.
    #[arg(long, default_value_t = 2_000)]
    pub timeout_ms: u64,

    /// Seconds that the final audit waits for hints to arrive before it calls a cart wrong.
    #[arg(long, default_value_t = 60)]
    pub audit_patience: u64,

    /// This machine's part of the carts and of the load, such as 0/4. Shard 0 measures the servers' CPU.
    #[arg(
        long,
        default_value = "0/1",
        requires = "seed",
        value_name = "INDEX/COUNT"
    )]
    pub shard: Shard,

    /// The Unix time at which all shards start their warm-up. Leave time for the preload.
    #[arg(long, value_name = "SECONDS")]
    pub start_at: Option<u64>,

    /// The cluster's admin token, if it has one.
    #[arg(long, env = "CARTWHEEL_TOKEN", hide_env_values = true)]
    pub token: Option<String>,

    /// Use TLS, and trust the PEM certificates in this file. Each node's must name the host that it advertises.
    #[arg(long = "tls-ca", env = "CARTWHEEL_TLS_CA", value_name = "FILE", value_parser = Tls::from_pem_file)]
    pub tls: Option<Tls>,
}

impl Load {
    /// A load as these flags would give it, with a seed of its own unless they name one.
    pub fn from_flags(flags: &str) -> Result<Self, clap::Error> {
        // The default is drawn only once in a process.
        let flags = format!("--seed {} {flags}", rand::random::<u32>());
        let command = Self::augment_args(
            clap::Command::new("load")
                .no_binary_name(true)
                .args_override_self(true),
        );
        clap::FromArgMatches::from_arg_matches(
            &command.try_get_matches_from(flags.split_whitespace())?,
        )
    }

    /// Refuses flags that do not go together.
    pub fn validate(&self) -> anyhow::Result<()> {
        if self.workload == Workload::Shop {
            anyhow::ensure!(
                self.driver != Driver::Http,
                "--workload shop sends Redis commands; use --driver pipelined or unpipelined"
            );
            anyhow::ensure!(
                !self.after && !self.idempotency_keys && self.crossing == 0.0,
                "--workload shop sends hash commands, which have no place for --after, --idempotency-keys or --crossing"
            );
        }
        Ok(())
    }

    pub(crate) fn carts(&self) -> u64 {
        if self.workload.is_hot_cart() {
            1
        } else {
            self.carts
        }
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Workload {
    /// Zipf 0.99 over carts of five lines; writes are 70% add, 15% set, 10% remove and 5% clear.
    Holiday,
    /// The same mix as an unmodified shop sends it: HGETALL, and HINCRBY, HSET, HDEL or DEL, with an EXPIRE after
    /// every write but DEL, all on the same connections. A stale read is wrong whatever R and W are.
    Shop,
    /// One cart of 20 items, through every node.
    HotCart,
    /// The same, with ever-new items added and the old ones removed.
    HotCartNewItems,
    /// Every write goes to a new cart, until --carts are used up.
    NewKeys,
    /// The mix of bench/cassandra: Zipf 0.99, and every write adds to one of ten lines.
    Cassandra,
}

impl Workload {
    pub(crate) fn is_hot_cart(self) -> bool {
        matches!(self, Self::HotCart | Self::HotCartNewItems)
    }
}

#[derive(Clone, Copy, Debug, PartialEq, ValueEnum)]
pub enum Driver {
    /// The Redis protocol, many requests to a connection, and replies in order, as stock clients have it.
    Pipelined,
    /// The Redis protocol, one request at a time on each connection.
    Unpipelined,
    /// HTTP/1.1 with keep-alive.
    Http,
}

#[derive(Clone, Copy, Debug)]
pub struct Shard {
    pub index: u64,
    pub count: u64,
}

impl FromStr for Shard {
    type Err = &'static str;

    fn from_str(text: &str) -> Result<Self, Self::Err> {
        match text
            .split_once('/')
            .map(|(index, count)| (index.parse(), count.parse()))
        {
            Some((Ok(index), Ok(count))) if index < count => Ok(Self { index, count }),
            _ => Err("write INDEX/COUNT, counting from 0, such as 0/4"),
        }
    }
}

fn share(text: &str) -> Result<f64, &'static str> {
    let share = text.parse().ok().filter(|it| (0.0..=1.0).contains(it));
    share.ok_or("give a number from 0 to 1")
}

fn at_least<T>(least: T) -> impl Fn(&str) -> Result<T, String> + Clone
where
    T: FromStr + PartialOrd + std::fmt::Display + Copy,
{
    move |text| {
        text.parse()
            .ok()
            .filter(|number| *number >= least)
            .ok_or(format!("give a number of at least {least}"))
    }
}
