//! One line of an export: a key and all that it shows.
//!
//! ```text
//! {"cart":"ada","fields":{"mug":"2"},"details":{"mug":{"cents":899}},"expires_at":1799074650000}
//! {"cart":"session:1","string":{"base64":"/w=="}}
//! {"cart":"wishes","set":["mug","pen"]}
//! {"cart":"dated","sorted_set":[["mug","1.5"]]}
//! {"cart":"seen","list":["pen","mug"]}
//! {"cart":"java","binary_fields":[[{"base64":"rO0="},"2"]]}
//! {"object":"photo","versions":["one","another"]}
//! ```

use std::collections::{BTreeMap, BTreeSet};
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

/// Any bytes. In JSON they are a string if they are UTF-8, and otherwise `{"base64": "…"}`.
#[derive(Debug, Clone, PartialEq, Eq, PartialOrd, Ord, Hash)]
pub struct Blob(pub Vec<u8>);

/// A member's score. In JSON it is written as a string, since it may be infinite, and read from a number too.
#[derive(Debug, Clone, Copy, PartialEq, Serialize, Deserialize)]
#[serde(into = "String", try_from = "Box<RawValue>")]
pub struct Score(pub f64);

/// A key, and the key space that it is in.
#[derive(Debug, Clone, PartialEq, Eq, Hash)]
pub enum Name {
    Cart(Blob),
    Object(Blob),
}

