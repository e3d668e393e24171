//! `cjson.encode` and `cjson.decode`.

use mlua::{BString, Lua, Value};
use serde_json::Value as Json;

use super::limits::{MAX_DEPTH, refuse};

const MAX_BYTES: usize = 1 << 20;

pub fn encode(_: &Lua, value: Value) -> mlua::Result<String> {
    let mut room = MAX_BYTES;
    Ok(to_json(value, 0, &mut room)?
        .to_string()
        .replace('/', "\\/"))
}

/// `room` bounds the work, since a table may hold another many times.
fn to_json(value: Value, depth: usize, room: &mut usize) -> mlua::Result<Json> {
    let bytes = 4 + value.as_string().map_or(0, |it| it.as_bytes().len());
    let Some(left) = room.checked_sub(bytes).filter(|_| depth < MAX_DEPTH) else {
        return refuse("this is too large or too deep for cjson.encode");
    };
    *room = left;
    Ok(match value {
        value if value.is_nil() || value.is_null() => Json::Null,
        Value::Boolean(it) => it.into(),
        Value::Integer(it) => it.into(),
        Value::Number(it) if it.fract() == 0.0 && it.abs() < 1e15 => (it as i64).into(),
        Value::Number(it) if it.is_finite() => format!("{it:.13e}").parse().unwrap_or(it).into(),
        Value::String(it) => (*it.to_str()?).into(),
        Value::Table(table) => {
            let mut part = |it| to_json(it, depth + 1, room);
            let count = table.pairs::<Value, Value>().count();
            if count > 0 && count == table.sequence_values::<Value>().count() {
                (table.sequence_values().map(|it| part(it?))).collect::<mlua::Result<_>>()?
            } else {
                let member = |pair: mlua::Result<_>| {
                    let (name, value) = pair?;
                    match part(name)? {
                        Json::String(name) => Ok((name, part(value)?)),
                        Json::Number(name) => Ok((name.to_string(), part(value)?)),
                        _ => refuse("in JSON, a table's keys must be numbers or strings"),
                    }
                };
                table.pairs().map(member).collect::<mlua::Result<_>>()?
            }
        }
        other => return refuse(format!("JSON cannot hold this {}", other.type_name())),
    })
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
