//! The listeners, and a connection's life from its accept to its close.

use std::future::poll_fn;
use std::mem::take;
use std::net::{IpAddr, SocketAddr};
use std::os::fd::AsFd;
use std::pin::pin;
use std::sync::Arc;
use std::task::Poll;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cartwheel_protocol::Ports;
use cartwheel_runtime::{Handle, PauseEpoch, Stopped};
use futures_util::future::{join, try_join_all};
use rustix::process::{Resource, getrlimit};
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::yield_now;
use tokio::time::{sleep, sleep_until, timeout, timeout_at};
use utoipa_axum::router::OpenApiRouter;

use crate::auth::Credentials;
use crate::limits::{
    Capacity, Credential, Limits, Metered, Meters, Owner, Protocol, Rejection, Slot, WaitingOn,
};
use crate::store::Store;
use crate::tls_stream::TlsStream;
use crate::tls_thread::TlsThread;
use crate::{Feed, Options, http, redis};

/// How many connections the kernel keeps for a listener that has yet to accept them.
const MAX_BACKLOG: usize = 4096;
/// Under a flood of connections, those that were accepted get their turns before so many more are.
const ACCEPTS_IN_A_TURN: u64 = 64;
/// A stopping node's Redis ports stay open for this long, for the clients that have just been given a slot map with it.
const LAST_CALL: Duration = Duration::from_millis(300);
/// And for this long while there is a proxy. Envoy fetches the map every five seconds, and nothing else moves it.
const LAST_CALL_FOR_PROXIES: Duration = Duration::from_millis(6500);
/// Every port stays open for this long if a load balancer checks this node, which needs two checks of 0.3 s to be sure to hear of the stop.
const LAST_CALL_FOR_BALANCERS: Duration = Duration::from_millis(700);
/// How long requests under way get to finish when the node stops.
const DRAIN: Duration = Duration::from_secs(5);
/// How long a closing connection's input is thrown away. Closing a socket with unread input resets it,
/// and the client may then never see the error that tells it what it did wrong.
const LINGER: Duration = Duration::from_secs(2);
/// Idle connections are welcome, but not those whose machine has gone.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));
/// The kernel takes no more of a connection's replies while this much is unsent. By default it would take
/// megabytes for each client that does not read, out of the memory that peers' streams also need.
const MAX_UNSENT_BYTES: u32 = 128 << 10;
/// Likewise for TLS, which encrypts replies into a buffer of its own: one record's worth.
const MAX_TLS_BUFFER_BYTES: usize = 16 << 10;

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// Says when the node is stopping.
pub struct Stop(watch::Receiver<bool>);

impl Stop {
    pub fn has_come(&self) -> bool {
        *self.0.borrow()
    }

    /// For a connection's task, whose waker never changes. That is left once, and further polls take no lock.
    pub async fn comes(&self) {
        let (mut receiver, mut is_first) = (self.0.clone(), true);
        let mut coming = pin!(receiver.wait_for(|has_come| *has_come));
        poll_fn(
            |cx| match take(&mut is_first) || self.0.has_changed().unwrap_or(true) {
                true => coming.as_mut().poll(cx).map(drop),
                false => Poll::Pending,
            },
        )
        .await
    }
}

/// The listeners, bound but not yet serving. Until they are, the kernel refuses connections.
pub struct Listeners {
    options: Options,
    credentials: Credentials,
    limits: Arc<Limits>,
    http: Listener,
    redis: Option<Listener>,
    redis_cluster: Option<Listener>,
}

/// What every connection has in common.
pub struct Shared {
    pub store: Store,
    pub feed: Arc<Feed>,
    pub credentials: Credentials,
    pub limits: Arc<Limits>,
    pub options: Options,
    pub started: Instant,
    pub proxies: redis::Proxies,
    pub checks: http::Checks,
    /// Each Redis listener has a receiver, until its connections have ended.
    redis_listeners: watch::Sender<()>,
    /// Present if the listeners speak TLS.
    tls_thread: Option<TlsThread>,
}

impl Shared {
    /// For how long a stopping node goes on taking connections, so that those who choose nodes for clients hear of it first.
    fn last_call(&self, protocol: Protocol) -> Duration {
        match protocol {
            Protocol::Redis if self.proxies.count() > 0 => LAST_CALL_FOR_PROXIES,
            _ if self.checks.has_a_balancer() => LAST_CALL_FOR_BALANCERS,
            Protocol::Redis => LAST_CALL,
            Protocol::Http => Duration::ZERO,
        }
    }

