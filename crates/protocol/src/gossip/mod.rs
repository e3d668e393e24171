//! Spreading the member list, founding a cluster, and leaving it.
//!
//! News is pushed to a few random members by each node that learns it, which reaches nearly everyone in
//! a logarithmic number of beats. Pings mop up the rest: each carries a hash of the whole list, and two
//! nodes that differ [reconcile](reconciliation) their lists. So a quiet node sends the same few small
//! messages whatever the size of the cluster.
//!
//! A node that may have missed a removal first holds an [inquest], and until that ends takes little on its peers' word.
//! Even afterwards, no one peer's word puts a process on the ring without a [hearing]. Taking a member off it needs an
//! operator's signature, which [vetting] checks.

mod absentees;
mod hearing;
mod inquest;
#[cfg(test)]
mod known_issues;
mod late_orders;
mod lull;
mod orders;
mod outvoted;
mod ports;
mod roll;
mod seeds;
#[cfg(test)]
mod tests;
mod vetting;
mod waiting;

use std::collections::BTreeMap;
use std::sync::Arc;
use std::time::Duration;

use cartwheel_causal::Timestamp;
use cartwheel_ring::{Awaits, Member, NodeId, Phase, SignedOrder};

use self::hearing::{Hearing, is_dismissal, is_new_process};
use self::inquest::{Finding, Inquest, is_made_up, is_revocation_news};
use self::late_orders::UncheckedOrders;
pub(crate) use self::orders::draft_order;
use self::outvoted::Votes;
use self::ports::ClosedPorts;
pub use self::ports::Ports;
pub use self::roll::RollCall;
use self::seeds::Rota;
use self::vetting::{Vetted, Vetting};
use self::waiting::Waiting;
use crate::expiry::Asked;
use crate::health::SlowPongs;
use crate::local::{Local, ReplyTo};
use crate::membership::reconciliation::{self, reconcile, redraw_interval};
use crate::membership::{MAX_UNREACHABLE_NAMED, Steps, check_on, greeting, ping, random_members};
use crate::message::{Body, GossipMessage, Greeting, WakeMessage};
use crate::serve::Concern;
use crate::time::millis;
use crate::timing::identity::CALL_ON_ABSENTEES;
use crate::timing::inquest::LONG_SILENCE;
use crate::{Destination, Message, Output, Time, Traffic, WrongMember};

const PING_INTERVAL: Duration = millis(300);
/// Seeds are pinged for good, though seldom, so that no split lasts.
const SEED_INTERVAL: Duration = millis(10_000);
/// How many troubled peers are pinged at each beat, in turn, whether or not a request needs them.
const CHECKS_PER_BEAT: usize = 2;
/// About how many members check on a node each time that all of them hear it called unreachable.
const CHECKERS: usize = 20;
const CORRECTIONS_PER_BEAT: usize = 8;
const RUMOUR_FANOUT: usize = 4;
/// More news than this at once means that this node was behind, not that others are.
const MAX_RUMOUR: usize = 64;
/// Members that are active or leaving. Beyond this, new ones are ignored.
const MAX_PRESENT: usize = 1 << 16;
/// Names ever listed. Beyond this, new names are ignored. That takes eight years of 15 new names an hour.
///
/// None is ever forgotten. A credential does not expire, so its revocation must not. And a node that has been away would
/// bring back a member whose record was gone.
const MAX_NAMES: usize = 1 << 20;

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
enum Seed {
    Reached,
    Myself,
}

pub(crate) struct Gossip {
    /// Those that are not silent.
    seeds: BTreeMap<usize, Seed>,
    rota: Rota,
    pub closed_ports: ClosedPorts,
    /// Absent once the node is informed.
    inquest: Option<Inquest>,
    /// Present while records are held.
    hearing: Option<Hearing>,
    vetting: Vetting,
    waiting: Waiting,
    unchecked: UncheckedOrders,
    votes: Votes,
    pub steps: Steps,
    /// When any peer was last heard from, on the driver's clock.
    last_heard: Time,
    /// Records wait here when they come faster than a large ring is worth redrawing.
    inbox: Vec<Arc<Member>>,
    /// The members of which this node has news to pass on.
    rumour: Vec<NodeId>,
    changed: Time,
    next_ping: Time,
    slow_pongs: SlowPongs,
    /// How many more members it may check on because others cannot reach them. Each pong names more, so this rises only with time.
    hearsay_checks: usize,
    next_seed_ping: Time,
    next_call: Time,
    /// The names whose replaced processes have been told so since the last beat.
    corrected: Vec<NodeId>,
    /// Whether an active member has been seen to hold the same list, since it last changed. A leaving
    /// one might exit before it had told anybody.
    is_echoed: bool,
    has_left: bool,
}

