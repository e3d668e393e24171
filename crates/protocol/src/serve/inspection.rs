//! An operator's look at each owner's own copy of a key, with no merge and no repair.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::NodeId;

use super::read::answer;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::items::Copies;
use crate::serve::{self, Ask, Poll, ToReplica, Turn, Wake};
use crate::store::Page;
use crate::time::millis;
use crate::{Evidence, Inspected, Read, Reply, Time};

const PATIENCE: Duration = millis(3000);

pub(crate) struct Inspection {
    read: Read,
    began: Time,
    poll: Poll,
    owners: Vec<Inspected>,
    /// The size of a copy that was beyond the read's `max_bytes`.
    too_large: Option<usize>,
}

impl Inspection {
    pub fn new(turn: &mut Turn, id: Id, read: Read, is_local: bool) -> Self {
        let owners = turn.view.ring().owners(turn.partition_of(&read.key));
        let nodes = if is_local {
            vec![turn.me]
        } else {
            owners.to_vec()
        };
        let mut poll = Poll::new(turn, id, owners, &[]);
        nodes.iter().for_each(|node| poll.add(*node));
        let owners = nodes
            .into_iter()
            .map(|node| Inspected { node, copy: None })
            .collect();
        Self {
            read,
            began: turn.now,
            poll,
            owners,
            too_large: None,
        }
    }

    pub fn hear(&mut self, from: NodeId, reply: serve::Reply) {
        self.poll.hear(from, 0, None);
        let serve::Reply::Answer { vote, page, .. } = reply else {
            return;
        };
        let Some(owner) = self.owners.iter_mut().find(|owner| owner.node == from) else {
            return;
        };
        if let Some(bytes) = page
            .as_ref()
            .map(Page::bytes)
            .filter(|bytes| *bytes > self.read.max_bytes)
        {
            self.too_large = Some(bytes);
            return;
        }
        owner.copy = page.and_then(|page| {
            let row = Arc::new(Row::decode(&page.row).ok()?.hiding_moves().into_owned());
            Some(
                answer(
                    &self.read,
                    row,
                    page.row.clone(),
                    &[page],
                    vote.readiness < Readiness::Quorum,
                )
                .0,
            )
        });
    }

    /// Returns the reply, once there is one.
    pub fn advance(&mut self, turn: &mut Turn, wake: &mut Wake) -> Option<Reply> {
        let (key, page) = (&self.read.key, self.read.page.from);
        let question = |_| {
            ToReplica::Ask(Ask {
                key: key.clone(),
                page,
                unwanted: Row::default(),
                have: None,
                tips: None,
                copies: Copies::Any,
                evidence: Evidence::None,
            })
        };
        let reply = if let Some(bytes) = self.too_large {
            Reply::TooLarge {
                read: Box::new(self.read.clone()),
                bytes,
            }
        } else if self.poll.ask(turn, 0, question).expects_reply && turn.now - self.began < PATIENCE
        {
            wake.by(self.began + PATIENCE);
            return None;
        } else {
            Reply::Inspected(std::mem::take(&mut self.owners))
        };
        self.poll.end(turn.peers);
        Some(reply)
    }
}
