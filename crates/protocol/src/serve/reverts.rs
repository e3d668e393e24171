//! Saving the edits that a revert to a memory snapshot has [stranded](Row::stranded_by).
//!
//! The node that first merges the two histories sets such an edit aside. Two rows cannot prove a revert, though: a checkout, for one,
//! ends a set and leaves what that replaced. So the edit is saved again only on the word of a member that has proof.

use std::time::Duration;

use cartwheel_causal::Row;
use cartwheel_disk::Urgency;
use cartwheel_ring::{Key, NodeId};
use serde::{Deserialize, Serialize};

use super::{Item, Life, Standing, Turn};
use crate::message::Id;
use crate::store::{Digest, Fork, Hold, Page, StoreUnavailable, StrandedEdit, values_among};
use crate::{Level, Map, Time};

/// An edit waits so long for proof, which the pull that brought it usually has. It may be a removed line, which must soon be erased.
const EDITS_WAIT: Duration = Duration::from_secs(10 * 60);
/// After a heal, all copies have met within this.
const SIGNS_LAST: Duration = Duration::from_secs(2 * 60 * 60);
/// The oldest doubt gives way to another.
const MAX_DOUBTS: usize = 64;
const RESCUES_PER_BEAT: usize = 256;

/// What a node can tell of its own past.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) enum RevertSign {
    /// It has been reverted.
    Proof,
    Doubt(Doubt),
}

/// A peer has pulled more of one life of a node's log than the node's disk has. If that disk is merely an old copy, the peer has
/// merged all that it lists. So an edit that the peer lacks is proof of a revert, which a restart has hidden.
#[derive(Debug, Clone, PartialEq, Eq, Serialize, Deserialize)]
pub(crate) struct Doubt {
    pub peer: NodeId,
    /// The digests of rows from the end of that life.
    pub listed: Vec<Digest>,
    /// For so long the peer is known to have had its cursor.
    pub age: Duration,
}

struct Known {
    doubt: Doubt,
    heard: Time,
    is_own: bool,
}

pub(super) struct Reverts {
    /// When this node last had proof itself, and when any member had.
    proved: Option<Time>,
    heard_proof: Option<Time>,
    doubts: Vec<Known>,
    /// The life of each member that has been told all this node's own signs.
    told: Map<NodeId, Life>,
    /// The life of the disk, and when it began.
    run: Option<(Id, Time)>,
    hold: Hold,
}

impl Default for Reverts {
    fn default() -> Self {
        Self {
            proved: None,
            heard_proof: None,
            doubts: Vec::new(),
            told: Map::default(),
            run: None,
            hold: Hold::new(Urgency::Background),
        }
    }
}

impl Reverts {
    pub fn hear(&mut self, now: Time, sign: RevertSign, is_own: bool) {
        match sign {
            RevertSign::Proof => {
                self.heard_proof = Some(now);
                self.proved = is_own.then_some(now).or(self.proved);
            }
            RevertSign::Doubt(doubt) => {
                self.doubts
                    .drain(..self.doubts.len().saturating_sub(MAX_DOUBTS - 1));
                let heard = now;
                self.doubts.push(Known {
                    doubt,
                    heard,
                    is_own,
                });
            }
        }
        if is_own {
            self.told.clear();
        }
    }

    pub fn beat(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.follow_disk(turn);
        self.proved.take_if(|it| now - *it >= SIGNS_LAST);
        self.heard_proof.take_if(|it| now - *it >= SIGNS_LAST);
        self.doubts.retain(|it| now - it.heard < EDITS_WAIT);
        turn.counters.stranded_edits_dropped += std::mem::take(&mut turn.store.stranded.overflows);
        self.judge(turn);
        if turn.settings.level >= Level::V13 {
            turn.store.put_proof_of_revert(self.proved.is_some());
            self.tell(turn);
        }
    }

