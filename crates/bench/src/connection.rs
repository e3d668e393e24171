//! One socket, and the requests that wait on it. Each reply answers the oldest request.

use std::collections::VecDeque;
use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;

use mio::net::TcpStream;
use mio::{Interest, Registry, Token};
use rustls::ClientConnection;

use crate::request::{Answer, Kind};
use crate::tls;
use crate::wire::{Undecoded, Wire};
use crate::workload::Operation;

/// An operation on its way.
pub struct Flight {
    pub operation: Operation,
    /// Microseconds on the run's clock.
    pub due: i64,
    /// Its first coordinator died under it.
    pub failed_over: bool,
    /// Its number with the shop workload's judge, while a node has it.
    pub case: Option<usize>,
}

pub enum Broken {
    /// The node is gone, or closed the connection.
    Closed,
    /// The node sent something that is no answer.
    Garbled(String),
}

impl From<io::Error> for Broken {
    fn from(_: io::Error) -> Self {
        Self::Closed
    }
}

pub struct Connection {
    stream: TcpStream,
    session: Option<Box<ClientConnection>>,
    unsent: Vec<u8>,
    /// The start of a reply whose end has not arrived.
    undecoded: Vec<u8>,
    greetings_awaited: usize,
    pub flights: VecDeque<Flight>,
}

impl Connection {
    pub fn open(
        address: SocketAddr,
        session: Option<ClientConnection>,
        wire: &dyn Wire,
        registry: &Registry,
        token: Token,
    ) -> io::Result<Self> {
        let mut stream = TcpStream::connect(address)?;
        stream.set_nodelay(true)?;
        registry.register(&mut stream, token, Interest::READABLE | Interest::WRITABLE)?;
        let mut unsent = Vec::new();
        wire.greet(&mut unsent);
        Ok(Self {
            stream,
            session: session.map(Box::new),
            unsent,
            undecoded: Vec::new(),
            greetings_awaited: wire.greetings(),
            flights: VecDeque::new(),
        })
    }

    pub fn is_greeted(&self) -> bool {
        self.greetings_awaited == 0
    }

    pub fn queue(&mut self, flight: Flight, wire: &dyn Wire) {
        wire.encode(
            flight.operation.cart,
            &flight.operation.request,
            &mut self.unsent,
        );
        self.flights.push_back(flight);
    }

    /// Writes as much as the socket takes. It signals when it will take more.
    pub fn flush(&mut self) -> Result<(), Broken> {
        match self.write() {
            Err(error)
                if matches!(
                    error.kind(),
                    ErrorKind::WouldBlock | ErrorKind::NotConnected
                ) =>
            {
                Ok(())
            }
            outcome => Ok(outcome?),
        }
    }

    fn write(&mut self) -> io::Result<()> {
        if let Some(session) = &mut self.session {
            return tls::write(session, &mut self.stream, &mut self.unsent);
        }
        while !self.unsent.is_empty() {
            let count = self.stream.write(&self.unsent)?;
            self.unsent.drain(..count);
        }
        Ok(())
    }

    /// Hands each whole reply that has arrived to `answered`.
    pub fn receive(
        &mut self,
        wire: &dyn Wire,
        (chunk, answer): (&mut [u8], &mut Answer),
        mut answered: impl FnMut(Flight, &Answer),
    ) -> Result<(), Broken> {
        loop {
            let read = match &mut self.session {
                Some(session) => tls::read(session, &mut self.stream, chunk),
                None => self.stream.read(chunk),
            };
            let count = match read {
                Ok(0) => return Err(Broken::Closed),
                Err(error) if error.kind() == ErrorKind::WouldBlock => return Ok(()),
                count => count?,
            };
            self.undecoded.extend_from_slice(&chunk[..count]);
            let mut rest = self.undecoded.as_slice();
            loop {
                let garbled =
                    || Broken::Garbled(rest[..rest.len().min(200)].escape_ascii().to_string());
                let length = match wire.decode(rest, answer) {
                    Ok(length) => length,
                    Err(Undecoded::Incomplete) => break,
                    Err(Undecoded::Garbled) => return Err(garbled()),
                };
                match (self.is_greeted(), answer.kind) {
                    (true, _) => answered(self.flights.pop_front().ok_or_else(garbled)?, answer),
                    (false, Kind::Ready) => self.greetings_awaited -= 1,
                    (false, _) => return Err(Broken::Closed),
                }
                rest = &rest[length..];
            }
            self.undecoded.drain(..self.undecoded.len() - rest.len());
            // A short read emptied a plain socket, which saves asking again.
            if count < chunk.len() && self.session.is_none() {
                return Ok(());
            }
        }
    }
}
