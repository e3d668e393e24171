//! The transport as the node's loop sees it: send, flush, receive.

use std::collections::BTreeMap;
use std::net::SocketAddr;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, mem};

use cartwheel_mtu::{Carrier, Probe};
use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::accept::{self, Arrival};
use crate::control::{Control, Dropped};
use crate::datagram::{MAX_DATAGRAM_BYTES, MAX_PARCEL_BYTES, Openers, SEAL_BYTES, uncouple};
use crate::handshake::LENGTH_BYTES;
use crate::keys::{NOT_OURS, Root};
use crate::loss::Loss;
use crate::parcel::{self, CLASSES, Card, MAX_LENGTH_BYTES, MAX_MESSAGE_BYTES, Parcel, Traffic};
use crate::route::{IDLE_AFTER, Origin, Packed, Route, To, packets_of};
use crate::shaping::{Link, Shape};
use crate::socket::{DatagramSocket, Sockets};

/// A frame takes no further message once it is this large.
const FULL_FRAME_BYTES: usize = 32 << 10;
/// A second copy leaves this much later, so that whatever loses the first does not take both.
const SECOND_COPY_AFTER: Duration = Duration::from_millis(1);
/// The most that is held back, for that or by link shaping. Beyond it, it is dropped.
const MAX_HELD_BYTES: usize = 256 << 20;
/// Seeds move. Beyond this many addresses all are forgotten, and those in use come back.
const MAX_SEED_ROUTES: usize = 1024;
/// The most frames that one call of [`Peers::poll_receive`] takes.
const FRAMES_PER_POLL: usize = 16;
/// A peer that answers no datagram is probed by stream. Nearly always it is down, and so are hundreds of others,
/// so a node makes only one such probe in this time, after a burst of so many.
const STREAM_PROBE_INTERVAL: Duration = Duration::from_millis(500);
const STREAM_PROBE_BURST: u32 = 32;

pub struct Settings {
    pub cluster_id: String,
    /// As for [`Control::set_secrets`].
    pub secrets: Vec<[u8; 32]>,
    pub datacenters: Vec<String>,
    pub me: u64,
    pub card: Card,
}

pub struct Peers {
    card: Card,
    routes: HashMap<To, Route>,
    /// The routes that have been given messages since the last flush.
    loaded: Vec<To>,
    outlet: Outlet,
    openers: Openers,
    arrivals: mpsc::Receiver<Arrival>,
    roots: watch::Receiver<Vec<Root>>,
    links: watch::Receiver<Vec<Link>>,
    next_sweep: Instant,
}

/// A probe, and who sent it from where.
struct ArrivedProbe {
    sender: u64,
    addr: SocketAddr,
    probe: Probe,
    carrier: Carrier,
}

/// Where full parcels go: out at once, or through link shaping.
struct Outlet {
    origin: Origin,
    /// By destination.
    losses: Vec<Loss>,
    /// By due time, and then in the order in which they came.
    held: BTreeMap<(Instant, u64), (To, Traffic, Packed)>,
    held_bytes: usize,
    held_count: u64,
    random: SmallRng,
    /// When the stream probes so far will have been paid for.
    stream_probes_paid: Instant,
}

impl Peers {
    /// Must be called within a tokio runtime, which then runs the streams.
    pub fn start(sockets: Sockets, settings: Settings) -> io::Result<Self> {
        let Settings { cluster_id, secrets, datacenters, me, card } = settings;
        let control = Control::new(&cluster_id, &secrets, &datacenters);
        let (roots, links) = (control.roots(), control.watch_links());
        let (ip, accepted) = (sockets.addr().ip(), roots.borrow().clone());
        let arrivals = accept::start(TcpListener::from_std(sockets.tcp)?, me, control.clone());
        let started = Instant::now();
        let origin =
            Origin { me, ip, root: accepted[0], socket: DatagramSocket::new(sockets.udp)?, control, started };
        let losses = vec![Loss::default(); datacenters.len() + 1];
        let random = SmallRng::from_os_rng();
        Ok(Self {
            card,
            routes: HashMap::default(),
            loaded: Vec::new(),
            outlet: Outlet {
                origin,
                losses,
                held: BTreeMap::new(),
                held_bytes: 0,
                held_count: 0,
                random,
                stream_probes_paid: started,
            },
            openers: Openers::new(me, accepted),
            arrivals,
            roots,
            links,
            next_sweep: Instant::now() + IDLE_AFTER,
        })
    }

