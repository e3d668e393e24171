//! Cartwheel's side of a transfer: listing, reading and replacing keys over HTTP, through whichever nodes answer.

use std::collections::HashSet;
use std::sync::Mutex;
use std::sync::atomic::AtomicUsize;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin_client::Refused;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use super::answer::CartAnswer;
use super::clock::Clock;
use super::in_parallel;
use super::record::{Blob, Contents, Name, Record, Score};
use crate::client::{Client, Connection, JSON, fetch_overview};
use crate::settling;
use crate::text::warn;

/// For how long a request is repeated while the cluster cannot serve it.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The API's limits on one write, with room to spare.
const CHANGES_IN_A_WRITE: usize = 1000;
const BYTES_IN_A_WRITE: usize = 4 << 20;
const UNITS_IN_AN_ADD: u32 = 1_000_000;
/// An import stops if it has more keys than this in doubt.
const MAX_DOUBTFUL_KEYS: usize = 5_000_000;
/// How many keys are listed, read or written in one batch.
pub const BATCH_KEYS: usize = 1000;

/// How a transfer reaches the cluster.
#[derive(clap::Args)]
pub struct ClusterOptions {
    /// How many requests to have under way at once. Lower it to spare a busy cluster
    #[arg(long, default_value_t = 64, value_parser = clap::value_parser!(u16).range(1..=1000))]
    parallel: u16,
    // Gains a transfer with two or more members away, which otherwise fails; any gain in time was not measured. Off
    // because saved writes may then be missing from an export, or revive a cart after an import. Turn it on when an
    // incomplete copy now is better than none. See journal/bug-export-omits-carts.md and
    // journal/bug-import-revives-carts.md.
    /// Go on however many members are away. Writes that only they have are missed, and may appear later
    #[arg(long)]
    pub allow_unsettled: bool,
    #[command(flatten)]
    pub connection: Connection,
}

/// A cluster, as a transfer uses it. Every read is strict, so that a stale copy never passes for the truth.
pub struct Cluster {
    pub id: String,
    /// The node that was named, and then all the members.
    nodes: Vec<Client>,
    /// Requests go to this one of them, until it fails.
    current: AtomicUsize,
    parallel: usize,
    allows_unsettled: bool,
    clock: Mutex<Option<Clock>>,
    /// The keys that have had a write which was degraded or got no answer. It may lie where reads do not see it.
    doubtful: Mutex<HashSet<Name>>,
}

/// Which keys to list.
#[derive(Debug, Clone, Copy, PartialEq, Eq, Serialize, Deserialize)]
#[serde(rename_all = "lowercase")]
pub enum Space {
    Carts,
    Objects,
}

/// One page of a listing.
pub struct Keys {
    pub names: Vec<Name>,
    pub next: Option<u64>,
    /// From 0 to 1.
    pub progress: f64,
}

/// What became of a record.
#[derive(Debug, Clone, PartialEq, Eq)]
pub enum Outcome {
    Same,
    Written,
    /// Cartwheel cannot hold it, for this reason.
    Rejected(String),
}

/// A key as it was read, and the contexts that cover it.
#[derive(Default)]
struct Found {
    contents: Contents,
    contexts: Vec<String>,
}

/// A change in a cart write.
#[derive(Default, Serialize)]
struct Change<'a> {
    op: &'static str,
    #[serde(skip_serializing_if = "Option::is_none")]
    item: Option<&'a str>,
    #[serde(skip_serializing_if = "Option::is_none")]
    item_base64: Option<String>,
    #[serde(skip_serializing_if = "Option::is_none")]
    score: Option<Score>,
    #[serde(skip_serializing_if = "Option::is_none")]
    position: Option<usize>,
    #[serde(skip_serializing_if = "Option::is_none")]
    quantity: Option<u32>,
    #[serde(skip_serializing_if = "Option::is_none")]
    value: Option<serde_json::Value>,
    #[serde(skip_serializing_if = "Option::is_none")]
    details: Option<&'a RawValue>,
}

/// How a cart's whole numbers are written.
#[derive(Clone, Copy, PartialEq, Eq)]
enum Quantities {
    /// As values, which no repeat can double.
    Set,
    /// As units, which take no room. A cart that adds have filled fits only so.
    Added,
}

