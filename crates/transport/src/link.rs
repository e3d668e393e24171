//! A link: a session with one process, its datagrams and its TCP connections.

use std::io::ErrorKind;
use std::mem;
use std::time::Duration;

use tokio::net::TcpStream;
use tokio::time::Instant;

use crate::connections::{Connections, Makings};
use crate::control::{Dropped, Gauge, Share};
use crate::handshake::{Agreement, Upkeep};
use crate::keys::{ConnectionId, Slot};
use crate::liveness::{Liveness, Verdict, patience};
use crate::outlet::{HeldFrame, Outlet, Route};
use crate::packet::{MAX_PACKET_BYTES, SessionId};
use crate::parcel::{self, CLASSES, MAX_PREFIX_BYTES, PADDING, Traffic};
use crate::path_mtu::PathMtu;
use crate::session::{OVERHEAD_BYTES, Remarks, Session};
use crate::shaping::Flow;
use crate::stream::{Connection, FULL_FRAME_BYTES};

/// A stream with more than this waiting is full.
pub(crate) const MAX_BACKLOG_BYTES: usize = 32 << 20;
/// A datagram that lacks no more than this of the full size is padded, so that the next can join its train.
const MAX_PADDING_BYTES: usize = 350;
/// A node that is reading a stream, and has sent no datagram for this long, sends one. The stream may have filled the
/// path so that its sender's knocks are lost, and the sender must still hear that the link works.
const QUIET: Duration = Duration::from_millis(500);
/// Datagrams that went missing during a longer pause may have been lost in an outage that is over. They are not counted
/// as [loss](crate::loss), or every datagram would be sent twice for minutes after a data center rejoins.
const LONGEST_COUNTED_PAUSE: Duration = Duration::from_secs(2);
/// A link ends when it has carried nothing for this long, or is this old. So old keys do not stay in memory, and yet outlast an outage.
const LONGEST_IDLE: Duration = Duration::from_hours(2);
const LONGEST_LIFE: Duration = Duration::from_secs(24 * 3600);
/// Small TCP packets cost speed, and the timeout may have had another cause. So large ones are tried again after this.
const NARROW_FOR: Duration = Duration::from_secs(3600);
/// A link that times out so many times in a row, each within so long of resuming, is reset. Its path may have grown longer.
const MAX_RELAPSES: u8 = 3;
const RELAPSE_WITHIN: Duration = Duration::from_secs(10);

/// From half of the longest to all of it, so that links which were made together do not end together.
fn life_of(SessionId([first, second, ..]): SessionId) -> Duration {
    LONGEST_LIFE - LONGEST_LIFE * u16::from_be_bytes([first, second]).into() / (2 << u16::BITS)
}

/// Why a link is suspended or reset.
#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub(crate) enum Failure {
    /// The peer has closed a connection.
    Closed,
    /// A connection could not be made, or has stalled, although the path is not cut.
    WithoutTcp,
    /// A connection has timed out, and the path may be cut.
    TimedOut,
    Silent,
    /// Too much waits for all peers together, and this one had the most.
    OutOfMemory,
    /// Link shaping has cut it.
    Cut,
    /// The peer does not know the session, or has made a new one.
    Forgotten,
    /// This process may be, or was shown to be, a copy from a memory snapshot.
    Reverted,
    SecretRetired,
    /// The peer's credential has been revoked.
    Revoked,
    /// The peer's build lacks the version that this node now needs.
    Outdated,
    Expired,
}

