//! Starts the nodes, and waits for them.

use std::collections::BTreeSet;
use std::path::{Path, PathBuf};
use std::sync::Arc;
use std::sync::atomic::{AtomicBool, Ordering::Relaxed};
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cartwheel_admin_client::JSON;
use rustix::process::{Resource, Rlimit, getrlimit, setrlimit};
use serde::de::IgnoredAny;
use serde_json::json;

use crate::process::Reaper;
use crate::{Network, Node, Process, wait_for};

/// What all the nodes of a cluster have in common.
#[derive(Default)]
pub struct Settings {
    /// The `cartwheel` program.
    pub binary: PathBuf,
    pub cluster_file: PathBuf,
    pub datacenters: Vec<String>,
    /// The names of the nodes that every node is given as seeds. If empty, the first member of each data center.
    pub seeds: Vec<String>,
    /// Further flags for `cartwheel node`.
    pub node_args: Vec<String>,
    /// Lists of cores for `taskset`, given to the nodes in turn. If empty, nodes run on any core.
    pub cpus: Vec<String>,
    /// Control groups, given to the nodes in turn. If empty, nodes stay in ours.
    pub cgroups: Vec<PathBuf>,
    /// How long to wait for anything that must happen in the end.
    pub patience: Duration,
    /// Setting this, as a signal handler may, makes any wait fail at once.
    pub interrupted: Arc<AtomicBool>,
}

/// A cluster of processes. Dropping it kills them. Naming a node that was never added panics.
pub struct Launcher {
    pub network: Network,
    settings: Settings,
    nodes: Vec<Node>,
    reaper: Reaper,
}

impl Launcher {
    /// A cluster with no nodes yet.
    pub fn new(settings: Settings) -> Result<Self> {
        // Each node's log takes two file descriptors here, so 600 nodes exceed the usual soft limit.
        let Rlimit { maximum, .. } = getrlimit(Resource::Nofile);
        _ = setrlimit(
            Resource::Nofile,
            Rlimit {
                current: maximum,
                maximum,
            },
        );
        Ok(Self {
            network: Network::default(),
            settings,
            nodes: Vec::new(),
            reaper: Reaper::start()?,
        })
    }

    /// Adds a node, without starting it.
    pub fn add(&mut self, node: Node) {
        self.nodes.push(node);
    }

    /// Every node that was ever added, including those that have left.
    pub fn all_nodes(&self) -> &[Node] {
        &self.nodes
    }

    /// The members: every node that has not left or been removed.
    pub fn nodes(&self) -> impl Iterator<Item = &Node> {
        self.nodes.iter().filter(|node| node.is_member)
    }

    pub fn names(&self) -> Vec<String> {
        self.nodes().map(|node| node.name.clone()).collect()
    }

    pub fn names_in(&self, dc: &str) -> Vec<String> {
        self.nodes()
            .filter(|node| node.dc == dc)
            .map(|node| node.name.clone())
            .collect()
    }

    pub fn names_except(&self, names: &[impl AsRef<str>]) -> Vec<String> {
        self.names()
            .into_iter()
            .filter(|name| !names.iter().any(|n| n.as_ref() == name))
            .collect()
    }

    pub fn node(&self, name: &str) -> &Node {
        &self.nodes[self.index(name)]
    }

    pub fn node_mut(&mut self, name: &str) -> &mut Node {
        let index = self.index(name);
        &mut self.nodes[index]
    }

    fn index(&self, name: &str) -> usize {
        self.nodes
            .iter()
            .position(|node| node.name == name)
            .unwrap_or_else(|| panic!("no node {name}"))
    }

    /// The command line that starts a node.
    pub fn command(&self, name: &str) -> Vec<String> {
        let (settings, node, index) = (&self.settings, self.node(name), self.index(name));
        let mut words = Vec::new();
        if let Some(cgroup) = settings.cgroups.iter().cycle().nth(index) {
            let enter = r#"echo $$ > "$0/cgroup.procs" && exec "$@""#;
            words.extend([
                "sh".into(),
                "-c".into(),
                enter.into(),
                cgroup.display().to_string(),
            ]);
        }
        if let Some(cpus) = settings.cpus.iter().cycle().nth(index) {
            words.extend(["taskset".into(), "-c".into(), cpus.clone()]);
        }
        // A node needs its delays from its first packet. Otherwise it and its peers learn round trips that are too
        // short, and take every later reply for a late one. An older build ignores the variable, as it would not a flag.
        words.extend([
            "env".into(),
            format!(
                "CARTWHEEL_LINKS={}",
                json!(self.network.datacenter_links(node))
            ),
        ]);
        words.extend(node.environment.clone());
        words.extend([
            settings.binary.display().to_string(),
            "node".into(),
            "--allow-faults".into(),
        ]);
        words.extend([
            format!("--cluster={}", settings.cluster_file.display()),
            format!("--name={name}"),
            format!("--dc={}", node.dc),
            format!("--data-dir={}", node.data_dir.display()),
            format!("--peer-addr={}", node.peer_addr),
            format!("--http-addr={}", node.http_addr),
            format!("--redis-addr={}", node.redis_addr),
        ]);
        words.extend(
            self.seeds()
                .iter()
                .map(|seed| format!("--seed={}", seed.peer_addr)),
        );
        words.extend(settings.node_args.clone());
        words
    }

