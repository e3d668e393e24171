//! Reading keys from Redis, without asking for an answer of unknown size.
//!
//! It takes four questions about each key: its type, its length, its size in memory, and its contents. The cost of each is
//! bounded by the answer to the one before, and a key that no cart could hold is never read. None is a transaction or a script,
//! since a full Redis refuses the first and many users may not run the second. So a key may change in between, and is then
//! asked about again.

use anyhow::{Result, bail, ensure};
use cartwheel_causal::LINE_BYTES;
use cartwheel_commands::MAX_VALUE_BYTES;
use cartwheel_protocol::Refusal;
use redis::{Pipeline, Value};

use super::record::{Blob, Contents, Name, Score};
use super::redis_memory::Question;

/// The most that a reply takes if it is a number, a word or an error.
const SHORT_REPLY: usize = 96;
/// The most that a reply adds to the bytes that an entry has in memory.
const FRAMING: usize = 48;
/// Redis's memory has at most so many bytes for each of a key's own, and so many more for each entry.
const MEMORY_FOR_A_BYTE: usize = 3;
const MEMORY_FOR_AN_ENTRY: usize = 256;
/// A key's remaining time is believed if Redis's clock moved on by at most so many milliseconds around it.
const LONGEST_GLANCE: u64 = 50;
/// The import fails if a key changes under so many readings in a row.
const MAX_READINGS: usize = 100;

/// What Redis holds under a key.
pub enum Held {
    /// Empty if the key does not exist.
    Contents(Contents),
    /// Something that Cartwheel cannot hold, and why.
    Unsupported(String),
    /// The server is part of a Redis Cluster, and the key is another server's.
    Elsewhere,
}

impl Held {
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Contents(contents) if contents.is_empty())
    }
}

/// What the reading of keys goes by.
#[derive(Clone, Copy)]
pub struct Terms {
    pub max_cart_bytes: usize,
    /// Whether the fields of Redis's hashes can have deadlines, as from Redis 7.4.
    pub has_field_deadlines: bool,
}

#[derive(Clone, Copy)]
enum Type {
    String,
    Hash,
    Set,
    SortedSet,
    List,
}

/// What is to be asked next about a key.
enum Step {
    Type,
    Length(Type),
    Size { of: Type, entries: usize },
    Contents { of: Type, reply_bytes: usize },
    FieldDeadlines(Contents),
    Done(Held),
}

/// `ask` gives the replies to each of some questions.
pub fn read(
    keys: &[Blob],
    terms: Terms,
    mut ask: impl FnMut(Vec<Question>) -> Result<Vec<Vec<Value>>>,
) -> Result<Vec<Held>> {
    let mut readings = Vec::from_iter(keys.iter().map(|key| (key, Step::Type, 1)));
    loop {
        let with_question = readings.iter_mut().filter_map(|reading| {
            let question = reading.1.question(reading.0)?;
            Some((reading, question))
        });
        let (unfinished, questions): (Vec<_>, Vec<_>) = with_question.unzip();
        if unfinished.is_empty() {
            break;
        }
        for ((key, step, count), replies) in unfinished.into_iter().zip(ask(questions)?) {
            *step = std::mem::replace(step, Step::Type).next(&replies, terms)?;
            *count += usize::from(matches!(step, Step::Type));
            ensure!(
                *count <= MAX_READINGS,
                "{} changes too fast to be read; leave it out with --prefix",
                Name::Cart((*key).clone())
            );
        }
    }
    let held = readings.into_iter().filter_map(|(_, step, _)| match step {
        Step::Done(held) => Some(held),
        _ => None,
    });
    Ok(held.collect())
}

impl Step {
    fn question(&self, Blob(key): &Blob) -> Option<Question> {
        let mut commands = Pipeline::new();
        let (_, long_reply) = match self {
            Self::Done(_) => return None,
            Self::Type => (commands.cmd("TYPE").arg(key), 0),
            Self::Length(of) => (commands.cmd(of.length_command()).arg(key), 0),
            // A sample would miss the one large entry.
            Self::Size { entries, .. } => (
                (commands.cmd("MEMORY").arg("USAGE").arg(key))
                    .arg("SAMPLES")
                    .arg(entries),
                entries * FRAMING,
            ),
            Self::Contents { of, reply_bytes } => {
                of.ask_for_contents(key, &mut commands);
                let lifetime = commands.cmd("TIME").cmd("PTTL").arg(key).cmd("TIME");
                (lifetime, *reply_bytes)
            }
            Self::FieldDeadlines(Contents { fields, .. }) => (
                (commands.cmd("HPTTL").arg(key).arg("FIELDS"))
                    .arg(fields.len())
                    .arg(Vec::from_iter(fields.keys().map(|field| &field.0))),
                fields.len() * FRAMING,
            ),
        };
        Some(Question {
            reply_bytes: long_reply + commands.len() * SHORT_REPLY,
            commands,
        })
    }

