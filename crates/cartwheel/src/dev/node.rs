//! One node of the development cluster: its process, and its admin interface.

use std::fs::{self, OpenOptions};
use std::net::{IpAddr, SocketAddr};
use std::os::unix::process::CommandExt;
use std::path::{Path, PathBuf};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::LazyLock;
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_runtime::{Link, Sockets};
use serde_json::{Value, json};
use ureq::Agent;

static HTTP: LazyLock<Agent> = LazyLock::new(|| {
    let config = Agent::config_builder().proxy(None).max_idle_connections(0);
    config.timeout_global(Some(Duration::from_secs(5))).build().into()
});

pub struct DevNode {
    pub name: String,
    pub dc: &'static str,
    pub peer: SocketAddr,
    pub http: SocketAddr,
    pub redis: SocketAddr,
    folder: PathBuf,
    process: Option<Child>,
}

/// Hands out free ports, from the usual ones upwards.
pub struct Ports {
    ip: IpAddr,
    next: [u16; 3],
}

impl Ports {
    pub fn on(ip: IpAddr) -> Self {
        Self { ip, next: [9080, 8080, 6380] }
    }

    fn take(&mut self, kind: usize) -> Result<SocketAddr> {
        let mut candidates = (self.next[kind]..).take(1000).map(|port| SocketAddr::new(self.ip, port));
        let free = candidates.find(|addr| Sockets::bind(*addr).is_ok());
        let addr = free.with_context(|| format!("there is no free port on {}; try another --ip", self.ip))?;
        self.next[kind] = addr.port() + 1;
        Ok(addr)
    }
}

impl DevNode {
    pub fn new(dc: &'static str, number: usize, ports: &mut Ports, nodes_dir: &Path) -> Result<Self> {
        let name = format!("{dc}-{number}");
        let folder = nodes_dir.join(&name);
        fs::create_dir_all(&folder)?;
        let (peer, http, redis) = (ports.take(0)?, ports.take(1)?, ports.take(2)?);
        Ok(Self { name, dc, peer, http, redis, folder, process: None })
    }

    pub fn is_called(&self, name: &str) -> bool {
        self.name == name || self.dc == name
    }

    pub fn is_running(&self) -> bool {
        self.process.is_some()
    }

    pub fn log(&self) -> PathBuf {
        self.folder.join("log")
    }

    /// Its input is a pipe that closes when we exit, however we do, so it is never left behind.
    pub fn start(&mut self, program: &Path, flags: &[String]) -> Result<()> {
        let log = OpenOptions::new().create(true).append(true).open(self.log())?;
        let mut command = Command::new(program);
        command.args(["node", "--name", &self.name, "--dc", self.dc, "--allow-faults", "--stop-with-stdin"]);
        for (flag, addr) in
            [("--peer-addr", self.peer), ("--http-addr", self.http), ("--redis-addr", self.redis)]
        {
            command.args([flag, &addr.to_string()]);
        }
        command.arg("--data-dir").arg(self.folder.join("data")).args(flags);
        command.stdin(Stdio::piped()).stdout(Stdio::null()).stderr(log).process_group(0);
        self.process = Some(command.spawn().with_context(|| format!("cannot start {}", self.name))?);
        Ok(())
    }

    pub fn kill(&mut self) {
        if let Some(mut process) = self.process.take() {
            _ = process.kill();
            _ = process.wait();
        }
    }

    /// Says, once, that the process has ended by itself.
    pub fn take_exit(&mut self) -> Option<ExitStatus> {
        let status = self.process.as_mut()?.try_wait().ok()??;
        self.process = None;
        Some(status)
    }

    pub fn status(&self) -> Option<Value> {
        let mut answer = HTTP.get(format!("http://{}/v1/admin/status", self.http)).call().ok()?;
        serde_json::from_slice(&answer.body_mut().read_to_vec().ok()?).ok()
    }

    pub fn set_links(&self, links: &[Link]) -> Result<()> {
        let request =
            HTTP.put(format!("http://{}/v1/admin/links", self.http)).content_type("application/json");
        let sent = request.send(json!({ "links": links }).to_string());
        sent.map(drop).with_context(|| format!("cannot shape the links of {}", self.name))
    }
}

impl Drop for DevNode {
    fn drop(&mut self) {
        self.kill();
    }
}