    fn seeds(&self) -> Vec<&Node> {
        let Settings {
            seeds, datacenters, ..
        } = &self.settings;
        if seeds.is_empty() {
            datacenters
                .iter()
                .filter_map(|dc| self.nodes().find(|node| node.dc == *dc))
                .collect()
        } else {
            seeds.iter().map(|name| self.node(name)).collect()
        }
    }

    /// Starts a node's process. Follow it with [`wait_until_listening`](Self::wait_until_listening).
    pub fn spawn(&mut self, name: &str) -> Result<()> {
        ensure!(!self.node(name).has_process(), "{name} is already running");
        let process = self.spawn_program(&self.command(name), &self.node(name).log);
        self.node_mut(name).process =
            Some(process.with_context(|| format!("cannot start {name}"))?);
        Ok(())
    }

    /// Runs any program until the result is dropped. It and its children end with the cluster.
    pub fn spawn_program(&self, command: &[String], log: &Path) -> Result<Process> {
        self.reaper.spawn(command, log)
    }

    /// Has a file system unmounted when the cluster ends, however that happens.
    pub fn unmount_at_the_end(&mut self, mount: &Path) -> Result<()> {
        self.reaper.unmount_at_the_end(mount)
    }

    /// Waits until a node that was just started answers, and then tells it of any cuts.
    pub fn wait_until_listening(&mut self, name: &str) -> Result<()> {
        let admin = self.node(name).admin();
        // A node that is no member may exit at any moment, but then it will never listen.
        let is_member = std::mem::replace(&mut self.node_mut(name).is_member, true);
        let listening = self.wait_for(&format!("{name} to listen"), |_| admin.check_ready());
        self.node_mut(name).is_member = is_member;
        listening?;
        self.shape(name)
    }

    /// Tells one node how to treat what it sends.
    pub fn shape(&self, name: &str) -> Result<()> {
        let node = self.node(name);
        let body = json!({ "links": self.network.all_links(node) }).to_string();
        let answer =
            node.admin()
                .send::<IgnoredAny>("PUT", "/v1/admin/links", &[JSON], body.as_bytes());
        answer
            .map(drop)
            .with_context(|| format!("cannot shape the links of {name}"))
    }

    /// Tells every running node of the current [`Network`].
    pub fn shape_all(&self) -> Result<()> {
        for node in self.nodes.iter().filter(|node| node.is_running()) {
            let outcome = self.shape(&node.name);
            // A node that was asked to leave may be gone at any moment.
            if node.is_member {
                outcome?;
            }
        }
        Ok(())
    }

    /// Succeeds if every running member lists exactly the members and calls itself settled. The error says why not.
    pub fn is_settled(&self) -> Result<()> {
        let members: BTreeSet<_> = self.nodes().map(|node| &node.name).collect();
        for node in self.nodes().filter(|node| node.is_running()) {
            let status = node.admin().status()?;
            let listed: BTreeSet<_> = status.members.iter().map(|member| &member.name).collect();
            ensure!(
                listed == members && status.settled,
                "{} says {}",
                node.name,
                json!(status)
            );
        }
        Ok(())
    }

    /// Fails if a member has exited without being asked to.
    pub fn check_alive(&mut self) -> Result<()> {
        for node in self.nodes.iter_mut().filter(|node| node.is_member) {
            if let Some(status) = node.exit_status() {
                bail!(
                    "{} stopped ({status}). Its log ends:\n{}",
                    node.name,
                    node.end_of_log()
                );
            }
        }
        Ok(())
    }

    /// Tries until `attempt` succeeds. It fails if patience runs out, a member exits or the wait is interrupted.
    pub fn wait_for<T>(
        &mut self,
        what: &str,
        mut attempt: impl FnMut(&Self) -> Result<T>,
    ) -> Result<T> {
        // The outer result decides whether to try again, so a reason to give up goes in the inner one.
        wait_for(what, self.settings.patience, || {
            match self.check_worth_waiting() {
                Ok(()) => attempt(self).map(Ok),
                Err(reason) => Ok(Err(reason)),
            }
        })?
    }

    fn check_worth_waiting(&mut self) -> Result<()> {
        ensure!(!self.settings.interrupted.load(Relaxed), "interrupted");
        self.check_alive()
    }
}
