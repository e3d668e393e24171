//! The marks that one node knows of.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cartwheel_causal::Row;
use cartwheel_ring::{KeyHash, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use crate::Time;

/// Beyond either of these, a further mark is on its whole partition. There is at most one such for each partition.
const MAX_KEYS_IN_PARTITION: usize = 256;
const MAX_BYTES: usize = 1 << 20;
/// A token with more runs and burials takes in this node's copy of the row, whose dots fill most of its gaps.
const MAX_TOKEN_RUNS: usize = 1024;
/// If there is no such copy in memory, or the token still has more than this, the mark goes without one.
const MAX_FILLED_RUNS: usize = 8 * MAX_TOKEN_RUNS;

/// A few members.
pub(crate) type Nodes = SmallVec<[NodeId; 3]>;

/// What a mark is on.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) struct Subject {
    pub partition: Partition,
    /// `None` for every key of the partition.
    pub key: Option<KeyHash>,
}

impl Subject {
    pub fn all_of(partition: Partition) -> Self {
        Self {
            partition,
            key: None,
        }
    }
}

/// That these fallbacks hold degraded writes.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Mark {
    pub subject: Subject,
    pub holders: Nodes,
    /// The dots of those writes, if they are known, and perhaps others. A read that has them all need not ask the holders.
    pub token: Option<Row>,
}

impl Mark {
    /// About what it takes in a message.
    pub fn bytes(&self) -> usize {
        let token_bytes =
            |token: &Row| 9 * token.actor_count() + 4 * token.run_count() + token.burial_bytes();
        20 + 9 * self.holders.len() + self.token.as_ref().map_or(0, token_bytes)
    }

    /// Whether a read that has found `row` may lack one of its writes.
    pub fn is_news_to(&self, row: &Row) -> bool {
        self.token.as_ref().is_none_or(|token| !row.covers(token))
    }
}

struct Entry {
    mark: Mark,
    last_set: Time,
}

#[derive(Default)]
pub(crate) struct Table {
    partitions: BTreeMap<Partition, BTreeMap<Option<KeyHash>, Entry>>,
    bytes: usize,
}

impl Table {
    pub fn len(&self) -> usize {
        self.partitions.values().map(BTreeMap::len).sum()
    }

    pub fn has_any_in(&self, partition: Partition) -> bool {
        self.partitions.contains_key(&partition)
    }

    pub fn partitions(&self) -> impl Iterator<Item = Partition> {
        self.partitions.keys().copied()
    }

    pub fn get(&self, subject: Subject) -> Option<&Mark> {
        let entry = self.partitions.get(&subject.partition)?.get(&subject.key)?;
        Some(&entry.mark)
    }

    pub fn in_partition(&self, partition: Partition) -> impl Iterator<Item = &Mark> {
        let entries = self.partitions.get(&partition).into_iter();
        entries.flat_map(BTreeMap::values).map(|entry| &entry.mark)
    }

    /// The marks that have not been set since `time`.
    pub fn set_before(&self, time: Time) -> impl Iterator<Item = &Mark> {
        let entries = self.partitions.values().flat_map(BTreeMap::values);
        entries
            .filter(move |it| it.last_set < time)
            .map(|it| &it.mark)
    }

    pub fn holders(&self) -> BTreeSet<NodeId> {
        let marks = self.partitions().flat_map(|it| self.in_partition(it));
        marks.flat_map(|mark| mark.holders.clone()).collect()
    }

