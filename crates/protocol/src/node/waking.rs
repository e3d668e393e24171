//! Everything that stands between an event and the roles: the envelopes, the gate, and what the node gives up
//! when it finds that it is not who it was. [`crate::identity`] has the reasons.

use std::sync::Arc;
use std::time::Duration;

use cartwheel_ring::NodeId;

use super::Node;
use crate::coordinator::Coordinator;
use crate::identity::{Claim, Envelope, Finding, Gate, Judgement, Verdict, WakeCheck};
use crate::local::ReplyTo;
use crate::membership::random_members;
use crate::message::{Body, GossipMessage, RepairMessage, WakeMessage};
use crate::parked::Parked;
use crate::serve::{self, Standing, ToReplica};
use crate::timing::identity::LONG_PAUSE;
use crate::timing::serve::HAIL_PAUSE;
use crate::{Destination, Message, Output, Refusal, Reply, Request, Ticket, Time, Traffic};

/// Further messages are dropped. Requests are bounded by the driver, to which the node says that it is backlogged.
const MAX_HELD_EVENTS: usize = 4096;

/// An event that waits for the gate to open.
pub(super) enum Held {
    /// With when it came.
    Request(Ticket, Request, Time),
    Message(ReplyTo, Box<Body>),
}

impl Node {
    /// Answers [`Output::NeedsEntropy`]. `seed` must not follow from the process's own memory, which may be a
    /// snapshot's: ask the kernel.
    pub fn reseed(&mut self, seed: u64) {
        let Gate::AwaitingEntropy(finding) = self.gate else {
            return;
        };
        // Even if no member heard from it, a node that ran cut off may have shown its dots to a client.
        self.local.draw_new_identifiers(seed);
        self.serve.forget_actors();
        if finding == Finding::LongPause {
            self.local.contacts.note_long_pause(self.local.real_now);
        } else {
            self.serve.forget_offers();
            self.local.peers.reset();
            self.work.clear();
            if finding != Finding::MayBeOutlived {
                self.local.contacts.begin_new_life(&mut self.local.rng);
            }
            self.local.catch_up_again();
            self.local
                .partitions
                .pairs
                .note_revert(finding == Finding::Reverted);
            if finding == Finding::Reverted {
                self.refuse_requests_under_way();
                self.serve.note_revert(&self.local.turn());
            }
            self.ask_who_holds();
        }
        self.open_gate();
        self.finish();
    }

    /// Call with every [`Node::stir`], if the hypervisor counts the snapshots that the machine has been resumed from. A change
    /// is taken for a revert, so no witness need remember the lost past.
    pub fn set_generation(&mut self, generation: u64) {
        self.local.settings.is_told_of_reverts = true;
        if (self.generation.replace(generation)).is_none_or(|last| last == generation) {
            return;
        }
        self.local.counters.reverts += 1;
        match &mut self.gate {
            Gate::Closing | Gate::Closed => {}
            Gate::AwaitingEntropy(finding) => *finding = Finding::Reverted,
            _ => self.conclude(Finding::Reverted),
        }
    }

    /// Tells the node for how long its thread `ran`, and `waited` for a processor, in a `window` that ends `now`. Call it ten times a second,
    /// before any other event of that turn.
    pub fn note_starvation(
        &mut self,
        now: Time,
        window: Duration,
        ran: Duration,
        waited: Duration,
    ) {
        // Lateness makes work for every member, which only a large cluster cannot bear.
        let busy = (ran + waited) * u32::from(self.local.peers.is_large());
        self.pauses.note_load(busy.div_duration_f64(window), window);
        if !self.pauses.note_wait(waited.div_duration_f64(window)) {
            return;
        }
        let local = &mut self.local;
        local.agreement.offsets.doubt(local.now);
        // Reads must know of a holder's return in two real seconds.
        for &node in local.view.present() {
            let round = |time: Time| {
                (time.as_micros() + u64::from(node.0 as u32)) / HAIL_PAUSE[0].as_micros() as u64
            };
            if round(now.saturating_sub(window)) < round(now)
                && local.peers.link(node) == Standing::Silent
            {
                local.peers.channel.hail(node);
            }
        }
    }

