//! Recognising a plain request: a small, well-formed read or write of a cart, with nothing special asked.
//! So is the health check, which pools send on the same connections.
//!
//! This refuses nothing. Whatever it is not sure of, hyper and the router will judge.

use std::time::Duration;

use axum::http::Method;
use cartwheel_protocol::Request;
use cartwheel_ring::Space;
use httparse::Status;

use super::extract::{IDEMPOTENCY_KEY, Query, key_in};
use super::guard::{CLUSTER_HEADER, Caller};
use super::{READY_PATH, carts, decode_write, modifiers};
use crate::check::Checker;

const MAX_BYTES: usize = 16 << 10;
const MAX_HEADERS: usize = 64;

pub struct Plain<'a> {
    pub caller: Caller<'a>,
    query: &'a str,
    idempotency_key: Option<&'a [u8]>,
    body: &'a [u8],
    /// Of the whole request.
    pub length: usize,
}

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum NotPlain {
    Yet,
    Ever,
}

impl<'a> Plain<'a> {
    pub fn parse(bytes: &'a [u8]) -> Result<Self, NotPlain> {
        let mut headers = [const { std::mem::MaybeUninit::uninit() }; MAX_HEADERS];
        let mut head = httparse::Request::new(&mut []);
        let head_bytes = match head.parse_with_uninit_headers(bytes, &mut headers) {
            Ok(Status::Complete(length)) => length,
            Ok(Status::Partial) if bytes.len() < MAX_BYTES => return Err(NotPlain::Yet),
            _ => return Err(NotPlain::Ever),
        };
        let (mut plain, body_bytes) = Self::from_head(&head).ok_or(NotPlain::Ever)?;
        plain.length = Some(head_bytes + body_bytes)
            .filter(|all| *all <= MAX_BYTES)
            .ok_or(NotPlain::Ever)?;
        plain.body = bytes.get(head_bytes..plain.length).ok_or(NotPlain::Yet)?;
        Ok(plain)
    }

    /// With the length of its body.
    fn from_head(head: &httparse::Request<'_, 'a>) -> Option<(Self, usize)> {
        let target = head
            .path
            .filter(|target| head.version == Some(1) && target.bytes().all(is_url_byte))?;
        let (path, query) = target.split_once('?').unwrap_or((target, ""));
        let is_cart = path
            .strip_prefix(carts::PREFIX)
            .is_some_and(|key| !key.contains('/'));
        (is_cart || (head.method, target) == (Some("GET"), READY_PATH)).then_some(())?;

        let [
            mut host,
            mut authorization,
            mut cluster,
            mut idempotency_key,
            mut length,
        ] = [None; 5];
        for header in head.headers.iter() {
            let is = |name| header.name.eq_ignore_ascii_case(name);
            let slot = match () {
                _ if is("host") => &mut host,
                _ if is("content-length") => &mut length,
                _ if is("authorization") => &mut authorization,
                _ if is(CLUSTER_HEADER) => &mut cluster,
                _ if is(IDEMPOTENCY_KEY) => &mut idempotency_key,
                _ if is("connection") && header.value.eq_ignore_ascii_case(b"keep-alive") => {
                    continue;
                }
                _ if ["connection", "transfer-encoding", "expect", "origin"]
                    .into_iter()
                    .any(is) =>
                {
                    return None;
                }
                _ if modifiers::objection(header.name, header.value).is_some() => return None,
                _ => continue,
            };
            slot.replace(header.value).is_none().then_some(())?;
        }

        let digits = length.unwrap_or(b"0");
        let body_bytes: u16 = str::from_utf8(digits)
            .ok()
            .filter(|text| !text.starts_with('+'))?
            .parse()
            .ok()?;
        let method = match head.method? {
            "GET" if body_bytes == 0 => Method::GET,
            "POST" => Method::POST,
            _ => return None,
        };
        let caller = Caller {
            method,
            path,
            host: Some(host?),
            origin: None,
            authorization,
            cluster,
        };
        Some((
            Self {
                caller,
                query,
                idempotency_key,
                body: &[],
                length: 0,
            },
            body_bytes.into(),
        ))
    }

    /// For a cart, with the lifetime that a write asks for. `None` if anything is wrong with it.
    pub fn request(&self, checker: &Checker) -> Option<(Request, Option<Duration>)> {
        let (key, query) = (
            key_in(Space::Cart, self.caller.path).ok()?,
            Query::parse(checker, self.query).ok()?,
        );
        match self.caller.method {
            Method::GET => Some((Request::Read(query.read(checker, key).ok()?.into()), None)),
            _ => decode_write(checker, key, self.body, query.w, self.idempotency_key)
                .ok()
                .map(|(write, lifetime)| (Request::Write(write.into()), lifetime)),
        }
    }
}

fn is_url_byte(byte: u8) -> bool {
    byte.is_ascii_alphanumeric() || b"/-_.~%?=&:@+,".contains(&byte)
}

#[cfg(test)]
mod tests {
    use super::*;

    const WRITE: &str =
        "POST /v1/carts/a?w=2 HTTP/1.1\r\nHost: h\r\nContent-Length: 2\r\nAccept: */*\r\n\r\n{}";

    fn length(text: &str) -> Result<usize, NotPlain> {
        Plain::parse(text.as_bytes()).map(|plain| plain.length)
    }

    #[test]
    fn a_request_ends_where_its_length_says_and_not_before() {
        assert_eq!(length(&WRITE.repeat(2)), Ok(WRITE.len()));
        (0..WRITE.len()).for_each(|cut| assert_eq!(length(&WRITE[..cut]), Err(NotPlain::Yet)));
    }

    /// A proxy in front might read any of these differently.
    #[test]
    fn a_request_whose_end_or_meaning_is_in_doubt_is_not_plain() {
        for (usual, odd) in [
            ("Accept: */*", "Transfer-Encoding: chunked"),
            ("Accept: */*", "content-length: 2"),
            ("Accept: */*", "Connection: close"),
            ("Accept: */*", "Expect: 100-continue"),
            ("Accept: */*", "Origin: http://elsewhere"),
            ("Accept: */*", "Host: other"),
            ("Host: h", "Guest: h"),
            ("Accept: */*", " folded"),
            ("Length: 2", "Length: +2"),
            ("Length: 2", "Length: 2, 2"),
            ("Length: 2", "Length: 20000"),
            ("Length: 2", "Length : 2"),
            ("POST", "GET"),
            ("POST", "PUT"),
            ("1.1", "1.0"),
            ("carts/a", "carts/b/a"),
            ("carts/a", "carts/a#b"),
            ("carts/a", "objects/a"),
        ] {
            assert_eq!(
                length(&WRITE.replace(usual, odd)),
                Err(NotPlain::Ever),
                "{odd}"
            );
        }
    }
}
