//! Importing from a live Redis, and following its changes until the switch.
//!
//! A change is never replayed. Redis only says which key has changed, and that key is then copied again as it now is. So
//! the order of changes does not matter, and neither does which commands made them. One batch is copied at a time, so
//! two copies of one key never race.
//!
//! Redis does not say in which of its databases the key has changed. So a key that it lacks is deleted only if this import
//! has seen it there.

use std::collections::{BTreeMap, HashSet};
use std::hash::{BuildHasher, RandomState};
use std::sync::Arc;
use std::sync::atomic::AtomicBool;
use std::sync::atomic::Ordering::Relaxed;
use std::time::{Duration, Instant};

use anyhow::{Context, Result, bail, ensure};
use nix::sys::signal::{SigSet, Signal};

use super::Gauge;
use super::cluster::{BATCH_KEYS, Cluster, Outcome, Space};
use super::import::{Examples, Pass, Report, copy_and_verify};
use super::record::{Blob, Name, Record};
use super::redis_keys::Held;
use super::redis_source::{Redis, ensure_few_wait};
use crate::settling::Writes;
use crate::text::{count, duration, warn};

/// The import stops if Cartwheel cannot hold more keys than this.
const MAX_REJECTED_KEYS: usize = 1_000_000;
/// Or if it has to remember more keys than this, which take under 4 GB.
const MAX_SEEN_KEYS: usize = 200_000_000;
/// And if so many attempts in a row to correct doubtful writes are doubtful themselves.
const MAX_CORRECTIONS: usize = 5;
const IDLE_PAUSE: Duration = Duration::from_millis(20);
/// The import ends once it has had nothing to write for this long after it was told to.
const QUIET: Duration = Duration::from_millis(500);
/// It fails if Redis is still being written to this long after that.
const LONGEST_FINISH: Duration = Duration::from_secs(30);

const KEEP_FAILING: &str = "writes to Cartwheel keep being degraded or unanswered";

/// The arguments of `cartwheel import` that are only for Redis.
#[derive(Default, PartialEq, Eq, clap::Args)]
#[command(next_help_heading = "From Redis")]
pub struct RedisOptions {
    // Gains a move with the shop open: its writers pause for about a second, for any number of keys. Off because the
    // import then never ends by itself. Turn it on if Redis is still being written to. See journal/import.md.
    /// Keep copying Redis's changes, until Ctrl-C or SIGTERM says that its writers have stopped
    #[arg(long)]
    follow: bool,
    /// Import only the keys that begin with this. It may be repeated
    #[arg(long)]
    prefix: Vec<String>,
    // Gains an exact copy, without the keys that Redis has dropped since an earlier import; there is nothing to
    // measure. Off because it also deletes carts that only Cartwheel ever had. Turn it on to repeat an import before
    // any shopper writes to Cartwheel. See journal/switches.md and journal/import.md.
    /// Delete the keys that Cartwheel has and Redis lacks. Only keys with one of the prefixes, if any are given
    #[arg(long)]
    delete_extra: bool,
}

/// One import from Redis.
struct Mirror<'a> {
    cluster: &'a Cluster,
    redis: Redis,
    options: &'a RedisOptions,
    /// The keys that have changed in Redis since they were last copied.
    waiting: HashSet<Blob>,
    changes_followed: usize,
    /// The keys that Cartwheel could not hold when they were last copied, and why.
    rejected: BTreeMap<Blob, String>,
    /// `None` if no changes are followed, or any key may be deleted.
    seen: Option<SeenKeys>,
}

/// The keys that Redis's database has had during the import, by their hashes.
#[derive(Default)]
struct SeenKeys {
    hasher: RandomState,
    hashes: HashSet<u64>,
}