/// The quantity of the one add that would read back as this value.
fn addable(value: &Blob) -> Option<u32> {
    let text = str::from_utf8(&value.0).ok()?;
    let quantity: u32 = text.parse().ok()?;
    ((1..=UNITS_IN_AN_ADD).contains(&quantity) && quantity.to_string() == text).then_some(quantity)
}

impl ClusterOptions {
    pub fn open(&self) -> Result<Cluster> {
        let first = self
            .connection
            .open()?
            .keeping_connections(self.parallel.into());
        let overview = fetch_overview(&first)?;
        let members = overview.nodes().map(|node| first.at(&node.http_addr));
        let nodes = [first.clone()].into_iter().chain(members).collect();
        if self.allow_unsettled {
            warn(
                "saved writes that are only on fallbacks or on members that are away will be missed",
            );
        }
        Ok(Cluster {
            id: overview.shape.cluster,
            nodes,
            current: 0.into(),
            parallel: self.parallel.into(),
            allows_unsettled: self.allow_unsettled,
            clock: Mutex::default(),
            doubtful: Mutex::default(),
        })
    }
}

impl Cluster {
    /// Returns once strict reads show every write that was saved before the call.
    pub fn wait_until_settled(&self) -> Result<()> {
        if self.allows_unsettled {
            return Ok(());
        }
        settling::wait_until_settled(&self.insist(fetch_overview)?, |began| {
            self.insist(|node| settling::ask(node, began))
        })
    }

    /// Waits until reads show what this transfer's doubtful writes did. Gives their keys, to be compared again.
    pub fn settle_doubtful_writes(&self) -> Result<HashSet<Name>> {
        let doubtful = std::mem::take(&mut *self.doubtful.lock().unwrap());
        if !doubtful.is_empty() {
            self.wait_until_settled()?;
        }
        Ok(doubtful)
    }

    pub fn clock(&self) -> Result<Clock> {
        let mut clock = self.clock.lock().unwrap();
        match *clock {
            Some(clock) if !clock.is_old() => Ok(clock),
            _ => Ok(*clock.insert(self.insist(|node| Clock::read(|| fetch_overview(node)))?)),
        }
    }

    pub fn list(&self, space: Space, cursor: u64) -> Result<Keys> {
        #[derive(Deserialize)]
        struct Page {
            keys: Vec<String>,
            next: Option<u64>,
            progress: f64,
        }
        let (path, name): (_, fn(Blob) -> Name) = match space {
            Space::Carts => ("carts", Name::Cart),
            Space::Objects => ("objects", Name::Object),
        };
        let page: Page = self.get(&format!(
            "/v1/{path}?strict=true&count={BATCH_KEYS}&cursor={cursor}"
        ))?;
        let names = page
            .keys
            .iter()
            .map(|key| name(Blob(percent_decode_str(key).collect())))
            .collect();
        Ok(Keys {
            names,
            next: page.next,
            progress: page.progress,
        })
    }

    /// Leaves out the keys that do not exist.
    pub fn read_all(&self, names: &[Name]) -> Result<Vec<Record>> {
        let read = |name: &Name| {
            Ok(Record {
                name: name.clone(),
                contents: self.read(name)?.contents,
            })
        };
        let mut records = in_parallel(self.parallel, names, read)?;
        records.retain(|record| !record.contents.is_empty());
        Ok(records)
    }

    /// Makes each key hold what its record does. No key may be named twice.
    pub fn reconcile_all(&self, records: &[Record]) -> Result<Vec<Outcome>> {
        ensure!(
            self.doubtful.lock().unwrap().len() <= MAX_DOUBTFUL_KEYS,
            "too many writes were degraded or got no answer; see `cartwheel status`"
        );
        let clock = self.clock()?;
        in_parallel(self.parallel, records, |record| {
            match self.reconcile(record, &clock) {
                Err(error) if matches!(status_of(&error), Some(400 | 413 | 414)) => {
                    Ok(Outcome::Rejected(error.to_string()))
                }
                outcome => outcome.with_context(|| format!("cannot import {}", record.name)),
            }
        })
    }

