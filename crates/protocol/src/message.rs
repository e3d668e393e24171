//! What nodes say to each other.
//!
//! Messages are postcard-encoded, so fields and variants are known by their order. Any change needs a new
//! [`WIRE_VERSION`].

mod list;

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Dots, Timestamp};
use cartwheel_channel::Packet;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, Member, NodeId, Partition};
use serde::{Deserialize, Serialize};

pub(crate) use self::list::{KeysHeld, ListRequest, ListResponse, LiveKey};

use crate::Time;
use crate::expiry::DiskNews;
use crate::identity::Envelope;
use crate::leases::LeaseMessage;
use crate::message_kinds::message_kinds;
use crate::pairs::Pairing;
use crate::readiness::{PartitionState, PreviousOwners};
use crate::serve::{CopyNews, Item, Reply, Request, ToReplica, Word};
use crate::steps::Steps;
use crate::store::{Commit, Digest, Lens, Parcel, Print};

pub const WIRE_VERSION: u8 = 14;
/// The oldest [`WIRE_VERSION`] that this build speaks, as it does until an upgrade is finished. It must be that of
/// the release before: see "Changing a message or a stored form" in `CONTRIBUTING.md`.
pub const OLDEST_PEER_VERSION: u8 = 13;

#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Message {
    pub(crate) envelope: Envelope,
    pub(crate) body: Body,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
#[error("these bytes are not a message of wire version {WIRE_VERSION}")]
pub struct NotAMessage;

impl Message {
    /// The envelope is filled in as the message leaves the node.
    pub(crate) fn new(body: impl Into<Body>) -> Self {
        Self {
            envelope: Envelope::default(),
            body: body.into(),
        }
    }

    /// Appends the message to `out`.
    pub fn encode(&self, out: &mut Vec<u8>) {
        postcard::to_io(self, out).expect("every message can be written to memory");
    }

    pub fn decode(bytes: &[u8]) -> Result<Self, NotAMessage> {
        match postcard::take_from_bytes(bytes) {
            Ok((message, [])) => Ok(message),
            _ => Err(NotAMessage),
        }
    }

    /// Who the message says that it is from, if it says.
    pub(crate) fn claimed_sender(&self) -> Option<NodeId> {
        match &self.body {
            Body::Gossip(
                GossipMessage::Ping(Greeting { sender, .. })
                | GossipMessage::Pong(Greeting { sender, .. }, _)
                | GossipMessage::Question { sender, .. }
                | GossipMessage::Testimony(Testimony { sender, .. }),
            )
            | Body::Wake(WakeMessage::Check { sender, .. }) => Some(sender.id()),
            _ => None,
        }
    }
}

