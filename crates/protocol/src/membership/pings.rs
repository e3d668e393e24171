//! Asking after other members.

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::message::{GossipMessage, Greeting};
use crate::{Time, Traffic};

/// A ping or a pong names at most this many members that its sender cannot reach.
pub(crate) const MAX_UNREACHABLE_NAMED: usize = 16;

/// Pings a node that is in trouble, if it is due a ping.
pub(crate) fn check_on(local: &mut Local, node: NodeId) {
    if node != local.me && local.detector.take_ping(node, local.now) {
        ping(local, node);
    }
}

pub(crate) fn ping(local: &mut Local, node: NodeId) {
    let ping = GossipMessage::Ping(greeting(local, local.now, None));
    local.ask(node, Traffic::Gossip, ping);
}

/// The pong comes by stream too.
pub(crate) fn ping_by_stream(local: &mut Local, node: NodeId) {
    let greeting = greeting(local, local.now, None);
    local.ask(node, Traffic::Ordered, GossipMessage::Ping(greeting));
}

pub(crate) fn greeting(local: &mut Local, sent: Time, seed: Option<u32>) -> Greeting {
    let mut unreachable: Vec<_> = local.detector.unreachable(local.now).collect();
    local.rng.shuffle(&mut unreachable);
    unreachable.truncate(MAX_UNREACHABLE_NAMED);
    let sender = local.own_record();
    let (founded, expects_new_cluster) = (local.view.founded, local.settings.expects_new_cluster);
    Greeting {
        sender,
        members: local.view.digest(),
        ousted: local.view.ousted(),
        founded,
        expects_new_cluster,
        unreachable,
        sent,
        agreed: local.agreement.time,
        seed,
    }
}

/// Up to `count` other members, at random.
pub(crate) fn random_members(local: &mut Local, count: usize) -> Vec<NodeId> {
    let (present, mut chosen) = (local.view.present(), Vec::new());
    let available = present.len() - usize::from(local.view.is_present(local.me));
    while chosen.len() < count.min(available) {
        let node = present[local.rng.usize(..present.len())];
        if node != local.me && !chosen.contains(&node) {
            chosen.push(node);
        }
    }
    chosen
}