    fn follow_disk(&mut self, turn: &mut Turn) {
        let now = turn.now;
        self.run.take_if(|(run, _)| *run != turn.run);
        let age = now - self.run.get_or_insert((turn.run, now)).1;
        if turn.store.stranded.has_proof && self.proved.is_none() {
            self.hear(now, RevertSign::Proof, true);
        }
        for (peer, fork) in std::mem::take(&mut turn.store.stranded.forks) {
            let sign = match fork {
                Fork::Reverted => RevertSign::Proof,
                Fork::Short(listed) if listed.is_empty() => continue,
                Fork::Short(listed) => {
                    let listed = listed.into_iter().map(|(_, digest)| digest).collect();
                    RevertSign::Doubt(Doubt { peer, listed, age })
                }
            };
            self.hear(now, sign, true);
        }
    }

    fn judge(&mut self, turn: &mut Turn) {
        let (now, mut overdue, mut is_proved) = (turn.now, Vec::new(), false);
        for (id, edit) in &mut turn.store.stranded.edits {
            let waited = now - *edit.since.get_or_insert(now);
            overdue.extend((waited >= EDITS_WAIT).then_some(*id));
            is_proved |=
                self.proved.is_none() && self.doubts.iter().any(|it| it.is_settled_by(edit));
        }
        if is_proved {
            self.hear(now, RevertSign::Proof, true);
        }
        if self.heard_proof.is_none() {
            overdue
                .into_iter()
                .for_each(|id| turn.store.forget_stranded(id));
        } else if turn.takes_rows() && !turn.store.stranded.edits.is_empty() {
            _ = turn.attempt(&mut self.hold, rescue);
        }
    }

    fn tell(&mut self, turn: &mut Turn) {
        let own = || self.doubts.iter().filter(|it| it.is_own);
        if self.proved.is_none() && own().next().is_none() {
            return self.told.clear();
        }
        for &member in turn.view.present() {
            let life = turn.peers.life(member);
            if member == turn.me
                || turn.peers.link(member) == Standing::Silent
                || self.told.insert(member, life) == Some(life)
            {
                continue;
            }
            let doubts = own().map(|it| {
                let age = it.doubt.age + (turn.now - it.heard);
                RevertSign::Doubt(Doubt {
                    age,
                    ..it.doubt.clone()
                })
            });
            let signs = match self.proved {
                Some(_) => vec![RevertSign::Proof],
                None => doubts.collect(),
            };
            (signs.into_iter()).for_each(|it| turn.peers.send(member, Item::Reverted(it)));
        }
    }
}

impl Known {
    fn is_settled_by(&self, edit: &StrandedEdit) -> bool {
        edit.lacked_by == Some(self.doubt.peer)
            && edit
                .since
                .is_some_and(|it| it + self.doubt.age >= self.heard)
            && self.doubt.listed.contains(&edit.found_in)
    }
}

impl Turn<'_> {
    /// For a read, which may mend these nodes' copies with their merge. No store would then see them apart.
    pub(super) fn set_aside_stranded<'a>(
        &mut self,
        key: &Key,
        copies: impl Iterator<Item = (NodeId, &'a Page)>,
    ) {
        let decode =
            |(node, page): (NodeId, &'a Page)| Some((node, page, Row::decode(&page.row).ok()?));
        let copies = Vec::from_iter(copies.filter_map(decode));
        for (_, page, row) in &copies {
            for (node, _, other) in &copies {
                if let Some((moved, dots)) = row.stranded_by(other)
                    && let values = values_among(&page.values, dots)
                    && let Some(edit) =
                        (self.store).set_aside(self.settings.level, key, &page.row, &moved, values)
                {
                    self.store.note_lack(edit, *node);
                }
            }
        }
    }
}

/// Repair takes them to the other owners.
fn rescue(turn: &mut Turn) -> Result<(), StoreUnavailable> {
    let edits = turn.store.stranded.edits.iter().take(RESCUES_PER_BEAT);
    let mut outcome = Ok(());
    for (id, parcel) in Vec::from_iter(edits.map(|(id, it)| (*id, it.parcel.clone()))) {
        match turn.keep(&parcel, &parcel.open().unwrap_or_default()) {
            Ok(merged) => {
                turn.counters.dot_collisions += u64::from(merged.changed);
                turn.store.forget_stranded(id);
            }
            Err(cold) => outcome = Err(cold),
        }
    }
    outcome
}