    pub(super) fn admit_request(&mut self, ticket: Ticket, request: Request, came: Time) {
        let refusal = match request {
            Request::Write(_) => Refusal::Unconfirmed {
                confirmed: 0,
                w: self.local.settings.w,
            },
            _ => Refusal::Unavailable,
        };
        let must_ask_time =
            matches!(&request, Request::Read(read) if self.must_ask_time_for(&read.key));
        match self.gate {
            Gate::Open if must_ask_time => self.await_time(Held::Request(ticket, request, came)),
            Gate::Open => {
                self.local.unanswered.insert(ticket, refusal);
                self.coordinator
                    .start(&mut self.local, ticket, request, came);
            }
            Gate::Contesting(_) if self.local.name.is_ousted() => self.refuse(ticket, refusal),
            Gate::Checking(_) | Gate::AwaitingEntropy(_) | Gate::Contesting(_) => {
                self.held.push(Held::Request(ticket, request, came))
            }
            Gate::Closing | Gate::Closed => self.refuse(ticket, refusal),
        }
    }

    pub(super) fn admit_message(&mut self, from: ReplyTo, Message { envelope, body }: Message) {
        if matches!(self.gate, Gate::Closing | Gate::Closed) {
            return;
        }
        if self.is_from_another_incarnation(from.node, &envelope) {
            self.local.counters.messages_fenced += 1;
            if let Gate::Contesting(contest) = &mut self.gate
                && let Body::Wake(WakeMessage::Checked { woke: asked, .. }) = body
                && from.node == self.local.me
                && !envelope.is_superseded_by(self.local.own_record().incarnation)
            {
                contest.holder_answered(asked);
            }
            return self.gossip.correct(&mut self.local, from.node, &body);
        }
        match self
            .local
            .contacts
            .open(from.node, &envelope, self.local.real_now)
        {
            // A name that has changed hands may have had two processes at once, and then no dot has been issued twice.
            Judgement::ReceiverWasOutlived if self.local.name.incarnation().term > 1 => {
                self.presume(Finding::MayBeBehind)
            }
            Judgement::ReceiverMayBeOutlived => self.presume(Finding::MayBeOutlived),
            Judgement::ReceiverWasReverted | Judgement::ReceiverWasOutlived => {
                self.found_reverted(from.node)
            }
            // A row that it mends with may have dots that were issued twice. The channel guards writes in the same way.
            Judgement::Repeated if matches!(body, Body::Request(_)) => {
                self.local.counters.messages_repeated += 1;
                return self
                    .local
                    .send(from.node, Traffic::Gossip, WakeMessage::Refused);
            }
            Judgement::Repeated | Judgement::New => {}
        }
        if self.may_know_a_later_life(from.node, &envelope, &body) {
            self.presume(Finding::MayBeBehind);
        }
        if matches!(body, Body::Channel(_))
            && (self.local.view.members().get(from.node))
                .is_none_or(|it| it.phase.is_gone() && envelope.supersedes(it.incarnation))
        {
            self.local.peers.note_unlisted(from.node);
        }
        // Records may say that the node has been replaced, and change no data.
        let is_harmless = matches!(
            body,
            Body::Wake(_)
                | Body::Gossip(
                    GossipMessage::Records { .. }
                        | GossipMessage::Question { .. }
                        | GossipMessage::Testimony(_)
                )
        );
        // What a packet brings stays in the channel until the gate opens.
        let is_awaited = matches!(body, Body::Channel(_)) && self.gate.lets_channel_run();
        if self.gate.is_open() || is_harmless || is_awaited {
            self.route(from, body);
        } else {
            self.hold_message(from, body);
        }
    }

    pub(super) fn hold_message(&mut self, from: ReplyTo, body: Body) {
        if self.held.len() < MAX_HELD_EVENTS {
            self.held.push(Held::Message(from, body.into()));
        } else if matches!(body, Body::Serve(_)) {
            self.local.peers.hang_up(from.node);
        }
    }

    pub(super) fn is_read_too_soon(&self, body: &Body) -> bool {
        self.local.late_check.is_some()
            && matches!(
                body,
                Body::Serve(serve::Item::Request(
                    _,
                    serve::Request::Replica(
                        ToReplica::Ask(_) | ToReplica::Question(_) | ToReplica::List(_)
                    )
                ))
            )
    }

