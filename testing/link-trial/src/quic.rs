//! The link on QUIC: one connection to each peer, with its datagrams and one stream each way.
//!
//! The flavours are `quic-cubic`, `quic-bbr`, and `quic-patient`, which is BBR and leaves a cut to QUIC's own timers.

use std::collections::{BTreeSet, HashMap};
use std::net::SocketAddr;
use std::sync::Arc;
use std::time::Instant;

use bytes::Bytes;
use quinn_proto::crypto::rustls::{QuicClientConfig, QuicServerConfig};
use quinn_proto::*;
use rustls::pki_types::PrivateKeyDer;

use crate::udp::Udp;
use crate::{Carrier, Link, SILENCE, append, pack, split};

pub struct Quic {
    udp: Udp,
    endpoint: Endpoint,
    client: ClientConfig,
    redials: bool,
    peers: HashMap<ConnectionHandle, Peer>,
    handles: HashMap<SocketAddr, ConnectionHandle>,
    active: BTreeSet<ConnectionHandle>,
    timers: BTreeSet<(Instant, ConnectionHandle)>,
    buffer: Vec<u8>,
}

struct Peer {
    connection: Connection,
    timer: Option<Instant>,
    unanswered_since: Option<Instant>,
    datagrams: Vec<Vec<u8>>,
    unwritten: Vec<u8>,
    unread: Vec<u8>,
    writing: Option<StreamId>,
    reading: Option<StreamId>,
}

impl Quic {
    /// Every process has the same key, and both ends check the other's certificate.
    pub fn new(addr: SocketAddr, flavour: &str) -> Self {
        let pkcs8 =
            [&b"\x30\x2e\x02\x01\x00\x30\x05\x06\x03\x2b\x65\x70\x04\x22\x04\x20"[..], &[7; 32]].concat();
        let key = rcgen::KeyPair::try_from(&pkcs8[..]).unwrap();
        let certificate =
            rcgen::CertificateParams::new(["node".to_owned()]).unwrap().self_signed(&key).unwrap();
        let (chain, key) = (vec![certificate.der().clone()], PrivateKeyDer::Pkcs8(pkcs8.into()));
        let mut roots = rustls::RootCertStore::empty();
        roots.add(chain[0].clone()).unwrap();
        let provider = Arc::new(rustls::crypto::CryptoProvider {
            kx_groups: vec![rustls::crypto::aws_lc_rs::kx_group::X25519],
            ..rustls::crypto::aws_lc_rs::default_provider()
        });
        let verifier = rustls::server::WebPkiClientVerifier::builder_with_provider(
            roots.clone().into(),
            provider.clone(),
        );
        let mut server = rustls::ServerConfig::builder_with_provider(provider.clone())
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_client_cert_verifier(verifier.build().unwrap())
            .with_single_cert(chain.clone(), key.clone_key())
            .unwrap();
        server.send_tls13_tickets = 0;
        let client = rustls::ClientConfig::builder_with_provider(provider)
            .with_protocol_versions(&[&rustls::version::TLS13])
            .unwrap()
            .with_root_certificates(roots)
            .with_client_auth_cert(chain, key)
            .unwrap();

        let mut transport = TransportConfig::default();
        transport.max_idle_timeout(None).max_concurrent_bidi_streams(0_u8.into());
        transport.max_concurrent_uni_streams(7_u8.into()).stream_receive_window((8_u32 << 20).into());
        // As few acknowledgements as QUIC allows.
        let mut acks = AckFrequencyConfig::default();
        acks.ack_eliciting_threshold(10_u8.into());
        transport.ack_frequency_config(Some(acks));
        if flavour != "quic-cubic" {
            transport.congestion_controller_factory(Arc::new(congestion::BbrConfig::default()));
        }
        let transport = Arc::new(transport);
        let mut server = ServerConfig::with_crypto(Arc::new(QuicServerConfig::try_from(server).unwrap()));
        let mut client = ClientConfig::new(Arc::new(QuicClientConfig::try_from(client).unwrap()));
        server.transport_config(transport.clone());
        client.transport_config(transport);
        Self {
            udp: Udp::bind(addr),
            endpoint: Endpoint::new(Arc::default(), Some(server.into()), true, None),
            client,
            redials: flavour != "quic-patient",
            peers: HashMap::new(),
            handles: HashMap::new(),
            active: BTreeSet::new(),
            timers: BTreeSet::new(),
            buffer: Vec::new(),
        }
    }

    fn add(&mut self, (handle, connection): (ConnectionHandle, Connection)) {
        if let Some(old) = self.handles.insert(connection.remote_address(), handle) {
            self.peers.remove(&old);
        }
        let (datagrams, unwritten, unread) = Default::default();
        let (timer, unanswered_since, writing, reading) = Default::default();
        self.peers.insert(
            handle,
            Peer { connection, timer, unanswered_since, datagrams, unwritten, unread, writing, reading },
        );
        self.active.insert(handle);
    }
}

