//! An owner that returns gets the hints' writes from an owner that stayed, with its other rows.
//!
//! A stand-in's notice names such a **forerunner**, which has confirmed the hints up to some commit. The returning owner first
//! pulls from the forerunner. It then has all that the forerunner had, so that commit can be its own cursor in the stand-in's log.
//! Otherwise it would list and fetch every hint, only to find nothing new in any.
//!
//! The forerunner may have lost the hints since. So the pull counts only if its log still has the commit that it was at when it
//! confirmed them. If anything fails, the hints are fetched.
//!
//! After a few minutes of a busy outage the forerunner's log has been cut, and the owner must walk its trees. The hints of a partition
//! then wait until that walk has earned a cursor.

use cartwheel_ring::NodeId;

use super::items::Forerunner;
use super::puller::Fulfilled;
use super::{Order, Peer, Repair, Turn};
use crate::Time;
use crate::message::Id;
use crate::partition_set::PartitionSet;
use crate::timing::background::STALLED_AFTER;

/// The pull from a forerunner that a notice waits for.
#[derive(Clone, Copy)]
pub(super) struct Detour {
    order: Id,
    began: Time,
    /// The batch that was filling then.
    batch: u64,
}

impl Repair {
    /// Call it after the pullers have advanced, since each remembers only its last order.
    pub(super) fn follow_forerunners(&mut self, turn: &mut Turn) {
        let waiting = (self.peers.iter()).filter(|(_, it)| it.puller.forerunner.is_some());
        for source in Vec::from_iter(waiting.map(|(id, _)| *id)) {
            let Some((forerunner, detour)) = self
                .peers
                .get_mut(&source)
                .and_then(|it| it.puller.forerunner.take())
            else {
                continue;
            };
            let Some(detour) = detour.or_else(|| self.begin_detour(turn, &forerunner)) else {
                continue;
            };
            if !self.is_under_way(forerunner.node, detour.order) {
                self.take_cursors(turn, source, &forerunner, detour);
                self.leave_to_walks(turn, source, forerunner.node, detour.order);
            } else if self.is_moving(turn, forerunner.node, detour)
                && let Some(peer) = self.peers.get_mut(&source)
            {
                peer.puller.forerunner = Some((forerunner, Some(detour)));
            }
        }
    }

    fn begin_detour(&mut self, turn: &mut Turn, forerunner: &Forerunner) -> Option<Detour> {
        let (node, partitions) = (forerunner.node, turn.set_of(&forerunner.partitions));
        if node == turn.me
            || !turn.view.is_present(node)
            || !partitions.iter().any(|it| turn.keeps(it))
        {
            return None;
        }
        let (id, (run, commit)) = (Id(turn.entropy.u64(..)), forerunner.disk);
        self.order(
            turn,
            node,
            Order {
                id,
                run,
                commit: Some(commit),
                partitions,
            },
        );
        Some(Detour {
            order: id,
            began: turn.now,
            batch: turn.store.filling_batch(),
        })
    }

    /// The links of a cut that has healed come back one by one, so a forerunner that seems down is given a moment.
    fn is_moving(&self, turn: &Turn, node: NodeId, detour: Detour) -> bool {
        let heard = self.peers.get(&node).map(|it| it.puller.last_reply);
        let patience = if (turn.is_down)(node) {
            STALLED_AFTER / 4
        } else {
            STALLED_AFTER
        };
        turn.now - detour.began.max(heard.unwrap_or_default()) < patience
    }

    /// Has the notice pass over the partitions that had no cursor in the forerunner's log, and are about to get one or just have.
    fn leave_to_walks(&mut self, turn: &Turn, source: NodeId, node: NodeId, order: Id) {
        let Some(fulfilled) = self
            .fulfilled(node, order)
            .filter(|_| !(turn.is_down)(node))
        else {
            return;
        };
        let all = PartitionSet::from_iter(fulfilled.without_cursor.iter().copied());
        if all.is_empty() {
            return;
        }
        let mut untried = &all - &self.walks.partitions_with(node);
        (turn.store.cursors(node, &all)).for_each(|(_, it)| untried -= &it);
        if let Some(Peer { puller, .. }) = self.peers.get_mut(&node)
            && puller.without_cursor.is_empty()
        {
            puller.without_cursor.extend(untried.iter());
        }
        if let Some(Peer { puller, .. }) = self.peers.get_mut(&source) {
            // The trees must be compared before any walk begins.
            let since = *puller.awaits_walks_since.get_or_insert(turn.now);
            puller.left_to_walks = match turn.now - since < STALLED_AFTER {
                true => all,
                false => &all - &untried,
            };
        }
    }

    fn take_cursors(
        &self,
        turn: &mut Turn,
        source: NodeId,
        forerunner: &Forerunner,
        detour: Detour,
    ) {
        let Forerunner { node, through, .. } = *forerunner;
        let Some(Fulfilled { pulled, .. }) = self.fulfilled(node, detour.order) else {
            return;
        };
        let mut passed =
            pulled - &PartitionSet::from_iter(turn.store.put_off(node).map(|it| it.partition));
        for (_, ahead) in turn
            .store
            .cursors(source, pulled)
            .filter(|(it, _)| *it >= through)
        {
            passed -= &ahead;
        }
        (turn.store).set_cursors(source, passed, through, detour.batch);
    }
}
