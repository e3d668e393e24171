//! `cartwheel-faults`: puts a cluster through faults under load, and checks the promises.

use std::fs::{self, File};
use std::io::{BufReader, BufWriter, Write};
use std::path::{Path, PathBuf};
use std::process::ExitCode;
use std::time::Duration;

use anyhow::{Context, Result, ensure};
use cartwheel_checker::{Fault, FaultKind, History, SECOND, Time, Verdict, check};
use cartwheel_harness::{
    Client, Links, Overload, Recorder, Run, Spec, Stretch, Target, Trouble, Workload, final_copies,
    wait_for, write_report,
};
use clap::{Parser, ValueEnum};

/// Puts a cluster through faults under load, and checks its promises
#[derive(Parser)]
enum Command {
    /// Start a cluster here, with shoppers and faults, and leave a report
    Run(RunArgs),
    /// Only shop, on a cluster that is running somewhere, and keep the record
    Record(RecordArgs),
    /// Check a record, and leave a report beside it
    Check(CheckArgs),
    /// Start a cluster here, and offer it twice the load that saturates it
    Overload(OverloadArgs),
}

#[derive(clap::Args)]
struct RunArgs {
    #[arg(long, default_value = "target/release/cartwheel")]
    binary: PathBuf,
    #[arg(long, default_value_t = 3)]
    nodes_per_dc: usize,
    #[arg(long, default_value_t = 1)]
    replicas_per_dc: usize,
    /// `quorum` or `local`, as for `cartwheel init --reads`
    #[arg(long, default_value = "quorum")]
    cluster_reads: String,
    // Gains a run at loopback's speed (not measured). Off because real links are slow, and races need that. Turn it on
    // to tell a fault's effect from the links'. See journal/fault-runs.md.
    /// Leave out the delay and loss of regional links
    #[arg(long)]
    no_delay: bool,
    /// [default: all]
    #[arg(long, value_delimiter = ',')]
    troubles: Vec<Trouble>,
    /// How many times to go through the troubles
    #[arg(long, default_value_t = 1)]
    rounds: usize,
    /// Seconds that each trouble lasts
    #[arg(long, default_value_t = 4.0)]
    hold: f64,
    /// Seconds between troubles
    #[arg(long, default_value_t = 5.0)]
    rest: f64,
    #[command(flatten)]
    workload: Workload,
    #[arg(long, default_value = "target/faults")]
    out: PathBuf,
}

#[derive(clap::Args)]
struct RecordArgs {
    /// Every member, with its HTTP address
    #[arg(
        long,
        value_name = "NAME=HOST:PORT,...",
        value_delimiter = ',',
        required = true
    )]
    nodes: Vec<Target>,
    #[arg(long)]
    seconds: u64,
    #[command(flatten)]
    workload: Workload,
    dir: PathBuf,
}

#[derive(clap::Args)]
struct CheckArgs {
    /// Take the final copies from these nodes, once they have all settled
    #[arg(long, value_name = "NAME=HOST:PORT,...", value_delimiter = ',')]
    nodes: Vec<Target>,
    /// What was done to the cluster, a line each: START END KIND NODE,... [NODE,...]
    ///
    /// Times are as from `date +%s.%N`, and should err on the wide side. KIND is down, paused,
    /// slow, slow-disk, disk-failing, disk-lost, joining, leaving or replaced; or cut or slow-link, with two lists of
    /// nodes. A machine that was reverted to a snapshot has lost its disk.
    #[arg(long, value_name = "FILE")]
    faults: Option<PathBuf>,
    /// Seconds to wait for the cluster to settle, and again for its owners to agree
    #[arg(long, default_value_t = 300)]
    wait: u64,
    dir: PathBuf,
}

#[derive(clap::Args)]
struct OverloadArgs {
    #[arg(long, default_value = "target/release/cartwheel")]
    binary: PathBuf,
    /// Seconds at saturation, and again at twice that
    #[arg(long, default_value_t = 30)]
    seconds: u64,
    /// The cores that the six nodes share; few, so that the load generator can outrun them
    #[arg(long, value_delimiter = ',', default_value = "0,1")]
    cpus: Vec<String>,
}

