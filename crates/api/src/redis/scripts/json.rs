//! `cjson.encode` and `cjson.decode`.

use cartwheel_commands::float_text;
use mlua::{BString, Lua, Table, Value};
use serde_json::Value as Json;

use super::limits::{MAX_DEPTH, refuse};
use super::values::number;

const MAX_BYTES: usize = 1 << 20;

/// An array may have this many places, however few of them are filled.
const SHORT_ARRAY: i64 = 10;

pub fn encode(_: &Lua, value: Value) -> mlua::Result<BString> {
    let mut json = Vec::new();
    write(&value, 0, &mut json)?;
    Ok(json.into())
}

/// The length of `json` bounds the work, since a table may hold another many times.
fn write(value: &Value, depth: usize, json: &mut Vec<u8>) -> mlua::Result<()> {
    let bytes = value.as_string().map_or(0, |it| it.as_bytes().len());
    if json.len() + bytes > MAX_BYTES || depth == MAX_DEPTH {
        return refuse("this is too large or too deep for cjson.encode");
    }
    match value {
        _ if value.is_nil() || value.is_null() => json.extend(b"null"),
        _ if let Some(it) = number(value).filter(|it| it.is_finite()) => {
            json.extend(float_text(it, 14).bytes())
        }
        Value::Boolean(it) => json.extend(it.to_string().bytes()),
        Value::String(it) => write_text(&it.as_bytes(), json),
        Value::Table(table) if let Some(length) = length_as_array(table)? => {
            for place in 1..=length {
                json.push(if place == 1 { b'[' } else { b',' });
                write(&table.raw_get(place)?, depth + 1, json)?;
            }
            json.push(b']');
        }
        Value::Table(table) => write_object(table, depth, json)?,
        other => return refuse(format!("JSON cannot hold this {}", other.type_name())),
    }
    Ok(())
}

/// `None` unless every key is a place from 1 on. The gaps become nulls.
fn length_as_array(table: &Table) -> mlua::Result<Option<i64>> {
    let (mut length, mut filled) = (0, 0);
    for pair in table.pairs::<Value, Value>() {
        match pair?.0 {
            Value::Integer(place @ 1..) => (length, filled) = (place.max(length), filled + 1),
            _ => return Ok(None),
        }
    }
    match length > SHORT_ARRAY.max(2 * filled) {
        true => refuse("Cannot serialise table: excessively sparse array"),
        false => Ok((length > 0).then_some(length)),
    }
}

/// Its members are sorted, so that equal tables give equal text.
fn write_object(table: &Table, depth: usize, json: &mut Vec<u8>) -> mlua::Result<()> {
    let (start, mut members) = (json.len(), Vec::new());
    table.for_each(|name: Value, value: Value| {
        let start = json.len();
        match number(&name) {
            Some(it) => write_text(float_text(it, 14).as_bytes(), json),
            None if name.is_string() => write(&name, depth + 1, json)?,
            None => return refuse("in JSON, a table's keys must be numbers or strings"),
        }
        json.push(b':');
        write(&value, depth + 1, json)?;
        members.push(start..json.len());
        Ok(())
    })?;
    let mut members = Vec::from_iter(members.into_iter().map(|it| &json[it]));
    members.sort_unstable();
    let object = [b"{", &members.join(&b',')[..], b"}"].concat();
    json.splice(start.., object);
    Ok(())
}

/// Bytes that are no UTF-8 pass as they are.
fn write_text(text: &[u8], json: &mut Vec<u8>) {
    json.push(b'"');
    for chunk in text.utf8_chunks() {
        let quoted = Json::from(chunk.valid()).to_string();
        let escaped = quoted[1..quoted.len() - 1].replace('/', "\\/");
        json.extend(escaped.replace('\x7f', "\\u007f").bytes());
        json.extend(chunk.invalid());
    }
    json.push(b'"');
}

pub fn decode(lua: &Lua, text: BString) -> mlua::Result<Value> {
    if text.len() > MAX_BYTES {
        return refuse("this is too large for cjson.decode");
    }
    from_json(lua, serde_json::from_slice(&text).or_else(refuse)?)
}

fn from_json(lua: &Lua, json: Json) -> mlua::Result<Value> {
    Ok(match json {
        Json::Null => Value::NULL,
        Json::Bool(it) => Value::Boolean(it),
        Json::Number(it) => Value::Number(it.as_f64().unwrap_or_default()),
        Json::String(it) => Value::String(lua.create_string(it)?),
        Json::Array(parts) => {
            let table = lua.create_table()?;
            (parts.into_iter()).try_for_each(|it| table.raw_push(from_json(lua, it)?))?;
            Value::Table(table)
        }
        Json::Object(members) => {
            let table = lua.create_table()?;
            (members.into_iter())
                .try_for_each(|(name, it)| table.raw_set(name, from_json(lua, it)?))?;
            Value::Table(table)
        }
    })
}
