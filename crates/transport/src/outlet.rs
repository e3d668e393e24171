//! Where packets and frames leave: at once, or when link shaping has held them for long enough.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::time::Duration;

use nix::errno::Errno;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::time::Instant;

use crate::control::{Control, Dropped, Share};
use crate::giant::{is_giant, unless_giant};
use crate::loss::Loss;
use crate::packet::{MAX_PACKET_BYTES, SessionId};
use crate::parcel::Traffic;
use crate::shaping::{Flow, Shape};
use crate::socket::DatagramSocket;
use crate::stream::{RECORD_OVERHEAD_BYTES, Surroundings};

/// A second copy leaves this much later, so that whatever loses the first does not take both.
const SECOND_COPY_AFTER: Duration = Duration::from_millis(1);
/// The most that is held back, for that or by link shaping. Beyond it, it is lost.
const MAX_HELD_BYTES: usize = 256 << 20;
const UDP_HEADER_BYTES: usize = 28;
const TCP_HEADER_BYTES: usize = 52;
const TCP_PAYLOAD_BYTES: usize = 1448;

pub(crate) struct Outlet {
    pub socket: DatagramSocket<Label>,
    pub surroundings: Surroundings,
    /// By destination.
    pub losses: Vec<Loss>,
    /// When the node last dropped what was waiting in its socket. That is no fault of any path.
    pub discarded: Option<Instant>,
    /// By due time, and then in the order in which they came.
    held: BTreeMap<(Instant, u64), Held>,
    held_bytes: usize,
    held_count: u64,
    random: SmallRng,
}

/// The way to an address.
#[derive(Clone, Copy)]
pub(crate) struct Route {
    pub addr: SocketAddr,
    pub shape: Option<Shape>,
    /// As for [`Control::count_sent`].
    pub destination: usize,
}

/// What is counted for a packet when it has been sent.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    destination: usize,
    traffic: Traffic,
    /// The bytes of its messages of other classes, which have been counted already.
    others_bytes: usize,
}

enum Held {
    Packet {
        to: SocketAddr,
        label: Label,
        packet: Vec<u8>,
    },
    /// A giant counts as queued meanwhile, and not as held.
    Frame {
        frame: HeldFrame,
        _share: Option<Share>,
    },
}

/// A frame that link shaping has delayed on its way to a stream.
pub(crate) struct HeldFrame {
    pub session: SessionId,
    pub traffic: Traffic,
    pub parcel: Vec<u8>,
}

impl Route {
    pub fn label(&self, traffic: Traffic, others_bytes: usize) -> Label {
        Label {
            destination: self.destination,
            traffic,
            others_bytes,
        }
    }
}

impl Held {
    fn memory(&self) -> usize {
        match self {
            Self::Packet { packet, .. } => packet.capacity(),
            Self::Frame { frame, .. } => unless_giant(frame.parcel.capacity()),
        }
    }

    fn of_frame(frame: HeldFrame, control: &Control) -> Self {
        let bytes = frame.parcel.capacity();
        let _share = is_giant(bytes).then(|| control.share_of_queues(bytes));
        Self::Frame { frame, _share }
    }
}

impl Outlet {
    pub fn new(socket: DatagramSocket<Label>, surroundings: Surroundings) -> Self {
        let losses = vec![Loss::default(); surroundings.control.destinations()];
        let (held, random) = (BTreeMap::new(), SmallRng::from_os_rng());
        Self {
            socket,
            surroundings,
            losses,
            discarded: None,
            held,
            held_bytes: 0,
            held_count: 0,
            random,
        }
    }

    pub fn control(&self) -> &Control {
        &self.surroundings.control
    }

