//! Holders whose disks have failed.
//!
//! Such a node is in reach, and still knows in which partitions it has short writes, but cannot show them. A read may pass it
//! over only if some other copy of each write can be heard. So a home tells the nodes of a short write who else has it: their
//! **company**. A node that loses its disk goes on saying what it holds, and adds its company.
//!
//! A reader then calls those fellows. One that answers and holds nothing has handed its copies to the owners. One that is silent,
//! or has no disk or another, may hide the second copy. If the hidden copies can be all that a write has, the read is degraded.

use std::time::Duration;

use cartwheel_ring::{NodeId, Partition};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::{Holder, Life, Peers, Standing};
use crate::item::Item;
use crate::serve::Turn;
use crate::time::millis;
use crate::{Level, Map, Time};

/// Beyond this many, any member may be one.
const MAX_FELLOWS: usize = 16;
/// A home tells a node nothing that it has told it within this time.
const RETELL_AFTER: Duration = millis(2000);
/// So a node that holds nothing remembers for longer.
const MEMORY: Duration = millis(10_000);

/// Where else a node's short writes were stored.
#[derive(Debug, Clone, Default, Serialize, Deserialize)]
pub(crate) struct Company {
    /// The fewest nodes that any of them had to be saved on.
    least_w: Option<u8>,
    /// Each with the disk that it had.
    fellows: SmallVec<[(NodeId, u32); 3]>,
    /// That tells of only some of them.
    is_partial: bool,
    /// When the node was last told of any, on its own clock.
    as_of: Time,
}

#[derive(Default)]
pub(super) struct Companies {
    own: Company,
    /// What it has lately told each node, as a home.
    told: Map<NodeId, (Life, Time, Company)>,
    /// Those of the holders that have lost their disks, each with when that was first heard. A failing disk comes and goes.
    failed: Map<NodeId, (Company, Time)>,
}

/// What failed disks may be keeping from a read.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord)]
pub(crate) enum Hidden {
    #[default]
    Nothing,
    /// A fellow has yet to say what it holds.
    Unknown,
    EveryCopy,
}

impl Company {
    /// Says whether that was news.
    fn add(&mut self, other: &Self) -> bool {
        let before = (self.least_w, self.fellows.len(), self.is_partial);
        self.least_w = self.least_w.into_iter().chain(other.least_w).min();
        self.is_partial |= other.is_partial;
        for fellow in &other.fellows {
            match self.fellows.contains(fellow) {
                true => {}
                false if self.fellows.len() < MAX_FELLOWS => self.fellows.push(*fellow),
                false => self.is_partial = true,
            }
        }
        before != (self.least_w, self.fellows.len(), self.is_partial)
    }

    fn is_known(&self) -> bool {
        self.least_w.is_some() && !self.is_partial
    }
}

/// As a home and as a holder.
impl Peers {
    pub(in crate::serve) fn own_company(&self) -> Company {
        self.companies.own.clone()
    }

    pub fn hear_of_company(&mut self, company: &Company) {
        self.companies.own.add(company);
        self.companies.own.as_of = self.now;
    }

    /// The node holds writes of which no home will tell it anything.
    pub(in crate::serve) fn doubt_company(&mut self) {
        self.companies.own.is_partial = true;
    }

    /// The node holds nothing.
    pub(in crate::serve) fn part_company(&mut self) {
        if self.now - self.companies.own.as_of >= MEMORY {
            self.companies.own = Company::default();
        }
    }

    pub(super) fn review_companies(&mut self) {
        (self.companies.told).retain(|_, (_, at, _)| self.now - *at < RETELL_AFTER);
    }

    /// To be told of each state, once its holdings are known. `None` if the node has a disk, or has gone.
    pub(super) fn note_failure(&mut self, node: NodeId, company: Option<Company>, had_disk: bool) {
        let failed = &mut self.companies.failed;
        if !self.holders.has(node) {
            failed.remove(&node);
        } else if let Some(company) = company {
            // What its fellows have said still stands, unless it has taken further writes.
            let is_same = |(earlier, _): &&(Company, Time)| {
                !had_disk || company.least_w.is_some() && earlier.as_of == company.as_of
            };
            let since = (failed.get(&node).filter(is_same)).map_or(self.now, |(_, since)| *since);
            failed.insert(node, (company, since));
        }
    }

