//! The simulator's command. `scripts/simulate` builds and runs it.

use std::process::ExitCode;
use std::time::{Duration, Instant};

use cartwheel_sim::{cores, explore, measure, search, storm};
use clap::Parser;

/// With the system's, an eighth of a search is spent allocating.
#[global_allocator]
static ALLOCATOR: mimalloc::MiMalloc = mimalloc::MiMalloc;

const SEEDS_PER_LARGE_SEED: u64 = 1000;

#[derive(Parser)]
#[command(
    name = "scripts/simulate",
    about = "Runs Cartwheel's nodes in simulated clusters"
)]
enum Command {
    /// Try many seeds, and report what they reached
    Search {
        #[arg(default_value_t = 2000)]
        seeds: u64,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
        /// How many seeds with over 100 nodes to try as well [default: one for every thousand others]
        #[arg(long)]
        large: Option<u64>,
        #[arg(long, default_value_t = cores())]
        threads: usize,
        /// Stop after this long
        #[arg(long)]
        minutes: Option<u64>,
        /// Stop after this many failures
        #[arg(long, default_value_t = 10)]
        failures: usize,
    },
    /// Run one seed, and print all that happens
    Replay { seed: u64 },
    /// Print one hash of every message, disk batch, answer and counter in so many seeds
    ///
    /// A change that is only mechanical leaves it as it was. If it differs, narrow the seeds down with --from, and
    /// compare the two replays.
    Fingerprint {
        seeds: u64,
        /// The first seed
        #[arg(long, default_value_t = 0)]
        from: u64,
        #[arg(long, default_value_t = cores())]
        threads: usize,
    },
    /// Try every way that the smallest allocations of dots and handoffs can go, with up to this many mishaps
    Explore {
        #[arg(default_value_t = 2)]
        departures: usize,
        /// Only the stories with this in their name
        #[arg(long, default_value = "")]
        only: String,
        #[arg(long, default_value_t = cores())]
        threads: usize,
    },
    /// Strike a large cluster under load with one fault, and show what its nodes send because of it
    Storm(storm::Storm),
    /// Measure gossip in clusters of these sizes
    Scale {
        #[arg(default_values_t = [60, 600, 3000])]
        nodes: Vec<usize>,
    },
    /// Measure a busy cart's metadata through a year's restarts and churn
    Growth,
}

fn main() -> ExitCode {
    match Command::parse() {
        Command::Search {
            seeds,
            from,
            large,
            threads,
            minutes,
            failures,
        } => {
            let deadline =
                minutes.map(|minutes| Instant::now() + Duration::from_secs(60 * minutes));
            // Each failure is printed below, with its seed.
            std::panic::set_hook(Box::new(|_| ()));
            let stop = |report: &search::Report| {
                if report.seeds.is_multiple_of(10_000) {
                    let failed: Vec<u64> =
                        report.failures.iter().map(|failure| failure.seed).collect();
                    eprintln!("{} seeds run; failed: {failed:?}", report.seeds);
                }
                report.failures.len() >= failures
                    || deadline.is_some_and(|deadline| Instant::now() > deadline)
            };
            let first_large = search::FIRST_LARGE_SEED + from / SEEDS_PER_LARGE_SEED;
            let large_seeds =
                first_large..first_large + large.unwrap_or(seeds / SEEDS_PER_LARGE_SEED);
            let mut has_failed = false;
            for (clusters, seeds) in [("Large", large_seeds), ("Small", from..from + seeds)] {
                if !seeds.is_empty() {
                    let report = search::search(seeds, threads, stop);
                    println!("{clusters} clusters: {report}");
                    report
                        .failures
                        .iter()
                        .for_each(|failure| println!("{failure}"));
                    has_failed |= !report.failures.is_empty();
                }
            }
            if has_failed {
                return ExitCode::FAILURE;
            }
        }
        Command::Replay { seed } => {
            search::run(seed, true);
            println!("seed {seed} passed");
        }
        Command::Fingerprint {
            seeds,
            from,
            threads,
        } => {
            std::panic::set_hook(Box::new(|_| ()));
            let report = search::search(from..from + seeds, threads, |_| false);
            let failed: Vec<u64> = report.failures.iter().map(|failure| failure.seed).collect();
            println!(
                "{:016x} for seeds {from}..{}; failed: {failed:?}",
                report.fingerprint,
                from + seeds
            );
        }
        Command::Explore {
            departures,
            only,
            threads,
        } => {
            for story in explore::STORIES
                .iter()
                .filter(|story| story.name.contains(&only))
            {
                match story.explore(departures, threads) {
                    Ok(runs) => println!("{}: all {runs} runs passed", story.name),
                    Err(failure) => {
                        println!("{failure}");
                        return ExitCode::FAILURE;
                    }
                }
            }
        }
        Command::Storm(storm) => {
            let report = storm.run(|line| println!("{line}"));
            print!("{report}");
            if !report.passed() {
                return ExitCode::FAILURE;
            }
        }
        Command::Scale { nodes } => {
            println!("{}", measure::Gossip::HEADING);
            nodes
                .into_iter()
                .for_each(|nodes| println!("{}", measure::gossip(nodes)));
        }
        Command::Growth => {
            println!("{}", measure::Growth::HEADING);
            measure::YEARS
                .iter()
                .for_each(|year| println!("{}", measure::growth(year)));
        }
    }
    ExitCode::SUCCESS
}
