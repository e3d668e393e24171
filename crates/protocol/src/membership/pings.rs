//! Asking after other members. Any role may, and the [budget](crate::budget) pays for it.

use cartwheel_ring::NodeId;

use crate::budget::Purpose;
use crate::health::Health;
use crate::local::Local;
use crate::message::{GossipMessage, Greeting, ReplicaRequest};
use crate::{Time, Traffic};

/// A ping or a pong names at most this many members that its sender cannot reach.
pub(crate) const MAX_UNREACHABLE_NAMED: usize = 16;

/// Asks after a node that is late with a request. A pong needs no disk, so it tells a slow fsync from a dead node
/// before a write is degraded for nothing.
///
/// A link that streams keep full may drop every datagram. So a peer that stays silent is also asked by stream.
pub(crate) fn probe(local: &mut Local, node: NodeId) {
    if local.detector.take_knock(node, local.now) {
        local.ask(node, Traffic::Ordered, ReplicaRequest::Knock);
    }
    check_on(local, node);
}

/// A request has begun that these nodes are to serve. It adds to their budgets, and asks after any that are in trouble.
pub(crate) fn watch(local: &mut Local, nodes: &[NodeId]) {
    for &node in nodes {
        if node != local.me {
            local.budget.earn(node, local.now);
            if local.health(node) != Health::Healthy && !local.is_cut_off(node) {
                check_on(local, node);
            }
        }
    }
}

/// Pings a node that is in trouble, if it is due a ping and the budget allows.
pub(crate) fn check_on(local: &mut Local, node: NodeId) {
    if node != local.me
        && local.detector.take_ping(node, local.now)
        && local.pay(node, Purpose::Ping)
    {
        ping(local, node);
    }
}

pub(crate) fn ping(local: &mut Local, node: NodeId) {
    let ping = GossipMessage::Ping(greeting(local, local.now, None));
    local.ask(node, Traffic::Gossip, ping);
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
