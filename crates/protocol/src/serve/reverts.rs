//! Saving the edits that a revert to a memory snapshot has [stranded](Row::stranded_by).
//!
//! The node that first merges the two histories sets such an edit aside. Two rows cannot prove a revert, though: a checkout, for one,
//! ends a set and leaves what that replaced. So the edit is saved again only if the member that numbered it has proof of a revert since.

use std::time::Duration;

use cartwheel_causal::{Lane, Row};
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
    /// It has been reverted, and had these actors then. Each is given by its first lane.
    Proof(Vec<Lane>),
    Doubt(Doubt),
    /// Answers a doubt: "You were reverted."
    Settled,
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
    doubter: NodeId,
}

pub(super) struct Reverts {
    /// When this node last had proof, and how many of its actors that is about.
    proved: Option<(Time, u64)>,
    /// When each member's proof came, and its actors in order.
    proofs: Map<NodeId, (Time, Vec<Lane>)>,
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
            proofs: Map::default(),
            doubts: Vec::new(),
            told: Map::default(),
            run: None,
            hold: Hold::new(Urgency::Background),
        }
    }
}

impl Reverts {
    pub fn hear(&mut self, turn: &Turn, from: NodeId, sign: RevertSign) {
        match sign {
            RevertSign::Proof(mut actors) => {
                actors.sort_unstable();
                self.proofs.insert(from, (turn.now, actors));
            }
            RevertSign::Doubt(doubt) => {
                self.doubts
                    .drain(..self.doubts.len().saturating_sub(MAX_DOUBTS - 1));
                let (heard, doubter) = (turn.now, from);
                self.doubts.push(Known {
                    doubt,
                    heard,
                    doubter,
                });
            }
            RevertSign::Settled if self.doubts.iter().any(|it| it.doubter == turn.me) => {
                self.prove(turn, turn.store.stranded.drawn_earlier)
            }
            RevertSign::Settled => {}
        }
    }

    /// This node was reverted when it had `drawn` at most so many actors.
    pub fn prove(&mut self, turn: &Turn, drawn: u64) {
        if self.proved.is_none_or(|(_, proved)| proved < drawn) {
            self.proved = Some((turn.now, drawn));
            self.hear(
                turn,
                turn.me,
                RevertSign::Proof(turn.store.stranded.actors_among(drawn)),
            );
            self.told.clear();
        }
    }

    /// Says whether the present actors must be given up.
    pub fn beat(&mut self, turn: &mut Turn) -> bool {
        let (now, is_reverted) = (turn.now, self.follow_disk(turn));
        self.proved.take_if(|(since, _)| now - *since >= SIGNS_LAST);
        self.proofs
            .retain(|_, (since, _)| now - *since < SIGNS_LAST);
        self.doubts.retain(|it| now - it.heard < EDITS_WAIT);
        turn.counters.stranded_edits_dropped += std::mem::take(&mut turn.store.stranded.overflows);
        self.judge(turn);
        if turn.settings.level >= Level::V13 {
            turn.store
                .put_proof_of_revert(self.proved.map(|(_, drawn)| drawn));
            self.tell(turn);
        }
        is_reverted
    }

    fn follow_disk(&mut self, turn: &mut Turn) -> bool {
        let (now, mut is_reverted) = (turn.now, false);
        self.run.take_if(|(run, _)| *run != turn.run);
        let age = now - self.run.get_or_insert((turn.run, now)).1;
        if let Some(drawn) = turn.store.stranded.drawn_by_proof {
            self.prove(turn, drawn);
        }
        for (peer, fork) in std::mem::take(&mut turn.store.stranded.forks) {
            turn.counters.log_forks += 1;
            match fork {
                Fork::Reverted => is_reverted = true,
                Fork::RevertedEarlier => self.prove(turn, turn.store.stranded.drawn_earlier),
                Fork::Short(listed) if listed.is_empty() => {}
                Fork::Short(listed) => {
                    let listed = listed.into_iter().map(|(_, digest)| digest).collect();
                    self.hear(
                        turn,
                        turn.me,
                        RevertSign::Doubt(Doubt { peer, listed, age }),
                    );
                    self.told.clear();
                }
            }
        }
        if is_reverted {
            self.prove(turn, turn.store.stranded.drawn());
        }
        is_reverted
    }

    fn judge(&mut self, turn: &mut Turn) {
        let (mut proved, mut overdue) = (Vec::new(), Vec::new());
        for (id, edit) in &mut turn.store.stranded.edits {
            let waited = turn.now - *edit.since.get_or_insert(turn.now);
            let settled = self.doubts.iter().filter(|it| it.is_settled_by(edit));
            let doubters = Vec::from_iter(settled.map(|it| it.doubter));
            let names_it =
                |(_, actors): &(Time, Vec<Lane>)| actors.binary_search(&edit.issuer).is_ok();
            if self.proofs.values().any(names_it) || !doubters.is_empty() {
                proved.extend((proved.len() < RESCUES_PER_BEAT).then_some(*id));
            } else if waited >= EDITS_WAIT {
                overdue.push(*id);
            }
            for doubter in doubters
                .into_iter()
                .filter(|it| !self.proofs.contains_key(it))
            {
                if turn.settings.level >= Level::V13 {
                    turn.peers
                        .send(doubter, Item::Reverted(RevertSign::Settled));
                }
            }
        }
        (overdue.into_iter()).for_each(|id| turn.store.forget_stranded(id));
        if turn.takes_rows() && !proved.is_empty() {
            _ = turn.attempt(&mut self.hold, |turn| rescue(turn, &proved));
        }
    }

    fn tell(&mut self, turn: &mut Turn) {
        let me = turn.me;
        let own = || self.doubts.iter().filter(|it| it.doubter == me);
        let proof = self.proved.and(self.proofs.get(&me));
        if proof.is_none() && own().next().is_none() {
            return self.told.clear();
        }
        for &member in turn.view.present() {
            let life = turn.peers.life(member);
            if member == me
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
            let signs = doubts.chain(proof.map(|(_, actors)| RevertSign::Proof(actors.clone())));
            (Vec::from_iter(signs).into_iter())
                .for_each(|it| turn.peers.send(member, Item::Reverted(it)));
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
                for edit in row.stranded_by(other) {
                    let (level, values) = (
                        self.settings.level,
                        values_among(&page.values, &edit.versions),
                    );
                    if let Some(edit) = self.store.set_aside(
                        level,
                        key,
                        self.store.digest_of(key, &page.row),
                        (edit.issuer, &edit.moved),
                        values,
                    ) {
                        self.store.note_lack(edit, *node);
                    }
                }
            }
        }
    }
}

/// Repair takes them to the other owners.
fn rescue(turn: &mut Turn, edits: &[Digest]) -> Result<(), StoreUnavailable> {
    let mut outcome = Ok(());
    for &id in edits {
        let parcel = turn.store.stranded.edits[&id].parcel.clone();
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
