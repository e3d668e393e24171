//! Deciding whether this node's own credential is revoked.
//!
//! A revoked node gets no gossip, only its peers' refusals. But a node that is not yet
//! [informed](Node::is_informed) may be refused by a removed machine, which would thereby stop it.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_protocol::Node;
use cartwheel_ring::NodeId;
use cartwheel_transport::{NodeKey, Notice, Peers, Revocation};

use crate::directory::Directory;

/// How long other witnesses have to show that a seed which refuses this node is itself revoked.
const LONE_SEED_PATIENCE: Duration = Duration::from_secs(15);

/// Given the number of a removal, may issue the node a credential that follows it.
pub type Readmit = Arc<dyn Fn(u64) -> Option<NodeKey> + Send + Sync>;

/// Where a node's credential stands.
pub(crate) struct Standing {
    name: NodeId,
    readmit: Readmit,
    /// The highest removal that `readmit` has been asked about, or that the credential follows.
    considered: u64,
    revocation: Option<Revocation>,
}

impl Standing {
    pub fn new(key: &NodeKey, readmit: Readmit) -> Self {
        Self {
            name: NodeId::of(&key.credential.name),
            readmit,
            considered: key.credential.issued.saturating_sub(1),
            revocation: None,
        }
    }

    /// Present for good, once the node has believed a refusal.
    pub fn revocation(&self) -> Option<Revocation> {
        self.revocation
    }

    pub fn review(&mut self, node: &Node, peers: &mut Peers, directory: &Directory) {
        if self.revocation.is_some() {
            return;
        }
        let listed = node.members().get(self.name);
        let told = peers.notices().map(|notice| notice.revocation.until);
        let removals = told.chain(listed.and_then(|me| me.revoked_until));
        if let Some(removal) = removals.max().filter(|it| *it > self.considered) {
            self.considered = removal;
            if let Some(key) = (self.readmit)(removal) {
                return peers.replace_key(key);
            }
        }
        let notices = Vec::from_iter(peers.notices());
        if !notices.is_empty() && are_believed(&notices, node, directory) {
            let revocations = notices.iter().map(|notice| notice.revocation);
            self.revocation = revocations.max_by_key(|revocation| revocation.until);
        }
    }
}

fn are_believed(notices: &[&Notice], node: &Node, directory: &Directory) -> bool {
    let seeds = || {
        notices
            .iter()
            .filter(|it| directory.seeds.contains(it.addr))
    };
    let is_member = |notice: &&&Notice| {
        let listed = node.members().get(NodeId::of(&notice.from.name));
        listed.is_some_and(|listed| !listed.phase.is_gone())
    };
    let others = node.members().present().filter(|(id, _)| *id != node.id());
    node.is_informed()
        || seeds().count() > 1
        || seeds().any(|notice| notice.since.elapsed() >= LONE_SEED_PATIENCE)
        || (node.is_founded() && 2 * notices.iter().filter(is_member).count() > others.count())
}
