//! A TLS connection that can be asked whether its client has closed it.
//!
//! A client may close with `close_notify` alone, and keep its socket until the node has answered in kind. The kernel
//! then shows only unread bytes. So the question is put to the TLS session, which decrypts what has come. It keeps that
//! for the connection's next read, and takes no more once it holds over 16 KiB.

use std::io::{self, IoSlice};
use std::pin::Pin;
use std::sync::{Arc, Mutex, Weak};
use std::task::{Context, Poll, Waker};

use tokio::io::{AsyncRead, AsyncWrite, ReadBuf};
use tokio_rustls::server;

use crate::limits::Metered;

/// The connection's end of a session.
pub struct TlsStream(Arc<Mutex<Session>>);

/// The end that `presence` has. It does not keep the connection open.
pub struct TlsWatch(Weak<Mutex<Session>>);

/// What a session knows of its client, once it has taken in all that it can.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Sight {
    Open,
    Closed,
    /// It has no room for the bytes that are waiting, and a close may be among them.
    Blocked,
}

struct Session {
    stream: server::TlsStream<Metered>,
    /// The read that waits. The socket will not wake it for bytes that a look has taken.
    reader: Option<Waker>,
    /// A look has met this, and the socket will not report it again.
    error: Option<io::ErrorKind>,
}

impl TlsStream {
    pub fn new(stream: server::TlsStream<Metered>) -> Self {
        Self(Arc::new(Mutex::new(Session {
            stream,
            reader: None,
            error: None,
        })))
    }

    pub fn watch(&self) -> TlsWatch {
        TlsWatch(Arc::downgrade(&self.0))
    }

    fn with<T>(&self, call: impl FnOnce(Pin<&mut server::TlsStream<Metered>>) -> T) -> T {
        call(Pin::new(&mut self.0.lock().unwrap().stream))
    }
}

impl TlsWatch {
    pub fn is_mid_record(&self) -> bool {
        self.0.upgrade().is_some_and(|session| {
            let session = session.lock().unwrap();
            let (socket, _) = session.stream.get_ref();
            (socket.tls_records.as_ref()).is_some_and(|it| it.is_mid_record())
        })
    }

    pub fn look(&self) -> Sight {
        let Some(session) = self.0.upgrade() else {
            return Sight::Closed;
        };
        let mut session = session.lock().unwrap();
        session.take_in().unwrap_or_else(|error| {
            session.error = Some(error.kind());
            Sight::Closed
        })
    }
}

impl Session {
    fn ensure_sound(&self) -> io::Result<()> {
        self.error.map_or(Ok(()), |kind| Err(kind.into()))
    }

    fn take_in(&mut self) -> io::Result<Sight> {
        self.ensure_sound()?;
        let (socket, tls) = self.stream.get_mut();
        while !tls
            .process_new_packets()
            .map_err(io::Error::other)?
            .peer_has_closed()
        {
            let read = match tls.read_tls(socket) {
                Err(error) if error.kind() == io::ErrorKind::WouldBlock => return Ok(Sight::Open),
                // This is how rustls says that its buffer is full.
                Err(error) if error.kind() == io::ErrorKind::Other => return Ok(Sight::Blocked),
                read => read,
            };
            if let Some(reader) = self.reader.take() {
                reader.wake();
            }
            if read? == 0 {
                break;
            }
        }
        Ok(Sight::Closed)
    }
}

impl AsyncRead for TlsStream {
    fn poll_read(
        self: Pin<&mut Self>,
        cx: &mut Context,
        into: &mut ReadBuf,
    ) -> Poll<io::Result<()>> {
        let mut session = self.0.lock().unwrap();
        session.ensure_sound()?;
        let read = Pin::new(&mut session.stream).poll_read(cx, into);
        session.reader = read.is_pending().then(|| cx.waker().clone());
        read
    }
}

impl AsyncWrite for TlsStream {
    fn poll_write(self: Pin<&mut Self>, cx: &mut Context, bytes: &[u8]) -> Poll<io::Result<usize>> {
        self.with(|stream| stream.poll_write(cx, bytes))
    }

    fn poll_write_vectored(
        self: Pin<&mut Self>,
        cx: &mut Context,
        parts: &[IoSlice],
    ) -> Poll<io::Result<usize>> {
        self.with(|stream| stream.poll_write_vectored(cx, parts))
    }

    fn is_write_vectored(&self) -> bool {
        true
    }

    fn poll_flush(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_flush(cx))
    }

    fn poll_shutdown(self: Pin<&mut Self>, cx: &mut Context) -> Poll<io::Result<()>> {
        self.with(|stream| stream.poll_shutdown(cx))
    }
}
