//! What entries, homes and replicas say to each other.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::{Allocation, Dot, Dots, Field, Need, Row, Stamp, Timestamp};
use cartwheel_ring::{Key, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

pub(crate) use super::peers::failed_holders::Company;
pub(crate) use super::read::question::{Answers, Asked, Question};
use super::read::receipts::Tips;
use super::{Remark, SharedDelta, Shipment, Word};
use crate::Time;
use crate::expiry::{Belief, Evidence, Renewal, Witness};
use crate::idempotency::{IdempotencyId, KeyedRequest, Receipts};
use crate::leases::Holders;
use crate::message::{Id, ListRequest, ListResponse};
use crate::pairs::Covering;
use crate::readiness::Readiness;
use crate::report::ReportWanted;
use crate::steps::Steps;
use crate::store::{Digest, Page, Parcel};

/// What a peer must know of a node before anything else that it says.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct State {
    /// The life of its disk. It will answer nothing that it was asked in an earlier one.
    pub run: Id,
    pub has_disk: bool,
    /// It serves reads, and stores nothing.
    pub is_full: bool,
    pub version: Version,
    pub holdings: Vec<Holding>,
    pub scope: Option<Scope>,
}

/// The partitions in which a node may become a holder, and tell only its followers.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Scope {
    /// It has another whenever it has gained one.
    pub name: Id,
    pub partitions: Steps,
}

/// Who must hear of a holder.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Audience {
    #[default]
    Followers,
    Everybody,
}

/// Counts the changes to one process's [`State`], from 1.
pub(crate) type Version = u64;

/// Partitions in which a node may have writes that the voters lack.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Holding {
    pub partitions: Steps,
    pub backer: Option<Voter>,
}

/// One life of a voter's disk. As a **backer** it has all that a holder holds, and can answer in its place.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Voter {
    pub node: NodeId,
    pub run: Id,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Item {
    Request(Tag, Request),
    Reply(Tag, Reply),
    /// From an entry to a home: "I need nothing more of you for this write."
    Decline(Tag, Outcome),
    /// "The job that holds this key writes nothing."
    Pass(Key, Id),
    /// "Stop relying on my [promise](crate::pairs) for these partitions."
    Free(Id, Steps),
    /// "My disk no longer does."
    Freed(Id),
    /// "We may be cut off. Find out who is silent, before a write has to."
    Alarm(Concern, Audience),
    /// "I read nothing of the scope with this name. I will call before I do."
    Unfollow(Id),
    /// "I heard of another keeper at this time. Tell me when you have [handed over](super::keepers)."
    HandOver(Partition, Time),
    HandedOver(HandedOver),
    /// "My cluster file has these, which are not the defaults."
    Quorums(super::peers::Quorums),
    /// "The edit that follows has found this beyond your copy. It may repeat the endings, and end the rest."
    Found(Key, Box<Row>),
    /// "The delta that follows is this one, which has had its turn with an earlier keeper."
    Earlier(Key, Box<Row>),
    /// "I am handing over, and had your last add at this time. Say if you have answered them all."
    AreAddsAnswered(Partition, Time),
    AddsAnswered(Partition, Time),
    /// "Send me your [`State`], if I lack it."
    ShowState,
    /// "I have been put back to a memory snapshot, or may have been."
    Reverted(super::reverts::RevertSign),
    /// "Read this cart through a [relay](super::relay)." Since level 13.
    Crowded(Key),
    /// "I am waiting to move these, under this member list." Since level 14, as is the answer.
    WhichAreRestless(Digest, Steps),
    Restless(Steps),
}

/// The sender gives no more turns in a partition, and the writes that it gave any are saved.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct HandedOver {
    pub partition: Partition,
    /// As in the question.
    pub changed: Time,
    /// Whom it takes for the keeper, and whom it has lately.
    pub keeper: Option<NodeId>,
    pub former: Vec<NodeId>,
}

/// Why a write may have to be short. The graver reason is worth more probes.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub(crate) enum Concern {
    /// It takes long, as all do in an overload.
    Delay,
    /// Too few of its owners answer.
    Cut,
}

