//! A roll call of this node's data center, for a client that asks where to send its requests.
//!
//! A client mostly asks because a node has just failed it. To wait until that node is found unreachable
//! would stall the client for seconds, while to leave a live one out only costs it a hop.

use std::time::Duration;

use cartwheel_ring::NodeId;

use crate::Time;
use crate::local::Local;
use crate::membership::ping;
use crate::time::millis;

/// Long enough for a lost ping to be followed by two probes.
const PATIENCE: Duration = millis(250);

#[derive(Debug, Clone, Copy)]
pub struct RollCall(Time);

impl RollCall {
    pub(crate) fn begin(local: &mut Local) -> Self {
        let due: Vec<_> = local
            .dc_peers()
            .filter(|node| !local.detector.is_awaited(*node))
            .collect();
        due.into_iter().for_each(|node| ping(local, node));
        Self(local.now)
    }

    pub(crate) fn present(self, local: &Local) -> Option<Vec<NodeId>> {
        let mut present = vec![local.me];
        for node in local.dc_peers() {
            let silence = local.detector.silence(node, local.now);
            if !local.detector.is_awaited(node) || silence < local.now - self.0 {
                present.push(node);
            } else if silence < PATIENCE {
                return None;
            }
        }
        Some(present)
    }
}
