//! Which members of this data center run, but let no client in. A node does so as it starts and as it stops.
//!
//! Such a node says so ahead of each pong. So a pong that comes with no such word shows that its ports are open.

mod opening;

use cartwheel_ring::NodeId;

use crate::local::Local;
use crate::message::GossipMessage;
use crate::{Map, Time, Traffic};

/// Whether clients should be sent to a node.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Ports {
    NotYetOpen,
    #[default]
    Open,
    Closing,
}

#[derive(Default)]
pub(crate) struct ClosedPorts {
    own: Ports,
    wait: Option<opening::Wait>,
    /// When each peer last said so.
    peers: Map<NodeId, Time>,
}

impl ClosedPorts {
    pub fn set_own(&mut self, local: &mut Local, ports: Ports) {
        self.own = ports;
        if ports == Ports::Closing {
            for peer in Vec::from_iter(local.dc_peers()) {
                self.tell(local, peer);
            }
        }
    }

    pub fn tell(&self, local: &mut Local, peer: NodeId) {
        if self.own != Ports::Open && is_near(local, peer) {
            local.send(peer, Traffic::Gossip, GossipMessage::PortsClosed);
        }
    }

    pub fn hear(&mut self, local: &Local, peer: NodeId) {
        self.peers.insert(peer, local.now);
        self.peers.retain(|it, _| is_near(local, *it));
    }

    pub fn note_pong(&mut self, peer: NodeId, pinged: Time) {
        if self.peers.get(&peer).is_some_and(|told| *told < pinged) {
            self.peers.remove(&peer);
        }
    }

    pub fn includes(&self, local: &Local, node: NodeId) -> bool {
        match node == local.me {
            true => self.own != Ports::Open,
            false => self.peers.contains_key(&node),
        }
    }
}

fn is_near(local: &Local, node: NodeId) -> bool {
    node != local.me && local.view.is_present(node) && local.view.dc_of(node) == local.dc
}
