//! Read leases, by which an owner answers a read alone and is still as fresh as a quorum.
//!
//! A lease is between two owners, and covers the partitions that they share. The **grantor** lends its vote to the
//! **holder** for a short term, which the holder keeps renewing. Four rules make that safe:
//!
//! 1. The grantor names the holder in every acknowledgement of a write. The home does not answer the write until
//!    each holder that was named has it too, or has lost its lease. `serve/home/lessees.rs` has that rule.
//! 2. An **epoch** is a time in which the grantor named the holder without a break, and no write went on without the
//!    holder. The grantor begins a new one whenever a lease has lapsed or been revoked, or the ring has moved.
//! 3. The holder uses a lease for a partition only once it has synced that partition from the grantor, in the present epoch.
//! 4. The grantor asks the holder whether it has each write, and renews nothing once it has lacked one for half a second. So a
//!    home that can reach neither of them need only wait.
//!
//! So whatever the grantor has acknowledged, the holder has: by the sync if it came before the epoch, and by rule 1 if
//! it came during it. Nothing is stored on disk.
//!
//! - `shared`: which partitions this node shares with whom.
//! - `granted` and `held`: the two ends of a lease.
//! - `receipts`: the holder's part in rule 4.
//! - [`timekeeper`]: why a holder's own clock and memory are not enough.

mod granted;
mod held;
mod receipts;
mod shared;
pub(crate) mod timekeeper;

use std::sync::Arc;

use cartwheel_ring::{Key, NodeId, Partition};
use serde::{Deserialize, Serialize};

use self::granted::Granted;

pub(crate) use self::granted::Holders;
use self::held::Held;
use self::receipts::Receipts;
use self::shared::{Share, SharedPartitions};
use self::timekeeper::{Reading, Timekeeper};
use crate::local::Local;
use crate::message::Id;
use crate::readiness::Readiness;
use crate::serve::Turn;
use crate::store::{Digest, Parcel};
use crate::{Reads, Time, Traffic};

/// So that a message fits a datagram.
const DELTAS_PER_CHECK: usize = 48;

/// What the two ends of a lease say to each other, and a holder and its timekeeper.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub(crate) enum LeaseMessage {
    /// Asks for a lease, or for its renewal.
    Ask(Terms),
    /// Repeats the terms that were asked for. A refusal is not answered.
    Grant {
        terms: Terms,
        epoch: Id,
    },
    /// "Which of these have you stored?"
    Check {
        deltas: Vec<Digest>,
    },
    Has {
        run: Id,
        deltas: Vec<Digest>,
    },
    AskTime {
        nonce: Id,
    },
    Time {
        nonce: Id,
        reading: Reading,
    },
}

/// What a lease is for.
#[derive(Debug, Clone, Copy, Serialize, Deserialize)]
pub(crate) struct Terms {
    /// The holder's run, since a lease is for one process with one disk.
    run: Id,
    /// A hash of the partitions that the two share, and of their owners.
    shared: Digest,
    /// When the holder asked, on its driver's clock. It counts the term from then.
    asked: Time,
    /// What its timekeeper had just said. A node that has none cannot ask.
    timed: Reading,
}

/// The leases that a node holds and grants.
#[derive(Default)]
pub(crate) struct Leases {
    /// The run in which the present leases were given and taken.
    run: Option<Id>,
    shared: SharedPartitions,
    pub granted: Granted,
    pub held: Held,
    receipts: Receipts,
    pub timekeeper: Timekeeper,
}

impl Turn<'_> {
    /// How many other owners' votes this node may cast beside its own, in a read of `partition` that has just arrived.
    pub fn leased_votes(&mut self, partition: Partition) -> usize {
        let has_use_for_leases = self.settings.reads == Reads::Local
            && (2..self.view.replicas()).contains(&self.settings.r);
        if !has_use_for_leases || self.partitions.of(partition).readiness != Readiness::Quorum {
            return 0;
        }
        self.update_leases();
        self.leases.held.note_read(self.now);
        let Some(now) = self.leases.timekeeper.vouching else {
            return 0;
        };
        let covering = self.leases.held.covering(partition, self.real_now);
        covering
            .filter(|asked| now.is_within_term_of(*asked))
            .count()
    }

    /// Whether a read of the key could use a lease, if the timekeeper agreed.
    pub fn must_ask_time_for(&self, key: &Key) -> bool {
        let held = &self.leases.held;
        !held.is_empty()
            && held
                .covering(self.partition_of(key), self.real_now)
                .next()
                .is_some()
    }

    /// This node has stored a home's delta.
    pub fn note_write_for_leases(&mut self, partition: Partition, delta: &Parcel) {
        if self.settings.reads == Reads::Local || !self.leases.granted.is_empty() {
            self.update_leases();
            let delta = self.store.digest_of(&delta.key, &delta.row);
            self.leases.granted.note_write(partition, delta);
            self.leases.receipts.add(delta, self.now);
        }
    }

    /// Ends every lease that the node's present run and ring no longer support.
    pub fn update_leases(&mut self) {
        let Leases {
            run,
            shared,
            granted,
            held,
            receipts,
            ..
        } = self.leases;
        if run.replace(self.run) != Some(self.run) {
            granted.end_epochs(|_, _| true);
            held.drop_leases(|_, _| true);
            *receipts = Receipts::default();
        }
        if shared.follow(self.view, &self.settings.layout, self.me) {
            granted.end_epochs(|holder, digest| !shared.is_same(holder, digest));
            held.drop_leases(|grantor, digest| !shared.is_same(grantor, digest));
        }
    }
}

