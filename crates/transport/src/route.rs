//! The way to one peer: its address, its keys and its streams.

use std::net::{IpAddr, SocketAddr};
use std::time::Duration;

use nix::errno::Errno;
use tokio::time::Instant;

use crate::control::{Control, Dropped};
use crate::datagram::Sealer;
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
    /// Sealed already.
    Datagram(Vec<u8>),
    /// With room in front for its length.
    Frame(Vec<u8>),
}

impl Packed {
    pub fn memory(&self) -> usize {
        let (Self::Datagram(bytes) | Self::Frame(bytes)) = self;
        bytes.capacity()
    }
}

/// What all routes share.
pub(crate) struct Origin {
    pub me: u64,
    pub ip: IpAddr,
    pub root: Root,
    /// Its datagrams are labelled for [`Control::count_sent`].
    pub socket: DatagramSocket<(usize, Traffic)>,
    pub control: Control,
}

impl Origin {
    pub fn flush(&mut self) {
        self.socket.flush(|(destination, traffic), sent| match sent {
            Ok(bytes) => self.control.count_sent(destination, traffic, bytes + UDP_HEADER_BYTES, 1),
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

impl Route {
    pub fn new(to: To, card: Card, links: &[Link], control: &Control) -> Self {
        Self {
            shape: Shape::find(links, &card.name, &card.dc),
            lanes: Default::default(),
            is_loaded: false,
            receiver: if let To::Member(id) = to { id } else { ANYONE },
            destination: control.destination(&card.dc),
            sealer: None,
            card,
        }
    }

    pub fn sealer(&mut self, root: &Root, me: u64) -> &mut Sealer {
        self.sealer.take_if(|sealer| sealer.is_spent());
        self.sealer.get_or_insert_with(|| Box::new(Sealer::new(root, me, self.receiver)))
    }

    pub fn transmit(&mut self, now: Instant, traffic: Traffic, packed: Packed, origin: &mut Origin) {
        match packed {
            Packed::Datagram(sealed) => {
                origin.socket.queue(self.card.addr, (self.destination, traffic), |out| out.extend(sealed));
            }
            Packed::Frame(frame) => {
                let (stream, last_used) = self.lanes[traffic as usize].stream.get_or_insert_with(|| {
                    let (from, to, control) = (origin.ip, self.card.addr, origin.control.clone());
                    let dial =
                        Dial { from, to, root: origin.root, me: origin.me, receiver: self.receiver, control };
                    (Outgoing::start(dial), now)
                });
                *last_used = now;
                let packets = packets_of(&frame);
                let bytes = frame.len() + TAG_BYTES + packets * TCP_HEADER_BYTES;
                match stream.push(frame) {
                    Ok(()) => origin.control.count_sent(self.destination, traffic, bytes, packets),
                    Err(reason) => origin.control.count_dropped(reason),
                }
            }
        }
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