    /// A partner may become a cover by its sync.
    pub(super) fn is_sync_too_soon(&self, from: NodeId, body: &Body) -> bool {
        let Body::Background(RepairMessage::Compare { steps, groups, .. }) = body else {
            return false;
        };
        let is_promised = |it| self.local.partitions.pairs.promised(it).contains(&from);
        self.local.late_check.is_some() && !groups.is_empty() && steps.partitions().any(is_promised)
    }

    fn is_from_another_incarnation(&self, from: NodeId, envelope: &Envelope) -> bool {
        if from == self.local.me {
            return !self.local.contacts.is_own(envelope);
        }
        let listed = self.local.view.members().get(from);
        listed.is_some_and(|listed| envelope.is_superseded_by(listed.incarnation))
    }

    /// Whether a peer's message suggests that the node's last pause was a revert to before a restart.
    fn may_know_a_later_life(&self, from: NodeId, envelope: &Envelope, body: &Body) -> bool {
        let contacts = &self.local.contacts;
        let has_just_woken = matches!(
            self.gate,
            Gate::Checking(_) | Gate::AwaitingEntropy(Finding::LongPause)
        );
        let is_first_word = from != self.local.me && contacts.is_silent_since_long_pause(from);
        match body {
            Body::Wake(WakeMessage::Checked {
                heard_another_life: true,
                ..
            }) => !contacts.is_for_another_life(envelope) && (has_just_woken || is_first_word),
            // The peer missed the check.
            _ => is_first_word && contacts.is_for_another_life(envelope),
        }
    }

    pub(super) fn receive_wake_message(&mut self, from: NodeId, message: &WakeMessage) {
        match (message, &mut self.gate) {
            (
                &WakeMessage::Check {
                    woke,
                    paused_for,
                    ref absentees,
                    ..
                },
                _,
            ) => {
                let slept = self.local.real_now.saturating_sub(paused_for);
                let heard_another_life = self.local.contacts.has_heard_another_life(from, slept);
                let has_restarted =
                    self.local.real_now - self.started < paused_for && !self.local.is_first_run;
                let (contacts, now) = (&self.local.contacts, self.local.real_now);
                let heard = absentees
                    .iter()
                    .filter(|it| contacts.last_heard(**it) > slept);
                let heard_absentees = heard
                    .map(|it| (*it, now - contacts.last_heard(*it)))
                    .collect();
                let echo_age = contacts.highest_came(from).map(|at| now - at);
                // The answer that matters most is the echo in the envelope.
                self.local.send(
                    from,
                    Traffic::Gossip,
                    WakeMessage::Checked {
                        woke,
                        heard_another_life,
                        has_restarted,
                        heard_absentees,
                        echo_age,
                    },
                );
            }
            (
                &WakeMessage::Checked {
                    woke,
                    has_restarted,
                    ref heard_absentees,
                    echo_age,
                    ..
                },
                gate,
            ) => {
                let ago = |age| self.local.real_now.saturating_sub(age);
                let heard =
                    Vec::from_iter(heard_absentees.iter().map(|&(node, age)| (node, ago(age))));
                if let (Gate::Checking(check), Some(age)) = (&mut *gate, echo_age) {
                    check.was_heard(woke, ago(age));
                }
                let check = match gate {
                    Gate::Checking(check) => Some(check),
                    _ => None,
                };
                let mut was_awaited = false;
                for check in check.into_iter().chain(&mut self.local.late_check) {
                    was_awaited |= check.answered(from, woke, &heard);
                }
                // It has forgotten what it heard, so its word is no proof that this was only a pause.
                let is_in_doubt = was_awaited && has_restarted;
                if is_in_doubt && self.gate.is_open() {
                    // No partner has synced from this node since the pause, so their covers hold.
                    self.local.counters.reverts += 1;
                    self.act_on(Finding::MayBeBehind);
                } else if is_in_doubt {
                    self.presume(Finding::MayBeBehind);
                }
            }
            _ => {}
        }
    }

