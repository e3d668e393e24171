//! The way from one node to another, as `cartwheel-transport` has it.
//!
//! A small message is a datagram, which travels alone. Large ones and all background work go on streams, one
//! for each peer and kind of traffic, where each waits for those before it. Packing several messages into one
//! datagram, and dialling, are modelled only in a cluster with an [`Uplink`](super::Uplink): see `packing`.
//!
//! Not modelled: the handshake of a link, its knocks, and the lost datagrams by which it finds a path's MTU. The
//! transport's own tests cover those.

mod packing;

use std::collections::VecDeque;
use std::time::Duration;

use cartwheel_protocol::{Time, Traffic};

pub(super) use self::packing::Outbox;
use super::uplinks::Burst;
use super::{Cluster, Event, Host, Packet};
use crate::millis;

/// What sealing and framing add to a message.
const ENVELOPE_BYTES: usize = 48;
const LARGEST_DATAGRAM_BYTES: usize = 1400;
/// A stream with this much waiting drops further messages.
const MAX_QUEUED_BYTES: usize = 32 << 20;
/// TCP sends a lost packet again after this and a round trip.
const RETRANSMISSION: Duration = millis(200);

/// What is on its way to a host.
#[derive(Clone)]
pub(super) struct Arrival {
    pub packet: Packet,
    pub carrier: Carrier,
}

/// How a message travels.
#[derive(Clone, Copy, PartialEq, Eq)]
pub(super) enum Carrier {
    Datagram,
    Stream,
}

impl Arrival {
    /// A message that a script delivers.
    pub fn by_hand(packet: Packet) -> Self {
        Self {
            packet,
            carrier: Carrier::Stream,
        }
    }
}

fn wire_bytes(packet: &Packet) -> usize {
    ENVELOPE_BYTES + packet.bytes.len()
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
    streams: Vec<Stream>,
}

struct Stream {
    traffic: Traffic,
    queue: VecDeque<Packet>,
    /// Of those in the queue.
    queued_bytes: usize,
    sent_bytes: usize,
    /// When the window that is under way will have been sent. Any other [`Event::WindowSent`] is stale.
    window_ends: Option<Time>,
    last_arrival: Time,
    /// These two matter only with an uplink.
    is_dialled: bool,
    losses_in_a_row: u32,
}

fn may_be_datagram(traffic: Traffic) -> bool {
    matches!(traffic, Traffic::Gossip | Traffic::Request)
}

impl Cluster {
    /// The largest datagram that one machine would send to another now.
    fn datagram_limit(&self, from: Host, to: Host) -> usize {
        self.links
            .largest_datagram(from, to)
            .unwrap_or(usize::MAX)
            .min(LARGEST_DATAGRAM_BYTES)
    }

    pub(super) fn transmit(&mut self, packet: Packet) {
        let Packet {
            from, to, traffic, ..
        } = packet;
        if self.shape.uplink.is_some() {
            return self.machines[from].outbox.push(packet);
        }
        let bytes = wire_bytes(&packet);
        if may_be_datagram(traffic) && bytes <= self.datagram_limit(from, to) {
            self.send_datagram(from, to, bytes, [packet]);
            return;
        }
        let is_diverted = may_be_datagram(traffic) && bytes <= LARGEST_DATAGRAM_BYTES;
        self.faults.add(
            "message too large for its path's datagrams",
            is_diverted.into(),
        );
        if self.queue_on_stream(packet) {
            self.wake_stream(from, to, traffic);
        }
    }