impl Gossip {
    pub fn new(local: &Local) -> Self {
        Self {
            seeds: BTreeMap::new(),
            rota: Rota::default(),
            closed_ports: ClosedPorts::default(),
            inquest: Some(Inquest::new(local)),
            hearing: None,
            vetting: Vetting::default(),
            waiting: Waiting::default(),
            unchecked: UncheckedOrders::default(),
            votes: Votes::default(),
            steps: Steps::default(),
            last_heard: local.real_now,
            inbox: Vec::new(),
            rumour: vec![local.me],
            changed: Time::default(),
            next_ping: local.now,
            slow_pongs: SlowPongs::default(),
            hearsay_checks: MAX_UNREACHABLE_NAMED,
            next_seed_ping: local.now,
            next_call: local.now + CALL_ON_ABSENTEES,
            corrected: Vec::new(),
            is_echoed: false,
            has_left: false,
        }
    }

    /// Forgets what has been heard from addresses that are seeds no more.
    pub fn follow_seeds(&mut self, seeds: &BTreeMap<usize, u64>) {
        self.seeds.retain(|seed, _| seeds.contains_key(seed));
        self.inquests().for_each(|it| it.follow_seeds(seeds));
    }

    fn inquests(&mut self) -> impl Iterator<Item = &mut Inquest> {
        let hearing = self.hearing.as_mut().map(|it| &mut it.inquest);
        let others = hearing.into_iter().chain(&mut self.unchecked.inquest);
        self.inquest.iter_mut().chain(others)
    }

    /// Whether the node has caught up on revocations, so that the transport keeps every removed machine out.
    pub fn is_informed(&self) -> bool {
        self.inquest.is_none()
    }

    pub fn believes(&self, peer: NodeId) -> bool {
        self.inquest.as_ref().is_none_or(|it| it.believes(peer))
    }

    /// The node may have missed a removal.
    pub fn reopen_inquest(&mut self, local: &Local) {
        self.inquest.get_or_insert_with(|| Inquest::new(local));
    }

    /// Call before each message of a peer is handled. A node that has been cut off has missed as much as one that was paused.
    pub fn note_message(&mut self, local: &Local) {
        if local.real_now - self.last_heard >= LONG_SILENCE {
            self.reopen_inquest(local);
        }
        self.last_heard = local.real_now;
    }

    /// Unlike [`Self::beat`], this goes on while the node's gate is shut: it may be waiting for records.
    pub fn pursue_inquest(&mut self, local: &mut Local) {
        self.review_inquest(local);
        if let Some(inquest) = &mut self.inquest {
            inquest.ask(local);
        }
        self.pursue_hearing(local);
    }

    fn pursue_hearing(&mut self, local: &mut Local) {
        self.hearing.take_if(|it| it.is_idle(local.view.members()));
        if let Some(hearing) = self.hearing.take_if(|it| it.inquest.has_heard_half(local)) {
            let revoked = hearing.inquest.revocations(local);
            self.learn_at_once(local, revoked.into_iter().map(|(_, it)| it).collect());
            self.learn(local, hearing.into_records(local.view.members()));
        } else if let Some(hearing) = &mut self.hearing {
            if hearing.inquest.is_due_again(local.real_now) {
                let hearsay = hearing.hearsay(local.view.members());
                hearing.inquest.note_hearsay(local, hearsay);
            }
            hearing.inquest.ask(local);
        }
    }

    /// Returns the record if it may be accepted now. Otherwise it waits for a hearing.
    fn screen(&mut self, local: &Local, from: NodeId, record: Arc<Member>) -> Option<Arc<Member>> {
        let members = local.view.members();
        // A process that has been replaced must stop at once, on anybody's word.
        let is_grave = is_dismissal(members, &record)
            || (record.id() != local.me && is_new_process(members, &record));
        // A node with no member list has nobody to ask but the seeds that it already believes.
        if record.id() == from || !local.view.founded || !is_grave {
            return Some(record);
        }
        let begin = || Hearing::new(local);
        let hearing = self.hearing.get_or_insert_with(begin);
        hearing.hold(members, from, record)
    }