    pub fn control(&self) -> &Control {
        &self.outlet.origin.control
    }

    /// Says where a member is.
    pub fn introduce(&mut self, id: u64, card: Card<&str>) {
        let to = To::Member(id);
        if !self.routes.get(&to).is_some_and(|route| route.card.is(&card)) {
            // A seed at this address is this member, and gets its shaping when it is next used.
            self.routes.remove(&To::Seed(card.addr));
            let route = Route::new(to, card.to_owned(), &self.links.borrow(), self.control());
            self.routes.insert(to, route);
        }
    }

    /// Adds a message to the parcel for its peer. Nothing is sure to leave before [`Self::flush`].
    pub fn send(&mut self, to: To, traffic: Traffic, message: &[u8]) {
        if message.len() > MAX_MESSAGE_BYTES {
            return self.control().count_dropped(Dropped::TooLarge);
        }
        if let To::Seed(addr) = to
            && !self.routes.contains_key(&to)
        {
            let member = self.routes.values().map(|route| &route.card).find(|card| card.addr == addr);
            let card = member.cloned().unwrap_or(Card { name: String::new(), dc: String::new(), addr });
            let route = Route::new(to, card, &self.links.borrow(), self.control());
            self.routes.insert(to, route);
        }
        let Some(route) = self.routes.get_mut(&to) else {
            return self.control().count_dropped(Dropped::Unreachable);
        };
        if !mem::replace(&mut route.is_loaded, true) {
            self.loaded.push(to);
        }

        let (lane, bytes) = (traffic as usize, MAX_LENGTH_BYTES + message.len());
        let room = route.datagram_room();
        let alone = parcel::opening_bytes(traffic, &self.card) + bytes;
        if !traffic.needs_stream() && alone <= room {
            if route.lanes[lane].datagram.len() + bytes > room {
                self.outlet.dispatch_datagram(Instant::now(), route, traffic);
            }
            let datagram = &mut route.lanes[lane].datagram;
            if datagram.is_empty() {
                datagram.reserve(MAX_PARCEL_BYTES);
                parcel::begin(datagram, traffic, &self.card);
            }
            parcel::append(datagram, message);
        } else if !traffic.needs_stream() && traffic != Traffic::Admin && !route.lanes[lane].admits() {
            self.outlet.origin.control.count_dropped(Dropped::QueueFull);
        } else {
            let frame = &mut route.lanes[lane].frame;
            if frame.is_empty() {
                frame.reserve(MAX_PARCEL_BYTES + bytes);
                frame.resize(LENGTH_BYTES, 0);
                parcel::begin(frame, traffic, &self.card);
            }
            parcel::append(frame, message);
            if frame.len() >= FULL_FRAME_BYTES {
                self.outlet.dispatch_frame(Instant::now(), route, traffic);
            }
        }
    }

    /// Sends the parcels being filled, and those that link shaping has held for long enough.
    pub fn flush(&mut self) {
        let now = Instant::now();
        self.follow_control();
        for to in self.loaded.drain(..) {
            let Some(route) = self.routes.get_mut(&to) else { continue };
            route.is_loaded = false;
            for traffic in CLASSES {
                self.outlet.dispatch_datagram(now, route, traffic);
                self.outlet.dispatch_frame(now, route, traffic);
            }
            let mut probes = Vec::new();
            route.path.poll(now - self.outlet.origin.started, |probe, carrier| probes.push((probe, carrier)));
            self.outlet.dispatch_probes(now, route, &self.card, probes);
        }
        self.openers.take_counts(|sender, count| {
            if let Some(route) = self.routes.get(&To::Member(sender)) {
                self.outlet.losses[route.destination].add(now, count);
            }
        });
        self.outlet.release(now, &mut self.routes);
        self.outlet.origin.flush(now, &mut self.routes);
        if now >= self.next_sweep {
            self.next_sweep = now + IDLE_AFTER / 4;
            self.sweep(now);
        }
    }

    fn sweep(&mut self, now: Instant) {
        self.routes.values_mut().for_each(|route| route.close_idle_streams(now));
        let is_seed = |to: &To| matches!(to, To::Seed(_));
        if self.routes.keys().filter(|to| is_seed(to)).count() > MAX_SEED_ROUTES {
            self.routes.retain(|to, _| !is_seed(to));
        }
    }

    /// When to flush even if nothing has been sent.
    pub fn next_flush(&self) -> Instant {
        self.outlet.held.keys().next().map_or(self.next_sweep, |(due, _)| *due)
    }

