//! Reserving memory for a read before it is made.
//!
//! Every read says how large a row it has memory for. Nearly all rows are small, and fit a connection's
//! allowance. The coordinator ends the read of a larger one at the first copy that it meets, and says how large
//! that was. The memory is then reserved, and the read made again.

use std::sync::Arc;
use std::sync::atomic::AtomicU64;
use std::sync::atomic::Ordering::Relaxed;

use cartwheel_protocol::{Found, Read, Reply, Request};
use cartwheel_ring::{Key, Space};
use cartwheel_runtime::{Handle, Stopped};
use futures_util::{StreamExt, stream};

use super::{Client, MemoryPermit, Pool};
use crate::store::{self, Failure};

/// Any read may find this much: a cart of some 300 ordinary lines.
pub const SMALL_ROW_BYTES: usize = 8 << 10;
/// While memory is plentiful, an object of unknown size is given room for this much.
const OBJECT_GUESS_BYTES: usize = 64 << 10;
/// The size that is first expected of each of many rows, and the most that they may have in all.
const GUESSED_ROW_BYTES: usize = 2 << 10;
const MOST_BYTES_TOGETHER: usize = 32 << 20;
/// Their memory is reserved already, and each further batch costs a round trip between data centers.
const READS_AT_ONCE: usize = 256;
const HINTS: usize = 4096;
/// A row that has been large counts as such until it is this short.
const SMALLEST_HINT: usize = SMALL_ROW_BYTES / 4 * 3;
const LARGEST_LASTING_HINT: usize = 48 << 10;
const READS_TO_FADE: usize = 4096;

/// A row is held encoded and decoded, and then as a reply.
pub const fn memory_to_read(row_bytes: usize) -> usize {
    row_bytes.saturating_mul(3)
}

/// With this room, the read of a busy row ends.
pub const fn with_room_to_grow(row_bytes: usize) -> usize {
    row_bytes + row_bytes / 8
}

/// The sizes of large rows that were read lately, so that a busy one is not read twice each time.
pub struct SizeHints(Box<[AtomicU64]>);

impl Default for SizeHints {
    fn default() -> Self {
        Self((0..HINTS).map(|_| AtomicU64::default()).collect())
    }
}

impl SizeHints {
    /// A hint is the upper half of the key's hash, and then a size.
    const SIZE: u64 = u32::MAX as u64;

    /// Whether a read of this key is likely to fit the allowance.
    pub fn expects_small(&self, key: &Key) -> bool {
        key.space() == Space::Cart && self.get(key).is_none()
    }

    pub fn get(&self, key: &Key) -> Option<usize> {
        self.stored(key).map(|it| it.max(SMALL_ROW_BYTES))
    }

    fn stored(&self, key: &Key) -> Option<usize> {
        let hint = self.slot(key).load(Relaxed);
        let size = (hint & Self::SIZE) as usize;
        (hint ^ key.table_hash() <= Self::SIZE && size > SMALLEST_HINT).then_some(size)
    }

    /// A busy row shrinks and grows by turns, so a hint that costs little falls slowly.
    pub fn set(&self, key: &Key, bytes: usize) {
        let hint = self.stored(key);
        let lasting = hint.filter(|it| *it <= LARGEST_LASTING_HINT);
        let bytes = bytes.max(lasting.map_or(0, |it| it - it / READS_TO_FADE));
        if bytes > SMALL_ROW_BYTES || hint.is_some() {
            self.slot(key).store(
                (key.table_hash() & !Self::SIZE) | Self::SIZE.min(bytes as u64),
                Relaxed,
            );
        }
    }

    fn slot(&self, key: &Key) -> &AtomicU64 {
        &self.0[key.table_hash() as usize % HINTS]
    }
}

/// Where a request gets the memory for a large reply.
pub trait ReplyMemory {
    fn client(&self) -> &Arc<Client>;

    /// Returns once all earlier replies are ready to be sent. Only then may the request hold the
    /// pool of replies: behind another that waits for the pool, it would hold it for ever.
    fn wait_until_first(&self) -> impl Future<Output = ()> + Send;

    /// Memory that no pool is waited for. `None` only once the request [is first](Self::wait_until_first).
    fn spare(&self, bytes: usize) -> impl Future<Output = Option<MemoryPermit>> + Send;

    /// The place of its reply among those of its connection.
    fn place(&self) -> u64;

    /// Whether its node is stopping, and has no time for it to begin a write.
    fn is_out_of_time(&self) -> bool {
        false
    }

    /// The caller must hold no other permit for a reply.
    fn reserve(&self, bytes: usize) -> impl Future<Output = MemoryPermit> + Send
    where
        Self: Sync,
    {
        self.reserve_in(Pool::Replies, bytes)
    }

    /// Spare memory if there is some, and otherwise the pool's.
    fn reserve_in(&self, pool: Pool, bytes: usize) -> impl Future<Output = MemoryPermit> + Send
    where
        Self: Sync,
    {
        async move {
            match self.spare(bytes).await {
                Some(permit) => permit,
                None => MemoryPermit::reserve(self.client(), pool, bytes).await,
            }
        }
    }
}