pub(crate) struct Link {
    pub agreement: Agreement,
    /// The id of the name that the peer has proved.
    pub peer: u64,
    pub route: Route,
    /// Whether it is on the list of those to flush.
    pub is_loaded: bool,
    pub session: Session,
    path: PathMtu,
    liveness: Liveness,
    /// The parcel for the next datagram.
    pub parcel: Vec<u8>,
    /// The class of that parcel's first message, and how many of its bytes are of other classes.
    parcel_traffic: Traffic,
    others_bytes: usize,
    /// Whether to send a datagram at the next flush even if there is no message for it.
    owes_datagram: bool,
    /// The last link to this peer never had a working connection. Until this one has, even small messages go by stream.
    /// A peer without TCP so falls silent, and the node does not wait for it to take a large message.
    pub doubts_tcp: bool,
    /// Until when new links to this peer send only small TCP packets. This one does if it has such a time at its start.
    pub narrow_until: Option<Instant>,
    /// The parcels for the streams' next frames, by class.
    frames: [Vec<u8>; CLASSES.len()],
    pub connections: Connections,
    /// What link shaping remembers of the foreground's connection, and of the background's.
    flows: [Flow; 2],
    made: Instant,
    last_sent: Instant,
    last_heard: Instant,
    last_datagram: Instant,
    /// When it was last heard again after knocks had gone unanswered, and when it last resumed.
    returned: Option<Instant>,
    resumed: Option<Instant>,
    relapses: u8,
    /// Absent while it is suspended.
    counted: Option<Share>,
}

impl Link {
    pub fn new(
        agreement: Agreement,
        peer: u64,
        route: Route,
        round_trip: Duration,
        narrow_until: Option<Instant>,
        outlet: &Outlet,
    ) -> Self {
        let now = Instant::now();
        let mut link = Self {
            peer,
            route,
            is_loaded: false,
            session: Session::new(agreement.id, agreement.keys.clone()),
            path: PathMtu::new(),
            liveness: Liveness::new(now, round_trip),
            parcel: Vec::new(),
            parcel_traffic: Traffic::Gossip,
            others_bytes: 0,
            // The responder waits for this before it uses the session.
            owes_datagram: agreement.is_initiator,
            doubts_tcp: false,
            narrow_until: narrow_until.filter(|until| now < *until),
            frames: Default::default(),
            connections: Default::default(),
            flows: [Flow::dialled(now, route.shape); 2],
            made: now,
            last_sent: now,
            last_heard: now,
            last_datagram: now,
            returned: None,
            resumed: None,
            relapses: 0,
            counted: Some(outlet.control().share(Gauge::Links, 1)),
            agreement,
        };
        if link.agreement.upkeep != Upkeep::OnDemand {
            link.connect(Slot::ForegroundFromInitiator, outlet);
        }
        link
    }

    pub fn round_trip(&self) -> Duration {
        self.liveness.round_trip()
    }

    pub fn is_up(&self) -> bool {
        self.counted.is_some()
    }

    /// Says whether that may cure the failure. If not, the link must be reset.
    pub fn suspend(&mut self, now: Instant, failure: Failure) -> bool {
        let is_timeout = matches!(failure, Failure::Silent | Failure::TimedOut);
        if is_timeout && self.is_up() {
            let has_relapsed = self.resumed.is_some_and(|at| now - at < RELAPSE_WITHIN);
            self.relapses = if has_relapsed { self.relapses + 1 } else { 0 };
        }
        if !(is_timeout || matches!(failure, Failure::Closed | Failure::Cut))
            || self.agreement.upkeep == Upkeep::Rigid
            || self.relapses >= MAX_RELAPSES
        {
            return false;
        }
        // TCP would back off for as long as the silence lasts.
        if failure != Failure::Closed {
            self.connections.clear();
        }
        for traffic in CLASSES {
            if self.carrier(traffic).is_none() {
                self.frames[traffic as usize] = Vec::new();
            }
        }
        // What is lost meanwhile says nothing of the path.
        (self.counted, self.others_bytes, self.path) = (None, 0, PathMtu::new());
        true
    }

    pub fn knock(&mut self, now: Instant, outlet: &mut Outlet) {
        self.send_datagram(now, true, outlet);
    }

    pub fn resume(&mut self, now: Instant, outlet: &Outlet) {
        (self.counted, self.resumed) = (Some(outlet.control().share(Gauge::Links, 1)), Some(now));
        self.liveness.begin_again();
        if self.agreement.upkeep == Upkeep::Ready
            && self.agreement.is_initiator
            && self.carrier(Traffic::Request).is_none()
        {
            self.flows[0].dial(now, self.route.shape);
            self.connect(Slot::ForegroundFromInitiator, outlet);
        }
    }