    /// Sends the datagram that `seal` appends to its first argument, and the second copy if it is asked for one.
    pub fn send_datagram(
        &mut self,
        now: Instant,
        route: Route,
        label: Label,
        seal: impl FnOnce(&mut Vec<u8>, Option<&mut Vec<u8>>),
    ) {
        let doubles = self.losses[route.destination].doubles();
        if route.shape.is_none() && !doubles {
            return self.socket.queue(route.addr, label, |out| seal(out, None));
        }
        let (mut first, mut second) =
            (Vec::with_capacity(MAX_PACKET_BYTES), doubles.then(Vec::new));
        seal(&mut first, second.as_mut());
        self.send_packet(now, route, label, first);
        if let Some(second) = second {
            self.send_packet(
                now + SECOND_COPY_AFTER,
                route,
                Label {
                    others_bytes: 0,
                    ..label
                },
                second,
            );
        }
    }

    /// Sends a packet that carries no message. It counts as gossip.
    pub fn send_signal(&mut self, now: Instant, route: Route, packet: Vec<u8>) {
        self.send_packet(now, route, route.label(Traffic::Gossip, 0), packet);
    }

    fn send_packet(&mut self, leaves: Instant, route: Route, label: Label, packet: Vec<u8>) {
        let due = route.shape.map_or(Some(leaves), |shape| {
            shape.datagram(leaves, &mut self.random)
        });
        self.hold(
            due,
            Held::Packet {
                to: route.addr,
                label,
                packet,
            },
        );
    }

    /// Returns false if the frame is lost instead.
    pub fn delay_frame(
        &mut self,
        now: Instant,
        shape: Shape,
        flow: &mut Flow,
        frame: HeldFrame,
    ) -> bool {
        let due = shape.frame(now, packets_of(&frame.parcel), flow, &mut self.random);
        self.hold(due, Held::of_frame(frame, self.control()))
    }

    /// Holds a frame that no shaping delays any more behind those that it did.
    pub fn hold_frame(&mut self, due: Instant, frame: HeldFrame) -> bool {
        self.hold(Some(due), Held::of_frame(frame, self.control()))
    }

    pub fn count_frame(&self, route: Route, traffic: Traffic, parcel: &[u8]) {
        let packets = packets_of(parcel);
        let bytes = parcel.len() + RECORD_OVERHEAD_BYTES + packets * TCP_HEADER_BYTES;
        self.control()
            .count_sent(route.destination, traffic, bytes, packets);
    }

    fn hold(&mut self, due: Option<Instant>, held: Held) -> bool {
        let Some(due) = due.filter(|_| self.held_bytes < MAX_HELD_BYTES) else {
            self.control().count_dropped(Dropped::Shaped);
            return false;
        };
        self.held_bytes += held.memory();
        self.held_count += 1;
        self.held.insert((due, self.held_count), held);
        true
    }

    pub fn next_due(&self) -> Option<Instant> {
        self.held.keys().next().map(|(due, _)| *due)
    }

    /// Queues the packets that are due, up to the next frame that is, and returns that.
    pub fn release(&mut self, now: Instant) -> Option<HeldFrame> {
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let held = entry.remove();
            self.held_bytes -= held.memory();
            match held {
                Held::Packet { to, label, packet } => {
                    self.socket.queue(to, label, |out| out.extend(packet))
                }
                Held::Frame { frame, .. } => return Some(frame),
            }
        }
        None
    }

    pub fn flush(&mut self) {
        let control = &self.surroundings.control;
        self.socket.flush(
            |Label {
                 destination,
                 traffic,
                 others_bytes,
             },
             sent| match sent {
                Ok(bytes) => control.count_sent(
                    destination,
                    traffic,
                    UDP_HEADER_BYTES + bytes - others_bytes,
                    1,
                ),
                Err(Errno::EAGAIN) => control.count_dropped(Dropped::QueueFull),
                Err(_) => control.count_dropped(Dropped::Unreachable),
            },
        );
    }
}

fn packets_of(parcel: &[u8]) -> usize {
    (parcel.len() + RECORD_OVERHEAD_BYTES).div_ceil(TCP_PAYLOAD_BYTES)
}
