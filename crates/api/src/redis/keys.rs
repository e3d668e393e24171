//! The commands that take a key of either type: `DEL`, `UNLINK`, `EXISTS` and `TYPE`.

use cartwheel_commands::{Contents, Step, View};
use cartwheel_protocol::Read;
use cartwheel_ring::{Key, Space};

use super::commands::{Args, Parsed, Work, each, show, step};
use super::execution::Execution;
use super::freshness::{self, Freshness};
use super::jobs;
use super::key_order::{Access, Turn};
use crate::check::Checker;
use crate::store::Failure;

/// How many of the keys of one command are worked on at once.
pub const KEYS_AT_ONCE: usize = 16;

/// A command that answers with how many of its keys existed.
#[derive(Clone, Copy)]
pub enum Counting {
    Exists(Freshness),
    Delete,
}

impl Counting {
    pub fn access(self) -> Access {
        match self {
            Self::Exists(_) => Access::Read,
            Self::Delete => Access::Alone,
        }
    }

    /// Does the work for one key.
    pub async fn run(self, key: Key, execution: Execution<'_>, turn: Turn) -> Result<i64, Failure> {
        execution.wait_for(&turn).await?;
        let Self::Exists(freshness) = self else {
            return jobs::delete(execution, &key).await.map(i64::from);
        };
        let mut read = Read::of(key);
        freshness.apply(&mut read);
        let snapshot = execution
            .read(read, None)
            .await
            .map_err(freshness::explain)?;
        Ok(snapshot.found.decoded.exists().into())
    }

    fn of_each(self, keys: Args) -> Parsed {
        Ok(Work::Count {
            counting: self,
            keys: each(keys, |key| Ok(Key::new(Space::Cart, key)?))?,
        })
    }
}

pub fn exists(_: &Checker, keys: Args) -> Parsed {
    if let [key] = keys {
        show(key, View::Exists)
    } else {
        Counting::Exists(Freshness::default()).of_each(keys)
    }
}

pub fn del(_: &Checker, keys: Args) -> Parsed {
    if let [key] = keys {
        step(key, Step::Delete)
    } else {
        Counting::Delete.of_each(keys)
    }
}

pub fn type_of(_: &Checker, args: Args) -> Parsed {
    show(args[0], View::Type)
}
