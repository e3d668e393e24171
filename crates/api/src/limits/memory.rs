//! The budget for the requests and replies of authenticated clients.
//!
//! Every connection has a small allowance, so ordinary requests never wait. More comes from four pools, and
//! the order in which they may be waited for rules out deadlock:
//!
//! ```text
//! Common ──▶ Requests ──▶ Transactions ──▶ Replies        whoever holds one waits only for those to its right
//! ```
//!
//! A reply that is ready to be sent waits only for its client, so its memory does not count in that order.
//!
//! A request asks for all that it needs of a pool at once, and `pool` decides who is served. A client that is
//! slow with memory that others wait for is cut off: see `idle`.

mod overflow;
mod read_ahead;

use std::future::poll_fn;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::{Arc, Mutex, MutexGuard};
use std::task::{Context, Poll};

use bytes::Bytes;
use tokio::sync::Notify;

pub use self::overflow::NoRoom;
use self::overflow::Overflow;
pub use self::read_ahead::ReadAhead;
use super::pool::{Accounts, Ticket};
use super::{Client, Credential, PoolReading, Rejection};

/// What a connection may hold without waiting for a pool. It is counted all the same: see [`Client::count_buffers`].
pub const ALLOWANCE_BYTES: usize = 32 << 10;

/// For reading a cart of some 2,000 lines.
const MIDDLING_BYTES: usize = 192 << 10;

/// Spare memory is only for things of which so many would fit in the common pool.
const SPARE_SHARES: usize = 16;

/// A part of the budget.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Pool {
    /// Half of it: deep pipelines, and whatever is of middling size while there is plenty of room.
    Common,
    /// Three sixteenths: large requests, from their first byte until they are answered.
    Requests,
    /// A sixteenth: the replies that a transaction on several keys keeps while it reads and writes the others.
    Transactions,
    /// A quarter: large replies, from before they are read until the client has taken them.
    Replies,
}

impl Pool {
    pub const ALL: [Self; 4] = [
        Self::Common,
        Self::Requests,
        Self::Transactions,
        Self::Replies,
    ];
}

/// The pools.
pub struct Budget {
    pools: [Mutex<Accounts>; Pool::ALL.len()],
    /// Tells those who wait to see whether there is spare memory again.
    second_chance: Notify,
    /// What one connection may draw from the common pool, and also how much of its replies may wait for it.
    /// It is generous, since some clients send a whole pipeline before they read any of its replies.
    connection_bytes: usize,
    /// What all connections have [read ahead](ReadAhead) into memory.
    read_ahead_bytes: AtomicUsize,
    pub overflow: Overflow,
}

impl Budget {
    pub fn new(bytes: usize) -> Self {
        let pools = [bytes / 2, bytes / 16 * 3, bytes / 16, bytes / 4]
            .map(|capacity| Accounts::new(capacity).into());
        Self {
            pools,
            second_chance: Notify::new(),
            connection_bytes: (bytes / 8).max(12 << 20),
            read_ahead_bytes: AtomicUsize::new(0),
            overflow: Overflow::default(),
        }
    }

    fn pool(&self, pool: Pool) -> MutexGuard<'_, Accounts> {
        self.pools[pool as usize].lock().unwrap()
    }

    pub fn offer_spare_memory(&self) {
        self.second_chance.notify_waiters();
    }

    /// For each pool that somebody has been short of since the last call, the credential that holds most of it.
    pub fn take_shortages(&self) -> [Option<Credential>; Pool::ALL.len()] {
        Pool::ALL.map(|pool| self.pool(pool).take_shortage())
    }

    /// What the pools leave of the budget.
    pub fn free_bytes(&self) -> usize {
        let readings = Pool::ALL.map(|pool| self.read(pool));
        readings
            .iter()
            .map(|pool| pool.capacity_bytes.saturating_sub(pool.used_bytes))
            .sum()
    }

    pub fn read(&self, pool: Pool) -> PoolReading {
        let (name, pool) = (
            ["common", "requests", "transactions", "replies"][pool as usize],
            self.pool(pool),
        );
        PoolReading {
            name,
            capacity_bytes: pool.capacity,
            used_bytes: pool.used,
            waiting: pool.wakers.len(),
        }
    }
}

impl Client {
    /// Whether a connection that has so many bytes of replies to send may make another large one.
    pub fn has_room_for_replies(&self, unsent_bytes: usize) -> bool {
        unsent_bytes < self.limits.budget.connection_bytes
    }
}

