//! Reaching a node.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_admin::api::Overview;
use cartwheel_admin_client::Advice;
use cartwheel_admin_client::tls::{Certificate, PemItem, TlsConfig, parse_pem};
pub use cartwheel_admin_client::{Client, JSON};
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;

const TIMEOUT: Duration = Duration::from_secs(30);
const ADVICE: Advice = Advice {
    when_unanswered: "; name a running node with --addr",
    when_unauthorized: ": give it with --token-file, or in CARTWHEEL_TOKEN",
};

#[derive(clap::Args)]
#[command(next_help_heading = "Connection and output")]
pub struct Connection {
    /// Any node's HTTP address: HOST:PORT, or https://HOST:PORT for TLS
    #[arg(long, global = true, env = "CARTWHEEL_ADDR", default_value = "127.0.0.1:8080")]
    addr: String,
    /// A file that holds a token and nothing else. Or put the token in CARTWHEEL_TOKEN
    #[arg(long, global = true, env = "CARTWHEEL_TOKEN_FILE", value_name = "FILE")]
    token_file: Option<PathBuf>,
    /// Use TLS, and trust the PEM certificates in this file rather than the system's
    #[arg(long, global = true, env = "CARTWHEEL_TLS_CA", value_name = "FILE")]
    tls_ca: Option<PathBuf>,
    /// Print JSON, for scripts
    #[arg(long, global = true)]
    pub json: bool,
}

impl Connection {
    pub fn open(&self) -> Result<Client> {
        let implied = if self.tls_ca.is_some() { "https" } else { "http" };
        let (scheme, host) = self.addr.split_once("://").unwrap_or((implied, &self.addr));
        let mut tls = TlsConfig::builder();
        if scheme == "https" {
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            tls = tls.unversioned_rustls_crypto_provider(provider).root_certs(self.roots()?.into());
        }
        let token = match &self.token_file {
            Some(path) => {
                Some(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?)
            }
            None => std::env::var("CARTWHEEL_TOKEN").ok(),
        };
        let client = Client::with_scheme(scheme, host.trim_end_matches('/'), tls.build(), TIMEOUT);
        Ok(client.with_token(token.map(|token| token.trim().into())).with_advice(ADVICE))
    }

    fn roots(&self) -> Result<Vec<Certificate<'static>>> {
        let Some(path) = &self.tls_ca else {
            let system = rustls_native_certs::load_native_certs().certs;
            return Ok(system.iter().map(|der| Certificate::from_der(der).to_owned()).collect());
        };
        let pem = fs::read(path).with_context(|| format!("cannot read {}", path.display()))?;
        let certificate = |item| if let Ok(PemItem::Certificate(found)) = item { Some(found) } else { None };
        let roots: Vec<_> = parse_pem(&pem).filter_map(certificate).collect();
        ensure!(!roots.is_empty(), "{} must hold a certificate in PEM", path.display());
        Ok(roots)
    }

    /// Prints `value` if JSON was asked for, and otherwise calls `for_people`.
    pub fn show<T: Serialize>(&self, value: &T, for_people: impl FnOnce(&T)) {
        if self.json {
            say!("{}", serde_json::to_string_pretty(value).expect("answers are plain data"));
        } else {
            for_people(value);
        }
    }
}

/// Asks one node for the state of the whole cluster.
pub fn fetch_overview(client: &Client) -> Result<Overview> {
    client.get("/v1/admin/overview")
}

/// Makes any text one segment of a path, or one value of a query.
pub fn encode(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
