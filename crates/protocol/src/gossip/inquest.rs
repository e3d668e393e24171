//! Finding out whose word a node may take, when it may have missed a removal.
//!
//! A node that has just started, woken from a long pause or heard nobody for long may not know that a machine has been removed. Its transport
//! then lets that machine in. Nodes do not sign their records, and no later record undoes one, so forged successors
//! that this node passed on could stop the cluster. Until it is **informed**, it therefore takes from a peer only
//! [what is harmless](harmless_part), which is chiefly that peer's own record. That is enough for writes, and for a cluster to start cold.
//!
//! Meanwhile it asks witnesses which credentials are revoked. It chooses them itself: its seeds, and the members that
//! its disk lists. A thief among them will accuse the others, as they accuse him, and [the majority](credible) decides.
//!
//! - It believes its credible seeds, once most have answered or it has given them time to.
//! - It is informed when one of those is, or when most of the other members are credible witnesses.
//! - After a cold start nobody is informed. Most of the seeds then do, once some members have had time to speak.

use std::collections::{BTreeMap, BTreeSet};
use std::sync::Arc;

use cartwheel_ring::{Absence, Incarnation, Member, Members, NodeId, Orders, Phase};

use super::seeds::Rota;
use crate::local::Local;
use crate::membership::{greeting, random_members};
use crate::message::{GossipMessage, Testimony};
use crate::store::Digest;
use crate::timing::inquest::{
    COLD_START_PATIENCE, DATAGRAM_PATIENCE, MEMBER_PATIENCE, NEWCOMER_PATIENCE, SLOWEST_ROUND,
};
use crate::{Destination, Message, Output, Time, Traffic};

const MEMBERS_ASKED_PER_ROUND: usize = 4;
/// How many of the processes that peers have told of are pinged at each beat.
const HEARSAY_CHECKED: usize = 4;
/// An incarnation that counts more than this is forged, and might leave no room for a later one.
const MOST_CHANGES_OF_HOLDER: u32 = 1 << 16;

/// What one witness has said.
struct Answer {
    is_informed: bool,
    /// The records with revocations that this node lacked.
    revoked: BTreeMap<NodeId, Arc<Member>>,
}

/// What an inquest has come to, so far.
pub(super) enum Finding {
    Open,
    /// A seed is believed that was not before.
    SeedBelieved,
    /// The node is informed, once it has heard the [revocations](Inquest::revocations).
    Informed,
}

/// Its times are on the driver's clock, since it goes on while the node's gate is shut.
pub(super) struct Inquest {
    began: Time,
    /// As [`Settings::expects_new_cluster`](crate::Settings) was at the start.
    is_surely_new: bool,
    next_round: Time,
    /// Who has answered at each seed's address. That may be this node.
    seeds: BTreeMap<usize, NodeId>,
    rota: Rota,
    first_seed_answered: Option<Time>,
    has_waited_for_seeds: bool,
    answers: BTreeMap<NodeId, Answer>,
    believed: BTreeSet<NodeId>,
    /// Processes to ping, so that they can speak for themselves.
    hearsay: Vec<Arc<Member>>,
}

impl Inquest {
    pub fn new(local: &Local) -> Self {
        Self {
            began: local.real_now,
            is_surely_new: local.settings.expects_new_cluster,
            next_round: local.real_now,
            seeds: BTreeMap::new(),
            rota: Rota::default(),
            first_seed_answered: None,
            has_waited_for_seeds: false,
            answers: BTreeMap::new(),
            believed: BTreeSet::new(),
            hearsay: Vec::new(),
        }
    }

    pub fn follow_seeds(&mut self, seeds: &BTreeMap<usize, u64>) {
        self.seeds.retain(|seed, _| seeds.contains_key(seed));
    }

    pub fn believes(&self, peer: NodeId) -> bool {
        self.believed.contains(&peer)
    }

