//! Redis's side of an import: listing and reading keys, and hearing which have changed.
//!
//! Changes come from client-side caching's broadcast mode (`CLIENT TRACKING`, Redis 6 or later). It names every key
//! that is written, deleted, expired or evicted. Unlike replication or keyspace notifications, it needs no change to the
//! server's settings. It does not tell of `SWAPDB`, or that the server has become a replica, so those are asked about.

use std::collections::HashMap;
use std::sync::mpsc;

use anyhow::{Context, Result, anyhow, bail, ensure};
use redis::{
    Client, ConnectionLike, IntoConnectionInfo, ProtocolVersion, PushInfo, PushKind, Value,
};

use super::cluster::BATCH_KEYS;
use super::record::{Blob, Contents, Score};
use super::redis_connection::{TIMEOUT, TimedConnection};

/// A connection to one Redis server.
pub struct Redis {
    connection: TimedConnection,
    /// The server's messages about changed keys, as the connection has read them.
    pushes: mpsc::Receiver<PushInfo>,
    /// Whether its hashes' fields can have deadlines, as from Redis 7.4.
    has_field_deadlines: bool,
    /// How often it had swapped databases, when last asked.
    swaps: u64,
}

/// What Redis holds under a key.
pub enum Held {
    /// Empty if the key does not exist.
    Contents(Contents),
    /// Something that Cartwheel cannot hold, and why.
    Unsupported(&'static str),
    /// The server is part of a Redis Cluster, and the key is another server's.
    Elsewhere,
}

impl Held {
    pub fn is_absent(&self) -> bool {
        matches!(self, Self::Contents(contents) if contents.is_empty())
    }
}

impl Redis {
    pub fn connect(url: &str) -> Result<Self> {
        let info = url
            .into_connection_info()
            .context("the URL is not one of Redis's")?;
        let (address, settings) = (info.addr().to_string(), info.redis_settings().clone());
        let client =
            Client::open(info.set_redis_settings(settings.set_protocol(ProtocolVersion::RESP3)))?;
        let mut connection = client
            .get_connection_with_timeout(TIMEOUT)
            .map_err(|error| {
                anyhow!("cannot connect to a Redis of version 6 or later at {address}: {error}")
            })?;
        let (sender, pushes) = mpsc::channel();
        connection.set_push_sender(sender);
        let mut connection = TimedConnection::new(connection);
        let probe = redis::cmd("HPTTL")
            .arg(&["cartwheel", "FIELDS", "1", "field"])
            .exec(&mut connection);
        let is_unknown = probe.is_err_and(|error| error.to_string().contains("unknown command"));
        let mut redis = Self {
            connection,
            pushes,
            has_field_deadlines: !is_unknown,
            swaps: 0,
        };
        redis.ensure_primary()?;
        Ok(redis)
    }

    /// A replica may lack its primary's latest writes, and in a Redis Cluster it shows no key at all.
    pub fn ensure_primary(&mut self) -> Result<()> {
        let hello: HashMap<String, Value> =
            redis::cmd("HELLO").arg(3).query(&mut self.connection)?;
        ensure!(
            hello
                .get("role")
                .map(bytes_in)
                .transpose()?
                .is_some_and(|role| role.0 == b"master"),
            "this Redis is a replica, so it may lack recent changes; import from its primary"
        );
        Ok(())
    }

    /// Milliseconds since 1970.
    pub fn time(&mut self) -> Result<u64> {
        millis_in(&redis::cmd("TIME").query(&mut self.connection)?)
    }

    pub fn key_count(&mut self) -> Result<usize> {
        Ok(redis::cmd("DBSIZE").query(&mut self.connection)?)
    }

    /// One page of keys, and the cursor of the next, which is 0 after the last.
    pub fn scan(&mut self, cursor: u64) -> Result<(u64, Vec<Blob>)> {
        let mut scan = redis::cmd("SCAN");
        let (next, keys): (u64, Vec<Vec<u8>>) = scan
            .arg(cursor)
            .arg("COUNT")
            .arg(BATCH_KEYS)
            .query(&mut self.connection)?;
        Ok((next, keys.into_iter().map(Blob).collect()))
    }

    /// Reads each key in a transaction of its own, as every type, since its type may change at any time.
    pub fn read(&mut self, keys: &[Blob]) -> Result<Vec<Held>> {
        const COMMANDS_FOR_A_KEY: usize = 9;
        let mut pipeline = redis::pipe();
        for Blob(key) in keys {
            pipeline
                .cmd("MULTI")
                .cmd("HGETALL")
                .arg(key)
                .cmd("GET")
                .arg(key);
            pipeline
                .smembers(key)
                .zrange_withscores(key, 0, -1)
                .lrange(key, 0, -1);
            pipeline.cmd("PTTL").arg(key).cmd("TIME").cmd("EXEC");
        }
        if keys.is_empty() {
            return Ok(Vec::new());
        }
        let replies = self.connection.req_packed_commands(
            &pipeline.get_packed_pipeline(),
            0,
            pipeline.len(),
        )?;
        let replies = replies.chunks(COMMANDS_FOR_A_KEY);
        let mut held = replies.map(held_in).collect::<Result<Vec<_>>>()?;
        if self.has_field_deadlines {
            self.refuse_field_deadlines(keys, &mut held)?;
        }
        Ok(held)
    }

