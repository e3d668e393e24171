//! `SCAN`, `DBSIZE` and the count in `INFO`.
//!
//! Any node answers them for the whole cluster. In a Redis Cluster each node lists only its own slots, and a key is
//! missed if its slot moves to a node that has been scanned already. A client that scans every node here gets each key
//! once from each, which `SCAN` allows.

use cartwheel_causal::KeyType;
use cartwheel_commands::{Pattern, Reply};
use cartwheel_protocol::Place;
use cartwheel_ring::Space;

use super::commands::{Args, Parsed, Work, is, parse_pattern};
use super::execution::Execution;
use super::{info, syntax};
use crate::auth::Scope;
use crate::check::{self, Checker};
use crate::limits::{MemoryPermit, ReplyMemory, SMALL_ROW_BYTES};
use crate::listing::Lister;
use crate::store::Failure;

const DEFAULT_COUNT: usize = 10;

/// A command that goes through the keys.
pub enum Survey {
    Scan(Scan),
    Count,
    /// With the other sections of the reply.
    Info(String),
}

/// The arguments of `SCAN`.
pub struct Scan {
    cursor: Place,
    count: usize,
    pattern: Option<Pattern>,
    types: Vec<KeyType>,
}

pub fn scan(_: &Checker, args: Args) -> Parsed {
    let Some(cursor) = str::from_utf8(args[0])
        .ok()
        .and_then(|cursor| cursor.parse().ok())
    else {
        return syntax("invalid cursor");
    };
    let mut scan = Scan {
        cursor: Place(cursor),
        count: DEFAULT_COUNT,
        pattern: None,
        types: KeyType::ALL.into(),
    };
    for option in args[1..].chunks(2) {
        match option {
            [word, pattern] if is(word, "match") => scan.pattern = Some(parse_pattern(pattern)?),
            [word, count] if is(word, "count") => match check::integer(count) {
                Some(count @ 1..) => scan.count = count as usize,
                Some(_) => return syntax("syntax error"),
                None => return syntax("value is not an integer or out of range"),
            },
            [word, name] if is(word, "type") => {
                scan.types =
                    Vec::from_iter(KeyType::ALL.into_iter().filter(|it| is(name, it.name())));
            }
            _ => return syntax("syntax error"),
        }
    }
    Ok(Work::Survey(Survey::Scan(scan), Scope::Everything))
}

pub fn dbsize(_: &Checker, _: Args) -> Parsed {
    Ok(Work::Survey(Survey::Count, Scope::Everything))
}

impl Survey {
    /// Gives the memory that was reserved for a long reply.
    pub async fn run(
        self,
        scope: &Scope,
        execution: Execution<'_>,
        reply: &mut Reply,
    ) -> Result<Option<MemoryPermit>, Failure> {
        // So it sees what the connection's earlier commands wrote, and a connection holds only one page at a time.
        execution.wait_until_first().await;
        let lister = Lister {
            store: execution.environment.store,
            memory: &execution,
            space: Space::Cart,
            scope,
            // A reply cannot say that it is degraded, so the client gets an error instead.
            strict: true,
        };
        let scan = match self {
            Self::Scan(scan) => scan,
            Self::Count => {
                reply.integer(lister.count().await?);
                return Ok(None);
            }
            Self::Info(others) => {
                let keys = lister.store.census.keys(&lister).await;
                reply.text(&info::with_keyspace(others, keys));
                return Ok(None);
            }
        };
        let mut page = lister
            .page(lister.all_partitions(), scan.cursor, scan.count)
            .await?;
        page.keys
            .retain(|(key, key_type)| scan.wants(key.name(), *key_type));
        reply
            .array(2)
            .bulk(page.next.unwrap_or_default().0.to_string())
            .array(page.keys.len());
        page.keys
            .into_iter()
            .for_each(|(key, _)| _ = reply.bulk(key.name()));
        let bytes = reply.bytes.len();
        Ok(if bytes > SMALL_ROW_BYTES {
            Some(execution.reserve(bytes).await)
        } else {
            None
        })
    }
}

impl Scan {
    fn wants(&self, name: &[u8], key_type: KeyType) -> bool {
        self.types.contains(&key_type)
            && self
                .pattern
                .as_ref()
                .is_none_or(|pattern| pattern.matches(name))
    }
}