    fn review_inquest(&mut self, local: &mut Local) {
        match self.inquest.as_mut().map(|inquest| inquest.review(local)) {
            None | Some(Finding::Open) => return,
            Some(Finding::SeedBelieved) => {}
            Some(Finding::Informed) => {
                let inquest = self.inquest.take().expect("it was just reviewed");
                let is_sure = inquest.has_heard_half(local);
                let said = inquest.revocations(local).into_iter();
                let revoked = said.filter_map(|(witness, record)| match is_sure {
                    true => Some(record),
                    false => self.screen(local, witness, record),
                });
                let revoked = revoked.collect();
                self.learn_at_once(local, revoked);
            }
        }
        // What the seeds have said so far was ignored.
        self.next_seed_ping = local.now;
    }

    pub fn beat(&mut self, local: &mut Local) {
        self.learn(local, []);
        self.check_orders(local);
        self.corrected.clear();
        self.consider_founding(local);
        let me = local.own_record();
        if me.awaits.is_nobody() {
            self.consider_leaving(local);
        } else if local.view.founded
            && local.name.is_held()
            && let away = local.absentees()
            && let Some(record) = self.waiting.advance(&mut local.turn(), &me, away)
        {
            self.announce(local, record);
        }
        local.awaits_seeds &=
            local.view.present() == [local.me] && self.seeds.len() < local.settings.seeds.len();
        if local.view.founded && local.store.is_open() && local.partitions.catching_up().is_empty()
        {
            local.name.mark_caught_up();
            local.peers.end_founding();
        }
        self.spread_rumour(local);

        local.counters.members_found_unreachable += local.detector.beat(local.now);
        for node in local.detector.take_relapsed() {
            local.peers.channel.note_symptom(node, local.now);
        }
        // A full link troubles every peer, and pings would keep it full.
        let is_strained = local.peers.is_strained();
        let is_link_full = is_strained || local.peers.channel.is_congested(local.now);
        let is_ping_due = local.now >= self.next_ping;
        let checks = match is_link_full {
            true => usize::from(is_strained && is_ping_due),
            false => CHECKS_PER_BEAT,
        };
        for node in local.detector.due_pings(local.now).take(checks) {
            if !local.view.is_present(node) {
                local.detector.forget(node);
                continue;
            }
            if local.detector.may_yet_answer(node, local.now)
                && !local.peers.is_awaited_by_a_crowd(node)
            {
                check_on(local, node);
            } else {
                local.detector.take_ping(node, local.now);
                local.peers.probe(node);
            }
        }
        let is_far = |node, since| local.peers.has_been_far_since(node, since);
        if let Some(slowdown) = self.slow_pongs.take(local.now, is_far) {
            local.peers.follow_slowdown(slowdown, local.view.present());
        }
        probe_everybody_if_alone(local);
        if is_ping_due {
            self.next_ping = local.now + local.peers.stretched(PING_INTERVAL);
            self.hearsay_checks = MAX_UNREACHABLE_NAMED.min(self.hearsay_checks + 1);
            random_members(local, 1)
                .into_iter()
                .for_each(|node| ping_at_random(local, node));
            ping_witnesses(local);
        }
        if !local.settings.seeds.is_empty() && local.now >= self.next_seed_ping {
            // Every address that the node knows may be out of date, as when a whole cluster has moved.
            let is_lost = !local.view.founded || !local.name.has_caught_up();
            self.next_seed_ping = local.now + seed_interval(local);
            let seeds = &local.settings.seeds;
            let one = local.rng.usize(..seeds.len());
            for seed in if is_lost {
                self.rota.take(seeds)
            } else {
                Vec::from_iter(seeds.keys().nth(one).copied())
            } {
                let ping = GossipMessage::Ping(greeting(local, local.now, Some(seed as u32)));
                let (to, message) = (Destination::Seed(seed), Message::new(ping));
                local.outputs.push_back(Output::Send {
                    to,
                    traffic: Traffic::Gossip,
                    message,
                });
            }
        }
        self.call_on_absentee(local);
    }

    pub fn date_of_removal(&self, local: &Local, now: Time) -> Timestamp {
        self.unchecked.date(local, now)
    }

    fn check_orders(&mut self, local: &mut Local) {
        for (id, revoked_until) in self.unchecked.pursue(local) {
            if let Some(name) = local.view.members().get(id).map(|it| it.name.clone()) {
                // The last member stays, as it would have then.
                _ = self.sign_and_obey(local, &name, Some(revoked_until));
            }
        }
    }

