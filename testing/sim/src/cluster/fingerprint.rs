//! One hash of all that can be observed of a run: messages, disk batches, answers and counters.

use std::hash::{Hash, Hasher};

use cartwheel_disk::{Batch, Edit};
use cartwheel_protocol::{Time, Traffic};
use xxhash_rust::xxh3::{Xxh3Default, xxh3_64, xxh3_64_with_seed};

use super::{Cluster, Host};

/// The hash of the messages and the batches so far.
#[derive(Default)]
pub(super) struct Fingerprint(u64);

impl Fingerprint {
    pub fn add_message(&mut self, now: Time, from: Host, to: Host, traffic: Traffic, bytes: &[u8]) {
        let route = (from as u64) << 44 | (to as u64) << 24 | traffic as u64;
        self.0 = xxh3_64_with_seed(bytes, self.0 ^ now.as_micros() ^ route.rotate_left(8));
    }

    pub fn add_batch(&mut self, now: Time, host: Host, batch: &Batch) {
        let hash_of = |edit: &Edit| match edit {
            Edit::Put { key, value } => xxh3_64_with_seed(value, xxh3_64(key)),
            Edit::Delete { key } => xxh3_64_with_seed(key, 1),
            Edit::DeleteRange { from, until } => xxh3_64_with_seed(until, !xxh3_64(from)),
        };
        // A sum, because a node may list its edits in the order of a hash table, which differs from run to run.
        let edits = batch
            .edits
            .iter()
            .map(hash_of)
            .fold(host as u64, u64::wrapping_add);
        self.0 = xxh3_64_with_seed(&edits.to_le_bytes(), self.0 ^ now.as_micros());
    }
}

impl Cluster {
    /// Equal for two runs only if they were the same run. Renaming or reordering counters does not change it.
    pub fn fingerprint(&self) -> u64 {
        let mut hasher = Xxh3Default::new();
        self.fingerprint.0.hash(&mut hasher);
        for operation in &self.history.operations {
            format!(
                "{} {:?} {:?}",
                operation.end, operation.outcome, operation.reported
            )
            .hash(&mut hasher);
        }
        let mut counts: Vec<u64> = self.counters().iter().map(|(_, times)| times).collect();
        counts.retain(|times| *times > 0);
        counts.sort_unstable();
        counts.hash(&mut hasher);
        hasher.finish()
    }
}
