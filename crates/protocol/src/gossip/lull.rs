//! A move that has waited out an outage also waits for a **lull** in its partitions.
//!
//! All such moves would otherwise begin at the heal, and take a voter from partitions that have holders and a voter far behind.
//! Those in different data centers often concern the same partitions, which would be left with no voter at all.
//!
//! Nothing but speed rests on this. So a move goes by the word of the owners and their stand-ins, however old, and in the end without it.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, OwnerSet, Partition};

use crate::Time;
use crate::partition_set::PartitionSet;
use crate::readiness::Ownership;
use crate::serve::{Item, STAND_INS, Turn};
use crate::steps::Steps;
use crate::store::Digest;

/// It is a lull if no more than one in so many of the partitions is [restless](Turn::restless). In a large cluster some always are.
const RESTLESS_ONE_IN: usize = 8;
/// Between two rounds of questions, and the same if a node has not answered.
const ASK_INTERVAL: Duration = Duration::from_secs(2);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// While others wait too, a lull must last this much longer for each data center before the member's own. Their moves end it.
const HEAD_START: Duration = Duration::from_secs(5);
const PATIENCE: Duration = Duration::from_hours(1);

/// Its times are on the real clock.
#[derive(Default)]
pub(super) struct Lull {
    sought_since: Option<Time>,
    found_since: Option<Time>,
    /// When the last round began, and under which member list.
    round: Option<(Time, Digest)>,
    /// Those that it asked, until they have all answered.
    asked: Vec<NodeId>,
}

impl Lull {
    /// Whether these partitions may move now.
    pub fn has_come(&mut self, turn: &mut Turn, moving: &PartitionSet) -> bool {
        let (now, members) = (turn.real_now, turn.view.digest());
        if now - *self.sought_since.get_or_insert(now) >= PATIENCE {
            return true;
        }
        let current = self.round.filter(|(_, list)| *list == members);
        if current.is_some()
            && let Some(restless) = self.take_answers(turn)
        {
            let restless = &restless & moving;
            let may_rest = restless.iter().filter(|it| !has_full_owner(turn, *it));
            if may_rest.count() * RESTLESS_ONE_IN > moving.len() {
                self.found_since = None;
            } else if now - *self.found_since.get_or_insert(now) >= wait_for_others(turn) {
                return true;
            }
        }
        let rest = match self.asked.is_empty() || current.is_none() {
            true => ASK_INTERVAL,
            false => ASK_AGAIN_AFTER,
        };
        if self.round.is_none_or(|(began, _)| now - began >= rest) {
            self.ask(turn, moving);
        }
        false
    }

    fn take_answers(&mut self, turn: &mut Turn) -> Option<PartitionSet> {
        let peers = &*turn.peers;
        let is_done = |it: &NodeId| peers.restless.contains_key(it) || peers.is_absent(*it);
        if self.asked.is_empty() || !self.asked.iter().all(is_done) {
            return None;
        }
        self.asked.clear();
        let mut all = PartitionSet::default();
        (turn.peers.restless.drain()).for_each(|(_, it)| all |= &it);
        Some(all)
    }

    fn ask(&mut self, turn: &mut Turn, moving: &PartitionSet) {
        let (view, ring) = (turn.view, turn.view.ring());
        let mut by_set = BTreeMap::<OwnerSet, PartitionSet>::new();
        for partition in moving.iter() {
            (by_set.entry(ring.owner_set(partition)).or_default()).insert(partition);
        }
        let mut by_node = BTreeMap::<NodeId, PartitionSet>::new();
        for (set, partitions) in by_set {
            let owners = ring.owners_of(set);
            let stand_ins = (owners.iter()).flat_map(|it| {
                ring.neighbours(view.dc_of(*it), *it, owners)
                    .take(STAND_INS)
            });
            for node in stand_ins.chain(owners.iter().copied()) {
                *by_node.entry(node).or_default() |= &partitions;
            }
        }
        turn.peers.restless.clear();
        self.round = Some((turn.real_now, view.digest()));
        self.asked = by_node.keys().copied().collect();
        for (node, partitions) in by_node {
            if !turn.peers.is_absent(node) {
                let question = Item::WhichAreRestless(view.digest(), partitions.steps());
                turn.peers.send(node, question);
            }
        }
    }
}

/// Such a partition cannot come to rest, and may be waiting for this very move.
fn has_full_owner(turn: &Turn, partition: Partition) -> bool {
    let is_full = |it: &NodeId| match *it == turn.me {
        true => turn.store.is_full(),
        false => turn.peers.is_full(*it),
    };
    turn.view.ring().owners(partition).iter().any(is_full)
}

fn wait_for_others(turn: &Turn) -> Duration {
    let mut members = turn.view.members().present();
    let do_others_wait = members.any(|(id, it)| id != turn.me && !it.awaits.is_nobody());
    HEAD_START * turn.dc as u32 * u32::from(do_others_wait)
}

impl Turn<'_> {
    /// Those of the partitions that have holders, that this node is catching up on, or of which an owner in reach lacks its rows or hints.
    /// It cannot speak for any under another list of `members`.
    pub fn restless(&self, asker: NodeId, members: Digest, asked: &Steps) -> PartitionSet {
        let (peers, ring) = (&*self.peers, self.view.ring());
        let is_here = |it: &NodeId| !peers.is_absent(*it);
        // Two moves of one seat cost one voter. And an exchange must go together, or its rows move twice.
        let has_other_seat =
            self.view.dc_of(asker) != self.dc || self.settings.layout.replicas_per_dc > 1;
        let is_restless = |it: &Partition| {
            let owners = ring.owners_of(ring.owner_set(*it));
            let has_hints = self.partitions.strays().contains(it)
                && self.partitions.of(*it).ownership != Ownership::Releasing;
            members != self.view.digest()
                || has_other_seat && self.partitions.catching_up().contains(it)
                || peers.holders.of(*it).iter().any(|it| is_here(&it.node))
                || has_hints && owners.iter().all(is_here)
                || (owners.iter()).any(|it| is_here(it) && peers.pushed.lagging.contains(it))
        };
        let asked = asked.partitions().take_while(|it| self.partitions.has(*it));
        // One that is short of owners has hints and holders until it gets more.
        let has_all_owners =
            |it: &Partition| ring.owners_of(ring.owner_set(*it)).len() >= self.view.replicas();
        asked.filter(has_all_owners).filter(is_restless).collect()
    }
}
