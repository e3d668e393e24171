//! Cartwheel's side of a transfer: listing, reading and replacing keys over HTTP, through whichever nodes answer.

use std::collections::HashSet;
use std::ops::RangeInclusive;
use std::sync::Mutex;
use std::sync::atomic::Ordering::Relaxed;
use std::sync::atomic::{AtomicBool, AtomicUsize};
use std::time::{Duration, Instant};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin_client::Refused;
use cartwheel_api::http::check_value;
use cartwheel_protocol::HIGHEST_MAX_CART_BYTES;
use percent_encoding::{NON_ALPHANUMERIC, percent_decode_str, percent_encode};
use serde::de::DeserializeOwned;
use serde::{Deserialize, Serialize};
use serde_json::json;
use serde_json::value::RawValue;

use super::answer::CartAnswer;
use super::clock::Clock;
use super::in_parallel;
use super::record::{Blob, Contents, Name, Record};
use super::replacement::{Quantities, Replacement, Unfit};
use crate::client::{Client, Connection, JSON, fetch_overview, keep_to_cluster};
use crate::settling::{self, Hearing};
use crate::text::warn;

/// For how long a request is repeated while the cluster cannot serve it.
const PATIENCE: Duration = Duration::from_secs(120);
const RETRY_PAUSE: Duration = Duration::from_millis(100);
/// The answer of a node of another cluster.
const MISDIRECTED: u16 = 421;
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
    // incomplete copy now is better than none. See journal/bugs/export-omits-carts.md and
    // journal/bugs/import-revives-carts.md.
    /// Go on however many members are away. Writes that only they have are missed, and may appear later
    #[arg(long)]
    pub allow_unsettled: bool,
    #[command(flatten)]
    pub connection: Connection,
}

/// A cluster, as a transfer uses it. Every read is strict, so that a stale copy never passes for the truth.
pub struct Cluster {
    pub id: String,
    /// The lowest that any member reports.
    max_cart_bytes: Option<usize>,
    /// The node that was named, and then all the members.
    nodes: Vec<Client>,
    /// Requests go to this one of them, until it fails.
    current: AtomicUsize,
    parallel: usize,
    allows_unsettled: bool,
    /// Those above R, up to N.
    larger_quorums: RangeInclusive<usize>,
    pub hearing: Hearing,
    /// A listing has said that the token is limited to some keys.
    is_limited: AtomicBool,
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
    /// The record has expired, and the key was [kept](Renewed::Keep) as it is.
    Renewed,
    /// Cartwheel cannot hold it, for this reason.
    Rejected(String),
}

/// What a record whose deadline has passed does to a key that has a later one, or none.
#[derive(Clone, Copy, PartialEq, Eq)]
pub enum Renewed {
    /// The record is the key's present state.
    Delete,
    /// The record may be from before the renewal.
    Keep,
}

/// A key as it was read, and the contexts that cover it.
#[derive(Default)]
struct Found {
    contents: Contents,
    contexts: Vec<String>,
}

impl ClusterOptions {
    pub fn open(&self) -> Result<Cluster> {
        let first = self
            .connection
            .open()?
            .keeping_connections(self.parallel.into());
        let (first, overview) = keep_to_cluster(first)?;
        let members = overview
            .nodes()
            .flat_map(|node| first.ways_to(&node.http_addr));
        let nodes = [first.clone()].into_iter().chain(members).collect();
        if self.allow_unsettled {
            warn(
                "saved writes that are only on fallbacks or on members that are away will be missed",
            );
        }
        Ok(Cluster {
            id: overview.shape.which_cluster().into(),
            max_cart_bytes: (overview.nodes())
                .filter_map(|node| node.vitals.as_ref()?.max_cart_bytes)
                .min(),
            nodes,
            current: 0.into(),
            parallel: self.parallel.into(),
            allows_unsettled: self.allow_unsettled,
            larger_quorums: overview.shape.r + 1..=overview.shape.replicas,
            hearing: Hearing::Quorum,
            is_limited: false.into(),
            clock: Mutex::default(),
            doubtful: Mutex::default(),
        })
    }
}

impl Cluster {
    /// Returns once strict reads show every write that was saved before the call, if they hear whom it says. After a wait for
    /// [all writes](settling::Writes::All) that is any quorum.
    pub fn wait_until_settled(&self, writes: settling::Writes) -> Result<Hearing> {
        if self.allows_unsettled {
            return Ok(Hearing::Quorum);
        }
        settling::wait_until_settled(
            || self.insist(fetch_overview),
            writes,
            |began| self.insist(|node| settling::ask(node, began)),
        )
    }

    /// Waits until reads show what this transfer's doubtful writes did. Gives their keys, to be compared again.
    pub fn settle_doubtful_writes(&self) -> Result<HashSet<Name>> {
        let doubtful = std::mem::take(&mut *self.doubtful.lock().unwrap());
        if !doubtful.is_empty() {
            self.wait_until_settled(settling::Writes::All)?;
        }
        Ok(doubtful)
    }

