//! What a history is made of. Nothing here needs a look inside the store.

use serde::{Deserialize, Serialize};

/// Nanoseconds on one clock. An operation that starts at the instant another ends comes after
/// it, so a clock that can stand still, as a simulated one does, should add one to each reading.
pub type Time = u64;

/// One second of [`Time`].
pub const SECOND: Time = 1_000_000_000;

/// Names an operation. Contexts, tokens and page cursors are opaque, so a request refers to each
/// by the operation that returned it.
pub type OperationId = u64;

/// Everything the checker is given. No list need be in any order.
#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct History {
    pub setup: Setup,
    /// Every request on the keys concerned, since they were empty. Well-formed requests only.
    pub operations: Vec<Operation>,
    pub faults: Vec<Fault>,
    /// Moments when each write saved so far was known to be on all of its owners. Disks lost
    /// before such a moment are not counted together with disks lost after it.
    pub repaired: Vec<Time>,
    /// Times when every member called itself settled, though writes may have been going on.
    #[serde(default)]
    pub settled: Vec<Settled>,
    /// Each owner's own copy, taken after healing, once writes had stopped.
    pub copies: Vec<FinalCopy>,
}

/// One round of asking the members, all of which were running and had nothing left to hand on.
#[derive(Clone, Copy, Debug, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
pub struct Settled {
    /// Before the first was asked.
    pub from: Time,
    /// After the last had answered.
    pub by: Time,
}

/// The cluster that a history was recorded on.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Setup {
    /// Every node that was ever a member.
    pub nodes: Vec<String>,
    pub n: u8,
    /// The cluster's configured W, which decides how thoroughly a node catches up.
    pub w: u8,
    /// How long after a fault ends its nodes may still count as unreachable.
    pub recovery: Time,
    /// A write left unanswered for this long counts as refused, unless something was slow.
    pub patience: Time,
    /// How long a node may take to see that a client has hung up. A write that reads first may be reading until then.
    #[serde(default)]
    pub hang_up: Time,
    /// How far the nodes' wall clocks may differ, if that is known.
    #[serde(default)]
    pub clock_error: Option<Time>,
    /// For tests of the replay alone, which allows a second copy of a retried write in some reads. No read of Cartwheel's may show one.
    #[serde(default)]
    pub may_show_second_copies: bool,
}

impl Default for Setup {
    fn default() -> Self {
        Self {
            nodes: Vec::new(),
            n: 3,
            w: 2,
            recovery: SECOND,
            patience: 5 * SECOND,
            hang_up: SECOND,
            clock_error: None,
            may_show_second_copies: false,
        }
    }
}

/// Carts and objects are separate key spaces.
#[derive(Clone, Debug, PartialEq, Eq, Hash, PartialOrd, Ord, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Key {
    Cart(String),
    Object(String),
}

impl std::fmt::Display for Key {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Key::Cart(name) => write!(f, "carts/{name}"),
            Key::Object(name) => write!(f, "objects/{name}"),
        }
    }
}

/// One request and its answer. A retry is another operation with the same idempotency key.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Operation {
    pub id: OperationId,
    pub coordinator: String,
    pub key: Key,
    /// No later than the request left.
    pub start: Time,
    /// No sooner than the answer came, or the client gave up. Later than `start`.
    pub end: Time,
    pub request: Request,
    pub outcome: Outcome,
    /// The quantity that a saved write of one `Add` or `Lower` answered with, as `HINCRBY` does. None if it was
    /// below zero. For a write with an `Expire`, saved or not, the deadline that the store gave it, if that is known.
    #[serde(default, skip_serializing_if = "Option::is_none")]
    pub reported: Option<u64>,
    /// A saved `HINCRBY` was answered with nil.
    #[serde(default, skip_serializing_if = "std::ops::Not::not")]
    pub got_nil: bool,
}

#[derive(Clone, Debug, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Request {
    Read(Read),
    Write(Write),
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Read {
    pub r: u8,
    pub strict: bool,
    /// The writes whose tokens were sent.
    pub after: Vec<OperationId>,
    /// The read whose `next` cursor was sent.
    pub page: Option<OperationId>,
}

#[derive(Clone, Debug, Default, Serialize, Deserialize)]
pub struct Write {
    pub w: u8,
    /// The read that returned the context, or the write that returned it updated.
    pub context: Option<OperationId>,
    /// The store makes its own read for a context, as for Redis's `DEL`, `HDEL` and `HSET`. Such a write has
    /// no `context` and no idempotency key, and if it removes it may be refused because the read is.
    #[serde(default)]
    pub reads_first: bool,
    pub idempotency_key: Option<u64>,
    /// For an object, exactly one `Put` or `Delete`.
    pub changes: Vec<Change>,
}

