//! What an operator's order does to the member list of the node that takes it.

use std::sync::Arc;

use cartwheel_ring::{Awaits, Member, Members, NodeId, Order, Orders, Phase, SignedOrder};

use crate::WrongMember;
use crate::local::Local;

/// The order that has `name` leave, or that removes it with a number of at least `removal`.
pub(crate) fn draft_order(members: &Members, name: &str, removal: Option<u64>) -> Order {
    let listed = members.get(NodeId::of(name));
    // Whatever the clocks say, this revokes the credentials that followed the last removal.
    let last = listed.and_then(|it| it.revoked_until);
    let after_last = last.map_or(0, |last| last.saturating_add(1));
    Order {
        generation: listed.map_or(0, |it| it.incarnation.generation),
        removal: removal.map(|number| number.max(after_last)),
    }
}

/// The record of `name` once the order has been followed.
pub(super) fn record_after(
    local: &Local,
    name: &str,
    signed: SignedOrder,
) -> Result<Member, WrongMember> {
    let (id, members, order) = (NodeId::of(name), local.view.members(), signed.order);
    // A name may have a credential although it has never joined, or this node has not heard that it has.
    let may_add = order.removal.is_some() && local.view.len() < super::MAX_NAMES;
    let mut record = (members.get(id).map(|listed| Member::clone(listed)))
        .or_else(|| may_add.then(|| Member::never_joined(name, &local.settings.me.dc)))
        .ok_or_else(|| WrongMember::Unknown(name.to_owned()))?;
    let is_outranked = order.removal.is_some() && order.removal < record.revoked_until;
    if order.generation != record.incarnation.generation || is_outranked {
        return Err(WrongMember::Outdated(name.to_owned()));
    }
    let staying = members
        .all()
        .filter(|(other, record)| *other != id && record.phase == Phase::Active)
        .count();
    if staying == 0 {
        return Err(WrongMember::Last(name.to_owned()));
    }
    if order.removal.is_some() {
        record.revoked_until = order.removal;
        // With a leave that they cannot check, peers would drop the whole record, and this order with it.
        let has_proof = (record.orders.dismissal.as_ref())
            .is_some_and(|it| local.settings.authority.is_genuine(name, it));
        if !record.phase.is_gone() || !has_proof {
            record.phase = Phase::Removed;
            record.awaits = Awaits::NOBODY;
        }
    } else if record.phase == Phase::Active {
        if staying < local.settings.w {
            return Err(WrongMember::Needed(name.to_owned()));
        }
        record.phase = Phase::Leaving;
        // It is the leaver that ends the wait. And one that has yet to take its partitions has none to keep.
        let away = local.absentees();
        let may_wait = record.awaits.is_nobody() && !away.contains(&id);
        record.awaits = Awaits::all_of(away.into_iter().filter(|_| may_wait));
    }
    record.orders = Orders::behind(&record, record.orders.iter().chain([&Arc::new(signed)]));
    Ok(record)
}
