//! The commands that take a key of either type: `DEL`, `UNLINK`, `EXISTS` and `TYPE`.

use cartwheel_commands::{Contents, Step, View};
use cartwheel_protocol::Read;
use cartwheel_ring::{Key, Space};

use super::commands::{Args, Parsed, Work, each, show, step};
use super::errors::is_unconfirmed;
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

    /// The command's outcome, from those of its keys. It says that nothing was written only if that holds for each.
    pub fn total(self, counts: Vec<Result<i64, Failure>>) -> Result<i64, Failure> {
        // Even a count of 0 is a write, which may remove what a degraded read did not show.
        let may_have_written = matches!(self, Self::Delete)
            && (counts.iter()).any(|it| it.as_ref().err().is_none_or(is_unconfirmed));
        match counts.into_iter().sum() {
            Err(failure) if may_have_written && !is_unconfirmed(&failure) => {
                Err(Failure::PartlyApplied)
            }
            total => total,
        }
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

#[cfg(test)]
mod tests {
    use super::Failure::{MayBeStale, TurnedAway, WriteStopped};
    use super::*;

    #[test]
    fn a_del_says_that_it_wrote_nothing_only_if_no_key_was_written() {
        for (counting, counts, may_have_written) in [
            (Counting::Delete, [Ok(1), Err(MayBeStale)], true),
            (Counting::Delete, [Err(TurnedAway), Ok(0)], true),
            (Counting::Delete, [Err(MayBeStale), Err(WriteStopped)], true),
            (Counting::Delete, [Err(MayBeStale), Err(TurnedAway)], false),
            (
                Counting::Exists(Freshness::Required),
                [Ok(1), Err(MayBeStale)],
                false,
            ),
        ] {
            let failure = counting.total(counts.into()).unwrap_err();
            assert_eq!(is_unconfirmed(&failure), may_have_written, "{failure}");
        }
    }
}
