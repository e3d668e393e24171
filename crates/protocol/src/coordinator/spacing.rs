//! A busy key's ballots are **spaced** by the length of its row.
//!
//! Each ballot has the row compared, sent, decoded and rendered, however many readers share it. A row grows with the delay of its
//! edits. With this, ballots take the same share of an owner's time at any length.

use std::time::Duration;

use super::readers::{Apart, Reader};
use crate::time::millis;
use crate::{Map, Time};

/// A key is busy if so many readers share a ballot.
pub(super) const LEAST_READERS: usize = 4;
const GAP_PER_BYTE: Duration = Duration::from_nanos(400);
/// No shorter one is made, since a turn takes about as long.
const SHORTEST_GAP: Duration = Duration::from_micros(1500);
const LONGEST_GAP: Duration = millis(24);

/// By the hashes of the keys: when the next ballot may leave, and who waits for that. Times are on the clock that never runs slow.
#[derive(Default)]
pub(super) struct Spacing(Map<u64, (Time, Vec<Reader>)>);

impl Spacing {
    pub fn is_idle(&self) -> bool {
        self.0.is_empty()
    }

    /// A ballot has left for this reader's key, which is busy.
    pub fn note(&mut self, now: Time, reader: &Reader, row_bytes: usize) {
        let gap = GAP_PER_BYTE.saturating_mul(row_bytes.try_into().unwrap_or(u32::MAX));
        if gap >= SHORTEST_GAP {
            let next = (now + gap.min(LONGEST_GAP), Vec::new());
            self.0.entry(reader.key.table_hash()).or_insert(next);
        }
    }

    /// Gives the reader back, unless it is held. None is that has a write behind it, or has had a ballot already.
    pub fn admit(&mut self, reader: Reader) -> Option<Reader> {
        match self.0.get_mut(&reader.key.table_hash()) {
            Some((_, held)) if !reader.is_for_a_write() && reader.apart() == Apart::No => {
                held.push(reader);
                None
            }
            _ => Some(reader),
        }
    }

    /// Adds those whose time has come to `leaving`.
    pub fn release(&mut self, now: Time, leaving: &mut Vec<Reader>) {
        for (_, (_, mut held)) in self.0.extract_if(|_, (until, _)| now >= *until) {
            leaving.append(&mut held);
        }
    }
}
