//! No decision about a dot takes effect in two histories of one process.
//!
//! A machine that is put back to a memory snapshot, clocks and all, cannot tell. It would issue its next dots again, and
//! nothing can part two writes with one dot afterwards. So a node has a **chain** of **steps** in its session with a **witness**, a
//! near member on another machine. The channel acknowledges the steps of only one history. A decision is [`Held`] until a step
//! that began after it has been acknowledged. So two runs from one snapshot both act on a decision only if it was made before
//! the snapshot, and then it is the same decision.
//!
//! Each chain has an issuer, whose actors no other chain uses. A node turns to another chain when a witness is late, and
//! back when it answers again. A chain ends with its session, and so do its actors. A write that can
//! wait for no witness gets an actor that is drawn for it alone, and so needs none.

mod chain;

use std::collections::{BTreeSet, VecDeque};
use std::time::Duration;

use cartwheel_ring::NodeId;

use self::chain::Chain;

use crate::budget::Purpose;
use crate::health::{Grace, Health, Wait};
use crate::issuer::{Issuer, Requester};
use crate::local::{Local, ReplyTo};

use crate::message::{Id, ReplicaRequest, ReplicaResponse};
use crate::timing::chains::{
    HOLDDOWN, LOOK_NEARER, SEARCH_WAVES, STAY_IF_SILENT, STAY_IF_SLOW, STAY_WITHIN,
};
use crate::timing::health::{GIVE_UP_SILENCE, IN_TIME};
use crate::timing::hot_keys::{HOT_MEMORY, LATELY};
use crate::timing::write::{ALLOCATING, RESEND_PAUSE};
use crate::{Map, Time};

/// Each may add a lane to a row. With this many, a node opens another only in place of one that is down or farther away.
const MAX_CHAINS: usize = 3;
/// A chain that holds this many decisions takes no more.
const MAX_HELD: usize = 1 << 15;

/// A decision that waits for a step. It cannot be taken back, because a lost past may have acted on it.
pub(crate) enum Held {
    /// To give another coordinator dots. If the chain ends, `request` is served again.
    Grant {
        to: ReplyTo,
        id: Id,
        request: Box<ReplicaRequest>,
        response: ReplicaResponse,
    },
    /// To use the dots in `response` for a write.
    Use {
        issuer: NodeId,
        response: ReplicaResponse,
    },
    /// To give back the dots of a request.
    Cancel { issuer: NodeId, request: Id },
    /// To declare dots dead that were given back, by a request to this node itself.
    Void(ReplicaRequest),
}

/// The chain for a new decision.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Choice {
    Prompt(Id),
    /// Its witness is late, and no other is known to be better.
    Slow(Id),
    /// There is none, but one may be about to be opened.
    Soon,
    None,
}

/// A chain of this node's.
struct Own {
    id: Id,
    /// The node itself, while it is the cluster's only member.
    witness: NodeId,
    rank: Rank,
    chain: Chain<Held>,
    issuer: Issuer,
    /// When the step under way began, and whether it has yet taken longer than usual.
    began: Time,
    is_late: bool,
    grace: Grace,
    /// Until then the chain is not prompt, because a step was overdue.
    held_down: Time,
    /// Until then it counts as one whose actors a hot key has.
    hot_until: Time,
}

/// How good a witness a member is, best first.
#[derive(Debug, Clone, Copy, PartialEq, Eq, PartialOrd, Ord)]
struct Rank {
    /// It would be put back together with this node.
    shares_machine: bool,
    distance: u64,
}

impl Rank {
    /// Whether the difference is worth new actors.
    fn is_well_above(self, other: Self) -> bool {
        const MARGIN_MICROS: u64 = 2000;
        let distance = match self.distance {
            ..=1 => self.distance,
            far => far + far / 4 + MARGIN_MICROS,
        };
        Self { distance, ..self } < other
    }
}

/// The search for a witness, while no chain is prompt.
struct Search {
    began: Time,
    waves: u32,
    next_wave: Time,
}

#[derive(Default)]
pub(crate) struct Chains {
    /// Best first.
    own: Vec<Own>,