    /// Whether the next link is to send even small messages by stream, until that has worked.
    pub fn leaves_tcp_in_doubt(&self) -> bool {
        (self.doubts_tcp || self.connections.iter().next().is_some()) && !self.has_had_tcp()
    }

    fn has_had_tcp(&self) -> bool {
        self.connections.iter().any(Connection::has_worked)
    }

    /// A connection has ended. Says what that makes of the link, unless it was not in use.
    pub fn note_end(
        &mut self,
        now: Instant,
        id: ConnectionId,
        error: ErrorKind,
        was_connected: bool,
        outlet: &Outlet,
    ) -> Option<Failure> {
        let connection = self.connections.get(id)?;
        let (has_worked, patience) = (connection.has_worked(), patience(self.round_trip()));
        let is_path_up = now - self.last_datagram < patience * 2 / 3
            && self.returned.is_none_or(|at| now - at > patience);
        let failure = match error {
            _ if !connection.is_in_use() => None,
            ErrorKind::TimedOut if is_path_up => Some(Failure::WithoutTcp),
            ErrorKind::TimedOut | ErrorKind::HostUnreachable | ErrorKind::NetworkUnreachable => {
                Some(Failure::TimedOut)
            }
            _ if has_worked => Some(Failure::Closed),
            _ => Some(Failure::WithoutTcp),
        };
        // Datagrams have come all along, so the path may be dropping TCP's large packets.
        if failure == Some(Failure::WithoutTcp) && error == ErrorKind::TimedOut && was_connected {
            self.narrow_until = Some(now + NARROW_FOR);
            outlet.control().warn_of_stalled_connection(self.route.addr);
        }
        self.doubts_tcp &= !has_worked;
        if matches!(failure, None | Some(Failure::Closed)) {
            self.connections.remove(id);
        }
        failure
    }

    pub fn has_expired(&self, now: Instant) -> bool {
        now - self.last_heard > LONGEST_IDLE
            || now - self.made > life_of(self.agreement.id)
            || self.narrow_until.is_some_and(|until| now >= until)
    }

    pub fn queued_bytes_without_giants(&self) -> usize {
        self.connections
            .iter()
            .map(|connection| connection.queues().bytes())
            .sum()
    }

    /// Has the next flush send a datagram, which a peer that has lost the session will complain of.
    pub fn test(&mut self) {
        self.owes_datagram = true;
    }

    pub fn send(
        &mut self,
        traffic: Traffic,
        message: &[u8],
        outlet: &mut Outlet,
    ) -> Result<(), Failure> {
        let (bytes, room) = (
            MAX_PREFIX_BYTES + message.len(),
            self.path.limit() - OVERHEAD_BYTES,
        );
        self.doubts_tcp = self.doubts_tcp && !self.has_had_tcp();
        // If the peer has given this link up, only a datagram will find that out.
        self.owes_datagram |= self.doubts_tcp;
        if traffic.needs_stream() || bytes > room || self.doubts_tcp {
            return self.send_by_stream(traffic, message, outlet);
        }
        if self.parcel.len() + bytes > room {
            let joins_a_train =
                self.path.limit() == MAX_PACKET_BYTES && outlet.socket.sends_trains();
            if joins_a_train && room - self.parcel.len() <= MAX_PADDING_BYTES {
                self.parcel.resize(room, PADDING);
            }
            self.send_datagram(Instant::now(), false, outlet);
        }
        let before = self.parcel.len();
        parcel::append(&mut self.parcel, traffic, message);
        if before == 0 {
            self.parcel_traffic = traffic;
        } else if traffic != self.parcel_traffic {
            self.others_bytes += self.parcel.len() - before;
            outlet.control().count_sent(
                self.route.destination,
                traffic,
                self.parcel.len() - before,
                0,
            );
        }
        Ok(())
    }

