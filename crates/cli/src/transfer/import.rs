//! `cartwheel import`: its arguments, and the passes that it makes over any source.

use std::fmt;
use std::path::Path;

use anyhow::{Result, bail, ensure};
use serde::Serialize;

use super::cluster::{ClusterOptions, Outcome};
use super::from_redis::{self, RedisOptions};
use super::record::Name;
use super::{Gauge, from_file};
use crate::text::{count, warn};

/// An import fails if so many verifications in a row each find something to correct.
const MAX_VERIFICATIONS: usize = 3;
/// How many keys of each kind of trouble are named.
const MAX_EXAMPLES: usize = 10;

/// The arguments of `cartwheel import`.
#[derive(clap::Args)]
pub struct Import {
    /// A file that `export` wrote, or a URL: redis://USER:PASSWORD@HOST:PORT/DB, or rediss:// for TLS
    #[arg(env = "CARTWHEEL_IMPORT_FROM", hide_env_values = true)]
    from: String,
    #[command(flatten)]
    redis: RedisOptions,
    #[command(flatten)]
    cluster: ClusterOptions,
}

/// What one pass over the source's keys found.
#[derive(Default)]
pub struct Pass {
    pub keys: usize,
    pub written: Examples,
    pub renewed: Examples,
    pub rejected: Examples,
}

/// A number of keys, and a few words on the first of them.
#[derive(Default, Serialize)]
pub struct Examples {
    pub count: usize,
    first: Vec<String>,
}

/// What an import reports.
#[derive(Default, Serialize)]
pub struct Report {
    /// The keys that the last verification compared.
    pub keys: usize,
    /// The keys that the first pass wrote. The cluster had the others already.
    pub copied: usize,
    /// The keys whose lines in a file hold nothing. They are not in the cluster now, whether or not they were.
    pub deleted: usize,
    /// The same for those whose deadlines in a file have passed, or are about to.
    pub expired: usize,
    /// The keys whose lines in a file have expired, but that live on in the cluster. They were left as they are.
    pub renewed: Examples,
    /// The writes that followed changes in Redis.
    pub changes_followed: usize,
    pub rejected: Examples,
    /// The keys that are only in Cartwheel, and were not deleted.
    pub extra: Examples,
}

impl Import {
    pub fn run(self) -> Result<()> {
        let cluster = self.cluster.open()?;
        let report = if self.from.contains("://") {
            from_redis::import(&cluster, &self.from, &self.redis)?
        } else {
            ensure!(
                self.redis == RedisOptions::default(),
                "those options are only for an import from Redis"
            );
            from_file::import(&cluster, Path::new(&self.from))?
        };
        self.cluster.connection.show(
            &report,
            |Report {
                 keys,
                 copied,
                 deleted,
                 expired,
                 changes_followed,
                 ..
             }| {
                say!(
                    "Verified {} keys, of which {} had to be copied.",
                    count(*keys),
                    count(*copied)
                );
                for (keys, fate) in [
                    (expired, "Not stored, since they have expired"),
                    (deleted, "Deleted, since their lines hold nothing"),
                ] {
                    if *keys > 0 {
                        say!("{fate}: {}.", count(*keys));
                    }
                }
                if *changes_followed > 0 {
                    say!("Followed {} changes.", count(*changes_followed));
                }
            },
        );
        report.ensure_complete()
    }
}

impl Report {
    pub fn ensure_complete(&self) -> Result<()> {
        ensure!(
            self.rejected.count == 0,
            "Cartwheel cannot hold {}",
            self.rejected
        );
        ensure!(
            self.renewed.count == 0,
            "the file's lines have expired, but the cluster has later deadlines or none, for {}\nThose keys were left as they \
             are. To put one back, take expires_at out of its line. To delete it, leave only its key there",
            self.renewed
        );
        ensure!(
            self.extra.count == 0,
            "Redis lacks {}\nIf they were deleted there, run again with --delete-extra. If they are another \
             application's, name this one's keys with --prefix",
            self.extra
        );
        Ok(())
    }
}

/// Makes one pass to copy, and then passes to verify until one finds nothing to correct.
pub fn copy_and_verify(mut make_pass: impl FnMut(&mut Gauge) -> Result<Pass>) -> Result<Report> {
    let copied = make_pass(&mut Gauge::new("Copying")?)?.written.count;
    for _ in 0..MAX_VERIFICATIONS {
        let Pass {
            keys,
            written,
            renewed,
            rejected,
        } = make_pass(&mut Gauge::new("Verifying")?)?;
        if written.count == 0 {
            return Ok(Report {
                keys,
                copied,
                renewed,
                rejected,
                ..Report::default()
            });
        }
        warn(format_args!("verification had to correct {written}"));
    }
    bail!(
        "keys keep differing from their source. Either something else writes to them in Cartwheel, or \
         Redis is in use and --follow is missing"
    )
}

impl Pass {
    pub fn count(&mut self, name: &Name, outcome: Outcome) {
        self.keys += 1;
        match outcome {
            Outcome::Same => {}
            Outcome::Written => self.written.add(name),
            Outcome::Renewed => self.renewed.add(name),
            Outcome::Rejected(reason) => self.rejected.add(format_args!("{name}: {reason}")),
        }
    }
}

impl fmt::Display for Pass {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} keys, {} written",
            count(self.keys),
            count(self.written.count)
        )
    }
}

impl Examples {
    pub fn add(&mut self, example: impl fmt::Display) {
        self.count += 1;
        if self.first.len() < MAX_EXAMPLES {
            self.first.push(example.to_string());
        }
    }
}

impl fmt::Display for Examples {
    fn fmt(&self, f: &mut fmt::Formatter) -> fmt::Result {
        write!(
            f,
            "{} of the keys, such as:\n  {}",
            count(self.count),
            self.first.join("\n  ")
        )
    }
}
