//! What nodes say to each other.
//!
//! Messages are postcard-encoded, so fields and variants are known by their order. Any change needs a new
//! [`WIRE_VERSION`].

mod list;

use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Allocation, Dot, Need, Outlines, Row, Timestamp};
use cartwheel_channel::Packet;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, Member, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use self::list::{KeysHeld, ListRequest, ListResponse, LiveKey};

use crate::expiry::{Evidence, Handover, Witness};
use crate::idempotency::{IdempotencyRecord, KeyedRequest, RecordReport, Twins};
use crate::identity::Envelope;
use crate::leases::{Holders, LeaseMessage};
use crate::marks::{Custody, Mark, MarkMessage};
use crate::message_kinds::message_kinds;
use crate::readiness::{PartitionState, PreviousOwners, Readiness};
use crate::report::ReportWanted;
use crate::steps::Steps;
use crate::store::{
    Commit, Cursor, Description, Digest, HashRange, LargeRows, Lens, Loaded, Page, Parcel,
    Position, Print,
};
use crate::{Time, Traffic};

pub const WIRE_VERSION: u8 = 10;
/// The oldest [`WIRE_VERSION`] that may share a cluster with this build. It may be lower than this build's own only if
/// every change since is a new last variant, and the protocols keep their promises while older peers drop those unread.
/// `scripts/upgrade` tests that.
pub const OLDEST_PEER_VERSION: u8 = WIRE_VERSION;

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
        Body::Marks(MarkMessage::Mark { .. }) => Mark: "mark",
        Body::Marks(MarkMessage::Marked { .. }) => Marked: "marked",
        Body::Marks(MarkMessage::Relay { .. }) => Relay: "relay",
        Body::Marks(MarkMessage::Relayed { .. }) => Relayed: "relayed",
        Body::Marks(MarkMessage::Inquire { .. }) => Inquire: "inquire",
        Body::Marks(MarkMessage::Holding { .. }) => Holding: "holding",
        Body::Request(ReplicaRequest::Read { .. }) => Read: "read",
        Body::Request(ReplicaRequest::Allocate { .. }) => Allocate: "allocate",
        Body::Request(ReplicaRequest::Cancel { .. }) => Cancel: "cancel",
        Body::Request(ReplicaRequest::Withdraw { .. }) => Withdraw: "withdraw",
        Body::Request(ReplicaRequest::RecordsVerdict { .. }) => RecordsVerdict: "records-verdict",
        Body::Request(ReplicaRequest::Store(_)) => Store: "store",
        Body::Request(ReplicaRequest::Confirm { .. }) => Confirm: "confirm",
        Body::Request(ReplicaRequest::Probe { .. }) => Probe: "probe",
        Body::Request(ReplicaRequest::Knock) => Knock: "knock",
        Body::Request(ReplicaRequest::Missed { .. }) => Missed: "missed",
        Body::Request(ReplicaRequest::Mend(_)) => Mend: "mend",
        Body::Request(ReplicaRequest::Backfill(_)) => Backfill: "backfill",
        Body::Request(ReplicaRequest::List(_)) => List: "list",
        Body::Request(ReplicaRequest::Reread { .. }) => Reread: "reread",
        Body::Request(ReplicaRequest::Share { .. }) => Share: "share",
        Body::Response(ReplicaResponse::Found { .. }) => Found: "found",
        Body::Response(ReplicaResponse::Allocated { .. }) => Allocated: "allocated",
        Body::Response(ReplicaResponse::Cancelled { .. }) => Cancelled: "cancelled",
        Body::Response(ReplicaResponse::Stored { .. }) => Stored: "stored",
        Body::Response(ReplicaResponse::Buffered { .. }) => Buffered: "buffered",
        Body::Response(ReplicaResponse::Confirmed { .. }) => Confirmed: "confirmed",
        Body::Response(ReplicaResponse::Knocked) => Knocked: "knocked",
        Body::Response(ReplicaResponse::Probed { .. }) => Probed: "probed",
        Body::Response(ReplicaResponse::AlreadySent { .. }) => AlreadySent: "already sent",
        Body::Response(ReplicaResponse::Declined { .. }) => Declined: "declined",
        Body::Response(ReplicaResponse::Listed(_)) => Listed: "listed",
        Body::Response(ReplicaResponse::Reread { .. }) => FoundAgain: "found again",
        Body::Response(ReplicaResponse::Shared { .. }) => Shared: "shared",
        Body::Background(RepairMessage::Glance { .. }) => Glance: "glance",
        Body::Background(RepairMessage::Compare { .. }) => Compare: "compare",
        Body::Background(RepairMessage::Compared { .. }) => Compared: "compared",
        Body::Background(RepairMessage::Describe { .. }) => Describe: "describe",
        Body::Background(RepairMessage::Described { .. }) => Described: "described",
        Body::Background(RepairMessage::Fetch { .. }) => Fetch: "fetch",
        Body::Background(RepairMessage::Fetched { .. }) => Fetched: "fetched",
        Body::Background(RepairMessage::Nudge { .. }) => Nudge: "nudge",
        Body::Background(RepairMessage::Hand { step: HandoffStep::Survey { .. }, .. }) => Survey: "survey",
        Body::Background(RepairMessage::Hand { step: HandoffStep::Offer { .. }, .. }) => Offer: "offer",
        Body::Background(RepairMessage::Hand { step: HandoffStep::Give(_), .. }) => Give: "give",
        Body::Background(RepairMessage::Handed { .. }) => Handed: "handed",
        Body::Background(RepairMessage::Marker { .. }) => Marker: "marker",
        Body::Background(RepairMessage::Echo { .. }) => Echo: "echo",
        Body::Background(RepairMessage::Deliver { .. }) => Deliver: "deliver",
        Body::Background(RepairMessage::Delivered { .. }) => Delivered: "delivered",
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
    Response(ReplicaResponse),
    Background(RepairMessage),
    Wake(WakeMessage),
    Lease(LeaseMessage),
    Channel(Packet),
    Marks(MarkMessage),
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
                Self::Response(_)
                    | Self::Gossip(GossipMessage::Pong(..))
                    | Self::Marks(
                        MarkMessage::Marked { .. }
                            | MarkMessage::Relayed { .. }
                            | MarkMessage::Holding { .. }
                    )
            ),
        }
    }

    /// Whether a resend may go by stream, on a link that drops datagrams. It must be small, and draw no second copy of a large reply.
    pub fn may_be_diverted(&self) -> bool {
        match self {
            Self::Request(ReplicaRequest::Store(store)) => {
                Size::of(store.delta.bytes()) == Size::Small
            }
            Self::Request(
                ReplicaRequest::Allocate { .. }
                | ReplicaRequest::Confirm { .. }
                | ReplicaRequest::Read { .. },
            ) => true,
            _ => false,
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
    /// `None` from a node that cannot read its disk.
    pub handover: Option<Handover>,
    /// The last time at which some node is known to have held a cart with a deadline, or 0.
    pub deadline_held: Timestamp,
}

/// To a replica, on behalf of a client.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ReplicaRequest {
    /// `have` is the hash of a row that the coordinator already holds, and need not be sent.
    /// An object's page passes over the versions in `unwanted`.
    Read {
        id: Id,
        key: Key,
        page: Dot,
        unwanted: Row,
        have: Option<Digest>,
        even_unfit: bool,
        evidence: Evidence,
        /// The reply repeats it.
        round: u16,
    },
    /// "Your [`ReplicaResponse::AlreadySent`] has come, and the page has not."
    Missed {
        id: Id,
        copy: Id,
    },
    /// Asking again with the same id gets the same dots.
    Allocate {
        id: Id,
        key: Key,
        writes: Vec<Wanted>,
        with_dead: bool,
        /// In a node's request to itself: the chain whose actors it wants. With none, it gets an actor for this request alone.
        #[serde(skip)]
        chain: Option<Id>,
        /// The coordinator would rather wait than have a new actor.
        is_hot: bool,
    },
    /// "The dots for these requests, granted or not, were never used and never will be."
    Cancel {
        allocations: Vec<Id>,
    },
    /// "I no longer wait for these dots, but a past that I have lost may have used them." It has no reply.
    Withdraw {
        allocation: Id,
    },
    /// Whether the idempotency records of this write are safe, or the replica must deliver them.
    RecordsVerdict {
        write: Id,
        are_safe: bool,
        /// An owner that has not confirmed them.
        absentee: Option<NodeId>,
        /// Those of safe records that have twins. A record is settled only where its aliases are.
        aliases: Option<Box<(Key, Row)>>,
    },
    Store(StoreRequest),
    /// "Which disk have you now?", to a node that acknowledged a delta some time ago. It is also to revoke the leases of these holders.
    Confirm {
        id: Id,
        stamp: Stamp,
        partition: Partition,
        revoke: SmallVec<[NodeId; 1]>,
    },
    /// "Reply when you have written something to your disk, after all that came before this." A keyed delta needs
    /// two batches, so a probe that is not to overtake one goes through an `extra_batch` first.
    Probe {
        stamp: Stamp,
        extra_batch: bool,
    },
    /// A ping that is answered on the stream that it came by.
    Knock,
    /// A row to merge, with no reply.
    Mend(Parcel),
    /// "Mend me: my copy of this key is full of gaps."
    Backfill(Key),
    List(ListRequest),
    /// A page again, with all the unsettled records whose dots `common` has not seen.
    Reread {
        id: Id,
        key: Key,
        page: Dot,
        unwanted: Row,
        common: Row,
    },
    /// Records that a read has found on too few owners, and perhaps the row.
    Share {
        id: Id,
        parcel: Parcel,
    },
}