    /// No cart can be written that is larger.
    pub fn max_cart_bytes(&self) -> usize {
        self.max_cart_bytes.unwrap_or(HIGHEST_MAX_CART_BYTES)
    }

    pub fn clock(&self) -> Result<Clock> {
        let mut clock = self.clock.lock().unwrap();
        match *clock {
            Some(clock) if !clock.is_old() => Ok(clock),
            _ => Ok(*clock.insert(self.insist(|node| Clock::read(|| fetch_overview(node)))?)),
        }
    }

    pub fn has_listed_only_some_keys(&self) -> bool {
        self.is_limited.load(Relaxed)
    }

    pub fn list(&self, space: Space, cursor: u64) -> Result<Keys> {
        #[derive(Deserialize)]
        struct Page {
            keys: Vec<String>,
            next: Option<u64>,
            progress: f64,
            #[serde(default)]
            limited: bool,
        }
        let (path, name): (_, fn(Blob) -> Name) = match space {
            Space::Carts => ("carts", Name::Cart),
            Space::Objects => ("objects", Name::Object),
        };
        let path = format!("/v1/{path}?strict=true&count={BATCH_KEYS}&cursor={cursor}");
        let page: Page = self.get(&path, &["every_owner=true".into()])?;
        self.is_limited.fetch_or(page.limited, Relaxed);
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
    pub fn reconcile_all(&self, records: &[Record], renewed: Renewed) -> Result<Vec<Outcome>> {
        ensure!(
            self.doubtful.lock().unwrap().len() <= MAX_DOUBTFUL_KEYS,
            "too many writes were degraded or got no answer; see `cartwheel status`"
        );
        let clock = self.clock()?;
        in_parallel(self.parallel, records, |record| {
            match self.reconcile(record, &clock, renewed) {
                Err(error)
                    if error.is::<Unfit>()
                        || matches!(status_of(&error), Some(400 | 413 | 414)) =>
                {
                    Ok(Outcome::Rejected(error.to_string()))
                }
                outcome => outcome.with_context(|| format!("cannot import {}", record.name)),
            }
        })
    }

    fn reconcile(
        &self,
        Record { name, contents }: &Record,
        clock: &Clock,
        renewed: Renewed,
    ) -> Result<Outcome> {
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
        if renewed == Renewed::Keep
            && contents.is_about_to_expire(clock)
            && found.contents.outlives(contents)
        {
            return Ok(Outcome::Renewed);
        }
        match name {
            Name::Cart(_) => {
                let replace = |found: &Found, quantities| {
                    let replacement = Replacement::new(wanted, quantities, self.max_cart_bytes)?;
                    self.replace_cart(name, found.contexts.concat(), wanted, &replacement)
                };
                match replace(&found, Quantities::Set) {
                    Err(error) if error.is::<Unfit>() || status_of(&error) == Some(413) => {
                        replace(&self.read(name)?, Quantities::Added)?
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
        let mut answer: CartAnswer = self.get_key(&format!("{path}?strict=true"))?;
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
            let page: Page = self.get_key(&format!("{path}?strict=true&page={from}"))?;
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
        replacement: &Replacement,
    ) -> Result<()> {
        #[derive(Serialize)]
        struct Body<'a> {
            context: &'a str,
            changes: &'a [Box<RawValue>],
        }
        for changes in replacement.writes() {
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
        for version in &wanted.versions {
            check_value(&version.0).map_err(Unfit::because)?;
        }
        wanted
            .versions
            .iter()
            .try_for_each(|version| self.write("PUT", name, &[], &version.0))?;
        contexts.iter().try_for_each(|context| {
            self.write("DELETE", name, &[("cartwheel-context", context)], &[])
        })
    }

    fn get_key<T: DeserializeOwned>(&self, path: &str) -> Result<T> {
        let larger_quorums = self.larger_quorums.clone().rev();
        self.get(
            path,
            &Vec::from_iter(larger_quorums.map(|r| format!("r={r}"))),
        )
    }

    /// To hear every owner that can answer, it first tries each of the parameters that ask for `more_owners`.
    fn get<T: DeserializeOwned>(&self, path: &str, more_owners: &[String]) -> Result<T> {
        self.insist(|node| {
            for parameter in more_owners
                .iter()
                .filter(|_| self.hearing == Hearing::EveryOwner)
            {
                match node.get(&format!("{path}&{parameter}")) {
                    // An owner is away, or the node's release or its N is not what the parameter needs.
                    Err(error) if matches!(status_of(&error), Some(400 | 503)) => {}
                    outcome => return outcome,
                }
            }
            node.get(path)
        })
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
    status_of(error).is_none_or(|status| status >= 500 || status == MISDIRECTED)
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
