//! TLS to the nodes, if the run was given certificates to trust.

use std::io::{self, ErrorKind, Read, Write};
use std::net::SocketAddr;
use std::sync::Arc;

use cartwheel_admin_client::Trust;
use rustls::pki_types::ServerName;
use rustls::{ClientConfig, ClientConnection};

/// The settings that all of a run's connections share.
#[derive(Debug, Clone)]
pub struct Tls {
    pub(crate) trust: Trust,
    config: Arc<ClientConfig>,
}

impl Tls {
    pub(crate) fn from_pem_file(path: &str) -> anyhow::Result<Self> {
        let trust = Trust::from_pem_file(path.as_ref())?;
        Ok(Self {
            config: trust.for_sockets(),
            trust,
        })
    }

    /// The node's certificate must name the host in `advertised`, as it must for any client that follows the ring.
    pub(crate) fn begin(&self, advertised: &str) -> io::Result<ClientConnection> {
        let name = match advertised.parse::<SocketAddr>() {
            Ok(address) => address.ip().into(),
            Err(_) => {
                let host = advertised
                    .rsplit_once(':')
                    .map_or(advertised, |(host, _)| host);
                ServerName::try_from(host.to_owned()).map_err(io::Error::other)?
            }
        };
        let mut session =
            ClientConnection::new(self.config.clone(), name).map_err(io::Error::other)?;
        // An open loop's backlog waits here, as it would in a plain connection's own buffer.
        session.set_buffer_limit(None);
        Ok(session)
    }
}

/// Reads plaintext through a socket that does not block.
pub(crate) fn read(
    session: &mut ClientConnection,
    socket: &mut impl Read,
    into: &mut [u8],
) -> io::Result<usize> {
    loop {
        match session.reader().read(into) {
            Err(error) if error.kind() == ErrorKind::WouldBlock => {}
            outcome => return outcome,
        }
        session.read_tls(socket)?;
        session.process_new_packets().map_err(io::Error::other)?;
    }
}

/// Takes all of `unsent`, and writes until nothing is left or the socket would block.
pub(crate) fn write(
    session: &mut ClientConnection,
    socket: &mut impl Write,
    unsent: &mut Vec<u8>,
) -> io::Result<()> {
    session.writer().write_all(unsent)?;
    unsent.clear();
    while session.wants_write() {
        session.write_tls(socket)?;
    }
    Ok(())
}
