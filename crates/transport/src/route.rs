//! The way to one peer: its address, its keys and its streams.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use cartwheel_mtu::Path;
use foldhash::HashMap;
use nix::errno::Errno;
use tokio::time::Instant;

use crate::control::{Control, Dropped};
use crate::datagram::{MAX_DATAGRAM_BYTES, SEAL_BYTES, Sealer};
use crate::dial::{Dial, Outgoing};
use crate::keys::{ANYONE, Root, TAG_BYTES};
use crate::parcel::{CLASSES, Card, Traffic};
use crate::shaping::{Flow, Link, Shape};
use crate::socket::DatagramSocket;

/// A stream that has carried nothing for this long is closed.
pub(crate) const IDLE_AFTER: Duration = Duration::from_secs(120);
const UDP_HEADER_BYTES: usize = 28;
const TCP_HEADER_BYTES: usize = 52;
const TCP_PAYLOAD_BYTES: usize = 1448;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Hash)]
pub enum To {
    Member(u64),
    /// Whichever node of the cluster listens there.
    Seed(SocketAddr),
}

/// A parcel that is ready to go.
pub(crate) enum Packed {
    Datagram {
        sealed: Vec<u8>,
        may_be_padded: bool,
    },
    /// With room in front for its length.
    Frame(Vec<u8>),
}

impl Packed {
    pub fn memory(&self) -> usize {
        let (Self::Datagram { sealed: bytes, .. } | Self::Frame(bytes)) = self;
        bytes.capacity()
    }
}

/// What all routes share.
pub(crate) struct Origin {
    pub me: u64,
    pub ip: IpAddr,
    pub root: Root,
    pub socket: DatagramSocket<Label>,
    pub control: Control,
    /// What paths count time from.
    pub started: Instant,
}

/// What is noted of a datagram when it has been sent.
#[derive(Clone, Copy)]
pub(crate) struct Label {
    to: To,
    destination: usize,
    traffic: Traffic,
    may_be_padded: bool,
}

impl Origin {
    pub fn flush(&mut self, now: Instant, routes: &mut HashMap<To, Route>) {
        self.socket.flush(|label, sent| match sent {
            Ok(bytes) => {
                self.control.count_sent(label.destination, label.traffic, bytes + UDP_HEADER_BYTES, 1);
                // The path has to carry the padding too, which was not known of until now.
                if label.may_be_padded
                    && bytes == MAX_DATAGRAM_BYTES
                    && let Some(route) = routes.get_mut(&label.to)
                {
                    route.path.sent(now - self.started, bytes);
                }
            }
            Err(Errno::EAGAIN) => self.control.count_dropped(Dropped::QueueFull),
            Err(_) => self.control.count_dropped(Dropped::Unreachable),
        });
    }
}

pub(crate) struct Route {
    pub card: Card,
    pub shape: Option<Shape>,
    pub lanes: [Lane; CLASSES.len()],
    /// Whether a lane holds messages that have not been dispatched.
    pub is_loaded: bool,
    pub path: Path,
    pub to: To,
    receiver: u64,
    /// As for [`Control::count_sent`].
    pub destination: usize,
    sealer: Option<Box<Sealer>>,
}

/// One class of traffic on a route.
#[derive(Default)]
pub(crate) struct Lane {
    /// The parcels being filled; empty until they have a message.
    pub datagram: Vec<u8>,
    pub frame: Vec<u8>,
    pub flow: Option<Flow>,
    stream: Option<(Outgoing, Instant)>,
}

impl Lane {
    /// Whether its stream takes a message that is too large for its path's datagrams.
    pub fn admits(&mut self) -> bool {
        self.stream.as_mut().is_none_or(|(stream, _)| stream.admits())
    }
}

impl Route {
    pub fn new(to: To, card: Card, links: &[Link], control: &Control) -> Self {
        Self {
            shape: Shape::find(links, &card.name, &card.dc),
            lanes: Default::default(),
            is_loaded: false,
            path: Path::default(),
            to,
            receiver: if let To::Member(id) = to { id } else { ANYONE },
            destination: control.destination(&card.dc),
            sealer: None,
            card,
        }
    }

    /// The largest parcel that may go by datagram.
    pub fn datagram_room(&self) -> usize {
        self.path.limit().saturating_sub(SEAL_BYTES)
    }

    pub fn label(&self, traffic: Traffic, may_be_padded: bool) -> Label {
        Label { to: self.to, destination: self.destination, traffic, may_be_padded }
    }

    pub fn sealer(&mut self, root: &Root, me: u64) -> &mut Sealer {
        self.sealer.take_if(|sealer| sealer.is_spent());
        self.sealer.get_or_insert_with(|| Box::new(Sealer::new(root, me, self.receiver)))
    }

    pub fn transmit(&mut self, now: Instant, traffic: Traffic, packed: Packed, origin: &mut Origin) {
        match packed {
            Packed::Datagram { sealed, may_be_padded } => {
                origin.socket.queue(
                    self.card.addr,
                    may_be_padded,
                    self.label(traffic, may_be_padded),
                    |out| out.extend(sealed),
                );
            }
            Packed::Frame(frame) => {
                let lane = &mut self.lanes[traffic as usize];
                let (stream, last_used) = lane.stream.get_or_insert_with(|| {
                    let (from, to, control) = (origin.ip, self.card.addr, origin.control.clone());
                    let dial =
                        Dial { from, to, root: origin.root, me: origin.me, receiver: self.receiver, control };
                    (Outgoing::start(dial), now)
                });
                *last_used = now;

                // Perhaps the path has grown longer than the stream was prepared to wait.
                if stream.take_timeout() {
                    self.path.distrust(now - origin.started);
                }
                let packets = packets_of(&frame);
                let bytes = frame.len() + TAG_BYTES + packets * TCP_HEADER_BYTES;
                match stream.push(frame, self.path.round_trip()) {
                    Ok(()) => origin.control.count_sent(self.destination, traffic, bytes, packets),
                    Err(reason) => origin.control.count_dropped(reason),
                }
            }
        }
    }

    pub fn forget_salt(&mut self) {
        self.sealer = None;
    }

    /// Makes what is sent from now on use the origin's new secret.
    pub fn forget_keys(&mut self) {
        self.sealer = None;
        self.lanes.iter_mut().for_each(|lane| lane.stream = None);
    }

    pub fn close_idle_streams(&mut self, now: Instant) {
        for lane in &mut self.lanes {
            if lane.stream.take_if(|(_, last_used)| now - *last_used > IDLE_AFTER).is_some() {
                lane.flow = None;
            }
        }
    }
}

pub(crate) fn packets_of(frame: &[u8]) -> usize {
    (frame.len() + TAG_BYTES).div_ceil(TCP_PAYLOAD_BYTES)
}
