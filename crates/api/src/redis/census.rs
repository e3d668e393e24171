//! The number of keys, for `INFO`. No node knows it, so it is estimated from a small listing, and seldom.

use std::sync::Mutex;
use std::time::{Duration, Instant};

use crate::limits::ReplyMemory;
use crate::listing::Lister;

const REST: Duration = Duration::from_mins(1);
/// So that a monitor still gets the other figures in an outage.
const PATIENCE: Duration = Duration::from_secs(2);

#[derive(Default)]
pub struct Census(Mutex<Latest>);

#[derive(Default)]
struct Latest {
    began: Option<Instant>,
    keys: Option<u64>,
}

impl Census {
    /// The latest count that succeeded, if any has.
    pub async fn keys(&self, lister: &Lister<'_, impl ReplyMemory + Sync>) -> Option<u64> {
        if self.begin()
            && let Ok(Ok(keys)) = tokio::time::timeout(PATIENCE, lister.estimate()).await
        {
            self.0.lock().unwrap().keys = Some(keys);
        }
        self.0.lock().unwrap().keys
    }

    fn begin(&self) -> bool {
        let began = &mut self.0.lock().unwrap().began;
        let is_due = began.is_none_or(|it| it.elapsed() >= REST);
        if is_due {
            *began = Some(Instant::now());
        }
        is_due
    }
}
