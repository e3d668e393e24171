//! Serving a connection without hyper or the router, for as long as its requests are plain.
//!
//! Every request waits for another data center, and meanwhile its state falls out of the processor's caches. Here that
//! state is small, and has no buffer. One that is taken only while it is used is the one that the last connection has just
//! given back, and is still cached.
//!
//! Any other request, wrong and slow ones included, goes to hyper. So every rule of HTTP is still hyper's.

use std::cell::RefCell;
use std::future::poll_fn;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::task::{Context, Poll, ready};
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use cartwheel_protocol::{Read, Reply, Request};
use cartwheel_runtime::Stopped;
use cartwheel_runtime::meter::Kind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::carts::Cart;
use super::deadline::write_and_renew;
use super::plain::{NotPlain, Plain};
use super::{Problem, READY_PATH, Ready, Receipt, Reservation, problem};
use crate::limits::{
    ALLOWANCE_BYTES, Client, MemoryPermit, SMALL_ROW_BYTES, WaitingOn, read_within_budget,
};
use crate::listener::{Shared, Stop, Stream};
use crate::store::{self, Store};
use crate::timing;

/// Room for a request or a response with a busy cart's context.
const BUFFER_BYTES: usize = 8 << 10;
/// What is left free in front of a body, for the longest head.
const HEAD_BYTES: usize = 256;
/// Many clients send a request's head and body apart. One that takes longer than this is slow.
const PATIENCE: Duration = Duration::from_millis(200);

/// With the lifetime that a write asks for.
type Checked = (Request, Option<Duration>);

/// `input` has been read already. Gives what it has read of the first request that is not plain, or nothing if the connection is over.
pub async fn serve_connection(
    stream: &mut dyn Stream,
    mut input: Vec<u8>,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) -> io::Result<Option<Vec<u8>>> {
    let mut stopping = pin!(stop.comes());
    client.count_buffers(input.capacity());
    loop {
        if input.is_empty() {
            tokio::select! {
                biased;
                read = poll_fn(|cx| poll_input(cx, stream)) => input = read?,
                () = &mut stopping => {}
            }
            if input.is_empty() {
                return Ok(None);
            }
        }
        let (request, length) = match check(shared, client, &input) {
            Ok(checked) => checked,
            Err(NotPlain::Yet) => {
                client.timer.set(WaitingOn::Client);
                client.count_buffers(input.capacity());
                match Box::pin(timeout(PATIENCE, stream.read_buf(&mut input)))
                    .await
                    .unwrap_or(Ok(0))?
                {
                    0 => return Ok(Some(input)),
                    _ => continue,
                }
            }
            Err(NotPlain::Ever) => return Ok(Some(input)),
        };
        input.drain(..length);
        if input.is_empty() {
            input = Vec::new();
        }

        client.timer.set(WaitingOn::Node);
        let command = request.as_ref().map(|(it, _)| match it {
            Request::Write(_) => client.begin(timing::WRITE_CART, Some(Kind::Write), it.key()),
            _ => client.begin(timing::READ_CART, Some(Kind::Read), it.key()),
        });
        let (status, mut output, mut permit) = answer(shared, client, request).await;
        if let Some(command) = command {
            client.end(
                &shared.store.handle,
                command,
                timing::outcome_of_status(status),
            );
        }
        // A health checker is told to reconnect, so that its deadline never cuts a check short.
        let is_last = shared.checks.is_stopping() || client.is_stranger_near_deadline();
        let start = put_head(status, is_last, &mut output);
        if permit.is_some() || output.len() > ALLOWANCE_BYTES {
            permit
                .get_or_insert_with(|| MemoryPermit::empty(client))
                .resize(output.len());
        }
        client.timer.set(WaitingOn::Client);
        client.count_buffers(input.capacity() + output.len().min(ALLOWANCE_BYTES));
        stream.write_all(&output[start..]).await?;
        stream.flush().await?;
        if is_last {
            return Ok(None);
        }
        client.timer.set(WaitingOn::Nobody);
        client.count_buffers(input.capacity());
    }
}

/// Gives what has come, which is nothing if the client has closed.
fn poll_input(cx: &mut Context, stream: &mut dyn Stream) -> Poll<io::Result<Vec<u8>>> {
    let mut input = Vec::with_capacity(BUFFER_BYTES);
    ready!(pin!(AsyncReadExt::read_buf(stream, &mut input)).poll(cx))?;
    Poll::Ready(Ok(input))
}