    fn reconcile(&self, Record { name, contents }: &Record, clock: &Clock) -> Result<Outcome> {
        if matches!(name, Name::Cart(key) | Name::Object(key) if key.0.is_empty()) {
            return Ok(Outcome::Rejected("a key cannot be empty".into()));
        }
        let wanted = if contents.has_certainly_expired(clock) {
            &Contents::default()
        } else {
            contents
        };
        let found = self.read(name)?;
        if found.contents.matches(wanted) {
            return Ok(Outcome::Same);
        }
        match name {
            Name::Cart(_) => {
                match self.replace_cart(name, found.contexts.concat(), wanted, Quantities::Set) {
                    Err(error) if status_of(&error) == Some(413) => {
                        let context = self.read(name)?.contexts.concat();
                        self.replace_cart(name, context, wanted, Quantities::Added)?
                    }
                    outcome => outcome?,
                }
            }
            Name::Object(_) => self.replace_object(name, &found.contexts, wanted)?,
        }
        // Clocks differ, so a key that has expired on one side only is no sign of a mistake or of a writer.
        let is_expiring = wanted.is_about_to_expire(clock)
            || (wanted.is_empty() && found.contents.is_about_to_expire(clock));
        Ok(if is_expiring {
            Outcome::Same
        } else {
            Outcome::Written
        })
    }

    fn read(&self, name: &Name) -> Result<Found> {
        match name {
            Name::Cart(_) => self.read_cart(&path_of(name)),
            Name::Object(_) => self.read_object(&path_of(name)),
        }
    }

    fn read_cart(&self, path: &str) -> Result<Found> {
        let mut answer: CartAnswer = self.get(&format!("{path}?strict=true"))?;
        Ok(Found {
            contexts: vec![std::mem::take(&mut answer.context)],
            contents: answer.into_contents()?,
        })
    }

    fn read_object(&self, path: &str) -> Result<Found> {
        #[derive(Deserialize)]
        struct Page {
            versions: Vec<Version>,
            context: String,
            next: Option<String>,
        }
        #[derive(Deserialize)]
        struct Version {
            value: String,
        }
        let (mut found, mut next) = (Found::default(), Some(String::new()));
        while let Some(from) = next {
            let page: Page = self.get(&format!("{path}?strict=true&page={from}"))?;
            found
                .contexts
                .extend((!page.versions.is_empty()).then_some(page.context));
            for version in page.versions {
                found
                    .contents
                    .versions
                    .push(Blob(BASE64.decode(version.value)?));
            }
            next = page.next;
        }
        found.contents.versions.sort_unstable();
        Ok(found)
    }

    fn replace_cart(
        &self,
        name: &Name,
        context: String,
        wanted: &Contents,
        quantities: Quantities,
    ) -> Result<()> {
        #[derive(Serialize)]
        struct Body<'a> {
            context: &'a str,
            changes: &'a [Box<RawValue>],
        }
        let value = |blob: &Blob| Some(json!({"base64": BASE64.encode(&blob.0)}));
        let fields = wanted.fields.iter().map(|(item, blob)| {
            let Ok(item) = str::from_utf8(&item.0) else {
                return Change {
                    op: "set_binary_field",
                    item_base64: Some(BASE64.encode(&item.0)),
                    value: value(blob),
                    ..Change::default()
                };
            };
            let details = wanted.details.get(item).map(|details| &**details);
            let quantity = addable(blob).filter(|_| quantities == Quantities::Added);
            Change {
                op: quantity.map_or("set_value", |_| "add"),
                item: Some(item),
                quantity,
                value: value(blob).filter(|_| quantity.is_none()),
                details,
                ..Change::default()
            }
        });
        let string = wanted.string.iter().map(|blob| Change {
            op: "set_string",
            value: value(blob),
            ..Change::default()
        });
        let scored = wanted
            .sorted_set
            .iter()
            .map(|(member, score)| (member, Some(*score)));
        let members = wanted.set.iter().map(|member| (member, None)).chain(scored);
        let members = members.map(|(member, score)| Change {
            op: "add_member",
            value: value(member),
            score,
            ..Change::default()
        });
        let elements = wanted
            .list
            .iter()
            .enumerate()
            .map(|(position, element)| Change {
                op: "set_element",
                position: Some(position),
                value: value(element),
                ..Change::default()
            });
        let changes = [Change {
            op: "clear",
            ..Change::default()
        }]
        .into_iter()
        .chain(fields)
        .chain(string)
        .chain(members)
        .chain(elements);
        let changes = changes
            .map(|change| serde_json::value::to_raw_value(&change))
            .collect::<Result<Vec<_>, _>>()?;