/// Pairs a reply with its request: a read or a write, and which time of asking this is.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Tag {
    pub id: Id,
    pub round: u16,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Request {
    /// Answered by an [`Offer`].
    Number(Number),
    /// Answered by [`Done`]. With an offer's tag, it takes that offer.
    Save(Box<Save>),
    /// "Take out of this copy the writes that you have given turns to, from that add on." Answered by [`Reply::Sifted`].
    Sift {
        key: Key,
        add: Id,
        copy: Box<Row>,
    },
    Replica(ToReplica),
    /// Answered by [`Reply::Present`], which the receiver's [`State`] precedes. The caller follows it from then on.
    Roll,
    /// As the first two, from an entry that takes the receiver for the key's keeper.
    NumberInTurn(Number),
    SaveInTurn(Box<Save>),
    /// Answered by [`Reply::Relayed`]. Since level 13.
    Proxy(Box<super::Proxy>),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum ToReplica {
    Store(Box<Store>),
    Ask(Ask),
    List(ListRequest),
    /// Asks for the values of these receipts of a key.
    Receipts(Key, Dots),
    /// Receipts that a read has found on too few nodes, and perhaps the row.
    Share {
        parcel: Parcel,
        /// Even those of the receipts that the replica has already.
        wants_aliases: bool,
    },
    /// "Reply when you have written something to your disk."
    Sync,
    /// Answered by [`Reply::Word`]. Since level 13.
    Ship(Shipment),
    /// Answered by [`Reply::Answers`]. Since level 13.
    Question(Question),
    /// "Say what you would say of a write to all these partitions." Answered by [`Reply::Fenced`]. Since level 14.
    Fence(Steps),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Reply {
    Offer(Offer),
    Done(Arc<Done>),
    /// To an edit: "This is my copy now. Work it out again; the key is yours meanwhile."
    Again(Page),
    /// A replica has said [`CopyNews::Moved`], and the home has given the delta up.
    Moved(Box<Row>),
    /// `None` if the home cannot tell.
    Sifted(Option<Box<Row>>),
    /// The home has fewer than W nodes that are prompt, and so many have the write. It goes on trying.
    Stranded {
        copies: usize,
        /// It has fewer than W in reach at all.
        is_cut_off: bool,
    },
    Copy(CopyNews),
    /// No page if the asker has it already, or if the replica is unfit.
    Answer {
        vote: Vote,
        page: Option<Page>,
        witness: Option<Box<Witness>>,
    },
    Listed(Vote, ListResponse),
    Receipts(Receipts),
    Shared(Shared),
    Synced,
    /// With whether its disk has ever voted in a partition that it owns.
    Present {
        has_moved_in: bool,
    },
    /// The receiver has no disk, or no room for the request to wait in.
    Unable,
    /// The home gives no turns at this key under its ring, and has done nothing.
    NotTheKeeper,
    /// An owner has said [`CopyNews::TooLate`], and the home has given the delta up.
    TooLate,
    Word(Word),
    Answers(Answers),
    Relayed(super::Relayed),
    /// The home's row has so many bytes, and it has given [no dots](Options::only_if_ordinary). Since level 14.
    Large(usize),
    Fenced(Acknowledgement),
    /// "Ask [this owner](Options::may_be_referred) for the dots, and send me the delta." Since level 14.
    Referred(NodeId),
}

/// How a write ended, as a home that offered it dots is told.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Outcome {
    SavedWithOffer,
    SavedWithOtherDots,
    /// It was given up.
    Unknown,
    /// It has not ended, but has asked another home for dots. How it ends will follow.
    Withdrawn,
}

/// An edit's claim to a turn at its key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Claim {
    /// The same each time that it is worked out.
    pub job: Id,
    pub times_overtaken: u8,
    /// The hashes of the copies that it was worked out from.
    pub copies: SmallVec<[Digest; 2]>,
}

/// Asks for the dots of some writes to one key.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Number {
    pub claim: Option<Claim>,
    pub key: Key,
    pub writes: Vec<Wanted>,
    pub options: Options,
    /// How many nodes they are to be saved on.
    pub w: usize,
}

/// It takes the byte that was the first flag's alone.
#[derive(Debug, Clone, Copy, Default, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct Options {
    /// The offer is to have the home's dead dots.
    pub with_dead: bool,
    /// The entry has no room for a large row, and is to be told if this is [one](Reply::Large). Since level 14.
    pub only_if_ordinary: bool,
    /// It has been to no other home, and may be [sent to one](Reply::Referred). Since level 14.
    pub may_be_referred: bool,
}

impl From<u8> for Options {
    fn from(flags: u8) -> Self {
        Self {
            with_dead: flags & 1 != 0,
            only_if_ordinary: flags & 2 != 0,
            may_be_referred: flags & 4 != 0,
        }
    }
}