    fn call_on_absentee(&mut self, local: &mut Local) {
        if local.now < self.next_call || local.phase() != Phase::Active {
            return;
        }
        self.next_call = local.now + CALL_ON_ABSENTEES;
        if let Some(absentee) = absentees::choose(local.view.members(), &mut local.rng) {
            // By address alone, since the process there may go by another name than the record's.
            let ping = GossipMessage::Ping(greeting(local, local.now, None));
            let (to, message) = (Destination::Process(absentee), Message::new(ping));
            local.outputs.push_back(Output::Send {
                to,
                traffic: Traffic::Gossip,
                message,
            });
        }
    }

    pub fn receive(&mut self, local: &mut Local, reply_to: ReplyTo, message: GossipMessage) {
        let from = reply_to.node;
        let is_believed = self.believes(from);
        match message {
            GossipMessage::Ping(theirs) => {
                self.greeted(local, from, &theirs);
                // Ahead of the pong, which then finds that the two lists agree.
                reconciliation::send_missed_changes(local, from, theirs.members);
                self.closed_ports.tell(local, from);
                let mine = Greeting {
                    agreed: theirs.agreed,
                    ..greeting(local, theirs.sent, theirs.seed)
                };
                let pong = GossipMessage::Pong(mine, local.news_for_expiry());
                if theirs.sender.phase.is_gone() {
                    // It will exit on the strength of this, and this node may be the only one that knows.
                    local.reply_when_durable(
                        ReplyTo {
                            node: from,
                            traffic: Traffic::Gossip,
                        },
                        pong,
                    );
                } else if reply_to.traffic == Traffic::Ordered {
                    local.answer(reply_to, pong);
                } else {
                    send_to_process(local, &theirs.sender, pong);
                }
                // It is alive, so a reply may now come. Only every other time, or two such nodes would never stop.
                if local.is_down(from) && theirs.seed.is_none() && local.rng.bool() {
                    ping(local, from);
                }
            }
            GossipMessage::Pong(theirs, news) => {
                local
                    .detector
                    .ping_answered(from, local.now - theirs.sent, local.now);
                let agrees = self.greeted(local, from, &theirs);
                local.note_pong(from, &theirs);
                self.closed_ports.note_pong(from, theirs.sent);
                let is_slow = local
                    .peers
                    .passes_for_silence(from, local.now - theirs.sent);
                self.slow_pongs.note(from, theirs.sent, local.now, is_slow);
                let (sent, agreed) = (theirs.sent, theirs.agreed);
                let asked = Some(Asked { sent, agreed }).filter(|_| agrees && sent <= local.now);
                local.hear_for_expiry(from, sent, asked, &news);
                // Only a reply to a ping that was sent with the present list, and so with its own record.
                let is_current = agrees && theirs.sent >= self.changed;
                self.is_echoed |=
                    is_current && from != local.me && theirs.sender.phase == Phase::Active;
                if let Some(seed) = theirs.seed.map(|seed| seed as usize)
                    && local.settings.seeds.contains_key(&seed)
                    && agrees
                    && (from == local.me || is_believed)
                {
                    let state = if from == local.me {
                        Seed::Myself
                    } else {
                        Seed::Reached
                    };
                    self.seeds.insert(seed, state);
                }
                if is_believed && theirs.founded && sent >= self.changed {
                    self.votes.note(local, from, theirs.members);
                }
                // A node that is outvoted needs their records, even if it knows what they lack.
                if !agrees
                    && (!reconciliation::send_missed_changes(local, from, theirs.members)
                        || self.votes.majority_with(local, from).is_some())
                {
                    reconcile(local, reply_to);
                }
            }
            GossipMessage::Buckets(theirs) => {
                reconciliation::answer_buckets(local, reply_to, &theirs)
            }
            GossipMessage::Records { records, wanted } => {
                self.hear(local, from, records.iter().cloned());
                if let Some(list) = self.votes.list_to_go_back_to(local, from, &records, wanted) {
                    local.go_back_to(&list);
                    self.note_change(local);
                }
                reconciliation::answer_records(local, reply_to, records, wanted);
            }
            GossipMessage::PortsClosed => self.closed_ports.hear(local, from),
            GossipMessage::Ready(list) => {
                if let Some(record) = self.steps.hear(&local.view, from, list, local.now) {
                    self.announce_to_all(local, record);
                }
            }
            question @ GossipMessage::Question { .. } => {
                self.testify(local, reply_to.traffic, &question)
            }
            GossipMessage::Testimony(mut testimony) => {
                let vetted = self.vet(local, from, testimony.revoked);
                testimony.revoked = vetted.iter().map(|it| it.record.clone()).collect();
                if let Some(inquest) = &mut self.unchecked.inquest {
                    let admitted = inquest.hear(local, testimony.clone());
                    self.learn_at_once(local, Vec::from_iter(admitted));
                }
                if let Some(hearing) = &mut self.hearing {
                    let admitted = hearing.inquest.hear(local, testimony.clone());
                    self.learn_at_once(local, Vec::from_iter(admitted));
                    self.pursue_hearing(local);
                }
                if let Some(inquest) = &mut self.inquest {
                    let admitted = inquest.hear(local, testimony);
                    self.learn_at_once(local, Vec::from_iter(admitted));
                    self.review_inquest(local);
                }
                // Only now, or a witness that told of its own removal would not be set aside.
                self.learn_at_once(
                    local,
                    vetted.into_iter().filter_map(|it| it.proven).collect(),
                );
            }
        }
    }