message_kinds! {
    match body {
        Body::Gossip(GossipMessage::Ping(_)) => Ping: "ping",
        Body::Gossip(GossipMessage::Pong(..)) => Pong: "pong",
        Body::Gossip(GossipMessage::Buckets(_)) => Buckets: "buckets",
        Body::Gossip(GossipMessage::Records { .. }) => Records: "records",
        Body::Gossip(GossipMessage::Question { .. }) => Question: "question",
        Body::Gossip(GossipMessage::Testimony(_)) => Testimony: "testimony",
        Body::Gossip(GossipMessage::Ready(_)) => Ready: "ready",
        Body::Gossip(GossipMessage::PortsClosed) => PortsClosed: "ports closed",
        Body::Wake(WakeMessage::Check { .. }) => Check: "check",
        Body::Wake(WakeMessage::Checked { .. }) => Checked: "checked",
        Body::Wake(WakeMessage::Refused) => Refused: "refused",
        Body::Lease(LeaseMessage::Ask(_)) => AskForLease: "ask for lease",
        Body::Lease(LeaseMessage::Grant { .. }) => GrantLease: "grant lease",
        Body::Lease(LeaseMessage::Check { .. }) => CheckWrites: "check writes",
        Body::Lease(LeaseMessage::Has { .. }) => HasWrites: "has writes",
        Body::Lease(LeaseMessage::AskTime { .. }) => AskTime: "ask time",
        Body::Lease(LeaseMessage::Time { .. }) => Time: "time",
        Body::Channel(_) => Channel: "channel",
        Body::Serve(Item::Request(_, Request::Number(_) | Request::NumberInTurn(_))) => Number: "number",
        Body::Serve(Item::Request(_, Request::Save(_) | Request::SaveInTurn(_))) => Save: "save",
        Body::Serve(Item::Request(_, Request::Roll)) => Roll: "roll",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Ship(_) | ToReplica::Store(_)))) => Store: "store",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Ask(_) | ToReplica::Question(_)))) => Ask: "ask",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::List(_)))) => List: "list",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Receipts(..)))) => AskForReceipts: "ask for receipts",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Share { .. }))) => Share: "share",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Sync))) => Sync: "sync",
        Body::Serve(Item::Request(_, Request::Replica(ToReplica::Fence(_)))) => Fence: "fence",
        Body::Serve(Item::Reply(_, Reply::Fenced(_))) => Fenced: "fenced",
        Body::Serve(Item::Reply(_, Reply::Offer(_))) => Dots: "dots",
        Body::Serve(Item::Reply(_, Reply::Done(_))) => Done: "done",
        Body::Serve(Item::Reply(_, Reply::Copy(CopyNews::Merged(_)) | Reply::Word(Word { news: CopyNews::Merged(_), .. }))) => Merged: "merged",
        Body::Serve(Item::Reply(_, Reply::Copy(CopyNews::Stored(_)) | Reply::Word(Word { news: CopyNews::Stored(_), .. }))) => Stored: "stored",
        Body::Serve(Item::Reply(_, Reply::Copy(CopyNews::Announced) | Reply::Word(Word { news: CopyNews::Announced, .. }))) => Announced: "announced",
        Body::Serve(Item::Reply(_, Reply::Answer { .. } | Reply::Answers(_))) => Answer: "answer",
        Body::Serve(Item::Reply(_, Reply::Listed(..))) => Listed: "listed",
        Body::Serve(Item::Reply(_, Reply::Receipts(_))) => Receipts: "receipts",
        Body::Serve(Item::Reply(_, Reply::Shared(_))) => Shared: "shared",
        Body::Serve(Item::Reply(_, Reply::Synced)) => Synced: "synced",
        Body::Serve(Item::Reply(_, Reply::Present { .. })) => Present: "present",
        Body::Serve(Item::Reply(_, Reply::Unable | Reply::Stranded { .. } | Reply::Copy(CopyNews::Unable | CopyNews::Rejected) | Reply::Word(Word { news: CopyNews::Unable | CopyNews::Rejected, .. }))) => Unable: "unable",
        Body::Serve(Item::Crowded(_)) => Crowded: "crowded",
        Body::Serve(Item::Request(_, Request::Proxy(_))) => Proxy: "proxy",
        Body::Serve(Item::Reply(_, Reply::Relayed(_))) => Relayed: "relayed",
        Body::Serve(Item::Decline(..)) => Decline: "decline",
        Body::Serve(Item::Pass(..)) => Pass: "pass",
        Body::Serve(Item::Quorums(_)) => Quorums: "quorums",
        Body::Serve(Item::HandOver(..) | Item::AreAddsAnswered(..) | Item::ShowState) => HandOver: "hand over",
        Body::Serve(Item::HandedOver(_) | Item::AddsAnswered(..)) => HandedOver: "handed over",
        Body::Serve(Item::Reply(_, Reply::Again(_) | Reply::NotTheKeeper | Reply::Large(_) | Reply::Referred(_) | Reply::Moved(_) | Reply::TooLate | Reply::Copy(CopyNews::Moved(_) | CopyNews::TooLate) | Reply::Word(Word { news: CopyNews::Moved(_) | CopyNews::TooLate, .. }))) => Again: "again",
        Body::Serve(Item::Request(_, Request::Sift { .. }) | Item::Found(..) | Item::Earlier(..)) => Sift: "sift",
        Body::Serve(Item::Reply(_, Reply::Sifted(_))) => Sifted: "sifted",
        Body::Serve(Item::Free(..)) => Free: "free",
        Body::Serve(Item::Freed(_)) => Freed: "freed",
        Body::Serve(Item::Alarm(..)) => Alarm: "alarm",
        Body::Serve(Item::Unfollow(_)) => Unfollow: "unfollow",
        Body::Serve(Item::WhichAreRestless(..) | Item::Restless(_)) => Restless: "restless",
        Body::Serve(Item::Reverted(_)) => Reverted: "reverted",
        Body::Request(ReplicaRequest::Mend(_)) => Mend: "mend",
        Body::Request(ReplicaRequest::Backfill(..)) => Backfill: "backfill",
        Body::Background(RepairMessage::Glance { .. }) => Glance: "glance",
        Body::Background(RepairMessage::Borrow { .. }) => Borrow: "borrow",
        Body::Background(RepairMessage::Lend { .. }) => Lend: "lend",
        Body::Background(RepairMessage::Compare { .. }) => Compare: "compare",
        Body::Background(RepairMessage::Compared { .. }) => Compared: "compared",
        Body::Background(RepairMessage::Relieve { .. }) => Relieve: "relieve",
        Body::Background(RepairMessage::Relieved { .. }) => Relieved: "relieved",
    }
}