impl From<Options> for u8 {
    fn from(it: Options) -> Self {
        Self::from(it.with_dead)
            | Self::from(it.only_if_ordinary) << 1
            | Self::from(it.may_be_referred) << 2
    }
}

/// The dots that one write needs.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Wanted {
    pub needs: SmallVec<[Need; 1]>,
    pub timestamp: Timestamp,
    pub request: Option<KeyedRequest>,
    /// Present once the entry has checked the cart's size and accepted the write. That holds unless the home's
    /// copy, with its open offers, has outgrown this.
    pub checked_up_to: Option<u64>,
    /// Until it has been checked, it is to get no dots for a field that holds no number.
    pub needs_numbers: bool,
    /// Present if it needs a stamp.
    pub occasion: Option<Occasion>,
}

/// What a home must know of a write to a cart, to stamp it.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Occasion {
    /// The dots that it ends before it makes a line, as dead.
    pub ends_first: Row,
    pub lifetime: Lifetime,
}

/// As [`Write::lifetime`](crate::Write::lifetime). Level 12 knows the first two, as an `Option`.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Lifetime {
    None,
    Blind(Duration),
    VouchedFor(Duration),
}

#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(from = "PackedStamped", into = "PackedStamped")]
pub(crate) struct Stamped {
    pub stamp: Stamp,
    /// It is from a read or an earlier attempt, and is not to be amended.
    pub is_final: bool,
    /// The write may begin a line, and is to have a [name](Stamp::name).
    pub is_named: bool,
    pub renewal: Option<Box<Renewal>>,
}

/// The two flags share the byte that was the first one's alone.
type PackedStamped = (Stamp, u8, Option<Box<Renewal>>);

impl From<PackedStamped> for Stamped {
    fn from((stamp, flags, renewal): PackedStamped) -> Self {
        Self {
            stamp,
            is_final: flags & 1 != 0,
            is_named: flags & 2 != 0,
            renewal,
        }
    }
}

impl From<Stamped> for PackedStamped {
    fn from(it: Stamped) -> Self {
        let flags = u8::from(it.is_final) | u8::from(it.is_named) << 1;
        (it.stamp, flags, it.renewal)
    }
}

/// A grant for each write, and the home's dead dots if they were asked for.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Offer {
    pub grants: Vec<Grant>,
    /// Beside each grant.
    pub stamps: Vec<Option<Stamped>>,
    /// So many writes of the key are unconfirmed here that none is promised any time.
    pub is_hot: bool,
    pub dead: Row,
}

#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) enum Grant {
    /// New ones, or those of an earlier attempt, with the dot of its receipt if it has one.
    Dots(Allocation, Option<Dot>),
    /// Its idempotency key has been used for a different request.
    KeyReused,
    /// It could take the home's copy past the limit, or adds to text there, and the home has no record of it.
    MayBeFull(Fullness),
    /// Only a read can give it the deadline that it asks for.
    NeedsARead,
    /// Those of an earlier attempt that gave a deadline, with the deadlines to save again. Since level 13.
    DotsAndDeadlines(Allocation, Dot, Box<Row>),
}

/// How large a cart is, as far as a home knows.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Fullness {
    /// The size of its own copy.
    pub stored: u32,
    /// What its open offers may add.
    pub promised: u32,
    /// The write needs numbers, and that copy has none for it.
    pub has_text: bool,
}

impl Fullness {
    pub fn total(self) -> u64 {
        u64::from(self.stored) + u64::from(self.promised)
    }
}

/// Some writes to one key, with their dots. It is the same for every node, so storing it twice changes nothing.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Delta {
    pub parcel: Parcel,
    /// The dots that the writers' contexts are to take from their home as dead, beyond the delta's own.
    pub issuers_dead: Row,
    pub checks: Checks,
}

/// What replicas are to check before they store a delta. It takes the byte that was the first flag's alone.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct Checks {
    /// Some writer's context may be from before a merge.
    pub may_follow_a_merge: bool,
    /// It renews a deadline on the word of one copy, and its home stores it only once a second owner has.
    pub needs_a_second: bool,
    /// It ends lines, and has yet to be saved. So its home gives it a trace even if they have ended there.
    pub needs_a_trace: bool,
}

impl From<u8> for Checks {
    fn from(flags: u8) -> Self {
        Self {
            may_follow_a_merge: flags & 1 != 0,
            needs_a_second: flags & 2 != 0,
            needs_a_trace: flags & 4 != 0,
        }
    }
}