    /// The requests whose grants are held, with the chain of each.
    withheld: Map<Requester, Id>,
    /// The decisions that have been confirmed, for the node to carry out.
    released: VecDeque<Held>,
    /// The members that have been asked to be a witness, since the last chain was taken.
    asked: BTreeSet<NodeId>,
    search: Option<Search>,
    /// The chain that was last chosen, and since when another has been prompt while it was not.
    usual: Option<Id>,
    bettered: Option<Time>,
    next_look_nearer: Time,
}

impl Chains {
    fn get(&self, chain: Id) -> Option<&Own> {
        self.own.iter().find(|own| own.id == chain)
    }

    pub fn issuer(&mut self, chain: Id) -> Option<&mut Issuer> {
        let own = self.own.iter_mut().find(|own| own.id == chain);
        own.map(|own| &mut own.issuer)
    }

    pub fn issuers(&self) -> impl Iterator<Item = &Issuer> {
        self.own.iter().map(|own| &own.issuer)
    }

    pub fn issuers_mut(&mut self) -> impl Iterator<Item = &mut Issuer> {
        self.own.iter_mut().map(|own| &mut own.issuer)
    }

    /// `None` if the chain is over.
    pub fn witness(&self, chain: Id) -> Option<NodeId> {
        self.get(chain).map(|own| own.witness)
    }

    /// Whether a step takes no round trip to another data center.
    pub fn is_near(&self, chain: Id) -> bool {
        self.get(chain).is_some_and(|own| own.rank.distance <= 1)
    }

    pub fn is_withheld(&self, requester: Requester) -> bool {
        self.withheld.contains_key(&requester)
    }

    /// Says whether the chain took the decision. If not, it must never take effect. A chain that has just been
    /// [chosen](choose) takes a grant.
    pub fn hold(&mut self, chain: Id, decision: Held) -> bool {
        let is_grant = matches!(decision, Held::Grant { .. });
        let is_open = |own: &&mut Own| own.id == chain && (is_grant || own.chain.held() < MAX_HELD);
        let Some(own) = self.own.iter_mut().find(is_open) else {
            return false;
        };
        if own.rank.distance == 0 {
            self.released.push_back(decision);
            return true;
        }
        if let Some(requester) = decision.requester() {
            self.withheld.insert(requester, chain);
        }
        own.chain.hold(decision);
        true
    }

    pub fn take_released(&mut self) -> Option<Held> {
        let decision = self.released.pop_front()?;
        if let Some(requester) = decision.requester() {
            self.withheld.remove(&requester);
        }
        Some(decision)
    }

    /// How many decisions wait for a step.
    pub fn held(&self) -> usize {
        self.own.iter().map(|own| own.chain.held()).sum()
    }

    /// Whether a step may soon be overdue.
    pub fn is_busy(&self, now: Time) -> bool {
        self.own.iter().any(|own| match own.chain.is_stepping() {
            true => now - own.began < RESEND_PAUSE,
            false => own.chain.held() > 0,
        })
    }
}

impl Held {
    fn requester(&self) -> Option<Requester> {
        match *self {
            Self::Grant { to, id, .. } => Some(Requester {
                coordinator: to.node,
                id,
            }),
            _ => None,
        }
    }
}

/// The chain to hold a new decision on. If none is prompt, it looks for another witness, such as `in_reach`. A caller that
/// `is_patient` would rather wait than add an actor to a row.
pub(crate) fn choose(local: &mut Local, is_patient: bool, in_reach: Option<NodeId>) -> Choice {
    follow_members(local);
    if let Some(own) = local.chains.own.iter().find(|own| is_prompt(local, own)) {
        let chain = own.id;
        local.chains.search = None;
        if let Some(usual) = stay_with_usual(local, is_patient) {
            return Choice::Slow(usual);
        }
        (local.chains.usual, local.chains.bettered) = (Some(chain), None);
        return Choice::Prompt(chain);
    }
    local.chains.bettered = None;
    let searched_for = search(local, in_reach);
    let may_answer = |own: &&Own| match is_patient {
        _ if own.chain.held() >= MAX_HELD => false,
        true => local.may_yet_answer(own.witness),
        false => !local.is_down(own.witness),
    };
    // Under overload every witness is slow, and to go from one to another would only add actors.
    let slow = local
        .chains
        .own
        .iter()
        .filter(may_answer)
        .min_by_key(|own| {
            let is_usual = Some(own.id) == local.chains.usual;
            (!local.is_reachable(own.witness), !is_usual)
        });
    let patience = if is_patient { GIVE_UP_SILENCE } else { IN_TIME };
    match slow {
        Some(own) => Choice::Slow(own.id),
        None if searched_for < patience => Choice::Soon,
        None => Choice::None,
    }
}

