//! An owner that returns gets the hints' writes from an owner that stayed, with its other rows.
//!
//! A stand-in's notice names such a **forerunner**, which has confirmed the hints up to some commit. The returning owner first
//! pulls from the forerunner. It then has all that the forerunner had, so that commit can be its own cursor in the stand-in's log.
//! Otherwise it would list and fetch every hint, only to find nothing new in any.
//!
//! The forerunner may have lost the hints since. So the pull counts only if its log still has the commit that it was at when it
//! confirmed them. If anything fails, the hints are fetched.

use cartwheel_ring::NodeId;

use super::items::Forerunner;
use super::{Order, Repair, Turn};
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

    fn take_cursors(
        &self,
        turn: &mut Turn,
        source: NodeId,
        forerunner: &Forerunner,
        detour: Detour,
    ) {
        let Forerunner { node, through, .. } = *forerunner;
        let Some(pulled) = self.pulled_for(node, detour.order) else {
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
