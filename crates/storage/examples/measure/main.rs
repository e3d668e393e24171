//! What a node's disk costs, on traffic shaped like the holiday workload. Every answer is checked.
//!
//!     cargo build --release -p cartwheel-storage --example measure
//!     taskset -c 0 target/release/examples/measure NEW_DIRECTORY [ROWS]
//!
//! CPU times are the whole process's, so they include flushes and compactions.

mod workload;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use cartwheel_disk::Disk;
use cartwheel_storage::{Identity, Options, Storage};
use hdrhistogram::Histogram;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

use workload::{Carts, row_key};

/// As in the node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

fn open(dir: &Path) -> Storage {
    let identity = Identity {
        cluster_id: "measure".into(),
        node_name: "measure".into(),
    };
    Storage::open(dir, identity, Options::default()).unwrap()
}

fn main() {
    let dir = env::args().nth(1).expect("name a new directory");
    let rows = env::args()
        .nth(2)
        .map_or(3_000_000, |rows| rows.parse().expect("a number of rows"));
    fs::create_dir(&dir).expect("the directory must be new");
    measure(dir.as_ref(), rows);
    fs::remove_dir_all(dir).unwrap();
}

fn measure(dir: &Path, rows: u64) {
    let storage = open(dir);
    idle("empty");
    let mut carts = Carts::new(rows);
    let any_cart = || rand::rng().random_range(0..rows);
    let mut costs = Costs::default();
    costs.time("new row, 100 a commit", rows, || {
        (0..rows / 100).for_each(|_| storage.commit(&carts.create(100)).unwrap())
    });
    // In rounds, so that reads meet every stage between one compaction and the next.
    for round in 1..=16 {
        costs.time("rewrite, 16 a commit", 160_000, || {
            (0..10_000).for_each(|_| storage.commit(&carts.rewrite(16)).unwrap())
        });
        costs.time("commit of 2 rows", 1_000, || {
            (0..1_000).for_each(|_| storage.commit(&carts.rewrite(2)).unwrap())
        });
        costs.time("get, cold row", 20_000, || {
            (0..20_000).for_each(|_| carts.check(&storage, any_cart()))
        });
        costs.time("get, no such row", 40_000, || {
            (round * rows..)
                .take(40_000)
                .for_each(|cart| assert_eq!(storage.get(&row_key(cart)).unwrap(), None));
        });
        costs.time("scan of a leaf", 2_000, || {
            (0..2_000).for_each(|_| scan_leaf(&storage, any_cart()))
        });
    }
    costs.print();
    read_tail(&storage, &mut carts, rows);

    idle("loaded");
    drop(storage);
    println!(
        "on disk: {:.2} bytes per stored byte",
        size_of(dir) as f64 / carts.stored_bytes() as f64
    );
    let started = Instant::now();
    let storage = open(dir);
    println!("start: {:.0?}", started.elapsed());
    (0..10_000).for_each(|_| carts.check(&storage, any_cart()));

    let (mib, mut costs) = (storage.stats().table_bytes >> 20, Costs::default());
    println!(
        "tables: {mib} MiB, with {} MiB of indexes",
        storage.stats().index_bytes >> 20
    );
    costs.time("scrub of a MiB", mib, || {
        while !storage.scrub(1 << 20).unwrap().finished_pass {}
    });
    drop(storage);
    for folder in fs::read_dir(dir)
        .unwrap()
        .map(|entry| entry.unwrap().path())
        .filter(|path| path.is_dir())
    {
        fs::remove_file(folder.join("CURRENT")).unwrap();
    }
    costs.time("salvage of a MiB", mib, || assert!(open(dir).is_salvaged()));
    costs.print();
    let storage = open(dir);
    (0..100_000).for_each(|_| carts.check(&storage, any_cart()));
}

fn scan_leaf(disk: &impl Disk, cart: u64) {
    let key = row_key(cart);
    let (from, until) = (&key[..4], [&key[..4], &[0xff; 8]].concat());
    let mut found = false;
    let mut visit = |row: &[u8], _: &[u8]| {
        found |= row == key;
        ControlFlow::Continue(())
    };
    disk.scan(from, &until, &mut visit).unwrap();
    assert!(found);
}

/// Open-loop reads beside 16,000 rows written a second, which is a node's share of the peak.
fn read_tail(storage: &Storage, carts: &mut Carts, rows: u64) {
    let paced = |count: u32, gap: Duration, work: &mut dyn FnMut()| {
        let (start, mut micros) = (Instant::now(), Histogram::<u64>::new(3).unwrap());
        for due in (0..count).map(|turn| start + gap * turn) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            work();
            micros.record(due.elapsed().as_micros() as u64).unwrap();
        }
        let [p50, p99, p999] =
            [0.5, 0.99, 0.999].map(|quantile| micros.value_at_quantile(quantile));
        format!(
            "p50 {p50} µs, p99 {p99} µs, p99.9 {p999} µs, worst {} µs",
            micros.max()
        )
    };
    let mut read = || {
        assert!(
            storage
                .get(&row_key(rand::rng().random_range(0..rows)))
                .unwrap()
                .is_some()
        )
    };
    thread::scope(|threads| {
        let reads = threads.spawn(|| paced(60_000, Duration::from_micros(500), &mut read));
        let commits = paced(30_000, Duration::from_millis(1), &mut || {
            storage.commit(&carts.rewrite_evenly(16)).unwrap()
        });
        println!(
            "commits at peak: {commits}\nreads beside them: {}",
            reads.join().unwrap()
        );
    });
}

/// For each kind of work: how much was done, in what CPU time and in what time by the clock.
#[derive(Default)]
struct Costs(BTreeMap<&'static str, (f64, Duration, Duration)>);

impl Costs {
    /// Runs `work`, and charges it for the background work that it leaves behind.
    fn time(&mut self, what: &'static str, count: u64, work: impl FnOnce()) {
        let (done, cpu_time, clock_time) = self.0.entry(what).or_default();
        let (cpu_before, started) = (cpu(), Instant::now());
        work();
        *clock_time += started.elapsed();
        while cpu_during(Duration::from_millis(100)) > Duration::from_millis(1) {}
        *cpu_time += cpu() - cpu_before;
        *done += count as f64;
    }

    fn print(&self) {
        for (what, (done, cpu_time, clock_time)) in &self.0 {
            println!(
                "{what}: {:.2} µs CPU, {:.0}/s",
                cpu_time.as_secs_f64() * 1e6 / done,
                done / clock_time.as_secs_f64()
            );
        }
    }
}

fn idle(when: &str) {
    let share = cpu_during(Duration::from_secs(2)).as_secs_f64() / 2.0;
    let status = fs::read_to_string("/proc/self/status").unwrap();
    let field = |name| {
        status
            .lines()
            .find_map(|line| line.strip_prefix(name))
            .unwrap()
            .trim()
    };
    println!(
        "idle, {when}: {}, {} threads, {:.3}% CPU",
        field("VmRSS:"),
        field("Threads:"),
        share * 100.0
    );
}

fn cpu() -> Duration {
    clock_gettime(ClockId::ProcessCPUTime).try_into().unwrap()
}

fn cpu_during(pause: Duration) -> Duration {
    let before = cpu();
    thread::sleep(pause);
    cpu() - before
}

fn size_of(path: &Path) -> u64 {
    match fs::read_dir(path) {
        Ok(entries) => entries.map(|entry| size_of(&entry.unwrap().path())).sum(),
        Err(_) => fs::metadata(path).unwrap().len(),
    }
}
