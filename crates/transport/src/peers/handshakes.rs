//! Makes links: sends hellos, answers those of others, and rations the public-key work.
//!
//! A packet gets here only if it has the MAC of the cluster's secret. It waits in a bounded queue, from which a turn
//! of the node's loop takes a few. Answers always go to the address in the sender's card, never to a packet's source.

use std::collections::VecDeque;
use std::net::SocketAddr;
use std::time::Duration;

use foldhash::HashMap;
use tokio::time::Instant;

use super::{Alias, FORGET_AFTER, Peers};
use crate::allowance::Allowance;
use crate::control::Dropped;
use crate::credential::Refusal;
use crate::dial::{Dial, LONGEST_PAUSE};
use crate::handshake::{Agreement, Upkeep};
use crate::keys::ClusterKey;
use crate::link::{Failure, Link};
use crate::packet::{HandshakePacket, Kind, SessionId};

/// A hello or a welcome takes about a quarter of a millisecond.
const HANDSHAKE_INTERVAL: Duration = Duration::from_micros(500);
const HANDSHAKES_PER_TURN: u32 = 8;
const HELLOS_PER_TURN: usize = 32;
const MAX_QUEUED_PACKETS: usize = 1024;
const MAX_OFFERS: usize = 4096;
/// A repeated hello is answered no sooner than this after the last.
const SOONEST_REPEAT: Duration = Duration::from_millis(50);
/// A dial holds back no more than its first hellos for the peer's own, since that may be a replay.
const HELLOS_TO_HOLD: u32 = 2;
/// So many hellos to a seed at a member's address are for that member alone.
const ADDRESSED_HELLOS: u32 = 6;
/// After so many hellos without an answer, the log says what to look at.
const HELLOS_TO_WARN: u32 = 20;
/// So many of a node's links keep a connection ready. The rest cost nothing while they are idle, however many they are.
const READY_LINKS: usize = 12;

pub(super) struct Handshakes {
    /// Packets that wait for public-key work. Welcomes and the hellos from members' addresses go first, so a flood
    /// of recorded hellos from elsewhere delays only joiners.
    first: VecDeque<Queued>,
    second: VecDeque<Queued>,
    allowance: Allowance,
    offers: HashMap<SessionId, Offer>,
    /// When dials were last hurried.
    hurried: Option<Instant>,
}

struct Queued {
    packet: HandshakePacket,
    from: SocketAddr,
    /// For a welcome, the address that the hello was sent to.
    dialled: Option<SocketAddr>,
}

/// A session that this node has agreed to, and the initiator has not used yet. A replayed hello gets no further.
struct Offer {
    agreement: Agreement,
    welcome: HandshakePacket,
    made: Instant,
    last_sent: Instant,
    /// A revoked node can put any address in its card, so its offer must not hold up a link to that address.
    is_revoked: bool,
}

impl Handshakes {
    pub fn new() -> Self {
        let allowance = Allowance::new(HANDSHAKE_INTERVAL, HANDSHAKES_PER_TURN);
        Self {
            first: VecDeque::new(),
            second: VecDeque::new(),
            allowance,
            offers: HashMap::default(),
            hurried: None,
        }
    }

    pub fn next_due(&self) -> Option<Instant> {
        (self.first.len() + self.second.len() > 0).then(|| self.allowance.refilled())
    }

    pub fn sweep(&mut self, now: Instant) {
        self.offers
            .retain(|_, offer| now < offer.made + FORGET_AFTER);
    }

    pub fn offered(&self, session: SessionId) -> Option<&Agreement> {
        self.offers.get(&session).map(|offer| &offer.agreement)
    }
}

impl Peers {
    pub(super) fn send_hellos(&mut self, now: Instant) {
        for _ in 0..HELLOS_PER_TURN {
            let Some(&(_, addr)) = self.hellos_due.first().filter(|(due, _)| *due <= now) else {
                return;
            };
            self.hellos_due.pop_first();
            let route = self.route_to_address(addr);
            let Some(dial) = self.dials.get_mut(&addr) else {
                continue;
            };
            if now < dial.next_hello {
                self.hellos_due.insert((dial.next_hello, addr));
                continue;
            }
            if dial.note_hello(now) {
                self.hellos_due.insert((dial.next_hello, addr));
            }
            let tries = dial.hellos;
            if tries == HELLOS_TO_WARN {
                self.outlet.control().warn_of_silence(addr);
            }
            if self.knock(now, addr, tries) {
                continue;
            }
            self.identity.upkeep = match self.links.len() + self.dials.len() <= READY_LINKS {
                true => Upkeep::Ready,
                false => Upkeep::OnDemand,
            };
            let dial = self.dials.get_mut(&addr).expect("it was just found");
            // The peer has just called, and is about to confirm. A hello now would only race with that.
            let is_fresh = |offer: &Offer| {
                offer.agreement.peer.addr == addr
                    && now < offer.made + LONGEST_PAUSE
                    && !offer.is_revoked
            };
            if dial.initiation.is_none()
                && dial.hellos <= HELLOS_TO_HOLD
                && self.handshakes.offers.values().any(is_fresh)
            {
                continue;
            }
            let cluster_key = self.cluster_keys.borrow()[0];
            // The member list may be out of date, and the address now be a seed's second one.
            let is_for_anyone = !self.addresses.contains_key(&addr)
                || (dial.hellos > ADDRESSED_HELLOS && dial.has_message_for_anyone());
            dial.initiation
                .take_if(|it| it.is_addressed && is_for_anyone);
            let initiation = dial.initiation.get_or_insert_with(|| match is_for_anyone {
                true => self.identity.initiate(cluster_key),
                false => self.identity.initiate_with(addr, cluster_key),
            });
            initiation.hello.stamp = now - self.started;
            self.outlet
                .send_signal(now, route, initiation.hello.encode());
        }
    }

