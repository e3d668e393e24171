//! The last step of a degraded write: [marking](crate::marks) its key, so that the next read finds it.
//!
//! The mark goes to each owner in reach that lacks the delta, and to the nearest in any case, since an owner passes it on to
//! those that the coordinator does not tell. If none confirms it, the holders are told to see to that.
//!
//! A link that has just become slow looks like one that is cut, and other nodes may read the owners at its far end promptly.
//! So until enough owners for any read quorum have the mark or the delta, the write waits for all that may be in reach, for as
//! long as its promised time allows. And the nodes that have stored it may reach owners that the coordinator cannot, so it has them
//! **relay** the mark, and waits for those owners too.

use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::budget::Purpose;
use crate::health::Wait;
use crate::local::Local;
use crate::marks::{Mark, MarkMessage, Nodes, RelayNews};
use crate::message::Id;
use crate::timing::marks::{
    AWAIT_HOLDERS_UNTIL_AGE, AWAIT_OWNERS_FOR, AWAIT_RELAY_FOR, LONGEST_SILENCE, RELAY_AGAIN_AFTER,
};
use crate::timing::write::HOLD_UNTIL_AGE;
use crate::{Time, Traffic};

/// A node that has yet to confirm the mark.
struct Untold {
    node: NodeId,
    /// `None` until the first try.
    due: Option<Time>,
}

/// Another node that has stored the write.
struct Relay {
    node: NodeId,
    /// The owners that are down for it too.
    out_of_reach: Nodes,
    /// Those that it was last asked to tell.
    asked_to_tell: Nodes,
    first_asked: Option<Time>,
    due: Time,
}

pub(super) struct Marking {
    write: Id,
    mark: Mark,
    began: Time,
    untold: SmallVec<[Untold; 2]>,
    /// Whether the owners that are told are to tell the others.
    is_passed_on: bool,
    /// A node that has confirmed the mark.
    first_told: Option<NodeId>,
    relays: SmallVec<[Relay; 2]>,
    /// The holders are being told that no owner has.
    is_left_to_holders: bool,
    /// A holder believes in other owners. It is given the time to tell them.
    is_ring_in_doubt: bool,
}

impl Marking {
    /// `to_tell` has owners, and the holders that do not know that they are.
    pub fn new(
        local: &Local,
        write: Id,
        mark: Mark,
        to_tell: impl Iterator<Item = NodeId>,
        replicas: impl Iterator<Item = NodeId>,
        is_ring_in_doubt: bool,
    ) -> Self {
        let relays = replicas.filter(|it| *it != local.me).map(|node| Relay {
            node,
            out_of_reach: Nodes::new(),
            asked_to_tell: Nodes::new(),
            first_asked: None,
            due: local.now,
        });
        let untold = SmallVec::from_iter(to_tell.map(|node| Untold { node, due: None }));
        let is_told = |owner: &NodeId| {
            !local.is_down(*owner) && untold.iter().any(|it: &Untold| it.node == *owner)
        };
        let owners = local.view.ring().owners(mark.subject.partition);
        Self {
            write,
            mark,
            began: local.now,
            is_passed_on: is_ring_in_doubt || !owners.iter().all(is_told),
            untold,
            first_told: None,
            relays: relays.collect(),
            is_left_to_holders: false,
            is_ring_in_doubt,
        }
    }

    pub fn is_untold(&self, node: NodeId) -> bool {
        self.untold.iter().any(|untold| untold.node == node)
    }

    pub fn marked(&mut self, from: NodeId, news: Option<RelayNews>) {
        match news {
            None => {
                self.untold.retain(|untold| untold.node != from);
                self.first_told.get_or_insert(from);
            }
            Some(RelayNews::Taken(owner)) => self.untold.retain(|untold| untold.node != owner),
            Some(RelayNews::Trying(owners)) => {
                for relay in self.relays.iter_mut().filter(|it| it.node == from) {
                    let given_up =
                        (relay.asked_to_tell.drain(..)).filter(|it| !owners.contains(it));
                    relay.out_of_reach.extend(given_up);
                }
            }
        }
    }

