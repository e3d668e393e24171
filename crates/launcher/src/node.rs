//! One node: where it listens, where its files are, and its process.

use std::fs;
use std::net::SocketAddr;
use std::path::PathBuf;
use std::process::ExitStatus;
use std::time::Duration;

use anyhow::{Context, Result};
use cartwheel_admin_client::Client;

use crate::{Process, Signal};

const ADMIN_TIMEOUT: Duration = Duration::from_secs(10);
const LOG_LINES_SHOWN: usize = 30;

/// The three addresses that a node listens on.
pub struct Addresses {
    pub peer: SocketAddr,
    pub http: SocketAddr,
    pub redis: SocketAddr,
}

/// A node, whether or not it is running. Changes to its fields take effect at its next start.
pub struct Node {
    pub name: String,
    pub dc: String,
    pub peer_addr: SocketAddr,
    pub http_addr: SocketAddr,
    pub redis_addr: SocketAddr,
    pub data_dir: PathBuf,
    pub log: PathBuf,
    /// Extra environment variables, each as `NAME=value`.
    pub environment: Vec<String>,
    /// False once the node has been told to leave or has been removed, after which its exit is expected.
    pub is_member: bool,
    pub(crate) process: Option<Process>,
    is_paused: bool,
}

impl Node {
    pub fn new(
        name: String,
        dc: &str,
        addresses: Addresses,
        data_dir: PathBuf,
        log: PathBuf,
    ) -> Self {
        Self {
            name,
            dc: dc.into(),
            peer_addr: addresses.peer,
            http_addr: addresses.http,
            redis_addr: addresses.redis,
            data_dir,
            log,
            environment: Vec::new(),
            is_member: true,
            process: None,
            is_paused: false,
        }
    }

    pub fn admin(&self) -> Client {
        Client::new(self.http_addr, ADMIN_TIMEOUT)
    }

    /// The node's process, if it has been started and not killed. It may be paused.
    pub fn process(&self) -> Result<&Process> {
        self.process
            .as_ref()
            .with_context(|| format!("{} is not running", self.name))
    }

    pub fn pid(&self) -> Option<u32> {
        self.process.as_ref().map(Process::id)
    }

    pub fn has_process(&self) -> bool {
        self.process.is_some()
    }

    /// Whether it has a process that is not paused.
    pub fn is_running(&self) -> bool {
        self.has_process() && !self.is_paused
    }

    /// Stops the process with SIGSTOP.
    pub fn pause(&mut self) -> Result<()> {
        self.is_paused = true;
        self.process()?.signal(Signal::STOP)
    }

    pub fn resume(&mut self) -> Result<()> {
        self.process()?.signal(Signal::CONT)?;
        self.is_paused = false;
        Ok(())
    }

    /// Kills the process, if there is one, with SIGKILL, and waits for it to end.
    pub fn kill(&mut self) {
        drop(self.take_process());
    }

    /// Gives the process to the caller as it is, so that another can be started for this node.
    pub fn take_process(&mut self) -> Option<Process> {
        self.is_paused = false;
        self.process.take()
    }

    /// How the process ended, if it has.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        self.process.as_mut()?.exit_status()
    }

    /// The last lines of the log. If the node printed an error as it exited, they start at that error.
    pub(crate) fn end_of_log(&self) -> String {
        let log = fs::read_to_string(&self.log).unwrap_or_default();
        let lines: Vec<_> = log.lines().collect();
        let last = &lines[lines.len().saturating_sub(LOG_LINES_SHOWN)..];
        let error = last.iter().rposition(|line| line.starts_with("error:"));
        last[error.unwrap_or(0)..].join("\n")
    }
}
