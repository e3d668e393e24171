//! The rules of a pair, for one partition.
//!
//! Each method that may end a cover says whether it did, so that the disk and the machine can be told.

use cartwheel_ring::{NodeId, Partition, Ring};
use serde::{Deserialize, Serialize};
use smallvec::SmallVec;

use super::Approach;
use crate::message::Id;

/// There is more than one only if old disks have left a node with promises to both other owners, or the owners have changed.
pub(crate) type Promised = SmallVec<[NodeId; 2]>;

/// The other two owners, if there are three and `me` is one.
pub(super) fn others(ring: &Ring, partition: Partition, me: NodeId) -> Option<[NodeId; 2]> {
    match **ring.owners_of(ring.owner_set(partition)) {
        [own, one, other] | [one, own, other] | [one, other, own] if own == me => {
            Some([one, other])
        }
        _ => None,
    }
}

/// The one of them that suits, unless both or neither do.
pub(super) fn only(others: Option<[NodeId; 2]>, suits: impl Fn(NodeId) -> bool) -> Option<NodeId> {
    let mut suiting = others?.into_iter().filter(|it| suits(*it));
    suiting.next().filter(|_| suiting.next().is_none())
}

/// That a copy has every full write, or had.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(super) struct Cover {
    /// Whose promise it rests on.
    pub partner: NodeId,
    /// It began in this run.
    pub is_live: bool,
    /// It is enough for both partners to vote by after a restart. It is not if the disk may be old, or if they would forget previous owners.
    pub is_lasting: bool,
}

/// How far an owner has gone toward a pair with the node that it tells.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, PartialOrd, Ord, Serialize, Deserialize)]
enum Pledge {
    #[default]
    None,
    /// It will promise if the other is willing too. So a node that is being cut off binds itself to nobody.
    Willing,
    Promised,
}

/// What an owner tells another of its pair.
#[derive(Debug, Clone, Copy, Default, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Pairing {
    pledge: Pledge,
    /// By whoever's promise.
    is_cover: bool,
    /// Its disk names the asker as its partner, and whether that [is lasting](Cover::is_lasting).
    names_asker: Option<bool>,
    /// The run of the asker that it knows of, and so names in its acknowledgements. No other run may vote by its cover.
    askers_run: Option<Id>,
}

impl Pairing {
    pub fn has_promised(self) -> bool {
        self.pledge == Pledge::Promised
    }

    pub(super) fn is_of_cover(self) -> bool {
        self.is_cover
    }

    pub(super) fn is_for(self, run: Id) -> bool {
        self.askers_run == Some(run)
    }

    /// One that has promised may be about to finish a sync with the asker's last run.
    pub(super) fn relies_on_asker(self) -> bool {
        self.names_asker.is_some() || self.has_promised()
    }
}

/// The owner that the other two would do without.
#[derive(Clone, Copy, PartialEq, Eq)]
struct Absentee {
    node: NodeId,
    /// It is away, or has said that it has no vote. Otherwise it is only new.
    is_sure: bool,
}

/// This node's end of a pair.
#[derive(Clone, Default, PartialEq, Eq)]
pub(super) struct Tie {
    others: Option<[NodeId; 2]>,
    /// Only a voter has one.
    absentee: Option<Absentee>,
    /// To the owner that is not the absentee.
    has_promised: bool,
    /// The promises that it keeps only until it is freed.
    ending: Promised,
    partner_has_promised: bool,
    /// No sync that began in an earlier epoch makes a cover.
    since: u64,
    cover: Option<Cover>,
    /// The node may have promised after it was put back to a snapshot. The partner's cover then lacks what this node had lost.
    pub is_tainted: bool,
}

/// How it stands.
impl Tie {
    pub fn new(others: Option<[NodeId; 2]>, epoch: &mut u64) -> Self {
        let mut tie = Self {
            others,
            ..Self::default()
        };
        tie.void_syncs(epoch);
        tie
    }

    pub fn restored(others: Option<[NodeId; 2]>, cover: Cover) -> Self {
        Self {
            others,
            cover: Some(cover),
            ..Self::default()
        }
    }

    fn partner(&self) -> Option<NodeId> {
        let absentee = self.absentee.filter(|it| it.is_sure)?;
        only(self.others, |it| it != absentee.node)
    }

    /// A node has one partner at a time.
    fn pledge_to(&self, node: NodeId) -> Pledge {
        match self.partner() == Some(node) && self.ending.is_empty() {
            false => Pledge::None,
            true if self.has_promised => Pledge::Promised,
            true => Pledge::Willing,
        }
    }

    pub fn promised(&self) -> Promised {
        let mut all = self.ending.clone();
        all.extend(self.partner().filter(|_| self.has_promised));
        all
    }

    /// Whether it has [promised](Self::promised) anybody.
    pub fn is_bound(&self) -> bool {
        !self.ending.is_empty() || (self.has_promised && self.partner().is_some())
    }

    pub fn cover(&self) -> Option<Cover> {
        self.cover
    }

    pub fn is_cover(&self) -> bool {
        self.cover.is_some_and(|it| it.is_live)
    }

    pub fn is_empty(&self) -> bool {
        self.absentee.is_none() && self.ending.is_empty() && self.cover.is_none()
    }

    pub fn is_parting(&self, is_away: impl Fn(&NodeId) -> bool) -> bool {
        let mut involved = self.others.iter().flatten().chain(&self.ending);
        self.is_bound() && involved.all(|it| !is_away(it))
    }