impl ReplicaRequest {
    /// `None` if it cannot be declined.
    pub fn id(&self) -> Option<Id> {
        match self {
            Self::Read { id, .. }
            | Self::Allocate { id, .. }
            | Self::Store(StoreRequest { id, .. }) => Some(*id),
            _ => None,
        }
    }
}

/// A delta to merge, and to acknowledge once it is on disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct StoreRequest {
    pub id: Id,
    pub stamp: Stamp,
    pub delta: Parcel,
    pub report: Option<ReportWanted>,
    /// One for each write in the delta that may be retried.
    pub records: Vec<IdempotencyRecord>,
    /// The write may end on too few owners, so a fallback is to take itself for a [holder](crate::marks).
    pub is_needed: bool,
    /// Present once some replica has said [`Decline::Moved`]: the dots whose ends may have come before the merge. Those
    /// are the ones that the writers had seen dead, or all of the delta's if they had been answered by then.
    pub earlier_ends: Option<Box<Row>>,
    /// The owners that the coordinator cannot reach. Their leases are to be revoked, in case it cannot ask for that later.
    pub revoke: SmallVec<[NodeId; 1]>,
    /// The dots that the writers' contexts are to take from their issuer as dead, beyond the delta's own.
    pub issuers_dead: Row,
    /// The replica's note to itself of what it found among the records, while they go to its disk.
    #[serde(skip)]
    pub twins: Option<Vec<Twins>>,
}