/// Gives the request, unless it is the health check, and its length.
fn check(
    shared: &Shared,
    client: &Client,
    input: &[u8],
) -> Result<(Option<Checked>, usize), NotPlain> {
    let plain = Plain::parse(input)?;
    let proof = plain.caller.proof();
    let access = shared.credentials.access_of(proof);
    plain
        .caller
        .admit(shared, access.as_ref())
        .or(Err(NotPlain::Ever))?;
    if let Some(access) = access {
        client
            .authenticate(proof, access.role)
            .or(Err(NotPlain::Ever))?;
    }
    let request = || plain.request(&shared.store.checker).ok_or(NotPlain::Ever);
    Ok((
        (plain.caller.path != READY_PATH)
            .then(request)
            .transpose()?,
        plain.length,
    ))
}

/// Gives the body, behind room for its head. A large one comes with the permit that was reserved for it.
async fn answer(
    shared: &Shared,
    client: &Arc<Client>,
    request: Option<Checked>,
) -> (StatusCode, Vec<u8>, Option<MemoryPermit>) {
    let store = &shared.store;
    let mut permit = None;
    let body = match request {
        None => Ready::of(shared).map(|it| json(&it)),
        Some((Request::Read(read), _)) => {
            let key = read.key.clone();
            let outcome;
            (outcome, permit) = read_cart(store, client, read).await;
            store::boxed_found(outcome)
                .map(|found| body(|output| Cart::write(store, &key, &found, output)))
                .map_err(Problem::from)
        }
        Some((Request::Write(write), None)) => {
            (Receipt::of(store, client, write).await).map(|(it, _)| json(&it))
        }
        Some((Request::Write(write), Some(lifetime))) => {
            let reservation = Reservation::new(client);
            let renewing = Box::pin(write_and_renew(store, &reservation, *write, lifetime));
            renewing.await.map(|it| json(&it))
        }
        Some(_) => unreachable!("a plain request reads or writes one cart"),
    };
    match body {
        Ok(body) => (StatusCode::OK, body, permit),
        Err(problem) => (problem.status(), json(&problem), None),
    }
}

/// The state for reserving memory is boxed, since few carts need it.
async fn read_cart(
    store: &Store,
    client: &Arc<Client>,
    mut read: Box<Read>,
) -> (Result<Reply, Stopped>, Option<MemoryPermit>) {
    let mut known_bytes = None;
    if client.limits.size_hints.expects_small(&read.key) {
        read.max_bytes = SMALL_ROW_BYTES;
        (read, known_bytes) = match client.call(&store.handle, Request::Read(read)).await {
            Ok(Reply::TooLarge { read, bytes }) => (read, Some(bytes)),
            outcome => return (outcome, None),
        };
    }
    Box::pin(read_within_budget(
        &store.handle,
        client,
        *read,
        known_bytes,
    ))
    .await
}

fn body(put: impl FnOnce(&mut Vec<u8>)) -> Vec<u8> {
    let mut output = Vec::with_capacity(BUFFER_BYTES);
    output.resize(HEAD_BYTES, 0);
    put(&mut output);
    output
}

fn json(answer: &impl serde::Serialize) -> Vec<u8> {
    body(|output| serde_json::to_writer(output, answer).expect("an answer is plain data"))
}

/// Puts it in front of the body, and says where it starts.
fn put_head(status: StatusCode, is_last: bool, output: &mut [u8]) -> usize {
    let (end, mut digits) = (output.len(), itoa::Buffer::new());
    let parts = [
        "HTTP/1.1 ",
        status.as_str(),
        " ",
        status.canonical_reason().unwrap_or_default(),
        "\r\ncontent-type: ",
        if status.is_success() {
            "application/json"
        } else {
            problem::MEDIA_TYPE
        },
        if status == StatusCode::SERVICE_UNAVAILABLE {
            "\r\nretry-after: 1"
        } else {
            ""
        },
        if is_last { "\r\nconnection: close" } else { "" },
        "\r\ncontent-length: ",
        digits.format(end - HEAD_BYTES),
        "\r\ncache-control: no-store",
    ];
    let mut start = HEAD_BYTES;
    let mut put = |part: &[u8]| {
        start -= part.len();
        output[start..][..part.len()].copy_from_slice(part);
    };
    put_date_and_end(&mut put);
    parts.iter().rev().for_each(|part| put(part.as_bytes()));
    start
}

fn put_date_and_end(put: impl FnOnce(&[u8])) {
    thread_local!(static LATEST: RefCell<(u64, Vec<u8>)> = RefCell::default());
    let now = SystemTime::now();
    let second = now
        .duration_since(SystemTime::UNIX_EPOCH)
        .unwrap_or_default()
        .as_secs();
    LATEST.with_borrow_mut(|(of, line)| {
        if std::mem::replace(of, second) != second || line.is_empty() {
            line.clear();
            _ = write!(line, "\r\ndate: {}\r\n\r\n", httpdate::fmt_http_date(now));
        }
        put(line);
    });
}
