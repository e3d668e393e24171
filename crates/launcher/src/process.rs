//! Child processes that cannot outlive us, even if we are killed.

use std::fs::File;
use std::io::Write;
use std::os::unix::process::CommandExt;
use std::path::Path;
use std::process::{Child, Command, ExitStatus, Stdio};
use std::thread::JoinHandle;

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
        shell
            .args(["-c", script])
            .stdin(Stdio::piped())
            .stdout(Stdio::null())
            .stderr(Stdio::null());
        Ok(Self(shell.process_group(0).spawn()?))
    }

    pub fn unmount_at_the_end(&mut self, mount: &Path) -> Result<()> {
        Ok(writeln!(
            self.0.stdin.as_ref().context("the reaper has no input")?,
            "{}",
            mount.display()
        )?)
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
        let log_writer = std::thread::spawn(move || _ = std::io::copy(&mut output, &mut log));
        Ok(Process {
            child,
            log_writer: Some(log_writer),
        })
    }
}

impl Drop for Reaper {
    fn drop(&mut self) {
        // Waiting closes its input first.
        _ = self.0.wait();
    }
}

/// A child process. Dropping it kills the process, as `kill -9` does.
pub struct Process {
    child: Child,
    log_writer: Option<JoinHandle<()>>,
}

impl Process {
    pub fn id(&self) -> u32 {
        self.child.id()
    }

    /// How the process ended, if it has. In that case this first waits until all its output is in the log, so it must
    /// not be used on a program that leaves children behind.
    pub fn exit_status(&mut self) -> Option<ExitStatus> {
        let status = self.child.try_wait().ok()??;
        if let Some(log_writer) = self.log_writer.take() {
            _ = log_writer.join();
        }
        Some(status)
    }

    pub fn signal(&self, signal: Signal) -> Result<()> {
        Ok(kill_process(Pid::from_child(&self.child), signal)?)
    }

    /// Makes every write to a file fail beyond this offset.
    pub fn limit_file_size(&self, bytes: Option<u64>) -> Result<()> {
        prlimit(
            Some(Pid::from_child(&self.child)),
            Resource::Fsize,
            Rlimit {
                current: bytes,
                maximum: None,
            },
        )?;
        Ok(())
    }
}

impl Drop for Process {
    fn drop(&mut self) {
        _ = self.child.kill();
        _ = self.child.wait();
    }
}