    fn testify(&self, local: &mut Local, traffic: Traffic, question: &GossipMessage) {
        if let GossipMessage::Question {
            sender,
            known,
            challenge,
        } = question
        {
            let testimony = inquest::testify(local, self.is_informed(), *known, *challenge);
            if traffic == Traffic::Ordered && local.view.is_present(sender.id()) {
                local.send(sender.id(), traffic, testimony);
            } else {
                send_to_process(local, sender, testimony);
            }
        }
    }

    /// Answers a message that was refused because its sender's name is another process's.
    pub fn correct(&mut self, local: &mut Local, from: NodeId, refused: &Body) {
        // The sender may be a namesake. Or it may be as far behind on its own name as this process is, and be the only one
        // that ever tells it of its successor.
        if let Body::Gossip(GossipMessage::Records { records, .. }) = refused {
            let (me, listed) = (local.me, local.own_record());
            let is_wanted = |record: &&Arc<Member>| {
                record.id() == me && (from == me || record.is_later_than(&listed))
            };
            self.hear(local, from, records.iter().filter(is_wanted).cloned());
        }
        // It will not believe that it has a successor until it has its answer.
        if let Body::Gossip(question) = refused {
            self.testify(local, Traffic::Gossip, question);
        }
        if let Body::Gossip(GossipMessage::Ping(Greeting { sender, .. }))
        | Body::Wake(WakeMessage::Check { sender, .. }) = refused
        {
            // The name may be this node's own, and then either process may be the later.
            self.hear(local, sender.id(), [sender.clone()]);
            tell_of_successor(local, sender);
        } else if self.corrected.len() < CORRECTIONS_PER_BEAT && !self.corrected.contains(&from) {
            // The message does not say where it came from.
            self.corrected.push(from);
            for replaced in absentees::replaced_under(local.view.members(), from) {
                tell_of_successor(local, &replaced);
            }
        }
        // A challenger for this node's own name asks whether it is running. A process that has never read its disk does not
        // defend the name, since it may be the very one that was replaced because of that disk.
        if let Body::Wake(WakeMessage::Check { sender, woke, .. }) = refused
            && sender.id() == local.me
            && !local.name.is_unread()
        {
            send_to_process(
                local,
                sender,
                WakeMessage::Checked {
                    has_restarted: false,
                    woke: *woke,
                    heard_another_life: false,
                    heard_absentees: Vec::new(),
                    echo_age: None,
                },
            );
        }
    }

    /// Says whether the sender holds the same list.
    fn greeted(&mut self, local: &mut Local, from: NodeId, theirs: &Greeting) -> bool {
        self.hear(local, from, [theirs.sender.clone()]);
        tell_of_successor(local, &theirs.sender);
        local.settings.expects_new_cluster &= theirs.expects_new_cluster && !theirs.founded;
        for node in theirs
            .unreachable
            .iter()
            .copied()
            .take(MAX_UNREACHABLE_NAMED)
        {
            let is_news =
                node != local.me && local.view.is_present(node) && !local.detector.is_awaited(node);
            if is_news
                && local.rng.usize(..local.view.present().len()) < CHECKERS
                && let Some(left) = self.hearsay_checks.checked_sub(1)
            {
                self.hearsay_checks = left;
                check_on(local, node);
            }
        }
        let agrees = theirs.members == local.view.digest();
        if agrees && from != local.me && theirs.founded && self.believes(from) {
            self.become_known(local);
        }
        agrees
    }

    /// Takes the node's name from its listed holder, which has stayed silent.
    pub fn take_name(&mut self, local: &mut Local) {
        let holder = local.own_record();
        local.name.take_from(&holder);
        // Peers that have heard the holder think that this process's life has ended, and would tell it that it was reverted.
        local.contacts.begin_new_life(&mut local.rng);
        local.catch_up_again();
        self.accept(local, Vec::new());
    }

