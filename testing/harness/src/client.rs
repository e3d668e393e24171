//! A blocking client of one node. Keys go into paths as they are, and may end in a query.

use std::net::SocketAddr;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cartwheel_admin_client::Metrics;
use serde_json::{Value, json};

use crate::http::{Connection, Failure};

pub struct Client {
    pub(crate) addr: SocketAddr,
    connection: Option<Connection>,
    pub timeout: Duration,
}

pub struct Answer {
    pub status: u16,
    pub body: Vec<u8>,
}

impl Answer {
    /// The body of a successful answer, or null if it has none.
    pub fn json(&self) -> Result<Value> {
        let Self { status, body } = self;
        ensure!(
            (200..300).contains(status),
            "{status}: {}",
            String::from_utf8_lossy(body)
        );
        Ok(if body.is_empty() {
            Value::Null
        } else {
            serde_json::from_slice(body)?
        })
    }
}

impl Client {
    pub fn new(addr: SocketAddr) -> Self {
        Self {
            addr,
            connection: None,
            timeout: Duration::from_secs(10),
        }
    }

    /// Sends one request, once.
    pub fn send(
        &mut self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<Answer, Failure> {
        let (addr, length) = (self.addr, body.len());
        let mut head =
            format!("{method} {path} HTTP/1.1\r\nhost: {addr}\r\ncontent-length: {length}\r\n");
        for (name, value) in headers {
            head += &format!("{name}: {value}\r\n");
        }
        let request = [head.as_bytes(), b"\r\n", body].concat();
        let (status, body) =
            self.on_connection(|connection, timeout| connection.exchange(&request, timeout))?;
        Ok(Answer { status, body })
    }

    /// The connection is kept only if the exchange succeeds, so no answer is taken for a later request's.
    pub(crate) fn on_connection<T>(
        &mut self,
        exchange: impl FnOnce(&mut Connection, Duration) -> std::io::Result<T>,
    ) -> Result<T, Failure> {
        let mut connection = match self.connection.take().filter(Connection::is_open) {
            Some(connection) => connection,
            None => Connection::open(self.addr, self.timeout).map_err(Failure::NotSent)?,
        };
        let answer = exchange(&mut connection, self.timeout).map_err(Failure::Unanswered)?;
        self.connection = Some(connection);
        Ok(answer)
    }

    pub fn send_json(
        &mut self,
        method: &str,
        path: &str,
        headers: &[(&str, &str)],
        body: &Value,
    ) -> Result<Answer, Failure> {
        let headers = [headers, &[("content-type", "application/json")]].concat();
        self.send(method, path, &headers, body.to_string().as_bytes())
    }

    pub fn get(&mut self, path: &str) -> Result<Answer, Failure> {
        self.send("GET", path, &[], b"")
    }

    pub fn cart(&mut self, key: &str) -> Result<Answer, Failure> {
        self.get(&format!("/v1/carts/{key}"))
    }

    pub fn add(&mut self, key: &str, item: &str, quantity: u64) -> Result<Answer, Failure> {
        self.change(
            key,
            &Value::Null,
            json!({"op": "add", "item": item, "quantity": quantity}),
        )
    }

    /// `context` is null, or as an answer gave it.
    pub fn change(&mut self, key: &str, context: &Value, change: Value) -> Result<Answer, Failure> {
        // Of concurrent details or texts the latest shows, and a fast disk saves two writes in one tick of the clock.
        if change.get("details").or(change.get("value")).is_some() {
            std::thread::sleep(Duration::from_millis(1));
        }
        let mut body = json!({"changes": [change]});
        if !context.is_null() {
            body["context"] = context.clone();
        }
        self.send_json("POST", &format!("/v1/carts/{key}"), &[], &body)
    }

    pub fn object(&mut self, key: &str) -> Result<Answer, Failure> {
        self.get(&format!("/v1/objects/{key}"))
    }

    pub fn put(&mut self, key: &str, context: &Value, value: &[u8]) -> Result<Answer, Failure> {
        let header = context
            .as_str()
            .map(|context| ("cartwheel-context", context));
        self.send(
            "PUT",
            &format!("/v1/objects/{key}"),
            header.as_slice(),
            value,
        )
    }

    pub fn delete(&mut self, key: &str, context: &Value) -> Result<Answer, Failure> {
        let header = context
            .as_str()
            .map(|context| ("cartwheel-context", context));
        self.send(
            "DELETE",
            &format!("/v1/objects/{key}"),
            header.as_slice(),
            b"",
        )
    }

    pub fn status(&mut self) -> Result<Value> {
        self.get("/v1/admin/status")?.json()
    }

    /// Each owner's own copy of `carts/KEY` or `objects/KEY`, by node. Asking repairs nothing.
    pub fn replicas(&mut self, path: &str) -> Result<Vec<(String, Value)>> {
        let answer = self.get(&format!("/v1/admin/replicas/{path}"))?.json()?;
        let field = if path.starts_with("carts/") {
            "items"
        } else {
            "versions"
        };
        let replicas = answer["replicas"]
            .as_array()
            .context("no replicas are listed")?;
        let copy = |r: &Value| {
            Ok((
                r["node"].as_str().context("no node")?.into(),
                r[field].clone(),
            ))
        };
        replicas.iter().map(copy).collect()
    }

    /// The sum of the samples of one metric whose labels include all of `labels`, each written as
    /// `traffic="gossip"`.
    pub fn metric(&mut self, name: &str, labels: &[&str]) -> Result<f64> {
        let metrics = Metrics::from(String::from_utf8(self.get("/metrics")?.body)?);
        metrics
            .sum(name, labels)
            .with_context(|| format!("no metric {name} with {labels:?}"))
    }

    /// The values in a list of versions, sorted.
    pub fn values(versions: &Value) -> Result<Vec<Vec<u8>>> {
        let decode = |version: &Value| {
            Ok(BASE64_STANDARD.decode(version["value"].as_str().context("no value")?)?)
        };
        let versions = versions.as_array().context("no versions are listed")?;
        let mut values = versions.iter().map(decode).collect::<Result<Vec<_>>>()?;
        values.sort();
        Ok(values)
    }
}
