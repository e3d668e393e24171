//! Serving a connection without hyper or the router, for as long as its requests are plain.
//!
//! Every request waits for another data center, and meanwhile its state falls out of the processor's
//! caches. Here that state is one small buffer. The first request that is anything else, wrong and slow
//! ones included, takes the connection to hyper for good. So every rule of HTTP is still hyper's.

use std::cell::RefCell;
use std::io::{self, Write};
use std::pin::pin;
use std::sync::Arc;
use std::time::{Duration, SystemTime};

use axum::http::StatusCode;
use cartwheel_protocol::Request;
use cartwheel_runtime::meter::Kind;
use tokio::io::{AsyncReadExt, AsyncWriteExt};
use tokio::time::timeout;

use super::carts::Cart;
use super::deadline::write_and_renew;
use super::plain::{NotPlain, Plain};
use super::{Problem, READY_PATH, Ready, Receipt, Reservation, problem};
use crate::limits::{ALLOWANCE_BYTES, Client, MemoryPermit, WaitingOn, read_within_budget};
use crate::listener::{Shared, Stop, Stream};
use crate::{store, timing};

const BUFFER_BYTES: usize = 1 << 10;
const KEPT_BUFFER_BYTES: usize = 2 << 10;
/// Many clients send a request's head and body apart. One that takes longer than this is slow.
const PATIENCE: Duration = Duration::from_millis(200);

/// With the lifetime that a write asks for.
type Checked = (Request, Option<Duration>);

/// Gives what it has read of the first request that is not plain, or nothing if the connection is over.
pub async fn serve_connection(
    stream: &mut dyn Stream,
    shared: &Shared,
    client: &Arc<Client>,
    stop: &Stop,
) -> io::Result<Option<Vec<u8>>> {
    let (mut input, mut output) = (Vec::with_capacity(BUFFER_BYTES), Vec::new());
    let mut stopping = pin!(stop.comes());
    loop {
        if input.is_empty() {
            tokio::select! {
                biased;
                read = stream.read_buf(&mut input) => if read? == 0 { return Ok(None) },
                () = &mut stopping => return Ok(None),
            }
        }
        let (request, length) = match check(shared, client, &input) {
            Ok(checked) => checked,
            Err(NotPlain::Yet) => {
                client.timer.set(WaitingOn::Client);
                client.count_buffers(input.capacity());
                match timeout(PATIENCE, stream.read_buf(&mut input))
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

        client.timer.set(WaitingOn::Node);
        let command = request.as_ref().map(|(it, _)| match it {
            Request::Write(_) => client.begin(timing::WRITE_CART, Some(Kind::Write), it.key()),
            _ => client.begin(timing::READ_CART, Some(Kind::Read), it.key()),
        });
        let (status, mut permit) = answer(shared, client, request, &mut output).await;
        if let Some(command) = command {
            client.end(
                &shared.store.handle,
                command,
                timing::outcome_of_status(status),
            );
        }
        // A health checker is told to reconnect, so that its deadline never cuts a check short.
        let is_last = shared.checks.is_stopping() || client.is_stranger_near_deadline();
        put_head(status, is_last, &mut output);
        if permit.is_some() || output.len() > ALLOWANCE_BYTES {
            permit
                .get_or_insert_with(|| MemoryPermit::empty(client))
                .resize(output.len());
        }
        client.timer.set(WaitingOn::Client);
        client.count_buffers(input.capacity() + output.len().min(ALLOWANCE_BYTES));
        stream.write_all(&output).await?;
        stream.flush().await?;
        if is_last {
            return Ok(None);
        }
        client.timer.set(WaitingOn::Nobody);
        output.clear();
        output.shrink_to(KEPT_BUFFER_BYTES);
        if input.is_empty() {
            input.shrink_to(KEPT_BUFFER_BYTES);
        }
        client.count_buffers(input.capacity() + output.capacity());
    }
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

/// Writes the body. A large one comes with the permit that was reserved for it.
async fn answer(
    shared: &Shared,
    client: &Arc<Client>,
    request: Option<Checked>,
    output: &mut Vec<u8>,
) -> (StatusCode, Option<MemoryPermit>) {
    let Some((request, lifetime)) = request else {
        let ready = Ready::of(shared);
        match &ready {
            Ok(ready) => put_json(ready, output),
            Err(problem) => put_json(problem, output),
        }
        return (
            ready.map_or_else(|problem| problem.status(), |_| StatusCode::OK),
            None,
        );
    };
    let store = &shared.store;
    let mut permit = None;
    let written = match request {
        Request::Read(read) => {
            let key = read.key.clone();
            let outcome;
            (outcome, permit) = read_within_budget(&store.handle, client, *read, None).await;
            store::boxed_found(outcome)
                .map(|found| Cart::write(store, &key, &found, output))
                .map_err(Problem::from)
        }
        Request::Write(write) => {
            let receipt = match lifetime {
                None => Receipt::of(store, client, *write).await.map(|it| it.0),
                Some(lifetime) => {
                    let reservation = Reservation::new(client);
                    Box::pin(write_and_renew(store, &reservation, *write, lifetime)).await
                }
            };
            receipt.map(|it| put_json(&it, output))
        }
        _ => unreachable!("a plain request reads or writes one cart"),
    };
    let Err(problem) = written else {
        return (StatusCode::OK, permit);
    };
    put_json(&problem, output);
    (problem.status(), None)
}

fn put_json(answer: &impl serde::Serialize, output: &mut Vec<u8>) {
    serde_json::to_writer(output, answer).expect("an answer is plain data");
}

/// Puts it in front of the body.
fn put_head(status: StatusCode, is_last: bool, output: &mut Vec<u8>) {
    let (body_bytes, mut digits) = (output.len(), itoa::Buffer::new());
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
        digits.format(body_bytes),
        "\r\ncache-control: no-store",
    ];
    parts
        .iter()
        .for_each(|part| output.extend_from_slice(part.as_bytes()));
    put_date_and_end(output);
    output.rotate_left(body_bytes);
}

fn put_date_and_end(output: &mut Vec<u8>) {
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
        output.extend_from_slice(line);
    });
}
