//! A set of dots within a record. Most checks of a record need none of its sets, so each is decoded only once it is looked at.

use std::ops::Deref;
use std::sync::OnceLock;

use cartwheel_causal::Row;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use smallvec::SmallVec;

/// It is stored just as a [`Row`] is. One that is malformed has no dots.
#[derive(Debug, Clone, Default)]
pub(super) struct Packed {
    /// If it has been read.
    bytes: Option<SmallVec<[u8; 48]>>,
    row: OnceLock<Box<Row>>,
}

impl Deref for Packed {
    type Target = Row;

    fn deref(&self) -> &Row {
        let decoded = || Row::decode(self.bytes.as_ref()?).ok();
        (self.row).get_or_init(|| decoded().unwrap_or_default().into())
    }
}

impl From<Row> for Packed {
    fn from(row: Row) -> Self {
        Self {
            bytes: None,
            row: Box::new(row).into(),
        }
    }
}

impl PartialEq for Packed {
    fn eq(&self, other: &Self) -> bool {
        **self == **other
    }
}

impl Eq for Packed {}

impl Serialize for Packed {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match &self.bytes {
            Some(bytes) => serializer.serialize_bytes(bytes),
            None => Row::serialize(self, serializer),
        }
    }
}

impl<'de> Deserialize<'de> for Packed {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        Ok(Self {
            bytes: Some(SmallVec::from_slice(<&[u8]>::deserialize(deserializer)?)),
            row: OnceLock::new(),
        })
    }
}