    /// Sets aside what a witness has said, because its credential may just have been revoked.
    pub fn dismiss(&mut self, witness: NodeId) {
        self.answers.remove(&witness);
        self.believed.remove(&witness);
    }

    /// Picks a few of the records that were not believed. A successor of this very process comes first.
    pub fn note_hearsay(&mut self, local: &mut Local, mut doubted: Vec<Arc<Member>>) {
        doubted.retain(|record| {
            let listed = local.view.members().get(record.id());
            let is_elsewhere = listed.is_none_or(|it| it.peer_addr != record.peer_addr);
            is_elsewhere && (!record.phase.is_gone() || record.id() == local.me)
        });
        local.rng.shuffle(&mut doubted);
        doubted.sort_by_key(|record| record.id() != local.me);
        let room = HEARSAY_CHECKED - self.hearsay.len();
        self.hearsay.extend(doubted.into_iter().take(room));
    }

    /// Whether the witnesses have had their time, and are due another round.
    pub fn is_due_again(&self, now: Time) -> bool {
        now >= self.next_round && now - self.began >= NEWCOMER_PATIENCE
    }

    /// Asks the witnesses that are due. Rounds grow rarer, since an outage may last for hours.
    pub fn ask(&mut self, local: &mut Local) {
        for process in std::mem::take(&mut self.hearsay) {
            let ping = GossipMessage::Ping(greeting(local, local.now, None));
            local.outputs.push_back(Output::Send {
                to: Destination::Process(process),
                traffic: Traffic::Gossip,
                message: Message::new(ping),
            });
        }
        if local.real_now < self.next_round {
            return;
        }
        self.next_round = local.real_now + SLOWEST_ROUND.min((local.real_now - self.began) / 8);
        let sender = Arc::new(local.name.record().clone());
        let known = Digest(local.view.members().digest_of_revocations());
        let question = |challenge| GossipMessage::Question {
            sender: sender.clone(),
            known,
            challenge,
        };
        for seed in self.rota.take(&local.settings.seeds) {
            if self.seeds.get(&seed) != Some(&local.me) {
                let message = Message::new(question(Some(local.settings.seeds[&seed])));
                local.outputs.push_back(Output::Send {
                    to: Destination::Seed(seed),
                    traffic: Traffic::Gossip,
                    message,
                });
            }
        }
        if local.view.founded {
            for node in random_members(local, MEMBERS_ASKED_PER_ROUND) {
                if !self.answers.contains_key(&node) && !local.is_down(node) {
                    // A link that streams keep full drops nearly every datagram, and some paths pass nothing else.
                    let is_late = local.real_now - self.began >= DATAGRAM_PATIENCE;
                    let traffic = if is_late && local.rng.bool() {
                        Traffic::Ordered
                    } else {
                        Traffic::Gossip
                    };
                    local.send(node, traffic, question(None));
                }
            }
        }
    }

    /// Returns a record to accept at once, if the witness says that credentials of its own name are revoked. A name that
    /// was readmitted is accused by all, and is cleared in this way: the transport then lets only its new credential answer.
    pub fn hear(&mut self, local: &Local, testimony: Testimony) -> Option<Arc<Member>> {
        let (witness, members) = (testimony.sender.id(), local.view.members());
        let is_asked = |(_, challenge): &(_, &u64)| testimony.challenge == Some(**challenge);
        let seed = local.settings.seeds.iter().find(is_asked).map(|it| *it.0);
        let is_chosen = seed.is_some() || (local.view.founded && local.view.is_present(witness));
        // A credential also admits names with a suffix, which no revocation names.
        if !is_chosen || has_suffix(&testimony.sender) {
            return None;
        }
        if let Some(seed) = seed {
            self.seeds.insert(seed, witness);
        }
        if witness == local.me {
            return None;
        }
        let revoked: BTreeMap<_, _> = testimony
            .revoked
            .into_iter()
            .filter(|record| is_revocation_news(members, record))
            .map(|record| (record.id(), record))
            .take(super::MAX_NAMES)
            .collect();
        if let Some(own) = revoked.get(&witness) {
            self.dismiss(witness);
            let listed = members.get(witness).map(|listed| Member::clone(listed));
            let mut record = listed.unwrap_or_else(|| Member::never_joined(&own.name, &own.dc));
            record.revoked_until = own.revoked_until;
            record.orders = Orders::behind(&record, own.orders.iter());
            return Some(Arc::new(record));
        }
        if seed.is_some() {
            self.first_seed_answered.get_or_insert(local.real_now);
        }
        let answer = Answer {
            is_informed: testimony.is_informed,
            revoked,
        };
        self.answers.insert(witness, answer);
        None
    }

