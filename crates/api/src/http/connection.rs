//! One HTTP connection, under watch.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll, ready};

use axum::Router;
use axum::body::{Body, HttpBody};
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, Request, StatusCode};
use axum::response::{IntoResponse, Response};
use bytes::Bytes;
use http_body_util::BodyExt;
use hyper::body::Incoming;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tower_service::Service;

use super::guard::Caller;
use super::{Problem, fast_path, problem};
use crate::auth::Role;
use crate::check::{MAX_REQUEST_BYTES, MAX_VALUE_BYTES, Wrong};
use crate::limits::{IdleTimer, MemoryPermit, Rejection, WaitingOn};
use crate::listener::{Shared, Stop, Stream};

/// A request's line and headers: room for the context of an object with very many versions.
const MAX_HEAD_BYTES: usize = 256 << 10;

pub async fn serve_connection(
    stream: &mut dyn Stream,
    router: Router,
    shared: &Shared,
    watch: &IdleTimer,
    stop: &Stop,
) {
    if let Ok(Some(unread)) = fast_path::serve_connection(stream, shared, watch, stop).await {
        let stream =
            Watched { unread: unread.into(), stream, watch, head_bytes: 0, share: shared.memory_permit() };
        // Boxed, so that connections which never need it stay small.
        Box::pin(serve_with_hyper(stream, router, shared, stop)).await;
    }
}

async fn serve_with_hyper(stream: Watched<'_>, router: Router, shared: &Shared, stop: &Stop) {
    let watch = stream.watch;
    let service = service_fn(|request| {
        let router = router.clone();
        async move {
            watch.set(WaitingOn::Node);
            let response = respond(shared, router, request).await;
            watch.set(WaitingOn::Client);
            Ok::<_, Infallible>(response)
        }
    });
    let mut builder = http1::Builder::new();
    // Without `writev`, every connection would keep a buffer the size of its largest response.
    builder.max_buf_size(MAX_HEAD_BYTES).half_close(true).writev(true);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(stream), service));
    let outcome = tokio::select! {
        biased;
        outcome = &mut connection => outcome,
        () = stop.comes() => {
            connection.as_mut().graceful_shutdown();
            connection.await
        }
    };
    match outcome {
        Err(error) if error.is_parse_too_large() => shared.meters.count(Rejection::TooLarge),
        Err(error) if error.is_parse() => shared.meters.count(Rejection::BadFrame),
        _ => {}
    }
}

async fn respond(shared: &Shared, router: Router, request: Request<Incoming>) -> Response {
    let role = Caller::of(&request).role(shared);
    let outcome = route(shared, router, request, role).await;
    // A refused request's body is left unread. And strangers could otherwise keep every connection open.
    let is_last = outcome.is_err() || role.is_none();
    let mut response = outcome.into_response();
    if is_last {
        response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
    }
    response
}

/// Bodies are read here, so that the bounds hold for every route, and so that a handler that finds fault
/// with a request leaves the connection fit for the next.
async fn route(
    shared: &Shared,
    mut router: Router,
    request: Request<Incoming>,
    role: Option<Role>,
) -> Result<Response, Problem> {
    if let Err((rejection, problem)) = Caller::of(&request).admit(shared, role) {
        shared.meters.count(rejection);
        return Err(problem);
    }
    let (head, body) = request.into_parts();
    let (body, _share) = if body.is_end_stream() || role.is_none() {
        (Bytes::new(), shared.memory_permit())
    } else {
        let limit =
            if head.uri.path().starts_with("/v1/objects/") { MAX_VALUE_BYTES } else { MAX_REQUEST_BYTES };
        read_body(shared, body, limit).await?
    };
    let Ok(response) = router.call(Request::from_parts(head, Body::from(body))).await;
    Ok(problem::ensure(response).await)
}

/// Keep the share for as long as the bytes, or anything made of them, are in use.
async fn read_body(
    shared: &Shared,
    mut body: Incoming,
    limit: usize,
) -> Result<(Bytes, MemoryPermit), Problem> {
    let too_large = || {
        shared.meters.count(Rejection::TooLarge);
        let detail =
            format!("this body may have at most {limit} bytes; split it over several keys or requests");
        Problem::new(StatusCode::PAYLOAD_TOO_LARGE, detail)
    };
    let declared = body.size_hint().exact().map(|length| usize::try_from(length).unwrap_or(usize::MAX));
    if declared.is_some_and(|length| length > limit) {
        return Err(too_large());
    }
    let mut share = shared.memory_permit();
    share.wait_to_hold(declared.unwrap_or(limit)).await;
    let collect = async {
        let mut bytes = Vec::with_capacity(declared.unwrap_or_default());
        while let Some(frame) = body.frame().await {
            let frame = frame
                .map_err(|error| Wrong::Syntax(format!("the body is broken ({error}); send it again")))?;
            bytes.extend_from_slice(&frame.into_data().unwrap_or_default());
            if bytes.len() > limit {
                return Err(too_large());
            }
        }
        share.hold(bytes.len());
        Ok((bytes.into(), share))
    };
    tokio::time::timeout(shared.timeout(), collect).await.unwrap_or_else(|_| {
        shared.meters.count(Rejection::SlowClient);
        let detail = format!("the body must arrive within {:?}; send it again", shared.timeout());
        Err(Problem::new(StatusCode::REQUEST_TIMEOUT, detail))
    })
}

/// A whole response, for a connection that is closed at once.
pub fn too_many_connections() -> String {
    let status = StatusCode::SERVICE_UNAVAILABLE;
    let body = Problem::new(status, "too many connections; reuse them, or raise --max-connections").to_json();
    let (kind, length) = (problem::MEDIA_TYPE, body.len());
    format!(
        "HTTP/1.1 {status}\r\ncontent-type: {kind}\r\ncontent-length: {length}\r\nconnection: close\r\n\r\n{body}"
    )
}

/// Tells the watch when a request has begun to arrive, and whether a response is being taken.
struct Watched<'a> {
    /// Taken from the stream already, by the fast path.
    unread: Bytes,
    stream: &'a mut dyn Stream,
    watch: &'a IdleTimer,
    /// How much has been read of a request that no handler has yet. A long one draws on the budget.
    head_bytes: usize,
    share: MemoryPermit,
}

impl AsyncRead for Watched<'_> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let (this, before) = (&mut *self, into.filled().len());
        if this.unread.is_empty() {
            ready!(Pin::new(&mut *this.stream).poll_read(cx, into))?;
        } else {
            into.put_slice(&this.unread.split_to(this.unread.len().min(into.remaining())));
        }
        if !this.watch.is(WaitingOn::Node) {
            this.watch.set(WaitingOn::Client);
            this.head_bytes += into.filled().len() - before;
        }
        Poll::Ready(if this.share.try_hold(this.head_bytes) {
            Ok(())
        } else {
            Err(io::ErrorKind::OutOfMemory.into())
        })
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
        self.share.hold(0);
        if !self.watch.is(WaitingOn::Node) {
            self.watch.set(if poll.is_ready() { WaitingOn::Nobody } else { WaitingOn::Client });
        }
        poll
    }

    fn poll_flush(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_flush(cx)
    }

    fn poll_shutdown(mut self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.stream).poll_shutdown(cx)
    }
}
