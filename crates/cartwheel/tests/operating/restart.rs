//! The runbook's rolling restart, which is also its upgrade.

use std::fs;
use std::os::unix::fs::symlink;

use anyhow::{Result, ensure};
use cartwheel_checker::{FaultKind, Operation, Outcome, Request, check};
use cartwheel_harness::{Cluster, Recorder, Spec, Workload};

use crate::{BINARY, Run, cartwheel, spec};

/// `scripts/upgrade` runs this with another build in `UPGRADE_FROM`, which the nodes then run until their restart.
#[test]
fn a_rolling_restart_under_load_refuses_no_write() -> Result<()> {
    let folder = tempfile::tempdir()?;
    let installed = folder.path().join("cartwheel");
    symlink(
        std::env::var_os("UPGRADE_FROM").unwrap_or(BINARY.into()),
        &installed,
    )?;
    let mut cluster = Cluster::start(Spec {
        binary: installed.clone(),
        ..spec(2)
    })?;
    fs::remove_file(&installed)?;
    symlink(BINARY, &installed)?;
    // Shoppers go on sending to a node as it stops: nothing drains it first.
    let recorder = Recorder::start(
        cluster.targets(),
        Workload {
            patient: true,
            ..Workload::default()
        },
    );
    for name in cluster.names() {
        let exit = cluster.stop(&name)?;
        ensure!(exit.success(), "{name} stopped with {exit}");
        cluster.restart(&name)?;
        cartwheel(
            &cluster,
            &format!("status --wait --addr {}", cluster.node(&name).http_addr),
        )
        .text()?;
    }
    let history = cluster.conclude(recorder.stop())?;

    let writes = history
        .operations
        .iter()
        .filter(|operation| matches!(operation.request, Request::Write(_)));
    let refused: Vec<_> = writes
        .filter(|write| matches!(write.outcome, Outcome::Refused | Outcome::Rejected))
        .collect();
    ensure!(refused.is_empty(), "{refused:#?}");
    let verdict = check(&history);
    println!("{verdict}");
    ensure!(
        verdict.passed() && verdict.coverage.saved_writes > 500,
        "{verdict}"
    );

    // Shoppers hang up on some of the writes that they will retry, but wait for all others. One of those
    // may go unanswered only by crossing with a stopping node's closing of an idle connection.
    let is_awaited = |op: &&Operation| matches!(&op.request, Request::Write(write) if write.idempotency_key.is_none());
    let unanswered: Vec<_> = history
        .operations
        .iter()
        .filter(is_awaited)
        .filter(|op| op.outcome == Outcome::Unanswered)
        .collect();
    let met_a_stop = |op: &&Operation| {
        let mut stops = history
            .faults
            .iter()
            .filter(|fault| fault.kind == FaultKind::Down(op.coordinator.clone()));
        stops.any(|stop| stop.start <= op.end && op.start <= stop.end)
    };
    println!("{} awaited writes crossed with a stop", unanswered.len());
    ensure!(
        unanswered.len() <= cluster.names().len() && unanswered.iter().all(met_a_stop),
        "{unanswered:#?}"
    );
    Ok(())
}

#[test]
fn a_node_that_its_peers_reject_is_not_ready_and_one_whose_peers_are_dead_is() -> Result<()> {
    let mut cluster = Cluster::start(spec(1))?;
    let readiness = |cluster: &Cluster, name: &str| cluster.client(name).get("/health/ready");
    let mut file = cartwheel_runtime::ClusterFile::load(&cluster.cluster_file())?;
    file.secret = cartwheel_runtime::Secret::generate();
    file.replace(&cluster.cluster_file())?;
    cluster.stop("west-1")?;
    cluster.restart("west-1")?;

    let reason = cluster.wait_for("west-1 to notice", |cluster| {
        let answer = readiness(cluster, "west-1")?;
        anyhow::ensure!(answer.status == 503);
        Ok(String::from_utf8(answer.body)?)
    })?;
    crate::expect_in(&reason, "compare its cluster file");
    assert_eq!(readiness(&cluster, "east-1")?.status, 200);

    cluster.kill_all(&["east-1", "central-1"])?;
    cluster.wait_for("west-1 to be ready", |cluster| {
        readiness(cluster, "west-1")?.json().map(drop)
    })
}