    /// Cartwheel has deadlines only for whole keys, and would keep such a field for good.
    fn refuse_field_deadlines(&mut self, keys: &[Blob], held: &mut [Held]) -> Result<()> {
        let (mut pipeline, mut hashes) = (redis::pipe(), Vec::new());
        for (Blob(key), held) in keys.iter().zip(held) {
            if let Held::Contents(Contents { fields, .. }) = held
                && !fields.is_empty()
            {
                pipeline
                    .cmd("HPTTL")
                    .arg(key)
                    .arg("FIELDS")
                    .arg(fields.len())
                    .arg(Vec::from_iter(fields.keys().map(|field| &field.0)));
                hashes.push(held);
            }
        }
        if hashes.is_empty() {
            return Ok(());
        }
        let replies = self.connection.req_packed_commands(
            &pipeline.get_packed_pipeline(),
            0,
            pipeline.len(),
        )?;
        for (held, reply) in hashes.into_iter().zip(replies) {
            match reply {
                Value::Array(lifetimes)
                    if lifetimes.iter().any(|it| matches!(it, Value::Int(0..))) =>
                {
                    *held = Held::Unsupported(
                        "some of its fields have deadlines of their own; drop those with HPERSIST",
                    );
                }
                // With that error the key has changed since it was read, so it will be read again.
                Value::ServerError(error) if error.code() != "WRONGTYPE" => {
                    bail!("Redis answered HPTTL with {error}")
                }
                _ => {}
            }
        }
        Ok(())
    }

    /// Has the server name every key that changes from now on, and begins with one of the prefixes if there are any.
    pub fn watch(&mut self, prefixes: &[String]) -> Result<()> {
        let mut tracking = redis::cmd("CLIENT");
        tracking.arg(["TRACKING", "ON", "BCAST"].as_slice());
        prefixes
            .iter()
            .for_each(|prefix| _ = tracking.arg("PREFIX").arg(prefix));
        tracking
            .exec(&mut self.connection)
            .context("Redis would not report its changes")?;
        self.swaps = self.count_swaps()?;
        Ok(())
    }

    fn count_swaps(&mut self) -> Result<u64> {
        let statistics: String = redis::cmd("INFO")
            .arg("commandstats")
            .query(&mut self.connection)
            .context(
                "Redis would not say whether its databases were swapped; allow this user INFO",
            )?;
        let calls = statistics
            .split_once("cmdstat_swapdb:calls=")
            .and_then(|(_, rest)| rest.split(',').next());
        Ok(calls.map_or(Ok(0), str::parse)?)
    }

    /// The keys that have changed since the last call. It includes every change that was made before this call.
    pub fn changed_keys(&mut self) -> Result<Vec<Blob>> {
        // Redis broadcasts at the end of a turn of its loop, which may be after it has answered the first of these.
        self.ensure_primary()?;
        let swaps = self.count_swaps()?;
        // The count goes back to 0 when the statistics are reset.
        ensure!(
            std::mem::replace(&mut self.swaps, swaps) == swaps || swaps == 0,
            "Redis ran SWAPDB, so any key may have changed"
        );
        let mut keys = Vec::new();
        for PushInfo { kind, mut data } in self.pushes.try_iter() {
            match (kind, data.pop()) {
                (PushKind::Invalidate, Some(Value::Array(changed))) => {
                    changed
                        .iter()
                        .try_for_each(|key| bytes_in(key).map(|key| keys.push(key)))?;
                }
                (PushKind::Invalidate, _) => bail!("Redis was flushed, so the import has stopped"),
                (kind, _) => bail!("Redis sent {kind:?}, so changes may have been missed"),
            }
        }
        Ok(keys)
    }
}

/// Interprets the replies to one key's transaction.
fn held_in(replies: &[Value]) -> Result<Held> {
    let error = replies.iter().find_map(|reply| {
        if let Value::ServerError(error) = reply {
            Some(error)
        } else {
            None
        }
    });
    match error {
        Some(error) if matches!(error.code(), "MOVED" | "ASK") => return Ok(Held::Elsewhere),
        Some(error) => bail!(
            "Redis answered {} {}",
            error.code(),
            error.details().unwrap_or_default()
        ),
        None => {}
    }
    let Some(
        [
            hash,
            string,
            set,
            sorted_set,
            list,
            Value::Int(lifetime),
            time,
        ],
    ) = replies.last().and_then(Value::as_sequence)
    else {
        bail!("Redis's answer to a transaction makes no sense");
    };
    let mut contents = Contents::default();
    match [hash, string, set, sorted_set, list] {
        [Value::Map(entries), ..] => {
            for (field, value) in entries {
                contents.fields.insert(bytes_in(field)?, bytes_in(value)?);
            }
        }
        [_, Value::BulkString(string), ..] => contents.string = Some(Blob(string.clone())),
        [_, _, Value::Set(members), ..] => {
            contents.set = members.iter().map(bytes_in).collect::<Result<_>>()?
        }
        [.., Value::Array(pairs), _] => {
            for pair in pairs {
                let Some([member, Value::Double(score)]) = pair.as_sequence() else {
                    bail!("Redis sent something else where a member and its score were due");
                };
                contents.sorted_set.insert(bytes_in(member)?, Score(*score));
            }
        }
        [.., Value::Array(elements)] => {
            contents.list = elements.iter().map(bytes_in).collect::<Result<_>>()?
        }
        _ => return Ok(Held::Unsupported("it is a stream, or of a module's type")),
    }
    let now = millis_in(time)?;
    contents.expires_at = u64::try_from(*lifetime).ok().map(|lifetime| now + lifetime);
    Ok(Held::Contents(contents))
}

fn millis_in(time: &Value) -> Result<u64> {
    let (seconds, micros): (u64, u64) = redis::from_redis_value_ref(time)?;
    Ok(seconds * 1000 + micros / 1000)
}

fn bytes_in(value: &Value) -> Result<Blob> {
    match value {
        Value::BulkString(bytes) => Ok(Blob(bytes.clone())),
        _ => bail!("Redis sent something else where a string was due"),
    }
}
