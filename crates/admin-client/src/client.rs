//! Sends requests to one node, each on a new connection unless it is told to keep them.

use std::fmt;
use std::time::Duration;

use anyhow::{Context, Result};
use serde::de::DeserializeOwned;
use ureq::config::{Config, ConfigBuilder};
use ureq::http::Uri;
use ureq::tls::TlsConfig;
use ureq::typestate::AgentScope;
use ureq::unversioned::resolver::{DefaultResolver, ResolvedSocketAddrs, Resolver};
use ureq::unversioned::transport::{DefaultConnector, NextTimeout};

use crate::{Metrics, Status, Trust};

/// The header for a request whose body is JSON.
pub const JSON: (&str, &str) = ("content-type", "application/json");

/// A client of one node. Any answer but 200 is an error that carries the node's explanation.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    scheme: String,
    host: String,
    /// What the certificate must be for, if not `host`.
    known_as: Option<String>,
    header: Option<(&'static str, String)>,
    token: Option<String>,
    advice: Advice,
}

/// Text to append to two common errors, which tells a command's user which flag to change.
#[derive(Clone, Copy, Default)]
pub struct Advice {
    pub when_unanswered: &'static str,
    pub when_unauthorized: &'static str,
}

/// The error for an answer other than 200.
#[derive(Debug)]
pub struct Refused {
    pub status: u16,
    explanation: String,
}

impl fmt::Display for Refused {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.explanation)
    }
}

impl std::error::Error for Refused {}

impl Client {
    /// A client over plain HTTP. `host` is `HOST:PORT`, and `timeout` covers each whole request.
    pub fn new(host: impl ToString, timeout: Duration) -> Self {
        Self::with_scheme("http", &host.to_string(), TlsConfig::default(), timeout)
    }

    /// The same over HTTPS.
    pub fn over_tls(host: &str, trust: &Trust, timeout: Duration) -> Self {
        Self::with_scheme("https", host, trust.for_http(), timeout)
    }

    fn with_scheme(scheme: &str, host: &str, tls: TlsConfig, timeout: Duration) -> Self {
        let agent = config_with(tls)
            .timeout_global(Some(timeout))
            .max_idle_connections(0)
            .build()
            .into();
        Self {
            agent,
            scheme: scheme.into(),
            host: host.into(),
            known_as: None,
            header: None,
            token: None,
            advice: Advice::default(),
        }
    }

    /// For many requests: keeps up to so many connections open for the next ones. The timeout then covers each step of a
    /// request, because one that covers the whole makes the library start a thread for every look-up of the host.
    pub fn keeping_connections(self, count: usize) -> Self {
        let (tls, timeout) = (
            self.agent.config().tls_config().clone(),
            self.agent.config().timeouts().global,
        );
        let config = config_with(tls)
            .timeout_connect(timeout)
            .timeout_send_request(timeout)
            .timeout_send_body(timeout)
            .timeout_recv_response(timeout)
            .timeout_recv_body(timeout)
            .max_idle_connections(count)
            .max_idle_connections_per_host(count);
        Self {
            agent: config.build().into(),
            ..self
        }
    }

    pub fn with_token(self, token: Option<String>) -> Self {
        Self { token, ..self }
    }

    pub fn with_advice(self, advice: Advice) -> Self {
        Self { advice, ..self }
    }

    /// Sends this header with every request.
    pub fn with_header(self, name: &'static str, value: &str) -> Self {
        let header = Some((name, value.into()));
        Self { header, ..self }
    }

    /// A client of another node, with the same settings and credentials.
    pub fn at(&self, host: &str) -> Self {
        Self {
            agent: self.agent.config().clone().into(),
            host: host.into(),
            known_as: None,
            ..self.clone()
        }
    }

    /// Such clients, to be tried in turn. Over TLS there are two:
    /// the node's certificate may be for its own address, or be one that all nodes share, for this client's host.
    pub fn ways_to(&self, host: &str) -> impl Iterator<Item = Self> + use<> {
        let name = self.known_as.as_ref().unwrap_or(&self.host);
        let (direct, config) = (self.at(host), self.agent.config().clone());
        let address = format!("https://{host}").parse().ok();
        let shared = address.filter(|_| self.scheme == "https").map(|it| Self {
            agent: ureq::Agent::with_parts(config, DefaultConnector::new(), Detour(it)),
            known_as: Some(name.clone()),
            ..direct.clone()
        });
        std::iter::once(direct).chain(shared)
    }

    pub fn status(&self) -> Result<Status> {
        self.get("/v1/admin/status")
    }

    pub fn metrics(&self) -> Result<Metrics> {
        Ok(String::from_utf8(self.exchange("GET", "/metrics", &[], &[])?)?.into())
    }

    /// Succeeds if the node is ready for clients.
    pub fn check_ready(&self) -> Result<()> {
        self.exchange("GET", "/health/ready", &[], &[]).map(drop)
    }

    pub fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.send("GET", path, &[], &[])
    }

    /// The answer as it was sent.
    pub fn get_text(&self, path: &str) -> Result<String> {
        Ok(String::from_utf8(self.exchange("GET", path, &[], &[])?)?)
    }

    /// Sends any request whose answer is JSON.
    pub fn send<T: DeserializeOwned>(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<T> {
        serde_json::from_slice(&self.exchange(method, path, headers, body)?)
            .with_context(|| format!("{} does not answer as Cartwheel does", self.host))
    }

    fn exchange(
        &self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Vec<u8>> {
        let Self {
            agent,
            scheme,
            host,
            known_as,
            header,
            token,
            advice,
        } = self;
        let name = known_as.as_ref().unwrap_or(host);
        let mut request = ureq::http::Request::builder()
            .method(method)
            .uri(format!("{scheme}://{name}{path}"));
        if let Some((name, value)) = header {
            request = request.header(*name, value);
        }
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let request = request
            .body(body)
            .context("the address, the token or a header is malformed")?;
        let unanswered = || format!("no answer from {scheme}://{host}{}", advice.when_unanswered);
        let mut answer = agent.run(request).with_context(unanswered)?;
        let bytes = answer
            .body_mut()
            .with_config()
            .read_to_vec()
            .with_context(unanswered)?;
        let status = answer.status().as_u16();
        let explanation = match status {
            200 => return Ok(bytes),
            401 => format!("{host} wants one of its tokens{}", advice.when_unauthorized),
            _ => {
                let problem: serde_json::Value = serde_json::from_slice(&bytes).unwrap_or_default();
                format!(
                    "{} ({status})",
                    problem["detail"].as_str().unwrap_or("the request failed")
                )
            }
        };
        Err(Refused {
            status,
            explanation,
        }
        .into())
    }
}

/// Finds every name at this one address.
#[derive(Debug)]
struct Detour(Uri);

impl Resolver for Detour {
    fn resolve(
        &self,
        _: &Uri,
        config: &Config,
        timeout: NextTimeout,
    ) -> Result<ResolvedSocketAddrs, ureq::Error> {
        DefaultResolver::default().resolve(&self.0, config, timeout)
    }
}

fn config_with(tls: TlsConfig) -> ConfigBuilder<AgentScope> {
    ureq::Agent::config_builder()
        .http_status_as_error(false)
        .tls_config(tls)
        .proxy(None)
}
