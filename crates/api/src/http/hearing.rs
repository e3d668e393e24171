//! Hearing from a client that has sent more requests behind a write, since a close [may be waiting](crate::presence) behind those.
//!
//! The connection reads ahead, and then sends a byte of the response for the client to acknowledge. Every response begins alike.

use std::future::poll_fn;
use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex};
use std::task::{Context, Poll, ready};
use std::time::Instant;

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};

use crate::limits::Client;
use crate::listener::Stream;
use crate::presence::LookAhead;

const OPENING: &[u8] = b"HTTP/1.";

/// A connection's stream, which whatever serves its requests shares with [`Self::attend`].
pub struct Hearing<'a> {
    client: &'a Arc<Client>,
    state: Mutex<State<'a>>,
}

struct State<'a> {
    stream: &'a mut dyn Stream,
    /// Present from the first time that a write has waited.
    look_ahead: Option<Box<LookAhead<'a>>>,
    /// So much of the next response has been sent.
    sent_ahead: usize,
    /// The last response is not yet all in the socket.
    is_mid_response: bool,
}

impl<'a> Hearing<'a> {
    pub fn new(stream: &'a mut dyn Stream, client: &'a Arc<Client>) -> Self {
        let state = Mutex::new(State {
            stream,
            look_ahead: None,
            sent_ahead: 0,
            is_mid_response: false,
        });
        Self { client, state }
    }

    /// Runs what serves the requests, and hears the client whenever one of them waits for that.
    pub async fn attend(&self, mut serving: Pin<&mut impl Future<Output = ()>>) {
        poll_fn(|cx| {
            let progress = serving.as_mut().poll(cx);
            if progress.is_pending() && self.client.presence.is_awaited() {
                let mut state = self.state.lock().unwrap();
                if let Poll::Ready(Err(_)) = state.hear(cx, self.client) {
                    state.look_ahead.iter_mut().for_each(|it| it.give_up());
                }
            }
            progress
        })
        .await
    }

    /// `write` is given the stream, unless the first of these bytes have been sent ahead.
    fn write(
        &self,
        length: usize,
        write: impl FnOnce(Pin<&mut dyn Stream>) -> Poll<io::Result<usize>>,
    ) -> Poll<io::Result<usize>> {
        let mut state = self.state.lock().unwrap();
        state.is_mid_response = true;
        if let Some(look_ahead) = &mut state.look_ahead
            && !self.client.presence.is_awaited()
        {
            look_ahead.end_request();
        }
        if state.sent_ahead > 0 {
            let length = length.min(state.sent_ahead);
            state.sent_ahead -= length;
            return Poll::Ready(Ok(length));
        }
        write(Pin::new(&mut *state.stream))
    }
}

impl<'a> State<'a> {
    fn hear(&mut self, cx: &mut Context, client: &'a Arc<Client>) -> Poll<io::Result<()>> {
        let look_ahead = (self.look_ahead).get_or_insert_with(|| LookAhead::new(client).into());
        ready!(look_ahead.poll_hear(cx, self.stream, Instant::now()))?;
        // The rest of an earlier response comes first. Its client has yet to read the beginning, and so is soon heard.
        if look_ahead.needs_a_byte() && !self.is_mid_response {
            match OPENING.get(self.sent_ahead..=self.sent_ahead) {
                Some(byte) => {
                    // Nothing else says when a client has stopped reading.
                    client.timer.wake_at_next_look(cx.waker());
                    self.sent_ahead += ready!(Pin::new(&mut *self.stream).poll_write(cx, byte))?;
                }
                None => look_ahead.do_without_a_byte(),
            }
        }
        look_ahead.note_reply();
        look_ahead.keep_waiting(cx);
        Pin::new(&mut *self.stream).poll_flush(cx)
    }
}

impl AsyncRead for &Hearing<'_> {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let state = &mut *self.state.lock().unwrap();
        match &mut state.look_ahead {
            Some(look_ahead) => look_ahead.poll_read(cx, state.stream, into),
            None => Pin::new(&mut *state.stream).poll_read(cx, into),
        }
    }
}

impl AsyncWrite for &Hearing<'_> {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.write(bytes.len(), |stream| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        let length = parts.iter().map(|it| it.len()).sum();
        self.write(length, |stream| stream.poll_write_vectored(cx, parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        let mut state = self.state.lock().unwrap();
        ready!(Pin::new(&mut *state.stream).poll_flush(cx))?;
        state.is_mid_response = false;
        Poll::Ready(Ok(()))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        Pin::new(&mut *self.state.lock().unwrap().stream).poll_shutdown(cx)
    }
}
