//! One HTTP connection, whose requests hyper serves within the limits unless they are [plain](fast_path).

use std::convert::Infallible;
use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::sync::Arc;
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::header::{CACHE_CONTROL, CONNECTION};
use axum::http::{HeaderValue, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use cartwheel_ring::Space;
use futures_util::FutureExt;
use futures_util::future::BoxFuture;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncReadExt, AsyncWrite, ReadBuf};
use tower_service::Service;

use super::body::{body_limit, read_body};
use super::guard::{Caller, check_host};
use super::handover::Handover;
use super::hearing::Hearing;
use super::{Problem, Reservation, fast_path, modifiers, problem};
use crate::auth::{Access, Proof};
use crate::limits::{ALLOWANCE_BYTES, Client, MemoryPermit, Pool, Rejection, WaitingOn};
use crate::listener::{Shared, Stop, Stream};
use crate::timing;

/// A request's line and headers: room for the context of an object with very many versions.
const MAX_HEAD_BYTES: usize = 256 << 10;
/// A longer head draws on the budget. hyper never shrinks its buffer, so the connection is then closed.
const LONG_HEAD_BYTES: usize = 16 << 10;
/// hyper grows its buffer for as long as reads fill it.
const READ_BYTES: u64 = 16 << 10;
/// What is set aside for an admin route's answer: the status or the overview of a large cluster.
const ADMIN_ROWS_BYTES: usize = 128 << 10;

pub async fn serve_connection(
    stream: &mut dyn Stream,
    router: Router,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) {
    let hearing = Hearing::new(stream, client);
    let mut stream = &hearing;
    let serving = pin!(serve_requests(&mut stream, router, shared, client, stop));
    hearing.attend(serving).await;
}

async fn serve_requests(
    stream: &mut dyn Stream,
    router: Router,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) {
    let mut unread = Vec::new();
    while let Ok(Some(input)) =
        fast_path::serve_connection(stream, unread, shared, client, stop).await
    {
        // Boxed, so that connections stay small while they do without it.
        match Box::pin(serve_with_hyper(
            stream, input, &router, shared, client, stop,
        ))
        .await
        {
            Some(rest) => unread = rest,
            None => return,
        }
    }
}

/// Answers the request that `input` begins, and any that hyper has read whole with it. Gives what has been read of later
/// ones, or nothing if the connection is over.
async fn serve_with_hyper(
    stream: &mut dyn Stream,
    input: Vec<u8>,
    router: &Router,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) -> Option<Vec<u8>> {
    let handover = &Handover::default();
    let stream = Watched {
        unread: input.into(),
        stream,
        client,
        handover,
        head_bytes: 0,
        long_head: LongHead::No,
    };
    // hyper does not say what it holds: a buffer that it never shrinks, and a small body or response.
    client.count_buffers(ALLOWANCE_BYTES);
    let service = service_fn(|request| {
        handover.note_busy();
        async move {
            client.timer.set(WaitingOn::Node);
            let response = respond(shared, client, router.clone(), request).await;
            client.timer.set(WaitingOn::Client);
            handover.note_answer();
            Ok::<_, Infallible>(response)
        }
    });
    let mut builder = http1::Builder::new();
    // Without `writev`, every connection would keep a buffer the size of its largest response.
    builder
        .max_buf_size(MAX_HEAD_BYTES)
        .half_close(true)
        .writev(true);
    let mut connection = builder.serve_connection(TokioIo::new(stream), service);
    let serving = poll_fn(|cx| match connection.poll_unpin(cx) {
        Poll::Pending if handover.is_due() => Poll::Ready(None),
        progress => progress.map(Some),
    });
    let outcome = tokio::select! {
        biased;
        outcome = serving => outcome,
        () = stop.comes() => {
            Pin::new(&mut connection).graceful_shutdown();
            Some((&mut connection).await)
        }
    };
    match outcome {
        None => {
            let parts = connection.into_parts();
            return Some([parts.read_buf, parts.io.into_inner().unread].concat());
        }
        Some(Err(error)) if error.is_parse_too_large() => shared.limits.count(Rejection::TooLarge),
        Some(Err(error)) if error.is_parse() => shared.limits.count(Rejection::BadFrame),
        Some(_) => {}
    }
    None
}

