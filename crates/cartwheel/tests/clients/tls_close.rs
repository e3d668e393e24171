//! A TLS client may close with `close_notify` alone, and keep its socket until the node has done the same.

use std::io::{Read, Write};
use std::net::{SocketAddr, TcpStream};
use std::process::Command;
use std::sync::Arc;

use anyhow::{Result, ensure};
use cartwheel_harness::wait_for;
use rustls::crypto::aws_lc_rs::default_provider;
use rustls::pki_types::CertificateDer;
use rustls::pki_types::pem::PemObject;
use rustls::{ClientConfig, ClientConnection, RootCertStore, StreamOwned};

use crate::security::{Guarded, stdout};
use crate::{NODE, PATIENCE, assert_has, connect};

struct TlsNode {
    node: Guarded,
    config: Arc<ClientConfig>,
}

impl TlsNode {
    fn start() -> Result<Self> {
        let cluster = Guarded::plan()?;
        let request = format!(
            "req -x509 -newkey rsa:2048 -nodes -subj /CN=node -keyout key.pem -out cert.pem \
             -addext basicConstraints=CA:FALSE -addext subjectAltName=IP:{}",
            cluster.node(NODE).http_addr.ip()
        );
        stdout(
            Command::new("openssl")
                .current_dir(cluster.dir())
                .args(request.split(' '))
                .output()?,
        )?;
        let mut roots = RootCertStore::empty();
        roots.add(CertificateDer::from_pem_file(
            cluster.dir().join("cert.pem"),
        )?)?;
        let config = ClientConfig::builder_with_provider(default_provider().into())
            .with_safe_default_protocol_versions()?
            .with_root_certificates(roots)
            .with_no_client_auth()
            .into();
        let node = Guarded::start(cluster, &["--tls-cert=cert.pem", "--tls-key=key.pem"])?;
        let tls = Self { node, config };
        wait_for("the node to vote", PATIENCE, || {
            ensure!(tls.say("DBSIZE")?.starts_with(":0"));
            Ok(())
        })?;
        Ok(tls)
    }

    fn connect(&self, address: SocketAddr) -> Result<StreamOwned<ClientConnection, TcpStream>> {
        let mut tls = ClientConnection::new(self.config.clone(), address.ip().into())?;
        let mut socket = connect(address)?;
        tls.complete_io(&mut socket)?;
        tls.set_buffer_limit(None);
        Ok(StreamOwned::new(tls, socket))
    }

    /// Gives the replies to some commands, on a connection that stays open until they have come.
    fn say(&self, commands: &str) -> Result<String> {
        let mut stream = self.connect(self.node.cluster.node(NODE).redis_addr)?;
        stream.write_all(format!("{commands}\r\nQUIT\r\n").as_bytes())?;
        let mut replies = String::new();
        stream.read_to_string(&mut replies)?;
        Ok(replies)
    }

    /// Sends a request and `close_notify` together, and waits for the node to close.
    fn abandon(&self, address: SocketAddr, request: &str) -> Result<()> {
        let mut stream = self.connect(address)?;
        stream.conn.writer().write_all(request.as_bytes())?;
        stream.conn.send_close_notify();
        stream.flush()?;
        stream.read_to_end(&mut Vec::new())?;
        Ok(())
    }
}

#[test]
fn nothing_is_removed_for_a_client_that_has_sent_close_notify() -> Result<()> {
    let tls = TlsNode::start()?;
    let node = tls.node.cluster.node(NODE);
    tls.say("HINCRBY cart mug 1")?;
    let behind_unread_commands = "DEL cart\r\n".to_owned() + &"PING\r\n".repeat(4000);
    for (address, request) in [
        (node.redis_addr, "DEL cart\r\n"),
        (node.redis_addr, &behind_unread_commands),
        (
            node.http_addr,
            "PUT /v1/carts/cart/deadline HTTP/1.1\r\nHost: localhost\r\nContent-Length: 13\r\n\r\n{\"seconds\":0}",
        ),
        (
            node.http_addr,
            "POST /v1/carts/other/merge-from/cart HTTP/1.1\r\nHost: localhost\r\n\r\n",
        ),
    ] {
        tls.abandon(address, request)?;
        assert_eq!(tls.say("HLEN cart")?, ":1\r\n+OK\r\n", "{request:.40}");
    }
    Ok(())
}

/// Each of these writes looks for a close, which takes later commands out of the socket.
#[test]
fn looking_for_a_close_loses_no_command() -> Result<()> {
    let tls = TlsNode::start()?;
    let sets = String::from_iter((0..5000).map(|key| format!("SET {key} {key:0>50}\r\n")));
    let replies = tls.say(&sets)?;
    assert_eq!(replies.lines().find(|reply| *reply != "+OK"), None);
    assert_eq!(replies.lines().count(), 5001);
    assert_has(tls.say("GET 4999")?, "004999\r\n");
    Ok(())
}
