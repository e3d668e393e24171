//! The flags of `cartwheel node`.

use std::net::SocketAddr;
use std::path::PathBuf;
use std::time::Duration;

use cartwheel_protocol::{Pacing, Settings};
use cartwheel_ring::Member;
use cartwheel_runtime::{ClusterFile, Endpoint, Scrub, check_name};
use cartwheel_storage::FORMATS;
use clap::value_parser;

const MIB: u64 = 1 << 20;

#[derive(clap::Args)]
#[command(
    args_override_self = true,
    after_help = "Each flag is also an environment variable (--data-dir is CARTWHEEL_DATA_DIR) and an \
    entry of the --config file (data-dir = \"...\"). A flag wins over a variable, and that over the file."
)]
pub struct Args {
    /// The file that `cartwheel init` wrote
    #[arg(long, value_name = "FILE")]
    pub cluster: PathBuf,
    /// The file that `cartwheel admit` wrote for this node [default: one that the node keeps in its data directory,
    /// and issues to itself if the admission key is beside the cluster file]
    #[arg(long, value_name = "FILE")]
    pub credential: Option<PathBuf>,
    /// The node's name, which keeps its place on the ring, also after its disk is wiped
    #[arg(long, value_parser = |name: &str| check_name("a name", name).map(|()| name.to_owned()))]
    pub name: String,
    /// Its data center: one of those in the cluster file
    #[arg(long)]
    pub dc: String,
    /// The machine that it runs on. Nodes on one machine share copies only if they must [default: its peer IP]
    #[arg(long, value_name = "NAME", value_parser = |name: &str| check_name("a machine", name).map(|()| name.to_owned()))]
    pub machine: Option<String>,
    /// The rack that its machine is in. Nodes in one rack share copies only if they must
    #[arg(long, value_name = "NAME", value_parser = |name: &str| check_name("a rack", name).map(|()| name.to_owned()))]
    pub rack: Option<String>,
    /// Where it keeps its data
    #[arg(long, value_name = "DIR")]
    pub data_dir: PathBuf,
    /// Where it listens for other nodes, by TCP and UDP. What it sends them comes from this IP too
    #[arg(long, value_name = "IP:PORT")]
    pub peer_addr: SocketAddr,
    /// Where other nodes find it [default: --peer-addr; for a wildcard, the IP that reaches a seed]
    #[arg(long, value_name = "HOST:PORT")]
    pub advertise_peer: Option<Endpoint>,
    /// Another node's peer address, or a name for several. It may be down, or this node's own
    #[arg(long, value_name = "HOST:PORT", value_delimiter = ',')]
    pub seed: Vec<Endpoint>,
    /// The device by which the hypervisor says that the machine was put back to a snapshot [default: /dev/vmclock0,
    /// if there is one]
    #[arg(long, value_name = "FILE")]
    pub vmclock: Option<PathBuf>,
    /// A TOML file of further settings, named as the flags are
    #[arg(long, value_name = "FILE")]
    config: Option<PathBuf>,
    /// The least important lines to log
    #[arg(long, value_name = "LEVEL", default_value = "info")]
    pub log_level: tracing::Level,
    #[arg(long, value_name = "FORMAT", default_value = "text")]
    pub log_format: LogFormat,
    // Gains that a launcher which dies leaves no nodes behind; there is nothing to measure. Off because a service's
    // standard input is closed from the start. Turn it on when another program starts the node and holds that pipe. See
    // journal/switches.md.
    /// Stop when standard input is closed, so as not to outlive whoever started the node
    #[arg(long)]
    pub stop_with_stdin: bool,
    /// Join the cluster that was restored under this name, although --cluster is the original's file
    #[arg(long, value_name = "NAME")]
    pub restored_as: Option<String>,
    // Gains a node whose links are cut or slow from its first packet. Off, and turned on, as `--allow-faults` is. See journal/fault-runs.md.
    /// The shaping to start with: a JSON list of links, as for PUT /v1/admin/links. For tests only
    #[arg(long, value_name = "JSON", requires = "allow_faults")]
    pub links: Option<String>,
    // Gains a test of a rolling upgrade with no second build; there is nothing to measure. Off because a finished upgrade would then
    // label the disk with a format that no release has. Turn it on only for a cluster that you will throw away. See journal/levels.md.
    /// Claim the next level too, to try an upgrade with one build. For tests only
    #[arg(long, requires = "allow_faults")]
    pretend_next_release: bool,
    #[command(flatten)]
    pub clients: cartwheel_api::Options,
    #[command(flatten)]
    pub admin: cartwheel_admin::Options,
    #[command(flatten)]
    pub memory: Memory,
    #[command(flatten)]
    background: Background,
}