/// Pairs a reply with its request. It is drawn from entropy that no snapshot holds, so a reply meant for
/// an earlier run, or for a past that was lost, matches nothing.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Id(#[serde(with = "postcard::fixint::le")] pub u64);

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Body {
    Gossip(GossipMessage),
    Request(ReplicaRequest),

    Background(RepairMessage),
    Wake(WakeMessage),
    Lease(LeaseMessage),
    Channel(Packet),
    /// An item that the channel has delivered.
    #[serde(skip_deserializing)]
    Serve(Item),
}

impl Body {
    /// `None` for a message that is never parked, because its handler reads nothing or waits by itself.
    pub fn urgency(&self) -> Option<Urgency> {
        match self {
            Self::Request(_) => Some(Urgency::Client),
            Self::Background(message) if !message.is_reply() => Some(Urgency::Background),
            _ => None,
        }
    }

    /// Only a reply shows that a link works both ways.
    pub fn is_reply(&self) -> bool {
        match self {
            Self::Background(chore) => chore.is_reply(),
            _ => matches!(
                self,
                Self::Serve(Item::Reply(..)) | Self::Gossip(GossipMessage::Pong(..))
            ),
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum GossipMessage {
    Ping(Greeting),
    Pong(Greeting, ForExpiry),
    /// "Our lists differ; these are the hashes of my buckets."
    Buckets(Vec<Digest>),
    /// `wanted` has a bit for each bucket whose records the sender would like in return.
    Records {
        records: Vec<Arc<Member>>,
        wanted: u64,
    },
    /// "Which credentials are revoked?" `known` is the hash of those that the sender knows of. A seed gets a `challenge`.
    Question {
        sender: Arc<Member>,
        known: Digest,
        challenge: Option<u64>,
    },
    Testimony(Testimony),
    /// "Under this member list, I am ready for the next step of the change of data centers."
    Ready(Digest),
    /// "Send no clients to me."
    PortsClosed,
}

/// The answer to a [`GossipMessage::Question`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Testimony {
    pub sender: Arc<Member>,
    /// The question's.
    pub challenge: Option<u64>,
    /// Whether the sender has itself caught up on revocations.
    pub is_informed: bool,
    /// Every record that has a revocation, or none if the asker knows the same.
    pub revoked: Vec<Arc<Member>>,
}

/// Messages whose point is their envelope, which tells a node whether it has been reverted.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum WakeMessage {
    /// "What did you last hear from me?" A process asks its peers after a pause, and a challenger asks the holder of its name.
    Check {
        sender: Arc<Member>,
        woke: Time,
        paused_for: Duration,
        /// Members that the asker had found unreachable before the pause.
        absentees: Vec<NodeId>,
    },
    /// `woke` is the check's. `heard_another_life` says that some other process spoke in the asker's name during its pause.
    Checked {
        woke: Time,
        heard_another_life: bool,
        /// The sender has restarted during that pause.
        has_restarted: bool,
        /// The absentees that it has heard during that pause, each with how long ago.
        heard_absentees: Vec<(NodeId, Duration)>,
        /// How long ago the message came that its envelope echoes.
        echo_age: Option<Duration>,
    },
    /// "I have had a request with that number before."
    Refused,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Greeting {
    pub sender: Arc<Member>,
    pub members: Digest,
    /// A hash of the processes that the sender knows to have been removed or replaced.
    pub ousted: u32,
    pub founded: bool,
    pub expects_new_cluster: bool,
    /// A few members that the sender cannot reach, for the receiver to check for itself.
    pub unreachable: Vec<NodeId>,
    /// A pong repeats these three from its ping.
    pub sent: Time,
    /// This had truly come when the ping was sent.
    pub agreed: Timestamp,
    pub seed: Option<u32>,
}

/// What a pong tells its asker's sweep.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct ForExpiry {
    pub clock: Timestamp,
    pub disk: DiskNews,
}

/// To a replica, with no reply.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ReplicaRequest {
    /// A row to merge.
    Mend(Parcel),
    /// "Mend me: my copy of this key is full of gaps, and has these receipts."
    Backfill(Key, Dots),
}

