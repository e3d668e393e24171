//! Fetching the labels for a large cart's row, which was sent stripped and cannot be merged without them.
//!
//! A sync, a handoff and a read repair all just note what they were sent, in [`AwaitedRows`]. Labels are then
//! pulled from the sender a load at a time, under the pacer, and the row is merged in one step when the last has
//! come. So a replica never holds half of a write, and no message grows with the cart.

use std::collections::BTreeMap;

use cartwheel_causal::Row;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId};

use super::pending_request::{PeerGone, PendingRequest};
use crate::Time;
use crate::local::Local;
use crate::message::{Id, RepairMessage};
use crate::store::{Hold, LOAD_BYTES, LabelsLoad, LabelsWanted, LoadSize, StoreUnavailable};
use crate::timing::large_carts::KEEP_UNUSED_LABELS;

/// Further rows are not noted. Whoever sent them tries again, or leaves them to Merkle repair.
const MAX_AWAITED_ROWS: usize = 32;

/// The stripped rows that are waiting for labels, each with a node that has them.
#[derive(Default)]
pub(crate) struct AwaitedRows(BTreeMap<Key, AwaitedRow>);

struct AwaitedRow {
    holder: NodeId,
    row: Row,
}

impl AwaitedRows {
    pub fn contains(&self, key: &Key) -> bool {
        self.0.contains_key(key)
    }

    pub fn len(&self) -> usize {
        self.0.len()
    }

    /// Says whether it did: not if the key is awaited already, or too many are.
    pub fn note(&mut self, key: &Key, row: &Row, holder: NodeId) -> bool {
        let has_room = self.0.len() < MAX_AWAITED_ROWS && !self.contains(key);
        if has_room {
            self.0.insert(key.clone(), AwaitedRow { holder, row: row.clone() });
        }
        has_room
    }
}

/// The pulls that are under way, one for each awaited row.
#[derive(Default)]
pub(super) struct Pulls {
    under_way: BTreeMap<Key, Pull>,
    /// When each pull that was cut short ended.
    interrupted: BTreeMap<Key, Time>,
}

struct Pull {
    size: LoadSize,
    stage: Stage,
    hold: Hold,
}

enum Stage {
    /// For credit, or for the device.
    Waiting,
    Asking(PendingRequest),
    Storing(LabelsLoad),
}

enum Step {
    UnderWay,
    Merged,
    HolderGone,
}

impl Pulls {
    pub fn tick(&mut self, local: &mut Local) {
        for (key, _) in self.interrupted.extract_if(.., |_, ended| local.now - *ended >= KEEP_UNUSED_LABELS) {
            local.store.stop_awaiting_row(&key);
        }
        let mut keys = Vec::from_iter(local.awaited_rows.0.keys().cloned());
        // Whichever goes first takes the credit.
        local.rng.shuffle(&mut keys);
        keys.into_iter().for_each(|key| self.advance(local, key));
    }

    /// Goes on with those that no longer have to wait for the device.
    pub fn resume(&mut self, local: &mut Local) {
        let ready = self.under_way.iter().filter(|(_, pull)| pull.hold.is_ready());
        Vec::from_iter(ready.map(|(key, _)| key.clone()))
            .into_iter()
            .for_each(|key| self.advance(local, key));
    }

    pub fn pulled(&mut self, local: &mut Local, from: NodeId, id: Id, load: LabelsLoad) {
        for (key, pull) in &mut self.under_way {
            if let Stage::Asking(pending) = &mut pull.stage
                && pending.is_answered_by(from, id)
            {
                pending.answered(local);
                pull.size.received(&load.labels, &local.awaited_rows.0[key].row);
                local.counters.pulled_label_bytes += load.labels.label_bytes() as u64;
                local.pacer.spend(LoadSize::cost_of(&load.labels) as i64);
                pull.stage = Stage::Storing(load);
                let key = key.clone();
                return self.advance(local, key);
            }
        }
    }

    fn advance(&mut self, local: &mut Local, key: Key) {
        self.interrupted.remove(&key);
        let new = || Pull {
            size: LoadSize::default(),
            stage: Stage::Waiting,
            hold: Hold::new(Urgency::Background),
        };
        let Pull { size, stage, hold } = self.under_way.entry(key.clone()).or_insert_with(new);
        match local.attempt(hold, |local| stage.advance(local, &key, size)) {
            Err(StoreUnavailable) | Ok(Step::UnderWay) => return,
            Ok(Step::Merged) => local.store.stop_awaiting_row(&key),
            Ok(Step::HolderGone) => _ = self.interrupted.insert(key.clone(), local.now),
        }
        self.under_way.remove(&key);
        local.awaited_rows.0.remove(&key);
    }
}

impl Stage {
    fn advance(&mut self, local: &mut Local, key: &Key, size: &LoadSize) -> Result<Step, StoreUnavailable> {
        match self {
            Self::Waiting => {}
            Self::Asking(pending) => {
                return Ok(pending
                    .advance(local)
                    .map_or_else(|PeerGone| Step::HolderGone, |()| Step::UnderWay));
            }
            Self::Storing(load) => {
                local.store.keep_labels(key, &load.labels)?;
                // The holder's latest row covers the one that was sent. But a cart that is growing may never hold still
                // for that, so until then the one that was sent is tried.
                let row = load.row.as_ref().unwrap_or(&local.awaited_rows.0[key].row).clone();
                if local.store.has_labels_for(key, &row)? {
                    local.counters.rows_mended += u64::from(local.keep_bare(key, &row)?.changed);
                    return Ok(Step::Merged);
                }
                *self = Self::Waiting;
            }
        }
        if local.store.has_room() && local.pacer.has_credit() {
            let holder = local.awaited_rows.0[key].holder;
            let largest = local.links.largest_load(local.view.dc_of(holder));
            let usual =
                LoadSize::usual(&local.settings).min(if largest < LOAD_BYTES { largest } else { usize::MAX });
            let have = local.store.labels_not_needed(key)?;
            let wanted = LabelsWanted { key: key.clone(), fields: None, have, room: size.bytes(usual) };
            *self = Self::Asking(PendingRequest::send(local, holder, |id| RepairMessage::PullLabels {
                id,
                wanted,
            }));
        }
        Ok(Step::UnderWay)
    }
}

/// Deleting the labels that no row uses.
pub(super) struct Sweep(Hold);

impl Default for Sweep {
    fn default() -> Self {
        Self(Hold::new(Urgency::Background))
    }
}

impl Sweep {
    pub fn tick(&mut self, local: &mut Local) {
        if local.store.has_garbage() && local.pacer.has_credit() {
            let mut deleted = 0;
            // What is cold now is swept at a later tick.
            _ = local.attempt(&mut self.0, |local| local.store.sweep(&mut deleted));
            local.counters.labels_swept += deleted as u64;
            local.pacer.spend(super::pacer::cost::RELEASED * deleted as i64);
        }
    }
}
