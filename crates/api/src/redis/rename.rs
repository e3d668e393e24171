//! `RENAME` and `RENAMENX`. The new key is saved before what was read is removed from the old, so a fault can leave both, but never neither.

use std::time::Instant;

use cartwheel_commands::{Command, Contents, Image, Job, Reply, Step};
use cartwheel_protocol::{Evidence, Read};
use cartwheel_ring::{Key, Space};

use super::attempt::Attempt;
use super::commands::{Args, Parsed, Work};
use super::execution::Execution;
use super::freshness::{self, Freshness};
use super::jobs::reply_of_one;
use super::spanning::Spanning;
use crate::check::Checker;
use crate::limits::ReplyMemory;
use crate::store::Failure;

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
        // It must not hold a permit while it reads the new key. So a connection has one such row at a time.
        execution.wait_until_first().await;
        let mut read = Read {
            evidence: Evidence::Clocks,
            ..Read::of(self.from.clone())
        };
        freshness.apply(&mut read);
        let began = Instant::now();
        let found =
            (execution.read(read, None).await.map(|it| it.found)).map_err(freshness::explain)?;
        if !found.decoded.exists() {
            reply.error("ERR", "no such key");
            return Ok(());
        }
        let fill = Job::of(Command::of(Step::Become {
            image: Image::of(&found.decoded),
            only_if_absent: self.only_if_absent,
        }));
        let is_copied = self.from != self.to
            && reply_of_one(Attempt::of(execution, &self.to, &fill).run().await)? == b":1\r\n";
        if is_copied {
            let delete = Job::of(Command::of(Step::Delete));
            let deleted = Attempt::of(execution, &self.from, &delete).run_on(found, began);
            reply_of_one(deleted.await).or(Err(Failure::PartlyApplied))?;
        }
        match self.only_if_absent {
            true => reply.flag(is_copied),
            false => reply.status("OK"),
        };
        Ok(())
    }
}