    /// Takes a hello or a welcome from the socket, and does nothing with it that is not cheap.
    pub(super) fn queue_handshake(
        &mut self,
        now: Instant,
        from: SocketAddr,
        packet: HandshakePacket,
    ) {
        let mut dialled = None;
        if packet.kind == Kind::Welcome {
            let answers = |hello: &HandshakePacket| hello.session == packet.session;
            let mut dials = self.dials.iter();
            let dial = dials.find(|(_, dial)| {
                dial.initiation
                    .as_ref()
                    .is_some_and(|it| answers(&it.hello))
            });
            let Some((addr, _)) = dial else {
                return self.control().count_dropped(Dropped::Repeated);
            };
            dialled = Some(*addr);
        } else if self.answer_again(now, &packet) {
            return;
        }
        let is_expected = dialled.is_some() || self.addresses.contains_key(&from);
        let queue = if is_expected {
            &mut self.handshakes.first
        } else {
            &mut self.handshakes.second
        };
        if queue.len() < MAX_QUEUED_PACKETS {
            queue.push_back(Queued {
                packet,
                from,
                dialled,
            });
        } else {
            self.control().count_dropped(Dropped::QueueFull);
        }
    }

    /// Deals with a hello that has been answered before. Returns false for a new one.
    fn answer_again(&mut self, now: Instant, hello: &HandshakePacket) -> bool {
        let Some(offer) = self.handshakes.offers.get_mut(&hello.session) else {
            return self.sessions.contains_key(&hello.session);
        };
        if now >= offer.last_sent + SOONEST_REPEAT {
            (offer.last_sent, offer.welcome.stamp) = (now, hello.stamp);
            let (peer, welcome) = (offer.agreement.peer.clone(), offer.welcome.encode());
            self.outlet.send_signal(now, self.route_to(&peer), welcome);
        }
        true
    }

    pub(super) fn shake_hands(&mut self, now: Instant) {
        let mut done = 0;
        while done < HANDSHAKES_PER_TURN && self.handshakes.next_due().is_some_and(|due| due <= now)
        {
            let Handshakes { first, second, .. } = &mut self.handshakes;
            let Some(Queued {
                packet,
                from,
                dialled,
            }) = first.pop_front().or_else(|| second.pop_front())
            else {
                return;
            };
            let has_worked = match dialled {
                Some(addr) => self.take_welcome(now, addr, &packet),
                None => self.take_hello(now, from, &packet),
            };
            if has_worked {
                self.control().count_handshake();
                self.handshakes.allowance.take(now);
                done += 1;
            }
        }
    }

    /// Returns whether it did public-key work.
    fn take_hello(&mut self, now: Instant, from: SocketAddr, hello: &HandshakePacket) -> bool {
        if self.answer_again(now, hello) {
            return false;
        }
        let (welcome, agreement) = match self
            .identity
            .respond(hello, |credential| self.revocation_of(credential).cloned())
        {
            Ok(answered) => answered,
            Err(Refusal::Misdirected) => {
                self.control().count_dropped(Dropped::Stale);
                return true;
            }
            Err(refusal) => {
                self.control().refuse(from, &refusal);
                return true;
            }
        };
        let is_revoked = self.revocation_of(&agreement.credential).is_some();
        if is_revoked {
            self.control().refuse_revoked(&agreement.peer);
        }
        // When two hellos cross, the node with the higher address gives its own up.
        if self.identity.card.addr > agreement.peer.addr
            && !is_revoked
            && let Some(dial) = self.dials.get_mut(&agreement.peer.addr)
        {
            dial.initiation = None;
        }
        self.outlet
            .send_signal(now, self.route_to(&agreement.peer), welcome.encode());
        let offers = &mut self.handshakes.offers;
        if offers.len() >= MAX_OFFERS
            && let Some((&oldest, _)) = offers.iter().min_by_key(|(_, offer)| offer.made)
        {
            offers.remove(&oldest);
        }
        offers.insert(
            agreement.id,
            Offer {
                agreement,
                welcome,
                made: now,
                last_sent: now,
                is_revoked,
            },
        );
        true
    }

