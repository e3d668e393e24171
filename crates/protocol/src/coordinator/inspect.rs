//! An operator's look at each owner's own copy of a key, with no merge and no repair.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_ring::NodeId;

use super::{Progress, read::answer};
use crate::local::Local;
use crate::message::{Id, ReplicaRequest};
use crate::readiness::Readiness;
use crate::store::Page;
use crate::time::millis;
use crate::{Evidence, Inspected, Read, Reply, Ticket, Time, Traffic};

const ASK_EVERY: Duration = millis(150);
/// A suspect gets this long to reply all the same, as it may only just have come back.
const SUSPECT_PATIENCE: Duration = millis(500);
const PATIENCE: Duration = millis(3000);

pub(super) struct Inspection {
    id: Id,
    ticket: Ticket,
    read: Read,
    began: Time,
    next_ask: Time,
    awaited: Vec<NodeId>,
    owners: Vec<Inspected>,
    /// The size of a copy that was beyond the read's `max_bytes`.
    too_large: Option<usize>,
}

impl Inspection {
    pub fn start(local: &mut Local, id: Id, ticket: Ticket, read: Read, is_local: bool) -> Self {
        let awaited = if is_local {
            vec![local.me]
        } else {
            local.owners_of(&read.key).to_vec()
        };
        let owners = awaited
            .iter()
            .map(|&node| Inspected { node, copy: None })
            .collect();

        let mut inspection = Self {
            id,
            ticket,
            read,
            began: local.now,
            next_ask: local.now,
            awaited,
            owners,
            too_large: None,
        };
        inspection.ask(local, Traffic::Request);
        inspection
    }

    pub fn found(&mut self, from: NodeId, readiness: Readiness, page: Option<Page>) {
        if self.awaited.extract_if(.., |node| *node == from).count() == 0 {
            return;
        }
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
                    readiness < Readiness::Quorum,
                )
                .0,
            )
        });
    }

    /// As [`Reading::already_sent`](super::read::Reading::already_sent).
    pub fn already_sent(&self, local: &mut Local, from: NodeId, copy: Id) {
        if self.awaited.contains(&from) {
            local.send(
                from,
                Traffic::Hedge,
                ReplicaRequest::Missed { id: self.id, copy },
            );
        }
    }

    pub fn advance(&mut self, local: &mut Local) -> Progress {
        if let Some(bytes) = self.too_large {
            local.reply(
                self.ticket,
                Reply::TooLarge {
                    read: Box::new(self.read.clone()),
                    bytes,
                },
            );
            return Progress::Done;
        }
        let elapsed = local.now - self.began;
        let patience = |node| {
            if local.is_down(node) {
                SUSPECT_PATIENCE
            } else {
                PATIENCE
            }
        };
        if self.awaited.iter().all(|node| elapsed >= patience(*node)) {
            local.reply(
                self.ticket,
                Reply::Inspected(std::mem::take(&mut self.owners)),
            );
            return Progress::Done;
        }
        if local.now >= self.next_ask {
            self.ask(local, Traffic::Hedge);
        }
        Progress::UnderWay
    }

    fn ask(&mut self, local: &mut Local, traffic: Traffic) {
        self.next_ask = local.now + ASK_EVERY;
        for node in &self.awaited {
            let (key, page) = (self.read.key.clone(), self.read.page.from);
            local.ask(
                *node,
                traffic,
                ReplicaRequest::Read {
                    round: 0,
                    id: self.id,
                    key,
                    page,
                    unwanted: Row::default(),
                    have: None,
                    even_unfit: true,
                    evidence: Evidence::None,
                },
            );
        }
    }
}