fn main() -> Result<ExitCode> {
    let (verdict, dir) = match Command::parse() {
        Command::Record(args) => return record(args).map(|()| ExitCode::SUCCESS),
        Command::Overload(args) => return overload(args),
        Command::Run(args) => (run(&args)?, args.out),
        Command::Check(args) => (check_record(&args)?, args.dir),
    };
    println!("{verdict}\nreport: {}", dir.join("report.md").display());
    Ok(if verdict.passed() {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn run(args: &RunArgs) -> Result<Verdict> {
    let &RunArgs {
        nodes_per_dc,
        replicas_per_dc,
        rounds,
        ..
    } = args;
    let links = if args.no_delay {
        Links::default()
    } else {
        Links::REGIONAL
    };
    let troubles = if args.troubles.is_empty() {
        Trouble::value_variants()
    } else {
        &args.troubles
    };
    let run = Run {
        spec: Spec {
            nodes_per_dc,
            replicas_per_dc,
            links,
            init_args: vec![format!("--reads={}", args.cluster_reads)],
            ..Spec::new(&args.binary)
        },
        workload: args.workload.clone(),
        troubles: troubles.to_vec(),
        rounds,
        hold: Duration::try_from_secs_f64(args.hold)?,
        rest: Duration::try_from_secs_f64(args.rest)?,
    };
    run.run(&args.out)
}

fn overload(
    OverloadArgs {
        binary,
        seconds,
        cpus,
    }: OverloadArgs,
) -> Result<ExitCode> {
    let overload = Overload::measure(
        Spec {
            nodes_per_dc: 2,
            cpus,
            ..Spec::new(binary)
        },
        seconds,
    )?;
    println!("{overload}");
    let passed = overload.held_up() && overload.goodput_kept() >= 0.8;
    Ok(if passed {
        ExitCode::SUCCESS
    } else {
        ExitCode::FAILURE
    })
}

fn record(mut args: RecordArgs) -> Result<()> {
    if args.workload.redis > 0.0 {
        let status = Client::new(args.nodes[0].addr).status()?;
        for node in &mut args.nodes {
            let mut members = status["members"].as_array().into_iter().flatten();
            let member = members.find(|member| member["name"] == *node.name);
            let addr = member.and_then(|member| member["redis_addr"].as_str()?.parse().ok());
            node.redis_addr =
                Some(addr.with_context(|| format!("{} has no Redis address", node.name))?);
        }
    }
    let mut history = History::default();
    history.setup.nodes = args.nodes.iter().map(|node| node.name.clone()).collect();
    history.setup.n = Client::new(args.nodes[0].addr).replicas("carts/any")?.len() as u8;
    fs::create_dir_all(&args.dir)?;
    let mut file = BufWriter::new(File::create(args.dir.join("history.json"))?);
    let recorder = Recorder::start(args.nodes, args.workload);
    std::thread::sleep(Duration::from_secs(args.seconds));
    history.operations = recorder.stop();
    serde_json::to_writer(&mut file, &history)?;
    println!("recorded {} operations", history.operations.len());
    Ok(file.flush()?)
}

fn check_record(args: &CheckArgs) -> Result<Verdict> {
    let path = args.dir.join("history.json");
    let file = File::open(&path).with_context(|| format!("cannot open {}", path.display()))?;
    let mut history: History = serde_json::from_reader(BufReader::new(file))?;
    let mut stretches = Vec::new();
    if let Some(faults) = &args.faults {
        (history.faults, stretches) = read_faults(faults, &history.setup.nodes)?;
    }
    let limit = Duration::from_secs(args.wait);
    for node in &args.nodes {
        wait_for(&format!("{} to settle", node.name), limit, || {
            let status = Client::new(node.addr).status()?;
            ensure!(status["settled"] == true, "it says {status}");
            Ok(())
        })?;
    }
    if let Some(node) = args.nodes.first() {
        history.copies = final_copies(&Client::new(node.addr), &history.operations, limit)?;
    }
    let verdict = check(&history);
    write_report(&args.dir, &history, &stretches, &verdict, None)?;
    Ok(verdict)
}

fn read_faults(path: &Path, known: &[String]) -> Result<(Vec<Fault>, Vec<Stretch>)> {
    let (mut faults, mut stretches) = (Vec::new(), Vec::new());
    for line in fs::read_to_string(path)?
        .lines()
        .filter(|line| !line.trim().is_empty())
    {
        let (stretch, kinds) =
            parse_fault(line, known).with_context(|| format!("in the line {line:?}"))?;
        faults.extend(kinds.into_iter().map(|kind| Fault {
            start: stretch.start,
            end: stretch.end,
            kind,
        }));
        stretches.push(stretch);
    }
    stretches.sort_by_key(|stretch| stretch.start);
    Ok((faults, stretches))
}

fn parse_fault(line: &str, known: &[String]) -> Result<(Stretch, Vec<FaultKind>)> {
    let mut words = line.split_whitespace();
    let mut word = || {
        words
            .next()
            .context("write START END KIND NODE,... [NODE,...]")
    };
    let time = |word: &str| {
        word.parse::<f64>()
            .map(|seconds| (seconds * SECOND as f64) as Time)
    };
    let list = |word: &str| {
        let names: Vec<String> = word.split(',').map(String::from).collect();
        ensure!(
            names.iter().all(|name| known.contains(name)),
            "the record knows only {known:?}"
        );
        Ok(names)
    };
    let (start, end, name, nodes) = (time(word()?)?, time(word()?)?, word()?, list(word()?)?);
    let each = |kind: fn(String) -> FaultKind| Vec::from_iter(nodes.iter().cloned().map(kind));
    let kinds = match name {
        "down" => each(FaultKind::Down),
        "paused" => each(FaultKind::Paused),
        "disk-failing" => each(FaultKind::DiskFailing),
        "slow" => each(FaultKind::Slow),
        "slow-disk" => each(FaultKind::SlowDisk),
        "slow-link" => vec![FaultKind::SlowLink {
            from: nodes.clone(),
            to: list(word()?)?,
        }],
        "disk-lost" => each(|node| FaultKind::DiskLost {
            node,
            since: 0,
            until: None,
        }),
        "replaced" => [
            each(FaultKind::Replaced),
            each(|node| FaultKind::DiskLost {
                node,
                since: 0,
                until: None,
            }),
        ]
        .concat(),
        "joining" => each(FaultKind::Joining),
        "leaving" => each(FaultKind::Leaving),
        "cut" => vec![FaultKind::Cut {
            from: nodes.clone(),
            to: list(word()?)?,
        }],
        _ => anyhow::bail!("no such kind of fault; see --help"),
    };
    Ok((
        Stretch {
            start,
            end,
            name: name.into(),
            detail: nodes.join(" "),
        },
        kinds,
    ))
}
