//! What clients ask of a node, and what it answers.
//!
//! By the time a request gets here it has been checked: sizes and quantities are in range, quorums lie
//! in `1..=N`, the edit suits the key's space, and contexts and tokens have been verified.

use std::fmt;
use std::sync::Arc;
use std::time::Duration;

use bytes::Bytes;
use cartwheel_causal::{Change, Context, PageCursor, Row, Timestamp};
use cartwheel_expiry::{Epitaph, Vouching};
use cartwheel_ring::{Key, NodeId};
use serde::Serialize;
use smallvec::SmallVec;

use crate::idempotency::Receipt;
use crate::{Basis, Carried, Deadline, Evidence, InTurn, List, Listed, Moment, RENEWAL_GRACE};

/// The driver's name for a request. Its top bit must not be set. Every request gets exactly one [`Reply`] with its ticket, unless it is abandoned.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub struct Ticket(pub u64);

impl Ticket {
    /// Set in the tickets of the requests that a node makes of itself, and in none of the driver's.
    pub(crate) const OWN: u64 = 1 << 63;

    pub(crate) fn is_own(self) -> bool {
        self.0 & Self::OWN != 0
    }
}

#[derive(Debug, Clone)]
pub enum Request {
    Read(Box<Read>),
    Write(Box<Write>),
    /// Each owner's own copy, fit to answer or not, with no merge and no repair.
    Inspect {
        key: Key,
        page: Box<PageCursor>,
        /// Only this node's copy, whether it is an owner or not.
        is_local: bool,
        /// As [`Read::max_bytes`], for each copy.
        max_bytes: usize,
    },
    List(List),
}

