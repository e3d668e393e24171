//! Sharing the node's queue of requests among credentials.
//!
//! When that queue is full, requests line up for room in it, first come first served. Each credential has the same
//! number of places in that line, and the rest of its requests wait behind its own.

use std::collections::BTreeMap;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex};

use cartwheel_protocol::{Reply, Request};
use cartwheel_runtime::{Handle, Room, Stopped, clock};
use tokio::sync::{OwnedSemaphorePermit, Semaphore};

use super::{Client, Credential};

/// Also how many commands a pipeline gets to start when its turn comes.
pub(super) const PLACES_IN_LINE: usize = 64;

/// The free places of each credential that has requests waiting.
#[derive(Default)]
pub struct Lines<const PLACES: usize>(Mutex<BTreeMap<Credential, Arc<Semaphore>>>);

impl<const PLACES: usize> Lines<PLACES> {
    /// Waits for so many of the credential's places.
    pub async fn take_places(&self, credential: Credential, places: usize) -> OwnedSemaphorePermit {
        let line = {
            let mut lines = self.0.lock().unwrap();
            lines.retain(|_, line| Arc::strong_count(line) > 1);
            lines
                .entry(credential)
                .or_insert_with(|| Semaphore::new(PLACES).into())
                .clone()
        };
        let places = line.acquire_many_owned(places as u32).await;
        places.expect("it is never closed")
    }
}

impl Client {
    /// Gives the node a request once there is room for it, and waits for the reply.
    pub async fn call(&self, handle: &Handle, request: Request) -> Result<Reply, Stopped> {
        let since = clock::now();
        if matches!(request, Request::Write(_)) {
            self.writes_begun.fetch_add(1, Relaxed);
        }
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
        let lines = &self.limits.lines;
        let _places = lines.take_places(self.credential(), count).await;
        handle.rooms(count).await
    }
}