/// The chain to issue a hot key's dots on. Another would add an actor to the row, so the node keeps to one that it has
/// used for that, until the witness is proven worse than another.
pub(crate) fn choose_for_hot_key(local: &mut Local, in_reach: Option<NodeId>) -> Choice {
    let mut choice = choose(local, true, in_reach);
    let (Choice::Prompt(chosen) | Choice::Slow(chosen)) = choice else {
        return choice;
    };
    let (now, mut places) = (local.now, 0..local.chains.own.len());
    let other = local.chains.get(chosen).expect("it has just been chosen");
    let (witness, rank, hot_until) = (other.witness, other.rank, other.hot_until);
    let is_kept = |place: &usize| {
        let own = &mut local.chains.own[*place];
        let is_bettered = own.chain.is_stepping()
            && now - own.began >= ALLOCATING.deadline
            && (local.detector).has_answered_in_time(witness, own.began)
            && own.grace.is_over(own.began, now);
        let own = &local.chains.own[*place];
        now < own.hot_until
            && own.chain.held() < MAX_HELD
            && local.may_yet_answer(own.witness)
            && !rank.is_well_above(own.rank)
            && !is_bettered
    };
    let kept = places.find(is_kept).map(|place| &local.chains.own[place]);
    let mut chain = chosen;
    if let Some(own) = kept.filter(|_| now >= hot_until) {
        (chain, choice) = (own.id, Choice::Slow(own.id));
        if is_overdue(local, chain) {
            is_proven(local, chosen);
        }
    }
    for own in local.chains.own.iter_mut().filter(|own| own.id == chain) {
        own.hot_until = now + HOT_MEMORY;
    }
    choice
}

/// A write may be about to find itself cut off. It should not have to find that out about its witness afterwards.
pub(crate) fn check_on_witness(local: &mut Local) {
    if let Choice::Prompt(chain) | Choice::Slow(chain) = choose(local, true, None) {
        is_proven(local, chain);
    }
}

/// Whether the chain's witness has just answered in time. If not, it is sent a step: one that is asked nothing looks prompt.
pub(crate) fn is_proven(local: &mut Local, chain: Id) -> bool {
    let Some(witness) = local.chains.witness(chain) else {
        return false;
    };
    let since = local.now.saturating_sub(2 * IN_TIME);
    let has_answered = local.detector.has_answered_in_time(witness, since);
    if !has_answered && witness != local.me && !local.detector.is_awaited(witness) {
        local.channel.step(witness);
    }
    has_answered
}

/// The usual chain, if it is not prompt though another is, and may be about to be. A busy machine stalls now and then. And when a network recovers, replies that
/// were sent before are still on their way.
fn stay_with_usual(local: &mut Local, is_patient: bool) -> Option<Id> {
    let chains = &local.chains;
    let own = chains.get(chains.usual?)?;
    if is_prompt(local, own) || own.chain.held() >= MAX_HELD {
        return None;
    }
    let stepping_for = (local.now - own.began) * u32::from(own.chain.is_stepping());
    let is_out_of_time = stepping_for + 4 * local.detector.longest_distance() >= STAY_WITHIN;
    if !is_patient && (is_out_of_time || local.is_down(own.witness)) {
        return None;
    }
    let (usual, silence) = (own.id, local.detector.silence(own.witness, local.now));
    if chains.bettered.is_none() && own.chain.is_stepping() {
        local.channel.step(own.witness);
    }
    let bettered_for = local.now - *local.chains.bettered.get_or_insert(local.now);
    (bettered_for < STAY_IF_SLOW && bettered_for.min(silence) < STAY_IF_SILENT).then_some(usual)
}

/// Whether the chain's step has taken much longer than its witness usually does.
pub(crate) fn is_overdue(local: &Local, chain: Id) -> bool {
    local.chains.get(chain).is_some_and(|own| {
        let usual = local.detector.timeout(own.witness, Wait::Network);
        let patience = (ALLOCATING.usual_times * usual)
            .clamp(ALLOCATING.least_silence, ALLOCATING.most_silence);
        own.chain.is_stepping() && local.now - own.began >= patience
    })
}

