//! A cluster of processes on this machine. Whatever is done to it is noted for the checker.

use std::collections::BTreeSet;
use std::net::{Ipv4Addr, SocketAddr, TcpListener};
use std::ops::Deref;
use std::path::{Path, PathBuf};
use std::process::{Command, ExitStatus};
use std::thread::sleep;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use cartwheel_checker::{Fault, FaultKind, History, Operation, SECOND, Settled, Setup, Time};
use cartwheel_launcher::{Addresses, Launcher, Node, Process, Settings, Signal};
use tempfile::TempDir;

use crate::{Client, Links, Target, final_copies, now, wait_for};

const CLUSTER_FILE: &str = "cluster.toml";

/// What to start.
#[derive(Clone)]
pub struct Spec {
    pub binary: PathBuf,
    pub datacenters: Vec<String>,
    pub nodes_per_dc: usize,
    pub replicas_per_dc: usize,
    /// The cluster's R, or N if that is less.
    pub read_quorum: usize,
    pub links: Links,
    /// Nodes that every other names as its seeds. If empty: the first of each data center.
    pub seeds: Vec<String>,
    pub init_args: Vec<String>,
    pub node_args: Vec<String>,
    /// Lists for `taskset`, given to the nodes in turn. If empty, nodes run anywhere.
    pub cpus: Vec<String>,
    /// Control groups, given to the nodes in turn. If empty, nodes stay in ours.
    pub cgroups: Vec<PathBuf>,
    /// How long to wait for anything that must happen in the end.
    pub patience: Duration,
}

impl Spec {
    /// Nine nodes in three data centers, with N=3.
    pub fn new(binary: impl Into<PathBuf>) -> Self {
        Self {
            binary: binary.into(),
            datacenters: ["east", "central", "west"].map(String::from).into(),
            nodes_per_dc: 3,
            replicas_per_dc: 1,
            read_quorum: 2,
            links: Links::default(),
            seeds: Vec::new(),
            init_args: Vec::new(),
            node_args: Vec::new(),
            cpus: Vec::new(),
            cgroups: Vec::new(),
            patience: Duration::from_secs(120),
        }
    }
}

/// A process whose name has been given to another.
pub struct Replaced {
    process: Option<Process>,
    /// What a supervisor would start it again with.
    pub command: Vec<String>,
    pub client: Client,
    pub log: PathBuf,
}

impl Replaced {
    pub fn resume(&self) -> Result<()> {
        self.process
            .as_ref()
            .context("it was not running")?
            .signal(Signal::CONT)
    }

    pub fn exit_status(&mut self) -> Result<ExitStatus> {
        self.process
            .as_mut()
            .context("it was not running")?
            .exit_status()
            .context("it is still running")
    }
}

/// A [`Launcher`]'s cluster, with a record of every fault. Dropping it kills the nodes and deletes their files.
///
/// It dereferences to the launcher for looking at nodes, but not mutably, so no fault can go unrecorded.
pub struct Cluster {
    pub(crate) spec: Spec,
    pub(crate) launcher: Launcher,
    /// The nodes whose data directory is a small file system of its own.
    pub(crate) small_disks: BTreeSet<String>,
    pub(crate) faults: Vec<Fault>,
    settled: Vec<Settled>,
    /// Holding the first address of a loopback subnet keeps other clusters out of it.
    subnet: TcpListener,

    dir: TempDir,
}

impl Deref for Cluster {
    type Target = Launcher;

    fn deref(&self) -> &Launcher {
        &self.launcher
    }
}

impl Cluster {
    /// Starts every node, and waits until the cluster has settled.
    pub fn start(spec: Spec) -> Result<Self> {
        let mut cluster = Self::plan(spec)?;
        cluster.restart_all(&cluster.names())?;
        cluster.settle()?;
        Ok(cluster)
    }