impl From<Checks> for u8 {
    fn from(it: Checks) -> Self {
        Self::from(it.may_follow_a_merge)
            | Self::from(it.needs_a_second) << 1
            | Self::from(it.needs_a_trace) << 2
    }
}

impl Delta {
    pub fn bytes(&self) -> usize {
        let dead = Some(&self.issuers_dead).filter(|it| !it.is_empty());
        self.parcel.bytes() + dead.map_or(0, |it| it.encode().len())
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Save {
    /// Only the first home that is sent the delta gets it, since no later one could keep it from being saved.
    pub claim: Option<Claim>,
    pub delta: SharedDelta,
    pub w: Quorum,
    /// The fields whose quantities a client is to be told.
    pub reported: SmallVec<[Field; 1]>,
    /// How long homes have had the write already.
    pub waited: Duration,
}

/// How many nodes a write is to be saved on, and whether that is fewer than the entry's W. It takes one byte.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord, Hash, Serialize, Deserialize)]
pub(crate) struct Quorum(u8);

impl Quorum {
    const LOWERED: u8 = 0x80;

    pub fn new(w: usize, is_lowered: bool) -> Self {
        Self(w as u8 | if is_lowered { Self::LOWERED } else { 0 })
    }

    /// The entry may have yet to hear that a new data center has raised W.
    pub fn under(self, datacenters: &cartwheel_ring::Datacenters) -> usize {
        let w = usize::from(self.0 & !Self::LOWERED);
        match self.0 & Self::LOWERED == 0 && datacenters.have_changed() {
            true => w.max(datacenters.terms().w),
            false => w,
        }
    }
}

/// The write is on W disks, and every read that is not degraded will find it.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Done {
    pub is_short: bool,
    /// The voters that have it.
    pub voters: SmallVec<[Voter; 3]>,
    /// An owner that is not silent has yet to confirm it.
    pub has_passed_an_owner: bool,
    /// The home's name for an add, if the findings are those of its turn.
    pub turn: Option<Id>,
    pub findings: Findings,
}

/// What the replicas that stored a delta have said of its key.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Findings {
    /// The reported fields, if any replica was fit to show them.
    pub known: Option<Row>,
    /// What the owners that were not fit have of those fields.
    pub objections: Row,
    /// The latest of their clocks.
    pub clock: Timestamp,
    /// If any of them [doubted](crate::expiry::doubts) the delta.
    pub outlines: Option<Box<Outlines>>,
    /// Those of [`Delta::issuers_dead`] that are not dead on all of them.
    pub not_dead: Row,
}

#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Outlines {
    /// The merge of those that were taken before the delta was merged.
    pub before: Row,
    /// The home's as it answered, unless it had taken one before.
    pub at_home: Row,
}

/// A [`Shipment`] of one load, below level 13.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Store {
    pub delta: SharedDelta,
    pub keeping: Keeping,
    /// A node that is no owner is sent it too.
    pub has_stand_in: bool,
    /// The home doubts it, and wants an outline from every replica.
    pub is_doubted: bool,
    pub belief: Belief,
    pub report: Option<ReportWanted>,
    /// The owners that the home cannot reach. Their leases are to be revoked.
    pub revoke: SmallVec<[NodeId; 1]>,
}

/// What a replica takes on with a delta.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Keeping {
    Plain,
    /// The write is short, so the replica becomes a holder.
    Holding {
        backer: Option<Voter>,
        spread: Spread,
    },
}

/// How far short writes must get. It takes the byte that was the audience's alone.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
#[serde(from = "u8", into = "u8")]
pub(crate) struct Spread {
    pub audience: Audience,
    /// The most nodes that any of them was saved on. So many voters must have them, for their holding to end.
    pub w: u8,
}

impl Spread {
    /// As it is below level 14. No number of voters is then enough.
    pub const UNKNOWN_W: u8 = u8::MAX;
    /// That of writes of which nothing is known.
    pub const WIDEST: Self = Self {
        audience: Audience::Everybody,
        w: Self::UNKNOWN_W,
    };

    /// That of these writes and the others together.
    pub fn with(self, others: Self) -> Self {
        Self {
            audience: self.audience.max(others.audience),
            w: self.w.max(others.w),
        }
    }
}