/// A place in a pool's queue, which is given up when dropped.
struct Waiter<'a> {
    accounts: &'a Mutex<Accounts>,
    ticket: Ticket,
}

impl<'a> Waiter<'a> {
    fn new(client: &'a Client, pool: Pool, bytes: usize) -> Self {
        let (accounts, first) = (
            &client.limits.budget.pools[pool as usize],
            &client.first_tickets[pool as usize],
        );
        let ticket =
            accounts
                .lock()
                .unwrap()
                .join(client.credential(), first.get().copied(), bytes);
        _ = first.set(ticket.first_number);
        Self { accounts, ticket }
    }

    fn poll_turn(&self, cx: &mut Context) -> Poll<()> {
        let mut accounts = self.accounts.lock().unwrap();
        accounts.wakers.insert(self.ticket, cx.waker().clone());
        if accounts.try_serve(self.ticket) {
            Poll::Ready(())
        } else {
            Poll::Pending
        }
    }
}

impl Drop for Waiter<'_> {
    fn drop(&mut self) {
        self.accounts.lock().unwrap().leave(self.ticket);
    }
}

/// Bytes that one connection has drawn from one pool. They are given back when it is dropped.
pub struct MemoryPermit {
    client: Arc<Client>,
    /// The connection's credential when it drew the first of them.
    credential: Credential,
    pool: Pool,
    bytes: usize,
}

impl MemoryPermit {
    /// No bytes yet, of the common pool.
    pub fn empty(client: &Arc<Client>) -> Self {
        Self {
            client: client.clone(),
            credential: client.credential(),
            pool: Pool::Common,
            bytes: 0,
        }
    }

    /// Memory for one large thing, if the common pool has plenty.
    pub fn try_spare(client: &Arc<Client>, bytes: usize) -> Option<Self> {
        let mut permit = Self::empty(client);
        permit.try_grow_into_spare(bytes).then_some(permit)
    }

    /// The same for a command of a pipeline. One of middling size competes with ordinary ones as their equal: deep pipelines leave
    /// nothing spare, just when a connection can least afford to run such commands one at a time.
    pub fn try_in_pipeline(client: &Arc<Client>, bytes: usize) -> Option<Self> {
        if bytes > MIDDLING_BYTES {
            return Self::try_spare(client, bytes);
        }
        let mut permit = Self::empty(client);
        permit.try_grow_within(bytes, usize::MAX).then_some(permit)
    }

    /// Memory from this pool, if that takes no waiting.
    pub fn try_reserve(client: &Arc<Client>, pool: Pool, bytes: usize) -> Option<Self> {
        let accounts = client.limits.budget.pool(pool);
        let has_room = accounts.can_grant(client.credential(), bytes);
        drop(accounts);
        has_room.then(|| Self::take(client, pool, bytes))
    }

    /// Memory for one large thing: spare memory if there is some, and else the pool's, when its turn comes.
    pub async fn reserve(client: &Arc<Client>, pool: Pool, bytes: usize) -> Self {
        if let Some(permit) = Self::try_spare(client, bytes) {
            return permit;
        }
        let budget = &client.limits.budget;
        let waiter = Waiter::new(client, pool, bytes);
        if !budget.pool(pool).try_serve(waiter.ticket) {
            client.limits.count(Rejection::BuffersFull);
            // The pool may be taken for long by one huge thing after another, so what is of middling size
            // goes on trying for spare memory, and has those who are slow with that cut off.
            let might_be_spare = bytes <= budget.pool(Pool::Common).capacity / SPARE_SHARES;
            loop {
                tokio::select! {
                    biased;
                    () = poll_fn(|cx| waiter.poll_turn(cx)) => break,
                    () = budget.second_chance.notified(), if might_be_spare => {}
                }
                if let Some(permit) = Self::try_spare(client, bytes) {
                    return permit;
                }
                budget.pool(Pool::Common).was_short = true;
            }
        }
        Self::take(client, pool, bytes)
    }

    fn take(client: &Arc<Client>, pool: Pool, bytes: usize) -> Self {
        let mut permit = Self::empty(client);
        permit.pool = pool;
        permit.resize(bytes);
        permit
    }

    pub fn bytes(&self) -> usize {
        self.bytes
    }

    /// Grows a common permit to `bytes`, for a pipeline of ordinary commands.
    pub fn try_grow(&mut self, bytes: usize) -> bool {
        if self.try_grow_within(bytes, usize::MAX) {
            return true;
        }
        // A connection that has a good part of the pool is no reason to cut off another, or itself.
        let mut accounts = self.accounts();
        accounts.was_short |= self.client.held(self.pool) < accounts.capacity / 16;
        self.client.limits.count(Rejection::BuffersFull);
        false
    }

