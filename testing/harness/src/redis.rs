//! A shopper's requests as Redis commands. Each reply is turned into the answer that
//! HTTP would have given, so that the record is the same through either door.

use std::io;

use base64::Engine;
use base64::prelude::BASE64_STANDARD;
use cartwheel_checker::{Change, Key, Read, Write};
use serde_json::{Map, Value, json};

use crate::answers::value;
use crate::{Answer, Client, Failure};

pub(crate) fn read(
    client: &mut Client,
    key: &Key,
    read: &Read,
    tokens: &[String],
    page: Option<&str>,
) -> Result<Answer, Failure> {
    let mut words = match key {
        Key::Cart(name) => format!("CART.GET {name} R {}", read.r),
        Key::Object(name) => format!("OBJ.GET {name} R {}", read.r),
    };
    words.extend(read.strict.then_some(" STRICT"));
    words.extend(tokens.iter().map(|token| format!(" AFTER {token}")));
    words.extend(page.map(|page| format!(" PAGE {page}")));
    ask(client, &words, |reply| {
        let (degraded, context) = (reply[0].as_u64()? == 1, &reply[1]);
        Some(if let Key::Cart(_) = key {
            let line = |line: &[Value]| Some((line[0].as_str()?.into(), line.get(1)?.clone()));
            let mut items: Map<_, _> = reply[2]
                .as_array()?
                .chunks(2)
                .map(line)
                .collect::<Option<_>>()?;
            items.retain(|_, value| value.as_u64() > Some(0));
            json!({"degraded": degraded, "context": context, "items": items})
        } else {
            let version =
                |value: &Value| Some(json!({"value": BASE64_STANDARD.encode(value.as_str()?)}));
            let versions: Vec<_> = reply[3]
                .as_array()?
                .iter()
                .map(version)
                .collect::<Option<_>>()?;
            json!({"degraded": degraded, "context": context, "next": reply[2], "versions": versions})
        })
    })
}

pub(crate) fn write(
    client: &mut Client,
    key: &Key,
    write: &Write,
    context: Option<&str>,
    idempotency_key: Option<&str>,
) -> Result<Answer, Failure> {
    let (Key::Cart(name) | Key::Object(name)) = key;
    let with_context = context
        .map(|context| format!(" CONTEXT {context}"))
        .unwrap_or_default();
    let mut words = match &write.changes[..] {
        [Change::Put(version)] => format!("OBJ.PUT {name} {}{with_context}", value(version)),
        [Change::Delete] => format!("OBJ.DEL {name} {}", context.unwrap_or_default()),
        _ => format!("CART.WRITE {name}{with_context}"),
    };
    words += &format!(" W {}", write.w);
    words.extend(idempotency_key.map(|key| format!(" ID {key}")));
    words.extend(write.changes.iter().map(|change| match change {
        Change::Add(item, units) => format!(" ADD {item} {units}"),
        Change::Set(item, units) => format!(" SET {item} {units}"),
        Change::Remove(item) => format!(" REMOVE {item}"),
        Change::Clear => " CLEAR".into(),
        Change::Put(_) | Change::Delete => String::new(),
        Change::Assign(..) | Change::Lower(..) | Change::Expire(_) => {
            unreachable!("only Redis's own commands do this")
        }
    }));
    ask(client, &words, |reply| {
        Some(json!({"degraded": reply[0].as_u64()? == 1, "token": reply[1], "context": reply[2]}))
    })
}

/// One of Redis's own commands. Its reply cannot say whether it was degraded, so it is taken to be.
pub(crate) fn stock(client: &mut Client, key: &Key, change: &Change) -> Result<Answer, Failure> {
    let (Key::Cart(name) | Key::Object(name)) = key;
    let words = match change {
        Change::Add(item, units) => format!("HINCRBY {name} {item} {units}"),
        Change::Lower(item, by) => format!("HINCRBY {name} {item} -{by}"),
        Change::Assign(field, value) => format!("HSET {name} {field} {value}"),
        Change::Remove(field) => format!("HDEL {name} {field}"),
        Change::Clear => format!("DEL {name}"),
        Change::Expire(Some(lifetime)) => {
            format!("PEXPIRE {name} {}", lifetime.div_ceil(1_000_000))
        }
        Change::Expire(None) => format!("PERSIST {name}"),
        Change::Set(..) | Change::Put(_) | Change::Delete => {
            unreachable!("Redis has no such command")
        }
    };
    ask(client, &words, |reply| {
        let quantity = match (reply, change) {
            // It is saved, and no owner could say what the line holds. The checker asks whether that can be so.
            (Value::Null, Change::Add(..)) => None,
            (_, Change::Expire(Some(_))) if is_saved_unseen(reply) => None,
            _ => u64::try_from(reply.as_i64()?).ok(),
        };
        let reported = quantity.filter(|_| matches!(change, Change::Add(..) | Change::Lower(..)));
        Some(json!({"degraded": true, "reported": reported, "got_nil": reply.is_null()}))
    })
}

/// The checker then holds the store to this deadline, as to any other that is saved.
fn is_saved_unseen(reply: &Value) -> bool {
    let error = reply["error"].as_str();
    error.is_some_and(|it| it.starts_with("UNCONFIRMED the deadline is saved"))
}

/// No word that a shopper sends has a space in it.
fn ask(
    client: &mut Client,
    words: &str,
    to_body: impl Fn(&Value) -> Option<Value>,
) -> Result<Answer, Failure> {
    let mut request = format!("*{}\r\n", words.split(' ').count());
    request.extend(
        words
            .split(' ')
            .map(|word| format!("${}\r\n{word}\r\n", word.len())),
    );
    let reply = client.on_connection(|connection, timeout| {
        connection.exchange_until(request.as_bytes(), timeout, |mut received| {
            Ok(take_reply(&mut received))
        })
    })?;
    let is_refusal = |error: &str| {
        ["UNCONFIRMED", "UNAVAILABLE", "CLUSTERDOWN_"]
            .iter()
            .any(|code| error.starts_with(code))
    };
    let (status, body) = match to_body(&reply) {
        Some(body) => (200, body),
        None if reply["error"].as_str().is_some_and(is_refusal) => (503, reply),
        None => (400, reply),
    };
    Ok(Answer {
        status,
        body: body.to_string().into(),
    })
}

/// `None` until all of it has come. What is no reply at all comes out as an error.
fn take_reply(bytes: &mut &[u8]) -> Option<Value> {
    let mut line = String::new();
    io::BufRead::read_line(bytes, &mut line).ok()?;
    let (kind, rest) = line.strip_suffix("\r\n")?.split_at_checked(1)?;
    Some(match (kind, rest.parse::<usize>()) {
        (":", _) => rest
            .parse::<i64>()
            .map_or_else(|_| json!({"error": rest}), Value::from),
        ("$", Ok(length)) => {
            String::from_utf8_lossy(&bytes.split_off(..length + 2)?[..length]).into()
        }
        ("$", _) => Value::Null,
        ("*", Ok(count)) => (0..count)
            .map(|_| take_reply(bytes))
            .collect::<Option<_>>()?,
        _ => json!({"error": rest}),
    })
}