/// Asks for the leases that this node wants, and forgets those that it granted and that have run out.
pub(crate) fn beat(local: &mut Local) {
    local.turn().update_leases();
    local.leases.granted.expire(local.now, local.steady_now);
    if !local.leases.held.is_wanted(local.now) || !local.store.is_open() {
        return local.leases.held.drop_leases(|_, _| true);
    }
    timekeeper::begin_renewal(local);
}

fn ask_for_leases(local: &mut Local, timed: Reading) {
    for (grantor, shared) in local.leases.shared.closest_peers() {
        // A lease from one that is swamped would have run out before it came.
        if local.is_reachable(grantor) && !local.peers.is_swamped(grantor) {
            let terms = Terms {
                run: local.run,
                shared,
                asked: local.real_now,
                timed,
            };
            local.send(grantor, Traffic::Request, LeaseMessage::Ask(terms));
        }
    }
}

pub(crate) fn receive(local: &mut Local, from: NodeId, message: LeaseMessage) {
    local.turn().update_leases();
    match message {
        LeaseMessage::Ask(terms) => asked(local, from, terms),
        LeaseMessage::Grant { terms, epoch } if terms.run == local.run => {
            if let Some(share) = share_with(local, from, terms) {
                local
                    .leases
                    .held
                    .renew(from, share, epoch, terms.asked, terms.timed);
                // Reads under a lease cross no link, so renewals take their place in showing that a link is queueing.
                let took = local.real_now - terms.asked;
                local.detector.timed(from, took, local.now);
                let distance = local.detector.distance(local.view.dc_of(from));
                local.pacer.observe(took.saturating_sub(distance));
            }
        }
        LeaseMessage::Grant { .. } => {}
        LeaseMessage::Check { mut deltas } => {
            deltas.retain(|delta| local.leases.receipts.has(delta));
            if !deltas.is_empty() {
                local.send(
                    from,
                    Traffic::Request,
                    LeaseMessage::Has {
                        run: local.run,
                        deltas,
                    },
                );
            }
        }
        LeaseMessage::Has { run, deltas } => local.leases.granted.confirm(from, run, &deltas),
        LeaseMessage::AskTime { nonce } => {
            let reading = Reading {
                run: local.run,
                time: local.real_now,
            };
            timekeeper::send(
                &mut local.peers,
                from,
                LeaseMessage::Time { nonce, reading },
            );
        }
        LeaseMessage::Time { nonce, reading } => {
            if let Some(reading) = timekeeper::told(local, from, nonce, reading) {
                ask_for_leases(local, reading);
            }
        }
    }
}

fn share_with(local: &Local, peer: NodeId, terms: Terms) -> Option<Arc<Share>> {
    let share = local.leases.shared.with(peer);
    share.filter(|share| share.digest == terms.shared).cloned()
}

fn asked(local: &mut Local, holder: NodeId, terms: Terms) {
    let Some(share) = share_with(local, holder, terms) else {
        return;
    };
    let (unconfirmed, is_overdue) = local.leases.granted.unconfirmed(holder, terms);
    for deltas in unconfirmed.chunks(DELTAS_PER_CHECK).map(<[_]>::to_vec) {
        local.send(holder, Traffic::Request, LeaseMessage::Check { deltas });
    }
    if is_overdue {
        local.counters.lease_renewals_withheld += 1;
        return;
    }
    let new_epoch = local.new_id();
    let granted = &mut local.leases.granted;
    if let Some(epoch) = granted.grant(holder, terms, share, new_epoch, local.now, local.steady_now)
    {
        local.counters.lease_epochs += u64::from(epoch == new_epoch);
        local.send(
            holder,
            Traffic::Request,
            LeaseMessage::Grant { terms, epoch },
        );
    }
}
