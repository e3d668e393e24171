//! The deltas that a home was saving when it found that it had been put back to a memory snapshot.
//!
//! One may have the dots of a forgotten write that has since been removed. Its copy here would then take away what it replaced, and
//! put nothing in its place. So the home asks the other owners for their copies, before they can have fetched its own, and gives
//! such a delta [new dots](Row::stranded_by).

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::Map;
use crate::expiry::Evidence;
use crate::message::Id;
use crate::serve::{Ask, Copies, Life, Reply, Request, Tag, ToReplica, Turn};
use crate::store::Parcel;

/// Further ones are left as they are.
const MAX_ORPHANS: usize = 1024;

#[derive(Default)]
pub(in crate::serve) struct Orphans {
    by_id: Map<Id, Orphan>,
    /// Some have yet to be asked about.
    are_new: bool,
}

/// The owners that have yet to answer, and the life in which each was asked.
type Awaited = SmallVec<[(NodeId, Option<Life>); 2]>;

struct Orphan {
    parcel: Parcel,
    delta: Row,
    /// `None` until they are first asked.
    awaited: Option<Awaited>,
    /// What is to be merged, until that has worked.
    rescue: Option<(Parcel, Row)>,
}

impl Orphans {
    pub fn adopt(&mut self, writes: impl Iterator<Item = (Id, Parcel)>) {
        let orphans = writes.filter_map(|(id, parcel)| {
            let replaces = |it: &Row| it.has_contents() && !it.ended().is_empty();
            let orphan = Orphan {
                delta: parcel.open().filter(replaces)?,
                parcel,
                awaited: None,
                rescue: None,
            };
            Some((id, orphan))
        });
        (self.by_id).extend(orphans.take(MAX_ORPHANS - self.by_id.len()));
        self.are_new = !self.by_id.is_empty();
    }

    /// Call as each turn ends, and with `is_due` now and then.
    pub fn advance(&mut self, turn: &mut Turn, is_due: bool) {
        if std::mem::take(&mut self.are_new) || is_due {
            self.by_id.retain(|id, it| it.advance(turn, *id));
        }
    }

    /// Gives the reply back if it is about no orphan.
    pub fn hear(&mut self, turn: &mut Turn, from: NodeId, tag: Tag, reply: Reply) -> Option<Reply> {
        let Some(orphan) = self.by_id.get_mut(&tag.id) else {
            return Some(reply);
        };
        if let Reply::Answer { page, .. } = reply {
            let copy = page.and_then(|it| Row::decode(&it.row).ok());
            orphan.compare(from, &copy.unwrap_or_default());
            if !orphan.advance(turn, tag.id) {
                self.by_id.remove(&tag.id);
            }
        }
        None
    }
}

impl Orphan {
    fn compare(&mut self, owner: NodeId, copy: &Row) {
        (self.awaited.iter_mut()).for_each(|all| all.retain(|(it, _)| *it != owner));
        let Some((moved, dots)) = self.delta.stranded_by(copy) else {
            return;
        };
        let value = |&(old, new): &(Dot, Dot)| {
            let (_, value) = self.parcel.values.iter().find(|(dot, _)| *dot == old)?;
            Some((new, value.clone()))
        };
        let mut values = Vec::from_iter(dots.iter().filter_map(value));
        values.sort_unstable_by_key(|(dot, _)| *dot);
        let parcel = Parcel {
            values,
            ..Parcel::bare(self.parcel.key.clone(), moved.encode().into())
        };
        (self.awaited, self.rescue) = (Some(SmallVec::new()), Some((parcel, moved)));
    }

    /// Says whether there is more to do.
    fn advance(&mut self, turn: &mut Turn, id: Id) -> bool {
        let key = &self.parcel.key;
        let awaited = self.awaited.get_or_insert_with(|| {
            let owners = turn.view.ring().owners(turn.partition_of(key));
            let others = owners.iter().filter(|it| **it != turn.me);
            others.map(|it| (*it, None)).collect()
        });
        awaited.retain(|(it, _)| turn.view.is_present(*it));
        for (owner, asked_in) in awaited.iter_mut() {
            let life = turn.peers.life(*owner);
            if asked_in.replace(life) != Some(life) {
                let ask = Ask {
                    key: key.clone(),
                    page: Dot::FIRST,
                    unwanted: Row::default(),
                    have: None,
                    tips: None,
                    copies: Copies::Any,
                    evidence: Evidence::None,
                };
                let request = Request::Replica(ToReplica::Ask(ask));
                turn.peers.follow_up(*owner, Tag { id, round: 0 }, request);
            }
        }
        let is_kept =
            |(parcel, row): &mut (Parcel, Row)| turn.takes_rows() && turn.keep(parcel, row).is_ok();
        let is_rescued = self.rescue.take_if(is_kept).is_some();
        turn.counters.dot_collisions += u64::from(is_rescued);
        !awaited.is_empty() || self.rescue.is_some()
    }
}