    /// Hands over a bounded amount of what has arrived, with each message's sender. When it is ready,
    /// there may be more, and `cx` will not be woken for that.
    pub fn poll_receive(&mut self, cx: &mut Context, mut each: impl FnMut(u64, Traffic, &[u8])) -> Poll<()> {
        self.follow_control();
        let mut cards = Vec::new();
        let mut probes = Vec::new();
        let mut unpack = |sender, bytes: &[u8], datagram_bytes: Option<usize>| {
            let Some(mut parcel) = Parcel::read(bytes) else { return };
            if let (Some(probe), Some(card)) = (parcel.probe, &parcel.card) {
                let carrier = datagram_bytes.map_or(Carrier::Stream, |_| Carrier::Datagram);
                probes.push(ArrivedProbe { sender, addr: card.addr, probe, carrier });
            } else if let Some(bytes) = datagram_bytes
                && let Some(route) = self.routes.get_mut(&To::Member(sender))
            {
                route.path.received(bytes, parcel.report);
            }
            // Only for want of a better address: the card may be that of a process that has been replaced.
            let is_news = |_: &_| !self.routes.contains_key(&To::Member(sender));
            cards.extend(parcel.card.take().filter(is_news).map(|card| (sender, card.to_owned())));
            let traffic = parcel.traffic;
            parcel.for_each(|message| each(sender, traffic, message));
        };

        let Origin { socket, control, .. } = &mut self.outlet.origin;
        let mut poll = socket.poll_receive(cx, |from, train| {
            for datagram in uncouple(train) {
                match self.openers.open(datagram.sealed) {
                    Ok((sender, parcel)) => unpack(sender, parcel, Some(datagram.wire_bytes)),
                    Err(Dropped::Stranger) => control.refuse(from, &NOT_OURS),
                    Err(reason) => control.count_dropped(reason),
                }
            }
        });
        for _ in 0..FRAMES_PER_POLL {
            let Poll::Ready(Some(arrival)) = self.arrivals.poll_recv(cx) else { break };
            unpack(arrival.sender, &arrival.parcel, None);
            poll = Poll::Ready(());
        }
        for (id, Card { name, dc, addr }) in &cards {
            self.introduce(*id, Card { name, dc, addr: *addr });
        }
        probes.into_iter().for_each(|probe| self.take_probe(probe));
        poll
    }

    fn take_probe(&mut self, ArrivedProbe { sender, addr, probe, carrier }: ArrivedProbe) {
        let now = Instant::now();
        // The peer may have been asked as a seed.
        let as_seed = matches!(probe, Probe::Answer { .. }).then_some(To::Seed(addr));
        for to in [To::Member(sender)].into_iter().chain(as_seed) {
            let Some(route) = self.routes.get_mut(&to) else { continue };
            let limit = route.path.limit();
            let mut probes = Vec::new();
            route.path.probed(now - self.outlet.origin.started, probe, carrier, |probe, by| {
                probes.push((probe, by))
            });
            if route.path.limit() < limit {
                self.outlet.origin.control.count_narrowing(route.card.addr, route.path.limit());
            }
            self.outlet.dispatch_probes(now, route, &self.card, probes);
        }
    }

    /// Seals further datagrams under new salts. Peers would drop a reverted process's numbers as replays.
    pub fn renew_salts(&mut self) {
        self.routes.values_mut().for_each(Route::forget_salt);
    }

    /// Drops the datagrams that are waiting, unopened.
    pub fn discard_datagrams(&mut self) {
        let Origin { socket, control, .. } = &mut self.outlet.origin;
        socket.discard(|| control.count_dropped(Dropped::Stale));
    }

    fn follow_control(&mut self) {
        if self.roots.has_changed().is_ok_and(|changed| changed) {
            let roots = self.roots.borrow_and_update().clone();
            if mem::replace(&mut self.outlet.origin.root, roots[0]) != roots[0] {
                self.routes.values_mut().for_each(Route::forget_keys);
            }
            self.openers = Openers::new(self.outlet.origin.me, roots);
        }
        if self.links.has_changed().is_ok_and(|changed| changed) {
            let links = self.links.borrow_and_update();
            for route in self.routes.values_mut() {
                route.shape = Shape::find(&links, &route.card.name, &route.card.dc);
            }
        }
    }
}