/// The dots that one write asks an issuer for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub needs: SmallVec<[Need; 1]>,
    pub timestamp: Timestamp,
    pub request: Option<KeyedRequest>,
    /// Present once the coordinator has checked the cart's size and accepted the write. That holds unless the issuer's
    /// copy, with what it has promised, has outgrown this.
    pub checked_up_to: Option<u64>,
    /// Until it has been checked, it is to get no dots for a field that holds no number.
    pub needs_numbers: bool,
}

/// An issuer's answer to one write.
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Grant {
    /// New ones, or those of an earlier attempt.
    Dots(Allocation),
    /// Its idempotency key has been used for a different request.
    KeyReused,
    /// It could take the issuer's copy past the limit, or adds to text there, or would end its deadline, and the issuer has no record of it.
    MayBeFull(Fullness),
}

/// How large a cart is, as far as an issuer knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fullness {
    /// The size of its own copy.
    pub stored: u32,
    /// What may be added by the writes that it has given dots, and that have yet to come.
    pub promised: u32,
}

impl Fullness {
    pub fn total(self) -> u64 {
        u64::from(self.stored) + u64::from(self.promised)
    }
}

/// From a replica to a coordinator.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ReplicaResponse {
    /// No page if the coordinator has it already, or if the replica is unfit.
    Found {
        id: Id,
        vote: Vote,
        page: Option<Page>,
        /// The evidence that was asked for, if any was.
        witness: Option<Box<Witness>>,
    },
    /// A grant for each write, and the issuer's dead dots if they were asked for.
    Allocated {
        id: Id,
        grants: Vec<Grant>,
        dead: Row,
        /// The key, if many coordinators are asking for its dots.
        hot_key: Option<Key>,
    },
    Cancelled {
        allocations: Vec<Id>,
    },
    /// In place of a second copy of a large page, and behind the first.
    AlreadySent {
        id: Id,
        copy: Id,
    },
    /// The delta is on disk.
    Stored {
        id: Id,
        acknowledgement: Acknowledgement,
        row: Option<Bytes>,
        /// A report was asked for, and the replica has a [mark](crate::marks) for a write that it may lack.
        is_marked: bool,
        /// As [`ReportWanted::objection`].
        objection: Option<Box<Row>>,
        records: Option<RecordReport>,
        /// Those of the issuer's dead dots that are not dead here.
        not_dead: Row,
    },
    /// The delta is in memory, and the disk is slow. That is enough for leases, so a slow disk neither keeps a write
    /// waiting for a holder nor hides whom a grantor has leased to.
    Buffered {
        id: Id,
        acknowledgement: Acknowledgement,
    },
    Confirmed {
        id: Id,
        acknowledgement: Acknowledgement,
    },
    Knocked,
    Probed {
        stamp: Stamp,
        can_write: bool,
    },
    /// The coordinator should look elsewhere at once.
    Declined {
        id: Id,
        reason: Decline,
    },
    Listed(ListResponse),
    /// No page if the replica cannot show it just now.
    Reread {
        id: Id,
        page: Option<Page>,
    },
    Shared {
        id: Id,
        shared: Shared,
    },
}

