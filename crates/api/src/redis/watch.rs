//! `WATCH`: a read, whose live dots are compared with those that the transaction finds at its turn.

use std::sync::{Arc, OnceLock};

use cartwheel_causal::Row;
use cartwheel_protocol::Read;
use cartwheel_ring::{Key, Space};

use super::commands::{Args, Parsed, Work, each};
use super::execution::Execution;
use super::freshness::{self, Freshness};
use super::spanning::{MAX_KEYS, Spanning};
use super::syntax;
use crate::check::{Checker, Wrong};
use crate::store::Failure;

/// Any write that leaves a trace in a key, and any expiry, gives it another.
#[derive(Clone, Copy, PartialEq, Eq)]
pub struct Version(blake3::Hash);

impl Version {
    pub fn of(shown: &Row) -> Self {
        Self(blake3::hash(&Row::killing(shown.live_spans()).encode()))
    }
}

#[derive(Clone)]
pub struct Watched {
    pub key: Key,
    /// Set once the read has succeeded.
    pub version: Arc<OnceLock<Version>>,
}

pub fn watch(_: &Checker, keys: Args) -> Parsed {
    let watched = |name: &[u8]| {
        let (key, version) = (Key::new(Space::Cart, name)?, Arc::default());
        Ok(Watched { key, version })
    };
    let watch = Spanning::Watch(each(keys, watched)?);
    Ok(Work::Spanning(watch, Freshness::default()))
}

/// Adds to a connection's watched keys. One that it has already keeps its first version.
pub fn remember(all: &mut Vec<Watched>, more: &mut [Watched]) -> Result<(), Wrong> {
    for new in more {
        match all.iter().find(|it| it.key == new.key) {
            Some(known) => *new = known.clone(),
            None if all.len() <= MAX_KEYS => all.push(new.clone()),
            None => {}
        }
    }
    // The one too many stays and never gets a version, so the transaction does not run unguarded.
    match all.len() <= MAX_KEYS {
        true => Ok(()),
        false => syntax(format!("a connection may watch at most {MAX_KEYS} keys")),
    }
}

impl Watched {
    pub async fn look(self, execution: Execution<'_>, freshness: Freshness) -> Result<(), Failure> {
        if self.version.get().is_none() {
            let mut read = Read::of(self.key);
            freshness.apply(&mut read);
            let snapshot = execution.read(read, None).await;
            let found = snapshot.map_err(freshness::explain)?.found;
            _ = self.version.set(Version::of(&found.decoded));
        }
        Ok(())
    }
}
