//! Writes replies in RESP2 or RESP3.

use std::fmt::Display;

use cartwheel_causal::Value;
use serde::{Deserialize, Serialize};

use crate::numbers::score_text;

#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
pub enum Protocol {
    Resp2 = 2,
    Resp3 = 3,
}

pub struct Reply {
    pub bytes: Vec<u8>,
    pub protocol: Protocol,
}

impl AsMut<Vec<u8>> for Reply {
    fn as_mut(&mut self) -> &mut Vec<u8> {
        &mut self.bytes
    }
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

    pub fn bulks(&mut self, all: impl IntoIterator<Item = impl AsRef<[u8]>>) -> &mut Self {
        all.into_iter().fold(self, Self::bulk)
    }

    /// A member's score, or nil.
    pub fn score(&mut self, score: Option<f64>) -> &mut Self {
        match (score.map(score_text), self.protocol) {
            (Some(text), Protocol::Resp3) => self.line(b',', text.as_bytes()),
            (text, _) => self.optional(text),
        }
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
        self.verbatim("txt", text.as_bytes())
    }

    /// The `format` is cut or padded to three bytes.
    pub fn verbatim(&mut self, format: &str, text: &[u8]) -> &mut Self {
        if self.protocol == Protocol::Resp2 {
            return self.bulk(text);
        }
        let format = format!("{format:3}").into_bytes();
        (self.number(b'=', text.len() + 4)).line(format[0], &[&format[1..3], b":", text].concat())
    }

    pub fn big_number(&mut self, digits: &str) -> &mut Self {
        let digits = digits.replace(['\r', '\n'], " ");
        match self.protocol {
            Protocol::Resp2 => self.bulk(digits),
            Protocol::Resp3 => self.line(b'(', digits.as_bytes()),
        }
    }

    pub fn array(&mut self, length: usize) -> &mut Self {
        self.number(b'*', length)
    }

    /// The nil of a command that otherwise answers with an array.
    pub fn no_array(&mut self) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.line(b'*', b"-1"),
            Protocol::Resp3 => self.value(None),
        }
    }

    pub fn set(&mut self, length: usize) -> &mut Self {
        match self.protocol {
            Protocol::Resp2 => self.array(length),
            Protocol::Resp3 => self.number(b'~', length),
        }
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