/// The answer to a [`ReplicaRequest::Share`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shared {
    /// The digest of the owners that the replica believes in, if it votes and has kept it all.
    pub owners: Option<u32>,
    /// Between the records and their twins.
    pub aliases: Row,
}

/// How far a replica's answer to a read counts.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Vote {
    /// The digest of the owners that the replica believes in.
    pub owners: u32,
    pub readiness: Readiness,
    /// Another owner has lately taken the replica for a member, so its vote may stand alone.
    pub is_vouched_for: bool,
    /// How many other owners it speaks for, under leases.
    pub leased_votes: u8,
    /// Those whose writes its own copy may lack.
    pub marks: SmallVec<[Mark; 0]>,
    /// From a node that is no owner. Its page, if it sends one, has any hints.
    pub custody: Option<Custody>,
    /// The question's.
    pub round: u16,
    /// Its disk has voted for the partition, in this run or an earlier one. So its copy may be old, but is not a fragment.
    pub has_moved_in: bool,
}

/// When a request was made, on its sender's clock, and how it travels. The reply repeats it, so the sender can tell
/// which try was answered and how long that took, even after the write has ended.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Stamp {
    pub sent: Time,
    pub size: Size,
}

/// Messages of different sizes travel apart, so that large ones do not delay small ones.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Size {
    /// It fits in a datagram, and costs little to send again.
    Small,
    Medium,
    /// Beyond the ordinary size, for which an answer is promised in time.
    Large,
}

impl Size {
    const LARGEST_SMALL: usize = 1200;
    const LARGEST_MEDIUM: usize = 64 << 10;

    pub fn of(payload_bytes: usize) -> Self {
        if payload_bytes <= Self::LARGEST_SMALL {
            Self::Small
        } else if payload_bytes <= Self::LARGEST_MEDIUM {
            Self::Medium
        } else {
            Self::Large
        }
    }

    pub fn traffic(self) -> Traffic {
        match self {
            Self::Small => Traffic::Request,
            Self::Medium => Traffic::Ordered,
            Self::Large => Traffic::Bulk,
        }
    }
}

/// Who it is that acknowledges.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    pub stamp: Stamp,
    /// Tells one life of the node's disk from the next.
    pub run: Id,
    /// The digest of the owners that the node believes in. None from one that keeps the delta as a fallback.
    pub owners: Option<u32>,
    /// Another owner has lately taken the node for a member, so it may be a quorum by itself.
    pub is_vouched_for: bool,
    /// Those who answer reads of the partition on the node's word, and so must have the write too.
    pub holders: Holders,
    /// From a node that does not take itself for an owner.
    pub fallback: Option<Fallback>,
}

/// What a fallback says of itself.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Fallback {
    /// The digest of the owners that it believes in.
    pub owners: u32,
    /// It was told that it is needed, and so knows that it is a [holder](crate::marks).
    pub is_holder: bool,
}

/// Why a node did not do as it was asked.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Decline {
    /// Its disk works, and has to catch up. It is only slow, so no write is refused on its account.
    BufferFull,
    /// Its disk has failed, or it has left the cluster. It counts as unreachable until that changes.
    NoDisk,
    /// The delta makes no sense, and would make none a second time.
    Malformed,
    /// The delta ends lines that a merge has moved. Only its coordinator can tell whether it came after that merge, or is a late
    /// copy of a write that the merge missed.
    Moved,
}

