//! A bound on the roll calls that requests for the slot map cause. PHP asks on every page.

use std::sync::Arc;
use std::time::{Duration, Instant};

use cartwheel_runtime::{Handle, Stopped};
use tokio::sync::Mutex;

use super::RedisAddress;
use super::cluster::{AddressOf, SlotMap};

/// A client mostly asks because a node has just failed it, so each of this many gets a roll call of its own.
const BURST: u32 = 8;
/// After those there is one in this time, and a client may be sent back to a dead node for as long.
const PAUSE: Duration = Duration::from_millis(250);

pub struct SharedMap(Mutex<Option<Latest>>, AddressOf);

struct Latest {
    map: Arc<SlotMap>,
    began: Instant,
    /// When the roll calls so far would have ended, if each had taken a [`PAUSE`].
    busy_until: Instant,
}

impl SharedMap {
    pub fn for_redis() -> Self {
        Self(Mutex::default(), |it| Some(RedisAddress::of(it)?.cluster))
    }

    pub fn for_http() -> Self {
        Self(Mutex::default(), |it| Some(it.http_addr.clone()))
    }

    pub async fn get(&self, handle: &Handle) -> Result<Arc<SlotMap>, Stopped> {
        let (asked, mut latest) = (Instant::now(), self.0.lock().await);
        let busy_until = match &*latest {
            Some(it) if it.began >= asked || it.busy_until >= asked + BURST * PAUSE => {
                return Ok(it.map.clone());
            }
            Some(it) => asked.max(it.busy_until),
            None => asked,
        };
        let (began, map) = (
            Instant::now(),
            Arc::new(SlotMap::draw(handle, self.1).await?),
        );
        *latest = Some(Latest {
            map: map.clone(),
            began,
            busy_until: busy_until + PAUSE,
        });
        Ok(map)
    }
}
