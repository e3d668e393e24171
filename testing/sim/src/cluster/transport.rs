//! The way from one node to another, as `cartwheel-transport` had it before its links had handshakes.
//!
//! A small message is a datagram, which travels alone. Large ones and all background work go on streams, one
//! for each peer and kind of traffic, where each waits for those before it. What counts as small is decided by
//! the real [`Path`], from the real probes. Packing several messages into one datagram, and dialling, are modelled only
//! in a cluster with an [`Uplink`](super::Uplink): see `packing`.

mod packing;

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_mtu::{Carrier, Path, Probe, must_shed};
use cartwheel_protocol::{Time, Traffic};

pub(super) use self::packing::Outbox;
use super::links::Dropped;
use super::uplinks::Burst;
use super::{Cluster, Event, Host, Packet};
use crate::millis;

/// What sealing and framing add to a message.
const ENVELOPE_BYTES: usize = 48;
const SMALL_PROBE_BYTES: usize = 100;
/// A stream with this much waiting drops further messages.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// TCP sends a lost packet again after this and a round trip.
const RETRANSMISSION: Duration = millis(200);

/// What is on its way to a host.
#[derive(Clone)]
pub(super) struct Arrival {
    pub from: Host,
    pub cargo: Cargo,
    pub carrier: Carrier,
    /// As for [`Path::received`].
    report: usize,
    /// The size of the datagram that it is in, perhaps with others.
    datagram_bytes: usize,
}

#[derive(Clone)]
pub(super) enum Cargo {
    Message(Packet),
    Probe(Probe),
}

impl Arrival {
    /// A message that a script delivers, which no path learns anything from.
    pub fn by_hand(packet: Packet) -> Self {
        Self {
            from: packet.from,
            cargo: Cargo::Message(packet),
            carrier: Carrier::Stream,
            report: 0,
            datagram_bytes: 0,
        }
    }
}

impl Cargo {
    pub fn bytes(&self) -> usize {
        match self {
            Self::Message(packet) => ENVELOPE_BYTES + packet.bytes.len(),
            Self::Probe(Probe::Padding { bytes, .. }) => *bytes,
            Self::Probe(_) => SMALL_PROBE_BYTES,
        }
    }

    fn kind(&self) -> &'static str {
        match self {
            Self::Message(packet) => packet.kind,
            Self::Probe(_) => "probe",
        }
    }
}

/// When a datagram arrives.
#[derive(Clone, Copy)]
struct Flight {
    arrives: Time,
    second_copy_arrives: Option<Time>,
}

/// What a machine keeps for one peer. It dies with the machine's process.
#[derive(Default)]
pub(super) struct Route {
    path: Path,
    streams: Vec<Stream>,
}

struct Stream {
    traffic: Traffic,
    queue: VecDeque<Cargo>,
    /// Of those in the queue.
    queued_bytes: usize,
    sent_bytes: usize,
    /// When the window that is under way will have been sent. Any other [`Event::WindowSent`] is stale.
    window_ends: Option<Time>,
    last_arrival: Time,
    backlogged_since: Time,
    /// These two matter only with an uplink.
    is_dialled: bool,
    losses_in_a_row: u32,
}

fn may_be_datagram(traffic: Traffic) -> bool {
    matches!(traffic, Traffic::Gossip | Traffic::Request | Traffic::Hedge)
}

impl Cluster {
    /// The largest datagram that one machine would send to another now.
    pub fn datagram_limit(&self, from: Host, to: Host) -> usize {
        self.machines[from].routes.get(to).map_or(cartwheel_mtu::LARGEST, |route| route.path.limit())
    }

    pub(super) fn transmit(&mut self, packet: Packet) {
        let Packet { from, to, traffic, .. } = packet;
        if self.shape.uplink.is_some() {
            return self.machines[from].outbox.push(packet);
        }
        let bytes = ENVELOPE_BYTES + packet.bytes.len();
        if may_be_datagram(traffic) && bytes <= self.route(from, to).path.limit() {
            self.send_messages_as_datagram(from, to, bytes, [Cargo::Message(packet)]);
        } else if self.queue_message_on_stream(packet) {
            self.wake_stream(from, to, traffic);
        }
        self.poll_path(from, to);
    }

