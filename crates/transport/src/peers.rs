//! The transport as the node's loop sees it: send, flush, receive.

use std::collections::BTreeMap;
use std::task::{Context, Poll};
use std::time::Duration;
use std::{io, mem};

use foldhash::HashMap;
use rand::SeedableRng;
use rand::rngs::SmallRng;
use tokio::net::TcpListener;
use tokio::sync::{mpsc, watch};
use tokio::time::Instant;

use crate::accept::{self, Arrival};
use crate::control::{Control, Dropped};
use crate::datagram::{MAX_PARCEL_BYTES, Openers, uncouple};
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
}

impl Peers {
    /// Must be called within a tokio runtime, which then runs the streams.
    pub fn start(sockets: Sockets, settings: Settings) -> io::Result<Self> {
        let Settings { cluster_id, secrets, datacenters, me, card } = settings;
        let control = Control::new(&cluster_id, &secrets, &datacenters);
        let (roots, links) = (control.roots(), control.watch_links());
        let (ip, accepted) = (sockets.addr().ip(), roots.borrow().clone());
        let arrivals = accept::start(TcpListener::from_std(sockets.tcp)?, me, control.clone());
        let origin = Origin { me, ip, root: accepted[0], socket: DatagramSocket::new(sockets.udp)?, control };
        let losses = vec![Loss::default(); datacenters.len() + 1];
        let random = SmallRng::from_os_rng();
        Ok(Self {
            card,
            routes: HashMap::default(),
            loaded: Vec::new(),
            outlet: Outlet { origin, losses, held: BTreeMap::new(), held_bytes: 0, held_count: 0, random },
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
        if !traffic.needs_stream() && parcel::opening_bytes(traffic, &self.card) + bytes <= MAX_PARCEL_BYTES {
            if route.lanes[lane].datagram.len() + bytes > MAX_PARCEL_BYTES {
                self.outlet.dispatch_datagram(Instant::now(), to, route, traffic);
            }
            let datagram = &mut route.lanes[lane].datagram;
            if datagram.is_empty() {
                datagram.reserve(MAX_PARCEL_BYTES);
                parcel::begin(datagram, traffic, &self.card);
            }
            parcel::append(datagram, message);
        } else {
            let frame = &mut route.lanes[lane].frame;
            if frame.is_empty() {
                frame.reserve(MAX_PARCEL_BYTES + bytes);
                frame.resize(LENGTH_BYTES, 0);
                parcel::begin(frame, traffic, &self.card);
            }
            parcel::append(frame, message);
            if frame.len() >= FULL_FRAME_BYTES {
                self.outlet.dispatch_frame(Instant::now(), to, route, traffic);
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
                self.outlet.dispatch_datagram(now, to, route, traffic);
                self.outlet.dispatch_frame(now, to, route, traffic);
            }
        }
        self.openers.take_counts(|sender, count| {
            if let Some(route) = self.routes.get(&To::Member(sender)) {
                self.outlet.losses[route.destination].add(now, count);
            }
        });
        self.outlet.release(now, &mut self.routes);
        self.outlet.origin.flush();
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
        let mut unpack = |sender, bytes: &[u8]| {
            let Some(mut parcel) = Parcel::read(bytes) else { return };
            let is_news = |card: &_| !self.routes.get(&To::Member(sender)).is_some_and(|it| it.card.is(card));
            cards.extend(parcel.card.take().filter(is_news).map(|card| (sender, card.to_owned())));
            let traffic = parcel.traffic;
            parcel.for_each(|message| each(sender, traffic, message));
        };

        let Origin { socket, control, .. } = &mut self.outlet.origin;
        let mut poll = socket.poll_receive(cx, |from, train| {
            for datagram in uncouple(train) {
                match self.openers.open(datagram) {
                    Ok((sender, parcel)) => unpack(sender, parcel),
                    Err(Dropped::Stranger) => control.refuse(from, &NOT_OURS),
                    Err(reason) => control.count_dropped(reason),
                }
            }
        });
        for _ in 0..FRAMES_PER_POLL {
            let Poll::Ready(Some(arrival)) = self.arrivals.poll_recv(cx) else { break };
            unpack(arrival.sender, &arrival.parcel);
            poll = Poll::Ready(());
        }
        for (id, Card { name, dc, addr }) in &cards {
            self.introduce(*id, Card { name, dc, addr: *addr });
        }
        poll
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
    fn dispatch_datagram(&mut self, now: Instant, to: To, route: &mut Route, traffic: Traffic) {
        let parcel = mem::take(&mut route.lanes[traffic as usize].datagram);
        if parcel.is_empty() {
            return;
        }
        let doubles = self.losses[route.destination].doubles();
        let (addr, label, shape) = (route.card.addr, (route.destination, traffic), route.shape);
        let sealer = route.sealer(&self.origin.root, self.origin.me);
        if shape.is_none() && !doubles {
            return self.origin.socket.queue(addr, label, |out| sealer.seal(&parcel, out, None));
        }
        let (mut first, mut second) = (Vec::new(), doubles.then(Vec::new));
        sealer.seal(&parcel, &mut first, second.as_mut());
        for (sealed, leaves) in [first].into_iter().chain(second).zip([now, now + SECOND_COPY_AFTER]) {
            let due = shape.map_or(Some(leaves), |shape| shape.datagram(leaves, &mut self.random));
            self.hold(due, to, traffic, Packed::Datagram(sealed));
        }
    }

    fn dispatch_frame(&mut self, now: Instant, to: To, route: &mut Route, traffic: Traffic) {
        let lane = &mut route.lanes[traffic as usize];
        let frame = mem::take(&mut lane.frame);
        if frame.is_empty() {
            return;
        }
        match route.shape.map(|shape| shape.frame(now, packets_of(&frame), &mut lane.flow, &mut self.random))
        {
            None => route.transmit(now, traffic, Packed::Frame(frame), &mut self.origin),
            Some(due) => self.hold(due, to, traffic, Packed::Frame(frame)),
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
