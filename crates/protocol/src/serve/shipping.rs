//! What a home and its replicas say to each other.
//!
//! A home sends a turn's deltas for one set of owners as one [`Shipment`]. Each key's is a [`Load`] with a **place** of its own.
//! A replica answers for all the places of which it has the same to say, with one [`Word`].
//!
//! Below level 13 a shipment has one load, and both travel in their older forms.

use std::ops::Deref;
use std::sync::{Arc, OnceLock};

use bytes::Bytes;
use cartwheel_causal::{Row, Timestamp};
use cartwheel_ring::NodeId;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

use super::{CopyNews, Delta, Keeping, Reply, Store, ToReplica};
use crate::Level;
use crate::expiry::Belief;
use crate::report::ReportWanted;

/// Deltas to merge, and to confirm once they are on disk.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Shipment {
    pub terms: Terms,
    /// Those that its home began with. A node may be sent only some.
    pub all: Places,
    pub loads: Vec<Load>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Terms {
    pub keeping: Keeping,
    /// A node that is no owner is sent it too.
    pub has_stand_in: bool,
    /// It renews deadlines on the word of one copy, and its home stores it only once a second owner has.
    pub needs_a_second: bool,
    /// The owners that the home cannot reach. Their leases are to be revoked.
    pub revoke: SmallVec<[NodeId; 1]>,
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Load {
    pub place: u8,
    pub delta: SharedDelta,
    /// The home doubts it, and wants an outline from every replica.
    pub is_doubted: bool,
    pub belief: Belief,
    pub report: Option<ReportWanted>,
}

/// How far a replica has got with some loads.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Word {
    pub places: Places,
    /// Word of the request's other loads is yet to come.
    pub is_partial: bool,
    pub news: CopyNews,
    /// Each stands in for the remark in `news`, at its place.
    pub exceptions: Vec<(u8, Remark)>,
}

/// What a replica has to say of a key for which it has stored a delta.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Remark {
    /// As [`ReportWanted::news`] and [`ReportWanted::objection`].
    pub report: Option<Bytes>,
    pub objection: Option<Box<Row>>,
    pub clock: Timestamp,
    pub outline: Option<Box<Row>>,
    pub not_dead: Row,
}

/// A set of a shipment's loads.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Places(pub u64);

/// A delta that the entry, the home and its own replica need neither copy nor decode.
#[derive(Debug, Clone)]
pub(crate) struct SharedDelta(Arc<(Delta, OnceLock<Option<Row>>)>);

impl Shipment {
    pub fn places(&self) -> Places {
        self.loads.iter().map(|it| it.place).collect()
    }

    pub fn into_request(mut self, level: Level) -> ToReplica {
        if level >= Level::V13 {
            return ToReplica::Ship(self);
        }
        let load = self.loads.pop().expect("it has one load");
        ToReplica::Store(Box::new(Store {
            delta: load.delta,
            keeping: self.terms.keeping,
            has_stand_in: self.terms.has_stand_in,
            is_doubted: load.is_doubted,
            belief: load.belief,
            report: load.report,
            revoke: self.terms.revoke,
        }))
    }
}

impl From<Store> for Shipment {
    fn from(store: Store) -> Self {
        Self {
            terms: Terms {
                keeping: store.keeping,
                has_stand_in: store.has_stand_in,
                needs_a_second: false,
                revoke: store.revoke,
            },
            all: Places::default(),
            loads: vec![Load {
                place: 0,
                delta: store.delta,
                is_doubted: store.is_doubted,
                belief: store.belief,
                report: store.report,
            }],
        }
    }
}

impl Word {
    pub fn of(places: Places, news: CopyNews) -> Self {
        Self {
            places,
            is_partial: false,
            news,
            exceptions: Vec::new(),
        }
    }

    pub fn into_reply(mut self, level: Level) -> Reply {
        if level >= Level::V13 || self.places != Places::only(0) || self.is_partial {
            return Reply::Word(self);
        }
        if let (CopyNews::Stored(stored), Some((_, own))) = (&mut self.news, self.exceptions.pop())
        {
            stored.remark = own;
        }
        Reply::Copy(self.news)
    }
}

impl Remark {
    /// The replica agrees with the home in everything.
    pub fn usual(clock: Timestamp) -> Self {
        Self {
            report: Some(Bytes::new()),
            objection: None,
            clock,
            outline: None,
            not_dead: Row::default(),
        }
    }

    pub fn is_usual(&self) -> bool {
        self.report.as_ref().is_some_and(Bytes::is_empty)
            && self.objection.is_none()
            && self.outline.is_none()
            && self.not_dead.is_empty()
    }
}

impl Places {
    pub const MOST: usize = u64::BITS as usize;

    /// Empty for a place that no shipment has.
    pub fn only(place: u8) -> Self {
        Self(1_u64.checked_shl(place.into()).unwrap_or(0))
    }

    pub fn is_empty(self) -> bool {
        self.0 == 0
    }

    pub fn len(self) -> usize {
        self.0.count_ones() as usize
    }

    pub fn add(&mut self, place: u8) {
        self.0 |= Self::only(place).0;
    }

    pub fn among(self, others: Self) -> Self {
        Self(self.0 & others.0)
    }

    pub fn without(self, others: Self) -> Self {
        Self(self.0 & !others.0)
    }

    pub fn iter(mut self) -> impl Iterator<Item = u8> + Clone {
        std::iter::from_fn(move || {
            let first = (!self.is_empty()).then(|| self.0.trailing_zeros() as u8)?;
            self.0 &= self.0 - 1;
            Some(first)
        })
    }
}

impl FromIterator<u8> for Places {
    fn from_iter<I: IntoIterator<Item = u8>>(places: I) -> Self {
        Self(places.into_iter().fold(0, |all, it| all | Self::only(it).0))
    }
}

impl SharedDelta {
    /// `row` is what the delta's parcel opens to.
    pub fn new(delta: Delta, row: Row) -> Self {
        Self(Arc::new((delta, Some(row).into())))
    }

    /// `None` if it is malformed.
    pub fn row(&self) -> Option<&Row> {
        let (delta, row) = &*self.0;
        row.get_or_init(|| delta.parcel.open()).as_ref()
    }
}

impl From<Delta> for SharedDelta {
    fn from(delta: Delta) -> Self {
        Self(Arc::new((delta, OnceLock::new())))
    }
}

impl Deref for SharedDelta {
    type Target = Delta;

    fn deref(&self) -> &Delta {
        &self.0.0
    }
}

impl Serialize for SharedDelta {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        Delta::serialize(self, serializer)
    }
}

impl<'de> Deserialize<'de> for SharedDelta {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Delta::deserialize(deserializer).map(Self::from)
    }
}