/// Background work. `run` tells one life of the replier's disk from the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RepairMessage {
    /// One hash for all the partitions that two nodes share. No reply if it is the same.
    Glance {
        members: Digest,
        shared: Digest,
    },
    /// "Can you spare any of the cap on the link to this data center?" No reply if not.
    Borrow {
        dc: usize,
    },
    Lend {
        dc: usize,
        bytes: u64,
    },
    /// Sorted partitions, and a hash for each group of their roots. With no hashes it asks only for their states.
    Compare {
        id: Id,
        steps: Steps,
        lens: Lens,
        groups: Vec<Print>,
    },
    /// The state of every partition, as runs, and the roots of each group that differs.
    Compared {
        id: Id,
        run: Id,
        members: Digest,
        /// The sender has only just heard of a removal or a replacement, and the old process may still vote.
        is_fencing: bool,
        /// The sender founded the cluster, and has yet to vote in any partition.
        is_founding: bool,
        states: Vec<(PartitionState, u16)>,
        /// Runs, like those. The last is left out if it has nothing to say.
        pairings: Vec<(Pairing, u16)>,
        /// Sorted. A partition in which the sender votes has none unless it is listed. Any other is listed only by a former voter.
        previous_owners: Vec<(Partition, PreviousOwners)>,
        roots: Vec<(u16, Vec<Print>)>,

        /// The last commit in the sender's log. A whole sync makes it the asker's cursor.
        head: Option<Commit>,
    },
    /// "I am ready to vote in these partitions, so take care of them no longer."
    Relieve {
        members: Digest,
        steps: Steps,
    },
    /// It repeats the request.
    Relieved {
        members: Digest,
        steps: Steps,
    },
}

impl RepairMessage {
    /// The others may be lost: nothing waits for them, or they are sent again.
    pub fn is_on_channel(&self) -> bool {
        matches!(self, Self::Compare { .. } | Self::Compared { .. })
    }

    pub fn is_reply(&self) -> bool {
        matches!(self, Self::Compared { .. })
    }
}

macro_rules! into_body {
    ($($from:ty => $variant:ident),*) => {$(
        impl From<$from> for Body {
            fn from(message: $from) -> Self {
                Self::$variant(message)
            }
        }
    )*};
}

into_body!(GossipMessage => Gossip, WakeMessage => Wake, LeaseMessage => Lease, Packet => Channel,  ReplicaRequest => Request,  RepairMessage => Background);