    /// Gives each node its name, addresses and directory, and starts none.
    pub fn plan(spec: Spec) -> Result<Self> {
        let subnet = wait_for("a free loopback subnet", Duration::from_secs(5), || {
            let ip = Ipv4Addr::new(127, rand::random_range(64..=250), rand::random(), 1);
            // Below the ports that the kernel hands out, as are the cluster ports, which lie 10,000 higher.
            Ok(TcpListener::bind((
                ip,
                12_000 + 10 * u16::from(ip.octets()[2]),
            ))?)
        })?;
        let dir = tempfile::Builder::new().prefix("cartwheel-").tempdir()?;
        let launcher = Launcher::new(Settings {
            binary: spec.binary.clone(),
            cluster_file: dir.path().join(CLUSTER_FILE),
            datacenters: spec.datacenters.clone(),
            seeds: spec.seeds.clone(),
            node_args: spec.node_args.clone(),
            cpus: spec.cpus.clone(),
            cgroups: spec.cgroups.clone(),
            patience: spec.patience,
            ..Settings::default()
        })?;
        let (small_disks, faults, settled) = Default::default();
        let mut cluster = Self {
            spec: spec.clone(),
            launcher,
            small_disks,
            faults,
            settled,
            subnet,
            dir,
        };
        cluster.set_links(spec.links)?;
        // The checker is told that W is 2, whatever N is. Shoppers name stronger quorums in their requests.
        let quorum = cluster.n().min(2).to_string();
        let init = Command::new(&spec.binary)
            .args(["init", "--datacenters", &spec.datacenters.join(",")])
            .args(["--replicas-per-dc", &spec.replicas_per_dc.to_string()])
            .args(["-r", &cluster.n().min(spec.read_quorum).to_string()])
            .args(["-w", &quorum])
            .args(&spec.init_args)
            .arg(cluster.cluster_file())
            .output()
            .with_context(|| format!("cannot run {}", spec.binary.display()))?;
        ensure!(
            init.status.success(),
            "init failed: {}",
            String::from_utf8_lossy(&init.stderr)
        );
        for dc in &spec.datacenters {
            for _ in 0..spec.nodes_per_dc {
                cluster.plan_node(dc)?;
            }
        }
        Ok(cluster)
    }

    fn plan_node(&mut self, dc: &str) -> Result<String> {
        let number = self.all_nodes().iter().filter(|node| node.dc == dc).count() + 1;
        let name = format!("{dc}-{number}");
        let SocketAddr::V4(first) = self.subnet.local_addr()? else {
            bail!("not IPv4")
        };
        // Each 250 nodes share the subnet's addresses, on further ports.
        let (round, host) = (self.all_nodes().len() / 250, self.all_nodes().len() % 250);
        let ip = Ipv4Addr::from_bits(first.ip().to_bits() + 1 + host as u32);
        let addr = |offset: u16| SocketAddr::from((ip, first.port() + 3 * round as u16 + offset));
        let addresses = Addresses {
            peer: addr(1),
            http: addr(2),
            redis: addr(3),
        };
        let (data_dir, log) = (
            self.dir().join(&name),
            self.dir().join(format!("{name}.log")),
        );
        self.launcher
            .add(Node::new(name.clone(), dc, addresses, data_dir, log));
        self.begin(FaultKind::Down(name.clone()));
        Ok(name)
    }

    /// How many owners each key has.
    pub fn n(&self) -> usize {
        self.spec.datacenters.len() * self.spec.replicas_per_dc
    }

    pub fn dir(&self) -> &Path {
        self.dir.path()
    }

    pub fn cluster_file(&self) -> PathBuf {
        self.dir().join(CLUSTER_FILE)
    }

    pub fn client(&self, name: &str) -> Client {
        Client::new(self.node(name).http_addr)
    }

    fn any_client(&self) -> Result<Client> {
        let node = self
            .nodes()
            .find(|node| node.is_running())
            .context("no node is running")?;
        Ok(Client::new(node.http_addr))
    }

    pub fn target(&self, name: &str) -> Target {
        let node = self.node(name);
        Target {
            name: name.into(),
            addr: node.http_addr,
            redis_addr: Some(node.redis_addr),
        }
    }

    pub fn targets(&self) -> Vec<Target> {
        self.nodes().map(|node| self.target(&node.name)).collect()
    }