    /// The credential that a connection starts with.
    fn newcomers(&self) -> Credential {
        if self.credentials.has_tokens() {
            Credential::STRANGERS
        } else {
            Credential::ANYONE
        }
    }
}

impl Listeners {
    pub fn bind(options: Options) -> anyhow::Result<Self> {
        let credentials = Credentials::load(&options)?;
        let bind = |flag, address: SocketAddr| {
            let is_exposed = !address.ip().to_canonical().is_loopback();
            ensure!(
                !is_exposed || credentials.has_tokens() || options.allow_unauthenticated,
                "{flag} {address} is beyond loopback, and needs credentials: write some with `cartwheel token` \
                 and pass --tokens-file, or let anyone in with --allow-unauthenticated"
            );
            if is_exposed && credentials.has_tokens() && credentials.tls().is_none() {
                tracing::warn!(
                    "tokens will reach {address} unencrypted: pass --tls-cert and --tls-key"
                );
            }
            Listener::bind(address)
                .with_context(|| format!("cannot listen on {address}; choose another {flag}"))
        };
        let http = bind("--http-addr", options.http_addr)?;
        let redis = options
            .redis_addr
            .map(|address| bind("--redis-addr", address))
            .transpose()?;
        let redis_cluster = match (&redis, options.redis_cluster_port) {
            (Some(Listener { address, .. }), Some(port)) if port != address.port() => Some(bind(
                "--redis-cluster-port",
                SocketAddr::new(address.ip(), port),
            )?),
            (Some(redis), None) => bind_usual_cluster_port(&options, redis.address.ip()),
            _ => None,
        };
        let limits = Arc::new(limits_for(&options));
        Ok(Self {
            options,
            credentials,
            limits,
            http,
            redis,
            redis_cluster,
        })
    }

    /// The HTTP and Redis addresses to tell clients. `ip` takes the place of a wildcard.
    pub fn advertised(&self, ip: IpAddr) -> (String, Option<String>) {
        let name = |listener: &Listener, chosen: &Option<String>| match (chosen, listener.address) {
            (Some(chosen), _) => chosen.clone(),
            (None, address) if address.ip().is_unspecified() => {
                SocketAddr::new(ip, address.port()).to_string()
            }
            (None, address) => address.to_string(),
        };
        let cluster_port = self.redis_cluster.as_ref().map(|it| it.address.port());
        let redis = (self.redis.as_ref())
            .map(|redis| name(redis, &self.options.advertise_redis))
            .map(|plain| redis::RedisAddress::record(plain, cluster_port));
        (name(&self.http, &self.options.advertise_http), redis)
    }

    pub fn meters(&self) -> Meters {
        Meters {
            limits: self.limits.clone(),
            credentials: self.credentials.clone(),
        }
    }

    /// Serves until the node is stopping and the requests under way have been answered.
    pub async fn serve(
        self,
        handle: Handle,
        feed: Arc<Feed>,
        admin: OpenApiRouter,
    ) -> std::io::Result<()> {
        let Self {
            options,
            credentials,
            limits,
            http,
            redis,
            redis_cluster,
        } = self;
        let store = Store::new(handle);
        let tls_thread = credentials.tls().map(|_| TlsThread::start()).transpose()?;
        let shared = Arc::new(Shared {
            store,
            feed,
            credentials,
            limits,
            options,
            started: Instant::now(),
            proxies: redis::Proxies::default(),
            checks: http::Checks::default(),
            redis_listeners: watch::Sender::new(()),
            tls_thread,
        });
        let scheduler = &shared.limits.scheduler;
        let running = tokio::spawn(scheduler.clone().run());
        // Accepting is work for whoever connects, so it takes its turns among the newcomers.
        let newcomers = shared.newcomers();
        let start = |listener: Listener, service| {
            let shared = shared.clone();
            scheduler.spawn(Owner::Credential(newcomers), async move {
                listener.serve(service, &shared).await
            })
        };
        let http = start(http, Service::Http(http::router(&shared, admin)));
        let redis = redis.map(|redis| start(redis, Service::Redis(None)));
        let redis_cluster = redis_cluster.map(|listener| {
            let (handle, news) = (shared.store.handle.clone(), Arc::<redis::News>::default());
            tokio::spawn(redis::keep_lookout(handle, news.clone()));
            start(listener, Service::Redis(Some(news)))
        });
        tokio::spawn(tell_neighbours(shared.store.handle.clone()));
        let watcher = shared.clone();
        let watching = tokio::spawn(async move {
            tokio::join!(
                watcher.store.read_check.watch(&watcher.store.handle),
                watcher.proxies.follow(&watcher.store.handle)
            )
        });
        let listeners = try_join_all(redis_cluster.into_iter().chain(redis).chain([http]));
        let outcome = tokio::select! {
            outcome = listeners => outcome.map(drop),
            () = shared.limits.enforce_deadlines(&shared.credentials) => unreachable!("it never ends"),
        };
        running.abort();
        watching.abort();
        shared.limits.close_all();
        outcome
    }
}

