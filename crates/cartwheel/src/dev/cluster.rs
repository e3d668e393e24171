//! Starts the development cluster, watches over it, and does to it what it is told.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::net::UnixListener;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cartwheel_runtime::Link;
use serde_json::Value;
use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::node::{DevNode, Ports};
use super::{Order, Plan, remote};

const DATACENTERS: [&str; 3] = ["east", "central", "west"];
const POLL: Duration = Duration::from_millis(50);
/// The longest that one node may take to listen, or to settle.
const PATIENCE: Duration = Duration::from_secs(300);
/// Marks a folder as one whose `nodes` and `cluster.toml` are ours to delete.
const LOCK: &str = "dev.lock";

struct Cluster {
    nodes: Vec<DevNode>,
    /// Found once: a rebuild replaces the file, and the running program's own path is then void.
    program: PathBuf,
    flags: Vec<String>,
    /// The shaping of every link between two data centers.
    wide_area: Link,
    /// The names of the nodes and data centers that are cut off.
    cuts: BTreeSet<String>,
    interrupted: Arc<AtomicBool>,
}

pub fn run(dir: &Path, plan: Plan) -> Result<()> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let _lock = claim(dir)?;
    let orders = UnixListener::bind(remote::socket_in(dir))
        .with_context(|| format!("cannot make a socket in {}; try a shorter --dir", dir.display()))?;
    orders.set_nonblocking(true)?;
    let mut cluster = Cluster::new(dir, plan, interrupted.clone())?;

    println!("Starting {} nodes; their data and logs are in {}", cluster.nodes.len(), dir.display());
    let outcome = cluster.found().and_then(|()| {
        println!("\n{}\n\n{}", cluster.list(), cluster.advice());
        while !interrupted.load(Relaxed) {
            cluster.report_exits();
            remote::take(&orders, |order| cluster.obey(order).inspect(|done| println!("{done}")))?;
            sleep(POLL);
        }
        Ok(())
    });
    drop(cluster);
    if interrupted.load(Relaxed) {
        println!("\nStopped every node.");
        return Ok(());
    }
    outcome
}

/// Makes `dir` this run's alone, and clears it of the last run.
fn claim(dir: &Path) -> Result<File> {
    let shown = dir.display();
    DirBuilder::new()
        .recursive(true)
        .mode(0o700)
        .create(dir)
        .with_context(|| format!("cannot make {shown}"))?;
    let is_mine = fs::symlink_metadata(dir)?.uid() == nix::unistd::geteuid().as_raw();
    let is_for_dev = dir.join(LOCK).exists() || fs::read_dir(dir)?.next().is_none();
    ensure!(is_mine && is_for_dev, "{shown} is somebody else's, or holds other files: choose another --dir");
    let lock = File::create(dir.join(LOCK))?;
    ensure!(lock.try_lock().is_ok(), "a cluster already runs in {shown}: stop it, or choose another --dir");
    _ = fs::remove_dir_all(dir.join("nodes"));
    _ = fs::remove_file(dir.join("cluster.toml"));
    _ = fs::remove_file(remote::socket_in(dir));
    Ok(lock)
}

impl Cluster {
    fn new(dir: &Path, plan: Plan, interrupted: Arc<AtomicBool>) -> Result<Self> {
        let Plan { delay_ms, jitter_ms, loss, .. } = plan;
        let wide_area = Link { to: "each data center".into(), delay_ms, jitter_ms, loss, cut: false };
        wide_area.check()?;
        ensure!(plan.ip.is_loopback(), "--ip must be a loopback address: these nodes ask for no credentials");
        let (file, path) =
            (plan.shape.cluster(DATACENTERS.map(String::from).into())?, dir.join("cluster.toml"));
        let (count, replicas) = (usize::from(plan.nodes), file.replicas());
        ensure!(count >= replicas, "{replicas} replicas need as many nodes: give --nodes {replicas} or more");
        file.create(&path)?;

        let (mut nodes, mut ports) = (Vec::new(), Ports::on(plan.ip));
        let mut flags = vec!["--cluster".to_owned(), path.display().to_string()];
        for (index, dc) in DATACENTERS.into_iter().enumerate() {
            let first = nodes.len();
            for number in 1..=(count - index).div_ceil(DATACENTERS.len()) {
                nodes.push(DevNode::new(dc, number, &mut ports, &dir.join("nodes"))?);
            }
            flags.push(format!("--seed={}", nodes[first].peer));
        }
        flags.extend(plan.node_flags);
        let program = std::env::current_exe()?;
        Ok(Self { nodes, program, flags, wide_area, cuts: BTreeSet::new(), interrupted })
    }

    fn found(&mut self) -> Result<()> {
        let everyone: Vec<_> = (0..self.nodes.len()).collect();
        self.start(&everyone)?;
        let is_settled = |status: Value| {
            status["settled"] == true && status["members"].as_array().map(Vec::len) == Some(everyone.len())
        };
        everyone.iter().try_for_each(|&index| self.wait_for(index, "settle", is_settled))
    }

