//! A move that has waited out an outage also waits for a **lull** in its partitions.
//!
//! All such moves would otherwise begin at the heal, and take a voter from partitions that have holders and a voter far behind.
//! Those in different data centers often concern the same partitions, which would be left with no voter at all.
//!
//! Nothing but speed rests on this. So a move goes by its owners' word, however old, and in the end without it.

use std::collections::BTreeMap;
use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};

use crate::Time;
use crate::partition_set::PartitionSet;
use crate::serve::{Item, Turn};
use crate::steps::Steps;
use crate::store::Digest;

/// It is a lull if no more than one in so many of the partitions is [restless](Turn::restless). In a large cluster some always are.
const RESTLESS_ONE_IN: usize = 8;
/// Between two rounds of questions, and the same if an owner has not answered.
const ASK_INTERVAL: Duration = Duration::from_secs(1);
const ASK_AGAIN_AFTER: Duration = Duration::from_secs(10);
/// While others wait too, a lull must last this much longer for each data center before the member's own. Their moves end it.
const HEAD_START: Duration = Duration::from_secs(4);
const PATIENCE: Duration = Duration::from_hours(1);

/// Its times are on the real clock.
#[derive(Default)]
pub(super) struct Lull {
    sought_since: Option<Time>,
    found_since: Option<Time>,
    /// When the last round began, and under which member list.
    round: Option<(Time, Digest)>,
    /// The owners that it asked, until they have all answered.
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
            if (&restless & moving).len() * RESTLESS_ONE_IN > moving.len() {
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
        let mut by_owner = BTreeMap::<NodeId, PartitionSet>::new();
        for partition in moving.iter() {
            for &owner in turn.view.ring().owners(partition).iter() {
                by_owner.entry(owner).or_default().insert(partition);
            }
        }
        let members = turn.view.digest();
        turn.peers.restless.clear();
        self.round = Some((turn.real_now, members));
        self.asked = by_owner.keys().copied().collect();
        for (owner, partitions) in by_owner {
            if !turn.peers.is_absent(owner) {
                (turn.peers).send(owner, Item::WhichAreRestless(members, partitions.steps()));
            }
        }
    }
}

fn wait_for_others(turn: &Turn) -> Duration {
    let mut members = turn.view.members().present();
    let do_others_wait = members.any(|(id, it)| id != turn.me && !it.awaits.is_nobody());
    HEAD_START * turn.dc as u32 * u32::from(do_others_wait)
}

impl Turn<'_> {
    /// Those of the partitions that this node is catching up on, or that have holders, or an owner that is back and lacks its rows.
    /// It cannot speak for any under another list of `members`.
    pub fn restless(&self, members: Digest, asked: &Steps) -> PartitionSet {
        let (peers, ring) = (&*self.peers, self.view.ring());
        let lags = |it: &NodeId| peers.pushed.lagging.contains(it) && !peers.is_absent(*it);
        let is_restless = |it: &Partition| {
            members != self.view.digest()
                || self.partitions.catching_up().contains(it)
                || peers
                    .holders
                    .of_any(&[*it])
                    .any(|it| !peers.is_absent(it.node))
                || ring.owners_of(ring.owner_set(*it)).iter().any(lags)
        };
        let asked = asked.partitions().take_while(|it| self.partitions.has(*it));
        asked.filter(is_restless).collect()
    }
}
