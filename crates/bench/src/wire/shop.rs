//! Redis's hash commands, as an unmodified shop sends them. The preload and the audit keep to Cartwheel's own.

use super::Undecoded::{self, Garbled};
use super::Wire;
use super::redis::{Reader, Redis, command};
use crate::request::{Answer, CartId, Change, HashCommand, Kind, Request};

/// Thirty days, so that no cart expires in a run.
const SECONDS_TO_LIVE: &[u8] = b"2592000";

pub struct Shop(pub Redis);

impl Wire for Shop {
    fn greet(&self, out: &mut Vec<u8>) {
        self.0.greet(out);
        // Or a side that is cut off could answer no read.
        command(out, &[b"CART.STALE", b"ON"]);
    }

    fn greetings(&self) -> usize {
        2
    }

    fn encode(&self, cart: CartId, request: &Request, out: &mut Vec<u8>) {
        let (key, mut digits) = (&cart.key(), itoa::Buffer::new());
        match *request {
            Request::Hash(HashCommand::GetAll) => command(out, &[b"HGETALL", key]),
            Request::Hash(HashCommand::Expire) => command(out, &[b"EXPIRE", key, SECONDS_TO_LIVE]),
            Request::Hash(HashCommand::Change(change)) => match change {
                Change::Add(item, n) => command(
                    out,
                    &[
                        b"HINCRBY",
                        key,
                        &cart.name(item),
                        digits.format(n).as_bytes(),
                    ],
                ),
                Change::Set(item, n) => command(
                    out,
                    &[b"HSET", key, &cart.name(item), digits.format(n).as_bytes()],
                ),
                Change::Remove(item) => command(out, &[b"HDEL", key, &cart.name(item)]),
                Change::Clear => command(out, &[b"DEL", key]),
            },
            Request::Read { .. } | Request::Write { .. } => self.0.encode(cart, request, out),
        }
    }

    fn decode(&self, bytes: &[u8], answer: &mut Answer) -> Result<usize, Undecoded> {
        let mut reply = Reader(bytes);
        match reply.peek()? {
            b':' => answer.refill(Kind::Number(Some(reply.number(b':')?)), false, b""),
            b'$' if reply.line(b'$')? == b"-1" => answer.refill(Kind::Number(None), false, b""),
            b'*' => {
                let words = reply.number(b'*')?;
                // Cartwheel's own replies have three parts.
                if words % 2 == 1 {
                    return self.0.decode(bytes, answer);
                }
                answer.refill(Kind::Cart, false, b"");
                for _ in 0..words / 2 {
                    let name = reply.bulk()?.try_into().or(Err(Garbled))?;
                    let digits = str::from_utf8(reply.bulk()?).or(Err(Garbled))?;
                    answer.lines.push((name, digits.parse().or(Err(Garbled))?));
                }
            }
            _ => return self.0.decode(bytes, answer),
        }
        Ok(bytes.len() - reply.0.len())
    }
}

#[cfg(test)]
mod tests {
    use super::super::tests::decodes;
    use super::*;

    #[test]
    fn replies_decode_only_when_whole() {
        let shop = Shop(Redis { token: None });
        let cart = decodes(&shop, "*2\r\n$16\r\n0123456789abcdef\r\n$2\r\n17\r\n");
        assert_eq!(cart.lines, [(*b"0123456789abcdef", 17)]);
        for (reply, kind) in [
            ("*0\r\n", Kind::Cart),
            (":12\r\n", Kind::Number(Some(12))),
            ("$-1\r\n", Kind::Number(None)),
            ("*3\r\n:0\r\n$3\r\ntok\r\n$-1\r\n", Kind::Saved),
            ("-CLUSTERDOWN_READ too few\r\n", Kind::Refused),
        ] {
            assert_eq!(decodes(&shop, reply).kind, kind);
        }
    }
}
