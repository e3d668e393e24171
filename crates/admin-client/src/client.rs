//! Sends requests to one node, each on a new connection.

use std::time::Duration;

use anyhow::{Context, Result, bail};
use serde::de::DeserializeOwned;
use ureq::tls::TlsConfig;

use crate::{Metrics, Status, Trust};

/// The header for a request whose body is JSON.
pub const JSON: (&str, &str) = ("content-type", "application/json");

/// A client of one node. Any answer but 200 is an error that carries the node's explanation.
#[derive(Clone)]
pub struct Client {
    agent: ureq::Agent,
    scheme: String,
    host: String,
    token: Option<String>,
    advice: Advice,
}

/// Text to append to two common errors, which tells a command's user which flag to change.
#[derive(Clone, Copy, Default)]
pub struct Advice {
    pub when_unanswered: &'static str,
    pub when_unauthorized: &'static str,
}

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
        let config = ureq::Agent::config_builder()
            .timeout_global(Some(timeout))
            .http_status_as_error(false)
            .tls_config(tls)
            .proxy(None)
            .max_idle_connections(0);
        let agent = config.build().into();
        Self { agent, scheme: scheme.into(), host: host.into(), token: None, advice: Advice::default() }
    }

    pub fn with_token(self, token: Option<String>) -> Self {
        Self { token, ..self }
    }

    pub fn with_advice(self, advice: Advice) -> Self {
        Self { advice, ..self }
    }

    /// A client of another node, with the same settings and credentials.
    pub fn at(&self, host: &str) -> Self {
        Self { host: host.into(), ..self.clone() }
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

    fn exchange(&self, method: &str, path: &str, headers: &[(&str, &str)], body: &[u8]) -> Result<Vec<u8>> {
        let Self { agent, scheme, host, token, advice } = self;
        let mut request =
            ureq::http::Request::builder().method(method).uri(format!("{scheme}://{host}{path}"));
        for (name, value) in headers {
            request = request.header(*name, *value);
        }
        if let Some(token) = token {
            request = request.header("authorization", format!("Bearer {token}"));
        }
        let request = request.body(body).context("the address, the token or a header is malformed")?;
        let unanswered = || format!("no answer from {scheme}://{host}{}", advice.when_unanswered);
        let mut answer = agent.run(request).with_context(unanswered)?;
        let bytes = answer.body_mut().with_config().read_to_vec().with_context(unanswered)?;
        match answer.status().as_u16() {
            200 => Ok(bytes),
            401 => bail!("{host} wants one of its tokens{}", advice.when_unauthorized),
            status => {
                let problem: serde_json::Value = serde_json::from_slice(&bytes).unwrap_or_default();
                bail!("{} ({status})", problem["detail"].as_str().unwrap_or("the request failed"))
            }
        }
    }
}