    /// Fills in the envelope of a message that is leaving.
    pub(super) fn address(&mut self, to: &Destination, message: &mut Message) {
        let local = &mut self.local;
        let me = local.name.incarnation();
        let &Destination::Member(to) = to else {
            message.envelope = local.contacts.bare_envelope(me);
            return;
        };
        let vouches = local.name.has_caught_up() && local.view.is_present(to);
        // A new number would overwrite the very echo that a check is waiting for.
        message.envelope = if self.gate.is_open() {
            let tag = local.entropy.u8(..);
            local
                .contacts
                .next_envelope(me, to, vouches, tag, local.real_now)
        } else {
            local.contacts.unnumbered_envelope(me, to, vouches)
        };
    }

    /// The process stood still from its event at `slept` until now.
    pub(super) fn woke(&mut self, slept: Time) {
        self.local.counters.pauses += 1;
        let paused_for = self.local.real_now - slept;
        self.serve.note_pause(self.local.now, paused_for);
        let is_long = paused_for >= LONG_PAUSE;
        if is_long {
            self.gossip.reopen_inquest(&self.local);
            // As a witness, it may have forgotten steps that it acknowledged.
            (self.local.peers.channel).doubt_memory(self.local.entropy.u32(1..));
        }
        // Holders may have passed it over.
        if paused_for > cartwheel_channel::SILENT {
            self.call_roll_of_holders();
        }
        match &self.gate {
            Gate::Open | Gate::Contesting(_) if is_long => {
                self.gate =
                    Gate::Checking(WakeCheck::after_long_pause(&mut self.local, paused_for));
            }
            Gate::Open => {
                self.gate =
                    Gate::Checking(WakeCheck::after_short_pause(&mut self.local, paused_for))
            }
            Gate::Checking(check) if is_long => match check.begin_again(&mut self.local) {
                Some(check) => self.gate = Gate::Checking(check),
                None => self.conclude(Finding::LongPause),
            },
            _ => {}
        }
    }

    /// Moves the gate on, after an event.
    pub(super) fn advance_gate(&mut self) {
        self.advance_contest();
        let must_start_again = matches!(self.local.name.claim(), Claim::Lost | Claim::Readmitted);
        if must_start_again && !matches!(self.gate, Gate::Closing | Gate::Closed) {
            self.refuse_requests_under_way();
            self.gate = Gate::Closing;
            self.release_held();
        }
        match &mut self.gate {
            Gate::Checking(check) => match check.advance(&mut self.local) {
                Some(finding) => {
                    let is_first = check.is_long() || self.local.late_check.is_none();
                    if is_first && check.holds_up_reads(self.local.real_now) {
                        self.local.late_check = Some(check.clone());
                    }
                    self.conclude(finding)
                }
                None => self.next_tick = check.next_tick(self.local.real_now),
            },
            Gate::Open => match self.local.late_check.take() {
                Some(check) if check.must_catch_up(self.local.real_now) => {
                    self.conclude(Finding::MayBeBehind)
                }
                Some(mut check) if check.holds_up_reads(self.local.real_now) => {
                    check.ask_if_due(&mut self.local);
                    self.local.late_check = Some(check);
                }
                Some(_) => self.release_held(),
                None => {}
            },
            Gate::Closing if self.local.store.awaited_batch().is_none() => {
                self.gate = Gate::Closed;
                let is_replaced = self.local.name.claim() == Claim::Lost;
                self.local.outputs.push_back(if is_replaced {
                    Output::Replaced
                } else {
                    Output::Readmitted
                });
            }
            _ => {}
        }
    }