    fn obey(&mut self, order: Order) -> Result<String> {
        Ok(match order {
            Order::Kill { name } => {
                self.called(&name)?.into_iter().for_each(|index| self.nodes[index].kill());
                format!("Killed {name}. Bring it back with `cartwheel dev restart {name}`.")
            }
            Order::Restart { name } => {
                self.start(&self.called(&name)?)?;
                format!("Restarted {name}. It takes writes now, and serves reads once it has caught up.")
            }
            Order::Cut { name } => {
                self.called(&name)?;
                self.cuts.insert(name.clone());
                self.shape_all()?;
                format!("Cut {name} off from the others. Mend it with `cartwheel dev heal`.")
            }
            Order::Heal => {
                self.cuts.clear();
                self.shape_all()?;
                "Every link is whole again.".to_owned()
            }
            Order::List => self.list(),
        })
    }

    fn called(&self, name: &str) -> Result<Vec<usize>> {
        let found: Vec<_> =
            (0..self.nodes.len()).filter(|&index| self.nodes[index].is_called(name)).collect();
        ensure!(
            !found.is_empty(),
            "no node or data center is called {name}; `cartwheel dev list` names them"
        );
        Ok(found)
    }

    fn start(&mut self, indices: &[usize]) -> Result<()> {
        for &index in indices {
            self.nodes[index].kill();
            self.nodes[index].start(&self.program, &self.flags)?;
        }
        for &index in indices {
            self.wait_for(index, "listen", |_| true)?;
            self.shape(&self.nodes[index])?;
        }
        Ok(())
    }

    fn wait_for(&mut self, index: usize, what: &str, is_done: impl Fn(Value) -> bool) -> Result<()> {
        let (node, start) = (&mut self.nodes[index], Instant::now());
        while !node.status().is_some_and(&is_done) {
            let log = node.log();
            if let Some(status) = node.take_exit() {
                let log = fs::read_to_string(log)?;
                let from_error = log.rfind("error:").map_or(&*log, |at| &log[at..]);
                bail!("{} stopped ({status}). Its log ends:\n{}", node.name, from_error.trim_end());
            }
            ensure!(start.elapsed() < PATIENCE, "{} did not {what}; see {}", node.name, log.display());
            ensure!(!self.interrupted.load(Relaxed), "interrupted");
            sleep(POLL);
        }
        Ok(())
    }

    fn shape_all(&self) -> Result<()> {
        self.nodes.iter().filter(|node| node.is_running()).try_for_each(|node| self.shape(node))
    }

    fn shape(&self, node: &DevNode) -> Result<()> {
        let is_cut_from =
            |other: &&DevNode| self.cuts.iter().any(|it| node.is_called(it) != other.is_called(it));
        let cut = self.nodes.iter().filter(is_cut_from);
        let cut = cut.map(|other| Link { to: other.name.clone(), cut: true, ..Link::default() });
        let far = DATACENTERS.into_iter().filter(|dc| *dc != node.dc);
        let far = far.map(|dc| Link { to: dc.to_owned(), ..self.wide_area.clone() });
        node.set_links(&cut.chain(far).collect::<Vec<_>>())
    }

    fn report_exits(&mut self) {
        for node in &mut self.nodes {
            if let Some(status) = node.take_exit() {
                println!("{} has stopped ({status}); see {}", node.name, node.log().display());
            }
        }
    }

    fn list(&self) -> String {
        let row = |node: &DevNode| {
            let state = match (node.is_running(), self.cuts.iter().any(|name| node.is_called(name))) {
                (false, _) => "down",
                (true, true) => "cut off",
                (true, false) => "up",
            };
            format!("  {:<12} http://{}   redis://{}   {state}", node.name, node.http, node.redis)
        };
        self.nodes.iter().map(row).collect::<Vec<_>>().join("\n")
    }

    fn advice(&self) -> String {
        let (east, west) = (self.nodes[0].http, &self.nodes[self.nodes.len() - 1]);
        let (west, redis_ip, redis_port) = (west.http, west.redis.ip(), west.redis.port());
        let me = std::env::args().next().unwrap_or_default();
        let add = r#"{"changes": [{"op": "add", "item": "mug", "quantity": 2}]}"#;
        format!(
            "The cluster is ready, and http://{east}/ shows it. Fill a cart in the east, and see it in the west:\n\n  \
               curl http://{east}/v1/carts/ada -H 'Content-Type: application/json' -d '{add}'\n  \
               curl http://{west}/v1/carts/ada\n  \
               redis-cli -h {redis_ip} -p {redis_port} HGETALL ada\n\n\
             Then break things, from another terminal, and try them again:\n\n  \
               {me} dev kill central-1\n  \
               {me} dev restart central-1\n  \
               {me} dev cut west\n  \
               {me} dev heal\n\n\
             Ctrl-C stops every node."
        )
    }
}
