//! Checking a run that has too many keys and requests for the ledger to watch every disk.

use cartwheel_causal::Row;
use cartwheel_checker::{AnomalyKind, FinalCopy, Time, Verdict};
use cartwheel_ring::Key;

use super::clients::{describe, lines, listing};
use super::{Cluster, Host};

impl Cluster {
    /// Reads a cart from a machine's disk, where [`Cluster::stored`] would ask the ledger.
    pub fn row_on_disk(&self, host: Host, key: &Key) -> Row {
        self.machines[host]
            .disk
            .look(|disk| self.ledger.read(disk, key))
            .row
    }

    /// Whether every request has been answered, no node holds anything for another, and each key's owners have the
    /// same row.
    pub(crate) fn has_converged(&self) -> bool {
        let agree = |key: &Key| {
            let rows: Vec<Row> = self
                .owners(key)
                .into_iter()
                .map(|owner| self.row_on_disk(owner, key))
                .collect();
            rows.iter().all(|row| *row == rows[0])
        };
        self.unanswered().is_none()
            && self
                .hosts()
                .all(|host| self.node(host).is_some_and(|node| node.status().settled))
            && self.ledger.keys().iter().all(agree)
    }

    /// Shows the history checker every owner's copy of every cart, so that it can find a write that was lost.
    pub(crate) fn record_final_copies(&mut self) {
        for key in self.ledger.keys() {
            for owner in self.owners(&key) {
                let row = self.row_on_disk(owner, &key);
                let (node, contents, listing) =
                    (self.name(owner).into(), lines(&row), listing(&key, &row));
                self.history.copies.push(FinalCopy {
                    key: describe(&key),
                    node,
                    contents,
                    listing,
                });
            }
        }
    }

    /// For a run that has not converged: adds to the verdict the saved writes that no disk has at all.
    pub(crate) fn check_for_losses(&mut self, verdict: &mut Verdict) {
        for key in self.ledger.keys() {
            let rows = self.hosts().map(|host| self.row_on_disk(host, &key));
            let row = Row::merge_all(&mut Vec::from_iter(rows.filter(|it| !it.is_empty())));
            self.history.copies.push(FinalCopy {
                key: describe(&key),
                node: "all disks together".into(),
                contents: lines(&row),
                listing: listing(&key, &row),
            });
        }
        // Attempts at one write may not have met yet, so too much is no fault here.
        let anomalies = self.check_answers().anomalies.into_iter();
        (verdict.anomalies).extend(
            anomalies.filter(|it| it.kind == AnomalyKind::LostWrite && it.operation.is_none()),
        );
    }

    /// Runs the history checker. Writes that got no answer are the caller's to count: the checker would look for an
    /// excuse for each, which takes a millisecond at 600 nodes.
    pub(crate) fn check_answers(&mut self) -> Verdict {
        self.history.setup.patience = Time::MAX;
        cartwheel_checker::check(&self.history)
    }
}
