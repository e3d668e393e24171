//! What `RENAME` carries from one key to another.

use bytes::Bytes;
use cartwheel_causal::{Field, KeyType, Row, Value};
use cartwheel_expiry::Deadline;
use serde::{Deserialize, Serialize};

use crate::lists::placed_elements;
use crate::{Contents, fields, members, positions, scored_members, stored_score};

/// All that a key shows, as assignments.
#[derive(Debug, Clone, Serialize, Deserialize)]
pub struct Image {
    pub(crate) fields: Vec<(Field, Bytes)>,
    pub(crate) deadline: Option<Deadline>,
}

impl Image {
    pub fn of(shown: &Row) -> Self {
        let mut all = Vec::new();
        for line in shown.lines() {
            let is_details = fields::item_detailed_by(line.field).is_some_and(|it| shown.has(it));
            if fields::is_item(line.field) || is_details {
                let value = match line.value() {
                    Value::Number(number) => number.to_string().into(),
                    Value::Bytes(bytes) => Bytes::copy_from_slice(bytes),
                };
                all.push((Field::from(line.field), value));
            }
        }
        let string = shown.holds(KeyType::String).then(|| shown.string());
        all.extend(
            (string.flatten()).map(|it| (fields::STRING.into(), fields::stored_string(&it))),
        );
        let list = placed_elements(shown);
        let values = list.iter().map(|it| fields::stored_string(it.1));
        all.extend(positions::for_copy(&list).into_iter().zip(values));
        all.extend((members(shown).into_iter()).map(|it| (fields::member(it), Bytes::new())));
        let scored = scored_members(shown).into_iter();
        all.extend(scored.map(|(it, score)| (fields::scored_member(it), stored_score(score))));
        // A plan takes thousands quickly only in this order.
        all.sort_unstable();
        Self {
            fields: all,
            deadline: Deadline::of(shown),
        }
    }
}