    fn vet(
        &mut self,
        local: &mut Local,
        from: NodeId,
        records: impl IntoIterator<Item = Arc<Member>>,
    ) -> Vec<Vetted> {
        let vet = |record| {
            let vetted = self.vetting.vet(local, from, record);
            local.counters.dismissals_unsigned += u64::from(vetted.is_none());
            vetted
        };
        records.into_iter().filter_map(vet).collect()
    }

    /// Takes as much of what a peer says as the node may believe.
    fn hear(
        &mut self,
        local: &mut Local,
        from: NodeId,
        records: impl IntoIterator<Item = Arc<Member>>,
    ) {
        let (mut proven, mut unproven) = (Vec::new(), Vec::new());
        for vetted in self.vet(local, from, records) {
            if (vetted.proven.as_ref()).is_none_or(|part| !part.covers(&vetted.record)) {
                unproven.push(vetted.record);
            }
            proven.extend(vetted.proven);
        }
        if !proven.is_empty() {
            self.learn(local, proven);
        }
        let records = unproven;
        if self.believes(from) {
            let had_hearing = self.hearing.is_some();
            let records = records.into_iter();
            let records = Vec::from_iter(records.filter_map(|it| self.screen(local, from, it)));
            self.learn(local, records);
            if !had_hearing {
                self.pursue_hearing(local);
            }
            return;
        }
        let (mut harmless, mut doubted) = (Vec::new(), Vec::new());
        for record in records {
            let listed = local.view.members().get(record.id());
            if listed.is_none_or(|listed| !listed.covers(&record)) {
                match inquest::harmless_part(local, from, &record) {
                    Some(part) => harmless.push(part),
                    None => doubted.push(record),
                }
            }
        }
        local.counters.members_doubted += doubted.len() as u64;
        if let Some(inquest) = &mut self.inquest {
            inquest.note_hearsay(local, doubted);
        }
        self.learn(local, harmless);
    }

    /// For revocations, which the transport must have before the node believes anybody on the strength of them.
    fn learn_at_once(&mut self, local: &mut Local, records: Vec<Arc<Member>>) {
        if !records.is_empty() {
            self.learn(local, records);
            let records = std::mem::take(&mut self.inbox);
            self.accept(local, records);
        }
    }

    fn learn(&mut self, local: &mut Local, records: impl IntoIterator<Item = Arc<Member>>) {
        let (mut is_about_me, mut joiners) = (false, 0);
        for mut record in records {
            let listed = local.view.members().get(record.id());
            if record.awaits == Awaits::Undecided
                && local.name.has_caught_up()
                && listed.is_none_or(|it| it.phase.is_gone())
                && !local.absentees().is_empty()
            {
                Arc::make_mut(&mut record).awaits = Awaits::Anybody;
            }
            let is_full = local.view.len() + self.inbox.len() >= MAX_NAMES
                || (!record.phase.is_gone() && local.view.present().len() + joiners >= MAX_PRESENT);
            if listed.is_some_and(|listed| listed.covers(&record)) {
                continue;
            } else if !local.view.admits(&record)
                || is_full && listed.is_none()
                || is_made_up(&record)
            {
                local.counters.members_ignored += 1;
            } else if self.inbox.len() < MAX_NAMES {
                is_about_me |= record.id() == local.me;
                joiners += usize::from(listed.is_none() && !record.phase.is_gone());
                self.inbox.push(record);
            }
        }
        if is_about_me
            || (!self.inbox.is_empty() && local.now - self.changed >= redraw_interval(local))
        {
            let records = std::mem::take(&mut self.inbox);
            self.accept(local, records);
        }
    }

    /// Lists the records, and passes on those that are news.
    pub fn accept(&mut self, local: &mut Local, records: Vec<Arc<Member>>) {
        // Once a witness is listed as revoked, nobody accuses it any more, and it would seem credible.
        for record in &records {
            if is_revocation_news(local.view.members(), record) {
                self.inquests().for_each(|it| it.dismiss(record.id()));
            }
        }
        let news = local.accept(with_replaced(local, records));
        if news.len() <= MAX_RUMOUR {
            self.rumour.extend(news.iter().map(|record| record.id()));
        }
        let correction = local.reconcile_name();
        let news = local.accept(with_replaced(local, Vec::from_iter(correction)));
        self.rumour.extend(news.iter().map(|record| record.id()));
        self.note_change(local);
    }

    fn note_change(&mut self, local: &Local) {
        (self.changed, self.is_echoed) = (local.now, false);
        self.votes = Votes::default();
        self.vetting.tidy(local);
    }