#[derive(Clone, Copy, clap::ValueEnum)]
pub enum LogFormat {
    Text,
    Json,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Memory")]
pub struct Memory {
    /// For recently used rows
    #[arg(long, value_name = "MIB", default_value_t = 128, value_parser = mebibytes())]
    row_cache_mib: u64,
    /// For blocks of the storage engine's files that have been read
    #[arg(long, value_name = "MIB", default_value_t = 16, value_parser = mebibytes())]
    block_cache_mib: u64,
    /// The most for the indexes of those files. They take up to 2% of the data on disk
    #[arg(long, value_name = "MIB", default_value_t = 512, value_parser = mebibytes())]
    index_cache_mib: u64,
    /// For recent writes; a second buffer fills while one is written out
    #[arg(long, value_name = "MIB", default_value_t = 32, value_parser = mebibytes())]
    write_buffer_mib: u64,
    /// With this many requests under way, or fewer under overload, further ones wait their turn
    #[arg(long, value_name = "COUNT", default_value_t = 32_768, value_parser = value_parser!(u32).range(1..))]
    max_in_flight: u32,
}

#[derive(clap::Args)]
#[command(next_help_heading = "Background work")]
struct Background {
    // Gains a faster catch-up: 23 s against 35 after an outage of 40 s, in one run of each (journal/results/scenarios.md).
    // Off because the worst read p99 after the heal was then 69 ms against 48, where the limit is 50. Turn it on while
    // no shoppers are served, as after a restore. See journal/pacing.md.
    /// Let handoff, repair and moves go as fast as they can, whatever that does to requests
    #[arg(long)]
    no_pacing: bool,
    /// Bytes a second that they are always allowed at this node, so that they end
    #[arg(long, value_name = "BYTES", value_parser = rate())]
    #[arg(default_value_t = Pacing::default().floor_bytes_per_second)]
    pace_floor: u64,
    /// Bytes a second that they never exceed at this node
    #[arg(long, value_name = "BYTES", value_parser = rate())]
    #[arg(default_value_t = Pacing::default().ceiling_bytes_per_second)]
    pace_ceiling: u64,
    /// Bytes a second that they never exceed between two data centers, all nodes together
    #[arg(long, value_name = "BYTES", value_parser = rate())]
    #[arg(default_value_t = Pacing::default().link_cap_bytes_per_second)]
    link_cap: u64,
    /// How often each pair of replicas compares its Merkle trees
    #[arg(long, value_name = "SECONDS", default_value_t = 10, value_parser = value_parser!(u32).range(1..))]
    repair_interval: u32,
    /// Bytes a second at which the disk is read through in search of damage; 0 for never
    #[arg(long, value_name = "BYTES", default_value_t = MIB)]
    scrub_rate: u64,
    /// The rest between two such passes
    #[arg(long, value_name = "SECONDS", default_value_t = 3600, value_parser = value_parser!(u32).range(1..))]
    scrub_interval: u32,
    /// What has been deleted or has expired is in none of this node's files after this long
    #[arg(long, value_name = "SECONDS", default_value_t = 86_400, value_parser = value_parser!(u32).range(8..))]
    erase_within: u32,
}

fn mebibytes() -> clap::builder::RangedU64ValueParser {
    value_parser!(u64).range(1..=MIB)
}

fn rate() -> clap::builder::RangedU64ValueParser {
    value_parser!(u64).range(1..=MIB * MIB)
}

impl Args {
    pub fn settings(&self, cluster: &ClusterFile, me: Member) -> Settings {
        let Self {
            memory, background, ..
        } = self;
        Settings {
            r: cluster.r,
            w: cluster.w,
            reads: cluster.reads,
            max_cart_bytes: cluster.max_cart_bytes,
            cache_bytes: (memory.row_cache_mib * MIB) as usize,
            max_in_flight: memory.max_in_flight as usize,
            repair_interval: Duration::from_secs(background.repair_interval.into()),
            pacing: Pacing {
                enabled: !background.no_pacing,
                floor_bytes_per_second: background.pace_floor.min(background.pace_ceiling),
                ceiling_bytes_per_second: background.pace_ceiling,
                link_cap_bytes_per_second: background.link_cap,
                ..Pacing::default()
            },
            erase_within: self.storage().erase_within,
            ..Settings::new(me, cluster.layout())
        }
    }

    pub fn storage(&self) -> cartwheel_storage::Options {
        cartwheel_storage::Options {
            cache_bytes: (self.memory.block_cache_mib * MIB) as usize,
            index_bytes: (self.memory.index_cache_mib * MIB) as usize,
            write_buffer_bytes: (self.memory.write_buffer_mib * MIB) as usize,
            erase_within: Duration::from_secs(self.background.erase_within.into()),
            formats: match self.pretend_next_release {
                true => FORMATS.of_next_release(),
                false => FORMATS,
            },
        }
    }

    pub fn scrub(&self) -> Scrub {
        let rest_between_passes = Duration::from_secs(self.background.scrub_interval.into());
        Scrub {
            bytes_per_second: self.background.scrub_rate,
            rest_between_passes,
        }
    }
}
