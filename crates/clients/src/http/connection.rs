//! One HTTP connection, under watch.

use std::convert::Infallible;
use std::io::{self, IoSlice};
use std::pin::{Pin, pin};
use std::task::{Context, Poll};

use axum::Router;
use axum::http::header::CONNECTION;
use axum::http::{HeaderValue, StatusCode};
use axum::response::IntoResponse;
use hyper::server::conn::http1;
use hyper::service::service_fn;
use hyper_util::rt::TokioIo;
use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tower_service::Service;

use super::{Problem, guard, problem};
use crate::bounds::{Move, Rejection, Watch};
use crate::doors::{Shared, Stream};

/// A request's line and headers: room for the context of an object with very many versions.
const MAX_HEAD_BYTES: usize = 256 << 10;

pub async fn converse(
    stream: &mut dyn Stream,
    router: Router,
    shared: &Shared,
    watch: &Watch,
    stopping: impl Future<Output = ()>,
) {
    // A stranger gets one answer and no more, or strangers could keep every connection open.
    let service = service_fn(|request| {
        let role = guard::role(shared, &request);
        let answer = guard::admit(shared, &request, role).map(|()| router.clone().call(request));
        async move {
            watch.set(Move::Node);
            let Ok(mut response) = match answer {
                Ok(answer) => answer.await,
                Err(problem) => Ok(problem.into_response()),
            };
            watch.set(Move::Client);
            if role.is_none() {
                response.headers_mut().insert(CONNECTION, HeaderValue::from_static("close"));
            }
            Ok::<_, Infallible>(problem::ensure(response).await)
        }
    });
    let mut builder = http1::Builder::new();
    // Without `writev`, every connection would keep a buffer the size of its largest response.
    builder.max_buf_size(MAX_HEAD_BYTES).half_close(true).writev(true);
    let mut connection = pin!(builder.serve_connection(TokioIo::new(Watched { stream, watch }), service));
    let outcome = tokio::select! {
        biased;
        outcome = &mut connection => outcome,
        () = stopping => {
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
    stream: &'a mut dyn Stream,
    watch: &'a Watch,
}

impl AsyncRead for Watched<'_> {
    fn poll_read(mut self: Pin<&mut Self>, cx: &mut Context, into: &mut ReadBuf) -> Poll<io::Result<()>> {
        let poll = Pin::new(&mut *self.stream).poll_read(cx, into);
        if poll.is_ready() && self.watch.is(Move::Nobody) {
            self.watch.set(Move::Client);
        }
        poll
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
        if !self.watch.is(Move::Node) {
            self.watch.set(if poll.is_ready() { Move::Nobody } else { Move::Client });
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
