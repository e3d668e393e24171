//! Listing and counting the live keys of the whole cluster, for `SCAN`, `DBSIZE` and `GET /v1/carts`.
//!
//! A cursor is a [`Place`], so it means the same on every node. One call makes several requests to the node. The first
//! covers one partition, which in a large store is far more than enough. Each next one covers as many partitions as the
//! keys found so far suggest, so a nearly empty cluster takes few round trips.

use std::ops::Range;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use cartwheel_causal::KeyType;
use cartwheel_protocol::{List, Listed, ListedKey, Place, Read, Reply, Request};
use cartwheel_ring::{Key, Partition, Space};
use futures_util::{StreamExt, TryStreamExt, stream};

use crate::auth::Scope;
use crate::limits::{ReplyMemory, read_within_budget};
use crate::store::{self, Failure, Store};

/// A client that asks for more keys at once gets about this many.
pub const MAX_COUNT: usize = 1000;
/// A page ends once its names take this many bytes.
const ENOUGH_NAME_BYTES: usize = 64 << 10;
/// Each request covers at most this many times as many partitions as the one before.
const WIDENING: usize = 8;
/// A replica ends its answer after some thousand deleted keys. A page that is still short asks again so often.
const FURTHER_REQUESTS: usize = 3;
/// How many keys whose copies differ are read at once.
const READS_AT_ONCE: usize = 16;
/// There is no quorum for a moment whenever the ring changes, and stock clients give up a scan at its first error.
const PATIENCE: Duration = Duration::from_secs(10);
const RETRY_PAUSE: Duration = Duration::from_millis(50);
/// A count divides the partitions into this many ranges, and counts them at once.
const COUNTED_RANGES: u16 = 16;
/// The rest of a range is estimated once it has had this many pages, and so have the ranges on average.
const MAX_COUNTED_PAGES: usize = 128;
/// An estimate gives each range so many.
const ESTIMATED_PAGES: usize = 4;
/// A range may stop sooner if its pages have had more keys than this, for each page that it may have.
const KEYS_A_PAGE: usize = 64;

/// What all the ranges of one count have gone through. Keys that share a hash tag are all in one range.
#[derive(Default)]
struct Effort {
    /// For one range.
    most_pages: usize,
    keys: AtomicUsize,
    pages: AtomicUsize,
}

impl Effort {
    fn is_spent(&self) -> bool {
        let (keys, pages) = (self.keys.load(Relaxed), self.pages.load(Relaxed));
        self.is_enough(keys, pages, COUNTED_RANGES.into())
    }

    fn is_enough(&self, keys: usize, pages: usize, ranges: usize) -> bool {
        let most_pages = ranges * self.most_pages;
        keys >= most_pages * KEYS_A_PAGE || pages >= most_pages
    }
}

/// Some keys that exist, and where the next page begins.
pub struct Page<K = (Key, KeyType)> {
    pub keys: Vec<K>,
    /// `None` after the last page.
    pub next: Option<Place>,
    /// Some of the owners that answered were still catching up.
    pub degraded: bool,
}

impl<K> Page<K> {
    pub fn map<T>(self, change: impl Fn(K) -> T) -> Page<T> {
        Page {
            keys: self.keys.into_iter().map(change).collect(),
            next: self.next,
            degraded: self.degraded,
        }
    }
}

/// Lists the keys of one key space for one client.
pub struct Lister<'a, M> {
    pub store: &'a Store,
    pub memory: &'a M,
    pub space: Space,
    /// Other keys are passed over.
    pub scope: &'a Scope,
    /// Fail rather than give a degraded page.
    pub strict: bool,
}