    /// Whether half of the seeds, or half of the members, are this node and credible witnesses.
    pub fn has_heard_half(&self, local: &Local) -> bool {
        let mut heard = credible(&self.answers, local.view.members());
        heard.insert(local.me);
        let seeds = self.seeds.values();
        let has_other_seed = seeds
            .clone()
            .any(|it| *it != local.me && heard.contains(it));
        let seeds = seeds.filter(|seed| heard.contains(seed)).count();
        let members = heard.iter().filter(|node| local.view.is_present(**node));
        (has_other_seed && 2 * seeds >= local.settings.seeds.len())
            || 2 * members.count() >= local.view.present().len()
    }

    /// What each credible witness has said is revoked.
    pub fn revocations(&self, local: &Local) -> Vec<(NodeId, Arc<Member>)> {
        let said_by = |witness: NodeId| {
            let revoked = self.answers[&witness].revoked.values();
            revoked.map(move |record| (witness, record.clone()))
        };
        let witnesses = credible(&self.answers, local.view.members());
        witnesses.into_iter().flat_map(said_by).collect()
    }

    pub fn review(&mut self, local: &Local) -> Finding {
        let credible = credible(&self.answers, local.view.members());
        let count = |includes: &dyn Fn(NodeId) -> bool| {
            let answered = self.seeds.values();
            answered.filter(|seed| includes(**seed)).count()
        };
        let own_seeds = count(&|seed| seed == local.me);
        let other_seeds = local.settings.seeds.len() - own_seeds;
        let credible_seeds = count(&|seed| credible.contains(&seed));
        let waited = self.first_seed_answered.map(|at| local.real_now - at);
        // A node with no member list refuses writes while it waits.
        let patience = if local.view.founded {
            MEMBER_PATIENCE
        } else {
            NEWCOMER_PATIENCE
        };
        self.has_waited_for_seeds |= 2 * credible_seeds > other_seeds || waited >= Some(patience);

        let seeds = self.seeds.values().copied();
        let believed: BTreeSet<_> = seeds
            .filter(|seed| self.has_waited_for_seeds && credible.contains(seed))
            .collect();
        let has_informed_seed = believed.iter().any(|seed| self.answers[seed].is_informed);
        let has_most_seeds = !believed.is_empty()
            && 2 * (credible_seeds + own_seeds) > local.settings.seeds.len()
            && waited >= Some(COLD_START_PATIENCE);
        let other_members =
            local.view.present().len() - usize::from(local.view.is_present(local.me));
        let members = credible.iter().filter(|node| local.view.is_present(**node));
        let has_most_members = local.view.founded && 2 * members.count() > other_members;
        // It is a cluster's first node, or has been given no way to tell that cluster from any caller.
        let has_nobody_to_ask = other_seeds == 0
            && (!local.view.founded || other_members == 0)
            && !local.name.is_unread();

        // Others may found a new cluster with half of its seeds, and those must then believe them.
        let is_founding_seed = self.is_surely_new
            && !local.view.founded
            && own_seeds > 0
            && 2 * (credible_seeds + own_seeds) >= local.settings.seeds.len();

        if is_founding_seed
            || has_informed_seed
            || has_most_seeds
            || has_most_members
            || has_nobody_to_ask
        {
            return Finding::Informed;
        }
        let is_news = !believed.is_subset(&self.believed);
        self.believed = believed;
        if is_news {
            Finding::SeedBelieved
        } else {
            Finding::Open
        }
    }
}