    /// The owners of `carts/KEY` or `objects/KEY`.
    pub fn owners(&self, path: &str) -> Result<Vec<String>> {
        Ok(self
            .any_client()?
            .replicas(path)?
            .into_iter()
            .map(|(node, _)| node)
            .collect())
    }

    /// `kill -9`.
    pub fn kill(&mut self, name: &str) -> Result<()> {
        self.kill_all(&[name])
    }

    /// Kills them all before waiting for any, so that none has time to react to another's death.
    pub fn kill_all(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        self.check_alive()?;
        names
            .iter()
            .for_each(|name| self.begin(FaultKind::Down(name.as_ref().into())));
        for name in names {
            self.node(name.as_ref()).process()?.signal(Signal::KILL)?;
        }
        names
            .iter()
            .for_each(|name| self.forget_process(name.as_ref()));
        Ok(())
    }

    /// SIGTERM, and a wait for it to exit.
    pub fn stop(&mut self, name: &str) -> Result<ExitStatus> {
        self.begin(FaultKind::Down(name.into()));
        self.node(name).process()?.signal(Signal::TERM)?;
        self.wait_for_exit(name)
    }

    fn wait_for_exit(&mut self, name: &str) -> Result<ExitStatus> {
        let patience = self.spec.patience;
        let node = self.launcher.node_mut(name);
        node.process()?;
        let status = wait_for(&format!("{name} to exit"), patience, || {
            node.exit_status().context("it runs")
        })?;
        self.forget_process(name);
        Ok(status)
    }

    fn forget_process(&mut self, name: &str) {
        self.launcher.node_mut(name).kill();
        self.end(|kind| matches!(kind, FaultKind::Paused(node) if node == name));
    }

    /// Starts a node that is not running, and waits until it listens.
    pub fn restart(&mut self, name: &str) -> Result<()> {
        self.restart_all(&[name])
    }

    pub fn restart_all(&mut self, names: &[impl AsRef<str>]) -> Result<()> {
        for name in names.iter().map(AsRef::as_ref) {
            self.launcher.spawn(name)?;
        }
        for name in names.iter().map(AsRef::as_ref) {
            self.launcher.wait_until_listening(name)?;
            self.end(|kind| matches!(kind, FaultKind::Down(node) if node == name));
        }
        Ok(())
    }

    /// Runs another program until the result is dropped. It and its children end with the cluster.
    pub fn run_beside(&self, program: &[String]) -> Result<impl Send + use<>> {
        self.launcher
            .spawn_program(program, &self.dir().join("beside.log"))
    }

    /// Gives a node's name to a new machine, with new addresses and an empty disk, and starts it. The old process
    /// is left as it is, and is returned.
    pub fn replace(&mut self, name: &str) -> Result<Replaced> {
        let command = self.command(name);
        let client = self.client(name);
        self.note_disk_lost(name, 0);
        self.begin(FaultKind::Replaced(name.into()));
        let node = self.launcher.node_mut(name);
        let (process, log) = (node.take_process(), node.log.clone());
        node.data_dir.add_extension("new");
        node.log.add_extension("new");
        self.move_node(name);
        self.restart(name)?;
        Ok(Replaced {
            process,
            command,
            client,
            log,
        })
    }

    /// Gives a node that is stopped new addresses, as Kubernetes does.
    pub fn move_node(&mut self, name: &str) {
        let node = self.launcher.node_mut(name);
        for addr in [
            &mut node.peer_addr,
            &mut node.http_addr,
            &mut node.redis_addr,
        ] {
            addr.set_port(addr.port() + 3);
        }
    }

    /// Replaces the variables, each `NAME=VALUE`, with which a node will next start.
    pub fn set_environment(&mut self, name: &str, variables: Vec<String>) {
        self.launcher.node_mut(name).environment = variables;
    }

    /// SIGSTOP.
    pub fn pause(&mut self, name: &str) -> Result<()> {
        self.begin(FaultKind::Paused(name.into()));
        self.launcher.node_mut(name).pause()
    }

