//! Taking back the unsigned dismissals that only a removed or replaced process lists.
//!
//! Members take a signed order from such a process, and no other dismissal. But the process needs the members' ring to
//! hand its rows over, and their list to exit. So it gives way to them, which is the only time that a list goes back.
//! It is then as if it had never heard of the order. No member's list changes.
//!
//! It gives way only to a list that most of the members hold. One thief cannot have it forget his own removal, or any other.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Member, Members, NodeId, Phase};

use super::hearing::is_dismissal;
use crate::local::Local;
use crate::store::Digest;

/// The list that each active member has lately been seen to hold. It is emptied whenever this node's own changes.
#[derive(Default)]
pub(super) struct Votes(BTreeMap<NodeId, Digest>);

impl Votes {
    pub fn note(&mut self, local: &Local, from: NodeId, list: Digest) {
        let listed = local.view.members().get(from);
        if local.phase() == Phase::Removed && listed.is_some_and(|it| it.phase == Phase::Active) {
            self.0.insert(from, list);
        }
    }

    /// The list that `member` holds, if most of the active members do.
    pub fn majority_with(&self, local: &Local, member: NodeId) -> Option<Digest> {
        let list = *self.0.get(&member)?;
        let present = local.view.members().present();
        let active = present.filter(|(_, it)| it.phase == Phase::Active).count();
        let holders = self.0.values().filter(|it| **it == list).count();
        (holders > active / 2).then_some(list)
    }

    /// The majority's list, if this node's is the same but for dismissals of others. `records` are all that `from` has in `buckets`.
    pub fn list_to_go_back_to(
        &self,
        local: &Local,
        from: NodeId,
        records: &[Arc<Member>],
        buckets: u64,
    ) -> Option<Members> {
        let (digest, mine) = (self.majority_with(local, from)?, local.view.members());
        let shared = mine.all().filter(|(id, _)| buckets >> id.bucket() & 1 == 0);
        let mut theirs = Members::default();
        for record in shared.map(|(_, it)| it).chain(records) {
            theirs.merge(record.clone());
        }
        let has_no_news = (theirs.all())
            .all(|(id, record)| mine.get(id).is_some_and(|listed| listed.covers(record)));
        let may_go = |(id, listed): (NodeId, &Arc<Member>)| {
            let is_same_process = match theirs.get(id) {
                Some(record) if record == listed => return true,
                Some(record) => !listed.is_later_than(record),
                None => listed.phase.is_gone(),
            };
            let known = theirs
                .get(id)
                .map(|it| it.orders.clone())
                .unwrap_or_default();
            let has_order_to_pass_on = listed.orders.iter().any(|order| {
                known.iter().all(|it| it != order)
                    && local.settings.authority.is_genuine(&listed.name, order)
            });
            !has_order_to_pass_on
                && id != local.me
                && is_same_process
                && is_dismissal(&theirs, listed)
        };
        let is_majoritys = Digest(theirs.digest()) == digest && digest != local.view.digest();
        (is_majoritys && has_no_news && mine.all().all(may_go)).then_some(theirs)
    }
}
