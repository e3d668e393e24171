//! `/v1/carts/KEY` over HTTP/1.1.

use std::fmt;

use serde::de::{MapAccess, Visitor};
use serde::{Deserialize, Deserializer};
use smallvec::SmallVec;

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
    items: Option<Items<'a>>,
    context: Option<&'a str>,
    token: Option<&'a str>,
    degraded: bool,
}

#[derive(Default)]
struct Items<'a>(SmallVec<[(&'a str, u64); 8]>);

impl<'de: 'a, 'a> Deserialize<'de> for Items<'a> {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        deserializer.deserialize_map(Self::default())
    }
}

impl<'de: 'a, 'a> Visitor<'de> for Items<'a> {
    type Value = Self;

    fn expecting(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str("a cart's items")
    }

    fn visit_map<A: MapAccess<'de>>(mut self, mut map: A) -> Result<Self, A::Error> {
        while let Some(line) = map.next_entry()? {
            self.0.push(line);
        }
        Ok(self)
    }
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
                let body = body_of(cart, context.as_deref(), changes);
                let mut digits = itoa::Buffer::new();
                append(
                    out,
                    &[b"POST /v1/carts/", &cart.key(), self.head.as_bytes()],
                );
                if let Some(key) = idempotency_key {
                    append(
                        out,
                        &[
                            b"Idempotency-Key: ",
                            digits.format(*key).as_bytes(),
                            b"\r\n",
                        ],
                    );
                }
                let length = digits.format(body.len()).as_bytes();
                append(
                    out,
                    &[
                        b"Content-Type: application/json\r\nContent-Length: ",
                        length,
                        b"\r\n\r\n",
                        &body,
                    ],
                );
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
                items: Some(Items(items)),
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

/// Names and contexts have nothing to escape.
fn body_of(cart: CartId, context: Option<&[u8]>, changes: &[Change]) -> Vec<u8> {
    let mut body = Vec::with_capacity(128 + context.map_or(0, <[u8]>::len));
    body.extend_from_slice(br#"{"changes":["#);
    for (place, change) in changes.iter().enumerate() {
        let (op, item, quantity) = match *change {
            Change::Add(item, n) => ("add", Some(item), Some(n)),
            Change::Set(item, n) => ("set", Some(item), Some(n)),
            Change::Remove(item) => ("remove", Some(item), None),
            Change::Clear => ("clear", None, None),
        };
        body.extend((place > 0).then_some(b','));
        append(&mut body, &[br#"{"op":""#, op.as_bytes(), b"\""]);
        if let Some(item) = item {
            append(&mut body, &[br#","item":""#, &cart.name(item), b"\""]);
        }
        if let Some(n) = quantity {
            append(
                &mut body,
                &[br#","quantity":"#, itoa::Buffer::new().format(n).as_bytes()],
            );
        }
        body.push(b'}');
    }
    body.push(b']');
    if let Some(context) = context {
        append(&mut body, &[br#","context":""#, context, b"\""]);
    }
    body.push(b'}');
    body
}

fn append(out: &mut Vec<u8>, parts: &[&[u8]]) {
    parts.iter().for_each(|part| out.extend_from_slice(part));
}
