//! `CART.GET`, `CART.WRITE` and `CLUSTER SLOTS`, in RESP2.

use std::ops::RangeInclusive;

use super::Undecoded::{self, Garbled, Incomplete};
use super::Wire;
use crate::request::{Answer, CartId, Change, Kind, Request};

pub struct Redis {
    pub token: Option<String>,
}

impl Wire for Redis {
    fn greet(&self, out: &mut Vec<u8>) {
        match &self.token {
            Some(token) => command(out, &[b"AUTH", token.as_bytes()]),
            None => command(out, &[b"PING"]),
        }
    }

    fn encode(&self, cart: CartId, request: &Request, out: &mut Vec<u8>) {
        let (context, changes, idempotency_key) = match request {
            Request::Read { after: None } => return command(out, &[b"CART.GET", &cart.key()]),
            Request::Read { after: Some(token) } => {
                return command(out, &[b"CART.GET", &cart.key(), b"AFTER", token]);
            }
            Request::Hash(_) => unreachable!("the shop workload has its own wire"),
            Request::Write {
                context,
                changes,
                idempotency_key,
            } => (context, changes, idempotency_key),
        };
        let words_of = |change: &Change| match change {
            Change::Add(..) | Change::Set(..) => 3,
            Change::Remove(_) => 2,
            Change::Clear => 1,
        };
        let options = usize::from(context.is_some()) + usize::from(idempotency_key.is_some());
        header(
            out,
            b'*',
            2 + 2 * options + changes.iter().map(words_of).sum::<usize>(),
        );
        words(out, &[b"CART.WRITE", &cart.key()]);
        if let Some(context) = context {
            words(out, &[b"CONTEXT", context]);
        }
        let mut digits = itoa::Buffer::new();
        if let Some(key) = idempotency_key {
            words(out, &[b"ID", digits.format(*key).as_bytes()]);
        }
        for change in changes {
            match *change {
                Change::Add(item, n) => words(
                    out,
                    &[b"ADD", &cart.name(item), digits.format(n).as_bytes()],
                ),
                Change::Set(item, n) => words(
                    out,
                    &[b"SET", &cart.name(item), digits.format(n).as_bytes()],
                ),
                Change::Remove(item) => words(out, &[b"REMOVE", &cart.name(item)]),
                Change::Clear => words(out, &[b"CLEAR"]),
            }
        }
    }

    fn decode(&self, bytes: &[u8], answer: &mut Answer) -> Result<usize, Undecoded> {
        let mut reply = Reader(bytes);
        match reply.peek()? {
            b'+' => answer.refill(Kind::Ready, false, reply.line(b'+')?),
            b'-' => answer.refill(Kind::Refused, false, reply.line(b'-')?),
            _ => {
                if reply.number(b'*')? != 3 {
                    return Err(Garbled);
                }
                let (degraded, text) = (reply.number(b':')? != 0, reply.bulk()?);
                if reply.peek()? == b'*' {
                    answer.refill(Kind::Cart, degraded, text);
                    for _ in 0..reply.number(b'*')? / 2 {
                        let name = reply.bulk()?.try_into().or(Err(Garbled))?;
                        answer.lines.push((name, reply.number(b':')?));
                    }
                } else {
                    answer.refill(Kind::Saved, degraded, text);
                    reply.skip()?;
                }
            }
        }
        Ok(bytes.len() - reply.0.len())
    }
}

pub fn command(out: &mut Vec<u8>, all: &[&[u8]]) {
    header(out, b'*', all.len());
    words(out, all);
}

fn words(out: &mut Vec<u8>, words: &[&[u8]]) {
    for word in words {
        header(out, b'$', word.len());
        out.extend_from_slice(word);
        out.extend_from_slice(b"\r\n");
    }
}

fn header(out: &mut Vec<u8>, marker: u8, length: usize) {
    out.push(marker);
    out.extend_from_slice(itoa::Buffer::new().format(length).as_bytes());
    out.extend_from_slice(b"\r\n");
}

pub type SlotRange = (RangeInclusive<usize>, String);

/// Decodes the replies to a greeting and to `CLUSTER SLOTS`: each range with its first owner.
pub fn decode_slots(bytes: &[u8]) -> Result<Vec<SlotRange>, Undecoded> {
    let mut reply = Reader(bytes);
    reply.line(b'+')?;
    let mut ranges = Vec::new();
    for _ in 0..reply.number(b'*')? {
        let fields = reply.number(b'*')?;
        let slots = reply.number(b':')? as usize..=reply.number(b':')? as usize;
        let details = reply.number(b'*')?;
        let (host, port) = (String::from_utf8_lossy(reply.bulk()?), reply.number(b':')?);
        ranges.push((
            slots,
            if host.contains(':') {
                format!("[{host}]:{port}")
            } else {
                format!("{host}:{port}")
            },
        ));
        (2..details)
            .chain(3..fields)
            .try_for_each(|_| reply.skip())?;
    }
    Ok(ranges)
}

/// The bytes not yet read.
pub struct Reader<'a>(pub &'a [u8]);

impl<'a> Reader<'a> {
    pub fn peek(&self) -> Result<u8, Undecoded> {
        self.0.first().copied().ok_or(Incomplete)
    }

    /// The next `length` bytes, less the line end that follows them.
    fn take(&mut self, length: usize) -> Result<&'a [u8], Undecoded> {
        let (taken, rest) = self
            .0
            .split_at_checked(length.saturating_add(2))
            .ok_or(Incomplete)?;
        self.0 = rest;
        taken.strip_suffix(b"\r\n").ok_or(Garbled)
    }

    pub fn line(&mut self, marker: u8) -> Result<&'a [u8], Undecoded> {
        let length = self
            .0
            .iter()
            .position(|&byte| byte == b'\r')
            .ok_or(Incomplete)?;
        self.take(length)?.strip_prefix(&[marker]).ok_or(Garbled)
    }

    pub fn number(&mut self, marker: u8) -> Result<u64, Undecoded> {
        let append = |number: u64, digit: &u8| {
            number
                .checked_mul(10)?
                .checked_add(char::from(*digit).to_digit(10)?.into())
        };
        self.line(marker)?.iter().try_fold(0, append).ok_or(Garbled)
    }

    pub fn bulk(&mut self) -> Result<&'a [u8], Undecoded> {
        let length = self.number(b'$')?;
        self.take(length as usize)
    }

    fn skip(&mut self) -> Result<(), Undecoded> {
        let mut values = 1u64;
        while values > 0 {
            values -= 1;
            match self.peek()? {
                b'*' => values = values.saturating_add(self.number(b'*')?),
                b'$' if !self.0.starts_with(b"$-") => _ = self.bulk()?,
                marker => _ = self.line(marker)?,
            }
        }
        Ok(())
    }
}