    fn send_messages_as_datagram(
        &mut self,
        from: Host,
        to: Host,
        bytes: usize,
        messages: impl IntoIterator<Item = Cargo>,
    ) {
        let now = self.now - Time::default();
        let path = &mut self.route(from, to).path;
        let report = path.take_report();
        path.sent(now, bytes);
        self.send_datagram(from, to, bytes, messages, report);
    }

    /// Says whether the stream took the message.
    fn queue_message_on_stream(&mut self, packet: Packet) -> bool {
        let Packet { from, to, traffic, .. } = packet;
        let cargo = Cargo::Message(packet);
        if may_be_datagram(traffic) && must_shed(self.backlogged(from, to, traffic)) {
            self.lose(from, to, &cargo, "stream behind");
            return false;
        }
        self.queue_on_stream(from, to, traffic, cargo)
    }

    /// Sends the probes of a path that are due.
    fn poll_path(&mut self, from: Host, to: Host) {
        let (now, mut probes) = (self.now - Time::default(), Vec::new());
        let path = &mut self.route(from, to).path;
        path.poll(now, |probe, carrier| probes.push((probe, carrier)));
        if path.limit() > 0 && self.shape.uplink.is_some() {
            let outbox = &mut self.machines[from].outbox;
            probes.retain(|(_, carrier)| {
                *carrier == Carrier::Datagram || outbox.pay_for_stream_probe(self.now)
            });
        }
        self.send_probes(from, to, probes);
    }

    /// The transport's part in an arrival. Gives the message, if it was one.
    pub(super) fn unwrap_arrival(&mut self, to: Host, arrival: Arrival) -> Option<Packet> {
        let Arrival { from, cargo, carrier, report, datagram_bytes } = arrival;
        let now = self.now - Time::default();
        let path = &mut self.route(to, from).path;
        match cargo {
            Cargo::Message(packet) => {
                if carrier == Carrier::Datagram {
                    path.received(datagram_bytes, report);
                }
                Some(packet)
            }
            Cargo::Probe(probe) => {
                let limit = path.limit();
                let mut probes = Vec::new();
                path.probed(now, probe, carrier, |probe, carrier| probes.push((probe, carrier)));
                let new_limit = path.limit();
                if new_limit != limit {
                    trace!(self, "{} limits datagrams for {} to {new_limit}", self.name(to), self.name(from));
                    self.faults.add("datagram limit lowered", (new_limit < limit).into());
                }
                self.send_probes(to, from, probes);
                None
            }
        }
    }

    /// The process has stopped: what it had queued is lost, and so is what others had queued for it.
    pub(super) fn break_streams(&mut self, host: Host) {
        self.machines[host].routes.clear();
        self.machines[host].outbox = Outbox::default();
        for route in self.machines.iter_mut().filter_map(|machine| machine.routes.get_mut(host)) {
            route.streams.clear();
        }
    }

    fn route(&mut self, from: Host, to: Host) -> &mut Route {
        let routes = &mut self.machines[from].routes;
        if routes.len() <= to {
            routes.resize_with(to + 1, Route::default);
        }
        &mut routes[to]
    }

    fn stream(&mut self, from: Host, to: Host, traffic: Traffic) -> &mut Stream {
        let streams = &mut self.route(from, to).streams;
        let index = streams.iter().position(|stream| stream.traffic == traffic).unwrap_or_else(|| {
            streams.push(Stream {
                traffic,
                queue: VecDeque::new(),
                queued_bytes: 0,
                sent_bytes: 0,
                window_ends: None,
                last_arrival: Time::default(),
                backlogged_since: Time::default(),
                is_dialled: false,
                losses_in_a_row: 0,
            });
            streams.len() - 1
        });
        &mut streams[index]
    }

