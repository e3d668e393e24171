//! The budget for the requests and replies of authenticated clients.
//!
//! Every connection has a small allowance, so ordinary requests never wait. More comes from three pools, and
//! the order in which they may be waited for rules out deadlock:
//!
//! ```text
//! Common ──▶ Requests ──▶ Replies        whoever holds one waits only for those to its right
//! ```
//!
//! A request asks for all that it needs of a pool at once. One that needs more than the pool has gets the pool
//! to itself. A client that is slow with memory that others wait for is cut off: see `idle`.

use std::future::poll_fn;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::sync::{Arc, Mutex, OnceLock};
use std::task::{Context, Poll, Waker};

use bytes::Bytes;
use tokio::sync::Notify;

use super::fair_queue::{FairQueue, Source, Ticket};
use super::{Client, PoolReading, Rejection};

/// What a connection may hold without drawing on a pool. The limit on connections bounds these.
pub const ALLOWANCE_BYTES: usize = 32 << 10;

/// Spare memory is only for things of which so many would fit in the common pool.
const SPARE_SHARES: usize = 16;

/// A part of the budget.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    /// Half of it: deep pipelines, and whatever is of middling size while there is plenty of room.
    Common,
    /// A quarter: large requests, from their first byte until they are answered.
    Requests,
    /// A quarter: large replies, from before they are read until the client has taken them.
    Replies,
}

impl Pool {
    pub const ALL: [Self; 3] = [Self::Common, Self::Requests, Self::Replies];
}

/// The pools.
pub struct Budget {
    pools: [PoolState; Pool::ALL.len()],
    /// Tells those who wait to see whether there is spare memory again.
    second_chance: Notify,
}

struct PoolState {
    name: &'static str,
    capacity: usize,
    used: AtomicUsize,
    /// Since the last look, a connection that holds little was denied more.
    was_short: AtomicBool,
    queue: Mutex<FairQueue<Waker>>,
}

/// A place in a pool's queue, which is given up when dropped.
struct Waiter<'a> {
    pool: &'a PoolState,
    ticket: Ticket,
}

impl<'a> Waiter<'a> {
    fn new(pool: &'a PoolState, source: Source, first_number: &OnceLock<u64>, bytes: usize) -> Self {
        let ticket = pool.queue.lock().unwrap().join(
            source,
            first_number.get().copied(),
            bytes,
            Waker::noop().clone(),
        );
        _ = first_number.set(ticket.first_number);
        Self { pool, ticket }
    }

    fn poll_turn(&self, cx: &mut Context) -> Poll<()> {
        let mut queue = self.pool.queue.lock().unwrap();
        let is_next = queue.next().is_some_and(|(ticket, _)| *ticket == self.ticket);
        if is_next && self.pool.has_room_for(self.ticket.bytes) {
            queue.pass_turn(self.ticket);
            return Poll::Ready(());
        }
        queue.get_mut(self.ticket).expect("it leaves only when dropped").clone_from(cx.waker());
        Poll::Pending
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.pool.queue.lock().unwrap().leave(self.ticket);
        self.pool.wake_next();
    }
}

impl PoolState {
    fn new(name: &'static str, capacity: usize) -> Self {
        Self { name, capacity, used: 0.into(), was_short: false.into(), queue: Mutex::default() }
    }

    fn has_room_for(&self, bytes: usize) -> bool {
        let used = self.used.load(Relaxed);
        used == 0 || used.saturating_add(bytes) <= self.capacity
    }

    fn waiting(&self) -> usize {
        self.queue.lock().unwrap().len()
    }

    fn wake_next(&self) {
        if let Some((_, waker)) = self.queue.lock().unwrap().next() {
            waker.wake_by_ref();
        }
    }
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let common = PoolState::new("common", bytes / 2);
        let pools = [common, PoolState::new("requests", bytes / 4), PoolState::new("replies", bytes / 4)];
        Self { pools, second_chance: Notify::new() }
    }

    fn pool(&self, pool: Pool) -> &PoolState {
        &self.pools[pool as usize]
    }

    pub fn offer_spare_memory(&self) {
        self.second_chance.notify_waiters();
    }

    /// The pools that somebody has been short of since the last call.
    pub fn take_shortages(&self) -> Vec<Pool> {
        let take = |state: &PoolState| state.was_short.swap(false, Relaxed) || state.waiting() > 0;
        Pool::ALL.into_iter().filter(|pool| take(self.pool(*pool))).collect()
    }

    pub fn read(&self, pool: Pool) -> PoolReading {
        let state = self.pool(pool);
        PoolReading {
            name: state.name,
            capacity_bytes: state.capacity,
            used_bytes: state.used.load(Relaxed),
            waiting: state.waiting(),
        }
    }
}

