//! Nodes join, leave and crash under load. What is sent should be little more than what changed owner.

use std::collections::BTreeSet;

use anyhow::{Result, ensure};
use cartwheel_bench::{Bench, Load};
use cartwheel_harness::Cluster;

use self::Change::{Crash, InterruptedJoin, Join, Leave};
use crate::copies;
use crate::findings::{Findings, megabytes};
use crate::metrics::{BACKGROUND, BATCHES, ROWS_FETCHED, SENT_BYTES, UNSYNCED_BYTES};
use crate::show::{Show, WARM_UP};
use crate::stage::{Stage, addresses};

/// Ownership is read from `CLUSTER SLOTS`.
const SLOTS: f64 = 16_384.0;
const LEAD_IN_SECONDS: u64 = 5;

/// Each names a data center. Its oldest member is the one to go.
#[derive(Clone, Copy)]
enum Change {
    Join(&'static str),
    /// The new node is killed once it has saved half an even share of the carts, and started again.
    InterruptedJoin(&'static str),
    Leave(&'static str),
    /// `kill -9`, and removal from the ring.
    Crash(&'static str),
}

/// The two changes of a round overlap.
const ROUNDS: [(&str, [Change; 2]); 3] = [
    ("join and leave", [Join("east"), Leave("central")]),
    ("join and crash", [Join("central"), Crash("west")]),
    (
        "leave and interrupted join",
        [Leave("east"), InterruptedJoin("west")],
    ),
];
const BURST: [Change; 10] = [
    Join("east"),
    Join("central"),
    Join("west"),
    Leave("east"),
    Leave("central"),
    Leave("west"),
    Join("east"),
    Join("central"),
    Join("west"),
    Leave("east"),
];

#[derive(clap::Args)]
#[group(id = "churn")]
pub struct Args {
    /// Rounds of two overlapping changes, before a burst of ten
    #[arg(long, default_value_t = 3)]
    rounds: usize,
    // Gains a shorter run (not measured). Off because the burst is the hardest part. Turn it on to study steady churn
    // alone. See journal/switches.md.
    /// Leave the burst out
    #[arg(long)]
    no_burst: bool,
    /// Seconds between rounds: 240 makes 30 changes an hour
    #[arg(long, default_value_t = 240)]
    gap: u64,
    /// Seconds of traffic after the burst begins
    #[arg(long, default_value_t = 90)]
    after: u64,
    /// Operations a second
    #[arg(long, default_value_t = 105_000)]
    rate: u64,
    /// Carts that shoppers use
    #[arg(long, default_value_t = 603_000)]
    carts: u64,
    /// Carts that nobody does, as most are at full size
    #[arg(long, default_value_t = 5_400_000)]
    cold_carts: u64,
    #[command(flatten)]
    pub stage: Stage,
}

pub fn run(args: &Args) -> Result<Findings> {
    let &Args {
        rounds,
        gap,
        rate,
        carts,
        ..
    } = args;
    let seconds = LEAD_IN_SECONDS + rounds as u64 * gap + args.after;
    let load = Load::from_flags(&format!(
        "--rate {rate} --carts {carts} --warm-up {WARM_UP} --seconds {seconds} --threads 3"
    ))?;
    let cluster = args.stage.start(4, rounds + 6)?;
    let bench = Bench::preload(&addresses(&cluster), &load)?;
    // No node dies while these are written, and a write that was sent again could not be checked exactly.
    let cold = format!("--carts {} --threads 3 --timeout-ms 60000", args.cold_carts);
    let cold = Load::from_flags(&cold)?;
    let cold_bench = Bench::preload(&addresses(&cluster), &cold)?;
    let carts = [copies::carts_of(&cold), copies::carts_of(&load)].concat();
    let mut findings = Findings::new(format!(
        "Churn: {} changes an hour, then ten at once",
        7200 / gap.max(1)
    ));
    let mut show = Show::new(cluster)?;
    let running = show.play(bench);

    let rounds = ROUNDS
        .iter()
        .cycle()
        .take(rounds)
        .map(|(name, changes)| (*name, &changes[..]));
    let (mut all_moved, first) = (0.0, show.sample());
    for ((name, changes), number) in rounds
        .chain((!args.no_burst).then_some(("ten at once", &BURST[..])))
        .zip(0..)
    {
        show.wait_until(LEAD_IN_SECONDS + number * gap)?;
        let slot_bytes = copies::stored_bytes(&show.cluster, &carts)? / SLOTS;
        let old_owners = owners(&mut show.cluster)?;
        let before = show.mark(name);
        for &change in changes {
            make(change, &mut show, carts.len())?;
        }
        let after = show.wait_for(|cluster, _| cluster.is_settled())?;
        show.cluster.settle()?;

        // Only the first ring and the last count: a partition that moved twice on the way was sent once too often.
        let new_owners = owners(&mut show.cluster)?;
        let owners: Vec<_> = new_owners
            .iter()
            .zip(&old_owners)
            .filter(|(new, old)| new != old)
            .map(|pair| pair.0)
            .collect();
        let (moved, sent) = (
            owners.len() as f64 * slot_bytes,
            after.since(&before, SENT_BYTES, &[BACKGROUND]),
        );
        all_moved += moved;
        let took = after.seconds - before.seconds;
        let what = format!("Bytes sent over bytes that changed owner: {name} ({took:.0} s)");
        findings.overhead(&what, [sent, moved], 1.2, &args.stage);

        // Repair goes on meanwhile, so they fetch the odd row.
        let gainers: BTreeSet<_> = owners.iter().copied().collect();
        let others = show
            .cluster
            .names()
            .into_iter()
            .filter(|name| !gainers.contains(name));
        let fetched: f64 = others
            .map(|name| after.since(&before, ROWS_FETCHED, &[&format!("node=\"{name}\"")]))
            .sum();
        let rows = owners.len() as f64 / SLOTS * carts.len() as f64;
        let measured = format!("{:.0}, beside {rows:.0} moved", fetched.abs());
        findings.count(
            "... rows fetched by nodes that gained no partition",
            measured,
            "under 1%",
            fetched < rows / 100.0,
        );
    }
    show.wait_until(seconds)?;
    let sent = show.sample().since(&first, SENT_BYTES, &[BACKGROUND]);
    let measured = format!(
        "{} / {} = {:.2}",
        megabytes(sent),
        megabytes(all_moved),
        sent / all_moved
    );
    findings.note(
        "The same over the whole run, with the repair between rounds",
        measured,
    );

    let report = running.finish()?.audit()?;
    findings.answers("Shoppers", &report);
    let counts = cold_bench.audit()?.tally.counts;
    let (intact, all) = (counts.exactly_audited_carts, args.cold_carts);
    // A cart cannot be checked exactly if its write was sent again with no idempotency key.
    let measured = match intact == all {
        true => intact.to_string(),
        false => format!(
            "{intact}, with {} wrong and {} in doubt",
            counts.wrong,
            counts.audited_carts - intact
        ),
    };
    findings.count(
        "Cold carts that read as they were written",
        measured,
        &all.to_string(),
        intact == all,
    );
    findings.latency("in the rounds", &report, 0..seconds - args.after);
    findings.latency("in the burst", &report, seconds - args.after..seconds);
    let mut plot = show.plot(&report);
    let background = show
        .watch
        .rate(2.0, |at| at.sum(SENT_BYTES, &[BACKGROUND]) / 1e6);
    plot.panel(
        "Background traffic, MB/s",
        vec![("all nodes", background)],
        &[],
    );
    findings.plot = Some(plot);
    show.conclude(&args.stage, &mut findings)?;
    Ok(findings)
}

/// A node leaves out of its slots any member that is slow at that moment.
fn owners(cluster: &mut Cluster) -> Result<Vec<String>> {
    cluster.wait_for("slots that name every member", |cluster| {
        let owners = cartwheel_bench::owners(&addresses(cluster))?;
        ensure!(
            cluster.names().iter().all(|name| owners.contains(name)),
            "a member has no slot"
        );
        Ok(owners)
    })
}

fn make(change: Change, show: &mut Show, carts: usize) -> Result<()> {
    let oldest = |show: &Show, dc| show.cluster.names_in(dc).swap_remove(0);
    match change {
        Join(dc) => _ = show.cluster.join(dc)?,
        InterruptedJoin(dc) => {
            let name = show.cluster.join(dc)?;
            let share = carts / show.cluster.names_in(dc).len();
            wait_until_saved(show, &name, share / 2)?;
            show.cluster.kill(&name)?;
            show.cluster.restart(&name)?;
        }
        Leave(dc) => show.cluster.leave(&oldest(show, dc))?,
        Crash(dc) => {
            let name = oldest(show, dc);
            show.cluster.kill(&name)?;
            show.cluster.remove(&name)?;
        }
    }
    show.retarget();
    show.sample();
    Ok(())
}

/// A kill loses the rows that are on their way or wait for the disk. In a small run those may be the whole move, so that the
/// bytes could not tell a node that resumes its move from one that begins again. See journal/bugs/churn-test-kills-too-soon.md.
fn wait_until_saved(show: &mut Show, name: &str, rows: usize) -> Result<()> {
    let label = format!("node=\"{name}\"");
    show.wait_for(|_, sample| {
        ensure!(
            sample.sum(ROWS_FETCHED, &[&label]) > rows as f64,
            "{name} does not move in"
        );
        Ok(())
    })?;
    // Those that are not yet saved are in the batch that is being synced, or in the next.
    let mut client = show.cluster.client(name);
    let enough = client.metric(BATCHES, &[])? + 2.0;
    show.cluster.wait_for("the rows to be saved", |_| {
        ensure!(
            client.metric(UNSYNCED_BYTES, &[])? == 0.0 || client.metric(BATCHES, &[])? >= enough,
            "{name} is still syncing them"
        );
        Ok(())
    })?;
    // What the node has sent meanwhile must be counted before it dies.
    show.sample();
    Ok(())
}