    /// The node is part of the real cluster, which lists it. Only now does it claim its number: with a list that
    /// lacked some members, it might claim the number of one of them, and win the clash.
    fn become_known(&mut self, local: &mut Local) {
        found(local);
        let before = local.name.incarnation();
        local.name.mark_known();
        let claim = local
            .view
            .ring()
            .claim_for(&local.own_record())
            .filter(|_| local.name.is_held());
        if local.name.incarnation() != before || claim.is_some() {
            self.accept(local, Vec::from_iter(claim.map(Arc::new)));
        }
    }

    fn spread_rumour(&mut self, local: &mut Local) {
        if self.rumour.is_empty() {
            return;
        }
        let records = local.view.records_of(std::mem::take(&mut self.rumour));
        for node in random_members(local, RUMOUR_FANOUT) {
            local.send(
                node,
                Traffic::Gossip,
                GossipMessage::Records {
                    records: records.clone(),
                    wanted: 0,
                },
            );
        }
    }

    /// A few wiped nodes that can reach only each other look just like a new cluster. What tells them
    /// apart is their seeds, so those must have been reached, and found none older. Half will do
    /// only while nobody that this node has met knows of an earlier founding.
    fn consider_founding(&mut self, local: &mut Local) {
        if local.view.founded {
            return;
        }
        let silent = local.settings.seeds.len() - self.seeds.len();
        let layout = &local.settings.layout;
        let is_whole = (0..layout.datacenters.len())
            .all(|dc| local.view.ring().members_in(dc) >= layout.replicas_per_dc);
        let is_vouched_for = self.is_echoed || layout.replicas() == 1;
        let may_be_silent = if local.settings.expects_new_cluster {
            self.seeds
                .values()
                .filter(|it| **it == Seed::Reached)
                .count()
        } else {
            0
        };
        if is_whole && is_vouched_for && silent <= may_be_silent {
            // A member that holds its name was in a cluster before this node founded one.
            local.is_founding =
                (local.view.members().all()).all(|(_, it)| it.incarnation.term == 0);
            (local.outputs).extend(local.is_founding.then_some(Output::NewCluster));
            // A new cluster has removed nobody.
            self.inquest = None;
            self.become_known(local);
        }
    }

    fn consider_leaving(&mut self, local: &mut Local) {
        let phase = local.phase();
        if phase == Phase::Active || !local.has_handed_everything_over() {
            return;
        }
        if phase == Phase::Leaving {
            if local.store.feed.awaits_an_heir() {
                return;
            }
            self.announce(
                local,
                Member {
                    phase: Phase::Left,
                    ..Member::clone(&local.own_record())
                },
            );
        } else if self.is_echoed && local.store.awaited_batch().is_none() && !self.has_left {
            self.has_left = true;
            local.outputs.push_back(Output::Left);
        }
    }

    /// Has a member leave, or removes it with a number of at least `removal`, on this node's own signature.
    pub fn move_member(
        &mut self,
        local: &mut Local,
        name: &str,
        removal: Option<u64>,
    ) -> Result<(), WrongMember> {
        self.sign_and_obey(local, name, removal)?;
        if let Some(number) = removal {
            let id = NodeId::of(name);
            let listed = local.view.members().get(id).and_then(|it| it.revoked_until);
            self.unchecked.add(local, id, number, listed);
        }
        Ok(())
    }

    fn sign_and_obey(
        &mut self,
        local: &mut Local,
        name: &str,
        removal: Option<u64>,
    ) -> Result<(), WrongMember> {
        let order = draft_order(local.view.members(), name, removal);
        let signed = local.settings.authority.sign(name, order);
        self.obey(local, name, signed.ok_or(WrongMember::Unsigned)?)
    }

    /// The order must be genuine.
    pub fn obey(
        &mut self,
        local: &mut Local,
        name: &str,
        order: SignedOrder,
    ) -> Result<(), WrongMember> {
        let record = orders::record_after(local, name, order)?;
        if let Some(inquest) = &mut self.inquest {
            inquest.dismiss(record.id());
        }
        let listed = local.view.members().get(record.id());
        if listed.is_none_or(|listed| !listed.covers(&record)) {
            self.announce(local, record);
        }
        Ok(())
    }

    /// For a step of a change of data centers. Nodes that are at different steps may make no quorum together.
    pub fn announce_to_all(&mut self, local: &mut Local, record: Member) {
        let (me, records) = (local.me, vec![Arc::new(record)]);
        self.accept(local, records.clone());
        let others = Vec::from_iter(local.view.present().iter().copied().filter(|it| *it != me));
        for node in others {
            let records = records.clone();
            local.send(
                node,
                Traffic::Gossip,
                GossipMessage::Records { records, wanted: 0 },
            );
        }
    }

