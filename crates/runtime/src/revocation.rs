//! Deciding whether this node's own credential is revoked.
//!
//! A revoked node gets no gossip, only its peers' refusals, and a removed machine can send those too. So each carries the
//! operator's signed order. The peer may be the only one that has that, so the node passes it on before it stops.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_protocol::{Authority, Node};
use cartwheel_ring::{Member, NodeId, Order, SignedOrder};
use cartwheel_transport::{NodeKey, Notice, Peers, Revocation};
use foldhash::HashMap;
use tokio::time::Instant;

use crate::clock;
use crate::directory::Directory;

/// How long other witnesses have to show that a seed which refuses this node is itself revoked.
const LONE_SEED_PATIENCE: Duration = Duration::from_secs(15);
/// How long a node tries to tell others of its own removal. It owns nothing meanwhile.
const PASSING_ON: Duration = Duration::from_secs(3);

/// Given the number of a removal, may issue the node a credential that follows it.
pub type Readmit = Arc<dyn Fn(u64) -> Option<NodeKey> + Send + Sync>;

/// What a refusal must carry, besides the removal's number, for its receiver to have the whole order.
pub(crate) fn proof_of_removal(member: &Member) -> Vec<u8> {
    let order = member.orders.revocation.as_ref();
    let proof =
        order.and_then(|it| postcard::to_stdvec(&(it.order.generation, &it.signature)).ok());
    proof.unwrap_or_default()
}

fn order_in(notice: &Notice) -> Option<SignedOrder> {
    let (generation, signature) = postcard::from_bytes(&notice.proof).ok()?;
    let removal = Some(notice.revocation.until);
    let order = Order {
        generation,
        removal,
    };
    Some(SignedOrder { order, signature })
}

/// A genuine order to remove this node.
struct OwnRemoval {
    revocation: Revocation,
    /// Until the node has been given it.
    order: Option<SignedOrder>,
    stops_at: Instant,
}

/// Where a node's credential stands.
pub(crate) struct Standing {
    name: String,
    authority: Authority,
    readmit: Readmit,
    /// The highest removal that `readmit` has been asked about, or that the credential follows.
    considered: u64,
    /// The order that was last checked from each peer.
    checked: HashMap<String, SignedOrder>,
    removal: Option<OwnRemoval>,
    revocation: Option<Revocation>,
}

impl Standing {
    pub fn new(key: &NodeKey, readmit: Readmit, authority: Authority) -> Self {
        Self {
            name: key.credential.name.clone(),
            authority,
            readmit,
            considered: key.credential.issued.saturating_sub(1),
            checked: HashMap::default(),
            removal: None,
            revocation: None,
        }
    }

    /// Present for good, once the node has believed a refusal.
    pub fn revocation(&self) -> Option<Revocation> {
        self.revocation
    }

    pub fn review(&mut self, node: &mut Node, peers: &mut Peers, directory: &Directory) {
        if self.revocation.is_some() {
            return;
        }
        let listed = node.members().get(NodeId::of(&self.name));
        let told = peers.notices().map(|notice| notice.revocation.until);
        let removals = told.chain(listed.and_then(|me| me.revoked_until));
        if let Some(removal) = removals.max().filter(|it| *it > self.considered) {
            self.considered = removal;
            if let Some(key) = (self.readmit)(removal) {
                self.removal = None;
                return peers.replace_key(key);
            }
        }
        let notices = Vec::from_iter(peers.notices());
        if self.removal.is_none() {
            self.removal = notices.iter().find_map(|notice| self.check(notice));
        }
        if let Some(removal) = &mut self.removal {
            // A newcomer that listed itself as removed would take that for its predecessor's record, and join again.
            let order = removal.order.take_if(|_| node.is_founded());
            let is_moot = order.is_some_and(|it| node.obey(clock::now(), &self.name, it).is_err());
            // A member that takes the order can say so only by refusing this node.
            let (refusing, others) = members_refusing(&notices, node);
            let is_passed_on = notices.len() > 1 || (node.is_founded() && refusing == others);
            if is_moot || is_passed_on || Instant::now() >= removal.stops_at {
                self.revocation = Some(removal.revocation);
            }
        } else if self.authority.has_unsigned_orders
            && !notices.is_empty()
            && are_believed_unsigned(&notices, node, directory)
        {
            let revocations = notices.iter().map(|notice| notice.revocation);
            self.revocation = revocations.max_by_key(|revocation| revocation.until);
        }
    }

    fn check(&mut self, notice: &Notice) -> Option<OwnRemoval> {
        let order = order_in(notice)?;
        let last = self.checked.insert(notice.from.name.clone(), order.clone());
        let is_genuine =
            last.as_ref() != Some(&order) && self.authority.is_genuine(&self.name, &order);
        is_genuine.then(|| OwnRemoval {
            revocation: notice.revocation,
            order: Some(order),
            stops_at: Instant::now() + PASSING_ON,
        })
    }
}

/// How many of the other members refuse this node, and how many there are.
fn members_refusing(notices: &[&Notice], node: &Node) -> (usize, usize) {
    let is_member = |notice: &&&Notice| {
        let listed = node.members().get(NodeId::of(&notice.from.name));
        listed.is_some_and(|listed| !listed.phase.is_gone())
    };
    let others = node.members().present().filter(|(id, _)| *id != node.id());
    (notices.iter().filter(is_member).count(), others.count())
}

/// Seeds count too: most of the members that an old disk lists may have gone, and what a removed node saves is lost.
fn are_believed_unsigned(notices: &[&Notice], node: &Node, directory: &Directory) -> bool {
    let (refusing, others) = members_refusing(notices, node);
    if node.is_founded() && (2 * refusing > others || node.departure().is_some()) {
        return true;
    }
    let seeds = || {
        notices
            .iter()
            .filter(|it| directory.seeds.contains(it.addr))
    };
    seeds().count() > 1 || seeds().any(|notice| notice.since.elapsed() >= LONE_SEED_PATIENCE)
}