    /// Back to the start if the replies show that the key has changed.
    fn next(self, replies: &[Value], terms: Terms) -> Result<Self> {
        for reply in replies {
            let Value::ServerError(error) = reply else {
                continue;
            };
            let (code, details) = (error.code(), error.details().unwrap_or_default());
            match (code, &self) {
                ("MOVED" | "ASK", _) => return Ok(Self::Done(Held::Elsewhere)),
                ("WRONGTYPE", _) => return Ok(Self::Type),
                (_, Self::Size { .. }) => bail!(
                    "Redis would not say how large a key is ({code} {details}); allow this user MEMORY USAGE"
                ),
                _ => bail!("Redis answered {code} {details}"),
            }
        }
        let absent = || Self::Done(Held::Contents(Contents::default()));
        let unsupported = |reason: &str| Self::Done(Held::Unsupported(reason.into()));
        let limit = terms.max_cart_bytes;
        let too_large = || unsupported(&Refusal::CartFull { limit }.to_string());
        Ok(match (self, replies) {
            (Self::Type, [Value::SimpleString(name)]) if name == "none" => absent(),
            (Self::Type, [Value::SimpleString(name)]) => match Type::named(name) {
                Some(of) => Self::Length(of),
                None => unsupported("it is a stream, or of a module's type"),
            },
            (Self::Length(of), [Value::Int(length)]) => match (of, usize::try_from(*length)?) {
                (Type::String, bytes) if bytes > MAX_VALUE_BYTES => {
                    unsupported(&format!("a value may have at most {MAX_VALUE_BYTES} bytes"))
                }
                (Type::String, reply_bytes) => Self::Contents { of, reply_bytes },
                (_, 0) => absent(),
                (_, entries) if entries > limit / LINE_BYTES => too_large(),
                (_, entries) => Self::Size { of, entries },
            },
            (Self::Size { .. }, [Value::Nil]) => absent(),
            (Self::Size { of, entries }, [Value::Int(size)]) => {
                let size = usize::try_from(*size)?;
                let reply_bytes = size + entries * FRAMING;
                match size > MEMORY_FOR_A_BYTE * limit + MEMORY_FOR_AN_ENTRY * entries {
                    true => too_large(),
                    false => Self::Contents { of, reply_bytes },
                }
            }
            (Self::Contents { of, .. }, [contents, before, Value::Int(lifetime), after]) => {
                const NO_SUCH_KEY: i64 = -2;
                let mut contents = of.contents_in(contents)?;
                let (before, after) = (millis_in(before)?, millis_in(after)?);
                contents.expires_at = u64::try_from(*lifetime).ok().map(|it| before + it);
                if contents.is_empty() || *lifetime == NO_SUCH_KEY {
                    absent()
                } else if contents.expires_at.is_some() && before.abs_diff(after) > LONGEST_GLANCE {
                    Self::Type
                } else if terms.has_field_deadlines && !contents.fields.is_empty() {
                    Self::FieldDeadlines(contents)
                } else {
                    Self::Done(Held::Contents(contents))
                }
            }
            // Cartwheel has deadlines only for whole keys, and would keep such a field for good.
            (Self::FieldDeadlines(_), [Value::Array(lifetimes)])
                if lifetimes.iter().any(|it| matches!(it, Value::Int(0..))) =>
            {
                unsupported(
                    "some of its fields have deadlines of their own; drop those with HPERSIST",
                )
            }
            (Self::FieldDeadlines(contents), _) => Self::Done(Held::Contents(contents)),
            _ => bail!("Redis's answer about a key makes no sense"),
        })
    }
}

impl Type {
    fn named(name: &str) -> Option<Self> {
        match name {
            "string" => Some(Self::String),
            "hash" => Some(Self::Hash),
            "set" => Some(Self::Set),
            "zset" => Some(Self::SortedSet),
            "list" => Some(Self::List),
            _ => None,
        }
    }

    fn length_command(self) -> &'static str {
        match self {
            Self::String => "STRLEN",
            Self::Hash => "HLEN",
            Self::Set => "SCARD",
            Self::SortedSet => "ZCARD",
            Self::List => "LLEN",
        }
    }

    fn ask_for_contents(self, key: &[u8], commands: &mut Pipeline) {
        match self {
            Self::String => commands.get(key),
            Self::Hash => commands.hgetall(key),
            Self::Set => commands.smembers(key),
            Self::SortedSet => commands.zrange_withscores(key, 0, -1),
            Self::List => commands.lrange(key, 0, -1),
        };
    }

    fn contents_in(self, reply: &Value) -> Result<Contents> {
        let mut contents = Contents::default();
        match (self, reply) {
            (Self::String, Value::Nil) => {}
            (Self::String, string) => contents.string = Some(bytes_in(string)?),
            (Self::Hash, Value::Map(entries)) => {
                for (field, value) in entries {
                    contents.fields.insert(bytes_in(field)?, bytes_in(value)?);
                }
            }
            (Self::Set, Value::Set(members)) => {
                contents.set = members.iter().map(bytes_in).collect::<Result<_>>()?
            }
            (Self::SortedSet, Value::Array(pairs)) => {
                for pair in pairs {
                    let Some([member, Value::Double(score)]) = pair.as_sequence() else {
                        bail!("Redis sent something else where a member and its score were due");
                    };
                    contents.sorted_set.insert(bytes_in(member)?, Score(*score));
                }
            }
            (Self::List, Value::Array(elements)) => {
                contents.list = elements.iter().map(bytes_in).collect::<Result<_>>()?
            }
            _ => bail!("Redis sent something else where a key's contents were due"),
        }
        Ok(contents)
    }
}

pub fn millis_in(time: &Value) -> Result<u64> {
    let (seconds, micros): (u64, u64) = redis::from_redis_value_ref(time)?;
    Ok(seconds * 1000 + micros / 1000)
}

pub fn bytes_in(value: &Value) -> Result<Blob> {
    match value {
        Value::BulkString(bytes) => Ok(Blob(bytes.clone())),
        _ => bail!("Redis sent something else where a string was due"),
    }
}