pub fn import(cluster: &Cluster, url: &str, options: &RedisOptions) -> Result<Report> {
    let mut redis = Redis::connect(url, cluster.max_cart_bytes())?;
    if options.follow {
        redis.watch(&options.prefix)?;
    }
    let mut mirror = Mirror {
        cluster,
        redis,
        options,
        waiting: HashSet::new(),
        changes_followed: 0,
        rejected: BTreeMap::new(),
        seen: (options.follow && !options.delete_extra).then(SeenKeys::default),
    };
    mirror
        .run()
        .context("the import stopped; run it again to resume")
}

/// Gives a flag that Ctrl-C or SIGTERM sets. A second one ends the process.
fn listen_for_switch() -> Result<Arc<AtomicBool>> {
    let must_finish = Arc::new(AtomicBool::new(false));
    let signals = [Signal::SIGINT, Signal::SIGTERM];
    for signal in signals {
        signal_hook::flag::register_conditional_shutdown(signal as i32, 1, must_finish.clone())?;
        signal_hook::flag::register(signal as i32, must_finish.clone())?;
    }
    // A signal fails whatever read from a socket it interrupts, so it goes to a thread that makes none.
    std::thread::spawn(|| {
        loop {
            std::thread::park()
        }
    });
    SigSet::from_iter(signals).thread_block()?;
    Ok(must_finish)
}

