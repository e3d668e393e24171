//! Between Lua's values and Redis's, by Redis's rules.

use cartwheel_commands::Reply;
use mlua::{Lua, MultiValue, Table, Value};

use super::limits::{MAX_DEPTH, MAX_RESULT_BYTES, refuse};
use crate::check::MAX_REQUEST_BYTES;
use crate::redis::replies::{Head, take_head};

/// The words of a command.
pub fn words(values: MultiValue) -> mlua::Result<Vec<Vec<u8>>> {
    let mut bytes = 0;
    let word = |value| {
        let word = match value {
            Value::String(it) => it.as_bytes().to_vec(),
            Value::Integer(it) => it.to_string().into(),
            Value::Number(it) => it.to_string().into(),
            _ => return refuse("Lua redis lib command arguments must be strings or integers"),
        };
        bytes += word.len();
        match bytes <= MAX_REQUEST_BYTES {
            true => Ok(word),
            false => refuse(format!("a command may have {MAX_REQUEST_BYTES} bytes")),
        }
    };
    values.into_iter().map(word).collect()
}

pub fn from_reply(lua: &Lua, reply: &mut &[u8]) -> mlua::Result<Value> {
    Ok(match take_head(reply) {
        Head::Nil => Value::Boolean(false),
        Head::Bulk(bytes) => Value::String(lua.create_string(bytes)?),
        Head::Line(b':', digits) => {
            Value::Number(cartwheel_causal::whole_number(digits).unwrap_or_default() as f64)
        }
        Head::Line(marker, text) => {
            let name = if marker == b'-' { "err" } else { "ok" };
            Value::Table(lua.create_table_from([(name, lua.create_string(text)?)])?)
        }
        Head::Parts(count) => {
            let parts = lua.create_table_with_capacity(count, 0)?;
            (0..count).try_for_each(|_| parts.raw_push(from_reply(lua, reply)?))?;
            Value::Table(parts)
        }
    })
}

pub fn write(value: &Value, reply: &mut Reply, depth: usize) -> mlua::Result<()> {
    match value {
        Value::Boolean(true) => _ = reply.integer(1),
        Value::Integer(it) => _ = reply.integer(*it),
        Value::Number(it) => _ = reply.integer(*it as i64),
        Value::String(it) => _ = reply.bulk(it.as_bytes()),
        Value::Table(it) if let Some(error) = text_in(it, "err") => {
            reply.bytes.extend(format!("-{error}\r\n").bytes())
        }
        Value::Table(it) if let Some(status) = text_in(it, "ok") => _ = reply.status(&status),
        Value::Table(_) if depth == MAX_DEPTH => return refuse("the script's result is too deep"),
        Value::Table(it) if let Some(number) = number_in(it, "double") => {
            _ = reply.score(Some(number))
        }
        Value::Table(it) if let Ok(Value::String(digits)) = it.raw_get("big_number") => {
            _ = reply.big_number(&digits.to_string_lossy())
        }
        Value::Table(it)
            if let Ok(inner) = it.raw_get::<Table>("verbatim_string")
                && let Some(format) = text_in(&inner, "format")
                && let Ok(Value::String(text)) = inner.raw_get("string") =>
        {
            reply.verbatim(&format, &text.as_bytes());
        }
        Value::Table(it) if let Ok(map) = it.raw_get::<Table>("map") => {
            reply.map(map.pairs::<Value, Value>().count());
            map.for_each(|name, value| {
                write(&name, reply, depth + 1)?;
                write(&value, reply, depth + 1)
            })?
        }
        Value::Table(it) if let Ok(set) = it.raw_get::<Table>("set") => {
            reply.set(set.pairs::<Value, Value>().count());
            set.for_each(|member, _: Value| write(&member, reply, depth + 1))?
        }
        Value::Table(it) => {
            reply.array(it.sequence_values::<Value>().count());
            (it.sequence_values()).try_for_each(|part| write(&part?, reply, depth + 1))?
        }
        _ => _ = reply.value(None),
    }
    match reply.bytes.len() <= MAX_RESULT_BYTES {
        true => Ok(()),
        false => refuse(format!(
            "a script may return at most {MAX_RESULT_BYTES} bytes"
        )),
    }
}

fn number_in(table: &Table, name: &str) -> Option<f64> {
    number(&table.raw_get(name).ok()?)
}

/// Lua has only floats, but whole ones come as integers.
pub fn number(value: &Value) -> Option<f64> {
    (value.as_number()).or(value.as_integer().map(|it| it as f64))
}

/// As one line.
pub fn text_in(table: &Table, name: &str) -> Option<String> {
    let text = table
        .raw_get::<Value>(name)
        .ok()?
        .as_string()?
        .to_string_lossy();
    Some(format!("{text:.500}").replace(['\r', '\n'], " "))
}