    /// Returns whether it did public-key work.
    fn take_welcome(
        &mut self,
        now: Instant,
        dialled: SocketAddr,
        welcome: &HandshakePacket,
    ) -> bool {
        let dial = self.dials.get_mut(&dialled);
        let Some(initiation) = dial.and_then(|dial| {
            dial.initiation
                .take_if(|it| it.hello.session == welcome.session)
        }) else {
            return false;
        };
        match self.identity.finish(initiation, welcome) {
            Err(refusal) => self.control().refuse(dialled, &refusal),
            Ok(agreement) if self.turn_away(now, &agreement) => self.give_up_dial(now, dialled),
            Ok(Agreement {
                removal: Some(removal),
                credential,
                ..
            }) => {
                self.note_refusal(credential, dialled, removal);
                self.give_up_dial(now, dialled);
            }
            Ok(agreement) if agreement.peer.addr == dialled => self.establish(
                now,
                agreement,
                (now - self.started).saturating_sub(welcome.stamp),
            ),
            // A session made here would replace any that this node has with the peer's own address.
            Ok(Agreement { peer, .. }) => {
                self.aliases.insert(
                    dialled,
                    Alias {
                        advertised: peer.addr,
                        learnt: now,
                    },
                );
                self.send_waiting(now, dialled);
            }
        }
        true
    }

    /// Drops the messages that wait for an address where one end refuses the other.
    fn give_up_dial(&mut self, now: Instant, addr: SocketAddr) {
        self.shed(now, addr, true);
        self.delay_next_hello(now, addr);
    }

    /// The initiator has proved that it has the keys of a session that was offered to it.
    pub(super) fn confirm_offer(&mut self, now: Instant, session: SessionId) {
        if let Some(offer) = self.handshakes.offers.remove(&session)
            && !self.turn_away(now, &offer.agreement)
        {
            self.establish(now, offer.agreement, now - offer.made);
        }
    }

    fn establish(&mut self, now: Instant, agreement: Agreement, round_trip: Duration) {
        let (addr, peer) = (agreement.peer.addr, (self.id_of)(&agreement.peer.name));
        self.control().note_credential(&agreement.credential);
        self.hurry_dials_like(now, addr);
        self.reset(addr, Failure::Forgotten);
        self.handshakes
            .offers
            .retain(|_, offer| offer.agreement.peer.addr != addr);
        self.aliases.remove(&addr);
        // Only for want of a better address: the card may be that of a process that has been replaced.
        if !self.members.contains_key(&peer) {
            self.introduce(peer, agreement.peer.clone());
        }
        self.sessions.insert(agreement.id, addr);
        let route = self.route_to(&agreement.peer);
        let narrow_until = self.dials.get(&addr).and_then(|dial| dial.narrow_until);
        let mut link = Link::new(
            agreement,
            peer,
            route,
            round_trip,
            narrow_until,
            &self.outlet,
        );
        link.doubts_tcp = self.dials.get(&addr).is_some_and(|dial| dial.doubts_tcp);
        link.is_loaded = true;
        self.loaded.push(addr);
        self.links.insert(addr, Box::new(link));
        self.send_waiting(now, addr);
    }

    /// The address has answered, so if its dial was stuck a cut may have healed. If few links crossed it, they come back together, since reads take detours until they all have.
    pub(super) fn hurry_dials_like(&mut self, now: Instant, addr: SocketAddr) {
        let was_stuck = self.dials.get(&addr).is_some_and(Dial::is_stuck);
        let is_rested = (self.handshakes.hurried).is_none_or(|at| now - at >= 2 * LONGEST_PAUSE);
        if was_stuck && is_rested && self.dials.len() <= HELLOS_PER_TURN {
            self.handshakes.hurried = Some(now);
            for (addr, dial) in self.dials.iter_mut().filter(|(_, it)| it.is_stuck()) {
                dial.next_hello = now;
                self.hellos_due.insert((now, *addr));
            }
        }
    }

    pub(super) fn send_waiting(&mut self, now: Instant, addr: SocketAddr) {
        self.shed(now, addr, false);
        for waiting in self
            .dials
            .remove(&addr)
            .into_iter()
            .flat_map(|dial| dial.into_waiting())
        {
            self.send_to(addr, waiting.receiver, waiting.traffic, &waiting.message);
        }
    }

    /// Forgets the unfinished handshakes that were made under some of the cluster's keys.
    pub(super) fn abandon_handshakes(&mut self, is_affected: impl Fn(&ClusterKey) -> bool) {
        let Handshakes {
            first,
            second,
            offers,
            ..
        } = &mut self.handshakes;
        offers.retain(|_, offer| !is_affected(&offer.agreement.cluster_key));
        for queue in [first, second] {
            queue.retain(|queued| !is_affected(&queued.packet.cluster_key));
        }
        for (addr, dial) in &mut self.dials {
            if dial
                .initiation
                .take_if(|it| is_affected(&it.hello.cluster_key))
                .is_some()
                && dial.queued_bytes() > 0
            {
                dial.next_hello = Instant::now();
                self.hellos_due.insert((dial.next_hello, *addr));
            }
        }
    }
}
