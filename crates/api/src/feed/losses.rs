//! Whether a reader has missed changes.
//!
//! An owner lists each change or says that it cannot, and a leaver passes on its list. So a list that is lost or out of reach costs
//! nothing, until some partition has no owner left whose list the reader can trust.

use std::collections::{BTreeMap, BTreeSet};

use cartwheel_ring::{Change, Layout, Member, Members, NodeId, Partition, Phase, Ring};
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

/// No data center has this name. Tallies that lack it are from release 0.3.0, which counted a change of data centers as a removal.
const MEMBERS_ONLY: &str = "";

pub(super) fn tallies(members: &Members) -> BTreeMap<String, Tally> {
    let mut tallies = tallies_among(members, |it| !Change::is_named_by(it));
    tallies.insert(MEMBERS_ONLY.into(), Tally::default());
    tallies
}

fn tallies_among(members: &Members, counts: impl Fn(&Member) -> bool) -> BTreeMap<String, Tally> {
    let mut tallies = BTreeMap::<&str, Tally>::new();
    // The record of a replaced disk stands for no member. Its successor's list has a gap.
    for (_, member) in (members.all()).filter(|(_, it)| !it.name.contains('~') && counts(it)) {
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

/// What a cursor must remember beyond its round, because the members that are away may have more to tell.
#[derive(Debug, Default, PartialEq, Eq)]
pub(super) struct Doubts {
    /// The [short names](short_name) of members that could not list some change.
    pub incomplete: BTreeSet<u16>,
    /// Members that have lost their lists, or have taken over from one that has.
    pub gaps: BTreeSet<NodeId>,
}

impl Losses {
    pub fn cost_a_change(mut self, layout: &Layout, members: &Members, ring: &Ring) -> bool {
        let present = members.present().map(|(id, it)| (id, &it.dc));
        let doubted = self
            .cursor
            .newcomers_without_a_past(present, |id| self.can_read(*id));
        self.away.extend(doubted);
        let lost_lists = self.lost_lists_by_datacenter(members);
        let has_a_complete_list = |partition| {
            (ring.datacenters().names().iter().enumerate()).any(|(dc, name)| {
                // Nothing says any more what their members owned, so it may have been anything in the data center.
                let lost = lost_lists.get(name).copied().unwrap_or(0);
                let owners = ring.owners_in(dc, partition);
                owners.filter(|it| self.is_complete(*it)).count() > lost
            })
        };
        // Any member may have stood in for a partition's owners.
        let has_lost_any = !self.gaps.is_empty() || lost_lists.values().any(|it| *it > 0);
        has_lost_any && !self.partitions(layout).all(has_a_complete_list)
    }

    /// Call while some member is away. It may have the only list of a change, or the only sign that a lost list had one.
    pub fn doubts(self, layout: &Layout, members: &Members, ring: &Ring) -> Doubts {
        let (lost_lists, mut doubts) = (self.lost_lists_by_datacenter(members), Doubts::default());
        let lost_one_nearby = |id: &NodeId| {
            let lost = members.get(*id).and_then(|it| lost_lists.get(&it.dc));
            lost.is_some_and(|it| *it > 0)
        };
        for partition in self.partitions(layout) {
            let owners = ring.owners(partition);
            let owners = || owners.iter().copied();
            if owners().any(|it| self.away.contains(&it))
                || !owners().any(|it| self.is_complete(it))
            {
                let names = owners().map(short_name);
                (doubts.incomplete).extend(names.filter(|it| self.cursor.incomplete.contains(it)));
                (doubts.gaps)
                    .extend(owners().filter(|it| self.gaps.contains(it) || lost_one_nearby(it)));
            }
        }
        doubts
    }

    fn partitions(&self, layout: &Layout) -> impl Iterator<Item = Partition> {
        (layout.all_partitions()).filter(|it| self.cursor.shard.has(*it))
    }

    fn is_complete(&self, member: NodeId) -> bool {
        self.can_read(member) && !self.cursor.incomplete.contains(&short_name(member))
    }

    fn lost_lists_by_datacenter(&self, members: &Members) -> BTreeMap<String, usize> {
        let count = |(dc, tally): (String, Tally)| {
            let count = self.lost_lists(&dc, tally, members);
            (dc, count)
        };
        let now = match self.cursor.tallies.contains_key(MEMBERS_ONLY) {
            true => tallies(members),
            false => tallies_among(members, |_| true),
        };
        now.into_iter().map(count).collect()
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

#[cfg(test)]
mod tests {
    use cartwheel_ring::{ClusterHasher, Step, Verb};

    use super::*;
    use crate::feed::cursor::{Position, Progress, Shard, Standing};

    /// Two members in each of three data centers. Gives the owners of the only partition, and then the others.
    fn cluster() -> (Layout, Members, Ring, [NodeId; 6]) {
        let names = ["east", "central", "west"];
        let layout = Layout {
            datacenters: names.map(String::from).into(),
            replicas_per_dc: 1,
            partitions: 1,
            hasher: ClusterHasher::new([7; 16]),
        };
        let mut members = Members::default();
        for (dc, number) in names.into_iter().flat_map(|dc| [(dc, 1), (dc, 2)]) {
            members.merge(Member::new(&format!("{dc}-{number}"), dc).into());
        }
        let ring = Ring::new(&layout, &members);
        let owners = ring.owners(layout.all_partitions().next().unwrap());
        let others = members
            .present()
            .map(|it| it.0)
            .filter(|it| !owners.contains(it));
        let all = Vec::from_iter(owners.iter().copied().chain(others));
        (layout, members, ring, all.try_into().unwrap())
    }

    fn losses(incomplete: &[NodeId], gaps: &[NodeId], away: &[NodeId]) -> Losses {
        let mut cursor = Cursor::new(Shard { number: 0, of: 1 });
        (cursor.incomplete).extend(incomplete.iter().copied().map(short_name));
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
        cursor.lists.extend(cluster().3.map(|id| (id, progress)));
        Losses {
            cursor,
            gaps: gaps.iter().copied().collect(),
            away: away.iter().copied().collect(),
            heirs_have_all: true,
        }
    }

    #[test]
    fn a_reader_is_told_if_the_only_list_that_had_a_delete_is_lost() {
        let (layout, members, ring, [east, central, west, stand_in, ..]) = cluster();
        let is_told = |incomplete: &[NodeId], gaps: &[NodeId]| {
            losses(incomplete, gaps, &[]).cost_a_change(&layout, &members, &ring)
        };
        assert!(is_told(&[central, west], &[east, central]) && !is_told(&[central, west], &[]));
        assert!(
            is_told(&[central, west], &[east]),
            "the loss goes unnoticed"
        );
        assert!(is_told(&[east, central, west], &[stand_in]));
        assert!(!is_told(&[central], &[east]) && !is_told(&[central, west], &[stand_in]));
    }

    #[test]
    fn a_change_of_data_centers_is_no_lost_list_and_hides_none_from_an_old_cursor() {
        let (layout, before, ring, [east, central, west, stand_in, ..]) = cluster();
        let mut changed = before.clone();
        let change = Change {
            number: 1,
            verb: Verb::Retire,
            dc: before.get(stand_in).unwrap().dc.clone(),
            step: Step::Second,
            nodes: 0,
        };
        changed.merge(change.record(None).into());
        let mut removed = changed.clone();
        let dead = Member {
            phase: Phase::Removed,
            ..Member::new("dead", &change.dc)
        };
        removed.merge(dead.into());
        let is_told = |known, members: &Members| {
            let mut losses = losses(&[east, central, west], &[], &[]);
            losses.cursor.tallies = known;
            losses.cost_a_change(&layout, members, &ring)
        };
        assert!(!is_told(tallies(&before), &changed) && is_told(tallies(&before), &removed));
        let old = || tallies_among(&changed, |_| true);
        assert!(!is_told(old(), &changed) && is_told(old(), &removed));
    }

    #[test]
    fn a_cursor_keeps_only_the_doubts_that_an_absent_member_may_bear_on() {
        let (layout, members, ring, [east, central, west, stand_in, other, _]) = cluster();
        let kept = |incomplete: &[NodeId], gaps: &[NodeId], away| {
            let doubts = losses(incomplete, gaps, &[away]).doubts(&layout, &members, &ring);
            (doubts.incomplete.len(), Vec::from_iter(doubts.gaps))
        };
        assert_eq!(kept(&[central, west, other], &[], east), (2, vec![]));
        assert_eq!(kept(&[], &[east, other], central), (0, vec![east]));
        assert_eq!(kept(&[east, central, west], &[], stand_in), (3, vec![]));
        assert_eq!(kept(&[central], &[east], stand_in), (0, vec![]));
    }
}
