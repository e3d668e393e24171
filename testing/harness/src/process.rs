//! Child processes that cannot outlive us, even if we are killed.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, Stdio};

use anyhow::{Context, Result};
use rustix::process::{Pid, Resource, Rlimit, Signal, kill_process, prlimit};

/// A shell that leads the nodes' process group. However we end, its input closes; it then lets go
/// of the mounts it was told of, and kills the group.
pub(crate) struct Reaper(Child);

impl Reaper {
    pub fn start() -> Result<Self> {
        let script = r#"trap '' HUP
            while read -r mount; do set -- "$@" "$mount"; done
            for mount; do umount --lazy "$mount"; done
            kill -9 0"#;
        let mut shell = Command::new("sh");
        shell.args(["-c", script]).stdin(Stdio::piped()).stdout(Stdio::null()).stderr(Stdio::null());
        Ok(Self(shell.process_group(0).spawn()?))
    }

    pub fn unmount_at_the_end(&mut self, mount: &Path) -> Result<()> {
        Ok(writeln!(self.0.stdin.as_ref().context("the reaper has no input")?, "{}", mount.display())?)
    }

    /// Runs a program with its output appended to `log`.
    pub fn spawn(&self, program: &[String], log: &Path) -> Result<Process> {
        let mut log = File::options().create(true).append(true).open(log)?;
        // Through a pipe, so that a limit on the size of files does not silence it.
        let (mut output, input) = std::io::pipe()?;
        let child = Command::new("sh")
            .args(["-c", r#"trap '' XFSZ; exec "$@""#, "sh"])
            .args(program)
            .env("NO_COLOR", "1")
            .stdin(Stdio::null())
            .stdout(input.try_clone()?)
            .stderr(input)
            .process_group(self.0.id() as i32)
            .spawn()?;
        std::thread::spawn(move || std::io::copy(&mut output, &mut log));
        Ok(Process(child))
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes its input first.
        _ = self.0.wait();
    }
}

/// Dropping it is `kill -9`.
pub(crate) struct Process(pub Child);

impl Process {
    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.0), signal)?)
    }

    /// Makes every write to a file fail beyond this offset.
    pub fn limit_file_size(&self, bytes: Option<u64>) -> Result<()> {
        prlimit(Some(Pid::from_child(&self.0)), Resource::Fsize, Rlimit { current: bytes, maximum: None })?;
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.0.kill();
        _ = self.0.wait();
    }
}
