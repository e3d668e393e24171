//! What the scripts of one command may use.

use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cartwheel_commands::{Edit, ListEdit, Step};
use rustix::time::{ClockId, clock_gettime};

use crate::check::{MAX_CHANGES, MAX_REQUEST_BYTES};

pub const MAX_SOURCE_BYTES: usize = 32 << 10;
const MAX_MEMORY_BYTES: usize = 16 << 20;
pub const MAX_RESULT_BYTES: usize = 2 << 20;
/// For tables within tables, in a result or in JSON.
pub const MAX_DEPTH: usize = 64;
/// Of the processor, so that a busy machine stops no script.
const MAX_TIME: Duration = Duration::from_millis(250);
/// After this a job begins no further command, so that it keeps neither its slot nor its key for long.
pub const JOB_TIME: Duration = Duration::from_millis(40);

pub struct Budget {
    pub timer: Timer,
    changes: AtomicUsize,
    bytes: AtomicUsize,
    /// What steps have copied from the key into its changes, which lie outside the interpreter.
    copied: AtomicUsize,
}

#[derive(Clone, Copy)]
pub struct Timer {
    began: Instant,
    used_before: Duration,
}

impl Budget {
    /// Call it on the thread that runs the scripts.
    pub fn new() -> Self {
        Self {
            timer: Timer {
                began: Instant::now(),
                used_before: time_of_thread(),
            },
            changes: AtomicUsize::new(0),
            bytes: AtomicUsize::new(0),
            copied: AtomicUsize::new(0),
        }
    }

    pub fn spend_on(&self, step: &Step) -> mlua::Result<()> {
        if step.changes() > 0 {
            self.changes.fetch_add(step.changes(), Relaxed);
            self.bytes.fetch_add(step.bytes(), Relaxed);
        }
        self.check()
    }

    /// A rotation writes the element that it answers with. Every other step that adds an element brings its own.
    pub fn spend_on_copy(&self, step: &Step, reply: &[u8]) -> mlua::Result<()> {
        if matches!(step, Step::Edit(Edit::List(ListEdit::Rotate { .. }))) {
            self.copied.fetch_add(reply.len(), Relaxed);
        }
        self.check()
    }

    /// What the interpreter may have. It would take 0 for no limit.
    pub fn memory(&self) -> usize {
        MAX_MEMORY_BYTES
            .saturating_sub(self.copied.load(Relaxed))
            .max(1)
    }

    /// Once it has failed it always does, so a script gains nothing by catching the error.
    pub fn check(&self) -> mlua::Result<()> {
        if self.changes.load(Relaxed) > MAX_CHANGES || self.bytes.load(Relaxed) > MAX_REQUEST_BYTES
        {
            return refuse(format!(
                "a script may make at most {MAX_CHANGES} changes, of {MAX_REQUEST_BYTES} bytes"
            ));
        }
        if self.copied.load(Relaxed) > MAX_MEMORY_BYTES {
            return refuse(format!(
                "a script may use at most {MAX_MEMORY_BYTES} bytes of memory"
            ));
        }
        self.timer.check()
    }
}

impl Timer {
    pub fn has_used(self, time: Duration) -> bool {
        self.began.elapsed() > time && time_of_thread() - self.used_before > time
    }

    pub fn check(self) -> mlua::Result<()> {
        match self.has_used(MAX_TIME) {
            true => refuse(format!("a script may run for at most {MAX_TIME:?}")),
            false => Ok(()),
        }
    }
}

pub fn refuse<T>(why: impl std::fmt::Display) -> mlua::Result<T> {
    Err(mlua::Error::runtime(why))
}

fn time_of_thread() -> Duration {
    Duration::try_from(clock_gettime(ClockId::ThreadCPUTime)).unwrap_or_default()
}
