//! `cartwheel cart` and `cartwheel object`.

use std::collections::BTreeMap;
use std::io::{Read, Write, stdin, stdout};
use std::time::{Duration, UNIX_EPOCH};

use anyhow::{Context, Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin::api::StoredVersion;
use serde::{Deserialize, Serialize};
use serde_json::value::RawValue;
use serde_json::{Value, json};

use crate::client::{Client, Connection, JSON, encode};
use crate::text::{count, harmless, table, warn};

const SHOWN_CHARS: usize = 60;

#[derive(clap::Args)]
struct Quorums {
    /// How many owners a read waits for [default: the cluster's R]
    #[arg(short, global = true)]
    r: Option<usize>,
    /// How many nodes a write waits for [default: the cluster's W]
    #[arg(short, global = true)]
    w: Option<usize>,
    // Gains an error in place of a degraded answer (not measured). Off so that a cart can be looked at in an outage.
    // Turn it on before acting on the answer. See journal/bugs/reads-miss-degraded-writes.md.
    /// Fail rather than read a degraded answer
    #[arg(long, global = true)]
    strict: bool,
}

impl Quorums {
    fn path(&self, space: &str, key: &str) -> String {
        let quorums = [("r", self.r), ("w", self.w)]
            .map(|(name, n)| n.map(|n| format!("&{name}={n}")).unwrap_or_default());
        format!(
            "/v1/{space}/{}?strict={}{}",
            encode(key),
            self.strict,
            quorums.concat()
        )
    }
}

#[derive(clap::Args)]
pub struct Cart {
    #[command(subcommand)]
    action: CartAction,
    #[command(flatten)]
    quorums: Quorums,
    #[command(flatten)]
    connection: Connection,
}

/// Those that change lines are written as the API's changes.
#[derive(clap::Subcommand, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum CartAction {
    /// Show every field
    Get { key: String },
    /// Add to an item's quantity
    Add {
        #[serde(skip)]
        key: String,
        item: String,
        #[arg(default_value_t = 1)]
        quantity: u32,
    },
    /// Read the cart, and turn an item's quantity into this one
    Set {
        #[serde(skip)]
        key: String,
        item: String,
        quantity: u32,
    },
    /// Read the cart, and take out what it had of an item
    Remove {
        #[serde(skip)]
        key: String,
        item: String,
    },
    /// Read the cart, and take out all that it had
    Clear {
        #[serde(skip)]
        key: String,
    },
    /// Have the cart expire
    Expire {
        key: String,
        /// How long from now
        seconds: u32,
    },
    /// Take the cart's deadline away
    Persist { key: String },
}

/// A cart, as the API shows it. It never passes through a [`Value`], which rounds large numbers, and gives one name a
/// meaning of its own.
#[derive(Default, Deserialize)]
#[serde(default)]
pub struct Contents {
    items: BTreeMap<String, u64>,
    values: BTreeMap<String, FieldValue>,
    concurrent: BTreeMap<String, Concurrent>,
    details: BTreeMap<String, Box<RawValue>>,
    concurrent_details: BTreeMap<String, Vec<Box<RawValue>>>,
    strings: Vec<FieldValue>,
    binary_fields: Vec<BinaryField>,
    set: Vec<FieldValue>,
    sorted_set: Vec<ScoredMember>,
    list: Vec<FieldValue>,
    expires_at: Option<u64>,
    context: String,
    degraded: bool,
}

#[derive(Deserialize)]
#[serde(rename_all = "lowercase")]
enum FieldValue {
    Text(String),
    Base64(String),
}

#[derive(Deserialize)]
struct Concurrent {
    values: Vec<FieldValue>,
    added: u64,
}

#[derive(Deserialize)]
struct BinaryField {
    item_base64: String,
    value: FieldValue,
}

#[derive(Deserialize)]
struct ScoredMember {
    member: FieldValue,
    score: String,
}

impl FieldValue {
    fn summary(&self) -> String {
        match self {
            Self::Text(text) => summarise_value(&BASE64.encode(text)),
            Self::Base64(base64) => summarise_value(base64),
        }
    }
}

impl Contents {
    /// A few words for each thing that the cart holds.
    pub fn summary(self) -> Vec<String> {
        let quantities =
            (self.items.iter()).map(|(item, quantity)| (item, format!("× {quantity}")));
        let values =
            (self.values.iter()).map(|(item, value)| (item, format!("= {}", value.summary())));
        let lines = quantities.chain(values).map(|(item, value)| {
            harmless(&match self.details.get(item) {
                Some(details) => format!("{item} {value} {:.60}", details.get()),
                None => format!("{item} {value}"),
            })
        });
        let deadline = self.expires_at.map(|time| format!("expires at {time}"));
        (lines
            .chain(self.strings.iter().map(FieldValue::summary))
            .chain(
                self.other_tables()
                    .into_iter()
                    .flat_map(|(_, rows)| rows)
                    .map(|row| row.join(": ")),
            )
            .chain(deadline))
        .collect()
    }

