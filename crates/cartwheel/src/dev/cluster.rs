//! Starts the development cluster, watches over it, and does to it what it is told.

use std::collections::BTreeSet;
use std::fs::{self, DirBuilder, File};
use std::os::unix::fs::{DirBuilderExt, MetadataExt};
use std::os::unix::net::UnixListener;
use std::path::Path;
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::thread::sleep;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_launcher::{Launcher, Node, Route, Settings, Shaping};
use cartwheel_protocol::Reads;
use cartwheel_runtime::{ClusterFile, Link};

use signal_hook::consts::{SIGHUP, SIGINT, SIGTERM};

use super::ports::Ports;
use super::{Order, Plan, remote};

const DATACENTERS: [&str; 3] = ["east", "central", "west"];
const POLL: Duration = Duration::from_millis(50);
/// The longest that a node may take to listen, or the cluster to settle.
const PATIENCE: Duration = Duration::from_secs(300);
/// Marks a folder as one whose `nodes` and `cluster.toml` are ours to delete.
const LOCK: &str = "dev.lock";

struct Cluster {
    launcher: Launcher,
    /// The names of the nodes and data centers that are cut off.
    cut_off: BTreeSet<String>,
}

pub fn run(dir: &Path, plan: Plan) -> Result<()> {
    let interrupted = Arc::new(AtomicBool::new(false));
    for signal in [SIGINT, SIGTERM, SIGHUP] {
        signal_hook::flag::register(signal, interrupted.clone())?;
    }
    let _lock = claim(dir)?;
    let orders = UnixListener::bind(remote::socket_in(dir)).with_context(|| {
        format!(
            "cannot make a socket in {}; try a shorter --dir",
            dir.display()
        )
    })?;
    orders.set_nonblocking(true)?;
    let mut cluster = Cluster::new(dir, plan, interrupted.clone())?;

    println!(
        "Starting {} nodes; their data and logs are in {}",
        cluster.launcher.nodes().count(),
        dir.display()
    );
    let outcome = cluster.found().and_then(|()| {
        println!("\n{}\n\n{}", cluster.list(), cluster.advice());
        while !interrupted.load(Relaxed) {
            cluster.report_exits();
            remote::take(&orders, |order| {
                cluster.obey(order).inspect(|done| println!("{done}"))
            })?;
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
    ensure!(
        is_mine && is_for_dev,
        "{shown} is somebody else's, or holds other files: choose another --dir"
    );
    let lock = File::create(dir.join(LOCK))?;
    ensure!(
        lock.try_lock().is_ok(),
        "a cluster already runs in {shown}: stop it, or choose another --dir"
    );
    _ = fs::remove_dir_all(dir.join("nodes"));
    let cluster_path = dir.join("cluster.toml");
    if let Ok(old) = ClusterFile::load(&cluster_path) {
        _ = fs::remove_file(old.admission_key_path(&cluster_path));
    }
    _ = fs::remove_file(cluster_path);
    _ = fs::remove_file(remote::socket_in(dir));
    Ok(lock)
}

fn is_called(node: &Node, name: &str) -> bool {
    node.name == name || node.dc == name
}

impl Cluster {
    fn new(dir: &Path, plan: Plan, interrupted: Arc<AtomicBool>) -> Result<Self> {
        let Plan {
            delay_ms,
            jitter_ms,
            loss,
            ..
        } = plan;
        Link {
            to: "each data center".into(),
            delay_ms,
            jitter_ms,
            loss,
            cut: false,
        }
        .check()?;
        ensure!(
            plan.ip.is_loopback(),
            "--ip must be a loopback address: these nodes ask for no credentials"
        );
        let (mut file, path) = (
            plan.shape.cluster(DATACENTERS.map(String::from).into())?,
            dir.join("cluster.toml"),
        );
        let (count, replicas) = (usize::from(plan.nodes), file.replicas());
        ensure!(
            count >= replicas,
            "{replicas} replicas need as many nodes: give --nodes {replicas} or more"
        );
        // A node reads alone only with the help of another machine in its data center.
        let reads_locally = file.reads == Reads::Local;
        ensure!(
            !reads_locally || count >= 2 * DATACENTERS.len(),
            "--reads local needs two nodes in each data center: give --nodes 6 or more"
        );
        file.create_admission_key(&path)?;
        file.create(&path)?;

        let mut launcher = Launcher::new(Settings {
            // Found once: a rebuild replaces the file, and the running program's own path is then void.
            binary: std::env::current_exe()?,
            cluster_file: path,
            datacenters: DATACENTERS.map(String::from).into(),
            node_args: plan.node_flags,
            patience: PATIENCE,
            interrupted,
            ..Settings::default()
        })?;
        let mut ports = Ports::on(plan.ip);
        for (index, dc) in DATACENTERS.into_iter().enumerate() {
            for number in 1..=(count - index).div_ceil(DATACENTERS.len()) {
                let name = format!("{dc}-{number}");
                let folder = dir.join("nodes").join(&name);
                fs::create_dir_all(&folder)?;
                let machine = reads_locally.then(|| format!("CARTWHEEL_MACHINE={name}"));
                let mut node = Node::new(
                    name,
                    dc,
                    ports.take_three()?,
                    folder.join("data"),
                    folder.join("log"),
                );
                node.environment.extend(machine);
                launcher.add(node);
            }
            for other in DATACENTERS.into_iter().filter(|other| *other != dc) {
                let shaping = Shaping {
                    delay_ms,
                    jitter_ms,
                    loss,
                };
                launcher
                    .network
                    .between_datacenters
                    .insert(Route::new(dc, other), shaping);
            }
        }
        Ok(Self {
            launcher,
            cut_off: BTreeSet::new(),
        })
    }

    fn found(&mut self) -> Result<()> {
        self.restart(&self.launcher.names())?;
        self.launcher
            .wait_for("the cluster to settle", Launcher::is_settled)
    }

    fn obey(&mut self, order: Order) -> Result<String> {
        Ok(match order {
            Order::Kill { name } => {
                self.called(&name)?
                    .iter()
                    .for_each(|name| self.launcher.node_mut(name).kill());
                format!("Killed {name}. Bring it back with `cartwheel dev restart {name}`.")
            }
            Order::Restart { name } => {
                self.restart(&self.called(&name)?)?;
                format!(
                    "Restarted {name}. It takes writes now, and serves reads once it has caught up."
                )
            }
            Order::Cut { name } => {
                self.cut(&name)?;
                format!("Cut {name} off from the others. Mend it with `cartwheel dev heal`.")
            }
            Order::Heal => {
                self.cut_off.clear();
                self.launcher.network.cuts.clear();
                self.launcher.shape_all()?;
                "Every link is whole again.".to_owned()
            }
            Order::List => self.list(),
        })
    }

    /// The nodes that a node's or a data center's name stands for.
    fn called(&self, name: &str) -> Result<Vec<String>> {
        let found: Vec<_> = self
            .launcher
            .nodes()
            .filter(|node| is_called(node, name))
            .map(|node| node.name.clone())
            .collect();
        ensure!(
            !found.is_empty(),
            "no node or data center is called {name}; `cartwheel dev list` names them"
        );
        Ok(found)
    }

    fn restart(&mut self, names: &[String]) -> Result<()> {
        for name in names {
            self.launcher.node_mut(name).kill();
            self.launcher.spawn(name)?;
        }
        names
            .iter()
            .try_for_each(|name| self.launcher.wait_until_listening(name))
    }

    fn cut(&mut self, name: &str) -> Result<()> {
        let inside = self.called(name)?;
        for outside in self.launcher.names_except(&inside) {
            for inside in &inside {
                self.launcher
                    .network
                    .cuts
                    .extend([Route::new(inside, &outside), Route::new(&outside, inside)]);
            }
        }
        self.cut_off.insert(name.into());
        self.launcher.shape_all()
    }

    fn report_exits(&mut self) {
        for name in self.launcher.names() {
            let node = self.launcher.node_mut(&name);
            if let Some(status) = node.exit_status() {
                println!("{name} has stopped ({status}); see {}", node.log.display());
                node.kill();
            }
        }
    }

    fn list(&self) -> String {
        let row = |node: &Node| {
            let state = match (
                node.is_running(),
                self.cut_off.iter().any(|name| is_called(node, name)),
            ) {
                (false, _) => "down",
                (true, true) => "cut off",
                (true, false) => "up",
            };
            format!(
                "  {:<12} http://{}   redis://{}   {state}",
                node.name, node.http_addr, node.redis_addr
            )
        };
        self.launcher
            .nodes()
            .map(row)
            .collect::<Vec<_>>()
            .join("\n")
    }

    fn advice(&self) -> String {
        let nodes = self.launcher.all_nodes();
        let (east, west) = (nodes[0].http_addr, &nodes[nodes.len() - 1]);
        let (west, redis_ip, redis_port) =
            (west.http_addr, west.redis_addr.ip(), west.redis_addr.port());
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
