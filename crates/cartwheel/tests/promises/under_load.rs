//! `cartwheel-faults run`, with short troubles, split up so that the parts run side by side.

use std::path::Path;
use std::time::Duration;

use anyhow::{Result, ensure};
use cartwheel_harness::Trouble::*;
use cartwheel_harness::{Links, Run, Spec, Trouble, Workload};

use crate::{spec, with_leases};

/// With quorum reads, and then with leases.
fn run(name: &str, spec: Spec, troubles: &[Trouble]) -> Result<()> {
    run_once(name, spec.clone(), troubles)?;
    run_once(&format!("{name}-leases"), with_leases(spec), troubles)
}

fn run_once(name: &str, spec: Spec, troubles: &[Trouble]) -> Result<()> {
    let out = Path::new(env!("CARGO_TARGET_TMPDIR"))
        .join("faults")
        .join(name);
    let run = Run {
        spec: Spec {
            links: Links::REGIONAL,
            ..spec
        },
        workload: Workload::default(),
        troubles: troubles.to_vec(),
        rounds: 1,
        hold: Duration::from_millis(1500),
        rest: Duration::from_millis(2000),
    };
    let verdict = run.run(&out)?;
    ensure!(verdict.passed(), "{verdict}\nsee {}", out.display());
    let covered = verdict.coverage;
    ensure!(
        covered.saved_writes > 500 && covered.fresh_reads > 300,
        "too little was checked: {verdict}"
    );
    ensure!(
        covered.exact_quantities > 1000 && covered.excused_writes < covered.saved_writes / 5,
        "{verdict}"
    );
    Ok(())
}

#[test]
fn promises_hold_while_nodes_die_and_pause() -> Result<()> {
    run(
        "nodes",
        spec(3),
        &[Kill, Pause, KillDatacenter, KillMost, KillAll],
    )
}

#[test]
fn promises_hold_while_the_network_splits() -> Result<()> {
    run(
        "network",
        spec(3),
        &[CutDatacenter, Split, CutPartly, CutOneWay, Flap],
    )
}

#[test]
fn promises_hold_while_links_and_processors_are_slow() -> Result<()> {
    run("slowness", spec(2), &[SlowLinks, SlowUplink, SlowProcessor])
}

#[test]
fn promises_hold_while_disks_fail() -> Result<()> {
    run(
        "disks",
        spec(2),
        &[
            FullDisk,
            FailingDisk,
            FlipBits,
            TruncateFile,
            DeleteFile,
            EmptyDisk,
            OldDisk,
        ],
    )
}

#[test]
fn promises_hold_while_the_ring_changes() -> Result<()> {
    run("ring", spec(2), &[ChurnInSplit, ChurnAndCrash, Replace])
}

#[test]
fn promises_hold_with_six_owners() -> Result<()> {
    run(
        "six-owners",
        Spec {
            replicas_per_dc: 2,
            ..spec(3)
        },
        &[Pause, KillDatacenter, Split, OldDiskCutOff],
    )
}
