//! The node that a client reached takes its request to the replicas and answers it.

mod claim;
mod fanout;
mod hedging;
mod inspect;
mod lease;
mod read;
mod read_repair;
mod store;
mod write;

pub(crate) use self::hedging::HedgeBudget;
pub(crate) use self::store::ACKNOWLEDGEMENT_LIFE;
use self::{inspect::Inspection, lease::Leases, read::Reading, read_repair::ReadRepairs, write::Writing};
use crate::local::{Asker, Local};
use crate::message::{Answer, Id};
use crate::{Map, Request, Ticket};

/// Whether a request still needs its coordinator.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
#[must_use]
enum Progress {
    UnderWay,
    Done,
}

#[derive(Default)]
pub(crate) struct Coordinator {
    reads: Map<Id, Box<Reading>>,
    writes: Map<Id, Box<Writing>>,
    inspections: Map<Id, Inspection>,
    leases: Leases,
    repairs: ReadRepairs,
}

impl Coordinator {
    pub fn start(&mut self, local: &mut Local, ticket: Ticket, request: Request) {
        let id = local.new_id();
        local.hedges.earn();
        match request {
            Request::Read(read) => {
                let mut reading = Box::new(Reading::new(local, id, ticket, read));
                if reading.advance(local, &mut self.repairs) == Progress::UnderWay {
                    self.reads.insert(id, reading);
                }
            }
            Request::Write(write) => {
                let mut writing = Box::new(Writing::new(local, id, ticket, write));
                if writing.advance(local, &mut self.leases) == Progress::UnderWay {
                    self.writes.insert(id, writing);
                }
            }
            Request::Inspect { key, page } => {
                let inspection = Inspection::start(local, id, ticket, key, page);
                self.inspections.insert(id, inspection);
            }
        }
    }

    pub fn receive(&mut self, local: &mut Local, replier: Asker, answer: Answer) {
        let from = replier.node;
        match answer {
            Answer::Found { id, homes, fitness, page } => {
                if let Some(reading) = self.reads.get_mut(&id) {
                    reading.found(local, replier, homes, fitness, page);
                    if reading.advance(local, &mut self.repairs) == Progress::Done {
                        self.reads.remove(&id);
                    }
                } else if let Some(inspection) = self.inspections.get_mut(&id) {
                    inspection.found(from, fitness, page);
                }
            }
            Answer::Leased { id, dots, dead } => {
                let Some(write) = self.leases.close(id) else { return };
                let is_used =
                    self.writes.get_mut(&write).is_some_and(|writing| writing.leased(local, dots, dead));
                if !is_used {
                    return lease::give_back(local, from, id);
                }
                self.advance_write(local, write);
            }
            Answer::Claimed { id, .. } | Answer::Stored { id, .. } | Answer::Declined { id, .. } => {
                let id = self.leases.write_of(id).unwrap_or(id);
                if let Some(writing) = self.writes.get_mut(&id) {
                    writing.answered(local, from, answer);
                    self.advance_write(local, id);
                }
            }
        }
    }

    fn advance_write(&mut self, local: &mut Local, id: Id) {
        if self
            .writes
            .get_mut(&id)
            .is_some_and(|writing| writing.advance(local, &mut self.leases) == Progress::Done)
        {
            self.writes.remove(&id);
        }
    }

    pub fn tick(&mut self, local: &mut Local) {
        let Self { reads, writes, inspections, leases, repairs } = self;
        reads.retain(|_, read| local.now < read.wake || read.advance(local, repairs) == Progress::UnderWay);
        writes
            .retain(|_, write| local.now < write.wake || write.advance(local, leases) == Progress::UnderWay);
        inspections.retain(|_, inspection| inspection.advance(local) == Progress::UnderWay);
        leases.expire(local.now);
        repairs.send_due(local);
    }

    pub fn in_flight(&self) -> usize {
        self.reads.len() + self.writes.len() + self.inspections.len()
    }
}