/// An HTTP connection has one request at a time.
impl ReplyMemory for Arc<Client> {
    fn client(&self) -> &Arc<Client> {
        self
    }

    async fn wait_until_first(&self) {}

    async fn spare(&self, bytes: usize) -> Option<MemoryPermit> {
        MemoryPermit::try_spare(self, bytes)
    }

    fn place(&self) -> u64 {
        0
    }
}

/// Makes a read, for which the caller has set aside the memory for a small row. `known_bytes` is the size that
/// an earlier attempt met. Keep the permit for as long as the reply, or anything made of it, is in memory.
pub async fn read_within_budget(
    handle: &Handle,
    memory: &(impl ReplyMemory + Sync),
    mut read: Read,
    mut known_bytes: Option<usize>,
) -> (Result<Reply, Stopped>, Option<MemoryPermit>) {
    let hints = &memory.client().limits.size_hints;
    known_bytes = known_bytes.or_else(|| hints.get(&read.key));
    loop {
        let mut permit = None;
        read.max_bytes = SMALL_ROW_BYTES;
        if let Some(bytes) = known_bytes {
            read.max_bytes = with_room_to_grow(bytes);
            permit = Some(Box::pin(memory.reserve(memory_to_read(read.max_bytes))).await);
        } else if read.key.space() == Space::Object {
            permit = MemoryPermit::try_spare(memory.client(), memory_to_read(OBJECT_GUESS_BYTES));
            read.max_bytes = if permit.is_some() {
                OBJECT_GUESS_BYTES
            } else {
                SMALL_ROW_BYTES
            };
        }
        let key = permit.as_ref().map(|_| read.key.clone());
        match memory
            .client()
            .call(handle, Request::Read(read.into()))
            .await
        {
            Ok(Reply::TooLarge { read: again, bytes }) => {
                read = *again;
                known_bytes = Some(bytes);
            }
            outcome => {
                if let (Ok(Reply::Found(found)), Some(key)) = (&outcome, key) {
                    hints.set(&key, found.bytes());
                }
                return (outcome, permit);
            }
        }
    }
}

/// One permit for rows of so many bytes in all. `None` if that is too many.
pub async fn reserve_together(
    memory: &(impl ReplyMemory + Sync),
    bytes: usize,
) -> Option<MemoryPermit> {
    match bytes <= MOST_BYTES_TOGETHER {
        true => Some(memory.reserve(memory_to_read(bytes)).await),
        false => None,
    }
}

/// Reads many carts. `None` if they are too large together. Each outcome is first given to `amend`.
///
/// A request may hold only one permit, so it reserves for all the rows together. If some turn out larger, it gives
/// that permit back, reserves more, and reads again.
pub async fn read_together(
    handle: &Handle,
    memory: &(impl ReplyMemory + Sync),
    mut reads: Vec<Read>,
    mut amend: impl FnMut(&Read, &mut Result<Reply, Stopped>),
) -> Result<Option<(Vec<Found>, MemoryPermit)>, Failure> {
    reads
        .iter_mut()
        .for_each(|read| read.max_bytes = GUESSED_ROW_BYTES);
    loop {
        let bytes = reads.iter().map(|read| read.max_bytes).sum();
        let Some(permit) = reserve_together(memory, bytes).await else {
            return Ok(None);
        };
        let calls = stream::iter(reads.clone())
            .map(|read| memory.client().call(handle, Request::Read(read.into())));
        let mut outcomes: Vec<_> = calls.buffered(READS_AT_ONCE).collect().await;
        (reads.iter().zip(&mut outcomes)).for_each(|(read, outcome)| amend(read, outcome));
        let mut found = Vec::new();
        for (read, outcome) in reads.iter_mut().zip(outcomes) {
            match outcome {
                Ok(Reply::TooLarge { bytes, .. }) => read.max_bytes = with_room_to_grow(bytes),
                outcome => found.push(store::found(outcome)?),
            }
        }
        if found.len() == reads.len() {
            return Ok(Some((found, permit)));
        }
    }
}

#[cfg(test)]
mod tests {
    use super::*;

    #[test]
    fn a_row_that_wavers_around_the_allowance_keeps_its_hint() {
        let (hints, key) = (SizeHints::default(), Key::new(Space::Cart, b"hot").unwrap());
        let after = |(reads, bytes)| {
            (0..reads).for_each(|_| hints.set(&key, bytes));
            hints.get(&key).unwrap_or(0)
        };
        let reads = [
            (1, 7000),
            (1, 9000),
            (100, 4000),
            (9000, 7000),
            (2000, 4000),
        ];
        assert_eq!(reads.map(after), [0, 9000, 8800, SMALL_ROW_BYTES, 0]);
        assert_eq!([(1, 1 << 20), (1, 4000)].map(after), [1 << 20, 0]);
    }
}