impl Request {
    /// `None` for a listing, which is about no one key.
    pub fn key(&self) -> Option<&Key> {
        match self {
            Self::Read(read) => Some(&read.key),
            Self::Write(write) => Some(&write.key),
            Self::Inspect { key, .. } => Some(key),
            Self::List(_) => None,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Read {
    pub key: Key,
    /// The cluster's R if absent.
    pub r: Option<usize>,
    /// Refuse rather than give a degraded answer.
    pub strict: bool,
    /// Even a strict read may use a lease, or a lone owner's recent word, as any other read does. Redis's own reads
    /// ask for this, and are then also refused before their clients time out, if the owners that they lack are down.
    pub trusts_clocks: bool,
    /// Rather than refuse, answer from whatever copies can be reached, however old, or from none. Such an answer
    /// is good only for its context: a write that must not be refused can at least replace what those copies hold.
    /// For the same reason a degraded answer takes in the copies of owners that are catching up.
    pub or_any_copy: bool,
    /// Make do with the copies and clocks that come within half a second, though the missing owners may be only slow.
    pub is_hurried: bool,
    /// Give the owners the receipts that they are found to lack, so that a retry can then ask them for it.
    pub shares_receipts: bool,
    /// Fill in [`Found::attempts`] with the key's latest receipts, for a merge to [carry](Carried).
    pub with_receipts: bool,
    /// Whether to fill in [`Found::basis`].
    pub is_for_edit: bool,
    /// No context is taken from the answer, and no write is built on it.
    pub only_shows: bool,
    /// The tokens of writes that the answer must include, merged; empty for none.
    pub after: Row,
    /// Where an object's page starts: [`PageCursor::FIRST`], or an earlier page's `next`.
    pub page: PageCursor,
    /// The largest copy that the client has memory for. A larger one ends the read with [`Reply::TooLarge`].
    pub max_bytes: usize,
    /// Whether to fill in [`Moment::clocks`].
    pub evidence: Evidence,
}

impl Read {
    pub fn of(key: Key) -> Self {
        Self {
            key,
            r: None,
            strict: false,
            trusts_clocks: false,
            or_any_copy: false,
            is_hurried: false,
            shares_receipts: false,
            with_receipts: false,
            is_for_edit: false,
            only_shows: false,
            after: Row::default(),
            page: PageCursor::FIRST,
            max_bytes: usize::MAX,
            evidence: Evidence::None,
        }
    }
}

#[derive(Debug, Clone)]
pub struct Write {
    pub key: Key,
    pub edit: Edit,
    pub context: Option<Context>,
    /// The client has kept its context, so the cart may have changed or expired since. The node's own reads give fresh ones.
    pub has_old_context: bool,
    /// The cluster's W if absent.
    pub w: Option<usize>,
    pub idempotency_key: Option<Bytes>,
    /// Whether to fill in [`Saved::known`].
    pub report: bool,
    /// Refuse it if a field that it names is known to hold no number, or the key to hold only a string.
    pub needs_numbers: bool,
    /// Its answer depends on its order among the key's other writes. So it is slow to leave the key's owner in this data center,
    /// and is counted if it does.
    pub takes_turn: bool,
    /// What such a write was worked out from, if it is an edit.
    pub turn: Option<InTurn>,
    /// It has no changes, and takes its turn as if it had been overtaken. The reply is [`Saved`] if no home gives turns, and a refusal if the line is too long.
    pub only_holds: bool,
    /// It ends a merge that moved all that the cart had. Any other line came during that merge, and so begins a new cart.
    pub empties: bool,
    /// For a graft.
    pub carried: Carried,
    /// Gives the cart a deadline so long after the write, with no read. It must have no context and no idempotency key, and may have no changes.
    pub lifetime: Option<Duration>,
    /// From a read that has been made for that lifetime after all. A split or a rejoin is then no reason to refuse it.
    pub vouching: Option<Box<Vouching>>,
    /// The same for any write to a cart that has no `lifetime` or `turn`, from a read that the node makes.
    /// No node stores the changes without it, and a retry of the write gives no other.
    pub expires_in: Option<Duration>,
    /// The deadline to give instead. [`Self::expires_in`] then only tells a retry from another request.
    pub fixed_deadline: Option<Deadline>,
    /// Asked before a deadline is saved: after any read for `expires_in`, and again as its dots come.
    pub is_still_wanted: Option<StillWanted>,
    /// The driver fills it in, if its client has left it at 0, and the write [assigns](Self::assigns) anything or has an idempotency key.
    pub timestamp: Timestamp,
}

impl Write {
    pub fn of(key: Key, edit: Edit) -> Self {
        Self {
            key,
            edit,
            context: None,
            has_old_context: false,
            w: None,
            idempotency_key: None,
            report: false,
            needs_numbers: false,
            takes_turn: false,
            turn: None,
            only_holds: false,
            carried: Carried::default(),
            empties: false,
            lifetime: None,
            vouching: None,
            expires_in: None,
            fixed_deadline: None,
            is_still_wanted: None,
            timestamp: Timestamp::default(),
        }
    }

    /// Its turn, if it has no changes.
    pub(crate) fn ended_turn(&self) -> Option<&InTurn> {
        let is_empty = matches!(&self.edit, Edit::Cart(changes) if changes.is_empty());
        self.turn.as_ref().filter(|_| is_empty)
    }

    pub fn assigns(&self) -> bool {
        matches!(&self.edit, Edit::Cart(changes) if changes.iter().any(|change| matches!(change, Change::Set { .. })))
    }
}

/// Says whether a write's client is still there, given the cart that was read for it. Once it has given up, that may be a later one.
#[derive(Clone)]
pub struct StillWanted(pub Arc<dyn Fn(&Row) -> bool + Send + Sync>);

impl fmt::Debug for StillWanted {
    fn fmt(&self, f: &mut fmt::Formatter<'_>) -> fmt::Result {
        f.debug_struct("StillWanted").finish_non_exhaustive()
    }
}

#[derive(Debug, Clone, Serialize)]
pub enum Edit {
    /// Each of a client's 1,000 changes may bring a second for the line's details, so there can be about twice as many.
    /// None adds more than 1,000,000 units to a line.
    Cart(Vec<Change>),
    Put(Bytes),
    Delete,
}

impl Edit {
    /// The size of the names and values that it brings.
    pub fn bytes(&self) -> usize {
        let bytes_of = |change: &Change| match change {
            Change::Add { field, .. } | Change::Lower { field, .. } => field.len(),
            Change::Set { field, value } => field.len() + value.len(),
            Change::Graft(graft) => graft.cart_bytes_at_most(),
            Change::Rank { field, .. } => field.len(),
            Change::Remove { .. } | Change::Clear | Change::Stamp(_) => 0,
        };
        match self {
            Self::Cart(changes) => changes.iter().map(bytes_of).sum(),
            Self::Put(value) => value.len(),
            Self::Delete => 0,
        }
    }
}

#[derive(Debug, Clone)]
pub enum Reply {
    Found(Box<Found>),
    Saved(Box<Saved>),
    Inspected(Vec<Inspected>),
    Listed(Listed),
    /// No refusal: the read is to be made again, with a [`Read::max_bytes`] of at least `bytes`.
    TooLarge {
        read: Box<Read>,
        bytes: usize,
    },
    Refused(Refusal),
}

#[derive(Debug, Clone)]
pub struct Found {
    /// The encoded row. For an object it covers this page's versions and no other live one.
    pub row: Bytes,
    /// The same row, which has a cart's lines, and gives the context. Lines that have expired are superseded in it.
    pub decoded: Arc<Row>,
    /// An object's versions on this page.
    pub values: Vec<Bytes>,
    pub next: Option<PageCursor>,
    pub degraded: bool,
    /// How many members were known to be silent, or to have no disk.
    pub unheard: usize,
    pub moment: Moment,
    /// The row as it is stored, if it shows no line and the read has hidden anything in it.
    pub remains: Option<Arc<Row>>,
    pub source: Source,
    /// The receipts that the read found on too few disks, for [`Context::records`].
    pub records: Bytes,
    /// The [dots](Row::spent) that the context leaves out.
    pub spent: Option<Arc<Row>>,
    /// In a degraded answer, the owners that had caught up and whose copies went into it. None, if it has left out a copy.
    pub voters: SmallVec<[NodeId; 2]>,
    /// The answer is degraded, and an owner in reach showed no copy, or a copy was left out. It may show one to a read that takes [any](Read::or_any_copy).
    pub passed_over_an_owner: bool,
    /// For [`Write::turn`], if it was asked for and the answer rests on a fit copy.
    pub basis: Option<Basis>,
    pub attempts: Attempts,
}

/// The receipts that a read has sought, if it found any, and the row as it is stored.
#[derive(Debug, Clone, Default)]
pub struct Attempts(pub(crate) Option<Arc<(Vec<Receipt>, Arc<Row>)>>);

/// What a read's answer rests on. Only one that takes [any copy](Read::or_any_copy) settles for less than the first.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq)]
pub enum Source {
    #[default]
    FitCopy,
    /// An owner that has yet to catch up since it started. What it has may be long gone, and must not be shown.
    OldDisk,
    /// Only the writes that fallbacks and new owners happen to have, or nothing.
    Fragments,
}

impl Found {
    /// What the client is to send back with an edit.
    pub fn context(&self) -> Context {
        let mut context = Context::of(&self.decoded);
        if let Some(spent) = &self.spent {
            context = context.without(spent);
        }
        let sealed = self.decoded.sealed();
        if !sealed.is_empty() {
            context = context.without(&sealed);
        }
        context.deadline = self.moment.next_end;
        context.records = self.records.clone();
        context
    }

    /// Puts a cart as expiry leaves it in place of the cart as it is stored.
    pub(crate) fn show(&mut self, row: impl Into<Arc<Row>>, moment: Moment) {
        let row = row.into();
        if row != self.decoded {
            self.remains = row.key_type().is_none().then(|| self.decoded.clone());
            (self.row, self.decoded) = (row.encode().into(), row);
        }
        self.moment = moment;
    }

    /// How the key's last cart ended, if it shows no line.
    pub fn epitaph(&self) -> Option<Epitaph> {
        let stored = self.remains.as_ref().unwrap_or(&self.decoded);
        Epitaph::if_known(stored)
    }

    /// For how long from the start of the read a renewal is sure to come before the cart can be destroyed. `None` for any time.
    pub fn time_to_renew(&self, own_clock: Timestamp) -> Option<Duration> {
        let Deadline::At(deadline) = Deadline::of(&self.decoded)? else {
            return None;
        };
        let began = self.moment.clocks.map_or(own_clock, |it| it.earliest);
        let left = Duration::from_millis(deadline.0.saturating_sub(began.0));
        Some(left.saturating_add(RENEWAL_GRACE))
    }

    /// What [`Read::max_bytes`] limits.
    pub fn bytes(&self) -> usize {
        self.row.len() + self.values.iter().map(Bytes::len).sum::<usize>()
    }
}

#[derive(Debug, Clone, Default)]
pub struct Saved {
    /// The write's dots, to be signed as its token.
    pub token: Row,
    /// The write as the replicas got it, without an object's value.
    pub delta: Row,
    /// Whether as many owners have it as the cluster's W, so that a read which is not degraded will find it.
    pub is_on_quorum: bool,
    pub laggards: Laggards,
    /// The updated context, if the write had one.
    pub context: Option<Context>,
    /// If asked for: the fields that the write added to, as it and the replicas that confirmed it and are fit to answer
    /// reads know them. `None` if no such replica has confirmed it, or if they may lack a write and no read has found that in time.
    pub known: Option<Arc<Row>>,
    pub degraded: bool,
    /// If it had a [`Write::lifetime`], or its [`Write::expires_in`] was saved late.
    pub renewed: Option<Renewed>,
    /// The deadline that it has left its cart with, if it had an [`Write::expires_in`].
    pub deadline: Option<Deadline>,
    /// It is a write to a cart, and the node that numbered it had stored an earlier attempt with its idempotency key.
    pub is_retry: bool,
}

/// How a deadline that was given with no read has turned out.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Renewed {
    InTime,
    /// A replica has a longer deadline, or no cart, or another time. It is to be given again, from a read.
    InDoubt,
    /// It was saved so long after the old one that the cart may have been destroyed.
    Late,
}

/// The owners that had not confirmed a saved write when it was answered.
pub type Laggards = SmallVec<[NodeId; 3]>;

#[derive(Debug, Clone)]
pub struct Inspected {
    pub node: NodeId,
    /// `None` if the owner did not reply. `degraded` here means that it does not vote yet.
    pub copy: Option<Found>,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq, thiserror::Error)]
pub enum Refusal {
    #[error(
        "only {confirmed} of {w} nodes confirmed the write; it may still appear, so retry with the same idempotency key"
    )]
    Unconfirmed { confirmed: usize, w: usize },
    #[error("no owner of this key is both reachable and caught up; try again shortly")]
    Unavailable,
    #[error("only a degraded answer is possible now; try again shortly, or read without strict")]
    OnlyDegraded,
    /// The client's mistake: nothing was written.
    #[error("this idempotency key was used for a different request; give each request its own")]
    IdempotencyKeyReused,
    /// This attempt wrote nothing. An earlier one that is in flight or out of reach may still appear.
    #[error(
        "this write would grow the cart beyond its limit of {limit} bytes, so this attempt wrote nothing; remove some lines, \
         or raise max_cart_bytes in the cluster file and restart the nodes one at a time"
    )]
    CartFull { limit: usize },
    /// Nothing was written. Only a write that [asks for it](Write::needs_numbers) is refused so.
    #[error("hash value is not an integer")]
    NotANumber,
    /// The same.
    #[error("Operation against a key holding the wrong kind of value")]
    OnlyAString,
    /// The same.
    #[error("increment or decrement would overflow")]
    Overflow,
    /// Nothing was written. Only a write with a [lifetime](Write::lifetime) is refused so, or one with an [`expires_in`](Write::expires_in) and an
    /// idempotency key, if an attempt at it may save the deadline apart.
    #[error("this deadline can be given only after a read")]
    NeedsARead,
    /// Nothing was written. Only a write that is [no longer wanted](Write::is_still_wanted) is refused so.
    #[error(
        "nothing was written, because the connection may have been closed or half closed; send the write again, and keep it open"
    )]
    Unwanted,
}

impl Refusal {
    /// Whether the request was at fault, and not the cluster.
    pub fn is_client_error(self) -> bool {
        matches!(
            self,
            Self::IdempotencyKeyReused
                | Self::CartFull { .. }
                | Self::NotANumber
                | Self::OnlyAString
                | Self::Overflow
                | Self::NeedsARead
        )
    }
}
