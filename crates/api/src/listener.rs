//! The listeners, and a connection's life from its accept to its close.

use std::net::{IpAddr, SocketAddr};
use std::sync::Arc;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, ensure};
use cartwheel_runtime::Handle;
use socket2::{Domain, SockRef, Socket, TcpKeepalive, Type};
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, AsyncWriteExt};
use tokio::net::{TcpListener, TcpStream};
use tokio::sync::watch;
use tokio::task::JoinSet;
use tokio::time::{sleep, timeout};
use utoipa_axum::router::OpenApiRouter;

use crate::auth::Credentials;
use crate::limits::{IdleTimer, MemoryPermit, Meters, Rejection};
use crate::store::Store;
use crate::{Options, http, redis};

/// How long requests under way get to finish when the node stops.
const DRAIN: Duration = Duration::from_secs(5);
/// How long a closing connection's input is thrown away. Closing a socket with unread input resets it,
/// and the client may then never see the error that tells it what it did wrong.
const LINGER: Duration = Duration::from_secs(2);
/// Idle connections are welcome, but not those whose machine has gone.
const KEEPALIVE: TcpKeepalive = TcpKeepalive::new().with_time(Duration::from_secs(60));

pub trait Stream: AsyncRead + AsyncWrite + Unpin + Send {}
impl<S: AsyncRead + AsyncWrite + Unpin + Send> Stream for S {}

/// Says when the node is stopping.
pub struct Stop(watch::Receiver<()>);

impl Stop {
    pub fn has_come(&self) -> bool {
        self.0.has_changed().is_err()
    }

    pub async fn comes(&self) {
        _ = self.0.clone().changed().await;
    }
}

/// The listeners, bound but not yet serving.
pub struct Listeners {
    options: Options,
    credentials: Credentials,
    meters: Arc<Meters>,
    http: Listener,
    redis: Option<Listener>,
}

/// What every connection has in common.
pub struct Shared {
    pub store: Store,
    pub credentials: Credentials,
    pub meters: Arc<Meters>,
    pub options: Options,
    pub started: Instant,
}

impl Shared {
    pub fn memory_permit(&self) -> MemoryPermit {
        MemoryPermit::new(self.meters.clone(), (self.options.client_buffer_mib as usize) << 20)
    }

    pub fn timeout(&self) -> Duration {
        Duration::from_secs(self.options.client_timeout.into())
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
                tracing::warn!("tokens will reach {address} unencrypted: pass --tls-cert and --tls-key");
            }
            Listener::bind(address)
                .with_context(|| format!("cannot listen on {address}; choose another {flag}"))
        };
        let http = bind("--http-addr", options.http_addr)?;
        let redis = options.redis_addr.map(|address| bind("--redis-addr", address)).transpose()?;
        Ok(Self { options, credentials, meters: Arc::default(), http, redis })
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
        let redis = self.redis.as_ref().map(|redis| name(redis, &self.options.advertise_redis));
        (name(&self.http, &self.options.advertise_http), redis)
    }

    pub fn meters(&self) -> Arc<Meters> {
        self.meters.clone()
    }

    /// Serves until the node is stopping and the requests under way have been answered.
    pub async fn serve(self, handle: Handle, admin: OpenApiRouter) -> std::io::Result<()> {
        let Self { options, credentials, meters, http, redis } = self;
        let store = Store::new(handle);
        let shared = Arc::new(Shared { store, credentials, meters, options, started: Instant::now() });
        let http = http.serve(Service::Http(http::router(&shared, admin)), &shared);
        match redis {
            Some(redis) => tokio::try_join!(http, redis.serve(Service::Redis, &shared)).map(drop),
            None => http.await,
        }
    }
}

#[derive(Clone)]
enum Service {
    Http(axum::Router),
    Redis,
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
        socket.listen(4096)?;
        let socket = std::net::TcpListener::from(socket);
        Ok(Self { address: socket.local_addr()?, socket })
    }

    async fn serve(self, door: Service, shared: &Arc<Shared>) -> std::io::Result<()> {
        let listener = TcpListener::from_std(self.socket)?;
        let (gauge, full) = match door {
            Service::Http(_) => (&shared.meters.http_connections, http::too_many_connections()),
            Service::Redis => (&shared.meters.redis_connections, redis::TOO_MANY_CONNECTIONS.into()),
        };
        let (mut connections, stop) = (JoinSet::new(), watch::Sender::new(()));
        let mut stopping = std::pin::pin!(shared.store.handle.stopping());
        loop {
            gauge.store(connections.len(), Relaxed);
            let accepted = tokio::select! {
                biased;
                () = &mut stopping => break,
                Some(_) = connections.join_next() => continue,
                accepted = listener.accept() => accepted,
            };
            match accepted {
                Ok((socket, _)) if connections.len() < shared.options.max_connections as usize => {
                    connections.spawn(accept(socket, door.clone(), shared.clone(), Stop(stop.subscribe())));
                }
                Ok((socket, _)) => {
                    shared.meters.count(Rejection::TooManyConnections);
                    if shared.credentials.tls().is_none() {
                        let _ = SockRef::from(&socket).send(full.as_bytes());
                    }
                }
                Err(error) => {
                    tracing::warn!("cannot accept a client on {}: {error}", self.address);
                    sleep(Duration::from_millis(200)).await;
                }
            }
        }
        drop((listener, stop));
        let _ = timeout(DRAIN, connections.join_all()).await;
        Ok(())
    }
}

async fn accept(socket: TcpStream, door: Service, shared: Arc<Shared>, stop: Stop) {
    if socket.set_nodelay(true).and_then(|()| SockRef::from(&socket).set_tcp_keepalive(&KEEPALIVE)).is_err() {
        return;
    }
    let stream: Box<dyn Stream> = match shared.credentials.tls() {
        None => Box::new(socket),
        Some(tls) => match timeout(shared.timeout(), Box::pin(tls.accept(socket))).await {
            Ok(Ok(stream)) => Box::new(stream),
            Ok(Err(_)) | Err(_) => return shared.meters.count(Rejection::TlsHandshake),
        },
    };
    serve_connection(stream, door, &shared, stop).await;
}

async fn serve_connection(mut stream: Box<dyn Stream>, door: Service, shared: &Arc<Shared>, stop: Stop) {
    let watch = IdleTimer::default();
    let conversation = async {
        match door {
            Service::Http(router) => {
                http::serve_connection(&mut *stream, router, shared, &watch, &stop).await
            }
            Service::Redis => {
                Box::pin(redis::serve_connection(&mut *stream, shared, &watch, stop.comes())).await
            }
        }
    };
    tokio::select! {
        biased;
        () = conversation => {}
        () = watch.expiry(shared.timeout()) => return shared.meters.count(Rejection::SlowClient),
    }
    let linger = if stop.has_come() { LINGER / 20 } else { LINGER };
    let _ = timeout(linger, close(stream)).await;
}

async fn close(mut stream: Box<dyn Stream>) -> std::io::Result<()> {
    stream.shutdown().await?;
    let mut unread = vec![0; 16 << 10];
    while stream.read(&mut unread).await? > 0 {}
    Ok(())
}