/// The witnesses whose only accusers are themselves accused by most witnesses. Of two that accuse each other, with
/// nobody to decide between them, neither is credible.
fn credible(answers: &BTreeMap<NodeId, Answer>, members: &Members) -> BTreeSet<NodeId> {
    let mut accusers = BTreeMap::<NodeId, Vec<NodeId>>::new();
    for (accuser, answer) in answers {
        for (accused, record) in &answer.revoked {
            if answers.contains_key(accused) && is_revocation_news(members, record) {
                accusers.entry(*accused).or_default().push(*accuser);
            }
        }
    }
    let accusers_of = |witness: &NodeId| accusers.get(witness).map_or(&[][..], Vec::as_slice);
    let is_outvoted = |witness: &NodeId| 2 * accusers_of(witness).len() > answers.len();
    let is_credible =
        |witness: &NodeId| !is_outvoted(witness) && accusers_of(witness).iter().all(is_outvoted);
    answers.keys().copied().filter(is_credible).collect()
}

/// This node's answer to a question from a node whose revocations have the digest `known`.
pub(super) fn testify(
    local: &Local,
    is_informed: bool,
    known: Digest,
    challenge: Option<u64>,
) -> GossipMessage {
    let members = local.view.members();
    let differs = known.0 != members.digest_of_revocations();
    GossipMessage::Testimony(Testimony {
        sender: Arc::new(local.name.record().clone()),
        challenge,
        is_informed,
        revoked: revoked(members).filter(|_| differs).cloned().collect(),
    })
}

/// As much of a record as may be taken from a `sender` that could be a thief.
pub(super) fn harmless_part(
    local: &Local,
    sender: NodeId,
    record: &Arc<Member>,
) -> Option<Arc<Member>> {
    let members = local.view.members();
    let Incarnation {
        generation,
        term,
        revision,
        ..
    } = record.incarnation;
    let listed = members.get(record.id());
    // A later generation would undo a removal that this node has missed.
    let is_same_generation = generation <= listed.map_or(0, |it| it.incarnation.generation);

    // Merged with such a removal, a sender's own record is a removed member's. On an empty disk the node does not
    // know whether its own name has a revoked credential.
    if record.id() == sender && (sender != local.me || local.view.founded) {
        let is_harmless =
            is_same_generation && !is_revocation_news(members, record) && !is_made_up(record);
        return is_harmless.then(|| record.clone());
    }

    // Peers refuse a process until it has taken its name from the last holder. At worst it waits for one that is made up.
    let is_predecessor = record.id() == local.me
        && !local.name.has_caught_up()
        && record.phase == Phase::Active
        && (is_same_generation || !local.view.founded)
        && generation.max(term).max(revision) < MOST_CHANGES_OF_HOLDER;
    is_predecessor.then(|| {
        Arc::new(Member {
            number_claim: None,
            revoked_until: None,
            dc: local.settings.me.dc.clone(),
            ..Member::clone(record)
        })
    })
}

pub(super) fn has_suffix(record: &Member) -> bool {
    record.name.contains('~')
}

/// One credential admits any number of names with a suffix. Those are for replaced processes and absent disks, which are never members.
pub(super) fn is_made_up(record: &Member) -> bool {
    has_suffix(record) && record.phase != Phase::Removed && Absence::of(record).is_none()
}

pub(super) fn is_revocation_news(members: &Members, record: &Member) -> bool {
    record.revoked_until > members.get(record.id()).and_then(|it| it.revoked_until)
}

fn revoked(members: &Members) -> impl Iterator<Item = &Arc<Member>> {
    let all = members.all().map(|(_, record)| record);
    all.filter(|record| record.revoked_until.is_some())
}
