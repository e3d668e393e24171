//! What a node asks of whoever drives it.

use std::sync::Arc;

use cartwheel_disk::DiskError;
use cartwheel_ring::{Member, NodeId};

use crate::{Message, Reply, Ticket, Voucher};

#[derive(Debug)]
#[allow(
    clippy::large_enum_variant,
    reason = "a box would cost each message an allocation"
)]
pub enum Output {
    /// Never addressed to the node's own id. Drop it if the member has no known address.
    Send {
        to: Destination,
        traffic: Traffic,
        message: Message,
    },
    Reply {
        ticket: Ticket,
        reply: Reply,
    },
    /// The request gets no reply, as [`Node::abandon`](crate::Node::abandon) allowed.
    Abandoned(Ticket),
    /// A read failed, and the node has let go of its disk; it goes on coordinating. Forget the batch in
    /// flight, open the disk again, and call [`Node::replace_disk`](crate::Node::replace_disk).
    DiskFailed(DiskError),
    /// The node is part of a founded cluster. Remember that somewhere other than its disk, for
    /// [`Settings::expects_new_cluster`](crate::Settings::expects_new_cluster).
    Founded,
    /// The node has just founded a cluster, which so has no earlier release to go back to.
    NewCluster,
    /// A change of data centers has set W. Remember that somewhere other than the node's disk, for
    /// [`Settings::noted_w`](crate::Settings::noted_w).
    NoteW(crate::NotedW),
    /// Keep this in place of the last, for [`Settings::voucher`](crate::Settings::voucher), before acting on any later output or batch.
    Voucher(Option<Voucher>),
    /// The node has left or been removed, has handed everything over, and may exit.
    Left,
    /// The process may have been put back to a snapshot. Stop using keys and nonces that it may have used
    /// before, and call [`Node::reseed`](crate::Node::reseed) at once: the node does nothing until then.
    NeedsEntropy,
    /// Another process holds the node's name, and the node refuses everything. Start a new node on the same disk, with
    /// no clients and with [`Settings::is_executor`](crate::Settings::is_executor): it will hand over what the disk
    /// holds, under a name of its own, and have `Left`.
    Replaced,
    /// The disk said that the node had gone, but it is a copy from before the node joined again at this address.
    /// The node refuses everything. Start a new node on the same disk, with clients.
    Readmitted,
}

#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Destination {
    /// Its address is in [`Node::members`](crate::Node::members).
    Member(NodeId),
    /// One of the [seeds](crate::Settings::seeds). It may be the node's own address.
    Seed(usize),
    /// Whoever listens at this record's address, which is not the one that the member list has for the name.
    Process(Arc<Member>),
}

/// What a message is for, so that the transport can keep one kind from delaying another.
/// A reply travels as its request did, except that a short one needs no stream.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum Traffic {
    Gossip,
    Request,
    /// Too large for a datagram, or following something that is. It travels in order, on a stream.
    Ordered,
    /// The same for what is large enough to delay others, on a stream of its own.
    Bulk,
    Background,
}