    /// How long a stream has had messages waiting, probes aside.
    fn backlogged(&mut self, from: Host, to: Host, traffic: Traffic) -> Duration {
        let now = self.now;
        let stream = self.stream(from, to, traffic);
        if !stream.queue.iter().any(|cargo| matches!(cargo, Cargo::Message(_))) {
            stream.backlogged_since = now;
        }
        now - stream.backlogged_since
    }

    fn send_probes(&mut self, from: Host, to: Host, probes: Vec<(Probe, Carrier)>) {
        for (probe, carrier) in probes {
            self.faults.count("probe of a path's MTU");
            let cargo = Cargo::Probe(probe);
            if carrier == Carrier::Datagram {
                self.send_datagram(from, to, cargo.bytes(), [cargo], 0);
            } else if self.queue_on_stream(from, to, Traffic::Gossip, cargo) {
                self.wake_stream(from, to, Traffic::Gossip);
            }
        }
    }

    /// One datagram of `bytes`. All its contents arrive together, or are lost together.
    fn send_datagram(
        &mut self,
        from: Host,
        to: Host,
        bytes: usize,
        contents: impl IntoIterator<Item = Cargo>,
        report: usize,
    ) {
        let mut contents = contents.into_iter().peekable();
        let is_probe = matches!(contents.peek(), Some(Cargo::Probe(_)));
        let flight = self.launch_datagram(from, to, bytes, is_probe);
        for cargo in contents {
            let Flight { arrives, second_copy_arrives } = match flight {
                Ok(flight) => flight,
                Err(why) => {
                    self.lose(from, to, &cargo, why);
                    continue;
                }
            };
            let arrival = Arrival { from, cargo, carrier: Carrier::Datagram, report, datagram_bytes: bytes };
            if let Some(at) = second_copy_arrives {
                self.agenda.schedule(at, (to, Event::Arrival(arrival.clone())));
            }
            self.agenda.schedule(arrives, (to, Event::Arrival(arrival)));
        }
    }