/// Background work. `run` tells one life of the replier's disk from the next.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum RepairMessage {
    /// One hash for all the partitions that two nodes share. No reply if it is the same.
    Glance {
        members: Digest,
        shared: Digest,
    },
    /// Sorted partitions, and a hash for each group of their roots. With no hashes it asks only for their states.
    Compare {
        id: Id,
        steps: Steps,
        lens: Lens,
        groups: Vec<Print>,
        /// Only a node that is about to answer reads needs them, and they can outweigh the rest many times.
        wants_marks: bool,
        /// The asker's run, if it is catching up, and so may have lost idempotency records before that run.
        wants_records: Option<Id>,
        /// The partitions that both own, and that the asker has yet to move into. It may lack all of their records.
        moving_in: Vec<Partition>,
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
        /// Sorted. A partition in which the sender votes has none unless it is listed. Any other is listed only by a former voter.
        previous_owners: Vec<(Partition, PreviousOwners)>,
        roots: Vec<(u16, Vec<Print>)>,
        marks: Vec<Mark>,
        /// Sorted. The partitions in which the asker has yet to get idempotency records that it needs in order to vote.
        owes_records: Vec<Partition>,
        /// The last commit in the sender's log. A whole sync makes it the asker's cursor.
        head: Option<Commit>,
    },
    Describe {
        id: Id,
        partition: Partition,
        lens: Lens,
        branches: Vec<HashRange>,
    },
    /// The first few branches, or all of them, and how many rows had to be scanned for that.
    Described {
        id: Id,
        run: Id,
        partition: Partition,
        descriptions: Vec<Description>,
        scanned: u32,
    },
    /// The rows in some stretches, except those whose digests the asker says that it holds.
    Fetch {
        id: Id,
        partition: Partition,
        stretches: Vec<HashRange>,
        held: Vec<Digest>,
        resume: Option<Cursor>,
        /// The reply ends with the row that takes it past this size.
        most_bytes: usize,
        large_rows: LargeRows,
    },
    /// `strained`: the sender's own requests are running late, so the receiver should ease off.
    Fetched {
        id: Id,
        run: Id,
        partition: Partition,
        load: Loaded,
        strained: bool,
    },
    /// "I have something here that you lack; fetch it when you can."
    Nudge {
        partition: Partition,
        stretches: Vec<HashRange>,
    },
    Hand {
        id: Id,
        partition: Partition,
        owners: u32,
        /// The least that the receiver must have reached, to accept.
        readiness: Readiness,
        step: HandoffStep,
    },
    Handed {
        id: Id,
        partition: Partition,
        verdict: Verdict,
    },
    /// "Echo this behind every reply that you owe me." `run` and `sent` are the sender's own.
    Marker {
        run: Id,
        sent: Time,
    },
    Echo {
        run: Id,
        sent: Time,
        has_disk: bool,
    },
    /// Idempotency records that may not have reached this owner.
    Deliver {
        id: Id,
        partition: Partition,
        owners: u32,
        records: Vec<IdempotencyRecord>,
    },
    Delivered {
        id: Id,
        partition: Partition,
        verdict: Verdict,
        meeting: Meeting,
    },
}

/// What came of putting delivered records beside an owner's own.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Meeting {
    /// An owner that does not vote may still lack the records of its predecessor.
    pub votes: bool,
    /// For each key that has any, the aliases between the records and their twins.
    pub aliases: Vec<(Key, Row)>,
}

impl RepairMessage {
    pub fn is_reply(&self) -> bool {
        matches!(
            self,
            Self::Compared { .. }
                | Self::Described { .. }
                | Self::Fetched { .. }
                | Self::Handed { .. }
                | Self::Echo { .. }
                | Self::Delivered { .. }
        )
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum HandoffStep {
    /// Which of these stretches hash differently at the owner? And has it credit for an offer of so many
    /// more rows?
    Survey {
        stretches: Vec<(HashRange, Digest)>,
        unhashed: u16,
        /// The chunk has a large row, which waits until the owner has paid for earlier ones.
        is_large: bool,
    },
    /// Which of these rows would add something to the owner's? They are in order, with no names.
    Offer {
        positions: Vec<Position>,
        outlines: Outlines,
        /// For each, its [`Row::print_within`] itself.
        prints: Vec<[u8; 4]>,
        wants_covers: bool,
    },
    Give(Vec<Parcel>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Verdict {
    /// What was given is on the owner's disk.
    Kept,
    /// Out of credit: ask again soon.
    Busy,
    /// Not an owner by the same ring, or not yet fit to take this on.
    NotReady,
    /// The stretches with these indexes hash differently. Rows with these digests are on disk in them.
    Differs(Vec<u16>, Vec<Digest>),
    /// Each outline but those with these indexes is covered by a row on the owner's disk. Two keys may share
    /// a position, so `keys` says whose rows those are. `covers` has their digests, if they were wanted.
    Lacks {
        lacking: Vec<u16>,
        keys: Digest,
        covers: Vec<Digest>,
    },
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

into_body!(GossipMessage => Gossip, WakeMessage => Wake, LeaseMessage => Lease, Packet => Channel, MarkMessage => Marks, ReplicaRequest => Request, ReplicaResponse => Response, RepairMessage => Background);