    pub fn tell(&self, asker: NodeId, run: Option<Id>) -> Pairing {
        Pairing {
            askers_run: self.cover.and(run),
            pledge: self.pledge_to(asker),
            is_cover: self.is_cover(),
            names_asker: (self.cover.filter(|it| it.partner == asker)).map(|it| it.is_lasting),
        }
    }

    /// One lasting cover would do, but for a machine that was put back to a snapshot together with its voucher.
    pub fn may_resume_with(&self, owner: NodeId, said: Pairing) -> bool {
        let both = self.tell(owner, None).names_asker.zip(said.names_asker);
        both.is_some_and(|(own_lasts, theirs_lasts)| own_lasts || theirs_lasts)
    }

    pub fn wants(&self) -> impl Iterator<Item = (NodeId, Approach)> {
        let partner = self.partner().filter(|_| self.ending.is_empty());
        let of_partner = match (self.has_promised, self.partner_has_promised) {
            (true, _) if self.is_cover() => None,
            (true, true) => Some(Approach::Sync),
            _ => Some(Approach::Inquiry),
        };
        let of_absentee = self.absentee.map(|it| (it.node, Approach::Inquiry));
        let freedom = self.ending.iter().map(|it| (*it, Approach::Freedom));
        freedom.chain(of_absentee).chain(partner.zip(of_partner))
    }
}

/// How it changes.
impl Tie {
    /// For a voter. `away` is the one other owner that is away, if only one is.
    pub fn review(&mut self, away: Option<NodeId>) -> bool {
        if let Some(node) = away.filter(|_| !self.has_promised) {
            self.absentee = Some(Absentee {
                node,
                is_sure: true,
            });
        }
        // One from an earlier run is kept while the partner may want to resume by it.
        let promised = self.promised();
        self.end_cover(|it| !it.is_live && !promised.contains(&it.partner))
    }

    pub fn doubt(&mut self, node: NodeId) {
        self.absentee.get_or_insert(Absentee {
            node,
            is_sure: false,
        });
    }

    pub fn hear(&mut self, owner: NodeId, votes: bool, said: Pairing, epoch: &mut u64) -> bool {
        if let Some(absentee) = self.absentee.as_mut().filter(|it| it.node == owner) {
            absentee.is_sure = true;
            if votes {
                self.part(epoch);
            }
        }
        if self.pledge_to(owner) == Pledge::None {
            return false;
        }
        self.partner_has_promised = said.has_promised();
        self.has_promised |= said.pledge >= Pledge::Willing;
        self.has_promised && self.end_cover(|it| it.partner != owner)
    }

    /// The promise is in force until the partner has freed this node.
    fn part(&mut self, epoch: &mut u64) {
        self.ending = self.promised();
        (self.absentee, self.has_promised) = (None, false);
        self.void_syncs(epoch);
    }

    pub fn inherit(&mut self, partners: &Promised) -> bool {
        let absentee = only(self.others, |it| !partners.contains(&it));
        let Some(node) = absentee.filter(|_| !self.is_tainted) else {
            self.is_tainted = false;
            self.ending.retain(|it| !partners.contains(it));
            self.ending.extend_from_slice(partners);
            return false;
        };
        self.absentee = Some(Absentee {
            node,
            is_sure: true,
        });
        // It very likely has, and the sync will show.
        (self.has_promised, self.partner_has_promised) = (true, true);
        self.end_cover(|it| it.partner == node)
    }

    pub fn become_cover(&mut self, partner: NodeId, epoch: u64, has_previous_owners: bool) -> bool {
        let counts = epoch >= self.since && self.pledge_to(partner) == Pledge::Promised;
        if counts {
            self.cover = Some(Cover {
                partner,
                is_live: true,
                is_lasting: !has_previous_owners,
            });
        }
        counts
    }

    /// Says whether that is a change.
    pub fn make_lasting(&mut self) -> bool {
        let cover = self.cover.as_mut().filter(|it| it.is_live);
        cover.is_some_and(|it| !std::mem::replace(&mut it.is_lasting, true))
    }

    pub fn free(&mut self, partner: NodeId, epoch: &mut u64) -> bool {
        self.void_syncs(epoch);
        self.end_cover(|it| it.partner == partner)
    }

    pub fn freed(&mut self, by: impl Fn(NodeId) -> bool) {
        self.ending.retain(|it| !by(*it));
    }

    /// A promise outlasts a change of owners, since the partner may not have heard of that.
    pub fn follow(&mut self, others: Option<[NodeId; 2]>, epoch: &mut u64) -> bool {
        if self.others == others {
            return false;
        }
        self.part(epoch);
        self.others = others;
        self.end_cover(|_| true)
    }

    pub fn taint(&mut self, epoch: &mut u64) {
        self.part(epoch);
        self.is_tainted |= !self.ending.is_empty();
    }

    pub fn distrust(&mut self) {
        self.ending.retain(|_| self.is_tainted);
        (self.absentee, self.has_promised) = (None, false);
        if let Some(cover) = &mut self.cover {
            (cover.is_live, cover.is_lasting) = (false, false);
        }
    }

    fn void_syncs(&mut self, epoch: &mut u64) {
        *epoch += 1;
        (self.since, self.partner_has_promised) = (*epoch, false);
    }

    fn end_cover(&mut self, is_over: impl FnOnce(&mut Cover) -> bool) -> bool {
        self.cover.take_if(is_over).is_some()
    }
}