/// Bytes that one connection has drawn from one pool. They are given back when it is dropped.
pub struct MemoryPermit {
    client: Arc<Client>,
    pool: Pool,
    bytes: usize,
}

impl MemoryPermit {
    /// No bytes yet, of the common pool.
    pub fn empty(client: &Arc<Client>) -> Self {
        Self { client: client.clone(), pool: Pool::Common, bytes: 0 }
    }

    /// Memory for one large thing, if the common pool has plenty.
    pub fn try_spare(client: &Arc<Client>, bytes: usize) -> Option<Self> {
        let mut permit = Self::empty(client);
        permit.try_grow_into_spare(bytes).then_some(permit)
    }

    /// Memory for one large thing: spare memory if there is some, and else the pool's, when its turn comes.
    pub async fn reserve(client: &Arc<Client>, pool: Pool, bytes: usize) -> Self {
        if let Some(permit) = Self::try_spare(client, bytes) {
            return permit;
        }
        let mut permit = Self { client: client.clone(), pool, bytes: 0 };
        let state = client.limits.budget.pool(pool);
        if state.waiting() > 0 || !state.has_room_for(bytes) {
            client.limits.count(Rejection::BuffersFull);
            // The pool may be taken for long by one huge thing after another, so what is of middling size
            // goes on trying for spare memory, and has those who are slow with that cut off.
            let budget = &client.limits.budget;
            let common = budget.pool(Pool::Common);
            let might_be_spare = bytes <= common.capacity / SPARE_SHARES;
            let waiter = Waiter::new(state, client.source(), &client.first_tickets[pool as usize], bytes);
            loop {
                tokio::select! {
                    biased;
                    () = poll_fn(|cx| waiter.poll_turn(cx)) => break,
                    () = budget.second_chance.notified(), if might_be_spare => {}
                }
                if let Some(permit) = Self::try_spare(client, bytes) {
                    return permit;
                }
                common.was_short.store(true, Relaxed);
            }
        }
        permit.resize(bytes);
        permit
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    pub fn pool(&self) -> Pool {
        self.pool
    }

    /// The most of the common pool that one connection may have. It is generous, since some clients send a
    /// whole pipeline before they read any of its replies.
    fn connection_limit(&self) -> usize {
        (self.state().capacity / 4).max(12 << 20)
    }

    /// Grows a common permit to `bytes`, for a pipeline of ordinary commands.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        let state = self.state();
        let capacity = state.capacity;
        if self.try_grow_within(bytes, capacity) {
            return true;
        }
        // A connection that has a good part of the pool is no reason to cut off another, or itself.
        if self.client.held(self.pool) < capacity / 16 {
            self.state().was_short.store(true, Relaxed);
        }
        self.client.limits.count(Rejection::BuffersFull);
        false
    }

    /// Grows a common permit to `bytes`, for one large thing. Those leave half of the pool to pipelines.
    pub fn try_grow_into_spare(&mut self, bytes: usize) -> bool {
        let capacity = self.state().capacity;
        bytes <= capacity / SPARE_SHARES && self.try_grow_within(bytes, capacity / 2)
    }

    fn try_grow_within(&mut self, bytes: usize, ceiling: usize) -> bool {
        debug_assert_eq!(self.pool, Pool::Common);
        let more = bytes.saturating_sub(self.bytes);
        let fits = self.state().used.load(Relaxed) + more <= ceiling
            && self.client.held(self.pool) + more <= self.connection_limit()
            && self.state().waiting() == 0;
        if fits {
            self.resize(self.bytes + more);
        }
        fits || more == 0
    }

    /// Records what is really held, whether or not there is room. An estimate was reserved first.
    pub fn resize(&mut self, bytes: usize) {
        if bytes == self.bytes {
            return;
        }
        let change = bytes.wrapping_sub(self.bytes);
        self.state().used.fetch_add(change, Relaxed);
        self.client.held[self.pool as usize].fetch_add(change, Relaxed);
        if bytes < self.bytes {
            self.state().wake_next();
        }
        self.bytes = bytes;
    }