async fn respond(
    shared: &Shared,
    client: &Arc<Client>,
    router: Router,
    request: Request<Incoming>,
) -> Response {
    let proof = Caller::of(&request).proof();
    let is_anonymous = shared.credentials.role_of(proof).is_none();
    let has_long_head = head_bytes(&request) > LONG_HEAD_BYTES;
    // Such a head stays on the strangers' account until there is room for it on the clients'.
    let _head = match has_long_head && client.is_stranger() && !is_anonymous {
        true => Some(reserve_for_head(client).await),
        false => None,
    };
    let path = request.uri().path();
    let command = timing::name_of_request(request.method(), path).map(|(name, kind)| {
        let key = path
            .split('/')
            .nth(3)
            .filter(|_| !path.starts_with("/v1/batch/"));
        let key = key.and_then(|it| super::key_in(Space::Cart, it).ok());
        client.begin(name, kind, key.as_ref())
    });
    let outcome = route(shared, client, router, request, proof).await;
    // A refused request's body is left unread, and so is a stranger's.
    let is_last = outcome.is_err() || is_anonymous || has_long_head || shared.checks.is_stopping();
    let mut response = outcome.into_response();
    // Some caches keep an answer that says nothing of that, and would show a cart that has been sold.
    (response.headers_mut().entry(CACHE_CONTROL)).or_insert(HeaderValue::from_static("no-store"));
    // A stranger must not fill the slow log.
    if let Some(command) = command.filter(|_| !is_anonymous) {
        client.end(
            &shared.store.handle,
            command,
            timing::outcome_of_status(response.status()),
        );
    }
    if is_last {
        response
            .headers_mut()
            .insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

fn head_bytes<B>(request: &Request<B>) -> usize {
    let target = request
        .uri()
        .path_and_query()
        .map_or(0, |target| target.as_str().len());
    target
        + request
            .headers()
            .iter()
            .map(|(name, value)| name.as_str().len() + value.len())
            .sum::<usize>()
}

async fn reserve_for_head(client: &Arc<Client>) -> MemoryPermit {
    MemoryPermit::reserve(client, Pool::Common, 2 * MAX_HEAD_BYTES).await
}

/// Bodies are read here, so that the bounds hold for every route, and so that a handler that finds fault
/// with a request leaves the connection fit for the next.
async fn route(
    shared: &Shared,
    client: &Arc<Client>,
    mut router: Router,
    request: Request<Incoming>,
    proof: Option<Proof>,
) -> Result<Response, Problem> {
    check_host(&request)?;
    let role = admit(shared, &request, proof)?.map(|access| access.role);
    if let Some(role) = role {
        client
            .authenticate(proof, role)
            .map_err(|_| too_many_connections())?;
    }
    modifiers::check(&request)?;
    let (head, body) = request.into_parts();
    let mut request = Request::from_parts(head, Body::empty());
    let mut _body_permit = None;
    if role.is_some() && !body.is_end_stream() {
        let limit = body_limit(
            request.uri().path(),
            shared.store.handle.cluster().max_cart_bytes,
        );
        let bytes;
        (bytes, _body_permit) = read_body(client, limit, body).await?;
        *request.body_mut() = bytes.into();
    }
    let mut reservation = Reservation::new(client);
    if request.uri().path().starts_with("/v1/admin/") {
        reservation.reserve_for_rows(ADMIN_ROWS_BYTES).await;
    }
    // A client can make its body take long, and its token may have been revoked meanwhile.
    if let Some(access) = admit(shared, &request, proof)? {
        reservation = reservation.within(access.scope);
    }
    request.extensions_mut().insert(reservation.clone());
    let Ok(response) = router.call(request).await;
    Ok(reservation.cover(problem::ensure(response).await).await)
}

/// Gives what the caller's token allows, if it has one. Some routes need none.
fn admit<B>(
    shared: &Shared,
    request: &Request<B>,
    proof: Option<Proof>,
) -> Result<Option<Access>, Problem> {
    let access = shared.credentials.access_of(proof);
    Caller::of(request)
        .admit(shared, access.as_ref())
        .map(|()| access)
        .map_err(|(rejection, problem)| {
            shared.limits.count(rejection);
            problem
        })
}

fn too_many_connections() -> Problem {
    let detail = "too many connections; reuse them, or raise --max-connections";
    Problem::new(StatusCode::SERVICE_UNAVAILABLE, detail)
}

/// A whole response, for a connection that is closed at once.
pub fn too_many_connections_response() -> String {
    let problem = too_many_connections();
    let (status, body) = (problem.status(), problem.to_json());
    let (kind, length) = (problem::MEDIA_TYPE, body.len());
    format!(
        "HTTP/1.1 {status}\r\ncontent-type: {kind}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n{body}"
    )
}

/// Tells the idle timer when a request has begun to arrive, and whether a response is being taken.
struct Watched<'a> {
    /// Taken from the stream already, by the fast path.
    unread: Bytes,
    stream: &'a mut dyn Stream,
    client: &'a Arc<Client>,
    handover: &'a Handover,
    /// How much has been read of a request that no handler has yet.
    head_bytes: usize,
    long_head: LongHead<'a>,
}

/// Whether an authenticated connection has begun a long head.
enum LongHead<'a> {
    No,
    Waiting(BoxFuture<'a, MemoryPermit>),
    Reserved { _permit: MemoryPermit },
}

impl Watched<'_> {
    fn is_in_handler(&self) -> bool {
        self.client.timer.is(WaitingOn::Node) || self.client.timer.is(WaitingOn::RequestBody)
    }

    fn poll_room_for_head(&mut self, cx: &mut Context) -> Poll<()> {
        let is_long = self.head_bytes > LONG_HEAD_BYTES && !self.is_in_handler();
        if is_long && matches!(self.long_head, LongHead::No) && !self.client.is_stranger() {
            self.long_head = LongHead::Waiting(Box::pin(reserve_for_head(self.client)));
        }
        if let LongHead::Waiting(permit) = &mut self.long_head {
            self.long_head = LongHead::Reserved {
                _permit: ready!(permit.poll_unpin(cx)),
            };
        }
        Poll::Ready(())
    }
}