    pub(super) fn has_failed_holders(&self) -> bool {
        !self.companies.failed.is_empty()
    }
}

impl Turn<'_> {
    /// These are sent a short write, which is to be saved on `w` of them.
    pub fn tell_company(&mut self, w: usize, nodes: &[NodeId]) {
        if self.settings.level < Level::V13 {
            return;
        }
        let with_disk = |node: &NodeId| Some((*node, self.disk_of(*node)?));
        let company = Company {
            least_w: Some(w as u8),
            fellows: nodes.iter().filter_map(with_disk).collect(),
            ..Company::default()
        };
        let peers = &mut *self.peers;
        for &(node, _) in &company.fellows {
            let untold = (peers.life(node), peers.now, Company::default());
            let told = peers.companies.told.entry(node).or_insert(untold.clone());
            if told.0 != untold.0 || peers.now - told.1 >= RETELL_AFTER {
                *told = untold;
            }
            match told.2.add(&company) {
                false => {}
                true if node == self.me => peers.hear_of_company(&company),
                true => peers.send_item(node, &Item::Company(company.clone())),
            }
        }
    }

    /// For a read that is promised the writes that were saved on `promised_w` nodes. `is_heard` says whether it has a holder's writes.
    pub fn hidden_by_failed_disks(
        &mut self,
        partitions: &[Partition],
        promised_w: usize,
        is_heard: impl Fn(&Holder) -> bool,
    ) -> Hidden {
        let mut hidden = Hidden::Nothing;
        for &partition in partitions {
            if !self.peers.has_failed_holders() {
                break;
            }
            let mut unheard = self.peers.holders.of(partition);
            unheard.retain(|it| !is_heard(it));
            for holder in &unheard {
                hidden = hidden.max(self.hidden_with(holder.node, &unheard, promised_w));
            }
        }
        hidden
    }

    fn hidden_with(&mut self, holder: NodeId, unheard: &[Holder], promised_w: usize) -> Hidden {
        let is_failed_in_reach = self.peers.lacks_disk(holder)
            && self.peers.link(holder) != Standing::Silent
            && self.view.is_present(holder);
        let failure = self.peers.companies.failed.get(&holder);
        let Some((company, since)) = failure.filter(|_| is_failed_in_reach).cloned() else {
            return Hidden::Nothing;
        };
        let mut w = company.least_w.map_or(promised_w, usize::from);
        let mut fellows = company.fellows.to_vec();
        if !company.is_known() {
            w = w.min(promised_w);
            let members = self.view.present().iter();
            fellows.extend(members.filter_map(|it| Some((*it, self.disk_of(*it)?))));
            fellows.sort_unstable();
            fellows.dedup();
        }
        let (mut out_of_reach, mut awaited) = (1, 0);
        for (node, disk) in fellows.into_iter().filter(|(node, _)| *node != holder) {
            if self.disk_of(node) != Some(disk)
                || self.peers.is_absent(node) && unheard.iter().any(|it| it.node == node)
            {
                out_of_reach += 1;
            } else if node != self.me && !self.peers.has_said_what_it_holds(node, since) {
                match self.peers.link(node) {
                    Standing::Silent => out_of_reach += 1,
                    _ => awaited += 1,
                }
            }
        }
        match w.saturating_sub(out_of_reach) {
            0 => Hidden::EveryCopy,
            missing if missing <= awaited => Hidden::Unknown,
            _ => Hidden::Nothing,
        }
    }

    fn disk_of(&self, node: NodeId) -> Option<u32> {
        let member = self.view.members().get(node)?;
        (!member.phase.is_gone()).then_some(member.incarnation.disk)
    }
}