impl<M: ReplyMemory + Sync> Lister<'_, M> {
    pub fn all_partitions(&self) -> Range<u16> {
        0..self.store.handle.cluster().partitions as u16
    }

    /// Finds about `count` keys in these partitions, from `cursor` on. A page may be empty and yet not the last.
    pub async fn page(
        &self,
        partitions: Range<u16>,
        cursor: Place,
        count: usize,
    ) -> Result<Page, Failure> {
        let Page {
            keys,
            next,
            degraded,
        } = self.unconfirmed(partitions, cursor, count, false).await?;
        let keys = stream::iter(keys)
            .map(|listed| self.confirm(listed, degraded))
            .buffered(READS_AT_ONCE);
        let keys: Vec<_> = keys.try_collect().await?;
        Ok(Page {
            keys: keys.into_iter().flatten().collect(),
            next,
            degraded,
        })
    }

    /// The same, with each key that is live on any owner that was heard, although another may have removed it.
    pub async fn unconfirmed(
        &self,
        partitions: Range<u16>,
        cursor: Place,
        count: usize,
        of_every_owner: bool,
    ) -> Result<Page<ListedKey>, Failure> {
        let (count, end) = (
            count.clamp(1, MAX_COUNT),
            Place::start_of(Partition(partitions.end)),
        );
        let start = cursor.max(Place::start_of(Partition(partitions.start)));
        let (mut from, mut width, mut listed) = (start, 1, Vec::<ListedKey>::new());
        let (mut full_requests_left, mut is_degraded) =
            (count.div_ceil(List::MAX_LIMIT) + FURTHER_REQUESTS, false);
        let name_bytes =
            |listed: &[ListedKey]| listed.iter().map(|it| it.key.name().len()).sum::<usize>();
        while from < end
            && full_requests_left > 0
            && listed.len() < count
            && name_bytes(&listed) < ENOUGH_NAME_BYTES
        {
            let (first, limit) = (
                from.partition().0,
                (count - listed.len()).min(List::MAX_LIMIT),
            );
            let until = Partition((first + width as u16).min(partitions.end));
            let list = List {
                space: self.space,
                from,
                until,
                limit,
                strict: self.strict,
                of_every_owner,
            };
            let Listed {
                keys,
                next,
                degraded,
            } = self.list(list).await?;
            is_degraded |= degraded;
            listed.extend(keys);
            from = next;
            if next < Place::start_of(until) {
                full_requests_left -= 1;
                width = usize::from(next.partition().0 - first) + 1;
            } else {
                let covered = usize::from(until.0 - start.partition().0);
                let wanted = count.saturating_sub(listed.len()).min(List::MAX_LIMIT);
                let likely_enough = (wanted * covered)
                    .checked_div(listed.len())
                    .unwrap_or(usize::MAX);
                width = likely_enough.clamp(1, (width * WIDENING).min(List::MAX_PARTITIONS.into()));
            }
        }
        listed.retain(|it| self.scope.has(&it.key));
        Ok(Page {
            keys: listed,
            next: (from < end).then_some(from),
            degraded: is_degraded,
        })
    }

    /// The number of keys. It is exact up to about 100,000, and beyond that estimated from as many.
    pub async fn count(&self) -> Result<u64, Failure> {
        self.count_within(MAX_COUNTED_PAGES).await
    }

    /// The same, exact up to about 4,000.
    pub async fn estimate(&self) -> Result<u64, Failure> {
        self.count_within(ESTIMATED_PAGES).await
    }

    async fn count_within(&self, most_pages: usize) -> Result<u64, Failure> {
        let partitions = self.all_partitions();
        let width = (partitions.end / COUNTED_RANGES).max(1);
        let effort = Effort {
            most_pages,
            ..Effort::default()
        };
        let counts = partitions
            .step_by(width.into())
            .map(|first| self.count_range(first..first + width, &effort));
        Ok(futures_util::future::try_join_all(counts)
            .await?
            .into_iter()
            .sum())
    }

    async fn count_range(&self, partitions: Range<u16>, effort: &Effort) -> Result<u64, Failure> {
        let [start, end] =
            [partitions.start, partitions.end].map(|it| Place::start_of(Partition(it)));
        let (mut keys, mut pages, mut cursor) = (0, 0, start);
        while !effort.is_enough(keys, pages, 1) || !effort.is_spent() {
            let page = self
                .page(partitions.clone(), cursor, List::MAX_LIMIT)
                .await?;
            (keys, pages) = (keys + page.keys.len(), pages + 1);
            effort.keys.fetch_add(page.keys.len(), Relaxed);
            effort.pages.fetch_add(1, Relaxed);
            let Some(next) = page.next else {
                return Ok(keys as u64);
            };
            cursor = next;
        }
        Ok((keys as f64 * (end.0 - start.0) as f64 / (cursor.0 - start.0) as f64) as u64)
    }

    async fn list(&self, list: List) -> Result<Listed, Failure> {
        with_patience(|| async move {
            match self
                .memory
                .client()
                .call(&self.store.handle, Request::List(list))
                .await
            {
                Ok(Reply::Listed(listed)) => Ok(listed),
                Ok(Reply::Refused(_)) => Err(Failure::CannotList),
                Ok(_) => unreachable!("a listing is answered or refused"),
                Err(_) => Err(Failure::ReadStopped),
            }
        })
        .await
    }

    /// Reads the key if its owners could not say for certain what it holds. `None` if it turns out not to exist.
    async fn confirm(
        &self,
        ListedKey { key, key_type }: ListedKey,
        is_degraded: bool,
    ) -> Result<Option<(Key, KeyType)>, Failure> {
        if let Some(key_type) = key_type {
            return Ok(Some((key, key_type)));
        }
        let read_type = || async {
            let read = Read {
                strict: !is_degraded,
                ..Read::of(key.clone())
            };
            let (outcome, _permit) =
                read_within_budget(&self.store.handle, self.memory, read, None).await;
            match store::found(outcome) {
                Err(Failure::Refused(_)) => Err(Failure::CannotList),
                found => Ok(found?.decoded.key_type()),
            }
        };
        Ok(Box::pin(with_patience(read_type))
            .await?
            .map(|key_type| (key, key_type)))
    }
}

async fn with_patience<T, F: Future<Output = Result<T, Failure>>>(
    attempt: impl Fn() -> F,
) -> Result<T, Failure> {
    let began = Instant::now();
    loop {
        match attempt().await {
            Err(Failure::CannotList) if began.elapsed() < PATIENCE => {}
            outcome => return outcome,
        }
        tokio::time::sleep(RETRY_PAUSE).await;
    }
}
