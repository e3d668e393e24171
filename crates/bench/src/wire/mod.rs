//! Requests and answers as bytes. Written by hand, because the generator must cost far less than the store.

pub mod http;
pub mod redis;
pub mod shop;

use crate::request::{Answer, CartId, Request};

/// Why bytes gave no answer.
#[derive(Debug, PartialEq)]
pub enum Undecoded {
    Incomplete,
    Garbled,
}

pub trait Wire: Send {
    /// A request that a working node answers as `Ready`. It opens every connection.
    fn greet(&self, out: &mut Vec<u8>);

    /// How many replies the greeting gets.
    fn greetings(&self) -> usize {
        1
    }

    fn encode(&self, cart: CartId, request: &Request, out: &mut Vec<u8>);

    /// Decodes the first reply into `answer`, and returns its length.
    fn decode(&self, bytes: &[u8], answer: &mut Answer) -> Result<usize, Undecoded>;
}

#[cfg(test)]
mod tests {
    use super::*;
    use crate::request::Kind;

    pub fn decodes(wire: &dyn Wire, reply: &str) -> Answer {
        let mut answer = Answer::default();
        for end in 0..reply.len() {
            assert_eq!(
                wire.decode(&reply.as_bytes()[..end], &mut answer),
                Err(Undecoded::Incomplete)
            );
        }
        assert_eq!(
            wire.decode(format!("{reply}{reply}").as_bytes(), &mut answer),
            Ok(reply.len())
        );
        answer
    }

    fn over_http(status: &str, body: &str) -> String {
        format!(
            "HTTP/1.1 {status}\r\ncontent-length: {}\r\n\r\n{body}",
            body.len()
        )
    }

    #[test]
    fn replies_decode_only_when_whole() {
        let (redis, http) = (redis::Redis { token: None }, http::Http::new(None));
        let cart = r#"{"items":{"0123456789abcdef":7},"context":"ctx","degraded":true}"#;
        for answer in [
            decodes(
                &redis,
                "*3\r\n:1\r\n$3\r\nctx\r\n*2\r\n$16\r\n0123456789abcdef\r\n:7\r\n",
            ),
            decodes(&http, &over_http("200 OK", cart)),
        ] {
            assert_eq!(
                (answer.kind, answer.degraded, &*answer.text),
                (Kind::Cart, true, &b"ctx"[..])
            );
            assert_eq!(answer.lines, [(*b"0123456789abcdef", 7)]);
        }
        for answer in [
            decodes(&redis, "*3\r\n:0\r\n$3\r\ntok\r\n$-1\r\n"),
            decodes(&redis, "*3\r\n:0\r\n$3\r\ntok\r\n$3\r\nctx\r\n"),
            decodes(
                &http,
                &over_http(
                    "200 OK",
                    r#"{"token":"tok","degraded":false,"context":"ctx"}"#,
                ),
            ),
        ] {
            assert_eq!(
                (answer.kind, answer.degraded, &*answer.text),
                (Kind::Saved, false, &b"tok"[..])
            );
        }
        assert_eq!(
            decodes(&redis, "-UNCONFIRMED too few\r\n").kind,
            Kind::Refused
        );
        assert_eq!(
            decodes(&http, &over_http("503 Service Unavailable", "{}")).kind,
            Kind::Refused
        );
    }

    #[test]
    fn a_negative_quantity_is_garbled() {
        let reply = b"*3\r\n:0\r\n$1\r\nc\r\n*2\r\n$16\r\n0123456789abcdef\r\n:-7\r\n";
        assert_eq!(
            redis::Redis { token: None }.decode(reply, &mut Answer::default()),
            Err(Undecoded::Garbled)
        );
    }
}