        let mut rest = &changes[..];
        while !rest.is_empty() {
            let mut bytes = 0;
            let fits = rest.iter().take(CHANGES_IN_A_WRITE).take_while(|change| {
                bytes += change.get().len();
                bytes <= BYTES_IN_A_WRITE
            });
            let changes;
            (changes, rest) = rest.split_at(fits.count().max(1));
            self.write(
                "POST",
                name,
                &[JSON],
                &serde_json::to_vec(&Body {
                    context: &context,
                    changes,
                })?,
            )?;
        }
        wanted.expires_at.map_or(Ok(()), |expires_at| {
            let body = json!({"expires_at": expires_at}).to_string();
            self.send(
                "PUT",
                (name, "/deadline?strict=true"),
                &[JSON],
                body.as_bytes(),
            )
        })
    }

    /// The new versions come first, so that an import that is cut short leaves the object with too many and not none.
    fn replace_object(&self, name: &Name, contexts: &[String], wanted: &Contents) -> Result<()> {
        wanted
            .versions
            .iter()
            .try_for_each(|version| self.write("PUT", name, &[], &version.0))?;
        contexts.iter().try_for_each(|context| {
            self.write("DELETE", name, &[("cartwheel-context", context)], &[])
        })
    }

    fn get<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        self.insist(|node| node.get(path))
    }

    /// Sends a write with an idempotency key.
    fn write(
        &self,
        method: &str,
        name: &Name,
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<()> {
        let id = format!("{:032x}", rand::random::<u128>());
        let headers = [headers, &[("idempotency-key", &id)]].concat();
        self.send(method, (name, ""), &headers, body)
    }

    /// `suffix` follows the key in the path.
    fn send(
        &self,
        method: &str,
        (name, suffix): (&Name, &str),
        headers: &[(&str, &str)],
        body: &[u8],
    ) -> Result<()> {
        #[derive(Deserialize)]
        struct Receipt {
            degraded: bool,
        }
        let path = path_of(name) + suffix;
        self.insist(|node| {
            let outcome = node.send::<Receipt>(method, &path, headers, body);
            if outcome
                .as_ref()
                .map_or_else(is_servers_fault, |receipt| receipt.degraded)
            {
                self.doubtful.lock().unwrap().insert(name.clone());
            }
            outcome.map(drop)
        })
    }

    /// Repeats a request, through one node after another, until it is answered with anything but a server's error.
    fn insist<T>(&self, request: impl Fn(&Client) -> Result<T>) -> Result<T> {
        let began = Instant::now();
        loop {
            let current = self.current.load(Relaxed);
            match request(&self.nodes[current]) {
                Err(error) if is_servers_fault(&error) && began.elapsed() < PATIENCE => {
                    _ = self.current.compare_exchange(
                        current,
                        (current + 1) % self.nodes.len(),
                        Relaxed,
                        Relaxed,
                    );
                    std::thread::sleep(RETRY_PAUSE);
                }
                outcome => return outcome,
            }
        }
    }
}

fn is_servers_fault(error: &anyhow::Error) -> bool {
    status_of(error).is_none_or(|status| status >= 500)
}

fn status_of(error: &anyhow::Error) -> Option<u16> {
    error
        .downcast_ref::<Refused>()
        .map(|refused| refused.status)
}

fn path_of(name: &Name) -> String {
    match name {
        Name::Cart(key) => format!("/v1/carts/{}", percent_encode(&key.0, NON_ALPHANUMERIC)),
        Name::Object(key) => format!("/v1/objects/{}", percent_encode(&key.0, NON_ALPHANUMERIC)),
    }
}
