//! Marks that a holder cannot get to any owner. Another member may reach both, and reads through it must find the holder.
//!
//! At each turn the holder has one member relay one such mark. It tries them in order, and pays for each try as for a ping. One that
//! gets a mark through is a **bridge**, and is given the next at once. While any owner confirms marks, nothing is sent.

use std::collections::{BTreeSet, VecDeque};

use cartwheel_ring::NodeId;

use super::{MarkMessage, Nodes, RelayNews, Subject, confirmed};
use crate::budget::Purpose;
use crate::local::Local;
use crate::message::Id;
use crate::timing::marks::ROUND;
use crate::{Time, Traffic};

/// Beyond this the oldest is forgotten, and its mark is sent again later.
const MAX_UNDER_WAY: usize = 8;

#[derive(Default)]
pub(super) struct Bridging {
    /// The marks whose turn has yet to come. They are among those in the outboxes.
    waiting: Vec<Subject>,
    under_way: VecDeque<(Id, Subject, Time)>,
    /// The member that has got a mark through since the last try.
    bridge: Option<NodeId>,
    /// An index into the members.
    last_tried: usize,
}

/// Whether no owner has confirmed a mark of this fallback's, and none seems about to.
fn is_stranded(local: &Local, subject: Subject) -> bool {
    let is_silent = |owner: &NodeId| {
        let outbox = local.marks.outboxes.get(owner);
        (outbox.and_then(|it| it.subjects.get(&subject))).is_some_and(|it| {
            it.is_first_hand && (local.now - it.changed >= ROUND || local.is_down(*owner))
        })
    };
    let owners = local.view.ring().owners(subject.partition);
    owners.iter().all(is_silent) && local.marks.table.get(subject).is_some()
}

fn next_stranded(local: &mut Local) -> Option<Subject> {
    while let Some(subject) = local.marks.bridging.waiting.pop() {
        if is_stranded(local, subject) {
            return Some(subject);
        }
    }
    None
}

pub(super) fn take_turn(local: &mut Local) {
    if local.marks.bridging.waiting.is_empty() {
        let subjects = (local.marks.outboxes.values()).flat_map(|it| it.subjects.keys().copied());
        let stranded = BTreeSet::from_iter(subjects.filter(|it| is_stranded(local, *it)));
        local.marks.bridging.waiting = Vec::from_iter(stranded);
        local.rng.shuffle(&mut local.marks.bridging.waiting);
    }
    if let Some(subject) = next_stranded(local)
        && let Some(member) = (local.marks.bridging.bridge.take()).or_else(|| next_to_try(local))
    {
        send(local, member, subject);
    }
}

fn next_to_try(local: &mut Local) -> Option<NodeId> {
    let (members, last) = (local.view.present(), local.marks.bridging.last_tried);
    let (index, member) = (1..=members.len())
        .map(|step| (last + step) % members.len())
        .map(|index| (index, members[index]))
        .find(|(_, it)| *it != local.me && !local.is_down(*it))?;
    local.marks.bridging.last_tried = index;
    local.pay(member, Purpose::Ping).then_some(member)
}

fn send(local: &mut Local, member: NodeId, subject: Subject) {
    let Some(mark) = local.marks.table.get(subject).cloned() else {
        return;
    };
    let write = local.new_id();
    let under_way = &mut local.marks.bridging.under_way;
    under_way.truncate(MAX_UNDER_WAY - 1);
    under_way.push_front((write, subject, local.now));
    let relay = MarkMessage::Relay {
        coordinator: local.me,
        write,
        mark,
        to: Nodes::from_iter(local.view.ring().owners(subject.partition).iter().copied()),
    };
    local.send(member, Traffic::Request, relay);
}

/// Call with all news of a relay that this node has asked for.
pub(crate) fn relayed(local: &mut Local, from: NodeId, id: Id, news: &RelayNews) {
    let under_way = &mut local.marks.bridging.under_way;
    if let RelayNews::Taken(owner) = *news
        && let Some(index) = under_way.iter().position(|it| it.0 == id)
        && let Some((_, subject, sent)) = under_way.remove(index)
    {
        confirmed(local, owner, sent, &[subject]);
        local.marks.bridging.bridge = Some(from);
        if let Some(next) = next_stranded(local) {
            send(local, from, next);
        }
    }
}
