//! A node's answer to the read of a cart, and what a record keeps of it.

use std::collections::{BTreeMap, BTreeSet};

use anyhow::Result;
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use serde::Deserialize;
use serde_json::value::RawValue;

use super::record::{Blob, Contents, Score};

#[derive(Default, Deserialize)]
#[serde(default)]
pub struct CartAnswer {
    items: BTreeMap<String, u64>,
    values: BTreeMap<String, Blob>,
    details: BTreeMap<String, Box<RawValue>>,
    strings: Vec<Blob>,
    binary_fields: Vec<BinaryField>,
    set: BTreeSet<Blob>,
    sorted_set: Vec<ScoredMember>,
    list: Vec<Blob>,
    expires_at: Option<u64>,
    pub context: String,
}

#[derive(Deserialize)]
struct BinaryField {
    item_base64: String,
    value: Blob,
}

#[derive(Deserialize)]
struct ScoredMember {
    member: Blob,
    score: Score,
}

impl CartAnswer {
    pub fn into_contents(self) -> Result<Contents> {
        let Self {
            items,
            values,
            mut details,
            mut strings,
            binary_fields,
            set,
            sorted_set,
            list,
            expires_at,
            context: _,
        } = self;
        let items = items
            .into_iter()
            .map(|(item, quantity)| (item, Blob(quantity.to_string().into())));
        let mut fields = BTreeMap::from_iter(
            items
                .chain(values)
                .map(|(item, value)| (Blob(item.into()), value)),
        );
        for field in binary_fields {
            fields.insert(Blob(BASE64.decode(field.item_base64)?), field.value);
        }
        // Details keep their client's white space, and a record must be one line. No JSON string has a raw line break.
        for details in details
            .values_mut()
            .filter(|details| details.get().contains(['\r', '\n']))
        {
            *details = RawValue::from_string(details.get().replace(['\r', '\n'], " "))?;
        }
        Ok(Contents {
            fields,
            details,
            string: strings.pop(),
            set,
            sorted_set: sorted_set
                .into_iter()
                .map(|it| (it.member, it.score))
                .collect(),
            list,
            expires_at,
            versions: Vec::new(),
        })
    }
}