    pub fn resume(&mut self, name: &str) -> Result<()> {
        self.launcher.node_mut(name).resume()?;
        self.shape(name)?;
        self.end(|kind| matches!(kind, FaultKind::Paused(node) if node == name));
        Ok(())
    }

    /// Lets a node run for only a tenth of the time, in short turns, as a crowded machine would.
    pub fn starve(&mut self, name: &str, length: Duration) -> Result<()> {
        const TURN: Duration = Duration::from_millis(20);
        self.begin(FaultKind::Slow(name.into()));
        let end = Instant::now() + length;
        while Instant::now() < end {
            self.node(name).process()?.signal(Signal::STOP)?;
            sleep(9 * TURN);
            self.node(name).process()?.signal(Signal::CONT)?;
            sleep(TURN);
        }
        self.end(|kind| matches!(kind, FaultKind::Slow(node) if node == name));
        Ok(())
    }

    /// Starts a new node, and returns its name without waiting for it to move in. In a split, it is
    /// on the side of its data center's first node.
    pub fn join(&mut self, dc: &str) -> Result<String> {
        self.join_with(dc, &[])
    }

    /// The same, with some variables, each as `NAME=value`, for the node's first process only.
    pub fn join_with(&mut self, dc: &str, variables: &[&str]) -> Result<String> {
        let name = self.plan_node(dc)?;
        self.begin(FaultKind::Joining(name.clone()));
        self.share_cuts(&self.names_in(dc)[0], &name)?;
        self.launcher.node_mut(&name).environment =
            variables.iter().map(ToString::to_string).collect();
        self.restart(&name)?;
        self.launcher.node_mut(&name).environment.clear();
        Ok(name)
    }

    /// Starts a node that has gone, under its old name and on an empty disk.
    pub fn rejoin(&mut self, name: &str) -> Result<()> {
        self.wipe(name)?;
        self.launcher.node_mut(name).is_member = true;
        self.begin(FaultKind::Joining(name.into()));
        self.restart(name)
    }

    /// Asks a node to leave. The next [`settle`](Self::settle) waits for it to exit with 0.
    pub fn leave(&mut self, name: &str) -> Result<()> {
        self.dismiss(name, "leave")
    }

    /// Waits for the exit of a node that something else has told to leave.
    pub fn expect_departure(&mut self, name: &str) -> Result<ExitStatus> {
        self.launcher.node_mut(name).is_member = false;
        self.wait_for_exit(name)
    }

    /// Waits for the exit of a running node whose [removal](Self::note_removal) has been ordered. It may save writes until it hears of that.
    pub fn expect_removal(&mut self, name: &str) -> Result<ExitStatus> {
        let status = self.expect_departure(name)?;
        let until = self
            .faults
            .iter_mut()
            .rev()
            .find_map(|it| match &mut it.kind {
                FaultKind::DiskLost { node, until, .. } if node == name => Some(until),
                _ => None,
            });
        *until.expect("the removal has been noted") = Some(now());
        Ok(status)
    }

    /// Takes a dead node off the ring.
    pub fn remove(&mut self, name: &str) -> Result<()> {
        self.note_disk_lost(name, 0);
        self.dismiss(name, "remove")
    }

    /// For a removal that the test has ordered by itself.
    pub fn note_removal(&mut self, name: &str) {
        self.note_disk_lost(name, 0);
        self.note_dismissal(name);
    }

    /// The same for a leave.
    pub fn note_dismissal(&mut self, name: &str) {
        self.begin(FaultKind::Leaving(name.into()));
        self.launcher.node_mut(name).is_member = false;
    }

    fn dismiss(&mut self, name: &str, verb: &str) -> Result<()> {
        self.note_dismissal(name);
        let mut client = if self.node(name).is_running() {
            self.client(name)
        } else {
            self.any_client()?
        };
        let path = format!("/v1/admin/members/{name}/{verb}");
        // A removal may be refused until the node asked has noticed the death.
        self.wait_for(&path, |_| {
            client.send("POST", &path, &[], b"")?.json().map(drop)
        })
    }

