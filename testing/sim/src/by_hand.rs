//! The short words that scenarios are written in.

use std::time::Duration;

use cartwheel_checker::{Change, OperationId, Outcome, Read, Request, Write};
use cartwheel_ring::{Key, Space};

use crate::{Cluster, Host};

pub fn cart(name: &str) -> Key {
    Key::new(Space::Cart, name.as_bytes()).expect("the name is short")
}

pub fn object(name: &str) -> Key {
    Key::new(Space::Object, name.as_bytes()).expect("the name is short")
}

fn write(context: Option<OperationId>, change: Change) -> Write {
    Write {
        w: 2,
        context,
        changes: vec![change],
        ..Write::default()
    }
}

pub fn add(item: &str, units: u64) -> Write {
    write(None, Change::Add(item.into(), units))
}

/// `seen` is the read, or the write, whose context this one carries.
pub fn set(seen: OperationId, item: &str, units: u64) -> Write {
    write(Some(seen), Change::Set(item.into(), units))
}

/// `read` is the read whose context this one carries.
pub fn lower(read: OperationId, item: &str, by: u64) -> Write {
    write(Some(read), Change::Lower(item.into(), by))
}

pub fn remove(seen: OperationId, item: &str) -> Write {
    write(Some(seen), Change::Remove(item.into()))
}

/// `read` is a [timed read](Cluster::read_time), whose context this one carries. With no lifetime it is a `PERSIST`.
pub fn expire(read: OperationId, lifetime: Option<Duration>) -> Write {
    write(
        Some(read),
        Change::Expire(lifetime.map(|lifetime| lifetime.as_nanos() as u64)),
    )
}

pub fn put(seen: Option<OperationId>, value: &str) -> Write {
    write(seen, Change::Put(value.into()))
}

impl Cluster {
    /// Sends a write, and does not wait.
    pub fn begin(&mut self, host: Host, key: &Key, write: Write) -> OperationId {
        self.submit(host, key, Request::Write(write))
    }

    /// A write that must be saved.
    #[track_caller]
    pub fn save(&mut self, host: Host, key: &Key, write: Write) -> OperationId {
        let id = self.begin(host, key, write);
        let outcome = self.wait(id);
        assert!(
            matches!(outcome, Outcome::Saved { .. }),
            "write #{id} was {outcome:?}"
        );
        id
    }

    pub fn read(&mut self, host: Host, key: &Key) -> OperationId {
        self.read_with(
            host,
            key,
            Read {
                r: self.shape().r as u8,
                ..Read::default()
            },
        )
    }

    /// A read that asks for the time too.
    pub fn read_time(&mut self, host: Host, key: &Key) -> OperationId {
        let id = self.submit_timed_read(
            host,
            key,
            Read {
                r: self.shape().r as u8,
                ..Read::default()
            },
        );
        self.wait(id);
        id
    }

    pub fn read_with(&mut self, host: Host, key: &Key, read: Read) -> OperationId {
        let id = self.submit(host, key, Request::Read(read));
        self.wait(id);
        id
    }

    /// An answer in a few words, such as "2 mug, 1 pen", "nothing (degraded)" or "refused".
    pub fn says(&self, id: OperationId) -> String {
        let (words, degraded) = match self.outcome(id) {
            None => return "waiting".into(),
            Some(Outcome::Saved { degraded }) => ("saved".into(), *degraded),
            Some(Outcome::Shown {
                contents, degraded, ..
            }) if contents.is_empty() => ("nothing".into(), *degraded),
            Some(Outcome::Shown {
                contents, degraded, ..
            }) => {
                let mut contents = contents.clone();
                contents.sort();
                let lines: Vec<_> = contents
                    .iter()
                    .map(|(name, units)| format!("{units} {name}"))
                    .collect();
                (lines.join(", "), *degraded)
            }
            Some(other) => return format!("{other:?}").to_lowercase(),
        };
        if degraded {
            words + " (degraded)"
        } else {
            words
        }
    }

    /// What a read through `host` says.
    pub fn shows(&mut self, host: Host, key: &Key) -> String {
        let id = self.read(host, key);
        self.says(id)
    }

    /// The founders and joiners that are not owners of a key.
    pub fn strangers(&self, key: &Key) -> Vec<Host> {
        let owners = self.owners(key);
        self.hosts().filter(|host| !owners.contains(host)).collect()
    }

    /// The machines that have synced something of a key.
    pub fn holders(&self, key: &Key) -> Vec<Host> {
        self.hosts()
            .filter(|host| !self.stored(*host, key).is_empty())
            .collect()
    }
}