    /// Joins a mark to those that are known, and says which one has taken it in.
    pub fn set(
        &mut self,
        mut mark: Mark,
        now: Time,
        own_row: impl FnOnce() -> Option<Arc<Row>>,
    ) -> Subject {
        let entries = self.partitions.entry(mark.subject.partition).or_default();
        let is_full = entries.len() >= MAX_KEYS_IN_PARTITION || self.bytes >= MAX_BYTES;
        if mark.subject.key.is_none() || (is_full && !entries.contains_key(&mark.subject.key)) {
            (mark.subject.key, mark.token) = (None, None);
        }
        if let Some(Entry { mark: known, .. }) = entries.remove(&mark.subject.key) {
            self.bytes -= known.bytes();
            let tokens = mark.token.zip(known.token);
            mark.token = tokens.map(|(new, known)| known.and_token(&new));
            mark.holders.extend(known.holders);
        }
        mark.holders.sort_unstable();
        mark.holders.dedup();
        let has_room = self.bytes < 2 * MAX_BYTES;
        mark.token = (mark.token.filter(|_| has_room)).and_then(|it| bounded(it, own_row));
        self.bytes += mark.bytes();
        let (subject, last_set) = (mark.subject, now);
        entries.insert(subject.key, Entry { mark, last_set });
        subject
    }

    /// Strikes holders off a partition's marks, given when each mark was last set. One that has none left is dropped.
    pub fn strike(&mut self, partition: Partition, is_struck: impl Fn(NodeId, Time) -> bool) {
        let Some(entries) = self.partitions.get_mut(&partition) else {
            return;
        };
        entries.retain(|_, Entry { mark, last_set }| {
            self.bytes -= mark.bytes();
            mark.holders.retain(|holder| !is_struck(*holder, *last_set));
            self.bytes += if mark.holders.is_empty() {
                0
            } else {
                mark.bytes()
            };
            !mark.holders.is_empty()
        });
        if entries.is_empty() {
            self.partitions.remove(&partition);
        }
    }
}

/// A hot key's token grows with its degraded writes. Without one, every read would ask every holder until the last had handed off.
fn bounded(token: Row, own_row: impl FnOnce() -> Option<Arc<Row>>) -> Option<Row> {
    let size = |row: &Row| row.run_count() + row.burial_count();
    if size(&token) <= MAX_TOKEN_RUNS {
        return Some(token);
    }
    Some(own_row()?.nameless_with(&token)).filter(|filled| size(filled) <= MAX_FILLED_RUNS)
}

#[cfg(test)]
mod tests {
    use cartwheel_causal::{Context, Lane, Span};

    use super::*;

    /// Each degraded edit is of another item, and its context has one dead dot.
    #[test]
    fn the_burials_in_a_token_are_bounded_and_count_towards_its_size() {
        let (mut table, now) = (Table::default(), Time::default());
        let (lane, start, end) = (Lane(1), 0, 1);
        let context = Context::of(&Row::killing([Span { lane, start, end }]));
        for item in 0..2 * MAX_TOKEN_RUNS {
            let mark = Mark {
                subject: Subject {
                    partition: Partition(0),
                    key: Some(KeyHash::default()),
                },
                holders: Nodes::from_iter([NodeId(1)]),
                token: Some(context.burying([&item.to_le_bytes()[..]].into_iter())),
            };
            let subject = table.set(mark, now, || None);
            let mark = table.get(subject).unwrap();
            let encoded = mark.token.as_ref().map_or(0, |it| it.encode().len());
            assert!(encoded <= mark.bytes() && mark.bytes() < 5 * MAX_TOKEN_RUNS);
        }
    }

    #[test]
    fn a_full_table_marks_whole_partitions_and_forgets_no_holder() {
        let (mut table, now) = (Table::default(), Time::default());
        for number in 0..200_000_u32 {
            let mut key = KeyHash::default();
            key[..4].copy_from_slice(&number.to_le_bytes());
            let subject = Subject {
                partition: Partition(number as u16 % 256),
                key: Some(key),
            };
            let holder = NodeId((number % 7).into());
            let mark = Mark {
                subject,
                holders: Nodes::from_iter([holder]),
                token: Some(Row::default()),
            };
            let taken = table.set(mark, now, || None);
            assert!(taken == subject || taken == Subject::all_of(subject.partition));
            assert!(table.get(taken).unwrap().holders.contains(&holder));
        }
        assert!(table.bytes < MAX_BYTES + 256 * 100, "{}", table.bytes);
        for partition in Vec::from_iter(table.partitions()) {
            table.strike(partition, |_, _| true);
        }
        assert!(table.len() == 0 && table.bytes == 0);
    }
}
