//! Whether a reader has missed changes.
//!
//! An owner lists each change or says that it cannot, and a leaver passes on its list. So a list that is lost or out of reach costs
//! nothing, until some partition has no owner left whose list the reader can trust.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{Layout, Member, Members, NodeId, Partition, Phase, Ring};
use serde::{Deserialize, Serialize};

use super::Cursor;
use super::cursor::short_name;

/// How many members have gone from a data center. It tells a reader of those that came and went between two pages.
#[derive(Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(super) struct Tally {
    all: u32,
    /// Those that were removed, or may have lost a list before they passed on the next.
    heirless: u32,
}

impl Tally {
    pub fn of_departure(member: &Member) -> Self {
        let is_heirless = member.phase == Phase::Removed || member.incarnation.term > 1;
        Self {
            all: 1,
            heirless: is_heirless.into(),
        }
    }

    pub fn add(&mut self, other: Self) {
        self.all = self.all.saturating_add(other.all);
        self.heirless = self.heirless.saturating_add(other.heirless);
    }
}

pub(super) fn tallies(members: &Members) -> BTreeMap<String, Tally> {
    let mut tallies = BTreeMap::<&str, Tally>::new();
    // The record of a replaced disk stands for no member. Its successor's list has a gap.
    for (_, member) in members.all().filter(|(_, it)| !it.name.contains('~')) {
        let tally = tallies.entry(&member.dc).or_default();
        tally.all = tally.all.saturating_add(member.incarnation.generation);
        if member.phase.is_gone() {
            tally.add(Tally::of_departure(member));
        }
    }
    tallies
        .into_iter()
        .map(|(dc, it)| (dc.into(), it))
        .collect()
}

pub(super) struct Losses {
    pub cursor: Cursor,
    pub gaps: BTreeSet<NodeId>,
    pub away: BTreeSet<NodeId>,
    /// What leavers have passed on reaches back to when the reader last caught up.
    pub heirs_have_all: bool,
}

impl Losses {
    pub fn cost_a_change(mut self, layout: &Layout, members: &Members, ring: &Ring) -> bool {
        let present = members.present().map(|(id, it)| (id, &it.dc));
        let doubted = self
            .cursor
            .newcomers_without_a_past(present, |id| self.can_read(*id));
        self.away.extend(doubted);
        let lost_lists = BTreeMap::from_iter(tallies(members).into_iter().map(|(dc, tally)| {
            let count = self.lost_lists(&dc, tally, members);
            (dc, count)
        }));
        let has_lost_any = lost_lists.values().any(|it| *it > 0);
        let is_complete = |id: &NodeId| !self.cursor.incomplete.contains(&short_name(*id));
        let is_lost = |partition: Partition| {
            let (mut has_gap, mut readable, mut complete) = (has_lost_any, 0, 0);
            for (dc, name) in ring.datacenters().names().iter().enumerate() {
                // Nothing says any more what their members owned, so it may have been anything in the data center.
                let lost = lost_lists.get(name).copied().unwrap_or(0);
                let owners = || ring.owners_in(dc, partition);
                let lists = || owners().filter(|id| self.can_read(*id));
                readable += lists().count().saturating_sub(lost);
                complete += lists().filter(is_complete).count().saturating_sub(lost);
                has_gap |= owners().any(|it| self.gaps.contains(&it));
            }
            // The owners that saved a write have listed it, and any majority has one of them.
            has_gap && complete == 0 && readable <= layout.replicas() / 2
        };
        (layout
            .all_partitions()
            .filter(|it| self.cursor.shard.has(*it)))
        .any(is_lost)
    }

    fn can_read(&self, member: NodeId) -> bool {
        !self.gaps.contains(&member) && !self.away.contains(&member)
    }

    /// How many members of a data center have gone with changes that no heir is sure to have.
    fn lost_lists(&self, dc: &str, now: Tally, members: &Members) -> usize {
        let here = |id: &NodeId| members.get(*id).filter(|it| it.dc == dc);
        let known = match self.cursor.tallies.get(dc) {
            None if self.cursor.tallies.is_empty() => now,
            known => known.copied().unwrap_or_default(),
        };
        let mut gone = Tally {
            all: now.all.saturating_sub(known.all),
            heirless: now.heirless.saturating_sub(known.heirless),
        };
        for member in self.cursor.departed.iter().filter_map(here) {
            gone.add(Tally::of_departure(member));
        }
        let may_lack_an_heir = gone.heirless > 0 || self.gaps.iter().any(|id| here(id).is_some());
        match self.heirs_have_all && !may_lack_an_heir {
            true => 0,
            false => gone.all as usize,
        }
    }
}

/// An open bug of `docs/known-issues.md`. The test asks for the right answer, and is expected to fail.
#[cfg(test)]
mod known_issues {
    use cartwheel_ring::ClusterHasher;

    use super::*;
    use crate::feed::cursor::{Position, Progress, Shard, Standing};

    #[test]
    #[should_panic = "the loss goes unnoticed"]
    fn a_reader_is_told_if_the_only_list_that_had_a_delete_is_lost() {
        let names = ["east", "central", "west"];
        let layout = Layout {
            datacenters: names.map(String::from).into(),
            replicas_per_dc: 1,
            partitions: 1,
            hasher: ClusterHasher::new([7; 16]),
        };
        let mut members = Members::default();
        for name in names {
            members.merge(Member::new(name, name).into());
        }
        let [east, central, west] = names.map(NodeId::of);
        let is_told = |gaps: &[NodeId]| {
            let mut cursor = Cursor::new(Shard { number: 0, of: 1 });
            cursor.incomplete.extend([central, west].map(short_name));
            let position = Position {
                place: 0,
                name: 0,
                taken: 0,
            };
            let progress = Progress {
                position,
                standing: Standing::Drained,
                has_gap: false,
                generation: None,
            };
            cursor
                .lists
                .extend([east, central, west].map(|id| (id, progress)));
            let losses = Losses {
                cursor,
                gaps: gaps.iter().copied().collect(),
                away: BTreeSet::new(),
                heirs_have_all: true,
            };
            losses.cost_a_change(&layout, &members, &Ring::new(&layout, &members))
        };
        assert!(is_told(&[east, central]) && !is_told(&[]));
        assert!(is_told(&[east]), "the loss goes unnoticed");
    }
}