/// Has this node in the slot maps from now until it begins to stop.
async fn tell_neighbours(handle: Handle) -> Result<(), Stopped> {
    let tell = |ports| handle.with_node(move |node, now| node.set_ports(now, ports));
    tell(Ports::Open).await?;
    handle.stopping().await;
    tell(Ports::Closing).await
}

/// Nobody has asked for it, and the node serves every client without it.
fn bind_usual_cluster_port(options: &Options, ip: IpAddr) -> Option<Listener> {
    let port = options.usual_cluster_port();
    let listener = port.and_then(|port| Listener::bind(SocketAddr::new(ip, port)).ok());
    if listener.is_none() {
        tracing::warn!(
            "this node cannot tell Redis Cluster clients when their map changes: pass a free --redis-cluster-port that they can reach"
        );
    }
    listener
}

fn limits_for(options: &Options) -> Limits {
    let descriptors = getrlimit(Resource::Nofile)
        .current
        .map_or(usize::MAX, |limit| limit as usize);
    let capacity = Capacity::new(options.max_connections as usize, descriptors);
    if capacity.authenticated() < options.max_connections as usize {
        tracing::warn!(
            "only {} clients can connect, so that peers and the disk have their file descriptors; \
             raise the limit of {descriptors} on open files",
            capacity.authenticated()
        );
    }
    let timeout = Duration::from_secs(options.client_timeout.into());
    Limits::new(
        (options.client_buffer_mib as usize) << 20,
        capacity,
        timeout,
    )
}

/// What a listener speaks.
#[derive(Clone)]
enum Service {
    Http(axum::Router),
    /// With the news for the cluster port.
    Redis(Option<Arc<redis::News>>),
}

struct Listener {
    socket: std::net::TcpListener,
    address: SocketAddr,
}

impl Listener {
    fn bind(address: SocketAddr) -> std::io::Result<Self> {
        let socket = Socket::new(Domain::for_address(address), Type::STREAM, None)?;
        socket.set_reuse_address(true)?;
        socket.set_nonblocking(true)?;
        socket.bind(&address.into())?;
        let socket = std::net::TcpListener::from(socket);
        Ok(Self {
            address: socket.local_addr()?,
            socket,
        })
    }

    async fn serve(self, service: Service, shared: &Arc<Shared>) -> std::io::Result<()> {
        SockRef::from(&self.socket)
            .listen(MAX_BACKLOG as i32)
            .map_err(|error| {
                std::io::Error::new(
                    error.kind(),
                    format!("cannot listen on {}: {error}", self.address),
                )
            })?;
        let listener = TcpListener::from_std(self.socket)?;
        let protocol = service.protocol();
        let _open = (protocol == Protocol::Redis).then(|| shared.redis_listeners.subscribe());
        let (stop, mut deadline) = (watch::Sender::new(false), tokio::time::Instant::now());
        let mut has_a_balancer = false;
        let last_call = async {
            shared.store.handle.stopping().await;
            shared.checks.note_stop();
            let now = tokio::time::Instant::now();
            deadline = now + shared.last_call(Protocol::Redis) + redis::LONGEST_FAREWELL + DRAIN;
            has_a_balancer = shared.checks.has_a_balancer();
            sleep_until(now + shared.last_call(protocol)).await;
        };
        service.accept(&listener, shared, &stop, last_call).await;
        stop.send_replace(true);
        let late = watch::Sender::new(false);
        if protocol == Protocol::Http && has_a_balancer {
            // A balancer whose check is refused cuts the connections that are still being answered.
            let ended = timeout_at(
                deadline,
                join(stop.closed(), shared.redis_listeners.closed()),
            );
            service.accept(&listener, shared, &late, ended).await;
        }
        drop(listener);
        late.send_replace(true);
        let _ = timeout_at(deadline, join(stop.closed(), late.closed())).await;
        Ok(())
    }
}

impl Service {
    fn protocol(&self) -> Protocol {
        match self {
            Self::Http(_) => Protocol::Http,
            Self::Redis(_) => Protocol::Redis,
        }
    }

