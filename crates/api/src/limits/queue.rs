//! Sharing the node's queue of requests among credentials.
//!
//! When that queue is full, requests line up for room in it, first come first served. Each credential has the same
//! number of places in that line, and the rest of its requests wait behind its own.

use std::collections::BTreeMap;
use std::sync::{Arc, Mutex};

use cartwheel_protocol::{Reply, Request};
use cartwheel_runtime::{Handle, Room, Stopped, clock};
use tokio::sync::Semaphore;

use super::{Client, Credential};

/// Also how many commands a pipeline gets to start when its turn comes.
const PLACES_IN_LINE: usize = 64;

/// The free places of each credential that has requests waiting.
#[derive(Default)]
pub struct Lines(Mutex<BTreeMap<Credential, Arc<Semaphore>>>);

impl Lines {
    /// Runs `wait` while it holds so many of the credential's places.
    async fn stand<T>(
        &self,
        credential: Credential,
        places: usize,
        wait: impl Future<Output = T>,
    ) -> T {
        let line = {
            let mut lines = self.0.lock().unwrap();
            lines.retain(|_, line| Arc::strong_count(line) > 1);
            lines
                .entry(credential)
                .or_insert_with(|| Semaphore::new(PLACES_IN_LINE).into())
                .clone()
        };
        let _places = line.acquire_many(places as u32).await;
        wait.await
    }
}

impl Client {
    /// Gives the node a request once there is room for it, and waits for the reply.
    pub async fn call(&self, handle: &Handle, request: Request) -> Result<Reply, Stopped> {
        let since = clock::now();
        let room = match handle.room() {
            Some(room) => room,
            None => Box::pin(self.wait_for_rooms(handle, 1))
                .await
                .pop()
                .ok_or(Stopped)?,
        };
        room.submit_as_of(since, request).await
    }

    /// Waits until the node has room for many of a pipeline's requests. There are none if the node has stopped.
    pub async fn rooms_for_pipeline<'a>(&self, handle: &'a Handle) -> Vec<Room<'a>> {
        self.wait_for_rooms(handle, PLACES_IN_LINE).await
    }

    async fn wait_for_rooms<'a>(&self, handle: &'a Handle, count: usize) -> Vec<Room<'a>> {
        self.limits
            .lines
            .stand(self.credential(), count, handle.rooms(count))
            .await
    }
}
