//! Runs one node's process, passes on its log, and starts it again if it fails.

use std::ffi::OsString;
use std::io::{self, BufRead, BufReader, Write};
use std::process::{Child, Command, ExitStatus, Stdio};
use std::sync::Mutex;
use std::time::Duration;

use anyhow::Result;
use nix::sched::{CpuSet, sched_setaffinity};
use nix::sys::signal::{Signal, kill};
use nix::unistd::Pid;

use super::plan::Plan;
use crate::node::NoMember;

const RESTART_DELAY: Duration = Duration::from_secs(1);

/// Looks after one node. One thread runs it, and others may stop it.
pub struct Keeper {
    name: String,
    flags: Vec<OsString>,
    core: Option<usize>,
    state: Mutex<State>,
}

#[derive(Default)]
struct State {
    child: Option<Child>,
    is_stopping: bool,
}

impl Keeper {
    pub fn new(plan: Plan, machine_flags: &[OsString], core: Option<usize>) -> Self {
        Self {
            name: plan.name,
            flags: [machine_flags, &plan.flags].concat(),
            core,
            state: Mutex::default(),
        }
    }

    /// Returns the node's exit code once it has been stopped, has left the cluster, or is no member.
    pub fn keep_running(&self) -> Option<i32> {
        loop {
            match self.run_once() {
                Ok(None) => return None,
                Ok(Some(status))
                    if status.success() || status.code() == Some(NoMember::EXIT_CODE.into()) =>
                {
                    return status.code();
                }
                Ok(Some(status)) => self.log(format!("the node ended with {status}").as_bytes()),
                Err(error) => self.log(format!("cannot run the node: {error:#}").as_bytes()),
            }
            std::thread::sleep(RESTART_DELAY);
        }
    }

    /// None if the machine is stopping, so that no process was started.
    fn run_once(&self) -> Result<Option<ExitStatus>> {
        let mut state = self.state.lock().unwrap();
        if state.is_stopping {
            return Ok(None);
        }
        if let Some(core) = self.core {
            // A process starts on the cores of the thread that started it.
            let mut only = CpuSet::new();
            only.set(core)?;
            sched_setaffinity(Pid::from_raw(0), &only)?;
        }
        // The path of this very build, which still works after an upgrade has replaced the file.
        let mut command = Command::new("/proc/self/exe");
        std::os::unix::process::CommandExt::arg0(&mut command, "cartwheel");
        let mut child = command
            .arg("node")
            .args(&self.flags)
            .stdin(Stdio::piped())
            .stderr(Stdio::piped())
            .spawn()?;
        let log = child.stderr.take().expect("it is piped");
        state.child = Some(child);
        drop(state);

        BufReader::new(log)
            .split(b'\n')
            .map_while(Result::ok)
            .for_each(|line| self.log(&line));
        let mut child = self
            .state
            .lock()
            .unwrap()
            .child
            .take()
            .expect("only this thread takes it");
        Ok(Some(child.wait()?))
    }

    /// Says which node a line is from, and keeps a line of JSON valid.
    fn log(&self, line: &[u8]) {
        let (prefix, rest) = match line.strip_prefix(b"{") {
            Some(fields) => (format!("{{\"from\":\"{}\",", self.name), fields),
            None => (format!("{}: ", self.name), line),
        };
        _ = io::stderr().write_all(&[prefix.as_bytes(), rest, b"\n"].concat());
    }

    /// The node stops gracefully when its input closes, as it also does if this process is killed.
    pub fn stop(&self) {
        let mut state = self.state.lock().unwrap();
        state.is_stopping = true;
        state.child.iter_mut().for_each(|child| child.stdin = None);
    }

    pub fn reload(&self) {
        if let Some(child) = &self.state.lock().unwrap().child {
            _ = kill(Pid::from_raw(child.id() as i32), Signal::SIGHUP);
        }
    }
}