    /// Takes connections until the `end`. They go on until `stop` tells them otherwise.
    async fn accept(
        &self,
        listener: &TcpListener,
        shared: &Arc<Shared>,
        stop: &watch::Sender<bool>,
        end: impl Future,
    ) {
        let (protocol, mut end) = (self.protocol(), pin!(end));
        let full = match protocol {
            Protocol::Http => http::too_many_connections_response(),
            Protocol::Redis => format!("-ERR {}\r\n", redis::TOO_MANY_CONNECTIONS),
        };
        let mut backlog = redis::Backlog::new(&shared.store.handle, listener.as_fd(), MAX_BACKLOG);
        for attempt in 1u64.. {
            if attempt.is_multiple_of(ACCEPTS_IN_A_TURN) {
                yield_now().await;
                if let Some(tls_thread) = &shared.tls_thread {
                    tls_thread.caught_up().await;
                }
            }
            let accepted = tokio::select! {
                biased;
                _ = &mut end => break,
                () = backlog.follow_pause() => continue,
                accepted = listener.accept() => accepted,
            };
            let (socket, source) = match accepted {
                Ok(accepted) => accepted,
                Err(error) => {
                    tracing::warn!("cannot accept a client over {protocol:?}: {error}");
                    sleep(Duration::from_millis(200)).await;
                    continue;
                }
            };
            let arrived = backlog.take_one();
            let Ok(slot) = shared
                .limits
                .accept(protocol, source.ip(), shared.newcomers())
            else {
                if shared.credentials.tls().is_none() {
                    let _ = SockRef::from(&socket).send(full.as_bytes());
                }
                continue;
            };
            let client = slot.client.clone();
            let connection = serve_connection(
                socket,
                arrived,
                slot,
                self.clone(),
                shared.clone(),
                Stop(stop.subscribe()),
            );
            shared.limits.spawn(client, connection);
        }
    }
}

/// It has no timeouts of its own: the limits end the task of a client that is too slow.
async fn serve_connection(
    socket: TcpStream,
    arrived: PauseEpoch,
    slot: Slot,
    service: Service,
    shared: Arc<Shared>,
    stop: Stop,
) {
    let client = &slot.client;
    if tune(&socket).is_err() {
        return;
    }
    let socket = Metered::new(socket, client.clone());
    // Not boxed, so that the scheduler fetches it with the rest of the task.
    let (mut plain, mut encrypted);
    let stream: &mut dyn Stream = match shared.credentials.tls().zip(shared.tls_thread.as_ref()) {
        None => {
            plain = socket;
            &mut plain
        }
        Some((tls, thread)) => match Box::pin(thread.shake_hands(tls, socket)).await {
            Ok(mut stream) => {
                stream
                    .get_mut()
                    .1
                    .set_buffer_limit(Some(MAX_TLS_BUFFER_BYTES));
                encrypted = TlsStream::new(stream);
                client.presence.attach_tls(encrypted.watch());
                &mut encrypted
            }
            Err(_) => return shared.limits.count(Rejection::TlsHandshake),
        },
    };
    match service {
        Service::Http(router) => {
            http::serve_connection(&mut *stream, router, &shared, client, &stop).await
        }
        Service::Redis(news) => {
            let pauses = redis::PauseWatch::new(&shared.store.handle, arrived);
            Box::pin(redis::serve_connection(
                &mut *stream,
                pauses,
                news.as_deref().map(redis::Redirects::new),
                &shared,
                client,
                &stop,
            ))
            .await
        }
    }
    client.timer.set(WaitingOn::Nobody);
    let mut linger = if stop.has_come() { LINGER / 20 } else { LINGER };
    // A balancer that finds the node gone drops the replies that it still holds. It closes once its client has them.
    if shared.checks.is_stopping() && shared.checks.has_a_balancer() {
        linger = linger.max(client.time_to_deliver());
    }
    let _ = timeout(linger, close(stream)).await;
}

fn tune(socket: &TcpStream) -> std::io::Result<()> {
    let socket = SockRef::from(socket);
    socket.set_tcp_nodelay(true)?;
    // Sandboxed kernels may lack this one, and nothing but their own memory depends on it.
    let _ = socket.set_tcp_notsent_lowat(MAX_UNSENT_BYTES);
    socket.set_tcp_keepalive(&KEEPALIVE)
}

async fn close(stream: &mut dyn Stream) -> std::io::Result<()> {
    stream.shutdown().await?;
    let mut unread = vec![0; 8 << 10];
    while stream.read(&mut unread).await? > 0 {}
    Ok(())
}