impl Link for Quic {
    fn send(&mut self, to: SocketAddr, carrier: Carrier, message: &[u8]) {
        let now = Instant::now();
        let is_silent =
            |peer: &Peer| self.redials && peer.unanswered_since.is_some_and(|since| now - since > SILENCE);
        if self.handles.get(&to).is_none_or(|handle| is_silent(&self.peers[handle])) {
            let made = self.endpoint.connect(now, self.client.clone(), to, "node").unwrap();
            self.add(made);
        }
        let handle = self.handles[&to];
        let peer = self.peers.get_mut(&handle).unwrap();
        if peer.connection.side().is_client() {
            peer.unanswered_since.get_or_insert(now);
        }
        match carrier {
            Carrier::Datagram => pack(&mut peer.datagrams, message),
            Carrier::Stream => append(&mut peer.unwritten, message),
        }
        self.active.insert(handle);
    }

    fn queued(&self, to: SocketAddr) -> usize {
        self.handles.get(&to).map_or(0, |handle| self.peers[handle].unwritten.len())
    }

    fn flush(&mut self) {
        let now = Instant::now();
        while let Some(&(_, handle)) = self.timers.first().filter(|(due, _)| *due <= now) {
            self.timers.pop_first();
            self.peers.get_mut(&handle).into_iter().for_each(|peer| peer.connection.handle_timeout(now));
            self.active.insert(handle);
        }
        for handle in std::mem::take(&mut self.active) {
            let Some(peer) = self.peers.get_mut(&handle) else { continue };
            let connection = &mut peer.connection;
            if !connection.is_handshaking() {
                for datagram in peer.datagrams.drain(..) {
                    _ = connection.datagrams().send(Bytes::from(datagram), true);
                }
                if !peer.unwritten.is_empty() {
                    peer.writing = peer.writing.or_else(|| connection.streams().open(Dir::Uni));
                    let written =
                        peer.writing.and_then(|id| connection.send_stream(id).write(&peer.unwritten).ok());
                    peer.unwritten.drain(..written.unwrap_or(0));
                }
            }
            while let Some(event) = connection.poll_endpoint_events() {
                self.endpoint
                    .handle_event(handle, event)
                    .into_iter()
                    .for_each(|it| connection.handle_event(it));
            }
            self.buffer.clear();
            while let Some(transmit) = connection.poll_transmit(now, 1, &mut self.buffer) {
                self.udp.queue(transmit.destination, &self.buffer[..transmit.size]);
                self.buffer.clear();
            }
            peer.timer.take().inspect(|due| _ = self.timers.remove(&(*due, handle)));
            peer.timer = connection.poll_timeout().inspect(|due| _ = self.timers.insert((*due, handle)));
        }
        self.udp.flush();
    }

    fn receive(&mut self, each: &mut dyn FnMut(SocketAddr, Carrier, &[u8])) {
        let now = Instant::now();
        for (from, packet) in self.udp.receive() {
            self.buffer.clear();
            match self.endpoint.handle(now, from, None, None, Bytes::from(packet).into(), &mut self.buffer) {
                Some(DatagramEvent::NewConnection(incoming)) => self
                    .endpoint
                    .accept(incoming, now, &mut self.buffer, None)
                    .into_iter()
                    .for_each(|it| self.add(it)),
                Some(DatagramEvent::ConnectionEvent(handle, event)) => {
                    let Some(peer) = self.peers.get_mut(&handle) else { continue };
                    let connection = &mut peer.connection;
                    connection.handle_event(event);
                    peer.unanswered_since = None;
                    self.active.insert(handle);
                    while connection.poll().is_some() {}
                    while let Some(datagram) = connection.datagrams().recv() {
                        split(&datagram, |message| each(from, Carrier::Datagram, message));
                    }
                    peer.reading = peer.reading.or_else(|| connection.streams().accept(Dir::Uni));
                    if let Some(id) = peer.reading {
                        let mut stream = connection.recv_stream(id);
                        let mut chunks = stream.read(true).unwrap();
                        while let Ok(Some(chunk)) = chunks.next(usize::MAX) {
                            peer.unread.extend(chunk.bytes);
                        }
                        _ = chunks.finalize();
                        let whole = split(&peer.unread, |message| each(from, Carrier::Stream, message));
                        peer.unread.drain(..whole);
                    }
                }
                Some(DatagramEvent::Response(_)) | None => {}
            }
        }
    }

    fn packets(&self) -> u64 {
        self.udp.packets
    }
}
