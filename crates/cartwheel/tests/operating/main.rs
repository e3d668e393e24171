//! What an operator does, done to real processes with the real tools.

mod backup;
mod backup_cut;
mod backup_in_outage;
mod buckets;
mod commands;
mod dashboard;
mod datacenters;
mod documents;
mod export_from_disks;
mod files;
mod format;
mod host_names;
mod hung_disk;
mod machine;
mod metrics;
mod profile;
mod release;
mod restart;
mod restore;
mod routine;
mod upgrade;
mod volumes;

use std::net::TcpListener;
use std::path::{Path, PathBuf};
use std::process::{Command, Output, Stdio};

use anyhow::{Context, Result, ensure};
use cartwheel_harness::{Cluster, Spec};
use serde_json::Value;

const BINARY: &str = env!("CARGO_BIN_EXE_cartwheel");

/// Three data centers, with N=3.
fn spec(nodes_per_dc: usize) -> Spec {
    Spec {
        nodes_per_dc,
        ..Spec::new(BINARY)
    }
}

fn repository() -> PathBuf {
    Path::new(env!("CARGO_MANIFEST_DIR")).join("../..")
}

fn free_port() -> Result<u16> {
    Ok(TcpListener::bind("127.0.0.1:0")?.local_addr()?.port())
}

/// `cartwheel` with these words, asking east-1.
fn cartwheel(cluster: &Cluster, words: &str) -> Command {
    let mut command = Command::new(BINARY);
    command.args(words.split(' ')).env(
        "CARTWHEEL_ADDR",
        cluster.node("east-1").http_addr.to_string(),
    );
    command.stdin(Stdio::null());
    command
}

trait Run {
    /// Its standard output, if it succeeds.
    fn text(&mut self) -> Result<String>;
    fn json(&mut self) -> Result<Value>;
    /// Its standard error, if it fails.
    fn complaint(&mut self) -> Result<String>;
}

impl Run for Command {
    fn text(&mut self) -> Result<String> {
        let Output {
            status,
            stdout,
            stderr,
        } = self
            .output()
            .with_context(|| format!("cannot run {self:?}"))?;
        let (stdout, stderr) = (String::from_utf8(stdout)?, String::from_utf8(stderr)?);
        ensure!(
            status.success(),
            "{self:?} ended with {status}:\n{stdout}{stderr}"
        );
        Ok(stdout)
    }

    fn json(&mut self) -> Result<Value> {
        Ok(serde_json::from_str(&self.arg("--json").text()?)?)
    }

    fn complaint(&mut self) -> Result<String> {
        let Output { status, stderr, .. } = self.output()?;
        ensure!(!status.success(), "{self:?} should have failed");
        Ok(String::from_utf8(stderr)?)
    }
}

/// Takes the backup that will lie in `folder`, and returns its coverage, and what `before` said just before it began.
///
/// Any node may be late for a cut, and then rightly makes no copy. Only a backup that lacks a node beyond the `absent` for
/// that reason is taken again. A node that is meant to be `slow` has no such excuse: the command must wait for it.
fn back_up_all_but<T>(
    cluster: &Cluster,
    folder: &Path,
    absent: &[&str],
    slow: Option<&String>,
    before: impl Fn() -> T,
) -> Result<(Value, T)> {
    let name = folder.file_name().context("no name")?.display();
    for _ in 0..5 {
        let noted = before();
        let output = cartwheel(cluster, &format!("backup {name} --json")).output()?;
        let said: Value = serde_json::from_slice(&output.stdout)?;
        let coverage = &said["coverage"];
        ensure!(output.status.success() == (coverage["covers"] != "some_writes"));
        let was_late = |name: &String| said["copies"][name].to_string().contains("answer in time");
        ensure!(!slow.is_some_and(was_late), "{said}");
        let mut missing = cluster.names();
        missing.retain(|name| absent.contains(&&**name) || was_late(name));
        missing.sort();
        ensure!(coverage["missing"] == Value::from(&*missing), "{said}");
        if missing.len() == absent.len() {
            return Ok((coverage.clone(), noted));
        }
        std::fs::remove_dir_all(folder)?;
    }
    anyhow::bail!("some node was late for each of five backups")
}

#[track_caller]
fn expect_in(text: &str, wanted: &str) {
    assert!(text.contains(wanted), "{wanted:?} is not in:\n{text}");
}

/// Adds a token to a node's tokens file, and returns its secret.
fn add_token(file: &str, role: &str) -> Result<String> {
    Ok(Command::new(BINARY)
        .args(["token", "--role", role, file])
        .text()?
        .trim()
        .into())
}