impl Mirror<'_> {
    fn run(&mut self) -> Result<Report> {
        // An earlier import may have left writes on fallbacks.
        self.cluster.wait_until_settled(Writes::All)?;
        let mut report = copy_and_verify(|gauge| self.make_pass(gauge))?;
        report.extra = self.find_extra_keys()?;
        if self.options.follow {
            // Now, so that few are left for the switch.
            self.correct_doubtful_keys()?;
            if self.rejected.is_empty() && report.extra.count == 0 {
                self.follow_until_switch(report.keys)?;
            }
        } else {
            let mut corrections = 0;
            while self.correct_doubtful_keys()? {
                corrections += 1;
                ensure!(corrections < MAX_CORRECTIONS, KEEP_FAILING);
            }
        }
        self.redis.ensure_primary()?;
        self.redis.ensure_nothing_evicted()?;
        Ok(Report {
            changes_followed: self.changes_followed,
            rejected: self.rejected_examples(),
            ..report
        })
    }

    fn rejected_examples(&self) -> Examples {
        let mut examples = Examples::default();
        for (key, reason) in &self.rejected {
            examples.add(format_args!("{}: {reason}", Name::Cart(key.clone())));
        }
        examples
    }

    fn wants(&self, key: &Blob) -> bool {
        let prefixes = &self.options.prefix;
        prefixes.is_empty()
            || prefixes
                .iter()
                .any(|prefix| key.0.starts_with(prefix.as_bytes()))
    }

    fn note_seen(&mut self, key: &Blob) -> Result<()> {
        if let Some(SeenKeys { hasher, hashes }) = &mut self.seen {
            hashes.insert(hasher.hash_one(key));
            ensure!(
                hashes.len() <= MAX_SEEN_KEYS,
                "Redis has had too many keys to remember; import fewer with --prefix, or add --delete-extra"
            );
        }
        Ok(())
    }

    fn may_delete(&self, key: &Blob) -> bool {
        (self.seen.as_ref()).is_none_or(|seen| seen.hashes.contains(&seen.hasher.hash_one(key)))
    }

    /// Reads keys from Redis, and remembers those that it has.
    fn read(&mut self, keys: &[Blob]) -> Result<Vec<Held>> {
        let held = self.redis.read(keys)?;
        for (key, _) in keys.iter().zip(&held).filter(|(_, held)| !held.is_absent()) {
            self.note_seen(key)?;
        }
        Ok(held)
    }

    /// Goes through all of Redis's keys. One that differs because it has just changed there does not count as written.
    fn make_pass(&mut self, gauge: &mut Gauge) -> Result<Pass> {
        self.rejected.clear();
        let total = self.redis.key_count()?.max(1);
        let (mut pass, mut scanned, mut cursor) = (Pass::default(), 0, 0);
        loop {
            let mut keys;
            (cursor, keys) = self.redis.scan(cursor)?;
            scanned += keys.len();
            keys.retain(|key| self.wants(key));
            keys.sort_unstable();
            keys.dedup();
            keys.iter().try_for_each(|key| self.note_seen(key))?;
            let outcomes = self.copy(keys)?;
            self.collect_changes()?;
            for (key, outcome) in outcomes {
                let is_explained = outcome == Outcome::Written && self.waiting.contains(&key);
                pass.count(
                    &Name::Cart(key),
                    if is_explained { Outcome::Same } else { outcome },
                );
            }
            self.copy_changes()?;
            gauge.show(scanned as f64 / total as f64, pass.to_string());
            if cursor == 0 {
                return Ok(pass);
            }
        }
    }

    /// Goes through all of Cartwheel's keys, for those that were deleted in Redis while no import was following it.
    fn find_extra_keys(&mut self) -> Result<Examples> {
        let (mut gauge, mut extra) = (
            Gauge::new("Looking for keys that Redis lacks")?,
            Examples::default(),
        );
        let mut cursor = Some(0);
        while let Some(from) = cursor {
            let page = self.cluster.list(Space::Carts, from)?;
            let keys = page
                .names
                .into_iter()
                .map(|(Name::Cart(key) | Name::Object(key))| key);
            let keys: Vec<_> = keys.filter(|key| self.wants(key)).collect();
            let held = self.read(&keys)?;
            self.collect_changes()?;
            let is_followed = |key: &Blob| self.waiting.contains(key) && self.may_delete(key);
            let absent = keys
                .into_iter()
                .zip(held)
                .filter(|(key, held)| held.is_absent() && !is_followed(key));
            let absent: Vec<_> = absent.map(|(key, _)| key).collect();
            if self.options.delete_extra {
                self.copy(absent)?;
            } else {
                // A key may have expired on both sides since it was listed.
                let records = self
                    .cluster
                    .read_all(&Vec::from_iter(absent.into_iter().map(Name::Cart)))?;
                let clock = self.cluster.clock()?;
                records
                    .iter()
                    .filter(|record| !record.contents.is_about_to_expire(&clock))
                    .for_each(|it| extra.add(&it.name));
            }
            self.copy_changes()?;
            gauge.show(page.progress, format!("{} found", count(extra.count)));
            cursor = page.next;
        }
        Ok(extra)
    }

    fn follow_until_switch(&mut self, verified: usize) -> Result<()> {
        let must_finish = listen_for_switch()?;
        eprintln!(
            "Ready to switch: {} keys match. Stop Redis's writers, then press Ctrl-C once.",
            count(verified)
        );
        let mut gauge = Gauge::new("Following")?;
        let (mut last_write, mut told_to_finish, mut corrections) = (Instant::now(), None, 0);
        loop {
            if told_to_finish.is_none() && must_finish.load(Relaxed) {
                told_to_finish = Some(Instant::now());
            }
            // Redis is known to have been quiet only up to here, however long the rest of this turn takes.
            let asked = Instant::now();
            self.collect_changes()?;
            let (waiting, followed_before) = (self.waiting.len(), self.changes_followed);
            let message = format!(
                "{} changes copied, {} keys waiting",
                count(followed_before),
                count(waiting)
            );
            gauge.show(
                followed_before.max(1) as f64 / (followed_before + waiting).max(1) as f64,
                message,
            );
            self.copy_changes()?;
            if self.changes_followed > followed_before {
                last_write = Instant::now();
            } else if waiting == 0 {
                std::thread::sleep(IDLE_PAUSE);
            }
            let Some(told) = told_to_finish else { continue };
            if self.waiting.is_empty() && asked >= last_write.max(told) + QUIET {
                if !self.correct_doubtful_keys()? {
                    return Ok(());
                }
                // That took time, in which Redis may have changed.
                (last_write, corrections) = (Instant::now(), corrections + 1);
                told_to_finish = Some(last_write);
                ensure!(
                    corrections < MAX_CORRECTIONS,
                    "{KEEP_FAILING}, so do not switch"
                );
                continue;
            }
            ensure!(
                told.elapsed() < LONGEST_FINISH,
                "Redis is still being written to, so do not switch"
            );
        }
    }

    /// A write that was degraded or unanswered may have been out of sight when its key was next copied. So once it is in
    /// sight, the key is copied again. Says whether there were any.
    fn correct_doubtful_keys(&mut self) -> Result<bool> {
        let doubtful = self.cluster.settle_doubtful_writes()?;
        let were_any = !doubtful.is_empty();
        self.waiting.extend(
            doubtful
                .into_iter()
                .map(|(Name::Cart(key) | Name::Object(key))| key),
        );
        self.copy_changes()?;
        Ok(were_any)
    }

    fn collect_changes(&mut self) -> Result<()> {
        if self.options.follow {
            self.waiting.extend(self.redis.changed_keys()?);
        }
        ensure_few_wait(&self.waiting)
    }

    /// Copies every key that is waiting. Those that had to be written wait once more, so that they are read back.
    fn copy_changes(&mut self) -> Result<()> {
        let waiting = Vec::from_iter(std::mem::take(&mut self.waiting));
        for keys in waiting.chunks(BATCH_KEYS) {
            let had_rejected = !self.rejected.is_empty();
            for (key, outcome) in self.copy(keys.to_vec())? {
                if outcome == Outcome::Written {
                    self.changes_followed += 1;
                    self.waiting.insert(key);
                }
            }
            if !had_rejected && !self.rejected.is_empty() {
                warn(format_args!(
                    "Cartwheel cannot hold {}",
                    self.rejected_examples()
                ));
            }
        }
        Ok(())
    }

    /// Makes these keys in Cartwheel what they now are in Redis. One that Redis may never have had is left alone.
    fn copy(&mut self, keys: Vec<Blob>) -> Result<Vec<(Blob, Outcome)>> {
        let held = self.read(&keys)?;
        let (mut outcomes, mut copied, mut records) = (Vec::new(), Vec::new(), Vec::new());
        for (key, held) in keys.into_iter().zip(held) {
            match held {
                _ if held.is_absent() && !self.may_delete(&key) => {}
                Held::Contents(contents) => {
                    records.push(Record {
                        name: Name::Cart(key.clone()),
                        contents,
                    });
                    copied.push(key);
                }
                Held::Unsupported(reason) => outcomes.push((key, Outcome::Rejected(reason))),
                Held::Elsewhere => bail!(
                    "{} has gone to another Redis server, by a failover or a move of its slot; import from every \
                     primary once the Redis Cluster is at rest",
                    Name::Cart(key)
                ),
            }
        }
        if records
            .iter()
            .any(|record| record.contents.expires_at.is_some())
        {
            self.ensure_clocks_agree()?;
        }
        outcomes.extend(
            copied.into_iter().zip(
                self.cluster
                    .reconcile_all(&records, super::cluster::Renewed::Delete)?,
            ),
        );
        for (key, outcome) in &outcomes {
            match outcome {
                Outcome::Rejected(reason) => self.rejected.insert(key.clone(), reason.clone()),
                _ => self.rejected.remove(key),
            };
        }
        ensure!(
            self.rejected.len() <= MAX_REJECTED_KEYS,
            "Cartwheel cannot hold {}\nLeave such keys out with --prefix",
            self.rejected_examples()
        );
        Ok(outcomes)
    }

    /// A deadline is copied as a time by Redis's clock, and is then kept by the cluster's.
    fn ensure_clocks_agree(&mut self) -> Result<()> {
        let clock = self.cluster.clock()?;
        let (earliest, time) = (clock.earliest(), self.redis.time()?);
        ensure!(
            (earliest..=clock.latest()).contains(&time),
            "Redis's clock and the cluster's are about {} apart, so keys would expire at the wrong time; set the wrong one",
            duration(time.abs_diff(earliest.midpoint(clock.latest())) / 1000)
        );
        Ok(())
    }
}
