//! An operator's look at each home's own copy of a key, with no merge and no repair.

use std::time::Duration;

use cartwheel_causal::{Dot, Row};
use cartwheel_ring::{Key, NodeId, Space};

use super::{Progress, read::page_of};
use crate::local::Local;
use crate::message::{Ask, Id};
use crate::replica::Fitness;
use crate::store::{Page, Parcel};
use crate::time::millis;
use crate::{Found, Inspected, Read, Reply, Ticket, Time, Traffic};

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
    homes: Vec<Inspected>,
}

impl Inspection {
    pub fn start(local: &mut Local, id: Id, ticket: Ticket, key: Key, page: Dot) -> Self {
        let awaited = local.homes_of(&key).to_vec();
        let homes = awaited.iter().map(|&node| Inspected { node, copy: None }).collect();
        let read = Read { page, ..Read::of(key) };
        let mut inspection = Self { id, ticket, read, began: local.now, next_ask: local.now, awaited, homes };
        inspection.ask(local, Traffic::Request);
        inspection
    }

    pub fn found(&mut self, from: NodeId, fitness: Fitness, page: Option<Page>) {
        self.awaited.retain(|node| *node != from);
        let Some(home) = self.homes.iter_mut().find(|home| home.node == from) else { return };
        home.copy = page.filter(|page| Row::decode(&page.row).is_ok()).map(|page| {
            let (parcel, next) = match self.read.key.space() {
                Space::Cart => (Parcel::bare(self.read.key.clone(), page.row), None),
                Space::Object => page_of(&self.read, &page.row.clone(), &[page]),
            };
            let values = parcel.values.into_iter().map(|(_, value)| value).collect();
            Found { row: parcel.row, values, next, degraded: fitness < Fitness::Votes }
        });
    }

    pub fn advance(&mut self, local: &mut Local) -> Progress {
        let elapsed = local.now - self.began;
        let patience = |node| if local.is_suspect(node) { SUSPECT_PATIENCE } else { PATIENCE };
        if self.awaited.iter().all(|node| elapsed >= patience(*node)) {
            local.reply(self.ticket, Reply::Inspected(std::mem::take(&mut self.homes)));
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
            let (key, page) = (self.read.key.clone(), self.read.page);
            local.ask(*node, traffic, Ask::Read { id: self.id, key, page, have: None, even_unfit: true });
        }
    }
}
