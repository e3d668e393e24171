//! Bringing two nodes' member lists into agreement, once their hashes have shown that they differ.
//!
//! Usually one node has merely missed the latest news. The other recognises the hash as one that its own list had
//! lately, and sends what has changed since. That costs the same in a cluster of any size.
//!
//! Otherwise the two compare the hashes of their buckets, and trade the records in those that differ. That may cost a
//! whole list, so a node starts it only now and then, however many of its peers differ from it.
//!
//! A comparison travels the same way as the message that showed the difference. That way is known to work, and on a
//! link that streams keep full, datagrams do not.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::{BUCKETS, Member, Members, NodeId};

use crate::Traffic;
use crate::local::{Local, ReplyTo};
use crate::message::GossipMessage;
use crate::store::Digest;
use crate::time::millis;

/// Sends a peer what it has missed, if its list is one that this node had lately. Says whether it is.
pub(crate) fn send_missed_changes(local: &mut Local, to: NodeId, their_list: Digest) -> bool {
    let Some(changed) = local.view.changed_since(their_list) else {
        return false;
    };
    let records = local.view.records_of(changed);
    local.send(
        to,
        Traffic::Gossip,
        GossipMessage::Records { records, wanted: 0 },
    );
    true
}

/// Starts to compare buckets with a peer whose list differs, unless this node has just done so with any peer.
pub(crate) fn reconcile(local: &mut Local, with: ReplyTo) {
    if local.now < local.view.next_comparison {
        return;
    }
    // The pause grows with the list, so comparisons cost a node at most about the same bytes a second at any size.
    local.view.next_comparison = local.now + (4 * redraw_interval(local)).max(millis(100));
    let buckets = local.view.members().buckets().map(Digest).to_vec();
    local.answer(with, GossipMessage::Buckets(buckets));
}

/// Sends the records in the buckets that differ, and asks for the peer's.
pub(crate) fn answer_buckets(local: &mut Local, from: ReplyTo, theirs: &[Digest]) {
    const { assert!(BUCKETS == u64::BITS as usize) };
    let pairs = local
        .view
        .members()
        .buckets()
        .iter()
        .zip(theirs)
        .enumerate();
    let differing = pairs.fold(0, |bits, (n, (mine, theirs))| {
        bits | u64::from(*mine != theirs.0) << n
    });
    if differing != 0 {
        let records = in_buckets(local.view.members(), differing)
            .cloned()
            .collect();
        local.answer(
            from,
            GossipMessage::Records {
                records,
                wanted: differing,
            },
        );
    }
}

/// Sends those records in the `wanted` buckets that the peer lacks. `theirs` are all that it has in those buckets.
pub(crate) fn answer_records(
    local: &mut Local,
    from: ReplyTo,
    theirs: Vec<Arc<Member>>,
    wanted: u64,
) {
    if wanted == 0 {
        return;
    }
    let theirs: crate::Map<NodeId, Arc<Member>> =
        theirs.into_iter().map(|it| (it.id(), it)).collect();
    let is_lacking = |mine: &&Arc<Member>| {
        theirs
            .get(&mine.id())
            .is_none_or(|record| !record.covers(mine))
    };
    let records: Vec<_> = in_buckets(local.view.members(), wanted)
        .filter(is_lacking)
        .cloned()
        .collect();
    if !records.is_empty() {
        local.answer(from, GossipMessage::Records { records, wanted: 0 });
    }
}

fn in_buckets(members: &Members, buckets: u64) -> impl Iterator<Item = &Arc<Member>> {
    members
        .all()
        .filter(move |(id, _)| buckets >> id.bucket() & 1 == 1)
        .map(|(_, record)| record)
}

/// Redrawing a large ring takes milliseconds, so it is not done more often than this.
pub(crate) fn redraw_interval(local: &Local) -> Duration {
    Duration::from_micros(300) * local.view.present().len().saturating_sub(32).min(1000) as u32
}