/// What a key holds. It is all empty if the key does not exist.
#[derive(Debug, Clone, Default)]
pub struct Contents {
    pub fields: BTreeMap<Blob, Blob>,
    pub details: BTreeMap<String, Box<RawValue>>,
    pub string: Option<Blob>,
    pub set: BTreeSet<Blob>,
    pub sorted_set: BTreeMap<Blob, Score>,
    pub list: Vec<Blob>,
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
        self.has_only_versions() && self.versions.is_empty()
    }

    fn has_only_versions(&self) -> bool {
        self.fields.is_empty()
            && self.string.is_none()
            && self.set.is_empty()
            && self.sorted_set.is_empty()
            && self.list.is_empty()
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
            && (&self.set, &self.sorted_set, &self.list)
                == (&wanted.set, &wanted.sorted_set, &wanted.list)
            && self.details_as_text().eq(wanted.details_as_text())
    }

    /// Whether it has a line, a unit, a string, a member or an element that `earlier` lacks.
    pub fn has_gained_on(&self, earlier: &Self) -> bool {
        !self.gains_on(earlier).is_empty()
    }

    /// The names of those lines, and those values.
    pub fn gains_on<'a>(&'a self, earlier: &'a Self) -> Vec<&'a Blob> {
        let number = |blob: &Blob| str::from_utf8(&blob.0).ok()?.parse::<i64>().ok();
        let is_gain = |&(field, new): &(&Blob, &Blob)| {
            (earlier.fields.get(field)).is_none_or(|old| match number(old).zip(number(new)) {
                Some((old, new)) => new > old,
                None => new != old,
            })
        };
        let mut surplus = BTreeMap::<_, i64>::new();
        for (list, sign) in [(&self.list, 1), (&earlier.list, -1)] {
            list.iter()
                .for_each(|it| *surplus.entry(it).or_default() += sign);
        }
        (self.fields.iter().filter(is_gain).map(|(field, _)| field))
            .chain(self.set.difference(&earlier.set))
            .chain((self.sorted_set.keys()).filter(|it| !earlier.sorted_set.contains_key(it)))
            .chain(surplus.into_iter().filter(|it| it.1 > 0).map(|it| it.0))
            .chain(self.string.iter().filter(|_| self.string != earlier.string))
            .collect()
    }

    /// Whether it has a quantity, details or a score that `earlier` lacks. Those may have been renamed onto the key.
    pub fn has_other_values_than(&self, earlier: &Self) -> bool {
        let mut both = earlier.clone();
        both.fields.extend(self.fields.clone());
        both.details.extend(self.details.clone());
        both.sorted_set.extend(self.sorted_set.clone());
        !both.matches(earlier)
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

    /// Whether it has something, and keeps that beyond the other's deadline.
    pub fn outlives(&self, other: &Self) -> bool {
        let [own, other] = [self, other].map(|it| it.expires_at.unwrap_or(u64::MAX));
        !self.is_empty() && own.saturating_sub(other) > DEADLINE_SLACK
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
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    binary_fields: Vec<(Blob, Blob)>,
    #[serde(default, skip_serializing_if = "BTreeSet::is_empty")]
    set: BTreeSet<Blob>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    sorted_set: Vec<(Blob, Score)>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    list: Vec<Blob>,
    #[serde(skip_serializing_if = "Option::is_none")]
    expires_at: Option<u64>,
    #[serde(default, skip_serializing_if = "Vec::is_empty")]
    versions: Vec<Blob>,
}

impl From<Record> for Line {
    fn from(Record { name, contents }: Record) -> Self {
        let (cart, object) = match name {
            Name::Cart(key) => (Some(key), None),
            Name::Object(key) => (None, Some(key)),
        };
        let (mut fields, mut binary_fields) = (BTreeMap::new(), Vec::new());
        for (name, value) in contents.fields {
            match String::from_utf8(name.0) {
                Ok(text) => _ = fields.insert(text, value),
                Err(binary) => binary_fields.push((Blob(binary.into_bytes()), value)),
            }
        }
        Self {
            cart,
            object,
            fields,
            details: contents.details,
            string: contents.string,
            binary_fields,
            set: contents.set,
            sorted_set: contents.sorted_set.into_iter().collect(),
            list: contents.list,
            expires_at: contents.expires_at,
            versions: contents.versions,
        }
    }
}

fn each_once<T>(pairs: impl IntoIterator<Item = (Blob, T)>) -> anyhow::Result<BTreeMap<Blob, T>> {
    let mut map = BTreeMap::new();
    for (name, value) in pairs {
        ensure!(
            !map.contains_key(&name),
            "it has \"{}\" twice",
            name.0.escape_ascii()
        );
        map.insert(name, value);
    }
    Ok(map)
}

impl TryFrom<Line> for Record {
    type Error = anyhow::Error;

    fn try_from(mut line: Line) -> Result<Self, Self::Error> {
        ensure!(
            line.details
                .keys()
                .all(|item| line.fields.contains_key(item)),
            "only an item that is in fields can have details"
        );
        line.versions.sort_unstable();
        let fields = line
            .fields
            .into_iter()
            .map(|(name, value)| (Blob(name.into()), value));
        let contents = Contents {
            fields: each_once(fields.chain(line.binary_fields))?,
            details: line.details,
            string: line.string,
            set: line.set,
            sorted_set: each_once(line.sorted_set)?,
            list: line.list,
            expires_at: line.expires_at,
            versions: line.versions,
        };
        let name = match (line.cart, line.object) {
            (Some(key), None) if contents.versions.is_empty() => Name::Cart(key),
            (None, Some(key)) if contents.has_only_versions() && contents.expires_at.is_none() => {
                Name::Object(key)
            }
            _ => bail!(
                "a line must name either a cart, with fields, a string, a set, a sorted_set or a list, or an object, with versions"
            ),
        };
        if let Some(time) = contents.expires_at {
            ensure!(
                time >= cartwheel_commands::When::EARLIEST_MEANT,
                "expires_at must be in milliseconds since 1970, and {time} is before 1974. Multiply seconds by 1,000, \
                 and leave it out for a key that never expires"
            );
            ensure!(
                !contents.is_empty(),
                "a line replaces all that its key holds, so one with only a deadline would delete it"
            );
        }
        Ok(Self { name, contents })
    }
}

impl From<Score> for String {
    fn from(Score(score): Score) -> Self {
        format!("{score:?}")
    }
}

impl TryFrom<Box<RawValue>> for Score {
    type Error = &'static str;

    fn try_from(json: Box<RawValue>) -> Result<Self, Self::Error> {
        let score = cartwheel_commands::float(json.get().trim_matches('"').as_bytes());
        score
            .map(Self)
            .ok_or(r#"a score must be a number, "inf" or "-inf""#)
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
