//! The **recent** [idempotency records](crate::idempotency): those that have lately been settled, and that an owner may lack.
//!
//! That owner gets their dots by repair or as hints. If it also takes a retry while it cannot reach the others, it would count both.
//! So for as long as a client may retry, a record still goes with its row. It is only in memory, and nothing waits for it or counts on
//! it: a read that is not degraded is right without it.

use std::collections::{BTreeMap, VecDeque};

use cartwheel_causal::Row;
use cartwheel_ring::Key;

use super::{RecordList, Store};
use crate::idempotency::IdempotencyRecord;
use crate::timing::retries::RETRY_WINDOW;
use crate::{Map, Time};

/// Beyond this many, the oldest are forgotten early.
const MAX_RECENT: usize = 1 << 16;
/// The most that travel with a row.
pub(crate) const MAX_RECENT_CARRIED: usize = 256;
/// The most of one key that are kept, so that a hot cart takes neither all the room nor long to look through.
const MAX_OF_ONE_KEY: usize = 1024;
/// A record has a span for each line that its write made. One with more than this is not kept, or the other limits would bound nothing.
const MAX_SPANS: usize = 16;

#[derive(Default)]
pub(super) struct RecentRecords {
    /// By nameless key. Oldest first, and numbered as in `order`.
    by_key: Map<Key, VecDeque<(u64, IdempotencyRecord)>>,
    /// When each was added, by its number.
    order: BTreeMap<u64, (Time, Key)>,
    next: u64,
    /// As of the last beat.
    now: Time,
}

impl RecentRecords {
    pub fn add(&mut self, records: &[IdempotencyRecord]) {
        for record in records
            .iter()
            .filter(|it| it.allocation.spans.len() <= MAX_SPANS)
        {
            let of_key = self.by_key.entry(record.key.clone()).or_default();
            of_key.push_back((self.next, record.clone()));
            self.order.insert(self.next, (self.now, record.key.clone()));
            self.next += 1;
            if of_key.len() > MAX_OF_ONE_KEY {
                self.forget_oldest_of(&record.key);
            }
        }
        self.forget_old(self.now);
    }

    pub fn forget_old(&mut self, now: Time) {
        self.now = now;
        while let Some((_, (added, key))) = self.order.first_key_value()
            && (now - *added > RETRY_WINDOW || self.order.len() > MAX_RECENT)
        {
            self.forget_oldest_of(&key.clone());
        }
    }

    fn forget_oldest_of(&mut self, key: &Key) {
        if let Some(of_key) = self.by_key.get_mut(key)
            && let Some((number, _)) = of_key.pop_front()
        {
            self.order.remove(&number);
            if of_key.is_empty() {
                self.by_key.remove(key);
            }
        }
    }
}

impl Store {
    /// At `most` so many of a key's recent records, newest first, leaving out those whose dots `known` has seen.
    pub fn recent(&self, key: &Key, known: &Row, most: usize) -> RecordList {
        let by_key = &self.undelivered.recent.by_key;
        if by_key.is_empty() {
            return RecordList::default();
        }
        let all = by_key.get(&self.nameless(key)).into_iter().flatten().rev();
        let mut wanted = (all.map(|(_, record)| record)).filter(|it| !it.is_wholly_seen_by(known));
        RecordList {
            records: wanted.by_ref().take(most).cloned().collect(),
            is_partial: wanted.next().is_some(),
        }
    }

    /// These have come with a row, which this node may pass on in its turn.
    pub fn note_recent(&mut self, records: &[IdempotencyRecord]) {
        self.undelivered.recent.add(records);
    }

    pub fn recent_count(&self) -> usize {
        self.undelivered.recent.order.len()
    }
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Allocation, Lane, Span};
    use cartwheel_ring::Space;

    use super::*;
    use crate::idempotency::{IdempotencyId, KeyedRequest};

    #[test]
    fn the_record_of_a_write_of_very_many_lines_is_not_kept() {
        for (lines, kept) in [(1, 1), (16, 1), (17, 0), (1000, 0)] {
            let (start, end) = (0, 1);
            let spans = (1..=lines).map(|lane| Span {
                lane: Lane(lane),
                start,
                end,
            });
            let mut recent = RecentRecords::default();
            recent.add(&[IdempotencyRecord {
                key: Key::new(Space::Cart, b"k").unwrap(),
                request: KeyedRequest {
                    id: IdempotencyId([0; 16]),
                    fingerprint: Default::default(),
                },
                allocation: Allocation {
                    spans: spans.collect(),
                    ..Allocation::default()
                },
            }]);
            assert_eq!(recent.order.len(), kept, "{lines} lines");
        }
    }
}
