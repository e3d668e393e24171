//! The last step before a new owner votes: it relieves the [caretakers](crate::readiness::Caretaking) in its data center.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{NodeId, Partition};

use crate::Traffic;
use crate::local::Local;
use crate::message::RepairMessage;
use crate::steps::Steps;

/// So many fit in a datagram.
const PARTITIONS_PER_MESSAGE: usize = 256;

/// What is to be asked of each caretaker. A request may be lost, so each plan of catching up makes it again.
#[derive(Default)]
pub(super) struct Reliefs(BTreeMap<NodeId, BTreeSet<Partition>>);

impl Reliefs {
    pub fn want(&mut self, caretaker: NodeId, partition: Partition) {
        self.0.entry(caretaker).or_default().insert(partition);
    }

    pub fn send(&mut self, local: &mut Local) {
        for (caretaker, partitions) in std::mem::take(&mut self.0) {
            for some in Vec::from_iter(partitions).chunks(PARTITIONS_PER_MESSAGE) {
                let (members, steps) = (local.view.digest(), Steps::to(some));
                let request = RepairMessage::Relieve { members, steps };
                local.send(caretaker, Traffic::Gossip, request);
            }
        }
    }
}
