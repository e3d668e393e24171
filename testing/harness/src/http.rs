//! Just enough HTTP/1.1. A history is only true if the client never resends by itself and can tell
//! a request that never left from one that got no answer, which general clients do not promise.

use std::io::{self, Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::time::{Duration, Instant};

#[derive(Debug)]
pub enum Failure {
    NotSent(io::Error),
    Unanswered(io::Error),
}

impl std::fmt::Display for Failure {
    fn fmt(&self, f: &mut std::fmt::Formatter<'_>) -> std::fmt::Result {
        match self {
            Failure::NotSent(error) => write!(f, "could not connect: {error}"),
            Failure::Unanswered(error) => write!(f, "no answer: {error}"),
        }
    }
}

impl std::error::Error for Failure {}

pub(crate) struct Connection {
    stream: TcpStream,
}

impl Connection {
    pub fn open(addr: SocketAddr, timeout: Duration) -> io::Result<Self> {
        let stream = TcpStream::connect_timeout(&addr, timeout)?;
        stream.set_nodelay(true)?;
        Ok(Self { stream })
    }

    /// False if the server closed it while it was idle.
    pub fn is_open(&self) -> bool {
        let idle = self
            .stream
            .set_nonblocking(true)
            .and_then(|()| self.stream.peek(&mut [0]));
        idle.is_err_and(|error| error.kind() == io::ErrorKind::WouldBlock)
            && self.stream.set_nonblocking(false).is_ok()
    }

    /// Sends a whole request, and returns the answer's status and body.
    pub fn exchange(&mut self, request: &[u8], timeout: Duration) -> io::Result<(u16, Vec<u8>)> {
        let (status, head, body) = self.exchange_until(request, timeout, |received| {
            let Some((status, head, length)) = parse_head(received)? else {
                return Ok(None);
            };
            let (head, body) = received.split_at(head);
            Ok((body.len() >= length).then(|| (status, head.to_vec(), body.to_vec())))
        })?;
        if String::from_utf8_lossy(&head).contains("\r\nconnection: close\r\n") {
            // So that `is_open` need not race the server's own close.
            let _ = self.stream.shutdown(std::net::Shutdown::Both);
        }
        Ok((status, body))
    }

    /// Sends a whole request, and receives until `parse` finds a whole answer.
    pub fn exchange_until<T>(
        &mut self,
        request: &[u8],
        timeout: Duration,
        parse: impl Fn(&[u8]) -> io::Result<Option<T>>,
    ) -> io::Result<T> {
        let deadline = Instant::now() + timeout;
        self.stream.set_write_timeout(Some(timeout))?;
        self.stream.write_all(request)?;
        let mut received = Vec::new();
        loop {
            self.receive(&mut received, deadline)?;
            if let Some(answer) = parse(&received)? {
                return Ok(answer);
            }
        }
    }

    fn receive(&mut self, received: &mut Vec<u8>, deadline: Instant) -> io::Result<()> {
        let left = deadline.saturating_duration_since(Instant::now());
        self.stream
            .set_read_timeout(Some(left.max(Duration::from_micros(1))))?;
        let mut buffer = [0; 16 * 1024];
        match self.stream.read(&mut buffer) {
            Ok(0) => return Err(io::ErrorKind::UnexpectedEof.into()),
            Ok(count) => received.extend(&buffer[..count]),
            Err(error) if error.kind() == io::ErrorKind::Interrupted => {}
            Err(error) => return Err(error),
        }
        Ok(())
    }
}

/// The status, the length of the head and that of the body, once the whole head has come.
fn parse_head(received: &[u8]) -> io::Result<Option<(u16, usize, usize)>> {
    let mut headers = [httparse::EMPTY_HEADER; 32];
    let mut response = httparse::Response::new(&mut headers);
    let httparse::Status::Complete(head) = response.parse(received).map_err(io::Error::other)?
    else {
        return Ok(None);
    };
    let header = |name| {
        response
            .headers
            .iter()
            .find(|header| header.name.eq_ignore_ascii_case(name))
    };
    if header("transfer-encoding").is_some() {
        return Err(io::Error::other(
            "this client does not read chunked answers",
        ));
    }
    let length = header("content-length").and_then(|h| str::from_utf8(h.value).ok()?.parse().ok());
    Ok(Some((
        response.code.unwrap_or(0),
        head,
        length.unwrap_or(0),
    )))
}
