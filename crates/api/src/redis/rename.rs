//! `RENAME` and `RENAMENX`. The new key is saved before what was read is removed from the old, so a fault can leave both, but never neither.
//!
//! Both keys are [held](super::holds) meanwhile, so no other command changes what is copied, or writes what is then replaced.

use cartwheel_commands::{Command, Contents, Image, Job, Reply, Step};
use cartwheel_ring::{Key, Space};

use super::attempt::Attempt;
use super::commands::{Args, Parsed, Work};
use super::execution::Execution;
use super::freshness::Freshness;
use super::holds::Holds;
use super::jobs::reply_of_one;
use super::spanning::{Spanning, has_lost_its_turn};
use super::watch::Version;
use crate::check::Checker;
use crate::presence::{Risk, confirm};
use crate::store::Failure;

/// The places of the keys among those held.
const OLD: usize = 0;
const NEW: usize = 1;
/// It starts over if the new key's hold has lapsed, and another write has come first.
const MOST_TRIES: usize = 3;

pub struct Rename {
    pub from: Key,
    pub to: Key,
    only_if_absent: bool,
}

pub fn rename(_: &Checker, args: Args) -> Parsed {
    parse(args, false)
}

pub fn renamenx(_: &Checker, args: Args) -> Parsed {
    parse(args, true)
}

fn parse(args: Args, only_if_absent: bool) -> Parsed {
    let rename = Rename {
        from: Key::new(Space::Cart, args[0])?,
        to: Key::new(Space::Cart, args[1])?,
        only_if_absent,
    };
    Ok(Work::Spanning(
        Spanning::Rename(rename),
        Freshness::default(),
    ))
}

impl Rename {
    pub async fn run(
        self,
        execution: Execution<'_>,
        freshness: Freshness,
        reply: &mut Reply,
    ) -> Result<(), Failure> {
        let mut keys = vec![self.from.clone(), self.to.clone()];
        keys.dedup();
        for _ in 0..MOST_TRIES {
            let mut holds = Holds::read(execution, keys.clone(), freshness).await?;
            let outcome = self.try_once(execution, &mut holds).await;
            holds.release().await;
            match outcome {
                Err(Failure::WatchedKeyChanged) => continue,
                Err(failure) => return Err(failure),
                Ok(None) => reply.error("ERR", "no such key"),
                Ok(Some(is_copied)) if self.only_if_absent => reply.flag(is_copied),
                Ok(Some(_)) => reply.status("OK"),
            };
            return Ok(());
        }
        Err(Failure::Overtaken)
    }

    /// Says whether the old key was copied, if it exists.
    async fn try_once(
        &self,
        execution: Execution<'_>,
        holds: &mut Holds<'_>,
    ) -> Result<Option<bool>, Failure> {
        if self.has_work(holds) {
            holds.take().await?;
        }
        if !self.has_work(holds) {
            return Ok(holds.found[OLD].decoded.exists().then_some(false));
        }
        let fill = Job::of(Command::of(Step::Become {
            image: Image::of(&holds.found[OLD].decoded),
            only_if_absent: self.only_if_absent,
        }));
        let first_byte = if self.only_if_absent { b':' } else { b'+' };
        let risk = Risk::of_an_edit(&self.from, &holds.found[OLD].decoded);
        confirm(&execution, &[risk], first_byte).await?;
        holds.renew().await?;
        let _writing = execution.write_several_keys();
        write_unless_changed(Attempt::of(execution, &self.to, &fill), holds, NEW).await?;

        let delete = Job::of(Command::of(Step::Delete));
        let delete = Attempt::of(execution, &self.from, &delete);
        let deleted = write_unless_changed(delete, holds, OLD).await;
        if deleted.as_ref().is_err_and(has_lost_its_turn) {
            // What has been added since stays, and the copy may have what has been removed.
            if let Ok(outcome) = delete.rehearse(&holds.found[OLD], false).await {
                _ = delete.force(holds, OLD, outcome).await;
            }
        }
        deleted.and(Ok(Some(true))).or(Err(Failure::PartlyApplied))
    }

    fn has_work(&self, holds: &Holds) -> bool {
        let exists = |at: usize| holds.found[at].decoded.exists();
        self.from != self.to && exists(OLD) && !(self.only_if_absent && exists(NEW))
    }
}

async fn write_unless_changed(
    attempt: Attempt<'_>,
    holds: &Holds<'_>,
    at: usize,
) -> Result<(), Failure> {
    let found = &holds.found[at];
    let outcome = attempt.rehearse(found, true).await?;
    let version = Version::of(&found.decoded);
    let guarded = attempt.guarded_by(Some(&version));
    reply_of_one(guarded.perform(holds, at, outcome).await).map(drop)
}
