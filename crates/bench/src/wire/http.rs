//! `/v1/carts/KEY` over HTTP/1.1.

use std::collections::BTreeMap;

use serde::Deserialize;
use serde_json::json;

use super::Undecoded::{self, Garbled, Incomplete};
use super::Wire;
use crate::request::{Answer, CartId, Change, Kind, Request};

pub struct Http {
    /// The end of the request line, and the headers of every request.
    head: String,
}

impl Http {
    pub fn new(token: Option<&str>) -> Self {
        let authorization = token.map(|token| format!("Authorization: Bearer {token}\r\n"));
        Self {
            head: format!(
                " HTTP/1.1\r\nHost: localhost\r\n{}",
                authorization.unwrap_or_default()
            ),
        }
    }
}

#[derive(Deserialize)]
struct Body<'a> {
    #[serde(borrow)]
    items: Option<BTreeMap<&'a str, u64>>,
    context: Option<&'a str>,
    token: Option<&'a str>,
    degraded: bool,
}

impl Wire for Http {
    fn greet(&self, out: &mut Vec<u8>) {
        append(out, &[b"GET /health/ready", self.head.as_bytes(), b"\r\n"]);
    }

    fn encode(&self, cart: CartId, request: &Request, out: &mut Vec<u8>) {
        match request {
            Request::Read { after } => {
                append(out, &[b"GET /v1/carts/", &cart.key()]);
                if let Some(token) = after {
                    append(out, &[b"?after=", token]);
                }
                append(out, &[self.head.as_bytes(), b"\r\n"]);
            }
            Request::Hash(_) => unreachable!("the shop workload has its own wire"),
            Request::Write {
                context,
                changes,
                idempotency_key,
            } => {
                let name = |item| cart.name(item).escape_ascii().to_string();
                let changes = changes.iter().map(|change| match *change {
                    Change::Add(item, n) => json!({"op": "add", "item": name(item), "quantity": n}),
                    Change::Set(item, n) => json!({"op": "set", "item": name(item), "quantity": n}),
                    Change::Remove(item) => json!({"op": "remove", "item": name(item)}),
                    Change::Clear => json!({"op": "clear"}),
                });
                let mut body = json!({"changes": changes.collect::<Vec<_>>()});
                if let Some(context) = context {
                    body["context"] = String::from_utf8_lossy(context).into();
                }
                let body = body.to_string();
                append(
                    out,
                    &[b"POST /v1/carts/", &cart.key(), self.head.as_bytes()],
                );
                if let Some(key) = idempotency_key {
                    append(out, &[format!("Idempotency-Key: {key}\r\n").as_bytes()]);
                }
                let headers = format!(
                    "Content-Type: application/json\r\nContent-Length: {}\r\n\r\n",
                    body.len()
                );
                append(out, &[headers.as_bytes(), body.as_bytes()]);
            }
        }
    }

    fn decode(&self, bytes: &[u8], answer: &mut Answer) -> Result<usize, Undecoded> {
        let mut headers = [httparse::EMPTY_HEADER; 24];
        let mut response = httparse::Response::new(&mut headers);
        let httparse::Status::Complete(head) = response.parse(bytes).or(Err(Garbled))? else {
            return Err(Incomplete);
        };
        let length = response
            .headers
            .iter()
            .find(|header| header.name.eq_ignore_ascii_case("content-length"));
        let length = length
            .and_then(|header| str::from_utf8(header.value).ok()?.parse().ok())
            .ok_or(Garbled)?;
        let body = bytes[head..].get(..length).ok_or(Incomplete)?;

        match serde_json::from_slice(body) {
            _ if response.code != Some(200) => answer.refill(Kind::Refused, false, body),
            Ok(Body {
                token: Some(token),
                degraded,
                ..
            }) => answer.refill(Kind::Saved, degraded, token.as_bytes()),
            Ok(Body {
                items: Some(items),
                context: Some(context),
                degraded,
                ..
            }) => {
                answer.refill(Kind::Cart, degraded, context.as_bytes());
                for (name, quantity) in items {
                    answer
                        .lines
                        .push((name.as_bytes().try_into().or(Err(Garbled))?, quantity));
                }
            }
            _ => answer.refill(Kind::Ready, false, body),
        }
        Ok(head + length)
    }
}

fn append(out: &mut Vec<u8>, parts: &[&[u8]]) {
    parts.iter().for_each(|part| out.extend_from_slice(part));
}