impl Outlet {
    fn dispatch_datagram(&mut self, now: Instant, route: &mut Route, traffic: Traffic) {
        let mut parcel = mem::take(&mut route.lanes[traffic as usize].datagram);
        if parcel.is_empty() {
            return;
        }
        parcel::set_report(&mut parcel, route.path.take_report());
        route.path.sent(now - self.origin.started, SEAL_BYTES + parcel.len());
        self.send_datagram(now, route, traffic, &parcel, route.path.limit() == MAX_DATAGRAM_BYTES);
    }

    fn dispatch_probes(&mut self, now: Instant, route: &mut Route, me: &Card, probes: Vec<(Probe, Carrier)>) {
        for (probe, carrier) in probes {
            let mut parcel = vec![0; if carrier == Carrier::Stream { LENGTH_BYTES } else { 0 }];
            parcel::write_probe(&mut parcel, probe, me);
            if let Probe::Padding { bytes, .. } = probe {
                parcel.resize(parcel.len().max(bytes - SEAL_BYTES), 0);
            }
            let is_a_guess = matches!(probe, Probe::Question { .. }) && route.path.limit() > 0;
            match carrier {
                Carrier::Datagram => self.send_datagram(now, route, Traffic::Gossip, &parcel, false),
                Carrier::Stream if is_a_guess && !self.pay_for_stream_probe(now) => {}
                Carrier::Stream => self.send_frame(now, route, Traffic::Gossip, parcel),
            }
        }
    }

    fn pay_for_stream_probe(&mut self, now: Instant) -> bool {
        let paid = self.stream_probes_paid.max(now) + STREAM_PROBE_INTERVAL;
        let can_pay = paid <= now + STREAM_PROBE_BURST * STREAM_PROBE_INTERVAL;
        if can_pay {
            self.stream_probes_paid = paid;
        }
        can_pay
    }

    fn send_datagram(
        &mut self,
        now: Instant,
        route: &mut Route,
        traffic: Traffic,
        parcel: &[u8],
        may_be_padded: bool,
    ) {
        let doubles = self.losses[route.destination].doubles();
        let (to, addr, shape) = (route.to, route.card.addr, route.shape);
        let label = route.label(traffic, may_be_padded);
        let sealer = route.sealer(&self.origin.root, self.origin.me);
        if shape.is_none() && !doubles {
            return self
                .origin
                .socket
                .queue(addr, may_be_padded, label, |out| sealer.seal(parcel, out, None));
        }
        let (mut first, mut second) = (Vec::new(), doubles.then(Vec::new));
        sealer.seal(parcel, &mut first, second.as_mut());
        for (sealed, leaves) in [first].into_iter().chain(second).zip([now, now + SECOND_COPY_AFTER]) {
            let due = shape.map_or(Some(leaves), |shape| shape.datagram(leaves, &mut self.random));
            self.hold(due, to, traffic, Packed::Datagram { sealed, may_be_padded });
        }
    }

    fn dispatch_frame(&mut self, now: Instant, route: &mut Route, traffic: Traffic) {
        let frame = mem::take(&mut route.lanes[traffic as usize].frame);
        if !frame.is_empty() {
            self.send_frame(now, route, traffic, frame);
        }
    }

    fn send_frame(&mut self, now: Instant, route: &mut Route, traffic: Traffic, frame: Vec<u8>) {
        let lane = &mut route.lanes[traffic as usize];
        match route.shape.map(|shape| shape.frame(now, packets_of(&frame), &mut lane.flow, &mut self.random))
        {
            None => route.transmit(now, traffic, Packed::Frame(frame), &mut self.origin),
            Some(due) => self.hold(due, route.to, traffic, Packed::Frame(frame)),
        }
    }

    fn hold(&mut self, due: Option<Instant>, to: To, traffic: Traffic, packed: Packed) {
        let Some(due) = due.filter(|_| self.held_bytes < MAX_HELD_BYTES) else {
            return self.origin.control.count_dropped(Dropped::Shaped);
        };
        self.held_bytes += packed.memory();
        self.held_count += 1;
        self.held.insert((due, self.held_count), (to, traffic, packed));
    }

    fn release(&mut self, now: Instant, routes: &mut HashMap<To, Route>) {
        while let Some(entry) = self.held.first_entry().filter(|entry| entry.key().0 <= now) {
            let (to, traffic, packed) = entry.remove();
            self.held_bytes -= packed.memory();
            if let Some(route) = routes.get_mut(&to) {
                route.transmit(now, traffic, packed, &mut self.origin);
            }
        }
    }
}