/// The checker is exact about an item or value that only one write creates, and keeps bounds on
/// the others. A workload should have both.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Change {
    Add(String, u64),
    /// Setting 0 removes the item.
    Set(String, u64),
    /// Sets a field to a whole number from 0 up, or to any text that is no integer.
    Assign(String, String),
    /// Takes an amount off an item, as a negative `HINCRBY` does. The write has the context of a read, or reads
    /// first. If its result may be below zero, or is not known, the item is held to little from then on.
    Lower(String, u64),
    Remove(String),
    Clear,
    /// Has the cart expire so long after the read that gave the write its context, or never. A cart that has any of
    /// these is checked fully only in the items that one write adds.
    Expire(Option<Time>),
    /// The value, or any name that stands for it.
    Put(String),
    Delete,
}

/// Items with their quantities. An object's versions are listed with a quantity of 1 each.
pub type Contents = Vec<(String, u64)>;

/// What a native read says of a cart beside its quantities.
#[derive(Clone, Debug, Default, PartialEq, Eq, Serialize, Deserialize)]
pub struct Listing {
    /// The fields that show something other than a quantity.
    pub values: Vec<(String, String)>,
    pub concurrent: Vec<Concurrent>,
}

/// All that one field holds, if that is more than it shows.
#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
pub struct Concurrent {
    pub field: String,
    pub values: Vec<String>,
    pub added: u64,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum Outcome {
    /// A read's answer. `more` says that another page follows. There is no listing if the read gives none.
    Shown {
        contents: Contents,
        listing: Option<Listing>,
        degraded: bool,
        more: bool,
    },
    /// A write's answer.
    Saved { degraded: bool },
    /// 503 or 504. A write may still appear.
    Refused,
    /// 4xx. Nothing was written.
    Rejected,
    /// The write would have grown its cart beyond the limit. Nothing was written. The recorder must judge whether the cart
    /// can have been full, and report [`Self::Rejected`] if it does not.
    CartFull,
    /// An add met a field that holds text. Nothing was written.
    NotANumber,
    /// A timeout or a broken connection. A write may still appear, at any later time.
    Unanswered,
    /// No connection could be made.
    NotSent,
}

/// Something done to the cluster. Reporting too much, or for too long, is safe: it only makes the
/// checker more lenient.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct Fault {
    pub start: Time,
    /// `Time::MAX` if it never ended.
    pub end: Time,
    pub kind: FaultKind,
}

#[derive(Clone, Debug, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "snake_case")]
pub enum FaultKind {
    /// Killed, powered off or not yet listening. What it had synced is still on its disk.
    Down(String),
    Paused(String),
    /// Its disk was full, failing or hung.
    DiskFailing(String),
    /// Its processor was slow. Like the next two, that excuses lateness and never a refusal.
    Slow(String),
    SlowDisk(String),
    SlowLink {
        from: Vec<String>,
        to: Vec<String>,
    },
    /// At `start`, the node lost what it had stored after `since`: zero for a wipe, for damage, for a
    /// dead node's removal and for its replacement by a new machine; the time of the copy for an old
    /// disk, and for a machine reverted to a snapshot.
    DiskLost {
        node: String,
        since: Time,
        /// A node that is removed while it runs loses as well what it takes until this time.
        #[serde(default)]
        until: Option<Time>,
    },
    /// What `from` sent to `to` was dropped, all of it or enough to miss a deadline.
    Cut {
        from: Vec<String>,
        to: Vec<String>,
    },
    /// No member before `start`, and known to all by `end`.
    Joining(String),
    /// Asked to leave, or removed, at `start`; forgotten by all at `end`.
    Leaving(String),
    /// Its name went to a new machine at `start`, and the old one may have run on until `end`, unaware. Record
    /// the loss of its disk as well.
    Replaced(String),
    /// It was put back to a memory snapshot at `start`, while every peer that could have told it so was out of reach,
    /// or with a clock by which its leases still ran, and it ran on unaware until `end`. Record the loss of its disk as well.
    RevertedUnwitnessed(String),
    /// Its wall clock was wrong. That excuses a late expiry, and nothing else.
    WrongClock(String),
}

impl FaultKind {
    pub(crate) fn changes_owners(&self) -> bool {
        matches!(
            self,
            Self::Joining(_) | Self::Leaving(_) | Self::Replaced(_) | Self::RevertedUnwitnessed(_)
        )
    }

    pub(crate) fn is_slowness(&self) -> bool {
        matches!(
            self,
            Self::Slow(_) | Self::SlowDisk(_) | Self::SlowLink { .. }
        )
    }
}

/// What one owner held at the end.
#[derive(Clone, Debug, Serialize, Deserialize)]
pub struct FinalCopy {
    pub key: Key,
    pub node: String,
    pub contents: Contents,
    pub listing: Option<Listing>,
}
