//! One line of an export: a key and all that it shows.
//!
//! ```text
//! {"cart":"ada","fields":{"mug":"2"},"details":{"mug":{"cents":899}},"expires_at":1799074650000}
//! {"cart":"session:1","string":{"base64":"/w=="}}
//! {"object":"photo","versions":["one","another"]}
//! ```

use std::collections::BTreeMap;
use std::fmt;

use anyhow::{bail, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use serde::de::Error as _;
use serde::{Deserialize, Deserializer, Serialize, Serializer};
use serde_json::value::RawValue;
use serde_with::rust::maps_duplicate_key_is_error as no_key_twice;

use super::clock::Clock;

/// Two deadlines count as the same if they are this many milliseconds apart. Redis 6 tells only the time that is left.
const DEADLINE_SLACK: u64 = 100;
/// The year 1973 in milliseconds, and 5138 in seconds.
const EARLIEST_DEADLINE: u64 = 100_000_000_000;

/// Any bytes. In JSON they are a string if they are UTF-8, and otherwise `{"base64": "…"}`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob(pub Vec<u8>);

/// A key, and the key space that it is in.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Name {
    Cart(Blob),
    Object(Blob),
}

/// What a key holds. It is all empty if the key does not exist.
#[derive(Debug, Clone, Default)]
pub struct Contents {
    pub fields: BTreeMap<String, Blob>,
    pub details: BTreeMap<String, Box<RawValue>>,
    pub string: Option<Blob>,
    /// Milliseconds since 1970.
    pub expires_at: Option<u64>,
    /// An object's, sorted.
    pub versions: Vec<Blob>,
}

/// A key with its contents.
#[derive(Debug, Clone, Serialize, Deserialize)]
#[serde(into = "Line", try_from = "Line")]
pub struct Record {
    pub name: Name,
    pub contents: Contents,
}

impl Contents {
    pub fn is_empty(&self) -> bool {
        self.fields.is_empty() && self.string.is_none() && self.versions.is_empty()
    }

    /// Whether a key that holds this needs no write in order to hold `wanted`.
    pub fn matches(&self, wanted: &Self) -> bool {
        if self.is_empty() {
            return wanted.is_empty();
        }
        let has_same_deadline = match (self.expires_at, wanted.expires_at) {
            (Some(one), Some(other)) => one.abs_diff(other) <= DEADLINE_SLACK,
            (one, other) => one == other,
        };
        has_same_deadline
            && (&self.fields, &self.string, &self.versions)
                == (&wanted.fields, &wanted.string, &wanted.versions)
            && self.details_as_text().eq(wanted.details_as_text())
    }

    fn details_as_text(&self) -> impl Iterator<Item = (&String, &str)> {
        self.details
            .iter()
            .map(|(item, details)| (item, details.get()))
    }

    /// Whether it has expired, or will within the time by which clocks may differ.
    pub fn is_about_to_expire(&self, clock: &Clock) -> bool {
        self.expires_at
            .is_some_and(|deadline| deadline < clock.latest())
    }

    pub fn has_certainly_expired(&self, clock: &Clock) -> bool {
        self.expires_at
            .is_some_and(|deadline| deadline < clock.earliest())
    }
}

impl fmt::Display for Name {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        let (Self::Cart(key) | Self::Object(key)) = self;
        write!(f, "\"{}\"", key.0.escape_ascii())
    }
}

/// A [`Record`] as it is written.
#[derive(Serialize, Deserialize)]
#[serde(deny_unknown_fields)]
struct Line {
    #[serde(skip_serializing_if = "Option::is_none")]
    cart: Option<Blob>,
    #[serde(skip_serializing_if = "Option::is_none")]
    object: Option<Blob>,
    #[serde(
        default,
        skip_serializing_if = "BTreeMap::is_empty",
        with = "no_key_twice"
    )]
    fields: BTreeMap<String, Blob>,
    #[serde(
        default,
        skip_serializing_if = "BTreeMap::is_empty",
        with = "no_key_twice"
    )]
    details: BTreeMap<String, Box<RawValue>>,
    #[serde(skip_serializing_if = "Option::is_none")]
    string: Option<Blob>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    versions: Vec<Blob>,
}

impl From<Record> for Line {
    fn from(Record { name, contents }: Record) -> Self {
        let Contents {
            fields,
            details,
            string,
            expires_at,
            versions,
        } = contents;
        let (cart, object) = match name {
            Name::Cart(key) => (Some(key), None),
            Name::Object(key) => (None, Some(key)),
        };
        Self {
            cart,
            object,
            fields,
            details,
            string,
            expires_at,
            versions,
        }
    }
}

impl TryFrom<Line> for Record {
    type Error = anyhow::Error;

    fn try_from(line: Line) -> Result<Self, Self::Error> {
        let Line {
            cart,
            object,
            fields,
            details,
            string,
            expires_at,
            mut versions,
        } = line;
        let name = match (cart, object) {
            (Some(key), None) if versions.is_empty() => Name::Cart(key),
            (None, Some(key)) if fields.is_empty() && string.is_none() && expires_at.is_none() => {
                Name::Object(key)
            }
            _ => bail!(
                "a line must name either a cart, with fields or a string, or an object, with versions"
            ),
        };
        ensure!(
            details.keys().all(|item| fields.contains_key(item)),
            "only an item that is in fields can have details"
        );
        if let Some(time) = expires_at {
            ensure!(
                time >= EARLIEST_DEADLINE,
                "expires_at must be in milliseconds since 1970, and {time} is before 1974. Multiply seconds by 1,000, \
                 and leave it out for a key that never expires"
            );
            ensure!(
                !fields.is_empty() || string.is_some(),
                "a line replaces all that its key holds, so one with only a deadline would delete it"
            );
        }
        versions.sort_unstable();
        Ok(Self {
            name,
            contents: Contents {
                fields,
                details,
                string,
                expires_at,
                versions,
            },
        })
    }
}

/// The forms in which a [`Blob`] is read. The HTTP API writes text as an object too.
#[derive(Deserialize)]
#[serde(
    untagged,
    deny_unknown_fields,
    expecting = "expected a string in quotes, or an object with base64"
)]
enum BlobForm {
    Plain(String),
    Text { text: String },
    Base64 { base64: String },
}

impl Serialize for Blob {
    fn serialize<S: Serializer>(&self, serializer: S) -> Result<S::Ok, S::Error> {
        match str::from_utf8(&self.0) {
            Ok(text) => serializer.serialize_str(text),
            Err(_) => serializer.collect_map([("base64", BASE64.encode(&self.0))]),
        }
    }
}

impl<'de> Deserialize<'de> for Blob {
    fn deserialize<D: Deserializer<'de>>(deserializer: D) -> Result<Self, D::Error> {
        match BlobForm::deserialize(deserializer)? {
            BlobForm::Plain(text) | BlobForm::Text { text } => Ok(Self(text.into())),
            BlobForm::Base64 { base64 } => {
                BASE64.decode(base64).map(Self).map_err(D::Error::custom)
            }
        }
    }
}