fn is_prompt(local: &Local, own: &Own) -> bool {
    local.now >= own.held_down
        && own.chain.held() < MAX_HELD
        && local.health(own.witness) == Health::Healthy
        && !is_overdue(local, own.id)
}

fn rank(local: &Local, member: NodeId) -> Rank {
    let members = local.view.members();
    let machines = members.get(member).zip(members.get(local.me));
    Rank {
        shares_machine: machines.is_none_or(|(it, me)| it.machine == me.machine && it.dc == me.dc),
        distance: local.distance(member),
    }
}

/// Ends the chains whose witnesses have gone. The only member of a cluster is its own witness: nothing that it forgets
/// is anywhere else, unless members have joined since the snapshot. Then only `causal/collisions.rs` can help.
fn follow_members(local: &mut Local) {
    let is_alone = local.view.founded && local.view.present() == [local.me];
    let is_gone = |local: &Local, own: &Own| match own.witness == local.me {
        true => !is_alone,
        false => !local.view.is_present(own.witness),
    };
    while let Some(place) = local.chains.own.iter().position(|own| is_gone(local, own)) {
        end(local, place);
    }
    if is_alone && local.chains.own.is_empty() {
        begin(local, local.me);
    }
}

fn begin(local: &mut Local, witness: NodeId) {
    let (id, rank) = (local.new_id(), rank(local, witness));
    let chains = &mut local.chains;
    let own = Own {
        id,
        witness,
        rank,
        chain: Chain::new(local.channel.session(witness)),
        issuer: Issuer::default(),
        began: local.now,
        is_late: false,
        grace: Grace::default(),
        held_down: local.now,
        hot_until: local.now,
    };
    let place = chains.own.iter().position(|it| rank.is_well_above(it.rank));
    chains.own.insert(place.unwrap_or(chains.own.len()), own);
    chains.asked.clear();
    chains.search = None;
    local.counters.chains_opened += 1;
}

fn end(local: &mut Local, place: usize) {
    let own = local.chains.own.remove(place);
    local.counters.actors_retired += own.issuer.actors() as u64;
    local.chains.withheld.retain(|_, chain| *chain != own.id);
    for decision in own.chain.end() {
        if let Held::Grant { to, request, .. } = decision {
            local.loopback.push_back((to, (*request).into()));
        }
    }
}

/// The members that could be a new witness, with a key by which the best is the least. Nodes break ties differently.
fn candidates(local: &Local) -> impl Iterator<Item = ((bool, Rank, u64), NodeId)> {
    let is_new = |member: &NodeId| {
        *member != local.me && local.chains.own.iter().all(|own| own.witness != *member)
    };
    let members = local.view.present().iter().copied().filter(is_new);
    members.filter_map(|member| {
        let health = local.health(member);
        let is_troubled = health != Health::Healthy
            || local.detector.silence(member, local.now) >= ALLOCATING.least_silence;
        let key = (is_troubled, rank(local, member), member.0 ^ local.me.0);
        (health != Health::Down).then_some((key, member))
    })
}

/// Asks the next few members to open a chain, if that is due. Returns how long the search has lasted.
fn search(local: &mut Local, in_reach: Option<NodeId>) -> Duration {
    let now = local.now;
    let search = local.chains.search.get_or_insert(Search {
        began: now,
        waves: 0,
        next_wave: now,
    });
    let (searched_for, waves) = (now - search.began, search.waves);
    if now < search.next_wave {
        return searched_for;
    }
    search.next_wave = now + SEARCH_WAVES.pause(waves);
    search.waves = waves.saturating_add(1);
    let own = &local.chains.own;
    if own.len() >= MAX_CHAINS && !own.iter().any(|own| local.is_down(own.witness)) {
        return searched_for;
    }
    let mut ranked: Vec<_> = candidates(local).collect();
    ranked.sort_unstable();
    let ranked = || ranked.iter().map(|(_, member)| *member);
    let lately = now.saturating_sub(LATELY);
    let mut asked = Vec::from_iter(ranked().next());
    // Only once the best has had its chance, or the first to answer would often be a worse one.
    if waves > 0 {
        asked.extend(ranked().find(|it| local.detector.has_answered_in_time(*it, lately)));
        asked.extend(ranked().find(|it| Some(*it) == in_reach));
        asked.extend(local.rng.choice(ranked()));
        asked.sort_unstable();
        asked.dedup();
    }
    for member in asked {
        if waves == 0 || local.pay(member, Purpose::Retry) {
            ask_to_open(local, member);
        }
    }
    searched_for
}

