//! Reaching a node.

use std::fs;
use std::path::PathBuf;
use std::time::Duration;

use anyhow::{Context, Result, bail};
use cartwheel_admin::api::Overview;
use cartwheel_admin_client::{Advice, Trust};
pub use cartwheel_admin_client::{Client, JSON};
use cartwheel_api::http::CLUSTER_HEADER;
use cartwheel_runtime::files::text_of;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

const TIMEOUT: Duration = Duration::from_secs(30);
const ADVICE: Advice = Advice {
    when_unanswered: "; name a running node with --addr, and give --tls-ca if it speaks TLS",
    when_unauthorized: ": give it with --token-file, or in CARTWHEEL_TOKEN",
};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Any node's HTTP address: HOST:PORT, or https://HOST:PORT for TLS
    #[arg(
        long,
        global = true,
        env = "CARTWHEEL_ADDR",
        default_value = "127.0.0.1:8080"
    )]
    addr: String,
    /// A file that holds a token and nothing else. Or put the token in CARTWHEEL_TOKEN
    #[arg(long, global = true, env = "CARTWHEEL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust the PEM certificates in this file rather than the system's
    #[arg(long, global = true, env = "CARTWHEEL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    // Gains output that a program can parse; there is nothing to measure. Off because people read tables. Turn it on in
    // scripts. See journal/switches.md.
    /// Print JSON, for scripts
    #[arg(long, global = true)]
    pub json: bool,
}

impl Connection {
    pub fn open(&self) -> Result<Client> {
        let implied = if self.tls_ca.is_some() {
            "https"
        } else {
            "http"
        };
        let (scheme, host) = self.addr.split_once("://").unwrap_or((implied, &self.addr));
        let token = match &self.token_file {
            Some(path) => Some(
                fs::read(path)
                    .map(|bytes| text_of(&bytes))
                    .with_context(|| format!("cannot read {}", path.display()))?,
            ),
            None => std::env::var("CARTWHEEL_TOKEN").ok(),
        };
        let host = host.trim_end_matches('/');
        let client = match (scheme, &self.tls_ca) {
            ("https", Some(path)) => Client::over_tls(host, &Trust::from_pem_file(path)?, TIMEOUT),
            ("https", None) => Client::over_tls(host, &Trust::system(), TIMEOUT),
            ("http", None) => Client::new(host, TIMEOUT),
            ("http", Some(_)) => bail!(
                "--addr begins with http://, but --tls-ca or CARTWHEEL_TLS_CA asks for TLS; write https://, or leave that out"
            ),
            _ => bail!("--addr must be HOST:PORT, or begin with http:// or https://"),
        };
        Ok(client
            .with_token(token.map(|token| token.trim().into()))
            .with_advice(ADVICE))
    }

    /// Prints `value` if JSON was asked for, and otherwise calls `for_people`.
    pub fn show<T: Serialize>(&self, value: &T, for_people: impl FnOnce(&T)) {
        if self.json {
            say!(
                "{}",
                serde_json::to_string_pretty(value).expect("answers are plain data")
            );
        } else {
            for_people(value);
        }
    }
}

/// Asks one node for the state of the whole cluster.
pub fn fetch_overview(client: &Client) -> Result<Overview> {
    client.get("/v1/admin/overview")
}

/// The same, with a client that only nodes of that cluster obey. A member's address may pass to another cluster.
pub fn keep_to_cluster(client: Client) -> Result<(Client, Overview)> {
    let overview = fetch_overview(&client)?;
    let client = client.with_header(CLUSTER_HEADER, overview.shape.which_cluster());
    Ok((client, overview))
}

/// Makes any text one segment of a path, or one value of a query.
pub fn encode(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