    /// Grows a common permit to `bytes`, for one large thing. Those leave half of the pool to pipelines.
    pub fn try_grow_into_spare(&mut self, bytes: usize) -> bool {
        let capacity = self.accounts().capacity;
        bytes <= capacity / SPARE_SHARES && self.try_grow_within(bytes, capacity / 2)
    }

    /// `ceiling` is for all that the credential holds of the pool.
    fn try_grow_within(&mut self, bytes: usize, ceiling: usize) -> bool {
        debug_assert_eq!(self.pool, Pool::Common);
        let (more, credential, accounts) = (
            bytes.saturating_sub(self.bytes),
            self.client.credential(),
            self.accounts(),
        );
        let fits = accounts.can_grant(credential, more)
            && accounts.held_by(credential) + more <= ceiling
            && self.client.held(self.pool) + more <= self.client.limits.budget.connection_bytes;
        drop(accounts);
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
        if self.bytes == 0 {
            self.credential = self.client.credential();
        }
        self.accounts().exchange(self.credential, self.bytes, bytes);
        self.client.held[self.pool as usize].fetch_add(bytes.wrapping_sub(self.bytes), Relaxed);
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
        Bytes::from_owner(Covered {
            bytes,
            _permit: self,
        })
    }

    fn accounts(&self) -> MutexGuard<'_, Accounts> {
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

    fn shortages(limits: &crate::limits::Limits) -> Vec<Pool> {
        let taken = limits.budget.take_shortages();
        Pool::ALL
            .into_iter()
            .filter(|pool| taken[*pool as usize].is_some())
            .collect()
    }

    #[test]
    fn waiters_are_served_in_turn_and_one_too_large_is_served_alone() {
        let limits = limits();
        let slot = accept(&limits, false);
        let reserve = |bytes| Box::pin(MemoryPermit::reserve(&slot.client, Pool::Replies, bytes));
        let mut holder = reserve(40 * MIB).now_or_never();
        let mut waiters = [1000, 40, 40, 40, 40].map(|mib| Some(reserve(mib * MIB)));
        assert!(
            waiters
                .iter_mut()
                .flatten()
                .all(|waiter| waiter.now_or_never().is_none())
        );
        assert_eq!(shortages(&limits), [Pool::Replies]);
        waiters[1] = None;

        for expected in [0, 4, 2, 3] {
            drop(holder.take().expect("one is served at a time"));
            holder = waiters[expected].take().and_then(FutureExt::now_or_never);
            assert!(
                waiters
                    .iter_mut()
                    .flatten()
                    .all(|waiter| waiter.now_or_never().is_none())
            );
        }
        drop(holder.unwrap());
        assert_eq!(limits.budget.read(Pool::Replies).used_bytes, 0);
        assert_eq!(shortages(&limits), []);
    }

    #[test]
    fn one_of_middling_size_does_not_wait_for_large_ones_while_slow_clients_keep_the_spare_memory()
    {
        let limits = limits();
        let slots = [(); 3].map(|()| accept(&limits, false));
        let fill = |index: usize| {
            std::iter::from_fn(|| MemoryPermit::try_spare(&slots[index].client, MIB)).collect()
        };
        let spare: [Vec<_>; 2] = [0, 1].map(fill);
        let reserve = |bytes| {
            Box::pin(MemoryPermit::reserve(
                &slots[2].client,
                Pool::Replies,
                bytes,
            ))
        };
        let _large = [(); 2].map(|()| reserve(28 * MIB).now_or_never().unwrap());
        let mut middling = reserve(MIB);
        for _ in 0..2 {
            assert!((&mut middling).now_or_never().is_none());
            limits.budget.offer_spare_memory();
        }
        assert_eq!(shortages(&limits), [Pool::Common, Pool::Replies]);
        drop(spare);
        assert_eq!(
            middling.now_or_never().map(|permit| permit.pool),
            Some(Pool::Common)
        );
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
        assert!(pipelines[0].try_grow(32 * MIB) && pipelines[1].try_grow(16 * MIB));
        assert!(!pipelines[0].try_grow(33 * MIB));
        assert_eq!(shortages(&limits), []);
        assert!(!pipelines[2].try_grow(1));
        assert_eq!(shortages(&limits), [Pool::Common]);
    }
}
