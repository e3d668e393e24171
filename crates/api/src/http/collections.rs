//! What a read of a cart shows of Redis's sets, sorted sets and lists, and of fields whose names JSON cannot have as keys.

use cartwheel_causal::Row;
use cartwheel_commands::{elements, members, scored_members};
use serde::Serialize;
use utoipa::ToSchema;

use super::carts::FieldValue;

/// A field whose name is not UTF-8.
#[derive(Serialize, ToSchema)]
pub struct BinaryField {
    pub item_base64: String,
    pub value: FieldValue,
}

/// A member of a sorted set.
#[derive(Serialize, ToSchema)]
pub struct ScoredMember {
    member: FieldValue,
    /// As text, since it may be `inf` or `-inf`.
    #[schema(example = "1.5")]
    score: String,
}

pub fn set(row: &Row) -> Vec<FieldValue> {
    members(row).into_iter().map(FieldValue::of).collect()
}

pub fn list(row: &Row) -> Vec<FieldValue> {
    elements(row).into_iter().map(FieldValue::of).collect()
}

pub fn sorted_set(row: &Row) -> Vec<ScoredMember> {
    let show = |(name, score)| ScoredMember {
        member: FieldValue::of(name),
        score: format!("{score:?}"),
    };
    scored_members(row).into_iter().map(show).collect()
}
