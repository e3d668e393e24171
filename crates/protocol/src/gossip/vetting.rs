//! Checking that an operator wanted a leave or a removal, before any peer is believed about it.
//!
//! A dismissal that carries a genuine order is taken from anybody, even a removed process. One that carries none is dropped.
//!
//! The exception is a cluster that [has unsigned orders](crate::Authority::has_unsigned_orders), which joiners and old disks
//! must still learn. There a node drops a member that it lists, or changes its data centers, once most of the others say so. About any other name, it
//! believes those whom it believes about joins.

use std::collections::BTreeMap;
use std::sync::Arc;

use cartwheel_ring::{Change, Member, NodeId, Orders, Phase};

use super::hearing::is_dismissal;
use super::inquest::{has_suffix, is_revocation_news};
use crate::local::Local;

/// Beyond this many, a peer's word is not counted. Comparing lists brings it again.
const MAX_VOICES: usize = 1 << 20;

/// A record that has passed, with its genuine orders and no others.
pub(super) struct Vetted {
    pub record: Arc<Member>,
    /// As much of it as holds whoever sent it, if that is news.
    pub proven: Option<Arc<Member>>,
}

/// What one member has said of another, with no order to show for it.
struct Voice {
    stage: (u32, Phase),
    revoked_until: Option<u64>,
}

#[derive(Default)]
pub(super) struct Vetting {
    /// Genuine orders that the list may not have yet. Every seed sends a joiner the same ones, and a signature is dear to check.
    checked: BTreeMap<NodeId, Orders>,
    /// By the member that is said to be dismissed, and the one that says so.
    voices: BTreeMap<(NodeId, NodeId), Voice>,
}

impl Vetting {
    /// `None` if the record is to be dropped.
    pub fn vet(&mut self, local: &Local, from: NodeId, mut record: Arc<Member>) -> Option<Vetted> {
        let (id, members) = (record.id(), local.view.members());
        let listed = members.get(id);
        let unproven = |record| {
            Some(Vetted {
                record,
                proven: None,
            })
        };
        if listed.is_some_and(|listed| listed.covers(&record)) {
            return unproven(record);
        }
        // An id is only a hash. Another name could be made to have a member's, and one with a suffix needs no order.
        if listed.is_some_and(|listed| listed.name != record.name) {
            return None;
        }
        let orders = self.genuine_orders(local, &record);
        if orders != record.orders {
            Arc::make_mut(&mut record).orders = orders;
        }
        if has_suffix(&record) || !is_dismissal(members, &record) {
            return unproven(record);
        }
        // It is the leaver that says when it has left.
        let ordered_phase = match record.phase {
            Phase::Left => Phase::Leaving,
            phase => phase,
        };
        let ordered_stage = (record.incarnation.generation, ordered_phase);
        let is_new_phase =
            ordered_phase != Phase::Active && Some(ordered_stage) > listed.map(|it| it.stage());
        let is_unsigned = (is_new_phase && record.orders.dismissal.is_none())
            || (is_revocation_news(members, &record) && record.orders.revocation.is_none());
        let member = listed.filter(|it| local.view.founded && !it.phase.is_gone());
        if is_unsigned {
            if !local.settings.authority.has_unsigned_orders {
                return None;
            } else if member.is_none() && !(local.view.founded && Change::is_named_by(&record)) {
                return unproven(record);
            } else if !self.do_most_say_so(local, from, &record) {
                return None;
            }
        }
        let proven = match member {
            None => (local.view.founded && record.phase.is_gone()).then(|| record.clone()),
            Some(_) if is_unsigned || record.phase == Phase::Removed => Some(record.clone()),
            Some(member) => (member.incarnation.generation == ordered_stage.0).then(|| {
                Arc::new(Member {
                    phase: ordered_phase,
                    revoked_until: record.revoked_until,
                    orders: record.orders.clone(),
                    awaits: record.awaits.clone(),
                    ..Member::clone(member)
                })
            }),
        };
        Some(Vetted { record, proven })
    }

    fn genuine_orders(&mut self, local: &Local, record: &Member) -> Orders {
        let listed = local.view.members().get(record.id()).map(|it| &it.orders);
        let known = listed.into_iter().chain(self.checked.get(&record.id()));
        let mut genuine = Vec::from_iter(known.flat_map(Orders::iter));
        for order in record.orders.iter() {
            if !genuine.contains(&order)
                && (local.settings.authority.is_genuine(&record.name, order))
            {
                genuine.push(order);
            }
        }
        let orders = Orders::behind(record, genuine.into_iter());
        if orders != Orders::default() {
            self.checked.insert(record.id(), orders.clone());
        }
        orders
    }

    fn do_most_say_so(&mut self, local: &Local, from: NodeId, record: &Member) -> bool {
        let (id, stage, revoked_until) = (record.id(), record.stage(), record.revoked_until);
        let has_a_say =
            |peer: NodeId| peer != id && peer != local.me && local.view.is_present(peer);
        if has_a_say(from) && self.voices.len() < MAX_VOICES {
            self.voices.insert(
                (id, from),
                Voice {
                    stage,
                    revoked_until,
                },
            );
        }
        let says_so = |((_, peer), voice): &(&(NodeId, NodeId), &Voice)| {
            has_a_say(*peer) && voice.stage == stage && voice.revoked_until == revoked_until
        };
        let voices = self.voices.range((id, NodeId(0))..=(id, NodeId(u64::MAX)));
        let others = local.view.present().iter().filter(|it| has_a_say(**it));
        2 * voices.filter(says_so).count() > others.count()
    }

    /// Call when the list has changed.
    pub fn tidy(&mut self, local: &Local) {
        self.voices
            .retain(|(id, peer), _| local.view.is_present(*id) && local.view.is_present(*peer));
        if local.view.founded {
            self.checked.clear();
        }
    }
}