    /// The headings and rows for what only Redis's commands make.
    fn other_tables(&self) -> [([&'static str; 2], Vec<[String; 2]>); 4] {
        let numbered = |all: &[FieldValue]| {
            Vec::from_iter((1u64..).zip(all).map(|(n, it)| [count(n), it.summary()]))
        };
        let fields = (self.binary_fields.iter())
            .map(|it| [summarise_value(&it.item_base64), it.value.summary()]);
        let scored = (self.sorted_set.iter()).map(|it| [it.member.summary(), harmless(&it.score)]);
        [
            (["BINARY FIELD", "VALUE"], fields.collect()),
            (["#", "MEMBER"], numbered(&self.set)),
            (["MEMBER", "SCORE"], scored.collect()),
            (["#", "ELEMENT"], numbered(&self.list)),
        ]
    }

    fn print(&self) {
        let mut sections = Vec::new();
        if !self.items.is_empty() {
            let rows = self
                .items
                .iter()
                .map(|(item, quantity)| [harmless(item), count(*quantity)]);
            sections.push(table(["ITEM", ">QUANTITY"], rows));
        }
        let mut section = |headings, rows: Vec<[String; 2]>| {
            if !rows.is_empty() {
                sections.push(table(headings, rows));
            }
        };
        let values = self
            .values
            .iter()
            .map(|(field, value)| [harmless(field), value.summary()]);
        section(["FIELD", "VALUE"], values.collect());
        let details = self.details.iter().flat_map(|(item, latest)| {
            let all = self
                .concurrent_details
                .get(item)
                .map_or(std::slice::from_ref(latest), Vec::as_slice);
            all.iter()
                .map(move |details| [harmless(item), harmless(details.get())])
        });
        section(["ITEM", "DETAILS"], details.collect());
        let concurrent = self
            .concurrent
            .iter()
            .map(|(field, Concurrent { values, added })| {
                let values: Vec<_> = values.iter().map(FieldValue::summary).collect();
                [
                    harmless(field),
                    format!("{}, and {} added", values.join(", "), count(*added)),
                ]
            });
        section(["FIELD", "CONCURRENT WRITES"], concurrent.collect());
        let strings = (1..)
            .zip(&self.strings)
            .map(|(n, string): (u64, _)| [count(n), string.summary()]);
        section(["VERSION", "STRING"], strings.collect());
        for (headings, rows) in self.other_tables() {
            section(headings, rows);
        }
        sections.extend(
            self.expires_at
                .filter(|_| !sections.is_empty())
                .map(describe_deadline),
        );
        match sections.is_empty() {
            true => say!("The cart is empty."),
            false => say!("{}", sections.join("\n\n")),
        }
    }
}

impl Cart {
    pub fn run(self) -> Result<()> {
        use CartAction::{Add, Clear, Expire, Get, Persist, Remove, Set};
        let (Get { key }
        | Add { key, .. }
        | Set { key, .. }
        | Remove { key, .. }
        | Clear { key }
        | Expire { key, .. }
        | Persist { key }) = &self.action;
        let (client, path) = (self.connection.open()?, self.quorums.path("carts", key));
        if let Expire { .. } | Persist { .. } = self.action {
            let path = path.replacen('?', "/deadline?", 1);
            let receipt = match self.action {
                Expire { seconds, .. } => client.send(
                    "PUT",
                    &path,
                    &[JSON],
                    json!({"seconds": seconds}).to_string().as_bytes(),
                )?,
                _ => client.send("DELETE", &path, &[], &[])?,
            };
            self.connection
                .show(&receipt, |receipt: &Value| match receipt["empty"] == true {
                    true => say!("The cart is empty, so it has no deadline."),
                    false => print_receipt(receipt),
                });
            return Ok(());
        }
        let mut body = json!({"changes": [self.action]});
        if !matches!(self.action, Add { .. }) {
            let answer = client.get_text(&path)?;
            let cart: Contents =
                serde_json::from_str(&answer).context("the answer is not a cart")?;
            note_degraded(cart.degraded);
            if let Get { .. } = self.action {
                match self.connection.json {
                    true => say!("{}", answer.trim_end()),
                    false => cart.print(),
                }
                return Ok(());
            }
            body["context"] = cart.context.into();
        }
        self.connection.show(
            &client.send("POST", &path, &[JSON], body.to_string().as_bytes())?,
            print_receipt,
        );
        Ok(())
    }
}

#[derive(clap::Args)]
pub struct Object {
    #[command(subcommand)]
    action: ObjectAction,
    #[command(flatten)]
    quorums: Quorums,
    #[command(flatten)]
    connection: Connection,
}

#[derive(clap::Subcommand)]
enum ObjectAction {
    /// Show its versions
    Get {
        key: String,
        // Gains the exact bytes; there is nothing to measure. Off because it cannot show siblings. Turn it on to save a
        // value to a file. See journal/switches.md.
        /// Write the bytes of its one version, and fail if it has more or none
        #[arg(long)]
        raw: bool,
    },
    /// Read it, and replace its versions with this one
    Put {
        key: String,
        /// [default: standard input]
        value: Option<String>,
        // Saves the read before the put (not measured). Off because the old versions then stay as siblings. Turn it on
        // for a new key, or to make siblings on purpose. See journal/switches.md.
        /// Do not read first: put a sibling beside whatever is there
        #[arg(long)]
        blind: bool,
    },
    /// Read it, and delete its versions
    Delete { key: String },
}

#[derive(Serialize, Deserialize)]
struct Page {
    versions: Vec<StoredVersion>,
    context: String,
    degraded: bool,
    next: Option<String>,
}

impl Object {
    pub fn run(self) -> Result<()> {
        use ObjectAction::{Delete, Get, Put};
        let (Get { key, .. } | Put { key, .. } | Delete { key }) = &self.action;
        let (client, path) = (self.connection.open()?, self.quorums.path("objects", key));
        let pages = if let Put { blind: true, .. } = self.action {
            Vec::new()
        } else {
            read_pages(&client, &path)?
        };
        let versions: Vec<_> = pages.iter().flat_map(|page| &page.versions).collect();
        let mut contexts = pages
            .iter()
            .map(|page| ("cartwheel-context", page.context.as_str()));

        let mut receipt = match self.action {
            Get { raw: true, .. } => {
                ensure!(
                    versions.len() == 1,
                    "the object has {} versions; look at them without --raw",
                    versions.len()
                );
                return Ok(stdout().write_all(&BASE64.decode(&versions[0].value)?)?);
            }
            Get { .. } => {
                let object = json!({"versions": versions, "degraded": pages.iter().any(|page| page.degraded)});
                self.connection
                    .show(&object, |_| match versions.is_empty() {
                        true => say!("The object has no versions."),
                        false => versions
                            .iter()
                            .for_each(|version| say!("{}", summarise_value(&version.value))),
                    });
                return Ok(());
            }
            Put { value, .. } => {
                let mut bytes = value.clone().unwrap_or_default().into_bytes();
                if value.is_none() {
                    stdin().read_to_end(&mut bytes)?;
                }
                client.send("PUT", &path, contexts.next().as_slice(), &bytes)?
            }
            Delete { .. } => Value::Null,
        };
        // A context covers one page, so each page that is left takes a delete of its own.
        for context in contexts {
            receipt = client.send("DELETE", &path, &[context], &[])?;
        }
        self.connection.show(&receipt, print_receipt);
        Ok(())
    }
}

fn read_pages(client: &Client, path: &str) -> Result<Vec<Page>> {
    let mut pages: Vec<Page> = vec![client.get(path)?];
    while let Some(next) = pages.last().and_then(|page| page.next.as_ref()) {
        pages.push(client.get(&format!("{path}&page={}", encode(next)))?);
    }
    note_degraded(pages.iter().any(|page| page.degraded));
    Ok(pages)
}

/// A value in base64, as one line: its text if it is short, and otherwise its beginning and its size.
pub fn summarise_value(base64: &str) -> String {
    let bytes = BASE64.decode(base64).unwrap_or_default();
    let text = String::from_utf8_lossy(&bytes);
    let beginning: String = text.chars().take(SHOWN_CHARS).collect();
    match beginning == text {
        true => format!("\"{}\"", harmless(&beginning)),
        false => format!(
            "\"{}\"… ({} bytes)",
            harmless(&beginning),
            count(bytes.len())
        ),
    }
}

/// By this machine's clock.
fn describe_deadline(expires_at: u64) -> String {
    let left =
        Duration::from_millis(expires_at).saturating_sub(UNIX_EPOCH.elapsed().unwrap_or_default());
    format!(
        "It expires in {} s.",
        count(left.as_millis().div_ceil(1000) as u64)
    )
}

fn note_degraded(degraded: bool) {
    if degraded {
        warn("The read was degraded, so it may lack recent writes.");
    }
}

fn print_receipt(receipt: &Value) {
    say!(
        "{}",
        if receipt["degraded"] == true {
            "Saved (degraded: not all on its owners yet)."
        } else {
            "Saved."
        }
    );
}
