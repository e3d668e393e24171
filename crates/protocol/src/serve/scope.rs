//! This node's [scope](super::peers::following): the partitions in which it is an owner, or an owner's stand-in.

use cartwheel_channel::HANDFUL;
use cartwheel_ring::Partition;

use super::route::Route;
use super::{Scope, Turn};
use crate::message::Id;
use crate::steps::Steps;
use crate::store::Digest;
use crate::timing::serve::SCOPE_SETTLES;
use crate::{Map, Time};

/// A node of a small cluster has none, since it can afford to tell everybody.
#[derive(Default)]
pub(super) struct OwnScope {
    name: Option<Id>,
    /// Sorted.
    partitions: Vec<Partition>,
    /// The member list that it was worked out from.
    members: Digest,
    /// The present list, and when it will have stood for long enough. Each gain costs a message to every member.
    latest: Option<(Digest, Time)>,
}

impl OwnScope {
    /// Says whether it has changed.
    pub fn follow_ring(&mut self, turn: &mut Turn) -> bool {
        let members = turn.view.digest();
        let (latest, due) = self.latest.get_or_insert((members, turn.now));
        if std::mem::replace(latest, members) != members {
            *due = turn.now + SCOPE_SETTLES;
        }
        if self.members == members || turn.now < *due {
            return false;
        }
        self.members = members;
        let mut by_owners = Map::<u32, bool>::default();
        let is_usual = |partition: &Partition| {
            let owners = turn.view.ring().owners(*partition);
            let work_out = || Route::through(turn, &owners).few().contains(&turn.me);
            *by_owners.entry(owners.digest()).or_insert_with(work_out)
        };
        let is_large = turn.view.present().len() > HANDFUL;
        let all = turn.settings.layout.all_partitions();
        let partitions = Vec::from_iter(all.take_while(|_| is_large).filter(is_usual));
        let is_owned = |it: &Partition| turn.partitions.of(*it).is_owner;
        turn.peers
            .follow_owned(partitions.iter().copied().filter(is_owned).collect());
        if partitions.is_empty() {
            self.name = None;
        } else if !self.covers(partitions.iter().copied()) {
            self.name = Some(Id(turn.entropy.u64(..)));
        }
        std::mem::replace(&mut self.partitions, partitions) != self.partitions
    }

    pub fn covers(&self, mut partitions: impl Iterator<Item = Partition>) -> bool {
        partitions.all(|it| self.partitions.binary_search(&it).is_ok())
    }

    pub fn declaration(&self) -> Option<Scope> {
        Some(Scope {
            name: self.name?,
            partitions: Steps::to(&self.partitions),
        })
    }
}