fn ask_to_open(local: &mut Local, member: NodeId) {
    local.chains.asked.insert(member);
    local.channel.call(member);
}

/// Begins a chain with a member that was asked and has answered, if that is better than those that the node has.
pub(crate) fn answered(local: &mut Local, witness: NodeId, took: Duration) {
    if !local.chains.asked.remove(&witness) {
        return;
    }
    if local.channel.session(witness).is_none() {
        return ask_to_open(local, witness);
    }
    let is_far_worse = |own: &Own| {
        local.is_down(own.witness) && local.detector.silence(own.witness, local.now) >= 2 * took
    };
    let (own, rank) = (&local.chains.own, rank(local, witness));
    let is_better = match own.iter().find(|own| is_prompt(local, own)) {
        _ if own.iter().all(is_far_worse) => true,
        _ if took > IN_TIME || local.health(witness) != Health::Healthy => false,
        Some(best) => own.len() == 1 || rank.is_well_above(best.rank),
        None => true,
    };
    if !is_better || !local.view.is_present(witness) || own.iter().any(|it| it.witness == witness) {
        return;
    }
    if own.len() >= MAX_CHAINS {
        let is_dispensable = |own: &Own| match local.now < own.hot_until {
            true if took <= IN_TIME => local.is_out_of_reach(own.witness),
            true => !local.may_yet_answer(own.witness),
            false => local.is_down(own.witness),
        };
        let down = own.iter().rposition(is_dispensable);
        let farther = || own.iter().rposition(|own| rank.is_well_above(own.rank));
        let Some(place) = down.or_else(farther) else {
            return;
        };
        end(local, place);
    }
    begin(local, witness);
}

/// Releases what a witness has acknowledged, or ends its chain.
pub(crate) fn follow(local: &mut Local, witness: NodeId) {
    let Some(place) = local
        .chains
        .own
        .iter()
        .position(|own| own.witness == witness)
    else {
        return;
    };
    let was_overdue = is_overdue(local, local.chains.own[place].id);
    let own = &mut local.chains.own[place];
    if own.chain.is_over(&local.channel, witness) {
        end(local, place);
    } else if let Some(decisions) = own.chain.take_confirmed(&local.channel) {
        if was_overdue {
            own.held_down = local.now + HOLDDOWN;
        }
        local.chains.released.extend(decisions);
    }
}

/// Begins a step on each chain that has decisions waiting.
pub(crate) fn begin_steps(local: &mut Local) {
    for own in &mut local.chains.own {
        if own.chain.begin(&mut local.channel, own.witness) {
            (own.began, own.is_late, own.grace) = (local.now, false, Grace::default());
            local.counters.chain_steps += 1;
        }
    }
}

/// Opens a spare chain when the only one is late, in case it becomes overdue.
pub(crate) fn tick(local: &mut Local) {
    if let [own] = &mut local.chains.own[..]
        && own.chain.is_stepping()
        && local.now - own.began >= local.detector.timeout(own.witness, Wait::Network)
        && !std::mem::replace(&mut own.is_late, true)
        && let Some((_, member)) = candidates(local).min()
    {
        ask_to_open(local, member);
    }
}

/// Opens a chain before the first write needs one, and whenever a much better witness has turned up.
pub(crate) fn beat(local: &mut Local) {
    if local.now < local.chains.next_look_nearer || local.phase().is_gone() {
        return;
    }
    local.chains.next_look_nearer = local.now + LOOK_NEARER;
    follow_members(local);
    let Some(((false, rank, _), member)) = candidates(local).min() else {
        return;
    };
    let best = local.chains.own.first();
    if best.is_none_or(|best| rank.is_well_above(self::rank(local, best.witness))) {
        ask_to_open(local, member);
    }
}
