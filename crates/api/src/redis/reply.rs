//! Writes replies in RESP2 or RESP3.

use std::fmt::Display;

use cartwheel_causal::Value;
use cartwheel_protocol::Refusal;

use crate::merge::Inexact;
use crate::store::Failure;

// Stock clients quietly resend on `TRYAGAIN` and `CLUSTERDOWN`, so the codes are our own.
const UNAVAILABLE: &str = "UNAVAILABLE";
const UNCONFIRMED: &str = "UNCONFIRMED";
// But phpredis's cluster client gives `false`, as for a missing key, unless an error begins with `CLUSTERDOWN`.
const LOUD_UNAVAILABLE: &str = "CLUSTERDOWN_READ";
const LOUD_UNCONFIRMED: &str = "CLUSTERDOWN_UNCONFIRMED";

#[derive(Debug, Clone, Copy, PartialEq, Eq)]
pub enum Protocol {
    Resp2 = 2,
    Resp3 = 3,
}

pub struct Reply {
    pub bytes: Vec<u8>,
    pub protocol: Protocol,
}

impl Reply {
    pub fn new(protocol: Protocol) -> Self {
        Self {
            bytes: Vec::new(),
            protocol,
        }
    }

    pub fn status(&mut self, text: &str) -> &mut Self {
        self.line(b'+', text.as_bytes())
    }

    pub fn integer(&mut self, number: impl itoa::Integer) -> &mut Self {
        self.number(b':', number)
    }

    pub fn flag(&mut self, flag: bool) -> &mut Self {
        self.integer(u8::from(flag))
    }

    pub fn bulk(&mut self, bytes: impl AsRef<[u8]>) -> &mut Self {
        let bytes = bytes.as_ref();
        self.number(b'$', bytes.len());
        self.bytes.reserve(bytes.len() + 2);
        self.bytes.extend_from_slice(bytes);
        self.bytes.extend_from_slice(b"\r\n");
        self
    }

    pub fn optional(&mut self, bytes: Option<impl AsRef<[u8]>>) -> &mut Self {
        match (bytes, self.protocol) {
            (Some(bytes), _) => self.bulk(bytes),
            (None, Protocol::Resp2) => self.line(b'$', b"-1"),
            (None, Protocol::Resp3) => self.line(b'_', b""),
        }
    }

    /// What a field shows, or nil.
    #[inline]
    pub fn value(&mut self, value: Option<Value>) -> &mut Self {
        match value {
            Some(Value::Number(number)) => self.bulk(itoa::Buffer::new().format(number)),
            Some(Value::Bytes(bytes)) => self.bulk(bytes),
            None => self.optional(None::<&[u8]>),
        }
    }

    /// Lines for people to read.
    pub fn text(&mut self, text: &str) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.bulk(text),
            Protocol::Resp3 => self
                .number(b'=', text.len() + 4)
                .line(b't', format!("xt:{text}").as_bytes()),
        }
    }

    pub fn array(&mut self, length: usize) -> &mut Self {
        self.number(b'*', length)
    }

    pub fn map(&mut self, pairs: usize) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.array(2 * pairs),
            Protocol::Resp3 => self.number(b'%', pairs),
        }
    }

    pub fn error(&mut self, code: &str, detail: impl Display) -> &mut Self {
        self.line(
            b'-',
            format!("{code} {detail}")
                .replace(['\r', '\n'], " ")
                .as_bytes(),
        )
    }

    pub fn wrong_type(&mut self) -> &mut Self {
        self.error(
            "WRONGTYPE",
            "Operation against a key holding the wrong kind of value",
        )
    }

    pub fn failure(&mut self, failure: &Failure) -> &mut Self {
        self.error(Self::code_of(failure), failure)
    }

    /// The failure of a command that answers with what a key holds, which must not pass for a missing key.
    pub fn failure_to_show(&mut self, failure: &Failure) -> &mut Self {
        match Self::code_of(failure) {
            UNCONFIRMED => self.error(LOUD_UNCONFIRMED, failure),
            code => self.error(code, failure),
        }
    }

    fn code_of(failure: &Failure) -> &'static str {
        match failure {
            Failure::Wrong(_)
            | Failure::Abandoned
            | Failure::Inexact(Inexact::Contested)
            | Failure::Refused(
                Refusal::IdempotencyKeyReused | Refusal::CartFull { .. } | Refusal::NotANumber,
            ) => "ERR",
            Failure::Refused(Refusal::Unconfirmed { .. })
            | Failure::WriteStopped
            | Failure::RenewedLate => UNCONFIRMED,
            Failure::Inexact(_) | Failure::TurnedAway => UNAVAILABLE,
            Failure::Refused(Refusal::Unavailable | Refusal::OnlyDegraded)
            | Failure::MayBeStale
            | Failure::CannotList
            | Failure::Backlogged
            | Failure::MayLackOwnWrite
            | Failure::ReadStopped => LOUD_UNAVAILABLE,
            Failure::Refused(Refusal::OnlyAString) => "WRONGTYPE",
        }
    }

    /// If the reply that begins at `start` has `CLUSTERDOWN` in its code, makes it an error that no client resends on.
    pub fn forbid_resending(&mut self, start: usize) {
        for (loud, plain) in [
            (LOUD_UNAVAILABLE, UNAVAILABLE),
            (LOUD_UNCONFIRMED, UNCONFIRMED),
        ] {
            if let [b'-', error @ ..] = &self.bytes[start..]
                && error.starts_with(loud.as_bytes())
            {
                self.bytes
                    .splice(start + 1..=start + loud.len(), plain.bytes());
            }
        }
    }

    fn number(&mut self, marker: u8, number: impl itoa::Integer) -> &mut Self {
        // Most lengths and quantities are one digit or two, and a copy of known size needs no call.
        match *itoa::Buffer::new().format(number).as_bytes() {
            [a] => self.bytes.extend_from_slice(&[marker, a, b'\r', b'\n']),
            [a, b] => self.bytes.extend_from_slice(&[marker, a, b, b'\r', b'\n']),
            ref digits => _ = self.line(marker, digits),
        }
        self
    }

    fn line(&mut self, marker: u8, text: &[u8]) -> &mut Self {
        self.bytes.push(marker);
        self.bytes.extend_from_slice(text);
        self.bytes.extend_from_slice(b"\r\n");
        self
    }
}