impl AsyncRead for Watched<'_> {
    fn poll_read(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let this = &mut *self;
        let before = into.filled().len();
        if !this.handover.allows_read() {
            return Poll::Pending;
        }
        ready!(this.poll_room_for_head(cx));
        if this.unread.is_empty() {
            ready!(Pin::new(&mut (&mut *this.stream).take(READ_BYTES)).poll_read(cx, into))?;
        } else {
            into.put_slice(
                &this
                    .unread
                    .split_to(this.unread.len().min(into.remaining())),
            );
            if this.unread.is_empty() {
                // Even empty, it keeps its buffer.
                this.unread = Bytes::new();
            }
        }
        if !this.is_in_handler() {
            this.client.timer.set(WaitingOn::Client);
            this.head_bytes += into.filled().len() - before;
        }
        Poll::Ready(Ok(()))
    }
}

impl AsyncWrite for Watched<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.poll_write_vectored(cx, &[IoSlice::new(bytes)])
    }

    fn poll_write_vectored(
        mut self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let poll = Pin::new(&mut *self.stream).poll_write_vectored(cx, parts);
        self.head_bytes = 0;
        self.handover.set_unflushed(true);
        if !self.is_in_handler() {
            let bytes: usize = parts.iter().map(|part| part.len()).sum();
            match poll {
                Poll::Ready(Ok(written)) if written == bytes => {
                    self.client.timer.set(WaitingOn::Nobody)
                }
                Poll::Ready(_) => self.client.timer.restart(),
                Poll::Pending => self.client.timer.set(WaitingOn::Client),
            }
        }
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        ready!(Pin::new(&mut *self.stream).poll_flush(cx))?;
        self.handover.set_unflushed(false);
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.handover.note_busy();
        Pin::new(&mut *self.stream).poll_shutdown(cx)
    }
}
