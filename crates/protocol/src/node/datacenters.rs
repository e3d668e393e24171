//! Between a [change of data centers](cartwheel_ring::Datacenters) and the rest of the node.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::{Change, SignedOrder, Step, Verb};

use super::Node;
use crate::membership::{Steps, draft_change};
use crate::message::GossipMessage;
use crate::{Time, Traffic, WrongChange};

/// W does not rise while a member has older hints that most of their owners lack. A sweep would take them to be on more nodes.
const OLDEST_HINT: Duration = Duration::from_secs(10);

impl Node {
    /// What an operator must sign for a data center to be added or retired. `None` if that is under way already.
    pub fn draft_change(&self, verb: Verb, dc: &str) -> Result<Option<Change>, WrongChange> {
        let local = &self.local;
        draft_change(&local.view, &local.settings, &local.absentees(), (verb, dc))
    }

    /// Begins a change that was drafted. Without a `signature`, this node must be able to sign it.
    pub fn begin_change(
        &mut self,
        now: Time,
        change: &Change,
        signature: Option<Vec<u8>>,
    ) -> Result<(), WrongChange> {
        let (authority, name, order) =
            (&self.local.settings.authority, change.name(), Change::ORDER);
        let signed = match signature {
            Some(signature) => SignedOrder { order, signature },
            None => authority.sign(&name, order).ok_or(WrongChange::Unsigned)?,
        };
        if !authority.is_genuine(&name, &signed) {
            return Err(WrongChange::Forged);
        }
        let Some(draft) = self.draft_change(change.verb, &change.dc)? else {
            return Ok(());
        };
        if draft.number != change.number {
            return Err(WrongChange::Outdated);
        }
        let record = Change {
            nodes: change.nodes,
            ..draft
        }
        .record(Some(Arc::new(signed)));
        self.begin(now);
        self.gossip.announce_to_all(&mut self.local, record);
        self.finish();
        Ok(())
    }

    /// If no seed knows of the noted change, the cluster has been restored from before it, or founded again.
    fn drop_outdated_w(&mut self) {
        let datacenters = self.local.view.datacenters();
        if self.local.has_outdated_members() && self.gossip.has_heard_all_seeds(&self.local) {
            (_, self.local.settings.w) = datacenters.quorums(self.local.configured_quorums);
            self.local.settings.noted_w = None;
        }
    }

    pub(super) fn beat_datacenters(&mut self) {
        self.drop_outdated_w();
        if self.gossip.steps.is_due(&self.local.view, self.local.now) && self.is_ready_for_step() {
            let local = &mut self.local;
            for teller in Steps::tellers(&local.view, &local.absentees()) {
                local.send(
                    teller,
                    Traffic::Gossip,
                    GossipMessage::Ready(local.view.digest()),
                );
            }
        }
    }

    fn is_ready_for_step(&mut self) -> bool {
        let local = &self.local;
        let datacenters = local.view.datacenters();
        let (Some(change), Some(handover)) = (datacenters.change(), local.handover()) else {
            return false;
        };
        if !local.view.founded || local.is_fencing() || local.late_check.is_some() {
            return false;
        }
        let is_inside = change.dc == local.settings.me.dc;
        let votes = local.partitions.catching_up().is_empty();
        match (change.verb, change.step) {
            (Verb::Add, Step::First) => {
                (votes || !is_inside)
                    && handover
                        .done_before
                        .is_none_or(|it| local.now - it < OLDEST_HINT)
            }
            (Verb::Retire, Step::Second) if datacenters.needs_syncs() && !is_inside => {
                // Only syncs with voters count, and those have what the previous owners had.
                let within = local.now - local.view.stepped_at.unwrap_or(local.now);
                let awaited = self.settle(local.real_now, within);
                // With one copy left, a node that is still catching up would vote at once.
                votes
                    && awaited
                        .is_some_and(|it| it.keys().all(|peer| self.local.view.is_spare(*peer)))
            }
            _ => true,
        }
    }
}
