//! Sharing the node's queue of requests among credentials.
//!
//! When that queue is full, requests line up for room in it, first come first served. Each credential has the same
//! number of places in that line, and the rest of its requests wait behind its own.
//!
//! Nobody passes a request whose turn has come. So a connection that holds up its commands takes them out of the line.

use std::collections::BTreeMap;
use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, Weak};
use std::task::Waker;

use cartwheel_protocol::{Reply, Request};
use cartwheel_runtime::{Handle, Room, Stopped, clock};
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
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

/// One connection's waits, which can be broken off while their commands are not polled.
pub(super) struct Waits<T>(Mutex<Vec<Weak<Wait<T>>>>);

type Wait<T> = Mutex<Option<(BoxFuture<'static, T>, Waker)>>;

impl<T> Default for Waits<T> {
    fn default() -> Self {
        Self(Mutex::default())
    }
}

impl<T> Waits<T> {
    /// Calls `begin` again whenever the wait has been broken off.
    async fn wait(&self, begin: impl Fn() -> BoxFuture<'static, T>) -> T {
        let wait = Arc::new(Wait::default());
        self.add(&wait);
        poll_fn(|cx| {
            let mut wait = wait.lock().unwrap();
            let (future, waker) = wait.get_or_insert_with(|| (begin(), cx.waker().clone()));
            waker.clone_from(cx.waker());
            future.poll_unpin(cx)
        })
        .await
    }

    fn add(&self, wait: &Arc<Wait<T>>) {
        let mut all = self.0.lock().unwrap();
        if all.len() == all.capacity() {
            all.retain(|it| it.strong_count() > 0);
        }
        all.push(Arc::downgrade(wait));
    }

    fn break_off(&self) {
        for wait in self.0.lock().unwrap().iter().filter_map(Weak::upgrade) {
            let taken = wait.lock().unwrap().take();
            taken.into_iter().for_each(|(_, waker)| waker.wake());
        }
    }
}

impl Client {
    /// Call when its commands are not to be polled for a while. They line up again afterwards.
    pub fn step_out_of_line(&self) {
        self.waits.break_off();
    }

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
        let begin = || {
            let (limits, credential) = (self.limits.clone(), self.credential());
            let rooms = handle.reserve(count);
            let in_turn = async move {
                let _places = limits.lines.take_places(credential, count).await;
                rooms.await
            };
            in_turn.boxed()
        };
        handle.rooms(self.waits.wait(begin).await)
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_connection_that_is_not_polled_keeps_no_other_waiting_once_it_has_stepped_out() {
        let lines = Arc::new(Lines::<1>::default());
        let begin = || {
            let lines = lines.clone();
            async move { lines.take_places(Credential::ANYONE, 1).await }.boxed()
        };
        let (first, connections) = (begin().now_or_never(), [Waits::default(), Waits::default()]);
        let [mut looking, mut other] = connections.each_ref().map(|it| Box::pin(it.wait(begin)));
        assert!((&mut looking).now_or_never().is_none() && (&mut other).now_or_never().is_none());
        drop(first);
        assert!((&mut other).now_or_never().is_none());
        connections[0].break_off();
        assert!(other.now_or_never().is_some() && looking.now_or_never().is_some());
    }
}
