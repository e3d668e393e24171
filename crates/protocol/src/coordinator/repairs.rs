//! Mending the replicas that a read found behind.
//!
//! Most are behind only by a write that is on its way, and on a hot key nearly every read finds that. So
//! a repair waits a moment, by when the receiver usually has nothing to write, and a key has at most one
//! waiting. This node's own copy is mended at once: as a cut heals, each read of a hot key brings a whole row until it is.

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_ring::{Key, NodeId};
use smallvec::SmallVec;

use crate::local::Local;
use crate::message::ReplicaRequest;
use crate::serve::Repair;
use crate::store::Parcel;
use crate::time::millis;
use crate::{Map, Time, Traffic};

const DELAY: Duration = millis(100);
/// A hot key is repaired by every coordinator, so the more there are, the longer each waits.
const DELAY_PER_MEMBER: Duration = millis(3);
/// Beyond either of these a repair is skipped, and left to the Merkle trees.
const MAX_WAITING: usize = 4096;
const MAX_WAITING_BYTES: usize = 16 << 20;

struct Waiting {
    due: Time,
    parcel: Parcel,
}

#[derive(Default)]
pub(super) struct ReadRepairs {
    due: VecDeque<Waiting>,
    behind: Map<Key, SmallVec<[NodeId; 2]>>,
    bytes: usize,
}

impl ReadRepairs {
    pub fn schedule(
        &mut self,
        local: &mut Local,
        Repair {
            parcel: merged,
            behind,
        }: Repair,
    ) {
        if behind.is_empty() || self.behind.contains_key(&merged.key) {
            return;
        }
        if self.due.len() >= MAX_WAITING || self.bytes >= MAX_WAITING_BYTES {
            local.counters.read_repairs_skipped += 1;
            return;
        }
        let (own, behind): (SmallVec<[_; 2]>, _) =
            behind.into_iter().partition(|it| *it == local.me);
        send(local, &merged, own);
        let partition = local.partition_of(&merged.key);
        let owners = local.view.ring().owners(partition);
        let has_holders = !local.peers.holders.of(partition).is_empty();
        let behind = match local.turn().is_being_pulled(&owners, has_holders) {
            true => SmallVec::new(),
            false => behind,
        };
        self.bytes += merged.bytes();
        self.behind.insert(merged.key.clone(), behind);
        let delay = DELAY.max(DELAY_PER_MEMBER * local.view.present().len() as u32);
        self.due.push_back(Waiting {
            due: local.now + delay,
            parcel: merged,
        });
    }

    pub fn send_due(&mut self, local: &mut Local) {
        while let Some(Waiting { parcel, .. }) =
            self.due.pop_front_if(|repair| repair.due <= local.now)
        {
            self.bytes -= parcel.bytes();
            send(
                local,
                &parcel,
                self.behind.remove(&parcel.key).unwrap_or_default(),
            );
        }
    }
}

fn send(local: &mut Local, parcel: &Parcel, behind: SmallVec<[NodeId; 2]>) {
    for node in behind {
        local.counters.read_repairs += 1;
        local.send(node, Traffic::Request, ReplicaRequest::Mend(parcel.clone()));
    }
}