    /// The process has stopped: what it had queued is lost, and so is what others had queued for it.
    pub(super) fn break_streams(&mut self, host: Host) {
        self.machines[host].routes.clear();
        self.machines[host].outbox = Outbox::default();
        for route in self
            .machines
            .iter_mut()
            .filter_map(|machine| machine.routes.get_mut(host))
        {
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
        let index = streams
            .iter()
            .position(|stream| stream.traffic == traffic)
            .unwrap_or_else(|| {
                streams.reserve_exact(1);
                streams.push(Stream {
                    traffic,
                    queue: VecDeque::new(),
                    queued_bytes: 0,
                    sent_bytes: 0,
                    window_ends: None,
                    last_arrival: Time::default(),
                    is_dialled: false,
                    losses_in_a_row: 0,
                });
                streams.len() - 1
            });
        &mut streams[index]
    }

    /// One datagram of `bytes`. All its contents arrive together, or are lost together.
    fn send_datagram(
        &mut self,
        from: Host,
        to: Host,
        bytes: usize,
        contents: impl IntoIterator<Item = Packet>,
    ) {
        let flight = self.launch_datagram(from, to, bytes);
        for packet in contents {
            let Flight {
                arrives,
                second_copy_arrives,
            } = match flight {
                Ok(flight) => flight,
                Err(why) => {
                    self.lose(from, to, &packet, why);
                    continue;
                }
            };
            let arrival = Arrival {
                packet,
                carrier: Carrier::Datagram,
            };
            if let Some(at) = second_copy_arrives {
                self.agenda
                    .schedule(at, (to, Event::Arrival(arrival.clone())));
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
    ) -> Result<Flight, &'static str> {
        let uplink_wait = self
            .cross_uplinks(from, to, Burst::new(1, bytes))
            .ok_or("uplink full")?;
        if self.network.is_cut(from, to) {
            return Err("cut");
        }
        let Some(wait) = self.links.queue_datagram(from, to, bytes, self.now) else {
            let why = "datagram dropped from a full link";
            self.faults.count(why);
            return Err(why);
        };
        let fate = self.network.fate(&mut self.rng, &mut self.faults);
        if fate.is_lost {
            return Err("weather");
        }
        let distance = self.distance(from, to);
        let jitter = Duration::from_micros(self.rng.u64(..=distance.as_micros().min(1000) as u64));
        let at = self.now + uplink_wait + wait + distance + self.links.delay(from, to, self.now);
        Ok(Flight {
            arrives: at + fate.detour.unwrap_or(jitter),
            second_copy_arrives: fate.second_copy.map(|detour| at + detour),
        })
    }

    /// Says whether the stream took it. It is sent only after [`Self::wake_stream`].
    fn queue_on_stream(&mut self, packet: Packet) -> bool {
        let Packet {
            from, to, traffic, ..
        } = packet;
        if self.network.is_cut(from, to) {
            self.lose(from, to, &packet, "cut");
            return false;
        }
        let stream = self.stream(from, to, traffic);
        if stream.queued_bytes > MAX_QUEUED_BYTES {
            self.faults.count("message dropped from a full stream");
            self.lose(from, to, &packet, "stream full");
            return false;
        }
        stream.queued_bytes += wire_bytes(&packet);
        stream.queue.push_back(packet);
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
        if self
            .stream(from, to, traffic)
            .window_ends
            .take_if(|ends| *ends == now)
            .is_some()
        {
            self.dispatch_whole_messages(from, to, traffic);
            self.send_window(from, to, traffic);
        }
    }

    fn send_window(&mut self, from: Host, to: Host, traffic: Traffic) {
        let stream = self.stream(from, to, traffic);
        let waiting = stream.queued_bytes - stream.sent_bytes;
        if waiting == 0 {
            return stream.queue.shrink_to_fit();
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
                self.agenda
                    .schedule(window.sent_at, (from, Event::WindowSent { to, traffic }));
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
            let Some(packet) = stream
                .queue
                .pop_front_if(|packet| wire_bytes(packet) <= stream.sent_bytes)
            else {
                return;
            };
            stream.queued_bytes -= wire_bytes(&packet);
            stream.sent_bytes -= wire_bytes(&packet);
            self.dispatch(from, to, traffic, packet);
        }
    }

    /// The last byte of a message has left. A stream that breaks and is dialled again can lose a message or
    /// let others pass it, and the protocols are not yet told of that, so the weather is not kept off streams.
    fn dispatch(&mut self, from: Host, to: Host, traffic: Traffic, packet: Packet) {
        if self.network.is_cut(from, to) {
            return self.lose(from, to, &packet, "cut");
        }
        let fate = self.network.fate(&mut self.rng, &mut self.faults);
        if fate.is_lost && self.rng.bool() {
            return self.lose(from, to, &packet, "weather");
        }
        let one_way = self.distance(from, to) + self.links.delay(from, to, self.now);
        let retransmission = if fate.is_lost {
            RETRANSMISSION + 2 * one_way
        } else {
            Duration::ZERO
        };
        let jitter = Duration::from_micros(self.rng.u64(..=one_way.as_micros().min(1000) as u64));
        let earliest = self.now + one_way + jitter + retransmission;
        let stream = self.stream(from, to, traffic);
        stream.last_arrival = stream.last_arrival.max(earliest);
        let at = stream.last_arrival;
        let arrival = Arrival {
            packet,
            carrier: Carrier::Stream,
        };
        if let Some(detour) = fate.second_copy {
            self.agenda
                .schedule(at + detour, (to, Event::Arrival(arrival.clone())));
        }
        self.agenda.schedule(
            at + fate.detour.unwrap_or_default(),
            (to, Event::Arrival(arrival)),
        );
    }

    fn lose(&self, from: Host, to: Host, packet: &Packet, why: &str) {
        trace!(
            self,
            "{} -> {} lost ({why}): {}",
            self.name(from),
            self.name(to),
            packet.kind
        );
    }

    /// One way, on a healthy link.
    fn distance(&self, from: Host, to: Host) -> Duration {
        match (self.dc(from), self.dc(to)) {
            (a, b) if a == b => Duration::from_micros(150),
            (a, b) => self.shape.round_trips[(a + b - 1) % 3] / 2,
        }
    }
}
