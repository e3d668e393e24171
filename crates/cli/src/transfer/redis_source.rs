//! Redis's side of an import: listing and reading keys, and hearing which have changed.
//!
//! Changes come from client-side caching's broadcast mode (`CLIENT TRACKING`, Redis 6 or later). It names every key
//! that is written, deleted, expired or evicted. Unlike replication or keyspace notifications, it needs no change to the
//! server's settings. It does not tell of `SWAPDB`, or that the server has become a replica, so those are asked about.

use std::collections::{HashMap, HashSet};
use std::sync::{Arc, Mutex, mpsc};

use anyhow::{Context, Result, anyhow, bail, ensure};
use redis::{Client, IntoConnectionInfo, ProtocolVersion, PushInfo, PushKind, Value};

use super::cluster::BATCH_KEYS;
use super::record::Blob;
use super::redis_connection::{TIMEOUT, TimedConnection};
use super::redis_keys::{self, Held, Terms, bytes_in, millis_in};
use super::redis_memory::Memory;

/// With more changed keys than this waiting, the import cannot keep up, and stops.
const MAX_WAITING_KEYS: usize = 5_000_000;
/// Nothing tells how long the next names in a listing are. They are taken to be this long, until a longer one turns up.
const NAME_BYTES: usize = 1024;

/// A connection to one Redis server.
pub struct Redis {
    connection: TimedConnection,
    changes: Arc<Mutex<Changes>>,
    memory: Memory,
    terms: Terms,
    /// How often it had swapped databases, when last asked.
    swaps: u64,
    longest_name: usize,
}

/// What the server has said of changed keys, and nobody has asked for yet.
struct Changes {
    /// Its messages, as the connection has read them.
    pushes: mpsc::Receiver<PushInfo>,
    /// Or why they cannot be known.
    keys: Result<HashSet<Blob>>,
}

impl Changes {
    fn take_pushes(&mut self) {
        for push in self.pushes.try_iter() {
            if let Ok(keys) = &mut self.keys
                && let Err(error) = note_push(push, keys)
            {
                self.keys = Err(error);
            }
        }
    }
}

fn note_push(PushInfo { kind, mut data }: PushInfo, keys: &mut HashSet<Blob>) -> Result<()> {
    match (kind, data.pop()) {
        (PushKind::Invalidate, Some(Value::Array(changed))) => {
            (changed.iter()).try_for_each(|key| bytes_in(key).map(|key| _ = keys.insert(key)))?;
        }
        (PushKind::Invalidate, _) => bail!("Redis was flushed, so the import has stopped"),
        (kind, _) => bail!("Redis sent {kind:?}, so changes may have been missed"),
    }
    ensure_few_wait(keys)
}

pub fn ensure_few_wait(keys: &HashSet<Blob>) -> Result<()> {
    ensure!(
        keys.len() <= MAX_WAITING_KEYS,
        "Redis changes too fast to follow; raise --parallel"
    );
    Ok(())
}

impl Redis {
    pub fn connect(url: &str, max_cart_bytes: usize) -> Result<Self> {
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
        let keys = Ok(HashSet::new());
        let changes = Arc::new(Mutex::new(Changes { pushes, keys }));
        let unasked = changes.clone();
        let mut connection =
            TimedConnection::new(connection, move || unasked.lock().unwrap().take_pushes());
        let memory = Memory::of(&mut connection)?;
        let probe = redis::cmd("HPTTL")
            .arg(&["cartwheel", "FIELDS", "1", "field"])
            .exec(&mut connection);
        let is_unknown = probe.is_err_and(|error| error.to_string().contains("unknown command"));
        let mut redis = Self {
            connection,
            changes,
            memory,
            terms: Terms {
                max_cart_bytes,
                has_field_deadlines: !is_unknown,
            },
            swaps: 0,
            longest_name: NAME_BYTES,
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

    /// Fails if Redis has evicted a key since the import began.
    pub fn ensure_nothing_evicted(&mut self) -> Result<()> {
        self.memory.check(&mut self.connection)
    }

    /// A batch of keys, and the cursor of the next, which is 0 after the last.
    pub fn scan(&mut self, mut cursor: u64) -> Result<(u64, Vec<Blob>)> {
        self.ensure_nothing_evicted()?;
        let (mut keys, mut asked_for) = (Vec::new(), 0);
        loop {
            let count = (self.memory.round_bytes() / self.longest_name).max(1);
            self.memory.ensure_room_for(count * self.longest_name)?;
            let mut scan = redis::cmd("SCAN");
            let names: Vec<Vec<u8>>;
            (cursor, names) =
                (scan.arg(cursor).arg("COUNT").arg(count)).query(&mut self.connection)?;
            self.longest_name = (names.iter().map(Vec::len)).fold(self.longest_name, usize::max);
            keys.extend(names.into_iter().map(Blob));
            asked_for += count;
            if cursor == 0 || asked_for >= BATCH_KEYS {
                return Ok((cursor, keys));
            }
        }
    }

    /// A key that is absent has not been evicted, or this would fail.
    pub fn read(&mut self, keys: &[Blob]) -> Result<Vec<Held>> {
        self.ensure_nothing_evicted()?;
        let held = redis_keys::read(keys, self.terms, |questions| {
            self.memory.ask_in_rounds(&mut self.connection, questions)
        })?;
        self.ensure_nothing_evicted()?;
        Ok(held)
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
    pub fn changed_keys(&mut self) -> Result<HashSet<Blob>> {
        // Redis broadcasts at the end of a turn of its loop, which may be after it has answered the first of these.
        self.ensure_primary()?;
        let swaps = self.count_swaps()?;
        // The count goes back to 0 when the statistics are reset.
        ensure!(
            std::mem::replace(&mut self.swaps, swaps) == swaps || swaps == 0,
            "Redis ran SWAPDB, so any key may have changed"
        );
        let mut changes = self.changes.lock().unwrap();
        changes.take_pushes();
        std::mem::replace(&mut changes.keys, Ok(HashSet::new()))
    }
}