    /// Waits until every running member lists exactly the members and calls itself settled.
    pub fn settle(&mut self) -> Result<()> {
        let leavers = self
            .all_nodes()
            .iter()
            .filter(|node| !node.is_member && node.has_process());
        for name in leavers.map(|node| node.name.clone()).collect::<Vec<_>>() {
            let status = self.wait_for_exit(&name)?;
            ensure!(status.success(), "{name} left with {status}");
        }
        self.launcher
            .wait_for("the cluster to settle", Launcher::is_settled)?;
        self.end(|kind| matches!(kind, FaultKind::Joining(_) | FaultKind::Leaving(_)));
        Ok(())
    }

    /// Asks once, and notes it for the checker if every member is running and settled.
    pub fn note_if_settled(&mut self) {
        let from = now();
        let is_healed = self.network.cuts.is_empty()
            && self.network.between_nodes.is_empty()
            && self.nodes().all(Node::is_running);
        let has_leavers = self
            .all_nodes()
            .iter()
            .any(|node| !node.is_member && node.has_process());
        if is_healed && !has_leavers && self.is_settled().is_ok() {
            self.settled.push(Settled { from, by: now() });
        }
    }

    /// Tries until it succeeds, patience runs out or a node dies by itself.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        mut attempt: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        wait_for(what, self.spec.patience, || match self.check_alive() {
            Ok(()) => attempt(self).map(Ok),
            Err(death) => Ok(Err(death)),
        })?
    }

    /// Fails if a member has exited unasked.
    pub fn check_alive(&mut self) -> Result<()> {
        self.launcher.check_alive()
    }

    /// Waits for a healed cluster to settle and its owners to agree, and puts the history together.
    pub fn conclude(&mut self, operations: Vec<Operation>) -> Result<History> {
        self.settle()?;
        let copies = final_copies(&self.any_client()?, &operations, self.spec.patience)?;
        Ok(History {
            copies,
            ..self.history(operations)
        })
    }

    /// The history so far, without final copies.
    pub fn history(&self, operations: Vec<Operation>) -> History {
        let nodes = self
            .all_nodes()
            .iter()
            .map(|node| node.name.clone())
            .collect();
        // The nodes share this machine's clock, and stamp writes in whole milliseconds.
        let clock_error = Some(SECOND / 100);
        let setup = Setup {
            nodes,
            n: self.n() as u8,
            clock_error,
            ..Setup::default()
        };
        let (faults, settled) = (self.faults.clone(), self.settled.clone());
        History {
            setup,
            operations,
            faults,
            settled,
            ..History::default()
        }
    }

    pub(crate) fn begin(&mut self, kind: FaultKind) {
        self.faults.push(Fault {
            start: now(),
            end: Time::MAX,
            kind,
        });
    }

    pub(crate) fn end(&mut self, which: impl Fn(&FaultKind) -> bool) {
        for fault in self
            .faults
            .iter_mut()
            .filter(|fault| fault.end == Time::MAX && which(&fault.kind))
        {
            fault.end = now();
        }
    }

    pub(crate) fn note_disk_lost(&mut self, name: &str, since: Time) {
        let kind = FaultKind::DiskLost {
            node: name.into(),
            since,
            until: None,
        };
        self.faults.push(Fault {
            start: now(),
            end: now(),
            kind,
        });
    }

    /// Copies each node's log into a directory.
    pub fn save_logs(&self, to: &Path) -> Result<()> {
        std::fs::create_dir_all(to)?;
        for node in self.all_nodes().iter().filter(|node| node.log.exists()) {
            std::fs::copy(&node.log, to.join(format!("{}.log", node.name)))?;
        }
        Ok(())
    }
}

impl Drop for Cluster {
    /// A test's output is shown only if it fails, and then the logs are wanted.
    fn drop(&mut self) {
        if std::thread::current()
            .name()
            .is_none_or(|name| name == "main")
        {
            return;
        }
        for node in self.all_nodes() {
            let log = std::fs::read_to_string(&node.log).unwrap_or_default();
            let lines: Vec<_> = log.lines().collect();
            println!(
                "--- {}\n{}",
                node.name,
                lines[lines.len().saturating_sub(10)..].join("\n")
            );
        }
    }
}