    fn send_by_stream(
        &mut self,
        traffic: Traffic,
        message: &[u8],
        outlet: &mut Outlet,
    ) -> Result<(), Failure> {
        let frame = &mut self.frames[traffic as usize];
        frame.reserve(MAX_PREFIX_BYTES + 1 + message.len());
        parcel::append(frame, traffic, message);
        if frame.len() >= FULL_FRAME_BYTES {
            self.send_frame(Instant::now(), traffic, outlet)
        } else {
            Ok(())
        }
    }

    /// Sends the parcels that are being filled.
    pub fn flush(&mut self, now: Instant, outlet: &mut Outlet) -> Result<(), Failure> {
        let has_messages = !self.parcel.is_empty();
        let verdict = match has_messages {
            true => self.liveness.sent(now, self.session.next_serial()),
            false => Verdict::CarryOn,
        };
        if verdict == Verdict::GiveUp {
            return Err(Failure::Silent);
        } else if self.session.is_spent() || self.connections.are_spent() {
            return Err(Failure::Expired);
        }
        if has_messages || self.owes_datagram {
            self.send_datagram(now, false, outlet);
        }
        if has_messages {
            for bytes in self.path.take_probes(now) {
                self.parcel.resize(bytes - OVERHEAD_BYTES, PADDING);
                self.send_datagram(now, true, outlet);
            }
        }
        let check = self.path.take_check();
        if let Some(bytes) = check {
            self.parcel.resize(bytes - OVERHEAD_BYTES, PADDING);
            self.send_datagram(now, false, outlet);
        }
        // A knock has its own datagram, in case it is their size that the others are lost for.
        if verdict == Verdict::Knock || check.is_some() || (has_messages && self.path.is_in_doubt())
        {
            self.send_datagram(now, true, outlet);
        }
        CLASSES
            .into_iter()
            .try_for_each(|traffic| self.send_frame(now, traffic, outlet))
    }

    fn send_datagram(&mut self, now: Instant, is_knock: bool, outlet: &mut Outlet) {
        let report = self.path.sending(
            self.session.next_serial(),
            OVERHEAD_BYTES + self.parcel.len(),
        );
        let traffic = mem::replace(&mut self.parcel_traffic, Traffic::Gossip);
        let label = self.route.label(traffic, mem::take(&mut self.others_bytes));
        outlet.send_datagram(now, self.route, label, |out, again| {
            self.session
                .seal(Remarks { is_knock, report }, &self.parcel, out, again)
        });
        self.parcel.clear();
        (self.owes_datagram, self.last_sent) = (false, now);
    }

    fn send_frame(
        &mut self,
        now: Instant,
        traffic: Traffic,
        outlet: &mut Outlet,
    ) -> Result<(), Failure> {
        if self.frames[traffic as usize].is_empty() {
            return Ok(());
        }
        let frame = HeldFrame {
            session: self.agreement.id,
            traffic,
            parcel: mem::take(&mut self.frames[traffic as usize]),
        };
        let needs_dial = self.carrier(traffic).is_none();
        let flow = &mut self.flows[usize::from(traffic == Traffic::Background)];
        if needs_dial {
            flow.dial(now, self.route.shape);
        }
        let is_held = match (self.route.shape, flow.held_until()) {
            (Some(shape), _) => outlet.delay_frame(now, shape, flow, frame),
            // The shaping has been lifted, and this frame must not overtake those that it still holds.
            (None, Some(due)) if outlet.next_due().is_some_and(|next| next <= due) => {
                outlet.hold_frame(due, frame)
            }
            (None, _) => {
                self.push_frame(frame, outlet);
                true
            }
        };
        if is_held { Ok(()) } else { Err(Failure::Cut) }
    }

