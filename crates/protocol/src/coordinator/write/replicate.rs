//! The last stage of a write: the same delta goes to N nodes, and is saved once W have it on disk.

use std::sync::Arc;

use bytes::Bytes;
use cartwheel_causal::{Context, Field, Row};
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use super::Replicas;
use super::fanout::{Fanout, Order};
use super::sloppy_quorum::Tally;
use crate::Time;
use crate::coordinator::writers::{Packed, Writer};
use crate::idempotency::IdempotencyRecord;
use crate::local::Local;
use crate::message::{Decline, Id, ReplicaRequest, StoreRequest};
use crate::report::{ReportWanted, report};
use crate::store::Parcel;

/// One delta on its way to the replicas.
pub(super) struct Storing {
    id: Id,
    parcel: Parcel,
    records: Vec<IdempotencyRecord>,
    issuers_dead: Row,
    /// Those of them that are not dead on some replica which has the delta.
    pub not_dead: Row,
    earlier_ends: Option<Box<Row>>,
    pub fanout: Fanout,
    /// What the replicas know of the fields to report, with the digest that spares them from saying the same.
    report: Option<(Row, ReportWanted)>,
    /// Without one, all that is known is the delta itself.
    pub has_a_report: bool,
    /// A replica that has reported knows of a write that it lacks.
    pub is_marked: bool,
    /// What the owners that were not fit to report have of those fields.
    pub objections: Row,
}

impl Storing {
    /// `arrived` is when the first of the delta's clients asked.
    pub fn new(
        local: &mut Local,
        id: Id,
        arrived: Time,
        Packed {
            parcel,
            delta,
            records,
            issuers_dead,
        }: Packed,
        w: usize,
        reported: SmallVec<[Field; 1]>,
        is_hot: bool,
    ) -> Self {
        let (key, partition) = (&parcel.key, local.partition_of(&parcel.key));
        let mut has_a_report = false;
        let report = (!reported.is_empty()).then(|| {
            // If its own copy cannot be read just now, the replicas' reports will do.
            let own = report(local, key, &reported, &delta).ok().flatten();
            has_a_report = own.is_some();
            let known =
                own.unwrap_or_else(|| delta.only_fields(reported.iter().map(|field| &field[..])));
            let wanted = ReportWanted {
                fields: reported,
                known: local.store.digest_of(key, &known.encode()),
            };
            (known, wanted)
        });
        let bytes = parcel.bytes() + records.iter().map(IdempotencyRecord::bytes).sum::<usize>();
        let bytes = bytes + issuers_dead.encode().len();
        let fanout = Fanout::new(
            local,
            Order {
                write: id,
                partition,
                w,
                bytes,
                arrived,
                wants_report: report.is_some(),
                is_hot,
            },
        );
        Self {
            id,
            parcel,
            records,
            issuers_dead,
            earlier_ends: None,
            not_dead: Row::default(),
            fanout,
            report,
            has_a_report,
            is_marked: false,
            objections: Row::default(),
        }
    }

    /// Takes in the row that a replica sent with its acknowledgement.
    pub fn reported(&mut self, row: Option<Bytes>) {
        let (Some((known, _)), Some(row)) = (&mut self.report, row) else {
            return;
        };
        if row.is_empty() {
            self.has_a_report = true;
        } else if let Ok(row) = Row::decode(&row) {
            (*known, self.has_a_report) = (known.merge(&row), true);
        }
    }

    /// `waiting` are the writers who have yet to be answered.
    pub fn declined(&mut self, now: Time, from: NodeId, reason: Decline, waiting: &[Writer]) {
        if reason == Decline::Moved {
            if self.earlier_ends.is_none() {
                self.earlier_ends = Some(self.ends_so_far(waiting).into());
            }
            self.fanout.send_again(now, from);
        } else {
            self.fanout.declined(from, reason);
        }
    }

    /// The dots that are known to have ended by now. Until a write is answered it can count as made later, whichever disks have it.
    fn ends_so_far(&self, waiting: &[Writer]) -> Row {
        if waiting.is_empty() {
            let delta = Row::decode(&self.parcel.row).expect("this node encoded it");
            return delta.ended();
        }
        let contexts = waiting.iter().filter_map(|it| it.context.as_ref());
        Row::merge_all(&mut Vec::from_iter(contexts.map(Context::dead)))
    }

    pub fn advance(&mut self, local: &mut Local, replicas: &mut Replicas) -> Tally {
        let report = self.report.as_ref().map(|(_, wanted)| wanted);
        let revoke = self.fanout.leases_to_revoke(local);
        self.fanout.advance(local, replicas, |stamp, is_needed| {
            ReplicaRequest::Store(StoreRequest {
                id: self.id,
                stamp,
                delta: self.parcel.clone(),
                report: report.cloned(),
                records: self.records.clone(),
                is_needed,
                earlier_ends: self.earlier_ends.clone(),
                revoke: revoke.clone(),
                issuers_dead: self.issuers_dead.clone(),
                twins: None,
            })
        })
    }

    /// Marks the key of a write that is degraded, and says whether it may be answered.
    pub fn mark(&mut self, local: &mut Local) -> bool {
        self.fanout.mark(local, &self.parcel)
    }

    /// The delta and the reports, if any were asked for.
    pub fn take_known(&mut self) -> Option<Arc<Row>> {
        self.report.take().map(|(known, _)| Arc::new(known))
    }
}
