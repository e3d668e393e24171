//! The writes that replace a cart. The first clears it, so none is sent if a later one would be refused.

use std::fmt;

use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_api::http::room_for;
use cartwheel_protocol::Refusal;
use serde::Serialize;
use serde_json::json;
use serde_json::value::RawValue;

use super::record::{Blob, Contents, Score};

/// The API's limits on one write, with room to spare.
const CHANGES_IN_A_WRITE: usize = 1000;
const BYTES_IN_A_WRITE: usize = 4 << 20;
const UNITS_IN_AN_ADD: u32 = 1_000_000;

/// A `clear`, and the changes that fill the cart again.
pub struct Replacement(Vec<Box<RawValue>>);

/// Why the cluster would refuse a record. Nothing of it has been written.
#[derive(Debug)]
pub struct Unfit(String);

impl Unfit {
    pub fn because(reason: impl ToString) -> Self {
        Self(reason.to_string())
    }
}

impl fmt::Display for Unfit {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        f.write_str(&self.0)
    }
}

impl std::error::Error for Unfit {}

/// A change in a cart write.
#[derive(Default, Serialize)]
struct Change<'a> {
    op: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    item: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    item_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<Score>,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quantity: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<&'a RawValue>,
}

/// How a cart's whole numbers are written.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Quantities {
    /// As values, which no repeat can double.
    Set,
    /// As units, which take no room. A cart that adds have filled fits only so.
    Added,
}

/// The quantity of the one add that would read back as this value.
fn addable(value: &Blob) -> Option<u32> {
    let text = str::from_utf8(&value.0).ok()?;
    let quantity: u32 = text.parse().ok()?;
    ((1..=UNITS_IN_AN_ADD).contains(&quantity) && quantity.to_string() == text).then_some(quantity)
}

impl Replacement {
    pub fn new(
        wanted: &Contents,
        quantities: Quantities,
        max_cart_bytes: Option<usize>,
    ) -> Result<Self> {
        ensure!(
            wanted.expires_at.is_none_or(|it| i64::try_from(it).is_ok()),
            Unfit::because("expires_at is too large for milliseconds since 1970")
        );
        let value = |blob: &Blob| Some(json!({"base64": BASE64.encode(&blob.0)}));
        let fields = wanted.fields.iter().map(|(item, blob)| {
            let Ok(item) = str::from_utf8(&item.0) else {
                return Change {
                    op: "set_binary_field",
                    item_base64: Some(BASE64.encode(&item.0)),
                    value: value(blob),
                    ..Change::default()
                };
            };
            let details = wanted.details.get(item).map(|details| &**details);
            let quantity = addable(blob).filter(|_| quantities == Quantities::Added);
            Change {
                op: quantity.map_or("set_value", |_| "add"),
                item: Some(item),
                quantity,
                value: value(blob).filter(|_| quantity.is_none()),
                details,
                ..Change::default()
            }
        });
        let string = wanted.string.iter().map(|blob| Change {
            op: "set_string",
            value: value(blob),
            ..Change::default()
        });
        let scored = wanted
            .sorted_set
            .iter()
            .map(|(member, score)| (member, Some(*score)));
        let members = wanted.set.iter().map(|member| (member, None)).chain(scored);
        let members = members.map(|(member, score)| Change {
            op: "add_member",
            value: value(member),
            score,
            ..Change::default()
        });
        let elements = wanted
            .list
            .iter()
            .enumerate()
            .map(|(position, element)| Change {
                op: "set_element",
                position: Some(position),
                value: value(element),
                ..Change::default()
            });
        let changes = [Change {
            op: "clear",
            ..Change::default()
        }]
        .into_iter()
        .chain(fields)
        .chain(string)
        .chain(members)
        .chain(elements);
        let changes = changes
            .map(|change| serde_json::value::to_raw_value(&change))
            .collect::<Result<Vec<_>, _>>()?;

        let replacement = Self(changes);
        replacement.check(max_cart_bytes)?;
        Ok(replacement)
    }

    fn check(&self, max_cart_bytes: Option<usize>) -> Result<(), Unfit> {
        // A node takes or refuses one write whole, and lets it shrink a cart that stays over the limit.
        if self.writes().count() == 1 {
            return Ok(());
        }
        let bytes: Result<usize, _> = self.0.iter().map(|change| room_for(change)).sum();
        match (bytes.map_err(Unfit::because)?, max_cart_bytes) {
            (bytes, Some(limit)) if bytes > limit => {
                Err(Unfit::because(Refusal::CartFull { limit }))
            }
            _ => Ok(()),
        }
    }

    /// The changes of each write.
    pub fn writes(&self) -> impl Iterator<Item = &[Box<RawValue>]> {
        let mut rest = &self.0[..];
        std::iter::from_fn(move || {
            let mut bytes = 0;
            let fits = rest.iter().take(CHANGES_IN_A_WRITE).take_while(|change| {
                bytes += change.get().len();
                bytes <= BYTES_IN_A_WRITE
            });
            let count = fits.count().max(1);
            rest.split_off(..count)
        })
    }
}