    /// Bytes that count against the budget for as long as they live.
    pub fn cover(mut self, bytes: Bytes) -> Bytes {
        struct Covered {
            bytes: Bytes,
            _permit: MemoryPermit,
        }
        impl AsRef<[u8]> for Covered {
            fn as_ref(&self) -> &[u8] {
                &self.bytes
            }
        }
        self.resize(bytes.len());
        Bytes::from_owner(Covered { bytes, _permit: self })
    }

    fn state(&self) -> &PoolState {
        self.client.limits.budget.pool(self.pool)
    }
}

impl Drop for MemoryPermit {
    fn drop(&mut self) {
        self.resize(0);
    }
}

#[cfg(test)]
mod tests {
    use futures_util::FutureExt;

    use super::*;
    use crate::limits::connections::tests::{accept, limits};

    const MIB: usize = 1 << 20;

    #[test]
    fn waiters_are_served_in_turn_and_one_too_large_is_served_alone() {
        let limits = limits();
        let slot = accept(&limits, false);
        let reserve = |bytes| Box::pin(MemoryPermit::reserve(&slot.client, Pool::Replies, bytes));
        let mut holder = reserve(40 * MIB).now_or_never();
        let mut waiters = [1000, 40, 40, 40, 40].map(|mib| Some(reserve(mib * MIB)));
        assert!(waiters.iter_mut().flatten().all(|waiter| waiter.now_or_never().is_none()));
        assert_eq!(limits.budget.take_shortages(), [Pool::Replies]);
        waiters[1] = None;

        for expected in [0, 4, 2, 3] {
            drop(holder.take().expect("one is served at a time"));
            holder = waiters[expected].take().and_then(FutureExt::now_or_never);
            assert!(waiters.iter_mut().flatten().all(|waiter| waiter.now_or_never().is_none()));
        }
        drop(holder.unwrap());
        assert_eq!(limits.budget.read(Pool::Replies).used_bytes, 0);
        assert_eq!(limits.budget.take_shortages(), []);
    }

    #[test]
    fn one_of_middling_size_does_not_wait_for_large_ones_while_slow_clients_keep_the_spare_memory() {
        let limits = limits();
        let slots = [(); 3].map(|()| accept(&limits, false));
        let fill = |index: usize| {
            std::iter::from_fn(|| MemoryPermit::try_spare(&slots[index].client, MIB)).collect()
        };
        let spare: [Vec<_>; 2] = [0, 1].map(fill);
        let reserve = |bytes| Box::pin(MemoryPermit::reserve(&slots[2].client, Pool::Replies, bytes));
        let _large = [(); 2].map(|()| reserve(32 * MIB).now_or_never().unwrap());
        let mut middling = reserve(MIB);
        for _ in 0..2 {
            assert!((&mut middling).now_or_never().is_none());
            limits.budget.offer_spare_memory();
        }
        assert_eq!(limits.budget.take_shortages(), [Pool::Common, Pool::Replies]);
        drop(spare);
        assert_eq!(middling.now_or_never().map(|permit| permit.pool()), Some(Pool::Common));
    }

    #[test]
    fn large_things_leave_room_for_pipelines_and_no_connection_takes_it_all() {
        let limits = limits();
        let slots = [(); 6].map(|()| accept(&limits, false));
        let fill = |slot: &crate::limits::Slot| {
            std::iter::from_fn(|| MemoryPermit::try_spare(&slot.client, MIB)).collect::<Vec<_>>()
        };
        let large: Vec<_> = slots[..3].iter().map(fill).collect();
        assert_eq!(large.iter().map(Vec::len).collect::<Vec<_>>(), [32, 32, 0]);

        let mut pipelines = [3, 4, 5].map(|index| MemoryPermit::empty(&slots[index].client));
        assert!(pipelines[0].try_grow(32 * MIB) && pipelines[1].try_grow(32 * MIB));
        assert!(!pipelines[0].try_grow(33 * MIB));
        assert_eq!(limits.budget.take_shortages(), []);
        assert!(!pipelines[2].try_grow(1));
        assert_eq!(limits.budget.take_shortages(), [Pool::Common]);
    }
}