    /// Tells several members at once, the one concerned among them, in case this node fails next.
    fn announce(&mut self, local: &mut Local, record: Member) {
        let (id, records) = (record.id(), vec![Arc::new(record)]);
        if id == local.me {
            local.name.mark_known();
        }
        self.accept(local, records.clone());
        self.spread_rumour(local);
        local.send(
            id,
            Traffic::Gossip,
            GossipMessage::Records { records, wanted: 0 },
        );
    }
}

/// Adds a record for each process that `records` replace, while the member list has room.
fn with_replaced(local: &Local, mut records: Vec<Arc<Member>>) -> Vec<Arc<Member>> {
    let room = MAX_NAMES.saturating_sub(local.view.len() + records.len());
    let replaced_by = |news: &Arc<Member>| {
        absentees::record_of_replaced(local.view.members().get(news.id())?, news)
    };
    let replaced = Vec::from_iter(
        records
            .iter()
            .filter_map(replaced_by)
            .take(room)
            .map(Arc::new),
    );
    records.extend(replaced);
    records
}

fn found(local: &mut Local) {
    if !std::mem::replace(&mut local.view.founded, true) {
        local.store_founded();
        local.outputs.push_back(Output::Founded);
    }
}

/// These pings find out when a data center that was cut off is back. Until then, silence says nothing about one member.
fn ping_at_random(local: &mut Local, node: NodeId) {
    local.note_random_ping(node);
    if local.is_cut_off(node) {
        let ping = GossipMessage::Ping(greeting(local, local.now, None));
        local.send(node, Traffic::Gossip, ping);
    } else {
        ping(local, node);
    }
}

/// Pings one more member of each data center that has fallen silent, until enough have been asked to call it cut off.
fn ping_witnesses(local: &mut Local) {
    for dc in 0..local.view.count_dcs() {
        if local
            .detector
            .lacks_witnesses(dc, local.view.size_of_dc(dc), local.now)
        {
            let members = local
                .view
                .present()
                .iter()
                .copied()
                .filter(|node| local.view.dc_of(*node) == dc);
            let unasked =
                members.filter(|node| *node != local.me && !local.detector.is_awaited(*node));
            // Each node begins after its own id, so that they do not all ask the same members.
            if let Some(node) = unasked.min_by_key(|node| node.0.wrapping_sub(local.me.0)) {
                ping(local, node);
            }
        }
    }
}

/// A write is refused only when every member has been asked in vain for seconds. A node that hears nobody, or one neighbour, asks them all
/// now, so that its first write does not have to.
fn probe_everybody_if_alone(local: &mut Local) {
    let (view, detector) = (&local.view, &local.detector);
    let is_silent = |dc: usize| {
        let own = usize::from(dc == local.dc && view.is_present(local.me));
        view.size_of_dc(dc) == own
            || detector.has_long_been_silent(dc, local.now)
            || dc == local.dc && detector.has_long_had_one_voice(dc, local.now)
    };
    if !(0..local.view.count_dcs()).all(is_silent) {
        return;
    }
    local.peers.probe_members(Concern::Delay);
}

fn seed_interval(local: &Local) -> Duration {
    match (local.view.founded, local.name.has_caught_up()) {
        (false, _) => millis(200),
        (true, false) => millis(1000),
        (true, true) => SEED_INTERVAL,
    }
}

/// Sends to the process that `record` describes, even if the member list has another address for its name.
fn send_to_process(local: &mut Local, record: &Arc<Member>, message: impl Into<Body>) {
    if local
        .view
        .members()
        .get(record.id())
        .is_some_and(|listed| listed.peer_addr == record.peer_addr)
    {
        return local.send(record.id(), Traffic::Gossip, message);
    }
    let (to, message) = (Destination::Process(record.clone()), Message::new(message));
    local.outputs.push_back(Output::Send {
        to,
        traffic: Traffic::Gossip,
        message,
    });
}

/// Tells a process which incarnation has its name, if that is a later one.
fn tell_of_successor(local: &mut Local, sender: &Arc<Member>) {
    if let Some(listed) = local
        .view
        .members()
        .get(sender.id())
        .filter(|listed| listed.is_later_than(sender))
    {
        let records = GossipMessage::Records {
            records: vec![listed.clone()],
            wanted: 0,
        };
        send_to_process(local, sender, records);
    }
}
