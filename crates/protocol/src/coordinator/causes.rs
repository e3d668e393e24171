//! What a read does that finds an edit, and [not all that its writer had seen](cartwheel_causal::Row::lacks_a_cause).
//!
//! The request that it lacks may be saved out of reach, so the read treats the edit as an unmet token. But that request may also
//! be lost for good, and must not degrade the cart's reads for ever. So it is **excused** once any read that begins from then on
//! would find it, had it been saved. The read then begins again.

use cartwheel_causal::Timestamp;
use cartwheel_ring::NodeId;
use smallvec::SmallVec;

use crate::Time;
use crate::local::Local;
use crate::serve::Cause;

/// For a read of these `owners` that `began` then, and lacks a request from before `since`. `None` if that is excused.
pub(super) fn judge(
    local: &mut Local,
    owners: &[NodeId],
    began: Time,
    since: Timestamp,
) -> Option<Cause> {
    let is_dated = since > Timestamp(0);
    if is_dated && since < local.clearance(owners).horizon {
        return None;
    }
    local.horizon.wanted = local.horizon.wanted.max(is_dated.then_some(since));
    // A large cluster cannot afford to ask every member, and may not have noticed that some are out of reach.
    if local.peers.is_large() && is_dated {
        return Some(Cause::OutOfReach);
    }
    let (mut in_doubt, mut absent) = (SmallVec::<[_; 8]>::new(), 0);
    for &node in local.view.present().iter().filter(|it| **it != local.me) {
        let has_told_all = match local.peers.is_large() {
            true => local.is_reachable(node) && !local.peers.may_be_beyond_a_cut(node),
            false => local.peers.has_said_what_it_holds(node, began),
        };
        let is_absent = local.peers.is_absent(node);
        in_doubt.extend((is_absent || !has_told_all).then_some(node));
        absent += usize::from(is_absent);
    }
    // Fewer than W may have the last copy, if the disk with another has been lost.
    let w = local.settings.w;
    let are_spare =
        in_doubt.len() < w && (!is_dated || in_doubt.iter().all(|it| local.horizon.can_spare(*it)));
    (!are_spare).then(|| match absent >= w || local.peers.is_large() {
        true => Cause::OutOfReach,
        false => Cause::Awaited,
    })
}
