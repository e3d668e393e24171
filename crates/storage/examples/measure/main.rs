//! What a node's disk costs, on traffic shaped like the holiday workload. Every answer is checked.
//!
//!     cargo build --release -p cartwheel-storage --example measure
//!     taskset -c 0 target/release/examples/measure NEW_DIRECTORY [ROWS]
//!
//! CPU times are the whole process's, so they include flushes and compactions.

mod fjall_engine;
mod workload;

use std::collections::BTreeMap;
use std::ops::ControlFlow;
use std::path::Path;
use std::time::{Duration, Instant};
use std::{env, fs, thread};

use cartwheel_disk::{Batch, Disk};
use cartwheel_storage::{Identity, Options, Storage};
use hdrhistogram::Histogram;
use rand::Rng;
use rustix::time::{ClockId, clock_gettime};

use workload::{Carts, row_key};

/// As in the node.
#[global_allocator]
static ALLOCATOR: tikv_jemallocator::Jemalloc = tikv_jemallocator::Jemalloc;

trait Engine: Disk + Sync {
    fn open(dir: &Path) -> Self;
    fn write(&self, batch: &Batch);
}

impl Engine for Storage {
    fn open(dir: &Path) -> Self {
        let identity = Identity { cluster_id: "measure".into(), node_name: "measure".into() };
        Storage::open(dir, identity, Options::default()).unwrap()
    }

    fn write(&self, batch: &Batch) {
        self.commit(batch).unwrap();
    }
}

fn main() {
    let dir = env::args().nth(1).expect("name a new directory");
    let rows = env::args().nth(2).map_or(3_000_000, |rows| rows.parse().expect("a number of rows"));
    fs::create_dir(&dir).expect("the directory must be new");
    match env::var("ENGINE").as_deref() {
        Ok("fjall") => measure::<fjall_engine::Fjall>(dir.as_ref(), rows),
        _ => measure::<Storage>(dir.as_ref(), rows),
    }
    fs::remove_dir_all(dir).unwrap();
}

fn measure<E: Engine>(dir: &Path, rows: u64) {
    let engine = E::open(dir);
    idle("empty");
    let mut carts = Carts::new(rows);
    let any_cart = || rand::rng().random_range(0..rows);
    let mut costs = Costs::default();
    costs.time("new row, 100 a commit", rows, || {
        (0..rows / 100).for_each(|_| engine.write(&carts.create(100)))
    });
    // In rounds, so that reads meet every stage between one compaction and the next.
    for round in 1..=16 {
        costs.time("rewrite, 16 a commit", 160_000, || {
            (0..10_000).for_each(|_| engine.write(&carts.rewrite(16)))
        });
        costs.time("commit of 2 rows", 1_000, || (0..1_000).for_each(|_| engine.write(&carts.rewrite(2))));
        costs.time("get, cold row", 20_000, || (0..20_000).for_each(|_| carts.check(&engine, any_cart())));
        costs.time("get, no such row", 40_000, || {
            (round * rows..)
                .take(40_000)
                .for_each(|cart| assert_eq!(engine.get(&row_key(cart)).unwrap(), None));
        });
        costs.time("scan of a leaf", 2_000, || (0..2_000).for_each(|_| scan_leaf(&engine, any_cart())));
    }
    costs.print();
    read_tail(&engine, &mut carts, rows);

    idle("loaded");
    drop(engine);
    println!("on disk: {:.2} bytes per stored byte", size_of(dir) as f64 / carts.stored_bytes() as f64);
    let started = Instant::now();
    let engine = E::open(dir);
    println!("start: {:.0?}", started.elapsed());
    (0..10_000).for_each(|_| carts.check(&engine, any_cart()));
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
fn read_tail(engine: &impl Engine, carts: &mut Carts, rows: u64) {
    let paced = |count: u32, gap: Duration, work: &mut dyn FnMut()| {
        let (start, mut micros) = (Instant::now(), Histogram::<u64>::new(3).unwrap());
        for due in (0..count).map(|turn| start + gap * turn) {
            thread::sleep(due.saturating_duration_since(Instant::now()));
            work();
            micros.record(due.elapsed().as_micros() as u64).unwrap();
        }
        let [p50, p99, p999] = [0.5, 0.99, 0.999].map(|quantile| micros.value_at_quantile(quantile));
        format!("p50 {p50} µs, p99 {p99} µs, p99.9 {p999} µs, worst {} µs", micros.max())
    };
    let mut read = || assert!(engine.get(&row_key(rand::rng().random_range(0..rows))).unwrap().is_some());
    thread::scope(|threads| {
        let reads = threads.spawn(|| paced(60_000, Duration::from_micros(500), &mut read));
        let commits =
            paced(30_000, Duration::from_millis(1), &mut || engine.write(&carts.rewrite_evenly(16)));
        println!("commits at peak: {commits}\nreads beside them: {}", reads.join().unwrap());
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
    let field = |name| status.lines().find_map(|line| line.strip_prefix(name)).unwrap().trim();
    println!("idle, {when}: {}, {} threads, {:.3}% CPU", field("VmRSS:"), field("Threads:"), share * 100.0);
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
