//! `cartwheel cart` and `cartwheel object`.

use std::collections::BTreeMap;
use std::io::{Read, Write, stdin, stdout};

use anyhow::{Result, ensure};
use base64::Engine;
use base64::prelude::BASE64_STANDARD as BASE64;
use cartwheel_admin::api::StoredVersion;
use serde::{Deserialize, Serialize};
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
    /// Fail rather than read a degraded answer
    #[arg(long, global = true)]
    strict: bool,
}

impl Quorums {
    fn path(&self, space: &str, key: &str) -> String {
        let quorums = [("r", self.r), ("w", self.w)]
            .map(|(name, n)| n.map(|n| format!("&{name}={n}")).unwrap_or_default());
        format!("/v1/{space}/{}?strict={}{}", encode(key), self.strict, quorums.concat())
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

/// All but `get` are written as the API's changes.
#[derive(clap::Subcommand, Serialize)]
#[serde(tag = "op", rename_all = "snake_case")]
enum CartAction {
    /// Show its items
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
}

#[derive(Serialize, Deserialize)]
struct Contents {
    items: BTreeMap<String, u64>,
    context: String,
    degraded: bool,
}

impl Cart {
    pub fn run(self) -> Result<()> {
        use CartAction::{Add, Clear, Get, Remove, Set};
        let (Get { key } | Add { key, .. } | Set { key, .. } | Remove { key, .. } | Clear { key }) =
            &self.action;
        let (client, path) = (self.connection.open()?, self.quorums.path("carts", key));
        let mut body = json!({"changes": [self.action]});
        if !matches!(self.action, Add { .. }) {
            let cart: Contents = client.get(&path)?;
            note_degraded(cart.degraded);
            if let Get { .. } = self.action {
                let rows = cart.items.iter().map(|(item, quantity)| [harmless(item), count(*quantity)]);
                self.connection.show(&cart, |cart| match cart.items.is_empty() {
                    true => say!("The cart is empty."),
                    false => say!("{}", table(["ITEM", ">QUANTITY"], rows)),
                });
                return Ok(());
            }
            body["context"] = cart.context.into();
        }
        self.connection
            .show(&client.send("POST", &path, &[JSON], body.to_string().as_bytes())?, print_receipt);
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
        /// Write the bytes of its one version, and fail if it has more or none
        #[arg(long)]
        raw: bool,
    },
    /// Read it, and replace its versions with this one
    Put {
        key: String,
        /// [default: standard input]
        value: Option<String>,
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
        let pages =
            if let Put { blind: true, .. } = self.action { Vec::new() } else { read_pages(&client, &path)? };
        let versions: Vec<_> = pages.iter().flat_map(|page| &page.versions).collect();
        let mut contexts = pages.iter().map(|page| ("cartwheel-context", page.context.as_str()));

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
                let object =
                    json!({"versions": versions, "degraded": pages.iter().any(|page| page.degraded)});
                self.connection.show(&object, |_| match versions.is_empty() {
                    true => say!("The object has no versions."),
                    false => versions.iter().for_each(|version| say!("{}", summarise_value(&version.value))),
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
        false => format!("\"{}\"… ({} bytes)", harmless(&beginning), count(bytes.len())),
    }
}

fn note_degraded(degraded: bool) {
    if degraded {
        warn("The read was degraded, so it may lack recent writes.");
    }
}

fn print_receipt(receipt: &Value) {
    say!(
        "{}",
        if receipt["degraded"] == true { "Saved (degraded: not all on its owners yet)." } else { "Saved." }
    );
}
