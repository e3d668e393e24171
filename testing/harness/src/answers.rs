//! From the bodies of answers to what the record says of them.

use anyhow::{Context, Result};
use cartwheel_checker::{Concurrent, Contents, Key, Listing, Outcome, Request};
use serde_json::Value;

use crate::Client;

/// An answer that lacks its fields is recorded as a rejection, which the checker always reports. Only HTTP's
/// native read lists concurrent values.
pub(crate) fn success(key: &Key, request: &Request, body: &Value, is_native: bool) -> Outcome {
    let Some(degraded) = body["degraded"].as_bool() else {
        return Outcome::Rejected;
    };
    match request {
        Request::Write(_) => Outcome::Saved { degraded },
        Request::Read(_) => {
            let listed = &body[if matches!(key, Key::Cart(_)) {
                "items"
            } else {
                "versions"
            }];
            let more = body["next"].is_string();
            match (
                contents(key, listed),
                (is_native && matches!(key, Key::Cart(_)))
                    .then(|| listing(body))
                    .transpose(),
            ) {
                (Ok(contents), Ok(listing)) => Outcome::Shown {
                    contents,
                    listing,
                    degraded,
                    more,
                },
                _ => Outcome::Rejected,
            }
        }
    }
}

/// Reads a cart's `items` or an object's `versions`.
pub(crate) fn contents(key: &Key, listed: &Value) -> Result<Contents> {
    if matches!(key, Key::Object(_)) {
        return Ok(Client::values(listed)?
            .iter()
            .map(|bytes| (name_of(bytes), 1))
            .collect());
    }
    let line = |(item, units): (&String, &Value)| {
        Ok((item.clone(), units.as_u64().context("no quantity")?))
    };
    let mut lines = listed
        .as_object()
        .context("no items")?
        .iter()
        .map(line)
        .collect::<Result<Contents>>()?;
    lines.sort();
    Ok(lines)
}

/// Reads a cart's `values` and `concurrent`, which are absent when empty.
fn listing(body: &Value) -> Result<Listing> {
    let fields = |name: &str| body[name].as_object().into_iter().flatten();
    let text = |value: &Value| {
        anyhow::Ok(
            value["text"]
                .as_str()
                .context("shoppers set only text")?
                .to_owned(),
        )
    };
    let concurrent = |(field, held): (&String, &Value)| {
        Ok(Concurrent {
            field: field.clone(),
            values: held["values"]
                .as_array()
                .context("no values")?
                .iter()
                .map(text)
                .collect::<Result<_>>()?,
            added: held["added"].as_u64().context("nothing added")?,
        })
    };
    Ok(Listing {
        values: fields("values")
            .map(|(field, value)| Ok((field.clone(), text(value)?)))
            .collect::<Result<_>>()?,
        concurrent: fields("concurrent")
            .map(concurrent)
            .collect::<Result<_>>()?,
    })
}

/// A value is its name many times over, so that a flipped bit anywhere shows.
pub(crate) fn value(name: &str) -> String {
    format!("{name};").repeat(if name.ends_with("00") { 2000 } else { 8 })
}

fn name_of(bytes: &[u8]) -> String {
    let text = String::from_utf8_lossy(bytes);
    let name = text.split(';').next().unwrap_or_default();
    if text == value(name) {
        name.into()
    } else {
        format!("damaged {name}")
    }
}
