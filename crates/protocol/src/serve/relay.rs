//! What an entry says to the **relay** that reads a [crowded](super::crowds) cart for it, and which nodes those are.

use std::collections::BTreeMap;
use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::Row;
use cartwheel_ring::{Key, NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::route::{Route, STAND_INS};
use super::{Holder, Turn};
use crate::{Found, Moment, Read, Refusal, Source};

/// A data center has a relay for so many of its other members, and a spare for that.
const ENTRIES_PER_RELAY: usize = 6;
pub(crate) const MOST_RELAYS: usize = 4;

/// "Read this cart, beginning no sooner than now."
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) struct Proxy {
    pub order: Order,
    /// The entry's, which the relay must have too.
    pub usual_r: usize,
    /// Those that the entry knows of, each with whether it is in the entry's reach.
    pub holders: Vec<(Holder, bool)>,
}

/// The fields are those of [`Read`].
#[derive(Debug, Clone, PartialEq, Eq, Hash, Serialize, Deserialize)]
pub(crate) struct Order {
    pub key: Key,
    pub r: Option<usize>,
    strict: bool,
    trusts_clocks: bool,
    only_shows: bool,
}

impl Order {
    pub fn of(read: &Read) -> Self {
        Self {
            key: read.key.clone(),
            r: read.r,
            strict: read.strict,
            trusts_clocks: read.trusts_clocks,
            only_shows: read.only_shows,
        }
    }

    pub fn read(&self) -> Read {
        Read {
            r: self.r,
            strict: self.strict,
            trusts_clocks: self.trusts_clocks,
            only_shows: self.only_shows,
            ..Read::of(self.key.clone())
        }
    }
}

#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum Relayed {
    Found(Arc<Finding>),
    Unavailable,
    OnlyDegraded,
}

/// The fields are those of [`Found`].
#[derive(Debug, Serialize, Deserialize)]
pub(crate) struct Finding {
    row: Bytes,
    degraded: bool,
    unheard: usize,
    /// Without the row, if it is [deferred](Moment::detach).
    moment: (Moment, Option<bool>),
    remains: Option<Arc<Row>>,
    records: Bytes,
    spent: Option<Arc<Row>>,
    voters: SmallVec<[NodeId; 2]>,
    passed_over_an_owner: bool,
}

impl Relayed {
    pub fn of(reply: crate::Reply) -> Option<Self> {
        let mut found = match reply {
            crate::Reply::Found(found) if found.source == Source::FitCopy => *found,
            crate::Reply::Refused(Refusal::Unavailable) => return Some(Self::Unavailable),
            crate::Reply::Refused(Refusal::OnlyDegraded) => return Some(Self::OnlyDegraded),
            _ => return None,
        };
        let deferred = found.moment.detach(&found.decoded);
        Some(Self::Found(Arc::new(Finding {
            row: found.row,
            degraded: found.degraded,
            unheard: found.unheard,
            moment: (found.moment, deferred),
            remains: found.remains,
            records: found.records,
            spent: found.spent,
            voters: found.voters,
            passed_over_an_owner: found.passed_over_an_owner,
        })))
    }

    pub fn is_whole(&self) -> bool {
        matches!(self, Self::Found(it) if !it.degraded)
    }

    /// `None` if its row is malformed.
    pub fn outcome(&self) -> Option<Result<Box<Found>, Refusal>> {
        let it = match self {
            Self::Found(finding) => finding,
            Self::Unavailable => return Some(Err(Refusal::Unavailable)),
            Self::OnlyDegraded => return Some(Err(Refusal::OnlyDegraded)),
        };
        let row = Arc::new(Row::decode(&it.row).ok()?);
        let (mut moment, deferred) = it.moment.clone();
        moment.attach(&row, deferred);
        Some(Ok(Box::new(Found {
            unheard: it.unheard,
            moment,
            remains: it.remains.clone(),
            records: it.records.clone(),
            spent: it.spent.clone(),
            voters: it.voters.clone(),
            passed_over_an_owner: it.passed_over_an_owner,
            ..super::of_cart(it.row.clone(), row, it.degraded)
        })))
    }
}

impl Turn<'_> {
    /// This node's relay for a partition, and its spare. They follow the owner's stand-ins, which are also its witnesses, and share as
    /// few machines as they can with it and each other. An owner has none, and nor has any node of a data center that is too small for a crowd.
    pub fn relays(&self, partition: Partition) -> Option<[NodeId; 2]> {
        let (route, members) = (Route::of(self, partition), self.view.members());
        let near = route.others().skip(STAND_INS);
        let mut near = Vec::from_iter(near.take_while(|it| self.view.dc_of(*it) == self.dc));
        let count = (near.len() / ENTRIES_PER_RELAY).min(MOST_RELAYS);
        if count == 0 || route.owners.contains(&self.me) {
            return None;
        }
        let mut used = BTreeMap::new();
        let mut take_place = |node: &NodeId| {
            let machine = members.get(*node).map(|it| &it.machine);
            *used.entry(machine).and_modify(|it| *it += 1).or_insert(0)
        };
        route.owners.iter().for_each(|it| _ = take_place(it));
        near.sort_by_cached_key(take_place);
        let own_place = near[..count].iter().position(|it| *it == self.me);
        let place = own_place.unwrap_or((self.me.0 % count as u64) as usize);
        Some([near[place], near[count + place]])
    }
}
