//! Who may run a script next.
//!
//! No credential may have all the slots, so another's script finds one free, or waits behind only a few.

use std::sync::Arc;

use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use crate::limits::{Credential, Lines};

const SLOTS: usize = 4;
const SLOTS_OF_A_CREDENTIAL: usize = 3;

pub struct Slots {
    lines: Lines<SLOTS_OF_A_CREDENTIAL>,
    free: Arc<Semaphore>,
}

impl Default for Slots {
    fn default() -> Self {
        Self {
            lines: Lines::default(),
            free: Arc::new(Semaphore::new(SLOTS)),
        }
    }
}

impl Slots {
    /// Keep it until the script ends, even if its client has gone.
    pub async fn take(&self, credential: Credential) -> [OwnedSemaphorePermit; 2] {
        let place = self.lines.take_places(credential, 1).await;
        let slot = self.free.clone().acquire_owned().await;
        [place, slot.expect("it is never closed")]
    }
}