    /// Shuts the gate while another process is listed under the node's name, and asks that one whether it runs.
    fn advance_contest(&mut self) {
        let local = &mut self.local;
        if local.name.claim() != Claim::Contested {
            if matches!(self.gate, Gate::Contesting(_)) && local.name.claim() == Claim::Held {
                self.open_gate();
            }
            return;
        }
        let holder = local.own_record();
        if self.gate.is_open()
            || matches!(&self.gate, Gate::Contesting(contest) if !contest.is_with(&holder))
        {
            self.gate = Gate::Contesting(local.name.contest_with(&holder, local.real_now));
            if local.name.is_ousted() {
                self.refuse_requests_under_way();
                self.release_held();
            }
        }
        let local = &mut self.local;
        let Gate::Contesting(contest) = &mut self.gate else {
            return;
        };
        match contest.verdict() {
            Some(Verdict::TakeName) => {
                local.counters.names_taken += 1;
                self.gossip.take_name(local);
                self.open_gate();
            }
            Some(Verdict::GiveUp) => {
                local.name.give_up();
                local.store_name();
            }
            None => {
                if contest.take_question(local.real_now) {
                    let sender = Arc::new(local.name.record().clone());
                    let check = WakeMessage::Check {
                        sender,
                        woke: local.real_now,
                        paused_for: Duration::ZERO,
                        absentees: Vec::new(),
                    };
                    // Any member refuses the challenger, and tells it if the name has passed to yet another process.
                    for member in random_members(local, 1) {
                        local.send(member, Traffic::Gossip, check.clone());
                    }
                    let (to, message) = (Destination::Process(holder), Message::new(check));
                    local.outputs.push_back(Output::Send {
                        to,
                        traffic: Traffic::Gossip,
                        message,
                    });
                }
                self.next_tick = contest.next_ask();
            }
        }
    }

    /// A message from `witness` has shown that the node was put back to a snapshot.
    pub(super) fn found_reverted(&mut self, witness: NodeId) {
        self.local.counters.reverts += 1;
        match &mut self.gate {
            Gate::AwaitingEntropy(finding @ (Finding::LongPause | Finding::MayBeOutlived)) => {
                *finding = Finding::Reverted
            }
            Gate::AwaitingEntropy(_) => {}
            Gate::Checking(_) => self.conclude(Finding::Reverted),
            _ if self
                .local
                .contacts
                .may_speak_of_long_pause(witness, self.local.real_now) =>
            {
                self.conclude(Finding::MayBeBehind);
            }
            _ => self.conclude(Finding::Reverted),
        }
    }

    /// The evidence may only be a late message from before a restart, or a rival. So the node catches up, but refuses nothing.
    fn presume(&mut self, presumed: Finding) {
        match &mut self.gate {
            Gate::AwaitingEntropy(finding) if *finding == presumed => return,
            Gate::AwaitingEntropy(finding @ (Finding::LongPause | Finding::MayBeOutlived)) => {
                *finding = Finding::MayBeBehind
            }
            Gate::Open => self.conclude(presumed),
            Gate::Checking(_) => self.conclude(Finding::MayBeBehind),
            _ => return,
        }
        self.local.counters.reverts += 1;
    }

    fn conclude(&mut self, finding: Finding) {
        if self.gate.is_open() {
            self.local.partitions.pairs.taint();
        }
        self.act_on(finding);
    }

    fn act_on(&mut self, finding: Finding) {
        if finding == Finding::Hiccup {
            self.open_gate();
        } else {
            self.gate = Gate::AwaitingEntropy(finding);
            self.local.outputs.push_back(Output::NeedsEntropy);
        }
    }

    fn open_gate(&mut self) {
        self.gate = Gate::Open;
        self.next_tick = self.local.real_now;
        self.advance_contest();
        if self.gate.is_open() {
            self.resume();
            self.release_held();
        }
    }

    fn release_held(&mut self) {
        for event in std::mem::take(&mut self.held) {
            match event {
                Held::Request(ticket, request, came) => self.admit_request(ticket, request, came),
                Held::Message(from, body) if self.gate.is_open() => self.route(from, *body),
                Held::Message(..) => {}
            }
            self.deliver_loopback();
        }
    }

    fn refuse_requests_under_way(&mut self) {
        self.coordinator = Coordinator::default();
        self.serve.forget_writes();
        self.local.drop_waiting_messages();
        self.parked = Parked::default();
        self.give_up_timed_reads();
        for (ticket, refusal) in std::mem::take(&mut self.local.unanswered) {
            self.refuse(ticket, refusal);
        }
    }

    fn refuse(&mut self, ticket: Ticket, refusal: Refusal) {
        let counters = &mut self.local.counters;
        match refusal {
            Refusal::Unconfirmed { .. } => counters.refused_writes += 1,
            _ => counters.refused_reads += 1,
        }
        self.local.reply(ticket, Reply::Refused(refusal));
    }
}
