//! What the health checks tell a load balancer of a stop.
//!
//! One that finds a node down may cut its connections, and their clients then send again what was done. So a stopping node that has
//! a balancer answers its checks until those connections have ended, with 404: to HAProxy that means "send nothing new".

use std::sync::Mutex;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

/// A balancer checks more often than this.
const REMEMBERED_FOR: Duration = Duration::from_secs(60);

#[derive(Default)]
pub struct Checks {
    /// When a balancer last asked.
    latest: Mutex<Option<Instant>>,
    is_stopping: AtomicBool,
}

impl Checks {
    pub fn note_balancer(&self) {
        *self.latest.lock().unwrap() = Some(Instant::now());
    }

    pub fn has_a_balancer(&self) -> bool {
        (self.latest.lock().unwrap()).is_some_and(|it| it.elapsed() < REMEMBERED_FOR)
    }

    pub fn note_stop(&self) {
        self.is_stopping.store(true, Relaxed);
    }

    pub fn is_stopping(&self) -> bool {
        self.is_stopping.load(Relaxed)
    }
}
