//! `cmsgpack.pack` and `cmsgpack.unpack`.

use mlua::{BString, Lua, MultiValue, Value};
use rmp::encode;
use rmpv::ValueRef as Packed;
use rmpv::decode::read_value_ref_with_max_depth;

use super::limits::{MAX_DEPTH, refuse};

const MAX_BYTES: usize = 256 << 10;

pub fn pack(_: &Lua, values: MultiValue) -> mlua::Result<BString> {
    let mut bytes = Vec::new();
    (values.into_iter()).try_for_each(|it| write(it, 0, &mut bytes))?;
    Ok(bytes.into())
}

fn write(value: Value, depth: usize, bytes: &mut Vec<u8>) -> mlua::Result<()> {
    // Writing to memory cannot fail.
    match value {
        Value::Boolean(it) => _ = encode::write_bool(bytes, it),
        Value::Integer(it) => _ = encode::write_sint(bytes, it),
        Value::Number(it) if it as i64 as f64 == it => _ = encode::write_sint(bytes, it as i64),
        Value::Number(it) if f64::from(it as f32) == it => _ = encode::write_f32(bytes, it as f32),
        Value::Number(it) => _ = encode::write_f64(bytes, it),
        Value::String(it) => {
            _ = encode::write_str_len(bytes, it.as_bytes().len() as u32);
            bytes.extend_from_slice(&it.as_bytes());
        }
        Value::Table(_) if depth == MAX_DEPTH => {
            return refuse("this is too deep for cmsgpack.pack");
        }
        Value::Table(table) => {
            let count = table.pairs::<Value, Value>().count();
            if count == table.sequence_values::<Value>().count() {
                _ = encode::write_array_len(bytes, count as u32);
                (table.sequence_values()).try_for_each(|it| write(it?, depth + 1, bytes))?;
            } else {
                _ = encode::write_map_len(bytes, count as u32);
                table.for_each(|name, value| {
                    write(name, depth + 1, bytes)?;
                    write(value, depth + 1, bytes)
                })?;
            }
        }
        _ => _ = encode::write_nil(bytes),
    }
    match bytes.len() <= MAX_BYTES {
        true => Ok(()),
        false => refuse("this is too large for cmsgpack.pack"),
    }
}

pub fn unpack(lua: &Lua, bytes: BString) -> mlua::Result<MultiValue> {
    if bytes.len() > MAX_BYTES {
        return refuse("this is too large for cmsgpack.unpack");
    }
    let (mut rest, mut values) = (&bytes[..], MultiValue::new());
    while !rest.is_empty() {
        // It counts two for each table, and three for a string.
        let packed = read_value_ref_with_max_depth(&mut rest, 2 * MAX_DEPTH + 3);
        values.push_back(from_packed(lua, packed.or_else(refuse)?)?);
    }
    Ok(values)
}

fn from_packed(lua: &Lua, packed: Packed) -> mlua::Result<Value> {
    Ok(match packed {
        Packed::Nil => Value::Nil,
        Packed::Boolean(it) => Value::Boolean(it),
        Packed::Integer(it) => Value::Number(it.as_f64().unwrap_or_default()),
        Packed::F32(it) => Value::Number(it.into()),
        Packed::F64(it) => Value::Number(it),
        Packed::String(it) => Value::String(lua.create_string(it.as_bytes())?),
        Packed::Binary(it) => Value::String(lua.create_string(it)?),
        Packed::Array(parts) => {
            let table = lua.create_table()?;
            for (place, part) in (1..).zip(parts) {
                table.raw_set(place, from_packed(lua, part)?)?;
            }
            Value::Table(table)
        }
        Packed::Map(members) => {
            let table = lua.create_table()?;
            for (name, value) in members {
                table.raw_set(from_packed(lua, name)?, from_packed(lua, value)?)?;
            }
            Value::Table(table)
        }
        Packed::Ext(..) => return refuse("cmsgpack.unpack knows no extension types"),
    })
}