    /// Has the relays tell the owners that are down for this node. Says whether any of them may yet.
    fn relay(&mut self, local: &mut Local) -> bool {
        let mut is_awaited = false;
        for relay in &mut self.relays {
            let is_owed = |it: &NodeId| local.is_down(*it) && !relay.out_of_reach.contains(it);
            let to = Nodes::from_iter(self.untold.iter().map(|it| it.node).filter(is_owed));
            if to.is_empty() || local.is_down(relay.node) {
                continue;
            }
            let is_first = relay.first_asked.is_none();
            if local.now - *relay.first_asked.get_or_insert(local.now) >= AWAIT_RELAY_FOR {
                continue;
            }
            is_awaited = true;
            if local.now >= relay.due && (is_first || local.pay(relay.node, Purpose::Write)) {
                relay.due = local.now + RELAY_AGAIN_AFTER;
                relay.asked_to_tell.clone_from(&to);
                let message = MarkMessage::Relay {
                    coordinator: local.me,
                    write: self.write,
                    mark: self.mark.clone(),
                    to,
                };
                local.ask(relay.node, Traffic::Request, message);
            }
        }
        is_awaited
    }

    /// Sends what is due, and says whether the write may be answered. `arrived` is when its first client asked.
    pub fn advance(
        &mut self,
        local: &mut Local,
        arrived: Time,
        do_enough_owners_know: bool,
    ) -> bool {
        let (write, now) = (self.write, local.now);
        let is_early = now - self.began < AWAIT_OWNERS_FOR;
        let holders = self.mark.holders.clone();
        let is_awaited = |local: &Local, it: &Untold| {
            !local.is_down(it.node) && (is_early || holders.contains(&it.node))
        };
        if self.first_told.is_none()
            && !self.is_left_to_holders
            && !self.untold.iter().any(|it| is_awaited(local, it))
        {
            (self.is_left_to_holders, self.is_passed_on) = (true, true);
            let holders = self.mark.holders.iter();
            (self.untold).extend(holders.map(|&node| Untold { node, due: None }));
        }
        for Untold { node, due } in &mut self.untold {
            if due.is_some_and(|due| now < due || local.is_down(*node))
                || !local.is_reachable(*node)
            {
                continue;
            }
            if due.is_none() || local.pay(*node, Purpose::Write) {
                let message = MarkMessage::Mark {
                    sent: now,
                    write: Some(write),
                    is_passed_on: self.is_passed_on,
                    marks: vec![self.mark.clone()],
                };
                local.ask(*node, Traffic::Request, message);
            }
            *due = Some(now + local.detector.timeout(*node, Wait::Network));
        }
        let awaits_relay = !do_enough_owners_know && self.relay(local);
        if is_early && self.is_ring_in_doubt {
            return false;
        }
        let is_out_of_time = !is_early && now - arrived >= AWAIT_HOLDERS_UNTIL_AGE;
        let may_be_read_soon = |it: &Untold| {
            !do_enough_owners_know
                && now - arrived < HOLD_UNTIL_AGE
                && local.is_reachable(it.node)
                && local.detector.silence(it.node, now) < LONGEST_SILENCE
        };
        let is_done = is_out_of_time
            || !(awaits_relay
                || (self.untold.iter()).any(|it| is_awaited(local, it) || may_be_read_soon(it)));
        if let Some(told) = self
            .first_told
            .filter(|_| is_done && !self.is_passed_on && !self.untold.is_empty())
        {
            // Once only: the write may have to wait for other things, and this node may be the one that was told.
            self.is_passed_on = true;
            let message = MarkMessage::Mark {
                sent: now,
                write: Some(write),
                is_passed_on: true,
                marks: vec![self.mark.clone()],
            };
            local.send(told, Traffic::Request, message);
        }
        is_done
    }
}