    /// Decides when a datagram arrives, or says why it does not.
    fn launch_datagram(
        &mut self,
        from: Host,
        to: Host,
        bytes: usize,
        is_probe: bool,
    ) -> Result<Flight, &'static str> {
        let uplink_wait = self.cross_uplinks(from, to, Burst::new(1, bytes)).ok_or("uplink full")?;
        if self.network.is_cut(from, to) {
            return Err("cut");
        }
        let wait = self.links.queue_datagram(from, to, bytes, self.now).map_err(|dropped| {
            let why = match dropped {
                Dropped::TooLarge => "datagram too large for its path",
                Dropped::QueueFull => "datagram dropped from a full link",
            };
            self.faults.count(why);
            why
        })?;
        let fate = self.network.fate(&mut self.rng, &mut self.faults);
        if fate.is_lost {
            return Err("weather");
        }
        let distance = self.distance(from, to);
        // Probes leave back to back, and stay in order.
        let most_jitter = if is_probe { 0 } else { distance.as_micros().min(1000) as u64 };
        let jitter = Duration::from_micros(self.rng.u64(..=most_jitter));
        let at = self.now + uplink_wait + wait + distance + self.links.delay(from, to, self.now);
        Ok(Flight {
            arrives: at + fate.detour.unwrap_or(jitter),
            second_copy_arrives: fate.second_copy.map(|detour| at + detour),
        })
    }

    /// Says whether the stream took it. It is sent only after [`Self::wake_stream`].
    fn queue_on_stream(&mut self, from: Host, to: Host, traffic: Traffic, cargo: Cargo) -> bool {
        if self.network.is_cut(from, to) {
            self.lose(from, to, &cargo, "cut");
            return false;
        }
        let stream = self.stream(from, to, traffic);
        if stream.queued_bytes > MAX_QUEUED_BYTES {
            self.faults.count("message dropped from a full stream");
            self.lose(from, to, &cargo, "stream full");
            return false;
        }
        stream.queued_bytes += cargo.bytes();
        stream.queue.push_back(cargo);
        true
    }

    /// Has a stream send what is queued, unless it is sending already.
    fn wake_stream(&mut self, from: Host, to: Host, traffic: Traffic) {
        if self.stream(from, to, traffic).window_ends.is_none() {
            self.send_window(from, to, traffic);
        }
    }

    pub(super) fn window_sent(&mut self, from: Host, to: Host, traffic: Traffic) {
        let now = self.now;
        if self.stream(from, to, traffic).window_ends.take_if(|ends| *ends == now).is_some() {
            self.dispatch_whole_messages(from, to, traffic);
            self.send_window(from, to, traffic);
        }
    }

    fn send_window(&mut self, from: Host, to: Host, traffic: Traffic) {
        let stream = self.stream(from, to, traffic);
        let waiting = stream.queued_bytes - stream.sent_bytes;
        if waiting == 0 {
            return;
        }
        // A cut breaks the stream, and all that is queued is lost with it.
        let window = match self.network.is_cut(from, to) {
            true => None,
            false if self.shape.uplink.is_some() => {
                Some(self.queue_window_on_uplinks(from, to, traffic, waiting))
            }
            false => self.links.queue_window(from, to, waiting, self.now),
        };
        let stream = self.stream(from, to, traffic);
        match window {
            Some(window) => {
                stream.sent_bytes += window.bytes;
                stream.window_ends = Some(window.sent_at);
                self.agenda.schedule(window.sent_at, (from, Event::WindowSent { to, traffic }));
            }
            None => {
                stream.sent_bytes += waiting;
                self.dispatch_whole_messages(from, to, traffic);
            }
        }
    }

    fn dispatch_whole_messages(&mut self, from: Host, to: Host, traffic: Traffic) {
        loop {
            let stream = self.stream(from, to, traffic);
            let Some(cargo) = stream.queue.pop_front_if(|cargo| cargo.bytes() <= stream.sent_bytes) else {
                return;
            };
            stream.queued_bytes -= cargo.bytes();
            stream.sent_bytes -= cargo.bytes();
            self.dispatch(from, to, traffic, cargo);
        }
    }

    /// The last byte of a message has left. A stream that breaks and is dialled again can lose a message or
    /// let others pass it, and the transport promises nothing, so the weather is not kept off streams.
    fn dispatch(&mut self, from: Host, to: Host, traffic: Traffic, cargo: Cargo) {
        if self.network.is_cut(from, to) {
            return self.lose(from, to, &cargo, "cut");
        }
        let fate = self.network.fate(&mut self.rng, &mut self.faults);
        if fate.is_lost && self.rng.bool() {
            return self.lose(from, to, &cargo, "weather");
        }
        let one_way = self.distance(from, to) + self.links.delay(from, to, self.now);
        let retransmission = if fate.is_lost { RETRANSMISSION + 2 * one_way } else { Duration::ZERO };
        let jitter = Duration::from_micros(self.rng.u64(..=one_way.as_micros().min(1000) as u64));
        let earliest = self.now + one_way + jitter + retransmission;
        let stream = self.stream(from, to, traffic);
        stream.last_arrival = stream.last_arrival.max(earliest);
        let at = stream.last_arrival;
        let arrival = Arrival { from, cargo, carrier: Carrier::Stream, report: 0, datagram_bytes: 0 };
        if let Some(detour) = fate.second_copy {
            self.agenda.schedule(at + detour, (to, Event::Arrival(arrival.clone())));
        }
        self.agenda.schedule(at + fate.detour.unwrap_or_default(), (to, Event::Arrival(arrival)));
    }

    fn lose(&self, from: Host, to: Host, cargo: &Cargo, why: &str) {
        trace!(self, "{} -> {} lost ({why}): {}", self.name(from), self.name(to), cargo.kind());
    }

    /// One way, on a healthy link.
    fn distance(&self, from: Host, to: Host) -> Duration {
        match (self.dc(from), self.dc(to)) {
            (a, b) if a == b => Duration::from_micros(150),
            (a, b) => self.shape.round_trips[a + b - 1] / 2,
        }
    }
}
