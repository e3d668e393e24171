//! The readers who wait while a key's copies are brought [level](Levelling).

use std::time::Duration;

use super::readers::{Party, Reader};
use super::{Desk, Progress, UnderWay};
use crate::local::Local;
use crate::serve::{Levelling, Reading};
use crate::time::millis;
use crate::timing::read::LEVELLING_PATIENCE;
use crate::{Map, Time};

/// This node fetches, and then gives. A ballot that was under way meanwhile may cost one more.
const MOST_WAITS: u8 = 3;
/// By then the links of a healed cut have all come back, and replayed what it lost.
const REPLAY: Duration = millis(50);

/// By the hashes of their keys.
#[derive(Default)]
pub(super) struct Levellings {
    waiting: Map<u64, Vec<Party>>,
    pub readers: usize,
    /// Those that have just failed, as they will while a disk is full.
    resting: Map<u64, Time>,
    /// When the last warm-up began that has had one ahead of the readers.
    last_ahead: Option<Time>,
}

impl Desk {
    pub(super) fn tick_levellings(&mut self, local: &mut Local) {
        let all = &mut self.levellings;
        all.resting.retain(|_, until| local.now < *until);
        if let Some((began, _)) = local.peers.warming_up()
            && local.now - began >= REPLAY
            && all.last_ahead.replace(began) != Some(began)
            && let rows = local.store.rows_with_many_recent_receipts()
            && !rows.is_empty()
        {
            let id = local.new_id();
            let levelling = Levelling::ahead(local.now, id, rows);
            (self.reads.going_on).push((id, UnderWay::Levelling(None, levelling.into())));
        }
    }

    /// Gives the party back, unless it is to wait.
    pub(super) fn level(
        &mut self,
        local: &mut Local,
        reading: &Reading,
        party: Party,
    ) -> Option<Party> {
        let (key, all) = (&party[0].key, &mut self.levellings);
        let legs = reading.legs(&local.turn());
        let Some((legs, needs_them)) =
            legs.filter(|_| !all.resting.contains_key(&key.table_hash()))
        else {
            return Some(party);
        };
        let waiting = all.waiting.entry(key.table_hash()).or_insert_with(|| {
            let id = local.new_id();
            let levelling = Levelling::new(local.now, id, legs);
            let request = UnderWay::Levelling(Some(key.table_hash()), levelling.into());
            self.reads.going_on.push((id, request));
            Vec::new()
        });
        let may_wait =
            |it: &Reader| it.waits < MOST_WAITS && !it.is_for_a_write() && !it.manner.is_hurried;
        if !(needs_them && party.iter().all(may_wait)) {
            return Some(party);
        }
        all.readers += party.len();
        waiting.push(party);
        None
    }

    /// If it fails, its readers do without.
    pub(super) fn go_on_levelling(
        &mut self,
        local: &mut Local,
        hash: Option<u64>,
        levelling: &mut Levelling,
    ) -> Progress {
        let Some(is_level) = levelling.advance(&mut local.turn(), &mut self.wake) else {
            return Progress::UnderWay;
        };
        let Some(hash) = hash else {
            return Progress::Done;
        };
        if !is_level {
            (self.levellings.resting).insert(hash, local.now + LEVELLING_PATIENCE);
        }
        let count = |it: &mut Reader| it.waits = if is_level { it.waits + 1 } else { MOST_WAITS };
        for party in self.levellings.waiting.remove(&hash).unwrap_or_default() {
            self.levellings.readers -= party.len();
            self.reads.rejoin(party, count);
        }
        Progress::Done
    }
}
