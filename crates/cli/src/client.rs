//! Reaching a node.

use std::fs;
use std::path::PathBuf;
use std::sync::Arc;
use std::time::Duration;

use anyhow::{Context, Result, bail, ensure};
use cartwheel_admin::api::Overview;
use percent_encoding::{NON_ALPHANUMERIC, utf8_percent_encode};
use serde::Serialize;
use serde::de::DeserializeOwned;
use ureq::tls::{Certificate, PemItem, TlsConfig, parse_pem};

const TIMEOUT: Duration = Duration::from_secs(30);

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
        let mut config =
            ureq::Agent::config_builder().timeout_global(Some(TIMEOUT)).http_status_as_error(false);
        if scheme == "https" {
            let provider = Arc::new(rustls::crypto::aws_lc_rs::default_provider());
            let tls = TlsConfig::builder()
                .unversioned_rustls_crypto_provider(provider)
                .root_certs(self.roots()?.into());
            config = config.tls_config(tls.build());
        }
        let token = match &self.token_file {
            Some(path) => {
                Some(fs::read_to_string(path).with_context(|| format!("cannot read {}", path.display()))?)
            }
            None => std::env::var("CARTWHEEL_TOKEN").ok(),
        };
        Ok(Client {
            agent: config.proxy(None).max_idle_connections(0).build().into(),
            scheme: scheme.into(),
            host: host.trim_end_matches('/').into(),
            token: token.map(|token| token.trim().into()),
        })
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

#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    scheme: String,
    host: String,
    token: Option<String>,
}

impl Client {
    /// The same credentials, for another node.
    pub fn at(&self, host: &str) -> Self {
        Self { host: host.into(), ..self.clone() }
    }

    pub fn overview(&self) -> Result<Overview> {
        self.get("/v1/admin/overview")
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send("GET", path, &[], &[])
    }

    pub fn send<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<T> {
        let Self { agent, scheme, host, token } = self;
        let bearer = token.as_ref().map(|token| format!("Bearer {token}"));
        let mut request =
            ureq::http::Request::builder().method(method).uri(format!("{scheme}://{host}{path}"));
        for (name, value) in
            headers.iter().copied().chain(bearer.as_deref().map(|value| ("authorization", value)))
        {
            request = request.header(name, value);
        }
        let request = request.body(body).context("the address, the token or a header is malformed")?;
        let unanswered = || format!("no answer from {scheme}://{host}; name a running node with --addr");
        let mut answer = agent.run(request).with_context(unanswered)?;
        let bytes = answer.body_mut().with_config().read_to_vec().with_context(unanswered)?;
        match answer.status().as_u16() {
            200 => serde_json::from_slice(&bytes)
                .with_context(|| format!("{host} does not answer as Cartwheel does")),
            401 => bail!("{host} wants one of its tokens: give it with --token-file, or in CARTWHEEL_TOKEN"),
            status => {
                let problem: serde_json::Value = serde_json::from_slice(&bytes).unwrap_or_default();
                bail!("{} ({status})", problem["detail"].as_str().unwrap_or("the request failed"))
            }
        }
    }
}

pub const JSON: (&str, &str) = ("content-type", "application/json");

/// Makes any text one segment of a path, or one value of a query.
pub fn encode(text: &str) -> String {
    utf8_percent_encode(text, NON_ALPHANUMERIC).to_string()
}