impl From<u8> for Spread {
    fn from(packed: u8) -> Self {
        let audience = [Audience::Followers, Audience::Everybody][usize::from(packed & 1)];
        let w = Some(packed >> 1).filter(|it| *it > 0);
        let w = w.unwrap_or(Self::UNKNOWN_W);
        Self { audience, w }
    }
}

impl From<Spread> for u8 {
    fn from(Spread { audience, w }: Spread) -> Self {
        Self::from(audience == Audience::Everybody) | w.checked_mul(2).unwrap_or(0)
    }
}

/// How far a replica has got with a load.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum CopyNews {
    /// It is in memory. Only the home itself says so, and either end of a lease whose disk is slow.
    Merged(Acknowledgement),
    Stored(Box<Stored>),
    /// Every member that is not silent now knows that the replica is a holder.
    Announced,
    /// It has no disk, or no room for the delta to wait in.
    Unable,
    /// The delta is malformed, so it would be no use to send it again.
    Rejected,
    /// It ends lines that a merge has moved, and is stored only with these dots, which [spare](cartwheel_causal::Moves::sparing) them.
    /// Only its entry can add those, since only that knows that the write was not answered before the merge.
    Moved(Box<Row>),
    /// It [needs a second](Checks::needs_a_second), and has not been stored: the cart had expired here by the time of its renewal.
    /// Only its entry can void that, since only that knows that no other home has saved it.
    TooLate,
}

impl CopyNews {
    pub fn word(&self) -> Option<&Acknowledgement> {
        match self {
            Self::Merged(word) => Some(word),
            Self::Stored(stored) => Some(&stored.acknowledgement),
            Self::Announced | Self::Rejected | Self::Moved(_) | Self::TooLate | Self::Unable => {
                None
            }
        }
    }
}

/// The delta is on disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Stored {
    pub acknowledgement: Acknowledgement,
    /// As [`CopyNews::Announced`], which then does not follow.
    pub is_announced: bool,
    pub remark: Remark,
}

/// Who it is that has a delta.
#[derive(Debug, Clone, PartialEq, Serialize, Deserialize)]
pub(crate) struct Acknowledgement {
    pub run: Id,
    /// The digest of the owners that the node believes in, if it votes.
    pub owners: Option<u32>,
    /// Another owner has lately taken the node for a member, so it may be a quorum by itself.
    pub is_vouched_for: bool,
    /// Those who answer reads of the partition on the node's word, and so must have the write too.
    pub lessees: Holders,
    /// Its copy makes the write full only if these have it on disk too. Each has the latest run that it knows of.
    pub promised: Vec<(NodeId, Option<Id>)>,
}

/// A [`Question`] about one key, as level 12 has it. It gets a [`Reply::Answer`].
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Ask {
    pub key: Key,
    /// Where an object's page begins, and the versions that it passes over.
    pub page: Dot,
    pub unwanted: Row,
    /// The hash of a row that the asker has, and need not be sent.
    pub have: Option<Digest>,
    /// Of the receipts in that row.
    pub tips: Option<Tips>,
    pub copies: Copies,
    pub evidence: Evidence,
}

/// Which nodes are to show their copies. The first two are written as the flag of level 12 is.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Copies {
    /// Those that are fit to answer.
    Fit,
    Any,
    /// With their receipts under these idempotency keys. Since level 13.
    AnyWithAttempts(Vec<IdempotencyId>),
}

/// How far a replica's answer counts.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Vote {
    pub run: Id,
    /// The digest of the owners that the replica believes in.
    pub owners: u32,
    pub readiness: Readiness,
    /// Another owner has lately taken the replica for a member, so its vote may stand alone.
    pub is_vouched_for: bool,
    /// How many other owners it speaks for, under leases.
    pub leased_votes: u8,
    pub covering: Covering,
    pub tenure: Tenure,
    /// That of its state when it last let go of rows there, or 0.
    pub released_in: Version,
}

/// What a replica has to do with a partition's seats.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum Tenure {
    /// It is still moving in, or is no owner.
    None,
    /// Its disk has voted for the partition, in this run or an earlier one. So its copy may be old, but is not a fragment.
    MovedIn,
    Caretaker(crate::readiness::Fellows),
}

/// The answer to a [`ToReplica::Share`].
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Shared {
    /// The digest of the owners that the replica believes in, if it votes and has kept it all.
    pub owners: Option<u32>,
    /// Between the receipts and their twins.
    pub aliases: Row,
    /// All that they have been compared with.
    pub receipts: Dots,
}