    /// Puts a frame on its stream, once link shaping has let it go. A full stream drops it, and the protocols find
    /// that out as they would any loss. A reset would also lose all that is waiting, in every class.
    pub fn push_frame(&mut self, frame: HeldFrame, outlet: &Outlet) {
        let (
            HeldFrame {
                traffic, parcel, ..
            },
            route,
            patience,
        ) = (frame, self.route, patience(self.round_trip()));
        if self.is_up() && self.carrier(traffic).is_none() {
            self.connect(Slot::of(traffic, self.agreement.is_initiator), outlet);
        }
        let Some(connection) = self.carrier(traffic) else {
            return outlet.control().count_dropped(Dropped::Unreachable);
        };
        if connection.queues().backlog(traffic) > MAX_BACKLOG_BYTES {
            outlet.control().count_dropped(Dropped::QueueFull);
            return;
        }
        outlet.count_frame(route, traffic, &parcel);
        connection.push(traffic, parcel, patience, outlet.control());
    }

    fn carrier(&self, traffic: Traffic) -> Option<&Connection> {
        self.connections
            .carrier(traffic, self.agreement.is_initiator)
    }

    fn with_makings<T>(
        &mut self,
        outlet: &Outlet,
        make: impl FnOnce(&mut Connections, Makings) -> T,
    ) -> T {
        let makings = Makings {
            agreement: &self.agreement,
            addr: self.route.addr,
            patience: patience(self.round_trip()),
            is_narrow: self.narrow_until.is_some(),
            surroundings: &outlet.surroundings,
        };
        make(&mut self.connections, makings)
    }

    fn connect(&mut self, slot: Slot, outlet: &Outlet) {
        self.with_makings(outlet, |connections, makings| {
            _ = connections.start(slot, makings)
        });
    }

    /// As [`Connections::accept`].
    pub fn accept(&mut self, id: ConnectionId, socket: TcpStream, outlet: &Outlet) -> Option<bool> {
        self.with_makings(outlet, |connections, makings| {
            connections.accept(id, socket, makings)
        })
    }

    /// A record has come on one of the connections.
    pub fn heard_by_stream(&mut self, now: Instant) {
        self.liveness.heard();
        self.last_heard = now;
        self.owes_datagram |= now - self.last_sent >= QUIET;
    }

    pub fn owes_datagram(&self) -> bool {
        self.owes_datagram || self.path.is_check_due()
    }

    /// Returns the datagram's parcel, or why it is dropped. The outer error resets the link.
    pub fn open<'a>(
        &mut self,
        now: Instant,
        packet: &'a mut [u8],
        outlet: &mut Outlet,
    ) -> Result<Result<&'a [u8], Dropped>, Failure> {
        let bytes = packet.len();
        let opened = match self.session.open(packet) {
            Ok(opened) => opened,
            Err(reason) => {
                // The peer may have been put back to a snapshot. Our acknowledgement will show it so.
                self.owes_datagram |= reason == Dropped::Replayed;
                return Ok(Err(reason));
            }
        };
        if opened.acknowledged > self.session.next_serial() {
            return Err(Failure::Reverted);
        }
        self.owes_datagram |= opened.remarks.is_knock;
        self.last_heard = now;
        if self.liveness.heard() || !self.is_up() {
            self.returned = Some(now);
        }
        self.liveness.acknowledged(now, opened.acknowledged);
        let last = mem::replace(&mut self.last_datagram, now);
        if now - last <= LONGEST_COUNTED_PAUSE && outlet.discarded < Some(last) {
            outlet.losses[self.route.destination].add(now, opened.count);
        }
        let limit = self.path.limit();
        self.path
            .received(now, bytes, opened.acknowledged, opened.remarks.report);
        if self.path.limit() < limit {
            outlet
                .control()
                .count_narrowing(self.route.addr, self.path.limit());
        }
        Ok(Ok(opened.parcel))
    }
}

#[cfg(test)]
mod tests {
    use std::collections::BTreeSet;

    use super::*;

    #[test]
    fn links_that_were_made_together_end_apart() {
        let lives =
            BTreeSet::from_iter((0..=u8::MAX).map(|it| life_of(SessionId([it; _])).as_secs() / 60));
        assert_eq!(lives.len(), 256);
        assert_eq!(
            (lives.first(), lives.last()),
            (Some(&(12 * 60)), Some(&(24 * 60)))
        );
    }
}
