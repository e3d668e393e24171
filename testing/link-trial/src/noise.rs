//! The link on Noise: an IX handshake over UDP, whose keys seal datagrams and a two-way TCP stream.
//!
//! The stream is dialled when it is first used, and with a blocking call, which is good enough to measure.

use std::collections::{BTreeSet, HashMap};
use std::io::{Read, Write};
use std::net::{SocketAddr, TcpListener, TcpStream};
use std::time::Instant;

use snow::{Builder, HandshakeState, StatelessTransportState};

use crate::udp::Udp;
use crate::{Carrier, Link, SILENCE, append, pack, split};

const HELLO: u8 = 0;
const WELCOME: u8 = 1;
const DATA: u8 = 2;
/// Stream records are numbered from here, and datagrams from zero.
const FIRST_RECORD: u64 = 1 << 63;

pub struct Noise {
    udp: Udp,
    listener: TcpListener,
    turns: u64,
    peers: HashMap<SocketAddr, Peer>,
    active: BTreeSet<SocketAddr>,
    with_streams: Vec<SocketAddr>,
    buffer: Vec<u8>,
}

#[derive(Default)]
struct Peer {
    handshake: Option<Box<HandshakeState>>,
    keys: Option<StatelessTransportState>,
    is_responder: bool,
    unanswered_since: Option<Instant>,
    datagrams: Vec<Vec<u8>>,
    datagrams_sent: u64,
    stream: Option<TcpStream>,
    unsealed: Vec<u8>,
    unwritten: Vec<u8>,
    unread: Vec<u8>,
    opened: Vec<u8>,
    records_sent: u64,
    records_read: u64,
}

fn builder() -> Builder<'static> {
    Builder::new("Noise_IX_25519_AESGCM_SHA256".parse().unwrap()).local_private_key(&[7; 32]).unwrap()
}

impl Noise {
    pub fn new(addr: SocketAddr) -> Self {
        let listener = TcpListener::bind(addr).unwrap();
        listener.set_nonblocking(true).unwrap();
        let (peers, active, with_streams) = Default::default();
        Self {
            udp: Udp::bind(addr),
            listener,
            turns: 0,
            peers,
            active,
            with_streams,
            buffer: vec![0; 1 << 16],
        }
    }
}

fn tuned(stream: TcpStream) -> TcpStream {
    stream.set_nonblocking(true).and_then(|()| stream.set_nodelay(true)).unwrap();
    stream
}

impl Link for Noise {
    fn send(&mut self, to: SocketAddr, carrier: Carrier, message: &[u8]) {
        let (now, peer) = (Instant::now(), self.peers.entry(to).or_default());
        let is_new = peer.keys.is_none() && peer.handshake.is_none();
        if is_new || peer.unanswered_since.is_some_and(|since| now - since > SILENCE) {
            let mut handshake = builder().build_initiator().unwrap();
            self.buffer[0] = HELLO;
            let length = handshake.write_message(&[0; 128], &mut self.buffer[1..]).unwrap();
            self.udp.queue(to, &self.buffer[..1 + length]);
            (peer.handshake, peer.unanswered_since) = (Some(handshake.into()), None);
        }
        if !peer.is_responder {
            peer.unanswered_since.get_or_insert(now);
        }
        match carrier {
            Carrier::Datagram => pack(&mut peer.datagrams, message),
            Carrier::Stream => append(&mut peer.unsealed, message),
        }
        self.active.insert(to);
    }

    fn queued(&self, to: SocketAddr) -> usize {
        self.peers.get(&to).map_or(0, |peer| peer.unsealed.len() + peer.unwritten.len())
    }

    fn flush(&mut self) {
        self.active.extend(&self.with_streams);
        for to in std::mem::take(&mut self.active) {
            let peer = self.peers.get_mut(&to).unwrap();
            let Some(keys) = &peer.keys else { continue };
            for datagram in peer.datagrams.drain(..) {
                peer.datagrams_sent += 1;
                self.buffer[0] = DATA;
                self.buffer[1..9].copy_from_slice(&peer.datagrams_sent.to_le_bytes());
                let length =
                    keys.write_message(peer.datagrams_sent, &datagram, &mut self.buffer[9..]).unwrap();
                self.udp.queue(to, &self.buffer[..9 + length]);
            }
            for record in std::mem::take(&mut peer.unsealed).chunks(60_000) {
                let length =
                    keys.write_message(FIRST_RECORD + peer.records_sent, record, &mut self.buffer).unwrap();
                append(&mut peer.unwritten, &self.buffer[..length]);
                peer.records_sent += 1;
            }
            if !peer.unwritten.is_empty() {
                let stream = peer.stream.get_or_insert_with(|| {
                    self.with_streams.push(to);
                    tuned(TcpStream::connect(to).unwrap())
                });
                let written = stream.write(&peer.unwritten).unwrap_or(0);
                peer.unwritten.drain(..written);
            }
        }
        self.udp.flush();
    }

    fn receive(&mut self, each: &mut dyn FnMut(SocketAddr, Carrier, &[u8])) {
        for (from, packet) in self.udp.receive() {
            let peer = self.peers.entry(from).or_default();
            match packet[0] {
                HELLO => {
                    let mut handshake = builder().build_responder().unwrap();
                    handshake.read_message(&packet[1..], &mut self.buffer).unwrap();
                    self.buffer[0] = WELCOME;
                    let length = handshake.write_message(&[0; 128], &mut self.buffer[1..]).unwrap();
                    self.udp.queue(from, &self.buffer[..1 + length]);
                    (peer.keys, peer.is_responder) = (handshake.into_stateless_transport_mode().ok(), true);
                }
                WELCOME => {
                    let Some(mut handshake) = peer.handshake.take() else { continue };
                    _ = handshake.read_message(&packet[1..], &mut self.buffer);
                    (peer.keys, peer.unanswered_since) =
                        (handshake.into_stateless_transport_mode().ok(), None);
                    self.active.insert(from);
                }
                _ => {
                    let number = u64::from_le_bytes(packet[1..9].try_into().unwrap());
                    if let Some(Ok(length)) = peer
                        .keys
                        .as_ref()
                        .map(|keys| keys.read_message(number, &packet[9..], &mut self.buffer))
                    {
                        peer.unanswered_since = None;
                        split(&self.buffer[..length], |message| each(from, Carrier::Datagram, message));
                    }
                }
            }
        }
        // A real node is told by epoll. Each end of a stream has only one peer in these trials.
        self.turns += 1;
        if self.turns.is_multiple_of(20)
            && let Ok((stream, _)) = self.listener.accept()
            && let Some((from, peer)) = self.peers.iter_mut().next()
        {
            peer.stream = Some(tuned(stream));
            self.with_streams.push(*from);
        }
        for from in &self.with_streams {
            let peer = self.peers.get_mut(from).unwrap();
            _ = peer.stream.as_mut().unwrap().read_to_end(&mut peer.unread);
            let whole = split(&peer.unread, |record| {
                let keys = peer.keys.as_ref().unwrap();
                let length =
                    keys.read_message(FIRST_RECORD + peer.records_read, record, &mut self.buffer).unwrap();
                peer.opened.extend(&self.buffer[..length]);
                (peer.records_read, peer.unanswered_since) = (peer.records_read + 1, None);
            });
            peer.unread.drain(..whole);
            let whole = split(&peer.opened, |message| each(*from, Carrier::Stream, message));
            peer.opened.drain(..whole);
        }
    }

    fn packets(&self) -> u64 {
        self.udp.packets
    }
}
